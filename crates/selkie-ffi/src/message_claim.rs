//! The Rust part of `receive` with a handler.
//!
//! A cancelled scope or task group drops the result of its block, and no library can observe that. So `receive` passes the
//! message to a handler, and it stays unread until the handler has returned.

use std::sync::Arc;

use selkie_client::ClaimedMessage;
use tokio::sync::Mutex;

use crate::{Client, Message, Result};

/// One call of `receive`. Applications do not use it.
#[derive(uniffi::Object)]
pub struct MessageClaim {
    client: Client,
    /// Locked while the call waits.
    claim: Arc<Mutex<Option<ClaimedMessage>>>,
}

#[uniffi::export]
impl Client {
    /// Starts a call of `receive`. Applications do not use it.
    pub fn start_claim(&self) -> MessageClaim {
        MessageClaim { client: Self(self.0.clone()), claim: Arc::default() }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl MessageClaim {
    /// Waits for the oldest unread message that no other call has claimed.
    pub async fn claim_message(&self, channel: Option<String>) -> Result<Message> {
        let mut claim = self.claim.clone().lock_owned().await;
        (self.client)
            .run_in_background(async move |client| {
                Ok(claim.insert(client.claim_message(channel.as_deref()).await?).message().clone())
            })
            .await
    }

    /// Releases the message, if `claim_message` got one, and first marks it as read if `is_handled`. A cancelled call
    /// can be repeated.
    pub async fn release_message(&self, is_handled: bool) -> Result<()> {
        let claim = self.claim.clone();
        (self.client)
            .run_in_background(async move |client| match claim.lock().await.take() {
                Some(claim) if is_handled => client.mark_read(claim.message()),
                _ => Ok(()),
            })
            .await
    }
}
