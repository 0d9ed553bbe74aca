//! Asks relays which of some shards they have. It sends tags, so a relay learns no name that it does not know.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::shard_repair_message::Body;
use selkie_protocol::{Epoch, PartName, RelayId, hash_parts, take_prefix, wire};
use selkie_storage::StorageError;

use super::archive::IndexKey;
use super::step::Step;

const SEARCH_DOMAIN: &str = "selkie shard search v1";
const MATCH_DOMAIN: &str = "selkie shard match v1";
const MAX_OPEN_SEARCHES: usize = 16;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
/// After that timeout a peer is skipped for this long, or until its next message. Audits run one at a time.
const SILENT_PERIOD: Duration = Duration::from_secs(60);
/// Decoys fill a search to this many tags, or to the next power of two.
const MIN_TAG_COUNT: usize = 16;

type SearchTag = [u8; 8];

fn derive_tag(domain: &str, searcher_id: RelayId, other_id: RelayId, key: &IndexKey) -> SearchTag {
    take_prefix(&hash_parts(domain, &[&searcher_id.0.to_le_bytes(), &other_id.0.to_le_bytes(), key]))
}

pub(super) fn serve_search(step: &mut Step, peer_id: RelayId, search: &wire::ShardTags) -> Result<(), StorageError> {
    let tags = BTreeSet::<&SearchTag>::from_iter(search.tags.as_chunks().0);
    let mut keys = step.archive.list_keys(step.storage, Epoch(search.epoch))?;
    keys.retain(|key| tags.contains(&derive_tag(SEARCH_DOMAIN, peer_id, step.own_id, key)));
    let tags = keys.iter().flat_map(|key| derive_tag(MATCH_DOMAIN, peer_id, step.own_id, key)).collect();
    let is_full = !step.quota.has_room_for_rebuild();
    let may_lack_shards = search.epoch < step.conditions.lost_end_epoch.0;
    step.outputs.push((peer_id, Body::Matches(wire::ShardTags { tags, is_full, may_lack_shards, ..*search })));
    Ok(())
}

/// Asks each relay at most once.
#[derive(Default)]
pub(super) struct Survey {
    epoch: Epoch,
    /// Whether the relay searches for shards that it has lost.
    is_loss: bool,
    /// Each relay is asked for these, and for its own in `unanswered_keys`.
    common_keys: Vec<IndexKey>,
    unanswered_keys: BTreeMap<RelayId, BTreeSet<IndexKey>>,
    deadlines: BTreeMap<RelayId, Duration>,
    holder_ids: BTreeMap<IndexKey, Vec<RelayId>>,
    /// Whether each relay that has answered has room for a further shard.
    has_room: BTreeMap<RelayId, bool>,
    /// Those of them that may have lost shards of the epoch.
    lacking_ids: BTreeSet<RelayId>,
}

impl Survey {
    pub fn new<'a>(epoch: Epoch, is_loss: bool, common_names: impl IntoIterator<Item = &'a PartName>) -> Self {
        let common_keys = common_names.into_iter().map(|name| take_prefix(&name.0)).collect();
        Self { epoch, is_loss, common_keys, ..Self::default() }
    }

    /// Has `peer_id` asked for the common names, and for `name`.
    pub fn add_query(&mut self, peer_id: RelayId, name: Option<PartName>) {
        self.unanswered_keys.entry(peer_id).or_default().extend(name.map(|name| take_prefix(&name.0)));
    }

    /// Answers for the relay itself.
    pub fn add_own_answer(&mut self, step: &Step, keys: &BTreeSet<IndexKey>) {
        self.unanswered_keys.remove(&step.own_id);
        self.has_room.insert(step.own_id, step.quota.has_room_for_rebuild());
        keys.iter().for_each(|&key| self.holder_ids.entry(key).or_default().push(step.own_id));
    }

    /// In the order of their answers.
    pub fn list_holders(&self, name: &PartName) -> &[RelayId] {
        self.holder_ids.get(&take_prefix(&name.0)).map_or(&[], Vec::as_slice)
    }

    pub fn has_answered(&self, peer_id: RelayId) -> bool {
        self.has_room.contains_key(&peer_id)
    }

    /// Whether `peer_id` can have had a shard for which it has sent no match.
    pub fn is_suspect(&self, peer_id: RelayId) -> bool {
        !self.has_answered(peer_id) || self.lacking_ids.contains(&peer_id)
    }

    pub fn has_room(&self, peer_id: RelayId) -> bool {
        self.has_room.get(&peer_id) == Some(&true)
    }

    pub fn handle_matches(&mut self, step: &Step, peer_id: RelayId, matches: &wire::ShardTags) {
        if (matches.epoch, matches.is_loss) != (self.epoch.0, self.is_loss) || self.deadlines.remove(&peer_id).is_none()
        {
            return;
        }
        self.has_room.insert(peer_id, !matches.is_full);
        self.lacking_ids.extend(matches.may_lack_shards.then_some(peer_id));
        let tags = BTreeSet::<&SearchTag>::from_iter(matches.tags.as_chunks().0);
        let mut keys = self.unanswered_keys.remove(&peer_id).unwrap_or_default();
        keys.extend(&self.common_keys);
        for key in keys.into_iter().filter(|key| tags.contains(&derive_tag(MATCH_DOMAIN, step.own_id, peer_id, key))) {
            self.holder_ids.entry(key).or_default().push(peer_id);
        }
    }

    /// Returns whether answers are outstanding.
    pub fn send_requests(&mut self, step: &mut Step) -> bool {
        let conditions = step.conditions;
        self.unanswered_keys.retain(|&peer_id, _| {
            if self.deadlines.get(&peer_id).is_some_and(|&deadline| conditions.uptime >= deadline) {
                step.silent_peers.insert(peer_id, conditions.uptime + SILENT_PERIOD);
            }
            !step.silent_peers.contains_key(&peer_id)
                && conditions.is_reachable(peer_id)
                && !conditions.legacy_ids.contains(&peer_id)
        });
        self.deadlines.retain(|peer_id, _| self.unanswered_keys.contains_key(peer_id));
        for (&peer_id, keys) in &self.unanswered_keys {
            if self.deadlines.len() >= MAX_OPEN_SEARCHES || self.deadlines.contains_key(&peer_id) {
                continue;
            }
            let to_tag = |key: &IndexKey| derive_tag(SEARCH_DOMAIN, step.own_id, peer_id, key);
            let mut tags = BTreeSet::from_iter(keys.iter().chain(&self.common_keys).map(to_tag));
            let (key, decoy_count) =
                (step.derive_key(self.epoch), tags.len().next_power_of_two().max(MIN_TAG_COUNT) - tags.len());
            tags.extend((0..decoy_count).map(|index| to_tag(&key.derive_decoy(index))));
            let (tags, is_loss) = (tags.into_iter().flatten().collect(), self.is_loss);
            let search = wire::ShardTags { epoch: self.epoch.0, tags, is_loss, ..Default::default() };
            step.outputs.push((peer_id, Body::Search(search)));
            self.deadlines.insert(peer_id, conditions.uptime + SEARCH_TIMEOUT);
        }
        !self.deadlines.is_empty()
    }
}
