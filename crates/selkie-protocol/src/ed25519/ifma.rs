//! Eight signatures at once, on x86-64 CPUs with AVX-512 IFMA.
//!
//! [`Vector`] is private, and only code that follows the detection of the CPU feature uses it.
#![expect(unsafe_code, reason = "a trait's methods cannot enable a target feature and be inlined")]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, Sub};

use super::comb::{self, Point, Terms};
use super::field::{LIMB_BITS, LIMB_MASK, Limb};

#[derive(Clone, Copy)]
struct Vector(__m512i);

/// Like [`comb::compute_sums`]. Returns `None` if the CPU lacks AVX-512 IFMA.
pub fn compute_sums(sums: &[Terms]) -> Option<Vec<Point>> {
    #[target_feature(enable = "avx512ifma")]
    fn compute_in_lanes(sums: &[Terms]) -> Vec<Point> {
        comb::compute_sums::<Vector>(sums)
    }
    // SAFETY: The CPU has the feature.
    is_x86_feature_detected!("avx512ifma").then(|| unsafe { compute_in_lanes(sums) })
}

impl Add for Vector {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: See the module's documentation.
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }
}

impl Sub for Vector {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        // SAFETY: See the module's documentation.
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }
}

impl Limb for Vector {
    const LANE_COUNT: usize = 8;
    const HAS_NARROW_MULTIPLIER: bool = true;

    #[inline(always)]
    fn from_lanes(get: impl Fn(usize) -> u64) -> Self {
        let lanes = [get(0), get(1), get(2), get(3), get(4), get(5), get(6), get(7)];
        // SAFETY: Both types are 64 bytes without invalid values.
        Self(unsafe { transmute::<[u64; 8], __m512i>(lanes) })
    }

    #[inline(always)]
    fn get_lane(self, lane: usize) -> u64 {
        // SAFETY: Both types are 64 bytes without invalid values.
        unsafe { transmute::<__m512i, [u64; 8]>(self.0)[lane] }
    }

    #[inline(always)]
    fn split_carry(self) -> (Self, Self) {
        let mask = Self::from_lanes(|_| LIMB_MASK);
        // SAFETY: See the module's documentation.
        unsafe { (Self(_mm512_and_si512(self.0, mask.0)), Self(_mm512_srli_epi64::<LIMB_BITS>(self.0))) }
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        // SAFETY: See the module's documentation.
        self + self + self + Self(unsafe { _mm512_slli_epi64::<4>(self.0) })
    }

    /// The instructions split a product at bit 52, so its high part counts twice in the next limb. Each of the ten
    /// columns is below 15 * 2^52.
    #[inline(always)]
    fn multiply(left: &[Self; 5], right: &[Self; 5]) -> [Self; 5] {
        let [mut low, mut high] = [[Self::from_lanes(|_| 0); 10]; 2];
        for i in 0..5 {
            for j in 0..5 {
                // SAFETY: See the module's documentation.
                unsafe {
                    low[i + j].0 = _mm512_madd52lo_epu64(low[i + j].0, left[i].0, right[j].0);
                    high[i + j + 1].0 = _mm512_madd52hi_epu64(high[i + j + 1].0, left[i].0, right[j].0);
                }
            }
        }
        let mut limbs = *left;
        for i in 0..5 {
            limbs[i] = low[i] + high[i] + high[i] + (low[i + 5] + high[i + 5] + high[i + 5]).multiply_by_19();
        }
        limbs
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn identities_hold_at_the_bounds_of_the_limbs() {
        if is_x86_feature_detected!("avx512ifma") {
            super::super::field::tests::check_identities::<super::Vector>();
        }
    }
}
