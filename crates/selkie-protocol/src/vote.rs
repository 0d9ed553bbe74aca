//! Votes, and the choice of those that make a certificate.

use std::sync::Arc;

use crate::batch_signature::hash_root;
use crate::certificate::reject_certificate;
use crate::ed25519::{SIGNATURE_BYTES, SignedDigest, Statement, aggregate_signatures};
use crate::{
    Ballot, Group, Hash, Rejection, RelayId, RelayKeys, Roster, SignatureChecker, VALIDATOR_GROUP_SIZE, hash_parts,
    wire,
};

fn hash_vote(roster: &Roster, ballot: &Ballot, incarnations: &[u64]) -> Hash {
    let incarnations: Vec<_> = incarnations.iter().map(|number| number.to_le_bytes()).collect();
    let epoch = ballot.epoch.0.to_le_bytes();
    hash_parts(
        "selkie vote v1",
        &[roster.hash(), &epoch, ballot.nullifier.as_bytes(), ballot.x.as_bytes(), incarnations.as_flattened()],
    )
}

/// Signs a vote on `ballot`, or returns `None` if the relay of `keys` is not one of its validators. `get_incarnation`
/// gives the newest one that the signer knows of a validator.
pub fn sign_vote(
    keys: &RelayKeys,
    roster: &Roster,
    ballot: &Ballot,
    get_incarnation: impl FnMut(RelayId) -> u64,
) -> Option<wire::Vote> {
    let group = roster.get_validators(&ballot.nullifier);
    let signer_index = group.get_index(keys.relay_id())? as u32;
    let incarnations: Vec<_> = group.ids().map(get_incarnation).collect();
    let signature = keys.select_for_roster(roster).sign_digest(&hash_root(&hash_vote(roster, ballot, &incarnations)));
    Some(wire::Vote { signer_index, incarnations, signature })
}

/// A vote that fits its ballot's group. Its signature may be invalid.
#[derive(Clone, Copy)]
pub(crate) struct Vote {
    pub signer_index: usize,
    /// Zero beyond the size of the group.
    pub incarnations: [u64; VALIDATOR_GROUP_SIZE],
    signature: [u8; SIGNATURE_BYTES],
}

impl Vote {
    pub fn new(group: Group, signer_index: usize, incarnations: &[u64], signature: &[u8]) -> Result<Self, Rejection> {
        let fits_group = signer_index < group.size() && incarnations.len() == group.size();
        let signature = signature.try_into().ok().filter(|_| fits_group);
        let reject_vote = || reject_certificate(format!("the vote with signer_index {signer_index} is malformed"));
        let incarnations = std::array::from_fn(|index| incarnations.get(index).copied().unwrap_or(0));
        Ok(Self { signer_index, incarnations, signature: signature.ok_or_else(reject_vote)? })
    }

    /// For a signer of an aggregate.
    pub fn without_signature(group: Group, signer_index: usize, incarnations: &[u64]) -> Result<Self, Rejection> {
        Self::new(group, signer_index, incarnations, &[0; SIGNATURE_BYTES])
    }

    pub fn hash_statement(&self, roster: &Roster, ballot: &Ballot) -> Hash {
        hash_vote(roster, ballot, &self.incarnations[..roster.get_validators(&ballot.nullifier).size()])
    }

    /// The claim that the vote's signature is on `digest`.
    pub fn to_claim(self, group: Group<'_>, digest: Hash) -> SignedDigest<'_> {
        SignedDigest { signer: self.to_statement(group, digest).0, digest, signature: self.signature }
    }

    pub fn to_statement(self, group: Group<'_>, digest: Hash) -> Statement<'_> {
        (&group.get_member(self.signer_index).expect("the vote was made for this group").public_key, digest)
    }
}

/// Whether `votes` have different signers, and none comes from an incarnation that another knows to be over.
pub(crate) fn are_consistent<'a>(votes: impl Iterator<Item = &'a Vote> + Clone) -> bool {
    let is_current = |Vote { signer_index, incarnations, .. }: &Vote| {
        fail::fail_point!("incarnation_check", |_| true);
        votes.clone().all(|other| incarnations[*signer_index] >= other.incarnations[*signer_index])
    };
    get_signer_mask(votes.clone()).count_ones() as usize == votes.clone().count() && votes.clone().all(is_current)
}

/// Returns `quorum` of `items` whose votes are consistent. It searches the subsets, at most 2^8, because a liar's vote may
/// claim to outdate all the honest ones.
pub(crate) fn find_consistent_quorum<T>(
    items: &[T],
    get_vote: fn(&T) -> &Vote,
    quorum: usize,
) -> Option<impl Iterator<Item = &T> + Clone> {
    let select = |mask: u32| (0..).zip(items).filter(move |(index, _)| mask >> index & 1 == 1).map(|(_, item)| item);
    let masks = ((1u32 << quorum) - 1..1 << items.len()).filter(|mask| mask.count_ones() as usize == quorum);
    masks.map(select).find(|items| are_consistent(items.clone().map(get_vote)))
}

pub(crate) fn get_signer_mask<'a>(votes: impl Iterator<Item = &'a Vote>) -> u32 {
    votes.fold(0, |mask, vote| mask | 1 << vote.signer_index)
}

pub(crate) fn list_signer_indices(signer_mask: u32) -> impl Iterator<Item = usize> {
    (0..u32::BITS as usize).filter(move |index| signer_mask >> index & 1 == 1)
}

/// The votes on one ballot so far: the latest of each validator.
pub struct VoteSet {
    roster: Arc<Roster>,
    ballot: Ballot,
    /// Sorted by signer.
    votes: Vec<Vote>,
}

impl VoteSet {
    /// `roster` is that of the ballot's epoch.
    pub fn new(roster: Arc<Roster>, ballot: Ballot) -> Self {
        Self { roster, ballot, votes: Vec::with_capacity(VALIDATOR_GROUP_SIZE) }
    }

    /// What the votes are on.
    pub fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    /// The validators of the ballot.
    pub fn get_group(&self) -> Group<'_> {
        self.roster.get_validators(&self.ballot.nullifier)
    }

    /// Adds `vote`, unless it is malformed or a `checker` finds its signature invalid.
    pub fn insert(&mut self, vote: &wire::Vote, checker: Option<&SignatureChecker>) -> Result<(), Rejection> {
        let vote = Vote::new(self.get_group(), vote.signer_index as usize, &vote.incarnations, &vote.signature)?;
        if checker.is_some_and(|checker| !self.is_signed(&vote, checker)) {
            return Err(reject_certificate(format!("the vote with signer_index {} is invalid", vote.signer_index)));
        }
        self.votes.retain(|known| known.signer_index != vote.signer_index);
        self.votes.insert(self.votes.partition_point(|known| known.signer_index < vote.signer_index), vote);
        Ok(())
    }

    fn to_claim(&self, vote: &Vote) -> SignedDigest<'_> {
        vote.to_claim(self.get_group(), hash_root(&vote.hash_statement(&self.roster, &self.ballot)))
    }

    fn is_signed(&self, vote: &Vote, checker: &SignatureChecker) -> bool {
        checker.are_valid([self.to_claim(vote)])
    }

    /// The validators whose votes have invalid signatures.
    pub fn list_invalid_signers(&self, checker: &SignatureChecker) -> Vec<RelayId> {
        let invalid = self.votes.iter().filter(|vote| !self.is_signed(vote, checker));
        invalid.filter_map(|vote| Some(self.get_group().get_member(vote.signer_index)?.id)).collect()
    }

    /// Encodes a quorum of votes of which none outdates another, if there is one.
    pub fn build_certificate(&self) -> Option<wire::Certificate> {
        let (quorum, group_size) = (self.get_group().vote_quorum(), self.get_group().size());
        let votes = find_consistent_quorum(&self.votes, |vote| vote, quorum)?;
        let first = votes.clone().next()?;
        let vector_count = if votes.clone().all(|vote| vote.incarnations == first.incarnations) { 1 } else { quorum };
        Some(wire::Certificate {
            signer_mask: get_signer_mask(votes.clone()),
            signatures: aggregate_signatures(&Vec::from_iter(votes.clone().map(|vote| self.to_claim(vote)))),
            incarnations: votes.take(vector_count).flat_map(|vote| &vote.incarnations[..group_size]).copied().collect(),
        })
    }
}
