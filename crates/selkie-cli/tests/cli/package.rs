//! The Debian package in a temporary root. No systemd runs, so the units' users and sandboxes do not apply.

use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use selkie_devnet::PortReservations;
use tokio::process::{Child, Command};

use crate::gateway::create_gateway;
use crate::harness::{Workspace, get_stdout, poll_until, reserve_machine};
use crate::monitor::{fetch_page, wait_for_minimums};

const UNIT_NAMES: [&str; 3] = ["selkie-relay.service", "selkie-gateway.service", "selkie-monitor.service"];

/// Expects success, and returns standard output.
async fn run_tool(command: &mut Command) -> String {
    get_stdout(&command.output().await.unwrap())
}

async fn run_dpkg(root: &Path, arguments: [&str; 2]) {
    let mut dpkg = Command::new("dpkg");
    dpkg.arg("--root").arg(root).args(["--log=/dev/null", "--force-script-chrootless,not-root,depends,bad-path"]);
    run_tool(dpkg.args(arguments)).await;
}

/// Runs the `ExecStart` of the installed unit with its paths under `root`, after checking that its `User` exists.
fn start_unit(root: &Path, unit_name: &str, extra_arguments: &[&str]) -> Child {
    let unit = std::fs::read_to_string(root.join("usr/lib/systemd/system").join(unit_name)).unwrap();
    let get_setting = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    let users = std::fs::read_to_string(root.join("etc/passwd")).unwrap();
    assert!(users.lines().any(|line| line.split(':').next() == Some(get_setting("User="))), "{users}");
    let relocate = |word: &str| word.strip_prefix('/').map_or(word.into(), |path| root.join(path));
    let mut words = get_setting("ExecStart=").split(' ').map(relocate);
    let mut command = Command::new(words.next().unwrap());
    command.args(words).args(extra_arguments).env_clear().current_dir(root).stdin(Stdio::null());
    command.kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
#[ignore = "needs dpkg-dev and systemd's tools"]
async fn debian_package_installs_runs_each_unit_and_keeps_the_keys_at_its_removal() {
    let (_machine, workspace, mut ports) = (reserve_machine().await, Workspace::new(), PortReservations::default());
    let root = &workspace.join("root");
    let mut build = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-deb.sh"));
    build.arg(env!("CARGO_BIN_EXE_selkie")).arg(workspace.join("packages")).env("DPKG_DEB_COMPRESSOR_TYPE", "none");
    let (package, devnet) = tokio::join!(run_tool(&mut build), workspace.start_devnet());
    std::fs::create_dir_all(root.join("etc")).unwrap();
    // The second installation runs the scripts of an upgrade.
    for _ in 0..2 {
        run_dpkg(root, ["--install", &package]).await;
    }
    // Every service depends on this target, which belongs to systemd's package.
    std::fs::write(root.join("usr/lib/systemd/system/sysinit.target"), "[Unit]\n").unwrap();
    let output =
        Command::new("systemd-analyze").args(["verify", "--root"]).arg(root).args(UNIT_NAMES).output().await.unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    run_tool(Command::new("systemctl").args(["enable", "--root"]).arg(root).args(UNIT_NAMES)).await;

    let [address, metrics_address, monitor_address] = [(); 3].map(|()| ports.reserve_any().unwrap());
    let (network, key) = ("--network net/network.toml", "--key net/operator.key");
    let sockets = format!("--address {address} --listen {address} --metrics {metrics_address}");
    workspace
        .run(&format!(
            "relay init --dir root/var/lib/selkie {network} --name new --region local {sockets} --allow-test-key"
        ))
        .await;
    workspace.run(&format!("roster admit root/var/lib/selkie/entry.toml {network} {key}")).await;
    create_gateway(&workspace, &mut ports, "root/var/lib/selkie-gateway").await;
    workspace.run(&format!("roster add-gateway root/var/lib/selkie-gateway/entry.toml {network} {key}")).await;
    workspace.register_members(&["root/var/lib/selkie-monitor"]).await;
    let monitor_arguments = ["--interval", "1", "--listen", &monitor_address.to_string()];
    let services = [
        start_unit(root, UNIT_NAMES[0], &[]),
        start_unit(root, UNIT_NAMES[1], &[]),
        start_unit(root, UNIT_NAMES[2], &monitor_arguments),
    ];
    poll_until(async || fetch_page(metrics_address, "/metrics").await.filter(|text| text.contains("selkie_joining 1")))
        .await;
    let expected = [("relay_lost_epochs{relay=\"new\"", 0.0), ("gateway_up{gateway=\"acme\"", 1.0), ("probe_up", 1.0)];
    wait_for_minimums(monitor_address, &expected).await;
    drop(services);

    run_dpkg(root, ["--purge", "selkie"]).await;
    assert!(!root.join("usr/bin/selkie").exists() && root.join("var/lib/selkie/relay.key").exists());
    assert!(!root.join("etc/systemd/system/multi-user.target.wants/selkie-relay.service").is_symlink());
    devnet.stop(Signal::TERM).await;
}
