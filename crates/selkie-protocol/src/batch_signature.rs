//! One signature for a batch of statements: it signs their Merkle root, and each statement carries its path.

use std::collections::HashSet;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::batch_tree::{MAX_LEAF_COUNT, SignedPath, TreeCache, build_tree};
use crate::ed25519::{SignedDigest, verify_signatures};
use crate::{Hash, PublicKey, RelayKeys, hash_parts, wire};

/// The checker remembers between one and two times this many signatures.
const CHECKER_GENERATION_SIZE: usize = 14_000;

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
    for batch in statements.chunks(MAX_LEAF_COUNT) {
        let (root, paths) = build_tree(batch);
        let (paths, signature) = (Bytes::from(paths), keys.sign_digest(&hash_root(&root)));
        checker.remember(compute_cache_key(&keys.public_key(), &root, &signature));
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

/// The state of one statement's verification.
pub(crate) enum SignatureCheck<'a> {
    Valid,
    Invalid,
    /// Valid if the root's signature is, which is then remembered under the cache key.
    Pending(SignedDigest<'a>, Hash),
}

impl SignatureCheck<'_> {
    pub fn is_valid(&self) -> bool {
        matches!(self, Self::Valid)
    }

    fn get_pending(&self) -> Option<(&SignedDigest<'_>, Hash)> {
        if let Self::Pending(claim, cache_key) = self { Some((claim, *cache_key)) } else { None }
    }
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
        Self { trees: TreeCache::for_relay().into(), ..Self::default() }
    }

    /// Whether `signer` has signed a batch that contains `statement`.
    pub(crate) fn has_signed(
        &self,
        signer: &PublicKey,
        statement: Hash,
        signature: Option<&wire::BatchSignature>,
    ) -> bool {
        let mut checks = [self.start_check(signer, statement, signature)];
        self.finish_checks(&mut checks);
        checks[0].is_valid()
    }

    /// The part of [`Self::has_signed`] that needs no Ed25519 verification.
    pub(crate) fn start_check<'a>(
        &self,
        signer: &'a PublicKey,
        statement: Hash,
        signature: Option<&wire::BatchSignature>,
    ) -> SignatureCheck<'a> {
        let Some(path) = signature.and_then(|signature| SignedPath::new(statement, signature)) else {
            return SignatureCheck::Invalid;
        };
        if self.trees.lock().verify_path(signer, path) {
            return SignatureCheck::Valid;
        }
        let root = path.compute_root();
        let cache_key = compute_cache_key(signer, &root, path.signature);
        if self.generations.lock().iter().any(|generation| generation.contains(&cache_key)) {
            self.trees.lock().insert_root(signer, path, root);
            return SignatureCheck::Valid;
        }
        SignatureCheck::Pending(
            SignedDigest { signer, digest: hash_root(&root), signature: *path.signature },
            cache_key,
        )
    }

    /// Decides the pending `checks`, which costs less together than one by one.
    pub(crate) fn finish_checks(&self, checks: &mut [SignatureCheck]) {
        let claims: Vec<_> = checks.iter().filter_map(|check| Some(check.get_pending()?.0)).collect();
        if claims.is_empty() {
            return;
        }
        let mut verdicts = verify_signatures(&claims).into_iter();
        for check in checks {
            let Some((_, cache_key)) = check.get_pending() else { continue };
            *check = if verdicts.next() == Some(true) { SignatureCheck::Valid } else { SignatureCheck::Invalid };
            if check.is_valid() {
                self.remember(cache_key);
            }
        }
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
        let statements: Vec<Hash> = (0..2 * MAX_LEAF_COUNT as u8 + 3).map(|index| [index; 32]).collect();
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
