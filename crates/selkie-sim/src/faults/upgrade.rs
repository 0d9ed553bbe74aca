//! `upgrade`: a rolling upgrade to the test-only next protocol version, and that version's activation.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Epoch, TEST_VERSION};

use super::REPAIR_MS;
use super::roster::send_command;
use crate::history::{Event, RelayIndex, TimeMs, convert_seconds};
use crate::phones::retry_until_success;
use crate::probes::connect_to_any;
use crate::run::Run;
use crate::workload::{Fault, FaultAction};

/// A relay that lacks the active version must have stopped this long after the version's first epoch has started.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// Its clock may be slightly ahead of the run's.
const STOP_LEAD_MS: TimeMs = 500;

/// Upgrades `relays` one at a time over `for_s`, and then activates the version. The other relays must stop in its first
/// epoch, and are upgraded then.
pub(super) async fn upgrade_network(run: &Run, index: u32, fault: &Fault, relays: &[RelayIndex]) -> Result<()> {
    let (shard, duration_s) = (&run.testbed.shard, fault.for_s.unwrap_or(0.0));
    let record_start = |relay| {
        let action = FaultAction::Upgrade;
        run.record_now(|time_ms| Event::FaultStarted { index, action, time_ms, relays: vec![relay], phones: vec![] });
    };
    let record_end = |relay| run.record_now(|time_ms| Event::FaultEnded { index, time_ms, relays: vec![relay] });
    for (turn, &relay) in relays.iter().enumerate().filter(|(_, relay)| shard.has_relay(**relay)) {
        run.clock.sleep_until(convert_seconds(fault.at_s + duration_s * turn as f64 / relays.len() as f64)).await;
        record_start(relay);
        run.fleet.lock_host(relay).await.upgrade_program().await?;
        record_end(relay);
    }
    let end_ms = convert_seconds(fault.at_s + duration_s);
    run.postpone_end(end_ms + REPAIR_MS);
    run.clock.sleep_until(end_ms).await;
    if shard.has_relay(0) && !send_command(run, 0, |_| Some(Action::ActivateVersion(TEST_VERSION))).await {
        record_check(run, "version_activated", Some("the registry has refused the activation".into()));
        return Ok(());
    }
    let activation_ms = run.clock.convert_timestamp(fetch_first_epoch(run).await.start_time());
    eprintln!("faults[{index}]: version {TEST_VERSION} applies from {activation_ms} ms");
    run.postpone_end(activation_ms + REPAIR_MS);
    run.clock.sleep_until(activation_ms - STOP_LEAD_MS).await;
    // Without traffic under the new version, the run has not shown that it works.
    if activation_ms < run.get_plan().get_duration_ms() {
        record_check(run, "version_activated", None);
    }

    let lagging_relays = run.fleet.list_relays().filter(|relay| !relays.contains(relay));
    let upgrades = lagging_relays.map(async |relay| {
        record_start(relay);
        // While the host is locked, the monitor cannot take the exit for a crash.
        let mut host = run.fleet.lock_host(relay).await;
        let log_tail = host.wait_for_exit(STOP_TIMEOUT).await?;
        let has_asked = log_tail.is_some_and(|tail| tail.contains("upgrade this program"));
        let violation = (!has_asked).then(|| format!("relay {relay} has not stopped with a request for an upgrade"));
        record_check(run, "outdated_relay_stopped", violation);
        host.upgrade_program().await?;
        record_end(relay);
        anyhow::Ok(())
    });
    try_join_all(upgrades).await.map(drop)
}

async fn fetch_first_epoch(run: &Run) -> Epoch {
    retry_until_success(|| async {
        match connect_to_any(&run.testbed).await.map_err(drop)?.get_view().directory.versions().get_newest() {
            (TEST_VERSION, first_epoch) => Ok(first_epoch),
            _ => Err(()),
        }
    })
    .await
}

fn record_check(run: &Run, name: &str, violation: Option<String>) {
    let (promise, name, violations) = ("relays upgrade one at a time".into(), name.into(), Vec::from_iter(violation));
    run.recorder.record_event(Event::ExternalCheck { promise, name, judged_count: 1, violations });
}
