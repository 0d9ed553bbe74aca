//! Received messages. The unique key of this table makes delivery exactly-once.

mod author_marks;

use selkie_protocol::{Epoch, Timestamp, hash_parts};

use super::message_keys::compute_payload_hash;
use super::{ChannelId, Store};
use crate::attachment::descriptor::find_signed_prefix;
use crate::{HistoryEntry, Message, MessageUid, Result, SortKey, Stamp};

pub(super) const DIGEST_BYTES: usize = 16;
/// What [`read_message`] reads, from `received` and `channels`.
pub(super) const MESSAGE_COLUMNS: &str =
    "uid, name, epoch, payload, is_own, sequence, time_ms, tiebreak, is_time_disputed";
/// How far back a text's predecessor is searched. A longer search would find more false matches of its number.
const MAX_PREDECESSOR_DISTANCE: usize = 64;

/// Returns the unique key of a received message.
pub(super) fn compute_digest(uid: &MessageUid, payload: &[u8]) -> selkie_protocol::Hash {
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
    /// Adds `delivery`, unless it has arrived before or the channel was left.
    pub(crate) fn insert_delivery(&self, delivery: &Delivery, stamp: impl Into<Stamp>) -> Result<()> {
        self.insert_received(delivery, self.is_own_message(delivery)?, stamp.into())
    }

    /// Like [`Self::insert_delivery`], for a message whose author is known.
    ///
    /// Among the copies of a message, that with the lowest epoch and then time counts. Subscribers therefore agree in whichever
    /// order they get them, and no replay moves a message whose epoch has closed.
    ///
    /// Copies with different times dispute the time, unless the sender has signed two uploads of one file. A home and its
    /// copy do that, and each dates the message at the end of its own upload.
    pub(super) fn insert_received(&self, delivery: &Delivery, is_own: bool, stamp: Stamp) -> Result<()> {
        let Delivery { channel_id, uid, epoch, payload } = delivery;
        let digest = compute_digest(uid, payload);
        let (SortKey { time, tiebreak }, digest) = (SortKey::new(stamp.time, &digest), &digest[..DIGEST_BYTES]);
        let (number, previous_number) = (stamp.position.number, stamp.position.get_previous_number());
        let payload_hash = compute_payload_hash(payload);
        self.run_transaction(|| {
            if payload_hash.is_some() {
                let sql = "UPDATE received SET has_other_upload = TRUE WHERE channel_id = ? AND digest = ? AND payload != ?";
                self.execute(sql, (channel_id.0, digest, payload))?;
            }
            self.execute(
                "INSERT INTO received (channel_id, digest, uid, epoch, time_ms, payload, is_own, tiebreak, burst_number,
                     previous_number, payload_hash)
                 SELECT id, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11 FROM channels
                 WHERE id = ?1 AND NOT EXISTS (SELECT 1 FROM pruned_digests WHERE channel_id = ?1 AND digest = ?2)
                 ON CONFLICT DO UPDATE SET is_time_disputed = is_time_disputed OR (time_ms != ?5 AND NOT has_other_upload),
                     epoch = min(epoch, ?4), burst_number = iif(?4 < epoch, ?9, burst_number),
                     time_ms = iif((?4, ?5) < (epoch, time_ms), ?5, time_ms) WHERE time_ms != ?5 OR epoch > ?4",
                (channel_id.0, digest, uid.0, epoch.0, time.0, payload, is_own, tiebreak, number, previous_number, payload_hash),
            )?;
            self.inherit_marks(*channel_id, digest)?;
            if !is_own {
                return Ok(());
            }
            let sql = "SELECT EXISTS (SELECT 1 FROM uploads WHERE uid = ? AND NOT is_pending)";
            if payload_hash.is_some() && self.query_value(sql, [uid.0])? {
                self.settle_sent_upload(*uid, *epoch)?;
            }
            let is_sent = "outbox.uid = ?3 AND channel_secret = (SELECT secret FROM channels WHERE id = ?1)";
            let sql = format!("UPDATE outbox SET digest = ?2 WHERE {is_sent} AND digest IS NULL");
            self.execute(&sql, (channel_id.0, digest, uid.0))?;
            // A copy of this home can have sent it, and with another correction of its time.
            let sql = format!(
                "UPDATE outbox SET has_left = TRUE, time_ms = received.time_ms, revision = revision + (outbox.time_ms != received.time_ms),
                     is_time_adopted = is_time_adopted OR outbox.time_ms != received.time_ms
                 FROM received WHERE {is_sent} AND outbox.tiebreak = received.tiebreak AND channel_id = ?1 AND received.digest = ?2
                 AND (NOT has_left OR outbox.time_ms != received.time_ms)"
            );
            self.execute(&sql, (channel_id.0, digest, uid.0)).map(drop)
        })
    }

    /// Holds each unread text whose predecessor is missing or held, if `may_hold` allows that for its sequence number, and
    /// releases the others for good. Returns the sequence numbers of the held ones.
    pub(crate) fn hold_early_texts(&self, may_hold: impl Fn(i64) -> bool) -> Result<Vec<i64>> {
        let sql = "SELECT sequence FROM received WHERE previous_number IS NOT NULL ORDER BY time_ms";
        let mut held_sequences = Vec::new();
        for sequence in self.query_rows(sql, [], |row| row.get(0))? {
            let sql = "SELECT NOT is_read AND previous_number NOT IN (
                           SELECT iif(is_held OR epoch != early.epoch, -1, burst_number) FROM received
                           WHERE channel_id = early.channel_id AND time_ms < early.time_ms ORDER BY time_ms DESC LIMIT ?2
                       ) FROM received AS early WHERE sequence = ?1";
            if may_hold(sequence) && self.query_value(sql, (sequence, MAX_PREDECESSOR_DISTANCE))? {
                self.execute("UPDATE received SET is_held = TRUE WHERE sequence = ? AND NOT is_held", [sequence])?;
                held_sequences.push(sequence);
            } else {
                self.execute(
                    "UPDATE received SET is_held = FALSE, previous_number = NULL WHERE sequence = ?",
                    [sequence],
                )?;
            }
        }
        Ok(held_sequences)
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
             WHERE NOT is_read AND NOT is_held AND {condition} AND (time_ms, tiebreak, sequence) > (?, ?, ?)
             ORDER BY time_ms, tiebreak, sequence LIMIT 1"
        );
        let (key, sequence) =
            previous.map_or((SortKey::default(), i64::MIN), |message| (message.sort_key, message.sequence));
        self.query_optional(&sql, (channel_id, key.time.0, key.tiebreak, sequence), read_message)
    }

    pub(crate) fn is_unread(&self, message: &Message) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM received WHERE sequence = ? AND uid = ? AND NOT is_read)";
        self.query_value(sql, (message.sequence, message.id.0))
    }

    /// Returns whether `message` was unread until this call.
    pub(crate) fn mark_read(&self, message: &Message, keeps_payload: bool) -> Result<bool> {
        self.mark_text_read("sequence = ? AND uid = ?", (message.sequence, &message.id.0), keeps_payload)
    }

    /// Marks the received messages among `entries` of `channel` as read, including the echoes of sent ones. Returns whether any
    /// was unread.
    pub(crate) fn mark_entries_read(
        &self,
        channel: &str,
        entries: &[HistoryEntry],
        keeps_payload: bool,
    ) -> Result<bool> {
        self.run_transaction(|| {
            let (chat, mut had_unread) = (self.find_channel(channel)?, false);
            for HistoryEntry { id, payload, .. } in entries {
                let mut digests = vec![compute_digest(id, payload)[..DIGEST_BYTES].to_vec()];
                if payload.is_empty() {
                    // The entry can be a sent text that was erased at its acceptance.
                    let sql = "SELECT digest FROM outbox WHERE uid = ? AND channel_secret = ? AND digest IS NOT NULL AND payload = x''";
                    digests.extend(self.query_optional(sql, (id.0, chat.invite.expose_secret()), |row| row.get(0))?);
                }
                for digest in &digests {
                    let condition = "channel_id = ? AND digest = ?";
                    had_unread |= self.mark_text_read(condition, (chat.id.0, digest), keeps_payload)?;
                }
            }
            Ok(had_unread)
        })
    }

    /// Like [`Self::mark_row_read`], also for a text that a rotation has dropped since the app got it.
    fn mark_text_read(&self, condition: &str, key: (i64, &[u8]), keeps_payload: bool) -> Result<bool> {
        Ok(self.mark_row_read(condition, key, keeps_payload)?
            || self.mark_discarded_read(condition, key, keeps_payload)?)
    }

    /// `key` has the parameters of `condition`. Returns whether the message was unread.
    pub(super) fn mark_row_read(&self, condition: &str, key: (i64, &[u8]), keeps_payload: bool) -> Result<bool> {
        let sql = format!(
            "UPDATE received SET is_read = TRUE, payload = iif(?, payload, x'') WHERE {condition} AND NOT is_read"
        );
        let mark_read = || Ok(self.execute(&sql, (keeps_payload, key.0, key.1))? == 1);
        if keeps_payload {
            return mark_read();
        }
        self.run_transaction(|| mark_read().and_then(|was_unread| self.erase_echoed_texts().map(|()| was_unread)))
    }

    /// Erases each expired text whose echo was erased when it was read. No acceptance will.
    pub(super) fn erase_echoed_texts(&self) -> Result<()> {
        let sql = "UPDATE outbox INDEXED BY stopped_texts SET payload = x''
                   WHERE stop_reason IS NOT NULL AND silent_length IS NULL AND has_left AND payload != x'' AND EXISTS (
                       SELECT 1 FROM channels JOIN received ON channel_id = channels.id
                       WHERE secret = channel_secret AND received.digest = outbox.digest AND received.payload = x'')";
        self.execute(sql, []).map(drop)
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
    let (epoch, sort_key) = (Epoch(row.get(2)?), SortKey { time: Timestamp(row.get(6)?), tiebreak: row.get(7)? });
    Ok(Message {
        id: MessageUid(row.get(0)?),
        channel: row.get(1)?,
        epoch,
        payload: row.get(3)?,
        is_own: row.get(4)?,
        sequence: row.get(5)?,
        sort_key,
        is_backdated: row.get(8)? || sort_key.is_before(epoch),
    })
}
