//! The snapshot format: a version byte, the lowest and highest level, the nodes in pre-order and a BLAKE3 checksum.

use std::ops::Range;

use super::subtree::Subtree;
use super::{FORMAT_VERSION, Membership, TreeError, strip_version};
use crate::TreeNode;
use crate::field::SCALAR_BYTES;

pub(super) fn encode_snapshot(subtree: &Subtree<Membership>) -> Vec<u8> {
    let mut bytes = vec![FORMAT_VERSION];
    bytes.extend(encode_levels(subtree.get_levels()));
    subtree.visit_preorder(&mut |node| bytes.extend(node.as_bytes()));
    bytes.extend(*blake3::hash(&bytes[1..]).as_bytes());
    bytes
}

pub(super) fn decode_snapshot(levels: Range<usize>, bytes: &[u8]) -> Result<Subtree<Membership>, TreeError> {
    let mut nodes = strip_version(bytes)?
        .split_last_chunk::<{ blake3::OUT_LEN }>()
        .filter(|(content, checksum)| blake3::hash(content) == **checksum)
        .and_then(|(content, _)| content.strip_prefix(&encode_levels(levels.clone())))
        .ok_or(TreeError::CorruptSnapshot)?
        .chunks(SCALAR_BYTES);
    let read_node = &mut || Ok::<_, TreeError>(TreeNode::from_bytes(nodes.next().ok_or(TreeError::CorruptSnapshot)?)?);
    let subtree = Subtree::from_preorder(levels, read_node)?;
    if nodes.next().is_none() { Ok(subtree) } else { Err(TreeError::CorruptSnapshot) }
}

fn encode_levels(levels: Range<usize>) -> [u8; 2] {
    [levels.start as u8, levels.end as u8]
}
