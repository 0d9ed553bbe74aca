//! Replacing a replica through crashes, and the states in which version 0.2.0 could leave a registry.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, ReplicaPhase};
use selkie_protocol::{Rejection, RejectionCode, sign_handover};
use selkie_storage::MemoryDisk;
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::raft::log_store::LogStore;
use crate::raft::{Command, Entry, LogId, Membership};
use crate::replica::node::Node;
use crate::sign_command;
use crate::testing::{TestMember, encode_public_key};

/// Longer than a replacement, an election and a recovery together.
const SETTLE_TIME: Duration = Duration::from_secs(20);

pub fn make_replacement(cluster: &Cluster, old: usize, new: usize) -> Action {
    let [old_public_key, new_public_key] = [old, new].map(|index| encode_public_key(&cluster.get_keys(index)));
    Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key })
}

async fn cancel_replacement(cluster: &Cluster, sequence: u64) -> Result<(), Rejection> {
    cluster.run_command(sequence, Action::CancelReplacement(wire::CancelReplacement {})).await
}

fn collect_ids(cluster: &Cluster, indices: &[usize]) -> BTreeSet<u32> {
    indices.iter().map(|&index| cluster.get_keys(index).relay_id().0).collect()
}

fn get_applied_membership(node: &Node) -> Membership {
    node.machine.applied.borrow().meta.last_membership.membership().clone()
}

/// Waits until the relay `observer` has exactly `indices` as Raft's nodes, its voters and the published replicas.
pub async fn expect_replicas(cluster: &Cluster, observer: usize, indices: &[usize]) {
    let expected_ids = collect_ids(cluster, indices);
    let expected = Membership::new_with_defaults(vec![expected_ids.clone()], []);
    let is_settled = || {
        let node = cluster.get_replica(observer).and_then(|replica| replica.node.get().cloned());
        node.is_some_and(|node| get_applied_membership(&node) == expected)
            && BTreeSet::from_iter(cluster.get_directory().replicas().ids().map(|id| id.0)) == expected_ids
    };
    cluster.wait_until(&format!("the replicas are {indices:?}"), is_settled).await;
}

#[tokio::test(start_paused = true)]
async fn running_replica_is_replaced_while_two_others_are_down() {
    let cluster = Cluster::start().await;
    [3, 4].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.run_command(1, make_replacement(&cluster, 0, 5)).await.unwrap();
    expect_replicas(&cluster, 1, &[5, 1, 2, 3, 4]).await;
    cluster.kill_relay(0);
    cluster.register_member(&TestMember::new(1)).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn replacement_waits_for_a_dead_successor_and_can_be_cancelled() {
    let cluster = Cluster::start().await;
    assert_eq!(cancel_replacement(&cluster, 1).await.unwrap_err().code, RejectionCode::Conflict);
    [3, 4, 5].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.run_command(1, make_replacement(&cluster, 0, 5)).await.unwrap();
    sleep(SETTLE_TIME).await;
    let (leader, _) = cluster.find_leader().await;
    let vote = cluster.get_node(leader).make_report().vote;
    sleep(3 * SETTLE_TIME).await;
    assert_eq!(cluster.get_node(leader).make_report().vote, vote, "the leader was deposed");
    cluster.register_member(&TestMember::new(1)).await;
    let status = cluster.get_status(leader).await;
    let [old_id, new_id] = [0, 5].map(|index| Some(cluster.get_keys(index).relay_id().0));
    assert!(status.pending_replacement == Some(wire::PendingReplacement { old_id, new_id }));
    assert_eq!(BTreeSet::from_iter(status.voter_ids), collect_ids(&cluster, &[0, 1, 2, 3, 4]));

    cancel_replacement(&cluster, 2).await.unwrap();
    expect_replicas(&cluster, 1, &[0, 1, 2, 3, 4]).await;
    cluster.run_command(3, make_replacement(&cluster, 3, 6)).await.unwrap();
    expect_replicas(&cluster, 1, &[0, 1, 2, 6, 4]).await;
    cluster.run_command(4, make_replacement(&cluster, 4, 7)).await.unwrap();
    expect_replicas(&cluster, 1, &[0, 1, 2, 6, 7]).await;
    cluster.register_member(&TestMember::new(2)).await;
}

#[tokio::test(start_paused = true)]
async fn follower_that_missed_cancelled_replacements_catches_up() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    cluster.isolate_relays([followers[0], 5, 6, 7]);
    for (sequence, successor) in [(1, 5), (3, 6), (5, 7)] {
        cluster.run_command(sequence, make_replacement(&cluster, followers[1], successor)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        cancel_replacement(&cluster, sequence + 1).await.unwrap();
    }
    cluster.register_member(&TestMember::new(1)).await;
    cluster.isolate_relays([]);
    cluster.expect_member_count(0..5, 1).await;
}

#[tokio::test(start_paused = true)]
async fn one_replica_cannot_start_the_replica_of_another_relay() {
    let cluster = Cluster::start().await;
    let body = Some(wire::registry_message::Body::Replication(Default::default()));
    for sender in [0, 0, 6, 7] {
        let message = wire::RegistryMessage { body: body.clone() };
        cluster.get_replica(5).unwrap().handle_message(cluster.get_keys(sender).relay_id(), message);
    }
    sleep(SETTLE_TIME).await;
    assert_eq!(cluster.get_replica(5).unwrap().get_member_count(), None);
}

/// What the first leader has reached in a replacement.
#[derive(Clone, Copy, Debug)]
enum Stage {
    Named,
    LearnerLogged,
    SuccessorRunning,
    HandoverApplied,
    HandoverPublished,
    JointLogged,
    VotersLogged,
}

fn has_reached_stage(cluster: &Cluster, leader: &Arc<Node>, stage: Stage) -> bool {
    let (logged, successor_id) = (leader.find_membership().unwrap(), cluster.get_keys(5).relay_id().0);
    let is_voter = logged.voter_ids().any(|id| id == successor_id);
    match stage {
        Stage::Named => leader.read_registry(|registry| registry.get_command_sequence()) == 1,
        Stage::LearnerLogged => logged.get_node(&successor_id).is_some(),
        Stage::SuccessorRunning => cluster.is_running(5),
        Stage::HandoverApplied => leader.read_registry(|registry| registry.get_directory().replicas().version()) == 1,
        Stage::HandoverPublished => cluster.get_directory().replicas().version() == 1,
        Stage::JointLogged => is_voter,
        Stage::VotersLogged => is_voter && logged.get_joint_config().len() == 1,
    }
}

/// Crashes one relay at `stage`, beside a replica that is down throughout. The registry must work without both, and
/// finish this replacement and another once the crashed relay is back.
async fn crash_during_replacement(stage: Stage, select_victim: fn(usize, &[usize]) -> usize, is_wiped: bool) {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let (old, dead, victim) = (followers[0], followers[1], select_victim(leader, &followers));
    println!("relay {victim} crashes at {stage:?}; leader {leader}, old {old}, is_wiped {is_wiped}");
    cluster.kill_relay(dead);
    let leader_node = cluster.get_node(leader);
    let crash_victim = async {
        cluster.wait_until("the stage is reached", || has_reached_stage(&cluster, &leader_node, stage)).await;
        cluster.replace_disk(victim, if is_wiped { MemoryDisk::new() } else { cluster.copy_disk(victim) });
    };
    tokio::join!(cluster.run_command(1, make_replacement(&cluster, old, 5)), crash_victim).0.unwrap();
    cluster.register_member(&TestMember::new(1)).await;
    sleep(SETTLE_TIME).await;
    cluster.register_member(&TestMember::new(2)).await;

    cluster.start_relay(victim);
    expect_replicas(&cluster, followers[3], &[leader, 5, dead, followers[2], followers[3]]).await;
    cluster.run_command(2, make_replacement(&cluster, dead, 6)).await.unwrap();
    expect_replicas(&cluster, followers[3], &[leader, 5, 6, followers[2], followers[3]]).await;
    [old, leader, followers[2]].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.register_member(&TestMember::new(3)).await;
    cluster.expect_member_count([5, 6, followers[3]], 3).await;
    cluster.get_chain();
    (0..9).for_each(|index| cluster.kill_relay(index));
}

#[tokio::test(start_paused = true)]
async fn forced_recovery_resumes_a_replaced_replica_that_is_still_a_voter() {
    let cluster = Cluster::start().await;
    [3, 4].into_iter().for_each(|index| cluster.kill_relay(index));
    let restart_replica = async {
        let is_published = || cluster.get_directory().replicas().version() == 1;
        cluster.wait_until("the handover is published", is_published).await;
        cluster.replace_disk(0, cluster.copy_disk(0));
        cluster.start_relay(0);
    };
    tokio::join!(cluster.run_command(1, make_replacement(&cluster, 0, 5)), restart_replica).0.unwrap();
    sleep(SETTLE_TIME).await;
    assert!(!cluster.is_running(0));
    let recovery_ids = cluster.get_status(1).await.replicas.iter().map(|replica| replica.recovery_id).collect();
    cluster.run_command(2, Action::ForceRecovery(wire::ForceRecovery { recovery_ids })).await.unwrap();
    expect_replicas(&cluster, 1, &[5, 1, 2, 3, 4]).await;
    cluster.register_member(&TestMember::new(1)).await;
    assert_eq!(cluster.get_status(1).await.replicas.len(), 5);
    cluster.get_chain();
}

async fn crash_at_every_stage(select_victim: fn(usize, &[usize]) -> usize, is_wiped: bool) {
    use Stage::*;
    for stage in [Named, LearnerLogged, SuccessorRunning, HandoverApplied, HandoverPublished, JointLogged, VotersLogged]
    {
        crash_during_replacement(stage, select_victim, is_wiped).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_survives_a_crash_of_the_successor_at_every_stage() {
    crash_at_every_stage(|_, _| 5, false).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_survives_a_wipe_of_the_successor_at_every_stage() {
    crash_at_every_stage(|_, _| 5, true).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_survives_a_crash_of_the_leader_at_every_stage() {
    crash_at_every_stage(|leader, _| leader, false).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_survives_a_crash_of_the_replaced_replica_at_every_stage() {
    crash_at_every_stage(|_, followers| followers[0], false).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_survives_a_crash_of_another_follower_at_every_stage() {
    crash_at_every_stage(|_, followers| followers[2], false).await;
}

/// Appends to the stopped replicas' logs what the leader of version 0.2.0 wrote.
struct OldLog {
    cluster: Cluster,
    replica_indices: Vec<usize>,
    handover_count: u32,
    payloads: Vec<EntryPayload<Command, Membership>>,
}

impl OldLog {
    async fn stop_cluster() -> Self {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        sleep(Duration::from_secs(2)).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
        Self { cluster, replica_indices: Vec::from_iter(0..5), handover_count: 0, payloads: Vec::new() }
    }

    fn add_command(&mut self, old: usize, new: usize) {
        let (cluster, sequence) = (&self.cluster, u64::from(self.handover_count) + 1);
        let request =
            sign_command(&cluster.network, &cluster.operator_keys, sequence, make_replacement(cluster, old, new));
        self.payloads.push(EntryPayload::Normal(Command::Request(request)));
    }

    /// The command, and its handover directly after it.
    fn add_handover(&mut self, old: usize, new: usize) {
        self.add_command(old, new);
        self.handover_count += 1;
        let signer_indices = self.replica_indices.clone();
        *self.replica_indices.iter_mut().find(|index| **index == old).unwrap() = new;
        let cluster = &self.cluster;
        let public_keys =
            Vec::from_iter(self.replica_indices.iter().map(|&index| encode_public_key(&cluster.get_keys(index))));
        let sign_keys = |(signer_index, index)| wire::ReplicaSignature {
            signer_index,
            signature: sign_handover(&cluster.get_keys(index), &cluster.network.id, self.handover_count, &public_keys),
        };
        let signatures = (0..).zip(signer_indices).map(sign_keys).collect();
        let handover = wire::ReplicaHandover { public_keys, signatures, restore_time_ms: 0 };
        self.payloads.push(EntryPayload::Normal(Command::Handover(handover)));
    }

    fn add_membership(&mut self, voter_sets: &[&[usize]], learners: &[usize]) {
        let configurations = voter_sets.iter().map(|indices| collect_ids(&self.cluster, indices)).collect();
        let membership = Membership::new_with_defaults(configurations, collect_ids(&self.cluster, learners));
        self.payloads.push(EntryPayload::Membership(membership));
    }

    async fn start_relays(self, indices: &[usize]) -> Cluster {
        for index in 0..5 {
            let log = LogStore::open(selkie_storage::Storage::new(self.cluster.get_disk(index)).unwrap()).unwrap();
            let payloads = self.payloads.clone();
            let append_entries = move |log: &mut crate::raft::log_store::Log| {
                let last = log.get_last_log_id().unwrap();
                let log_ids = (last.index + 1..).map(|index| LogId::new(last.leader_id, index));
                log.entries.extend(log_ids.zip(payloads).map(|(log_id, payload)| Entry { log_id, payload }));
            };
            log.rewrite_log(append_entries).await.unwrap();
        }
        indices.iter().for_each(|&index| self.cluster.start_relay(index));
        self.cluster
    }
}

#[tokio::test(start_paused = true)]
async fn old_handover_that_needs_the_signature_of_an_unstarted_successor_is_completed() {
    for is_reversed in [false, true] {
        let mut log = OldLog::stop_cluster().await;
        log.add_handover(0, 5);
        if is_reversed {
            log.add_command(5, 0);
        }
        let cluster = log.start_relays(&[0, 1, 2, 5, 6, 7, 8]).await;
        sleep(SETTLE_TIME).await;
        let recovery_ids = cluster.get_status(1).await.replicas.iter().map(|replica| replica.recovery_id).collect();
        cluster.run_command(0, Action::ForceRecovery(wire::ForceRecovery { recovery_ids })).await.unwrap();
        sleep(SETTLE_TIME).await;
        expect_replicas(&cluster, 1, &[if is_reversed { 0 } else { 5 }, 1, 2, 3, 4]).await;
        cluster.register_member(&TestMember::new(2)).await;
        cluster.get_chain();
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn old_handovers_change_the_voters_although_one_successor_is_dead() {
    let mut log = OldLog::stop_cluster().await;
    log.add_handover(0, 5);
    log.add_handover(1, 6);
    let cluster = log.start_relays(&[0, 1, 2, 3, 4, 6, 7, 8]).await;
    expect_replicas(&cluster, 3, &[5, 6, 2, 3, 4]).await;
    (0..3).for_each(|index| cluster.kill_relay(index));
    cluster.register_member(&TestMember::new(2)).await;
}

#[tokio::test(start_paused = true)]
async fn old_learner_is_removed_and_does_not_stop_a_later_replacement() {
    let mut log = OldLog::stop_cluster().await;
    log.add_handover(0, 5);
    log.add_membership(&[&[0, 1, 2, 3, 4]], &[5]);
    log.add_handover(5, 6);
    log.add_membership(&[&[0, 1, 2, 3, 4], &[6, 1, 2, 3, 4]], &[5]);
    log.add_membership(&[&[6, 1, 2, 3, 4]], &[5]);
    let cluster = log.start_relays(&[1, 2, 3, 4, 6, 7, 8]).await;
    sleep(SETTLE_TIME).await;
    let stale =
        Membership::new_with_defaults(vec![collect_ids(&cluster, &[6, 1, 2, 3, 4])], collect_ids(&cluster, &[5]));
    assert!(cluster.get_node(2).is_valid_membership(&stale), "an entry that an old leader has left is refused");
    cluster.run_command(3, make_replacement(&cluster, 1, 7)).await.unwrap();
    expect_replicas(&cluster, 2, &[6, 7, 2, 3, 4]).await;
    cluster.register_member(&TestMember::new(2)).await;
}

#[tokio::test(start_paused = true)]
async fn status_shows_a_replica_as_a_learner_until_it_votes() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.run_command(1, make_replacement(&cluster, followers[0], 5)).await.unwrap();
    let node = cluster.get_node(leader);
    cluster
        .wait_until("the handover is published", || has_reached_stage(&cluster, &node, Stage::HandoverPublished))
        .await;
    let get_phase = async || cluster.get_status(leader).await.replicas[followers[0]].phase();
    assert_eq!(get_phase().await, ReplicaPhase::Learner);
    sleep(SETTLE_TIME).await;
    assert_eq!(get_phase().await, ReplicaPhase::Running);
}
