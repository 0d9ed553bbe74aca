//! The periods in which the relay's event loop has not run. A peer's silence during one says nothing about the peer.

use std::time::Duration;

/// A relay flushes each second, so any longer interval between two events ends with a pause.
const MAX_EVENT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Pauses {
    total_duration: Duration,
    /// The uptime at which the last pause has ended.
    last_end_time: Option<Duration>,
}

impl Pauses {
    /// Notes that no event lies between `previous_uptime` and `uptime`. Timers can be `timer_resolution` late.
    pub fn record_interval(&mut self, previous_uptime: Duration, uptime: Duration, timer_resolution: Duration) {
        let duration = uptime.saturating_sub(previous_uptime + MAX_EVENT_INTERVAL + timer_resolution);
        if !duration.is_zero() {
            self.total_duration += duration;
            self.last_end_time = Some(uptime);
        }
    }

    /// Returns `uptime` without the pauses.
    pub fn get_run_time(&self, uptime: Duration) -> Duration {
        uptime.saturating_sub(self.total_duration)
    }

    /// Whether a pause has ended within `period` before `uptime`.
    pub fn has_recent_pause(&self, uptime: Duration, period: Duration) -> bool {
        self.last_end_time.is_some_and(|time| uptime < time + period)
    }
}
