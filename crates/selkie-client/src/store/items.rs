//! Silent items. A queued item leaves with its chat's next text if that has room, or else in a *silent message* once it is due.

mod erased_copies;
mod schedule;
#[cfg(test)]
mod tests;

use std::cell::Cell;

use rusqlite::{Params, Row};
use selkie_protocol::{Epoch, SIZE_CLASSES, Timestamp, hash_parts, take_prefix};

use self::erased_copies::ErasedCopies;
use self::schedule::IS_URGENT;
use super::channel_holds::ROTATION_KIND;
use super::contacts::{ACKNOWLEDGEMENT_KIND, ADDRESS_KIND, COPY_KIND, UPDATE_KIND, URGENT_UPDATE_KIND};
use super::{ChannelId, Store};
use crate::content::{APPLICATION_KIND, Content, Item, ItemKind, MAX_ITEM_BYTES, MAX_ITEMS};
use crate::identity::{derive_uid, derive_uid_key};
use crate::push::record::RECORD_KIND;
use crate::send_options::Terms;
use crate::{Error, Invite, MessageUid, Priority, Result};

/// Other items make a message with an urgent one no longer than this, so that it is quick on a slow link.
const MAX_URGENT_BYTES: usize = SIZE_CLASSES[2];

/// What a process knows about the items beyond the database.
pub(super) struct ItemState {
    /// See [`Store::set_item_salt`].
    salt: Cell<[u8; 32]>,
    erased_copies: ErasedCopies,
}

impl Default for ItemState {
    fn default() -> Self {
        Self { salt: Cell::new(rand::random()), erased_copies: ErasedCopies::default() }
    }
}

/// An item to send.
pub(crate) struct NewItem<'a> {
    pub kind: ItemKind,
    pub content: &'a [u8],
    /// The network time from which it takes an id of its own.
    pub due_time: Timestamp,
    /// It replaces the chat's item of the same kind and key, unless that is part of a message already, and keeps an earlier
    /// due time of that.
    pub replacement_key: Option<&'a [u8]>,
}

/// A certified and decrypted item.
pub(crate) struct ReceivedItem {
    pub channel_id: ChannelId,
    pub epoch: Epoch,
    /// From the stamp of its message.
    pub time: Timestamp,
    pub item: Item,
}

impl Store {
    /// Queues `item` for the chat of `invite`, and returns a uid for [`Self::get_send_state`]. The uid depends only on the
    /// member, the chat, the content and `nonce`.
    pub(crate) fn enqueue_item(&self, invite: &Invite, item: NewItem, nonce: [u8; 16]) -> Result<MessageUid> {
        let NewItem { kind, content, due_time, replacement_key } = item;
        if content.len() > MAX_ITEM_BYTES {
            return Err(Error::TooLong { name: "payload", limit: MAX_ITEM_BYTES });
        }
        self.run_transaction(|| {
            let key = derive_uid_key(self.load_registered_member()?.identity.owner_key.expose_seed());
            let (uid, secret) =
                (derive_uid(&key, nonce, &self.find_latest_invite(invite)?, content), invite.expose_secret());
            let sql = "DELETE FROM outbox_items
                       WHERE channel_secret = ? AND message_sequence IS NULL AND kind = ? AND replacement_key = ? RETURNING due_time_ms";
            let replaced = self.query_rows(sql, (secret, kind.0, replacement_key), |row| row.get(0).map(Timestamp))?;
            let due_time = replaced.into_iter().fold(due_time, Timestamp::min);
            let sql =
                "INSERT OR IGNORE INTO outbox_items (uid, channel_secret, kind, content, due_time_ms, replacement_key)
                       VALUES (?, ?, ?, ?, ?, ?)";
            self.execute(sql, (uid.0, secret, kind.0, content, due_time.0, replacement_key))?;
            Ok(uid)
        })
    }

    /// Sets what tells this device's items from equal ones of another device, which would take them for its own.
    pub(crate) fn set_item_salt(&self, salt: [u8; 32]) {
        self.item_state.salt.set(salt);
    }

    /// Returns a secret that no file has.
    pub(super) fn get_item_salt(&self) -> [u8; 32] {
        self.item_state.salt.get()
    }

    /// Queues an item that is due at once.
    pub(super) fn enqueue_contact_item(
        &self,
        chat: &Invite,
        kind: ItemKind,
        content: &[u8],
        key: Option<&[u8]>,
    ) -> Result<MessageUid> {
        // It differs from that of an equal item which is part of a message already.
        let sequence: i64 = self.query_value("SELECT ifnull(max(sequence), 0) FROM outbox", [])?;
        let owner_key = self.load_registered_member()?.identity.owner_key;
        let (salt, sequence) = (self.item_state.salt.get(), sequence.to_le_bytes());
        let parts = [owner_key.expose_seed(), chat.expose_secret(), &salt, &sequence[..], &[kind.0], content];
        let nonce = take_prefix(&hash_parts("selkie contact item nonce v1", &parts));
        self.enqueue_item(chat, NewItem { kind, content, due_time: Timestamp(0), replacement_key: key }, nonce)
    }

    /// Whether the other devices or a contact have yet to be sent a change of the contacts or inboxes, or a channel its rotation.
    pub(crate) fn has_unsent_changes(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                                  WHERE kind IN (?, ?, ?, ?) AND (kind != ?3 OR due_time_ms = 0) AND ifnull(is_pending, TRUE))";
        self.query_value(sql, [UPDATE_KIND.0, URGENT_UPDATE_KIND.0, ADDRESS_KIND.0, ROTATION_KIND.0])
    }

    /// Whether a text to a contact has yet to be copied to the member's other devices.
    pub(crate) fn has_unsent_copies(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                                  WHERE kind = ? AND ifnull(is_pending, TRUE))";
        self.query_value(sql, [COPY_KIND.0])
    }

    /// Puts a silent message with the waiting items of `chat` into the outbox.
    pub(crate) fn pack_items(&self, chat: &Invite, time: Timestamp) -> Result<()> {
        self.pack_items_with(chat, Priority::Normal, time)
    }

    /// Like [`Self::pack_items`]. With [`Priority::High`], the message precedes texts.
    fn pack_items_with(&self, chat: &Invite, priority: Priority, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            // Another process can have cancelled them.
            let sql = "SELECT (SELECT ifnull(max(sequence), 0) FROM outbox) FROM outbox_items
                       WHERE channel_secret = ? AND message_sequence IS NULL";
            let Some(sequence) = self.query_optional(sql, [chat.expose_secret()], |row| row.get::<_, i64>(0))? else {
                return Ok(());
            };
            let uid =
                take_prefix(&hash_parts("selkie silent uid v1", &[chat.expose_secret(), &sequence.to_le_bytes()]));
            self.insert_outgoing(MessageUid(uid), chat, None, Terms { priority, ..Terms::default() }, time)
        })
    }

    /// Adds the waiting items of `invite` that fit into `content` to the outbox's message `sequence`.
    pub(super) fn attach_items(&self, sequence: i64, invite: &Invite, mut content: Content) -> Result<()> {
        let sql = format!(
            "SELECT kind, uid, content, {IS_URGENT} AS is_urgent FROM outbox_items
             WHERE channel_secret = ? AND message_sequence IS NULL AND NOT (? AND has_left)
             ORDER BY is_urgent DESC, priority DESC, due_time_ms, sequence LIMIT {MAX_ITEMS}"
        );
        // A push record names a device, so it would show a group who has written the text. An item that has left with an
        // expired text would link this one to that.
        let group_sql = "SELECT EXISTS (SELECT 1 FROM channels WHERE secret = ? AND kind IN ('channel', 'archived'))";
        let is_group_text = content.text.is_some() && self.query_value(group_sql, [invite.expose_secret()])?;
        let parameters = (invite.expose_secret(), is_group_text);
        let items = self.query_rows(&sql, parameters, |row| Ok((read_item(row)?, row.get::<_, bool>(3)?)))?;
        let has_urgent_item = items.first().is_some_and(|&(_, is_urgent)| is_urgent);
        for (item, is_urgent) in items {
            // The stored form of an erased copy is the longer one, unless it is empty.
            let item = if item.content.is_empty() { self.restore_copy(item) } else { item };
            let (uid, length) = (item.uid, content.compute_payload_length() + item.content.len());
            let is_excluded = (is_group_text && item.kind == RECORD_KIND)
                || (has_urgent_item && !is_urgent && length > MAX_URGENT_BYTES);
            if !is_excluded && content.try_add_item(item) {
                self.execute("UPDATE outbox_items SET message_sequence = ? WHERE uid = ?", (sequence, uid.0))?;
            }
        }
        if content.text.is_none() {
            let sql = "UPDATE outbox SET silent_length = ? WHERE sequence = ?";
            self.execute(sql, (content.compute_payload_length(), sequence))?;
        }
        Ok(())
    }

    /// Erases the items of the accepted message `uid`. An application's item to a contact may have to be
    /// [repeated](Self::repeat_items), and stays until [`Self::erase_direct_texts`] or the end of its lifetime.
    pub(super) fn accept_items(&self, uid: MessageUid, epoch: Epoch) -> Result<()> {
        self.date_waiting_items(epoch)?;
        let condition = "message_sequence = (SELECT sequence FROM outbox WHERE uid = ?1)";
        if !self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM outbox_items WHERE {condition})"), [uid.0])? {
            return Ok(());
        }
        let sql = format!(
            "UPDATE outbox_items SET accepted_epoch = ?2, replacement_key = iif(kind = ?3, NULL, replacement_key),
             inbox_location = iif(kind = ?3 AND uid NOT IN (SELECT uid FROM outbox), ?4, NULL) WHERE {condition}"
        );
        self.execute(&sql, (uid.0, epoch.0, APPLICATION_KIND.0, self.find_inbox_location(uid)?))?;
        self.forget_sent_copies()?;
        self.erase_items(&format!("{condition} AND inbox_location IS NULL"), [uid.0])
    }

    /// Erases the contents of the accepted items that meet `condition`. Their send states remain.
    pub(super) fn erase_items(&self, condition: &str, parameters: impl Params) -> Result<()> {
        let sql = "UPDATE outbox_items SET content = x'', expiry_time_ms = NULL, inbox_location = NULL";
        self.execute(&format!("{sql} WHERE {condition}"), parameters).map(drop)
    }

    /// Returns the items of the outbox's message `sequence`.
    pub(super) fn load_items(&self, sequence: i64) -> Result<Vec<Item>> {
        let sql = "SELECT kind, uid, content FROM outbox_items WHERE message_sequence = ? ORDER BY sequence";
        self.query_rows(sql, [sequence], |row| Ok(self.restore_copy(read_item(row)?)))
    }

    /// Acts on a received item, in the transaction that saves its message.
    ///
    /// Items arrive in any order and any number of times, the sender's own too. Their content is untrusted: skip a malformed
    /// one, because an error would make the core read it again. Returns whether the channels or the outbox may have changed.
    pub(crate) fn apply_item(&self, received: &ReceivedItem, now: Timestamp) -> Result<bool> {
        let ReceivedItem { channel_id, epoch, item, .. } = received;
        match item.kind {
            APPLICATION_KIND => self.insert_application_item(received).map(|()| false),
            ADDRESS_KIND | ACKNOWLEDGEMENT_KIND => self.apply_address_item(received),
            UPDATE_KIND | URGENT_UPDATE_KIND | COPY_KIND => self.apply_device_item(received, now),
            ROTATION_KIND => self.apply_notice(received),
            RECORD_KIND => self.apply_records(*channel_id, *epoch, &item.content),
            ItemKind(kind) => {
                tracing::debug!(channel_id = channel_id.0, %epoch, kind, "skipping an item of an unknown kind");
                Ok(false)
            }
        }
    }
}

fn read_item(row: &Row) -> rusqlite::Result<Item> {
    Ok(Item { kind: ItemKind(row.get(0)?), uid: MessageUid(row.get(1)?), content: row.get(2)? })
}
