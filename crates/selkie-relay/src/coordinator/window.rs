//! Congestion control: how many messages a coordinator has under way.
//!
//! A message that a coordinator has started costs several relays a verification and a write. If those queue for long,
//! hedges and retries multiply them, and the network spends everything on attempts that time out. Groups spread load
//! evenly, so a relay takes its own backlog as the state of the network, and refuses new messages unopened instead.

use std::time::Duration;

use crate::TICK_INTERVAL;

const MIN_ATTEMPTS: f64 = 4.0;
const MAX_ATTEMPTS: f64 = 2048.0;
/// The window is at most twice the attempts under way plus this, which bounds the overshoot when a load sets in.
const IDLE_ATTEMPTS: f64 = 32.0;
/// Batches grow with the backlog. One that takes longer than these shows that the relay is falling behind.
const MAX_EVENT_BATCH_DURATION: Duration = Duration::from_millis(20);
const MAX_PROOF_BATCH_DURATION: Duration = Duration::from_millis(60);
/// One slow batch shrinks the window for as long as it took, but no longer than this: it may have been a pause.
const MAX_CONGESTION_PERIOD: Duration = Duration::from_millis(400);
/// Per tick. A change shows its effect after about ten ticks.
const DECREASE_FACTOR: f64 = 0.96;
const INCREASE_FACTOR: f64 = 1.03;

pub struct Window {
    size: f64,
    /// How much longer the window shrinks.
    congestion_period: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self { size: IDLE_ATTEMPTS, congestion_period: Duration::ZERO }
    }

    pub fn has_room(&self, attempt_count: usize) -> bool {
        (attempt_count as f64) < self.size
    }

    /// Notes the time from the first event after a flush to the next flush.
    pub fn record_event_batch(&mut self, duration: Duration) {
        self.record_batch(duration, MAX_EVENT_BATCH_DURATION);
    }

    /// Notes the time from the start of a batch of proofs to its verdicts.
    pub fn record_proof_batch(&mut self, duration: Duration) {
        self.record_batch(duration, MAX_PROOF_BATCH_DURATION);
    }

    fn record_batch(&mut self, duration: Duration, max_duration: Duration) {
        if duration > max_duration {
            self.congestion_period = self.congestion_period.max(duration.min(MAX_CONGESTION_PERIOD));
        }
    }

    pub fn handle_tick(&mut self, attempt_count: usize) {
        let factor = if self.congestion_period.is_zero() { INCREASE_FACTOR } else { DECREASE_FACTOR };
        let max_size = MAX_ATTEMPTS.min(2.0 * attempt_count as f64 + IDLE_ATTEMPTS);
        self.size = (self.size * factor).clamp(MIN_ATTEMPTS, max_size);
        self.congestion_period = self.congestion_period.saturating_sub(TICK_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for `tick_count` ticks, with batches that take `cost` per attempt under way.
    fn saturate_window(window: &mut Window, cost: Duration, tick_count: usize) -> usize {
        for _ in 0..tick_count {
            window.record_proof_batch(cost.mul_f64(window.size));
            window.handle_tick(window.size as usize);
        }
        window.size as usize
    }

    #[test]
    fn window_follows_the_capacity_in_both_directions() {
        let mut window = Window::new();
        for (cost_us, expected_sizes) in [(100, 500..650), (6000, 8..11), (1000, 50..65)] {
            let size = saturate_window(&mut window, Duration::from_micros(cost_us), 200);
            assert!(expected_sizes.contains(&size), "{size} attempts at {cost_us} µs each");
        }
    }

    #[test]
    fn pause_leaves_room_for_the_load_that_was_under_way() {
        let mut window = Window::new();
        (0..100).for_each(|_| window.handle_tick(20));
        window.record_event_batch(Duration::from_secs(30));
        for _ in 0..100 {
            window.handle_tick(20);
            assert!(window.has_room(30));
        }
    }
}
