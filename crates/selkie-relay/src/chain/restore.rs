//! Restores the registry from a backup, as the continuation of the chain in a relay's data directory, and installs the
//! result when a relay starts.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Checkpoint, Network, Rejection, RelayId, encode_nodes, hash_bytes, wire};
use selkie_registry::{PublishedChain, RestoreFile, RestoreOrder, Restored, describe_backup, restore_backup};
use selkie_storage::{MemoryDisk, Storage};

use super::chain_state::ChainState;
use super::follower::{Follower, ONLY_RESTORE_RECORD, SEGMENT};

/// `storage` holds copies of a replica's registry files and, if `has_chain`, of a relay's chain, which this changes.
/// Writes a [`RestoreFile`] to `output`, and returns the chain as it was.
pub async fn restore_registry(
    order: &RestoreOrder,
    storage: &Storage,
    has_chain: bool,
    output: Storage,
) -> io::Result<(PublishedChain, Restored)> {
    let (chain, restored, records) = if has_chain {
        let mut follower = Follower::load(&order.network, storage).map_err(io::Error::other)?;
        let chain_state = follower.chain_state_mut().ok_or_else(|| {
            io::Error::other(
                "the chain has no checkpoint of this network, or only those that a revoked key has restored",
            )
        })?;
        let chain = describe_chain(chain_state).map_err(io::Error::other)?;
        let restored = restore_backup(order, &chain, storage).await?;
        chain_state.apply_update(&order.network, &restored.update).map_err(io::Error::other)?;
        (chain, restored, chain_state.export_records())
    } else {
        let chain = describe_backup(&order.network, storage)?;
        let restored = restore_backup(order, &chain, storage).await?;
        let wire::ChainUpdate { checkpoint, directory, .. } = restored.update.clone();
        let snapshot =
            wire::ChainSnapshot { checkpoint, directory, bucket_roots: encode_nodes(&restored.bucket_roots) };
        (
            chain,
            restored,
            ChainState::from_snapshot(&order.network, &snapshot).map_err(io::Error::other)?.export_records(),
        )
    };
    let file = RestoreFile { storage: output, restore_time: restored.restore_time };
    file.write_records(&order.network, records.iter().map(Message::encode_to_vec), storage)?;
    Ok((chain, restored))
}

/// Takes from the [`RestoreFile`] in `storage` what the relay `relay_id` lacks, and removes the file.
///
/// A chain or snapshot of the same restore stays: the relay can have got it from its peers, and voted since. A chain
/// that blocks the restore stays too, and so does the file.
pub async fn install_restore(network: &Arc<Network>, relay_id: RelayId, storage: &Storage) -> io::Result<()> {
    let Some(file) = RestoreFile::find_latest(storage)? else { return Ok(()) };
    let load_follower = |storage: &Storage| Follower::load(network, storage).map_err(io::Error::other);
    let follower = load_follower(storage)?;
    let (segment, mut directory) = (file.get_segment(), follower.get_directory().clone());
    let is_new_restore = directory.replicas().revocation_time() < file.restore_time;
    let load_file = || {
        let (records, staging) =
            (file.read_chain()?, Storage::new(Arc::new(MemoryDisk::new())).map_err(io::Error::other)?);
        staging.replace(SEGMENT, &records).map_err(io::Error::other)?;
        io::Result::Ok((records, load_follower(&staging)?))
    };
    if is_new_restore {
        let (records, restored) = load_file()?;
        directory = restored.get_directory().clone();
        if directory.replicas().restore_time() != file.restore_time {
            return Err(io::Error::other(format!(
                "{segment} belongs to another network, is signed by a revoked key, or was renamed; delete it"
            )));
        }
        (directory.replicas().check_continues(follower.get_directory().replicas()))
            .map_err(|rejection| io::Error::other(format!("{segment}: {}; delete it", rejection.detail)))?;
        if let Some((chain_state, restored)) = follower.chain_state().zip(restored.chain_state())
            && chain_state.blocks_restore(restored.checkpoint(), &directory)
        {
            tracing::error!(
                %segment,
                height = chain_state.checkpoint().height,
                "ignored the restore file, which lacks checkpoints of this relay; run `selkie network restore` with this chain"
            );
            return Ok(());
        }
        let marker = follower.has_had_no_chain().then(|| ONLY_RESTORE_RECORD.encode_to_vec());
        file.storage.replace(SEGMENT, records.into_iter().chain(marker)).map_err(io::Error::other)?;
    }
    let held_head = follower.chain_state().map(|chain_state| chain_state.checkpoint());
    let is_other_restore = !is_new_restore
        && held_head.is_some_and(|head| {
            head.restore_kind != wire::RestoreKind::Unspecified
                && load_file().is_ok_and(|(_, other)| {
                    other.chain_state().is_some_and(|other| {
                        other.checkpoint().height >= head.height && other.checkpoint().hash != head.hash
                    })
                })
        });
    if is_other_restore {
        tracing::error!(
            %segment,
            "ignored the restore file, which is not later than this relay's restore; to replace that, run `selkie network \
             restore` with its network.toml"
        );
    }
    let is_current = !is_other_restore && directory.replicas().restore_time() == file.restore_time;
    if is_current && directory.replicas().contains(relay_id) {
        file.install_snapshot(network).await?;
    }
    file.remove_files()?;
    tracing::info!(%segment, is_new_restore, is_current, "processed and removed the restore file");
    Ok(())
}

pub(super) fn describe_chain(chain_state: &mut ChainState) -> Result<PublishedChain, Rejection> {
    let bucket_roots = chain_state.get_hashed_head().tree.get_bucket_roots();
    let deltas = chain_state.list_deltas_before(u64::MAX).cloned().chain([Bytes::new()]);
    let deltas: HashMap<_, _> = deltas.map(|delta| (hash_bytes(&delta), delta)).collect();
    let head = Checkpoint::clone(chain_state.checkpoint());
    let mut history = Vec::new();
    for encoded in chain_state.history.list_before(head.height + 1) {
        let checkpoint = Checkpoint::decode(encoded)?;
        let delta = deltas.get(&checkpoint.delta_hash).cloned().map(wire::TreeDelta::decode).transpose()?;
        history.push((checkpoint, delta));
    }
    history.reverse();
    Ok(PublishedChain { head, directory: chain_state.directory().clone(), bucket_roots, history })
}
