//! Leaders that lie or make no progress, and minorities with wrong clocks.

use std::time::Duration;

use selkie_protocol::wire::MemberState;
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::raft::Command;
use crate::state::{AttestedCut, CutOrder, Observation};
use crate::testing::TestMember;

const SECOND: Duration = Duration::from_secs(1);
const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// Returns commands in which the `leader` claims a time a year ahead, the greatest heights, that relay 8 is dead, and
/// another genesis: with the others' true observations, with copies of its own false one, and in the version 1 form.
fn list_false_commands(cluster: &Cluster, leader: usize) -> Vec<Command> {
    let (node, time, relay_id) =
        (cluster.get_node(leader), cluster.get_time() + YEAR, cluster.get_keys(8).relay_id().0);
    let observation = Observation {
        time_ms: time.0,
        confirmed_height: u64::MAX,
        signed_height: u64::MAX,
        dead_relay_ids: vec![relay_id; 3],
    };
    let own = node.read_registry(|registry| registry.sign_observation(&cluster.get_keys(leader), observation));
    let others = node.peers.list_reachable().into_iter().filter(|(id, _)| *id != node.host.id);
    let all: Vec<_> = others.map(|(_, heartbeat)| heartbeat.observation).chain([own.clone()]).collect();
    let order = node.read_registry(|registry| registry.make_cut_order(time, u64::MAX, u64::MAX));
    let mut commands = vec![Command::DropRelay { relay_id }];
    for order in [order.clone(), CutOrder { genesis_digest: [1; 32], ..order }] {
        let attest = |observations| Command::AttestedCut(AttestedCut { order: order.clone(), observations });
        commands.extend([attest(all.clone()), attest(vec![own.clone(); 3]), Command::Cut(order)]);
    }
    commands
}

#[track_caller]
fn assert_no_future_checkpoint(cluster: &Cluster, index: usize) {
    let time = cluster.get_node(index).read_registry(|registry| registry.get_cuts().back().unwrap().checkpoint.time);
    assert!(time <= cluster.get_time() + 2 * SECOND, "{:?} ahead", time.duration_since(cluster.get_time()));
}

#[tokio::test(start_paused = true)]
async fn false_orders_of_a_leader_change_nothing_and_do_not_stop_the_chain() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(1));
    cluster.register_member(&member).await;
    // Without the confirmations of these relays, the withdrawal must wait for the end of the lease.
    cluster.isolate_relays(5..9);
    let withdrawal = member.make_withdrawal(&cluster.network);
    cluster.get_member_status(&withdrawal).await;
    sleep(150 * SECOND).await;

    let (leader, followers) = cluster.find_leader().await;
    for command in list_false_commands(&cluster, leader) {
        assert!(cluster.get_node(leader).get_raft().unwrap().client_write(command).await.is_ok());
        assert_no_future_checkpoint(&cluster, leader);
    }
    assert_eq!(cluster.get_member_status(&withdrawal).await.state(), MemberState::Leaving);

    (0..5).for_each(|index| cluster.kill_relay(index));
    cluster.advance_clock(7200 * SECOND);
    followers.iter().for_each(|&index| cluster.start_relay(index));
    cluster.register_member(&TestMember::new(2)).await;
    assert!(cluster.get_chain().last().unwrap().lease_end_epoch > cluster.get_time().epoch());
    assert_eq!(cluster.get_directory().hash(), cluster.network.genesis.hash());
}

#[tokio::test(start_paused = true)]
async fn two_fast_clocks_among_three_running_replicas_date_no_checkpoint() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.isolate_relays([followers[0], followers[1]]);
    sleep(3 * SECOND).await;
    [leader, followers[2]].into_iter().for_each(|index| cluster.skew_clock(index, 8 * 86_400 * SECOND));
    sleep(70 * SECOND).await;
    assert_no_future_checkpoint(&cluster, leader);

    cluster.isolate_relays([]);
    cluster.register_member(&TestMember::new(1)).await;
    assert_no_future_checkpoint(&cluster, leader);
}
