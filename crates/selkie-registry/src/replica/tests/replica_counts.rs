//! Registries of six and seven replicas, and changes of their number.

use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RejectionCode, wire};
use selkie_storage::MemoryDisk;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::replacement::{expect_replicas, make_replacement};
use crate::state::decode_directory;
use crate::testing::{TestMember, encode_public_key};

fn make_addition(cluster: &Cluster, index: usize) -> Action {
    let new_public_key = encode_public_key(&cluster.get_keys(index));
    Action::ReplaceReplica(wire::ReplaceReplica { new_public_key, ..Default::default() })
}

fn make_removal(cluster: &Cluster, index: usize) -> Action {
    let old_public_key = encode_public_key(&cluster.get_keys(index));
    Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, ..Default::default() })
}

#[tokio::test(start_paused = true)]
async fn registry_works_with_two_replicas_down_and_refuses_with_three() {
    for replica_count in [6, 7] {
        let cluster = Cluster::start_with_replicas(replica_count).await;
        let (leader, followers) = cluster.find_leader().await;
        [leader, followers[0]].into_iter().for_each(|index| cluster.kill_relay(index));
        cluster.register_member(&TestMember::new(1)).await;

        cluster.kill_relay(followers[1]);
        sleep(Duration::from_secs(3)).await;
        let response =
            cluster.call_replica(followers[2], &TestMember::new(2).make_registration(&cluster.network)).await;
        assert_eq!(response.err().unwrap().code, RejectionCode::NoQuorum, "replica_count {replica_count}");

        cluster.replace_disk(followers[1], MemoryDisk::new());
        cluster.start_relay(followers[1]);
        cluster.register_member(&TestMember::new(2)).await;
        cluster.expect_member_count(followers[1..].to_vec(), 2).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn registry_grows_to_seven_replicas_and_shrinks_to_five_while_two_are_down() {
    let cluster = Cluster::start().await;
    let expect_refusal = async |sequence, action, expected_text| {
        let rejection = cluster.run_command(sequence, action).await.unwrap_err();
        assert!(rejection.detail.contains(expected_text), "{rejection}");
    };
    expect_refusal(1, make_removal(&cluster, 0), "the replica count 4 is outside 5..=7").await;
    expect_refusal(1, make_addition(&cluster, 0), "is a registry replica already").await;
    expect_refusal(1, Action::ReplaceReplica(Default::default()), "are both empty").await;
    [3, 4].into_iter().for_each(|index| cluster.kill_relay(index));

    cluster.run_command(1, make_addition(&cluster, 5)).await.unwrap();
    expect_replicas(&cluster, 1, &[0, 1, 2, 3, 4, 5]).await;
    cluster.register_member(&TestMember::new(1)).await;
    cluster.run_command(2, make_addition(&cluster, 6)).await.unwrap();
    expect_replicas(&cluster, 1, &[0, 1, 2, 3, 4, 5, 6]).await;
    cluster.register_member(&TestMember::new(2)).await;
    expect_refusal(3, make_addition(&cluster, 7), "the replica count 8 is outside 5..=7").await;

    cluster.run_command(3, make_removal(&cluster, 0)).await.unwrap();
    expect_replicas(&cluster, 1, &[1, 2, 3, 4, 5, 6]).await;
    cluster.run_command(4, make_removal(&cluster, 3)).await.unwrap();
    expect_replicas(&cluster, 1, &[1, 2, 4, 5, 6]).await;
    cluster.register_member(&TestMember::new(3)).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn replacement_among_six_adds_the_successor_first() {
    let cluster = Cluster::start_with_replicas(6).await;
    [4, 5].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.run_command(1, make_replacement(&cluster, 0, 6)).await.unwrap();
    expect_replicas(&cluster, 1, &[6, 1, 2, 3, 4, 5]).await;
    let handovers = decode_directory(&cluster.get_directory()).handovers;
    assert_eq!(Vec::from_iter(handovers.iter().map(|handover| handover.public_keys.len())), [7, 6]);
    assert!(cluster.get_chain().iter().any(|checkpoint| checkpoint.replica_set_version == 1));
    cluster.kill_relay(0);
    cluster.register_member(&TestMember::new(1)).await;
}
