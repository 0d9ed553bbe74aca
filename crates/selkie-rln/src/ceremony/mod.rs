//! The two ends of a multi-party setup with snarkjs: the circuit goes out as `.r1cs`, and the key comes back as `.zkey`.

pub(crate) mod container;
mod zkey;

use ark_ff::{BigInteger, PrimeField};
use rand::CryptoRng;
use selkie_groth16::{KeyError, snarkjs};

use crate::circuit::R1cs;
use crate::field::{Fr, SCALAR_BYTES, encode_scalar};
use crate::{
    ExternalNullifier, IdentitySecret, MerkleTree, Proof, Prover, ProvingKey, PublicInputs, RlnVerifier, Signal,
    VerifyingKey, Witness,
};
use container::{encode_container, encode_count};

/// Why a `.zkey` file is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    /// The magic bytes or the version are wrong.
    #[error("the file is not a snarkjs .zkey of version 1")]
    UnknownFormat,
    /// The file or one of its sections ends early.
    #[error("the .zkey file is truncated")]
    Truncated,
    /// A section is missing or repeated.
    #[error("the .zkey file does not have exactly one section {id}")]
    SectionCount { id: u32 },
    /// The key is for another protocol or curve.
    #[error("the key is not for Groth16 on BLS12-381")]
    WrongProofSystem,
    /// The key is for a circuit of another size.
    #[error("the key is for another circuit: it has {actual} {name}, expected {expected}")]
    WrongSize { name: &'static str, expected: usize, actual: usize },
    /// Delta still has its public initial value.
    #[error("the key has no phase 2 contribution, so anyone can forge proofs; run `snarkjs zkey contribute`")]
    NoContribution,
    /// A point is off the curve or outside the subgroup.
    #[error("{name} has a point that is not in the prime-order subgroup")]
    InvalidPoint { name: &'static str },
    /// A point of the verifying key is the identity, or shows that the trapdoor is public.
    #[error(transparent)]
    VerifyingKey(#[from] KeyError),
    /// The key has the right sizes, but other constraints or inconsistent points.
    #[error("a proof made with the key does not verify: it is for another circuit, or damaged")]
    SampleProofRejected,
}

/// The result of a ceremony.
#[derive(Clone, Debug)]
pub struct ImportedKeys {
    pub proving_key: ProvingKey,
    pub verifying_key: VerifyingKey,
    /// The number of phase 2 contributions that the file lists.
    pub contribution_count: u32,
}

/// A proof as the two JSON files that `snarkjs groth16 verify` reads besides the key.
#[derive(Clone, Debug)]
pub struct ExportedProof {
    pub proof_json: String,
    pub public_json: String,
}

/// Returns the circuit in circom's `.r1cs` format. The bytes are the same on every platform.
pub fn export_r1cs() -> Vec<u8> {
    let R1cs { variable_count, constraints } = R1cs::build();
    // The counts are of variables, public outputs, public inputs and private inputs, then of labels and constraints.
    let mut header = [&encode_count(SCALAR_BYTES)[..], &Fr::MODULUS.to_bytes_le()].concat();
    header.extend([variable_count, 0, PublicInputs::COUNT, 0].into_iter().flat_map(encode_count));
    header.extend((variable_count as u64).to_le_bytes());
    header.extend(encode_count(constraints.len()));

    let mut matrices = Vec::new();
    for combination in constraints.iter().flatten() {
        matrices.extend(encode_count(combination.0.len()));
        for &(index, coefficient) in &combination.0 {
            matrices.extend(encode_count(index));
            matrices.extend(encode_scalar(coefficient));
        }
    }
    let labels = (0..variable_count as u64).flat_map(u64::to_le_bytes).collect();
    encode_container(b"r1cs", &[header, matrices, labels])
}

/// Converts a snarkjs key, after checking its parameters, its points and that a proof made with it verifies.
///
/// This does not check the ceremony's transcript. Only `snarkjs zkey verify` shows that the key derives from the
/// circuit, the powers of tau and the listed contributions.
pub fn import_zkey(bytes: &[u8], rng: &mut impl CryptoRng) -> Result<ImportedKeys, ImportError> {
    let keys = zkey::read_zkey(bytes)?;
    keys.verifying_key.check_setup()?;
    let (inputs, proof) = prove_sample(&Prover::new(keys.proving_key.clone()), rng);
    RlnVerifier::new(&keys.verifying_key).verify(&inputs, &proof).map_err(|_| ImportError::SampleProofRejected)?;
    Ok(keys)
}

/// Proves a message of a random identity that is the only member of its tree.
pub fn prove_sample(prover: &Prover, rng: &mut impl CryptoRng) -> (PublicInputs, Proof) {
    const DOMAIN: &str = "sample proof";
    let secret = IdentitySecret::generate(rng);
    let path = MerkleTree::from_leaves(&[secret.compute_commitment().into()]).and_then(|tree| tree.get_path(0));
    let witness = Witness {
        secret,
        path: path.expect("leaf 0 is in range"),
        external_nullifier: ExternalNullifier::derive(DOMAIN, &[]),
        message_id: 1,
        limit: 2,
    };
    prover.prove(&witness, Signal::derive(DOMAIN, &[]), rng).expect("message_id is below limit")
}

/// Converts a proof and its statement to snarkjs JSON.
pub fn export_proof(inputs: &PublicInputs, proof: &Proof) -> ExportedProof {
    ExportedProof {
        proof_json: snarkjs::write_proof(proof),
        public_json: snarkjs::write_public_inputs(&inputs.to_scalars()),
    }
}
