//! Finds a leader that still sends heartbeats but makes no progress.
//!
//! A replica names such a leader in its heartbeats. Two followers' word deposes it, because one may lie, and so does
//! its own. Every replica then ignores its appends and campaigns for a while, and `election.rs` elects another.
//!
//! A leader without links to a majority still holds the lease of each follower that it reaches, whose vote the rest may
//! need. Such a follower deposes it on the leader's word, or on its own complaint if another replica has lost the leader.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::rt::WatchReceiver;
use selkie_protocol::RelayId;
use tokio::time::{Instant, sleep, timeout};

use super::messages::PeerRequest;
use super::node::Node;
use super::raft_network::VOTE_TIMEOUT;
use crate::raft::Raft;
use crate::state::Registry;

/// Raft handles no message while it writes to the disk. It is stalled once it has handled none for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A replica that has stalled this recently is no better than a stalled leader. It writes at least once in an epoch.
const STALL_MEMORY: Duration = Duration::from_secs(120);
/// After a stall of this duration, the replica counts as stopped until Raft handles a message again.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);
/// A leader sends an append at least once in each round trip.
const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a checkpoint or a step of a replacement may be due. It exceeds an election and a commit at round trips of 2 s.
const DUTY_TIMEOUT: Duration = Duration::from_secs(8);
const DUTY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// From an entry's arrival to a signed checkpoint with its change. It leaves the rest of 10 s to an election.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);
const PUBLICATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A complaint lasts until the next replica that the relay asks, 3 s later, has the same cause.
const COMPLAINT_LIFETIME: Duration = Duration::from_secs(8);
/// Long enough for an election, and short because a majority may need the deposed replica.
const DEPOSITION_LIFETIME: Duration = Duration::from_secs(6);
/// An overload delays every leader, and must not be prolonged by one election after another.
const MIN_DEPOSITION_INTERVAL: Duration = Duration::from_secs(20);
/// Where a majority's writes stall, a leader gets the time of this many for a checkpoint. A new one needs about ten.
const CHECKPOINT_WRITE_COUNT: u32 = 20;
/// How long a replica may report no connection to the leader. After an election, that takes two heartbeats to change.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One replica's judgement of its leaders.
#[derive(Default)]
pub struct Progress {
    /// The leader that this replica has last found stalled, and until when it says so.
    complaint: Option<(RelayId, Instant)>,
    /// The last deposed leader, and since when.
    deposition: Option<(RelayId, Instant)>,
    last_stall_time: Option<Instant>,
    /// For how long the running Raft has handled no message.
    stall_duration: Duration,
    /// The appends that have arrived from the leader of their time.
    append_count: u64,
}

impl Node {
    /// Returns the leader that Raft follows, which may be this replica.
    pub fn get_leader_id(&self) -> Option<RelayId> {
        self.get_raft()?.server_metrics().borrow_watched().current_leader.map(RelayId)
    }

    /// Returns the leader, if its heartbeats arrive. A silent one is `election.rs`'s case: complaints about it would
    /// outlast a partition, and depose a leader that has worked throughout.
    fn get_reachable_leader_id(&self) -> Option<RelayId> {
        self.get_leader_id().filter(|id| self.peers.list_reachable().contains_key(id))
    }

    /// Returns the leader if its heartbeats arrive. For the leader itself, those of a majority must say the same.
    pub fn get_connected_leader_id(&self) -> Option<RelayId> {
        let (own_id, heartbeats) = (self.host.id, self.peers.list_reachable());
        let is_connected = |id| {
            id == own_id || heartbeats.get(&id).is_some_and(|heartbeat| heartbeat.connected_leader_id == Some(own_id.0))
        };
        self.get_reachable_leader_id().filter(|&id| id != own_id || self.is_majority(is_connected))
    }

    /// Returns the running replicas, the leader included, that report no connection to the leader. Returns none unless
    /// a majority runs without the leader.
    fn list_disconnected_ids(&self) -> Vec<RelayId> {
        let (Some(leader_id), mut heartbeats) = (self.get_reachable_leader_id(), self.peers.list_reachable()) else {
            return Vec::new();
        };
        heartbeats.retain(|_, heartbeat| heartbeat.recovery_id.is_none());
        let has_majority = self.is_majority(|id| id != leader_id && heartbeats.contains_key(&id));
        heartbeats.retain(|_, heartbeat| has_majority && heartbeat.connected_leader_id != Some(leader_id.0));
        heartbeats.into_keys().collect()
    }

    /// Returns the leader that this replica complains about.
    pub fn get_stalled_leader_id(&self) -> Option<RelayId> {
        self.progress
            .lock()
            .complaint
            .filter(|&(_, end_time)| Instant::now() < end_time)
            .map(|(leader_id, _)| leader_id)
    }

    /// Returns whether a write blocks Raft without failing, which no storage error reports.
    pub fn is_hung(&self) -> bool {
        self.progress.lock().stall_duration >= HANG_TIMEOUT
    }

    /// Returns whether `relay_id` may neither lead nor campaign now.
    pub fn is_deposed(&self, relay_id: RelayId) -> bool {
        self.progress.lock().deposition.is_some_and(|(id, time)| id == relay_id && time.elapsed() < DEPOSITION_LIFETIME)
    }

    /// Counts the leader's appends. Returns `false` if `request` would let a deposed `sender` lead or campaign.
    pub fn admit_peer_request(&self, sender: RelayId, request: &PeerRequest) -> bool {
        let is_append = matches!(request, PeerRequest::Append(_) | PeerRequest::CatchUp { .. });
        if is_append && self.get_leader_id() == Some(sender) {
            self.progress.lock().append_count += 1;
        }
        let is_campaign = matches!(request, PeerRequest::PreVote(_) | PeerRequest::Vote(_));
        !((is_append || is_campaign) && self.is_deposed(sender))
    }

    /// Complains that `leader_id` has left work undone for too long, if it is still this follower's leader.
    pub fn report_stalled_leader(&self, leader_id: Option<RelayId>) {
        // A replica that lags behind the majority is itself the cause.
        if self.compute_heartbeat_floor(|heartbeat| heartbeat.signed_height) > Some(self.get_signed_height()) {
            return;
        }
        if let Some(leader_id) =
            leader_id.filter(|&id| id != self.host.id && Some(id) == self.get_reachable_leader_id())
        {
            self.progress.lock().complaint = Some((leader_id, Instant::now() + COMPLAINT_LIFETIME));
        }
    }

    /// Watches this replica's Raft, the leader's duties and the other replicas' complaints.
    pub async fn monitor_progress(&self, raft: &Raft) -> Infallible {
        let find_due_checkpoint = || self.is_checkpoint_due(Duration::MAX, false).then(|| self.get_signed_height());
        tokio::select! {
            never = self.monitor_raft(raft) => never,
            never = self.monitor_duty(DUTY_TIMEOUT, find_due_checkpoint) => never,
            never = self.monitor_duty(APPEND_TIMEOUT, || Some(self.progress.lock().append_count)) => never,
            never = self.monitor_duty(DUTY_TIMEOUT, || self.plan_replacement_step()) => never,
            never = self.monitor_publication() => never,
            never = self.monitor_checkpoint_rate() => never,
            never = self.monitor_complaints() => never,
        }
    }

    async fn monitor_raft(&self, raft: &Raft) -> Infallible {
        loop {
            let mut probe = std::pin::pin!(raft.is_initialized());
            let start_time = Instant::now();
            self.progress.lock().stall_duration = Duration::ZERO;
            while timeout(STALL_TIMEOUT, &mut probe).await.is_err() {
                self.progress.lock().stall_duration = start_time.elapsed();
                self.progress.lock().last_stall_time = Some(Instant::now());
                if self.is_leader() {
                    self.progress.lock().complaint = Some((self.host.id, Instant::now() + STALL_TIMEOUT));
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// `find_due_work` returns a value that changes whenever the leader finishes some of that work.
    async fn monitor_duty<T: PartialEq>(
        &self,
        duty_timeout: Duration,
        find_due_work: impl Fn() -> Option<T>,
    ) -> Infallible {
        let (mut last_state, mut repeat_count) = (None, 0);
        loop {
            let state = self.get_reachable_leader_id().zip(find_due_work());
            repeat_count = if state == last_state { repeat_count + 1 } else { 0 };
            if DUTY_CHECK_INTERVAL * repeat_count >= duty_timeout {
                self.report_stalled_leader(state.as_ref().map(|&(leader_id, _)| leader_id));
            }
            last_state = state;
            sleep(DUTY_CHECK_INTERVAL).await;
        }
    }

    /// Times the commit, the checkpoint and the signatures together, so that a leader cannot delay each by its own timeout.
    async fn monitor_publication(&self) -> Infallible {
        // The log's length at each check under this leader, and the height that covers it once it is applied.
        let mut samples: VecDeque<(u64, Option<u64>)> = VecDeque::new();
        let mut last_leader_id = None;
        loop {
            let leader_id = self.get_reachable_leader_id();
            if std::mem::replace(&mut last_leader_id, leader_id) != leader_id {
                samples.clear();
            }
            samples.push_back((self.log.read_log().get_last_log_id().next_index(), None));
            let applied_count = self.machine.applied.borrow().meta.last_log_id.next_index();
            let covering_height = self.read_registry(Registry::get_covering_height);
            for (_, height) in samples.iter_mut().filter(|(entry_count, _)| *entry_count <= applied_count) {
                height.get_or_insert(covering_height);
            }
            if PUBLICATION_CHECK_INTERVAL * samples.len() as u32 > PUBLICATION_TIMEOUT
                && let Some((_, height)) = samples.pop_front()
                && height.is_none_or(|height| height > self.get_signed_height())
            {
                self.report_stalled_leader(leader_id);
            }
            sleep(PUBLICATION_CHECK_INTERVAL).await;
        }
    }

    /// A flood of checkpoints would keep relays from following the chain, and shorten their history.
    async fn monitor_checkpoint_rate(&self) -> Infallible {
        loop {
            let (leader_id, height) = (self.get_leader_id(), self.read_registry(Registry::get_height));
            sleep(DUTY_CHECK_INTERVAL).await;
            if self.read_registry(|registry| registry.get_height() > height + 1 && registry.has_excess_checkpoints()) {
                self.report_stalled_leader(leader_id);
            }
        }
    }

    async fn monitor_complaints(&self) -> Infallible {
        let (mut last_state, mut progress_time) = ((None, 0), Instant::now());
        let mut disconnection_times = BTreeMap::new();
        loop {
            let state = (self.get_leader_id(), self.get_signed_height());
            if std::mem::replace(&mut last_state, state) != state {
                progress_time = Instant::now();
                disconnection_times.clear();
            }
            let add_start_time = |id| (id, disconnection_times.get(&id).copied().unwrap_or_else(Instant::now));
            disconnection_times = self.list_disconnected_ids().into_iter().map(add_start_time).collect();
            // Slow disks delay every leader.
            let write_duration = self.get_majority_write_duration();
            if let Some(leader_id) = self.get_leader_id().filter(|&id| id != self.host.id)
                && (write_duration < STALL_TIMEOUT || progress_time.elapsed() > write_duration * CHECKPOINT_WRITE_COUNT)
                && self.is_deposition_due(leader_id, &disconnection_times).await
            {
                tracing::warn!(%leader_id, "the registry's leader makes no progress; electing another");
                self.progress.lock().deposition = Some((leader_id, Instant::now()));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// `disconnection_times` has since when each replica has reported no connection to `leader_id`.
    async fn is_deposition_due(&self, leader_id: RelayId, disconnection_times: &BTreeMap<RelayId, Instant>) -> bool {
        let Progress { deposition, last_stall_time, .. } = *self.progress.lock();
        if deposition.is_some_and(|(_, time)| time.elapsed() < MIN_DEPOSITION_INTERVAL) {
            return false;
        }
        let mut complaints = self.peers.list_reachable();
        complaints.retain(|_, heartbeat| heartbeat.stalled_leader_id == Some(leader_id.0));
        let is_healthy = last_stall_time.is_none_or(|time| time.elapsed() >= STALL_MEMORY);
        let has_admitted_stall = complaints.remove(&leader_id).is_some();
        let is_disconnected = disconnection_times.iter().any(|(&id, time)| {
            time.elapsed() >= DISCONNECTION_TIMEOUT && (id == leader_id || complaints.contains_key(&self.host.id))
        });
        has_admitted_stall && is_healthy && self.is_own_disk_fast().await
            || (complaints.len() >= 2 || is_disconnected) && self.can_elect_without(leader_id).await
    }

    /// The leader writes first, so it reports a stall of all disks before any follower has noticed its own.
    async fn is_own_disk_fast(&self) -> bool {
        let is_fast = matches!(timeout(2 * STALL_TIMEOUT, self.log.probe_disk()).await, Ok(Ok(())));
        if !is_fast {
            self.progress.lock().last_stall_time = Some(Instant::now());
        }
        is_fast
    }

    /// Returns whether a majority answers well within the timeout of a vote. If not, an overload delays every replica, and
    /// a slow leader would be replaced by none.
    async fn can_elect_without(&self, leader_id: RelayId) -> bool {
        let reports = self.collect_reports(VOTE_TIMEOUT / 2).await;
        self.is_majority(|id| id == self.host.id || id != leader_id && reports.contains_key(&id))
    }
}
