//! The table of everything that has a name and a history, or that the phone reads from the network, and its cursors.

use std::ops::Range;

use rangemap::RangeSet;
use rusqlite::{Params, Row};
use selkie_protocol::wire::RollbackRange;
use selkie_protocol::{Epoch, InboxKey, Tag, Timestamp};

use super::Store;
use crate::invite::InviteDate;
use crate::rollback_counts::{IMPORTED_FLAG, RollbackCounts, create_range};
use crate::rotation::Rotations;
use crate::{Error, Invite, ReaderKey, Result};

/// The most channels that one phone can join.
pub const MAX_CHANNELS: usize = 4096;
/// The longest name of a channel.
pub const MAX_CHANNEL_NAME_BYTES: usize = 256;
const SELECT_ROLLBACK_COUNTS: &str = "SELECT rollback_counts FROM device WHERE rollback_counts IS NOT NULL";
const SELECT_CHANNELS: &str =
    "SELECT id, name, secret, first_epoch, complete_epochs, invite_epoch, dismissed_end_epoch, lost_epochs,
    reopened_epochs, uncertain_epochs, kind, rotations, archive_count FROM channels";
const READABLE_KINDS: &str = "kind IN ('channel', 'devices', 'inbox', 'published_inbox')";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelId(pub i64);

/// What a row of `channels` is. A *chat* has a name that the user has chosen, and the other rows are hidden.
#[derive(Clone)]
pub(crate) enum ChannelKind {
    /// A chat that the phone reads under its own tags.
    Channel,
    /// A channel that the member has left, and whose history remains.
    Archived,
    /// A chat whose messages arrive through an inbox. Its cursor is unused.
    Contact,
    /// The channel of the member's devices.
    Devices,
    Inbox(InboxKey),
    PublishedInbox(InboxKey),
    /// An inbox that is not read.
    ClosedInbox,
}

impl ChannelKind {
    pub fn is_inbox(&self) -> bool {
        matches!(self, Self::Inbox(_) | Self::PublishedInbox(_))
    }

    pub(super) fn reject_used_name(&self, name: &str) -> Error {
        if matches!(self, Self::Contact) {
            Error::ContactExists(name.into())
        } else {
            Error::ChannelExists(name.into())
        }
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Channel => "channel",
            Self::Archived => "archived",
            Self::Contact => "contact",
            Self::Devices => "devices",
            Self::Inbox(_) => "inbox",
            Self::PublishedInbox(_) => "published_inbox",
            Self::ClosedInbox => "closed_inbox",
        }
    }

    fn from_name(name: &str, secret: [u8; 32]) -> Self {
        match name {
            "channel" => Self::Channel,
            "archived" => Self::Archived,
            "contact" => Self::Contact,
            "devices" => Self::Devices,
            "inbox" => Self::Inbox(InboxKey::from_bytes(secret)),
            "published_inbox" => Self::PublishedInbox(InboxKey::from_bytes(secret)),
            _ => Self::ClosedInbox,
        }
    }
}

pub(crate) struct Channel {
    pub id: ChannelId,
    pub kind: ChannelKind,
    pub name: String,
    /// A channel's first secret. For a contact, it only identifies the chat in this member's databases. See [`Store::find_destination`].
    pub invite: Invite,
    pub rotations: Rotations,
    /// See [`ChannelRecord`](super::channel_changes::ChannelRecord).
    pub archive_count: u32,
    pub first_epoch: Epoch,
    /// The epochs of which two relays have confirmed that the phone has every message.
    pub complete_epochs: RangeSet<u64>,
    /// The incomplete epochs that two stores have reported as unrecoverable.
    pub lost_epochs: RangeSet<u64>,
    /// The epochs that were complete, and that the phone has to read again because fewer relays than a write quorum were rolled back.
    pub reopened_epochs: RangeSet<u64>,
    /// The finished epochs that a restore of the registry has left uncertain, and of which the user was not told yet.
    pub uncertain_epochs: RangeSet<u64>,
    /// See [`InviteDate::invite_epoch`].
    pub invite_epoch: Epoch,
    /// The user was told of the expired epochs before this one.
    pub dismissed_end_epoch: Epoch,
}

/// The content of the column `rollback_counts`.
#[derive(prost::Message, PartialEq)]
#[prost(skip_debug)]
struct StoredRollbackCounts {
    #[prost(message, repeated, tag = "1")]
    ranges: Vec<RollbackRange>,
}

impl Channel {
    pub fn get_secret(&self, epoch: Epoch) -> &Invite {
        self.rotations.find_secret(epoch).unwrap_or(&self.invite)
    }

    pub fn get_latest_invite(&self) -> &Invite {
        self.rotations.get_latest().unwrap_or(&self.invite)
    }

    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        self.get_reader_key(epoch).derive_tag(epoch)
    }

    pub fn get_reader_key(&self, epoch: Epoch) -> ReaderKey {
        match &self.kind {
            ChannelKind::Inbox(key) => ReaderKey::Inbox(key.clone()),
            ChannelKind::PublishedInbox(key) => ReaderKey::PublishedInbox(key.clone()),
            _ => ReaderKey::Channel(self.get_secret(epoch).clone()),
        }
    }

    /// Whether the phone still has to read `epoch`.
    pub fn needs_epoch(&self, epoch: Epoch) -> bool {
        epoch >= self.first_epoch && !self.complete_epochs.contains(&epoch.0)
    }

    /// Returns the parts of `epochs` that the phone still has to read.
    pub fn list_gaps(&self, epochs: Range<Epoch>) -> Vec<Range<u64>> {
        self.list_gaps_of(&self.complete_epochs, epochs)
    }

    /// Returns the parts of `epochs` that the phone has never finished, or has since found lost.
    pub fn list_unread_gaps(&self, epochs: Range<Epoch>) -> Vec<Range<u64>> {
        self.list_gaps_of(&self.collect_finished_epochs(), epochs)
    }

    fn list_gaps_of(&self, covered_epochs: &RangeSet<u64>, epochs: Range<Epoch>) -> Vec<Range<u64>> {
        let range = epochs.start.max(self.first_epoch).0..epochs.end.0;
        if range.is_empty() { Vec::new() } else { covered_epochs.gaps(&range).collect() }
    }

    /// Returns the complete epochs, and the reopened ones that are not known to be lost.
    pub(super) fn collect_finished_epochs(&self) -> RangeSet<u64> {
        let reopened_epochs = self.reopened_epochs.iter().flat_map(|epochs| self.lost_epochs.gaps(epochs));
        self.complete_epochs.iter().cloned().chain(reopened_epochs).collect()
    }
}

impl Store {
    /// Joins a channel at `now`, by the phone's clock. Joining it again under the same name ends its archiving, and can move its start back.
    pub(crate) fn add_channel(&self, name: &str, invite: &Invite, now: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            invite.first_epoch().map(|epoch| self.check_first_epoch(epoch, now)).transpose()?;
            let channel_count = self.count_channels()?;
            let known = self.find_by_secret(invite.expose_secret())?;
            let is_new = known.is_none();
            match known {
                Some(channel) if channel.invite == *invite => self.insert_channel(name, invite, now)?,
                Some(channel) if channel.name != name => return Err(Error::ChannelJoined(channel.name)),
                Some(_) => {}
                None => self.insert_channel(name, invite, now)?,
            }
            let mut channel = self.find_own_channel(name)?;
            invite.first_epoch().map(|epoch| self.insert_rotation(&mut channel, epoch, invite)).transpose()?;
            if is_new {
                self.confirm_secret(channel.id, now)?;
            }
            self.restore_channel(channel, invite)?;
            // Only a join has the limit. A member's devices can exceed it together, and an import has to take what they have.
            if channel_count >= MAX_CHANNELS && self.count_channels()? > channel_count {
                return Err(Error::LimitReached { name: "MAX_CHANNELS", limit: MAX_CHANNELS });
            }
            Ok(())
        })
    }

    pub(super) fn insert_channel(&self, name: &str, invite: &Invite, now: Timestamp) -> Result<()> {
        check_chat_name(name)?;
        self.run_transaction(|| {
            let sql = "SELECT name, name = ?1 AND secret = ?2 FROM channels WHERE name = ?1 OR secret = ?2";
            match self.query_optional(sql, (name, invite.expose_secret()), |row| Ok((row.get(0)?, row.get(1)?)))? {
                Some((_, true)) => {}
                Some((existing_name, false)) if existing_name == name => {
                    return Err(self.find_channel(name)?.kind.reject_used_name(name));
                }
                Some((existing_name, false)) => return Err(Error::ChannelJoined(existing_name)),
                None => {}
            }
            let date = self.get_invite_date(invite, now)?;
            self.execute(
                "INSERT INTO channels (name, secret, joined_local_ms, first_epoch, invite_epoch) VALUES (?, ?, ?, ?4, ?5)
                 ON CONFLICT DO UPDATE SET first_epoch = min(first_epoch, ?4), invite_epoch = min(invite_epoch, ?5)",
                (name, invite.expose_secret(), now.0, date.first_epoch.0, date.invite_epoch.0),
            )?;
            Ok(())
        })
    }

    /// Adds a row that is no joined channel.
    pub(super) fn insert_channel_row(
        &self,
        name: &str,
        invite: &Invite,
        kind: &ChannelKind,
        date: InviteDate,
    ) -> Result<ChannelId> {
        let sql = "INSERT INTO channels (name, secret, kind, joined_local_ms, first_epoch, invite_epoch) VALUES (?, ?, ?, 0, ?4, ?5)
                   ON CONFLICT DO UPDATE SET first_epoch = min(first_epoch, ?4), invite_epoch = min(invite_epoch, ?5), kind = ?3
                   RETURNING id";
        let parameters = (name, invite.expose_secret(), kind.name(), date.first_epoch.0, date.invite_epoch.0);
        self.query_value(sql, parameters).map(ChannelId)
    }

    /// Adds an inbox or the devices' channel. For one that exists, it sets `kind` and can move the start back.
    pub(super) fn merge_hidden_channel(
        &self,
        invite: &Invite,
        kind: &ChannelKind,
        date: InviteDate,
    ) -> Result<ChannelId> {
        // No chat's name has a control character.
        self.insert_channel_row(&format!("\n{}", blake3::hash(invite.expose_secret())), invite, kind, date)
    }

    /// Deletes a channel with its received, sent and queued messages.
    pub(crate) fn remove_channel(&self, name: &str) -> Result<()> {
        self.run_transaction(|| {
            let channel = self.find_own_channel(name)?;
            self.record_leave(&channel)?;
            self.leave_push_chat(&channel.invite, || self.delete_chat(channel.id, &channel.invite))
        })
    }

    pub(super) fn delete_chat(&self, id: ChannelId, invite: &Invite) -> Result<()> {
        self.erase_chat(id, invite)?;
        self.execute("DELETE FROM channels WHERE id = ?", [id.0]).map(drop)
    }

    /// Returns the channel or contact `name`.
    pub(crate) fn find_channel(&self, name: &str) -> Result<Channel> {
        let chat = self.query_channels("name = ? AND +kind IN ('channel', 'archived', 'contact')", [name])?.pop();
        chat.ok_or_else(|| Error::UnknownChannel(name.into()))
    }

    /// Returns the joined or archived channel `name`.
    pub(crate) fn find_own_channel(&self, name: &str) -> Result<Channel> {
        let channel = self.find_channel(name)?;
        if matches!(channel.kind, ChannelKind::Contact) { Err(Error::NotAChannel(name.into())) } else { Ok(channel) }
    }

    pub(crate) fn find_joined_channel(&self, name: &str) -> Result<Channel> {
        let channel = self.find_own_channel(name)?;
        if matches!(channel.kind, ChannelKind::Archived) {
            Err(Error::ChannelArchived(name.into()))
        } else {
            Ok(channel)
        }
    }

    pub(crate) fn list_archived_channels(&self) -> Result<Vec<String>> {
        self.query_rows("SELECT name FROM channels WHERE kind = 'archived' ORDER BY id", [], |row| row.get(0))
    }

    pub(super) fn load_channel(&self, id: ChannelId) -> Result<Channel> {
        Ok(self.query_channels("id = ?", [id.0])?.pop().ok_or(rusqlite::Error::QueryReturnedNoRows)?)
    }

    pub(crate) fn count_channels(&self) -> Result<usize> {
        self.query_value("SELECT count(*) FROM channels WHERE kind = 'channel'", [])
    }

    pub(crate) fn has_readable_channel(&self) -> Result<bool> {
        self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM channels WHERE {READABLE_KINDS})"), [])
    }

    /// Returns all that the phone reads from the network.
    pub(crate) fn load_channels(&self) -> Result<Vec<Channel>> {
        self.query_channels(READABLE_KINDS, [])
    }

    pub(crate) fn load_joined_channels(&self) -> Result<Vec<Channel>> {
        self.query_channels("kind = 'channel'", [])
    }

    /// Returns the rows that meet `condition`, in the order of their creation.
    pub(crate) fn query_channels(&self, condition: &str, parameters: impl Params) -> Result<Vec<Channel>> {
        self.query_rows(&format!("{SELECT_CHANNELS} WHERE {condition} ORDER BY id"), parameters, read_channel)
    }

    /// It does nothing if the secret was rotated since `channel` was loaded, because the cursor is then that of other tags.
    pub(crate) fn save_cursor(&self, channel: &Channel) -> Result<()> {
        let [complete, lost, reopened] =
            [&channel.complete_epochs, &channel.lost_epochs, &channel.reopened_epochs].map(encode_epochs);
        let sql = "UPDATE channels SET complete_epochs = ?, lost_epochs = ?, reopened_epochs = ?,
                   cursor_commit_number = (SELECT application_id + 1 FROM pragma_application_id) WHERE id = ? AND rotations = ?";
        self.execute(sql, (complete, lost, reopened, channel.id.0, &channel.rotations.encode()[..])).map(drop)
    }

    /// Applies `change` to the stored [`Channel::uncertain_epochs`], which any process can dismiss.
    pub(crate) fn update_uncertain_epochs(&self, id: ChannelId, change: impl FnOnce(&mut RangeSet<u64>)) -> Result<()> {
        self.run_transaction(|| {
            let sql = "SELECT uncertain_epochs FROM channels WHERE id = ?";
            let stored = self.query_optional(sql, [id.0], |row| Ok(decode_epochs(row.get_ref(0)?.as_blob()?)))?;
            let mut epochs = stored.unwrap_or_default();
            change(&mut epochs);
            self.execute("UPDATE channels SET uncertain_epochs = ? WHERE id = ?", (encode_epochs(&epochs), id.0))
                .map(drop)
        })
    }

    /// Returns the rollbacks that the cursors account for. The epochs that an earlier release has completed count as
    /// imported, because it kept no record of imports.
    pub(crate) fn load_rollback_counts(&self) -> Result<RollbackCounts> {
        if let Some(stored) = self.load_message::<StoredRollbackCounts>(SELECT_ROLLBACK_COUNTS, [])? {
            // Release 0.4.0 has marked imported epochs with the highest count.
            let convert = |range: RollbackRange| match range.relay_count {
                u32::MAX => RollbackRange { relay_count: IMPORTED_FLAG, ..range },
                _ => range,
            };
            return Ok(stored.ranges.into_iter().map(convert).collect());
        }
        let complete_epochs = self.load_channels()?.into_iter().flat_map(|channel| channel.complete_epochs);
        Ok(complete_epochs.map(|epochs| create_range(epochs, IMPORTED_FLAG)).collect())
    }

    /// Call it in the transaction that saves the cursors, and before those.
    pub(crate) fn raise_rollback_counts(&self, ranges: impl Iterator<Item = RollbackRange>) -> Result<()> {
        let counts = RollbackCounts::from_iter(self.load_rollback_counts()?.list_ranges().chain(ranges));
        let stored = StoredRollbackCounts { ranges: counts.list_ranges().collect() };
        if self.load_message(SELECT_ROLLBACK_COUNTS, [])?.as_ref() != Some(&stored) {
            self.execute("UPDATE device SET rollback_counts = ?", [prost::Message::encode_to_vec(&stored)])?;
        }
        Ok(())
    }
}

pub(super) fn check_chat_name(name: &str) -> Result<()> {
    let is_valid = (1..=MAX_CHANNEL_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control);
    if is_valid { Ok(()) } else { Err(Error::InvalidChannelName) }
}

fn read_channel(row: &Row) -> rusqlite::Result<Channel> {
    let (first_epoch, invite_epoch) = (Epoch(row.get(3)?), Epoch(row.get(5)?));
    Ok(Channel {
        id: ChannelId(row.get(0)?),
        kind: ChannelKind::from_name(row.get_ref(10)?.as_str()?, row.get(2)?),
        name: row.get(1)?,
        invite: Invite::from_bytes(row.get(2)?).with_date(InviteDate { first_epoch, invite_epoch }),
        rotations: Rotations::decode(row.get_ref(11)?.as_blob()?),
        archive_count: row.get(12)?,
        first_epoch,
        complete_epochs: decode_epochs(row.get_ref(4)?.as_blob()?),
        lost_epochs: decode_epochs(row.get_ref(7)?.as_blob()?),
        reopened_epochs: decode_epochs(row.get_ref(8)?.as_blob()?),
        uncertain_epochs: decode_epochs(row.get_ref(9)?.as_blob()?),
        invite_epoch,
        dismissed_end_epoch: Epoch(row.get(6)?),
    })
}

pub(super) fn encode_epochs(epochs: &RangeSet<u64>) -> Vec<u8> {
    epochs.iter().flat_map(|range| [range.start, range.end]).flat_map(u64::to_le_bytes).collect()
}

pub(super) fn decode_epochs(encoded: &[u8]) -> RangeSet<u64> {
    let (bounds, _) = encoded.as_chunks();
    let ranges = bounds.as_chunks().0.iter().map(|&[start, end]| u64::from_le_bytes(start)..u64::from_le_bytes(end));
    ranges.filter(|range| !range.is_empty()).collect()
}
