//! One envelope under one nullifier, sent with the same bytes to one coordinator after another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    Envelope, Epoch, Group, MAX_STORE_BATCH_DELAY, Rejection, RejectionCode, RelayId, RelayInfo, RequestKind,
    RetryClass, Roster, Timestamp, WRITE_QUORUM,
};
use selkie_rln::MerkleRoot;

use super::backlog::{Backlog, Turn};
use super::reservation_state::{Credentials, ReservationOutcome, ReservationState};
use super::sending::BLOCKED_VIEW_INTERVAL;
use crate::core::RequestId;
use crate::core::connections::{MIN_SEPARATING_ROSTER, Proxy};
use crate::core::context::{Context, SLOW_ANSWER_TIMEOUT};
use crate::core::requests::{Priority, Reply, Requests, Route, Schedule};
use crate::core::second_hops::list_second_hops;
use crate::error::{make_retryable, reject_unexpected_reply};
use crate::view::draw_relay;
use crate::{NetworkView, PreparedProof, Result};

/// Added to the round trips for verification and two fsyncs, before the message also goes to the next coordinator.
const HEDGE_MARGIN: Duration = Duration::from_millis(150);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
const MAX_HEDGED_REQUESTS: usize = 3;
/// After this many requests in a row through one proxy without a sealed answer, the next takes another, even a new one.
const MAX_UNANSWERED_REQUESTS: u32 = 4;
/// This many refusals as unreachable add no backoff. Each rules out a path, and costs no verification.
const MAX_PROMPT_REROUTES: u32 = 3;
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(60)..Duration::from_secs(2);
const STORAGE_FULL_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(32);

/// The validators and stores of a message.
#[derive(Clone, Copy)]
pub struct Groups<'a> {
    pub validators: Group<'a>,
    pub stores: Group<'a>,
    /// Whether the roster is large enough that the proxy must be in neither.
    pub is_strict: bool,
}

impl<'a> Groups<'a> {
    pub fn new(roster: &'a Roster, validators: Group<'a>, stores: Group<'a>) -> Self {
        Self { validators, stores, is_strict: roster.relays().len() >= MIN_SEPARATING_ROSTER }
    }

    /// In how many of the groups `proxy` would see both the phone's address and its message.
    pub fn count_overlaps(&self, proxy: &Proxy) -> usize {
        [self.validators, self.stores].iter().filter(|group| group.contains(proxy.relay.id)).count()
    }
}

/// What a reply means for the message.
pub enum Outcome {
    Undecided,
    /// With the time that the request took.
    Accepted(Duration),
    /// The reachable stores have the message, and are too few for an acceptance.
    PartlyStored,
    /// A relay has refused the message as overload.
    Deferred,
    /// The channel is over its limit.
    ChannelLimited,
    /// The stores have no room for the message's size class.
    StorageFull,
    /// The proof's root is too old. The same id can carry a new proof.
    StaleRoot,
    /// Another device of the member has reserved or used the nullifier.
    Conflict,
    /// Two coordinators agree that this envelope cannot succeed.
    Refused(Rejection),
}

/// A final refusal that one lying relay can have written, so that others must confirm it with the same code.
struct SuspectRefusal {
    code: RejectionCode,
    /// The relays that can have written its first occurrence.
    author_ids: Vec<RelayId>,
    request_count: u32,
}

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
    /// The failures that [`MAX_PROMPT_REROUTES`] covers.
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

    /// Draws the relay from which `coordinator` gets the next request, if the roster is large enough. It is outside both
    /// groups, whose members could match the message with its proxy by time. If possible it is no fanout of the epoch,
    /// and in the coordinator's region.
    ///
    /// The draw must not depend on the proxies, so it can give the request's own, which the coordinator cannot tell.
    fn draw_second_hop(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        coordinator: &RelayInfo,
    ) -> Option<Arc<RelayInfo>> {
        let reservation_hop = self.reservation_hop.take();
        let (Groups { validators, stores, .. }, now) =
            (Some(self.get_groups()).filter(|groups| groups.is_strict)?, context.now);
        let hop_ids = list_second_hops(requests.view().directory(), self.envelope.epoch());
        let is_retry = self.has_failed_request();
        let second_hop = draw_relay(requests.view().directory(), self.envelope.epoch(), &mut context.rng, |relay| {
            let is_outside_cell_regions = validators.members().all(|member| member.region != relay.region);
            let distance = (relay.region != coordinator.region, is_outside_cell_regions);
            let health = (requests.connections.is_avoided(now, relay.id), self.second_hop_counts.get(&relay.id));
            // A retry can follow a cut, which the cell's regions are the likeliest to share with the coordinator.
            let role = (is_retry && is_outside_cell_regions, !hop_ids.contains(&relay.id));
            let rank =
                (reservation_hop != Some(relay.id), health, role, distance, self.roster.is_coordinator(relay.id));
            (requests.connections.is_undisputed(relay.id)
                && !validators.contains(relay.id)
                && !stores.contains(relay.id))
            .then_some(rank)
        })?;
        *self.second_hop_counts.entry(second_hop.id).or_default() += 1;
        Some(second_hop)
    }

    /// Returns the best proxy for a request to `coordinator_id`. In a large roster it opens one if none qualifies.
    fn choose_proxy<'a>(
        &self,
        context: &mut Context,
        requests: &'a mut Requests,
        view: &NetworkView,
        coordinator_id: RelayId,
    ) -> Result<Option<&'a Proxy>> {
        let groups = self.get_groups();
        let withholder = self.unanswered.filter(|&(_, count)| count >= MAX_UNANSWERED_REQUESTS).map(|(id, _)| id);
        // An isolated proxy answers probes. One other proxy's word against it counts only after an unanswered request.
        let (now, last_proxy) = (context.now, self.unanswered.map(|(id, _)| id));
        let isolated = requests.connections.list_proxies().filter(|proxy| {
            let has_failed = last_proxy == Some(proxy.relay.id) || proxy.get_recent_failure(now).is_some();
            let lost_count = proxy.view.as_ref().map_or(0, |own_view| own_view.unreachable_member_count);
            let reaches_fewer = lost_count > view.unreachable_member_count + self.roster.relays().len() / 4;
            requests.connections.is_cut_off(now, proxy)
                || (has_failed && (reaches_fewer || !view.is_reachable(proxy.relay.id)))
        });
        let isolated_ids = Vec::from_iter(isolated.map(|proxy| proxy.relay.id));
        let is_isolated = |proxy: &Proxy| isolated_ids.contains(&proxy.relay.id);
        let needs_replacement = |proxy: &Proxy| withholder == Some(proxy.relay.id) || is_isolated(proxy);
        let needs_outside_proxy = groups.is_strict
            && requests.connections.require_proxy_outside(
                context,
                [groups.validators, groups.stores],
                needs_replacement,
            )?;
        let late_proxy = self
            .requests
            .last()
            .and_then(|request| requests.find_request_proxy(request.id))
            .map(|proxy| proxy.relay.id);
        let connection_id = requests.connections.choose_epoch_proxy(context, self.envelope.epoch(), |proxy| {
            let overlap_count = groups.count_overlaps(proxy);
            let is_suspect = [late_proxy, withholder].contains(&Some(proxy.relay.id));
            // The proxy yields to the coordinator, because skipped coordinators would hint at the phone's proxy.
            let rank = (is_suspect, proxy.relay.id == coordinator_id, overlap_count);
            let is_excluded = needs_outside_proxy && (overlap_count > 0 || is_isolated(proxy));
            (proxy.is_admitted() && !proxy.is_overdue(now) && !is_excluded).then_some(rank)
        });
        Ok(connection_id.and_then(|connection_id| requests.connections.find_proxy(connection_id)))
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

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        backlog: &mut Backlog,
        Request { sent_time, turn, second_hop, .. }: Request,
        mut reply: Reply,
    ) -> Outcome {
        self.unanswered.take_if(|_| reply.forwarder.is_none());
        let checker = &context.environment.cache.signatures;
        match self.reservation.decide_reservation(&self.credentials, &self.envelope, &self.roster, checker, &reply) {
            Some(ReservationOutcome::Granted) => {
                self.restart_requests(context, requests, reply.target);
                self.reservation_hop = second_hop;
                backlog.record_reservation(turn);
                return Outcome::Undecided;
            }
            Some(ReservationOutcome::Conflict) => return Outcome::Conflict,
            Some(ReservationOutcome::NoQuorum) => {
                reply.body = Err(Rejection::new(RejectionCode::NoQuorum, "the reservation lacks a quorum of grants"));
            }
            None => {}
        }
        let rejection = match reply.body {
            Ok(body) => match (self.verify_receipts(context, &body), body) {
                (Ok(()), reply::Body::PartlyStored(partial)) => {
                    return self.handle_partial_result(context, requests, backlog, turn, &partial);
                }
                (Ok(()), _) => {
                    backlog.record_progress(context, turn);
                    return Outcome::Accepted(context.now.duration_since(sent_time));
                }
                (Err(rejection), _) => {
                    requests.cancel_request(context, reply.request_id);
                    requests.connections.avoid_relay(context.now, reply.target);
                    make_retryable(rejection)
                }
            },
            Err(rejection) => rejection,
        };
        tracing::debug!(%rejection, "publish request failed");
        // A coordinator's sealed `QuotaExceeded` concerns one channel, so the phone's other messages need not wait.
        let is_proxy_quota = rejection.code == RejectionCode::QuotaExceeded && reply.forwarder.is_some();
        if rejection.code == RejectionCode::Overloaded || is_proxy_quota {
            return self.handle_overload(context, backlog, turn);
        }
        self.failure_count += 1;
        let is_path_failure = rejection.code == RejectionCode::Unreachable && reply.forwarder.is_some();
        self.reroute_count = (self.reroute_count + u32::from(is_path_failure)).min(MAX_PROMPT_REROUTES);
        self.next_send_time = context.get_retry_time(self.failure_count - self.reroute_count, RETRY_DELAYS);
        match rejection.code {
            RejectionCode::StaleRoot if reply.forwarder.is_none() => {
                backlog.record_progress(context, turn);
                if self.failure_count > 1 {
                    return Outcome::StaleRoot;
                }
            }
            RejectionCode::StorageFull if reply.forwarder.is_none() => {
                backlog.record_progress(context, turn);
                self.next_send_time = context.get_retry_time(self.failure_count, STORAGE_FULL_DELAYS);
                return Outcome::StorageFull;
            }
            RejectionCode::QuotaExceeded => return Outcome::ChannelLimited,
            RejectionCode::NoQuorum => {
                self.no_quorum_count += 1;
                requests.view_mut().invalidate();
            }
            RejectionCode::Unreachable => self.planned_turn = Some(Turn::Replacement),
            RejectionCode::WrongRelay | RejectionCode::NotReady => requests.view_mut().invalidate(),
            code if code == RejectionCode::NullifierUsed || code.retry_class() == RetryClass::Never => {
                let forwarders = [reply.forwarder, reply.forwarder.and(second_hop)];
                let author_ids: Vec<_> = forwarders.into_iter().flatten().chain([reply.target]).collect();
                if self.confirm_refusal(code, author_ids) {
                    return Outcome::Refused(rejection);
                }
            }
            _ => {}
        }
        Outcome::Undecided
    }

    /// Makes the next request a first one, to `coordinator_id`, which has granted the reservation.
    fn restart_requests(&mut self, context: &mut Context, requests: &mut Requests, coordinator_id: RelayId) {
        self.cancel_requests(context, requests);
        let mut coordinators = self.roster.list_coordinators(&self.envelope.ballot().nullifier);
        self.coordinator_index = coordinators.position(|relay| relay.id == coordinator_id).unwrap_or(0);
        self.unresolved_count = 0;
        (self.request_count, self.failure_count, self.reroute_count, self.no_quorum_count) = (0, 0, 0, 0);
        (self.next_send_time, self.planned_turn, self.suspect_refusal) = (Timestamp(0), Some(Turn::First), None);
    }

    /// Too few receipts are a failure like any other, unless the view explains them.
    fn handle_partial_result(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        backlog: &mut Backlog,
        turn: Turn,
        partial: &wire::PartlyStored,
    ) -> Outcome {
        let stores = self.get_groups().stores;
        let store_count = requests.connections.get_view().map_or(stores.size(), |view| view.count_reachable(stores));
        let is_sufficient = partial.is_sufficient(store_count);
        if is_sufficient && store_count < WRITE_QUORUM {
            backlog.record_progress(context, turn);
        } else {
            requests.view_mut().invalidate();
        }
        self.failure_count += 1;
        // If subscribers have the message, its next request can wait for the new view.
        let view_delay = if is_sufficient { BLOCKED_VIEW_INTERVAL } else { Duration::ZERO };
        self.next_send_time = context.get_retry_time(self.failure_count, RETRY_DELAYS).max(context.now + view_delay);
        if is_sufficient { Outcome::PartlyStored } else { Outcome::Undecided }
    }

    fn handle_overload(&mut self, context: &mut Context, backlog: &mut Backlog, turn: Turn) -> Outcome {
        // A refusal that takes longer than an acceptance should has waited in other queues too.
        let is_prompt = self.request_count == 1 && context.now < self.next_send_time;
        if turn == Turn::First && is_prompt && backlog.take_diversion(context) {
            (self.next_send_time, self.planned_turn) = (Timestamp(0), Some(Turn::Diversion));
            return Outcome::Undecided;
        }
        if self.requests.is_empty() {
            self.next_send_time = Timestamp(0);
        } else if turn == Turn::Hedge {
            // Hedges are refused well below the capacity, and the earlier request is still under way.
            return Outcome::Undecided;
        }
        backlog.record_overload(context, turn);
        Outcome::Deferred
    }

    /// Records a final refusal that one of `author_ids` has written, and returns whether it confirms an earlier one.
    fn confirm_refusal(&mut self, code: RejectionCode, author_ids: Vec<RelayId>) -> bool {
        let Some(suspect) = self.suspect_refusal.as_mut().filter(|suspect| suspect.code == code) else {
            self.suspect_refusal = Some(SuspectRefusal { code, author_ids, request_count: 1 });
            return false;
        };
        suspect.request_count += 1;
        let is_confirmed = author_ids.iter().all(|relay_id| !suspect.author_ids.contains(relay_id));
        if is_confirmed {
            self.unresolved_count -= suspect.request_count;
        }
        is_confirmed
    }

    fn verify_receipts(&self, context: &Context, body: &reply::Body) -> Result<(), Rejection> {
        let checker = &context.environment.cache.signatures;
        match body {
            reply::Body::Accepted(accepted) => accepted.verify_receipts(&self.envelope, &self.roster, checker),
            reply::Body::PartlyStored(partial) => partial.verify_receipts(&self.envelope, &self.roster, checker),
            _ => Err(reject_unexpected_reply()),
        }
    }
}
