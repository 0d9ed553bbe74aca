//! A channel's sent and received messages, a page at a time.

use rusqlite::Row;
use selkie_protocol::{Epoch, Timestamp};

use super::Store;
use super::outbox::read_send_state;
use crate::{HistoryCursor, HistoryEntry, MessageUid, Result, SendState, SortKey};

/// A file that is being uploaded, and an item that waits for a message, follow all pending texts.
const EARLIER_PENDING: &str =
    "outbox WHERE is_pending AND NOT is_waiting AND silent_length IS NULL AND sequence < coalesce(
    (SELECT sequence FROM outbox WHERE uid = ?1), (SELECT message_sequence FROM outbox_items WHERE uid = ?1), 1 << 62)";

impl Store {
    /// Counts the pending messages that were queued before `end_uid`, or all, and those of them that are bound in `epoch`.
    pub(crate) fn count_earlier_pending(&self, end_uid: Option<MessageUid>, epoch: Epoch) -> Result<(u64, u64)> {
        let sql = format!("SELECT count(*), count(*) FILTER (WHERE epoch = ?2) FROM {EARLIER_PENDING}");
        let counts = self.query_optional(&sql, (end_uid.map(|uid| uid.0), epoch.0), |row| row.try_into())?;
        Ok(counts.unwrap_or_default())
    }

    /// Whether a message among those that [`Self::count_earlier_pending`] counts may use the ids that are kept for texts.
    pub(crate) fn has_earlier_urgent(&self, end_uid: Option<MessageUid>) -> Result<bool> {
        let sql = format!("SELECT EXISTS (SELECT 1 FROM {EARLIER_PENDING} AND priority >= 0)");
        self.query_value(&sql, [end_uid.map(|uid| uid.0)])
    }

    /// Returns the last `limit` messages of `channel` before `cursor`, oldest first. It reads about `3 * limit` rows.
    pub(crate) fn list_history(
        &self,
        channel: &str,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> Result<Vec<HistoryEntry>> {
        // Another process's correction between two of the queries would skip or repeat entries.
        let _read_transaction = self.database.connect()?.unchecked_transaction()?;
        let channel = self.find_channel(channel)?;
        let (end_time_ms, end_tiebreak) = cursor.map_or((i64::MAX, 0), |cursor| (cursor.time_ms, cursor.sequence));
        let row_limit = i64::try_from(limit).unwrap_or(i64::MAX);

        let columns = "is_pending, epoch, rejection_code, rejection_detail, is_pending AND is_deferred AS is_deferred, stop_reason";
        // The time of a sent message may have been corrected since its cursor was returned.
        let sql = "SELECT ifnull((SELECT time_ms FROM outbox INDEXED BY outbox_tiebreaks
                                  WHERE tiebreak = ? AND silent_length IS NULL AND channel_secret = ?), ?)";
        let end_time_ms: i64 = self.query_value(sql, (end_tiebreak, channel.invite.expose_secret(), end_time_ms))?;
        let mut entries = self.query_rows(
            &build_page_query(
                columns,
                "outbox INDEXED BY outbox_texts WHERE channel_secret = ?1 AND silent_length IS NULL",
            ),
            (channel.invite.expose_secret(), 0, end_time_ms, end_tiebreak, row_limit),
            |row| {
                let (send_state, is_deferred) = (Some(read_send_state(row)?), row.get("is_deferred")?);
                Ok(HistoryEntry { send_state, is_deferred, stop_reason: row.get("stop_reason")?, ..read_entry(row)? })
            },
        )?;

        // Without this bound, the query would pass over every echo in a channel where only this phone writes.
        let start_time_ms = entries.last().filter(|_| entries.len() == limit).map_or(0, |entry| entry.cursor.time_ms);
        let source = "received WHERE channel_id = ?1
                      AND NOT (is_own AND EXISTS (SELECT 1 FROM outbox WHERE outbox.uid = received.uid AND silent_length IS NULL
                                                  AND +channel_secret = (SELECT secret FROM channels WHERE id = ?1)))";
        entries.extend(self.query_rows(
            &build_page_query("is_own, epoch, is_time_disputed", source),
            (channel.id.0, start_time_ms, end_time_ms, end_tiebreak, row_limit),
            |row| {
                // The member sent it from another home.
                let send_state = row.get::<_, bool>(0)?.then_some(SendState::Accepted { epoch: Epoch(row.get(1)?) });
                let entry = read_entry(row)?;
                Ok(HistoryEntry { send_state, is_backdated: entry.is_backdated || row.get(2)?, ..entry })
            },
        )?);
        entries.sort_unstable_by_key(|entry| entry.cursor);
        Ok(entries.split_off(entries.len().saturating_sub(limit)))
    }
}

/// Selects the last `?5` rows from time `?2` to before time `?3` and tiebreak `?4`, newest first. One comparison of row
/// values would scan all rows of time `?3`, which a catch-up can make many.
fn build_page_query(columns: &str, source: &str) -> String {
    let select = format!("SELECT {columns}, uid, payload, time_ms, tiebreak FROM {source}");
    format!(
        "{select} AND time_ms = ?3 AND tiebreak < ?4 UNION ALL {select} AND time_ms >= ?2 AND time_ms < ?3
         ORDER BY time_ms DESC, tiebreak DESC LIMIT ?5"
    )
}

fn read_entry(row: &Row) -> rusqlite::Result<HistoryEntry> {
    let sort_key = SortKey { time: Timestamp(row.get("time_ms")?), tiebreak: row.get("tiebreak")? };
    Ok(HistoryEntry {
        id: MessageUid(row.get("uid")?),
        payload: row.get("payload")?,
        time: sort_key.time,
        send_state: None,
        is_deferred: false,
        cursor: HistoryCursor { time_ms: row.get("time_ms")?, sequence: row.get("tiebreak")? },
        sort_key,
        is_backdated: row.get::<_, Option<u64>>("epoch")?.is_some_and(|epoch| sort_key.is_before(Epoch(epoch))),
        stop_reason: None,
    })
}
