//! Passes uniffi's continuations to a thread of Python's own.
//!
//! A finalizing interpreter ends each thread that asks for the GIL with `pthread_exit`, which aborts the process if that thread
//! has Rust frames. So the library's threads never call Python. See `bindings/selkie.py`.

#![expect(unsafe_code, reason = "Python finds the functions by name")]

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex};

static QUEUE: Mutex<VecDeque<Continuation>> = Mutex::new(VecDeque::new());
static QUEUE_CHANGED: Condvar = Condvar::new();
const NOT_POISONED: &str = "no panic occurs while the queue is locked";

/// The arguments of uniffi's continuation callback.
#[repr(C)]
struct Continuation {
    handle: u64,
    poll_code: i8,
}

/// The continuation callback of every asynchronous call from Python.
#[unsafe(no_mangle)]
extern "C" fn selkie_push_continuation(handle: u64, poll_code: i8) {
    QUEUE.lock().expect(NOT_POISONED).push_back(Continuation { handle, poll_code });
    QUEUE_CHANGED.notify_one();
}

/// Blocks until a continuation is queued.
#[unsafe(no_mangle)]
extern "C" fn selkie_pop_continuation() -> Continuation {
    let queue = QUEUE_CHANGED.wait_while(QUEUE.lock().expect(NOT_POISONED), |queue| queue.is_empty());
    queue.expect(NOT_POISONED).pop_front().expect("the queue is not empty")
}
