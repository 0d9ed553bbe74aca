//! Changed addresses, and IPv6.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::Network;
use selkie_registry::select_network_file;
use selkie_relay::RunError;
use selkie_storage::{SegmentId, Storage};
use selkie_transport::{connect_as_phone, connect_tcp};

use crate::cluster::{Cluster, RELAY_COUNT, RunningRelay, fetch_path, finish_in_time};
use crate::stop_relays;

const SNAPSHOT_FILE: &str = "registry-state-0.seg";

#[tokio::test]
async fn relays_that_have_all_moved_link_through_the_corrected_network_file() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 1));
    stop_relays(cluster.start_relays().await);
    move_relays(&mut cluster);
    stop_relays(cluster.start_relays().await);
}

#[tokio::test]
async fn replicas_that_stopped_before_their_first_snapshot_accept_a_corrected_network_file() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 6));
    stop_relays(cluster.start_relays().await);
    remove_data_files(&cluster, SNAPSHOT_FILE);
    move_relays(&mut cluster);
    let mut relays = cluster.start_relays().await;
    // A replica saves a snapshot once it has replayed the first checkpoint, and is not ready if that conflicts.
    for (relay, config) in relays.iter_mut().zip(&cluster.configs) {
        relay.wait_until(|status| status.is_ready && config.data_directory.join(SNAPSHOT_FILE).exists()).await;
    }
    stop_relays(relays);
    stop_relays(cluster.start_relays().await);
}

#[tokio::test]
async fn file_that_an_earlier_release_has_stored_is_selected_before_the_first_checkpoint_is_stored() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 7));
    stop_relays(cluster.start_relays().await);
    remove_data_files(&cluster, SNAPSHOT_FILE);
    // A majority has a log with the first cut. A replica that has missed it downloads a snapshot before it writes a log.
    let mut data_directories = cluster.configs.iter().map(|config| &config.data_directory);
    let data_directory = data_directories.find(|directory| directory.join("registry-log-0.seg").exists()).unwrap();
    let original = &cluster.network.network;

    let mut file = original.file.clone();
    file.first_directory = None;
    file.relays[1].address = "127.77.1.5:7400".into();
    let (edited, storage) = (Arc::new(Network::new(file).unwrap()), Storage::open(data_directory).unwrap());
    storage.replace(SegmentId { kind: "registry-genesis-v1", number: 0 }, [original.to_toml()]).unwrap();
    let selected = select_network_file(&edited, &storage, || None).unwrap().unwrap();
    assert!(selected.to_toml() == original.to_toml(), "an edited network file replaces the file of a committed cut");
}

#[tokio::test]
async fn relay_that_nobody_can_dial_is_not_ready_and_says_why() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 8));
    cluster.configs[0].listen_address.set_ip(Ipv4Addr::new(127, 77, 1, 9).into());
    let mut relays = Vec::from_iter(cluster.configs.iter().map(RunningRelay::start));
    for relay in &mut relays[1..] {
        relay.wait_until(|status| status.is_ready && status.linked_peer_count == RELAY_COUNT - 1).await;
    }
    let response = finish_in_time(async {
        loop {
            let response = fetch_path(cluster.configs[0].metrics_address, "/ready").await;
            assert!(response.contains("503"), "{response}");
            if response.contains("cannot dial this relay") {
                return response;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    assert!(response.await.contains("refused"));
    finish_in_time(async {
        while !fetch_path(cluster.configs[0].metrics_address, "/metrics").await.contains("selkie_undialable 1") {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    stop_relays(relays);
}

fn remove_data_files(cluster: &Cluster, name: &str) {
    for config in &cluster.configs {
        _ = std::fs::remove_file(config.data_directory.join(name));
    }
}

/// Gives each relay another address, in its configuration and in the network file.
fn move_relays(cluster: &mut Cluster) {
    let mut file = cluster.network.network.file.clone();
    for index in 0..RELAY_COUNT {
        let address = match index {
            0 => SocketAddr::from((Ipv6Addr::LOCALHOST, cluster.reserve_port())),
            _ => SocketAddr::from(([127, 77, 1, 2], cluster.configs[index].listen_address.port())),
        };
        (cluster.configs[index].listen_address, file.relays[index].address) = (address, address.to_string());
    }
    std::fs::write(&cluster.configs[0].network_file, Network::new(file).unwrap().to_toml()).unwrap();
}

#[tokio::test]
async fn replica_without_a_snapshot_refuses_an_edited_network_file() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 4));
    let config = &cluster.configs[0];
    stop_relays(cluster.start_relays().await);
    // Version 0.1.0 left a young registry with a log only.
    remove_data_files(&cluster, SNAPSHOT_FILE);

    let mut file = cluster.network.network.file.clone();
    file.first_directory = None;
    let original = Network::new(file.clone()).unwrap();
    file.relays[1].address = "127.77.1.5:7400".into();
    std::fs::write(&config.network_file, Network::new(file).unwrap().to_toml()).unwrap();
    let outcomes = cluster.configs.iter().map(|config| RunningRelay::start(config).stop());
    // A majority has the entry of the first checkpoint.
    assert!(outcomes.filter(|outcome| matches!(outcome, Err(RunError::EditedGenesis(_)))).count() > RELAY_COUNT / 2);
    std::fs::write(&config.network_file, original.to_toml()).unwrap();
    stop_relays(cluster.start_relays().await);
}

#[tokio::test]
async fn ipv6_wildcard_serves_both_families() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 3));
    let address = SocketAddr::from((Ipv6Addr::UNSPECIFIED, cluster.reserve_port()));
    cluster.configs[0].listen_address = address;
    let mut relay = RunningRelay::start(&cluster.configs[0]);
    relay.wait_until_listening().await;
    for host in ["127.0.0.1", "[::1]"] {
        let stream = connect_tcp(&format!("{host}:{}", address.port())).await.unwrap();
        connect_as_phone(stream, cluster.network.relay_keys[0].public_key().as_bytes()).await.unwrap();
    }
    relay.stop().unwrap();
}
