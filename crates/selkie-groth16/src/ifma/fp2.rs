//! `Fp2 = Fp[u] / (u^2 + 1)`, one element in each lane. The higher extensions are built with `ξ = 1 + u`.

use blst::blst_fp2;

use super::constants::Limbs;
use super::fp::{Fp, WideFp};
use super::inversion::invert_all;
use super::lanes::{LANE_COUNT, LaneMask, Lanes};

#[derive(Clone, Copy)]
pub struct Fp2 {
    pub c0: Fp,
    pub c1: Fp,
}

/// A sum of Fp2 products, before reduction.
#[derive(Clone, Copy)]
pub struct WideFp2 {
    c0: WideFp,
    c1: WideFp,
}

macro_rules! impl_constant_products {
    ($type:ident) => {
        impl $type {
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn times<const FACTOR: u64>(&self) -> Self {
                Self { c0: self.c0.times::<FACTOR>(), c1: self.c1.times::<FACTOR>() }
            }

            #[inline]
            #[target_feature(enable = "avx512ifma")]
            pub fn mul_by_xi(&self) -> Self {
                Self { c0: self.c0.sub(&self.c1), c1: self.c0.add(&self.c1) }
            }
        }
    };
}

impl_addition!(Fp2 { c0, c1 });
impl_addition!(WideFp2 { c0, c1 });
impl_constant_products!(Fp2);
impl_constant_products!(WideFp2);
impl_lane_moves!(Fp2 { c0, c1 });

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

    /// Like [`permute`](Self::permute), where sources 8 to 15 are the lanes of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shuffle(&self, sources: Lanes, other: &Self) -> Self {
        Self { c0: self.c0.shuffle(sources, &other.c0), c1: self.c1.shuffle(sources, &other.c1) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn neg(&self) -> Self {
        Self { c0: self.c0.neg(), c1: self.c1.neg() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self { c0: self.c0, c1: self.c1.neg() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shrink(&self) -> Self {
        Self { c0: self.c0.shrink(), c1: self.c1.shrink() }
    }

    /// Karatsuba multiplication: three products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_wide(&self, other: &Self) -> WideFp2 {
        let low = self.c0.mul_wide(&other.c0);
        let high = self.c1.mul_wide(&other.c1);
        let sum = self.c0.add(&self.c1).mul_wide(&other.c0.add(&other.c1));
        WideFp2 { c0: low.sub(&high), c1: sum.sub(&low).sub(&high) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn square_wide(&self) -> WideFp2 {
        let c0 = self.c0.add(&self.c1).mul_wide(&self.c0.sub(&self.c1));
        WideFp2 { c0, c1: self.c0.times::<2>().mul_wide(&self.c1) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        self.mul_wide(other).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        self.square_wide().reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &Fp) -> Self {
        WideFp2 { c0: self.c0.mul_wide(factor), c1: self.c1.mul_wide(factor) }.reduce()
    }

    /// A zero lane stays zero.
    #[target_feature(enable = "avx512ifma")]
    pub fn invert(&self) -> Self {
        let mut norm = [self.c0.square_wide().add(&self.c1.square_wide()).reduce()];
        invert_all(&mut norm);
        self.conjugate().scale(&norm[0])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        self.c0.find_zero_lanes() & self.c1.find_zero_lanes()
    }
}

impl WideFp2 {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(&self) -> Fp2 {
        Fp2 { c0: self.c0.reduce(), c1: self.c1.reduce() }
    }
}
