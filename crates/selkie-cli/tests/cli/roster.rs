//! `selkie roster` and `selkie issuer` on a live network.

use std::net::Ipv4Addr;
use std::time::Duration;

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use selkie_protocol::Network;
use selkie_relay::Config;
use serde_json::Value;

use crate::harness::{Workspace, poll_until, reserve_machine};

const OPERATOR: &str = "--network net/network.toml --key net/operator.key";

async fn find_relay(workspace: &Workspace, name: &str) -> Value {
    let status = workspace.run_json("network status --network net/network.toml").await;
    status["relays"].as_array().unwrap().iter().find(|relay| relay["name"] == name).cloned().unwrap_or_default()
}

async fn wait_for_replica(workspace: &Workspace, name: &str, phase: &str) {
    poll_until(async || (find_relay(workspace, name).await["replica"] == phase).then_some(())).await;
}

#[tokio::test]
async fn new_relay_is_admitted_and_replaces_a_dead_replica() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    workspace.register_members(&["alice"]).await;
    let mut ports = PortReservations::default();
    let address = ports.reserve_any().unwrap();
    let settings = format!("--address {address} --listen {address} --metrics 127.0.0.1:0 --allow-test-key");
    workspace
        .run(&format!("relay init --dir new --name new --region local --network net/network.toml {settings}"))
        .await;
    let relay = workspace.spawn("relay --config new/relay.toml");

    let with_own_key = "roster admit new/entry.toml --network net/network.toml --key new/relay.key";
    workspace.expect_failure(with_own_key, 1, "not signed by the network's operator_key").await;
    workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
    assert_eq!(find_relay(&workspace, "new").await["roster"], "joining");

    workspace.kill_relay("relay-0");
    workspace.expect_failure(&format!("roster remove relay-0 {OPERATOR}"), 1, "replace the replica first").await;
    workspace.run(&format!("roster replace-replica relay-0 new {OPERATOR}")).await;
    let removal = workspace.run_json(&format!("roster remove relay-0 {OPERATOR}")).await;
    let departure = workspace.run_json("roster leave --config net/relay-8/relay.toml").await;
    assert!(departure["end_epoch"].as_u64().unwrap() >= removal["end_epoch"].as_u64().unwrap());

    // A majority now needs the new replica.
    workspace.kill_relay("relay-1");
    workspace.kill_relay("relay-2");
    workspace.register_members(&["bob"]).await;
    relay.stop(Signal::TERM).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn five_replicas_grow_to_six_which_register_members_with_two_killed() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    workspace.expect_failure(&format!("roster remove-replica relay-0 {OPERATOR}"), 1, "is outside 5..=7").await;
    workspace.kill_relay("relay-8");
    let dead_addition = format!("roster add-replica relay-8 {OPERATOR} --timeout 5");
    workspace.expect_failure(&dead_addition, 4, "cancel it with `remove-replica relay-8`").await;
    let addition = format!("roster add-replica relay-5 {OPERATOR}");
    workspace.expect_failure(&addition, 1, "the addition of replica relay-8 is pending").await;
    assert_eq!(workspace.run_json(&format!("roster remove-replica relay-8 {OPERATOR}")).await["replica_count"], 5);
    for _ in 0..2 {
        assert_eq!(workspace.run(&addition).await, "Relay relay-5 is a registry replica. There are 6.");
    }
    let replacement = format!("roster replace-replica relay-2 relay-6 {OPERATOR}");
    assert_eq!(workspace.run(&replacement).await, workspace.run(&replacement).await);

    // The quorum of four now needs both new replicas.
    ["relay-0", "relay-1"].into_iter().for_each(|name| workspace.kill_relay(name));
    workspace.register_members(&["alice"]).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn replacement_by_a_dead_relay_stays_pending_until_it_is_cancelled_or_redirected() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    ["relay-4", "relay-5"].into_iter().for_each(|name| workspace.kill_relay(name));
    let leave_pending = async || {
        let command = format!("roster replace-replica relay-0 relay-5 {OPERATOR} --timeout 10");
        workspace.expect_failure(&command, 4, "cancel it with `replace-replica relay-5 relay-0`").await;
    };
    leave_pending().await;
    let status = workspace.run("network status --network net/network.toml").await;
    assert!(status.contains("the replacement of relay-0 by relay-5 is pending"), "{status}");
    let other_replacement = format!("roster replace-replica relay-1 relay-6 {OPERATOR}");
    workspace.expect_failure(&other_replacement, 1, "cancel it with `replace-replica relay-5 relay-0`").await;
    let invalid_successor = format!("roster replace-replica relay-0 relay-1 {OPERATOR}");
    workspace.expect_failure(&invalid_successor, 1, "is a registry replica already").await;
    assert!(workspace.run(&format!("roster replace-replica relay-5 relay-0 {OPERATOR}")).await.contains("Cancelled"));
    leave_pending().await;
    let output = workspace.run(&format!("roster replace-replica relay-5 relay-6 {OPERATOR}")).await;
    assert!(output.contains("relay-6 has replaced relay-0"), "{output}");
    assert_eq!(workspace.run(&format!("roster replace-replica relay-0 relay-6 {OPERATOR}")).await, output);

    // A majority now needs the new voter.
    ["relay-0", "relay-1"].into_iter().for_each(|name| workspace.kill_relay(name));
    workspace.register_members(&["alice"]).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn replacement_is_cancelled_by_a_command_that_starts_while_the_replicas_recover() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    workspace.kill_relay("relay-5");
    let command = format!("roster replace-replica relay-0 relay-5 {OPERATOR} --timeout 10");
    workspace.expect_failure(&command, 4, "cancel it with").await;
    (0..5).for_each(|index| workspace.kill_relay(&format!("relay-{index}")));
    let start_replica = async |index| {
        let path = format!("net/relay-{index}/relay.toml");
        let address = Config::load(&workspace.join(&path)).unwrap().listen_address;
        poll_until(async || tokio::net::TcpStream::connect(address).await.err()).await;
        workspace.spawn(&format!("relay --config {path}"))
    };
    // The other relays must notice the crashes first, or the command's first call waits for a dead replica.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let _first = start_replica(0).await;
    wait_for_replica(&workspace, "relay-0", "recovering").await;

    let cancellation = format!("roster replace-replica relay-5 relay-0 {OPERATOR}");
    let start_others = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        futures_util::future::join_all((1..5).map(&start_replica)).await
    };
    let (output, _others) = tokio::join!(workspace.run(&cancellation), start_others);
    assert!(output.contains("Cancelled"), "{output}");
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn delayed_replacement_is_refused_once_the_reverse_command_has_succeeded() {
    use selkie_client::{Environment, Error, Session};
    use selkie_protocol::{RejectionCode, wire};

    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    let command = format!("roster replace-replica relay-0 relay-5 {OPERATOR}");
    workspace.run(&command).await;

    let environment = Environment::load(&workspace.join("net/network.toml")).unwrap();
    let read_keys = |path| selkie_relay::read_key_file(&workspace.join(path)).unwrap();
    let [old_public_key, new_public_key] = ["net/relay-5/relay.key", "net/relay-0/relay.key"]
        .map(|path| read_keys(path).public_key().as_bytes().to_vec().into());
    let action =
        wire::operator_command::Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key });
    let delayed_request =
        selkie_registry::sign_command(&environment.network, &read_keys("net/operator.key"), 2, action);
    workspace.run(&command).await;

    let submit_request = async || {
        let result = Session::connect_any(&environment).await.ok()?.call_registry(delayed_request.clone()).await;
        (!result.as_ref().is_err_and(Error::is_retryable)).then_some(result)
    };
    let result = poll_until(submit_request).await.map(drop);
    assert!(
        matches!(&result, Err(Error::Refused(rejection)) if rejection.code == RejectionCode::Conflict),
        "{result:?}"
    );
    assert!(result.unwrap_err().to_string().contains("sequence 2, expected 3"));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn repeated_replacement_keeps_an_address_change_that_no_checkpoint_has_yet() {
    use selkie_client::{Environment, Session};
    use selkie_protocol::{Directory, wire};

    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    let command = format!("roster replace-replica relay-0 relay-5 {OPERATOR}");
    workspace.run(&command).await;

    let environment = Environment::load(&workspace.join("net/network.toml")).unwrap();
    let keys = selkie_relay::read_key_file(&workspace.join("net/operator.key")).unwrap();
    let get_relay = |name| environment.network.genesis.relays().find(|relay| relay.name == name).unwrap();
    let session = Session::connect_any(&environment).await.unwrap();
    // Returns once the change is committed, which can be a second before its checkpoint.
    let change_address = async |name| {
        let relay = get_relay(name);
        let entry = wire::RelayEntry { address: relay.address.replace("127.0.0.1", "localhost"), ..relay.to_wire() };
        let submit_entry = async || {
            let sequence = session.fetch_registry_status().await.ok()?.command_sequence + 1;
            let action = wire::operator_command::Action::AdmitRelay(entry.clone());
            session
                .call_registry(selkie_registry::sign_command(&environment.network, &keys, sequence, action))
                .await
                .ok()
        };
        poll_until(submit_entry).await;
    };
    let has_new_address =
        |directory: &Directory, name| directory.get_relay(get_relay(name).id).unwrap().address.starts_with("localhost");
    let wait_for_new_address = async |name| {
        let fetch_directory = async || Some(Session::connect_any(&environment).await.ok()?.get_view().directory);
        poll_until(async || fetch_directory().await.filter(|directory| has_new_address(directory, name))).await
    };
    change_address("relay-6").await;
    wait_for_new_address("relay-6").await;
    change_address("relay-5").await;
    workspace.run(&command).await;
    change_address("relay-7").await;
    let directory = wait_for_new_address("relay-7").await;
    assert!(has_new_address(&directory, "relay-5"));
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn operator_forces_the_recovery_of_a_replica_that_restarts_with_two_others_down() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    workspace.register_members(&["alice"]).await;
    ["relay-2", "relay-0", "relay-1"].into_iter().for_each(|name| workspace.kill_relay(name));
    wait_for_replica(&workspace, "relay-2", "unreachable").await;
    let relay = workspace.spawn("relay --config net/relay-2/relay.toml");
    wait_for_replica(&workspace, "relay-2", "recovering").await;

    workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    workspace.register_members(&["bob"]).await;
    relay.stop(Signal::TERM).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn invitation_code_registers_one_member() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    let mut issuer = workspace
        .spawn("--json issuer run --network net/network.toml --key net/issuer.pem --data ledger --listen 127.0.0.1:0");
    let mut network = selkie_protocol::Network::load(&workspace.join("net/network.toml")).unwrap();
    network.file.issuer.url = format!("http://{}", issuer.read_json().await["address"].as_str().unwrap());
    std::fs::write(workspace.join("net/invited.toml"), network.to_toml()).unwrap();

    let code = workspace.run("issuer invite --key net/issuer.pem").await;
    workspace
        .expect_failure("--home alice register --network net/invited.toml", 1, "requires an invitation code")
        .await;
    workspace.run(&format!("--home alice register --network net/invited.toml --credential {code}")).await;
    workspace
        .expect_failure(
            &format!("--home bob register --network net/invited.toml --credential {code}"),
            1,
            "already used",
        )
        .await;
    issuer.stop(Signal::TERM).await;

    // One disk has held both copies of the ledger.
    for directory in ["ledger", "net/issuer.pem.ledger"] {
        std::fs::remove_dir_all(workspace.join(directory)).unwrap();
    }
    let command =
        "--json issuer run --network net/network.toml --key net/issuer.pem --data ledger --listen 127.0.0.1:0";
    workspace.expect_failure(command, 1, "both copies of the ledger are empty, but the network has members").await;
    let mut issuer = workspace.spawn(&format!("{command} --allow-empty-ledger"));
    network.file.issuer.url = format!("http://{}", issuer.read_json().await["address"].as_str().unwrap());
    std::fs::write(workspace.join("net/invited.toml"), network.to_toml()).unwrap();
    workspace.run(&format!("--home carol register --network net/invited.toml --credential {code}")).await;
    issuer.stop(Signal::TERM).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn registry_lets_only_one_of_two_issuers_take_over() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    let mut ports = PortReservations::default();
    let addresses = [(); 2].map(|()| ports.reserve_any().unwrap());
    let build_command = |index: usize, directory: &str, options: &str| {
        format!(
            "issuer run --network net/network.toml --key net/issuer.pem --data {directory}-{index} \
             --mirror {directory}-mirror-{index} --listen {} {options}",
            addresses[index]
        )
    };
    let build_partner_command = |index: usize, directory| {
        build_command(index, directory, &format!("--partner http://{}", addresses[1 - index]))
    };
    let mut network = Network::load(&workspace.join("net/network.toml")).unwrap();
    network.file.issuer.url = format!("http://{}", addresses[0]);
    std::fs::write(workspace.join("net/invited.toml"), network.to_toml()).unwrap();
    let register_member = async |name| {
        let code = workspace.run("issuer invite --key net/issuer.pem").await;
        workspace.run(&format!("--home {name} register --network net/invited.toml --credential {code}")).await;
    };

    let issuers = [0, 1].map(|index| workspace.spawn(&build_partner_command(index, "ledger")));
    register_member("alice").await;
    let [first, second] = issuers;
    tokio::join!(first.stop(Signal::TERM), second.stop(Signal::TERM));
    let issuer = workspace.spawn(&build_command(0, "ledger", "--take-over"));
    register_member("bob").await;
    issuer.stop(Signal::TERM).await;
    workspace.expect_failure(&build_command(1, "ledger", "--take-over"), 1, "the partner has taken over since").await;

    let partner = workspace.spawn(&format!("{} --allow-empty-ledger", build_partner_command(1, "empty")));
    workspace.expect_failure(&build_partner_command(0, "empty"), 1, "but the network has members").await;
    partner.stop(Signal::TERM).await;
    devnet.stop(Signal::TERM).await;
}

#[tokio::test]
async fn relay_leaves_although_every_address_of_its_network_file_is_outdated() {
    let (_machine, workspace) = (reserve_machine().await, Workspace::new());
    let devnet = workspace.start_five_replicas().await;
    let mut config = Config::load(&workspace.join("net/relay-8/relay.toml")).unwrap();
    let mut file = Network::load(&config.network_file).unwrap().file;
    let mut ports = PortReservations::default();
    file.relays.iter_mut().for_each(|relay| relay.address = ports.reserve_any().unwrap().to_string());
    config.network_file = workspace.join("outdated.toml");
    config.listen_address.set_ip(Ipv4Addr::UNSPECIFIED.into());
    std::fs::write(&config.network_file, Network::new(file).unwrap().to_toml()).unwrap();
    std::fs::write(workspace.join("relay.toml"), config.to_toml()).unwrap();
    assert!(workspace.run_json("roster leave --config relay.toml").await["end_epoch"].is_u64());

    // A relay that is down leaves through its network file.
    workspace.kill_relay("relay-7");
    assert!(workspace.run_json("roster leave --config net/relay-7/relay.toml").await["end_epoch"].is_u64());
    devnet.stop(Signal::TERM).await;
}
