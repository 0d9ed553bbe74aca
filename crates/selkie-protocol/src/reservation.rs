//! How a phone learns, before it reveals a share, whether another copy of its identity uses the same nullifier.

use bytes::Bytes;
use selkie_rln::{ExternalNullifier, IdentitySecret, Nullifier, Share, Signal};

use crate::ed25519::SignedDigest;
use crate::{Epoch, Hash, Rejection, Roster, SignatureChecker, hash_parts, split_chunks, to_array, wire};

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

    /// The statement that a validator signs once the reservation is on its disk. `roster` is that of the epoch.
    pub fn hash_grant(&self, roster: &Roster, other_digests: &[u8]) -> Hash {
        let epoch = self.epoch.0.to_le_bytes();
        let parts = [&roster.hash()[..], &epoch, self.nullifier.as_bytes(), &self.digest.0, other_digests];
        hash_parts("selkie reservation grant v1", &parts)
    }

    /// Whether `grants` are those of different validators for this reservation.
    pub fn are_grants_valid(
        &self,
        grants: &[wire::ReservationGrant],
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> bool {
        let validators = roster.get_validators(&self.nullifier);
        let claims = Vec::from_iter((0..).zip(validators.members()).filter_map(|(index, validator)| {
            let grant = grants.iter().find(|grant| grant.signer_index == index)?;
            let digest = self.hash_grant(roster, &grant.other_digests);
            Some(SignedDigest {
                signer: &validator.public_key,
                digest,
                signature: grant.signature[..].try_into().ok()?,
            })
        }));
        claims.len() == grants.len() && checker.are_valid(claims)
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
