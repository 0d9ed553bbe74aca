//! Relays that fall silent and return, without the operator.

use std::time::Duration;

use prost::Message as _;
use selkie_protocol::{Epoch, wire};
use tokio::time::{advance, sleep};

use super::cluster::Cluster;
use crate::raft::Command;
use crate::state::{AttestedOrder, Observation};

/// One jump would be a pause of the replicas, during which a relay's silence proves nothing.
pub(super) async fn pass_minutes(count: u32) {
    for _ in 0..2 * count {
        advance(Duration::from_secs(28)).await;
        sleep(Duration::from_secs(2)).await;
    }
    sleep(Duration::from_secs(10)).await;
}

/// Lists the suspensions of all relays, each with the relay's index.
fn list_suspensions(cluster: &Cluster) -> Vec<(usize, wire::Suspension)> {
    let directory = cluster.get_directory();
    assert!(directory.relays().all(|relay| relay.end_epoch.is_none()));
    let get_suspensions = |index| &directory.get_relay(cluster.get_keys(index).relay_id()).unwrap().suspensions;
    (0..9).flat_map(|index| get_suspensions(index).iter().map(move |&suspension| (index, suspension))).collect()
}

#[tokio::test(start_paused = true)]
async fn silent_relay_is_suspended_then_handed_over_and_returns_with_its_key_each_after_the_lease() {
    let cluster = Cluster::start().await;
    let is_after_lease = |epoch| Epoch(epoch).start_time() > cluster.get_time() + Duration::from_secs(3400);
    cluster.kill_relay(8);
    pass_minutes(4).await;
    assert_eq!(list_suspensions(&cluster), []);
    pass_minutes(3).await;
    assert!(matches!(list_suspensions(&cluster)[..], [(8, it)] if is_after_lease(it.first_epoch)));
    pass_minutes(51).await;
    assert_eq!(list_suspensions(&cluster)[0].1.handover_epoch, None);
    pass_minutes(4).await;
    assert!(list_suspensions(&cluster)[0].1.handover_epoch.is_some_and(is_after_lease));

    cluster.start_relay(8);
    pass_minutes(9).await;
    assert_eq!(list_suspensions(&cluster)[0].1.end_epoch, None);
    pass_minutes(3).await;
    let [(8, wire::Suspension { end_epoch: Some(end_epoch), .. })] = list_suspensions(&cluster)[..] else { panic!() };
    assert!(is_after_lease(end_epoch));
    assert!(cluster.get_directory().get_roster(Epoch(end_epoch)).unwrap().contains(cluster.get_keys(8).relay_id()));
}

#[tokio::test(start_paused = true)]
async fn relay_that_is_restarting_when_the_replicas_resume_from_a_long_pause_is_not_suspended() {
    let cluster = Cluster::start().await;
    cluster.kill_relay(8);
    advance(Duration::from_secs(7200)).await;
    sleep(Duration::from_secs(130)).await;
    assert!(cluster.get_chain().last().unwrap().time + Duration::from_secs(70) > cluster.get_time());
    assert_eq!(list_suspensions(&cluster), []);
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_suspend_a_relay_that_only_it_and_one_honest_replica_name() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.mute_confirmations(8, followers[0]);
    pass_minutes(7).await;
    let (leader_node, relay_ids) = (cluster.get_node(leader), vec![cluster.get_keys(8).relay_id().0; 3]);
    assert_eq!(cluster.find_leader().await.0, leader);

    let findings =
        wire::Findings { silent_relay_ids: relay_ids.clone(), lost_relay_ids: relay_ids, ..Default::default() };
    let (time, findings) = (cluster.get_time(), bytes::Bytes::from(findings.encode_to_vec()));
    let observation = Observation { time_ms: time.0, findings: findings.clone(), ..Observation::default() };
    let own = leader_node.read_registry(|registry| registry.sign_observation(&cluster.get_keys(leader), observation));
    let heartbeats = leader_node.peers.list_reachable().into_iter().filter(|(id, _)| *id != leader_node.host.id);
    let honest = Vec::from_iter(heartbeats.map(|(_, heartbeat)| heartbeat.observation));
    assert_eq!(honest.iter().filter(|signed| !signed.observation.findings.is_empty()).count(), 1);
    let mut edited = honest.clone();
    edited.iter_mut().for_each(|signed| signed.observation.findings = findings.clone());
    for others in [honest, edited, vec![own.clone(); 3]] {
        let order = leader_node.read_registry(|registry| registry.make_checkpoint_order(time, 0, 0));
        let command = Command::OrderV3(AttestedOrder { order, observations: [others, vec![own.clone()]].concat() });
        leader_node.get_raft().unwrap().client_write(command).await.unwrap();
    }
    pass_minutes(1).await;
    assert_eq!(list_suspensions(&cluster), []);
}

#[tokio::test(start_paused = true)]
async fn quiet_registry_suspends_a_relay_without_waiting_for_the_next_epoch() {
    let cluster = Cluster::start().await;
    sleep(cluster.get_time().epoch().end_time().duration_since(cluster.get_time()) + Duration::from_secs(20)).await;
    cluster.kill_relay(8);
    // This takes 310 s.
    pass_minutes(5).await;
    assert!(matches!(list_suspensions(&cluster)[..], [(8, _)]));
}
