//! The stake issuer: an HTTP service that blind-signs a voucher after its check, or for a released stake.

mod invitation;
mod keys;
mod ledger;
mod partner;
mod replicas;
mod takeover;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::{Hash, Network, StatusStatement, hash_bytes, hash_parts, take_prefix};
use selkie_storage::StorageError;
use selkie_voucher::api::{
    ErrorResponse, HOOK_FAILURE_REASON, IssueRequest, IssueResponse, REFUNDS_PATH, RefundRequest, VOUCHERS_PATH,
};
use selkie_voucher::{IssuerSecretKey, OwnerPublicKey, Statement, VoucherError};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, SemaphorePermit};

pub use invitation::InvitationKey;
use keys::SigningKeys;
use ledger::{ClaimLedger, Pairing, Record};
pub use ledger::{LedgerStorage, repair_ledger};
use partner::{GuardedMessages, PARTNER_PATH, Partner, SpendError};
pub use replicas::ReplicaTracker;
pub use reqwest::Url;
use takeover::{Generation, to_ledger_error};
pub use takeover::{NetworkCheck, TakeoverRequests};

use crate::{run_blocking, serve_http};

const MAX_BODY_BYTES: usize = 64 * 1024;
/// Answers 200 unless the issuer waits for its partner.
pub const HEALTH_PATH: &str = "/health";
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

/// Whether a second issuer serves the network.
#[derive(Clone, Debug, Default)]
pub enum Topology {
    /// None does. A ledger that has had a partner is refused.
    #[default]
    Single,
    /// The one at this base URL does, and names this one in turn.
    Partner(Url),
    /// This issuer continues without its partner, which then issues nothing. See [`Issuer::complete_takeover`].
    TakeOver,
    /// Like `TakeOver`, even if only the partner's ledger has some claims, which can then be spent once more.
    ForceTakeOver,
}

/// What most issuers do not need.
#[derive(Default)]
pub struct IssuerOptions {
    /// Keys that a rotation has replaced but not revoked. Their invitation codes stay valid.
    pub former_keys: Vec<IssuerSecretKey>,
    /// Whether a second issuer serves the network.
    pub topology: Topology,
}

/// Why the issuer cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Its vouchers would be refused.
    #[error("the issuer key does not match issuer.public_key in the network file, or the key that has replaced it")]
    WrongKey,
    /// Its codes may be a thief's.
    #[error("--former-key is not among the former issuer keys that the network file still accepts")]
    WrongFormerKey,
    /// Two issuers that serve alone would each honor a credential.
    #[error("this issuer has a partner: pass --partner, or --take-over on only one of the two")]
    MissingPartner,
    /// It could honor a credential that the partner has spent.
    #[error(
        "--take-over needs a ledger that has been merged with the partner's, and the partner has served alone since, or \
         this one never was. If the partner's ledger is lost or has no claim, add --allow-outdated-ledger"
    )]
    UnmergedLedger,
    /// The registry has recorded a takeover whose claims this ledger lacks.
    #[error(
        "the partner has taken over since this ledger was last merged with its own, so codes and refunds could work twice. \
         Start the partner instead, or both with --partner. If its ledger is lost, add --allow-outdated-ledger"
    )]
    OutdatedLedger,
    /// The partner can have taken over with the first generation of another key.
    #[error(
        "this ledger was last merged by release 0.4.0 and the issuer's key has been rotated, so the registry cannot tell \
         whether the partner has taken over. Start both with --partner. If it has not, add --allow-outdated-ledger"
    )]
    UnknownGeneration,
    /// The same for the partner's ledger, from which an empty one would be filled.
    #[error(
        "this issuer's ledger is empty, and the partner's lacks the claims since the last takeover, so codes and refunds could \
         work twice. Check --data and --mirror. If both are lost, void the codes with `selkie keys rotate-issuer --revoke`, \
         and pass --allow-empty-ledger"
    )]
    OutdatedPartner,
    /// Without its ledger, it could honor a credential twice.
    #[error("cannot open the issuer's ledger in {name}: {cause}")]
    ClaimLedger { name: &'static str, cause: io::Error },
    /// The ledger has lost records, and the file is left as it was.
    #[error(
        "the issuer's ledger in {name} is damaged: {cause}. Run `selkie issuer repair` on that directory; the next \
         start takes the lost records from the other copy, and credentials that both have lost work once more"
    )]
    DamagedLedger { name: &'static str, cause: StorageError },
    /// The hook or the partner could not be called.
    #[error("cannot create the HTTP client: {0}")]
    HttpClient(reqwest::Error),
}

impl From<OpenError> for io::Error {
    fn from(error: OpenError) -> Self {
        Self::other(error)
    }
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
    keys: SigningKeys,
    check: Check,
    ledger: Arc<ClaimLedger>,
    replica_tracker: ReplicaTracker,
    partner: Option<Partner>,
    /// Until the registry has recorded the takeover, whether it may proceed with an outdated ledger.
    pending_takeover: Option<bool>,
    /// Whether requests are refused until the check of [`Self::serve_with_check`] has ended.
    is_ledger_unchecked: AtomicBool,
    request_permits: Semaphore,
    /// Those that have a [`MessageGuard`].
    guarded_messages: GuardedMessages,
}

/// Excludes other requests for one blinded message until it is dropped.
struct MessageGuard(Arc<Issuer>, u128);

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

struct Failure(StatusCode, ErrorResponse);

impl Issuer {
    /// Opens the ledger in `storage`. Blocks.
    pub fn open(
        network: Arc<Network>,
        key: IssuerSecretKey,
        storage: LedgerStorage,
        policy: Policy,
    ) -> Result<Self, OpenError> {
        Self::open_with(network, key, storage, policy, IssuerOptions::default())
    }

    /// [`Self::open`] with `options`.
    pub fn open_with(
        network: Arc<Network>,
        key: IssuerSecretKey,
        storage: LedgerStorage,
        policy: Policy,
        options: IssuerOptions,
    ) -> Result<Self, OpenError> {
        let keys = SigningKeys::new(&network, key, options.former_keys)?;
        let create_client = || {
            let builder = selkie_voucher::configure_http_client().redirect(reqwest::redirect::Policy::none());
            builder.timeout(HOOK_TIMEOUT).build().map_err(OpenError::HttpClient)
        };
        let check = match policy {
            Policy::Open => Check::Open,
            Policy::Invitations => Check::Invitations,
            Policy::Hook { url } => Check::Hook { url, client: create_client()? },
        };
        let ledger = Arc::new(ClaimLedger::open(storage)?);
        let pending_takeover = update_pairing(&ledger, &options.topology)?;
        if matches!(options.topology, Topology::TakeOver)
            && keys.is_rotated()
            && ledger.read_pairing().map_err(to_ledger_error)? == Pairing::Paired
            && ledger.read_generation().map_err(to_ledger_error)?.is_none()
        {
            return Err(OpenError::UnknownGeneration);
        }
        let partner = match &options.topology {
            Topology::Partner(url) => {
                Some(Partner::new(url, create_client()?, &keys.list_keys()[0].secret_key, ledger.clone()))
            }
            Topology::Single | Topology::TakeOver | Topology::ForceTakeOver => None,
        };
        let request_permits = Semaphore::new(MAX_CONCURRENT_REQUESTS);
        Ok(Self {
            network,
            keys,
            check,
            replica_tracker: ReplicaTracker::open(ledger.clone()).map_err(to_ledger_error)?,
            ledger,
            partner,
            pending_takeover,
            is_ledger_unchecked: false.into(),
            request_permits,
            guarded_messages: Mutex::default(),
        })
    }

    /// Returns whether this issuer checks credentials against a ledger without any claim.
    pub fn relies_on_empty_ledger(&self) -> bool {
        !matches!(self.check, Check::Open) && self.ledger.is_empty()
    }

    /// Returns the handle through which this issuer learns which replicas can no longer certify a refund.
    pub fn get_replica_tracker(&self) -> ReplicaTracker {
        self.replica_tracker.clone()
    }

    /// Serves HTTP on `listener` until `shutdown` completes.
    pub async fn serve(self, listener: TcpListener, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let issuer = Arc::new(self);
        let follow_partner = issuer.follow_partner(|generation| async move { Ok(generation) });
        issuer.serve_router(listener, shutdown, async { Ok(()) }, follow_partner).await
    }

    /// Like [`Self::serve`], but an empty ledger counts only once `check` has shown that no claim is lost: the network has no
    /// member, or the partner's ledger is current.
    pub async fn serve_with_check(
        self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
        check: &impl NetworkCheck,
    ) -> io::Result<()> {
        self.is_ledger_unchecked.store(self.relies_on_empty_ledger() && !check.allows_lost_claims(), Ordering::Relaxed);
        let (issuer, registered) = (&Arc::new(self), &Mutex::new(Vec::new()));
        let follow_partner = issuer.follow_partner(|generation| async move {
            let register = |requests| check.register_takeover(requests);
            let spent = issuer.spend_generation(generation, check.allows_lost_claims(), register).await?;
            let (generation, requests) = spent.ok_or(OpenError::OutdatedPartner)?;
            *registered.lock() = requests;
            Ok(generation)
        });
        let check_ledger = async {
            if let Some(partner) = &issuer.partner {
                partner.wait_for_merge().await;
            }
            std::mem::take(&mut *registered.lock()).into_iter().for_each(|requests| check.withdraw_takeover(requests));
            issuer.check_empty_ledger(check.check_no_members()).await
        };
        issuer.serve_router(listener, shutdown, check_ledger, follow_partner).await
    }

    async fn follow_partner<F: Future<Output = io::Result<Generation>>>(
        &self,
        spend_generation: impl Fn(Generation) -> F,
    ) -> io::Error {
        match &self.partner {
            Some(partner) => partner.follow_runs(spend_generation).await,
            None => std::future::pending().await,
        }
    }

    async fn serve_router(
        self: &Arc<Self>,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
        check: impl Future<Output = io::Result<()>>,
        follow_partner: impl Future<Output = io::Error>,
    ) -> io::Result<()> {
        if self.pending_takeover.is_some() {
            return Err(io::Error::other("the issuer cannot serve before complete_takeover has succeeded"));
        }
        let router = Router::new()
            .route(VOUCHERS_PATH, post(issue_voucher).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
            .route(REFUNDS_PATH, post(issue_refund).layer(DefaultBodyLimit::max(MAX_REFUND_BODY_BYTES)))
            .route(PARTNER_PATH, post(answer_partner).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)))
            .route(HEALTH_PATH, get(get_health))
            .with_state(self.clone());
        // Requests are idempotent, so nothing is gained by waiting for open connections.
        tokio::select! {
            never = serve_http(listener, router, MAX_CONNECTION_COUNT) => match never {},
            error = follow_partner => Err(error),
            Err(error) = check => Err(error),
            () = shutdown => Ok(()),
        }
    }

    /// Runs `check` if the ledger has no claim, and the partner's has none either.
    async fn check_empty_ledger(self: &Arc<Self>, check: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        if !self.is_ledger_unchecked.load(Ordering::Relaxed) {
            return Ok(());
        }
        let is_empty = async || {
            let ledger = self.ledger.clone();
            run_blocking(move || ledger.is_empty()).await
        };
        // The partner can issue the first voucher during `check`.
        if is_empty().await
            && let Err(error) = check.await
            && is_empty().await
        {
            return Err(error);
        }
        self.is_ledger_unchecked.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn admit_request(&self) -> Result<SemaphorePermit<'_>, Failure> {
        if self.is_ledger_unchecked.load(Ordering::Relaxed) {
            let error = "no voucher is issued until the issuer's partner answers, and its empty ledger is checked";
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, error));
        }
        let error = format!("the issuer has its limit of {MAX_CONCURRENT_REQUESTS} requests in progress");
        self.request_permits.try_acquire().map_err(|_| Failure::new(StatusCode::TOO_MANY_REQUESTS, error))
    }

    /// Lets one request for `blinded_message` use the hook at a time. A phone takes a refusal as proof that its credential is
    /// unspent and sends another, which is wrong while the hook can still accept an earlier request.
    async fn guard_message(self: &Arc<Self>, blinded_message: &[u8]) -> Result<Option<MessageGuard>, Failure> {
        let Check::Hook { .. } = self.check else { return Ok(None) };
        let hash = u128::from_le_bytes(take_prefix(&hash_bytes(blinded_message)));
        let reject_duplicate =
            || Failure::new(StatusCode::TOO_MANY_REQUESTS, "another request for this blinded_message is in progress");
        if !self.guarded_messages.lock().insert(hash) {
            return Err(reject_duplicate());
        }
        let guard = MessageGuard(self.clone(), hash);
        // Each issuer takes its own guard first, so at least one of two concurrent requests finds the other's.
        if let Some(partner) = &self.partner
            && partner.has_guard(hash).await?
        {
            return Err(reject_duplicate());
        }
        Ok(Some(guard))
    }

    /// Returns the claims that pay for a voucher, which are none if vouchers are free.
    async fn check_credential(self: &Arc<Self>, credential: Option<&str>) -> Result<Vec<Hash>, Failure> {
        let require_credential =
            |name| credential.ok_or_else(|| Failure::forbid(format!("this network requires {name}")));
        match &self.check {
            Check::Open => Ok(Vec::new()),
            Check::Invitations => {
                let code = require_credential("an invitation code")?;
                let serial = self.keys.list_keys().iter().find_map(|key| key.invitation_key.verify_code(code));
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
    async fn sign_message(
        self: Arc<Self>,
        claims: Vec<Hash>,
        key_id: Option<String>,
        blinded_message: Vec<u8>,
    ) -> Result<Json<IssueResponse>, Failure> {
        let reject_message = |error: VoucherError| Failure::new(StatusCode::BAD_REQUEST, error);
        let key = self.keys.find_key(key_id.as_deref()).ok_or_else(|| self.refuse_key())?;
        key.secret_key.check_blinded(&blinded_message).map_err(reject_message)?;
        let records = Vec::from_iter(claims.iter().map(|claim| Record::new(claim, &blinded_message)));
        let (ledger, first_record) = (self.ledger.clone(), records.first().copied());
        if key.is_former && !run_blocking(move || first_record.is_some_and(|record| ledger.has_record(&record))).await {
            return Err(self.refuse_key());
        }
        for record in records {
            self.spend_claim(record).await?;
        }
        #[cfg(test)]
        tests::SIGNATURE_COUNT.with(|count| count.update(|count| count + 1));
        let secret_key = key.secret_key.clone();
        let blind_signature = run_blocking(move || secret_key.sign_blinded(&blinded_message)).await;
        Ok(Json(IssueResponse { blind_signature: blind_signature.map_err(reject_message)? }))
    }

    fn refuse_key(&self) -> Failure {
        let (error, keys) =
            ("key_id is not the issuer's current key".into(), self.network.keys.to_wire().encode_to_vec());
        Failure(StatusCode::PRECONDITION_FAILED, ErrorResponse { error, keys })
    }

    async fn spend_claim(&self, record: Record) -> Result<(), Failure> {
        let ledger = self.ledger.clone();
        let is_spent = match &self.partner {
            Some(partner) => partner.spend_claim(record).await?,
            None => run_blocking(move || ledger.spend_claim(record)).await.map_err(SpendError::Ledger)? == Some(true),
        };
        if is_spent {
            Ok(())
        } else {
            Err(Failure::new(StatusCode::CONFLICT, "the credential or refund is already used"))
        }
    }

    fn verify_refund(&self, request: &RefundRequest) -> Result<Hash, Failure> {
        let (owner_key, replica_sets) = StatusStatement::REFUNDED
            .verify_certificate_chain(&self.network, &self.network.genesis, &request.certificate)
            .map_err(Failure::forbid)?;
        if !self.replica_tracker.is_continued_by(&replica_sets) {
            return Err(Failure::forbid(
                "the replicas that signed the certificate have been replaced; repeat the refund",
            ));
        }
        let owner_key = OwnerPublicKey::from_bytes(&owner_key).map_err(Failure::forbid)?;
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
    // The hook is not asked about a request that the phone has to repeat under another key.
    issuer.keys.find_key(request.key_id.as_deref()).ok_or_else(|| issuer.refuse_key())?;
    let guard = issuer.guard_message(&request.blinded_message).await?;
    let claims = issuer.check_credential(request.credential.as_deref()).await?;
    let signing = issuer.clone().sign_message(claims, request.key_id, request.blinded_message);
    run_detached(async move {
        let _guard = guard;
        signing.await
    })
    .await
}

/// Completes `signing` even if the connection ends, so that no claim stays provisional.
async fn run_detached(
    signing: impl Future<Output = Result<Json<IssueResponse>, Failure>> + Send + 'static,
) -> Result<Json<IssueResponse>, Failure> {
    tokio::spawn(signing).await.map_err(|error| Failure::new(StatusCode::SERVICE_UNAVAILABLE, error))?
}

async fn issue_refund(
    State(issuer): State<Arc<Issuer>>,
    request: Result<Json<RefundRequest>, JsonRejection>,
) -> Result<Json<IssueResponse>, Failure> {
    let (Json(request), _permit) = (request?, issuer.admit_request()?);
    let verifier = issuer.clone();
    let (claim, request) = run_blocking(move || (verifier.verify_refund(&request), request)).await;
    run_detached(issuer.clone().sign_message(vec![claim?], request.key_id, request.blinded_message)).await
}

async fn get_health(State(issuer): State<Arc<Issuer>>) -> (StatusCode, &'static str) {
    match issuer.partner.as_ref().is_none_or(Partner::is_available) {
        true if issuer.is_ledger_unchecked.load(Ordering::Relaxed) => {
            (StatusCode::SERVICE_UNAVAILABLE, "no voucher is issued until the empty ledger is checked\n")
        }
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "no voucher is issued until the partner answers\n"),
    }
}

async fn answer_partner(State(issuer): State<Arc<Issuer>>, body: Bytes) -> Result<Vec<u8>, Failure> {
    let partner =
        issuer.partner.as_ref().ok_or_else(|| Failure::new(StatusCode::GONE, "this issuer has no partner"))?;
    partner.answer_request(&body, &issuer.guarded_messages).await.map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => Failure::forbid(error),
        _ => Failure::new(StatusCode::SERVICE_UNAVAILABLE, error),
    })
}

/// Refuses a `topology` in which `ledger` could lack a spent claim. Returns the value of [`Issuer::pending_takeover`].
fn update_pairing(ledger: &ClaimLedger, topology: &Topology) -> Result<Option<bool>, OpenError> {
    match (topology, ledger.read_pairing().map_err(to_ledger_error)?) {
        (Topology::Partner(_), Pairing::Single) => {
            ledger.write_pairing(Pairing::Joining).map(|()| None).map_err(to_ledger_error)
        }
        (Topology::Partner(_), _) => Ok(None),
        (_, Pairing::Single) => {
            let is_pending = ledger.has_unrecorded_takeover().map_err(to_ledger_error)?;
            Ok(is_pending.then_some(matches!(topology, Topology::ForceTakeOver)))
        }
        (Topology::TakeOver, Pairing::Joining) if !ledger.has_taken_over() => Err(OpenError::UnmergedLedger),
        (Topology::TakeOver, _) => Ok(Some(false)),
        (Topology::ForceTakeOver, _) => Ok(Some(true)),
        (Topology::Single, _) => Err(OpenError::MissingPartner),
    }
}

/// Returns the canonical spelling of an accepted `credential`, if the hook's response has one.
async fn call_hook(client: &reqwest::Client, url: &Url, credential: &str) -> Result<Option<String>, Failure> {
    let report_failure = |cause: &dyn std::fmt::Debug| {
        tracing::warn!(?cause, "the issuer's hook failed");
        Failure::new(StatusCode::BAD_GATEWAY, HOOK_FAILURE_REASON)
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
    fn new(status: StatusCode, reason: impl ToString) -> Self {
        Self(status, ErrorResponse { error: reason.to_string(), keys: Vec::new() })
    }

    fn forbid(reason: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, reason)
    }
}

impl From<SpendError> for Failure {
    fn from(error: SpendError) -> Self {
        if let SpendError::Ledger(error) = &error {
            tracing::error!(%error, "cannot write the issuer's ledger");
        }
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Self {
        let is_too_large = rejection.status() == StatusCode::PAYLOAD_TOO_LARGE;
        Self::new(if is_too_large { rejection.status() } else { StatusCode::BAD_REQUEST }, rejection.body_text())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}
