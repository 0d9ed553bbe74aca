//! What a phone takes from its surroundings: the network file, proofs, sockets and the clock.

use std::future::Future;
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, Once};
use std::time::{Duration, SystemTime};

use quick_cache::sync::Cache;
use selkie_protocol::{Checkpoint, Directory, Hash, Network, Pass, RelayId, RelayInfo, SignatureChecker, Timestamp};
use selkie_rln::Bucket;
use selkie_transport::{BoxedStream, Connection, FrameLimits, TransportError, connect_with_fallback};

use crate::progress::{ProxyConnection, ReadFlag};
use crate::redial::{RedialBudget, RedialPolicy};
use crate::{Groth16Source, ProofSource, Result};

const MAX_CACHED_DIRECTORIES: usize = 8;
const MAX_CACHED_CHECKPOINTS: usize = 128;
const MAX_CACHED_BUCKETS: usize = 4096;

/// The injectable parts of a client. Clones share the caches, so a simulator clones one value for each phone.
#[derive(Clone)]
pub struct Environment {
    /// The validated network file.
    pub network: Arc<Network>,
    /// Makes message and admission proofs.
    pub proofs: Arc<dyn ProofSource>,
    /// Opens the byte streams to relays, the issuer and the push gateway.
    pub dialer: Arc<dyn Dialer>,
    /// The phone's own clock. It may be wrong: epochs follow the network's time.
    pub clock: Arc<dyn Clock>,
    /// The region whose relays are nearest. If `None`, it is that of the relay that answers first.
    pub region: Option<String>,
    /// Whether a message's payload stays in the database after it was read or accepted.
    pub keeps_history: bool,
    /// Whether `prepare` also reserves the message's id, which saves its send a round trip of about 250 ms. Turn it off
    /// if the process's memory can be snapshotted and run twice: with a lying proxy, both runs could spend one id.
    /// See `journal/reservations.md`.
    pub uses_placeholders: bool,
    /// Whether this process may compute proofs, with which a wake-up takes 21 of a notification extension's 24 MB. Without
    /// proofs it cannot send, and it connects only with [prepared admissions](crate::Client::prepare_admissions).
    pub may_prove: bool,
    /// Public values that were verified already.
    pub cache: Arc<SharedCache>,
}

impl Environment {
    /// Uses TCP, the system clock and the real prover, whose key is at `proving_key_file` exactly as `network` has it.
    pub fn new(network: Arc<Network>) -> Self {
        Self::with_directory(network, Path::new(""))
    }

    /// Like [`Self::new`] for the network file at `path`, with `proving_key_file` relative to that file.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self::with_directory(Arc::new(Network::load(path)?), path.parent().unwrap_or(path)))
    }

    fn with_directory(network: Arc<Network>, directory: &Path) -> Self {
        let key_file = directory.join(&network.file.proof.proving_key_file);
        Self {
            proofs: Arc::new(Groth16Source::new(key_file, network.proving_key_hash)),
            network,
            dialer: Arc::new(TcpDialer),
            clock: Arc::new(SystemClock),
            region: None,
            keeps_history: true,
            uses_placeholders: true,
            may_prove: true,
            cache: Arc::default(),
        }
    }

    /// Dials and authenticates `relay`. The caller applies the timeout.
    pub(crate) async fn connect(
        &self,
        relay: &RelayInfo,
        pass: Option<Pass>,
        redial_policy: RedialPolicy,
        redial_budget: &RedialBudget,
    ) -> Result<ProxyConnection, TransportError> {
        let read_flag = &ReadFlag::default();
        let dial = |address| async move {
            let stream = read_flag.watch_stream(self.dialer.dial(relay.id, address).await?);
            selkie_transport::connect_with_pass(stream, relay.public_key.as_bytes(), pass).await
        };
        let connect = |address| redial_policy.connect(redial_budget, move || dial(address));
        let result = connect_with_fallback(&relay.address, self.network.genesis.get_address(relay.id), connect).await;
        if let Some(error) = result.as_ref().err().filter(|error| error.is_version_mismatch()) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| tracing::warn!(%error, "cannot use a relay"));
        }
        let stream = result?;
        let exporter = crate::TlsExporter(selkie_transport::derive_exporter(&stream)?);
        Ok(ProxyConnection {
            frames: Connection::new(stream, FrameLimits::PHONE),
            exporter,
            read_flag: read_flag.clone(),
        })
    }
}

/// Results of signature checks and tree hashing, keyed by the hash of their input.
pub struct SharedCache {
    pub(crate) signatures: SignatureChecker,
    pub(crate) directories: Cache<Hash, Arc<Directory>>,
    pub(crate) checkpoints: Cache<Hash, Arc<Checkpoint>>,
    pub(crate) buckets: Cache<Hash, Bucket>,
}

impl Default for SharedCache {
    fn default() -> Self {
        Self {
            signatures: SignatureChecker::default(),
            directories: Cache::new(MAX_CACHED_DIRECTORIES),
            checkpoints: Cache::new(MAX_CACHED_CHECKPOINTS),
            buckets: Cache::new(MAX_CACHED_BUCKETS),
        }
    }
}

/// A wall clock.
pub trait Clock: Send + Sync {
    /// Returns the current time.
    fn get_time(&self) -> Timestamp;
}

/// The operating system's clock.
pub struct SystemClock;

impl Clock for SystemClock {
    fn get_time(&self) -> Timestamp {
        SystemTime::now().into()
    }
}

/// A pending [`Dialer::dial`].
pub type DialFuture = Pin<Box<dyn Future<Output = io::Result<BoxedStream>> + Send>>;

/// Opens byte streams to relays, the issuer and the push gateway. The library opens no other connection, and runs TLS on them.
pub trait Dialer: Send + Sync {
    /// Connects to the relay that the directory or the network file lists at `address`, which is `host:port`.
    fn dial(&self, relay_id: RelayId, address: &str) -> DialFuture;

    /// Connects to the issuer at `address`, which is `host:port`. By default it calls [`Self::dial`] with a `relay_id` of 0.
    fn dial_issuer(&self, address: &str) -> DialFuture {
        self.dial(RelayId(0), address)
    }

    /// The same for the push gateway.
    fn dial_gateway(&self, address: &str) -> DialFuture {
        self.dial(RelayId(0), address)
    }

    /// Returns how much longer than over TCP a dial can take, as through Tor. The default is zero.
    fn get_max_delay(&self) -> Duration {
        Duration::ZERO
    }
}

/// Dials over TCP.
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial(&self, _: RelayId, address: &str) -> DialFuture {
        let address = address.to_owned();
        Box::pin(async move {
            Ok(Box::new(selkie_transport::NoSignalStream(selkie_transport::connect_tcp(&address).await?))
                as BoxedStream)
        })
    }
}
