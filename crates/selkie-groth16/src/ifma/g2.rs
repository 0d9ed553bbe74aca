//! The G2 side of eight Miller loops, on the twist `y^2 = x^3 + 4ξ`, with the subgroup check that it yields for free.

use blst::blst_p2_affine;

use super::constants::{FROBENIUS_FACTORS, Step};
use super::fp::Fp;
use super::fp2::Fp2;
use super::g1::{AffineG1, ProjectiveG1};
use super::lanes::{LANE_COUNT, LaneMask, Lanes, fill_lanes};
use super::packed::PackedFp12;
use super::spread::{LANES_PER_POINT, multiply_spread};

/// Up to this many pairs are faster in spread groups of two than in one lane each.
const MAX_SPREAD_PAIRS: usize = 4;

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

/// `(x / z, y / z)`.
pub struct ProjectiveG2 {
    pub x: Fp2,
    pub y: Fp2,
    pub z: Fp2,
}

impl AffineG2 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(points: [&blst_p2_affine; LANE_COUNT]) -> Self {
        Self { x: Fp2::from_blst(points.map(|point| &point.x)), y: Fp2::from_blst(points.map(|point| &point.y)) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_projective(self) -> ProjectiveG2 {
        ProjectiveG2 { x: self.x, y: self.y, z: Fp2::one() }
    }

    /// The lanes whose point Q is in G2, by Scott's test `ψ(Q) = [z]Q`, given `[|z|]Q`.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self, ProjectiveG2 { x, y, z }: &ProjectiveG2) -> LaneMask {
        let x_difference = self.x.conjugate().mul(z) - x.mul(&Fp2::splat(&FROBENIUS_FACTORS[2]));
        let y_sum = self.y.conjugate().mul(z) + y.mul(&Fp2::splat(&FROBENIUS_FACTORS[3]));
        x_difference.find_zero_lanes() & y_sum.find_zero_lanes() & !z.find_zero_lanes()
    }
}

/// `1 / x` and `y / x` of a point P: the factors of `c0` and `c3` in the value of a line at P, divided by `x`.
#[derive(Clone, Copy)]
pub struct LineFactors {
    pub constant: Fp,
    pub y: Fp,
}

impl LineFactors {
    /// The factors of the negatives of `a`, and the affine form of `others`, from one inversion. No point of G1 has
    /// `x = 0`.
    #[target_feature(enable = "avx512ifma")]
    pub fn normalize(a: &[ProjectiveG1], others: &[ProjectiveG1]) -> (Vec<Self>, Vec<AffineG1>) {
        let swapped = a.iter().map(|a| ProjectiveG1 { x: a.z, y: -a.y, z: a.x });
        let mut points = ProjectiveG1::to_affine(&swapped.chain(others.iter().copied()).collect::<Vec<_>>());
        (points.drain(..a.len()).map(|AffineG1 { x, y }| Self { constant: x, y }).collect(), points)
    }
}

/// Up to eight pairs (P, Q). Multiplies Q by |z|, and yields the line of each step at P.
pub struct PairGroup {
    pub pair_count: usize,
    /// Whether the layout is that of [`spread`](super::spread), instead of one pair in each lane.
    pub is_spread: bool,
    p: LineFactors,
    q: AffineG2,
    multiple: ProjectiveG2,
}

impl PairGroup {
    /// Pairs the first `q.len()` lanes of `p` with `q`. The other lanes repeat the last Q.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(p: &LineFactors, q: &[&blst_p2_affine]) -> Self {
        let (pair_count, q) = (q.len(), AffineG2::from_blst(fill_lanes(q, |point| *point)));
        Self { pair_count, is_spread: false, p: *p, q, multiple: q.to_projective() }
    }

    /// Pairs the lanes of `p` with `q`, in the groups that are fastest for
    /// [`multiply_by_step`](Self::multiply_by_step).
    #[target_feature(enable = "avx512ifma")]
    pub fn split(p: &[LineFactors], q: &[&blst_p2_affine]) -> Vec<Self> {
        let mut groups = Vec::new();
        for (p, q) in p.iter().zip(q.chunks(LANE_COUNT)) {
            if q.len() > MAX_SPREAD_PAIRS {
                groups.push(Self::new(p, q));
                continue;
            }
            for first in (0..q.len()).step_by(2) {
                let pair_count = 2.min(q.len() - first);
                let sources: Lanes = std::array::from_fn(|lane| (first + lane / LANES_PER_POINT % pair_count) as u64);
                let p = LineFactors { constant: p.constant.permute(sources), y: p.y.permute(sources) };
                groups.push(Self {
                    pair_count,
                    is_spread: true,
                    ..Self::new(&p, &sources.map(|lane| q[lane as usize]))
                });
            }
        }
        groups
    }

    /// Performs `step`, and multiplies `product` by the lines of all pairs.
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_by_step(&mut self, step: Step, product: &mut PackedFp12) {
        let spread_lanes = [LANES_PER_POINT, 0].into_iter().take(self.pair_count);
        match (self.is_spread, step) {
            (false, _) => product.mul_by_lines(&self.advance(step), 0..self.pair_count),
            (true, Step::Add) => product.mul_by_lines(&self.add_base(), spread_lanes),
            (true, Step::Double) => {
                product.mul_by_spread_lines(&self.multiple.double_spread(&self.p, self.pair_count == 1), spread_lanes);
            }
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn advance(&mut self, step: Step) -> Line {
        match step {
            Step::Double => self.double(),
            Step::Add => self.add_base(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Line {
        let ProjectiveG2 { x, y, z } = &mut self.multiple;
        let (xx, yy, zz, xy, yz) = (&x.square(), &y.square(), &z.square(), &x.mul(y), &y.mul(z));
        // `3 b z^2`, for the twist's `b = 4ξ`.
        let bzz = &isolate!(zz.mul_by_xi() * 12);
        *x = xy.mul(&isolate!((*yy - *bzz * 3) * 2));
        let squares = (&isolate!(*yy + *bzz * 3).square(), &bzz.square());
        isolate!(*y = *squares.0 - *squares.1 * 12);
        *z = isolate!(*yy * 8).mul(yz);
        Line { c0: isolate!(*bzz - *yy).scale(&self.p.constant), c2: isolate!(*xx * 3), c3: yz.scale(&-(self.p.y * 2)) }
    }

    #[target_feature(enable = "avx512ifma")]
    fn add_base(&mut self) -> Line {
        let (ProjectiveG2 { x, y, z }, q) = (&self.multiple, &self.q);
        let [scaled_x, scaled_y] = self.multiply_all([[&q.x, z], [&q.y, z]]);
        let (dx, dy) = (&(*x - scaled_x), &(*y - scaled_y));
        let [dxx, dyy, dy_x, dx_y] = self.multiply_all([[dx, dx], [dy, dy], [dy, &q.x], [dx, &q.y]]);
        let [dxxx, x_dxx, z_dyy] = self.multiply_all([[dx, &dxx], [x, &dxx], [z, &dyy]]);
        let next_x = dxxx + z_dyy - x_dxx * 2;
        let [x, dy_term, y_dxxx, z] =
            self.multiply_all([[dx, &next_x], [dy, &(x_dxx - next_x)], [y, &dxxx], [z, &dxxx]]);
        self.multiple = ProjectiveG2 { x, y: dy_term - y_dxxx, z };
        Line { c0: (dy_x - dx_y).scale(&self.p.constant), c2: -*dy, c3: dx.scale(&self.p.y) }
    }

    #[target_feature(enable = "avx512ifma")]
    fn multiply_all<const COUNT: usize>(&self, pairs: [[&Fp2; 2]; COUNT]) -> [Fp2; COUNT] {
        if self.is_spread { multiply_spread(pairs) } else { pairs.map(|[left, right]| left.mul(right)) }
    }

    /// The x coordinate of the current multiple of Q.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_affine_x(&self) -> Fp2 {
        self.multiple.x.mul(&self.multiple.z.invert())
    }

    /// After the last step, the lanes whose Q is in G2.
    ///
    /// An addition is exceptional only for a Q of small order. It sets `z` to zero, and every later step keeps it so.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> LaneMask {
        self.q.find_subgroup_lanes(&self.multiple)
    }
}
