//! Real proofs, from the witness to the verifier's verdict.

use std::sync::LazyLock;

use selkie_groth16::{G1_BYTES, PointError, ProofPoint};

use super::{KEYS, LIMIT, create_member, create_rng, derive_signal, find_point_outside_subgroup, sample_node};
use crate::*;

static PROVER: LazyLock<Prover> = LazyLock::new(|| Prover::new(KEYS.0.clone()));
static VERIFIER: LazyLock<RlnVerifier> = LazyLock::new(|| RlnVerifier::new(&KEYS.1));

fn prove_message(seed: u64) -> (PublicInputs, Proof) {
    let rng = &mut create_rng(seed);
    PROVER.prove(&create_member(LEAF_COUNT - 1, rng).0, derive_signal("message"), rng).unwrap()
}

#[test]
fn direct_and_prepared_proofs_state_the_members_share_and_have_no_point_in_common() {
    let rng = &mut create_rng(1);
    let ((witness, tree), x) = (create_member(4_321_987, rng), derive_signal("message"));
    let Witness { external_nullifier, message_id, limit, .. } = witness;
    let (nullifier, y) = witness.secret.compute_share(&external_nullifier, message_id, x);
    let expected = PublicInputs { y, root: tree.get_root(), nullifier, x, external_nullifier, limit };

    let batch = [PROVER.prove(&witness, x, rng).unwrap(), PROVER.prepare(&witness, rng).unwrap().finish(x)];
    assert_eq!((batch[0].0, batch[1].0), (expected, expected));
    assert_eq!(VERIFIER.verify_batch(&batch), [Ok(()), Ok(())]);
    let (first, second) = (batch[0].1.to_points(), batch[1].1.to_points());
    assert!(first.0 != second.0 && first.1 != second.1 && first.2 != second.2);
}

#[test]
fn a_cache_never_changes_the_proof() {
    let rng = &mut create_rng(2);
    let (witness, mut tree) = create_member(77, rng);
    tree.apply_changes(&[(900_000, sample_node(rng))]).unwrap();
    let other_prover = Prover::new(generate_keys(rng).0);
    let steps = [
        (&*PROVER, witness.clone()),
        (&*PROVER, Witness { message_id: LIMIT - 1, ..witness.clone() }),
        (&*PROVER, Witness { path: tree.get_path(77).unwrap(), message_id: 1, limit: 2, ..witness.clone() }),
        (&*PROVER, create_member(78, rng).0),
        (&other_prover, witness),
    ];
    let cache = &mut ProofCache::default();
    for (step, (prover, witness)) in steps.iter().enumerate() {
        let x = derive_signal(&step.to_string());
        let expected = prover.prove(witness, x, &mut create_rng(3)).unwrap();
        assert_eq!(prover.prove_cached(witness, x, &mut cache.clone(), &mut create_rng(3)).unwrap(), expected);
        assert_eq!(prover.prepare_cached(witness, cache, &mut create_rng(3)).unwrap().finish(x), expected);
    }
}

#[test]
fn the_prover_refuses_a_message_id_at_the_limit() {
    let rng = &mut create_rng(4);
    let witness = Witness { message_id: LIMIT, ..create_member(0, rng).0 };
    let expected = Some(WitnessError::MessageIdOutOfRange { message_id: LIMIT, limit: LIMIT });
    assert_eq!(PROVER.prove(&witness, derive_signal("message"), rng).err(), expected);
    assert_eq!(PROVER.prepare(&witness, rng).err(), expected);
}

/// Pitfall test (nullifiers): A proof holds for one network, epoch and envelope.
#[test]
fn changing_any_public_input_fails_that_proof_alone() {
    let ((inputs, proof), (other, _)) = (prove_message(5), prove_message(6));
    let statements = [
        PublicInputs { y: other.y, ..inputs },
        PublicInputs { root: other.root, ..inputs },
        PublicInputs { nullifier: other.nullifier, ..inputs },
        inputs,
        PublicInputs { x: derive_signal("other"), ..inputs },
        PublicInputs { external_nullifier: ExternalNullifier::derive("other network", &[]), ..inputs },
        PublicInputs { limit: LIMIT + 1, ..inputs },
    ];
    let expected =
        statements.map(|statement| if statement == inputs { Ok(()) } else { Err(ProofError::PairingMismatch) });
    assert_eq!(VERIFIER.verify_batch(&statements.map(|statement| (statement, proof.clone()))), expected);
}

/// Pitfall test (proofs): An invalid point fails its own proof, in a batch too.
#[test]
fn points_off_the_curve_or_outside_the_subgroup_are_refused_alone_and_in_a_batch() {
    let (inputs, proof) = prove_message(7);
    let (a, b, c) = proof.to_points();
    let mut off_curve = *a;
    off_curve[G1_BYTES - 1] ^= 1;
    for (bytes, reason) in [
        (off_curve, PointError::NotOnCurve),
        (find_point_outside_subgroup().to_uncompressed(), PointError::NotInSubgroup),
    ] {
        let invalid_proof = Proof::from_points(&bytes, b, c);
        let expected = Err(ProofError::InvalidPoint { point: ProofPoint::A, reason });
        assert_eq!(VERIFIER.verify(&inputs, &invalid_proof), expected);
        let batch = [proof.clone(), invalid_proof, proof.clone()].map(|proof| (inputs, proof));
        assert_eq!(VERIFIER.verify_batch(&batch), [Ok(()), expected, Ok(())]);
    }
}

#[test]
fn a_proving_key_round_trips_and_a_damaged_one_is_refused() {
    let bytes = KEYS.0.to_bytes();
    assert_eq!(ProvingKey::from_bytes(&bytes).as_ref(), Ok(&KEYS.0));
    assert_eq!(ProvingKey::from_bytes(&[]), Err(ProvingKeyError::UnknownFormat));
    assert_eq!(ProvingKey::from_bytes(&bytes[..1000]), Err(ProvingKeyError::Length(1000)));

    let flip_bits = |index: usize| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 3;
        bytes
    };
    assert_eq!(ProvingKey::from_bytes(&flip_bits(7)), Err(ProvingKeyError::UnsupportedVersion(2)));
    let mut damaged = flip_bits(100);
    assert_eq!(ProvingKey::from_bytes(&damaged), Err(ProvingKeyError::Checksum));
    let (content, checksum) = damaged.split_last_chunk_mut().unwrap();
    *checksum = *blake3::hash(content).as_bytes();
    assert_eq!(ProvingKey::from_bytes(&damaged), Err(ProvingKeyError::InvalidPoint));
}
