//! The way from a vote request to a verdict on its proof: cheap checks, then an attestation or a batch.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Duration;

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Hash, Rejection, RejectionCode, RelayId, wire};

use super::Completion;
use crate::Lane;
use crate::chain::Chain;
use crate::common::attestations::{Attestations, Decision};
use crate::common::context::Context;
use crate::common::fair_queue::FairQueue;
use crate::common::pacer::{PROOF_SLOT, Pacer};
use crate::common::timers::Timer;
use crate::roles::shared::vote_request::{VoteRequest, send_validation};

const MAX_QUEUED_REQUESTS: usize = 2048;
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
const MAX_BATCH_PROOFS: usize = 256;
/// While one thread verifies, another starts only for this many proofs: small batches cost more per proof.
const MIN_PARALLEL_BATCH_PROOFS: usize = 48;
/// A phone can learn a checkpoint before this relay does, so a request with an unknown root waits this long for it.
const MAX_ROOT_DELAY: Duration = Duration::from_secs(1);
const MAX_HELD_REQUESTS: usize = 1024;
/// An invalid proof that leaves early costs other relays a verification too. That happens once in this period at most.
const DISTRUST_PERIOD: Duration = Duration::from_secs(10);

/// A request whose proof this relay or two other validators have verified.
pub struct VerifiedRequest(VoteRequest);

impl Deref for VerifiedRequest {
    type Target = VoteRequest;

    fn deref(&self) -> &VoteRequest {
        &self.0
    }
}

/// The verifier's result for each request of a batch.
pub struct Verdicts(Vec<(VoteRequest, bool)>);

/// Tells the recipients that `requests` name that their proofs are valid.
fn send_attestations(context: &mut Context, requests: &[VerifiedRequest]) {
    let mut digests = BTreeMap::<RelayId, Vec<u8>>::new();
    for request in requests.iter().filter(|request| !request.attestation_recipients.is_empty()) {
        let digest = request.proof.hash_statement(&request.ballot);
        for &recipient in &request.attestation_recipients {
            digests.entry(recipient).or_default().extend_from_slice(&digest);
        }
    }
    for (recipient, digests) in digests {
        send_validation(context, recipient, Validation::Attestation(wire::Attestation { digests: digests.into() }));
    }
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
    attestations: Attestations<VoteRequest>,
    /// Requests that need no verification, until the next flush.
    attested: Vec<VoteRequest>,
    verifier_threads: usize,
    running_batches: usize,
    pacer: Pacer,
    /// Whether the last batch had an invalid proof. A flood of those gets no batches beyond the slots.
    has_forged_proofs: bool,
    /// Until this uptime, no proof of this relay's coordinator leaves before its verdict.
    distrust_end_time: Duration,
}

impl Intake {
    pub fn new(verifier_threads: usize) -> Self {
        let (queue, held) = (FairQueue::new(MAX_QUEUED_REQUESTS), FairQueue::new(MAX_HELD_REQUESTS));
        Self {
            queue,
            held,
            held_height: 0,
            attestations: Attestations::new(Timer::Validator),
            attested: Vec::new(),
            verifier_threads,
            running_batches: 0,
            pacer: Pacer::new(PROOF_SLOT),
            has_forged_proofs: false,
            distrust_end_time: Duration::ZERO,
        }
    }

    /// How many new messages fit into the next batch. Votes on messages that are under way elsewhere come first.
    pub fn get_spare_capacity(&self) -> usize {
        MAX_BATCH_PROOFS.saturating_sub(self.queue.len())
    }

    /// Returns whether `request` is one of this relay's coordinator that may leave while it waits for its batch.
    pub fn submit(&mut self, context: &mut Context, chain: &Chain, request: VoteRequest) -> bool {
        match request.check(context, chain) {
            Ok(()) => match self.match_attestation(context, request) {
                Decision::Check(request) => {
                    let leaves_early = request.coordinator == context.id
                        && request.is_early
                        && context.uptime >= self.distrust_end_time;
                    if !self.has_forged_proofs && !leaves_early && request.is_distant(context, chain) {
                        self.pacer.expedite_batch();
                    }
                    queue_request(context, chain, &mut self.queue, request);
                    return leaves_early;
                }
                Decision::Accept(request) => self.attested.push(request),
                Decision::Wait => {}
            },
            Err(rejection) if rejection.code == RejectionCode::UnknownRoot => {
                queue_request(context, chain, &mut self.held, request)
            }
            Err(rejection) => request.refuse(context, rejection),
        }
        false
    }

    fn match_attestation(&mut self, context: &mut Context, request: VoteRequest) -> Decision<VoteRequest> {
        let Some(attester) = request.attester else { return Decision::Check(request) };
        let digest = request.proof.hash_statement(&request.ballot);
        self.attestations.match_item(context, request.coordinator, attester, digest, request)
    }

    pub fn take_attested(&mut self) -> Vec<VerifiedRequest> {
        self.attested.drain(..).map(VerifiedRequest).collect()
    }

    pub fn handle_attestation(&mut self, context: &mut Context, attester: RelayId, digests: &[Hash]) {
        self.attested.append(&mut self.attestations.match_digests(context, attester, digests));
    }

    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        for request in self.attestations.take_expired(context) {
            // The wait must not use up the request's time in the verifier's queue.
            queue_request(context, chain, &mut self.queue, VoteRequest { arrival_time: context.uptime, ..request });
        }
        for request in self.queue.take_expired(|request| context.is_due(request.arrival_time + MAX_QUEUE_DELAY)) {
            request.refuse(context, reject_overload());
        }
        for request in self.held.take_expired(|request| context.is_due(request.arrival_time + MAX_ROOT_DELAY)) {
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
            && (self.queue.len() >= MAX_BATCH_PROOFS || self.pacer.take_slot(context))
        {
            let requests: Vec<_> = std::iter::from_fn(|| self.queue.pop()).take(MAX_BATCH_PROOFS).collect();
            let network_id = context.network.id;
            self.running_batches += 1;
            context.spawn(Lane::MessageProofs, move |services| {
                let to_statement =
                    |request: &VoteRequest| request.proof.to_message_statement(&network_id, &request.ballot);
                let verdicts = services.verifier.verify_proofs(&requests.iter().map(to_statement).collect::<Vec<_>>());
                Completion::Verified(Verdicts(requests.into_iter().zip(verdicts).collect()))
            });
        }
    }

    /// Refuses the invalid proofs, attests the valid ones and returns them.
    pub fn finish_batch(&mut self, context: &mut Context, Verdicts(verdicts): Verdicts) -> Vec<VerifiedRequest> {
        self.running_batches -= 1;
        self.has_forged_proofs = verdicts.iter().any(|(_, is_valid)| !is_valid);
        context.counters.verified_proofs += verdicts.len() as u64;
        let mut verified = Vec::with_capacity(verdicts.len());
        for (request, is_valid) in verdicts {
            if is_valid {
                verified.push(VerifiedRequest(request));
            } else {
                if request.coordinator == context.id {
                    self.distrust_end_time = context.uptime + DISTRUST_PERIOD;
                } else if !request.is_early {
                    context.record_lie(request.coordinator);
                }
                request.refuse(context, Rejection::new(RejectionCode::BadProof, "the proof does not verify"));
            }
        }
        send_attestations(context, &verified);
        verified
    }
}
