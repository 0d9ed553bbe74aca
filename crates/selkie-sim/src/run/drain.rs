//! The time after the traffic ends, in which retries, catch-up and repair finish.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;

use super::{Run, RunOptions};
use crate::history::{History, MAX_TRANSIT_MS, TimeMs};
use crate::{check, phones};

/// The history is first examined this long after the last planned event, so that late duplicates are in it.
const MIN_DRAIN_MS: TimeMs = 3_000;
/// How long the suspended phones get for their return after the drain. What they receive then is late, and not lost.
const FINAL_RETURN_MS: TimeMs = 30_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Waits for the end of the drain, and returns the history up to then.
pub(super) async fn drain_run(run: &Arc<Run>, options: &RunOptions) -> Result<History> {
    wait_until_drained(run, options).await?;
    phones::record_cursors(run)?;
    let mut history = run.recorder.take_snapshot(run.clock.get_time_ms());
    let has_sleepers = !run.get_plan().members.suspended.is_empty();
    if options.split.is_some() || has_sleepers || !is_drained(run).await? {
        run.clock.sleep_until(history.end_ms + MAX_TRANSIT_MS).await;
        if has_sleepers {
            let deadline = || run.clock.sleep_until(history.end_ms + MAX_TRANSIT_MS + FINAL_RETURN_MS);
            tokio::select! {
                result = phones::return_all_sleepers(run, &history) => result?,
                () = deadline() => {}
            }
            if options.split.is_some() {
                // This machine's relays serve the other machines' phones.
                deadline().await;
            }
        }
        history.add_deliveries_in_transit(run.recorder.take_snapshot(run.clock.get_time_ms()));
    }
    Ok(history)
}

async fn wait_until_drained(run: &Arc<Run>, options: &RunOptions) -> Result<()> {
    let last_event_ms = run.get_plan().get_last_event_ms();
    let end_ms = last_event_ms + options.drain.as_millis() as TimeMs;
    if options.split.is_some() {
        // No machine can tell alone that nothing is due, and all must stop together.
        run.clock.sleep_until(end_ms).await;
        return Ok(());
    }
    run.clock.sleep_until(end_ms.min(last_event_ms + MIN_DRAIN_MS)).await;
    // A departure and its repair may take longer than the drain.
    while run.clock.get_time_ms() < run.min_end_ms.load(Ordering::Relaxed)
        || (run.clock.get_time_ms() < end_ms && !is_drained(run).await?)
    {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    Ok(())
}

/// Returns whether every honest send is resolved and delivered, and every registration and removal is done or overdue.
async fn is_drained(run: &Arc<Run>) -> Result<bool> {
    if run.recorder.get_counts().pending > 0 {
        return Ok(false);
    }
    let run = run.clone();
    let examine_history = move || {
        let mut history = run.recorder.take_snapshot(run.clock.get_time_ms());
        let verdict = check::check_history(&run.get_plan().topology, &mut history);
        verdict.counts.open_obligations == 0 && verdict.undelivered == 0
    };
    Ok(tokio::task::spawn_blocking(examine_history).await?)
}
