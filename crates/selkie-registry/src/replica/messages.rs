//! What replicas send each other, in `RegistryMessage.replication`. `encoding/` has their wire form.

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest, VoteResponse};
use selkie_protocol::{Hash, wire};

use crate::raft::snapshot_store::Descriptor;
use crate::raft::{Entry, LogId, Membership, Refusal, Types, Vote};
use crate::state::{Outcome, SignedObservation};

/// Leaves room for openraft's additions, which panic on overflow.
const MAX_LOG_INDEX: u64 = u64::MAX / 2;

pub enum Message {
    Request {
        id: u64,
        request: PeerRequest,
    },
    Response {
        id: u64,
        response: PeerResponse,
    },
    Heartbeat(Heartbeat),
    Signatures(Vec<CheckpointSignatures>),
    /// The sender's newest checkpoint, which it wants to sign.
    Proposal(CheckpointId),
    /// Answers a `Proposal`. `own` is the sender's checkpoint whose height is nearest, or `None` if it signs none.
    Comparison {
        proposal: CheckpointId,
        own: Option<CheckpointId>,
        /// The signatures that the sender holds on its own chain, unless that has `proposal`.
        signatures: Vec<wire::ChainSignature>,
    },
}

impl Message {
    /// Returns whether every log index in the message is below [`MAX_LOG_INDEX`].
    pub fn has_valid_log_indices(&self) -> bool {
        let is_valid = |log_id: Option<LogId>| log_id.is_none_or(|log_id| log_id.index < MAX_LOG_INDEX);
        let are_valid = |entries: &[Entry]| entries.iter().all(|entry| is_valid(Some(entry.log_id)));
        match self {
            Self::Request { request, .. } => match request {
                PeerRequest::Append(append) => {
                    is_valid(append.prev_log_id) && is_valid(append.leader_commit) && are_valid(&append.entries)
                }
                PeerRequest::PreVote(request) | PeerRequest::Vote(request) | PeerRequest::ConfirmVote(request) => {
                    is_valid(request.last_log_id)
                }
                PeerRequest::CatchUp { purged, .. } => is_valid(*purged),
                PeerRequest::GetEntries { previous } | PeerRequest::GetEntryHashes { previous } => is_valid(*previous),
                PeerRequest::GetSnapshotChunk { .. }
                | PeerRequest::GetReport
                | PeerRequest::Forward(_)
                | PeerRequest::Attest(_) => true,
            },
            Self::Response { response, .. } => match response {
                PeerResponse::Append(Ok(log_end)) => is_valid(*log_end),
                PeerResponse::Append(Err(StreamAppendError::Conflict(log_id))) => is_valid(Some(*log_id)),
                PeerResponse::Vote(response) => is_valid(response.last_log_id),
                PeerResponse::Report(report) => {
                    let mut metas = report.snapshots.iter().map(|snapshot| &snapshot.meta);
                    is_valid(report.last_log_id)
                        && metas.all(|meta| is_valid(meta.last_log_id) && is_valid(*meta.last_membership.log_id()))
                }
                PeerResponse::Entries(entries) => entries.as_deref().is_none_or(are_valid),
                PeerResponse::Append(Err(StreamAppendError::HigherVote(_)))
                | PeerResponse::Unavailable
                | PeerResponse::CaughtUp
                | PeerResponse::SnapshotChunk(_)
                | PeerResponse::EntryHashes(_)
                | PeerResponse::Outcome(_)
                | PeerResponse::Signature(_) => true,
            },
            Self::Heartbeat(heartbeat) => is_valid(heartbeat.applied_end),
            Self::Signatures(_) | Self::Proposal(_) | Self::Comparison { .. } => true,
        }
    }
}

#[derive(Clone)]
pub enum PeerRequest {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    /// The leader's log starts after `purged`. The receiver gets there with snapshots of its own choice, and then answers.
    CatchUp {
        vote: Vote,
        purged: Option<LogId>,
    },
    GetSnapshotChunk {
        block_id: u64,
        index: u32,
    },
    GetReport,
    GetEntries {
        previous: Option<LogId>,
    },
    /// Asks for the hash of each entry that `GetEntries` would return.
    GetEntryHashes {
        previous: Option<LogId>,
    },
    /// A relay's request: for the leader, or for every replica if it forces a recovery.
    Forward(wire::RegistryRequest),
    Attest(Attestation),
    /// Asks whether the receiver still grants a vote that it has saved. It changes nothing.
    ConfirmVote(VoteRequest<Types>),
}

pub enum PeerResponse {
    /// The replica cannot answer now.
    Unavailable,
    /// After a success, the end of the follower's log, which can be past the request's entries.
    Append(Result<Option<LogId>, StreamAppendError<Types>>),
    Vote(VoteResponse<Types>),
    CaughtUp,
    SnapshotChunk(Bytes),
    Report(Report),
    /// `None` if the log does not have `previous`.
    Entries(Option<Vec<Entry>>),
    EntryHashes(Vec<Hash>),
    Outcome(Result<Outcome, Refusal>),
    Signature(Bytes),
}

/// A fact that a replica signs if its own state shows it.
#[derive(Clone)]
pub enum Attestation {
    Withdrawal { commitment: [u8; 32], owner_key: [u8; 32], outcome: Outcome },
    Handover { version: u32, public_keys: Vec<Bytes> },
}

/// What a replica holds, for one that recovers.
#[derive(Clone, Default)]
pub struct Report {
    pub is_running: bool,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// The last one in the log, committed or not.
    pub membership: Option<Membership>,
    /// Oldest first.
    pub snapshots: Vec<Descriptor>,
}

/// Sent by every replica to every other, whether or not Raft runs.
#[derive(Clone)]
pub struct Heartbeat {
    /// The sender's network time.
    pub time_ms: u64,
    /// Absent while Raft runs and the replica has recovered.
    pub recovery_id: Option<u64>,
    pub vote: Option<Vote>,
    /// The last entry that the sender has applied.
    pub applied_end: Option<LogId>,
    /// The snapshot that the sender is downloading, or else has. The others keep it, and the log after it.
    pub snapshot_number: Option<u64>,
    pub signed_height: u64,
    /// The first checkpoint for which the sender lacks signatures.
    pub unsigned_height: Option<u64>,
    /// For the leader's next checkpoint order.
    pub observation: SignedObservation,
    /// The leader, if it makes no progress as far as the sender can tell.
    pub stalled_leader_id: Option<u32>,
    /// How long the last write of the sender's log took.
    pub write_duration_ms: u64,
    /// The leader, if the sender hears it. A leader names itself only while it hears a majority that names it.
    pub connected_leader_id: Option<u32>,
}

/// Identifies a checkpoint and, through the hash chain, all before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CheckpointId {
    pub height: u64,
    pub hash: Hash,
}

/// Signatures on one checkpoint, by signer index.
#[derive(Clone)]
pub struct CheckpointSignatures {
    pub height: u64,
    pub signatures: Vec<(u32, Bytes)>,
}
