//! Everything that a phone keeps, in one SQLite database that several processes may open.

mod admissions;
mod application_items;
mod backup;
mod bindings;
mod bursts;
mod cache;
mod catch_up;
mod channel_changes;
mod channel_export;
mod channel_holds;
mod channels;
mod clock;
mod contacts;
mod database;
mod deletion;
mod device;
mod discarded_texts;
mod downloads;
mod expiry;
mod history;
mod invite_dates;
mod items;
mod left_channels;
mod member;
mod message_keys;
mod outbox;
mod pruning;
mod push;
mod read_marks;
mod rebuild_report;
mod received;
mod sealed_payloads;
mod send_times;
mod settings;
mod stops;
#[cfg(test)]
mod tests;
mod uploads;
mod vouchers;

use std::cell::Cell;
use std::path::Path;

use rusqlite::{OptionalExtension, Params, Row, Statement};
use selkie_protocol::{Epoch, NetworkId};

pub(crate) use cache::CacheKey;
pub(crate) use channel_export::ExportedChannel;
pub(crate) use channels::{Channel, ChannelId, ChannelKind};
pub(crate) use contacts::{ExportedContacts, InboxMessage};
pub(crate) use device::DeviceNumber;
pub(crate) use downloads::{MISSING_HASH, PendingDownload};
pub(crate) use expiry::{Expiry, get_oldest_retained_epoch};
pub(crate) use items::{NewItem, ReceivedItem};
pub(crate) use member::Member;
pub(crate) use outbox::{ChatKey, Outgoing, PendingEntry};
pub(crate) use push::{ExportedPushChat, PushDevice, PushTest, Target, WakePlan};
pub(crate) use received::Delivery;
pub(crate) use settings::UNLIMITED_RETENTION;
pub(crate) use uploads::PendingUpload;
pub use {
    channels::MAX_CHANNEL_NAME_BYTES, channels::MAX_CHANNELS, outbox::MAX_PENDING_MESSAGES, pruning::HISTORY_RETENTION,
};

use self::database::{Database, restore, schema};
use crate::home::{Home, HomeKey};
use crate::{Error, Result};

/// SQLite keeps the former content of each page that one statement changes in memory.
const DELETE_BATCH_ROWS: usize = 500;
/// The page cache of a deletion with several batches. It holds the indexes of hashes for 100,000 rows, of which each row would
/// otherwise read and write a page.
const DELETE_CACHE_KIB: usize = 6 << 10;

/// A phone's keys, channels, outbox, received messages and `message_id` bindings.
pub struct Store {
    database: Database,
    network_id: NetworkId,
    /// Whether this value has written a backup.
    has_backup: Cell<bool>,
    /// As of the last [`Self::update_channel_holds`], which precedes each read from the network.
    oldest_retained_epoch: Cell<Epoch>,
    item_state: items::ItemState,
}

impl Store {
    fn new(database: Database, network_id: &NetworkId) -> Self {
        Self {
            database,
            network_id: *network_id,
            has_backup: Cell::new(false),
            oldest_retained_epoch: Cell::new(Epoch(0)),
            item_state: Default::default(),
        }
    }

    /// Opens the database of the directory `home`, and creates both if they are missing. It first imports a backup
    /// named `client.sqlite`, and rebuilds a damaged database.
    pub fn open(home: &Path, network_id: &NetworkId) -> Result<Self> {
        Self::open_with_key(home, network_id, None)
    }

    /// Like [`Self::open`]. With a `key`, it first encrypts a plain home.
    pub fn open_with_key(home: &Path, network_id: &NetworkId, key: Option<&HomeKey>) -> Result<Self> {
        Ok(Self::new(Database::open(Home::create(home)?.with_key(key), network_id)?, network_id))
    }

    /// Creates a database that lasts as long as this value.
    pub fn open_in_memory(network_id: &NetworkId) -> Result<Self> {
        Ok(Self::new(Database::from_memory(schema::create_in_memory(network_id)?, network_id), network_id))
    }

    /// Returns the network of the database of `home`, or `None` if it has none.
    pub(crate) fn read_network_id(home: &Path, key: Option<&HomeKey>) -> Result<Option<NetworkId>> {
        let home = home.exists().then(|| Home::open(home)).transpose()?.map(|home| home.with_key(key));
        match home {
            Some(home) if home.find_content()?.is_some() => {
                schema::read_network_id(&restore::open_database(&home, None)?.1).map(Some)
            }
            _ => Ok(None),
        }
    }

    fn check_network(&self) -> Result<()> {
        if self.database.run(schema::read_network_id)? == self.network_id { Ok(()) } else { Err(Error::WrongNetwork) }
    }

    /// See [`Database::close`].
    pub(crate) fn close(&mut self) {
        self.database.close();
    }

    /// Returns `None` for a database in memory.
    pub(crate) fn home(&self) -> Option<&Home> {
        self.database.home()
    }

    /// See [`Database::check_path`].
    pub(crate) fn check_path(&self) -> Result<()> {
        self.database.check_path()
    }

    /// Returns a number that changes when another connection commits, and when the database is opened again.
    pub(crate) fn get_data_version(&self) -> Result<i64> {
        Ok(self.query_value::<i64>("PRAGMA data_version", [])? + (i64::from(self.database.get_close_count()) << 32))
    }

    /// See [`Database::run_transaction`]. It fails once another process has called [`Self::change_network`].
    pub(crate) fn run_transaction<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        self.database.run_transaction(body)
    }

    /// In a home, a statement that writes runs in a transaction, which keeps the key file up to date.
    fn run_statement<T>(&self, sql: &str, run: impl FnOnce(&mut Statement) -> rusqlite::Result<T>) -> Result<T> {
        self.database.run(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            if self.is_persistent() && !statement.readonly() {
                return self.run_transaction(|| Ok(run(&mut statement)?));
            }
            Ok(run(&mut statement)?)
        })
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        self.run_statement(sql, |statement| statement.execute(parameters))
    }

    fn execute_batch(&self, sql: &str) -> Result<()> {
        self.run_transaction(|| Ok(self.database.connect()?.execute_batch(sql)?))
    }

    /// Deletes `rows`, which has the form `table WHERE condition`, with statements of [`DELETE_BATCH_ROWS`] rows.
    fn delete_in_batches(&self, rows: &str, parameters: impl Params + Copy) -> Result<()> {
        let (table, _) = rows.split_once(' ').expect("rows has a condition");
        let sql = format!("DELETE FROM {table} WHERE rowid IN (SELECT rowid FROM {rows} LIMIT {DELETE_BATCH_ROWS})");
        self.run_transaction(|| {
            if self.execute(&sql, parameters)? < DELETE_BATCH_ROWS {
                return Ok(());
            }
            let cache_size: i64 = self.query_value("SELECT * FROM pragma_cache_size", [])?;
            self.execute_batch(&format!("PRAGMA cache_size = -{DELETE_CACHE_KIB}"))?;
            let last_batch = std::iter::repeat_with(|| self.execute(&sql, parameters))
                .find(|result| !matches!(result, Ok(DELETE_BATCH_ROWS)));
            self.execute_batch(&format!("PRAGMA cache_size = {cache_size}"))?;
            last_batch.transpose().map(drop)
        })
    }

    fn query_value<T: rusqlite::types::FromSql>(&self, sql: &str, parameters: impl Params) -> Result<T> {
        self.run_statement(sql, |statement| statement.query_row(parameters, |row| row.get(0)))
    }

    fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        self.run_statement(sql, |statement| statement.query_row(parameters, read_row).optional())
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        self.run_statement(sql, |statement| statement.query_map(parameters, read_row)?.collect())
    }
}
