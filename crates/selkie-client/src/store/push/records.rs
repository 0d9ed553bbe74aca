//! The records of the devices in each chat.
//!
//! No record of a group is evicted for another, so a member that invents devices can only fill the chat's free entries.

use std::ops::Range;
use std::time::Duration;

use selkie_protocol::push::PushAddress;
use selkie_protocol::{Epoch, Timestamp, hash_parts};

use super::chats::PushChat;
use crate::identity::derive_uid_key;
use crate::push::recipients::MAX_WOKEN_DEVICES;
use crate::push::record::Record;
use crate::store::ChannelId;
use crate::{Result, Store};

pub(super) const MAX_GROUP_RECORDS: usize = 1024;
/// A contact is the only writer of its records, so its oldest makes room for a new one.
const MAX_DIRECT_RECORDS: usize = 16;
/// A device that has not signed a record for this long is no longer woken.
pub(super) const RECORD_LIFETIME: Duration = Duration::from_secs(90 * 86_400);
/// How far a record's time can be after the epoch of its message.
pub(super) const MAX_TIME_LEAD: Duration = Duration::from_secs(600);

impl Store {
    /// Takes the records in `content`, which a message of `epoch` has carried. Returns whether any was new or newer.
    pub(in crate::store) fn apply_records(&self, channel_id: ChannelId, epoch: Epoch, content: &[u8]) -> Result<bool> {
        let Some(chat) = self.find_push_chat("id", channel_id.0)? else { return Ok(false) };
        // A removed member can have written the records from before the latest rotation.
        if self.find_latest_invite(&chat.invite)?.first_epoch() > Some(epoch) {
            return Ok(false);
        }
        let times = epoch.end_time() - RECORD_LIFETIME..epoch.end_time() + MAX_TIME_LEAD;
        self.merge_records(&chat, epoch, times, content)
    }

    /// Takes the authentic records in `content` that were signed within `times`, as seen in `epoch`.
    pub(super) fn merge_records(
        &self,
        chat: &PushChat,
        epoch: Epoch,
        times: Range<Timestamp>,
        content: &[u8],
    ) -> Result<bool> {
        let (channel_id, uid_keys, mut has_changed) = (chat.id, self.load_uid_keys()?, false);
        for record in content.as_chunks().0.iter().copied().map(Record) {
            let sql = "UPDATE push_records SET seen_epoch = max(seen_epoch, ?1), join_epoch = min(join_epoch, ?1)
                       WHERE channel_id = ?2 AND key = ?3 AND record = ?4";
            let is_known = self.execute(sql, (epoch.0, channel_id.0, record.key(), record.0))? > 0;
            if !is_known && self.is_record_needed(chat, &times, &record)? && record.is_authentic() {
                let is_own = uid_keys.as_chunks().0.iter().any(|key| record.is_of_member(key));
                self.save_record(chat, epoch, &record, if is_own { Origin::Member } else { Origin::Peer })?;
                has_changed = true;
            }
        }
        Ok(has_changed)
    }

    fn is_record_needed(&self, chat: &PushChat, times: &Range<Timestamp>, record: &Record) -> Result<bool> {
        let time = record.read_statement().time;
        if !times.contains(&time) {
            return Ok(false);
        }
        // A copy of this home signs with the same key, and the two would otherwise replace each other's record for ever.
        let sql = "SELECT ifnull(
                       (SELECT time_ms < ?3 AND origin != 'device' FROM push_records WHERE channel_id = ?1 AND key = ?2),
                       ?4 OR (SELECT count(*) FROM push_records WHERE channel_id = ?1) < ?5)";
        self.query_value(sql, (chat.id.0, record.key(), time.0, chat.is_direct(), MAX_GROUP_RECORDS))
    }

    pub(super) fn save_record(&self, chat: &PushChat, epoch: Epoch, record: &Record, origin: Origin) -> Result<()> {
        let statement = record.read_statement();
        let address = statement.address.map(|address| address.to_bytes());
        let sql = "INSERT INTO push_records (channel_id, key, origin, record, address, time_ms, first_epoch, seen_epoch, join_epoch)
                   VALUES (?1, ?2, ?3, ?4, ?5, ?6, min(?7, ?8), ?8, ?8)
                   ON CONFLICT DO UPDATE SET origin = ?3, record = ?4, address = ?5, time_ms = ?6, first_epoch = min(?7, ?8), seen_epoch = ?8";
        let (time_ms, first_epoch) = (statement.time.0, statement.first_epoch.0);
        self.execute(sql, (chat.id.0, record.key(), origin.name(), record.0, address, time_ms, first_epoch, epoch.0))?;
        if chat.is_direct() && origin == Origin::Peer {
            let sql = "DELETE FROM push_records WHERE channel_id = ?1 AND origin = 'peer' AND key NOT IN
                       (SELECT key FROM push_records WHERE channel_id = ?1 AND origin = 'peer' ORDER BY time_ms DESC LIMIT ?2)";
            self.execute(sql, (chat.id.0, MAX_DIRECT_RECORDS))?;
        }
        Ok(())
    }

    /// Makes the texts of a chat wake `address`, which was learned at `time` without a record.
    pub(crate) fn add_push_address(&self, channel_id: ChannelId, address: PushAddress, time: Timestamp) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO push_records (channel_id, key, origin, address, time_ms, first_epoch, seen_epoch, join_epoch)
                   VALUES (?1, ?2, 'peer', ?3, ?4, 0, ?5, ?5)";
        let key = hash_parts("selkie unsigned push address v1", &[&address.to_bytes()]);
        self.execute(sql, (channel_id.0, key, address.to_bytes(), time.0, time.epoch().0)).map(drop)
    }

    /// Returns the names of the chats with more devices than one text wakes, or without room for another record.
    pub(crate) fn list_crowded_chats(&self) -> Result<Vec<String>> {
        let sql = "SELECT name FROM push_records JOIN channels ON id = channel_id WHERE kind != 'archived' GROUP BY id
                   HAVING count(DISTINCT address) > ? OR count(*) >= ?";
        self.query_rows(sql, [MAX_WOKEN_DEVICES, MAX_GROUP_RECORDS], |row| row.get(0))
    }

    /// Returns a chat's signed records, for [`Self::apply_records`].
    pub(super) fn export_records(&self, channel_id: ChannelId) -> Result<Vec<u8>> {
        let sql =
            "SELECT record FROM push_records WHERE channel_id = ? AND record IS NOT NULL ORDER BY join_epoch, sequence";
        Ok(self.query_rows(sql, [channel_id.0], |row| row.get::<_, Vec<u8>>(0))?.concat())
    }

    /// Returns the current and former keys that recognize this member's records, 32 bytes each.
    fn load_uid_keys(&self) -> Result<zeroize::Zeroizing<Vec<u8>>> {
        let mut keys = self.load_former_uid_keys()?;
        keys.extend(*derive_uid_key(self.load_registered_member()?.identity.owner_key.expose_seed()));
        Ok(keys)
    }
}

/// Who has signed a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Device,
    /// Another device of this member, which this member's texts do not wake.
    Member,
    Peer,
}

impl Origin {
    fn name(self) -> &'static str {
        match self {
            Self::Device => "device",
            Self::Member => "member",
            Self::Peer => "peer",
        }
    }
}
