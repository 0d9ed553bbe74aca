//! `selkie network restore`, as `docs/restore.md` describes it.

mod keys;

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use serde_json::Value;

use crate::forks::{REPLICA_NAMES, fetch_path, lose_all_replicas, wait_for_relays};
use crate::harness::{Process, Workspace, finish, poll_until, reserve_machine};
use crate::operations::{REPLICAS, init_relay, start_relay};

const OPERATOR: &str = "--network net/network.toml --key net/operator.key";
const RESTORE: &str = "network restore --network net/network.toml --key net/operator.key --dir restored";

struct Deployment {
    workspace: Workspace,
    relays: BTreeMap<&'static str, Process>,
}

impl Deployment {
    /// Starts and stops the relays a to e and `other_names`. Creates the relay `new` without admitting it.
    async fn create_stopped(ports: &mut PortReservations, other_names: &[&'static str]) -> Self {
        let mut deployment = Self { workspace: Workspace::new(), relays: BTreeMap::new() };
        let names = [&REPLICA_NAMES[..], other_names].concat();
        for name in names.iter().chain(&["new"]) {
            init_relay(&deployment.workspace, ports, name).await;
        }
        let create = "network create --dir net --name test --issuer-url http://issuer.invalid --test-key";
        let others: String = other_names.iter().flat_map(|name| [" --relays ", name, "/entry.toml"]).collect();
        deployment.workspace.run(&format!("{create} {REPLICAS}{others}")).await;
        deployment.start_relays(&names);
        deployment.wait_until_initialized(names.len()).await;
        deployment.stop_relays(&names).await;
        deployment
    }

    /// Restores the registry of [`Self::create_stopped`] on `next_replicas`, and keeps the restore file in `kept/`.
    async fn start_restored(
        ports: &mut PortReservations,
        other_names: &[&'static str],
        next_replicas: [&'static str; 5],
    ) -> Self {
        let mut deployment = Self::create_stopped(ports, other_names).await;
        let names = [&REPLICA_NAMES[..], other_names].concat();
        let entries = next_replicas.map(|name| format!("{name}/entry.toml")).join(" ");
        let inputs = "--backup e/data --chain e/data --allow-unconfirmed-chain";
        deployment.workspace.run(&format!("{RESTORE} {inputs} --replicas {entries}")).await;
        deployment.copy_segments("restored", "kept");
        deployment.install_files(&names);
        deployment.wait_for_member_count(0).await;
        wait_for_relays(&deployment.workspace, names.len(), |relay| relay["replica"] != "recovering").await;
        deployment
    }

    /// Admits `new` while relay f is stopped, stops all relays, and restores from the chain of f with `options`. At least
    /// the disks of e and g have the admission. The restore file is in `kept/`.
    async fn restore_stale_chain(ports: &mut PortReservations, options: &str) -> Self {
        let mut deployment = Self::create_stopped(ports, &["f", "g"]).await;
        deployment.copy_segments("a/data", "backup");
        let names = ["a", "b", "c", "d", "e", "g"];
        deployment.start_relays(&names);
        deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
        let has_admission = |name| {
            let bytes = fs::read(deployment.workspace.join(name).join("data/chain-0.seg")).unwrap();
            // Field 3 of a RelayEntry is its name.
            bytes.windows(5).any(|window| window == b"\x1a\x03new")
        };
        poll_until(async || ["e", "g"].into_iter().all(has_admission).then_some(())).await;
        deployment.stop_relays(&names).await;
        let inputs = "--backup backup --chain f/data --allow-unconfirmed-chain";
        deployment.workspace.run(&format!("{RESTORE} {inputs} {REPLICAS}{options}")).await;
        deployment.copy_segments("restored", "kept");
        deployment.install_files(&[]);
        deployment
    }

    /// Gives the stopped relays `names` the file in `kept/`, on empty disks if `is_wiped`, and starts them.
    fn repeat_installation(&mut self, names: &[&'static str], is_wiped: bool) {
        for name in names {
            if is_wiped {
                fs::remove_dir_all(self.workspace.join(name).join("data")).unwrap();
            }
            self.copy_segments("kept", &format!("{name}/data"));
        }
        self.start_relays(names);
    }

    /// Expects the replicas `names` to be recovering well after the recovery's delays of 3 s.
    async fn expect_recovering(&self, relay_count: usize, names: &[&str]) {
        let is_named = |relay: &Value| names.iter().any(|name| relay["name"] == *name);
        let has_answered = |relay: &Value| !is_named(relay) || relay["replica"].is_string();
        wait_for_relays(&self.workspace, relay_count, has_answered).await;
        tokio::time::sleep(Duration::from_secs(8)).await;
        let status = wait_for_relays(&self.workspace, relay_count, has_answered).await;
        let mut replicas = status["relays"].as_array().unwrap().iter().filter(|relay| is_named(relay));
        assert!(!replicas.any(|relay| relay["replica"] == "running" || relay["replica"] == "leader"), "{status}");
    }

    /// Waits until the `relay_count` relays of a new network are ready, and each replica's disk can serve as a backup.
    async fn wait_until_initialized(&self, relay_count: usize) {
        wait_for_relays(&self.workspace, relay_count, |relay| relay["state"] == "ready").await;
        // A relay is ready with its peers' checkpoint, while its own replica can still be without any state.
        let has_snapshot = |name| self.workspace.join(name).join("data/registry-state-0.seg").exists();
        poll_until(async || REPLICA_NAMES.into_iter().all(has_snapshot).then_some(())).await;
    }

    async fn wait_until_listening(&self, name: &str) {
        let config = selkie_relay::Config::load(&self.workspace.join(name).join("relay.toml")).unwrap();
        poll_until(async || tokio::net::TcpStream::connect(config.metrics_address).await.ok()).await;
        fetch_path(&self.workspace, name, "/metrics").await;
    }

    fn start_relays(&mut self, names: &[&'static str]) {
        self.relays.extend(names.iter().map(|&name| (name, start_relay(&self.workspace, name))));
    }

    async fn stop_relays(&mut self, names: &[&str]) {
        for name in names {
            self.relays.remove(*name).unwrap().stop(Signal::TERM).await;
        }
    }

    fn copy_segments(&self, source: &str, target: &str) {
        fs::create_dir_all(self.workspace.join(target)).unwrap();
        let entries = fs::read_dir(self.workspace.join(source)).unwrap().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "seg")) {
            fs::copy(entry.path(), self.workspace.join(target).join(entry.file_name())).unwrap();
        }
    }

    /// Gives the stopped relays `names` the restored files, and starts them.
    fn install_files(&mut self, names: &[&'static str]) {
        for name in names {
            self.copy_segments("restored", &format!("{name}/data"));
        }
        let network_file = fs::read_to_string(self.workspace.join("restored/network.toml")).unwrap();
        assert!(network_file.contains("restore_time_ms"));
        fs::write(self.workspace.join("net/network.toml"), network_file).unwrap();
        fs::remove_dir_all(self.workspace.join("restored")).unwrap();
        self.start_relays(names);
    }

    async fn wait_for_member_count(&self, member_count: u64) {
        let has_count = async || {
            let output =
                self.workspace.run_with_input("--json network status --network net/network.toml".split(' '), b"");
            let status: Value = serde_json::from_slice(&output.await.stdout).ok()?;
            (status["leader"].is_string() && status["member_count"] == member_count).then_some(())
        };
        poll_until(has_count).await;
    }
}

#[tokio::test]
async fn registry_is_restored_after_the_loss_of_five_disks_and_then_of_three_keys() {
    let (machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    let (replicas, others) = (["a", "b", "c", "d", "e"], ["f", "g", "h"]);
    for name in replicas.iter().chain(&others).chain(&["new"]) {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let issuer_address = ports.reserve_any().unwrap();
    let create = format!("network create --dir net --name test --issuer-url http://{issuer_address} --test-key");
    deployment.workspace.run(&format!("{create} {REPLICAS} --relays f/entry.toml g/entry.toml h/entry.toml")).await;
    deployment.start_relays(&[&replicas[..], &others].concat());
    let issuer = "issuer run --network net/network.toml --key net/issuer.pem --data ledger --open";
    let _issuer = deployment.workspace.spawn(&format!("{issuer} --listen {issuer_address}"));
    deployment.wait_for_member_count(0).await;
    deployment.workspace.register_members(&["alice", "bob", "leaver"]).await;
    deployment.workspace.share_channel(&["alice", "bob"]).await;
    deployment.workspace.run("--home alice send chat before").await;

    deployment.stop_relays(&["a"]).await;
    deployment.copy_segments("a/data", "backup");
    deployment.workspace.run("--home leaver withdraw").await;
    deployment.workspace.register_members(&["late"]).await;
    deployment.stop_relays(&replicas[1..]).await;
    replicas.iter().for_each(|name| fs::remove_dir_all(deployment.workspace.join(name).join("data")).unwrap());

    for (inputs, expected) in [
        ("--backup backup --chain backup", "copy its chain"),
        ("--backup f/data --chain f/data", "has no file registry-*"),
        ("--backup backup --chain net", "has no file chain-*"),
    ] {
        deployment.workspace.expect_failure(&format!("{RESTORE} {inputs} {REPLICAS}"), 1, expected).await;
    }
    let restore = format!("{RESTORE} --backup backup --chain f/data {REPLICAS}");
    deployment.workspace.expect_failure(&restore.replace("net/operator", "a/relay"), 1, "operator_key").await;
    assert_eq!(deployment.workspace.run_json(&restore).await["unknown_checkpoint_count"], 0);
    deployment.install_files(&replicas);
    deployment.wait_for_member_count(3).await;
    assert_eq!(deployment.workspace.run_json("--home late status").await["membership"], "active");
    // The home has kept its voucher, so it needs neither the issuer nor a credential.
    let network_file = std::fs::read_to_string(deployment.workspace.join("net/network.toml")).unwrap();
    let without_issuer = network_file.replace("\"http://", "\"https://");
    assert_ne!(without_issuer, network_file);
    std::fs::write(deployment.workspace.join("net/no-issuer.toml"), without_issuer).unwrap();
    deployment.workspace.run("--home late register --network net/no-issuer.toml").await;

    // The disk of a surviving replica is the newest backup.
    deployment.stop_relays(&replicas).await;
    let next_replicas = "--replicas a/entry.toml b/entry.toml f/entry.toml g/entry.toml new/entry.toml";
    deployment.workspace.run(&format!("{RESTORE} --backup a/data --chain h/data {next_replicas}")).await;
    let next_file = fs::read_to_string(deployment.workspace.join("restored/network.toml")).unwrap();
    assert!(next_file.contains("name = \"new\""), "a phone that has only this file must find the new replicas");
    assert!(deployment.workspace.join("restored/proving.key").exists());
    deployment.stop_relays(&["f", "g"]).await;
    let next_names = ["a", "b", "f", "g", "new"];
    deployment.install_files(&next_names);
    // Three of the four other relays are gone.
    deployment.expect_recovering(9, &next_names).await;
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.wait_for_member_count(3).await;
    deployment.workspace.register_members(&["dave"]).await;
    deployment.workspace.run("roster remove c --network net/network.toml --key net/operator.key").await;

    // The restarted validators abstain until the next epoch, so the other tests need not wait.
    drop(machine);
    deployment.workspace.run("--home alice send chat after --timeout 170").await;
    let output = deployment.workspace.run("--home bob listen chat --count 2").await;
    let mut texts: Vec<_> = output.lines().collect();
    texts.sort_unstable();
    assert_eq!(texts, ["after", "before"]);
}

#[tokio::test]
async fn late_installation_keeps_what_the_restored_registry_has_committed() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    let (early_names, late_names) = (["d", "e"], ["f", "g", "h"]);
    for name in REPLICA_NAMES.iter().chain(&late_names) {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let issuer_address = ports.reserve_any().unwrap();
    let create = format!("network create --dir net --name test --issuer-url http://{issuer_address} --test-key");
    deployment.workspace.run(&format!("{create} {REPLICAS} --relays f/entry.toml g/entry.toml h/entry.toml")).await;
    deployment.start_relays(&[&REPLICA_NAMES[..], &late_names].concat());
    let issuer = "issuer run --network net/network.toml --key net/issuer.pem --data ledger --open";
    let _issuer = deployment.workspace.spawn(&format!("{issuer} --listen {issuer_address}"));
    deployment.wait_until_initialized(8).await;
    deployment.stop_relays(&REPLICA_NAMES).await;
    let entries = "d/entry.toml e/entry.toml f/entry.toml g/entry.toml h/entry.toml";
    deployment.workspace.run(&format!("{RESTORE} --backup d/data --chain f/data --replicas {entries}")).await;

    // The other three download the snapshot from these two, so the registry runs before they get the file.
    early_names.iter().for_each(|name| deployment.copy_segments("restored", &format!("{name}/data")));
    deployment.start_relays(&early_names);
    // Two of the three other relays must confirm the restored height.
    deployment.start_relays(&["a", "b"]);
    let has_recovered = |relay: &Value| {
        relay["name"].as_str() < Some("d") || relay["replica"] == "running" || relay["replica"] == "leader"
    };
    wait_for_relays(&deployment.workspace, 8, has_recovered).await;
    deployment.stop_relays(&early_names).await;
    deployment.workspace.register_members(&["alice"]).await;
    deployment.stop_relays(&late_names).await;
    deployment.install_files(&late_names);
    deployment.start_relays(&early_names);
    deployment.workspace.register_members(&["bob"]).await;
    deployment.wait_for_member_count(2).await;
}

#[tokio::test]
async fn replica_that_a_conflict_has_stopped_becomes_a_successor_after_the_restore() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    lose_all_replicas(&deployment.workspace, &mut ports).await.stop(Signal::TERM).await;
    for name in REPLICA_NAMES {
        selkie_relay::create_first_start_file(&deployment.workspace.join(name).join("relay.key")).unwrap();
    }
    deployment.start_relays(&REPLICA_NAMES);
    deployment.wait_until_initialized(5).await;
    deployment.start_relays(&["f"]);
    let is_stopped = |relay: &Value| relay["conflict_height"].is_u64() && relay["replica"] == "recovering";
    wait_for_relays(&deployment.workspace, 5, |relay| is_stopped(relay) && relay["state"] == "not_ready").await;

    let next_replicas = ["b", "c", "d", "e", "f"];
    deployment.stop_relays(&next_replicas).await;
    let entries = next_replicas.map(|name| format!("{name}/entry.toml")).join(" ");
    deployment.workspace.run(&format!("{RESTORE} --backup b/data --chain b/data --replicas {entries}")).await;
    deployment.install_files(&next_replicas);
    deployment.wait_for_member_count(0).await;
    deployment.workspace.run("roster replace-replica b a --network net/network.toml --key net/operator.key").await;
}

#[tokio::test]
async fn stale_chain_is_refused_although_no_relay_answers() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    for name in REPLICA_NAMES.iter().chain(&["f"]) {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let create = "network create --dir net --name test --issuer-url http://issuer.invalid --test-key";
    deployment.workspace.run(&format!("{create} {REPLICAS}")).await;
    deployment.start_relays(&REPLICA_NAMES);
    deployment.wait_until_initialized(5).await;
    deployment.stop_relays(&["d"]).await;
    deployment.workspace.run("roster admit f/entry.toml --network net/network.toml --key net/operator.key").await;
    wait_for_relays(&deployment.workspace, 6, |_| true).await;
    let get_chain_length = |name| fs::metadata(deployment.workspace.join(name).join("data/chain-0.seg")).unwrap().len();
    poll_until(async || (get_chain_length("e") > get_chain_length("d")).then_some(())).await;
    deployment.stop_relays(&["a", "b", "c", "e"]).await;
    for (backup, expected) in [("d", "no relay answers to confirm"), ("e", "the chain in --backup continues it")] {
        let restore = format!("{RESTORE} --backup {backup}/data --chain d/data {REPLICAS}");
        deployment.workspace.expect_failure(&restore, 1, expected).await;
    }

    // One relay of five gets no network time.
    for (name, other_name, expected) in [("d", "e", "no relay answers to confirm"), ("e", "d", "relay e holds height")]
    {
        deployment.start_relays(&[name]);
        let make_command = |chain| format!("{RESTORE} --backup d/data --chain {chain}/data {REPLICAS}");
        let (workspace, restore) = (&deployment.workspace, make_command(name));
        poll_until(async || workspace.run_with_input(restore.split(' '), b"").await.status.success().then_some(()))
            .await;
        fs::remove_dir_all(workspace.join("restored")).unwrap();
        workspace.expect_failure(&make_command(other_name), 1, expected).await;
        deployment.stop_relays(&[name]).await;
    }
}

#[tokio::test]
async fn relay_with_a_later_chain_blocks_a_restore_until_one_continues_that_chain() {
    expect_blocked_restore("g").await;
}

#[tokio::test]
async fn replica_with_a_later_chain_blocks_a_restore_until_one_continues_that_chain() {
    expect_blocked_restore("e").await;
}

#[tokio::test]
async fn later_chain_outranks_the_greater_height_of_repeated_restores() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::restore_stale_chain(&mut ports, "").await;
    deployment.repeat_installation(&["f"], false);
    let format_command = |name| format!("{RESTORE} --backup backup --chain {name}/data {REPLICAS}");
    for _ in 0..4 {
        deployment.wait_until_listening("f").await;
        deployment.stop_relays(&["f"]).await;
        deployment.workspace.run(&format!("{} --allow-unconfirmed-chain", format_command("f"))).await;
        deployment.install_files(&["f"]);
    }
    deployment.start_relays(&["g"]);
    for name in ["f", "g"] {
        deployment.wait_until_listening(name).await;
    }
    let output = deployment.workspace.run_with_input(format_command("f").split(' '), b"").await;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("relay g holds height"), "{error}");
    deployment.workspace.run(&format_command("g")).await;
    deployment.install_files(&REPLICA_NAMES);
    deployment.wait_for_member_count(0).await;
    wait_for_relays(&deployment.workspace, 8, |relay| relay["conflict_height"].is_null()).await;
}

/// Of the relays that start after a restore from a stale chain, only `holder_name` has the later checkpoints.
async fn expect_blocked_restore(holder_name: &'static str) {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::restore_stale_chain(&mut ports, "").await;
    let wiped_names = Vec::from_iter(REPLICA_NAMES.into_iter().filter(|&name| name != holder_name));
    if REPLICA_NAMES.contains(&holder_name) {
        deployment.copy_segments("kept", &format!("{holder_name}/data"));
    }
    deployment.start_relays(&["f", holder_name]);
    deployment.repeat_installation(&wiped_names, true);
    let has_conflict = async || {
        let arguments = "network status --network net/network.toml --check".split(' ');
        let output = deployment.workspace.run_with_input(arguments, b"").await;
        let error = String::from_utf8_lossy(&output.stderr);
        let cause = format!("the later chain of {holder_name} blocks the restore");
        (error.contains("signed checkpoints conflict") && error.contains(&cause)).then_some(())
    };
    poll_until(has_conflict).await;
    let command = format!("roster force-recovery {OPERATOR}");
    let output = deployment.workspace.run_with_input(command.split(' '), b"").await;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("that the restore lacks"), "{error}");
    // Relay f alone would let the registry start after 3 s.
    tokio::time::sleep(Duration::from_secs(6)).await;
    for name in REPLICA_NAMES {
        assert!(fetch_path(&deployment.workspace, name, "/metrics").await.contains("\nselkie_registry_leader 0"));
    }

    deployment.stop_relays(&REPLICA_NAMES).await;
    let inputs = format!("--backup backup --chain {holder_name}/data --allow-unconfirmed-chain");
    deployment.workspace.run(&format!("{RESTORE} {inputs} {REPLICAS}")).await;
    deployment.install_files(&REPLICA_NAMES);
    deployment.wait_for_member_count(0).await;
    wait_for_relays(&deployment.workspace, 8, |relay| relay["conflict_height"].is_null()).await;
}

#[tokio::test]
async fn relay_leaves_its_later_chain_for_a_restore_that_discards_it_or_has_started() {
    for options in [" --discard-later-checkpoints", ""] {
        let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
        let mut deployment = Deployment::restore_stale_chain(&mut ports, options).await;
        let (early_names, late_names) = ["f", "g"].split_at(if options.is_empty() { 1 } else { 2 });
        deployment.start_relays(early_names);
        deployment.repeat_installation(&REPLICA_NAMES, true);
        deployment.workspace.run(&format!("roster remove f {OPERATOR}")).await;
        deployment.start_relays(late_names);
        // Only a relay on the restored chain can become its replica.
        deployment.workspace.run(&format!("roster replace-replica a g {OPERATOR}")).await;
        wait_for_relays(&deployment.workspace, 7, |relay| relay["conflict_height"].is_null()).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known limit: the revoked registry has answered a registration that the restored one lacks")]
async fn known_limit_revoked_replicas_that_are_cut_off_answer_registrations() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment { workspace: Workspace::new(), relays: BTreeMap::new() };
    let (replicas, next_replicas) = (["a", "b", "c", "d", "e"], ["d", "e", "f", "g", "h"]);
    for name in replicas.iter().chain(&next_replicas[2..]) {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let issuer_address = ports.reserve_any().unwrap();
    let create = format!("network create --dir net --name test --issuer-url http://{issuer_address} --test-key");
    deployment.workspace.run(&format!("{create} {REPLICAS}")).await;
    deployment.start_relays(&replicas);
    let issuer = "issuer run --network net/network.toml --key net/issuer.pem --data ledger --open";
    let _issuer = deployment.workspace.spawn(&format!("{issuer} --listen {issuer_address}"));
    deployment.wait_until_initialized(5).await;
    deployment.stop_relays(&replicas).await;
    let entries = next_replicas.map(|name| format!("{name}/entry.toml")).join(" ");
    let restore = format!("{RESTORE} --backup d/data --chain d/data --replicas {entries}");
    deployment.workspace.run(&format!("{restore} --allow-unconfirmed-chain --discard-later-checkpoints")).await;

    // To a, b and c, a restored registry that has not started looks like one behind a partition.
    deployment.start_relays(&replicas);
    wait_for_relays(&deployment.workspace, 5, |relay| relay["state"] == "ready" && relay["replica"] != "recovering")
        .await;
    deployment.stop_relays(&["d", "e"]).await;
    let arguments = "--home bob register --network net/network.toml".split(' ');
    let is_registered = deployment.workspace.run_with_input(arguments, b"").await.status.success();
    deployment.install_files(&next_replicas);
    deployment.wait_for_member_count(0).await;
    assert!(
        !is_registered,
        "known limit: the revoked registry has answered a registration that the restored one lacks"
    );
}

#[tokio::test]
async fn repeated_installation_on_four_wiped_replicas_waits_for_the_fifth() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::start_restored(&mut ports, &[], REPLICA_NAMES).await;
    deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
    let status = wait_for_relays(&deployment.workspace, 6, |_| true).await;
    let height = status["relays"].as_array().unwrap().iter().filter_map(|relay| relay["height"].as_u64()).max();
    let has_admission = |relay: &Value| relay["name"] == "new" || relay["height"].as_u64() >= height;
    wait_for_relays(&deployment.workspace, 6, has_admission).await;
    deployment.stop_relays(&REPLICA_NAMES).await;
    deployment.repeat_installation(&REPLICA_NAMES[..4], true);
    deployment.expect_recovering(5, &REPLICA_NAMES[..4]).await;

    deployment.start_relays(&["e"]);
    let has_returned =
        |relay: &Value| relay["name"] == "new" || relay["replica"] == "recovering" || relay["replica"] == "running";
    wait_for_relays(&deployment.workspace, 6, |relay| has_admission(relay) && has_returned(relay)).await;
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.wait_for_member_count(0).await;
    wait_for_relays(&deployment.workspace, 6, |relay| has_admission(relay) && relay["conflict_height"].is_null()).await;
}

#[tokio::test]
async fn repeated_installation_waits_for_the_other_relays() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::start_restored(&mut ports, &["f"], REPLICA_NAMES).await;
    deployment.stop_relays(&["f"]).await;
    // Without f, the replicas cannot tell their disks from rolled-back ones, or this installation from the first.
    for is_wiped in [false, true] {
        deployment.stop_relays(&REPLICA_NAMES).await;
        deployment.repeat_installation(&REPLICA_NAMES, is_wiped);
        deployment.expect_recovering(6, &REPLICA_NAMES).await;
    }
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.wait_for_member_count(0).await;
}

#[tokio::test]
async fn repeated_installation_on_five_wiped_replicas_waits_for_a_replaced_replica() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let next_replicas = ["b", "c", "d", "e", "f"];
    let mut deployment = Deployment::start_restored(&mut ports, &["f"], next_replicas).await;
    deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
    let status = wait_for_relays(&deployment.workspace, 7, |_| true).await;
    let height = status["relays"].as_array().unwrap().iter().filter_map(|relay| relay["height"].as_u64()).max();
    wait_for_relays(&deployment.workspace, 7, |relay| relay["name"] != "a" || relay["height"].as_u64() >= height).await;
    deployment.stop_relays(&["b", "c", "d", "e", "f", "a"]).await;
    deployment.repeat_installation(&next_replicas, true);
    deployment.expect_recovering(6, &next_replicas).await;

    // Their relays get the admission from a, so a new restore keeps it.
    deployment.start_relays(&["a"]);
    deployment.expect_recovering(7, &next_replicas).await;
    wait_for_relays(&deployment.workspace, 7, |relay| relay["conflict_height"].is_null()).await;
}

#[tokio::test]
async fn new_replicas_count_no_wiped_relay_as_confirming_a_restore() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &["f", "g", "h"]).await;
    let (wiped_names, next_replicas) = (["a", "b", "c"], ["d", "e", "f", "g", "h"]);
    let entries = next_replicas.map(|name| format!("{name}/entry.toml")).join(" ");
    let inputs = "--backup e/data --chain e/data --allow-unconfirmed-chain";
    deployment.workspace.run(&format!("{RESTORE} {inputs} --replicas {entries}")).await;
    for name in wiped_names {
        fs::remove_dir_all(deployment.workspace.join(name).join("data")).unwrap();
    }
    deployment.install_files(&next_replicas);
    deployment.start_relays(&wiped_names);
    deployment.expect_recovering(8, &next_replicas).await;
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.workspace.run(&format!("roster replace-replica d a {OPERATOR}")).await;
}

#[tokio::test]
async fn wiped_relay_with_the_restore_file_confirms_no_restore() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &["f"]).await;
    deployment
        .workspace
        .run(&format!("{RESTORE} --backup e/data --chain e/data --allow-unconfirmed-chain {REPLICAS}"))
        .await;
    deployment.copy_segments("restored", "kept");
    deployment.install_files(&REPLICA_NAMES);
    deployment.repeat_installation(&["f"], true);
    deployment.expect_recovering(6, &REPLICA_NAMES).await;
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.workspace.run(&format!("roster replace-replica a f {OPERATOR}")).await;
}

#[tokio::test]
async fn recovery_is_forced_while_most_of_the_roster_is_stopped() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &["f", "g", "h", "i", "j", "k", "l"]).await;
    deployment.start_relays(&["a", "b", "c", "d", "e", "f"]);
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
}

#[tokio::test]
async fn recovery_is_forced_on_five_new_replicas_without_a_relay_of_the_roster() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &[]).await;
    let next_replicas = ["f", "g", "h", "i", "j"];
    for name in next_replicas {
        init_relay(&deployment.workspace, &mut ports, name).await;
    }
    let entries = next_replicas.map(|name| format!("{name}/entry.toml")).join(" ");
    let inputs = "--backup e/data --chain e/data --allow-unconfirmed-chain";
    deployment.workspace.run(&format!("{RESTORE} {inputs} --replicas {entries}")).await;
    deployment.install_files(&next_replicas);
    deployment.workspace.run(&format!("roster force-recovery {OPERATOR}")).await;
    deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
    deployment.wait_for_member_count(0).await;

    let (issuer_address, path) = (ports.reserve_any().unwrap(), deployment.workspace.join("net/network.toml"));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("issuer.invalid", &issuer_address.to_string()))
        .unwrap();
    let issuer = "issuer run --network net/network.toml --key net/issuer.pem --data ledger --open";
    let _issuer = deployment.workspace.spawn(&format!("{issuer} --listen {issuer_address}"));
    deployment.workspace.register_members(&["alice"]).await;
}

#[tokio::test]
async fn relay_with_an_unreadable_chain_confirms_no_restore() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &[]).await;
    // Each read of a segment with format version 65535 fails.
    fs::write(deployment.workspace.join("e/data/chain-unreadable-0.seg"), b"selkie\xff\xff").unwrap();
    expect_unconfirmed_restore(&mut deployment).await;
}

#[tokio::test]
async fn relay_with_wrong_bytes_in_its_last_checkpoint_confirms_no_restore() {
    // The last 8 bytes are the end marker. Without it, the damage has the shape of a torn write.
    for intact_bytes in [8, 0] {
        let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
        let mut deployment = Deployment::create_stopped(&mut ports, &[]).await;
        deployment.start_relays(&["a", "b", "c", "e"]);
        deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
        let has_admission = |relay: &Value| relay["name"] != "e" || relay["height"].as_u64() >= Some(2);
        wait_for_relays(&deployment.workspace, 6, has_admission).await;
        deployment.stop_relays(&["a", "b", "c", "e"]).await;
        let path = deployment.workspace.join("e/data/chain-0.seg");
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().rev().skip(intact_bytes).take(20).for_each(|byte| *byte = !*byte);
        fs::write(path, bytes).unwrap();
        expect_unconfirmed_restore(&mut deployment).await;
    }
}

/// Starts relay e, and expects a restore from its chain to need `--allow-unconfirmed-chain`.
async fn expect_unconfirmed_restore(deployment: &mut Deployment) {
    fs::create_dir(deployment.workspace.join("chain")).unwrap();
    fs::copy(deployment.workspace.join("e/data/chain-0.seg"), deployment.workspace.join("chain/chain-0.seg")).unwrap();
    deployment.start_relays(&["e"]);
    let restore = format!("{RESTORE} --backup d/data --chain chain {REPLICAS}");
    let get_error_text = async || {
        let output = deployment.workspace.run_with_input(restore.split(' '), b"").await;
        String::from_utf8(output.stderr).ok().filter(|text| !text.contains("no relay answers"))
    };
    let error_text = poll_until(get_error_text).await;
    assert!(error_text.contains("relay e cannot read part of its chain"), "stderr: {error_text}");
    deployment.workspace.run(&format!("{restore} --allow-unconfirmed-chain")).await;
}

#[tokio::test]
async fn force_recovery_succeeds_if_the_network_time_alone_resumes_the_registry() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let leavers = ["f", "g", "h", "i", "j"];
    let mut deployment = Deployment::create_stopped(&mut ports, &leavers).await;
    let names = [&REPLICA_NAMES[..], &leavers].concat();
    deployment.start_relays(&names);
    // Until the lease ends, they count for the network time but confirm no recovery.
    for name in leavers {
        deployment.workspace.run(&format!("roster remove {name} {OPERATOR}")).await;
    }
    deployment.stop_relays(&names).await;
    deployment.start_relays(&REPLICA_NAMES);
    let command = format!("roster force-recovery {OPERATOR}");
    deployment.workspace.run(&command).await;
    deployment.workspace.expect_failure(&command, 1, "no reachable replica is recovering").await;
}

#[tokio::test]
async fn replica_with_another_first_checkpoint_rejoins_without_its_registry_files() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &[]).await;
    let list_registry_files = |workspace: &Workspace, directory: &str| {
        let entries = fs::read_dir(workspace.join(directory)).unwrap().map(Result::unwrap);
        Vec::from_iter(entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("registry-")))
    };
    for directory in REPLICA_NAMES.map(|name| deployment.workspace.join(name)) {
        fs::rename(directory.join("data"), directory.join("forked")).unwrap();
        selkie_relay::create_first_start_file(&directory.join("relay.key")).unwrap();
    }
    deployment.start_relays(&REPLICA_NAMES);
    deployment.wait_until_initialized(5).await;
    for is_forked in [true, false] {
        deployment.stop_relays(&["e"]).await;
        for entry in list_registry_files(&deployment.workspace, "e/data") {
            fs::remove_file(entry.path()).unwrap();
        }
        // The first iteration moves all of them.
        for entry in list_registry_files(&deployment.workspace, "e/forked") {
            fs::rename(entry.path(), deployment.workspace.join("e/data").join(entry.file_name())).unwrap();
        }
        deployment.start_relays(&["e"]);
        if is_forked {
            deployment.expect_recovering(5, &["e"]).await;
        }
    }
    let has_rejoined = |relay: &Value| relay["state"] == "ready" && relay["replica"] != "recovering";
    wait_for_relays(&deployment.workspace, 5, has_rejoined).await;
    // The next checkpoint needs the signature of e.
    deployment.stop_relays(&["a", "b"]).await;
    deployment.workspace.run(&format!("roster admit new/entry.toml {OPERATOR}")).await;
}

#[tokio::test]
async fn metric_and_check_show_a_registry_that_has_lost_its_majority() {
    let (_machine, mut ports) = (reserve_machine().await, PortReservations::default());
    let mut deployment = Deployment::create_stopped(&mut ports, &[]).await;
    deployment.start_relays(&REPLICA_NAMES);
    let is_leader = async |workspace: &Workspace, name: &str| {
        fetch_path(workspace, name, "/metrics").await.contains("\nselkie_registry_leader 1")
    };
    deployment.wait_until_initialized(5).await;
    let mut names = REPLICA_NAMES;
    let has_leader_first = async {
        while !is_leader(&deployment.workspace, names[0]).await {
            names.rotate_left(1);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    finish(has_leader_first).await;
    deployment.stop_relays(&names[2..]).await;
    poll_until(async || (!is_leader(&deployment.workspace, names[0]).await).then_some(())).await;
    let check = "network status --network net/network.toml --check --ignore a --ignore";
    deployment.workspace.expect_failure(&format!("{check} b"), 1, "it is not safe").await;
    deployment.workspace.expect_failure(&format!("{check} x --ignore b"), 1, "no relay is named \"x\"").await;
}
