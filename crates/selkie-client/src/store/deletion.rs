//! Deletes texts that the network may still retain: one on request, and those that are older than the home's history retention.
//!
//! A received text leaves its digest, so that it is not delivered again. A sent one leaves a [tombstone](super::stops).

use rusqlite::Params;
use selkie_protocol::{Network, Timestamp};

use super::contacts::COPY_KIND;
use super::pruning::PRUNABLE_RECEIVED;
use super::received::{DIGEST_BYTES, compute_digest};
use super::{ChannelId, Store};
use crate::{MessageUid, Result, StopReason};

/// The settled texts from before time `?1`. A held one is still to be sent.
const EXPIRED_OUTBOX: &str =
    "outbox WHERE sequence IN (SELECT sequence FROM outbox WHERE time_ms < ?1 AND silent_length IS NULL)
                              AND NOT is_pending AND NOT is_held AND ifnull(epoch, 0) < ?1 / 60000";

impl Store {
    /// Deletes the texts with `uid` from the chat `name`, and stops sending a pending one. Returns whether there was any.
    pub(crate) fn delete_message(&self, name: &str, uid: MessageUid) -> Result<bool> {
        self.run_transaction(|| {
            let chat = self.find_channel(name)?;
            let (sent_key, received_key) = ((uid.0, chat.invite.expose_secret()), (uid.0, chat.id.0));
            let sent_rows = "outbox WHERE uid = ? AND channel_secret = ? AND silent_length IS NULL";
            let received_rows = "received INDEXED BY received_epochs WHERE uid = ? AND channel_id = ?";
            self.delete_downloads_of(sent_rows, sent_key)?;
            self.delete_downloads_of(received_rows, received_key)?;
            // The cause of a failed upload names its file.
            let sql = "UPDATE uploads SET detail = 'it was deleted'
                       WHERE uid = ? AND channel_secret = ? AND NOT is_pending AND detail IS NOT NULL";
            self.execute(sql, sent_key)?;
            let sent = self.query_rows(&format!("SELECT sequence FROM {sent_rows}"), sent_key, |row| row.get(0))?;
            let had_received =
                self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM {received_rows})"), received_key)?;
            self.erase_received(received_rows, received_key)?;
            for &sequence in &sent {
                self.erase_sent(sequence)?;
                self.stop_message(sequence)?;
                self.delete_queued_copies(uid)?;
            }
            let sql = "SELECT EXISTS (SELECT 1 FROM uploads WHERE uid = ? AND channel_secret = ? AND is_pending)";
            let had_upload = self.query_value(sql, sent_key)?;
            if had_upload && !self.cancel_message(uid)? {
                self.stop_uploads("uid = ?", [uid.0], StopReason::ExpiredInFlight, "it was deleted")?;
            }
            Ok(had_upload || had_received || !sent.is_empty())
        })
    }

    /// Applies the retention that the application has set, as of `verified_time`. Returns whether it has deleted a text.
    pub(crate) fn expire_history(&self, network: &Network, verified_time: Timestamp, now: Timestamp) -> Result<bool> {
        let Some(retention) = self.load_history_retention()? else { return Ok(false) };
        let cutoff_time = verified_time - retention;
        let has_rows =
            |rows| self.query_value::<bool>(&format!("SELECT EXISTS (SELECT 1 FROM {rows})"), [cutoff_time.0]);
        let has_received = has_rows(PRUNABLE_RECEIVED)?;
        if !has_received && !has_rows(EXPIRED_OUTBOX)? {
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
            sent.iter().try_for_each(|&sequence| self.erase_sent(sequence))?;
            self.erase_received(PRUNABLE_RECEIVED, [cutoff_time.0])?;
            self.prune_transfers(cutoff_time)?;
            Ok(has_received || !sent.is_empty())
        })
    }

    /// `rows` has the form `received WHERE condition`.
    fn erase_received(&self, rows: &str, parameters: impl Params + Copy) -> Result<()> {
        let sql = format!(
            "INSERT OR IGNORE INTO pruned_digests (channel_id, digest, epoch) SELECT channel_id, digest, epoch FROM {rows}"
        );
        self.execute(&sql, parameters)?;
        self.delete_in_batches(rows, parameters)
    }

    /// Erases a sent text and its echo, which may be unread or still to come.
    fn erase_sent(&self, sequence: i64) -> Result<()> {
        let sql = "SELECT channels.id, uid, payload, epoch FROM outbox JOIN channels ON secret = channel_secret WHERE sequence = ?";
        let echo = self.query_optional(sql, [sequence], |row| {
            let digest = compute_digest(&MessageUid(row.get(1)?), row.get_ref(2)?.as_blob()?);
            Ok((ChannelId(row.get(0)?), digest, row.get::<_, Option<u64>>(3)?))
        })?;
        if let Some((channel_id, digest, epoch)) = echo {
            let digest = &digest[..DIGEST_BYTES];
            let sql = "INSERT OR IGNORE INTO pruned_digests (channel_id, digest, epoch) VALUES (?, ?, ?)";
            self.execute(sql, (channel_id.0, digest, epoch))?;
            self.execute("DELETE FROM received WHERE channel_id = ? AND digest = ?", (channel_id.0, digest))?;
        }
        let sql = "UPDATE outbox SET payload = x'', silent_length = 0, replacement_key = NULL, location = NULL,
                   awaits_erasure = FALSE, is_held = FALSE WHERE sequence = ?";
        self.execute(sql, [sequence]).map(drop)
    }

    /// Deletes the copies of the direct text `uid` that have not reached the member's other devices.
    fn delete_queued_copies(&self, uid: MessageUid) -> Result<()> {
        let rows = format!("outbox_items WHERE kind = {} AND instr(content, ?)", COPY_KIND.0);
        let sql = format!("SELECT message_sequence FROM {rows} AND message_sequence IS NOT NULL");
        let carriers = self.query_rows(&sql, [uid.0], |row| row.get(0))?;
        carriers.into_iter().try_for_each(|sequence| self.stop_message(sequence))?;
        self.execute(&format!("DELETE FROM {rows}"), [uid.0]).map(drop)
    }
}
