//! The wire form of a list of tree nodes: 32 bytes each.

use bytes::Bytes;
use selkie_protocol::{Rejection, split_chunks};
use selkie_rln::TreeNode;

pub fn encode_nodes(nodes: &[TreeNode]) -> Bytes {
    nodes.iter().map(|node| *node.as_bytes()).collect::<Vec<_>>().into_flattened().into()
}

pub fn decode_nodes(name: &str, bytes: &[u8]) -> Result<Vec<TreeNode>, Rejection> {
    split_chunks::<32>(name, bytes)?.iter().map(|chunk| Ok(TreeNode::from_bytes(chunk)?)).collect()
}
