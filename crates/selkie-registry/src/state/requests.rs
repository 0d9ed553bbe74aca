//! What registrations, withdrawals, slashings and operator commands do to the state.

use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::wire::MemberState;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, Hash, Rejection, RejectionCode, StatusStatement};
use selkie_rln::{Commitment, IdentitySecret, LEAF_COUNT, TreeNode};
use selkie_voucher::OwnerPublicKey;
use serde::{Deserialize, Serialize};

use super::Registry;
use super::checkpoints::MAX_CHANGES_PER_CHECKPOINT;
use super::leaves::LeafAllocator;
use super::members::{Member, Registration, Status};
use super::roster::to_conflict;
use super::withdrawals::Progress;
use crate::Request;

/// A relocation costs no stake, so it waits while the next checkpoint has this many changed leaves.
const MAX_CHANGES_BEFORE_RELOCATION: usize = 64;

/// The state that a request has reached. It can hold a leaf index, so it has no `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Registered {
        leaf_index: u32,
    },
    Leaving,
    Removed {
        refund_time_ms: u64,
    },
    Refunded,
    Slashed,
    /// A command has taken effect.
    Done,
    /// This entry of a stored log has given the member another leaf. No new request does.
    Relocated {
        leaf_index: u32,
    },
}

impl Outcome {
    /// Returns the state that this outcome of a withdrawal or slashing reports.
    pub fn to_statement(self) -> Option<StatusStatement> {
        let (state, refund_time_ms) = match self {
            Self::Leaving => (MemberState::Leaving, 0),
            Self::Removed { refund_time_ms } => (MemberState::Removed, refund_time_ms),
            Self::Refunded => (MemberState::Refunded, 0),
            Self::Slashed => (MemberState::Slashed, 0),
            Self::Registered { .. } | Self::Relocated { .. } | Self::Done => return None,
        };
        Some(StatusStatement { state, refund_time_ms })
    }
}

/// What a request would do, judged without writing to the log.
pub enum Preview {
    /// Nothing. The answer rests on committed facts, so a replica that lags may give it too.
    Settled(Result<Outcome, Rejection>),
    /// Nothing, unless this state lacks a committed entry.
    Refused(Rejection),
    /// It changes the state.
    Effective,
}

/// A validated change.
enum Change<'a> {
    Register { commitment: &'a Commitment, owner_key: &'a OwnerPublicKey },
    Relocate { member: Member, commitment: &'a Commitment, vacated_index: u32, target: RelocationTarget<'a> },
    Withdraw(Member),
    Refund(Member),
    Slash(Member, &'a IdentitySecret),
    Command { digest: Hash, directory: Arc<Directory>, next_replicas: Option<Vec<Bytes>> },
    Keys(Arc<Directory>),
}

enum RelocationTarget<'a> {
    /// The version 1 checkpoints in a stored log were signed with the first free leaf.
    FirstFree {
        avoided_leaves: &'a [u32],
    },
    Leaf(u32),
}

enum Plan<'a> {
    Settled(Result<Outcome, Rejection>),
    Change(Change<'a>),
}

impl Registry {
    /// Returns what [`Self::apply_request`] would do.
    pub fn preview_request(&self, request: &Request) -> Preview {
        if let Request::Locate { vacated_leaf_index: Some(_), .. } = request {
            let detail = "vacated_leaf_index is valid only in a stored log";
            return Preview::Settled(Err(Rejection::malformed(detail)));
        }
        match self.plan_request(request) {
            Ok(Plan::Settled(result)) => Preview::Settled(result),
            // A restore could not recover a new member. The logs of earlier releases have such entries, so they apply.
            Ok(Plan::Change(Change::Register { .. })) if !self.publishes_registrations() => Preview::Refused(
                Rejection::new(RejectionCode::NotReady, "the registry has no version 2 checkpoint yet"),
            ),
            Ok(Plan::Change(Change::Command { directory, .. })) => {
                let editor = self.edit_directory();
                (editor.check_routine_rotation(request).and_then(|()| editor.check_routine_size(request, &directory)))
                    .map_or_else(Preview::Refused, |()| Preview::Effective)
            }
            Ok(Plan::Change(_)) => Preview::Effective,
            Err(rejection) => Preview::Refused(rejection),
        }
    }

    /// Applies a committed request. Applying it again changes nothing.
    ///
    /// [`RejectionCode::DiskFailure`] and [`RejectionCode::UpgradeRequired`] are this replica's alone: the request is
    /// then still to be applied.
    pub fn apply_request(&mut self, request: &Request) -> Result<Outcome, Rejection> {
        match self.plan_request(request)? {
            Plan::Settled(result) => result,
            Plan::Change(change) => Ok(self.apply_change(change)),
        }
    }

    /// Returns whether the withdrawal of `commitment` by `owner_key` is at `outcome`.
    pub fn has_outcome(&self, commitment: &Commitment, owner_key: &OwnerPublicKey, outcome: Outcome) -> bool {
        matches!(self.plan_withdrawal(commitment, owner_key), Ok(Plan::Settled(Ok(actual))) if actual == outcome)
    }

    /// Returns the height of the checkpoint that publishes the withdrawal of `commitment`, until its refund or slashing.
    pub fn get_withdrawal_height(&self, commitment: &Commitment) -> Result<Option<u64>, Rejection> {
        Ok(match self.members.get(commitment)?.map(|member| member.get_status()) {
            Some(Status::Withdrawn { height }) => Some(height),
            _ => None,
        })
    }

    fn plan_request<'a>(&self, request: &'a Request) -> Result<Plan<'a>, Rejection> {
        if self.checkpoints.is_empty() {
            return Err(Rejection::new(RejectionCode::NotReady, "the registry has no checkpoint yet"));
        }
        let plan = match request {
            Request::Register { commitment, owner_key } => self.plan_registration(commitment, owner_key)?,
            Request::Withdraw { commitment, owner_key } => self.plan_withdrawal(commitment, owner_key)?,
            Request::Locate { commitment, owner_key, vacated_leaf_index, avoided_leaves, .. } => {
                self.plan_location(commitment, owner_key, *vacated_leaf_index, avoided_leaves)?
            }
            Request::Slash { commitment, secret } => self.plan_slashing(commitment, secret)?,
            Request::Command { sequence, action, digest, controls_registry, .. } => {
                let plan = self.plan_command(*sequence, action, *digest, *controls_registry)?;
                if let (Plan::Change(Change::Command { directory, .. }), false) = (&plan, controls_registry) {
                    self.edit_directory().check_routine_change(directory)?;
                }
                plan
            }
            // It has no sequence and ignores a pending replacement, so that a thief's commands cannot delay it.
            Request::ChangeKeys { keys } if *keys == **self.directory.keys() => Plan::Settled(Ok(Outcome::Done)),
            Request::ChangeKeys { keys } => Plan::Change(Change::Keys(self.edit_directory().change_keys(keys)?)),
            Request::GetBucket { .. } | Request::GetStatus => return Err(Rejection::malformed("request is a query")),
        };
        let pending = &self.metadata.pending;
        // A member that joins and leaves within one checkpoint frees its leaf, but not its registration.
        let change_count = pending.leaves.len().max(pending.registrations.len()) + pending.slashed_secrets.len();
        if matches!(plan, Plan::Change(_)) && change_count >= MAX_CHANGES_PER_CHECKPOINT {
            let detail = format!("the next checkpoint has its limit of {MAX_CHANGES_PER_CHECKPOINT} changes");
            return Err(Rejection::new(RejectionCode::Overloaded, detail));
        }
        Ok(plan)
    }

    fn plan_registration<'a>(
        &self,
        commitment: &'a Commitment,
        owner_key: &'a OwnerPublicKey,
    ) -> Result<Plan<'a>, Rejection> {
        if let Some(member) = self.members.get(commitment)? {
            return Ok(Plan::Settled(match member.get_status() {
                Status::Active { leaf_index } if member.is_owned_by(owner_key) => {
                    Ok(Outcome::Registered { leaf_index })
                }
                _ => Err(Rejection::new(RejectionCode::CommitmentUsed, "commitment has been registered before")),
            }));
        }
        if self.members.is_voucher_spent(owner_key)? {
            let detail = "voucher has registered another commitment";
            return Ok(Plan::Settled(Err(Rejection::new(RejectionCode::VoucherSpent, detail))));
        }
        if self.metadata.leaves.is_exhausted() {
            return Err(Rejection::new(RejectionCode::Overloaded, format!("all {LEAF_COUNT} leaves are in use")));
        }
        Ok(Plan::Change(Change::Register { commitment, owner_key }))
    }

    fn plan_withdrawal<'a>(&self, commitment: &Commitment, owner_key: &OwnerPublicKey) -> Result<Plan<'a>, Rejection> {
        let member = self.members.get(commitment)?.filter(|member| member.is_owned_by(owner_key));
        let member = member.ok_or_else(|| to_conflict("owner_key has not registered this commitment"))?;
        let outcome = match member.get_status() {
            Status::Active { .. } => return Ok(Plan::Change(Change::Withdraw(member))),
            Status::Withdrawn { height } => match self.metadata.withdrawals.get_progress(height) {
                Progress::Leaving => Outcome::Leaving,
                Progress::Unbonding { refund_time } => Outcome::Removed { refund_time_ms: refund_time.0 },
                Progress::Refundable => return Ok(Plan::Change(Change::Refund(member))),
            },
            Status::Refunded => Outcome::Refunded,
            Status::Slashed => Outcome::Slashed,
        };
        Ok(Plan::Settled(Ok(outcome)))
    }

    fn plan_location<'a>(
        &self,
        commitment: &'a Commitment,
        owner_key: &OwnerPublicKey,
        vacated_leaf_index: Option<u32>,
        avoided_leaves: &'a [u32],
    ) -> Result<Plan<'a>, Rejection> {
        let plan = self.plan_withdrawal(commitment, owner_key)?;
        let Plan::Change(Change::Withdraw(member)) = plan else { return Ok(plan) };
        let Status::Active { leaf_index } = member.get_status() else {
            unreachable!("only an active member can withdraw")
        };
        if vacated_leaf_index != Some(leaf_index) {
            return Ok(Plan::Settled(Ok(Outcome::Registered { leaf_index })));
        }
        let changes = &self.metadata.pending.leaves;
        if changes.len() >= MAX_CHANGES_BEFORE_RELOCATION
            || changes.contains_key(&leaf_index)
            || self.metadata.leaves.is_exhausted()
        {
            return Err(Rejection::new(
                RejectionCode::Overloaded,
                "the next checkpoint has no capacity for this relocation",
            ));
        }
        let target = if self.get_checkpoint_version() < 2 {
            RelocationTarget::FirstFree { avoided_leaves }
        } else {
            let has_held = |index| self.members.has_vacated(commitment, index);
            RelocationTarget::Leaf(self.metadata.leaves.find_successor(avoided_leaves, has_held)?.ok_or_else(|| {
                Rejection::new(
                    RejectionCode::Overloaded,
                    "the member may have held each of the next free leaves before",
                )
            })?)
        };
        Ok(Plan::Change(Change::Relocate { member, commitment, vacated_index: leaf_index, target }))
    }

    fn plan_slashing<'a>(&self, commitment: &Commitment, secret: &'a IdentitySecret) -> Result<Plan<'a>, Rejection> {
        let member = self.members.get(commitment)?.ok_or_else(|| to_conflict("evidence yields no member's secret"))?;
        Ok(match member.get_status() {
            Status::Active { .. } | Status::Withdrawn { .. } => Plan::Change(Change::Slash(member, secret)),
            Status::Slashed => Plan::Settled(Ok(Outcome::Slashed)),
            Status::Refunded => Plan::Settled(Err(to_conflict("the member's unbonding period is over"))),
        })
    }

    fn plan_command<'a>(
        &self,
        sequence: u64,
        action: &Action,
        digest: Hash,
        controls_registry: bool,
    ) -> Result<Plan<'a>, Rejection> {
        if digest == self.metadata.last_command_digest {
            return Ok(Plan::Settled(Ok(Outcome::Done)));
        }
        let expected_sequence = self.metadata.command_sequence + 1;
        if sequence != expected_sequence {
            return Err(to_conflict(format!("command has sequence {sequence}, expected {expected_sequence}")));
        }
        let is_cancellation = matches!(action, Action::CancelReplacement(_));
        if self.metadata.next_replicas.is_some() && !is_cancellation {
            let detail =
                "a replica's replacement is pending; start its successor, or cancel it with the reverse command";
            return Err(Rejection::new(RejectionCode::NotReady, detail));
        }
        if self.metadata.next_replicas.is_none() && is_cancellation {
            return Err(to_conflict("no replacement of a replica is pending"));
        }
        let editor = self.edit_directory();
        let change_epoch = editor.get_change_epoch(controls_registry);
        let (directory, next_replicas) = match action {
            Action::AdmitRelay(entry) => (editor.admit_relay(entry.clone(), change_epoch)?, None),
            Action::RotateRelayKey(entry) => (self.rotate_relay_key(entry)?, None),
            Action::Declare(declaration) => (editor.declare_relay(declaration)?, None),
            Action::RemoveRelay(public_key) => {
                (editor.remove_relay(editor.resolve_removable_key(public_key, change_epoch)?, change_epoch)?, None)
            }
            Action::SetCellLayout(layout) => (editor.set_cell_layout(layout.clone(), change_epoch)?, None),
            Action::SetCompactCellLayout(layout) => {
                (editor.set_cell_layout(layout.expand_regions(&self.directory)?, change_epoch)?, None)
            }
            Action::ActivateVersion(version) => (editor.activate_version(*version)?, None),
            Action::AddGateway(entry) => (editor.add_gateway(entry.clone())?, None),
            Action::RemoveGateway(public_key) => (editor.remove_gateway(public_key)?, None),
            Action::ReplaceReplica(replacement) => {
                (self.directory.clone(), Some(self.list_next_replicas(replacement)?))
            }
            Action::SetStandbys(standbys) => (editor.set_standbys(&standbys.relay_ids)?, None),
            Action::CancelReplacement(_) => (self.remove_successor_from_standbys(), None),
            Action::AdvanceSequence(_) => (self.directory.clone(), None),
            Action::ForceRecovery(_) | Action::ConfirmClocks(_) => {
                return Err(Rejection::malformed("force_recovery and confirm_clocks are not log commands"));
            }
        };
        Ok(Plan::Change(Change::Command { digest, directory, next_replicas }))
    }

    fn apply_change(&mut self, change: Change<'_>) -> Outcome {
        match change {
            Change::Register { commitment, owner_key } => {
                let leaf_index = self.fill_leaf(commitment, |leaves| leaves.allocate_leaf(&[]));
                self.members.insert(Member::new(commitment, owner_key, leaf_index));
                self.members.spend_voucher(owner_key);
                if self.publishes_registrations() {
                    self.metadata.pending.registrations.push(Registration::new(commitment, owner_key));
                }
                Outcome::Registered { leaf_index }
            }
            Change::Relocate { member, commitment, vacated_index, target } => {
                let leaf_index = self.fill_leaf(commitment, |leaves| match target {
                    RelocationTarget::FirstFree { avoided_leaves } => leaves.allocate_leaf(avoided_leaves),
                    RelocationTarget::Leaf(leaf_index) => leaves.allocate_successor(leaf_index),
                });
                self.deactivate_member(member, Status::Active { leaf_index });
                if matches!(target, RelocationTarget::Leaf(_)) {
                    self.members.record_relocation(member, commitment, vacated_index, leaf_index);
                }
                Outcome::Relocated { leaf_index }
            }
            Change::Withdraw(member) => {
                self.deactivate_member(member, Status::Withdrawn { height: self.get_height() + 1 });
                self.metadata.pending.has_withdrawals = true;
                Outcome::Leaving
            }
            Change::Refund(member) => {
                self.deactivate_member(member, Status::Refunded);
                Outcome::Refunded
            }
            Change::Slash(member, secret) => {
                self.deactivate_member(member, Status::Slashed);
                self.metadata.pending.slashed_secrets.push(Bytes::copy_from_slice(secret.expose_bytes()));
                Outcome::Slashed
            }
            Change::Command { digest, directory, next_replicas } => {
                self.directory = directory;
                self.metadata.next_replicas = next_replicas;
                self.metadata.command_sequence += 1;
                self.metadata.last_command_digest = digest;
                Outcome::Done
            }
            Change::Keys(directory) => {
                self.directory = directory;
                Outcome::Done
            }
        }
    }

    /// Puts `commitment` into an unused leaf, and returns its index.
    fn fill_leaf(&mut self, commitment: &Commitment, allocate: impl FnOnce(&mut LeafAllocator) -> Option<u32>) -> u32 {
        let leaf_index = allocate(&mut self.metadata.leaves).expect("the plan found an unused leaf");
        self.metadata.pending.leaves.insert(leaf_index, *commitment.as_bytes());
        self.metadata.member_count += 1;
        leaf_index
    }

    /// Sets the member's status, and empties its leaf if it still has one.
    pub(super) fn deactivate_member(&mut self, member: Member, status: Status) {
        if let Status::Active { leaf_index } = member.get_status() {
            self.metadata.pending.leaves.insert(leaf_index, *TreeNode::EMPTY_LEAF.as_bytes());
            self.metadata.leaves.release_leaf(leaf_index);
            self.metadata.member_count -= 1;
        }
        self.members.insert(member.with_status(status));
    }
}
