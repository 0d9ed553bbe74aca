//! Merges an existing home into the backup that replaces its database, so that a restore undoes nothing that the home has done.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use rusqlite::{Connection, Row};
use selkie_protocol::{Epoch, Timestamp};

use super::Database;
use super::connection::is_content_error;
use super::key_file::{KEY_TABLES, copy_table};
use super::schema::read_network_id;
use crate::device_state::DeviceState;
use crate::store::uploads::read_path;
use crate::store::{Channel, ChannelKind, Member, Store};
use crate::{Error, MessageUid, Result, SortKey, StopReason, Upload};

impl Store {
    /// Wraps a database of the current version that is no home's working one.
    pub(super) fn from_connection(connection: Connection) -> Result<Self> {
        let network_id = read_network_id(&connection)?;
        let store = Self::new(Database::from_memory(connection, &network_id), &network_id);
        store.has_backup.set(true);
        Ok(store)
    }

    /// Takes the later of the two identities. Returns false if `home` would lose a stake.
    pub(super) fn merge_identity(&self, home: &Store) -> Result<bool> {
        let Some(own) = home.load_member()? else { return Ok(true) };
        if !home.may_hold_stake()? {
            return Ok(true);
        }
        let Some(restored) = self.load_member()?.filter(|_| self.network_id == home.network_id) else {
            return Ok(false);
        };
        let is_registered = restored.state != DeviceState::Unregistered;
        if self.descends_from(&own)? && is_registered {
            return Ok(true);
        }
        if !home.descends_from(&restored)? {
            return Ok(false);
        }
        self.remove_member()?;
        self.replace_tables(home, &["member", "credentials"]).map(|()| true)
    }

    fn replace_tables(&self, home: &Store, tables: &[&str]) -> Result<()> {
        for (table, columns) in KEY_TABLES.iter().filter(|(table, _)| tables.contains(table)) {
            self.execute(&format!("DELETE FROM {table}"), [])?;
            copy_table(home.database.connect()?, self.database.connect()?, table, columns)?;
        }
        Ok(())
    }

    /// Whether the identity is that of `member`, or was paid for by its refunds.
    fn descends_from(&self, member: &Member) -> Result<bool> {
        let (mut identity, refund_count) = (member.identity.clone(), self.load_former_uid_keys()?.len() / 32);
        for _ in 0..=refund_count {
            if self.holds_identity(&identity)? {
                return Ok(true);
            }
            identity = identity.derive_successor();
        }
        Ok(false)
    }

    /// Takes the settings, push registration, channels, contacts and inboxes of `home`.
    pub(super) fn merge_keys(&self, home: &Store) -> Result<()> {
        let sql = "SELECT proxy_url, history_retention_ms, has_other_devices FROM device";
        let settings = home.query_optional(sql, [], |row| <(Option<String>, Option<i64>, bool)>::try_from(row))?;
        let sql = "UPDATE device SET proxy_url = ifnull(?, proxy_url), history_retention_ms = ifnull(?, history_retention_ms),
                   has_other_devices = has_other_devices OR ?";
        self.execute(sql, settings.unwrap_or_default())?;
        let sql = "SELECT iif(has_other_devices, inherited_secret, NULL) FROM device";
        let secret = home.query_optional(sql, [], |row| row.get::<_, Option<[u8; 32]>>(0))?.flatten();
        self.execute("UPDATE device SET inherited_secret = ifnull(?, inherited_secret)", [secret])?;
        // Only the home's secret can end its registration, and only its seed can withdraw its records.
        if home.load_push_device()?.is_some() {
            self.replace_tables(home, &["push_device", "push_handles"])?;
        }
        for channel in self.query_channels("kind IN ('channel', 'archived')", [])? {
            if home.has_left(&channel)? {
                self.remove_channel(&channel.name)?;
            }
        }
        for channel in home.query_channels("kind IN ('channel', 'archived', 'devices')", [])? {
            self.merge_channel(&channel)?;
        }
        self.merge_contacts_of(home)?;
        for chat in home.query_channels("kind IN ('channel', 'archived', 'contact')", [])? {
            let Some(restored) = self.find_same_chat(&chat)? else { continue };
            self.copy_hold(&restored, chat.get_latest_invite(), home.load_hold(chat.id)?)?;
            self.execute("UPDATE channels SET name = '' WHERE id = ?", [restored.id.0])?;
            // The name can have passed from a chat that was left to one that excludes somebody.
            let sql = "UPDATE channels SET name = ? WHERE name = ?";
            self.execute(sql, (self.allocate_chat_name(&chat.name)?, &chat.name))?;
            let sql = "SELECT is_muted, losing_secrets, mute_count FROM channels WHERE id = ?";
            let row = home.query_optional(sql, [chat.id.0], |row| <(bool, Vec<u8>, i64)>::try_from(row))?;
            let (is_muted, losing_secrets, mute_count) = row.unwrap_or_default();
            let sql = "UPDATE channels SET name = ?1, is_muted = iif(?5 >= mute_count, ?2 OR ?5 = 0 AND is_muted, is_muted), mute_count = max(mute_count, ?5),
                       losing_secrets = iif(length(?3) > length(losing_secrets), ?3, losing_secrets) WHERE id = ?4";
            self.execute(sql, (&chat.name, is_muted, losing_secrets, restored.id.0, mute_count))?;
        }
        let sql = "SELECT digest, archive_count FROM left_channels";
        for row in home.query_rows(sql, [], |row| <(Vec<u8>, u32)>::try_from(row))? {
            let sql = "INSERT INTO left_channels VALUES (?1, ?2) ON CONFLICT DO UPDATE SET archive_count = max(archive_count, ?2)";
            self.execute(sql, row)?;
        }
        Ok(())
    }

    fn merge_channel(&self, channel: &Channel) -> Result<()> {
        let date = crate::invite::InviteDate { first_epoch: channel.first_epoch, invite_epoch: channel.invite_epoch };
        if matches!(channel.kind, ChannelKind::Devices) {
            let is_missing = self.query_channels("kind = 'devices'", [])?.is_empty();
            return is_missing
                .then(|| self.merge_hidden_channel(&channel.invite, &channel.kind, date))
                .transpose()
                .map(drop);
        }
        if self.find_same_chat(channel)?.is_none() {
            self.insert_channel_row(
                &self.allocate_chat_name(&channel.name)?,
                &channel.invite,
                &ChannelKind::Channel,
                date,
            )?;
        }
        self.merge_channel_record(&channel.to_record()).map(drop)
    }

    fn find_same_chat(&self, chat: &Channel) -> Result<Option<Channel>> {
        match chat.kind {
            ChannelKind::Contact => Ok(self.query_channels("secret = ?", [chat.invite.expose_secret()])?.pop()),
            _ => self.find_by_record(&chat.to_record()),
        }
    }

    /// Makes the notices of the joined channels count as read for as long as the `former` database was online.
    pub(super) fn merge_watched_epochs(&self, former: Option<&Connection>) -> Result<()> {
        let sql = "SELECT verified_time_ms / 60000 FROM device";
        let read_epochs = |former| read_intact_rows(former, sql, |row| row.get::<_, Option<u64>>(0));
        let epoch = former.map(read_epochs).transpose()?.and_then(|mut epochs| epochs.pop()).flatten();
        let sql = "UPDATE channels SET watched_epoch = max(ifnull(watched_epoch, 0), ?1) WHERE kind = 'channel' AND ?1 IS NOT NULL";
        self.execute(sql, [epoch]).map(drop)
    }

    /// Stops what the `former` database has stopped.
    pub(super) fn merge_stops(&self, former: &Connection) -> Result<()> {
        let sql =
            "SELECT uid, stop_reason, has_left FROM outbox WHERE stop_reason IS NOT NULL AND silent_length IS NOT NULL";
        for (uid, reason, has_left) in read_intact_rows(former, sql, |row| row.try_into())? {
            self.repeat_stop(MessageUid(uid), reason, has_left)?;
        }
        self.merge_uploads(former)
    }

    /// Takes the other devices' push records from the `former` database, because the network may no longer retain them.
    pub(super) fn merge_push_records(&self, former: &Connection) -> Result<()> {
        let sql = "SELECT secret, rotations, seen_epoch, record FROM push_records JOIN channels ON id = channel_id
                   WHERE origin != 'device' AND record IS NOT NULL ORDER BY join_epoch, sequence";
        for (secret, rotations, epoch, record) in
            read_intact_rows(former, sql, |row| <(Vec<u8>, Vec<u8>, u32, Vec<u8>)>::try_from(row))?
        {
            self.restore_push_record(&secret, &rotations, Epoch(epoch.into()), &record)?;
        }
        Ok(())
    }

    /// Ends the uploads whose messages the `former` database has settled.
    fn merge_uploads(&self, former: &Connection) -> Result<()> {
        for Upload { id, .. } in self.list_uploads()? {
            let sql = format!(
                "SELECT epoch, outbox.has_left, detail FROM outbox LEFT JOIN uploads USING (uid)
                 WHERE uid = x'{id}' AND NOT outbox.is_pending AND NOT is_held"
            );
            match read_intact_rows(former, &sql, |row| <(Option<u64>, bool, Option<String>)>::try_from(row))?.pop() {
                Some((Some(epoch), ..)) => self.settle_sent_upload(id, Epoch(epoch))?,
                Some((None, has_left, detail)) => {
                    self.execute("UPDATE uploads SET has_left = ? WHERE uid = ?", (has_left, id.0))?;
                    let detail = detail.as_deref().unwrap_or("its message has ended as unconfirmed");
                    self.stop_uploads("uid = ?", [id.0], StopReason::UploadFailed, detail)?;
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Deletes the texts that were deleted from the `former` database on request, and keeps them from arriving again.
    pub(super) fn merge_deletions(&self, former: &Connection, home: &Store) -> Result<()> {
        let sql = "SELECT channel_id, digest, epoch FROM pruned_digests WHERE is_deleted";
        let mut deletions = BTreeMap::<i64, BTreeMap<Vec<u8>, Option<i64>>>::new();
        for (channel_id, digest, epoch) in read_intact_rows(former, sql, |row| row.try_into())? {
            deletions.entry(channel_id).or_default().insert(digest, epoch);
        }
        for (channel_id, epochs) in deletions {
            let Some(chat) = home.query_channels("id = ?", [channel_id])?.pop() else { continue };
            let Some(chat) = self.find_same_chat(&chat)? else { continue };
            let sql = "SELECT digest, uid, tiebreak FROM received WHERE channel_id = ? UNION ALL
                       SELECT digest, uid, tiebreak FROM outbox WHERE channel_secret = ? AND silent_length IS NULL AND digest IS NOT NULL";
            let read_text = |row: &Row| {
                let (digest, uid, tiebreak): (Vec<u8>, _, _) = row.try_into()?;
                Ok(epochs.contains_key(&digest).then_some((MessageUid(uid), SortKey { time: Timestamp(0), tiebreak })))
            };
            for (uid, key) in
                self.query_rows(sql, (chat.id.0, chat.invite.expose_secret()), read_text)?.into_iter().flatten()
            {
                self.delete_matching_message(&chat.name, uid, Some(key))?;
            }
            let sql = "INSERT INTO pruned_digests (channel_id, digest, epoch, is_deleted) VALUES (?, ?, ?, TRUE)
                       ON CONFLICT DO UPDATE SET is_deleted = TRUE";
            epochs.iter().try_for_each(|(digest, epoch)| self.execute(sql, (chat.id.0, digest, epoch)).map(drop))?;
        }
        Ok(())
    }
}

/// Deletes the partial files of the downloads that `successor` lacks. Nothing else knows their names.
pub fn remove_orphaned_downloads(former: &Connection, successor: &Connection) -> Result<()> {
    let list_paths = |connection| -> Result<BTreeSet<PathBuf>> {
        let sql = "SELECT partial_path FROM downloads WHERE state = 'pending'";
        Ok(read_intact_rows(connection, sql, |row| read_path(row, 0))?.into_iter().flatten().collect())
    };
    for path in list_paths(former)?.difference(&list_paths(successor)?) {
        if path.extension().is_some_and(|extension| extension == "partial") {
            _ = std::fs::remove_file(path);
        }
    }
    Ok(())
}

/// Returns the rows of `sql` before any damage, and none if the database's version lacks their columns.
fn read_intact_rows<T>(
    connection: &Connection,
    sql: &str,
    read_row: impl Fn(&Row) -> rusqlite::Result<T>,
) -> Result<Vec<T>> {
    let mut rows = Vec::new();
    let result = connection
        .prepare(sql)
        .and_then(|mut statement| statement.query_map([], read_row)?.try_for_each(|row| row.map(|row| rows.push(row))));
    match result {
        Err(error) if !is_content_error(&error) => Err(Error::from(error)),
        _ => Ok(rows),
    }
}
