//! Holds the repair of old epochs to the CPU time and the bandwidth that the relay's other work leaves free.
//!
//! A low thread priority is not enough: a container's CPU quota stops all threads, and the send limiter delays all sockets.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The part of the configured cores up to which a repair may fill them.
const MAX_CPU_SHARE: f64 = 0.8;
/// Idle time counts for this many seconds. A CPU quota has periods of 0.1 s.
const CPU_BURST_S: f64 = 0.05;
/// A task waits at most this long, so that a relay which is always busy still repairs.
const MAX_WAIT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The CPU seconds that the whole process may still use.
pub(super) struct CpuBudget {
    share_cores: f64,
    balance_s: f64,
    /// The time and the process's CPU time of the last update.
    last_sample: (Instant, Duration),
}

/// Returns the time and the process's CPU time.
pub(super) fn sample_cpu_time() -> (Instant, Duration) {
    (Instant::now(), clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default())
}

impl CpuBudget {
    pub fn new(cores: f64, sample: (Instant, Duration)) -> Self {
        Self { share_cores: MAX_CPU_SHARE * cores, balance_s: 0.0, last_sample: sample }
    }

    /// Whether the process has recently used less than its share, as of `sample`.
    pub fn has_spare_time(&mut self, sample @ (now, cpu_time): (Instant, Duration)) -> bool {
        let (last_time, last_cpu_time) = std::mem::replace(&mut self.last_sample, sample);
        let gain_s = self.share_cores * (now - last_time).as_secs_f64() - (cpu_time - last_cpu_time).as_secs_f64();
        let [min_s, max_s] = [-MAX_WAIT.as_secs_f64(), CPU_BURST_S].map(|seconds| seconds * self.share_cores);
        self.balance_s = (self.balance_s + gain_s).clamp(min_s, max_s);
        self.balance_s > 0.0
    }
}

/// Blocks until `may_run` holds, or for [`MAX_WAIT`].
pub(super) fn wait_for_turn(may_run: impl Fn() -> bool) {
    let deadline = Instant::now() + MAX_WAIT;
    while !may_run() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_gets_what_other_work_leaves_of_the_share() {
        let count_repair_ms = |other_ms_per_10_ms: u64| {
            let (start_time, mut cpu_time) = (Instant::now(), Duration::ZERO);
            let mut budget = CpuBudget::new(0.5, (start_time, cpu_time));
            let run_step = |step: u64| {
                let repair_ms =
                    5 * u64::from(budget.has_spare_time((start_time + Duration::from_millis(10 * step), cpu_time)));
                cpu_time += Duration::from_millis(other_ms_per_10_ms + repair_ms);
                repair_ms
            };
            (0..1000).map(run_step).sum::<u64>().div_ceil(100)
        };
        assert_eq!([0, 3, 5].map(count_repair_ms), [40, 10, 0]);
    }
}
