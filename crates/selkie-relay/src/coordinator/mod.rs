//! The coordinator: takes a phone's message, collects votes and receipts, and answers the phone.

mod attempt;
mod tag_limiter;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::wire::reply;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Ballot, CheckedVote, Envelope, Epoch, MembershipProof, MessageId, Rejection, RejectionCode, RelayId, require_field,
    wire,
};

use self::attempt::{Attempt, Outcome};
use self::tag_limiter::TagLimiter;
pub(crate) use self::window::Priority;
use self::window::Windows;
use crate::chain::Chain;
use crate::context::Context;
use crate::fair_queue::FairQueue;
use crate::role::Role;
use crate::stream::{Responder, SealedRequest};
use crate::validator::{Validator, VoteRequest, send_validation};

const MAX_QUEUED_REQUESTS: usize = 1024;
/// A request that has waited this long is refused unopened.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const MAX_ATTEMPT_PAYLOAD_BYTES: usize = 24 << 20;
const MAX_RESPONDERS_PER_ATTEMPT: usize = 4;
/// A hedge waits for the round trip, this long, and three times the recent processing delay of a vote.
const MIN_HEDGE_SLACK: Duration = Duration::from_millis(60);
const NOTICE_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Coordinator {
    /// One for each [`Priority`].
    queues: [FairQueue<RelayId, SealedRequest>; Priority::COUNT],
    attempts: BTreeMap<MessageId, Box<Attempt>>,
    attempt_payload_bytes: usize,
    windows: Windows,
    tag_limiter: TagLimiter,
    /// The moving average of how much longer than the round trip a vote takes. It keeps hedges from adding to a load
    /// that slows every validator.
    vote_delay: Duration,
    /// Certified nullifiers to report to each voter.
    notices: BTreeMap<(RelayId, Epoch), Vec<u8>>,
    notice_time: Duration,
}

fn reject_overload() -> Rejection {
    Rejection::new(RejectionCode::Overloaded, "the coordinator's queue is full")
}

impl Coordinator {
    pub fn new() -> Self {
        Self {
            queues: std::array::from_fn(|_| FairQueue::new(MAX_QUEUED_REQUESTS)),
            attempts: BTreeMap::new(),
            attempt_payload_bytes: 0,
            windows: Windows::new(),
            tag_limiter: TagLimiter::default(),
            vote_delay: Duration::ZERO,
            notices: BTreeMap::new(),
            notice_time: Duration::ZERO,
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest, priority: Priority) {
        if let Some(shed) = self.queues[priority as usize].push(request.key.proxy, request) {
            shed.refuse(context, reject_overload());
        }
    }

    /// Opens as many queued requests as `validator` has room for.
    pub fn start_attempts(&mut self, context: &mut Context, chain: &Chain, validator: &mut Validator) {
        for _ in 0..validator.get_spare_capacity() {
            let Some((request, priority)) = self.pop_request() else { break };
            let Some((publish, responder)) = request.open(context) else { continue };
            match plan_attempt(context, chain, validator, publish, priority) {
                Ok(attempt) => self.start_attempt(context, chain, validator, attempt, responder),
                Err(rejection) => responder.refuse(context, rejection),
            }
        }
    }

    /// Takes a request whose window has room. The newest goes first: under overload the oldest has always waited for
    /// [`MAX_QUEUE_DELAY`], and every accepted message would take that much longer.
    fn pop_request(&mut self) -> Option<(SealedRequest, Priority)> {
        let has_memory = self.attempt_payload_bytes < MAX_ATTEMPT_PAYLOAD_BYTES;
        let mut open_classes =
            Priority::ALL.into_iter().filter(|&priority| has_memory && self.windows.has_room(priority));
        open_classes.find_map(|priority| Some((self.queues[priority as usize].pop_newest()?, priority)))
    }

    fn start_attempt(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        validator: &mut Validator,
        mut attempt: Attempt,
        responder: Responder,
    ) {
        if let Some(running) = self.attempts.get_mut(&attempt.envelope.id()) {
            // A retry must not fail with another sender's invalid proof for the same envelope.
            if running.is_verified() && running.responders.len() < MAX_RESPONDERS_PER_ATTEMPT {
                running.responders.push(responder);
            } else {
                responder.refuse(context, Rejection::new(RejectionCode::Overloaded, "the message is under way"));
            }
            return;
        }
        let tag = attempt.envelope.tag();
        let unverified =
            self.attempts.values().filter(|other| other.has_uncounted_share && other.envelope.tag() == tag);
        if let Err(rejection) = self.tag_limiter.check_rate(tag, || unverified.count()) {
            return responder.refuse(context, rejection);
        }
        attempt.has_uncounted_share = validator.count_shares(attempt.envelope.ballot()) == 0;
        let request = VoteRequest::new(
            context,
            *attempt.envelope.ballot(),
            attempt.proof.clone(),
            attempt.list_vote_recipients(),
        );
        validator.submit(context, chain, request);
        attempt.responders.push(responder);
        self.windows.add_attempt(attempt.priority);
        self.attempt_payload_bytes += attempt.envelope.payload().len();
        self.attempts.insert(attempt.envelope.id(), Box::new(attempt));
    }

    pub fn is_coordinating(&self, message_id: MessageId) -> bool {
        self.attempts.contains_key(&message_id)
    }

    pub fn handle_proof_verified(&mut self, context: &mut Context, ballot: &Ballot, proof: MembershipProof) {
        let message_id = ballot.compute_message_id();
        // Forged proofs and replays need no quota, so they must not count toward their channel's rate.
        if let Some(attempt) = self.attempts.get_mut(&message_id)
            && std::mem::take(&mut attempt.has_uncounted_share)
        {
            self.tag_limiter.record_message(attempt.envelope.tag());
        }
        self.update_attempt(context, message_id, |context, attempt| attempt.handle_proof_verified(context, proof));
    }

    pub fn handle_vote(&mut self, context: &mut Context, voter: RelayId, message_id: MessageId, vote: CheckedVote) {
        let (hedge_slack, mut latency) = (self.get_hedge_slack(), None);
        self.update_attempt(context, message_id, |context, attempt| {
            latency = attempt.handle_vote(context, voter, vote, hedge_slack)
        });
        if let Some(latency) = latency {
            let round_trip = context.peers.get_round_trip(voter);
            self.windows.record_vote(voter, latency, round_trip);
            self.vote_delay = (self.vote_delay * 63 + latency.saturating_sub(round_trip)) / 64;
        }
    }

    pub fn handle_vote_refusal(
        &mut self,
        context: &mut Context,
        voter: RelayId,
        refusal: wire::VoteRefusal,
    ) -> Result<(), Rejection> {
        let message_id = Ballot::from_wire(refusal.ballot.as_ref())?.compute_message_id();
        let rejection = Rejection::from(require_field("refusal", refusal.refusal)?);
        if voter == context.id && self.attempts.get(&message_id).is_some_and(|attempt| !attempt.is_verified()) {
            self.finish_attempt(context, message_id, Err(rejection));
        } else {
            self.update_attempt(context, message_id, |_, attempt| attempt.handle_vote_refusal(voter, rejection.code));
        }
        Ok(())
    }

    pub fn handle_write_result(
        &mut self,
        context: &mut Context,
        store: RelayId,
        result: wire::WriteResult,
    ) -> Result<(), Rejection> {
        let (message_id, body) = (MessageId::from_bytes(&result.message_id)?, require_field("body", result.body)?);
        self.update_attempt(context, message_id, |context, attempt| attempt.handle_write_result(context, store, body));
        Ok(())
    }

    fn get_hedge_slack(&self) -> Duration {
        MIN_HEDGE_SLACK + self.vote_delay * 3
    }

    fn update_attempt(
        &mut self,
        context: &mut Context,
        message_id: MessageId,
        update: impl FnOnce(&mut Context, &mut Attempt),
    ) {
        let hedge_slack = self.get_hedge_slack();
        let Some(attempt) = self.attempts.get_mut(&message_id) else { return };
        update(context, attempt);
        if let Some(outcome) = attempt.advance(context, hedge_slack) {
            self.finish_attempt(context, message_id, outcome);
        }
    }

    fn advance_attempts(&mut self, context: &mut Context) {
        let hedge_slack = self.get_hedge_slack();
        let outcomes: Vec<_> = self
            .attempts
            .iter_mut()
            .filter_map(|(&id, attempt)| Some((id, attempt.advance(context, hedge_slack)?)))
            .collect();
        for (message_id, outcome) in outcomes {
            self.finish_attempt(context, message_id, outcome);
        }
    }

    fn finish_attempt(&mut self, context: &mut Context, message_id: MessageId, outcome: Outcome) {
        let Some(attempt) = self.attempts.remove(&message_id) else { return };
        self.windows.remove_attempt(attempt.priority);
        self.attempt_payload_bytes -= attempt.envelope.payload().len();
        let Ballot { epoch, nullifier, .. } = *attempt.envelope.ballot();
        for voter in attempt.list_settled_voters() {
            self.notices.entry((voter, epoch)).or_default().extend(nullifier.as_bytes());
        }
        context.counters.accepted_messages += u64::from(outcome.is_ok());
        for responder in attempt.responders {
            match outcome.clone() {
                Ok(accepted) => responder.finish(context, reply::Body::Accepted(accepted)),
                Err(rejection) if rejection.code == RejectionCode::BadProof => {
                    responder.refuse_openly(context, rejection)
                }
                Err(rejection) => responder.refuse(context, rejection),
            }
        }
    }
}

fn plan_attempt(
    context: &mut Context,
    chain: &Chain,
    validator: &Validator,
    publish: wire::Publish,
    priority: Priority,
) -> Result<Attempt, Rejection> {
    let envelope = Envelope::from_wire(publish.envelope)?;
    let proof = MembershipProof::from_wire(publish.proof.as_ref())?;
    if context.is_clock_checked {
        envelope.epoch().check_within(&context.now.open_epochs())?;
    }
    let roster = chain.get_roster(envelope.epoch())?.clone();
    crate::store::check_room(context, &roster, &envelope)?;
    let has_own_vote = validator.check_ready(chain, envelope.ballot()).is_ok();
    Ok(Attempt::new(context, roster, envelope, proof, priority, has_own_vote))
}

impl Role for Coordinator {
    fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {
        let uptime = context.uptime;
        if let Ok(roster) = chain.get_roster(context.now.epoch()) {
            self.tag_limiter.handle_tick(uptime, roster.relays().len());
        }
        self.windows.handle_tick(uptime);
        context.pacer.record_congestion(self.windows.get_congestion());
        let is_expired = |request: &SealedRequest| uptime > request.arrival_time + MAX_QUEUE_DELAY;
        for request in self.queues.iter_mut().flat_map(|queue| queue.take_expired(is_expired)) {
            request.refuse(context, reject_overload());
        }
        self.advance_attempts(context);
        if uptime >= self.notice_time {
            self.notice_time = uptime + NOTICE_INTERVAL;
            for ((voter, epoch), nullifiers) in std::mem::take(&mut self.notices) {
                let notice = wire::CertifiedNotice { epoch: epoch.0, nullifiers: nullifiers.into() };
                send_validation(context, voter, Validation::Certified(notice));
            }
        }
    }

    fn handle_link_down(&mut self, context: &mut Context, _chain: &Chain, peer: RelayId) {
        self.queues.iter_mut().for_each(|queue| queue.remove_source(peer));
        for attempt in self.attempts.values_mut() {
            attempt.handle_vote_refusal(peer, RejectionCode::Unreachable);
        }
        self.advance_attempts(context);
    }
}
