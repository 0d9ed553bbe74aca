//! The Rust part of Python's `receive` without a handler.
//!
//! A foreign task can be cancelled after its Rust future has finished. uniffi then drops the result and tells Rust
//! nothing, so `bindings/selkie.py` adds a `receive` that calls [`PendingReceive::cancel`].

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::{Client, Message, Result};

/// One call of `receive`. Applications do not use it.
#[derive(uniffi::Object)]
pub struct PendingReceive {
    client: Client,
    /// Locked while the call waits.
    message: Arc<Mutex<Option<selkie_client::Message>>>,
}

#[uniffi::export]
impl Client {
    /// Starts a call of `receive`. Applications do not use it.
    pub fn start_receive(&self) -> PendingReceive {
        PendingReceive { client: Self(self.0.clone()), message: Arc::default() }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl PendingReceive {
    /// Waits for the oldest unread message and marks it as read.
    pub async fn take_message(&self, channel: Option<String>) -> Result<Message> {
        let mut message = self.message.clone().lock_owned().await;
        (self.client)
            .run_in_background(async move |client| {
                Ok(message.insert(client.receive(channel.as_deref()).await?).clone())
            })
            .await
    }

    /// Marks the message as unread again, if `take_message` took one. It finishes even if it is cancelled itself.
    pub async fn cancel(self: Arc<Self>) -> Result<()> {
        tokio::task::spawn_blocking(move || self.mark_unread()).await.expect("the client does not panic")
    }
}

impl PendingReceive {
    fn mark_unread(&self) -> Result<()> {
        Ok(self.message.blocking_lock().take().map_or(Ok(()), |message| self.client.0.mark_unread(&message))?)
    }
}
