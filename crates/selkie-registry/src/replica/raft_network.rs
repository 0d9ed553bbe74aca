//! openraft's RPCs, as calls between replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use selkie_protocol::RelayId;

use super::messages::{PeerRequest, PeerResponse};
use super::peers::Peers;
use crate::raft::snapshot_store::Descriptor;
use crate::raft::state_machine::Snapshot;
use crate::raft::{Types, Vote};

/// A vote that takes longer does not count. Recovery relies on this bound.
pub const VOTE_TIMEOUT: Duration = Duration::from_secs(1);
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);
/// The receiver's download outlasts this, and openraft asks again until it is done.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Creates a [`RaftLink`] for each replica.
pub struct RaftNetwork(pub Arc<Peers>);

/// The RPCs to one replica.
pub struct RaftLink {
    peers: Arc<Peers>,
    target: RelayId,
}

impl RaftNetworkFactory<Types> for RaftNetwork {
    type Network = RaftLink;

    async fn new_client(&mut self, target: u32, _: &()) -> RaftLink {
        RaftLink { peers: self.0.clone(), target: RelayId(target) }
    }
}

impl RaftLink {
    async fn request_vote(&self, request: PeerRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.peers.call_peer(self.target, request, VOTE_TIMEOUT).await {
            PeerResponse::Vote(response) => Ok(response),
            _ => Err(self.make_error().into()),
        }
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
        match self.peers.call_peer(self.target, PeerRequest::Append(request), APPEND_TIMEOUT).await {
            PeerResponse::Append(result) => Ok(result.map_err(Into::into)),
            _ => Err(self.make_error().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(PeerRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(PeerRequest::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = PeerRequest::InstallSnapshot { vote, descriptor: snapshot.snapshot };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.peers.call_peer(self.target, request, INSTALL_TIMEOUT) => match response {
                PeerResponse::SnapshotInstalled(vote) => Ok(SnapshotResponse::new(vote)),
                _ => Err(self.make_error().into()),
            },
        }
    }
}
