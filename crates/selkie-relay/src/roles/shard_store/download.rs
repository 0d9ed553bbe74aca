//! Reads enough shards of one part from other relays to decode it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{
    Epoch, MAX_PART_BYTES, MAX_SHARD_COUNT, MIN_RELAY_COUNT, PART_UNIT_BYTES, Part, PartLayout, PartName, RelayId, wire,
};
use selkie_storage::StorageError;

use super::assignment::Source;
use super::step::{Conditions, Step};

/// The parts whose shards are being read.
pub(super) const MAX_OPEN_DOWNLOADS: usize = 4;
/// A sender drops a frame after 60 s in its bulk queue, so a longer timeout gains nothing.
const READ_TIMEOUTS: RangeInclusive<Duration> = Duration::from_secs(30)..=Duration::from_secs(70);
/// The planned delay up to which a sender's bulk queue takes a frame.
const MAX_SENDER_QUEUE_DELAY: Duration = Duration::from_secs(20);
/// The shares of the receiver's and of the sender's bandwidth at which a shard's payload arrives. They are two thirds of
/// the bulk queue's limits, which leaves a margin for headers and other frames.
const RECEIVER_BANDWIDTH_SHARE: f64 = 1.0 / 12.0;
const SENDER_BANDWIDTH_SHARE: f64 = 0.53;

/// Returns the timeout of a read from `peer_id`, which covers the paced transfer of the largest shard.
fn compute_read_timeout(conditions: &Conditions, own_id: RelayId, peer_id: RelayId) -> Duration {
    let get_byte_rate = |relay_id| {
        let relay = conditions.directory.get_relay(relay_id);
        relay.map_or(wire::Capacity::DEFAULT, |it| it.get_own_limit()).compute_byte_rate()
    };
    let byte_rate =
        f64::min(RECEIVER_BANDWIDTH_SHARE * get_byte_rate(own_id), SENDER_BANDWIDTH_SHARE * get_byte_rate(peer_id));
    let timeout = MAX_SENDER_QUEUE_DELAY + Duration::from_secs_f64(MAX_PART_BYTES as f64 / byte_rate);
    timeout.clamp(*READ_TIMEOUTS.start(), *READ_TIMEOUTS.end())
}

pub(super) fn serve_read(step: &mut Step, peer_id: RelayId, read: wire::ShardRead) -> Result<(), StorageError> {
    if let Ok(name) = PartName::from_bytes(&read.name) {
        let result = step.archive.read_shard(step.storage, Epoch(read.epoch), &name);
        // The peer then asks another source at once.
        let shard = result.as_ref().ok().cloned().flatten();
        step.outputs.push((peer_id, Body::Shard(wire::RepairShard { name: read.name, shard })));
        result?;
    }
    Ok(())
}

/// Returns the shards that suffice to decode a part of `shard_count`.
pub(super) fn count_data_shards(shard_count: usize) -> usize {
    PartLayout::new(shard_count, PART_UNIT_BYTES).map_or(shard_count, PartLayout::data_shard_count)
}

/// Returns the part for which `shard` of `store_id` is valid. No log records a layout, but the name covers it.
pub(super) fn identify_part(epoch: Epoch, name: PartName, store_id: RelayId, shard: &wire::Shard) -> Option<Part> {
    let layouts = (MIN_RELAY_COUNT..=MAX_SHARD_COUNT).rev().flat_map(|shard_count| {
        let sizes = (PART_UNIT_BYTES..=MAX_PART_BYTES).step_by(PART_UNIT_BYTES);
        sizes.filter_map(move |part_bytes| PartLayout::new(shard_count, part_bytes).ok())
    });
    let mut parts =
        layouts.filter(|it| it.shard_bytes() == shard.data.len()).map(|layout| Part { epoch, layout, name });
    parts.find(|part| part.verify_shard(store_id, shard).is_ok())
}

pub(super) struct Download {
    epoch: Epoch,
    name: PartName,
    /// The numbers of shards, and of relays that supply them, at which it stops asking. The first shard can raise the former.
    goal: (usize, usize),
    unasked_sources: Vec<Source>,
    open_reads: Vec<(Source, Duration)>,
    /// Known from the first shard on.
    part: Option<Part>,
    /// By their named stores.
    pub shards: BTreeMap<RelayId, wire::Shard>,
    supplier_ids: BTreeSet<RelayId>,
}

impl Download {
    pub fn new(epoch: Epoch, name: PartName, unasked_sources: Vec<Source>, goal: (usize, usize)) -> Self {
        let (open_reads, part, shards, supplier_ids) = Default::default();
        Self { epoch, name, goal, unasked_sources, open_reads, part, shards, supplier_ids }
    }

    /// Returns the part once its shards decode it, and enough relays have supplied them.
    pub fn get_part(&self) -> Option<Part> {
        self.part
            .filter(|it| self.shards.len() >= it.layout.data_shard_count() && self.supplier_ids.len() >= self.goal.1)
    }

    fn add_shard(&mut self, source: Source, shard: Option<wire::Shard>) {
        if let Some(shard) = shard
            && let Some(part) = identify_part(self.epoch, self.name, source.slot.store_id, &shard)
        {
            (self.part, self.goal.0) = (Some(part), self.goal.0.max(part.layout.data_shard_count()));
            self.shards.insert(source.slot.store_id, shard);
            self.supplier_ids.insert(source.relay_id);
        }
    }

    pub fn handle_shard(&mut self, peer_id: RelayId, answer: &wire::RepairShard) {
        let is_asked = |(source, _): &(Source, _)| {
            source.relay_id == peer_id && source.slot.get_stored_name(&self.name, peer_id).0[..] == answer.name
        };
        if let Some(index) = self.open_reads.iter().position(is_asked) {
            let (source, _) = self.open_reads.swap_remove(index);
            self.add_shard(source, answer.shard.clone());
        }
    }

    /// Removes the source that adds most to what is received or requested, unless that already meets the goal.
    fn take_source(&mut self, own_id: RelayId) -> Option<Source> {
        let open_sources = self.open_reads.iter().map(|(source, _)| source);
        let store_ids =
            BTreeSet::from_iter(self.shards.keys().copied().chain(open_sources.clone().map(|it| it.slot.store_id)));
        let relay_ids =
            BTreeSet::from_iter(self.supplier_ids.iter().copied().chain(open_sources.map(|it| it.relay_id)));
        let gains = self.unasked_sources.iter().enumerate().map(|(index, source)| {
            let adds_shard = store_ids.len() < self.goal.0 && !store_ids.contains(&source.slot.store_id);
            let adds_supplier = relay_ids.len() < self.goal.1 && !relay_ids.contains(&source.relay_id);
            // Each relay starts with the ids after its own, which spreads the reads.
            let distance = source.relay_id.0.wrapping_sub(own_id.0);
            (usize::from(adds_shard) + usize::from(adds_supplier), std::cmp::Reverse(distance), index)
        });
        let (.., index) = gains.max().filter(|&(gain, ..)| gain > 0)?;
        Some(self.unasked_sources.swap_remove(index))
    }

    /// Returns whether answers are outstanding.
    pub fn send_requests(&mut self, step: &mut Step) -> bool {
        let conditions = step.conditions;
        self.open_reads.retain(|(it, deadline)| conditions.uptime < *deadline && conditions.is_reachable(it.relay_id));
        while let Some(source) = self.take_source(step.own_id) {
            let name = source.slot.get_stored_name(&self.name, source.relay_id);
            if source.relay_id == step.own_id {
                self.add_shard(source, step.archive.read_shard(step.storage, self.epoch, &name).ok().flatten());
            } else if conditions.is_reachable(source.relay_id) {
                let read = wire::ShardRead { epoch: self.epoch.0, name: Bytes::copy_from_slice(&name.0) };
                step.outputs.push((source.relay_id, Body::Read(read)));
                let timeout = compute_read_timeout(conditions, step.own_id, source.relay_id);
                self.open_reads.push((source, conditions.uptime + timeout));
            }
        }
        !self.open_reads.is_empty()
    }
}
