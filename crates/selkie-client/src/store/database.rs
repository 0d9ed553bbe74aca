//! The SQLite connection, which can be closed between calls, and the checkpoints of its write-ahead log.

use std::cell::OnceCell;
use std::fs::{self, OpenOptions, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};

use super::OWNER_ONLY;
use crate::{Error, Result};

/// How long a statement waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the checkpoint after a commit waits for other processes' reads. The next checkpoint includes what it leaves.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const STATEMENT_CACHE_CAPACITY: usize = 48;

pub struct Database {
    /// `None` for a database in memory, which is never closed.
    path: Option<PathBuf>,
    connection: OnceCell<Connection>,
}

impl Database {
    /// Opens or creates the database at `path`, and makes its files owner-only.
    pub fn open(path: &Path) -> Result<Self> {
        // SQLite would create the file readable by all. Its journal files inherit these permissions.
        match OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(Error::from_io(path, error)),
            _ => restrict_permissions(path),
        }
        let path = std::path::absolute(path).map_err(|error| Error::from_io(path, error))?;
        let database = Self { path: Some(path), connection: OnceCell::new() };
        database.execute_batch("PRAGMA journal_mode = WAL")?;
        Ok(database)
    }

    pub fn open_in_memory() -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        // Most tables hold a few rows, and each takes a page.
        connection.execute_batch("PRAGMA page_size = 1024")?;
        Ok(Self { path: None, connection: configure_connection(connection)?.into() })
    }

    /// Returns the connection, and first opens it if it is closed.
    pub fn connect(&self) -> Result<&Connection> {
        if let Some(connection) = self.connection.get() {
            return Ok(connection);
        }
        let path = self.path.as_ref().expect("a database in memory is never closed");
        let connection = Connection::open_with_flags(path, OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
        let connection = configure_connection(connection)?;
        Ok(self.connection.get_or_init(|| connection))
    }

    #[cfg(test)]
    pub fn connect_mut(&mut self) -> &mut Connection {
        self.connect().unwrap();
        self.connection.get_mut().unwrap()
    }

    /// Closes the files until the next use. SQLite has POSIX record locks on them, which a process loses when it closes
    /// any other descriptor of the same file, as it does after copying that file.
    pub fn close(&mut self) {
        if self.path.is_some() {
            self.connection.take();
        }
    }

    pub fn execute_batch(&self, sql: &str) -> Result<()> {
        Ok(self.connect()?.execute_batch(sql)?)
    }

    /// Copies the committed pages into the database file, so that this file alone is complete. A failure loses nothing.
    pub fn flush_log(&self) {
        if self.path.is_none() {
            return;
        }
        match self.run_checkpoint("PRAGMA wal_checkpoint(PASSIVE)", FLUSH_TIMEOUT) {
            Ok(true) => {}
            Ok(false) => tracing::debug!("another connection delays the checkpoint of the write-ahead log"),
            Err(error) => tracing::warn!(%error, "cannot move the write-ahead log into the database file"),
        }
    }

    /// Moves the log into the database file and empties it. Returns `false` if a reader has prevented that.
    pub fn truncate_log(&self) -> Result<bool> {
        self.run_checkpoint("PRAGMA wal_checkpoint(TRUNCATE)", BUSY_TIMEOUT)
    }

    /// Repeats `sql` until it has covered the whole log, and returns `false` after `timeout`. SQLite's busy handler does
    /// not wait for the checkpoint of another connection.
    fn run_checkpoint(&self, sql: &str, timeout: Duration) -> Result<bool> {
        let (connection, deadline) = (self.connect()?, Instant::now() + timeout);
        loop {
            let (is_busy, frame_count, copied_count): (bool, i64, i64) =
                connection.query_row(sql, [], |row| row.try_into())?;
            let is_complete = !is_busy && copied_count == frame_count;
            if is_complete || Instant::now() >= deadline {
                return Ok(is_complete);
            }
            std::thread::sleep(CHECKPOINT_RETRY_INTERVAL);
        }
    }
}

fn configure_connection(connection: Connection) -> Result<Connection> {
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // Otherwise SQLite compiles a cached statement again whenever a bound value could change its plan.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.execute_batch("PRAGMA foreign_keys = ON")?;
    Ok(connection)
}

/// A restored copy can have any mode. This opens no file, because closing it would release SQLite's locks.
fn restrict_permissions(database_path: &Path) {
    for suffix in ["", "-wal", "-shm"] {
        let mut path = database_path.as_os_str().to_owned();
        path.push(suffix);
        if fs::metadata(&path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0)
            && let Err(error) = fs::set_permissions(&path, Permissions::from_mode(OWNER_ONLY))
        {
            tracing::warn!(%error, ?path, "cannot make the file owner-only");
        }
    }
}
