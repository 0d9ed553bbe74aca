//! How soon the latency recovers from each fault, and what it is in the remaining time.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::percentiles::{Histogram, Percentiles};
use super::traffic::TimelineEntry;
use super::{FaultRecord, collect_faults};
use crate::history::{History, TimeMs};

/// What the network may take to recover from a fault.
pub(super) const RECOVERY_PERIOD_MS: TimeMs = 10_000;
/// A second with a higher delivery p99 has not recovered.
const MAX_RECOVERED_P99_MS: TimeMs = 1_000;

/// Empty for a run without faults.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct RecoveryFigures {
    /// `delivery_ms` without the messages that were scheduled in a fault's first 10 s.
    pub settled_delivery_ms: Percentiles,
    /// The same between the phones of the processes that were not starved.
    pub unstarved_settled_delivery_ms: Percentiles,
    /// For each of `faults`, the time until the first 10 s in which no second has a delivery p99 over 1 s. `null` if
    /// the run ends before those.
    pub recovery_ms: Vec<Option<TimeMs>>,
}

/// Collects [`RecoveryFigures`].
pub(super) struct RecoveryTally {
    faults: Vec<FaultRecord>,
    delivery_ms: Histogram,
    unstarved_delivery_ms: Histogram,
}

impl RecoveryTally {
    pub fn new(history: &History) -> Self {
        let (delivery_ms, unstarved_delivery_ms) = Default::default();
        Self { faults: collect_faults(history), delivery_ms, unstarved_delivery_ms }
    }

    pub fn add_delivery(&mut self, scheduled_ms: TimeMs, time_ms: TimeMs, is_starved: bool) {
        let is_recent = |fault: &FaultRecord| (0..RECOVERY_PERIOD_MS).contains(&(scheduled_ms - fault.start_ms));
        if self.faults.is_empty() || self.faults.iter().any(is_recent) {
            return;
        }
        self.delivery_ms.add_samples(time_ms - scheduled_ms, 1);
        if !is_starved {
            self.unstarved_delivery_ms.add_samples(time_ms - scheduled_ms, 1);
        }
    }

    pub fn summarize(self, timeline: &[TimelineEntry]) -> RecoveryFigures {
        RecoveryFigures {
            settled_delivery_ms: self.delivery_ms.compute_percentiles(),
            unstarved_settled_delivery_ms: self.unstarved_delivery_ms.compute_percentiles(),
            recovery_ms: self.faults.iter().map(|fault| measure_recovery(timeline, fault.start_ms)).collect(),
        }
    }
}

fn measure_recovery(timeline: &[TimelineEntry], start_ms: TimeMs) -> Option<TimeMs> {
    let periods = timeline.windows(RECOVERY_PERIOD_MS as usize / 1_000).skip((start_ms.max(0) / 1_000) as usize);
    let mut periods = periods.filter(|period| period.iter().all(|entry| entry.delivery_ms.p99 <= MAX_RECOVERED_P99_MS));
    Some((1_000 * periods.next()?[0].second as TimeMs - start_ms).max(0))
}

impl fmt::Display for RecoveryFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(settled) = self.settled_delivery_ms.get_measured() else { return Ok(()) };
        writeln!(formatter, "{:<24}{settled}, without each fault's first 10 s", "settled delivery")?;
        if (1..settled.count).contains(&self.unstarved_settled_delivery_ms.count) {
            writeln!(formatter, "{:<24}{}", "  without the starved", self.unstarved_settled_delivery_ms)?;
        }
        let describe = |time_ms: &Option<TimeMs>| match time_ms {
            Some(time_ms) => format!("{:.1} s", *time_ms as f64 / 1e3),
            None => "not within the run".into(),
        };
        let durations = Vec::from_iter(self.recovery_ms.iter().map(describe)).join(", ");
        writeln!(formatter, "{:<24}p99 under 1 s after each fault: {durations}", "recovery")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Event;
    use crate::workload::FaultAction;

    #[test]
    fn only_the_first_ten_seconds_of_a_fault_are_left_out_and_a_relapse_prolongs_the_recovery() {
        let mut history = History::default();
        for (index, time_ms) in [(0, 2_500), (1, 20_000), (2, 32_000)] {
            let (action, relays, phones) = (FaultAction::Wipe, Vec::new(), Vec::new());
            history.events.push(Event::FaultStarted { index, action, time_ms, relays, phones });
        }
        let mut tally = RecoveryTally::new(&history);
        for (scheduled_ms, latency_ms) in [(2_499, 100), (2_500, 9_000), (12_499, 9_000), (12_500, 300)] {
            tally.add_delivery(scheduled_ms, scheduled_ms + latency_ms, latency_ms == 300);
        }
        let timeline = (0..40).map(|second| TimelineEntry {
            second,
            delivery_ms: Percentiles::from_iter([if [3, 8, 33].contains(&second) { 1_001 } else { 1_000 }]),
            ..TimelineEntry::default()
        });
        let figures = tally.summarize(&Vec::from_iter(timeline));
        assert_eq!(figures.settled_delivery_ms, Percentiles::from_iter([100, 300]));
        assert_eq!(figures.unstarved_settled_delivery_ms, Percentiles::from_iter([100]));
        assert_eq!(figures.recovery_ms, [Some(6_500), Some(0), None]);
        assert!(figures.to_string().ends_with("6.5 s, 0.0 s, not within the run\n"), "{figures}");
    }
}
