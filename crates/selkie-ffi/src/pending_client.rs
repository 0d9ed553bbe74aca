//! The Rust part of `create`.
//!
//! uniffi frees a cancelled call without dropping the object that it has returned, which would leave a client running.
//! So the asynchronous call returns nothing, and an object that the wrapper owns holds the client until then.

use std::path::Path;
use std::sync::OnceLock;

use tokio::task::spawn_blocking;

use crate::{Client, Result};

/// One call of `create`. Applications do not use it.
#[derive(Default, uniffi::Object)]
pub struct PendingClient(OnceLock<selkie_client::Client>);

#[uniffi::export(async_runtime = "tokio")]
impl PendingClient {
    /// Starts a call of `create`.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Opens the directory `home`, and first installs `network_file` in it.
    pub async fn open_home(&self, home: String, network_file: String) -> Result<()> {
        let task = spawn_blocking(move || selkie_client::Client::create(Path::new(&home), Path::new(&network_file)));
        _ = self.0.set(task.await.expect("the client does not panic")?);
        Ok(())
    }

    /// Opens the existing directory `home` without going online.
    pub async fn open_suspended_home(&self, home: String, may_prove: bool) -> Result<()> {
        let task = spawn_blocking(move || selkie_client::Client::open_suspended(Path::new(&home), may_prove));
        _ = self.0.set(task.await.expect("the client does not panic")?);
        Ok(())
    }

    /// Returns the client once the home is open.
    pub fn get_client(&self) -> Client {
        Client(self.0.get().expect("open_home has succeeded").clone())
    }
}
