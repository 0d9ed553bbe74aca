//! The way from a vote request to a verdict on its proof: cheap checks, then an attestation or a batch.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Ballot, Hash, MembershipProof, Rejection, RejectionCode, RelayId, STORE_GROUP_SIZE, VALIDATOR_GROUP_SIZE, wire,
};

use super::Completion;
use super::attestations::{Attestations, Decision};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;
use crate::fair_queue::FairQueue;
use crate::pacer::BatchKind;

const MAX_QUEUED_REQUESTS: usize = 2048;
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
const MAX_BATCH_PROOFS: usize = 256;
/// While one thread verifies, another starts only for this many proofs: small batches cost more per proof.
const MIN_PARALLEL_BATCH_PROOFS: usize = 48;
/// A phone can learn a checkpoint before this relay does, so a request with an unknown root waits this long for it.
const MAX_ROOT_DELAY: Duration = Duration::from_secs(1);
const MAX_HELD_REQUESTS: usize = 1024;

/// A coordinator's request for a vote.
pub struct VoteRequest {
    pub coordinator: RelayId,
    pub ballot: Ballot,
    /// Boxed, because a request moves through six queues.
    pub proof: Box<MembershipProof>,
    /// The stores that get the vote too. `None` asks only to keep the share, for a coordinator without a quorum.
    pub stores: Option<Vec<RelayId>>,
    /// The validator whose attestation can replace the verification.
    pub attester: Option<RelayId>,
    /// The validators that wait for this one's attestation.
    pub attestation_recipients: Vec<RelayId>,
    pub arrival_time: Duration,
}

impl VoteRequest {
    /// A request of this relay's coordinator.
    pub fn new(context: &Context, ballot: Ballot, proof: MembershipProof, stores: Option<Vec<RelayId>>) -> Self {
        let (coordinator, proof, arrival_time) = (context.id, Box::new(proof), context.uptime);
        Self { coordinator, ballot, proof, stores, attester: None, attestation_recipients: Vec::new(), arrival_time }
    }

    pub fn from_wire(context: &Context, coordinator: RelayId, request: wire::VoteRequest) -> Result<Self, Rejection> {
        let list_relays = |ids: Vec<u32>, max_count| ids.into_iter().take(max_count).map(RelayId).collect();
        Ok(Self {
            coordinator,
            ballot: Ballot::from_wire(request.ballot.as_ref())?,
            proof: MembershipProof::from_wire(request.proof.as_ref())?.into(),
            stores: Some(list_relays(request.stores, STORE_GROUP_SIZE)),
            attester: request.attester.map(RelayId),
            attestation_recipients: list_relays(request.attestation_recipients, VALIDATOR_GROUP_SIZE),
            arrival_time: context.uptime,
        })
    }

    pub fn send_vote(self, context: &mut Context, vote: wire::Vote) {
        let mut cast = wire::CastVote { vote: Some(vote), ..Default::default() };
        if let Some(stores) = self.stores.filter(|stores| !stores.is_empty()) {
            let message_id = Bytes::copy_from_slice(self.ballot.compute_message_id().as_bytes());
            for store in stores.into_iter().filter(|&store| store != self.coordinator) {
                let cast = wire::CastVote { message_id: message_id.clone(), ..cast.clone() };
                send_validation(context, store, Validation::Vote(cast));
            }
        }
        cast.ballot = Some(self.ballot.to_wire());
        send_validation(context, self.coordinator, Validation::Vote(cast));
    }

    pub fn refuse(self, context: &mut Context, rejection: Rejection) {
        send_refusal(context, self.coordinator, &self.ballot, rejection);
    }

    /// Everything that can be checked without the proof.
    pub fn check(&self, context: &Context, chain: &Chain) -> Result<(), Rejection> {
        let Ballot { epoch, nullifier, .. } = self.ballot;
        let group = chain.get_roster(epoch)?.get_validators(&nullifier);
        if !group.contains(context.id) || !group.contains(self.coordinator) {
            return Err(Rejection::new(RejectionCode::WrongRelay, "the relay is not in the nullifier's group"));
        }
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

pub fn send_validation(context: &mut Context, relay_id: RelayId, body: Validation) {
    context.send(relay_id, Body::Validation(wire::ValidationMessage { body: Some(body) }));
}

pub fn send_refusal(context: &mut Context, coordinator: RelayId, ballot: &Ballot, rejection: Rejection) {
    let refusal = wire::VoteRefusal { ballot: Some(ballot.to_wire()), refusal: Some(rejection.into()) };
    send_validation(context, coordinator, Validation::VoteRefusal(refusal));
}

fn reject_overload() -> Rejection {
    Rejection::new(RejectionCode::Overloaded, "the validator's queue is full")
}

fn queue_request(
    context: &mut Context,
    chain: &Chain,
    queue: &mut FairQueue<RelayId, VoteRequest>,
    request: VoteRequest,
) {
    if let Some(shed) = queue.push(request.coordinator, request) {
        let rejection = shed.check(context, chain).err().unwrap_or_else(reject_overload);
        shed.refuse(context, rejection);
    }
}

pub struct Intake {
    queue: FairQueue<RelayId, VoteRequest>,
    /// Requests whose root is unknown at `held_height`.
    held: FairQueue<RelayId, VoteRequest>,
    held_height: u64,
    pub attestations: Attestations,
    /// Requests that need no verification, until the next flush.
    pub attested: Vec<VoteRequest>,
    verifier_threads: usize,
    running_batches: usize,
    batch_start_time: Duration,
}

impl Intake {
    pub fn new(verifier_threads: usize) -> Self {
        let (queue, held) = (FairQueue::new(MAX_QUEUED_REQUESTS), FairQueue::new(MAX_HELD_REQUESTS));
        Self {
            queue,
            held,
            held_height: 0,
            attestations: Attestations::default(),
            attested: Vec::new(),
            verifier_threads,
            running_batches: 0,
            batch_start_time: Duration::ZERO,
        }
    }

    /// How many new messages fit into the next batch. Votes on messages that are under way elsewhere come first.
    pub fn get_spare_capacity(&self) -> usize {
        MAX_BATCH_PROOFS.saturating_sub(self.queue.len())
    }

    pub fn submit(&mut self, context: &mut Context, chain: &Chain, request: VoteRequest) {
        match request.check(context, chain) {
            Ok(()) => match self.attestations.match_request(context, request) {
                Decision::Verify(request) => queue_request(context, chain, &mut self.queue, request),
                Decision::Accept(request) => self.attested.push(request),
                Decision::Wait => {}
            },
            Err(rejection) if rejection.code == RejectionCode::UnknownRoot => {
                queue_request(context, chain, &mut self.held, request)
            }
            Err(rejection) => request.refuse(context, rejection),
        }
    }

    pub fn handle_attestation(&mut self, context: &Context, attester: RelayId, digests: &[Hash]) {
        self.attested.append(&mut self.attestations.match_digests(context, attester, digests));
    }

    pub fn handle_tick(&mut self, context: &mut Context, chain: &Chain) {
        for request in self.attestations.take_expired(context) {
            queue_request(context, chain, &mut self.queue, request);
        }
        let uptime = context.uptime;
        for request in self.queue.take_expired(|request| uptime > request.arrival_time + MAX_QUEUE_DELAY) {
            request.refuse(context, reject_overload());
        }
        for request in self.held.take_expired(|request| uptime > request.arrival_time + MAX_ROOT_DELAY) {
            let detail = format!("no checkpoint up to height {} has the root", self.held_height);
            request.refuse(context, Rejection::new(RejectionCode::UnknownRoot, detail));
        }
    }

    pub fn start_batches(&mut self, context: &mut Context, chain: &Chain) {
        if std::mem::replace(&mut self.held_height, chain.get_height()) != chain.get_height() {
            for request in self.held.take_expired(|_| true) {
                self.submit(context, chain, request);
            }
        }
        while self.running_batches < self.verifier_threads
            && self.queue.len() >= if self.running_batches == 0 { 1 } else { MIN_PARALLEL_BATCH_PROOFS }
            && (context.is_batch_due(BatchKind::Proofs, self.batch_start_time) || self.queue.len() >= MAX_BATCH_PROOFS)
        {
            let requests: Vec<_> = std::iter::from_fn(|| self.queue.pop()).take(MAX_BATCH_PROOFS).collect();
            let network_id = context.network.id;
            self.running_batches += 1;
            self.batch_start_time = context.uptime;
            context.spawn(Lane::MessageProofs, move |services| {
                let to_statement =
                    |request: &VoteRequest| request.proof.to_message_statement(&network_id, &request.ballot);
                let verdicts = services.verifier.verify_proofs(&requests.iter().map(to_statement).collect::<Vec<_>>());
                Completion::Verified(requests.into_iter().zip(verdicts).collect())
            });
        }
    }

    pub fn finish_batch(&mut self) {
        self.running_batches -= 1;
    }
}
