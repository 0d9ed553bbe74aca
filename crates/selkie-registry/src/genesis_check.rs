//! Finds a network file that no longer reproduces the published chain.
//!
//! A log without a snapshot is replayed from the file's roster, which every checkpoint's hash covers. This version saves a
//! snapshot after its first checkpoint, but version 0.1.0 saved none for 10,000 entries.

use std::io;
use std::sync::Arc;

use selkie_protocol::{Checkpoint, Network};
use selkie_storage::Storage;

use crate::raft::log_store::LogStore;
use crate::raft::snapshot_store::SnapshotStore;
use crate::raft::state_machine::StateMachine;

/// Returns whether the replica in `storage` would derive another checkpoint from `network` than the one that
/// `find_published` returns. Blocks.
pub fn has_edited_genesis(
    network: &Arc<Network>,
    storage: &Storage,
    find_published: impl FnOnce() -> Option<Checkpoint>,
) -> io::Result<bool> {
    if !LogStore::exists(storage) || SnapshotStore::exists(storage)? {
        return Ok(false);
    }
    let Some(published) = find_published() else { return Ok(false) };
    let storage = storage.clone().with_strict_reads(true);
    let (log, machine) =
        (LogStore::open(storage.clone())?, StateMachine::open(network.clone(), storage.clone(), None)?);
    for entry in log.read_log().list_entries_after(None).into_iter().flatten() {
        machine.execute_entry(entry.clone())?.ok();
        let applied = machine.applied.borrow();
        if let Some(cut) = applied.registry.get_cuts().back().filter(|cut| cut.checkpoint.height == published.height) {
            // A cut with another time is an uncommitted entry, which Raft replaces.
            return Ok(cut.checkpoint.time == published.time && cut.checkpoint.hash != published.hash);
        }
    }
    Ok(false)
}
