//! One element of `Fp12 = Fp2[w] / (w^6 - ξ)` across six lanes: the layout for work that a batch does only once.
//!
//! Lane `k` holds the coefficient of `w^k`. Lanes 6 and 7 hold values within the bounds that are never read.

use super::constants::{FROBENIUS_FACTORS, Z_MAGNITUDE};
use super::fp::WideFp;
use super::fp2::{Fp2, Multiplier, Operand2};
use super::fp12::{DEGREE, Fp12};
use super::g2::Line;
use super::lanes::{LANE_COUNT, LaneMask, Lanes, broadcast};

const COEFFICIENT_LANES: LaneMask = 0b11_1111;
const ODD_LANES: LaneMask = 0b10_1010;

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
        Self::gather(|power| elements.0[power].permute(broadcast(lane)))
    }

    /// Copies this element to every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast(&self) -> Fp12 {
        Fp12(build_coefficients!(power => self.0.permute(broadcast(power))))
    }

    #[target_feature(enable = "avx512ifma")]
    fn get_constant_term(&self) -> Fp2 {
        self.0.permute(broadcast(0))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_one(&self) -> bool {
        (self.0 - Self::one().0).find_zero_lanes() & COEFFICIENT_LANES == COEFFICIENT_LANES
    }

    #[target_feature(enable = "avx512ifma")]
    fn conjugate(&self) -> Self {
        Self(self.0.blend(ODD_LANES, &-self.0))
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

    /// Lane by lane, the sum over `terms` of a permutation of `self` times a shuffle of a multiplier.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    fn sum_products(&self, terms: &[(Lanes, &Multiplier, Lanes)]) -> Fp2 {
        let operand = Operand2::new(&self.0);
        let sums = build_array!(part in 0 1 2 => {
            let mut sum = WideFp::zero();
            for &(left_sources, multiplier, right_sources) in terms {
                let right = multiplier.plain.0[part].shuffle(right_sources, &multiplier.wrapped.0[part]);
                sum = sum.add_product(&operand.0[part].permute(left_sources), &right);
            }
            sum
        });
        Fp2::from_karatsuba(sums)
    }

    /// Schoolbook multiplication: six vector products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let multiplier = Multiplier::new(&other.0);
        Self(self.sum_products(&build_coefficients!(power => select_term(power, &multiplier, power))))
    }

    /// Four vector products, because each coefficient of the square has at least two terms that occur twice.
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let (once, twice) = (Multiplier::new(&self.0), Multiplier::new(&(self.0 * 2)));
        Self(self.sum_products(&[
            ([0, 0, 1, 0, 2, 0, 0, 0], &once, [0, 1, 1, 3, 2, 5, 0, 0]),
            ([3, 1, 4, 3, 5, 5, 0, 0], &once, [11, 0, 12, 0, 13, 0, 0, 0]),
            ([1, 2, 0, 1, 0, 1, 0, 0], &twice, [13, 13, 2, 2, 4, 4, 0, 0]),
            ([2, 3, 3, 4, 1, 2, 0, 0], &twice, [12, 12, 13, 13, 3, 3, 0, 0]),
        ]))
    }

    /// Multiplies by the lines in the first `count` lanes of `lines`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_lines(&mut self, lines: &Line, count: usize) {
        let (c0, c2, c3) = (Multiplier::new(&lines.c0), Multiplier::new(&lines.c2), Multiplier::new(&lines.c3));
        for lane in 0..count {
            self.0 =
                self.sum_products(&[select_term(0, &c0, lane), select_term(2, &c2, lane), select_term(3, &c3, lane)]);
        }
    }

    /// Multiplies by `1 + c2 w^2 + c3 w^3`, where `c2` and `c3` are in `lane` and `lane + 1` of `coefficients`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&mut self, coefficients: &Multiplier, lane: usize) {
        self.0 =
            self.sum_products(&[select_term(2, coefficients, lane), select_term(3, coefficients, lane + 1)]) + self.0;
    }

    /// Raises an element of the cyclotomic subgroup to z, which is negative.
    #[target_feature(enable = "avx512ifma")]
    fn raise_to_z(&self) -> Self {
        self.raise_uncompressed(Z_MAGNITUDE).conjugate()
    }

    /// Granger and Scott's squaring in one vector product. For the pair `(x, y)` in lanes `k` and `k + 3`, lane `k`
    /// computes `(x + y) (x + ξ y)` and lane `k + 3` computes `x y`.
    #[target_feature(enable = "avx512ifma")]
    fn square_cyclotomic(&mut self) {
        const LOW_LANES: LaneMask = 0b111;
        let partner = self.0.permute([3, 4, 5, 0, 1, 2, 0, 0]);
        let left = self.0.blend(LOW_LANES, &(self.0 + partner));
        let products = left.mul(&partner.blend(LOW_LANES, &(self.0 + partner.mul_by_xi())));
        // `x^2 + ξ y^2` goes to an even lane and `2 x y` to an odd one; the one in lane 1 wraps around `w^6`.
        let cross = products.permute([3, 5, 4, 3, 5, 4, 0, 0]);
        let wrapped_cross = cross.mul_by_xi();
        let even = products.permute([0, 0, 1, 0, 2, 0, 0, 0]) - cross - wrapped_cross;
        let squares = even.blend(ODD_LANES, &(cross.blend(0b10, &wrapped_cross) * 2));
        self.0 = (squares * 3 - self.conjugate().0 * 2).shrink();
    }
}

/// The argument of [`PackedFp12::sum_products`] that multiplies by `c w^power`, for the `c` in `lane` of `multiplier`.
#[inline(always)]
fn select_term(power: usize, multiplier: &Multiplier, lane: usize) -> (Lanes, &Multiplier, Lanes) {
    let left_sources = build_limbs!(output => ((output + DEGREE - power) % DEGREE) as u64);
    let right_sources = build_limbs!(output => (if output < power { LANE_COUNT + lane } else { lane }) as u64);
    (left_sources, multiplier, right_sources)
}
