//! Miller loops over the pairs (A, B) of proofs and the pairs whose G2 point belongs to the key.
//!
//! The loops run over |z| and omit the conjugation for its sign, which inverts every pairing alike.

use super::constants::{Step, list_steps};
use super::fp12::Fp12;
use super::g1::AffineG1;
use super::g2::PairGroup;
use super::key_functions::{KeyPoint, Monomials, Segment, build_segments};
use super::packed::PackedFp12;
use crate::VerifyingKey;

/// For each step, the segment of the key's Miller functions that ends with it.
pub struct KeyLoop(Vec<Option<Segment>>);

impl KeyLoop {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey) -> Self {
        Self(build_segments(key))
    }

    /// One product over all pairs of `groups` and over `key_points`, each of which is paired with the point in its lane
    /// of `partners`.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_shared(&self, groups: &mut [PairGroup], key_points: &[KeyPoint], partners: &AffineG1) -> PackedFp12 {
        let monomials: Vec<_> = key_points.iter().map(|&point| Monomials::new_packed(partners, point)).collect();
        let mut product = PackedFp12::one();
        for (step, segment) in list_steps().zip(&self.0) {
            if step == Step::Double {
                product.square_in_place();
            }
            groups.iter_mut().for_each(|group| group.multiply_by_step(step, &mut product));
            let Some(segment) = segment else { continue };
            for (&point, monomials) in key_points.iter().zip(&monomials) {
                product.mul_in_place(&segment[point as usize].evaluate_packed(monomials));
            }
        }
        product
    }

    /// One product for each lane of each element of `partners`, which holds the partners of gamma and delta.
    /// `multiply_by_step` multiplies the products by the lines of the proofs' own pairs.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_separate(
        &self,
        partners: &[[&AffineG1; 2]],
        mut multiply_by_step: impl FnMut(Step, &mut [Fp12]),
    ) -> Vec<Fp12> {
        let monomials: Vec<_> = partners.iter().map(|points| points.map(|point| Monomials::new_lanes(point))).collect();
        let mut products = vec![Fp12::one(); partners.len()];
        for (index, (step, segment)) in list_steps().zip(&self.0).enumerate() {
            if step == Step::Double && index > 0 {
                products.iter_mut().for_each(|product| product.square_in_place());
            }
            multiply_by_step(step, &mut products);
            let Some(segment) = segment else { continue };
            for (product, monomials) in products.iter_mut().zip(&monomials) {
                for (point, monomials) in [KeyPoint::Gamma, KeyPoint::Delta].into_iter().zip(monomials) {
                    product.mul_in_place(&segment[point as usize].evaluate_lanes(monomials));
                }
            }
        }
        products
    }
}
