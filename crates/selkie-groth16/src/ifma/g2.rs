//! The G2 side of eight Miller loops, on the twist `y^2 = x^3 + 4ξ`, with the subgroup check that it yields for free.

use blst::blst_p2_affine;

use super::constants::{FROBENIUS_FACTORS, Step};
use super::fp::Fp;
use super::fp2::Fp2;
use super::g1::AffineG1;
use super::lanes::{LANE_COUNT, LaneMask, broadcast, fill_lanes};

/// `c0 + c2 w^2 + c3 w^3`: a line's value up to a factor in Fp4, which the final exponentiation removes.
pub struct Line {
    pub c0: Fp2,
    pub c2: Fp2,
    pub c3: Fp2,
}

#[derive(Clone, Copy)]
pub struct AffineG2 {
    pub x: Fp2,
    pub y: Fp2,
}

impl AffineG2 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(points: [&blst_p2_affine; LANE_COUNT]) -> Self {
        Self { x: Fp2::from_blst(points.map(|point| &point.x)), y: Fp2::from_blst(points.map(|point| &point.y)) }
    }

    /// The lanes whose point Q is in G2, by Scott's test `ψ(Q) = [z]Q`, given that `[|z|]Q` is `(x / z, y / z)`.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self, x: &Fp2, y: &Fp2, z: &Fp2) -> LaneMask {
        let x_difference = self.x.conjugate().mul(z) - x.mul(&Fp2::splat(&FROBENIUS_FACTORS[2]));
        let y_sum = self.y.conjugate().mul(z) + y.mul(&Fp2::splat(&FROBENIUS_FACTORS[3]));
        x_difference.find_zero_lanes() & y_sum.find_zero_lanes() & !z.find_zero_lanes()
    }
}

/// Up to eight pairs (P, Q), one in each lane. Multiplies Q by |z|, and yields the line of each step at P.
pub struct PairGroup {
    pub pair_count: usize,
    p: AffineG1,
    q: AffineG2,
    /// The current multiple of Q is `(x / z, y / z)`.
    x: Fp2,
    y: Fp2,
    z: Fp2,
}

impl PairGroup {
    /// Pairs the first `q.len()` lanes of `p` with `q`. The other lanes repeat the last Q.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(p: &AffineG1, q: &[&blst_p2_affine]) -> Self {
        let (pair_count, q) = (q.len(), AffineG2::from_blst(fill_lanes(q, |point| *point)));
        let p = if pair_count == 1 { p.permute(broadcast(0)) } else { *p };
        Self { pair_count, p, q, x: q.x, y: q.y, z: Fp2::one() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn advance(&mut self, step: Step) -> Line {
        match step {
            Step::Double if self.pair_count == 1 => self.double_across_lanes(),
            Step::Double => self.double(),
            Step::Add => self.add_base(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Line {
        let (xx, yy, zz) = (self.x.square(), self.y.square(), self.z.square());
        let (xy, yz) = (self.x.mul(&self.y), self.y.mul(&self.z));
        // `3 b z^2`, for the twist's `b = 4ξ`.
        let bzz = zz.mul_by_xi() * 12;
        self.x = (xy * 2).mul(&(yy - bzz * 3));
        self.y = (yy + bzz * 3).square() - bzz.square() * 12;
        self.z = (yy * 8).mul(&yz);
        Line { c0: bzz - yy, c2: xx.scale(&(self.p.x * 3)), c3: yz.scale(&-(self.p.y * 2)) }
    }

    /// [`double`](Self::double) for one pair, whose Q is in every lane, in two vector products instead of eleven.
    #[target_feature(enable = "avx512ifma")]
    fn double_across_lanes(&mut self) -> Line {
        // The lanes of `first` are xx, yy, zz, xy and yz.
        let left = self.x.blend(0b1_0010, &self.y).blend(0b100, &self.z);
        let first = left.mul(&left.permute([0, 1, 2, 1, 2, 0, 0, 0]));
        let (yy, bzz) = (first.permute(broadcast(1)), first.permute(broadcast(2)).mul_by_xi() * 12);
        // The lanes of `second` are those of x, y (two), z, c2 and c3.
        let shared = (yy + bzz * 3).blend(0b100, &bzz);
        let left = first.permute([3, 0, 0, 1, 0, 4, 0, 0]).blend(0b110, &shared);
        let p = Fp2 { c0: (self.p.x * 3).blend(0b10_0000, &-(self.p.y * 2)), c1: Fp::zero() };
        let right = shared.blend(0b1, &(yy - bzz * 3)).blend(0b1000, &first.permute(broadcast(4))).blend(0b11_0000, &p);
        let second = left.mul(&right);
        self.x = second.permute(broadcast(0)) * 2;
        self.y = second.permute(broadcast(1)) - second.permute(broadcast(2)) * 12;
        self.z = second.permute(broadcast(3)) * 8;
        Line { c0: bzz - yy, c2: second.permute(broadcast(4)), c3: second.permute(broadcast(5)) }
    }

    #[target_feature(enable = "avx512ifma")]
    fn add_base(&mut self) -> Line {
        let (dx, dy) = (self.x - self.q.x.mul(&self.z), self.y - self.q.y.mul(&self.z));
        let dx_squared = dx.square();
        let (dx_cubed, scaled_x) = (dx.mul(&dx_squared), self.x.mul(&dx_squared));
        let next_x = dx_cubed + self.z.mul(&dy.square()) - scaled_x * 2;
        self.x = dx.mul(&next_x);
        self.y = dy.mul(&(scaled_x - next_x)) - self.y.mul(&dx_cubed);
        self.z = self.z.mul(&dx_cubed);
        Line { c0: dy.mul(&self.q.x) - dx.mul(&self.q.y), c2: dy.scale(&-self.p.x), c3: dx.scale(&self.p.y) }
    }

    /// After the last step, the lanes whose Q is in G2.
    ///
    /// An addition is exceptional only for a Q of small order. It sets `z` to zero, and every later step keeps it so.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> LaneMask {
        self.q.find_subgroup_lanes(&self.x, &self.y, &self.z)
    }
}
