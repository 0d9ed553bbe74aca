//! Miller loops over the pairs (A, B) of proofs and the pairs whose G2 point belongs to the key.
//!
//! The loops run over |z| and omit the conjugation for its sign, which inverts every pairing alike.

use blst::blst_p2_affine;

use super::constants::{Step, list_steps};
use super::fp2::{Fp2, Multiplier};
use super::fp12::Fp12;
use super::g1::AffineG1;
use super::g2::{Line, LineGenerator};
use super::lanes::{LANE_COUNT, LaneMask, broadcast, build_mask, fill_lanes};
use super::packed::PackedFp12;
use crate::VerifyingKey;

/// A packed line product costs a fifth of a product in all lanes, so it is cheaper for a group of this size.
const MAX_PACKED_GROUP_PAIRS: usize = 4;
/// Up to this size, packed line products cost less than the squarings of a second accumulator.
const MAX_PACKED_TOTAL_PAIRS: usize = 12;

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

/// Up to eight pairs (A, B), one in each lane.
pub struct PairGroup {
    a: AffineG1,
    b: LineGenerator,
    pair_count: usize,
}

impl PairGroup {
    /// Pairs the first `b.len()` lanes of `a`, negated, with `b`.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(a: &AffineG1, b: &[&blst_p2_affine]) -> Self {
        let a = AffineG1::identity().blend(build_mask(|lane| lane < b.len()), &AffineG1 { x: a.x, y: -a.y });
        Self { a, b: LineGenerator::new(fill_lanes(b, |point| *point)), pair_count: b.len() }
    }

    #[target_feature(enable = "avx512ifma")]
    fn advance(&mut self, step: Step) -> Line {
        self.b.advance(step).evaluate(&self.a)
    }

    /// After a Miller loop, the lanes whose B is in G2. Unused lanes repeat the last B.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> LaneMask {
        self.b.find_subgroup_lanes()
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
        let mut generator = LineGenerator::new(fill_lanes(&points, |point| point.as_ref()));
        let scale_line = |line: Line| line.c2.blend(Self::SECOND_LANES, &line.c3).mul(&line.c0.invert());
        Self(list_steps().map(|step| scale_line(generator.advance(step))).collect())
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
        let is_small = groups.iter().map(|group| group.pair_count).sum::<usize>() <= MAX_PACKED_TOTAL_PAIRS;
        let lane_group_count = groups.partition_point(|group| !is_small && group.pair_count > MAX_PACKED_GROUP_PAIRS);
        let (lane_groups, packed_groups) = groups.split_at_mut(lane_group_count);
        let mut product = PackedFp12::one();
        for (step, key_lines) in list_steps().zip(&self.0) {
            if step == Step::Double {
                product = product.square();
            }
            for group in packed_groups.iter_mut() {
                product.mul_by_lines(&group.advance(step), group.pair_count);
            }
            let key_lines = Multiplier::new(&key_lines.scale(&coordinates));
            for &point in key_points {
                product.mul_by_monic_line(&key_lines, point as usize);
            }
        }
        if lane_groups.is_empty() {
            return product;
        }
        let lane_products = run_lane_loop(lane_groups);
        (0..LANE_COUNT).fold(product, |product, lane| product.mul(&PackedFp12::from_lane(&lane_products, lane)))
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
                products = products.square();
            }
            products = products.mul_by_line(&group.advance(step));
            for (point, partners) in [(KeyPoint::Gamma, gamma_partners), (KeyPoint::Delta, delta_partners)] {
                let c2 = key_lines.permute(broadcast(point as usize)).scale(&partners.x);
                let c3 = key_lines.permute(broadcast(point as usize + 1)).scale(&partners.y);
                products = products.mul_by_monic_line(&c2, &c3);
            }
        }
        products
    }
}

/// For each lane, the product over that lane's pair in every group.
#[target_feature(enable = "avx512ifma")]
fn run_lane_loop(groups: &mut [PairGroup]) -> Fp12 {
    let mut products = Fp12::one();
    for step in list_steps() {
        if step == Step::Double {
            products = products.square();
        }
        for group in groups.iter_mut() {
            products = products.mul_by_line(&group.advance(step));
        }
    }
    products
}
