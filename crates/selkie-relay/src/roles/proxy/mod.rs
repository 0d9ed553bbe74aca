//! Admits phones and forwards their sealed requests.
//!
//! The proxy knows a phone's connection and admission nullifier, and cannot read what it forwards. The relay that opens
//! a request learns only which proxy sent it, under a random stream id that is used once.

mod admission;
mod connection;
mod forwarding;
mod hop_timeouts;
mod limits;
mod marks;
mod passes;
mod shard_pieces;
mod statistics;
#[cfg(test)]
mod tests;
mod tickets;
mod uploaders;
mod view;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{client_frame, proxy_frame};
use selkie_protocol::{Hash, Rejection, RejectionCode, RelayId, Timestamp, wire};
use selkie_rln::Nullifier;

use self::admission::{Member, PendingAdmission};
use self::connection::Connection;
use self::forwarding::{HeldRequests, Stream};
use self::hop_timeouts::HopTimeouts;
use self::limits::{MAX_UNAUTHENTICATED_FRAMES, RECORD_SWEEP_INTERVAL, create_quota_rejection};
use self::statistics::EpochTotals;
use self::watch::Alerts;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::event::{ClientAction, ClientEvent, ConnectionId};
use crate::network::bulk::Destination;
use crate::roles::Role;
use crate::roles::shared::status::Status;

pub(crate) use self::admission::Completion;
pub(crate) use self::passes::{VerifiedPasses, carry_pass_request};

/// How often expired connections and streams are removed.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Proxy {
    max_member_connections: usize,
    member_connection_count: usize,
    connections: BTreeMap<ConnectionId, Connection>,
    /// By admission nullifier. A record exists only once its proof has verified.
    members: BTreeMap<Nullifier, Box<Member>>,
    admission_queue: VecDeque<PendingAdmission>,
    pub passes: passes::PassVerifier,
    is_verifying: bool,
    /// Whether the last batch of admission proofs had a forged one.
    has_forged_admissions: bool,
    /// By target and stream id.
    streams: BTreeMap<(RelayId, u64), Stream>,
    held_requests: HeldRequests,
    hop_timeouts: HopTimeouts,
    shard_pieces: shard_pieces::ShardPieces,
    uploaders: uploaders::Uploaders,
    quorum_alerts: view::QuorumAlerts,
    mark_alerts: marks::MarkAlerts,
    status: Status,
    /// The `rollback_ranges` at the last sweep.
    alerted_ranges: Vec<wire::RollbackRange>,
    /// The part of a view that is the same for every phone. Dropped at each timeout.
    cached_view: Option<wire::View>,
    /// The last one that a phone needed, by its hash.
    compressed_directory: Option<(Hash, Bytes)>,
    alerts: Alerts,
    totals: EpochTotals,
    /// The id and the uptime of each connection's latest `GetStatistics` that waits for a verification of the shards.
    verification_requests: BTreeMap<ConnectionId, (u64, Duration)>,
    next_sweep_time: Duration,
    next_record_sweep_time: Duration,
    is_stopping: bool,
}

impl Proxy {
    pub fn new(max_member_connections: usize, status: Status) -> Self {
        Self { max_member_connections, status, ..Self::default() }
    }

    pub fn set_status(&mut self, status: Status) {
        self.status = status;
    }

    /// Answers the requests that the status's verification of the shards covers, and returns whether others remain.
    pub fn answer_verification_requests(&mut self, context: &mut Context, chain: &Chain) -> bool {
        let verification_time = self.status.shards.verification_time;
        let requests = self.verification_requests.extract_if(.., |_, &mut (_, time)| Some(time) < verification_time);
        for (id, (request_id, _)) in Vec::from_iter(requests) {
            let statistics = self.totals.build_statistics(context, chain, &self.status);
            let statistics = wire::Statistics { has_verified_shards: true, ..statistics };
            self.send_frame(context, id, request_id, proxy_frame::Body::Statistics(statistics));
        }
        !self.verification_requests.is_empty()
    }

    pub fn handle_client_event(&mut self, context: &mut Context, chain: &Chain, event: ClientEvent) {
        match event {
            ClientEvent::Connected(id) if self.is_stopping => context.act_on_client(ClientAction::Close(id)),
            ClientEvent::Connected(id) => _ = self.connections.insert(id, Connection::new(id, context.uptime)),
            ClientEvent::Frame(id, frame) => match self.count_frame(context, id) {
                Ok(()) => self.dispatch_frame(context, chain, id, frame),
                Err(rejection) => {
                    self.refuse_request(context, id, frame.request_id, rejection);
                    self.close_connection(context, id);
                }
            },
            ClientEvent::Disconnected(id) => self.remove_connection(context, id),
        }
    }

    /// Asks the phones to move their placeholders to other proxies and to leave. It closes the connections that have none.
    pub fn announce_stop(&mut self, context: &mut Context) {
        if std::mem::replace(&mut self.is_stopping, true) {
            return;
        }
        let is_regular =
            |connection: &Connection| connection.member.is_some() && connection.purpose == connection::Purpose::Regular;
        for (id, is_regular) in Vec::from_iter(self.connections.iter().map(|(&id, other)| (id, is_regular(other)))) {
            match is_regular {
                true => self.send_frame(context, id, 0, proxy_frame::Body::Stopping(wire::Stopping {})),
                false => self.close_connection(context, id),
            }
        }
    }

    pub fn has_phones(&self) -> bool {
        !self.connections.is_empty()
    }

    fn count_frame(&mut self, context: &Context, id: ConnectionId) -> Result<(), Rejection> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        connection.last_activity_time = context.uptime;
        connection.frame_count += 1;
        match connection.member.and_then(|nullifier| self.members.get_mut(&nullifier)) {
            Some(member) => (member.quotas.frames.try_take(context.uptime, 1.0).then_some(()))
                .ok_or_else(|| create_quota_rejection("the member sends frames too fast".into())),
            None if connection.frame_count > MAX_UNAUTHENTICATED_FRAMES => Err(create_quota_rejection(format!(
                "a connection carries at most {MAX_UNAUTHENTICATED_FRAMES} frames before its admission"
            ))),
            None => Ok(()),
        }
    }

    fn dispatch_frame(&mut self, context: &mut Context, chain: &Chain, id: ConnectionId, frame: wire::ClientFrame) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some(backlog) = &mut connection.backlog {
            return backlog.push(frame);
        }
        connection.send_deferred_frames(context);
        let request_id = frame.request_id;
        let result = match frame.body {
            Some(client_frame::Body::Cancel(_)) => return self.cancel_request(context, id, request_id),
            Some(client_frame::Body::Keepalive(keepalive)) => {
                return connection.send_frame(context, request_id, proxy_frame::Body::Keepalive(keepalive));
            }
            Some(client_frame::Body::Alarm(wire::Alarm { time_ms })) => {
                return connection.alarm_time = (time_ms > 0).then_some(Timestamp(time_ms));
            }
            Some(client_frame::Body::ShardPiece(piece)) if connection.member.is_some() => {
                connection.send_frame(context, 0, proxy_frame::Body::Keepalive(wire::Keepalive {}));
                context.bulk.record_upload(context.uptime, piece.len());
                if !self.shard_pieces.has_piece(id) {
                    self.update_upload_rate(context, chain, id);
                }
                let closed_ids = self.shard_pieces.add_piece(id, &piece);
                return closed_ids.into_iter().for_each(|id| self.close_connection(context, id));
            }
            Some(client_frame::Body::ShardPiece(_)) => return self.close_connection(context, id),
            // A refusal would seem to end the open request with this id.
            _ if connection.requests.by_id().contains_key(&request_id) => return self.close_connection(context, id),
            Some(
                client_frame::Body::Ticket(ref ticket)
                | client_frame::Body::Forward(wire::Forward { ticket: Some(ref ticket), .. }),
            ) if !connection.spend_ticket(context, &mut self.members, request_id, ticket) => {
                return self.close_connection(context, id);
            }
            Some(client_frame::Body::Ticket(_)) => return,
            Some(client_frame::Body::GetView(request)) => {
                connection.view_height = chain.get_height();
                self.send_view(context, chain, id, request_id, &request)
            }
            Some(client_frame::Body::GetStatistics(wire::GetStatistics { verifies_shards: true })) => {
                self.verification_requests.insert(id, (request_id, context.uptime));
                return;
            }
            Some(client_frame::Body::GetStatistics(_)) => {
                let statistics = self.totals.build_statistics(context, chain, &self.status);
                return connection.send_frame(context, request_id, proxy_frame::Body::Statistics(statistics));
            }
            Some(client_frame::Body::Admit(admit)) => self.start_admission(context, chain, id, request_id, &admit),
            Some(client_frame::Body::Forward(forward)) => self.accept_forward(context, chain, id, request_id, forward),
            Some(client_frame::Body::Watch(watch)) => self.set_watch(id, watch),
            None => Err(Rejection::malformed("the frame's body is missing or unknown")),
        };
        if let Err(rejection) = result {
            self.refuse_request(context, id, request_id, rejection);
        }
    }

    fn send_frame(&mut self, context: &mut Context, id: ConnectionId, request_id: u64, body: proxy_frame::Body) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.send_frame(context, request_id, body);
        }
    }

    /// Ends a request with `rejection`. A bad proof also ends the connection, so each costs its sender a handshake.
    fn refuse_request(&mut self, context: &mut Context, id: ConnectionId, request_id: u64, rejection: Rejection) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let is_bad_proof = rejection.code == RejectionCode::BadProof;
        connection.requests.remove(request_id);
        connection.send_refusal(context, request_id, rejection);
        if is_bad_proof {
            self.close_connection(context, id);
        }
    }

    fn close_connection(&mut self, context: &mut Context, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.send_deferred_frames(context);
            self.remove_connection(context, id);
            context.act_on_client(ClientAction::Close(id));
        }
    }

    fn remove_connection(&mut self, context: &mut Context, id: ConnectionId) {
        let Some(connection) = self.connections.remove(&id) else { return };
        self.shard_pieces.take_pieces(id);
        self.verification_requests.remove(&id);
        context.bulk.remove_destination(Destination::Phone(id.0));
        if let Some(member) = connection.member.and_then(|nullifier| self.members.get_mut(&nullifier)) {
            member.remove_connection(context.uptime, id);
            self.member_connection_count -= 1;
        }
        for (&request_id, request) in connection.requests.by_id() {
            self.abandon_request(context, id, request_id, request);
        }
    }

    fn remove_expired_state(&mut self, context: &mut Context) {
        let expired = self.connections.iter().filter(|(_, connection)| connection.is_expired(context));
        for id in expired.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.close_connection(context, id);
        }
        self.end_expired_streams(context);
        if context.uptime >= self.next_record_sweep_time {
            self.next_record_sweep_time = context.uptime + RECORD_SWEEP_INTERVAL;
            self.members.retain(|_, member| !member.is_expired(context));
        }
    }
}

impl Role for Proxy {
    fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        self.cached_view = None;
        self.totals.advance_epoch(context.now.epoch(), &context.counters, &context.peers.own_heartbeat);
        if context.is_due(self.next_sweep_time) {
            self.next_sweep_time = context.uptime + SWEEP_INTERVAL;
            self.remove_expired_state(context);
            self.connections.values_mut().for_each(|connection| connection.send_due_alarm(context));
            self.send_reachability_alerts(context, chain);
            self.send_rollback_alerts(context);
            self.send_mark_alerts(context, chain);
            self.passes.start_batch(context);
        }
    }

    fn flush(&mut self, context: &mut Context, chain: &Chain) {
        self.send_quorum_alerts(context, chain);
        self.release_held_requests(context);
        self.refuse_unconfirmed_messages(context);
        self.verify_queued_admissions(context);
        self.send_alerts(context);
    }

    fn handle_unreachable(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.cached_view = None;
        // A congested fanout still delivers, and its subscriptions' replays would add to the congestion.
        if !context.peers.is_congested(peer) {
            self.end_streams_to(context, peer);
            self.queue_alert(context, peer);
        }
    }
}
