//! `selkie-sim merge`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use selkie_sim::history::{Event, ExternalPartition, History, HistoryFile, HistoryHeader, Prediction};
use selkie_sim::plan::Plan;
use selkie_sim::testbed::Shard;
use selkie_sim::workload::Workload;

use super::ReportArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The history file of each machine, in any order
    #[arg(required = true, value_name = "FILE")]
    histories: Vec<PathBuf>,
    /// These machines were cut off from the others, by something other than the workload, between two Unix times
    #[arg(long = "partition", value_name = "FROM..TO:MACHINE[,MACHINE]")]
    partitions: Vec<ExternalPartition>,
    /// Also write the history's events, other than sends and deliveries, to this file as JSON
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    #[command(flatten)]
    output: ReportArguments,
}

pub fn merge_histories(Arguments { histories, partitions, events, output }: Arguments) -> Result<ExitCode> {
    output.check_paths()?;
    let (plan, history) = load_histories(&histories, &partitions)?;
    if let Some(path) = events {
        let events = history.events.iter().filter(|event| !matches!(event, Event::AuditSample(_)));
        fs_err::write(path, serde_json::to_vec(&Vec::from_iter(events))?)?;
    }
    output.report_history(&plan, history)
}

/// Reads the history files of one run, which must be complete.
pub fn load_histories(paths: &[PathBuf], partitions: &[ExternalPartition]) -> Result<(Plan, History)> {
    let mut files: Vec<_> = paths.par_iter().map(|path| HistoryFile::load(path)).collect::<Result<_>>()?;
    let header = files.first().context("no history file was given")?.header.clone();
    let mut counts = vec![0; header.shard.get_machine_count() as usize];
    for (file, path) in files.iter().zip(paths) {
        let machine = file.header.shard.machine;
        let expected = HistoryHeader { shard: Shard { machine, ..header.shard.clone() }, ..header.clone() };
        ensure!(file.header == expected, "{} and {} are from different runs", paths[0].display(), path.display());
        counts[machine as usize] += 1;
    }
    let wrong: Vec<_> = (0..counts.len()).filter(|machine| counts[*machine] != 1).collect();
    ensure!(wrong.is_empty(), "the machines {wrong:?} have no history file, or more than one");
    files.sort_by_key(|file| file.header.shard.machine);

    let plan = Plan::new(Workload::parse(&header.workload)?);
    let prediction =
        Prediction { schedule: &plan.build_schedule(header.start_unix_ms), subscribers: &plan.topology.subscribers };
    let histories: Vec<_> = files.into_par_iter().map(|file| file.unpack(&prediction)).collect::<Result<_>>()?;
    let mut history = histories.into_iter().reduce(History::merge).expect("there is a file");
    for (partition, index) in partitions.iter().zip(plan.workload.faults.len() as u32..) {
        history.events.extend(partition.to_events(index, &plan, &header.shard, header.start_unix_ms));
    }
    Ok((plan, history))
}
