//! Partial connectivity, in which three intact replicas still reach each other.

use std::time::Duration;

use futures_util::future::select_ok;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_storage::DiskFault;
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use crate::replica::messages::Message;
use crate::testing::TestMember;

const SECOND: Duration = Duration::from_secs(1);

/// Returns whether a registration succeeds within `bound` while `cut_links` drop all frames from their first replica to
/// their second. Replica 0 is the leader, with which `inject_fault` is called.
async fn is_available(cut_links: &[(usize, usize)], bound: Duration, inject_fault: fn(&Cluster, usize)) -> bool {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let indices = [vec![leader], followers].concat();
    cut_links.iter().for_each(|&(from, to)| cluster.cut_direction(indices[from], indices[to]));
    inject_fault(&cluster, leader);
    let (deadline, registration) = (Instant::now() + bound, TestMember::new(1).make_registration(&cluster.network));
    let call_replicas = || select_ok((0..5).map(|index| Box::pin(cluster.call_replica(index, &registration))));
    while call_replicas().await.is_err() && Instant::now() < deadline {
        sleep(SECOND / 10).await;
    }
    (0..9).for_each(|index| cluster.kill_relay(index));
    cluster.get_chain();
    Instant::now() < deadline
}

/// Returns both directions of each link of the replicas `faulty`.
fn list_links(faulty: [usize; 2]) -> Vec<(usize, usize)> {
    let pairs = (0..5).flat_map(|from| (0..5).map(move |to| (from, to)));
    pairs.filter(|(from, to)| from != to && (faulty.contains(from) || faulty.contains(to))).collect()
}

/// Tries every set of the leader's links while follower 4 is unreachable.
async fn check_leader_links(bound: Duration, inject_fault: fn(&Cluster, usize)) {
    let mut failed_states = Vec::new();
    // For each of the followers 1 to 3, bit 0 is the link from the leader, and bit 1 the link to it.
    for states in (0..64).map(|bits| [bits & 3, bits >> 2 & 3, bits >> 4]).filter(|states| states.is_sorted()) {
        let mut cut_links = list_links([0, 4]);
        cut_links.retain(|&(from, to)| from == 4 || to == 4 || states[from + to - 1] >> usize::from(to == 0) & 1 == 0);
        if !is_available(&cut_links, bound, inject_fault).await {
            failed_states.push(states);
        }
    }
    assert!(failed_states.is_empty(), "no registration with the link states {failed_states:?}");
}

#[tokio::test(start_paused = true)]
async fn registry_works_with_any_links_of_the_leader() {
    check_leader_links(15 * SECOND, |_, _| {}).await;
}

#[tokio::test(start_paused = true)]
async fn registry_works_with_any_links_of_a_leader_whose_disk_is_full() {
    check_leader_links(30 * SECOND, |cluster, leader| cluster.get_disk(leader).set_fault(Some(DiskFault::Full))).await;
}

#[tokio::test(start_paused = true)]
async fn registry_works_with_any_links_of_a_leader_that_claims_a_majority() {
    check_leader_links(15 * SECOND, |cluster, leader| {
        let leader_id = cluster.get_keys(leader).relay_id();
        cluster.edit_messages(leader, move |message| {
            if let Message::Heartbeat(heartbeat) = message {
                heartbeat.connected_leader_id = Some(leader_id.0);
            }
        });
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn registry_works_with_random_links_of_two_replicas() {
    let mut failures = Vec::new();
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut cut_links = list_links(if seed % 4 == 0 { [3, 4] } else { [0, 4] });
        let cut_probability = rng.random_range(0.2..0.7);
        cut_links.retain(|_| rng.random_bool(cut_probability));
        if !is_available(&cut_links, 15 * SECOND, |_, _| {}).await {
            failures.push(cut_links);
        }
    }
    assert!(failures.is_empty(), "no registration with the cut links {failures:?}");
}

#[tokio::test(start_paused = true)]
async fn leader_that_reaches_two_followers_stays() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let vote = cluster.get_node(leader).make_report().vote;
    cluster.cut_links(&[leader], &followers[..2]);
    sleep(90 * SECOND).await;
    assert_eq!(cluster.get_node(followers[2]).make_report().vote, vote);
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_quorum_is_not_reported() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    for (follower, expected) in followers.into_iter().zip([true, true, false]) {
        cluster.kill_relay(follower);
        sleep(5 * SECOND).await;
        assert_eq!(cluster.get_replica(leader).unwrap().is_reported_leader(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_is_not_reported_while_the_disks_of_three_followers_fail() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    for (failed_count, expected) in [(2, true), (3, false), (0, true)] {
        for (position, &follower) in followers.iter().enumerate() {
            cluster.get_disk(follower).set_fault((position < failed_count).then_some(DiskFault::Full));
        }
        // A replica notices the fault at its next write.
        let request = TestMember::new(failed_count.try_into().unwrap()).make_registration(&cluster.network);
        _ = cluster.call_replica(followers[3], &request).await;
        sleep(20 * SECOND).await;
        let has_leader = (0..5).any(|index| cluster.get_replica(index).unwrap().is_reported_leader());
        let names_leader = cluster.get_status(followers[3]).await.leader_id.is_some();
        assert_eq!((has_leader, names_leader), (expected, expected), "failed_count = {failed_count}");
    }
}
