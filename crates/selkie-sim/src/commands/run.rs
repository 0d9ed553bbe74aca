//! `selkie-sim run`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::{Resource, Rlimit};
use selkie_protocol::Timestamp;
use selkie_sim::history::{History, HistoryFile, HistoryHeader, Prediction};
use selkie_sim::plan::Plan;
use selkie_sim::run::{RunOptions, execute_run};
use selkie_sim::testbed::{Shard, Split, Testbed};
use selkie_sim::workload::Workload;
use tokio::signal::unix::{SignalKind, signal};

use super::split::SplitArguments;
use super::{ReportArguments, local_split, merge};

/// The open files that a run needs for each phone: its proxy, its standby, and a margin for reconnections.
const FILES_PER_PHONE: f64 = 2.2;
/// The further proxies that a subscriber holds, by the roster sizes up to which they apply.
const EXTRA_PROXY_COUNTS: [(u32, f64); 4] = [(19, 0.0), (29, 3.8), (59, 2.5), (240, 1.2)];
/// The open files that a run needs for each relay: pipes, a port reservation and probes.
const FILES_PER_RELAY: f64 = 12.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file
    workload: PathBuf,
    /// Multiply every population, channel count and rate by this factor
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    scale: f64,
    #[command(flatten)]
    output: ReportArguments,
    /// Keep the relays' configurations, logs and data in this new directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Write this machine's history file to this directory
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Keep observing for this long after the last planned event; on one machine, only while something is due
    #[arg(long, default_value_t = 150, value_name = "SECONDS")]
    drain_s: u64,
    #[command(flatten, next_help_heading = "Split run")]
    split: SplitArguments,
}

pub fn run_workload(arguments: Arguments) -> Result<ExitCode> {
    selkie_devnet::exit_with_parent();
    let plan = Plan::new(Workload::load(&arguments.workload)?.scale(arguments.scale)?);
    let split = arguments.split.read_split()?;
    arguments.output.check_paths()?;
    arguments.output_directory.iter().try_for_each(fs_err::create_dir_all)?;
    let temporary_directory = tempfile::Builder::new().prefix("selkie-sim-").tempdir()?;
    let directory = arguments.data_directory.as_deref().unwrap_or(temporary_directory.path());
    fs_err::create_dir_all(directory)?;
    let is_usable =
        split.as_ref().is_some_and(|split| split.is_resuming) || fs_err::read_dir(directory)?.next().is_none();
    ensure!(is_usable, "--data-directory {} is not empty", directory.display());

    match count_processes(&plan, split.as_ref().map_or(&Shard::WHOLE, |split| &split.shard))? {
        1 => run_in_process(&arguments, plan, split, directory),
        count => {
            ensure!(split.is_none(), "this machine's phones need {count} times the limit on open files: add hosts");
            let output_directory = arguments.output_directory.as_deref().unwrap_or(directory);
            let processes = local_split::run_processes(&plan, count, directory, output_directory, arguments.drain_s);
            let (plan, history) = merge::load_histories(&run_until_signal(processes)?, &[])?;
            arguments.output.report_history(&plan, history)
        }
    }
}

fn run_in_process(arguments: &Arguments, plan: Plan, split: Option<Split>, directory: &Path) -> Result<ExitCode> {
    eprintln!("creating a network of {} relays and {} members", plan.topology.relay_count, plan.members.loaded_count);
    let testbed = Arc::new(Testbed::create(plan, split.as_ref(), directory)?);
    let options =
        RunOptions { program: std::env::current_exe()?, split, drain: Duration::from_secs(arguments.drain_s) };
    let (history, start_time) = run_until_signal(execute_run(testbed.clone(), &options))?;
    if let Some(directory) = &arguments.output_directory {
        save_history(&testbed, history.clone(), start_time, directory)?;
    }
    match options.split {
        Some(_) => Ok(ExitCode::SUCCESS),
        None => arguments.output.report_history(&testbed.plan, history),
    }
}

/// Runs `task`, unless SIGINT or SIGTERM comes first. Either way its child processes are killed.
pub(super) fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            result = task => result,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
        }
    })
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub(super) fn raise_file_limit() -> Result<u64> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

/// Returns how many processes the shard needs under the limit on open files.
fn count_processes(plan: &Plan, shard: &Shard) -> Result<u32> {
    let phone_count = plan.members.list_all().filter(|member| shard.has_phone(*member)).count();
    let relay_count = (0..plan.relay_regions.len() as u32).filter(|relay| shard.has_relay(*relay)).count();
    let subscriber_count = plan.members.online.clone().filter(|member| shard.has_phone(*member)).count();
    let extra_count = EXTRA_PROXY_COUNTS.iter().find(|(max_size, _)| plan.topology.relay_count <= *max_size);
    let extra_files = extra_count.map_or(0.0, |(_, count)| count * subscriber_count as f64);
    let file_count = FILES_PER_PHONE * phone_count as f64 + extra_files + FILES_PER_RELAY * relay_count as f64;
    let max_file_count = raise_file_limit()? as f64;
    // Bots hold a socket for less than a second on average, and never more than half of the limit.
    let flood_rate = if shard.bot_machines.contains(&shard.machine) { plan.workload.get_flood_rate() } else { 0.0 };
    Ok(((file_count + flood_rate.min(max_file_count / 2.0)) / max_file_count).ceil().max(1.0) as u32)
}

fn save_history(testbed: &Testbed, history: History, start_time: Timestamp, directory: &Path) -> Result<()> {
    let Testbed { plan, shard, .. } = testbed;
    let header =
        HistoryHeader { workload: toml::to_string(&plan.workload)?, start_unix_ms: start_time.0, shard: shard.clone() };
    let prediction =
        Prediction { schedule: &plan.build_schedule(start_time.0), subscribers: &plan.topology.subscribers };
    let path = directory.join(super::get_history_name(shard.machine));
    HistoryFile::pack(header, history, &prediction).save(&path)?;
    eprintln!("wrote {}", path.display());
    Ok(())
}
