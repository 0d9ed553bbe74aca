//! The Miller loop of a large batch, in affine coordinates.
//!
//! All pairs share one inversion in each step. In return, a line can be scaled to have a coefficient of one, which
//! saves a third of the products of multiplying by it. The tangent at `(x, y)` with slope λ, evaluated at
//! `(x_P, y_P)`, is `(λ x - y) - λ x_P w^2 + y_P w^3`. Divided by `y_P w^3`, with `1 / ξ = (1 - u) / 2`, that is
//! `1 + (1 - u) ((λ x - y) w^3 - λ x_P w^5) / (2 y_P)`.

use blst::blst_p2_affine;

use super::constants::{Step, list_steps};
use super::fp::Fp;
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::g1::ProjectiveG1;
use super::g2::AffineG2;
use super::inversion::invert_nonzero;
use super::lanes::{ALL_LANES, LANE_COUNT, build_mask, fill_lanes};

/// Each line adds one to the bound of the product, so the bound is restored after this many.
const SHRINK_INTERVAL: usize = 32;

/// Up to eight pairs (P, Q), one in each lane. Both factors are zero in an unused lane, whose lines are then one.
struct AffineGroup {
    base: AffineG2,
    multiple: AffineG2,
    /// `1 / (4 y_P)`.
    intercept_factor: Fp,
    /// `-x_P / (2 y_P)`.
    slope_factor: Fp,
}

impl AffineGroup {
    /// The denominator of the slope.
    #[inline(always)]
    fn get_denominator(&self, step: Step) -> Fp2 {
        match step {
            Step::Double => self.multiple.y * 2,
            Step::Add => self.multiple.x - self.base.x,
        }
    }

    /// Performs `step`, given the inverse of its denominator, and multiplies `products` by its line.
    #[target_feature(enable = "avx512ifma")]
    fn advance(&mut self, step: Step, inverse: &Fp2, products: &mut Fp12) {
        let AffineG2 { x, y } = &mut self.multiple;
        let (slope, doubled_intercept, other_x) = match step {
            // By the curve equation, `2 (λ x - y) = y - 3 b / y`, where `b = 4ξ`.
            Step::Double => ((x.square() * 3).mul(inverse), *y - inverse.mul_by_xi() * 24, &*x),
            Step::Add => {
                let slope = (*y - self.base.y).mul(inverse);
                (slope, (slope.mul(x) - *y) * 2, &self.base.x)
            }
        };
        let next_x = (slope.square() - *x - *other_x).shrink();
        *y = slope.mul(&(*x - next_x)) - *y;
        *x = next_x;
        products.mul_by_monic_line([
            (3, &doubled_intercept.mul_by_conjugate_xi().scale(&self.intercept_factor)),
            (5, &slope.mul_by_conjugate_xi().scale(&self.slope_factor)),
        ]);
    }
}

/// For each lane, the product of the Miller loops of `(-A, B)` over that lane's pairs. `a` holds points of G1 other
/// than the identity. Returns `None` if a B is outside G2; only then can a denominator be zero.
#[target_feature(enable = "avx512ifma")]
pub fn run_affine_loop(a: &[ProjectiveG1], b: &[&blst_p2_affine]) -> Option<Fp12> {
    let mut groups = build_groups(a, b)?;
    let mut products = Fp12::one();
    let mut norm_inverses = Vec::with_capacity(groups.len());
    for step in list_steps() {
        if step == Step::Double {
            products.square_in_place();
        }
        norm_inverses.clear();
        norm_inverses.extend(groups.iter().map(|group| group.get_denominator(step).compute_norm()));
        invert_nonzero(&mut norm_inverses)?;
        for (count, (group, norm_inverse)) in (1usize..).zip(groups.iter_mut().zip(&norm_inverses)) {
            group.advance(step, &group.get_denominator(step).conjugate().scale(norm_inverse), &mut products);
            if count.is_multiple_of(SHRINK_INTERVAL) {
                products.0.iter_mut().for_each(|coefficient| *coefficient = coefficient.shrink());
            }
        }
    }
    let is_in_subgroup = |AffineGroup { base, multiple, .. }: &AffineGroup| {
        base.find_subgroup_lanes(&multiple.x, &multiple.y, &Fp2::one()) == ALL_LANES
    };
    groups.iter().all(is_in_subgroup).then_some(products)
}

#[target_feature(enable = "avx512ifma")]
fn build_groups(a: &[ProjectiveG1], b: &[&blst_p2_affine]) -> Option<Vec<AffineGroup>> {
    let mut inverses: Vec<_> = a.iter().map(|a| a.y * 4).collect();
    invert_nonzero(&mut inverses)?;
    let build_group = |((a, inverse), b): ((&ProjectiveG1, &Fp), &[&blst_p2_affine])| {
        let inverse = Fp::zero().blend(build_mask(|lane| lane < b.len()), inverse);
        let base = AffineG2::from_blst(fill_lanes(b, |point| *point));
        AffineGroup { base, multiple: base, intercept_factor: -a.z.mul(&inverse), slope_factor: a.x.mul(&inverse) * 2 }
    };
    Some(a.iter().zip(&inverses).zip(b.chunks(LANE_COUNT)).map(build_group).collect())
}
