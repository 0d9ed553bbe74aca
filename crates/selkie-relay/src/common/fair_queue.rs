//! A bounded queue that serves its sources in turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// A FIFO for each source, served round-robin. When full it sheds from the longest one.
pub(crate) struct FairQueue<K, T> {
    queues: BTreeMap<K, VecDeque<T>>,
    last_served: Option<K>,
    length: usize,
    capacity: usize,
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn new(capacity: usize) -> Self {
        Self { queues: BTreeMap::new(), last_served: None, length: 0, capacity }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flatten()
    }

    /// Queues `item`. If that exceeds the capacity, returns the newest item of the longest queue, which the caller
    /// must refuse.
    #[must_use]
    pub fn push(&mut self, source: K, item: T) -> Option<T> {
        self.push_before(source, item, |_| false)
    }

    /// Like [`Self::push`], but `item` overtakes the last items of `source` for which `is_overtaken` holds.
    #[must_use]
    pub fn push_before(&mut self, source: K, item: T, is_overtaken: impl Fn(&T) -> bool) -> Option<T> {
        let queue = self.queues.entry(source).or_default();
        queue.insert(queue.len() - queue.iter().rev().take_while(|other| is_overtaken(other)).count(), item);
        self.length += 1;
        if self.length <= self.capacity {
            return None;
        }
        self.shed_excess(source, self.capacity, |_| true)
    }

    /// If the sources for which `is_included` holds have over `max_count` items, returns the newest of their longest queue.
    /// `source` loses a tie.
    #[must_use]
    pub fn shed_excess(&mut self, source: K, max_count: usize, is_included: impl Fn(K) -> bool) -> Option<T> {
        let queues = self.queues.iter().filter(|&(&key, _)| is_included(key));
        if queues.clone().map(|(_, queue)| queue.len()).sum::<usize>() <= max_count {
            return None;
        }
        let (&longest, _) = queues.max_by_key(|&(&key, queue)| (queue.len(), key == source))?;
        self.take_from(longest, VecDeque::pop_back)
    }

    /// Takes the oldest item of the next source.
    pub fn pop(&mut self) -> Option<T> {
        self.take_in_turn(VecDeque::pop_front)
    }

    /// Takes the newest item of the next source.
    pub fn pop_newest(&mut self) -> Option<T> {
        self.take_in_turn(VecDeque::pop_back)
    }

    fn take_in_turn(&mut self, take: fn(&mut VecDeque<T>) -> Option<T>) -> Option<T> {
        let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let (&source, _) = self.queues.range((start, Bound::Unbounded)).chain(&self.queues).next()?;
        self.last_served = Some(source);
        self.take_from(source, take)
    }

    /// Takes, from the front of each source's queue, the items for which `is_expired` holds.
    pub fn take_expired(&mut self, mut is_expired: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        self.queues.retain(|_, queue| {
            expired.extend(queue.drain(..queue.iter().take_while(|item| is_expired(item)).count()));
            !queue.is_empty()
        });
        self.length -= expired.len();
        expired
    }

    /// Drops the items of `source`.
    pub fn remove_source(&mut self, source: K) {
        self.length -= self.queues.remove(&source).map_or(0, |queue| queue.len());
    }

    /// Drops the items of `source` for which `is_kept` does not hold.
    pub fn retain_from(&mut self, source: K, is_kept: impl Fn(&T) -> bool) {
        let Some(mut queue) = self.queues.remove(&source) else { return };
        self.length -= queue.len();
        queue.retain(is_kept);
        self.length += queue.len();
        if !queue.is_empty() {
            self.queues.insert(source, queue);
        }
    }

    fn take_from(&mut self, source: K, take: fn(&mut VecDeque<T>) -> Option<T>) -> Option<T> {
        let queue = self.queues.get_mut(&source)?;
        let item = take(queue)?;
        self.length -= 1;
        if queue.is_empty() {
            self.queues.remove(&source);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooding_source_loses_its_own_items_and_delays_nobody() {
        let mut queue = FairQueue::new(4);
        let shed: Vec<_> = (0..6).filter_map(|item| queue.push('a', item)).collect();
        assert_eq!(shed, [4, 5]);
        assert_eq!(queue.push('b', 100), Some(3));
        assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [0, 100, 1, 2]);
        assert_eq!(queue.len(), 0);
    }

    #[test]
    fn expiry_takes_the_oldest_items_of_every_source() {
        let mut queue = FairQueue::new(8);
        for (source, item) in [('a', 1), ('b', 2), ('a', 7), ('c', 9)] {
            assert_eq!(queue.push(source, item), None);
        }
        assert_eq!(queue.take_expired(|&item| item < 5), [1, 2]);
        queue.remove_source('c');
        assert_eq!((queue.len(), queue.pop()), (1, Some(7)));
    }
}
