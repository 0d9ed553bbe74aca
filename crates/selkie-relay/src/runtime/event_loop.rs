//! The thread on which the driver takes turns with the connections' tasks.
//!
//! A thread that waits on its sockets is woken for nearly every frame. That costs it a context switch, preempts the
//! verifier with its warm caches, and costs the sender an interrupt. So the driver works in rounds: the connections
//! read, the core handles the burst, the connections write, and the thread sleeps for as long as the core says.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use tokio::runtime::{Builder, Runtime};

/// Tasks that run before Tokio polls the sockets by itself. It exceeds those of a usual round, which polls them once.
const EVENT_INTERVAL: u32 = 1024;

/// Builds a current-thread Tokio runtime, which is enough for [`run`](super::run).
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().event_interval(EVENT_INTERVAL).thread_name("EventLoop").build()
}

/// Lets the tasks that are ready run once. Unlike [`tokio::task::yield_now`], it does not poll the sockets.
pub(super) async fn run_ready_tasks() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
