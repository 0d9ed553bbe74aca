//! Rate-limiting nullifiers (RLN-v2) on BLS12-381: identities, shares, the membership tree, the circuit and its prover.
//!
//! ```
//! use selkie_rln::{ExternalNullifier, IdentitySecret, MerkleTree, Prover, RlnVerifier, Signal, Witness, generate_keys};
//!
//! let rng = &mut rand::rng();
//! let (proving_key, verifying_key) = generate_keys(rng);
//! let secret = IdentitySecret::generate(rng);
//! let tree = MerkleTree::from_leaves(&[secret.compute_commitment().into()])?;
//!
//! let external_nullifier = ExternalNullifier::derive("example", &[b"epoch 1"]);
//! let witness = Witness { secret, path: tree.get_path(0)?, external_nullifier, message_id: 7, limit: 20 };
//! let (inputs, proof) = Prover::new(proving_key).prove(&witness, Signal::derive("example", &[b"hello"]), rng)?;
//!
//! assert_eq!(inputs.root, tree.get_root());
//! RlnVerifier::new(&verifying_key).verify(&inputs, &proof)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod ceremony;
mod circuit;
mod curve;
mod field;
mod formulas;
mod identity;
mod poseidon;
mod prover;
mod proving_key;
mod qap;
pub mod setup;
#[cfg(test)]
mod tests;
mod tree;
mod values;
mod verifier;

pub use identity::{IdentitySecret, RecoveryError, recover_secret};
pub use prover::{PreparedProof, ProofCache, Prover, Witness, WitnessError};
pub use proving_key::{ProvingKey, ProvingKeyError};
pub use selkie_groth16::{PROOF_BYTES, Proof, VerifyError as ProofError, VerifyingKey};
pub use setup::generate_keys;
pub use tree::{
    BUCKET_COUNT, BUCKET_LEAF_COUNT, Bucket, LEAF_COUNT, MerklePath, MerkleTree, TreeError, UpperPath, UpperTree,
};
pub use values::{
    Commitment, DecodeError, ExternalNullifier, MerkleRoot, Nullifier, PublicInputs, Share, ShareValue, Signal,
    TreeNode,
};
pub use verifier::RlnVerifier;
