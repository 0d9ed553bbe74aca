//! The leader's duties: cutting checkpoints and replacing replicas.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::rt::WatchReceiver;
use selkie_protocol::{RelayId, wire};
use tokio::time::{Instant, sleep, timeout};

use super::messages::Attestation;
use super::node::Node;
use super::signer::CLOCK_TOLERANCE;
use crate::raft::{Command, Raft};
use crate::state::AttestedCut;

/// The leader also checks whenever an entry is applied.
const CUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The requests that an election has delayed all reach the new leader within this time.
const TAKEOVER_PERIOD: Duration = Duration::from_secs(2);
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// An attempt to change the Raft membership starts again after this long, with the newest replica set.
const MEMBERSHIP_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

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
                let duties = async { tokio::join!(self.cut_checkpoints(raft), self.replace_replicas(raft)) };
                tokio::select! {
                    _ = wait.metrics(|latest| latest.vote != metrics.vote || !latest.state.is_leader(), "deposed") => {}
                    _ = duties => {}
                }
            } else {
                sleep(CUT_CHECK_INTERVAL).await;
            }
        }
    }

    async fn cut_checkpoints(&self, raft: &Raft) -> Infallible {
        let mut applied = self.machine.applied.subscribe();
        let takeover_end_time = Instant::now() + TAKEOVER_PERIOD;
        let mut last_cut_time: Option<Instant> = None;
        loop {
            let start_time = Instant::now();
            let elapsed = last_cut_time.map_or(Duration::MAX, |time| start_time - time);
            if self.is_cut_due(elapsed, start_time < takeover_end_time)
                && let Some(cut) = self.plan_cut()
                && raft.client_write(Command::AttestedCutV2(cut)).await.is_ok()
            {
                last_cut_time = Some(start_time);
            }
            timeout(CUT_CHECK_INTERVAL, applied.changed()).await.ok();
        }
    }

    fn plan_cut(&self) -> Option<AttestedCut> {
        let (now, heartbeats) = (self.get_majority_time()?, self.peers.list_reachable());
        let observations: Vec<_> = heartbeats.into_values().map(|heartbeat| heartbeat.observation).collect();
        self.read_registry(|registry| registry.make_attested_cut(now, &observations))
    }

    /// Returns whether the leader should cut a checkpoint, `elapsed` after its previous one.
    pub fn is_cut_due(&self, elapsed: Duration, is_new_leader: bool) -> bool {
        let (Some(now), signed_height) = (self.get_majority_time(), self.get_signed_height()) else { return false };
        let confirmed_height =
            self.compute_heartbeat_floor(|heartbeat| heartbeat.observation.observation.confirmed_height);
        self.read_registry(|registry| {
            // Replicas sign an old checkpoint only together with a timely one after it.
            let is_signing_stalled = registry.get_cuts().back().is_some_and(|cut| {
                cut.checkpoint.height > signed_height
                    && now.duration_since(cut.checkpoint.time).min(elapsed) > CLOCK_TOLERANCE / 2
            });
            is_signing_stalled || registry.is_cut_due(now, confirmed_height.unwrap_or(0), elapsed, is_new_leader)
        })
    }

    /// The handover comes first, because the checkpoint that publishes it is what starts the new replica.
    async fn replace_replicas(&self, raft: &Raft) -> Infallible {
        loop {
            if let Some(handover) = self.collect_handover().await {
                raft.client_write(Command::Handover(handover)).await.ok();
            }
            timeout(MEMBERSHIP_CHANGE_TIMEOUT, self.update_membership(raft)).await.ok();
            sleep(REPLICA_CHECK_INTERVAL).await;
        }
    }

    async fn collect_handover(&self) -> Option<wire::ReplicaHandover> {
        let (public_keys, directory) = self.read_registry(|registry| {
            Some((registry.get_next_replicas()?.clone(), registry.get_directory().clone()))
        })?;
        let replicas = directory.replicas();
        let attestation = Attestation::Handover { version: replicas.version() + 1, public_keys: public_keys.clone() };
        let is_valid = |signature: &_| replicas.is_handover_signature(&public_keys, signature);
        let signatures = self.collect_attestations(replicas, &attestation, is_valid).await?;
        Some(wire::ReplicaHandover { public_keys, signatures, restore_time_ms: 0 })
    }

    /// Makes the newest replica set the voters, once each new replica has the log and has applied it.
    async fn update_membership(&self, raft: &Raft) -> Option<()> {
        let replica_ids: BTreeSet<u32> =
            self.read_registry(|registry| registry.get_directory().replicas().ids().map(|id| id.0).collect());
        let stored = raft.server_metrics().borrow_watched().membership_config.clone();
        let membership = stored.membership();
        if membership.get_joint_config()[..] == [replica_ids.clone()] {
            return Some(());
        }
        let (heartbeats, signed_height) = (self.peers.list_reachable(), self.get_signed_height().max(1));
        for &id in replica_ids.iter().filter(|&&id| membership.voter_ids().all(|voter_id| voter_id != id)) {
            heartbeats.get(&RelayId(id)).filter(|heartbeat| heartbeat.recovery_id.is_none())?;
            raft.add_learner(id, (), true).await.ok()?;
            // Raft waits only for the entries to be stored. A replica reports a height once it has computed it too.
            while self.peers.list_reachable().get(&RelayId(id))?.signed_height < signed_height {
                sleep(REPLICA_CHECK_INTERVAL).await;
            }
        }
        raft.change_membership(replica_ids, false).await.ok()?;
        tracing::info!("the registry's voters are now the newest replica set");
        Some(())
    }
}
