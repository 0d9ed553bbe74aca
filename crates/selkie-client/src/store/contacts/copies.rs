//! Copies of the texts that were sent to contacts, for the member's other devices.

use prost::Message;
use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroizing;

use super::read_record;
use crate::contact::device_cipher::MAX_OVERHEAD_BYTES;
use crate::contact::record::ContactRecord;
use crate::store::{ChannelId, Delivery, Store};
use crate::{ItemKind, MAX_ITEM_BYTES, MessageUid, Result};

/// A [`CopyPart`].
pub const COPY_KIND: ItemKind = ItemKind(19);
/// The longest text and its header do not fit one item. A part leaves room for [`Store::seal_copy`].
const MAX_PART_BYTES: usize = MAX_ITEM_BYTES - 64 - MAX_OVERHEAD_BYTES - 4;

#[derive(Message)]
#[prost(skip_debug)]
struct CopyPart {
    /// See [`ContactRecord::derive_pair_record_id`]. It tells whether the contact was removed.
    #[prost(sfixed64, tag = "1")]
    contact_id: i64,
    #[prost(bytes, tag = "2")]
    uid: Vec<u8>,
    /// That of the accepted text.
    #[prost(uint32, tag = "3")]
    epoch: u32,
    /// The length of the whole text.
    #[prost(uint32, tag = "4")]
    length: u32,
    #[prost(uint32, tag = "5")]
    part_index: u32,
    #[prost(bytes, tag = "6")]
    content: Vec<u8>,
    /// The first 8 bytes of the contact's `hint_key`, which find its chat.
    #[prost(bytes, tag = "7")]
    pair_id: Vec<u8>,
    /// That of the text's sort key.
    #[prost(uint64, tag = "8")]
    time_ms: u64,
    /// In place of the other fields, a part that only other devices can decrypt.
    #[prost(bytes, tag = "9")]
    sealed: Vec<u8>,
}

impl Store {
    /// Queues a copy of the outbox's message `uid`, which was accepted in `epoch`, if it is a text to a contact.
    pub(in crate::store) fn copy_to_devices(&self, uid: MessageUid, epoch: Epoch) -> Result<()> {
        if !self.has_other_devices()? {
            return Ok(());
        }
        let Some(device_channel) = self.find_device_channel()? else { return Ok(()) };
        let sql = "SELECT record, substr(hint_key, 1, 8), payload, time_ms FROM outbox JOIN channels ON secret = channel_secret
                   JOIN contacts ON channel_id = channels.id WHERE uid = ? AND silent_length IS NULL AND +hint_key IS NOT NULL";
        let row: Option<(ContactRecord, Vec<u8>, Vec<u8>, u64)> =
            self.query_optional(sql, [uid.0], |row| Ok((read_record(row)?, row.get(1)?, row.get(2)?, row.get(3)?)))?;
        let Some((record, pair_id, text, time_ms)) = row else { return Ok(()) };
        for (part_index, content) in (0..).zip(text.chunks(MAX_PART_BYTES).chain(text.is_empty().then_some(&[][..]))) {
            let part = CopyPart {
                contact_id: record.derive_pair_record_id(),
                pair_id: pair_id.clone(),
                uid: uid.0.into(),
                epoch: u32::try_from(epoch.0).unwrap_or(u32::MAX),
                length: text.len() as u32,
                part_index,
                time_ms,
                content: content.into(),
                sealed: Vec::new(),
            };
            self.enqueue_contact_item(&device_channel.invite, COPY_KIND, &part.encode_to_vec(), None)?;
        }
        Ok(())
    }

    /// Queues copies of the texts that this home has kept, and that were accepted from `first_epoch` on.
    pub(super) fn copy_recent_texts(&self, first_epoch: Epoch) -> Result<()> {
        let sql = "SELECT uid, epoch FROM outbox WHERE location IS NOT NULL AND epoch >= ? ORDER BY sequence";
        let texts = self.query_rows(sql, [first_epoch.0], |row| Ok((MessageUid(row.get(0)?), Epoch(row.get(1)?))))?;
        texts.into_iter().try_for_each(|(uid, epoch)| self.copy_to_devices(uid, epoch))
    }

    /// Returns the sequence of each copy that has not reached the member's other devices, and that of its message, if
    /// `is_selected` holds for the uid of its text.
    pub(in crate::store) fn list_queued_copies(
        &self,
        is_selected: impl Fn(&[u8]) -> Result<bool>,
    ) -> Result<Vec<(i64, Option<i64>)>> {
        let Some(device_channel) = self.find_device_channel()? else { return Ok(Vec::new()) };
        let sql = "SELECT sequence, message_sequence, content FROM outbox_items
                   WHERE channel_secret = ? AND kind = ? AND content != x''";
        let copies = self.query_rows(sql, (device_channel.invite.expose_secret(), COPY_KIND.0), |row| {
            Ok(((row.get(0)?, row.get(1)?), CopyPart::decode(row.get_ref(2)?.as_blob()?).unwrap_or_default().uid))
        })?;
        let selected = copies.into_iter().map(|(sequences, uid)| Ok(is_selected(&uid)?.then_some(sequences)));
        selected.filter_map(Result::transpose).collect()
    }

    /// Deletes the results of [`Self::list_queued_copies`].
    pub(in crate::store) fn delete_queued_copies(&self, is_deleted: impl Fn(&[u8]) -> Result<bool>) -> Result<()> {
        for (sequence, message_sequence) in self.list_queued_copies(is_deleted)? {
            message_sequence.map(|sequence| self.stop_message(sequence)).transpose()?;
            self.execute("DELETE FROM outbox_items WHERE sequence = ?", [sequence])?;
        }
        Ok(())
    }

    /// Returns the `content` of a copy in a form that this device cannot read, or nothing if it knows no other device's key.
    pub(in crate::store) fn seal_copy(&self, content: &[u8]) -> Result<Vec<u8>> {
        let sealed = self.encrypt_for_other_devices(content)?.unwrap_or_default();
        let encoded = CopyPart { sealed, ..Default::default() }.encode_to_vec();
        // A part that release 0.4.0 has queued can lack the room.
        Ok(if encoded.len() <= MAX_ITEM_BYTES { encoded } else { Vec::new() })
    }

    /// Returns `None` unless `content` is the result of another device's [`Self::seal_copy`].
    pub(in crate::store) fn decrypt_sealed_copy(&self, content: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>> {
        self.decrypt_from_other_device(&CopyPart::decode(content).unwrap_or_default().sealed)
    }

    /// Takes a part of a copy, unless this device has sent the text.
    pub(super) fn receive_copy(&self, content: &[u8]) -> Result<()> {
        let decrypted = self.decrypt_sealed_copy(content)?;
        let part = CopyPart::decode(decrypted.as_deref().map_or(content, Vec::as_slice));
        let Ok(CopyPart { contact_id, uid, epoch, length, part_index, content, pair_id, time_ms, .. }) = part else {
            return Ok(());
        };
        let time_ms = time_ms.min(Epoch(epoch.into()).close_time().0);
        // A copy of this home can have sent the text first, with another correction of its time. The contact keeps that one.
        let sql = "UPDATE outbox SET time_ms = ?3, is_time_adopted = TRUE, is_time_unknown = FALSE, revision = revision + 1
                   WHERE uid = ?1 AND silent_length IS NULL AND time_ms != ?3 AND (is_pending OR epoch IS NULL OR (?2, ?3) < (epoch, time_ms))";
        self.execute(sql, (&uid, epoch, time_ms))?;
        let sql =
            "INSERT OR IGNORE INTO copy_parts (uid, part_index, contact_id, epoch, length, content, pair_id, time_ms)
                   SELECT ?1, ?, ?, ?, ?, ?, ?, ?
                   WHERE length(?1) = 16 AND NOT EXISTS (SELECT 1 FROM outbox WHERE uid = ?1)";
        self.execute(sql, (uid, part_index, contact_id, epoch, length, content, pair_id, time_ms))?;
        self.deliver_copies()
    }

    /// Delivers each copy whose pair is known and whose parts have all arrived, and deletes those of removed contacts.
    pub(super) fn deliver_copies(&self) -> Result<()> {
        let sql = "SELECT uid, (SELECT channel_id FROM contacts WHERE hint_key >= pair_id AND substr(hint_key, 1, 8) = pair_id) AS chat_id,
                   epoch, time_ms FROM copy_parts GROUP BY uid HAVING iif(chat_id IS NULL,
                       EXISTS (SELECT 1 FROM contacts WHERE id = contact_id AND channel_id IS NULL AND code_hint_key IS NULL),
                       sum(length(content)) = length
                   ) ORDER BY min(copy_parts.rowid)";
        for (uid, channel_id, epoch, time_ms) in
            self.query_rows(sql, [], |row| <([u8; 16], Option<i64>, u64, u64)>::try_from(row))?
        {
            let sql = "SELECT content FROM copy_parts WHERE uid = ? ORDER BY part_index";
            let payload = self.query_rows(sql, [uid], |row| row.get::<_, Vec<u8>>(0))?.concat();
            if let Some(channel_id) = channel_id.map(ChannelId) {
                let delivery = Delivery { channel_id, uid: MessageUid(uid), epoch: Epoch(epoch), payload };
                // The id may not show that the text is the member's own: it depends on the chat's secret, which a split of an invite replaces.
                self.insert_received(&delivery, true, Timestamp(time_ms).into())?;
            }
            self.execute("DELETE FROM copy_parts WHERE uid = ?", [uid])?;
        }
        Ok(())
    }
}
