//! The requests under one id: first its reservation, then one envelope, each with the same bytes to one coordinator after
//! another. A placeholder's attempt ends with the reservation, and a part's with its certificate.

mod replies;
mod reserving;
mod routing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Envelope, Epoch, MAX_STORE_BATCH_DELAY, RelayId, RequestKind, Roster, Ticket, Timestamp};
use selkie_rln::MerkleRoot;

pub use self::replies::Outcome;
use self::replies::SuspectRefusal;
pub use self::reserving::{Message, Subject};
pub use self::routing::Groups;
use super::backlog::{Backlog, Turn};
use super::reservation_state::{Placeholder, ReservableId, ReservationState};
use crate::core::context::{Context, SLOW_ANSWER_TIMEOUT};
use crate::core::requests::{Priority, Requests, Route, Schedule};
use crate::core::{ConnectionId, RequestId};
use crate::timing::DelayEstimator;
use crate::{NetworkView, Result};

/// Added to the round trips for verification and two fsyncs, before the message also goes to the next coordinator.
const HEDGE_MARGIN: Duration = Duration::from_millis(150);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const MAX_HEDGED_REQUESTS: usize = 3;
/// What recent requests took.
#[derive(Default)]
pub struct Latencies {
    reservation: DelayEstimator,
    message: DelayEstimator,
}

/// An open request.
pub struct Request {
    id: RequestId,
    sent_time: Timestamp,
    turn: Turn,
    connection_id: ConnectionId,
    second_hop: Option<RelayId>,
}

pub struct Attempt {
    pub id: ReservableId,
    /// `None` for a placeholder.
    message: Option<Message>,
    pub roster: Arc<Roster>,
    reservation: ReservationState,
    /// Oldest first.
    requests: Vec<Request>,
    request_count: u32,
    /// How many coordinators of the nullifier's order were tried or skipped.
    coordinator_index: usize,
    /// The number of requests through each second hop.
    second_hop_counts: BTreeMap<RelayId, u32>,
    /// The second hop of the granted reservation, until the share follows it. Another would also learn the message's proxy.
    reservation_hop: Option<RelayId>,
    /// The connection that has brought the grants. A proxy that withholds replies would otherwise delay the message twice.
    reservation_connection_id: Option<ConnectionId>,
    pub next_send_time: Timestamp,
    failure_count: u32,
    /// The refusals as unreachable that have added no backoff.
    reroute_count: u32,
    /// The next request's turn, unless the backlog paces it. Without one, it is a hedge or a retry.
    planned_turn: Option<Turn>,
    pub no_quorum_count: u32,
    /// Requests that have left and got no confirmed final refusal. Each may still be stored.
    unresolved_count: u32,
    suspect_refusal: Option<SuspectRefusal>,
    /// The last request's proxy, and how many requests in a row it has carried since the last sealed answer.
    unanswered: Option<(RelayId, u32)>,
}

impl Attempt {
    pub fn new(id: ReservableId, message: Option<Message>, reservation: ReservationState, roster: Arc<Roster>) -> Self {
        Self {
            id,
            message,
            reservation,
            roster,
            requests: Vec::new(),
            request_count: 0,
            coordinator_index: 0,
            second_hop_counts: BTreeMap::new(),
            reservation_hop: None,
            reservation_connection_id: None,
            next_send_time: Timestamp(0),
            failure_count: 0,
            reroute_count: 0,
            planned_turn: Some(Turn::First),
            no_quorum_count: 0,
            unresolved_count: 0,
            suspect_refusal: None,
            unanswered: None,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.id.epoch
    }

    pub fn envelope(&self) -> Option<&Envelope> {
        match &self.message.as_ref()?.subject {
            Subject::Envelope(envelope) => Some(envelope),
            Subject::Part(_) => None,
        }
    }

    /// A placeholder or a part has no group of stores, so its cell stands for both groups.
    pub fn get_groups(&self) -> Groups<'_> {
        let validators = self.roster.get_validators(&self.id.nullifier);
        let stores = self.envelope().map_or(validators, |envelope| self.roster.get_stores(envelope.tag().prefix()));
        Groups::new(&self.roster, validators, stores)
    }

    /// Returns the epoch and the root of the proof.
    pub fn get_root(&self) -> Option<(Epoch, MerkleRoot)> {
        self.message.as_ref().map(|message| (self.epoch(), message.claim.root))
    }

    /// Whether a request that can still be stored has carried the share.
    pub fn has_unresolved_share(&self) -> bool {
        self.message.as_ref().is_some_and(|message| message.proof.is_some()) && self.unresolved_count > 0
    }

    /// Whether the next request carries the share.
    pub fn has_share_next(&self) -> bool {
        !self.reservation.is_requested()
    }

    /// Returns the envelope, unless the next request is a reservation.
    fn get_next_envelope(&self) -> Option<&Envelope> {
        self.envelope().filter(|_| !self.reservation.is_requested())
    }

    /// Makes `coordinator_id`, which has brought the grants, the target of the next request.
    pub fn set_coordinator(&mut self, coordinator_id: RelayId) {
        let mut coordinators = self.roster.list_coordinators(&self.id.nullifier);
        self.coordinator_index = coordinators.position(|relay| relay.id == coordinator_id).unwrap_or(0);
    }

    pub fn has_open_request(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Whether a request has failed, or was late enough for a hedge.
    pub fn has_failed_request(&self) -> bool {
        self.failure_count > 0 || self.request_count > 1
    }

    /// Whether no request is late, and none waits for a retry. One that has been rerouted is no slower than a new one.
    pub fn is_on_schedule(&self) -> bool {
        match self.requests.len() {
            0 => self.planned_turn.is_some(),
            open_count => open_count == 1 && self.no_quorum_count == 0,
        }
    }

    /// Returns the placeholder that the attempt's requests ask for.
    pub fn get_requested_placeholder(&self) -> Option<Placeholder> {
        if let ReservationState::PlaceholderRequested(placeholder) = self.reservation {
            Some(placeholder)
        } else {
            None
        }
    }

    /// Whether the last request's proxy is silent or cut off.
    pub fn is_stalled(&self, now: Timestamp, requests: &Requests) -> bool {
        self.requests.last().is_some_and(|request| requests.is_stalled(now, request.id))
    }

    pub fn has_request(&self, request_id: RequestId) -> bool {
        self.requests.iter().any(|request| request.id == request_id)
    }

    /// Removes and returns the request `request_id`, if this attempt has it open.
    pub fn take_request(&mut self, request_id: RequestId) -> Option<Request> {
        self.requests.extract_if(.., |request| request.id == request_id).next()
    }

    /// Classifies the next request if it should leave: its time has come, or the last one's proxy has stopped answering.
    pub fn get_due_turn(
        &self,
        context: &mut Context,
        requests: &Requests,
        backlog: &Backlog,
        is_in_backlog: bool,
    ) -> Option<Turn> {
        if matches!(self.reservation, ReservationState::PlaceholderSpent(..)) {
            return None;
        }
        let byte_count = self.get_next_envelope().map_or(0, |envelope| envelope.payload().len());
        let open_id = self.requests.last().map(|request| request.id);
        let turn = match (self.planned_turn, open_id) {
            _ if is_in_backlog || backlog.is_paced(self.request_count) => Turn::Paced,
            (Some(turn), _) => turn,
            (None, _) if self.is_stalled(context.now, requests) => Turn::Replacement,
            (None, Some(_)) => Turn::Hedge,
            (None, None) => Turn::Retry,
        };
        let is_due = requests.is_request_due(context, open_id, self.next_send_time)
            && requests.has_upload_capacity(context.now, byte_count);
        (is_due && (turn != Turn::Paced || backlog.is_send_due(context))).then_some(turn)
    }

    pub fn cancel_requests(&mut self, context: &mut Context, requests: &mut Requests) {
        for request in self.requests.drain(..) {
            requests.cancel_request(context, request.id);
        }
    }

    /// Sends the next request to the next coordinator, and returns whether it has left.
    pub fn send_next(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        view: &NetworkView,
        turn: Turn,
        latencies: &Latencies,
    ) -> Result<bool> {
        let coordinators: Vec<_> = self.roster.list_coordinators(&self.id.nullifier).cloned().collect();
        let get_coordinator = |index: usize| &coordinators[index % coordinators.len()];
        let Some(proxy) =
            self.choose_proxy(context, requests, view, self.get_groups(), get_coordinator(self.coordinator_index).id)?
        else {
            return Ok(false);
        };
        let (proxy_id, connection_id, proxy_round_trip) =
            (proxy.relay.id, proxy.connection_id, proxy.round_trip.get_mean());
        let ticket = self.spend_placeholder(context, requests, connection_id);
        if ticket.is_none() && matches!(self.reservation, ReservationState::PlaceholderSpent(..)) {
            return Ok(false);
        }
        let index = (self.coordinator_index..self.coordinator_index + coordinators.len())
            .min_by_key(|&index| {
                let relay_id = get_coordinator(index).id;
                (
                    relay_id == proxy_id,
                    !view.is_reachable(relay_id),
                    requests.connections.is_avoided(context.now, relay_id),
                )
            })
            .expect("a group is not empty");
        let route = Route { connection_id, target: get_coordinator(index).clone() };
        self.coordinator_index = index + 1;
        let previous = self.unanswered.filter(|&(relay_id, _)| relay_id == proxy_id);
        self.unanswered = Some((proxy_id, previous.map_or(1, |(_, count)| count + 1)));
        let second_hop = self.draw_second_hop(context, requests, &route.target);
        self.open_request(context, requests, &route, second_hop.as_ref().map(|relay| relay.id), ticket, turn);

        // Grants take a round trip, and votes and the write up to three one-way trips. A payload crosses two links before it
        // is copied, and waits for the stores' batches.
        let longest_round_trip = view.get_longest_round_trip();
        let (cell_time, transfer_time, batch_delay, usual_latency) = match self.get_next_envelope() {
            None => (longest_round_trip, Duration::ZERO, Duration::ZERO, latencies.reservation),
            Some(envelope) => (
                longest_round_trip * 3 / 2,
                envelope.estimate_transfer_time(),
                MAX_STORE_BATCH_DELAY,
                latencies.message,
            ),
        };
        let second_hop_time = second_hop.map_or(Duration::ZERO, |relay| {
            let is_detour = relay.region != route.target.region;
            transfer_time + view.get_round_trip(&relay.region) * u32::from(is_detour)
        });
        let path_time = proxy_round_trip
            + second_hop_time
            + view.get_round_trip(&route.target.region)
            + cell_time
            + 2 * transfer_time;
        // A paced request's hedge would displace another phone's retry.
        let min_delay = if turn == Turn::Paced { SLOW_ANSWER_TIMEOUT } else { context.get_min_hedge_delay() };
        // Later hedges follow a failure, and do not wait for the stores' batches.
        let margin = HEDGE_MARGIN + batch_delay * u32::from(self.requests.len() == 1);
        let hedge_delay =
            (path_time + margin).max(usual_latency.get_timeout()).max(min_delay) * self.requests.len() as u32;
        // After several losses the remaining cells are busy. A placeholder is requested ahead of its message, so its hedge can wait.
        let can_wait = self.message.is_none() && view.unreachable_member_count > 1;
        let hedge_delay = hedge_delay * if can_wait { 2 } else { 1 };
        self.next_send_time = context.now + hedge_delay.min(MAX_HEDGE_DELAY.max(2 * path_time));
        context.wake_at(self.next_send_time);
        Ok(true)
    }

    fn open_request(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        route: &Route,
        second_hop: Option<RelayId>,
        ticket: Option<Ticket>,
        turn: Turn,
    ) {
        if !self.requests.is_empty() {
            requests.connections.probe_all(context);
        }
        if self.requests.len() >= MAX_HEDGED_REQUESTS {
            requests.cancel_request(context, self.requests.remove(0).id);
        }
        self.planned_turn = None;
        let priority = match turn {
            // A replacement adds no load, and the small windows of retries could not take a failed relay's messages.
            Turn::First | Turn::Replacement => Priority::First,
            Turn::Hedge => Priority::Hedge,
            Turn::Diversion | Turn::Retry | Turn::Paced => Priority::Retry,
        };
        let schedule = Schedule::Publish(priority, second_hop, ticket);
        let publish = self.build_request(route.target.id);
        let id = requests.send_request(context, route, RequestKind::Publish, &publish, schedule);
        if let Some((ticket, proxy)) = ticket.zip(requests.connections.find_proxy_mut(route.connection_id)) {
            proxy.expect_echo(context, ticket);
        }
        // The probe shares the request's packet, and exposes a silent proxy long before an acceptance is late.
        if turn != Turn::Paced && !context.is_overloaded() {
            requests.probe_request_proxy(context, id);
        }
        self.requests.push(Request {
            id,
            sent_time: context.now,
            turn,
            connection_id: route.connection_id,
            second_hop,
        });
        self.request_count += 1;
        self.unresolved_count += 1;
    }
}
