//! A verdict for each proof from its own equation: one proof across the lanes, or one proof in each lane.

use super::affine_loop::AffineLoop;
use super::constants::Step;
use super::fp12::Fp12;
use super::g1::{AffineG1, ProjectiveG1};
use super::g2::{LineFactors, PairGroup};
use super::input_lines::{COLUMN_COUNT, Columns, InputLines, compute_offset, split_columns};
use super::key_functions::KeyPoint;
use super::lanes::{ALL_LANES, LANE_COUNT, LaneMask, contains_lane, fill_lanes};
use super::miller::SQUARING_COUNT;
use super::packed::PackedFp12;
use super::prepared_key::PreparedKey;
use super::spread::{LANES_PER_POINT, SECOND_POINT_LANES};
use super::subgroup::{MIN_SUBSET_PROOFS, check_random_subsets, find_spread_subgroup_lanes, find_subgroup_lanes};
use super::vector::prefetch;
use crate::ProofPoint;
use crate::statement::{Candidate, Verdict, require_equation, require_subgroup};

/// Up to this many proofs are faster one after another than in one lane each.
const MAX_SEQUENTIAL_PROOFS: usize = 4;
/// From this many groups, affine lines repay their inversions.
const MIN_AFFINE_GROUPS: usize = 4;
/// More groups would share each inversion better, but each stores 136 KiB of lines.
const MAX_LOOP_GROUPS: usize = 32;

/// Up to eight candidates, one in each lane. Lanes never mix, except in inversions, which tolerate any value.
struct ProofGroup<'a> {
    candidates: &'a [Candidate],
    a: AffineG1,
    c: AffineG1,
}

/// The public inputs of some groups, divided by whether all their candidates share them.
struct Inputs<'a> {
    /// Includes the shared inputs, and the offsets of the others.
    start_value: PackedFp12,
    /// The index and the table of each other input.
    distinct: Vec<(usize, &'a InputLines)>,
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
        let results = groups.chunks(MAX_LOOP_GROUPS).flat_map(|groups| self.check_equations(groups));
        for (group, (satisfied_lanes, b_lanes)) in groups.iter().zip(results) {
            let find_g1_lanes = |points| if is_g1_checked { ALL_LANES } else { find_subgroup_lanes(points, |_, _| {}) };
            let (a_lanes, c_lanes) = (find_g1_lanes(&group.a), find_g1_lanes(&group.c));
            verdicts.extend((0..group.candidates.len()).map(|lane| {
                require_subgroup(ProofPoint::A, contains_lane(a_lanes, lane))?;
                require_subgroup(ProofPoint::C, contains_lane(c_lanes, lane))?;
                require_subgroup(ProofPoint::B, contains_lane(b_lanes, lane))?;
                require_equation(contains_lane(satisfied_lanes, lane))
            }));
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
        let product = self.key_loop.run_shared(
            &self.alpha_beta_root,
            &mut groups,
            &[KeyPoint::Gamma, KeyPoint::Delta],
            &partners,
        );
        require_subgroup(ProofPoint::B, groups[0].find_subgroup_lanes() == ALL_LANES)?;
        require_equation(product.is_trivial())
    }

    /// For each group, the lanes whose equation holds and those whose B is in G2.
    #[target_feature(enable = "avx512ifma")]
    fn check_equations(&self, groups: &[ProofGroup]) -> Vec<(LaneMask, LaneMask)> {
        let a: Vec<_> = groups.iter().map(|group| group.a.to_projective()).collect();
        let b: Vec<_> =
            groups.iter().flat_map(|group| group.candidates).map(|candidate| candidate.b.as_ref()).collect();
        let inputs = self.prepare_inputs(groups);
        if groups.len() < MIN_AFFINE_GROUPS {
            let (factors, _) = LineFactors::normalize(&a, &[]);
            let check_projective = |(index, b): (usize, _)| {
                let mut pairs = PairGroup::new(&factors[index], b);
                let lanes = self
                    .check_group(&groups[index], &inputs, |step, products| products.mul_by_line(&pairs.advance(step)));
                (lanes, pairs.find_subgroup_lanes())
            };
            return b.chunks(LANE_COUNT).enumerate().map(check_projective).collect();
        }
        let mut pairs = AffineLoop::new(&a, &b);
        let all_lines = pairs.compute_lines();
        let satisfied_lanes = (0..groups.len()).map(|index| {
            let mut lines = all_lines[index..].iter().step_by(groups.len()).peekable();
            self.check_group(&groups[index], &inputs, |_, products| {
                let line = lines.next().expect("a step has a line");
                if let Some(&next) = lines.peek() {
                    prefetch(next);
                }
                products.mul_by_monic_line(line)
            })
        });
        satisfied_lanes.zip(pairs.find_subgroup_lanes()).collect()
    }

    #[target_feature(enable = "avx512ifma")]
    fn prepare_inputs(&self, groups: &[ProofGroup]) -> Inputs<'_> {
        let mut coefficients = groups[0].candidates[0].coefficients.clone();
        let mut distinct = Vec::new();
        for (index, first) in coefficients.iter_mut().enumerate() {
            if groups.iter().flat_map(|group| group.candidates).any(|candidate| candidate.coefficients[index] != *first)
            {
                *first = compute_offset();
                distinct.push((index, self.get_input_lines(index)));
            }
        }
        Inputs { start_value: self.compute_start_value(coefficients.into_iter()), distinct }
    }

    /// The lanes whose equation holds, where `multiply_by_step` supplies the lines of `(-A, B)`.
    #[target_feature(enable = "avx512ifma")]
    fn check_group(
        &self,
        group: &ProofGroup,
        inputs: &Inputs,
        mut multiply_by_step: impl FnMut(Step, &mut Fp12),
    ) -> LaneMask {
        let split_input = |&(index, table): &(usize, _)| {
            (table, fill_lanes(group.candidates, |candidate| split_columns(&candidate.coefficients[index])))
        };
        let columns: Vec<(&InputLines, _)> = inputs.distinct.iter().map(split_input).collect();
        let mut squarings_left = SQUARING_COUNT as usize + 1;
        let products = self.key_loop.run_separate(&inputs.start_value, &group.c, |step, products| {
            squarings_left -= usize::from(step == Step::Double);
            let columns = if step == Step::Double && squarings_left < COLUMN_COUNT { &columns[..] } else { &[] };
            let select = |lanes: &[Columns; LANE_COUNT]| lanes.each_ref().map(|columns| columns[squarings_left]);
            columns.iter().for_each(|(table, lanes)| table.prefetch_lines(select(lanes)));
            multiply_by_step(step, products);
            columns.iter().for_each(|(table, lanes)| products.mul_by_monic_line(&table.load_lines(select(lanes))));
        });
        products.find_trivial_lanes()
    }
}
