//! Simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

/// Items in order of their due time, and of insertion among equal times.
pub struct Scheduler<T> {
    now: Duration,
    items: BTreeMap<(Duration, u64), Box<T>>,
    item_count: u64,
}

impl<T> Scheduler<T> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, items: BTreeMap::new(), item_count: 0 }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_at(&mut self, time: Duration, item: T) {
        self.item_count += 1;
        self.items.insert((time.max(self.now), self.item_count), Box::new(item));
    }

    pub fn schedule_after(&mut self, delay: Duration, item: T) {
        self.schedule_at(self.now + delay, item);
    }

    /// Advances to the next item and takes it.
    pub fn pop(&mut self) -> Option<T> {
        let ((time, _), item) = self.items.pop_first()?;
        self.now = time;
        Some(*item)
    }
}
