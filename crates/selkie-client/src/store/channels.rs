//! Joined channels and their cursors.

use std::ops::Range;

use rangemap::RangeSet;
use rusqlite::Error::SqliteFailure;
use rusqlite::{Row, ffi};
use selkie_protocol::{EPOCH_DURATION, Epoch, Timestamp};
use zeroize::Zeroize;

use super::Store;
use crate::invite::InviteDate;
use crate::view::ClockOffset;
use crate::{CodeError, Error, Invite, Result};

/// The most channels that one phone can join.
pub const MAX_CHANNELS: usize = 4096;
/// The longest name of a channel.
pub const MAX_CHANNEL_NAME_BYTES: usize = 256;
const SELECT_CHANNELS: &str = "SELECT id, name, secret, first_epoch, complete_epochs, invite_epoch, dismissed_end_epoch, lost_epochs FROM channels";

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
    /// When the member joined, by the clock of the home that did.
    #[prost(uint64, optional, tag = "6")]
    joined_local_ms: Option<u64>,
}

impl Channel {
    /// Whether the phone still has to read `epoch`.
    pub fn needs_epoch(&self, epoch: Epoch) -> bool {
        epoch >= self.first_epoch && !self.complete_epochs.contains(&epoch.0)
    }

    /// Returns the parts of `epochs` that the phone still has to read.
    pub fn list_gaps(&self, epochs: Range<Epoch>) -> Vec<Range<u64>> {
        let range = epochs.start.max(self.first_epoch).0..epochs.end.0;
        if range.is_empty() { Vec::new() } else { self.complete_epochs.gaps(&range).collect() }
    }
}

/// A message that is sent after the join can still carry any epoch that validators accept at that time.
fn get_first_epoch(joined_time: Timestamp) -> Epoch {
    *joined_time.open_epochs().start()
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

    /// Deletes a channel with its received, sent and queued messages. [`Self::erase_deleted`] must follow.
    pub(crate) fn remove_channel(&self, name: &str) -> Result<()> {
        self.run_transaction(|| {
            let channel = self.find_channel(name)?;
            self.execute("DELETE FROM outbox WHERE channel_secret = ?", [channel.invite.expose_secret()])?;
            self.execute("DELETE FROM channels WHERE id = ?", [channel.id.0])?;
            // The value differs for each removal, so that an erasure that began earlier does not clear it.
            self.execute("UPDATE device SET needs_vacuum = random() | 1", []).map(drop)
        })
    }

    /// Rewrites the database and empties its log if a channel was removed, so that no file holds the deleted rows.
    pub(crate) fn erase_deleted(&self) -> Result<()> {
        let removal_id: i64 = self.query_value("SELECT needs_vacuum FROM device", [])?;
        if removal_id == 0 {
            return Ok(());
        }
        self.connection.execute_batch("VACUUM")?;
        if !self.connection.truncate_log()? {
            let detail = "a reader keeps a deleted channel in the log; the next start erases it";
            return Err(SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), Some(detail.into())).into());
        }
        self.execute("UPDATE device SET needs_vacuum = FALSE WHERE needs_vacuum = ?", [removal_id]).map(drop)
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
        let [complete, lost] = [&channel.complete_epochs, &channel.lost_epochs].map(encode_epochs);
        let sql = "UPDATE channels SET complete_epochs = ?, lost_epochs = ? WHERE id = ?";
        self.execute(sql, (complete, lost, channel.id.0))?;
        Ok(())
    }

    pub(crate) fn export_channels(&self) -> Result<Vec<ExportedChannel>> {
        let export_channel = |mut channel: Channel| {
            let sql = "SELECT DISTINCT epoch FROM inbox WHERE channel_id = ? AND NOT is_read";
            for epoch in self.query_rows(sql, [channel.id.0], |row| row.get::<_, u64>(0))? {
                channel.complete_epochs.remove(epoch..epoch + 1);
            }
            let sql = "SELECT joined_local_ms FROM channels WHERE id = ?";
            Ok(ExportedChannel {
                name: channel.name,
                secret: channel.invite.expose_secret().to_vec(),
                first_epoch: channel.first_epoch.0,
                invite_epoch: Some(channel.invite_epoch.0),
                read_epochs: encode_epochs(&channel.complete_epochs),
                joined_local_ms: self.query_optional(sql, [channel.id.0], |row| row.get(0))?,
            })
        };
        self.load_channels()?.into_iter().map(export_channel).collect()
    }

    /// Joins a channel at its exported read position. Without one, it reads all that the network retains.
    ///
    /// A local channel with the same secret takes the exported name. Of two channels with one name, the one that was
    /// joined first gets a suffix, because the other may have replaced it to exclude someone. An import is no join.
    pub(crate) fn import_channel(&self, exported: &ExportedChannel, now: Timestamp) -> Result<()> {
        let secret = exported.secret.as_slice().try_into().map_err(|_| CodeError::Malformed)?;
        let invite_epoch = exported.invite_epoch.map_or(now.epoch(), Epoch);
        let date = InviteDate { first_epoch: Epoch(exported.first_epoch), invite_epoch };
        // The time of the invite stands in for a missing `joined_local_ms`.
        let invite_ms = exported.invite_epoch.unwrap_or(0).saturating_mul(EPOCH_DURATION.as_millis() as u64);
        let joined_ms = exported.joined_local_ms.unwrap_or(invite_ms).min(now.0);
        let sql = "SELECT joined_local_ms FROM channels WHERE secret = ?";
        let previous_joined_ms: Option<u64> = self.query_optional(sql, [secret], |row| row.get(0))?;
        let sql = "SELECT id, joined_local_ms FROM channels WHERE name = ? AND secret != ?";
        let name = match self.query_optional(sql, (&exported.name, secret), |row| <(i64, u64)>::try_from(row))? {
            Some((_, local_ms)) if local_ms > joined_ms => {
                let sql = "SELECT name FROM channels WHERE secret = ?";
                let local_name = self.query_optional(sql, [secret], |row| row.get(0))?;
                local_name.map_or_else(|| self.find_unused_name(&exported.name), Ok)?
            }
            Some((id, ..)) => {
                self.execute(
                    "UPDATE channels SET name = ? WHERE id = ?",
                    (self.find_unused_name(&exported.name)?, id),
                )?;
                exported.name.clone()
            }
            None => exported.name.clone(),
        };
        // The migration of an old home can have left two rows with one secret.
        self.execute("UPDATE OR IGNORE channels SET name = ? WHERE secret = ?", (&name, secret))?;
        self.add_channel(&name, &Invite::from_bytes(secret).with_date(date), now)?;
        let mut channel = self.find_channel(&name)?;
        let sql = "UPDATE channels SET joined_local_ms = ? WHERE id = ?";
        self.execute(sql, (previous_joined_ms.max(Some(joined_ms)), channel.id.0))?;
        channel.complete_epochs.extend(decode_epochs(&exported.read_epochs));
        self.save_cursor(&channel)
    }

    /// Returns `name` with the lowest numeric suffix that no channel has, shortened to fit.
    fn find_unused_name(&self, name: &str) -> Result<String> {
        let mut number = 2;
        loop {
            let suffix = format!("-{number}");
            let prefix = &name[..name.floor_char_boundary(MAX_CHANNEL_NAME_BYTES - suffix.len())];
            let candidate = format!("{prefix}{suffix}");
            if !self.query_value("SELECT EXISTS (SELECT 1 FROM channels WHERE name = ?)", [&candidate])? {
                return Ok(candidate);
            }
            number += 1;
        }
    }

    /// Returns the date of `invite`. One that has none counts as made at `now`, by the phone's clock.
    fn get_invite_date(&self, invite: &Invite, now: Timestamp) -> Result<InviteDate> {
        let verified_time = self.load_verified_time()?;
        let network_time = self.estimate_network_time(now)?;
        Ok(match invite.date {
            // The inviter's clock or this phone's is wrong, so the invite can be of any age.
            Some(date) if date.first_epoch > network_time.epoch() => InviteDate { first_epoch: Epoch(0), ..date },
            Some(date) => date,
            None => InviteDate {
                first_epoch: get_first_epoch(verified_time.unwrap_or(network_time)),
                invite_epoch: network_time.epoch(),
            },
        })
    }

    /// Corrects the channels that a fast clock has made start after `current_epoch`. Their true start is unknown, so they
    /// read all that the network retains.
    pub(crate) fn correct_future_dates(&self, current_epoch: Epoch) -> Result<()> {
        let sql = "UPDATE channels SET first_epoch = iif(first_epoch > ?1, 0, first_epoch), invite_epoch = min(invite_epoch, ?1)
                   WHERE max(first_epoch, invite_epoch) > ?1";
        self.execute(sql, [current_epoch.0]).map(drop)
    }

    /// Moves each channel's start back to where `offset` puts the join, if that is earlier.
    pub(super) fn correct_first_epochs(&self, offset: ClockOffset) -> Result<()> {
        let read_row = |row: &Row| Ok((row.get::<_, i64>(0)?, Timestamp(row.get(1)?)));
        for (id, joined_time) in self.query_rows("SELECT id, joined_local_ms FROM channels", [], read_row)? {
            let sql = "UPDATE channels SET first_epoch = ?1 WHERE id = ?2 AND first_epoch > ?1";
            self.execute(sql, (get_first_epoch(offset.to_network_time(joined_time)).0, id))?;
        }
        Ok(())
    }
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

    #[test]
    fn import_leaves_a_conflicting_name_to_the_newer_channel() {
        check_conflicting_import(|index| Epoch(index).start_time());
    }

    #[test]
    fn import_leaves_a_conflicting_name_to_the_later_channel_of_one_epoch() {
        check_conflicting_import(|index| Timestamp(Epoch(10).start_time().0 + index));
    }

    fn check_conflicting_import(get_join_time: fn(u64) -> Timestamp) {
        for importer_index in 0..2 {
            let stores = [10, 20].map(|index| {
                let store = Store::open_in_memory(&NetworkId([0; 32])).unwrap();
                store.add_channel("friends", &Invite::from_bytes([index; 32]), get_join_time(index.into())).unwrap();
                store
            });
            let (importer, exported) = (&stores[importer_index], stores[1 - importer_index].export_channels().unwrap());
            for _ in 0..2 {
                importer.import_channel(&exported[0], Epoch(30).start_time()).unwrap();
                let get_secret = |name| importer.find_channel(name).unwrap().invite.expose_secret()[0];
                assert_eq!(
                    (["friends", "friends-2"].map(get_secret), importer.count_channels().unwrap()),
                    ([20, 10], 2)
                );
            }
        }
    }

    #[test]
    fn import_leaves_a_conflicting_name_to_the_later_join_of_an_older_invite() {
        let [first, second] = [(); 2].map(|()| Store::open_in_memory(&NetworkId([0; 32])).unwrap());
        first.add_channel("friends", &Invite::from_bytes([1; 32]), Epoch(10).start_time()).unwrap();
        let former = first.export_channels().unwrap().remove(0);
        first.remove_channel("friends").unwrap();
        let invite =
            Invite::from_bytes([2; 32]).with_date(InviteDate { first_epoch: Epoch(5), invite_epoch: Epoch(5) });
        first.add_channel("friends", &invite, Epoch(20).start_time()).unwrap();
        let current = first.export_channels().unwrap().remove(0);
        for (exported, expected) in [(&former, 1), (&current, 2), (&former, 2)] {
            second.import_channel(exported, Epoch(30).start_time()).unwrap();
            assert_eq!(second.find_channel("friends").unwrap().invite.expose_secret()[0], expected);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: the left channel keeps the name")]
    fn known_issue_import_leaves_a_name_to_the_left_channel_after_a_join_with_a_slow_clock() {
        let [first, second] = [(); 2].map(|()| Store::open_in_memory(&NetworkId([0; 32])).unwrap());
        for (secret_byte, join_epoch) in [(1, Epoch(20)), (2, Epoch(10))] {
            first.add_channel("friends", &Invite::from_bytes([secret_byte; 32]), join_epoch.start_time()).unwrap();
            second.import_channel(&first.export_channels().unwrap()[0], Epoch(30).start_time()).unwrap();
            first.remove_channel("friends").unwrap();
        }
        let is_left_channel =
            second.find_channel("friends").is_ok_and(|channel| channel.invite.expose_secret()[0] == 1);
        assert!(!is_left_channel, "known issue: the left channel keeps the name");
    }
}
