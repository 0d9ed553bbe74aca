//! What remains of a channel that was left: nothing that reads it.
//!
//! Its records can still be queued for the member's other devices, or come back from them after a new join. A restored
//! backup can have the channel too.

use prost::Message;
use selkie_protocol::{Epoch, Hash, hash_parts};
use zeroize::Zeroizing;

use super::channel_changes::ChannelRecord;
use super::contacts::{UPDATE_KIND, URGENT_UPDATE_KIND};
use super::{Channel, Store};
use crate::rotation::Rotations;
use crate::{Invite, MessageUid, Result};

/// With this many, all sealed copies of a record fit one item.
const MAX_SEALED_ROTATIONS: usize = 64;

/// The part of an update for the member's devices that concerns channels. An update with a channel has nothing else.
#[derive(Message)]
#[prost(skip_debug)]
struct ChannelUpdate {
    #[prost(message, repeated, tag = "4")]
    channels: Vec<ChannelRecord>,
}

impl Store {
    /// Call it before `channel` is deleted.
    pub(super) fn record_leave(&self, channel: &Channel) -> Result<()> {
        self.delete_notices(channel)?;
        for invite in channel.list_invites() {
            let sql = "INSERT OR REPLACE INTO left_channels VALUES (?, ?)";
            self.execute(sql, (hash_secret(invite), channel.archive_count))?;
        }
        // A device of release 0.4.0 cannot read a sealed record, and would keep writing to a removed member.
        if self.has_other_devices()? { Ok(()) } else { self.seal_queued_records(channel) }
    }

    /// Encrypts the records of `channel` that wait for the member's other devices under its own secrets.
    pub(crate) fn seal_queued_records(&self, channel: &Channel) -> Result<()> {
        let sql =
            "SELECT sequence, message_sequence, content FROM outbox_items WHERE kind IN (?, ?) AND instr(content, ?)";
        let parameters = (UPDATE_KIND.0, URGENT_UPDATE_KIND.0, channel.invite.expose_secret());
        for (sequence, message_sequence, content) in
            self.query_rows(sql, parameters, |row| <(i64, Option<i64>, Vec<u8>)>::try_from(row))?
        {
            let update = ChannelUpdate::decode(&Zeroizing::new(content)[..]).unwrap_or_default();
            let [record] = &update.channels[..] else { continue };
            let update = ChannelUpdate { channels: seal_record(record, &channel.invite)? };
            self.execute("UPDATE outbox_items SET content = ? WHERE sequence = ?", (update.encode_to_vec(), sequence))?;
            self.execute("UPDATE outbox SET revision = revision + 1 WHERE sequence = ?", [message_sequence])?;
        }
        Ok(())
    }

    /// Returns the `archive_count` with which the channel of `invite` was left, and forgets it.
    pub(super) fn take_archive_count(&self, invite: &Invite) -> Result<u32> {
        let sql = "DELETE FROM left_channels WHERE digest = ? RETURNING archive_count";
        Ok(self.query_optional(sql, [hash_secret(invite)], |row| row.get(0))?.unwrap_or(0))
    }

    /// Whether this home has left `channel`, which is a row of another database, and has not joined it again.
    pub(super) fn has_left(&self, channel: &Channel) -> Result<bool> {
        for invite in channel.list_invites() {
            if self
                .query_value("SELECT EXISTS (SELECT 1 FROM left_channels WHERE digest = ?)", [hash_secret(invite)])?
            {
                return Ok(self.find_by_record(&channel.to_record())?.is_none());
            }
        }
        Ok(false)
    }

    /// Returns the content of a sealed record, if this home has its channel.
    pub(super) fn unseal_record(&self, ciphertext: &[u8]) -> Result<Option<ChannelRecord>> {
        let channels = self.query_channels("kind IN ('channel', 'archived')", [])?;
        let plaintext =
            channels.iter().flat_map(Channel::list_invites).find_map(|invite| invite.decrypt(Epoch(0), ciphertext));
        Ok(plaintext.and_then(|(_, encoded)| ChannelRecord::decode(&Zeroizing::new(encoded)[..]).ok()))
    }
}

/// Encrypts `record` for the devices that have its `first` secret, and for those that have joined with one of its last two.
fn seal_record(record: &ChannelRecord, first: &Invite) -> Result<Vec<ChannelRecord>> {
    let rotations = Rotations::decode(&record.rotations);
    let recent = ChannelRecord { rotations: rotations.encode_last(MAX_SEALED_ROTATIONS).to_vec(), ..record.clone() };
    let plaintext = Zeroizing::new(Zeroizing::new(recent).encode_to_vec());
    let keys = [first].into_iter().chain(rotations.list_invites().rev().take(2));
    let seal = |key: &Invite| key.encrypt(Epoch(0), MessageUid([0; 16]), &plaintext);
    keys.map(|key| Ok(ChannelRecord { sealed: seal(key)?.into(), ..Default::default() })).collect()
}

fn hash_secret(invite: &Invite) -> Hash {
    hash_parts("selkie left channel v1", &[invite.expose_secret()])
}
