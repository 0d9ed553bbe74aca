//! Authenticates requests on the replica's own thread, in turns with Raft.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::{Hash, Network, Rejection, hash_bytes, wire};
use selkie_voucher::IssuerPublicKey;

use crate::codec::to_invalid_data;
use crate::{Request, verify_request};

/// About 3 MB, and more than the calls that can be in progress.
const MAX_CACHED_COUNT: NonZeroUsize = NonZeroUsize::new(8192).unwrap();

/// [`verify_request`] behind a queue and a cache.
pub struct RequestVerifier {
    network: Arc<Network>,
    issuer_key: IssuerPublicKey,
    /// Authentic requests by the hash of their encoding. Repeats of them are most of a busy replica's calls.
    cache: Mutex<LruCache<Hash, Arc<Request>>>,
    turn: tokio::sync::Mutex<()>,
}

impl RequestVerifier {
    /// Fails if the network file's issuer key is invalid.
    pub fn new(network: Arc<Network>) -> io::Result<Self> {
        let issuer_key = network.file.issuer.public_key.parse().map_err(to_invalid_data)?;
        Ok(Self { network, issuer_key, cache: Mutex::new(LruCache::new(MAX_CACHED_COUNT)), turn: Default::default() })
    }

    /// Returns the authenticated request. A verification takes a fraction of a millisecond, and a hand-over to another
    /// thread would take a hundred times that on a busy core.
    pub async fn verify_request(&self, encoded: &wire::RegistryRequest) -> Result<Arc<Request>, Rejection> {
        if let Some(request) = self.cache.lock().get(&hash_bytes(&encoded.encode_to_vec())) {
            return Ok(request.clone());
        }
        // Every other ready task runs between two verifications.
        let _turn = self.turn.lock().await;
        tokio::task::yield_now().await;
        self.verify_blocking(encoded)
    }

    /// Returns the authenticated request without waiting for a turn. The cache is not locked during a verification.
    pub fn verify_blocking(&self, encoded: &wire::RegistryRequest) -> Result<Arc<Request>, Rejection> {
        let key = hash_bytes(&encoded.encode_to_vec());
        if let Some(request) = self.cache.lock().get(&key) {
            return Ok(request.clone());
        }
        let request = Arc::new(verify_request(&self.network, &self.issuer_key, encoded)?);
        self.cache.lock().put(key, request.clone());
        Ok(request)
    }
}
