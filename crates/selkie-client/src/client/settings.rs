//! The settings that a home keeps for all of its processes.

use std::time::Duration;

use super::Client;
use crate::home::ownership::Request;
use crate::store::UNLIMITED_RETENTION;
use crate::{HISTORY_RETENTION, Result, Socks5Proxy, Store};

impl Client {
    /// Sends every connection of the home through `proxy`, or with `None` directly, and closes the others. The home stores the
    /// setting, so it binds all of its processes, also later ones. If the proxy fails, the phone stays offline.
    ///
    /// A registered client connects as soon as it is open. [`HomeOptions::proxy`](crate::HomeOptions::proxy) applies before that.
    pub fn set_proxy(&self, proxy: Option<&Socks5Proxy>) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.update_store(now, |store| store.save_proxy(proxy)))?;
        self.update_state(|state, now| state.reload_proxy(now))
    }

    /// Returns the proxy of [`Self::set_proxy`].
    pub fn get_proxy(&self) -> Result<Option<Socks5Proxy>> {
        self.read_store(Store::load_proxy)
    }

    /// Deletes read and settled messages once they are older than `retention`, or with `None` never. The home stores the setting.
    ///
    /// Ages count by the network's time, which no wrong clock advances. So this call deletes what was too old at the last
    /// connection, and the rest follows while the phone is online.
    pub fn set_history_retention(&self, retention: Option<Duration>) -> Result<()> {
        self.run_small_deletion(|store| store.save_history_retention(retention.unwrap_or(UNLIMITED_RETENTION)))?;
        let (network, now) = (&self.environment().network, self.shared.get_time());
        let verified_time = self.read_store(Store::load_verified_time)?.unwrap_or_default();
        self.run_deletion(
            |store, row_count| store.expire_batch(network, verified_time, now, row_count),
            || self.update_store(|store| store.expire_history(network, verified_time, now).map(drop)),
        )
    }

    /// Returns the value of [`Self::set_history_retention`]. The default exceeds the network's retention by [`HISTORY_RETENTION`].
    pub fn get_history_retention(&self) -> Result<Option<Duration>> {
        let default = self.environment().network.parameters().retention() + HISTORY_RETENTION;
        let retention = self.read_store(Store::load_history_retention)?.unwrap_or(default);
        Ok((retention < UNLIMITED_RETENTION).then_some(retention))
    }
}
