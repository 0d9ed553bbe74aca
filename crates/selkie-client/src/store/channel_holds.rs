//! Holds the messages to a channel whose secret may have been replaced, so that no removed member reads them.
//!
//! Whoever rotates a channel says so under the former secret. Any holder of that can forge the notice, so a secret is held only
//! once, and until the user confirms it or a text has waited for [`MAX_HOLD_EPOCHS`]. An epoch that has expired unread can have
//! had a notice, so it starts a hold too.

use rusqlite::Connection;
use selkie_protocol::{Epoch, Network, Timestamp, hash_parts, take_prefix};

use super::channel_changes::ChannelRecord;
use super::channels::decode_epochs;
use super::expiry::get_oldest_retained_epoch;
use super::{Channel, ChannelId, ReceivedItem, Store};
use crate::send_options::Terms;
use crate::{Invite, ItemKind, MessageUid, Priority, Result};

/// Says that the secret of its message has been replaced. It has no content.
pub(super) const ROTATION_KIND: ItemKind = ItemKind(32);
/// One day.
const MAX_HOLD_EPOCHS: u64 = 1440;

impl Store {
    /// Queues the notice that `former` is no longer its channel's latest secret.
    pub(super) fn announce_rotation(&self, former: &Invite, time: Timestamp) -> Result<()> {
        // As a chat of its own, it neither waits for the rotation's epoch nor carries the channel's other items.
        let chat = derive_notice_chat(former);
        let uid = hash_parts("selkie rotation notice uid v1", &[chat.expose_secret(), &time.0.to_le_bytes()]);
        let uid = MessageUid(take_prefix(&uid));
        let sql = "INSERT INTO outbox_items (uid, channel_secret, kind, content, due_time_ms) VALUES (?, ?, ?, x'', 0)";
        self.execute(
            sql,
            (
                take_prefix::<16, _>(&hash_parts("selkie rotation item v1", &[&uid.0])),
                chat.expose_secret(),
                ROTATION_KIND.0,
            ),
        )?;
        self.insert_outgoing(uid, &chat, None, Terms { priority: Priority::High, ..Terms::default() }, time)?;
        let sql = "UPDATE outbox SET former_secret = ?, first_epoch = ? WHERE uid = ?";
        self.execute(sql, (former.expose_secret(), former.first_epoch().map(|epoch| epoch.0), uid.0)).map(drop)
    }

    /// Deletes the notices of `channel`, which have its former secrets.
    pub(super) fn delete_notices(&self, channel: &Channel) -> Result<()> {
        let sql = "DELETE FROM outbox WHERE channel_secret = ?";
        let mut chats = channel.list_invites().map(derive_notice_chat);
        chats.try_for_each(|chat| self.execute(sql, [chat.expose_secret()]).map(drop))
    }

    /// Takes an item of [`ROTATION_KIND`], and returns whether it has started a hold.
    pub(super) fn apply_notice(&self, ReceivedItem { channel_id, epoch, .. }: &ReceivedItem) -> Result<bool> {
        let condition = "id = ? AND kind = 'channel' AND NOT has_notice";
        let Some(channel) = self.query_channels(condition, [channel_id.0])?.pop() else { return Ok(false) };
        if channel.get_secret(*epoch) != channel.get_latest_invite() {
            return Ok(false);
        }
        self.execute("UPDATE channels SET has_notice = TRUE WHERE id = ?", [channel_id.0])?;
        self.set_hold(*channel_id, true).map(|()| true)
    }

    /// Ends the hold of a channel that has a new latest secret.
    pub(super) fn reset_hold(&self, channel_id: ChannelId) -> Result<()> {
        self.execute("UPDATE channels SET has_notice = FALSE WHERE id = ?", [channel_id.0])?;
        self.set_hold(channel_id, false)
    }

    /// Merges another device's `record`. A rotation whose first epoch has expired ends no hold, because the notice of its
    /// successor can have expired too.
    pub(super) fn merge_device_record(&self, record: &ChannelRecord) -> Result<bool> {
        let sql = "SELECT id FROM channels WHERE has_hold";
        let held_ids = self.query_rows(sql, [], |row| row.get(0).map(ChannelId))?;
        let has_changed = self.merge_channel_record(record)?;
        for channel_id in held_ids {
            let Some(channel) = self.query_channels("id = ? AND NOT has_hold", [channel_id.0])?.pop() else { continue };
            if channel.get_latest_invite().first_epoch().is_some_and(|epoch| epoch < self.oldest_retained_epoch.get()) {
                self.set_hold(channel_id, true)?;
            }
        }
        Ok(has_changed)
    }

    /// Sends the held messages of the channel `name` under its present secret.
    pub(crate) fn release_channel(&self, name: &str, now: Timestamp) -> Result<()> {
        let channel_id = self.find_own_channel(name)?.id;
        self.confirm_secret(channel_id, now)?;
        self.set_hold(channel_id, false)
    }

    pub(crate) fn list_held_channels(&self) -> Result<Vec<String>> {
        let sql = "SELECT name FROM channels WHERE has_hold AND (kind = 'channel' OR secret IN (
                       SELECT channel_secret FROM outbox WHERE is_pending AND is_waiting AND silent_length IS NULL)) ORDER BY id";
        self.query_rows(sql, [], |row| row.get(0))
    }

    /// Records that the user has vouched for the channel's latest secret at `now`, by the phone's clock.
    pub(super) fn confirm_secret(&self, channel_id: ChannelId, now: Timestamp) -> Result<()> {
        // The clock of a phone that has never been online can be years slow.
        let epoch = self.estimate_network_time(now)?.epoch();
        self.save_watched_epoch(channel_id, self.load_verified_time()?.map(|_| epoch))
    }

    pub(super) fn save_watched_epoch(&self, channel_id: ChannelId, epoch: Option<Epoch>) -> Result<()> {
        let sql = "UPDATE channels SET watched_epoch = ? WHERE id = ?";
        self.execute(sql, (epoch.map(|epoch| epoch.0), channel_id.0)).map(drop)
    }

    /// Returns the first epoch in which `channel` can have an unread notice, or `None` before its first check.
    pub(super) fn find_unwatched_epoch(&self, channel: &Channel) -> Result<Option<Epoch>> {
        let sql = "SELECT watched_epoch FROM channels WHERE id = ?";
        let Some(epoch) = self.query_value::<Option<u64>>(sql, [channel.id.0])? else { return Ok(None) };
        // A lost epoch would hold every channel of the network.
        let gaps = channel.list_unread_gaps(Epoch(epoch)..Epoch(u64::MAX));
        Ok(gaps.iter().find_map(|gap| channel.lost_epochs.gaps(gap).next()).map(|gap| Epoch(gap.start)))
    }

    /// Returns `has_hold` and `has_notice` of a channel.
    pub(super) fn load_hold(&self, channel_id: ChannelId) -> Result<(bool, bool)> {
        let sql = "SELECT has_hold, has_notice FROM channels WHERE id = ?";
        Ok(self.query_optional(sql, [channel_id.0], |row| row.try_into())?.unwrap_or_default())
    }

    /// Gives `channel` the result of [`Self::load_hold`] in another database, if that has the same `latest` secret.
    pub(super) fn copy_hold(
        &self,
        channel: &Channel,
        latest: &Invite,
        (has_hold, has_notice): (bool, bool),
    ) -> Result<()> {
        if channel.get_latest_invite() != latest || !(has_hold || has_notice) {
            return Ok(());
        }
        self.execute("UPDATE channels SET has_notice = has_notice OR ? WHERE id = ?", (has_notice, channel.id.0))?;
        self.set_hold(channel.id, has_hold)
    }

    pub(super) fn is_chat_held(&self, chat: &Invite) -> Result<bool> {
        self.query_value("SELECT EXISTS (SELECT 1 FROM channels WHERE has_hold AND secret = ?)", [chat.expose_secret()])
    }

    /// Holds the channel `name` if an epoch is known to have expired unwatched. The stored verified time can be weeks old, so an
    /// offline home must not call [`Self::update_channel_holds`] with it.
    pub(crate) fn hold_unwatched_channel(&self, name: &str, network: &Network) -> Result<()> {
        let channel = self.find_own_channel(name)?;
        let oldest_epoch = get_oldest_retained_epoch(network, self.load_verified_time()?.unwrap_or_default());
        let is_expired = |epoch: Epoch| epoch.max(Epoch(network.file.first_epoch)) < oldest_epoch;
        if self.find_unwatched_epoch(&channel)?.is_some_and(is_expired) && !self.load_hold(channel.id)?.0 {
            self.set_hold(channel.id, true)?;
        }
        Ok(())
    }

    /// Starts and ends the holds that depend on `verified_time`. Returns whether the outbox may have changed.
    pub(crate) fn update_channel_holds(&self, network: &Network, verified_time: Timestamp) -> Result<bool> {
        // The watched epoch moves only when it expires, so a channel is examined about once per retention.
        const IS_DUE: &str = "kind IN ('channel', 'archived') AND ifnull(watched_epoch, 0) NOT BETWEEN ?1 AND ?2 + 60";
        let (Epoch(epoch), oldest_epoch) = (verified_time.epoch(), get_oldest_retained_epoch(network, verified_time));
        self.oldest_retained_epoch.set(oldest_epoch);
        let sql = format!("SELECT EXISTS (SELECT 1 FROM channels WHERE has_hold OR {IS_DUE})");
        if !self.query_value::<bool>(&sql, (oldest_epoch.0, epoch))? {
            return Ok(false);
        }
        self.run_transaction(|| {
            let mut has_started = false;
            for channel in self.query_channels(IS_DUE, (oldest_epoch.0, epoch))? {
                let unwatched_epoch = self.find_unwatched_epoch(&channel)?.unwrap_or(Epoch(epoch));
                let unwatched_epoch = unwatched_epoch.max(Epoch(network.file.first_epoch)).min(Epoch(epoch));
                if unwatched_epoch < oldest_epoch && !self.load_hold(channel.id)?.0 {
                    self.set_hold(channel.id, true)?;
                    has_started = true;
                }
                let next_epoch = if unwatched_epoch < oldest_epoch { Epoch(epoch) } else { unwatched_epoch };
                self.save_watched_epoch(channel.id, Some(next_epoch))?;
            }
            // Only a text that still waits counts, because the user sees no other message.
            let sql = "UPDATE channels SET hold_end_epoch = iif(hold_end_epoch IS NULL, ?, NULL)
                       WHERE has_hold AND (hold_end_epoch IS NULL) = (secret IN (
                           SELECT channel_secret FROM outbox WHERE is_pending AND is_waiting AND silent_length IS NULL))";
            self.execute(sql, [epoch + MAX_HOLD_EPOCHS])?;
            // The text that has started the day can have been cancelled and followed by another while the phone was offline.
            let sql = format!(
                "SELECT id FROM channels WHERE has_hold AND hold_end_epoch <= ?1 AND secret IN (SELECT channel_secret FROM outbox
                 WHERE is_pending AND is_waiting AND silent_length IS NULL AND time_ms / 60000 + {MAX_HOLD_EPOCHS} <= ?1)"
            );
            let ended_ids = self.query_rows(&sql, [epoch], |row| row.get(0).map(ChannelId))?;
            ended_ids.iter().try_for_each(|&id| self.set_hold(id, false))?;
            Ok(has_started || !ended_ids.is_empty())
        })
    }

    fn set_hold(&self, channel_id: ChannelId, has_hold: bool) -> Result<()> {
        let sql = "UPDATE channels SET has_hold = ?1, hold_end_epoch = NULL WHERE id = ?2";
        self.execute(sql, (has_hold, channel_id.0))?;
        let sql = "UPDATE outbox SET is_waiting = ?1, revision = revision + 1
                   WHERE is_pending AND is_waiting != ?1 AND channel_secret = (SELECT secret FROM channels WHERE id = ?2)";
        self.execute(sql, (has_hold, channel_id.0)).map(drop)
    }
}

/// Moves the `watched_epoch` of each archived channel of a database before version 8 back to where its reading has stopped.
pub(super) fn rewind_archived_channels(connection: &Connection) -> Result<()> {
    let mut select =
        connection.prepare("SELECT id, first_epoch, complete_epochs FROM channels WHERE kind = 'archived'")?;
    let rows = select.query_map([], |row| <(i64, u64, Vec<u8>)>::try_from(row))?;
    for (id, first_epoch, complete_epochs) in rows.collect::<rusqlite::Result<Vec<_>>>()? {
        let end_epoch = decode_epochs(&complete_epochs).last().map_or(first_epoch, |epochs| epochs.end);
        connection
            .execute("UPDATE channels SET watched_epoch = min(watched_epoch, ?) WHERE id = ?", (end_epoch, id))?;
    }
    Ok(())
}

fn derive_notice_chat(former: &Invite) -> Invite {
    Invite::from_bytes(hash_parts("selkie rotation notice chat v1", &[former.expose_secret()]))
}
