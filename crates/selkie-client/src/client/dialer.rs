//! The dialer of a client's environment, which follows the home's proxy.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::Duration;

use selkie_protocol::RelayId;

use super::Shared;
use crate::{DialFuture, Dialer, Socks5Proxy};

/// Reads the home's proxy at each dial. It has the client's only reference to the dialer that connects directly.
#[derive(Clone)]
pub struct HomeDialer {
    direct_dialer: Arc<dyn Dialer>,
    /// The latest stored proxy. It also applies after the client was dropped.
    proxy: Arc<Mutex<Option<Socks5Proxy>>>,
    client: Arc<OnceLock<Weak<Shared>>>,
}

impl HomeDialer {
    pub fn new(direct_dialer: Arc<dyn Dialer>, proxy: Option<Socks5Proxy>) -> Self {
        Self { direct_dialer, proxy: Arc::new(proxy.into()), client: Arc::default() }
    }

    pub(super) fn set_client(&self, shared: &Arc<Shared>) {
        self.client.get_or_init(|| Arc::downgrade(shared));
    }

    /// Returns whether `proxy` differs from the previous one.
    pub fn replace_proxy(&self, proxy: Option<Socks5Proxy>) -> bool {
        let mut current = self.proxy.lock().unwrap_or_else(PoisonError::into_inner);
        std::mem::replace(&mut *current, proxy) != *current
    }

    /// Returns the dialer for the latest proxy.
    pub fn select_dialer(&self) -> Arc<dyn Dialer> {
        match self.proxy.lock().unwrap_or_else(PoisonError::into_inner).clone() {
            Some(proxy) => Arc::new(proxy),
            None => self.direct_dialer.clone(),
        }
    }

    fn dial_with(
        &self,
        address: &str,
        dial: impl FnOnce(&dyn Dialer, &str) -> DialFuture + Send + 'static,
    ) -> DialFuture {
        let (dialer, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            if let Some(shared) = dialer.client.get().and_then(Weak::upgrade) {
                shared.lock_state().reload_proxy(shared.get_time()).map_err(std::io::Error::other)?;
                shared.wake.notify_one();
            }
            dial(&*dialer.select_dialer(), &address).await
        })
    }
}

impl Dialer for HomeDialer {
    fn dial(&self, relay_id: RelayId, address: &str) -> DialFuture {
        self.dial_with(address, move |dialer, address| dialer.dial(relay_id, address))
    }

    fn dial_issuer(&self, address: &str) -> DialFuture {
        self.dial_with(address, |dialer, address| dialer.dial_issuer(address))
    }

    fn dial_gateway(&self, address: &str) -> DialFuture {
        self.dial_with(address, |dialer, address| dialer.dial_gateway(address))
    }

    fn get_max_delay(&self) -> Duration {
        self.select_dialer().get_max_delay()
    }
}
