//! The key that stands for a nullifier in its reservations.
//!
//! A validator takes one digest per key from each coordinator. A lying coordinator that has seen a key could therefore block
//! it, by sending made-up digests through all others. So the key commits to a secret *token* for each coordinator, which
//! serves only requests that show its own.

use bytes::Bytes;
use selkie_rln::{IdentitySecret, Nullifier};

use crate::{Rejection, RelayId, Roster, VALIDATOR_GROUP_SIZE, hash_parts, take_prefix, to_array};

/// A forged token only delays one message, and is of use for 80 s.
const TOKEN_BYTES: usize = 8;
/// The tokens' hashes in the order of the coordinators, and a counter.
const PREIMAGE_BYTES: usize = VALIDATOR_GROUP_SIZE * TOKEN_BYTES + 4;

type Preimage = [u8; PREIMAGE_BYTES];

/// It is placed like a nullifier.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReservationKey(Nullifier);

impl ReservationKey {
    fn hash_preimage(preimage: &Preimage) -> Self {
        let mut hash = hash_parts("selkie reservation key v1", &[preimage]);
        hash[31] = 0;
        Self(Nullifier::from_bytes(&hash).expect("248 bits are below the modulus"))
    }

    /// Decodes a wire field.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        Ok(Self(Nullifier::from_bytes(bytes)?))
    }

    /// The value by which a [`Roster`] selects the key's validators.
    pub fn locator(&self) -> &Nullifier {
        &self.0
    }

    /// Checks that the key's owner has made `key_proof` for `coordinator_id`.
    pub fn check_proof(&self, key_proof: &[u8], roster: &Roster, coordinator_id: RelayId) -> Result<(), Rejection> {
        let mut preimage: Preimage = to_array("key_proof", key_proof)?;
        let token = self.find_coordinator(roster, coordinator_id).map(|index| &mut preimage.as_chunks_mut().0[index]);
        match token.map(|token| *token = hash_token(token)) {
            Some(()) if Self::hash_preimage(&preimage) == *self => Ok(()),
            _ => Err(Rejection::malformed("key_proof lacks the token of this coordinator")),
        }
    }

    fn find_coordinator(&self, roster: &Roster, coordinator_id: RelayId) -> Option<usize> {
        roster.list_coordinators(&self.0).position(|relay| relay.id == coordinator_id)
    }
}

fn hash_token(token: &[u8; TOKEN_BYTES]) -> [u8; TOKEN_BYTES] {
    take_prefix(&hash_parts("selkie reservation token hash v1", &[token]))
}

/// A key, with the secrets that only the member's devices know.
pub struct OwnedKey {
    /// The part that relays see.
    pub key: ReservationKey,
    preimage: Preimage,
    tokens: [[u8; TOKEN_BYTES]; VALIDATOR_GROUP_SIZE],
}

impl OwnedKey {
    /// Returns the first of a series of keys that has the coordinators of `nullifier`, so that a message depends on only one
    /// cell. All devices with the epoch's `roster` find the same key.
    pub fn derive(secret: &IdentitySecret, nullifier: &Nullifier, roster: &Roster) -> Self {
        let tokens: [_; VALIDATOR_GROUP_SIZE] = std::array::from_fn(|index| {
            let parts = [&secret.expose_bytes()[..], nullifier.as_bytes(), &[index as u8]];
            take_prefix(&hash_parts("selkie reservation token v1", &parts))
        });
        let mut preimage = [0; PREIMAGE_BYTES];
        preimage.as_chunks_mut().0.copy_from_slice(&tokens.each_ref().map(hash_token));
        let list_ids = |locator: &Nullifier| roster.list_coordinators(locator).map(|relay| relay.id);
        let mut keys = (0u32..).map(|counter| {
            preimage[PREIMAGE_BYTES - 4..].copy_from_slice(&counter.to_le_bytes());
            ReservationKey::hash_preimage(&preimage)
        });
        let key = keys.find(|key| list_ids(&key.0).eq(list_ids(nullifier))).expect("the series is long enough");
        Self { key, preimage, tokens }
    }

    /// Returns the key's preimage, with the token of `coordinator_id` instead of that token's hash.
    pub fn build_proof(&self, roster: &Roster, coordinator_id: RelayId) -> Bytes {
        let mut proof = self.preimage;
        if let Some(index) = self.key.find_coordinator(roster, coordinator_id) {
            proof.as_chunks_mut().0[index] = self.tokens[index];
        }
        Bytes::copy_from_slice(&proof)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Epoch;
    use crate::testing::TestNetwork;

    #[test]
    fn key_has_the_coordinators_of_its_nullifier_and_a_proof_for_each() {
        let secret = IdentitySecret::from_bytes(&[1; 32]).unwrap();
        for test in [5, 9, 60].map(TestNetwork::new) {
            let (roster, scope) = (test.roster(), test.network.id.derive_external_nullifier(Epoch(1)));
            let list_ids =
                |locator: &Nullifier| Vec::from_iter(roster.list_coordinators(locator).map(|relay| relay.id));
            let mut prefixes = BTreeSet::new();
            for nullifier in (0..20).map(|message_id| secret.compute_nullifier(&scope, message_id)) {
                let (owned, coordinator_ids) = (OwnedKey::derive(&secret, &nullifier, roster), list_ids(&nullifier));
                assert_eq!(list_ids(owned.key.locator()), coordinator_ids);
                assert!([owned.key.0, nullifier].iter().all(|value| prefixes.insert(value.as_bytes()[..4].to_vec())));
                for &coordinator_id in &coordinator_ids {
                    let proof = owned.build_proof(roster, coordinator_id);
                    let is_valid = |&relay_id: &RelayId| owned.key.check_proof(&proof, roster, relay_id).is_ok();
                    assert_eq!(Vec::from_iter(test.list_relay_ids().filter(is_valid)), [coordinator_id]);
                }
            }
        }
    }
}
