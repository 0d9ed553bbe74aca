//! Keeps a copy of the replica's snapshot and applied log in a directory of its own, from which `network restore` can start.
//!
//! The copy is valid at every instant, and no larger than the replica's own files. Between snapshots it only appends.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use selkie_storage::Storage;
use tokio::time::{Instant, sleep};

use super::calls::MAX_LAG_HEIGHT;
use super::node::Node;
use crate::raft::snapshot_store::Descriptor;
use crate::raft::{Entry, LogId, log_store};
use crate::run_blocking;

/// Relays keep the changes of 23 minutes for a restore, at 50 changes per second.
const BACKUP_INTERVAL: Duration = Duration::from_secs(30);
/// The whole copy is checked and its log rewritten at least this often, which repairs damaged files.
pub const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);

/// Opens the backup's directory, and creates it if necessary. It may block.
pub type BackupOpener = Arc<dyn Fn() -> io::Result<Storage> + Send + Sync>;

/// What the directory holds.
struct Backup {
    storage: Storage,
    snapshot: Descriptor,
    last_log_id: Option<LogId>,
    verification_time: Instant,
}

impl Node {
    /// Updates the backup while this replica is current. One that has lost its state must not overwrite it.
    pub async fn maintain_backup(self: &Arc<Self>) -> Infallible {
        let (mut backup, mut last_error) = (None, None);
        loop {
            sleep(BACKUP_INTERVAL).await;
            let is_current = self.has_recovered()
                && !self.detect_fork()
                && self.get_signed_height() + MAX_LAG_HEIGHT >= self.host.get_chain_height();
            let (Some(open_storage), Some(snapshot), true) =
                (&self.host.config.open_backup, self.machine.snapshots.get_current(), is_current)
            else {
                continue;
            };
            let (node, open_storage, previous, now) =
                (self.clone(), open_storage.clone(), backup.take(), Instant::now());
            let result = run_blocking(move || node.update_backup(&open_storage, previous, snapshot, now)).await;
            let error = result.as_ref().err().map(io::Error::to_string);
            if error.is_some() && error != last_error {
                tracing::error!(error, "cannot back up the registry");
            }
            (backup, last_error) = (result.ok(), error);
            if backup.is_some() {
                *self.backup_time.lock() = now;
            }
        }
    }

    fn update_backup(
        &self,
        open_storage: &BackupOpener,
        previous: Option<Backup>,
        snapshot: Descriptor,
        now: Instant,
    ) -> io::Result<Backup> {
        // An append to a deleted file would succeed.
        let is_continued = |backup: &Backup| {
            backup.snapshot == snapshot
                && now < backup.verification_time + VERIFICATION_INTERVAL
                && !backup.storage.has_lost_files()
        };
        let mut backup = match previous.filter(is_continued) {
            Some(backup) => backup,
            None => {
                let (storage, last_log_id) = (open_storage()?, snapshot.meta.last_log_id);
                self.machine.snapshots.copy_snapshot(&snapshot, &storage)?;
                let entries = self.list_applied_entries(last_log_id)?;
                log_store::write_log(&storage, last_log_id, &entries)?;
                let last_log_id = entries.last().map(|entry| entry.log_id).or(last_log_id);
                return Ok(Backup { storage, snapshot, last_log_id, verification_time: now });
            }
        };
        let entries = self.list_applied_entries(backup.last_log_id)?;
        if let Some(last_entry) = entries.last() {
            log_store::extend_log(&backup.storage, &entries)?;
            backup.last_log_id = Some(last_entry.log_id);
        }
        Ok(backup)
    }

    fn list_applied_entries(&self, previous: Option<LogId>) -> io::Result<Vec<Entry>> {
        let applied_count = self.machine.applied.borrow().meta.last_log_id.next_index();
        let log = self.log.read_log();
        let entries = log.list_entries_after(previous).ok_or_else(|| io::Error::other("the log has moved on"))?;
        Ok(entries.take_while(|entry| entry.log_id.index < applied_count).cloned().collect())
    }
}
