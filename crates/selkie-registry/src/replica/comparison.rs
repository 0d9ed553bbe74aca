//! Compares a checkpoint with the other replicas' before this one signs it. It does no I/O.
//!
//! Two majorities of five can share only a liar, so a leader could give each pair of followers its own log and add the
//! third signature to both checkpoints. A replica therefore signs only once all but one of the replicas that it hears
//! have the same checkpoint, or have answered its proposal without another. Of the four followers, the last to apply
//! its checkpoint finds two others, and its side stays without a majority. One objection may be a lie, and stops nothing.
//!
//! From six replicas on the quorums alone prevent that, and the comparison only reports the split early.
//!
//! An objection carries the signatures on the other chain. Each counts as its signer's objection, even after a crash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use selkie_protocol::{Checkpoint, RelayId, wire};

use super::messages::CheckpointId;
use crate::state::CommittedCheckpoint;

/// A replica that has answered no proposal for this many heartbeats counts as not heard. That is 2 s, as after a crash.
const MAX_UNANSWERED_INTERVALS: u32 = 8;

type Checkpoints = VecDeque<Arc<CommittedCheckpoint>>;

/// What one other replica has said.
#[derive(Default)]
struct Peer {
    /// Its last proposal, which can arrive before the checkpoint is applied here.
    proposal: Option<CheckpointId>,
    /// This replica's newest checkpoint to which it has no objection.
    accepted: Option<CheckpointId>,
    /// Whether its last answer had another checkpoint at one of this replica's heights.
    has_other_chain: bool,
    /// The heartbeats since the first proposal after its last answer. Its own heartbeats do not show that it receives.
    unanswered_interval_count: Option<u32>,
}

impl Peer {
    fn is_compared(&self) -> bool {
        self.has_other_chain || self.unanswered_interval_count.is_none_or(|count| count <= MAX_UNANSWERED_INTERVALS)
    }

    fn accept_checkpoint(&mut self, checkpoints: &Checkpoints, id: Option<CheckpointId>) {
        let ids = self.accepted.into_iter().chain(id).filter(|&id| find_id(checkpoints, id.height) == Some(id));
        self.accepted = ids.max_by_key(|id| id.height);
    }
}

/// One replica's comparisons.
#[derive(Default)]
pub struct Comparisons {
    peers: BTreeMap<RelayId, Peer>,
    /// The replicas that have signed another chain, with this one's checkpoint at that height, until a majority signs it.
    other_signers: BTreeMap<RelayId, CheckpointId>,
    last_proposal: Option<CheckpointId>,
    is_repeat_due: bool,
}

fn get_id(committed: &Arc<CommittedCheckpoint>) -> CheckpointId {
    CheckpointId { height: committed.checkpoint.height, hash: committed.checkpoint.hash }
}

fn find_id(checkpoints: &Checkpoints, height: u64) -> Option<CheckpointId> {
    find_nearest_id(checkpoints, height).filter(|id| id.height == height)
}

/// Returns the checkpoint at `height`, or else the first or last one.
pub fn find_nearest_id(checkpoints: &Checkpoints, height: u64) -> Option<CheckpointId> {
    checkpoints
        .get(checkpoints.partition_point(|committed| committed.checkpoint.height < height))
        .or(checkpoints.back())
        .map(get_id)
}

/// Returns the signer of `item` and the checkpoint of `checkpoints` at its height, if it is a valid signature on another one.
fn verify_objection(checkpoints: &Checkpoints, item: wire::ChainSignature) -> Option<(RelayId, CheckpointId)> {
    let other = Checkpoint::decode(&item.checkpoint).ok()?;
    let committed = checkpoints
        .iter()
        .find(|committed| committed.checkpoint.height == other.height && committed.checkpoint.hash != other.hash)?;
    let replicas = committed.directory.replicas();
    let signer_id = replicas.ids().nth(item.signer_index as usize)?;
    let signature = wire::ReplicaSignature { signer_index: item.signer_index, signature: item.signature };
    // A chain that a restore has revoked has an earlier version.
    (other.replica_set_version == replicas.version() && replicas.is_checkpoint_signature(&item.checkpoint, &signature))
        .then(|| (signer_id, get_id(committed)))
}

impl Comparisons {
    /// Returns the newest checkpoint if it is new, or if a repeat is due and it is above `accepted_height`.
    pub fn take_proposal(&mut self, checkpoints: &Checkpoints, accepted_height: u64) -> Option<CheckpointId> {
        let id = checkpoints.back().map(get_id)?;
        let is_repeat = std::mem::take(&mut self.is_repeat_due) && id.height > accepted_height;
        (self.last_proposal.replace(id) != Some(id) || is_repeat).then(|| {
            self.peers.values_mut().for_each(|peer| _ = peer.unanswered_interval_count.get_or_insert(0));
            id
        })
    }

    /// Lets [`Self::take_proposal`] repeat the last proposal, because a link can lose it or its answers. Call it at each
    /// heartbeat.
    pub fn allow_repeat(&mut self) {
        for count in self.peers.values_mut().filter_map(|peer| peer.unanswered_interval_count.as_mut()) {
            *count = count.saturating_add(1);
        }
        self.is_repeat_due = true;
    }

    pub fn record_proposal(&mut self, from: RelayId, proposal: CheckpointId) {
        let peer = self.peers.entry(from).or_default();
        // A new checkpoint shows that the replica receives again.
        if peer.proposal.replace(proposal) != Some(proposal) {
            peer.unanswered_interval_count = None;
        }
    }

    /// Records that `from` had the checkpoint `other` when it got `proposal`. `checkpoints` are signed up to `signed_height`.
    pub fn record_answer(
        &mut self,
        checkpoints: &Checkpoints,
        signed_height: u64,
        from: RelayId,
        proposal: CheckpointId,
        other: Option<CheckpointId>,
    ) {
        let peer = self.peers.entry(from).or_default();
        peer.unanswered_interval_count = None;
        // A chain that ends below a signed checkpoint has lost already, and its replicas find this one's when they propose.
        let other = other.filter(|other| other.height > signed_height || other.height >= proposal.height);
        peer.has_other_chain =
            other.is_some_and(|other| find_id(checkpoints, other.height).is_some_and(|own| own != other));
        // A replica that no longer has the proposal's height cannot compare it.
        if !peer.has_other_chain && other.is_none_or(|other| other.height <= proposal.height) {
            peer.accept_checkpoint(checkpoints, Some(proposal));
        }
    }

    /// Records the signers of another chain than `checkpoints`, from the `signatures` of an answer.
    pub fn record_signatures(&mut self, checkpoints: &Checkpoints, signatures: Vec<wire::ChainSignature>) {
        let replica_count = checkpoints.back().map_or(0, |committed| committed.directory.replicas().keys().len());
        let signatures = signatures.into_iter().take(replica_count);
        for (signer_id, id) in signatures.filter_map(|item| verify_objection(checkpoints, item)) {
            let lowest = self.other_signers.entry(signer_id).or_insert(id);
            *lowest = std::cmp::min_by_key(*lowest, id, |id| id.height);
        }
    }

    /// Returns the height up to which at most one of `peer_ids` and the known signers may have other checkpoints than
    /// `checkpoints`, which are signed up to `signed_height`.
    pub fn compute_accepted_height(
        &mut self,
        checkpoints: &Checkpoints,
        signed_height: u64,
        peer_ids: &BTreeSet<RelayId>,
    ) -> u64 {
        self.other_signers.retain(|_, id| id.height > signed_height && find_id(checkpoints, id.height) == Some(*id));
        let get_height = |&id: &RelayId| {
            let peer = self.peers.entry(id).or_default();
            peer.accept_checkpoint(checkpoints, peer.proposal);
            let is_compared = peer.is_compared() && !self.other_signers.contains_key(&id);
            is_compared.then(|| peer.accepted.map_or(0, |accepted| accepted.height))
        };
        let mut heights = Vec::from_iter(peer_ids.iter().filter_map(get_height));
        heights.extend(self.other_signers.keys().map(|_| 0));
        heights.sort_unstable();
        heights.get(1).copied().unwrap_or(u64::MAX)
    }

    /// Returns whether two of `peer_ids` and the known signers have another chain.
    pub fn is_split(&self, peer_ids: &BTreeSet<RelayId>) -> bool {
        let objector_ids = peer_ids.iter().filter(|id| self.peers.get(id).is_some_and(|peer| peer.has_other_chain));
        BTreeSet::from_iter(objector_ids.chain(self.other_signers.keys())).len() >= 2
    }
}
