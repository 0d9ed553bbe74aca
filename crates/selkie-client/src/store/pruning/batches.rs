//! Deletes the bulk of a long history in batches. Each is a transaction of its own, which bounds both the time for which other
//! calls wait and the free space that the journal needs. The ordinary deletion then takes the last rows.

use std::time::Duration;

use rusqlite::Params;
use selkie_protocol::{Network, Timestamp};

use super::{PRUNABLE_OUTBOX, PRUNABLE_RECEIVED};
use crate::Result;
use crate::store::deletion::EXPIRED_OUTBOX;
use crate::store::{Channel, Store};

/// Selects the rows whose ids are in the JSON array `?`.
const IS_IN_BATCH: &str = "rowid IN (SELECT value FROM json_each(?))";

impl Store {
    /// The rows of a batch, unless the disk is full.
    pub(crate) const MAX_BATCH_ROWS: usize = 2000;

    /// Returns the ids of `row_count` of `rows`, which has the form `table WHERE condition`, or `None` if there are fewer.
    fn find_batch(&self, rows: &str, parameters: impl Params, row_count: usize) -> Result<Option<Vec<i64>>> {
        let ids =
            self.query_rows(&format!("SELECT rowid FROM {rows} LIMIT {row_count}"), parameters, |row| row.get(0))?;
        Ok(Some(ids).filter(|ids| ids.len() == row_count))
    }

    /// Deletes `row_count` settled rows of `chat`, which is about to be deleted. Returns `false` if no table has so many.
    /// Call it in the transaction that has found `chat`.
    pub(crate) fn erase_chat_batch(&self, chat: &Channel, row_count: usize) -> Result<bool> {
        let secret = chat.invite.expose_secret();
        if let Some(ids) = self.find_batch("received WHERE channel_id = ?", [chat.id.0], row_count)? {
            return self.delete_texts(&format!("received WHERE {IS_IN_BATCH}"), [&format!("{ids:?}")]).map(|()| true);
        }
        if let Some(ids) = self.find_batch("outbox WHERE channel_secret = ? AND NOT is_pending", [secret], row_count)? {
            self.delete_copies_of_chat(&chat.invite)?;
            return self.delete_texts(&format!("outbox WHERE {IS_IN_BATCH}"), [&format!("{ids:?}")]).map(|()| true);
        }
        for table in ["received_items", "pruned_digests"] {
            if let Some(ids) = self.find_batch(&format!("{table} WHERE channel_id = ?"), [chat.id.0], row_count)? {
                return self.delete_batch(table, &ids).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Erases `row_count` of the texts that [`Self::expire_history`] would. Returns `false` if no table has so many.
    pub(crate) fn expire_batch(
        &self,
        network: &Network,
        verified_time: Timestamp,
        now: Timestamp,
        row_count: usize,
    ) -> Result<bool> {
        let Some(retention) = self.load_history_retention()? else { return Ok(false) };
        let cutoff_time = verified_time - retention;
        let find_outbox_batch =
            |condition| self.find_batch(&format!("{EXPIRED_OUTBOX} AND {condition}"), [cutoff_time.0], row_count);
        self.run_transaction(|| {
            if let Some(ids) = find_outbox_batch("location IS NOT NULL AND NOT awaits_erasure")? {
                self.execute(
                    &format!("UPDATE outbox SET awaits_erasure = TRUE WHERE {IS_IN_BATCH}"),
                    [format!("{ids:?}")],
                )?;
                return self.erase_direct_texts(network, now).map(|()| true);
            }
            self.erase_text_batch(find_outbox_batch("location IS NULL")?, cutoff_time, row_count, true)
        })
    }

    /// Deletes `row_count` of the rows that [`Self::prune`] would. Returns `false` if no table has so many.
    pub(crate) fn prune_batch(
        &self,
        signed_time: Timestamp,
        network_retention: Duration,
        row_count: usize,
    ) -> Result<bool> {
        let cutoff_times = self.compute_cutoff_times(signed_time, network_retention)?;
        let find_outbox_batch = |condition| {
            self.find_batch(&format!("{PRUNABLE_OUTBOX} AND {condition}"), cutoff_times.map(|time| time.0), row_count)
        };
        self.run_transaction(|| {
            if let Some(ids) = find_outbox_batch("silent_length IS NOT NULL")? {
                return self.delete_batch("outbox", &ids).map(|()| true);
            }
            if let Some(ids) =
                self.find_batch("received_items WHERE epoch < ?", [cutoff_times[1].epoch().0], row_count)?
            {
                return self.delete_batch("received_items", &ids).map(|()| true);
            }
            self.erase_text_batch(find_outbox_batch("silent_length IS NULL")?, cutoff_times[0], row_count, false)
        })
    }

    /// Erases the texts `sent`, or else `row_count` received ones from before `cutoff_time`. Returns whether it did either.
    fn erase_text_batch(
        &self,
        sent: Option<Vec<i64>>,
        cutoff_time: Timestamp,
        row_count: usize,
        is_retained: bool,
    ) -> Result<bool> {
        if let Some(ids) = sent {
            return ids.into_iter().try_for_each(|sequence| self.erase_sent(sequence, is_retained)).map(|()| true);
        }
        let Some(ids) = self.find_batch(PRUNABLE_RECEIVED, [cutoff_time.0], row_count)? else { return Ok(false) };
        self.erase_received(&format!("received WHERE {IS_IN_BATCH}"), [&format!("{ids:?}")], is_retained).map(|()| true)
    }

    fn delete_batch(&self, table: &str, ids: &[i64]) -> Result<()> {
        self.delete_in_batches(&format!("{table} WHERE {IS_IN_BATCH}"), [&format!("{ids:?}")])
    }
}
