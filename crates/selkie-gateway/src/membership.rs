//! Checks that a registration is a member's, without learning whose.
//!
//! The scope of the proof is fixed, so a member has the same [`REGISTRATION_LIMIT`](selkie_protocol::REGISTRATION_LIMIT)
//! nullifiers for ever, and each holds one device. A leaked proof is worth only that nullifier.

use selkie_protocol::push::GatewayId;
use selkie_protocol::{
    ADMISSION_ROOT_AGE, AdmissionScope, Directory, MembershipProof, Network, Rejection, RejectionCode, Timestamp,
    require_field, wire,
};
use selkie_rln::{Nullifier, RlnVerifier};

pub(crate) struct MembershipVerifier {
    verifier: RlnVerifier,
    scope: AdmissionScope,
}

impl MembershipVerifier {
    pub fn new(network: &Network, gateway_id: GatewayId) -> Self {
        Self {
            verifier: RlnVerifier::new(&network.verifying_key),
            scope: network.id.derive_registration_scope(gateway_id),
        }
    }

    /// It takes milliseconds, and makes the cheaper checks first.
    pub fn verify_request(
        &self,
        directory: &Directory,
        now: Timestamp,
        request: &wire::TestEndpoint,
    ) -> Result<(), Rejection> {
        let proof = MembershipProof::from_wire(request.proof.as_ref())?;
        let checkpoint = directory.verify_checkpoint(require_field("checkpoint", request.checkpoint.as_ref())?)?;
        if checkpoint.root != proof.root || checkpoint.time + ADMISSION_ROOT_AGE < now {
            let detail = "the proof's root is not that of a checkpoint of the last 24 hours";
            return Err(Rejection::new(RejectionCode::StaleRoot, detail));
        }
        let (inputs, proof) = proof.to_registration_statement(&self.scope, Nullifier::from_bytes(&request.nullifier)?);
        let result = self.verifier.verify(&inputs, &proof);
        result.map_err(|_| Rejection::new(RejectionCode::BadProof, "the membership proof does not verify"))
    }
}
