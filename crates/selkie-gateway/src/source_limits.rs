//! Rate limits by the remote's address or another key, in bounded memory.

use std::hash::Hash;
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::time::Instant;

use ipnet::IpNet;
use lru::LruCache;
use parking_lot::Mutex;
use selkie_protocol::{Rate, TokenBucket};

const MAX_KEYS: NonZeroUsize = NonZeroUsize::new(200_000).unwrap();

/// Returns a cache of the [`MAX_KEYS`] most recent keys, which takes memory only as it fills.
pub(crate) fn create_cache<K: Hash + Eq, V>() -> LruCache<K, V> {
    let mut cache = LruCache::unbounded();
    cache.resize(MAX_KEYS);
    cache
}

/// An IPv4 address or an IPv6 /48, which one subscriber can hold.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Source(IpNet);

impl From<IpAddr> for Source {
    fn from(ip: IpAddr) -> Self {
        let ip = ip.to_canonical();
        Self(IpNet::new_assert(ip, if ip.is_ipv4() { 32 } else { 48 }).trunc())
    }
}

/// A token bucket for each of the most recent keys.
pub(crate) struct Limiter<K> {
    rate: Rate,
    buckets: Mutex<LruCache<K, TokenBucket>>,
    start_time: Instant,
}

impl<K: Hash + Eq> Limiter<K> {
    pub fn new(rate: Rate) -> Self {
        Self { rate, buckets: Mutex::new(create_cache()), start_time: Instant::now() }
    }

    /// Returns the token of a [`Self::try_take`] whose work has had no effect.
    pub fn refund_token(&self, key: &K) {
        if let Some(bucket) = self.buckets.lock().peek_mut(key) {
            bucket.charge(self.start_time.elapsed(), -1.0);
        }
    }

    pub fn try_take(&self, key: K) -> bool {
        self.buckets
            .lock()
            .get_or_insert_mut(key, || TokenBucket::new(self.rate))
            .try_take(self.start_time.elapsed(), 1.0)
    }
}
