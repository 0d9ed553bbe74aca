//! A registry replica inside a relay.

mod backup;
mod broadcast_limiter;
mod buckets;
mod call_limiter;
mod calls;
mod comparison;
mod confirmations;
mod discard_guard;
mod election;
mod encoding;
mod failures;
mod findings;
mod fork_guard;
mod leader;
mod log_copy;
mod messages;
mod node;
mod peer_requests;
mod peers;
mod progress;
mod raft_checks;
mod raft_network;
mod recovery;
mod replacement;
mod signer;
mod signing_record;
mod single_flight;
mod snapshots;
mod standby_backup;
mod submission;
#[cfg(test)]
mod tests;
mod transfer;
mod unattested_entries;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use selkie_protocol::wire::{self, chain_message, peer_frame, registry_message};
use selkie_protocol::{Checkpoint, Directory, Network, Rejection, RejectionCode, RelayId, RelayKeys, Timestamp};
use selkie_storage::Storage;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::raft::log_store::LogStore;
use crate::run_blocking;
pub use backup::BackupOpener;
use discard_guard::DiscardGuard;
use fork_guard::ForkGuard;
use node::Node;
use peers::Peers;

/// The wait before the state is loaded again after a failure.
const OPEN_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A relay starts its replica once this many replicas treat it as a successor. One of them may lie.
const MIN_INVITER_COUNT: usize = 2;

/// Returns the relay's network time.
pub type Clock = Arc<dyn Fn() -> Timestamp + Send + Sync>;
/// Sends a frame to a relay, which may be the replica's own. It must not block, and may drop the frame.
pub type Outbound = Arc<dyn Fn(RelayId, wire::PeerFrame) + Send + Sync>;

/// What a replica takes from its relay.
pub struct ReplicaConfig {
    /// The network file.
    pub network: Arc<Network>,
    /// The relay's keys, which also sign checkpoints.
    pub keys: Arc<RelayKeys>,
    /// The relay's data directory.
    pub storage: Storage,
    /// Where a replica or standby keeps a backup, if anywhere.
    pub open_backup: Option<BackupOpener>,
    /// The network time.
    pub clock: Clock,
    /// The members that a test network starts with. Every replica needs the same file.
    pub bulk_load_file: Option<PathBuf>,
    /// Whether the relay has never held a checkpoint. Only then may it start an empty registry.
    pub is_first_start: bool,
}

/// The registry's part of a relay. It stays idle unless the relay is, or becomes, one of the replicas.
pub struct Replica {
    host: Arc<Host>,
    node: Arc<OnceLock<Arc<Node>>>,
}

/// The relay, as its replica sees it.
struct Host {
    id: RelayId,
    config: ReplicaConfig,
    outbound: Outbound,
    /// The relay's newest directory, which it may have learned from its peers.
    directory: watch::Sender<Arc<Directory>>,
    /// The height of the relay's chain, likewise.
    chain_height: AtomicU64,
    fork_guard: ForkGuard,
    discard_guard: DiscardGuard,
    /// Set while the state cannot be loaded, or Raft has stopped for a storage error or a conflict.
    has_failed: AtomicBool,
    /// The replicas that have sent replication messages while this one was idle.
    inviter_ids: watch::Sender<BTreeSet<RelayId>>,
    /// The calls with which an idle standby fetches its backup.
    standby_calls: Peers,
    runtime: Handle,
    tasks: TaskTracker,
    shutdown: CancellationToken,
}

impl Replica {
    /// Starts the replica on the current tokio runtime. It logs storage errors, and retries until they clear.
    pub fn start(config: ReplicaConfig, outbound: Outbound) -> Self {
        let host = Arc::new(Host {
            id: config.keys.relay_id(),
            standby_calls: Peers::new(config.keys.relay_id(), outbound.clone()),
            directory: watch::Sender::new(config.network.genesis.clone()),
            config,
            outbound,
            chain_height: AtomicU64::new(0),
            fork_guard: ForkGuard::default(),
            discard_guard: DiscardGuard::default(),
            has_failed: AtomicBool::new(false),
            inviter_ids: watch::Sender::default(),
            runtime: Handle::current(),
            tasks: TaskTracker::new(),
            shutdown: CancellationToken::new(),
        });
        let replica = Self { host: host.clone(), node: Arc::default() };
        let node_slot = replica.node.clone();
        replica.host.tasks.spawn(async move {
            if let Some(node) = host.shutdown.run_until_cancelled(open_node(&host)).await {
                node_slot.get_or_init(|| node).clone().run().await;
            }
        });
        replica
    }

    /// Takes a message from the relay `from`, whose link is authenticated. Returns without waiting.
    pub fn handle_message(&self, from: RelayId, message: wire::RegistryMessage) {
        use registry_message::Body;
        let (body, is_first_start) = match message.body {
            Some(Body::FirstStart(_)) => (Body::ConfirmedHeight(0), true),
            Some(body) => (body, false),
            None => return,
        };
        let is_from_own_relay = from == self.host.id;
        if is_from_own_relay {
            self.host.observe_message(&body);
        }
        if let Body::ConfirmedHeight(height) = body {
            self.host.fork_guard.record_height(&self.host.directory.borrow(), from, height, is_first_start);
        }
        match (body, self.node.get()) {
            (Body::Call(call), Some(node)) => node.handle_call(from, call),
            (Body::Call(call), None) => {
                let detail = "this relay is not a registry replica, or is loading its state";
                self.host.send_reply(from, call.call_id, Err(Rejection::new(RejectionCode::NotReady, detail)));
            }
            (Body::Replication(encoded) | Body::BulkReplication(encoded), Some(node)) => {
                node.handle_replication(from, &encoded)
            }
            (Body::Replication(encoded) | Body::BulkReplication(encoded), None)
                if self.host.handle_standby_response(from, &encoded) => {}
            (Body::Replication(encoded), None) => {
                let directory = self.host.directory.borrow().clone();
                self.host.discard_guard.record_message(directory.replicas(), from, &encoded);
                self.host.record_invitation(from);
            }
            (Body::ConfirmedHeight(height), Some(node)) => node.record_confirmation(from, height),
            (Body::LoadReport(report), Some(node)) => node.record_load_report(from, report),
            (Body::GetUpdatesAfter(height), Some(node)) if is_from_own_relay => node.send_updates_after(height),
            _ => {}
        }
    }

    /// Returns whether this replica believes that it is the Raft leader.
    pub fn is_leader(&self) -> bool {
        self.node.get().is_some_and(|node| node.is_leader())
    }

    /// Returns whether this replica's status names it as the leader, which needs a reachable majority.
    pub fn is_reported_leader(&self) -> bool {
        self.node.get().is_some_and(|node| node.get_reported_leader_id() == Some(self.host.id))
    }

    /// Returns whether the operator has confirmed that the relay's wall clock may serve as the network time.
    pub fn is_clock_confirmed(&self) -> bool {
        self.node.get().is_some_and(|node| node.recovery.is_clock_confirmed.load(Ordering::Relaxed))
    }

    /// Returns whether the relay is one of the replicas, and an error, a hung disk or a conflict has stopped this one.
    pub fn has_failed(&self) -> bool {
        (self.host.has_failed.load(Ordering::Relaxed) || self.node.get().is_some_and(|node| node.is_hung()))
            && self.host.directory.borrow().replicas().contains(self.host.id)
    }

    /// Returns the time since the last backup or else since the replica's start, or `None` if the relay is not a replica.
    pub fn get_backup_age(&self) -> Option<Duration> {
        let node = self.node.get().filter(|_| self.host.directory.borrow().replicas().contains(self.host.id))?;
        Some(node.backup_time.lock().elapsed())
    }

    /// Returns the number of members, or `None` if the relay is not a replica.
    pub fn get_member_count(&self) -> Option<u64> {
        self.node.get().map(|node| node.read_registry(|registry| registry.get_member_count()))
    }

    /// Stops the replica and waits for its tasks.
    pub async fn shutdown(&self) {
        self.host.shutdown.cancel();
        self.host.tasks.close();
        self.host.tasks.wait().await;
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.host.shutdown.cancel();
    }
}

/// Waits until the relay is a replica or the successor of one, and loads its state.
async fn open_node(host: &Arc<Host>) -> Arc<Node> {
    if !LogStore::exists(&host.config.storage) {
        let is_replica = |directory: &Arc<Directory>| directory.replicas().contains(host.id);
        let (mut directory, mut inviter_ids) = (host.directory.subscribe(), host.inviter_ids.subscribe());
        tokio::select! {
            _ = directory.wait_for(is_replica) => {}
            _ = inviter_ids.wait_for(|ids| ids.len() >= MIN_INVITER_COUNT) => {}
            never = host.maintain_standby_backup() => match never {},
        }
    }
    loop {
        let node_host = host.clone();
        let result = run_blocking(|| Node::open(node_host)).await;
        host.has_failed.store(result.is_err(), Ordering::Relaxed);
        match result {
            Ok(node) => return Arc::new(node),
            Err(error) => tracing::error!(%error, "cannot load the registry's state"),
        }
        tokio::time::sleep(OPEN_RETRY_DELAY).await;
    }
}

impl Host {
    fn get_time(&self) -> Timestamp {
        (self.config.clock)()
    }

    fn get_chain_height(&self) -> u64 {
        self.chain_height.load(Ordering::Relaxed)
    }

    fn record_invitation(&self, from: RelayId) {
        let directory = self.directory.borrow().clone();
        self.inviter_ids.send_modify(|ids| {
            ids.insert(from);
            ids.retain(|&id| directory.replicas().contains(id));
        });
    }

    fn observe_message(&self, body: &registry_message::Body) {
        match body {
            registry_message::Body::ConfirmedHeight(height) | registry_message::Body::GetUpdatesAfter(height) => {
                self.chain_height.fetch_max(*height, Ordering::Relaxed);
            }
            registry_message::Body::Directory(encoded) => {
                match Directory::decode(&self.config.network, encoded.clone()) {
                    Ok(directory) => {
                        self.fork_guard.follow_directory(&self.directory.borrow(), &directory);
                        self.directory.send_replace(Arc::new(directory));
                    }
                    Err(error) => tracing::error!(%error, "the relay gave its replica an invalid directory"),
                }
            }
            registry_message::Body::Head(encoded) => match Checkpoint::decode(encoded) {
                Ok(head) => {
                    // A restore can lower it.
                    self.chain_height.store(head.height, Ordering::Relaxed);
                    self.fork_guard.record_head(head);
                }
                Err(error) => tracing::error!(%error, "the relay gave its replica an invalid checkpoint"),
            },
            registry_message::Body::ConflictHeight(height) => self.fork_guard.report_conflict(*height),
            registry_message::Body::BlockingCheckpoint(encoded) => {
                *self.fork_guard.blocking_checkpoint.lock() = Checkpoint::decode(encoded).ok();
            }
            _ => {}
        }
    }

    /// Runs `task` until it ends or the replica stops.
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.shutdown.clone().run_until_cancelled_owned(task), &self.runtime);
    }

    fn send_chain_message(&self, target: RelayId, body: chain_message::Body) {
        let body = peer_frame::Body::Chain(wire::ChainMessage { body: Some(body) });
        (self.outbound)(target, wire::PeerFrame { body: Some(body) });
    }

    fn send_reply(&self, target: RelayId, call_id: u64, result: Result<wire::registry_response::Body, Rejection>) {
        let body = result.unwrap_or_else(|rejection| wire::registry_response::Body::Refusal(rejection.into()));
        let response = Some(wire::RegistryResponse { body: Some(body) });
        self.send_chain_message(target, chain_message::Body::Reply(wire::RegistryReply { call_id, response }));
    }
}
