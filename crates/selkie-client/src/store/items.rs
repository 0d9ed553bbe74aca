//! Silent items. A queued item leaves with its chat's next text if that has room, or else in a *silent message* once it is due.

use rusqlite::{Params, Row};
use selkie_protocol::{Epoch, Timestamp, hash_parts, take_prefix};

use super::contacts::{ACKNOWLEDGEMENT_KIND, ADDRESS_KIND, COPY_KIND, UPDATE_KIND, URGENT_UPDATE_KIND};
use super::{ChannelId, Store};
use crate::content::{APPLICATION_KIND, Content, Item, ItemKind, MAX_ITEM_BYTES, MAX_ITEMS};
use crate::identity::{derive_uid, derive_uid_key};
use crate::push::record::RECORD_KIND;
use crate::send_options::Terms;
use crate::{Error, Invite, MessageUid, Result};

/// How many ids of an epoch one device spends on the others, unless an urgent update or its push address waits.
const MAX_MESSAGES_PER_EPOCH: u32 = 2;
const SELECT_ITEMS: &str = "SELECT kind, uid, content FROM outbox_items";
/// The items of the devices' channel `?1` also wait until `?2`.
const DUE_TIME: &str = "max(due_time_ms, iif(channel_secret = ?1, ?2, 0))";

/// Selects the library's own items that are part of no message. The application's have a budget of their own.
const IS_WAITING: &str = "message_sequence IS NULL AND kind != 3";
const _: () = assert!(APPLICATION_KIND.0 == 3);

/// An item to send.
pub(crate) struct NewItem<'a> {
    pub kind: ItemKind,
    pub content: &'a [u8],
    /// The network time from which it takes an id of its own.
    pub due_time: Timestamp,
    /// It replaces the chat's item of the same kind and key, unless that is part of a message already.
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
                       WHERE channel_secret = ? AND message_sequence IS NULL AND kind = ? AND replacement_key = ?";
            self.execute(sql, (secret, kind.0, replacement_key))?;
            let sql =
                "INSERT OR IGNORE INTO outbox_items (uid, channel_secret, kind, content, due_time_ms, replacement_key)
                       VALUES (?, ?, ?, ?, ?, ?)";
            self.execute(sql, (uid.0, secret, kind.0, content, due_time.0, replacement_key))?;
            Ok(uid)
        })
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
        let parts = [owner_key.expose_seed(), chat.expose_secret(), &sequence.to_le_bytes()[..], &[kind.0], content];
        let nonce = take_prefix(&hash_parts("selkie contact item nonce v1", &parts));
        self.enqueue_item(chat, NewItem { kind, content, due_time: Timestamp(0), replacement_key: key }, nonce)
    }

    /// Whether the other devices or a contact have yet to be sent a change of the contacts or inboxes.
    pub(crate) fn has_unsent_changes(&self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                                  WHERE kind IN (?, ?, ?) AND ifnull(is_pending, TRUE))";
        self.query_value(sql, [UPDATE_KIND.0, URGENT_UPDATE_KIND.0, ADDRESS_KIND.0])
    }

    /// Returns the devices' channel, and the time before which no further message may be queued for it. Waiting for the
    /// pending one makes batches, and keeps a backlog from taking more ids of one epoch.
    fn find_device_send_time(&self) -> Result<(Option<[u8; 32]>, i64)> {
        let Some(channel) = self.find_device_channel()? else { return Ok((None, 0)) };
        let sql = "SELECT is_pending OR is_held, epoch FROM outbox WHERE channel_secret = ?
                   ORDER BY time_ms DESC, sequence DESC LIMIT ?";
        let parameters = (channel.invite.expose_secret(), MAX_MESSAGES_PER_EPOCH);
        let latest = self.query_rows(sql, parameters, |row| <(bool, Option<u64>)>::try_from(row))?;
        // Until the others have this device's push address, their urgent updates cannot wake it.
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items WHERE channel_secret = ? AND message_sequence IS NULL
                                  AND (kind = ? OR (kind = ? AND due_time_ms = 0)))";
        let parameters = (channel.invite.expose_secret(), URGENT_UPDATE_KIND.0, RECORD_KIND.0);
        let is_urgent = || self.query_value::<bool>(sql, parameters);
        let time_ms = match latest.get(MAX_MESSAGES_PER_EPOCH as usize - 1) {
            _ if latest.iter().any(|&(is_pending, _)| is_pending) => i64::MAX,
            Some(&(_, Some(epoch))) if !is_urgent()? => Epoch(epoch).end_time().0.cast_signed(),
            _ => 0,
        };
        Ok((Some(*channel.invite.expose_secret()), time_ms))
    }

    /// Returns the earliest due time among the items that are part of no message.
    pub(crate) fn find_item_due_time(&self) -> Result<Option<Timestamp>> {
        let sql = format!("SELECT min({DUE_TIME}) FROM outbox_items WHERE {IS_WAITING}");
        Ok(self
            .query_value::<Option<i64>>(&sql, self.find_device_send_time()?)?
            .filter(|&time_ms| time_ms < i64::MAX)
            .map(|time_ms| Timestamp(time_ms.cast_unsigned())))
    }

    /// Puts a silent message into the outbox for the chat whose item has been due the longest at `time`. The member's
    /// other devices go first.
    pub(crate) fn enqueue_silent_message(&self, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let sql = format!(
                "SELECT channel_secret FROM outbox_items WHERE {IS_WAITING} AND {DUE_TIME} <= ?3
                 ORDER BY channel_secret IS NOT ?1, due_time_ms, sequence LIMIT 1"
            );
            let (device_secret, device_time_ms) = self.find_device_send_time()?;
            let secret = self.query_optional(&sql, (device_secret, device_time_ms, time.0), |row| row.get(0))?;
            secret.map_or(Ok(()), |secret| self.pack_items(&Invite::from_bytes(secret), time))
        })
    }

    /// Puts a silent message with the waiting items of `chat` into the outbox.
    pub(crate) fn pack_items(&self, chat: &Invite, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            // Another process can have cancelled them.
            let sql = "SELECT (SELECT ifnull(max(sequence), 0) FROM outbox) FROM outbox_items
                       WHERE channel_secret = ? AND message_sequence IS NULL";
            let Some(sequence) = self.query_optional(sql, [chat.expose_secret()], |row| row.get::<_, i64>(0))? else {
                return Ok(());
            };
            let uid =
                take_prefix(&hash_parts("selkie silent uid v1", &[chat.expose_secret(), &sequence.to_le_bytes()]));
            self.insert_outgoing(MessageUid(uid), chat, None, Terms::default(), time)
        })
    }

    /// Adds the waiting items of `invite` that fit into `content` to the outbox's message `sequence`.
    pub(super) fn attach_items(&self, sequence: i64, invite: &Invite, mut content: Content) -> Result<()> {
        let sql = format!(
            "{SELECT_ITEMS} WHERE channel_secret = ? AND message_sequence IS NULL AND NOT (? AND has_left)
             ORDER BY kind != {}, priority DESC, due_time_ms, sequence LIMIT {MAX_ITEMS}",
            URGENT_UPDATE_KIND.0
        );
        // A push record names a device, so it would show a group who has written the text. An item that has left with an
        // expired text would link this one to that.
        let group_sql = "SELECT EXISTS (SELECT 1 FROM channels WHERE secret = ? AND kind = 'channel')";
        let is_group_text = content.text.is_some() && self.query_value(group_sql, [invite.expose_secret()])?;
        for item in self.query_rows(&sql, (invite.expose_secret(), is_group_text), read_item)? {
            let uid = item.uid;
            if !(is_group_text && item.kind == RECORD_KIND) && content.try_add_item(item) {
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
        let condition = "message_sequence = (SELECT sequence FROM outbox WHERE uid = ?1)";
        if !self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM outbox_items WHERE {condition})"), [uid.0])? {
            return Ok(());
        }
        let sql = format!(
            "UPDATE outbox_items SET accepted_epoch = ?2, replacement_key = iif(kind = ?3, NULL, replacement_key),
             inbox_location = iif(kind = ?3 AND uid NOT IN (SELECT uid FROM outbox), ?4, NULL) WHERE {condition}"
        );
        self.execute(&sql, (uid.0, epoch.0, APPLICATION_KIND.0, self.find_inbox_location(uid)?))?;
        self.erase_items(&format!("{condition} AND inbox_location IS NULL"), [uid.0])
    }

    /// Erases the contents of the accepted items that meet `condition`. Their send states remain.
    pub(super) fn erase_items(&self, condition: &str, parameters: impl Params) -> Result<()> {
        let sql = "UPDATE outbox_items SET content = x'', expiry_time_ms = NULL, inbox_location = NULL";
        self.execute(&format!("{sql} WHERE {condition}"), parameters).map(drop)
    }

    /// Returns the items of the outbox's message `sequence`.
    pub(super) fn load_items(&self, sequence: i64) -> Result<Vec<Item>> {
        self.query_rows(&format!("{SELECT_ITEMS} WHERE message_sequence = ? ORDER BY sequence"), [sequence], read_item)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device_state::DeviceState;
    use crate::store::Member;
    use crate::store::tests::{TIME, create_store_with_channel};
    use crate::{Identity, MAX_PENDING_MESSAGES, SendState};

    #[test]
    fn replaced_item_is_not_sent_and_silent_message_is_not_in_the_history() {
        let (store, channel) = create_store_with_channel();
        store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0)).unwrap();
        let [_, uid] = [b"old", b"new"].map(|content| {
            let item = NewItem { kind: ItemKind(200), content, due_time: TIME, replacement_key: Some(b"key") };
            store.enqueue_item(&channel.invite, item, [0; 16]).unwrap()
        });
        store.enqueue_silent_message(TIME).unwrap();
        let pending = store.load_pending();
        assert_eq!(pending[0].content.items, [Item { kind: ItemKind(200), uid, content: b"new".into() }]);
        assert_eq!(store.get_send_state(uid).unwrap(), SendState::Pending);
        assert_eq!(store.list_history("friends", None, 9).unwrap(), []);
    }

    #[test]
    fn full_outbox_still_takes_a_silent_message() {
        let (store, channel) = create_store_with_channel();
        store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0)).unwrap();
        for index in 0..MAX_PENDING_MESSAGES as u128 {
            store.enqueue_message(MessageUid(index.to_le_bytes()), &channel.invite, b"", TIME).unwrap();
        }
        let item = NewItem { kind: ItemKind(200), content: b"", due_time: TIME, replacement_key: None };
        store.enqueue_item(&channel.invite, item, [1; 16]).unwrap();
        store.enqueue_silent_message(TIME).unwrap();
        assert_eq!(store.find_item_due_time().unwrap(), None);
    }
}
