//! Numbers the commits of a working database.
//!
//! The number is the header's `application_id`. Every commit writes that page anyway, and a program that copies the file reads it
//! first. So it shows whether a failed commit has taken effect, and whether a copy has pages of a later commit.

use std::fs::File;
use std::path::Path;

use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::connection::create_corruption_error;
use crate::Result;
use crate::home::{defer_lock_wait_hook, get_journal_path};

/// The number grows by a random step, so that another process's commit is not taken for this one's.
const MAX_STEP: i32 = 4096;

fn read_commit_number(connection: &Connection) -> rusqlite::Result<i32> {
    connection.prepare_cached("PRAGMA application_id")?.query_row([], |row| row.get(0))
}

/// Runs `body` under the write lock of the database at `path`, and commits its changes if it succeeds. After an error
/// none has taken effect.
pub fn run_numbered_transaction<T>(
    connection: &Connection,
    path: &Path,
    body: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    // The commit waits for the readers.
    defer_lock_wait_hook(|| {
        let (value, journal_path) = (body()?, get_journal_path(path));
        if journal_path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            // No page has changed, so the commit needs no write.
            return Ok(transaction.commit().map(|()| value)?);
        }
        let number = advance_commit_number(connection)?;
        match transaction.commit() {
            // The truncation of the journal commits, and the sync after it can still fail.
            Err(error) if read_commit_number(connection) == Ok(number) => {
                let retry = File::open(journal_path).and_then(|journal| journal.sync_all());
                tracing::warn!(%error, ?retry, "a commit has taken effect, but its last sync has failed");
                Ok(value)
            }
            result => Ok(result.map(|()| value)?),
        }
    })
}

fn advance_commit_number(connection: &Connection) -> rusqlite::Result<i32> {
    let step = rand::random_range(1..=MAX_STEP);
    let number = match read_commit_number(connection)?.checked_add(step) {
        Some(number) if number < i32::MAX => number,
        _ => reset_commit_numbers(connection).map(|()| step)?,
    };
    connection.pragma_update(None, "application_id", number).map(|()| number)
}

pub fn reset_commit_numbers(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch("UPDATE channels SET cursor_commit_number = 0; PRAGMA application_id = 0")
}

/// Fails if a cursor is of a later commit than the header. The file can then lack messages that the cursor counts as read.
pub fn check_commit_numbers(connection: &Connection) -> rusqlite::Result<()> {
    let sql =
        "SELECT EXISTS (SELECT 1 FROM channels, pragma_application_id WHERE cursor_commit_number > application_id)";
    let is_torn: bool = connection.query_row(sql, [], |row| row.get(0))?;
    if is_torn { Err(create_corruption_error("it was copied during a write")) } else { Ok(()) }
}
