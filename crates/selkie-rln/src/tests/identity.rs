//! Values, shares and secret recovery.

use std::collections::HashSet;

use ark_ff::{BigInteger, Field, PrimeField};

use super::{LIMIT, create_member, create_rng, derive_signal};
use crate::field::{Fr, encode_scalar};
use crate::*;

fn compute_share(secret: &IdentitySecret, message_id: u16, text: &str) -> Share {
    let x = derive_signal(text);
    Share { x, y: secret.compute_share(&ExternalNullifier::derive("test", &[]), message_id, x).1 }
}

/// Pitfall test (proofs): A field element has one encoding.
#[test]
fn only_canonical_encodings_decode() {
    type Decoder = fn(&[u8]) -> Option<DecodeError>;
    let decoders: [Decoder; 8] = [
        |bytes| Commitment::from_bytes(bytes).err(),
        |bytes| ExternalNullifier::from_bytes(bytes).err(),
        |bytes| IdentitySecret::from_bytes(bytes).err(),
        |bytes| MerkleRoot::from_bytes(bytes).err(),
        |bytes| Nullifier::from_bytes(bytes).err(),
        |bytes| ShareValue::from_bytes(bytes).err(),
        |bytes| Signal::from_bytes(bytes).err(),
        |bytes| TreeNode::from_bytes(bytes).err(),
    ];
    let mut seven_plus_modulus = Fr::MODULUS;
    seven_plus_modulus.add_with_carry(&7u64.into());
    for decode in decoders {
        assert_eq!(decode(&encode_scalar(-Fr::ONE)), None);
        for bytes in [Fr::MODULUS.to_bytes_le(), seven_plus_modulus.to_bytes_le(), vec![0xff; 32]] {
            assert!(matches!(decode(&bytes), Some(DecodeError::NonCanonical { .. })));
        }
        for length in [0, 31, 33] {
            assert!(matches!(decode(&vec![1; length]), Some(DecodeError::Length { actual, .. }) if actual == length));
        }
    }
}

/// Pitfall test (proofs): A zero signal is refused, and a repeated share is no evidence.
#[test]
fn the_zero_signal_and_the_empty_commitment_are_refused() {
    assert_eq!(Signal::from_bytes(&[0; 32]), Err(DecodeError::Zero { name: "signal" }));
    assert_eq!(Commitment::from_bytes(TreeNode::EMPTY_LEAF.as_bytes()), Err(DecodeError::Zero { name: "commitment" }));
}

/// Pitfall test (proofs): No envelope field can be edited or shifted into its neighbor.
#[test]
fn moving_bytes_between_parts_changes_a_derived_value() {
    let cases: [(&str, &[&[u8]]); 6] = [
        ("d", &[b"ab", b"c"]),
        ("d", &[b"a", b"bc"]),
        ("d", &[b"abc"]),
        ("d", &[b"abc", b""]),
        ("da", &[b"bc"]),
        ("", &[b"d", b"abc"]),
    ];
    let mut values = HashSet::new();
    for (domain, parts) in cases {
        for bytes in [*Signal::derive(domain, parts).as_bytes(), *ExternalNullifier::derive(domain, parts).as_bytes()] {
            assert!(Signal::from_bytes(&bytes).is_ok() && values.insert(bytes));
        }
    }
}

#[test]
fn every_slot_and_epoch_has_its_own_nullifier_whatever_the_signal() {
    let secret = IdentitySecret::generate(&mut create_rng(1));
    let mut nullifiers = HashSet::new();
    for external_nullifier in [b"1", b"2"].map(|epoch| ExternalNullifier::derive("test", &[epoch])) {
        for message_id in 0..LIMIT {
            let nullifier = secret.compute_nullifier(&external_nullifier, message_id);
            assert_eq!(secret.compute_share(&external_nullifier, message_id, derive_signal("any")).0, nullifier);
            assert!(nullifiers.insert(nullifier));
        }
    }
}

#[test]
fn two_shares_reveal_the_secret_only_if_they_are_of_one_slot() {
    for secret in [IdentitySecret::generate(&mut create_rng(2)), IdentitySecret::from_bytes(&[0; 32]).unwrap()] {
        let first = compute_share(&secret, 0, "first");
        assert_eq!(recover_secret(first, compute_share(&secret, 0, "second")).unwrap(), secret);
        assert_ne!(recover_secret(first, compute_share(&secret, 1, "second")).unwrap(), secret);
    }
}

#[test]
fn shares_with_one_signal_reveal_nothing() {
    let secret = IdentitySecret::generate(&mut create_rng(3));
    let share = compute_share(&secret, 0, "only");
    assert_eq!(recover_secret(share, share), Err(RecoveryError::EqualSignals));
    assert_eq!(recover_secret(share, compute_share(&secret, 1, "only")), Err(RecoveryError::EqualSignals));
}

/// Pitfall test (phones): Trace logs hold no private value.
#[test]
fn debug_output_does_not_depend_on_private_values() {
    let [first, second] = [1, 2].map(|seed| {
        let (witness, tree) = create_member(seed * 5000, &mut create_rng(seed.into()));
        let Witness { secret, path, external_nullifier, .. } = &witness;
        let values = (secret.compute_commitment(), secret.compute_nullifier(external_nullifier, 0));
        let share = compute_share(secret, 0, &seed.to_string());
        let nodes = (tree.get_leaf(path.get_leaf_index()), tree.get_upper_path(path.get_bucket_index()));
        format!("{witness:?} {secret:?} {path:?} {values:?} {share:?} {nodes:?}")
    });
    assert_eq!(first, second);
}
