//! The Rust part of `create`, `open` and `open_offline`.
//!
//! uniffi frees a cancelled call without dropping the object that it has returned, which would leave a client running.
//! So the asynchronous call returns nothing, and an object that the wrapper owns holds the client until then.

use std::sync::OnceLock;

use tokio::task::spawn_blocking;

use crate::{Client, Result};

/// The options of `create`, `open` and `open_offline`.
#[derive(uniffi::Record)]
pub struct HomeOptions {
    /// 32 random bytes that encrypt the home and its backups. The first opening with them converts a plain home, and every
    /// later one needs them.
    #[uniffi(default = None)]
    pub key: Option<Vec<u8>>,
    /// Goes to `set_proxy` before the first connection. Without it, the home's stored proxy stays.
    #[uniffi(default = None)]
    pub proxy: Option<String>,
    /// If false, a text is erased as soon as it is read or accepted.
    #[uniffi(default = true)]
    pub keeps_history: bool,
}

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

    /// Opens the directory `home`, and first installs any `network_file` in it.
    pub async fn open_home(
        &self,
        home: String,
        network_file: Option<String>,
        is_suspended: bool,
        may_prove: bool,
        options: HomeOptions,
    ) -> Result<()> {
        let options = selkie_client::HomeOptions {
            network_file: network_file.map(Into::into),
            key: options.key.as_deref().map(TryInto::try_into).transpose()?,
            proxy: options.proxy.map(|url| url.parse()).transpose()?,
            is_suspended,
            may_prove,
            keeps_history: options.keeps_history,
        };
        let task = spawn_blocking(move || selkie_client::Client::open_home(home.as_ref(), &options));
        _ = self.0.set(task.await.expect("the client does not panic")?);
        Ok(())
    }

    /// Returns the client once the home is open.
    pub fn get_client(&self) -> Client {
        Client(self.0.get().expect("open_home has succeeded").clone())
    }
}
