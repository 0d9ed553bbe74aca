//! `Fp4 = Fp2[s] / (s^2 - ξ)`, where `s = w^3`, in two layouts. It holds the traces of [`trace`](super::trace).
//!
//! The only product is `x z - y conj(z)`, which is `z0 (x - y) + z1 s (x + y)`.

use super::cyclotomic::{SHRINK_INTERVAL, square_pair};
use super::fp::Fp;
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::lanes::{ALL_LANES, LaneMask};
use super::packed::PackedFp12;
use super::trace::SQUARING;

/// One element in each lane.
#[derive(Clone, Copy)]
pub struct Fp4 {
    c0: Fp2,
    c1: Fp2,
}

/// One element, whose coefficients of 1, `u`, `s` and `u s` are in lanes 0 to 3, and again in lanes 4 to 7.
#[derive(Clone, Copy)]
pub struct PackedFp4 {
    coefficients: Fp,
}

impl_linear_operators!(Fp4 { c0, c1 });
impl_linear_operators!(PackedFp4 { coefficients });

impl Fp4 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_fp(value: Fp) -> Self {
        Self { c0: Fp2 { c0: value, c1: Fp::zero() }, c1: Fp2::zero() }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_trace(element: &Fp12) -> Self {
        Self { c0: element.0[0], c1: element.0[3] } * 3
    }

    #[inline(always)]
    pub fn conjugate_in_place(&mut self) {
        self.c1 = -self.c1;
    }

    #[inline(always)]
    pub fn shrink(&self) -> Self {
        Self { c0: self.c0.shrink(), c1: self.c1.shrink() }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        self.c0.find_zero_lanes() & self.c1.find_zero_lanes()
    }

    /// Squares the element `count` times. Its square has the trace `t^2 - 2 conj(t)`.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_repeatedly(&mut self, count: u32) {
        for remaining_count in (0..count).rev() {
            square_pair::<1>(&mut self.c0, &mut self.c1);
            if remaining_count.is_multiple_of(SHRINK_INTERVAL) {
                self.c0.shrink_in_place();
                self.c1.shrink_in_place();
            }
        }
    }

    /// Adds `x z - y conj(z)`.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_products(&mut self, x: &Self, y: &Self, z: &Self) {
        let arena = create_arena!(6);
        let z = &[arena.prepare_left(&z.c0), arena.prepare_left(&z.c1)];
        self.c0.add_two_products(
            z,
            [x, y],
            #[inline(always)]
            |x, y, term| if term == 0 { x.c0 - y.c0 } else { (x.c1 + y.c1).mul_by_xi() },
        );
        self.c1.add_two_products(
            z,
            [x, y],
            #[inline(always)]
            |x, y, term| if term == 0 { x.c1 - y.c1 } else { x.c0 + y.c0 },
        );
    }
}

impl PackedFp4 {
    const IMAGINARY_LANES: LaneMask = 0b1010_1010;

    #[target_feature(enable = "avx512ifma")]
    pub fn from_fp(value: Fp) -> Self {
        Self { coefficients: Fp::zero().blend(0b1_0001, &value) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_trace(element: &PackedFp12) -> Self {
        let Fp2 { c0, c1 } = element.0.permute([0, 0, 3, 3, 0, 0, 3, 3]);
        Self { coefficients: c0.blend(Self::IMAGINARY_LANES, &c1) * 3 }
    }

    #[inline(always)]
    pub fn conjugate_in_place(&mut self) {
        self.coefficients = self.coefficients.blend(0b1100_1100, &-self.coefficients);
    }

    #[inline(always)]
    pub fn shrink(&self) -> Self {
        Self { coefficients: self.coefficients.shrink() }
    }

    /// All lanes if the element is zero, or else none.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        if self.coefficients.find_zero_lanes() == ALL_LANES { ALL_LANES } else { 0 }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn square_repeatedly(&mut self, count: u32) {
        *self = self.raise((0..count).map(|_| SQUARING));
    }

    /// Adds `x z - y conj(z)`. Lanes 0 to 3 compute the term of `z0`, and the others that of `z1`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_products(&mut self, x: &Self, y: &Self, z: &Self) {
        let sum = x.coefficients + y.coefficients;
        let (shifted, mixed) = (sum.permute([0, 1, 2, 3, 2, 3, 0, 1]), sum.permute([0, 1, 2, 3, 3, 2, 0, 1]));
        let shifted = shifted.blend(0b1_0000, &(shifted - mixed)).blend(0b10_0000, &(shifted + mixed));
        let factor = (x.coefficients - y.coefficients).blend(0b1111_0000, &shifted);
        let real = z.coefficients.permute([0, 0, 0, 0, 2, 2, 2, 2]);
        let imaginary = z.coefficients.permute([1, 1, 1, 1, 3, 3, 3, 3]);
        let imaginary = (-imaginary).blend(Self::IMAGINARY_LANES, &imaginary);
        let terms = factor.mul_wide(&real).add_product(&factor.permute([1, 0, 3, 2, 5, 4, 7, 6]), &imaginary).reduce();
        self.coefficients = self.coefficients + terms + terms.permute([4, 5, 6, 7, 0, 1, 2, 3]);
    }
}
