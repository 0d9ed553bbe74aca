//! The Merkle trees of signed batches, and a cache of the verified ones.

use crate::ed25519::SIGNATURE_BYTES;
use crate::{Hash, PublicKey, take_prefix, wire};

const MAX_PATH_LENGTH: usize = 8;
/// The most leaves in a tree that this relay signs or caches. Each doubling halves the signatures to verify, but adds 32
/// bytes to every copy of every path. `journal/cost.md` has the comparison.
pub(crate) const MAX_LEAF_COUNT: usize = 32;
const _: () = assert!(MAX_LEAF_COUNT <= 1 << MAX_PATH_LENGTH && 2 * MAX_LEAF_COUNT <= u64::BITS as usize);
/// The slots of a relay's [`TreeCache`], with up to 2 KiB each.
const RELAY_SLOT_COUNT: usize = 1024;
/// The sibling of the last node of a level with an odd length.
const PADDING: Hash = [0; 32];

/// Keyed BLAKE3 separates inner nodes from statements at no cost in input length.
fn hash_children(children: &[Hash; 2]) -> Hash {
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

/// A statement, its path to a root and the signature on that root.
#[derive(Clone, Copy)]
pub(crate) struct SignedPath<'a> {
    statement: Hash,
    /// The root has position 1, and the children of position `i` have `2 * i` and `2 * i + 1`.
    position: usize,
    siblings: &'a [Hash],
    pub signature: &'a [u8; SIGNATURE_BYTES],
}

impl<'a> SignedPath<'a> {
    /// Returns `None` if `signature` is malformed.
    pub fn new(statement: Hash, signature: &'a wire::BatchSignature) -> Option<Self> {
        let wire::BatchSignature { index, path, signature } = signature;
        let ((siblings, []), Ok(signature)) = (path.as_chunks(), signature[..].try_into()) else { return None };
        let is_in_range = siblings.len() <= MAX_PATH_LENGTH && index >> siblings.len() == 0;
        is_in_range.then(|| Self { statement, position: 1 << siblings.len() | *index as usize, siblings, signature })
    }

    pub fn compute_root(&self) -> Hash {
        let levels = self.siblings.iter().enumerate();
        levels.fold(self.statement, |node, (height, &sibling)| hash_parent(self.position >> height, node, sibling))
    }

    fn count_positions(&self) -> usize {
        2 << self.siblings.len()
    }
}

/// The nodes of one batch that are known to lead to a root with a valid signature.
#[derive(Debug)]
struct VerifiedTree {
    signer: [u8; 32],
    signature: [u8; SIGNATURE_BYTES],
    /// Bit `i` says whether the node at position `i` is known. If so, its sibling and all above them are too.
    known_positions: u64,
    nodes: Box<[Hash]>,
}

impl VerifiedTree {
    /// Whether `path` leads to the root. It hashes only up to the first known node, and compares the rest.
    fn verify_path(&mut self, path: SignedPath) -> bool {
        let (mut position, mut node, mut new_positions) = (path.position, path.statement, 0);
        for &sibling in path.siblings {
            if self.known_positions >> position & 1 == 0 {
                (self.nodes[position], self.nodes[position ^ 1]) = (node, sibling);
                new_positions |= 0b11 << (position & !1);
                node = hash_parent(position, node, sibling);
            } else if self.nodes[position] == node && self.nodes[position ^ 1] == sibling {
                node = self.nodes[position / 2];
            } else {
                return false;
            }
            position /= 2;
        }
        let is_valid = node == self.nodes[1];
        if is_valid {
            self.known_positions |= new_positions;
        }
        is_valid
    }
}

/// A direct-mapped cache of recent batches, by signature. With it, a batch's paths cost one hash each on average.
/// The default has no slots.
#[derive(Debug, Default)]
pub(crate) struct TreeCache(Vec<Option<VerifiedTree>>);

impl TreeCache {
    pub fn for_relay() -> Self {
        Self(std::iter::repeat_with(|| None).take(RELAY_SLOT_COUNT).collect())
    }

    /// Whether `path` leads to a cached root that `signer` has signed with the same signature.
    pub fn verify_path(&mut self, signer: &PublicKey, path: SignedPath) -> bool {
        let Some(Some(tree)) = self.get_slot(path) else { return false };
        (&tree.signer, &tree.signature, tree.nodes.len()) == (signer.as_bytes(), path.signature, path.count_positions())
            && tree.verify_path(path)
    }

    /// Caches the batch of `path`, on whose `root` the signature of `signer` has been verified.
    pub fn insert_root(&mut self, signer: &PublicKey, path: SignedPath, root: Hash) {
        if let Some(slot) = self.get_slot(path) {
            let nodes = vec![root; path.count_positions()].into();
            *slot = Some(VerifiedTree {
                signer: *signer.as_bytes(),
                signature: *path.signature,
                known_positions: 0,
                nodes,
            });
        }
    }

    fn get_slot(&mut self, path: SignedPath) -> Option<&mut Option<VerifiedTree>> {
        let index = usize::from(u16::from_le_bytes(take_prefix(path.signature))) % RELAY_SLOT_COUNT;
        self.0.get_mut(index).filter(|_| !path.siblings.is_empty() && path.count_positions() <= 2 * MAX_LEAF_COUNT)
    }
}
