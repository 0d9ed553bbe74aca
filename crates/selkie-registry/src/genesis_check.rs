//! Selects the network file from which the log of an earlier release reproduces the published chain.
//!
//! Without `first_directory`, a log is replayed from the file's editable roster until the replica has a snapshot. Release
//! 0.1.0 saved none for 10,000 entries, and 0.3.0 kept a copy of the file until it had one.

use std::io;
use std::sync::Arc;

use selkie_protocol::{Checkpoint, Network};
use selkie_storage::{SegmentId, Storage};

use crate::raft::log_store::LogStore;
use crate::raft::snapshot_store::SnapshotStore;
use crate::raft::state_machine::StateMachine;

/// Its record is the network file, as TOML, that release 0.3.0 has stored.
const SEGMENT: SegmentId = SegmentId { kind: "registry-genesis-v1", number: 0 };

/// Returns the network file for the replica in `storage`: `network`, or its stored earlier version. Returns
/// `None` if both would give another checkpoint than the one that `find_published` returns. Blocks.
pub fn select_network_file(
    network: &Arc<Network>,
    storage: &Storage,
    find_published: impl FnOnce() -> Option<Checkpoint>,
) -> io::Result<Option<Arc<Network>>> {
    if network.file.first_directory.is_some() || !LogStore::exists(storage) || SnapshotStore::exists(storage)? {
        return Ok(Some(network.clone()));
    }
    let stored = read_stored_file(storage).filter(|stored| stored.id == network.id).map(Arc::new);
    let Some(published) = find_published() else { return Ok(Some(stored.unwrap_or(network.clone()))) };
    for candidate in stored.into_iter().chain([network.clone()]) {
        // A log that cannot be replayed here, as after a bulk load, contradicts no file.
        if !has_edited_genesis(&candidate, storage, &published).unwrap_or(false) {
            return Ok(Some(candidate));
        }
    }
    Ok(None)
}

fn read_stored_file(storage: &Storage) -> Option<Network> {
    let (_, record) = storage.scan(SEGMENT).ok()?.pop()?;
    Network::parse(str::from_utf8(&record).ok()?).ok()
}

/// Returns whether the log in `storage` would derive another checkpoint from `network` than `published`.
fn has_edited_genesis(network: &Arc<Network>, storage: &Storage, published: &Checkpoint) -> io::Result<bool> {
    let storage = storage.clone().with_strict_reads(true);
    let (log, machine) =
        (LogStore::open(storage.clone())?, StateMachine::open(network.clone(), storage.clone(), None)?);
    for entry in log.read_log().list_entries_after(None).into_iter().flatten() {
        machine.execute_entry(entry.clone())?.ok();
        let applied = machine.applied.borrow();
        if let Some(committed) = applied
            .registry
            .get_checkpoints()
            .back()
            .filter(|committed| committed.checkpoint.height == published.height)
        {
            // A checkpoint with another time is an uncommitted entry, which Raft replaces.
            return Ok(committed.checkpoint.time == published.time && committed.checkpoint.hash != published.hash);
        }
    }
    Ok(false)
}
