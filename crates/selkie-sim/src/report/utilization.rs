//! How near the relays came to the limits of their classes.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::collect_faults;
use super::recovery::RECOVERY_PERIOD_MS;
use crate::history::{Event, History, RelayIndex, TimeMs};

/// Each sample is a mean over this period.
const SAMPLE_PERIOD_MS: TimeMs = 10_000;
/// A relay should stay below this share of each limit.
const GOAL_SHARE: f64 = 0.8;

/// A relay's highest use of one resource.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PeakUtilization {
    pub relay: RelayIndex,
    /// `cores`, `link` or `disk`.
    pub resource: String,
    pub share: f64,
    /// The end of the 10 s in which it was measured.
    pub time_ms: TimeMs,
}

/// Empty without `network.relay_classes`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct UtilizationFigures {
    /// The largest share of its own cores, link or disk that any relay used for 10 s.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relay_max_utilization: Option<f64>,
    /// Each relay's largest share, highest first.
    pub relay_utilizations: Vec<PeakUtilization>,
    /// The same without the 10 s after a fault starts or ends, in which phones move and stores repair. A longer repair counts.
    /// Empty without faults.
    pub settled_relay_utilizations: Vec<PeakUtilization>,
}

impl UtilizationFigures {
    pub(super) fn new(history: &History) -> Self {
        let faults = collect_faults(history);
        let change_times =
            Vec::from_iter(faults.iter().flat_map(|fault| fault.end_ms.into_iter().chain([fault.start_ms])));
        let is_settled = |time_ms| {
            !change_times
                .iter()
                .any(|change_ms| (0..RECOVERY_PERIOD_MS + SAMPLE_PERIOD_MS).contains(&(time_ms - change_ms)))
        };
        let peaks = list_peaks(history, |_| true);
        Self {
            relay_max_utilization: peaks.first().map(|peak| peak.share),
            relay_utilizations: peaks,
            settled_relay_utilizations: if faults.is_empty() { Vec::new() } else { list_peaks(history, is_settled) },
        }
    }
}

/// Returns each relay's largest share in the samples for whose end time `is_counted` holds, highest first.
fn list_peaks(history: &History, is_counted: impl Fn(TimeMs) -> bool) -> Vec<PeakUtilization> {
    let mut peaks = Vec::new();
    for event in &history.events {
        if let &Event::UtilizationSampled { relay, time_ms, cores, link, disk } = event
            && is_counted(time_ms)
        {
            let shares = [("cores", cores), ("link", link), ("disk", disk)];
            peaks.extend(shares.map(|(name, share)| PeakUtilization { relay, resource: name.into(), share, time_ms }));
        }
    }
    peaks.sort_by(|left, right| right.share.total_cmp(&left.share));
    let mut relays = BTreeSet::new();
    peaks.retain(|peak| relays.insert(peak.relay));
    peaks
}

impl fmt::Display for UtilizationFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, peaks) in [("", &self.relay_utilizations), ("  when settled", &self.settled_relay_utilizations)] {
            let Some(PeakUtilization { relay, resource, share, time_ms }) = peaks.first() else { continue };
            let (percent, time_s) = (100.0 * share, time_ms / 1_000);
            write!(
                formatter,
                "{name:<24}relay {relay} used {percent:.0}% of its {resource} for 10 s until {time_s} s; "
            )?;
            let busy_count = peaks.iter().filter(|peak| peak.share >= GOAL_SHARE).count();
            writeln!(formatter, "{busy_count} of {} reached {}%", peaks.len(), 100.0 * GOAL_SHARE)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::FaultAction;

    #[test]
    fn settled_peaks_leave_out_the_ten_seconds_after_a_fault_starts_or_ends() {
        let (mut history, action) = (History::default(), FaultAction::Wipe);
        history.events.push(Event::FaultStarted { index: 0, action, time_ms: 20_000, relays: vec![], phones: vec![] });
        history.events.push(Event::FaultEnded { index: 0, time_ms: 50_000, relays: vec![] });
        for (time_ms, link) in [(19_999, 0.5), (20_000, 0.9), (39_999, 1.0), (40_000, 0.6), (69_999, 0.9)] {
            history.events.push(Event::UtilizationSampled { relay: 3, time_ms, cores: 0.1, link, disk: 0.0 });
        }
        let text = UtilizationFigures::new(&history).to_string();
        let expected = [
            "relay 3 used 100% of its link for 10 s until 39 s; 1 of 1 reached 80%",
            "when settled          relay 3 used 60% of its link for 10 s until 40 s; 0 of 1 reached 80%",
        ];
        assert!(text.lines().map(str::trim).eq(expected), "{text}");
    }
}
