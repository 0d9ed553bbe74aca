//! Follows the network's directory, which says whose tokens and checkpoints the gateway takes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rusqlite::{Connection, OptionalExtension};
use selkie_client::{Environment, Session};
use selkie_protocol::{Directory, Network, PublicKey, RelayId, RelayInfo, RelayKeys, Timestamp};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::database::open_database;
use crate::metrics::Metrics;

/// Two refreshes fit into a minute, because one can ask a relay with an old checkpoint.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// The delay after a failure, and the least between the refreshes that unknown keys and replica sets cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// After this long without a fetched directory, the gateway reports itself as unhealthy.
const MAX_DIRECTORY_AGE: Duration = Duration::from_secs(300);

/// The one row has the newest directory, so that a restart forgets no relay and revives no stolen key.
const SCHEMA: &str = "CREATE TABLE directory (id INTEGER PRIMARY KEY, encoded BLOB NOT NULL);";
/// The time of the first checkpoint that was seen with that directory. A database of 0.4.0 lacks the table.
const TIME_SCHEMA: &str = "CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, time_ms INTEGER NOT NULL);";

pub(crate) struct Roster {
    environment: Environment,
    /// The newest checkpoint's time, and its directory. At the start, the stored one or the network file's.
    head: watch::Sender<(Timestamp, Arc<Directory>)>,
    database: Mutex<Connection>,
    refresh_request: Notify,
}

impl Roster {
    pub fn open(network: Arc<Network>, path: &Path) -> Result<Self> {
        let database = open_database(path, SCHEMA)?;
        database.execute_batch(TIME_SCHEMA)?;
        let time = database.query_row("SELECT time_ms FROM checkpoint", [], |row| row.get(0)).optional()?;
        let encoded: Option<Vec<u8>> =
            database.query_row("SELECT encoded FROM directory", [], |row| row.get(0)).optional()?;
        // A later network file overrides what the gateway has seen.
        let stored = (encoded.and_then(|encoded| Directory::decode(&network, encoded.into()).ok()))
            .filter(|stored| network.check_unrevoked(stored.replicas(), stored).is_ok());
        let head = watch::Sender::new(match stored {
            Some(stored) => (Timestamp(time.unwrap_or(0)), Arc::new(stored)),
            None => (Timestamp(0), network.genesis.clone()),
        });
        Ok(Self {
            environment: Environment::new(network),
            head,
            database: database.into(),
            refresh_request: Notify::new(),
        })
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.head.borrow().1.clone()
    }

    /// Returns the relay with `key`. An unknown key has the directory fetched again.
    pub fn find_relay(&self, key: &[u8; 32]) -> Option<RelayId> {
        let key = PublicKey::from_bytes(key).ok()?;
        let relay_id = self.head.borrow().1.find_relay(&key).map(|relay| relay.id);
        if relay_id.is_none() {
            self.refresh_request.notify_one();
        }
        relay_id
    }

    /// Resolves once the directory has no relay with `key`.
    pub async fn wait_until_unlisted(&self, key: &[u8; 32]) {
        let Ok(key) = PublicKey::from_bytes(key) else { return };
        _ = self.head.subscribe().wait_for(|(_, directory)| directory.find_relay(&key).is_none()).await;
    }

    /// Has the directory fetched again until it differs from `held`.
    pub async fn fetch_other_directory(&self, held: &Directory) {
        let mut changes = self.head.subscribe();
        while changes.borrow_and_update().1.hash() == held.hash() {
            self.refresh_request.notify_one();
            _ = changes.changed().await;
        }
    }

    /// Asks another random relay each time, so that one which shows an old checkpoint delays a change by one refresh.
    pub async fn follow_directory(&self, keys: &RelayKeys, metrics: &Metrics) {
        let (mut fetch_time, mut has_failed, mut previous_id) = (Instant::now(), false, None);
        loop {
            let (directory, genesis) = (self.get_directory(), &self.environment.network.genesis);
            // The network file's relays may have left, and each dead one costs a timeout.
            let relay =
                draw_source(directory.relays().chain(genesis.relays().filter(|_| has_failed)), &mut previous_id);
            let session = Session::connect(&self.environment, relay.clone()).await;
            let view = session.map(|session| session.get_view()).map_err(anyhow::Error::from);
            let result = view.and_then(|view| self.adopt_directory(view.checkpoint.time, view.directory));
            has_failed = !matches!(result, Ok(true));
            match result {
                Ok(true) => {
                    fetch_time = Instant::now();
                    metrics.stale_directory.set(0);
                    metrics.listed.set(self.head.borrow().1.get_gateway(keys.public_key().into()).is_some().into());
                    _ = timeout(REFRESH_INTERVAL, self.refresh_request.notified()).await;
                }
                Ok(false) => {}
                Err(error) if fetch_time.elapsed() > MAX_DIRECTORY_AGE => {
                    fetch_time = Instant::now();
                    metrics.stale_directory.set(1);
                    tracing::warn!(%error, "no relay has supplied the directory for {MAX_DIRECTORY_AGE:?}; check network_file");
                }
                Err(error) => tracing::debug!(%error, "cannot fetch the directory"),
            }
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }

    /// Takes the `directory` of a verified checkpoint at `time`, and returns false if the held one is later.
    fn adopt_directory(&self, time: Timestamp, directory: Arc<Directory>) -> Result<bool> {
        let (held_time, held) = self.head.borrow().clone();
        let (replicas, held_replicas) = (directory.replicas(), held.replicas());
        replicas.check_continues(held_replicas)?;
        if (replicas.revocation_time(), time) < (held_replicas.revocation_time(), held_time) {
            return Ok(false);
        }
        if directory.hash() != held.hash() {
            let mut database = self.database.lock();
            let transaction = database.transaction()?;
            transaction.execute("INSERT OR REPLACE INTO directory VALUES (0, ?)", [&directory.encoded()[..]])?;
            transaction.execute("INSERT OR REPLACE INTO checkpoint VALUES (0, ?)", [time.0])?;
            transaction.commit()?;
        }
        self.head.send_replace((time, directory));
        Ok(true)
    }
}

/// Draws one of `relays` other than `previous_id`, and updates that.
fn draw_source<'a>(
    relays: impl Iterator<Item = &'a Arc<RelayInfo>>,
    previous_id: &mut Option<RelayId>,
) -> &'a Arc<RelayInfo> {
    let others = relays.filter(|relay| Some(relay.id) != *previous_id);
    let relay = others.choose(&mut rand::rng()).expect("a directory has several relays");
    *previous_id = Some(relay.id);
    relay
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn two_relays_are_asked_within_a_minute() {
        let (test, mut previous_id) = (TestNetwork::new(5), None);
        let ids = [(); 200].map(|()| draw_source(test.directory.relays(), &mut previous_id).id);
        let refresh_count = (60 / REFRESH_INTERVAL.as_secs()) as usize;
        assert!(ids.windows(refresh_count).all(|ids| ids.iter().any(|&id| id != ids[0])));
    }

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
