//! The record of a run: what clients sent and saw, which faults were injected, and what is on disk at the end.

mod attachment;
mod event;
mod external_partition;
mod file;
mod recorder;

use std::ops::Range;

pub use attachment::{AttachmentEvent, AttachmentRecord, Fetch, PartId, PartRecord, get_part_id};
pub use event::{AttackTotals, Event, GeneratorTotals, RelayUsage, WakeResult};
pub use external_partition::ExternalPartition;
pub use file::{HistoryFile, HistoryHeader, Prediction};
pub use recorder::{Counts, Recorder, SendHandle};
use serde::{Deserialize, Serialize};

/// Milliseconds since the start of the measured time. Negative during setup.
pub type TimeMs = i64;
/// A relay's position in the plan.
pub type RelayIndex = u32;
/// A phone's index in the plan. It also identifies the member, except for the second phones of [`DevicePairs`].
pub type MemberIndex = u32;
/// A channel's position in the plan.
pub type ChannelIndex = u32;

/// A delivery after the end of a history counts only within this time of the message's acceptance.
pub const MAX_TRANSIT_MS: TimeMs = 3_000;

/// Converts a workload's seconds.
pub fn convert_seconds(seconds: f64) -> TimeMs {
    (seconds * 1e3).round() as TimeMs
}

/// Identifies a message across machines. Its payload carries the key, so subscribers and disks reveal it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub struct MessageKey(pub u64);

/// A sequence of message keys.
#[derive(Clone, Copy, Debug)]
pub enum KeySpace {
    /// The traffic phases, indexed by position in the schedule.
    Schedule,
    /// The messages of one member outside the schedule: a joining, withdrawing or attacking one.
    Member(MemberIndex),
    /// The messages of an attack's sources that are not members, by the attack's index in the workload.
    Attack(usize),
}

impl MessageKey {
    /// A payload that no simulated client made.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// Returns the key at `index` in `space`.
    pub fn new(space: KeySpace, index: u32) -> Self {
        let prefix = match space {
            KeySpace::Schedule => 0,
            KeySpace::Member(member) => 1 << 30 | u64::from(member),
            KeySpace::Attack(attack_index) => 1 << 31 | attack_index as u64,
        };
        Self(prefix << 32 | u64::from(index))
    }

    /// Returns the index of the key in its space.
    pub fn get_index(self) -> u32 {
        self.0 as u32
    }

    /// Returns whether the key is in [`KeySpace::Schedule`].
    pub fn is_scheduled(self) -> bool {
        self.0 >> 32 == 0
    }
}

impl std::fmt::Display for MessageKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::UNKNOWN => write!(formatter, "an unknown message"),
            Self(key) if self.is_scheduled() => write!(formatter, "message {key}"),
            Self(key) => write!(formatter, "message {key:#x}"),
        }
    }
}

/// The facts about a network that the checker needs beside its history.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    /// The relays that exist at the start have the indices `0..relay_count`. Those that join come after.
    pub relay_count: u32,
    /// The registry replicas are the relays `0..replica_count`.
    pub replica_count: u32,
    /// Each channel's subscribers, in ascending order. Those of a contact chat are all phones of its members.
    pub subscribers: Vec<Vec<MemberIndex>>,
    /// The channels that are chats between contacts.
    pub contact_chats: Vec<Range<ChannelIndex>>,
    /// The phones that run only after a push.
    pub suspended_phones: Range<MemberIndex>,
    pub device_pairs: DevicePairs,
    /// For each of the first relays: its index into `provider_shares`, or `None` if it has a provider of its own.
    pub providers: Vec<Option<u32>>,
    /// The same for `owner_shares`.
    pub owners: Vec<Option<u32>>,
}

impl Topology {
    /// Returns whether the messages of `channel` go to inboxes.
    pub fn is_contact_chat(&self, channel: ChannelIndex) -> bool {
        self.contact_chats.iter().any(|chats| chats.contains(&channel))
    }

    /// Returns the channels that are no contact chats.
    pub fn list_shared_channels(&self) -> impl Iterator<Item = ChannelIndex> {
        (0..self.subscribers.len() as ChannelIndex).filter(|channel| !self.is_contact_chat(*channel))
    }

    /// Returns whether `phone` may receive `send`. A channel returns a message to its sender, and an inbox does not.
    pub fn is_recipient(&self, send: &SentMessage, phone: MemberIndex) -> bool {
        self.subscribers[send.channel as usize].binary_search(&phone).is_ok()
            && (phone != send.member || !self.is_contact_chat(send.channel))
    }

    /// Returns the phones that are due to receive `send`. Only a scheduled message has the tokens that wake phones.
    pub fn list_recipients(&self, send: &SentMessage) -> impl Iterator<Item = MemberIndex> {
        let is_awake = move |phone: &MemberIndex| send.key.is_scheduled() || !self.suspended_phones.contains(phone);
        let subscribers = self.subscribers[send.channel as usize].iter().copied();
        subscribers.filter(move |phone| is_awake(phone) && self.is_recipient(send, *phone))
    }

    /// Returns whether `phone` is the sender's other device, which gets only a later copy of a text to a contact.
    pub fn is_copy_recipient(&self, send: &SentMessage, phone: MemberIndex) -> bool {
        self.is_contact_chat(send.channel)
            && self.device_pairs.get_member(phone) == self.device_pairs.get_member(send.member)
    }

    /// Returns whether `phone` is a connected recipient that `send` travels to directly.
    pub fn is_live_recipient(&self, send: &SentMessage, phone: MemberIndex) -> bool {
        phone != send.member && !self.is_copy_recipient(send, phone) && !self.suspended_phones.contains(&phone)
    }
}

/// Consecutive phones, of which each two are the devices of one member.
#[derive(Clone, Debug, Default)]
pub struct DevicePairs(pub Range<MemberIndex>);

impl DevicePairs {
    /// Returns the member whose identity and quota `phone` uses. A member has the index of its first phone.
    pub fn get_member(&self, phone: MemberIndex) -> MemberIndex {
        if self.0.contains(&phone) { phone - (phone - self.0.start) % 2 } else { phone }
    }

    /// Returns all phones of the member of `phone`.
    pub fn list_phones(&self, phone: MemberIndex) -> Range<MemberIndex> {
        let member = self.get_member(phone);
        member..member + 1 + u32::from(self.0.contains(&phone))
    }
}

/// Everything that one machine, or after [`History::merge`] the whole run, observed.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct History {
    /// When observation stopped.
    pub end_ms: TimeMs,
    pub sends: Vec<SentMessage>,
    pub deliveries: Vec<Delivery>,
    /// The disks that exist at the end.
    pub disks: Vec<DiskContents>,
    pub events: Vec<Event>,
}

/// One message that a client offered.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct SentMessage {
    pub key: MessageKey,
    pub member: MemberIndex,
    pub channel: ChannelIndex,
    pub origin: Origin,
    /// When the send was due, which may be before the generator got to it.
    pub scheduled_ms: TimeMs,
    pub outcome: Outcome,
}

/// How a message was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Origin {
    /// By the client library, with its retries.
    Honest,
    /// By a single attempt with a valid proof for a chosen slot, as attackers and withdrawn members make them.
    Raw { epoch: u32, message_id: u16 },
    /// With a proof that no relay may accept.
    Invalid,
}

/// What the sender was told.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Outcome {
    Unresolved,
    Accepted {
        time_ms: TimeMs,
    },
    /// Final for an honest message. `reason` is a rejection code in lower case, such as `no_quorum`.
    Rejected {
        time_ms: TimeMs,
        reason: Box<str>,
    },
}

impl Outcome {
    /// Returns an acceptance, or a rejection if there is a `reason`.
    pub fn new(time_ms: TimeMs, reason: Option<String>) -> Self {
        reason.map_or(Self::Accepted { time_ms }, |reason| Self::Rejected { time_ms, reason: reason.into() })
    }
}

impl SentMessage {
    /// Returns whether the sender was told that the message is stored.
    pub fn is_accepted(&self) -> bool {
        matches!(self.outcome, Outcome::Accepted { .. })
    }
}

/// One message that the client library handed to a subscriber's application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct Delivery {
    pub key: MessageKey,
    pub member: MemberIndex,
    pub time_ms: TimeMs,
    /// The epoch in the message's proof.
    pub epoch: u32,
}

/// The messages in one relay's data directory.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct DiskContents {
    pub relay: RelayIndex,
    pub keys: Vec<MessageKey>,
}

impl History {
    /// Adds another machine's observations. The result ends when the first of the two stopped observing.
    pub fn merge(mut self, other: Self) -> Self {
        self.end_ms = self.end_ms.min(other.end_ms);
        self.sends.extend(other.sends);
        self.deliveries.extend(other.deliveries);
        self.disks.extend(other.disks);
        self.events.extend(other.events);
        self
    }

    /// Takes the deliveries and wake-ups of a `later` snapshot of the same recorder, but none of its acceptances.
    /// Otherwise a message that is accepted in the last moments would count as undelivered.
    pub fn add_deliveries_in_transit(&mut self, later: Self) {
        let later_sends = later.sends.into_iter().skip(self.sends.len());
        self.sends.extend(later_sends.map(|send| SentMessage { outcome: Outcome::Unresolved, ..send }));
        self.deliveries = later.deliveries;
        let later_events = later.events.into_iter().skip(self.events.len());
        self.events
            .extend(later_events.filter(|event| matches!(event, Event::PushEmitted { .. } | Event::PhoneWoke { .. })));
    }

    /// Orders sends, deliveries and disk contents by key, as the lookups below need.
    pub fn sort(&mut self) {
        self.sends.sort_unstable_by_key(|send| send.key);
        self.deliveries.sort_unstable();
        self.disks.sort_unstable_by_key(|disk| disk.relay);
        for disk in &mut self.disks {
            disk.keys.sort_unstable();
            disk.keys.dedup();
        }
    }

    /// Returns the position of `key` in the sorted `sends`.
    pub fn find_send(&self, key: MessageKey) -> Option<usize> {
        self.sends.binary_search_by_key(&key, |send| send.key).ok()
    }

    /// Returns the sorted deliveries of `key`.
    pub fn get_deliveries(&self, key: MessageKey) -> &[Delivery] {
        let rest = &self.deliveries[self.deliveries.partition_point(|delivery| delivery.key < key)..];
        &rest[..rest.iter().take_while(|delivery| delivery.key == key).count()]
    }
}
