//! Votes, and the certificates made of them. A nullifier gets a certificate for at most one signal.

use bytes::Bytes;
use prost::Message;
use smallvec::SmallVec;

use crate::batch_signature::sign_batch;
use crate::{
    Ballot, Envelope, Hash, Rejection, RejectionCode, RelayKeys, Roster, SignatureChecker, VALIDATOR_GROUP_SIZE,
    hash_parts, wire,
};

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
    let incarnations: SmallVec<[_; VALIDATOR_GROUP_SIZE]> =
        incarnations.iter().map(|number| number.to_le_bytes()).collect();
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

/// Who signed a valid vote, and what the signer knew of each validator's incarnation.
#[derive(Clone, Default)]
struct Signer {
    index: usize,
    /// Zero beyond the size of the group.
    incarnations: [u64; VALIDATOR_GROUP_SIZE],
}

/// Whether none of `signers` is an incarnation that another knows to be over.
fn are_consistent<'a>(signers: impl Iterator<Item = &'a Signer> + Clone) -> bool {
    signers.clone().all(|Signer { index, incarnations }| {
        signers.clone().all(|other| incarnations[*index] >= other.incarnations[*index])
    })
}

/// Verifies votes on one ballot.
struct VoteVerifier<'a> {
    ballot: &'a Ballot,
    roster: &'a Roster,
    checker: &'a SignatureChecker,
    /// The incarnations and digest of the previous vote. The next usually has the same.
    statement: Option<([u64; VALIDATOR_GROUP_SIZE], Hash)>,
}

impl VoteVerifier<'_> {
    /// Verifies that a member of the ballot's group has signed `vote`.
    fn verify_vote(&mut self, vote: &wire::Vote) -> Result<Signer, Rejection> {
        let reject_vote = || reject_certificate(format!("the vote with signer_index {} is invalid", vote.signer_index));
        let group = self.roster.get_validators(&self.ballot.nullifier);
        let mut signer = Signer { index: vote.signer_index as usize, ..Signer::default() };
        let member = group.get_member(signer.index).filter(|_| vote.incarnations.len() == group.size());
        let public_key = &member.ok_or_else(reject_vote)?.public_key;
        signer.incarnations[..group.size()].copy_from_slice(&vote.incarnations);
        let digest = match self.statement {
            Some((incarnations, digest)) if incarnations == signer.incarnations => digest,
            _ => {
                self.statement.insert((signer.incarnations, hash_vote(self.roster, self.ballot, &vote.incarnations))).1
            }
        };
        self.checker.has_signed(public_key, digest, vote.signature.as_ref()).then_some(signer).ok_or_else(reject_vote)
    }
}

/// A vote with a valid signature by a member of its ballot's group.
#[derive(Clone)]
pub struct CheckedVote {
    signer: Signer,
    encoded: Bytes,
}

impl CheckedVote {
    /// Verifies `vote` against the `roster` of the ballot's epoch.
    pub fn new(
        vote: &wire::Vote,
        ballot: &Ballot,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        let signer = VoteVerifier { ballot, roster, checker, statement: None }.verify_vote(vote)?;
        Ok(Self { signer, encoded: vote.encode_to_vec().into() })
    }
}

/// The votes for one ballot so far: the latest of each validator.
#[derive(Clone, Default)]
pub struct VoteSet(Vec<CheckedVote>);

impl VoteSet {
    /// Adds a vote that was checked against this set's ballot.
    pub fn insert(&mut self, vote: CheckedVote) {
        self.0.retain(|known| known.signer.index != vote.signer.index);
        self.0.push(vote);
    }

    /// Finds `quorum` votes of which none outdates another. It searches the subsets, at most 2^8, because a liar's vote
    /// may claim to outdate all the honest ones.
    fn select_quorum(&self, quorum: usize) -> Option<Vec<Bytes>> {
        let select = |mask: u32| {
            self.0.iter().enumerate().filter(move |(index, _)| mask >> index & 1 == 1).map(|(_, vote)| vote)
        };
        let mut masks = ((1u32 << quorum) - 1..1 << self.0.len()).filter(|mask| mask.count_ones() as usize == quorum);
        let mask = masks.find(|&mask| are_consistent(select(mask).map(|vote| &vote.signer)))?;
        Some(select(mask).map(|vote| vote.encoded.clone()).collect())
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
    /// Encoded, without unknown fields.
    votes: Vec<Bytes>,
}

impl CertifiedMessage {
    /// Verifies the encoded `votes` against the `roster` of the envelope's epoch.
    pub fn new(
        envelope: Envelope,
        mut votes: Vec<Bytes>,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        let quorum = roster.get_validators(&envelope.ballot().nullifier).vote_quorum();
        if votes.len() != quorum {
            return Err(reject_certificate(format!("certificate has {} votes, expected {quorum}", votes.len())));
        }
        let mut verifier = VoteVerifier { ballot: envelope.ballot(), roster, checker, statement: None };
        let mut vote = wire::Vote { incarnations: Vec::with_capacity(VALIDATOR_GROUP_SIZE), ..Default::default() };
        let mut signers = SmallVec::<[Signer; VALIDATOR_GROUP_SIZE]>::new();
        for encoded in &mut votes {
            vote.clear();
            vote.merge(encoded.clone())?;
            signers.push(verifier.verify_vote(&vote)?);
            // No signature covers the encoding, so a liar could pad it for every store and subscriber to carry.
            if encoded.len() != vote.encoded_len() {
                *encoded = vote.encode_to_vec().into();
            }
        }
        let signer_mask = signers.iter().fold(0u32, |mask, signer| mask | 1 << signer.index);
        if signer_mask.count_ones() as usize != quorum || !are_consistent(signers.iter()) {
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
