//! The values that the library reports.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, RejectionCode, Timestamp};

use crate::{MessageUid, SortKey, StopReason};

/// A received message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The id that the sender's [`Client::send`](crate::Client::send) returned.
    pub id: MessageUid,
    /// This phone's name for the channel, or for the contact.
    pub channel: String,
    /// The epoch in the sender's proof.
    pub epoch: Epoch,
    /// The decrypted content.
    pub payload: Vec<u8>,
    /// Whether this member sent it, from any of its devices.
    pub is_own: bool,
    /// Names the message among those that this home has received.
    pub sequence: i64,
    /// Its position in the chat.
    pub sort_key: SortKey,
    /// See [`HistoryEntry::is_backdated`].
    pub is_backdated: bool,
}

/// What another device has passed to [`Client::send_silent`](crate::Client::send_silent).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SilentItem {
    /// The id that the sender's call returned.
    pub id: MessageUid,
    /// This phone's name for the channel, or for the contact.
    pub channel: String,
    /// The time that the sender claims for the message that has carried it.
    pub time: Timestamp,
    /// The decrypted content.
    pub payload: Vec<u8>,
    /// Whether this member sent it, from any of its devices.
    pub is_own: bool,
    /// Names the item among those that this home has received.
    pub sequence: i64,
}

/// How far a sent message has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SendState {
    /// It is in the outbox, and the library retries it. [`Client::is_deferred`](crate::Client::is_deferred) tells
    /// whether an overload holds it up.
    Pending,
    /// Four stores have signed that it is on their disks.
    Accepted {
        /// The epoch in its proof.
        epoch: Epoch,
    },
    /// No attempt was stored or can still be stored, and another would fail too. Only a client in memory can know that,
    /// because a copy of a home on disk may send the message.
    Rejected {
        /// The cause.
        code: RejectionCode,
        /// The cause's parameter and public values.
        detail: String,
    },
    /// This home can no longer send, or has [stopped](StopReason) sending it. Subscribers may have the message from an unanswered attempt or from a copy of
    /// the home. If the home is [`Membership::Unlisted`], the message is *held*: it becomes
    /// pending again once the home is active.
    Unconfirmed,
}

/// A sent or received message of one channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryEntry {
    /// The message's id.
    pub id: MessageUid,
    /// The content.
    pub payload: Vec<u8>,
    /// The network time at which its sender claims to have written it. After a change of the phone's clock, the next
    /// connection corrects that of a message which has not left yet, but not its position.
    pub time: Timestamp,
    /// `None` for another member's message.
    pub send_state: Option<SendState>,
    /// See [`Client::is_deferred`](crate::Client::is_deferred).
    pub is_deferred: bool,
    /// For [`Client::list_history_before`](crate::Client::list_history_before).
    pub cursor: HistoryCursor,
    /// The history is sorted by it. That of a sent message is final once a share has left.
    pub sort_key: SortKey,
    /// Whether relays cannot vouch for `time`, so that the message may have been inserted into the past: it is over a minute
    /// before the message's epoch, as for one that was written offline, or two copies have claimed different times.
    pub is_backdated: bool,
    /// Set if this home has sent it, and its lifetime has ended. Cancelled and replaced messages are not listed.
    pub stop_reason: Option<StopReason>,
}

/// The position of an entry in its channel's history. It stays valid while messages are added and deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryCursor {
    /// The entry's time when it was listed.
    pub time_ms: i64,
    /// Orders the entries of one time.
    pub sequence: i64,
}

/// Epochs of a channel that the network deleted or lost before this phone had read them completely. Nobody can tell whether they
/// held messages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpiredPeriod {
    /// This phone's name for the channel or contact. In a list for all chats, the period of all contacts has an empty name.
    pub channel: String,
    /// Never empty.
    pub epochs: Range<Epoch>,
}

/// The home's database was damaged, and was replaced with one that has the keys and every row that was still readable. Other
/// queued messages, history and read marks are lost. Lost messages that the network retains arrive again as unread, and the time
/// before them is listed as [expired](crate::Client::list_expired).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RebuildReport {
    /// The time of the rebuild, by the phone's clock.
    pub time: Timestamp,
    /// What was wrong with the database.
    pub cause: String,
}

/// What the answers that ended [`Client::wait_until_caught_up`](crate::Client::wait_until_caught_up) show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpResult {
    /// No message is missing, even if one store has lied.
    Confirmed,
    /// No message is missing unless one store has lied, because for some channel and epoch only the minimum has answered,
    /// which is four of seven stores. Such a message arrives once another of its stores is reachable.
    Unconfirmed,
    /// Messages may be missing, however many stores have answered: a channel has a [lost](crate::Client::list_lost)
    /// period, or an [expired](crate::Client::list_expired) one. No result covers an expired period that was dismissed.
    Incomplete,
    /// Nobody can tell whether messages are missing: a channel has an [unknown](crate::Client::list_unknown) period that is
    /// not dismissed. [`Self::Incomplete`] takes precedence.
    Unknown,
}

/// How many more messages the member can send in the current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    /// The current epoch, by network time.
    pub epoch: Epoch,
    /// Messages per epoch, for all of the member's devices together.
    pub limit: u16,
    /// `limit`, less the ids that are used and those that pending messages will take. It is an upper bound, because
    /// the member's other devices can have used ids too.
    pub remaining: u16,
    /// The time until the next epoch.
    pub resets_in: Duration,
}

/// The member's state, as this phone last saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// No registration has completed.
    Unregistered,
    /// The member can send and subscribe.
    Active,
    /// The member has withdrawn, but some relay may still accept its proofs.
    Leaving,
    /// No relay accepts the member's proofs, and the stake is unbonding.
    Removed {
        /// When the stake can be refunded.
        refund_time: Timestamp,
    },
    /// The stake is released: [`Client::claim_refund`](crate::Client::claim_refund) can spend it.
    Refunded,
    /// The member exceeded its limit and has lost its stake.
    Slashed,
    /// The registry has no record of the member, as after a restore from an older backup, and this home has not
    /// registered it again: it lacks the voucher, or the member had withdrawn. [`Client::register`](crate::Client::register) does.
    Unlisted,
}

impl Membership {
    /// The state in lower case, as the database stores it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Unregistered => "unregistered",
            Self::Active => "active",
            Self::Leaving => "leaving",
            Self::Removed { .. } => "removed",
            Self::Refunded => "refunded",
            Self::Slashed => "slashed",
            Self::Unlisted => "unlisted",
        }
    }

    /// Whether relays may accept the member's proofs.
    pub fn can_send(self) -> bool {
        matches!(self, Self::Active | Self::Leaving)
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// A summary of the phone's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The member's state.
    pub membership: Membership,
    /// What is left of this epoch's quota.
    pub quota: Quota,
    /// Whether a proxy has admitted the phone.
    pub is_connected: bool,
    /// Whether a fanout serves every channel in the current epoch.
    pub is_subscribed: bool,
    /// Pairs of a channel and a frozen epoch that were not read from two complete stores yet.
    pub missing_epoch_count: u64,
    /// The epochs of all [expired](crate::Client::list_expired) periods, dismissed ones included.
    pub expired_epoch_count: u64,
    /// The same for the [unknown](crate::Client::list_unknown) periods. One of a restore counts only until its dismissal.
    pub unknown_epoch_count: u64,
    /// Those of the missing epochs that the network [cannot recover](crate::Client::list_lost).
    pub lost_epoch_count: u64,
    /// Messages in the outbox that are neither accepted nor rejected, and files that are being uploaded.
    pub pending_count: u64,
    /// Received messages that are not marked as read.
    pub unread_count: u64,
    /// Joined channels.
    pub channel_count: u64,
}
