//! The SQLite connection, which can be closed between calls, and the checkpoints of its write-ahead log.

use std::cell::{Cell, OnceCell};
use std::ffi::CStr;
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, MAIN_DB, OpenFlags, Transaction, TransactionBehavior, ffi};
use rustix::fs::{AtFlags, statat, statfs, statvfs};
use rustix::io::Errno;

use super::overwrite::OverwriteDetector;
use super::{OWNER_ONLY, checksum, lineage, recovery, vacuum};
use crate::tracked_path::TrackedPath;
use crate::{Error, Result};

/// How long a statement waits for another process's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the checkpoint after a commit waits for other processes' reads. The next checkpoint includes what it leaves.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
pub const CHECKPOINT_RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// A longer log is truncated to this size when it restarts.
const MAX_IDLE_LOG_BYTES: i64 = 4 << 20;
/// The free space that a copy-on-write file system must have for a commit, its checkpoint and their metadata.
const MIN_FREE_BYTES: u64 = 8 << 20;
const STATEMENT_CACHE_CAPACITY: usize = 48;
const LOCK_WAIT_HOOK_INTERVAL: Duration = Duration::from_millis(50);

static LOCK_WAIT_HOOK: OnceLock<fn()> = OnceLock::new();

/// Has each thread that waits for another process's write to a home call `hook` at least every 50 ms. That thread's
/// client has no transaction open then, so `hook` may stop or end the process. Only the first call takes effect.
pub fn set_lock_wait_hook(hook: fn()) {
    LOCK_WAIT_HOOK.get_or_init(|| hook);
}

#[derive(Default)]
pub struct Database {
    /// `None` for a database in memory, which is never closed.
    path: Option<TrackedPath>,
    connection: OnceCell<Connection>,
    /// Of the file that `connection` has open.
    inode: Cell<u64>,
    /// Contains that file, also after a rename of the directory.
    directory: OnceCell<File>,
    is_replaced: Cell<bool>,
    overwrite_detector: OverwriteDetector,
    is_exclusive: Cell<bool>,
    close_count: u16,
    /// Replaces the result of [`query_copy_on_write_space`].
    #[cfg(test)]
    free_bytes: Option<u64>,
}

impl Database {
    /// Opens or creates the database at `path`, and makes its files owner-only.
    pub fn open(path: &Path) -> Result<Self> {
        // SQLite would create the file readable by all. Its journal files inherit these permissions.
        match OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(Error::from_io(path, error)),
            _ => restrict_permissions(path),
        }
        let database = Self { path: Some(TrackedPath::from(path)), ..Self::default() };
        database.enable_log()?;
        Ok(database)
    }

    /// Switches a new or restored file to a write-ahead log.
    pub fn enable_log(&self) -> Result<()> {
        let connection = self.connect()?;
        // The statement upgrades a read lock, for which SQLite does not call the busy handler.
        Ok(retry_while_busy(|| connection.execute_batch("PRAGMA main.journal_mode = WAL"))?)
    }

    pub fn open_in_memory() -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        // Most tables hold a few rows, and each takes a page.
        connection.execute_batch("PRAGMA page_size = 1024")?;
        Ok(Self { connection: configure_connection(connection)?.into(), ..Self::default() })
    }

    /// Copies the database at `path` into memory. It needs no write access.
    pub fn load_snapshot(path: &Path) -> Result<Self> {
        Ok(Self { connection: configure_connection(recovery::load_snapshot(path)?)?.into(), ..Self::default() })
    }

    /// Returns the connection, and first opens it if it is closed.
    pub fn connect(&self) -> Result<&Connection> {
        if self.is_replaced.get() {
            return Err(Error::HomeReplaced);
        }
        if let Some(connection) = self.connection.get() {
            if connection.is_autocommit() {
                self.check_overwrite()?;
            }
            return Ok(connection);
        }
        let path = &self.path.as_ref().expect("a database in memory is never closed").resolve_path();
        recovery::recover_database(path)?;
        let connection = match self.check_space(0).and_then(|()| open_connection(path, c"unix", "NORMAL", BUSY_TIMEOUT))
        {
            // Exclusive mode needs no `-shm` file. Two processes that both waited for that mode's lock would deadlock.
            Err(rusqlite::Error::SqliteFailure(code, _))
                if matches!(code.extended_code.get(), ffi::SQLITE_IOERR_SHMSIZE | ffi::SQLITE_FULL) =>
            {
                let detail = "cannot extend the -shm file; the disk may be full";
                open_connection(path, c"unix", "EXCLUSIVE", Duration::ZERO)
                    .inspect(|_| self.is_exclusive.set(true))
                    .map_err(|_| rusqlite::Error::SqliteFailure(code, Some(detail.into())))?
            }
            result => result?,
        };
        let connection = configure_connection(connection)?;
        self.inode.set(path.metadata().map_err(|error| Error::from_io(path, error))?.ino());
        let directory = File::open(path.with_file_name(".")).map_err(|error| Error::from_io(path, error))?;
        self.directory.get_or_init(|| directory);
        let connection = self.connection.get_or_init(|| connection);
        self.check_overwrite().map(|()| connection)
    }

    /// Fails if another program has overwritten the open file. Every later use then fails too. No change may be uncommitted.
    fn check_overwrite(&self) -> Result<()> {
        let (Some(path), Some(connection), false) = (&self.path, self.connection.get(), self.is_exclusive()) else {
            return Ok(());
        };
        let path = path.resolve_path();
        let Some(metadata) = path.metadata().ok().filter(|file| file.ino() == self.inode.get()) else { return Ok(()) };
        let result = self.overwrite_detector.is_overwritten(connection, &path, &metadata);
        if !result.inspect_err(|error| tracing::debug!(%error, "cannot check for an overwrite")).unwrap_or(false) {
            return Ok(());
        }
        self.is_replaced.set(true);
        // The log belongs to the former content.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        Err(Error::HomeReplaced)
    }

    /// Fails if the open file was overwritten or deleted from its directory, or another has its path. Every later use then
    /// fails too, because the new file can be incomplete, or another member's. A directory that was only renamed is no failure.
    pub fn check_path(&self) -> Result<()> {
        if let (Some(path), Some(directory), false) = (&self.path, self.directory.get(), self.is_replaced.get()) {
            let path = path.resolve_path();
            let file_name = path.file_name().unwrap_or_default();
            let is_deleted = || matches!(statat(directory, file_name, AtFlags::empty()), Err(Errno::NOENT));
            self.is_replaced.set(match path.metadata() {
                Ok(metadata) => metadata.ino() != self.inode.get(),
                Err(error) => {
                    error.kind() == ErrorKind::NotFound && (path.with_file_name(".").exists() || is_deleted())
                }
            });
        }
        if self.is_replaced.get() { Err(Error::HomeReplaced) } else { self.check_overwrite() }
    }

    pub fn get_path(&self) -> Option<&TrackedPath> {
        self.path.as_ref()
    }

    #[cfg(test)]
    pub fn connect_mut(&mut self) -> &mut Connection {
        self.connect().unwrap();
        self.connection.get_mut().unwrap()
    }

    /// Closes the files until the next use. SQLite has POSIX record locks on them, which a process loses when it closes
    /// any other descriptor of the same file, as it does after copying that file.
    pub fn close(&mut self) {
        // The last close runs a checkpoint. The next use reports the error.
        _ = self.check_overwrite();
        if self.path.is_some() && self.connection.take().is_some() {
            self.overwrite_detector = OverwriteDetector::default();
            self.directory.take();
            self.is_exclusive.set(false);
            self.close_count = self.close_count.wrapping_add(1);
        }
    }

    /// Returns the number of closed connections, modulo 2^16.
    pub fn get_close_count(&self) -> u16 {
        self.close_count
    }

    /// Whether the connection excludes all others, because the disk had no space for the `-shm` file.
    pub fn is_exclusive(&self) -> bool {
        self.is_exclusive.get()
    }

    pub fn execute_batch(&self, sql: &str) -> Result<()> {
        Ok(self.connect()?.execute_batch(sql)?)
    }

    /// Rewrites the database without its free pages.
    pub fn run_vacuum(&self) -> Result<()> {
        self.check_space(query_size(self.connect()?)?)?;
        self.check_path()?;
        match self.path.as_ref().map(TrackedPath::resolve_path) {
            Some(path) if path.exists() && !self.is_exclusive() => {
                let connection = open_connection(&path, vacuum::register_vfs(), "NORMAL", BUSY_TIMEOUT)?;
                let suffix = format!("-vacuum-{:016x}", rand::random::<u64>());
                Ok(vacuum::run_vacuum(connection, &append_suffix(&path, &suffix))?)
            }
            // No second connection is possible, so the copy is in memory.
            _ => self.execute_batch("VACUUM"),
        }
    }

    /// Fails if a copy-on-write file system lacks the space to write `size_bytes` to the log and then to the file. Even an
    /// overwrite needs space there. A checkpoint would stop halfway, and a write to the mapped `-shm` file raise SIGBUS.
    fn check_space(&self, size_bytes: u64) -> rusqlite::Result<()> {
        let free_bytes = self.path.as_ref().and_then(|path| query_copy_on_write_space(&path.resolve_path()));
        #[cfg(test)]
        let free_bytes = self.free_bytes.or(free_bytes);
        let required_bytes = MIN_FREE_BYTES + 2 * size_bytes;
        let Some(free_bytes) = free_bytes.filter(|&free_bytes| free_bytes < required_bytes) else { return Ok(()) };
        let detail =
            format!("the disk is nearly full: {free_bytes} bytes are free, and the write needs {required_bytes}");
        Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_FULL), Some(detail)))
    }

    /// Whether a statement would now commit to a file by itself.
    pub fn is_file_autocommit(&self) -> Result<bool> {
        Ok(self.path.is_some() && self.connect()?.is_autocommit())
    }

    /// Runs `body` under the write lock and commits to the database file itself. It joins an enclosing transaction.
    pub fn run_transaction<T>(&self, body: impl FnOnce() -> Result<T>) -> Result<T> {
        let connection = self.connect()?;
        if !connection.is_autocommit() {
            return body();
        }
        let flushed_id = if self.path.is_some() { self.query_flushed_id()? } else { None };
        let transaction = begin_transaction(connection)?;
        self.overwrite_detector.invalidate_version();
        self.check_path()?;
        let Some(path) = &self.path else { return body().and_then(|value| Ok(transaction.commit().map(|()| value)?)) };
        let (committed_bytes, change_count) = (query_size(connection)?, connection.total_changes());
        let value = checksum::track_changes(connection, flushed_id, body)?;
        let new_bytes = query_size(connection)?;
        if connection.total_changes() != change_count {
            self.check_space(new_bytes.saturating_sub(committed_bytes))?;
        }
        // In a shorter file, another process's checkpoint could be writing the pages that the allocation zeroes.
        if new_bytes > committed_bytes && path.resolve_path().metadata().is_ok_and(|file| file.len() >= committed_bytes)
        {
            allocate_file(connection, new_bytes)?;
        }
        transaction.commit()?;
        self.flush_log();
        if self.is_replaced.get() { Err(Error::HomeReplaced) } else { Ok(value) }
    }

    /// Returns the current [`lineage`] id and tells the other connections, unless the file lacks a commit of the log.
    fn query_flushed_id(&self) -> Result<Option<i64>> {
        let connection = self.connect()?;
        let ids @ (id, _) = lineage::query_ids(connection)?;
        let is_flushed = self.run_checkpoint("PRAGMA main.wal_checkpoint(NOOP)", Duration::ZERO)?.is_some();
        if is_flushed && !self.is_exclusive() {
            self.overwrite_detector.publish_flushed_id(connection, ids)?;
        }
        Ok(is_flushed.then_some(id))
    }

    /// Copies the committed pages into the database file, so that this file alone is complete. A failure loses nothing.
    fn flush_log(&self) {
        match self.run_checkpoint("PRAGMA wal_checkpoint(PASSIVE)", FLUSH_TIMEOUT) {
            Ok(Some(0)) => {}
            Ok(Some(_)) => {
                // The next transaction repeats this.
                _ = self.query_flushed_id();
                self.restart_log().unwrap_or_else(|error| tracing::debug!(%error, "cannot restart the write-ahead log"))
            }
            Ok(None) => tracing::debug!("another connection delays the checkpoint of the write-ahead log"),
            Err(error) => tracing::warn!(%error, "cannot move the write-ahead log into the database file"),
        }
    }

    /// Invalidates the frames of a flushed log, which SQLite would apply to a restored database file. The first write
    /// after a checkpoint does that, even if it is rolled back. A truncation would free blocks that a full disk needs.
    fn restart_log(&self) -> Result<()> {
        let connection = self.connect()?;
        let transaction = try_begin_transaction(connection, Duration::ZERO)?;
        // A flush skips the first page, which is all that a pragma changes.
        connection.execute_batch("DELETE FROM checksum")?;
        connection.cache_flush()?;
        Ok(transaction.rollback()?)
    }

    /// Moves the log into the database file and empties it. Returns `false` if a reader has prevented that.
    pub fn truncate_log(&self) -> Result<bool> {
        Ok(self.run_checkpoint("PRAGMA wal_checkpoint(TRUNCATE)", BUSY_TIMEOUT)?.is_some())
    }

    /// Repeats `sql` until it has covered the whole log, and returns its frame count, or `None` after `timeout`. SQLite's
    /// busy handler does not wait for the checkpoint of another connection.
    fn run_checkpoint(&self, sql: &str, timeout: Duration) -> Result<Option<i64>> {
        let deadline = Instant::now() + timeout;
        loop {
            let (is_busy, frame_count, copied_count): (bool, i64, i64) =
                self.connect()?.query_row(sql, [], |row| row.try_into())?;
            let is_complete = !is_busy && copied_count == frame_count;
            if is_complete || Instant::now() >= deadline {
                return Ok(is_complete.then_some(frame_count));
            }
            std::thread::sleep(CHECKPOINT_RETRY_INTERVAL);
        }
    }
}

fn open_connection(
    path: &Path,
    vfs: &CStr,
    locking_mode: &str,
    busy_timeout: Duration,
) -> rusqlite::Result<Connection> {
    let connection =
        Connection::open_with_flags_and_vfs(path, OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE, vfs)?;
    connection.busy_timeout(busy_timeout)?;
    connection.pragma_update(None, "locking_mode", locking_mode)?;
    keep_log_files(&connection)?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
    checksum::register_function(&connection)?;
    Ok(connection)
}

/// Waits up to [`BUSY_TIMEOUT`] for the write lock.
fn begin_transaction(connection: &Connection) -> rusqlite::Result<Transaction<'_>> {
    retry_while_busy(|| try_begin_transaction(connection, LOCK_WAIT_HOOK_INTERVAL))
}

/// Repeats `attempt` for up to [`BUSY_TIMEOUT`] while it fails with `SQLITE_BUSY`, and calls [`LOCK_WAIT_HOOK`] meanwhile.
pub fn retry_while_busy<T>(attempt: impl Fn() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        let result = attempt();
        let is_busy = result.as_ref().is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy));
        if !is_busy || Instant::now() >= deadline {
            return result;
        }
        if let Some(hook) = LOCK_WAIT_HOOK.get() {
            hook();
        }
        std::thread::sleep(CHECKPOINT_RETRY_INTERVAL);
    }
}

fn try_begin_transaction(connection: &Connection, timeout: Duration) -> rusqlite::Result<Transaction<'_>> {
    connection.busy_timeout(timeout)?;
    let result = Transaction::new_unchecked(connection, TransactionBehavior::Immediate);
    connection.busy_timeout(BUSY_TIMEOUT)?;
    result
}

fn configure_connection(connection: Connection) -> Result<Connection> {
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // Otherwise SQLite compiles a cached statement again whenever a bound value could change its plan.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.execute_batch("PRAGMA foreign_keys = ON")?;
    // A temporary file would put keys and messages outside the home.
    connection.pragma_update(None, "temp_store", "MEMORY")?;
    Ok(connection)
}

/// Keeps the `-shm` file after the last close. Processes cannot share the database without it, and a full disk could not provide its space again.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for sqlite3_file_control")]
fn keep_log_files(connection: &Connection) -> rusqlite::Result<()> {
    let mut is_persistent: std::ffi::c_int = 1;
    // SAFETY: The handle is open while `connection` is borrowed, and the opcode reads an `int`. It cannot fail on Unix.
    unsafe {
        let argument = (&raw mut is_persistent).cast();
        ffi::sqlite3_file_control(connection.handle(), MAIN_DB.as_ptr(), ffi::SQLITE_FCNTL_PERSIST_WAL, argument);
    }
    // With any limit, the last close empties the log. SQLite would apply its pages to a restored database file.
    connection.pragma_update(None, "journal_size_limit", MAX_IDLE_LOG_BYTES)
}

/// Returns the database's size in bytes, including the pages of the log and of the open transaction.
fn query_size(connection: &Connection) -> Result<u64> {
    let query = |sql| connection.prepare_cached(sql)?.query_row([], |row| row.get::<_, u64>(0));
    Ok(query("PRAGMA page_count")? * query("PRAGMA page_size")?)
}

/// Returns the free bytes of the file system at `path`, or `None` if a write to the home's files never needs a new block.
fn query_copy_on_write_space(path: &Path) -> Option<u64> {
    let status = statvfs(path).ok()?;
    let needs_space =
        cfg!(target_vendor = "apple") || needs_space_to_overwrite(statfs(path).ok()?.f_type as u32, status.f_frsize);
    needs_space.then(|| status.f_bavail.saturating_mul(status.f_frsize))
}

/// `file_system_type` is the `f_type` of Linux.
fn needs_space_to_overwrite(file_system_type: u32, block_bytes: u64) -> bool {
    /// Btrfs, ZFS and bcachefs.
    const COPY_ON_WRITE_TYPES: [u32; 3] = [0x9123_683e, 0x2fc1_2fc1, 0xca45_1a4e];
    const EXT4_TYPE: u32 = 0xef53;
    // SQLite writes one byte in each 4 KiB of the `-shm` file, which leaves holes between smaller blocks.
    COPY_ON_WRITE_TYPES.contains(&file_system_type) || (file_system_type == EXT4_TYPE && block_bytes < 4096)
}

/// Extends the database file to `size_bytes`. A checkpoint that ran out of space would leave that file corrupt without its
/// log. SQLite's own descriptor is used, because closing another would release the locks.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for sqlite3_file_control")]
fn allocate_file(connection: &Connection, size_bytes: u64) -> Result<()> {
    // SQLite ignores the size hint unless a chunk size is set.
    let (mut chunk_bytes, mut size_bytes) = (1 as std::ffi::c_int, size_bytes as i64);
    // SAFETY: The handle is open while `connection` is borrowed, and each opcode gets the integer type that it reads.
    let code = unsafe {
        let (handle, name) = (connection.handle(), MAIN_DB.as_ptr());
        ffi::sqlite3_file_control(handle, name, ffi::SQLITE_FCNTL_CHUNK_SIZE, (&raw mut chunk_bytes).cast());
        ffi::sqlite3_file_control(handle, name, ffi::SQLITE_FCNTL_SIZE_HINT, (&raw mut size_bytes).cast())
    };
    if code == ffi::SQLITE_OK {
        return Ok(());
    }
    let detail = format!("cannot extend the database file to {size_bytes} bytes; the disk may be full");
    Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), Some(detail)).into())
}

pub fn append_suffix(database_path: &Path, suffix: &str) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// A restored copy can have any mode. This opens no file, because closing it would release SQLite's locks.
fn restrict_permissions(database_path: &Path) {
    for suffix in ["", "-wal", "-shm"] {
        let path = append_suffix(database_path, suffix);
        if fs::metadata(&path).is_ok_and(|metadata| metadata.permissions().mode() & 0o777 != OWNER_ONLY)
            && let Err(error) = fs::set_permissions(&path, Permissions::from_mode(OWNER_ONLY))
        {
            tracing::warn!(%error, ?path, "cannot make the file owner-only");
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::tempdir;

    use super::*;

    fn set_version(database: &Database, version: u32) -> Result<()> {
        database.run_transaction(|| database.execute_batch(&format!("PRAGMA user_version = {version}")))
    }

    /// Returns the version of a backup of version 1, opened beside the log that a kill after `write` leaves.
    fn restore_after_kill(write: impl FnOnce(&Database) -> Result<()>) -> u32 {
        let (home, killed_home) = (tempdir().unwrap(), tempdir().unwrap());
        let copy_file = |name| fs::copy(home.path().join(name), killed_home.path().join(name)).unwrap();
        let database = Database::open(&home.path().join("db")).unwrap();
        set_version(&database, 1).unwrap();
        copy_file("db");
        write(&database).unwrap();
        assert!(copy_file("db-wal") > 0, "the log keeps its blocks for a write to a full disk");
        let restored = Database::open(&killed_home.path().join("db")).unwrap();
        restored.connect().unwrap().query_row("PRAGMA user_version", [], |row| row.get(0)).unwrap()
    }

    #[test]
    fn log_of_a_killed_process_changes_no_backup_that_replaces_its_database() {
        assert_eq!(restore_after_kill(|database| set_version(database, 2)), 1);
    }

    #[test]
    fn nearly_full_copy_on_write_disk_refuses_writes_and_is_read_without_a_mapped_file() {
        let home = tempdir().unwrap();
        let mut database = Database::open(&home.path().join("db")).unwrap();
        let write = |database: &Database, sql| database.run_transaction(|| database.execute_batch(sql));
        write(&database, "CREATE TABLE messages AS SELECT zeroblob(1000000) AS payload").unwrap();
        database.free_bytes = Some(9 << 20);
        write(&database, "INSERT INTO messages VALUES (1)").unwrap();
        assert!(database.run_vacuum().unwrap_err().to_string().contains("nearly full"));
        database.free_bytes = Some(1 << 20);
        assert!(write(&database, "DELETE FROM messages").unwrap_err().to_string().contains("nearly full"));
        database.close();
        write(&database, "DELETE FROM messages WHERE FALSE").unwrap();
        assert!(database.is_exclusive());
    }

    #[test]
    fn ext4_needs_free_space_only_with_small_blocks() {
        assert_eq!(
            [1024, 2048, 4096].map(|block_bytes| needs_space_to_overwrite(0xef53, block_bytes)),
            [true, true, false]
        );
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn vacuum_opens_no_temporary_file_outside_the_home() {
        let home = tempdir().unwrap();
        for database in [Database::open(&home.path().join("db")).unwrap(), Database::open_in_memory().unwrap()] {
            database.execute_batch("CREATE TABLE a AS SELECT zeroblob(30000000)").unwrap();
            let has_temporary_file = || {
                fs::read_dir("/proc/self/fd").unwrap().flatten().any(|entry| {
                    // The other tests' homes have such files too.
                    let is_in_home = |path: PathBuf| path.with_file_name("db-wal").exists();
                    let is_outside = || entry.path().read_link().is_ok_and(|path| !is_in_home(path));
                    let is_large =
                        || entry.path().metadata().is_ok_and(|file| file.nlink() == 0 && file.len() > 10_000_000);
                    is_large() && is_outside() && is_large()
                })
            };
            let vacuum = std::thread::spawn(move || database.run_vacuum());
            while !vacuum.is_finished() {
                assert!(!has_temporary_file());
            }
            vacuum.join().unwrap().unwrap();
        }
    }

    #[test]
    fn writes_succeed_in_a_renamed_directory_and_fail_in_a_deleted_one() {
        let (home, scratch) = (tempdir().unwrap(), tempdir().unwrap());
        let database = Database::open(&home.path().join("db")).unwrap();
        set_version(&database, 1).unwrap();
        fs::rename(&home, scratch.path().join("home")).unwrap();
        set_version(&database, 2).unwrap();
        fs::remove_dir_all(scratch.path().join("home")).unwrap();
        assert!(matches!(set_version(&database, 3), Err(Error::HomeReplaced)));
    }
}
