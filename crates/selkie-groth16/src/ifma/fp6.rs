//! `Fp6 = Fp2[v] / (v^3 - ξ)`, one element in each lane.

use super::fp2::{Fp2, WideFp2};

#[derive(Clone, Copy)]
pub struct Fp6 {
    pub c0: Fp2,
    pub c1: Fp2,
    pub c2: Fp2,
}

/// A sum of Fp6 products, before reduction.
#[derive(Clone, Copy)]
pub struct WideFp6 {
    pub c0: WideFp2,
    pub c1: WideFp2,
    pub c2: WideFp2,
}

impl_linear_operators!(Fp6 { c0, c1, c2 });

impl Fp6 {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_v(&self) -> Self {
        Self { c0: self.c2.mul_by_xi(), c1: self.c0, c2: self.c1 }
    }

    /// Karatsuba multiplication: six Fp2 products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_wide(&self, other: &Self) -> WideFp6 {
        let (t0, t1, t2) = (self.c0.mul_wide(&other.c0), self.c1.mul_wide(&other.c1), self.c2.mul_wide(&other.c2));
        WideFp6 {
            c0: ((self.c1 + self.c2).mul_wide(&(other.c1 + other.c2)) - t1 - t2).mul_by_xi() + t0,
            c1: (self.c0 + self.c1).mul_wide(&(other.c0 + other.c1)) - t0 - t1 + t2.mul_by_xi(),
            c2: (self.c0 + self.c2).mul_wide(&(other.c0 + other.c2)) - t0 - t2 + t1,
        }
    }

    /// Multiplies by `b0 + b1 v`: five Fp2 products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_wide_by_linear(&self, b0: &Fp2, b1: &Fp2) -> WideFp6 {
        let (t0, t1) = (self.c0.mul_wide(b0), self.c1.mul_wide(b1));
        WideFp6 {
            c0: self.c2.mul_wide(b1).mul_by_xi() + t0,
            c1: (self.c0 + self.c1).mul_wide(&(*b0 + *b1)) - t0 - t1,
            c2: self.c2.mul_wide(b0) + t1,
        }
    }

    /// Multiplies by `b1 v`: three Fp2 products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_wide_by_monomial(&self, b1: &Fp2) -> WideFp6 {
        WideFp6 { c0: self.c2.mul_by_xi().mul_wide(b1), c1: self.c0.mul_wide(b1), c2: self.c1.mul_wide(b1) }
    }
}

impl WideFp6 {
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(&self) -> Fp6 {
        Fp6 { c0: self.c0.reduce(), c1: self.c1.reduce(), c2: self.c2.reduce() }
    }
}
