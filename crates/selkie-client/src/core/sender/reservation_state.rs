//! When a share may leave the phone: once a vote quorum of the nullifier's validators has granted its reservation.
//!
//! The store's bindings cannot show what another device, a copy or a snapshot has sent. Two quorums share an honest
//! validator, so of two reservations of one id at least one learns of the other. `journal/reservations.md` has the
//! alternatives.

use std::collections::BTreeSet;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Ballot, Envelope, Reservation, Roster, ShareDigest, SignatureChecker, VALIDATOR_GROUP_SIZE};
use selkie_rln::IdentitySecret;

use crate::PreparedProof;
use crate::core::requests::Reply;
use crate::proof::Claim;

/// What a reply means for a reservation.
pub enum ReservationOutcome {
    /// The share may leave.
    Granted,
    /// Another device of the member has reserved or used the nullifier.
    Conflict,
    /// The reply lacks the grants of a vote quorum.
    NoQuorum,
}

/// Whether an attempt's share exists. Only a checked quorum of grants leads to `Granted`.
pub enum ReservationState {
    /// The proof is prepared first, or the time between the two requests would show the phone's proving time.
    Requested(Option<Box<dyn PreparedProof>>),
    Granted(wire::MembershipProof),
}

/// What an attempt needs to reserve its id and to prove its share.
pub struct Credentials {
    pub claim: Claim,
    pub secret: IdentitySecret,
}

impl Credentials {
    fn build_reservation(&self, envelope: &Envelope) -> Reservation {
        let Ballot { epoch, nullifier, x } = *envelope.ballot();
        let digest = ShareDigest::compute(&self.secret, &self.claim.external_nullifier, self.claim.message_id, x);
        Reservation { epoch, nullifier, digest }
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

impl ReservationState {
    pub fn is_granted(&self) -> bool {
        matches!(self, Self::Granted(_))
    }

    /// Returns the reservation of `envelope`, or once that is granted the message itself.
    pub fn build_request(&self, credentials: &Credentials, envelope: &Envelope) -> wire::Publish {
        match self {
            Self::Requested(_) => {
                let reservation = Some(credentials.build_reservation(envelope).to_wire());
                wire::Publish { reservation, ..Default::default() }
            }
            Self::Granted(proof) => {
                wire::Publish { envelope: Some(envelope.to_wire()), proof: Some(proof.clone()), reservation: None }
            }
        }
    }

    /// Returns `None` unless `reply` answers a reservation that is still needed.
    pub fn decide_reservation(
        &mut self,
        credentials: &Credentials,
        envelope: &Envelope,
        roster: &Roster,
        checker: &SignatureChecker,
        reply: &Reply,
    ) -> Option<ReservationOutcome> {
        let (Self::Requested(prepared), Ok(reply::Body::Reserved(reserved))) = (&mut *self, &reply.body) else {
            return None;
        };
        let outcome = credentials.check_grants(credentials.build_reservation(envelope), roster, checker, reserved)?;
        if matches!(outcome, ReservationOutcome::Granted) {
            let Credentials { claim, secret } = credentials;
            *self = Self::Granted(claim.finish_proof(secret, prepared.take()?, envelope.ballot().x).1);
        }
        Some(outcome)
    }
}
