//! Sending with options, cancellation, and silent items.

use super::Client;
use crate::home::ownership::Request;
use crate::{MessageUid, Result, SendOptions, SilentItem, StopReason};

impl Client {
    /// Like [`Self::send`], with a priority, a lifetime or a replacement key.
    pub fn send_with(&self, channel: &str, payload: &[u8], options: &SendOptions) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.send_with(now, channel, payload, options))
    }

    /// Queues a *silent item*, such as a receipt or a typing notice. It wakes no device, and is neither counted as unread nor
    /// listed in the history. It leaves with the chat's next text if that has room, or else shares an id with the chat's other items.
    ///
    /// Every method that takes the id of a message also takes the returned one.
    pub fn send_silent(&self, channel: &str, payload: &[u8], options: &SendOptions) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.send_silent(now, channel, payload, options))
    }

    /// Stops a message or silent item, and erases a message from the history. Returns `false` and changes nothing if a share
    /// of it has left this home, or may have left the home that this one was restored from.
    pub fn cancel_message(&self, id: MessageUid) -> Result<bool> {
        self.update_core(Request::Reload, |core, now| core.cancel_message(now, id))
    }

    /// Returns why a message or silent item was stopped, if it was. A suspended client notices an expiry when it resumes.
    pub fn get_stop_reason(&self, id: MessageUid) -> Result<Option<StopReason>> {
        self.read_store(|store| store.get_stop_reason(id))
    }

    /// Returns the oldest `limit` unread silent items of `channel`, or of all chats. They stay unread until
    /// [`Self::mark_items_read`], or for [`HISTORY_RETENTION`](crate::HISTORY_RETENTION) beyond the network's retention.
    pub fn list_silent_items(&self, channel: Option<&str>, limit: usize) -> Result<Vec<SilentItem>> {
        self.read_store(|store| store.list_unread_items(channel, limit))
    }

    /// Like [`Self::list_silent_items`], but it waits until there is one. Cancelling the call loses nothing.
    pub async fn peek_silent_items(&self, channel: Option<&str>, limit: usize) -> Result<Vec<SilentItem>> {
        self.wait_for(|state| {
            let items = state.core.list_silent_items(channel, limit)?;
            Ok((limit == 0 || !items.is_empty()).then_some(items))
        })
        .await
    }

    /// Erases silent items that the application has handled.
    pub fn mark_items_read(&self, items: &[SilentItem]) -> Result<()> {
        self.read_store(|store| store.mark_items_read(items))
    }
}
