//! The statistical test of addresses and leaf indices beside their owners' messages.
//!
//! Such short values also occur as counters, lengths and offsets, and one log line is beside a whole burst of messages. A
//! member therefore gets one trial in each window of time and size class, whose other messages give the chance level.

use std::collections::BTreeMap;

use super::sample::{Mention, Sample, Search};
use super::scanner::Hit;
use super::significance::{FALSE_ALARM_RATE, bound_tail};
use crate::history::TimeMs;

/// A member that uses its whole quota sends once in this time.
const WINDOW_MS: TimeMs = 3_000;

#[derive(Clone, Copy, Default)]
struct Trials {
    count: u64,
    success_count: u64,
    /// The expected `success_count` without a leak.
    expected_count: f64,
}

impl Trials {
    fn merge(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            success_count: self.success_count + other.success_count,
            expected_count: self.expected_count + other.expected_count,
        }
    }

    fn is_significant(&self) -> bool {
        self.success_count as f64 > self.expected_count.max(self.count as f64 / 2.0)
            && bound_tail(self.success_count, self.count, self.expected_count / self.count as f64) < FALSE_ALARM_RATE
    }
}

/// Finds the addresses and leaf indices that are beside most of their owners' messages, more often than chance explains.
/// The members are also judged together, which finds a leak even if each of them sends only once.
pub fn find_sender_mentions(sample: &Sample) -> Search {
    let trials = run_trials(sample);
    let kinds = [("address", Mention::Address as fn(_) -> _), ("leaf index", Mention::LeafIndex)];
    let totals = kinds.map(|(name, kind)| {
        let members = trials.range(kind(0)..=kind(u32::MAX)).map(|(_, trials)| *trials);
        (format!("the {name} of the sender"), members.fold(Trials::default(), Trials::merge))
    });
    let judged_count = totals[0].1.count;
    let members = trials.iter().map(|(mention, trials)| (Hit::Mention(*mention).describe(), *trials));
    let findings = totals.into_iter().chain(members).filter(|(_, trials)| trials.is_significant());
    let mut search = Search { judged_count, findings: Vec::new() };
    search.add_findings(findings.map(|(value, Trials { count, success_count, .. })| {
        format!("{value} is beside {success_count} of its {count} sampled messages")
    }));
    search
}

fn run_trials(sample: &Sample) -> BTreeMap<Mention, Trials> {
    let mut windows = BTreeMap::<_, Vec<_>>::new();
    for (slot, trace) in &sample.traces {
        let index = trace.arrival.map(|arrival| arrival.time_ms.div_euclid(WINDOW_MS));
        windows.entry((index, trace.payload_bytes)).or_default().push((slot.member, &trace.mentions));
    }
    let mut trials = BTreeMap::<_, Trials>::new();
    // A member that is alone in its window has nothing to be compared with.
    for messages in windows.values().filter(|messages| messages.iter().any(|(member, _)| *member != messages[0].0)) {
        for (member, mentions) in BTreeMap::from_iter(messages.iter().copied()) {
            for mention in [Mention::Address(member), Mention::LeafIndex(member)] {
                let mention_count = messages.iter().filter(|(_, others)| others.contains(&mention)).count();
                let expected_count = mention_count as f64 / messages.len() as f64;
                let trial = Trials { count: 1, success_count: mentions.contains(&mention).into(), expected_count };
                trials.entry(mention).and_modify(|total| *total = total.merge(trial)).or_insert(trial);
            }
        }
    }
    trials
}
