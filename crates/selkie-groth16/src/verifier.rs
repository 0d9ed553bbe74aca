//! The public verifier: decoding, the choice between combined and separate equations, and the choice of backend.

use std::sync::Arc;

use crate::failure_rate::FailureRate;
use crate::portable::PortableBackend;
use crate::statement::{Candidate, Verdict};
use crate::{Proof, PublicInput, Statement, VerifyError, VerifyingKey};

/// Batches are split at multiples of the vector width, so that no lane is idle.
const SPLIT_ALIGNMENT: usize = 8;
/// During a flood, the failure rate is consulted again after this many proofs.
const SEPARATE_CHUNK_PROOFS: usize = 512;

/// The subgroup checks and pairing equations of one instruction set.
pub(crate) trait Backend: Send + Sync {
    fn get_name(&self) -> &'static str;

    /// Returns whether all `candidates`, at least two, are valid. Their equations are raised to secret random weights
    /// and multiplied, so an invalid one is missed with a probability of at most 2^-64.
    fn check_combined(&self, candidates: &[Candidate]) -> bool;

    /// Returns the verdict of each candidate's own equation.
    fn check_separately(&self, candidates: &[Candidate]) -> Vec<Verdict>;
}

/// Verifies proofs under one key. Construction builds tables, so construct it once and share it among threads.
pub struct Verifier {
    input_count: usize,
    backend: Arc<dyn Backend>,
    failure_rate: FailureRate,
}

impl Verifier {
    /// Prepares `key` for the fastest backend that this CPU supports.
    pub fn new(key: &VerifyingKey) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(backend) = crate::ifma::IfmaBackend::new(key) {
            return Self::with_backend(key, backend);
        }
        Self::new_portable(key)
    }

    /// Prepares `key` for the blst backend, which [`new`](Self::new) selects on a CPU without AVX-512 IFMA.
    pub fn new_portable(key: &VerifyingKey) -> Self {
        Self::with_backend(key, PortableBackend::new(key))
    }

    fn with_backend(key: &VerifyingKey, backend: impl Backend + 'static) -> Self {
        Self { input_count: key.public_input_count(), backend: Arc::new(backend), failure_rate: FailureRate::default() }
    }

    /// A verifier that shares this one's tables, but adapts to invalid proofs on its own. Give untrusted traffic its
    /// own, so that a flood does not stop the batching of other proofs.
    pub fn fork(&self) -> Self {
        Self { input_count: self.input_count, backend: self.backend.clone(), failure_rate: FailureRate::default() }
    }

    /// `"avx512-ifma"` or `"portable"`.
    pub fn get_backend_name(&self) -> &'static str {
        self.backend.get_name()
    }

    /// Verifies one proof.
    pub fn verify(&self, proof: &Proof, public_inputs: &[PublicInput]) -> Result<(), VerifyError> {
        self.verify_batch(&[Statement { proof, public_inputs }])[0]
    }

    /// Returns the verdict of each statement, in order. An invalid statement does not affect the others' verdicts.
    pub fn verify_batch(&self, statements: &[Statement<'_>]) -> Vec<Result<(), VerifyError>> {
        let mut candidates = Vec::with_capacity(statements.len());
        let decode = |statement: &Statement| statement.decode(self.input_count).map(|decoded| candidates.push(decoded));
        let mut verdicts: Vec<Verdict> = statements.iter().map(decode).collect();
        let undecided = verdicts.iter_mut().filter(|verdict| verdict.is_ok());
        undecided.zip(self.check_candidates(&candidates)).for_each(|(slot, verdict)| *slot = verdict);
        verdicts
    }

    fn check_candidates(&self, mut candidates: &[Candidate]) -> Vec<Verdict> {
        let mut verdicts = Vec::with_capacity(candidates.len());
        while !candidates.is_empty() {
            let combined_size = self.failure_rate.choose_combined_size();
            let size = combined_size.unwrap_or(SEPARATE_CHUNK_PROOFS).next_multiple_of(SPLIT_ALIGNMENT);
            let (chunk, rest) = candidates.split_at(size.min(candidates.len()));
            let chunk_verdicts = if combined_size.is_some() && chunk.len() > 1 && self.backend.check_combined(chunk) {
                vec![Ok(()); chunk.len()]
            } else {
                self.backend.check_separately(chunk)
            };
            self.failure_rate.record(chunk_verdicts.iter().filter(|verdict| verdict.is_err()).count(), chunk.len());
            verdicts.extend(chunk_verdicts);
            candidates = rest;
        }
        verdicts
    }
}
