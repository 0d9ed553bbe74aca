//! Simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

/// An item's due time and sequence number.
pub(super) type ItemKey = (Duration, u64);

/// Items in order of their due time, and of insertion among equal times.
pub(super) struct Scheduler<T> {
    now: Duration,
    items: BTreeMap<ItemKey, Box<T>>,
    item_count: u64,
}

impl<T> Scheduler<T> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, items: BTreeMap::new(), item_count: 0 }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_at(&mut self, time: Duration, item: T) -> ItemKey {
        self.item_count += 1;
        let key = (time.max(self.now), self.item_count);
        self.items.insert(key, Box::new(item));
        key
    }

    pub fn cancel_item(&mut self, key: ItemKey) {
        self.items.remove(&key);
    }

    /// Advances to the next item and takes it, or advances to `end_time` if that comes first.
    pub fn pop_item(&mut self, end_time: Duration) -> Option<T> {
        let entry = self.items.first_entry().filter(|entry| entry.key().0 <= end_time);
        self.now = entry.as_ref().map_or(end_time.max(self.now), |entry| entry.key().0);
        entry.map(|entry| *entry.remove())
    }
}
