//! A lock file whose locks no forked child inherits.
//!
//! The locks belong to an open file description, which a fork shares. The child therefore opens each such file again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

type PathTable = BTreeMap<RawFd, CString>;

static OPEN_PATHS: Mutex<PathTable> = Mutex::new(BTreeMap::new());

thread_local! {
    /// Set during this thread's fork, so that the child gets a consistent table.
    static FORK_GUARD: Cell<Option<MutexGuard<'static, PathTable>>> = const { Cell::new(None) };
}

pub struct ForkSafeFile(File);

impl ForkSafeFile {
    /// Wraps `file`, which was opened at `path` for reading and writing.
    #[expect(unsafe_code, reason = "rustix has no wrapper for pthread_atfork")]
    pub fn new(file: File, path: &Path) -> io::Result<Self> {
        // SAFETY: The child's handler allocates nothing, and makes only async-signal-safe calls.
        static ERROR_CODE: LazyLock<libc::c_int> =
            LazyLock::new(|| unsafe { libc::pthread_atfork(Some(lock_table), Some(unlock_table), Some(reopen_files)) });
        if *ERROR_CODE != 0 {
            return Err(io::Error::from_raw_os_error(*ERROR_CODE));
        }
        let path = CString::new(std::path::absolute(path)?.as_os_str().as_bytes())?;
        lock_paths().insert(file.as_raw_fd(), path);
        Ok(Self(file))
    }
}

impl Deref for ForkSafeFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for ForkSafeFile {
    fn drop(&mut self) {
        lock_paths().remove(&self.0.as_raw_fd());
    }
}

fn lock_paths() -> MutexGuard<'static, PathTable> {
    OPEN_PATHS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn lock_table() {
    // It fails only in a thread's destructors.
    _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_paths())));
}

extern "C" fn unlock_table() {
    drop(FORK_GUARD.try_with(Cell::take));
}

#[expect(unsafe_code, reason = "the descriptors are replaced while their owners keep them")]
extern "C" fn reopen_files() {
    let Ok(Some(paths)) = FORK_GUARD.try_with(Cell::take) else { return };
    for (&descriptor, path) in paths.iter() {
        // SAFETY: `path` ends with a NUL, and `descriptor` is open before and after the calls.
        unsafe {
            let reopened = libc::open(path.as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
            // The locks of a deleted file exclude nobody.
            if reopened != -1 {
                libc::dup2(reopened, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
                libc::close(reopened);
            }
        }
    }
}
