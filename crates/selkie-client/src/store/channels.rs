//! Joined channels and their cursors.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use rusqlite::Row;
use selkie_protocol::wire::RollbackRange;
use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroize;

use super::Store;
use super::read_marks::ReadMark;
use crate::invite::InviteDate;
use crate::rollback_counts::{FINAL_COUNT, RollbackCounts, create_range};
use crate::view::ClockOffset;
use crate::{CodeError, Error, Invite, Result};

/// The most channels that one phone can join.
pub const MAX_CHANNELS: usize = 4096;
/// The longest name of a channel.
pub const MAX_CHANNEL_NAME_BYTES: usize = 256;
/// The lowest number that an import appends to an ambiguous name.
const FIRST_SUFFIX: u32 = 2;
const SELECT_ROLLBACK_COUNTS: &str = "SELECT rollback_counts FROM device WHERE rollback_counts IS NOT NULL";
const SELECT_CHANNELS: &str =
    "SELECT id, name, secret, first_epoch, complete_epochs, invite_epoch, dismissed_end_epoch, lost_epochs,
    reopened_epochs, uncertain_epochs FROM channels";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelId(pub i64);

pub(crate) struct Channel {
    pub id: ChannelId,
    pub name: String,
    pub invite: Invite,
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

/// A channel and its read position, as part of an identity code. The codes of 0.1.0 have only the first two fields.
#[derive(prost::Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(crate) struct ExportedChannel {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bytes, tag = "2")]
    pub secret: Vec<u8>,
    #[prost(uint64, tag = "3")]
    first_epoch: u64,
    #[prost(uint64, optional, tag = "4")]
    invite_epoch: Option<u64>,
    /// The complete epochs without an unread message, encoded as in the database.
    #[prost(bytes, tag = "5")]
    read_epochs: Vec<u8>,
    // Tag 6 is reserved: unreleased builds wrote a join time.
    /// The read messages of the other epochs.
    #[prost(message, repeated, tag = "7")]
    read_marks: Vec<ReadMark>,
}

/// The content of the column `rollback_counts`.
#[derive(prost::Message, PartialEq)]
#[prost(skip_debug)]
struct StoredRollbackCounts {
    #[prost(message, repeated, tag = "1")]
    ranges: Vec<RollbackRange>,
}

impl Channel {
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
    fn collect_finished_epochs(&self) -> RangeSet<u64> {
        let reopened_epochs = self.reopened_epochs.iter().flat_map(|epochs| self.lost_epochs.gaps(epochs));
        self.complete_epochs.iter().cloned().chain(reopened_epochs).collect()
    }
}

impl Store {
    /// Joins a channel at `now`, by the phone's clock. Joining it again under the same name can only move its start back.
    pub(crate) fn add_channel(&self, name: &str, invite: &Invite, now: Timestamp) -> Result<()> {
        if !(1..=MAX_CHANNEL_NAME_BYTES).contains(&name.len()) || name.chars().any(char::is_control) {
            return Err(Error::InvalidChannelName);
        }
        self.run_transaction(|| {
            let sql = "SELECT name, name = ?1 AND secret = ?2 FROM channels WHERE name = ?1 OR secret = ?2";
            match self.query_optional(sql, (name, invite.expose_secret()), |row| Ok((row.get(0)?, row.get(1)?)))? {
                Some((_, true)) => {}
                Some((existing_name, false)) if existing_name == name => {
                    return Err(Error::ChannelExists(existing_name));
                }
                Some((existing_name, false)) => return Err(Error::ChannelJoined(existing_name)),
                None if self.count_channels()? >= MAX_CHANNELS => {
                    return Err(Error::LimitReached { name: "MAX_CHANNELS", limit: MAX_CHANNELS });
                }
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

    /// Deletes a channel with its received, sent and queued messages.
    pub(crate) fn remove_channel(&self, name: &str) -> Result<()> {
        self.run_transaction(|| {
            let channel = self.find_channel(name)?;
            self.delete_in_batches("outbox WHERE channel_secret = ?", [channel.invite.expose_secret()])?;
            for table in ["received", "pruned_digests", "known_ids"] {
                self.delete_in_batches(&format!("{table} WHERE channel_id = ?"), [channel.id.0])?;
            }
            self.execute("DELETE FROM channels WHERE id = ?", [channel.id.0]).map(drop)
        })
    }

    pub(crate) fn find_channel(&self, name: &str) -> Result<Channel> {
        let sql = &format!("{SELECT_CHANNELS} WHERE name = ?");
        self.query_optional(sql, [name], read_channel)?.ok_or_else(|| Error::UnknownChannel(name.into()))
    }

    pub(crate) fn count_channels(&self) -> Result<usize> {
        self.query_value("SELECT count(*) FROM channels", [])
    }

    pub(crate) fn load_channels(&self) -> Result<Vec<Channel>> {
        self.query_rows(SELECT_CHANNELS, [], read_channel)
    }

    pub(crate) fn save_cursor(&self, channel: &Channel) -> Result<()> {
        let [complete, lost, reopened] =
            [&channel.complete_epochs, &channel.lost_epochs, &channel.reopened_epochs].map(encode_epochs);
        let sql = "UPDATE channels SET complete_epochs = ?, lost_epochs = ?, reopened_epochs = ? WHERE id = ?";
        self.execute(sql, (complete, lost, reopened, channel.id.0)).map(drop)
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

    /// Returns the rollbacks that the cursors account for. The epochs that an earlier release has completed are final,
    /// because it can have imported them.
    pub(crate) fn load_rollback_counts(&self) -> Result<RollbackCounts> {
        if let Some(stored) = self.load_message::<StoredRollbackCounts>(SELECT_ROLLBACK_COUNTS, [])? {
            return Ok(stored.ranges.into_iter().collect());
        }
        let complete_epochs = self.load_channels()?.into_iter().flat_map(|channel| channel.complete_epochs);
        Ok(complete_epochs.map(|epochs| create_range(epochs, FINAL_COUNT)).collect())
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

    pub(crate) fn export_channels(&self) -> Result<Vec<ExportedChannel>> {
        let export_channel = |channel: Channel| {
            let mut read_epochs = channel.collect_finished_epochs();
            // The importing home then reports them too.
            channel.uncertain_epochs.iter().for_each(|epochs| read_epochs.remove(epochs.clone()));
            let sql = "SELECT DISTINCT epoch FROM received WHERE channel_id = ? AND NOT is_read";
            for epoch in self.query_rows(sql, [channel.id.0], |row| row.get::<_, u64>(0))? {
                read_epochs.remove(epoch..epoch + 1);
            }
            Ok(ExportedChannel {
                name: channel.name,
                secret: channel.invite.expose_secret().to_vec(),
                first_epoch: channel.first_epoch.0,
                invite_epoch: Some(channel.invite_epoch.0),
                read_epochs: encode_epochs(&read_epochs),
                read_marks: self.export_read_marks(channel.id, &read_epochs)?,
            })
        };
        self.load_channels()?.into_iter().map(export_channel).collect()
    }

    /// Joins the channels of an identity code. A local channel with the same secret takes the exported name.
    ///
    /// A name that has meant two channels goes to neither, and both get a numeric suffix. One may have replaced the other
    /// to exclude someone, and the home cannot know which.
    pub(crate) fn import_channels(&self, channels: &[ExportedChannel], now: Timestamp) -> Result<()> {
        let local_channels = self.load_channels()?;
        let local: SecretsByName =
            local_channels.iter().map(|channel| (&*channel.name, &channel.invite.expose_secret()[..])).collect();
        let exported: SecretsByName = channels.iter().map(|channel| (&*channel.name, &*channel.secret)).collect();
        let mut used_names: BTreeSet<String> = local.keys().chain(exported.keys()).map(|&name| name.into()).collect();
        let mut allocate_name = |name| {
            let mut candidates = (FIRST_SUFFIX..).map(|number| append_suffix(name, number));
            candidates.find(|candidate| used_names.insert(candidate.clone())).expect("the range is unbounded")
        };
        for &name in local.keys().filter(|name| is_name_ambiguous(name, &local, &exported)) {
            self.execute("UPDATE channels SET name = ? WHERE name = ?", (allocate_name(name), name))?;
        }
        let mut names = Vec::new();
        for ExportedChannel { name, secret, .. } in channels {
            if !is_name_ambiguous(name, &exported, &local) {
                names.push(name.clone());
                continue;
            }
            let previous = local.iter().find(|&(local_name, local_secret)| {
                local_secret == secret && has_suffix(local_name, name) && !exported.contains_key(local_name)
            });
            names.push(previous.map_or_else(|| allocate_name(name), |(&local_name, _)| local_name.into()));
        }
        channels.iter().zip(names).try_for_each(|(channel, name)| self.import_channel(channel, &name, now))
    }

    /// Joins a channel as `name` at its exported read position. Without one, it reads all that the network retains.
    fn import_channel(&self, exported: &ExportedChannel, name: &str, now: Timestamp) -> Result<()> {
        let secret = exported.secret.as_slice().try_into().map_err(|_| CodeError::Malformed)?;
        let invite_epoch = exported.invite_epoch.map_or(now.epoch(), Epoch);
        let date = InviteDate { first_epoch: Epoch(exported.first_epoch), invite_epoch };
        // The migration of an old home can have left two rows with one secret.
        self.execute("UPDATE OR IGNORE channels SET name = ? WHERE secret = ?", (name, secret))?;
        self.add_channel(name, &Invite::from_bytes(secret).with_date(date), now)?;
        let mut channel = self.find_channel(name)?;
        let read_epochs = decode_epochs(&exported.read_epochs);
        // This home lacks the messages that were read in another home, and would deliver them again.
        let imported_epochs = read_epochs.iter().flat_map(|epochs| channel.complete_epochs.gaps(epochs));
        self.raise_rollback_counts(imported_epochs.map(|epochs| create_range(epochs, FINAL_COUNT)))?;
        self.import_read_marks(channel.id, &exported.read_marks)?;
        channel.complete_epochs.extend(read_epochs);
        self.save_cursor(&channel)
    }

    /// Returns the date of an invite that is made at `now`, by the phone's clock.
    pub(crate) fn get_current_date(&self, now: Timestamp) -> Result<InviteDate> {
        Ok(InviteDate::new(self.load_verified_time()?, self.estimate_network_time(now)?))
    }

    /// Returns the date of `invite`, which is no later than its join at `now`, by the phone's clock.
    fn get_invite_date(&self, invite: &Invite, now: Timestamp) -> Result<InviteDate> {
        let undated = InviteDate::new(None, self.estimate_network_time(now)?);
        // After a start in the future, the inviter's clock or this phone's is wrong, so the invite can be of any age.
        let date = invite.date.filter(|date| date.first_epoch <= undated.invite_epoch).unwrap_or(undated);
        Ok(InviteDate { invite_epoch: date.invite_epoch.min(undated.invite_epoch), ..date })
    }

    /// Applies [`Self::get_invite_date`] again, now that the network is known to be in `current_epoch`.
    pub(crate) fn correct_future_dates(&self, current_epoch: Epoch) -> Result<()> {
        let sql = "UPDATE channels SET first_epoch = iif(first_epoch > ?1, 0, first_epoch),
                   invite_epoch = min(invite_epoch, ?1) WHERE max(first_epoch, invite_epoch) > ?1";
        self.execute(sql, [current_epoch.0]).map(drop)
    }

    /// Moves each channel's start back to where `offset` puts the join, if that is earlier.
    pub(super) fn correct_first_epochs(&self, offset: ClockOffset) -> Result<()> {
        let read_row = |row: &Row| Ok((row.get::<_, i64>(0)?, Timestamp(row.get(1)?)));
        for (id, joined_time) in self.query_rows("SELECT id, joined_local_ms FROM channels", [], read_row)? {
            let sql = "UPDATE channels SET first_epoch = ?1 WHERE id = ?2 AND first_epoch > ?1";
            self.execute(sql, (offset.to_network_time(joined_time).open_epochs().start().0, id))?;
        }
        Ok(())
    }
}

type SecretsByName<'a> = BTreeMap<&'a str, &'a [u8]>;

/// Whether `name` of `home` may mean another channel in `other_home`. A name with a suffix can result from an earlier
/// import, so it counts unless both homes have it.
fn is_name_ambiguous(name: &str, home: &SecretsByName, other_home: &SecretsByName) -> bool {
    let has_other_secret = |name: &str| home.get(name) != other_home.get(name);
    has_other_secret(name)
        && other_home.keys().any(|&other| (other == name || has_suffix(other, name)) && has_other_secret(other))
}

/// Returns `name` with the suffix `number`, shortened to [`MAX_CHANNEL_NAME_BYTES`].
fn append_suffix(name: &str, number: u32) -> String {
    let suffix = format!("-{number}");
    format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_CHANNEL_NAME_BYTES - suffix.len())])
}

/// Whether `name` is `base_name` with a suffix that an import could have appended.
fn has_suffix(name: &str, base_name: &str) -> bool {
    let number = name.rsplit_once('-').and_then(|(_, digits)| digits.parse().ok());
    number.is_some_and(|number| number >= FIRST_SUFFIX && name == append_suffix(base_name, number))
}

fn read_channel(row: &Row) -> rusqlite::Result<Channel> {
    let (first_epoch, invite_epoch) = (Epoch(row.get(3)?), Epoch(row.get(5)?));
    Ok(Channel {
        id: ChannelId(row.get(0)?),
        name: row.get(1)?,
        invite: Invite::from_bytes(row.get(2)?).with_date(InviteDate { first_epoch, invite_epoch }),
        first_epoch,
        complete_epochs: decode_epochs(row.get_ref(4)?.as_blob()?),
        lost_epochs: decode_epochs(row.get_ref(7)?.as_blob()?),
        reopened_epochs: decode_epochs(row.get_ref(8)?.as_blob()?),
        uncertain_epochs: decode_epochs(row.get_ref(9)?.as_blob()?),
        invite_epoch,
        dismissed_end_epoch: Epoch(row.get(6)?),
    })
}

fn encode_epochs(epochs: &RangeSet<u64>) -> Vec<u8> {
    epochs.iter().flat_map(|range| [range.start, range.end]).flat_map(u64::to_le_bytes).collect()
}

fn decode_epochs(encoded: &[u8]) -> RangeSet<u64> {
    let (bounds, _) = encoded.as_chunks();
    let ranges = bounds.as_chunks().0.iter().map(|&[start, end]| u64::from_le_bytes(start)..u64::from_le_bytes(end));
    ranges.filter(|range| !range.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use selkie_protocol::NetworkId;

    use super::*;

    /// Returns a store with one channel for each name and byte of a secret.
    fn create_store(channels: &[(&str, u8)]) -> Store {
        let store = Store::open_in_memory(&NetworkId([0; 32])).unwrap();
        for &(name, byte) in channels {
            store.add_channel(name, &Invite::from_bytes([byte; 32]), Epoch(byte.into()).start_time()).unwrap();
        }
        store
    }

    #[track_caller]
    fn check_import(store: &Store, code: &[(&str, u8)], expected: &[(&str, u8)]) {
        let exported = create_store(code).export_channels().unwrap();
        for _ in 0..2 {
            store.import_channels(&exported, Epoch(300).start_time()).unwrap();
            let channels = store.load_channels().unwrap();
            let actual = channels.iter().map(|channel| (&*channel.name, channel.invite.expose_secret()[0]));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }

    #[test]
    fn import_leaves_a_reused_name_to_neither_channel_whichever_was_joined_first() {
        for (local, imported) in [(1, 2), (2, 1)] {
            let (store, expected) =
                (create_store(&[("friends", local)]), [("friends-2", local), ("friends-3", imported)]);
            check_import(&store, &[("friends", imported)], &expected);
            check_import(&store, &[("friends", local)], &expected);
        }
    }

    #[test]
    fn older_code_returns_no_reused_name_after_a_leave_or_in_a_later_home() {
        let store = create_store(&[("friends", 1)]);
        check_import(&store, &[("friends", 2)], &[("friends-2", 1), ("friends-3", 2)]);
        store.remove_channel("friends-2").unwrap();
        for store in [store, create_store(&[])] {
            check_import(&store, &[("friends-3", 2)], &[("friends-3", 2)]);
            check_import(&store, &[("friends", 1)], &[("friends-3", 2), ("friends-2", 1)]);
        }
        check_import(&create_store(&[("friends", 1)]), &[("friends-3", 2)], &[("friends-2", 1), ("friends-3", 2)]);
    }

    #[test]
    fn import_moves_no_name_between_channels_that_both_homes_have() {
        let local = [("a", 1), ("b", 2)];
        check_import(&create_store(&local), &[("old", 1), ("a", 2)], &[("old", 1), ("a-3", 2)]);
        check_import(&create_store(&local), &[("b", 1), ("a", 2)], &[("b-3", 1), ("a-3", 2)]);
    }

    #[test]
    fn import_keeps_the_suffixes_that_the_user_has_chosen() {
        let code = [("room-2", 1), ("room", 2)];
        check_import(&create_store(&[]), &code, &code);
        check_import(&create_store(&code[..1]), &code, &code);
        check_import(&create_store(&[("room", 3)]), &code, &[("room-3", 3), ("room-2", 1), ("room-4", 2)]);
    }

    #[test]
    fn reused_name_of_the_maximum_length_is_shortened_for_its_suffixes() {
        let name = "é".repeat(MAX_CHANNEL_NAME_BYTES / 2);
        let [first, second] = [2, 3].map(|number| format!("{}-{number}", &name[2..]));
        check_import(&create_store(&[(&name, 1)]), &[(&name, 2)], &[(&first, 1), (&second, 2)]);
    }
}
