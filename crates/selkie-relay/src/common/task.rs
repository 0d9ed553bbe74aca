//! Work that blocks or takes long: disk access and proof verification.

use std::any::Any;

use selkie_rln::{Proof, PublicInputs, RlnVerifier, VerifyingKey};
use selkie_storage::Storage;

/// Decides which proofs are valid.
pub trait ProofVerifier: Send + Sync {
    /// Returns one verdict for each proof, in order.
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool>;

    /// The same for admission proofs, which anyone can send.
    fn verify_admissions(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        self.verify_proofs(batch)
    }
}

/// A verifier stops batching when it sees many invalid proofs, so forged admissions get one of their own.
pub(crate) struct Groth16Verifiers {
    messages: RlnVerifier,
    admissions: RlnVerifier,
}

impl Groth16Verifiers {
    pub(crate) fn new(key: &VerifyingKey) -> Self {
        let messages = RlnVerifier::new(key);
        Self { admissions: messages.fork(), messages }
    }
}

impl ProofVerifier for Groth16Verifiers {
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        self.messages.verify_batch(batch).iter().map(Result::is_ok).collect()
    }

    fn verify_admissions(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        self.admissions.verify_batch(batch).iter().map(Result::is_ok).collect()
    }
}

/// What tasks can use.
pub struct Services {
    /// The relay's data directory.
    pub storage: Storage,
    /// The verifier for the network's key.
    pub verifier: Box<dyn ProofVerifier>,
}

/// A queue of tasks. Lanes never wait for each other, and each but `MessageProofs` and `Repair` runs one task at a time, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Verifies members' messages, on up to [`crate::RelaySetup::verifier_threads`] threads.
    MessageProofs,
    /// Verifies admission proofs, which anyone can send.
    AdmissionProofs,
    /// The validator's writes.
    Records,
    /// The store's writes.
    Messages,
    /// The store's indexing, repair and expiry of frozen epochs.
    Archive,
    /// The chain's writes and hashing.
    Chain,
    /// Reads of old segments.
    Reads,
    /// Verifies the copies of old messages, on all cores, with the CPU time that other work leaves free.
    Repair,
    /// Reads old messages for another store, as far as the bandwidth that other work leaves free allows.
    RepairReads,
    /// Checks, writes and reads the shards of attachments.
    Shards,
}

impl Lane {
    /// Every lane.
    pub const ALL: [Self; 10] = [
        Self::MessageProofs,
        Self::AdmissionProofs,
        Self::Records,
        Self::Messages,
        Self::Archive,
        Self::Chain,
        Self::Reads,
        Self::Repair,
        Self::RepairReads,
        Self::Shards,
    ];
}

/// A closure that owns its input.
pub type Task = Box<dyn FnOnce(&Services) -> Completion + Send>;

/// The result of a [`Task`], which only the role that spawned it can read.
pub struct Completion(pub(crate) Box<dyn Any + Send>);

/// What a component's tasks return. [`crate::Relay`] implements it for each type that it routes.
pub(crate) trait TaskResult: Any + Send {}
