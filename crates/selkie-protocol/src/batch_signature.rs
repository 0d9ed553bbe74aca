//! One signature for a batch of statements: it signs their Merkle root, and each statement carries its path.

use bytes::Bytes;

use crate::batch_tree::{MAX_LEAF_COUNT, build_tree};
use crate::ed25519::{LIVE_TABLES, SignedDigest, verify_with_tables};
use crate::{Hash, PublicKey, RelayKeys, hash_parts, wire};

/// What a signature is on. A vote is a batch of one, whose root is its statement.
pub(crate) fn hash_root(root: &Hash) -> Hash {
    hash_parts("selkie batch root v1", &[root])
}

/// Signs `statements`, each a domain-separated hash.
pub fn sign_batches(keys: &RelayKeys, statements: &[Hash]) -> Vec<wire::SignedBatch> {
    let sign_batch = |batch: &[Hash]| wire::SignedBatch {
        statements: Bytes::copy_from_slice(batch.as_flattened()),
        signature: keys.sign_digest(&hash_root(&build_tree(batch).0)),
    };
    statements.chunks(MAX_LEAF_COUNT).map(sign_batch).collect()
}

impl wire::SignedBatch {
    /// Each statement with its path, or nothing unless `signer` has signed the batch.
    pub fn list_signed_statements(&self, signer: &PublicKey) -> Vec<(Hash, wire::BatchSignature)> {
        let (statements, _) = self.statements.as_chunks();
        let tree = (1..=MAX_LEAF_COUNT).contains(&statements.len()).then(|| build_tree(statements));
        let is_signed = |root| {
            let create_claim = |signature| SignedDigest { signer, digest: hash_root(&root), signature };
            self.signature[..]
                .try_into()
                .is_ok_and(|signature| verify_with_tables(&LIVE_TABLES, &[&create_claim(signature)]))
        };
        let Some((_, paths)) = tree.filter(|(root, _)| is_signed(*root)) else {
            return Vec::new();
        };
        let (path_bytes, paths) = (paths.len() / statements.len(), Bytes::from(paths));
        let create_signature = |index: usize| wire::BatchSignature {
            index: index as u32,
            path: paths.slice(index * path_bytes..(index + 1) * path_bytes),
            signature: self.signature.clone(),
        };
        statements.iter().copied().zip((0..).map(create_signature)).collect()
    }
}
