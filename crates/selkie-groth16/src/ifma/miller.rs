//! Miller loops over the pairs (A, B) of proofs and the pairs whose G2 point belongs to the key.
//!
//! The loops run over |z| and omit the conjugation for its sign, which inverts every pairing alike.

use super::constants::{Step, list_steps};
use super::fp::Fp;
use super::fp2::{Fp2, Multiplier};
use super::fp12::Fp12;
use super::g1::AffineG1;
use super::g2::{Line, PairGroup};
use super::lanes::{LaneMask, broadcast};
use super::packed::PackedFp12;
use crate::VerifyingKey;

/// A G2 point of the key. Its value is the first of its two lanes in [`KeyLines`].
#[derive(Clone, Copy)]
pub enum KeyPoint {
    Beta = 0,
    Gamma = 2,
    Delta = 4,
}

impl KeyPoint {
    pub fn get_lanes(self) -> LaneMask {
        0b11 << self as usize
    }
}

/// For each step, the lines of the key's G2 points, scaled to `1 + c2 x w^2 + c3 y w^3`. Each [`KeyPoint`] has `c2`
/// in its first lane and `c3` in its second.
pub struct KeyLines(Vec<Fp2>);

impl KeyLines {
    const SECOND_LANES: LaneMask = 0b1010_1010;

    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey) -> Self {
        let points = [&key.beta, &key.beta, &key.gamma, &key.gamma, &key.delta, &key.delta];
        // Evaluating a line at (1, 1) leaves its coefficients.
        let mut group = PairGroup::new(&AffineG1 { x: Fp::one(), y: Fp::one() }, &points.map(|point| point.as_ref()));
        let scale_line = |line: Line| line.c2.blend(Self::SECOND_LANES, &line.c3).mul(&line.c0.invert());
        Self(list_steps().map(|step| scale_line(group.advance(step))).collect())
    }

    /// One product over all pairs of `groups` and over `key_points`, each of which is paired with the point in its
    /// lanes of `partners`.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_shared_loop(
        &self,
        groups: &mut [PairGroup],
        key_points: &[KeyPoint],
        partners: &AffineG1,
    ) -> PackedFp12 {
        let coordinates = partners.x.blend(Self::SECOND_LANES, &partners.y);
        let mut product = PackedFp12::one();
        for (step, key_lines) in list_steps().zip(&self.0) {
            if step == Step::Double {
                product = product.square();
            }
            for group in groups.iter_mut() {
                product.mul_by_lines(&group.advance(step), group.pair_count);
            }
            let key_lines = Multiplier::new(&key_lines.scale(&coordinates));
            for &point in key_points {
                product.mul_by_monic_line(&key_lines, point as usize);
            }
        }
        product
    }

    /// One product for each lane, over its pair in `group` and its partners of gamma and delta.
    #[target_feature(enable = "avx512ifma")]
    pub fn run_separate_loops(
        &self,
        group: &mut PairGroup,
        gamma_partners: &AffineG1,
        delta_partners: &AffineG1,
    ) -> Fp12 {
        let mut products = Fp12::one();
        for (step, key_lines) in list_steps().zip(&self.0) {
            if step == Step::Double {
                products.square_in_place();
            }
            products.mul_by_line(&group.advance(step));
            for (point, partners) in [(KeyPoint::Gamma, gamma_partners), (KeyPoint::Delta, delta_partners)] {
                let c2 = key_lines.permute(broadcast(point as usize)).scale(&partners.x);
                let c3 = key_lines.permute(broadcast(point as usize + 1)).scale(&partners.y);
                products.mul_by_monic_line([(2, &c2), (3, &c3)]);
            }
        }
        products
    }
}
