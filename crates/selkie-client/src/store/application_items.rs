//! The silent items of applications, such as receipts: when they get an id, and those that have arrived.

use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, MESSAGE_LIMIT, Timestamp};

use super::received::compute_digest;
use super::{Delivery, NewItem, ReceivedItem, Store};
use crate::content::APPLICATION_KIND;
use crate::send_options::{TEXT_ID_COUNT, Terms};
use crate::{Error, Invite, MAX_PENDING_MESSAGES, MessageUid, Priority, Result, SilentItem};

/// The silent messages that may leave at an epoch's start. The others are spread over the epoch.
const BURST_MESSAGES: u32 = 3;
/// The ids that stay free beyond those that ten texts per epoch need in the rest of the epoch.
const MARGIN_ID_COUNT: u32 = 2;

impl Store {
    /// Queues an application's item for `chat` at the network time `time`. See [`Self::enqueue_item`].
    pub(crate) fn enqueue_application_item(
        &self,
        chat: &Invite,
        content: &[u8],
        terms: Terms,
        time: Timestamp,
        nonce: [u8; 16],
    ) -> Result<MessageUid> {
        self.run_transaction(|| {
            terms.replacement_key.map(|key| self.replace_items(chat, key, time.epoch())).transpose()?;
            let sql = "SELECT count(*) FROM outbox_items WHERE message_sequence IS NULL AND kind = ?";
            if self.query_value::<usize>(sql, [APPLICATION_KIND.0])? >= MAX_PENDING_MESSAGES {
                return Err(Error::LimitReached { name: "MAX_PENDING_MESSAGES", limit: MAX_PENDING_MESSAGES });
            }
            let due_time = if terms.priority == Priority::Low { time + EPOCH_DURATION } else { Timestamp(0) };
            let item = NewItem { kind: APPLICATION_KIND, content, due_time, replacement_key: None };
            let uid = self.enqueue_item(chat, item, nonce)?;
            let sql = "UPDATE outbox_items SET priority = ?, expiry_time_ms = ?, call_time_ms = ?, replacement_key = ?,
                       queue_time_ms = ? WHERE uid = ?";
            let Terms { priority, expiry_time_ms, call_time_ms, replacement_key } = terms;
            self.execute(sql, (priority as i8, expiry_time_ms, call_time_ms, replacement_key, time.0, uid.0))?;
            Ok(uid)
        })
    }

    /// Returns the chat of the most urgent waiting item, and the network time from which that may take an id. The end of the
    /// epoch of `time` means that this epoch has none for it.
    ///
    /// Silent messages take at most half of an epoch's ids, or a quarter on each of several devices.
    pub(crate) fn plan_application_message(&self, time: Timestamp) -> Result<Option<(Invite, Timestamp)>> {
        let sql = "SELECT channel_secret, due_time_ms, priority FROM outbox_items
                   WHERE message_sequence IS NULL AND kind = ?
                   AND channel_secret NOT IN (SELECT channel_secret FROM outbox WHERE is_pending AND is_waiting)
                   ORDER BY max(due_time_ms, ?), priority DESC, sequence LIMIT 1";
        let Some((secret, due_time_ms, priority)) =
            self.query_optional(sql, (APPLICATION_KIND.0, time.0), |row| <([u8; 32], u64, Priority)>::try_from(row))?
        else {
            return Ok(None);
        };
        let (epoch, text_id_count) = (time.epoch(), TEXT_ID_COUNT as u32);
        let sql = "SELECT (SELECT count(*) FROM bindings WHERE epoch = ?1 AND is_silent), count(*) FROM outbox
                   WHERE is_pending AND NOT is_waiting AND silent_length IS NOT NULL AND epoch IS NOT ?1";
        let (bound_count, unbound_count): (u32, u32) =
            self.query_optional(sql, [epoch.0], |row| row.try_into())?.unwrap_or_default();
        let budget = (u32::from(MESSAGE_LIMIT) - text_id_count) / if self.has_other_devices()? { 2 } else { 1 };
        let pace_delay = match bound_count + unbound_count {
            used_count if priority == Priority::High && used_count < budget => Duration::ZERO,
            used_count => {
                EPOCH_DURATION * (used_count + 1).saturating_sub(BURST_MESSAGES) / (budget + 1 - BURST_MESSAGES)
            }
        };
        let free_count = u32::from(self.count_free_ids(epoch)?).saturating_sub(unbound_count);
        let text_delay =
            EPOCH_DURATION * (text_id_count + MARGIN_ID_COUNT + 1).saturating_sub(free_count) / text_id_count;
        let send_time = (epoch.start_time() + pace_delay.max(text_delay)).min(epoch.end_time());
        Ok(Some((Invite::from_bytes(secret), send_time.max(Timestamp(due_time_ms)))))
    }

    /// Keeps a received item for the application, unless it has arrived before.
    pub(super) fn insert_application_item(&self, received: &ReceivedItem) -> Result<()> {
        let ReceivedItem { channel_id, epoch, time, item } = received;
        let delivery =
            Delivery { channel_id: *channel_id, uid: item.uid, epoch: *epoch, payload: item.content.clone() };
        // A contact can only have reflected an item of this member.
        let sql = "INSERT OR IGNORE INTO received_items (channel_id, digest, uid, epoch, time_ms, is_own, payload)
                   SELECT id, substr(?2, 1, 16), ?3, ?4, ?5, ?6, ?7 FROM channels
                   WHERE id = ?1 AND (kind = 'channel' OR kind = 'contact' AND NOT ?6)
                   AND NOT EXISTS (SELECT 1 FROM pruned_digests WHERE channel_id = ?1 AND digest = substr(?2, 1, 16))";
        let (digest, is_own) = (compute_digest(&item.uid, &item.content), self.is_own_message(&delivery)?);
        self.execute(sql, (channel_id.0, digest, item.uid.0, epoch.0, time.0, is_own, &item.content)).map(drop)
    }

    /// Returns the oldest `limit` unread items of `channel`, or of all chats.
    pub(crate) fn list_unread_items(&self, channel: Option<&str>, limit: usize) -> Result<Vec<SilentItem>> {
        let channel_id = channel.map(|name| self.find_channel(name)).transpose()?.map(|channel| channel.id.0);
        let (index, condition) =
            if channel.is_some() { ("unread_channel_items", "channel_id = ?") } else { ("unread_items", "? IS NULL") };
        let sql = format!(
            "SELECT uid, name, time_ms, payload, is_own, sequence
             FROM received_items INDEXED BY {index} CROSS JOIN channels ON channels.id = channel_id
             WHERE payload IS NOT NULL AND {condition} ORDER BY time_ms, sequence LIMIT ?"
        );
        self.query_rows(&sql, (channel_id, i64::try_from(limit).unwrap_or(i64::MAX)), |row| {
            let (uid, channel, time_ms, payload, is_own, sequence) = row.try_into()?;
            Ok(SilentItem { id: MessageUid(uid), channel, time: Timestamp(time_ms), payload, is_own, sequence })
        })
    }

    /// Erases the payloads of `items`. Their digests remain, so that no repeat is delivered.
    pub(crate) fn mark_items_read(&self, items: &[SilentItem]) -> Result<()> {
        let sql = "UPDATE received_items SET payload = NULL WHERE sequence = ? AND uid = ?";
        self.run_transaction(|| {
            items.iter().try_for_each(|item| self.execute(sql, (item.sequence, item.id.0)).map(drop))
        })
    }
}
