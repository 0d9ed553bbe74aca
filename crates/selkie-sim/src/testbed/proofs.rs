//! The two sources of simulated phones' proofs. Both count the proofs that they finish.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use selkie_client::{Groth16Source, PreparedProof, ProofSource, Result};
use selkie_protocol::Network;
use selkie_rln::{Proof, PublicInputs, Witness};

use crate::trapdoor::Trapdoor;

/// How many proofs of each kind phones have made.
#[derive(Debug, Default)]
pub struct ProofCounts {
    pub real: AtomicU64,
    pub simulated: AtomicU64,
}

/// Proves anything, so it is for callers that have checked their own Merkle path, as the client library does.
#[derive(Clone)]
pub(super) struct TrapdoorSource {
    pub trapdoor: Arc<Trapdoor>,
    pub counts: Arc<ProofCounts>,
}

impl ProofSource for TrapdoorSource {
    fn prepare(&self, _: &Witness) -> Result<Box<dyn PreparedProof>> {
        Ok(Box::new(self.clone()))
    }

    fn is_instant(&self) -> bool {
        true
    }
}

impl PreparedProof for TrapdoorSource {
    fn finish(self: Box<Self>, inputs: &PublicInputs) -> Proof {
        self.counts.simulated.fetch_add(1, Ordering::Relaxed);
        self.trapdoor.simulate_proof(inputs, &mut rand::rng())
    }
}

/// The client library's real prover.
pub(super) struct CountingProver(Groth16Source, Arc<ProofCounts>);

struct CountingProof(Box<dyn PreparedProof>, Arc<ProofCounts>);

impl CountingProver {
    pub fn new(network: &Network, directory: &Path, counts: Arc<ProofCounts>) -> Self {
        Self(Groth16Source::new(directory.join(&network.file.proof.proving_key_file), network.proving_key_hash), counts)
    }
}

impl ProofSource for CountingProver {
    fn prepare(&self, witness: &Witness) -> Result<Box<dyn PreparedProof>> {
        Ok(Box::new(CountingProof(self.0.prepare(witness)?, self.1.clone())))
    }
}

impl PreparedProof for CountingProof {
    fn finish(self: Box<Self>, inputs: &PublicInputs) -> Proof {
        self.1.real.fetch_add(1, Ordering::Relaxed);
        self.0.finish(inputs)
    }
}
