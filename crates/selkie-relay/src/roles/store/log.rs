//! An epoch's message log. A record is a version byte, the tag prefix, the id and the encoded `CertifiedEnvelope`.

use std::collections::HashSet;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{CertifiedMessage, Envelope, Epoch, MessageId, TagPrefix, wire};
use selkie_storage::{Integrity, Location, SegmentId, Storage, StorageError};

use crate::common::entry::Entry;

pub(super) const LOG_KIND: &str = "messages";
/// The former file of a log that was repaired after a read error.
pub(super) const BACKUP_KIND: &str = "unreadable";
/// The same for a log that had lost nothing. If it reads intact, it has every message that the store has signed for.
pub(super) const FULL_BACKUP_KIND: &str = "unreadable-full";
const RECORD_VERSION: u8 = 1;
/// The same layout, for a prefix with the inbox bit.
const INBOX_RECORD_VERSION: u8 = 2;
pub(super) const RECORD_HEADER_BYTES: usize = 1 + TagPrefix::BYTES + MessageId::BYTES;
/// Messages leave this fraction of the disk budget to indexes and to the relay's other roles.
const RESERVED_BUDGET_DIVISOR: u64 = 16;

pub(super) fn get_log_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: LOG_KIND, number: epoch.0 }
}

/// `storage` with the part of the disk budget that messages may fill, or of the file system if that is smaller.
pub(super) fn limit_to_message_budget(storage: &Storage) -> Storage {
    let budget_bytes = storage.measure_capacity().unwrap_or(storage.get_budget_bytes());
    storage.clone().with_budget(budget_bytes - budget_bytes / RESERVED_BUDGET_DIVISOR)
}

/// An encoded record. Only a certified message makes one.
#[derive(Clone)]
pub(super) struct Record(Bytes);

impl Record {
    pub fn new(message: &CertifiedMessage) -> Self {
        let (prefix, id) = (message.envelope().tag().prefix(), message.envelope().id());
        let message = message.to_wire();
        let mut record = Vec::with_capacity(RECORD_HEADER_BYTES + message.encoded_len());
        record.push(if prefix.is_inbox() { INBOX_RECORD_VERSION } else { RECORD_VERSION });
        record.extend_from_slice(prefix.as_bytes());
        record.extend_from_slice(id.as_bytes());
        message.encode(&mut record).expect("a Vec grows as needed");
        Self(record.into())
    }

    /// The encoded `CertifiedEnvelope`.
    pub fn get_message(&self) -> Bytes {
        self.0.slice(RECORD_HEADER_BYTES..)
    }

    fn decode(segment: SegmentId, location: Location, record: Bytes) -> Result<(Entry, Self), StorageError> {
        let decode_header = || {
            let [version @ (RECORD_VERSION | INBOX_RECORD_VERSION), rest @ ..] = &record[..] else { return None };
            let (prefix, rest) = rest.split_first_chunk()?;
            let prefix = TagPrefix::from(*prefix).with_inbox_bit(*version == INBOX_RECORD_VERSION);
            Some(Entry { prefix, location, id: (*rest.first_chunk()?).into() })
        };
        let entry = decode_header().ok_or(StorageError::Corrupt { segment, offset: location.0 })?;
        Ok((entry, Self(record)))
    }
}

impl AsRef<[u8]> for Record {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Makes `records` durable with one fsync.
pub(super) fn append_records<'a>(
    storage: &Storage,
    epoch: Epoch,
    records: impl IntoIterator<Item = &'a Record>,
) -> Result<Vec<Location>, StorageError> {
    limit_to_message_budget(storage).append(get_log_segment(epoch), records)
}

/// An epoch has at most one backup. The store signs for no message after making it, so later records are peers' copies.
pub(super) fn find_backup(storage: &Storage, epoch: Epoch) -> Option<SegmentId> {
    let backups = [FULL_BACKUP_KIND, BACKUP_KIND].map(|kind| SegmentId { kind, number: epoch.0 });
    backups.into_iter().find(|&backup| storage.get_length(backup) > 0)
}

/// Drops the log's damaged records. Those that were only unreadable remain for [`restore_records`].
///
/// `was_complete` says that the log had lost nothing before this damage. Returns whether that still holds, because the
/// read error has ended.
pub(super) fn discard_damage(storage: &Storage, epoch: Epoch, was_complete: bool) -> Result<bool, StorageError> {
    let segment = get_log_segment(epoch);
    let has_full_length =
        was_complete && storage.get_length(segment) > 0 && !storage.list_truncated(LOG_KIND)?.contains(&segment);
    let kind = if has_full_length { FULL_BACKUP_KIND } else { BACKUP_KIND };
    let backup = find_backup(storage, epoch).unwrap_or(SegmentId { kind, number: epoch.0 });
    Ok(storage.discard_damage_with_backup(segment, backup)? == Integrity::Intact && has_full_length)
}

/// Removes the backup of the complete `epoch`, and creates an empty log if it has none, to tell it from a deleted epoch.
pub(super) fn finalize_log(storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
    let segment = get_log_segment(epoch);
    if storage.get_length(segment) == 0
        && let Err(error) = storage.replace(segment, std::iter::empty::<Record>())
    {
        tracing::debug!(%epoch, %error, "cannot create an empty log");
    }
    find_backup(storage, epoch).map_or(Ok(()), |backup| storage.remove(backup))
}

pub(super) struct RestoredBackup {
    pub segment: SegmentId,
    /// Whether the log now has all records of a full backup.
    pub is_full: bool,
}

/// Appends the discarded records that have become readable to the log of the frozen `epoch`.
///
/// Returns the backup if another read would find no more. The caller removes it once it has indexed the records.
pub(super) fn restore_records(storage: &Storage, epoch: Epoch) -> Result<Option<RestoredBackup>, StorageError> {
    let Some(backup) = find_backup(storage, epoch) else { return Ok(None) };
    let (mut stored_ids, mut records) = (HashSet::new(), Vec::new());
    scan_log(storage, epoch, |entry, _| stored_ids.extend([entry.id]))?;
    let integrity = storage.inspect_segment(backup, |location, record| {
        let decoded = Record::decode(backup, location, record).ok();
        records.extend(decoded.filter(|(entry, _)| stored_ids.insert(entry.id)).map(|(_, record)| record));
    })?;
    if !records.is_empty() {
        // The backups may have used up the budget, and only this append lets them be removed.
        storage.clone().with_budget(u64::MAX).append(get_log_segment(epoch), &records)?;
        tracing::info!(%epoch, record_count = records.len(), "restored records that were unreadable");
    }
    let is_full = integrity == Integrity::Intact && backup.kind == FULL_BACKUP_KIND;
    Ok((integrity < Integrity::Unreadable).then_some(RestoredBackup { segment: backup, is_full }))
}

/// Calls `visit` with each record of the log.
pub(super) fn scan_log(
    storage: &Storage,
    epoch: Epoch,
    mut visit: impl FnMut(Entry, Record),
) -> Result<(), StorageError> {
    let segment = get_log_segment(epoch);
    let mut result = Ok(());
    storage.scan_with(segment, |location, record| match Record::decode(segment, location, record) {
        Ok((entry, record)) => visit(entry, record),
        Err(error) => result = Err(error),
    })?;
    result
}

/// Returns the encoded `CertifiedEnvelope` that `entry` refers to. Knowing a location without its id yields nothing.
pub(super) fn read_message(storage: &Storage, epoch: Epoch, entry: &Entry) -> Result<Bytes, StorageError> {
    let segment = get_log_segment(epoch);
    let (stored_entry, record) = Record::decode(segment, entry.location, storage.read(segment, entry.location)?)?;
    if stored_entry == *entry {
        Ok(record.get_message())
    } else {
        Err(StorageError::Corrupt { segment, offset: entry.location.0 })
    }
}

/// Returns the messages of the first `entries`, up to the one that reaches `max_bytes`.
pub(super) fn read_page(
    storage: &Storage,
    epoch: Epoch,
    entries: &[Entry],
    max_bytes: usize,
) -> Result<Vec<Bytes>, StorageError> {
    let (mut messages, mut page_bytes) = (Vec::new(), 0);
    for entry in entries {
        let message = read_message(storage, epoch, entry)?;
        page_bytes += message.len();
        messages.push(message);
        if page_bytes >= max_bytes {
            break;
        }
    }
    Ok(messages)
}

/// Calls `visit` with every message in a stopped relay's `storage`, oldest epoch first.
///
/// Each envelope's id is computed from the stored bytes, and its payload shares a large read buffer.
pub fn scan_stored_messages(storage: &Storage, mut visit: impl FnMut(Envelope)) -> Result<(), StorageError> {
    for epoch in storage.list(LOG_KIND)?.into_iter().map(Epoch) {
        let mut result = Ok(());
        scan_log(storage, epoch, |entry, record| {
            let message = wire::CertifiedEnvelope::decode(record.get_message()).ok();
            match Envelope::from_wire(message.and_then(|message| message.envelope)) {
                Ok(envelope) => visit(envelope),
                Err(_) => {
                    result = Err(StorageError::Corrupt { segment: get_log_segment(epoch), offset: entry.location.0 });
                }
            }
        })?;
        result?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selkie_storage::MemoryDisk;

    use super::*;

    #[test]
    fn records_are_restored_although_the_backup_has_used_up_the_budget() {
        let (disk, epoch) = (Arc::new(MemoryDisk::new()), Epoch(1));
        let storage = Storage::new(disk.clone()).unwrap().with_budget(1500);
        append_records(&storage, epoch, [&Record(vec![RECORD_VERSION; 1000].into())]).unwrap();
        disk.mark_bad_sector(&get_log_segment(epoch).to_string(), 100);
        discard_damage(&storage, epoch, false).unwrap();
        disk.clear_bad_sectors();
        storage.remove(restore_records(&storage, epoch).unwrap().unwrap().segment).unwrap();
        assert_eq!(storage.scan(get_log_segment(epoch)).unwrap().len(), 1);
        assert!(storage.get_used_bytes() < 1500);
    }
}
