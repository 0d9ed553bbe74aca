//! Small segments that record what an epoch's log cannot show about itself.

use std::collections::BTreeSet;

use selkie_protocol::Epoch;
use selkie_storage::{SegmentId, Storage, StorageError};

use super::log::{LOG_KIND, discard_damage, get_log_segment};

/// A kind of segment whose number is an epoch, and whose records are each empty or a little-endian `u64`.
#[derive(Clone, Copy)]
pub(super) struct Marker(pub &'static str);

impl Marker {
    /// The epochs up to this one were lost with the disk.
    pub const LOST: Self = Self("lost");
    /// The epoch's log has a durable record, and has had these durable lengths. The epoch's index replaces this marker.
    pub const WRITTEN: Self = Self("written");
    /// Each retained epoch before this one has had an index, if the store is in its roster.
    pub const INDEXED: Self = Self("indexed-v1");
    /// The network time has reached the opening of this epoch.
    pub const OPENED: Self = Self("opened-v1");
    /// The epoch's log has lost records.
    pub const DAMAGED: Self = Self("damaged");
    /// A merge of all custodians has not completed the epoch's groups with these ids.
    pub const UNRECOVERABLE: Self = Self("unrecoverable-v1");
    /// In the groups with these ids, the store has merged a member of every write quorum, so leavers may stop.
    pub const MERGED: Self = Self("merged-v1");
    /// The groups that were complete after a repair or before damage. [`super::fingerprints`] has its longer records.
    pub const COMPLETED: Self = Self("completed-v1");

    pub fn get_segment(self, epoch: Epoch) -> SegmentId {
        SegmentId { kind: self.0, number: epoch.0 }
    }

    /// It does not touch the disk.
    pub fn is_set(self, storage: &Storage, epoch: Epoch) -> bool {
        storage.get_length(self.get_segment(epoch)) > 0
    }

    /// Makes the marker of `epoch` durable, unless it is set.
    pub fn set_epoch(self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        if self.is_set(storage, epoch) { Ok(()) } else { storage.replace(self.get_segment(epoch), [[]]).map(drop) }
    }

    /// Sets the marker of `epoch`, and removes the earlier ones, unless it is set.
    pub fn advance_epoch(self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        if self.is_set(storage, epoch) {
            return Ok(());
        }
        self.set_epoch(storage, epoch)?;
        self.list_epochs(storage)?.range(..epoch).try_for_each(|&earlier| storage.remove(self.get_segment(earlier)))
    }

    /// Sets the marker of `epoch`, and durably adds `values` to it.
    pub fn append_values(
        self,
        storage: &Storage,
        epoch: Epoch,
        values: impl IntoIterator<Item = u64>,
    ) -> Result<(), StorageError> {
        storage.append(self.get_segment(epoch), values.into_iter().map(u64::to_le_bytes)).map(drop)
    }

    /// Returns the values that can be read. A damaged marker must not block the store.
    pub fn read_values(self, storage: &Storage, epoch: Epoch) -> BTreeSet<u64> {
        let records = storage.scan_intact(self.get_segment(epoch)).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read a marker");
            Vec::new()
        });
        records.iter().filter_map(|(_, record)| Some(u64::from_le_bytes(*record.first_chunk()?))).collect()
    }

    pub fn list_epochs(self, storage: &Storage) -> Result<BTreeSet<Epoch>, StorageError> {
        Ok(storage.list(self.0)?.into_iter().map(Epoch).collect())
    }
}

/// Discards the damage in the logs that have no index. Returns their epochs, and those of them that have lost records.
pub(super) fn recover_open_logs(
    storage: &Storage,
    indexed_numbers: &[u64],
) -> Result<(BTreeSet<Epoch>, BTreeSet<Epoch>), StorageError> {
    let (written_epochs, mut damaged_epochs) =
        (Marker::WRITTEN.list_epochs(storage)?, Marker::DAMAGED.list_epochs(storage)?);
    let mut open_epochs = &written_epochs | &damaged_epochs;
    open_epochs.extend(storage.list(LOG_KIND)?.into_iter().map(Epoch));
    open_epochs.retain(|epoch| indexed_numbers.binary_search(&epoch.0).is_err());
    damaged_epochs.retain(|epoch| open_epochs.contains(epoch));
    let indexed_end_epoch = Marker::INDEXED.list_epochs(storage)?.pop_last();
    if indexed_end_epoch.is_none() {
        // Releases before 0.3.0 wrote no marker, so only a gap between two indexes shows a deleted epoch.
        let gaps = indexed_numbers.windows(2).flat_map(|pair| pair[0] + 1..pair[1]).map(Epoch);
        damaged_epochs.extend(gaps.filter(|epoch| !open_epochs.contains(epoch)));
    }
    for &epoch in &open_epochs {
        let segment = get_log_segment(epoch);
        // The missing index had the log's length. The scan writes a new end marker, so this check precedes it.
        let has_lost_end = Some(epoch) < indexed_end_epoch && !storage.is_intact(segment);
        let (mut is_empty, mut was_complete) = (true, false);
        let is_truncated = || Marker::WRITTEN.read_values(storage, epoch).last() > Some(&storage.get_length(segment));
        let is_damaged = match storage.scan_with(segment, |_, _| is_empty = false) {
            Ok(()) if is_empty => written_epochs.contains(&epoch),
            // Damage to the last write, or a truncation, has the shape of a torn write.
            Ok(()) => is_truncated(),
            Err(StorageError::Corrupt { .. }) => {
                was_complete = !has_lost_end && !damaged_epochs.contains(&epoch) && !is_truncated();
                true
            }
            Err(error) => return Err(error),
        };
        if is_damaged || has_lost_end {
            tracing::warn!(%epoch, "the log is damaged or missing; the store will repair the epoch from its peers");
            damaged_epochs.insert(epoch);
            // A full disk must not prevent the start.
            if let Err(error) = Marker::DAMAGED.set_epoch(storage, epoch) {
                tracing::warn!(%epoch, %error, "cannot record the damage of the log");
            }
            if discard_damage(storage, epoch, was_complete)? {
                damaged_epochs.remove(&epoch);
                storage.remove(Marker::DAMAGED.get_segment(epoch))?;
            }
        }
    }
    Ok((open_epochs, damaged_epochs))
}
