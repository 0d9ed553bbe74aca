//! The disk work on frozen epochs: indexing, copying and expiry. All of it runs in order on [`crate::Lane::Archive`].

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::wire::Coverage;
use selkie_protocol::{Directory, Epoch, MessageId, RelayId, RelayInfo, Roster, STORE_GROUP_SIZE, hash_parts};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::entry::Entry;
use super::index::{INDEX_KIND, IndexBuilder, IndexHeader, get_index_segment, read_index};
use super::log::{self, BACKUP_KIND, FULL_BACKUP_KIND, LOG_KIND};
use super::markers::Marker;

/// Earlier releases kept a list of entries for absent stores in these segments. Nothing reads them.
const OBSOLETE_KIND: &str = "backfill";

/// A frozen epoch, as one store sees it at one time.
#[derive(Clone)]
pub(super) struct FrozenEpoch {
    pub store_id: RelayId,
    pub epoch: Epoch,
    pub roster: Arc<Roster>,
    pub directory: Arc<Directory>,
    pub current_epoch: Epoch,
    /// Whether the start found the log damaged, or a loss of the disk includes it.
    pub has_lost_log: bool,
    /// Whether a loss of the disk includes the epoch.
    pub has_lost_disk: bool,
}

/// What the store knows about an epoch's log before it reads the index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogHistory {
    /// This process has run since before the epoch opened.
    Uninterrupted,
    Unknown,
    /// The data directory was wiped or rolled back since the epoch opened, or the start found the log damaged.
    Lost,
    /// A read has found damage, so the index cannot be trusted either.
    Damaged,
}

/// The groups of an epoch that the store has yet to complete.
#[derive(Default)]
pub(crate) struct RepairPlan {
    /// By ring position.
    pub(super) groups: BTreeMap<u32, IncompleteGroup>,
    pub(super) stored_ids: HashSet<MessageId>,
    /// Whether the epoch needs another plan even if it has no incomplete group.
    pub(super) has_unread_backup: bool,
}

pub(super) struct IncompleteGroup {
    pub members: Vec<RelayId>,
    pub custodians: Vec<RelayId>,
    /// All relays that may hold messages of the group, departed ones included.
    pub holders: Vec<RelayId>,
    pub coverage: Coverage,
    pub digest: Bytes,
    /// Whether the disk has the group as unrecoverable.
    pub was_unrecoverable: bool,
    /// Whether [`Marker::MERGED`] has the group.
    pub was_merged: bool,
    /// Whether the departure of one of `holders` is published.
    pub has_leaver: bool,
}

impl FrozenEpoch {
    fn list_custodians(&self, position: u32) -> Vec<RelayId> {
        let group = self.roster.get_group(position as usize, STORE_GROUP_SIZE);
        let custodians = self.directory.get_group_custodians(self.epoch, group, self.current_epoch);
        custodians.into_iter().map(|relay| relay.id).collect()
    }

    fn list_holders(&self, position: u32) -> Vec<&Arc<RelayInfo>> {
        self.directory.list_group_holders(self.epoch, self.roster.get_group(position as usize, STORE_GROUP_SIZE))
    }

    /// Whether the store is a custodian of the group at `position`, or becomes one with a published departure.
    fn needs_group(&self, position: u32) -> bool {
        let holders = self.list_holders(position);
        holders.iter().any(|relay| relay.id == self.store_id && !relay.has_departed(self.current_epoch))
    }

    /// Whether the log has lost no record, so that a failed read was transient or concerns only the index.
    fn is_log_intact(&self, storage: &Storage) -> bool {
        let log_segment = log::get_log_segment(self.epoch);
        !self.has_lost_log
            && !Marker::DAMAGED.is_set(storage, self.epoch)
            && storage.is_intact(log_segment)
            && log::scan_log(storage, self.epoch, |_, _| {}).is_ok()
            && !matches!(
                read_index(storage, self.epoch, |_| Ok(())),
                Err(StorageError::Corrupt { segment, .. }) if segment == log_segment
            )
    }

    /// Adds the complete groups of `header` to [`Marker::COMPLETED`], which outlasts the index.
    fn record_complete_groups(&self, storage: &Storage, header: &IndexHeader) -> Result<(), StorageError> {
        let mut fingerprints = Marker::COMPLETED.read_values(storage, self.epoch);
        let complete_groups = header.groups.iter().filter(|(_, group)| group.coverage() == Coverage::Complete);
        fingerprints.extend(complete_groups.map(|(&position, group)| compute_fingerprint(position, &group.digest)));
        let records = fingerprints.into_iter().map(u64::to_le_bytes);
        storage.replace(Marker::COMPLETED.get_segment(self.epoch), records).map(drop)
    }

    /// Completes each group that has exactly the messages with which it was complete, and removes it from `positions`.
    fn reinstate_complete_groups(
        &self,
        storage: &Storage,
        header: &IndexHeader,
        positions: &mut Vec<u32>,
    ) -> Result<(), StorageError> {
        let fingerprints = Marker::COMPLETED.read_values(storage, self.epoch);
        let mut new_coverages = Vec::new();
        for (&position, group) in header.groups.iter().filter(|(_, group)| group.coverage() != Coverage::Complete) {
            if fingerprints.contains(&compute_fingerprint(position, &group.digest)) {
                new_coverages.push((position, Coverage::Complete));
                positions.retain(|&other| other != position);
            }
        }
        if new_coverages.is_empty() { Ok(()) } else { self.record_progress(storage, &new_coverages) }
    }

    /// Removes the index and the log's damage, and returns the history of the remaining log.
    fn discard_damage(&self, storage: &Storage) -> Result<LogHistory, StorageError> {
        let was_complete = match read_index(storage, self.epoch, |index| Ok(index.header.clone())) {
            Ok(Some(header)) => {
                self.record_complete_groups(storage, &header)?;
                header.groups.values().all(|group| group.coverage() != Coverage::Lost)
            }
            Err(StorageError::Corrupt { segment, .. }) if segment.kind == LOG_KIND => false,
            _ => !self.has_lost_log && !Marker::DAMAGED.is_set(storage, self.epoch),
        };
        Marker::DAMAGED.set_epoch(storage, self.epoch)?;
        storage.remove(get_index_segment(self.epoch))?;
        storage.remove(Marker::UNRECOVERABLE.get_segment(self.epoch))?;
        if !log::discard_damage(storage, self.epoch, was_complete)? {
            return Ok(LogHistory::Damaged);
        }
        storage.remove(Marker::DAMAGED.get_segment(self.epoch)).map(|()| LogHistory::Unknown)
    }

    /// Writes the epoch's index if it is missing or stale, which freezes the epoch on disk, and returns what is left.
    pub fn plan_repair(&self, storage: &Storage, mut history: LogHistory) -> Result<RepairPlan, StorageError> {
        if history == LogHistory::Damaged && self.is_log_intact(storage) {
            if !storage.is_intact(get_index_segment(self.epoch)) || read_index(storage, self.epoch, |_| Ok(())).is_err()
            {
                storage.remove(get_index_segment(self.epoch))?;
            }
            self.record_progress(storage, &[])?;
            history = LogHistory::Unknown;
        } else if history == LogHistory::Damaged {
            history = self.discard_damage(storage)?;
        }
        let header = read_index(storage, self.epoch, |index| Ok(index.header.clone()))?;
        let mut coverages = header.as_ref().map(list_coverages).unwrap_or_default();
        if header.is_none() {
            storage.remove(Marker::MERGED.get_segment(self.epoch))?;
            if history == LogHistory::Lost && !self.has_lost_log && self.roster.get_position(self.store_id).is_some() {
                // Otherwise only the index would record that the epoch's files were deleted.
                Marker::DAMAGED.set_epoch(storage, self.epoch)?;
            }
            let coverage = match history {
                LogHistory::Uninterrupted => Coverage::Intact,
                LogHistory::Unknown => Coverage::Unknown,
                LogHistory::Lost | LogHistory::Damaged => Coverage::Lost,
            };
            let own_groups = self.roster.list_groups_of(self.store_id, STORE_GROUP_SIZE);
            coverages.extend(own_groups.map(|group| (group.position() as u32, coverage)));
        }
        let mut incomplete_positions: Vec<u32> = (0..self.roster.relays().len() as u32)
            .filter(|position| coverages.get(position) != Some(&Coverage::Complete))
            .filter(|&position| self.needs_group(position))
            .collect();
        if log::find_backup(storage, self.epoch).is_some() {
            // A departed relay needs no group, but still hands over what it restores.
            let is_held = |&position: &u32| self.list_holders(position).iter().any(|relay| relay.id == self.store_id);
            for position in (0..self.roster.relays().len() as u32).filter(is_held) {
                coverages.entry(position).or_insert(Coverage::Unknown);
            }
        } else if incomplete_positions.is_empty() && (header.is_some() || coverages.is_empty()) {
            return Ok(RepairPlan::default());
        }
        for &position in &incomplete_positions {
            coverages.entry(position).or_insert(Coverage::Unknown);
        }

        let restored_backup = log::restore_records(storage, self.epoch).unwrap_or_else(|error| {
            tracing::warn!(epoch = %self.epoch, %error, "cannot restore unreadable records; the next merge tries again");
            None
        });
        let is_log_restored = restored_backup.as_ref().is_some_and(|backup| backup.is_full) && !self.has_lost_disk;
        for coverage in coverages.values_mut().filter(|coverage| is_log_restored && **coverage == Coverage::Lost) {
            *coverage = Coverage::Unknown;
        }
        let unrecoverable_positions = Marker::UNRECOVERABLE.read_values(storage, self.epoch);
        let merged_positions = Marker::MERGED.read_values(storage, self.epoch);
        let mut stored_ids = HashSet::new();
        // The backup may have used up the budget, and only this index lets it be removed.
        let index_storage = restored_backup.as_ref().map(|_| storage.clone().with_budget(u64::MAX));
        let index_storage = index_storage.as_ref().unwrap_or(storage);
        let header = self.update_index(index_storage, &coverages, |entry| stored_ids.extend([entry.id]))?;
        if is_log_restored {
            storage.remove(Marker::DAMAGED.get_segment(self.epoch))?;
        }
        if let Some(backup) = restored_backup {
            storage.remove(backup.segment)?;
        }
        self.reinstate_complete_groups(storage, &header, &mut incomplete_positions)?;
        let describe_group = |position: u32| IncompleteGroup {
            members: self.roster.get_group(position as usize, STORE_GROUP_SIZE).ids().collect(),
            custodians: self.list_custodians(position),
            holders: self.list_holders(position).into_iter().map(|relay| relay.id).collect(),
            coverage: coverages[&position],
            digest: header.groups[&position].digest.clone(),
            was_unrecoverable: unrecoverable_positions.contains(&position.into()),
            was_merged: merged_positions.contains(&position.into()),
            has_leaver: self.list_holders(position).iter().any(|relay| relay.end_epoch.is_some()),
        };
        let groups = incomplete_positions.into_iter().map(|position| (position, describe_group(position))).collect();
        Ok(RepairPlan { groups, stored_ids, has_unread_backup: log::find_backup(storage, self.epoch).is_some() })
    }

    /// Indexes the copied messages, and gives groups their `new_coverages`, by ring position.
    pub fn record_progress(&self, storage: &Storage, new_coverages: &[(u32, Coverage)]) -> Result<(), StorageError> {
        let Some(mut coverages) = read_index(storage, self.epoch, |index| Ok(list_coverages(&index.header)))? else {
            return Ok(());
        };
        coverages.extend(new_coverages.iter().copied());
        if coverages.values().all(|&coverage| coverage == Coverage::Complete) {
            log::finalize_log(storage, self.epoch)?;
        }
        self.update_index(storage, &coverages, |_| {}).map(drop)
    }

    /// Writes the result of [`build_index`], unless the disk has it already.
    fn update_index(
        &self,
        storage: &Storage,
        coverages: &BTreeMap<u32, Coverage>,
        visit: impl FnMut(&Entry),
    ) -> Result<IndexHeader, StorageError> {
        let builder = build_index(storage, &self.roster, self.epoch, coverages, visit)?;
        // This read also fails if the scan has ended the log at a damaged record that the old index covers.
        if read_index(storage, self.epoch, |index| Ok(index.header == builder.header))? != Some(true) {
            builder.write(storage, self.epoch)?;
        }
        storage.remove(Marker::WRITTEN.get_segment(self.epoch))?;
        Ok(builder.header)
    }
}

/// Indexes the whole log for the groups in `coverages`, and calls `visit` with each entry.
pub(super) fn build_index(
    storage: &Storage,
    roster: &Roster,
    epoch: Epoch,
    coverages: &BTreeMap<u32, Coverage>,
    mut visit: impl FnMut(&Entry),
) -> Result<IndexBuilder, StorageError> {
    let mut entries = BTreeMap::<u32, Vec<Entry>>::new();
    log::scan_log(storage, epoch, |entry, _| {
        visit(&entry);
        entries.entry(roster.get_stores(entry.prefix).position() as u32).or_default().push(entry);
    })?;
    let mut builder = IndexBuilder::new(storage.get_length(log::get_log_segment(epoch)));
    for (&position, &coverage) in coverages {
        builder.add_group(position, coverage, entries.remove(&position).unwrap_or_default());
    }
    Ok(builder)
}

/// Identifies the group at `position` with the messages of `digest`.
fn compute_fingerprint(position: u32, digest: &[u8]) -> u64 {
    let hash = hash_parts("selkie complete group v1", &[&position.to_le_bytes(), digest]);
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has more than 8 bytes"))
}

fn list_coverages(header: &IndexHeader) -> BTreeMap<u32, Coverage> {
    header.groups.iter().map(|(&position, group)| (position, group.coverage())).collect()
}

/// Removes obsolete segments, and every epoch before `first_retained_epoch`. An index goes before its log, so that it
/// never outlives it.
pub(super) fn remove_expired(storage: &Storage, first_retained_epoch: Epoch) -> Result<(), StorageError> {
    let kinds = [
        Marker::WRITTEN.0,
        INDEX_KIND,
        LOG_KIND,
        BACKUP_KIND,
        FULL_BACKUP_KIND,
        Marker::UNRECOVERABLE.0,
        Marker::MERGED.0,
        Marker::COMPLETED.0,
        Marker::DAMAGED.0,
        Marker::LOST.0,
    ];
    for (kind, end_number) in
        kinds.map(|kind| (kind, first_retained_epoch.0)).into_iter().chain([(OBSOLETE_KIND, u64::MAX)])
    {
        let expired_numbers = storage.list(kind)?.into_iter().take_while(|&number| number < end_number);
        for number in expired_numbers {
            storage.remove(SegmentId { kind, number })?;
        }
    }
    Ok(())
}
