//! The certificate with which the registry tells the issuer that a stake is released.

use prost::Message;
use selkie_protocol::{Hash, Network, Rejection, hash_parts, wire};
use selkie_voucher::OwnerPublicKey;

/// The digest that replicas sign once the stake of `owner_key` is released.
pub fn hash_refund(network: &Network, owner_key: &[u8; 32]) -> Hash {
    hash_parts("selkie refund v1", &[&network.id.0, owner_key])
}

/// Authenticates an encoded certificate, and returns the key whose stake it releases.
pub fn verify_refund_certificate(network: &Network, encoded: &[u8]) -> Result<OwnerPublicKey, Rejection> {
    let certificate = wire::RefundCertificate::decode(encoded)?;
    let owner_key =
        OwnerPublicKey::from_bytes(&certificate.owner_key).map_err(|error| Rejection::malformed(error.to_string()))?;
    let replicas = (certificate.handovers.iter())
        .try_fold(network.genesis.replicas().clone(), |replicas, handover| replicas.apply_handover(handover))?;
    let digest = hash_refund(network, owner_key.as_bytes());
    replicas.verify_majority("refund certificate", &digest, &certificate.signatures)?;
    Ok(owner_key)
}
