//! The latencies of each process that runs phones, which tell a slow network from a starved load generator.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::percentiles::{Histogram, Percentiles};
use crate::history::{Event, History, MemberIndex, SentMessage, TimeMs};

/// A process whose sends are later than this at the 99th percentile is starved.
const MAX_LAG_MS: TimeMs = 100;

/// The figures of the processes that run phones.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct GeneratorFigures {
    /// In the order of the host list.
    pub generators: Vec<Generator>,
    /// `delivery_ms` between the phones of the processes that were not starved.
    pub unstarved_delivery_ms: Percentiles,
}

/// One process that runs phones.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Generator {
    /// How late it handed its sends to the client library.
    pub lag_ms: Percentiles,
    /// To its phones, from those of the processes that were not starved.
    pub delivery_ms: Percentiles,
}

impl Generator {
    fn is_starved(&self) -> bool {
        self.lag_ms.p99 > MAX_LAG_MS
    }
}

impl GeneratorFigures {
    /// Returns the number of processes that were too late with their sends for the latencies to be the network's.
    pub fn count_starved(&self) -> usize {
        self.generators.iter().filter(|generator| generator.is_starved()).count()
    }
}

/// Collects [`GeneratorFigures`].
pub(super) struct GeneratorTally {
    generators: Vec<(Generator, Histogram)>,
    unstarved_delivery_ms: Histogram,
}

impl GeneratorTally {
    /// `history` has the generators' events in the order of the host list.
    pub fn new(history: &History) -> Self {
        let mut generators = Vec::new();
        for event in &history.events {
            if let Event::GeneratorTotals(totals) = event
                && !totals.lag_counts.is_empty()
            {
                let mut lags = Histogram::default();
                totals.lag_counts.iter().for_each(|(lag_ms, count)| lags.add_samples((*lag_ms).into(), *count));
                let generator = Generator { lag_ms: lags.compute_percentiles(), ..Generator::default() };
                generators.push((generator, Histogram::default()));
            }
        }
        Self { generators, unstarved_delivery_ms: Histogram::default() }
    }

    pub fn add_delivery(&mut self, send: &SentMessage, receiver: MemberIndex, time_ms: TimeMs) {
        let count = self.generators.len();
        if count == 0 || self.is_starved(send.member) {
            return;
        }
        let (generator, delivery_ms) = &mut self.generators[receiver as usize % count];
        delivery_ms.add_samples(time_ms - send.scheduled_ms, 1);
        if !generator.is_starved() {
            self.unstarved_delivery_ms.add_samples(time_ms - send.scheduled_ms, 1);
        }
    }

    pub fn is_starved(&self, member: MemberIndex) -> bool {
        !self.generators.is_empty() && self.generators[member as usize % self.generators.len()].0.is_starved()
    }

    pub fn summarize(self) -> GeneratorFigures {
        let generators = (self.generators.into_iter())
            .map(|(generator, delivery_ms)| Generator { delivery_ms: delivery_ms.compute_percentiles(), ..generator });
        GeneratorFigures {
            generators: generators.collect(),
            unstarved_delivery_ms: self.unstarved_delivery_ms.compute_percentiles(),
        }
    }
}

impl fmt::Display for GeneratorFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (starved_count, count) = (self.count_starved(), self.generators.len());
        if starved_count > 0 {
            let name = "GENERATOR STARVED";
            writeln!(formatter, "{name:<24}{starved_count} of {count} processes lagged over {MAX_LAG_MS} ms at p99")?;
            if let Some(percentiles) = self.unstarved_delivery_ms.get_measured() {
                writeln!(formatter, "{:<24}{percentiles}", "  delivery without them")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{GeneratorTotals, MessageKey, Origin, Outcome};

    #[test]
    fn starved_process_is_named_and_left_out() {
        let mut history = History::default();
        for lag_ms in [1, 500, 2] {
            let totals = GeneratorTotals { lag_counts: [(lag_ms, 10)].into(), ..GeneratorTotals::default() };
            history.events.extend([totals, GeneratorTotals::default()].map(Event::GeneratorTotals));
        }
        let mut tally = GeneratorTally::new(&history);
        for (member, receiver, time_ms) in [(0, 5, 300), (4, 5, 9_000), (3, 1, 7_000)] {
            let (key, origin, outcome) = (MessageKey(0), Origin::Honest, Outcome::Unresolved);
            tally.add_delivery(
                &SentMessage { key, member, channel: 0, origin, scheduled_ms: 0, outcome },
                receiver,
                time_ms,
            );
        }
        let figures = tally.summarize();
        assert_eq!(
            Vec::from_iter(figures.generators.iter().map(|generator| generator.delivery_ms.max)),
            [0, 7_000, 300]
        );
        assert_eq!((figures.unstarved_delivery_ms.count, figures.unstarved_delivery_ms.max), (1, 300));
        assert!(figures.to_string().contains("1 of 3 processes"), "{figures}");
    }
}
