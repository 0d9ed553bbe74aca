//! A changed terminal mode, which is undone before the process ends or stops.

use std::io;
use std::sync::{Mutex, MutexGuard};

/// Enables the mode if its argument is true, and disables it otherwise.
type ModeSetter = Box<dyn Fn(bool) -> io::Result<()> + Send>;

static ACTIVE_MODE: Mutex<Option<ModeSetter>> = Mutex::new(None);

/// Keeps a mode enabled until it is dropped. A process has at most one. Signals need a
/// [`SignalGuard`](crate::signals::SignalGuard) too.
pub struct TerminalGuard(());

impl TerminalGuard {
    pub fn enable_mode(set_mode: impl Fn(bool) -> io::Result<()> + Send + 'static) -> io::Result<Self> {
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            if let Ok(mut mode) = ACTIVE_MODE.try_lock() {
                apply_mode(&mode.take(), false);
            }
            report_panic(info);
        }));
        let guard = Self(());
        let result = lock_mode().insert(Box::new(set_mode))(true);
        result.map(|()| guard)
    }
}

impl Drop for TerminalGuard {
    fn drop(&mut self) {
        apply_mode(&lock_mode().take(), false);
    }
}

/// Stops the process while it is in the background of its terminal. Call it before a
/// [`SignalGuard`](crate::signals::SignalGuard) defers signals, which could not end the stopped process.
pub fn wait_until_foreground() {
    // It fails if standard input is no terminal, which has no background.
    _ = nix::sys::termios::tcdrain(io::stdin());
}

/// Disables any active mode for the duration of `body`.
pub fn run_in_original_mode(body: impl FnOnce()) {
    let mode = lock_mode();
    apply_mode(&mode, false);
    body();
    apply_mode(&mode, true);
}

fn apply_mode(mode: &Option<ModeSetter>, is_enabled: bool) {
    if let Some(set_mode) = mode {
        // It fails on a closed terminal, which has no mode to restore.
        _ = set_mode(is_enabled);
    }
}

fn lock_mode() -> MutexGuard<'static, Option<ModeSetter>> {
    ACTIVE_MODE.lock().expect("a panic ends the process")
}
