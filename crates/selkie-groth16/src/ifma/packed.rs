//! One element of `Fp12 = Fp2[w] / (w^6 - ξ)` across six lanes: the layout for work that a batch does only once.
//!
//! Lane `k` holds the coefficient of `w^k`. Lanes 6 and 7 hold values within the bounds that are never read.

use super::constants::FROBENIUS_FACTORS;
use super::fp2::{Fp2, WideFp2};
use super::fp12::Fp12;
use super::g2::Line;
use super::lanes::{LaneMask, Lanes, broadcast};

const DEGREE: usize = 6;
const COEFFICIENT_LANES: LaneMask = 0b11_1111;
const ODD_LANES: LaneMask = 0b10_1010;

/// `SHIFTS[k]` shuffles `f` and `ξ f` into `w^k f`.
const SHIFTS: [Lanes; DEGREE] = [
    [0, 1, 2, 3, 4, 5, 0, 0],
    [13, 0, 1, 2, 3, 4, 0, 0],
    [12, 13, 0, 1, 2, 3, 0, 0],
    [11, 12, 13, 0, 1, 2, 0, 0],
    [10, 11, 12, 13, 0, 1, 0, 0],
    [9, 10, 11, 12, 13, 0, 0, 0],
];

#[derive(Clone, Copy)]
pub struct PackedFp12(Fp2);

impl_final_exponentiation!(PackedFp12);

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    fn gather(get_coefficient: impl Fn(usize) -> Fp2) -> Self {
        Self((1..DEGREE).fold(get_coefficient(0), |packed, power| packed.blend(1 << power, &get_coefficient(power))))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self(Fp2::zero().blend(1, &Fp2::one()))
    }

    /// Extracts one lane of `elements`.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lane(elements: &Fp12, lane: usize) -> Self {
        Self::gather(|power| elements.get_coefficients()[power].permute(broadcast(lane)))
    }

    /// Copies this element to every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast(&self) -> Fp12 {
        Fp12::from_coefficients(std::array::from_fn(|power| self.0.permute(broadcast(power))))
    }

    #[target_feature(enable = "avx512ifma")]
    fn get_constant_term(&self) -> Fp2 {
        self.0.permute(broadcast(0))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_one(&self) -> bool {
        self.0.sub(&Self::one().0).find_zero_lanes() & COEFFICIENT_LANES == COEFFICIENT_LANES
    }

    #[target_feature(enable = "avx512ifma")]
    fn conjugate(&self) -> Self {
        Self(self.0.blend(ODD_LANES, &self.0.neg()))
    }

    #[target_feature(enable = "avx512ifma")]
    fn apply_frobenius(&self) -> Self {
        let factors = Self::gather(|power| Fp2::splat(&FROBENIUS_FACTORS[power]));
        Self(self.0.conjugate().mul(&factors.0))
    }

    #[target_feature(enable = "avx512ifma")]
    fn scale(&self, factor: &Fp2) -> Self {
        Self(self.0.mul(factor))
    }

    /// Multiplies by `c w^power`, where `c` is in `lane` of `coefficients`.
    #[target_feature(enable = "avx512ifma")]
    fn mul_wide_by_term(&self, power: usize, coefficients: &Fp2, lane: usize) -> WideFp2 {
        self.0.shuffle(SHIFTS[power], &self.0.mul_by_xi()).mul_wide(&coefficients.permute(broadcast(lane)))
    }

    /// Schoolbook multiplication: six vector products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let mut product = self.mul_wide_by_term(0, &other.0, 0);
        for power in 1..DEGREE {
            product = product.add(&self.mul_wide_by_term(power, &other.0, power));
        }
        Self(product.reduce())
    }

    /// Four vector products. Each coefficient of the square has two terms that occur once and two that occur twice.
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let wrapped = self.0.mul_by_xi();
        let multiply = |left, right| self.0.permute(left).mul_wide(&self.0.shuffle(right, &wrapped));
        let once = multiply([0, 0, 1, 0, 2, 0, 0, 0], [0, 1, 1, 3, 2, 5, 0, 0])
            .add(&multiply([3, 1, 4, 3, 5, 5, 0, 0], [11, 0, 12, 0, 13, 0, 0, 0]));
        let twice = multiply([1, 2, 0, 1, 0, 1, 0, 0], [13, 13, 2, 2, 4, 4, 0, 0])
            .add(&multiply([2, 3, 3, 4, 1, 2, 0, 0], [12, 12, 13, 13, 3, 3, 0, 0]));
        Self(once.add(&twice.times::<2>()).reduce())
    }

    /// Multiplies by the line in one lane of `lines`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&self, lines: &Line, lane: usize) -> Self {
        let constant_product = self.0.mul_wide(&lines.c0.permute(broadcast(lane)));
        let product = self.mul_wide_by_term(2, &lines.c2, lane).add(&self.mul_wide_by_term(3, &lines.c3, lane));
        Self(product.add(&constant_product).reduce())
    }

    /// Multiplies by `1 + c2 w^2 + c3 w^3`, where `c2` and `c3` are in `lane` and `lane + 1` of `coefficients`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&self, coefficients: &Fp2, lane: usize) -> Self {
        let product =
            self.mul_wide_by_term(2, coefficients, lane).add(&self.mul_wide_by_term(3, coefficients, lane + 1));
        Self(self.0.add(&product.reduce()))
    }

    /// Granger and Scott's squaring in one vector product. For the pair `(x, y)` in lanes `k` and `k + 3`, lane `k`
    /// computes `(x + y) (x + ξ y)` and lane `k + 3` computes `x y`.
    #[target_feature(enable = "avx512ifma")]
    fn square_cyclotomic(&self) -> Self {
        const LOW_LANES: LaneMask = 0b111;
        let partner = self.0.permute([3, 4, 5, 0, 1, 2, 0, 0]);
        let left = self.0.blend(LOW_LANES, &self.0.add(&partner));
        let products = left.mul(&partner.blend(LOW_LANES, &self.0.add(&partner.mul_by_xi())));
        // `x^2 + ξ y^2` goes to an even lane and `2 x y` to an odd one; the one in lane 1 wraps around `w^6`.
        let cross = products.permute([3, 5, 4, 3, 5, 4, 0, 0]);
        let wrapped_cross = cross.mul_by_xi();
        let even = products.permute([0, 0, 1, 0, 2, 0, 0, 0]).sub(&cross).sub(&wrapped_cross);
        let squares = even.blend(ODD_LANES, &cross.blend(0b10, &wrapped_cross).times::<2>());
        Self(squares.times::<3>().sub(&self.conjugate().0.times::<2>()).shrink())
    }
}
