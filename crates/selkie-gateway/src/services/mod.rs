//! The push services. Each takes a sealed push and says what became of it.

mod address_guard;
mod apns;
mod fcm;
mod jwt;
mod web_push;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use reqwest::header::RETRY_AFTER;
use reqwest::{Client, ClientBuilder, RequestBuilder, Response, StatusCode, redirect};
use selkie_protocol::wire::push_endpoint::Service;
use selkie_protocol::{Hash, Rejection, RelayKeys, hash_parts, require_field, wire};

use self::apns::Apns;
use self::fcm::Fcm;
use self::web_push::WebPush;
pub use self::web_push::derive_vapid_public_key;
use crate::Config;

/// Covers the name lookup, the connection and the response.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a service keeps a push for a device that is offline. Messages are kept as long by default.
const PUSH_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
const MAX_RESPONSE_BYTES: usize = 16 * 1024;
/// A client has one HTTP/2 connection to a host, and the host limits that connection's requests.
const CLIENT_COUNT: usize = 32;
/// The least time between two replacements of a service's connections. Any member can register a server that never answers.
const MIN_RECONNECTION_INTERVAL: Duration = Duration::from_secs(30);

/// The result of one attempt. No `cause` names a device.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Delivered,
    /// A later attempt can succeed.
    Deferred {
        cause: String,
        min_delay: Duration,
    },
    /// This push cannot succeed.
    Refused {
        cause: String,
    },
    /// The endpoint has expired, or a proxy in front of the service has no route for a while.
    NotFound,
    /// No push to the endpoint can succeed.
    Gone,
}

impl Outcome {
    fn defer(cause: impl Into<String>) -> Self {
        Self::Deferred { cause: cause.into(), min_delay: Duration::ZERO }
    }
}

pub(crate) struct Services {
    web_push: WebPush,
    apns: Option<Apns>,
    fcm: Option<Fcm>,
}

fn require_service<'a, T>(name: &str, service: &'a Option<T>) -> Result<&'a T, Rejection> {
    service.as_ref().ok_or_else(|| Rejection::malformed(format!("the gateway is not configured for {name}")))
}

/// Identifies whom `endpoint` wakes, whatever its keys, its fragment and the case of its letters.
pub(crate) fn name_recipient(endpoint: &wire::PushEndpoint) -> Hash {
    let name = match &endpoint.service {
        Some(Service::WebPush(endpoint)) => endpoint.url.split('#').next().unwrap_or_default(),
        Some(Service::ApnsToken(token) | Service::FcmToken(token)) => token,
        None => "",
    };
    hash_parts("selkie recipient v1", &[name.to_ascii_lowercase().as_bytes()])
}

impl Services {
    pub fn new(config: &Config, keys: &RelayKeys) -> Result<Self> {
        Ok(Self {
            web_push: WebPush::new(config, keys)?,
            apns: config.apns.as_ref().map(Apns::new).transpose().context("invalid [apns] table")?,
            fcm: config.fcm.as_ref().map(Fcm::new).transpose().context("invalid [fcm] table")?,
        })
    }

    /// Refuses an endpoint that is malformed, forbidden, or of a service that is not configured.
    pub fn check_endpoint(&self, endpoint: &wire::PushEndpoint) -> Result<(), Rejection> {
        match require_field("service", endpoint.service.as_ref())? {
            Service::WebPush(endpoint) => self.web_push.parse_url(endpoint).map(drop),
            Service::ApnsToken(token) => require_service("APNs", &self.apns).and_then(|_| apns::check_token(token)),
            Service::FcmToken(token) => require_service("FCM", &self.fcm).and_then(|_| fcm::check_token(token)),
        }
    }

    pub async fn send_push(&self, endpoint: &wire::PushEndpoint, sealed: &[u8]) -> Outcome {
        let send = async {
            Ok::<_, Rejection>(match require_field("service", endpoint.service.as_ref())? {
                Service::WebPush(endpoint) => self.web_push.send_push(endpoint, sealed).await?,
                Service::ApnsToken(token) => require_service("APNs", &self.apns)?.send_push(token, sealed).await,
                Service::FcmToken(token) => Box::pin(require_service("FCM", &self.fcm)?.send_push(token, sealed)).await,
            })
        };
        match tokio::time::timeout(REQUEST_TIMEOUT, send).await {
            Ok(result) => result.unwrap_or_else(|rejection| Outcome::Refused { cause: rejection.detail.into() }),
            Err(_) => {
                self.find_clients(endpoint).inspect(|clients| clients.replace_connections());
                Outcome::defer(format!("the push service has not answered in {REQUEST_TIMEOUT:?}"))
            }
        }
    }

    fn find_clients(&self, endpoint: &wire::PushEndpoint) -> Option<&ClientPool> {
        Some(match endpoint.service.as_ref()? {
            Service::WebPush(_) => &self.web_push.clients,
            Service::ApnsToken(_) => &self.apns.as_ref()?.clients,
            Service::FcmToken(_) => &self.fcm.as_ref()?.clients,
        })
    }
}

/// Clients that follow no redirect and use no proxy, either of which would bypass the address guard.
struct ClientPool {
    build_clients: Box<dyn Fn() -> reqwest::Result<Vec<Client>> + Send + Sync>,
    /// With the time of their last replacement.
    clients: RwLock<(Vec<Client>, Option<Instant>)>,
    request_count: AtomicUsize,
}

impl ClientPool {
    fn new(configure: impl Fn(ClientBuilder) -> ClientBuilder + Send + Sync + 'static) -> Result<Self> {
        let mut tls_config = selkie_voucher::create_tls_config();
        tls_config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let build_client = move || {
            let builder = Client::builder().tls_backend_preconfigured(tls_config.clone());
            configure(builder.redirect(redirect::Policy::none()).no_proxy()).build()
        };
        let build_clients = Box::new(move || (0..CLIENT_COUNT).map(|_| build_client()).collect::<Result<_, _>>());
        Ok(Self { clients: RwLock::new((build_clients()?, None)), build_clients, request_count: 0.into() })
    }

    fn select_client(&self) -> Client {
        self.clients.read().0[self.request_count.fetch_add(1, Ordering::Relaxed) % CLIENT_COUNT].clone()
    }

    /// Gives later requests new connections, and lets those in flight finish. An HTTP/2 connection stays in its pool when it
    /// stops answering, and a server's connections usually stop together.
    fn replace_connections(&self) {
        let mut clients = self.clients.write();
        if clients.1.is_none_or(|time| time.elapsed() >= MIN_RECONNECTION_INTERVAL)
            && let Ok(new_clients) = (self.build_clients)()
        {
            *clients = (new_clients, Some(Instant::now()));
        }
    }
}

/// A service's response.
struct Answer {
    status: StatusCode,
    retry_delay: Duration,
    /// Its start.
    body: Vec<u8>,
}

fn parse_retry_delay(response: &Response) -> Option<Duration> {
    let text = response.headers().get(RETRY_AFTER)?.to_str().ok()?;
    let parse_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

impl Answer {
    async fn fetch(request: RequestBuilder) -> Result<Self, Outcome> {
        let mut response = request.send().await.map_err(|error| {
            let error = anyhow::Error::from(error.without_url());
            match error.chain().find_map(|cause| cause.downcast_ref::<Rejection>()) {
                Some(rejection) => Outcome::Refused { cause: rejection.detail.to_string() },
                None => Outcome::defer(format!("{error:#}")),
            }
        })?;
        let (status, retry_delay) = (response.status(), parse_retry_delay(&response).unwrap_or_default());
        let mut body = Vec::new();
        while body.len() < MAX_RESPONSE_BYTES
            && let Ok(Some(chunk)) = response.chunk().await
        {
            body.extend_from_slice(&chunk);
        }
        Ok(Self { status, retry_delay, body })
    }

    /// The string at the JSON `pointer` of the body, or an empty one.
    fn read_string(&self, pointer: &str) -> String {
        let json: serde_json::Value = serde_json::from_slice(&self.body).unwrap_or_default();
        json.pointer(pointer).and_then(|value| value.as_str()).unwrap_or_default().into()
    }

    /// What the status means at any service. `cause` describes a failure.
    fn classify_status(&self, cause: impl FnOnce() -> String) -> Outcome {
        match self.status.as_u16() {
            200..=299 => Outcome::Delivered,
            // 401 and 403 concern the gateway's credentials or clock, which its vendor can repair.
            401 | 403 | 408 | 421 | 425 | 429 | 500..=599 => {
                Outcome::Deferred { cause: cause(), min_delay: self.retry_delay }
            }
            _ => Outcome::Refused { cause: cause() },
        }
    }
}
