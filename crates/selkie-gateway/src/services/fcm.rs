//! Firebase Cloud Messaging's HTTP v1 API. Tested only against a mock of its documented API.

use anyhow::{Context, Result};
use data_encoding::BASE64;
use gcp_auth::{CustomServiceAccount, TokenProvider};
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use selkie_protocol::Rejection;
use serde_json::json;

use super::{Answer, ClientPool, Outcome, PUSH_LIFETIME};
use crate::FcmConfig;

const SCOPE: &str = "https://www.googleapis.com/auth/firebase.messaging";
const MAX_TOKEN_BYTES: usize = 1024;

pub(super) fn check_token(token: &str) -> Result<(), Rejection> {
    if (1..=MAX_TOKEN_BYTES).contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok(());
    }
    Err(Rejection::malformed(format!("fcm_token is not 1 to {MAX_TOKEN_BYTES} ASCII characters without spaces")))
}

pub(super) struct Fcm {
    url: Url,
    clients: ClientPool,
    /// Logs in only at the file's `token_uri`. The crate's other providers would look for a metadata server.
    account: CustomServiceAccount,
}

impl Fcm {
    pub fn new(config: &FcmConfig) -> Result<Self> {
        let path = &config.service_account_file;
        let account =
            CustomServiceAccount::from_file(path).with_context(|| format!("cannot use {}", path.display()))?;
        let project_id = account.project_id().with_context(|| format!("{} has no project_id", path.display()))?;
        let url = format!("{}/v1/projects/{project_id}/messages:send", config.url.trim_end_matches('/'));
        Ok(Self { url: url.parse().context("url")?, clients: ClientPool::new(|builder| builder)?, account })
    }

    pub async fn send_push(&self, token: &str, sealed: &[u8]) -> Outcome {
        let access_token = match self.account.token(&[SCOPE]).await {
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
        let read_error_code = || answer.read_string("/error/details/0/errorCode");
        let describe_answer = || format!("FCM has answered {} {}", answer.status, read_error_code());
        // An unknown project is a 404 too, and must not delete endpoints.
        match answer.status.as_u16() {
            404 if read_error_code() == "UNREGISTERED" => Outcome::Gone,
            401 => Outcome::defer(describe_answer()),
            _ => answer.classify_status(describe_answer),
        }
    }
}
