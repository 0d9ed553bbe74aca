//! One pass over a set of gaps, in waves.
//!
//! The first waves each ask one more store per gap and name the ids that have arrived, so each body is downloaded
//! once. A gap that two stores reported complete is closed. The last wave asks all other stores for the rest.
//!
//! A wave that starts while an earlier read is merely slow downloads the same bodies again, which slows both. So a read
//! that has delivered a duplicate pauses after its page, until the others have ended or stalled. While two reads of a gap
//! are open, further ones ask for ids alone, and then take turns to download what is still missing.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Epoch, MessageId, Rejection, RejectionCode, RelayId, RequestKind, Timestamp};

use super::batch::{Batch, BatchState, Batches, WAVE_MARGIN};
use super::blocked::BlockedGaps;
use super::gap::{Gap, Quorum};
use super::id_listing::IdListing;
use super::plan::Planner;
use super::window::ReadWindow;
use crate::core::RequestId;
use crate::core::context::Context;
use crate::core::read_routes::{SecondHopPools, choose_read_proxy, draw_second_hop};
use crate::core::receive_state::{MAX_IDS_PER_REQUEST, ReceiveState};
use crate::core::requests::{Reply, Requests, Route, Schedule};
use crate::core::subscriber::Subscriber;
use crate::error::reject_unexpected_reply;
use crate::store::{Channel, ChannelId, ChannelKind};
use crate::view::verify_message;
use crate::{NetworkView, Result};

/// Gaps per round: over a day of 50 channels. Further rounds take the older ones.
const MAX_ROUND_GAPS: usize = 131_072;
/// A round completes no epoch before its second wave, so one that is interrupted can have achieved nothing. The next is
/// then smaller by this factor, and each finished round doubles the limit.
const INTERRUPTION_DIVISOR: usize = 8;
/// About 20 KB of requests.
const MIN_ROUND_GAP_LIMIT: usize = 1024;
/// While reads of inboxes are queued, this many complete gaps share one commit of the cursors.
const COMPLETION_BATCH: usize = 256;
/// The open reads of one gap beyond which a store is first asked for ids alone.
const MAX_GAP_DOWNLOADS: usize = 2;
/// A read that makes no progress for this long is cancelled.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after a refusal for overload or quota.
const OVERLOAD_DELAY: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(600);
const MAX_BATCH_REFUSALS: u32 = 3;
/// A read without any answer is tried through this many second hops.
const MAX_SECOND_HOPS: usize = 3;

pub struct Round {
    gaps: Vec<Gap>,
    /// The gaps before this epoch did not fit, and get the next round.
    pub remainder_end: Option<Epoch>,
    /// The limit to store once the round has finished.
    next_gap_limit: Option<usize>,
    planner: Planner,
    /// When the wave stops waiting for its open reads.
    wave_deadline: Timestamp,
    batches: Batches,
    window: ReadWindow,
    second_hop_pools: SecondHopPools,
    /// The complete gaps that the cursors lack.
    completions: Vec<(ChannelId, Epoch)>,
    resume_time: Timestamp,
    /// When the last new message arrived.
    delivery_time: Timestamp,
    /// What the fastest request has taken. On a link with a long queue, no other is faster.
    min_request_duration: Option<Duration>,
}

fn create_gap(channel: &Channel, epoch: Epoch, quorum: Quorum) -> Gap {
    let mut gap = Gap::new(channel.id, epoch, channel.derive_tag(epoch).prefix(), quorum);
    gap.was_lost = channel.lost_epochs.contains(&epoch.0);
    gap
}

impl Round {
    /// Collects the gaps in `epochs`, newest first.
    pub fn new(
        context: &Context,
        receive_state: &ReceiveState,
        subscriber: &Subscriber,
        blocked: &BlockedGaps,
        epochs: Range<Epoch>,
    ) -> Result<Self> {
        let gap_limit = context.store.load_round_gap_limit()?.unwrap_or(MAX_ROUND_GAPS);
        let gaps = receive_state.channels.values().flat_map(|channel| channel.list_gaps(epochs.clone()));
        let missing_epochs: rangemap::RangeSet<u64> = gaps.collect();
        let (mut gaps, mut remainder_end) = (Vec::new(), None);
        for epoch in missing_epochs.iter().rev().flat_map(|range| range.clone().rev()).map(Epoch) {
            if gaps.len() >= gap_limit {
                remainder_end = Some(epoch.next());
                break;
            }
            let channels = receive_state.channels.values().filter(|channel| {
                channel.needs_epoch(epoch)
                    && !subscriber.covers(epoch, channel)
                    && !blocked.contains(epoch, channel.id)
                    && !receive_state.disputes.contains(&(epoch, channel.id))
            });
            gaps.extend(channels.map(|channel| create_gap(channel, epoch, Quorum::Complete)));
        }
        let is_large = gaps.len() >= MIN_ROUND_GAP_LIMIT;
        if is_large {
            // It is stored now, because the process can end at any time.
            context.store.save_round_gap_limit((gaps.len() / INTERRUPTION_DIVISOR).max(MIN_ROUND_GAP_LIMIT))?;
        }
        let next_gap_limit = is_large.then_some((2 * gap_limit).min(MAX_ROUND_GAPS));
        Ok(Self { remainder_end, next_gap_limit, ..Self::from_gaps(context, gaps) })
    }

    /// Finishes the uncertain epochs, which every reachable store has now been asked for, and stores that the round was not
    /// interrupted.
    pub fn record_end(
        &mut self,
        context: &Context,
        receive_state: &mut ReceiveState,
        view: &NetworkView,
    ) -> Result<()> {
        self.apply_completions(receive_state);
        for gap in self.gaps.iter_mut().filter(|gap| !gap.is_closed && gap.quorum == Quorum::Complete) {
            if gap.is_lost() && view.directory.is_uncertain(gap.epoch) {
                gap.is_closed = true;
                receive_state.mark_uncertain(gap.channel_id, gap.epoch);
            }
        }
        self.next_gap_limit.map_or(Ok(()), |gap_limit| context.store.save_round_gap_limit(gap_limit))
    }

    /// Takes the disputes of `epoch`. They get a round of their own, so that a lying fanout cannot make the phone name
    /// two epochs in one request.
    pub fn from_disputes(
        context: &Context,
        receive_state: &mut ReceiveState,
        subscriber: &Subscriber,
        epoch: Epoch,
    ) -> Self {
        let disputes = receive_state.disputes.extract_if(.., |&(disputed_epoch, _)| disputed_epoch == epoch);
        let channels = disputes.filter_map(|(_, channel_id)| receive_state.channels.get(&channel_id));
        let gaps = channels.map(|channel| {
            create_gap(
                channel,
                epoch,
                if subscriber.covers(epoch, channel) { Quorum::AnyTwo } else { Quorum::Complete },
            )
        });
        Self::from_gaps(context, gaps.collect())
    }

    /// Adds the started epochs that [`Self::new`] leaves to subscriptions and disputes. Call it before the first wave.
    pub fn add_live_epochs(&mut self, context: &Context, receive_state: &ReceiveState, subscriber: &Subscriber) {
        let keys = BTreeSet::from_iter(subscriber.list_covered().chain(receive_state.disputes.iter().copied()));
        for (epoch, channel_id) in keys.into_iter().filter(|&(epoch, _)| epoch <= context.get_network_time().epoch()) {
            let channel = receive_state.channels.get(&channel_id);
            self.gaps.extend(channel.map(|channel| create_gap(channel, epoch, Quorum::Intersecting)));
        }
    }

    /// Adds the joined channels' previous epoch unless it is frozen. Call it before the first wave.
    pub fn add_ended_epoch(&mut self, context: &Context, receive_state: &ReceiveState) {
        let epoch = context.get_network_time().first_unfrozen_epoch();
        if epoch < context.get_network_time().epoch() {
            let channels = receive_state.channels.values();
            let channels =
                channels.filter(|channel| matches!(channel.kind, ChannelKind::Channel) && channel.needs_epoch(epoch));
            self.gaps.extend(channels.map(|channel| create_gap(channel, epoch, Quorum::Intersecting)));
        }
    }

    fn from_gaps(context: &Context, gaps: Vec<Gap>) -> Self {
        let now = context.now;
        Self {
            gaps,
            remainder_end: None,
            next_gap_limit: None,
            planner: Planner::new(context.get_network_time().epoch()),
            wave_deadline: now,
            batches: Batches::default(),
            window: ReadWindow::default(),
            second_hop_pools: SecondHopPools::default(),
            completions: Vec::new(),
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
        receive_state: &mut ReceiveState,
        view: &NetworkView,
    ) -> bool {
        if self.completions.len() >= COMPLETION_BATCH || !self.batches.has_inbox_reads() {
            self.apply_completions(receive_state);
        }
        let ended_batches = self.batches.take_all(|batch| match batch.state {
            BatchState::Open(request_id) => {
                requests.is_timed_out(context, [request_id], batch.progress_time + READ_TIMEOUT)
            }
            BatchState::Paused => !batch.is_needed(&self.gaps),
            BatchState::Refused => !batch.lacks_answers(&self.gaps),
            BatchState::Unrouted => {
                !batch.is_needed(&self.gaps) || context.is_timed_out(batch.progress_time + READ_TIMEOUT)
            }
            BatchState::Queued | BatchState::Deferred(_) => false,
        });
        for request_id in ended_batches.iter().filter_map(Batch::get_request_id) {
            requests.expire_request(context, request_id);
        }
        let is_routable = |batch: &Batch| {
            batch.state == BatchState::Unrouted && choose_read_proxy(context.now, requests, batch.store.id).is_some()
        };
        for batch in self.batches.take_all(is_routable) {
            self.batches.push(BatchState::Queued, batch);
        }
        self.resume_deferred(context, requests, receive_state, view);
        while !self.batches.has_state(BatchState::Queued) && self.has_further_reads() {
            if let Some((late_id, batch)) = self.batches.list_open().max_by_key(|(_, batch)| batch.progress_time) {
                // A silent read delays one wave, and not the later ones whose own reads have ended.
                let round_trip = requests.find_request_proxy(late_id).map(|proxy| proxy.round_trip.get_mean());
                let read_deadline =
                    batch.progress_time.max(self.delivery_time) + round_trip.unwrap_or_default() + WAVE_MARGIN;
                let deadline = self.wave_deadline.min(read_deadline) + 2 * view.get_longest_round_trip();
                if !requests.is_timed_out(context, [late_id], deadline) {
                    return true;
                }
                requests.probe_request_proxy(context, late_id);
            }
            match self.batches.take_first(BatchState::Paused) {
                Some((_, batch)) => {
                    self.batches.push(BatchState::Queued, Batch { progress_time: context.now, ..batch })
                }
                None => self.planner.plan_wave(context, requests, view, &mut self.gaps, &mut self.batches),
            }
        }
        self.replace_silent_hops(context, requests, view);
        while self.batches.list_open().count() < self.window.get_size()
            && self.batches.has_state(BatchState::Queued)
            && requests.connections.has_read_capacity(context.now)
            && context.is_due(self.resume_time)
        {
            let batch = self.batches.take_queued(context.now).expect("a batch is queued");
            match self.find_active_download(context, requests, view, &batch) {
                Some(request_id) => self.batches.push(BatchState::Deferred(request_id), batch),
                None => self.send_batch(context, requests, receive_state, batch),
            }
            context.wake_at(self.wave_deadline);
        }
        let is_needed = |batch: &Batch| batch.is_needed(&self.gaps);
        if self.has_further_reads() || self.batches.has_state(BatchState::Queued) || self.batches.iter().any(is_needed)
        {
            return true;
        }
        for (request_id, _) in self.batches.list_open() {
            requests.cancel_request(context, request_id);
        }
        false
    }

    fn apply_completions(&mut self, receive_state: &mut ReceiveState) {
        self.completions.drain(..).for_each(|(channel_id, epoch)| receive_state.mark_complete(channel_id, epoch));
    }

    /// Queues the batches that wait for a download which has ended or stalled.
    fn resume_deferred(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        receive_state: &ReceiveState,
        view: &NetworkView,
    ) {
        let mut is_resumed = Vec::from_iter(self.batches.iter().map(|batch| {
            let BatchState::Deferred(request_id) = batch.state else { return false };
            let download = self.batches.iter().find(|other| other.state == BatchState::Open(request_id));
            download.is_none_or(|download| !batch.should_wait_for(context, requests, view, download))
        }))
        .into_iter();
        let resumed = self.batches.take_all(|_| is_resumed.next() == Some(true));
        for mut batch in resumed.into_iter().filter(|batch| batch.is_needed(&self.gaps)) {
            let known_ids = batch.list_known_ids(&self.gaps, receive_state);
            if batch.id_listing.as_ref().is_some_and(|id_listing| id_listing.is_covered_by(known_ids)) {
                (batch.id_listing, batch.listing_duration) = (None, None);
            }
            self.batches.push(BatchState::Queued, Batch { progress_time: context.now, ..batch });
        }
    }

    /// Returns an open read that may be delivering the missing messages that `batch` has listed.
    fn find_active_download(
        &self,
        context: &mut Context,
        requests: &Requests,
        view: &NetworkView,
        batch: &Batch,
    ) -> Option<RequestId> {
        batch.listing_duration?;
        let mut is_in_batch = vec![false; self.gaps.len()];
        batch.list_gap_indices().for_each(|index| is_in_batch[index] = true);
        let download = self.batches.list_open().find(|(_, other)| {
            !other.is_ids_only
                && other.list_gap_indices().any(|index| is_in_batch[index])
                && batch.should_wait_for(context, requests, view, other)
        });
        download.map(|(request_id, _)| request_id)
    }

    /// Whether a gap of `batch` has [`MAX_GAP_DOWNLOADS`].
    fn has_max_downloads(&self, batch: &Batch) -> bool {
        if batch.list_gap_indices().all(|index| self.gaps[index].asked_mask.count_ones() as usize <= MAX_GAP_DOWNLOADS)
        {
            return false;
        }
        let mut counts = vec![0u8; self.gaps.len()];
        let downloads = self.batches.list_open().map(|(_, other)| other).filter(|other| !other.is_ids_only);
        downloads.flat_map(Batch::list_gap_indices).for_each(|index| counts[index] += 1);
        batch.list_gap_indices().any(|index| usize::from(counts[index]) >= MAX_GAP_DOWNLOADS)
    }

    /// Once no other store is left to ask, a second hop that is silent or refuses would make the round fail.
    fn replace_silent_hops(&mut self, context: &mut Context, requests: &mut Requests, view: &NetworkView) {
        if self.has_further_reads() {
            return;
        }
        let deadline =
            self.wave_deadline + (2 * view.get_longest_round_trip()).max(self.min_request_duration.unwrap_or_default());
        let has_failed = |batch: &Batch| {
            let is_silent = batch.get_request_id().is_some()
                && (1..MAX_SECOND_HOPS).contains(&batch.second_hop_ids.len())
                && batch.progress_time <= batch.request_time;
            (is_silent || batch.state == BatchState::Refused)
                && batch.lacks_answers(&self.gaps)
                && requests.is_timed_out(context, batch.get_request_id(), deadline)
        };
        for batch in self.batches.take_all(has_failed) {
            batch.get_request_id().inspect(|&request_id| requests.cancel_request(context, request_id));
            self.batches.push(BatchState::Queued, Batch { needs_other_hop: true, ..batch });
        }
    }

    fn has_further_reads(&self) -> bool {
        self.planner.has_further_waves() || self.batches.has_state(BatchState::Paused)
    }

    pub fn has_open_gaps(&self) -> bool {
        self.gaps.iter().any(|gap| !gap.is_closed)
    }

    /// Whether the stores that have not answered for some gap can be the only ones with an accepted message.
    pub fn lacks_answers(&self) -> bool {
        self.gaps.iter().any(Gap::lacks_answers)
    }

    pub fn has_unanswered_gaps(&self) -> bool {
        !self.gaps.iter().all(Gap::has_answer)
    }

    pub fn lacks_confirmation(&self) -> bool {
        self.gaps.iter().any(Gap::lacks_confirmation)
    }

    pub fn list_blocked_gaps(&self) -> impl Iterator<Item = &Gap> {
        self.gaps.iter().filter(|gap| gap.is_blocked())
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        reply: Reply,
    ) {
        let Some((index, mut batch)) = self.batches.take_first(BatchState::Open(reply.request_id)) else { return };
        let result = match reply.body {
            Ok(reply::Body::Delivery(message)) if !reply.is_last => {
                self.handle_delivery(context, requests, receive_state, &mut batch, message)
            }
            Ok(reply::Body::Listing(listing)) => {
                requests.cancel_request(context, reply.request_id);
                return self.handle_listing(context, receive_state, batch, &listing);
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
            self.window
                .handle_refusal(rejection.code == RejectionCode::QuotaExceeded && batch.get_inbox_entry().is_some());
            self.resume_time = context.now + context.draw_duration(OVERLOAD_DELAY);
            self.batches.push(BatchState::Queued, batch);
        } else if reply.forwarder.is_some()
            // That code makes the phone avoid the second hop.
            && rejection.code != RejectionCode::Unreachable
            && !batch.second_hop_ids.is_empty()
            && !batch.needs_other_hop
            && batch.get_inbox_entry().is_none()
        {
            self.batches.push(BatchState::Refused, batch);
        }
    }

    fn send_batch(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &ReceiveState,
        mut batch: Batch,
    ) {
        let Some(proxy) = choose_read_proxy(context.now, requests, batch.store.id) else {
            context.wake_at(batch.progress_time + READ_TIMEOUT);
            return self.batches.push(BatchState::Unrouted, batch);
        };
        let Some(schedule) = self.draw_schedule(context, requests, proxy.relay.id, &batch) else { return };
        if let Schedule::Via(relay_id) = schedule
            && batch.second_hop_ids.len() < MAX_SECOND_HOPS
        {
            batch.second_hop_ids.push(relay_id);
        }
        let Some(queries) = self.create_read(receive_state, &batch) else { return };
        let known_ids = self.select_known_ids(receive_state, &batch);
        (batch.is_ids_only, batch.listing_duration, batch.request_time) = (known_ids.is_none(), None, context.now);
        if batch.id_listing.is_some() {
            batch.first_id_listing_read_time.get_or_insert(context.now);
        }
        let request = wire::Read {
            ids_only: batch.is_ids_only,
            known_ids: MessageId::encode_list(known_ids.unwrap_or_default()),
            cursor: batch.cursor.clone(),
            ..queries
        };
        let route = Route { connection_id: proxy.connection_id, target: batch.store.clone() };
        if batch.cursor.is_empty() && batch.id_listing.is_none() {
            batch.progress_time = context.now;
        }
        self.wave_deadline = self.wave_deadline.max(batch.progress_time + proxy.round_trip.get_mean() + WAVE_MARGIN);
        context.wake_at(batch.progress_time + READ_TIMEOUT);
        let request_id = requests.send_request(context, &route, RequestKind::Read, &request, schedule);
        self.batches.push(BatchState::Open(request_id), batch);
    }

    /// Gives a read of an inbox a second hop. So it does one of an open epoch, because the phone may yet send under its tags.
    fn draw_schedule(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        proxy_id: RelayId,
        batch: &Batch,
    ) -> Option<Schedule> {
        let is_first_page = batch.cursor.is_empty() && batch.id_listing.is_none();
        let failed_ids = if is_first_page { &batch.second_hop_ids[..] } else { &[] };
        if batch.get_inbox_entry().is_some() {
            let second_hop_id =
                self.second_hop_pools.take_second_hop(context, requests, proxy_id, &batch.store, failed_ids);
            return second_hop_id.map(Schedule::Via);
        }
        if batch.entries.iter().all(|entry| entry.epoch.0 < context.get_network_time().first_unfrozen_epoch()) {
            return Some(Schedule::Immediate);
        }
        // In a small roster, only one relay is neither the proxy nor a store.
        let rank = |relay_id| {
            let has_failed = failed_ids.contains(&relay_id);
            (has_failed && batch.needs_other_hop, self.planner.open_epoch_stores.contains(&relay_id), has_failed)
        };
        draw_second_hop(context, requests, proxy_id, &batch.store, rank).map(Schedule::Via)
    }

    /// Returns `None` if the phone has dropped the inbox.
    fn create_read(&self, receive_state: &ReceiveState, batch: &Batch) -> Option<wire::Read> {
        let Some(entry) = batch.get_inbox_entry() else {
            return Some(wire::Read::for_channels(batch.entries.iter().map(|entry| (entry.epoch.0, entry.prefix))));
        };
        let channel = receive_state.channels.get(&self.gaps[entry.get_gap_index()?].channel_id)?;
        Some(channel.get_reader_key(entry.epoch.0).create_read(entry.epoch.0, batch.store.id))
    }

    /// Returns the ids that the next request of `batch` names, or `None` if it needs an [`IdListing`].
    fn select_known_ids(&self, receive_state: &ReceiveState, batch: &Batch) -> Option<Vec<MessageId>> {
        if batch.id_listing.is_none() && self.has_max_downloads(batch) {
            return None;
        }
        let known_ids = Vec::from_iter(batch.list_known_ids(&self.gaps, receive_state).take(MAX_IDS_PER_REQUEST + 1));
        match known_ids.len() <= MAX_IDS_PER_REQUEST {
            true => Some(known_ids),
            false => batch.id_listing.as_ref().map(|id_listing| id_listing.known_ids().to_vec()),
        }
    }

    /// Compares the ids of `listing` with what the phone has. Those under a padding prefix are ignored.
    fn update_id_listing(&self, receive_state: &ReceiveState, batch: &mut Batch, listing: &wire::Listing) {
        let ids = MessageId::decode_list(&listing.ids).unwrap_or_default();
        if !batch.is_ids_only {
            batch.id_listing = batch.id_listing.take().and_then(|id_listing| id_listing.remove_ids(&ids));
            return;
        }
        batch.id_listing = IdListing::new(ids.into_iter().zip(&listing.prefix_indices).filter_map(|(id, &index)| {
            let gap = &self.gaps[batch.entries.get(index as usize)?.get_gap_index()?];
            Some((id, gap.is_closed || receive_state.has_message(gap.epoch, gap.channel_id, id)))
        }));
    }

    fn handle_delivery(
        &mut self,
        context: &Context,
        requests: &Requests,
        receive_state: &mut ReceiveState,
        batch: &mut Batch,
        message: wire::CertifiedEnvelope,
    ) -> Result<(), Rejection> {
        batch.page_bytes += prost::Message::encoded_len(&message);
        let message = verify_message(&context.environment, requests.view().directory(), message)?;
        // Without the inbox bit, because release 0.3.0 has indexed every tag as a channel's.
        let key = (Reverse(message.envelope().epoch()), *message.envelope().tag().prefix().as_bytes());
        let entry = batch
            .entries
            .binary_search_by_key(&key, |entry| (entry.epoch, *entry.prefix.as_bytes()))
            .map_err(|_| reject_unexpected_reply())?;
        let Some(gap_index) = batch.entries[entry].get_gap_index() else { return Ok(()) };
        if receive_state.accept_message(self.gaps[gap_index].channel_id, &message) {
            batch.progress_time = context.now;
            self.wave_deadline = self.wave_deadline.max(context.now + WAVE_MARGIN);
            self.delivery_time = context.now;
            receive_state.device_wait.record_progress(context.now);
        } else {
            batch.has_duplicate = true;
        }
        Ok(())
    }

    /// Unless it was asked for ids alone, a store delivers every message that it lists and the request did not name. One
    /// that lies can as well list nothing, so those ids need no check: the second store's answer is the guard.
    fn handle_listing(
        &mut self,
        context: &Context,
        receive_state: &mut ReceiveState,
        mut batch: Batch,
        listing: &wire::Listing,
    ) {
        let duration = context.now.duration_since(batch.request_time);
        self.min_request_duration = Some(self.min_request_duration.map_or(duration, |other| other.min(duration)));
        self.window.record_answer(duration, std::mem::take(&mut batch.page_bytes));
        self.update_id_listing(receive_state, &mut batch, listing);
        if batch.is_ids_only && batch.id_listing.is_some() {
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
            let Some(gap) = entry.get_gap_index().map(|index| &mut self.gaps[index]) else { continue };
            if gap.add_answer(batch.store.id, entry.is_member, listing, index) {
                self.completions.push((gap.channel_id, gap.epoch));
            } else if gap.is_lost() {
                receive_state.mark_lost(gap.channel_id, gap.epoch);
            }
            if gap.has_answer() {
                receive_state.device_wait.record_answer(gap.channel_id, gap.epoch);
            }
        }
        if final_count > 0 {
            batch.progress_time = context.now;
            receive_state.device_wait.record_progress(context.now);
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
