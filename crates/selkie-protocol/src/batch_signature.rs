//! One signature for a batch of statements: it signs their Merkle root, and each statement carries its path.

use std::collections::HashSet;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Hash, PublicKey, RelayKeys, hash_parts, take_prefix, wire};

const SIGNATURE_BYTES: usize = 64;
const MAX_PATH_LENGTH: usize = 8;
/// Each doubling halves the signatures to verify, but adds 32 bytes to every copy of every statement's path.
/// `journal/cost.md` has the comparison.
const MAX_BATCH_STATEMENTS: usize = 32;
const _: () = assert!(MAX_BATCH_STATEMENTS <= 1 << MAX_PATH_LENGTH);
/// The checker remembers between one and two times this many signatures.
const CHECKER_GENERATION_SIZE: usize = 14_000;
/// The slots of a relay's [`TreeCache`], with up to 2 KiB each.
const RELAY_TREE_SLOT_COUNT: usize = 1024;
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

/// A statement's way to the root of its batch.
#[derive(Clone, Copy)]
struct Path<'a> {
    statement: Hash,
    /// The root has position 1, and the children of position `i` have `2 * i` and `2 * i + 1`.
    position: usize,
    siblings: &'a [Hash],
}

impl Path<'_> {
    /// Calls `visit` with the position, node and sibling at each height, and returns the root.
    fn compute_root(self, mut visit: impl FnMut(usize, Hash, Hash)) -> Hash {
        self.siblings.iter().enumerate().fold(self.statement, |node, (height, &sibling)| {
            visit(self.position >> height, node, sibling);
            hash_parent(self.position >> height, node, sibling)
        })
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

const _: () = assert!(2 * MAX_BATCH_STATEMENTS <= u64::BITS as usize);

impl VerifiedTree {
    /// The caller verifies `signature` on the root before it keeps the result.
    fn new(signer: [u8; 32], signature: [u8; SIGNATURE_BYTES], path: Path) -> Self {
        let (mut nodes, mut known_positions) = (vec![PADDING; 2 << path.siblings.len()].into_boxed_slice(), 0);
        nodes[1] = path.compute_root(|position, node, sibling| {
            (nodes[position], nodes[position ^ 1]) = (node, sibling);
            known_positions |= 0b11 << (position & !1);
        });
        Self { signer, signature, known_positions, nodes }
    }

    /// Whether `path` leads to the root. It hashes only up to the first known node, and compares the rest.
    fn verify_path(&mut self, path: Path) -> bool {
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

/// A direct-mapped cache of recent batches, by signature. With it, a batch's paths together cost one hash for each.
#[derive(Debug, Default)]
struct TreeCache(Vec<Option<VerifiedTree>>);

impl TreeCache {
    fn get_slot(&mut self, signature: &[u8; SIGNATURE_BYTES]) -> Option<&mut Option<VerifiedTree>> {
        self.0.get_mut(usize::from(u16::from_le_bytes(take_prefix(signature))) % RELAY_TREE_SLOT_COUNT)
    }
}

fn hash_root(root: &Hash) -> Hash {
    hash_parts("selkie batch root v1", &[root])
}

/// Signs `statements`, each a domain-separated hash, and tells `checker` that the signatures are valid.
pub(crate) fn sign_batch(
    keys: &RelayKeys,
    checker: &SignatureChecker,
    statements: &[Hash],
) -> Vec<wire::BatchSignature> {
    let mut signatures = Vec::with_capacity(statements.len());
    for batch in statements.chunks(MAX_BATCH_STATEMENTS) {
        let mut levels = Vec::new();
        let mut level = batch.to_vec();
        while level.len() > 1 {
            level.resize(level.len().next_multiple_of(2), PADDING);
            let parents = level.as_chunks().0.iter().map(hash_children).collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        let signature = keys.sign_digest(&hash_root(&level[0]));
        checker.remember(compute_cache_key(&keys.public_key(), &level[0], &signature));
        let list_siblings =
            |index: usize| levels.iter().enumerate().map(move |(height, nodes)| nodes[(index >> height) ^ 1]);
        let paths = Bytes::from(Vec::from_iter((0..batch.len()).flat_map(list_siblings)).into_flattened());
        let path_bytes = paths.len() / batch.len();
        signatures.extend((0..batch.len()).map(|index| wire::BatchSignature {
            index: index as u32,
            path: paths.slice(index * path_bytes..(index + 1) * path_bytes),
            signature: signature.clone(),
        }));
    }
    signatures
}

/// The key covers the signature bytes. Otherwise a store could accept, and pass on, a vote that only it finds valid.
fn compute_cache_key(signer: &PublicKey, root: &Hash, signature: &[u8]) -> Hash {
    blake3::Hasher::new_keyed(signer.as_bytes()).update(root).update(signature).finalize().into()
}

/// Verifies batch signatures, and remembers the recent ones so that each batch costs one Ed25519 verification.
#[derive(Debug, Default)]
pub struct SignatureChecker {
    /// The current generation of verified signatures, then the previous one.
    generations: Mutex<[HashSet<Hash>; 2]>,
    trees: Mutex<TreeCache>,
}

impl SignatureChecker {
    /// A checker for a relay, which sees many statements of each batch. It takes up to 2 MiB more than the default.
    pub fn with_tree_cache() -> Self {
        let slots = std::iter::repeat_with(|| None).take(RELAY_TREE_SLOT_COUNT);
        Self { trees: TreeCache(slots.collect()).into(), ..Self::default() }
    }

    /// Whether `signer` has signed a batch that contains `statement`.
    pub(crate) fn has_signed(
        &self,
        signer: &PublicKey,
        statement: Hash,
        signature: Option<&wire::BatchSignature>,
    ) -> bool {
        let Some(wire::BatchSignature { index, path, signature }) = signature else { return false };
        let ((siblings, []), Ok(signature)) = (path.as_chunks(), signature[..].try_into()) else { return false };
        if siblings.len() > MAX_PATH_LENGTH || index >> siblings.len() != 0 {
            return false;
        }
        let leaf_count = 1 << siblings.len();
        let path = Path { statement, position: leaf_count + *index as usize, siblings };
        let mut trees = self.trees.lock();
        let Some(slot) = trees.get_slot(signature).filter(|_| (2..=MAX_BATCH_STATEMENTS).contains(&leaf_count)) else {
            drop(trees);
            return self.has_signed_root(signer, &path.compute_root(|_, _, _| {}), signature);
        };
        let is_same_batch = |tree: &&mut VerifiedTree| {
            (&tree.signer, &tree.signature, tree.nodes.len()) == (signer.as_bytes(), signature, 2 * leaf_count)
        };
        if slot.as_mut().filter(is_same_batch).is_some_and(|tree| tree.verify_path(path)) {
            return true;
        }
        let tree = VerifiedTree::new(*signer.as_bytes(), *signature, path);
        let is_valid = self.has_signed_root(signer, &tree.nodes[1], signature);
        if is_valid {
            *slot = Some(tree);
        }
        is_valid
    }

    fn has_signed_root(&self, signer: &PublicKey, root: &Hash, signature: &[u8; SIGNATURE_BYTES]) -> bool {
        let cache_key = compute_cache_key(signer, root, signature);
        if self.generations.lock().iter().any(|generation| generation.contains(&cache_key)) {
            return true;
        }
        let is_valid = signer.has_signed(&hash_root(root), signature);
        if is_valid {
            self.remember(cache_key);
        }
        is_valid
    }

    fn remember(&self, cache_key: Hash) {
        let mut generations = self.generations.lock();
        if generations[0].len() >= CHECKER_GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(cache_key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_nodes_admit_no_other_statement_or_path() {
        let (keys, checker) = (RelayKeys::from_seed(&[1; 32]), SignatureChecker::with_tree_cache());
        let statements: Vec<Hash> = (0..20).map(|index| [index; 32]).collect();
        let signatures = sign_batch(&keys, &SignatureChecker::default(), &statements);
        let has_signed = |statement, signature: &_| checker.has_signed(&keys.public_key(), statement, Some(signature));
        for (&statement, signature) in statements.iter().zip(&signatures) {
            assert!(has_signed(statement, signature));
            assert!(!has_signed([99; 32], signature));
            for byte_index in (31..signature.path.len()).step_by(32) {
                let mut path = signature.path.to_vec();
                path[byte_index] ^= 1;
                assert!(!has_signed(statement, &wire::BatchSignature { path: path.into(), ..signature.clone() }));
            }
        }
    }

    /// A failed check comes first, so that it would leave its nodes behind for the later ones.
    #[test]
    fn cache_changes_no_verdict() {
        let (keys, other_keys) = (RelayKeys::from_seed(&[1; 32]), RelayKeys::from_seed(&[2; 32]));
        let (cached, uncached) = (SignatureChecker::with_tree_cache(), SignatureChecker::default());
        let statements: Vec<Hash> = (0..2 * MAX_BATCH_STATEMENTS as u8 + 3).map(|index| [index; 32]).collect();
        for (&statement, signature) in statements.iter().zip(sign_batch(&keys, &uncached, &statements)) {
            let cases = [
                (&keys, [255; 32], signature.clone(), false),
                (&keys, [255; 32], signature.clone(), false),
                (&keys, statement, wire::BatchSignature { index: signature.index ^ 1, ..signature.clone() }, false),
                (
                    &keys,
                    statement,
                    wire::BatchSignature { path: signature.path.slice(32..), ..signature.clone() },
                    false,
                ),
                (&other_keys, statement, signature.clone(), false),
                (&keys, statement, signature, true),
            ];
            for (signer, statement, signature, expected) in cases {
                for checker in [&cached, &uncached] {
                    assert_eq!(checker.has_signed(&signer.public_key(), statement, Some(&signature)), expected);
                }
            }
        }
    }
}
