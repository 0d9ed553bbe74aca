//! Copies of the database: backups in a file, and snapshots in memory.

use std::io;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use selkie_protocol::NetworkId;

use super::Store;
use super::database::Database;
use super::database::connection::{check_integrity, copy_database, copy_into_memory, export_database, open_file};
use super::database::digest::add_backup_digest;
use super::database::key_file::{open_key_file, verify_keys};
use super::database::schema::{SCHEMA_VERSION, migrate_schema, read_version};
use crate::home::{BACKUP_FILE, Home, HomeKey, KEY_FILE};
use crate::{Error, Result};

/// Ends the name of [`Home::get_staging_path`].
const PARTIAL_SUFFIX: &str = ".new";

impl Store {
    /// Replaces `path`, or the target of that link, atomically with an owner-only copy of the database, unless that is damaged.
    pub(crate) fn write_backup(&self, path: &Path) -> Result<()> {
        let path = &resolve_backup_path(path).map_err(|error| Error::from_io(path, error))?;
        let to_error = |error| Error::from_io(path, error);
        let directory = Home::create(&path.with_file_name(""))?;
        // The second file marks a home of a release before 0.4.0.
        if [KEY_FILE, "client.sqlite.stamp"].iter().any(|name| directory.join(name).exists()) {
            let detail = "a backup must be outside any home directory";
            return Err(to_error(io::Error::new(io::ErrorKind::InvalidInput, detail)));
        }
        // The copy of a killed process would keep texts that are deleted later.
        let prefix = format!(".{}.", path.file_name().unwrap_or_default().display());
        let _lock =
            directory.lock_for_backup(|| directory.remove_files(&directory.list_files(&prefix, PARTIAL_SUFFIX)?))?;
        let file = directory.create_staging_file(&format!("{prefix}{:016x}", rand::random::<u64>()))?;
        self.has_backup.set(true);
        // A full disk must not prevent the backup.
        self.record_backed_up_messages()
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot record the backup's pending messages"));
        self.database.run(|connection| {
            match self.home().and_then(Home::key).filter(|_| self.database.is_unmigrated()) {
                Some(key) => export_database(connection, file.path(), key)?,
                None => copy_database(connection, file.path())?,
            }
            let backup = open_file(file.path(), "", self.home().and_then(Home::key))?;
            backup.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
            check_integrity(&backup, None)?;
            verify_keys(&backup)?;
            Ok(add_backup_digest(&backup)?)
        })?;
        file.as_file().sync_all().map_err(to_error)?;
        file.persist(path).map_err(|error| to_error(error.into()))?;
        directory.sync_directory()
    }

    /// Copies the content of `home` into memory, and migrates only the copy. It needs no write access.
    pub(crate) fn load_snapshot(directory: &Path, network_id: &NetworkId, key: Option<&HomeKey>) -> Result<Self> {
        let home = Home::open(directory)?.with_key(key);
        let path = home.find_content()?.ok_or_else(|| Error::NoHome(directory.into()))?;
        let connection = open_snapshot_source(&path).and_then(|source| copy_verified(&source)).or_else(|error| {
            // Only a writer can roll back the journal of a killed process, and SQLCipher copies no encrypted pages into memory.
            let keys = match open_key_file(&home) {
                Err(error @ (Error::MissingHomeKey | Error::WrongHomeKey)) => return Err(error),
                result => result.ok().and_then(|keys| copy_verified(&keys).ok()),
            };
            tracing::warn!(%error, "cannot read the database, so only the keys and channels are available");
            keys.ok_or(Error::from(error))
        })?;
        migrate_schema(&connection)?;
        let store = Self::new(Database::from_memory(connection, network_id), network_id);
        store.check_network().map(|()| store)
    }
}

/// The rename would replace a link, a pipe or a device, and write nothing to it.
fn resolve_backup_path(path: &Path) -> io::Result<PathBuf> {
    match path.symlink_metadata() {
        Err(_) => Ok(path.into()),
        Ok(_) if path.metadata()?.is_file() => path.canonicalize(),
        Ok(_) => Err(io::Error::new(io::ErrorKind::InvalidInput, "a backup can replace only a regular file")),
    }
}

fn open_snapshot_source(path: &Path) -> rusqlite::Result<Connection> {
    // The database of a release before 0.4.0 has a write-ahead log, for which SQLite would create files.
    let has_log = path.with_file_name("client.sqlite-wal").metadata().is_ok_and(|metadata| metadata.len() > 0);
    let uri_query = match (path.ends_with(BACKUP_FILE), has_log) {
        (false, _) => "mode=ro",
        (true, false) => "mode=ro&immutable=true",
        (true, true) => "mode=ro&vfs=unix-none",
    };
    let source = open_file(path, uri_query, None)?;
    source.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // In this mode SQLite builds the log's index in memory.
    source.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    source.query_row("PRAGMA user_version", [], |_| Ok(()))?;
    Ok(source)
}

fn copy_verified(source: &Connection) -> rusqlite::Result<Connection> {
    let connection = copy_into_memory(source)?;
    if read_version(&connection)? == SCHEMA_VERSION {
        verify_keys(&connection)?;
    }
    Ok(connection)
}
