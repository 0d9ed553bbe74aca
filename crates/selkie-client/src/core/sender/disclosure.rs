//! When a share may leave the phone.
//!
//! The store's bindings cannot show what a snapshot, a clone or another home on the same leaf has sent. After an
//! interruption, an attempt therefore first reserves its nullifier with the validators. Its proof is prepared before that,
//! or the time between the two requests would show the phone's proving time.
//! `journal/bug-undetected-copies.md` has the alternatives.

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Ballot, Envelope, Rejection, RejectionCode, Reservation, ShareDigest, VALIDATOR_GROUP_SIZE};
use selkie_rln::IdentitySecret;

use crate::core::context::ProofJob;
use crate::core::proxies::Reply;
use crate::proof::Claim;

pub struct Disclosure {
    pub claim: Claim,
    /// The prepared proof, until `proof` is finished.
    job: Option<ProofJob>,
    needs_reservation: bool,
    is_reserved: bool,
    proof: Option<wire::MembershipProof>,
    secret: IdentitySecret,
}

impl Disclosure {
    pub fn new(secret: IdentitySecret, job: ProofJob, needs_reservation: bool) -> Self {
        Self { claim: job.claim, job: Some(job), needs_reservation, is_reserved: false, proof: None, secret }
    }

    /// Makes the next request a reservation, unless one was granted.
    pub fn require_reservation(&mut self) {
        self.needs_reservation = !self.is_reserved;
    }

    /// Whether a request has carried the share.
    pub fn has_sent_share(&self) -> bool {
        self.proof.is_some()
    }

    /// Returns the reservation of `envelope`, or once that is granted the message itself.
    pub fn build_request(&mut self, envelope: &Envelope) -> wire::Publish {
        let Ballot { epoch, nullifier, x } = *envelope.ballot();
        if self.needs_reservation {
            let digest = ShareDigest::compute(&self.secret, &self.claim.external_nullifier, self.claim.message_id, x);
            let reservation = Some(Reservation { epoch, nullifier, digest }.to_wire());
            return wire::Publish { reservation, ..Default::default() };
        }
        if let Some((claim, prepared)) = ProofJob::take_prepared(&mut self.job) {
            self.proof = Some(claim.finish_proof(&self.secret, prepared, x).1);
        }
        wire::Publish { envelope: Some(envelope.to_wire()), proof: self.proof.clone(), reservation: None }
    }

    /// Returns whether the nullifier is free of other copies' shares, if `reply` decides that.
    pub fn decide_reservation(&mut self, envelope: &Envelope, reply: &Reply) -> Option<bool> {
        let other_digests = match &reply.body {
            _ if !self.needs_reservation => return None,
            Ok(reply::Body::Reserved(reserved)) => {
                let max_count = VALIDATOR_GROUP_SIZE * Reservation::MAX_OTHER_DIGESTS;
                ShareDigest::decode_list(&reserved.other_digests, max_count).ok()?
            }
            // A coordinator of 0.2.0 knows no reservations, and misses the envelope.
            Err(Rejection { code: RejectionCode::Malformed, .. }) if reply.forwarder.is_none() => Vec::new(),
            _ => return None,
        };
        let Claim { external_nullifier: ref scope, message_id, .. } = self.claim;
        let own_digest = ShareDigest::compute(&self.secret, scope, message_id, envelope.ballot().x);
        self.needs_reservation = other_digests
            .iter()
            .any(|other| *other != own_digest && other.is_authentic(&self.secret, scope, message_id));
        self.is_reserved = !self.needs_reservation;
        Some(self.is_reserved)
    }
}
