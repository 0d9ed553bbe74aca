//! Brings the state of a backup up to the chain that the relays hold, and continues that chain with other replicas.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use selkie_protocol::{
    Checkpoint, Directory, Epoch, Rejection, RelayInfo, RelayKeys, Timestamp, encode_replica_keys, sign_restore, wire,
};
use selkie_rln::{BUCKET_LEAF_COUNT, Commitment, IdentitySecret, LEAF_COUNT, TreeNode};
use selkie_voucher::OwnerPublicKey;

use super::checkpoints::CHECKPOINT_VERSION;
use super::leaves::MAX_OPEN_BUCKET_COUNT;
use super::members::{Member, Registration, Status};
use super::roster::UNSCHEDULED_EPOCH;
use super::{CommittedCheckpoint, Registry};
use crate::codec::to_invalid_data;

/// A restore skips as many buckets as the allocator opens at once.
const SKIPPED_LEAF_COUNT: u32 = MAX_OPEN_BUCKET_COUNT * BUCKET_LEAF_COUNT;

/// What a relay holds of the chain. All of it is authenticated.
pub struct PublishedChain {
    /// The newest checkpoint.
    pub head: Checkpoint,
    /// The directory of `head`.
    pub directory: Arc<Directory>,
    /// The bucket roots of `head`.
    pub bucket_roots: Vec<TreeNode>,
    /// Consecutive checkpoints that end with `head`, each with its delta if the relay still has it.
    pub history: Vec<(Checkpoint, Option<wire::TreeDelta>)>,
}

impl PublishedChain {
    /// Returns whether the chain has another checkpoint than `checkpoint` at its height.
    pub fn conflicts_with(&self, checkpoint: &Checkpoint) -> bool {
        let own_hash = (self.find_entry(checkpoint.height).map(|(own, _)| own.hash))
            .or_else(|| self.find_entry(checkpoint.height + 1).map(|(successor, _)| successor.previous_hash));
        own_hash.is_some_and(|own_hash| own_hash != checkpoint.hash)
    }

    /// Returns the delta of the checkpoint at `height`, if the chain has it.
    pub fn get_delta(&self, height: u64) -> Option<&wire::TreeDelta> {
        self.find_entry(height)?.1.as_ref()
    }

    fn count_bucket_leaves(&self) -> u32 {
        self.bucket_roots.len() as u32 * BUCKET_LEAF_COUNT
    }

    fn find_entry(&self, height: u64) -> Option<&(Checkpoint, Option<wire::TreeDelta>)> {
        let index = self.history.binary_search_by_key(&height, |(checkpoint, _)| checkpoint.height).ok()?;
        Some(&self.history[index])
    }
}

impl Registry {
    /// Fails if a stake can have been both withdrawn and refunded between this state and `end_time`.
    pub fn check_backup_age(&self, end_time: Timestamp) -> io::Result<()> {
        let first_time = Epoch(self.network.file.first_epoch).start_time();
        let age =
            end_time.duration_since(self.checkpoints.back().map_or(first_time, |committed| committed.checkpoint.time));
        let parameters = self.network.parameters();
        if age >= parameters.unbonding() {
            return Err(to_invalid_data(format!(
                "the backup is {} s older than the chain's last checkpoint may be, and unbonding_s is {}: a member that was refunded meanwhile \
                 could regain its stake. Use a newer backup, or pass --allow-old-backup",
                age.as_secs(),
                parameters.unbonding_s
            )));
        }
        Ok(())
    }

    /// Applies the changes of members that `chain` has above this state. Returns the number of checkpoints whose changes
    /// it does not have in full.
    pub fn replay_chain(&mut self, chain: &PublishedChain) -> io::Result<u64> {
        let (own_height, withdrawn) = (self.get_height(), Status::Withdrawn { height: chain.head.height + 1 });
        let mut unknown_count = chain.head.height.saturating_sub(own_height);
        for (checkpoint, delta) in chain.history.iter().filter(|(checkpoint, _)| checkpoint.height > own_height) {
            // A new member counts as withdrawn unless the delta also puts it into a leaf.
            for encoded in delta.iter().flat_map(|delta| &delta.registrations) {
                let registration = Registration::from_bytes(encoded).ok_or_else(|| {
                    to_invalid_data(format!("height {} has a malformed registration", checkpoint.height))
                })?;
                let member = self.members.add_registration(&registration, withdrawn)?;
                if matches!(member.get_status(), Status::Active { .. }) {
                    self.deactivate_member(member, withdrawn);
                }
                self.metadata.pending.has_withdrawals = true;
            }
            checkpoint.slashed_secrets.iter().try_for_each(|secret| self.replay_slashing(secret))?;
            if let Some(delta) = delta {
                unknown_count -= u64::from(self.replay_leaves(delta, withdrawn)?);
            }
        }
        Ok(unknown_count)
    }

    /// Gives `entry` the keys, the owner and the provider that the roster has, because its file can lack the operator's corrections.
    fn keep_declarations(&self, mut entry: wire::RelayEntry) -> Result<wire::RelayEntry, Rejection> {
        if let Some(known) = self.directory.get_relay(entry.decode_first_key()?.relay_id()) {
            if known.former_keys.iter().any(|former| entry.public_key == former.public_key.to_wire()) {
                let wire::RelayEntry { public_key, sealing_key, former_keys, .. } = known.to_wire();
                entry = wire::RelayEntry { public_key, sealing_key, former_keys, ..entry };
            }
            for (label, known_label) in [(&mut entry.owner, &known.owner), (&mut entry.provider, &known.provider)] {
                if !known_label.is_empty() {
                    label.clone_from(known_label);
                }
            }
        }
        Ok(entry)
    }

    /// Appends the successor of the head of `chain`, in which the operator hands the registry to `replicas`.
    pub fn continue_chain(
        &mut self,
        chain: &PublishedChain,
        operator_keys: &RelayKeys,
        replicas: &[wire::RelayEntry],
        restore_time: Timestamp,
        restore_kind: wire::RestoreKind,
    ) -> io::Result<Arc<CommittedCheckpoint>> {
        chain.directory.versions().check_supported(Epoch(u64::MAX)).map_err(to_invalid_data)?;
        self.directory = chain.directory.clone();
        // `restore_kind` leaves the admissions unscheduled, and the successor inherits it.
        let (checkpoint, directory, [encoded, delta]) =
            (Checkpoint { restore_kind, ..chain.head.clone() }, self.directory.clone(), Default::default());
        self.checkpoints = [Arc::new(CommittedCheckpoint {
            checkpoint,
            encoded,
            delta,
            directory,
            has_new_directory: false,
            tree: None,
        })]
        .into();
        let mut replica_keys = Vec::new();
        for entry in replicas {
            let entry = self.keep_declarations(entry.clone()).map_err(to_invalid_data)?;
            let RelayInfo { id, public_key, .. } = RelayInfo::from_wire(entry.clone()).map_err(to_invalid_data)?;
            replica_keys.push((id, public_key));
            // The chain can precede the rotation. The admission refuses any other difference of keys.
            if let Ok(directory) = self.edit_directory().rotate_relay_key(entry.clone()) {
                self.directory = directory;
            }
            self.directory = self.edit_directory().admit_relay(entry, UNSCHEDULED_EPOCH).map_err(to_invalid_data)?;
        }
        let public_keys = encode_replica_keys(&replica_keys);
        let handover = sign_restore(operator_keys, self.directory.replicas(), public_keys, restore_time);
        let keys = self.network.select_keys(&self.directory);
        self.directory = self.edit_directory().add_handover(handover, keys).map_err(to_invalid_data)?;
        self.open_uncertain_period(chain);
        self.metadata.next_replicas = None;
        // Relays have seen the commands since the backup, and must not be able to replay them.
        self.metadata.command_sequence = restore_time.0;

        // The checkpoint keeps the time of the head, because the operator's clock is only one clock.
        let order = self.make_checkpoint_order(Timestamp(0), 0, 0);
        if self.tree.get_root() == chain.head.root {
            self.create_checkpoint(&order, CHECKPOINT_VERSION)?;
        } else {
            self.create_checkpoint_over(&order, &chain.bucket_roots)?;
        }
        self.skip_lost_leaves(chain, restore_time);
        self.checkpoints.pop_front();
        Ok(self.checkpoints[0].clone())
    }

    /// A home can hold a leaf from a checkpoint that `chain` lacks, and nothing proves that there is none. So allocation
    /// continues well above the tree. Registrations take the lower leaves last, and relocations never.
    fn skip_lost_leaves(&mut self, chain: &PublishedChain, restore_time: Timestamp) {
        let used_count = self.count_bucket_leaves().max(chain.count_bucket_leaves());
        let min_index = (used_count + SKIPPED_LEAF_COUNT).min(LEAF_COUNT - SKIPPED_LEAF_COUNT);
        let leaf_count = min_index.max(used_count);
        self.metadata.leaves.min_relocation_index = min_index;
        self.metadata.leaves.reset_leaves(leaf_count);
        self.metadata.leaves.open_buckets();
        // Two restores from the same inputs start at different leaves.
        self.metadata.leaves.rotate_leaves(restore_time.0);
        self.release_empty_leaves(leaf_count);
    }

    fn replay_slashing(&mut self, secret: &IdentitySecret) -> io::Result<()> {
        let commitment = secret.compute_commitment();
        // The operator's key stands in for the unknown owner of a commitment whose registration the chain lacks.
        let owner_key = OwnerPublicKey::from_bytes(self.network.operator_key.as_bytes()).map_err(to_invalid_data)?;
        let unknown = Member::new(&commitment, &owner_key, 0).with_status(Status::Slashed);
        self.deactivate_member(
            self.members.get(&commitment).map_err(io::Error::other)?.unwrap_or(unknown),
            Status::Slashed,
        );
        Ok(())
    }

    /// Returns whether `delta` lists its leaves, and every commitment that enters one has a record.
    fn replay_leaves(&mut self, delta: &wire::TreeDelta, withdrawn: Status) -> io::Result<bool> {
        // A relocated member is withdrawn here and activated below, whatever the order of its two leaves.
        for change in &delta.leaves {
            // The occupant differs from `previous` if this state has a pending change, or if a delta is lost.
            let hashed = *self.tree.get_leaf(change.index).map_err(to_invalid_data)?.as_bytes();
            let occupant = self.metadata.pending.leaves.get(&change.index).copied().unwrap_or(hashed);
            for leaf in [&change.previous[..], &occupant, &change.value] {
                self.withdraw_leaf(leaf, withdrawn)?;
            }
        }
        let vacated_indices: HashMap<_, _> =
            delta.leaves.iter().map(|change| (&change.previous[..], change.index)).collect();
        let mut is_complete = !delta.leaves_omitted;
        for change in &delta.leaves {
            let Ok(commitment) = Commitment::from_bytes(&change.value) else { continue };
            match self.members.get(&commitment).map_err(io::Error::other)? {
                Some(member) if matches!(member.get_status(), Status::Withdrawn { .. }) => {
                    match vacated_indices.get(&change.value[..]) {
                        Some(&index) => self.members.record_relocation(member, &commitment, index, change.index),
                        None => self.members.insert(member.with_status(Status::Active { leaf_index: change.index })),
                    }
                    self.metadata.pending.leaves.insert(change.index, *commitment.as_bytes());
                    self.metadata.member_count += 1;
                }
                _ => is_complete = false,
            }
        }
        Ok(is_complete)
    }

    /// Gives the status `withdrawn` to the active member whose commitment is `leaf`.
    fn withdraw_leaf(&mut self, leaf: &[u8], withdrawn: Status) -> io::Result<()> {
        let Ok(commitment) = Commitment::from_bytes(leaf) else { return Ok(()) };
        let member = self.members.get(&commitment).map_err(io::Error::other)?;
        if let Some(member) = member.filter(|member| matches!(member.get_status(), Status::Active { .. })) {
            self.deactivate_member(member, withdrawn);
            self.metadata.pending.has_withdrawals = true;
        }
        Ok(())
    }

    /// Makes the lowest empty leaves the next ones.
    #[cfg(test)]
    pub(super) fn rebuild_allocator(&mut self) {
        let leaf_count = self.count_bucket_leaves();
        self.metadata.leaves.reset_leaves(leaf_count);
        self.release_empty_leaves(leaf_count);
    }

    fn count_bucket_leaves(&self) -> u32 {
        (self.tree.get_bucket_roots().len() as u32 * BUCKET_LEAF_COUNT).max(self.metadata.leaves.min_relocation_index)
    }

    fn release_empty_leaves(&mut self, leaf_count: u32) {
        for leaf_index in (0..leaf_count).filter(|&index| self.tree.get_leaf(index) == Ok(TreeNode::EMPTY_LEAF)) {
            self.metadata.leaves.release_leaf(leaf_index);
        }
    }
}
