//! The durable record of which epochs the validator has closed.

use selkie_protocol::Epoch;
use selkie_storage::{SegmentId, Storage, StorageError};

/// An empty segment whose number is the first epoch that the validator may still serve.
const FLOOR_KIND: &str = "validator-floor-v1";

/// Durably closes the epochs before `first_epoch`. This precedes the deletion of anything that a vote or grant in them
/// depends on, because a restart with slow clocks can reopen an epoch that is not yet frozen.
pub fn close_epochs_before(storage: &Storage, first_epoch: Epoch) -> Result<(), StorageError> {
    let get_segment = |number| SegmentId { kind: FLOOR_KIND, number };
    storage.replace(get_segment(first_epoch.0), [[]])?;
    let mut earlier_numbers = storage.list(FLOOR_KIND)?.into_iter().filter(|&number| number < first_epoch.0);
    earlier_numbers.try_for_each(|number| storage.remove(get_segment(number)))
}

/// Returns the last `first_epoch` of [`close_epochs_before`], or 0.
pub fn load_floor(storage: &Storage) -> Result<Epoch, StorageError> {
    Ok(Epoch(storage.list(FLOOR_KIND)?.pop().unwrap_or_default()))
}
