//! The unread texts that a late rotation has dropped, because they came under the channel's former secret.
//!
//! A member's text is then repeated under the new secret. The app can have been handling it, or have notified the user of it.
//! Each dropped text therefore leaves a row, which takes the app's read mark and passes it on to the repeat.

use std::ops::Range;

use super::{ChannelId, Store};
use crate::Result;

impl Store {
    /// Drops the unread texts of `epochs` from the channel `channel_id`.
    pub(super) fn discard_unread_texts(&self, channel_id: ChannelId, epochs: &Range<u64>) -> Result<()> {
        let rows = "received WHERE NOT is_read AND channel_id = ? AND epoch >= ? AND epoch < ?";
        let parameters = (channel_id.0, epochs.start, epochs.end);
        let sql = format!(
            "INSERT OR REPLACE INTO discarded_texts (channel_id, digest, sequence, uid, epoch, is_notified, payload_hash)
             SELECT channel_id, digest, sequence, uid, epoch, is_notified, payload_hash FROM {rows}"
        );
        self.execute(&sql, parameters)?;
        self.delete_in_batches(rows, parameters)
    }

    /// Marks the dropped text that meets `condition` as read, or its repeat if that has arrived. `key` has the parameters of
    /// `condition`. Returns whether the text was unread.
    pub(super) fn mark_discarded_read(&self, condition: &str, key: (i64, &[u8]), keeps_payload: bool) -> Result<bool> {
        let sql = format!("SELECT channel_id, digest FROM discarded_texts WHERE {condition} AND NOT is_read");
        let Some((channel_id, digest)) = self.query_optional(&sql, key, |row| <(i64, Vec<u8>)>::try_from(row))? else {
            return Ok(false);
        };
        let (condition, key) = ("channel_id = ? AND digest = ?", (channel_id, &digest[..]));
        self.run_transaction(|| {
            if self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM received WHERE {condition})"), key)? {
                return self.mark_row_read(condition, key, keeps_payload);
            }
            let sql = format!(
                "UPDATE discarded_texts SET is_read = TRUE, keeps_payload = ? WHERE {condition} AND NOT is_read"
            );
            Ok(self.execute(&sql, (keeps_payload, key.0, key.1))? == 1)
        })
    }

    /// Gives the received text with `digest` the marks of a dropped copy, if there is one.
    pub(super) fn inherit_marks(&self, channel_id: ChannelId, digest: &[u8]) -> Result<()> {
        let (condition, key) = ("channel_id = ? AND digest = ?", (channel_id.0, digest));
        let sql = format!("SELECT is_notified, is_read, keeps_payload FROM discarded_texts WHERE {condition}");
        let Some((is_notified, is_read, keeps_payload)) = self.query_optional(&sql, key, |row| row.try_into())? else {
            return Ok(());
        };
        if is_notified {
            self.execute(&format!("UPDATE received SET is_notified = TRUE WHERE {condition}"), key)?;
        }
        if is_read {
            self.mark_row_read(condition, key, keeps_payload)?;
            self.execute(&format!("DELETE FROM discarded_texts WHERE {condition}"), key)?;
        }
        Ok(())
    }
}
