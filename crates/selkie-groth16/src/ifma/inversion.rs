//! Inversion of many field elements at the cost of one (Montgomery's trick), across vectors and then across lanes.

use blst::blst_fp;

use super::fp::Fp;
use super::invert_with_blst;
use super::lanes::{BUTTERFLY, LANE_COUNT, LaneMask};

/// Inverts every lane of every vector, and returns each vector's zero lanes. They stay zero and do not affect the
/// others.
#[target_feature(enable = "avx512ifma")]
pub fn invert_all(values: &mut [Fp]) -> Vec<LaneMask> {
    if invert_nonzero(values).is_some() {
        return vec![0; values.len()];
    }
    let zero_lanes: Vec<_> = values.iter().map(|value| value.find_zero_lanes()).collect();
    values.iter_mut().zip(&zero_lanes).for_each(|(value, &mask)| *value = value.blend(mask, &Fp::one()));
    invert_nonzero(values).expect("zero lanes were replaced");
    values.iter_mut().zip(&zero_lanes).for_each(|(value, &mask)| *value = value.blend(mask, &Fp::zero()));
    zero_lanes
}

/// Inverts every lane of every vector, or returns `None` and changes nothing if a lane is zero.
#[target_feature(enable = "avx512ifma")]
pub fn invert_nonzero(values: &mut [Fp]) -> Option<()> {
    let Some((first, others)) = values.split_first_mut() else { return Some(()) };
    let mut product = *first;
    let mut prefixes = Vec::with_capacity(others.len());
    for value in others.iter() {
        prefixes.push(product);
        product = product.mul(value);
    }
    let mut inverse = invert_lanes(&product)?;
    for (value, prefix) in others.iter_mut().zip(&prefixes).rev() {
        (*value, inverse) = (inverse.mul(prefix), inverse.mul(value));
    }
    *first = inverse;
    Some(())
}

#[target_feature(enable = "avx512ifma")]
fn invert_lanes(value: &Fp) -> Option<Fp> {
    let mut product = *value;
    let partners = BUTTERFLY.map(|sources| {
        let partner = product.permute(sources);
        product = product.mul(&partner);
        partner
    });
    let product = Some(product.first_lane_to_blst()).filter(|product| *product != blst_fp::default())?;
    let inverse = Fp::from_blst([&invert_with_blst(&product); LANE_COUNT]);
    Some(inverse.mul(&partners[2]).mul(&partners[0].mul(&partners[1])))
}
