//! A VFS that keeps the temporary files of `VACUUM` in the home. They hold every key and message, so they belong neither in
//! the system's temporary directory nor in memory. SQLite's own setting for that directory is global.

#![expect(unsafe_code, reason = "rusqlite has no wrapper for sqlite3_vfs_register")]

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null;
use std::sync::Once;

use rusqlite::{Connection, Result, ffi};

const VFS_NAME: &CStr = c"selkie-vacuum";

thread_local! {
    /// Null except during [`run_vacuum`].
    static TEMPORARY_PATH: Cell<*const c_char> = const { Cell::new(null()) };
}

/// Registers the VFS at the first call, and returns its name.
pub fn register_vfs() -> &'static CStr {
    static REGISTRATION: Once = Once::new();
    // SAFETY: The `unix` VFS is static, and so are its leaked copy and the name.
    REGISTRATION.call_once(|| unsafe {
        let parent = ffi::sqlite3_vfs_find(c"unix".as_ptr()).read();
        let vfs = ffi::sqlite3_vfs { zName: VFS_NAME.as_ptr(), xOpen: Some(open_file), ..parent };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(vfs)), 0);
    });
    VFS_NAME
}

/// Rewrites the database of `connection`, which must use this VFS. Each temporary file is created at `temporary_path`, and
/// unlinked before its first write.
pub fn run_vacuum(connection: Connection, temporary_path: &Path) -> Result<()> {
    let temporary_path = CString::new(temporary_path.as_os_str().as_bytes())?;
    TEMPORARY_PATH.set(temporary_path.as_ptr());
    let result = connection.execute_batch("PRAGMA temp_store = FILE; VACUUM");
    TEMPORARY_PATH.set(null());
    // An open file borrows its path.
    drop(connection);
    result
}

unsafe extern "C" fn open_file(
    _: *mut ffi::sqlite3_vfs,
    path: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // With the URI flag, SQLite would look for parameters around the path.
    let (path, flags) =
        if path.is_null() { (TEMPORARY_PATH.get(), flags & !ffi::SQLITE_OPEN_URI) } else { (path, flags) };
    // SAFETY: The arguments are SQLite's own, except for a path that `run_vacuum` keeps until the connection is closed.
    unsafe {
        let parent = ffi::sqlite3_vfs_find(c"unix".as_ptr());
        (*parent).xOpen.map_or(ffi::SQLITE_CANTOPEN, |open| open(parent, path, file, flags, output_flags))
    }
}
