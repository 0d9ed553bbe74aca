//! Finds signed checkpoints that this relay's chain cannot have, which show that the registry has signed two chains.
//!
//! Relays exchange their heads when they link, and before they ask for a snapshot. One that has found a conflict keeps
//! its chain until a restore replaces it, and gives no snapshot to a peer on the other chain.
//!
//! A checkpoint that blocks the conditional restore at this relay's head also counts as a conflict, until the head changes.

use std::collections::BTreeMap;

use prost::Message;
use selkie_protocol::wire::registry_message;
use selkie_protocol::{Checkpoint, Directory, Network, Rejection, RelayId, extract_wall_time, hash_bytes, wire};

use super::chain_state::ChainState;
use super::send_registry_message;
use crate::common::context::Context;

/// The conflicts since the start or the last restore.
#[derive(Default)]
pub struct Conflicts {
    /// The first one that a replica set has signed which this chain has not replaced.
    height: Option<u64>,
    /// The peers whose last head was on another chain, with its height.
    peer_heights: BTreeMap<RelayId, u64>,
    pub blocker: Option<Blocker>,
}

/// A checkpoint that blocks the restore at the head.
#[derive(Clone, Copy)]
pub struct Blocker {
    height: u64,
    /// Its holder, or `None` for a relay outside the directory.
    pub relay_id: Option<RelayId>,
}

/// Returns the head of `chain_state` for a peer. It is empty if there is no chain state.
pub fn make_head(chain_state: Option<&ChainState>) -> wire::ChainHead {
    let describe_chain_state = |chain_state: &ChainState| {
        let directory = wire::Directory::decode(chain_state.directory().encoded().clone());
        let wire::Directory { handovers, keys, .. } = directory.expect("a Directory was decoded from these bytes");
        wire::ChainHead { checkpoint: Some(chain_state.signed_checkpoint().clone()), handovers, keys }
    };
    chain_state.map(describe_chain_state).unwrap_or_default()
}

/// Verifies `handovers` under `keys`, and returns a directory without relays, which verifies their replicas' checkpoints.
pub fn verify_handovers(
    network: &Network,
    handovers: Vec<wire::ReplicaHandover>,
    keys: Option<wire::KeyList>,
) -> Result<Directory, Rejection> {
    Directory::decode(network, wire::Directory { handovers, keys, ..Default::default() }.encode_to_vec().into())
}

/// Returns the checkpoint in `signed`, unverified, if the chain of `chain_state` cannot have it.
fn find_contradiction(chain_state: &ChainState, signed: &wire::SignedCheckpoint) -> Option<Checkpoint> {
    let claimed = Checkpoint::decode(&signed.checkpoint).ok()?;
    let own_encoded = chain_state.history.list_before(claimed.height.saturating_add(1)).next();
    let is_contradiction = claimed.contradicts(chain_state.checkpoint())
        || own_encoded.is_some_and(|encoded| hash_bytes(encoded) != claimed.hash);
    // The chain that a restore has replaced may contradict the restored one. The restore's time can be in the future.
    let replicas = chain_state.directory().replicas();
    let is_after_restore =
        claimed.time > extract_wall_time(replicas.restore_time()) || claimed.replica_set_version >= replicas.version();
    (is_contradiction && is_after_restore).then_some(claimed)
}

impl Conflicts {
    /// Returns the height of a conflict that this relay's own chain may be the wrong side of, or that a linked peer has.
    pub fn find_height(&self, context: &Context) -> Option<u64> {
        let linked = self.peer_heights.iter().find(|&(&peer, _)| context.peers.is_linked(peer));
        self.height.or(self.blocker.map(|blocker| blocker.height)).or(linked.map(|(_, &height)| height))
    }

    /// Returns whether a snapshot from the same restore may replace this relay's chain.
    pub fn allows_snapshot_from(&self, peer: Option<RelayId>) -> bool {
        self.height.is_none() && !peer.is_some_and(|peer| self.is_diverged(peer))
    }

    pub fn is_diverged(&self, peer: RelayId) -> bool {
        self.peer_heights.contains_key(&peer)
    }

    /// Compares the head of `peer`, which is `None` for a relay outside the directory, with the chain of `chain_state`.
    pub fn check_head(
        &mut self,
        context: &mut Context,
        chain_state: &ChainState,
        peer: Option<RelayId>,
        head: wire::ChainHead,
    ) {
        self.check_restore(context, chain_state, peer, &head);
        let wire::ChainHead { checkpoint, handovers, keys } = head;
        let Some(signed) = checkpoint.filter(|signed| find_contradiction(chain_state, signed).is_some()) else {
            return self.peer_heights.retain(|&diverged, _| Some(diverged) != peer);
        };
        if let Ok(directory) = verify_handovers(&context.network, handovers, keys) {
            self.check_checkpoint(context, chain_state, peer, &signed, &directory);
        }
    }

    /// Tells this relay's replica if `head` is authentic and blocks the restore at the head of `chain_state`.
    fn check_restore(
        &mut self,
        context: &mut Context,
        chain_state: &ChainState,
        peer: Option<RelayId>,
        head: &wire::ChainHead,
    ) {
        if self.blocker.is_none()
            && let Some(signed) = &head.checkpoint
            && let Ok(claimed) = Checkpoint::decode(&signed.checkpoint)
            && chain_state.checkpoint().is_blocked_by(&claimed)
            && let Ok(directory) = verify_handovers(&context.network, head.handovers.clone(), head.keys.clone())
            && directory.replicas().check_under_roots(chain_state.directory().keys().roots()).is_ok()
            && directory.replicas().revocation_time() < chain_state.directory().replicas().revocation_time()
            && directory.verify_checkpoint(signed).is_ok()
        {
            self.blocker = Some(Blocker { height: claimed.height, relay_id: peer });
            let report = registry_message::Body::BlockingCheckpoint(signed.checkpoint.clone());
            send_registry_message(context, context.id, report);
            tracing::error!(
                peer = peer.map(tracing::field::display),
                height = claimed.height,
                "a peer holds checkpoints that the restore lacks; run `selkie network restore` with its chain"
            );
        }
    }

    /// Records a conflict if `signed` contradicts `chain_state`, and a replica set of `directory` has signed it.
    pub fn check_checkpoint(
        &mut self,
        context: &mut Context,
        chain_state: &ChainState,
        peer: Option<RelayId>,
        signed: &wire::SignedCheckpoint,
        directory: &Directory,
    ) {
        let own_replicas = chain_state.directory().replicas();
        let Some(Checkpoint { height, replica_set_version, .. }) =
            find_contradiction(chain_state, signed).filter(|_| {
                directory.replicas().revocation_time() == own_replicas.revocation_time()
                    && !directory.keys().roots().conflicts_with(own_replicas.roots())
                    && directory.verify_checkpoint(signed).is_ok()
            })
        else {
            return;
        };
        let is_new_peer =
            peer.is_some_and(|peer| peer != context.id && self.peer_heights.insert(peer, height).is_none());
        // Former replicas must not be able to stop their successors.
        let is_first = self.height.is_none() && replica_set_version >= own_replicas.version();
        if is_first {
            self.height = Some(height);
            send_registry_message(context, context.id, registry_message::Body::ConflictHeight(height));
        }
        if is_first || is_new_peer {
            tracing::error!(
                peer = peer.map(tracing::field::display),
                height,
                replica_set_version,
                own_height = chain_state.checkpoint().height,
                "a signed checkpoint conflicts with this relay's chain, which only a restore now replaces"
            );
        }
    }
}
