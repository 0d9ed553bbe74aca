//! The connection to the working database, which can be closed between calls.

mod commit;
pub mod connection;
pub mod digest;
pub mod key_file;
mod merge;
pub mod restore;
mod salvage;
pub mod schema;
mod unmigrated;

use std::cell::{Cell, OnceCell};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Instant;

use rusqlite::{Connection, ErrorCode};
use selkie_protocol::NetworkId;

use self::commit::run_numbered_transaction;
use self::connection::{
    check_authentication, check_integrity, is_content_error, is_corruption, is_invalid_value, run_transaction,
};
use self::key_file::{read_key_digest, save_changed_keys, save_keys, watch_keys};
use self::restore::open_database;
use self::schema::{SCHEMA_VERSION, migrate_schema, read_network_id, read_version};
use self::unmigrated::{compute_retry_time, load_migrated_copy, run_read_transaction};
use crate::home::Home;
use crate::{Error, Result};

pub struct Database {
    /// `None` for a database in memory, which is never closed.
    home: Option<Home>,
    network_id: NetworkId,
    open_file: OnceCell<OpenFile>,
    /// Supersedes an `open_file` that is an [`unmigrated`] home's copy.
    migrated_file: OnceCell<OpenFile>,
    /// When the migration of such a home is tried again. `None` during a call, which must keep its connection.
    retry_time: Cell<Option<Instant>>,
    is_replaced: Cell<bool>,
    /// Whether the open file has the triggers of [`watch_keys`]. They cost twice its opening, so only a write creates them.
    is_watching_keys: Cell<bool>,
    close_count: u16,
}

struct OpenFile {
    connection: Connection,
    /// The path and inode of a database that is not in memory.
    location: Option<(PathBuf, u64)>,
}

impl Database {
    /// Opens the working database of `home`, and first creates, imports or rebuilds it if necessary.
    pub fn open(home: Home, network_id: &NetworkId) -> Result<Self> {
        let file = open_file(&home, network_id, true)?;
        Ok(Self::new(Some(home), network_id, file))
    }

    pub fn from_memory(connection: Connection, network_id: &NetworkId) -> Self {
        Self::new(None, network_id, OpenFile { connection, location: None })
    }

    fn new(home: Option<Home>, network_id: &NetworkId, file: OpenFile) -> Self {
        Self {
            home,
            network_id: *network_id,
            open_file: file.into(),
            migrated_file: OnceCell::new(),
            retry_time: Cell::new(Some(Instant::now())),
            is_replaced: Cell::new(false),
            is_watching_keys: Cell::new(false),
            close_count: 0,
        }
    }

    pub fn home(&self) -> Option<&Home> {
        self.home.as_ref()
    }

    /// Returns the connection. After [`Self::close`], it is to whichever database the home then has.
    pub fn connect(&self) -> Result<&Connection> {
        if self.is_replaced.get() {
            return Err(Error::HomeReplaced);
        }
        if let Some(file) = self.get_file() {
            return Ok(&file.connection);
        }
        let file = open_file(self.home().expect("a database in memory is never closed"), &self.network_id, false)?;
        Ok(&self.open_file.get_or_init(|| file).connection)
    }

    fn get_file(&self) -> Option<&OpenFile> {
        self.migrated_file.get().or(self.open_file.get())
    }

    /// Whether the connection is to the copy in memory of an [`unmigrated`] home.
    pub fn is_unmigrated(&self) -> bool {
        self.home.is_some() && self.get_file().is_some_and(|file| file.location.is_none())
    }

    /// Runs `body` on the migrated file if the disk now has room for that, and otherwise on the copy.
    fn run_unmigrated<T>(&self, mut retry_time: Instant, body: impl FnOnce() -> Result<T>) -> Result<T> {
        let start_time = Instant::now();
        if let Some(home) = self.home().filter(|_| start_time >= retry_time) {
            let file = open_file(home, &self.network_id, false)?;
            if file.location.is_some() {
                self.migrated_file.get_or_init(|| file);
            }
            retry_time = compute_retry_time(start_time);
        }
        self.retry_time.set(None);
        let result = body();
        self.retry_time.set(Some(retry_time));
        result
    }

    #[cfg(test)]
    pub fn connect_mut(&mut self) -> &mut Connection {
        &mut self.open_file.get_mut().unwrap().connection
    }

    /// Runs `body` on the connection. If SQLite finds the file damaged, the next opening checks and rebuilds it.
    pub fn run<T>(&self, body: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.connect()?;
        match self.retry_time.get().filter(|_| self.is_unmigrated()) {
            Some(retry_time) => self.run_unmigrated(retry_time, || self.run_on_connection(body)),
            None => self.run_on_connection(body),
        }
    }

    fn run_on_connection<T>(&self, body: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let connection = self.connect()?;
        if connection.is_autocommit() {
            // The journal of a copy that has replaced the home has the same path.
            self.check_path()?;
        }
        let result = body(connection);
        let authentication = self.home().and_then(Home::key).map_or(Ok(()), |_| check_authentication(connection));
        authentication.map_err(Error::from).and(result).map_err(|error| match (error, &self.home) {
            (Error::Database(cause), Some(home)) if is_corruption(&cause) || is_invalid_value(&cause) => {
                home.request_verification();
                Error::HomeDamaged(cause)
            }
            (error, _) => error,
        })
    }

    /// Runs `body` under the write lock, and commits its changes if it succeeds. It joins an enclosing transaction.
    pub fn run_transaction<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        self.run(|connection| {
            if !connection.is_autocommit() {
                return body();
            }
            if self.is_unmigrated() {
                return run_read_transaction(connection, body);
            }
            if self.home.is_some() && !self.is_watching_keys.get() {
                watch_keys(connection)?;
                self.is_watching_keys.set(true);
            }
            let run_body = || {
                // The wait for the lock can have outlasted the file.
                self.check_path()?;
                if read_network_id(connection)? != self.network_id {
                    return Err(Error::WrongNetwork);
                }
                let value = body()?;
                self.home().map(|home| save_changed_keys(connection, home)).transpose()?;
                Ok(value)
            };
            match self.get_file().and_then(|file| file.location.as_ref()) {
                Some((path, _)) => run_numbered_transaction(connection, path, run_body),
                None => run_transaction(connection, run_body),
            }
        })
    }

    /// Fails if the open file was deleted, moved or replaced, or a backup has arrived to replace it. Every later use then
    /// fails too, because what this client writes would be lost.
    pub fn check_path(&self) -> Result<()> {
        if let (Some(home), Some(OpenFile { location: Some((path, inode)), .. })) = (&self.home, self.get_file()) {
            let is_missing = match path.metadata() {
                Ok(metadata) => metadata.ino() != *inode,
                Err(error) => error.kind() == ErrorKind::NotFound,
            };
            self.is_replaced.set(self.is_replaced.get() || is_missing || home.find_backup().is_some());
        }
        if self.is_replaced.get() { Err(Error::HomeReplaced) } else { Ok(()) }
    }

    /// Closes the file until the next use, so that the application can copy or replace the home.
    pub fn close(&mut self) {
        if self.home.is_some() && self.open_file.take().is_some() {
            self.close_count = self.get_close_count();
            self.migrated_file.take();
            self.is_watching_keys.set(false);
            self.close_count = self.close_count.wrapping_add(1);
        }
    }

    /// Returns the number of closed connections, modulo 2^16.
    pub fn get_close_count(&self) -> u16 {
        self.close_count.wrapping_add(self.migrated_file.get().is_some().into())
    }
}

/// Opens the working database of `home`. Only a client's first opening creates one in an empty home.
fn open_file(home: &Home, network_id: &NetworkId, is_first_opening: bool) -> Result<OpenFile> {
    if !home.join(".").exists() {
        return Err(Error::HomeReplaced);
    }
    let open_once = || {
        let (path, connection) = open_database(home, is_first_opening.then_some(network_id))?;
        if read_version(&connection)? < SCHEMA_VERSION {
            let connection = load_migrated_copy(&connection, home.key().is_some())?;
            let is_same_network = read_network_id(&connection)? == *network_id;
            return is_same_network.then_some(OpenFile { connection, location: None }).ok_or(Error::WrongNetwork);
        }
        let inode = path.metadata().map_err(|error| Error::from_io(&path, error))?.ino();
        migrate_schema(&connection)?;
        let stored_id = read_network_id(&connection)?;
        home.key().map(|_| check_authentication(&connection)).transpose()?;
        if stored_id != *network_id {
            return Err(Error::WrongNetwork);
        }
        if is_first_opening || read_key_digest(&connection)?.is_none() {
            let check_and_save_keys = || {
                ["channels", "contacts"].into_iter().try_for_each(|table| check_integrity(&connection, Some(table)))?;
                save_keys(&connection, home)
            };
            // A kill can leave the key file ahead of the database. A full disk must not keep the home from opening.
            match run_transaction(&connection, || if path.exists() { check_and_save_keys() } else { Ok(()) }) {
                Err(error @ Error::File { .. }) => tracing::warn!(%error, "cannot update the key file"),
                Err(Error::Database(error)) if error.sqlite_error_code() == Some(ErrorCode::DiskFull) => {
                    tracing::warn!(%error, "cannot store the digest of the keys")
                }
                result => result?,
            }
        }
        Ok(OpenFile { connection, location: Some((path, inode)) })
    };
    match open_once() {
        Err(Error::Database(cause)) if is_content_error(&cause) => {
            home.request_verification();
            open_once()
        }
        result => result,
    }
}
