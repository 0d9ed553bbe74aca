//! The signals that stop a long-running command.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that ends at the first of them.
pub fn watch_signals() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
