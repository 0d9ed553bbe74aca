//! What the disk had when the store started, which the progress marks of earlier starts are compared with.

use std::collections::BTreeMap;

use prost::Message;
use selkie_protocol::{Epoch, wire};

use crate::common::context::Context;
use crate::roles::store::lifecycle::Lifecycle;
use crate::roles::store::open_index::OpenIndexes;

/// Less than any record of a log, and more than the file header and end marker that a location does not count.
const MIN_RECORD_BYTES: u64 = 64;

#[derive(Clone, PartialEq, Message)]
pub(crate) struct StartState {
    #[prost(fixed64, tag = 1)]
    pub boot_nonce: u64,
    /// The newest epoch with an index, or 0.
    #[prost(uint64, tag = 2)]
    pub indexed_epoch: u64,
    /// The first epoch without an index.
    #[prost(uint64, tag = 3)]
    pub first_epoch: u64,
    /// The last epoch that an earlier start can have written to. The clock check corrects it.
    #[prost(uint64, tag = 4)]
    pub last_epoch: u64,
    /// For each log without an index, the lowest location that it lacked and was not known to have lost.
    #[prost(btree_map = "uint64, uint64", tag = 5)]
    log_ends: BTreeMap<u64, u64>,
}

impl StartState {
    pub fn new(
        context: &Context,
        boot_nonce: u64,
        newest_indexed_epoch: Option<Epoch>,
        lifecycle: &Lifecycle,
        open_indexes: &OpenIndexes,
    ) -> Self {
        // A rollback takes the marker back too, unlike a deletion of indexes.
        let marked_epoch = lifecycle.indexed_end_epoch.0.checked_sub(1).map(Epoch);
        let first_epoch = marked_epoch.or(newest_indexed_epoch).map_or(Epoch(0), Epoch::next);
        let log_ends =
            open_indexes.iter().filter_map(|(epoch, index)| Some((epoch.0, index.get_last_location()?.0 + 1)));
        let mut state = Self {
            boot_nonce,
            indexed_epoch: newest_indexed_epoch.max(marked_epoch).unwrap_or_default().0,
            first_epoch: open_indexes.keys().copied().fold(first_epoch, Epoch::min).0,
            last_epoch: lifecycle.get_start_epoch(context).0,
            log_ends: log_ends.collect(),
        };
        state.log_ends.extend(lifecycle.damaged_epochs.iter().map(|epoch| (epoch.0, u64::MAX)));
        for (epoch, length) in lifecycle.list_full_backups() {
            let backup_end = length.saturating_sub(MIN_RECORD_BYTES) + 1;
            state.log_ends.insert(epoch.0, state.get_log_end(epoch.0).min(backup_end));
        }
        state
    }

    fn get_log_end(&self, epoch: u64) -> u64 {
        self.log_ends.get(&epoch).copied().unwrap_or(if epoch > self.indexed_epoch { 0 } else { u64::MAX })
    }

    /// Whether the disk lacked something that `mark` names, and that is not known to be lost.
    pub fn is_behind_mark(&self, lifecycle: &Lifecycle, mark: &wire::ProgressMark) -> bool {
        mark.epoch > self.indexed_epoch
            || mark.location >= self.get_log_end(mark.log_epoch) && !lifecycle.has_lost_disk(Epoch(mark.log_epoch))
    }
}
