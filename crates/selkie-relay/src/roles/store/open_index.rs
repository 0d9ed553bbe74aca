//! The index of an epoch that is not frozen yet.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use selkie_protocol::{Epoch, TagPrefix};
use selkie_storage::Location;

use crate::common::entry::Entry;

/// The epochs that have messages and no index on disk.
pub(crate) type OpenIndexes = BTreeMap<Epoch, OpenIndex>;

/// The durable entries of one epoch. The writer adds to it, and read tasks hold clones.
#[derive(Clone, Default)]
pub(crate) struct OpenIndex(Arc<RwLock<Entries>>);

#[derive(Default)]
struct Entries {
    by_prefix: HashMap<TagPrefix, Vec<Entry>>,
    /// In the order of the log, each with the uptime at which it became durable.
    by_location: Vec<(Entry, Duration)>,
    short_ids: HashSet<u64>,
}

impl OpenIndex {
    /// Adds the entry of the log's next record.
    pub fn insert(&self, entry: Entry, uptime: Duration) {
        let mut entries = self.0.write();
        entries.by_prefix.entry(entry.prefix).or_insert_with(|| Vec::with_capacity(1)).push(entry);
        entries.by_location.push((entry, uptime));
        entries.short_ids.insert(entry.get_short_id());
    }

    pub fn get_last_location(&self) -> Option<Location> {
        self.0.read().by_location.last().map(|(entry, _)| entry.location)
    }

    pub fn contains_prefix(&self, prefix: TagPrefix) -> bool {
        self.0.read().by_prefix.contains_key(&prefix)
    }

    pub fn contains_short_id(&self, short_id: u64) -> bool {
        self.0.read().short_ids.contains(&short_id)
    }

    /// Returns at most `max_count` entries from `first` on that have its prefix.
    pub fn list_entries(&self, first: Entry, max_count: usize) -> Vec<Entry> {
        let entries = self.0.read();
        let entries = entries.by_prefix.get(&first.prefix).map(Vec::as_slice).unwrap_or_default();
        entries[entries.partition_point(|entry| *entry < first)..].iter().take(max_count).copied().collect()
    }

    /// Returns the entries for which `is_included` holds, in the order of an index on disk.
    pub fn list_sorted(&self, is_included: impl Fn(&Entry) -> bool) -> Vec<Entry> {
        let mut entries: Vec<_> =
            self.0.read().by_location.iter().map(|&(entry, _)| entry).filter(is_included).collect();
        entries.sort_unstable();
        entries
    }

    /// Returns at most `max_count` entries after the record at `previous` that were durable by the uptime `end_time`.
    pub fn list_log(&self, previous: Option<Location>, end_time: Duration, max_count: usize) -> Vec<Entry> {
        let log = &self.0.read().by_location;
        let rest = log[log.partition_point(|(entry, _)| Some(entry.location) <= previous)..].iter();
        rest.take_while(|&&(_, time)| time <= end_time).take(max_count).map(|&(entry, _)| entry).collect()
    }
}
