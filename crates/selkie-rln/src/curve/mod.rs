//! Group arithmetic on top of blst.

mod affine;
mod coordinate;
mod fixed_base;
mod msm;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use group::{Curve, CurveAffine};

pub use fixed_base::FixedBaseTable;

use crate::field::{Fr, convert_to_blst};
use affine::Point;
use coordinate::Coordinate;

/// G1 or G2, in projective coordinates.
pub trait CurveGroup: Curve<Scalar = Scalar> {
    /// Converts `points` to affine coordinates with one field inversion.
    fn normalize_points(points: &[Self]) -> Vec<Self::Affine>;

    /// Returns `scalar` times the generator.
    fn multiply_generator(scalar: Fr) -> Self {
        Self::generator() * convert_to_blst(scalar)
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
                static IMAGE: LazyLock<$affine> =
                    LazyLock::new(|| <$projective>::multiply_generator(msm::LAMBDA.into()).into());
                let beta = IMAGE.as_ref().x.multiply(&<$affine>::generator().as_ref().x.invert());
                let terms = bases.iter().zip(scalars).filter(|(base, _)| !bool::from(base.is_identity()));
                let terms = terms.map(|(base, scalar)| (Point { x: base.as_ref().x, y: base.as_ref().y }, *scalar));
                msm::multiply_sum(terms, beta, |Point { x, y }| {
                    <$affine>::from_raw_unchecked(x.into(), y.into(), false)
                })
            }
        }
    };
}

implement_curve_group!(G1Projective, G1Affine, blst::p1_affines);
implement_curve_group!(G2Projective, G2Affine, blst::p2_affines);
