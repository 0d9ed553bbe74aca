//! A network whose replicas have all lost their disks.

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Process, Workspace, poll_until, reserve_machine};
use crate::operations::{REPLICAS, init_relay, start_relay};

pub const REPLICA_NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Waits until `is_expected` holds for the status of each of `relay_count` relays, and returns the network's status.
pub async fn wait_for_relays(workspace: &Workspace, relay_count: usize, is_expected: impl Fn(&Value) -> bool) -> Value {
    poll_until(async || {
        let output = workspace.run_with_input("--json network status --network net/network.toml".split(' '), b"").await;
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        let relays = status["relays"].as_array()?;
        (relays.len() == relay_count && relays.iter().all(&is_expected)).then_some(status)
    })
    .await
}

/// Starts a network, admits the relay `f`, and stops and wipes the replicas. Returns the process of `f`.
pub async fn lose_all_replicas(workspace: &Workspace, ports: &mut PortReservations) -> Process {
    for name in REPLICA_NAMES.into_iter().chain(["f"]) {
        init_relay(workspace, ports, name).await;
    }
    workspace
        .run(&format!("network create --dir net --name test --issuer-url http://a.invalid --test-key {REPLICAS}"))
        .await;
    let replicas = REPLICA_NAMES.map(|name| start_relay(workspace, name));
    workspace.run("roster admit f/entry.toml --network net/network.toml --key net/operator.key").await;
    let volunteer = start_relay(workspace, "f");
    wait_for_relays(workspace, 6, |relay| relay["height"].as_u64() >= Some(2)).await;
    let has_first_start_file = |name| workspace.join(name).join("relay.first-start").exists();
    poll_until(async || (!REPLICA_NAMES.into_iter().any(has_first_start_file)).then_some(())).await;

    for (name, replica) in REPLICA_NAMES.into_iter().zip(replicas) {
        replica.stop(Signal::TERM).await;
        std::fs::remove_dir_all(workspace.join(name).join("data")).unwrap();
    }
    volunteer
}

#[tokio::test]
async fn wiped_replicas_start_no_registry_and_get_the_chain_from_a_relay_that_their_file_lacks() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    let _volunteer = lose_all_replicas(&workspace, &mut ports).await;
    let _replicas = REPLICA_NAMES.map(|name| start_relay(&workspace, name));
    let is_waiting = |relay: &Value| {
        relay["height"].as_u64() >= Some(2) && (relay["replica"] == "recovering" || relay["name"] == "f")
    };
    let status = wait_for_relays(&workspace, 6, is_waiting).await;
    assert!(status["leader"].is_null() && status["member_count"].is_null(), "{status}");
}

#[tokio::test]
async fn second_registry_stops_and_fails_the_check_once_a_relay_shows_the_first_chain() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    lose_all_replicas(&workspace, &mut ports).await.stop(Signal::TERM).await;
    for name in REPLICA_NAMES {
        selkie_relay::create_first_start_file(&workspace.join(name).join("relay.key")).unwrap();
    }
    let _replicas = REPLICA_NAMES.map(|name| start_relay(&workspace, name));
    wait_for_relays(&workspace, 5, |relay| relay["state"] == "ready").await;

    let _volunteer = start_relay(&workspace, "f");
    wait_for_relays(&workspace, 5, |relay| relay["conflict_height"].is_u64() && relay["replica"] == "recovering").await;
    workspace.expect_failure("network status --network net/network.toml --check", 1, "checkpoints conflict").await;
    poll_until(async || fetch_path(&workspace, "a", "/ready").await.starts_with("HTTP/1.0 503").then_some(())).await;
}

/// Returns the HTTP response for `path` from the metrics address of the relay `name`.
pub async fn fetch_path(workspace: &Workspace, name: &str, path: &str) -> String {
    let config = selkie_relay::Config::load(&workspace.join(name).join("relay.toml")).unwrap();
    let (mut socket, mut response) = (TcpStream::connect(config.metrics_address).await.unwrap(), String::new());
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    response
}
