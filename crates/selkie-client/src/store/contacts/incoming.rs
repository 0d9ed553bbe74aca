//! Finds the writer of each message in an inbox.
//!
//! A message can precede its key, which comes with an acceptance or from another device. It is then *held*. If too many
//! are, the phone notes only the epoch, and reads that again when it has a new key. So no flood can displace a message.

use bytes::Bytes;
use selkie_protocol::{Epoch, InboxKey, Timestamp};

use super::{StoredContact, read_contact};
use crate::contact::cipher::{CodeKey, HintKey, Target};
use crate::contact::record::Standing;
use crate::store::channels::{ChannelKind, decode_epochs, encode_epochs};
use crate::store::{ChannelId, Delivery, ReceivedItem, Store};
use crate::{Content, Error, Result};

const MAX_HELD_MESSAGES: usize = 512;
const MAX_HELD_BYTES: usize = 4 << 20;

/// A certified message of an inbox.
pub(crate) struct InboxMessage {
    pub inbox_id: ChannelId,
    /// That of the inbox.
    pub kind: ChannelKind,
    pub epoch: Epoch,
    pub ciphertext: Bytes,
}

impl Store {
    /// Delivers, holds or drops `message`, which has arrived at the phone's time `now`. Returns whether the contacts or
    /// the outbox may have changed.
    pub(crate) fn receive_inbox_message(&self, message: &InboxMessage, now: Timestamp) -> Result<bool> {
        let (key, is_published) = match &message.kind {
            ChannelKind::Inbox(key) => (key, false),
            ChannelKind::PublishedInbox(key) => (key, true),
            _ => return Ok(false),
        };
        let (target, ciphertext) = (Target(message.epoch, key.address()), &message.ciphertext);
        let (invite, code_key) = if is_published {
            (None, CodeKey::derive(key.expose_secret()))
        } else if let Some(writer) = self.find_by_hint("hint_key", ciphertext)? {
            let content = writer.record.derive_receiving_key().and_then(|key| key.decrypt(target, ciphertext));
            return content.map_or(Ok(false), |content| self.deliver_content(&writer, message.epoch, content, now));
        } else if let Some(invite) = self.find_by_hint("code_hint_key", ciphertext)? {
            let code_key = CodeKey::derive(&invite.record.secret);
            (Some(invite), code_key)
        } else {
            return self.hold_message(message, None).map(|()| false);
        };
        self.receive_introduction(message, target, invite, &code_key, now)
    }

    /// Returns the contact whose key in `column` has made the hint of `ciphertext`.
    fn find_by_hint(&self, column: &str, ciphertext: &[u8]) -> Result<Option<StoredContact>> {
        let found_id = self.database.run(|connection| {
            let mut statement =
                connection.prepare_cached(&format!("SELECT {column}, id FROM contacts WHERE {column} IS NOT NULL"))?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                if HintKey(row.get(0)?).matches(ciphertext) {
                    return Ok(Some(row.get::<_, i64>(1)?));
                }
            }
            Ok(None)
        })?;
        self.query_optional("SELECT record, channel_id FROM contacts WHERE id = ?", [found_id], read_contact)
    }

    /// Saves what `writer` has sent. Of a blocked one, it takes only a text from before the block.
    pub(super) fn deliver_content(
        &self,
        writer: &StoredContact,
        epoch: Epoch,
        content: Content,
        now: Timestamp,
    ) -> Result<bool> {
        let is_open = writer.record.standing() == Standing::Open;
        let Some(channel_id) = writer.channel_id.filter(|_| is_open || epoch.0 < writer.record.block_epoch.into())
        else {
            return Ok(false);
        };
        self.record_answer(&writer.record, epoch)?;
        self.end_address_period(writer.record.id, epoch)?;
        let (stamp, mut has_changed) = (content.get_stamp(epoch), false);
        for item in content.items.into_iter().filter(|_| is_open) {
            has_changed |= self.try_apply_item(&ReceivedItem { channel_id, epoch, time: stamp.time, item }, now)?;
        }
        let delivery = content.text.map(|(uid, payload)| Delivery { channel_id, uid, epoch, payload });
        // A contact that returns this member's text under its id would have it shown as the member's own.
        if let Some(delivery) = delivery
            && !self.is_own_message(&delivery)?
        {
            self.insert_delivery(&delivery, stamp)?;
        }
        Ok(has_changed)
    }

    /// Like [`Self::apply_item`], but undoes and skips an item that fails because of its content. Otherwise the core would
    /// read its message again and again, and commit no message of any chat.
    pub(crate) fn try_apply_item(&self, received: &ReceivedItem, now: Timestamp) -> Result<bool> {
        self.skip_invalid_input(|| self.apply_item(received, now))
    }

    pub(super) fn skip_invalid_input(&self, apply: impl FnOnce() -> Result<bool>) -> Result<bool> {
        self.run_transaction(|| {
            self.execute("SAVEPOINT input", [])?;
            let has_changed = apply().or_else(|error| {
                let is_invalid = match &error {
                    Error::Database(cause) => matches!(**cause, rusqlite::Error::ToSqlConversionFailure(_)),
                    error => matches!(error, Error::TooLong { .. } | Error::LimitReached { .. } | Error::Code(_)),
                };
                if !is_invalid {
                    return Err(error);
                }
                tracing::warn!(%error, "skipping an invalid item");
                self.execute("ROLLBACK TO input", []).map(|_| false)
            })?;
            self.execute("RELEASE input", []).map(|_| has_changed)
        })
    }

    /// Keeps `message` until a new key arrives, or until the request `request_id` is accepted.
    pub(super) fn hold_message(&self, message: &InboxMessage, request_id: Option<i64>) -> Result<()> {
        let InboxMessage { inbox_id, kind, epoch, ciphertext } = message;
        let sql = "SELECT count(*) >= ? OR total(length(ciphertext)) + ? > ? FROM held_messages WHERE inbox_id = ?";
        // The requests of a published inbox have their own limits.
        if matches!(kind, ChannelKind::Inbox(_))
            && self.query_value(sql, (MAX_HELD_MESSAGES, ciphertext.len(), MAX_HELD_BYTES, inbox_id.0))?
        {
            return self.skip_epoch(*inbox_id, *epoch);
        }
        let sql = "INSERT OR IGNORE INTO held_messages (inbox_id, request_id, epoch, digest, ciphertext) VALUES (?, ?, ?, ?, ?)";
        let digest = blake3::hash(ciphertext);
        self.execute(sql, (inbox_id.0, request_id, epoch.0, &digest.as_bytes()[..16], &ciphertext[..])).map(drop)
    }

    /// Notes that the inbox has a message in `epoch` for which there is no room.
    pub(super) fn skip_epoch(&self, inbox_id: ChannelId, epoch: Epoch) -> Result<()> {
        let encoded: Vec<u8> =
            self.query_value("SELECT skipped_epochs FROM inboxes WHERE channel_id = ?", [inbox_id.0])?;
        let mut epochs = decode_epochs(&encoded);
        epochs.insert(epoch.0..epoch.next().0);
        let sql = "UPDATE inboxes SET skipped_epochs = ?1 WHERE channel_id = ?2 AND skipped_epochs != ?1";
        self.execute(sql, (encode_epochs(&epochs), inbox_id.0)).map(drop)
    }

    /// Has the skipped epochs read again, because their messages may now have a key or room.
    pub(super) fn request_rereading(&self) -> Result<()> {
        self.execute("UPDATE inboxes SET needs_rereading = TRUE WHERE skipped_epochs != x''", []).map(drop)
    }

    /// Tries the held messages and copies again. Call it after a contact has gained a key.
    pub(super) fn retry_held_messages(&self, now: Timestamp) -> Result<()> {
        self.request_rereading()?;
        let sql = "SELECT sequence FROM held_messages WHERE request_id IS NULL ORDER BY epoch, sequence";
        for sequence in self.query_rows(sql, [], |row| row.get::<_, i64>(0))? {
            let sql = "DELETE FROM held_messages WHERE sequence = ? RETURNING inbox_id, epoch, ciphertext,
                       (SELECT secret FROM channels WHERE id = inbox_id), (SELECT is_published FROM inboxes WHERE channel_id = inbox_id)";
            let message = self.query_optional(sql, [sequence], |row| {
                let key = InboxKey::from_bytes(row.get(3)?);
                let kind = if row.get(4)? { ChannelKind::PublishedInbox(key) } else { ChannelKind::Inbox(key) };
                let ciphertext = row.get::<_, Vec<u8>>(2)?.into();
                Ok(InboxMessage { inbox_id: ChannelId(row.get(0)?), kind, epoch: Epoch(row.get(1)?), ciphertext })
            })?;
            message.map(|message| self.receive_inbox_message(&message, now)).transpose()?;
        }
        self.deliver_copies()
    }

    /// Makes gaps of the skipped epochs for which a key may have arrived, and returns their inboxes. Only the process that
    /// holds the cursors may call it.
    pub(crate) fn reopen_skipped_epochs(&self) -> Result<Vec<ChannelId>> {
        let sql = "SELECT channel_id FROM inboxes WHERE needs_rereading";
        let inbox_ids = self.query_rows(sql, [], |row| row.get(0).map(ChannelId))?;
        for &id in &inbox_ids {
            self.run_transaction(|| {
                let mut inbox = self.load_channel(id)?;
                self.list_skipped_epochs(id)?.into_iter().for_each(|epochs| inbox.complete_epochs.remove(epochs));
                self.save_cursor(&inbox)?;
                self.execute("DELETE FROM known_ids WHERE channel_id = ?", [id.0])?;
                let sql = "UPDATE channels SET kind = 'inbox'
                           WHERE id = (SELECT channel_id FROM inboxes WHERE channel_id = ? AND NOT is_published)";
                self.execute(sql, [id.0])?;
                self.execute(
                    "UPDATE inboxes SET skipped_epochs = x'', needs_rereading = FALSE WHERE channel_id = ?",
                    [id.0],
                )
            })?;
        }
        Ok(inbox_ids)
    }

    pub(super) fn list_skipped_epochs(&self, inbox_id: ChannelId) -> Result<rangemap::RangeSet<u64>> {
        let sql = "SELECT skipped_epochs FROM inboxes WHERE channel_id = ?";
        let epochs = self.query_optional(sql, [inbox_id.0], |row| Ok(decode_epochs(row.get_ref(0)?.as_blob()?)))?;
        Ok(epochs.unwrap_or_default())
    }
}
