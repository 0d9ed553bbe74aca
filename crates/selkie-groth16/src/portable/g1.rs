//! The subgroup check of G1 and the weights of a combined equation, which share their doublings.
//!
//! The map `φ(x, y) = (β x, y)` multiplies the points of G1, and no others, by `λ = -z²` (Scott, "A note on group
//! membership tests for G1, G2 and GT on BLS pairing-friendly curves").

use std::sync::LazyLock;

use blst::blst_fp;
use blstrs::{G1Affine, G1Projective, Scalar};
use group::Group;

use super::Z_MAGNITUDE;
use super::field::{invert_fp, multiply_fp};

static BETA: LazyLock<blst_fp> = LazyLock::new(|| {
    let [point, image] =
        [Scalar::from(1), get_lambda()].map(|factor| G1Affine::from(G1Projective::generator() * factor));
    multiply_fp(&image.as_ref().x, &invert_fp(&point.as_ref().x))
});

fn get_lambda() -> Scalar {
    -(Scalar::from(Z_MAGNITUDE) * Scalar::from(Z_MAGNITUDE))
}

fn apply_endomorphism(mut point: G1Projective) -> G1Projective {
    point.as_mut().x = multiply_fp(&point.as_ref().x, &BETA);
    point
}

/// `a + b λ` for `[a, b]`, both far below 2^62 in magnitude. `λ` has 128 bits, so different pairs are different scalars.
#[derive(Clone, Copy)]
pub struct Weight([i64; 2]);

impl Weight {
    /// Returns `count` weights that sum to one. Each but the last is drawn from 2^64 values.
    pub fn draw_weights(count: usize) -> Vec<Self> {
        let mut weights = Vec::from_iter((1..count).map(|_| Self(rand::random::<[i32; 2]>().map(i64::from))));
        weights
            .push(weights.iter().fold(Self([1, 0]), |Self([a, b]), weight| Self([a - weight.0[0], b - weight.0[1]])));
        weights
    }

    pub fn to_scalar(self) -> Scalar {
        let convert = |part: i64| if part < 0 { -Scalar::from(part.unsigned_abs()) } else { Scalar::from(part as u64) };
        convert(self.0[0]) + convert(self.0[1]) * get_lambda()
    }

    /// Returns the weight times `point`, or `None` if `point` is not in G1.
    pub fn check_and_multiply(self, point: &G1Affine) -> Option<G1Projective> {
        let mut doublings = [G1Projective::from(point); u64::BITS as usize];
        for index in 1..doublings.len() {
            doublings[index] = doublings[index - 1].double();
        }
        let terms = doublings.iter().enumerate().filter(|(bit, _)| Z_MAGNITUDE >> bit & 1 == 1);
        let times_z = terms.map(|(_, term)| *term).reduce(|sum, term| sum + term)?;
        let mut times_z_squared = times_z;
        for bit in (0..Z_MAGNITUDE.ilog2()).rev() {
            times_z_squared = times_z_squared.double();
            if Z_MAGNITUDE >> bit & 1 == 1 {
                times_z_squared += times_z;
            }
        }
        (apply_endomorphism(doublings[0]) == -times_z_squared).then(|| {
            let [a, b] = self.0.map(|part| sum_doublings(&doublings, part));
            a + apply_endomorphism(b)
        })
    }
}

/// Returns `factor` times the first of `doublings`, through its non-adjacent form.
fn sum_doublings(doublings: &[G1Projective], mut factor: i64) -> G1Projective {
    let terms = doublings.iter().filter_map(|doubling| {
        let digit = (factor & 1) * (2 - (factor & 3));
        factor = (factor - digit) >> 1;
        (digit != 0).then(|| if digit < 0 { -doubling } else { *doubling })
    });
    terms.reduce(|sum, term| sum + term).unwrap_or_else(G1Projective::identity)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_multiply_like_their_scalars() {
        let point = G1Affine::from(G1Projective::generator() * Scalar::from(5));
        let parts = [0, 1, -1, 3, -3, i32::MAX.into(), i32::MIN.into(), 0x5555_5555, (1 << 41) - 1, -0x155_5555_5555];
        for weight in parts.into_iter().flat_map(|a| parts.map(|b| Weight([a, b]))) {
            assert_eq!(weight.check_and_multiply(&point), Some(point * weight.to_scalar()), "{:?}", weight.0);
        }
    }

    #[test]
    fn weights_sum_to_one() {
        for count in [1, 2, 512] {
            assert_eq!(Weight::draw_weights(count).into_iter().map(Weight::to_scalar).sum::<Scalar>(), Scalar::from(1));
        }
    }
}
