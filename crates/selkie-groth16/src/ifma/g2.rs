//! The G2 side of eight Miller loops, on the twist `y^2 = x^3 + 4ξ`, with the subgroup check that it yields for free.

use blst::blst_p2_affine;

use super::constants::{FROBENIUS_FACTORS, Step};
use super::fp2::Fp2;
use super::g1::AffineG1;
use super::lanes::{LANE_COUNT, LaneMask};

/// `c0 + c2 w^2 + c3 w^3`: a line's value up to a factor in Fp4, which the final exponentiation removes.
#[derive(Clone, Copy)]
pub struct Line {
    pub c0: Fp2,
    pub c2: Fp2,
    pub c3: Fp2,
}

impl Line {
    /// Substitutes a G1 point into the coefficients that [`LineGenerator::advance`] returns. The identity leaves only
    /// `c0`, so its pairing is one.
    #[target_feature(enable = "avx512ifma")]
    pub fn evaluate(&self, point: &AffineG1) -> Self {
        Self { c0: self.c0, c2: self.c2.scale(&point.x), c3: self.c3.scale(&point.y) }
    }
}

/// Multiplies points Q by |z|, and yields the line of each step.
pub struct LineGenerator {
    base_x: Fp2,
    base_y: Fp2,
    /// The current multiple of Q is `(x / z, y / z)`.
    x: Fp2,
    y: Fp2,
    z: Fp2,
}

impl LineGenerator {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(points: [&blst_p2_affine; LANE_COUNT]) -> Self {
        let (x, y) = (Fp2::from_blst(points.map(|point| &point.x)), Fp2::from_blst(points.map(|point| &point.y)));
        Self { base_x: x, base_y: y, x, y, z: Fp2::one() }
    }

    /// Performs `step`, and returns its line without the factors x (in `c2`) and y (in `c3`) of the G1 point.
    #[target_feature(enable = "avx512ifma")]
    pub fn advance(&mut self, step: Step) -> Line {
        match step {
            Step::Double => self.double(),
            Step::Add => self.add_base(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Line {
        let (xx, yy, zz) = (self.x.square(), self.y.square(), self.z.square());
        let xy_doubled = (self.x + self.y).square() - xx - yy;
        let yz_doubled = (self.y + self.z).square() - yy - zz;
        // `3 b z^2`, for the twist's `b = 4ξ`.
        let bzz = zz.mul_by_xi() * 12;
        let bzz_tripled = bzz * 3;
        self.x = xy_doubled.mul(&(yy - bzz_tripled));
        self.y = ((yy + bzz_tripled).square_wide() - bzz.square_wide() * 12).reduce();
        self.z = (yy * 4).mul(&yz_doubled);
        Line { c0: bzz - yy, c2: xx * 3, c3: -yz_doubled }
    }

    #[target_feature(enable = "avx512ifma")]
    fn add_base(&mut self) -> Line {
        let dx = self.x - self.base_x.mul(&self.z);
        let dy = self.y - self.base_y.mul(&self.z);
        let dx_squared = dx.square();
        let (dx_cubed, scaled_x) = (dx.mul(&dx_squared), self.x.mul(&dx_squared));
        let next_x = dx_cubed + self.z.mul(&dy.square()) - scaled_x * 2;
        self.x = dx.mul(&next_x);
        self.y = (dy.mul_wide(&(scaled_x - next_x)) - self.y.mul_wide(&dx_cubed)).reduce();
        self.z = self.z.mul(&dx_cubed);
        Line { c0: (dy.mul_wide(&self.base_x) - dx.mul_wide(&self.base_y)).reduce(), c2: -dy, c3: dx }
    }

    /// After the last step, the lanes whose Q is in G2, by Scott's test `ψ(Q) = [z]Q`.
    ///
    /// An addition is exceptional only for a Q of small order. It sets `z` to zero, and every later step keeps it so.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> LaneMask {
        let (x, y) = (self.x.mul(&Fp2::splat(&FROBENIUS_FACTORS[2])), self.y.mul(&Fp2::splat(&FROBENIUS_FACTORS[3])));
        let is_x_equal = (self.base_x.conjugate().mul(&self.z) - x).find_zero_lanes();
        let is_y_opposite = (self.base_y.conjugate().mul(&self.z) + y).find_zero_lanes();
        is_x_equal & is_y_opposite & !self.z.find_zero_lanes()
    }
}
