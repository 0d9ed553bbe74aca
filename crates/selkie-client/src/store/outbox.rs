//! Sent messages, from the call to `send` until they are settled.

use std::ops::RangeInclusive;

use rusqlite::Row;
use selkie_protocol::{Epoch, Rejection, RejectionCode, Timestamp};
use zeroize::Zeroizing;

use super::{Delivery, Store};
use crate::destination::Destination;
use crate::identity::{derive_uid, derive_uid_key};
use crate::{Content, Error, Invite, MessageUid, Result, SendState};

/// The most messages that can wait in the outbox: over three hours of quota.
pub const MAX_PENDING_MESSAGES: usize = 4096;

/// A pending message.
pub(crate) struct Outgoing {
    pub sequence: i64,
    pub uid: MessageUid,
    pub destination: Destination,
    /// A *silent* message has no text.
    pub content: Content,
    /// Whether an attempt may have left the phone.
    pub was_attempted: bool,
    /// Whether an overload has held it up.
    pub is_deferred: bool,
    /// Whether fewer than a quorum of stores have signed for it. Any further attempt is a *repeat*.
    pub has_receipt: bool,
}

impl Outgoing {
    pub fn is_silent(&self) -> bool {
        self.content.text.is_none()
    }
}

impl Store {
    pub(crate) fn enqueue_message(
        &self,
        uid: MessageUid,
        invite: &Invite,
        payload: &[u8],
        time: Timestamp,
    ) -> Result<()> {
        self.insert_outgoing(uid, invite, Some(payload), time)
    }

    /// Queues a message with the waiting items that it has room for. It is silent without `text`.
    pub(super) fn insert_outgoing(
        &self,
        uid: MessageUid,
        invite: &Invite,
        text: Option<&[u8]>,
        time: Timestamp,
    ) -> Result<()> {
        self.run_transaction(|| {
            let is_waiting = self.lacks_address(invite, text.is_none())?;
            let sql = "SELECT count(*) FROM outbox WHERE is_pending AND is_waiting = ?";
            // The sender limits the silent messages, and an error would stop it.
            if text.is_some() && self.query_value::<usize>(sql, [is_waiting])? >= MAX_PENDING_MESSAGES {
                return Err(Error::LimitReached { name: "MAX_PENDING_MESSAGES", limit: MAX_PENDING_MESSAGES });
            }
            // The history is ordered by this time, and the phone's clock may have been set back.
            let sql = "SELECT max(ifnull((SELECT time_ms FROM outbox ORDER BY sequence DESC LIMIT 1), 0),
                       ifnull((SELECT max(time_ms) FROM received WHERE channel_id = (SELECT id FROM channels WHERE secret = ?)), 0))";
            let min_time = Timestamp(self.query_value(sql, [invite.expose_secret()])?);
            let is_time_unknown = time < min_time || Some(time) <= self.load_verified_time()?;
            let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, is_time_unknown, is_waiting, payload)
                       VALUES (?, ?, ?, ?, ?, ?)";
            let payload = text.unwrap_or_default();
            self.execute(sql, (uid.0, invite.expose_secret(), time.max(min_time).0, is_time_unknown, is_waiting, payload))?;
            if is_waiting && text.is_some() {
                return Ok(());
            }
            let content = text.map(|payload| Content::from_text(uid, payload)).unwrap_or_default();
            self.attach_items(self.query_value("SELECT last_insert_rowid()", [])?, invite, content)
        })
    }

    /// Returns the oldest `limit` pending messages after `sequence` that are not among `loaded_sequences`.
    pub(crate) fn load_pending(
        &self,
        sequence: i64,
        loaded_sequences: &[i64],
        payload_lengths: RangeInclusive<usize>,
        limit: usize,
    ) -> Result<Vec<Outgoing>> {
        let sql =
            "SELECT sequence, uid, channel_secret, payload, epoch IS NOT NULL, is_deferred, has_receipt,
                   silent_length IS NULL FROM outbox
                   WHERE is_pending AND NOT is_waiting AND sequence > ? AND sequence NOT IN (SELECT value FROM json_each(?))
                   AND ifnull(silent_length, length(payload)) BETWEEN ? AND ? ORDER BY sequence LIMIT ?";
        let mut messages = self.query_rows(
            sql,
            (sequence, format!("{loaded_sequences:?}"), payload_lengths.start(), payload_lengths.end(), limit),
            |row| {
                let uid = MessageUid(row.get(1)?);
                Ok(Outgoing {
                    sequence: row.get(0)?,
                    uid,
                    destination: Destination::Channel(Invite::from_bytes(row.get(2)?)),
                    content: Content { text: row.get::<_, bool>(7)?.then_some((uid, row.get(3)?)), items: Vec::new() },
                    was_attempted: row.get(4)?,
                    is_deferred: row.get(5)?,
                    has_receipt: row.get(6)?,
                })
            },
        )?;
        for message in &mut messages {
            message.content.items = self.load_items(message.sequence)?;
        }
        // Another process can have blocked or removed the contact meanwhile.
        let resolve = |message: Outgoing| {
            Ok(self.find_pending_destination(message.uid)?.map(|destination| Outgoing { destination, ..message }))
        };
        messages.into_iter().filter_map(|message| resolve(message).transpose()).collect()
    }

    /// Returns where the message `uid` goes, or `None` if it is no longer pending.
    pub(crate) fn find_pending_destination(&self, uid: MessageUid) -> Result<Option<Destination>> {
        let sql = "SELECT channel_secret FROM outbox WHERE uid = ? AND is_pending";
        let chat = self.query_optional(sql, [uid.0], |row| row.get(0).map(Invite::from_bytes))?;
        chat.map_or(Ok(None), |chat| self.find_destination(&chat))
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
        let sql = "SELECT is_pending AND is_deferred FROM outbox WHERE uid = ?";
        self.query_optional(sql, [uid.0], |row| row.get(0))?.map_or_else(|| Ok(self.get_upload_state(uid)?.1), Ok)
    }

    /// Without `keeps_payload`, it erases a channel's text. [`Self::erase_direct_texts`] erases one to a contact.
    pub(crate) fn accept_message(&self, uid: MessageUid, epoch: Epoch, keeps_payload: bool) -> Result<()> {
        let sql = "UPDATE outbox SET is_pending = FALSE, epoch = ?1, awaits_erasure = NOT ?2 AND location IS NOT NULL,
                   payload = iif(?2 OR location IS NOT NULL, payload, x'') WHERE uid = ?3";
        self.run_transaction(|| {
            self.copy_to_devices(uid, epoch)?;
            self.record_location(uid)?;
            self.execute(sql, (epoch.0, keeps_payload, uid.0))?;
            let sql = "UPDATE outbox_items SET content = x'' WHERE message_sequence = (SELECT sequence FROM outbox WHERE uid = ?)";
            self.execute(sql, [uid.0])?;
            self.limit_send_time(uid, Timestamp(epoch.end_time().0 - 1))
        })
    }

    /// Whether another database may hold the pending messages and send them. Nothing tells a home that its files were copied.
    fn may_have_copy(&self) -> bool {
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
        self.execute(sql, (self.may_have_copy(), can_return, rejection.code as i32, &rejection.detail))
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
        self.execute("UPDATE outbox SET is_held = FALSE WHERE is_held", []).map(drop)
    }

    /// Whether this member has sent `delivery`, from any device, and also before a refund.
    pub(super) fn is_own_message(&self, Delivery { channel_id, uid, payload, .. }: &Delivery) -> Result<bool> {
        // A home without history keeps no payload.
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE uid = ? AND payload IN (?, x''))";
        if self.query_value(sql, (uid.0, payload))? {
            return Ok(true);
        }
        let sql = "SELECT owner_seed, former_uid_keys, channels.secret FROM member, channels WHERE id = ?";
        let keys = self.query_optional(sql, [channel_id.0], |row| {
            let own_key = derive_uid_key(&Zeroizing::new(row.get(0)?));
            Ok((Zeroizing::new([&own_key[..], row.get_ref(1)?.as_blob()?].concat()), Invite::from_bytes(row.get(2)?)))
        })?;
        Ok(keys.is_some_and(|(keys, invite)| {
            keys.as_chunks().0.iter().any(|key| derive_uid(key, uid.0, &invite, payload) == *uid)
        }))
    }

    /// Returns the state of a message or of an item.
    pub(crate) fn get_send_state(&self, uid: MessageUid) -> Result<SendState> {
        let sql = "SELECT is_pending, epoch, rejection_code, rejection_detail FROM outbox WHERE uid = ?1
                   UNION ALL SELECT ifnull(is_pending, TRUE), epoch, rejection_code, rejection_detail
                   FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence WHERE outbox_items.uid = ?1";
        self.query_optional(sql, [uid.0], read_send_state)?.map_or_else(|| Ok(self.get_upload_state(uid)?.0), Ok)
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
