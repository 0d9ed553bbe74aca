//! Group arithmetic on top of blst.

mod fixed_base;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::Curve;

pub use fixed_base::FixedBaseTable;

use crate::field::{self, Fr};

/// G1 or G2, in projective coordinates.
pub trait CurveGroup: Curve<Scalar = Scalar> {
    /// Converts `points` to affine coordinates with one field inversion.
    fn normalize_points(points: &[Self]) -> Vec<Self::Affine>;

    /// Returns `scalar` times the generator.
    fn multiply_generator(scalar: Fr) -> Self {
        Self::generator() * convert_scalar(scalar)
    }

    /// Returns the sum of `scalars[i] * bases[i]`, in variable time.
    fn multiply_sum(bases: &[Self::Affine], scalars: &[Fr]) -> Self;
}

macro_rules! implement_curve_group {
    ($projective:ty, $affine:ty, $blst_affines:ty) => {
        impl CurveGroup for $projective {
            fn normalize_points(points: &[Self]) -> Vec<$affine> {
                let raw_points: Vec<_> = points.iter().map(|point| *point.as_ref()).collect();
                let mut affine_points = vec![<$affine>::default(); points.len()];
                for (point, raw_point) in affine_points.iter_mut().zip(<$blst_affines>::from(&raw_points).as_slice()) {
                    *point.as_mut() = *raw_point;
                }
                affine_points
            }

            fn multiply_sum(bases: &[$affine], scalars: &[Fr]) -> Self {
                use ark_ff::Zero;
                use blst::MultiPoint;
                let pairs = bases
                    .iter()
                    .zip(scalars)
                    .filter(|(base, scalar)| !scalar.is_zero() && **base != <$affine>::default());
                let (points, scalars): (Vec<_>, Vec<_>) =
                    pairs.map(|(base, scalar)| (*base.as_ref(), field::encode_scalar(*scalar))).unzip();
                let mut sum = <Self as group::Group>::identity();
                if !points.is_empty() {
                    *sum.as_mut() = points.mult(scalars.as_flattened(), 255);
                }
                sum
            }
        }
    };
}

implement_curve_group!(G1Projective, G1Affine, blst::p1_affines);
implement_curve_group!(G2Projective, G2Affine, blst::p2_affines);

/// Converts `scalar` for blst's constant-time point multiplication.
pub fn convert_scalar(scalar: Fr) -> Scalar {
    Scalar::from_bytes_le(&field::encode_scalar(scalar)).expect("both types have the same modulus")
}
