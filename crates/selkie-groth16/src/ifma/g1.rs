//! Eight points of the curve `y^2 = x^3 + 4`, one in each lane: sums, subgroup checks and weights.
//!
//! The curve has odd order, so neither the doubling nor the addition has an exceptional case, even outside G1.

use blst::{blst_fp, blst_p1_affine};

use super::constants::{BETA_POWERS, BLST_ONE, Z_MAGNITUDE};
use super::fp::Fp;
use super::inversion::invert_all;
use super::lanes::{BUTTERFLY, LANE_COUNT, LaneMask, build_mask};
use super::weight::{OFFSET_COUNT, ROTATION_COUNT, WINDOW_BITS, Weight};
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
struct JacobianG1 {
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

    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        Self { x: self.x, y: -self.y }
    }

    /// The lanes whose finite point is in G1.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_subgroup_lanes(&self) -> LaneMask {
        self.check_subgroup(|_, _| {})
    }

    /// Like [`find_subgroup_lanes`](Self::find_subgroup_lanes), and multiplies each point of G1 by its weight.
    #[target_feature(enable = "avx512ifma")]
    pub fn check_and_weight(&self, weights: [&Weight; LANE_COUNT]) -> (LaneMask, ProjectiveG1) {
        let mut selected = JacobianG1 { x: self.x, y: self.y, z: Fp::one() };
        let mut sum = None;
        let subgroup_lanes = self.check_subgroup(|bit, multiple| {
            let (digits, offset) = (weights.map(|weight| weight.0[bit / WINDOW_BITS]), bit % WINDOW_BITS);
            if offset < OFFSET_COUNT {
                selected = selected.blend(build_mask(|lane| digits[lane].offset == offset), multiple);
                return;
            }
            let mut beta_power = Fp::one();
            for rotation in 1..ROTATION_COUNT {
                let lanes = build_mask(|lane| digits[lane].rotation == rotation);
                beta_power = beta_power.blend(lanes, &Fp::splat(&BETA_POWERS[rotation]));
            }
            let y = selected.y.blend(build_mask(|lane| digits[lane].is_negated), &(-selected.y));
            accumulate(&mut sum, &JacobianG1 { x: selected.x.mul(&beta_power), y, z: selected.z }.to_projective());
        });
        (subgroup_lanes, sum.expect("a weight has at least one window"))
    }

    /// Scott's test: a point is in G1 exactly if `[z^2](x, y) = (βx, -y)`. `visit` receives `2^bit` times the points.
    #[target_feature(enable = "avx512ifma")]
    fn check_subgroup(&self, visit: impl FnMut(usize, &JacobianG1)) -> LaneMask {
        let first = JacobianG1 { x: self.x, y: self.y, z: Fp::one() }.multiply_by_z(visit);
        // A finite point times |z| is the identity only if its order divides z, and no such order exists.
        let ProjectiveG1 { x, y, z } = first.to_jacobian().multiply_by_z(|_, _| {});
        let is_x_equal = (self.x.mul(&Fp::splat(&BETA_POWERS[1])).mul(&z) - x).find_zero_lanes();
        is_x_equal & (self.y.mul(&z) + y).find_zero_lanes() & !z.find_zero_lanes()
    }
}

impl JacobianG1 {
    #[target_feature(enable = "avx512ifma")]
    fn double(&self) -> Self {
        let (xx, yy, yz) = (self.x.square_wide(), self.y.square_wide(), self.y.mul_wide(&self.z));
        let (slope, yy) = (xx.reduce() * 3, yy.reduce() * 2);
        let (slope_squared, xyy) = (slope.square_wide(), self.x.mul_wide(&yy));
        let (slope_squared, xyy) = (slope_squared.reduce(), xyy.reduce() * 2);
        let x = slope_squared - xyy * 2;
        let y = yy.square_wide() * 2;
        let y = slope.mul_wide(&(xyy - x)) - y;
        Self { x, y: y.reduce(), z: yz.reduce() * 2 }
    }

    #[target_feature(enable = "avx512ifma")]
    fn to_projective(&self) -> ProjectiveG1 {
        let zz = self.z.mul(&self.z);
        ProjectiveG1 { x: self.x.mul(&self.z), y: self.y, z: zz.mul(&self.z) }
    }

    /// Multiplies by |z| from the lowest bit up, so that `visit` can use the doublings.
    #[target_feature(enable = "avx512ifma")]
    fn multiply_by_z(mut self, mut visit: impl FnMut(usize, &Self)) -> ProjectiveG1 {
        let mut sum = None;
        for bit in 0..u64::BITS as usize {
            if bit > 0 {
                self = self.double();
            }
            visit(bit, &self);
            if Z_MAGNITUDE >> bit & 1 == 1 {
                accumulate(&mut sum, &self.to_projective());
            }
        }
        sum.expect("z is not zero")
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
        let y = y.blend(build_mask(|lane| terms[lane].is_some_and(|term| term.is_negated)), &(-y));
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

    /// The complete addition of Renes, Costello and Batina, with `3 b = 12`.
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let (xx, yy, zz) = (self.x.mul(&other.x), self.y.mul(&other.y), self.z.mul(&other.z));
        let xy = (self.x + self.y).mul(&(other.x + other.y)) - xx - yy;
        let yz = (self.y + self.z).mul(&(other.y + other.z)) - yy - zz;
        let xz = ((self.x + self.z).mul(&(other.x + other.z)) - xx - zz) * 12;
        let (xx, zz) = (xx * 3, zz * 12);
        let (sum, difference) = (yy + zz, yy - zz);
        Self {
            x: (xy.mul_wide(&difference) - yz.mul_wide(&xz)).reduce(),
            y: (sum.mul_wide(&difference) + xx.mul_wide(&xz)).reduce(),
            z: (yz.mul_wide(&sum) + xx.mul_wide(&xy)).reduce(),
        }
    }

    /// Valid for finite points.
    #[target_feature(enable = "avx512ifma")]
    fn to_jacobian(&self) -> JacobianG1 {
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
