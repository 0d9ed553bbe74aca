//! The store: writes certified messages, tells fanouts about them, and keeps frozen epochs complete and readable.
//!
//! # The life of an epoch
//!
//! Times count from the epoch's end.
//!
//! - From -240 s, stores take registrations, and fanouts take subscriptions.
//! - From -70 s, stores take writes, and push or announce them.
//! - At 30 s, a store *freezes* the epoch: it refuses writes, writes the index, and reconciles with its group. Fanouts
//!   refuse new subscriptions with `BAD_EPOCH`.
//! - At 35 to 38 s, a fanout lists each tag at two stores, and sends `EpochComplete`.
//! - At 210 s, a fanout ends incomplete subscriptions with `NO_QUORUM`, and the phone reads the epoch itself.
//! - At `retention_s`, by the network time, a store deletes the epoch's files.
//!
//! A repeated write gets a receipt again and no second copy.

mod archive;
mod completeness;
mod fingerprints;
#[cfg(any(test, feature = "testing"))]
mod import;
mod index;
mod lifecycle;
mod log;
mod markers;
mod open_index;
mod provenance;
mod read;
mod repair;
#[cfg(test)]
mod tests;
mod write;

use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, RelayId, Timestamp};
use selkie_storage::{SegmentId, Storage, StorageError};

use self::archive::{LogHistory, RepairPlan};
#[cfg(any(test, feature = "testing"))]
pub use self::import::import_complete_epoch;
use self::lifecycle::{Lifecycle, LifecycleStep};
pub use self::log::scan_stored_messages;
use self::read::lookup::{LogGeneration, Lookup, StoreView};
use self::read::peer_reads::{PeerRead, PeerReads, RequesterRole};
use self::read::phone_reads::PhoneReads;
use self::repair::backfill::Backfill;
use self::repair::fetcher::{Fetched, Fetcher, Listing};
use self::repair::holdings::Holdings;
use self::repair::progress::ProgressMarks;
use self::repair::reconciler::Reconciler;
#[cfg(test)]
pub(crate) use self::repair::rollbacks::hash_notice;
use self::repair::rollbacks::{RollbackRecord, Rollbacks};
use self::repair::scrubber::{self, Scrubber};
use self::repair::start_state::StartState;
use self::write::busy_tags::TagMeter;
use self::write::capacity::Capacity;
pub use self::write::capacity::compute_sustained_rate;
use self::write::dispatcher::Dispatcher;
use self::write::notifier::{Notice, Notifier};
use self::write::receipts::Receipts;
use self::write::writer::{BatchResult, Writer};
use self::write::writes::Replica;
use crate::Lane;
use crate::chain::Chain;
use crate::common::attestations::Attestations;
use crate::common::context::Context;
use crate::common::log_writer::BackupRecords;
use crate::common::stream::{SealedRequest, StreamKey};
use crate::common::timers::Timer;
use crate::network::clock::EpochFloor;
use crate::network::flow::Subject;
use crate::roles::Role;
use crate::roles::shared::status::StoreStatus;
use crate::roles::shared::stores::{MAX_FUTURE_EPOCHS, MAX_UNLEASED_REGISTRATIONS, get_registration_share};

/// An intact store's reconciliation of an epoch counts as repair only from this long after the freeze.
const ROUTINE_MERGE_TIME: Duration = Duration::from_secs(10);
/// A custody report visits every unrecoverable epoch, so it is built at most this often.
const CUSTODY_REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) enum Completion {
    BatchWritten(BatchResult, Option<StorageError>),
    CapacityMeasured(Result<u64, StorageError>),
    PhoneSliceRead(Vec<Lookup>, Option<(Epoch, StorageError)>),
    PeerSliceRead(PeerRead, Option<(Epoch, StorageError)>),
    RepairPlanned { epoch: Epoch, was_damaged: bool, result: Result<RepairPlan, StorageError> },
    MessagesCopied { epoch: Epoch, result: Result<usize, StorageError> },
    ProgressRecorded { epoch: Epoch, result: Result<(), StorageError> },
    EpochsExpired(Result<(), StorageError>),
    LossRecorded(Result<(), StorageError>),
    MarkerWritten(Result<(), StorageError>),
    MarksWritten { is_written: bool },
    MarkBackupRead(Vec<BackupRecords<wire::ProgressMark>>),
    RollbacksWritten { is_written: bool },
    RollbackBackupRead(Vec<BackupRecords<RollbackRecord>>),
    Fetched(Fetched),
    EpochScrubbed { epoch: Epoch, log_bytes: u64, error: Option<StorageError> },
    LengthsChecked(Result<Vec<SegmentId>, StorageError>),
}

pub(crate) struct Store {
    pub capacity: Capacity,
    lifecycle: Lifecycle,
    writer: Writer,
    attestations: Attestations<Replica>,
    receipts: Receipts,
    tag_meter: TagMeter,
    notifier: Notifier,
    dispatcher: Dispatcher,
    phone_reads: PhoneReads,
    peer_reads: PeerReads,
    reconciler: Reconciler,
    backfill: Backfill,
    fetcher: Fetcher,
    scrubber: Scrubber,
    progress_marks: ProgressMarks,
    rollbacks: Rollbacks,
    generation: LogGeneration,
    status: StoreStatus,
    /// The earliest uptime of the next custody report.
    report_time: Duration,
}

impl Store {
    /// Loads the epochs that were not frozen. Frozen ones stay on disk.
    pub fn load(context: &mut Context, storage: &Storage) -> Result<Self, StorageError> {
        let indexed_numbers = storage.list(index::INDEX_KIND)?;
        let (open_epochs, damaged_epochs) = markers::recover_open_logs(storage, &indexed_numbers)?;
        let newest_indexed_epoch = indexed_numbers.last().copied().map(Epoch);
        let generation = LogGeneration(context.rng.random());
        let writer = Writer::load(storage, open_epochs.iter().copied())?;
        let lifecycle = Lifecycle::load(context, storage, newest_indexed_epoch, damaged_epochs, open_epochs)?;
        let start = StartState::new(
            context,
            u64::from_le_bytes(generation.0),
            newest_indexed_epoch,
            &lifecycle,
            &writer.indexes,
        );
        Ok(Self {
            progress_marks: ProgressMarks::load(storage, &start)?,
            rollbacks: Rollbacks::load(storage, &lifecycle, start)?,
            capacity: Capacity::load(context, storage)?,
            lifecycle,
            writer,
            attestations: Attestations::new(Timer::Store),
            receipts: Receipts::default(),
            tag_meter: TagMeter::default(),
            notifier: Notifier::default(),
            dispatcher: Dispatcher::default(),
            phone_reads: PhoneReads::new(),
            peer_reads: PeerReads::new(),
            reconciler: Reconciler::default(),
            backfill: Backfill::default(),
            fetcher: Fetcher::default(),
            scrubber: Scrubber::default(),
            generation,
            status: StoreStatus { repair_backlog_epochs: 1, ..StoreStatus::default() },
            report_time: Duration::ZERO,
        })
    }

    pub fn get_status(&self) -> &StoreStatus {
        &self.status
    }

    pub fn has_lost_disk(&self) -> bool {
        self.lifecycle.is_loss_detected
    }

    pub fn handle_disk_loss(&mut self) {
        self.lifecycle.is_loss_detected = true;
    }

    /// The network time has jumped to `time` without the wall clock.
    pub fn handle_clock_jump(&mut self, time: Timestamp) {
        self.lifecycle.resume_time = time;
    }

    /// The newest epochs that the store has frozen and opened.
    pub fn get_epoch_floor(&self) -> EpochFloor {
        EpochFloor {
            frozen_epoch: self.lifecycle.get_first_open_epoch().previous(),
            opened_epoch: self.lifecycle.opened_epoch,
        }
    }

    /// Whether the store would take a new message for the current epoch.
    pub fn is_storing(&self, context: &Context) -> bool {
        let epoch = context.now.epoch();
        self.lifecycle.check_open(context, epoch).is_ok()
            && self.lifecycle.check_receipt(epoch).is_ok()
            && self.writer.check_capacity(true).is_ok()
    }

    pub fn handle_token_request(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        request: &wire::TokenRequest,
    ) {
        self.dispatcher.handle_request(context, chain, peer, request);
    }

    pub fn handle_message(&mut self, context: &mut Context, chain: &Chain, peer: RelayId, message: wire::StoreMessage) {
        let (role, request) = match message.body {
            Some(store_message::Body::FanoutRequest(request)) => (RequesterRole::Fanout, request),
            Some(store_message::Body::StoreRequest(request)) => (RequesterRole::Store, request),
            Some(store_message::Body::Register(request)) => return self.handle_register(context, chain, peer, request),
            Some(store_message::Body::Response(response)) => {
                context.trigger_timer(Timer::Store);
                let holdings =
                    Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
                return self.fetcher.handle_response(context, chain, peer, response, &holdings);
            }
            Some(store_message::Body::Attestation(attestation)) => {
                return self.handle_attestation(context, chain, peer, &attestation.digests);
            }
            Some(store_message::Body::Receipts(batch)) => {
                let Some(store) = chain.get_directory().get_relay(peer) else { return };
                return self.receipts.handle_batch(context, store, &batch);
            }
            Some(store_message::Body::ReceiptRefusal(refusal)) => {
                let Some(statement) = refusal.statement.first_chunk() else { return };
                return self.receipts.handle_answer(context, peer, statement, None);
            }
            Some(store_message::Body::ProgressMark(mark)) => {
                return self.progress_marks.handle_mark(context, &mut self.lifecycle, &mut self.rollbacks, peer, mark);
            }
            Some(store_message::Body::RollbackNotice(notice)) => {
                return self.rollbacks.handle_notice(context, chain, notice);
            }
            // The coordinator gets these.
            Some(store_message::Body::BusyTags(_)) | None => return,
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
            let max_count =
                roster.map_or(MAX_UNLEASED_REGISTRATIONS, |roster| get_registration_share(roster, context.id));
            let result = self.notifier.register_prefixes(context, &self.writer.indexes, peer, request, max_count);
            if let Err(rejection) = result {
                tracing::debug!(%rejection, "registration ignored");
            }
        }
    }

    /// Keeps waiting for the receipts of the messages among `subjects`, whose copies are queued at a slow link.
    pub fn handle_delays(&mut self, context: &mut Context, subjects: &[Subject]) {
        self.receipts.extend_collections(context, |id| subjects.contains(&Subject::Write(id)));
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.phone_reads.queue_request(context, request);
    }

    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, completion: Completion) {
        let is_routine = matches!(
            completion,
            Completion::BatchWritten(..)
                | Completion::MarksWritten { .. }
                | Completion::RollbacksWritten { .. }
                | Completion::PhoneSliceRead(_, None)
                | Completion::PeerSliceRead(_, None)
        );
        if !is_routine {
            context.trigger_timer(Timer::Store);
        }
        match completion {
            Completion::BatchWritten(result, probe_error) => {
                let messages = self.writer.finish_batch(context, result, probe_error);
                if let Some(&(epoch, entry, _)) = messages.last() {
                    self.progress_marks.set_last_record(context, chain, epoch, entry);
                }
                self.notifier.announce_messages(context, &messages);
                self.dispatcher.finish_writes(context, chain, &self.writer);
            }
            Completion::MarksWritten { is_written } => self.progress_marks.finish_write(context, is_written),
            Completion::MarkBackupRead(results) => self.progress_marks.finish_backup_read(context, results),
            Completion::RollbacksWritten { is_written } => self.rollbacks.finish_write(context, is_written),
            Completion::RollbackBackupRead(results) => self.rollbacks.finish_backup_read(context, results),
            Completion::Fetched(fetched) => self.store_fetched(context, chain, fetched),
            Completion::EpochScrubbed { epoch, log_bytes, error } => {
                self.scrubber.finish_check(context.uptime, log_bytes);
                if let Some(error) = error {
                    tracing::warn!(%epoch, %error, "the scrub cannot read the epoch");
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::LengthsChecked(Ok(truncated_segments)) => {
                for segment in truncated_segments {
                    self.handle_disk_error(
                        context,
                        Epoch(segment.number),
                        &StorageError::Corrupt { segment, offset: 0 },
                    );
                }
            }
            Completion::LengthsChecked(Err(error)) => tracing::warn!(%error, "cannot check the lengths of the files"),
            Completion::CapacityMeasured(Ok(capacity_bytes)) => self.capacity.capacity_bytes = capacity_bytes,
            Completion::CapacityMeasured(Err(error)) => tracing::warn!(%error, "the store keeps its last capacity"),
            Completion::PhoneSliceRead(lookups, failure) => {
                self.phone_reads.finish_slice(context, lookups);
                if let Some((epoch, error)) = failure {
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::PeerSliceRead(read, failure) => {
                if let Some(peer) = read.get_requesting_store() {
                    self.progress_marks.announce_record(context, peer);
                }
                self.scrubber.suspect_epoch =
                    self.peer_reads.finish_slice(context, read).or(self.scrubber.suspect_epoch);
                if let Some((epoch, error)) = failure {
                    self.handle_disk_error(context, epoch, &error);
                }
            }
            Completion::RepairPlanned { epoch, was_damaged, result: Ok(plan) } => {
                self.writer.remove_epoch(epoch);
                if !plan.groups.is_empty() {
                    self.progress_marks.announce_index(context, epoch);
                }
                self.reconciler.handle_plan(context, epoch, was_damaged, plan);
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
            Completion::RepairPlanned { epoch, result: Err(error), .. } => {
                self.handle_disk_error(context, epoch, &error);
                self.reconciler.handle_failed_plan(context, &self.lifecycle, epoch);
                self.reconciler.finish_job(context, epoch, false);
            }
            Completion::ProgressRecorded { epoch, result: Err(error) } => {
                self.handle_disk_error(context, epoch, &error);
                self.reconciler.finish_job(context, epoch, false);
            }
            Completion::EpochsExpired(Ok(()))
            | Completion::LossRecorded(Ok(()))
            | Completion::MarkerWritten(Ok(())) => {}
            Completion::MarkerWritten(Err(error)) => tracing::warn!(%error, "cannot write a marker"),
            Completion::LossRecorded(Err(error)) => tracing::warn!(%error, "cannot record the loss of the disk"),
            Completion::EpochsExpired(Err(error)) => tracing::warn!(%error, "cannot remove expired epochs"),
        }
    }

    fn store_fetched(&mut self, context: &mut Context, chain: &Chain, fetched: Fetched) {
        let Fetched { request, messages, is_sufficient } = fetched;
        let mut taken_count = messages.len();
        if request.listing.epoch < self.lifecycle.get_first_open_epoch() {
            self.reconciler.append_messages(context, request.listing.epoch, messages);
        } else if let Ok(roster) = chain.get_roster(request.listing.epoch) {
            let queue_write =
                |message| self.queue_write(context, roster, &message, Notice::Except(Default::default()), None).ok();
            taken_count = messages.into_iter().filter_map(queue_write).count();
        }
        self.fetcher.finish_verification(context.uptime, &request, is_sufficient && taken_count > 0);
    }

    /// See [`crate::Relay::get_repair_backlog`]. An epoch that was open at the start counts until it is complete: only
    /// the merge after the freeze shows what an earlier process signed for, and it needs five stores that did not restart.
    fn count_backlog_epochs(&self, context: &Context) -> u64 {
        let is_intact =
            |epoch| self.reconciler.get_log_history(context, &self.lifecycle, epoch) == Some(LogHistory::Uninterrupted);
        // One source that is ahead may be lying.
        let is_behind = |epoch| self.fetcher.count_sources_ahead(Listing { epoch, group_id: None }) > 1;
        let open_epochs = context.now.first_unfrozen_epoch().through(context.now.epoch().next());
        let open_count = open_epochs.filter(|&epoch| !is_intact(epoch) || is_behind(epoch)).count();
        let last_epoch = self.lifecycle.get_first_open_epoch().previous();
        let is_routine = self.reconciler.is_pending(last_epoch)
            && is_intact(last_epoch)
            && context.now < last_epoch.freeze_time() + ROUTINE_MERGE_TIME;
        let epoch_count = open_count + self.reconciler.count_pending_epochs().saturating_sub(usize::from(is_routine));
        // A store without a checked clock or a lease has not examined its frozen epochs yet.
        epoch_count.max(usize::from(self.lifecycle.get_retained_epochs().is_empty())) as u64
    }

    fn handle_disk_error(&mut self, context: &mut Context, epoch: Epoch, error: &StorageError) {
        if self.reconciler.handle_disk_error(&self.lifecycle, epoch, error) {
            self.generation = LogGeneration(context.rng.random());
        }
    }

    fn reconcile_epochs(&mut self, context: &mut Context, chain: &Chain) {
        self.reconciler
            .start_jobs(context, chain, &self.lifecycle, &mut self.rollbacks, |epoch| self.writer.is_writing(epoch));
    }

    /// Has the retained epochs of new rollback notices examined again.
    fn reopen_affected_epochs(&mut self) {
        let retained = self.lifecycle.get_retained_epochs();
        for epochs in self.rollbacks.affected_epochs.drain(..) {
            let retained_epochs = (retained.start.0..retained.end.0).map(Epoch);
            self.reconciler.add_epochs(retained_epochs.filter(|epoch| epochs.contains(epoch)));
        }
    }

    fn apply_lifecycle_step(&mut self, context: &mut Context, step: LifecycleStep) {
        let LifecycleStep { epochs_to_reconcile: epochs, first_retained_epoch } = step;
        self.reconciler.add_epochs(epochs.start.through(epochs.end.previous()));
        self.reconciler.remove_expired(first_retained_epoch);
        let expired_epochs: Vec<_> =
            self.writer.indexes.range(..first_retained_epoch).map(|(&epoch, _)| epoch).collect();
        for epoch in expired_epochs {
            self.writer.remove_epoch(epoch);
        }
        context.spawn(Lane::Archive, move |services| {
            Completion::EpochsExpired(archive::remove_expired(&services.storage, first_retained_epoch))
        });
        scrubber::check_file_lengths(context);
    }
}

/// Fanouts register as soon as a link is up, which may be before a restarted store has checked its clock.
fn can_register(context: &Context, epoch: Epoch) -> bool {
    let current_epoch = context.now.epoch();
    let last_epoch = Epoch(current_epoch.0 + MAX_FUTURE_EPOCHS + 1);
    !context.is_clock_checked || (current_epoch.previous()..=last_epoch).contains(&epoch)
}

impl Role for Store {
    fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        if let Some(ranges) = self.rollbacks.take_changed_ranges() {
            self.status.rollback_ranges = ranges;
        }
        self.rollbacks.handle_timeout(context, &mut self.lifecycle);
        self.reopen_affected_epochs();
        self.lifecycle.record_opening(context, chain);
        if let Some(step) = self.lifecycle.advance(context, chain) {
            self.rollbacks.remove_expired(chain, step.first_retained_epoch);
            self.apply_lifecycle_step(context, step);
        }
        self.capacity.handle_timeout(context);
        self.check_unattested(context, chain);
        self.receipts.remove_expired(context);
        self.notifier.retain_epochs(|epoch| can_register(context, epoch));
        self.notifier.handle_timeout(context, &self.writer.indexes);
        self.dispatcher.handle_timeout(context, chain);
        self.backfill.handle_timeout(context, chain, &self.lifecycle, &mut self.fetcher);
        self.reconciler.schedule.handle_timeout(context, self.writer.has_failed());
        self.reconciler.advance_jobs(context, &mut self.fetcher);
        self.reconcile_epochs(context, chain);
        let holdings = Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
        self.fetcher.handle_timeout(context, &holdings);
        self.scrubber.start_check(context, self.lifecycle.get_retained_epochs());
        self.status.lost_end_epoch = self.lifecycle.get_lost_end_epoch(context);
        self.status.repair_backlog_epochs = self.count_backlog_epochs(context);
        // Without a checked clock, the lifecycle has not scheduled the epochs for this directory.
        if context.is_clock_checked && context.uptime >= self.report_time {
            self.report_time = context.uptime + CUSTODY_REPORT_INTERVAL;
            let end_epoch = self.lifecycle.get_retained_epochs().end;
            self.status.blocked_epochs = self.reconciler.count_blocked_epochs(|peer| context.peers.is_reachable(peer));
            self.rollbacks.confirm_notices(context, self.reconciler.take_wrong_epochs());
            self.status.custody = self.reconciler.report_custody(chain.get_directory().hash(), end_epoch);
        }
    }

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        self.notifier.send_pushes(context);
        self.tag_meter.send_notices(context, chain);
        self.writer.needs_probe |= std::mem::take(&mut self.reconciler.needs_disk_probe);
        self.writer.start_batch(context);
        self.progress_marks.start_write(context, chain);
        self.rollbacks.start_write(context);
        let holdings = Holdings { store_id: context.id, chain, writer: &self.writer, reconciler: &self.reconciler };
        self.fetcher.send_requests(context, &holdings);
        let (store_id, lost_end_epoch) = (context.id, self.lifecycle.get_lost_end_epoch(context));
        let get_view = || StoreView {
            lost_end_epoch,
            store_id,
            notices: self.rollbacks.notices.clone(),
            indexed_end_epoch: self.lifecycle.indexed_end_epoch,
            damaged_epochs: self.lifecycle.damaged_epochs.clone(),
            directory: chain.get_directory().clone(),
            open_indexes: self.writer.indexes.clone(),
            defects: self.reconciler.states.get_snapshot(),
        };
        self.peer_reads.start_slice(context, get_view);
        self.phone_reads.start_slice(context, self.generation, get_view);
    }

    fn handle_link_up(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.progress_marks.handle_link_up(context, peer);
        self.rollbacks.handle_link_up(context, peer);
    }

    fn handle_link_down(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.notifier.remove_fanout(peer);
        self.peer_reads.remove_peer(peer);
        self.fetcher.handle_link_down(context.uptime, peer);
        self.phone_reads.cancel_reads(peer, |_| true);
    }

    fn handle_unreachable(&mut self, context: &mut Context, chain: &Chain, peer: RelayId) {
        self.dispatcher.handle_unreachable(context, chain, peer);
    }

    fn handle_cancel(&mut self, _context: &mut Context, stream: StreamKey) {
        self.phone_reads.cancel_reads(stream.proxy, |key| key == stream);
    }
}
