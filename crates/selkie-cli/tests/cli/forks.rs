//! A network whose replicas have all lost their disks.

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use serde_json::Value;

use crate::harness::{Workspace, poll_until, reserve_machine};
use crate::operations::{REPLICAS, init_relay, start_relay};

const REPLICA_NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Waits until `is_expected` holds for the status of each of `relay_count` relays, and returns the network's status.
async fn wait_for_relays(workspace: &Workspace, relay_count: usize, is_expected: impl Fn(&Value) -> bool) -> Value {
    poll_until(async || {
        let output = workspace.run_with_input("--json network status --network net/network.toml".split(' '), b"").await;
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        let relays = status["relays"].as_array()?;
        (relays.len() == relay_count && relays.iter().all(&is_expected)).then_some(status)
    })
    .await
}

#[tokio::test]
async fn wiped_replicas_start_no_registry_and_get_the_chain_from_a_relay_that_their_file_lacks() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    for name in REPLICA_NAMES.into_iter().chain(["f"]) {
        init_relay(&workspace, &mut ports, name).await;
    }
    workspace
        .run(&format!("network create --dir net --name test --issuer-url http://a.invalid --test-key {REPLICAS}"))
        .await;
    let replicas = REPLICA_NAMES.map(|name| start_relay(&workspace, name));
    workspace.run("roster admit f/entry.toml --network net/network.toml --key net/operator.key").await;
    let _volunteer = start_relay(&workspace, "f");
    wait_for_relays(&workspace, 6, |relay| relay["height"].as_u64() >= Some(2)).await;
    let has_first_start_file = |name| workspace.join(name).join("relay.first-start").exists();
    poll_until(async || (!REPLICA_NAMES.into_iter().any(has_first_start_file)).then_some(())).await;

    for (name, replica) in REPLICA_NAMES.into_iter().zip(replicas) {
        replica.stop(Signal::TERM).await;
        std::fs::remove_dir_all(workspace.join(name).join("data")).unwrap();
    }
    let _replicas = REPLICA_NAMES.map(|name| start_relay(&workspace, name));
    let is_waiting = |relay: &Value| {
        relay["height"].as_u64() >= Some(2) && (relay["replica"] == "recovering" || relay["name"] == "f")
    };
    let status = wait_for_relays(&workspace, 6, is_waiting).await;
    assert!(status["leader"].is_null() && status["member_count"].is_null(), "{status}");
}
