//! Membership in G1: of each point, and of many points at once.

use rand::{Rng, RngExt};

use super::constants::{BETA_POWERS, Step, Z_MAGNITUDE, list_steps};
use super::fp::Fp;
use super::g1::{AffineG1, JacobianG1, ProjectiveG1, accumulate};
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, broadcast};

/// From this size, checking the sums of random subsets is cheaper than checking each point.
pub const MIN_SUBSET_PROOFS: usize = 96;

/// One bucket for each value of a byte.
const BUCKET_COUNT: usize = 256;

/// The lanes whose finite point is in G1, by Scott's test `[z^2](x, y) = (βx, -y)`. `visit` receives each `bit` below
/// 64 and `2^bit` times the points.
#[target_feature(enable = "avx512ifma")]
pub fn find_subgroup_lanes(points: &AffineG1, visit: impl FnMut(usize, &JacobianG1)) -> LaneMask {
    // The first product is finite, because z is coprime to the order of the curve.
    let product = multiply_by_z(points.to_jacobian(), visit);
    compare_with_image(points, &multiply_by_z(product.to_jacobian(), |_, _| {}))
}

/// [`find_subgroup_lanes`] for two points in the layout of [`spread`](super::spread).
#[target_feature(enable = "avx512ifma")]
pub fn find_spread_subgroup_lanes(points: &AffineG1) -> LaneMask {
    let mut product = points.to_projective();
    for _ in 0..2 {
        let base = product;
        list_steps().for_each(|step| match step {
            Step::Double => product.double_spread(),
            Step::Add => product.add_in_place(&base),
        });
    }
    compare_with_image(points, &product)
}

/// The lanes in which the second argument is `(βx, -y)`.
#[target_feature(enable = "avx512ifma")]
fn compare_with_image(points: &AffineG1, &ProjectiveG1 { x, y, z }: &ProjectiveG1) -> LaneMask {
    let x_difference = points.x.mul(&Fp::splat(&BETA_POWERS[1])).mul(&z) - x;
    x_difference.find_zero_lanes() & (points.y.mul(&z) + y).find_zero_lanes() & !z.find_zero_lanes()
}

/// Multiplies by |z| from the lowest bit up, so that `visit` can use the doublings.
#[target_feature(enable = "avx512ifma")]
fn multiply_by_z(points: JacobianG1, mut visit: impl FnMut(usize, &JacobianG1)) -> ProjectiveG1 {
    let mut sum = None;
    points.visit_doublings(|bit, multiple| {
        visit(bit, multiple);
        if Z_MAGNITUDE >> bit & 1 == 1 {
            accumulate(&mut sum, &multiple.to_projective());
        }
    });
    sum.expect("z is not zero")
}

/// Checks the sums of 64 random subsets of all lanes of `vectors`.
///
/// Including or omitting a point outside G1 cannot both give a sum in G1, so each subset detects it with a probability
/// of at least one half. Every lane builds eight of the sums: it adds each point to a random bucket, and subset `k` is
/// the buckets whose index has bit `k` set. That takes one vector addition for each point.
#[target_feature(enable = "avx512ifma")]
pub fn check_random_subsets<'a>(vectors: impl Iterator<Item = &'a AffineG1>, rng: &mut impl Rng) -> bool {
    let mut buckets = vec![ProjectiveG1::identity(); BUCKET_COUNT];
    for points in vectors {
        for lane in 0..LANE_COUNT {
            add_to_buckets(&mut buckets, rng.random(), &points.permute(broadcast(lane)));
        }
    }
    let mut sums = Vec::new();
    while buckets.len() > 1 {
        let upper_half = buckets.split_off(buckets.len() / 2);
        sums.push(upper_half[1..].iter().fold(upper_half[0], |sum, bucket| sum.add(bucket)));
        buckets.iter_mut().zip(&upper_half).for_each(|(lower, upper)| *lower = lower.add(upper));
    }
    // A sum that happens to be the identity fails, and the caller then checks each point.
    ProjectiveG1::to_affine(&sums).iter().all(|sums| find_subgroup_lanes(sums, |_, _| {}) == ALL_LANES)
}

/// Adds each lane of `points` to that lane of the bucket at its index.
#[target_feature(enable = "avx512ifma")]
fn add_to_buckets(buckets: &mut [ProjectiveG1], indices: [u8; LANE_COUNT], points: &AffineG1) {
    let mut selected = buckets[usize::from(indices[0])];
    unroll!(lane in 1 2 3 4 5 6 7 => selected = selected.blend(1 << lane, &buckets[usize::from(indices[lane])]));
    selected.add_affine(points);
    for (lane, index) in indices.into_iter().enumerate() {
        let bucket = &mut buckets[usize::from(index)];
        *bucket = bucket.blend(1 << lane, &selected);
    }
}
