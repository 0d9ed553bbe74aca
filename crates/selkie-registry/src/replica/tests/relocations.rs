//! Members that take over again and again.

use std::time::Duration;

use futures_util::future::join_all;
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_voucher::Statement;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::forks::{force_recovery, restart_cut_off};
use crate::state::{Outcome, Preview};
use crate::testing::{TestMember, make_request};

const HOSTILE_COUNT: u64 = 96;

fn make_location(cluster: &Cluster, member: &TestMember, vacated_leaf_index: Option<u32>) -> wire::RegistryRequest {
    let commitment = *member.get_commitment().as_bytes();
    let statement = Statement::Locate { commitment: &commitment, vacated_leaf_index };
    make_request(registry_request::Body::Locate(wire::Locate {
        commitment: commitment.to_vec().into(),
        signature: member.owner_key.sign_statement(&cluster.network.id.0, statement).to_vec().into(),
        owner_key: member.owner_key.get_public_key().as_bytes().to_vec().into(),
        vacated_leaf_index,
        ..Default::default()
    }))
}

fn get_leaf_index(cluster: &Cluster, index: usize, member: &TestMember) -> u32 {
    let node = cluster.get_node(index);
    let query = node.machine.verifier.verify_blocking(&make_location(cluster, member, None)).unwrap();
    let Preview::Settled(Ok(Outcome::Registered { leaf_index })) =
        node.read_registry(|registry| registry.preview_request(&query))
    else {
        panic!("the member is not registered");
    };
    leaf_index
}

/// Asks the replica at `index` to move `member` from the leaf that it has there, and returns whether it has.
async fn relocate_member(cluster: &Cluster, index: usize, member: &TestMember) -> bool {
    let leaf_index = get_leaf_index(cluster, index, member);
    let response = cluster.call_replica(index, &make_location(cluster, member, Some(leaf_index))).await;
    matches!(response, Ok(registry_response::Body::Location(location)) if location.is_relocated)
}

#[tokio::test(start_paused = true)]
async fn members_that_relocate_without_a_pause_get_no_first_takeover_refused() {
    let cluster = Cluster::start().await;
    let members = Vec::from_iter((0..HOSTILE_COUNT + 10).map(TestMember::new));
    join_all(members.iter().map(|member| cluster.register_member(member))).await;
    sleep(Duration::from_secs(2)).await;
    let (hostile_members, honest_members) = members.split_at(HOSTILE_COUNT as usize);
    let (leader, _) = cluster.find_leader().await;
    let flood = join_all(hostile_members.iter().map(async |member| {
        loop {
            relocate_member(&cluster, leader, member).await;
            sleep(Duration::from_millis(300)).await;
        }
    }));
    let take_over = async {
        sleep(Duration::from_secs(20)).await;
        for (position, member) in honest_members.iter().enumerate() {
            assert!(relocate_member(&cluster, leader, member).await, "takeover {position} was refused");
            sleep(Duration::from_millis(130)).await;
        }
    };
    tokio::select! { _ = flood => {}, () = take_over => {} }
}

#[tokio::test(start_paused = true)]
async fn every_replica_tells_a_repeated_registration_of_a_relocation() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(0));
    cluster.register_member(&member).await;
    let check_replicas = async |expected| {
        for index in 0..5 {
            let response = cluster.call_replica(index, &member.make_registration(&cluster.network)).await;
            let Ok(registry_response::Body::Registered(registered)) = response else {
                panic!("replica {index} has refused the registration");
            };
            assert_eq!(registered.was_relocated, expected, "replica {index}");
        }
    };
    check_replicas(false).await;
    assert!(relocate_member(&cluster, cluster.find_leader().await.0, &member).await);
    sleep(Duration::from_secs(1)).await;
    check_replicas(true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: two takeovers")]
async fn known_issue_takeover_draws_the_leaf_of_one_that_a_forced_recovery_has_lost() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(1));
    cluster.register_member(&member).await;
    sleep(Duration::from_secs(5)).await;
    let old_disks = (0..5).map(|index| cluster.copy_disk(index)).collect();
    assert!(relocate_member(&cluster, 0, &member).await);
    sleep(Duration::from_secs(5)).await;
    let lost_index = get_leaf_index(&cluster, 0, &member);
    restart_cut_off(&cluster, old_disks).await;
    force_recovery(&cluster, 0).await;
    sleep(Duration::from_secs(30)).await;
    assert_ne!(get_leaf_index(&cluster, 0, &member), lost_index);
    assert!(relocate_member(&cluster, 0, &member).await);
    sleep(Duration::from_secs(5)).await;
    assert_ne!(get_leaf_index(&cluster, 0, &member), lost_index, "known issue: two takeovers have one leaf");
}
