//! This machine's relay processes.

mod disks;
mod host;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
pub use disks::scan_disks;
use futures_util::future::try_join_all;
pub use host::Host;
use tokio::sync::{Mutex, MutexGuard};
pub use usage::read_own_cpu_ms;

use crate::history::RelayIndex;
use crate::testbed::Testbed;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The relays that this machine runs. Dropping it kills them.
pub struct Fleet(BTreeMap<RelayIndex, Mutex<Host>>);

impl Fleet {
    /// Starts the local relays of the first roster, as `program relay`.
    pub async fn start(testbed: &Arc<Testbed>, program: &std::path::Path) -> Result<Self> {
        let build_host = |relay| (relay, Mutex::new(Host::new(testbed.clone(), relay, program)));
        let fleet = Self(testbed.list_local_relays().map(build_host).collect());
        fleet.update_all().await?;
        Ok(fleet)
    }

    /// Returns the local relays.
    pub fn list_relays(&self) -> impl Iterator<Item = RelayIndex> + Clone {
        self.0.keys().copied()
    }

    /// Locks a local relay.
    pub async fn lock_host(&self, relay: RelayIndex) -> MutexGuard<'_, Host> {
        self.0[&relay].lock().await
    }

    /// Brings every process into line with its faults and the testbed's partitions.
    pub async fn update_all(&self) -> Result<()> {
        try_join_all(self.0.values().map(|host| async { host.lock().await.update_process().await })).await.map(drop)
    }

    /// Waits until every running relay reports that it is ready. Fails if one ends.
    pub async fn wait_until_ready(&self) -> Result<()> {
        loop {
            let mut is_ready = true;
            for (relay, host) in &self.0 {
                let mut host = host.lock().await;
                if let Some(detail) = host.poll_crash()? {
                    bail!("relay {relay} ended during setup: {detail}");
                }
                is_ready &= host.get_status().is_none_or(|status| status.is_ready);
            }
            if is_ready {
                return Ok(());
            }
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    }

    /// Kills every relay, so that the disks hold only what a crash would leave.
    pub async fn kill_all(&self) -> Result<()> {
        try_join_all(self.0.values().map(|host| async { host.lock().await.retire().await })).await.map(drop)
    }
}
