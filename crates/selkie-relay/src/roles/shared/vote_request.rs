//! A coordinator's request for a vote, before anything is known about its proof.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Ballot, Epoch, Group, MembershipProof, Rejection, RejectionCode, RelayId, VALIDATOR_GROUP_SIZE, wire,
};
use selkie_rln::Nullifier;

use crate::chain::Chain;
use crate::common::context::Context;

/// A message whose votes take this round trip is among the slowest, so it is worth more CPU time.
pub const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(90);

pub struct VoteRequest {
    pub coordinator: RelayId,
    pub ballot: Ballot,
    /// Boxed, because a request moves through six queues.
    pub proof: Box<MembershipProof>,
    /// The validator whose attestation can replace the verification.
    pub attester: Option<RelayId>,
    /// The validators that wait for this one's attestation.
    pub attestation_recipients: Vec<RelayId>,
    /// The coordinator asks, or would like to ask, other validators before its own verdict.
    pub is_early: bool,
    pub arrival_time: Duration,
}

impl VoteRequest {
    /// A request of this relay's coordinator.
    pub fn new(context: &Context, ballot: Ballot, proof: MembershipProof, is_early: bool) -> Self {
        let (coordinator, proof, arrival_time) = (context.id, Box::new(proof), context.uptime);
        Self { coordinator, ballot, proof, attester: None, attestation_recipients: Vec::new(), is_early, arrival_time }
    }

    pub fn from_wire(context: &Context, coordinator: RelayId, request: wire::VoteRequest) -> Result<Self, Rejection> {
        let recipients = request.attestation_recipients.into_iter().take(VALIDATOR_GROUP_SIZE);
        Ok(Self {
            coordinator,
            ballot: Ballot::from_wire(request.ballot.as_ref())?,
            proof: MembershipProof::from_wire(request.proof.as_ref())?.into(),
            attester: request.attester.filter(|_| !request.is_early).map(RelayId),
            attestation_recipients: recipients.map(RelayId).collect(),
            is_early: request.is_early,
            arrival_time: context.uptime,
        })
    }

    /// Whether the certificate waits for a vote from at least [`DISTANT_ROUND_TRIP`] away, as far as this relay can tell.
    pub fn is_distant(&self, context: &Context, chain: &Chain) -> bool {
        let is_near = |&relay_id: &RelayId| context.peers.get_round_trip(relay_id) < DISTANT_ROUND_TRIP;
        if self.coordinator != context.id {
            return !is_near(&self.coordinator);
        }
        chain.get_roster(self.ballot.epoch).is_ok_and(|roster| {
            let group = roster.get_validators(&self.ballot.nullifier);
            group.ids().filter(is_near).count() < group.vote_quorum()
        })
    }

    pub fn send_vote(&self, context: &mut Context, vote: wire::Vote) {
        let cast = wire::CastVote { ballot: Some(self.ballot.to_wire()), vote: Some(vote) };
        send_validation(context, self.coordinator, Validation::Vote(cast));
    }

    pub fn refuse(&self, context: &mut Context, rejection: Rejection) {
        let refusal = wire::VoteRefusal { ballot: Some(self.ballot.to_wire()), refusal: Some(rejection.into()) };
        send_validation(context, self.coordinator, Validation::VoteRefusal(refusal));
    }

    /// Everything that can be checked without the proof.
    pub fn check(&self, context: &Context, chain: &Chain) -> Result<(), Rejection> {
        let Ballot { epoch, nullifier, .. } = self.ballot;
        let group = find_shared_group(context, chain, self.coordinator, epoch, &nullifier)?;
        let is_third_party = |id| {
            fail::fail_point!("second_verifier", |_| id != context.id);
            id != self.coordinator && id != context.id
        };
        if self.attester.is_some_and(|id| !is_third_party(id) || !group.contains(id)) {
            return Err(Rejection::malformed("attester is not a third member of the nullifier's group"));
        }
        if chain.is_blocked(epoch, &nullifier) {
            return Err(Rejection::new(RejectionCode::Slashed, "the nullifier belongs to a slashed member"));
        }
        chain.check_root(epoch, &self.proof.root)
    }
}

/// Returns the validators of `nullifier`, if both this relay and `coordinator` are among them.
pub fn find_shared_group<'a>(
    context: &Context,
    chain: &'a Chain,
    coordinator: RelayId,
    epoch: Epoch,
    nullifier: &Nullifier,
) -> Result<Group<'a>, Rejection> {
    let group = chain.get_roster(epoch)?.get_validators(nullifier);
    if !group.contains(context.id) || !group.contains(coordinator) {
        return Err(Rejection::new(RejectionCode::WrongRelay, "the relay is not in the nullifier's group"));
    }
    Ok(group)
}

pub fn send_validation(context: &mut Context, relay_id: RelayId, body: Validation) {
    context.send(relay_id, Body::Validation(wire::ValidationMessage { body: Some(body) }));
}

/// A proof from this relay's coordinator, on which other validators can be asked to vote.
pub struct OwnProof {
    pub ballot: Ballot,
    pub proof: MembershipProof,
    /// Whether this relay's vote is likely to follow, and not its refusal.
    pub will_vote: bool,
}
