//! The settings that a home keeps for all of its processes.

use std::time::Duration;

use crate::{Client, Result};

#[uniffi::export]
impl Client {
    /// Sends every connection through the proxy `socks5://[USER:PASSWORD@]HOST:PORT`, or without `url` directly, and closes
    /// the others. The proxy resolves the names. If it fails, the phone stays offline.
    pub fn set_proxy(&self, url: Option<String>) -> Result<()> {
        Ok(self.0.set_proxy(url.map(|url| url.parse()).transpose()?.as_ref())?)
    }

    /// Returns the URL of `set_proxy`.
    pub fn get_proxy(&self) -> Result<Option<String>> {
        Ok(self.0.get_proxy()?.map(|proxy| proxy.as_url().into()))
    }

    /// Deletes read and settled messages once they are older than `retention` by the network's time, or without it never.
    pub fn set_history_retention(&self, retention: Option<Duration>) -> Result<()> {
        Ok(self.0.set_history_retention(retention)?)
    }

    /// Returns the value of `set_history_retention`. The default exceeds the network's retention by 30 days.
    pub fn get_history_retention(&self) -> Result<Option<Duration>> {
        Ok(self.0.get_history_retention()?)
    }
}
