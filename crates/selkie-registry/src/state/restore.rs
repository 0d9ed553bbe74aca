//! Brings the state of a backup up to the chain that the relays hold, and continues that chain with other replicas.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use selkie_protocol::{Checkpoint, Directory, Epoch, RelayKeys, Timestamp, sign_restore, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, Commitment, IdentitySecret, TreeNode};
use selkie_voucher::OwnerPublicKey;

use super::leaves::LeafAllocator;
use super::members::{Member, Status};
use super::{Cut, Registry};
use crate::codec::to_invalid_data;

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

impl Registry {
    /// Fails if a stake can have been both withdrawn and refunded between this state and the head of `chain`.
    pub fn check_backup_age(&self, chain: &PublishedChain) -> io::Result<()> {
        let first_time = Epoch(self.network.file.first_epoch).start_time();
        let age = chain.head.time.duration_since(self.cuts.back().map_or(first_time, |cut| cut.checkpoint.time));
        let parameters = self.network.parameters();
        if age >= parameters.unbonding() {
            return Err(to_invalid_data(format!(
                "the backup is {} s older than the chain, and unbonding_s is {}: a member that was refunded meanwhile \
                 could regain its stake. Use a newer backup, or pass --allow-old-backup",
                age.as_secs(),
                parameters.unbonding_s
            )));
        }
        Ok(())
    }

    /// Applies the slashings, withdrawals and relocations that `chain` has above this state. A delta names no owner key,
    /// so it cannot restore a registration; that member's voucher is unspent again.
    pub fn replay_chain(&mut self, chain: &PublishedChain) -> io::Result<()> {
        let (own_height, withdrawn) = (self.get_height(), Status::Withdrawn { height: chain.head.height + 1 });
        for (checkpoint, delta) in chain.history.iter().filter(|(checkpoint, _)| checkpoint.height > own_height) {
            checkpoint.slashed_secrets.iter().try_for_each(|secret| self.replay_slashing(secret))?;
            delta.iter().try_for_each(|delta| self.replay_delta(delta, withdrawn))?;
        }
        Ok(())
    }

    /// Appends the successor of the head of `chain`, in which the operator hands the registry to `replicas`.
    pub fn continue_chain(
        &mut self,
        chain: &PublishedChain,
        operator_keys: &RelayKeys,
        replicas: &[wire::RelayEntry],
        restore_time: Timestamp,
    ) -> io::Result<Arc<Cut>> {
        self.directory = chain.directory.clone();
        let (checkpoint, directory, [encoded, delta]) =
            (chain.head.clone(), self.directory.clone(), Default::default());
        self.cuts =
            [Arc::new(Cut { checkpoint, encoded, delta, directory, has_new_directory: false, tree: None })].into();
        for entry in replicas {
            self.directory = self.edit_directory().admit_relay(entry.clone()).map_err(to_invalid_data)?;
        }
        let public_keys = replicas.iter().map(|entry| entry.public_key.clone()).collect();
        let handover = sign_restore(operator_keys, self.directory.replicas(), public_keys, restore_time);
        self.directory = self.edit_directory().add_handover(handover).map_err(to_invalid_data)?;
        self.ledger.next_replicas = None;
        // Relays have seen the commands since the backup, and must not be able to replay them.
        self.ledger.command_sequence = restore_time.0;

        // The checkpoint keeps the time of the head, because the operator's clock is only one clock.
        self.cut_checkpoint_over(&self.make_cut_order(Timestamp(0), 0, 0), &chain.bucket_roots)?;
        self.cuts.pop_front();
        self.rebuild_allocator();
        Ok(self.cuts[0].clone())
    }

    fn replay_slashing(&mut self, secret: &IdentitySecret) -> io::Result<()> {
        let commitment = secret.compute_commitment();
        // The operator's key stands in for the unknown owner of a commitment that registered after the backup.
        let owner_key = OwnerPublicKey::from_bytes(self.network.operator_key.as_bytes()).map_err(to_invalid_data)?;
        let unknown = Member::new(&commitment, &owner_key, 0).with_status(Status::Slashed);
        self.deactivate_member(
            self.members.get(&commitment).map_err(io::Error::other)?.unwrap_or(unknown),
            Status::Slashed,
        );
        Ok(())
    }

    fn replay_delta(&mut self, delta: &wire::TreeDelta, withdrawn: Status) -> io::Result<()> {
        let mut vacated = HashMap::new();
        for change in &delta.leaves {
            vacated.extend(self.withdraw_leaf(&change.previous, withdrawn)?.map(|member| (&change.previous, member)));
        }
        for change in &delta.leaves {
            // A member that is still in the leaf has left it in a checkpoint whose delta is lost.
            let hashed = *self.tree.get_leaf(change.index).map_err(to_invalid_data)?.as_bytes();
            let occupant = self.ledger.pending.leaves.get(&change.index).copied().unwrap_or(hashed);
            let is_applied = occupant == change.value[..];
            if !is_applied {
                self.withdraw_leaf(&occupant, withdrawn)?;
            }
            if let Some(member) = vacated.get(&change.value) {
                self.members.insert(member.with_status(Status::Active { leaf_index: change.index }));
                self.ledger.pending.leaves.insert(change.index, change.value[..].try_into().map_err(to_invalid_data)?);
                self.ledger.member_count += 1;
            }
        }
        Ok(())
    }

    /// Gives the status `withdrawn` to the active member whose commitment is `leaf`, and returns that member.
    fn withdraw_leaf(&mut self, leaf: &[u8], withdrawn: Status) -> io::Result<Option<Member>> {
        let Ok(commitment) = Commitment::from_bytes(leaf) else { return Ok(None) };
        let member = self.members.get(&commitment).map_err(io::Error::other)?;
        let Some(member) = member.filter(|member| matches!(member.get_status(), Status::Active { .. })) else {
            return Ok(None);
        };
        self.deactivate_member(member, withdrawn);
        self.ledger.pending.has_withdrawals = true;
        Ok(Some(member))
    }

    /// A replayed relocation takes its leaf without the allocator.
    pub(super) fn rebuild_allocator(&mut self) {
        let leaf_count = self.tree.get_bucket_roots().len() as u32 * BUCKET_LEAF_COUNT;
        self.ledger.leaves = LeafAllocator::new(leaf_count);
        for leaf_index in (0..leaf_count).filter(|&index| self.tree.get_leaf(index) == Ok(TreeNode::EMPTY_LEAF)) {
            self.ledger.leaves.release_leaf(leaf_index);
        }
    }
}
