//! openraft's RPCs, as calls between replicas. An answer that fails a check counts as none.
//!
//! Only `full_snapshot` takes its timeout from `RPCOption`. openraft derives the others from the heartbeat interval and the
//! election timeout, which suit neither a long round trip nor a slow disk, and it cancels no call when they end.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, VoteRequest, VoteResponse,
};
use selkie_protocol::RelayId;
use tokio::time::{Instant, sleep};

use super::messages::{PeerRequest, PeerResponse};
use super::node::Node;
use crate::raft::snapshot_store::Descriptor;
use crate::raft::state_machine::Snapshot;
use crate::raft::{LogId, MAX_ENTRIES_PER_MESSAGE, Types, Vote};

/// A candidate wins only if a majority grants or confirms its vote within one such period. Recovery relies on this bound.
pub const VOTE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a voter gets to save its vote.
const SAVE_VOTE_TIMEOUT: Duration = Duration::from_secs(8);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
const EMPTY_PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough for a link of 100 kbit/s.
const TIMEOUT_PER_ENTRY: Duration = Duration::from_millis(40);

/// Returns the timeout of a call that carries `entry_count` log entries, or as many of them as fit in a message.
pub fn compute_page_timeout(entry_count: usize) -> Duration {
    EMPTY_PAGE_TIMEOUT + TIMEOUT_PER_ENTRY * entry_count.min(MAX_ENTRIES_PER_MESSAGE) as u32
}

/// Creates a [`RaftLink`] for each replica.
pub struct RaftNetwork(pub Arc<Node>);

/// The RPCs to one replica.
pub struct RaftLink {
    node: Arc<Node>,
    target: RelayId,
    /// From the target's last answer to an append. A link lasts for one term at most.
    target_log_end: Option<LogId>,
}

impl RaftNetworkFactory<Types> for RaftNetwork {
    type Network = RaftLink;

    async fn new_client(&mut self, target: u32, _: &()) -> RaftLink {
        RaftLink { node: self.0.clone(), target: RelayId(target), target_log_end: None }
    }
}

impl RaftLink {
    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        wrap_request: fn(VoteRequest<Types>) -> PeerRequest,
        timeout: Duration,
    ) -> Option<VoteResponse<Types>> {
        let (node, vote) = (&self.node, request.vote);
        if !node.recovery.is_log_electable(request.last_log_id) {
            return None;
        }
        let PeerResponse::Vote(response) = node.peers.call_peer(self.target, wrap_request(request), timeout).await
        else {
            return None;
        };
        if response.vote_granted {
            return Some(VoteResponse { vote, ..response });
        }
        if Some(response.vote) <= node.log.read_log().vote {
            return Some(response);
        }
        Some(VoteResponse { vote: node.admit_higher_vote(self.target, response.vote)?, ..response })
    }

    /// Asks for a vote. One that arrives after [`VOTE_TIMEOUT`] counts only once a majority has confirmed theirs, because an
    /// earlier voter can have lost its disk and recovered meanwhile.
    async fn request_saved_vote(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        let start_time = Instant::now();
        let response = self.request_vote(request.clone(), PeerRequest::Vote, SAVE_VOTE_TIMEOUT).await?;
        if !response.vote_granted || start_time.elapsed() <= VOTE_TIMEOUT {
            return Some(response);
        }
        while start_time.elapsed() < SAVE_VOTE_TIMEOUT && self.node.log.read_log().vote == Some(request.vote) {
            if self.is_vote_confirmed(&request).await {
                return Some(response);
            }
            sleep(CONFIRMATION_INTERVAL).await;
        }
        None
    }

    async fn is_vote_confirmed(&self, request: &VoteRequest<Types>) -> bool {
        let node = &self.node;
        let request_confirmation = |id| async move {
            (id, node.peers.call_peer(id, PeerRequest::ConfirmVote(request.clone()), VOTE_TIMEOUT).await)
        };
        let start_time = Instant::now();
        let mut calls = FuturesUnordered::from_iter(node.peers.list_other_ids().into_iter().map(request_confirmation));
        let mut voter_ids = vec![node.host.id];
        while !node.is_majority(|id| voter_ids.contains(&id)) {
            let Some((id, response)) = calls.next().await else { return false };
            voter_ids.extend(matches!(response, PeerResponse::Vote(response) if response.vote_granted).then_some(id));
        }
        // The process can be paused between two of the calls.
        start_time.elapsed() <= VOTE_TIMEOUT
    }

    async fn request_append(&mut self, request: AppendEntriesRequest<Types>) -> Option<AppendResult<Types>> {
        let (vote, prev_log_id, last_log_id) = (request.vote, request.prev_log_id, request.last_log_id());
        // openraft would send again all that the target has copied in a recovery.
        if !request.entries.is_empty()
            && last_log_id < self.target_log_end
            && self.node.log.read_log().list_entries_after(self.target_log_end).is_some()
        {
            return Some(Ok(last_log_id));
        }
        self.target_log_end = None;
        let timeout = compute_page_timeout(request.entries.len());
        let PeerResponse::Append(result) =
            self.node.peers.call_peer(self.target, PeerRequest::Append(request), timeout).await
        else {
            return None;
        };
        let error = match result {
            Ok(log_end) => {
                self.target_log_end = log_end;
                return Some(Ok(last_log_id));
            }
            Err(StreamAppendError::Conflict(_)) => StreamAppendError::Conflict(prev_log_id?),
            Err(StreamAppendError::HigherVote(higher)) if higher > vote => {
                StreamAppendError::HigherVote(self.node.admit_higher_vote(self.target, higher)?)
            }
            Err(StreamAppendError::HigherVote(_)) => return None,
        };
        Some(Err(error.into()))
    }

    fn make_error(&self) -> Unreachable<Types> {
        Unreachable::new(&io::Error::other(format!("replica {} is unavailable", self.target)))
    }
}

impl RaftNetworkV2<Types> for RaftLink {
    type SnapshotData = Descriptor;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.request_append(request).await.ok_or_else(|| self.make_error().into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_saved_vote(request).await.ok_or_else(|| self.make_error().into())
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, PeerRequest::PreVote, VOTE_TIMEOUT).await.ok_or_else(|| self.make_error().into())
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = PeerRequest::CatchUp { vote, purged: self.node.log.read_log().purged };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.node.peers.call_peer(self.target, request, option.soft_ttl()) => match response {
                PeerResponse::CaughtUp => Ok(SnapshotResponse::new(vote)),
                _ => Err(self.make_error().into()),
            },
        }
    }
}
