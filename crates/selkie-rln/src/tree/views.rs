//! The parts of the membership tree that the registry, a relay and a phone hold.

use std::fmt;

use super::path::Path;
use super::snapshot;
use super::subtree::Subtree;
use super::{
    ALL_LEVELS, BUCKET_COUNT, BUCKET_LEAF_COUNT, BUCKET_LEVELS, Membership, MerklePath, TreeError, UPPER_LEVELS,
    UpperPath,
};
use crate::{MerkleRoot, TreeNode};

macro_rules! define_view {
    ($(#[$doc:meta])* $type:ident, $levels:expr) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub struct $type(Subtree<Membership>);

        impl $type {
            /// Returns the value whose leaves are all empty.
            pub fn new() -> Self {
                Self(Subtree::new($levels))
            }

            /// Returns a snapshot with the inner nodes: 37 bytes a leaf if the leaves are contiguous.
            pub fn to_bytes(&self) -> Vec<u8> {
                snapshot::encode_snapshot(&self.0)
            }

            /// Loads a snapshot without hashing its nodes. A checksum detects corruption, but not forgery: build the
            /// value from its lowest nodes if the source is not trusted.
            pub fn from_trusted_bytes(bytes: &[u8]) -> Result<Self, TreeError> {
                snapshot::decode_snapshot($levels, bytes).map(Self)
            }
        }

        impl Default for $type {
            fn default() -> Self {
                Self::new()
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.debug_struct(stringify!($type)).field("root", &self.get_root()).finish_non_exhaustive()
            }
        }
    };
}

/// Defines the accessors of the levels above the buckets, which the whole tree and the upper tree have in common.
macro_rules! define_upper_accessors {
    ($($type:ident),+) => {$(
        impl $type {
            /// Returns the root of the membership tree.
            pub fn get_root(&self) -> MerkleRoot {
                self.0.get_root().into()
            }

            /// Returns the root of one bucket.
            pub fn get_bucket_root(&self, bucket_index: u32) -> Result<TreeNode, TreeError> {
                Ok(self.0.get_descendant(UPPER_LEVELS.start, bucket_index)?.get_root())
            }

            /// Returns the roots of the buckets in order, up to the last one that is not empty.
            pub fn get_bucket_roots(&self) -> Vec<TreeNode> {
                self.0.get_nodes(UPPER_LEVELS.start)
            }

            /// Returns the path from one bucket's root to the root of the tree.
            pub fn get_upper_path(&self, bucket_index: u32) -> Result<UpperPath, TreeError> {
                let siblings = self.0.get_siblings(UPPER_LEVELS.start, bucket_index)?;
                Ok(UpperPath(Path { index: bucket_index, siblings }))
            }
        }
    )+};
}

define_view! {
    /// The whole tree. `clone` takes constant time.
    MerkleTree, ALL_LEVELS
}
define_view! {
    /// The levels above the buckets. `clone` takes constant time.
    UpperTree, UPPER_LEVELS
}
define_view! {
    /// An aligned subtree of [`BUCKET_LEAF_COUNT`] leaves, addressed by their offset in it. `clone` takes constant time.
    Bucket, BUCKET_LEVELS
}
define_upper_accessors!(MerkleTree, UpperTree);

impl MerkleTree {
    /// Builds the tree that starts with `leaves`, on all cores.
    pub fn from_leaves(leaves: &[TreeNode]) -> Result<Self, TreeError> {
        Subtree::from_nodes(ALL_LEVELS, leaves).map(Self)
    }

    /// Builds the tree that starts with `buckets`, and hashes only the levels above them.
    pub fn from_buckets(buckets: Vec<Bucket>) -> Result<Self, TreeError> {
        let mut subtrees = buckets.into_iter().map(|bucket| bucket.0);
        let tree = Subtree::from_descendants(ALL_LEVELS, BUCKET_LEVELS.end, &mut subtrees);
        subtrees.next().map_or(Ok(Self(tree)), |_| Err(TreeError::IndexOutOfRange { capacity: BUCKET_COUNT }))
    }

    /// Sets leaves by index, as if one at a time. [`TreeNode::EMPTY_LEAF`] removes a member.
    pub fn apply_changes(&mut self, changes: &[(u32, TreeNode)]) -> Result<(), TreeError> {
        self.0.apply_changes(changes)
    }

    /// Returns one leaf.
    pub fn get_leaf(&self, leaf_index: u32) -> Result<TreeNode, TreeError> {
        Ok(self.0.get_descendant(0, leaf_index)?.get_root())
    }

    /// Returns the leaves in order, up to the last one that is not empty.
    pub fn get_leaves(&self) -> Vec<TreeNode> {
        self.0.get_nodes(0)
    }

    /// Returns the path from one leaf to the root.
    pub fn get_path(&self, leaf_index: u32) -> Result<MerklePath, TreeError> {
        Ok(MerklePath(Path { index: leaf_index, siblings: self.0.get_siblings(0, leaf_index)? }))
    }

    /// Returns one bucket, which shares its nodes with this tree.
    pub fn get_bucket(&self, bucket_index: u32) -> Result<Bucket, TreeError> {
        self.0.get_descendant(BUCKET_LEVELS.end, bucket_index).map(Bucket)
    }
}

impl UpperTree {
    /// Builds the tree whose first buckets have `bucket_roots` and whose other buckets are empty.
    pub fn from_bucket_roots(bucket_roots: &[TreeNode]) -> Result<Self, TreeError> {
        Subtree::from_nodes(UPPER_LEVELS, bucket_roots).map(Self)
    }

    /// Sets bucket roots by bucket index, as if one at a time.
    pub fn apply_changes(&mut self, changes: &[(u32, TreeNode)]) -> Result<(), TreeError> {
        self.0.apply_changes(changes)
    }
}

impl Bucket {
    /// Builds the bucket that starts with `leaves`.
    pub fn from_leaves(leaves: &[TreeNode]) -> Result<Self, TreeError> {
        Subtree::from_nodes(BUCKET_LEVELS, leaves).map(Self)
    }

    /// Sets leaves by offset, as if one at a time. [`TreeNode::EMPTY_LEAF`] removes a member.
    pub fn apply_changes(&mut self, changes: &[(u32, TreeNode)]) -> Result<(), TreeError> {
        self.0.apply_changes(changes)
    }

    /// Returns the bucket's node in the upper tree.
    pub fn get_root(&self) -> TreeNode {
        self.0.get_root()
    }

    /// Returns one leaf.
    pub fn get_leaf(&self, offset: u32) -> Result<TreeNode, TreeError> {
        Ok(self.0.get_descendant(0, offset)?.get_root())
    }

    /// Returns the leaves in order, up to the last one that is not empty.
    pub fn get_leaves(&self) -> Vec<TreeNode> {
        self.0.get_nodes(0)
    }

    /// Returns the whole path of the leaf at `offset`, after checking that `upper_path` leads to `expected_root`.
    pub fn join_path(
        &self,
        offset: u32,
        upper_path: &UpperPath,
        expected_root: MerkleRoot,
    ) -> Result<MerklePath, TreeError> {
        let mut siblings = self.0.get_siblings(0, offset)?;
        if upper_path.compute_root(self.get_root()) != expected_root {
            return Err(TreeError::RootMismatch);
        }
        siblings.extend(&upper_path.0.siblings);
        Ok(MerklePath(Path { index: upper_path.get_bucket_index() * BUCKET_LEAF_COUNT + offset, siblings }))
    }
}
