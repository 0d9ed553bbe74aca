//! One signature for a batch of statements: it signs their Merkle root, and each statement carries its path.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::{Hash, PublicKey, RelayKeys, hash_parts, wire};

const MAX_PATH_LENGTH: usize = 8;
const MAX_BATCH_STATEMENTS: usize = 1 << MAX_PATH_LENGTH;
/// The checker remembers between one and two times this many signatures.
const CHECKER_GENERATION_SIZE: usize = 14_000;
/// The sibling of the last node of a level with an odd length.
const PADDING: Hash = [0; 32];

/// Keyed BLAKE3 separates inner nodes from statements at no cost in input length.
fn hash_children(left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(b"selkie batch signature node v1\0\0", [*left, *right].as_flattened()).into()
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
            let parents = level.as_chunks().0.iter().map(|[left, right]| hash_children(left, right)).collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        let signature = keys.sign_digest(&hash_root(&level[0]));
        checker.remember(compute_cache_key(&keys.public_key(), &level[0], &signature));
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
fn compute_cache_key(signer: &PublicKey, root: &Hash, signature: &[u8]) -> Hash {
    blake3::Hasher::new_keyed(signer.as_bytes()).update(root).update(signature).finalize().into()
}

/// Verifies batch signatures, and remembers the recent ones so that each batch costs one Ed25519 verification.
#[derive(Debug, Default)]
pub struct SignatureChecker {
    /// The current generation of verified signatures, then the previous one.
    generations: Mutex<[HashSet<Hash>; 2]>,
}

impl SignatureChecker {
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
        let root = siblings.iter().enumerate().fold(statement, |node, (depth, sibling)| match index >> depth & 1 {
            0 => hash_children(&node, sibling),
            _ => hash_children(sibling, &node),
        });
        let cache_key = compute_cache_key(signer, &root, signature);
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
