//! Follows the network's directory, which says whose tokens and checkpoints the gateway takes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rusqlite::{Connection, OptionalExtension};
use selkie_client::{Environment, Session};
use selkie_protocol::{Directory, Network, PublicKey, RelayId, RelayKeys, Timestamp};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::database::open_database;
use crate::metrics::Metrics;

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// The delay after a failure, and the least between the refreshes that unknown keys cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The one row has the first directory with the newest restore and root keys, so that a restart revives no stolen key.
const SCHEMA: &str = "CREATE TABLE directory (id INTEGER PRIMARY KEY, encoded BLOB NOT NULL);";

pub(crate) struct Roster {
    environment: Environment,
    /// The newest checkpoint's time, and its directory. At the start, the stored one or the network file's.
    head: Mutex<(Timestamp, Arc<Directory>)>,
    database: Mutex<Connection>,
    unknown_key: Notify,
}

impl Roster {
    pub fn open(network: Arc<Network>, path: &Path) -> Result<Self> {
        let database = open_database(path, SCHEMA)?;
        let encoded: Option<Vec<u8>> =
            database.query_row("SELECT encoded FROM directory", [], |row| row.get(0)).optional()?;
        // A later network file overrides what the gateway has seen.
        let stored = (encoded.and_then(|encoded| Directory::decode(&network, encoded.into()).ok()))
            .filter(|stored| network.check_unrevoked(stored.replicas(), stored).is_ok());
        let head = Mutex::new((Timestamp(0), stored.map_or_else(|| network.genesis.clone(), Arc::new)));
        Ok(Self { environment: Environment::new(network), head, database: database.into(), unknown_key: Notify::new() })
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.head.lock().1.clone()
    }

    /// Returns the relay with `key`. An unknown key has the directory fetched again.
    pub fn find_relay(&self, key: &[u8; 32]) -> Option<RelayId> {
        let key = PublicKey::from_bytes(key).ok()?;
        let relay_id = self.head.lock().1.find_relay(&key).map(|relay| relay.id);
        if relay_id.is_none() {
            self.unknown_key.notify_one();
        }
        relay_id
    }

    /// Asks a random relay each time, so that one which shows an old checkpoint only delays a change.
    pub async fn follow_directory(&self, keys: &RelayKeys, metrics: &Metrics) {
        loop {
            let directory = self.get_directory();
            let relay = directory.relays().chain(self.environment.network.genesis.relays()).choose(&mut rand::rng());
            let session = Session::connect(&self.environment, relay.expect("a directory has relays").clone()).await;
            let view = session.map(|session| session.get_view()).map_err(anyhow::Error::from);
            match view.and_then(|view| self.adopt_directory(view.checkpoint.time, view.directory)) {
                Ok(true) => {
                    metrics.listed.set(self.head.lock().1.get_gateway(keys.public_key().into()).is_some().into());
                    _ = timeout(REFRESH_INTERVAL, self.unknown_key.notified()).await;
                }
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "cannot fetch the directory"),
            }
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }

    /// Takes the `directory` of a verified checkpoint at `time`, and returns false if the held one is later.
    fn adopt_directory(&self, time: Timestamp, directory: Arc<Directory>) -> Result<bool> {
        let (held_time, held) = self.head.lock().clone();
        let (replicas, held_replicas) = (directory.replicas(), held.replicas());
        replicas.check_continues(held_replicas)?;
        if (replicas.revocation_time(), time) < (held_replicas.revocation_time(), held_time) {
            return Ok(false);
        }
        if held_replicas.check_continues(replicas).is_err() {
            let sql = "INSERT OR REPLACE INTO directory VALUES (0, ?)";
            self.database.lock().execute(sql, [&directory.encoded()[..]])?;
        }
        *self.head.lock() = (time, directory);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn gateway_that_has_seen_a_rotation_refuses_the_former_root_keys_restore_after_a_restart() {
        let (test, data_directory) = (TestNetwork::new(5), tempfile::tempdir().unwrap());
        let open_roster = || Roster::open(test.network.clone(), &data_directory.path().join("roster")).unwrap();
        let rotated = Arc::new(test.edit_directory(|directory| directory.keys = Some(test.rotate_root().to_wire())));
        let (stolen, late_time) = (test.make_restored_directory(Timestamp(1 << 47)), Timestamp(1 << 47));
        let roster = open_roster();
        assert!(roster.adopt_directory(late_time, stolen.clone()).unwrap());
        assert!(roster.adopt_directory(Timestamp(1), rotated).unwrap());
        for roster in [roster, open_roster()] {
            assert!(roster.adopt_directory(late_time, stolen.clone()).is_err());
        }
    }
}
