//! `Fp2 = Fp[u] / (u^2 + 1)`, one element in each lane. The higher extensions are built with `ξ = 1 + u`.
//!
//! The multiplications here are the units of inlining: each keeps its limbs in registers, and is not inlined itself,
//! so that a Miller step fits in the instruction cache.

use std::ops::Neg;

use blst::blst_fp2;

use super::constants::Limbs;
use super::fp::{Fp, Operand, WideFp};
use super::inversion::invert_all;
use super::lanes::{LANE_COUNT, LaneMask, Lanes};

#[derive(Clone, Copy)]
pub struct Fp2 {
    pub c0: Fp,
    pub c1: Fp,
}

/// `c0`, `c1` and `c0 + c1`: the operands of Karatsuba multiplication, for an element that is multiplied repeatedly.
pub struct Operand2(pub [Operand; 3]);

/// An operand and ξ times it: the latter serves the terms of an Fp12 product that wrap around `w^6 = ξ`.
pub struct Multiplier {
    pub plain: Operand2,
    pub wrapped: Operand2,
}

impl_linear_operators!(Fp2 { c0, c1 });
impl_blend!(Fp2 { c0, c1 });

impl Neg for Fp2 {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { c0: -self.c0, c1: -self.c1 }
    }
}

impl Fp2 {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat([c0, c1]: &[Limbs; 2]) -> Self {
        Self { c0: Fp::splat(c0), c1: Fp::splat(c1) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self { c0: Fp::zero(), c1: Fp::zero() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self { c0: Fp::one(), c1: Fp::zero() }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(elements: [&blst_fp2; LANE_COUNT]) -> Self {
        let [c0, c1] = [0, 1].map(|index| Fp::from_blst(elements.map(|element| &element.fp[index])));
        Self { c0, c1 }
    }

    /// Lane `i` of the result is lane `sources[i]`.
    #[inline(always)]
    pub fn permute(&self, sources: Lanes) -> Self {
        Self { c0: self.c0.permute(sources), c1: self.c1.permute(sources) }
    }

    #[inline(always)]
    pub fn mul_by_xi(&self) -> Self {
        Self { c0: self.c0 - self.c1, c1: self.c0 + self.c1 }
    }

    /// Multiplies by `1 - u`, which is `2 / ξ`.
    #[inline(always)]
    pub fn mul_by_conjugate_xi(&self) -> Self {
        Self { c0: self.c0 + self.c1, c1: self.c1 - self.c0 }
    }

    #[inline(always)]
    pub fn conjugate(&self) -> Self {
        Self { c0: self.c0, c1: -self.c1 }
    }

    #[inline(always)]
    pub fn shrink(&self) -> Self {
        Self { c0: self.c0.shrink(), c1: self.c1.shrink() }
    }

    /// Combines and reduces the products of the three parts of two [`Operand2`] values.
    #[inline(always)]
    pub fn from_karatsuba([low, high, sum]: [WideFp; 3]) -> Self {
        Self { c0: (low - high).reduce(), c1: (sum - low - high).reduce() }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let (low, high) = (self.c0.mul_wide(&other.c0), self.c1.mul_wide(&other.c1));
        Self::from_karatsuba([low, high, (self.c0 + self.c1).mul_wide(&(other.c0 + other.c1))])
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let c0 = (self.c0 + self.c1).mul_wide(&(self.c0 - self.c1)).reduce();
        Self { c0, c1: (self.c0 * 2).mul_wide(&self.c1).reduce() }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &Fp) -> Self {
        Self { c0: self.c0.mul_wide(factor).reduce(), c1: self.c1.mul_wide(factor).reduce() }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_norm(&self) -> Fp {
        (self.c0.square_wide() + self.c1.square_wide()).reduce()
    }

    /// Stores the sum of the products of `pairs`, or adds it if `IS_ADDED`. The sum stays in registers.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn store_products<const IS_ADDED: bool>(&mut self, pairs: &[(&Operand2, &Operand2)]) {
        let sum = Self::from_karatsuba(build_array!(part in 0 1 2 => {
            let mut sum = WideFp::zero();
            for (left, right) in pairs {
                sum = sum.add_product(&left.0[part], &right.0[part]);
            }
            sum
        }));
        *self = if IS_ADDED { *self + sum } else { sum };
    }

    /// A zero lane stays zero.
    #[target_feature(enable = "avx512ifma")]
    pub fn invert(&self) -> Self {
        let mut norm = [self.compute_norm()];
        invert_all(&mut norm);
        self.conjugate().scale(&norm[0])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        self.c0.find_zero_lanes() & self.c1.find_zero_lanes()
    }
}

impl Operand2 {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(value: &Fp2) -> Self {
        Self([value.c0.to_operand(), value.c1.to_operand(), (value.c0 + value.c1).to_operand()])
    }
}

impl Multiplier {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(&Fp2 { c0, c1 }: &Fp2) -> Self {
        Self {
            plain: Operand2([c0.to_operand(), c1.to_operand(), (c0 + c1).to_operand()]),
            wrapped: Operand2([(c0 - c1).to_operand(), (c0 + c1).to_operand(), (c0 * 2).to_operand()]),
        }
    }

    pub fn select(&self, is_wrapped: bool) -> &Operand2 {
        if is_wrapped { &self.wrapped } else { &self.plain }
    }
}
