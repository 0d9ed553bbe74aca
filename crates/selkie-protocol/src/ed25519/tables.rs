//! Verification with a table for each signer. A relay checks the same few hundred signers all day.

use std::sync::{Arc, LazyLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use lru::LruCache;
use parking_lot::Mutex;

use super::SignedDigest;
use super::comb::{self, Point, Table, Terms};
use crate::PublicKey;

/// 15 MiB, for the validators of 50 cells and a store's neighbors.
const MAX_TABLE_COUNT: usize = 512;
/// A table costs about ten verifications, so a full cache replaces one only after this many misses.
const MISSES_PER_REPLACEMENT: u64 = 256;

static BASEPOINT_TABLE: LazyLock<Table> = LazyLock::new(|| Table::new(ED25519_BASEPOINT_COMPRESSED.as_bytes()));

/// The process's tables for the messages of open epochs.
pub static LIVE_TABLES: SharedTables = LazyLock::new(|| Mutex::new(TableCache::new()));
/// Those for repairs. The validators of old epochs evict no current ones, and a thread of low priority holds no lock that a vote needs.
pub static ARCHIVE_TABLES: SharedTables = LazyLock::new(|| Mutex::new(TableCache::new()));

pub type SharedTables = LazyLock<Mutex<TableCache>>;

pub struct TableCache {
    /// Of the negated keys.
    tables: LruCache<[u8; 32], Arc<Table>>,
    miss_count: u64,
}

impl TableCache {
    fn new() -> Self {
        Self { tables: LruCache::new(MAX_TABLE_COUNT.try_into().expect("MAX_TABLE_COUNT is positive")), miss_count: 0 }
    }

    fn get_table(&mut self, signer: &PublicKey) -> Option<Arc<Table>> {
        if let Some(table) = self.tables.get(signer.as_bytes()) {
            return Some(table.clone());
        }
        self.miss_count += 1;
        let has_room = self.tables.len() < MAX_TABLE_COUNT || self.miss_count.is_multiple_of(MISSES_PER_REPLACEMENT);
        let create_table = || Arc::new(Table::new((-signer.to_point()).compress().as_bytes()));
        has_room.then(|| self.tables.get_or_insert(*signer.as_bytes(), create_table).clone())
    }
}

/// Uses the fastest arithmetic that the CPU has.
pub fn compute_sums(sums: &[Terms]) -> Vec<Point> {
    #[cfg(target_arch = "x86_64")]
    if sums.len() > 1
        && let Some(points) = super::ifma::compute_sums(sums)
    {
        return points;
    }
    comb::compute_sums::<u64>(sums)
}

/// Returns whether all `claims` are valid, or `None` if the cache has no room for a signer's table.
pub fn verify_signatures(
    cache: &SharedTables,
    claims: &[&SignedDigest],
    compute_sums: fn(&[Terms]) -> Vec<Point>,
) -> Option<bool> {
    let tables: Vec<_> = claims.iter().map(|claim| cache.lock().get_table(claim.signer)).collect::<Option<_>>()?;
    let sums = claims.iter().zip(&tables).map(|(claim, table)| {
        claim.decode_scalars().map(|(s, k)| [(&*BASEPOINT_TABLE, s.to_bytes()), (&**table, k.to_bytes())])
    });
    let commitments = claims.iter().map(|claim| claim.get_commitment());
    Some(
        sums.collect::<Option<Vec<_>>>()
            .is_some_and(|sums| comb::compress_points(&compute_sums(&sums)).eq(commitments)),
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;

    use super::*;

    #[test]
    fn full_cache_rarely_replaces_a_table() {
        let mut cache = TableCache::new();
        let served = (1..=MAX_TABLE_COUNT as u64 + 2 * MISSES_PER_REPLACEMENT).filter_map(|secret| {
            cache.get_table(
                &PublicKey::from_bytes(EdwardsPoint::mul_base(&secret.into()).compress().as_bytes()).unwrap(),
            )
        });
        assert_eq!((served.count(), cache.tables.len()), (MAX_TABLE_COUNT + 2, MAX_TABLE_COUNT));
    }
}
