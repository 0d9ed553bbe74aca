//! Seeded randomness that is the same on every machine.

use std::ops::Range;

use rand::rngs::ChaCha8Rng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::history::TimeMs;

/// Returns the generator for the item at `index` among those called `purpose`. Generators are independent.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> ChaCha8Rng {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&index.to_le_bytes()).update(purpose.as_bytes());
    ChaCha8Rng::from_seed(hasher.finalize().into())
}

/// Yields the times of a Poisson process with `rate_per_s` during `interval_s`.
pub fn draw_arrivals(mut rng: impl Rng, rate_per_s: f64, interval_s: Range<f64>) -> impl Iterator<Item = TimeMs> {
    let mut time_s = interval_s.start;
    std::iter::from_fn(move || {
        time_s += rng.sample::<f64, _>(Exp1) / rate_per_s;
        (time_s < interval_s.end).then_some((time_s * 1e3) as TimeMs)
    })
}
