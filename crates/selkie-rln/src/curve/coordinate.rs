//! The base fields of G1 and G2, as direct calls to blst.
//!
//! blstrs does not export these types, and its operators copy every operand and compare in constant time.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;

use blst::{blst_fp, blst_fp2};

/// An element of the base field or its quadratic extension. It is always fully reduced, and the default is zero.
pub trait Coordinate: Copy + Default + PartialEq {
    fn get_one() -> Self;
    fn add(&self, other: &Self) -> Self;
    fn subtract(&self, other: &Self) -> Self;
    fn multiply(&self, other: &Self) -> Self;
    fn square(&self) -> Self;
    /// Returns the inverse, or zero for zero.
    fn invert(&self) -> Self;
    fn negate_if(&self, condition: bool) -> Self;
    fn set_difference(&mut self, left: &Self, right: &Self);
    fn set_product(&mut self, left: &Self, right: &Self);
    fn multiply_assign(&mut self, other: &Self);
}

/// Returns what a blst function writes through its first parameter.
macro_rules! call {
    ($function:ident($($argument:expr),+)) => {{
        let mut result = MaybeUninit::uninit();
        // SAFETY: the operands are references, and blst's field operations write the whole result and never read it.
        unsafe {
            blst::$function(result.as_mut_ptr(), $($argument),+);
            result.assume_init()
        }
    }};
}

macro_rules! implement_coordinate {
    ($type:ty, $one:expr, $add:ident, $sub:ident, $mul:ident, $sqr:ident, $inverse:ident, $cneg:ident) => {
        impl Coordinate for $type {
            fn get_one() -> Self {
                $one
            }

            #[inline]
            fn add(&self, other: &Self) -> Self {
                call!($add(self, other))
            }

            #[inline]
            fn subtract(&self, other: &Self) -> Self {
                call!($sub(self, other))
            }

            #[inline]
            fn multiply(&self, other: &Self) -> Self {
                call!($mul(self, other))
            }

            #[inline]
            fn square(&self) -> Self {
                call!($sqr(self))
            }

            fn invert(&self) -> Self {
                call!($inverse(self))
            }

            #[inline]
            fn negate_if(&self, condition: bool) -> Self {
                call!($cneg(self, condition))
            }

            #[inline]
            fn set_difference(&mut self, left: &Self, right: &Self) {
                // SAFETY: all three pointers come from references.
                unsafe { blst::$sub(self, left, right) }
            }

            #[inline]
            fn set_product(&mut self, left: &Self, right: &Self) {
                // SAFETY: all three pointers come from references.
                unsafe { blst::$mul(self, left, right) }
            }

            #[inline]
            fn multiply_assign(&mut self, other: &Self) {
                let pointer = std::ptr::from_mut(self);
                // SAFETY: the pointers come from references, and blst allows the result to alias an operand.
                unsafe { blst::$mul(pointer, pointer, other) }
            }
        }
    };
}

implement_coordinate! {
    blst_fp, call!(blst_fp_from_uint64([1, 0, 0, 0, 0, 0].as_ptr())),
    blst_fp_add, blst_fp_sub, blst_fp_mul, blst_fp_sqr, blst_fp_inverse, blst_fp_cneg
}
implement_coordinate! {
    blst_fp2, blst_fp2 { fp: [blst_fp::get_one(), blst_fp::default()] },
    blst_fp2_add, blst_fp2_sub, blst_fp2_mul, blst_fp2_sqr, blst_fp2_inverse, blst_fp2_cneg
}
