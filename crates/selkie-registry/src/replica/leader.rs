//! The leader's duties: creating checkpoints and replacing replicas.

use std::convert::Infallible;
use std::time::Duration;

use openraft::{EntryPayload, ReadPolicy};
use selkie_protocol::wire::registry_request;
use tokio::time::{Instant, sleep, timeout};

use super::node::Node;
use super::signer::CLOCK_TOLERANCE;
use crate::raft::{Command, Entry, Raft};
use crate::state::{AttestedOrder, CHECKPOINT_INTERVAL, Reports, URGENT_CHECKPOINT_INTERVAL};

/// The leader also checks whenever an entry is applied.
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The requests that an election has delayed all reach the new leader within this time.
const TAKEOVER_PERIOD: Duration = Duration::from_secs(2);

impl Node {
    /// Performs the leader's duties in each term that this replica wins.
    pub async fn lead_when_elected(&self, raft: &Raft) -> Infallible {
        let wait = raft.wait(None);
        loop {
            // The applied state is current only once an entry of this term has committed.
            if let Ok(metrics) = wait.metrics(|metrics| metrics.state.is_leader(), "elected").await
                && raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
            {
                tracing::info!(term = metrics.current_term, "this replica leads the registry");
                let duties = async { tokio::join!(self.create_checkpoints(raft), self.replace_replicas(raft)) };
                tokio::select! {
                    _ = wait.metrics(|latest| latest.vote != metrics.vote || !latest.state.is_leader(), "deposed") => {}
                    _ = duties => {}
                }
            } else {
                sleep(CHECKPOINT_POLL_INTERVAL).await;
            }
        }
    }

    async fn create_checkpoints(&self, raft: &Raft) -> Infallible {
        let mut applied = self.machine.applied.subscribe();
        let takeover_end_time = Instant::now() + TAKEOVER_PERIOD;
        let mut last_order_time: Option<Instant> = None;
        loop {
            let start_time = Instant::now();
            let elapsed = last_order_time.map_or(Duration::MAX, |time| start_time - time);
            let is_slashing_due = elapsed >= URGENT_CHECKPOINT_INTERVAL && self.has_unapplied_slashing();
            if (is_slashing_due || self.is_checkpoint_due(elapsed, start_time < takeover_end_time))
                && let Some(attested) = self.plan_order()
                && let needs_upgrade = self.read_registry(|registry| registry.needs_upgrade())
                && let command = if needs_upgrade {
                    Command::UpgradeOrder(attested.remove_findings())
                } else {
                    Command::OrderV3(attested)
                }
                && raft.client_write(command).await.is_ok()
            {
                last_order_time = Some(start_time);
            }
            timeout(CHECKPOINT_POLL_INTERVAL, applied.changed()).await.ok();
        }
    }

    /// A slashing's checkpoint follows it into the log, without waiting for its commit.
    fn has_unapplied_slashing(&self) -> bool {
        let applied_end = self.machine.applied.borrow().meta.last_log_id;
        let is_slashing = |entry: &Entry| {
            matches!(&entry.payload, EntryPayload::Normal(Command::Request(request))
                if matches!(request.body, Some(registry_request::Body::Slash(_))))
        };
        self.log.read_log().list_entries_after(applied_end).is_some_and(|mut entries| entries.any(is_slashing))
    }

    fn plan_order(&self) -> Option<AttestedOrder> {
        let (now, heartbeats) = (self.get_quorum_time()?, self.peers.list_reachable());
        let observations: Vec<_> = heartbeats.into_values().map(|heartbeat| heartbeat.observation).collect();
        self.read_registry(|registry| registry.make_attested_order(now, &observations))
    }

    /// Returns whether the leader should create a checkpoint, `elapsed` after its previous one.
    pub fn is_checkpoint_due(&self, elapsed: Duration, is_new_leader: bool) -> bool {
        let (Some(now), signed_height) = (self.get_quorum_time(), self.get_signed_height()) else { return false };
        let confirmed_height =
            self.compute_heartbeat_floor(|heartbeat| heartbeat.observation.observation.confirmed_height);
        let heartbeats = self.peers.list_reachable();
        let findings = heartbeats.values().map(|heartbeat| &heartbeat.observation.observation.findings);
        self.read_registry(|registry| {
            let reports = Reports::decode(findings, registry.get_directory().replicas().majority());
            let are_findings_due = elapsed >= CHECKPOINT_INTERVAL
                && (registry.plan_marks(&reports) != registry.list_marked_relays()
                    || registry.are_findings_due(&reports));
            // Replicas sign an old checkpoint only together with a timely one after it.
            let is_signing_stalled = registry.get_checkpoints().back().is_some_and(|committed| {
                committed.checkpoint.height > signed_height
                    && now.duration_since(committed.checkpoint.time).min(elapsed) > CLOCK_TOLERANCE / 2
            });
            is_signing_stalled
                || are_findings_due
                || registry.is_checkpoint_due(now, confirmed_height.unwrap_or(0), elapsed, is_new_leader)
        })
    }
}
