//! One attempt to get a message certified and stored, or a part of an attachment certified.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::reply;
use selkie_protocol::{Ballot, Envelope, MembershipProof, Rejection, RejectionCode, RelayId, Roster, Tag, wire};

use super::store_order::{LoadBias, order_stores};
use super::voting::Voting;
use super::writing::{Outcome, Writing};
use crate::common::context::Context;
use crate::common::stream::Responder;
use crate::network::flow::{MAX_TRANSFER_TIME, MIN_LARGE_BYTES};
use crate::roles::shared::forwarding::Priority;
use crate::roles::shared::stores::{ATTEMPT_TIMEOUT, compute_attempt_timeout, reject_timeout};

#[allow(clippy::large_enum_variant)]
pub enum Phase {
    /// This relay's validator has the proof. Before its verdict, only validators that verify it too can have been asked.
    Verifying(Option<Box<Voting>>),
    /// The votes or all stores are out of reach. The refusal waits until the share is on disk, where it can still expose
    /// an offender.
    Refusing,
    Voting {
        voting: Box<Voting>,
        stores: Vec<RelayId>,
    },
    Writing {
        voting: Box<Voting>,
        writing: Box<Writing>,
    },
    Finished(Outcome),
}

pub struct Attempt {
    pub ballot: Ballot,
    /// `None` for a part, whose certificate goes to the phone.
    pub envelope: Option<Envelope>,
    pub priority: Priority,
    /// The phone's first request and its retries.
    pub responders: Vec<Responder>,
    /// Whether the share is new to this relay, and has not yet counted toward its channel's rate.
    pub has_uncounted_share: bool,
    /// The share of the limit on a channel's rate that the disks of the stores allow.
    pub rate_share: f64,
    pub phase: Phase,
    /// The validators that were asked, once receipts show that the certificate is valid.
    pub settled_voters: Vec<RelayId>,
    pub start_time: Duration,
    roster: Arc<Roster>,
    deadline: Duration,
}

impl Attempt {
    pub fn new(
        context: &Context,
        roster: Arc<Roster>,
        ballot: Ballot,
        envelope: Option<Envelope>,
        priority: Priority,
        rate_share: f64,
    ) -> Self {
        let deadline = context.uptime + ATTEMPT_TIMEOUT;
        Self {
            ballot,
            envelope,
            priority,
            responders: Vec::new(),
            has_uncounted_share: false,
            rate_share,
            phase: Phase::Verifying(None),
            settled_voters: Vec::new(),
            start_time: context.uptime,
            roster,
            deadline,
        }
    }

    pub fn is_verifying(&self) -> bool {
        matches!(self.phase, Phase::Verifying(_))
    }

    pub fn count_bytes(&self) -> usize {
        self.envelope.as_ref().map_or(0, Envelope::count_bytes)
    }

    pub fn get_tag(&self) -> Option<Tag> {
        self.envelope.as_ref().map(Envelope::tag)
    }

    /// The payload's size if its frames are large, and otherwise 0.
    pub fn count_large_bytes(&self) -> usize {
        Some(self.count_bytes()).filter(|&byte_count| byte_count >= MIN_LARGE_BYTES).unwrap_or(0)
    }

    /// Keeps waiting for a copy that is queued on its way to `store` or from there, and tells the phone.
    pub fn handle_delay(&mut self, context: &mut Context, store: RelayId) {
        if self.count_large_bytes() > 0
            && context.uptime < self.start_time + MAX_TRANSFER_TIME
            && let Phase::Writing { writing, .. } = &mut self.phase
            && writing.is_awaiting(store)
        {
            writing.postpone_hedge(context.uptime);
            self.deadline = context.uptime + compute_attempt_timeout(context);
            self.responders.iter().for_each(|responder| responder.key.report_delay(context));
        }
    }

    /// The uptime at which [`Self::advance`] has something to do without an event.
    pub fn get_timeout(&self) -> Duration {
        let hedge_time = match &self.phase {
            Phase::Voting { voting, .. } => voting.hedge_time,
            Phase::Writing { writing, .. } => writing.get_timeout(),
            _ => None,
        };
        hedge_time.map_or(self.deadline, |time| time.min(self.deadline))
    }

    pub fn start_early_vote(
        &mut self,
        context: &mut Context,
        proof: MembershipProof,
        has_own_vote: bool,
        hedge_slack: Duration,
    ) {
        if let Phase::Verifying(early_voting @ None) = &mut self.phase {
            *early_voting = Voting::new(context, &self.roster, self.ballot, proof, has_own_vote).map(Box::new);
            early_voting.iter_mut().for_each(|voting| _ = voting.ask_voters(context, hedge_slack));
        }
    }

    /// Starts or continues the vote. `proof` may be that of an earlier attempt for the same message.
    pub fn handle_proof_verified(
        &mut self,
        context: &mut Context,
        proof: MembershipProof,
        has_own_vote: bool,
        bias: LoadBias,
    ) {
        if let Phase::Verifying(early_voting) = &mut self.phase {
            let create_voting = || Voting::new(context, &self.roster, self.ballot, proof.clone(), has_own_vote);
            let voting = early_voting.take().or_else(|| create_voting().map(Box::new));
            let stores = self.get_tag().map(|tag| order_stores(context, &self.roster, tag.prefix(), bias));
            self.phase = match voting.filter(|_| !stores.as_ref().is_some_and(Vec::is_empty)) {
                Some(mut voting) => {
                    voting.confirm_proof(context, proof);
                    Phase::Voting { voting, stores: stores.unwrap_or_default() }
                }
                None => Phase::Refusing,
            };
        }
    }

    /// Takes a validator's vote or refusal. For a vote, returns how long after its request it came.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        voter: RelayId,
        answer: Result<wire::Vote, Rejection>,
    ) -> Option<Duration> {
        let rejection = match (&mut self.phase, answer) {
            (Phase::Voting { voting, .. }, answer) => return voting.handle_answer(context, voter, answer),
            (Phase::Verifying(_), Err(rejection)) if voter == context.id => rejection,
            (Phase::Verifying(Some(voting)), answer) => return voting.handle_answer(context, voter, answer),
            (Phase::Refusing, _) if voter == context.id => {
                Rejection::new(RejectionCode::NoQuorum, "too few validators or stores are reachable")
            }
            _ => return None,
        };
        self.phase = Phase::Finished(Err(rejection));
        None
    }

    pub fn handle_write_result(&mut self, context: &mut Context, store: RelayId, result: wire::write_result::Body) {
        let (Phase::Writing { voting, writing }, Some(envelope)) = (&mut self.phase, &self.envelope) else { return };
        if !writing.is_awaiting(store) {
            return;
        }
        writing.release_attester_write(context);
        match result {
            wire::write_result::Body::Accepted(accepted) => {
                // The phone checks the receipts, and repeats its request if they are invalid.
                let is_first_request = self.priority == Priority::First && self.responders.len() == 1;
                let is_trusted = is_first_request && accepted.is_well_formed() && !context.needs_spot_check(store);
                if !is_trusted && accepted.verify_receipts(envelope, &self.roster, &context.checker).is_err() {
                    context.record_lie(store);
                    return writing.record_refusal(store);
                }
                writing.record_late_stores(context, store);
                self.settled_voters = voting.list_asked_voters();
                self.phase = Phase::Finished(Ok(reply::Body::Accepted(accepted)));
            }
            wire::write_result::Body::PartlyStored(partial) if writing.is_final_result(context, &partial) => {
                // A single receipt can be the liar's, and then says nothing about the certificate.
                let has_one_signer = partial.receipts.len() < wire::PartlyStored::SUFFICIENT_RECEIPTS;
                if partial.verify_receipts(envelope, &self.roster, &context.checker).is_err()
                    || (has_one_signer && voting.expose_invalid_votes(context))
                {
                    context.record_lie(store);
                    return writing.record_refusal(store);
                }
                self.settled_voters = voting.list_asked_voters();
                self.phase = Phase::Finished(Ok(reply::Body::PartlyStored(partial)));
            }
            wire::write_result::Body::Refusal(refusal)
                if refusal.code() == RejectionCode::BadCertificate && voting.expose_invalid_votes(context) =>
            {
                self.phase = Phase::Finished(Err(reject_timeout()));
            }
            _ => writing.record_refusal(store),
        }
    }

    /// No store tells the coordinator whether a part's certificate is valid, and only a valid one settles its shares.
    fn check_part_certificate(
        &mut self,
        context: &mut Context,
        voting: &Voting,
        certificate: wire::Certificate,
    ) -> Outcome {
        if certificate.verify(&self.ballot, &self.roster, &context.checker).is_err() {
            voting.expose_invalid_votes(context);
            return Err(reject_timeout());
        }
        self.settled_voters = voting.list_asked_voters();
        Ok(reply::Body::Certificate(certificate))
    }

    /// Sends whatever is due, and returns the outcome once there is one. A hedge waits for a round trip plus `hedge_slack`.
    pub fn advance(&mut self, context: &mut Context, hedge_slack: Duration) -> Option<Outcome> {
        let slack = context.peers.get_timeout_slack();
        self.deadline = self.deadline.max(self.start_time + compute_attempt_timeout(context));
        let hedge_slack = hedge_slack + slack;
        let write_slack = hedge_slack + self.envelope.as_ref().map_or(Duration::ZERO, Envelope::estimate_transfer_time);
        if let Phase::Voting { voting, .. } = &self.phase
            && let Some(certificate) = voting.votes.build_certificate()
            && let Phase::Voting { voting, mut stores } = std::mem::replace(&mut self.phase, Phase::Refusing)
        {
            voting.record_late_validators(context, hedge_slack);
            self.phase = match &self.envelope {
                Some(envelope) => {
                    stores.sort_by_key(|&store| voting.is_awaiting(store));
                    let message = wire::CertifiedEnvelope::new(envelope, certificate);
                    let writing = Writing::start(context, envelope.id(), message, stores, write_slack).into();
                    Phase::Writing { voting, writing }
                }
                None => Phase::Finished(self.check_part_certificate(context, &voting, certificate)),
            };
        }
        let is_overdue = context.uptime >= self.deadline;
        let outcome = match &mut self.phase {
            Phase::Verifying(_) | Phase::Refusing => None,
            Phase::Voting { voting, .. } if is_overdue => Some(Err(voting.describe_failure())),
            Phase::Voting { voting, .. } => voting.ask_voters(context, hedge_slack).err().map(Err),
            Phase::Writing { writing, .. } => writing.advance(context, write_slack),
            Phase::Finished(outcome) => Some(outcome.clone()),
        };
        outcome.or_else(|| is_overdue.then(|| Err(reject_timeout())))
    }
}
