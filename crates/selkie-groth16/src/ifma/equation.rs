//! The Groth16 equation `e(-A, B) e(α, β) e(inputs, γ) e(C, δ) = 1`, in three lane layouts: one proof, eight proofs
//! with a verdict each, and a combination of many proofs.

use blst::blst_p2_affine;

use super::affine_loop::run_affine_loop;
use super::g1::{AffineG1, ProjectiveG1};
use super::g2::PairGroup;
use super::lanes::{ALL_LANES, LANE_COUNT, contains_lane, fill_lanes};
use super::miller::{KeyLines, KeyPoint};
use super::packed::PackedFp12;
use super::subgroup::find_subgroup_lanes;
use super::weight::Weight;
use super::weighting::{WeightedPoints, apply_weights};
use crate::bases::{KeyTables, Term};
use crate::statement::{Candidate, Verdict, combine_coefficients, require_equation, require_subgroup};
use crate::{ProofPoint, VerifyingKey};

/// Up to this many proofs are faster one after another than in one lane each.
const MAX_SEQUENTIAL_PROOFS: usize = 4;

/// From this size, affine lines and an accumulator in each lane repay their inversions and squarings.
const MIN_AFFINE_PROOFS: usize = 29;

const ALL_KEY_POINTS: [KeyPoint; 3] = [KeyPoint::Beta, KeyPoint::Gamma, KeyPoint::Delta];

pub struct PreparedKey {
    tables: KeyTables,
    lines: KeyLines,
    /// The Miller loop of alpha and beta.
    alpha_beta: Box<PackedFp12>,
}

impl PreparedKey {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey, tables: KeyTables) -> Self {
        let lines = KeyLines::new(key);
        let alpha = AffineG1::from_blst([key.alpha.as_ref(); LANE_COUNT]);
        Self { alpha_beta: Box::new(lines.run_shared_loop(&mut [], &[KeyPoint::Beta], &alpha)), tables, lines }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict> {
        let mut verdicts = Vec::with_capacity(candidates.len());
        for group in candidates.chunks(LANE_COUNT) {
            if group.len() <= MAX_SEQUENTIAL_PROOFS {
                verdicts.extend(group.iter().map(|candidate| self.check_one(candidate)));
            } else {
                verdicts.extend(&self.check_lanes(group)[..group.len()]);
            }
        }
        verdicts
    }

    #[target_feature(enable = "avx512ifma")]
    fn check_one(&self, candidate: &Candidate) -> Verdict {
        // A is in lane 0, and C in all others, which include those of delta.
        let points = AffineG1::from_blst(fill_lanes(&[&candidate.a, &candidate.c], |point| point.as_ref()));
        let subgroup_lanes = find_subgroup_lanes(&points, |_, _| {});
        require_subgroup(ProofPoint::A, contains_lane(subgroup_lanes, 0))?;
        require_subgroup(ProofPoint::C, contains_lane(subgroup_lanes, 1))?;
        let input_sum = ProjectiveG1::sum_terms(self.tables.list_input_terms(&candidate.coefficients));
        let partners = points.blend(KeyPoint::Gamma.get_lanes(), &ProjectiveG1::to_affine(&[input_sum])[0]);
        let mut groups = [PairGroup::new(&points.negate(), &[candidate.b.as_ref()])];
        let product = self.lines.run_shared_loop(&mut groups, &[KeyPoint::Gamma, KeyPoint::Delta], &partners);
        require_subgroup(ProofPoint::B, contains_lane(groups[0].find_subgroup_lanes(), 0))?;
        require_equation(product.mul(&self.alpha_beta).apply_final_exponentiation().is_one())
    }

    /// Verifies up to eight candidates. Lanes never mix, except in inversions, which tolerate any value.
    #[target_feature(enable = "avx512ifma")]
    fn check_lanes(&self, candidates: &[Candidate]) -> [Verdict; LANE_COUNT] {
        let a = AffineG1::from_blst(fill_lanes(candidates, |candidate| candidate.a.as_ref()));
        let c = AffineG1::from_blst(fill_lanes(candidates, |candidate| candidate.c.as_ref()));
        let mut group = PairGroup::new(&a.negate(), &fill_lanes(candidates, |candidate| candidate.b.as_ref()));
        let products = self.lines.run_separate_loops(&mut group, &self.sum_lane_inputs(candidates), &c);
        let satisfied_lanes = products.mul(&self.alpha_beta.broadcast()).apply_final_exponentiation().find_one_lanes();
        let subgroup_lanes = [
            (ProofPoint::A, find_subgroup_lanes(&a, |_, _| {})),
            (ProofPoint::C, find_subgroup_lanes(&c, |_, _| {})),
            (ProofPoint::B, group.find_subgroup_lanes()),
        ];
        std::array::from_fn(|lane| {
            subgroup_lanes.iter().try_for_each(|&(point, mask)| require_subgroup(point, contains_lane(mask, lane)))?;
            require_equation(contains_lane(satisfied_lanes, lane))
        })
    }

    /// Each candidate's combination of the input bases. An input that all candidates share is multiplied once.
    #[target_feature(enable = "avx512ifma")]
    fn sum_lane_inputs(&self, candidates: &[Candidate]) -> AffineG1 {
        let mut shared_terms = Vec::new();
        let mut lane_terms: [Vec<Term>; LANE_COUNT] = Default::default();
        for (index, table) in self.tables.inputs.iter().enumerate() {
            let coefficients = fill_lanes(candidates, |candidate| &candidate.coefficients[index]);
            if coefficients.iter().all(|&coefficient| coefficient == coefficients[0]) {
                shared_terms.extend(table.list_terms(coefficients[0]));
            } else {
                lane_terms
                    .iter_mut()
                    .zip(coefficients)
                    .for_each(|(terms, scalar)| terms.extend(table.list_terms(scalar)));
            }
        }
        let sums = ProjectiveG1::sum_lane_terms(&lane_terms).add(&ProjectiveG1::sum_terms(shared_terms.into_iter()));
        ProjectiveG1::to_affine(&[sums])[0]
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn check_combined(&self, candidates: &[Candidate]) -> bool {
        let mut rng = rand::rng();
        let weights: Vec<_> = candidates.iter().map(|_| Weight::generate(&mut rng)).collect();
        let Some(WeightedPoints { a, c_sum }) = apply_weights(candidates, &weights) else { return false };
        let coefficients = combine_coefficients(candidates, weights.into_iter().map(Weight::to_scalar));
        let alpha_sum = ProjectiveG1::sum_terms(self.tables.alpha.list_terms(&coefficients[0]));
        let input_sum = ProjectiveG1::sum_terms(self.tables.list_input_terms(&coefficients));
        let partners =
            alpha_sum.blend(KeyPoint::Gamma.get_lanes(), &input_sum).blend(KeyPoint::Delta.get_lanes(), &c_sum);
        let b: Vec<_> = candidates.iter().map(|candidate| candidate.b.as_ref()).collect();
        let product = if candidates.len() < MIN_AFFINE_PROOFS {
            self.multiply_few_pairs(&a, &b, &partners)
        } else {
            self.multiply_many_pairs(&a, &b, &partners)
        };
        product.is_some_and(|product| product.apply_final_exponentiation().is_one())
    }

    /// The Miller loop of all `(-A, B)` and of the key's pairs, or `None` if a B is outside G2.
    #[target_feature(enable = "avx512ifma")]
    fn multiply_few_pairs(
        &self,
        a: &[ProjectiveG1],
        b: &[&blst_p2_affine],
        partners: &ProjectiveG1,
    ) -> Option<PackedFp12> {
        let points = ProjectiveG1::to_affine(&[a, &[*partners]].concat());
        let mut groups: Vec<_> =
            points.iter().zip(b.chunks(LANE_COUNT)).map(|(a, b)| PairGroup::new(&a.negate(), b)).collect();
        let product = self.lines.run_shared_loop(&mut groups, &ALL_KEY_POINTS, &points[a.len()]);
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
        let lane_products = run_affine_loop(a, b)?;
        let key_product = self.multiply_few_pairs(&[], &[], partners)?;
        Some(
            (0..LANE_COUNT)
                .fold(key_product, |product, lane| product.mul(&PackedFp12::from_lane(&lane_products, lane))),
        )
    }
}
