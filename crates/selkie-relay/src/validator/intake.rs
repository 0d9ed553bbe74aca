//! The way from a vote request to a verdict on its proof: cheap checks, a fair queue, and batches.

use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Ballot, MembershipProof, Rejection, RejectionCode, RelayId, wire};

use super::Completion;
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;
use crate::fair_queue::FairQueue;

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
    pub proof: MembershipProof,
    /// The stores that get the vote too. `None` asks only to keep the share, for a coordinator without a quorum.
    pub stores: Option<Vec<RelayId>>,
    pub arrival_time: Duration,
}

impl VoteRequest {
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

pub struct Intake {
    queue: FairQueue<RelayId, VoteRequest>,
    /// Requests whose root is unknown at `held_height`.
    held: FairQueue<RelayId, VoteRequest>,
    held_height: u64,
    verifier_threads: usize,
    running_batches: usize,
    batch_start_time: Duration,
}

impl Intake {
    pub fn new(verifier_threads: usize) -> Self {
        let (queue, held) = (FairQueue::new(MAX_QUEUED_REQUESTS), FairQueue::new(MAX_HELD_REQUESTS));
        Self { queue, held, held_height: 0, verifier_threads, running_batches: 0, batch_start_time: Duration::ZERO }
    }

    /// How many new messages fit into the next batch. Votes on messages that are under way elsewhere come first.
    pub fn get_spare_capacity(&self) -> usize {
        MAX_BATCH_PROOFS.saturating_sub(self.queue.len())
    }

    pub fn submit(&mut self, context: &mut Context, chain: &Chain, request: VoteRequest) {
        let queue = match request.check(context, chain) {
            Ok(()) => &mut self.queue,
            Err(rejection) if rejection.code == RejectionCode::UnknownRoot => &mut self.held,
            Err(rejection) => return request.refuse(context, rejection),
        };
        if let Some(shed) = queue.push(request.coordinator, request) {
            let rejection = shed.check(context, chain).err().unwrap_or_else(reject_overload);
            shed.refuse(context, rejection);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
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
            && (context.is_batch_due(self.batch_start_time) || self.queue.len() >= MAX_BATCH_PROOFS)
        {
            let requests: Vec<_> = std::iter::from_fn(|| self.queue.pop()).take(MAX_BATCH_PROOFS).collect();
            let (network_id, start_time) = (context.network.id, context.uptime);
            self.running_batches += 1;
            self.batch_start_time = start_time;
            context.spawn(Lane::MessageProofs, move |services| {
                let to_statement =
                    |request: &VoteRequest| request.proof.to_message_statement(&network_id, &request.ballot);
                let verdicts = services.verifier.verify_proofs(&requests.iter().map(to_statement).collect::<Vec<_>>());
                Completion::Verified(start_time, requests.into_iter().zip(verdicts).collect())
            });
        }
    }

    pub fn finish_batch(&mut self) {
        self.running_batches -= 1;
    }
}
