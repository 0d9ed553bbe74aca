//! An async client of the issuer's HTTP API.

use std::time::Duration;

use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use serde::Serialize;

use crate::api::{
    ErrorResponse, HOOK_FAILURE_REASON, IssueRequest, IssueResponse, REFUNDS_PATH, RefundRequest, VOUCHERS_PATH,
};
use crate::{
    BlindedVoucher, IssuerPublicKey, NetworkId, OwnerKey, Statement, Voucher, VoucherError, configure_http_client,
};

const MISSING_BODY_REASON: &str = "the response has no error body";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Shorter than [`REQUEST_TIMEOUT`], so that the error tells whether a connection was established.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(14);

/// Why the issuer gave no voucher.
#[derive(Debug, thiserror::Error)]
pub enum IssuerError {
    /// The request did not reach the issuer, or its response was unreadable.
    #[error("request to the issuer failed")]
    Http(#[from] reqwest::Error),
    /// The issuer answered with an error.
    #[error("issuer refused with status {status}: {reason}")]
    Refused { status: StatusCode, reason: String },
    /// The issuer's signature does not match the key in the network file.
    #[error(transparent)]
    Voucher(#[from] VoucherError),
}

impl IssuerError {
    /// Returns whether the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Http(error) => !error.is_builder(),
            Self::Refused { status, .. } => !status.is_client_error() || *status == StatusCode::TOO_MANY_REQUESTS,
            Self::Voucher(_) => false,
        }
    }

    /// Returns whether this is a refusal without the issuer's error body, as a reverse proxy sends.
    pub fn is_from_proxy(&self) -> bool {
        matches!(self, Self::Refused { reason, .. } if reason == MISSING_BODY_REASON)
    }

    /// Returns whether the issuer has said that it has not spent the credential on this voucher. Any other status 502
    /// can come from a reverse proxy that has lost the answer.
    pub fn is_credential_unspent(&self) -> bool {
        matches!(self, Self::Refused { reason, .. } if !self.is_retryable() || reason == HOOK_FAILURE_REASON)
    }
}

/// Obtains vouchers from one network's issuer. Clones share a connection pool.
#[derive(Clone)]
pub struct IssuerClient {
    http: reqwest::Client,
    url: String,
    issuer_key: IssuerPublicKey,
    network_id: NetworkId,
}

impl IssuerClient {
    /// Creates a client of the issuer that the network file describes with `url` and `issuer_key`.
    pub fn new(url: &str, issuer_key: &str, network_id: &NetworkId) -> Result<Self, IssuerError> {
        Ok(Self {
            http: configure_http_client().timeout(REQUEST_TIMEOUT).connect_timeout(CONNECT_TIMEOUT).build()?,
            url: url.trim_end_matches('/').to_owned(),
            issuer_key: issuer_key.parse()?,
            network_id: *network_id,
        })
    }

    /// Fails if the issuer or its reverse proxy is unreachable. It posts an empty object, which the issuer refuses, because a
    /// proxy need not pass any other method.
    pub async fn check_connection(&self) -> Result<(), IssuerError> {
        let request = self.http.post(format!("{}{VOUCHERS_PATH}", self.url)).header(CONTENT_TYPE, "application/json");
        match request.body("{}").send().await.map(|response| response.status()) {
            Err(error) if error.is_connect() || error.is_builder() => Err(error.into()),
            Ok(status @ (StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT)) => {
                Err(IssuerError::Refused { status, reason: "the request has not reached the issuer".into() })
            }
            // A reverse proxy may drop an invalid request.
            _ => Ok(()),
        }
    }

    /// Obtains the voucher of `owner_key`. Store the key first: with it, a retry does not use up `credential` again.
    pub async fn request_voucher(
        &self,
        owner_key: &OwnerKey,
        credential: Option<&str>,
    ) -> Result<Voucher, IssuerError> {
        let blinded = BlindedVoucher::new(&self.issuer_key, &self.network_id, owner_key)?;
        let request = IssueRequest {
            blinded_message: blinded.get_message().to_vec(),
            credential: credential.map(str::to_owned),
            network_id: Some(hex::encode(self.network_id)),
        };
        self.post_request(VOUCHERS_PATH, &request, &blinded).await
    }

    /// Exchanges the stake of `withdrawn_key` for the voucher of `new_key`. Store `new_key` first: the issuer pays
    /// the refund to no other.
    pub async fn request_refund(
        &self,
        withdrawn_key: &OwnerKey,
        certificate: &[u8],
        new_key: &OwnerKey,
    ) -> Result<Voucher, IssuerError> {
        let blinded = BlindedVoucher::new(&self.issuer_key, &self.network_id, new_key)?;
        let blinded_message = blinded.get_message();
        let request = RefundRequest {
            blinded_message: blinded_message.to_vec(),
            certificate: certificate.to_vec(),
            signature: withdrawn_key.sign_statement(&self.network_id, Statement::Refund { blinded_message }).to_vec(),
        };
        self.post_request(REFUNDS_PATH, &request, &blinded).await
    }

    async fn post_request(
        &self,
        path: &str,
        request: &impl Serialize,
        blinded: &BlindedVoucher,
    ) -> Result<Voucher, IssuerError> {
        let response = self.http.post(format!("{}{path}", self.url)).json(request).send().await?;
        let status = response.status();
        if !status.is_success() {
            let body = response.json::<ErrorResponse>().await;
            let reason = body.map_or_else(|_| MISSING_BODY_REASON.to_owned(), |body| body.error);
            return Err(IssuerError::Refused { status, reason });
        }
        Ok(blinded.finalize(&response.json::<IssueResponse>().await?.blind_signature)?)
    }
}
