//! Keeps a replica from signing two chains across a restart.
//!
//! A restart takes the state back to the last snapshot, and Raft no longer knows which later entries were committed. A lying
//! leader could then replace them. So a replica signs a checkpoint only once its disk names that or a later one of the
//! same chain. The write overlaps the round trip in which replicas compare the checkpoint.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use selkie_protocol::{Hash, Timestamp};
use selkie_storage::{SegmentId, Storage};
use serde::{Deserialize, Serialize};

use crate::state::CommittedCheckpoint;
use crate::{codec, run_blocking};

const SEGMENT: SegmentId = SegmentId { kind: "registry-signed-v1", number: 0 };
/// Only the last record counts, so a segment of this length is replaced.
const MAX_SEGMENT_BYTES: u64 = 64 << 10;

type Checkpoints = VecDeque<Arc<CommittedCheckpoint>>;

/// The highest checkpoint that the replica may have signed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    restore_time_ms: u64,
    height: u64,
    hash: Hash,
}

impl Record {
    fn new(committed: &CommittedCheckpoint) -> Self {
        let Timestamp(restore_time_ms) = committed.directory.replicas().restore_time();
        Self { restore_time_ms, height: committed.checkpoint.height, hash: committed.checkpoint.hash }
    }

    /// Returns whether a replica with this record may go on to sign `checkpoints`, which a quorum has signed up to `signed_height`.
    fn permits_chain(&self, checkpoints: &Checkpoints, signed_height: u64) -> bool {
        let Some((first, last)) = checkpoints.front().zip(checkpoints.back()) else { return false };
        // The state drops a checkpoint only once a quorum has signed it.
        let decided_height = signed_height.max(first.checkpoint.height - 1);
        Self::new(last).restore_time_ms != self.restore_time_ms
            || decided_height >= self.height
            || checkpoints.iter().any(|committed| committed.checkpoint.hash == self.hash)
    }
}

/// The record and its segment.
pub struct SigningRecord {
    storage: Storage,
    /// What is durable.
    record: Mutex<Record>,
}

impl SigningRecord {
    /// Reads the record up to the segment's first damage, which makes it that of an old disk. Blocks.
    pub fn open(storage: Storage) -> io::Result<Self> {
        let last = storage.scan_prefix(SEGMENT).map_err(io::Error::other)?.pop();
        let record = last.map(|(_, encoded)| codec::decode(&encoded)).transpose()?.unwrap_or_default();
        Ok(Self { storage, record: Mutex::new(record) })
    }

    /// Returns the height up to which the replica may sign `checkpoints`, which a quorum has signed up to `signed_height`.
    pub fn get_signable_height(&self, checkpoints: &Checkpoints, signed_height: u64) -> u64 {
        let record = *self.record.lock();
        let is_recorded = checkpoints.iter().any(|committed| committed.checkpoint.hash == record.hash);
        signed_height.max(if is_recorded { record.height } else { 0 })
    }

    /// Records the last of `checkpoints`, unless the replica may have signed another chain that can still get a quorum.
    pub async fn record_chain(&self, checkpoints: &Checkpoints, signed_height: u64) -> io::Result<()> {
        let current = *self.record.lock();
        let next = checkpoints
            .back()
            .filter(|_| current.permits_chain(checkpoints, signed_height))
            .map(|committed| Record::new(committed));
        let Some(next) = next.filter(|&next| next != current) else { return Ok(()) };
        let storage = self.storage.clone();
        let write_record = move || match storage.get_length(SEGMENT) {
            ..MAX_SEGMENT_BYTES => storage.append(SEGMENT, [codec::encode(&next)]).map(drop),
            _ => storage.replace(SEGMENT, [codec::encode(&next)]).map(drop),
        };
        run_blocking(write_record).await.map_err(io::Error::other)?;
        *self.record.lock() = next;
        Ok(())
    }

    /// Permits any chain, because the operator has accepted the loss of entries.
    pub fn forget_chain(&self) {
        *self.record.lock() = Record::default();
    }
}
