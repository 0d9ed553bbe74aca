//! `Fp12 = Fp2[w] / (w^6 - ξ)`, one element in each lane: the layout for eight pairings at once.
//!
//! Multiplication is by the schoolbook method. A Karatsuba tower has fewer products, but passes its unreduced sums
//! through memory, which costs as much as they save.

use super::constants::{BETA_POWERS, FROBENIUS_FACTORS};
use super::fp::Fp;
use super::fp2::Fp2;
use super::g2::Line;
use super::karatsuba::{Multiplier, Operand2};
use super::lanes::{ALL_LANES, LaneMask};

/// The degree of Fp12 over Fp2.
pub const DEGREE: usize = 6;

/// The coefficients of `w^0` to `w^5`.
#[derive(Clone, Copy)]
pub struct Fp12(pub [Fp2; DEGREE]);

/// `1 + c3 w^3 + c5 w^5`.
pub struct MonicLine {
    pub c3: Fp2,
    pub c5: Fp2,
}

impl Fp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self(build_coefficients!(power => if power == 0 { Fp2::one() } else { Fp2::zero() }))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_line(&Line { c0, c2, c3 }: &Line) -> Self {
        Self([c0, Fp2::zero(), c2, c3, Fp2::zero(), Fp2::zero()])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        self.0.iter().fold(ALL_LANES, |mask, coefficient| mask & coefficient.find_zero_lanes())
    }

    pub fn get_constant_term(&self) -> &Fp2 {
        &self.0[0]
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self(build_coefficients!(power => if power.is_multiple_of(2) { self.0[power] } else { -self.0[power] }))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn apply_frobenius(&self) -> Self {
        Self(build_coefficients!(power => self.0[power].conjugate().mul(&Fp2::splat(&FROBENIUS_FACTORS[power]))))
    }

    /// Raises to the power `p^2`, which multiplies `w` by a sixth root of unity.
    #[target_feature(enable = "avx512ifma")]
    pub fn apply_frobenius_twice(&self) -> Self {
        Self(build_coefficients!(power => match power {
            0 => self.0[0],
            3 => -self.0[3],
            _ => self.0[power].scale(&get_root_of_unity(power)),
        }))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &Fp2) -> Self {
        Self(build_coefficients!(power => self.0[power].mul(factor)))
    }

    /// Multiplies by the sum of `coefficient w^power` over `terms`, plus one if `IS_MONIC`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn mul_by_terms<const IS_MONIC: bool, const COUNT: usize>(&mut self, terms: [(usize, &Fp2); COUNT]) {
        let arena = create_arena!(8 * DEGREE);
        let left = build_coefficients!(power => arena.prepare_left(&self.0[power]));
        let right = terms.map(|(power, coefficient)| (power, arena.prepare_right(coefficient)));
        unroll!(output in 0 1 2 3 4 5 => self.0[output].store_products::<IS_MONIC>(&list_pairs(output, &left, &right)));
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_in_place(&mut self, other: &Self) {
        self.mul_by_terms::<false, DEGREE>(build_coefficients!(power => (power, &other.0[power])));
    }

    /// Multiplies by an element whose odd coefficients are zero.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_fp6(&mut self, other: &Self) {
        self.mul_by_terms::<false, 3>([0, 2, 4].map(|power| (power, &other.0[power])));
    }

    /// With `a` and `b` in `Fp6 = Fp2[v]` and `v = w^2`, `(a + b w)^2` is `(a + b) (a + v b) - (1 + v) a b + 2 a b w`.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_in_place(&mut self) {
        let arena = create_arena!(8 * DEGREE);
        let [a0, b0, a1, b1, a2, b2] = &mut self.0;
        let a = [arena.prepare_left(a0), arena.prepare_left(a1), arena.prepare_left(a2)];
        let b = [(0, arena.prepare_right(b0)), (1, arena.prepare_right(b1)), (2, arena.prepare_right(b2))];
        let sum = [
            arena.prepare_left(&isolate!(*a0 + *b0)),
            arena.prepare_left(&isolate!(*a1 + *b1)),
            arena.prepare_left(&isolate!(*a2 + *b2)),
        ];
        let twisted_sum = [
            (0, arena.prepare_right(&isolate!(*a0 + b2.mul_by_xi()))),
            (1, arena.prepare_right(&isolate!(*a1 + *b0))),
            (2, arena.prepare_right(&isolate!(*a2 + *b1))),
        ];
        for (output, [even, odd]) in [[&mut *a0, &mut *b0], [a1, b1], [a2, b2]].into_iter().enumerate() {
            even.store_products::<false>(&list_pairs(output, &sum, &twisted_sum));
            odd.store_products::<false>(&list_pairs(output, &a, &b));
        }
        isolate!(*a0 = *a0 - *b0 - b2.mul_by_xi());
        isolate!(*a1 = *a1 - *b1 - *b0);
        isolate!(*a2 = *a2 - *b2 - *b1);
        for odd in [b0, b1, b2] {
            isolate!(*odd = *odd * 2);
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&mut self, line: &Line) {
        self.mul_by_terms::<false, 3>([(0, &line.c0), (2, &line.c2), (3, &line.c3)]);
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&mut self, line: &MonicLine) {
        self.mul_by_terms::<true, 2>([(3, &line.c3), (5, &line.c5)]);
    }
}

/// `w^(power (p^2 - 1))`, which is `(-β^2)^power`.
#[target_feature(enable = "avx512ifma")]
pub fn get_root_of_unity(power: usize) -> Fp {
    let root = Fp::splat(&BETA_POWERS[2 * power % 3]);
    if power.is_multiple_of(2) { root } else { -root }
}

/// The factors of coefficient `output` of a product of polynomials in `t`, where `t^SIZE = ξ`. `right` has powers of
/// `t` with their coefficients.
#[inline(always)]
fn list_pairs<'a, const SIZE: usize, const COUNT: usize>(
    output: usize,
    left: &'a [Operand2<'a>; SIZE],
    right: &'a [(usize, Multiplier<'a>); COUNT],
) -> [(&'a Operand2<'a>, &'a Operand2<'a>); COUNT] {
    let mut pairs = [(&left[0], &left[0]); COUNT];
    for (pair, (power, multiplier)) in pairs.iter_mut().zip(right) {
        *pair = (&left[(output + SIZE - power) % SIZE], multiplier.select(output < *power));
    }
    pairs
}
