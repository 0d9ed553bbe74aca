//! Everything that a phone keeps, in one SQLite database that several processes may open.

mod bindings;
mod cache;
mod channels;
mod expiry;
mod history;
mod inbox;
#[cfg(test)]
mod inbox_tests;
mod member;
mod outbox;
mod registry;
mod stamp;
#[cfg(test)]
mod tests;

use std::fs::OpenOptions;
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension, Params, Row, TransactionBehavior};
use selkie_protocol::NetworkId;

pub(crate) use cache::CacheKey;
pub(crate) use channels::{Channel, ChannelId, ExportedChannel};
pub(crate) use expiry::get_oldest_retained_epoch;
pub(crate) use inbox::Delivery;
pub(crate) use member::Member;
pub(crate) use outbox::Outgoing;
pub use {
    channels::MAX_CHANNEL_NAME_BYTES, channels::MAX_CHANNELS, inbox::HISTORY_RETENTION, outbox::MAX_PENDING_MESSAGES,
};

use self::stamp::StampFile;
use crate::view::ClockOffset;
use crate::{Error, Result};

/// Element `n` takes the schema from version `n + 1` to the next.
const MIGRATIONS: [&str; 4] = [
    include_str!("schema-v2.sql"),
    include_str!("schema-v3.sql"),
    include_str!("schema-v4.sql"),
    include_str!("schema-v5.sql"),
];
const SCHEMA_VERSION: u32 = 1 + MIGRATIONS.len() as u32;
/// How long a statement waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// SQLite's default.
const MAX_LOG_PAGES: u32 = 1000;
const STATEMENT_CACHE_CAPACITY: usize = 48;
/// The permissions of every file that the library creates.
pub(crate) const OWNER_ONLY: u32 = 0o600;

/// A phone's keys, channels, outbox, inbox and `message_id` bindings.
pub struct Store {
    connection: Connection,
    /// `None` for a database in memory.
    stamp: Option<StampFile>,
}

impl Store {
    /// Opens the database at `path`, and creates it with owner-only permissions if it is missing.
    ///
    /// A database that was copied or restored does not match the stamp file beside it, and its owner then skips the
    /// epochs in which the original might have sent.
    pub fn open(path: &Path, network_id: &NetworkId) -> Result<Self> {
        // SQLite would create the file readable by all. Its journal files inherit these permissions.
        match OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(Error::from_io(path, error)),
            _ => {}
        }
        let connection = Connection::open(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
        Self { connection, stamp: Some(StampFile::open(path)?) }.initialize(network_id)
    }

    /// Creates a database that lasts as long as this value.
    pub fn open_in_memory(network_id: &NetworkId) -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        // Most tables hold a few rows, and each takes a page.
        connection.execute_batch("PRAGMA page_size = 1024")?;
        Self { connection, stamp: None }.initialize(network_id)
    }

    fn initialize(self, network_id: &NetworkId) -> Result<Self> {
        self.connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        // Otherwise SQLite compiles a cached statement again whenever a bound value could change its plan.
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        self.connection.execute_batch("PRAGMA foreign_keys = ON")?;
        self.run_transaction(|| {
            // Another process changes the stamp only under the write lock, which this transaction holds.
            let file_id = &self.stamp.as_ref().map(StampFile::read_stamp).transpose()?.unwrap_or_default();
            match self.query_value("PRAGMA user_version", [])? {
                0 => self.create_schema(network_id, file_id)?,
                SCHEMA_VERSION => {}
                version @ ..SCHEMA_VERSION => self.migrate_schema(version)?,
                version => return Err(Error::UnsupportedStoreVersion { version, supported: SCHEMA_VERSION }),
            }
            if self.query_value::<[u8; 32]>("SELECT network_id FROM device", [])? != network_id.0 {
                return Err(Error::WrongNetwork);
            }
            if self.execute("UPDATE device SET file_id = ?1 WHERE file_id != ?1", [file_id])? > 0 {
                self.invalidate_bindings()?;
                // The original may have sent these, so none can be reported as rejected.
                self.execute("UPDATE outbox SET epoch = 0 WHERE is_pending AND epoch IS NULL", [])?;
                if self.count_pending()? > 0 {
                    self.request_takeover()?;
                }
            }
            Ok(())
        })?;
        if let Err(error) = self.erase_deleted() {
            tracing::warn!(%error, "the files still hold a channel that was left");
        }
        Ok(self)
    }

    fn create_schema(&self, network_id: &NetworkId, file_id: &str) -> Result<()> {
        self.connection.execute_batch(include_str!("schema.sql"))?;
        self.connection.execute("INSERT INTO device (network_id, file_id) VALUES (?, ?)", (network_id.0, file_id))?;
        self.migrate_schema(1)
    }

    fn migrate_schema(&self, version: u32) -> Result<()> {
        MIGRATIONS[version as usize - 1..].iter().try_for_each(|sql| self.connection.execute_batch(sql))?;
        Ok(self.connection.pragma_update(None, "user_version", SCHEMA_VERSION)?)
    }

    /// Moves the write-ahead log into the database file, so that a copy of that file alone is complete. A failure
    /// loses nothing.
    pub(crate) fn flush_log(&self) {
        if let Err(error) = self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)") {
            tracing::warn!(%error, "cannot move the write-ahead log into the database file");
        }
    }

    /// Sets whether each commit reaches the database file itself, which costs two more fsyncs.
    pub(crate) fn set_write_through(&self, is_enabled: bool) {
        let page_count = if is_enabled { 1 } else { MAX_LOG_PAGES };
        if let Err(error) = self.connection.pragma_update(None, "wal_autocheckpoint", page_count) {
            tracing::warn!(%error, "cannot set wal_autocheckpoint");
        }
    }

    /// Returns a number that changes when another connection commits.
    pub(crate) fn get_data_version(&self) -> Result<i64> {
        self.query_value("PRAGMA data_version", [])
    }

    pub(crate) fn load_clock_offset(&self) -> Result<ClockOffset> {
        self.query_value("SELECT clock_offset_ms FROM device", []).map(ClockOffset)
    }

    pub(crate) fn save_clock_offset(&self, offset: ClockOffset) -> Result<()> {
        self.run_transaction(|| {
            self.execute("UPDATE device SET clock_offset_ms = ?", [offset.0])?;
            self.correct_first_epochs(offset)
        })
    }

    /// Runs `body` under the database's write lock and commits with one fsync. It joins an enclosing transaction.
    pub(crate) fn run_transaction<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.connection.is_autocommit() {
            return body();
        }
        let transaction = rusqlite::Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        let value = body()?;
        transaction.commit()?;
        Ok(value)
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    fn query_value<T: rusqlite::types::FromSql>(&self, sql: &str, parameters: impl Params) -> Result<T> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
    }

    fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, read_row).optional()?)
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_map(parameters, read_row)?.collect::<Result<_, _>>()?)
    }
}
