//! The operator's path from nothing to a running network, as `docs/operations.md` describes it.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;
use selkie_devnet::PortReservations;

use crate::harness::{Process, Workspace, get_stdout, poll_until, reserve_machine, strip_device_secret};

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
pub const REPLICAS: &str = "--replicas a/entry.toml b/entry.toml c/entry.toml d/entry.toml e/entry.toml";
const CHECK: &str = "network status --network net/network.toml --check";

/// Waits until the registry has a leader and the roster is ready, which is over a minute before `--check` passes.
async fn wait_until_healthy(workspace: &Workspace) {
    poll_until(async || {
        let output = workspace.run_with_input("--json network status --network net/network.toml".split(' '), b"").await;
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        let is_ready =
            status["relays"].as_array()?.iter().all(|relay| relay["state"] == "ready" || relay["roster"] == "joining");
        (is_ready && status["leader"].is_string()).then_some(())
    })
    .await;
}

async fn wait_until_check_passes(workspace: &Workspace) {
    let check = || workspace.run_with_input(CHECK.split(' '), b"");
    poll_until(async || check().await.status.success().then_some(())).await;
}

async fn init_relays(workspace: &Workspace, ports: &mut PortReservations) {
    for name in NAMES {
        init_relay(workspace, ports, name).await;
    }
}

pub async fn init_relay(workspace: &Workspace, ports: &mut PortReservations, name: &str) {
    let [address, metrics_address] = [(); 2].map(|()| ports.reserve_any().unwrap());
    let sockets = format!("--address {address} --listen {address} --metrics {metrics_address}");
    workspace.run(&format!("relay init --dir {name} --name {name} --region local {sockets} --allow-test-key")).await;
}

pub fn start_relay(workspace: &Workspace, name: &str) -> Process {
    std::fs::copy(workspace.join("net/network.toml"), workspace.join(name).join("network.toml")).unwrap();
    workspace.spawn(&format!("relay --config {name}/relay.toml"))
}

pub fn start_issuer(workspace: &Workspace, address: SocketAddr) -> Process {
    workspace
        .spawn(&format!("issuer run --network net/network.toml --key net/issuer.pem --data ledger --listen {address}"))
}

pub async fn register_invited_member(workspace: &Workspace) {
    wait_until_healthy(workspace).await;
    let code = workspace.run("issuer invite --key net/issuer.pem").await;
    // The characters that an editor or a messenger adds to a pasted code.
    let code = format!("\u{feff}\"{}\".", code.replace('-', "\u{2011}"));
    workspace.run(&format!("register --network net/network.toml --credential {code}")).await;
}

#[tokio::test]
async fn a_network_is_created_from_nothing_and_survives_a_rolling_restart() {
    let (machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    init_relays(&workspace, &mut ports).await;
    workspace.expect_failure("relay init --dir a --name a --region local --address a:1", 1, "a/relay.key").await;
    workspace.expect_failure("relay init --dir x --name x --region local --address x", 1, "host:port").await;

    let issuer_address = ports.reserve_any().unwrap();
    let create = format!("network create --dir net --name test --issuer-url http://{issuer_address} --test-key");
    workspace.expect_failure(&format!("{create} --replicas a/entry.toml"), 1, "replica count 1 is outside 5..=7").await;
    workspace.run(&format!("{create} {REPLICAS} --relays f/entry.toml")).await;
    workspace.expect_failure(&format!("{create} {REPLICAS}"), 1, "already exists").await;
    for secret_file in ["net/operator.key", "net/issuer.pem", "a/relay.key"] {
        assert_eq!(std::fs::metadata(workspace.join(secret_file)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    for command in
        ["network status --network", "relay --config", "relay init --dir x --name x --region x --address x:1 --network"]
    {
        for expected in ["a/relay.key", "holds a secret key"] {
            workspace.expect_failure(&format!("{command} a/relay.key"), 1, expected).await;
        }
    }

    let relays = NAMES.map(|name| start_relay(&workspace, name));
    let _issuer = start_issuer(&workspace, issuer_address);
    workspace.expect_failure("register --network a/network.toml", 1, "together with the network file").await;
    register_invited_member(&workspace).await;
    workspace.run("channel create chat").await;

    let mut restarted_relays = Vec::new();
    for (name, relay) in NAMES.into_iter().zip(relays) {
        relay.stop(Signal::TERM).await;
        workspace.run(&format!("send chat {name}")).await;
        restarted_relays.push(start_relay(&workspace, name));
        wait_until_healthy(&workspace).await;
    }
    let output = workspace.run("listen chat --count 6").await;
    let mut texts: Vec<_> = output.lines().collect();
    texts.sort_unstable();
    assert_eq!(texts, NAMES);

    // A wiped volunteer fails the check from its start on, and an absent one does not.
    drop(machine);
    wait_until_check_passes(&workspace).await;
    restarted_relays.pop().unwrap().stop(Signal::TERM).await;
    workspace.run(CHECK).await;
    std::fs::remove_dir_all(workspace.join("f/data")).unwrap();
    let _wiped_relay = start_relay(&workspace, "f");
    workspace.expect_failure(CHECK, 1, "it is not safe to take a relay down: f ").await;
    wait_until_healthy(&workspace).await;
    workspace.expect_failure(CHECK, 1, "epoch(s) to repair").await;
}

#[tokio::test]
async fn any_relay_can_be_taken_down_whenever_the_check_passes() {
    let (machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    init_relays(&workspace, &mut ports).await;
    let issuer_address = ports.reserve_any().unwrap();
    let settings = format!("--issuer-url http://{issuer_address} --test-key");
    workspace.run(&format!("network create --dir net --name test {settings} {REPLICAS}")).await;
    let mut relays = Vec::from(NAMES.map(|name| start_relay(&workspace, name)));
    let _issuer = start_issuer(&workspace, issuer_address);
    register_invited_member(&workspace).await;
    workspace.run("channel create chat").await;
    workspace.run("send chat 0").await;
    drop(machine);

    let change_roster = async |action| {
        workspace.run(&format!("roster {action} --network net/network.toml --key net/operator.key")).await
    };
    wait_until_check_passes(&workspace).await;
    relays.remove(4).stop(Signal::TERM).await;
    workspace.run("send chat 1").await;
    change_roster("admit f/entry.toml").await;
    change_roster("replace-replica e f").await;

    // Five replicas run again, but f is joining. A pass would allow a stop that leaves three of four receipts.
    for _ in 0..4 {
        if workspace.run_with_input(CHECK.split(' '), b"").await.status.success() {
            relays.remove(0).stop(Signal::TERM).await;
            break;
        }
    }
    workspace.run("send chat 2 --timeout 100").await;
    workspace.expect_failure(CHECK, 1, "have none to spare without e").await;
    assert_eq!(workspace.run("listen chat --count 3").await.lines().count(), 3);
}

fn read_setting(workspace: &Workspace, file: &str, key: &str) -> String {
    let table: toml::Table = std::fs::read_to_string(workspace.join(file)).unwrap().parse().unwrap();
    table[key].as_str().unwrap().into()
}

#[tokio::test]
async fn relay_listens_on_the_family_of_its_address_and_refuses_one_that_nobody_can_dial() {
    let workspace = Workspace::new();
    let init = |name, address| format!("relay init --dir {name} --name {name} --region local --address {address}");
    for (name, address, expected) in
        [("a", "127.0.0.1:7400", "0.0.0.0:7400"), ("b", "[::1]:7400", "[::]:7400"), ("c", "localhost:1", "[::]:1")]
    {
        workspace.run(&init(name, address)).await;
        assert_eq!(read_setting(&workspace, &format!("{name}/relay.toml"), "listen_address"), expected);
    }
    for address in ["0.0.0.0:7400", "::1:7400", "localhost:0"] {
        workspace.expect_failure(&init("d", address), 1, address).await;
    }
}

#[tokio::test]
async fn relays_and_phones_recover_after_every_address_has_changed() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    init_relays(&workspace, &mut ports).await;
    let issuer_address = ports.reserve_any().unwrap();
    let settings = format!("--issuer-url http://{issuer_address} --test-key");
    workspace.run(&format!("network create --dir net --name test {settings} {REPLICAS}")).await;
    let admit = |name| format!("roster admit {name}/entry.toml --network net/network.toml --key net/operator.key");
    let (relays, _issuer) = (NAMES.map(|name| start_relay(&workspace, name)), start_issuer(&workspace, issuer_address));
    register_invited_member(&workspace).await;
    workspace.run("channel create chat").await;
    workspace.run("send chat before").await;
    workspace.run(&admit("f")).await;
    workspace.copy_home(".selkie", "running");
    let mut listener = workspace.spawn("--home running listen chat");
    assert_eq!(listener.read_line().await, "before");

    for (name, relay) in NAMES.into_iter().zip(relays) {
        relay.stop(Signal::TERM).await;
        let files = [format!("{name}/entry.toml"), format!("{name}/relay.toml"), "net/network.toml".into()];
        let old_address = read_setting(&workspace, &files[0], "address");
        let new_address = format!("[::1]:{}", ports.reserve_any().unwrap().port());
        for path in files.map(|file| workspace.join(file)) {
            std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&old_address, &new_address)).unwrap();
        }
    }
    let [network, entry] =
        ["net/network.toml", "f/entry.toml"].map(|file| std::fs::read_to_string(workspace.join(file)).unwrap());
    std::fs::write(workspace.join("net/network.toml"), format!("{network}\n[[relays]]\n{entry}")).unwrap();
    std::fs::remove_dir_all(workspace.join("a/data")).unwrap();
    let _relays = NAMES.map(|name| start_relay(&workspace, name));
    wait_until_healthy(&workspace).await;
    workspace.run("register --network net/network.toml").await;
    workspace.run("send chat after").await;
    workspace.run("--home running register --network net/network.toml").await;
    assert_eq!(listener.read_line().await, "after");
    drop(listener);
    // Each command returns only once the relays have accepted a checkpoint with the new address.
    for name in NAMES {
        workspace.run(&admit(name)).await;
    }
    wait_until_healthy(&workspace).await;
    assert_eq!(workspace.run("listen chat --count 2").await.lines().count(), 2);
}

/// Takes up to four minutes: the member's last epoch must be frozen, and then the shortest unbonding period must pass.
#[tokio::test]
async fn a_withdrawn_stake_registers_a_new_identity_after_the_unbonding_period() {
    let (machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    init_relays(&workspace, &mut ports).await;
    let issuer_address = ports.reserve_any().unwrap();
    let settings = format!("--issuer-url http://{issuer_address} --test-key --evidence-retention 120 --unbonding 121");
    workspace.run(&format!("network create --dir net --name test {settings} {REPLICAS} --relays f/entry.toml")).await;
    let _processes = (NAMES.map(|name| start_relay(&workspace, name)), start_issuer(&workspace, issuer_address));
    register_invited_member(&workspace).await;
    workspace.run("channel create chat").await;
    let old_identity = workspace.run("identity export").await;

    // The network is idle until the refund, so the other tests need not wait.
    drop(machine);
    workspace.run("withdraw").await;
    workspace.copy_home(".selkie", "app");
    let app = selkie_client::Client::open(&workspace.join("app")).unwrap();
    let get_membership = || app.get_status().unwrap().membership.name();
    assert_eq!(get_membership(), "leaving");
    let status = workspace.run_json("withdraw --wait").await;
    assert_eq!(status["membership"], "removed");
    workspace.expect_failure("refund", 1, "the membership is removed").await;
    // An app that only reads its status sees the removal too, long before the refund.
    poll_until(async || (get_membership() == "removed").then_some(())).await;
    let refund_time = UNIX_EPOCH + Duration::from_millis(status["refund_time_ms"].as_u64().unwrap());
    tokio::time::sleep(refund_time.duration_since(SystemTime::now()).unwrap_or_default()).await;
    poll_until(async || (workspace.run_json("withdraw").await["membership"] == "refunded").then_some(())).await;

    assert_eq!(workspace.run_json("refund").await["membership"], "active");
    assert_ne!(strip_device_secret(&workspace.run("identity export").await), strip_device_secret(&old_identity));
    workspace.run("send chat hello").await;
    assert_eq!(workspace.run("listen chat --count 1").await, "hello");

    // A second claim, from a copy of the old identity, finds the same registration.
    let import = "--home copy identity import --network net/network.toml".split(' ');
    get_stdout(&workspace.run_with_input(import, old_identity.as_bytes()).await);
    workspace.run("--home copy withdraw").await;
    workspace.run("--home copy refund").await;
    assert_eq!(workspace.run_json("network status --network net/network.toml").await["member_count"], 1);
}
