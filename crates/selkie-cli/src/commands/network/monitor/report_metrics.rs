//! The metrics for what `selkie network status` and its `--check` compute.

use anyhow::Result;
use selkie_protocol::{EPOCH_DURATION, RejectionCode};

use super::super::check::{Margins, check_network, compute_margins};
use super::super::departures::Handover;
use super::super::status::{RelayReport, Report};
use super::snapshot::{Labels, Snapshot};

pub(super) fn add_report(snapshot: &mut Snapshot, report: &Report) -> Result<()> {
    let input = report.to_check_input();
    let Margins { cells, store_groups } = compute_margins(&input)?;
    let kinds = [("cell", cells), ("stores", store_groups)].into_iter().flat_map(|(kind, margins)| {
        let to_sample =
            move |(index, margin)| (vec![("kind", kind.into()), ("index", format!("{index}"))], margin as f64);
        margins.into_iter().enumerate().map(to_sample)
    });
    snapshot.add_gauges("margin", "Relays that a cell or group of stores has beyond its quorum", kinds);
    snapshot.add_gauge("check_passes", "1 if `network status --check` passes", check_network(&input).is_ok());
    add_registry(snapshot, report);
    add_relays(snapshot, report);

    let Report { accepted_per_s, deliveries_per_s, rejections, departures, .. } = report;
    snapshot.add_gauge("accepted_per_second", "Messages accepted in the last whole epoch", *accepted_per_s);
    snapshot.add_gauge("deliveries_per_second", "Messages delivered in the last whole epoch", *deliveries_per_s);
    // One code is always present, so that no rejections show as 0 and not as a gap.
    let rates = ([(RejectionCode::Overloaded.name(), 0)].into_iter().chain(rejections.clone()))
        .map(|(code, count)| (vec![("code", code)], count as f64 / EPOCH_DURATION.as_secs_f64()));
    snapshot.add_gauges("rejections_per_second", "Phones' requests refused in the last whole epoch", rates);
    let pending = departures.iter().filter(|it| ![Handover::Done, Handover::Unreachable].contains(&it.handover));
    snapshot.add_gauge("pending_handovers", "Removed relays that must keep running", pending.count() as f64);
    let shortfall_count = report.placement.shortfalls.len() as f64;
    snapshot.add_gauge(
        "placement_shortfalls",
        "Limits on owners, providers and regions that are not met",
        shortfall_count,
    );
    snapshot.add_gauge("protocol_version", "The active protocol version", report.protocol.active_version);
    Ok(())
}

fn build_labels(relay: &RelayReport) -> Labels {
    vec![("relay", relay.name.clone()), ("id", relay.id.to_string())]
}

fn add_registry(snapshot: &mut Snapshot, report: &Report) {
    let lease_s = report.lease_end_epoch.saturating_sub(report.epoch + 1) as f64 * EPOCH_DURATION.as_secs_f64();
    snapshot.add_gauge("lease_remaining_seconds", "How long messages flow without a further checkpoint", lease_s);
    snapshot.add_gauge("checkpoint_height", "Height of the newest checkpoint", report.height as f64);
    snapshot.add_gauge("has_leader", "1 if the registry has a leader", report.leader.is_some());
    let (problem_count, period_count) = (report.registry_problems.len() as f64, report.uncertain_periods.len() as f64);
    snapshot.add_gauge(
        "registry_problems",
        "Stalls, conflicts and lags in the status's `registry` line",
        problem_count,
    );
    snapshot.add_gauge("uncertain_periods", "Retained periods that a restore has left uncertain", period_count);
    if let Some(member_count) = report.member_count {
        snapshot.add_gauge("members", "Members in the registry", member_count as f64);
    }
    let replicas = report.relays.iter().filter_map(|relay| Some((relay, relay.replica.clone()?)));
    let states = replicas.clone().map(|(relay, _)| (build_labels(relay), relay.is_reachable()));
    snapshot.add_gauges("replica_up", "1 if the registry replica answers and can be dialed", states);
    let count_standbys = |replica_id| {
        report.directory.rank_standbys(replica_id).into_iter().filter(|&id| report.is_standby_running(id)).count()
    };
    let standby_counts = replicas.clone().map(|(relay, _)| (build_labels(relay), count_standbys(relay.id) as f64));
    snapshot.add_gauges("replica_standbys", "Running standbys that may replace the replica", standby_counts);
    let phases = replicas.map(|(relay, phase)| ([build_labels(relay), vec![("phase", phase)]].concat(), true));
    snapshot.add_gauges("replica_info", "The replica's phase, as in the status's REPLICA column", phases);
}

fn add_relays(snapshot: &mut Snapshot, report: &Report) {
    let descriptions = report.relays.iter().map(|relay| {
        let RelayReport { region, roster, state, version, .. } = relay;
        let version = version.as_deref().unwrap_or("unknown");
        let labels = [("region", region.as_str()), ("roster", roster), ("state", state), ("version", version)];
        ([build_labels(relay), labels.map(|(name, value)| (name, value.into())).into()].concat(), true)
    });
    snapshot.add_gauges("relay_info", "The relay's row of `network status`", descriptions);
    let mut add_column = |name, help, get_value: &dyn Fn(&RelayReport) -> Option<u64>| {
        let samples = report.relays.iter().filter_map(|relay| Some((build_labels(relay), get_value(relay)? as f64)));
        snapshot.add_gauges(name, help, samples);
    };
    add_column("relay_marked", "1 if phones avoid the relay as slow", &|relay| Some(relay.capacity.is_marked.into()));
    add_column(
        "relay_lagging",
        "1 if the relay lacks a protocol version that is activated or that another has",
        &|relay| Some(relay.lacks_version(report.protocol.newest_version).into()),
    );
    add_column(
        "relay_repair_backlog_epochs",
        "Epochs for which the relay lacks messages, or cannot tell yet",
        &|relay| relay.repair_backlog_epochs,
    );
    add_column("relay_lost_epochs", "Epochs that the relay cannot complete from its peers", &|relay| relay.lost_epochs);
}
