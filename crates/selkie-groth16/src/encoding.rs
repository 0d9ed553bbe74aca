//! The byte encodings of points and scalars.

use blst::BLST_ERROR;
use blst::min_pk::PublicKey;
use blstrs::{G1Affine, G2Affine};

use crate::PointError;

/// Length of a big-endian base field element.
pub(crate) const COORDINATE_BYTES: usize = 48;
/// Length of an uncompressed G1 point.
pub const G1_BYTES: usize = 2 * COORDINATE_BYTES;
/// Length of an uncompressed G2 point.
pub const G2_BYTES: usize = 4 * COORDINATE_BYTES;

/// An uncompressed G1 point in the Zcash serialization: `x | y`, big-endian.
pub type G1Bytes = [u8; G1_BYTES];
/// An uncompressed G2 point in the Zcash serialization: `x.c1 | x.c0 | y.c1 | y.c0`, big-endian.
pub type G2Bytes = [u8; G2_BYTES];
/// A scalar as a little-endian integer. The verifier rejects one that is not below the modulus.
pub type PublicInput = [u8; 32];

/// The first byte of the point at infinity, whose other bytes are zero.
pub(crate) const INFINITY_FLAG: u8 = 0x40;

/// The base field modulus, big-endian.
const MODULUS: [u8; COORDINATE_BYTES] = [
    0x1a, 0x01, 0x11, 0xea, 0x39, 0x7f, 0xe6, 0x9a, 0x4b, 0x1b, 0xa7, 0xb6, 0x43, 0x4b, 0xac, 0xd7, 0x64, 0x77, 0x4b,
    0x84, 0xf3, 0x85, 0x12, 0xbf, 0x67, 0x30, 0xd2, 0xa0, 0xf6, 0xb0, 0xf6, 0x24, 0x1e, 0xab, 0xff, 0xfe, 0xb1, 0x53,
    0xff, 0xff, 0xb9, 0xfe, 0xff, 0xff, 0xff, 0xff, 0xaa, 0xab,
];

/// Accepts only a sequence of canonical coordinates. The three flag bits lie above the modulus, so this also rejects
/// the compressed form, whose second half blst would ignore.
fn check_coordinates(bytes: &[u8]) -> Result<(), PointError> {
    if bytes[0] == INFINITY_FLAG && bytes[1..].iter().all(|&byte| byte == 0) {
        return Err(PointError::Infinity);
    }
    let is_canonical = bytes.as_chunks().0.iter().all(|coordinate| *coordinate < MODULUS);
    is_canonical.then_some(()).ok_or(PointError::NonCanonical)
}

fn convert_error(error: BLST_ERROR) -> PointError {
    match error {
        // blst reports the points of order 3 while decoding.
        BLST_ERROR::BLST_POINT_NOT_IN_GROUP => PointError::NotInSubgroup,
        _ => PointError::NotOnCurve,
    }
}

/// Decodes a finite point of the curve that contains G1. It may be outside the subgroup.
pub(crate) fn decode_curve_point(bytes: &G1Bytes) -> Result<G1Affine, PointError> {
    check_coordinates(bytes)?;
    let mut point = G1Affine::default();
    *point.as_mut() = PublicKey::deserialize(bytes).map_err(convert_error)?.into();
    Ok(point)
}

/// Decodes a finite point of the twist that contains G2. It may be outside the subgroup.
pub(crate) fn decode_twist_point(bytes: &G2Bytes) -> Result<G2Affine, PointError> {
    check_coordinates(bytes)?;
    G2Affine::from_uncompressed_unchecked(bytes).into_option().ok_or(PointError::NotOnCurve)
}

/// Decodes an element of G1 other than the identity.
pub(crate) fn decode_g1(bytes: &G1Bytes) -> Result<G1Affine, PointError> {
    let point = decode_curve_point(bytes)?;
    bool::from(point.is_torsion_free()).then_some(point).ok_or(PointError::NotInSubgroup)
}

/// Decodes an element of G2 other than the identity.
pub(crate) fn decode_g2(bytes: &G2Bytes) -> Result<G2Affine, PointError> {
    let point = decode_twist_point(bytes)?;
    bool::from(point.is_torsion_free()).then_some(point).ok_or(PointError::NotInSubgroup)
}
