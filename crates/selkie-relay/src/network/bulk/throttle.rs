//! Lowers a relay's rate for all shards while its own link has a standing queue.
//!
//! The budgets follow the declared bandwidth, and the smallest windows of a few dozen peers can still fill a link that has less.

use std::time::Duration;

/// The rate halves after each period of this length with congestion throughout. With 150 ms, bursts throttled truthful relays.
const DECREASE_INTERVAL: Duration = Duration::from_millis(500);
/// It doubles in this time without congestion.
const DOUBLING_TIME: Duration = Duration::from_secs(3);
const MAX_DIVISOR: f64 = 64.0;

#[derive(Default)]
pub(super) struct Throttle {
    /// The binary logarithm of the divisor at `decrease_time`.
    exponent: f64,
    decrease_time: Duration,
    /// The start of the current period of congestion.
    congestion_time: Option<Duration>,
}

impl Throttle {
    /// Returns the number by which the rates are divided.
    pub fn get_divisor(&self, uptime: Duration) -> f64 {
        (self.exponent - uptime.saturating_sub(self.decrease_time).div_duration_f64(DOUBLING_TIME)).max(0.0).exp2()
    }

    /// Notes the state after an acknowledgement.
    pub fn record_sample(&mut self, uptime: Duration, is_congested: bool) {
        self.congestion_time = is_congested.then(|| self.congestion_time.unwrap_or(uptime));
        if self.congestion_time.is_some_and(|time| uptime >= time + DECREASE_INTERVAL) {
            self.exponent = (2.0 * self.get_divisor(uptime)).min(MAX_DIVISOR).log2();
            (self.decrease_time, self.congestion_time) = (uptime, Some(uptime));
        }
    }
}
