//! When a share may leave the phone.
//!
//! The store's bindings cannot show what a snapshot, a clone or another home on the same leaf has sent. After an
//! interruption, an attempt therefore first reserves its nullifier with the validators. Its proof is prepared before that,
//! or the time between the two requests would show the phone's proving time.
//! `journal/bugs/undetected-copies.md` has the alternatives.

use std::collections::BTreeSet;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    Ballot, Envelope, Rejection, RejectionCode, RelayId, Reservation, Roster, ShareDigest, SignatureChecker,
    VALIDATOR_GROUP_SIZE,
};
use selkie_rln::IdentitySecret;

use crate::core::context::ProofJob;
use crate::core::requests::Reply;
use crate::proof::Claim;

/// What a reply means for a reservation.
pub enum ReservationOutcome {
    /// The share may leave.
    Granted,
    /// Another copy of the identity has reserved or used the nullifier.
    Conflict,
    /// One coordinator claims to run an earlier release, and may lie.
    Unsupported,
    /// The reply lacks the grants of a vote quorum.
    NoQuorum,
}

pub struct Disclosure {
    pub claim: Claim,
    /// The prepared proof, until `proof` is finished.
    job: Option<ProofJob>,
    needs_reservation: bool,
    is_reserved: bool,
    /// The first coordinator that has claimed to know no grants.
    legacy_coordinator: Option<RelayId>,
    proof: Option<wire::MembershipProof>,
    secret: IdentitySecret,
}

impl Disclosure {
    pub fn new(secret: IdentitySecret, job: ProofJob, needs_reservation: bool) -> Self {
        Self {
            claim: job.claim,
            job: Some(job),
            needs_reservation,
            is_reserved: false,
            legacy_coordinator: None,
            proof: None,
            secret,
        }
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
        if self.needs_reservation {
            let reservation = Some(self.build_reservation(envelope).to_wire());
            return wire::Publish { reservation, ..Default::default() };
        }
        if let Some((claim, prepared)) = ProofJob::take_prepared(&mut self.job) {
            self.proof = Some(claim.finish_proof(&self.secret, prepared, envelope.ballot().x).1);
        }
        wire::Publish { envelope: Some(envelope.to_wire()), proof: self.proof.clone(), reservation: None }
    }

    fn build_reservation(&self, envelope: &Envelope) -> Reservation {
        let Ballot { epoch, nullifier, x } = *envelope.ballot();
        let digest = ShareDigest::compute(&self.secret, &self.claim.external_nullifier, self.claim.message_id, x);
        Reservation { epoch, nullifier, digest }
    }

    /// Returns `None` unless `reply` answers a reservation that is still needed.
    pub fn decide_reservation(
        &mut self,
        envelope: &Envelope,
        roster: &Roster,
        checker: &SignatureChecker,
        reply: &Reply,
    ) -> Option<ReservationOutcome> {
        let outcome = match &reply.body {
            _ if !self.needs_reservation => return None,
            // A coordinator of 0.2.0 knows no reservations, and misses the envelope.
            Err(Rejection { code: RejectionCode::Malformed, .. }) if reply.forwarder.is_none() => {
                self.record_legacy_coordinator(reply.target)
            }
            // The first builds of 0.3.0 sign no grants.
            Ok(reply::Body::Reserved(reserved)) if *reserved == wire::Reserved::default() => {
                self.record_legacy_coordinator(reply.target)
            }
            Ok(reply::Body::Reserved(reserved)) => {
                self.check_grants(self.build_reservation(envelope), roster, checker, reserved)?
            }
            _ => return None,
        };
        if matches!(outcome, ReservationOutcome::Granted) {
            (self.needs_reservation, self.is_reserved) = (false, true);
        }
        Some(outcome)
    }

    fn record_legacy_coordinator(&mut self, coordinator: RelayId) -> ReservationOutcome {
        let is_first = *self.legacy_coordinator.get_or_insert(coordinator) == coordinator;
        if is_first { ReservationOutcome::Unsupported } else { ReservationOutcome::Granted }
    }

    /// Returns `None` if a list of digests is malformed.
    fn check_grants(
        &self,
        reservation: Reservation,
        roster: &Roster,
        checker: &SignatureChecker,
        reserved: &wire::Reserved,
    ) -> Option<ReservationOutcome> {
        let (other_digests, grants) = (&reserved.other_digests, &reserved.list_grants());
        let max_count = VALIDATOR_GROUP_SIZE * Reservation::MAX_OTHER_DIGESTS;
        let mut digests = BTreeSet::from_iter(ShareDigest::decode_list(other_digests, max_count).ok()?);
        for grant in grants {
            digests.extend(ShareDigest::decode_list(&grant.other_digests, Reservation::MAX_OTHER_DIGESTS).ok()?);
        }
        digests.remove(&reservation.digest);
        let Claim { external_nullifier: ref scope, message_id, .. } = self.claim;
        Some(if digests.iter().any(|other| other.is_authentic(&self.secret, scope, message_id)) {
            ReservationOutcome::Conflict
        } else if reservation
            .select_quorum(grants, roster)
            .is_some_and(|quorum| reservation.are_grants_valid(&quorum, roster, checker))
        {
            ReservationOutcome::Granted
        } else {
            ReservationOutcome::NoQuorum
        })
    }
}
