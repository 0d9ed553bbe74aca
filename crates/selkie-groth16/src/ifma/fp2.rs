//! `Fp2 = Fp[u] / (u^2 + 1)`, one element in each lane. The higher extensions are built with `ξ = 1 + u`.
//!
//! The multiplications here are the units of inlining: each keeps its limbs in registers, and is not inlined itself,
//! so that a Miller step fits in the instruction cache.

use std::ops::{Index, IndexMut, Neg};

use blst::blst_fp2;

use super::constants::Limbs;
use super::fp::Fp;
use super::inversion::invert_all;
use super::lanes::{LANE_COUNT, LaneMask, Lanes};
use super::product::WideFp;

#[derive(Clone, Copy)]
pub struct Fp2 {
    pub c0: Fp,
    pub c1: Fp,
}

/// The factors of Karatsuba's three products: `c0`, `c1` and `c0 + c1`.
#[derive(Clone, Copy)]
enum Part {
    Low,
    High,
    Sum,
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

impl Index<usize> for Fp2 {
    type Output = Fp;

    #[inline(always)]
    fn index(&self, index: usize) -> &Fp {
        [&self.c0, &self.c1][index]
    }
}

impl IndexMut<usize> for Fp2 {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut Fp {
        if index == 0 { &mut self.c0 } else { &mut self.c1 }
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

    /// See [`Fp::gather_lane`].
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn gather_lane<const COUNT: usize>(values: [&Self; COUNT], lane: usize) -> Self {
        let [c0, c1] = build_array!(index in 0 1 => Fp::gather_lane(values.map(|value| &value[index]), lane));
        Self { c0, c1 }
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

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn shrink_in_place(&mut self) {
        unroll!(index in 0 1 => self[index] = self[index].shrink());
    }

    /// Karatsuba's method, where `multiply` returns the product of one part of each factor.
    #[inline(always)]
    fn from_karatsuba(multiply: impl Fn(Part) -> WideFp) -> Self {
        let (low, high, sum) = (multiply(Part::Low), multiply(Part::High), multiply(Part::Sum));
        Self { c0: (low - high).reduce(), c1: (sum - low - high).reduce() }
    }

    #[inline(always)]
    fn get_part(&self, part: Part) -> Fp {
        match part {
            Part::Low => self.c0,
            Part::High => self.c1,
            Part::Sum => self.c0 + self.c1,
        }
    }

    /// The product, for a caller that continues in registers.
    #[inline(always)]
    pub fn mul_inline(&self, other: &Self) -> Self {
        Self::from_karatsuba(
            #[inline(always)]
            |part| self.get_part(part).mul_wide(&other.get_part(part)),
        )
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        self.mul_inline(other)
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
