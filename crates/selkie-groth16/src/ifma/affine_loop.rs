//! The Miller loop of a large batch, in affine coordinates.
//!
//! All pairs share one inversion in each step. In return, a line can be scaled to have a coefficient of one, which
//! saves a third of the products of multiplying by it. The tangent at `(x, y)` with slope λ, evaluated at
//! `(x_P, y_P)`, is `(λ x - y) - λ x_P w^2 + y_P w^3`. Divided by `y_P w^3`, with `1 / ξ = (1 - u) / 2`, that is
//! `1 + (1 - u) ((λ x - y) w^3 - λ x_P w^5) / (2 y_P)`.

use blst::blst_p2_affine;

use super::constants::{Step, list_steps};
use super::fp::Fp;
use super::fp12::{Fp12, MonicLine};
use super::g1::ProjectiveG1;
use super::g2::AffineG2;
use super::inversion::invert_all;
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, build_mask, fill_lanes};

/// Each line adds one to the bound of the product, so the bound is restored after this many.
const SHRINK_INTERVAL: usize = 16;

/// Up to eight pairs (P, Q), one in each lane. Both factors are zero in an unused lane, whose lines are then one.
struct AffineGroup {
    /// Both points hold `2 y`, the denominator of a tangent's slope, in place of `y`.
    base: AffineG2,
    multiple: AffineG2,
    /// `1 / (8 y_P)`.
    intercept_factor: Fp,
    /// `-x_P / (2 y_P)`.
    slope_factor: Fp,
    /// The lanes that had a zero denominator, which only a Q outside G2 can cause.
    exceptional_lanes: LaneMask,
}

impl AffineGroup {
    /// The norm of the denominator of the slope.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn compute_norm(&self, step: Step) -> Fp {
        match step {
            Step::Double => self.multiple.y.compute_norm(),
            Step::Add => ((self.multiple.x - self.base.x) * 2).compute_norm(),
        }
    }

    /// Performs `step`, given the inverse of the norm of its denominator, and returns its line.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn advance(&mut self, step: Step, norm_inverse: &Fp) -> MonicLine {
        let AffineG2 { x, y } = &mut self.multiple;
        let mut inverse = match step {
            Step::Double => y.scale(norm_inverse),
            Step::Add => ((*x - self.base.x) * 2).scale(norm_inverse),
        };
        isolate!(inverse.c1 = -inverse.c1);
        let slope = &match step {
            Step::Double => {
                let xx = &mut x.square();
                isolate!(*xx = *xx * 3);
                xx.mul(&inverse)
            }
            Step::Add => (*y - self.base.y).mul(&inverse),
        };
        let intercept = &match step {
            // By the curve equation, `2 (λ x - y) = y - 3 b / y`, where `b = 4ξ`, and `(1 - u) ξ = 2`.
            Step::Double => isolate!(y.mul_by_conjugate_xi() - inverse * 96),
            Step::Add => (slope.mul(x) * 2 - *y).mul_by_conjugate_xi() * 2,
        };
        let difference = &mut slope.square();
        isolate!(unroll!(index in 0 1 => {
            let other_x = if step == Step::Double { x[index] } else { self.base.x[index] };
            let next_x = (difference[index] - x[index] - other_x).shrink();
            difference[index] = (x[index] - next_x) * 2;
            x[index] = next_x;
        }));
        let product = &slope.mul(difference);
        isolate!(*y = *product - *y);
        let slope = &isolate!(slope.mul_by_conjugate_xi());
        MonicLine { c3: intercept.scale(&self.intercept_factor), c5: slope.scale(&self.slope_factor) }
    }
}

/// The G2 side of the Miller loops of `(-A, B)`, for groups of eight pairs.
pub struct AffineLoop(Vec<AffineGroup>);

impl AffineLoop {
    /// `a` holds finite points. None has `y = 0`, because the curve has odd order.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(a: &[ProjectiveG1], b: &[&blst_p2_affine]) -> Self {
        let mut inverses: Vec<_> = a.iter().map(|a| a.y * 8).collect();
        invert_all(&mut inverses);
        let build_group = |((a, inverse), b): ((&ProjectiveG1, &Fp), &[&blst_p2_affine])| {
            let inverse = Fp::zero().blend(build_mask(|lane| lane < b.len()), inverse);
            let AffineG2 { x, y } = AffineG2::from_blst(fill_lanes(b, |point| *point));
            let base = AffineG2 { x, y: y * 2 };
            let (intercept_factor, slope_factor) = (-a.z.mul(&inverse), a.x.mul(&inverse) * 4);
            AffineGroup { base, multiple: base, intercept_factor, slope_factor, exceptional_lanes: 0 }
        };
        Self(a.iter().zip(&inverses).zip(b.chunks(LANE_COUNT)).map(build_group).collect())
    }

    /// Performs `step`, and passes the index and the lines of each group to `multiply`.
    #[target_feature(enable = "avx512ifma")]
    fn advance(&mut self, step: Step, mut multiply: impl FnMut(usize, MonicLine)) {
        let mut norm_inverses: Vec<_> = self.0.iter().map(|group| group.compute_norm(step)).collect();
        let zero_lanes = invert_all(&mut norm_inverses);
        for (index, group) in self.0.iter_mut().enumerate() {
            group.exceptional_lanes |= zero_lanes[index];
            multiply(index, group.advance(step, &norm_inverses[index]));
        }
    }

    /// Performs all steps, and returns the line of each group for one step after another.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_lines(&mut self) -> Vec<MonicLine> {
        let mut lines = Vec::with_capacity(list_steps().count() * self.0.len());
        list_steps().for_each(|step| self.advance(step, |_, line| lines.push(line)));
        lines
    }

    /// After the last step, the lanes of each group whose B is in G2.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> Vec<LaneMask> {
        let find_lanes = |AffineGroup { base, multiple, exceptional_lanes, .. }: &AffineGroup| {
            base.find_subgroup_lanes(&multiple.to_projective()) & !exceptional_lanes
        };
        self.0.iter().map(find_lanes).collect()
    }

    /// For each lane, the product of the Miller loops of its pairs, or `None` if a B is outside G2.
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_lanes(mut self) -> Option<Fp12> {
        let mut products = Fp12::one();
        for step in list_steps() {
            if step == Step::Double {
                products.square_in_place();
            }
            self.advance(step, |index, line| {
                products.mul_by_monic_line(&line);
                if (index + 1).is_multiple_of(SHRINK_INTERVAL) {
                    products.0.iter_mut().for_each(|coefficient| coefficient.shrink_in_place());
                }
            });
        }
        self.find_subgroup_lanes().iter().all(|&lanes| lanes == ALL_LANES).then_some(products)
    }
}
