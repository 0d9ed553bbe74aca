//! The G1 work of a combined equation: the subgroup checks of A and C, and their products with the weights.

use blst::blst_p1_affine;

use super::constants::BETA_POWERS;
use super::fp::Fp;
use super::g1::{AffineG1, JacobianG1, ProjectiveG1, accumulate};
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, build_mask, fill_lanes};
use super::subgroup::{MIN_SUBSET_PROOFS, check_random_subsets, find_subgroup_lanes};
use super::weight::{OFFSET_COUNT, ROTATION_COUNT, WINDOW_BITS, WINDOW_COUNT, Weight};
use crate::statement::Candidate;

pub struct WeightedPoints {
    /// Each A times its weight, in vectors of eight. Unused lanes hold finite points of G1.
    pub a: Vec<ProjectiveG1>,
    /// The sum of each C times its weight, in every lane.
    pub c_sum: ProjectiveG1,
}

/// Up to eight points with their weights. Unused lanes repeat the last.
struct WeightedGroup<'a> {
    points: AffineG1,
    weights: [&'a Weight; LANE_COUNT],
    used_lanes: LaneMask,
}

/// Returns `None` if an A or a C is outside G1.
#[target_feature(enable = "avx512ifma")]
pub fn apply_weights(candidates: &[Candidate], weights: &[Weight]) -> Option<WeightedPoints> {
    let a = candidates.iter().map(|candidate| candidate.a.as_ref()).zip(weights);
    let c = candidates.iter().map(|candidate| candidate.c.as_ref()).zip(weights);
    if candidates.len() < MIN_SUBSET_PROOFS {
        // The C points follow the A points without a gap, so that a small batch fills one vector.
        return check_and_multiply(&WeightedGroup::load_all(a.chain(c)), candidates.len());
    }
    let (a, c) = (WeightedGroup::load_all(a), WeightedGroup::load_all(c));
    check_random_subsets(a.iter().chain(&c).map(|group| &group.points), &mut rand::rng()).then(|| {
        let multiply =
            |group: &WeightedGroup| group.multiply(|visit| group.points.to_jacobian().visit_doublings(visit));
        WeightedPoints { a: a.iter().map(multiply).collect(), c_sum: sum_products(&c) }
    })
}

/// `groups` holds `proof_count` A points, then the C points. Their weights reuse the doublings of their checks.
#[target_feature(enable = "avx512ifma")]
fn check_and_multiply(groups: &[WeightedGroup], proof_count: usize) -> Option<WeightedPoints> {
    let (mut a, mut c_sum) = (Vec::new(), None);
    for (start, group) in (0..).step_by(LANE_COUNT).zip(groups) {
        let mut subgroup_lanes = 0;
        let products = group.multiply(|visit| subgroup_lanes = find_subgroup_lanes(&group.points, visit));
        if subgroup_lanes != ALL_LANES {
            return None;
        }
        if start < proof_count {
            a.push(products);
        }
        let c_lanes = group.used_lanes & build_mask(|lane| start + lane >= proof_count);
        if c_lanes != 0 {
            accumulate(&mut c_sum, &ProjectiveG1::identity().blend(c_lanes, &products));
        }
    }
    Some(WeightedPoints { a, c_sum: c_sum.expect("a batch is not empty").sum_lanes() })
}

/// The sum of all points times their weights, in every lane. Each window is summed first, so the doublings are shared.
#[target_feature(enable = "avx512ifma")]
fn sum_products(groups: &[WeightedGroup]) -> ProjectiveG1 {
    let mut window_sums = vec![ProjectiveG1::identity(); WINDOW_COUNT];
    for group in groups {
        let points = ProjectiveG1::identity().blend(group.used_lanes, &group.points.to_projective());
        let doubled = points.add(&points);
        let multiples: [_; OFFSET_COUNT] = [points, doubled, doubled.add(&doubled)];
        for (window, sum) in window_sums.iter_mut().enumerate() {
            let select = |offset| group.find_offset_lanes(window, offset);
            let selected = multiples[0].blend(select(1), &multiples[1]).blend(select(2), &multiples[2]);
            *sum = sum.add(&group.apply_units(window, &selected));
        }
    }
    let shift = |sum: ProjectiveG1| (0..WINDOW_BITS).fold(sum, |sum, _| sum.add(&sum));
    window_sums.iter().rfold(ProjectiveG1::identity(), |sum, window_sum| shift(sum).add(window_sum)).sum_lanes()
}

impl<'a> WeightedGroup<'a> {
    #[target_feature(enable = "avx512ifma")]
    fn load_all(points: impl Iterator<Item = (&'a blst_p1_affine, &'a Weight)>) -> Vec<Self> {
        let load = |chunk: &[(&blst_p1_affine, &'a Weight)]| Self {
            points: AffineG1::from_blst(fill_lanes(chunk, |(point, _)| *point)),
            weights: fill_lanes(chunk, |(_, weight)| *weight),
            used_lanes: build_mask(|lane| lane < chunk.len()),
        };
        points.collect::<Vec<_>>().chunks(LANE_COUNT).map(load).collect()
    }

    fn find_offset_lanes(&self, window: usize, offset: usize) -> LaneMask {
        build_mask(|lane| self.weights[lane].0[window].offset == offset)
    }

    /// Multiplies each lane by the sign and the power of λ of its digit in `window`.
    #[target_feature(enable = "avx512ifma")]
    fn apply_units(&self, window: usize, points: &ProjectiveG1) -> ProjectiveG1 {
        let digits = self.weights.map(|weight| weight.0[window]);
        let mut beta_power = Fp::one();
        for (rotation, power) in (0..ROTATION_COUNT).zip(&BETA_POWERS) {
            beta_power = beta_power.blend(build_mask(|lane| digits[lane].rotation == rotation), &Fp::splat(power));
        }
        let y = points.y.blend(build_mask(|lane| digits[lane].is_negated), &-points.y);
        ProjectiveG1 { x: points.x.mul(&beta_power), y, z: points.z }
    }

    /// Multiplies each point by its weight. `double` must pass the points' 64 doublings to its argument, in order.
    #[target_feature(enable = "avx512ifma")]
    fn multiply(&self, double: impl FnOnce(&mut dyn FnMut(usize, &JacobianG1))) -> ProjectiveG1 {
        let (mut selected, mut sum) = (self.points.to_jacobian(), None);
        double(&mut |bit, multiple| match (bit / WINDOW_BITS, bit % WINDOW_BITS) {
            (window, OFFSET_COUNT) => accumulate(&mut sum, &self.apply_units(window, &selected.to_projective())),
            (window, offset) => selected = selected.blend(self.find_offset_lanes(window, offset), multiple),
        });
        sum.expect("a weight has at least one window")
    }
}
