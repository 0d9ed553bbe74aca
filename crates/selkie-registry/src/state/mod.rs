//! The replicated state machine. It has no clock or randomness: time comes in with each [`CheckpointOrder`].

mod checkpoints;
mod credit;
mod findings;
mod gateways;
mod keys;
mod leaves;
mod members;
mod observations;
mod replica_changes;
mod requests;
mod restore;
mod roster;
mod snapshot;
mod suspensions;
mod table;
#[cfg(test)]
mod tests;
mod tiered_table;
mod uncertain_periods;
mod withdrawals;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::{Directory, Epoch, Hash, Network, Rejection, RelayId, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, Commitment, LEAF_COUNT, MerkleTree, TreeNode};
use selkie_voucher::OwnerPublicKey;
use serde::{Deserialize, Serialize};

pub use checkpoints::{CHECKPOINT_INTERVAL, CheckpointOrder, CommittedCheckpoint, URGENT_CHECKPOINT_INTERVAL};
pub use findings::Reports;
use leaves::LeafAllocator;
pub use members::MemberBlocks;
use members::{Member, Members, MembersBuilder, Registration};
pub use observations::{
    AttestedOrder, MAX_FINDINGS_BYTES, Observation, SignedObservation, compute_majority_floor, with_findings,
};
pub use requests::{Outcome, Preview};
pub use restore::PublishedChain;
use roster::DirectoryEditor;
pub use roster::{collect_key_ids, decode_directory};
pub use suspensions::Absences;
use withdrawals::Withdrawals;

use crate::codec::to_invalid_data;

/// A bulk load hashes this many leaves at a time, in parallel.
const BULK_BATCH_LEAF_COUNT: usize = 128 * BUCKET_LEAF_COUNT as usize;

/// The registry's state. A clone shares the tree and the tables.
#[derive(Clone)]
pub struct Registry {
    network: Arc<Network>,
    members: Members,
    /// As of the last checkpoint. Later changes are in `metadata.pending`, and are hashed together.
    tree: MerkleTree,
    /// With the changes since the last checkpoint.
    directory: Arc<Directory>,
    /// The checkpoints that may be unsigned, and the last signed ones, oldest first.
    checkpoints: VecDeque<Arc<CommittedCheckpoint>>,
    metadata: Metadata,
}

/// The small part of the state.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Metadata {
    /// Identifies the bulk-loaded members, which are not in the log.
    genesis_digest: Hash,
    member_count: u64,
    leaves: LeafAllocator,
    pending: PendingChanges,
    withdrawals: Withdrawals,
    command_sequence: u64,
    last_command_digest: Hash,
    /// The keys of the replica set that the operator has named and the current set has yet to sign.
    next_replicas: Option<Vec<Bytes>>,
}

/// What the next checkpoint publishes.
#[derive(Clone, Default, Serialize, Deserialize)]
struct PendingChanges {
    leaves: BTreeMap<u32, [u8; 32]>,
    slashed_secrets: Vec<Bytes>,
    has_withdrawals: bool,
    /// Empty before the first checkpoint of version 2, from which on a snapshot ends with them.
    #[serde(skip)]
    registrations: Vec<Registration>,
    /// Replaces the last checkpoint's marks. It is set only while an order is applied.
    #[serde(skip)]
    marked_ids: Option<Vec<RelayId>>,
}

impl Registry {
    /// Returns the state before the first command.
    pub fn new(network: Arc<Network>) -> Self {
        let (members, tree, directory) = (Members::new(), MerkleTree::new(), network.genesis.clone());
        Self { network, members, tree, directory, checkpoints: VecDeque::new(), metadata: Metadata::default() }
    }

    /// Returns the state before the first command of a network that starts with `members`, in leaf order.
    pub fn with_members(
        network: Arc<Network>,
        members: impl ExactSizeIterator<Item = io::Result<(Commitment, OwnerPublicKey)>>,
    ) -> io::Result<Self> {
        let member_count = members.len();
        if member_count > LEAF_COUNT as usize {
            return Err(to_invalid_data(format!("{member_count} members exceed the limit of {LEAF_COUNT}")));
        }
        let mut registry = Self::new(network);
        let mut builder = MembersBuilder::with_capacity(member_count);
        let mut hasher = blake3::Hasher::new();
        let mut batch = Vec::new();
        for (leaf_index, member) in (0..).zip(members) {
            let (commitment, owner_key) = member?;
            hasher.update(commitment.as_bytes()).update(owner_key.as_bytes());
            builder.push(Member::new(&commitment, &owner_key, leaf_index));
            batch.push((leaf_index, TreeNode::from(commitment)));
            if batch.len() == BULK_BATCH_LEAF_COUNT || leaf_index as usize + 1 == member_count {
                registry.tree.apply_changes(&std::mem::take(&mut batch)).map_err(to_invalid_data)?;
            }
        }
        registry.members = builder.build().ok_or_else(|| to_invalid_data("a commitment occurs twice"))?;
        registry.metadata.genesis_digest = hasher.finalize().into();
        registry.metadata.member_count = member_count as u64;
        registry.metadata.leaves = LeafAllocator::new(member_count as u32);
        Ok(registry)
    }

    /// Gives the state before the first command the directory that the operator has signed, if the network file has one.
    pub fn load_first_directory(&mut self) -> io::Result<()> {
        if let Some(directory) = self.network.verify_first_directory().map_err(to_invalid_data)? {
            self.directory = Arc::new(directory);
        }
        Ok(())
    }

    /// Returns the number of members that have neither withdrawn nor been slashed.
    pub fn get_member_count(&self) -> u64 {
        self.metadata.member_count
    }

    /// Returns the sequence of the last operator command.
    pub fn get_command_sequence(&self) -> u64 {
        self.metadata.command_sequence
    }

    /// Returns the directory, with the changes that the next checkpoint publishes.
    pub fn get_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Returns the retained checkpoints, oldest first.
    pub fn get_checkpoints(&self) -> &VecDeque<Arc<CommittedCheckpoint>> {
        &self.checkpoints
    }

    /// Returns the height of the last checkpoint, or 0.
    pub fn get_height(&self) -> u64 {
        self.checkpoints.back().map_or(0, |committed| committed.checkpoint.height)
    }

    /// Returns the first epoch whose roster is not fixed.
    pub fn get_lease_end_epoch(&self) -> Epoch {
        self.checkpoints.back().map_or(Epoch(0), |committed| committed.checkpoint.lease_end_epoch)
    }

    /// Applies the `DropRelay` of a version 1 log, which rests on the leader's word.
    pub fn apply_unattested_drop(&mut self, relay_id: RelayId) -> Result<(), Rejection> {
        if self.requires_attestation() {
            return Err(roster::to_conflict("only a majority's observations drop a relay"));
        }
        self.drop_relay(relay_id)
    }

    fn drop_relay(&mut self, relay_id: RelayId) -> Result<(), Rejection> {
        let editor = self.edit_directory();
        self.directory = editor.remove_relay(relay_id, editor.lease_end_epoch)?;
        Ok(())
    }

    fn get_restore_kind(&self) -> wire::RestoreKind {
        self.checkpoints.back().map(|committed| committed.checkpoint.restore_kind).unwrap_or_default()
    }

    /// Returns whether no checkpoint has had the replicas' time since a restore.
    fn is_restore_pending(&self) -> bool {
        self.get_restore_kind() != wire::RestoreKind::Unspecified
    }

    fn edit_directory(&self) -> DirectoryEditor<'_> {
        DirectoryEditor {
            network: &self.network,
            directory: &self.directory,
            lease_end_epoch: if self.is_restore_pending() {
                roster::UNSCHEDULED_EPOCH
            } else {
                self.get_lease_end_epoch()
            },
        }
    }
}
