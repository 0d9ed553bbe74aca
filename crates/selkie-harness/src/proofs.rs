//! Stand-in proofs: a proof is the hash of its public inputs, and only honest provers compute it.

use std::sync::{Arc, Mutex};

use selkie_client::{PreparedProof, ProofSource};
use selkie_relay::ProofVerifier;
use selkie_rln::{PROOF_BYTES, Proof, PublicInputs, Witness};

pub fn make_proof(inputs: &PublicInputs) -> Proof {
    let mut bytes = [0; PROOF_BYTES];
    bytes[..32].copy_from_slice(blake3::hash(inputs.to_scalars().as_flattened()).as_bytes());
    Proof::from_bytes(&bytes).expect("the array has the length of a proof")
}

pub struct HashProver;

impl ProofSource for HashProver {
    fn prepare(&self, witness: &Witness) -> selkie_client::Result<Box<dyn PreparedProof>> {
        assert!(witness.message_id < witness.limit, "message_id {} exceeds the limit", witness.message_id);
        Ok(Box::new(Self))
    }
}

impl PreparedProof for HashProver {
    fn finish(self: Box<Self>, inputs: &PublicInputs) -> Proof {
        make_proof(inputs)
    }
}

/// Also keeps the statements that it found valid, for the oracle.
#[derive(Clone, Default)]
pub struct HashVerifier(Arc<Mutex<Vec<PublicInputs>>>);

impl HashVerifier {
    pub fn take_verified(&self) -> Vec<PublicInputs> {
        std::mem::take(&mut self.0.lock().expect("the simulation has one thread"))
    }
}

impl ProofVerifier for HashVerifier {
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        let verdicts: Vec<bool> =
            batch.iter().map(|(inputs, proof)| make_proof(inputs).as_bytes() == proof.as_bytes()).collect();
        let valid = batch.iter().zip(&verdicts).filter(|(_, is_valid)| **is_valid).map(|((inputs, _), _)| *inputs);
        self.0.lock().expect("the simulation has one thread").extend(valid);
        verdicts
    }
}
