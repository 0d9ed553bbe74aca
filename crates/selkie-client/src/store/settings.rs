//! What the application has set for all processes of the home. The key file has it too.

use std::time::Duration;

use super::Store;
use crate::{Result, Socks5Proxy};

/// The longest history retention, which stands for an unlimited one.
pub(crate) const UNLIMITED_RETENTION: Duration = Duration::from_millis(i64::MAX.unsigned_abs());

impl Store {
    /// Returns `None` if the default applies.
    pub(crate) fn load_history_retention(&self) -> Result<Option<Duration>> {
        Ok(self.query_value::<Option<u64>>("SELECT history_retention_ms FROM device", [])?.map(Duration::from_millis))
    }

    pub(crate) fn save_history_retention(&self, retention: Duration) -> Result<()> {
        let retention_ms = retention.min(UNLIMITED_RETENTION).as_millis() as u64;
        self.execute("UPDATE device SET history_retention_ms = ?1 WHERE history_retention_ms IS NOT ?1", [retention_ms])
            .map(drop)
    }

    pub(crate) fn load_proxy(&self) -> Result<Option<Socks5Proxy>> {
        self.query_value::<Option<String>>("SELECT nullif(proxy_url, '') FROM device", [])?
            .map(|url| url.parse())
            .transpose()
    }

    /// Stores `None` as an empty URL, which a restore does not replace with the backup's.
    pub(crate) fn save_proxy(&self, proxy: Option<&Socks5Proxy>) -> Result<()> {
        self.execute(
            "UPDATE device SET proxy_url = ?1 WHERE proxy_url IS NOT ?1",
            [proxy.map_or("", Socks5Proxy::as_url)],
        )
        .map(drop)
    }
}
