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
        let mut buckets = LruCache::unbounded();
        buckets.resize(MAX_KEYS);
        Self { rate, buckets: Mutex::new(buckets), start_time: Instant::now() }
    }

    pub fn try_take(&self, key: K) -> bool {
        self.buckets
            .lock()
            .get_or_insert_mut(key, || TokenBucket::new(self.rate))
            .try_take(self.start_time.elapsed(), 1.0)
    }
}
