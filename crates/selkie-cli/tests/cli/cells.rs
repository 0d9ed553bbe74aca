//! The operator's commands for cells, owners and providers.

use std::time::SystemTime;

use selkie_devnet::PortReservations;
use selkie_protocol::{COORDINATOR_SEATS, Epoch, Network, Timestamp};

use crate::harness::{Workspace, reserve_machine};
use crate::operations::{REPLICAS, init_relay, register_invited_member, start_issuer, start_relay};

const NAMES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
const NETWORK: &str = "--network net/network.toml";
const OPERATOR: &str = "--network net/network.toml --key net/operator.key";
const CREATE: &str = "network create --dir net --name test --test-key";

/// Writes `cells.toml` as a Windows editor saves it.
fn write_cells_file(workspace: &Workspace, region: &str) {
    let text =
        format!("\u{feff}[cells]\r\nmax_count = 2\r\n[[cells.zones]]\r\nweight = 1\r\nregions = ['{region}']\r\n");
    std::fs::write(workspace.join("cells.toml"), text).unwrap();
}

async fn list_next_coordinators(workspace: &Workspace) -> Vec<String> {
    let report = workspace.run_json(&format!("roster cells --next {NETWORK}")).await;
    let seats = report["seats"].as_array().unwrap().iter().filter(|seat| seat["role"] == "coordinator");
    seats.map(|seat| seat["name"].as_str().unwrap().into()).collect()
}

#[tokio::test]
async fn new_network_follows_the_cells_file_and_the_relays_that_decline() {
    let workspace = Workspace::new();
    for (index, name) in NAMES[..5].iter().enumerate() {
        let settings = if index < 2 { "--region hub --no-coordinator" } else { "--region other" };
        workspace.run(&format!("relay init --dir {name} --name {name} --address {name}.invalid:1 {settings}")).await;
    }
    let create = format!("{CREATE} --issuer-url http://issuer.invalid {REPLICAS} --cells");
    workspace.expect_failure(&format!("{create} a/entry.toml"), 1, "a/entry.toml is not a cells file").await;
    write_cells_file(&workspace, "hub");
    workspace.run(&format!("{create} cells.toml")).await;

    let network = Network::load(&workspace.join("net/network.toml")).unwrap();
    assert_eq!(network.genesis.get_newest_cell_layout().unwrap().zones[0].regions, ["hub"]);
    let directory = network.plan_first_directory();
    let cell = directory.get_roster(Epoch(network.file.first_epoch)).unwrap().list_cells().next().unwrap();
    assert!(cell.members().take(COORDINATOR_SEATS).all(|relay| relay.region == "other"));
}

#[tokio::test]
async fn new_network_takes_declarations_from_entries_and_options_and_names_what_it_lacks() {
    let workspace = Workspace::new();
    let init = |name| format!("relay init --dir {name} --name {name} --address {name}.invalid:1 --region {name}");
    workspace.expect_failure(&format!("{} --owner {}", init("a"), "x".repeat(65)), 1, "is not 1 to 64").await;
    workspace.run(&format!("{} --owner alice --provider acme", init("a"))).await;
    for name in &NAMES[1..5] {
        workspace.run(&init(name)).await;
    }
    let create = format!("{CREATE} --issuer-url http://issuer.invalid {REPLICAS}");
    workspace.expect_failure(&format!("{create} --owner alice"), 1, "is not LABEL=RELAY,RELAY").await;
    workspace.expect_failure(&format!("{create} --provider acme=b,z"), 1, "no relay is named \"z\"").await;
    let output = workspace.run(&format!("{create} --owner alice=b --provider acme=c,d")).await;
    assert!(output.contains("4 of 5 required owners: alice has up to 2 seats"), "{output}");
    assert!(output.contains("acme has up to 3 seats"), "{output}");
}

/// Takes up to two minutes, because the shortest lease covers the next epoch.
#[tokio::test]
async fn messages_flow_across_a_change_of_the_layout_and_of_owners() {
    let (machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    for name in NAMES {
        init_relay(&workspace, &mut ports, name).await;
    }
    let issuer_address = ports.reserve_any().unwrap();
    let relays = "--relays f/entry.toml g/entry.toml h/entry.toml i/entry.toml";
    workspace.run(&format!("{CREATE} --issuer-url http://{issuer_address} --lease 1 {REPLICAS} {relays}")).await;
    let mut network = Network::load(&workspace.join("net/network.toml")).unwrap();
    network.file.cells = None;
    std::fs::write(workspace.join("net/network.toml"), network.to_toml()).unwrap();
    let _processes = (NAMES.map(|name| start_relay(&workspace, name)), start_issuer(&workspace, issuer_address));
    register_invited_member(&workspace).await;
    let code = workspace.run("issuer invite --key net/issuer.pem").await;
    workspace.run(&format!("--home reader register {NETWORK} --credential {code}")).await;
    workspace.share_channel(&[".selkie", "reader"]).await;
    let status = format!("network status {NETWORK}");
    assert!(workspace.run(&status).await.contains("placement   1 of 8 required hosts: 127.0.0.1 has up to 7 seats"));
    workspace.run("send chat before").await;

    let set_cells = format!("roster set-cells cells.toml {OPERATOR}");
    write_cells_file(&workspace, "moon");
    workspace.expect_failure(&set_cells, 1, "no relay is in the region \"moon\"").await;
    write_cells_file(&workspace, "local");
    let first_epoch = Epoch(workspace.run_json(&set_cells).await["first_epoch"].as_u64().unwrap());
    let name = list_next_coordinators(&workspace).await.remove(0);
    let entry_file = workspace.join(&name).join("entry.toml");
    std::fs::write(&entry_file, std::fs::read_to_string(&entry_file).unwrap() + "declines_coordination = true")
        .unwrap();
    workspace.run(&format!("roster admit {name}/entry.toml {OPERATOR}")).await;
    workspace.expect_failure(&format!("roster declare a {OPERATOR}"), 2, "--owner").await;
    workspace.run(&format!("roster declare {} --owner alice {OPERATOR}", NAMES.join(" "))).await;
    workspace.run(&format!("roster admit i/entry.toml --provider acme {OPERATOR}")).await;
    let entry = std::fs::read_to_string(workspace.join("i/entry.toml")).unwrap();
    std::fs::write(workspace.join("alias.toml"), format!("owner = 'alias'\n{entry}")).unwrap();
    workspace.expect_failure(&format!("roster admit alias.toml {OPERATOR}"), 1, "the roster has \"alice\"").await;
    workspace.run(&format!("roster admit alias.toml --owner alice {OPERATOR}")).await;
    workspace.run(&format!("roster declare i --bandwidth-mbit-s 7 --monthly-traffic-gb 500 {OPERATOR}")).await;
    let output = workspace.run(&format!("roster admit i/entry.toml {OPERATOR}")).await;
    assert!(output.contains("only `roster declare` changes a declared capacity"), "{output}");
    let report = workspace.run_json(&status).await;
    let relay = report["relays"].as_array().unwrap().iter().find(|relay| relay["name"] == "i").unwrap();
    assert_eq!(["declared", "credited"].map(|key| &relay["capacity"][key]["bandwidth_mbit_s"]), [7, 3]);
    assert_eq!((&report["relays"][8]["owner"], &report["relays"][8]["provider"]), (&"alice".into(), &"acme".into()));
    assert!(!list_next_coordinators(&workspace).await.contains(&name));
    let mut listener = workspace.spawn("--home reader listen chat");
    assert_eq!(listener.read_line().await, "before");

    // The network is idle until the switch, so the other tests need not wait.
    drop(machine);
    tokio::time::sleep(first_epoch.start_time().duration_since(Timestamp::from(SystemTime::now()))).await;
    // A phone may use the previous epoch for a moment longer.
    let mut message_count = 1;
    loop {
        let epoch = workspace.run_json("send chat cells").await["epoch"].as_u64().unwrap();
        assert_eq!(listener.read_line().await, "cells");
        message_count += 1;
        if epoch >= first_epoch.0 {
            break;
        }
    }
    assert_eq!(workspace.run_json(&status).await["cells"]["count"], 2);
    let backlog = workspace.run(&format!("listen chat --count {message_count}")).await;
    assert_eq!(backlog.lines().filter(|&text| text == "before").count(), 1);
}
