//! Runs a deletion so that it holds up other calls only briefly, and works on a full disk.

use std::io::ErrorKind;
use std::time::Duration;

use rusqlite::ErrorCode;

use super::Client;
use crate::store::Store;
use crate::{Error, Result};

/// The time between two batches, in which other threads and processes can take the home's locks.
const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// By this factor a batch shrinks after the disk has had no room for it.
const SHRINK_FACTOR: usize = 8;

impl Client {
    /// Commits one call of `erase_batch` after another, with the most rows that it may delete, until it returns `false`. It then
    /// returns the result of `finish`, which deletes the rest.
    pub(super) fn run_deletion<T>(
        &self,
        erase_batch: impl Fn(&Store, usize) -> Result<bool>,
        finish: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let home = self.read_store(|store| Ok(store.home().cloned()))?;
        let (mut row_count, mut has_released_reserve) = (Store::MAX_BATCH_ROWS, false);
        let result = loop {
            let has_erased = self.read_store(|store| store.run_transaction(|| erase_batch(store, row_count)));
            let error = match has_erased.and_then(|has_erased| (!has_erased).then(&finish).transpose()) {
                Ok(Some(value)) => break Ok(value),
                Ok(None) => {
                    std::thread::sleep(BATCH_INTERVAL);
                    row_count = Store::MAX_BATCH_ROWS.min(2 * row_count);
                    continue;
                }
                Err(error) => error,
            };
            if !is_disk_full(&error) {
                break Err(error);
            } else if !has_released_reserve && home.as_ref().is_some_and(|home| home.release_reserve()) {
                has_released_reserve = true;
            } else if row_count > 1 {
                row_count = row_count.div_ceil(SHRINK_FACTOR);
            } else {
                break Err(error);
            }
        };
        if let Some(home) = home.filter(|_| has_released_reserve) {
            home.create_reserve();
        }
        result
    }

    /// Like [`Self::run_deletion`], for a `change` that deletes few rows.
    pub(super) fn run_small_deletion<T>(&self, change: impl Fn(&Store) -> Result<T>) -> Result<T> {
        self.run_deletion(|_, _| Ok(false), || self.update_store(&change))
    }
}

fn is_disk_full(error: &Error) -> bool {
    match error {
        Error::Database(cause) => cause.sqlite_error_code() == Some(ErrorCode::DiskFull),
        Error::File { cause, .. } => matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded),
        _ => false,
    }
}
