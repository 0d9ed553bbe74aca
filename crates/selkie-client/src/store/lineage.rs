//! Random ids that tie a write-ahead log to its file, even if it overwrites every page and so passes the checksum.
//!
//! A commit draws a new `id` once the current one has reached the file, and keeps that as `parent_id`. The file that a log
//! continues therefore has one of the two ids of the log's last commit.

use rusqlite::{Connection, Result};

pub const CREATE_TABLE: &str = "
    CREATE TABLE IF NOT EXISTS lineage (id INTEGER NOT NULL, parent_id INTEGER NOT NULL) STRICT;
    INSERT INTO lineage SELECT 0, 0 WHERE NOT EXISTS (SELECT 1 FROM lineage)";

/// Returns `id` and `parent_id`, which are 0 in a database of an earlier release.
pub fn query_ids(connection: &Connection) -> Result<(i64, i64)> {
    // `table_exists` could report a schema that it cannot read as a missing table.
    if !connection.prepare_cached("SELECT 1 FROM main.sqlite_schema WHERE name = 'lineage'")?.exists([])? {
        return Ok((0, 0));
    }
    connection.prepare_cached("SELECT id, parent_id FROM lineage")?.query_row([], |row| row.try_into())
}

/// Draws a new `id` in the open transaction if the current one is `flushed_id`, which must be in the file.
pub fn renew_id(connection: &Connection, flushed_id: Option<i64>) -> Result<()> {
    let sql = "UPDATE lineage SET parent_id = id, id = random() WHERE id = ?";
    connection.prepare_cached(sql)?.execute([flushed_id]).map(drop)
}

/// Whether the log that `with_log` reads continues the file that `without_log` reads.
pub fn is_continuation(with_log: &Connection, without_log: &Connection) -> Result<bool> {
    let ((id, parent_id), (file_id, _)) = (query_ids(with_log)?, query_ids(without_log)?);
    Ok(file_id == id || file_id == parent_id)
}
