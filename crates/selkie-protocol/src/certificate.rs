//! Votes, and the certificates made of them. A nullifier gets a certificate for at most one signal.

use bytes::Bytes;
use prost::Message;
use smallvec::SmallVec;

use crate::batch_signature::{SignatureCheck, sign_batch};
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

/// A vote with a valid signature by a member of its ballot's group.
#[derive(Clone)]
pub struct CheckedVote {
    signer_index: usize,
    /// Zero beyond the size of the group.
    incarnations: [u64; VALIDATOR_GROUP_SIZE],
    /// Without unknown fields.
    encoded: Bytes,
}

/// Whether none of `votes` comes from an incarnation that another knows to be over.
fn are_consistent<'a>(votes: impl Iterator<Item = &'a CheckedVote> + Clone) -> bool {
    fail::fail_point!("incarnation_check", |_| true);
    votes.clone().all(|CheckedVote { signer_index, incarnations, .. }| {
        votes.clone().all(|other| incarnations[*signer_index] >= other.incarnations[*signer_index])
    })
}

/// Verifies votes on one ballot. None becomes visible before [`Self::list_valid_votes`].
struct VoteVerifier<'a> {
    ballot: &'a Ballot,
    roster: &'a Roster,
    checker: &'a SignatureChecker,
    /// The incarnations and digest of the previous vote. The next usually has the same.
    statement: Option<([u64; VALIDATOR_GROUP_SIZE], Hash)>,
    candidates: Vec<CheckedVote>,
    checks: Vec<SignatureCheck<'a>>,
}

impl<'a> VoteVerifier<'a> {
    fn new(ballot: &'a Ballot, roster: &'a Roster, checker: &'a SignatureChecker, vote_count: usize) -> Self {
        let (candidates, checks) = (Vec::with_capacity(vote_count), Vec::with_capacity(vote_count));
        Self { ballot, roster, checker, statement: None, candidates, checks }
    }

    /// Ignores a `vote` that does not fit the ballot's group.
    fn add_vote(&mut self, vote: &wire::Vote, encoded: Bytes) {
        let (group, signer_index) = (self.roster.get_validators(&self.ballot.nullifier), vote.signer_index as usize);
        let Some(signer) = group.get_member(signer_index).filter(|_| vote.incarnations.len() == group.size()) else {
            return;
        };
        let mut incarnations = [0; VALIDATOR_GROUP_SIZE];
        incarnations[..group.size()].copy_from_slice(&vote.incarnations);
        self.statement.take_if(|(previous, _)| *previous != incarnations);
        let hash_statement = || (incarnations, hash_vote(self.roster, self.ballot, &vote.incarnations));
        let (_, digest) = *self.statement.get_or_insert_with(hash_statement);
        self.checks.push(self.checker.start_check(&signer.public_key, digest, vote.signature.as_ref()));
        self.candidates.push(CheckedVote { signer_index, incarnations, encoded });
    }

    fn list_valid_votes(mut self) -> Vec<CheckedVote> {
        self.checker.finish_checks(&mut self.checks);
        let mut checks = self.checks.iter();
        self.candidates.retain(|_| checks.next().is_some_and(SignatureCheck::is_valid));
        self.candidates
    }
}

impl CheckedVote {
    /// Verifies `vote` against the `roster` of the ballot's epoch.
    pub fn new(
        vote: &wire::Vote,
        ballot: &Ballot,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        let mut verifier = VoteVerifier::new(ballot, roster, checker, 1);
        verifier.add_vote(vote, vote.encode_to_vec().into());
        let reject_vote = || reject_certificate(format!("the vote with signer_index {} is invalid", vote.signer_index));
        verifier.list_valid_votes().pop().ok_or_else(reject_vote)
    }

    /// Returns the valid ones of the encoded `votes`. It costs less than [`Self::new`] for each.
    pub fn select_valid(votes: Vec<Bytes>, ballot: &Ballot, roster: &Roster, checker: &SignatureChecker) -> Vec<Self> {
        let mut verifier = VoteVerifier::new(ballot, roster, checker, votes.len());
        let mut vote = wire::Vote { incarnations: Vec::with_capacity(VALIDATOR_GROUP_SIZE), ..Default::default() };
        for encoded in votes {
            vote.clear();
            if vote.merge(encoded.clone()).is_ok() {
                // No signature covers the encoding, so a liar could pad it for every store and subscriber to carry.
                let is_padded = encoded.len() != vote.encoded_len();
                verifier.add_vote(&vote, if is_padded { vote.encode_to_vec().into() } else { encoded });
            }
        }
        verifier.list_valid_votes()
    }
}

/// The votes for one ballot so far: the latest of each validator.
pub struct VoteSet(Vec<CheckedVote>, std::sync::Arc<Roster>, Ballot);

impl VoteSet {
    /// `roster` is that of the ballot's epoch.
    pub fn new(roster: std::sync::Arc<Roster>, ballot: Ballot) -> Self {
        Self(Vec::new(), roster, ballot)
    }

    /// What the votes are on.
    pub fn ballot(&self) -> &Ballot {
        &self.2
    }

    /// The validators of the ballot.
    pub fn get_group(&self) -> crate::Group<'_> {
        self.1.get_validators(&self.2.nullifier)
    }

    /// Adds `vote` if it is valid.
    pub fn insert(&mut self, vote: &wire::Vote, checker: &SignatureChecker) -> Result<(), Rejection> {
        let vote = CheckedVote::new(vote, &self.2, &self.1, checker)?;
        self.0.retain(|known| known.signer_index != vote.signer_index);
        self.0.push(vote);
        Ok(())
    }

    /// Finds `quorum` votes of which none outdates another. It searches the subsets, at most 2^8, because a liar's vote
    /// may claim to outdate all the honest ones.
    fn select_quorum(&self, quorum: usize) -> Option<Vec<Bytes>> {
        let select = |mask: u32| {
            self.0.iter().enumerate().filter(move |(index, _)| mask >> index & 1 == 1).map(|(_, vote)| vote)
        };
        let mut masks = ((1u32 << quorum) - 1..1 << self.0.len()).filter(|mask| mask.count_ones() as usize == quorum);
        let mask = masks.find(|&mask| are_consistent(select(mask)))?;
        Some(select(mask).map(|vote| vote.encoded.clone()).collect())
    }

    /// Makes the certificate of `envelope`, the message of this set's ballot, if the votes suffice.
    pub fn certify(&self, envelope: &Envelope) -> Option<CertifiedMessage> {
        let votes =
            self.select_quorum(self.get_group().vote_quorum()).filter(|_| envelope.ballot() == self.ballot())?;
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
        votes: Vec<Bytes>,
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> Result<Self, Rejection> {
        let quorum = roster.get_validators(&envelope.ballot().nullifier).vote_quorum();
        if votes.len() != quorum {
            return Err(reject_certificate(format!("certificate has {} votes, expected {quorum}", votes.len())));
        }
        let votes = CheckedVote::select_valid(votes, envelope.ballot(), roster, checker);
        let signer_count = votes.iter().fold(0u32, |mask, vote| mask | 1 << vote.signer_index).count_ones();
        if signer_count as usize != quorum {
            return Err(reject_certificate(format!(
                "certificate has valid votes of {signer_count} signers, expected {quorum}"
            )));
        }
        if !are_consistent(votes.iter()) {
            return Err(reject_certificate("certificate has an outdated vote".into()));
        }
        Ok(Self { envelope, votes: votes.into_iter().map(|vote| vote.encoded).collect() })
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
