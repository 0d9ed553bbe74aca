//! Converts the replicas' messages to and from `proto/replication.proto`.

mod log;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest, VoteResponse};
use prost::Message as _;
use selkie_protocol::wire::{self, NoContent, replica_message, replica_request, replica_response, request_outcome};
use selkie_protocol::{Rejection, RejectionCode, require_field, to_array};

pub use self::log::encode_entry;
use self::log::{decode_entries, encode_entries};
use super::messages::{
    Attestation, CheckpointId, CheckpointSignatures, Heartbeat, Message, PeerRequest, PeerResponse, Report,
};
use crate::raft::{LogId, Refusal, Types};
use crate::state::Outcome;

/// The highest `required_version` that this release reads.
const MESSAGE_VERSION: u32 = 1;

/// Encodes `message` for `RegistryMessage.replication`.
pub fn encode_message(message: &Message) -> Bytes {
    use replica_message::Body;
    let body = match message {
        Message::Request { id, request } => {
            Body::Request(wire::ReplicaRequest { id: *id, body: Some(request.to_wire()) })
        }
        Message::Response { id, response } => {
            Body::Response(wire::ReplicaResponse { id: *id, body: response.to_wire() })
        }
        Message::Heartbeat(heartbeat) => Body::Heartbeat(heartbeat.to_wire()),
        Message::Signatures(lists) => Body::Signatures(wire::SignatureLists { lists: lists.to_wire() }),
        Message::Proposal(proposal) => Body::Proposal(proposal.to_wire()),
        Message::Comparison { proposal, own, signatures } => Body::Comparison(wire::CheckpointComparison {
            proposal: Some(proposal.to_wire()),
            own: own.to_wire(),
            signatures: signatures.clone(),
        }),
    };
    wire::ReplicaMessage { body: Some(body), required_version: MESSAGE_VERSION }.encode_to_vec().into()
}

/// Decodes a message. Returns `None` for a kind that a later release has added, and fails with
/// [`RejectionCode::UpgradeRequired`] if this replica cannot take part without what it does not know.
pub fn decode_message(encoded: &[u8]) -> Result<Option<Message>, Rejection> {
    use replica_message::Body;
    let wire::ReplicaMessage { body, required_version } = wire::ReplicaMessage::decode(encoded)?;
    if required_version > MESSAGE_VERSION {
        let detail =
            format!("upgrade this relay: a replica needs message version {required_version}, above {MESSAGE_VERSION}");
        return Err(Rejection::new(RejectionCode::UpgradeRequired, detail));
    }
    Ok(Some(match body {
        None | Some(Body::Request(wire::ReplicaRequest { body: None, .. })) => return Ok(None),
        Some(Body::Request(wire::ReplicaRequest { id, body: Some(body) })) => {
            Message::Request { id, request: WireForm::from_wire(body)? }
        }
        Some(Body::Response(wire::ReplicaResponse { id, body })) => {
            Message::Response { id, response: WireForm::from_wire(body)? }
        }
        Some(Body::Heartbeat(heartbeat)) => Message::Heartbeat(WireForm::from_wire(heartbeat)?),
        Some(Body::Signatures(signatures)) => Message::Signatures(WireForm::from_wire(signatures.lists)?),
        Some(Body::Proposal(proposal)) => Message::Proposal(WireForm::from_wire(proposal)?),
        Some(Body::Comparison(wire::CheckpointComparison { proposal, own, signatures })) => Message::Comparison {
            proposal: decode_required("proposal", proposal)?,
            own: WireForm::from_wire(own)?,
            signatures,
        },
    }))
}

/// A type that has a counterpart in the schema.
trait WireForm: Sized {
    type Wire;

    fn to_wire(&self) -> Self::Wire;
    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection>;
}

fn decode_required<T: WireForm>(name: &str, field: Option<T::Wire>) -> Result<T, Rejection> {
    T::from_wire(require_field(name, field)?)
}

impl<T: WireForm> WireForm for Option<T> {
    type Wire = Option<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.as_ref().map(T::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        wire.map(T::from_wire).transpose()
    }
}

impl<T: WireForm> WireForm for Vec<T> {
    type Wire = Vec<T::Wire>;

    fn to_wire(&self) -> Self::Wire {
        self.iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

impl WireForm for [u8; 32] {
    type Wire = Bytes;

    fn to_wire(&self) -> Bytes {
        Bytes::copy_from_slice(self)
    }

    fn from_wire(wire: Bytes) -> Result<Self, Rejection> {
        to_array("a hash or key", &wire)
    }
}

impl WireForm for PeerRequest {
    type Wire = replica_request::Body;

    fn to_wire(&self) -> Self::Wire {
        use replica_request::Body;
        let to_position = |log_id: &Option<LogId>| wire::LogPosition { log_id: log_id.to_wire() };
        match self {
            Self::Append(append) => Body::Append(wire::RaftAppend {
                vote: Some(append.vote.to_wire()),
                previous: append.prev_log_id.to_wire(),
                entries: encode_entries(&append.entries),
                leader_commit: append.leader_commit.to_wire(),
            }),
            Self::PreVote(request) => Body::PreVote(request.to_wire()),
            Self::Vote(request) => Body::Vote(request.to_wire()),
            Self::ConfirmVote(request) => Body::ConfirmVote(request.to_wire()),
            Self::CatchUp { vote, purged } => {
                Body::CatchUp(wire::RaftCatchUp { vote: Some(vote.to_wire()), purged: purged.to_wire() })
            }
            &Self::GetSnapshotChunk { block_id, index } => {
                Body::GetSnapshotChunk(wire::GetSnapshotChunk { block_id, index })
            }
            Self::GetReport => Body::GetReport(NoContent {}),
            Self::GetEntries { previous } => Body::GetEntries(to_position(previous)),
            Self::GetEntryHashes { previous } => Body::GetEntryHashes(to_position(previous)),
            Self::Forward(request) => Body::Forward(request.clone()),
            Self::Attest(Attestation::Withdrawal { commitment, owner_key, outcome }) => {
                Body::AttestWithdrawal(wire::WithdrawalAttestation {
                    commitment: commitment.to_wire(),
                    owner_key: owner_key.to_wire(),
                    outcome: Some(outcome.to_wire()),
                })
            }
            Self::Attest(Attestation::Handover { version, public_keys }) => {
                Body::AttestHandover(wire::HandoverAttestation { version: *version, public_keys: public_keys.clone() })
            }
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        use replica_request::Body;
        Ok(match wire {
            Body::Append(append) => Self::Append(AppendEntriesRequest {
                vote: decode_required("vote", append.vote)?,
                prev_log_id: WireForm::from_wire(append.previous)?,
                entries: decode_entries(&append.entries)?,
                leader_commit: WireForm::from_wire(append.leader_commit)?,
            }),
            Body::PreVote(request) => Self::PreVote(WireForm::from_wire(request)?),
            Body::Vote(request) => Self::Vote(WireForm::from_wire(request)?),
            Body::ConfirmVote(request) => Self::ConfirmVote(WireForm::from_wire(request)?),
            Body::CatchUp(wire::RaftCatchUp { vote, purged }) => {
                Self::CatchUp { vote: decode_required("vote", vote)?, purged: WireForm::from_wire(purged)? }
            }
            Body::GetSnapshotChunk(wire::GetSnapshotChunk { block_id, index }) => {
                Self::GetSnapshotChunk { block_id, index }
            }
            Body::GetReport(_) => Self::GetReport,
            Body::GetEntries(position) => Self::GetEntries { previous: WireForm::from_wire(position.log_id)? },
            Body::GetEntryHashes(position) => Self::GetEntryHashes { previous: WireForm::from_wire(position.log_id)? },
            Body::Forward(request) => Self::Forward(request),
            Body::AttestWithdrawal(attestation) => Self::Attest(Attestation::Withdrawal {
                commitment: WireForm::from_wire(attestation.commitment)?,
                owner_key: WireForm::from_wire(attestation.owner_key)?,
                outcome: decode_required("outcome", attestation.outcome)?,
            }),
            Body::AttestHandover(wire::HandoverAttestation { version, public_keys }) => {
                Self::Attest(Attestation::Handover { version, public_keys })
            }
        })
    }
}

impl WireForm for PeerResponse {
    type Wire = Option<replica_response::Body>;

    fn to_wire(&self) -> Self::Wire {
        use replica_response::Body;
        Some(match self {
            Self::Unavailable => return None,
            Self::Append(Ok(log_end)) => Body::Appended(wire::LogPosition { log_id: log_end.to_wire() }),
            Self::Append(Err(StreamAppendError::Conflict(log_id))) => Body::AppendConflict(log_id.to_wire()),
            Self::Append(Err(StreamAppendError::HigherVote(vote))) => Body::HigherVote(vote.to_wire()),
            Self::Vote(response) => Body::Vote(wire::RaftVoteResponse {
                vote: Some(response.vote.to_wire()),
                is_granted: response.vote_granted,
                last_log_id: response.last_log_id.to_wire(),
            }),
            Self::CaughtUp => Body::CaughtUp(NoContent {}),
            Self::SnapshotChunk(chunk) => Body::SnapshotChunk(chunk.clone()),
            Self::Report(report) => Body::Report(report.to_wire()),
            Self::Entries(Some(entries)) => Body::Entries(wire::ByteStrings { items: encode_entries(entries) }),
            Self::Entries(None) => Body::LogMismatch(NoContent {}),
            Self::EntryHashes(hashes) => Body::EntryHashes(wire::ByteStrings { items: hashes.to_wire() }),
            Self::Outcome(Ok(outcome)) => Body::Outcome(outcome.to_wire()),
            Self::Outcome(Err(Refusal(refusal))) => Body::Refusal(refusal.clone()),
            Self::Signature(signature) => Body::Signature(signature.clone()),
        })
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        use replica_response::Body;
        let Some(body) = wire else { return Ok(Self::Unavailable) };
        Ok(match body {
            Body::Appended(position) => Self::Append(Ok(WireForm::from_wire(position.log_id)?)),
            Body::AppendConflict(log_id) => {
                Self::Append(Err(StreamAppendError::Conflict(WireForm::from_wire(log_id)?)))
            }
            Body::HigherVote(vote) => Self::Append(Err(StreamAppendError::HigherVote(WireForm::from_wire(vote)?))),
            Body::Vote(response) => Self::Vote(VoteResponse {
                vote: decode_required("vote", response.vote)?,
                vote_granted: response.is_granted,
                last_log_id: WireForm::from_wire(response.last_log_id)?,
            }),
            Body::CaughtUp(_) => Self::CaughtUp,
            Body::SnapshotChunk(chunk) => Self::SnapshotChunk(chunk),
            Body::Report(report) => Self::Report(WireForm::from_wire(report)?),
            Body::Entries(entries) => Self::Entries(Some(decode_entries(&entries.items)?)),
            Body::LogMismatch(_) => Self::Entries(None),
            Body::EntryHashes(hashes) => Self::EntryHashes(WireForm::from_wire(hashes.items)?),
            Body::Outcome(outcome) => Self::Outcome(Ok(WireForm::from_wire(outcome)?)),
            Body::Refusal(refusal) => Self::Outcome(Err(Refusal(refusal))),
            Body::Signature(signature) => Self::Signature(signature),
        })
    }
}

impl WireForm for VoteRequest<Types> {
    type Wire = wire::RaftVoteRequest;

    fn to_wire(&self) -> Self::Wire {
        wire::RaftVoteRequest {
            vote: Some(self.vote.to_wire()),
            last_log_id: self.last_log_id.to_wire(),
            leadership_transfer_from: self.leadership_transfer_from.to_wire(),
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self {
            vote: decode_required("vote", wire.vote)?,
            last_log_id: WireForm::from_wire(wire.last_log_id)?,
            leadership_transfer_from: WireForm::from_wire(wire.leadership_transfer_from)?,
        })
    }
}

impl WireForm for Outcome {
    type Wire = wire::RequestOutcome;

    fn to_wire(&self) -> Self::Wire {
        use request_outcome::State;
        let state = match *self {
            Self::Registered { leaf_index } => State::RegisteredLeafIndex(leaf_index),
            Self::Leaving => State::Leaving(NoContent {}),
            Self::Removed { refund_time_ms } => State::RefundTimeMs(refund_time_ms),
            Self::Refunded => State::Refunded(NoContent {}),
            Self::Slashed => State::Slashed(NoContent {}),
            Self::Done => State::Done(NoContent {}),
            Self::Relocated { leaf_index } => State::RelocatedLeafIndex(leaf_index),
        };
        wire::RequestOutcome { state: Some(state) }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        use request_outcome::State;
        Ok(match require_field("state", wire.state)? {
            State::RegisteredLeafIndex(leaf_index) => Self::Registered { leaf_index },
            State::Leaving(_) => Self::Leaving,
            State::RefundTimeMs(refund_time_ms) => Self::Removed { refund_time_ms },
            State::Refunded(_) => Self::Refunded,
            State::Slashed(_) => Self::Slashed,
            State::Done(_) => Self::Done,
            State::RelocatedLeafIndex(leaf_index) => Self::Relocated { leaf_index },
        })
    }
}

impl WireForm for Report {
    type Wire = wire::ReplicaReport;

    fn to_wire(&self) -> Self::Wire {
        wire::ReplicaReport {
            is_running: self.is_running,
            vote: self.vote.to_wire(),
            last_log_id: self.last_log_id.to_wire(),
            membership: self.membership.to_wire(),
            snapshots: self.snapshots.to_wire(),
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self {
            is_running: wire.is_running,
            vote: WireForm::from_wire(wire.vote)?,
            last_log_id: WireForm::from_wire(wire.last_log_id)?,
            membership: WireForm::from_wire(wire.membership)?,
            snapshots: WireForm::from_wire(wire.snapshots)?,
        })
    }
}

impl WireForm for Heartbeat {
    type Wire = wire::ReplicaHeartbeat;

    fn to_wire(&self) -> Self::Wire {
        wire::ReplicaHeartbeat {
            time_ms: self.time_ms,
            recovery_id: self.recovery_id,
            vote: self.vote.to_wire(),
            applied_end: self.applied_end.to_wire(),
            snapshot_number: self.snapshot_number,
            signed_height: self.signed_height,
            unsigned_height: self.unsigned_height,
            observation: Some(self.observation.to_wire()),
            stalled_leader_id: self.stalled_leader_id,
            write_duration_ms: self.write_duration_ms,
            connected_leader_id: self.connected_leader_id,
        }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self {
            time_ms: wire.time_ms,
            recovery_id: wire.recovery_id,
            vote: WireForm::from_wire(wire.vote)?,
            applied_end: WireForm::from_wire(wire.applied_end)?,
            snapshot_number: wire.snapshot_number,
            signed_height: wire.signed_height,
            unsigned_height: wire.unsigned_height,
            observation: decode_required("observation", wire.observation)?,
            stalled_leader_id: wire.stalled_leader_id,
            write_duration_ms: wire.write_duration_ms,
            connected_leader_id: wire.connected_leader_id,
        })
    }
}

impl WireForm for CheckpointId {
    type Wire = wire::CheckpointId;

    fn to_wire(&self) -> Self::Wire {
        wire::CheckpointId { height: self.height, hash: self.hash.to_wire() }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        Ok(Self { height: wire.height, hash: WireForm::from_wire(wire.hash)? })
    }
}

impl WireForm for CheckpointSignatures {
    type Wire = wire::SignatureList;

    fn to_wire(&self) -> Self::Wire {
        let signatures = self.signatures.iter().cloned();
        let signatures = signatures.map(|(signer_index, signature)| wire::ReplicaSignature { signer_index, signature });
        wire::SignatureList { height: self.height, signatures: signatures.collect() }
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, Rejection> {
        let signatures = wire.signatures.into_iter().map(|item| (item.signer_index, item.signature));
        Ok(Self { height: wire.height, signatures: signatures.collect() })
    }
}
