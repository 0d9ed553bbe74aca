//! Sent messages, from the call to `send` until they are settled.

use std::ops::RangeInclusive;
use std::path::Path;

use rusqlite::{Connection, Row};
use selkie_protocol::{Epoch, Rejection, RejectionCode, Timestamp};
use zeroize::Zeroizing;

use super::{Delivery, DeviceNumber, Store};
use crate::home::Home;
use crate::identity::{derive_uid, derive_uid_key};
use crate::{Error, Invite, MessageUid, Result, SendState};

/// The most messages that can wait in the outbox: over three hours of quota.
pub const MAX_PENDING_MESSAGES: usize = 4096;
const REJECT_MESSAGE: &str =
    "UPDATE outbox SET is_pending = FALSE, rejection_code = ?, rejection_detail = ? WHERE uid = ? AND is_pending";

/// A pending message.
pub(crate) struct Outgoing {
    pub sequence: i64,
    pub uid: MessageUid,
    pub invite: Invite,
    pub payload: Vec<u8>,
    /// Whether an attempt may have left the phone.
    pub was_attempted: bool,
    /// Whether an overload has held it up.
    pub is_deferred: bool,
    /// Whether fewer than a quorum of stores have signed for it. Any further attempt is a *repeat*.
    pub has_receipt: bool,
}

impl Store {
    pub(crate) fn enqueue_message(
        &self,
        uid: MessageUid,
        invite: &Invite,
        payload: &[u8],
        time: Timestamp,
    ) -> Result<()> {
        self.run_transaction(|| {
            if self.count_pending()? >= MAX_PENDING_MESSAGES as u64 {
                return Err(Error::LimitReached { name: "MAX_PENDING_MESSAGES", limit: MAX_PENDING_MESSAGES });
            }
            // The history is ordered by this time, and the phone's clock may have been set back.
            let sql = "SELECT max(ifnull((SELECT time_ms FROM outbox ORDER BY sequence DESC LIMIT 1), 0),
                       ifnull((SELECT max(time_ms) FROM received WHERE channel_id = (SELECT id FROM channels WHERE secret = ?)), 0))";
            let min_time = Timestamp(self.query_value(sql, [invite.expose_secret()])?);
            let is_time_unknown = time < min_time || Some(time) <= self.load_verified_time()?;
            let sql = "INSERT INTO outbox (uid, channel_secret, time_ms, is_time_unknown, payload) VALUES (?, ?, ?, ?, ?)";
            self.execute(sql, (uid.0, invite.expose_secret(), time.max(min_time).0, is_time_unknown, payload)).map(drop)
        })
    }

    /// Returns the oldest `limit` pending messages after `sequence`.
    pub(crate) fn load_pending(
        &self,
        sequence: i64,
        payload_lengths: RangeInclusive<usize>,
        limit: usize,
    ) -> Result<Vec<Outgoing>> {
        let sql =
            "SELECT sequence, uid, channel_secret, payload, epoch IS NOT NULL, is_deferred, has_receipt FROM outbox
                   WHERE is_pending AND sequence > ? AND length(payload) BETWEEN ? AND ? ORDER BY sequence LIMIT ?";
        self.query_rows(sql, (sequence, payload_lengths.start(), payload_lengths.end(), limit), |row| {
            Ok(Outgoing {
                sequence: row.get(0)?,
                uid: MessageUid(row.get(1)?),
                invite: Invite::from_bytes(row.get(2)?),
                payload: row.get(3)?,
                was_attempted: row.get(4)?,
                is_deferred: row.get(5)?,
                has_receipt: row.get(6)?,
            })
        })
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
        Ok(self.execute("UPDATE outbox SET is_deferred = TRUE WHERE is_pending AND NOT is_deferred", [])? as u64)
    }

    pub(crate) fn record_receipt(&self, uid: MessageUid) -> Result<()> {
        self.execute("UPDATE outbox SET has_receipt = TRUE, is_deferred = FALSE WHERE uid = ?", [uid.0]).map(drop)
    }

    pub(crate) fn is_deferred(&self, uid: MessageUid) -> Result<bool> {
        let sql = "SELECT is_pending AND is_deferred FROM outbox WHERE uid = ?";
        self.query_optional(sql, [uid.0], |row| row.get(0))?.ok_or(Error::UnknownMessage)
    }

    pub(crate) fn accept_message(&self, uid: MessageUid, epoch: Epoch, keeps_payload: bool) -> Result<()> {
        let sql = "UPDATE outbox SET is_pending = FALSE, epoch = ?, payload = iif(?, payload, x'') WHERE uid = ?";
        self.run_transaction(|| {
            self.execute(sql, (epoch.0, keeps_payload, uid.0))?;
            self.limit_send_time(uid, Timestamp(epoch.end_time().0 - 1))
        })
    }

    pub(crate) fn reject_message(&self, uid: MessageUid, rejection: &Rejection) -> Result<()> {
        self.execute(REJECT_MESSAGE, (rejection.code as i32, &rejection.detail, uid.0))?;
        Ok(())
    }

    /// Records that another copy of the database may send the pending messages, so that none counts as rejected.
    pub(crate) fn mark_pending_as_attempted(&self) -> Result<()> {
        // Reading first spares an idle client the write lock.
        if self.query_value("SELECT EXISTS (SELECT 1 FROM outbox WHERE is_pending AND epoch IS NULL)", [])? {
            self.execute("UPDATE outbox SET epoch = 0 WHERE is_pending AND epoch IS NULL", [])?;
        }
        Ok(())
    }

    /// Records that a backup may send the pending messages, including those whose first attempt is in progress.
    pub(crate) fn record_backup(&self) -> Result<()> {
        let Some(sequence) = self.load_last_pending_sequence()? else { return Ok(()) };
        let result = self.run_transaction(|| {
            self.mark_pending_as_attempted()?;
            let is_recorded = sequence <= self.load_recorded_sequence()?;
            if is_recorded { Ok(()) } else { self.save_number(DeviceNumber::BackupSequence, sequence) }
        });
        result.or_else(|error| self.run_transaction(|| self.home().ok_or(error)?.raise_backup_sequence(sequence)))
    }

    pub(super) fn load_last_pending_sequence(&self) -> Result<Option<i64>> {
        self.query_value("SELECT max(sequence) FROM outbox WHERE is_pending", [])
    }

    /// Returns whether it has rejected the message.
    pub(crate) fn reject_unless_in_backup(
        &self,
        uid: MessageUid,
        sequence: i64,
        rejection: &Rejection,
    ) -> Result<bool> {
        self.run_transaction(|| {
            if self.is_in_backup(sequence)? { Ok(false) } else { self.reject_message(uid, rejection).map(|()| true) }
        })
    }

    fn is_in_backup(&self, sequence: i64) -> Result<bool> {
        Ok(sequence <= self.load_backup_sequence()?)
    }

    /// Returns the highest sequence number that was pending in a backup, or 0.
    fn load_backup_sequence(&self) -> Result<i64> {
        Ok(self.load_recorded_sequence()?.max(self.unmarked_sequence.get()))
    }

    /// The part of [`Self::load_backup_sequence`] that other processes see too.
    fn load_recorded_sequence(&self) -> Result<i64> {
        let marked_sequence = self.home().map(Home::read_backup_sequence).transpose()?;
        Ok(marked_sequence.unwrap_or(0).max(self.load_number(DeviceNumber::BackupSequence)?))
    }

    /// Rejects each pending message of the backup at `path` that was rejected here between its copy and [`Self::record_backup`].
    pub(crate) fn copy_rejections(&self, path: &Path) -> Result<()> {
        let sql = "SELECT rejection_code, rejection_detail, uid FROM outbox WHERE rejection_code IS NOT NULL";
        let backup = Connection::open(path)?;
        for rejection in self.query_rows(sql, [], |row| <(i32, Option<String>, Vec<u8>)>::try_from(row))? {
            backup.execute(REJECT_MESSAGE, rejection)?;
        }
        Ok(())
    }

    /// Ends every pending message, and returns their number. One that no home can have sent gets `rejection`. The
    /// others become [`SendState::Unconfirmed`], and are *held* if this home `can_return` to being active.
    pub(crate) fn abandon_pending(&self, rejection: &Rejection, can_return: bool) -> Result<usize> {
        let sql = "UPDATE outbox SET is_pending = FALSE, epoch = NULL, rejection_code = iif(epoch IS NULL, ?, NULL),
                   rejection_detail = iif(epoch IS NULL, ?, NULL), is_held = ? AND epoch IS NOT NULL WHERE is_pending";
        self.run_transaction(|| {
            let mark_sql = "UPDATE outbox SET epoch = 0 WHERE is_pending AND epoch IS NULL AND sequence <= ?";
            self.execute(mark_sql, [self.load_backup_sequence()?])?;
            self.execute(sql, (rejection.code as i32, &rejection.detail, can_return))
        })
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

    pub(crate) fn get_send_state(&self, uid: MessageUid) -> Result<SendState> {
        let sql = "SELECT is_pending, epoch, rejection_code, rejection_detail FROM outbox WHERE uid = ?";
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
