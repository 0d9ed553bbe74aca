//! The issuer's HTTP API. Bodies are JSON, and byte strings are hexadecimal.

use serde::{Deserialize, Serialize};

/// `POST` an [`IssueRequest`] here.
pub const VOUCHERS_PATH: &str = "/v1/vouchers";
/// `POST` a [`RefundRequest`] here.
pub const REFUNDS_PATH: &str = "/v1/refunds";
/// The `error` of the issuer's own status 502. It asks its hook only about a credential that it has not spent.
pub const HOOK_FAILURE_REASON: &str = "the operator's check is unavailable";

/// Asks for a voucher. Repeating a request returns the same signature.
#[derive(Clone, Serialize, Deserialize)]
pub struct IssueRequest {
    /// The result of [`crate::BlindedVoucher::get_message`].
    #[serde(with = "hex")]
    pub blinded_message: Vec<u8>,
    /// An invitation code, or a token for the operator's check. An open issuer needs none.
    pub credential: Option<String>,
    /// The network that the voucher is for, in hexadecimal. The issuer of any other refuses, and spends nothing.
    pub network_id: Option<String>,
    /// [`crate::IssuerPublicKey::compute_id`] of the key that blinds the message. The default is the network's first.
    pub key_id: Option<String>,
}

impl IssueRequest {
    /// Returns whether the request names a network other than `network_id`.
    pub fn is_for_other_network(&self, network_id: &crate::NetworkId) -> bool {
        self.network_id.as_ref().is_some_and(|requested| !requested.eq_ignore_ascii_case(&hex::encode(network_id)))
    }
}

/// Exchanges a withdrawn stake for a new voucher. Repeating a request returns the same signature.
#[derive(Clone, Serialize, Deserialize)]
pub struct RefundRequest {
    /// The blinded message of the new voucher.
    #[serde(with = "hex")]
    pub blinded_message: Vec<u8>,
    /// The registry's encoded `MemberCertificate`.
    #[serde(with = "hex")]
    pub certificate: Vec<u8>,
    /// The withdrawn owner key's signature of [`crate::Statement::Refund`].
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
    /// As in [`IssueRequest`].
    pub key_id: Option<String>,
}

/// The body of a successful response.
#[derive(Clone, Serialize, Deserialize)]
pub struct IssueResponse {
    /// The argument for [`crate::BlindedVoucher::finalize`].
    #[serde(with = "hex")]
    pub blind_signature: Vec<u8>,
}

/// The body of a failed response. A 4xx status is final, except for 429; any other failure may be retried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorResponse {
    /// The cause, for display.
    pub error: String,
    /// With status 412, which refuses the request's `key_id` and spends nothing: the network's encoded `KeyList`.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<u8>,
}
