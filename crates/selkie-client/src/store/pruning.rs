//! The deletion of old messages.

mod batches;

use std::time::Duration;

use selkie_protocol::Timestamp;

use super::Store;
use crate::Result;

/// By default, read and settled messages are deleted this long after the network stops retaining them.
pub const HISTORY_RETENTION: Duration = Duration::from_secs(30 * 86_400);
/// How many deleted messages are still recognized. A sender that was offline can repeat a message at any later time.
const MAX_PRUNED_DIGESTS: u32 = 1 << 20;

/// The received messages from before time `?1` that can be deleted. These conditions let SQLite search the history's indexes,
/// and not the tables with their payloads.
pub(super) const PRUNABLE_RECEIVED: &str =
    "received WHERE channel_id IN (SELECT id FROM channels) AND epoch < ?1 / 60000 AND is_read";
/// The same for sent texts, and for silent messages from before time `?2`. One can be accepted long after `time_ms`, which is
/// by an unverified clock.
const PRUNABLE_OUTBOX: &str =
    "outbox WHERE sequence IN (SELECT sequence FROM outbox WHERE time_ms < ?2) AND NOT is_pending
                               AND max(time_ms, ifnull(epoch, 0) * 60000 + 59999) < iif(silent_length IS NULL, ?1, ?2)";

impl Store {
    /// Returns the times before which texts and everything else are pruned. [`Self::expire_history`] applies a shorter retention.
    fn compute_cutoff_times(&self, signed_time: Timestamp, network_retention: Duration) -> Result<[Timestamp; 2]> {
        let default_time = signed_time - network_retention - HISTORY_RETENTION;
        Ok([default_time.min(signed_time - self.load_history_retention()?.unwrap_or_default()), default_time])
    }

    /// Returns whether [`Self::prune`] would delete a message.
    pub(crate) fn has_prunable_message(&self, signed_time: Timestamp, network_retention: Duration) -> Result<bool> {
        let cutoff_times = self.compute_cutoff_times(signed_time, network_retention)?;
        let sql =
            format!("SELECT EXISTS (SELECT 1 FROM {PRUNABLE_RECEIVED}) OR EXISTS (SELECT 1 FROM {PRUNABLE_OUTBOX})");
        self.query_value(&sql, cutoff_times.map(|time| time.0))
    }

    /// Deletes what is no longer needed at `signed_time`, a checkpoint's time, which no single relay can advance.
    pub(crate) fn prune(&self, signed_time: Timestamp, network_retention: Duration) -> Result<()> {
        let [text_cutoff_time, cutoff_time] = self.compute_cutoff_times(signed_time, network_retention)?;
        self.run_transaction(|| {
            self.erase_received(PRUNABLE_RECEIVED, [text_cutoff_time.0], false)?;
            let cutoff_times_ms = [text_cutoff_time.0, cutoff_time.0];
            let sql = format!("SELECT sequence FROM {PRUNABLE_OUTBOX} AND silent_length IS NULL");
            let sent = self.query_rows(&sql, cutoff_times_ms, |row| row.get(0))?;
            sent.into_iter().try_for_each(|sequence| self.erase_sent(sequence, false))?;
            let sql = "DELETE FROM pruned_digests WHERE sequence <= (SELECT max(sequence) FROM pruned_digests) - ?";
            self.execute(sql, [MAX_PRUNED_DIGESTS])?;
            self.delete_in_batches(PRUNABLE_OUTBOX, cutoff_times_ms)?;
            self.delete_texts("discarded_texts WHERE epoch < ?", [cutoff_time.epoch().0])?;
            for table in ["held_messages WHERE request_id IS NULL AND", "copy_parts WHERE", "received_items WHERE"] {
                self.execute(&format!("DELETE FROM {table} epoch < ?"), [cutoff_time.epoch().0])?;
            }
            self.delete_in_batches("sealed_payloads WHERE epoch < ?", [(signed_time - network_retention).epoch().0])?;
            self.prune_transfers(cutoff_time)?;
            self.execute("DELETE FROM admissions WHERE hour + 1 < ?", [signed_time.hour()])?;
            self.prune_bindings(signed_time.open_epochs().start().previous())
        })
    }
}
