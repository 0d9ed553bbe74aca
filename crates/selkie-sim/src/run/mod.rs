//! One machine's part of a run: setup, the measured time, the drain, and the scan of the disks.

mod clock;
mod context;
mod drain;
mod monitor;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
pub use clock::RunClock;
pub use context::Run;
use selkie_protocol::Timestamp;
use tokio::sync::mpsc;

use crate::fleet::{self, Fleet};
use crate::history::{Event, History, Recorder};
use crate::phones::{self, Subscribers};
use crate::probes::{self, Observations};
use crate::testbed::{MAX_SETUP_DURATION, Split, Testbed};
use crate::workload::FaultAction;
use crate::{attacks, faults};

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

/// Runs this machine's share of the plan. Returns its history and when the measured time started.
pub async fn execute_run(testbed: Arc<Testbed>, options: &RunOptions) -> Result<(History, Timestamp)> {
    let timeout =
        options.split.as_ref().map_or(MAX_SETUP_DURATION, |split| split.start_time.duration_since(get_wall_time()));
    let mut stage = "the relays are not ready";
    let Ok(setup) = tokio::time::timeout(timeout, set_up(&testbed, options, &mut stage)).await else {
        bail!("the setup did not finish within {} s: {stage}", timeout.as_secs());
    };
    let (fleet, subscribers, observations) = setup?;

    let start_time = options.split.as_ref().map_or(get_wall_time() + START_DELAY, |split| split.start_time);
    let (errors, mut error_receiver) = mpsc::channel(1);
    let run = Arc::new(Run {
        schedule: testbed.plan.build_schedule(start_time.0),
        clock: RunClock::new(start_time),
        recorder: Recorder::default(),
        cancellation: Default::default(),
        min_end_ms: 0.into(),
        testbed,
        fleet,
        subscribers,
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

async fn set_up(
    testbed: &Arc<Testbed>,
    options: &RunOptions,
    stage: &mut &str,
) -> Result<(Fleet, Subscribers, Observations)> {
    let fleet = Fleet::start(testbed, &options.program).await?;
    eprintln!("starting {} relays", fleet.list_relays().count());
    fleet.wait_until_ready().await?;
    *stage = "the registry has not loaded the members";
    let observations = Observations::start(testbed).await;
    *stage = "the phones have not connected";
    let subscribers = Subscribers::connect(testbed).await?;
    if testbed.plan.workload.has_fault(&[FaultAction::Rollback]) {
        for relay in fleet.list_relays() {
            fleet.lock_host(relay).await.take_snapshot()?;
        }
    }
    Ok((fleet, subscribers, observations))
}

async fn drive_run(run: &Arc<Run>, options: &RunOptions) -> Result<History> {
    ensure!(run.clock.get_time_ms() <= 0, "the setup ended {} ms after the start time", run.clock.get_time_ms());
    probes::start_probes(run);
    phones::start_phones(run);
    faults::start_faults(run);
    attacks::start_attacks(run);
    run.spawn_task(monitor::watch_relays(run.clone()));
    run.spawn_task(monitor::print_progress(run.clone()));
    monitor::measure_resources(run).await?;

    drain::wait_until_drained(run, options).await?;
    run.cancellation.cancel();
    let mut history = run.recorder.take_snapshot(run.clock.get_time_ms());
    if options.split.is_some() {
        // Other machines' clocks may be slightly behind.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    run.subscribers.suspend_all();
    run.fleet.kill_all().await?;

    let (testbed, relays) = (run.testbed.clone(), list_remaining_disks(run, &history));
    eprintln!("reading {} disks", relays.len());
    history.disks = tokio::task::spawn_blocking(move || fleet::scan_disks(&testbed, relays)).await??;
    Ok(history)
}

/// Returns the local relays, except those that have left the network and taken their disks along.
fn list_remaining_disks(run: &Run, history: &History) -> Vec<u32> {
    let faults = &run.get_plan().workload.faults;
    let has_left = |relay: &u32| {
        history.events.iter().any(|event| {
            matches!(event, Event::FaultEnded { index, relays, .. }
                if faults[*index as usize].action == FaultAction::Leave && relays.contains(relay))
        })
    };
    run.fleet.list_relays().filter(|relay| !has_left(relay)).collect()
}
