//! Which signal each `message_id` is bound to. With this table, a home without copies never depends on the validators.

use std::collections::BTreeSet;

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_rln::Signal;

use super::Store;
use crate::{Invite, MessageUid, Quota, Result};

/// Selects the outbox's messages whose secret starts after epoch `?1`, with the result of [`Store::list_delayed_chats`] as `?2`.
pub(super) const IS_DELAYED: &str =
    "(instr(?2, channel_secret) OR sequence IN (SELECT sequence FROM outbox WHERE is_pending AND first_epoch > ?1))";

impl Store {
    /// Durably binds `message_id` to `x` for the outbox message `uid`. Returns `false` if the id is bound to another
    /// signal.
    pub(crate) fn bind_message_id(&self, epoch: Epoch, message_id: u16, x: Signal, uid: MessageUid) -> Result<bool> {
        self.run_transaction(|| {
            let is_bound = self.bind_signal(epoch, message_id, x)?;
            if is_bound {
                self.execute("UPDATE outbox SET epoch = ? WHERE uid = ? AND is_pending", (epoch.0, uid.0))?;
                let sql = "UPDATE bindings SET is_silent = TRUE WHERE epoch = ? AND message_id = ?
                           AND EXISTS (SELECT 1 FROM outbox WHERE uid = ? AND silent_length IS NOT NULL)";
                self.execute(sql, (epoch.0, message_id, uid.0))?;
            }
            Ok(is_bound)
        })
    }

    /// Like [`Self::bind_message_id`], for a signal that is no message's.
    pub(crate) fn bind_signal(&self, epoch: Epoch, message_id: u16, x: Signal) -> Result<bool> {
        let sql = "INSERT INTO bindings (epoch, message_id, x) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET x = ?3 WHERE x = ?3";
        Ok(self.execute(sql, (epoch.0, message_id, x.as_bytes()))? == 1)
    }

    /// Returns each used `message_id` of `epoch` with its encoded signal.
    pub(crate) fn load_bindings(&self, epoch: Epoch) -> Result<Vec<(u16, [u8; 32])>> {
        let sql = "SELECT message_id, x FROM bindings WHERE epoch = ?";
        self.query_rows(sql, [epoch.0], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Deletes the bindings before `epoch`.
    pub(super) fn prune_bindings(&self, epoch: Epoch) -> Result<()> {
        self.execute("DELETE FROM bindings WHERE epoch < ?", [epoch.0])?;
        Ok(())
    }

    /// Notes that the validators have given `message_id`, which this home has bound, to another device or connection.
    pub(crate) fn record_conflict(&self, epoch: Epoch, message_id: u16) -> Result<()> {
        let sql = "UPDATE bindings SET is_lost = TRUE WHERE epoch = ? AND message_id = ?";
        self.execute(sql, (epoch.0, message_id)).map(drop)
    }

    /// Counts the ids of `epoch` that this home has bound, and those of them that are for silent messages.
    pub(super) fn count_bindings(&self, epoch: Epoch) -> Result<(usize, usize)> {
        let sql = "SELECT count(*), count(*) FILTER (WHERE is_silent) FROM bindings WHERE epoch = ?";
        Ok(self.query_optional(sql, [epoch.0], |row| row.try_into())?.unwrap_or_default())
    }

    /// Returns the concatenated keys of the channels whose latest rotation starts after `epoch`.
    pub(super) fn list_delayed_chats(&self, epoch: Epoch) -> Result<Vec<u8>> {
        let sql = "SELECT secret FROM channels WHERE rotations != x'' AND (
                       secret IN (SELECT channel_secret FROM outbox WHERE is_pending)
                       OR EXISTS (SELECT 1 FROM outbox_items WHERE channel_secret = secret AND message_sequence IS NULL))";
        let mut secrets = Vec::new();
        for secret in self.query_rows(sql, [], |row| row.get(0))? {
            if self.find_latest_invite(&Invite::from_bytes(secret))?.first_epoch() > Some(epoch) {
                secrets.extend(secret);
            }
        }
        Ok(secrets)
    }

    /// Returns the sequences of the pending messages that can take no id up to `epoch`.
    pub(crate) fn list_delayed_messages(&self, epoch: Epoch) -> Result<BTreeSet<i64>> {
        let sql = format!("SELECT sequence FROM outbox WHERE is_pending AND {IS_DELAYED}");
        Ok(self.query_rows(&sql, (epoch.0, self.list_delayed_chats(epoch)?), |row| row.get(0))?.into_iter().collect())
    }

    /// Returns the epoch of the last accepted text that precedes the outbox's message `sequence` in its chat.
    pub(crate) fn find_previous_epoch(&self, sequence: i64) -> Result<Option<Epoch>> {
        let sql = "SELECT earlier.epoch FROM outbox AS later CROSS JOIN outbox AS earlier
                   WHERE later.sequence = ? AND earlier.channel_secret = later.channel_secret AND earlier.time_ms < later.time_ms
                   AND NOT earlier.is_pending AND earlier.epoch IS NOT NULL AND earlier.silent_length IS NULL
                   ORDER BY earlier.time_ms DESC LIMIT 1";
        self.query_optional(sql, [sequence], |row| row.get(0).map(Epoch))
    }

    /// Counts the ids of `epoch` that this home has not bound, and that its queued texts do not need.
    pub(super) fn count_free_ids(&self, epoch: Epoch) -> Result<u16> {
        let sql = format!(
            "SELECT (SELECT count(*) FROM bindings WHERE epoch = ?1)
                  + (SELECT count(*) FROM outbox WHERE is_pending AND NOT has_receipt AND NOT is_waiting AND epoch IS NOT ?1
                     AND silent_length IS NULL AND priority >= 0 AND NOT {IS_DELAYED})"
        );
        Ok(MESSAGE_LIMIT.saturating_sub(self.query_value(&sql, (epoch.0, self.list_delayed_chats(epoch)?))?))
    }

    /// Unlike [`Self::count_free_ids`], this subtracts the texts that have arrived from the member's other devices. No schedule
    /// depends on those, because a subscriber can replay an old one.
    pub(crate) fn get_quota(&self, network_time: Timestamp) -> Result<Quota> {
        let epoch = network_time.epoch();
        // Each lost id can be that of one of these texts.
        let sql = "SELECT min(?2, max(0, count(*) - (SELECT count(*) FROM bindings WHERE epoch = ?1 AND is_lost)))
                   FROM received WHERE is_own AND epoch = ?1 AND NOT EXISTS (SELECT 1 FROM outbox WHERE uid = received.uid)";
        let remaining = self.count_free_ids(epoch)?.saturating_sub(self.query_value(sql, (epoch.0, MESSAGE_LIMIT))?);
        Ok(Quota { epoch, limit: MESSAGE_LIMIT, remaining, resets_in: epoch.end_time().duration_since(network_time) })
    }
}
