//! Takes a batch of phones' reservations to their cell, and returns the grants of a vote quorum for each.
//!
//! Two quorums share an honest validator, so of two reservations of one nullifier at least one learns of the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use selkie_protocol::wire::reply;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    COORDINATOR_SEATS, Grant, Group, Rejection, RejectionCode, RelayId, Reservation, ReservationDigest, Roster, wire,
};

use super::window::{VotePath, Windows};
use crate::common::context::Context;
use crate::common::stream::Responder;
use crate::network::peers::Duty;
use crate::roles::shared::forwarding::Priority;
use crate::roles::shared::stores::compute_attempt_timeout;
use crate::roles::shared::vote_request::send_validation;

/// A smaller difference of two distances is not worth an uneven load.
const MIN_SUBSTITUTE_GAIN: Duration = Duration::from_millis(25);

/// A phone that waits for the grants of its reservation.
pub struct Requester {
    responder: Responder,
    priority: Priority,
    grants: Vec<Grant>,
    other_digests: BTreeSet<ReservationDigest>,
}

impl Requester {
    pub fn new(responder: Responder, priority: Priority) -> Self {
        Self { responder, priority, grants: Vec::new(), other_digests: BTreeSet::new() }
    }

    /// At least 1: if a quorum's number of grants do not suffice, one of them is outdated.
    fn count_missing_grants(&self, cell: Group) -> usize {
        cell.vote_quorum().saturating_sub(self.grants.len()).max(1)
    }

    fn send_reply(self, context: &mut Context, windows: &mut Windows, cell: Group) {
        windows.remove_attempt(self.priority);
        let quorum = Grant::select_quorum(&self.grants, cell);
        // A digest can show a conflict without any grant.
        if quorum.is_some() || !self.other_digests.is_empty() {
            let other_digests = ReservationDigest::encode_list(self.other_digests);
            let grants = quorum.unwrap_or_else(|| self.grants.iter().collect());
            let substitute_id = draw_substitute(context, cell).map(|relay_id| relay_id.0);
            let reserved = wire::Reserved { substitute_id, ..wire::Reserved::new(other_digests, grants, cell) };
            self.responder.finish(context, reply::Body::Reserved(reserved));
        } else {
            let rejection = Rejection::new(RejectionCode::NoQuorum, "too few validators have taken the reservation");
            self.responder.refuse(context, rejection);
        }
    }
}

/// Returns another coordinator of `cell` for a reserved id's message, if this relay's machine stalls much more than that one's.
/// Each is drawn for an equal share of the messages, so that none gets more than twice its own load.
fn draw_substitute(context: &mut Context, cell: Group) -> Option<RelayId> {
    let max_distance = context.peers.get_distance(context.id).checked_sub(MIN_SUBSTITUTE_GAIN)?;
    let other_ids = cell.ids().take(COORDINATOR_SEATS).filter(|&relay_id| relay_id != context.id);
    other_ids.choose(&mut context.rng).filter(|&relay_id| {
        context.peers.get_heartbeat(relay_id).is_some_and(|heartbeat| heartbeat.is_voting)
            && context.peers.get_distance(relay_id) < max_distance
            && !context.is_demoted(relay_id, Duty::Voter)
    })
}

struct Round {
    /// Not empty, and of one epoch and cell.
    reservations: Vec<Reservation>,
    /// That of each reservation, until it has its reply.
    requesters: Vec<Option<Requester>>,
    roster: Arc<Roster>,
    /// Nearest first.
    unasked_ids: Vec<RelayId>,
    hedge_time: Duration,
    /// When each validator that has not answered was asked.
    request_times: BTreeMap<RelayId, Duration>,
    deadline: Duration,
}

impl Round {
    /// Asks the next `count` validators.
    fn ask_validators(&mut self, context: &mut Context, request_id: u64, count: usize, hedge_slack: Duration) {
        if self.unasked_ids.is_empty() {
            return;
        }
        let reservations = self.reservations.iter().map(Reservation::to_wire).collect();
        let request = wire::ReservationRequest { request_id, reservations };
        for relay_id in self.unasked_ids.drain(..count.min(self.unasked_ids.len())) {
            send_validation(context, relay_id, Validation::ReservationRequest(request.clone()));
            self.hedge_time = context.uptime + context.peers.get_round_trip(relay_id) + hedge_slack;
            self.request_times.insert(relay_id, context.uptime);
        }
    }

    fn count_awaited_answers(&self, context: &Context) -> usize {
        self.request_times.keys().filter(|&&id| context.peers.is_reachable(id)).count()
    }

    /// Replies to the requesters that the answer gives a quorum.
    fn handle_answer(
        &mut self,
        context: &mut Context,
        windows: &mut Windows,
        validator: RelayId,
        answer: &wire::ReservationAnswer,
    ) -> Option<()> {
        let cell = self.roster.get_validators(self.reservations[0].key.locator());
        for (requester, status) in self.requesters.iter_mut().zip(&answer.statuses) {
            let digests = ReservationDigest::decode_list(&status.other_digests, Reservation::MAX_OTHER_DIGESTS).ok()?;
            requester.iter_mut().for_each(|requester| requester.other_digests.extend(&digests));
        }
        let grants = answer.list_grants(&self.roster, &self.reservations, cell.get_index(validator)?);
        // The phones check the signatures, and repeat their requests if one is invalid.
        let has_retry = self.requesters.iter().flatten().any(|requester| requester.priority != Priority::First);
        let needs_check = has_retry || context.needs_spot_check(validator);
        if needs_check && !grants.first()?.1.is_signed(cell, &context.checker) {
            context.record_lie(validator);
            return None;
        }
        for (index, grant) in grants {
            let add_grant = |requester: &mut Requester| {
                requester.grants.push(grant);
                Grant::select_quorum(&requester.grants, cell).is_some()
            };
            if let Some(requester) = self.requesters[index].take_if(add_grant) {
                requester.send_reply(context, windows, cell);
            }
        }
        Some(())
    }

    /// Asks the remaining validators if answers are late or too few, and replies to the requesters that can get no quorum.
    fn advance(&mut self, context: &mut Context, windows: &mut Windows, request_id: u64, hedge_slack: Duration) {
        let roster = self.roster.clone();
        let cell = roster.get_validators(self.reservations[0].key.locator());
        let missing_counts = self.requesters.iter().flatten().map(|requester| requester.count_missing_grants(cell));
        let Some(missing_count) = missing_counts.max() else { return };
        let mut awaited_count = self.count_awaited_answers(context);
        if awaited_count < missing_count || context.is_due(self.hedge_time) {
            self.ask_validators(context, request_id, usize::MAX, hedge_slack);
            awaited_count = self.count_awaited_answers(context);
        }
        let is_overdue = context.is_due(self.deadline);
        let has_failed = |requester: &mut Requester| is_overdue || awaited_count < requester.count_missing_grants(cell);
        for requester in self.requesters.iter_mut().filter_map(|requester| requester.take_if(has_failed)) {
            requester.send_reply(context, windows, cell);
        }
    }
}

/// How much later than its round trip an answer may be, before the remaining validators are asked.
fn compute_hedge_slack(context: &Context, windows: &Windows) -> Duration {
    windows.get_hedge_slack() + context.peers.get_timeout_slack()
}

/// The open rounds, by a random request id, so that no answer from before a restart counts.
#[derive(Default)]
pub struct ReservationRounds {
    rounds: BTreeMap<u64, Round>,
    /// Of all `rounds` together.
    reservation_count: usize,
}

impl ReservationRounds {
    pub fn count_reservations(&self) -> usize {
        self.reservation_count
    }

    pub fn contains(&self, request_id: u64) -> bool {
        self.rounds.contains_key(&request_id)
    }

    /// `batch` is not empty, and of one epoch and cell. Each of its requesters counts as an attempt in `windows`.
    pub fn start_round(
        &mut self,
        context: &mut Context,
        windows: &Windows,
        roster: Arc<Roster>,
        batch: Vec<(Reservation, Requester)>,
    ) {
        let cell = roster.get_validators(batch[0].0.key.locator());
        let mut unasked_ids = Vec::from_iter(cell.ids().filter(|&relay_id| context.peers.is_reachable(relay_id)));
        unasked_ids.sort_by_key(|&relay_id| {
            (
                relay_id != context.id,
                context.marked_ids.contains(&relay_id),
                context.peers.get_validator_distance(relay_id),
            )
        });
        // An id is in eight frames, so it is short. The signatures show an answer to another round.
        let mut request_ids = std::iter::repeat_with(|| u64::from(context.rng.next_u32()));
        let request_id = request_ids.find(|id| !self.rounds.contains_key(id)).expect("the ids do not end");
        self.reservation_count += batch.len();
        let (reservations, requesters) =
            batch.into_iter().map(|(reservation, requester)| (reservation, Some(requester))).unzip();
        let (quorum, deadline) = (cell.vote_quorum(), context.uptime + compute_attempt_timeout(context));
        let (hedge_time, request_times) = Default::default();
        let mut round = Round { reservations, requesters, roster, unasked_ids, hedge_time, request_times, deadline };
        round.ask_validators(context, request_id, quorum, compute_hedge_slack(context, windows));
        self.rounds.insert(request_id, round);
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        windows: &mut Windows,
        validator: RelayId,
        answer: wire::ReservationAnswer,
    ) {
        if let Some(round) = self.rounds.get_mut(&answer.request_id)
            && let Some(request_time) = round.request_times.remove(&validator)
        {
            // An answer without a grant has waited for no fsync.
            let path = VotePath::new(context, validator);
            for _ in round.reservations.iter().filter(|_| !answer.signature.is_empty()) {
                windows.record_vote(validator, context.uptime - request_time, path);
            }
            round.handle_answer(context, windows, validator, &answer);
        }
    }

    /// Sends what is due, and ends the rounds whose requesters all have their replies.
    pub fn advance_rounds(&mut self, context: &mut Context, windows: &mut Windows) {
        let hedge_slack = compute_hedge_slack(context, windows);
        self.rounds.retain(|&request_id, round| {
            round.advance(context, windows, request_id, hedge_slack);
            let is_open = round.requesters.iter().any(Option::is_some);
            self.reservation_count -= if is_open { 0 } else { round.reservations.len() };
            is_open
        });
    }
}
