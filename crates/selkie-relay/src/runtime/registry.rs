//! Hosts the registry replica, which idles until the directory names this relay as one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use selkie_protocol::{Network, RelayId, RelayKeys, Timestamp, wire};
use selkie_registry::{BackupOpener, Replica, ReplicaConfig, select_network_file};
use selkie_storage::{FileDisk, Storage};
use tokio::runtime::{Builder, Runtime};

use super::{Input, RunError, Shared};
use crate::{Config, list_stored_checkpoints};

/// A `backup_directory` on a lost network mount never ends a write. Every write is safe against a crash.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the network file for the replica, unless it would fork the chain. The replica reports its own storage errors.
pub(super) fn check_network_file(
    config: &Config,
    network: &Arc<Network>,
    storage: &Storage,
) -> Result<Arc<Network>, RunError> {
    let find_oldest = || list_stored_checkpoints(storage).ok()?.into_iter().min_by_key(|checkpoint| checkpoint.height);
    let selected = select_network_file(network, storage, find_oldest).unwrap_or(Some(network.clone()));
    selected.ok_or_else(|| RunError::EditedGenesis(config.network_file.clone()))
}

/// Runs the replica on a thread of its own, so that consensus and tree hashing never delay a vote.
pub(super) struct RegistryHost {
    runtime: Runtime,
    pub(super) handle: RegistryHandle,
}

#[derive(Clone)]
pub(super) struct RegistryHandle {
    replica: Arc<Replica>,
    /// The network time at uptime zero, in milliseconds.
    start_time_ms: Arc<AtomicU64>,
}

impl RegistryHost {
    pub(super) fn start(
        shared: &Arc<Shared>,
        network: Arc<Network>,
        keys: Arc<RelayKeys>,
        storage: Storage,
        config: &Config,
        is_first_start: bool,
    ) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("Registry").enable_time().build()?;
        let now = shared.read_clocks();
        let start_time_ms = Arc::new(AtomicU64::new((now.wall_time - now.uptime).0));
        let clock = {
            let (shared, start_time_ms) = (shared.clone(), start_time_ms.clone());
            Arc::new(move || Timestamp(start_time_ms.load(Ordering::Relaxed)) + shared.get_uptime())
        };
        let input_queues = shared.input_queues.clone();
        let outbound = Arc::new(move |relay_id, frame| input_queues.send_local(Input::ReplicaFrame(relay_id, frame)));
        let (bulk_load_file, backup_directory) = (config.bulk_load_file.clone(), config.get_backup_directory());
        let open_backup: Option<BackupOpener> = Some(Arc::new(move || {
            let storage = FileDisk::open(&backup_directory).and_then(|disk| Storage::new(Arc::new(disk)));
            storage
                .map_err(|error| io::Error::other(format!("backup_directory {}: {error}", backup_directory.display())))
        }));
        let config = ReplicaConfig { network, keys, storage, open_backup, clock, bulk_load_file, is_first_start };
        let replica = {
            let _guard = runtime.enter();
            Arc::new(Replica::start(config, outbound))
        };
        Ok(Self { runtime, handle: RegistryHandle { replica, start_time_ms } })
    }

    /// Blocks until the replica and its disk writes have ended, or those have taken [`WRITE_TIMEOUT`].
    pub(super) fn stop_replica(self) {
        self.runtime.block_on(self.handle.replica.shutdown());
        self.runtime.shutdown_timeout(WRITE_TIMEOUT);
    }
}

impl RegistryHandle {
    pub(super) fn handle_message(&self, from: RelayId, message: wire::RegistryMessage) {
        self.replica.handle_message(from, message);
    }

    pub(super) fn is_leader(&self) -> bool {
        self.replica.is_reported_leader()
    }

    pub(super) fn is_clock_confirmed(&self) -> bool {
        self.replica.is_clock_confirmed()
    }

    pub(super) fn has_failed(&self) -> bool {
        self.replica.has_failed()
    }

    pub(super) fn get_backup_age(&self) -> Option<Duration> {
        self.replica.get_backup_age()
    }

    pub(super) fn set_network_time(&self, time: Timestamp, uptime: Duration) {
        self.start_time_ms.store((time - uptime).0, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_storage::MemoryDisk;

    use super::*;

    #[test]
    fn replica_stops_while_a_write_hangs() {
        let (test, runtime) = (TestNetwork::new(6), Builder::new_multi_thread().enable_time().build().unwrap());
        let config = ReplicaConfig {
            network: test.network.clone(),
            keys: Arc::new(test.relay_keys[5].clone()),
            storage: Storage::new(Arc::new(MemoryDisk::new())).unwrap(),
            open_backup: None,
            clock: Arc::new(|| Timestamp(0)),
            bulk_load_file: None,
            is_first_start: false,
        };
        let replica = runtime.block_on(async { Arc::new(Replica::start(config, Arc::new(|_, _| {}))) });
        let (sender, receiver) = flume::bounded(0);
        runtime.spawn_blocking(move || (0..2).try_for_each(|_| sender.send_timeout((), 12 * WRITE_TIMEOUT)));
        receiver.recv().unwrap();
        RegistryHost { runtime, handle: RegistryHandle { replica, start_time_ms: Arc::default() } }.stop_replica();
        assert!(receiver.recv().is_ok(), "stop_replica has waited for the write");
    }
}
