//! The Raft log and vote: in memory, and as one segment of records that rebuild them.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use selkie_storage::{SegmentId, Storage};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::group_commit::GroupCommit;
use super::{Entry, LogId, MAX_ENTRIES_PER_MESSAGE, Membership, Types, Vote, select_higher_vote};
use crate::{codec, run_blocking};

const SEGMENT: SegmentId = SegmentId { kind: "registry-log", number: 0 };

#[derive(Serialize, Deserialize)]
enum Record {
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
}

/// What is durable.
#[derive(Clone, Default)]
pub struct Log {
    pub vote: Option<Vote>,
    /// The entry before the first of `entries`.
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
}

impl Log {
    /// Returns the id of the last entry, purged or not.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// Returns the id of the entry at `index`, unless the log ends before it or has purged a later one.
    pub fn get_log_id(&self, index: u64) -> Option<LogId> {
        match index.checked_sub(self.purged.next_index()) {
            Some(offset) => Some(self.entries.get(usize::try_from(offset).ok()?)?.log_id),
            None => self.purged.filter(|purged| purged.index == index),
        }
    }

    /// Returns whether no log that has the entry `committed` can also have the entry `log_id`.
    pub fn is_contradiction(&self, log_id: LogId, committed: LogId) -> bool {
        let has_other_entry = self.get_log_id(committed.index) == Some(committed)
            && self.get_log_id(log_id.index).is_some_and(|own| own != log_id);
        log_id.index <= committed.index && (log_id.leader_id > committed.leader_id || has_other_entry)
    }

    /// Returns the entries that follow `previous`, or `None` if the log does not have it or starts after it.
    pub fn list_entries_after(&self, previous: Option<LogId>) -> Option<impl Iterator<Item = &Entry>> {
        let count = usize::try_from(previous.next_index().checked_sub(self.purged.next_index())?).ok()?;
        (previous.and_then(|previous| self.get_log_id(previous.index)) == previous).then(|| self.entries.range(count..))
    }

    /// Returns one message's worth of [`Self::list_entries_after`].
    pub fn get_page_after(&self, previous: Option<LogId>) -> Option<Vec<Entry>> {
        Some(self.list_entries_after(previous)?.take(MAX_ENTRIES_PER_MESSAGE).cloned().collect())
    }

    /// Returns the number of checkpoints that the entries after `previous` create.
    pub fn count_checkpoints_after(&self, previous: Option<LogId>) -> u64 {
        let entries = self.list_entries_after(previous).into_iter().flatten();
        entries
            .filter(|entry| matches!(entry.payload, EntryPayload::Normal(ref command) if command.creates_checkpoint()))
            .count() as u64
    }

    /// Returns the membership of the last entry that has one.
    pub fn find_membership(&self) -> Option<&Membership> {
        self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        })
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => self.entries.push_back(entry),
            Record::TruncateAfter(log_id) => self.entries.retain(|entry| entry.log_id.index < log_id.next_index()),
            Record::Purge(log_id) => {
                self.entries.retain(|entry| entry.log_id.index > log_id.index);
                self.purged = Some(log_id);
            }
        }
    }
}

/// Atomically replaces the log in `storage`, which no [`LogStore`] has open, with the `entries` after `purged`. Blocks.
pub fn write_log(storage: &Storage, purged: Option<LogId>, entries: &[Entry]) -> io::Result<()> {
    let records = purged.map(Record::Purge).into_iter().chain(entries.iter().cloned().map(Record::Entry));
    storage.replace(SEGMENT, records.map(|record| codec::encode(&record))).map(drop).map_err(io::Error::other)
}

/// Appends `entries` to the result of [`write_log`]. Blocks.
pub fn extend_log(storage: &Storage, entries: &[Entry]) -> io::Result<()> {
    let records = entries.iter().map(|entry| codec::encode(&Record::Entry(entry.clone())));
    storage.append(SEGMENT, records).map(drop).map_err(io::Error::other)
}

/// The log and its segment. A change reaches the disk first, so a failed write leaves both as they were.
#[derive(Clone)]
pub struct LogStore {
    /// Held from a write until `log` has the change.
    storage: Arc<Mutex<Storage>>,
    log: Arc<RwLock<Log>>,
    pub group_commit: GroupCommit,
    last_write_duration: Arc<Mutex<Duration>>,
    /// Stalls the writes while a test holds it. A disk that blocks would also stop tokio's paused clock.
    #[cfg(test)]
    pub write_gate: Arc<tokio::sync::Mutex<()>>,
    #[cfg(test)]
    pub write_delay: Arc<Mutex<Duration>>,
}

impl LogStore {
    /// Returns whether a replica has ever run on `storage`.
    pub fn exists(storage: &Storage) -> bool {
        storage.get_length(SEGMENT) > 0
    }

    /// Reads the log up to its first damage, which makes it the log of an old disk. Blocks.
    pub fn open(storage: Storage) -> io::Result<Self> {
        let mut log = Log::default();
        for (_, record) in storage.scan_prefix(SEGMENT).map_err(io::Error::other)? {
            log.apply_record(codec::decode(&record)?);
        }
        Ok(Self {
            group_commit: GroupCommit::default(),
            last_write_duration: Arc::default(),
            storage: Arc::new(Mutex::new(storage)),
            log: Arc::new(RwLock::new(log)),
            #[cfg(test)]
            write_gate: Arc::default(),
            #[cfg(test)]
            write_delay: Arc::default(),
        })
    }

    /// Borrows the log.
    pub fn read_log(&self) -> RwLockReadGuard<'_, Log> {
        self.log.read()
    }

    /// Returns how long the last vote or entries took to reach the disk.
    pub fn get_last_write_duration(&self) -> Duration {
        *self.last_write_duration.lock()
    }

    /// Syncs the segment without adding a record.
    pub async fn probe_disk(&self) -> io::Result<()> {
        // The first append leaves an unsynced end marker, so the second one reaches the device.
        self.write_records(Vec::new()).await?;
        self.write_records(Vec::new()).await
    }

    /// Atomically replaces the log with the result of `edit`.
    pub async fn rewrite_log(&self, edit: impl FnOnce(&mut Log) + Send + 'static) -> io::Result<()> {
        let this = self.clone();
        run_blocking(move || {
            let storage = this.storage.lock();
            let mut log = this.read_log().clone();
            edit(&mut log);
            let head = log.vote.map(Record::Vote).into_iter().chain(log.purged.map(Record::Purge));
            let records = head.chain(log.entries.iter().cloned().map(Record::Entry));
            storage.replace(SEGMENT, records.map(|record| codec::encode(&record))).map_err(io::Error::other)?;
            std::mem::swap(&mut *this.log.write(), &mut log);
            Ok(())
        })
        .await
    }

    /// Rewrites the segment from memory if it is damaged.
    pub async fn scrub_segment(&self) -> io::Result<()> {
        let storage = self.storage.clone();
        if run_blocking(move || storage.lock().is_damaged(SEGMENT)).await {
            tracing::warn!(segment = %SEGMENT, "rewriting a damaged segment");
            self.rewrite_log(|_| {}).await?;
        }
        Ok(())
    }

    /// Makes the log continue the snapshot that ends at `snapshot_end`, and so checks that the disk takes writes.
    ///
    /// A crash can leave a downloaded snapshot beside an older or conflicting log, which the snapshot supersedes.
    /// Damage can leave a log without the snapshot before it, which is then no more use than an old disk.
    pub async fn align_with_snapshot(&self, snapshot_end: Option<LogId>) -> io::Result<()> {
        if self.read_log().list_entries_after(snapshot_end).is_none() {
            let restart_log = move |log: &mut Log| {
                let snapshot_vote = snapshot_end.map(|id| Vote::new(id.leader_id.term, id.leader_id.node_id));
                let vote = select_higher_vote(log.vote, snapshot_vote);
                *log = Log { vote, purged: snapshot_end, entries: VecDeque::new() };
            };
            return self.rewrite_log(restart_log).await;
        }
        let last_log_id = self.read_log().get_last_log_id();
        self.write_records(vec![Record::TruncateAfter(last_log_id)]).await
    }

    async fn write_records(&self, records: Vec<Record>) -> io::Result<()> {
        let start_time = Instant::now();
        #[cfg(test)]
        drop(self.write_gate.lock().await);
        #[cfg(test)]
        if let Some(delay) = { Some(*self.write_delay.lock()).filter(|delay| !delay.is_zero()) } {
            tokio::time::sleep(delay).await;
        }
        let this = self.clone();
        run_blocking(move || {
            let storage = this.storage.lock();
            storage.append(SEGMENT, records.iter().map(codec::encode)).map_err(io::Error::other)?;
            *this.last_write_duration.lock() = start_time.elapsed();
            let mut log = this.log.write();
            for record in records {
                log.apply_record(record);
            }
            Ok(())
        })
        .await
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let log = self.read_log();
        let start = log
            .entries
            .partition_point(|entry| !(range.start_bound(), std::ops::Bound::Unbounded).contains(&entry.log_id.index));
        Ok(log.entries.range(start..).take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read_log().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.read_log();
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: log.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_records(vec![Record::Vote(*vote)]).await
    }

    /// Returns only after the fsync, which openraft permits. A replica then reports, applies and signs nothing that a crash can take.
    async fn append<I: IntoIterator<Item = Entry, IntoIter: Send> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.write_records(entries.into_iter().map(Record::Entry).collect()).await?;
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write_records(vec![Record::TruncateAfter(last_log_id)]).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.rewrite_log(move |log| log.apply_record(Record::Purge(log_id))).await
    }
}
