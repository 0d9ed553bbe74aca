//! Which leaf a new member gets.

use std::collections::VecDeque;

use selkie_rln::{BUCKET_LEAF_COUNT, LEAF_COUNT};
use serde::{Deserialize, Serialize};

/// Joins are spread over up to this many new buckets, which bounds the delta that a phone in one of them downloads.
const MAX_OPEN_BUCKET_COUNT: u32 = 16;
/// One more bucket opens for this many full ones: a small network keeps its members together, where they hide best.
const FULL_BUCKETS_PER_OPEN_BUCKET: u32 = 4;
/// A relocation adds 1 to the member's leaf index modulo this. A home recognizes its claim by the index alone, and so
/// cannot mistake a later home's leaf for its own within this many relocations.
const RELOCATION_MODULUS: u32 = 64;

/// The unused leaves.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeafAllocator {
    /// The unused leaves below `opened_count`, in the order of allocation.
    free_leaves: VecDeque<u32>,
    opened_count: u32,
}

impl LeafAllocator {
    /// Returns the allocator of a tree whose first `used_count` leaves are in use.
    pub fn new(used_count: u32) -> Self {
        Self { free_leaves: VecDeque::new(), opened_count: used_count }
    }

    /// Returns an allocator that takes the leaves of new buckets before any that is released below `used_count`.
    pub fn with_new_buckets(used_count: u32) -> Self {
        let mut allocator = Self::new(used_count);
        allocator.open_buckets();
        allocator
    }

    /// Returns whether every leaf is in use.
    pub fn is_exhausted(&self) -> bool {
        self.free_leaves.is_empty() && self.opened_count == LEAF_COUNT
    }

    /// Takes an unused leaf, and one of `avoided_leaves` only if there is no other.
    pub fn allocate_leaf(&mut self, avoided_leaves: &[u32]) -> Option<u32> {
        self.take_leaf(|leaf_index| !avoided_leaves.contains(leaf_index)).or_else(|| self.free_leaves.pop_front())
    }

    /// The same for a member that leaves `vacated_index`. It gets the next residue, unless the tree has no such leaf.
    pub fn allocate_successor(&mut self, vacated_index: u32, avoided_leaves: &[u32]) -> Option<u32> {
        let residue = (vacated_index + 1) % RELOCATION_MODULUS;
        self.take_leaf(|leaf_index| leaf_index % RELOCATION_MODULUS == residue && !avoided_leaves.contains(leaf_index))
            .or_else(|| self.allocate_leaf(avoided_leaves))
    }

    fn take_leaf(&mut self, is_suitable: impl Fn(&u32) -> bool) -> Option<u32> {
        loop {
            match self.free_leaves.iter().position(&is_suitable) {
                Some(index) => return self.free_leaves.remove(index),
                None if self.opened_count == LEAF_COUNT => return None,
                None => self.open_buckets(),
            }
        }
    }

    /// Makes a leaf available again.
    pub fn release_leaf(&mut self, leaf_index: u32) {
        self.free_leaves.push_back(leaf_index);
    }

    fn open_buckets(&mut self) {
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

    #[test]
    fn successor_has_the_next_residue_unless_the_tree_has_no_such_leaf() {
        for (used_count, expected) in [(BUCKET_LEAF_COUNT, BUCKET_LEAF_COUNT + 3), (LEAF_COUNT, 7)] {
            let mut allocator = LeafAllocator::new(used_count);
            [7, 67].into_iter().for_each(|leaf_index| allocator.release_leaf(leaf_index));
            assert_eq!(allocator.allocate_successor(2, &[]), Some(67));
            assert_eq!(allocator.allocate_successor(130, &[]), Some(expected));
        }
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
