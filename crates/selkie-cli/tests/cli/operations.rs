//! The operator's path from nothing to a running network, as `docs/operations.md` describes it.

use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use selkie_devnet::PortReservations;

use crate::harness::{Workspace, poll_until, reserve_machine};

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const REPLICAS: &str = "--replicas a/entry.toml b/entry.toml c/entry.toml d/entry.toml e/entry.toml";

async fn wait_until_healthy(workspace: &Workspace) {
    let check = || workspace.run_with_input("network status --network net/network.toml --check".split(' '), b"");
    poll_until(async || check().await.status.success().then_some(())).await;
}

#[tokio::test]
async fn a_network_is_created_from_nothing_and_survives_a_rolling_restart() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    let mut reserve_address = || ports.reserve_any().unwrap();
    for name in NAMES {
        let (address, metrics_address) = (reserve_address(), reserve_address());
        let sockets = format!("--address {address} --listen {address} --metrics {metrics_address}");
        workspace
            .run(&format!("relay init --dir {name} --name {name} --region local {sockets} --allow-test-key"))
            .await;
    }
    workspace.expect_failure("relay init --dir a --name a --region local --address a:1", 1, "a/relay.key").await;
    workspace.expect_failure("relay init --dir x --name x --region local --address x", 1, "host:port").await;

    let issuer_address = reserve_address();
    let create = format!("network create --dir net --name test --issuer-url http://{issuer_address} --test-key");
    workspace.expect_failure(&format!("{create} --replicas a/entry.toml"), 1, "expected 5").await;
    workspace.run(&format!("{create} {REPLICAS} --relays f/entry.toml")).await;
    workspace.expect_failure(&format!("{create} {REPLICAS}"), 1, "already exists").await;
    for secret_file in ["net/operator.key", "net/issuer.pem", "a/relay.key"] {
        assert_eq!(std::fs::metadata(workspace.join(secret_file)).unwrap().permissions().mode() & 0o777, 0o600);
    }

    let start_relay = |name: &str| {
        std::fs::copy(workspace.join("net/network.toml"), workspace.join(name).join("network.toml")).unwrap();
        workspace.spawn(&format!("relay --config {name}/relay.toml"))
    };
    let relays = NAMES.map(start_relay);
    let _issuer = workspace.spawn(&format!(
        "issuer run --network net/network.toml --key net/issuer.pem --data ledger --listen {issuer_address}"
    ));
    wait_until_healthy(&workspace).await;
    let code = workspace.run("issuer invite --key net/issuer.pem").await;
    workspace.run(&format!("register --network net/network.toml --credential {code}")).await;
    workspace.run("channel create chat").await;

    let mut restarted_relays = Vec::new();
    for (name, relay) in NAMES.into_iter().zip(relays) {
        relay.stop(Signal::TERM).await;
        workspace.run(&format!("send chat {name}")).await;
        restarted_relays.push(start_relay(name));
        wait_until_healthy(&workspace).await;
    }
    let output = workspace.run("listen chat --count 6").await;
    let mut texts: Vec<_> = output.lines().collect();
    texts.sort_unstable();
    assert_eq!(texts, NAMES);
}
