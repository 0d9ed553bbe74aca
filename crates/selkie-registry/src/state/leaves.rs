//! Which leaf a new member gets.

use std::collections::VecDeque;

use selkie_rln::{BUCKET_LEAF_COUNT, LEAF_COUNT};
use serde::{Deserialize, Serialize};

/// Joins are spread over up to this many new buckets, which bounds the delta that a phone in one of them downloads.
pub const MAX_OPEN_BUCKET_COUNT: u32 = 16;
/// One more bucket opens for this many full ones: a small network keeps its members together, where they hide best.
const FULL_BUCKETS_PER_OPEN_BUCKET: u32 = 4;
/// A relocation tries this many free leaves, and as many unopened ones. Each costs a table lookup.
const MAX_CANDIDATE_COUNT: usize = 64;

/// The unused leaves.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeafAllocator {
    /// The unused leaves below `opened_count`, in the order of allocation.
    free_leaves: VecDeque<u32>,
    opened_count: u32,
    /// A restore or upgrade can lack the former holders of the leaves below this index, so no relocation takes one. It is 0
    /// before the first checkpoint of version 2, from which on a snapshot ends with it.
    #[serde(skip)]
    pub min_relocation_index: u32,
}

impl LeafAllocator {
    /// Returns the allocator of a tree whose first `used_count` leaves are in use.
    pub fn new(used_count: u32) -> Self {
        Self { opened_count: used_count, ..Self::default() }
    }

    /// Counts the first `used_count` leaves as used, and all others as unopened.
    pub fn reset_leaves(&mut self, used_count: u32) {
        (self.free_leaves, self.opened_count) = (VecDeque::new(), used_count);
    }

    /// Keeps relocations from every leaf that can have been in use, as far as the tree has others.
    pub fn exclude_opened_leaves(&mut self) {
        self.min_relocation_index = self.opened_count.min(LEAF_COUNT - MAX_OPEN_BUCKET_COUNT * BUCKET_LEAF_COUNT);
    }

    /// Returns whether every leaf is in use.
    pub fn is_exhausted(&self) -> bool {
        self.free_leaves.is_empty() && self.opened_count == LEAF_COUNT
    }

    /// Takes an unused leaf, and one of `avoided_leaves` only if there is no other.
    pub fn allocate_leaf(&mut self, avoided_leaves: &[u32]) -> Option<u32> {
        let position = self.find_position(|leaf_index| !avoided_leaves.contains(leaf_index));
        self.free_leaves.remove(position.unwrap_or(0))
    }

    /// Returns an unused leaf for a relocation. A home recognizes its claim by the index alone, so it is never one that the
    /// member `has_held`. Relocations cost no stake, so they open no bucket while a bucket's worth of leaves is free.
    pub fn find_successor<E>(
        &self,
        avoided_leaves: &[u32],
        has_held: impl Fn(u32) -> Result<bool, E>,
    ) -> Result<Option<u32>, E> {
        let is_eligible = |index: &u32| *index >= self.min_relocation_index && !avoided_leaves.contains(index);
        let free_leaves = self.free_leaves.iter().copied().filter(is_eligible);
        let can_open = free_leaves.clone().nth(BUCKET_LEAF_COUNT as usize).is_none();
        let unopened_leaves = (self.opened_count..if can_open { LEAF_COUNT } else { 0 }).filter(is_eligible);
        for leaf_index in free_leaves.take(MAX_CANDIDATE_COUNT).chain(unopened_leaves.take(MAX_CANDIDATE_COUNT)) {
            if !has_held(leaf_index)? {
                return Ok(Some(leaf_index));
            }
        }
        Ok(None)
    }

    /// Takes the result of [`Self::find_successor`]. The leaves that it has skipped come last from now on.
    pub fn allocate_successor(&mut self, leaf_index: u32) -> Option<u32> {
        let position = self.find_position(|&index| index == leaf_index)?;
        self.free_leaves.rotate_left(position);
        self.free_leaves.pop_front()
    }

    /// Opens buckets until `free_leaves` has a suitable leaf.
    fn find_position(&mut self, is_suitable: impl Fn(&u32) -> bool) -> Option<usize> {
        loop {
            match self.free_leaves.iter().position(&is_suitable) {
                Some(position) => return Some(position),
                None if self.opened_count == LEAF_COUNT => return None,
                None => self.open_buckets(),
            }
        }
    }

    /// Moves the first `count` free leaves, modulo their number, to the end.
    pub fn rotate_leaves(&mut self, count: u64) {
        self.free_leaves.rotate_left(count.checked_rem(self.free_leaves.len() as u64).unwrap_or(0) as usize);
    }

    /// Makes a leaf available again.
    pub fn release_leaf(&mut self, leaf_index: u32) {
        self.free_leaves.push_back(leaf_index);
    }

    /// Appends the leaves of the next buckets to the free ones.
    pub fn open_buckets(&mut self) {
        let full_count = self.opened_count / BUCKET_LEAF_COUNT;
        let open_count = (full_count / FULL_BUCKETS_PER_OPEN_BUCKET).clamp(1, MAX_OPEN_BUCKET_COUNT);
        let end = ((full_count + open_count) * BUCKET_LEAF_COUNT).min(LEAF_COUNT);
        let mut leaves: Vec<u32> = (self.opened_count..end).collect();
        leaves.sort_by_key(|leaf_index| leaf_index % BUCKET_LEAF_COUNT);
        self.free_leaves.extend(leaves);
        self.opened_count = end;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::convert::Infallible;

    use super::*;

    #[test]
    fn large_tree_spreads_joins_over_buckets() {
        let mut allocator = LeafAllocator::new(2_000_000);
        let leaves: BTreeSet<u32> = (0..1500).map(|_| allocator.allocate_leaf(&[]).unwrap()).collect();
        assert_eq!(leaves.len(), 1500);
        assert!(leaves.first() >= Some(&2_000_000));
        let leaves: Vec<u32> = leaves.into_iter().collect();
        let buckets = leaves.chunk_by(|first, second| first / BUCKET_LEAF_COUNT == second / BUCKET_LEAF_COUNT);
        assert_eq!(buckets.map(<[u32]>::len).max(), Some(100));
    }

    #[test]
    fn full_tree_reuses_released_leaves() {
        let mut allocator = LeafAllocator::new(LEAF_COUNT - 1);
        assert_eq!(allocator.allocate_leaf(&[]), Some(LEAF_COUNT - 1));
        assert!(allocator.is_exhausted());
        assert_eq!(allocator.allocate_leaf(&[]), None);
        allocator.release_leaf(7);
        assert_eq!(allocator.allocate_leaf(&[]), Some(7));
    }

    /// Moves the member that is at the last of `held_leaves`, and returns whether there was a leaf for it.
    fn relocate_member(allocator: &mut LeafAllocator, held_leaves: &mut Vec<u32>) -> bool {
        let Ok(successor) = allocator.find_successor(&[], |index| Ok::<_, Infallible>(held_leaves.contains(&index)));
        let Some(leaf_index) = successor else { return false };
        assert_eq!(allocator.allocate_successor(leaf_index), Some(leaf_index));
        allocator.release_leaf(*held_leaves.last().unwrap());
        held_leaves.push(leaf_index);
        true
    }

    #[test]
    fn endless_relocations_of_one_member_are_refused_instead_of_growing_the_tree() {
        let (mut allocator, mut held_leaves) = (LeafAllocator::new(1000), vec![0]);
        while relocate_member(&mut allocator, &mut held_leaves) {
            assert!(allocator.opened_count <= 2 * BUCKET_LEAF_COUNT);
        }
        assert_eq!(held_leaves.len(), 1 + 2 * BUCKET_LEAF_COUNT as usize - 1000);
        assert!(relocate_member(&mut allocator, &mut vec![1]));
    }

    #[test]
    fn relocation_in_a_full_tree_takes_a_released_leaf_but_no_former_one() {
        let (mut allocator, mut held_leaves) = (LeafAllocator::new(LEAF_COUNT), vec![2]);
        allocator.release_leaf(7);
        assert!(relocate_member(&mut allocator, &mut held_leaves));
        assert!(!relocate_member(&mut allocator, &mut held_leaves));
        assert_eq!(held_leaves, [2, 7]);
    }

    #[test]
    fn avoided_leaf_is_taken_only_if_the_tree_has_no_other() {
        for (used_count, expected) in [(BUCKET_LEAF_COUNT, BUCKET_LEAF_COUNT), (LEAF_COUNT, 7)] {
            let mut allocator = LeafAllocator::new(used_count);
            [7, 8].into_iter().for_each(|leaf_index| allocator.release_leaf(leaf_index));
            assert_eq!(allocator.allocate_leaf(&[7]), Some(8));
            assert_eq!(allocator.allocate_leaf(&[7]), Some(expected));
        }
    }
}
