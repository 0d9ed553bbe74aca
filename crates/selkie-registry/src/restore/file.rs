//! The one segment that carries a restore to the relays: the restored chain and the registry's snapshot.
//!
//! Its name has the restore's time, so copying it into a data directory overwrites no state. A relay only reads and
//! removes it, so it can belong to another user.

use std::io;
use std::sync::Arc;

use selkie_protocol::{Network, Timestamp};
use selkie_storage::{Location, SegmentId, Storage};
use serde::{Deserialize, Serialize};

use crate::codec::{self, to_invalid_data};
use crate::raft::log_store::LogStore;
use crate::raft::snapshot_store::{Descriptor, SnapshotStore};

const SEGMENT_KIND: &str = "restore-v1";

#[derive(Serialize, Deserialize)]
enum Record {
    /// A record of the relay's chain segment.
    Chain(Vec<u8>),
    /// The id and bytes of a snapshot block.
    Block(u64, Vec<u8>),
    /// The last record, without which the file is truncated.
    End(Box<Descriptor>),
}

/// A restore's segment in a data directory. All methods block.
pub struct RestoreFile {
    /// The directory that has the segment.
    pub storage: Storage,
    /// The segment's number.
    pub restore_time: Timestamp,
}

impl RestoreFile {
    /// Returns the file of the latest restore in `storage`.
    pub fn find_latest(storage: &Storage) -> io::Result<Option<Self>> {
        let number = storage.list(SEGMENT_KIND).map_err(io::Error::other)?.pop();
        // The file and the replaced snapshot count against the budget only until the installation ends.
        let storage = storage.clone().with_budget(u64::MAX);
        Ok(number.map(|number| Self { storage, restore_time: Timestamp(number) }))
    }

    /// Writes `chain_records`, and the snapshot that [`restore_backup`](super::restore_backup) has left in `source`.
    pub fn write_records(
        &self,
        network: &Arc<Network>,
        chain_records: impl Iterator<Item = Vec<u8>>,
        source: &Storage,
    ) -> io::Result<()> {
        let append_records = |records: &[Record]| {
            self.storage.append(self.get_segment(), records.iter().map(codec::encode)).map_err(io::Error::other)
        };
        let (snapshots, _) = SnapshotStore::open(source.clone(), network.clone())?;
        let descriptor = snapshots.get_current().ok_or_else(|| to_invalid_data("the restored snapshot is damaged"))?;
        append_records(&Vec::from_iter(chain_records.map(Record::Chain)))?;
        for block in snapshots.list_current_blocks() {
            append_records(&[Record::Block(block.id, snapshots.blocks.read_block(&block)?)])?;
        }
        append_records(&[Record::End(descriptor.into())]).map(drop)
    }

    /// Returns the records of the chain. Fails if any part of the file is damaged or missing.
    pub fn read_chain(&self) -> io::Result<Vec<Vec<u8>>> {
        let mut chain_records = Vec::new();
        self.visit_records(|record| chain_records.push(record), |_, _| Ok(()))?;
        Ok(chain_records)
    }

    /// Replaces the replica's state, unless that is from this restore or a later one. A call after a crash completes it.
    pub async fn install_snapshot(&self, network: &Arc<Network>) -> io::Result<()> {
        let describe_error = |error| {
            io::Error::other(format!("{error}; if the error persists, move the registry-* files away and start again"))
        };
        // A read error can be transient, and the replica can have voted since the restore. An unreadable snapshot is
        // therefore discarded only if the log precedes the restore, and an unreadable log only if the snapshot does.
        let make_storage = |is_outdated: bool| self.storage.clone().with_strict_reads(!is_outdated);
        let is_log_outdated = LogStore::open(make_storage(false))
            .is_ok_and(|log| log.read_log().get_last_log_id().is_some_and(|id| id.index < self.restore_time.0));
        let (snapshots, applied) =
            SnapshotStore::open(make_storage(is_log_outdated), network.clone()).map_err(describe_error)?;
        let is_snapshot_outdated =
            applied.map(|applied| applied.registry.get_directory().replicas().restore_time() < self.restore_time);
        let log = LogStore::open(make_storage(is_snapshot_outdated == Some(true))).map_err(describe_error)?;
        if is_snapshot_outdated != Some(false) {
            let descriptor = self.visit_records(drop, |id, bytes| snapshots.blocks.write_block(id, bytes).map(drop))?;
            snapshots.replace_snapshots(descriptor)?;
        }
        log.align_with_snapshot(snapshots.get_current_end()).await?;
        snapshots.remove_unused_files()
    }

    /// Durably removes the files of earlier restores, and then this one.
    pub fn remove_files(self) -> io::Result<()> {
        let numbers = self.storage.list(SEGMENT_KIND).map_err(io::Error::other)?;
        (numbers.into_iter().filter(|&number| number <= self.restore_time.0))
            .try_for_each(|number| self.storage.remove(SegmentId { kind: SEGMENT_KIND, number }))
            .map_err(io::Error::other)
    }

    /// Returns the segment, which displays as the file's name.
    pub fn get_segment(&self) -> SegmentId {
        SegmentId { kind: SEGMENT_KIND, number: self.restore_time.0 }
    }

    /// Unlike a scan, this does not write to the file.
    fn visit_records(
        &self,
        mut visit_chain_record: impl FnMut(Vec<u8>),
        mut visit_block: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<Descriptor> {
        let mut location = Location::FIRST;
        loop {
            let encoded = self.storage.read(self.get_segment(), location).map_err(|error| {
                io::Error::other(format!("{error}; copy the file again, and make it readable for the relay's user"))
            })?;
            location = location.skip_record(encoded.len());
            match codec::decode(&encoded)? {
                Record::Chain(record) => visit_chain_record(record),
                Record::Block(id, bytes) => visit_block(id, &bytes)?,
                Record::End(descriptor) => return Ok(*descriptor),
            }
        }
    }
}
