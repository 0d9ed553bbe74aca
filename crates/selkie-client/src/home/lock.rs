//! Lock files, and waiting for the locks of other processes.

use std::cell::Cell;
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::{Home, create_file};
use crate::{Error, Result};

const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// A wait for another process's lock fails after about 30 s.
const MAX_RETRY_COUNT: i32 = 28_000;
const BACKUP_RETRY_COUNT: i32 = 1000;

static LOCK_WAIT_HOOK: OnceLock<fn()> = OnceLock::new();

thread_local! {
    static IS_HOOK_DEFERRED: Cell<bool> = const { Cell::new(false) };
}

/// Has each thread that waits for another process's lock on a home call `hook` every millisecond. That thread's client
/// has no transaction open then, so `hook` may stop or end the process. Only the first call takes effect.
pub fn set_lock_wait_hook(hook: fn()) {
    LOCK_WAIT_HOOK.get_or_init(|| hook);
}

/// Sleeps before the next attempt to take a lock, and returns whether to make it. It is a busy handler for SQLite.
pub fn wait_for_lock(retry_count: i32) -> bool {
    if let Some(hook) = LOCK_WAIT_HOOK.get().filter(|_| !IS_HOOK_DEFERRED.get()) {
        hook();
    }
    std::thread::sleep(RETRY_INTERVAL);
    retry_count < MAX_RETRY_COUNT
}

/// Runs `body`, which holds a write lock, without the hook of [`set_lock_wait_hook`].
pub fn defer_lock_wait_hook<T>(body: impl FnOnce() -> T) -> T {
    let was_deferred = IS_HOOK_DEFERRED.replace(true);
    let result = body();
    IS_HOOK_DEFERRED.set(was_deferred);
    result
}

/// Excludes the other processes that set the home up, until it is dropped.
pub struct SetupLock(File);

impl Drop for SetupLock {
    fn drop(&mut self) {
        // A forked child can keep the descriptor open.
        _ = flock(&self.0, FlockOperation::Unlock);
    }
}

impl Home {
    /// Waits for the lock under which a process installs a network file, or creates, checks or replaces the database.
    pub fn lock_setup(&self) -> Result<SetupLock> {
        let lock_directory = || {
            let (directory, mut retry_count) = (File::open(&self.directory)?, 0);
            loop {
                match flock(&directory, FlockOperation::NonBlockingLockExclusive) {
                    Err(Errno::WOULDBLOCK) if wait_for_lock(retry_count) => retry_count += 1,
                    Err(Errno::WOULDBLOCK) => {
                        return Err(io::Error::other("another process is still importing or checking its database"));
                    }
                    result => return Ok(result.map(|()| SetupLock(directory))?),
                }
            }
        };
        lock_directory().map_err(|error| Error::from_io(&self.directory, error))
    }

    /// Marks the directory as one in which a backup is being written, and first calls `clean_up` unless another is. The user's
    /// own programs can lock that directory too, and its file system can lack locks, so the backup does not depend on the lock.
    pub fn lock_for_backup(&self, clean_up: impl FnOnce() -> Result<()>) -> Result<SetupLock> {
        let directory = File::open(&self.directory).map_err(|error| Error::from_io(&self.directory, error))?;
        let lock = SetupLock(directory);
        if flock(&lock.0, FlockOperation::NonBlockingLockExclusive) != Err(Errno::WOULDBLOCK) {
            clean_up()?;
        }
        for _ in 0..BACKUP_RETRY_COUNT {
            if flock(&lock.0, FlockOperation::NonBlockingLockShared) != Err(Errno::WOULDBLOCK) {
                break;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
        Ok(lock)
    }
}

/// Opens or creates a lock file, which other processes can delete and create meanwhile.
pub fn open_lock_file(path: &Path) -> io::Result<File> {
    loop {
        match create_file(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return result,
        }
        match OpenOptions::new().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {}
            result => return result,
        }
    }
}

/// Whether `path` no longer leads to `file`.
pub fn is_lock_file_replaced(file: &File, path: &Path) -> bool {
    match (file.metadata(), path.metadata()) {
        (Ok(opened), Ok(current)) => (opened.dev(), opened.ino()) != (current.dev(), current.ino()),
        (_, Err(error)) => error.kind() == ErrorKind::NotFound,
        (Err(_), Ok(_)) => false,
    }
}
