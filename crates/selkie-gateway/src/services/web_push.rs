//! Web Push (RFC 8030) with message encryption (RFC 8291) and VAPID (RFC 8292). UnifiedPush distributors accept it.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use aws_lc_rs::agreement::{ECDH_P256, PrivateKey};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use data_encoding::BASE64URL_NOPAD;
use lru::LruCache;
use parking_lot::Mutex;
use reqwest::Url;
use reqwest::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE};
use selkie_protocol::push::encrypt_web_push;
use selkie_protocol::{Rejection, RelayKeys, hash_parts, wire};
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::address_guard::AddressGuard;
use super::jwt::{CachedAuthorization, sign_jwt};
use super::{Answer, CLIENT_COUNT, ClientPool, Outcome, PUSH_LIFETIME};
use crate::Config;

/// UnifiedPush allows 1,000.
const MAX_URL_BYTES: usize = 1024;
const VAPID_LIFETIME_S: u64 = 12 * 3600;
const MAX_CACHED_ORIGINS: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Each request can take a socket. A service that hangs uses up only its own share.
const MAX_REQUESTS: usize = 16_384;
const MAX_REQUESTS_PER_ORIGIN: usize = 1024;
/// A push that waits longer for its turn goes back to the queue.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

fn derive_vapid_key(keys: &RelayKeys) -> EcdsaKeyPair {
    let try_scalar = |attempt| {
        let scalar = hash_parts("selkie vapid key v1", &[keys.expose_seed(), &[attempt]]);
        let public_key = PrivateKey::from_private_key(&ECDH_P256, &scalar).ok()?.compute_public_key().ok()?;
        EcdsaKeyPair::from_private_key_and_public_key(&ECDSA_P256_SHA256_FIXED_SIGNING, &scalar, public_key.as_ref())
            .ok()
    };
    (0..=u8::MAX).find_map(try_scalar).expect("only one hash in 2^32 is not a P-256 scalar")
}

/// Returns the application server key of the gateway with `keys`, in Base64url. An app passes it to its push service.
pub fn derive_vapid_public_key(keys: &RelayKeys) -> String {
    BASE64URL_NOPAD.encode(derive_vapid_key(keys).public_key().as_ref())
}

struct Origin {
    authorization: CachedAuthorization,
    permits: Semaphore,
}

pub(super) struct WebPush {
    pub clients: ClientPool,
    guard: AddressGuard,
    vapid_key: EcdsaKeyPair,
    contact: Option<String>,
    origins: Mutex<LruCache<String, Arc<Origin>>>,
    permits: Semaphore,
}

impl WebPush {
    pub fn new(config: &Config, keys: &RelayKeys) -> Result<Self> {
        let guard = AddressGuard::new(config.allowed_networks.clone().into());
        let resolver = guard.clone();
        let clients = ClientPool::new(move |builder| {
            let builder = builder.dns_resolver(resolver.clone()).pool_idle_timeout(IDLE_CONNECTION_TIMEOUT);
            builder.pool_max_idle_per_host(MAX_REQUESTS_PER_ORIGIN / CLIENT_COUNT)
        })?;
        Ok(Self {
            clients,
            guard,
            vapid_key: derive_vapid_key(keys),
            contact: config.contact.clone(),
            origins: Mutex::new(LruCache::new(MAX_CACHED_ORIGINS)),
            permits: Semaphore::new(MAX_REQUESTS),
        })
    }

    pub fn parse_url(&self, endpoint: &wire::WebPushEndpoint) -> Result<Url, Rejection> {
        let length = endpoint.url.len();
        if length > MAX_URL_BYTES {
            return Err(Rejection::malformed(format!("the endpoint's url has {length} bytes, above {MAX_URL_BYTES}")));
        }
        let url =
            Url::parse(&endpoint.url).map_err(|error| Rejection::malformed(format!("the endpoint's url: {error}")))?;
        self.guard.check_url(&url).map(|()| url)
    }

    fn create_authorization(&self, audience: &str, now_s: u64) -> String {
        let mut claims = json!({ "aud": audience, "exp": now_s + VAPID_LIFETIME_S });
        if let Some(contact) = &self.contact {
            claims["sub"] = contact.as_str().into();
        }
        let token = sign_jwt(&self.vapid_key, &json!({ "typ": "JWT", "alg": "ES256" }), &claims);
        format!("vapid t={token}, k={}", BASE64URL_NOPAD.encode(self.vapid_key.public_key().as_ref()))
    }

    pub async fn send_push(&self, endpoint: &wire::WebPushEndpoint, sealed: &[u8]) -> Result<Outcome, Rejection> {
        let url = self.parse_url(endpoint)?;
        let audience = url.origin().ascii_serialization();
        let create_origin =
            || Arc::new(Origin { authorization: Default::default(), permits: Semaphore::new(MAX_REQUESTS_PER_ORIGIN) });
        let origin = self.origins.lock().get_or_insert_ref(&audience, create_origin).clone();
        let Ok(_permits) =
            timeout(PERMIT_TIMEOUT, async { (origin.permits.acquire().await, self.permits.acquire().await) }).await
        else {
            return Ok(Outcome::defer("too many Web Push requests are unanswered"));
        };
        let body = encrypt_web_push(endpoint, sealed, &mut rand::rng())?;
        let request = (self.clients.select_client().post(url).body(body))
            .header(
                AUTHORIZATION,
                origin.authorization.get_or_renew(|now_s| self.create_authorization(&audience, now_s)),
            )
            .header(CONTENT_ENCODING, "aes128gcm")
            .header(CONTENT_TYPE, "application/octet-stream")
            .header("ttl", PUSH_LIFETIME.as_secs())
            .header("urgency", "high")
            // A device that was offline gets only the newest push, whose number shows the gap.
            .header("topic", "selkie00");
        Ok(match Answer::fetch(request).await {
            Ok(answer) if answer.status == 404 => Outcome::NotFound,
            Ok(answer) if answer.status == 410 => Outcome::Gone,
            Ok(answer) => answer.classify_status(|| format!("the Web Push service has answered {}", answer.status)),
            Err(outcome) => outcome,
        })
    }
}
