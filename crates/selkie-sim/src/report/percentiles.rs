//! Exact percentiles of integer samples, such as milliseconds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::history::TimeMs;

/// Nearest-rank percentiles. All are zero if `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct Percentiles {
    pub p50: TimeMs,
    #[serde(default)]
    pub p95: TimeMs,
    pub p99: TimeMs,
    pub p999: TimeMs,
    pub max: TimeMs,
    pub count: u64,
}

impl Percentiles {
    /// Returns the percentiles, unless there is no sample.
    pub fn get_measured(&self) -> Option<&Self> {
        (self.count > 0).then_some(self)
    }
}

/// The number of samples of each value.
#[derive(Clone, Debug, Default)]
pub(super) struct Histogram(BTreeMap<TimeMs, u64>);

impl Histogram {
    pub fn add_samples(&mut self, value: TimeMs, count: u64) {
        *self.0.entry(value).or_default() += count;
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let count: u64 = self.0.values().sum();
        let find_value = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1_000);
            let mut seen_count = 0;
            let entry = self.0.iter().find(|(_, count)| {
                seen_count += **count;
                seen_count >= rank
            });
            entry.map_or(0, |(value, _)| *value)
        };
        Percentiles {
            p50: find_value(500),
            p95: find_value(950),
            p99: find_value(990),
            p999: find_value(999),
            max: find_value(1_000),
            count,
        }
    }
}

impl FromIterator<TimeMs> for Percentiles {
    fn from_iter<I: IntoIterator<Item = TimeMs>>(values: I) -> Self {
        let mut histogram = Histogram::default();
        values.into_iter().for_each(|value| histogram.add_samples(value, 1));
        histogram.compute_percentiles()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let expected = Percentiles { p50: 1_000, p95: 1_900, p99: 1_980, p999: 1_998, max: 2_000, count: 2_000 };
        assert_eq!(Percentiles::from_iter((1..=2_000).rev()), expected);
        assert_eq!(Percentiles::from_iter([7]), Percentiles { p50: 7, p95: 7, p99: 7, p999: 7, max: 7, count: 1 });
        assert_eq!(Percentiles::from_iter([]), Percentiles::default());
    }
}
