//! Votes, and the certificates made of them. A nullifier gets a certificate for at most one signal.

use crate::batch_signature::sign_batch;
use crate::{Ballot, Envelope, Hash, Rejection, RejectionCode, RelayKeys, Roster, SignatureChecker, hash_parts, wire};

/// Up to this many votes are signed one by one. In a large network they go to different relays, so a shared signature
/// would save no verification, and its path would lengthen about twenty copies of each certificate.
const MAX_UNBATCHED_VOTES: usize = 4;

fn reject_certificate(detail: String) -> Rejection {
    Rejection::new(RejectionCode::BadCertificate, detail)
}

/// A vote that is not signed yet.
pub struct VoteStatement {
    digest: Hash,
    signer_index: u32,
    incarnations: Vec<u64>,
}

impl VoteStatement {
    /// `incarnations` holds the newest one that the signer knows of each validator, in group order.
    pub fn new(roster: &Roster, ballot: &Ballot, signer_index: usize, incarnations: Vec<u64>) -> Self {
        Self { digest: hash_vote(roster, ballot, &incarnations), signer_index: signer_index as u32, incarnations }
    }
}

fn hash_vote(roster: &Roster, ballot: &Ballot, incarnations: &[u64]) -> Hash {
    let incarnations: Vec<_> = incarnations.iter().map(|number| number.to_le_bytes()).collect();
    let epoch = ballot.epoch.0.to_le_bytes();
    hash_parts(
        "selkie vote v1",
        &[roster.hash(), &epoch, ballot.nullifier.as_bytes(), ballot.x.as_bytes(), incarnations.as_flattened()],
    )
}

/// Signs `statements`, as one batch unless they are few, and returns the votes in the same order.
pub fn sign_votes(keys: &RelayKeys, checker: &SignatureChecker, statements: Vec<VoteStatement>) -> Vec<wire::Vote> {
    let digests: Vec<Hash> = statements.iter().map(|statement| statement.digest).collect();
    let batch_size = if digests.len() <= MAX_UNBATCHED_VOTES { 1 } else { digests.len() };
    let signatures = digests.chunks(batch_size).flat_map(|batch| sign_batch(keys, checker, batch));
    (statements.into_iter().zip(signatures))
        .map(|(VoteStatement { signer_index, incarnations, .. }, signature)| wire::Vote {
            signer_index,
            incarnations,
            signature: Some(signature),
        })
        .collect()
}

/// Verifies that members of the ballot's group have signed `votes`. Their statements are usually the same.
fn verify_votes(
    votes: &[wire::Vote],
    ballot: &Ballot,
    roster: &Roster,
    checker: &SignatureChecker,
) -> Result<(), Rejection> {
    let group = roster.get_validators(&ballot.nullifier);
    for run in votes.chunk_by(|left, right| left.incarnations == right.incarnations) {
        let incarnations = &run[0].incarnations;
        let digest = (incarnations.len() == group.size()).then(|| hash_vote(roster, ballot, incarnations));
        for wire::Vote { signer_index, signature, .. } in run {
            let signed = group.get_member(*signer_index as usize).zip(digest);
            if !signed
                .is_some_and(|(signer, digest)| checker.has_signed(&signer.public_key, digest, signature.as_ref()))
            {
                return Err(reject_certificate(format!("the vote with signer_index {signer_index} is invalid")));
            }
        }
    }
    Ok(())
}

/// Whether the verified `vote` comes from an incarnation that the signer of `other` knows to be over.
fn is_outdated_by(vote: &wire::Vote, other: &wire::Vote) -> bool {
    let signer_index = vote.signer_index as usize;
    vote.incarnations[signer_index] < other.incarnations[signer_index]
}

/// Whether none of the verified `votes` outdates another.
fn are_consistent<'a>(votes: impl Iterator<Item = &'a wire::Vote> + Clone) -> bool {
    votes.clone().all(|vote| votes.clone().all(|other| !is_outdated_by(vote, other)))
}

/// A vote with a valid signature by a member of its ballot's group.
#[derive(Clone)]
pub struct CheckedVote(wire::Vote);

impl CheckedVote {
    /// Verifies `vote` against the `roster` of the ballot's epoch.
    pub fn new(
        vote: wire::Vote,
        ballot: &Ballot,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        verify_votes(std::slice::from_ref(&vote), ballot, roster, checker)?;
        Ok(Self(vote))
    }
}

/// The votes for one ballot so far: the latest of each validator.
#[derive(Clone, Default)]
pub struct VoteSet(Vec<wire::Vote>);

impl VoteSet {
    /// Adds a vote that was checked against this set's ballot.
    pub fn insert(&mut self, CheckedVote(vote): CheckedVote) {
        self.0.retain(|known| known.signer_index != vote.signer_index);
        self.0.push(vote);
    }

    /// Finds `quorum` votes of which none outdates another. It searches the subsets, at most 2^8, because a liar's vote
    /// may claim to outdate all the honest ones.
    fn select_quorum(&self, quorum: usize) -> Option<Vec<wire::Vote>> {
        let select = |mask: u32| {
            self.0.iter().enumerate().filter(move |(index, _)| mask >> index & 1 == 1).map(|(_, vote)| vote)
        };
        let mut masks = ((1u32 << quorum) - 1..1 << self.0.len()).filter(|mask| mask.count_ones() as usize == quorum);
        Some(select(masks.find(|&mask| are_consistent(select(mask)))?).cloned().collect())
    }

    /// Makes the certificate of `envelope`, the message of this set's ballot, if the votes suffice.
    pub fn certify(&self, envelope: &Envelope, roster: &Roster) -> Option<CertifiedMessage> {
        let votes = self.select_quorum(roster.get_validators(&envelope.ballot().nullifier).vote_quorum())?;
        Some(CertifiedMessage { envelope: envelope.clone(), votes })
    }
}

/// A message with a valid certificate. Stores, fanouts and phones take nothing else.
#[derive(Clone)]
pub struct CertifiedMessage {
    envelope: Envelope,
    votes: Vec<wire::Vote>,
}

impl CertifiedMessage {
    /// Verifies `votes` against the `roster` of the envelope's epoch.
    pub fn new(
        envelope: Envelope,
        votes: Vec<wire::Vote>,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        let quorum = roster.get_validators(&envelope.ballot().nullifier).vote_quorum();
        if votes.len() != quorum {
            return Err(reject_certificate(format!("certificate has {} votes, expected {quorum}", votes.len())));
        }
        verify_votes(&votes, envelope.ballot(), roster, checker)?;
        let signers = votes.iter().fold(0u32, |signers, vote| signers | 1 << vote.signer_index);
        if signers.count_ones() as usize != quorum || !are_consistent(votes.iter()) {
            return Err(reject_certificate("certificate repeats a signer or has an outdated vote".into()));
        }
        Ok(Self { envelope, votes })
    }

    /// Validates a wire message against the `roster` of its epoch, which [`wire::CertifiedEnvelope::epoch`] gives.
    pub fn from_wire(
        message: wire::CertifiedEnvelope,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        Self::new(Envelope::from_wire(message.envelope)?, message.votes, roster, checker)
    }

    /// Encodes the message.
    pub fn to_wire(&self) -> wire::CertifiedEnvelope {
        self.clone().into_wire()
    }

    /// Encodes the message without copying its votes.
    pub fn into_wire(self) -> wire::CertifiedEnvelope {
        wire::CertifiedEnvelope { envelope: Some(self.envelope.to_wire()), votes: self.votes }
    }

    /// The message.
    pub fn envelope(&self) -> &Envelope {
        &self.envelope
    }
}

impl wire::CertifiedEnvelope {
    /// The epoch that the envelope claims, or epoch 0 if there is no envelope.
    pub fn epoch(&self) -> crate::Epoch {
        crate::Epoch(self.envelope.as_ref().map_or(0, |envelope| envelope.epoch))
    }
}
