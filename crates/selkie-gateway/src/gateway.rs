//! Starts and stops the gateway's threads and tasks.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use selkie_protocol::push::GatewayId;
use selkie_protocol::{Network, RelayKeys, Timestamp};
use selkie_transport::Endpoint;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::database::lock_directory;
use crate::devices::DeviceTable;
use crate::intake::Intake;
use crate::membership::MembershipVerifier;
use crate::metrics::{Metrics, serve_metrics};
use crate::registration::RegistrationLimits;
use crate::restore::complete_restore;
use crate::roster::Roster;
use crate::services::Services;
use crate::wakes::WakeQueue;
use crate::workers::Workers;
use crate::{Config, delivery, listener};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// A deleted endpoint stays in the files for this long.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) fn read_clock() -> Timestamp {
    SystemTime::now().into()
}

/// What the tasks share.
pub(crate) struct Gateway {
    pub keys: RelayKeys,
    pub endpoint: Endpoint,
    pub metrics: Arc<Metrics>,
    pub roster: Roster,
    pub intake: Intake,
    pub limits: RegistrationLimits,
    pub membership: MembershipVerifier,
    pub services: Services,
    pub wakes: WakeQueue,
    /// Open tokens.
    pub openers: Workers,
    /// Read endpoints, which must not wait behind tokens.
    pub readers: Workers,
    /// Verify membership proofs, which anyone can send.
    pub verifiers: Workers,
    /// The only thread that changes the device table.
    pub writer: Workers,
}

/// The threads outside the runtime. The first error of any stops the gateway.
pub(crate) struct Threads {
    handles: Vec<JoinHandle<()>>,
    errors: mpsc::UnboundedSender<anyhow::Error>,
}

impl Threads {
    pub fn spawn(&mut self, name: &str, body: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        let errors = self.errors.clone();
        let report_error = move || _ = body().map_err(|error| errors.send(error));
        self.handles.push(std::thread::Builder::new().name(name.into()).spawn(report_error)?);
        Ok(())
    }
}

/// Runs a gateway with `keys` on threads of its own until `shutdown` resolves. Any Tokio runtime will do.
///
/// It raises the process's soft limit on open files.
pub async fn run(config: Config, keys: RelayKeys, shutdown: impl Future<Output = ()>) -> Result<()> {
    let (stop_sender, stop_signal) = oneshot::channel();
    let mut thread = tokio::task::spawn_blocking(move || run_threads(&config, keys, stop_signal));
    tokio::select! {
        result = &mut thread => result?,
        () = shutdown => {
            drop(stop_sender);
            thread.await?
        }
    }
}

fn run_threads(config: &Config, keys: RelayKeys, stop_signal: oneshot::Receiver<()>) -> Result<()> {
    let network = Arc::new(Network::load(&config.network_file)?);
    let _lock = lock_directory(&config.data_directory)?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let thread_count = config.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let (errors, mut error_receiver) = mpsc::unbounded_channel();
    let mut threads = Threads { handles: Vec::new(), errors };
    let result = runtime.block_on(async {
        start_tasks(config, network, keys, thread_count, &mut threads).await?;
        tokio::select! {
            Some(error) = error_receiver.recv() => Err(error.context("the gateway cannot use its data directory")),
            _ = stop_signal => Ok(()),
        }
    });
    // This drops the tasks, and with them the threads' queues. It does not wait for a name lookup.
    runtime.shutdown_background();
    threads.handles.into_iter().for_each(|handle| _ = handle.join());
    result
}

async fn start_tasks(
    config: &Config,
    network: Arc<Network>,
    keys: RelayKeys,
    thread_count: usize,
    threads: &mut Threads,
) -> Result<()> {
    let (directory, metrics) = (&config.data_directory, Arc::new(Metrics::new()));
    let is_restored = complete_restore(directory)?;
    let open_table = || DeviceTable::open(directory);
    open_table()?.start_generation(directory, read_clock())?;
    metrics.devices.set(open_table()?.count_devices()?);
    let (wakes, deliveries) = WakeQueue::start(threads, config, is_restored, metrics.clone())?;
    let gateway = Arc::new(Gateway {
        endpoint: Endpoint::new(keys.expose_seed()),
        membership: MembershipVerifier::new(&network, keys.public_key().into()),
        roster: Roster::open(network, &directory.join("directory.sqlite"))?,
        intake: Intake::default(),
        limits: RegistrationLimits::new(config),
        services: Services::new(config, &keys)?,
        openers: Workers::start(threads, "opener", thread_count, open_table)?,
        readers: Workers::start(threads, "reader", thread_count, open_table)?,
        verifiers: Workers::start(threads, "verifier", thread_count.div_ceil(2), open_table)?,
        writer: Workers::start(threads, "writer", 1, || DeviceTable::open_writer(directory))?,
        keys,
        metrics: metrics.clone(),
        wakes,
    });
    let listener = listener::bind_listener(config.listen_address)
        .with_context(|| format!("cannot listen on listen_address {}", config.listen_address))?;
    let metrics_listener = (TcpListener::bind(config.metrics_address).await)
        .with_context(|| format!("cannot listen on metrics_address {}", config.metrics_address))?;
    tracing::info!(gateway = %GatewayId::from(gateway.keys.public_key()), listen_address = %config.listen_address, "listening");
    tokio::spawn(listener::accept_connections(gateway.clone(), listener));
    tokio::spawn(delivery::deliver_pushes(gateway.clone(), deliveries));
    tokio::spawn(delete_gone_devices(gateway.clone()));
    tokio::spawn(truncate_log_periodically(gateway.clone(), directory.clone()));
    tokio::spawn(async move { gateway.roster.follow_directory(&gateway.keys, &gateway.metrics).await });
    tokio::spawn(serve_metrics(metrics, metrics_listener));
    Ok(())
}

async fn delete_gone_devices(gateway: Arc<Gateway>) {
    loop {
        let count = gateway.writer.run_job(|table| table.delete_gone_devices(read_clock())).await;
        gateway.metrics.devices.dec_by(count as u64);
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}

async fn truncate_log_periodically(gateway: Arc<Gateway>, directory: PathBuf) {
    loop {
        tokio::time::sleep(CHECKPOINT_INTERVAL).await;
        let directory = directory.clone();
        gateway.writer.run_without_transaction(move |table| table.truncate_log(&directory, read_clock())).await;
    }
}
