//! Notifications for an app that displays the client's state.

use tokio::sync::{Mutex, watch};

use crate::{Client, Result};

/// The result of `watch_changes`. It does not keep the client running.
#[derive(uniffi::Object)]
pub struct ChangeWatcher(Mutex<watch::Receiver<()>>);

#[uniffi::export]
impl Client {
    /// Starts to watch the messages, the send states, the transfers and the status. Call it before you first read them.
    pub fn watch_changes(&self) -> ChangeWatcher {
        ChangeWatcher(self.0.watch_changes().into())
    }
}

#[uniffi::export]
impl ChangeWatcher {
    /// Waits until something may have changed since the previous call. Read the state again after a cancelled call too. It
    /// fails once the client is closed and its other calls have ended.
    pub async fn wait_for_change(&self) -> Result<()> {
        Ok(self.0.lock().await.changed().await.map_err(|_| selkie_client::Error::DriverStopped)?)
    }
}
