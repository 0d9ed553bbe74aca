//! The linked relays, with the indexes that keep the cost of a timeout independent of their number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};

use selkie_protocol::RelayId;

use super::peer::Peer;

#[derive(Default)]
pub(super) struct PeerTable {
    peers: BTreeMap<RelayId, Peer>,
    /// The peers for which [`Peer::is_pending`] holds.
    pending_ids: BTreeSet<RelayId>,
    /// The reachable peers, by the chain height of their last heartbeat.
    heights: BTreeSet<(u64, RelayId)>,
    /// Changes whenever the set of reachable peers does.
    pub reachability_version: u64,
}

impl Deref for PeerTable {
    type Target = BTreeMap<RelayId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.peers
    }
}

impl PeerTable {
    /// Adds a peer of which nothing is known, in place of any with the same id.
    pub fn insert_peer(&mut self, relay_id: RelayId) {
        self.remove_peer(relay_id);
        self.peers.insert(relay_id, Peer::default());
        self.pending_ids.insert(relay_id);
    }

    pub fn remove_peer(&mut self, relay_id: RelayId) {
        if let Some(peer) = self.peers.remove(&relay_id) {
            self.heights.remove(&(peer.heartbeat.chain_height, relay_id));
            self.pending_ids.remove(&relay_id);
            self.reachability_version += 1;
        }
    }

    /// Returns the result of `update`, or `None` without a link to `relay_id`.
    pub fn update_peer<T>(&mut self, relay_id: RelayId, update: impl FnOnce(&mut Peer) -> T) -> Option<T> {
        let peer = self.peers.get_mut(&relay_id)?;
        let get_height = |peer: &Peer| peer.is_reachable.then_some((peer.heartbeat.chain_height, relay_id));
        let (old_height, was_pending) = (get_height(peer), peer.is_pending());
        let result = update(peer);
        if get_height(peer) != old_height {
            old_height.inspect(|height| _ = self.heights.remove(height));
            self.heights.extend(get_height(peer));
            self.reachability_version += u64::from(peer.is_reachable != old_height.is_some());
        }
        match (was_pending, peer.is_pending()) {
            (false, true) => _ = self.pending_ids.insert(relay_id),
            (true, false) => _ = self.pending_ids.remove(&relay_id),
            _ => {}
        }
        Some(result)
    }

    pub fn update_all(&mut self, mut update: impl FnMut(&mut Peer)) {
        for relay_id in Vec::from_iter(self.peers.keys().copied()) {
            self.update_peer(relay_id, &mut update);
        }
    }

    pub fn list_pending(&self) -> impl Iterator<Item = RelayId> {
        self.pending_ids.iter().copied()
    }

    /// The peers in the order of their ids, from the one after `relay_id` and around.
    pub fn list_successors(&self, relay_id: RelayId) -> impl Iterator<Item = (&RelayId, &Peer)> + Clone {
        self.peers.range((Bound::Excluded(relay_id), Bound::Unbounded)).chain(self.peers.range(..=relay_id))
    }

    /// The reachable peers with their heights, highest first.
    pub fn list_heights(&self) -> impl ExactSizeIterator<Item = (u64, RelayId)> {
        self.heights.iter().rev().copied()
    }
}
