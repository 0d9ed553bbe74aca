//! Firebase Cloud Messaging's HTTP v1 API. Tested only against a mock of its documented API.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use data_encoding::BASE64;
use gcp_auth::{CustomServiceAccount, Token, TokenProvider};
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use selkie_protocol::Rejection;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::{Answer, ClientPool, Outcome, PUSH_LIFETIME};
use crate::FcmConfig;

const SCOPE: &str = "https://www.googleapis.com/auth/firebase.messaging";
const MAX_TOKEN_BYTES: usize = 1024;
/// The least time between two logins that rejected access tokens cause.
const MIN_RELOGIN_INTERVAL: Duration = Duration::from_secs(60);
/// The pushes that have waited for a failed login share its error.
const LOGIN_ERROR_LIFETIME: Duration = Duration::from_secs(1);
/// FCM's quotas are per minute.
const MIN_QUOTA_DELAY: Duration = Duration::from_secs(60);

pub(super) fn check_token(token: &str) -> Result<(), Rejection> {
    if (1..=MAX_TOKEN_BYTES).contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    Err(Rejection::malformed(format!("fcm_token is not 1 to {MAX_TOKEN_BYTES} ASCII characters without spaces")))
}

struct Login {
    account_json: String,
    /// Logs in only at the file's `token_uri`. The crate's other providers would look for a metadata server.
    account: CustomServiceAccount,
    /// The one that `account` has cached.
    access_token: Option<Arc<Token>>,
    rejection_time: Option<Instant>,
    last_error: Option<(Instant, String)>,
}

impl Login {
    async fn fetch_token(&mut self) -> Result<Arc<Token>, String> {
        if let Some((_, cause)) = self.last_error.as_ref().filter(|(time, _)| time.elapsed() < LOGIN_ERROR_LIFETIME) {
            return Err(cause.clone());
        }
        match self.account.token(&[SCOPE]).await {
            Ok(token) => Ok(self.access_token.insert(token).clone()),
            Err(error) => Err(self.last_error.insert((Instant::now(), error.to_string())).1.clone()),
        }
    }

    /// Has the next push log in again, unless `token` is replaced already. Only a new account has an empty cache.
    fn discard_token(&mut self, token: &Arc<Token>) {
        if self.access_token.as_ref().is_some_and(|cached| Arc::ptr_eq(cached, token))
            && self.rejection_time.is_none_or(|time| time.elapsed() >= MIN_RELOGIN_INTERVAL)
            && let Ok(account) = CustomServiceAccount::from_json(&self.account_json)
        {
            (self.account, self.access_token, self.rejection_time) = (account, None, Some(Instant::now()));
        }
    }
}

/// Returns the `errorCode` in any of the error's details, or an empty string.
fn read_error_code(answer: &Answer) -> String {
    let json: Value = serde_json::from_slice(&answer.body).unwrap_or_default();
    let mut details = json["error"]["details"].as_array().into_iter().flatten();
    details.find_map(|detail| detail["errorCode"].as_str()).unwrap_or_default().into()
}

pub(super) struct Fcm {
    url: Url,
    pub clients: ClientPool,
    /// The lock lets one push log in for all.
    login: Mutex<Login>,
}

impl Fcm {
    pub fn new(config: &FcmConfig) -> Result<Self> {
        let path = &config.service_account_file;
        let account_json = fs_err::read_to_string(path)?;
        let account =
            CustomServiceAccount::from_json(&account_json).with_context(|| format!("cannot use {}", path.display()))?;
        let project_id = account.project_id().with_context(|| format!("{} has no project_id", path.display()))?;
        let url = format!("{}/v1/projects/{project_id}/messages:send", config.url.trim_end_matches('/'));
        let login =
            Mutex::new(Login { account_json, account, access_token: None, rejection_time: None, last_error: None });
        Ok(Self { url: url.parse().context("url")?, clients: ClientPool::new(|builder| builder)?, login })
    }

    pub async fn send_push(&self, token: &str, sealed: &[u8]) -> Outcome {
        let access_token = match self.login.lock().await.fetch_token().await {
            Ok(access_token) => access_token,
            Err(error) => return Outcome::defer(format!("the login for FCM has failed: {error}")),
        };
        // FCM throttles messages with a `collapse_key` to one in three minutes.
        let android = json!({ "priority": "HIGH", "ttl": format!("{}s", PUSH_LIFETIME.as_secs()) });
        let body =
            json!({ "message": { "token": token, "data": { "selkie": BASE64.encode(sealed) }, "android": android } });
        let request = (self.clients.select_client().post(self.url.clone()).bearer_auth(access_token.as_str()))
            .header(CONTENT_TYPE, "application/json")
            .body(body.to_string());
        let answer = match Answer::fetch(request).await {
            Ok(answer) => answer,
            Err(outcome) => return outcome,
        };
        let error_code = read_error_code(&answer);
        let describe_answer = || format!("FCM has answered {} {error_code}", answer.status);
        if answer.status == 401 {
            self.login.lock().await.discard_token(&access_token);
        }
        // An unknown project is a 404 too, and must not delete endpoints.
        match answer.status.as_u16() {
            404 if error_code == "UNREGISTERED" => Outcome::Gone,
            403 if error_code == "SENDER_ID_MISMATCH" => Outcome::Refused { cause: describe_answer() },
            429 => Outcome::Deferred { cause: describe_answer(), min_delay: answer.retry_delay.max(MIN_QUOTA_DELAY) },
            _ => answer.classify_status(describe_answer),
        }
    }
}
