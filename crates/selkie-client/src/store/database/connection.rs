//! The settings of every SQLite connection. `journal/plain-sqlite-home.md` has the measurements behind them.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, Result, Transaction, TransactionBehavior};

use crate::home::{defer_lock_wait_hook, wait_for_lock};

const STATEMENT_CACHE_CAPACITY: usize = 96;

/// Opens the existing file at `path` with the parameters of `uri_query`, without reading it.
pub fn open_file(path: &Path, uri_query: &str) -> Result<Connection> {
    let escaped_path: String = path.as_os_str().as_bytes().iter().map(|byte| format!("%{byte:02X}")).collect();
    let flags = OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE;
    configure_connection(Connection::open_with_flags(format!("file:{escaped_path}?{uri_query}"), flags)?)
}

/// Opens a working database. With a rollback journal, the file alone is complete between commits, an idle connection
/// holds no lock, and no other file keeps what was deleted.
pub fn open_working_file(path: &Path) -> Result<Connection> {
    let connection = open_file(path, "")?;
    connection.execute_batch("PRAGMA fullfsync = ON; PRAGMA synchronous = FULL; PRAGMA journal_mode = TRUNCATE")?;
    Ok(connection)
}

pub fn open_in_memory() -> Result<Connection> {
    let connection = Connection::open_in_memory()?;
    // Most tables hold a few rows, and each takes a page.
    connection.execute_batch("PRAGMA page_size = 1024")?;
    configure_connection(connection)
}

fn configure_connection(mut connection: Connection) -> Result<Connection> {
    connection.busy_handler(Some(wait_for_lock))?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // Otherwise SQLite compiles a cached statement again whenever a bound value could change its plan.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    // A temporary file would put keys and messages outside the home.
    connection.execute_batch("PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY")?;
    Ok(connection)
}

/// Runs `body` under the write lock, and commits its changes if it succeeds.
pub fn run_transaction<T>(connection: &Connection, body: impl FnOnce() -> crate::Result<T>) -> crate::Result<T> {
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    // The commit waits for the readers.
    defer_lock_wait_hook(|| body().and_then(|value| Ok(transaction.commit().map(|()| value)?)))
}

/// Whether SQLite has found that a file is no intact database. It reports some read errors in the same way.
pub fn is_corruption(error: &rusqlite::Error) -> bool {
    matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// Writes the rows of the database into the empty file `path`, and none of its free space.
pub fn copy_database(connection: &Connection, path: &Path) -> Result<()> {
    connection.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_bytes()]).map(drop)
}
