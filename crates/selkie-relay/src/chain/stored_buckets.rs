//! The kept buckets on disk, so that a relay can serve them after a restart on a side of a partition without a replica.
//!
//! Each record is a `Bucket`. The chain's deltas bring it up to date, and it is verified like a fetched one before its use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use selkie_protocol::encode_nodes;
use selkie_protocol::{decode_nodes, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, MerkleRoot, TreeNode};
use selkie_storage::{PreservedSegment, SegmentId, Storage, StorageError};

use super::Completion;
use super::chain_state::ChainState;
use super::kept_buckets::MAX_KEPT_COUNT;
use super::leaf_log::LeafLog;
use crate::common::context::Context;
use crate::common::log_writer::{BackupRecords, LogWriter};

const SEGMENT: PreservedSegment =
    PreservedSegment { segment: SegmentId { kind: "buckets-v1", number: 0 }, backup_kind: "buckets-v1-unreadable" };
/// The chain keeps the deltas of 23 minutes at 50 changes per second.
const REWRITE_INTERVAL: Duration = Duration::from_secs(600);

pub struct StoredBuckets {
    pub writer: LogWriter<wire::Bucket>,
    /// The loaded buckets that have not been needed yet, by index.
    pub unverified: BTreeMap<u32, BucketLeaves>,
    /// The buckets that the segment has.
    stored_indices: BTreeSet<u32>,
    /// The head's root at the last rewrite, unless a bucket waits for the next.
    stored_root: Option<MerkleRoot>,
    rewrite_time: Duration,
}

impl StoredBuckets {
    pub fn load(storage: &Storage, chain_state: Option<&ChainState>) -> Result<Self, StorageError> {
        let (writer, record_lists) = LogWriter::<wire::Bucket>::open(storage, SEGMENT)?;
        let stored_indices = record_lists[0].iter().map(|bucket| bucket.bucket_index).collect();
        let mut stored = Self {
            writer,
            unverified: BTreeMap::new(),
            stored_indices,
            stored_root: None,
            rewrite_time: Duration::ZERO,
        };
        stored.restore_buckets(chain_state, record_lists);
        Ok(stored)
    }

    fn restore_buckets(&mut self, chain_state: Option<&ChainState>, record_lists: Vec<Vec<wire::Bucket>>) {
        for records in record_lists.into_iter().filter(|records| !records.is_empty()) {
            for (index, bucket) in
                chain_state.and_then(|chain_state| replay_deltas(records, chain_state)).unwrap_or_default()
            {
                self.unverified.entry(index).or_insert(bucket);
            }
        }
    }

    pub fn finish_backup_read(
        &mut self,
        context: &Context,
        chain_state: Option<&ChainState>,
        results: Vec<BackupRecords<wire::Bucket>>,
    ) {
        let record_lists = self.writer.finish_backup_read(context, results);
        self.restore_buckets(chain_state, record_lists);
    }

    /// Appends a verified bucket. If the segment is full or has an earlier version, the next rewrite stores it.
    pub fn add_bucket(&mut self, index: u32, bucket: &BucketLeaves) {
        if self.stored_indices.len() < MAX_KEPT_COUNT as usize && self.stored_indices.insert(index) {
            self.writer.append_record(bucket.to_wire(index));
        } else {
            self.stored_root = None;
        }
    }

    /// Rewrites the segment if it is due, and the tree has changed.
    pub fn schedule_rewrite(&mut self, context: &Context, root: MerkleRoot) {
        if context.uptime >= self.rewrite_time && self.stored_root.replace(root) != Some(root) {
            self.rewrite_time = context.uptime + REWRITE_INTERVAL;
            self.writer.request_rewrite();
        }
    }

    /// Starts a write if one is due. A rewritten segment has the unverified buckets and `verified`.
    pub fn start_write<'a>(
        &'a mut self,
        context: &mut Context,
        verified: impl Iterator<Item = (&'a u32, &'a BucketLeaves)>,
    ) {
        self.writer.start_backup_read(context, Completion::BucketBackupRead);
        let export_state = || {
            let buckets = BTreeMap::from_iter(self.unverified.iter().chain(verified));
            self.stored_indices = buckets.keys().map(|&&index| index).collect();
            buckets.into_iter().map(|(&index, bucket)| bucket.to_wire(index)).collect()
        };
        self.writer.start_write(context, export_state, |is_written| Completion::BucketWrite { is_written });
    }
}

/// Returns the buckets of `records` at the head. Deltas from before a record do no harm, because a leaf's last change wins.
fn replay_deltas(records: Vec<wire::Bucket>, chain_state: &ChainState) -> Option<BTreeMap<u32, BucketLeaves>> {
    let height = chain_state.checkpoint().height;
    let mut buckets = BTreeMap::new();
    for wire::Bucket { bucket_index, leaves, .. } in records {
        buckets.insert(bucket_index, BucketLeaves { height, leaves: decode_nodes("leaves", &leaves).ok()? });
    }
    for encoded in Vec::from_iter(chain_state.list_deltas_before(u64::MAX)).into_iter().rev() {
        for change in wire::TreeDelta::decode(encoded.clone()).ok()?.leaves {
            if let Some(bucket) = buckets.get_mut(&(change.index / BUCKET_LEAF_COUNT)) {
                bucket.set_leaf(change.index, TreeNode::from_bytes(&change.value).ok()?);
            }
        }
    }
    Some(buckets)
}

/// A bucket's leaves at one height, without trailing empty ones.
#[derive(Clone)]
pub struct BucketLeaves {
    pub height: u64,
    pub leaves: Vec<TreeNode>,
}

impl BucketLeaves {
    pub fn to_wire(&self, bucket_index: u32) -> wire::Bucket {
        wire::Bucket { bucket_index, height: self.height, leaves: encode_nodes(&self.leaves) }
    }

    /// `leaf_index` counts from the tree's first leaf.
    pub fn set_leaf(&mut self, leaf_index: u32, value: TreeNode) {
        let offset = (leaf_index % BUCKET_LEAF_COUNT) as usize;
        self.leaves.resize(self.leaves.len().max(offset + 1), TreeNode::EMPTY_LEAF);
        self.leaves[offset] = value;
    }

    /// Returns `None`, and changes nothing, if the log does not cover the heights in between.
    pub fn move_to_height(&mut self, leaf_log: &LeafLog, bucket_index: u32, height: u64) -> Option<()> {
        for (leaf_index, value) in leaf_log.compute_difference(bucket_index, self.height, height)? {
            self.set_leaf(leaf_index, value);
        }
        while self.leaves.pop_if(|leaf| *leaf == TreeNode::EMPTY_LEAF).is_some() {}
        self.height = height;
        Some(())
    }
}
