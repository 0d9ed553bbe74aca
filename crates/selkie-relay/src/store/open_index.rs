//! The index of an epoch that is not sealed yet.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::RwLock;
use selkie_protocol::{Epoch, TagPrefix};

use super::entry::Entry;

/// The epochs that have messages and no index on disk.
pub(crate) type OpenIndexes = BTreeMap<Epoch, OpenIndex>;

/// The durable entries of one epoch. The writer adds to it, and read tasks hold clones.
#[derive(Clone, Default)]
pub(crate) struct OpenIndex(Arc<RwLock<HashMap<TagPrefix, Vec<Entry>>>>);

impl OpenIndex {
    pub fn insert(&self, entry: Entry) {
        let mut by_prefix = self.0.write();
        let entries = by_prefix.entry(entry.prefix).or_insert_with(|| Vec::with_capacity(1));
        entries.insert(entries.partition_point(|other| *other < entry), entry);
    }

    pub fn contains_prefix(&self, prefix: TagPrefix) -> bool {
        self.0.read().contains_key(&prefix)
    }

    /// Returns at most `max_count` entries from `first` on that have its prefix.
    pub fn list_entries(&self, first: Entry, max_count: usize) -> Vec<Entry> {
        let by_prefix = self.0.read();
        let entries = by_prefix.get(&first.prefix).map(Vec::as_slice).unwrap_or_default();
        entries[entries.partition_point(|entry| *entry < first)..].iter().take(max_count).copied().collect()
    }
}
