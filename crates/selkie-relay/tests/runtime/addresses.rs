//! Changed addresses, and IPv6.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

use selkie_protocol::Network;
use selkie_transport::{connect_as_phone, connect_tcp};

use crate::cluster::{Cluster, RELAY_COUNT, RunningRelay};
use crate::stop_relays;

#[tokio::test]
async fn relays_that_have_all_moved_link_through_the_corrected_network_file() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 1));
    stop_relays(cluster.start_relays().await);

    let mut file = cluster.network.network.file.clone();
    for index in 0..RELAY_COUNT {
        let address = match index {
            0 => TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap(),
            _ => SocketAddr::from(([127, 77, 1, 2], cluster.configs[index].listen_address.port())),
        };
        (cluster.configs[index].listen_address, file.relays[index].address) = (address, address.to_string());
    }
    std::fs::write(&cluster.configs[0].network_file, Network::new(file).unwrap().to_toml()).unwrap();
    stop_relays(cluster.start_relays().await);
}

#[tokio::test]
async fn ipv6_wildcard_serves_both_families() {
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 1, 3));
    let address = TcpListener::bind((Ipv6Addr::UNSPECIFIED, 0)).unwrap().local_addr().unwrap();
    cluster.configs[0].listen_address = address;
    let mut relay = RunningRelay::start(&cluster.configs[0]);
    relay.wait_until_listening().await;
    for host in ["127.0.0.1", "[::1]"] {
        let stream = connect_tcp(format!("{host}:{}", address.port())).await.unwrap();
        connect_as_phone(stream, cluster.network.relay_keys[0].public_key().as_bytes()).await.unwrap();
    }
    relay.stop().unwrap();
}
