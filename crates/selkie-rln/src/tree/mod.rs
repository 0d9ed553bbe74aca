//! The membership tree: 2^24 leaves, split into buckets of 1,024.
//!
//! The registry holds a [`MerkleTree`], other relays an [`UpperTree`] over the bucket roots, and a phone one [`Bucket`].
//! All three are persistent: `clone` takes constant time, and versions share the nodes that they have in common.

mod path;
mod snapshot;
pub(crate) mod subtree;
mod views;

use std::ops::Range;
use std::sync::LazyLock;

pub use path::{MerklePath, UpperPath};
pub use views::{Bucket, MerkleTree, UpperTree};

use crate::field::Fr;
use crate::poseidon::PoseidonField;
use crate::{DecodeError, TreeNode};
use subtree::Shape;

/// The number of children of a node at each level, from the leaves up. Arity 8 needs the fewest constraints for each
/// bit of the leaf index; the levels of arity 4 make the bucket and the tree the powers of two that they are.
pub(crate) const ARITIES: [usize; 9] = [8, 8, 4, 4, 8, 8, 8, 8, 4];
const BUCKET_LEVELS: Range<usize> = 0..4;
const UPPER_LEVELS: Range<usize> = BUCKET_LEVELS.end..ARITIES.len();
const ALL_LEVELS: Range<usize> = 0..ARITIES.len();

/// The first byte of encoded paths and snapshots.
const FORMAT_VERSION: u8 = 1;

/// The number of leaves in the tree.
pub const LEAF_COUNT: u32 = count_nodes(ALL_LEVELS);
/// The number of leaves in a bucket. Bucket `b` starts at leaf `b * BUCKET_LEAF_COUNT`.
pub const BUCKET_LEAF_COUNT: u32 = count_nodes(BUCKET_LEVELS);
/// The number of buckets in the tree.
pub const BUCKET_COUNT: u32 = count_nodes(UPPER_LEVELS);

const _: () = assert!(LEAF_COUNT == 1 << 24 && BUCKET_LEAF_COUNT == 1024);

const fn count_nodes(levels: Range<usize>) -> u32 {
    if levels.start == levels.end {
        1
    } else {
        ARITIES[levels.start] as u32 * count_nodes(levels.start + 1..levels.end)
    }
}

/// Why a tree operation is refused. The tree is unchanged. Indices are private, so no message contains one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TreeError {
    /// A leaf or bucket index is out of range.
    #[error("index is not below the capacity of {capacity}")]
    IndexOutOfRange { capacity: u32 },
    /// A bucket and an upper path do not hash to the expected root.
    #[error("the bucket and its upper path do not hash to the expected root")]
    RootMismatch,
    /// An encoding starts with an unknown version byte.
    #[error("tree format version {0} is not supported")]
    UnsupportedVersion(u8),
    /// A snapshot is truncated, damaged or of another part of the tree.
    #[error("the tree snapshot is corrupt")]
    CorruptSnapshot,
    /// An encoding has the wrong length or a non-canonical node.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// Returns what follows the version byte of an encoding, which is nothing if `bytes` is empty.
fn strip_version(bytes: &[u8]) -> Result<&[u8], TreeError> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, rest)) => Ok(rest),
        Some((&version, _)) => Err(TreeError::UnsupportedVersion(version)),
        None => Ok(bytes),
    }
}

/// The shape of the membership tree.
#[derive(Clone)]
struct Membership;

impl Shape for Membership {
    type Node = TreeNode;
    const ARITIES: &[usize] = &ARITIES;

    fn hash_children(children: &[TreeNode]) -> TreeNode {
        TreeNode::from_scalar(Fr::hash_elements(&children.iter().map(|&child| child.into()).collect::<Vec<_>>()))
    }

    fn get_empty_node(level: usize) -> TreeNode {
        static NODES: LazyLock<Vec<TreeNode>> = LazyLock::new(|| Membership::compute_empty_nodes(TreeNode::EMPTY_LEAF));
        NODES[level]
    }
}
