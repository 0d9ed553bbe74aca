//! The phone's bucket of the membership tree. Requests name the bucket, never the leaf.

use std::sync::Arc;

use bytes::Bytes;
use selkie_protocol::{
    Checkpoint, Directory, Epoch, MAX_CHECKPOINT_LAG, Rejection, Timestamp, decode_nodes, encode_leaf_prefixes,
    encode_nodes, encode_sibling_prefixes, hash_bytes, wire,
};
use selkie_rln::{BUCKET_LEAF_COUNT, Bucket, MerklePath, MerkleRoot, TreeNode, UpperPath};

use crate::Environment;
use crate::error::reject_tree_data;
use crate::view::verify_checkpoint;

/// At 50 changes per second, relays have the changes of 655 checkpoints. A phone whose bucket is this many behind
/// sends the prefixes of its leaves, 2 KiB, in order not to get all of them again.
const MIN_PREFIX_HEIGHT_GAP: u64 = 512;

/// A leaf and its path to a signed root.
#[derive(Clone)]
pub struct MemberPath {
    /// The root of `checkpoint`.
    pub root: MerkleRoot,
    /// The path from the leaf to `root`.
    pub path: MerklePath,
    /// The member's commitment, unless the member is not in this tree.
    pub leaf: TreeNode,
    /// The checkpoint that signs `root`.
    pub checkpoint: Arc<Checkpoint>,
}

/// One verified version of the bucket that holds a leaf.
#[derive(Clone)]
pub(crate) struct BucketVersion {
    pub path: Arc<MemberPath>,
    pub bucket: Bucket,
    /// Encoded.
    upper_path: Bytes,
}

impl BucketVersion {
    /// Builds the request for the root of `epoch`, or for the newest root, by a phone that holds `base`.
    pub fn build_request(leaf_index: u32, base: Option<&Self>, epoch: Option<Epoch>) -> wire::GetTree {
        wire::GetTree {
            bucket_index: leaf_index / BUCKET_LEAF_COUNT,
            known_height: base.map_or(0, |base| base.path.checkpoint.height),
            epoch: epoch.map(|epoch| epoch.0),
            ..Default::default()
        }
    }

    /// Makes `request` ask only for the nodes that differ from this version's. `head` is the newest checkpoint known.
    pub fn add_prefixes(&self, request: &mut wire::GetTree, head: &Checkpoint) {
        request.sibling_prefixes = encode_sibling_prefixes(&self.upper_path);
        if head.height.saturating_sub(self.path.checkpoint.height) >= MIN_PREFIX_HEIGHT_GAP {
            request.leaf_prefixes = encode_leaf_prefixes(&encode_nodes(&self.bucket.get_leaves()));
        }
    }

    /// Applies `tree` to `base`, and checks the result against the signed root.
    pub fn verify(
        environment: &Environment,
        directory: &Directory,
        leaf_index: u32,
        base: Option<&Self>,
        tree: &wire::Tree,
    ) -> Result<Self, Rejection> {
        let checkpoint = verify_checkpoint(environment, directory, tree.checkpoint.as_ref())?;
        let bucket = match (tree.is_whole_bucket, base) {
            (true, _) => decode_bucket(environment, &tree.leaves)?,
            (false, Some(base)) => apply_changes(base.bucket.clone(), &tree.changes)?,
            (false, None) => return Err(Rejection::malformed("tree data has changes, expected a whole bucket")),
        };
        let upper_path = match tree.path_changes.as_ref().zip(base) {
            Some((changes, base)) => changes.apply_to(&base.upper_path)?,
            None => Bytes::copy_from_slice(&tree.upper_path),
        };
        let offset = leaf_index % BUCKET_LEAF_COUNT;
        let decoded_path = UpperPath::from_bytes(&upper_path).map_err(reject_tree_data)?;
        let path = bucket.join_path(offset, &decoded_path, checkpoint.root).map_err(reject_tree_data)?;
        if path.get_leaf_index() != leaf_index {
            return Err(Rejection::malformed("tree data is for another bucket"));
        }
        let leaf = bucket.get_leaf(offset).map_err(reject_tree_data)?;
        Ok(Self { path: Arc::new(MemberPath { root: checkpoint.root, path, leaf, checkpoint }), bucket, upper_path })
    }

    /// Turns `tree`, which this version was verified from, into a form that needs no base.
    pub fn to_whole_tree(&self, tree: wire::Tree) -> wire::Tree {
        let leaves = encode_nodes(&self.bucket.get_leaves());
        wire::Tree {
            is_whole_bucket: true,
            leaves,
            changes: Vec::new(),
            upper_path: self.upper_path.clone(),
            path_changes: None,
            ..tree
        }
    }
}

fn decode_bucket(environment: &Environment, leaves: &Bytes) -> Result<Bucket, Rejection> {
    environment.cache.buckets.get_or_insert_with(&hash_bytes(leaves), || {
        let leaves = decode_nodes("leaves", leaves)?;
        Bucket::from_leaves(&leaves).map_err(reject_tree_data)
    })
}

fn apply_changes(mut bucket: Bucket, changes: &[wire::NodeChange]) -> Result<Bucket, Rejection> {
    let decode = |change: &wire::NodeChange| {
        TreeNode::from_bytes(&change.value).map(|leaf| (change.index % BUCKET_LEAF_COUNT, leaf))
    };
    bucket.apply_changes(&changes.iter().map(decode).collect::<Result<Vec<_>, _>>()?).map_err(reject_tree_data)?;
    Ok(bucket)
}

/// Checks that a known `head` of the chain does not show `checkpoint` to be outdated at `network_time`.
pub(crate) fn check_newest_root(
    checkpoint: &Checkpoint,
    head: &Checkpoint,
    network_time: Timestamp,
) -> Result<(), Rejection> {
    if head.height <= checkpoint.height || network_time < checkpoint.time + MAX_CHECKPOINT_LAG {
        return Ok(());
    }
    Err(Rejection::malformed(format!(
        "the newest root has height {}, expected at least {}",
        checkpoint.height, head.height
    )))
}

/// Checks that `checkpoint` gives the root of `epoch`, as far as `successor` and a known `head` of the chain show.
/// A proof against any other root would set its sender apart.
pub(crate) fn check_epoch_root(
    epoch: Epoch,
    checkpoint: &Checkpoint,
    successor: &[u8],
    head: &Checkpoint,
) -> Result<(), Rejection> {
    let is_last = match successor {
        [] => head.height <= checkpoint.height,
        encoded => {
            let successor = Checkpoint::decode(encoded)?;
            successor.previous_hash == checkpoint.hash && !successor.precedes_epoch(epoch)
        }
    };
    let is_superseded = head.height > checkpoint.height && head.precedes_epoch(epoch);
    if checkpoint.precedes_epoch(epoch) && is_last && !is_superseded {
        return Ok(());
    }
    Err(Rejection::malformed(format!(
        "the checkpoint at height {} is not the root of epoch {epoch}",
        checkpoint.height
    )))
}
