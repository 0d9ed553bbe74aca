//! How a phone learns, before it reveals a share, whether another device or copy of its identity uses the same id.
//!
//! A reservation holds only keyed hashes, so a relay can pair it with its share by nothing but time and route.

use bytes::Bytes;
use selkie_rln::IdentitySecret;

use crate::{Epoch, Rejection, ReservationKey, hash_parts, split_chunks, to_array, wire};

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

    pub(crate) fn as_bytes(&self) -> &[u8; DIGEST_BYTES] {
        &self.0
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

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
