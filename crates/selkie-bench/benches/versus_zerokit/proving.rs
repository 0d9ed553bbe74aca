//! Proving. Both sides have their key in memory, and every proof is verified outside the timed region.

use std::time::Duration;

use rln::prelude::RLNPartialWitnessInput;
use selkie_rln::{
    ExternalNullifier, IdentitySecret, LEAF_COUNT, MerkleTree, Proof, ProofCache, Prover, PublicInputs, RlnVerifier,
    Signal, TreeNode, Witness, generate_keys,
};

use crate::timing::{Report, compare_sides, measure_cpu_time};
use crate::zerokit::Zerokit;

const MESSAGE_LIMIT: u16 = 20;

pub fn run(zerokit: &Zerokit, report: &mut Report) {
    let rng = &mut rand::rng();
    let (proving_key, verifying_key) = generate_keys(rng);
    let (prover, verifier) = (Prover::new(proving_key), RlnVerifier::new(&verifying_key));
    let measure_proof = |prove: &mut dyn FnMut(Signal) -> (PublicInputs, Proof)| {
        let (x, mut result) = (Signal::derive("bench", &[&rand::random::<[u8; 32]>()]), None);
        let time = measure_cpu_time(1, || result = Some(prove(x)));
        let (inputs, proof) = result.expect("the closure ran");
        verifier.verify(&inputs, &proof).expect("the proof is valid");
        time
    };

    report.record_speedup(
        "prove_cold",
        || measure_zerokit_cold(zerokit),
        || {
            let witness = generate_witness();
            measure_proof(&mut |x| prover.prove(&witness, x, rng).unwrap())
        },
    );

    let (member, cache) = (generate_witness(), &mut ProofCache::default());
    prover.prepare_cached(&member, cache, rng).unwrap();
    let generate_next_witness = || Witness { external_nullifier: generate_external_nullifier(), ..member.clone() };
    report.record_speedup(
        "prove_cached",
        || measure_zerokit_cached(zerokit),
        || {
            let witness = generate_next_witness();
            measure_proof(&mut |x| prover.prove_cached(&witness, x, cache, rng).unwrap())
        },
    );
    report.record_speedup(
        "prove_prepared",
        || measure_zerokit_cached(zerokit),
        || {
            let mut prepared = prover.prepare_cached(&generate_next_witness(), cache, rng).ok();
            measure_proof(&mut |x| prepared.take().unwrap().finish(x))
        },
    );
    compare_sides(
        "preparation, cached",
        || measure_zerokit_cached(zerokit),
        || {
            let witness = generate_next_witness();
            measure_cpu_time(1, || prover.prepare_cached(&witness, cache, rng).unwrap())
        },
    );
}

fn measure_zerokit_cold(zerokit: &Zerokit) -> Duration {
    let witness = Zerokit::generate_witness();
    measure_cpu_time(1, || zerokit.rln.generate_proof(&witness).unwrap())
}

fn measure_zerokit_cached(zerokit: &Zerokit) -> Duration {
    let witness = Zerokit::generate_witness();
    let partial_proof = zerokit.rln.generate_partial_proof(&RLNPartialWitnessInput::from(&witness)).unwrap();
    measure_cpu_time(1, || zerokit.rln.finish_proof(&partial_proof, &witness).unwrap())
}

/// Builds the witness of a random member whose siblings are all non-empty, as in a full tree.
fn generate_witness() -> Witness {
    let (secret, leaf_index) = (IdentitySecret::generate(&mut rand::rng()), rand::random_range(0..LEAF_COUNT));
    let generate_leaf = || TreeNode::from(IdentitySecret::generate(&mut rand::rng()).compute_commitment());
    let offsets = (0..LEAF_COUNT.ilog2() - 2).flat_map(|shift| (1..8).map(move |digit| digit << shift));
    let mut changes: Vec<_> = offsets.map(|offset| (leaf_index ^ offset, generate_leaf())).collect();
    changes.push((leaf_index, secret.compute_commitment().into()));
    let mut tree = MerkleTree::new();
    tree.apply_changes(&changes).unwrap();
    let (path, external_nullifier) = (tree.get_path(leaf_index).unwrap(), generate_external_nullifier());
    Witness { secret, path, external_nullifier, message_id: rand::random_range(0..MESSAGE_LIMIT), limit: MESSAGE_LIMIT }
}

fn generate_external_nullifier() -> ExternalNullifier {
    ExternalNullifier::derive("bench", &[&rand::random::<[u8; 32]>()])
}
