//! Rebuilds the lost shards of one epoch from the other stores of their parts.
//!
//! No store knows the others, so the search goes to every relay. It has tags instead of names, and only a relay that has a
//! part can recognize its tag and answer it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{
    Epoch, MAX_PART_BYTES, MAX_SHARD_COUNT, MIN_RELAY_COUNT, PART_UNIT_BYTES, Part, PartLayout, PartName, RelayId,
    decode_shards, encode_shards, hash_parts, take_prefix, wire,
};
use selkie_storage::StorageError;

use super::archive::IndexKey;
use super::manifests::PaddedPath;
use super::step::Step;

const SEARCH_DOMAIN: &str = "selkie shard search v1";
const MATCH_DOMAIN: &str = "selkie shard match v1";
const MAX_OPEN_SEARCHES: usize = 16;
/// The parts whose shards are being read.
const MAX_OPEN_PARTS: usize = 4;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(30);

type SearchTag = [u8; 8];

fn derive_tag(domain: &str, searcher_id: RelayId, other_id: RelayId, key: &IndexKey) -> SearchTag {
    take_prefix(&hash_parts(domain, &[&searcher_id.0.to_le_bytes(), &other_id.0.to_le_bytes(), key]))
}

pub(super) fn serve_search(step: &mut Step, peer_id: RelayId, search: &wire::ShardTags) -> Result<(), StorageError> {
    let tags = BTreeSet::<&SearchTag>::from_iter(search.tags.as_chunks().0);
    let mut keys = step.archive.list_keys(step.storage, Epoch(search.epoch))?;
    keys.retain(|key| tags.contains(&derive_tag(SEARCH_DOMAIN, peer_id, step.own_id, key)));
    let tags = keys.iter().flat_map(|key| derive_tag(MATCH_DOMAIN, peer_id, step.own_id, key)).collect();
    step.outputs.push((peer_id, Body::Matches(wire::ShardTags { epoch: search.epoch, tags })));
    Ok(())
}

pub(super) fn serve_read(step: &mut Step, peer_id: RelayId, read: wire::ShardRead) -> Result<(), StorageError> {
    if let Ok(name) = PartName::from_bytes(&read.name) {
        let shard = step.archive.read_shard(step.storage, Epoch(read.epoch), &name)?;
        step.outputs.push((peer_id, Body::Shard(wire::RepairShard { name: read.name, shard })));
    }
    Ok(())
}

/// Returns the part for which `shard` of `store_id` is valid. No log records a layout, but the name covers it.
fn identify_part(epoch: Epoch, name: PartName, store_id: RelayId, shard: &wire::Shard) -> Option<Part> {
    let layouts = (MIN_RELAY_COUNT..=MAX_SHARD_COUNT).rev().flat_map(|shard_count| {
        let sizes = (PART_UNIT_BYTES..=MAX_PART_BYTES).step_by(PART_UNIT_BYTES);
        sizes.filter_map(move |part_bytes| PartLayout::new(shard_count, part_bytes).ok())
    });
    let mut parts =
        layouts.filter(|it| it.shard_bytes() == shard.data.len()).map(|layout| Part { epoch, layout, name });
    parts.find(|part| part.verify_shard(store_id, shard).is_ok())
}

struct LostShard {
    path: PaddedPath,
    /// The stores that have the part, and were not asked for their shards yet.
    source_ids: Vec<RelayId>,
    read_deadlines: BTreeMap<RelayId, Duration>,
    /// Known from the first shard on.
    part: Option<Part>,
    shards: BTreeMap<usize, Bytes>,
}

impl LostShard {
    /// Counts the shards that are neither received nor requested. Before the layout is known, that is the first.
    fn count_needed_reads(&self) -> usize {
        let needed_count = self.part.map_or(1, |part| part.layout.data_shard_count());
        needed_count.saturating_sub(self.shards.len() + self.read_deadlines.len())
    }

    /// Returns `None` if the sender has not coded the part correctly.
    fn decode_shard(&self, part: &Part, own_id: RelayId) -> Option<wire::Shard> {
        let path_bytes =
            part.layout.shard_count().next_power_of_two().ilog2() as usize * size_of::<selkie_protocol::Hash>();
        let path = Bytes::copy_from_slice(&self.path[..path_bytes]);
        let shards = (0..).zip(encode_shards(part.layout, decode_shards(part.layout, &self.shards)?));
        let mut candidates = shards.map(|(index, data)| wire::Shard { index, path: path.clone(), data });
        candidates.find(|shard| part.verify_shard(own_id, shard).is_ok())
    }
}

/// One attempt, which asks each reachable relay once.
pub(super) struct Rebuild {
    pub epoch: Epoch,
    lost_shards: BTreeMap<PartName, LostShard>,
    unasked_ids: Vec<RelayId>,
    search_deadlines: BTreeMap<RelayId, Duration>,
}

impl Rebuild {
    pub fn new(step: &Step, epoch: Epoch, paths: BTreeMap<PartName, PaddedPath>) -> Self {
        let create_shard = |path| LostShard {
            path,
            source_ids: Vec::new(),
            read_deadlines: BTreeMap::new(),
            part: None,
            shards: BTreeMap::new(),
        };
        Self {
            epoch,
            lost_shards: paths.into_iter().map(|(name, path)| (name, create_shard(path))).collect(),
            unasked_ids: step.conditions.reachable_ids.clone(),
            search_deadlines: BTreeMap::new(),
        }
    }

    pub fn handle_matches(&mut self, step: &Step, peer_id: RelayId, matches: &wire::ShardTags) {
        if matches.epoch != self.epoch.0 || self.search_deadlines.remove(&peer_id).is_none() {
            return;
        }
        let tags = BTreeSet::<&SearchTag>::from_iter(matches.tags.as_chunks().0);
        for (name, lost) in &mut self.lost_shards {
            if tags.contains(&derive_tag(MATCH_DOMAIN, step.own_id, peer_id, &take_prefix(&name.0))) {
                lost.source_ids.push(peer_id);
            }
        }
    }

    pub fn handle_shard(
        &mut self,
        step: &mut Step,
        peer_id: RelayId,
        answer: wire::RepairShard,
    ) -> Result<(), StorageError> {
        let Ok(name) = PartName::from_bytes(&answer.name) else { return Ok(()) };
        let Some(lost) = self.lost_shards.get_mut(&name) else { return Ok(()) };
        let Some(shard) = lost.read_deadlines.remove(&peer_id).and(answer.shard) else { return Ok(()) };
        let Some(part) = identify_part(self.epoch, name, peer_id, &shard) else { return Ok(()) };
        lost.part = Some(part);
        lost.shards.insert(shard.index as usize, shard.data);
        if lost.shards.len() < part.layout.data_shard_count() || !step.quota.can_store_rebuilt_shard() {
            return Ok(());
        }
        let shard = lost.decode_shard(&part, step.own_id);
        self.lost_shards.remove(&name);
        step.quota.charge_rebuilt_shard(part.layout);
        step.archive.append_shards(step.storage, self.epoch, &BTreeMap::from_iter(shard.map(|shard| (name, shard))))
    }

    /// Returns whether the attempt goes on.
    pub fn send_requests(&mut self, step: &mut Step) -> bool {
        if !self.lost_shards.is_empty() && !step.quota.can_store_rebuilt_shard() {
            if !step.quota.has_room_for_rebuild() {
                tracing::warn!(epoch = %self.epoch, "the shards' share of the disk budget has no room for the lost ones");
            }
            return false;
        }
        let (uptime, reachable_ids) = (step.conditions.uptime, &step.conditions.reachable_ids);
        let is_open = |id: &RelayId, deadline: &mut Duration| uptime < *deadline && reachable_ids.contains(id);
        self.search_deadlines.retain(is_open);
        while self.search_deadlines.len() < MAX_OPEN_SEARCHES
            && !self.lost_shards.is_empty()
            && let Some(peer_id) = self.unasked_ids.pop()
        {
            let keys = self.lost_shards.keys().map(|name| take_prefix(&name.0));
            let tags = BTreeSet::from_iter(keys.map(|key| derive_tag(SEARCH_DOMAIN, step.own_id, peer_id, &key)));
            let search = wire::ShardTags { epoch: self.epoch.0, tags: tags.into_iter().flatten().collect() };
            step.outputs.push((peer_id, Body::Search(search)));
            self.search_deadlines.insert(peer_id, uptime + SEARCH_TIMEOUT);
        }
        let is_searching = !self.search_deadlines.is_empty();
        self.lost_shards.retain(|_, lost| {
            lost.read_deadlines.retain(is_open);
            is_searching || lost.source_ids.len() >= lost.count_needed_reads()
        });
        // A part that waits for further sources stays open, which bounds the shards in memory.
        let is_started = |lost: &LostShard| !lost.shards.is_empty() || !lost.read_deadlines.is_empty();
        let mut open_count = self.lost_shards.values().filter(|lost| is_started(lost)).count();
        for (name, lost) in self.lost_shards.iter_mut().filter(|(_, lost)| !lost.source_ids.is_empty()) {
            if !is_started(lost) && open_count >= MAX_OPEN_PARTS {
                continue;
            }
            open_count += usize::from(!is_started(lost));
            while lost.count_needed_reads() > 0
                && let Some(peer_id) = lost.source_ids.pop()
            {
                let read = wire::ShardRead { epoch: self.epoch.0, name: Bytes::copy_from_slice(&name.0) };
                step.outputs.push((peer_id, Body::Read(read)));
                lost.read_deadlines.insert(peer_id, uptime + READ_TIMEOUT);
            }
        }
        !self.lost_shards.is_empty()
    }
}
