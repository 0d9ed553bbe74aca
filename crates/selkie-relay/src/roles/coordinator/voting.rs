//! Collects the votes of one certificate.
//!
//! The attester and distant voters verify the proof themselves, so they can be asked while this relay still does. For the
//! others, the request is one of the two claims that the proof is valid, and waits for the verdict.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Ballot, Group, MembershipProof, Rejection, RejectionCode, RelayId, Roster, VALIDATOR_GROUP_SIZE, VoteSet, wire,
};
use smallvec::SmallVec;

use crate::common::context::Context;
use crate::network::peers::Duty;
use crate::roles::shared::vote_request::{DISTANT_ROUND_TRIP, send_validation};

/// Each step along the group counts as this much round-trip time. Equally near validators are then always asked in the
/// same order, which fills their batches.
const SEAT_DISTANCE: Duration = Duration::from_millis(5);
/// An attester can delay four votes of five, which would close the coordinator's windows. Above this hedge slack, votes are
/// slow enough for that, and each attempt draws its attester.
const FIXED_ATTESTER_MAX_SLACK: Duration = Duration::from_millis(240);
/// A voter at this round trip stands in for a failed one. A busy coordinator counts no nearer one as distant.
const STAND_IN_ROUND_TRIP: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
enum VoterState {
    Unasked,
    Asked { time: Duration },
    Voted,
    Refused(RejectionCode),
}

pub struct Voting {
    pub votes: VoteSet,
    proof: MembershipProof,
    /// Whether this relay has found `proof` valid.
    is_verified: bool,
    /// The voters that rely on the attester, and get their requests with the verdict.
    postponed_ids: Vec<RelayId>,
    /// The validators that seemed able to vote, nearest first.
    voters: Vec<(RelayId, VoterState)>,
    /// The validator that verifies the proof for those that were asked with it at the start.
    attester: Option<RelayId>,
    /// How much later than its round trip each vote came.
    vote_delays: SmallVec<[(RelayId, Duration); VALIDATOR_GROUP_SIZE]>,
    /// When to ask the remaining validators.
    pub hedge_time: Option<Duration>,
}

/// The other validators of `group` that say they vote, nearest first and demoted ones last.
fn list_voters(context: &Context, roster: &Roster, group: Group) -> impl Iterator<Item = RelayId> + use<> {
    let peers = &context.peers;
    let others = roster
        .order_validators(group, group.get_index(context.id).unwrap_or(0))
        .map(|relay| relay.id)
        .filter(|&id| id != context.id);
    let able = (0..).zip(others).filter(|&(_, id)| peers.get_heartbeat(id).is_some_and(|state| state.is_voting));
    let mut voters: Vec<_> =
        able.map(|(step, id)| (peers.get_validator_distance(id) + SEAT_DISTANCE * step, id)).collect();
    voters.sort_unstable_by_key(|&(distance, id)| (context.is_demoted(id, Duty::Voter), distance, id));
    voters.into_iter().map(|(_, id)| id)
}

impl Voting {
    /// Plans the vote on `proof`, or returns `None` if too few validators can vote. `has_own_vote` says whether
    /// this relay's validator is about to.
    pub fn new(
        context: &Context,
        roster: &Arc<Roster>,
        ballot: Ballot,
        proof: MembershipProof,
        has_own_vote: bool,
    ) -> Option<Self> {
        let votes = VoteSet::new(roster.clone(), ballot);
        let own_vote = has_own_vote.then_some((context.id, VoterState::Asked { time: context.uptime }));
        let others = list_voters(context, roster, votes.get_group()).map(|id| (id, VoterState::Unasked));
        let voters: Vec<_> = own_vote.into_iter().chain(others).collect();
        let (has_quorum, vote_delays) = (voters.len() >= votes.get_group().vote_quorum(), SmallVec::new());
        has_quorum.then_some(Self {
            votes,
            proof,
            is_verified: false,
            postponed_ids: Vec::new(),
            voters,
            attester: None,
            vote_delays,
            hedge_time: None,
        })
    }

    /// Takes the `proof` that this relay has verified, and sends the requests that have waited for that.
    pub fn confirm_proof(&mut self, context: &mut Context, proof: MembershipProof) {
        (self.proof, self.is_verified) = (proof, true);
        let (postponed_ids, mut delay) = (std::mem::take(&mut self.postponed_ids), Duration::ZERO);
        for (voter, state) in &mut self.voters {
            if let VoterState::Asked { time } = state
                && (*voter == context.id || postponed_ids.contains(voter))
            {
                delay = context.uptime - std::mem::replace(time, context.uptime);
            }
        }
        self.hedge_time = self.hedge_time.map(|time| time + delay);
        self.send_requests(context, &postponed_ids, self.attester, &[]);
    }

    pub fn list_asked_voters(&self) -> Vec<RelayId> {
        self.voters.iter().filter(|(_, state)| *state != VoterState::Unasked).map(|&(id, _)| id).collect()
    }

    /// Whether `relay_id` has been asked and has not answered.
    pub fn is_awaiting(&self, relay_id: RelayId) -> bool {
        self.voters.iter().any(|&(id, state)| id == relay_id && matches!(state, VoterState::Asked { .. }))
    }

    /// Counts the answer of a `voter` that has been asked. For a vote, returns how long after its request it came.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        voter: RelayId,
        answer: Result<wire::Vote, Rejection>,
    ) -> Option<Duration> {
        let (_, state) = self.voters.iter_mut().find(|(id, _)| *id == voter)?;
        let VoterState::Asked { time } = *state else { return None };
        // Two stores check the certificate, so a vote needs no check of its own.
        let checker = context.needs_spot_check(voter).then_some(&*context.checker);
        let signer_index = self.votes.get_group().get_index(voter)? as u32;
        let result = answer.map(|vote| self.votes.insert(&wire::Vote { signer_index, ..vote }, checker));
        let result = result.and_then(|inserted| inserted.inspect_err(|_| context.record_lie(voter)));
        *state = result.map_or_else(|rejection| VoterState::Refused(rejection.code), |()| VoterState::Voted);
        let latency = (*state == VoterState::Voted).then(|| context.uptime - time)?;
        self.vote_delays.push((voter, latency.saturating_sub(context.peers.get_round_trip(voter))));
        Some(latency)
    }

    /// Notes who has held up the finished certificate by more than `hedge_slack`. At most one relay lies, so several
    /// late votes beside a timely one of the attester have waited for its attestation.
    pub fn record_late_validators(&self, context: &mut Context, hedge_slack: Duration) {
        let is_missing = |&&(id, state): &&(RelayId, VoterState)| {
            let deadline = |time| time + context.peers.get_round_trip(id) + hedge_slack;
            matches!(state, VoterState::Asked { time } if context.uptime > deadline(time))
        };
        let missing_ids: Vec<_> = self.voters.iter().filter(is_missing).map(|&(id, _)| id).collect();
        let late_count = missing_ids.len() + self.vote_delays.iter().filter(|(_, delay)| *delay > hedge_slack).count();
        let is_timely =
            |attester: &_| self.vote_delays.iter().any(|(id, delay)| id == attester && *delay <= hedge_slack);
        match self.attester.filter(|attester| late_count > 1 && is_timely(attester)) {
            Some(attester) => context.record_lateness(attester, Duty::Attester),
            None => missing_ids.into_iter().for_each(|voter| context.record_lateness(voter, Duty::Voter)),
        }
    }

    /// Checks every vote, and returns whether one is invalid. Its signer's later votes are then checked on arrival.
    pub fn expose_invalid_votes(&self, context: &mut Context) -> bool {
        let liars = self.votes.list_invalid_signers(&context.checker);
        liars.iter().for_each(|&liar| context.record_lie(liar));
        !liars.is_empty()
    }

    /// Asks as many validators as a certificate still needs, or all that are left once a vote is `hedge_slack` later
    /// than its round trip. Fails if too few remain.
    pub fn ask_voters(&mut self, context: &mut Context, hedge_slack: Duration) -> Result<(), Rejection> {
        let is_hedge_due = self.hedge_time.take_if(|time| *time <= context.uptime).is_some();
        // With a quorum of votes and no certificate, one of them is outdated.
        let needed_count =
            self.votes.get_group().vote_quorum().saturating_sub(self.count_voters(VoterState::Voted)).max(1);
        let is_pending = |&&(id, state): &&(RelayId, VoterState)| {
            matches!(state, VoterState::Asked { .. }) && context.peers.is_reachable(id)
        };
        let pending_count = self.voters.iter().filter(is_pending).count();
        let mut asked = Vec::new();
        for (voter, state) in self.voters.iter_mut().filter(|(_, state)| *state == VoterState::Unasked) {
            if (pending_count + asked.len() < needed_count || is_hedge_due) && context.peers.is_reachable(*voter) {
                asked.push(*voter);
                *state = VoterState::Asked { time: context.uptime };
                self.hedge_time =
                    self.hedge_time.max(Some(context.uptime + context.peers.get_round_trip(*voter) + hedge_slack));
            }
        }
        if hedge_slack > FIXED_ATTESTER_MAX_SLACK {
            asked.shuffle(&mut context.rng);
        }
        if let [nearest, second, ..] = &mut asked[..]
            && self.attester.is_none()
        {
            if context.is_demoted(*nearest, Duty::Attester) && !context.is_demoted(*second, Duty::Attester) {
                std::mem::swap(nearest, second);
            }
            self.attester = Some(*nearest);
        }
        // Unless votes are slow, a distant voter verifies the proof itself instead of waiting for the attester.
        let min_round_trip = if context.is_busy { STAND_IN_ROUND_TRIP } else { DISTANT_ROUND_TRIP };
        let is_distant = |&mut voter: &mut RelayId| {
            hedge_slack <= FIXED_ATTESTER_MAX_SLACK && context.peers.get_round_trip(voter) >= min_round_trip
        };
        let (asked_count, distant) = (asked.len(), Vec::from_iter(asked.extract_if(asked.len().min(1).., is_distant)));
        match &asked[..] {
            [attester, others @ ..] if !is_hedge_due => {
                self.send_requests(context, &[*attester], None, others);
                match self.is_verified {
                    true => self.send_requests(context, others, Some(*attester), &[]),
                    false => self.postponed_ids.extend(others),
                }
            }
            voters => self.send_requests(context, voters, None, &[]),
        }
        self.send_requests(context, &distant, None, &[]);
        if pending_count + asked_count >= needed_count { Ok(()) } else { Err(self.describe_failure()) }
    }

    /// Without an `attester`, each of `voters` verifies the proof, and tells `recipients`.
    fn send_requests(
        &self,
        context: &mut Context,
        voters: &[RelayId],
        attester: Option<RelayId>,
        recipients: &[RelayId],
    ) {
        if voters.is_empty() {
            return;
        }
        let request = wire::VoteRequest {
            ballot: Some(self.votes.ballot().to_wire()),
            proof: Some(self.proof.to_wire()),
            attester: attester.map(|id| id.0),
            attestation_recipients: recipients.iter().map(|id| id.0).collect(),
            is_early: !self.is_verified,
        };
        for &voter in voters {
            send_validation(context, voter, Validation::VoteRequest(request.clone()));
        }
    }

    fn count_voters(&self, expected: VoterState) -> usize {
        self.voters.iter().filter(|(_, state)| *state == expected).count()
    }

    /// Votes may exist by now, so the message may still be stored, unless two validators (one may lie) say otherwise.
    pub fn describe_failure(&self) -> Rejection {
        let permanent_codes =
            [RejectionCode::Slashed, RejectionCode::NullifierUsed, RejectionCode::BadEpoch, RejectionCode::StaleRoot];
        let code = permanent_codes.into_iter().find(|&code| self.count_voters(VoterState::Refused(code)) >= 2);
        let detail = format!("the attempt ended with {} votes", self.count_voters(VoterState::Voted));
        Rejection::new(code.unwrap_or(RejectionCode::Timeout), detail)
    }
}
