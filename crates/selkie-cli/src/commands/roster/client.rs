//! Asks the registry and fetches the directory through one relay after another.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use selkie_client::{Environment, Error, Session};
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_protocol::{Directory, RejectionCode, RelayInfo};
use tokio::time::{sleep, timeout};

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(300);
const LOCAL_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Repeats each request until it succeeds or fails for good.
pub struct RegistryClient {
    pub(super) environment: Environment,
    /// A relay on this machine. It follows the directory, so it still works when its network file is outdated.
    pub(super) local_relay: Option<Arc<RelayInfo>>,
}

impl RegistryClient {
    pub fn new(environment: Environment) -> Self {
        Self { environment, local_relay: None }
    }

    pub async fn fetch_directory(&self) -> Result<Arc<Directory>, Error> {
        self.query_network(async |session| Ok(session.get_view().directory)).await
    }

    /// Like [`Self::fetch_directory`], but not from a relay that lags behind the registry.
    pub async fn fetch_current_directory(&self) -> Result<Arc<Directory>> {
        loop {
            let height = self.fetch_current_status().await?.height;
            match self.query_network(async |session| Ok(session.get_view())).await? {
                view if view.checkpoint.height >= height => return Ok(view.directory),
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Waits for a signed checkpoint whose directory makes `select` succeed.
    pub async fn wait_for_directory<T>(&self, select: impl Fn(&Directory) -> Option<T>) -> Result<T> {
        loop {
            match select(&*self.fetch_directory().await?) {
                Some(value) => return Ok(value),
                None => sleep(RETRY_DELAY).await,
            }
        }
    }

    pub async fn fetch_status(&self) -> Result<wire::RegistryStatus> {
        loop {
            match extract_status(self.call_registry(&build_status_request()).await?) {
                Some(status) => return Ok(status),
                None => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Waits for a status that names a leader. Any other can come from a replica that has not applied its log.
    pub async fn fetch_current_status(&self) -> Result<wire::RegistryStatus> {
        loop {
            match self.fetch_status().await? {
                status if status.leader_id.is_some() => return Ok(status),
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    pub async fn call_registry(&self, request: &wire::RegistryRequest) -> Result<wire::RegistryResponse, Error> {
        self.query_network(async |session| call_registry_with_fallback(&self.environment, &session, request).await)
            .await
    }

    /// Every other attempt prefers `local_relay`, if that reaches the registry.
    async fn open_session(&self, attempt_index: u32) -> Result<Session, Error> {
        if let Some(relay) = self.local_relay.clone().filter(|_| attempt_index.is_multiple_of(2))
            && let Ok(Ok(session)) = timeout(LOCAL_CONNECT_TIMEOUT, Session::connect(&self.environment, relay)).await
            && session.get_view().can_reach_registry()
        {
            return Ok(session);
        }
        Session::connect_any(&self.environment).await
    }

    /// Runs `query` through one relay after another until it succeeds or fails for good.
    pub async fn query_network<T>(&self, query: impl AsyncFn(Session) -> Result<T, Error>) -> Result<T, Error> {
        let (mut last_cause, mut attempt_index) = (String::new(), 0);
        loop {
            match async { query(self.open_session(attempt_index).await?).await }.await {
                Err(error) if error.is_retryable() => {
                    attempt_index += 1;
                    if std::mem::replace(&mut last_cause, error.to_string()) != last_cause {
                        tracing::warn!(%error, "retrying");
                    }
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }
}

/// Uses the proxy of `session` if its gateway is unreachable. A gateway is in the roster, of which no relay may run after
/// a restore on new replicas.
async fn call_registry_with_fallback(
    environment: &Environment,
    session: &Session,
    request: &wire::RegistryRequest,
) -> Result<wire::RegistryResponse, Error> {
    match session.call_registry(request.clone()).await {
        Err(Error::Refused(rejection)) if rejection.code == RejectionCode::Unreachable => {
            Session::call_registry_at(environment, session.proxy(), request).await
        }
        result => result,
    }
}

/// Returns the registry's unverified status, or `None` if the request fails.
pub async fn query_registry_status(environment: &Environment, session: &Session) -> Option<wire::RegistryStatus> {
    extract_status(call_registry_with_fallback(environment, session, &build_status_request()).await.ok()?)
}

pub(super) fn build_status_request() -> wire::RegistryRequest {
    wire::RegistryRequest { body: Some(registry_request::Body::GetStatus(wire::GetStatus {})) }
}

pub(super) fn extract_status(response: wire::RegistryResponse) -> Option<wire::RegistryStatus> {
    let registry_response::Body::Status(status) = response.body? else { return None };
    Some(status)
}
