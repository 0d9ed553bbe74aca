//! A bounded queue that favours sources that have asked for little, and starves none.

use std::collections::VecDeque;

use rand::{Rng, RngExt};

/// One turn in this many goes to a random entry. That is how a phone that shares its address with a bot gets in.
const LOTTERY_PERIOD: u32 = 2;

/// Returns how many of its newest entries a full queue of `capacity` never evicts.
pub(super) const fn count_protected_entries(capacity: usize) -> usize {
    capacity * 3 / 4
}

pub(super) struct ScoreQueue<T> {
    /// Scores and items, oldest first.
    entries: VecDeque<(u32, T)>,
    capacity: usize,
    turn_count: u32,
}

impl<T> ScoreQueue<T> {
    pub(super) fn new(capacity: usize) -> Self {
        Self { entries: VecDeque::new(), capacity, turn_count: 0 }
    }

    /// Adds `item`. A full queue evicts and returns the highest score of its oldest entries, so that every entry
    /// stays for [`count_protected_entries`] arrivals at least, whatever its score.
    pub(super) fn push(&mut self, score: u32, item: T) -> Option<T> {
        self.entries.push_back((score, item));
        if self.entries.len() <= self.capacity {
            return None;
        }
        let index = (0..self.entries.len() - count_protected_entries(self.capacity))
            .rev()
            .max_by_key(|&index| self.entries[index].0)?;
        self.remove_at(index)
    }

    /// Removes the newest entry with the lowest score or, once in `LOTTERY_PERIOD` turns, a random one of the newer
    /// half. No eviction has thinned that half, so the odds do not depend on the score. Under a flood, oldest first
    /// would make every entry wait for the whole queue.
    pub(super) fn pop(&mut self, rng: &mut impl Rng) -> Option<T> {
        let lowest_index = (0..self.entries.len()).rev().min_by_key(|&index| self.entries[index].0)?;
        self.turn_count = (self.turn_count + 1) % LOTTERY_PERIOD;
        let newer_half = self.entries.len() / 2..self.entries.len();
        let index = if self.turn_count == 0 { rng.random_range(newer_half) } else { lowest_index };
        self.remove_at(index)
    }

    /// Removes the newest item that `is_match` accepts.
    pub(super) fn remove(&mut self, is_match: impl Fn(&T) -> bool) -> Option<T> {
        self.remove_at(self.entries.iter().rposition(|(_, item)| is_match(item))?)
    }

    fn remove_at(&mut self, index: usize) -> Option<T> {
        self.entries.remove(index).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha12Rng;

    use super::*;

    const BOT_SCORE: u32 = 100;

    /// Offers `overload` arrivals per turn, one in 1,009 with `probe_score`, and returns the served share of those.
    fn measure_served_share(probe_score: u32, overload: usize) -> f64 {
        let (mut queue, mut rng) = (ScoreQueue::new(512), ChaCha12Rng::seed_from_u64(1));
        let (mut offered_count, mut served_count) = (0, 0);
        for arrival_index in 0..300_000 {
            let is_probe = arrival_index % 1009 == 0;
            offered_count += u32::from(is_probe);
            queue.push(if is_probe { probe_score } else { BOT_SCORE }, is_probe);
            assert!(queue.entries.len() <= 512);
            if arrival_index % overload == 0 {
                served_count += u32::from(queue.pop(&mut rng).unwrap());
            }
        }
        f64::from(served_count) / f64::from(offered_count)
    }

    #[test]
    fn highest_score_is_evicted_first_but_only_after_its_protected_arrivals() {
        let mut queue = ScoreQueue::new(64);
        let mut push = |index| queue.push(if index == 100 { u32::MAX } else { BOT_SCORE }, index);
        assert_eq!((0..1000).find(|&index| push(index) == Some(100)), Some(100 + count_protected_entries(64)));
    }

    #[test]
    fn source_with_a_low_score_is_always_served() {
        assert_eq!(measure_served_share(0, 20), 1.0);
    }

    #[test]
    fn source_with_the_highest_score_has_the_average_odds_of_the_lottery() {
        // Of four arrivals, one is served for its score, and one of the other three by lot.
        let served_share = measure_served_share(u32::MAX, 2);
        assert!((0.27..0.40).contains(&served_share), "{served_share}");
    }
}
