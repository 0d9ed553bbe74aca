//! Deletes texts that the network may still retain: one on request, and those that are older than the home's history retention.
//!
//! A received text leaves its digest, so that it is not delivered again. A sent one leaves a [tombstone](super::stops).
//! A download is deleted with the last message that has its file.

use rusqlite::Params;
use selkie_protocol::{Network, Timestamp};

use super::pruning::PRUNABLE_RECEIVED;
use super::{ChannelId, Store};
use crate::{Error, Invite, MessageUid, Result, SortKey, StopReason};

/// The settled texts from before time `?1`. A held one is still to be sent.
pub(super) const EXPIRED_OUTBOX: &str =
    "outbox WHERE sequence IN (SELECT sequence FROM outbox WHERE time_ms < ?1 AND silent_length IS NULL)
                              AND NOT is_pending AND NOT is_held AND ifnull(epoch, 0) < ?1 / 60000";

impl Store {
    /// Deletes the text with `uid` from the chat `name`, and stops sending a pending one. Returns whether there was any.
    pub(crate) fn delete_message(&self, name: &str, uid: MessageUid) -> Result<bool> {
        self.delete_matching_message(name, uid, None)
    }

    /// Like [`Self::delete_message`]. `sort_key` selects one of several texts with `uid`. Its time does not count, since that can change.
    pub(crate) fn delete_matching_message(
        &self,
        name: &str,
        uid: MessageUid,
        sort_key: Option<SortKey>,
    ) -> Result<bool> {
        self.run_transaction(|| {
            let (chat, tiebreak) = (self.find_channel(name)?, sort_key.map(|key| key.tiebreak.cast_signed()));
            let sent_key = (uid.0, chat.invite.expose_secret());
            let sql = "SELECT sequence, tiebreak FROM outbox WHERE uid = ? AND channel_secret = ? AND silent_length IS NULL";
            let sent = self.query_optional(sql, sent_key, |row| <(i64, i64)>::try_from(row))?;
            let sql = "SELECT sequence, tiebreak, is_own FROM received INDEXED BY received_epochs WHERE uid = ? AND channel_id = ?";
            let mut received = self.query_rows(sql, (uid.0, chat.id.0), |row| <(i64, i64, bool)>::try_from(row))?;
            let echoes = Vec::from_iter(received.extract_if(.., |(_, _, is_own)| *is_own && sent.is_some()));
            let is_selected = |other: i64| tiebreak.is_none_or(|tiebreak| tiebreak == other);
            let sent = sent.filter(|&(_, other)| is_selected(other) || echoes.iter().any(|echo| is_selected(echo.1)));
            received.retain(|&(_, other, _)| is_selected(other));
            let count = received.len() + usize::from(sent.is_some());
            if count > 1 {
                return Err(Error::AmbiguousMessageId { count });
            }
            if let Some((sequence, ..)) = received.pop() {
                self.settle_received_upload(uid)?;
                self.record_deletion(chat.id, "received", sequence)?;
                return self.erase_received("received WHERE sequence = ?", [sequence], true).map(|()| true);
            }
            if let Some((sequence, _)) = sent {
                echoes.iter().try_for_each(|echo| self.erase_received("received WHERE sequence = ?", [echo.0], true))?;
                self.record_deletion(chat.id, "outbox", sequence)?;
                self.erase_sent(sequence, true)?;
                self.stop_message(sequence)?;
                self.erase_queued_copies(uid)?;
            } else if sort_key.is_some() {
                return Ok(false);
            }
            // The cause of a failed upload names its file.
            let sql = "UPDATE uploads SET detail = 'it was deleted'
                       WHERE uid = ? AND channel_secret = ? AND NOT is_pending AND detail IS NOT NULL";
            self.execute(sql, sent_key)?;
            let sql = "SELECT EXISTS (SELECT 1 FROM uploads WHERE uid = ? AND channel_secret = ? AND is_pending)";
            let had_upload = self.query_value(sql, sent_key)?;
            if had_upload && !self.cancel_message(uid)? {
                self.stop_uploads("uid = ?", [uid.0], StopReason::ExpiredInFlight, "it was deleted")?;
            }
            Ok(had_upload || sent.is_some())
        })
    }

    /// Notes that the text in the row `sequence` of `table` is deleted on request, which a restore repeats.
    fn record_deletion(&self, chat_id: ChannelId, table: &str, sequence: i64) -> Result<()> {
        let sql = format!(
            "INSERT INTO pruned_digests (channel_id, digest, epoch, is_deleted) SELECT ?, digest, epoch, TRUE FROM {table}
             WHERE sequence = ? AND digest IS NOT NULL ON CONFLICT DO UPDATE SET is_deleted = TRUE"
        );
        self.execute(&sql, (chat_id.0, sequence)).map(drop)
    }

    /// Applies the retention that the application has set, as of `verified_time`. Returns whether it has deleted a text.
    pub(crate) fn expire_history(&self, network: &Network, verified_time: Timestamp, now: Timestamp) -> Result<bool> {
        let Some(retention) = self.load_history_retention()? else { return Ok(false) };
        let cutoff_time = verified_time - retention;
        let has_rows =
            |rows| self.query_value::<bool>(&format!("SELECT EXISTS (SELECT 1 FROM {rows})"), [cutoff_time.0]);
        let has_received = has_rows(PRUNABLE_RECEIVED)?;
        if !has_received && !has_rows(EXPIRED_OUTBOX)? && !self.has_prunable_transfer(cutoff_time)? {
            return Ok(false);
        }
        self.run_transaction(|| {
            // A direct text keeps its location while it may have to be repeated.
            let rows = format!("{EXPIRED_OUTBOX} AND location IS NOT NULL AND NOT awaits_erasure");
            let sql =
                format!("UPDATE outbox SET awaits_erasure = TRUE WHERE sequence IN (SELECT sequence FROM {rows})");
            self.execute(&sql, [cutoff_time.0])?;
            self.erase_direct_texts(network, now)?;
            let sql = format!("SELECT sequence FROM {EXPIRED_OUTBOX} AND location IS NULL");
            let sent = self.query_rows(&sql, [cutoff_time.0], |row| row.get(0))?;
            sent.iter().try_for_each(|&sequence| self.erase_sent(sequence, true))?;
            self.erase_received(PRUNABLE_RECEIVED, [cutoff_time.0], true)?;
            self.prune_transfers(cutoff_time)?;
            Ok(has_received || !sent.is_empty())
        })
    }

    /// Erases the texts `rows`, which has the form `received WHERE condition`. If `is_retained`, the network may still have them,
    /// and an identity code [carries](Self::export_read_marks) their digests.
    pub(super) fn erase_received(&self, rows: &str, parameters: impl Params + Copy, is_retained: bool) -> Result<()> {
        let sql = format!(
            "INSERT OR IGNORE INTO pruned_digests (channel_id, digest, epoch)
             SELECT channel_id, digest, iif({is_retained}, epoch, NULL) FROM {rows}"
        );
        self.execute(&sql, parameters)?;
        if is_retained {
            self.record_erased_texts(rows, parameters)?;
        }
        self.delete_texts(rows, parameters)
    }

    /// Erases a sent text and its echo, which may be unread or still to come. See [`Self::erase_received`] for `is_retained`.
    pub(super) fn erase_sent(&self, sequence: i64, is_retained: bool) -> Result<()> {
        let sql = "SELECT channels.id, digest, epoch FROM outbox JOIN channels ON secret = channel_secret
                   WHERE sequence = ? AND digest IS NOT NULL";
        let echo = self.query_optional(sql, [sequence], |row| <(i64, Vec<u8>, Option<u64>)>::try_from(row))?;
        if let Some((channel_id, digest, epoch)) = echo {
            let sql = "INSERT OR IGNORE INTO pruned_digests (channel_id, digest, epoch) VALUES (?, ?, ?)";
            self.execute(sql, (channel_id, &digest, epoch.filter(|_| is_retained)))?;
            for table in ["received", "discarded_texts"] {
                self.delete_texts(&format!("{table} WHERE channel_id = ? AND digest = ?"), (channel_id, &digest))?;
            }
        }
        self.leave_tombstone(sequence)
    }

    /// Erases the payload of the outbox's row `sequence`, which is then in no history.
    pub(super) fn leave_tombstone(&self, sequence: i64) -> Result<()> {
        let payload_hashes = self.list_payload_hashes("outbox WHERE sequence = ?", [sequence])?;
        let sql = "UPDATE outbox SET payload = x'', payload_hash = NULL, silent_length = 0, replacement_key = NULL, location = NULL,
                   awaits_erasure = FALSE, is_held = FALSE WHERE sequence = ?";
        self.execute(sql, [sequence])?;
        self.execute("DELETE FROM sealed_payloads WHERE message_sequence = ?", [sequence])?;
        self.delete_orphaned_downloads(&payload_hashes)
    }

    /// Erases all messages of a chat that is about to be deleted, and so leaves no digests.
    pub(super) fn erase_chat(&self, id: ChannelId, invite: &Invite) -> Result<()> {
        let secret = invite.expose_secret();
        self.delete_copies_of_chat(invite)?;
        for table in ["outbox_items", "uploads"] {
            self.delete_in_batches(&format!("{table} WHERE channel_secret = ?"), [secret])?;
        }
        self.delete_texts("outbox WHERE channel_secret = ?", [secret])?;
        for table in ["received", "discarded_texts"] {
            self.delete_texts(&format!("{table} WHERE channel_id = ?"), [id.0])?;
        }
        for table in ["received_items", "pruned_digests", "known_ids"] {
            self.delete_in_batches(&format!("{table} WHERE channel_id = ?"), [id.0])?;
        }
        Ok(())
    }

    /// Deletes the queued copies of the texts that were sent to `chat`.
    pub(super) fn delete_copies_of_chat(&self, chat: &Invite) -> Result<()> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE uid = ? AND channel_secret = ?)";
        self.delete_queued_copies(|uid| self.query_value(sql, (uid, chat.expose_secret())))
    }

    /// Deletes `rows`, which has the form `table WHERE condition`, with the downloads of their files.
    pub(super) fn delete_texts(&self, rows: &str, parameters: impl Params + Copy) -> Result<()> {
        let payload_hashes = self.list_payload_hashes(rows, parameters)?;
        self.delete_in_batches(rows, parameters)?;
        self.delete_orphaned_downloads(&payload_hashes)
    }
}
