//! Revokes what a store has reported between a rollback of its disk and the detection, which can follow restarts.
//!
//! The store signs a notice that names its starts since the rollback. Every relay stores the notices, and passes them
//! on when they are new and whenever a link comes up. [`super::provenance`] applies them.
//!
//! Phones believe no single relay. So a store that a notice has cost messages confirms it with a notice that names no start.

use std::ops::RangeInclusive;
use std::sync::Arc;

use prost::Message;
use selkie_protocol::wire::{self, RollbackNotice, store_message};
use selkie_protocol::{Epoch, Hash, NetworkId, RelayId, hash_parts};
use selkie_storage::{PreservedSegment, SegmentId, Storage, StorageError};

use super::start_state::StartState;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::log_writer::{BackupRecords, LogWriter};
use crate::roles::shared::stores::send_to_store;
use crate::roles::store::Completion;
use crate::roles::store::lifecycle::Lifecycle;
use crate::roles::store::provenance::RollbackNotices;

const SEGMENT: PreservedSegment =
    PreservedSegment { segment: SegmentId { kind: "rollbacks-v1", number: 0 }, backup_kind: "rollbacks-v1-unreadable" };
/// The starts that a store remembers, and so the most `boot_nonces` of a notice.
const MAX_STARTS: usize = 64;
/// Bounds the memory, the traffic and the reexaminations of epochs that a liar can cause.
pub(crate) const MAX_NOTICES_PER_RELAY: usize = 8;
/// A notice counts toward that limit for a day after its epochs have expired, or a liar could replace it each epoch.
const EXPIRED_NOTICE_EPOCHS: u64 = 1440;

/// A record of [`SEGMENT`], with one of its fields.
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub(crate) struct RollbackRecord {
    #[prost(message, optional, tag = 1)]
    start: Option<StartState>,
    #[prost(message, optional, tag = 2)]
    notice: Option<RollbackNotice>,
}

pub(crate) struct Rollbacks {
    start: StartState,
    /// Oldest first.
    earlier_starts: Vec<StartState>,
    /// Bounds their `last_epoch`, because a start that never checked its clock can have recorded any.
    max_earlier_epoch: Epoch,
    is_start_dated: bool,
    /// Whether this start may have reported a log as surviving, and has not revoked that.
    has_reported_logs: bool,
    pub notices: RollbackNotices,
    /// The epochs of new notices, which the reconciler has yet to examine again.
    pub affected_epochs: Vec<RangeInclusive<Epoch>>,
    /// Whether the ranges of `notices` may have changed since [`Self::take_changed_ranges`].
    has_stale_ranges: bool,
    first_retained_epoch: Epoch,
    writer: LogWriter<RollbackRecord>,
}

pub(crate) fn hash_notice(network_id: &NetworkId, notice: &RollbackNotice) -> Hash {
    let numbers = [notice.relay_id.into(), notice.first_epoch, notice.last_epoch];
    let bytes = Vec::from_iter(numbers.iter().chain(&notice.boot_nonces).flat_map(|number| number.to_le_bytes()));
    hash_parts("selkie rollback notice v1", &[&network_id.0, &bytes])
}

fn list_records(earlier_starts: &[StartState], start: &StartState, notices: &RollbackNotices) -> Vec<RollbackRecord> {
    let starts = earlier_starts.iter().chain([start]).map(|start| (Some(start.clone()), None));
    let notices = notices.0.iter().map(|notice| (None, Some(notice.clone())));
    starts.chain(notices).map(|(start, notice)| RollbackRecord { start, notice }).collect()
}

impl Rollbacks {
    /// Records `start` before it can sign a mark, which could otherwise be taken for one from before the earlier starts.
    pub fn load(storage: &Storage, lifecycle: &Lifecycle, start: StartState) -> Result<Self, StorageError> {
        let (writer, record_lists) = LogWriter::open(storage, SEGMENT)?;
        let mut rollbacks = Self {
            start,
            earlier_starts: Vec::new(),
            max_earlier_epoch: lifecycle.opened_epoch.next(),
            is_start_dated: false,
            has_reported_logs: false,
            notices: RollbackNotices::default(),
            affected_epochs: Vec::new(),
            has_stale_ranges: false,
            first_retained_epoch: Epoch(0),
            writer,
        };
        rollbacks.restore_records(record_lists);
        let records = list_records(&rollbacks.earlier_starts, &rollbacks.start, &rollbacks.notices);
        if let Err(error) = storage.replace(SEGMENT.segment, records.iter().map(Message::encode_to_vec)) {
            tracing::warn!(%error, "cannot record the start; retrying");
            rollbacks.writer.request_rewrite();
        }
        Ok(rollbacks)
    }

    fn restore_records(&mut self, record_lists: Vec<Vec<RollbackRecord>>) {
        for records in record_lists {
            self.restore_starts(Vec::from_iter(records.iter().filter_map(|record| record.start.as_ref())));
            for notice in records.into_iter().rev().filter_map(|record| record.notice) {
                if self.is_new_notice(&notice) {
                    self.insert_notice(notice);
                }
            }
        }
        self.earlier_starts.drain(..self.earlier_starts.len().saturating_sub(MAX_STARTS - 1));
    }

    /// Inserts the unknown ones of one segment's `starts` in their order. A wrong clock must not affect their positions.
    fn restore_starts(&mut self, starts: Vec<&StartState>) {
        let is_listed = |known: &StartState| starts.iter().any(|start| start.boot_nonce == known.boot_nonce);
        let mut end_index = self.earlier_starts.len();
        for &start in starts.iter().rev() {
            if let Some(index) = self.earlier_starts.iter().position(|known| known.boot_nonce == start.boot_nonce) {
                end_index = index;
                continue;
            }
            let is_later = |known: &StartState| !is_listed(known) && known.indexed_epoch >= start.indexed_epoch;
            end_index = self.earlier_starts[..end_index].iter().position(is_later).unwrap_or(end_index);
            let mut start = start.clone();
            start.last_epoch = start.last_epoch.min(self.max_earlier_epoch.0);
            self.earlier_starts.insert(end_index, start);
        }
    }

    /// Returns how other stores name this store's own log of `epoch`, if this start indexes it.
    pub fn report_log(&mut self, context: &Context, lifecycle: &Lifecycle, epoch: Epoch) -> wire::LogSource {
        let is_revocable = epoch.0 <= self.start.last_epoch && !lifecycle.has_lost_disk(epoch);
        self.has_reported_logs |= is_revocable;
        wire::LogSource { relay_id: context.id.0, boot_nonce: if is_revocable { self.start.boot_nonce } else { 0 } }
    }

    /// Returns `View.rollback_ranges`, if they may have changed since the last call.
    pub fn take_changed_ranges(&mut self) -> Option<Vec<wire::RollbackRange>> {
        std::mem::take(&mut self.has_stale_ranges).then(|| self.notices.list_ranges(self.first_retained_epoch))
    }

    /// Corrects this start's epoch once the clock is checked, and records a loss of the disk before it once peers have shown that.
    pub fn handle_timeout(&mut self, context: &mut Context, lifecycle: &mut Lifecycle) {
        if !context.is_clock_checked {
            return;
        }
        let last_epoch = lifecycle.get_start_epoch(context).0;
        if !std::mem::replace(&mut self.is_start_dated, true) && self.start.last_epoch != last_epoch {
            self.start.last_epoch = last_epoch;
            self.writer.request_rewrite();
        }
        lifecycle.record_loss(context);
        if lifecycle.is_loss_detected && std::mem::take(&mut self.has_reported_logs) {
            self.revoke_starts(context, self.earlier_starts.len(), self.start.last_epoch);
        }
    }

    /// Compares `mark` with each start that has followed it. `is_signed` checks that this store has signed it.
    pub fn compare_mark(
        &mut self,
        context: &mut Context,
        lifecycle: &mut Lifecycle,
        mark: &wire::ProgressMark,
        is_signed: impl FnOnce(&Context) -> bool,
    ) {
        if mark.boot_nonce == self.start.boot_nonce {
            return;
        }
        let is_behind = !lifecycle.is_loss_detected && self.start.is_behind_mark(lifecycle, mark);
        // If a rollback has erased the start that signed `mark`, only the epochs tell which starts have followed.
        let later_starts =
            self.earlier_starts.iter().enumerate().rev().take_while(|(_, start)| start.boot_nonce != mark.boot_nonce);
        let rolled_back_starts = later_starts.filter(|(_, start)| {
            mark.epoch.max(mark.log_epoch) <= start.last_epoch
                && !lifecycle.has_lost_disk(Epoch(start.last_epoch))
                && start.is_behind_mark(lifecycle, mark)
        });
        let first_rolled_back = rolled_back_starts.map(|(index, start)| (index, start.last_epoch)).min();
        if (is_behind || first_rolled_back.is_some()) && is_signed(context) {
            tracing::warn!(
                epoch = mark.epoch.max(mark.log_epoch),
                "data_directory lacks an index or a message that this relay has stored"
            );
            lifecycle.is_loss_detected |= is_behind;
            if let Some((start_index, last_epoch)) = first_rolled_back {
                lifecycle.record_lost_epochs(context, Epoch(last_epoch));
                self.revoke_starts(context, start_index, last_epoch);
            }
        }
    }

    /// Revokes the reports up to `last_epoch` of this start, and of `earlier_starts` from `start_index` on.
    fn revoke_starts(&mut self, context: &mut Context, start_index: usize, last_epoch: u64) {
        let starts = Vec::from_iter(self.earlier_starts[start_index..].iter().chain([&self.start]));
        let boot_nonces = starts.iter().map(|start| start.boot_nonce).collect();
        self.sign_notice(context, starts[0].first_epoch..=last_epoch, boot_nonces);
    }

    /// Confirms the notices of other relays for `epochs`, which this store has found lost, or incomplete after all.
    pub fn confirm_notices(&mut self, context: &mut Context, epochs: impl Iterator<Item = Epoch>) {
        let (own, others): (Vec<_>, Vec<_>) = self.notices.0.iter().partition(|it| it.relay_id == context.id.0);
        let has_epoch = |notice: &RollbackNotice, epoch: u64| (notice.first_epoch..=notice.last_epoch).contains(&epoch);
        let confirmation_count = own.iter().filter(|notice| notice.boot_nonces.is_empty()).count();
        let epochs = epochs.map(|epoch| epoch.0).filter(|&epoch| !own.iter().any(|notice| has_epoch(notice, epoch)));
        let ranges = epochs.filter_map(|epoch| {
            let notice = others.iter().find(|notice| !notice.boot_nonces.is_empty() && has_epoch(notice, epoch))?;
            // The verdicts on a long rollback come one by one, and must not use up the notices.
            let is_wide = confirmation_count >= MAX_NOTICES_PER_RELAY / 2;
            Some(if is_wide {
                (notice.first_epoch, notice.last_epoch.min(context.now.epoch().0))
            } else {
                (epoch, epoch)
            })
        });
        let range = ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        if let Some((first_epoch, last_epoch)) = range.filter(|_| confirmation_count < MAX_NOTICES_PER_RELAY) {
            self.sign_notice(context, first_epoch..=last_epoch, Vec::new());
        }
    }

    fn sign_notice(&mut self, context: &mut Context, epochs: RangeInclusive<u64>, boot_nonces: Vec<u64>) {
        let (first_epoch, last_epoch) = epochs.into_inner();
        let mut notice =
            RollbackNotice { relay_id: context.id.0, first_epoch, last_epoch, boot_nonces, ..Default::default() };
        notice.signature =
            context.select_keys(Epoch(last_epoch)).sign_digest(&hash_notice(&context.network.id, &notice));
        self.publish_notice(context, notice);
    }

    fn is_new_notice(&self, notice: &RollbackNotice) -> bool {
        let get_key = |notice: &RollbackNotice| (notice.relay_id, notice.boot_nonces.is_empty());
        let known_count = self.notices.0.iter().filter(|known| get_key(known) == get_key(notice)).count();
        known_count < MAX_NOTICES_PER_RELAY
            && notice.boot_nonces.len() <= MAX_STARTS
            && notice.last_epoch >= self.first_retained_epoch.0
            && !self.notices.0.contains(notice)
    }

    fn insert_notice(&mut self, notice: RollbackNotice) {
        if !notice.boot_nonces.is_empty() {
            self.affected_epochs.push(Epoch(notice.first_epoch)..=Epoch(notice.last_epoch));
        }
        self.has_stale_ranges = true;
        // The copy frees the buffer that the signature points into.
        let signature = notice.signature.to_vec().into();
        Arc::make_mut(&mut self.notices.0).push(RollbackNotice { signature, ..notice });
    }

    fn publish_notice(&mut self, context: &mut Context, notice: RollbackNotice) {
        for peer in Vec::from_iter(context.peers.list_reachable()) {
            send_to_store(context, peer, store_message::Body::RollbackNotice(notice.clone()));
        }
        self.insert_notice(notice);
        self.writer.request_rewrite();
    }

    pub fn handle_notice(&mut self, context: &mut Context, chain: &Chain, notice: RollbackNotice) {
        if self.is_new_notice(&notice)
            && let Some(relay) = chain.get_directory().get_relay(RelayId(notice.relay_id))
            && relay.has_signed_since(
                Epoch(notice.last_epoch),
                &hash_notice(&context.network.id, &notice),
                &notice.signature,
            )
        {
            let RollbackNotice { first_epoch, last_epoch, .. } = notice;
            if !notice.boot_nonces.is_empty() {
                tracing::warn!(relay = %relay.id, first_epoch, last_epoch, "a store has detected its rollback late");
            }
            self.publish_notice(context, notice);
        }
    }

    pub fn handle_link_up(&self, context: &mut Context, peer: RelayId) {
        for notice in self.notices.0.iter() {
            send_to_store(context, peer, store_message::Body::RollbackNotice(notice.clone()));
        }
    }

    pub fn remove_expired(&mut self, chain: &Chain, first_retained_epoch: Epoch) {
        (self.first_retained_epoch, self.has_stale_ranges) = (first_retained_epoch, true);
        self.earlier_starts.retain(|start| start.last_epoch >= first_retained_epoch.0);
        Arc::make_mut(&mut self.notices.0).retain(|notice| {
            notice.last_epoch.saturating_add(EXPIRED_NOTICE_EPOCHS) >= first_retained_epoch.0
                && chain.get_directory().get_relay(RelayId(notice.relay_id)).is_some()
        });
    }

    pub fn start_write(&mut self, context: &mut Context) {
        let export_state = || list_records(&self.earlier_starts, &self.start, &self.notices);
        self.writer.start_backup_read(context, Completion::RollbackBackupRead);
        self.writer.start_write(context, export_state, |is_written| Completion::RollbacksWritten { is_written });
    }

    pub fn finish_write(&mut self, context: &Context, is_written: bool) {
        self.writer.finish_write(context, is_written);
    }

    pub fn finish_backup_read(&mut self, context: &Context, results: Vec<BackupRecords<RollbackRecord>>) {
        let record_lists = self.writer.finish_backup_read(context, results);
        self.restore_records(record_lists);
    }
}
