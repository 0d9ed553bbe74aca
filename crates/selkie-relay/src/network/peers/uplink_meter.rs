//! Whether this relay's uplink has recently carried large frames at a rate at which none takes long.
//!
//! Lost packets and busy peers hold up frames on such a link too. Only a longer delay then shows a full link.

use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(2);
/// In one [`PERIOD`], which is 4 Mbit/s. The largest message then takes 130 ms.
const MIN_FAST_BYTES: usize = 1_000_000;
const FAST_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct UplinkMeter {
    period_end_time: Duration,
    byte_count: usize,
    fast_end_time: Duration,
}

impl UplinkMeter {
    pub fn record_bytes(&mut self, uptime: Duration, byte_count: usize) {
        if uptime >= self.period_end_time {
            (self.period_end_time, self.byte_count) = (uptime + PERIOD, 0);
        }
        self.byte_count += byte_count;
        if self.byte_count >= MIN_FAST_BYTES {
            self.fast_end_time = uptime + FAST_MEMORY;
        }
    }

    pub fn is_fast(&self, uptime: Duration) -> bool {
        uptime < self.fast_end_time
    }
}
