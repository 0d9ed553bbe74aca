//! Answers the other replicas' requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteResponse};
use selkie_protocol::{RelayId, ReplicaSet, sign_handover, wire};
use selkie_rln::Commitment;
use selkie_voucher::OwnerPublicKey;
use tokio::time::{sleep, timeout};

use super::calls::CALL_TIMEOUT;
use super::log_copy::hash_entry;
use super::messages::{Attestation, Message, PeerRequest, PeerResponse};
use super::node::Node;
use super::peers::MAX_REQUEST_BYTES_PER_PEER;
use super::transfer::CHUNK_BYTES;
use crate::raft::{Entry, MAX_ENTRIES_PER_MESSAGE, Raft, Vote};
use crate::state::Registry;

/// How long a request waits for Raft to start or for an entry to be applied. Replicas do both at nearly the same time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(2);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// What a request's task and a small answer count for.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
const ENTRY_BYTES: usize = 1024;
/// A request counts for this long after its answer, which bounds the rate of answers too.
const ANSWER_HOLD_TIME: Duration = Duration::from_millis(250);

impl Node {
    /// Answers `request`, which arrived in `encoded_bytes`, in a task. Drops it if the sender has too many in progress.
    pub fn handle_peer_request(self: &Arc<Self>, from: RelayId, id: u64, request: PeerRequest, encoded_bytes: usize) {
        let content_bytes = match &request {
            PeerRequest::Append(append) => append.entries.len() * size_of::<Entry>(),
            PeerRequest::GetEntries { .. } | PeerRequest::GetEntryHashes { .. } => {
                MAX_ENTRIES_PER_MESSAGE * ENTRY_BYTES
            }
            PeerRequest::GetSnapshotChunk { .. } => CHUNK_BYTES,
            _ => 0,
        };
        let byte_count = REQUEST_OVERHEAD_BYTES + encoded_bytes + content_bytes;
        let Some(permit) = self.peers.reserve_request_bytes(from, byte_count) else { return };
        let node = self.clone();
        self.host.spawn_task(async move {
            // A sender that has used half of its budget is slowed down, so that a fast link loses no request.
            if permit.semaphore().available_permits() < MAX_REQUEST_BYTES_PER_PEER / 2 {
                sleep(ANSWER_HOLD_TIME).await;
            }
            let response = node.answer_peer_request(from, request).await.unwrap_or(PeerResponse::Unavailable);
            node.peers.send_message(from, &Message::Response { id, response });
            sleep(ANSWER_HOLD_TIME).await;
            drop(permit);
        });
    }

    /// Collects a quorum of `replicas`' signatures on `attestation`, each of which passes `is_valid`.
    pub async fn collect_attestations(
        &self,
        replicas: &ReplicaSet,
        attestation: &Attestation,
        is_valid: impl Fn(&wire::ReplicaSignature) -> bool,
    ) -> Option<Vec<wire::ReplicaSignature>> {
        let request_signature = |(signer_index, relay_id): (u32, RelayId)| async move {
            let signature = if relay_id == self.host.id {
                self.sign_attestation(attestation).await?
            } else {
                match self
                    .peers
                    .call_peer(relay_id, PeerRequest::Attest(attestation.clone()), ATTESTATION_TIMEOUT)
                    .await
                {
                    PeerResponse::Signature(signature) => signature,
                    _ => return None,
                }
            };
            Some(wire::ReplicaSignature { signer_index, signature })
        };
        let mut requests: FuturesUnordered<_> = (0..).zip(replicas.ids()).map(request_signature).collect();
        let mut signatures = Vec::new();
        while signatures.len() < replicas.signing_quorum() {
            signatures.extend(requests.next().await?.filter(&is_valid));
        }
        Some(signatures)
    }

    async fn answer_peer_request(self: &Arc<Self>, from: RelayId, request: PeerRequest) -> Option<PeerResponse> {
        Some(match request {
            PeerRequest::Append(request) => {
                if let Some(vote) = self.log.read_log().vote.filter(|&vote| vote > request.vote) {
                    return Some(PeerResponse::Append(Err(StreamAppendError::HigherVote(vote))));
                }
                let raft = self.wait_for_leader(from, request.vote).await.filter(|_| self.is_valid_append(&request))?;
                if !self.is_credible_append(from, &request).await {
                    return None;
                }
                // openraft would truncate this replica's first entry, without whose membership it cannot campaign.
                let own_first_id = self.log.read_log().get_log_id(0);
                let conflict =
                    request.prev_log_id.filter(|&id| id.index == 0 && own_first_id.is_some_and(|own| own != id));
                if let Some(log_id) = conflict {
                    let heartbeat =
                        AppendEntriesRequest { prev_log_id: None, entries: Vec::new(), leader_commit: None, ..request };
                    raft.append_entries(heartbeat).await.ok()?.ok()?;
                    return Some(PeerResponse::Append(Err(StreamAppendError::Conflict(log_id))));
                }
                let (vote, result) = (request.vote, raft.append_entries(request).await.ok()?);
                let log = self.log.read_log();
                let log_end = log.get_last_log_id().filter(|_| log.vote == Some(vote));
                PeerResponse::Append(result.map(|_| log_end).map_err(Into::into))
            }
            PeerRequest::PreVote(request) => {
                let raft = self.wait_for_raft().await.filter(|_| self.is_valid_candidate(from, &request))?;
                PeerResponse::Vote(raft.pre_vote(request).await.ok()?)
            }
            PeerRequest::Vote(request) => {
                let is_admitted = |_: &Raft| self.is_valid_candidate(from, &request) && self.admit_campaign(from);
                let response = self.wait_for_raft().await.filter(is_admitted)?.vote(request).await.ok()?;
                // The other followers need to know of this vote when the winner's first append reaches them.
                self.send_heartbeat();
                PeerResponse::Vote(response)
            }
            PeerRequest::ConfirmVote(request) => {
                self.get_raft().filter(|_| self.is_valid_candidate(from, &request))?;
                let log = self.log.read_log();
                let (vote, last_log_id) = (log.vote?, log.get_last_log_id());
                let is_granted = vote.leader_id == request.vote.leader_id && request.last_log_id >= last_log_id;
                PeerResponse::Vote(VoteResponse::new(vote, last_log_id, is_granted))
            }
            PeerRequest::CatchUp { vote, purged } => {
                self.wait_for_leader(from, vote).await?;
                let result = self.catch_up_with_log(vote, purged).await;
                result.inspect_err(|error| tracing::debug!(%error, "cannot install a registry snapshot yet")).ok()?;
                PeerResponse::CaughtUp
            }
            PeerRequest::GetSnapshotChunk { block_id, index } => {
                PeerResponse::SnapshotChunk(self.serve_chunk(block_id, index).await?)
            }
            PeerRequest::GetEntryHashes { previous } => {
                let entries = self.log.read_log().get_page_after(previous)?;
                PeerResponse::EntryHashes(entries.iter().map(hash_entry).collect())
            }
            PeerRequest::GetReport => PeerResponse::Report(self.make_report()),
            PeerRequest::GetEntries { previous } => PeerResponse::Entries(self.log.read_log().get_page_after(previous)),
            PeerRequest::Forward(request) => {
                let outcome = timeout(CALL_TIMEOUT, self.answer_forwarded(request)).await.ok()??;
                PeerResponse::Outcome(outcome.map_err(Into::into))
            }
            PeerRequest::Attest(attestation) => PeerResponse::Signature(self.sign_attestation(&attestation).await?),
        })
    }

    async fn wait_for_raft(&self) -> Option<Raft> {
        timeout(CATCH_UP_TIMEOUT, self.raft.subscribe().wait_for(Option::is_some)).await.ok()?.ok()?.clone()
    }

    /// Returns Raft once `sender` is known to be elected with `vote`.
    async fn wait_for_leader(&self, sender: RelayId, vote: Vote) -> Option<Raft> {
        let raft = self.wait_for_raft().await?;
        let wait_for_votes = async {
            while !self.is_elected_leader(sender, vote) {
                sleep(ELECTION_POLL_INTERVAL).await;
            }
        };
        timeout(CATCH_UP_TIMEOUT, wait_for_votes).await.ok().map(|()| raft)
    }

    async fn sign_attestation(&self, attestation: &Attestation) -> Option<Bytes> {
        if self.detect_fork() || self.is_split() {
            return None;
        }
        let (all_keys, network) = (&*self.host.config.keys, &self.machine.network);
        let select_keys = || self.read_registry(|registry| registry.select_replica_keys(all_keys));
        match attestation {
            Attestation::Withdrawal { commitment, owner_key, outcome } => {
                let (commitment, key) =
                    (Commitment::from_bytes(commitment).ok()?, OwnerPublicKey::from_bytes(owner_key).ok()?);
                self.wait_for_state(|registry| registry.has_outcome(&commitment, &key, *outcome)).await?;
                Some(select_keys().sign_digest(&outcome.to_statement()?.compute_digest(&network.id, owner_key)))
            }
            Attestation::Handover { version, public_keys } => {
                // Each set signs a checkpoint before it hands over, so that no checkpoint publishes two handovers.
                let signed_version = self.head.borrow().as_ref()?.checkpoint.committed.checkpoint.replica_set_version;
                self.wait_for_state(|registry| {
                    registry.list_handover_keys().as_ref() == Some(public_keys)
                        && registry.get_directory().replicas().version() == signed_version
                        && signed_version + 1 == *version
                })
                .await?;
                Some(sign_handover(select_keys(), &network.id, *version, public_keys))
            }
        }
    }

    async fn wait_for_state(&self, condition: impl Fn(&Registry) -> bool) -> Option<()> {
        let mut applied = self.machine.applied.subscribe();
        timeout(CATCH_UP_TIMEOUT, applied.wait_for(|applied| condition(&applied.registry))).await.ok()?.ok().map(drop)
    }
}
