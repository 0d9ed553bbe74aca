//! The Apple Push Notification service, with a provider token. Tested only against a mock of its documented API.

use anyhow::{Context, Result};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use data_encoding::BASE64;
use reqwest::Url;
use reqwest::header::AUTHORIZATION;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;
use selkie_protocol::Rejection;
use serde_json::json;

use super::jwt::{CachedAuthorization, sign_jwt};
use super::{Answer, ClientPool, Outcome, PUSH_LIFETIME};
use crate::ApnsConfig;
use crate::gateway::read_clock;

const MAX_TOKEN_DIGITS: usize = 400;

/// The token becomes part of a path.
pub(super) fn check_token(token: &str) -> Result<(), Rejection> {
    if (1..=MAX_TOKEN_DIGITS).contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Ok(());
    }
    Err(Rejection::malformed(format!("apns_token is not 1 to {MAX_TOKEN_DIGITS} hexadecimal digits")))
}

pub(super) struct Apns {
    config: ApnsConfig,
    pub clients: ClientPool,
    key: EcdsaKeyPair,
    authorization: CachedAuthorization,
}

impl Apns {
    pub fn new(config: &ApnsConfig) -> Result<Self> {
        Url::parse(&config.url).context("url")?;
        let key = (PrivatePkcs8KeyDer::from_pem_slice(&fs_err::read(&config.key_file)?).ok())
            .and_then(|der| EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, der.secret_pkcs8_der()).ok())
            .with_context(|| format!("{} is not a P-256 key in PKCS #8 PEM", config.key_file.display()))?;
        // Apple asks providers to keep their connections.
        let clients = ClientPool::new(|builder| builder.http2_prior_knowledge().pool_idle_timeout(None))?;
        Ok(Self { config: config.clone(), clients, key, authorization: CachedAuthorization::default() })
    }

    pub async fn send_push(&self, token: &str, sealed: &[u8]) -> Outcome {
        let ApnsConfig { url, key_id, team_id, topic, alert, .. } = &self.config;
        let authorization = self.authorization.get_or_renew(|now_s| {
            let (header, claims) = (json!({ "alg": "ES256", "kid": key_id }), json!({ "iss": team_id, "iat": now_s }));
            format!("bearer {}", sign_jwt(&self.key, &header, &claims))
        });
        // Only an alert with `mutable-content` starts the app's notification extension.
        let body = json!({ "aps": { "alert": alert, "mutable-content": 1 }, "selkie": BASE64.encode(sealed) });
        let request = (self.clients.select_client().post(format!("{}/3/device/{token}", url.trim_end_matches('/'))))
            .header(AUTHORIZATION, &authorization)
            .header("apns-topic", topic)
            .header("apns-push-type", "alert")
            .header("apns-priority", 10)
            .header("apns-expiration", (read_clock() + PUSH_LIFETIME).0 / 1000)
            .body(body.to_string());
        let answer = match Answer::fetch(request).await {
            Ok(answer) => answer,
            Err(outcome) => return outcome,
        };
        let reason = answer.read_string("/reason");
        let describe_answer = || format!("APNs has answered {} {reason}", answer.status);
        match reason.as_str() {
            "ExpiredProviderToken" => self.authorization.discard_header(&authorization),
            "IdleTimeout" | "UnrelatedKeyIdInToken" => self.clients.replace_connections(),
            _ => {}
        }
        // `BadDeviceToken` is also what the wrong `url` causes, so it must not delete endpoints.
        match (answer.status.as_u16(), reason.as_str()) {
            (410, _) => Outcome::Gone,
            (400, "IdleTimeout" | "BadTopic" | "TopicDisallowed") => Outcome::defer(describe_answer()),
            _ => answer.classify_status(describe_answer),
        }
    }
}
