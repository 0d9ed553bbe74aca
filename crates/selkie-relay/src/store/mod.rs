//! The store: writes certified messages, tells fanouts about them, and keeps sealed epochs complete and readable.
//!
//! `docs/storage.md` describes the life of an epoch.

mod archive;
mod backfill;
mod capacity;
mod completeness;
mod entry;
mod fetcher;
mod holdings;
mod import;
mod index;
mod log;
mod lookup;
mod notifier;
mod open_index;
mod peer_reads;
mod phone_reads;
mod ranking;
mod reconciler;
mod schedule;
mod scrubber;
mod sealing;
#[cfg(test)]
mod tests;
mod writer;

use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message, write_result};
use selkie_protocol::{CertifiedMessage, Epoch, MIN_RELAY_COUNT, ReceiptStatement, Rejection, RejectionCode, RelayId};
use selkie_storage::{Storage, StorageError};

use self::archive::{Backlog, LogHistory};
use self::backfill::Backfill;
use self::capacity::Capacity;
pub use self::capacity::compute_sustained_rate;
pub(crate) use self::capacity::{MAX_PRESSURE, check_room, find_limited_class};
pub(crate) use self::entry::{Entry, MAX_PAGE_ENTRIES, check_count};
use self::fetcher::{Fetched, Fetcher, Listing};
use self::holdings::Holdings;
pub use self::import::import_complete_epoch;
use self::log::Record;
pub use self::log::scan_stored_messages;
pub(crate) use self::lookup::MAX_LIST_PREFIXES;
use self::lookup::{LogGeneration, Lookup, StoreView};
pub(crate) use self::notifier::get_registration_share;
use self::notifier::{Notice, Notifier};
use self::peer_reads::{PeerRead, PeerReads, RequesterRole};
use self::phone_reads::PhoneReads;
pub(crate) use self::ranking::Ranking;
use self::reconciler::Reconciler;
use self::scrubber::Scrubber;
pub(crate) use self::sealing::CLOCK_SLACK;
use self::sealing::{Sealing, SealingStep};
use self::writer::{BatchResult, Write, Writer};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;
use crate::role::Role;
use crate::stream::{SealedRequest, StreamKey};

/// A phone can subscribe this many epochs ahead.
pub(crate) const MAX_FUTURE_EPOCHS: u64 = 3;
/// An intact store's reconciliation of an epoch counts as repair only from this long after the seal.
const ROUTINE_MERGE_TIME: Duration = Duration::from_secs(10);

pub(crate) enum Completion {
    BatchWritten(BatchResult),
    CapacityMeasured(Result<u64, StorageError>),
    DiskProbed(Result<(), StorageError>),
    PhoneSliceRead(Box<Lookup>, Option<(Epoch, StorageError)>),
    PeerSliceRead(PeerRead, Option<(Epoch, StorageError)>),
    BacklogPrepared { epoch: Epoch, was_damaged: bool, result: Result<Backlog, StorageError> },
    MessagesCopied { epoch: Epoch, result: Result<usize, StorageError> },
    ProgressRecorded { epoch: Epoch, result: Result<(), StorageError> },
    EpochsExpired(Result<(), StorageError>),
    LossRecorded(Result<(), StorageError>),
    Fetched(Fetched),
    EpochScrubbed { epoch: Epoch, log_bytes: u64, error: Option<StorageError> },
}

pub(crate) struct Store {
    pub capacity: Capacity,
    sealing: Sealing,
    writer: Writer,
    notifier: Notifier,
    phone_reads: PhoneReads,
    peer_reads: PeerReads,
    reconciler: Reconciler,
    backfill: Backfill,
    fetcher: Fetcher,
    scrubber: Scrubber,
    generation: LogGeneration,
}

pub(crate) fn send_to_store(context: &mut Context, store: RelayId, body: store_message::Body) {
    context.send(store, Body::Store(wire::StoreMessage { body: Some(body) }));
}

impl Store {
    /// Loads the epochs that were not sealed. Sealed ones stay on disk.
    pub fn load(context: &mut Context, storage: &Storage) -> Result<Self, StorageError> {
        let indexed_numbers = storage.list(index::INDEX_KIND)?;
        let log_numbers = storage.list(log::LOG_KIND)?.into_iter();
        let open_epochs = log_numbers.filter(|number| indexed_numbers.binary_search(number).is_err()).map(Epoch);
        open_epochs.clone().try_for_each(|epoch| storage.discard_damage(log::get_log_segment(epoch)))?;
        Ok(Self {
            capacity: Capacity::load(context, storage)?,
            sealing: Sealing::load(context, storage, indexed_numbers.last().copied().map(Epoch))?,
            writer: Writer::load(storage, open_epochs)?,
            notifier: Notifier::default(),
            phone_reads: PhoneReads::new(),
            peer_reads: PeerReads::new(),
            reconciler: Reconciler::default(),
            backfill: Backfill::default(),
            fetcher: Fetcher::default(),
            scrubber: Scrubber::default(),
            generation: LogGeneration(context.rng.random()),
        })
    }

    /// Whether the store would take a new message for the current epoch.
    pub fn is_storing(&self, context: &Context) -> bool {
        self.sealing.check_open(context, context.now.epoch()).is_ok() && self.writer.check_capacity(true).is_ok()
    }

    /// Answers `coordinator` with a `WriteResult`.
    pub fn handle_write(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        coordinator: RelayId,
        write: wire::Write,
    ) -> Result<(), Rejection> {
        let (message, stores) =
            (write.message.unwrap_or_default(), &Vec::from_iter(write.stores.into_iter().map(RelayId)));
        let roster = chain.get_roster(message.epoch())?;
        let message = CertifiedMessage::from_wire(message, roster, &context.checker)?;
        let id = message.envelope().id();
        if let Err(rejection) = self.queue_write(context, chain, message, Some((coordinator, stores))) {
            let refusal = write_result::Body::Refusal(rejection.into());
            writer::send_result(context, coordinator, id, refusal);
        }
        Ok(())
    }

    /// `request` is the coordinator and the stores that it names, or `None` for a backfilled message.
    fn queue_write(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        message: CertifiedMessage,
        request: Option<(RelayId, &[RelayId])>,
    ) -> Result<(), Rejection> {
        let envelope = message.envelope();
        let (epoch, prefix, id) = (envelope.epoch(), envelope.tag().prefix(), envelope.id());
        self.sealing.check_open(context, epoch)?;
        let roster = chain.get_roster(epoch)?;
        let statement = ReceiptStatement::new(roster, envelope, context.id)
            .ok_or_else(|| Rejection::new(RejectionCode::WrongRelay, "the relay is not one of the tag's stores"))?;
        let ciphertext_bytes = envelope.payload().len();
        // The push does not depend on the disk: the other stores count on it even if this one refuses.
        let first_copy = (!self.writer.contains(epoch, id)).then(|| {
            let record = Record::new(&message);
            let notice = request.map_or(Notice::without_push(context.id), |(_, stores)| {
                self.notifier.push_message(context, (epoch, prefix), &record, roster.get_stores(prefix), stores)
            });
            (record, notice)
        });
        self.writer.check_capacity(first_copy.is_some())?;
        let coordinator = request.map(|(coordinator, _)| coordinator);
        if let Some((record, _)) = &first_copy {
            coordinator.map_or(Ok(()), |_| self.capacity.check_write(ciphertext_bytes))?;
            self.capacity.record_write(ciphertext_bytes, record.as_ref().len());
        }
        self.writer.queue_write(Write { coordinator, epoch, prefix, id, statement, first_copy });
        Ok(())
    }

    pub fn handle_message(&mut self, context: &mut Context, chain: &Chain, peer: RelayId, message: wire::StoreMessage) {
        let (role, request) = match message.body {
            Some(store_message::Body::FanoutRequest(request)) => (RequesterRole::Fanout, request),
            Some(store_message::Body::StoreRequest(request)) => (RequesterRole::Store, request),
            Some(store_message::Body::Register(request)) => return self.handle_register(context, chain, peer, request),
            Some(store_message::Body::Response(response)) => {
                let holdings =
                    Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
                return self.fetcher.handle_response(context, chain, peer, response, &holdings);
            }
            None => return,
        };
        self.peer_reads.queue_request(context, chain, (peer, role), request, self.generation);
    }

    fn handle_register(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        request: wire::RegisterPrefixes,
    ) {
        let epoch = Epoch(request.epoch);
        if can_register(context, epoch) {
            let roster = chain.get_directory().get_roster(epoch);
            let relay_count = roster.map_or(MIN_RELAY_COUNT, |roster| roster.relays().len());
            let result = self.notifier.register_prefixes(context, &self.writer.indexes, peer, request, relay_count);
            if let Err(rejection) = result {
                tracing::debug!(%rejection, "registration ignored");
            }
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.phone_reads.queue_request(context, request);
    }

    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {
        match completion {
            Completion::BatchWritten(result) => {
                for (epoch, entry, notice) in self.writer.finish_batch(context, result) {
                    self.notifier.announce_message(context, epoch, entry, &notice);
                }
            }
            Completion::Fetched(fetched) => self.store_fetched(context, chain, fetched),
            Completion::EpochScrubbed { epoch, log_bytes, error } => {
                self.scrubber.finish_check(context.uptime, log_bytes);
                if let Some(error) = error {
                    tracing::warn!(%epoch, %error, "the scrub cannot read the epoch");
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::CapacityMeasured(Ok(capacity_bytes)) => self.capacity.capacity_bytes = capacity_bytes,
            Completion::CapacityMeasured(Err(error)) => tracing::warn!(%error, "the store keeps its last capacity"),
            Completion::DiskProbed(result) => self.writer.finish_probe(context, result),
            Completion::PhoneSliceRead(lookup, failure) => {
                self.phone_reads.finish_slice(context, lookup);
                if let Some((epoch, error)) = failure {
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::PeerSliceRead(read, failure) => {
                self.scrubber.suspect_epoch =
                    self.peer_reads.finish_slice(context, read).or(self.scrubber.suspect_epoch);
                if let Some((epoch, error)) = failure {
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::BacklogPrepared { epoch, was_damaged, result: Ok(backlog) } => {
                self.writer.remove_epoch(epoch);
                self.reconciler.handle_backlog(context, epoch, was_damaged, backlog);
                self.reconcile_epochs(context, chain);
            }
            Completion::MessagesCopied { epoch, result } => {
                self.reconciler.finish_append(epoch, result.is_ok());
                match result {
                    Ok(count) => context.counters.stored_messages += count as u64,
                    Err(error) => self.handle_disk_error(context, epoch, &error),
                }
            }
            Completion::ProgressRecorded { epoch, result: Ok(()) } => {
                self.reconciler.finish_job(context, epoch, true);
                self.reconcile_epochs(context, chain);
            }
            Completion::BacklogPrepared { epoch, result: Err(error), .. }
            | Completion::ProgressRecorded { epoch, result: Err(error) } => {
                self.handle_disk_error(context, epoch, &error);
                self.reconciler.finish_job(context, epoch, false);
            }
            Completion::EpochsExpired(Ok(())) | Completion::LossRecorded(Ok(())) => {}
            Completion::LossRecorded(Err(error)) => tracing::warn!(%error, "cannot record the loss of the disk"),
            Completion::EpochsExpired(Err(error)) => tracing::warn!(%error, "cannot remove expired epochs"),
        }
    }

    fn store_fetched(&mut self, context: &mut Context, chain: &Chain, fetched: Fetched) {
        let Fetched { request, messages, is_sufficient } = fetched;
        let mut taken_count = messages.len();
        if request.listing.epoch < self.sealing.get_first_open_epoch() {
            self.reconciler.append_messages(context, request.listing.epoch, messages);
        } else {
            let queue_write = |message| self.queue_write(context, chain, message, None).ok();
            taken_count = messages.into_iter().filter_map(queue_write).count();
        }
        self.fetcher.finish_request(context.uptime, &request, is_sufficient && taken_count > 0);
    }

    /// See [`crate::Relay::get_repair_backlog`]. An epoch that was open at the start counts until it is complete: only
    /// the merge after the seal shows what an earlier process signed for, and it needs five stores that did not restart.
    fn count_backlog_epochs(&self, context: &Context) -> u64 {
        let is_intact =
            |epoch| self.reconciler.get_log_history(context, &self.sealing, epoch) == Some(LogHistory::Uninterrupted);
        // One source that is ahead may be lying.
        let is_behind = |epoch| self.fetcher.count_sources_ahead(Listing { epoch, position: None }) > 1;
        let open_epochs = context.now.first_unsealed_epoch().through(context.now.epoch().next());
        let open_count = open_epochs.filter(|&epoch| !is_intact(epoch) || is_behind(epoch)).count();
        let last_epoch = self.sealing.get_first_open_epoch().previous();
        let is_routine = self.reconciler.is_pending(last_epoch)
            && is_intact(last_epoch)
            && context.now < last_epoch.seal_time() + ROUTINE_MERGE_TIME;
        let epoch_count = open_count + self.reconciler.count_pending_epochs() - usize::from(is_routine);
        // A store without a checked clock or a lease has not examined its sealed epochs yet.
        epoch_count.max(usize::from(self.sealing.get_retained_epochs().is_empty())) as u64
    }

    fn handle_disk_error(&mut self, context: &mut Context, epoch: Epoch, error: &StorageError) {
        if self.reconciler.handle_disk_error(&self.sealing, epoch, error) {
            self.generation = LogGeneration(context.rng.random());
        }
    }

    fn reconcile_epochs(&mut self, context: &mut Context, chain: &Chain) {
        self.reconciler.start_jobs(context, chain, &self.sealing, |epoch| self.writer.is_writing(epoch));
    }

    fn apply_sealing_step(&mut self, context: &mut Context, step: SealingStep) {
        let SealingStep { epochs_to_reconcile: epochs, first_retained_epoch } = step;
        self.reconciler.schedule.add_epochs(epochs.start.through(epochs.end.previous()));
        self.reconciler.schedule.remove_expired(first_retained_epoch);
        let expired_epochs: Vec<_> =
            self.writer.indexes.range(..first_retained_epoch).map(|(&epoch, _)| epoch).collect();
        for epoch in expired_epochs {
            self.writer.remove_epoch(epoch);
        }
        context.spawn(Lane::Archive, move |services| {
            Completion::EpochsExpired(archive::remove_expired(&services.storage, first_retained_epoch))
        });
    }
}

/// Fanouts register as soon as a link is up, which may be before a restarted store has checked its clock.
fn can_register(context: &Context, epoch: Epoch) -> bool {
    let current_epoch = context.now.epoch();
    let last_epoch = Epoch(current_epoch.0 + MAX_FUTURE_EPOCHS + 1);
    !context.is_clock_checked || (current_epoch.previous()..=last_epoch).contains(&epoch)
}

impl Role for Store {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {
        self.sealing.record_loss(context);
        if let Some(step) = self.sealing.advance(context, chain) {
            self.apply_sealing_step(context, step);
        }
        self.capacity.handle_tick(context);
        self.writer.start_probe(context);
        self.notifier.retain_epochs(|epoch| can_register(context, epoch));
        self.notifier.handle_tick(context, &self.writer.indexes);
        self.backfill.handle_tick(context, chain, &self.sealing, &mut self.fetcher);
        self.reconciler.schedule.handle_tick(context);
        self.reconciler.advance_jobs(context, &mut self.fetcher);
        self.reconcile_epochs(context, chain);
        let holdings = Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
        self.fetcher.handle_tick(context, &holdings);
        self.scrubber.start_check(context, self.sealing.get_retained_epochs());
        context.repair_backlog_epochs = self.count_backlog_epochs(context);
    }

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        self.notifier.send_pushes(context);
        self.writer.start_batch(context);
        let holdings = Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
        self.fetcher.send_requests(context, &holdings);
        let get_view =
            || StoreView { directory: chain.get_directory().clone(), open_indexes: self.writer.indexes.clone() };
        self.peer_reads.start_slice(context, get_view);
        self.phone_reads.start_slice(context, self.generation, get_view);
    }

    fn handle_link_down(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.notifier.remove_fanout(peer);
        self.peer_reads.remove_peer(peer);
        self.fetcher.handle_link_down(context.uptime, peer);
        self.phone_reads.cancel_reads(peer, |_| true);
    }

    fn handle_cancel(&mut self, _context: &mut Context, stream: StreamKey) {
        self.phone_reads.cancel_reads(stream.proxy, |key| key == stream);
    }
}
