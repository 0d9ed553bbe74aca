//! Point arithmetic for at most two points, with four lanes each, so that four of a formula's products run at once.
//!
//! Lanes 0 to 3 hold copies of the first point, and lanes 4 to 7 of the second. The doubling is that of
//! [`PairGroup`](super::g2::PairGroup), whose eight products form two rounds of four.

use super::fp::Fp;
use super::fp2::Fp2;
use super::g1::ProjectiveG1;
use super::g2::{LineFactors, ProjectiveG2};
use super::lanes::{LaneMask, Lanes};

pub const LANES_PER_POINT: usize = 4;
pub const SECOND_POINT_LANES: LaneMask = 0b1111_0000;

/// Lane `index` of each point.
const fn select_lane(index: usize) -> LaneMask {
    0b1_0001 << index
}

/// The permutation that applies `sources` within each point.
const fn permute_points([a, b, c, d]: [u64; LANES_PER_POINT]) -> Lanes {
    [a, b, c, d, a + 4, b + 4, c + 4, d + 4]
}

const fn broadcast_in_points(index: usize) -> Lanes {
    permute_points([index as u64; LANES_PER_POINT])
}

/// Implements the doubling on the curve `y^2 = x^3 + b`. `scaled` is `b / 4` times `square`.
macro_rules! impl_spread_doubling {
    ($point:ident, $field:ident, $square:ident => $scaled:expr) => {
        impl $point {
            /// The first round, `[x y, y^2, z^2, y z]`, and `3 b z^2` in every lane.
            #[inline]
            #[target_feature(enable = "avx512ifma")]
            fn start_doubling(&self) -> ($field, $field) {
                let left = isolate!(self.y.blend(select_lane(0), &self.x).blend(select_lane(2), &self.z));
                let first = left.mul(&isolate!(self.y.blend(select_lane(2) | select_lane(3), &self.z)));
                let bzz = isolate!({
                    let $square = first.permute(broadcast_in_points(2));
                    $scaled * 12
                });
                (first, bzz)
            }

            /// The left factors of the second round.
            #[inline(always)]
            fn get_left_factors(first: &$field, bzz: &$field) -> $field {
                let left = first.permute(permute_points([0, 1, 1, 1]));
                left.blend(select_lane(1), &(left + *bzz * 3)).blend(select_lane(2), bzz)
            }

            #[inline(always)]
            fn get_right_factors(first: &$field, bzz: &$field) -> $field {
                let right = first.permute(permute_points([1, 1, 1, 3]));
                let signed =
                    right.blend(select_lane(0), &(right - *bzz * 3)).blend(select_lane(1), &(right + *bzz * 3));
                signed.blend(select_lane(2), bzz)
            }

            #[inline(always)]
            fn finish_doubling(&mut self, second: &$field) {
                self.x = second.permute(broadcast_in_points(0)) * 2;
                self.y = second.permute(broadcast_in_points(1)) - second.permute(broadcast_in_points(2)) * 12;
                self.z = second.permute(broadcast_in_points(3)) * 8;
            }
        }
    };
}

impl_spread_doubling!(ProjectiveG1, Fp, zz => zz);
impl_spread_doubling!(ProjectiveG2, Fp2, zz => zz.mul_by_xi());

impl ProjectiveG1 {
    #[target_feature(enable = "avx512ifma")]
    pub fn double_spread(&mut self) {
        let (first, bzz) = &self.start_doubling();
        let second = Self::get_left_factors(first, bzz).mul_wide(&Self::get_right_factors(first, bzz)).reduce();
        self.finish_doubling(&second);
    }
}

impl ProjectiveG2 {
    /// Returns `c0`, `c2` and `c3` of each tangent in the first three lanes of its point. If `is_single`, both points
    /// are the same, and the second one's lanes compute the tangent during the second round.
    #[target_feature(enable = "avx512ifma")]
    pub fn double_spread(&mut self, factors: &LineFactors, is_single: bool) -> Fp2 {
        let (first, bzz) = &self.start_doubling();
        let line_left = isolate!({
            let left = first.permute(permute_points([1, 1, 3, 3]));
            left.blend(select_lane(0), &(*bzz - left)).blend(select_lane(1), &self.x)
        });
        let zero = Fp::zero();
        let line_right = isolate!({
            let c0 = factors.constant.blend(select_lane(2), &-(factors.y * 2));
            Fp2 { c0, c1: zero }.blend(select_lane(1), &(self.x * 3))
        });
        let line_lanes = if is_single { SECOND_POINT_LANES } else { 0 };
        let left = isolate!(Self::get_left_factors(first, bzz).blend(line_lanes, &line_left));
        let second = left.mul(&isolate!(Self::get_right_factors(first, bzz).blend(line_lanes, &line_right)));
        let sources = if is_single { [0, 1, 2, 3, 0, 1, 2, 3] } else { permute_points([0, 1, 2, 3]) };
        isolate!(self.finish_doubling(&second.permute(sources)));
        if is_single { second } else { line_left.mul(&line_right) }
    }
}

/// The products of up to four pairs of values, in one vector product.
#[target_feature(enable = "avx512ifma")]
pub fn multiply_spread<const COUNT: usize>(pairs: [[&Fp2; 2]; COUNT]) -> [Fp2; COUNT] {
    let gather = |side: usize| {
        (1..COUNT).fold(*pairs[0][side], |factors, index| factors.blend(select_lane(index), pairs[index][side]))
    };
    let products = gather(0).mul(&gather(1));
    std::array::from_fn(|index| products.permute(broadcast_in_points(index)))
}
