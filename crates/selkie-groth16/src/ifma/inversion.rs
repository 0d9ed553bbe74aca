//! Inversion of many field elements at the cost of one (Montgomery's trick), across vectors and then across lanes.

use super::fp::Fp;
use super::invert_with_blst;
use super::lanes::{BUTTERFLY, LANE_COUNT};

/// Inverts every lane of every vector. A zero lane stays zero and does not affect the others.
#[target_feature(enable = "avx512ifma")]
pub fn invert_all(values: &mut [Fp]) {
    let mut product = Fp::one();
    let mut prefixes = Vec::with_capacity(values.len());
    for value in values.iter_mut() {
        let zero_lanes = value.find_zero_lanes();
        prefixes.push(product.blend(zero_lanes, &Fp::zero()));
        *value = value.blend(zero_lanes, &Fp::one());
        product = product.mul(value);
    }
    let mut inverse = invert_nonzero_lanes(&product);
    for (value, prefix) in values.iter_mut().zip(&prefixes).rev() {
        (*value, inverse) = (inverse.mul(prefix), inverse.mul(value));
    }
}

#[target_feature(enable = "avx512ifma")]
fn invert_nonzero_lanes(value: &Fp) -> Fp {
    let (mut all_lanes, mut other_lanes) = (*value, Fp::one());
    for permutation in BUTTERFLY {
        let partner = all_lanes.permute(permutation);
        (all_lanes, other_lanes) = (all_lanes.mul(&partner), other_lanes.mul(&partner));
    }
    Fp::from_blst([&invert_with_blst(&all_lanes.first_lane_to_blst()); LANE_COUNT]).mul(&other_lanes)
}
