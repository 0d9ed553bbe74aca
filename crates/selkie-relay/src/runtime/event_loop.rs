//! A thread on which one task takes turns with the connections' tasks.
//!
//! A thread that waits on its sockets is woken for nearly every frame. That costs it a context switch, preempts the
//! verifier with its warm caches, and costs the sender an interrupt. So a loop works in rounds: the connections read,
//! their frames are handled or handed over, the connections write, and the thread pauses without watching its sockets.

use std::future::poll_fn;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::thread::{self, Thread};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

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

/// Starts the rounds of one loop, from any thread. The loop pauses with [`thread::park_timeout`].
#[derive(Default)]
pub(super) struct LoopHandle {
    request: Notify,
    thread: OnceLock<Thread>,
    has_new_inputs: AtomicBool,
    has_unread_frames: AtomicBool,
}

impl LoopHandle {
    /// Waits for a request, while the thread watches its sockets. Only the loop calls this. Cancel-safe.
    pub async fn wait_for_request(&self) {
        self.thread.get_or_init(thread::current);
        self.request.notified().await;
    }

    /// Has a round start once the current pause has ended.
    pub fn request_round(&self) {
        self.request.notify_one();
    }

    /// Has a round start now.
    pub fn start_round(&self) {
        self.request_round();
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Notes that one of the loop's connections has queued an input for the driver.
    pub fn record_input(&self) {
        if !self.has_new_inputs.swap(true, Ordering::Relaxed) {
            self.request_round();
        }
    }

    /// Whether [`Self::record_input`] has been called since the last call.
    pub fn take_new_inputs(&self) -> bool {
        self.has_new_inputs.swap(false, Ordering::Relaxed)
    }

    /// Notes that one of the loop's connections has stopped reading early, so that the loop does not pause.
    pub fn record_unread_frames(&self) {
        self.has_unread_frames.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::record_unread_frames`] has been called since the last call.
    pub fn take_unread_frames(&self) -> bool {
        self.has_unread_frames.swap(false, Ordering::Relaxed)
    }
}
