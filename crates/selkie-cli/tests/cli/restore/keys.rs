//! The procedures of `docs/keys.md`.

use serde_json::json;

use super::*;

const ROOT: &str = "--network net/network.toml --key net/operator.key";
const SUCCESSOR: &str = "--network net/network.toml --key net/successor.key";
const PUBLISH: &str = "keys publish --network net/network.toml";

#[tokio::test]
async fn successor_recovers_the_network_from_a_thiefs_restore_with_a_backup_from_before_all_key_changes() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &["f"]).await;
    let (names, address) = (["a", "b", "c", "d", "e", "f"], ports.reserve_any().unwrap());
    let read_file =
        |deployment: &Deployment| fs::read_to_string(deployment.workspace.join("net/network.toml")).unwrap();
    let first_file = read_file(&deployment).replace("issuer.invalid", &address.to_string());
    for name in ["net/network.toml", "net/first.toml", "net/thief.toml"] {
        fs::write(deployment.workspace.join(name), &first_file).unwrap();
    }
    deployment.start_relays(&names);
    let workspace = &deployment.workspace;
    let issuer_options =
        format!("issuer run --network net/network.toml --data ledger --mirror mirror --open --listen {address}");
    let issuer = workspace.spawn(&format!("{issuer_options} --key net/issuer.pem"));
    deployment.wait_for_member_count(0).await;
    workspace.register_members(&["alice"]).await;
    issuer.stop(Signal::TERM).await;

    let delegate = "--network net/network.toml --key net/delegate.key";
    workspace.run(&format!("roster admit new/entry.toml {delegate}")).await;
    workspace.expect_failure(&format!("roster replace-replica a f {delegate}"), 1, "needs the root key").await;
    deployment.stop_relays(&["a"]).await;
    deployment.copy_segments("a/data", "backup");
    let workspace = &deployment.workspace;
    let keys = workspace.run_json("keys show --network net/network.toml").await;
    workspace.run(&format!("keys revoke {} {ROOT}", keys["delegates"][0]["id"].as_str().unwrap())).await;
    workspace.run(&format!("keys rotate-issuer --revoke --new-key net/issuer-2.pem {ROOT}")).await;
    workspace.run(PUBLISH).await;
    workspace.expect_failure(&format!("roster remove new {delegate}"), 1, "revoked").await;
    workspace.expect_failure("keys publish --network net/first.toml", 1, "outdated").await;
    // An edited old copy still has the revoked keys, and a later position than the registry's list.
    fs::write(workspace.join("net/old.toml"), &first_file).unwrap();
    workspace.run("keys delegate --new-key unpublished.key --network net/old.toml --key net/operator.key").await;
    workspace.expect_failure("keys fetch --network net/old.toml", 1, "--discard-unpublished").await;
    workspace.run("keys rotate-root --new-key unused.key --network net/old.toml --key net/successor.key").await;
    workspace.expect_failure("keys publish --network net/old.toml", 1, "could bring back a revoked key").await;
    workspace.expect_failure(&format!("{issuer_options} --key net/issuer.pem"), 1, "does not match").await;

    // The thief has operator.key, and the relays follow its restore.
    let thief = "--network net/thief.toml --key net/operator.key";
    workspace.expect_failure(&format!("keys commit-successor --new-key thief.key {thief}"), 1, "has a successor").await;
    deployment.stop_relays(&names[1..]).await;
    let inputs = "--backup backup --allow-unconfirmed-chain --discard-later-checkpoints";
    let outdated = "network restore --network net/old.toml --key net/successor.key --chain f/data --dir outdated";
    deployment.workspace.expect_failure(&format!("{outdated} {inputs} {REPLICAS}"), 1, "revoked key").await;
    let outdated = outdated.replace("--chain f/data", "--without-chain --backup b/data");
    deployment.workspace.expect_failure(&format!("{outdated} {REPLICAS}"), 1, "revoked key").await;
    deployment.workspace.run(&format!("{outdated} {REPLICAS} --discard-published")).await;
    deployment.workspace.run(&format!("network restore {thief} {inputs} --chain f/data --dir stolen {REPLICAS}")).await;
    names.iter().for_each(|name| deployment.copy_segments("stolen", &format!("{name}/data")));
    deployment.start_relays(&names);
    deployment.wait_for_member_count(1).await;

    deployment.workspace.run(&format!("keys rotate-root --new-key net/successor-2.key {SUCCESSOR}")).await;
    deployment.workspace.expect_failure(PUBLISH, 1, "restore the registry").await;
    deployment.stop_relays(&REPLICA_NAMES).await;
    fs::write(deployment.workspace.join("net/offline.toml"), read_file(&deployment)).unwrap();
    let restore = format!("network restore --backup backup --without-chain --dir restored {REPLICAS}");
    deployment.workspace.expect_failure(&format!("{restore} {ROOT}"), 1, "not the network's root key").await;
    deployment.workspace.run(&format!("{restore} {SUCCESSOR}")).await;
    deployment.install_files(&REPLICA_NAMES);
    deployment.wait_for_member_count(1).await;

    // Relay f has only ever had the first network file.
    deployment.stop_relays(&["f"]).await;
    deployment.copy_segments("stolen", "f/data");
    let workspace = &deployment.workspace;
    let _relay = workspace.spawn("relay --config f/relay.toml");
    wait_for_relays(workspace, 7, |relay| relay["name"] == "new" || relay["state"] == "ready").await;
    let _issuer = workspace.spawn(&format!("{issuer_options} --key net/issuer-2.pem"));
    workspace.run("--home bob register --network net/first.toml").await;
    assert_eq!(workspace.run_json("--home alice status").await["membership"], "active");
    for options in [ROOT, delegate] {
        workspace.expect_failure(&format!("roster remove new {options}"), 1, "revoked").await;
    }
    workspace.run(&format!("roster remove new {SUCCESSOR}")).await;

    workspace.run("keys delegate --new-key offline.key --network net/offline.toml --key net/successor.key").await;
    workspace.expect_failure("keys publish --network net/offline.toml", 1, "lacks the registry's restore").await;

    // A planned rotation follows a restore.
    workspace
        .run("keys rotate-root --new-key net/successor-3.key --network net/network.toml --key net/successor-2.key")
        .await;
    workspace.run(PUBLISH).await;

    // A thief of that root key adds a delegate, which the next rotation removes.
    fs::copy(workspace.join("net/network.toml"), workspace.join("net/thief.toml")).unwrap();
    workspace.run("keys delegate --new-key thief.key --network net/thief.toml --key net/successor-2.key").await;
    workspace.run("keys publish --network net/thief.toml").await;
    workspace
        .run("keys rotate-root --new-key net/successor-4.key --network net/network.toml --key net/successor-3.key")
        .await;
    workspace.expect_failure(PUBLISH, 1, "--discard-published").await;
    assert_eq!(workspace.run_json(&format!("{PUBLISH} --discard-published")).await["delegates"], json!([]));
    workspace.run("--home alice withdraw").await;
}

#[tokio::test]
async fn operator_recovers_a_network_whose_first_successor_a_thief_has_committed() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    let (names, address) = (["a", "b", "c", "d", "e", "f"], ports.reserve_any().unwrap());
    for name in names.iter().chain(&["new"]) {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let create = format!("network create --dir net --name test --issuer-url http://{address} --test-key");
    deployment.workspace.run(&format!("{create} {REPLICAS} --relays f/entry.toml")).await;
    // The file of a network from before release 0.4.0 has no keys.
    let network = selkie_protocol::Network::load(&deployment.workspace.join("net/network.toml")).unwrap();
    let root_keys = selkie_relay::read_key_file(&deployment.workspace.join("net/operator.key")).unwrap();
    let first_file = network.replace_keys(None).unwrap().sign_first_directory(&root_keys).to_toml();
    for name in ["net/network.toml", "net/thief.toml"] {
        fs::write(deployment.workspace.join(name), &first_file).unwrap();
    }
    fs::remove_file(deployment.workspace.join("net/successor.key")).unwrap();
    deployment.start_relays(&names);
    let workspace = &deployment.workspace;
    let issuer =
        format!("issuer run --network net/network.toml --key net/issuer.pem --data ledger --open --listen {address}");
    let _issuer = workspace.spawn(&issuer);
    deployment.wait_for_member_count(0).await;

    workspace.run("keys commit-successor --new-key thief.key --network net/thief.toml --key net/operator.key").await;
    workspace.run("keys rotate-root --new-key thief-2.key --network net/thief.toml --key thief.key").await;
    workspace.run("keys publish --network net/thief.toml").await;
    workspace.register_members(&["alice"]).await;
    // Only the leader is certain to have the registration.
    let find_leader = async || {
        let output = workspace.run_with_input("--json network status --network net/thief.toml".split(' '), b"").await;
        Some(serde_json::from_slice::<Value>(&output.stdout).ok()?["leader"].as_str()?.to_owned())
    };
    let leader = poll_until(find_leader).await;
    workspace.run(&format!("keys commit-successor --new-key net/successor.key {ROOT}")).await;
    workspace.run(&format!("keys rotate-root --new-key net/successor-2.key {SUCCESSOR}")).await;
    workspace.expect_failure(&format!("{PUBLISH} --discard-published"), 1, "network restore --without-chain").await;

    // Every backup has the thief's keys by now.
    deployment.stop_relays(&names).await;
    let restore =
        format!("network restore --backup {leader}/data --without-chain --dir restored {REPLICAS} {SUCCESSOR}");
    deployment.workspace.expect_failure(&restore, 1, "--discard-published").await;
    deployment.workspace.run(&format!("{restore} --discard-published")).await;
    deployment.install_files(&REPLICA_NAMES);
    deployment.start_relays(&["f"]);
    deployment.wait_for_member_count(1).await;
    let workspace = &deployment.workspace;
    wait_for_relays(workspace, 6, |relay| relay["state"] == "ready").await;
    workspace.run(&format!("roster admit new/entry.toml {SUCCESSOR}")).await;
    for key in ["thief.key", "net/operator.key"] {
        workspace
            .expect_failure(&format!("roster remove new --network net/network.toml --key {key}"), 1, "revoked")
            .await;
    }
    workspace.run("--home alice register --network net/network.toml").await;
    workspace.run("--home alice withdraw").await;
}

#[tokio::test]
async fn replica_and_relay_rotate_their_keys_while_another_relay_is_offline() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &["f", "g"]).await;
    deployment.start_relays(&["a", "b", "c", "d", "e", "f"]);
    let delegate = "--network net/network.toml --key net/delegate.key";
    let is_running = |relay: &Value| {
        let phase = relay["replica"].as_str().unwrap_or_default();
        relay["state"] == "ready" && (relay["name"].as_str() > Some("e") || ["leader", "running"].contains(&phase))
    };
    wait_for_relays(&deployment.workspace, 7, |relay| relay["name"] == "g" || is_running(relay)).await;
    let workspace = &deployment.workspace;
    for name in ["a", "f"] {
        workspace.run(&format!("relay rotate-key --config {name}/relay.toml")).await;
    }
    workspace
        .expect_failure(&format!("roster rotate-key f f/entry.toml {delegate}"), 5, "does not answer with the new key")
        .await;
    for (command, expected) in [
        ("rotate-key g f/entry.toml", "the entry belongs to relay"),
        ("admit f/entry.toml", "roster rotate-key"),
        ("declare f a --cores 2", "only f has the declaration"),
        ("rotate-key a a/entry.toml --allow-unreachable", "needs the root key"),
    ] {
        workspace.expect_failure(&format!("roster {command} {delegate}"), 1, expected).await;
    }
    deployment.stop_relays(&["a", "f"]).await;
    deployment.start_relays(&["f"]);
    deployment.wait_until_listening("f").await;
    deployment.workspace.run(&format!("roster rotate-key f f/entry.toml {delegate}")).await;
    deployment.workspace.run(&format!("roster rotate-key a a/entry.toml --allow-unreachable {ROOT}")).await;

    // The status shows a replica's last heartbeat for 2 s, also across its restart.
    wait_for_relays(&deployment.workspace, 7, |relay| relay["name"] != "a" || relay["replica"] == "unreachable").await;
    // Neither knows of its peer's new key, nor a of its own.
    deployment.start_relays(&["a", "g"]);
    wait_for_relays(&deployment.workspace, 7, is_running).await;
    deployment.stop_relays(&["b", "c"]).await;
    deployment.workspace.run("roster leave --config f/relay.toml").await;
}
