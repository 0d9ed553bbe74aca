//! Finds what has changed in a phone's part of the tree from short prefixes of the nodes that it holds, so that a relay
//! needs no old version. A changed node that keeps its prefix is missed, which the phone's check of the root detects.

use bytes::Bytes;
use selkie_rln::{BUCKET_LEAF_COUNT, TreeNode};

use crate::{Rejection, split_chunks, wire};

const NODE_BYTES: usize = 32;
const SIBLING_PREFIX_BYTES: usize = 4;
/// Short enough for a request before admission. One in 65,536 changed leaves keeps its prefix.
const LEAF_PREFIX_BYTES: usize = 2;

type Node = [u8; NODE_BYTES];

/// Returns the siblings of an encoded upper path, which follow its header.
fn get_siblings(upper_path: &[u8]) -> &[Node] {
    upper_path.as_rchunks().1
}

/// Continues `leaves` with empty leaves to the size of a bucket.
fn pad_leaves(leaves: &[Node]) -> impl Iterator<Item = &Node> {
    leaves.iter().chain(std::iter::repeat(TreeNode::EMPTY_LEAF.as_bytes())).take(BUCKET_LEAF_COUNT as usize)
}

fn encode_prefixes<'a>(nodes: impl IntoIterator<Item = &'a Node>, prefix_bytes: usize) -> Bytes {
    nodes.into_iter().flat_map(|node| &node[..prefix_bytes]).copied().collect()
}

/// Returns the nodes that do not start with their prefix in the field `name`, and their indices.
fn list_changed<'a, const PREFIX_BYTES: usize>(
    name: &str,
    prefixes: &[u8],
    nodes: Vec<&'a Node>,
) -> Result<Vec<(u32, &'a Node)>, Rejection> {
    let prefixes = split_chunks::<PREFIX_BYTES>(name, prefixes)?;
    if prefixes.len() != nodes.len() {
        return Err(Rejection::malformed(format!("{name} has {} prefixes, expected {}", prefixes.len(), nodes.len())));
    }
    Ok((0..).zip(nodes).filter(|(index, node)| !node.starts_with(&prefixes[*index as usize])).collect())
}

/// Returns `GetTree.sibling_prefixes` for an encoded upper path.
pub fn encode_sibling_prefixes(upper_path: &[u8]) -> Bytes {
    encode_prefixes(get_siblings(upper_path), SIBLING_PREFIX_BYTES)
}

/// Returns `GetTree.leaf_prefixes` for a bucket's encoded leaves.
pub fn encode_leaf_prefixes(leaves: &[u8]) -> Bytes {
    encode_prefixes(pad_leaves(leaves.as_chunks().0), LEAF_PREFIX_BYTES)
}

impl wire::GetTree {
    /// Returns the siblings of the encoded `upper_path` that differ from `sibling_prefixes`.
    pub fn compute_path_changes(&self, upper_path: &[u8]) -> Result<wire::PathChanges, Rejection> {
        let siblings = get_siblings(upper_path).iter().collect();
        let changed = list_changed::<SIBLING_PREFIX_BYTES>("sibling_prefixes", &self.sibling_prefixes, siblings)?;
        Ok(wire::PathChanges {
            mask: changed.iter().map(|(index, _)| 1 << index).sum(),
            siblings: changed.iter().flat_map(|(_, sibling)| **sibling).collect(),
        })
    }

    /// Returns those of the requested bucket's encoded `leaves` that differ from `leaf_prefixes`.
    pub fn compute_leaf_changes(&self, leaves: &[u8]) -> Result<Vec<wire::NodeChange>, Rejection> {
        let leaves = pad_leaves(leaves.as_chunks().0).collect();
        let changed = list_changed::<LEAF_PREFIX_BYTES>("leaf_prefixes", &self.leaf_prefixes, leaves)?;
        let first_index = self.bucket_index.saturating_mul(BUCKET_LEAF_COUNT);
        Ok(changed.into_iter().map(|(offset, leaf)| wire::NodeChange::new(first_index | offset, leaf)).collect())
    }
}

impl wire::NodeChange {
    /// Returns the change that sets the node at `index` to `value`.
    pub fn new(index: u32, value: &Node) -> Self {
        Self { index, value: Bytes::copy_from_slice(value), ..Self::default() }
    }
}

impl wire::PathChanges {
    /// Returns the encoded `upper_path` with these changes.
    pub fn apply_to(&self, upper_path: &[u8]) -> Result<Bytes, Rejection> {
        let mut path = upper_path.to_vec();
        let held = path.as_rchunks_mut::<NODE_BYTES>().1;
        let siblings = split_chunks::<NODE_BYTES>("siblings", &self.siblings)?;
        if siblings.len() != self.mask.count_ones() as usize || self.mask.unbounded_shr(held.len() as u32) != 0 {
            return Err(Rejection::malformed(format!("mask does not select {} siblings of the path", siblings.len())));
        }
        let selected = (0..).zip(held).filter(|(index, _)| self.mask.unbounded_shr(*index) & 1 == 1);
        selected.zip(siblings).for_each(|((_, held), sibling)| *held = *sibling);
        Ok(path.into())
    }
}

#[cfg(test)]
mod tests {
    use selkie_rln::UpperTree;

    use super::*;
    use crate::RejectionCode;

    fn create_node(byte: u8) -> TreeNode {
        TreeNode::from_bytes(&[byte; NODE_BYTES]).unwrap()
    }

    #[test]
    fn path_changes_hold_only_the_changed_siblings() {
        let mut tree = UpperTree::from_bucket_roots(&[1, 2, 3].map(create_node)).unwrap();
        let held_path = tree.get_upper_path(1).unwrap().to_bytes();
        tree.apply_changes(&[(1, create_node(4)), (2, create_node(5)), (16_383, create_node(6))]).unwrap();
        let path = tree.get_upper_path(1).unwrap().to_bytes();
        let request = wire::GetTree { sibling_prefixes: encode_sibling_prefixes(&held_path), ..Default::default() };
        let changes = request.compute_path_changes(&path).unwrap();
        assert_eq!((changes.mask, changes.apply_to(&held_path).unwrap()), (1 << 1 | 1 << 30, path.into()));
    }

    #[test]
    fn leaf_changes_include_added_and_removed_leaves() {
        let [short, long] = [&[1, 2][..], &[1, 3, 4]].map(|bytes| bytes.iter().flat_map(|&byte| [byte; 32]).collect());
        let list_changes = |held: &Vec<u8>, leaves: &Vec<u8>| {
            let request =
                wire::GetTree { bucket_index: 1, leaf_prefixes: encode_leaf_prefixes(held), ..Default::default() };
            let changes = request.compute_leaf_changes(leaves).unwrap();
            changes
                .iter()
                .map(|change| (change.index, TreeNode::from_bytes(&change.value).unwrap()))
                .collect::<Vec<_>>()
        };
        assert_eq!(list_changes(&short, &long), [(1025, create_node(3)), (1026, create_node(4))]);
        assert_eq!(list_changes(&long, &short), [(1025, create_node(2)), (1026, TreeNode::EMPTY_LEAF)]);
    }

    #[test]
    fn wrong_lengths_and_masks_are_malformed() {
        let path = UpperTree::new().get_upper_path(0).unwrap().to_bytes();
        let request = wire::GetTree {
            sibling_prefixes: vec![0; 8].into(),
            leaf_prefixes: vec![0; 3].into(),
            ..Default::default()
        };
        let apply =
            |mask, byte_count| wire::PathChanges { mask, siblings: vec![0; byte_count].into() }.apply_to(&path).err();
        let errors = [request.compute_path_changes(&path).err(), request.compute_leaf_changes(&[]).err()];
        for error in errors.into_iter().chain([apply(1, 0), apply(1, 33), apply(1 << 31, 32)]) {
            assert_eq!(error.unwrap().code, RejectionCode::Malformed);
        }
    }
}
