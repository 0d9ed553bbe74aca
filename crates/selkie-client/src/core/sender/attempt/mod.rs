//! One envelope under one nullifier, sent with the same bytes to one coordinator after another.

mod replies;
mod routing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Envelope, Epoch, MAX_STORE_BATCH_DELAY, RelayId, RequestKind, Roster, Timestamp};
use selkie_rln::MerkleRoot;

pub use self::replies::Outcome;
use self::replies::SuspectRefusal;
pub use self::routing::Groups;
use super::backlog::{Backlog, Turn};
use super::reservation_state::{Credentials, ReservationState};
use crate::core::RequestId;
use crate::core::context::{Context, SLOW_ANSWER_TIMEOUT};
use crate::core::requests::{Priority, Requests, Route, Schedule};
use crate::{NetworkView, PreparedProof, Result};

/// Added to the round trips for verification and two fsyncs, before the message also goes to the next coordinator.
const HEDGE_MARGIN: Duration = Duration::from_millis(150);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const MAX_HEDGED_REQUESTS: usize = 3;
/// An open request.
pub struct Request {
    id: RequestId,
    sent_time: Timestamp,
    turn: Turn,
    second_hop: Option<RelayId>,
}

pub struct Attempt {
    pub envelope: Envelope,
    pub roster: Arc<Roster>,
    credentials: Credentials,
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
    pub fn new(
        envelope: Envelope,
        credentials: Credentials,
        prepared: Box<dyn PreparedProof>,
        roster: Arc<Roster>,
    ) -> Self {
        Self {
            credentials,
            reservation: ReservationState::Requested(Some(prepared)),
            envelope,
            roster,
            requests: Vec::new(),
            request_count: 0,
            coordinator_index: 0,
            second_hop_counts: BTreeMap::new(),
            reservation_hop: None,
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

    pub fn get_groups(&self) -> Groups<'_> {
        let validators = self.roster.get_validators(&self.envelope.ballot().nullifier);
        Groups::new(&self.roster, validators, self.roster.get_stores(self.envelope.tag().prefix()))
    }

    /// Returns the epoch and the root of the proof.
    pub fn get_root(&self) -> (Epoch, MerkleRoot) {
        (self.envelope.epoch(), self.credentials.claim.root)
    }

    pub fn message_id(&self) -> u16 {
        self.credentials.claim.message_id
    }

    /// Whether a request that can still be stored has carried the share.
    pub fn has_unresolved_share(&self) -> bool {
        self.reservation.is_granted() && self.unresolved_count > 0
    }

    pub fn has_open_request(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Whether a request has failed, or was late enough for a hedge.
    pub fn has_failed_request(&self) -> bool {
        self.failure_count > 0 || self.request_count > 1
    }

    /// Whether the last request's proxy is silent or cut off.
    pub fn is_stalled(&self, now: Timestamp, requests: &Requests) -> bool {
        self.requests.last().is_some_and(|request| requests.is_stalled(now, request.id))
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
        let open_id = self.requests.last().map(|request| request.id);
        let turn = match (self.planned_turn, open_id) {
            _ if is_in_backlog || backlog.is_paced(self.request_count) => Turn::Paced,
            (Some(turn), _) => turn,
            (None, _) if self.is_stalled(context.now, requests) => Turn::Replacement,
            (None, Some(_)) => Turn::Hedge,
            (None, None) => Turn::Retry,
        };
        let is_due = requests.is_request_due(context, open_id, self.next_send_time)
            && requests.has_upload_capacity(context.now, self.envelope.payload().len());
        (is_due && (turn != Turn::Paced || backlog.is_send_due(context))).then_some(turn)
    }

    pub fn cancel_requests(&mut self, context: &mut Context, requests: &mut Requests) {
        for request in self.requests.drain(..) {
            requests.cancel_request(context, request.id);
        }
    }

    /// Sends the message to the next coordinator, and returns whether a proxy could take it. `usual_latency` is what
    /// recent messages took, with a margin.
    pub fn send_next(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        view: &NetworkView,
        turn: Turn,
        usual_latency: Duration,
    ) -> Result<bool> {
        let coordinators: Vec<_> = self.roster.list_coordinators(&self.envelope.ballot().nullifier).cloned().collect();
        let get_coordinator = |index: usize| &coordinators[index % coordinators.len()];
        let Some(proxy) = self.choose_proxy(context, requests, view, get_coordinator(self.coordinator_index).id)?
        else {
            return Ok(false);
        };
        let (proxy_id, connection_id, proxy_round_trip) =
            (proxy.relay.id, proxy.connection_id, proxy.round_trip.get_mean());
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
        self.open_request(context, requests, &route, second_hop.as_ref().map(|relay| relay.id), turn);

        // The votes and the write take up to three more one-way trips. The payload crosses two links before it is copied.
        let second_hop_time = second_hop.map_or(Duration::ZERO, |relay| {
            let is_detour = relay.region != route.target.region;
            self.envelope.estimate_transfer_time() + view.get_round_trip(&relay.region) * u32::from(is_detour)
        });
        let path_time = proxy_round_trip
            + second_hop_time
            + view.get_round_trip(&route.target.region)
            + view.get_longest_round_trip() * 3 / 2
            + 2 * self.envelope.estimate_transfer_time();
        // A paced request's hedge would displace another phone's retry.
        let min_delay = if turn == Turn::Paced { SLOW_ANSWER_TIMEOUT } else { context.get_min_hedge_delay() };
        // Later hedges follow a failure, and do not wait for the stores' batches.
        let margin = if self.requests.len() == 1 { HEDGE_MARGIN + MAX_STORE_BATCH_DELAY } else { HEDGE_MARGIN };
        let hedge_delay = (path_time + margin).max(usual_latency).max(min_delay) * self.requests.len() as u32;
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
        let schedule = Schedule::Publish(priority, second_hop);
        let publish = self.reservation.build_request(&self.credentials, &self.envelope);
        let id = requests.send_request(context, route, RequestKind::Publish, &publish, schedule);
        // The probe shares the request's packet, and exposes a silent proxy long before an acceptance is late.
        if turn != Turn::Paced && !context.is_overloaded() {
            requests.probe_request_proxy(context, id);
        }
        self.requests.push(Request { id, sent_time: context.now, turn, second_hop });
        self.request_count += 1;
        self.unresolved_count += 1;
    }
}
