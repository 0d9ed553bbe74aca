//! The shards on disk. Each epoch has a log, and from its freeze on an index, which is rebuilt if it is missing or damaged.
//!
//! A record of the log is a part's name or a shard's alias, and an encoded `Shard`. The only record of the index has an entry for each: the
//! first 16 bytes of the name, and the location in 8 little-endian bytes. The entries are sorted.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Epoch, Hash, PartName, Rejection, RejectionCode, take_prefix, wire};
use selkie_storage::{Integrity, Location, SegmentId, Storage, StorageError};

use super::placements::{PLACEMENT_KIND, remove_placements};

const LOG_KIND: &str = "shards-v1";
const INDEX_KIND: &str = "shard-index-v1";
/// Its only record is the number of bytes that rebuilt shards have added to the log, in 8 little-endian bytes.
const REBUILT_KIND: &str = "shard-rebuilt-v1";
const KEY_BYTES: usize = 16;
const ENTRY_BYTES: usize = KEY_BYTES + size_of::<u64>();
/// Three epochs can be unfrozen. The others are those whose index could not be written yet.
const MAX_OPEN_INDEXES: usize = 8;

pub(super) type IndexKey = [u8; KEY_BYTES];

fn get_log_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: LOG_KIND, number: epoch.0 }
}

fn get_index_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: INDEX_KIND, number: epoch.0 }
}

fn get_rebuilt_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: REBUILT_KIND, number: epoch.0 }
}

fn decode_record(record: &Bytes) -> Option<(PartName, wire::Shard)> {
    let name = PartName(*record.first_chunk()?);
    Some((name, wire::Shard::decode(record.slice(size_of::<Hash>()..)).ok()?))
}

fn create_read_error(epoch: Epoch) -> StorageError {
    StorageError::Io { segment: get_log_segment(epoch), source: std::io::Error::other("some shards are unreadable") }
}

fn is_log_damaged(storage: &Storage, epoch: Epoch) -> bool {
    let segment = get_log_segment(epoch);
    // This reopens the file, and so notices its deletion.
    !storage.is_intact(segment) && matches!(storage.check_segment(segment), Err(StorageError::Corrupt { .. }))
}

pub(super) fn reject_disk_error(error: StorageError) -> Rejection {
    tracing::warn!(%error, "cannot access shards");
    let is_full = match error {
        StorageError::Io { source, .. } => matches!(source.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded),
        error => matches!(error, StorageError::BudgetExceeded { .. }),
    };
    match is_full {
        true => Rejection::new(RejectionCode::StorageFull, "the store's disk is full"),
        false => Rejection::new(RejectionCode::DiskFailure, "the store cannot access its shards"),
    }
}

/// Calls `visit` with the epoch, the part's name and the content of each intact shard in `storage`. It writes nothing.
pub fn scan_stored_shards(
    storage: &Storage,
    mut visit: impl FnMut(Epoch, PartName, wire::Shard),
) -> Result<(), StorageError> {
    for epoch in storage.list(LOG_KIND)?.into_iter().map(Epoch) {
        storage.inspect_segment(get_log_segment(epoch), |_, record| {
            decode_record(&record).into_iter().for_each(|(name, shard)| visit(epoch, name, shard))
        })?;
    }
    Ok(())
}

/// The index of a log, in memory.
#[derive(Default)]
pub(super) struct OpenIndex {
    locations: BTreeMap<IndexKey, Location>,
    /// A read of the log has failed, so a later scan may find more.
    is_partial: bool,
}

impl OpenIndex {
    fn scan_log(storage: &Storage, epoch: Epoch) -> Result<Self, StorageError> {
        let mut locations = BTreeMap::new();
        let integrity = storage.inspect_segment(get_log_segment(epoch), |location, record| {
            locations.extend(record.first_chunk().map(|&key| (key, location)))
        })?;
        Ok(Self { locations, is_partial: integrity == Integrity::Unreadable })
    }

    pub fn contains(&self, name: &PartName) -> bool {
        self.locations.contains_key(&take_prefix(&name.0))
    }

    pub fn count_shards(&self) -> usize {
        self.locations.len()
    }
}

pub(super) struct Archive {
    /// Those with a log, an index or placements.
    epochs: BTreeSet<Epoch>,
    open_indexes: BTreeMap<Epoch, OpenIndex>,
    /// The epochs whose logs may have lost records since [`Self::scrub_log`].
    pub suspect_epochs: BTreeSet<Epoch>,
    /// Those of them in which a read has failed.
    damaged_epochs: BTreeSet<Epoch>,
    /// The bytes that rebuilt shards have added to each log.
    rebuilt_lengths: BTreeMap<Epoch, u64>,
    /// The epochs whose `rebuilt_lengths` have changed since [`Self::write_rebuilt_lengths`].
    unsaved_epochs: BTreeSet<Epoch>,
}

impl Archive {
    /// Reads only the rebuilt lengths. The shards of an unreadable one count as uploads.
    pub fn load(storage: &Storage) -> Result<Self, StorageError> {
        let numbers = [storage.list(LOG_KIND)?, storage.list(INDEX_KIND)?, storage.list(PLACEMENT_KIND)?].concat();
        let rebuilt_epochs = Vec::from_iter(storage.list(REBUILT_KIND)?.into_iter().map(Epoch));
        let read_length = |&epoch: &Epoch| {
            let record = storage.read(get_rebuilt_segment(epoch), Location::FIRST).ok()?;
            Some((epoch, u64::from_le_bytes(*record.first_chunk()?)))
        };
        Ok(Self {
            rebuilt_lengths: rebuilt_epochs.iter().filter_map(read_length).collect(),
            unsaved_epochs: BTreeSet::new(),
            epochs: numbers.into_iter().map(Epoch).chain(rebuilt_epochs).collect(),
            open_indexes: BTreeMap::new(),
            suspect_epochs: BTreeSet::new(),
            damaged_epochs: BTreeSet::new(),
        })
    }

    pub fn get_first_epoch(&self) -> Option<Epoch> {
        self.epochs.first().copied()
    }

    /// The epoch after the last one with damage that no manifest accounts for yet, or 0.
    pub fn get_damaged_end_epoch(&self) -> Epoch {
        self.damaged_epochs.last().map_or(Epoch(0), |epoch| epoch.next())
    }

    pub fn list_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.epochs.iter().copied()
    }

    pub fn get_log_length(&self, storage: &Storage, epoch: Epoch) -> u64 {
        storage.get_length(get_log_segment(epoch))
    }

    /// Returns the bytes that uploads take in each epoch's files, oldest first, and the total bytes of rebuilt shards.
    pub fn list_lengths(&self, storage: &Storage) -> (Vec<(Epoch, u64)>, u64) {
        let get_length =
            |epoch| storage.get_length(get_log_segment(epoch)) + storage.get_length(get_index_segment(epoch));
        let (mut uploaded_lengths, mut rebuilt_bytes) = (Vec::new(), 0);
        for &epoch in &self.epochs {
            let length = get_length(epoch);
            let rebuilt_length = self.rebuilt_lengths.get(&epoch).map_or(0, |&it| it.min(length));
            uploaded_lengths.push((epoch, length - rebuilt_length));
            rebuilt_bytes += rebuilt_length;
        }
        (uploaded_lengths, rebuilt_bytes)
    }

    /// Returns the index of `epoch` in memory, for which it may scan the log.
    pub fn open_index(&mut self, storage: &Storage, epoch: Epoch) -> Result<&mut OpenIndex, StorageError> {
        if !self.open_indexes.contains_key(&epoch) {
            let index = OpenIndex::scan_log(storage, epoch)?;
            if self.open_indexes.len() >= MAX_OPEN_INDEXES {
                self.open_indexes.pop_first();
            }
            self.open_indexes.insert(epoch, index);
        }
        Ok(self.open_indexes.entry(epoch).or_default())
    }

    /// Makes `shards` durable, and all that the log of `epoch` already has.
    pub fn append_shards(
        &mut self,
        storage: &Storage,
        epoch: Epoch,
        shards: &BTreeMap<PartName, wire::Shard>,
    ) -> Result<(), StorageError> {
        if shards.is_empty() && !self.epochs.contains(&epoch) {
            return Ok(());
        }
        self.open_index(storage, epoch)?;
        self.epochs.insert(epoch);
        // It exists during a repair, or if the clock has gone back.
        storage.remove(get_index_segment(epoch))?;
        let records = shards.iter().map(|(name, shard)| [&name.0[..], &shard.encode_to_vec()].concat());
        let result = storage.append(get_log_segment(epoch), records);
        if matches!(result, Err(StorageError::Corrupt { .. })) {
            self.record_damage(epoch);
            self.open_indexes.remove(&epoch);
            storage.discard_damage(get_log_segment(epoch))?;
        }
        let entries = shards.keys().map(|name| take_prefix(&name.0)).zip(result?);
        self.open_indexes.entry(epoch).or_default().locations.extend(entries);
        Ok(())
    }

    /// As [`Self::append_shards`], but `shards` do not count as uploads.
    pub fn append_rebuilt_shards(
        &mut self,
        storage: &Storage,
        epoch: Epoch,
        shards: &BTreeMap<PartName, wire::Shard>,
    ) -> Result<(), StorageError> {
        let previous_length = self.get_log_length(storage, epoch);
        self.append_shards(storage, epoch, shards)?;
        if !shards.is_empty() {
            let added_bytes = self.get_log_length(storage, epoch).saturating_sub(previous_length);
            *self.rebuilt_lengths.entry(epoch).or_default() += added_bytes;
            self.unsaved_epochs.insert(epoch);
        }
        Ok(())
    }

    /// Makes the changed rebuilt lengths durable. After a crash before this call, their new shards count as uploads.
    pub fn write_rebuilt_lengths(&mut self, storage: &Storage) -> Result<(), StorageError> {
        while let Some(&epoch) = self.unsaved_epochs.first() {
            if let Some(length) = self.rebuilt_lengths.get(&epoch) {
                storage.replace(get_rebuilt_segment(epoch), [length.to_le_bytes()])?;
            }
            self.unsaved_epochs.remove(&epoch);
        }
        Ok(())
    }

    /// Returns the record of the index on disk, unless it is missing or damaged, or the index is in memory.
    fn read_index(&self, storage: &Storage, epoch: Epoch) -> Result<Option<Bytes>, StorageError> {
        let mut stored_index = None;
        if !self.open_indexes.contains_key(&epoch) {
            storage.inspect_segment(get_index_segment(epoch), |_, record| stored_index = Some(record))?;
        }
        Ok(stored_index)
    }

    pub fn list_keys(&mut self, storage: &Storage, epoch: Epoch) -> Result<Vec<IndexKey>, StorageError> {
        if !self.epochs.contains(&epoch) {
            return Ok(Vec::new());
        }
        Ok(match self.read_index(storage, epoch)? {
            Some(record) => record.as_chunks::<ENTRY_BYTES>().0.iter().map(take_prefix).collect(),
            None => self.open_index(storage, epoch)?.locations.keys().copied().collect(),
        })
    }

    /// Has the index of `epoch` rebuilt from the log when it is next needed.
    pub fn discard_index(&mut self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        self.open_indexes.remove(&epoch);
        storage.remove(get_index_segment(epoch))
    }

    /// Calls `visit` with each intact shard of `epoch`, discards damage that a later read cannot undo, and returns whether
    /// the log has had any. A write that a crash has torn is no damage.
    pub fn scrub_log(
        &mut self,
        storage: &Storage,
        epoch: Epoch,
        mut visit: impl FnMut(PartName, wire::Shard),
    ) -> Result<bool, StorageError> {
        let (segment, is_damaged) = (get_log_segment(epoch), is_log_damaged(storage, epoch));
        let integrity = storage.inspect_segment(segment, |_, record| {
            decode_record(&record).into_iter().for_each(|(name, shard)| visit(name, shard))
        })?;
        if is_damaged && integrity != Integrity::Unreadable {
            self.discard_index(storage, epoch)?;
            storage.discard_damage(segment)?;
        }
        self.suspect_epochs.remove(&epoch);
        self.damaged_epochs.remove(&epoch);
        Ok(is_damaged)
    }

    fn record_damage(&mut self, epoch: Epoch) {
        self.suspect_epochs.insert(epoch);
        self.damaged_epochs.insert(epoch);
    }

    /// Reads the log of `epoch`, and records its damage as a failed read would.
    pub fn verify_log(&mut self, storage: &Storage, epoch: Epoch) {
        if is_log_damaged(storage, epoch) {
            self.record_damage(epoch);
        }
    }

    /// Marks the epochs whose logs were deleted or truncated as suspect, which takes no reading.
    pub fn find_truncated_logs(&mut self, storage: &Storage) -> Result<(), StorageError> {
        self.suspect_epochs.extend(storage.list_truncated(LOG_KIND)?.iter().map(|segment| Epoch(segment.number)));
        Ok(())
    }

    fn find_location(
        &mut self,
        storage: &Storage,
        epoch: Epoch,
        name: &PartName,
    ) -> Result<Option<Location>, StorageError> {
        let (key, stored_index) = (take_prefix(&name.0), self.read_index(storage, epoch)?);
        let Some(record) = stored_index else {
            let index = self.open_index(storage, epoch)?;
            if index.is_partial && !index.contains(name) {
                return Err(create_read_error(epoch));
            }
            return Ok(index.locations.get(&key).copied());
        };
        let (entries, _) = record.as_chunks::<ENTRY_BYTES>();
        let entry = entries.binary_search_by(|entry| entry[..KEY_BYTES].cmp(&key)).ok().map(|index| &entries[index]);
        Ok(entry.and_then(|entry| entry.last_chunk()).map(|&bytes| Location(u64::from_le_bytes(bytes))))
    }

    /// Returns `None` if the shard was never stored, has expired or is damaged. A read error can be transient, so it fails the call.
    pub fn read_shard(
        &mut self,
        storage: &Storage,
        epoch: Epoch,
        name: &PartName,
    ) -> Result<Option<wire::Shard>, StorageError> {
        if !self.epochs.contains(&epoch) {
            return Ok(None);
        }
        let Some(location) = self.find_location(storage, epoch, name)? else { return Ok(None) };
        match storage.read(get_log_segment(epoch), location) {
            Ok(record) => Ok(decode_record(&record).filter(|(other, _)| other == name).map(|(_, shard)| shard)),
            Err(StorageError::Corrupt { .. }) => {
                self.record_damage(epoch);
                match storage.clone().with_strict_reads(true).read(get_log_segment(epoch), location) {
                    Ok(_) | Err(StorageError::Io { .. }) => Err(create_read_error(epoch)),
                    Err(_) => Ok(None),
                }
            }
            Err(error) => Err(error),
        }
    }

    /// Moves the indexes of the epochs before `end_epoch` from memory to the disk.
    pub fn write_indexes_before(&mut self, storage: &Storage, end_epoch: Epoch) -> Result<(), StorageError> {
        while let Some(entry) = self.open_indexes.first_entry().filter(|entry| *entry.key() < end_epoch) {
            if !entry.get().is_partial && self.epochs.contains(entry.key()) {
                let entries = entry.get().locations.iter();
                let bytes = entries.flat_map(|(&key, location)| key.into_iter().chain(location.0.to_le_bytes()));
                storage.replace(get_index_segment(*entry.key()), [Vec::from_iter(bytes)])?;
            }
            entry.remove();
        }
        Ok(())
    }

    pub fn remove_epochs_before(&mut self, storage: &Storage, end_epoch: Epoch) -> Result<(), StorageError> {
        self.suspect_epochs.retain(|&epoch| epoch >= end_epoch);
        self.damaged_epochs.retain(|&epoch| epoch >= end_epoch);
        while let Some(epoch) = self.get_first_epoch().filter(|&epoch| epoch < end_epoch) {
            remove_placements(storage, epoch)?;
            storage.remove(get_rebuilt_segment(epoch))?;
            self.rebuilt_lengths.remove(&epoch);
            storage.remove(get_index_segment(epoch))?;
            storage.remove(get_log_segment(epoch))?;
            self.open_indexes.remove(&epoch);
            self.epochs.remove(&epoch);
        }
        Ok(())
    }
}
