//! Leaders that lie or make no progress, and minorities with wrong clocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use selkie_protocol::wire::MemberState;
use selkie_protocol::{Rejection, RejectionCode, wire};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::forks::force_recovery;
use crate::raft::Command;
use crate::replica::messages::{Heartbeat, Message, PeerRequest, PeerResponse};
use crate::state::{AttestedOrder, CheckpointOrder, Observation, Outcome};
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
        ..Observation::default()
    };
    let own = node.read_registry(|registry| registry.sign_observation(&cluster.get_keys(leader), observation));
    let others = node.peers.list_reachable().into_iter().filter(|(id, _)| *id != node.host.id);
    let all: Vec<_> = others.map(|(_, heartbeat)| heartbeat.observation).chain([own.clone()]).collect();
    let order = node.read_registry(|registry| registry.make_checkpoint_order(time, u64::MAX, u64::MAX));
    let mut commands = vec![Command::DropRelay { relay_id }];
    for order in [order.clone(), CheckpointOrder { genesis_digest: [1; 32], ..order }] {
        let attest = |observations| Command::OrderV1(AttestedOrder { order: order.clone(), observations });
        commands.extend([attest(all.clone()), attest(vec![own.clone(); 3]), Command::UnattestedOrder(order)]);
    }
    commands
}

#[track_caller]
fn assert_no_future_checkpoint(cluster: &Cluster, index: usize) {
    let time =
        cluster.get_node(index).read_registry(|registry| registry.get_checkpoints().back().unwrap().checkpoint.time);
    assert!(time <= cluster.get_time() + 2 * SECOND, "{:?} ahead", time.duration_since(cluster.get_time()));
}

#[tokio::test(start_paused = true)]
async fn false_orders_of_a_leader_change_nothing_and_do_not_stop_the_chain() {
    check_false_orders(false).await;
    check_false_orders(true).await;
}

/// The followers finally restart, and recover on the operator's command if `is_forced`, or else by themselves.
async fn check_false_orders(is_forced: bool) {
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
    if is_forced {
        // No other relay can confirm that these disks are current.
        sleep(SECOND).await;
        force_recovery(&cluster, followers[0]).await;
    } else {
        cluster.isolate_relays([7, 8]);
    }
    cluster.register_member(&TestMember::new(2)).await;
    assert!(cluster.get_chain().last().unwrap().lease_end_epoch > cluster.get_time().epoch());
    assert_eq!(cluster.get_directory().hash(), cluster.network.plan_first_directory().hash());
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

async fn assert_registration_within(cluster: &Cluster, index: usize, bound: Duration) {
    let (start_time, registration) = (Instant::now(), TestMember::new(1).make_registration(&cluster.network));
    while cluster.call_replica(index, &registration).await.is_err() && start_time.elapsed() < 60 * SECOND {
        sleep(SECOND / 50).await;
    }
    assert!(start_time.elapsed() < bound, "the registration took {:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn registration_passes_a_leader_that_sends_heartbeats_but_no_appends() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    sleep(5 * SECOND).await;
    cluster.edit_messages(leader, |message| {
        if let Message::Request { request: request @ PeerRequest::Append(_), .. } = message {
            *request = PeerRequest::GetReport;
        }
    });
    assert_registration_within(&cluster, followers[0], 8 * SECOND).await;
}

/// The bound is that of a registration through the leader's crash.
#[tokio::test(start_paused = true)]
async fn registration_passes_a_leader_whose_disk_stalls() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    sleep(5 * SECOND).await;
    let _stall = cluster.get_node(leader).log.write_gate.clone().lock_owned().await;
    assert_registration_within(&cluster, followers[0], 5 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn leader_stays_if_every_disk_stalls() {
    let cluster = Cluster::start().await;
    let (leader, _) = cluster.find_leader().await;
    let stall_disks = async |indices: &[usize]| {
        let gates: Vec<_> = indices.iter().map(|&index| cluster.get_node(index).log.write_gate.clone()).collect();
        let _stalls: Vec<_> = gates.iter().map(|gate| gate.try_lock().unwrap()).collect();
        sleep(2 * SECOND).await;
    };
    let (followers, members) = (cluster.find_leader().await.1, [1, 2].map(TestMember::new));
    tokio::join!(stall_disks(&followers), cluster.register_member(&members[0]));
    tokio::join!(stall_disks(&[0, 1, 2, 3, 4]), cluster.register_member(&members[1]));
    assert_eq!(cluster.find_leader().await.0, leader);
}

#[tokio::test(start_paused = true)]
async fn leader_stays_if_every_disk_turns_slow_at_once() {
    let cluster = Cluster::start().await;
    let (leader, _) = cluster.find_leader().await;
    sleep(5 * SECOND).await;
    let vote = cluster.get_node(leader).log.read_log().vote;
    (0..5).for_each(|index| *cluster.get_node(index).log.write_delay.lock() = SECOND * 7 / 10);
    cluster.register_member(&TestMember::new(1)).await;
    assert_eq!(cluster.get_node(leader).log.read_log().vote, vote);
}

/// Returns whether a checkpoint follows within 100 s of the leader's crash while each write of a log takes `write_delay`
/// on `slow_count` followers.
async fn is_leader_replaced(write_delay: Duration, slow_count: usize) -> bool {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    followers[..slow_count].iter().for_each(|&index| *cluster.get_node(index).log.write_delay.lock() = write_delay);
    cluster.kill_relay(leader);
    sleep(SECOND).await;
    let height = cluster.get_chain().len();
    sleep(100 * SECOND).await;
    (0..5).for_each(|index| cluster.kill_relay(index));
    cluster.get_chain().len() > height
}

#[tokio::test(start_paused = true)]
async fn leader_is_elected_while_every_write_takes_200_ms() {
    assert!(is_leader_replaced(SECOND / 5, 4).await);
}

#[tokio::test(start_paused = true)]
async fn leader_is_elected_while_every_write_takes_900_ms() {
    assert!(is_leader_replaced(SECOND * 9 / 10, 4).await);
}

#[tokio::test(start_paused = true)]
async fn leader_is_elected_while_writes_take_1500_ms_in_every_majority() {
    for slow_count in 2..=4 {
        assert!(is_leader_replaced(SECOND * 3 / 2, slow_count).await, "slow_count {slow_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn leader_that_answers_without_committing_is_not_believed_and_is_replaced() {
    for false_result in [Ok(Outcome::Slashed), Err(Rejection::new(RejectionCode::Conflict, "false").into())] {
        let (cluster, member) = (Cluster::start().await, TestMember::new(1));
        cluster.register_member(&member).await;
        let (leader, followers) = cluster.find_leader().await;
        // The leader receives every forwarded request empty, and answers it with `false_result`.
        for &index in &followers {
            let (node, leader_id) = (cluster.get_node(index), cluster.get_keys(leader).relay_id());
            cluster.edit_messages(index, move |message| {
                if let Message::Request { request: PeerRequest::Forward(request), .. } = message
                    && node.get_leader_id() == Some(leader_id)
                {
                    *request = wire::RegistryRequest::default();
                }
            });
        }
        cluster.edit_messages(leader, move |message| {
            if let Message::Response { response: PeerResponse::Outcome(result), .. } = message {
                result.clone_from(&false_result);
            }
        });
        let slashing = member.make_slashing(&cluster.network);
        for &index in followers.iter().cycle().take(8) {
            cluster.call_replica(index, &slashing).await.ok();
        }
        sleep(2 * SECOND).await;
        assert!(cluster.get_chain().iter().any(|checkpoint| !checkpoint.slashed_secrets.is_empty()));
    }
}

#[tokio::test(start_paused = true)]
async fn leader_that_creates_no_checkpoint_is_replaced() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    // The leader cannot verify the altered observations.
    for index in followers {
        let (node, leader_id) = (cluster.get_node(index), cluster.get_keys(leader).relay_id());
        cluster.edit_messages(index, move |message| {
            if let Message::Heartbeat(heartbeat) = message {
                heartbeat.observation.observation.time_ms += u64::from(node.get_leader_id() == Some(leader_id));
            }
        });
    }
    sleep(80 * SECOND).await;
    assert_eq!(cluster.get_chain().last().unwrap().time.epoch(), cluster.get_time().epoch());
}

#[tokio::test(start_paused = true)]
async fn one_followers_complaint_deposes_no_leader() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let (leader_id, vote) = (cluster.get_keys(leader).relay_id(), cluster.get_node(leader).make_report().vote);
    cluster.edit_messages(followers[0], move |message| {
        if let Message::Heartbeat(heartbeat) = message {
            heartbeat.stalled_leader_id = Some(leader_id.0);
        }
    });
    sleep(150 * SECOND).await;
    assert_eq!(cluster.get_node(leader).make_report().vote, vote);
}

#[tokio::test(start_paused = true)]
async fn leader_that_floods_the_chain_is_replaced() {
    let cluster = Cluster::start().await;
    let node = cluster.get_node(cluster.find_leader().await.0);
    let order = node.read_registry(|registry| registry.make_checkpoint_order(cluster.get_time(), 0, 0));
    let (raft, deadline) = (node.get_raft().unwrap(), Instant::now() + 10 * SECOND);
    while raft.is_leader() {
        assert!(Instant::now() < deadline, "the leader stays");
        raft.client_write_ff(Command::UnattestedOrder(order.clone()), None).await.unwrap();
        sleep(SECOND / 50).await;
    }
    cluster.register_member(&TestMember::new(1)).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn oversized_entry_is_not_stored_and_does_not_stop_the_registry() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let handover = wire::ReplicaHandover { public_keys: vec![vec![0; 8192].into()], ..Default::default() };
    cluster.get_node(leader).get_raft().unwrap().client_write_ff(Command::Handover(handover), None).await.unwrap();
    cluster.register_member(&TestMember::new(1)).await;
    let follower = cluster.get_node(followers[0]);
    assert!(follower.log.read_log().entries.iter().all(|entry| crate::codec::encode(entry).len() < 8192));
}

#[tokio::test(start_paused = true)]
async fn two_lagging_followers_depose_no_leader() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let _stalls =
        [0, 1].map(|index| cluster.get_node(followers[index]).log.write_gate.clone().try_lock_owned().unwrap());
    let vote = cluster.get_node(leader).make_report().vote;
    sleep(90 * SECOND).await;
    assert_eq!(cluster.get_node(leader).make_report().vote, vote);
}

#[tokio::test(start_paused = true)]
async fn two_followers_that_return_from_a_partition_depose_no_leader() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let vote = cluster.get_node(leader).make_report().vote;
    cluster.isolate_relays([followers[0], followers[1]]);
    sleep(15 * SECOND).await;
    cluster.isolate_relays([]);
    sleep(10 * SECOND).await;
    assert_eq!(cluster.get_node(leader).make_report().vote, vote);
}

#[tokio::test(start_paused = true)]
async fn slow_leader_stays_while_no_election_could_succeed() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.set_link_delay(SECOND * 3 / 5);
    sleep(5 * SECOND).await;
    let leader_id = cluster.get_keys(leader).relay_id();
    followers.iter().for_each(|&index| cluster.get_node(index).report_stalled_leader(Some(leader_id)));
    sleep(2 * SECOND).await;
    assert!(followers.iter().all(|&index| !cluster.get_node(index).is_deposed(leader_id)));
    assert_registration_within(&cluster, followers[0], 10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn status_names_no_leader_that_is_recovering() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    [followers[0], followers[1], leader].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.start_relay(leader);
    sleep(10 * SECOND).await;
    assert_eq!(cluster.get_status(followers[2]).await.leader_id, None);
}

#[tokio::test(start_paused = true)]
async fn flood_of_heartbeats_gets_few_signatures() {
    let (cluster, answer_count) = (Cluster::start().await, Arc::new(AtomicUsize::new(0)));
    let (node, sender_id, count) = (cluster.get_node(0), cluster.get_keys(1).relay_id(), answer_count.clone());
    cluster.edit_messages(0, move |message| {
        count.fetch_add(matches!(message, Message::Signatures(_)).into(), Ordering::Relaxed);
    });
    let heartbeat = Heartbeat { unsigned_height: Some(1), ..node.peers.list_reachable()[&sender_id].clone() };
    let encoded = crate::replica::encoding::encode_message(&Message::Heartbeat(heartbeat));
    (0..1000).for_each(|_| node.handle_replication(sender_id, &encoded));
    sleep(SECOND).await;
    // The burst, and the rate for one second.
    assert!((1..=128 + 32).contains(&answer_count.load(Ordering::Relaxed)), "{answer_count:?} answers");
}

/// Returns whether a registration is signed within 10 s if, once it is saved, `inject_fault` is called with the leader.
async fn is_signed_in_time(inject_fault: impl FnOnce(&Cluster, usize)) -> bool {
    let cluster = Cluster::start().await;
    sleep(3 * SECOND).await;
    let (leader, followers) = cluster.find_leader().await;
    let (node, height) = (cluster.get_node(leader), cluster.get_chain().len());
    let log_end = node.log.read_log().get_last_log_id();
    let registration = Command::Request(TestMember::new(1).make_registration(&cluster.network));
    node.get_raft().unwrap().client_write_ff(registration, None).await.unwrap();
    let has_entry = |&index: &usize| cluster.get_node(index).log.read_log().get_last_log_id() > log_end;
    cluster.wait_until("the entry is saved", || followers.iter().all(has_entry)).await;
    inject_fault(&cluster, leader);
    sleep(10 * SECOND).await;
    cluster.get_chain().len() > height
}

#[tokio::test(start_paused = true)]
async fn saved_registration_is_signed_within_10_s_while_each_message_waits_700_ms() {
    assert!(is_signed_in_time(|cluster, _| cluster.set_link_delay(SECOND * 7 / 10)).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: starved relays miss the deadline")]
async fn known_issue_saved_registration_is_signed_within_10_s_while_each_message_waits_3_s() {
    let is_signed = is_signed_in_time(|cluster, _| cluster.set_link_delay(3 * SECOND)).await;
    assert!(is_signed, "known issue: starved relays miss the deadline");
}

fn kill_leader_and_delay_writes(cluster: &Cluster, leader: usize, write_delay: Duration) {
    (0..5).for_each(|index| *cluster.get_node(index).log.write_delay.lock() = write_delay);
    cluster.kill_relay(leader);
}

#[tokio::test(start_paused = true)]
async fn saved_registration_is_signed_within_10_s_of_a_crash_while_writes_take_200_ms() {
    assert!(is_signed_in_time(|cluster, leader| kill_leader_and_delay_writes(cluster, leader, SECOND / 5)).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an election on slow disks misses the deadline")]
async fn known_issue_saved_registration_is_signed_within_10_s_of_a_crash_while_writes_take_1800_ms() {
    let is_signed = is_signed_in_time(|cluster, leader| kill_leader_and_delay_writes(cluster, leader, SECOND * 9 / 5));
    assert!(is_signed.await, "known issue: an election on slow disks misses the deadline");
}
