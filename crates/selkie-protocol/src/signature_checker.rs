//! A cache of valid signatures.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::Hash;
use crate::ed25519::{
    ARCHIVE_TABLES, LIVE_TABLES, SharedTables, SignedDigest, Statement, count_aggregate_bytes, hash_statements,
    verify_aggregate, verify_signatures, verify_with_tables,
};

/// The checker remembers between one and two times this many signatures.
const GENERATION_SIZE: usize = 14_000;

/// The key covers the signature bytes. Otherwise a store could accept, and pass on, a vote that only it finds valid.
fn compute_cache_key(claim: &SignedDigest) -> Hash {
    blake3::Hasher::new_keyed(claim.signer.as_bytes()).update(&claim.digest).update(&claim.signature).finalize().into()
}

/// Verifies signatures, and remembers the recent ones so that each batch costs one Ed25519 verification.
#[derive(Default)]
pub struct SignatureChecker {
    /// The current generation of verified signatures, then the previous one.
    generations: Mutex<[HashSet<Hash>; 2]>,
    tables: Option<&'static SharedTables>,
}

impl SignatureChecker {
    /// Creates a checker that is several times as fast, for up to 15 MiB of tables in the process.
    pub fn with_tables() -> Self {
        Self { tables: Some(&LIVE_TABLES), ..Self::default() }
    }

    /// The same with another 15 MiB, for old messages.
    pub fn with_archive_tables() -> Self {
        Self { tables: Some(&ARCHIVE_TABLES), ..Self::default() }
    }

    /// Whether all `claims` are valid. They cost less together than one by one.
    pub(crate) fn are_valid<'a>(&self, claims: impl IntoIterator<Item = SignedDigest<'a>>) -> bool {
        let mut claims: Vec<_> = claims.into_iter().map(|claim| (compute_cache_key(&claim), claim)).collect();
        let generations = self.generations.lock();
        claims.retain(|(cache_key, _)| !generations.iter().any(|generation| generation.contains(cache_key)));
        drop(generations);
        if claims.is_empty() {
            return true;
        }
        let unknown = Vec::from_iter(claims.iter().map(|(_, claim)| claim));
        if !self.tables.map_or_else(|| verify_signatures(&unknown), |tables| verify_with_tables(tables, &unknown)) {
            return false;
        }
        self.record_valid(claims.iter().map(|(cache_key, _)| *cache_key));
        true
    }

    /// Whether `aggregate` has a signature for each of `statements`, in their order.
    pub(crate) fn is_aggregate_valid(&self, statements: &[Statement], aggregate: &[u8]) -> bool {
        if aggregate.len() != count_aggregate_bytes(statements.len()) {
            return false;
        }
        let (commitments, sum) = aggregate.split_at(aggregate.len() - 32);
        let cache_key: Hash = hash_statements(statements, commitments.as_chunks().0).update(sum).finalize().into();
        if self.generations.lock().iter().any(|generation| generation.contains(&cache_key)) {
            return true;
        }
        let is_valid = verify_aggregate(statements, aggregate);
        self.record_valid(is_valid.then_some(cache_key));
        is_valid
    }

    fn record_valid(&self, cache_keys: impl IntoIterator<Item = Hash>) {
        let mut generations = self.generations.lock();
        if generations[0].len() >= GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].extend(cache_keys);
    }
}
