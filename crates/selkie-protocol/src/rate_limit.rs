//! The statements that members prove: the rights to send a message, to connect, and to register a device for push.

use std::time::Duration;

use bytes::Bytes;
use selkie_rln::{ExternalNullifier, MerkleRoot, Nullifier, Proof, PublicInputs, ShareValue, Signal};

use crate::push::GatewayId;
use crate::{Ballot, Epoch, Hash, NetworkId, Rejection, RelayId, hash_parts, require_field, wire};

/// Messages per member and epoch.
pub const MESSAGE_LIMIT: u16 = 20;
/// Live connections per member and relay.
pub const ADMISSION_LIMIT: u16 = 2;
/// Registered devices per member and push gateway.
pub const REGISTRATION_LIMIT: u16 = 16;
/// An admission proof may use any root that was current this recently.
pub const ADMISSION_ROOT_AGE: Duration = Duration::from_secs(24 * 3600);
/// The most leaves of its other homes that a member can exclude from a relocation.
pub const MAX_AVOIDED_LEAVES: usize = 16;

impl NetworkId {
    /// The external nullifier of the messages in `epoch`.
    pub fn derive_external_nullifier(&self, epoch: Epoch) -> ExternalNullifier {
        ExternalNullifier::derive("selkie message scope v1", &[&self.0, &epoch.0.to_le_bytes()])
    }

    /// The statement that admits a member to `relay_id` during `hour`.
    pub fn derive_admission_scope(&self, relay_id: RelayId, hour: u64) -> AdmissionScope {
        let parts: [&[u8]; 3] = [&self.0, &relay_id.0.to_le_bytes(), &hour.to_le_bytes()];
        AdmissionScope {
            external_nullifier: ExternalNullifier::derive("selkie admission scope v1", &parts),
            x: Signal::derive("selkie admission signal v1", &parts),
        }
    }

    /// The statement that lets a member register a device at `gateway_id`. It never changes, so neither does the limit.
    pub fn derive_registration_scope(&self, gateway_id: GatewayId) -> AdmissionScope {
        let parts: [&[u8]; 2] = [&self.0, &gateway_id.0.to_le_bytes()];
        AdmissionScope {
            external_nullifier: ExternalNullifier::derive("selkie push registration scope v1", &parts),
            x: Signal::derive("selkie push registration signal v1", &parts),
        }
    }
}

/// A secret that puts one connection into the members' tier of a relay that has verified its admission ahead.
pub type Pass = [u8; 8];

/// Returns the pass of an admission's `nullifier`.
pub fn derive_pass(nullifier: &[u8]) -> Pass {
    crate::take_prefix(&hash_parts("selkie pass v1", &[nullifier]))
}

/// Both values are fixed for a relay and an hour, or for a gateway, so such a nullifier never has a second share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdmissionScope {
    /// The external nullifier of the admission proof.
    pub external_nullifier: ExternalNullifier,
    /// The signal of the admission proof.
    pub x: Signal,
}

/// An unverified proof, with the public inputs that its verifier cannot derive.
#[derive(Clone)]
pub struct MembershipProof {
    /// The Groth16 proof.
    pub proof: Proof,
    /// The root of the membership tree.
    pub root: MerkleRoot,
    /// The share's value at `x`.
    pub y: ShareValue,
}

impl MembershipProof {
    /// Takes the prover's output.
    pub fn new(public_inputs: &PublicInputs, proof: Proof) -> Self {
        Self { proof, root: public_inputs.root, y: public_inputs.y }
    }

    /// Validates a required wire field.
    pub fn from_wire(proof: Option<&wire::MembershipProof>) -> Result<Self, Rejection> {
        let wire::MembershipProof { proof, root, y } = require_field("proof", proof)?;
        let proof = Proof::from_bytes(proof).map_err(|error| Rejection::malformed(error.to_string()))?;
        Ok(Self { proof, root: MerkleRoot::from_bytes(root)?, y: ShareValue::from_bytes(y)? })
    }

    /// Encodes the proof.
    pub fn to_wire(&self) -> wire::MembershipProof {
        wire::MembershipProof {
            proof: Bytes::copy_from_slice(self.proof.as_bytes()),
            root: Bytes::copy_from_slice(self.root.as_bytes()),
            y: Bytes::copy_from_slice(self.y.as_bytes()),
        }
    }

    /// Identifies the statement about a message, whichever proof shows it.
    pub fn hash_statement(&self, ballot: &Ballot) -> Hash {
        let (epoch, Ballot { nullifier, x, .. }) = (ballot.epoch.0.to_le_bytes(), ballot);
        let parts: [&[u8]; 5] = [&epoch, nullifier.as_bytes(), x.as_bytes(), self.y.as_bytes(), self.root.as_bytes()];
        hash_parts("selkie attestation v1", &parts)
    }

    /// What the verifier checks for a message.
    pub fn to_message_statement(&self, network_id: &NetworkId, ballot: &Ballot) -> (PublicInputs, Proof) {
        self.to_statement(network_id.derive_external_nullifier(ballot.epoch), ballot.nullifier, ballot.x, MESSAGE_LIMIT)
    }

    /// What the verifier checks for an admission.
    pub fn to_admission_statement(&self, scope: &AdmissionScope, nullifier: Nullifier) -> (PublicInputs, Proof) {
        self.to_statement(scope.external_nullifier, nullifier, scope.x, ADMISSION_LIMIT)
    }

    /// What a gateway checks for a registration.
    pub fn to_registration_statement(&self, scope: &AdmissionScope, nullifier: Nullifier) -> (PublicInputs, Proof) {
        self.to_statement(scope.external_nullifier, nullifier, scope.x, REGISTRATION_LIMIT)
    }

    fn to_statement(
        &self,
        external_nullifier: ExternalNullifier,
        nullifier: Nullifier,
        x: Signal,
        limit: u16,
    ) -> (PublicInputs, Proof) {
        (PublicInputs { y: self.y, root: self.root, nullifier, x, external_nullifier, limit }, self.proof.clone())
    }
}
