//! Blinding, finalizing and verifying a voucher.

use blind_rsa_signatures::{BlindSignature, BlindingResult, Signature};
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;

use crate::{IssuerPublicKey, NetworkId, OwnerKey, OwnerPublicKey, VoucherError};

/// The issuer's signature on an owner key: the right to register one commitment.
#[derive(Clone, PartialEq, Eq)]
pub struct Voucher {
    /// The voucher's serial. The registry accepts each one once.
    pub owner_key: OwnerPublicKey,
    /// The unblinded RSA signature.
    pub signature: Vec<u8>,
}

impl Voucher {
    /// Checks that the network's issuer signed the voucher.
    pub fn verify(&self, issuer_key: &IssuerPublicKey, network_id: &NetworkId) -> Result<(), VoucherError> {
        let message = encode_message(network_id, &self.owner_key);
        let signature = Signature(self.signature.clone());
        issuer_key.0.verify(&signature, None, message).map_err(|_| VoucherError::BadVoucherSignature)
    }
}

/// A voucher that awaits the issuer's signature.
///
/// The blinding factor is derived from the owner key. A client that stored only that key therefore repeats the same
/// request after a crash, and the issuer answers it again without charging twice.
pub struct BlindedVoucher {
    issuer_key: IssuerPublicKey,
    owner_key: OwnerPublicKey,
    message: Vec<u8>,
    blinding: BlindingResult,
}

impl BlindedVoucher {
    /// Blinds the public half of `owner_key`.
    pub fn new(
        issuer_key: &IssuerPublicKey,
        network_id: &NetworkId,
        owner_key: &OwnerKey,
    ) -> Result<Self, VoucherError> {
        let mut hasher = blake3::Hasher::new_derive_key("selkie voucher blinding v1");
        hasher.update(owner_key.expose_seed()).update(network_id).update(&issuer_key.to_der());
        let mut rng = ChaCha20Rng::from_seed(hasher.finalize().into());
        let owner_key = owner_key.get_public_key();
        let message = encode_message(network_id, &owner_key);
        let blinding = issuer_key.0.blind(&mut rng, &message).map_err(|_| VoucherError::InvalidIssuerPublicKey)?;
        Ok(Self { issuer_key: issuer_key.clone(), owner_key, message, blinding })
    }

    /// Returns what the issuer signs. It is independent of the resulting voucher.
    pub fn get_message(&self) -> &[u8] {
        &self.blinding.blind_message.0
    }

    /// Unblinds and checks the issuer's signature.
    pub fn finalize(&self, blind_signature: &[u8]) -> Result<Voucher, VoucherError> {
        let blind_signature = BlindSignature(blind_signature.to_vec());
        let signature = self.issuer_key.0.finalize(&blind_signature, &self.blinding, &self.message);
        let signature = signature.map_err(|_| VoucherError::BadVoucherSignature)?.0;
        Ok(Voucher { owner_key: self.owner_key, signature })
    }
}

fn encode_message(network_id: &NetworkId, owner_key: &OwnerPublicKey) -> Vec<u8> {
    [b"selkie voucher v1".as_slice(), network_id, owner_key.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IssuerSecretKey;

    const NETWORK_ID: NetworkId = [7; 32];

    fn generate_issuer_key(seed: u64) -> IssuerSecretKey {
        IssuerSecretKey::generate(&mut ChaCha20Rng::seed_from_u64(seed))
    }

    #[test]
    fn voucher_is_bound_to_issuer_network_and_owner_key() {
        let secret_key = IssuerSecretKey::from_pem(&generate_issuer_key(1).to_pem()).unwrap();
        let public_key: IssuerPublicKey = secret_key.get_public_key().to_string().parse().unwrap();
        let voucher = secret_key.issue_voucher(&NETWORK_ID, &OwnerKey::from_seed(&[1; 32])).unwrap();
        assert_eq!(voucher.verify(&public_key, &NETWORK_ID), Ok(()));

        let other_owner_key = OwnerKey::from_seed(&[2; 32]).get_public_key();
        for result in [
            voucher.verify(&generate_issuer_key(2).get_public_key(), &NETWORK_ID),
            voucher.verify(&public_key, &[8; 32]),
            Voucher { owner_key: other_owner_key, ..voucher.clone() }.verify(&public_key, &NETWORK_ID),
            Voucher { signature: Vec::new(), ..voucher.clone() }.verify(&public_key, &NETWORK_ID),
        ] {
            assert_eq!(result, Err(VoucherError::BadVoucherSignature));
        }
    }

    #[test]
    fn blinding_is_repeatable_and_hides_the_signature() {
        let secret_key = generate_issuer_key(1);
        let owner_key = OwnerKey::from_seed(&[1; 32]);
        let blind = || BlindedVoucher::new(&secret_key.get_public_key(), &NETWORK_ID, &owner_key).unwrap();
        let blind_signature = secret_key.sign_blinded(blind().get_message()).unwrap();

        assert_ne!(blind().finalize(&blind_signature).unwrap().signature, blind_signature);
        assert_eq!(blind().finalize(&[1; 256]).err(), Some(VoucherError::BadVoucherSignature));
        assert_eq!(secret_key.sign_blinded(&[0xff; 256]), Err(VoucherError::InvalidBlindedMessage));
        let modulus = secret_key.get_public_key().0.components().n();
        for message in [blind().get_message(), &modulus, &[0xff; 256], &[0; 256], &[1; 255], &[0; 257], &[]] {
            assert_eq!(secret_key.check_blinded(message), secret_key.sign_blinded(message).map(drop));
        }
    }
}
