//! Replicas that are killed during their first start, and restart with a corrected network file.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Hash, Network, NetworkFile};
use tokio::time::sleep;

use super::cluster::{Cluster, LINK_DELAY};
use crate::replica::messages::{Message, PeerRequest};
use crate::testing::TestMember;

/// Starts the relays `indices` with the file `network`.
fn start_relays(cluster: &Cluster, network: &Arc<Network>, indices: impl IntoIterator<Item = usize>) {
    let mut cluster = cluster.clone();
    cluster.network = network.clone();
    indices.into_iter().for_each(|index| cluster.start_relay(index));
}

#[tokio::test(start_paused = true)]
async fn replicas_have_one_first_checkpoint_wherever_a_kill_precedes_the_edit() {
    for (isolated_count, delay_count) in [0, 2, 3].into_iter().flat_map(|count| (0..6).map(move |delay| (count, delay)))
    {
        let cluster = Cluster::new(None);
        start_relays(&cluster, &cluster.network, 0..9);
        let (_, followers) = cluster.find_leader().await;
        cluster.isolate_relays(followers.into_iter().take(isolated_count));
        sleep(LINK_DELAY * delay_count + LINK_DELAY / 2).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
        sleep(Duration::from_secs(1)).await;

        let mut file = cluster.network.file.clone();
        file.relays[4].address = "corrected.invalid:1".into();
        cluster.isolate_relays([]);
        start_relays(&cluster, &Arc::new(Network::new(file).unwrap()), 0..9);
        cluster.register_member(&TestMember::new(1)).await;
        sleep(Duration::from_secs(15)).await;
        let get_first_hash = |index| {
            cluster
                .get_node(index)
                .read_registry(|registry| registry.get_checkpoints().front().map(|committed| committed.checkpoint.hash))
        };
        let expected = [Some(cluster.get_chain()[0].hash); 5];
        assert_eq!([0, 1, 2, 3, 4].map(get_first_hash), expected, "{isolated_count} isolated, {delay_count} delays");
        cluster.expect_member_count(0..5, 1).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

/// Kills `indices`, restarts them with a corrected address, and leaves `isolated_index` cut off from the rest.
async fn restart_with_corrected_file(cluster: &Cluster, indices: &[usize], isolated_index: Option<usize>) {
    indices.iter().for_each(|&index| cluster.kill_relay(index));
    sleep(Duration::from_secs(1)).await;
    let mut file = cluster.network.file.clone();
    file.relays[4].address = "corrected.invalid:1".into();
    cluster.isolate_relays(isolated_index);
    start_relays(cluster, &Arc::new(Network::new(file).unwrap()), indices.iter().copied());
}

fn get_first_checkpoint_hash(cluster: &Cluster, index: usize) -> Option<Hash> {
    cluster
        .get_node(index)
        .read_registry(|registry| registry.get_checkpoints().front().map(|committed| committed.checkpoint.hash))
}

#[tokio::test(start_paused = true)]
async fn replicas_have_one_first_checkpoint_if_two_keep_running_during_the_edit() {
    let mut has_covered_uncommitted_order = false;
    for (is_leader_restarted, delay_count) in [false, true].into_iter().flat_map(|it| (0..9).map(move |n| (it, n))) {
        let cluster = Cluster::new(None);
        start_relays(&cluster, &cluster.network, 0..9);
        let (leader, followers) = cluster.find_leader().await;
        sleep(LINK_DELAY * delay_count + LINK_DELAY / 2).await;
        let third_index = if is_leader_restarted { leader } else { followers[2] };
        restart_with_corrected_file(&cluster, &[followers[0], followers[1], third_index], None).await;
        has_covered_uncommitted_order |= !is_leader_restarted
            && cluster.get_node(leader).log.read_log().count_checkpoints_after(None) > 0
            && get_first_checkpoint_hash(&cluster, leader).is_none();
        cluster.register_member(&TestMember::new(1)).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(
            [0, 1, 2, 3, 4].map(|index| get_first_checkpoint_hash(&cluster, index)),
            [Some(cluster.get_chain()[0].hash); 5],
            "is_leader_restarted: {is_leader_restarted}, {delay_count} delays"
        );
        cluster.expect_member_count(0..5, 1).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
    assert!(has_covered_uncommitted_order);
}

#[tokio::test(start_paused = true)]
async fn replica_that_runs_cut_off_during_the_edit_has_the_same_first_checkpoint() {
    let cluster = Cluster::new(None);
    start_relays(&cluster, &cluster.network, 0..9);
    let (leader, followers) = cluster.find_leader().await;
    sleep(LINK_DELAY * 3 / 2).await;
    restart_with_corrected_file(&cluster, &[leader, followers[0], followers[1]], Some(followers[2])).await;
    cluster.register_member(&TestMember::new(1)).await;
    let index = followers[2];
    // The replica learns nothing from the others before the leader's entries arrive.
    cluster.edit_messages(index, |message| {
        if let Message::Request { request: request @ PeerRequest::GetReport, .. } = message {
            *request = PeerRequest::GetEntryHashes { previous: None };
        }
    });
    cluster.isolate_relays([]);
    cluster.wait_until("the replica has a checkpoint", || get_first_checkpoint_hash(&cluster, index).is_some()).await;
    assert_eq!(
        get_first_checkpoint_hash(&cluster, index),
        Some(cluster.get_chain()[0].hash),
        "a replica that ran cut off during the edit has another first checkpoint"
    );
}

#[tokio::test(start_paused = true)]
async fn first_checkpoint_has_the_signed_directory_although_every_replica_has_another_file() {
    let cluster = Cluster::new(None);
    for index in 0..9 {
        let mut file = cluster.network.file.clone();
        file.relays[8].address = format!("edited-{index}.invalid:1");
        start_relays(&cluster, &Arc::new(Network::new(file).unwrap()), [index]);
    }
    cluster.register_member(&TestMember::new(1)).await;
    assert_eq!(cluster.get_directory().hash(), cluster.network.plan_first_directory().hash());
}

#[tokio::test(start_paused = true)]
async fn file_of_an_earlier_release_resumes_a_registry_and_starts_none() {
    let cluster = Cluster::new(None);
    let file = NetworkFile { first_directory: None, ..cluster.network.file.clone() };
    let unsigned = Arc::new(Network::new(file).unwrap());
    start_relays(&cluster, &unsigned, 0..9);
    sleep(Duration::from_secs(20)).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));

    for (seed, network) in [(1, &cluster.network), (2, &unsigned)] {
        (0..9).for_each(|index| cluster.kill_relay(index));
        cluster.replace_disk(0, Default::default());
        start_relays(&cluster, network, 0..9);
        cluster.register_member(&TestMember::new(seed)).await;
        cluster.expect_member_count(0..5, seed).await;
    }
}

#[test]
fn first_directory_is_refused_after_an_edit_of_it_or_of_the_network_id() {
    let edits: [fn(&mut NetworkFile); 3] = [
        |file| file.parameters.lease_s += 1,
        |file| file.first_directory = file.first_directory.as_ref().map(|text| format!("AAAA{}", &text[4..])),
        |file| file.first_directory = Some("not Base64".into()),
    ];
    for edit in edits {
        let mut file = crate::testing::make_network(5).network.file.clone();
        edit(&mut file);
        let error = Network::new(file).unwrap().verify_first_directory().unwrap_err().to_string();
        assert!(error.contains("first_directory is not signed for this network"), "{error}");
    }
}
