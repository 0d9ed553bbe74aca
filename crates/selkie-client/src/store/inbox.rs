//! Received messages. The unique key of this table makes delivery exactly-once.

use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp, hash_parts};

use super::outbox::read_send_state;
use super::{ChannelId, Store};
use crate::{HistoryEntry, Message, MessageUid, Result};

/// Read and settled messages are deleted this long after the network stops retaining them.
pub const HISTORY_RETENTION: Duration = Duration::from_secs(30 * 86_400);
const DIGEST_BYTES: usize = 16;

/// Returns the inbox's unique key for a message.
fn compute_digest(uid: &MessageUid, payload: &[u8]) -> selkie_protocol::Hash {
    fail::fail_point!("deduplication", |_| rand::random());
    hash_parts("selkie inbox digest v1", &[&uid.0, payload])
}

/// A certified and decrypted message.
pub(crate) struct Delivery {
    pub channel_id: ChannelId,
    pub uid: MessageUid,
    pub epoch: Epoch,
    pub payload: Vec<u8>,
}

impl Store {
    /// Adds `delivery`, unless the inbox has it already or the channel was left.
    pub(crate) fn insert_delivery(&self, delivery: &Delivery, time: Timestamp) -> Result<()> {
        let Delivery { channel_id, uid, epoch, payload } = delivery;
        let digest = compute_digest(uid, payload);
        self.execute(
            "INSERT INTO inbox (channel_id, digest, uid, epoch, time_ms, is_own, payload)
             SELECT id, ?2, ?3, ?4, ?5, ?7, ?6 FROM channels WHERE id = ?1
             ON CONFLICT DO NOTHING",
            (channel_id.0, &digest[..DIGEST_BYTES], uid.0, epoch.0, time.0, payload, self.is_own_message(delivery)?),
        )?;
        Ok(())
    }

    /// Returns the oldest unread message of `channel`, or of any channel.
    pub(crate) fn peek_unread(&self, channel: Option<&str>) -> Result<Option<Message>> {
        if let Some(name) = channel {
            self.find_channel(name)?;
        }
        let sql = "SELECT uid, name, epoch, payload, is_own, sequence
                   FROM inbox INDEXED BY unread_inbox CROSS JOIN channels ON channels.id = channel_id
                   WHERE NOT is_read AND (?1 IS NULL OR name = ?1) ORDER BY epoch, sequence LIMIT 1";
        self.query_optional(sql, [channel], |row| {
            Ok(Message {
                id: MessageUid(row.get(0)?),
                channel: row.get(1)?,
                epoch: Epoch(row.get(2)?),
                payload: row.get(3)?,
                is_own: row.get(4)?,
                sequence: row.get(5)?,
            })
        })
    }

    /// Returns whether `message` was unread until this call.
    pub(crate) fn mark_read(&self, message: &Message, keeps_payload: bool) -> Result<bool> {
        let sql = "UPDATE inbox SET is_read = TRUE, payload = iif(?, payload, x'')
                   WHERE sequence = ? AND uid = ? AND NOT is_read";
        Ok(self.execute(sql, (keeps_payload, message.sequence, message.id.0))? == 1)
    }

    pub(crate) fn count_unread(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM inbox WHERE NOT is_read", [])
    }

    /// Returns the last `limit` sent and received messages of `channel`, oldest first.
    pub(crate) fn list_history(&self, channel: &str, limit: usize) -> Result<Vec<HistoryEntry>> {
        let channel = self.find_channel(channel)?;
        let sql = "SELECT is_pending, epoch, rejection_code, rejection_detail, uid, payload, time_ms, sequence,
                   is_pending AND is_deferred FROM outbox WHERE channel_secret = ?
                   UNION ALL
                   SELECT NULL, NULL, NULL, NULL, uid, payload, time_ms, sequence, FALSE
                   FROM inbox WHERE channel_id = ? AND NOT is_own
                   ORDER BY time_ms DESC, sequence DESC LIMIT ?";
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        let mut entries = self.query_rows(sql, (channel.invite.expose_secret(), channel.id.0, limit), |row| {
            Ok(HistoryEntry {
                id: MessageUid(row.get(4)?),
                payload: row.get(5)?,
                time: Timestamp(row.get(6)?),
                send_state: row.get::<_, Option<bool>>(0)?.map(|_| read_send_state(row)).transpose()?,
                is_deferred: row.get(8)?,
            })
        })?;
        entries.reverse();
        Ok(entries)
    }

    /// Deletes what is no longer needed at `signed_time`, a checkpoint's time, which no single relay can advance.
    pub(crate) fn prune(&self, signed_time: Timestamp, network_retention: Duration) -> Result<()> {
        let cutoff_time = signed_time - network_retention - HISTORY_RETENTION;
        self.run_transaction(|| {
            self.execute("DELETE FROM inbox WHERE is_read AND time_ms < ?", [cutoff_time.0])?;
            self.execute("DELETE FROM outbox WHERE NOT is_pending AND time_ms < ?", [cutoff_time.0])?;
            self.execute("DELETE FROM admissions WHERE hour + 1 < ?", [signed_time.hour()])?;
            self.prune_bindings(signed_time.open_epochs().start().previous())
        })
    }
}
