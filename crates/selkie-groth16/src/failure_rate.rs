//! The choice of how many proofs share one pairing equation.

use std::sync::atomic::{AtomicU32, Ordering};

/// Bounds the working memory of a combined equation, and the work that one invalid proof can waste.
const MAX_COMBINED_PROOFS: usize = 512;
/// Above this rate, most combined equations would fail.
const MAX_COMBINED_RATE: f32 = 1.0 / 16.0;
/// The rate decays by a factor of e over this many valid proofs.
const DECAY_PROOFS: f32 = 256.0;
/// The fixed cost of a combined equation, as a multiple of the cost of verifying one of its proofs again.
const FIXED_COST_RATIO: f32 = 2.0;

/// A moving average of the fraction of well-encoded proofs that are invalid. It affects speed only, never a verdict,
/// so concurrent updates may overwrite each other.
#[derive(Default)]
pub(crate) struct FailureRate(AtomicU32);

impl FailureRate {
    fn load(&self) -> f32 {
        f32::from_bits(self.0.load(Ordering::Relaxed))
    }

    pub fn record(&self, failure_count: usize, proof_count: usize) {
        let retained = (-(proof_count as f32) / DECAY_PROOFS).exp();
        let rate = self.load() * retained + (1.0 - retained) * failure_count as f32 / proof_count as f32;
        self.0.store(rate.to_bits(), Ordering::Relaxed);
    }

    /// The size that minimizes the expected cost per proof, `FIXED_COST_RATIO / size + rate * size`, or `None` if
    /// proofs should be verified separately.
    pub fn choose_combined_size(&self) -> Option<usize> {
        let rate = self.load();
        let size = (FIXED_COST_RATIO / rate).sqrt().min(MAX_COMBINED_PROOFS as f32) as usize;
        (rate <= MAX_COMBINED_RATE).then_some(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_a_flood_and_recovers() {
        let rate = FailureRate::default();
        assert_eq!(rate.choose_combined_size(), Some(MAX_COMBINED_PROOFS));
        rate.record(1, 64);
        assert_eq!(rate.choose_combined_size(), Some(24));
        rate.record(32, 64);
        assert_eq!(rate.choose_combined_size(), None);
        (0..3000).for_each(|_| rate.record(0, 1));
        assert_eq!(rate.choose_combined_size(), Some(MAX_COMBINED_PROOFS));
    }
}
