//! The wire form of log entries, votes and snapshot descriptors.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use openraft::EntryPayload;
use prost::Message;
use selkie_protocol::wire::{self, log_entry::Payload};
use selkie_protocol::{Rejection, RejectionCode, require_field};

use super::{WireForm, decode_required};
use crate::blocks::BlockRef;
use crate::raft::snapshot_store::Descriptor;
use crate::raft::{Command, Entry, LogId, Membership, SnapshotMeta, StoredMembership, Vote};
use crate::state::{AttestedOrder, CheckpointOrder, Observation, SignedObservation};

/// Returns the encoding of `entry` by itself, which is the same in every release.
pub fn encode_entry(entry: &Entry) -> Vec<u8> {
    encode_entry_after(entry, None)
}

pub fn encode_entries(entries: &[Entry]) -> Vec<Bytes> {
    let previous_ids = [None].into_iter().chain(entries.iter().map(|entry| Some(entry.log_id)));
    entries.iter().zip(previous_ids).map(|(entry, previous)| encode_entry_after(entry, previous).into()).collect()
}

pub fn decode_entries(encoded_entries: &[Bytes]) -> Result<Vec<Entry>, Rejection> {
    let mut entries: Vec<Entry> = Vec::new();
    for encoded in encoded_entries {
        entries.push(decode_entry_after(encoded, entries.last().map(|entry| entry.log_id))?);
    }
    Ok(entries)
}

/// Returns the id that an entry after `previous` has unless it names one.
fn get_implied_id(previous: Option<LogId>) -> Option<LogId> {
    previous.and_then(|previous| Some(LogId::new(previous.leader_id, previous.index.checked_add(1)?)))
}

fn encode_entry_after(entry: &Entry, previous: Option<LogId>) -> Vec<u8> {
    let payload = match &entry.payload {
        EntryPayload::Blank => Payload::Blank(wire::NoContent {}),
        EntryPayload::Membership(membership) => Payload::Membership(membership.to_wire()),
        EntryPayload::Normal(command) => match command {
            Command::Request(request) => Payload::Request(request.clone()),
            Command::Handover(handover) => Payload::Handover(handover.clone()),
            Command::UnattestedOrder(order) => Payload::UnattestedOrder(order.to_wire()),
            Command::DropRelay { relay_id } => Payload::DropRelayId(*relay_id),
            Command::OrderV1(order) => Payload::OrderV1(order.to_wire()),
            Command::OrderV2(order) => Payload::OrderV2(order.to_wire()),
            Command::UpgradeOrder(order) => Payload::UpgradeOrder(order.to_wire()),
            Command::OrderV3(order) => Payload::OrderV3(order.to_wire()),
        },
    };
    let log_id = Some(entry.log_id).filter(|&log_id| Some(log_id) != get_implied_id(previous));
    wire::LogEntry { log_id: log_id.to_wire(), payload: Some(payload) }.encode_to_vec()
}

/// Refuses an entry with an unknown kind or field, because the rest of it would lead to another state than the sender's.
/// Such an entry never enters the log, so a leader cannot leave one there that no release applies.
fn decode_entry_after(encoded: &[u8], previous: Option<LogId>) -> Result<Entry, Rejection> {
    let wire::LogEntry { log_id, payload } = wire::LogEntry::decode(encoded)?;
    let log_id = require_field("log_id", Option::<LogId>::from_wire(log_id)?.or(get_implied_id(previous)))?;
    let entry = payload.map(decode_payload).transpose()?.map(|payload| Entry { log_id, payload });
    entry.filter(|entry| encode_entry_after(entry, previous) == encoded).ok_or_else(|| {
        let detail =
            format!("upgrade this relay: log entry {} has a kind or field that it does not know", log_id.index);
        Rejection::new(RejectionCode::UpgradeRequired, detail)
    })
}

fn decode_payload(payload: Payload) -> Result<EntryPayload<Command, Membership>, Rejection> {
    Ok(EntryPayload::Normal(match payload {
        Payload::Blank(_) => return Ok(EntryPayload::Blank),
        Payload::Membership(membership) => return WireForm::from_wire(membership).map(EntryPayload::Membership),
        Payload::Request(request) => Command::Request(request),
        Payload::Handover(handover) => Command::Handover(handover),
        Payload::UnattestedOrder(order) => Command::UnattestedOrder(WireForm::from_wire(order)?),
        Payload::DropRelayId(relay_id) => Command::DropRelay { relay_id },
        Payload::OrderV1(order) => Command::OrderV1(AttestedOrder::from_wire(order)?.remove_findings()),
        Payload::OrderV2(order) => Command::OrderV2(AttestedOrder::from_wire(order)?.remove_findings()),
        Payload::UpgradeOrder(order) => Command::UpgradeOrder(AttestedOrder::from_wire(order)?.remove_findings()),
        Payload::OrderV3(order) => Command::OrderV3(WireForm::from_wire(order)?),
    }))
}

impl WireForm for LogId {
    type Wire = wire::LogId;

    fn to_wire(&self) -> Self::Wire {
        wire::LogId { term: self.leader_id.term, leader_id: self.leader_id.node_id, index: self.index }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self::new(Vote::new(wire.term, wire.leader_id).leader_id, wire.index))
    }
}

impl WireForm for Vote {
    type Wire = wire::RaftVote;

    fn to_wire(&self) -> Self::Wire {
        wire::RaftVote { term: self.leader_id.term, leader_id: self.leader_id.node_id, is_committed: self.committed }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self { committed: wire.is_committed, ..Self::new(wire.term, wire.leader_id) })
    }
}

impl WireForm for Membership {
    type Wire = wire::RaftMembership;

    fn to_wire(&self) -> Self::Wire {
        let to_voter_set = |ids: &BTreeSet<u32>| wire::VoterSet { ids: ids.iter().copied().collect() };
        wire::RaftMembership {
            configurations: self.get_joint_config().iter().map(to_voter_set).collect(),
            node_ids: self.nodes().map(|(&id, ())| id).collect(),
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        let configurations = wire.configurations.into_iter().map(|voters| BTreeSet::from_iter(voters.ids)).collect();
        let nodes = BTreeMap::from_iter(wire.node_ids.into_iter().map(|id| (id, ())));
        Self::new(configurations, nodes).map_err(|error| Rejection::malformed(error.to_string()))
    }
}

impl WireForm for CheckpointOrder {
    type Wire = wire::CheckpointOrder;

    fn to_wire(&self) -> Self::Wire {
        let Self { time_ms, confirmed_height, signed_height, genesis_digest } = *self;
        wire::CheckpointOrder { time_ms, confirmed_height, signed_height, genesis_digest: genesis_digest.to_wire() }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        let wire::CheckpointOrder { time_ms, confirmed_height, signed_height, genesis_digest } = wire;
        Ok(Self { time_ms, confirmed_height, signed_height, genesis_digest: WireForm::from_wire(genesis_digest)? })
    }
}

impl WireForm for AttestedOrder {
    type Wire = wire::AttestedOrder;

    fn to_wire(&self) -> Self::Wire {
        wire::AttestedOrder { order: Some(self.order.to_wire()), observations: self.observations.to_wire() }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self { order: decode_required("order", wire.order)?, observations: WireForm::from_wire(wire.observations)? })
    }
}

impl WireForm for SignedObservation {
    type Wire = wire::ReplicaObservation;

    fn to_wire(&self) -> Self::Wire {
        let Self { observation, replica_id, signature } = self.clone();
        let Observation { time_ms, confirmed_height, signed_height, dead_relay_ids, findings } = observation;
        wire::ReplicaObservation {
            time_ms,
            confirmed_height,
            signed_height,
            dead_relay_ids,
            replica_id,
            signature,
            findings,
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        let wire::ReplicaObservation {
            time_ms,
            confirmed_height,
            signed_height,
            dead_relay_ids,
            replica_id,
            signature,
            findings,
        } = wire;
        let observation = Observation { time_ms, confirmed_height, signed_height, dead_relay_ids, findings };
        Ok(Self { observation, replica_id, signature })
    }
}

impl WireForm for Descriptor {
    type Wire = wire::SnapshotDescriptor;

    fn to_wire(&self) -> Self::Wire {
        wire::SnapshotDescriptor {
            last_log_id: self.meta.last_log_id.to_wire(),
            membership_log_id: self.meta.last_membership.log_id().to_wire(),
            membership: Some(self.meta.last_membership.membership().to_wire()),
            height: self.height,
            next_snapshot_index: self.next_snapshot_index,
            manifest_id: self.manifest.id,
            manifest_length: self.manifest.length as u32,
            manifest_hash: self.manifest.hash.to_wire(),
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        let membership = decode_required("membership", wire.membership)?;
        let last_membership = StoredMembership::new(WireForm::from_wire(wire.membership_log_id)?, membership);
        let hash = WireForm::from_wire(wire.manifest_hash)?;
        Ok(Self {
            meta: SnapshotMeta { last_log_id: WireForm::from_wire(wire.last_log_id)?, last_membership },
            height: wire.height,
            next_snapshot_index: wire.next_snapshot_index,
            manifest: BlockRef { id: wire.manifest_id, length: wire.manifest_length as usize, hash },
        })
    }
}
