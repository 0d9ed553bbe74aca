//! Watches a run from outside: crashes, resource use and progress.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;

use super::Run;
use crate::fleet::read_own_cpu_ms;
use crate::history::{Event, GeneratorTotals, RelayUsage, TimeMs, convert_seconds};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL_MS: TimeMs = 5_000;

/// Samples each relay's counters, and records relays that end by themselves.
pub(super) async fn watch_relays(run: Arc<Run>) -> Result<()> {
    loop {
        for relay in run.fleet.list_relays() {
            let mut host = run.fleet.lock_host(relay).await;
            host.sample_usage();
            if let Some(detail) = host.poll_crash()? {
                eprintln!("relay {relay} crashed: {detail}");
                run.record_now(|time_ms| Event::RelayCrashed { relay, time_ms, detail });
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

/// Records each relay's disk and memory use during the measured time, if the workload shortens the retention.
pub(super) async fn sample_footprints(run: Arc<Run>) -> Result<()> {
    let Some(retention_s) = run.get_plan().workload.network.retention_s else { return Ok(()) };
    run.recorder.record_event(Event::RetentionShortened { retention_ms: convert_seconds(retention_s.into()) });
    for time_ms in (0..run.get_plan().get_duration_ms()).step_by(PROGRESS_INTERVAL_MS as usize) {
        run.clock.sleep_until(time_ms).await;
        for relay in run.fleet.list_relays() {
            // Expiry and faults delete files at any time.
            let files =
                std::fs::read_dir(run.testbed.layout.get_relay(relay as usize).data_directory).into_iter().flatten();
            let disk_bytes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
            let rss_bytes = run.fleet.lock_host(relay).await.meter.rss_bytes;
            run.recorder.record_event(Event::FootprintSampled { relay, time_ms, disk_bytes, rss_bytes });
        }
    }
    Ok(())
}

/// Records what the relays and the generator use during the measured time, and returns just after its end.
pub(super) async fn measure_resources(run: &Run) -> Result<()> {
    let counts = &run.testbed.proof_counts;
    let take_proof_counts = || (counts.real.swap(0, Ordering::Relaxed), counts.simulated.swap(0, Ordering::Relaxed));
    run.clock.sleep_until(0).await;
    let start_cpu_ms = read_own_cpu_ms()?;
    take_proof_counts();
    for relay in run.fleet.list_relays() {
        let mut host = run.fleet.lock_host(relay).await;
        host.sample_usage();
        host.meter.reset_usage();
    }
    measure_phases(run).await;

    run.clock.sleep_until(run.get_plan().get_duration_ms()).await;
    let cpu_ms = read_own_cpu_ms()? - start_cpu_ms;
    let (real_proofs, simulated_proofs) = take_proof_counts();
    read_usages(run).await.into_iter().for_each(|usage| run.recorder.record_event(Event::RelayUsage(usage)));
    let totals = GeneratorTotals { real_proofs, simulated_proofs, cpu_ms, ..GeneratorTotals::default() };
    run.recorder.record_event(Event::GeneratorTotals(totals));
    Ok(())
}

async fn measure_phases(run: &Run) {
    for period in run.get_plan().workload.list_phase_periods() {
        let start_ms = convert_seconds(period.start);
        run.clock.sleep_until(start_ms).await;
        let start_usages = read_usages(run).await;
        run.clock.sleep_until(convert_seconds(period.end)).await;
        for (usage, start_usage) in read_usages(run).await.iter().zip(&start_usages) {
            run.recorder.record_event(Event::PhaseUsage { start_ms, usage: usage.subtract_counters(start_usage) });
        }
    }
}

async fn read_usages(run: &Run) -> Vec<RelayUsage> {
    let mut usages = Vec::new();
    for relay in run.fleet.list_relays() {
        let mut host = run.fleet.lock_host(relay).await;
        host.sample_usage();
        usages.push(host.meter.get_usage().clone());
    }
    usages
}

/// Prints this machine's counts to standard error every few seconds.
pub(super) async fn print_progress(run: Arc<Run>) -> Result<()> {
    let duration_s = run.get_plan().get_duration_ms() / 1_000;
    let start_ms = run.clock.get_time_ms();
    for time_ms in (0..).step_by(PROGRESS_INTERVAL_MS as usize).skip_while(|time_ms| *time_ms < start_ms) {
        run.clock.sleep_until(time_ms).await;
        let (time_s, counts) = (time_ms / 1_000, run.recorder.get_counts());
        let phase = if time_s <= duration_s { format!("of {duration_s} s") } else { "draining".into() };
        eprintln!(
            "{time_s:>4} s {phase}: {} offered, {} accepted, {} pending, {} deliveries",
            counts.offered, counts.accepted, counts.pending, counts.deliveries
        );
    }
    Ok(())
}
