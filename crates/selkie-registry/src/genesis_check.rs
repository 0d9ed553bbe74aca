//! Selects the network file that reproduces the published chain.
//!
//! A log without a snapshot is replayed from the file's roster, which every checkpoint's hash covers. A replica saves a
//! snapshot soon after its first checkpoint, and relies on a copy of the file until then. Earlier versions kept no copy, and
//! 0.1.0 saved no snapshot for 10,000 entries.

use std::io;
use std::sync::Arc;

use selkie_protocol::{Checkpoint, Network, RelayId};
use selkie_storage::{SegmentId, Storage};

use crate::raft::log_store::LogStore;
use crate::raft::snapshot_store::SnapshotStore;
use crate::raft::state_machine::StateMachine;

/// Its record is the network file, as TOML, of the last start before the log had a cut.
const SEGMENT: SegmentId = SegmentId { kind: "registry-genesis-v1", number: 0 };

/// Returns the network file for the replica of `relay_id` in `storage`: `network`, or its stored earlier version. Returns
/// `None` if both would give another checkpoint than the one that `find_published` returns. Blocks.
pub fn select_network_file(
    network: &Arc<Network>,
    relay_id: RelayId,
    storage: &Storage,
    find_published: impl FnOnce() -> Option<Checkpoint>,
) -> io::Result<Option<Arc<Network>>> {
    let is_genesis_replica = network.genesis.replicas().contains(relay_id);
    if !(is_genesis_replica || LogStore::exists(storage)) || SnapshotStore::exists(storage)? {
        return Ok(Some(network.clone()));
    }
    let stored = read_stored_file(storage).filter(|stored| stored.id == network.id).map(Arc::new);
    let Some(published) = find_published() else {
        // Another replica can have applied the cut to its copy already. An unreadable log can have one.
        if stored.is_some() && has_cut(storage).unwrap_or(true) {
            return Ok(stored);
        }
        storage.replace(SEGMENT, [network.to_toml()]).map_err(io::Error::other)?;
        return Ok(Some(network.clone()));
    };
    if !LogStore::exists(storage) {
        return Ok(Some(network.clone()));
    }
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

fn has_cut(storage: &Storage) -> io::Result<bool> {
    let storage = storage.clone().with_strict_reads(true);
    Ok(LogStore::exists(&storage) && LogStore::open(storage)?.read_log().count_cuts_after(None) > 0)
}

/// Returns whether the log in `storage` would derive another checkpoint from `network` than `published`.
fn has_edited_genesis(network: &Arc<Network>, storage: &Storage, published: &Checkpoint) -> io::Result<bool> {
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
