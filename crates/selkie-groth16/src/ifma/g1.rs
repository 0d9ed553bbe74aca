//! Eight points of the curve `y^2 = x^3 + 4`, one in each lane.
//!
//! The curve has odd order, so neither the doubling nor the addition has an exceptional case, even outside G1.

use blst::{blst_fp, blst_p1_affine};

use super::constants::BLST_ONE;
use super::fp::Fp;
use super::inversion::invert_all;
use super::lanes::{BUTTERFLY, LANE_COUNT, Lanes, build_mask};
use crate::bases::Term;

/// The identity is `(0, 0)`.
#[derive(Clone, Copy)]
pub struct AffineG1 {
    pub x: Fp,
    pub y: Fp,
}

/// `(x / z, y / z)`: the coordinates with a complete addition formula.
#[derive(Clone, Copy)]
pub struct ProjectiveG1 {
    pub x: Fp,
    pub y: Fp,
    pub z: Fp,
}

/// `(x / z^2, y / z^3)`: the coordinates with the cheapest doubling.
#[derive(Clone, Copy)]
pub struct JacobianG1 {
    x: Fp,
    y: Fp,
    z: Fp,
}

impl_blend!(AffineG1 { x, y });
impl_blend!(JacobianG1 { x, y, z });
impl_blend!(ProjectiveG1 { x, y, z });

impl AffineG1 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(points: [&blst_p1_affine; LANE_COUNT]) -> Self {
        Self { x: Fp::from_blst(points.map(|point| &point.x)), y: Fp::from_blst(points.map(|point| &point.y)) }
    }

    #[inline(always)]
    pub fn negate(&self) -> Self {
        Self { x: self.x, y: -self.y }
    }

    #[inline(always)]
    pub fn permute(&self, sources: Lanes) -> Self {
        Self { x: self.x.permute(sources), y: self.y.permute(sources) }
    }

    /// Valid for finite points.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_jacobian(self) -> JacobianG1 {
        JacobianG1 { x: self.x, y: self.y, z: Fp::one() }
    }
}

impl JacobianG1 {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn double(&mut self) {
        let slope = self.x.square_wide().reduce() * 3;
        let yy = self.y.square_wide().reduce() * 2;
        self.z = self.y.mul_wide(&self.z).reduce() * 2;
        let xyy = self.x.mul_wide(&yy).reduce() * 2;
        self.x = slope.square_wide().reduce() - xyy * 2;
        self.y = -(yy.square_wide() * 2).add_product(&slope.to_operand(), &(self.x - xyy).to_operand()).reduce();
    }

    /// Calls `visit` with each `bit` below 64 and `2^bit` times the points.
    #[target_feature(enable = "avx512ifma")]
    pub fn visit_doublings(mut self, mut visit: impl FnMut(usize, &Self)) {
        visit(0, &self);
        for bit in 1..u64::BITS as usize {
            self.double();
            visit(bit, &self);
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_projective(self) -> ProjectiveG1 {
        let zz = self.z.mul(&self.z);
        ProjectiveG1 { x: self.x.mul(&self.z), y: self.y, z: zz.mul(&self.z) }
    }
}

impl ProjectiveG1 {
    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Self {
        Self { x: Fp::zero(), y: Fp::one(), z: Fp::zero() }
    }

    /// Loads table entries; `None` is the identity. Scaling all three coordinates alike avoids a change of radix.
    #[target_feature(enable = "avx512ifma")]
    fn from_terms(terms: [Option<Term>; LANE_COUNT]) -> Self {
        const ZERO: blst_fp = blst_fp { l: [0; 6] };
        let x = Fp::from_blst_scaled(terms.map(|term| term.map_or(&ZERO, |term| &term.point.x)));
        let y = Fp::from_blst_scaled(terms.map(|term| term.map_or(&ZERO, |term| &term.point.y)));
        let y = y.blend(build_mask(|lane| terms[lane].is_some_and(|term| term.is_negated)), &-y);
        Self { x, y, z: Fp::splat(&BLST_ONE) }.blend(build_mask(|lane| terms[lane].is_none()), &Self::identity())
    }

    /// Sums each lane's own terms.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_lane_terms(terms: &[Vec<Term>; LANE_COUNT]) -> Self {
        let mut sum = None;
        for row in 0..terms.iter().map(Vec::len).fold(0, usize::max) {
            accumulate(&mut sum, &Self::from_terms(terms.each_ref().map(|terms| terms.get(row).copied())));
        }
        sum.unwrap_or(Self::identity())
    }

    /// Spreads one sum over the lanes, and returns it in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_terms<'a>(terms: impl Iterator<Item = Term<'a>>) -> Self {
        let mut lane_terms: [Vec<Term>; LANE_COUNT] = Default::default();
        terms.enumerate().for_each(|(index, term)| lane_terms[index % LANE_COUNT].push(term));
        Self::sum_lane_terms(&lane_terms).sum_lanes()
    }

    /// The sum of all lanes, in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_lanes(&self) -> Self {
        BUTTERFLY.iter().fold(*self, |sum, &sources| {
            sum.add(&Self { x: sum.x.permute(sources), y: sum.y.permute(sources), z: sum.z.permute(sources) })
        })
    }

    /// The complete addition of Renes, Costello and Batina.
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let (xx, yy, zz) = (self.x.mul(&other.x), self.y.mul(&other.y), self.z.mul(&other.z));
        let xy = (self.x + self.y).mul(&(other.x + other.y)) - xx - yy;
        let yz = (self.y + self.z).mul(&(other.y + other.z)) - yy - zz;
        let xz = (self.x + self.z).mul(&(other.x + other.z)) - xx - zz;
        Self::complete_addition([&xx, &yy, &zz], [&xy, &yz, &xz])
    }

    /// Like [`add`](Self::add), for finite points.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_affine(&self, other: &AffineG1) -> Self {
        let (xx, yy) = (self.x.mul(&other.x), self.y.mul(&other.y));
        let xy = (self.x + self.y).mul(&(other.x + other.y)) - xx - yy;
        let (yz, xz) = (self.z.mul(&other.y) + self.y, self.z.mul(&other.x) + self.x);
        Self::complete_addition([&xx, &yy, &self.z], [&xy, &yz, &xz])
    }

    /// `xx` is `x1 x2`, `xy` is `x1 y2 + x2 y1`, and so on. The factor 12 is `3 b`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    fn complete_addition([&xx, &yy, &zz]: [&Fp; 3], [&xy, &yz, &xz]: [&Fp; 3]) -> Self {
        let (sum, difference) = ((yy + zz * 12).to_operand(), (yy - zz * 12).to_operand());
        let (xx, xz) = ((xx * 3).to_operand(), (xz * 12).to_operand());
        let (xy, negated_yz, yz) = (xy.to_operand(), (-yz).to_operand(), yz.to_operand());
        Self {
            x: xy.mul_wide(&difference).add_product(&negated_yz, &xz).reduce(),
            y: sum.mul_wide(&difference).add_product(&xx, &xz).reduce(),
            z: yz.mul_wide(&sum).add_product(&xx, &xy).reduce(),
        }
    }

    /// Valid for finite points.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_jacobian(self) -> JacobianG1 {
        JacobianG1 { x: self.x.mul(&self.z), y: self.y.mul(&self.z.mul(&self.z)), z: self.z }
    }

    /// Converts all `points` with one inversion.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_affine(points: &[Self]) -> Vec<AffineG1> {
        let mut inverses: Vec<_> = points.iter().map(|point| point.z).collect();
        invert_all(&mut inverses);
        points.iter().zip(&inverses).map(|(point, z)| AffineG1 { x: point.x.mul(z), y: point.y.mul(z) }).collect()
    }
}

/// Adds `term` to `sum`, which starts as `None` to save an addition.
#[target_feature(enable = "avx512ifma")]
pub fn accumulate(sum: &mut Option<ProjectiveG1>, term: &ProjectiveG1) {
    match sum {
        Some(sum) => *sum = sum.add(term),
        None => *sum = Some(*term),
    }
}
