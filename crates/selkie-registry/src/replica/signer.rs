//! Collects a quorum's signatures on each committed checkpoint, in order. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, ChainSignature, chain_message};
use selkie_protocol::{
    MAX_REPLICA_COUNT, Network, NetworkId, RelayId, RelayKeys, Timestamp, encode_nodes, sign_checkpoint,
};
use selkie_rln::MerkleTree;

use super::messages::CheckpointSignatures;
use crate::SIGNATURE_BYTES;
use crate::state::CommittedCheckpoint;

/// A replica signs the chain only up to a checkpoint whose time is this near its own clock.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// Signatures are kept, and sent on request, for this many heights past the first unsigned one.
const HEIGHT_WINDOW: u64 = 64;

/// A checkpoint with a quorum's signatures.
#[derive(Clone)]
pub struct CompleteCheckpoint {
    pub committed: Arc<CommittedCheckpoint>,
    pub signed: wire::SignedCheckpoint,
}

impl CompleteCheckpoint {
    /// Returns the message with which a relay follows the chain to this checkpoint.
    pub fn to_update(&self) -> chain_message::Body {
        let directory =
            if self.committed.has_new_directory { self.committed.directory.encoded().clone() } else { Bytes::new() };
        chain_message::Body::Update(wire::ChainUpdate {
            directory_delta: None,
            checkpoint: Some(self.signed.clone()),
            delta: self.committed.delta.clone(),
            directory,
        })
    }
}

/// The newest signed checkpoint and its tree: what queries are answered from.
#[derive(Clone)]
pub struct Head {
    pub checkpoint: CompleteCheckpoint,
    pub tree: MerkleTree,
}

impl Head {
    /// Returns the checkpoint's height.
    pub fn get_height(&self) -> u64 {
        self.checkpoint.committed.checkpoint.height
    }

    /// Returns the message with which a relay starts from this checkpoint.
    pub fn to_snapshot(&self) -> chain_message::Body {
        chain_message::Body::Snapshot(wire::ChainSnapshot {
            checkpoint: Some(self.checkpoint.signed.clone()),
            directory: self.checkpoint.committed.directory.encoded().clone(),
            bucket_roots: encode_nodes(&self.tree.get_bucket_roots()),
        })
    }
}

/// What [`Signer::advance`] produced.
#[derive(Default)]
pub struct Progress {
    /// For the other replicas.
    pub own_signatures: Vec<CheckpointSignatures>,
    /// For this relay, in order.
    pub complete_checkpoints: Vec<CompleteCheckpoint>,
    /// Whether a restore has revoked the checkpoints of all earlier calls.
    pub is_restored: bool,
}

/// One replica's signatures and those that it has received.
pub struct Signer {
    keys: Arc<RelayKeys>,
    network_id: NetworkId,
    /// The last restore of the chain to which the fields below belong.
    restore_time: Timestamp,
    /// The state's retained checkpoints.
    checkpoints: VecDeque<Arc<CommittedCheckpoint>>,
    /// This replica signs the checkpoints up to this height.
    endorsed_height: u64,
    /// The first checkpoint that needs signatures.
    next_height: u64,
    /// Valid signatures on the checkpoint at `next_height`, by signer index.
    verified: BTreeMap<u32, Bytes>,
    /// By height and sender. They can arrive before the checkpoint is applied here.
    unverified: BTreeMap<(u64, RelayId), Vec<(u32, Bytes)>>,
    signed: BTreeMap<u64, CompleteCheckpoint>,
}

impl Signer {
    pub fn new(keys: Arc<RelayKeys>, network: &Network) -> Self {
        let (verified, unverified, signed) = Default::default();
        Self {
            keys,
            network_id: network.id,
            restore_time: Timestamp(0),
            checkpoints: VecDeque::new(),
            endorsed_height: 0,
            next_height: 1,
            verified,
            unverified,
            signed,
        }
    }

    /// Makes this replica give no signature until the next [`Self::advance`].
    pub fn forget_checkpoints(&mut self) {
        self.checkpoints.clear();
        self.signed.clear();
    }

    /// Starts over on the chain after the restore at `restore_time`, which can be lower than the revoked one.
    fn follow_restore(&mut self, restore_time: Timestamp) {
        self.forget_checkpoints();
        self.verified.clear();
        self.unverified.clear();
        (self.restore_time, self.endorsed_height, self.next_height) = (restore_time, 0, 1);
    }

    /// Returns the first committed checkpoint that lacks signatures.
    pub fn get_unsigned_height(&self) -> Option<u64> {
        self.get_checkpoint(self.next_height).map(|_| self.next_height)
    }

    /// Keeps a replica's signatures for the next [`Self::advance`].
    pub fn add_signatures(&mut self, from: RelayId, batch: Vec<CheckpointSignatures>) {
        let window = self.next_height..self.next_height + HEIGHT_WINDOW;
        let is_well_formed = |signatures: &[(u32, Bytes)]| {
            signatures.len() <= MAX_REPLICA_COUNT && signatures.iter().all(|(_, bytes)| bytes.len() == SIGNATURE_BYTES)
        };
        let batch = batch.into_iter().filter(|item| window.contains(&item.height) && is_well_formed(&item.signatures));
        self.unverified.extend(batch.map(|item| ((item.height, from), item.signatures)));
    }

    /// Signs and completes what it can. The replica's own relay holds the chain up to `relay_height` already. The
    /// other replicas let this one sign up to `accepted_height`, and its own earlier signatures up to `signable_height`.
    pub fn advance(
        &mut self,
        checkpoints: &VecDeque<Arc<CommittedCheckpoint>>,
        now: Timestamp,
        relay_height: u64,
        accepted_height: u64,
        signable_height: u64,
    ) -> Progress {
        let (Some(first), Some(last)) = (checkpoints.front(), checkpoints.back()) else { return Progress::default() };
        let (first_height, last_height) = (first.checkpoint.height, last.checkpoint.height);
        let restore_time = last.directory.replicas().restore_time();
        if restore_time < self.restore_time {
            return Progress::default();
        }
        let is_restored = restore_time > self.restore_time;
        if is_restored {
            self.follow_restore(restore_time);
        }
        if self.get_checkpoint(last_height).is_none() {
            self.checkpoints = checkpoints.clone();
            self.signed.retain(|&height, _| height >= first_height);
        }
        let published_height = relay_height.min(last_height);
        self.skip_to(first_height.max(published_height));

        // The hash chain extends a signature on a timely checkpoint to those before it, which an outage left unsigned.
        let is_timely = |committed: &&Arc<CommittedCheckpoint>| {
            (now - CLOCK_TOLERANCE..=now + CLOCK_TOLERANCE).contains(&committed.checkpoint.time)
        };
        let timely_height = checkpoints.iter().rfind(is_timely).map_or(0, |committed| committed.checkpoint.height);
        let first_new_height = (self.endorsed_height + 1).max(self.next_height);
        self.endorsed_height =
            self.endorsed_height.max(timely_height.max(published_height).min(accepted_height)).min(signable_height);
        let own_signatures = self.list_signatures(first_new_height);
        Progress {
            own_signatures,
            complete_checkpoints: std::iter::from_fn(|| self.complete_next()).collect(),
            is_restored,
        }
    }

    /// Returns the signatures that this replica can give from `first_height` on.
    pub fn list_signatures(&self, first_height: u64) -> Vec<CheckpointSignatures> {
        let get_signatures = |height| {
            let signatures = match self.signed.get(&height) {
                Some(committed) => {
                    committed.signed.signatures.iter().map(|item| (item.signer_index, item.signature.clone())).collect()
                }
                None => vec![self.sign_height(height)?],
            };
            Some(CheckpointSignatures { height, signatures })
        };
        (first_height..first_height.saturating_add(HEIGHT_WINDOW)).filter_map(get_signatures).collect()
    }

    /// Returns each replica's highest signature up to `max_height`, whether or not a quorum has signed that checkpoint.
    pub fn list_highest_signatures(&self, max_height: u64) -> Vec<ChainSignature> {
        let complete = self.signed.iter().flat_map(|(&height, committed)| {
            committed.signed.signatures.iter().map(move |item| (height, (item.signer_index, item.signature.clone())))
        });
        let verified = self.verified.clone().into_iter().map(|item| (self.next_height, item));
        // Only the sender's own, so that a forged signature hides no valid one.
        let unverified = self.unverified.iter().filter_map(|(&(height, sender), items)| {
            let sender_index = self.get_checkpoint(height)?.directory.replicas().ids().position(|id| id == sender)?;
            Some((height, items.iter().find(|(signer_index, _)| *signer_index as usize == sender_index)?.clone()))
        });
        let own_height = self.endorsed_height.min(max_height);
        let own = self.sign_height(own_height).map(|item| (own_height, item));
        let mut by_signer = BTreeMap::new();
        for (height, (signer_index, signature)) in complete.chain(verified).chain(unverified).chain(own) {
            if let Some(committed) = self.get_checkpoint(height).filter(|_| height <= max_height) {
                by_signer.insert(
                    signer_index,
                    ChainSignature { checkpoint: committed.encoded.clone(), signer_index, signature },
                );
            }
        }
        by_signer.into_values().collect()
    }

    /// Returns the signed checkpoints above `height`, or `None` if the first of them is no longer kept.
    pub fn list_signed_after(&self, height: u64) -> Option<Vec<CompleteCheckpoint>> {
        let first_height = height.saturating_add(1);
        let is_complete = (first_height..self.next_height).all(|height| self.signed.contains_key(&height));
        is_complete.then(|| self.signed.range(first_height..).map(|(_, committed)| committed.clone()).collect())
    }

    fn get_checkpoint(&self, height: u64) -> Option<&Arc<CommittedCheckpoint>> {
        self.checkpoints.get(usize::try_from(height.checked_sub(self.checkpoints.front()?.checkpoint.height)?).ok()?)
    }

    fn skip_to(&mut self, height: u64) {
        if height > self.next_height {
            self.next_height = height;
            self.verified.clear();
            self.unverified.retain(|&(signed_height, _), _| signed_height >= height);
        }
    }

    fn sign_height(&self, height: u64) -> Option<(u32, Bytes)> {
        // The other replicas would not keep a signature beyond the window.
        let is_signable = height <= self.endorsed_height && height < self.next_height + HEIGHT_WINDOW;
        let committed = self.get_checkpoint(height).filter(|_| is_signable)?;
        let (signer_index, keys) = committed.directory.replicas().find_signer(&self.keys)?;
        Some((signer_index, sign_checkpoint(keys, &self.network_id, &committed.encoded)))
    }

    fn complete_next(&mut self) -> Option<CompleteCheckpoint> {
        let height = self.next_height;
        let committed = self.get_checkpoint(height)?.clone();
        let replicas = committed.directory.replicas();
        self.verified.extend(self.sign_height(height));
        let received = self.unverified.extract_if(..(height + 1, RelayId(0)), |_, _| true);
        for (signer_index, signature) in received.flat_map(|(_, signatures)| signatures) {
            let signature = wire::ReplicaSignature { signer_index, signature };
            if !self.verified.contains_key(&signer_index)
                && replicas.is_checkpoint_signature(&committed.encoded, &signature)
            {
                self.verified.insert(signer_index, signature.signature);
            }
        }
        if self.verified.len() < replicas.signing_quorum() {
            return None;
        }
        let signatures = std::mem::take(&mut self.verified).into_iter().take(replicas.signing_quorum());
        let signatures = signatures.map(|(signer_index, signature)| wire::ReplicaSignature { signer_index, signature });
        let signed = wire::SignedCheckpoint { checkpoint: committed.encoded.clone(), signatures: signatures.collect() };
        let complete = CompleteCheckpoint { committed, signed };
        self.signed.insert(height, complete.clone());
        self.skip_to(height + 1);
        Some(complete)
    }
}
