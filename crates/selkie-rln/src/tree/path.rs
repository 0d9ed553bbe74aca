//! Authentication paths and their encoding.

use std::fmt;
use std::ops::Range;

use super::subtree::{Shape, check_index};
use super::{
    ALL_LEVELS, ARITIES, BUCKET_LEAF_COUNT, FORMAT_VERSION, Membership, TreeError, UPPER_LEVELS, strip_version,
};
use crate::field::SCALAR_BYTES;
use crate::{Commitment, DecodeError, MerkleRoot, TreeNode};

const HEADER_BYTES: usize = 1 + size_of::<u32>();

/// The siblings of a node and of its ancestors, lowest level first and in order within a level.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Path {
    pub index: u32,
    pub siblings: Vec<TreeNode>,
}

impl Path {
    fn encode(&self) -> Vec<u8> {
        let header = [FORMAT_VERSION].into_iter().chain(self.index.to_le_bytes());
        header.chain(self.siblings.iter().flat_map(|sibling| *sibling.as_bytes())).collect()
    }

    fn decode(name: &'static str, levels: Range<usize>, bytes: &[u8]) -> Result<Self, TreeError> {
        let sibling_count: usize = ARITIES[levels.clone()].iter().map(|arity| arity - 1).sum();
        let (expected, actual) = (HEADER_BYTES + sibling_count * SCALAR_BYTES, bytes.len());
        let Some((&index, siblings)) = strip_version(bytes)?.split_first_chunk().filter(|_| actual == expected) else {
            return Err(DecodeError::Length { name, expected, actual }.into());
        };
        let index = u32::from_le_bytes(index);
        check_index(index, Membership::get_capacity(levels))?;
        Ok(Self { index, siblings: siblings.chunks(SCALAR_BYTES).map(TreeNode::from_bytes).collect::<Result<_, _>>()? })
    }
}

impl fmt::Debug for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// The path from a leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerklePath(pub(super) Path);

impl MerklePath {
    /// Reads the format that [`to_bytes`](Self::to_bytes) writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TreeError> {
        Path::decode("Merkle path", ALL_LEVELS, bytes).map(Self)
    }

    /// Returns a version byte, the leaf index (32 bits, little-endian) and 51 siblings.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.encode()
    }

    /// Returns the index of the leaf, which identifies the member.
    pub fn get_leaf_index(&self) -> u32 {
        self.0.index
    }

    /// Returns the index of the bucket that holds the leaf.
    pub fn get_bucket_index(&self) -> u32 {
        self.0.index / BUCKET_LEAF_COUNT
    }

    /// Returns the root of the tree that has `commitment` at this path.
    pub fn compute_root(&self, commitment: Commitment) -> MerkleRoot {
        self.fold(commitment.into(), |_| {})
    }

    /// Returns the root above `leaf`, and reports the children of each ancestor to `visit_children`.
    pub(crate) fn fold(&self, leaf: TreeNode, visit_children: impl FnMut(&[TreeNode])) -> MerkleRoot {
        Membership::fold_path(ALL_LEVELS, self.0.index, leaf, &self.0.siblings, visit_children).into()
    }
}

/// The path from a bucket's root to the root of the tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpperPath(pub(super) Path);

impl UpperPath {
    /// Reads the format that [`to_bytes`](Self::to_bytes) writes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TreeError> {
        Path::decode("upper path", UPPER_LEVELS, bytes).map(Self)
    }

    /// Returns a version byte, the bucket index (32 bits, little-endian) and 31 siblings.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.encode()
    }

    /// Returns the index of the bucket.
    pub fn get_bucket_index(&self) -> u32 {
        self.0.index
    }

    /// Returns the root of the tree that has `bucket_root` at this path.
    pub fn compute_root(&self, bucket_root: TreeNode) -> MerkleRoot {
        Membership::fold_path(UPPER_LEVELS, self.0.index, bucket_root, &self.0.siblings, |_| {}).into()
    }
}
