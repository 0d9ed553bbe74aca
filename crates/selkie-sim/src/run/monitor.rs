//! Watches a run from outside: crashes, resource use and progress.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;

use super::Run;
use crate::fleet::read_own_cpu_ms;
use crate::history::{Event, GeneratorTotals, RelayIndex, RelayUsage, TimeMs, convert_seconds};
use crate::plan::RelaySize;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A little under 10 s, so that the tenth sample after a reading qualifies.
const UTILIZATION_PERIOD_MS: TimeMs = 9_500;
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
        run.fleet.check_gateway().await?;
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
            let disk_bytes = measure_disk_bytes(&run, relay);
            let rss_bytes = run.fleet.lock_host(relay).await.meter.rss_bytes;
            run.recorder.record_event(Event::FootprintSampled { relay, time_ms, disk_bytes, rss_bytes });
        }
    }
    Ok(())
}

fn measure_disk_bytes(run: &Run, relay: RelayIndex) -> u64 {
    // Expiry and faults delete files at any time.
    let files = std::fs::read_dir(run.testbed.layout.get_relay(relay as usize).data_directory).into_iter().flatten();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

/// Records each second what share of its class's limits each relay has used in the last [`UTILIZATION_PERIOD_MS`].
pub(super) async fn sample_utilization(run: Arc<Run>) -> Result<()> {
    let mut readings = BTreeMap::<RelayIndex, VecDeque<(TimeMs, u64, u64)>>::new();
    // The meters are reset at the start of the measured time.
    for sample_time_ms in (SAMPLE_INTERVAL.as_millis() as TimeMs..run.get_plan().get_duration_ms()).step_by(1_000) {
        run.clock.sleep_until(sample_time_ms).await;
        for relay in run.fleet.list_relays() {
            let Some(RelaySize { class, .. }) = run.get_plan().relay_sizes.get(relay as usize) else { return Ok(()) };
            let mut host = run.fleet.lock_host(relay).await;
            host.sample_usage();
            let (time_ms, cpu_ms, link_bytes) =
                (run.clock.get_time_ms(), host.meter.get_usage().cpu_ms, host.meter.link_bytes);
            let readings = readings.entry(relay).or_default();
            readings.push_back((time_ms, cpu_ms, link_bytes));
            if let Some((start_ms, start_cpu_ms, start_bytes)) =
                readings.pop_front_if(|(start_ms, ..)| time_ms - *start_ms >= UTILIZATION_PERIOD_MS)
            {
                let duration_ms = (time_ms - start_ms) as f64;
                run.recorder.record_event(Event::UtilizationSampled {
                    relay,
                    time_ms,
                    cores: cpu_ms.saturating_sub(start_cpu_ms) as f64 / duration_ms / class.cores,
                    link: (link_bytes - start_bytes) as f64 * 8e-3 / duration_ms / f64::from(class.mbit_s),
                    disk: measure_disk_bytes(&run, relay) as f64 / 1e9 / class.disk_gb,
                });
            }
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
