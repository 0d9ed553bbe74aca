//! Runs a [`Relay`] on real sockets, threads and clocks.
//!
//! On one core, the state machine and all sockets share a thread, so a frame is read, handled and answered without a
//! thread switch. With more cores the sockets move to threads of their own. Proofs, disk access and the registry replica run on threads of their own.

mod chain_probe;
#[cfg(target_os = "linux")]
mod congestion;
mod connection_limit;
mod cpu_meter;
mod data_owner;
mod dial_back;
mod driver;
mod environment;
mod error;
mod event_loop;
mod first_start;
mod forwarder;
mod frame_class;
mod gate;
mod input_queue;
mod known_relays;
mod lanes;
mod link;
mod listener;
mod member_credits;
mod mesh;
mod metrics;
mod metrics_server;
mod pass_table;
mod phone;
mod phone_table;
mod registry;
mod repair_pacer;
mod score_queue;
mod send_limiter;
mod sender_table;
mod shared;
mod socket_groups;
#[cfg(target_os = "linux")]
mod syn_filter;
mod tier;
mod traffic_record;
mod usage;

use std::num::NonZeroUsize;
use std::panic::resume_unwind;
use std::sync::Arc;

use selkie_protocol::Network;
use selkie_storage::{FileDisk, Storage, StorageError};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinError;
use tracing::{info, warn};

use self::driver::Driver;
use self::first_start::FirstStartFile;
#[cfg(any(test, feature = "testing"))]
pub(crate) use self::frame_class::{classify_received_frame, is_reader_frame};
use self::input_queue::{Input, create_input_queues};
use self::lanes::Lanes;
use self::registry::RegistryHost;
use self::shared::Shared;
use self::socket_groups::SocketGroups;
use crate::chain::install_restore;
use crate::common::task::Groth16Verifiers;
use crate::{Config, Relay, RelaySetup, Services, read_key_file};

pub use self::environment::{Environment, RelayStatus, SystemEnvironment};
pub use self::error::RunError;
pub use self::event_loop::build_runtime;
pub use self::first_start::create_first_start_file;
pub use self::send_limiter::create_link_rate;

const MAX_DEFAULT_VERIFIER_THREADS: usize = 4;

/// Runs a relay on threads of its own until `shutdown` resolves. Any Tokio runtime will do.
///
/// It raises the process's soft limit on open files.
pub async fn run(
    config: Config,
    environment: Arc<dyn Environment>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), RunError> {
    let (stop_sender, stop_signal) = oneshot::channel();
    let mut thread = tokio::task::spawn_blocking(|| {
        build_runtime().map_err(RunError::Thread)?.block_on(run_event_loop(config, environment, stop_signal))
    });
    unwrap_outcome(tokio::select! {
        outcome = &mut thread => outcome,
        () = shutdown => {
            drop(stop_sender);
            thread.await
        }
    })
}

async fn run_event_loop(
    config: Config,
    environment: Arc<dyn Environment>,
    stop_signal: oneshot::Receiver<()>,
) -> Result<(), RunError> {
    let setup = load_setup(&config)?;
    let to_storage_error = |cause| RunError::Storage { path: config.data_directory.clone(), cause };
    let storage = open_storage(&config, &*environment).map_err(to_storage_error)?;
    let find_owner = || data_owner::find_configured_owner(&config.data_directory);
    if !data_owner::claim_storage(&storage, &setup.network.id, &data_owner::list_public_keys(&setup.keys), find_owner)
        .map_err(to_storage_error)?
    {
        return Err(RunError::ForeignData(config.data_directory));
    }
    (install_restore(&setup.network, setup.keys.relay_id(), &storage).await)
        .map_err(|cause| RunError::RestoreFile { path: config.data_directory.clone(), cause })?;

    let (input_queues, receivers) = create_input_queues();
    let socket_groups =
        SocketGroups::start(config.count_socket_threads(), &input_queues.driver).map_err(RunError::Thread)?;
    let shared = Arc::new(Shared::new(&setup.keys, environment, input_queues, socket_groups, &config));
    traffic_record::restore_traffic(&shared.send_limiter, &storage, shared.environment.get_wall_time());
    let (network, keys, verifier_threads) = (setup.network.clone(), setup.keys.clone(), setup.verifier_threads);
    let mut relay = Relay::new(setup, &storage, shared.read_clocks()).map_err(to_storage_error)?;
    if shared.socket_groups.has_threads() {
        shared.precomputer.get_or_init(|| relay.create_precomputer());
    }
    let replica_network = registry::check_network_file(&config, &network, &storage)?;
    if config.trust_wall_clock {
        warn!("trust_wall_clock is set; remove it once the network runs");
        relay.trust_wall_clock();
    }
    if relay.get_directory().get_relay(shared.relay_id).is_none() {
        warn!(relay = %shared.relay_id, "this relay is not in its directory; it links once it is admitted and a relay has dialed it");
    }
    let listeners = bind_listeners(&config, &shared).await?;
    let services =
        Services { storage: storage.clone(), verifier: Box::new(Groth16Verifiers::new(&network.verifying_key)) };
    let (lanes, workers) =
        Lanes::start(&shared, services, verifier_threads, config.get_capacity().cores).map_err(RunError::Thread)?;
    let first_start_file = FirstStartFile::find(&config.key_file);
    let is_first_start = first_start_file.is_some() && relay.get_chain_height() == 0;
    if is_first_start {
        relay.mark_first_start();
    }
    let is_replica = network.genesis.replicas().contains(shared.relay_id);
    let owner = data_owner::encode_owner(&network.id, &keys.get_first_key());
    let registry = RegistryHost::start(&shared, replica_network, keys, storage.clone(), &config, is_first_start)
        .map_err(RunError::Thread)?;
    start_listeners(&shared, listeners);
    shared.spawn(data_owner::scrub_owner(storage.clone(), owner));
    shared.spawn(traffic_record::record_traffic(shared.send_limiter.clone(), storage.clone()));

    // As a task, the driver is woken without a system call; the future that a runtime blocks on is not.
    let driver = Driver::new(shared.clone(), relay, storage.clone(), lanes, registry.handle.clone());
    let mut driver = tokio::spawn(driver.drive_relay(receivers, stop_signal));
    let outcome = tokio::select! {
        outcome = &mut driver => outcome,
        Some(error) = async { first_start_file?.remove_after(&shared.first_checkpoint, is_replica).await.err() } => {
            driver.abort();
            _ = driver.await;
            Ok(Err(error))
        }
    };
    shared.stop_tasks().await;
    _ = tokio::task::spawn_blocking(|| {
        registry.stop_replica();
        for worker in workers {
            _ = worker.join();
        }
    })
    .await;
    traffic_record::record_final_traffic(&shared.send_limiter, &storage).await;
    unwrap_outcome(outcome)
}

/// Resumes a task's panic. A cancelled task has succeeded.
fn unwrap_outcome(outcome: Result<Result<(), RunError>, JoinError>) -> Result<(), RunError> {
    outcome.unwrap_or_else(|error| error.try_into_panic().map_or(Ok(()), |panic| resume_unwind(panic)))
}

fn load_setup(config: &Config) -> Result<RelaySetup, RunError> {
    let network = Network::load(&config.network_file).map_err(RunError::Network)?;
    if network.file.proof.is_test_key && !config.allow_test_key {
        return Err(RunError::TestKey(config.network_file.clone()));
    }
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_verifier_threads = (core_count - 1).clamp(1, MAX_DEFAULT_VERIFIER_THREADS);
    Ok(RelaySetup {
        network: Arc::new(network),
        keys: Arc::new(read_key_file(&config.key_file).map_err(RunError::KeyFile)?),
        random_seed: rand::random(),
        verifier_threads: config.verifier_threads.map_or(default_verifier_threads, NonZeroUsize::get),
        max_member_connections: connection_limit::reserve_connections(config),
    })
}

fn open_storage(config: &Config, environment: &dyn Environment) -> Result<Storage, StorageError> {
    let disk = environment.wrap_disk(Arc::new(FileDisk::open(&config.data_directory)?));
    Ok(Storage::new(disk)?.with_budget(u64::from(config.disk_budget_mb.get()) * 1_000_000))
}

/// Returns the listener for phones and relays, and the one for metrics.
async fn bind_listeners(config: &Config, shared: &Shared) -> Result<[TcpListener; 2], RunError> {
    let to_bind_error = |key, address| move |cause| RunError::Bind { key, address, cause };
    let listener = listener::bind_listener(config.listen_address)
        .map_err(to_bind_error("listen_address", config.listen_address))?;
    let to_metrics_error = to_bind_error("metrics_address", config.metrics_address);
    let metrics_listener = TcpListener::bind(config.metrics_address).await.map_err(to_metrics_error)?;
    let metrics_address = metrics_listener.local_addr().map_err(to_metrics_error)?;
    info!(relay = %shared.relay_id, listen_address = %config.listen_address, %metrics_address, "listening");
    Ok([listener, metrics_listener])
}

fn start_listeners(shared: &Arc<Shared>, [listener, metrics_listener]: [TcpListener; 2]) {
    shared.spawn(listener::accept_sockets(shared.clone(), listener));
    for tier in [&shared.public_tier, &shared.member_tier, &shared.relay_tier] {
        shared.spawn(listener::start_handshakes(shared.clone(), tier.clone()));
    }
    shared.spawn(phone::grant_downloads(shared.clone()));
    shared.spawn(metrics_server::serve_metrics(shared.clone(), metrics_listener));
}
