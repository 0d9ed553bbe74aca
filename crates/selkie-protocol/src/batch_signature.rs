//! One signature for a batch of statements: it signs their Merkle root, and each statement carries its path.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::{Hash, PublicKey, RelayKeys, hash_parts, take_prefix, wire};

const MAX_PATH_LENGTH: usize = 8;
const MAX_BATCH_STATEMENTS: usize = 1 << MAX_PATH_LENGTH;
/// The checker remembers between one and two times this many signatures.
const CHECKER_GENERATION_SIZE: usize = 14_000;
/// The slots of a relay's [`NodeCache`], 97 bytes each.
const RELAY_NODE_SLOT_COUNT: usize = 4096;
/// The sibling of the last node of a level with an odd length.
const PADDING: Hash = [0; 32];

/// Keyed BLAKE3 separates inner nodes from statements at no cost in input length.
fn hash_children(children: &[Hash; 2]) -> Hash {
    blake3::keyed_hash(b"selkie batch signature node v1\0\0", children.as_flattened()).into()
}

/// A direct-mapped cache of [`hash_children`]. The paths of one batch share their upper nodes.
#[derive(Debug, Default)]
struct NodeCache(Vec<Option<([Hash; 2], Hash)>>);

impl NodeCache {
    fn hash_children(&mut self, children: [Hash; 2]) -> Hash {
        let index = usize::from(u16::from_le_bytes(take_prefix(&children[0]))) % RELAY_NODE_SLOT_COUNT;
        match self.0.get_mut(index) {
            Some(Some((cached_children, parent))) if *cached_children == children => *parent,
            Some(slot) => slot.insert((children, hash_children(&children))).1,
            None => hash_children(&children),
        }
    }

    /// Bit `i` of `index` says whether the path's node at height `i` is a right child.
    fn compute_root(&mut self, leaf: Hash, index: u32, siblings: &[Hash]) -> Hash {
        siblings.iter().enumerate().fold(leaf, |node, (height, &sibling)| {
            self.hash_children(if index >> height & 1 == 0 { [node, sibling] } else { [sibling, node] })
        })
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
        if let Some(cache_key) = compute_cache_key(&keys.public_key(), &level[0], &signature) {
            checker.remember(cache_key);
        }
        signatures.extend((0..batch.len()).map(|index| {
            let siblings: Vec<Hash> =
                levels.iter().enumerate().map(|(depth, nodes)| nodes[(index >> depth) ^ 1]).collect();
            wire::BatchSignature {
                index: index as u32,
                path: siblings.into_flattened().into(),
                signature: signature.clone(),
            }
        }));
    }
    signatures
}

/// The key covers the signature bytes. Otherwise a store could accept, and pass on, a vote that only it finds valid.
/// A `signature` of the wrong length has none.
fn compute_cache_key(signer: &PublicKey, root: &Hash, signature: &[u8]) -> Option<Hash> {
    let ([first_half, second_half], []) = signature.as_chunks() else { return None };
    Some(blake3::keyed_hash(signer.as_bytes(), [*root, *first_half, *second_half].as_flattened()).into())
}

/// Verifies batch signatures, and remembers the recent ones so that each batch costs one Ed25519 verification.
#[derive(Debug, Default)]
pub struct SignatureChecker {
    /// The current generation of verified signatures, then the previous one.
    generations: Mutex<[HashSet<Hash>; 2]>,
    nodes: Mutex<NodeCache>,
}

impl SignatureChecker {
    /// A checker for a relay, which sees many statements of each batch. It takes 400 KB more than the default.
    pub fn with_node_cache() -> Self {
        Self { nodes: NodeCache(vec![None; RELAY_NODE_SLOT_COUNT]).into(), ..Self::default() }
    }

    /// Whether `signer` has signed a batch that contains `statement`.
    pub(crate) fn has_signed(
        &self,
        signer: &PublicKey,
        statement: Hash,
        signature: Option<&wire::BatchSignature>,
    ) -> bool {
        let Some(wire::BatchSignature { index, path, signature }) = signature else { return false };
        let (siblings, []) = path.as_chunks() else { return false };
        if siblings.len() > MAX_PATH_LENGTH || index >> siblings.len() != 0 {
            return false;
        }
        let root = self.nodes.lock().compute_root(statement, *index, siblings);
        let Some(cache_key) = compute_cache_key(signer, &root, signature) else { return false };
        if self.generations.lock().iter().any(|generation| generation.contains(&cache_key)) {
            return true;
        }
        let is_valid = signer.has_signed(&hash_root(&root), signature);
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
        let (keys, checker) = (RelayKeys::from_seed(&[1; 32]), SignatureChecker::with_node_cache());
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
}
