//! Over several retention periods, disks and memory stay level and messages are accepted without a gap.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Check, Context, Verdict};
use crate::history::{Event, History, Origin, Outcome, RelayIndex, TimeMs};

/// The periods in which disks and caches may still fill.
const WARM_UP_PERIOD_COUNT: TimeMs = 3;
const MAX_DISK_GROWTH: f64 = 1.1;
const MAX_MEMORY_GROWTH: f64 = 1.2;
const MAX_GAP_MS: TimeMs = 2_000;

/// The largest samples of one retention period.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Footprint {
    pub disk_bytes: u64,
    pub rss_bytes: u64,
}

impl Footprint {
    fn merge(&mut self, other: Self) {
        *self =
            Self { disk_bytes: self.disk_bytes.max(other.disk_bytes), rss_bytes: self.rss_bytes.max(other.rss_bytes) };
    }
}

/// Returns the network's retention, if the workload has shortened it.
pub(super) fn find_retention(history: &History) -> Option<TimeMs> {
    history.events.iter().find_map(|event| match *event {
        Event::RetentionShortened { retention_ms: retention_ms @ 1.. } => Some(retention_ms),
        _ => None,
    })
}

/// Returns each sample with its relay and the index of its retention period.
fn list_samples(history: &History) -> impl Iterator<Item = (RelayIndex, TimeMs, Footprint)> {
    let retention_ms = find_retention(history);
    history.events.iter().filter_map(move |event| match *event {
        Event::FootprintSampled { relay, time_ms, disk_bytes, rss_bytes } => {
            Some((relay, time_ms / retention_ms?, Footprint { disk_bytes, rss_bytes }))
        }
        _ => None,
    })
}

/// Returns the footprint of each retention period, over all relays.
pub fn list_period_footprints(history: &History) -> Vec<Footprint> {
    let mut periods = BTreeMap::<_, Footprint>::new();
    list_samples(history).for_each(|(_, period, sample)| periods.entry(period).or_default().merge(sample));
    periods.into_values().collect()
}

pub(super) fn check_soak(context: &Context, verdict: &mut Verdict) {
    if find_retention(context.history).is_none() {
        return;
    }
    let mut relays = BTreeMap::<_, [Footprint; 2]>::new();
    for (relay, period, sample) in list_samples(context.history) {
        relays.entry(relay).or_default()[usize::from(period >= WARM_UP_PERIOD_COUNT)].merge(sample);
    }
    let check_level = |name, max_growth: f64, get_bytes: fn(Footprint) -> u64| {
        let mut check = Check::new("soak", name);
        for (relay, footprints) in &relays {
            if let [early_bytes @ (1..), late_bytes @ (1..)] = footprints.map(get_bytes) {
                check.judge_case(late_bytes as f64 <= max_growth * early_bytes as f64, || {
                    format!("relay {relay} grew from {early_bytes} to {late_bytes} bytes")
                });
            }
        }
        check
    };
    verdict.checks.extend([
        check_level("disk_level", MAX_DISK_GROWTH, |footprint| footprint.disk_bytes),
        check_level("memory_level", MAX_MEMORY_GROWTH, |footprint| footprint.rss_bytes),
        check_acceptance(context.history),
    ]);
}

fn check_acceptance(history: &History) -> Check {
    let mut windows = BTreeMap::<_, bool>::new();
    for send in history.sends.iter().filter(|send| send.origin == Origin::Honest && send.key.is_scheduled()) {
        let is_prompt =
            matches!(send.outcome, Outcome::Accepted { time_ms } if time_ms <= send.scheduled_ms + MAX_GAP_MS);
        *windows.entry(send.scheduled_ms / MAX_GAP_MS * MAX_GAP_MS).or_default() |= is_prompt;
    }
    let mut check = Check::new("soak", "accepted_without_gap");
    for (start_ms, has_acceptance) in windows {
        check.judge_case(has_acceptance, || {
            format!("no message of the {MAX_GAP_MS} ms from {start_ms} ms was accepted within {MAX_GAP_MS} ms")
        });
    }
    check
}
