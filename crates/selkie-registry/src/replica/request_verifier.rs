//! Authenticates requests on the replica's own thread, in turns with Raft.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::{Hash, Network, Rejection, hash_bytes, wire};
use selkie_voucher::IssuerPublicKey;

use crate::{Request, verify_request};

/// About 3 MB, and more than the calls that can be in progress.
const MAX_CACHED_COUNT: NonZeroUsize = NonZeroUsize::new(8192).unwrap();

/// [`verify_request`] behind a queue and a cache.
pub struct RequestVerifier {
    network: Arc<Network>,
    issuer_key: Arc<IssuerPublicKey>,
    /// Authentic requests by the hash of their encoding. Repeats of them are most of a busy replica's calls.
    cache: Mutex<LruCache<Hash, Arc<Request>>>,
    turn: tokio::sync::Mutex<()>,
}

impl RequestVerifier {
    pub fn new(network: Arc<Network>, issuer_key: Arc<IssuerPublicKey>) -> Self {
        Self { network, issuer_key, cache: Mutex::new(LruCache::new(MAX_CACHED_COUNT)), turn: Default::default() }
    }

    /// Returns the authenticated request. A verification takes a fraction of a millisecond, and a hand-over to another
    /// thread would take a hundred times that on a busy core.
    pub async fn verify_request(&self, encoded: &wire::RegistryRequest) -> Result<Arc<Request>, Rejection> {
        let key = hash_bytes(&encoded.encode_to_vec());
        if let Some(request) = self.cache.lock().get(&key) {
            return Ok(request.clone());
        }
        // Every other ready task runs between two verifications.
        let _turn = self.turn.lock().await;
        tokio::task::yield_now().await;
        let verify = || verify_request(&self.network, &self.issuer_key, encoded).map(Arc::new);
        self.cache.lock().try_get_or_insert(key, verify).cloned()
    }
}
