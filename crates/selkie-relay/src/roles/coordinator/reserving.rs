//! Takes a phone's reservation to its cell, and returns the grants of a vote quorum.
//!
//! Two quorums share an honest validator, so of two reservations of one nullifier at least one learns of the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use selkie_protocol::wire::reply;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Rejection, RejectionCode, RelayId, Reservation, ReservationDigest, Roster, wire};

use super::window::Windows;
use crate::common::context::Context;
use crate::common::stream::Responder;
use crate::roles::shared::forwarding::Priority;
use crate::roles::shared::stores::compute_attempt_timeout;
use crate::roles::shared::vote_request::send_validation;

struct Round {
    responder: Responder,
    priority: Priority,
    reservation: Reservation,
    roster: Arc<Roster>,
    /// Nearest first.
    unasked_ids: Vec<RelayId>,
    hedge_time: Duration,
    /// When each validator that has not answered was asked.
    request_times: BTreeMap<RelayId, Duration>,
    grants: Vec<wire::ReservationGrant>,
    /// Whether `grants` are a consistent quorum.
    has_quorum: bool,
    other_digests: BTreeSet<ReservationDigest>,
    deadline: Duration,
}

impl Round {
    /// At least 1: if a quorum's number of grants do not suffice, one of them is outdated.
    fn count_missing_grants(&self) -> usize {
        self.roster
            .get_validators(self.reservation.key.locator())
            .vote_quorum()
            .saturating_sub(self.grants.len())
            .max(1)
    }

    /// Asks the next `count` validators.
    fn ask_validators(&mut self, context: &mut Context, request_id: u64, count: usize, hedge_slack: Duration) {
        let request = wire::ReservationRequest { request_id, reservation: Some(self.reservation.to_wire()) };
        for relay_id in self.unasked_ids.drain(..count.min(self.unasked_ids.len())) {
            send_validation(context, relay_id, Validation::ReservationRequest(request.clone()));
            self.hedge_time = context.uptime + context.peers.get_round_trip(relay_id) + hedge_slack;
            self.request_times.insert(relay_id, context.uptime);
        }
    }

    /// Whether the awaited answers can complete the quorum.
    fn can_reach_quorum(&self, context: &Context) -> bool {
        self.request_times.keys().filter(|&&id| context.peers.is_reachable(id)).count() >= self.count_missing_grants()
    }

    /// The phone checks the signatures, and repeats its request if one is invalid.
    fn is_grant_usable(&self, context: &mut Context, validator: RelayId, grant: &[wire::ReservationGrant; 1]) -> bool {
        if !self.reservation.is_grant_well_formed(&grant[0], &self.roster) {
            return false;
        }
        let is_trusted = self.priority == Priority::First && !context.needs_spot_check(validator);
        let is_valid = is_trusted || self.reservation.are_grants_valid(grant, &self.roster, &context.checker);
        if !is_valid {
            context.record_lie(validator);
        }
        is_valid
    }

    fn handle_answer(
        &mut self,
        context: &mut Context,
        validator: RelayId,
        answer: wire::ReservationAnswer,
    ) -> Option<()> {
        self.other_digests
            .extend(ReservationDigest::decode_list(&answer.other_digests, Reservation::MAX_OTHER_DIGESTS).ok()?);
        let signer_index = self.roster.get_validators(self.reservation.key.locator()).get_index(validator)? as u32;
        let wire::ReservationAnswer { other_digests, signature, incarnations, .. } = answer;
        let grants = [wire::ReservationGrant { signer_index, other_digests, signature, incarnations }];
        if !self.has_quorum && self.is_grant_usable(context, validator, &grants) {
            self.grants.extend(grants);
            (self.grants, self.has_quorum) = (self.reservation.select_quorum(&self.grants, &self.roster)?, true);
        }
        Some(())
    }
}

/// How much later than its round trip an answer may be, before the remaining validators are asked.
fn compute_hedge_slack(context: &Context, windows: &Windows) -> Duration {
    windows.get_hedge_slack() + context.peers.get_timeout_slack()
}

/// The open rounds, by a random request id, so that no answer from before a restart counts.
#[derive(Default)]
pub struct ReservationRounds(BTreeMap<u64, Round>);

impl ReservationRounds {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, request_id: u64) -> bool {
        self.0.contains_key(&request_id)
    }

    pub fn start_round(
        &mut self,
        context: &mut Context,
        windows: &mut Windows,
        roster: Arc<Roster>,
        reservation: Reservation,
        responder: Responder,
        priority: Priority,
    ) {
        let group = roster.get_validators(reservation.key.locator());
        let mut unasked_ids = Vec::from_iter(group.ids().filter(|&relay_id| context.peers.is_reachable(relay_id)));
        unasked_ids.sort_by_key(|&relay_id| {
            (relay_id != context.id, context.marked_ids.contains(&relay_id), context.peers.get_round_trip(relay_id))
        });
        let (hedge_time, request_times, grants, other_digests) = Default::default();
        // An id is in eight frames, so it is short. The signatures show an answer to another round.
        let mut request_ids = std::iter::repeat_with(|| u64::from(context.rng.next_u32()));
        let request_id = request_ids.find(|id| !self.0.contains_key(id)).expect("the ids do not end");
        let deadline = context.uptime + compute_attempt_timeout(context);
        let mut round = Round {
            responder,
            priority,
            reservation,
            roster: roster.clone(),
            unasked_ids,
            hedge_time,
            request_times,
            grants,
            has_quorum: false,
            other_digests,
            deadline,
        };
        let hedge_slack = compute_hedge_slack(context, windows);
        round.ask_validators(context, request_id, group.vote_quorum(), hedge_slack);
        windows.add_attempt(priority);
        self.0.insert(request_id, round);
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        windows: &mut Windows,
        validator: RelayId,
        answer: wire::ReservationAnswer,
    ) {
        if let Some(round) = self.0.get_mut(&answer.request_id)
            && let Some(request_time) = round.request_times.remove(&validator)
        {
            // An answer without a grant has waited for no fsync.
            if !answer.signature.is_empty() {
                windows.record_vote(validator, context.uptime - request_time, context.peers.get_round_trip(validator));
            }
            round.handle_answer(context, validator, answer);
        }
    }

    /// Answers the phones whose rounds have a quorum, or can no longer get one.
    pub fn finish_rounds(&mut self, context: &mut Context, windows: &mut Windows) {
        let hedge_slack = compute_hedge_slack(context, windows);
        let is_finished = |&request_id: &u64, round: &mut Round| {
            if round.has_quorum {
                return true;
            }
            if !round.can_reach_quorum(context) || context.is_due(round.hedge_time) {
                round.ask_validators(context, request_id, usize::MAX, hedge_slack);
            }
            !round.can_reach_quorum(context) || context.is_due(round.deadline)
        };
        for (_, round) in Vec::from_iter(self.0.extract_if(.., is_finished)) {
            windows.remove_attempt(round.priority);
            // A digest can show a conflict without any grant.
            if round.has_quorum || !round.other_digests.is_empty() {
                let (other_digests, grants) = (ReservationDigest::encode_list(round.other_digests), round.grants);
                round.responder.finish(context, reply::Body::Reserved(wire::Reserved::new(other_digests, grants)));
            } else {
                let rejection =
                    Rejection::new(RejectionCode::NoQuorum, "too few validators have taken the reservation");
                round.responder.refuse(context, rejection);
            }
        }
    }
}
