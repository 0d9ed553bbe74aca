//! The settings of every SQLite connection. `journal/plain-sqlite-home.md` has the measurements behind them.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use rusqlite::backup::Backup;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Result, Transaction, TransactionBehavior, ffi};
use selkie_sqlcipher as _;

use crate::home::{HomeKey, defer_lock_wait_hook, wait_for_lock};

const STATEMENT_CACHE_CAPACITY: usize = 96;

#[cfg(test)]
thread_local! {
    /// Whether the working databases that this thread opens cannot grow.
    pub static IS_DISK_FULL: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Opens the existing file at `path` with the parameters of `uri_query`, without reading it.
pub fn open_file(path: &Path, uri_query: &str, key: Option<&HomeKey>) -> Result<Connection> {
    let escaped_path: String = path.as_os_str().as_bytes().iter().map(|byte| format!("%{byte:02X}")).collect();
    let flags = OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE;
    let connection = Connection::open_with_flags(format!("file:{escaped_path}?{uri_query}"), flags)?;
    key.map(|key| connection.pragma_update(None, "key", &*key.to_sqlcipher_key())).transpose()?;
    configure_connection(connection)
}

/// Opens a working database. With a rollback journal, the file alone is complete between commits, an idle connection
/// holds no lock, and no other file keeps what was deleted.
pub fn open_working_file(path: &Path, key: Option<&HomeKey>) -> Result<Connection> {
    let connection = open_file(path, "", key)?;
    connection.execute_batch("PRAGMA fullfsync = ON; PRAGMA synchronous = FULL; PRAGMA journal_mode = TRUNCATE")?;
    #[cfg(test)]
    if IS_DISK_FULL.get() {
        connection.execute_batch("PRAGMA max_page_count = 1")?;
    }
    Ok(connection)
}

pub fn open_in_memory() -> Result<Connection> {
    let connection = Connection::open_in_memory()?;
    // Most tables hold a few rows, and each takes a page.
    connection.execute_batch("PRAGMA page_size = 1024")?;
    configure_connection(connection)
}

pub fn configure_connection(mut connection: Connection) -> Result<Connection> {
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

/// Whether `error` follows from the content of a database, and not from the disk, a lock or the memory. SQLite reads a zeroed
/// row as NULLs, and a changed schema as another one.
pub fn is_content_error(error: &rusqlite::Error) -> bool {
    use ErrorCode::{ConstraintViolation, TooBig, TypeMismatch, Unknown};
    is_corruption(error)
        || matches!(error.sqlite_error_code(), None | Some(ConstraintViolation | TooBig | TypeMismatch | Unknown))
}

/// Whether a query has met a value that its column cannot have.
pub fn is_invalid_value(error: &rusqlite::Error) -> bool {
    use rusqlite::Error::{FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnType, Utf8Error};
    let extended_code = error.sqlite_error().map(|error| error.extended_code.get());
    matches!(error, InvalidColumnType(..) | FromSqlConversionFailure(..) | IntegralValueOutOfRange(..) | Utf8Error(..))
        || matches!(extended_code, Some(ffi::SQLITE_CONSTRAINT_NOTNULL | ffi::SQLITE_CONSTRAINT_DATATYPE))
}

pub fn create_corruption_error(detail: &str) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(detail.into()))
}

/// Fails if `connection` has ever read a page that fails authentication. SQLCipher returns zeros for it, which can pass for
/// the end of a long value.
pub fn check_authentication(connection: &Connection) -> Result<()> {
    let query_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, String>(0)).optional();
    // A plain database has the same status, and no provider.
    if query_pragma("cipher_status")?.as_deref() == Some("0") && query_pragma("cipher_provider")?.is_some() {
        return Err(create_corruption_error("a page fails authentication"));
    }
    Ok(())
}

pub fn list_tables(connection: &Connection) -> Result<Vec<String>> {
    let sql = "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'";
    connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}

/// Runs SQLite's integrity check on `table`, or on the whole database.
pub fn check_integrity(connection: &Connection, table: Option<&str>) -> Result<()> {
    let sql = format!("PRAGMA main.integrity_check({})", table.unwrap_or("1"));
    let report = connection.query_row(&sql, [], |row| row.get::<_, String>(0));
    match check_authentication(connection).and(report)?.lines().last() {
        None | Some("ok") => Ok(()),
        Some(defect) => Err(create_corruption_error(defect)),
    }
}

/// SQLCipher does this only for a plain `source`.
pub fn copy_into_memory(source: &Connection) -> Result<Connection> {
    let mut connection = Connection::open_in_memory()?;
    Backup::new(source, &mut connection)?.run_to_completion(i32::MAX, Duration::ZERO, None)?;
    Ok(connection)
}

/// Like [`copy_into_memory`], for an encrypted `source`.
pub fn decrypt_into_memory(source: &Connection) -> Result<Connection> {
    let version: u32 = source.query_row("PRAGMA main.user_version", [], |row| row.get(0))?;
    source.execute_batch(&format!(
        "ATTACH ':memory:' AS copy KEY ''; BEGIN; SELECT sqlcipher_export('copy'); PRAGMA copy.user_version = {version}; COMMIT"
    ))?;
    check_authentication(source)?;
    let mut connection = Connection::open_in_memory()?;
    Backup::new_with_names(source, "copy", &mut connection, rusqlite::MAIN_DB)?.run_to_completion(
        i32::MAX,
        Duration::ZERO,
        None,
    )?;
    source.execute_batch("DETACH copy").map(|()| connection)
}

/// Writes the rows of the database into the empty file `path`, and none of its free space. The copy has the same key.
pub fn copy_database(connection: &Connection, path: &Path) -> Result<()> {
    connection.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_bytes()]).map(drop)
}

/// Like [`copy_database`], for a copy that has `key` whether or not the original has one.
pub fn export_database(connection: &Connection, path: &Path, key: &HomeKey) -> Result<()> {
    connection
        .execute("ATTACH CAST(? AS TEXT) AS copy KEY ?", (path.as_os_str().as_bytes(), &*key.to_sqlcipher_key()))?;
    let version: u32 = connection.query_row("PRAGMA main.user_version", [], |row| row.get(0))?;
    connection.execute_batch(&format!(
        "PRAGMA copy.journal_mode = OFF; PRAGMA copy.auto_vacuum = FULL;
         BEGIN; SELECT sqlcipher_export('copy'); PRAGMA copy.user_version = {version}; COMMIT; DETACH copy"
    ))
}
