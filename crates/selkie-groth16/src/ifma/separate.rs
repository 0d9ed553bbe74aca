//! A verdict for each proof from its own equation: one proof across the lanes, or one proof in each lane.

use blstrs::Scalar;

use super::affine_loop::AffineLoop;
use super::constants::Step;
use super::fp12::Fp12;
use super::g1::{AffineG1, ProjectiveG1};
use super::g2::{LineFactors, PairGroup};
use super::key_functions::KeyPoint;
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, contains_lane, fill_lanes};
use super::prepared_key::PreparedKey;
use super::spread::{LANES_PER_POINT, SECOND_POINT_LANES};
use super::subgroup::{MIN_SUBSET_PROOFS, check_random_subsets, find_spread_subgroup_lanes, find_subgroup_lanes};
use crate::ProofPoint;
use crate::bases::Term;
use crate::statement::{Candidate, Verdict, require_equation, require_subgroup};

/// Up to this many proofs are faster one after another than in one lane each.
const MAX_SEQUENTIAL_PROOFS: usize = 4;
/// From this many groups, affine lines repay their inversions.
const MIN_AFFINE_GROUPS: usize = 4;
/// More groups would share each inversion better, but their monomials would not fit in the L2 cache.
const MAX_LOOP_GROUPS: usize = 16;

/// Up to eight candidates, one in each lane. Lanes never mix, except in inversions, which tolerate any value.
struct ProofGroup<'a> {
    candidates: &'a [Candidate],
    a: AffineG1,
    c: AffineG1,
}

impl PreparedKey {
    #[target_feature(enable = "avx512ifma")]
    pub fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict> {
        let sequential_count = Some(candidates.len() % LANE_COUNT).filter(|&count| count <= MAX_SEQUENTIAL_PROOFS);
        let (grouped, sequential) = candidates.split_at(candidates.len() - sequential_count.unwrap_or(0));
        let load_group = |candidates| ProofGroup {
            candidates,
            a: AffineG1::from_blst(fill_lanes(candidates, |candidate| candidate.a.as_ref())),
            c: AffineG1::from_blst(fill_lanes(candidates, |candidate| candidate.c.as_ref())),
        };
        let groups: Vec<_> = grouped.chunks(LANE_COUNT).map(load_group).collect();
        let is_g1_checked = grouped.len() >= MIN_SUBSET_PROOFS
            && check_random_subsets(groups.iter().flat_map(|group| [&group.a, &group.c]), &mut rand::rng());
        let mut verdicts = Vec::with_capacity(candidates.len());
        for groups in groups.chunks(MAX_LOOP_GROUPS) {
            let (mut products, b_lanes) = self.run_loops(groups);
            for ((group, product), b_lanes) in groups.iter().zip(&mut products).zip(b_lanes) {
                product.mul_in_place(&self.alpha_beta.broadcast());
                let find_g1_lanes =
                    |points| if is_g1_checked { ALL_LANES } else { find_subgroup_lanes(points, |_, _| {}) };
                let (a_lanes, c_lanes) = (find_g1_lanes(&group.a), find_g1_lanes(&group.c));
                let satisfied_lanes = product.find_trivial_lanes();
                verdicts.extend((0..group.candidates.len()).map(|lane| {
                    require_subgroup(ProofPoint::A, contains_lane(a_lanes, lane))?;
                    require_subgroup(ProofPoint::C, contains_lane(c_lanes, lane))?;
                    require_subgroup(ProofPoint::B, contains_lane(b_lanes, lane))?;
                    require_equation(contains_lane(satisfied_lanes, lane))
                }));
            }
        }
        verdicts.extend(sequential.iter().map(|candidate| self.check_one(candidate)));
        verdicts
    }

    #[target_feature(enable = "avx512ifma")]
    fn check_one(&self, candidate: &Candidate) -> Verdict {
        let [a, c] = [&candidate.a, &candidate.c].map(|point| AffineG1::from_blst([point.as_ref(); LANE_COUNT]));
        let subgroup_lanes = find_spread_subgroup_lanes(&a.blend(SECOND_POINT_LANES, &c));
        require_subgroup(ProofPoint::A, contains_lane(subgroup_lanes, 0))?;
        require_subgroup(ProofPoint::C, contains_lane(subgroup_lanes, LANES_PER_POINT))?;
        let input_sum = ProjectiveG1::sum_terms(self.tables.list_input_terms(&candidate.coefficients));
        let (factors, partners) = LineFactors::normalize(&[a.to_projective()], &[input_sum]);
        let partners = partners[0].blend(1 << KeyPoint::Delta as usize, &c);
        let mut groups = PairGroup::split(&factors, &[candidate.b.as_ref()]);
        let mut product = self.key_loop.run_shared(&mut groups, &[KeyPoint::Gamma, KeyPoint::Delta], &partners);
        require_subgroup(ProofPoint::B, groups[0].find_subgroup_lanes() == ALL_LANES)?;
        product.mul_in_place(&self.alpha_beta);
        require_equation(product.is_trivial())
    }

    /// For each group, its Miller loops without alpha and beta, and the lanes whose B is in G2.
    #[target_feature(enable = "avx512ifma")]
    fn run_loops(&self, groups: &[ProofGroup]) -> (Vec<Fp12>, Vec<LaneMask>) {
        let a: Vec<_> = groups.iter().map(|group| group.a.to_projective()).collect();
        let b: Vec<_> =
            groups.iter().flat_map(|group| group.candidates).map(|candidate| candidate.b.as_ref()).collect();
        let (factors, input_sums) = LineFactors::normalize(&a, &self.sum_inputs(groups));
        let partners: Vec<_> = input_sums.iter().zip(groups).map(|(input_sum, group)| [input_sum, &group.c]).collect();
        if groups.len() >= MIN_AFFINE_GROUPS {
            let mut pairs = AffineLoop::new(&a, &b);
            let multiply_by_step = |step, products: &mut [Fp12]| {
                pairs.advance(step, |index, line| products[index].mul_by_monic_line(line))
            };
            return (self.key_loop.run_separate(&partners, multiply_by_step), pairs.find_subgroup_lanes());
        }
        let mut pairs: Vec<_> = factors.iter().zip(b.chunks(LANE_COUNT)).map(|(a, b)| PairGroup::new(a, b)).collect();
        let multiply_by_step = |step: Step, products: &mut [Fp12]| {
            products.iter_mut().zip(&mut pairs).for_each(|(product, pairs)| product.mul_by_line(&pairs.advance(step)));
        };
        let products = self.key_loop.run_separate(&partners, multiply_by_step);
        (products, pairs.iter().map(|pairs| pairs.find_subgroup_lanes()).collect())
    }

    /// Each candidate's combination of the input bases. An input that all candidates share is multiplied once.
    #[target_feature(enable = "avx512ifma")]
    fn sum_inputs(&self, groups: &[ProofGroup]) -> Vec<ProjectiveG1> {
        let first = &groups[0].candidates[0].coefficients;
        let is_shared = |&index: &usize| {
            groups
                .iter()
                .flat_map(|group| group.candidates)
                .all(|candidate| candidate.coefficients[index] == first[index])
        };
        let (shared, distinct): (Vec<_>, Vec<_>) = (0..first.len()).partition(is_shared);
        let list_terms = |indices: &[usize], coefficients: &[Scalar]| -> Vec<Term> {
            indices.iter().flat_map(|&index| self.tables.inputs[index].list_terms(&coefficients[index])).collect()
        };
        let shared_sum = ProjectiveG1::sum_terms(list_terms(&shared, first).into_iter());
        let sum_group = |group: &ProofGroup| {
            let terms = fill_lanes(group.candidates, |candidate| list_terms(&distinct, &candidate.coefficients));
            ProjectiveG1::sum_lane_terms(terms.each_ref().map(Vec::as_slice)).add(&shared_sum)
        };
        groups.iter().map(sum_group).collect()
    }
}
