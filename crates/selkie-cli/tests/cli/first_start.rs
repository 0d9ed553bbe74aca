//! The first start of replicas whose network files differ in an address.

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use selkie_protocol::Network;

use crate::forks::{REPLICA_NAMES, wait_for_relays};
use crate::harness::{Workspace, poll_until, reserve_machine};
use crate::operations::{REPLICAS, init_relay, start_relay};

async fn create_network(workspace: &Workspace, ports: &mut PortReservations) {
    for name in REPLICA_NAMES {
        init_relay(workspace, ports, name).await;
    }
    workspace
        .run(&format!("network create --dir net --name test --issuer-url http://a.invalid --test-key {REPLICAS}"))
        .await;
}

/// Changes the roster, and waits until all five replicas run and have the checkpoint.
async fn wait_for_common_chain(workspace: &Workspace) {
    workspace.run("roster admit e/entry.toml --network net/network.toml --key net/operator.key").await;
    wait_for_relays(workspace, 5, |relay| {
        relay["height"].as_u64() >= Some(2)
            && relay["state"] == "ready"
            && (relay["replica"] == "running" || relay["replica"] == "leader")
    })
    .await;
}

#[tokio::test]
async fn registry_starts_although_a_majority_has_an_edited_network_file() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    create_network(&workspace, &mut ports).await;
    let _minority = ["a", "b"].map(|name| start_relay(&workspace, name));
    let path = workspace.join("net/network.toml");
    let mut file = Network::load(&path).unwrap().file;
    file.relays[4].address = file.relays[4].address.replace("127.0.0.1", "localhost");
    std::fs::write(path, Network::new(file).unwrap().to_toml()).unwrap();
    let _majority = ["c", "d", "e"].map(|name| start_relay(&workspace, name));
    wait_for_common_chain(&workspace).await;
}

#[tokio::test]
async fn running_replicas_follow_a_majority_that_restarts_with_a_corrected_file() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    create_network(&workspace, &mut ports).await;
    let path = workspace.join("net/network.toml");
    let corrected = Network::load(&path).unwrap();
    let mut file = corrected.file.clone();
    for relay in &mut file.relays[2..] {
        relay.address = ports.reserve_any().unwrap().to_string();
    }
    std::fs::write(&path, Network::new(file).unwrap().to_toml()).unwrap();
    let [_a, _b, majority @ ..] = REPLICA_NAMES.map(|name| start_relay(&workspace, name));
    // Only a and b reach all others, so they start Raft and write its first entry.
    let get_log_length = |name| Some(workspace.join(name).join("data/registry-log-0.seg").metadata().ok()?.len());
    poll_until(async || (get_log_length("a").min(get_log_length("b")) > get_log_length("c")).then_some(())).await;

    for process in majority {
        process.stop(Signal::TERM).await;
    }
    std::fs::write(path, corrected.to_toml()).unwrap();
    let _majority = ["c", "d", "e"].map(|name| start_relay(&workspace, name));
    wait_for_common_chain(&workspace).await;
}
