//! How a phone learns, before it reveals a share, whether another copy of its identity uses the same nullifier.

use bytes::Bytes;
use selkie_rln::{ExternalNullifier, IdentitySecret, Nullifier, Share, Signal};

use crate::vote::{Vote, find_consistent_quorum};
use crate::{Epoch, Group, Hash, Rejection, Roster, SignatureChecker, hash_parts, split_chunks, to_array, wire};

const SIGNAL_BYTES: usize = 32;
const DIGEST_BYTES: usize = 48;

/// A share's signal, and a hash of the share. Two digests of one nullifier do not reveal the secret, and nobody without
/// the secret can compute that of an unrevealed share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShareDigest([u8; DIGEST_BYTES]);

impl ShareDigest {
    /// Hashes `share`.
    pub fn new(Share { x, y }: Share) -> Self {
        let hash = hash_parts("selkie share digest v1", &[x.as_bytes(), y.as_bytes()]);
        Self(std::array::from_fn(|index| [x.as_bytes(), &hash][index / SIGNAL_BYTES][index % SIGNAL_BYTES]))
    }

    /// Returns the digest of the share of `x` under `message_id`.
    pub fn compute(secret: &IdentitySecret, scope: &ExternalNullifier, message_id: u16, x: Signal) -> Self {
        Self::new(Share { x, y: secret.compute_share(scope, message_id, x).1 })
    }

    /// Whether a holder of `secret` has made this digest or its share, under `message_id`.
    pub fn is_authentic(&self, secret: &IdentitySecret, scope: &ExternalNullifier, message_id: u16) -> bool {
        Signal::from_bytes(&self.0[..SIGNAL_BYTES]).is_ok_and(|x| *self == Self::compute(secret, scope, message_id, x))
    }

    /// Decodes a wire field that concatenates at most `max_count` digests.
    pub fn decode_list(bytes: &[u8], max_count: usize) -> Result<Vec<Self>, Rejection> {
        let chunks = split_chunks("other_digests", bytes)?;
        if chunks.len() > max_count {
            return Err(Rejection::malformed(format!("{} other_digests exceed max_count {max_count}", chunks.len())));
        }
        Ok(chunks.iter().copied().map(Self).collect())
    }

    /// Concatenates `digests` into one wire field.
    pub fn encode_list(digests: impl IntoIterator<Item = Self>) -> Bytes {
        digests.into_iter().flat_map(|digest| digest.0).collect()
    }
}

fn decode_grant(group: Group<'_>, grant: &wire::ReservationGrant) -> Option<Vote> {
    Vote::new(group, grant.signer_index as usize, &grant.incarnations, &grant.signature).ok()
}

/// Announces a share to the validators of its nullifier.
#[derive(Clone, Copy)]
pub struct Reservation {
    /// The epoch of `nullifier`.
    pub epoch: Epoch,
    /// One of the sender's nullifiers for the epoch.
    pub nullifier: Nullifier,
    /// That of the share which is to follow.
    pub digest: ShareDigest,
}

impl Reservation {
    /// The most digests that a validator reports: one for each coordinator of the cell, two merged shares and two proven ones.
    pub const MAX_OTHER_DIGESTS: usize = crate::VALIDATOR_GROUP_SIZE + 4;

    /// Validates a wire message.
    pub fn from_wire(reservation: &wire::Reservation) -> Result<Self, Rejection> {
        Ok(Self {
            epoch: Epoch(reservation.epoch),
            nullifier: Nullifier::from_bytes(&reservation.nullifier)?,
            digest: ShareDigest(to_array("share_digest", &reservation.share_digest)?),
        })
    }

    /// The statement that a validator signs once the reservation is on its disk. `roster` is that of the epoch, and
    /// `incarnations` has the newest one that the signer knows of each validator.
    pub fn hash_grant(&self, roster: &Roster, other_digests: &[u8], incarnations: &[u64]) -> Hash {
        let epoch = self.epoch.0.to_le_bytes();
        let numbers = Vec::from_iter(incarnations.iter().flat_map(|number| number.to_le_bytes()));
        let parts = [&roster.hash()[..], &epoch, self.nullifier.as_bytes(), &self.digest.0, other_digests, &numbers];
        hash_parts("selkie reservation grant v2", &parts)
    }

    /// Whether `grants` are well formed, and signed for this reservation.
    pub fn are_grants_valid(
        &self,
        grants: &[wire::ReservationGrant],
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> bool {
        let group = roster.get_validators(&self.nullifier);
        let build_claim = |grant: &wire::ReservationGrant| {
            let vote = decode_grant(group, grant)?;
            Some(vote.to_claim(group, self.hash_grant(roster, &grant.other_digests, &grant.incarnations)))
        };
        Option::<Vec<_>>::from_iter(grants.iter().map(build_claim)).is_some_and(|claims| checker.are_valid(claims))
    }

    /// Returns the `grants` of a vote quorum, of which none comes from an incarnation that another knows to be over: its
    /// successor can have merged before the reservation reached the others. It checks no signature.
    pub fn select_quorum(
        &self,
        grants: &[wire::ReservationGrant],
        roster: &Roster,
    ) -> Option<Vec<wire::ReservationGrant>> {
        let group = roster.get_validators(&self.nullifier);
        let grants = &grants[..grants.len().min(group.size())];
        let votes = Option::<Vec<_>>::from_iter(grants.iter().map(|grant| decode_grant(group, grant)))?;
        // The identity of the vote selects the grant, because a signer can occur twice in `grants`.
        let quorum = find_consistent_quorum(&votes, group.vote_quorum())?;
        let selected =
            grants.iter().zip(&votes).filter(|(_, vote)| quorum.clone().any(|other| std::ptr::eq(*vote, other)));
        Some(selected.map(|(grant, _)| grant.clone()).collect())
    }

    /// Encodes the reservation.
    pub fn to_wire(&self) -> wire::Reservation {
        wire::Reservation {
            epoch: self.epoch.0,
            nullifier: Bytes::copy_from_slice(self.nullifier.as_bytes()),
            share_digest: ShareDigest::encode_list([self.digest]),
        }
    }
}

impl wire::Reserved {
    /// Encodes `grants`, with only one copy of their incarnations if those are equal.
    pub fn new(other_digests: Bytes, mut grants: Vec<wire::ReservationGrant>) -> Self {
        let mut incarnations = Vec::new();
        if grants.iter().all(|grant| grant.incarnations == grants[0].incarnations) {
            grants.iter_mut().for_each(|grant| incarnations = std::mem::take(&mut grant.incarnations));
        }
        Self { other_digests, grants, incarnations }
    }

    /// Returns the grants, each with its incarnations, up to the size of a group.
    pub fn list_grants(&self) -> Vec<wire::ReservationGrant> {
        let mut grants = Vec::from_iter(self.grants.iter().take(crate::VALIDATOR_GROUP_SIZE).cloned());
        for grant in grants.iter_mut().filter(|grant| grant.incarnations.is_empty()) {
            grant.incarnations.clone_from(&self.incarnations);
        }
        grants
    }
}
