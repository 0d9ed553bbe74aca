//! Counts and latencies of honest messages, in total and for each second.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::percentiles::{Histogram, Percentiles};
use crate::history::{Event, History, MemberIndex, Origin, Outcome, SentMessage, TimeMs, convert_seconds};

/// What became of honest messages.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct TrafficFigures {
    pub offered: u64,
    pub accepted: u64,
    /// Final rejections by reason.
    pub rejected: BTreeMap<String, u64>,
    pub unresolved: u64,
    /// Acceptances within the measured time, per second.
    pub accepted_per_s: f64,
    /// The messages that were accepted within 2 s of their scheduled time.
    pub accepted_within_2_s: u64,
    pub deliveries: u64,
    /// To subscribers other than the sender that were online from the scheduled time until the delivery.
    pub delivery_ms: Percentiles,
    pub accept_ms: Percentiles,
    pub timeline: Vec<TimelineEntry>,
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
}

#[derive(Clone, Default)]
struct Tally {
    offered: u64,
    completed: u64,
    delivery_ms: Histogram,
    accept_ms: Histogram,
}

impl Tally {
    fn add_send(&mut self, send: &SentMessage, delivery_times: &[TimeMs]) {
        self.offered += 1;
        if let Outcome::Accepted { time_ms } = send.outcome {
            self.accept_ms.add_samples(time_ms - send.scheduled_ms, 1);
        }
        delivery_times.iter().for_each(|time_ms| self.delivery_ms.add_samples(time_ms - send.scheduled_ms, 1));
    }

    fn summarize(&self, second: usize) -> TimelineEntry {
        let (delivery_ms, accept_ms) = (self.delivery_ms.compute_percentiles(), self.accept_ms.compute_percentiles());
        let Self { offered, completed, .. } = *self;
        TimelineEntry { second, offered, accepted: accept_ms.count, completed, delivery_ms, accept_ms }
    }
}

impl TrafficFigures {
    /// Summarizes a sorted `history`.
    pub(super) fn new(history: &History, duration_s: f64) -> Self {
        let absences = collect_absences(history);
        let mut figures = Self::default();
        let mut total = Tally::default();
        let mut seconds = vec![Tally::default(); duration_s.ceil() as usize];
        for send in history.sends.iter().filter(|send| send.origin == Origin::Honest) {
            let deliveries = history.get_deliveries(send.key);
            figures.deliveries += deliveries.len() as u64;
            let live = deliveries.iter().filter(|delivery| {
                let mut absences = absences.get(&delivery.member).into_iter().flatten();
                delivery.member != send.member
                    && !absences.any(|absence| absence.start <= delivery.time_ms && send.scheduled_ms < absence.end)
            });
            let delivery_times: Vec<_> = live.map(|delivery| delivery.time_ms).collect();
            total.add_send(send, &delivery_times);
            let second = (send.scheduled_ms / 1_000).clamp(0, seconds.len() as TimeMs - 1);
            seconds[second as usize].add_send(send, &delivery_times);
            match &send.outcome {
                Outcome::Unresolved => figures.unresolved += 1,
                Outcome::Rejected { reason, .. } => *figures.rejected.entry(reason.to_string()).or_default() += 1,
                Outcome::Accepted { time_ms } => {
                    figures.accepted_within_2_s += u64::from(time_ms - send.scheduled_ms <= 2_000);
                    if *time_ms < convert_seconds(duration_s) {
                        total.completed += 1;
                        seconds[(*time_ms).max(0) as usize / 1_000].completed += 1;
                    }
                }
            }
        }
        let TimelineEntry { offered, accepted, completed, delivery_ms, accept_ms, .. } = total.summarize(0);
        let timeline = seconds.iter().enumerate().map(|(second, tally)| tally.summarize(second)).collect();
        let accepted_per_s = completed as f64 / duration_s;
        Self { offered, accepted, accepted_per_s, delivery_ms, accept_ms, timeline, ..figures }
    }
}

/// Returns each phone's intervals from going offline until it was connected again.
fn collect_absences(history: &History) -> HashMap<MemberIndex, Vec<Range<TimeMs>>> {
    let mut absences: HashMap<_, Vec<Range<TimeMs>>> = HashMap::new();
    for event in &history.events {
        match *event {
            Event::WentOffline { member, time_ms } => absences.entry(member).or_default().push(time_ms..TimeMs::MAX),
            Event::Reconnected { member, time_ms, .. } => {
                absences
                    .entry(member)
                    .or_default()
                    .iter_mut()
                    .for_each(|absence| absence.end = absence.end.min(time_ms));
            }
            _ => {}
        }
    }
    absences
}
