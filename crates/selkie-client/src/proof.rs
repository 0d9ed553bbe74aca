//! Where a phone's proofs come from.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use selkie_protocol::{ADMISSION_LIMIT, AdmissionScope, Hash, MembershipProof, hash_bytes, wire};
use selkie_rln::{
    ExternalNullifier, IdentitySecret, MerkleRoot, Nullifier, Proof, ProofCache, Prover, ProvingKey, PublicInputs,
    Signal, Witness,
};
use tokio::sync::oneshot;

use crate::{Error, MemberPath, Result};

/// Makes proofs in two steps, so that the slow one can run before the message exists.
pub trait ProofSource: Send + Sync {
    /// Does the work that does not need the signal. Runs on a thread of its own unless [`Self::is_instant`].
    fn prepare(&self, witness: &Witness) -> Result<Box<dyn PreparedProof>>;

    /// Whether [`Self::prepare`] is fast enough to run on the thread that serves the connections.
    fn is_instant(&self) -> bool {
        false
    }
}

/// A proof that lacks only its signal.
pub trait PreparedProof: Send {
    /// Completes the proof of `inputs`, which match the witness that it was prepared from.
    fn finish(self: Box<Self>, inputs: &PublicInputs) -> Proof;
}

impl PreparedProof for selkie_rln::PreparedProof {
    fn finish(self: Box<Self>, inputs: &PublicInputs) -> Proof {
        selkie_rln::PreparedProof::finish(*self, inputs.x).1
    }
}

/// The Groth16 prover. It loads the network's proving key on first use.
pub struct Groth16Source {
    key_file: PathBuf,
    key_hash: Hash,
    prover: Mutex<Option<Arc<Prover>>>,
    cache: Mutex<ProofCache>,
}

impl Groth16Source {
    /// Returns the prover whose key is in `key_file`, which must have `key_hash`.
    pub fn new(key_file: PathBuf, key_hash: Hash) -> Self {
        // The working directory can change before the first use.
        let key_file = std::path::absolute(&key_file).unwrap_or(key_file);
        Self { key_file, key_hash, prover: Mutex::default(), cache: Mutex::default() }
    }

    /// Reads the key unless an earlier call has succeeded.
    fn load_prover(&self) -> Result<Arc<Prover>> {
        let mut prover = self.prover.lock().expect("no panic occurs while the key is loaded");
        if let Some(prover) = &*prover {
            return Ok(prover.clone());
        }
        let path = self.key_file.clone();
        let key = ProvingKey::from_bytes(&read_proving_key(&path, &self.key_hash)?);
        let key = key.map_err(|error| Error::ProvingKey { path, detail: error.to_string() })?;
        Ok(prover.insert(Arc::new(Prover::new(key))).clone())
    }
}

impl ProofSource for Groth16Source {
    fn prepare(&self, witness: &Witness) -> Result<Box<dyn PreparedProof>> {
        let prover = self.load_prover()?;
        // Concurrent proofs each work on a copy: any cache gives a correct proof.
        let lock_cache = || self.cache.lock().expect("no panic occurs while the cache is locked");
        let mut cache = lock_cache().clone();
        let prepared = prover.prepare_cached(witness, &mut cache, &mut rand::rng())?;
        *lock_cache() = cache;
        Ok(Box::new(prepared))
    }
}

/// Prepares a proof without blocking the async runtime.
///
/// The thread is not one of tokio's, whose shutdown would wait for a proof that nobody needs any more.
pub(crate) async fn prepare_proof(source: Arc<dyn ProofSource>, witness: Witness) -> Result<Box<dyn PreparedProof>> {
    if source.is_instant() {
        return source.prepare(&witness);
    }
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || sender.send(source.prepare(&witness)).is_ok());
    receiver.await.expect("the prover does not panic")
}

/// Reads a proving key file. A substituted key could reveal the prover's secret, so `expected_hash` pins it.
pub(crate) fn read_proving_key(path: &Path, expected_hash: &Hash) -> Result<Vec<u8>> {
    let bytes = std::fs::read(path).map_err(|error| Error::ProvingKey {
        path: path.into(),
        detail: format!("{error}; the operator publishes this file together with the network file"),
    })?;
    if hash_bytes(&bytes) != *expected_hash {
        let detail = "its hash differs from the network file's proving_key_hash".into();
        return Err(Error::ProvingKey { path: path.into(), detail });
    }
    Ok(bytes)
}

/// What a proof states, apart from the signal and the values that follow from it.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub root: MerkleRoot,
    pub external_nullifier: ExternalNullifier,
    pub message_id: u16,
    pub limit: u16,
}

impl Claim {
    pub fn for_admission(path: &MemberPath, scope: &AdmissionScope, slot: u16) -> Self {
        Self { root: path.root, external_nullifier: scope.external_nullifier, message_id: slot, limit: ADMISSION_LIMIT }
    }

    pub fn to_witness(self, secret: &IdentitySecret, path: &MemberPath) -> Witness {
        let Self { external_nullifier, message_id, limit, .. } = self;
        Witness { secret: secret.clone(), path: path.path.clone(), external_nullifier, message_id, limit }
    }

    /// Completes `prepared` for `x`. Two results of one `message_id` with different signals reveal `secret`.
    pub fn finish_proof(
        self,
        secret: &IdentitySecret,
        prepared: Box<dyn PreparedProof>,
        x: Signal,
    ) -> (Nullifier, wire::MembershipProof) {
        let Self { root, external_nullifier, message_id, limit } = self;
        let (nullifier, y) = secret.compute_share(&external_nullifier, message_id, x);
        let inputs = PublicInputs { y, root, nullifier, x, external_nullifier, limit };
        (nullifier, MembershipProof::new(&inputs, prepared.finish(&inputs)).to_wire())
    }
}

pub(crate) fn build_admit(hour: u64, (nullifier, proof): (Nullifier, wire::MembershipProof)) -> wire::Admit {
    wire::Admit {
        hour,
        nullifier: Bytes::copy_from_slice(nullifier.as_bytes()),
        proof: Some(proof),
        ..wire::Admit::default()
    }
}
