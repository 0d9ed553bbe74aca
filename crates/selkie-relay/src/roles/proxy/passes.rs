//! Verifies the admissions of later hours, so that the runtime can tell a woken phone from a bot before the handshake.
//!
//! A lost or refused pass costs nothing unless the relay is flooded, so nothing here is acknowledged or stored.

use std::time::Duration;

use selkie_protocol::wire::{peer_frame, reply};
use selkie_protocol::{
    ADMISSION_ROOT_AGE, MembershipProof, Pass, Rejection, RejectionCode, RelayId, RequestKind, derive_pass,
    open_request, wire,
};
use selkie_rln::{Nullifier, Proof, PublicInputs};

use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::stream::SealedRequest;

/// One batch is verified per second. Ten million members prepare six admissions a second at each of 1,000 relays.
const MAX_BATCH_SIZE: usize = 32;
const MAX_QUEUED_ADMITS: usize = 512;
/// Above the size of a `PassRequest`.
const MAX_REQUEST_BYTES: usize = 768;
/// A smaller batch waits this long, because a larger one costs less per proof.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(3);

/// The valid ones of a batch, each with its hour.
pub(crate) struct VerifiedPasses(Vec<(u64, Pass)>);

#[derive(Default)]
pub(crate) struct PassVerifier {
    queue: Vec<((u64, Pass), (PublicInputs, Proof))>,
    /// Opened since the last batch, valid or not.
    opened_count: usize,
    batch_time: Duration,
    is_verifying: bool,
    verified: Vec<(u64, Pass)>,
}

/// Passes the admission in `request` on to its relay.
pub(crate) fn carry_pass_request(context: &mut Context, request: SealedRequest) {
    if request.sealed.len() > MAX_REQUEST_BYTES {
        let detail = format!("a PassRequest has at most {MAX_REQUEST_BYTES} bytes");
        return request.refuse(context, Rejection::malformed(detail));
    }
    let Some((wire::PassRequest { relay_id, sealed_admit }, responder)) = request.open(context) else { return };
    if context.peers.is_reachable(RelayId(relay_id)) {
        context.send(RelayId(relay_id), peer_frame::Body::SealedAdmit(sealed_admit));
    }
    responder.finish(context, reply::Body::PassForwarded(wire::PassForwarded {}));
}

impl PassVerifier {
    /// Makes every check that is cheaper than the proof's, and then queues the proof.
    pub fn handle_admit(&mut self, context: &mut Context, chain: &Chain, sealed: &[u8]) -> Result<(), Rejection> {
        if self.queue.len().max(self.opened_count) >= MAX_QUEUED_ADMITS || sealed.len() > MAX_REQUEST_BYTES {
            return Err(Rejection::new(RejectionCode::Overloaded, "too many or too large admissions of later hours"));
        }
        self.opened_count += 1;
        let (admit, _): (wire::Admit, _) = open_request(&context.keys, RequestKind::Pass, sealed, &mut context.rng)?;
        // In its own hour, one admission could be exchanged for any number of passes.
        let hours = context.now.hour() + 1..=(context.now + ADMISSION_ROOT_AGE).hour();
        if !hours.contains(&admit.hour) {
            return Err(Rejection::new(RejectionCode::BadEpoch, format!("hour {} is outside {hours:?}", admit.hour)));
        }
        let proof = MembershipProof::from_wire(admit.proof.as_ref())?;
        chain.check_admission_root(context.now, &proof.root)?;
        let scope = context.network.id.derive_admission_scope(context.id, admit.hour);
        let statement = proof.to_admission_statement(&scope, Nullifier::from_bytes(&admit.nullifier)?);
        self.queue.push(((admit.hour, derive_pass(&admit.nullifier)), statement));
        Ok(())
    }

    /// Call it once per second.
    pub(super) fn start_batch(&mut self, context: &mut Context) {
        self.opened_count = 0;
        let is_due = self.queue.len() >= MAX_BATCH_SIZE || context.uptime >= self.batch_time + MAX_BATCH_DELAY;
        if self.is_verifying || self.queue.is_empty() || !is_due {
            return;
        }
        (self.is_verifying, self.batch_time) = (true, context.uptime);
        let (passes, statements): (Vec<_>, Vec<_>) = self.queue.drain(..self.queue.len().min(MAX_BATCH_SIZE)).unzip();
        context.spawn(Lane::AdmissionProofs, move |services| {
            let verdicts = passes.into_iter().zip(services.verifier.verify_admissions(&statements));
            VerifiedPasses(verdicts.filter_map(|(pass, is_valid)| is_valid.then_some(pass)).collect())
        });
    }

    pub fn handle_completion(&mut self, VerifiedPasses(passes): VerifiedPasses) {
        self.is_verifying = false;
        // A simulated runtime does not take them.
        self.verified.truncate(MAX_QUEUED_ADMITS);
        self.verified.extend(passes);
    }

    pub fn take_verified(&mut self) -> Vec<(u64, Pass)> {
        std::mem::take(&mut self.verified)
    }
}
