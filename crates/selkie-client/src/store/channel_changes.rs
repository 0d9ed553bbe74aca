//! Rotates a channel's secret, and archives a channel. The member's other devices follow both.
//!
//! A channel keeps its first secret as its key in the database. A phone reads each epoch under that epoch's secret, and writes
//! only under the latest, so nothing that it sends after a rotation reaches a removed member.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroize;

use super::{Channel, ChannelKind, Store};
use crate::rotation::{MAX_ROTATIONS, Rotations};
use crate::{Error, Invite, Result};

/// How far ahead a rotation can start. The channel's messages wait until then.
const MAX_LEAD_EPOCHS: u64 = 60;
/// How far the phone's estimate of the network time can precede and follow the verified time, and still date a rotation. An online
/// phone verifies the time once per epoch.
const MAX_ESTIMATE_LAG: Duration = Duration::from_secs(5);
const MAX_ESTIMATE_LEAD: Duration = Duration::from_secs(180);

/// What a member's devices tell each other about a channel. Records merge in any order.
#[derive(prost::Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(crate) struct ChannelRecord {
    #[prost(bytes, tag = "1")]
    pub first_secret: Vec<u8>,
    /// From [`Rotations::encode`].
    #[prost(bytes, tag = "2")]
    pub rotations: Vec<u8>,
    /// Grows with each archiving and each return, so that it is odd while the channel is archived.
    #[prost(uint32, tag = "3")]
    pub archive_count: u32,
    /// In place of the other fields, a record that only the holders of its channel can read. See [`Store::record_leave`].
    #[prost(bytes, tag = "4")]
    pub sealed: Vec<u8>,
}

impl Channel {
    pub(super) fn to_record(&self) -> ChannelRecord {
        let first_secret = self.invite.expose_secret().into();
        let (rotations, archive_count) = (self.rotations.encode().to_vec(), self.archive_count);
        ChannelRecord { first_secret, rotations, archive_count, ..Default::default() }
    }

    /// Returns the first secret, and those of the rotations.
    pub(super) fn list_invites(&self) -> impl Iterator<Item = &Invite> {
        [&self.invite].into_iter().chain(self.rotations.list_invites())
    }
}

impl Store {
    /// Replaces the secret of the channel `name` from the next epoch on, and returns the invite that it has made from `secret`.
    ///
    /// No correction of the clock can change an invite. One that started too early would discard accepted messages, and one that
    /// started too late would stop the channel until then.
    pub(crate) fn rotate_channel(&self, name: &str, secret: [u8; 32], now: Timestamp) -> Result<Invite> {
        let (channel, time) = (self.find_joined_channel(name)?, self.load_clock_offset()?.to_network_time(now));
        let agrees =
            |&verified: &Timestamp| verified <= time + MAX_ESTIMATE_LAG && time <= verified + MAX_ESTIMATE_LEAD;
        let verified_time = self.load_verified_time()?.filter(agrees).ok_or(Error::UnconfirmedTime)?;
        let invite = channel.rotations.create_successor(secret, time.max(verified_time).epoch().next());
        self.apply_rotation(name, &invite, now)?;
        self.announce_rotation(channel.get_latest_invite(), time).map(|()| invite)
    }

    pub(crate) fn apply_rotation(&self, name: &str, invite: &Invite, now: Timestamp) -> Result<()> {
        let (mut channel, first_epoch) =
            (self.find_own_channel(name)?, invite.first_epoch().ok_or(Error::NotARotation)?);
        self.check_first_epoch(first_epoch, now)?;
        if let Some(other) = self.find_by_secret(invite.expose_secret())?.filter(|other| other.id != channel.id) {
            return Err(Error::ChannelJoined(other.name));
        }
        if channel.rotations.list_invites().len() >= MAX_ROTATIONS {
            return Err(Error::LimitReached { name: "MAX_ROTATIONS", limit: MAX_ROTATIONS });
        }
        let is_new_secret = channel.get_latest_invite() != invite;
        if !self.insert_rotation(&mut channel, first_epoch, invite)? {
            return Ok(());
        }
        self.follow_devices(now)?;
        self.share_channel(&channel)?;
        if channel.get_latest_invite() != invite {
            return Ok(());
        }
        // The code can be outdated, and the notice of its successor can be in any of its epochs.
        is_new_secret.then(|| self.save_watched_epoch(channel.id, Some(first_epoch))).transpose()?;
        self.announce_other_devices(channel.id, now)
    }

    /// Lets a home read the rotations of its copies, and merges those that an import by release 0.4.0 has left unmerged. A
    /// copy also takes another admission slot.
    pub(crate) fn follow_copies(&self, now: Timestamp) -> Result<()> {
        let read_records = || {
            self.query_rows("SELECT secret, rotations FROM replaced_rotations", [], |row| {
                Ok(ChannelRecord { first_secret: row.get(0)?, rotations: row.get(1)?, ..Default::default() })
            })
        };
        if !read_records()?.is_empty() {
            self.run_transaction(|| {
                read_records()?.iter().try_for_each(|record| self.merge_channel_record(record).map(drop))?;
                self.execute("DELETE FROM replaced_rotations", [])
            })?;
        }
        self.leave_copied_slot()?;
        self.follow_devices(now)
    }

    pub(super) fn check_first_epoch(&self, first_epoch: Epoch, now: Timestamp) -> Result<()> {
        let max_epoch = Epoch(self.estimate_network_time(now)?.epoch().0 + MAX_LEAD_EPOCHS);
        if first_epoch > max_epoch { Err(Error::RotationTooLate { first_epoch, max_epoch }) } else { Ok(()) }
    }

    /// Returns whether the rotation was new.
    pub(super) fn insert_rotation(&self, channel: &mut Channel, first_epoch: Epoch, invite: &Invite) -> Result<bool> {
        let has_other_secret = channel.get_secret(first_epoch) != invite;
        if let Some(rival) = channel.rotations.get_starting_secret(first_epoch).filter(|&rival| rival != invite) {
            let sql = "UPDATE channels SET losing_secrets = CAST(losing_secrets || ?1 AS BLOB)
                       WHERE id = ?2 AND NOT instr(losing_secrets, ?1)";
            self.execute(sql, (rival.expose_secret().min(invite.expose_secret()), channel.id.0))?;
        }
        // `send_to` can have used the secret before this phone knew its channel.
        let secrets = (channel.invite.expose_secret(), invite.expose_secret());
        self.execute(
            "UPDATE outbox SET channel_secret = ?1, first_epoch = NULL, revision = revision + 1
             WHERE channel_secret = ?2 AND ?1 != ?2",
            secrets,
        )?;
        self.execute(
            "UPDATE uploads SET channel_secret = ?1, first_epoch = NULL WHERE channel_secret = ?2 AND ?1 != ?2",
            secrets,
        )?;
        let Some(epochs) = channel.rotations.insert(first_epoch, invite) else { return Ok(false) };
        self.execute(
            "UPDATE channels SET rotations = ? WHERE id = ?",
            (&channel.rotations.encode()[..], channel.id.0),
        )?;
        let sql = "UPDATE outbox SET revision = revision + 1 WHERE is_pending AND channel_secret = ?";
        self.execute(sql, [channel.invite.expose_secret()])?;
        if has_other_secret {
            if channel.get_latest_invite() == invite {
                self.reset_hold(channel.id)?;
            }
            self.discard_epochs(channel, epochs)?;
            // Each remaining device is announced under the new secret.
            let sql = "DELETE FROM push_records WHERE channel_id = ? AND origin != 'member' AND ?";
            self.execute(sql, (channel.id.0, channel.get_latest_invite() == invite))?;
        }
        Ok(true)
    }

    /// Undoes what this phone has read and sent in `epochs` under a secret that it has only now found replaced.
    fn discard_epochs(&self, channel: &mut Channel, epochs: Range<u64>) -> Result<()> {
        for cursor in [&mut channel.complete_epochs, &mut channel.lost_epochs, &mut channel.reopened_epochs] {
            cursor.remove(epochs.clone());
        }
        self.save_cursor(channel)?;
        self.discard_unread_texts(channel.id, &epochs)?;
        for rows in ["received_items WHERE payload IS NOT NULL AND", "known_ids WHERE"] {
            let rows = format!("{rows} channel_id = ? AND epoch >= ? AND epoch < ?");
            self.delete_in_batches(&rows, (channel.id.0, epochs.start, epochs.end))?;
        }
        // Nobody who has the rotation reads these. What was deleted or has expired is not sent again, and becomes unconfirmed.
        let accepted = "outbox WHERE channel_secret = ?1 AND NOT is_pending AND rejection_code IS NULL AND epoch >= ?2 AND epoch < ?3";
        let parameters = (channel.invite.expose_secret(), epochs.start, epochs.end);
        for sequence in self.query_rows(&format!("SELECT sequence FROM {accepted}"), parameters, |row| row.get(0))? {
            self.restore_payloads(channel, sequence)?;
        }
        let is_kept = "silent_length IS NULL AND length(payload) = length";
        let is_in_kept_text = format!("message_sequence IN (SELECT sequence FROM {accepted} AND {is_kept})");
        self.abandon_items(&is_in_kept_text, parameters)?;
        self.execute(&format!("DELETE FROM outbox_items WHERE {is_in_kept_text}"), parameters)?;
        self.execute(
            &format!("DELETE FROM push_wakes WHERE text_sequence IN (SELECT sequence FROM {accepted})"),
            parameters,
        )?;
        let sql = format!(
            "UPDATE outbox SET is_waiting = {is_kept} AND EXISTS (SELECT 1 FROM channels WHERE has_hold AND secret = ?1),
             is_pending = {is_kept}, epoch = iif({is_kept}, 0, NULL), has_receipt = FALSE, is_deferred = FALSE
             WHERE sequence IN (SELECT sequence FROM {accepted})"
        );
        self.execute(&sql, parameters).map(drop)
    }

    /// Stops reading the channel `name`, and keeps its history.
    pub(crate) fn archive_channel(&self, name: &str) -> Result<()> {
        let mut channel = self.find_own_channel(name)?;
        let archive_count = channel.archive_count | 1;
        if self.raise_archive_count(&mut channel, archive_count)? { self.share_channel(&channel) } else { Ok(()) }
    }

    /// Reads `channel` again if it is archived, from where it has stopped. A join with `invite` also outdates the records of
    /// an archiving from before the channel was left.
    pub(super) fn restore_channel(&self, mut channel: Channel, invite: &Invite) -> Result<()> {
        let archive_count = channel.archive_count.max(self.take_archive_count(invite)?).saturating_add(1) & !1;
        if self.raise_archive_count(&mut channel, archive_count)? { self.share_channel(&channel) } else { Ok(()) }
    }

    fn raise_archive_count(&self, channel: &mut Channel, archive_count: u32) -> Result<bool> {
        if archive_count <= channel.archive_count {
            return Ok(false);
        }
        channel.archive_count = archive_count;
        let sql = "UPDATE channels SET archive_count = ?1, kind = iif(?1 % 2, 'archived', 'channel') WHERE id = ?2";
        let update = || self.execute(sql, (archive_count, channel.id.0)).map(drop);
        if archive_count % 2 == 1 { self.leave_push_chat(&channel.invite, update) } else { update() }.map(|()| true)
    }

    /// Returns this home's channel that has any secret of `record`.
    pub(super) fn find_by_record(&self, record: &ChannelRecord) -> Result<Option<Channel>> {
        let rotations = Rotations::decode(&record.rotations);
        let secrets = rotations.list_invites().map(|invite| &invite.expose_secret()[..]);
        let mut found = [&record.first_secret[..]].into_iter().chain(secrets).map(|secret| self.find_by_secret(secret));
        found.find_map(Result::transpose).transpose()
    }

    /// Takes another device's `record`, if this home has that channel. Returns whether anything was new.
    pub(super) fn merge_channel_record(&self, record: &ChannelRecord) -> Result<bool> {
        let unsealed = if record.sealed.is_empty() { None } else { self.unseal_record(&record.sealed)? };
        let record = unsealed.as_ref().unwrap_or(record);
        let Some(mut channel) = self.find_by_record(record)? else { return Ok(false) };
        let mut has_changed = false;
        for invite in Rotations::decode(&record.rotations).list_invites() {
            if self.find_by_secret(invite.expose_secret())?.is_none_or(|other| other.id == channel.id) {
                has_changed |= self.insert_rotation(&mut channel, invite.first_epoch().unwrap_or_default(), invite)?;
            }
        }
        Ok(self.raise_archive_count(&mut channel, record.archive_count)? || has_changed)
    }

    /// Returns the records of the channels that were ever rotated or archived.
    pub(super) fn list_channel_records(&self) -> Result<Vec<ChannelRecord>> {
        Ok(self.query_channels("rotations != x'' OR archive_count > 0", [])?.iter().map(Channel::to_record).collect())
    }

    /// Returns the joined or archived channel that has or has had `secret`.
    pub(super) fn find_by_secret(&self, secret: &[u8]) -> Result<Option<Channel>> {
        let condition = "length(?1) = 32 AND id IN (SELECT id FROM channels WHERE secret = ?1
                         UNION ALL SELECT id FROM channels WHERE rotations != x'' AND (instr(rotations, ?1) OR instr(losing_secrets, ?1)))";
        let channels = self.query_channels(condition, [secret])?;
        Ok(channels.into_iter().find(|channel| matches!(channel.kind, ChannelKind::Channel | ChannelKind::Archived)))
    }

    /// Returns the key of the channel that has or has had the secret of `invite`, or else `invite`.
    pub(crate) fn resolve_invite(&self, invite: &Invite) -> Result<Invite> {
        let channel = self.find_by_secret(invite.expose_secret())?.filter(|channel| channel.invite != *invite);
        Ok(channel.map_or_else(|| invite.clone(), |channel| channel.invite))
    }

    /// Returns the secret under which this phone writes to `chat`.
    pub(crate) fn find_latest_invite(&self, chat: &Invite) -> Result<Invite> {
        let sql = "SELECT rotations FROM channels WHERE secret = ? AND rotations != x''";
        let rotations =
            self.query_optional(sql, [chat.expose_secret()], |row| Ok(Rotations::decode(row.get_ref(0)?.as_blob()?)))?;
        Ok(rotations.as_ref().and_then(Rotations::get_latest).unwrap_or(chat).clone())
    }
}
