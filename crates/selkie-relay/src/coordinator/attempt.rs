//! One attempt to get a message certified and stored.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    CertifiedMessage, CheckedVote, Envelope, MembershipProof, Rejection, RejectionCode, RelayId, Roster, VoteSet,
    WRITE_QUORUM, wire,
};

use super::window::Priority;
use crate::context::Context;
use crate::stream::Responder;
use crate::validator::send_validation;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Validators whose round trips differ by less than this are equally near, and share the load at random.
const ROUND_TRIP_RESOLUTION_MS: u128 = 15;
/// Votes go straight to the stores, at the cost of about 30 more frames, if the way back to the coordinator takes at
/// least half of this and the relay is not busy. `journal/vote-route.md` has the comparison.
const DIRECT_ROUTE_ROUND_TRIP: Duration = Duration::from_millis(30);
/// Waiting for an attester delays a vote by up to the round trip to it. This covers a region.
const MAX_ATTESTER_ROUND_TRIP: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
enum VoterState {
    Unasked,
    Asked { time: Duration },
    Voted,
    Refused(RejectionCode),
}

/// How an attempt ends.
pub type Outcome = Result<wire::Accepted, Rejection>;

pub struct Attempt {
    pub envelope: Envelope,
    pub proof: MembershipProof,
    pub priority: Priority,
    /// The phone's first request and its retries.
    pub responders: Vec<Responder>,
    /// Whether the share is new to this relay, and has not yet counted toward its channel's rate.
    pub has_uncounted_share: bool,
    roster: Arc<Roster>,
    /// The validators that seemed able to vote, nearest first.
    voters: Vec<(RelayId, VoterState)>,
    /// The stores that seemed able to write, nearest first, less those that have refused.
    stores: Vec<RelayId>,
    is_direct: bool,
    /// Set once this relay has verified the proof. Nothing leaves the relay before that.
    is_verified: bool,
    votes: VoteSet,
    certified: Option<CertifiedMessage>,
    receipts: Vec<(RelayId, wire::Receipt)>,
    /// When to ask the remaining validators or, with a certificate, to send it to the stores.
    hedge_time: Option<Duration>,
    deadline: Duration,
}

/// Sorts the relays for which `is_able` holds by distance.
fn list_nearest(
    context: &mut Context,
    relays: impl Iterator<Item = RelayId>,
    is_able: impl Fn(RelayId, &wire::Heartbeat) -> bool,
) -> Vec<RelayId> {
    let peers = &context.peers;
    let mut able: Vec<_> =
        relays.filter(|&id| peers.get_heartbeat(id).is_some_and(|heartbeat| is_able(id, heartbeat))).collect();
    able.shuffle(&mut context.rng);
    able.sort_by_key(|&id| (id != context.id, peers.get_round_trip(id).as_millis() / ROUND_TRIP_RESOLUTION_MS));
    able
}

/// Whether CPU time matters more than latency. Retries are late already, and come in large numbers after an overload.
fn prefers_low_cost(context: &Context, priority: Priority) -> bool {
    context.pacer.is_busy() || priority == Priority::Retry
}

impl Attempt {
    /// Plans an attempt. `has_own_vote` says whether this relay's validator can vote.
    pub fn new(
        context: &mut Context,
        roster: Arc<Roster>,
        envelope: Envelope,
        proof: MembershipProof,
        priority: Priority,
        has_own_vote: bool,
    ) -> Self {
        let (own_id, group) = (context.id, roster.get_validators(&envelope.ballot().nullifier));
        let voters = list_nearest(
            context,
            group.ids(),
            |id, heartbeat| if id == own_id { has_own_vote } else { heartbeat.is_voting },
        );
        let stores = list_nearest(context, roster.get_stores(envelope.tag().prefix()).ids(), |_, heartbeat| {
            heartbeat.is_storing
        });
        let last_voter = voters.get(group.vote_quorum() - 1);
        let get_initial_state =
            |id| if id == own_id { VoterState::Asked { time: context.uptime } } else { VoterState::Unasked };
        Self {
            is_direct: !prefers_low_cost(context, priority)
                && last_voter.is_some_and(|&voter| context.peers.get_round_trip(voter) >= DIRECT_ROUTE_ROUND_TRIP),
            voters: voters.into_iter().map(|id| (id, get_initial_state(id))).collect(),
            stores,
            envelope,
            proof,
            priority,
            responders: Vec::new(),
            has_uncounted_share: false,
            roster,
            is_verified: false,
            votes: VoteSet::default(),
            certified: None,
            receipts: Vec::new(),
            hedge_time: None,
            deadline: context.uptime + ATTEMPT_TIMEOUT,
        }
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    fn get_vote_quorum(&self) -> usize {
        self.roster.get_validators(&self.envelope.ballot().nullifier).vote_quorum()
    }

    /// The stores that validators send their votes to, or `None` if a quorum is missing and nobody is to vote.
    pub fn list_vote_recipients(&self) -> Option<Vec<RelayId>> {
        let has_quorums = self.voters.len() >= self.get_vote_quorum() && self.stores.len() >= WRITE_QUORUM;
        has_quorums.then(|| if self.is_direct { self.stores.clone() } else { Vec::new() })
    }

    /// The validators that have been asked, if the message is known to have a certificate.
    pub fn list_settled_voters(&self) -> impl Iterator<Item = RelayId> {
        let is_certified = self.certified.is_some() || self.receipts.len() >= WRITE_QUORUM;
        self.voters.iter().filter(move |(_, state)| is_certified && *state != VoterState::Unasked).map(|&(id, _)| id)
    }

    /// Starts the vote, now that `proof` is known to be valid. It may be that of an earlier attempt for the same message.
    pub fn handle_proof_verified(&mut self, context: &mut Context, proof: MembershipProof) {
        self.proof = proof;
        if self.list_vote_recipients().is_some() && !std::mem::replace(&mut self.is_verified, true) && self.is_direct {
            self.send_writes(
                context,
                wire::CertifiedEnvelope { envelope: Some(self.envelope.to_wire()), votes: Vec::new() },
            );
        }
    }

    /// Counts a vote, and returns how long after its request it came.
    pub fn handle_vote(
        &mut self,
        context: &mut Context,
        voter: RelayId,
        vote: CheckedVote,
        hedge_slack: Duration,
    ) -> Option<Duration> {
        let VoterState::Asked { time } = self.replace_state(voter, VoterState::Voted)? else { return None };
        if self.certified.is_none() {
            self.votes.insert(vote);
            self.certified = self.votes.certify(&self.envelope, &self.roster);
            if self.certified.is_some() {
                let last_store = self.stores.iter().take(WRITE_QUORUM).next_back();
                let round_trip = last_store.map_or(Duration::ZERO, |&store| context.peers.get_round_trip(store));
                self.hedge_time =
                    Some(context.uptime + if self.is_direct { round_trip + hedge_slack } else { Duration::ZERO });
            }
        }
        Some(context.uptime - time)
    }

    pub fn handle_vote_refusal(&mut self, voter: RelayId, code: RejectionCode) {
        self.replace_state(voter, VoterState::Refused(code));
    }

    /// Sets the state of `voter` if it has been asked and has not answered, and returns the previous one.
    fn replace_state(&mut self, voter: RelayId, new_state: VoterState) -> Option<VoterState> {
        let (_, state) =
            self.voters.iter_mut().find(|(id, state)| *id == voter && matches!(state, VoterState::Asked { .. }))?;
        Some(std::mem::replace(state, new_state))
    }

    pub fn handle_write_result(&mut self, context: &Context, store: RelayId, result: wire::write_result::Body) {
        match result {
            _ if self.has_receipt(store) => {}
            wire::write_result::Body::Receipt(receipt)
                if receipt.identify_signer(&self.envelope, &self.roster, &context.checker) == Some(store) =>
            {
                self.receipts.push((store, receipt));
            }
            _ => self.stores.retain(|&id| id != store),
        }
    }

    fn has_receipt(&self, store: RelayId) -> bool {
        self.receipts.iter().any(|&(id, _)| id == store)
    }

    /// Sends whatever is due, and returns the outcome once there is one. A hedge waits for a round trip plus `hedge_slack`.
    pub fn advance(&mut self, context: &mut Context, hedge_slack: Duration) -> Option<Outcome> {
        if self.receipts.len() >= WRITE_QUORUM {
            return Some(Ok(wire::Accepted {
                receipts: self.receipts.iter().map(|(_, receipt)| receipt.clone()).collect(),
            }));
        }
        if context.uptime >= self.deadline || (self.is_verified && self.stores.len() < WRITE_QUORUM) {
            return Some(Err(self.describe_failure()));
        }
        let is_hedge_due = self.hedge_time.take_if(|time| *time <= context.uptime).is_some();
        if let Some(certified) = &self.certified {
            if is_hedge_due {
                self.send_writes(context, certified.to_wire());
            }
        } else if self.is_verified && !self.ask_voters(context, is_hedge_due, hedge_slack) {
            return Some(Err(self.describe_failure()));
        }
        None
    }

    /// Asks as many validators as a certificate still needs, or all that are left. Returns false if too few remain.
    fn ask_voters(&mut self, context: &mut Context, is_hedge_due: bool, hedge_slack: Duration) -> bool {
        let vote_count = self.count_voters(VoterState::Voted);
        // With a quorum of votes and no certificate, one of them is outdated.
        let needed_count = self.get_vote_quorum().saturating_sub(vote_count).max(1);
        let is_pending = |&&(id, state): &&(RelayId, VoterState)| {
            matches!(state, VoterState::Asked { .. }) && context.peers.is_reachable(id)
        };
        let mut pending_count = self.voters.iter().filter(is_pending).count();
        let mut asked = Vec::new();
        for index in 0..self.voters.len() {
            let (voter, state) = self.voters[index];
            if state == VoterState::Unasked
                && (pending_count < needed_count || is_hedge_due)
                && context.peers.is_reachable(voter)
            {
                asked.push(voter);
                self.voters[index].1 = VoterState::Asked { time: context.uptime };
                self.hedge_time =
                    self.hedge_time.max(Some(context.uptime + context.peers.get_round_trip(voter) + hedge_slack));
                pending_count += 1;
            }
        }
        self.send_vote_requests(context, &asked, !is_hedge_due);
        pending_count >= needed_count
    }

    /// With `allows_attester`, the nearest of `voters` verifies the proof for the others if it is near or the relay busy.
    fn send_vote_requests(&self, context: &mut Context, voters: &[RelayId], allows_attester: bool) {
        let Some((&nearest, others)) = voters.split_first() else { return };
        let has_attester = allows_attester
            && (prefers_low_cost(context, self.priority)
                || context.peers.get_round_trip(nearest) <= MAX_ATTESTER_ROUND_TRIP);
        let request = wire::VoteRequest {
            ballot: Some(self.envelope.ballot().to_wire()),
            proof: Some(self.proof.to_wire()),
            stores: self.stores.iter().filter(|_| self.is_direct).map(|store| store.0).collect(),
            ..Default::default()
        };
        let attestation_recipients = others.iter().filter(|_| has_attester).map(|voter| voter.0).collect();
        let to_nearest = wire::VoteRequest { attestation_recipients, ..request.clone() };
        send_validation(context, nearest, Validation::VoteRequest(to_nearest));
        let to_others = wire::VoteRequest { attester: has_attester.then_some(nearest.0), ..request };
        for &voter in others {
            send_validation(context, voter, Validation::VoteRequest(to_others.clone()));
        }
    }

    fn count_voters(&self, expected: VoterState) -> usize {
        self.voters.iter().filter(|(_, state)| *state == expected).count()
    }

    fn send_writes(&self, context: &mut Context, message: wire::CertifiedEnvelope) {
        let write = wire::Write { message: Some(message), stores: self.stores.iter().map(|store| store.0).collect() };
        for &store in self.stores.iter().filter(|&&store| !self.has_receipt(store)) {
            context.send(store, Body::Write(write.clone()));
        }
    }

    /// Votes may exist by now, so the message may still be stored, unless two validators (one may lie) say otherwise.
    fn describe_failure(&self) -> Rejection {
        let permanent_codes =
            [RejectionCode::Slashed, RejectionCode::NullifierUsed, RejectionCode::BadEpoch, RejectionCode::StaleRoot];
        let code = permanent_codes.into_iter().find(|&code| self.count_voters(VoterState::Refused(code)) >= 2);
        let (vote_count, receipt_count) = (self.count_voters(VoterState::Voted), self.receipts.len());
        let detail = format!("the attempt ended with {vote_count} votes and {receipt_count} receipts");
        Rejection::new(code.filter(|_| self.certified.is_none()).unwrap_or(RejectionCode::Timeout), detail)
    }
}
