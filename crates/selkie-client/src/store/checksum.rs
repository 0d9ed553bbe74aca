//! A checksum of all rows, which each commit to a file updates. Pages of different commits do not add up to it, whether a
//! copy has overlapped a write or a log belongs to another file.
//!
//! It is the XOR of the rows' hashes, and temporary triggers maintain it. Other programs and earlier releases lack those,
//! so stored triggers count every change. A checksum that has missed one proves nothing, and the next commit recomputes it.

use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Error, ErrorCode, MAIN_DB, Result, ffi};

use super::lineage;

/// The `application_id` of a file that has version 1 of the checksum.
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"SLK1");
const CREATE_TABLE: &str = "
    CREATE TABLE IF NOT EXISTS checksum (value INTEGER NOT NULL, layout_hash INTEGER NOT NULL, unhashed_count INTEGER NOT NULL) STRICT;
    INSERT INTO checksum SELECT 0, 0, 1 WHERE NOT EXISTS (SELECT 1 FROM checksum)";

/// The name of each covered table, and its quoted column names with commas between them.
type Layout = Vec<(String, String)>;

/// Defines `toggle_row(checksum, table_name, columns...)`, which adds a row to a checksum or removes it.
pub fn register_function(connection: &Connection) -> Result<()> {
    // Otherwise the rows that `REPLACE` deletes fire no trigger.
    connection.pragma_update(None, "recursive_triggers", true)?;
    connection.create_scalar_function("toggle_row", -1, FunctionFlags::SQLITE_UTF8, |context| {
        Ok(context.get::<i64>(0)? ^ hash_values((1..context.len()).map(|index| context.get_raw(index))))
    })
}

/// Runs `body` in the open write transaction, and updates the checksum with its changes. `flushed_id` is for
/// [`lineage::renew_id`].
pub fn track_changes<T>(
    connection: &Connection,
    flushed_id: Option<i64>,
    body: impl FnOnce() -> crate::Result<T>,
) -> crate::Result<T> {
    let change_count = connection.total_changes();
    install_triggers(connection)?;
    let value = body()?;
    install_triggers(connection)?;
    if query_integer(connection, "SELECT unhashed_count FROM checksum")? != 0 {
        let checksum = compute_checksum(connection, &query_layout(connection)?)?;
        connection.execute("UPDATE checksum SET value = ?, unhashed_count = 0", [checksum])?;
    }
    if connection.total_changes() != change_count {
        lineage::renew_id(connection, flushed_id)?;
        // With the first page in it, the log also demands a checksum of a file that has none.
        connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    }
    Ok(value)
}

/// Does nothing unless the schema has changed since the connection's last call.
fn install_triggers(connection: &Connection) -> Result<()> {
    let query_schema_version = || query_integer(connection, "PRAGMA schema_version");
    let installed_version = query_integer(connection, "PRAGMA temp.user_version")?;
    if installed_version != 0 && installed_version == query_schema_version()? {
        return Ok(());
    }
    connection.execute_batch(CREATE_TABLE)?;
    connection.execute_batch(lineage::CREATE_TABLE)?;
    let layout = query_layout(connection)?;
    for (table, columns) in &layout {
        for (event, rows) in [("insert", &["new"][..]), ("update", &["old", "new"]), ("delete", &["old"])] {
            let value = rows.iter().fold("value".into(), |value: String, row| {
                format!("toggle_row({value}, '{table}', {row}.{})", columns.replace(',', &format!(", {row}.")))
            });
            connection.execute_batch(&format!(
                "CREATE TRIGGER IF NOT EXISTS [count_{table}_{event}] AFTER {event} ON [{table}]
                 BEGIN UPDATE checksum SET unhashed_count = unhashed_count + 1; END;
                 DROP TRIGGER IF EXISTS temp.[hash_{table}_{event}];
                 CREATE TEMP TRIGGER [hash_{table}_{event}] AFTER {event} ON main.[{table}]
                 BEGIN UPDATE checksum SET unhashed_count = unhashed_count - 1, value = {value}; END"
            ))?;
        }
    }
    let sql = "UPDATE checksum SET layout_hash = ?1, unhashed_count = 1 WHERE layout_hash != ?1";
    connection.execute(sql, [hash_layout(&layout)])?;
    connection.pragma_update(Some("temp"), "user_version", query_schema_version()?)
}

/// Reads the whole database, and fails if its structure or its checksum is wrong.
pub fn verify_database(connection: &Connection) -> Result<()> {
    reject_defect(find_defect(connection)?)
}

/// Turns a result of [`find_defect`] into an error.
pub fn reject_defect(defect: Option<String>) -> Result<()> {
    let Some(defect) = defect else { return Ok(()) };
    let detail =
        format!("the file is corrupt ({defect}); it may have been copied during a write, so restore another backup");
    Err(Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some(detail)))
}

/// Describes what is wrong with the database's content. It fails only if that cannot be read.
pub fn find_defect(connection: &Connection) -> Result<Option<String>> {
    let run_checks = || -> Result<_> {
        // All reads must see the same commit.
        let _transaction = connection.is_autocommit().then(|| connection.unchecked_transaction()).transpose()?;
        let report: String = connection.query_row("PRAGMA main.integrity_check(1)", [], |row| row.get(0))?;
        if report != "ok" {
            return Ok(Some(report.lines().last().unwrap_or_default().into()));
        }
        Ok(has_wrong_checksum(connection)?.then(|| "its rows do not match its checksum".into()))
    };
    let defect = run_checks().or_else(|error| match error.sqlite_error_code() {
        // The first two result from a missing table, row or column.
        None | Some(ErrorCode::Unknown | ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
            Ok(Some(error.to_string()))
        }
        Some(_) => Err(error),
    })?;
    defect.map(|defect| check_io_errors(connection).map(|()| defect)).transpose()
}

/// Fails if a system call on the connection's file or log has failed. SQLite reports `EIO` as `SQLITE_CORRUPT`, and any read
/// error as a line of `integrity_check`, but keeps the `errno` with the file.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for sqlite3_file_control")]
fn check_io_errors(connection: &Connection) -> Result<()> {
    for opcode in [ffi::SQLITE_FCNTL_FILE_POINTER, ffi::SQLITE_FCNTL_JOURNAL_POINTER] {
        let (mut file, mut errno) = (std::ptr::null_mut::<ffi::sqlite3_file>(), 0 as std::ffi::c_int);
        // SAFETY: The handle and its files live while `connection` is borrowed, and each opcode gets the type that it
        // writes. A file that is not open has no methods.
        unsafe {
            ffi::sqlite3_file_control(connection.handle(), MAIN_DB.as_ptr(), opcode, (&raw mut file).cast());
            if let Some(control_file) = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xFileControl) {
                control_file(file, ffi::SQLITE_FCNTL_LAST_ERRNO, (&raw mut errno).cast());
            }
        }
        if errno != 0 {
            let detail = format!("cannot read the database: {}", std::io::Error::from_raw_os_error(errno));
            return Err(Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_IOERR_READ), Some(detail)));
        }
    }
    Ok(())
}

fn has_wrong_checksum(connection: &Connection) -> Result<bool> {
    if query_integer(connection, "PRAGMA application_id")? != i64::from(APPLICATION_ID) {
        return Ok(false);
    }
    let (value, layout_hash, unhashed_count): (i64, i64, i64) =
        connection.query_row("SELECT value, layout_hash, unhashed_count FROM checksum", [], |row| row.try_into())?;
    let layout = query_layout(connection)?;
    Ok(unhashed_count == 0 && layout_hash == hash_layout(&layout) && value != compute_checksum(connection, &layout)?)
}

fn query_layout(connection: &Connection) -> Result<Layout> {
    let sql = "SELECT tables.name, group_concat('[' || columns.name || ']' ORDER BY cid)
               FROM main.sqlite_schema AS tables, pragma_table_info(tables.name, 'main') AS columns
               WHERE tables.type = 'table' AND tables.name != 'checksum' AND tables.name NOT GLOB 'sqlite_*'
               GROUP BY 1 ORDER BY 1";
    connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
}

fn compute_checksum(connection: &Connection, layout: &Layout) -> Result<i64> {
    let mut checksum = 0;
    for (table, columns) in layout {
        let mut statement = connection.prepare(&format!("SELECT '{table}', {columns} FROM main.[{table}]"))?;
        let column_count = statement.column_count();
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            checksum ^= hash_values((0..column_count).map(|index| row.get_ref_unwrap(index)));
        }
    }
    Ok(checksum)
}

fn hash_layout(layout: &Layout) -> i64 {
    hash_values(layout.iter().flat_map(|(table, columns)| [table.as_str().into(), columns.as_str().into()]))
}

fn hash_values<'a>(values: impl Iterator<Item = ValueRef<'a>>) -> i64 {
    let mut hasher = blake3::Hasher::new();
    let mut append_value = |type_tag: u8, bytes: &[u8]| {
        hasher.update(&[type_tag]).update(&(bytes.len() as u64).to_le_bytes()).update(bytes);
    };
    for value in values {
        match value {
            ValueRef::Null => append_value(0, &[]),
            ValueRef::Integer(number) => append_value(1, &number.to_le_bytes()),
            ValueRef::Real(number) => append_value(2, &number.to_le_bytes()),
            ValueRef::Text(bytes) => append_value(3, bytes),
            ValueRef::Blob(bytes) => append_value(4, bytes),
        }
    }
    i64::from_le_bytes(selkie_protocol::take_prefix(hasher.finalize().as_bytes()))
}

fn query_integer(connection: &Connection, sql: &str) -> Result<i64> {
    connection.prepare_cached(sql)?.query_row([], |row| row.get(0))
}
