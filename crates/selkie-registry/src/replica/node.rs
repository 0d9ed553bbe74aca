//! An active replica's state and its background loops: Raft, heartbeats, signing and snapshots.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message as _;
use selkie_protocol::{Directory, Rejection, RejectionCode, RelayId, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Host;
use super::broadcast_limiter::BroadcastLimiter;
use super::buckets::ReplayCache;
use super::call_limiter::CallLimiter;
use super::comparison::{Comparisons, find_nearest_id};
use super::confirmations::Confirmations;
use super::encoding::decode_message;
use super::failures::Failures;
use super::messages::{Heartbeat, Message};
use super::peers::Peers;
use super::progress::Progress;
use super::raft_checks::{InterruptionLimits, RateLimit};
use super::raft_network::RaftNetwork;
use super::recovery::Recovery;
use super::signer::{Head, Signer};
use super::signing_record::SigningRecord;
use super::single_flight::SingleFlight;
use crate::raft::log_store::LogStore;
use crate::raft::state_machine::StateMachine;
use crate::raft::{self, Membership, Raft};
use crate::state::{
    CommittedCheckpoint, MAX_FINDINGS_BYTES, Observation, Outcome, Registry, SignedObservation, compute_majority_floor,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The wait before Raft starts again, or a write is repeated, after a storage error.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How often the messages of one replica make this one log that it needs an upgrade.
const UPGRADE_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds the timeouts that grow with the duration of a write.
pub const MAX_WRITE_DURATION: Duration = Duration::from_secs(2);

/// A replica whose state is loaded.
pub struct Node {
    pub host: Arc<Host>,
    pub peers: Arc<Peers>,
    pub log: LogStore,
    pub machine: StateMachine,
    /// `None` during recovery and after a storage error: the replica then neither votes nor acknowledges.
    pub raft: watch::Sender<Option<Raft>>,
    pub recovery: Recovery,
    pub interruption_limits: InterruptionLimits,
    /// One snapshot is downloaded at a time.
    pub download_lock: tokio::sync::Mutex<()>,
    pub signer: Mutex<Signer>,
    pub signing_record: SigningRecord,
    pub head: watch::Sender<Option<Head>>,
    pub replay_cache: ReplayCache,
    pub confirmations: Mutex<Confirmations>,
    pub failures: Mutex<Failures>,
    /// Of the last backup, or else of the start.
    pub backup_time: Mutex<Instant>,
    /// With the instant from which their times count.
    pub load_reports: (Instant, Mutex<crate::LoadReports>),
    pub progress: Mutex<Progress>,
    pub call_limiter: CallLimiter,
    broadcast_limiter: BroadcastLimiter,
    comparisons: Mutex<Comparisons>,
    comparison_limiter: BroadcastLimiter,
    upgrade_log_limit: RateLimit,
    pub submissions: SingleFlight<Result<Outcome, Rejection>>,
}

impl Node {
    /// Loads the log and the newest snapshot, or else the initial state. Blocks.
    pub fn open(host: Arc<Host>) -> io::Result<Self> {
        let config = &host.config;
        let network = config.network.clone();
        // The registry's files count against the relay's disk budget, but it is the messages that must give way.
        let storage = config.storage.clone().with_budget(u64::MAX);
        let storage =
            storage.with_strict_reads(!host.discard_guard.permits_discard(host.directory.borrow().replicas()));
        let log = LogStore::open(storage.clone())?;
        Ok(Self {
            peers: Arc::new(Peers::new(host.id, host.outbound.clone())),
            log,
            signer: Mutex::new(Signer::new(config.keys.clone(), &network)),
            signing_record: SigningRecord::open(storage.clone())?,
            machine: StateMachine::open(network, storage, config.bulk_load_file.as_deref())?,
            raft: watch::Sender::new(None),
            recovery: Recovery::new(),
            interruption_limits: InterruptionLimits::new(),
            download_lock: tokio::sync::Mutex::default(),
            head: watch::Sender::new(None),
            replay_cache: ReplayCache::default(),
            confirmations: Mutex::default(),
            failures: Mutex::default(),
            backup_time: Mutex::new(Instant::now()),
            load_reports: (Instant::now(), Mutex::default()),
            progress: Mutex::default(),
            broadcast_limiter: BroadcastLimiter::new(),
            comparisons: Mutex::default(),
            comparison_limiter: BroadcastLimiter::new(),
            upgrade_log_limit: RateLimit::new(UPGRADE_LOG_INTERVAL),
            call_limiter: CallLimiter::default(),
            submissions: SingleFlight::new(),
            host,
        })
    }

    /// Runs until the replica is shut down.
    pub async fn run(self: Arc<Self>) {
        let run_raft_without_conflict = async {
            let mut has_conflict = self.host.fork_guard.has_conflict.subscribe();
            loop {
                tokio::select! {
                    biased;
                    _ = async { has_conflict.wait_for(|&has_conflict| has_conflict).await.is_ok() } => {}
                    never = self.supervise_raft() => match never {},
                }
                self.host.has_failed.store(true, Ordering::Relaxed);
                self.stop_raft().await;
                // After a restore, the operator can name this relay as a successor.
                has_conflict.wait_for(|&has_conflict| !has_conflict).await.ok();
                self.host.has_failed.store(false, Ordering::Relaxed);
            }
        };
        let loops = async {
            tokio::join!(
                self.send_heartbeats(),
                self.sign_checkpoints(),
                self.save_snapshots(),
                self.maintain_backup(),
                run_raft_without_conflict
            )
        };
        self.host.shutdown.run_until_cancelled(loops).await;
        self.stop_raft().await;
    }

    /// Returns Raft if it runs.
    pub fn get_raft(&self) -> Option<Raft> {
        self.raft.borrow().clone()
    }

    /// Returns whether this replica believes that it is the Raft leader.
    pub fn is_leader(&self) -> bool {
        self.get_raft().is_some_and(|raft| raft.is_leader())
    }

    /// Reads the applied state. `read` delays the state machine, so it must be short.
    pub fn read_registry<T>(&self, read: impl FnOnce(&Registry) -> T) -> T {
        read(&self.machine.applied.borrow().registry)
    }

    /// Returns the height of the newest signed checkpoint, or 0.
    pub fn get_signed_height(&self) -> u64 {
        self.head.borrow().as_ref().map_or(0, Head::get_height)
    }

    /// Returns the last Raft membership in the log or snapshot, committed or not.
    pub fn find_membership(&self) -> Option<Membership> {
        let in_log = self.log.read_log().find_membership().cloned();
        in_log.or_else(|| Some(self.machine.snapshots.get_current()?.meta.last_membership.membership().clone()))
    }

    /// Returns the latest time that the clocks of a signing quorum have reached, if so many replicas are reachable.
    pub fn get_quorum_time(&self) -> Option<Timestamp> {
        let quorum = self.host.directory.borrow().replicas().signing_quorum();
        let times_ms = self.peers.list_reachable().values().map(|heartbeat| heartbeat.time_ms).collect();
        compute_majority_floor(times_ms, quorum).map(Timestamp)
    }

    /// Returns the greatest value that the heartbeats of a majority of the replicas reach.
    pub fn compute_heartbeat_floor(&self, get_value: impl Fn(&Heartbeat) -> u64) -> Option<u64> {
        let majority = self.host.directory.borrow().replicas().majority();
        compute_majority_floor(self.peers.list_reachable().values().map(get_value).collect(), majority)
    }

    /// Returns how long the fastest majority of the reachable replicas takes for a write, up to [`MAX_WRITE_DURATION`].
    pub fn get_majority_write_duration(&self) -> Duration {
        let majority = self.host.directory.borrow().replicas().majority();
        let heartbeats = self.peers.list_reachable();
        let mut durations_ms = Vec::from_iter(heartbeats.values().map(|heartbeat| heartbeat.write_duration_ms));
        durations_ms.sort_unstable();
        MAX_WRITE_DURATION.min(Duration::from_millis(durations_ms.get(majority - 1).copied().unwrap_or(0)))
    }

    /// Records that the relay `from` holds the chain up to `height`.
    pub fn record_confirmation(&self, from: RelayId, height: u64) {
        self.confirmations.lock().record_height(from, height, Instant::now());
    }

    /// Sends this relay the signed checkpoints above `height`, or the newest one with its tree.
    pub fn send_updates_after(&self, height: u64) {
        let complete_checkpoints = self.signer.lock().list_signed_after(height);
        let messages = match complete_checkpoints {
            Some(complete_checkpoints) => complete_checkpoints.iter().map(|committed| committed.to_update()).collect(),
            None => Vec::from_iter(
                self.head.borrow().as_ref().filter(|head| head.get_height() > height).map(Head::to_snapshot),
            ),
        };
        for message in messages {
            self.host.send_chain_message(self.host.id, message);
        }
    }

    /// Handles a message from another replica.
    pub fn handle_replication(self: &Arc<Self>, from: RelayId, encoded: &[u8]) {
        if !self.peers.is_trusted(from) {
            return self.answer_standby(from, encoded);
        }
        let message = match decode_message(encoded) {
            Ok(Some(message)) => message,
            Ok(None) => return,
            Err(error) if error.code == RejectionCode::UpgradeRequired && self.upgrade_log_limit.try_acquire(from) => {
                return tracing::error!(%from, %error, "this replica cannot follow another");
            }
            Err(error) => return tracing::debug!(%from, %error, "cannot decode a replication message"),
        };
        match message {
            message if !message.has_valid_log_indices() => {}
            Message::Request { request, .. } if !self.admit_peer_request(from, &request) => {}
            Message::Request { id, request } => self.handle_peer_request(from, id, request, encoded.len()),
            Message::Response { id, response } => self.peers.handle_response(from, id, response),
            Message::Heartbeat(heartbeat) if !heartbeat.observation.is_well_formed(from) => {}
            Message::Heartbeat(_) | Message::Signatures(_) if !self.broadcast_limiter.admit_message(from) => {}
            Message::Heartbeat(heartbeat) => {
                let signatures = heartbeat.unsigned_height.map(|height| self.signer.lock().list_signatures(height));
                if let Some(signatures) = signatures.filter(|signatures| !signatures.is_empty()) {
                    self.peers.send_message(from, &Message::Signatures(signatures));
                }
                self.peers.record_heartbeat(from, heartbeat);
            }
            Message::Signatures(signatures) => {
                self.signer.lock().add_signatures(from, signatures);
                self.advance_signer();
            }
            Message::Proposal(_) | Message::Comparison { .. } if !self.comparison_limiter.admit_message(from) => {}
            Message::Proposal(proposal) => {
                let own = self.read_registry(|registry| find_nearest_id(registry.get_checkpoints(), proposal.height));
                let own = own.filter(|_| !self.detect_fork());
                let signatures = match own == Some(proposal) {
                    true => Vec::new(),
                    false => self.signer.lock().list_highest_signatures(proposal.height),
                };
                self.peers.send_message(from, &Message::Comparison { proposal, own, signatures });
                self.comparisons.lock().record_proposal(from, proposal);
                self.advance_signer();
            }
            Message::Comparison { proposal, own, signatures } => {
                let (was_split, signed_height) = (self.is_split(), self.get_signed_height());
                let checkpoints = self.read_registry(|registry| registry.get_checkpoints().clone());
                self.comparisons.lock().record_answer(&checkpoints, signed_height, from, proposal, own);
                self.comparisons.lock().record_signatures(&checkpoints, signatures);
                if !was_split && self.is_split() {
                    tracing::error!(
                        height = proposal.height,
                        "two replicas have other checkpoints; this relay's replica signs nothing while they do"
                    );
                }
                self.advance_signer();
            }
        }
    }

    /// Tells the other replicas this one's state.
    pub fn send_heartbeat(&self) {
        let vote = self.log.read_log().vote;
        let applied_end = self.machine.applied.borrow().meta.last_log_id;
        let heartbeat = Heartbeat {
            time_ms: self.host.get_time().0,
            recovery_id: (!self.has_recovered()).then_some(self.recovery.id),
            vote,
            applied_end,
            snapshot_number: self.machine.snapshots.get_target_or_current().map(|snapshot| snapshot.get_number()),
            signed_height: self.get_signed_height(),
            unsigned_height: self.signer.lock().get_unsigned_height(),
            observation: self.sign_observation(),
            stalled_leader_id: self.get_stalled_leader_id().map(|id| id.0),
            write_duration_ms: self.log.get_last_write_duration().as_millis() as u64,
            connected_leader_id: self.get_connected_leader_id().map(|id| id.0),
        };
        self.peers.record_heartbeat(self.host.id, heartbeat.clone());
        self.peers.broadcast_message(&Message::Heartbeat(heartbeat));
    }

    /// Returns the relay's directory or the applied one, whichever has the newer replica set.
    pub fn get_newest_directory(&self) -> Arc<Directory> {
        let applied = self.read_registry(|registry| registry.get_directory().clone());
        std::cmp::max_by_key(self.host.directory.borrow().clone(), applied, |directory| directory.replicas().version())
    }

    async fn send_heartbeats(&self) -> Infallible {
        loop {
            self.peers.set_trusted(self.list_replica_ids());
            self.comparisons.lock().allow_repeat();
            self.advance_signer();
            self.send_heartbeat();
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// During a replacement the newest replica set and the Raft membership differ, and both take part. The membership
    /// has the successor as a learner.
    fn list_replica_ids(&self) -> BTreeSet<RelayId> {
        let memberships = self.list_memberships();
        let nodes = memberships.iter().flat_map(Membership::nodes).map(|(&id, ())| RelayId(id));
        self.get_newest_directory().replicas().ids().chain(nodes).collect()
    }

    /// Returns the replicas, and then each replaced one whose vote Raft may still need.
    pub(super) fn list_replicas_and_voters(&self) -> Vec<RelayId> {
        let (directory, memberships) = (self.get_newest_directory(), self.list_memberships());
        let voter_ids = BTreeSet::from_iter(memberships.iter().flat_map(Membership::voter_ids).map(RelayId));
        directory
            .replicas()
            .ids()
            .chain(voter_ids.into_iter().filter(|&id| !directory.replicas().contains(id)))
            .collect()
    }

    fn list_memberships(&self) -> Vec<Membership> {
        self.find_membership().into_iter().chain(self.recovery.get_reported_membership()).collect()
    }

    fn sign_observation(&self) -> SignedObservation {
        let (now, signed_height) = (self.host.get_time(), self.get_signed_height());
        self.read_registry(|registry| {
            let (directory, mut confirmations) = (registry.get_directory(), self.confirmations.lock());
            confirmations.track_relays(directory, Instant::now(), now.epoch());
            // An `UpgradeOrder` cannot store findings.
            let findings = (!registry.needs_upgrade()).then(|| self.collect_findings(registry, &confirmations));
            let findings = findings.unwrap_or_default().encode_to_vec();
            debug_assert!(findings.len() <= MAX_FINDINGS_BYTES, "the other replicas would ignore the heartbeat");
            let observation = Observation {
                time_ms: now.0,
                confirmed_height: confirmations.compute_confirmed_height(
                    directory,
                    now,
                    registry.get_lease_end_epoch(),
                ),
                signed_height,
                dead_relay_ids: Vec::new(),
                findings: findings.into(),
            };
            registry.sign_observation(&self.host.config.keys, observation)
        })
    }

    async fn sign_checkpoints(&self) -> Infallible {
        let mut applied = self.machine.applied.subscribe();
        loop {
            let checkpoints = self.read_registry(|registry| registry.get_checkpoints().clone());
            let height = checkpoints.back().map_or(0, |committed| committed.checkpoint.height);
            self.advance_signer();
            if let Err(error) = self.signing_record.record_chain(&checkpoints, self.get_signed_height()).await {
                tracing::error!(%error, height, "cannot record the checkpoint, so this replica does not sign it yet");
            }
            self.advance_signer();
            timeout(RESTART_DELAY, applied.wait_for(|applied| applied.registry.get_height() != height)).await.ok();
        }
    }

    /// Returns whether two replicas have other checkpoints than this one, whose state is then in doubt.
    pub fn is_split(&self) -> bool {
        let peer_ids = self.list_compared_ids();
        self.comparisons.lock().is_split(&peer_ids)
    }

    /// Returns the other signers whose heartbeats arrive.
    fn list_compared_ids(&self) -> BTreeSet<RelayId> {
        let directory = self.read_registry(|registry| registry.get_directory().clone());
        let is_other_signer = |&id: &RelayId| id != self.host.id && directory.replicas().contains(id);
        self.peers.list_reachable().into_keys().filter(is_other_signer).collect()
    }

    /// Proposes the last of `checkpoints` if necessary, and returns the height up to which the other replicas let this one sign.
    fn compare_checkpoints(&self, checkpoints: &VecDeque<Arc<CommittedCheckpoint>>) -> u64 {
        let (peer_ids, signed_height) = (self.list_compared_ids(), self.get_signed_height());
        let mut comparisons = self.comparisons.lock();
        let accepted_height = comparisons.compute_accepted_height(checkpoints, signed_height, &peer_ids);
        if let Some(proposal) = comparisons.take_proposal(checkpoints, accepted_height) {
            self.peers.broadcast_message(&Message::Proposal(proposal));
        }
        accepted_height
    }

    fn advance_signer(&self) {
        let checkpoints = self.read_registry(|registry| registry.get_checkpoints().clone());
        if self.detect_fork() {
            return self.signer.lock().forget_checkpoints();
        }
        let relay_height = self.host.get_chain_height();
        let accepted_height = self.compare_checkpoints(&checkpoints);
        let signable_height = self.signing_record.get_signable_height(&checkpoints, self.get_signed_height());
        // The lock is held while sending, so that the relay gets the checkpoints in order.
        let mut signer = self.signer.lock();
        let progress =
            signer.advance(&checkpoints, self.host.get_time(), relay_height, accepted_height, signable_height);
        if progress.is_restored {
            self.head.send_replace(None);
        }
        if !progress.own_signatures.is_empty() {
            self.peers.broadcast_message(&Message::Signatures(progress.own_signatures));
        }
        for checkpoint in progress.complete_checkpoints {
            if checkpoint.committed.checkpoint.height > relay_height {
                self.host.send_chain_message(self.host.id, checkpoint.to_update());
            }
            if let Some(tree) = checkpoint.committed.tree.clone() {
                self.head.send_replace(Some(Head { checkpoint, tree }));
            }
        }
    }

    /// Recovers once, at its start. After a storage error the log in memory is still what this replica has
    /// acknowledged, so Raft starts again from it as soon as the disk takes writes.
    async fn supervise_raft(self: &Arc<Self>) -> Infallible {
        self.recover_log().await;
        let mut last_error = None;
        loop {
            let Err(error) = self.run_raft().await;
            self.host.has_failed.store(true, Ordering::Relaxed);
            let had_started = self.stop_raft().await;
            let error = Some(error.to_string());
            if had_started || error != last_error {
                tracing::error!(error, "the registry replica has stopped and will retry");
            }
            last_error = error;
            if self.machine.snapshots.is_damaged()
                && let Err(error) = self.repair_snapshot().await
            {
                tracing::warn!(%error, "cannot repair the registry snapshot yet");
            }
            sleep(RESTART_DELAY).await;
        }
    }

    async fn run_raft(self: &Arc<Self>) -> io::Result<Infallible> {
        if self.host.has_failed.load(Ordering::Relaxed) {
            self.scrub_segments().await?;
        }
        self.log.align_with_snapshot(self.machine.snapshots.get_current_end()).await?;
        let is_new = self.log.read_log().get_last_log_id().is_none();
        let (config, network) = (Arc::new(raft::make_config()), RaftNetwork(self.clone()));
        let raft = Raft::new(self.host.id.0, config, network, self.log.clone(), self.machine.clone())
            .await
            .map_err(io::Error::other)?;
        self.raft.send_replace(Some(raft.clone()));
        if is_new {
            let voter_ids: BTreeSet<u32> = self.machine.network.genesis.replicas().ids().map(|id| id.0).collect();
            // This fails if another replica's campaign has arrived first, which then initializes this one.
            raft.initialize(voter_ids).await.ok();
        }
        self.host.has_failed.store(false, Ordering::Relaxed);
        tracing::info!("the registry replica is running");
        let wait = raft.wait(None);
        tokio::select! {
            _ = wait.metrics(|metrics| metrics.running_state.is_err(), "stopped") => {}
            never = self.lead_when_elected(&raft) => match never {},
            never = self.monitor_progress(&raft) => match never {},
            never = self.campaign_when_leaderless(&raft) => match never {},
            error = self.maintain_storage(&raft) => return Err(error),
        }
        Err(raft.is_initialized().await.map_or_else(io::Error::other, |_| io::Error::other("Raft has stopped")))
    }

    /// Returns whether Raft was running.
    async fn stop_raft(&self) -> bool {
        let Some(raft) = self.raft.send_replace(None) else { return false };
        if let Err(error) = raft.shutdown().await {
            tracing::error!(%error, "Raft did not stop cleanly");
        }
        true
    }
}
