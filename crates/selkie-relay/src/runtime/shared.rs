//! What the driver, the connections' tasks and the workers have in common.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustix::time::{ClockId, clock_gettime};
use selkie_protocol::{Rate, RelayId, RelayKeys, wire};
use selkie_transport::Endpoint;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::JoinSet;

use super::Environment;
use super::connection_limit::MAX_USEFUL_CORES;
use super::connection_limit::get_slot_count;
use super::dial_back::Dialability;
use super::gate::Gate;
use super::input_queue::InputQueues;
use super::known_relays::KnownRelays;
use super::member_credits::MemberCredits;
use super::metrics::Metrics;
use super::pass_table::PassTable;
use super::score_queue::ScoreQueue;
use super::send_limiter::SendLimiter;
use super::socket_groups::SocketGroups;
use super::tier::Tier;
use super::usage::UsageTable;
use crate::common::precomputer::{Precomputer, Work};
use crate::{Config, Now};

/// The part of the bandwidth budget that unauthenticated connections may use.
const UNAUTHENTICATED_BANDWIDTH_SHARE: f64 = 0.25;
/// Unauthenticated requests that wait for their share of bandwidth.
const MAX_WAITING_DOWNLOADS: usize = 256;
/// Anyone can dial, and each probe can buffer a snapshot.
pub(super) const MAX_CONCURRENT_PROBES: usize = 4;
/// Further connections wait by score, so that dialers which stay silent cannot take every permit that becomes free.
pub(super) const MAX_WAITING_PROBES: usize = 32;

/// Unlike `Instant`, this clock runs while the machine is suspended, so the network time does too.
fn read_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    time.try_into().expect("the time since boot is not negative")
}

pub(super) struct Shared {
    pub(super) relay_id: RelayId,
    /// Divides what the verification of admissions costs the public tier. With several cores it runs beside the sockets.
    pub(super) useful_core_count: f64,
    pub(super) endpoint: Endpoint,
    pub(super) environment: Arc<dyn Environment>,
    /// What the configuration allows.
    pub(super) capacity: wire::Capacity,
    pub(super) send_limiter: Arc<SendLimiter>,
    pub(super) input_queues: Arc<InputQueues>,
    pub(super) socket_groups: SocketGroups,
    /// Set once the core has loaded, if there are socket threads.
    pub(super) precomputer: OnceLock<Precomputer>,
    pub(super) metrics: Metrics,
    pub(super) known_relays: RwLock<KnownRelays>,
    /// The relays whose incompatible version or unresolvable name has been logged.
    pub(super) reported_relays: Mutex<BTreeSet<RelayId>>,
    pub(super) dialability: Mutex<Dialability>,
    pub(super) usage: Mutex<UsageTable>,
    pub(super) member_credits: Mutex<MemberCredits>,
    pub(super) passes: Mutex<PassTable>,
    pub(super) public_tier: Arc<Tier>,
    pub(super) member_tier: Arc<Tier>,
    pub(super) relay_tier: Arc<Tier>,
    /// Bytes sent to unauthenticated connections.
    pub(super) download_gate: Gate<oneshot::Sender<()>>,
    pub(super) probe_permits: Semaphore,
    pub(super) waiting_probes: Mutex<ScoreQueue<selkie_transport::BoxedStream>>,
    /// Notified once the relay holds a checkpoint.
    pub(super) first_checkpoint: Notify,
    /// `None` once the relay stops.
    tasks: Mutex<Option<JoinSet<()>>>,
    started_at: Duration,
}

impl Shared {
    pub(super) fn new(
        keys: &RelayKeys,
        environment: Arc<dyn Environment>,
        input_queues: Arc<InputQueues>,
        socket_groups: SocketGroups,
        config: &Config,
    ) -> Self {
        let capacity = config.get_capacity().to_wire().unwrap_or(wire::Capacity::DEFAULT);
        let bandwidth_kbit_s = capacity.fold_traffic_limit().bandwidth_kbit_s;
        let per_second = f64::from(bandwidth_kbit_s) * 1e3 / 8.0 * UNAUTHENTICATED_BANDWIDTH_SHARE;
        Self {
            relay_id: keys.relay_id(),
            useful_core_count: config.get_capacity().cores.clamp(1.0, MAX_USEFUL_CORES),
            endpoint: Endpoint::from_keys(keys),
            send_limiter: Arc::new(SendLimiter::new(config, environment.get_link_rate())),
            capacity,
            environment,
            input_queues,
            socket_groups,
            precomputer: OnceLock::new(),
            metrics: Metrics::new(),
            known_relays: RwLock::default(),
            reported_relays: Mutex::default(),
            dialability: Mutex::default(),
            usage: Mutex::new(UsageTable::new()),
            member_credits: Mutex::default(),
            passes: Mutex::default(),
            public_tier: Tier::new(get_slot_count()),
            member_tier: Tier::new(get_slot_count()),
            relay_tier: Tier::new(get_slot_count()),
            download_gate: Gate::new(Rate { per_second, burst: 2.0 * per_second }, MAX_WAITING_DOWNLOADS),
            probe_permits: Semaphore::new(MAX_CONCURRENT_PROBES),
            waiting_probes: Mutex::new(ScoreQueue::new(MAX_WAITING_PROBES)),
            first_checkpoint: Notify::new(),
            tasks: Mutex::new(Some(JoinSet::new())),
            started_at: read_boot_time(),
        }
    }

    #[cfg(test)]
    pub(super) fn with_defaults(keys: &RelayKeys, input_queues: Arc<InputQueues>) -> Self {
        let socket_groups = SocketGroups::start(0, &input_queues.driver).unwrap();
        let config = Config::new("", "", "", ([0; 4], 0).into());
        Self::new(keys, Arc::new(super::SystemEnvironment), input_queues, socket_groups, &config)
    }

    pub(super) fn get_uptime(&self) -> Duration {
        read_boot_time() - self.started_at
    }

    pub(super) fn read_clocks(&self) -> Now {
        Now { uptime: self.get_uptime(), wall_time: self.environment.get_wall_time() }
    }

    /// Does the work that `find_work` returns for the core, if the thread of `connection_id` has the time.
    pub(super) fn precompute<'a>(&self, connection_id: u64, find_work: impl FnOnce(&Precomputer) -> Option<Work<'a>>) {
        let Some(precomputer) = self.precomputer.get() else { return };
        let Some(work) = find_work(precomputer) else { return };
        let (mut budget, start_time) =
            (self.socket_groups.get_group(connection_id).work_budget.lock(), self.get_uptime());
        if budget.get_balance(start_time) > 0.0 {
            precomputer.perform_work(work);
            budget.charge(start_time, (self.get_uptime() - start_time).as_secs_f64());
        }
    }

    /// Starts a task on the calling thread, which [`Shared::stop_tasks`] aborts.
    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&Handle::current(), task);
    }

    /// The same on the thread of the connection with `connection_id`.
    pub(super) fn spawn_connection(&self, connection_id: u64, task: impl Future<Output = ()> + Send + 'static) {
        match &self.socket_groups.get_group(connection_id).runtime {
            Some(runtime) => self.spawn_on(runtime, task),
            None => self.spawn(task),
        }
    }

    fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, runtime);
        }
    }

    pub(super) async fn stop_tasks(&self) {
        let tasks = self.tasks.lock().take();
        tasks.unwrap_or_default().shutdown().await;
    }
}
