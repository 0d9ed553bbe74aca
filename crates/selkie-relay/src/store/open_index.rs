//! The index of an epoch that is not sealed yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::RwLock;
use selkie_protocol::Epoch;

use super::entry::Entry;

/// The epochs that have messages and no index on disk.
pub(crate) type OpenIndexes = BTreeMap<Epoch, OpenIndex>;

/// The durable entries of one epoch. The writer adds to it, and read tasks hold clones.
#[derive(Clone, Default)]
pub(crate) struct OpenIndex(Arc<RwLock<BTreeSet<Entry>>>);

impl OpenIndex {
    pub fn insert(&self, entry: Entry) {
        self.0.write().insert(entry);
    }

    /// Returns at most `max_count` entries from `first` on that have its prefix.
    pub fn list_entries(&self, first: Entry, max_count: usize) -> Vec<Entry> {
        let entries = self.0.read();
        entries.range(first..).take_while(|entry| entry.prefix == first.prefix).take(max_count).copied().collect()
    }
}
