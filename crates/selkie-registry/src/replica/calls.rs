//! Answers the relays' calls. Any replica takes one.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use prost::Message;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::registry_response::Body;
use selkie_protocol::wire::{self, ReplicaPhase, registry_request};
use selkie_protocol::{Rejection, RejectionCode, RelayId, StatusStatement, encode_nodes, require_field};
use selkie_rln::{BUCKET_LEAF_COUNT, Commitment, TreeError};
use tokio::time::timeout;

use super::call_limiter::Caller;
use super::messages::{Attestation, PeerRequest};
use super::node::Node;
use super::peers::SILENCE_TIMEOUT;
use super::replacement::find_pending_replacement;
use super::signer::Head;
use super::submission::FORWARD_TIMEOUT;
use crate::Request;
use crate::state::{Outcome, Registry, decode_directory};

/// Long enough for an election and the next checkpoint.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(6);
/// Checked before a call waits in memory. The longest valid request is an operator command.
const MAX_REQUEST_BYTES: usize = 2048;
/// A replica that is further behind the others takes no requests from phones. Slashings make five checkpoints a second.
pub const MAX_LAG_HEIGHT: u64 = 5;

impl Node {
    /// Answers `call` in a task, or refuses it at once.
    pub fn handle_call(self: &Arc<Self>, from: RelayId, wire::RegistryCall { call_id, request }: wire::RegistryCall) {
        let body = request.as_ref().and_then(|request| request.body.as_ref());
        let is_for_phone =
            !matches!(body, Some(registry_request::Body::Slash(_) | registry_request::Body::GetBucket(_)));
        if let Some(length) = request.as_ref().map(Message::encoded_len).filter(|&length| length > MAX_REQUEST_BYTES) {
            let detail = format!("request has {length} bytes, expected at most {MAX_REQUEST_BYTES}");
            return self.host.send_reply(from, call_id, Err(Rejection::malformed(detail)));
        }
        let permit = match self.call_limiter.admit_call(Caller { relay_id: from, is_for_phone }) {
            Ok(permit) => permit,
            Err(rejection) => return self.host.send_reply(from, call_id, Err(rejection)),
        };
        let node = self.clone();
        self.host.spawn_task(async move {
            let result = timeout(CALL_TIMEOUT, node.answer_call(request)).await.unwrap_or_else(|_| {
                Err(Rejection::new(
                    RejectionCode::Timeout,
                    format!("the registry had no answer within {CALL_TIMEOUT:?}"),
                ))
            });
            node.host.send_reply(from, call_id, result);
            drop(permit);
        });
    }

    /// Answers a request that another replica has forwarded, or returns `None` if this one is not the leader.
    pub async fn answer_forwarded(
        self: &Arc<Self>,
        encoded: wire::RegistryRequest,
    ) -> Option<Result<Outcome, Rejection>> {
        // Only `force_recovery` concerns a follower, which must not spend its CPU on others' stale view of the leader.
        if !self.is_leader() && !matches!(encoded.body, Some(registry_request::Body::Command(_))) {
            return None;
        }
        let request = match self.verify_request(&encoded).await {
            Ok(request) => request,
            Err(rejection) => return Some(Err(rejection)),
        };
        match &*request {
            Request::Command { action: Action::ForceRecovery(command), .. } => {
                self.recovery.force_if_named(&command.recovery_ids);
                Some(Ok(Outcome::Done))
            }
            _ if self.is_leader() => Some(self.submit_request(encoded, request).await),
            _ => None,
        }
    }

    /// Takes the newest key list within reach, because the state of a recovering replica can precede a revocation.
    async fn verify_request(&self, encoded: &wire::RegistryRequest) -> Result<Arc<Request>, Rejection> {
        let published = self.machine.network.select_keys(&self.host.directory.borrow()).clone();
        let applied = self.read_registry(|registry| registry.get_directory().keys().clone());
        let keys = if published.supersedes(&applied) { published } else { applied };
        self.machine.verifier.verify_request(&keys, encoded).await
    }

    async fn answer_call(self: &Arc<Self>, encoded: Option<wire::RegistryRequest>) -> Result<Body, Rejection> {
        let encoded = require_field("request", encoded)?;
        if matches!(
            encoded.body,
            Some(
                registry_request::Body::Register(_)
                    | registry_request::Body::Withdraw(_)
                    | registry_request::Body::Locate(_)
            )
        ) {
            self.check_serving_phones()?;
        }
        let request = self.verify_request(&encoded).await?;
        let outcome = match &*request {
            Request::GetStatus => Outcome::Done,
            Request::GetBucket { bucket_index } => return self.get_bucket(*bucket_index).await.map(Body::Bucket),
            Request::Command { action: Action::ForceRecovery(command), .. } => {
                self.check_restore_unblocked()
                    .map_err(|error| Rejection::new(RejectionCode::Conflict, error.to_string()))?;
                self.recovery.force_if_named(&command.recovery_ids);
                let peer_ids = self.peers.list_reachable().into_keys().filter(|&id| id != self.host.id);
                join_all(
                    peer_ids.map(|id| self.peers.call_peer(id, PeerRequest::Forward(encoded.clone()), FORWARD_TIMEOUT)),
                )
                .await;
                Outcome::Done
            }
            Request::Command { action: Action::ConfirmClocks(command), .. } => {
                let is_named = command.recovery_ids.contains(&self.recovery.id);
                self.recovery.is_clock_confirmed.fetch_or(is_named, Ordering::Relaxed);
                Outcome::Done
            }
            _ => self.submit_request(encoded, request.clone()).await?,
        };
        if let (Outcome::Registered { leaf_index }, Request::Register { commitment, .. }) = (outcome, &*request) {
            return self.wait_for_checkpoint(leaf_index, *commitment).await.map(Body::Registered).map_err(to_malformed);
        }
        if let Outcome::Registered { leaf_index } = outcome
            && let Request::Locate { commitment, .. } = &*request
        {
            self.wait_for_checkpoint(leaf_index, *commitment).await.map_err(to_malformed)?;
            return Ok(Body::Location(wire::Location { leaf_index }));
        }
        if let Request::Withdraw { commitment, .. } | Request::Locate { commitment, .. } = &*request
            && outcome == Outcome::Leaving
        {
            self.wait_for_withdrawal(commitment).await?;
        }
        let Some(statement) = outcome.to_statement() else { return Ok(Body::Status(self.get_status())) };
        let certificate = match &*request {
            Request::Withdraw { commitment, owner_key } | Request::Locate { commitment, owner_key, .. }
                if outcome != Outcome::Leaving =>
            {
                let (commitment, owner_key) = (*commitment.as_bytes(), *owner_key.as_bytes());
                let attestation = Attestation::Withdrawal { commitment, owner_key, outcome };
                self.certify_status(statement, &owner_key, &attestation).await?
            }
            _ => Bytes::new(),
        };
        let StatusStatement { state, refund_time_ms } = statement;
        Ok(Body::MemberStatus(wire::MemberStatus { state: state.into(), refund_time_ms, certificate }))
    }

    pub fn check_quorum(&self) -> Result<(), Rejection> {
        let detail = "too many of the registry's replicas are unreachable";
        self.get_quorum_time().map(drop).ok_or_else(|| Rejection::new(RejectionCode::NoQuorum, detail))
    }

    /// Refuses before any signature is checked. All phones that a partition has held up come to the replicas on their
    /// side, which need their CPU to catch up and could not answer before that; the relay asks another at once.
    fn check_serving_phones(&self) -> Result<(), Rejection> {
        self.check_quorum()?;
        let (heartbeats, height) = (self.peers.list_reachable(), self.get_signed_height());
        // One replica's claim may be a lie.
        if heartbeats.values().filter(|heartbeat| heartbeat.signed_height > height + MAX_LAG_HEIGHT).count() >= 2 {
            return Err(Rejection::new(RejectionCode::NotReady, format!("the replica is behind, at height {height}")));
        }
        Ok(())
    }

    async fn wait_for_checkpoint(
        &self,
        leaf_index: u32,
        commitment: Commitment,
    ) -> Result<wire::Registered, TreeError> {
        let mut heads = self.head.subscribe();
        let has_member = |head: &&Head| head.tree.get_leaf(leaf_index) == Ok(commitment.into());
        let head = loop {
            if let Some(head) = heads.borrow_and_update().as_ref().filter(has_member) {
                break head.clone();
            }
            heads.changed().await.ok();
        };
        let bucket_index = leaf_index / BUCKET_LEAF_COUNT;
        Ok(wire::Registered {
            leaf_index,
            leaves: encode_nodes(&head.tree.get_bucket(bucket_index)?.get_leaves()),
            upper_path: head.tree.get_upper_path(bucket_index)?.to_bytes().into(),
            checkpoint: Some(head.checkpoint.signed),
        })
    }

    /// Waits for the signed checkpoint that removes `commitment`. A restore keeps only the changes that relays hold.
    async fn wait_for_withdrawal(&self, commitment: &Commitment) -> Result<(), Rejection> {
        if let Some(height) = self.read_registry(|registry| registry.get_withdrawal_height(commitment))? {
            let is_signed = |head: &Option<Head>| head.as_ref().is_some_and(|head| head.get_height() >= height);
            self.head.subscribe().wait_for(is_signed).await.ok();
        }
        Ok(())
    }

    async fn certify_status(
        &self,
        statement: StatusStatement,
        owner_key: &[u8; 32],
        attestation: &Attestation,
    ) -> Result<Bytes, Rejection> {
        let directory = self.read_registry(|registry| registry.get_directory().clone());
        let (replicas, digest) = (directory.replicas(), statement.compute_digest(&self.machine.network.id, owner_key));
        let signatures = (self
            .collect_attestations(replicas, attestation, |signature| replicas.is_signature(&digest, signature)))
        .await
        .ok_or_else(|| Rejection::new(RejectionCode::NoQuorum, "too few replicas signed the member certificate"))?;
        let (owner_key, handovers) = (Bytes::copy_from_slice(owner_key), decode_directory(&directory).handovers);
        let roots = replicas.roots().records().to_vec();
        Ok(wire::MemberCertificate { owner_key, handovers, signatures, roots }.encode_to_vec().into())
    }

    /// Returns the leader if it runs, a majority is reachable, and the leader reports that a majority follows it.
    pub fn get_reported_leader_id(&self) -> Option<RelayId> {
        // The relay then asks the other replicas, so one whose state may be stale names no leader.
        let is_current = self.has_recovered()
            && self.get_newest_directory().replicas().contains(self.host.id)
            && self.read_registry(Registry::get_height) >= self.host.get_chain_height().max(1);
        let leader_id = self.get_leader_id().filter(|&id| self.peers.has_run_within(id, SILENCE_TIMEOUT));
        // A replica whose disk has failed still sends heartbeats, but follows no leader.
        let has_followers = |id: RelayId| {
            self.peers.list_reachable().get(&id).is_some_and(|heartbeat| heartbeat.connected_leader_id == Some(id.0))
        };
        leader_id.filter(|&id| is_current && has_followers(id) && self.get_quorum_time().is_some())
    }

    fn get_status(&self) -> wire::RegistryStatus {
        let leader_id = self.get_reported_leader_id();
        let (heartbeats, applied) = (self.peers.list_reachable(), self.machine.applied.borrow().clone());
        let (registry, membership) = (&applied.registry, applied.meta.last_membership.membership());
        let is_voter = |id: RelayId| membership.get_joint_config().iter().all(|voter_ids| voter_ids.contains(&id.0));
        let describe_replica = |relay_id: RelayId| {
            let heartbeat = heartbeats.get(&relay_id);
            let recovery_id = heartbeat.and_then(|heartbeat| heartbeat.recovery_id);
            let phase = match (heartbeat, recovery_id) {
                (None, _) => ReplicaPhase::Unreachable,
                (Some(_), Some(_)) => ReplicaPhase::Recovering,
                (Some(_), None) if is_voter(relay_id) => ReplicaPhase::Running,
                (Some(_), None) => ReplicaPhase::Learner,
            };
            let height = heartbeat.map_or(0, |heartbeat| heartbeat.signed_height);
            wire::ReplicaStatus {
                relay_id: relay_id.0,
                phase: phase.into(),
                height,
                recovery_id: recovery_id.unwrap_or(0),
            }
        };
        wire::RegistryStatus {
            leader_id: leader_id.map(|id| id.0),
            member_count: registry.get_member_count(),
            height: self.get_signed_height(),
            command_sequence: registry.get_command_sequence(),
            replicas: self.list_replicas_and_voters().into_iter().map(describe_replica).collect(),
            lease_end_epoch: registry.get_lease_end_epoch().0,
            pending_replacement: find_pending_replacement(registry),
            signer_ids: registry.get_directory().replicas().ids().map(|id| id.0).collect(),
            voter_ids: membership.voter_ids().collect(),
            time_ms: self.host.get_time().0,
        }
    }
}

fn to_malformed(error: TreeError) -> Rejection {
    Rejection::malformed(error.to_string())
}
