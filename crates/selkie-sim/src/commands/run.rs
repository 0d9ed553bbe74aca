//! `selkie-sim run`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use selkie_protocol::Timestamp;
use selkie_sim::history::{History, HistoryFile, HistoryHeader, Prediction};
use selkie_sim::plan::Plan;
use selkie_sim::run::{RunOptions, execute_run};
use selkie_sim::testbed::{Shard, Split, Testbed};
use selkie_sim::workload::Workload;
use tokio::signal::unix::{SignalKind, signal};

use super::open_files::{count_processes, raise_file_limit};
use super::split::SplitArguments;
use super::{ReportArguments, local_split, merge};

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

    match count_processes(&plan, split.as_ref().map_or(&Shard::WHOLE, |split| &split.shard), raise_file_limit()?) {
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
