//! Replacements of failed replicas, without the operator.

use prost::Message as _;
use selkie_protocol::wire::{self, operator_command::Action};
use selkie_storage::{DiskFault, MemoryDisk};

use super::cluster::Cluster;
use super::replacement::expect_replicas;
use super::suspensions::pass_minutes;
use crate::raft::Command;
use crate::state::{AttestedOrder, Observation};
use crate::testing::{TestMember, encode_public_key};

/// Starts six replicas, with the relays at `indices` as standbys.
async fn start_with_standbys(indices: &[usize]) -> Cluster {
    let cluster = Cluster::start_with_replicas(6).await;
    let relay_ids = indices.iter().map(|&index| cluster.get_keys(index).relay_id().0).collect();
    cluster.run_command(1, Action::SetStandbys(wire::Standbys { relay_ids })).await.unwrap();
    cluster.register_member(&TestMember::new(1)).await;
    cluster
}

/// Returns the indices of the replicas and of the standbys.
fn list_roles(cluster: &Cluster) -> [Vec<usize>; 2] {
    let directory = cluster.get_directory();
    [directory.replicas().ids().collect(), directory.standby_ids().to_vec()]
        .map(|ids| (0..9).filter(|&index| ids.contains(&cluster.get_keys(index).relay_id())).collect())
}

#[tokio::test(start_paused = true)]
async fn two_dead_replicas_are_replaced_by_the_running_standbys_so_that_two_more_can_fail() {
    let cluster = start_with_standbys(&[6, 7, 8]).await;
    let (leader, followers) = cluster.find_leader().await;
    [leader, followers[0], 6].into_iter().for_each(|index| cluster.kill_relay(index));
    pass_minutes(4).await;
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 5], vec![6, 7, 8]]);
    pass_minutes(8).await;
    let replicas = [&followers[1..], &[7, 8]].concat();
    assert_eq!(list_roles(&cluster), [replicas.clone(), vec![6]]);
    expect_replicas(&cluster, 7, &replicas).await;

    replicas[..2].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(replicas[2..].to_vec(), 2).await;
}

#[tokio::test(start_paused = true)]
async fn replica_whose_disk_fails_gets_an_hour_and_so_does_a_standby_that_cannot_catch_up() {
    let cluster = start_with_standbys(&[6, 7]).await;
    cluster.get_disk(5).set_fault(Some(DiskFault::Full));
    cluster.get_disk(6).set_fault(Some(DiskFault::Full));
    pass_minutes(55).await;
    assert!(cluster.get_status(0).await.pending_replacement.is_none());
    pass_minutes(10).await;
    assert!(cluster.get_status(0).await.pending_replacement.is_some());
    pass_minutes(65).await;
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 7], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn replica_whose_disk_hangs_is_recovering_and_is_replaced_after_an_hour() {
    let cluster = start_with_standbys(&[6]).await;
    let has_phase = async |phase| {
        let (status, relay_id) = (cluster.get_status(0).await, cluster.get_keys(5).relay_id().0);
        status.replicas.iter().any(|replica| replica.relay_id == relay_id && replica.phase() == phase)
    };
    let stall = cluster.get_node(5).log.write_gate.clone().lock_owned().await;
    pass_minutes(3).await;
    assert!(has_phase(wire::ReplicaPhase::Recovering).await);
    drop(stall);
    pass_minutes(1).await;
    assert!(has_phase(wire::ReplicaPhase::Running).await);

    let _stall = cluster.get_node(5).log.write_gate.clone().lock_owned().await;
    pass_minutes(66).await;
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 6], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn cancellation_takes_the_standby_off_the_list() {
    let cluster = start_with_standbys(&[6]).await;
    cluster.kill_relay(5);
    cluster.get_disk(6).set_fault(Some(DiskFault::Full));
    pass_minutes(7).await;
    cluster.run_command(2, Action::CancelReplacement(wire::CancelReplacement {})).await.unwrap();
    pass_minutes(2).await;
    assert!(cluster.get_status(0).await.pending_replacement.is_none());
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 5], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn only_the_side_with_a_quorum_replaces_and_the_chain_stays_one() {
    for (isolated, expected) in [(vec![3, 4, 5, 8], vec![0, 1, 2, 3, 4, 5]), (vec![4, 5, 8], vec![0, 1, 2, 3, 6, 7])] {
        let cluster = start_with_standbys(&[8, 6, 7]).await;
        cluster.isolate_relays(isolated);
        pass_minutes(15).await;
        cluster.isolate_relays([]);
        pass_minutes(3).await;
        cluster.register_member(&TestMember::new(2)).await;
        assert_eq!(list_roles(&cluster)[0], expected);
        cluster.expect_member_count(expected, 2).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_evict_a_replica_that_only_it_and_one_honest_replica_name() {
    let cluster = start_with_standbys(&[6]).await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.cut_direction(followers[0], followers[1]);
    pass_minutes(7).await;
    let (leader_node, time) = (cluster.get_node(cluster.find_leader().await.0), cluster.get_time());
    let [old_id, new_id] = [followers[0], 6].map(|index| Some(cluster.get_keys(index).relay_id().0));
    let findings =
        wire::Findings { replacement: Some(wire::PendingReplacement { old_id, new_id }), ..Default::default() };
    let observation =
        Observation { time_ms: time.0, findings: findings.encode_to_vec().into(), ..Observation::default() };
    let own = leader_node.read_registry(|registry| registry.sign_observation(&cluster.get_keys(leader), observation));
    let heartbeats = leader_node.peers.list_reachable().into_values().map(|heartbeat| heartbeat.observation);
    let honest = Vec::from_iter(heartbeats.filter(|signed| signed.replica_id != own.replica_id));
    assert_eq!(honest.iter().filter(|signed| signed.observation.findings == own.observation.findings).count(), 1);

    let order = leader_node.read_registry(|registry| registry.make_checkpoint_order(time, 0, 0));
    let command = Command::OrderV3(AttestedOrder { order, observations: [honest, vec![own; 2]].concat() });
    leader_node.get_raft().unwrap().client_write(command).await.unwrap();
    pass_minutes(2).await;
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 5], vec![6]]);
}

#[tokio::test(start_paused = true)]
async fn wiped_replica_that_recovers_is_not_replaced() {
    let cluster = start_with_standbys(&[6]).await;
    for _ in 0..3 {
        cluster.replace_disk(5, MemoryDisk::new());
        pass_minutes(3).await;
        cluster.start_relay(5);
        cluster.wait_until_running([5]).await;
    }
    assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 5], vec![6]]);
}

#[tokio::test(start_paused = true)]
async fn change_whose_successor_is_down_gives_way_to_a_standby_once_a_replica_fails() {
    for replaces in [false, true] {
        let cluster = start_with_standbys(&[6]).await;
        cluster.kill_relay(7);
        let [old_key, new_public_key] = [0, 7].map(|index| encode_public_key(&cluster.get_keys(index)));
        let change = wire::ReplaceReplica {
            old_public_key: if replaces { old_key } else { Default::default() },
            new_public_key,
        };
        cluster.run_command(2, Action::ReplaceReplica(change)).await.unwrap();
        pass_minutes(7).await;
        assert!(cluster.get_status(0).await.pending_replacement.is_some());
        cluster.kill_relay(5);
        pass_minutes(7).await;
        assert_eq!(list_roles(&cluster), [vec![0, 1, 2, 3, 4, 6], vec![]]);
    }
}
