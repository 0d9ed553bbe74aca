//! Rate-limiting nullifiers (RLN-v2) on BLS12-381: identities, shares, the membership tree, the circuit and its prover.

mod field;
mod formulas;
mod identity;
mod poseidon;
mod values;

pub use identity::{IdentitySecret, RecoveryError, recover_secret};
pub use selkie_groth16::{Proof, VerifyingKey};
pub use values::{
    Commitment, DecodeError, ExternalNullifier, MerkleRoot, Nullifier, PublicInputs, Share, ShareValue, Signal,
    TreeNode,
};
