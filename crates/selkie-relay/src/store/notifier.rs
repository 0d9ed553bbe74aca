//! Tells registered fanouts about messages. For each fanout the nearest store pushes the body, before its fsync; the
//! others announce the message after theirs, so that the fanout can fetch it if the push fails.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message};
use selkie_protocol::{Epoch, Group, Rejection, RelayId, STORE_GROUP_SIZE, TagPrefix};
use selkie_storage::Location;
use smallvec::{SmallVec, smallvec};

use super::entry::{Entry, MAX_PAGE_BYTES, MAX_PAGE_ENTRIES, check_count};
use super::log::Record;
use super::open_index::OpenIndexes;
use super::ranking::Ranking;
use crate::context::Context;

/// Registrations in one epoch. Each relay of the roster gets an equal share.
const MAX_EPOCH_REGISTRATIONS: usize = 1 << 20;
/// Epochs with registrations of one fanout: two open ones, three ahead, and slack for clocks.
const MAX_REGISTERED_EPOCHS: usize = 8;
/// The second nearest store announces at the next tick. The rest matter only if both fail, and batch for this long.
const BACKUP_ANNOUNCE_DELAY: Duration = Duration::from_secs(1);
/// A replay sends each fanout this many entries per tick.
const REPLAY_ENTRIES_PER_TICK: usize = 1024;

/// What the store remembers about a message between its push and its announcement.
pub(super) struct Notice {
    /// The group index and id of the stores that could push it.
    stores: SmallVec<[(usize, RelayId); STORE_GROUP_SIZE]>,
    /// Sorted.
    pushed_fanouts: SmallVec<[RelayId; 4]>,
}

impl Notice {
    /// For a message that no store pushes now, which `store_id` therefore announces to every fanout at once.
    pub fn without_push(store_id: RelayId) -> Self {
        Self { stores: smallvec![(0, store_id)], pushed_fanouts: SmallVec::new() }
    }

    pub fn is_pushed_to(&self, fanout: RelayId) -> bool {
        self.pushed_fanouts.binary_search(&fanout).is_ok()
    }
}

#[derive(Default)]
struct EpochRegistrations {
    /// Each prefix's fanouts, sorted by id. Most prefixes are padding or have two subscribers.
    fanouts: HashMap<TagPrefix, SmallVec<[(RelayId, Ranking); 2]>>,
    counts: BTreeMap<RelayId, usize>,
}

impl EpochRegistrations {
    fn release_prefixes(&mut self, fanout: RelayId, prefixes: Vec<TagPrefix>) {
        let Some(count) = self.counts.get_mut(&fanout) else { return };
        for prefix in prefixes {
            let Some(fanouts) = self.fanouts.get_mut(&prefix) else { continue };
            if let Ok(index) = fanouts.binary_search_by_key(&fanout, |&(id, _)| id) {
                fanouts.remove(index);
                *count -= 1;
            }
            if fanouts.is_empty() {
                self.fanouts.remove(&prefix);
            }
        }
    }
}

/// How many prefixes one fanout may register at one store in an epoch whose roster has `relay_count` relays.
pub(crate) fn get_registration_share(relay_count: usize) -> usize {
    MAX_EPOCH_REGISTRATIONS / relay_count
}

#[derive(Default)]
struct PushBatch {
    messages: Vec<Bytes>,
    byte_count: usize,
}

struct AnnounceBatch {
    entries: Vec<Entry>,
    pushers: Vec<u32>,
    send_time: Duration,
}

#[derive(Default)]
pub(super) struct Notifier {
    registrations: BTreeMap<Epoch, EpochRegistrations>,
    pushes: BTreeMap<RelayId, PushBatch>,
    announcements: BTreeMap<(Epoch, RelayId), AnnounceBatch>,
    /// For each unfinished replay, the location at which it continues.
    replays: BTreeMap<(Epoch, RelayId), BTreeMap<TagPrefix, Location>>,
}

pub(super) fn send_to_fanout(context: &mut Context, fanout: RelayId, body: fanout_message::Body) {
    context.send(fanout, Body::Fanout(wire::FanoutMessage { body: Some(body) }));
}

fn send_push(context: &mut Context, fanout: RelayId, batch: PushBatch) {
    send_to_fanout(context, fanout, fanout_message::Body::Push(wire::Push { messages: batch.messages }));
}

fn send_announce(context: &mut Context, (epoch, fanout): (Epoch, RelayId), entries: &[Entry], pushers: Vec<u32>) {
    let announce = wire::Announce { epoch: epoch.0, entries: Entry::encode_list(entries), pushers };
    send_to_fanout(context, fanout, fanout_message::Body::Announce(announce));
}

/// Announces the next entries of `replay`, and removes the prefixes that it finishes.
fn continue_replay(
    context: &mut Context,
    indexes: &OpenIndexes,
    key: (Epoch, RelayId),
    replay: &mut BTreeMap<TagPrefix, Location>,
) {
    let Some(index) = indexes.get(&key.0) else { return replay.clear() };
    let mut entries = Vec::new();
    while let Some((prefix, location)) = replay.pop_first() {
        let first = Entry::make_lower_bound(prefix, location);
        entries.extend(index.list_entries(first, REPLAY_ENTRIES_PER_TICK + 1 - entries.len()));
        if let Some(&next) = entries.get(REPLAY_ENTRIES_PER_TICK) {
            entries.pop();
            replay.insert(prefix, next.location);
            break;
        }
    }
    if !entries.is_empty() {
        send_announce(context, key, &entries, vec![context.id.0; entries.len()]);
    }
}

impl Notifier {
    /// Records the fanout's prefixes and starts their replay. `relay_count` is the size of the roster.
    pub fn register_prefixes(
        &mut self,
        context: &mut Context,
        indexes: &OpenIndexes,
        fanout: RelayId,
        request: wire::RegisterPrefixes,
        relay_count: usize,
    ) -> Result<(), Rejection> {
        let epoch = Epoch(request.epoch);
        let prefixes = TagPrefix::decode_list(&request.prefixes)?;
        let released_prefixes = TagPrefix::decode_list(&request.released_prefixes)?;
        let others =
            self.registrations.iter().filter(|&(&key, other)| key != epoch && other.counts.contains_key(&fanout));
        check_count("registered epochs", others.count() + 1, MAX_REGISTERED_EPOCHS)?;
        let registrations = self.registrations.entry(epoch).or_default();
        registrations.release_prefixes(fanout, released_prefixes);
        let count = registrations.counts.entry(fanout).or_default();
        let max_count = get_registration_share(relay_count);
        let mut replay = BTreeMap::new();
        for (prefix, ranking) in prefixes.into_iter().zip(request.rankings) {
            if *count >= max_count && !registrations.fanouts.contains_key(&prefix) {
                continue;
            }
            let fanouts = registrations.fanouts.entry(prefix).or_default();
            match fanouts.binary_search_by_key(&fanout, |&(id, _)| id) {
                Ok(index) => fanouts[index].1 = Ranking(ranking),
                Err(_) if *count >= max_count => continue,
                Err(index) => {
                    fanouts.insert(index, (fanout, Ranking(ranking)));
                    *count += 1;
                }
            }
            if indexes.get(&epoch).is_some_and(|index| index.contains_prefix(prefix)) {
                replay.insert(prefix, Location::FIRST);
            }
        }
        continue_replay(context, indexes, (epoch, fanout), &mut replay);
        if !replay.is_empty() {
            self.replays.entry((epoch, fanout)).or_default().append(&mut replay);
        }
        Ok(())
    }

    /// Queues a push for each fanout to which this store is the nearest of `named_stores`.
    pub fn push_message(
        &mut self,
        context: &mut Context,
        (epoch, prefix): (Epoch, TagPrefix),
        record: &Record,
        group: Group,
        named_stores: &[RelayId],
    ) -> Notice {
        let own_id = context.id;
        let can_push = |id: RelayId| id == own_id || (named_stores.contains(&id) && context.peers.is_reachable(id));
        let stores: SmallVec<_> = group.ids().enumerate().filter(|&(_, id)| can_push(id)).collect();
        let is_pusher = |&(_, ranking): &(RelayId, Ranking)| ranking.select_nearest(&stores)[0] == Some(own_id);
        let pushed_fanouts: SmallVec<_> =
            list_fanouts(&self.registrations, epoch, prefix).filter(is_pusher).map(|(fanout, _)| fanout).collect();
        for &fanout in &pushed_fanouts {
            let batch = self.pushes.entry(fanout).or_default();
            if batch.byte_count >= MAX_PAGE_BYTES {
                send_push(context, fanout, std::mem::take(batch));
            }
            batch.messages.push(record.get_message());
            batch.byte_count += record.as_ref().len();
        }
        Notice { stores, pushed_fanouts }
    }

    /// Queues an announcement for each fanout that this store has not pushed the message to.
    pub fn announce_message(&mut self, context: &mut Context, epoch: Epoch, entry: Entry, notice: &Notice) {
        for (fanout, ranking) in list_fanouts(&self.registrations, epoch, entry.prefix) {
            if notice.is_pushed_to(fanout) {
                continue;
            }
            let nearest_stores = ranking.select_nearest(&notice.stores);
            let delay = if nearest_stores.contains(&Some(context.id)) { Duration::ZERO } else { BACKUP_ANNOUNCE_DELAY };
            let batch = self.announcements.entry((epoch, fanout)).or_insert_with(|| AnnounceBatch {
                entries: Vec::new(),
                pushers: Vec::new(),
                send_time: Duration::MAX,
            });
            if batch.entries.len() == MAX_PAGE_ENTRIES {
                let entries = std::mem::take(&mut batch.entries);
                send_announce(context, (epoch, fanout), &entries, std::mem::take(&mut batch.pushers));
            }
            batch.entries.push(entry);
            batch.pushers.push(nearest_stores[0].unwrap_or(context.id).0);
            batch.send_time = batch.send_time.min(context.uptime + delay);
        }
    }

    pub fn send_pushes(&mut self, context: &mut Context) {
        for (fanout, batch) in std::mem::take(&mut self.pushes) {
            send_push(context, fanout, batch);
        }
    }

    /// Sends the announcements that are due, and the next page of each replay.
    pub fn handle_tick(&mut self, context: &mut Context, indexes: &OpenIndexes) {
        let uptime = context.uptime;
        for (key, batch) in self.announcements.extract_if(.., |_, batch| uptime >= batch.send_time) {
            send_announce(context, key, &batch.entries, batch.pushers);
        }
        self.replays.retain(|&key, replay| {
            if context.peers.is_reachable(key.1) {
                continue_replay(context, indexes, key, replay);
            }
            !replay.is_empty() && indexes.contains_key(&key.0)
        });
    }

    /// Drops the registrations of `fanout`, which sends those that it still needs on its next link.
    pub fn remove_fanout(&mut self, fanout: RelayId) {
        for registrations in self.registrations.values_mut().filter(|epoch| epoch.counts.contains_key(&fanout)) {
            registrations.release_prefixes(fanout, registrations.fanouts.keys().copied().collect());
            registrations.counts.remove(&fanout);
        }
    }

    /// Drops the registrations of the epochs for which `is_kept` does not hold.
    pub fn retain_epochs(&mut self, is_kept: impl Fn(Epoch) -> bool) {
        self.registrations.retain(|&epoch, _| is_kept(epoch));
    }
}

fn list_fanouts(
    registrations: &BTreeMap<Epoch, EpochRegistrations>,
    epoch: Epoch,
    prefix: TagPrefix,
) -> impl Iterator<Item = (RelayId, Ranking)> {
    registrations.get(&epoch).and_then(|epoch| epoch.fanouts.get(&prefix)).into_iter().flatten().copied()
}
