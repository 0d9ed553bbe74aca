//! One element of `Fp12 = Fp2[w] / (w^6 - ξ)` across six lanes: the layout for work that a batch does only once.
//!
//! Lane `k` holds the coefficient of `w^k`. Lanes 6 and 7 hold values within the bounds that are never read.

use std::hint::black_box;

use super::constants::FROBENIUS_FACTORS;
use super::fp2::Fp2;
use super::fp12::{DEGREE, Fp12};
use super::g2::Line;
use super::karatsuba::{Multiplier, Operand2, combine_parts};
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, Lanes, broadcast};
use super::product::WideFp;

const COEFFICIENT_LANES: LaneMask = 0b11_1111;
const ODD_LANES: LaneMask = 0b10_1010;

#[derive(Clone, Copy)]
pub struct PackedFp12(pub Fp2);

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn gather(get_coefficient: impl Fn(usize) -> Fp2) -> Self {
        Self((1..DEGREE).fold(get_coefficient(0), |packed, power| packed.blend(1 << power, &get_coefficient(power))))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self(Fp2::zero().blend(1, &Fp2::one()))
    }

    /// Extracts one lane of `elements`.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lane(elements: &Fp12, lane: usize) -> Self {
        Self(Fp2::gather_lane(elements.0.each_ref(), lane))
    }

    /// Copies this element to every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast(&self) -> Fp12 {
        Fp12(build_coefficients!(power => self.0.permute(broadcast(power))))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn get_constant_term(&self) -> Fp2 {
        self.0.permute(broadcast(0))
    }

    /// All lanes if the element is zero, or else none.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        if self.0.find_zero_lanes() & COEFFICIENT_LANES == COEFFICIENT_LANES { ALL_LANES } else { 0 }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self(self.0.blend(ODD_LANES, &-self.0))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn apply_frobenius(&self) -> Self {
        let factors = Self::gather(|power| Fp2::splat(&FROBENIUS_FACTORS[power]));
        Self(self.0.conjugate().mul(&factors.0))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn apply_frobenius_twice(&self) -> Self {
        self.apply_frobenius().apply_frobenius()
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &Fp2) -> Self {
        Self(self.0.mul(factor))
    }

    /// Stores the sum over `terms` of a permutation of `left` times a shuffle of a multiplier.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    fn store_products(&mut self, left: Operand2, terms: &[Term]) {
        combine_parts(
            #[inline(always)]
            |part| {
                WideFp::from_products::<0>(
                    terms.len(),
                    #[inline(always)]
                    |term, half| {
                        let Term { sources, multiplier } = terms[term];
                        let [left, plain, wrapped] =
                            [left, multiplier.plain, multiplier.wrapped].map(|operand| &operand[part].0[half]);
                        (
                            build_half!(index => left[index].permute(sources.0)),
                            build_half!(index => plain[index].shuffle(sources.1, wrapped[index])),
                        )
                    },
                )
            },
            #[inline(always)]
            |index, sum| self.0[index] = sum,
        );
    }

    /// Schoolbook multiplication: six vector products.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_in_place(&mut self, other: &Self) {
        let arena = create_arena!(8);
        let (left, right) = (arena.prepare_left(&self.0), arena.prepare_right(&other.0));
        self.store_products(left, &build_coefficients!(power => Term::new(power, &right, power)));
    }

    /// Like [`Fp12::mul_partially`], but the other coefficients are computed too, at no cost.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_partially(&mut self, other: &Self, _output_powers: u8) {
        self.mul_in_place(other);
    }

    /// Multiplies by an element whose odd coefficients are zero, which is too rare to deserve its own formula.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_fp6(&mut self, other: &Self) {
        self.mul_in_place(other);
    }

    /// The formula of [`Fp12::square_in_place`] in three vector products, with `a b` in the odd lanes.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_in_place(&mut self) {
        const SOURCES: [(Lanes, Lanes); 3] = [
            ([0, 1, 2, 3, 4, 5, 0, 0], [0, 1, 0, 1, 0, 1, 0, 0]),
            ([4, 5, 0, 1, 2, 3, 0, 0], [10, 11, 2, 3, 2, 3, 0, 0]),
            ([2, 3, 4, 5, 0, 1, 0, 0], [12, 13, 12, 13, 4, 5, 0, 0]),
        ];
        let arena = create_arena!(8);
        let left = arena.prepare_left(&isolate!({
            let swapped = self.0.permute([1, 0, 3, 2, 5, 4, 0, 0]);
            (self.0 + swapped).blend(ODD_LANES, &swapped)
        }));
        let right = arena.prepare_right(&isolate!((self.0 + self.mul_by_w()).blend(ODD_LANES, &self.0)));
        self.store_products(left, &build_array!(row in 0 1 2 => Term { sources: &SOURCES[row], multiplier: &right }));
        let cross = self.0.permute([1, 1, 3, 3, 5, 5, 0, 0]);
        self.0 = (self.0 - cross - self.mul_by_w()).blend(ODD_LANES, &(cross * 2));
    }

    #[inline(always)]
    fn mul_by_w(&self) -> Fp2 {
        let shifted = self.0.permute([5, 0, 1, 2, 3, 4, 0, 0]);
        shifted.blend(1, &shifted.mul_by_xi())
    }

    /// Multiplies by the line in each of `lanes`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_lines(&mut self, lines: &Line, lanes: impl Iterator<Item = usize>) {
        let arena = create_arena!(15);
        let [c0, c2, c3] = [&lines.c0, &lines.c2, &lines.c3].map(|coefficient| arena.prepare_right(coefficient));
        lanes.for_each(|lane| self.mul_by_line([(&c0, lane), (&c2, lane), (&c3, lane)]));
    }

    /// Multiplies by the lines whose coefficients are in three adjacent lanes, from each of `first_lanes`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_spread_lines(&mut self, lines: &Fp2, first_lanes: impl Iterator<Item = usize>) {
        let arena = create_arena!(5);
        let lines = &arena.prepare_right(lines);
        first_lanes.for_each(|lane| self.mul_by_line([(lines, lane), (lines, lane + 1), (lines, lane + 2)]));
    }

    /// Each coefficient of the line is a lane of a multiplier.
    #[target_feature(enable = "avx512ifma")]
    fn mul_by_line(&mut self, [c0, c2, c3]: [(&Multiplier, usize); 3]) {
        let terms = [Term::new(0, c0.0, c0.1), Term::new(2, c2.0, c2.1), Term::new(3, c3.0, c3.1)];
        self.store_products(create_arena!(3).prepare_left(&self.0), &terms);
    }

    /// Granger and Scott's squaring in one vector product. For the pair `(x, y)` in lanes `k` and `k + 3`, lane `k`
    /// computes `(x + y) (x + ξ y)` and lane `k + 3` computes `x y`.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_cyclotomic(&mut self) {
        const LOW_LANES: LaneMask = 0b111;
        const PARTNERS: Lanes = [3, 4, 5, 0, 1, 2, 0, 0];
        let left = isolate!(self.0.blend(LOW_LANES, &(self.0 + self.0.permute(PARTNERS))));
        let right = isolate!({
            let partner = self.0.permute(PARTNERS);
            partner.blend(LOW_LANES, &(self.0 + partner.mul_by_xi()))
        });
        let products = &left.mul(&right);
        // `x^2 + ξ y^2` goes to an even lane and `2 x y` to an odd one; the one in lane 1 wraps around `w^6`.
        isolate!(unroll!(index in 0 1 => {
            let cross = black_box(products).permute([3, 5, 4, 3, 5, 4, 0, 0]);
            let (cross, wrapped_cross, old) = (cross[index], cross.mul_by_xi()[index], self.0[index]);
            let even = products[index].permute([0, 0, 1, 0, 2, 0, 0, 0]) - cross - wrapped_cross;
            let squares = even.blend(ODD_LANES, &(cross.blend(0b10, &wrapped_cross) * 2));
            self.0[index] = (squares * 3 + (-old).blend(ODD_LANES, &old) * 2).shrink();
        }));
    }
}

/// One vector product in [`PackedFp12::store_products`].
struct Term<'a> {
    /// The lanes of the left operand, and those of the multiplier, where 8 to 15 are its wrapped lanes.
    sources: &'a (Lanes, Lanes),
    multiplier: &'a Multiplier<'a>,
}

impl<'a> Term<'a> {
    /// Multiplies by `c w^power`, for the `c` in `lane` of `multiplier`.
    fn new(power: usize, multiplier: &'a Multiplier, lane: usize) -> Self {
        static SOURCES: [[(Lanes, Lanes); LANE_COUNT]; DEGREE] = build_coefficients!(power => build_limbs!(lane => (
            build_limbs!(output => ((output + DEGREE - power) % DEGREE) as u64),
            build_limbs!(output => (if output < power { LANE_COUNT + lane } else { lane }) as u64),
        )));
        Self { sources: &SOURCES[power][lane], multiplier }
    }
}
