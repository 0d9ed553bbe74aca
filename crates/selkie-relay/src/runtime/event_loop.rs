//! An event loop that moderates its wake-ups, as a network card does its interrupts.
//!
//! A thread that waits on its sockets is woken for nearly every frame. That costs it a context switch, preempts the
//! verifier with its warm caches, and costs the sender an interrupt. The loop therefore sleeps, without
//! watching the sockets, for the rest of a short interval whenever it runs out of work. A worker's result
//! ends that sleep, by unparking the thread.

use std::cell::Cell;
use std::time::{Duration, Instant};
use std::{io, thread};

use selkie_protocol::Timestamp;
use tokio::runtime::{Builder, Runtime};

/// The time between two wake-ups for sockets. It divides every slot of [`crate::pacer`], so batches need no others.
pub(crate) const WAKE_INTERVAL: Duration = Duration::from_millis(10);
/// The core and Tokio each round a timeout up to a millisecond.
const TIMER_ROUNDING: Duration = Duration::from_millis(2);

thread_local! {
    /// Wake-ups are a whole number of intervals after this.
    static ORIGIN: Cell<Instant> = Cell::new(Instant::now());
    static SLEEP_END_TIME: Cell<Instant> = Cell::new(Instant::now());
}

fn compute_next_wake_time() -> Instant {
    let interval_count = ORIGIN.get().elapsed().div_duration_f64(WAKE_INTERVAL).ceil();
    ORIGIN.get() + WAKE_INTERVAL.mul_f64(interval_count)
}

/// Builds the current-thread Tokio runtime on which [`run`](super::run) costs the least. While the relay is loaded,
/// the runtime's other tasks can be woken a few milliseconds late.
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(|| thread::park_timeout(SLEEP_END_TIME.get().saturating_duration_since(Instant::now())))
        .on_thread_unpark(|| SLEEP_END_TIME.set(compute_next_wake_time()))
        .build()
}

/// Aligns this thread's wake-ups with the slots of the network time, which was `network_time` at `instant`.
pub(super) fn align_wake_ups(instant: Instant, network_time: Timestamp) {
    ORIGIN.set(instant + TIMER_ROUNDING - Duration::from_millis(network_time.0 % WAKE_INTERVAL.as_millis() as u64));
}
