//! The messages of large replays that a fanout has yet to fetch from one store.
//!
//! A subscription costs its phone one request, and can lack an epoch of a thousand channels. Beyond the subscription's
//! allowance those messages wait here, and are fetched within one budget for all stores.

use std::collections::BTreeSet;
use std::ops::Bound;

use selkie_protocol::{Epoch, Rate};

use crate::common::entry::Entry;

/// Fetched messages per second above which the backlogs wait. Most of their cost is the check of their certificates.
pub(super) const FETCH_RATE: Rate = Rate { per_second: 1000.0, burst: 256.0 };
/// Entries beyond this are dropped. The listings after the freeze find them again.
const MAX_ENTRIES: usize = 1 << 16;

/// A set, because every new subscription repeats the announcements. It is served in cycles, so that those repetitions
/// cannot starve its last entries.
#[derive(Default)]
pub(super) struct ReplayQueue {
    entries: BTreeSet<(Epoch, Entry)>,
    last_served: Option<(Epoch, Entry)>,
}

impl ReplayQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRIES
    }

    /// Adds an entry, even beyond the maximum.
    pub fn insert(&mut self, epoch: Epoch, entry: Entry) {
        if self.entries.is_empty() {
            self.last_served = None;
        }
        self.entries.insert((epoch, entry));
    }

    /// Drops the entries beyond the maximum.
    pub fn truncate(&mut self) {
        while self.entries.len() > MAX_ENTRIES {
            self.entries.pop_last();
        }
    }

    /// Takes the entry that follows the last one taken, or else the first.
    pub fn pop(&mut self) -> Option<(Epoch, Entry)> {
        let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let next = *self.entries.range((start, Bound::Unbounded)).next().or(self.entries.first())?;
        self.last_served = Some(next);
        self.entries.take(&next)
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::TagPrefix;
    use selkie_storage::Location;

    use super::*;

    #[test]
    fn repeated_announcements_neither_add_entries_nor_starve_the_last() {
        let mut backlog = ReplayQueue::default();
        let announce_and_pop = |_| {
            for offset in 0..3 {
                backlog.insert(Epoch(1), Entry::make_lower_bound([0; TagPrefix::BYTES].into(), Location(offset)));
            }
            backlog.pop().unwrap().1.location.0
        };
        assert_eq!([(); 5].map(announce_and_pop), [0, 1, 2, 0, 1]);
        assert_eq!(backlog.entries.len(), 2);
    }
}
