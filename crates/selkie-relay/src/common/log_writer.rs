//! Keeps one segment current by appending, and rewrites it when it has grown long, is damaged or a write has failed.
//!
//! A file that is unreadable at the start stays as a backup. It is read again until that succeeds, the owner merges its
//! records, and the next rewrite removes it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use prost::Message;
use selkie_storage::{
    Integrity, PreservedSegment, SCRUB_INTERVAL, SegmentId, Storage, StorageError, compute_reread_delay,
};

use super::context::Context;
use super::group_commit::GroupCommit;
use super::task::TaskResult;
use crate::{Lane, TIMER_RESOLUTION};

/// The segment is rewritten from the current state after this many appended records.
pub const MAX_APPENDED_COUNT: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The readable records of one backup.
pub struct BackupRecords<M> {
    backup: SegmentId,
    records: Vec<M>,
    pub integrity: Integrity,
}

pub struct LogWriter<M> {
    segment: SegmentId,
    unwritten: Vec<M>,
    appended_count: usize,
    needs_rewrite: bool,
    /// The uptime at which the segment is next checked for damage.
    scrub_time: Duration,
    group_commit: GroupCommit,
    /// The backups that may have more records, each with the number that the owner has merged.
    unread_backups: BTreeMap<SegmentId, usize>,
    /// The uptime of their next read; [`Duration::MAX`] while one runs.
    read_time: Duration,
    merged_backups: Vec<SegmentId>,
}

fn read_backup<M: Message + Default>(storage: &Storage, backup: SegmentId) -> BackupRecords<M> {
    let mut records = Vec::new();
    let result = storage.inspect_segment(backup, |_, bytes| records.extend(M::decode(bytes).ok()));
    BackupRecords { backup, records, integrity: result.unwrap_or(Integrity::Unreadable) }
}

impl<M: Message + Default + 'static> LogWriter<M> {
    /// Returns the writer, and the intact records of the segment and then of each of its backups.
    pub fn open(storage: &Storage, preserved: PreservedSegment) -> Result<(Self, Vec<Vec<M>>), StorageError> {
        let segment = preserved.segment;
        let records = match storage.scan(segment) {
            Err(StorageError::Corrupt { .. }) => preserved.discard_damage(storage).and_then(|()| storage.scan(segment)),
            result => result,
        };
        let records = Vec::from_iter(records?.into_iter().map_while(|(_, bytes)| M::decode(bytes).ok()));
        let backups = preserved.list_backups(storage);
        let writer = Self {
            segment,
            unwritten: Vec::new(),
            appended_count: records.len(),
            needs_rewrite: false,
            scrub_time: SCRUB_INTERVAL,
            group_commit: GroupCommit::new(TIMER_RESOLUTION, RETRY_DELAY),
            unread_backups: backups.iter().map(|&backup| (backup, 0)).collect(),
            read_time: Duration::ZERO,
            merged_backups: Vec::new(),
        };
        let backup_records = backups.into_iter().map(|backup| read_backup(storage, backup).records);
        Ok((writer, [records].into_iter().chain(backup_records).collect()))
    }

    /// Whether a backup may have records that the owner has not merged.
    pub fn has_unread_backups(&self) -> bool {
        !self.unread_backups.is_empty()
    }

    /// Whether the owner has merged a whole backup since the start.
    pub fn has_merged_backups(&self) -> bool {
        !self.merged_backups.is_empty()
    }

    /// Starts to read the backups if that is due.
    pub fn start_backup_read<C: TaskResult>(
        &mut self,
        context: &mut Context,
        make_completion: fn(Vec<BackupRecords<M>>) -> C,
    ) {
        if !self.unread_backups.is_empty() && context.uptime >= self.read_time {
            self.read_time = Duration::MAX;
            let backups = Vec::from_iter(self.unread_backups.keys().copied());
            // A bad sector can block a read for seconds, which must not delay the chain's writes.
            context.spawn(Lane::Archive, move |services| {
                make_completion(backups.into_iter().map(|backup| read_backup(&services.storage, backup)).collect())
            });
        }
    }

    /// Returns the records of each backup that has new ones. The owner must merge them before the next write.
    pub fn finish_backup_read(&mut self, context: &Context, results: Vec<BackupRecords<M>>) -> Vec<Vec<M>> {
        self.read_time = context.uptime + compute_reread_delay(context.uptime);
        let mut record_lists = Vec::new();
        for BackupRecords { backup, records, integrity } in results {
            let is_final = integrity < Integrity::Unreadable;
            let is_changed = self.unread_backups.insert(backup, records.len()) != Some(records.len());
            if is_final {
                tracing::info!(%backup, record_count = records.len(), "restored records that were unreadable");
                self.unread_backups.remove(&backup);
                self.merged_backups.push(backup);
            }
            if is_final || is_changed {
                self.request_rewrite();
                record_lists.push(records);
            }
        }
        record_lists
    }

    pub fn append_record(&mut self, record: M) {
        self.appended_count += 1;
        if self.needs_rewrite || self.appended_count > MAX_APPENDED_COUNT {
            self.request_rewrite();
        } else {
            self.unwritten.push(record);
        }
    }

    pub fn is_failing(&self) -> bool {
        self.group_commit.is_failing()
    }

    pub fn request_rewrite(&mut self) {
        self.needs_rewrite = true;
        self.unwritten.clear();
    }

    /// Starts a write if one is due. `export_state` returns the records of a rewritten segment, and `make_completion`
    /// takes whether the write succeeded.
    pub fn start_write<C: TaskResult>(
        &mut self,
        context: &mut Context,
        export_state: impl FnOnce() -> Vec<M>,
        make_completion: impl FnOnce(bool) -> C + Send + 'static,
    ) {
        let is_scrub_due = context.uptime >= self.scrub_time;
        let has_work = self.needs_rewrite || is_scrub_due || !self.unwritten.is_empty();
        if !self.group_commit.try_start(context, has_work && !self.group_commit.has_failed()) {
            return;
        }
        if is_scrub_due {
            self.scrub_time = context.uptime + SCRUB_INTERVAL;
        }
        let (segment, is_rewrite) = (self.segment, mem::take(&mut self.needs_rewrite));
        let records = if is_rewrite {
            self.appended_count = 0;
            export_state()
        } else {
            mem::take(&mut self.unwritten)
        };
        let merged_backups = self.merged_backups.clone();
        context.spawn(Lane::Chain, move |services| {
            let (storage, records) = (&services.storage, records.iter().map(M::encode_to_vec));
            if is_scrub_due && !is_rewrite && storage.is_damaged(segment) {
                tracing::warn!(%segment, "rewriting a damaged segment");
                return make_completion(false);
            }
            let result = match (is_rewrite, records.len()) {
                (true, _) => storage
                    .replace(segment, records)
                    .and_then(|_| merged_backups.into_iter().try_for_each(|backup| storage.remove(backup))),
                (false, 0) => Ok(()),
                (false, _) => storage.append(segment, records).map(drop),
            };
            make_completion(result.inspect_err(|error| tracing::warn!(%error, "write failed; retrying")).is_ok())
        });
    }

    pub fn finish_write(&mut self, context: &Context, is_written: bool) {
        self.group_commit.finish_write(context, is_written);
        if !is_written {
            self.request_rewrite();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selkie_storage::MemoryDisk;

    use super::*;

    #[test]
    fn chain_records_outlast_a_read_error_at_the_start() {
        let (disk, segment) = (Arc::new(MemoryDisk::new()), SegmentId { kind: "chain", number: 0 });
        let preserved = PreservedSegment { segment, backup_kind: "chain-unreadable" };
        let open_storage = || Storage::new(disk.clone()).unwrap();
        open_storage().append(segment, [7u64.encode_to_vec()]).unwrap();
        disk.mark_bad_sector(&segment.to_string(), 0);
        LogWriter::<u64>::open(&open_storage(), preserved).unwrap();
        disk.clear_bad_sectors();
        let (_, records) = LogWriter::<u64>::open(&open_storage(), preserved).unwrap();
        assert_eq!(records.concat(), [7]);
    }
}
