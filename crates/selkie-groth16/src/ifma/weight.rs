//! Random batch weights that reuse the doublings of the G1 subgroup check.
//!
//! A weight is `Σ ±λ^rotation 2^(4 window + offset)` over 16 windows, with `rotation` and `offset` in `0..3`. Here
//! `λ = -z^2` is a cube root of unity modulo r, which acts on a point by one field multiplication. The subgroup check
//! computes `2^i P` anyway, so a weighted point costs 16 additions and no doubling.
//!
//! The 18^16 > 2^66 choices give distinct scalars. In `Z[λ]`, 2 is prime and the six units differ modulo 4, so the
//! difference of two weights is not divisible by `2^(4 window + 4)` for the first window in which they differ. It is
//! therefore not zero, and its norm is below 2^130, whereas an element that vanishes modulo r has a norm of at least r.

use blstrs::Scalar;
use ff::Field;
use rand::{Rng, RngExt};

use super::constants::Z_MAGNITUDE;

pub const WINDOW_COUNT: usize = 16;
pub const WINDOW_BITS: usize = 4;
pub const OFFSET_COUNT: usize = 3;
pub const ROTATION_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub struct Digit {
    pub offset: usize,
    pub rotation: usize,
    pub is_negated: bool,
}

#[derive(Clone, Copy)]
pub struct Weight(pub [Digit; WINDOW_COUNT]);

impl Weight {
    pub fn generate(rng: &mut impl Rng) -> Self {
        Self(std::array::from_fn(|_| Digit {
            offset: rng.random_range(0..OFFSET_COUNT),
            rotation: rng.random_range(0..ROTATION_COUNT),
            is_negated: rng.random(),
        }))
    }

    pub fn to_scalar(self) -> Scalar {
        let mut sums = [[0u64; 2]; ROTATION_COUNT];
        for (window, digit) in self.0.iter().enumerate() {
            sums[digit.rotation][usize::from(digit.is_negated)] |= 1 << (WINDOW_BITS * window + digit.offset);
        }
        let lambda = -Scalar::from(Z_MAGNITUDE).square();
        let [c0, c1, c2] = sums.map(|[positive, negative]| Scalar::from(positive) - Scalar::from(negative));
        (c2 * lambda + c1) * lambda + c0
    }
}
