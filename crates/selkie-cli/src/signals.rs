//! Keeps a signal from stopping or ending the process in the middle of a write to its home.
//!
//! A stopped process would keep the home's locks, and an ended one could leave the database file incomplete.

use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, OnceLock};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use selkie_client::Client;

use crate::terminal::run_in_original_mode;

const DEFERRED_SIGNALS: [Signal; 4] = [Signal::SIGHUP, Signal::SIGINT, Signal::SIGTERM, Signal::SIGTSTP];

/// It is never read. A signal stays pending until its delivery, so that SIGCONT can still discard SIGTSTP.
static PENDING_SIGNALS: OnceLock<SignalFd> = OnceLock::new();

/// Suspends its client around each of the [`DEFERRED_SIGNALS`]. The signal keeps its disposition, so `nohup` and
/// [`watch_signals`](crate::shutdown::watch_signals) still work.
pub struct SignalGuard(Arc<Mutex<Option<Client>>>);

impl SignalGuard {
    /// Call it before any other thread starts, because threads inherit the signal mask.
    pub fn install() -> anyhow::Result<Self> {
        let signals = SigSet::from_iter(DEFERRED_SIGNALS);
        signals.thread_block()?;
        PENDING_SIGNALS.set(SignalFd::with_flags(&signals, SfdFlags::SFD_CLOEXEC)?).expect("a process has one guard");
        selkie_client::set_lock_wait_hook(deliver_signals);
        let guard = Self(Arc::default());
        let client = guard.0.clone();
        std::thread::Builder::new().name("Signals".into()).spawn(move || {
            loop {
                poll_signals(PollTimeout::NONE);
                match &*client.lock().expect("a panic ends the process") {
                    Some(client) => client.run_suspended(deliver_signals),
                    None => deliver_signals(),
                }
            }
        })?;
        Ok(guard)
    }

    /// Defers the signals while `open` runs, and then guards the client that it returns.
    pub fn open_client(&self, open: impl FnOnce() -> selkie_client::Result<Client>) -> selkie_client::Result<Client> {
        let mut client = self.0.lock().expect("a panic ends the process");
        assert!(client.is_none(), "a command opens its home once");
        Ok(client.insert(open()?).clone())
    }
}

impl Drop for SignalGuard {
    fn drop(&mut self) {
        // A task that is blocked on standard output can still have a clone, so the drop alone may not close the files.
        if let Some(client) = self.0.lock().expect("a panic ends the process").take() {
            client.suspend();
        }
    }
}

/// Lets the pending signals take effect on this thread. After a stop, it returns once the process has continued.
fn deliver_signals() {
    if poll_signals(PollTimeout::ZERO) {
        let signals = SigSet::from_iter(DEFERRED_SIGNALS);
        // After `bg`, enabling the terminal's mode stops the process again. The signals must still take effect then.
        run_in_original_mode(|| signals.thread_unblock().expect("the signals are valid"));
        signals.thread_block().expect("the signals are valid");
    }
}

/// Returns whether a signal is pending within `timeout`.
fn poll_signals(timeout: PollTimeout) -> bool {
    let descriptor = PENDING_SIGNALS.get().expect("the guard is installed").as_fd();
    loop {
        match poll(&mut [PollFd::new(descriptor, PollFlags::POLLIN)], timeout) {
            Err(Errno::EINTR) => {}
            result => return result.expect("the descriptor is valid") > 0,
        }
    }
}
