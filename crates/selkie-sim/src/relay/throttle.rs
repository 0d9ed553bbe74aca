//! Holds a relay's process to a number of cores that need not be whole.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use selkie_protocol::{Rate, TokenBucket};

/// As Linux's default period for a control group's quota.
const BURST_S: f64 = 0.1;
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct CpuThrottle {
    budget: TokenBucket,
    start_time: Instant,
    check_time: Duration,
    cpu_time: Duration,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl CpuThrottle {
    pub fn new(cores: f64) -> Self {
        let budget = TokenBucket::new(Rate { per_second: cores, burst: cores * BURST_S });
        Self { budget, start_time: Instant::now(), check_time: Duration::ZERO, cpu_time: read_cpu_time() }
    }

    /// Blocks the calling thread while all threads together have used too much. The others get their work from it.
    pub fn wait_for_budget(&mut self) {
        let now = self.start_time.elapsed();
        if now >= self.check_time {
            let previous_cpu_time = std::mem::replace(&mut self.cpu_time, read_cpu_time());
            self.budget.charge(now, (self.cpu_time - previous_cpu_time).as_secs_f64());
            self.check_time = now + CHECK_INTERVAL;
            self.budget.get_refill_delay(now).into_iter().for_each(std::thread::sleep);
        }
    }
}
