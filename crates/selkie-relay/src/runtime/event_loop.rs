//! An event loop that moderates its wake-ups, as a network card does its interrupts.
//!
//! A thread that waits on its sockets is woken for nearly every frame. That costs it a context switch, preempts the
//! verifier with its warm caches, and costs the sender an interrupt. The loop therefore sleeps, without
//! watching the sockets, for the rest of a short interval whenever it runs out of work. A worker's result
//! ends that sleep, by unparking the thread.

use std::cell::Cell;
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::runtime::{Builder, Runtime};

/// The least time between two wake-ups for sockets. A delivery waits for about eight of them.
pub(crate) const WAKE_INTERVAL: Duration = Duration::from_millis(4);
/// Tokio rounds each timer up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

thread_local! {
    static SLEEP_END_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Builds the current-thread Tokio runtime on which [`run`](super::run) costs the least. While the relay is loaded,
/// the runtime's other tasks can be woken a few milliseconds late.
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(|| thread::park_timeout(SLEEP_END_TIME.get().saturating_duration_since(Instant::now())))
        .on_thread_unpark(|| SLEEP_END_TIME.set(Instant::now() + WAKE_INTERVAL))
        .build()
}

/// Ends this thread's next sleep in time for a timeout of the core.
pub(super) fn set_timeout_delay(delay: Option<Duration>) {
    if let Some(delay) = delay {
        SLEEP_END_TIME.set(SLEEP_END_TIME.get().min(Instant::now() + delay + TIMER_RESOLUTION));
    }
}
