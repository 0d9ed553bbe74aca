//! The client's delay estimator and its backoff.

use std::ops::Range;
use std::time::Duration;

/// The longest that transfers on the phone's link postpone a timeout, so that a proxy cannot stall the phone for good.
pub const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(60);
/// A download has stalled once no byte has arrived for this long.
pub const MAX_PACKET_INTERVAL: Duration = Duration::from_secs(1);

/// A moving average of the time until an answer.
#[derive(Clone, Copy, Default)]
pub struct DelayEstimator(Duration);

impl DelayEstimator {
    pub fn new(mean: Duration) -> Self {
        Self(mean)
    }

    pub fn record_sample(&mut self, sample: Duration) {
        self.0 = (2 * self.0 + sample) / 3;
    }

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
