//! Trades a busy relay's latency for CPU time.
//!
//! Whatever its size, a batch of proofs or writes costs an fsync, a signature that other relays verify and a system call
//! on each link, and proofs a final exponentiation too. A relay that starts batches as soon as it can spends all its
//! spare time on these, so under load it keeps an interval between them. The load is the rate of certified writes, which
//! only members' quotas can raise. `journal/cost.md` has the measurements.

use std::time::Duration;

use crate::TICK_INTERVAL;

/// Up to this many writes per second nothing waits. A relay at the network's peak has 350.
const MAX_UNPACED_RATE: f64 = 700.0;
/// The interval grows by a millisecond for this many more writes per second.
const RATE_PER_MILLISECOND: f64 = 100.0;
/// A message waits for three batches, half an interval each on average.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// The weight of one tick in the average rate.
const SMOOTHING_FACTOR: f64 = 0.05;

#[derive(Default)]
pub(crate) struct Pacer {
    write_count: u64,
    write_rate: f64,
}

impl Pacer {
    /// `write_count` is the total since the relay started.
    pub fn handle_tick(&mut self, write_count: u64) {
        let new_count = write_count - std::mem::replace(&mut self.write_count, write_count);
        self.write_rate += (new_count as f64 / TICK_INTERVAL.as_secs_f64() - self.write_rate) * SMOOTHING_FACTOR;
    }

    /// The least time between the starts of two batches of one kind.
    pub fn get_batch_interval(&self) -> Duration {
        let interval_ms = (self.write_rate - MAX_UNPACED_RATE) / RATE_PER_MILLISECOND;
        Duration::from_millis(interval_ms as u64).min(MAX_BATCH_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_write_rate() {
        let (mut pacer, mut write_count) = (Pacer::default(), 0);
        for (rate, expected_ms) in [(360, 0), (1_760, 10), (20_000, 25), (360, 0)] {
            for _ in 0..200 {
                write_count += rate * TICK_INTERVAL.as_millis() as u64 / 1_000;
                pacer.handle_tick(write_count);
            }
            assert_eq!(pacer.get_batch_interval().as_millis(), expected_ms, "{rate} writes per second");
        }
    }
}
