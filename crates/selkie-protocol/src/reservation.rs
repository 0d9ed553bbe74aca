//! How a phone learns, before it reveals a share, whether another device or copy of its identity uses the same id.
//!
//! A reservation holds only keyed hashes, so a relay can pair it with its share by nothing but time and route.

use bytes::Bytes;
use selkie_rln::IdentitySecret;

use crate::vote::{Vote, find_consistent_quorum};
use crate::{
    Epoch, Group, Hash, Rejection, ReservationKey, Roster, SignatureChecker, hash_parts, split_chunks, to_array, wire,
};

const NONCE_BYTES: usize = 32;
const DIGEST_BYTES: usize = 48;

/// A keyed hash of a signal or placeholder, which is the *nonce*, and a MAC of that nonce. Only a holder of the secret can
/// make one, so no relay can forge a conflict.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReservationDigest([u8; DIGEST_BYTES]);

impl ReservationDigest {
    /// Returns the digest of `content`, which is a signal or a placeholder.
    pub fn compute(secret: &IdentitySecret, key: &ReservationKey, content: &[u8; 32]) -> Self {
        let nonce =
            hash_parts("selkie reservation nonce v1", &[secret.expose_bytes(), key.locator().as_bytes(), content]);
        Self::authenticate_nonce(secret, key, &nonce)
    }

    fn authenticate_nonce(secret: &IdentitySecret, key: &ReservationKey, nonce: &[u8]) -> Self {
        let mac = hash_parts("selkie reservation mac v1", &[secret.expose_bytes(), key.locator().as_bytes(), nonce]);
        Self(std::array::from_fn(|index| [nonce, &mac][index / NONCE_BYTES][index % NONCE_BYTES]))
    }

    /// Whether a holder of `secret` has made this digest for `key`.
    pub fn is_authentic(&self, secret: &IdentitySecret, key: &ReservationKey) -> bool {
        *self == Self::authenticate_nonce(secret, key, &self.0[..NONCE_BYTES])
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

/// Claims a message id at the validators of its nullifier.
#[derive(Clone, Copy)]
pub struct Reservation {
    /// The epoch of the id.
    pub epoch: Epoch,
    /// The same for all reservations of the id.
    pub key: ReservationKey,
    /// What the id is claimed for.
    pub digest: ReservationDigest,
}

impl Reservation {
    /// The most digests that a validator reports: one for each coordinator of the cell, and four that only a merge has brought.
    pub const MAX_OTHER_DIGESTS: usize = crate::VALIDATOR_GROUP_SIZE + 4;

    /// Validates a wire message.
    pub fn from_wire(reservation: &wire::Reservation) -> Result<Self, Rejection> {
        Ok(Self {
            epoch: Epoch(reservation.epoch),
            key: ReservationKey::from_bytes(&reservation.key)?,
            digest: ReservationDigest(to_array("digest", &reservation.digest)?),
        })
    }

    /// The statement that a validator signs once the reservation is on its disk. `roster` is that of the epoch, and
    /// `incarnations` has the newest one that the signer knows of each validator.
    pub fn hash_grant(&self, roster: &Roster, other_digests: &[u8], incarnations: &[u64]) -> Hash {
        let epoch = self.epoch.0.to_le_bytes();
        let numbers = Vec::from_iter(incarnations.iter().flat_map(|number| number.to_le_bytes()));
        let parts =
            [&roster.hash()[..], &epoch, self.key.locator().as_bytes(), &self.digest.0, other_digests, &numbers];
        hash_parts("selkie reservation grant v2", &parts)
    }

    /// Whether `grant` has a signer of the cell, a vector of incarnations and a signature. It checks no signature.
    pub fn is_grant_well_formed(&self, grant: &wire::ReservationGrant, roster: &Roster) -> bool {
        decode_grant(roster.get_validators(self.key.locator()), grant).is_some()
    }

    /// Whether `grants` are well formed, and signed for this reservation.
    pub fn are_grants_valid(
        &self,
        grants: &[wire::ReservationGrant],
        roster: &Roster,
        checker: &SignatureChecker,
    ) -> bool {
        let group = roster.get_validators(self.key.locator());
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
        let group = roster.get_validators(self.key.locator());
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
            key: Bytes::copy_from_slice(self.key.locator().as_bytes()),
            digest: ReservationDigest::encode_list([self.digest]),
            key_proof: Bytes::new(),
        }
    }
}

/// A signer's index and its signature.
const PACKED_GRANT_BYTES: usize = 1 + 64;

impl wire::Reserved {
    /// Encodes `grants`, with only one copy of their incarnations if those are equal, and the usual ones packed.
    pub fn new(other_digests: Bytes, mut grants: Vec<wire::ReservationGrant>) -> Self {
        let mut incarnations = Vec::new();
        if grants.iter().all(|grant| grant.incarnations == grants[0].incarnations) {
            grants.iter_mut().for_each(|grant| incarnations = std::mem::take(&mut grant.incarnations));
        }
        let is_plain = |grant: &mut wire::ReservationGrant| {
            grant.incarnations.is_empty()
                && grant.other_digests.is_empty()
                && grant.signature.len() == PACKED_GRANT_BYTES - 1
        };
        let mut packed_grants = Vec::new();
        for grant in grants.extract_if(.., is_plain) {
            packed_grants.push(grant.signer_index as u8);
            packed_grants.extend(grant.signature);
        }
        Self { other_digests, grants, incarnations, packed_grants: packed_grants.into() }
    }

    /// Returns the grants, each with its incarnations, up to the size of a group.
    pub fn list_grants(&self) -> Vec<wire::ReservationGrant> {
        let unpack_grant = |bytes: &[u8]| wire::ReservationGrant {
            signer_index: bytes[0].into(),
            signature: Bytes::copy_from_slice(&bytes[1..]),
            ..Default::default()
        };
        let packed = self.packed_grants.chunks_exact(PACKED_GRANT_BYTES).map(unpack_grant);
        let mut grants = Vec::from_iter(self.grants.iter().cloned().chain(packed).take(crate::VALIDATOR_GROUP_SIZE));
        for grant in grants.iter_mut().filter(|grant| grant.incarnations.is_empty()) {
            grant.incarnations.clone_from(&self.incarnations);
        }
        grants
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn grants_keep_their_fields_whether_or_not_they_are_packed() {
        let create_grant = |signer_index, digest_bytes| wire::ReservationGrant {
            signer_index,
            other_digests: vec![7; digest_bytes].into(),
            signature: vec![signer_index as u8; 64].into(),
            incarnations: vec![1, 2],
        };
        let grants = vec![create_grant(4, DIGEST_BYTES), create_grant(0, 0), create_grant(7, 0)];
        let reserved = wire::Reserved::new(Bytes::new(), grants.clone());
        assert!(reserved.grants.len() == 1 && reserved.list_grants() == grants);
    }

    #[test]
    fn digest_is_authentic_only_unchanged_and_for_its_secret_and_key() {
        let rng = &mut StdRng::seed_from_u64(1);
        let [secret, other_secret] = [(); 2].map(|()| IdentitySecret::generate(rng));
        let [key, other_key] = [1, 2].map(|byte| ReservationKey::from_bytes(&[byte; 32]).unwrap());
        let [digest, other_digest] = [1, 2].map(|byte| ReservationDigest::compute(&secret, &key, &[byte; 32]));
        assert!(
            digest != other_digest && digest.is_authentic(&secret, &key) && other_digest.is_authentic(&secret, &key)
        );
        assert!(!digest.is_authentic(&other_secret, &key) && !digest.is_authentic(&secret, &other_key));
        for index in 0..DIGEST_BYTES {
            let mut changed = digest;
            changed.0[index] ^= 1;
            assert!(!changed.is_authentic(&secret, &key), "byte {index}");
        }
    }
}
