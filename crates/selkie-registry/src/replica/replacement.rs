//! Adds, removes or replaces a replica in steps, none of which needs a relay that has not caught up.
//!
//! 1. The operator's command names the next replica set. The replicas' heartbeats then start the successor's replica.
//! 2. The successor becomes a Raft learner. Until step 3 the operator can cancel, and the learner is then removed.
//! 3. Once it has applied the log and computed a recent checkpoint, the leader commits the handover.
//! 4. Once the new set has signed a checkpoint, it becomes the voters, even if the successor has failed meanwhile.
//!
//! Each step follows from the applied state alone, so a new leader continues wherever the last one has stopped.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use openraft::ChangeMembers;
use selkie_protocol::{RelayId, compute_signing_quorum, wire};
use tokio::time::{sleep, timeout};

use super::calls::MAX_LAG_HEIGHT;
use super::messages::Attestation;
use super::node::Node;
use crate::raft::{Command, Raft};
use crate::state::{Registry, Reports, collect_key_ids};

const STEP_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A step that has not committed after this long is planned again.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// What the leader has to do next.
#[derive(PartialEq, Eq)]
pub enum ReplacementStep {
    /// Adds and removes learners, so that these are all of Raft's nodes.
    SetNodes(BTreeSet<u32>),
    CommitHandover,
    /// Ends the operator's change to the replicas with these keys, whose successor has failed.
    CancelChange(Vec<Bytes>),
    SetVoters(BTreeSet<u32>),
}

fn collect_replica_ids(registry: &Registry) -> BTreeSet<u32> {
    registry.get_directory().replicas().ids().map(|id| id.0).collect()
}

/// Returns the replacement that awaits its handover.
pub fn find_pending_replacement(registry: &Registry) -> Option<wire::PendingReplacement> {
    let (replica_ids, next_ids) = (collect_replica_ids(registry), collect_key_ids(registry.get_next_replicas()?));
    Some(wire::PendingReplacement {
        old_id: replica_ids.difference(&next_ids).next().copied(),
        new_id: next_ids.difference(&replica_ids).next().copied(),
    })
}

impl Node {
    /// Performs each step as it becomes due. Only the leader runs it.
    pub async fn replace_replicas(&self, raft: &Raft) -> Infallible {
        loop {
            if let Some(step) = self.plan_replacement_step() {
                timeout(STEP_TIMEOUT, self.perform_step(raft, step)).await.ok();
            }
            sleep(STEP_CHECK_INTERVAL).await;
        }
    }

    /// Returns the step that is due, as far as this replica can tell.
    pub fn plan_replacement_step(&self) -> Option<ReplacementStep> {
        let (stored, replica_ids, next_ids, version) = {
            let applied = self.machine.applied.borrow();
            let registry = &applied.registry;
            let next_ids = registry.list_handover_keys().map(|keys| collect_key_ids(&keys));
            let version = registry.get_directory().replicas().version();
            (applied.meta.last_membership.clone(), collect_replica_ids(registry), next_ids, version)
        };
        let (membership, head) =
            (stored.membership(), self.head.borrow().as_ref().map(|head| head.checkpoint.committed.clone()));
        let listed_ids = replica_ids.iter().chain(next_ids.iter().flatten()).copied();
        let node_ids: BTreeSet<u32> = membership.voter_ids().chain(listed_ids).collect();
        if !membership.nodes().map(|(id, ())| id).eq(&node_ids) {
            return Some(ReplacementStep::SetNodes(node_ids));
        }

        // A follower that lags accepts the new voters only once its relay has the handover, from a signed checkpoint.
        let signed_height =
            head.filter(|committed| committed.checkpoint.replica_set_version == version)?.checkpoint.height;
        let heartbeats = self.peers.list_reachable();
        // A replica reports a signed height only once it has computed that checkpoint from its own state.
        let is_caught_up = |id: &u32| {
            heartbeats.get(&RelayId(*id)).is_some_and(|heartbeat| {
                heartbeat.recovery_id.is_none()
                    && heartbeat.applied_end >= *stored.log_id()
                    && heartbeat.signed_height >= signed_height.saturating_sub(MAX_LAG_HEIGHT).max(1)
            })
        };
        let has_quorum =
            |ids: &BTreeSet<u32>| ids.iter().filter(|id| is_caught_up(id)).count() >= compute_signing_quorum(ids.len());
        if membership.get_joint_config()[..] != *std::slice::from_ref(&replica_ids) {
            return has_quorum(&replica_ids).then_some(ReplacementStep::SetVoters(replica_ids));
        }
        let next_ids = next_ids?;
        if next_ids.difference(&replica_ids).all(is_caught_up) && has_quorum(&next_ids) {
            return Some(ReplacementStep::CommitHandover);
        }
        let findings = heartbeats.values().map(|heartbeat| &heartbeat.observation.observation.findings);
        self.read_registry(|registry| {
            let directory = registry.get_directory();
            // A checkpoint cancels the change of a standby.
            let successor_id = registry.find_successor().filter(|id| !directory.standby_ids().contains(id))?;
            let cancellation = wire::PendingReplacement { old_id: None, new_id: Some(successor_id.0) };
            let is_agreed =
                Reports::decode(findings, directory.replicas().majority()).find_replacement() == Some(cancellation);
            registry.list_handover_keys().filter(|_| is_agreed).map(ReplacementStep::CancelChange)
        })
    }

    async fn perform_step(&self, raft: &Raft, step: ReplacementStep) -> Option<()> {
        match step {
            ReplacementStep::SetNodes(node_ids) => {
                let nodes = node_ids.into_iter().map(|id| (id, ())).collect();
                raft.change_membership(ChangeMembers::ReplaceAllNodes(nodes), false).await.ok()?;
            }
            ReplacementStep::CommitHandover => {
                raft.client_write(Command::Handover(self.collect_handover().await?)).await.ok()?;
            }
            ReplacementStep::CancelChange(public_keys) => {
                // Every release refuses a handover without signatures, and thereby ends the change.
                let handover = wire::ReplicaHandover { public_keys, ..Default::default() };
                raft.client_write(Command::Handover(handover)).await.ok()?;
                tracing::warn!(
                    "cancelled the pending change of the replicas, whose successor has failed, for a standby"
                );
            }
            ReplacementStep::SetVoters(voter_ids) => {
                raft.change_membership(voter_ids, false).await.ok()?;
                tracing::info!("the registry's voters are now the newest replica set");
            }
        }
        Some(())
    }

    /// Returns the handover to the replica set that the operator has named, signed by a quorum of the current one.
    pub async fn collect_handover(&self) -> Option<wire::ReplicaHandover> {
        let (public_keys, directory) =
            self.read_registry(|registry| Some((registry.list_handover_keys()?, registry.get_directory().clone())))?;
        let replicas = directory.replicas();
        let attestation = Attestation::Handover { version: replicas.version() + 1, public_keys: public_keys.clone() };
        let is_valid = |signature: &_| replicas.is_handover_signature(&public_keys, signature);
        let signatures = self.collect_attestations(replicas, &attestation, is_valid).await?;
        Some(wire::ReplicaHandover { public_keys, signatures, restore_time_ms: 0 })
    }
}
