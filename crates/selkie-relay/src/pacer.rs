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
/// By how many writes per second the load that stands for congestion rises and falls in a second.
const CONGESTION_RISE: f64 = 4_400.0;
const CONGESTION_FALL: f64 = 440.0;

/// What a coordinator's windows say about the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Congestion {
    None,
    /// Only retries wait. Short intervals drain them faster, and new messages keep the fast routes.
    Backlog,
    /// New messages or their votes wait.
    Full,
}

impl Congestion {
    /// The writes per second that it counts as.
    fn get_load(self) -> f64 {
        match self {
            Self::None => 0.0,
            Self::Backlog => 600.0,
            Self::Full => 2_200.0,
        }
    }
}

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
    congestion_load: f64,
}

impl Pacer {
    /// `write_count` is the total since the relay started.
    pub fn handle_tick(&mut self, write_count: u64) {
        let new_count = write_count - std::mem::replace(&mut self.write_count, write_count);
        self.write_rate += (new_count as f64 / TICK_INTERVAL.as_secs_f64() - self.write_rate) * SMOOTHING_FACTOR;
    }

    /// Notes the state during one tick.
    pub fn record_congestion(&mut self, congestion: Congestion) {
        let [fall, rise] = [CONGESTION_FALL, CONGESTION_RISE].map(|slope| slope * TICK_INTERVAL.as_secs_f64());
        self.congestion_load = congestion.get_load().clamp(self.congestion_load - fall, self.congestion_load + rise);
    }

    /// In writes per second.
    fn get_load(&self) -> f64 {
        self.write_rate.max(self.congestion_load)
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
        for (congestion, duration_ms, expected_ms) in
            [(Congestion::Full, 250, 25), (Congestion::Backlog, 4_000, 9), (Congestion::None, 1_500, 0)]
        {
            (0..duration_ms / TICK_INTERVAL.as_millis()).for_each(|_| pacer.record_congestion(congestion));
            let interval = pacer.get_batch_interval(BatchKind::Proofs);
            assert_eq!(interval.as_millis(), expected_ms, "{congestion:?}");
        }
    }

    #[test]
    fn intervals_follow_the_write_rate() {
        let (mut pacer, mut write_count) = (Pacer::default(), 0);
        let kinds = [BatchKind::Events, BatchKind::Proofs, BatchKind::Records, BatchKind::Messages];
        for (rate, expected_ms) in [(360, [1, 1, 0, 25]), (20_000, [6, 25, 25, 25]), (80, [0, 0, 0, 0])] {
            for _ in 0..400 {
                write_count += rate * TICK_INTERVAL.as_millis() as u64 / 1_000;
                pacer.handle_tick(write_count);
            }
            assert_eq!(kinds.map(|kind| pacer.get_batch_interval(kind).as_millis()), expected_ms, "{rate} writes/s");
        }
    }
}
