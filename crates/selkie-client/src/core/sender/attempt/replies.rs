//! What the replies to an attempt's requests mean, and when its next request follows.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{COORDINATOR_SEATS, Rejection, RejectionCode, RelayId, RetryClass, Timestamp, WRITE_QUORUM};

use super::{Attempt, Latencies, Request, Subject};
use crate::core::context::Context;
use crate::core::requests::{Reply, Requests};
use crate::core::sender::backlog::{Backlog, Turn};
use crate::core::sender::reservation_state::{Placeholder, ReservationOutcome, ReservationState};
use crate::core::sender::sending::BLOCKED_VIEW_INTERVAL;
use crate::error::{make_retryable, reject_unexpected_reply};

/// This many refusals as unreachable add no backoff. Each rules out a path, and costs no verification.
const MAX_PROMPT_REROUTES: u32 = 3;
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(60)..Duration::from_secs(2);
const STORAGE_FULL_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(32);

/// What a reply means for the message.
pub enum Outcome {
    Undecided,
    /// With the coordinator for its message.
    PlaceholderGranted(Placeholder, RelayId),
    Accepted,
    /// The attempt is a part's.
    Certified(wire::Certificate),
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
pub(super) struct SuspectRefusal {
    code: RejectionCode,
    /// The relays that can have written its first occurrence.
    author_ids: Vec<RelayId>,
    request_count: u32,
}

impl Attempt {
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        backlog: &mut Backlog,
        latencies: &mut Latencies,
        Request { sent_time, turn, connection_id, second_hop, .. }: Request,
        mut reply: Reply,
    ) -> Outcome {
        self.unanswered.take_if(|_| reply.forwarder.is_none());
        let latency = context.now.duration_since(sent_time);
        match self.decide_reservation(context, &reply) {
            Some(ReservationOutcome::Granted) => {
                latencies.reservation.record_sample(latency);
                let coordinator_id = self.find_substitute(&reply).unwrap_or(reply.target);
                self.restart_requests(context, requests, coordinator_id);
                (self.reservation_connection_id, self.reservation_hop) = (Some(connection_id), second_hop);
                backlog.record_reservation(context.now, turn);
                if let ReservationState::PlaceholderRequested(placeholder) = self.reservation {
                    self.reservation = ReservationState::PlaceholderHeld(placeholder);
                    return Outcome::PlaceholderGranted(placeholder, coordinator_id);
                }
                self.reservation = ReservationState::Granted;
                return Outcome::Undecided;
            }
            Some(ReservationOutcome::Conflict) => return Outcome::Conflict,
            Some(ReservationOutcome::NoQuorum) => {
                reply.body = Err(Rejection::new(RejectionCode::NoQuorum, "the reservation lacks a quorum of grants"));
            }
            None => {}
        }
        let rejection = match reply.body {
            Ok(body) => match (self.verify_answer(context, &body), body) {
                (Ok(()), reply::Body::PartlyStored(partial)) => {
                    return self.handle_partial_result(context, requests, backlog, turn, &partial);
                }
                (Ok(()), reply::Body::Certificate(certificate)) => {
                    backlog.record_progress(context, turn);
                    return Outcome::Certified(certificate);
                }
                (Ok(()), _) => {
                    backlog.record_progress(context, turn);
                    latencies.message.record_sample(latency);
                    return Outcome::Accepted;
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

    /// Returns `None` unless `reply` answers a reservation that is still needed.
    fn decide_reservation(&self, context: &Context, reply: &Reply) -> Option<ReservationOutcome> {
        let Ok(reply::Body::Reserved(reserved)) = &reply.body else { return None };
        let checker = &context.environment.cache.signatures;
        self.id.check_grants(self.build_reservation()?, &self.roster, checker, reserved)
    }

    /// Ignores a relay without a coordinator's seat, which a liar could overload with its own share of the messages.
    fn find_substitute(&self, reply: &Reply) -> Option<RelayId> {
        let Ok(reply::Body::Reserved(reserved)) = &reply.body else { return None };
        let mut coordinator_ids = self.get_groups().validators.ids().take(COORDINATOR_SEATS);
        coordinator_ids.find(|relay_id| reserved.substitute_id == Some(relay_id.0))
    }

    /// Makes the next request a first one, to `coordinator_id`.
    fn restart_requests(&mut self, context: &mut Context, requests: &mut Requests, coordinator_id: RelayId) {
        self.cancel_requests(context, requests);
        self.set_coordinator(coordinator_id);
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
        // Or its coordinator has stalled, and the open hedge serves as the diversion.
        let has_hedge = !self.requests.is_empty();
        // No message waits for a placeholder, so its refusals alone show no overload, and leave messages their diversion.
        let is_optional = self.message.is_none() && !context.is_overloaded();
        if turn == Turn::First && (is_prompt || has_hedge) && (is_optional || backlog.take_diversion(context)) {
            if !has_hedge {
                (self.next_send_time, self.planned_turn) = (Timestamp(0), Some(Turn::Diversion));
            }
            return Outcome::Undecided;
        }
        if self.requests.is_empty() {
            self.next_send_time = Timestamp(0);
        } else if turn == Turn::Hedge {
            // Hedges are refused well below the capacity, and the earlier request is still under way.
            return Outcome::Undecided;
        }
        if is_optional {
            backlog.pause_placeholders(context.now);
        } else {
            backlog.record_overload(context, turn);
        }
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

    fn verify_answer(&self, context: &Context, body: &reply::Body) -> Result<(), Rejection> {
        let checker = &context.environment.cache.signatures;
        match (&self.message.as_ref().ok_or_else(reject_unexpected_reply)?.subject, body) {
            (Subject::Envelope(envelope), reply::Body::Accepted(accepted)) => {
                accepted.verify_receipts(envelope, &self.roster, checker)
            }
            (Subject::Envelope(envelope), reply::Body::PartlyStored(partial)) => {
                partial.verify_receipts(envelope, &self.roster, checker)
            }
            (Subject::Part(part), reply::Body::Certificate(certificate)) => {
                certificate.verify(&part.create_ballot(self.id.nullifier), &self.roster, checker)
            }
            _ => Err(reject_unexpected_reply()),
        }
    }
}
