//! This machine's relay processes, and its gateway.

mod disks;
mod host;
mod identifier;
mod usage;

use std::collections::BTreeMap;
use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
pub use disks::{scan_disks, scan_shards};
use futures_util::future::try_join_all;
pub use host::Host;
use selkie_devnet::RelayProcess;
use tokio::sync::{Mutex, MutexGuard};
pub use usage::read_own_cpu_ms;

use crate::history::RelayIndex;
use crate::testbed::Testbed;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The relays that this machine runs. Dropping it kills them.
pub struct Fleet {
    hosts: BTreeMap<RelayIndex, Mutex<Host>>,
    gateway: Option<Mutex<RelayProcess>>,
}

/// Runs the gateway of `config_file` until its parent ends.
pub fn run_gateway(config_file: &Path) -> Result<()> {
    selkie_devnet::exit_with_parent();
    let config = selkie_gateway::Config::load(config_file)?;
    let keys = selkie_relay::read_key_file(&config.key_file)?;
    tokio::runtime::Builder::new_current_thread().build()?.block_on(selkie_gateway::run(config, keys, pending()))
}

impl Fleet {
    /// Starts the local relays of the first roster, as `program relay`.
    pub async fn start(testbed: &Arc<Testbed>, program: &Path) -> Result<Self> {
        let build_host = |relay| (relay, Mutex::new(Host::new(testbed.clone(), relay, program)));
        let start_gateway = || RelayProcess::spawn(program, &testbed.layout.get_gateway(), |_| {}).map(Mutex::new);
        let gateway = testbed.has_gateway().then(start_gateway).transpose()?;
        let fleet = Self { hosts: testbed.list_local_relays().map(build_host).collect(), gateway };
        fleet.update_all().await?;
        Ok(fleet)
    }

    /// Returns the local relays.
    pub fn list_relays(&self) -> impl Iterator<Item = RelayIndex> + Clone {
        self.hosts.keys().copied()
    }

    /// Locks a local relay.
    pub async fn lock_host(&self, relay: RelayIndex) -> MutexGuard<'_, Host> {
        self.hosts[&relay].lock().await
    }

    /// Brings every process into line with its faults and the testbed's partitions.
    pub async fn update_all(&self) -> Result<()> {
        try_join_all(self.hosts.values().map(|host| async { host.lock().await.update_process().await })).await.map(drop)
    }

    /// Waits until every running relay reports that it is ready. Fails if one ends.
    pub async fn wait_until_ready(&self) -> Result<()> {
        loop {
            let mut is_ready = true;
            for (relay, host) in &self.hosts {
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

    /// Fails if this machine's gateway has ended.
    pub async fn check_gateway(&self) -> Result<()> {
        let Some(gateway) = &self.gateway else { return Ok(()) };
        let mut process = gateway.lock().await;
        ensure!(process.poll_exit()?.is_none(), "the gateway has ended:\n{}", process.read_log_tail());
        Ok(())
    }

    /// Kills every relay, so that the disks hold only what a crash would leave.
    pub async fn kill_all(&self) -> Result<()> {
        try_join_all(self.hosts.values().map(|host| async { host.lock().await.retire().await })).await.map(drop)
    }
}
