//! Which stores a wave asks for each gap.
//!
//! All gaps of channels rank the stores alike, which makes their batches few. An inbox's gaps each get a request of their
//! own, in random order and if possible to a store that the round has not asked yet, so that no store can tell that two
//! epochs have one reader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::SliceRandom;
use selkie_protocol::{COMPLETE_STORE_QUORUM, Epoch, RelayId, RelayInfo};

use super::batch::{Batch, BatchState, Batches, Entry};
use super::gap::{Gap, Quorum};
use crate::NetworkView;
use crate::core::context::Context;
use crate::core::requests::Requests;
use crate::draw::DrawKeys;

/// Waves that ask one store per gap, before the one that asks all.
const NARROW_WAVE_COUNT: u32 = 3;
/// Prefixes per request, padding included. With the known ids, a request stays within a frame.
const MAX_BATCH_PREFIXES: usize = 4096;
/// Stores whose distances differ by less are drawn at random.
const DISTANCE_STEP_MS: u128 = 60;

pub struct Planner {
    wave_count: u32,
    /// The epoch as of which the round's custodians are chosen, so that no store answers twice.
    custody_epoch: Epoch,
    asked_stores: BTreeSet<RelayId>,
    /// These could match a read that they pass on with one that they serve.
    pub open_epoch_stores: BTreeSet<RelayId>,
}

impl Planner {
    pub fn new(custody_epoch: Epoch) -> Self {
        Self { wave_count: 0, custody_epoch, asked_stores: BTreeSet::new(), open_epoch_stores: BTreeSet::new() }
    }

    pub fn has_further_waves(&self) -> bool {
        self.wave_count <= NARROW_WAVE_COUNT
    }

    /// Assigns each open gap to its next stores, and queues the reads in `batches`.
    pub fn plan_wave(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        view: &NetworkView,
        gaps: &mut [Gap],
        batches: &mut Batches,
    ) {
        self.wave_count += 1;
        let (now, network_time) = (context.now, context.get_network_time());
        let keys = DrawKeys::new(&view.directory, network_time.epoch());
        let get_distance = |store: &RelayInfo| view.get_round_trip(&store.region).as_millis() / DISTANCE_STEP_MS;
        let get_health = |store: &RelayInfo| {
            (requests.connections.is_avoided(now, store.id), requests.connections.is_proxy(store.id))
        };

        let (mut ranks, mut entries) = (BTreeMap::new(), BTreeMap::<_, (&Arc<RelayInfo>, Vec<Entry>)>::new());
        for (gap_index, gap) in gaps.iter_mut().enumerate().filter(|(_, gap)| !gap.is_closed && !gap.prefix.is_inbox())
        {
            let rank = |store: &RelayInfo, _| {
                let draw_rank = || (get_health(store), get_distance(store), keys.draw_key(store, &mut context.rng));
                *ranks.entry(store.id).or_insert_with(draw_rank)
            };
            let is_open = gap.epoch >= network_time.first_unfrozen_epoch();
            for (store, entry) in self.select_stores(view, gap_index, gap, is_open, rank) {
                entries.entry((store.id, is_open)).or_insert((store, Vec::new())).1.push(entry);
            }
        }
        for (store, entries) in entries.into_values() {
            for chunk in entries.chunks(MAX_BATCH_PREFIXES) {
                batches.push(BatchState::Queued, Batch::with_padding(context, view, store, chunk));
            }
        }

        let mut inbox_reads = Vec::new();
        for (gap_index, gap) in gaps.iter_mut().enumerate().filter(|(_, gap)| !gap.is_closed && gap.prefix.is_inbox()) {
            // By distance alone, a few stores would get most of a long absence.
            let rank = |store: &RelayInfo, is_asked: bool| {
                let distance = if is_asked { u128::MAX } else { get_distance(store) };
                (get_health(store), distance, keys.draw_key(store, &mut context.rng))
            };
            let reads = self.select_stores(view, gap_index, gap, false, rank);
            inbox_reads.extend(reads.into_iter().map(|(store, entry)| (store.clone(), entry)));
        }
        inbox_reads.shuffle(&mut context.rng);
        batches.add_inbox_reads(inbox_reads);
    }

    /// `rank` is also told whether the round has asked the store for any gap.
    fn select_stores<'a, K: Ord>(
        &mut self,
        view: &'a NetworkView,
        gap_index: usize,
        gap: &mut Gap,
        is_open_channel: bool,
        mut rank: impl FnMut(&RelayInfo, bool) -> K,
    ) -> Vec<(&'a Arc<RelayInfo>, Entry)> {
        let custodians = view.directory.get_custodians(gap.epoch, gap.prefix, self.custody_epoch);
        self.open_epoch_stores.extend(custodians.iter().filter(|_| is_open_channel).map(|store| store.id));
        let reachable_count = custodians.iter().filter(|store| view.is_reachable(store.id)).count();
        let group = view.directory.get_roster(gap.epoch).map(|roster| roster.get_stores(gap.prefix));
        let quorum = group.map_or(0, |group| group.completeness_quorum());
        let can_block = reachable_count < quorum && gap.quorum != Quorum::Intersecting;
        gap.member_count = group.map_or(0, |group| group.size() as u8);
        let can_intersect = reachable_count >= gap.get_intersecting_count();
        // No store is complete, so an accepted message may be on just one of these.
        let answer_count = gap.get_intersecting_count().max(COMPLETE_STORE_QUORUM);
        gap.max_answer_count = can_block.then(|| reachable_count.min(answer_count) as u8);
        if gap.is_blocked() || (gap.quorum == Quorum::Intersecting && !can_intersect) {
            return Vec::new();
        }
        let store_count = match (self.wave_count, gap.quorum) {
            (2..=NARROW_WAVE_COUNT, Quorum::Intersecting) => gap.count_missing_answers(),
            (..=NARROW_WAVE_COUNT, _) => 1,
            _ => usize::MAX,
        };
        let unasked = custodians.iter().enumerate();
        let unasked =
            unasked.filter(|(index, store)| gap.asked_mask & (1 << index) == 0 && view.is_reachable(store.id));
        let mut candidates =
            Vec::from_iter(unasked.map(|(index, store)| (rank(store, self.asked_stores.contains(&store.id)), index)));
        candidates.sort_unstable();
        let selected = candidates.into_iter().take(store_count).map(|(_, index)| {
            let store = custodians[index];
            gap.asked_mask |= 1 << index;
            self.asked_stores.insert(store.id);
            let is_member = group.is_some_and(|group| group.contains(store.id));
            (
                store,
                Entry { epoch: Reverse(gap.epoch), prefix: gap.prefix, gap_index: Some(gap_index as u32), is_member },
            )
        });
        selected.collect()
    }
}
