//! Answers the other replicas' requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use selkie_protocol::{RelayId, ReplicaSet, sign_handover, wire};
use selkie_rln::Commitment;
use selkie_voucher::OwnerPublicKey;
use tokio::time::timeout;

use super::calls::CALL_TIMEOUT;
use super::messages::{Attestation, Message, PeerRequest, PeerResponse};
use super::node::Node;
use crate::raft::Raft;
use crate::raft::state_machine::Snapshot;
use crate::state::Registry;

/// How long a request waits for Raft to start or for an entry to be applied. Replicas do both at nearly the same time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    /// Answers `request` in a task. The sender bounds how many it has outstanding.
    pub fn handle_peer_request(self: &Arc<Self>, from: RelayId, id: u64, request: PeerRequest) {
        let node = self.clone();
        self.host.spawn_task(async move {
            let response = node.answer_peer_request(from, request).await.unwrap_or(PeerResponse::Unavailable);
            node.peers.send_message(from, &Message::Response { id, response });
        });
    }

    /// Collects a majority of `replicas`' signatures on `attestation`, each of which passes `is_valid`.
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
        while signatures.len() < replicas.majority() {
            signatures.extend(requests.next().await?.filter(&is_valid));
        }
        Some(signatures)
    }

    async fn answer_peer_request(self: &Arc<Self>, from: RelayId, request: PeerRequest) -> Option<PeerResponse> {
        Some(match request {
            PeerRequest::Append(request) => PeerResponse::Append(
                self.wait_for_raft().await?.append_entries(request).await.ok()?.map_err(Into::into),
            ),
            PeerRequest::PreVote(request) => {
                PeerResponse::Vote(self.wait_for_raft().await?.pre_vote(request).await.ok()?)
            }
            PeerRequest::Vote(request) => PeerResponse::Vote(self.wait_for_raft().await?.vote(request).await.ok()?),
            PeerRequest::InstallSnapshot { vote, descriptor } => {
                let raft = self.get_raft()?;
                let chunks = self.peers.fetch_chunks(from, &descriptor);
                self.machine.snapshots.download_snapshot(&descriptor, chunks).await.ok()?;
                let snapshot = Snapshot { meta: descriptor.meta.clone(), snapshot: descriptor };
                PeerResponse::SnapshotInstalled(raft.install_full_snapshot(vote, snapshot).await.ok()?.vote)
            }
            PeerRequest::GetSnapshotChunk { number, index } => {
                PeerResponse::SnapshotChunk(self.machine.snapshots.serve_chunk(number, index).await.ok()?)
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

    async fn sign_attestation(&self, attestation: &Attestation) -> Option<Bytes> {
        let (keys, network) = (&self.host.config.keys, &self.machine.network);
        match attestation {
            Attestation::Withdrawal { commitment, owner_key, outcome } => {
                let (commitment, key) =
                    (Commitment::from_bytes(commitment).ok()?, OwnerPublicKey::from_bytes(owner_key).ok()?);
                self.wait_for_state(|registry| registry.has_outcome(&commitment, &key, *outcome)).await?;
                Some(keys.sign_digest(&outcome.to_statement()?.compute_digest(&network.id, owner_key)))
            }
            Attestation::Handover { version, public_keys } => {
                self.wait_for_state(|registry| {
                    registry.get_next_replicas() == Some(public_keys)
                        && registry.get_directory().replicas().version() + 1 == *version
                })
                .await?;
                Some(sign_handover(keys, &network.id, *version, public_keys))
            }
        }
    }

    async fn wait_for_state(&self, condition: impl Fn(&Registry) -> bool) -> Option<()> {
        let mut applied = self.machine.applied.subscribe();
        timeout(CATCH_UP_TIMEOUT, applied.wait_for(|applied| condition(&applied.registry))).await.ok()?.ok().map(drop)
    }
}
