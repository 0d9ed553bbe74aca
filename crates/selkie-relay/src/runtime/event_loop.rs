//! An event loop that moderates its wake-ups, as a network card does its interrupts.
//!
//! A thread that waits on its sockets is woken for nearly every frame. That costs it a context switch, preempts the
//! verifier with its warm caches, and costs the sender an interrupt. Under load the loop therefore sleeps, without
//! watching the sockets, for the rest of a short interval whenever it runs out of work. A worker whose result a
//! delivery waits for ends that sleep, by unparking the thread.

use std::cell::Cell;
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

thread_local! {
    static WAKE_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static LAST_WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Builds the current-thread Tokio runtime on which [`run`](super::run) costs the least. While the relay is loaded,
/// the runtime's other tasks can be woken a few milliseconds late.
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(|| thread::park_timeout(WAKE_INTERVAL.get().saturating_sub(LAST_WAKE_TIME.get().elapsed())))
        .on_thread_unpark(|| LAST_WAKE_TIME.set(Instant::now()))
        .build()
}

/// Sets the least time between two wake-ups of this thread's runtime, if [`build_runtime`] has built it.
pub(super) fn set_wake_interval(interval: Duration) {
    WAKE_INTERVAL.set(interval);
}
