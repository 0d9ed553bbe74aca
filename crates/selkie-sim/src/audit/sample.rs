//! What remains of the relays' captures in a history: small enough to merge from a thousand machines.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::history::{ChannelIndex, MemberIndex, PartId, RelayIndex, TimeMs};
use crate::world::RegionIndex;

/// A sample keeps this many findings of each kind of evidence.
const MAX_FINDINGS: usize = 20;

/// Names a message by its nullifier's preimage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct MessageSlot {
    pub member: MemberIndex,
    pub epoch: u64,
    pub message_id: u16,
}

/// A four-byte value. Random data holds such values by chance, so only their frequency is evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Mention {
    Address(MemberIndex),
    LeafIndex(MemberIndex),
    Relay(RelayIndex),
    /// The relay to which the phone gave the message. No relay keeps it, so it is never a finding itself.
    Proxy(RelayIndex),
    /// As named in a write.
    EntryStore(RelayIndex),
    /// As named in a write or a vote request.
    Attester(RelayIndex),
    /// The link on which the coordinator got the message, unless that is the proxy's.
    SecondHop(RelayIndex),
    /// The link on which a store got a shard of the part.
    TransferProxy(RelayIndex),
}

impl Mention {
    /// Returns the index of the member or relay.
    pub fn get_index(self) -> u32 {
        let (Self::Address(index)
        | Self::LeafIndex(index)
        | Self::Relay(index)
        | Self::Proxy(index)
        | Self::EntryStore(index)
        | Self::Attester(index)
        | Self::TransferProxy(index)
        | Self::SecondHop(index)) = self;
        index
    }
}

/// When and where a message first reached a coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct Arrival {
    pub time_ms: TimeMs,
    /// The time since the start of the epoch in the message's proof.
    pub epoch_offset_ms: TimeMs,
    pub coordinator: RelayIndex,
}

/// Everything that relays revealed about one message.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Trace {
    pub arrival: Option<Arrival>,
    /// Zero if no store was written to.
    pub payload_bytes: usize,
    pub signers: BTreeSet<RelayIndex>,
    pub stores: BTreeSet<RelayIndex>,
    /// Those that each store has passed its tokens to. Each machine judges its own, so no history has them.
    #[serde(skip)]
    pub forwarders: BTreeMap<RelayIndex, BTreeSet<RelayIndex>>,
    /// Eight-byte pieces of each field of its frames, by the field's name in the schema.
    pub values: BTreeMap<String, BTreeSet<u64>>,
    /// What appears in its frames, near it on disk, or in its coordinator's log at its arrival.
    pub mentions: BTreeSet<Mention>,
}

/// Where a finding was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Evidence {
    LogLine,
    MetricsLine,
    File,
    Frame,
    /// A request to a fanout or witness that names a channel or a followed inbox. These are only counted.
    Subscription,
    /// One of them whose relay got the same channels from the same proxy for the previous epoch.
    RepeatedSubscription,
    /// A read of an inbox.
    InboxRead,
    /// A file or the log of the gateway.
    Gateway,
    /// A store's choice of forwarders for one message.
    Forwarders,
}

/// The result of searching one kind of evidence for private values.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Search {
    pub judged_count: u64,
    pub findings: Vec<String>,
}

impl Search {
    pub fn add_findings(&mut self, findings: impl IntoIterator<Item = String>) {
        self.findings.extend(findings.into_iter().take(MAX_FINDINGS - self.findings.len()));
    }
}

/// What the audit saw at some relays.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Sample {
    pub(super) searches: BTreeMap<Evidence, Search>,
    pub(super) traces: BTreeMap<MessageSlot, Trace>,
    /// The fanouts that registered a channel's tag of an epoch with its stores.
    pub(super) fanouts: BTreeMap<(u64, ChannelIndex), BTreeSet<(RelayIndex, RegionIndex)>>,
    /// For each captured catch-up request, the followed tags in it.
    pub(super) reads: Vec<BTreeSet<(ChannelIndex, u64)>>,
    /// The parts of the captured writes and reads of shards, each with its proxy.
    pub(super) shard_proxies: BTreeSet<(PartId, RelayIndex)>,
}

impl Sample {
    /// Adds what was seen at other relays.
    pub fn merge(mut self, other: Self) -> Self {
        for (evidence, other) in other.searches {
            let search = self.searches.entry(evidence).or_default();
            search.judged_count += other.judged_count;
            search.add_findings(other.findings);
        }
        for (slot, other) in other.traces {
            let trace = self.traces.entry(slot).or_default();
            trace.arrival = trace.arrival.into_iter().chain(other.arrival).min();
            trace.payload_bytes = trace.payload_bytes.max(other.payload_bytes);
            trace.signers.extend(other.signers);
            trace.stores.extend(other.stores);
            trace.forwarders.extend(other.forwarders);
            trace.mentions.extend(other.mentions);
            other.values.into_iter().for_each(|(field, values)| trace.values.entry(field).or_default().extend(values));
        }
        other.fanouts.into_iter().for_each(|(key, fanouts)| self.fanouts.entry(key).or_default().extend(fanouts));
        self.shard_proxies.extend(other.shard_proxies);
        self.reads.extend(other.reads);
        self
    }
}
