//! Replicas that are killed during their first start, and restart with a corrected network file.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::Network;
use selkie_storage::Storage;
use tokio::time::sleep;

use super::cluster::{Cluster, LINK_DELAY};
use crate::select_network_file;
use crate::testing::TestMember;

/// Starts all relays with the file that each selects if its operator has installed `network`.
fn start_relays(cluster: &Cluster, network: &Arc<Network>) {
    for index in 0..9 {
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
        start_relays(&cluster, &cluster.network);
        let (_, followers) = cluster.find_leader().await;
        cluster.isolate_relays(followers.into_iter().take(isolated_count));
        sleep(LINK_DELAY * delay_count + LINK_DELAY / 2).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
        sleep(Duration::from_secs(1)).await;

        let mut file = cluster.network.file.clone();
        file.relays[4].address = "corrected.invalid:1".into();
        cluster.isolate_relays([]);
        start_relays(&cluster, &Arc::new(Network::new(file).unwrap()));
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
