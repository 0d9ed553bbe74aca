//! One machine's part of a run: setup, the measured time, the drain, and the scan of the disks.

mod clock;
mod context;
mod drain;
mod monitor;
mod setup;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
pub use clock::RunClock;
pub use context::Run;
use selkie_protocol::Timestamp;
use setup::Setup;
use tokio::sync::mpsc;

use crate::history::{Event, History, Recorder};
use crate::testbed::{Split, Testbed};
use crate::workload::FaultAction;
use crate::{attacks, audit, faults, fleet, phones, probes};

/// On one machine, the measured time starts this long after the last phone has connected.
const START_DELAY: Duration = Duration::from_secs(3);

/// How to run a testbed.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// This executable, which the relays run.
    pub program: PathBuf,
    pub split: Option<Split>,
    /// How long after the last planned event observation ends. A run on one machine ends early once nothing is due.
    pub drain: Duration,
}

impl RunOptions {
    fn is_resuming(&self) -> bool {
        self.split.as_ref().is_some_and(|split| split.is_resuming)
    }
}

/// Runs this machine's share of the plan. Returns its history and when the measured time started.
pub async fn execute_run(testbed: Arc<Testbed>, options: &RunOptions) -> Result<(History, Timestamp)> {
    let file_limit = testbed.file_limit.clone();
    tokio::select! {
        biased;
        error = file_limit.wait_until_exhausted() => Err(error),
        result = set_up_and_drive(testbed, options) => result,
    }
}

async fn set_up_and_drive(testbed: Arc<Testbed>, options: &RunOptions) -> Result<(History, Timestamp)> {
    let Setup { fleet, subscribers, sleepers, observations } = Setup::start(&testbed, options).await?;
    let start_time = options.split.as_ref().map_or(get_wall_time() + START_DELAY, |split| split.start_time);
    let (errors, mut error_receiver) = mpsc::channel(1);
    let run = Arc::new(Run {
        schedule: testbed.plan.build_schedule(start_time.0),
        clock: RunClock::new(start_time),
        recorder: Recorder::default(),
        attachments: Default::default(),
        cancellation: Default::default(),
        min_end_ms: 0.into(),
        testbed,
        fleet,
        subscribers,
        sleepers,
        observations,
        errors,
    });
    let _cancel_on_error = run.cancellation.clone().drop_guard();
    let history = tokio::select! {
        history = drive_run(&run, options) => history?,
        Some(error) = error_receiver.recv() => return Err(error),
    };
    Ok((history, start_time))
}

fn get_wall_time() -> Timestamp {
    SystemTime::now().into()
}

async fn drive_run(run: &Arc<Run>, options: &RunOptions) -> Result<History> {
    run.recorder.record_event(Event::RunStarted { unix_ms: run.clock.start_time.0 });
    let audit = audit::start_audit(run);
    probes::start_probes(run);
    phones::start_phones(run)?;
    match options.is_resuming() {
        true => faults::record_restart(run),
        false => faults::start_faults(run),
    }
    attacks::start_attacks(run);
    run.spawn_task(monitor::watch_relays(run.clone()));
    run.spawn_task(monitor::sample_footprints(run.clone()));
    run.spawn_task(monitor::sample_utilization(run.clone()));
    run.spawn_task(monitor::print_progress(run.clone()));
    monitor::measure_resources(run).await?;

    let mut history = drain::drain_run(run, options).await?;
    run.cancellation.cancel();
    run.subscribers.suspend_all();
    // With its phones running, an overloaded generator would time out, and every registration would count as lost.
    history.events.extend(probes::check_leaves(run).await);
    let metrics = audit.fetch_metrics().await?;
    run.fleet.kill_all().await?;

    let (scanned_run, relays) = (run.clone(), list_remaining_disks(run, &history));
    eprintln!("reading {} disks", relays.len());
    // Probes see only a relay's newest checkpoint, so they miss one that is published together with the next.
    let (sender, scanned_events) = std::sync::mpsc::channel();
    let scan_disks = move || {
        _ = sender.send(fleet::scan_shards(&scanned_run.testbed, &relays)?);
        fleet::scan_disks(&scanned_run.testbed, relays, |checkpoint| {
            _ = sender.send(Vec::from_iter(probes::observe_checkpoint(&scanned_run, checkpoint)));
        })
    };
    history.disks = tokio::task::spawn_blocking(scan_disks).await??;
    history.events.extend(scanned_events.into_iter().flatten());
    history.events.push(Event::AuditSample(Box::new(audit.collect_sample(metrics).await?)));
    Ok(history)
}

/// Returns the local relays, except those that have left the network and taken their disks along.
fn list_remaining_disks(run: &Run, history: &History) -> Vec<u32> {
    let faults = &run.get_plan().workload.faults;
    let has_left = |relay: &u32| {
        history.events.iter().any(|event| {
            matches!(event, Event::FaultEnded { index, relays, .. }
                if faults.get(*index as usize).is_some_and(|fault| fault.action == FaultAction::Leave) && relays.contains(relay))
        })
    };
    run.fleet.list_relays().filter(|relay| !has_left(relay)).collect()
}
