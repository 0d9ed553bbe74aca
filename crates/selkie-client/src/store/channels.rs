//! Joined channels and their cursors.

use std::ops::Range;

use rangemap::RangeSet;
use rusqlite::Row;
use selkie_protocol::{Epoch, Timestamp};

use super::Store;
use crate::view::ClockOffset;
use crate::{Error, Invite, Result};

/// The most channels that one phone can join.
pub const MAX_CHANNELS: usize = 4096;
/// The longest name of a channel.
pub const MAX_CHANNEL_NAME_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelId(pub i64);

pub(crate) struct Channel {
    pub id: ChannelId,
    pub name: String,
    pub invite: Invite,
    pub first_epoch: Epoch,
    /// The epochs that were read from two complete stores.
    pub complete_epochs: RangeSet<u64>,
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
fn get_first_epoch(joined_time: Timestamp, offset: ClockOffset) -> Epoch {
    *offset.to_network_time(joined_time).open_epochs().start()
}

impl Store {
    /// Joins a channel at `now`, by the phone's clock. Joining it again under the same name changes nothing.
    pub(crate) fn add_channel(&self, name: &str, invite: &Invite, now: Timestamp) -> Result<()> {
        if !(1..=MAX_CHANNEL_NAME_BYTES).contains(&name.len()) || name.chars().any(char::is_control) {
            return Err(Error::InvalidChannelName);
        }
        self.run_transaction(|| {
            let sql = "SELECT name, name = ?1 AND secret = ?2 FROM channels WHERE name = ?1 OR secret = ?2";
            match self.query_optional(sql, (name, invite.expose_secret()), |row| Ok((row.get(0)?, row.get(1)?)))? {
                Some((_, true)) => return Ok(()),
                Some((existing_name, false)) if existing_name == name => {
                    return Err(Error::ChannelExists(existing_name));
                }
                Some((existing_name, false)) => return Err(Error::ChannelJoined(existing_name)),
                None if self.count_channels()? >= MAX_CHANNELS => {
                    return Err(Error::LimitReached { name: "MAX_CHANNELS", limit: MAX_CHANNELS });
                }
                None => {}
            }
            let first_epoch = get_first_epoch(now, self.load_clock_offset()?);
            self.execute(
                "INSERT INTO channels (name, secret, joined_local_ms, first_epoch) VALUES (?, ?, ?, ?)",
                (name, invite.expose_secret(), now.0, first_epoch.0),
            )?;
            Ok(())
        })
    }

    /// Deletes a channel and its received messages.
    pub(crate) fn remove_channel(&self, name: &str) -> Result<()> {
        self.execute("DELETE FROM channels WHERE id = ?", [self.find_channel(name)?.id.0])?;
        Ok(())
    }

    pub(crate) fn find_channel(&self, name: &str) -> Result<Channel> {
        let sql = "SELECT id, name, secret, first_epoch, complete_epochs FROM channels WHERE name = ?";
        self.query_optional(sql, [name], read_channel)?.ok_or_else(|| Error::UnknownChannel(name.into()))
    }

    pub(crate) fn count_channels(&self) -> Result<usize> {
        self.query_value("SELECT count(*) FROM channels", [])
    }

    pub(crate) fn load_channels(&self) -> Result<Vec<Channel>> {
        self.query_rows("SELECT id, name, secret, first_epoch, complete_epochs FROM channels", [], read_channel)
    }

    pub(crate) fn save_cursor(&self, channel: &Channel) -> Result<()> {
        let bounds = channel.complete_epochs.iter().flat_map(|range| [range.start, range.end]);
        let encoded: Vec<u8> = bounds.flat_map(u64::to_le_bytes).collect();
        self.execute("UPDATE channels SET complete_epochs = ? WHERE id = ?", (encoded, channel.id.0))?;
        Ok(())
    }

    /// Moves each channel's start back to where `offset` puts the join, if that is earlier.
    pub(super) fn correct_first_epochs(&self, offset: ClockOffset) -> Result<()> {
        let read_row = |row: &Row| Ok((row.get::<_, i64>(0)?, Timestamp(row.get(1)?)));
        for (id, joined_time) in self.query_rows("SELECT id, joined_local_ms FROM channels", [], read_row)? {
            let sql = "UPDATE channels SET first_epoch = ?1 WHERE id = ?2 AND first_epoch > ?1";
            self.execute(sql, (get_first_epoch(joined_time, offset).0, id))?;
        }
        Ok(())
    }
}

fn read_channel(row: &Row) -> rusqlite::Result<Channel> {
    let (bounds, _) = row.get_ref(4)?.as_blob()?.as_chunks();
    let ranges = bounds.as_chunks().0.iter().map(|&[start, end]| u64::from_le_bytes(start)..u64::from_le_bytes(end));
    Ok(Channel {
        id: ChannelId(row.get(0)?),
        name: row.get(1)?,
        invite: Invite::from_bytes(row.get(2)?),
        first_epoch: Epoch(row.get(3)?),
        complete_epochs: ranges.filter(|range| !range.is_empty()).collect(),
    })
}
