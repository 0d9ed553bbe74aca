//! Counts and latencies of honest messages, in total, for each phase and for each second.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::absences::Absences;
use super::cut_off::CutOffDeliveries;
use super::generators::{GeneratorFigures, GeneratorTally};
use super::percentiles::{Histogram, Percentiles};
use super::recovery::{RecoveryFigures, RecoveryTally};
use super::resources::RelayLoad;
use crate::history::{Event, History, MessageKey, Origin, Outcome, SentMessage, TimeMs, Topology, convert_seconds};
use crate::workload::Workload;

const BEST_PERIOD_S: usize = 10;

/// What became of honest messages.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct TrafficFigures {
    /// The sum of `accepted`, `rejected` and `unresolved`.
    pub offered: u64,
    pub accepted: u64,
    /// Final rejections by reason.
    pub rejected: BTreeMap<String, u64>,
    pub unresolved: u64,
    /// Acceptances within the measured time, per second.
    pub accepted_per_s: f64,
    /// The messages that were accepted within 2 s of their scheduled time.
    pub accepted_within_2_s: u64,
    /// A sender that subscribes receives its own message too.
    pub deliveries: u64,
    /// To subscribers other than the sender that were online from the scheduled time until the delivery. The copies
    /// of a text to a contact that reach the sender's other device do not count.
    pub delivery_ms: Percentiles,
    /// The same for the messages whose app did not call `prepare`.
    #[serde(default)]
    pub unprepared_delivery_ms: Percentiles,
    #[serde(flatten)]
    pub generators: GeneratorFigures,
    #[serde(flatten)]
    pub recovery: RecoveryFigures,
    /// The second of the timeline with the highest delivery p99.
    #[serde(default)]
    pub worst_second: usize,
    #[serde(default)]
    pub worst_second_p99_ms: TimeMs,
    #[serde(default)]
    pub cut_off_deliveries: CutOffDeliveries,
    pub accept_ms: Percentiles,
    /// Until the application learned that an overload had deferred the message.
    #[serde(default)]
    pub refusal_ms: Percentiles,
    /// Until the message was deferred or settled, whichever came first.
    #[serde(default)]
    pub answer_ms: Percentiles,
    /// The acceptances per second in the best ten seconds.
    #[serde(default)]
    pub best_accepted_per_s: f64,
    #[serde(default)]
    pub phases: Vec<PhaseFigures>,
    pub timeline: Vec<TimelineEntry>,
}

/// The messages that were scheduled in one traffic phase.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct PhaseFigures {
    pub at_s: f64,
    pub offered_per_s: f64,
    /// The acceptances that arrived in this phase, whenever their messages were scheduled.
    pub accepted_per_s: f64,
    /// The share of the offered messages that an overload deferred.
    pub deferred_share: f64,
    pub delivery_ms: Percentiles,
    pub accept_ms: Percentiles,
    pub refusal_ms: Percentiles,
    pub answer_ms: Percentiles,
    #[serde(flatten)]
    pub load: RelayLoad,
}

/// The messages that were scheduled in one second.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct TimelineEntry {
    pub second: usize,
    pub offered: u64,
    pub accepted: u64,
    /// The acceptances that arrived in this second, whenever their messages were scheduled.
    pub completed: u64,
    pub delivery_ms: Percentiles,
    pub accept_ms: Percentiles,
    #[serde(default)]
    pub refusal_ms: Percentiles,
    #[serde(default)]
    pub answer_ms: Percentiles,
}

#[derive(Clone, Default)]
struct Tally {
    offered: u64,
    completed: u64,
    delivery_ms: Histogram,
    accept_ms: Histogram,
    refusal_ms: Histogram,
    answer_ms: Histogram,
}

impl Tally {
    fn add_send(&mut self, send: &SentMessage, deferred_ms: Option<TimeMs>, delivery_times: &[TimeMs]) {
        let (accepted_ms, settled_ms) = match send.outcome {
            Outcome::Accepted { time_ms } => (Some(time_ms), Some(time_ms)),
            Outcome::Rejected { time_ms, .. } => (None, Some(time_ms)),
            Outcome::Unresolved => (None, None),
        };
        self.offered += 1;
        for (histogram, times) in [
            (&mut self.accept_ms, accepted_ms.as_slice()),
            (&mut self.refusal_ms, deferred_ms.as_slice()),
            (&mut self.answer_ms, deferred_ms.or(settled_ms).as_slice()),
            (&mut self.delivery_ms, delivery_times),
        ] {
            times.iter().for_each(|time_ms| histogram.add_samples(time_ms - send.scheduled_ms, 1));
        }
    }

    fn summarize(&self, second: usize) -> TimelineEntry {
        let [delivery_ms, accept_ms, refusal_ms, answer_ms] =
            [&self.delivery_ms, &self.accept_ms, &self.refusal_ms, &self.answer_ms].map(Histogram::compute_percentiles);
        let (offered, accepted, completed) = (self.offered, accept_ms.count, self.completed);
        TimelineEntry { second, offered, accepted, completed, delivery_ms, accept_ms, refusal_ms, answer_ms }
    }

    fn summarize_phase(&self, history: &History, Range { start, end }: Range<f64>) -> PhaseFigures {
        let TimelineEntry { offered, completed, delivery_ms, accept_ms, refusal_ms, answer_ms, .. } = self.summarize(0);
        let [offered_per_s, accepted_per_s] = [offered, completed].map(|count| count as f64 / (end - start));
        let usages = history.events.iter().filter_map(|event| match event {
            Event::PhaseUsage { start_ms, usage } if *start_ms == convert_seconds(start) => Some(usage.clone()),
            _ => None,
        });
        PhaseFigures {
            at_s: start,
            offered_per_s,
            accepted_per_s,
            deferred_share: refusal_ms.count as f64 / offered.max(1) as f64,
            delivery_ms,
            accept_ms,
            refusal_ms,
            answer_ms,
            load: RelayLoad::new(&Vec::from_iter(usages), end - start, accepted_per_s),
        }
    }
}

/// The tallies of the whole run, of each second and of each phase.
struct Tallies {
    total: Tally,
    seconds: Vec<Tally>,
    phases: Vec<(Range<f64>, Tally)>,
}

impl Tallies {
    fn new(workload: &Workload) -> Self {
        Self {
            total: Tally::default(),
            seconds: vec![Tally::default(); workload.duration_s.ceil() as usize],
            phases: workload.list_phase_periods().map(|period| (period, Tally::default())).collect(),
        }
    }

    /// Returns the tallies that `time_ms` belongs to.
    fn list_tallies(&mut self, time_ms: TimeMs) -> impl Iterator<Item = &mut Tally> {
        let second = (time_ms / 1_000).clamp(0, self.seconds.len() as TimeMs - 1);
        let phase = self.phases.iter_mut().rfind(|(period, _)| convert_seconds(period.start) <= time_ms);
        [&mut self.total, &mut self.seconds[second as usize]].into_iter().chain(phase.map(|(_, tally)| tally))
    }

    fn compute_best_rate(&self) -> f64 {
        let period_s = BEST_PERIOD_S.min(self.seconds.len());
        let counts =
            self.seconds.windows(period_s).map(|period| period.iter().map(|tally| tally.completed).sum::<u64>());
        counts.max().unwrap_or(0) as f64 / period_s as f64
    }
}

impl TrafficFigures {
    /// Summarizes a sorted `history`.
    pub(super) fn new(history: &History, workload: &Workload, topology: &Topology) -> Self {
        let (absences, deferrals) = (Absences::new(history), collect_deferrals(history));
        let (mut figures, mut tallies) = (Self::default(), Tallies::new(workload));
        let (mut unprepared, mut generators) = (Tally::default(), GeneratorTally::new(history));
        let (attachments, mut recovery) = (history.collect_attachments(), RecoveryTally::new(history));
        for send in
            history.sends.iter().filter(|send| send.origin == Origin::Honest && !attachments.contains_key(&send.key))
        {
            let deliveries = history.get_deliveries(send.key);
            figures.deliveries += deliveries.len() as u64;
            let live = deliveries.iter().filter(|delivery| {
                topology.is_live_recipient(send, delivery.member)
                    && absences.is_online(delivery.member, send.scheduled_ms..=delivery.time_ms)
            });
            let live = live.inspect(|delivery| {
                generators.add_delivery(send, delivery.member, delivery.time_ms);
                let is_starved = generators.is_starved(send.member) || generators.is_starved(delivery.member);
                recovery.add_delivery(send.scheduled_ms, delivery.time_ms, is_starved);
            });
            let delivery_times: Vec<_> = live.map(|delivery| delivery.time_ms).collect();
            let deferred_ms = deferrals.get(&send.key).copied();
            let is_unprepared = send.key.is_scheduled() && !workload.traffic.is_prepared(send.key.get_index());
            tallies
                .list_tallies(send.scheduled_ms)
                .chain(is_unprepared.then_some(&mut unprepared))
                .for_each(|tally| tally.add_send(send, deferred_ms, &delivery_times));
            match &send.outcome {
                Outcome::Unresolved => figures.unresolved += 1,
                Outcome::Rejected { reason, .. } => *figures.rejected.entry(reason.to_string()).or_default() += 1,
                Outcome::Accepted { time_ms } => {
                    figures.accepted_within_2_s += u64::from(time_ms - send.scheduled_ms <= 2_000);
                    if *time_ms < convert_seconds(workload.duration_s) {
                        tallies.list_tallies(*time_ms).for_each(|tally| tally.completed += 1);
                    }
                }
            }
        }
        let TimelineEntry { offered, accepted, completed, delivery_ms, accept_ms, refusal_ms, answer_ms, .. } =
            tallies.total.summarize(0);
        let timeline: Vec<_> =
            tallies.seconds.iter().enumerate().map(|(second, tally)| tally.summarize(second)).collect();
        let worst = timeline.iter().max_by_key(|entry| entry.delivery_ms.p99).expect("duration_s is at least 1");
        Self {
            unprepared_delivery_ms: unprepared.delivery_ms.compute_percentiles(),
            generators: generators.summarize(),
            recovery: recovery.summarize(&timeline),
            worst_second: worst.second,
            worst_second_p99_ms: worst.delivery_ms.p99,
            cut_off_deliveries: CutOffDeliveries::new(history, workload, topology, &absences),
            offered,
            accepted,
            accepted_per_s: completed as f64 / workload.duration_s,
            delivery_ms,
            accept_ms,
            refusal_ms,
            answer_ms,
            best_accepted_per_s: tallies.compute_best_rate(),
            phases: tallies
                .phases
                .iter()
                .map(|(period, tally)| tally.summarize_phase(history, period.clone()))
                .collect(),
            timeline,
            ..figures
        }
    }
}

/// Returns when each deferred message was deferred.
fn collect_deferrals(history: &History) -> HashMap<MessageKey, TimeMs> {
    let deferrals = history.events.iter().filter_map(|event| match *event {
        Event::Deferred { key, time_ms } => Some((key, time_ms)),
        _ => None,
    });
    deferrals.collect()
}
