//! Eight 64-bit lanes in an AVX-512 register.
//!
//! Only functions that enable the target feature construct a [`Vector`], so having one proves that the CPU supports
//! the feature. That lets its methods be safe and `#[inline(always)]`, which a `#[target_feature]` function cannot be.
//! No instruction here accesses memory, so a violated limb bound would give a wrong value, not undefined behaviour.
#![expect(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, Shl, Shr, Sub};

use super::constants::LIMB_BITS;
use super::lanes::{LaneMask, Lanes};

#[derive(Clone, Copy)]
pub struct Vector(__m512i);

/// Defines methods whose bodies call intrinsics.
macro_rules! define_methods {
    ($($(#[$doc:meta])* $visibility:vis fn $name:ident($this:ident $(, $argument:ident: $type:ty)*) -> $output:ty $body:block)+) => {$(
        $(#[$doc])*
        #[inline(always)]
        $visibility fn $name($this $(, $argument: $type)*) -> $output {
            // SAFETY: `self` exists, so the CPU supports AVX-512 F and IFMA.
            unsafe { $body }
        }
    )+};
}

impl Vector {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self(_mm512_setzero_si512())
    }

    define_methods! {
        /// A vector with `value` in every lane.
        pub fn splat(self, value: u64) -> Self { Self(_mm512_set1_epi64(value as i64)) }

        /// A vector with the given lanes.
        pub fn load(self, lanes: Lanes) -> Self { Self(std::mem::transmute::<Lanes, __m512i>(lanes)) }

        pub fn to_lanes(self) -> Lanes { std::mem::transmute::<__m512i, Lanes>(self.0) }

        /// Adds bits 0 to 51 of the product of the operands' low 52 bits.
        pub fn add_low_product(self, left: Self, right: Self) -> Self {
            Self(_mm512_madd52lo_epu64(self.0, left.0, right.0))
        }

        /// Adds bits 52 to 103 of the product of the operands' low 52 bits.
        pub fn add_high_product(self, left: Self, right: Self) -> Self {
            Self(_mm512_madd52hi_epu64(self.0, left.0, right.0))
        }

        /// The signed part above the low 52 bits.
        pub fn get_carry(self) -> Self { Self(_mm512_srai_epi64::<LIMB_BITS>(self.0)) }

        /// Takes the lanes in `mask` from `other`.
        pub fn blend(self, mask: LaneMask, other: Self) -> Self { Self(_mm512_mask_blend_epi64(mask, self.0, other.0)) }

        /// Lane `i` of the result is lane `sources[i]`.
        pub fn permute(self, sources: Lanes) -> Self { Self(_mm512_permutexvar_epi64(self.load(sources).0, self.0)) }

        /// Like [`permute`](Self::permute), where sources 8 to 15 are the lanes of `other`.
        pub fn shuffle(self, sources: Lanes, other: Self) -> Self {
            Self(_mm512_permutex2var_epi64(self.0, self.load(sources).0, other.0))
        }

        pub fn find_negative_lanes(self) -> LaneMask { _mm512_cmplt_epi64_mask(self.0, _mm512_setzero_si512()) }

        pub fn find_zero_lanes(self) -> LaneMask { _mm512_testn_epi64_mask(self.0, self.0) }
    }

    /// [`call_out_of_line`] for code that is always inlined, and so cannot enable the target feature.
    #[inline(always)]
    pub fn call_out_of_line<T>(self, formula: impl FnOnce() -> T) -> T {
        // SAFETY: `self` exists, so the CPU supports AVX-512 F and IFMA.
        unsafe { call_out_of_line(formula) }
    }

    /// Multiplies by a constant below 256, with shifts and additions.
    #[inline(always)]
    pub fn mul_small(self, factor: u64) -> Self {
        if factor.is_power_of_two() {
            return self << u64::from(factor.ilog2());
        }
        let mut product = if factor & 1 == 1 { self } else { self.splat(0) };
        unroll!(bit in 1 2 3 4 5 6 7 => if factor >> bit & 1 == 1 {
            product = product + (self << hide_constant(bit as u64));
        });
        product
    }
}

/// Implements wrapping lane-wise operators, for a vector or a constant on the right.
macro_rules! impl_operators {
    ($($operator:ident::$method:ident => $intrinsic:ident),+) => {$(
        impl $operator for Vector {
            type Output = Self;
            define_methods! { fn $method(self, other: Self) -> Self { Self($intrinsic(self.0, other.0)) } }
        }

        impl $operator<u64> for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(self.splat(other))
            }
        }
    )+};
}

impl_operators!(
    Add::add => _mm512_add_epi64,
    Sub::sub => _mm512_sub_epi64,
    BitAnd::bitand => _mm512_and_si512,
    BitOr::bitor => _mm512_or_si512,
    Shl::shl => _mm512_sllv_epi64,
    Shr::shr => _mm512_srlv_epi64
);

/// Returns `value`. Given constant shifts, the compiler would rebuild a multiplication from three 32-bit ones.
#[inline(always)]
fn hide_constant(mut value: u64) -> u64 {
    // SAFETY: the assembly is empty.
    unsafe { asm!("/* {0} */", inout(reg) value, options(pure, nomem, nostack, preserves_flags)) };
    value
}

/// Starts loading the cache lines of `value`.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn prefetch<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(size_of::<Vector>()).chain([size_of::<T>() - 1]) {
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset));
    }
}

/// The function behind `isolate!`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub fn call_out_of_line<T>(formula: impl FnOnce() -> T) -> T {
    formula()
}
