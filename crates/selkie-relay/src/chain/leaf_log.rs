//! Recent leaf changes, indexed by bucket, which move a bucket forward or backward along the chain.

use std::collections::{BTreeMap, HashMap, VecDeque};

use selkie_rln::{BUCKET_LEAF_COUNT, TreeNode};

/// 5 MB, or 22 minutes at 50 changes per second.
const MAX_CHANGE_COUNT: usize = 65_536;

/// One leaf's values before and after the checkpoint at `height`.
#[derive(Clone, Copy)]
pub struct LeafChange {
    pub height: u64,
    pub leaf_index: u32,
    pub previous: TreeNode,
    pub value: TreeNode,
}

#[derive(Default)]
struct BucketLog {
    /// Changes at this height and below may be missing.
    floor_height: u64,
    changes: VecDeque<LeafChange>,
}

pub struct LeafLog {
    /// The height at which the log starts.
    floor_height: u64,
    buckets: HashMap<u32, BucketLog>,
    /// The bucket of each change, oldest first.
    eviction_order: VecDeque<u32>,
}

impl LeafLog {
    pub fn new(floor_height: u64) -> Self {
        Self { floor_height, buckets: HashMap::new(), eviction_order: VecDeque::new() }
    }

    /// Records a change that is at least as new as all earlier ones.
    pub fn record_change(&mut self, change: LeafChange) {
        let bucket_index = change.leaf_index / BUCKET_LEAF_COUNT;
        self.buckets.entry(bucket_index).or_default().changes.push_back(change);
        self.eviction_order.push_back(bucket_index);
        if self.eviction_order.len() > MAX_CHANGE_COUNT
            && let Some(log) = self.eviction_order.pop_front().and_then(|index| self.buckets.get_mut(&index))
            && let Some(evicted) = log.changes.pop_front()
        {
            log.floor_height = log.floor_height.max(evicted.height);
            log.changes.shrink_to(2 * log.changes.len());
        }
    }

    /// Records that the checkpoint at `height` changed the bucket without listing the leaves.
    pub fn record_omission(&mut self, bucket_index: u32, height: u64) {
        self.buckets.entry(bucket_index).or_default().floor_height = height;
    }

    /// Whether every change of the bucket after `height` is in the log.
    pub fn covers_height(&self, bucket_index: u32, height: u64) -> bool {
        height >= self.floor_height && self.buckets.get(&bucket_index).is_none_or(|log| height >= log.floor_height)
    }

    /// The leaves to set, by leaf index, in the bucket at `from_height` to get the bucket at `to_height`. Neither
    /// height may exceed the head's.
    pub fn compute_difference(
        &self,
        bucket_index: u32,
        from_height: u64,
        to_height: u64,
    ) -> Option<BTreeMap<u32, TreeNode>> {
        let (low, high) = (from_height.min(to_height), from_height.max(to_height));
        if low != high && !self.covers_height(bucket_index, low) {
            return None;
        }
        let Some(BucketLog { changes, .. }) = self.buckets.get(&bucket_index) else { return Some(BTreeMap::new()) };
        let [start, end] = [low, high].map(|height| changes.partition_point(|change| change.height <= height));
        let changes = changes.range(start..end);
        let mut difference = BTreeMap::new();
        if from_height < to_height {
            difference.extend(changes.map(|change| (change.leaf_index, change.value)));
        } else {
            difference.extend(changes.rev().map(|change| (change.leaf_index, change.previous)));
        }
        Some(difference)
    }
}
