//! An async client of the issuer's HTTP API.

use std::io;
use std::time::Duration;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::{Request, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::api::{
    ErrorResponse, HOOK_FAILURE_REASON, IssueRequest, IssueResponse, REFUNDS_PATH, RefundRequest, VOUCHERS_PATH,
};
use crate::http::TLS_CONFIG;
use crate::{BlindedVoucher, IssuerPublicKey, NetworkId, OwnerKey, Statement, Voucher, VoucherError};

/// For the connection, and again for the request.
const TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RESPONSE_BYTES: usize = 1 << 16;
const MAX_REASON_CHARS: usize = 500;

/// Why the issuer gave no voucher.
#[derive(Debug, thiserror::Error)]
pub enum IssuerError {
    /// The network file's `issuer.url` is unusable.
    #[error("the issuer's url {0:?} is not an http or https URL with a host")]
    InvalidUrl(String),
    /// The request did not reach the issuer, or its response was unreadable.
    #[error("request to the issuer failed")]
    Http(#[from] io::Error),
    /// The issuer answered with an error.
    #[error("issuer refused with status {status}: {reason}")]
    Refused { status: StatusCode, reason: String },
    /// The issuer does not sign with the client's key. `keys` is its unverified `KeyList`.
    #[error("the issuer has another key than the network's newest key list")]
    OtherKey { keys: Vec<u8> },
    /// The issuer's signature does not match the key in the network file.
    #[error(transparent)]
    Voucher(#[from] VoucherError),
}

impl IssuerError {
    /// Returns whether the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Http(_) => true,
            Self::Refused { status, .. } => status.is_server_error() || *status == StatusCode::TOO_MANY_REQUESTS,
            Self::InvalidUrl(_) | Self::OtherKey { .. } | Self::Voucher(_) => false,
        }
    }

    /// Returns whether the issuer has said that it has not spent the credential on this voucher. Any other status 502
    /// can come from a reverse proxy that has lost the answer.
    pub fn is_credential_unspent(&self) -> bool {
        matches!(self, Self::Refused { reason, .. } if !self.is_retryable() || reason == HOOK_FAILURE_REASON)
            || matches!(self, Self::OtherKey { .. })
    }

    /// Returns whether the credential or refund has paid for another blinded message.
    pub fn is_already_used(&self) -> bool {
        matches!(self, Self::Refused { status: StatusCode::CONFLICT, .. })
    }
}

/// Obtains vouchers from one network's issuer, over a new connection for each request.
#[derive(Clone)]
pub struct IssuerClient {
    url: Uri,
    /// The URL's `host:port`.
    address: String,
    /// `None` for plain HTTP.
    server_name: Option<ServerName<'static>>,
    issuer_key: IssuerPublicKey,
    network_id: NetworkId,
}

impl IssuerClient {
    /// Creates a client of the issuer that the network file describes with `url` and `issuer_key`.
    pub fn new(url: &str, issuer_key: &str, network_id: &NetworkId) -> Result<Self, IssuerError> {
        let to_error = || IssuerError::InvalidUrl(url.into());
        let url: Uri = url.parse().map_err(|_| to_error())?;
        let host = url.host().ok_or_else(to_error)?;
        let (default_port, server_name) = match url.scheme_str() {
            Some("http") => (80, None),
            Some("https") => (443, Some(host.trim_matches(['[', ']']).to_owned().try_into().map_err(|_| to_error())?)),
            _ => return Err(to_error()),
        };
        let address = format!("{host}:{}", url.port_u16().unwrap_or(default_port));
        Ok(Self { url, address, server_name, issuer_key: issuer_key.parse()?, network_id: *network_id })
    }

    /// Returns this client with another key of the issuer.
    pub fn with_key(self, issuer_key: IssuerPublicKey) -> Self {
        Self { issuer_key, ..self }
    }

    /// Calls `dial` with the issuer's `host:port`, and runs TLS on its stream if the URL asks for that.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin, F: Future<Output = io::Result<S>>>(
        &self,
        dial: impl FnOnce(String) -> F,
    ) -> Result<IssuerConnection<'_, S>, IssuerError> {
        self.connect_with_delay(Duration::ZERO, dial).await
    }

    /// Like [`Self::connect`], for a `dial` that can take `max_delay` longer than TCP does.
    pub async fn connect_with_delay<S: AsyncRead + AsyncWrite + Unpin, F: Future<Output = io::Result<S>>>(
        &self,
        max_delay: Duration,
        dial: impl FnOnce(String) -> F,
    ) -> Result<IssuerConnection<'_, S>, IssuerError> {
        let stream = apply_timeout(TIMEOUT + max_delay, async {
            let stream = dial(self.address.clone()).await?;
            Ok(match self.server_name.clone() {
                Some(name) => Either::Right(TlsConnector::from(TLS_CONFIG.clone()).connect(name, stream).await?),
                None => Either::Left(stream),
            })
        });
        Ok(IssuerConnection { client: self, stream: stream.await? })
    }

    /// [`IssuerConnection::request_voucher`] over TCP.
    pub async fn request_voucher(
        &self,
        owner_key: &OwnerKey,
        credential: Option<&str>,
    ) -> Result<Voucher, IssuerError> {
        self.connect(TcpStream::connect).await?.request_voucher(owner_key, credential).await
    }

    /// [`IssuerConnection::request_refund`] over TCP.
    pub async fn request_refund(
        &self,
        withdrawn_key: &OwnerKey,
        certificate: &[u8],
        new_key: &OwnerKey,
    ) -> Result<Voucher, IssuerError> {
        self.connect(TcpStream::connect).await?.request_refund(withdrawn_key, certificate, new_key).await
    }
}

/// A connection to the issuer or its reverse proxy, for one request.
pub struct IssuerConnection<'a, S> {
    client: &'a IssuerClient,
    stream: Either<S, tokio_rustls::client::TlsStream<S>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> IssuerConnection<'_, S> {
    /// Obtains the voucher of `owner_key`. Store the key first: with it, a retry does not use up `credential` again.
    pub async fn request_voucher(self, owner_key: &OwnerKey, credential: Option<&str>) -> Result<Voucher, IssuerError> {
        let IssuerClient { issuer_key, network_id, .. } = self.client;
        let blinded = BlindedVoucher::new(issuer_key, network_id, owner_key)?;
        let request = IssueRequest {
            blinded_message: blinded.get_message().to_vec(),
            credential: credential.map(str::to_owned),
            network_id: Some(hex::encode(network_id)),
            key_id: Some(issuer_key.compute_id()),
        };
        self.post_request(VOUCHERS_PATH, &request, &blinded).await
    }

    /// Exchanges the stake of `withdrawn_key` for the voucher of `new_key`. Store `new_key` first: the issuer pays
    /// the refund to no other.
    pub async fn request_refund(
        self,
        withdrawn_key: &OwnerKey,
        certificate: &[u8],
        new_key: &OwnerKey,
    ) -> Result<Voucher, IssuerError> {
        let IssuerClient { issuer_key, network_id, .. } = self.client;
        let blinded = BlindedVoucher::new(issuer_key, network_id, new_key)?;
        let blinded_message = blinded.get_message();
        let request = RefundRequest {
            blinded_message: blinded_message.to_vec(),
            certificate: certificate.to_vec(),
            signature: withdrawn_key.sign_statement(network_id, Statement::Refund { blinded_message }).to_vec(),
            key_id: Some(issuer_key.compute_id()),
        };
        self.post_request(REFUNDS_PATH, &request, &blinded).await
    }

    async fn post_request(
        self,
        path: &str,
        content: &impl Serialize,
        blinded: &BlindedVoucher,
    ) -> Result<Voucher, IssuerError> {
        let url = &self.client.url;
        let request = Request::post(format!("{}{path}", url.path().trim_end_matches('/')))
            .header(HOST, url.authority().map_or("", |authority| authority.as_str()))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::from(serde_json::to_vec(content).map_err(io::Error::from)?))
            .map_err(|_| IssuerError::InvalidUrl(url.to_string()))?;
        let (status, body) = apply_timeout(TIMEOUT, exchange_request(self.stream, request)).await?;
        if !status.is_success() {
            return Err(match serde_json::from_slice::<ErrorResponse>(&body) {
                Ok(ErrorResponse { keys, .. }) if status == StatusCode::PRECONDITION_FAILED => {
                    IssuerError::OtherKey { keys }
                }
                Ok(ErrorResponse { error, .. }) => IssuerError::Refused { status, reason: escape_reason(&error) },
                Err(_) => IssuerError::Refused { status, reason: "the response has no error body".into() },
            });
        }
        let response: IssueResponse = serde_json::from_slice(&body).map_err(io::Error::from)?;
        Ok(blinded.finalize(&response.blind_signature)?)
    }
}

/// Shortens the remote `reason`, which may reach a terminal or a log, and escapes what is not printable.
fn escape_reason(reason: &str) -> String {
    let mut escaped = String::new();
    for character in reason.chars().take(MAX_REASON_CHARS) {
        // Unlike `char`'s method, this keeps a combining mark that follows another character.
        let is_printable = character.is_ascii_graphic() || format!(" {character}").escape_debug().count() == 2;
        if is_printable { escaped.push(character) } else { escaped.extend(character.escape_default()) }
    }
    escaped
}

/// Sends `request` and returns the response's status and body. The body of a refusal is empty if it is unreadable.
async fn exchange_request(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<Full<Bytes>>,
) -> io::Result<(StatusCode, Bytes)> {
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.map_err(io::Error::other)?;
    let receive_response = async {
        let response = sender.send_request(request).await.map_err(io::Error::other)?;
        let status = response.status();
        match Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await {
            Ok(body) => Ok((status, body.to_bytes())),
            Err(error) if status.is_success() => Err(io::Error::other(error)),
            Err(_) => Ok((status, Bytes::new())),
        }
    };
    // The end of the connection ends the response too, with any error.
    let run_connection = async {
        _ = connection.await;
        std::future::pending().await
    };
    tokio::select! {
        result = receive_response => result,
        result = run_connection => result,
    }
}

async fn apply_timeout<T>(duration: Duration, operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(duration, operation).await?
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::IssuerSecretKey;

    #[tokio::test]
    async fn reason_of_a_refusal_is_escaped_and_bounded() {
        let key = IssuerSecretKey::generate(&mut StdRng::seed_from_u64(1)).get_public_key();
        let client = IssuerClient::new("http://issuer.invalid", &key.to_string(), &[7; 32]).unwrap();
        let (stream, mut server) = tokio::io::duplex(1 << 16);
        let body =
            serde_json::json!({ "error": format!("\u{1b}[2K\r\u{202e}it's ungültig{}", "x".repeat(9000)) }).to_string();
        let respond = async {
            server.read_u8().await.unwrap();
            let response = format!("HTTP/1.1 403 Forbidden\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            server.write_all(response.as_bytes()).await.unwrap();
        };
        let (connection, owner_key) =
            (client.connect(async |_| Ok(stream)).await.unwrap(), OwnerKey::from_seed(&[1; 32]));
        let message = tokio::join!(connection.request_voucher(&owner_key, None), respond).0.err().unwrap().to_string();
        assert!(message.contains(r"\u{1b}[2K\r\u{202e}it's ungültig") && message.len() < 1000, "{:.80?}", message);
    }
}
