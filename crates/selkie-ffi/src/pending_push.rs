//! The Rust part of each language's `handle_push`.
//!
//! A foreign task can be cancelled after its Rust future has finished. uniffi then drops the result and tells Rust
//! nothing, so the wrappers in `bindings/` call [`PendingPush::cancel`].

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::{Client, PushResult, Result};

/// One call of `handle_push`. Applications do not use it.
#[derive(uniffi::Object)]
pub struct PendingPush {
    client: Client,
    /// Locked while the call runs.
    result: Arc<Mutex<Option<selkie_client::PushResult>>>,
}

#[uniffi::export]
impl Client {
    /// Starts a call of `handle_push`. Applications do not use it.
    pub fn start_push(&self) -> PendingPush {
        PendingPush { client: Self(self.0.clone()), result: Arc::default() }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl PendingPush {
    /// Reads the texts that `payload` announces, and marks them as shown.
    pub async fn take_result(&self, payload: Vec<u8>) -> Result<PushResult> {
        let mut result = self.result.clone().lock_owned().await;
        (self.client)
            .run_in_background(async move |client| Ok(result.insert(client.handle_push(&payload).await?).clone()))
            .await
    }

    /// Makes the next push return the messages that `take_result` has taken. It finishes even if it is cancelled itself.
    pub async fn cancel(self: Arc<Self>) -> Result<()> {
        tokio::task::spawn_blocking(move || self.mark_unshown()).await.expect("the client does not panic")
    }
}

impl PendingPush {
    fn mark_unshown(&self) -> Result<()> {
        Ok(self.result.blocking_lock().take().map_or(Ok(()), |result| self.client.0.mark_unshown(&result))?)
    }
}
