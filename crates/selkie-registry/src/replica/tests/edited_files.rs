//! Replicas that are killed during their first start, and restart with a corrected network file.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Hash, Network};
use selkie_storage::Storage;
use tokio::time::sleep;

use super::cluster::{Cluster, LINK_DELAY};
use crate::replica::messages::{Message, PeerRequest};
use crate::select_network_file;
use crate::testing::TestMember;

/// Starts the relays `indices` with the file that each selects if its operator has installed `network`.
fn start_relays(cluster: &Cluster, network: &Arc<Network>, indices: impl IntoIterator<Item = usize>) {
    for index in indices {
        let (storage, mut cluster) = (Storage::new(cluster.get_disk(index)).unwrap(), cluster.clone());
        let selected = select_network_file(network, cluster.get_keys(index).relay_id(), &storage, || None);
        cluster.network = selected.unwrap().unwrap();
        cluster.start_relay(index);
    }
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
            cluster.get_node(index).read_registry(|registry| registry.get_cuts().front().map(|cut| cut.checkpoint.hash))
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

fn get_first_cut_hash(cluster: &Cluster, index: usize) -> Option<Hash> {
    cluster.get_node(index).read_registry(|registry| registry.get_cuts().front().map(|cut| cut.checkpoint.hash))
}

#[tokio::test(start_paused = true)]
async fn replicas_have_one_first_checkpoint_if_two_keep_running_during_the_edit() {
    let mut has_covered_uncommitted_cut = false;
    for (is_leader_restarted, delay_count) in [false, true].into_iter().flat_map(|it| (0..9).map(move |n| (it, n))) {
        let cluster = Cluster::new(None);
        start_relays(&cluster, &cluster.network, 0..9);
        let (leader, followers) = cluster.find_leader().await;
        sleep(LINK_DELAY * delay_count + LINK_DELAY / 2).await;
        let third_index = if is_leader_restarted { leader } else { followers[2] };
        restart_with_corrected_file(&cluster, &[followers[0], followers[1], third_index], None).await;
        has_covered_uncommitted_cut |= !is_leader_restarted
            && cluster.get_node(leader).log.read_log().count_cuts_after(None) > 0
            && get_first_cut_hash(&cluster, leader).is_none();
        cluster.register_member(&TestMember::new(1)).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(
            [0, 1, 2, 3, 4].map(|index| get_first_cut_hash(&cluster, index)),
            [Some(cluster.get_chain()[0].hash); 5],
            "is_leader_restarted: {is_leader_restarted}, {delay_count} delays"
        );
        cluster.expect_member_count(0..5, 1).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
    assert!(has_covered_uncommitted_cut);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a replica that ran cut off during the edit has another first checkpoint")]
async fn known_issue_replica_that_runs_cut_off_during_the_edit_has_the_same_first_checkpoint() {
    let cluster = Cluster::new(None);
    start_relays(&cluster, &cluster.network, 0..9);
    let (leader, followers) = cluster.find_leader().await;
    sleep(LINK_DELAY * 3 / 2).await;
    restart_with_corrected_file(&cluster, &[leader, followers[0], followers[1]], Some(followers[2])).await;
    cluster.register_member(&TestMember::new(1)).await;
    let index = followers[2];
    // The leader's entries arrive before the replica's next comparison of the files.
    cluster.edit_messages(index, |message| {
        if let Message::Request { request: request @ PeerRequest::GetReport, .. } = message {
            *request = PeerRequest::GetEntryHashes { previous: None };
        }
    });
    cluster.isolate_relays([]);
    cluster.wait_until("the replica has a cut", || get_first_cut_hash(&cluster, index).is_some()).await;
    assert_eq!(
        get_first_cut_hash(&cluster, index),
        Some(cluster.get_chain()[0].hash),
        "known issue: a replica that ran cut off during the edit has another first checkpoint"
    );
}
