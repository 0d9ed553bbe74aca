//! Lets two issuers with one key serve side by side.
//!
//! Neither signs before both ledgers have the claim. So either ledger is enough for a takeover, and an issuer that has
//! taken over stops the other by no longer answering it. After each start, both merge the other's ledger first.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use selkie_protocol::{Hash, hash_parts};
use selkie_voucher::IssuerSecretKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use super::ledger::{ClaimLedger, PAGE_COUNT, Pairing, Record, compute_fingerprint};
use super::takeover::{Generation, TakeoverAttempt};
use crate::{codec, run_blocking};

/// Where an issuer answers its partner.
pub const PARTNER_PATH: &str = "/v1/partner";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// [`Action::GetPage`] with this index asks whether the message whose hash is `fingerprint` has a guard. A partner of
/// release 0.4.0 answers with an empty page, whereas it fails on a new action.
const GUARD_PAGE_INDEX: u8 = u8::MAX;
/// The page with this index has the stored [`Generation`], if there is one.
const GENERATION_PAGE_INDEX: u8 = u8::MAX - 1;
/// The page with this index has each stored [`TakeoverAttempt`].
const ATTEMPTS_PAGE_INDEX: u8 = u8::MAX - 2;

/// The truncated hashes of the blinded messages for which a request can be using the hook.
pub type GuardedMessages = Mutex<HashSet<u128>>;

#[derive(Serialize, Deserialize)]
struct Request {
    /// Keeps an earlier response from being valid for this request.
    nonce: u128,
    run_id: u128,
    action: Action,
}

#[derive(Serialize, Deserialize)]
enum Action {
    GetRunId,
    /// Asks for a page's records, unless they have `fingerprint`.
    GetPage {
        page_index: u8,
        fingerprint: u128,
    },
    Spend(Record),
}

#[derive(Default, Serialize, Deserialize)]
struct Response {
    run_id: u128,
    records: Vec<Record>,
    /// The result of [`Action::Spend`], which is `None` until the ledger has been merged with that of the sender's run, and
    /// while the claim is provisional for another message. For [`GUARD_PAGE_INDEX`], whether the message has a guard.
    is_spent: Option<bool>,
}

/// Why a claim is not recorded. Phones get this text.
#[derive(Debug, thiserror::Error)]
pub enum SpendError {
    #[error("the issuer cannot write its ledger")]
    Ledger(#[from] io::Error),
    #[error("no voucher is issued until the issuer's partner answers")]
    Partner,
    #[error("another request for this credential or refund is in progress")]
    Contended,
}

/// What a run of the partner has, and the own ledger may lack.
struct Merge {
    run_id: u128,
    generation: Generation,
    records: Vec<Record>,
    /// Whether `records` are all that the own ledger would have, so that nothing shows whether they are current.
    fills_empty_ledger: bool,
}

/// The other issuer.
pub struct Partner {
    url: Url,
    client: reqwest::Client,
    mac_key: Hash,
    ledger: Arc<ClaimLedger>,
    /// Random at each start. Between two starts an issuer can have served alone. A new value makes the partner merge again.
    own_run_id: Mutex<u128>,
    /// The run that has last answered at `url`. Only it gets the ledger, because no other would get the later claims.
    reached_run_id: Mutex<Option<u128>>,
    /// The partner's run whose records the ledger has.
    merged_run_id: Mutex<Option<u128>>,
    /// Whether the last poll of the partner has succeeded.
    is_available: AtomicBool,
    first_merge: SetOnce<()>,
    first_generation: Generation,
}

impl Partner {
    pub fn new(base_url: &Url, client: reqwest::Client, key: &IssuerSecretKey, ledger: Arc<ClaimLedger>) -> Self {
        let mut url = base_url.clone();
        url.set_path(&format!("{}{PARTNER_PATH}", base_url.path().trim_end_matches('/')));
        let mac_key = hash_parts("selkie issuer partner key v1", &[key.to_pem().as_bytes()]);
        Self {
            url,
            client,
            mac_key,
            ledger,
            own_run_id: Mutex::new(rand::random()),
            reached_run_id: Mutex::default(),
            merged_run_id: Mutex::default(),
            is_available: false.into(),
            first_merge: SetOnce::new(),
            first_generation: Generation::derive_first(key),
        }
    }

    pub fn is_available(&self) -> bool {
        self.is_available.load(Ordering::Relaxed)
    }

    pub async fn wait_for_merge(&self) {
        self.first_merge.wait().await;
    }

    /// Merges the ledger of each run of the partner, until `spend_generation` fails. That gets the generation of the
    /// records that fill an empty ledger, and returns the one to store with them.
    pub async fn follow_runs<F: Future<Output = io::Result<Generation>>>(
        &self,
        spend_generation: impl Fn(Generation) -> F,
    ) -> io::Error {
        let (mut last_error, mut has_new_generation) = (None, false);
        loop {
            let result = match self.fetch_merge().await {
                Ok(Some(mut merge)) => {
                    if merge.fills_empty_ledger {
                        merge.generation = match spend_generation(merge.generation).await {
                            Ok(generation) => generation,
                            Err(error) => return error,
                        };
                        has_new_generation = true;
                    }
                    self.save_merge(merge, has_new_generation).await.inspect(|()| has_new_generation = false)
                }
                result => result.map(drop),
            };
            let error = result.err().map(|error| error.to_string());
            if error.is_some() && error != last_error {
                tracing::warn!(
                    error,
                    "no voucher is issued until --partner answers, or this issuer runs with --take-over"
                );
            }
            self.is_available.store(error.is_none(), Ordering::Relaxed);
            last_error = error;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the ledger has the records of the partner's present run.
    async fn fetch_merge(&self) -> io::Result<Option<Merge>> {
        let response = self.send_request(Action::GetRunId, REQUEST_TIMEOUT).await;
        if response.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Unsupported) {
            // The other issuer spends claims alone.
            *self.merged_run_id.lock() = None;
            let ledger = self.ledger.clone();
            run_blocking(move || ledger.record_contact(Pairing::Joining)).await?;
        }
        let run_id = response?.run_id;
        if Some(run_id) == *self.merged_run_id.lock() {
            return Ok(None);
        }
        // It is read first, so the pages have every claim of the generations before it.
        let generation = self.fetch_page(run_id, GENERATION_PAGE_INDEX, 0).await?.pop().map(Generation::from);
        let attempts = self.fetch_page(run_id, ATTEMPTS_PAGE_INDEX, 0).await?;
        let mut records = self.fetch_pages(run_id).await?;
        records.retain(|record| record.decode_generation().is_none());
        let (ledger, first_generation) = (self.ledger.clone(), self.first_generation);
        run_blocking(move || {
            ledger.add_attempts(attempts.into_iter().map(TakeoverAttempt::from))?;
            let own_generation = ledger.read_generation()?;
            let fills_empty_ledger = own_generation.is_none() && ledger.is_empty() && !records.is_empty();
            let generation = own_generation.max(generation).unwrap_or(first_generation);
            Ok(Some(Merge { run_id, generation, records, fills_empty_ledger }))
        })
        .await
    }

    async fn save_merge(
        &self,
        Merge { run_id, generation, records, .. }: Merge,
        has_new_generation: bool,
    ) -> io::Result<()> {
        let ledger = self.ledger.clone();
        let save_merge = move || {
            ledger.merge_records(&records)?;
            ledger.write_generation(generation)?;
            ledger.prune_attempts()?;
            ledger.record_contact(Pairing::Paired)
        };
        run_blocking(save_merge).await?;
        if has_new_generation {
            *self.own_run_id.lock() = rand::random();
        }
        *self.merged_run_id.lock() = Some(run_id);
        _ = self.first_merge.set(());
        tracing::info!("this issuer has its partner's ledger, and can take over");
        Ok(())
    }

    async fn fetch_page(&self, run_id: u128, page_index: u8, fingerprint: u128) -> io::Result<Vec<Record>> {
        let response = self.send_request(Action::GetPage { page_index, fingerprint }, PAGE_TIMEOUT).await?;
        (response.run_id == run_id).then_some(response.records).ok_or(io::Error::other("the partner has restarted"))
    }

    /// Returns the records of the pages in which the ledger of the partner's run `run_id` differs.
    async fn fetch_pages(&self, run_id: u128) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for page_index in 0..PAGE_COUNT {
            let ledger = self.ledger.clone();
            let fingerprint = run_blocking(move || compute_fingerprint(&ledger.list_page(page_index))).await;
            records.extend(self.fetch_page(run_id, page_index, fingerprint).await?);
        }
        Ok(records)
    }

    /// Merges as release 0.4.0 does, which copies only the pages.
    #[cfg(test)]
    pub async fn merge_pages(&self) -> io::Result<()> {
        let run_id = self.send_request(Action::GetRunId, REQUEST_TIMEOUT).await?.run_id;
        self.ledger.merge_records(&self.fetch_pages(run_id).await?)?;
        self.ledger.write_pairing(Pairing::Paired)
    }

    /// Returns whether a request for the message with `message_hash` can be using the hook at the partner.
    pub async fn has_guard(&self, message_hash: u128) -> Result<bool, SpendError> {
        let action = Action::GetPage { page_index: GUARD_PAGE_INDEX, fingerprint: message_hash };
        Ok(self.ask_merged_run(action).await?.is_spent == Some(true))
    }

    /// Adds `record` to both ledgers, or to neither unless a response is lost. Returns false if one has spent its claim on
    /// another message. The caller must not cancel it.
    pub async fn spend_claim(&self, record: Record) -> Result<bool, SpendError> {
        // A paused partner would record the claim after the request's timeout.
        self.ask_merged_run(Action::GetRunId).await?;
        let ledger = self.ledger.clone();
        if !run_blocking(move || ledger.propose_claim(record)).await?.ok_or(SpendError::Contended)? {
            return Ok(false);
        }
        let response = self.ask_merged_run(Action::Spend(record)).await;
        let result = response.and_then(|response| response.is_spent.ok_or(SpendError::Partner));
        if let Ok(true) = result {
            return self.spend_locally(record).await?.ok_or(SpendError::Contended);
        }
        let ledger = self.ledger.clone();
        run_blocking(move || ledger.release_claim(record)).await;
        result
    }

    /// Fails unless the run whose records the ledger has answers `action`.
    async fn ask_merged_run(&self, action: Action) -> Result<Response, SpendError> {
        let run_id = self.merged_run_id.lock().ok_or(SpendError::Partner)?;
        let response = self.send_request(action, REQUEST_TIMEOUT).await;
        let response = response.inspect_err(|error| tracing::warn!(%error, "--partner has not recorded a claim"));
        response.ok().filter(|response| response.run_id == run_id).ok_or(SpendError::Partner)
    }

    async fn spend_locally(&self, record: Record) -> io::Result<Option<bool>> {
        let ledger = self.ledger.clone();
        run_blocking(move || ledger.spend_claim(record)).await
    }

    /// Returns the body of the response to the partner's request `body`.
    pub async fn answer_request(&self, body: &[u8], guarded_messages: &GuardedMessages) -> io::Result<Vec<u8>> {
        let Request { run_id, action, .. } = self.open_message(&[], body)?;
        let mut response = Response { run_id: *self.own_run_id.lock(), ..Response::default() };
        let (ledger, is_merged) = (self.ledger.clone(), *self.merged_run_id.lock() == Some(run_id));
        match action {
            Action::GetPage { page_index: GUARD_PAGE_INDEX, fingerprint } => {
                response.is_spent = Some(guarded_messages.lock().contains(&fingerprint))
            }
            Action::GetPage { .. } if *self.reached_run_id.lock() != Some(run_id) => {
                return Err(io::Error::other("this issuer's --partner has not led to the sender"));
            }
            Action::GetPage { page_index: GENERATION_PAGE_INDEX, .. } => {
                response.records.extend(run_blocking(move || ledger.read_generation()).await?.map(Record::from))
            }
            Action::GetPage { page_index: ATTEMPTS_PAGE_INDEX, .. } => response
                .records
                .extend(run_blocking(move || ledger.read_attempts()).await?.into_iter().map(Record::from)),
            Action::GetPage { page_index, fingerprint } => {
                let first_generation = self.first_generation;
                let list_records = move || {
                    let generation = (page_index == 0).then(|| ledger.read_generation()).transpose()?;
                    let page =
                        Some(ledger.list_page(page_index)).filter(|page| compute_fingerprint(page) != fingerprint);
                    let generation =
                        generation.map(|stored| Record::encode_generation(stored.unwrap_or(first_generation)));
                    io::Result::Ok(page.into_iter().flatten().chain(generation).collect())
                };
                response.records = run_blocking(list_records).await?;
            }
            Action::Spend(record) if is_merged => response.is_spent = self.spend_locally(record).await?,
            Action::GetRunId | Action::Spend(_) => {}
        }
        Ok(self.seal_message(body, &response))
    }

    async fn send_request(&self, action: Action, timeout: Duration) -> io::Result<Response> {
        let run_id = *self.own_run_id.lock();
        let request = self.seal_message(&[], &Request { nonce: rand::random(), run_id, action });
        let exchange = async {
            let builder = self.client.post(self.url.clone()).timeout(timeout).body(request.clone());
            builder.send().await?.error_for_status()?.bytes().await
        };
        let body: Bytes = exchange.await.map_err(describe_http_error)?;
        let response: Response = self.open_message(&request, &body)?;
        if response.run_id == run_id {
            return Err(io::Error::other("--partner leads to this issuer itself"));
        }
        *self.reached_run_id.lock() = Some(response.run_id);
        Ok(response)
    }

    /// `request` is the body that `message` answers, or empty.
    fn seal_message(&self, request: &[u8], message: &impl Serialize) -> Vec<u8> {
        let encoded = codec::encode(message);
        [&self.compute_mac(request, &encoded).as_bytes()[..], &encoded].concat()
    }

    fn open_message<T: DeserializeOwned>(&self, request: &[u8], body: &[u8]) -> io::Result<T> {
        // blake3 compares hashes in constant time.
        match body.split_first_chunk() {
            Some((mac, encoded)) if self.compute_mac(request, encoded) == *mac => codec::decode(encoded),
            _ => Err(io::Error::new(io::ErrorKind::PermissionDenied, "the partner has another --key")),
        }
    }

    fn compute_mac(&self, request: &[u8], encoded: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.mac_key, &hash_parts("selkie issuer partner message v1", &[request, encoded]))
    }
}

/// The kind is [`io::ErrorKind::Unsupported`] if the other issuer serves alone.
fn describe_http_error(error: reqwest::Error) -> io::Error {
    let error = error.without_url();
    let root_cause = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source()).last();
    match error.status() {
        Some(StatusCode::GONE) => io::Error::new(
            io::ErrorKind::Unsupported,
            "the other issuer runs without --partner, so this one cannot take over",
        ),
        Some(StatusCode::FORBIDDEN) => {
            io::Error::other("status 403: the partner has another --key, or its proxy refuses")
        }
        Some(StatusCode::SERVICE_UNAVAILABLE) => io::Error::other(
            "status 503: the partner is down, its disk fails, or its --partner does not lead to this issuer",
        ),
        _ => io::Error::other(root_cause.unwrap_or(&error).to_string()),
    }
}
