//! Trades a loaded relay's latency for CPU time.
//!
//! Whatever its size, a batch of proofs or writes costs an fsync, a signature that other relays verify and a system call
//! on each link, and proofs a final exponentiation too. A relay that starts batches as soon as it can spends all its
//! spare time on these, so under load it keeps an interval between them. The load is the rate of certified writes, which
//! only members' quotas can raise. A slow or shared CPU is used up below the rates that would start the pacing, so
//! congestion counts as load too. `journal/runtime.md` and `journal/overload.md` have the measurements.

use std::time::Duration;

use crate::TICK_INTERVAL;

/// Up to this many writes per second nothing waits. A relay at the network's peak has 350.
const MAX_UNPACED_RATE: f64 = 100.0;
/// Above this many writes per second, CPU time matters more than latency.
const BUSY_RATE: f64 = 700.0;
/// The weight of one tick in the average rate.
const SMOOTHING_FACTOR: f64 = 0.05;
/// Lasting congestion counts as this many writes per second.
const MAX_CONGESTION_RATE: f64 = 1_100.0;
/// How long congestion takes to reach that rate, and how long the rate takes to return to zero.
const CONGESTION_RISE_TIME: Duration = Duration::from_millis(250);
const CONGESTION_FALL_TIME: Duration = Duration::from_secs(5);

/// Work that is done in batches.
#[derive(Clone, Copy)]
pub(crate) enum BatchKind {
    /// Reading the sockets and handling what has arrived. A delivery waits for about ten of these.
    Events,
    /// A delivery waits for two or three.
    Proofs,
    /// The validator's commits. A delivery waits for one.
    Records,
    /// The store's commits. Only the sender's receipts wait for them.
    Messages,
}

impl BatchKind {
    /// The write rate at which the interval starts to grow, the rate at which it stops, and its maximum.
    fn get_ramp(self) -> (f64, f64, Duration) {
        match self {
            Self::Events => (MAX_UNPACED_RATE, 1_100.0, Duration::from_millis(6)),
            Self::Proofs => (300.0, 1_100.0, Duration::from_millis(25)),
            Self::Records => (BUSY_RATE, 3_200.0, Duration::from_millis(25)),
            Self::Messages => (MAX_UNPACED_RATE, 350.0, Duration::from_millis(25)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    write_count: u64,
    write_rate: f64,
    /// From 0 to 1.
    congestion_level: f64,
}

impl Pacer {
    /// `write_count` is the total since the relay started.
    pub fn handle_tick(&mut self, write_count: u64) {
        let new_count = write_count - std::mem::replace(&mut self.write_count, write_count);
        self.write_rate += (new_count as f64 / TICK_INTERVAL.as_secs_f64() - self.write_rate) * SMOOTHING_FACTOR;
    }

    /// Notes whether the coordinator's messages have queued during a tick.
    pub fn record_congestion(&mut self, is_congested: bool) {
        let step = match is_congested {
            true => TICK_INTERVAL.div_duration_f64(CONGESTION_RISE_TIME),
            false => -TICK_INTERVAL.div_duration_f64(CONGESTION_FALL_TIME),
        };
        self.congestion_level = (self.congestion_level + step).clamp(0.0, 1.0);
    }

    /// In writes per second.
    fn get_load(&self) -> f64 {
        self.write_rate.max(self.congestion_level * MAX_CONGESTION_RATE)
    }

    /// Whether the relay prefers the routes that cost less CPU time to the faster ones.
    pub fn is_busy(&self) -> bool {
        self.get_load() > BUSY_RATE
    }

    /// The least time between the starts of two batches of `kind`.
    pub fn get_batch_interval(&self, kind: BatchKind) -> Duration {
        let (start_rate, end_rate, max_interval) = kind.get_ramp();
        max_interval.mul_f64(((self.get_load() - start_rate) / (end_rate - start_rate)).clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_paces_a_relay_with_few_writes_until_soon_after_its_end() {
        let mut pacer = Pacer::default();
        for (is_congested, duration, expected_ms) in
            [(true, 2 * CONGESTION_RISE_TIME, 25), (false, CONGESTION_FALL_TIME, 0)]
        {
            (0..duration.as_millis() / TICK_INTERVAL.as_millis()).for_each(|_| pacer.record_congestion(is_congested));
            let interval = pacer.get_batch_interval(BatchKind::Proofs);
            assert_eq!((pacer.is_busy(), interval.as_millis()), (is_congested, expected_ms));
        }
    }

    #[test]
    fn intervals_follow_the_write_rate() {
        let (mut pacer, mut write_count) = (Pacer::default(), 0);
        let kinds = [BatchKind::Events, BatchKind::Proofs, BatchKind::Records, BatchKind::Messages];
        for (rate, expected_ms, is_busy) in
            [(360, [1, 1, 0, 25], false), (20_000, [6, 25, 25, 25], true), (80, [0, 0, 0, 0], false)]
        {
            for _ in 0..400 {
                write_count += rate * TICK_INTERVAL.as_millis() as u64 / 1_000;
                pacer.handle_tick(write_count);
            }
            assert_eq!(kinds.map(|kind| pacer.get_batch_interval(kind).as_millis()), expected_ms, "{rate} writes/s");
            assert_eq!(pacer.is_busy(), is_busy, "{rate} writes/s");
        }
    }
}
