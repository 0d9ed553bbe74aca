//! How many relays have detected a rollback of an epoch late. Each of them may have reopened it.

use std::ops::Range;

use rangemap::RangeMap;
use selkie_protocol::wire::RollbackRange;

/// Added to the count of an epoch whose messages the phone may not recognize, because another home has read them.
pub const IMPORTED_FLAG: u32 = 1 << 31;

/// A count for each epoch, which is zero unless it was raised.
#[derive(Clone, Default, PartialEq)]
pub struct RollbackCounts(RangeMap<u64, u32>);

impl RollbackCounts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = RollbackRange> {
        self.0.iter().map(|(epochs, &count)| create_range(epochs.clone(), count))
    }

    /// Lists the ranges of `epochs` that have a count.
    fn list_overlaps(&self, epochs: Range<u64>) -> impl Iterator<Item = (Range<u64>, u32)> {
        let overlaps = self.0.overlapping(epochs.clone());
        overlaps.map(move |(other, &count)| (other.start.max(epochs.start)..other.end.min(epochs.end), count))
    }

    /// Lists the epochs that `other` has too, with the lower of the two counts.
    pub fn list_common_ranges(&self, other: &Self) -> impl Iterator<Item = RollbackRange> {
        self.0.iter().flat_map(|(epochs, &count)| {
            let overlaps = other.list_overlaps(epochs.clone());
            overlaps.map(move |(epochs, other_count)| create_range(epochs, count.min(other_count)))
        })
    }

    pub fn is_imported(&self, epoch: u64) -> bool {
        self.0.get(&epoch).is_some_and(|count| count & IMPORTED_FLAG != 0)
    }

    /// Like [`Self::raise_counts`], for a proxy's report. It compares the counts of imported epochs without their flag.
    pub fn apply_report(&mut self, range: RollbackRange) -> Vec<Range<u64>> {
        let epochs = range.first_epoch..range.end_epoch;
        if epochs.is_empty() {
            return Vec::new();
        }
        let imported = Vec::from_iter(self.list_overlaps(epochs).filter(|(_, count)| count & IMPORTED_FLAG != 0));
        let imported = imported.into_iter().map(|(epochs, _)| create_range(epochs, IMPORTED_FLAG | range.relay_count));
        imported.chain([range.clone()]).flat_map(|range| self.raise_counts(range)).collect()
    }

    /// Raises the counts of `range` to its `relay_count`, and returns the epochs whose count was lower.
    pub fn raise_counts(&mut self, range: RollbackRange) -> Vec<Range<u64>> {
        let epochs = range.first_epoch..range.end_epoch;
        if epochs.is_empty() {
            return Vec::new();
        }
        let lower = self.list_overlaps(epochs.clone()).filter(|&(_, count)| count < range.relay_count);
        let raised = Vec::from_iter(lower.map(|(epochs, _)| epochs).chain(self.0.gaps(&epochs)));
        self.0.extend(raised.iter().map(|epochs| (epochs.clone(), range.relay_count)));
        raised
    }
}

pub fn create_range(epochs: Range<u64>, relay_count: u32) -> RollbackRange {
    RollbackRange { first_epoch: epochs.start, end_epoch: epochs.end, relay_count, relay_ids: Vec::new() }
}

/// Takes the highest count of each epoch.
impl FromIterator<RollbackRange> for RollbackCounts {
    fn from_iter<T: IntoIterator<Item = RollbackRange>>(ranges: T) -> Self {
        let mut counts = Self::default();
        ranges.into_iter().for_each(|range| _ = counts.raise_counts(range));
        counts
    }
}
