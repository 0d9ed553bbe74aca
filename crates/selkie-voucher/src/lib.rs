//! Stake vouchers: RFC 9474 blind signatures (RSABSSA-SHA384-PSS-Deterministic) on a member's owner key.
//!
//! A voucher is useless without the secret half of its [`OwnerKey`], so a relay that forwards a registration cannot
//! spend it on another commitment. The same key later signs the withdrawal and claims the refund.

pub mod api;
mod client;
mod http;
mod issuer_key;
mod owner;
mod voucher;

pub use client::{IssuerClient, IssuerConnection, IssuerError};
pub use http::{configure_http_client, create_tls_config};
pub use issuer_key::{IssuerPublicKey, IssuerSecretKey};
pub use owner::{OwnerKey, OwnerPublicKey, Statement};
pub use voucher::{BlindedVoucher, Voucher};

/// The id of the network that a voucher or statement is valid in.
pub type NetworkId = [u8; 32];

/// Why a key, voucher or signature is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VoucherError {
    /// The issuer's public key cannot be decoded or used.
    #[error("issuer public key is not an RSA key of 2048 to 4096 bits in Base64-encoded DER")]
    InvalidIssuerPublicKey,
    /// The issuer's secret key cannot be decoded.
    #[error("issuer secret key is not a PEM-encoded RSA key of 2048 to 4096 bits")]
    InvalidIssuerSecretKey,
    /// The owner key cannot be decoded.
    #[error("owner key has {length} bytes, expected 32")]
    InvalidOwnerKey { length: usize },
    /// The blinded message cannot be signed.
    #[error("blinded_message is not an integer below the issuer's modulus, of the modulus's length")]
    InvalidBlindedMessage,
    /// The issuer's signature does not verify.
    #[error("voucher is not signed by this network's issuer")]
    BadVoucherSignature,
    /// The owner key's signature does not verify.
    #[error("statement is not signed by the owner key")]
    BadOwnerSignature,
}
