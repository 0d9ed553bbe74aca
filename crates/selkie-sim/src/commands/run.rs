//! `selkie-sim run`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use rustix::process::{Resource, Rlimit};
use selkie_protocol::Timestamp;
use selkie_sim::history::{History, HistoryFile, HistoryHeader, Prediction};
use selkie_sim::plan::Plan;
use selkie_sim::run::{RunOptions, execute_run};
use selkie_sim::testbed::{MAX_SETUP_DURATION, Shard, Split, Testbed};
use selkie_sim::workload::Workload;
use tokio::signal::unix::{SignalKind, signal};

use super::ReportArguments;

/// The open files that a run needs for each phone: its proxy, its standby, and a margin for reconnections.
const FILES_PER_PHONE: f64 = 2.2;
/// The open files that a run needs for each relay: pipes, a port reservation and probes.
const FILES_PER_RELAY: f64 = 8.0;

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

#[derive(clap::Args)]
struct SplitArguments {
    /// Run one share of the workload. The file has the name or address of each machine, one on each line
    #[arg(long, value_name = "FILE", requires_all = ["machine", "start_time", "output_directory"], conflicts_with = "report")]
    hosts: Option<PathBuf>,
    /// This machine's position in the host list, from 0
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    machine: Option<u32>,
    /// The first N machines run the relays and the others the phones [default: all run both]
    #[arg(long, value_name = "N", requires = "hosts")]
    relay_machines: Option<u32>,
    /// When the measured time starts, in Unix seconds. The setup must fit before it, and gets 600 s at most
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    start_time: Option<u32>,
    /// A host's relays listen on this port and the following ones
    #[arg(long, default_value_t = 7400, value_name = "PORT", requires = "hosts")]
    base_port: u16,
}

impl SplitArguments {
    fn read_split(&self) -> Result<Option<Split>> {
        let (Some(path), Some(machine), Some(start_s)) = (&self.hosts, self.machine, self.start_time) else {
            return Ok(None);
        };
        let hosts: Vec<_> = fs_err::read_to_string(path)?.split_whitespace().map(String::from).collect();
        let shard = Shard::new(machine, hosts.len() as u32, self.relay_machines)?;
        let start_time = Timestamp(u64::from(start_s) * 1_000);
        let lead = start_time.duration_since(SystemTime::now().into());
        ensure!(
            !lead.is_zero() && lead <= MAX_SETUP_DURATION,
            "--start-time {start_s} is not within the next {MAX_SETUP_DURATION:?}"
        );
        Ok(Some(Split { shard, hosts, base_port: self.base_port, start_time }))
    }
}

pub fn run_workload(arguments: Arguments) -> Result<ExitCode> {
    let workload = Workload::load(&arguments.workload)?.scale(arguments.scale)?;
    let split = arguments.split.read_split()?;
    let shard = split.as_ref().map_or(Shard::WHOLE, |split| split.shard.clone());
    arguments.output.check_paths()?;
    arguments.output_directory.iter().try_for_each(fs_err::create_dir_all)?;
    let plan = Plan::new(workload);
    raise_file_limit(&plan, &shard)?;

    let temporary_directory = tempfile::Builder::new().prefix("selkie-sim-").tempdir()?;
    let directory = arguments.data_directory.as_deref().unwrap_or(temporary_directory.path());
    fs_err::create_dir_all(directory)?;
    ensure!(fs_err::read_dir(directory)?.next().is_none(), "--data-directory {} is not empty", directory.display());
    eprintln!("creating a network of {} relays and {} members", plan.topology.relay_count, plan.members.loaded_count);
    let testbed = Arc::new(Testbed::create(plan, split.as_ref(), directory)?);

    let options =
        RunOptions { program: std::env::current_exe()?, split, drain: Duration::from_secs(arguments.drain_s) };
    let (history, start_time) = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            result = execute_run(testbed.clone(), &options) => result,
            result = wait_for_signal() => result,
        }
    })?;
    if let Some(directory) = &arguments.output_directory {
        save_history(&testbed, history.clone(), start_time, directory)?;
    }
    match options.split {
        Some(_) => Ok(ExitCode::SUCCESS),
        None => arguments.output.report_history(&testbed.plan, history),
    }
}

async fn wait_for_signal<T>() -> Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => bail!("interrupted by SIGINT"),
        _ = terminate.recv() => bail!("interrupted by SIGTERM"),
    }
}

/// Raises the soft limit on open files to the hard limit, and refuses a share that does not fit in it.
fn raise_file_limit(plan: &Plan, shard: &Shard) -> Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let phone_count = plan.members.list_all().filter(|member| shard.has_phone(*member)).count();
    let relay_count = (0..plan.relay_regions.len() as u32).filter(|relay| shard.has_relay(*relay)).count();
    let needed = (FILES_PER_PHONE * phone_count as f64 + FILES_PER_RELAY * relay_count as f64) as u64;
    let limit = maximum.unwrap_or(u64::MAX);
    ensure!(
        needed <= limit,
        "{phone_count} phones need {needed} open files, but the limit is {limit}: split the run with --hosts"
    );
    Ok(())
}

fn save_history(testbed: &Testbed, history: History, start_time: Timestamp, directory: &Path) -> Result<()> {
    let Testbed { plan, shard, .. } = testbed;
    let header =
        HistoryHeader { workload: toml::to_string(&plan.workload)?, start_unix_ms: start_time.0, shard: shard.clone() };
    let prediction =
        Prediction { schedule: &plan.build_schedule(start_time.0), subscribers: &plan.topology.subscribers };
    let path = directory.join(format!("machine-{}.history", shard.machine));
    HistoryFile::pack(header, history, &prediction).save(&path)?;
    eprintln!("wrote {}", path.display());
    Ok(())
}
