use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, ReplicaPhase};
use selkie_storage::MemoryDisk;
use tempfile::NamedTempFile;
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::testing::{TestMember, encode_public_key};
use crate::write_bulk_load_file;

fn write_members(member_count: u64) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    let members = (0..member_count).map(TestMember::new);
    write_bulk_load_file(
        file.path(),
        members.map(|member| (member.get_commitment(), member.owner_key.get_public_key())),
    )
    .unwrap();
    file
}

/// Starts a registry with three bulk-loaded members, and replaces replica 0 with relay 5, which has `new_file`.
async fn replace_bulk_loaded_replica(new_file: Option<&NamedTempFile>) -> Cluster {
    let file = write_members(3);
    let cluster = Cluster::new(Some(file.path().into()));
    (0..5).for_each(|index| cluster.start_relay(index));
    cluster.wait_until_running(0..5).await;
    cluster.set_bulk_load_file(new_file.map(|file| file.path().into()));
    cluster.start_relay(5);
    let [old_public_key, new_public_key] = [0, 5].map(|index| encode_public_key(&cluster.get_keys(index)));
    let command = Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key });
    cluster.run_command(1, command).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    cluster
}

/// Returns which of the first six relays are voters in the log of replica 1.
fn list_voters(cluster: &Cluster) -> Vec<usize> {
    let membership = cluster.get_replica(1).unwrap().node.get().unwrap().find_membership().unwrap();
    (0..6).filter(|&index| membership.voter_ids().any(|id| id == cluster.get_keys(index).relay_id().0)).collect()
}

#[tokio::test(start_paused = true)]
async fn replacement_without_the_bulk_load_file_gets_the_members_from_a_snapshot() {
    let cluster = replace_bulk_loaded_replica(None).await;
    assert_eq!(list_voters(&cluster), [1, 2, 3, 4, 5]);
    (0..3).for_each(|index| cluster.kill_relay(index));
    cluster.register_member(&TestMember::new(3)).await;
    cluster.expect_member_count(3..6, 4).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_becomes_a_voter_only_once_it_can_apply_the_log() {
    let cluster = replace_bulk_loaded_replica(Some(&write_members(2))).await;
    assert_eq!(list_voters(&cluster), [0, 1, 2, 3, 4]);
    cluster.register_member(&TestMember::new(3)).await;

    cluster.replace_disk(5, MemoryDisk::new());
    cluster.set_bulk_load_file(None);
    cluster.start_relay(5);
    cluster.wait_until("relay 5 is a voter", || list_voters(&cluster) == [1, 2, 3, 4, 5]).await;
    cluster.expect_member_count(1..6, 4).await;
}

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
