//! Changes of keys while replicas fail.

use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RejectionCode, RelayKeys, wire};
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::sign_command;
use crate::testing::{
    TestMember, add_delegate, encode_public_key, make_key_change, make_network, make_new_relay, rotate_relay_keys,
};

#[tokio::test(start_paused = true)]
async fn rotation_outlasts_the_leaders_crash_and_binds_a_replica_that_was_offline() {
    let (test, delegate) = (make_network(9), RelayKeys::from_seed(&[9; 32]));
    for crash_delay_ms in [0, 15, 30, 60] {
        let cluster = Cluster::start().await;
        let delegated = add_delegate(&test.commit_successor(), &test.operator_keys, &delegate, true);
        cluster.call_registry(&make_key_change(&delegated)).await.unwrap();
        let admit_as = |keys, sequence| {
            sign_command(&cluster.network, keys, sequence, Action::AdmitRelay(make_new_relay(sequence as u8).1))
        };
        // Every replica that verifies this command caches the result.
        let early_command = admit_as(&delegate, 2);
        assert_eq!(cluster.call_registry(&early_command).await.err().unwrap().code, RejectionCode::Conflict);
        let (leader, followers) = cluster.find_leader().await;
        cluster.kill_relay(followers[0]);
        cluster.set_link_delay(Duration::from_millis(10));
        let crash_leader = async {
            sleep(Duration::from_millis(crash_delay_ms)).await;
            cluster.kill_relay(leader);
        };
        let rotation = make_key_change(&test.rotate_root());
        tokio::join!(cluster.call_registry(&rotation), crash_leader).0.unwrap();

        [leader, followers[0]].into_iter().for_each(|index| cluster.start_relay(index));
        cluster.wait_until_running(0..5).await;
        let successor = test.derive_root_keys(1);
        cluster.call_registry(&admit_as(&successor, 1)).await.unwrap();
        followers[1..3].iter().for_each(|&index| cluster.kill_relay(index));
        let recovery = sign_command(
            &cluster.network,
            &test.operator_keys,
            0,
            Action::ForceRecovery(wire::ForceRecovery::default()),
        );
        for request in [early_command, admit_as(&test.operator_keys, 2), recovery] {
            assert_eq!(cluster.call_registry(&request).await.err().unwrap().code, RejectionCode::Unauthorized);
        }
        cluster.register_member(&TestMember::new(1)).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn all_replicas_rotate_their_keys_while_leaders_crash_and_one_is_offline() {
    for replica_count in [5, 6] {
        let (cluster, member) = (Cluster::start_with_replicas(replica_count).await, TestMember::new(0));
        cluster.register_member(&member).await;
        let first_keys = cluster.get_keys(0);
        for index in 0..replica_count {
            let (keys, entry) = rotate_relay_keys(&cluster.get_keys(index));
            cluster.kill_relay(index);
            cluster.set_keys(index, keys.clone());
            // Every other one is offline until after its rotation.
            if index % 2 == 0 {
                cluster.start_relay(index);
                cluster.wait_until_running(0..replica_count).await;
            }
            cluster.run_command(index as u64 + 1, Action::RotateRelayKey(entry)).await.unwrap();
            sleep(Duration::from_millis(70 * index as u64)).await;
            let is_leader = |&index: &usize| cluster.get_replica(index).is_some_and(|replica| replica.is_leader());
            let leader = (0..replica_count).find(is_leader).unwrap();
            cluster.kill_relay(leader);
            let has_handover = || cluster.get_directory().replicas().keys()[index] == keys.public_key();
            cluster.wait_until("the replica set has the new key", has_handover).await;
            (0..replica_count)
                .filter(|&index| cluster.get_replica(index).is_none())
                .for_each(|index| cluster.start_relay(index));
            cluster.wait_until_running(0..replica_count).await;
        }
        assert_eq!(cluster.get_chain().last().unwrap().replica_set_version as usize, replica_count);
        assert!(cluster.get_directory().replicas().ids().eq(cluster.network.genesis.replicas().ids()));

        cluster.start_relay(8);
        let replace_key = |keys: &RelayKeys| {
            let (old_public_key, new_public_key) = (encode_public_key(keys), encode_public_key(&cluster.get_keys(8)));
            Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key })
        };
        let sequence = replica_count as u64 + 1;
        assert!(cluster.run_command(sequence, replace_key(&first_keys)).await.is_err());
        cluster.run_command(sequence, replace_key(&cluster.get_keys(0))).await.unwrap();
        cluster
            .wait_until("relay 0 is replaced", || !cluster.get_directory().replicas().contains(first_keys.relay_id()))
            .await;
        sleep(Duration::from_secs(10)).await;
        (0..3).for_each(|index| cluster.kill_relay(index));
        cluster.register_member(&TestMember::new(1)).await;
        cluster.get_chain();
    }
}
