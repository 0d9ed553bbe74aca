//! The relay's deadlines, from which [`crate::Relay::poll_timeout`] follows.
//!
//! Each role has one timer, which holds the earliest of its deadlines. Timers expire only at multiples of
//! [`TIMER_RESOLUTION`] in network time, so they share their wake-ups with each other and with [`super::pacer`].

use std::time::Duration;

use selkie_protocol::Timestamp;

/// The least time between two wake-ups of a relay for timers or frames. It divides every slot of the pacer.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(10);

/// What an expired timer runs: the `handle_timeout` of that component, or only the flush.
#[derive(Clone, Copy)]
pub(crate) enum Timer {
    Clock,
    Peers,
    DeferredFrames,
    Chain,
    Proxy,
    Coordinator,
    Validator,
    Store,
    Fanout,
    SecondHop,
    Flush,
}

pub(crate) struct Timers {
    /// By [`Timer`], as uptimes.
    deadlines: [Duration; Timer::Flush as usize + 1],
    /// The timer whose handler runs.
    pub active: Timer,
    /// For every timer but [`Timer::Flush`]. Only the harness changes it, to skip idle time.
    pub resolution: Duration,
}

/// The uptimes at which the slot of network time that contains `uptime` starts and ends. `now` is the network time.
pub(crate) fn find_slot(uptime: Duration, now: Timestamp, slot: Duration) -> (Duration, Duration) {
    let slot_ms = slot.as_millis() as u64;
    let end_time = Duration::from_millis(uptime.as_millis() as u64 + slot_ms - now.0 % slot_ms);
    (end_time.saturating_sub(slot), end_time)
}

impl Timers {
    /// Creates timers that have all expired.
    pub fn new() -> Self {
        Self { deadlines: Default::default(), active: Timer::Flush, resolution: TIMER_RESOLUTION }
    }

    /// Has `timer` expire at `deadline`, unless it has an earlier one.
    pub fn set_deadline(&mut self, timer: Timer, deadline: Duration) {
        self.deadlines[timer as usize] = deadline.min(self.deadlines[timer as usize]);
    }

    pub fn get_deadline(&self, timer: Timer) -> Duration {
        self.deadlines[timer as usize]
    }

    pub fn expire_all(&mut self) {
        self.deadlines.fill(Duration::ZERO);
    }

    /// Clears `timer`, whose handler then sets it again for each deadline that remains.
    pub fn activate(&mut self, timer: Timer) {
        (self.active, self.deadlines[timer as usize]) = (timer, Duration::MAX);
    }

    pub fn has_expired(&self, timer: Timer, uptime: Duration, now: Timestamp) -> bool {
        let deadline = self.deadlines[timer as usize];
        deadline <= uptime && deadline <= find_slot(uptime, now, self.resolution).0
    }

    /// The first uptime after `uptime` at which a timer has expired.
    pub fn find_next_expiry(&self, uptime: Duration, now: Timestamp) -> Duration {
        let round_up = |deadline: Duration, resolution: Duration| {
            let (_, end_time) = find_slot(uptime, now, resolution);
            let slot_count = deadline.saturating_sub(end_time).as_nanos().div_ceil(resolution.as_nanos());
            end_time + resolution * slot_count.try_into().unwrap_or(u32::MAX)
        };
        let [deadlines @ .., flush_deadline] = self.deadlines;
        let deadline = deadlines.into_iter().fold(Duration::MAX, Duration::min);
        round_up(deadline, self.resolution).min(round_up(flush_deadline, TIMER_RESOLUTION))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earliest_deadline_expires_at_the_next_boundary_of_network_time() {
        let mut timers = Timers { deadlines: [Duration::MAX; _], ..Timers::new() };
        let read_clocks = |time_ms| (Duration::from_millis(time_ms), Timestamp(1003 + time_ms));
        for deadline_ms in [90, 21, 50] {
            timers.set_deadline(Timer::Store, Duration::from_millis(deadline_ms));
        }
        for (time_ms, is_expired, next_expiry_ms) in [(0, false, 27), (26, false, 27), (27, true, 37)] {
            let (uptime, now) = read_clocks(time_ms);
            assert_eq!(timers.has_expired(Timer::Store, uptime, now), is_expired);
            assert_eq!(timers.find_next_expiry(uptime, now), Duration::from_millis(next_expiry_ms));
            assert!(!timers.has_expired(Timer::Fanout, uptime, now));
        }
    }
}
