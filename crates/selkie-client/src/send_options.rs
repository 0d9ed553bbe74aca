//! How the outbox treats a message or a silent item, and why it has stopped sending one.

use std::time::Duration;

use selkie_protocol::{MESSAGE_LIMIT, Timestamp};

use crate::{Error, Result};

/// The longest [`SendOptions::replacement_key`].
pub const MAX_REPLACEMENT_KEY_BYTES: usize = 256;
/// The ids of each epoch that silent messages and those of [`Priority::Low`] leave to texts.
pub(crate) const TEXT_ID_COUNT: usize = MESSAGE_LIMIT as usize / 2;

/// Which messages get the quota first. Every text precedes every silent item, and chats of one priority take turns.
/// It does not change the order in which a chat is shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A text leaves ten ids of each epoch unused. A silent item waits a minute for a text to carry it.
    Low = -1,
    /// What `send` uses.
    #[default]
    Normal = 0,
    /// A text overtakes the others. A silent item may use up the epoch's ids for silent items at once.
    High = 1,
}

/// The options of [`Client::send_with`](crate::Client::send_with) and [`Client::send_silent`](crate::Client::send_silent).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendOptions {
    /// See [`Priority`].
    pub priority: Priority,
    /// The library stops sending this long after the call, unless the network has accepted the message by then.
    pub lifetime: Option<Duration>,
    /// Stops the chat's queued texts with the same key, or for a silent item its items, unless they are being sent already.
    pub replacement_key: Option<Vec<u8>>,
}

impl SendOptions {
    /// Returns the terms of a message that is queued at the phone's time `now`.
    pub(crate) fn to_terms(&self, now: Timestamp) -> Result<Terms<'_>> {
        let replacement_key = self.replacement_key.as_deref();
        if replacement_key.is_some_and(|key| key.len() > MAX_REPLACEMENT_KEY_BYTES) {
            return Err(Error::TooLong { name: "replacement_key", limit: MAX_REPLACEMENT_KEY_BYTES });
        }
        let to_time_ms = |lifetime: Duration| i64::try_from(u128::from(now.0) + lifetime.as_millis()).ok();
        let expiry_time_ms = self.lifetime.and_then(to_time_ms);
        let call_time_ms = expiry_time_ms.map(|_| now.0);
        Ok(Terms { priority: self.priority, expiry_time_ms, call_time_ms, replacement_key })
    }
}

/// [`SendOptions`] as the store takes them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Terms<'a> {
    pub priority: Priority,
    /// By the phone's clock, because the stored offset to the network time can be outdated at the call.
    pub expiry_time_ms: Option<i64>,
    /// The start of the lifetime, by the same clock.
    pub call_time_ms: Option<u64>,
    pub replacement_key: Option<&'a [u8]>,
}

/// Why the library has stopped sending a message or silent item.
///
/// In all cases but [`Self::ExpiredInFlight`], no share of it has left this home. A copy of the home from the time when it was
/// queued can still send it, so its [state](crate::SendState) is `Unconfirmed`, and `Rejected` only for a client in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// By [`Client::cancel_message`](crate::Client::cancel_message).
    Cancelled = 0,
    /// By a newer one with its [`SendOptions::replacement_key`].
    Replaced = 1,
    /// Its [`SendOptions::lifetime`] has ended.
    Expired = 2,
    /// Its lifetime has ended after a share had left, so subscribers may have it. Its state is always `Unconfirmed`.
    ExpiredInFlight = 3,
    /// Its file has changed or vanished, or can no longer be sent. [`Client::get_upload`](crate::Client::get_upload) has the cause.
    UploadFailed = 4,
}

impl StopReason {
    pub(crate) const ALL: [Self; 5] =
        [Self::Cancelled, Self::Replaced, Self::Expired, Self::ExpiredInFlight, Self::UploadFailed];

    /// The reason in snake case.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cancelled => "cancelled",
            Self::Replaced => "replaced",
            Self::Expired => "expired",
            Self::ExpiredInFlight => "expired_in_flight",
            Self::UploadFailed => "upload_failed",
        }
    }
}
