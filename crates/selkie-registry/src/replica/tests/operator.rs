use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, ReplicaPhase};
use selkie_storage::MemoryDisk;
use tokio::time::{advance, sleep};

use super::cluster::Cluster;
use crate::testing::{TestMember, encode_public_key};

#[tokio::test(start_paused = true)]
async fn every_replica_can_be_replaced_whether_dead_or_leading() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(0)).await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.kill_relay(followers[0]);
    for (sequence, (old, new)) in (1..).zip([(followers[0], 5), (leader, 6), (followers[1], 7), (followers[2], 8)]) {
        let [old_public_key, new_public_key] = [old, new].map(|index| encode_public_key(&cluster.get_keys(index)));
        cluster
            .run_command(sequence, Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key }))
            .await
            .unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.is_running(new));
        cluster.register_member(&TestMember::new(sequence)).await;
    }
    assert_eq!(cluster.get_chain().last().unwrap().replica_set_version, 4);

    // No replica of the network file is left, and one of the new ones has lost its disk.
    (0..5).for_each(|index| cluster.kill_relay(index));
    cluster.replace_disk(5, MemoryDisk::new());
    cluster.start_relay(5);
    cluster.register_member(&TestMember::new(5)).await;
    cluster.expect_member_count(5..9, 6).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn operator_forces_one_recovery_and_the_command_forces_no_other() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    (0..3).for_each(|index| cluster.kill_relay(index));
    cluster.start_relay(2);
    sleep(Duration::from_secs(15)).await;
    let replicas = cluster.get_status(3).await.replicas;
    let phases: Vec<_> = replicas.iter().map(wire::ReplicaStatus::phase).collect();
    assert_eq!(phases[1..4], [ReplicaPhase::Unreachable, ReplicaPhase::Recovering, ReplicaPhase::Running]);

    let command = Action::ForceRecovery(wire::ForceRecovery { recovery_ids: vec![replicas[2].recovery_id] });
    cluster.run_command(0, command.clone()).await.unwrap();
    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(2..5, 2).await;

    cluster.kill_relay(2);
    cluster.start_relay(2);
    cluster.run_command(0, command).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    assert!(!cluster.is_running(2));
}

#[tokio::test(start_paused = true)]
async fn relay_that_stays_dead_is_dropped_after_the_lease() {
    let cluster = Cluster::start().await;
    cluster.kill_relay(8);
    advance(Duration::from_secs(3600)).await;
    sleep(Duration::from_secs(130)).await;
    let directory = cluster.get_directory();
    let removed: Vec<_> = directory.relays().filter(|relay| relay.end_epoch.is_some()).collect();
    assert_eq!(removed.iter().map(|relay| relay.id).collect::<Vec<_>>(), [cluster.get_keys(8).relay_id()]);
    assert!(removed[0].end_epoch.unwrap().start_time() > cluster.get_time() + Duration::from_secs(3400));
}
