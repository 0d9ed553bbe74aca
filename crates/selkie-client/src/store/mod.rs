//! Everything that a phone keeps, in one SQLite database that several processes may open.

mod bindings;
mod cache;
mod channels;
mod checksum;
#[cfg(test)]
mod copy_tests;
mod counter;
mod database;
mod expiry;
mod history;
mod inbox;
#[cfg(test)]
mod inbox_tests;
mod lineage;
mod member;
mod outbox;
mod overwrite;
#[cfg(test)]
mod overwrite_tests;
mod recovery;
#[cfg(all(test, target_os = "linux"))]
mod recovery_tests;
mod send_times;
mod stamp;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod upgrade_tests;
mod vacuum;
mod vouchers;

use std::cell::{Cell, RefCell};
use std::path::Path;

use rusqlite::{Connection, OptionalExtension, Params, Row};
use selkie_protocol::{NetworkId, Timestamp};

pub(crate) use cache::CacheKey;
pub(crate) use channels::{Channel, ChannelId, ExportedChannel};
pub(crate) use expiry::get_oldest_retained_epoch;
pub(crate) use inbox::Delivery;
pub(crate) use member::Member;
pub(crate) use outbox::Outgoing;
pub use {
    channels::MAX_CHANNEL_NAME_BYTES, channels::MAX_CHANNELS, inbox::HISTORY_RETENTION, outbox::MAX_PENDING_MESSAGES,
};

use self::database::Database;
pub use self::database::set_lock_wait_hook;
use self::stamp::StampFile;
use crate::tracked_path::TrackedDirectory;
use crate::view::ClockOffset;
use crate::{Error, Result};

/// Element `n` takes the schema from version `n + 1` to the next.
const MIGRATIONS: [&str; 6] = [
    include_str!("schema-v2.sql"),
    include_str!("schema-v3.sql"),
    include_str!("schema-v4.sql"),
    include_str!("schema-v5.sql"),
    include_str!("schema-v6.sql"),
    include_str!("schema-v7.sql"),
];
const SCHEMA_VERSION: u32 = 1 + MIGRATIONS.len() as u32;
/// The first version that has `counter_name`.
const COUNTER_SCHEMA_VERSION: u32 = 5;
/// SQLite keeps the former content of each page that one statement changes in memory.
const DELETE_BATCH_ROWS: usize = 500;
/// The permissions of every file that the library creates.
pub(crate) const OWNER_ONLY: u32 = 0o600;

/// A phone's keys, channels, outbox, inbox and `message_id` bindings.
pub struct Store {
    connection: Database,
    /// `None` for a database in memory.
    stamp: Option<StampFile>,
    network_id: NetworkId,
    /// Set by [`Self::close`], after which a copy can replace the file.
    needs_verification: Cell<bool>,
    /// The committed stamp of the last copy that [`Self::verify_copy`] has accepted.
    verified_stamp: RefCell<Option<String>>,
    /// The highest sequence number that was pending at an opening which could not mark it, or 0.
    unmarked_sequence: Cell<i64>,
}

impl Store {
    fn new(connection: Database, stamp: Option<StampFile>, network_id: &NetworkId) -> Result<Self> {
        let store = Self {
            connection,
            stamp,
            network_id: *network_id,
            needs_verification: Cell::new(false),
            verified_stamp: RefCell::default(),
            unmarked_sequence: Cell::new(0),
        };
        store.initialize().map(|()| store)
    }

    /// Opens the database at `path`, creates it if it is missing, and makes it owner-only.
    ///
    /// A database that was copied or restored does not match the stamp file beside it, and its owner then skips the
    /// epochs in which the original might have sent.
    pub fn open(path: &Path, network_id: &NetworkId) -> Result<Self> {
        let connection = Database::open(path)?;
        let stamp = connection.get_path().cloned().map(StampFile::open).transpose()?;
        Self::new(connection, stamp, network_id)
    }

    /// Creates a database that lasts as long as this value.
    pub fn open_in_memory(network_id: &NetworkId) -> Result<Self> {
        let connection = Database::open_in_memory()?;
        Self::new(connection, None, network_id)
    }

    /// Copies the database at `path` into memory, and migrates only the copy.
    pub(crate) fn load_snapshot(path: &Path, network_id: &NetworkId) -> Result<Self> {
        Self::new(Database::load_snapshot(path)?, None, network_id)
    }

    /// Returns the network of the database at `path`, or `None` if that is missing or empty.
    pub(crate) fn read_network_id(path: &Path) -> Result<Option<NetworkId>> {
        if !path.exists() {
            return Ok(None);
        }
        let database = Database::open(path)?;
        let connection = database.connect()?;
        let read_id = || connection.query_row("SELECT network_id FROM device", [], |row| row.get(0).map(NetworkId));
        Ok(connection.table_exists(None, "device")?.then(read_id).transpose()?)
    }

    fn initialize(&self) -> Result<()> {
        self.connection.run_transaction(|| {
            self.verify_copy()?;
            // Another process changes the stamp only under the write lock, which this transaction holds.
            let file_id = &self.stamp.as_ref().map(StampFile::read_stamp).transpose()?.unwrap_or_default();
            match self.query_value("PRAGMA user_version", [])? {
                0 => self.create_schema(&self.network_id, file_id)?,
                SCHEMA_VERSION => {}
                version @ ..SCHEMA_VERSION => {
                    self.migrate_schema(version)?;
                    if let Some(stamp) = self.stamp.as_ref().filter(|_| version < COUNTER_SCHEMA_VERSION) {
                        // A snapshot from before the migration migrates again, and must find the same counter.
                        self.execute("UPDATE device SET counter_name = ?", [stamp.read_stable_name()?])?;
                    }
                }
                version => return Err(Error::UnsupportedStoreVersion { version, supported: SCHEMA_VERSION }),
            }
            self.check_network()?;
            self.detect_copy()
        })?;
        // The closed home may have been copied. On a full disk, `record_backup` marks the messages without the database.
        if self.is_persistent()
            && let Err(error) = self.mark_pending_as_attempted().or_else(|_| self.record_backup())
        {
            // Every later opening repeats the attempt.
            tracing::debug!(%error, "marking the pending messages only in memory");
            self.unmarked_sequence.set(self.load_last_pending_sequence()?.unwrap_or(0));
        }
        if let Err(error) = self.erase_deleted() {
            tracing::warn!(%error, "the files still hold a channel that was left");
        }
        Ok(())
    }

    fn check_network(&self) -> Result<()> {
        let is_same_network = self.query_value("SELECT network_id = ? FROM device", [self.network_id.0])?;
        if is_same_network { Ok(()) } else { Err(Error::WrongNetwork) }
    }

    /// Checks and migrates a backup that has replaced the closed file. It writes nothing to an unchanged one.
    fn prepare_reopened_file(&self) -> Result<()> {
        self.verify_copy()?;
        self.check_network()?;
        self.connection.enable_log()?;
        if self.query_value::<u32>("PRAGMA user_version", [])? == SCHEMA_VERSION { Ok(()) } else { self.initialize() }
    }

    /// Fails if the database is a copy, and corrupt. It reads all of a copy once. [`recovery::recover_database`] verifies
    /// a later one with the same stamp.
    fn verify_copy(&self) -> Result<()> {
        let Some(stamp) = &self.stamp else { return Ok(()) };
        if !self.connection.connect()?.column_exists(None, "device", "file_id")? {
            return Ok(());
        }
        let committed_stamp = self.load_stamp()?;
        if !stamp.is_current(&committed_stamp)? && self.verified_stamp.borrow().as_ref() != Some(&committed_stamp) {
            checksum::verify_database(self.connection.connect()?)?;
            self.verified_stamp.replace(Some(committed_stamp));
        }
        Ok(())
    }

    fn create_schema(&self, network_id: &NetworkId, file_id: &str) -> Result<()> {
        self.connection.execute_batch(include_str!("schema.sql"))?;
        self.execute("INSERT INTO device (network_id, file_id) VALUES (?, ?)", (network_id.0, file_id))?;
        self.migrate_schema(1)
    }

    fn migrate_schema(&self, version: u32) -> Result<()> {
        // The checksum's triggers name every column, which prevents `DROP COLUMN`. The commit installs them again.
        let sql = "SELECT name FROM temp.sqlite_schema WHERE type = 'trigger'";
        for name in self.query_rows(sql, [], |row| row.get::<_, String>(0))? {
            self.connection.execute_batch(&format!("DROP TRIGGER temp.[{name}]"))?;
        }
        MIGRATIONS[version as usize - 1..].iter().try_for_each(|sql| self.connection.execute_batch(sql))?;
        Ok(self.connection.connect()?.pragma_update(None, "user_version", SCHEMA_VERSION)?)
    }

    /// Closes the database's files until the next use.
    pub(crate) fn close(&mut self) {
        self.connection.close();
        self.needs_verification.set(self.is_persistent());
    }

    /// Returns the connection. After [`Self::close`], it fails for as long as [`Self::prepare_reopened_file`] does.
    fn open_connection(&self) -> Result<&Connection> {
        if self.needs_verification.take() {
            self.prepare_reopened_file().inspect_err(|_| self.needs_verification.set(true))?;
        }
        self.connection.connect()
    }

    /// Returns the directory of a database that is not in memory.
    pub(crate) fn get_directory(&self) -> Option<TrackedDirectory> {
        self.connection.get_path().map(|path| path.directory.clone())
    }

    /// See [`Database::check_path`].
    pub(crate) fn check_path(&self) -> Result<()> {
        self.connection.check_path()
    }

    /// Whether the database excludes other processes until [`Self::close`].
    pub(crate) fn is_exclusive(&self) -> bool {
        self.connection.is_exclusive()
    }

    /// Copies the database into the empty file `path`.
    pub(crate) fn copy_database(&self, path: &Path) -> Result<()> {
        let sql = "VACUUM INTO CAST(? AS TEXT)";
        self.open_connection()?.execute(sql, [path.as_os_str().as_encoded_bytes()])?;
        Ok(())
    }

    /// Returns a number that changes when another connection commits, and when the database is opened again.
    pub(crate) fn get_data_version(&self) -> Result<i64> {
        Ok(self.query_value::<i64>("PRAGMA data_version", [])? + (i64::from(self.connection.get_close_count()) << 32))
    }

    pub(crate) fn load_clock_offset(&self) -> Result<ClockOffset> {
        self.query_value("SELECT clock_offset_ms FROM device", []).map(ClockOffset)
    }

    /// Stores the `offset` that was measured at the phone's time `now`, and corrects what the previous one has dated.
    pub(crate) fn save_clock_offset(&self, offset: ClockOffset, now: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let step_ms = offset.0.saturating_sub(self.load_clock_offset()?.0);
            self.execute("UPDATE device SET clock_offset_ms = ?", [offset.0])?;
            if step_ms > 0 {
                self.advance_send_times(step_ms.unsigned_abs(), self.estimate_network_time(now)?)?;
            }
            self.correct_first_epochs(offset)
        })
    }

    /// See [`Database::run_transaction`]. It fails once another process has called [`Self::change_network`].
    pub(crate) fn run_transaction<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.open_connection()?.is_autocommit() {
            return body();
        }
        self.connection.run_transaction(|| self.check_network().and_then(|()| body()))
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        let execute = || Ok(self.open_connection()?.prepare_cached(sql)?.execute(parameters)?);
        if self.connection.is_file_autocommit()? { self.run_transaction(execute) } else { execute() }
    }

    /// Deletes `rows`, which has the form `table WHERE condition`, with statements of [`DELETE_BATCH_ROWS`] rows.
    fn delete_in_batches(&self, rows: &str, parameters: impl Params + Copy) -> Result<()> {
        let (table, _) = rows.split_once(' ').expect("rows has a condition");
        let sql = format!("DELETE FROM {table} WHERE rowid IN (SELECT rowid FROM {rows} LIMIT {DELETE_BATCH_ROWS})");
        self.run_transaction(|| {
            while self.execute(&sql, parameters)? == DELETE_BATCH_ROWS {}
            Ok(())
        })
    }

    fn query_value<T: rusqlite::types::FromSql>(&self, sql: &str, parameters: impl Params) -> Result<T> {
        Ok(self.open_connection()?.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
    }

    fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        Ok(self.open_connection()?.prepare_cached(sql)?.query_row(parameters, read_row).optional()?)
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        Ok(self.open_connection()?.prepare_cached(sql)?.query_map(parameters, read_row)?.collect::<Result<_, _>>()?)
    }
}
