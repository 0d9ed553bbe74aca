//! The issuer's RSA key pair and its encodings.

use std::fmt;
use std::str::FromStr;

use blind_rsa_signatures::{
    KeyPairSha384PSSDeterministic, PublicKeySha384PSSDeterministic, SecretKeySha384PSSDeterministic,
};
use data_encoding::BASE64;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{BlindedVoucher, NetworkId, OwnerKey, Voucher, VoucherError};

const MODULUS_BITS: usize = 2048;

/// The key that vouchers verify under. Its text form, which the network file holds, is its DER encoding in Base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IssuerPublicKey(pub(crate) PublicKeySha384PSSDeterministic);

impl IssuerPublicKey {
    /// Decodes a SubjectPublicKeyInfo.
    pub fn from_der(der: &[u8]) -> Result<Self, VoucherError> {
        PublicKeySha384PSSDeterministic::from_der(der).map(Self).map_err(|_| VoucherError::InvalidIssuerPublicKey)
    }

    /// Encodes the key as a SubjectPublicKeyInfo.
    pub fn to_der(&self) -> Vec<u8> {
        self.0.to_der().expect("a validated RSA key has a DER encoding")
    }

    /// Returns the first 8 bytes of the BLAKE3 hash of that encoding, in lowercase hexadecimal.
    pub fn compute_id(&self) -> String {
        hex::encode(&blake3::hash(&self.to_der()).as_bytes()[..8])
    }
}

impl FromStr for IssuerPublicKey {
    type Err = VoucherError;

    fn from_str(text: &str) -> Result<Self, VoucherError> {
        Self::from_der(&BASE64.decode(text.trim().as_bytes()).map_err(|_| VoucherError::InvalidIssuerPublicKey)?)
    }
}

impl fmt::Display for IssuerPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&BASE64.encode(&self.to_der()))
    }
}

/// The key that signs vouchers. Its key file holds the PKCS #8 PEM encoding.
#[derive(Clone)]
pub struct IssuerSecretKey(SecretKeySha384PSSDeterministic);

impl IssuerSecretKey {
    /// Generates a 2048-bit key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(KeyPairSha384PSSDeterministic::generate(rng, MODULUS_BITS).expect("MODULUS_BITS is supported").sk)
    }

    /// Decodes a PKCS #8 or PKCS #1 PEM document.
    pub fn from_pem(pem: &str) -> Result<Self, VoucherError> {
        SecretKeySha384PSSDeterministic::from_pem(pem).map(Self).map_err(|_| VoucherError::InvalidIssuerSecretKey)
    }

    /// Encodes the key as a PKCS #8 PEM document.
    pub fn to_pem(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.to_pem().expect("a validated RSA key has a PEM encoding"))
    }

    /// Returns the public half.
    pub fn get_public_key(&self) -> IssuerPublicKey {
        IssuerPublicKey(self.0.public_key().expect("the parameters were checked on construction"))
    }

    /// Checks that [`Self::sign_blinded`] accepts `blinded_message`. It uses only the public modulus.
    pub fn check_blinded(&self, blinded_message: &[u8]) -> Result<(), VoucherError> {
        let modulus: Vec<u8> = self.0.components().n().into_iter().skip_while(|&byte| byte == 0).collect();
        let is_valid = blinded_message.len() == modulus.len() && blinded_message < &modulus[..];
        if is_valid { Ok(()) } else { Err(VoucherError::InvalidBlindedMessage) }
    }

    /// Signs a blinded message. The result is the same on every call.
    ///
    /// Its duration may reveal the result (RUSTSEC-2023-0071), so call it only for a requester who gets that anyway.
    pub fn sign_blinded(&self, blinded_message: &[u8]) -> Result<Vec<u8>, VoucherError> {
        self.0.blind_sign(blinded_message).map(|signature| signature.0).map_err(|_| VoucherError::InvalidBlindedMessage)
    }

    /// Runs both sides of the issuance, for a caller that holds both keys.
    pub fn issue_voucher(&self, network_id: &NetworkId, owner_key: &OwnerKey) -> Result<Voucher, VoucherError> {
        let blinded = BlindedVoucher::new(&self.get_public_key(), network_id, owner_key)?;
        blinded.finalize(&self.sign_blinded(blinded.get_message())?)
    }
}

impl fmt::Debug for IssuerSecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("IssuerSecretKey(<redacted>)")
    }
}
