//! Safe forms of the field operations that blst exports only as C functions.
#![expect(unsafe_code, reason = "blst has no safe interface to these operations")]

use std::mem::MaybeUninit;
use std::ops::{Add, Mul, Neg, Sub};

use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12};

/// Calls a function of blst whose first parameter is its result, and whose others are references to its operands.
macro_rules! call_blst {
    ($function:ident($($operand:expr),+)) => {{
        let mut result = MaybeUninit::uninit();
        // SAFETY: The function reads its operands, and writes all of its result.
        unsafe {
            blst::$function(result.as_mut_ptr(), $($operand),+);
            result.assume_init()
        }
    }};
}

pub fn multiply_fp(left: &blst_fp, right: &blst_fp) -> blst_fp {
    call_blst!(blst_fp_mul(left, right))
}

pub fn invert_fp(element: &blst_fp) -> blst_fp {
    call_blst!(blst_fp_inverse(element))
}

/// An element of the quadratic extension. blst keeps it reduced, so equal elements have equal limbs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Fp2(pub blst_fp2);

impl Fp2 {
    pub fn get_one() -> Self {
        // The default value of `blst_fp12` is one.
        Self(blst_fp12::default().fp6[0].fp2[0])
    }

    pub fn square(self) -> Self {
        Self(call_blst!(blst_fp2_sqr(&self.0)))
    }

    pub fn triple(self) -> Self {
        Self(call_blst!(blst_fp2_mul_by_3(&self.0)))
    }

    pub fn quadruple(self) -> Self {
        Self(call_blst!(blst_fp2_lshift(&self.0, 2)))
    }

    pub fn invert(self) -> Self {
        Self(call_blst!(blst_fp2_inverse(&self.0)))
    }

    pub fn conjugate(self) -> Self {
        let [real, imaginary] = &self.0.fp;
        Self(blst_fp2 { fp: [*real, call_blst!(blst_fp_cneg(imaginary, true))] })
    }

    pub fn scale(&self, factor: &blst_fp) -> Self {
        Self(blst_fp2 { fp: [multiply_fp(&self.0.fp[0], factor), multiply_fp(&self.0.fp[1], factor)] })
    }

    /// Multiplies by `1 + u`, where `u^2 = -1`.
    pub fn multiply_by_nonresidue(self) -> Self {
        let [real, imaginary] = &self.0.fp;
        Self(blst_fp2 { fp: [call_blst!(blst_fp_sub(real, imaginary)), call_blst!(blst_fp_add(real, imaginary))] })
    }
}

impl Add for Fp2 {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(call_blst!(blst_fp2_add(&self.0, &other.0)))
    }
}

impl Sub for Fp2 {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(call_blst!(blst_fp2_sub(&self.0, &other.0)))
    }
}

impl Mul for Fp2 {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(call_blst!(blst_fp2_mul(&self.0, &other.0)))
    }
}

impl Neg for Fp2 {
    type Output = Self;

    fn neg(self) -> Self {
        Self(call_blst!(blst_fp2_cneg(&self.0, true)))
    }
}

pub fn square_fp12(element: &mut blst_fp12) {
    let pointer = &raw mut *element;
    // SAFETY: The result may be the operand.
    unsafe { blst::blst_fp12_sqr(pointer, pointer) }
}

/// Multiplies `element` by `a + b v + c v w`, where `coefficients` is `[a, b, c]`.
pub fn multiply_by_sparse(element: &mut blst_fp12, coefficients: [Fp2; 3]) {
    let (pointer, factor) = (&raw mut *element, blst_fp6 { fp2: coefficients.map(|coefficient| coefficient.0) });
    // SAFETY: The result may be the first operand.
    unsafe { blst::blst_fp12_mul_by_xy00z0(pointer, pointer, &factor) }
}
