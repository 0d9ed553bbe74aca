//! Miller loops over the pairs (A, B) of proofs and the pairs whose G2 point belongs to the key.
//!
//! The loops run over |z| and omit the conjugation for its sign, which inverts every pairing alike.

use super::constants::{Step, Z_MAGNITUDE, list_steps};
use super::fp2::Fp2;
use super::fp12::Fp12;
use super::g1::{AffineG1, ProjectiveG1};
use super::g2::{Line, PairGroup};
use super::key_functions::{KeyPoint, Monomials, Segment, build_segments};
use super::lanes::LANE_COUNT;
use super::packed::PackedFp12;
use crate::VerifyingKey;
use crate::bases::Term;

/// A loop squares its start value this many times: before each doubling but the first.
pub const SQUARING_COUNT: u32 = Z_MAGNITUDE.ilog2() - 1;

/// For each step, the segment of the key's Miller functions that ends with it.
pub struct KeyLoop(Vec<Option<Segment>>);

impl KeyLoop {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey) -> Self {
        Self(build_segments(key))
    }

    /// One product, from `start`, over all pairs of `groups` and over `key_points`, each of which is paired with the
    /// point in its lane of `partners`.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_shared(
        &self,
        start: &PackedFp12,
        groups: &mut [PairGroup],
        key_points: &[KeyPoint],
        partners: &AffineG1,
    ) -> PackedFp12 {
        let monomials: Vec<_> = key_points.iter().map(|&point| Monomials::new_packed(partners, point)).collect();
        let has_full_group = groups.first().is_some_and(|group| group.pair_count == LANE_COUNT);
        let transposed_count = groups.iter().take_while(|group| has_full_group && !group.is_spread).count();
        let (transposed_groups, other_groups) = groups.split_at_mut(transposed_count);
        let steps: Vec<_> = list_steps().collect();
        let (mut product, mut step_products) = (*start, None);
        for (index, (&step, segment)) in steps.iter().zip(&self.0).enumerate() {
            if step == Step::Double && index > 0 {
                product.square_in_place();
            }
            if index.is_multiple_of(LANE_COUNT) {
                step_products = steps[index..].first_chunk().and_then(|steps| multiply_steps(transposed_groups, steps));
            }
            match &step_products {
                Some(step_products) => product.mul_in_place(&PackedFp12::from_lane(step_products, index % LANE_COUNT)),
                None => transposed_groups.iter_mut().for_each(|group| group.multiply_by_step(step, &mut product)),
            }
            other_groups.iter_mut().for_each(|group| group.multiply_by_step(step, &mut product));
            let Some(segment) = segment else { continue };
            for (&point, monomials) in key_points.iter().zip(&monomials) {
                product.mul_in_place(&segment[point as usize].evaluate_packed(monomials));
            }
        }
        product
    }

    /// The Miller loop of `key_point` and the sum of `terms`.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_terms<'a>(&self, key_point: KeyPoint, terms: impl Iterator<Item = Term<'a>>) -> PackedFp12 {
        let sum = ProjectiveG1::to_affine(&[ProjectiveG1::sum_terms(terms)]);
        self.run_shared(&PackedFp12::one(), &mut [], &[key_point], &sum[0])
    }

    /// One product for each lane, from `start`, over the pair of `c` and delta and the lines by which
    /// `multiply_by_step` multiplies.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_separate(
        &self,
        start: &PackedFp12,
        c: &AffineG1,
        mut multiply_by_step: impl FnMut(Step, &mut Fp12),
    ) -> Fp12 {
        let monomials = Monomials::new_lanes(c);
        let (mut products, mut values) = (start.broadcast(), Fp12::one());
        for (index, (step, segment)) in list_steps().zip(&self.0).enumerate() {
            if step == Step::Double && index > 0 {
                products.square_in_place();
            }
            multiply_by_step(step, &mut products);
            if let Some(segment) = segment {
                segment[KeyPoint::Delta as usize].evaluate_lanes(&mut values, &monomials);
                products.mul_in_place(&values);
            }
        }
        products
    }
}

/// Performs eight `steps`. Lane `i` of the result is the product of the lines of step `i`, or `None` without `groups`.
///
/// That uses all eight lanes instead of six, which from about eight pairs repays a dense multiplication for each step.
#[target_feature(enable = "avx512ifma")]
fn multiply_steps(groups: &mut [PairGroup], steps: &[Step; LANE_COUNT]) -> Option<Fp12> {
    let mut products: Option<Fp12> = None;
    for group in groups {
        let lines = build_limbs!(index => &group.advance(steps[index]));
        for lane in 0..group.pair_count {
            let line = Line {
                c0: Fp2::gather_lane(lines.map(|line| &line.c0), lane),
                c2: Fp2::gather_lane(lines.map(|line| &line.c2), lane),
                c3: Fp2::gather_lane(lines.map(|line| &line.c3), lane),
            };
            match &mut products {
                Some(products) => products.mul_by_line(&line),
                None => products = Some(Fp12::from_line(&line)),
            }
        }
    }
    products
}
