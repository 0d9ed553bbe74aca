//! The Miller functions of the key's G2 points, precomputed in segments of about five steps.
//!
//! The lines of a segment, with their squarings, multiply to one function on the twist. Dividing out vertical lines,
//! which the final exponentiation removes, leaves about `2^steps` terms `c x^i y^j` with `j < 2`. Each term costs two
//! products in Fp, so evaluating them and multiplying once is cheaper than multiplying by each line.
//!
//! The *order* of a term is `2 i + 3 j`, the order of its pole. A point of G1 maps to `(x w^2, y w^3)` on the twist, so
//! a term belongs to the coefficient of `w^(order % 6)`. The terms of a coefficient form *rows*, each `x^3` times the
//! one before.

use super::constants::{Step, list_steps};
use super::fp::Fp;
use super::fp2::Fp2;
use super::fp12::{DEGREE, Fp12};
use super::g1::AffineG1;
use super::g2::{LineFactors, PairGroup};
use super::lanes::{Lanes, broadcast};
use super::packed::PackedFp12;
use super::product::{Operand, WideFp};
use crate::VerifyingKey;

/// Most segments have six rows, and one more step would double them, which costs more than the multiplication that it
/// saves. One segment of seven rows keeps the last step from being a segment of its own.
const MAX_ROW_COUNT: usize = 7;
/// The orders of the first row. No term has order 1.
const FIRST_ORDERS: [usize; DEGREE] = [0, 7, 2, 3, 4, 5];

/// A G2 point of the key. Its value is the lane of its partner in G1.
#[derive(Clone, Copy)]
pub enum KeyPoint {
    Beta,
    Gamma,
    Delta,
}

pub const ALL_KEY_POINTS: [KeyPoint; 3] = [KeyPoint::Beta, KeyPoint::Gamma, KeyPoint::Delta];

/// The rows of one function: `c0` and `c1` of its coefficients, with those of `w^k` in lane `k`.
pub struct KeyFunction(Vec<[Operand; 2]>);

/// The functions of one segment, indexed by [`KeyPoint`].
pub type Segment = [KeyFunction; ALL_KEY_POINTS.len()];

/// The values of `x^i y^j` in each row.
pub struct Monomials(Vec<Operand>);

/// For each step of the Miller loop, the segment that ends with it.
#[target_feature(enable = "avx512ifma")]
pub fn build_segments(key: &VerifyingKey) -> Vec<Option<Segment>> {
    // These factors leave the coefficients of a line as they are.
    let factors = LineFactors { constant: Fp::one(), y: Fp::one() };
    let mut group = PairGroup::new(&factors, &[key.beta.as_ref(), key.gamma.as_ref(), key.delta.as_ref()]);
    let (mut function, mut steps, mut segments) = (None, list_steps().peekable(), Vec::new());
    while let Some(step) = steps.next() {
        let x = group.compute_affine_x();
        let line = group.advance(step);
        let line = TwistFunction(vec![line.c0, Fp2::zero(), line.c2, line.c3]);
        // Each function has a zero at minus the current point, which the vertical line cancels with a zero of `line`.
        let product = match (function.take(), step) {
            (None::<TwistFunction>, _) => line,
            (Some(function), Step::Double) => function.mul(&function).mul(&line).divide(&x).divide(&x),
            (Some(function), Step::Add) => function.mul(&line).divide(&x),
        };
        if steps.peek().is_some_and(|&next| next == Step::Add || 2 * product.0.len() <= DEGREE * (MAX_ROW_COUNT + 1)) {
            function = Some(product);
            segments.push(None);
        } else {
            segments.push(Some(ALL_KEY_POINTS.map(|point| product.extract(point))));
        }
    }
    segments
}

/// The coefficients of a function on the twist, indexed by order. Each [`KeyPoint`] has its own lane.
struct TwistFunction(Vec<Fp2>);

impl TwistFunction {
    #[target_feature(enable = "avx512ifma")]
    fn mul(&self, other: &Self) -> Self {
        let mut product = vec![Fp2::zero(); self.0.len() + other.0.len() - 1];
        let list_orders = |function: &Self| (0..function.0.len()).filter(|&order| order != 1);
        for left in list_orders(self) {
            for right in list_orders(other) {
                let term = self.0[left].mul(&other.0[right]);
                product[left + right] = (product[left + right] + term).shrink();
                // `y^2 = x^3 + 4ξ`.
                if left % 2 == 1 && right % 2 == 1 {
                    product[left + right - 6] = product[left + right - 6] + term.mul_by_xi() * 4;
                }
            }
        }
        Self(product)
    }

    /// The exact quotient by the vertical line through `x`.
    #[target_feature(enable = "avx512ifma")]
    fn divide(mut self, x: &Fp2) -> Self {
        for order in (4..self.0.len()).rev() {
            self.0[order - 2] = self.0[order - 2] + self.0[order].mul(x);
        }
        Self(self.0.split_off(2))
    }

    #[target_feature(enable = "avx512ifma")]
    fn extract(&self, point: KeyPoint) -> KeyFunction {
        let extract_row = |row: usize| {
            let PackedFp12(coefficients) = PackedFp12::gather(|power| {
                let order = FIRST_ORDERS[power] + DEGREE * row;
                let coefficient =
                    self.0.get(order).map_or(Fp2::zero(), |lanes| lanes.permute(broadcast(point as usize)));
                (0..order / DEGREE).fold(coefficient, |coefficient, _| coefficient.mul_by_xi().shrink())
            });
            [Operand::new(&coefficients.c0), Operand::new(&coefficients.c1)]
        };
        KeyFunction((0..self.0.len().div_ceil(DEGREE)).map(extract_row).collect())
    }
}

impl KeyFunction {
    /// The value at one point, given by [`Monomials::new_packed`].
    #[target_feature(enable = "avx512ifma")]
    pub fn evaluate_packed(&self, monomials: &Monomials) -> PackedFp12 {
        let mut value = PackedFp12(Fp2::zero());
        self.store_sum(&mut value.0, [0, 1, 2, 3, 4, 5, 0, 0], monomials);
        value
    }

    /// Stores the values at eight points, given by [`Monomials::new_lanes`].
    #[target_feature(enable = "avx512ifma")]
    pub fn evaluate_lanes(&self, values: &mut Fp12, monomials: &[Monomials; DEGREE]) {
        unroll!(power in 0 1 2 3 4 5 => self.store_sum(&mut values.0[power], broadcast(power), &monomials[power]));
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    fn store_sum(&self, sum: &mut Fp2, sources: Lanes, monomials: &Monomials) {
        let (rows, monomials) = (&self.0[..], &monomials.0[..self.0.len()]);
        unroll!(index in 0 1 => sum[index] = WideFp::from_products::<0>(rows.len(), #[inline(always)] |row, half| {
            (build_half!(limb => rows[row][index].0[half][limb].permute(sources)), monomials[row].0[half])
        })
        .reduce());
    }
}

impl Monomials {
    /// For the partner of `point` in `partners`, with the monomials of `w^k` in lane `k`.
    #[target_feature(enable = "avx512ifma")]
    pub fn new_packed(partners: &AffineG1, point: KeyPoint) -> Self {
        let (first_row, cube) = compute_first_row(&partners.permute(broadcast(point as usize)));
        Self::new((1..DEGREE).fold(first_row[0], |row, power| row.blend(1 << power, &first_row[power])), &cube)
    }

    /// For each power of `w`, the monomials of the point in each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn new_lanes(points: &AffineG1) -> [Self; DEGREE] {
        let (first_row, cube) = compute_first_row(points);
        first_row.map(|monomial| Self::new(monomial, &cube))
    }

    #[target_feature(enable = "avx512ifma")]
    fn new(first_row: Fp, cube: &Fp) -> Self {
        let rows = (0..MAX_ROW_COUNT).scan(first_row, |row, index| {
            *row = if index == 0 { *row } else { row.mul(cube) };
            Some(Operand::new(row))
        });
        Self(rows.collect())
    }
}

/// The monomials of `FIRST_ORDERS`, and `x^3`.
#[target_feature(enable = "avx512ifma")]
fn compute_first_row(&AffineG1 { x, y }: &AffineG1) -> ([Fp; DEGREE], Fp) {
    let xx = x.mul(&x);
    ([Fp::one(), xx.mul(&y), x, y, xx, x.mul(&y)], xx.mul(&x))
}
