//! The disk work on frozen epochs: indexing, copying and expiry. All of it runs in order on [`crate::Lane::Archive`].

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::wire::{Coverage, LogSource};
use selkie_protocol::{Directory, Epoch, Group, GroupId, Holder, MessageId, RelayId, Roster};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::fingerprints;
use super::index::{INDEX_KIND, IndexBuilder, IndexHeader, get_index_segment, read_index};
use super::log::{self, BACKUP_KIND, FULL_BACKUP_KIND, LOG_KIND};
use super::markers::Marker;
use super::provenance::{Provenance, RollbackNotices};
use crate::common::entry::Entry;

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
    /// Names the store's log, if this start takes it for a surviving one.
    pub own_source: LogSource,
    pub notices: RollbackNotices,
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
    pub(super) groups: BTreeMap<GroupId, IncompleteGroup>,
    pub(super) stored_ids: HashSet<MessageId>,
    /// Whether the epoch needs another plan even if it has no incomplete group.
    pub(super) has_unread_backup: bool,
}

pub(super) struct IncompleteGroup {
    pub custodians: Vec<RelayId>,
    /// All relays that may hold messages of the group, departed ones included, each with the index of its seat.
    pub holders: Vec<(usize, RelayId)>,
    /// Without its void sources.
    pub provenance: Provenance,
    pub digest: Bytes,
    /// Whether the group was complete until a rollback notice.
    pub is_reopened: bool,
    /// Whether the disk has the group as unrecoverable.
    pub was_unrecoverable: bool,
    /// Whether [`Marker::MERGED`] has the group, and no notice has voided that merge.
    pub was_merged: bool,
    /// Whether the departure of one of `holders` is published.
    pub has_leaver: bool,
}

impl FrozenEpoch {
    pub fn get_group(&self, group_id: GroupId) -> Group<'_> {
        self.roster.get_store_group(group_id)
    }

    /// Returns what remains of the store's own `provenance` of the group with `group_id`.
    fn apply_notices(&self, group_id: GroupId, provenance: &Provenance) -> Provenance {
        self.notices.remove_void_sources(self.epoch, self.get_group(group_id), self.store_id, provenance.clone())
    }

    fn is_complete(&self, group_id: GroupId, provenance: &Provenance) -> bool {
        self.apply_notices(group_id, provenance).coverage == Coverage::Complete
    }

    /// The provenance of a log that an earlier start can have written to, and that is not known to have lost records.
    pub fn describe_surviving_log(&self) -> Provenance {
        Provenance { coverage: Coverage::Unknown, sources: vec![self.own_source] }
    }

    fn list_custodians(&self, group_id: GroupId) -> Vec<RelayId> {
        let group = self.get_group(group_id);
        let custodians = self.directory.get_group_custodians(self.epoch, group, self.current_epoch);
        custodians.into_iter().map(|relay| relay.id).collect()
    }

    fn list_holders(&self, group_id: GroupId) -> Vec<Holder<'_>> {
        self.directory.list_group_holders(self.epoch, self.get_group(group_id))
    }

    /// Whether the store is a custodian of the group with `group_id`, or becomes one with a published departure.
    fn needs_group(&self, group_id: GroupId) -> bool {
        let holders = self.list_holders(group_id);
        let has_ended = |holder: &Holder| holder.end_epoch.is_some_and(|end_epoch| end_epoch <= self.current_epoch);
        holders.iter().any(|holder| holder.relay.id == self.store_id && !has_ended(holder))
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

    /// Records the complete groups of `header` apart from the index, unless the log is the store's own surviving one in
    /// each group. Such logs complete the epoch again after a loss of all indexes, whereas copies prove nothing.
    fn record_copied_groups(&self, storage: &Storage, header: &IndexHeader) {
        let has_copies = self.has_lost_log
            || Marker::DAMAGED.is_set(storage, self.epoch)
            || header.list_groups().any(|(group_id, _)| !self.get_group(group_id).contains(self.store_id));
        if has_copies && let Err(error) = fingerprints::record_complete_groups(storage, self.epoch, header) {
            tracing::debug!(epoch = %self.epoch, %error, "cannot record the complete groups; the next start tries again");
        }
    }

    /// Completes each group that has exactly the messages with which it was complete, and removes it from `group_ids`.
    fn reinstate_complete_groups(
        &self,
        storage: &Storage,
        header: &IndexHeader,
        group_ids: &mut Vec<GroupId>,
    ) -> Result<(), StorageError> {
        let mut new_coverages = Vec::new();
        for (group_id, provenance) in fingerprints::list_matches(storage, self.epoch, header) {
            if !self.is_complete(group_id, &header[group_id].get_provenance())
                && self.is_complete(group_id, &provenance)
            {
                new_coverages.push((group_id, provenance));
                group_ids.retain(|&other| other != group_id);
            }
        }
        if new_coverages.is_empty() { Ok(()) } else { self.record_progress(storage, &new_coverages) }
    }

    /// Removes the index and the log's damage, and returns the history of the remaining log.
    fn discard_damage(&self, storage: &Storage) -> Result<LogHistory, StorageError> {
        let was_complete = match read_index(storage, self.epoch, |index| Ok(index.header.clone())) {
            Ok(Some(header)) => {
                fingerprints::record_complete_groups(storage, self.epoch, &header)?;
                list_coverages(&header)
                    .iter()
                    .all(|(&group_id, own)| self.apply_notices(group_id, own).coverage != Coverage::Lost)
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
            let has_seat = self.roster.list_store_groups_of(self.store_id).next().is_some();
            if history == LogHistory::Lost && !self.has_lost_log && has_seat {
                // Otherwise only the index would record that the epoch's files were deleted.
                Marker::DAMAGED.set_epoch(storage, self.epoch)?;
            }
            let provenance = match history {
                LogHistory::Uninterrupted => Provenance::new(Coverage::Intact),
                LogHistory::Unknown => self.describe_surviving_log(),
                LogHistory::Lost | LogHistory::Damaged => Provenance::new(Coverage::Lost),
            };
            let own_groups = self.roster.list_store_groups_of(self.store_id);
            coverages.extend(own_groups.map(|group| (group.id(), provenance.clone())));
        }
        if let Some(header) = header.as_ref().filter(|_| !Marker::COMPLETED.is_set(storage, self.epoch)) {
            // A crash, a full disk or an earlier release can have left the index without the marker.
            self.record_copied_groups(storage, header);
        }
        let mut incomplete_group_ids: Vec<GroupId> = self
            .roster
            .list_store_groups()
            .map(|group| group.id())
            .filter(|&group_id| !coverages.get(&group_id).is_some_and(|own| self.is_complete(group_id, own)))
            .filter(|&group_id| self.needs_group(group_id))
            .collect();
        if log::find_backup(storage, self.epoch).is_some() {
            // A departed relay needs no group, but still hands over what it restores.
            let is_held =
                |&group_id: &GroupId| self.list_holders(group_id).iter().any(|holder| holder.relay.id == self.store_id);
            for group_id in self.roster.list_store_groups().map(|group| group.id()).filter(is_held) {
                coverages.entry(group_id).or_default();
            }
        } else if incomplete_group_ids.is_empty() && (header.is_some() || coverages.is_empty()) {
            return Ok(RepairPlan::default());
        }
        for &group_id in &incomplete_group_ids {
            coverages.entry(group_id).or_default();
        }

        let restored_backup = log::restore_records(storage, self.epoch).unwrap_or_else(|error| {
            tracing::warn!(epoch = %self.epoch, %error, "cannot restore unreadable records; the next merge tries again");
            None
        });
        let is_log_restored = restored_backup.as_ref().is_some_and(|backup| backup.is_full) && !self.has_lost_disk;
        for own in coverages.values_mut().filter(|own| is_log_restored && own.coverage == Coverage::Lost) {
            own.coverage = Coverage::Unknown;
            own.sources.retain(|source| source.relay_id != self.store_id.0);
            own.sources.push(self.own_source);
        }
        let unrecoverable_group_ids = Marker::UNRECOVERABLE.read_values(storage, self.epoch);
        let merged_group_ids = Marker::MERGED.read_values(storage, self.epoch);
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
        self.reinstate_complete_groups(storage, &header, &mut incomplete_group_ids)?;
        let is_merge_void = |group_id: GroupId| {
            let remaining = self.apply_notices(group_id, &coverages[&group_id]);
            remaining != coverages[&group_id] && !remaining.intersects_write_quorums(self.get_group(group_id))
        };
        let describe_group = |group_id: GroupId| IncompleteGroup {
            custodians: self.list_custodians(group_id),
            holders: self.list_holders(group_id).iter().map(|holder| (holder.seat_index, holder.relay.id)).collect(),
            provenance: self.apply_notices(group_id, &coverages[&group_id]),
            digest: header[group_id].digest.clone(),
            is_reopened: coverages[&group_id].coverage == Coverage::Complete,
            was_unrecoverable: unrecoverable_group_ids.contains(&group_id.into()),
            was_merged: merged_group_ids.contains(&group_id.into()) && !is_merge_void(group_id),
            has_leaver: self.list_holders(group_id).iter().any(|holder| holder.end_epoch.is_some()),
        };
        let groups = incomplete_group_ids.into_iter().map(|group_id| (group_id, describe_group(group_id))).collect();
        Ok(RepairPlan { groups, stored_ids, has_unread_backup: log::find_backup(storage, self.epoch).is_some() })
    }

    /// Indexes the copied messages, and gives groups their `new_coverages`.
    pub fn record_progress(
        &self,
        storage: &Storage,
        new_coverages: &[(GroupId, Provenance)],
    ) -> Result<(), StorageError> {
        let Some(mut coverages) = read_index(storage, self.epoch, |index| Ok(list_coverages(&index.header)))? else {
            return Ok(());
        };
        coverages.extend(new_coverages.iter().cloned());
        if coverages.iter().all(|(&group_id, own)| self.is_complete(group_id, own)) {
            log::finalize_log(storage, self.epoch)?;
        }
        self.update_index(storage, &coverages, |_| {}).map(|header| self.record_copied_groups(storage, &header))
    }

    /// Writes the result of [`build_index`], unless the disk has it already.
    fn update_index(
        &self,
        storage: &Storage,
        coverages: &BTreeMap<GroupId, Provenance>,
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
    coverages: &BTreeMap<GroupId, Provenance>,
    mut visit: impl FnMut(&Entry),
) -> Result<IndexBuilder, StorageError> {
    let mut entries = BTreeMap::<GroupId, Vec<Entry>>::new();
    log::scan_log(storage, epoch, |entry, _| {
        visit(&entry);
        entries.entry(roster.get_stores(entry.prefix).id()).or_default().push(entry);
    })?;
    let mut builder = IndexBuilder::new(storage.get_length(log::get_log_segment(epoch)));
    for (&group_id, provenance) in coverages {
        builder.add_group(group_id, provenance.clone(), entries.remove(&group_id).unwrap_or_default());
    }
    Ok(builder)
}

fn list_coverages(header: &IndexHeader) -> BTreeMap<GroupId, Provenance> {
    header.list_groups().map(|(group_id, group)| (group_id, group.get_provenance())).collect()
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
