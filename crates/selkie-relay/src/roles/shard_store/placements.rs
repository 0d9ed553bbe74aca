//! Placements, which say who holds each shard of the parts that a store has. Each epoch has one file, with a record for each.
//!
//! The file is a cache: an audit finds out again whatever it has lost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Epoch, PartName, RelayId, wire};
use selkie_storage::{SegmentId, Storage, StorageError};

pub(super) const PLACEMENT_KIND: &str = "shard-placement-v1";

pub(super) type Placements = BTreeMap<PartName, Placement>;

/// One shard of a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Slot {
    /// The store that the part's name assigns it to.
    pub store_id: RelayId,
    /// The relay that has last said that it has the shard: that store, or one of its successors.
    pub holder_id: Option<RelayId>,
}

impl Slot {
    /// The name under which `relay_id` would keep this shard of the part `name`.
    pub fn get_stored_name(&self, name: &PartName, relay_id: RelayId) -> PartName {
        if relay_id == self.store_id { *name } else { name.derive_alias(self.store_id) }
    }
}

/// The default is that of a part which cannot be repaired, because it is abandoned, lost or wrongly coded, or its
/// missing stores cannot be found.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Placement {
    /// Sorted by `store_id`.
    pub slots: Vec<Slot>,
    /// Whether this relay has recomputed the part's name from all shards and these stores.
    pub is_verified: bool,
}

impl Placement {
    pub fn new(store_ids: impl IntoIterator<Item = RelayId>) -> Self {
        let slots = BTreeSet::from_iter(store_ids).into_iter().map(|store_id| Slot { store_id, holder_id: None });
        Self { slots: slots.collect(), is_verified: false }
    }

    pub fn list_store_ids(&self) -> Vec<RelayId> {
        self.slots.iter().map(|slot| slot.store_id).collect()
    }

    pub fn count_held_shards(&self, relay_id: RelayId) -> usize {
        self.slots.iter().filter(|slot| slot.holder_id == Some(relay_id)).count()
    }

    pub fn to_wire(&self, name: &PartName) -> wire::ShardPlacement {
        let to_slot =
            |slot: &Slot| wire::ShardSlot { store_id: slot.store_id.0, holder_id: slot.holder_id.map(|id| id.0) };
        let slots = self.slots.iter().map(to_slot).collect();
        wire::ShardPlacement { name: Bytes::copy_from_slice(&name.0), slots, is_verified: self.is_verified }
    }

    /// Returns `None` unless it has a name, and no or `shard_count` slots in order.
    pub fn from_wire(placement: &wire::ShardPlacement, shard_count: usize) -> Option<(PartName, Self)> {
        let wire::ShardPlacement { name, slots, is_verified } = placement;
        let to_slot =
            |slot: &wire::ShardSlot| Slot { store_id: RelayId(slot.store_id), holder_id: slot.holder_id.map(RelayId) };
        let is_valid = [0, shard_count].contains(&slots.len()) && slots.is_sorted_by(|a, b| a.store_id < b.store_id);
        let name = PartName::from_bytes(name).ok().filter(|_| is_valid)?;
        Some((name, Self { slots: slots.iter().map(to_slot).collect(), is_verified: *is_verified }))
    }
}

fn get_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: PLACEMENT_KIND, number: epoch.0 }
}

pub(super) fn read_placements(storage: &Storage, epoch: Epoch, shard_count: usize) -> Result<Placements, StorageError> {
    let mut placements = Placements::new();
    storage.inspect_segment(get_segment(epoch), |_, record| {
        placements
            .extend(wire::ShardPlacement::decode(record).ok().and_then(|it| Placement::from_wire(&it, shard_count)))
    })?;
    Ok(placements)
}

pub(super) fn write_placements(storage: &Storage, epoch: Epoch, placements: &Placements) -> Result<(), StorageError> {
    let records = placements.iter().map(|(name, placement)| placement.to_wire(name).encode_to_vec());
    storage.replace(get_segment(epoch), records).map(drop)
}

pub(super) fn remove_placements(storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
    storage.remove(get_segment(epoch))
}
