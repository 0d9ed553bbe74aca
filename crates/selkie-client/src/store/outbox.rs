//! Sent messages, from the call to `send` until they are settled.

use rusqlite::Row;
use rusqlite::types::{FromSql, FromSqlResult, ValueRef};
use selkie_protocol::{Epoch, Rejection, RejectionCode, Timestamp};
use zeroize::Zeroizing;

use super::message_keys::compute_payload_hash;
use super::received::{DIGEST_BYTES, compute_digest};
use super::{Delivery, Store};
use crate::content::APPLICATION_KIND;
use crate::destination::Destination;
use crate::identity::{derive_uid, derive_uid_key};
use crate::rotation::Rotations;
use crate::send_options::Terms;
use crate::{Content, Error, Invite, MessageUid, Priority, Result, SendState, SortKey, Stamp};

/// The most messages that can wait in the outbox: over three hours of quota.
pub const MAX_PENDING_MESSAGES: usize = 4096;

/// Beyond these, the member's other devices do not recognize a message as their own. Each costs a hash of every received text.
const MAX_ROTATIONS_WHILE_QUEUED: usize = 3;

/// A prefix of a chat's secret, which tells the outbox's chats apart.
pub(crate) type ChatKey = [u8; 8];

/// What decides when a pending message gets an id.
pub(crate) struct PendingEntry {
    pub sequence: i64,
    pub chat: ChatKey,
    pub priority: Priority,
    /// That of a text of the same size class.
    pub length: usize,
    pub is_silent: bool,
    pub has_receipt: bool,
    pub revision: i64,
}

impl FromSql for Priority {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        Ok(match value.as_i64()? {
            ..0 => Self::Low,
            0 => Self::Normal,
            1.. => Self::High,
        })
    }
}

/// A pending message.
pub(crate) struct Outgoing {
    pub sequence: i64,
    pub uid: MessageUid,
    pub destination: Destination,
    /// A *silent* message has no text. The stamp lacks the result of [`Store::derive_burst_position`].
    pub content: Content,
    /// That of its predecessor in a burst.
    pub previous_sequence: Option<i64>,
    /// Whether an attempt may have left the phone.
    pub was_attempted: bool,
    /// Whether an overload has held it up.
    pub is_deferred: bool,
    /// Whether fewer than a quorum of stores have signed for it. Any further attempt is a *repeat*.
    pub has_receipt: bool,
    pub priority: Priority,
    /// See [`Store::is_current`].
    pub revision: i64,
    /// Whether [`Store::record_share`] has marked it.
    pub has_left: bool,
}

impl Outgoing {
    pub fn is_silent(&self) -> bool {
        self.content.text.is_none()
    }
}

impl Store {
    #[cfg(test)]
    pub(crate) fn enqueue_message(
        &self,
        uid: MessageUid,
        invite: &Invite,
        payload: &[u8],
        time: Timestamp,
    ) -> Result<()> {
        self.insert_outgoing(uid, invite, Some(payload), Terms::default(), time)
    }

    /// Queues a message with the waiting items that it has room for. It is silent without `text`.
    pub(crate) fn insert_outgoing(
        &self,
        uid: MessageUid,
        invite: &Invite,
        text: Option<&[u8]>,
        terms: Terms,
        time: Timestamp,
    ) -> Result<()> {
        let (Terms { priority, expiry_time_ms, call_time_ms, replacement_key }, secret) =
            (terms, invite.expose_secret());
        self.run_transaction(|| {
            replacement_key.map(|key| self.replace_texts(invite, key, time.epoch())).transpose()?;
            let is_waiting = self.lacks_address(invite, text.is_none())? || self.is_chat_held(invite)?;
            let sql = "SELECT count(*) FROM outbox WHERE is_pending AND is_waiting = ?";
            // The sender limits the silent messages, and an error would stop it.
            if text.is_some() && self.query_value::<usize>(sql, [is_waiting])? >= MAX_PENDING_MESSAGES {
                return Err(Error::LimitReached { name: "MAX_PENDING_MESSAGES", limit: MAX_PENDING_MESSAGES });
            }
            let previous_sequence = text.map_or(Ok(None), |_| self.find_predecessor(invite, priority, time))?;
            let (payload, (time, is_time_unknown)) = (text.unwrap_or_default(), self.choose_send_time(invite, time)?);
            let digest = compute_digest(&uid, payload);
            let (tiebreak, digest) = (SortKey::new(time, &digest).tiebreak, text.map(|_| &digest[..DIGEST_BYTES]));
            let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, tiebreak, is_time_unknown, is_waiting, payload, length,
                           priority, expiry_time_ms, replacement_key, first_epoch, call_time_ms, digest, payload_hash)
                       VALUES (?, ?, ?, ?, ?, ?, ?7, length(?7), ?, ?, ?, ?, ?, ?, ?)";
            let parameters = (
                uid.0, secret, time.0, tiebreak, is_time_unknown, is_waiting, payload, priority as i8, expiry_time_ms, replacement_key,
                invite.first_epoch().map(|epoch| epoch.0), call_time_ms, digest, compute_payload_hash(payload),
            );
            self.execute(sql, parameters)?;
            previous_sequence.map(|sequence| self.extend_burst(sequence, uid)).transpose()?;
            // Such a text can wait for long.
            if text.is_some() && (is_waiting || priority == Priority::Low) {
                return Ok(());
            }
            let content = text.map(|payload| Content::from_text(uid, payload)).unwrap_or_default();
            self.attach_items(self.query_value("SELECT last_insert_rowid()", [])?, invite, content)
        })
    }

    /// Returns the pending messages that wait for no contact's address, oldest first.
    pub(crate) fn list_pending(&self) -> Result<Vec<PendingEntry>> {
        let sql = "SELECT sequence, substr(channel_secret, 1, 8), priority, ifnull(silent_length, length),
                   silent_length IS NOT NULL, has_receipt, revision FROM outbox WHERE is_pending AND NOT is_waiting ORDER BY sequence";
        self.query_rows(sql, [], |row| {
            let (sequence, chat, priority, length, is_silent, has_receipt, revision) = row.try_into()?;
            Ok(PendingEntry { sequence, chat, priority, length, is_silent, has_receipt, revision })
        })
    }

    /// Returns `None` if another process has meanwhile stopped the message `sequence`, or blocked or removed its contact.
    pub(crate) fn load_outgoing(&self, sequence: i64) -> Result<Option<Outgoing>> {
        let sql = "SELECT uid, channel_secret, payload, silent_length IS NULL, time_ms, previous_sequence,
                   epoch IS NOT NULL, is_deferred, has_receipt, priority, revision, has_left
                   FROM outbox WHERE sequence = ?1 AND is_pending";
        let message = self.query_optional(sql, [sequence], |row| {
            let uid = MessageUid(row.get(0)?);
            let stamp = Some(Stamp::from(Timestamp(row.get(4)?)));
            Ok(Outgoing {
                sequence,
                uid,
                destination: Destination::Channel(Invite::from_bytes(row.get(1)?)),
                content: Content {
                    text: row.get::<_, bool>(3)?.then_some((uid, row.get(2)?)),
                    items: Vec::new(),
                    stamp,
                },
                previous_sequence: row.get(5)?,
                was_attempted: row.get(6)?,
                is_deferred: row.get(7)?,
                has_receipt: row.get(8)?,
                priority: row.get(9)?,
                revision: row.get(10)?,
                has_left: row.get(11)?,
            })
        })?;
        let Some(mut message) = message else { return Ok(None) };
        message.content.items = self.load_items(sequence)?;
        Ok(self.find_pending_destination(message.uid)?.map(|destination| Outgoing { destination, ..message }))
    }

    #[cfg(test)]
    pub(crate) fn load_pending(&self) -> Vec<Outgoing> {
        self.list_pending().unwrap().iter().filter_map(|entry| self.load_outgoing(entry.sequence).unwrap()).collect()
    }

    /// Whether `outgoing` is still pending, and no process has changed its content or its contact's inbox since it was loaded.
    pub(crate) fn is_current(&self, outgoing: &Outgoing) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE sequence = ? AND is_pending AND revision = ?)";
        // Its acceptance records the contact's present inbox as the one that has it.
        Ok(self.query_value(sql, (outgoing.sequence, outgoing.revision))?
            && (matches!(outgoing.destination, Destination::Channel(_))
                || self.find_pending_destination(outgoing.uid)?.as_ref() == Some(&outgoing.destination)))
    }

    /// Durably notes that a share of `outgoing` is about to leave in `epoch`. Returns `false` if it is not [current](Self::is_current).
    pub(crate) fn record_share(&self, outgoing: &Outgoing, epoch: Epoch) -> Result<bool> {
        let sql = "UPDATE outbox SET has_left = TRUE, first_share_epoch = iif(has_left, first_share_epoch, ?)
                   WHERE sequence = ? AND is_pending AND revision = ?";
        Ok(self.execute(sql, (epoch.0, outgoing.sequence, outgoing.revision))? == 1)
    }

    /// Returns where the message `uid` goes, or `None` if it is no longer pending.
    pub(crate) fn find_pending_destination(&self, uid: MessageUid) -> Result<Option<Destination>> {
        let sql = "SELECT ifnull(former_secret, channel_secret), first_epoch, former_secret IS NOT NULL FROM outbox
                   WHERE uid = ? AND is_pending";
        let chat = self.query_optional(sql, [uid.0], |row| {
            let chat = Invite::from_bytes(row.get(0)?);
            Ok((row.get::<_, Option<u64>>(1)?.map(Epoch).into_iter().fold(chat, Invite::with_first_epoch), row.get(2)?))
        })?;
        match chat {
            Some((former, true)) => Ok(Some(Destination::Channel(former))),
            Some((chat, false)) => self.find_destination(&chat),
            None => Ok(None),
        }
    }

    /// Counts the pending messages that wait for no contact's address.
    pub(crate) fn count_sendable(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM outbox WHERE is_pending AND NOT is_waiting", [])
    }

    pub(crate) fn has_silent_message(&self) -> Result<bool> {
        self.query_value(
            "SELECT EXISTS (SELECT 1 FROM outbox WHERE is_pending AND NOT is_waiting AND silent_length IS NOT NULL)",
            [],
        )
    }

    pub(crate) fn count_pending(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM outbox WHERE is_pending", [])
    }

    pub(crate) fn defer_message(&self, uid: MessageUid) -> Result<()> {
        self.execute("UPDATE outbox SET is_deferred = TRUE WHERE uid = ?", [uid.0])?;
        Ok(())
    }

    /// Marks every pending message as deferred, and returns how many were not.
    pub(crate) fn defer_pending(&self) -> Result<u64> {
        Ok(self.execute(
            "UPDATE outbox SET is_deferred = TRUE WHERE is_pending AND NOT is_deferred AND NOT is_waiting",
            [],
        )? as u64)
    }

    pub(crate) fn record_receipt(&self, uid: MessageUid) -> Result<()> {
        self.execute("UPDATE outbox SET has_receipt = TRUE, is_deferred = FALSE WHERE uid = ?", [uid.0]).map(drop)
    }

    pub(crate) fn is_deferred(&self, uid: MessageUid) -> Result<bool> {
        let sql = "SELECT is_pending AND is_deferred FROM outbox WHERE uid = ?1
                   UNION ALL SELECT (is_pending AND is_deferred) IS TRUE
                   FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence WHERE outbox_items.uid = ?1
                   UNION ALL SELECT detail IS NOT NULL FROM uploads WHERE uid = ?1 AND is_pending";
        self.query_optional(sql, [uid.0], |row| row.get(0))?.ok_or(Error::UnknownMessage)
    }

    /// Without `keeps_payload`, it erases a channel's text. [`Self::erase_direct_texts`] erases one to a contact.
    ///
    /// A lifetime limits only the first acceptance, and no repeat.
    pub(crate) fn accept_message(&self, uid: MessageUid, epoch: Epoch, keeps_payload: bool) -> Result<()> {
        let sql = "UPDATE outbox SET is_pending = FALSE, has_left = TRUE, stop_reason = NULL, epoch = ?1, awaits_erasure = NOT ?2 AND location IS NOT NULL,
                   replacement_key = NULL, expiry_time_ms = NULL, deadline_ms = repeat_deadline_ms,
                   payload = iif(?2 OR location IS NOT NULL, payload, x'') WHERE uid = ?3";
        self.run_transaction(|| {
            self.copy_to_devices(uid, epoch)?;
            self.record_location(uid)?;
            self.seal_payloads(uid, epoch, keeps_payload)?;
            self.execute(sql, (epoch.0, keeps_payload, uid.0))?;
            self.announce_shared_inbox(uid, epoch)?;
            self.follow_acceptance(uid, epoch)?;
            self.delete_withdrawal(uid)?;
            self.accept_items(uid, epoch)
        })
    }

    /// Whether another database may hold the pending messages and send them. Nothing tells a home that its files were copied.
    pub(super) fn may_have_copy(&self) -> bool {
        self.is_persistent() || self.has_backup.get()
    }

    /// Rejects a message of which this database has no unresolved attempt, unless a copy may send it. Returns whether it did.
    pub(crate) fn try_reject_message(&self, uid: MessageUid, rejection: &Rejection) -> Result<bool> {
        let sql = "UPDATE outbox SET is_pending = FALSE, rejection_code = ?, rejection_detail = ? WHERE uid = ? AND is_pending";
        if self.may_have_copy() {
            return Ok(false);
        }
        self.execute(sql, (rejection.code as i32, &rejection.detail, uid.0)).map(|_| true)
    }

    /// Ends every pending message, and returns their number. One that no database can have sent gets `rejection`. The
    /// others become [`SendState::Unconfirmed`], and are *held* if this home `can_return` to being active.
    pub(crate) fn abandon_pending(&self, rejection: &Rejection, can_return: bool) -> Result<usize> {
        let sql = "UPDATE outbox SET is_pending = FALSE, epoch = NULL, is_held = ?2 AND (?1 OR epoch IS NOT NULL),
                   rejection_code = iif(?1 OR epoch IS NOT NULL, NULL, ?3),
                   rejection_detail = iif(?1 OR epoch IS NOT NULL, NULL, ?4) WHERE is_pending";
        let upload_count = if can_return { 0 } else { self.count_uploads()? as usize };
        if upload_count > 0 {
            self.stop_uploads("TRUE", [], crate::StopReason::UploadFailed, &rejection.detail)?;
        }
        let item_count = if can_return { 0 } else { self.abandon_items("message_sequence IS NULL", [])? };
        if !can_return {
            self.detach_library_items("is_pending")?;
        }
        Ok(upload_count
            + item_count
            + self.execute(sql, (self.may_have_copy(), can_return, rejection.code as i32, &rejection.detail))?)
    }

    pub(crate) fn count_held_messages(&self) -> Result<u64> {
        self.query_value("SELECT count(*) FROM outbox WHERE is_held", [])
    }

    /// Makes the held messages pending again, and returns their number.
    pub(super) fn requeue_held_messages(&self) -> Result<usize> {
        self.execute("UPDATE outbox SET is_held = FALSE, is_pending = TRUE, epoch = 0 WHERE is_held", [])
    }

    /// Leaves the held messages unconfirmed for good.
    pub(super) fn drop_held_messages(&self) -> Result<()> {
        self.detach_library_items("is_held")?;
        self.execute("UPDATE outbox SET is_held = FALSE WHERE is_held", []).map(drop)
    }

    /// Makes the library's items wait for another message if theirs meets `condition`.
    fn detach_library_items(&self, condition: &str) -> Result<()> {
        let sql = format!(
            "UPDATE outbox_items SET message_sequence = NULL
             WHERE kind != ? AND message_sequence IN (SELECT sequence FROM outbox WHERE {condition})"
        );
        self.execute(&sql, [APPLICATION_KIND.0]).map(drop)
    }

    /// Whether this member has sent `delivery`, from any device, and also before a refund.
    pub(super) fn is_own_message(&self, Delivery { channel_id, uid, payload, epoch }: &Delivery) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox JOIN channels ON secret = channel_secret
                   WHERE uid = ? AND channels.id = ? AND digest = ?)";
        if self.query_value(sql, (uid.0, channel_id.0, &compute_digest(uid, payload)[..DIGEST_BYTES]))? {
            return Ok(true);
        }
        let sql = "SELECT owner_seed, former_uid_keys, channels.secret, rotations FROM member, channels WHERE id = ?";
        let is_own = self.query_optional(sql, [channel_id.0], |row| {
            let own_key = derive_uid_key(&Zeroizing::new(row.get(0)?));
            let keys = Zeroizing::new([&own_key[..], row.get_ref(1)?.as_blob()?].concat());
            let (first, rotations) = (Invite::from_bytes(row.get(2)?), Rotations::decode(row.get_ref(3)?.as_blob()?));
            // The uid depends on the secret that was the latest when the message was queued.
            let rotated = rotations.list_invites().rev().filter(|invite| invite.first_epoch() <= Some(*epoch));
            let mut invites = rotated.take(MAX_ROTATIONS_WHILE_QUEUED + 1).chain([&first]);
            Ok(invites
                .any(|invite| keys.as_chunks().0.iter().any(|key| derive_uid(key, uid.0, invite, payload) == *uid)))
        })?;
        Ok(is_own == Some(true))
    }

    /// Returns the state of a message or of an item.
    pub(crate) fn get_send_state(&self, uid: MessageUid) -> Result<SendState> {
        let sql = "SELECT is_pending, epoch, rejection_code, rejection_detail FROM outbox WHERE uid = ?1
                   UNION ALL SELECT ifnull(is_pending, TRUE), epoch, rejection_code, rejection_detail
                   FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence WHERE outbox_items.uid = ?1
                   UNION ALL SELECT TRUE, NULL, NULL, NULL FROM uploads WHERE uid = ?1 AND is_pending";
        self.query_optional(sql, [uid.0], read_send_state)?.ok_or(Error::UnknownMessage)
    }
}

/// Reads a row that starts with `is_pending`, `epoch`, `rejection_code` and `rejection_detail`.
pub(super) fn read_send_state(row: &Row) -> rusqlite::Result<SendState> {
    Ok(match (row.get(0)?, row.get::<_, Option<i32>>(2)?) {
        (true, _) => SendState::Pending,
        (false, None) => row
            .get::<_, Option<u64>>(1)?
            .map_or(SendState::Unconfirmed, |epoch| SendState::Accepted { epoch: Epoch(epoch) }),
        (false, Some(code)) => {
            SendState::Rejected { code: RejectionCode::try_from(code).unwrap_or_default(), detail: row.get(3)? }
        }
    })
}
