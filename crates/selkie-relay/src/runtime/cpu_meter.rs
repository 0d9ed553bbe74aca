//! Measures the CPU time that unauthenticated connections cause.

use std::future::poll_fn;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Runs `work`, and passes the CPU seconds that it took, system calls included, to `charge`.
pub(super) fn meter_work<T>(work: impl FnOnce() -> T, charge: impl FnOnce(f64)) -> T {
    let start_time = get_thread_cpu_time();
    let result = work();
    charge(get_thread_cpu_time().saturating_sub(start_time).as_secs_f64());
    result
}

/// Calls `charge` after each poll of `future`. The box keeps the future's state out of its caller's, which lives longer.
pub(super) fn meter_future<F: Future>(future: F, mut charge: impl FnMut(f64)) -> impl Future<Output = F::Output> {
    let mut future = Box::pin(future);
    poll_fn(move |context| meter_work(|| future.as_mut().poll(context), &mut charge))
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
