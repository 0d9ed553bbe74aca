//! The key that owns a stake, and the statements that it signs.

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::{CryptoRng, RngExt};

use crate::{NetworkId, VoucherError};

/// What an owner key can authorize.
#[derive(Clone, Copy)]
pub enum Statement<'a> {
    /// Spend the key's voucher on `commitment`.
    Register { commitment: &'a [u8; 32] },
    /// Withdraw the member `commitment`.
    Withdraw { commitment: &'a [u8; 32] },
    /// The same, unless the registry gets the request after `expiry_time_ms`.
    WithdrawUntil { commitment: &'a [u8; 32], expiry_time_ms: u64 },
    /// Report the state of the member `commitment`, and give it another leaf if it has `vacated_leaf_index`.
    Locate { commitment: &'a [u8; 32], vacated_leaf_index: Option<u32> },
    /// Pay the refund as a signature on `blinded_message`.
    Refund { blinded_message: &'a [u8] },
}

impl Statement<'_> {
    fn compute_digest(&self, network_id: &NetworkId) -> [u8; 32] {
        let (location, withdrawal);
        let (context, subject): (_, &[u8]) = match *self {
            Self::Register { commitment } => ("selkie owner register v1", commitment),
            Self::Withdraw { commitment } => ("selkie owner withdraw v1", commitment),
            Self::WithdrawUntil { commitment, expiry_time_ms } => {
                withdrawal = [&commitment[..], &expiry_time_ms.to_le_bytes()].concat();
                ("selkie owner withdraw v2", &withdrawal)
            }
            Self::Locate { commitment, vacated_leaf_index } => {
                location = [&commitment[..], &vacated_leaf_index.map_or(u64::MAX, u64::from).to_le_bytes()].concat();
                ("selkie owner locate v1", &location)
            }
            Self::Refund { blinded_message } => ("selkie owner refund v1", blinded_message),
        };
        blake3::Hasher::new_derive_key(context).update(network_id).update(subject).finalize().into()
    }
}

/// The Ed25519 key that owns one stake. It is independent of the RLN secret, which a slashing makes public.
#[derive(Clone)]
pub struct OwnerKey(SigningKey);

impl OwnerKey {
    /// Draws a new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(&rng.random())
    }

    /// Derives the key from the result of [`Self::expose_seed`].
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    /// Returns the secret seed. Copies that the caller makes are not zeroized.
    pub fn expose_seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Returns the public half, which is also the serial of the key's voucher.
    pub fn get_public_key(&self) -> OwnerPublicKey {
        OwnerPublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `statement` for one network.
    pub fn sign_statement(&self, network_id: &NetworkId, statement: Statement<'_>) -> [u8; 64] {
        self.0.sign(&statement.compute_digest(network_id)).to_bytes()
    }
}

impl fmt::Debug for OwnerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OwnerKey(<redacted>)")
    }
}

/// The public half of an [`OwnerKey`]. It identifies a member, so it is redacted in `Debug`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OwnerPublicKey([u8; 32]);

impl OwnerPublicKey {
    /// Checks the length only: a value that is not a curve point verifies no statement.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, VoucherError> {
        bytes.try_into().map(Self).map_err(|_| VoucherError::InvalidOwnerKey { length: bytes.len() })
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Checks that this key signed `statement` for the network.
    pub fn verify_statement(
        &self,
        network_id: &NetworkId,
        statement: Statement<'_>,
        signature: &[u8],
    ) -> Result<(), VoucherError> {
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| {
                key.verify_strict(&statement.compute_digest(network_id), &Signature::from_slice(signature)?)
            })
            .map_err(|_| VoucherError::BadOwnerSignature)
    }
}

impl fmt::Debug for OwnerPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("OwnerPublicKey(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_key_network_action_and_subject() {
        let key = OwnerKey::from_seed(&[1; 32]);
        let statement = Statement::Withdraw { commitment: &[2; 32] };
        let signature = key.sign_statement(&[3; 32], statement);
        let public_key = key.get_public_key();
        assert_eq!(public_key.verify_statement(&[3; 32], statement, &signature), Ok(()));

        for result in [
            OwnerKey::from_seed(&[9; 32]).get_public_key().verify_statement(&[3; 32], statement, &signature),
            public_key.verify_statement(&[9; 32], statement, &signature),
            public_key.verify_statement(&[3; 32], Statement::Register { commitment: &[2; 32] }, &signature),
            public_key.verify_statement(&[3; 32], Statement::Withdraw { commitment: &[9; 32] }, &signature),
            public_key.verify_statement(&[3; 32], statement, &signature[..63]),
        ] {
            assert_eq!(result, Err(VoucherError::BadOwnerSignature));
        }
    }
}
