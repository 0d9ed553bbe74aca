//! Eight points of the curve `y^2 = x^3 + 4`, one in each lane.
//!
//! The curve has odd order, so neither the doubling nor the addition has an exceptional case, even outside G1.

use blst::blst_p1_affine;

use super::fp::Fp;
use super::inversion::invert_all;
use super::lanes::{BUTTERFLY, LANE_COUNT, Lanes, build_mask};
use super::vector::prefetch;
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

    /// Loads entries of tables that are in this module's Montgomery radix.
    #[target_feature(enable = "avx512ifma")]
    fn from_terms(terms: [&Term; LANE_COUNT]) -> Self {
        let y = Fp::from_blst_scaled(terms.map(|term| &term.point.y));
        let y = y.blend(build_mask(|lane| terms[lane].is_negated), &-y);
        Self { x: Fp::from_blst_scaled(terms.map(|term| &term.point.x)), y }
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

    /// Valid for finite points.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_projective(self) -> ProjectiveG1 {
        ProjectiveG1 { x: self.x, y: self.y, z: Fp::one() }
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
        self.y = -(yy.square_wide() * 2).add_product(&slope, &(self.x - xyy)).reduce();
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

    /// Sums each lane's own terms.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_lane_terms(terms: [&[Term]; LANE_COUNT]) -> Self {
        let mut sum = Self::identity();
        let filler = Term { point: &blst_p1_affine::default(), is_negated: false };
        for row in 0..terms.iter().map(|terms| terms.len()).fold(0, usize::max) {
            terms.iter().filter_map(|terms| terms.get(row + 1)).for_each(|term| prefetch(term.point));
            let points = AffineG1::from_terms(terms.map(|terms| terms.get(row).unwrap_or(&filler)));
            match build_mask(|lane| row >= terms[lane].len()) {
                empty_lanes if row == 0 => sum = points.to_projective().blend(empty_lanes, &sum),
                0 => sum.add_affine(&points),
                empty_lanes => {
                    let previous = sum;
                    sum.add_affine(&points);
                    sum = sum.blend(empty_lanes, &previous);
                }
            }
        }
        sum
    }

    /// Spreads one sum over the lanes, and returns it in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_terms<'a>(terms: impl Iterator<Item = Term<'a>>) -> Self {
        let terms: Vec<_> = terms.collect();
        let mut chunks = terms.chunks(terms.len().div_ceil(LANE_COUNT).max(1));
        Self::sum_lane_terms(std::array::from_fn(|_| chunks.next().unwrap_or_default())).sum_lanes()
    }

    /// The sum of all lanes, in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_lanes(&self) -> Self {
        BUTTERFLY.iter().fold(*self, |sum, &sources| {
            sum.add(&Self { x: sum.x.permute(sources), y: sum.y.permute(sources), z: sum.z.permute(sources) })
        })
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let mut sum = *self;
        sum.add_in_place(other);
        sum
    }

    /// The complete addition of Renes, Costello and Batina.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_in_place(&mut self, other: &Self) {
        let (xx, yy, zz) = (&self.x.mul(&other.x), &self.y.mul(&other.y), &self.z.mul(&other.z));
        let xy = &compute_cross_terms([&self.x, &self.y], [&other.x, &other.y], [xx, yy]);
        let yz = &compute_cross_terms([&self.y, &self.z], [&other.y, &other.z], [yy, zz]);
        let xz = &compute_cross_terms([&self.x, &self.z], [&other.x, &other.z], [xx, zz]);
        self.complete_addition([xx, yy, zz], [xy, yz, xz]);
    }

    /// Like [`add_in_place`](Self::add_in_place), for finite points.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_affine(&mut self, other: &AffineG1) {
        let (xx, yy, zz) = (&self.x.mul(&other.x), &self.y.mul(&other.y), &{ self.z });
        let xy = &compute_cross_terms([&self.x, &self.y], [&other.x, &other.y], [xx, yy]);
        let (yz, xz) = (&multiply_add(zz, &other.y, &self.y), &multiply_add(zz, &other.x, &self.x));
        self.complete_addition([xx, yy, zz], [xy, yz, xz]);
    }

    /// `xx` is `x1 x2`, `xy` is `x1 y2 + x2 y1`, and so on. The factor 12 is `3 b`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    fn complete_addition(&mut self, [xx, yy, zz]: [&Fp; 3], [xy, yz, xz]: [&Fp; 3]) {
        let (sum, difference, xx, xz) = &(*yy + *zz * 12, *yy - *zz * 12, *xx * 3, *xz * 12);
        store_two_products(&mut self.x, [xy, difference], [&-*yz, xz]);
        store_two_products(&mut self.y, [sum, difference], [xx, xz]);
        store_two_products(&mut self.z, [yz, sum], [xx, xy]);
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

/// Stores `a b + c d`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn store_two_products(sum: &mut Fp, [a, b]: [&Fp; 2], [c, d]: [&Fp; 2]) {
    *sum = a.mul_wide(b).add_product(c, d).reduce();
}

/// `(a + b) (c + d) - products[0] - products[1]`, which is `a d + b c` if the products are `a c` and `b d`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn compute_cross_terms([a, b]: [&Fp; 2], [c, d]: [&Fp; 2], products: [&Fp; 2]) -> Fp {
    (*a + *b).mul_wide(&(*c + *d)).reduce() - *products[0] - *products[1]
}

/// `a b + c`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn multiply_add(a: &Fp, b: &Fp, c: &Fp) -> Fp {
    a.mul_wide(b).reduce() + *c
}

/// Adds `term` to `sum`, which starts as `None` to save an addition.
#[target_feature(enable = "avx512ifma")]
pub fn accumulate(sum: &mut Option<ProjectiveG1>, term: &ProjectiveG1) {
    match sum {
        Some(sum) => sum.add_in_place(term),
        None => *sum = Some(*term),
    }
}
