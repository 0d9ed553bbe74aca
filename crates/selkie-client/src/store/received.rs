//! Received messages. The unique key of this table makes delivery exactly-once.

use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp, hash_parts};

use super::{ChannelId, Store};
use crate::attachment::descriptor::find_signed_prefix;
use crate::{HistoryEntry, Message, MessageUid, Result};

const DIGEST_BYTES: usize = 16;
/// What [`read_message`] reads, from `received` and `channels`.
pub(super) const MESSAGE_COLUMNS: &str = "uid, name, epoch, payload, is_own, sequence";

/// Returns the unique key of a received message.
fn compute_digest(uid: &MessageUid, payload: &[u8]) -> selkie_protocol::Hash {
    fail::fail_point!("deduplication", |_| rand::random());
    match find_signed_prefix(payload) {
        Some(prefix) => hash_parts("selkie attachment digest v1", &[&uid.0, prefix]),
        None => hash_parts("selkie inbox digest v1", &[&uid.0, payload]),
    }
}

/// A certified and decrypted message.
pub(crate) struct Delivery {
    pub channel_id: ChannelId,
    pub uid: MessageUid,
    pub epoch: Epoch,
    pub payload: Vec<u8>,
}

impl Store {
    /// Adds `delivery`, which has arrived at `time`, unless it has arrived before or the channel was left.
    pub(crate) fn insert_delivery(&self, delivery: &Delivery, time: Timestamp) -> Result<()> {
        self.insert_received(delivery, self.is_own_message(delivery)?, time)
    }

    /// Like [`Self::insert_delivery`], for a message whose author is known.
    pub(super) fn insert_received(&self, delivery: &Delivery, is_own: bool, time: Timestamp) -> Result<()> {
        let Delivery { channel_id, uid, epoch, payload } = delivery;
        let digest = compute_digest(uid, payload);
        // A catch-up reads the newest epoch first, and the history is ordered by this time.
        let time = time.min(epoch.end_time() - Duration::from_millis(1));
        self.execute(
            "INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, payload)
             SELECT id, ?2, ?3, ?4, ?5, ?7, ?6 FROM channels
             WHERE id = ?1 AND NOT EXISTS (SELECT 1 FROM pruned_digests WHERE channel_id = ?1 AND digest = ?2)
             ON CONFLICT DO NOTHING",
            (channel_id.0, &digest[..DIGEST_BYTES], uid.0, epoch.0, time.0, payload, is_own),
        )
        .map(drop)
    }

    /// Returns the oldest unread message of `channel`, or of any channel.
    pub(crate) fn peek_unread(&self, channel: Option<&str>) -> Result<Option<Message>> {
        self.find_unread(channel, None)
    }

    /// Like [`Self::peek_unread`], among the messages after `previous`.
    pub(crate) fn find_unread(&self, channel: Option<&str>, previous: Option<&Message>) -> Result<Option<Message>> {
        let channel_id = channel.map(|name| self.find_channel(name)).transpose()?.map(|channel| channel.id.0);
        let (index, condition) = if channel.is_some() {
            ("unread_channel_received", "channel_id = ?")
        } else {
            ("unread_received", "? IS NULL")
        };
        let sql = format!(
            "SELECT {MESSAGE_COLUMNS}
             FROM received INDEXED BY {index} CROSS JOIN channels ON channels.id = channel_id
             WHERE NOT is_read AND {condition} AND (epoch, sequence) > (?, ?) ORDER BY epoch, sequence LIMIT 1"
        );
        let (epoch, sequence) = previous.map_or((0, i64::MIN), |message| (message.epoch.0, message.sequence));
        self.query_optional(&sql, (channel_id, epoch, sequence), read_message)
    }

    pub(crate) fn is_unread(&self, message: &Message) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM received WHERE sequence = ? AND uid = ? AND NOT is_read)";
        self.query_value(sql, (message.sequence, message.id.0))
    }

    /// Returns whether `message` was unread until this call.
    pub(crate) fn mark_read(&self, message: &Message, keeps_payload: bool) -> Result<bool> {
        let sql = "UPDATE received SET is_read = TRUE, payload = iif(?, payload, x'')
                   WHERE sequence = ? AND uid = ? AND NOT is_read";
        Ok(self.execute(sql, (keeps_payload, message.sequence, message.id.0))? == 1)
    }

    /// Marks the received messages among `entries` of `channel` as read, including the echoes of sent ones.
    pub(crate) fn mark_entries_read(&self, channel: &str, entries: &[HistoryEntry], keeps_payload: bool) -> Result<()> {
        let sql = "UPDATE received SET is_read = TRUE, payload = iif(?, payload, x'')
                   WHERE channel_id = ? AND digest = ? AND NOT is_read";
        self.run_transaction(|| {
            let channel_id = self.find_channel(channel)?.id;
            entries.iter().try_for_each(|entry| {
                let digest = compute_digest(&entry.id, &entry.payload);
                self.execute(sql, (keeps_payload, channel_id.0, &digest[..DIGEST_BYTES])).map(drop)
            })
        })
    }

    /// Undoes [`Self::mark_read`], which may have dropped the payload.
    pub(crate) fn mark_unread(&self, message: &Message) -> Result<()> {
        let sql = "UPDATE received SET is_read = FALSE, payload = ? WHERE sequence = ? AND uid = ?";
        self.execute(sql, (&message.payload, message.sequence, message.id.0)).map(drop)
    }

    pub(crate) fn count_unread(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM received WHERE NOT is_read", [])
    }
}

pub(super) fn read_message(row: &rusqlite::Row) -> rusqlite::Result<Message> {
    Ok(Message {
        id: MessageUid(row.get(0)?),
        channel: row.get(1)?,
        epoch: Epoch(row.get(2)?),
        payload: row.get(3)?,
        is_own: row.get(4)?,
        sequence: row.get(5)?,
    })
}
