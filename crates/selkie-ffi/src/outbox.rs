//! Sending with options, cancellation, and silent items.

use std::time::{Duration, SystemTime};

use selkie_client::{self as client, Priority, StopReason};
use selkie_protocol::Timestamp;

use crate::types::{convert_time, parse_id};
use crate::{Client, Result, SendState};

/// Which messages get the quota first. It does not change the order in which a chat is shown.
#[uniffi::remote(Enum)]
pub enum Priority {
    /// A text leaves ten ids of each epoch unused. A silent item waits a minute for a text to carry it.
    Low,
    Normal,
    High,
}

/// Why the library has stopped sending a message or silent item. Only after `ExpiredInFlight` has a share left this home.
#[uniffi::remote(Enum)]
pub enum StopReason {
    Cancelled,
    Replaced,
    Expired,
    ExpiredInFlight,
    UploadFailed,
}

/// The options of `send_with` and `send_silent`.
#[derive(uniffi::Record)]
pub struct SendOptions {
    /// `Normal` if absent.
    #[uniffi(default = None)]
    pub priority: Option<Priority>,
    /// The library stops sending this long after the call.
    #[uniffi(default = None)]
    pub lifetime: Option<Duration>,
    /// Up to 256 bytes. It stops the chat's queued texts with the same key, or for a silent item its items.
    #[uniffi(default = None)]
    pub replacement_key: Option<String>,
}

impl From<SendOptions> for client::SendOptions {
    fn from(SendOptions { priority, lifetime, replacement_key }: SendOptions) -> Self {
        Self { priority: priority.unwrap_or_default(), lifetime, replacement_key: replacement_key.map(Into::into) }
    }
}

/// What a device has passed to `send_silent`.
#[derive(uniffi::Record)]
pub struct SilentItem {
    /// The 16 bytes that the sender's call returned.
    pub id: Vec<u8>,
    /// This phone's name for the channel or contact.
    pub channel: String,
    /// The time that the sender claims for the message that has carried it.
    pub time: SystemTime,
    /// The decrypted content.
    pub payload: Vec<u8>,
    /// Whether this member sent it.
    pub is_own: bool,
    /// Names the item among those that this home has received.
    pub sequence: i64,
}

fn convert_items(items: Vec<client::SilentItem>) -> Vec<SilentItem> {
    let convert_item = |client::SilentItem { id, channel, time, payload, is_own, sequence }| SilentItem {
        id: id.0.into(),
        channel,
        time: convert_time(time.0),
        payload,
        is_own,
        sequence,
    };
    items.into_iter().map(convert_item).collect()
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Like `send`, with a priority, a lifetime or a replacement key.
    pub fn send_with(&self, channel: String, payload: Vec<u8>, options: SendOptions) -> Result<Vec<u8>> {
        Ok(self.0.send_with(&channel, &payload, &options.into())?.0.into())
    }

    /// Queues a receipt, a typing notice or the like, which wakes no device and is not part of the history. It leaves with the
    /// chat's next text, or shares an id with its other silent items.
    pub fn send_silent(&self, channel: String, payload: Vec<u8>, options: SendOptions) -> Result<Vec<u8>> {
        Ok(self.0.send_silent(&channel, &payload, &options.into())?.0.into())
    }

    /// Stops a message or silent item. Returns false, and changes nothing, if a share of it has left.
    pub fn cancel_message(&self, id: Vec<u8>) -> Result<bool> {
        Ok(self.0.cancel_message(parse_id(&id)?)?)
    }

    /// Returns the state of a sent message or silent item.
    pub fn get_send_state(&self, id: Vec<u8>) -> Result<SendState> {
        Ok(self.0.get_send_state(parse_id(&id)?)?.into())
    }

    /// Returns whether a message is pending because the network is overloaded.
    pub fn is_deferred(&self, id: Vec<u8>) -> Result<bool> {
        Ok(self.0.is_deferred(parse_id(&id)?)?)
    }

    /// Counts the pending messages that were queued before `end_id`, or all of them.
    pub fn count_pending(&self, end_id: Option<Vec<u8>>) -> Result<u64> {
        Ok(self.0.count_pending(end_id.as_deref().map(parse_id).transpose()?)?)
    }

    /// Returns the number of unconfirmed messages that are sent once this home is active again.
    pub fn count_held_messages(&self) -> Result<u64> {
        Ok(self.0.count_held_messages()?)
    }

    /// Waits until no message that was queued before `id` is pending.
    pub async fn wait_for_earlier_messages(&self, id: Vec<u8>) -> Result<()> {
        let id = parse_id(&id)?;
        self.run_in_background(async move |client| client.wait_for_earlier_messages(id).await).await
    }

    /// Returns why a message or silent item was stopped, if it was.
    pub fn get_stop_reason(&self, id: Vec<u8>) -> Result<Option<StopReason>> {
        Ok(self.0.get_stop_reason(parse_id(&id)?)?)
    }

    /// Returns the oldest `limit` unread silent items of `channel`, or of all chats. They stay unread until `mark_items_read`.
    pub fn list_silent_items(&self, channel: Option<String>, limit: u32) -> Result<Vec<SilentItem>> {
        Ok(convert_items(self.0.list_silent_items(channel.as_deref(), limit as usize)?))
    }

    /// Like `list_silent_items`, but it waits until there is one.
    pub async fn peek_silent_items(&self, channel: Option<String>, limit: u32) -> Result<Vec<SilentItem>> {
        self.run_in_background(async move |client| {
            client.peek_silent_items(channel.as_deref(), limit as usize).await.map(convert_items)
        })
        .await
    }

    /// Erases silent items that the app has handled.
    pub fn mark_items_read(&self, items: Vec<SilentItem>) -> Result<()> {
        let convert_item = |SilentItem { id, channel, payload, is_own, sequence, .. }| {
            Ok(client::SilentItem { id: parse_id(&id)?, channel, time: Timestamp(0), payload, is_own, sequence })
        };
        Ok(self.0.mark_items_read(&items.into_iter().map(convert_item).collect::<Result<Vec<_>>>()?)?)
    }
}
