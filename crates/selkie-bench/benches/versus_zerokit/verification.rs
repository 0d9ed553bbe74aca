//! Verification of real proofs, from wire bytes and with every check.

use std::num::NonZero;
use std::thread;
use std::time::Duration;

use rln::prelude::{CanonicalDeserialize, CanonicalSerialize, RLNProof};
use selkie_groth16::{PROOF_BYTES, Proof, PublicInput, Statement, Verifier};
use selkie_rln::{
    ExternalNullifier, IdentitySecret, MerkleTree, ProofCache, Prover, ProvingKey, PublicInputs, Signal, Witness,
    generate_keys,
};

use crate::timing::{Report, compare_sides, measure_cpu_time};
use crate::zerokit::Zerokit;

const MEMBER_COUNT: usize = 32;
const MESSAGES_PER_MEMBER: u16 = 16;
const MESSAGE_LIMIT: u16 = 20;
const PROOF_COUNT: usize = MEMBER_COUNT * MESSAGES_PER_MEMBER as usize;

/// Zerokit keeps no state between proofs, so a few proofs verified repeatedly time it as well as many.
const ZEROKIT_PROOF_COUNT: usize = 4;
/// A round verifies at least this many proofs on either side.
const MIN_ROUND_PROOFS: usize = 64;

/// A proof as a relay receives it, with its expected verdict.
#[derive(Clone)]
struct Message {
    proof: [u8; PROOF_BYTES],
    inputs: [PublicInput; PublicInputs::COUNT],
    is_valid: bool,
}

pub fn run(zerokit: &Zerokit, report: &mut Report) {
    let (proving_key, key) = generate_keys(&mut rand::rng());
    let valid = prove_messages(proving_key);
    let flood = invalidate_messages(&valid, PROOF_COUNT / 2);
    let zerokit_proofs = [(); ZEROKIT_PROOF_COUNT].map(|()| prove_with_zerokit(zerokit));
    let time_zerokit = || time_zerokit(zerokit, &zerokit_proofs);
    // Each measurement starts with a new verifier, which has seen no invalid proof.
    let (fastest, portable) = (|| Verifier::new(&key), || Verifier::new_portable(&key));
    println!("verifier backend: {}", fastest().get_backend_name());

    let few = &valid[..MIN_ROUND_PROOFS];
    for (name, verifier, messages, batch_size) in [
        ("verify_flood", fastest(), &flood[..], PROOF_COUNT),
        ("verify_batch", fastest(), &valid, PROOF_COUNT),
        ("verify_single", fastest(), few, 1),
        ("verify_portable_batch", portable(), &valid, PROOF_COUNT),
    ] {
        report.record_speedup(name, time_zerokit, || time_batches(&verifier, messages, batch_size));
    }

    let compare = |name: &str, verifier: Verifier, messages: &[Message], batch_size| {
        compare_sides(name, time_zerokit, || time_batches(&verifier, messages, batch_size));
    };
    for batch_size in [2, 4, 8, 16, 32, 64, 128] {
        let messages = &valid[..MIN_ROUND_PROOFS.max(4 * batch_size)];
        compare(&format!("batches of {batch_size}"), fastest(), messages, batch_size);
    }
    compare("batches of 512, 1% invalid", fastest(), &invalidate_messages(&valid, PROOF_COUNT / 100), PROOF_COUNT);
    compare("portable, single", portable(), few, 1);
    compare("portable, batches of 16", portable(), few, 16);
}

/// Proves one epoch's messages of all members, on every core.
fn prove_messages(proving_key: ProvingKey) -> Vec<Message> {
    let prover = Prover::new(proving_key);
    let secrets = [(); MEMBER_COUNT].map(|()| IdentitySecret::generate(&mut rand::rng()));
    let tree = MerkleTree::from_leaves(&secrets.each_ref().map(|secret| secret.compute_commitment().into())).unwrap();
    let prove_member = |&(index, secret): &(u32, &IdentitySecret)| {
        let (rng, mut cache) = (&mut rand::rng(), ProofCache::default());
        let prove = |message_id| {
            let witness = Witness {
                secret: secret.clone(),
                path: tree.get_path(index).unwrap(),
                external_nullifier: ExternalNullifier::derive("benchmark", &[b"epoch"]),
                message_id,
                limit: MESSAGE_LIMIT,
            };
            let signal = Signal::derive("benchmark", &[&rand::random::<[u8; 32]>()]);
            let (inputs, proof) = prover.prove_cached(&witness, signal, &mut cache, rng).unwrap();
            Message { proof: *proof.as_bytes(), inputs: inputs.to_scalars(), is_valid: true }
        };
        (0..MESSAGES_PER_MEMBER).map(prove).collect::<Vec<_>>()
    };
    let members: Vec<_> = (0..).zip(&secrets).collect();
    let members_per_thread = MEMBER_COUNT.div_ceil(thread::available_parallelism().map_or(1, NonZero::get));
    thread::scope(|scope| {
        let spawn = |members| scope.spawn(move || <[_]>::iter(members).flat_map(prove_member).collect::<Vec<_>>());
        let threads: Vec<_> = members.chunks(members_per_thread).map(spawn).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Gives random messages another message's proof: the most expensive kind, which only the pairing equation rejects.
fn invalidate_messages(valid: &[Message], invalid_count: usize) -> Vec<Message> {
    let mut messages = valid.to_vec();
    for index in rand::seq::index::sample(&mut rand::rng(), valid.len(), invalid_count) {
        messages[index].proof = valid[(index + 1) % valid.len()].proof;
        messages[index].is_valid = false;
    }
    messages
}

fn time_batches(verifier: &Verifier, messages: &[Message], batch_size: usize) -> Duration {
    measure_cpu_time(messages.len(), || {
        for batch in messages.chunks(batch_size) {
            let proofs: Vec<_> = batch.iter().map(|message| Proof::from_bytes(&message.proof).unwrap()).collect();
            let pairs = proofs.iter().zip(batch);
            let statements: Vec<_> =
                pairs.map(|(proof, message)| Statement { proof, public_inputs: &message.inputs }).collect();
            let verdicts = verifier.verify_batch(&statements);
            assert!(verdicts.iter().map(Result::is_ok).eq(batch.iter().map(|message| message.is_valid)));
        }
    })
}

/// Serializes without compression, so that zerokit saves the same square roots as we do.
fn prove_with_zerokit(zerokit: &Zerokit) -> Vec<u8> {
    let (proof, values) = zerokit.rln.generate_proof(&Zerokit::generate_witness()).unwrap();
    let mut bytes = Vec::new();
    RLNProof::new(proof, values).serialize_uncompressed(&mut bytes).unwrap();
    bytes
}

/// Zerokit has no batch verification, and takes the same time to accept a proof as to reject a well-formed one.
fn time_zerokit(zerokit: &Zerokit, proofs: &[Vec<u8>]) -> Duration {
    measure_cpu_time(MIN_ROUND_PROOFS, || {
        for bytes in proofs.iter().cycle().take(MIN_ROUND_PROOFS) {
            let message = RLNProof::deserialize_uncompressed(&bytes[..]).unwrap();
            assert!(zerokit.rln.verify(&message.proof, &message.values).unwrap());
        }
    })
}
