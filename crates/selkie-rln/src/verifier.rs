//! Verification of RLN statements.

use selkie_groth16::{Statement, Verifier};

use crate::{Proof, ProofError, PublicInputs, VerifyingKey};

/// Verifies RLN proofs under one key. Construct it once and share it among threads.
///
/// A valid proof says nothing about whether its root, external nullifier, signal and limit are the expected ones: the
/// caller builds [`PublicInputs`] from values that it derived or trusts.
pub struct RlnVerifier(Verifier);

impl RlnVerifier {
    /// Prepares `key` for verification.
    pub fn new(key: &VerifyingKey) -> Self {
        Self(Verifier::new(key))
    }

    /// A verifier for another class of traffic; see [`Verifier::fork`].
    pub fn fork(&self) -> Self {
        Self(self.0.fork())
    }

    /// Verifies one proof.
    pub fn verify(&self, inputs: &PublicInputs, proof: &Proof) -> Result<(), ProofError> {
        self.0.verify(proof, &inputs.to_scalars())
    }

    /// Returns the verdict of each proof, in order. An invalid proof does not affect the others' verdicts.
    pub fn verify_batch(&self, batch: &[(PublicInputs, Proof)]) -> Vec<Result<(), ProofError>> {
        let scalars: Vec<_> = batch.iter().map(|(inputs, _)| inputs.to_scalars()).collect();
        let statements: Vec<_> =
            batch.iter().zip(&scalars).map(|((_, proof), public_inputs)| Statement { proof, public_inputs }).collect();
        self.0.verify_batch(&statements)
    }
}
