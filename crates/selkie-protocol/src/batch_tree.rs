//! The Merkle trees of signed batches and of parts.

use crate::{Hash, wire};

const MAX_PATH_LENGTH: usize = 8;
/// The most leaves in a tree that a store or a validator signs. Each doubling halves the signatures, but adds 32 bytes to every path.
pub(crate) const MAX_LEAF_COUNT: usize = 16;
/// The sibling of the last node of a level with an odd length.
pub(crate) const PADDING: Hash = [0; 32];

/// Keyed BLAKE3 separates inner nodes from statements at no cost in input length.
pub(crate) fn hash_children(children: &[Hash; 2]) -> Hash {
    blake3::keyed_hash(b"selkie batch signature node v1\0\0", children.as_flattened()).into()
}

/// Returns the parent of `node`, which is a right child if `position` is odd.
fn hash_parent(position: usize, node: Hash, sibling: Hash) -> Hash {
    hash_children(&if position.is_multiple_of(2) { [node, sibling] } else { [sibling, node] })
}

/// Returns the root over `leaves`, which must not be empty, and their paths one after another.
pub(crate) fn build_tree(leaves: &[Hash]) -> (Hash, Vec<u8>) {
    let (mut levels, mut level) = (Vec::new(), leaves.to_vec());
    while level.len() > 1 {
        level.resize(level.len().next_multiple_of(2), PADDING);
        let parents = level.as_chunks().0.iter().map(hash_children).collect();
        levels.push(std::mem::replace(&mut level, parents));
    }
    let mut siblings = Vec::with_capacity(leaves.len() * levels.len());
    for index in 0..leaves.len() {
        siblings.extend(levels.iter().enumerate().map(|(height, nodes)| nodes[(index >> height) ^ 1]));
    }
    (level[0], siblings.into_flattened())
}

/// The root to which the path of `signature` leads from `statement`, or `None` if the path is malformed.
pub(crate) fn compute_root(statement: Hash, signature: &wire::BatchSignature) -> Option<Hash> {
    follow_path(statement, signature.index, &signature.path)
}

/// The root to which `path` leads from the `leaf` with `index`, or `None` if the path is malformed.
pub(crate) fn follow_path(leaf: Hash, index: u32, path: &[u8]) -> Option<Hash> {
    let ((siblings, rest), index) = (path.as_chunks(), index as usize);
    let is_valid = rest.is_empty() && siblings.len() <= MAX_PATH_LENGTH && index >> siblings.len() == 0;
    let levels = siblings.iter().enumerate();
    is_valid.then(|| levels.fold(leaf, |node, (height, &sibling)| hash_parent(index >> height, node, sibling)))
}
