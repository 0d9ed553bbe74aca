//! Digests of rows. The pages of a plain database have no checksum, and SQLite's integrity check sees no changed value.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result};
use selkie_protocol::take_prefix;

use super::connection::{check_authentication, create_corruption_error, list_tables};

/// Only a backup has it.
pub const DIGEST_TABLE: &str = "backup_digest";

pub type Digest = [u8; 16];

/// Hashes the rows of all `queries`, in any order.
pub fn hash_rows(connection: &Connection, queries: &[impl AsRef<str>]) -> Result<Digest> {
    let mut sum = 0u128;
    for sql in queries {
        let mut statement = connection.prepare(sql.as_ref())?;
        let (column_count, mut rows) = (statement.column_count(), statement.query([])?);
        while let Some(row) = rows.next()? {
            let mut hasher = blake3::Hasher::new();
            for index in 0..column_count {
                let (tag, bytes): (u8, &[u8]) = match row.get_ref(index)? {
                    ValueRef::Null => (0, &[]),
                    ValueRef::Integer(value) => (1, &value.to_le_bytes()),
                    ValueRef::Real(value) => (2, &value.to_le_bytes()),
                    ValueRef::Text(bytes) => (3, bytes),
                    ValueRef::Blob(bytes) => (4, bytes),
                };
                hasher.update(&[tag]).update(&(bytes.len() as u64).to_le_bytes()).update(bytes);
            }
            sum = sum.wrapping_add(u128::from_le_bytes(take_prefix(hasher.finalize().as_bytes())));
        }
    }
    check_authentication(connection).map(|()| sum.to_le_bytes())
}

fn hash_database(connection: &Connection) -> Result<Digest> {
    let tables = list_tables(connection)?.into_iter().filter(|table| table != DIGEST_TABLE);
    let mut queries = Vec::from_iter(tables.map(|table| format!("SELECT * FROM [{table}]")));
    queries.push(format!("SELECT sql FROM sqlite_schema WHERE type != 'trigger' AND tbl_name != '{DIGEST_TABLE}'"));
    queries.push("PRAGMA user_version".into());
    hash_rows(connection, &queries)
}

pub fn add_backup_digest(backup: &Connection) -> Result<()> {
    let digest = hash_database(backup)?;
    backup.execute(&format!("CREATE TABLE {DIGEST_TABLE} AS SELECT ? AS digest"), [digest]).map(drop)
}

/// Fails if `backup` has changed since [`add_backup_digest`]. The backups of release 0.4.0 have no digest.
pub fn check_backup_digest(backup: &Connection) -> Result<()> {
    if !backup.table_exists(None, DIGEST_TABLE)? {
        return Ok(());
    }
    let digest: Digest = backup.query_row(&format!("SELECT digest FROM {DIGEST_TABLE}"), [], |row| row.get(0))?;
    if digest == hash_database(backup)? { Ok(()) } else { Err(create_corruption_error("its digest does not match")) }
}

pub fn remove_backup_digest(connection: &Connection) -> Result<()> {
    connection.execute_batch(&format!("DROP TABLE IF EXISTS {DIGEST_TABLE}"))
}
