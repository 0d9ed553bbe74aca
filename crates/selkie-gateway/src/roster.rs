//! Follows the network's directory, which says whose tokens the gateway takes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use selkie_client::{Environment, Session};
use selkie_protocol::{Directory, Network, PublicKey, RelayId, RelayKeys, Timestamp};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::metrics::Metrics;

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// The delay after a failure, and the least between the refreshes that unknown keys cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Roster {
    environment: Environment,
    /// The network file's, until a relay has shown a checkpoint.
    directory: Mutex<Arc<Directory>>,
    unknown_key: Notify,
}

impl Roster {
    pub fn new(network: Arc<Network>) -> Self {
        let directory = Mutex::new(network.genesis.clone());
        Self { environment: Environment::new(network), directory, unknown_key: Notify::new() }
    }

    /// Returns the relay with `key`. An unknown key has the directory fetched again.
    pub fn find_relay(&self, key: &[u8; 32]) -> Option<RelayId> {
        let key = PublicKey::from_bytes(key).ok()?;
        let is_known = self.directory.lock().get_relay(key.relay_id()).is_some_and(|relay| relay.public_key == key);
        if !is_known {
            self.unknown_key.notify_one();
        }
        is_known.then(|| key.relay_id())
    }

    /// Asks a random relay each time, so that one which shows an old checkpoint only delays a change.
    pub async fn follow_directory(&self, keys: &RelayKeys, metrics: &Metrics) {
        let mut checkpoint_time = Timestamp(0);
        loop {
            let relay = self.directory.lock().relays().choose(&mut rand::rng()).cloned();
            let session = Session::connect(&self.environment, relay.expect("a directory has relays")).await;
            match session.map(|session| session.get_view()) {
                Ok(view) if view.checkpoint.time >= checkpoint_time => {
                    let is_listed = view.directory.get_gateway(keys.public_key().into()).is_some();
                    metrics.listed.set(is_listed.into());
                    checkpoint_time = view.checkpoint.time;
                    *self.directory.lock() = view.directory;
                    _ = timeout(REFRESH_INTERVAL, self.unknown_key.notified()).await;
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot fetch the directory"),
            }
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }
}
