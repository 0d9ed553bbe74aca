//! The Miller loop, with precomputed lines for the key's points.
//!
//! It computes `[z]B` for each proof anyway, which is the subgroup check of B: the map `ψ` multiplies the points of G2, and
//! no others, by `z` (Scott). The steps have the homogeneous formulas of Costello, Lange and Naehrig.

use std::sync::LazyLock;

use blst::{blst_fp12, blst_p1_affine};
use blstrs::{G2Affine, G2Projective, Scalar};
use group::Group;

use super::Z_MAGNITUDE;
use super::field::{Fp2, multiply_by_sparse, square_fp12};

/// `ψ` conjugates the coordinates `x` and `y`, and multiplies them by these.
static PSI_FACTORS: LazyLock<[Fp2; 2]> = LazyLock::new(|| {
    let [point, image] = [Scalar::from(1), -Scalar::from(Z_MAGNITUDE)]
        .map(|factor| get_coordinates(&(G2Projective::generator() * factor).into()));
    [0, 1].map(|index| image[index] * point[index].conjugate().invert())
});

fn get_coordinates(point: &G2Affine) -> [Fp2; 2] {
    [point.as_ref().x, point.as_ref().y].map(Fp2)
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Double,
    Add,
}

fn list_steps() -> impl Iterator<Item = Step> {
    let list_bit_steps = |bit| [Step::Double, Step::Add].into_iter().take(1 + (Z_MAGNITUDE >> bit & 1) as usize);
    (0..Z_MAGNITUDE.ilog2()).rev().flat_map(list_bit_steps)
}

/// A line's constant, and its coefficients of a G1 point's `x` and `y`.
struct Line([Fp2; 3]);

impl Line {
    fn multiply_into(&self, product: &mut blst_fp12, point: &blst_p1_affine) {
        multiply_by_sparse(product, [self.0[0], self.0[1].scale(&point.x), self.0[2].scale(&point.y)]);
    }
}

/// The multiple `(x / z, y / z)` of `base`. Only a `base` outside G2 reaches an exceptional case, and `z` then stays zero.
struct Multiple {
    base: [Fp2; 2],
    x: Fp2,
    y: Fp2,
    z: Fp2,
}

impl Multiple {
    fn new(point: &G2Affine) -> Self {
        let base @ [x, y] = get_coordinates(point);
        Self { base, x, y, z: Fp2::get_one() }
    }

    fn take_step(&mut self, step: Step) -> Line {
        match step {
            Step::Double => self.double(),
            Step::Add => self.add_base(),
        }
    }

    fn double(&mut self) -> Line {
        let Self { x, y, z, .. } = *self;
        let (x_squared, y_squared, z_squared) = (x.square(), y.square(), z.square());
        let (twice_xy, minus_twice_yz) =
            ((x + y).square() - x_squared - y_squared, y_squared + z_squared - (y + z).square());
        // `3 b z²`, where the twist's `b` is `4 (1 + u)`.
        let e = z_squared.multiply_by_nonresidue().triple().quadruple();
        let f = e.triple();
        // All three coordinates are negated, which leaves the point the same.
        self.x = twice_xy * (f - y_squared);
        self.y = (e + e).square().triple() - (y_squared + f).square();
        self.z = (y_squared * minus_twice_yz).quadruple();
        Line([e - y_squared, x_squared.triple(), minus_twice_yz])
    }

    fn add_base(&mut self) -> Line {
        let Self { base: [base_x, base_y], x, y, z } = *self;
        let (rise, run) = (y - base_y * z, x - base_x * z);
        let run_squared = run.square();
        let (run_cubed, g) = (run * run_squared, x * run_squared);
        let h = run_cubed + z * rise.square() - g - g;
        (self.x, self.y, self.z) = (run * h, rise * (g - h) - run_cubed * y, z * run_cubed);
        Line([rise * base_x - run * base_y, -rise, run])
    }

    /// Call it after the last step, when the multiple is `[-z] base`.
    fn is_base_in_subgroup(&self) -> bool {
        let [x, y] = [0, 1].map(|index| self.base[index].conjugate() * PSI_FACTORS[index] * self.z);
        self.z != Fp2::default() && x == self.x && y == -self.y
    }
}

/// The line of each step, for a point of the key.
pub struct KeyLines(Vec<Line>);

impl KeyLines {
    /// `point` is a finite point of G2.
    pub fn new(point: &G2Affine) -> Self {
        let mut multiple = Multiple::new(point);
        Self(list_steps().map(|step| multiple.take_step(step)).collect())
    }
}

/// Returns the product of the pairs' Miller functions for `|z|`, or `None` if a point of `proof_pairs` is outside G2. That
/// is the inverse of the pairings' product, after the final exponentiation. A G1 point may be the identity.
pub fn run_miller_loop(
    proof_pairs: impl IntoIterator<Item = (blst_p1_affine, G2Affine)>,
    key_pairs: &[(blst_p1_affine, &KeyLines)],
) -> Option<blst_fp12> {
    let mut proof_pairs = Vec::from_iter(proof_pairs.into_iter().map(|(p, q)| (p, Multiple::new(&q))));
    let is_finite = |point: &blst_p1_affine| *point != blst_p1_affine::default();
    let mut product = blst_fp12::default();
    for (index, step) in list_steps().enumerate() {
        if index > 0 && step == Step::Double {
            square_fp12(&mut product);
        }
        for (point, multiple) in &mut proof_pairs {
            let line = multiple.take_step(step);
            if is_finite(point) {
                line.multiply_into(&mut product, point);
            }
        }
        for (point, lines) in key_pairs.iter().filter(|(point, _)| is_finite(point)) {
            lines.0[index].multiply_into(&mut product, point);
        }
    }
    proof_pairs.iter().all(|(_, multiple)| multiple.is_base_in_subgroup()).then_some(product)
}

#[cfg(test)]
mod tests {
    use blstrs::{G1Affine, G1Projective};

    use super::*;

    #[test]
    fn product_is_the_inverse_of_the_pairing_of_blst() {
        for factor in [1, 2, u64::MAX].map(Scalar::from) {
            let p = *G1Affine::from(G1Projective::generator() * (factor + factor)).as_ref();
            let q = G2Affine::from(G2Projective::generator() * factor);
            let expected = blst_fp12::miller_loop((-q).as_ref(), &p).final_exp();
            let (identity, lines) = (blst_p1_affine::default(), KeyLines::new(&q));
            for product in
                [run_miller_loop([(p, q)], &[(identity, &lines)]), run_miller_loop([(identity, q)], &[(p, &lines)])]
            {
                assert_eq!(product.unwrap().final_exp(), expected);
            }
        }
    }
}
