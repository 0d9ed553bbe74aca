//! One pass over a set of holes, in waves.
//!
//! The first waves each ask one more store per hole and name the ids that have arrived, so each body is downloaded
//! once. A hole that two stores reported complete is closed. The last wave asks all other stores for the rest.
//!
//! A wave that starts while an earlier read is merely slow downloads the same bodies again, which slows both. So a read
//! that has delivered a duplicate pauses after its page, until the others have ended or stalled. While two reads of a hole
//! are open, further ones ask for ids alone, and then take turns to download what is still missing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    COMPLETE_STORE_QUORUM, Epoch, MessageId, Rejection, RejectionCode, RelayId, RelayInfo, RequestKind, TagPrefix,
    Timestamp,
};

use super::batch::{Batch, BatchState, Batches, Entry, WAVE_MARGIN};
use super::blocked::BlockedHoles;
use super::hole::{Hole, Quorum};
use super::preview::Preview;
use crate::core::RequestId;
use crate::core::context::Context;
use crate::core::mailbox::{MAX_IDS_PER_REQUEST, Mailbox};
use crate::core::requests::{Reply, Requests, Route, Schedule};
use crate::core::subscriber::Subscriber;
use crate::error::reject_unexpected_reply;
use crate::store::Channel;
use crate::view::{draw_relay, verify_message};
use crate::{NetworkView, Result};

/// Holes per round: over a day of 50 channels. Further rounds take the older ones.
const MAX_ROUND_HOLES: usize = 131_072;
/// A round completes no epoch before its second wave, so one that is interrupted can have achieved nothing. The next is
/// then smaller by this factor, and each finished round doubles the limit.
const INTERRUPTION_DIVISOR: usize = 8;
/// About 20 KB of requests.
const MIN_ROUND_HOLE_LIMIT: usize = 1024;
/// Prefixes per request, padding included. With the known ids, a request stays within a frame.
const MAX_BATCH_PREFIXES: usize = 4096;
/// A proxy's limit for one connection.
const MAX_OPEN_READS: usize = 64;
/// Waves that ask one store per hole, before the one that asks all.
const NARROW_WAVE_COUNT: u32 = 3;
/// The open reads of one hole beyond which a store is first asked for ids alone.
const MAX_HOLE_DOWNLOADS: usize = 2;
/// A read that makes no progress for this long is cancelled.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Stores whose distances differ by less are drawn at random.
const DISTANCE_STEP_MS: u128 = 60;
/// The pause after a refusal for overload or quota.
const OVERLOAD_DELAY: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(600);
const MAX_BATCH_REFUSALS: u32 = 3;
/// A read without any answer is tried through this many second hops.
const MAX_SECOND_HOPS: usize = 3;

pub struct Round {
    holes: Vec<Hole>,
    /// The holes before this epoch did not fit, and get the next round.
    pub remainder_end: Option<Epoch>,
    /// The limit to store once the round has finished.
    next_hole_limit: Option<usize>,
    /// These could match a read that they pass on with one that they serve.
    open_epoch_stores: BTreeSet<RelayId>,
    wave_count: u32,
    /// When the wave stops waiting for its open reads.
    wave_deadline: Timestamp,
    batches: Batches,
    /// The epoch as of which the round's custodians are chosen, so that no store answers twice.
    custody_epoch: Epoch,
    resume_time: Timestamp,
    /// When the last new message arrived.
    delivery_time: Timestamp,
    /// What the fastest request has taken. On a link with a long queue, no other is faster.
    min_request_duration: Option<Duration>,
}

fn create_hole(channel: &Channel, epoch: Epoch, quorum: Quorum) -> Hole {
    let mut hole = Hole::new(channel.id, epoch, channel.invite.derive_tag(epoch).prefix(), quorum);
    hole.was_lost = channel.lost_epochs.contains(&epoch.0);
    hole
}

impl Round {
    /// Collects the holes in `epochs`, newest first.
    pub fn new(
        context: &Context,
        mailbox: &Mailbox,
        subscriber: &Subscriber,
        blocked: &BlockedHoles,
        epochs: Range<Epoch>,
    ) -> Result<Self> {
        let hole_limit = context.store.load_round_hole_limit()?.unwrap_or(MAX_ROUND_HOLES);
        let gaps = mailbox.channels.values().flat_map(|channel| channel.list_gaps(epochs.clone()));
        let missing_epochs: rangemap::RangeSet<u64> = gaps.collect();
        let (mut holes, mut remainder_end) = (Vec::new(), None);
        for epoch in missing_epochs.iter().rev().flat_map(|range| range.clone().rev()).map(Epoch) {
            if holes.len() >= hole_limit {
                remainder_end = Some(epoch.next());
                break;
            }
            let channels = mailbox.channels.values().filter(|channel| {
                channel.needs_epoch(epoch)
                    && !subscriber.covers(epoch, channel)
                    && !blocked.contains(epoch, channel.id)
                    && !mailbox.disputes.contains(&(epoch, channel.id))
            });
            holes.extend(channels.map(|channel| create_hole(channel, epoch, Quorum::Complete)));
        }
        let is_large = holes.len() >= MIN_ROUND_HOLE_LIMIT;
        if is_large {
            // It is stored now, because the process can end at any time.
            context.store.save_round_hole_limit((holes.len() / INTERRUPTION_DIVISOR).max(MIN_ROUND_HOLE_LIMIT))?;
        }
        let next_hole_limit = is_large.then_some((2 * hole_limit).min(MAX_ROUND_HOLES));
        Ok(Self { remainder_end, next_hole_limit, ..Self::from_holes(context, holes) })
    }

    /// Finishes the uncertain epochs, which every reachable store has now been asked for, and stores that the round was not
    /// interrupted.
    pub fn record_end(&mut self, context: &Context, mailbox: &mut Mailbox, view: &NetworkView) -> Result<()> {
        for hole in self.holes.iter_mut().filter(|hole| !hole.is_closed && hole.quorum == Quorum::Complete) {
            if hole.is_lost() && view.directory.is_uncertain(hole.epoch) {
                hole.is_closed = true;
                mailbox.mark_uncertain(hole.channel_id, hole.epoch);
            }
        }
        self.next_hole_limit.map_or(Ok(()), |hole_limit| context.store.save_round_hole_limit(hole_limit))
    }

    /// Takes the disputes of `epoch`. They get a round of their own, so that a lying fanout cannot make the phone name
    /// two epochs in one request.
    pub fn from_disputes(context: &Context, mailbox: &mut Mailbox, subscriber: &Subscriber, epoch: Epoch) -> Self {
        let disputes = mailbox.disputes.extract_if(.., |&(disputed_epoch, _)| disputed_epoch == epoch);
        let channels = disputes.filter_map(|(_, channel_id)| mailbox.channels.get(&channel_id));
        let holes = channels.map(|channel| {
            create_hole(
                channel,
                epoch,
                if subscriber.covers(epoch, channel) { Quorum::AnyTwo } else { Quorum::Complete },
            )
        });
        Self::from_holes(context, holes.collect())
    }

    /// Adds the started epochs that [`Self::new`] leaves to subscriptions and disputes. Call it before the first wave.
    pub fn add_live_epochs(&mut self, context: &Context, mailbox: &Mailbox, subscriber: &Subscriber) {
        let keys = BTreeSet::from_iter(subscriber.list_covered().chain(mailbox.disputes.iter().copied()));
        for (epoch, channel_id) in keys.into_iter().filter(|&(epoch, _)| epoch <= context.get_network_time().epoch()) {
            let channel = mailbox.channels.get(&channel_id);
            self.holes.extend(channel.map(|channel| create_hole(channel, epoch, Quorum::Intersecting)));
        }
    }

    fn from_holes(context: &Context, holes: Vec<Hole>) -> Self {
        let now = context.now;
        Self {
            holes,
            remainder_end: None,
            next_hole_limit: None,
            open_epoch_stores: BTreeSet::new(),
            wave_count: 0,
            wave_deadline: now,
            batches: Batches::default(),
            custody_epoch: context.get_network_time().epoch(),
            resume_time: now,
            delivery_time: now,
            min_request_duration: None,
        }
    }

    /// Sends what can be sent, and returns whether the round goes on.
    pub fn advance(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        mailbox: &Mailbox,
        view: &NetworkView,
    ) -> bool {
        let ended_batches = self.batches.take_all(|batch| match batch.state {
            BatchState::Open(_) => context.is_timed_out(batch.progress_time + READ_TIMEOUT),
            BatchState::Paused => !batch.is_needed(&self.holes),
            BatchState::Unrouted => {
                !batch.is_needed(&self.holes) || context.is_timed_out(batch.progress_time + READ_TIMEOUT)
            }
            BatchState::Queued | BatchState::Deferred(_) => false,
        });
        for request_id in ended_batches.iter().filter_map(Batch::get_request_id) {
            requests.expire_request(context, request_id);
        }
        let is_routable =
            |batch: &Batch| batch.state == BatchState::Unrouted && batch.choose_proxy(context.now, requests).is_some();
        for batch in self.batches.take_all(is_routable) {
            self.batches.push(BatchState::Queued, batch);
        }
        self.resume_deferred(context, mailbox, view);
        while !self.batches.has_state(BatchState::Queued) && self.has_further_reads() {
            if let Some((late_id, _)) = self.batches.list_open().next() {
                if !context.is_timed_out(self.wave_deadline + 2 * view.get_longest_round_trip()) {
                    return true;
                }
                requests.probe_request_proxy(context, late_id);
            }
            match self.batches.take_first(BatchState::Paused) {
                Some((_, batch)) => {
                    self.batches.push(BatchState::Queued, Batch { progress_time: context.now, ..batch })
                }
                None => self.plan_wave(context, requests, view),
            }
        }
        self.replace_silent_hops(context, requests, view);
        while self.batches.list_open().count() < MAX_OPEN_READS
            && self.batches.has_state(BatchState::Queued)
            && requests.connections.has_read_capacity(context.now)
            && context.is_due(self.resume_time)
        {
            let (_, batch) = self.batches.take_first(BatchState::Queued).expect("a batch is queued");
            match self.find_active_download(context, view, &batch) {
                Some(request_id) => self.batches.push(BatchState::Deferred(request_id), batch),
                None => self.send_batch(context, requests, mailbox, batch),
            }
            context.wake_at(self.wave_deadline);
        }
        let is_awaited = |batch: &Batch| batch.state == BatchState::Queued || batch.is_needed(&self.holes);
        if self.has_further_reads() || self.batches.iter().any(is_awaited) {
            return true;
        }
        for (request_id, _) in self.batches.list_open() {
            requests.cancel_request(context, request_id);
        }
        false
    }

    /// Queues the batches that wait for a download which has ended or stalled.
    fn resume_deferred(&mut self, context: &mut Context, mailbox: &Mailbox, view: &NetworkView) {
        let mut is_resumed = Vec::from_iter(self.batches.iter().map(|batch| {
            let BatchState::Deferred(request_id) = batch.state else { return false };
            let download = self.batches.iter().find(|other| other.state == BatchState::Open(request_id));
            download.is_none_or(|download| !batch.should_wait_for(context, view, download))
        }))
        .into_iter();
        let resumed = self.batches.take_all(|_| is_resumed.next() == Some(true));
        for mut batch in resumed.into_iter().filter(|batch| batch.is_needed(&self.holes)) {
            let known_ids = batch.list_known_ids(&self.holes, mailbox);
            if batch.preview.as_ref().is_some_and(|preview| preview.is_covered_by(known_ids)) {
                (batch.preview, batch.listing_duration) = (None, None);
            }
            self.batches.push(BatchState::Queued, Batch { progress_time: context.now, ..batch });
        }
    }

    /// Returns an open read that may be delivering the missing messages that `batch` has listed.
    fn find_active_download(&self, context: &mut Context, view: &NetworkView, batch: &Batch) -> Option<RequestId> {
        batch.listing_duration?;
        let mut is_in_batch = vec![false; self.holes.len()];
        batch.list_hole_indices().for_each(|index| is_in_batch[index] = true);
        let download = self.batches.list_open().find(|(_, other)| {
            !other.is_ids_only
                && other.list_hole_indices().any(|index| is_in_batch[index])
                && batch.should_wait_for(context, view, other)
        });
        download.map(|(request_id, _)| request_id)
    }

    /// Whether a hole of `batch` has [`MAX_HOLE_DOWNLOADS`].
    fn has_max_downloads(&self, batch: &Batch) -> bool {
        let mut counts = vec![0u8; self.holes.len()];
        let downloads = self.batches.list_open().map(|(_, other)| other).filter(|other| !other.is_ids_only);
        downloads.flat_map(Batch::list_hole_indices).for_each(|index| counts[index] += 1);
        batch.list_hole_indices().any(|index| usize::from(counts[index]) >= MAX_HOLE_DOWNLOADS)
    }

    /// Once no other store is left to ask, a silent second hop would make the round fail, and only after [`READ_TIMEOUT`].
    fn replace_silent_hops(&mut self, context: &mut Context, requests: &mut Requests, view: &NetworkView) {
        if self.has_further_reads() {
            return;
        }
        let deadline =
            self.wave_deadline + (2 * view.get_longest_round_trip()).max(self.min_request_duration.unwrap_or_default());
        let is_silent = |batch: &Batch| {
            batch.get_request_id().is_some()
                && (1..MAX_SECOND_HOPS).contains(&batch.second_hop_ids.len())
                && batch.progress_time <= batch.request_time
                && batch.list_hole_indices().any(|index| self.holes[index].lacks_answers())
                && context.is_timed_out(deadline)
        };
        for batch in self.batches.take_all(is_silent) {
            requests.cancel_request(context, batch.get_request_id().expect("the batch is open"));
            self.batches.push(BatchState::Queued, batch);
        }
    }

    fn has_further_reads(&self) -> bool {
        self.wave_count <= NARROW_WAVE_COUNT || self.batches.has_state(BatchState::Paused)
    }

    pub fn has_open_holes(&self) -> bool {
        self.holes.iter().any(|hole| !hole.is_closed)
    }

    /// Whether the stores that have not answered for some hole can be the only ones with an accepted message.
    pub fn lacks_answers(&self) -> bool {
        self.holes.iter().any(Hole::lacks_answers)
    }

    pub fn lacks_confirmation(&self) -> bool {
        self.holes.iter().any(Hole::lacks_confirmation)
    }

    pub fn list_blocked_holes(&self) -> impl Iterator<Item = &Hole> {
        self.holes.iter().filter(|hole| hole.is_blocked())
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        mailbox: &mut Mailbox,
        reply: Reply,
    ) {
        let Some((index, mut batch)) = self.batches.take_first(BatchState::Open(reply.request_id)) else { return };
        let result = match reply.body {
            Ok(reply::Body::Delivery(message)) if !reply.is_last => {
                self.handle_delivery(context, requests, mailbox, &mut batch, message)
            }
            Ok(reply::Body::Listing(listing)) => {
                requests.cancel_request(context, reply.request_id);
                return self.handle_listing(context, mailbox, batch, &listing);
            }
            Ok(_) => Err(reject_unexpected_reply()),
            Err(rejection) => Err(rejection),
        };
        let Err(rejection) = result else {
            return self.batches.insert(index, batch.state, batch);
        };
        tracing::debug!(%rejection, "read failed");
        requests.cancel_request(context, reply.request_id);
        if matches!(rejection.code, RejectionCode::Overloaded | RejectionCode::QuotaExceeded)
            && batch.refusal_count < MAX_BATCH_REFUSALS
        {
            batch.refusal_count += 1;
            self.resume_time = context.now + context.draw_duration(OVERLOAD_DELAY);
            self.batches.push(BatchState::Queued, batch);
        }
    }

    /// Assigns each open hole to its next stores. All holes rank the stores alike, which makes the batches few.
    fn plan_wave(&mut self, context: &mut Context, requests: &Requests, view: &NetworkView) {
        self.wave_count += 1;
        let mut ranks = BTreeMap::new();
        let unfrozen_epoch = context.get_network_time().first_unfrozen_epoch();
        let mut entries = BTreeMap::<(RelayId, bool), (&Arc<RelayInfo>, Vec<Entry>)>::new();
        for (hole_index, hole) in self.holes.iter_mut().enumerate().filter(|(_, hole)| !hole.is_closed) {
            let custodians = view.directory.get_custodians(hole.epoch, hole.prefix, self.custody_epoch);
            self.open_epoch_stores
                .extend(custodians.iter().filter(|_| hole.epoch >= unfrozen_epoch).map(|store| store.id));
            let reachable_count = custodians.iter().filter(|store| view.is_reachable(store.id)).count();
            let group = view.directory.get_roster(hole.epoch).map(|roster| roster.get_stores(hole.prefix));
            let quorum = group.map_or(0, |group| group.completeness_quorum());
            let can_block = reachable_count < quorum && hole.quorum != Quorum::Intersecting;
            hole.member_count = group.map_or(0, |group| group.size());
            let can_intersect = reachable_count >= hole.get_intersecting_count();
            // No store is complete, so an accepted message may be on just one of these.
            let answer_count = hole.get_intersecting_count().max(COMPLETE_STORE_QUORUM);
            hole.max_answer_count = can_block.then(|| reachable_count.min(answer_count));
            if hole.is_blocked() || (hole.quorum == Quorum::Intersecting && !can_intersect) {
                continue;
            }
            let store_count = match (self.wave_count, hole.quorum) {
                (2..=NARROW_WAVE_COUNT, Quorum::Intersecting) => hole.count_missing_answers(),
                (..=NARROW_WAVE_COUNT, _) => 1,
                _ => usize::MAX,
            };
            let unasked = (0..custodians.len())
                .filter(|&index| hole.asked_mask & (1 << index) == 0 && view.is_reachable(custodians[index].id));
            let mut candidates: Vec<_> = unasked
                .map(|index| {
                    let store = custodians[index];
                    let rank = *ranks.entry(store.id).or_insert_with(|| {
                        let distance = view.get_round_trip(&store.region).as_millis() / DISTANCE_STEP_MS;
                        (
                            requests.connections.is_avoided(context.now, store.id),
                            requests.connections.is_proxy(store.id),
                            distance,
                            context.rng.random::<u32>(),
                        )
                    });
                    (rank, index)
                })
                .collect();
            candidates.sort_unstable();
            for (_, index) in candidates.into_iter().take(store_count) {
                hole.asked_mask |= 1 << index;
                let is_member = group.is_some_and(|group| group.contains(custodians[index].id));
                let entry =
                    Entry { epoch: Reverse(hole.epoch), prefix: hole.prefix, hole_index: Some(hole_index), is_member };
                let key = (custodians[index].id, hole.epoch >= unfrozen_epoch);
                entries.entry(key).or_insert((custodians[index], Vec::new())).1.push(entry);
            }
        }
        for (store, entries) in entries.into_values() {
            for chunk in entries.chunks(MAX_BATCH_PREFIXES) {
                self.batches.push(BatchState::Queued, Batch::new(context, view, store, chunk));
            }
        }
    }

    fn send_batch(&mut self, context: &mut Context, requests: &mut Requests, mailbox: &Mailbox, mut batch: Batch) {
        let Some(proxy) = batch.choose_proxy(context.now, requests) else {
            context.wake_at(batch.progress_time + READ_TIMEOUT);
            return self.batches.push(BatchState::Unrouted, batch);
        };
        let Some(schedule) = self.draw_schedule(context, requests, proxy.relay.id, &batch) else { return };
        if let Schedule::Via(relay_id) = schedule
            && batch.second_hop_ids.len() < MAX_SECOND_HOPS
        {
            batch.second_hop_ids.push(relay_id);
        }
        let queries = batch.entries.chunk_by(|left, right| left.epoch == right.epoch).map(|entries| wire::EpochQuery {
            epoch: entries[0].epoch.0.0,
            prefixes: TagPrefix::encode_list(entries.iter().map(|entry| entry.prefix)),
        });
        let known_ids = self.select_known_ids(mailbox, &batch);
        (batch.is_ids_only, batch.listing_duration, batch.request_time) = (known_ids.is_none(), None, context.now);
        if batch.preview.is_some() {
            batch.first_preview_read_time.get_or_insert(context.now);
        }
        let request = wire::Read {
            queries: queries.collect(),
            ids_only: batch.is_ids_only,
            known_ids: MessageId::encode_list(known_ids.unwrap_or_default()),
            cursor: batch.cursor.clone(),
        };
        let route = Route { connection_id: proxy.connection_id, target: batch.store.clone() };
        if batch.cursor.is_empty() && batch.preview.is_none() {
            batch.progress_time = context.now;
        }
        self.wave_deadline = self.wave_deadline.max(batch.progress_time + proxy.round_trip.get_mean() + WAVE_MARGIN);
        context.wake_at(batch.progress_time + READ_TIMEOUT);
        let request_id = requests.send_request(context, &route, RequestKind::Read, &request, schedule);
        self.batches.push(BatchState::Open(request_id), batch);
    }

    /// Gives a read of an open epoch a second hop, because the phone may yet send under its tags. A hop in the store's
    /// region is no detour, and says nothing about the phone's.
    fn draw_schedule(
        &self,
        context: &mut Context,
        requests: &Requests,
        proxy_id: RelayId,
        batch: &Batch,
    ) -> Option<Schedule> {
        let (now, network_time, store) = (context.now, context.get_network_time(), &batch.store);
        if batch.entries.iter().all(|entry| entry.epoch.0 < network_time.first_unfrozen_epoch()) {
            return Some(Schedule::Immediate);
        }
        let second_hop = draw_relay(requests.view().directory(), network_time.epoch(), &mut context.rng, |relay| {
            let rank = (
                requests.connections.is_avoided(now, relay.id),
                self.open_epoch_stores.contains(&relay.id),
                batch.second_hop_ids.contains(&relay.id) && batch.cursor.is_empty() && batch.preview.is_none(),
                relay.region != store.region,
            );
            (relay.id != proxy_id && relay.id != store.id).then_some(rank)
        })?;
        Some(Schedule::Via(second_hop.id))
    }

    /// Returns the ids that the next request of `batch` names, or `None` if it needs a [`Preview`].
    fn select_known_ids(&self, mailbox: &Mailbox, batch: &Batch) -> Option<Vec<MessageId>> {
        if batch.preview.is_none() && self.has_max_downloads(batch) {
            return None;
        }
        let known_ids = Vec::from_iter(batch.list_known_ids(&self.holes, mailbox).take(MAX_IDS_PER_REQUEST + 1));
        match known_ids.len() <= MAX_IDS_PER_REQUEST {
            true => Some(known_ids),
            false => batch.preview.as_ref().map(|preview| preview.known_ids().to_vec()),
        }
    }

    /// Compares the ids of `listing` with what the phone has. Those under a padding prefix are ignored.
    fn update_preview(&self, mailbox: &Mailbox, batch: &mut Batch, listing: &wire::Listing) {
        let ids = MessageId::decode_list(&listing.ids).unwrap_or_default();
        if !batch.is_ids_only {
            batch.preview = batch.preview.take().and_then(|preview| preview.remove_ids(&ids));
            return;
        }
        batch.preview = Preview::new(ids.into_iter().zip(&listing.prefix_indices).filter_map(|(id, &index)| {
            let hole = &self.holes[batch.entries.get(index as usize)?.hole_index?];
            Some((id, hole.is_closed || mailbox.has_message(hole.epoch, hole.channel_id, id)))
        }));
    }

    fn handle_delivery(
        &mut self,
        context: &Context,
        requests: &Requests,
        mailbox: &mut Mailbox,
        batch: &mut Batch,
        message: wire::CertifiedEnvelope,
    ) -> Result<(), Rejection> {
        let message = verify_message(&context.environment, requests.view().directory(), message)?;
        let key = (Reverse(message.envelope().epoch()), message.envelope().tag().prefix());
        let entry = batch
            .entries
            .binary_search_by_key(&key, |entry| (entry.epoch, entry.prefix))
            .map_err(|_| reject_unexpected_reply())?;
        let Some(hole_index) = batch.entries[entry].hole_index else { return Ok(()) };
        if mailbox.accept_message(self.holes[hole_index].channel_id, &message) {
            batch.progress_time = context.now;
            self.wave_deadline = self.wave_deadline.max(context.now + WAVE_MARGIN);
            self.delivery_time = context.now;
        } else {
            batch.has_duplicate = true;
        }
        Ok(())
    }

    /// Unless it was asked for ids alone, a store delivers every message that it lists and the request did not name. One
    /// that lies can as well list nothing, so those ids need no check: the second store's answer is the guard.
    fn handle_listing(&mut self, context: &Context, mailbox: &mut Mailbox, mut batch: Batch, listing: &wire::Listing) {
        let duration = context.now.duration_since(batch.request_time);
        self.min_request_duration = Some(self.min_request_duration.map_or(duration, |other| other.min(duration)));
        self.update_preview(mailbox, &mut batch, listing);
        if batch.is_ids_only && batch.preview.is_some() {
            batch.listing_duration = Some(duration);
            // Its second hop has answered, so the next request has all its tries.
            batch.second_hop_ids.clear();
            return self.batches.insert(0, BatchState::Queued, batch);
        }
        let final_count = if listing.truncated {
            batch.entries.len().min(listing.next_prefix_index as usize)
        } else {
            batch.entries.len()
        };
        for (index, entry) in batch.entries.drain(..final_count).enumerate() {
            let Some(hole) = entry.hole_index.map(|index| &mut self.holes[index]) else { continue };
            if hole.add_answer(batch.store.id, entry.is_member, listing, index) {
                mailbox.mark_complete(hole.channel_id, hole.epoch);
            } else if hole.is_lost() {
                mailbox.mark_lost(hole.channel_id, hole.epoch);
            }
        }
        if final_count > 0 {
            batch.progress_time = context.now;
        }
        let is_advancing =
            final_count > 0 || (!listing.cursor.is_empty() && context.now < batch.progress_time + READ_TIMEOUT);
        if !batch.entries.is_empty() && is_advancing {
            batch.cursor = listing.cursor.clone();
            // A pause renews the batch's timeout, so it needs a new message too, which a lying store cannot make up.
            match std::mem::take(&mut batch.has_duplicate) && self.delivery_time > batch.request_time {
                true => self.batches.push(BatchState::Paused, batch),
                false => self.batches.insert(0, BatchState::Queued, batch),
            }
        }
    }
}
