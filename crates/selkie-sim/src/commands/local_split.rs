//! Runs a workload whose phones need more open files than one process may have, as a split run on this host.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use selkie_devnet::PortReservations;
use selkie_protocol::Timestamp;
use selkie_sim::plan::Plan;
use selkie_sim::testbed::{MAX_SETUP_DURATION, PushAddresses};
use tokio::process::Command;

/// The connections per second that one process of bots makes without running out of file descriptors.
const FLOOD_RATE_PER_PROCESS: f64 = 15_000.0;

/// Runs the relays in one child process, the phones in `phone_process_count` others, and any bots in further ones.
/// Returns their history files.
pub async fn run_processes(
    plan: &Plan,
    phone_process_count: u32,
    directory: &Path,
    output_directory: &Path,
    drain_s: u64,
) -> Result<Vec<PathBuf>> {
    let (workload_file, hosts_file) = (directory.join("workload.toml"), directory.join("hosts"));
    let bot_process_count = (plan.workload.get_flood_rate() / FLOOD_RATE_PER_PROCESS).ceil() as u32;
    let machines = 0..=phone_process_count + bot_process_count;
    fs_err::write(&workload_file, toml::to_string(&plan.workload)?)?;
    fs_err::write(&hosts_file, "127.0.0.1\n".repeat(machines.clone().count()))?;
    let port_count = PushAddresses::count_ports(plan, machines.clone().count() as u32);
    let (base_port, _ports) = PortReservations::reserve_range(port_count as u16)?;
    let setup = estimate_setup_duration(plan);
    let start_s = (Timestamp::from(SystemTime::now()) + setup).0 / 1_000;
    eprintln!("the phones run in {phone_process_count} processes, which get {} s to connect", setup.as_secs());

    let run_machine = async |machine: u32| {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("run")
            .arg(&workload_file)
            .arg("--hosts")
            .arg(&hosts_file)
            .arg("--output-directory")
            .arg(output_directory);
        command.arg("--data-directory").arg(directory.join(format!("machine-{machine}")));
        command.args([
            format!("--machine={machine}"),
            format!("--start-time={start_s}"),
            format!("--base-port={base_port}"),
            format!("--drain-s={drain_s}"),
            format!("--bot-machines={bot_process_count}"),
            "--relay-machines=1".into(),
        ]);
        let mut child = selkie_devnet::supervise(&mut command).stdout(Stdio::null()).spawn()?;
        // Waiting would close the pipe whose end tells the child to exit.
        let _input = child.stdin.take();
        let status = child.wait().await?;
        ensure!(status.success(), "process {machine} ended with {status}");
        Ok(output_directory.join(super::get_history_name(machine)))
    };
    try_join_all(machines.map(run_machine)).await
}

/// Allows about twice what loading the members and connecting the phones takes.
fn estimate_setup_duration(plan: &Plan) -> Duration {
    let phone_count = plan.members.online.end + plan.list_woken_phones().len() as u32;
    let seconds = 20 + plan.members.loaded_count / 30_000 + phone_count / 100;
    Duration::from_secs(seconds.into()).min(MAX_SETUP_DURATION)
}
