//! Multiplication of one point by many scalars.

use ark_ff::{BigInteger, PrimeField};

use super::CurveGroup;
use crate::field::Fr;

/// Precomputed multiples of one point. Its memory accesses depend on the scalar.
pub struct FixedBaseTable<G: CurveGroup> {
    window_bit_count: u32,
    /// Element `digit - 1` of window `w` is `digit << (w * window_bit_count)` times the point.
    windows: Vec<Vec<G::Affine>>,
}

impl<G: CurveGroup> FixedBaseTable<G> {
    /// Tabulates `base` for scalars of up to `scalar_bit_count` bits, at one addition for every `window_bit_count`.
    pub fn new(mut base: G, scalar_bit_count: u32, window_bit_count: u32) -> Self {
        let build_window = |_| {
            let step = base.to_affine();
            let multiples = std::iter::successors(Some(base), |multiple| Some(*multiple + step));
            let multiples: Vec<_> = multiples.take((1 << window_bit_count) - 1).collect();
            base += multiples[multiples.len() - 1];
            G::normalize_points(&multiples)
        };
        Self { window_bit_count, windows: (0..scalar_bit_count.div_ceil(window_bit_count)).map(build_window).collect() }
    }

    /// Returns `scalar` times the point.
    pub fn multiply(&self, scalar: Fr) -> G {
        self.add_multiple(G::identity(), scalar)
    }

    /// Returns `sum` plus `scalar` times the point.
    ///
    /// # Panics
    /// If `scalar` is longer than the table.
    pub fn add_multiple(&self, mut sum: G, scalar: Fr) -> G {
        let mut remainder = scalar.into_bigint();
        for window in &self.windows {
            if let Some(index) = (remainder.0[0] as usize & window.len()).checked_sub(1) {
                sum += window[index];
            }
            remainder >>= self.window_bit_count;
        }
        assert!(remainder.is_zero(), "the scalar is longer than the table's scalar_bit_count");
        sum
    }
}
