//! The delay estimator and the backoff of phones, relays and replicas.

use std::ops::Range;
use std::time::Duration;

/// A moving average of the time until an answer, in which a new sample has the weight `1 / SAMPLE_COUNT`.
#[derive(Clone, Copy, Default)]
pub struct DelayEstimator<const SAMPLE_COUNT: u32>(Duration);

impl<const SAMPLE_COUNT: u32> DelayEstimator<SAMPLE_COUNT> {
    /// Starts at `mean`.
    pub fn new(mean: Duration) -> Self {
        Self(mean)
    }

    /// Moves the mean toward `sample`.
    pub fn record_sample(&mut self, sample: Duration) {
        self.0 = ((SAMPLE_COUNT - 1) * self.0 + sample) / SAMPLE_COUNT;
    }

    /// Records a `sample` that queues can only have lengthened, so the mean falls to it at once.
    pub fn record_upper_bound(&mut self, sample: Duration) {
        self.record_sample(sample);
        self.0 = self.0.min(sample);
    }

    /// Returns the estimate.
    pub fn get_mean(self) -> Duration {
        self.0
    }

    /// Returns the delay after which an answer is late.
    pub fn get_timeout(self) -> Duration {
        2 * self.0
    }
}

/// Returns `delays.start` doubled `failure_count` times, or at most `delays.end`.
pub fn compute_backoff(failure_count: u32, delays: Range<Duration>) -> Duration {
    delays.start.saturating_mul(2u32.saturating_pow(failure_count)).min(delays.end)
}
