//! Reads all frozen epochs in a slow cycle, so that damage is repaired before the other copies have any.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::Epoch;
use selkie_storage::{Storage, StorageError};

use crate::Lane;
use crate::common::context::Context;
use crate::roles::store::Completion;
use crate::roles::store::index::{INDEX_KIND, get_index_segment, read_index};
use crate::roles::store::log::{LOG_KIND, get_log_segment};

/// A cycle over a week takes a day, or 28 hours for 100 GB.
const MIN_INTERVAL: Duration = Duration::from_secs(8);
const BYTES_PER_SECOND: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The cycle starts at a random epoch, so frequent restarts leave none out.
    next_epoch: Option<Epoch>,
    /// An epoch in which a peer's fetch has failed. The peer may have lied, so such epochs get every other turn.
    pub suspect_epoch: Option<Epoch>,
    is_suspect_turn: bool,
    /// The uptime of the next check; [`Duration::MAX`] while one runs.
    due_time: Duration,
}

impl Scrubber {
    /// Starts to check the next of `frozen_epochs`, if it is time to.
    pub fn start_check(&mut self, context: &mut Context, frozen_epochs: Range<Epoch>) {
        if !context.is_due(self.due_time) || frozen_epochs.is_empty() {
            return;
        }
        (self.due_time, self.is_suspect_turn) = (Duration::MAX, !self.is_suspect_turn);
        let epoch = self.suspect_epoch.take_if(|_| self.is_suspect_turn).unwrap_or_else(|| {
            let Range { start, end } = frozen_epochs;
            let epoch = self.next_epoch.unwrap_or_else(|| Epoch(context.rng.random_range(start.0..end.0)));
            let epoch = if frozen_epochs.contains(&epoch) { epoch } else { start };
            self.next_epoch = Some(epoch.next());
            epoch
        });
        context.spawn(Lane::Archive, move |services| {
            let (storage, error) = (&services.storage, check_epoch(&services.storage, epoch).err());
            Completion::EpochScrubbed { epoch, log_bytes: storage.get_length(get_log_segment(epoch)), error }
        });
    }

    pub fn finish_check(&mut self, uptime: Duration, log_bytes: u64) {
        self.due_time = uptime + Duration::from_secs(log_bytes / BYTES_PER_SECOND).max(MIN_INTERVAL);
    }
}

fn check_epoch(storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
    let segment = get_log_segment(epoch);
    let torn_bytes = storage.check_segment(segment)?;
    let intact_bytes = storage.get_length(segment).saturating_sub(torn_bytes);
    storage.check_segment(get_index_segment(epoch))?;
    // An indexed record was synced, so its loss is damage even if it looks like a torn write.
    match read_index(storage, epoch, |index| Ok(index.header.log_bytes))? {
        Some(log_bytes) if intact_bytes < log_bytes => Err(StorageError::Corrupt { segment, offset: intact_bytes }),
        _ => Ok(()),
    }
}

/// Starts to look for deleted and truncated files of all epochs, which takes no reading.
pub(crate) fn check_file_lengths(context: &mut Context) {
    context.spawn(Lane::Archive, |services| {
        let list_truncated = |kind| services.storage.list_truncated(kind);
        Completion::LengthsChecked(
            list_truncated(LOG_KIND).and_then(|logs| Ok([logs, list_truncated(INDEX_KIND)?].concat())),
        )
    });
}
