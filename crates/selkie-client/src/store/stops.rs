//! Cancels, replaces and expires what is queued.
//!
//! A stopped silent item, a stopped upload, and a cancelled or replaced text leaves a *tombstone*: a settled silent row of the outbox, which only
//! reports the state. The sender checks a row's `revision` in the transaction that sets `has_left`, so any process may stop it.

use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Params, Row};
use selkie_protocol::{Epoch, RejectionCode, Timestamp};

use super::Store;
use super::send_times::MAX_CLOCK_ERROR;
use crate::content::APPLICATION_KIND;
use crate::{Error, Invite, MessageUid, Result, StopReason};

impl FromSql for StopReason {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let index = usize::column_result(value)?;
        Self::ALL.get(index).copied().ok_or(FromSqlError::InvalidType)
    }
}

impl StopReason {
    /// Only an expiry or a deletion stops something that has left.
    fn account_for_share(self, has_left: bool) -> Self {
        if has_left { Self::ExpiredInFlight } else { self }
    }
}

/// Returns a query for the uids of the application's pending texts, items and uploads.
fn select_stoppable_uids() -> String {
    format!(
        "SELECT uid FROM outbox WHERE is_pending AND silent_length IS NULL UNION ALL SELECT uid FROM uploads WHERE is_pending
         UNION ALL SELECT uid FROM outbox_items WHERE kind = {} AND accepted_epoch IS NULL",
        APPLICATION_KIND.0
    )
}

impl Store {
    /// Stops the message or item `uid` unless a share of it has left. Returns whether it is stopped, and never has left.
    pub(crate) fn cancel_message(&self, uid: MessageUid) -> Result<bool> {
        self.run_transaction(|| {
            self.stop_messages("uid = ? AND NOT has_left", [uid.0], StopReason::Cancelled)?;
            self.stop_items("item.uid = ? AND NOT is_in_flight", [uid.0], StopReason::Cancelled)?;
            self.stop_uploads("uid = ? AND NOT has_left", [uid.0], StopReason::Cancelled, "it was cancelled")?;
            let is_stopped = self.get_stop_reason(uid)?.is_some_and(|reason| reason != StopReason::ExpiredInFlight);
            Ok(is_stopped && self.query_value("SELECT NOT has_left FROM outbox WHERE uid = ?", [uid.0])?)
        })
    }

    /// Stops the message `sequence` if it is pending, even after a share has left.
    pub(super) fn stop_message(&self, sequence: i64) -> Result<()> {
        self.stop_messages("sequence = ?", [sequence], StopReason::Cancelled)
    }

    pub(crate) fn get_stop_reason(&self, uid: MessageUid) -> Result<Option<StopReason>> {
        let sql = "SELECT stop_reason FROM outbox WHERE uid = ?1 UNION ALL SELECT NULL FROM outbox_items WHERE uid = ?1
             UNION ALL SELECT NULL FROM uploads WHERE uid = ?1 AND is_pending";
        self.query_optional(sql, [uid.0], |row| row.get(0))?.ok_or(Error::UnknownMessage)
    }

    /// Stops the texts of `chat` with `key`. One with an id of `epoch` stays, or frequent replacements would waste every id.
    pub(super) fn replace_texts(&self, chat: &Invite, key: &[u8], epoch: Epoch) -> Result<()> {
        let condition = "channel_secret = ? AND replacement_key = ? AND NOT has_left AND epoch IS NOT ?";
        self.stop_messages(condition, (chat.expose_secret(), key, epoch.0), StopReason::Replaced)
    }

    /// Like [`Self::replace_texts`], for the application's items.
    pub(super) fn replace_items(&self, chat: &Invite, key: &[u8], epoch: Epoch) -> Result<()> {
        let condition = "item.channel_secret = ? AND item.replacement_key = ? AND NOT is_in_flight AND epoch IS NOT ?";
        self.stop_items(condition, (chat.expose_secret(), key, epoch.0), StopReason::Replaced)
    }

    /// Returns the phone's time at which the next pending message or item expires.
    pub(crate) fn find_expiry_time(&self) -> Result<Option<Timestamp>> {
        let sql = "SELECT min(time_ms) FROM (
                       SELECT min(expiry_time_ms) AS time_ms FROM outbox WHERE is_pending AND expiry_time_ms IS NOT NULL
                       UNION ALL SELECT max(0, min(deadline_ms) - (SELECT clock_offset_ms FROM device)) FROM outbox
                       WHERE is_pending AND deadline_ms IS NOT NULL
                       UNION ALL SELECT min(expiry_time_ms) FROM outbox_items WHERE expiry_time_ms IS NOT NULL)";
        Ok(self.query_value::<Option<u64>>(sql, [])?.map(Timestamp))
    }

    /// Stops all that has expired at the phone's time `now`.
    pub(crate) fn expire_messages(&self, now: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            self.stop_messages("expiry_time_ms <= ?", [now.0], StopReason::Expired)?;
            let condition = "deadline_ms <= ? + (SELECT clock_offset_ms FROM device)";
            self.stop_messages(condition, [now.0], StopReason::Expired)?;
            self.erase_echoed_texts()?;
            self.stop_items("item.expiry_time_ms <= ?", [now.0], StopReason::Expired)?;
            self.erase_items("expiry_time_ms <= ? AND inbox_location IS NOT NULL", [now.0])?;
            self.execute("UPDATE outbox_items SET expiry_time_ms = NULL WHERE expiry_time_ms <= ?", [now.0]).map(drop)
        })
    }

    /// Corrects the lifetimes at the phone's time `now`, after the offset to the network time has grown by `step_ms`.
    ///
    /// If the clock was set after a call, the network time tells how much of the lifetime has passed, and otherwise the
    /// phone's. The other result is off by the step, so the smaller one that is not negative counts.
    pub(super) fn correct_lifetimes(&self, step_ms: i64, now: Timestamp) -> Result<()> {
        for (table, condition) in [("outbox", "is_pending"), ("outbox_items", "TRUE")] {
            let sql = format!(
                "SELECT sequence, ? - call_time_ms FROM {table} WHERE {condition} AND expiry_time_ms IS NOT NULL AND call_time_ms IS NOT NULL"
            );
            for (sequence, age_ms) in self.query_rows(&sql, [now.0], |row| <(i64, i64)>::try_from(row))? {
                let ages_ms = [age_ms, age_ms.saturating_add(step_ms)].into_iter();
                let corrected_ms =
                    ages_ms.filter(|&ms| ms >= -(MAX_CLOCK_ERROR.as_millis() as i64)).min().unwrap_or(0).max(0);
                let sql = format!(
                    "UPDATE {table} SET call_time_ms = call_time_ms + ?1,
                     expiry_time_ms = max(0, min(expiry_time_ms, (1 << 62)) + ?1) WHERE sequence = ?2"
                );
                self.execute(&sql, (age_ms - corrected_ms, sequence))?;
            }
        }
        Ok(())
    }

    /// Settles the pending messages that meet `condition`. Their items wait for another message.
    fn stop_messages(&self, condition: &str, parameters: impl Params, reason: StopReason) -> Result<()> {
        let sql = format!("SELECT sequence, has_left FROM outbox WHERE is_pending AND {condition}");
        for (sequence, has_left) in self.query_rows(&sql, parameters, |row| <(i64, bool)>::try_from(row))? {
            self.settle_row(sequence, reason.account_for_share(has_left))?;
            if reason != StopReason::Expired {
                self.leave_tombstone(sequence)?;
            }
            let sql = "DELETE FROM outbox_items WHERE message_sequence = ? AND uid IN (SELECT uid FROM outbox)";
            self.execute(sql, [sequence])?;
            let sql =
                "UPDATE outbox_items SET message_sequence = NULL, has_left = has_left OR ? WHERE message_sequence = ?";
            self.execute(sql, (has_left, sequence))?;
            // Receivers would wait for the stopped text.
            let sql = "UPDATE outbox SET previous_sequence = NULL, revision = revision + 1
                       WHERE is_pending AND previous_sequence = ? AND epoch IS NULL";
            self.execute(sql, [sequence])?;
        }
        Ok(())
    }

    /// Stops the application's pending items that meet `condition`. One whose message has left stays part of that, because other
    /// bytes would need another id.
    fn stop_items(&self, condition: &str, parameters: impl Params, reason: StopReason) -> Result<()> {
        let sql = format!(
            "SELECT item.uid, message_sequence, outbox.has_left IS TRUE, item.has_left OR outbox.has_left IS TRUE AS is_in_flight
             FROM outbox_items AS item LEFT JOIN outbox ON outbox.sequence = message_sequence
             WHERE {condition} AND kind = {} AND is_pending IS NOT FALSE AND item.uid NOT IN (SELECT uid FROM outbox)",
            APPLICATION_KIND.0
        );
        let read_row = |row: &Row| <([u8; 16], Option<i64>, bool, bool)>::try_from(row);
        for (uid, message_sequence, has_message_left, is_in_flight) in self.query_rows(&sql, parameters, read_row)? {
            let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, silent_length, payload)
                       SELECT uid, channel_secret, queue_time_ms, 0, x'' FROM outbox_items WHERE uid = ? RETURNING sequence";
            self.settle_row(self.query_value(sql, [uid])?, reason.account_for_share(is_in_flight))?;
            if !has_message_left {
                self.execute("DELETE FROM outbox_items WHERE uid = ?", [uid])?;
                self.execute("UPDATE outbox SET revision = revision + 1 WHERE sequence = ?", [message_sequence])?;
            }
            let is_useless = "sequence = ?1 AND silent_length IS NOT NULL AND sequence NOT IN (SELECT sequence FROM push_wakes)
                AND NOT EXISTS (SELECT 1 FROM outbox_items WHERE message_sequence = ?1 AND uid NOT IN (SELECT uid FROM outbox))";
            self.stop_messages(is_useless, [message_sequence], reason)?;
        }
        Ok(())
    }

    /// Replaces the application's items that meet `condition` with tombstones, and returns their number. Each is accepted if it
    /// has an `accepted_epoch`, and otherwise unconfirmed.
    pub(super) fn abandon_items(&self, condition: &str, parameters: impl Params + Copy) -> Result<usize> {
        let rows = format!("outbox_items WHERE kind = {} AND {condition}", APPLICATION_KIND.0);
        let sql = format!(
            "INSERT OR IGNORE INTO outbox (uid, channel_secret, time_ms, silent_length, payload, is_pending, has_left, epoch)
             SELECT uid, channel_secret, queue_time_ms, 0, x'', FALSE, TRUE, accepted_epoch FROM {rows}"
        );
        self.run_transaction(|| {
            self.execute(&sql, parameters)?;
            self.execute(&format!("DELETE FROM {rows}"), parameters)
        })
    }

    pub(super) fn settle_row(&self, sequence: i64, reason: StopReason) -> Result<()> {
        let code = match reason {
            _ if self.may_have_copy() => None,
            StopReason::ExpiredInFlight => None,
            StopReason::Expired => Some(RejectionCode::Timeout as i32),
            StopReason::Cancelled | StopReason::Replaced | StopReason::UploadFailed => {
                Some(RejectionCode::Unspecified as i32)
            }
        };
        let sql = "UPDATE outbox SET is_pending = FALSE, is_waiting = FALSE, epoch = NULL, replacement_key = NULL, stop_reason = ?,
                   rejection_code = ?, rejection_detail = ? WHERE sequence = ?";
        self.execute(sql, (reason as i32, code, code.map(|_| reason.name()), sequence))?;
        let sql =
            "DELETE FROM backed_up_messages WHERE uid = (SELECT uid FROM outbox WHERE sequence = ?) RETURNING uid";
        let uid = self.query_optional(sql, [sequence], |row| row.get(0).map(MessageUid))?;
        // A backup has the same lifetime, and can have the file of a failed upload.
        uid.filter(|_| !matches!(reason, StopReason::Expired | StopReason::UploadFailed))
            .map_or(Ok(()), |uid| self.share_stop(uid))
    }

    /// Notes that a backup has what is pending, so that [`Self::settle_row`] tells its restored home of each stop.
    pub(super) fn record_backed_up_messages(&self) -> Result<()> {
        let sql = format!("INSERT OR IGNORE INTO backed_up_messages {}", select_stoppable_uids());
        if !self.query_value(&format!("SELECT EXISTS ({})", select_stoppable_uids()), [])? {
            return Ok(());
        }
        self.run_transaction(|| {
            self.execute(
                &format!("DELETE FROM backed_up_messages WHERE uid NOT IN ({})", select_stoppable_uids()),
                [],
            )?;
            self.execute(&sql, []).map(drop)
        })
    }

    /// Whether a text, item or upload of a restored backup is pending, which its original can have stopped.
    pub(super) fn has_restored_messages(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM backed_up_messages CROSS JOIN outbox USING (uid) WHERE is_pending AND has_left)
                   OR EXISTS (SELECT 1 FROM backed_up_messages CROSS JOIN uploads USING (uid) WHERE is_pending AND has_left)
                   OR EXISTS (SELECT 1 FROM backed_up_messages CROSS JOIN outbox_items USING (uid) WHERE accepted_epoch IS NULL AND has_left)";
        self.query_value(sql, [])
    }

    /// Stops `uid` if it is pending, because another database of this device has, and returns whether it was. A copy takes
    /// everything for possibly sent, so `reason` and `has_left` replace what it knows.
    pub(super) fn repeat_stop(&self, uid: MessageUid, reason: StopReason, has_left: bool) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE uid = ?1 AND is_pending UNION ALL SELECT 1 FROM uploads WHERE uid = ?1 AND is_pending
                                  UNION ALL SELECT 1 FROM outbox_items WHERE uid = ?1 AND accepted_epoch IS NULL)";
        if !self.query_value(sql, [uid.0])? {
            return Ok(false);
        }
        self.execute("DELETE FROM backed_up_messages WHERE uid = ?", [uid.0])?;
        let sql = "UPDATE outbox SET has_left = FALSE
                   WHERE uid = ?1 OR sequence IN (SELECT message_sequence FROM outbox_items WHERE uid = ?1) RETURNING sequence";
        let sequences = self.query_rows(sql, [uid.0], |row| row.get::<_, i64>(0))?;
        for table in ["outbox_items", "uploads"] {
            self.execute(&format!("UPDATE {table} SET has_left = FALSE WHERE uid = ?"), [uid.0])?;
        }
        self.cancel_message(uid)?;
        for sequence in sequences {
            self.execute("UPDATE outbox SET has_left = TRUE WHERE sequence = ?", [sequence])?;
        }
        self.execute("UPDATE outbox SET stop_reason = ?, has_left = ? WHERE uid = ?", (reason as i32, has_left, uid.0))
            .map(|_| true)
    }
}
