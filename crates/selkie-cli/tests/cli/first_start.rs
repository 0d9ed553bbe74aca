//! The first start of replicas whose network files differ in an address.

use selkie_devnet::PortReservations;
use selkie_protocol::Network;

use crate::forks::{REPLICA_NAMES, wait_for_relays};
use crate::harness::{Workspace, reserve_machine};
use crate::operations::{REPLICAS, init_relay, start_relay};

#[tokio::test]
async fn registry_starts_from_the_network_file_of_a_majority() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    for name in REPLICA_NAMES {
        init_relay(&workspace, &mut ports, name).await;
    }
    workspace
        .run(&format!("network create --dir net --name test --issuer-url http://a.invalid --test-key {REPLICAS}"))
        .await;
    let _minority = ["a", "b"].map(|name| start_relay(&workspace, name));
    let path = workspace.join("net/network.toml");
    let mut file = Network::load(&path).unwrap().file;
    file.relays[4].address = file.relays[4].address.replace("127.0.0.1", "localhost");
    std::fs::write(path, Network::new(file).unwrap().to_toml()).unwrap();
    let _majority = ["c", "d", "e"].map(|name| start_relay(&workspace, name));

    workspace.run("roster admit e/entry.toml --network net/network.toml --key net/operator.key").await;
    wait_for_relays(&workspace, 5, |relay| {
        relay["height"].as_u64() >= Some(2)
            && relay["state"] == "ready"
            && (relay["replica"] == "running" || relay["replica"] == "leader")
    })
    .await;
}
