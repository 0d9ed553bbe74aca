//! Keeps the bytes that a repair could not read, because a read error can be transient.

use std::time::Duration;

use crate::{SegmentId, Storage, StorageError};

/// Each backup of a segment takes a start with a new read error.
const MAX_BACKUP_COUNT: u64 = 100;
const MIN_REREAD_DELAY: Duration = Duration::from_secs(20);
const MAX_REREAD_DELAY: Duration = Duration::from_secs(600);

/// Returns the time until the next read of a file that has been unreadable for `error_age`.
pub fn compute_reread_delay(error_age: Duration) -> Duration {
    (error_age / 16).clamp(MIN_REREAD_DELAY, MAX_REREAD_DELAY)
}

/// A segment whose former files are kept if they had unreadable bytes. Its owner reads those backups again.
#[derive(Clone, Copy)]
pub struct PreservedSegment {
    /// The segment that takes the writes.
    pub segment: SegmentId,
    /// A backup's number is that of `segment`, followed by two digits.
    pub backup_kind: &'static str,
}

impl PreservedSegment {
    /// Returns the number of the segment of each backup of `backup_kind`. A crash in a repair can leave only the backup.
    pub fn list_segment_numbers(storage: &Storage, backup_kind: &str) -> Result<Vec<u64>, StorageError> {
        Ok(storage.list(backup_kind)?.into_iter().map(|number| number / MAX_BACKUP_COUNT).collect())
    }

    fn list_backup_ids(self) -> impl Iterator<Item = SegmentId> {
        let first_number = self.segment.number.saturating_mul(MAX_BACKUP_COUNT);
        let numbers = first_number..first_number.saturating_add(MAX_BACKUP_COUNT);
        numbers.map(move |number| SegmentId { kind: self.backup_kind, number })
    }

    /// Returns the backups that exist. It does not touch the disk.
    pub fn list_backups(self, storage: &Storage) -> Vec<SegmentId> {
        self.list_backup_ids().filter(|&backup| storage.get_length(backup) > 0).collect()
    }

    /// Like [`Storage::discard_damage`], but a file with unreadable bytes becomes a new backup.
    pub fn discard_damage(self, storage: &Storage) -> Result<(), StorageError> {
        let Some(backup) = self.list_backup_ids().find(|&backup| storage.get_length(backup) == 0) else {
            let detail = format!("it is damaged, and {MAX_BACKUP_COUNT} files {}-* are unreadable", self.backup_kind);
            return Err(self.segment.wrap_error()(std::io::Error::other(detail)));
        };
        storage.discard_damage_with_backup(self.segment, backup).map(drop)
    }
}
