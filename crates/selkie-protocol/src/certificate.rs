//! Messages with a certificate. A nullifier gets a valid one for at most one signal.

use std::borrow::Cow;
use std::ops::Deref;

use prost::Message;

use crate::batch_signature::hash_root;
use crate::batch_tree::compute_root;
use crate::ed25519::{SIGNATURE_BYTES, count_aggregate_bytes};
use crate::vote::{Vote, are_consistent, list_signer_indices};
use crate::{
    Ballot, Envelope, Epoch, Group, Hash, Rejection, RejectionCode, Roster, SignatureChecker, hash_parts, wire,
};

pub(crate) fn reject_certificate(detail: impl Into<Cow<'static, str>>) -> Rejection {
    Rejection::new(RejectionCode::BadCertificate, detail)
}

fn decode_votes(certificate: &wire::Certificate, group: Group) -> Result<Vec<Vote>, Rejection> {
    let (wire::Certificate { signer_mask, signatures, incarnations }, quorum) = (certificate, group.vote_quorum());
    if signer_mask.count_ones() as usize != quorum
        || ![count_aggregate_bytes(quorum), quorum * SIGNATURE_BYTES].contains(&signatures.len())
        || ![group.size(), quorum * group.size()].contains(&incarnations.len())
    {
        return Err(reject_certificate(format!("the certificate does not have {quorum} votes")));
    }
    let decode_vote = |(position, (signer_index, incarnations))| match certificate.get_aggregate() {
        Some(_) => Vote::without_signature(group, signer_index, incarnations),
        None => {
            Vote::new(group, signer_index, incarnations, &signatures[position * SIGNATURE_BYTES..][..SIGNATURE_BYTES])
        }
    };
    list_signer_indices(*signer_mask)
        .zip(incarnations.chunks(group.size()).cycle())
        .enumerate()
        .map(decode_vote)
        .collect()
}

fn decode_ring_vote(vote: &wire::RingVote, group: Group) -> Result<Vote, Rejection> {
    let signature = vote.signature.as_ref().filter(|signature| compute_root(Hash::default(), signature).is_some());
    let signature = signature.map(|signature| &signature.signature[..]).unwrap_or_default();
    Vote::new(group, vote.signer_index as usize, &vote.incarnations, signature)
}

fn check_consistency(votes: &[Vote]) -> Result<(), Rejection> {
    let is_consistent = are_consistent(votes.iter());
    is_consistent.then_some(()).ok_or_else(|| reject_certificate("the certificate has a repeated or outdated vote"))
}

/// `votes` are those of `certificate`, or else of `ring_votes`.
fn check_signatures(
    votes: &[Vote],
    certificate: Option<&wire::Certificate>,
    ring_votes: &[wire::RingVote],
    ballot: &Ballot,
    roster: &Roster,
    checker: &SignatureChecker,
) -> Result<(), Rejection> {
    let claims = votes.iter().enumerate().map(|(index, vote)| {
        let statement = vote.hash_statement(roster, ballot);
        let path = ring_votes.get(index).and_then(|vote| vote.signature.as_ref());
        let root = path.and_then(|path| compute_root(statement, path)).unwrap_or(statement);
        vote.to_claim(roster.get_validators(&ballot.nullifier), hash_root(&root))
    });
    let is_valid = match certificate.and_then(wire::Certificate::get_aggregate) {
        Some(aggregate) => {
            checker.is_aggregate_valid(&Vec::from_iter(claims.map(|claim| (claim.signer, claim.digest))), aggregate)
        }
        None => checker.are_valid(claims),
    };
    is_valid.then_some(()).ok_or_else(|| reject_certificate("the certificate has an invalid signature"))
}

impl wire::Certificate {
    /// `None` for the separate signatures that releases before 0.4.0 have stored.
    fn get_aggregate(&self) -> Option<&[u8]> {
        let signer_count = self.signer_mask.count_ones() as usize;
        (self.signatures.len() == count_aggregate_bytes(signer_count)).then_some(&self.signatures)
    }

    /// Checks that this certifies `ballot`, whose epoch has `roster`.
    pub fn verify(&self, ballot: &Ballot, roster: &Roster, checker: &SignatureChecker) -> Result<(), Rejection> {
        let votes = decode_votes(self, roster.get_validators(&ballot.nullifier))?;
        check_consistency(&votes)?;
        check_signatures(&votes, Some(self), &[], ballot, roster, checker)
    }
}

/// A message whose certificate has the form and size of a valid one. Its signatures may be invalid.
#[derive(Clone)]
pub struct UncheckedMessage {
    envelope: Envelope,
    /// Without the envelope.
    encoded_votes: wire::CertifiedEnvelope,
    votes: Vec<Vote>,
}

impl UncheckedMessage {
    /// Validates a wire message against the `roster` of its epoch, which [`wire::CertifiedEnvelope::epoch`] gives.
    pub fn from_wire(mut message: wire::CertifiedEnvelope, roster: &Roster) -> Result<Self, Rejection> {
        let envelope = Envelope::from_wire(message.envelope.take())?;
        let group = roster.get_validators(&envelope.ballot().nullifier);
        let votes = match (&message.certificate, &message.ring_votes[..]) {
            (Some(certificate), []) => decode_votes(certificate, group)?,
            (None, votes) if !roster.has_cells() && votes.len() == group.vote_quorum() => {
                votes.iter().map(|vote| decode_ring_vote(vote, group)).collect::<Result<_, _>>()?
            }
            _ => return Err(reject_certificate("the message has no certificate")),
        };
        check_consistency(&votes)?;
        Ok(Self { envelope, encoded_votes: message, votes })
    }

    /// Verifies the signatures. `roster` is the one that [`Self::from_wire`] was given.
    pub fn check(self, roster: &Roster, checker: &SignatureChecker) -> Result<CertifiedMessage, Rejection> {
        let wire::CertifiedEnvelope { certificate, ring_votes, .. } = &self.encoded_votes;
        check_signatures(&self.votes, certificate.as_ref(), ring_votes, self.envelope.ballot(), roster, checker)?;
        Ok(CertifiedMessage(self))
    }

    /// Takes the word of two relays that have checked a message with the same [`Self::compute_digest`].
    pub fn accept_attested(self) -> CertifiedMessage {
        CertifiedMessage(self)
    }

    /// Identifies the envelope and the exact bytes of the certificate.
    pub fn compute_digest(&self) -> Hash {
        let (ballot, votes) = (self.envelope.ballot(), self.encoded_votes.encode_to_vec());
        hash_parts("selkie certificate v1", &[ballot.nullifier.as_bytes(), ballot.x.as_bytes(), &votes])
    }

    /// Encodes the message.
    pub fn to_wire(&self) -> wire::CertifiedEnvelope {
        wire::CertifiedEnvelope { envelope: Some(self.envelope.to_wire()), ..self.encoded_votes.clone() }
    }

    /// The message.
    pub fn envelope(&self) -> &Envelope {
        &self.envelope
    }
}

/// A message with a valid certificate. Stores and phones take nothing else.
#[derive(Clone)]
pub struct CertifiedMessage(UncheckedMessage);

impl CertifiedMessage {
    /// [`UncheckedMessage::from_wire`], then [`UncheckedMessage::check`].
    pub fn from_wire(
        message: wire::CertifiedEnvelope,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        UncheckedMessage::from_wire(message, roster)?.check(roster, checker)
    }

    /// The message as logs and subscribers have it.
    pub fn without_tokens(&self) -> Cow<'_, Self> {
        let mut message = Cow::Borrowed(self);
        if !self.envelope.tokens().as_slice().is_empty() {
            message.to_mut().0.envelope.remove_tokens();
        }
        message
    }
}

impl Deref for CertifiedMessage {
    type Target = UncheckedMessage;

    fn deref(&self) -> &UncheckedMessage {
        &self.0
    }
}

impl wire::CertifiedEnvelope {
    /// Attaches `certificate` to `envelope`.
    pub fn new(envelope: &Envelope, certificate: wire::Certificate) -> Self {
        Self { envelope: Some(envelope.to_wire()), certificate: Some(certificate), ring_votes: Vec::new() }
    }

    /// The epoch that the envelope claims, or epoch 0 if there is no envelope.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.envelope.as_ref().map_or(0, |envelope| envelope.epoch))
    }
}
