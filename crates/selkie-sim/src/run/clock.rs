//! The time axis of a run.

use std::time::{Duration, SystemTime};

use selkie_protocol::Timestamp;
use tokio::time::Instant;

use crate::history::TimeMs;

/// Counts milliseconds from the start of the measured time, on the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    /// The wall time at which the measured time starts.
    pub start_time: Timestamp,
    /// A moment on both axes.
    origin: (Instant, TimeMs),
}

impl RunClock {
    pub(super) fn new(start_time: Timestamp) -> Self {
        Self {
            start_time,
            origin: (Instant::now(), Timestamp::from(SystemTime::now()).0 as TimeMs - start_time.0 as TimeMs),
        }
    }

    /// Returns the current time.
    pub fn get_time_ms(&self) -> TimeMs {
        self.origin.1 + self.origin.0.elapsed().as_millis() as TimeMs
    }

    /// Converts a wall time.
    pub fn convert_timestamp(&self, time: Timestamp) -> TimeMs {
        time.0 as TimeMs - self.start_time.0 as TimeMs
    }

    /// Returns the wall time at `time_ms`.
    pub fn get_timestamp(&self, time_ms: TimeMs) -> Timestamp {
        Timestamp(self.start_time.0.saturating_add_signed(time_ms))
    }

    /// Waits until `time_ms`.
    pub async fn sleep_until(&self, time_ms: TimeMs) {
        let offset = Duration::from_millis((time_ms - self.origin.1).max(0) as u64);
        tokio::time::sleep_until(self.origin.0 + offset).await;
    }
}
