//! Authenticates requests on the replica's own thread, in turns with Raft.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::{Hash, KeyList, Network, Rejection, hash_parts, wire};
use selkie_voucher::IssuerPublicKey;

use crate::codec::to_invalid_data;
use crate::{Request, RequestKeys, verify_request};

/// About 3 MB, and more than the calls that can be in progress.
const MAX_CACHED_COUNT: NonZeroUsize = NonZeroUsize::new(8192).unwrap();

/// [`verify_request`] behind a queue and a cache.
pub struct RequestVerifier {
    network: Arc<Network>,
    /// Those of the last verification.
    keys: Mutex<Arc<RequestKeys>>,
    /// Authentic requests by [`compute_cache_key`]. Repeats of them are most of a busy replica's calls.
    cache: Mutex<LruCache<Hash, Arc<Request>>>,
    turn: tokio::sync::Mutex<()>,
}

impl RequestVerifier {
    /// Fails if the network file's issuer key is invalid.
    pub fn new(network: Arc<Network>) -> io::Result<Self> {
        network.file.issuer.public_key.parse::<IssuerPublicKey>().map_err(to_invalid_data)?;
        let keys = Mutex::new(Arc::new(RequestKeys::new(&network, &network.keys)));
        Ok(Self { network, keys, cache: Mutex::new(LruCache::new(MAX_CACHED_COUNT)), turn: Default::default() })
    }

    /// Returns the authenticated request. A verification takes a fraction of a millisecond, and a hand-over to another
    /// thread would take a hundred times that on a busy core.
    pub async fn verify_request(
        &self,
        list: &Arc<KeyList>,
        encoded: &wire::RegistryRequest,
    ) -> Result<Arc<Request>, Rejection> {
        if let Some(request) = self.cache.lock().get(&compute_cache_key(list, encoded)) {
            return Ok(request.clone());
        }
        // Every other ready task runs between two verifications.
        let _turn = self.turn.lock().await;
        tokio::task::yield_now().await;
        self.verify_blocking(list, encoded)
    }

    /// Returns the authenticated request without waiting for a turn. The cache is not locked during a verification.
    pub fn verify_blocking(
        &self,
        list: &Arc<KeyList>,
        encoded: &wire::RegistryRequest,
    ) -> Result<Arc<Request>, Rejection> {
        let key = compute_cache_key(list, encoded);
        if let Some(request) = self.cache.lock().get(&key) {
            return Ok(request.clone());
        }
        let request = Arc::new(verify_request(&self.network, &self.decode_keys(list), encoded)?);
        self.cache.lock().put(key, request.clone());
        Ok(request)
    }

    fn decode_keys(&self, list: &Arc<KeyList>) -> Arc<RequestKeys> {
        let mut keys = self.keys.lock();
        if !keys.has_list(list) {
            *keys = Arc::new(RequestKeys::new(&self.network, list));
        }
        keys.clone()
    }
}

/// A request that was authentic under one key list can be revoked under the next.
fn compute_cache_key(list: &KeyList, encoded: &wire::RegistryRequest) -> Hash {
    hash_parts("verified request", &[list.signature(), &encoded.encode_to_vec()])
}
