//! Keeps members that relocate again and again, which costs no stake, from taking every relocation of a checkpoint.
//!
//! Each replica limits its own calls. A limit at the leader would be a refusal that its followers cannot check.

use std::collections::HashMap;

use parking_lot::Mutex;
use selkie_protocol::{Rate, Rejection, RejectionCode, TokenBucket};
use selkie_rln::Commitment;
use tokio::time::Instant;

/// A takeover whose answer is lost needs another relocation.
const MEMBER_RATE: Rate = Rate { per_second: 1.0 / 3600.0, burst: 2.0 };
/// For all members beyond [`MEMBER_RATE`] together. Five replicas then take half of a checkpoint's 32 at most.
const SHARED_RATE: Rate = Rate { per_second: 1.0, burst: 2.0 };

pub struct RelocationLimiter {
    start_time: Instant,
    /// A full bucket needs no entry, so the relocations that the registry has committed lately bound the size.
    member_buckets: Mutex<HashMap<[u8; 32], TokenBucket>>,
    shared_bucket: Mutex<TokenBucket>,
}

impl RelocationLimiter {
    pub fn new() -> Self {
        let shared_bucket = Mutex::new(TokenBucket::new(SHARED_RATE));
        Self { start_time: Instant::now(), member_buckets: Mutex::default(), shared_bucket }
    }

    /// Admits a request to relocate the member `commitment`, or refuses it at once.
    pub fn admit_relocation(&self, commitment: &Commitment) -> Result<(), Rejection> {
        let now = self.start_time.elapsed();
        let bucket = self.member_buckets.lock().get(commitment.as_bytes()).cloned();
        if bucket.is_none_or(|mut bucket| bucket.try_take(now, 1.0)) || self.shared_bucket.lock().try_take(now, 1.0) {
            return Ok(());
        }
        Err(Rejection::new(RejectionCode::Overloaded, "the member has relocated recently, and so have too many others"))
    }

    /// Counts a committed relocation. A refused or repeated request, which a relay can replay, costs the member nothing.
    pub fn record_relocation(&self, commitment: &Commitment) {
        let (now, mut buckets) = (self.start_time.elapsed(), self.member_buckets.lock());
        if buckets.len() == buckets.capacity() {
            buckets.retain(|_, bucket| !bucket.clone().try_take(now, MEMBER_RATE.burst));
        }
        buckets.entry(*commitment.as_bytes()).or_insert_with(|| TokenBucket::new(MEMBER_RATE)).try_take(now, 1.0);
    }
}
