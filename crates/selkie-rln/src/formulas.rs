//! The RLN-v2 formulas, generic over the field so that tests can compare them with other implementations.

use ark_ff::Field;

use crate::poseidon::PoseidonField;

/// Returns the commitment to `secret`.
pub fn compute_commitment<F: PoseidonField>(secret: F) -> F {
    F::hash_elements(&[secret])
}

/// Returns the slope (`a1`) of the line that shares `secret` for one external nullifier and `message_id`.
pub fn compute_slope<F: PoseidonField>(secret: F, external_nullifier: F, message_id: F) -> F {
    F::hash_elements(&[secret, external_nullifier, message_id])
}

/// Returns the nullifier that identifies the line with this `slope`.
pub fn compute_nullifier<F: PoseidonField>(slope: F) -> F {
    F::hash_elements(&[slope])
}

/// Returns the line's value at `x`.
pub fn compute_share_value<F: Field>(secret: F, slope: F, x: F) -> F {
    secret + slope * x
}

/// Returns the intercept of the line through two points, or `None` if their `x` is equal.
pub fn interpolate_secret<F: Field>((x1, y1): (F, F), (x2, y2): (F, F)) -> Option<F> {
    Some(y1 - x1 * (y1 - y2) * (x1 - x2).inverse()?)
}
