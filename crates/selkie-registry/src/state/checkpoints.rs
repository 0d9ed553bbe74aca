//! Creating a checkpoint: hashing the pending changes into the tree, and extending the chain and the lease.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Checkpoint, Directory, EPOCH_DURATION, Epoch, Hash, Timestamp, hash_bytes, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, Bucket, MerkleTree, TreeError, TreeNode};
use serde::{Deserialize, Serialize};

use super::{AttestedOrder, Registry};
use crate::codec::to_invalid_data;

/// Keeps a checkpoint, its delta and the directory within one frame.
pub const MAX_CHANGES_PER_CHECKPOINT: usize = 4096;
/// The least time between two checkpoints. `journal/checkpoint-signing.md` has the trade-off.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The same, for a slashing, a burst of changes or a new leader.
pub const URGENT_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(200);
/// Signed checkpoints that the state keeps, in case a power cut comes before any relay has stored them.
const RETAINED_SIGNED_CHECKPOINT_COUNT: u64 = 64;
/// The `version` of every checkpoint but those that an earlier release has created.
pub(super) const CHECKPOINT_VERSION: u32 = 2;

/// The leader's command to create a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckpointOrder {
    pub time_ms: u64,
    /// All but one relay of every leased group hold the chain up to this height.
    pub confirmed_height: u64,
    /// A majority has signed the chain up to this height.
    pub signed_height: u64,
    pub genesis_digest: Hash,
}

/// A committed checkpoint, before its signatures.
pub struct CommittedCheckpoint {
    pub checkpoint: Checkpoint,
    pub encoded: Bytes,
    pub delta: Bytes,
    pub directory: Arc<Directory>,
    pub has_new_directory: bool,
    /// A snapshot keeps the tree of its last checkpoint only.
    pub tree: Option<MerkleTree>,
}

impl Registry {
    /// Returns whether the leader should create a checkpoint, `elapsed` after its previous one.
    ///
    /// `is_new_leader` makes every change urgent, because requests have already waited through the election.
    pub fn is_checkpoint_due(
        &self,
        now: Timestamp,
        confirmed_height: u64,
        elapsed: Duration,
        is_new_leader: bool,
    ) -> bool {
        let Some(last_committed) = self.checkpoints.back() else { return true };
        let pending = &self.metadata.pending;
        let is_urgent = !pending.slashed_secrets.is_empty() || pending.leaves.len() >= MAX_CHANGES_PER_CHECKPOINT / 2;
        let has_changes = !pending.leaves.is_empty()
            || self.get_checkpoint_version() < CHECKPOINT_VERSION
            || !self.directory.has_seat_table()
            || self.is_restore_pending()
            || self.directory.hash() != last_committed.directory.hash()
            || self.compute_lease_end(now) > last_committed.checkpoint.lease_end_epoch
            || self.metadata.withdrawals.is_advance_due(now, confirmed_height);
        let interval = if is_urgent || is_new_leader { URGENT_CHECKPOINT_INTERVAL } else { CHECKPOINT_INTERVAL };
        (is_urgent || has_changes) && elapsed >= interval
    }

    /// Returns the height of the first checkpoint that has every change of a member so far.
    pub fn get_covering_height(&self) -> u64 {
        let pending = &self.metadata.pending;
        self.get_height() + u64::from(!pending.leaves.is_empty() || !pending.slashed_secrets.is_empty())
    }

    /// Returns whether the last checkpoints are twice as close together as an honest leader creates them.
    pub fn has_excess_checkpoints(&self) -> bool {
        const CHECKPOINT_COUNT: u32 = 32;
        let checkpoints = self.checkpoints.back().zip(self.checkpoints.iter().nth_back(CHECKPOINT_COUNT as usize));
        checkpoints.is_some_and(|(last, first)| {
            last.checkpoint.time < first.checkpoint.time + URGENT_CHECKPOINT_INTERVAL / 2 * CHECKPOINT_COUNT
        })
    }

    /// Returns the command to create a checkpoint at `now`.
    pub fn make_checkpoint_order(&self, now: Timestamp, confirmed_height: u64, signed_height: u64) -> CheckpointOrder {
        CheckpointOrder {
            time_ms: now.0,
            confirmed_height,
            signed_height,
            genesis_digest: self.metadata.genesis_digest,
        }
    }

    /// Applies the `UnattestedOrder` of a version 1 log, which rests on the leader's word.
    pub fn apply_unattested_order(&mut self, order: CheckpointOrder) -> io::Result<()> {
        if self.requires_attestation() {
            return self.apply_attested_order(&AttestedOrder { order, observations: Vec::new() }, 1);
        }
        self.append_checkpoint(&order, 0, None)
    }

    /// Returns whether the last checkpoint is from a release that has recorded no vacated leaves.
    pub fn needs_upgrade(&self) -> bool {
        !self.checkpoints.is_empty() && !self.publishes_registrations()
    }

    /// Applies the first order of version 2. A displaced home can still hold any leaf that was in use before it.
    pub fn apply_upgrade_order(&mut self, attested: &AttestedOrder) -> io::Result<()> {
        if self.needs_upgrade() {
            self.metadata.leaves.exclude_opened_leaves();
        }
        self.apply_attested_order(attested, 2)
    }

    /// Starts the seat table, unless the directory has one. Only a log entry does, so that a log without that entry
    /// replays to the checkpoints that were signed from it.
    pub fn activate_seat_table(&mut self) {
        if !self.directory.has_seat_table() {
            self.directory = self.edit_directory().plan_seats(&self.directory);
        }
    }

    /// Returns whether the entries of a version 1 log have ended.
    pub fn requires_attestation(&self) -> bool {
        self.get_checkpoint_version() > 0
    }

    /// Returns whether the next delta lists its registrations.
    pub(super) fn publishes_registrations(&self) -> bool {
        self.get_checkpoint_version() >= 2
    }

    /// Returns the `version` of the last checkpoint, or 0.
    pub(super) fn get_checkpoint_version(&self) -> u32 {
        let checkpoint =
            self.checkpoints.back().and_then(|committed| wire::Checkpoint::decode(committed.encoded.clone()).ok());
        checkpoint.map_or(0, |checkpoint| checkpoint.version)
    }

    /// Appends the checkpoint of a trusted `order`. Fails if this state has another `genesis_digest`.
    pub(super) fn create_checkpoint(&mut self, order: &CheckpointOrder, version: u32) -> io::Result<()> {
        self.append_checkpoint(order, version, None)
    }

    /// The same, if the relays do not have this state's tree but one with `published_roots` as its bucket roots.
    pub(super) fn create_checkpoint_over(
        &mut self,
        order: &CheckpointOrder,
        published_roots: &[TreeNode],
    ) -> io::Result<()> {
        self.append_checkpoint(order, CHECKPOINT_VERSION, Some(published_roots))
    }

    fn append_checkpoint(
        &mut self,
        order: &CheckpointOrder,
        version: u32,
        published_roots: Option<&[TreeNode]>,
    ) -> io::Result<()> {
        if order.genesis_digest != self.metadata.genesis_digest {
            return Err(to_invalid_data("bulk_load_file is not the one that the registry started with"));
        }
        let last_committed = self.checkpoints.back().cloned();
        let previous = last_committed.as_ref().map(|committed| &committed.checkpoint);
        let time = Timestamp(previous.map_or(0, |previous| previous.time.0 + 1).max(order.time_ms));
        let previous_lease_end = self.get_lease_end_epoch();
        // An order without a time tells nothing about the leases that a restore lacks.
        let restore_kind = if order.time_ms == 0 { self.get_restore_kind() } else { wire::RestoreKind::Unspecified };
        if restore_kind != self.get_restore_kind() {
            self.directory = self.edit_directory().schedule_changes(self.compute_lease_end(time));
            self.close_uncertain_period(time);
        }
        self.grow_credits(time.epoch());
        let parameters = *self.network.parameters();
        let first_retained_epoch =
            (time - parameters.retention().max(parameters.evidence_retention())).epoch().previous();
        if let Some(directory) = self.edit_directory().prune_directory(first_retained_epoch) {
            self.directory = directory;
        }

        let pending = std::mem::take(&mut self.metadata.pending);
        let mut delta = self.update_tree(&pending.leaves).map_err(to_invalid_data)?;
        delta.registrations = pending.registrations.iter().map(|registration| registration.to_bytes()).collect();
        // No request precedes the first checkpoint, so its leaves are those of the bulk load.
        if let Some(published_roots) = published_roots.or(previous.is_none().then_some(&[])) {
            delta = self.compare_buckets(published_roots);
        }
        let delta = delta.encode_to_vec();
        let encoded = wire::Checkpoint {
            height: self.get_height() + 1,
            time_ms: time.0,
            previous_hash: Bytes::copy_from_slice(previous.map_or(&self.network.id.0, |previous| &previous.hash)),
            root: Bytes::copy_from_slice(self.tree.get_root().as_bytes()),
            directory_hash: Bytes::copy_from_slice(self.directory.hash()),
            lease_end_epoch: self.compute_lease_end(time).0,
            delta_hash: Bytes::copy_from_slice(&hash_bytes(&delta)),
            slashed_secrets: pending.slashed_secrets,
            replica_set_version: self.directory.replicas().version(),
            version,
            restore_kind: restore_kind.into(),
            marked_relay_ids: pending
                .marked_ids
                .as_deref()
                .unwrap_or(self.list_marked_relays())
                .iter()
                .map(|id| id.0)
                .collect(),
        }
        .encode_to_vec();
        let checkpoint = Checkpoint::decode(&encoded).map_err(to_invalid_data)?;

        if pending.has_withdrawals {
            self.metadata.withdrawals.track_checkpoint(&checkpoint, previous_lease_end);
        }
        self.metadata.withdrawals.advance_time(time, order.confirmed_height, parameters.unbonding());
        self.checkpoints
            .retain(|committed| committed.checkpoint.height + RETAINED_SIGNED_CHECKPOINT_COUNT > order.signed_height);
        self.checkpoints.push_back(Arc::new(CommittedCheckpoint {
            has_new_directory: previous.is_none_or(|previous| previous.directory_hash != checkpoint.directory_hash),
            checkpoint,
            encoded: encoded.into(),
            delta: delta.into(),
            directory: self.directory.clone(),
            tree: Some(self.tree.clone()),
        }));
        Ok(())
    }

    /// The lease covers `lease_s` from any instant of the current epoch, and the epoch that opens just before its end.
    fn compute_lease_end(&self, now: Timestamp) -> Epoch {
        (now.epoch().end_time() + self.network.parameters().lease() + EPOCH_DURATION).epoch()
    }

    fn update_tree(&mut self, leaves: &BTreeMap<u32, [u8; 32]>) -> Result<wire::TreeDelta, TreeError> {
        let to_bytes = |node: TreeNode| Bytes::copy_from_slice(node.as_bytes());
        let mut delta = wire::TreeDelta::default();
        let mut changes = Vec::new();
        for (&index, value) in leaves {
            let (previous, value) = (self.tree.get_leaf(index)?, TreeNode::from_bytes(value)?);
            if previous != value {
                changes.push((index, value));
                delta.leaves.push(wire::NodeChange { index, value: to_bytes(value), previous: to_bytes(previous) });
            }
        }
        self.tree.apply_changes(&changes)?;

        let bucket_indices: BTreeSet<u32> = changes.iter().map(|(index, _)| index / BUCKET_LEAF_COUNT).collect();
        for index in bucket_indices {
            let value = to_bytes(self.tree.get_bucket_root(index)?);
            delta.bucket_roots.push(wire::NodeChange { index, value, previous: Bytes::new() });
        }
        Ok(delta)
    }

    /// Returns a delta without leaves from the tree whose bucket roots are `published_roots`.
    fn compare_buckets(&self, published_roots: &[TreeNode]) -> wire::TreeDelta {
        let (roots, empty_root) = (self.tree.get_bucket_roots(), Bucket::new().get_root());
        let describe_change = |index: usize| {
            let [root, published] = [&roots[..], published_roots].map(|roots| roots.get(index).unwrap_or(&empty_root));
            (root != published).then(|| wire::NodeChange::new(index as u32, root.as_bytes()))
        };
        let bucket_roots: Vec<_> = (0..roots.len().max(published_roots.len())).filter_map(describe_change).collect();
        wire::TreeDelta { leaves_omitted: !bucket_roots.is_empty(), bucket_roots, ..wire::TreeDelta::default() }
    }
}
