//! The JSON report of a run.
//!
//! Each field of [`Report`] and its parts is a key. Latency runs from a message's scheduled time and includes retries.
//! For a prepared message, proving counts only beyond the 2 s since `prepare`. Percentiles are exact.

mod absences;
mod attachments;
mod cut_off;
mod generators;
mod html;
mod percentiles;
mod plot;
mod recovery;
mod resources;
mod summary;
#[cfg(test)]
mod tests;
mod traffic;
mod utilization;
mod wake_ups;

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
pub use attachments::AttachmentFigures;
pub use cut_off::CutOffDeliveries;
pub use generators::{Generator, GeneratorFigures};
pub use html::render_html;
pub use percentiles::Percentiles;
pub use plot::{plot_load, plot_timeline};
pub use recovery::RecoveryFigures;
pub use resources::{RelayLoad, ResourceFigures};
use serde::{Deserialize, Serialize};
pub use traffic::{PhaseFigures, TimelineEntry, TrafficFigures};
pub use wake_ups::WakeUpFigures;

use crate::audit::PrivacyFigures;
use crate::check::{self, Check, CheckCounts, Violation};
use crate::history::{AttackTotals, Event, History, KeySpace, MessageKey, Outcome, RelayIndex, TimeMs, Topology};
use crate::workload::{FaultAction, Workload};

const REPORT_VERSION: u32 = 1;

/// The figures and the verdict of a run.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Report {
    pub version: u32,
    /// The workload after scaling.
    pub workload: Workload,
    /// At most 20 are listed in full for each check.
    pub violations: Vec<Violation>,
    pub checks: Vec<Check>,
    #[serde(flatten)]
    pub counts: CheckCounts,
    /// The fewest disks that hold any one accepted message. Zero if no message was accepted.
    pub min_replicas: u32,
    /// The same for providers.
    pub min_providers: u32,
    /// Until the last reachable relay accepts a root with the new member.
    pub registration_visible_ms: Percentiles,
    /// Until the last reachable relay blocks the offender.
    pub removal_ms: Percentiles,
    /// From a new member's request to register until its first message is accepted.
    pub join_to_accept_ms: Percentiles,
    /// From a phone's return until it is admitted.
    pub connect_ms: Percentiles,
    /// From a phone's return until it has read what it missed.
    pub catch_up_ms: Percentiles,
    /// On a phone's connections, both ways, in that time.
    #[serde(default)]
    pub return_bytes: Percentiles,
    #[serde(flatten)]
    pub wake_ups: WakeUpFigures,
    #[serde(flatten)]
    pub attachments: AttachmentFigures,
    /// The tree answers that a subscriber received in an epoch, if any, without its first download during the setup.
    #[serde(default)]
    pub tree_bytes_per_epoch: Percentiles,
    pub faults: Vec<FaultRecord>,
    pub attacks: Vec<AttackTotals>,
    #[serde(default)]
    pub privacy: PrivacyFigures,
    #[serde(flatten)]
    pub resources: ResourceFigures,
    #[serde(flatten)]
    pub traffic: TrafficFigures,
}

/// A fault as it was injected.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FaultRecord {
    pub action: FaultAction,
    pub start_ms: TimeMs,
    /// Absent if the fault was never undone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_ms: Option<TimeMs>,
    pub relays: Vec<RelayIndex>,
}

impl Report {
    /// Parses the JSON form of a report.
    pub fn parse(json: &str) -> Result<Self> {
        let report: Self = serde_json::from_str(json)?;
        ensure!(report.version == REPORT_VERSION, "version = {}, expected {REPORT_VERSION}", report.version);
        report.workload.validate()?;
        Ok(report)
    }

    /// Returns each latency that has samples, with its name.
    fn list_latencies(&self) -> impl Iterator<Item = (&'static str, Percentiles)> {
        let Self { traffic, resources, .. } = self;
        let latencies = [
            ("delivery", traffic.delivery_ms),
            ("unprepared delivery", traffic.unprepared_delivery_ms),
            ("acceptance", traffic.accept_ms),
            ("refusal", traffic.refusal_ms),
            ("answer", traffic.answer_ms),
            ("connect", self.connect_ms),
            ("catch-up", self.catch_up_ms),
            ("wake request", self.wake_ups.wake_request_ms),
            ("wake delivery", self.wake_ups.wake_delivery_ms),
            ("registration", self.registration_visible_ms),
            ("removal", self.removal_ms),
            ("generator lag", resources.generator_lag_percentiles_ms),
        ];
        latencies.into_iter().filter(|(_, percentiles)| percentiles.count > 0)
    }

    /// Sorts, checks and summarizes `history`.
    pub fn new(workload: &Workload, topology: &Topology, history: &mut History) -> Self {
        let verdict = check::check_history(topology, history);
        let measure_events =
            |measure: fn(&Event) -> Option<TimeMs>| history.events.iter().filter_map(measure).collect();
        let traffic = TrafficFigures::new(history, workload, topology);
        Self {
            version: REPORT_VERSION,
            workload: workload.clone(),
            violations: verdict.list_violations(),
            checks: verdict.checks,
            counts: verdict.counts,
            min_replicas: verdict.min_replicas.unwrap_or(0),
            min_providers: verdict.min_providers.unwrap_or(0),
            registration_visible_ms: verdict.registration_visible_ms.into_iter().collect(),
            removal_ms: verdict.removal_ms.into_iter().collect(),
            join_to_accept_ms: measure_joins(history),
            connect_ms: measure_events(|event| match event {
                Event::Reconnected { returned_ms, time_ms, .. } => Some(time_ms - returned_ms),
                _ => None,
            }),
            catch_up_ms: measure_events(|event| match event {
                Event::CaughtUp { returned_ms, time_ms, .. } => Some(time_ms - returned_ms),
                _ => None,
            }),
            return_bytes: measure_events(|event| match *event {
                Event::ReturnMeasured { byte_count } => Some(byte_count.into()),
                _ => None,
            }),
            wake_ups: WakeUpFigures::new(history, topology),
            attachments: AttachmentFigures::new(history, topology),
            tree_bytes_per_epoch: measure_tree_data(history),
            faults: collect_faults(history),
            privacy: verdict.privacy,
            attacks: collect_attacks(history),
            resources: ResourceFigures::new(topology, history, workload.duration_s, traffic.accepted_per_s),
            traffic,
        }
    }
}

fn measure_joins(history: &History) -> Percentiles {
    let measure_join = |event: &Event| {
        let Event::RegistrationStarted { member, time_ms: start_ms } = *event else { return None };
        match history.sends[history.find_send(MessageKey::new(KeySpace::Member(member), 0))?].outcome {
            Outcome::Accepted { time_ms } => Some(time_ms - start_ms),
            _ => None,
        }
    };
    history.events.iter().filter_map(measure_join).collect()
}

fn measure_tree_data(history: &History) -> Percentiles {
    let sizes = history.events.iter().flat_map(|event| match event {
        Event::TreeDataFetched { sizes } => &sizes[..],
        _ => &[],
    });
    sizes.map(|size| i64::from(*size)).collect()
}

fn collect_faults(history: &History) -> Vec<FaultRecord> {
    let mut end_times = HashMap::new();
    let mut records = BTreeMap::new();
    for event in &history.events {
        match event {
            Event::FaultStarted { index, action, time_ms, relays, .. } => {
                let empty = FaultRecord { action: *action, start_ms: *time_ms, end_ms: None, relays: Vec::new() };
                records.entry(*index).or_insert(empty).relays.extend(relays);
            }
            Event::FaultEnded { index, time_ms, .. } => _ = end_times.insert(*index, *time_ms),
            _ => {}
        }
    }
    records.into_iter().map(|(index, record)| FaultRecord { end_ms: end_times.remove(&index), ..record }).collect()
}

/// Sums each attack's totals over the machines.
fn collect_attacks(history: &History) -> Vec<AttackTotals> {
    let mut attacks = BTreeMap::new();
    for event in &history.events {
        let Event::AttackTotals(part) = event else { continue };
        let sum = attacks.entry(part.index).or_insert_with(|| AttackTotals { index: part.index, ..Default::default() });
        sum.source_count += part.source_count;
        sum.attempt_count += part.attempt_count;
        sum.invalid_message_count += part.invalid_message_count;
        part.results.iter().for_each(|(result, count)| *sum.results.entry(result.clone()).or_default() += count);
    }
    attacks.into_values().collect()
}
