//! The channels in an identity code, and the names that they get in the importing home.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use selkie_protocol::{Epoch, Timestamp};
use zeroize::{Zeroize, Zeroizing};

use super::channel_changes::ChannelRecord;
use super::channels::{decode_epochs, encode_epochs};
use super::read_marks::ReadMark;
use super::{Channel, ChannelKind, MAX_CHANNEL_NAME_BYTES, Store};
use crate::invite::InviteDate;
use crate::rollback_counts::{IMPORTED_FLAG, create_range};
use crate::{CodeError, Invite, Result};

/// The lowest number that an import appends to an ambiguous name.
const FIRST_SUFFIX: u32 = 2;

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
    /// [`ChannelRecord`] describes these two.
    #[prost(bytes, tag = "8")]
    rotations: Vec<u8>,
    #[prost(uint32, tag = "9")]
    archive_count: u32,
    /// See [`Store::load_hold`].
    #[prost(bool, tag = "16")]
    has_hold: bool,
    #[prost(bool, tag = "17")]
    has_notice: bool,
    /// See [`Store::find_unwatched_epoch`]. If it is absent, the end of `read_epochs` counts.
    #[prost(uint64, optional, tag = "18")]
    unwatched_epoch: Option<u64>,
}

impl ExportedChannel {
    pub(super) fn get_invite(&self) -> Result<Invite> {
        Ok(Invite::from_bytes(self.secret.as_slice().try_into().map_err(|_| CodeError::Malformed)?))
    }

    pub(super) fn get_date(&self, now: Timestamp) -> InviteDate {
        InviteDate { first_epoch: Epoch(self.first_epoch), invite_epoch: self.invite_epoch.map_or(now.epoch(), Epoch) }
    }

    fn to_record(&self) -> ChannelRecord {
        ChannelRecord {
            first_secret: self.secret.clone(),
            rotations: self.rotations.clone(),
            archive_count: self.archive_count,
            ..Default::default()
        }
    }

    fn get_unwatched_epoch(&self) -> Option<Epoch> {
        self.unwatched_epoch.or(decode_epochs(&self.read_epochs).last().map(|epochs| epochs.end)).map(Epoch)
    }

    pub(super) fn has_read_marks(&self) -> bool {
        !self.read_marks.is_empty()
    }
}

impl Store {
    pub(crate) fn export_channels(&self) -> Result<Vec<ExportedChannel>> {
        let export_channel = |channel| self.export_channel(channel, &self.collect_read_epochs(channel)?);
        self.query_channels("kind IN ('channel', 'archived')", [])?.iter().map(export_channel).collect()
    }

    /// Returns the epochs that an importing home need not read.
    pub(super) fn collect_read_epochs(&self, channel: &Channel) -> Result<RangeSet<u64>> {
        let mut read_epochs = channel.collect_finished_epochs();
        // The importing home then reports them too.
        channel.uncertain_epochs.iter().for_each(|epochs| read_epochs.remove(epochs.clone()));
        let sql = "SELECT epoch FROM received WHERE channel_id = ?1 AND NOT is_read
                   UNION SELECT epoch FROM received_items WHERE channel_id = ?1 AND payload IS NOT NULL";
        for epoch in self.query_rows(sql, [channel.id.0], |row| row.get::<_, u64>(0))? {
            read_epochs.remove(epoch..epoch + 1);
        }
        Ok(read_epochs)
    }

    pub(super) fn export_channel(&self, channel: &Channel, read_epochs: &RangeSet<u64>) -> Result<ExportedChannel> {
        let is_read_elsewhere = matches!(channel.kind, ChannelKind::Contact);
        let (has_hold, has_notice) = self.load_hold(channel.id)?;
        let read_end = read_epochs.last().map(|epochs| epochs.end);
        Ok(ExportedChannel {
            has_hold,
            has_notice,
            unwatched_epoch: self
                .find_unwatched_epoch(channel)?
                .map(|epoch| epoch.0)
                .filter(|&epoch| Some(epoch) != read_end),
            name: channel.name.clone(),
            secret: channel.invite.expose_secret().to_vec(),
            first_epoch: channel.first_epoch.0,
            invite_epoch: Some(channel.invite_epoch.0),
            read_epochs: if is_read_elsewhere { Vec::new() } else { encode_epochs(read_epochs) },
            read_marks: self.export_read_marks(channel.id, read_epochs)?,
            rotations: channel.rotations.encode().to_vec(),
            archive_count: channel.archive_count,
        })
    }

    /// Returns `name`, or if a chat has that, `name` with the lowest free suffix.
    pub(super) fn allocate_chat_name(&self, name: &str) -> Result<String> {
        let mut candidates =
            [name.into()].into_iter().chain((FIRST_SUFFIX..).map(|number| append_suffix(name, number)));
        loop {
            let candidate: String = candidates.next().expect("the range is unbounded");
            if self.query_value("SELECT NOT EXISTS (SELECT 1 FROM channels WHERE name = ?)", [&candidate])? {
                return Ok(candidate);
            }
        }
    }

    /// Joins the channels of an identity code. A local channel with the same secret takes the exported name.
    ///
    /// A name that has meant two channels goes to neither, and both get a numeric suffix. One may have replaced the other
    /// to exclude someone, and the home cannot know which.
    pub(crate) fn import_channels(&self, channels: &[ExportedChannel], now: Timestamp) -> Result<()> {
        let mut channels = Zeroizing::new(channels.to_vec());
        for exported in channels.iter_mut() {
            // One of the homes can have joined after a rotation.
            if let Some(local) = self.find_by_record(&exported.to_record())? {
                exported.secret = local.invite.expose_secret().into();
            }
        }
        let local_channels = self.query_channels("kind IN ('channel', 'archived', 'contact')", [])?;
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
        for ExportedChannel { name, secret, .. } in &*channels {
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
    /// A channel that this home already has keeps its own position, or the device would skip what only another has read.
    fn import_channel(&self, exported: &ExportedChannel, name: &str, now: Timestamp) -> Result<()> {
        let invite = exported.get_invite()?.with_date(exported.get_date(now));
        let secret = invite.expose_secret();
        let is_joined: bool = self.query_value("SELECT EXISTS (SELECT 1 FROM channels WHERE secret = ?)", [secret])?;
        // The migration of an old home can have left two rows with one secret.
        self.execute("UPDATE OR IGNORE channels SET name = ? WHERE secret = ?", (name, secret))?;
        self.insert_channel(name, &invite, now)?;
        let former_invite = self.find_channel(name)?.get_latest_invite().clone();
        self.merge_channel_record(&exported.to_record())?;
        let channel = self.find_channel(name)?;
        // All that is known about a new latest secret is from the code, which can be old.
        if !is_joined || *channel.get_latest_invite() != former_invite {
            self.copy_hold(&channel, channel.get_latest_invite(), (exported.has_hold, exported.has_notice))?;
            self.save_watched_epoch(channel.id, exported.get_unwatched_epoch())?;
        }
        if is_joined { Ok(()) } else { self.import_position(channel, exported) }
    }

    /// Gives the new `channel` its exported read position.
    pub(super) fn import_position(&self, mut channel: Channel, exported: &ExportedChannel) -> Result<()> {
        let read_epochs = decode_epochs(&exported.read_epochs);
        // This home lacks the messages that were read in another home, and would deliver them again.
        self.raise_rollback_counts(read_epochs.iter().map(|epochs| create_range(epochs.clone(), IMPORTED_FLAG)))?;
        self.import_read_marks(channel.id, &exported.read_marks)?;
        channel.complete_epochs.extend(read_epochs);
        self.save_cursor(&channel)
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
