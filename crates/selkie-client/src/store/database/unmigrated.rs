//! Keeps a home of an earlier release readable while a full disk prevents its migration.
//!
//! Reads use a migrated copy in memory. A change of that copy would be lost, so it fails as it does on any full disk.

use std::time::Instant;

use rusqlite::{Connection, ffi};

use super::connection::{configure_connection, copy_into_memory, decrypt_into_memory, run_transaction};
use super::schema::migrate_schema;
use crate::Result;

/// The attempts to migrate the file take at most one part in this many of the time.
const RETRY_FACTOR: u32 = 10;

pub fn load_migrated_copy(source: &Connection, is_encrypted: bool) -> Result<Connection> {
    let copy = if is_encrypted { decrypt_into_memory(source) } else { copy_into_memory(source) };
    let copy = configure_connection(copy?)?;
    migrate_schema(&copy).map(|()| copy)
}

/// Returns when the next attempt may follow one that has failed now, and had begun at `start_time`.
pub fn compute_retry_time(start_time: Instant) -> Instant {
    start_time + start_time.elapsed() * RETRY_FACTOR
}

/// Runs `body` in a transaction, which fails if it changes a row.
pub fn run_read_transaction<T>(copy: &Connection, body: impl FnOnce() -> Result<T>) -> Result<T> {
    run_transaction(copy, || {
        let (change_count, value) = (copy.total_changes(), body()?);
        if copy.total_changes() == change_count {
            return Ok(value);
        }
        let detail = "database or disk is full: the upgrade of this home needs free space";
        Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_FULL), Some(detail.into())).into())
    })
}
