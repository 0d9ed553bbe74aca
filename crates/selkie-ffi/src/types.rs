//! The client's values in the types that foreign languages have.

use selkie_client::ActivityMode;
use std::time::{Duration, SystemTime};

use selkie_client as client;
use selkie_protocol::Epoch;

use crate::{Result, SelkieError};

pub(crate) fn convert_time(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)
}

pub(crate) fn parse_id(id: &[u8]) -> Result<client::MessageUid> {
    Ok(client::MessageUid(id.try_into().map_err(|_| client::Error::UnknownMessage)?))
}

/// A received message.
#[derive(uniffi::Record)]
pub struct Message {
    /// The 16 bytes that the sender's `send` returned.
    pub id: Vec<u8>,
    /// This phone's name for the channel or contact.
    pub channel: String,
    /// The minute, since 1970, in the sender's proof.
    pub epoch: u64,
    /// The decrypted content.
    pub payload: Vec<u8>,
    /// Whether this member sent it, from any of its devices.
    pub is_own: bool,
    /// Names the message among those that this home has received.
    #[uniffi(default = 0)]
    pub sequence: i64,
    /// Its position in the chat, which is the same for every subscriber. Compare keys as strings.
    #[uniffi(default = "")]
    pub sort_key: String,
    /// Whether relays cannot vouch for `time`, as for a message that was written offline.
    #[uniffi(default = false)]
    pub is_backdated: bool,
    /// When its sender claims to have written it. The library always sets it.
    #[uniffi(default = None)]
    pub time: Option<SystemTime>,
}

impl From<client::Message> for Message {
    fn from(message: client::Message) -> Self {
        let client::Message { id, channel, epoch, payload, is_own, sequence, sort_key, is_backdated } = message;
        Self {
            id: id.0.into(),
            channel,
            epoch: epoch.0,
            payload,
            is_own,
            sequence,
            sort_key: sort_key.to_string(),
            is_backdated,
            time: Some(convert_time(sort_key.time.0)),
        }
    }
}

impl TryFrom<Message> for client::Message {
    type Error = SelkieError;

    fn try_from(Message { id, channel, epoch, payload, is_own, sequence, is_backdated, .. }: Message) -> Result<Self> {
        // No method that takes a message reads its key.
        let sort_key = Default::default();
        Ok(Self { id: parse_id(&id)?, channel, epoch: Epoch(epoch), payload, is_own, sequence, sort_key, is_backdated })
    }
}

/// Epochs of a channel that the network deleted or lost before this phone had read them. They may have held messages.
#[derive(uniffi::Record)]
pub struct ExpiredPeriod {
    /// This phone's name for the channel or contact. It is empty for the period of all contacts.
    pub channel: String,
    /// The first minute, since 1970.
    pub first_epoch: u64,
    /// The minute after the last.
    pub end_epoch: u64,
}

impl From<client::ExpiredPeriod> for ExpiredPeriod {
    fn from(client::ExpiredPeriod { channel, epochs }: client::ExpiredPeriod) -> Self {
        Self { channel, first_epoch: epochs.start.0, end_epoch: epochs.end.0 }
    }
}

impl From<ExpiredPeriod> for client::ExpiredPeriod {
    fn from(ExpiredPeriod { channel, first_epoch, end_epoch }: ExpiredPeriod) -> Self {
        Self { channel, epochs: Epoch(first_epoch)..Epoch(end_epoch) }
    }
}

/// The home's database was damaged, and now has only the keys and channels. Queued messages, the history and the read
/// marks are lost. The messages that the network retains arrive again as unread.
#[derive(uniffi::Record)]
pub struct RebuildReport {
    /// Milliseconds since 1970, by the phone's clock.
    pub time_ms: u64,
    /// What was wrong with the database.
    pub cause: String,
}

impl From<client::RebuildReport> for RebuildReport {
    fn from(client::RebuildReport { time, cause }: client::RebuildReport) -> Self {
        Self { time_ms: time.0, cause }
    }
}

/// The position of an entry in its channel's history.
pub type HistoryCursor = client::HistoryCursor;

#[uniffi::remote(Record)]
pub struct HistoryCursor {
    pub time_ms: i64,
    pub sequence: i64,
}

/// One host, owner, provider or region has more seats than the network's promises assume.
#[derive(uniffi::Record)]
pub struct Shortfall {
    /// `host`, `owner`, `provider` or `region`.
    pub kind: String,
    /// `P2` if a member can exceed the rate limit, and `P4` if accepted messages can be lost.
    pub weakened_promises: Vec<String>,
    /// English sentences that name the cause and the consequences.
    pub description: String,
}

impl From<client::Shortfall> for Shortfall {
    fn from(shortfall: client::Shortfall) -> Self {
        let weakened_promises = shortfall.weakened_promises.iter().map(|&promise| promise.into()).collect();
        Self { kind: shortfall.kind.name().into(), weakened_promises, description: shortfall.to_string() }
    }
}

/// `Unconfirmed` means that so few stores have answered that a lying one can have hidden a message. `Incomplete` means
/// that a channel has a lost period, or an expired one that is not dismissed. `Unknown` means that `list_unknown` has one.
pub type CatchUpResult = client::CatchUpResult;

#[uniffi::remote(Enum)]
pub enum CatchUpResult {
    Confirmed,
    Unconfirmed,
    Incomplete,
    Unknown,
}

/// Decides between fast failover and a quiet radio.
#[uniffi::remote(Enum)]
pub enum ActivityMode {
    Foreground,
    /// Messages arrive at once, but the phone probes its proxies only every five minutes.
    Background,
    /// For a phone that pushes wake. It connects only to send, when asked to, and once an hour.
    Push,
}

/// How far a sent message has come.
#[derive(uniffi::Enum)]
pub enum SendState {
    /// It is in the outbox, and the library retries it.
    Pending,
    /// Four stores have it on disk.
    Accepted { epoch: u64 },
    /// It was not stored and never will be. `code` is a rejection code in snake case.
    Rejected { code: String, detail: String },
    /// This home can no longer send, or has stopped sending it, and subscribers may or may not have it. An unlisted home sends it once it
    /// is active again.
    Unconfirmed,
}

impl From<client::SendState> for SendState {
    fn from(state: client::SendState) -> Self {
        match state {
            client::SendState::Pending => Self::Pending,
            client::SendState::Accepted { epoch } => Self::Accepted { epoch: epoch.0 },
            client::SendState::Rejected { code, detail } => Self::Rejected { code: code.name(), detail },
            client::SendState::Unconfirmed => Self::Unconfirmed,
        }
    }
}

/// A sent or received message of one channel.
#[derive(uniffi::Record)]
pub struct HistoryEntry {
    /// The message's id.
    pub id: Vec<u8>,
    /// The content.
    pub payload: Vec<u8>,
    /// When its sender claims to have written it.
    pub time: SystemTime,
    /// Absent for another member's message.
    pub send_state: Option<SendState>,
    /// Whether the message is pending because the network is overloaded.
    #[uniffi(default = false)]
    pub is_deferred: bool,
    /// For `list_history_before`. The library always sets it.
    #[uniffi(default = None)]
    pub cursor: Option<HistoryCursor>,
    /// The history is sorted by it, and every subscriber has the same. Compare keys as strings.
    #[uniffi(default = "")]
    pub sort_key: String,
    /// Whether relays cannot vouch for `time`, as for a message that was written offline.
    #[uniffi(default = false)]
    pub is_backdated: bool,
    /// Set for a sent message whose lifetime has ended.
    #[uniffi(default = None)]
    pub stop_reason: Option<client::StopReason>,
}

impl From<client::HistoryEntry> for HistoryEntry {
    fn from(entry: client::HistoryEntry) -> Self {
        let client::HistoryEntry {
            id,
            payload,
            time,
            send_state,
            is_deferred,
            cursor,
            sort_key,
            is_backdated,
            stop_reason,
        } = entry;
        Self {
            id: id.0.into(),
            payload,
            time: convert_time(time.0),
            send_state: send_state.map(Into::into),
            is_deferred,
            cursor: Some(cursor),
            sort_key: sort_key.to_string(),
            is_backdated,
            stop_reason,
        }
    }
}

impl TryFrom<HistoryEntry> for client::HistoryEntry {
    type Error = SelkieError;

    /// No method that takes an entry reads more than its id and payload.
    fn try_from(entry: HistoryEntry) -> Result<Self> {
        Ok(Self {
            id: parse_id(&entry.id)?,
            payload: entry.payload,
            time: entry.time.into(),
            send_state: None,
            is_deferred: entry.is_deferred,
            cursor: entry.cursor.unwrap_or(HistoryCursor { time_ms: 0, sequence: 0 }),
            sort_key: Default::default(),
            is_backdated: entry.is_backdated,
            stop_reason: entry.stop_reason,
        })
    }
}

/// What is left of one epoch's messages.
#[derive(uniffi::Record)]
pub struct Quota {
    /// The current minute since 1970, by the network's time.
    pub epoch: u64,
    /// Messages per epoch, for all of the member's devices together.
    pub limit: u16,
    /// An upper bound, because the member's other devices can have used ids too.
    pub remaining: u16,
    /// The time until the next epoch.
    pub resets_in: Duration,
}

impl From<client::Quota> for Quota {
    fn from(client::Quota { epoch, limit, remaining, resets_in }: client::Quota) -> Self {
        Self { epoch: epoch.0, limit, remaining, resets_in }
    }
}

/// The member's state, as this phone last saw it.
#[derive(uniffi::Enum)]
pub enum Membership {
    /// No registration has completed.
    Unregistered,
    /// The member can send and subscribe.
    Active,
    /// The member has withdrawn, but some relay may still accept its proofs.
    Leaving,
    /// The stake is unbonding until `refund_time`.
    Removed { refund_time: SystemTime },
    /// `claim_refund` can spend the stake.
    Refunded,
    /// The member exceeded its limit and has lost its stake.
    Slashed,
    /// The registry has no record of the member. `register` registers it again.
    Unlisted,
}

impl From<client::Membership> for Membership {
    fn from(membership: client::Membership) -> Self {
        match membership {
            client::Membership::Unregistered => Self::Unregistered,
            client::Membership::Active => Self::Active,
            client::Membership::Leaving => Self::Leaving,
            client::Membership::Removed { refund_time } => Self::Removed { refund_time: convert_time(refund_time.0) },
            client::Membership::Refunded => Self::Refunded,
            client::Membership::Slashed => Self::Slashed,
            client::Membership::Unlisted => Self::Unlisted,
        }
    }
}

/// A summary of the phone's state.
#[derive(uniffi::Record)]
pub struct Status {
    /// The member's state.
    pub membership: Membership,
    /// How many more messages can leave in this epoch.
    pub quota_remaining: u16,
    /// The time until the next epoch.
    pub quota_resets_in: Duration,
    /// Whether a relay has admitted the phone.
    pub is_connected: bool,
    /// Sent messages that are neither accepted nor rejected.
    pub pending_count: u64,
    /// Messages that `receive` has not returned yet.
    pub unread_count: u64,
    /// Minutes, summed over the channels, that the network deleted before this phone had read them.
    #[uniffi(default = 0)]
    pub expired_epoch_count: u64,
    /// The same for the minutes that `list_lost` returns.
    #[uniffi(default = 0)]
    pub lost_epoch_count: u64,
    /// The same for the minutes of the unknown periods, dismissed ones included.
    #[uniffi(default = 0)]
    pub unknown_epoch_count: u64,
    /// The same for the finished minutes that the phone has yet to read.
    #[uniffi(default = 0)]
    pub missing_epoch_count: u64,
    /// Whether the phone gets the new messages of every channel as they are sent.
    #[uniffi(default = false)]
    pub is_subscribed: bool,
    /// Joined channels.
    #[uniffi(default = 0)]
    pub channel_count: u64,
}

impl From<client::Status> for Status {
    fn from(status: client::Status) -> Self {
        Self {
            membership: status.membership.into(),
            quota_remaining: status.quota.remaining,
            quota_resets_in: status.quota.resets_in,
            is_connected: status.is_connected,
            pending_count: status.pending_count,
            unread_count: status.unread_count,
            expired_epoch_count: status.expired_epoch_count,
            lost_epoch_count: status.lost_epoch_count,
            unknown_epoch_count: status.unknown_epoch_count,
            missing_epoch_count: status.missing_epoch_count,
            is_subscribed: status.is_subscribed,
            channel_count: status.channel_count,
        }
    }
}
