//! The kept buckets on disk, so that a relay can serve them after a restart on a side of a partition without a replica.
//!
//! Each record is a `Bucket`. The chain's deltas bring it up to date, and it is verified like a fetched one before its use.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use selkie_protocol::{decode_nodes, wire};
use selkie_rln::{BUCKET_LEAF_COUNT, MerkleRoot, TreeNode};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::Completion;
use super::bucket_cache::BucketLeaves;
use super::ledger::Ledger;
use super::log_writer::LogWriter;
use crate::context::Context;

const SEGMENT: SegmentId = SegmentId { kind: "buckets-v1", number: 0 };
/// The chain keeps the deltas of 23 minutes at 50 changes per second.
const REWRITE_INTERVAL: Duration = Duration::from_secs(600);

pub struct StoredBuckets {
    pub writer: LogWriter<wire::Bucket>,
    /// The loaded buckets that have not been needed yet, by index.
    pub unverified: BTreeMap<u32, BucketLeaves>,
    /// The head's root at the last rewrite.
    stored_root: Option<MerkleRoot>,
    rewrite_time: Duration,
}

impl StoredBuckets {
    pub fn load(storage: &Storage, ledger: Option<&Ledger>) -> Result<Self, StorageError> {
        let (writer, records) = LogWriter::open(storage, SEGMENT)?;
        let unverified = ledger.filter(|_| !records.is_empty()).and_then(|ledger| replay_deltas(records, ledger));
        Ok(Self { writer, unverified: unverified.unwrap_or_default(), stored_root: None, rewrite_time: Duration::ZERO })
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
        let records = self.unverified.iter().chain(verified).map(|(&index, bucket)| bucket.to_wire(index));
        self.writer.start_write(context, || records.collect(), |is_written| Completion::BucketWrite { is_written });
    }
}

/// Returns the buckets of `records` at the head. Deltas from before a record do no harm, because a leaf's last change wins.
fn replay_deltas(records: Vec<wire::Bucket>, ledger: &Ledger) -> Option<BTreeMap<u32, BucketLeaves>> {
    let height = ledger.checkpoint().height;
    let mut buckets = BTreeMap::new();
    for wire::Bucket { bucket_index, leaves, .. } in records {
        buckets.insert(bucket_index, BucketLeaves { height, leaves: decode_nodes("leaves", &leaves).ok()? });
    }
    for encoded in Vec::from_iter(ledger.list_deltas_before(u64::MAX)).into_iter().rev() {
        for change in wire::TreeDelta::decode(encoded.clone()).ok()?.leaves {
            if let Some(bucket) = buckets.get_mut(&(change.index / BUCKET_LEAF_COUNT)) {
                bucket.set_leaf(change.index, TreeNode::from_bytes(&change.value).ok()?);
            }
        }
    }
    Some(buckets)
}
