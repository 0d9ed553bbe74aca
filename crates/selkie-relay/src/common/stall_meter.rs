//! How long a frame waits because this relay's machine stalls. `journal/noisy-machines.md` has the measurements.
//!
//! An event loop that wakes after its timeout has been stalled. Its own work does not count, so a load is no stall. Frames
//! arrive at random times, so a stall's weight is the square of its duration.

use std::time::Duration;

/// The time constant of the average.
const AVERAGING_PERIOD: Duration = Duration::from_secs(10);
/// A longer stall counts as this. Failure detection handles it, and a single one says little about the next seconds.
const MAX_STALL_DURATION: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct StallMeter {
    /// The uptime by which the loop should wake. `None` during a round.
    timeout: Option<Duration>,
    wake_time: Duration,
    mean_wait_s: f64,
}

impl StallMeter {
    pub fn record_sleep(&mut self, timeout: Duration) {
        self.timeout = Some(timeout);
    }

    /// Returns the new mean wait, if the loop has slept until `uptime`.
    pub fn record_wake_up(&mut self, uptime: Duration) -> Option<Duration> {
        let stall = uptime.saturating_sub(self.timeout.take()?).min(MAX_STALL_DURATION);
        let elapsed = uptime.saturating_sub(std::mem::replace(&mut self.wake_time, uptime));
        self.mean_wait_s *= (1.0 - elapsed.div_duration_f64(AVERAGING_PERIOD)).max(0.0);
        self.mean_wait_s += stall.as_secs_f64() * stall.div_duration_f64(AVERAGING_PERIOD) / 2.0;
        Some(Duration::from_secs_f64(self.mean_wait_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean wait in ms after a minute in which every `period_ms` the loop wakes `stall_ms` late.
    fn measure_wait(stall_ms: u64, period_ms: u64) -> u128 {
        let mut meter = StallMeter::default();
        let waits = (1..=60_000 / period_ms).map(|index| {
            meter.record_sleep(Duration::from_millis(index * period_ms - stall_ms));
            meter.record_wake_up(Duration::from_millis(index * period_ms))
        });
        waits.fold(None, |_, wait| wait).unwrap().as_millis()
    }

    #[test]
    fn mean_wait_is_the_stolen_share_times_half_of_a_stall() {
        assert_eq!([measure_wait(1, 2), measure_wait(50, 200), measure_wait(250, 1000)], [0, 6, 31]);
    }

    #[test]
    fn long_round_is_no_stall() {
        let mut meter = StallMeter::default();
        meter.record_sleep(Duration::ZERO);
        let waits = [0, 1].map(|uptime_s| meter.record_wake_up(Duration::from_secs(uptime_s)));
        assert_eq!(waits, [Some(Duration::ZERO), None]);
    }
}
