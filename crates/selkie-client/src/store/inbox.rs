//! Received messages. The unique key of this table makes delivery exactly-once.

use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp, hash_parts};

use super::{ChannelId, Store};
use crate::{Message, MessageUid, Result};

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
        let channel_id = channel.map(|name| self.find_channel(name)).transpose()?.map(|channel| channel.id.0);
        let (index, condition) =
            if channel.is_some() { ("unread_channel_inbox", "channel_id = ?") } else { ("unread_inbox", "? IS NULL") };
        let sql = format!(
            "SELECT uid, name, epoch, payload, is_own, sequence
             FROM inbox INDEXED BY {index} CROSS JOIN channels ON channels.id = channel_id
             WHERE NOT is_read AND {condition} ORDER BY epoch, sequence LIMIT 1"
        );
        self.query_optional(&sql, [channel_id], |row| {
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

    /// Undoes [`Self::mark_read`], which may have dropped the payload.
    pub(crate) fn mark_unread(&self, message: &Message) -> Result<()> {
        let sql = "UPDATE inbox SET is_read = FALSE, payload = ? WHERE sequence = ? AND uid = ?";
        self.execute(sql, (&message.payload, message.sequence, message.id.0)).map(drop)
    }

    pub(crate) fn count_unread(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM inbox WHERE NOT is_read", [])
    }

    /// Deletes what is no longer needed at `signed_time`, a checkpoint's time, which no single relay can advance.
    pub(crate) fn prune(&self, signed_time: Timestamp, network_retention: Duration) -> Result<()> {
        let cutoff_time = signed_time - network_retention - HISTORY_RETENTION;
        self.run_transaction(|| {
            // These conditions let SQLite search the history's indexes, and not the tables with their payloads.
            let sql = "DELETE FROM inbox WHERE channel_id IN (SELECT id FROM channels) AND time_ms < ? AND is_read";
            self.execute(sql, [cutoff_time.0])?;
            let sql = "DELETE FROM outbox WHERE sequence IN (SELECT sequence FROM outbox WHERE time_ms < ?) AND NOT is_pending";
            self.execute(sql, [cutoff_time.0])?;
            self.execute("DELETE FROM admissions WHERE hour + 1 < ?", [signed_time.hour()])?;
            self.prune_bindings(signed_time.open_epochs().start().previous())
        })
    }
}
