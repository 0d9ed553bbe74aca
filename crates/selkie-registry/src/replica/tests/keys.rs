//! Changes of keys while replicas fail.

use std::time::Duration;

use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RejectionCode, RelayKeys, wire};
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::sign_command;
use crate::testing::{TestMember, add_delegate, make_key_change, make_network, make_new_relay};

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
