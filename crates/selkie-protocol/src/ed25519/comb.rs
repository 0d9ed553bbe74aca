//! Multiplication of fixed points by the comb method of Lim and Lee: 32 doublings instead of 253.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They are complete, so they hold for points of any order.

use super::field::{Element, Limb};

/// The curve's parameter, -121665 / 121666.
const D: Element = Element([929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575]);
/// 2^((p - 1) / 4).
const SQRT_MINUS_ONE: Element =
    Element([1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133]);
const TOOTH_COUNT: usize = 8;
const TOOTH_SPACING: usize = 32;

/// Extended coordinates: the point is `(x / z, y / z)`, and `t = x y / z`.
#[derive(Clone, Copy)]
pub struct Point<L = u64> {
    x: Element<L>,
    y: Element<L>,
    z: Element<L>,
    t: Element<L>,
}

/// An affine point as `y - x`, `y + x` and `2 d x y`.
type Addend<L = u64> = [Element<L>; 3];

/// Two points with their little-endian scalars.
pub type Terms<'a> = [(&'a Table, [u8; 32]); 2];

/// For a point `P`, entry `i` is the sum of `2^(32 j) P` over the set bits `j` of `i`. It takes 30 KiB.
pub struct Table(Vec<Addend>);

impl<L: Limb> Point<L> {
    #[inline(always)]
    fn create_identity() -> Self {
        let (zero, one) = (Element::from_lanes(|_| &Element::ZERO), Element::from_lanes(|_| &Element::ONE));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    fn from_factors([e, f, g, h]: [Element<L>; 4]) -> Self {
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    #[inline(always)]
    fn double(&self) -> Self {
        let (a, b, c, sum) = (self.x * self.x, self.y * self.y, self.z * self.z, self.x + self.y);
        let (g, h) = (a - b, a + b);
        Self::from_factors([h - sum * sum, c + c + g, g, h])
    }

    #[inline(always)]
    fn add_affine(&self, addend: &Addend<L>) -> Self {
        let (a, b) = ((self.y - self.x) * addend[0], (self.y + self.x) * addend[1]);
        let (c, d) = (self.t * addend[2], self.z + self.z);
        Self::from_factors([b - a, d - c, d + c, b + a])
    }
}

impl Point {
    /// `encoded` must be a point on the curve.
    fn decompress(encoded: &[u8; 32]) -> Self {
        let y = Element::from_bytes(encoded);
        let square = (y * y - Element::ONE) * (D * y * y + Element::ONE).invert();
        let root = square * square.raise_for_root();
        let root = if (root * root).to_bytes() == square.to_bytes() { root } else { root * SQRT_MINUS_ONE };
        let x = if root.to_bytes()[0] & 1 == encoded[31] >> 7 { root } else { Element::ZERO - root };
        Self { x, y, z: Element::ONE, t: x * y }
    }
}

/// Returns the affine coordinates of `points`, with one inversion for all.
fn normalize_points(points: &[Point]) -> impl Iterator<Item = (Element, Element)> {
    let mut product = Element::ONE;
    let mut multiply_product = |point: &Point| {
        let prefix = product;
        product = prefix * point.z;
        (prefix, prefix)
    };
    let mut coordinates = Vec::from_iter(points.iter().map(&mut multiply_product));
    let mut inverse = product.invert();
    for (point, (x, y)) in points.iter().zip(&mut coordinates).rev() {
        let z_inverse = *x * inverse;
        (*x, *y, inverse) = (point.x * z_inverse, point.y * z_inverse, inverse * point.z);
    }
    coordinates.into_iter()
}

fn convert_to_addends(points: &[Point]) -> Vec<Addend> {
    normalize_points(points).map(|(x, y)| [y - x, (y + x).propagate_carries(), x * y * (D + D)]).collect()
}

pub fn compress_points(points: &[Point]) -> impl Iterator<Item = [u8; 32]> {
    normalize_points(points).map(|(x, y)| {
        let mut encoded = y.to_bytes();
        encoded[31] |= x.to_bytes()[0] << 7;
        encoded
    })
}

impl Table {
    /// `encoded` must be a point on the curve.
    pub fn new(encoded: &[u8; 32]) -> Self {
        let multiples = std::iter::successors(Some(Point::decompress(encoded)), |point| Some(point.double()));
        let mut points = vec![Point::create_identity()];
        for tooth in convert_to_addends(&Vec::from_iter(multiples.step_by(TOOTH_SPACING).take(TOOTH_COUNT))) {
            for index in 0..points.len() {
                points.push(points[index].add_affine(&tooth));
            }
        }
        Self(convert_to_addends(&points))
    }

    /// Returns the entry for bit `column` of each 32-bit word of `scalar`.
    fn select_entry(&self, scalar: &[u8; 32], column: usize) -> &Addend {
        let bits =
            (0..TOOTH_COUNT).map(|tooth| usize::from(scalar[4 * tooth + column / 8] >> (column % 8) & 1) << tooth);
        &self.0[bits.sum::<usize>()]
    }
}

/// Computes each of `sums`, as many at once as `L` has lanes.
#[inline(always)]
pub fn compute_sums<L: Limb>(sums: &[Terms]) -> Vec<Point> {
    let mut points = Vec::with_capacity(sums.len());
    let mut addends = Vec::<Addend<L>>::with_capacity(2 * TOOTH_SPACING);
    for lanes in sums.chunks(L::LANE_COUNT) {
        // The tables are rarely in the cache. Reading all entries first lets the misses overlap.
        addends.clear();
        for step in (0..2 * TOOTH_SPACING).rev() {
            let mut entries = [&[Element::ZERO; 3]; 8];
            for (entry, terms) in entries.iter_mut().zip(lanes) {
                let (table, scalar) = &terms[step % 2];
                *entry = table.select_entry(scalar, step / 2);
            }
            addends.push([
                Element::from_lanes(|lane| &entries[lane][0]),
                Element::from_lanes(|lane| &entries[lane][1]),
                Element::from_lanes(|lane| &entries[lane][2]),
            ]);
        }
        let mut sum = Point::<L>::create_identity();
        for [first, second] in addends.as_chunks().0 {
            sum = sum.double().add_affine(first).add_affine(second);
        }
        for lane in 0..lanes.len() {
            let [x, y, z, t] = [&sum.x, &sum.y, &sum.z, &sum.t].map(|coordinate| coordinate.get_lane(lane));
            points.push(Point { x, y, z, t });
        }
    }
    points
}
