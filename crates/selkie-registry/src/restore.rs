//! Builds, from one replica's backup and one relay's chain, the state from which the replicas start again.

mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use openraft::EntryPayload;
use prost::Message;
use selkie_protocol::{Directory, Epoch, Network, RelayKeys, ReplicaSet, Timestamp, sign_checkpoint, wire};
use selkie_rln::TreeNode;
use selkie_storage::Storage;

use crate::codec::to_invalid_data;
use crate::raft::log_store::{Log, LogStore};
use crate::raft::state_machine::{Applied, StateMachine};
use crate::raft::{Command, Entry, LogId, Membership, SnapshotMeta, StoredMembership, Vote};
use crate::state::{PublishedChain, Registry, decode_directory};
use crate::{Request, RequestKeys, verify_request};

pub use self::file::RestoreFile;

/// Allows for the log entries and terms since a backup that no checkpoint shows.
const UNPUBLISHED_ENTRY_COUNT: u64 = 1000;

/// The operator's part of a restore.
pub struct RestoreOrder {
    /// The network file.
    pub network: Arc<Network>,
    /// The root key, by the later key list of the file and the chain.
    pub operator_keys: RelayKeys,
    /// The next replicas. Those that the directory lacks are admitted from the end of the first lease that they sign.
    pub replicas: Vec<wire::RelayEntry>,
    /// The operator's clock, which orders this restore after earlier ones, and dates the backup if the chain may be old.
    pub now: Timestamp,
    /// The time of the last restore that the operator has written, or 0. No chain shows one that was blocked.
    pub previous_restore_time: Timestamp,
    /// Whether the chain may end long before the registry has stopped.
    pub allow_unconfirmed_chain: bool,
    /// Accepts a backup that is older than the unbonding period, although refunded stakes may then be valid again.
    pub allow_old_backup: bool,
    /// Accepts a chain that lacks changes since the backup, although they are then undone.
    pub allow_incomplete_chain: bool,
    /// Makes relays follow the restore although they hold later checkpoints than the chain.
    pub discard_later_checkpoints: bool,
}

/// The result of [`restore_backup`].
pub struct Restored {
    /// The successor of the chain's head, signed by the operator.
    pub update: wire::ChainUpdate,
    /// The bucket roots of that checkpoint.
    pub bucket_roots: Vec<TreeNode>,
    /// The network file's next `restore_time_ms`.
    pub restore_time: Timestamp,
    /// The network file's next `first_uncertain_epoch`.
    pub first_uncertain_epoch: Option<Epoch>,
    /// The height of the backup's last checkpoint.
    pub backup_height: u64,
    /// The members that are active after the restore.
    pub member_count: u64,
    /// The checkpoints since the backup whose changes the chain lacks.
    pub unknown_checkpoint_count: u64,
}

/// Returns the chain that ends with the last checkpoint of the backup in `storage`. Blocks.
pub fn describe_backup(network: &Arc<Network>, storage: &Storage) -> io::Result<PublishedChain> {
    let (log, machine) =
        (LogStore::open(storage.clone())?, StateMachine::open(network.clone(), storage.clone(), None)?);
    for entry in log.read_log().list_entries_after(machine.snapshots.get_current_end()).into_iter().flatten() {
        machine.execute_entry(entry.clone())?.ok();
    }
    let committed = machine.applied.borrow().registry.get_checkpoints().back().cloned();
    let committed = committed.ok_or_else(|| to_invalid_data("the backup has no checkpoint"))?;
    check_handovers(network, &committed.directory)?;
    let (head, directory) = (committed.checkpoint.clone(), committed.directory.clone());
    let bucket_roots = committed.tree.iter().flat_map(|tree| tree.get_bucket_roots()).collect();
    Ok(PublishedChain { history: vec![(head.clone(), None)], head, directory, bucket_roots })
}

/// Refuses a `directory` whose replicas a thief of a root key has installed by a restore. One that only has a thief's root
/// records passes, because the restore replaces those with the network file's.
fn check_handovers(network: &Network, directory: &Directory) -> io::Result<()> {
    let roots = network.keys.roots();
    if !roots.conflicts_with(directory.keys().roots()) {
        return directory.replicas().check_under_roots(roots).map_err(to_invalid_data);
    }
    let replaced = wire::Directory { keys: Some(network.keys.to_wire()), ..decode_directory(directory) };
    Directory::decode(network, replaced.encode_to_vec().into()).map(drop).map_err(|rejection| {
        to_invalid_data(format!("the backup is from after a restore that is not yours: {}", rejection.detail))
    })
}

/// Replaces the copy of a backup in `storage` with the state from which `order.replicas` continue `chain`. Blocks.
pub async fn restore_backup(order: &RestoreOrder, chain: &PublishedChain, storage: &Storage) -> io::Result<Restored> {
    let RestoreOrder { network, operator_keys, replicas, now, allow_old_backup, allow_incomplete_chain, .. } = order;
    let keys = network.select_keys(&chain.directory);
    keys.check_root_key(operator_keys).map_err(|rejection| to_invalid_data(rejection.detail))?;
    let log = LogStore::open(storage.clone())?;
    let machine = StateMachine::open(network.clone(), storage.clone(), None)?;
    let mut registry = replay_log(&log.read_log(), &machine, chain)?;
    let backup_height = registry.get_height();
    if chain.head.height < backup_height {
        let detail = format!("the chain ends at height {}, below the backup's {backup_height}", chain.head.height);
        return Err(to_invalid_data(detail));
    }
    if !allow_old_backup {
        let is_head_last = !order.discard_later_checkpoints && !order.allow_unconfirmed_chain;
        registry.check_backup_age(if is_head_last { chain.head.time } else { chain.head.time.max(*now) })?;
    }
    let unknown_checkpoint_count = registry.replay_chain(chain)?;
    if unknown_checkpoint_count > 0 && !allow_incomplete_chain {
        return Err(to_invalid_data(format!(
            "the chain lacks the changes of {unknown_checkpoint_count} checkpoint(s) since the backup, so removed members \
             could return and later ones would be dropped. Use a newer backup or the chain of a relay that has been \
             running for some minutes, or pass --allow-incomplete-chain"
        )));
    }

    let used_number =
        estimate_used_number(&log.read_log(), &machine, chain, backup_height).max(order.previous_restore_time.0);
    let wall_time = chain.head.time.max(*now);
    let restore_time =
        Timestamp(used_number.max(keys.roots().get_start_time().0.saturating_add(wall_time.0)).saturating_add(1));
    let restore_kind =
        if order.discard_later_checkpoints { wire::RestoreKind::Unconditional } else { wire::RestoreKind::Conditional };
    let committed = registry.continue_chain(chain, operator_keys, replicas, restore_time, restore_kind)?;
    let (member_count, first_uncertain_epoch) = (registry.get_member_count(), registry.find_first_uncertain_epoch());
    let meta = make_meta(committed.directory.replicas(), restore_time);
    let (vote, purged) = (Some(Vote::new(restore_time.0, 0)), meta.last_log_id);
    let snapshots = &machine.snapshots;
    snapshots.promote_snapshot(snapshots.write_snapshot(&mut Applied {
        registry,
        meta,
        next_snapshot_index: None,
    })?)?;
    // The new snapshot shares blocks with the backup's, and no replica could repair one that all have got.
    for block in snapshots.list_current_blocks() {
        let describe_error = |error| to_invalid_data(format!("the backup is damaged, so use another: {error}"));
        snapshots.blocks.read_block(&block).map_err(describe_error)?;
    }
    snapshots.release_snapshots(&BTreeSet::new());
    snapshots.remove_unused_files()?;
    log.rewrite_log(move |log| *log = Log { vote, purged, ..Log::default() }).await?;

    let signature = sign_checkpoint(operator_keys, &network.id, &committed.encoded);
    let signatures = vec![wire::ReplicaSignature { signer_index: 0, signature }];
    let update = wire::ChainUpdate {
        directory_delta: None,
        checkpoint: Some(wire::SignedCheckpoint { checkpoint: committed.encoded.clone(), signatures }),
        delta: committed.delta.clone(),
        directory: committed.directory.encoded().clone(),
    };
    let bucket_roots = committed.tree.iter().flat_map(|tree| tree.get_bucket_roots()).collect();
    Ok(Restored {
        update,
        bucket_roots,
        restore_time,
        first_uncertain_epoch,
        backup_height,
        member_count,
        unknown_checkpoint_count,
    })
}

/// Returns the highest log index, term or command sequence that the registry has used. They count on from the last
/// restore's time, which a fast clock can have put in the future.
fn estimate_used_number(log: &Log, machine: &StateMachine, chain: &PublishedChain, backup_height: u64) -> u64 {
    let last_log_id = log.get_last_log_id().max(machine.snapshots.get_current_end());
    let last_number = last_log_id.map_or(0, |log_id| log_id.index.max(log_id.leader_id.term));
    let later = chain.history.iter().filter(|(checkpoint, _)| checkpoint.height > backup_height);
    let later_entry_count: usize =
        later.map(|(_, delta)| 1 + delta.as_ref().map_or(0, |delta| delta.leaves.len())).sum();
    machine.network.get_restore_time(&chain.directory).0.max(last_number)
        + later_entry_count as u64
        + UNPUBLISHED_ENTRY_COUNT
}

/// Applies the log up to its last checkpoint that `chain` also has. The entries after that may be uncommitted, so they
/// count only if `chain` does not show what was committed in their place. Orders above the head of `chain` are skipped.
fn replay_log(log: &Log, machine: &StateMachine, chain: &PublishedChain) -> io::Result<Registry> {
    let snapshot_end = machine.snapshots.get_current_end();
    let entries = log.list_entries_after(snapshot_end);
    if snapshot_end.is_none() {
        // A snapshot names its network. A whole log starts with the network file's replicas.
        let genesis_ids = collect_ids(machine.network.genesis.replicas());
        match log.entries.front().filter(|_| entries.is_some()).map(|entry| &entry.payload) {
            Some(EntryPayload::Membership(first)) if first.voter_ids().eq(genesis_ids) => {}
            Some(_) => return Err(to_invalid_data("the backup belongs to another network")),
            None => return Err(to_invalid_data("the backup has neither a registry snapshot nor a whole registry log")),
        }
    }
    let copy_state = || machine.applied.borrow().registry.clone();
    let has_conflict = |state: &Registry| {
        state.get_checkpoints().back().is_some_and(|committed| chain.conflicts_with(&committed.checkpoint))
    };
    let mut published = copy_state();
    if has_conflict(&published) {
        let height = published.get_height();
        return Err(to_invalid_data(format!(
            "the backup and the chain have different checkpoints at height {height}: they belong to different registries"
        )));
    }
    let (mut pending_entries, mut is_contradicted) = (Vec::new(), false);
    for entry in entries.into_iter().flatten() {
        let creates_checkpoint =
            matches!(&entry.payload, EntryPayload::Normal(command) if command.creates_checkpoint());
        let is_unseen = creates_checkpoint && published.get_height() >= chain.head.height;
        let payload = if is_unseen { EntryPayload::Blank } else { entry.payload.clone() };
        machine.apply_entry(Entry { log_id: entry.log_id, payload })?.ok();
        pending_entries.push(entry);
        if creates_checkpoint && !is_unseen {
            let state = copy_state();
            is_contradicted = has_conflict(&state);
            if is_contradicted {
                break;
            }
            published = state;
            pending_entries.clear();
        }
    }
    match chain.get_delta(published.get_height() + 1) {
        Some(delta) if delta.registrations.is_empty() => {
            apply_published_registrations(&machine.network, &mut published, &pending_entries, delta);
        }
        None if !is_contradicted => return Ok(copy_state()),
        _ => {}
    }
    Ok(published)
}

/// Applies the registrations among `entries` whose members enter a leaf in `delta`. The delta names no owners for the
/// registrations that release 0.2.0 has committed.
fn apply_published_registrations(
    network: &Network,
    registry: &mut Registry,
    entries: &[&Entry],
    delta: &wire::TreeDelta,
) {
    let keys = RequestKeys::new(network, registry.get_directory().keys());
    for entry in entries {
        if let EntryPayload::Normal(Command::Request(encoded)) = &entry.payload
            && let Ok(request @ Request::Register { commitment, .. }) = &verify_request(network, &keys, encoded)
            && delta.leaves.iter().any(|change| change.value[..] == commitment.as_bytes()[..])
        {
            // A member that is refused here counts as an unknown change.
            registry.apply_request(request).ok();
        }
    }
}

/// The term and the index are the time in milliseconds, and so above those of any log that may still turn up.
fn make_meta(replicas: &ReplicaSet, restore_time: Timestamp) -> SnapshotMeta {
    let last_log_id = Some(LogId::new(Vote::new(restore_time.0, 0).leader_id, restore_time.0));
    let membership = Membership::new_with_defaults(vec![collect_ids(replicas)], []);
    SnapshotMeta { last_log_id, last_membership: StoredMembership::new(last_log_id, membership) }
}

fn collect_ids(replicas: &ReplicaSet) -> BTreeSet<u32> {
    replicas.ids().map(|id| id.0).collect()
}
