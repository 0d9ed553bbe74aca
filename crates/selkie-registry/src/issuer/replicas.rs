//! The newest replica set that the issuer knows. The keys of an earlier one must not certify refunds, because they can have
//! been replaced after a theft.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use selkie_protocol::{Directory, Hash, ReplicaSet, hash_parts};
use serde::{Deserialize, Serialize};

use super::ledger::ClaimLedger;
use crate::run_blocking;

/// Identifies a replica set. A later set of one chain is greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaSetId {
    restore_time_ms: u64,
    version: u32,
    key_hash: Hash,
}

impl ReplicaSetId {
    fn new(replicas: &ReplicaSet) -> Self {
        let keys = Vec::from_iter(replicas.keys().iter().map(|key| &key.as_bytes()[..]));
        let key_hash = hash_parts("selkie issuer replica set v1", &keys);
        Self { restore_time_ms: replicas.restore_time().0, version: replicas.version(), key_hash }
    }
}

/// Lets the issuer's caller tell it of changes of the replicas. Clones share their state.
#[derive(Clone)]
pub struct ReplicaTracker {
    ledger: Arc<ClaimLedger>,
    known_id: Arc<Mutex<Option<ReplicaSetId>>>,
}

impl ReplicaTracker {
    /// Blocks.
    pub(super) fn open(ledger: Arc<ClaimLedger>) -> io::Result<Self> {
        Ok(Self { known_id: Arc::new(Mutex::new(ledger.read_replica_set()?)), ledger })
    }

    /// Returns whether the verified chain of `sets` has the known set, or a later restore.
    pub(super) fn is_continued_by<'a>(&self, sets: impl IntoIterator<Item = &'a ReplicaSet>) -> bool {
        let Some(known_id) = *self.known_id.lock() else { return true };
        sets.into_iter()
            .map(ReplicaSetId::new)
            .any(|id| id == known_id || id.restore_time_ms > known_id.restore_time_ms)
    }

    /// Durably adopts the replicas of `directory`, unless it is outdated or former replicas have forked it.
    pub async fn follow_directory(&self, directory: &Directory) -> io::Result<()> {
        let id = ReplicaSetId::new(directory.replicas());
        if !self.is_continued_by(directory.list_previous_replicas().chain([directory.replicas()])) {
            return Ok(());
        }
        *self.known_id.lock() = Some(id);
        let ledger = self.ledger.clone();
        run_blocking(move || if ledger.read_replica_set()? < Some(id) { ledger.write_replica_set(id) } else { Ok(()) })
            .await
    }
}
