//! Reads a database and its write-ahead log as they were left, which can be after a kill or a restore.
//!
//! SQLite applies a log to whatever file lies beside it. The [checksum](super::checksum) and the [`lineage`] show whether
//! they belong together.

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

use super::checksum::{find_defect, reject_defect};
use super::database::{CHECKPOINT_RETRY_INTERVAL, append_suffix, retry_while_busy};
use super::{OWNER_ONLY, lineage};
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
    let defect = find_defect(&connection)?;
    if has_frames && is_log_foreign(&connection, defect.is_none(), path)? {
        tracing::warn!(?path, "discarding a write-ahead log of the database that this file has replaced");
    } else {
        reject_defect(defect)?;
        if has_frames {
            return Ok(());
        }
    }
    // This also makes the log newer than the verified file.
    log.set_len(0).and_then(|()| log.sync_all()).map_err(to_error)
}

/// Whether the file at `path` is intact by itself, and `with_log` is either corrupt or of another lineage. `is_intact`
/// describes `with_log`. A read error never results in `true`.
fn is_log_foreign(with_log: &Connection, is_intact: bool, path: &Path) -> rusqlite::Result<bool> {
    let without_log = open_without_log(path)?;
    let is_own_log = || if is_intact { lineage::is_continuation(with_log, &without_log) } else { Ok(false) };
    // An interrupted checkpoint can leave the file's id unreadable. `find_defect` tells that from a read error.
    if is_own_log().unwrap_or(false) {
        return Ok(false);
    }
    Ok(find_defect(&without_log)?.is_none() && !is_own_log()?)
}

/// Copies the database at `path` into memory. It needs no write access, and so may get no lock.
pub fn load_snapshot(path: &Path) -> rusqlite::Result<Connection> {
    let read_versions = || ["", "-wal"].map(|suffix| read_version(&append_suffix(path, suffix)));
    retry_while_busy(|| {
        let versions = read_versions();
        // A write in the same tick as the previous one leaves the versions unchanged.
        std::thread::sleep(FILE_TIME_RESOLUTION);
        // SQLite would create the files of a missing log, and needs space for the index of an empty one.
        // In exclusive mode SQLite builds the index in memory. A read-only file cannot take that mode's lock.
        let copy_without_index = || copy_with_log(path, "unix-none", "EXCLUSIVE");
        let with_log = match versions {
            [_, Some((1.., _))] if append_suffix(path, "-shm").exists() => {
                match copy_with_log(path, "unix", "NORMAL") {
                    Ok(Some(copy)) => return Ok(copy),
                    // The first connection truncates the index, which a full copy-on-write disk cannot extend again.
                    Err(error) if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy) => copy_without_index(),
                    result => result,
                }
            }
            [_, Some((1.., _))] => copy_without_index(),
            _ => Ok(None),
        };
        let result = with_log.transpose().unwrap_or_else(|| copy_into_memory(&open_without_log(path)?));
        if read_versions() == versions { result } else { Err(create_busy_error("the database keeps changing")) }
    })
}

/// Returns `None` if the log is another file's.
fn copy_with_log(path: &Path, vfs: &str, locking_mode: &str) -> rusqlite::Result<Option<Connection>> {
    let source = open_without_checkpoint(path, &format!("mode=ro&vfs={vfs}"))?;
    source.pragma_update(None, "locking_mode", locking_mode)?;
    // The read lock keeps later commits out of the file, whose id `is_log_foreign` compares.
    source.execute_batch("BEGIN")?;
    source.query_row("PRAGMA user_version", [], |_| Ok(()))?;
    let copy = copy_into_memory(&source)?;
    let is_intact = find_defect(&copy)?.is_none();
    Ok((!is_log_foreign(&copy, is_intact, path)?).then_some(copy))
}

fn copy_into_memory(source: &Connection) -> rusqlite::Result<Connection> {
    let mut connection = Connection::open_in_memory()?;
    Backup::new(source, &mut connection)?.run_to_completion(i32::MAX, CHECKPOINT_RETRY_INTERVAL, None)?;
    Ok(connection)
}

pub fn open_without_log(path: &Path) -> rusqlite::Result<Connection> {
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
