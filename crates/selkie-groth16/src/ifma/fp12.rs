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
const ALL_POWERS: u8 = 0b11_1111;

/// The coefficients of `w^0` to `w^5`.
#[derive(Clone, Copy)]
pub struct Fp12(pub [Fp2; DEGREE]);

/// `1 + c3 w^3 + c5 w^5`.
pub struct MonicLine {
    pub c3: Fp2,
    pub c5: Fp2,
}

/// Multiplies `element` by the sum of the terms `coefficient w^power`, plus one if `is_monic`, and zeroes the
/// coefficients outside `output_powers`. As a macro, it leaves no operand's address to be computed at run time.
macro_rules! multiply_by_terms {
    ($element:expr, $is_monic:literal, $output_powers:expr, $($power:literal => $coefficient:expr),+) => {{
        let arena = create_arena!(3 * DEGREE + 5 * [$($power),+].len());
        let left = build_coefficients!(power => arena.prepare_left(&$element.0[power]));
        let mut right = [None; DEGREE];
        $(right[$power] = Some(arena.prepare_right($coefficient));)+
        unroll!(output in 0 1 2 3 4 5 => if $output_powers >> output & 1 == 1 {
            let pairs = [$(select_pair(output, &left, $power, &right[$power].unwrap())),+];
            $element.0[output].store_products::<$is_monic, 0>(&pairs);
        } else {
            $element.0[output] = Fp2::zero();
        });
    }};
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

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_in_place(&mut self, other: &Self) {
        self.mul_partially(other, ALL_POWERS);
    }

    /// Computes the product's coefficient of `w^k` if bit `k` of `output_powers` is set, and zeroes the others.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_partially(&mut self, other: &Self, output_powers: u8) {
        let b = &other.0;
        multiply_by_terms!(self, false, output_powers, 0 => &b[0], 1 => &b[1], 2 => &b[2], 3 => &b[3], 4 => &b[4], 5 => &b[5]);
    }

    /// Multiplies by an element whose odd coefficients are zero.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_fp6(&mut self, other: &Self) {
        multiply_by_terms!(self, false, ALL_POWERS, 0 => &other.0[0], 2 => &other.0[2], 4 => &other.0[4]);
    }

    /// Takes 21 products of 24 operands. Two products in Fp6 would take 18, but of 48 operands.
    #[target_feature(enable = "avx512ifma")]
    pub fn square_in_place(&mut self) {
        let arena = create_arena!(4 * DEGREE);
        let a = build_coefficients!(power => arena.prepare_left(&self.0[power]));
        let [b0, b1, b2] = build_array!(power in 0 1 2 => arena.prepare_plain(&self.0[power], &a[power]));
        let [w3, w4, w5] = build_array!(power in 3 4 5 => arena.prepare_wrapped(&self.0[power], &a[power]));
        self.0[0].store_products::<false, 2>(&[(a[1], w5), (a[2], w4), (a[0], b0), (a[3], w3)]);
        self.0[2].store_products::<false, 2>(&[(a[2], b0), (a[3], w5), (a[1], b1), (a[4], w4)]);
        self.0[4].store_products::<false, 2>(&[(a[4], b0), (a[3], b1), (a[2], b2), (a[5], w5)]);
        self.0[1].store_products::<false, 3>(&[(a[1], b0), (a[2], w5), (a[3], w4)]);
        self.0[3].store_products::<false, 3>(&[(a[3], b0), (a[2], b1), (a[4], w5)]);
        self.0[5].store_products::<false, 3>(&[(a[5], b0), (a[4], b1), (a[3], b2)]);
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&mut self, line: &Line) {
        multiply_by_terms!(self, false, ALL_POWERS, 0 => &line.c0, 2 => &line.c2, 3 => &line.c3);
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_monic_line(&mut self, line: &MonicLine) {
        multiply_by_terms!(self, true, ALL_POWERS, 3 => &line.c3, 5 => &line.c5);
    }
}

/// `w^(power (p^2 - 1))`, which is `(-β^2)^power`.
#[target_feature(enable = "avx512ifma")]
pub fn get_root_of_unity(power: usize) -> Fp {
    let root = Fp::splat(&BETA_POWERS[2 * power % 3]);
    if power.is_multiple_of(2) { root } else { -root }
}

/// The factors of the term of coefficient `output` in the product of `left` and `right w^power`.
#[inline(always)]
fn select_pair<'a>(
    output: usize,
    left: &[Operand2<'a>; DEGREE],
    power: usize,
    right: &Multiplier<'a>,
) -> (Operand2<'a>, Operand2<'a>) {
    (left[(output + DEGREE - power) % DEGREE], if output < power { right.wrapped } else { right.plain })
}
