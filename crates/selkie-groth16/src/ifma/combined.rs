//! One equation for many proofs: the product of their equations, each raised to a secret weight.

use blst::blst_p2_affine;

use super::affine_loop::AffineLoop;
use super::g1::ProjectiveG1;
use super::g2::{LineFactors, PairGroup};
use super::key_functions::{ALL_KEY_POINTS, KeyPoint};
use super::lanes::{ALL_LANES, LANE_COUNT};
use super::packed::PackedFp12;
use super::prepared_key::PreparedKey;
use super::weight::Weight;
use super::weighting::{WeightedPoints, apply_weights};
use crate::statement::{Candidate, combine_coefficients};

/// From this size, affine lines and an accumulator in each lane repay their inversions and squarings.
const MIN_AFFINE_PROOFS: usize = 33;

impl PreparedKey {
    #[target_feature(enable = "avx512ifma")]
    pub fn check_combined(&self, candidates: &[Candidate]) -> bool {
        let mut rng = rand::rng();
        let weights: Vec<_> = candidates.iter().map(|_| Weight::generate(&mut rng)).collect();
        let Some(WeightedPoints { a, c_sum }) = apply_weights(candidates, &weights) else { return false };
        let coefficients = combine_coefficients(candidates, weights.into_iter().map(Weight::to_scalar));
        let alpha_sum = ProjectiveG1::sum_terms(self.tables.alpha.list_terms(&coefficients[0]));
        let input_sum = ProjectiveG1::sum_terms(self.tables.list_input_terms(&coefficients));
        let partners =
            alpha_sum.blend(1 << KeyPoint::Gamma as usize, &input_sum).blend(1 << KeyPoint::Delta as usize, &c_sum);
        let b: Vec<_> = candidates.iter().map(|candidate| candidate.b.as_ref()).collect();
        let product = if candidates.len() < MIN_AFFINE_PROOFS {
            self.multiply_few_pairs(&a, &b, &partners)
        } else {
            self.multiply_many_pairs(&a, &b, &partners)
        };
        product.is_some_and(|product| product.is_trivial())
    }

    /// The Miller loop of all `(-A, B)` and of the key's pairs, or `None` if a B is outside G2.
    #[target_feature(enable = "avx512ifma")]
    fn multiply_few_pairs(
        &self,
        a: &[ProjectiveG1],
        b: &[&blst_p2_affine],
        partners: &ProjectiveG1,
    ) -> Option<PackedFp12> {
        let (factors, partners) = LineFactors::normalize(a, &[*partners]);
        let mut groups = PairGroup::split(&factors, b);
        let product = self.key_loop.run_shared(&PackedFp12::one(), &mut groups, &ALL_KEY_POINTS, &partners[0]);
        groups.iter().all(|group| group.find_subgroup_lanes() == ALL_LANES).then_some(product)
    }

    /// Like [`multiply_few_pairs`](Self::multiply_few_pairs), with a higher fixed cost and a lower cost per pair.
    #[target_feature(enable = "avx512ifma")]
    fn multiply_many_pairs(
        &self,
        a: &[ProjectiveG1],
        b: &[&blst_p2_affine],
        partners: &ProjectiveG1,
    ) -> Option<PackedFp12> {
        let lane_products = AffineLoop::new(a, b).multiply_lanes()?;
        let key_product = self.multiply_few_pairs(&[], &[], partners)?;
        Some(
            (0..LANE_COUNT)
                .fold(key_product, |product, lane| product.mul(&PackedFp12::from_lane(&lane_products, lane))),
        )
    }
}
