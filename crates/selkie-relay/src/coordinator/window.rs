//! Congestion control: how many messages a coordinator has under way.
//!
//! A message that a coordinator has started costs several relays a verification and a write. If those queue for long,
//! hedges and retries multiply them, and the network spends everything on attempts that time out. A vote passes every
//! queue that a message fills (links, the validator's event loop, its verifier and its disk), so the window follows
//! how much later votes arrive than they can. `journal/overload.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayId;

const MIN_ATTEMPTS: f64 = 4.0;
const MAX_ATTEMPTS: f64 = 2048.0;
/// The window is at most twice the attempts under way plus this, which bounds the overshoot when a load sets in.
const IDLE_ATTEMPTS: f64 = 32.0;
/// New messages may exceed the window by this much, so that they find room while a backlog fills it.
const RESERVE_FACTOR: f64 = 1.25;
const RESERVE_ATTEMPTS: f64 = 8.0;
/// The window settles where votes queue for this long. A longer delay gives larger batches and a higher latency.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(120);
/// The most that one vote changes the window. With five votes for each attempt, that is half of it in a round trip.
const GAIN: f64 = 0.1;
/// A validator's fastest vote is remembered for one to two of these periods, so that a slower route stops counting as
/// a queue.
const BASELINE_PERIOD: Duration = Duration::from_secs(30);

pub struct Window {
    size: f64,
    /// Each validator's shortest latency, in the current and the previous period.
    min_latencies: [BTreeMap<RelayId, Duration>; 2],
    period_end_time: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self { size: IDLE_ATTEMPTS, min_latencies: Default::default(), period_end_time: Duration::ZERO }
    }

    pub fn has_room(&self, attempt_count: usize, is_low_priority: bool) -> bool {
        (attempt_count as f64) < if is_low_priority { self.size } else { self.size * RESERVE_FACTOR + RESERVE_ATTEMPTS }
    }

    /// Notes a vote that came `latency` after its request, over a link with the given `round_trip`.
    ///
    /// Each vote has the same bounded weight, so a minority of slow or lying validators cannot close the window.
    pub fn record_vote(&mut self, voter: RelayId, latency: Duration, round_trip: Duration) {
        let [current, previous] = &mut self.min_latencies;
        let current_min = *current.entry(voter).and_modify(|min| *min = latency.min(*min)).or_insert(latency);
        let baseline = previous.get(&voter).map_or(current_min, |&previous_min| previous_min.min(current_min));
        // A vote on a slow disk waits for the running fsync before its own, whatever the load.
        let target = TARGET_QUEUE_DELAY + baseline.saturating_sub(round_trip);
        let headroom = (1.0 - (latency - baseline).div_duration_f64(target)).max(-1.0);
        self.size = (self.size + GAIN * headroom).max(MIN_ATTEMPTS);
    }

    pub fn handle_tick(&mut self, uptime: Duration, attempt_count: usize) {
        self.size = self.size.min(MAX_ATTEMPTS).min(2.0 * attempt_count as f64 + IDLE_ATTEMPTS);
        if uptime >= self.period_end_time {
            self.period_end_time = uptime + BASELINE_PERIOD;
            self.min_latencies[1] = std::mem::take(&mut self.min_latencies[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(200);

    /// Keeps the window full for `duration`. `get_delay` gives a voter's delay from the number of attempts under way.
    fn saturate_window(duration: Duration, get_delay: impl Fn(u32, u32) -> Duration) -> usize {
        let mut window = Window::new();
        for round in 0..duration.div_duration_f64(ROUND_TRIP) as u32 {
            let attempt_count = if round == 0 { 1 } else { window.size as u32 };
            for voter in (0..attempt_count).flat_map(|_| 0..5) {
                window.record_vote(RelayId(voter), ROUND_TRIP + get_delay(voter, attempt_count), ROUND_TRIP);
            }
            window.handle_tick(ROUND_TRIP * round, attempt_count as usize);
        }
        window.size as usize
    }

    #[test]
    fn window_settles_at_the_target_delay() {
        for (cost_us, expected_size) in [(200, 600), (2000, 60), (12_000, 10)] {
            let size = saturate_window(BASELINE_PERIOD, |_, count| Duration::from_micros(cost_us) * count);
            assert!(size.abs_diff(expected_size) <= 3, "{size} attempts at {cost_us} µs each");
        }
    }

    #[test]
    fn two_stalling_voters_of_five_leave_the_window_open() {
        let get_delay = |voter, count| Duration::from_secs(u64::from(voter < 2 && count > 1) * 2);
        assert_eq!(saturate_window(BASELINE_PERIOD, get_delay), MAX_ATTEMPTS as usize);
    }

    #[test]
    fn slow_disks_are_no_congestion() {
        let get_delay = |voter, count| Duration::from_millis(400 + if count > 1 { 100 * u64::from(voter) } else { 0 });
        assert_eq!(saturate_window(BASELINE_PERIOD, get_delay), MAX_ATTEMPTS as usize);
    }

    #[test]
    fn lasting_delay_that_load_does_not_cause_is_forgotten() {
        let get_delay = |_, count| Duration::from_millis(if count > 1 { 500 } else { 0 });
        assert_eq!(saturate_window(BASELINE_PERIOD / 2, get_delay), MIN_ATTEMPTS as usize);
        assert_eq!(saturate_window(BASELINE_PERIOD * 3, get_delay), MAX_ATTEMPTS as usize);
    }
}
