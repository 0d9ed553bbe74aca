//! The key that stands for a nullifier in its reservations.
//!
//! A validator takes one digest per key from each coordinator. A lying coordinator that has seen a key could therefore block
//! it, by sending made-up digests through all others. So the key commits to a secret *token* for each coordinator, which
//! serves only requests that show its own.

use bytes::Bytes;
use selkie_rln::{IdentitySecret, Nullifier};

use crate::{Rejection, RelayId, Roster, VALIDATOR_GROUP_SIZE, hash_parts, take_prefix, to_array};

/// A token or a hash. A forged one only delays one message, and is of use for 80 s.
type Node = [u8; 8];
/// Of the binary hash tree over the tokens, which are in the order of the coordinators.
const TREE_DEPTH: usize = VALIDATOR_GROUP_SIZE.ilog2() as usize;
const _: () = assert!(VALIDATOR_GROUP_SIZE.is_power_of_two());
/// A token, its siblings from the bottom up, and the counter.
const PROOF_BYTES: usize = (1 + TREE_DEPTH) * size_of::<Node>() + size_of::<u32>();

/// It is placed like a nullifier.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReservationKey(Nullifier);

impl ReservationKey {
    fn hash_root(root: &Node, counter: &[u8]) -> Self {
        let mut hash = hash_parts("selkie reservation key v1", &[root, counter]);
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
        let proof: [u8; PROOF_BYTES] = to_array("key_proof", key_proof)?;
        let (nodes, counter) = proof.as_chunks();
        let root = self.find_coordinator(roster, coordinator_id).map(|index| {
            nodes[1..].iter().enumerate().fold(hash_nodes(&nodes[..1]), |node, (level, &sibling)| {
                hash_nodes(&if index >> level & 1 == 0 { [node, sibling] } else { [sibling, node] })
            })
        });
        let is_valid = root.is_some_and(|root| Self::hash_root(&root, counter) == *self);
        is_valid.then_some(()).ok_or_else(|| Rejection::malformed("key_proof lacks the token of this coordinator"))
    }

    fn find_coordinator(&self, roster: &Roster, coordinator_id: RelayId) -> Option<usize> {
        roster.list_coordinators(&self.0).position(|relay| relay.id == coordinator_id)
    }
}

fn hash_nodes(nodes: &[Node]) -> Node {
    take_prefix(&hash_parts("selkie reservation node v1", &[nodes.as_flattened()]))
}

/// Returns the root of the subtree over `tokens`.
fn compute_root(tokens: &[Node]) -> Node {
    match tokens.split_at(tokens.len() / 2) {
        ([], token) => hash_nodes(token),
        (left, right) => hash_nodes(&[compute_root(left), compute_root(right)]),
    }
}

/// A key, with the secrets that only the member's devices know.
pub struct OwnedKey {
    /// The part that relays see.
    pub key: ReservationKey,
    tokens: [Node; VALIDATOR_GROUP_SIZE],
    counter: u32,
}

impl OwnedKey {
    /// Returns the first of a series of keys that has the coordinators of `nullifier`, so that a message depends on only one
    /// cell. All devices with the epoch's `roster` find the same key.
    pub fn derive(secret: &IdentitySecret, nullifier: &Nullifier, roster: &Roster) -> Self {
        let tokens: [_; VALIDATOR_GROUP_SIZE] = std::array::from_fn(|index| {
            let parts = [&secret.expose_bytes()[..], nullifier.as_bytes(), &[index as u8]];
            take_prefix(&hash_parts("selkie reservation token v1", &parts))
        });
        let root = compute_root(&tokens);
        let list_ids = |locator: &Nullifier| roster.list_coordinators(locator).map(|relay| relay.id);
        let mut keys = (0u32..).map(|counter| (ReservationKey::hash_root(&root, &counter.to_le_bytes()), counter));
        let (key, counter) =
            keys.find(|(key, _)| list_ids(&key.0).eq(list_ids(nullifier))).expect("the series is long enough");
        Self { key, tokens, counter }
    }

    /// Returns the token of `coordinator_id`, with what leads from it to the key.
    pub fn build_proof(&self, roster: &Roster, coordinator_id: RelayId) -> Bytes {
        let Some(index) = self.key.find_coordinator(roster, coordinator_id) else { return Bytes::new() };
        let siblings =
            (0..TREE_DEPTH).map(|level| compute_root(&self.tokens[((index >> level) ^ 1) << level..][..1 << level]));
        [self.tokens[index]].into_iter().chain(siblings).flatten().chain(self.counter.to_le_bytes()).collect()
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
