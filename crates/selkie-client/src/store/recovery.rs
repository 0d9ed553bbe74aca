//! Reads a database and its write-ahead log as they were left, which can be after a kill or a restore.
//!
//! SQLite applies a log to whatever file lies beside it. The [checksum](super::checksum) shows whether they belong together.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rusqlite::backup::Backup;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::OWNER_ONLY;
use super::checksum::{find_defect, verify_database};
use super::database::{CHECKPOINT_RETRY_INTERVAL, append_suffix, retry_while_busy};
use crate::{Error, Result};

/// The longest tick of the clock that Linux uses for file times.
const FILE_TIME_RESOLUTION: Duration = Duration::from_millis(10);

/// Verifies the database at `path` unless it is open or unchanged since its last close, and empties a log that belongs to
/// another file. Call it before the first connection, whose checkpoint would write that log into the file.
pub fn recover_database(path: &Path) -> Result<()> {
    let log_path = append_suffix(path, "-wal");
    let Some(file) = path.metadata().ok().filter(|file| file.len() > 0) else { return Ok(()) };
    let change_time = (file.ctime(), file.ctime_nsec());
    // The last close empties the log after it has written the file.
    if log_path.metadata().is_ok_and(|log| log.len() == 0 && (log.mtime(), log.mtime_nsec()) >= change_time) {
        return Ok(());
    }
    let log = match open_log(&log_path) {
        // SQLite cannot write the log either, and reports that.
        Err(error) if is_unwritable(&error) => return Ok(()),
        result => result.map_err(|error| Error::from_io(&log_path, error))?,
    };
    // Otherwise two processes could each take the other's attempt for an open database.
    retry_while_busy(|| match flock(&log, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::WOULDBLOCK) => Err(create_busy_error("another process is verifying the database")),
        _ => Ok(()),
    })?;
    let result = verify_unless_open(path, &log);
    // A forked child can keep the descriptor open.
    _ = flock(&log, FlockOperation::Unlock);
    result
}

/// SQLite has no lock on this file, so closing it releases none.
fn open_log(path: &Path) -> io::Result<File> {
    match OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => OpenOptions::new().write(true).open(path),
        // A refused database must still look changed at the next attempt.
        result => result.inspect(|log| _ = log.set_modified(SystemTime::UNIX_EPOCH)),
    }
}

fn is_unwritable(error: &io::Error) -> bool {
    use ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull)
}

fn verify_unless_open(path: &Path, log: &File) -> Result<()> {
    let connection = open_without_checkpoint(path, "mode=rw")?;
    connection.busy_timeout(Duration::ZERO)?;
    connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    // The first read takes the lock.
    match connection.query_row("PRAGMA user_version", [], |_| Ok(())) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => return Ok(()),
        result => result?,
    }
    let to_error = |error| Error::from_io(&append_suffix(path, "-wal"), error);
    let has_frames = log.metadata().map_err(to_error)?.len() > 0;
    match verify_database(&connection) {
        Ok(()) if has_frames => return Ok(()),
        Ok(()) => {}
        // The second pass over the log rules out a transient read error.
        Err(_) if has_frames && is_log_foreign(&connection, path)? => {
            tracing::warn!(?path, "discarding a write-ahead log of the database that this file has replaced");
        }
        Err(error) => return Err(error.into()),
    }
    // This also makes the log newer than the verified file.
    log.set_len(0).and_then(|()| log.sync_all()).map_err(to_error)
}

/// Whether the file at `path` is intact by itself, but corrupt in `with_log`.
fn is_log_foreign(with_log: &Connection, path: &Path) -> rusqlite::Result<bool> {
    Ok(find_defect(with_log)?.is_some() && find_defect(&open_without_log(path)?)?.is_none())
}

/// Copies the database at `path` into memory. It needs no write access, and so may get no lock.
pub fn load_snapshot(path: &Path) -> rusqlite::Result<Connection> {
    let read_versions = || ["", "-wal"].map(|suffix| read_version(&append_suffix(path, suffix)));
    retry_while_busy(|| {
        let versions = read_versions();
        // A write in the same tick as the previous one leaves the versions unchanged.
        std::thread::sleep(FILE_TIME_RESOLUTION);
        // SQLite would create the files of a missing log, and needs space for the index of an empty one.
        let result = match versions {
            [_, Some((1.., _))] if append_suffix(path, "-shm").exists() => {
                return copy_with_log(path, "unix", "NORMAL");
            }
            // In exclusive mode SQLite builds a missing index in memory. A read-only file cannot take that mode's lock.
            [_, Some((1.., _))] => copy_with_log(path, "unix-none", "EXCLUSIVE"),
            _ => copy_into_memory(&open_without_log(path)?),
        };
        if read_versions() == versions { result } else { Err(create_busy_error("the database keeps changing")) }
    })
}

fn copy_with_log(path: &Path, vfs: &str, locking_mode: &str) -> rusqlite::Result<Connection> {
    let source = open_without_checkpoint(path, &format!("mode=ro&vfs={vfs}"))?;
    source.pragma_update(None, "locking_mode", locking_mode)?;
    let copy = copy_into_memory(&source)?;
    if is_log_foreign(&copy, path)? { copy_into_memory(&open_without_log(path)?) } else { Ok(copy) }
}

fn copy_into_memory(source: &Connection) -> rusqlite::Result<Connection> {
    let mut connection = Connection::open_in_memory()?;
    Backup::new(source, &mut connection)?.run_to_completion(i32::MAX, CHECKPOINT_RETRY_INTERVAL, None)?;
    Ok(connection)
}

fn open_without_log(path: &Path) -> rusqlite::Result<Connection> {
    open_without_checkpoint(path, "mode=ro&immutable=true")
}

fn open_without_checkpoint(path: &Path, uri_query: &str) -> rusqlite::Result<Connection> {
    let escaped_path: String = path.as_os_str().as_bytes().iter().map(|byte| format!("%{byte:02X}")).collect();
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("file:{escaped_path}?{uri_query}"), flags)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(connection)
}

/// Returns a file's size in bytes and its modification time.
fn read_version(path: &Path) -> Option<(u64, SystemTime)> {
    path.metadata().and_then(|metadata| Ok((metadata.len(), metadata.modified()?))).ok()
}

fn create_busy_error(detail: &str) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), Some(detail.into()))
}
