//! The wire form of a list of tree nodes: 32 bytes each.

use bytes::Bytes;
use selkie_rln::TreeNode;

use crate::{Rejection, split_chunks};

/// Encodes a bucket's leaves, or bucket roots.
pub fn encode_nodes(nodes: &[TreeNode]) -> Bytes {
    nodes.iter().map(|node| *node.as_bytes()).collect::<Vec<_>>().into_flattened().into()
}

/// Validates the wire field `name`.
pub fn decode_nodes(name: &str, bytes: &[u8]) -> Result<Vec<TreeNode>, Rejection> {
    split_chunks::<32>(name, bytes)?.iter().map(|chunk| Ok(TreeNode::from_bytes(chunk)?)).collect()
}
