//! Restores the registry from a backup, as the continuation of the chain in a relay's data directory.

use std::collections::HashMap;
use std::io;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Checkpoint, Rejection, hash_bytes, wire};
use selkie_registry::{PublishedChain, RestoreOrder, Restored, restore_backup};
use selkie_storage::Storage;

use super::follower::{Follower, SEGMENT};
use super::ledger::Ledger;

/// `storage` holds copies of a replica's registry files and of a relay's chain. Replaces them with the files from which
/// `order.replicas` start, and returns the chain as it was.
pub async fn restore_registry(order: &RestoreOrder, storage: &Storage) -> io::Result<(PublishedChain, Restored)> {
    let mut follower = Follower::load(&order.network, storage).map_err(io::Error::other)?;
    let ledger =
        follower.ledger_mut().ok_or_else(|| io::Error::other("the chain has no checkpoint of this network"))?;
    let chain = describe_chain(ledger).map_err(io::Error::other)?;
    let restored = restore_backup(order, &chain, storage).await?;
    ledger.apply_update(&order.network, &restored.update).map_err(io::Error::other)?;
    storage.replace(SEGMENT, ledger.export_records().iter().map(Message::encode_to_vec)).map_err(io::Error::other)?;
    Ok((chain, restored))
}

pub(super) fn describe_chain(ledger: &mut Ledger) -> Result<PublishedChain, Rejection> {
    let bucket_roots = ledger.get_hashed_head().tree.get_bucket_roots();
    let deltas = ledger.list_deltas_before(u64::MAX).cloned().chain([Bytes::new()]);
    let deltas: HashMap<_, _> = deltas.map(|delta| (hash_bytes(&delta), delta)).collect();
    let head = Checkpoint::clone(ledger.checkpoint());
    let mut history = Vec::new();
    for encoded in ledger.history.list_before(head.height + 1) {
        let checkpoint = Checkpoint::decode(encoded)?;
        let delta = deltas.get(&checkpoint.delta_hash).cloned().map(wire::TreeDelta::decode).transpose()?;
        history.push((checkpoint, delta));
    }
    history.reverse();
    Ok(PublishedChain { head, directory: ledger.directory().clone(), bucket_roots, history })
}
