//! The stake issuer: an HTTP service that blind-signs a voucher after its check, or for a released stake.

mod invitation;
mod ledger;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use parking_lot::Mutex;
use selkie_protocol::{Hash, Network, StatusStatement, hash_bytes, hash_parts};
use selkie_storage::StorageError;
use selkie_voucher::api::{
    ErrorResponse, HOOK_FAILURE_REASON, IssueRequest, IssueResponse, REFUNDS_PATH, RefundRequest, VOUCHERS_PATH,
};
use selkie_voucher::{IssuerPublicKey, IssuerSecretKey, OwnerPublicKey, Statement, VoucherError};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, SemaphorePermit};

pub use invitation::InvitationKey;
use ledger::ClaimLedger;
pub use ledger::{LedgerStorage, repair_ledger};
pub use reqwest::Url;

use crate::{run_blocking, serve_http};

const MAX_BODY_BYTES: usize = 64 * 1024;
/// A refund's certificate has every handover of the registry: up to 128 KiB, in hexadecimal.
const MAX_REFUND_BODY_BYTES: usize = 260 * 1024;
const MAX_CONCURRENT_REQUESTS: usize = 256;
/// With a connection to the hook for each request in progress, this stays within the usual limit of 1,024 open files.
const MAX_CONNECTION_COUNT: usize = 512;
const MAX_HOOK_RESPONSE_BYTES: usize = 256 * 1024;
const HOOK_TIMEOUT: Duration = Duration::from_secs(10);

/// Who gets a voucher.
#[derive(Clone, Debug)]
pub enum Policy {
    /// Anyone, any number of times. Stake is then free, which suits development networks only.
    Open,
    /// The holder of an unused code from [`InvitationKey::generate_code`].
    Invitations,
    /// The holder of an unused credential that the operator's service accepts.
    ///
    /// The issuer posts `{"credential": "..."}` to `url`. A 2xx status accepts it and a 4xx status refuses it. The
    /// issuer itself keeps credentials single-use, and may ask about one again after a crash. A service that accepts
    /// several spellings of one credential must answer with the same kind of object, holding the canonical spelling.
    Hook { url: Url },
}

/// Why the issuer cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Its vouchers would be refused.
    #[error("the issuer key does not match issuer.public_key in the network file")]
    WrongKey,
    /// Without its ledger, it could honor a credential twice.
    #[error("cannot open the issuer's ledger in {name}: {cause}")]
    ClaimLedger { name: &'static str, cause: io::Error },
    /// The ledger has lost records, and the file is left as it was.
    #[error(
        "the issuer's ledger in {name} is damaged: {cause}. Run `selkie issuer repair` on that directory; the next \
         start takes the lost records from the other copy, and credentials that both have lost work once more"
    )]
    DamagedLedger { name: &'static str, cause: StorageError },
    /// The hook could not be called.
    #[error("cannot create the hook's HTTP client: {0}")]
    Hook(reqwest::Error),
}

impl OpenError {
    /// Describes a failure of the copy in the directory of the option `name`.
    fn from_storage(name: &'static str, cause: StorageError) -> Self {
        match cause {
            StorageError::Corrupt { .. } => Self::DamagedLedger { name, cause },
            _ => Self::ClaimLedger { name, cause: io::Error::other(cause) },
        }
    }
}

/// The issuer of one network.
pub struct Issuer {
    network: Arc<Network>,
    key: IssuerSecretKey,
    invitation_key: InvitationKey,
    check: Check,
    ledger: ClaimLedger,
    request_permits: Semaphore,
    /// The hashes of the blinded messages that have a [`MessageGuard`].
    guarded_messages: Mutex<HashSet<Hash>>,
}

/// Excludes other requests for one blinded message until it is dropped.
struct MessageGuard(Arc<Issuer>, Hash);

impl Drop for MessageGuard {
    fn drop(&mut self) {
        self.0.guarded_messages.lock().remove(&self.1);
    }
}

enum Check {
    Open,
    Invitations,
    Hook { url: Url, client: reqwest::Client },
}

/// The body of a request to the hook.
#[derive(Serialize)]
struct HookBody {
    credential: String,
}

struct Failure(StatusCode, String);

impl Issuer {
    /// Opens the ledger in `storage`. Blocks.
    pub fn open(
        network: Arc<Network>,
        key: IssuerSecretKey,
        storage: LedgerStorage,
        policy: Policy,
    ) -> Result<Self, OpenError> {
        if network.file.issuer.public_key.parse::<IssuerPublicKey>() != Ok(key.get_public_key()) {
            return Err(OpenError::WrongKey);
        }
        let check = match policy {
            Policy::Open => Check::Open,
            Policy::Invitations => Check::Invitations,
            Policy::Hook { url } => {
                let client = selkie_voucher::configure_http_client()
                    .timeout(HOOK_TIMEOUT)
                    .redirect(reqwest::redirect::Policy::none());
                Check::Hook { url, client: client.build().map_err(OpenError::Hook)? }
            }
        };
        let ledger = ClaimLedger::open(storage)?;
        let request_permits = Semaphore::new(MAX_CONCURRENT_REQUESTS);
        let (invitation_key, guarded_messages) = (InvitationKey::new(&key), Mutex::default());
        Ok(Self { network, invitation_key, key, check, ledger, request_permits, guarded_messages })
    }

    /// Serves HTTP on `listener` until `shutdown` completes.
    pub async fn serve(self, listener: TcpListener, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let router = Router::new()
            .route(VOUCHERS_PATH, post(issue_voucher).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
            .route(REFUNDS_PATH, post(issue_refund).layer(DefaultBodyLimit::max(MAX_REFUND_BODY_BYTES)))
            .with_state(Arc::new(self));
        // Requests are idempotent, so nothing is gained by waiting for open connections.
        tokio::select! {
            never = serve_http(listener, router, MAX_CONNECTION_COUNT) => match never {},
            () = shutdown => Ok(()),
        }
    }

    fn admit_request(&self) -> Result<SemaphorePermit<'_>, Failure> {
        let error = format!("the issuer has its limit of {MAX_CONCURRENT_REQUESTS} requests in progress");
        self.request_permits.try_acquire().map_err(|_| Failure(StatusCode::TOO_MANY_REQUESTS, error))
    }

    /// Lets one request for `blinded_message` use the hook at a time. A phone takes a refusal as proof that its credential is
    /// unspent and sends another, which is wrong while the hook can still accept an earlier request.
    fn guard_message(self: &Arc<Self>, blinded_message: &[u8]) -> Result<Option<MessageGuard>, Failure> {
        let Check::Hook { .. } = self.check else { return Ok(None) };
        let hash = hash_bytes(blinded_message);
        if !self.guarded_messages.lock().insert(hash) {
            let error = "another request for this blinded_message is in progress";
            return Err(Failure(StatusCode::TOO_MANY_REQUESTS, error.into()));
        }
        Ok(Some(MessageGuard(self.clone(), hash)))
    }

    /// Returns the claims that pay for a voucher, which are none if vouchers are free.
    async fn check_credential(self: &Arc<Self>, credential: Option<&str>) -> Result<Vec<Hash>, Failure> {
        let require_credential =
            |name| credential.ok_or_else(|| Failure::forbid(format!("this network requires {name}")));
        match &self.check {
            Check::Open => Ok(Vec::new()),
            Check::Invitations => {
                let serial = self.invitation_key.verify_code(require_credential("an invitation code")?);
                let serial = serial.ok_or_else(|| Failure::forbid("the invitation code is not valid"))?;
                Ok(vec![hash_parts("selkie invitation claim v1", &[&serial])])
            }
            Check::Hook { url, client } => {
                let credential = require_credential("a credential")?;
                let hash_credential = |text: &str| hash_parts("selkie hook claim v1", &[text.as_bytes()]);
                let (claim, issuer) = (hash_credential(credential), self.clone());
                if run_blocking(move || issuer.ledger.is_spent(&claim)).await {
                    return Ok(vec![claim]);
                }
                // The submitted spelling is spent last, so that a retry with it needs no further call.
                let canonical = call_hook(client, url, credential).await?;
                Ok(canonical.as_deref().map(hash_credential).into_iter().chain([claim]).collect())
            }
        }
    }

    /// Uses the private key only after `claims` are durably spent on `blinded_message`. Otherwise the holder of a spent
    /// claim could time any number of signatures that it does not get.
    fn sign_message(
        &self,
        claims: impl IntoIterator<Item = Hash>,
        blinded_message: &[u8],
    ) -> Result<Json<IssueResponse>, Failure> {
        let reject_message = |error: VoucherError| Failure(StatusCode::BAD_REQUEST, error.to_string());
        self.key.check_blinded(blinded_message).map_err(reject_message)?;
        claims.into_iter().try_for_each(|claim| self.spend_claim(&claim, blinded_message))?;
        #[cfg(test)]
        tests::SIGNATURE_COUNT.with(|count| count.update(|count| count + 1));
        Ok(Json(IssueResponse { blind_signature: self.key.sign_blinded(blinded_message).map_err(reject_message)? }))
    }

    fn spend_claim(&self, claim: &Hash, blinded_message: &[u8]) -> Result<(), Failure> {
        match self.ledger.spend_claim(claim, &hash_bytes(blinded_message)) {
            Ok(true) => Ok(()),
            Ok(false) => Err(Failure(StatusCode::CONFLICT, "the credential or refund is already used".into())),
            Err(error) => {
                tracing::error!(%error, "cannot write the issuer's ledger");
                Err(Failure(StatusCode::SERVICE_UNAVAILABLE, "the issuer cannot write its ledger".into()))
            }
        }
    }

    fn verify_refund(&self, request: &RefundRequest) -> Result<Hash, Failure> {
        let owner_key =
            StatusStatement::REFUNDED.verify_certificate(&self.network, &self.network.genesis, &request.certificate);
        let owner_key = OwnerPublicKey::from_bytes(&owner_key.map_err(Failure::forbid)?).map_err(Failure::forbid)?;
        let statement = Statement::Refund { blinded_message: &request.blinded_message };
        owner_key.verify_statement(&self.network.id.0, statement, &request.signature).map_err(Failure::forbid)?;
        Ok(hash_parts("selkie refund claim v1", &[owner_key.as_bytes()]))
    }
}

async fn issue_voucher(
    State(issuer): State<Arc<Issuer>>,
    request: Result<Json<IssueRequest>, JsonRejection>,
) -> Result<Json<IssueResponse>, Failure> {
    let (Json(request), _permit) = (request?, issuer.admit_request()?);
    if request.is_for_other_network(&issuer.network.id.0) {
        return Err(Failure::forbid(
            "this issuer serves another network: ask the operator for the current network file",
        ));
    }
    let guard = issuer.guard_message(&request.blinded_message)?;
    let claims = issuer.check_credential(request.credential.as_deref()).await?;
    let issuer = issuer.clone();
    run_blocking(move || {
        // The write continues if the connection ends.
        let _guard = guard;
        issuer.sign_message(claims, &request.blinded_message)
    })
    .await
}

async fn issue_refund(
    State(issuer): State<Arc<Issuer>>,
    request: Result<Json<RefundRequest>, JsonRejection>,
) -> Result<Json<IssueResponse>, Failure> {
    let (Json(request), _permit) = (request?, issuer.admit_request()?);
    let issuer = issuer.clone();
    run_blocking(move || issuer.sign_message(Some(issuer.verify_refund(&request)?), &request.blinded_message)).await
}

/// Returns the canonical spelling of an accepted `credential`, if the hook's response has one.
async fn call_hook(client: &reqwest::Client, url: &Url, credential: &str) -> Result<Option<String>, Failure> {
    let report_failure = |cause: &dyn std::fmt::Debug| {
        tracing::warn!(?cause, "the issuer's hook failed");
        Failure(StatusCode::BAD_GATEWAY, HOOK_FAILURE_REASON.into())
    };
    let report_error = |error: reqwest::Error| report_failure(&error.without_url());
    let request = client.post(url.clone()).json(&HookBody { credential: credential.into() });
    let mut response = request.send().await.map_err(report_error)?;
    let status = response.status();
    if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS {
        return Err(Failure::forbid("the operator's check refused the credential"));
    } else if !status.is_success() {
        return Err(report_failure(&status));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(report_error)? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_HOOK_RESPONSE_BYTES {
            return Err(report_failure(&format_args!("the response exceeds {MAX_HOOK_RESPONSE_BYTES} bytes")));
        }
    }
    let body = String::from_utf8_lossy(&body);
    // Bytes that are not UTF-8 all become one character, which would make distinct credentials equal.
    let canonical = parse_canonical_credential(&body).filter(|text| !text.contains(char::REPLACEMENT_CHARACTER));
    if canonical.is_none() && body.to_ascii_lowercase().contains("credential") {
        tracing::warn!(
            "the hook's response is no JSON object with a UTF-8 string or a number as \"credential\", so only the \
             submitted spelling is spent"
        );
    }
    Ok(canonical)
}

/// Returns the non-empty string or the number in the `credential` field of `body`. Any other `body` is no error, because
/// version 0.2.0 has ignored the response.
fn parse_canonical_credential(body: &str) -> Option<String> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(body.trim_start_matches('\u{feff}')).ok()?;
    let json = fields.get("credential")?.get();
    // A conversion to `f64` would make distinct long numbers equal.
    if json.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
        return Some(json.into());
    }
    serde_json::from_str(json).ok().filter(|text: &String| !text.is_empty())
}

impl Failure {
    fn forbid(reason: impl ToString) -> Self {
        Self(StatusCode::FORBIDDEN, reason.to_string())
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Self {
        let is_too_large = rejection.status() == StatusCode::PAYLOAD_TOO_LARGE;
        Self(if is_too_large { rejection.status() } else { StatusCode::BAD_REQUEST }, rejection.body_text())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorResponse { error: self.1 })).into_response()
    }
}
