//! The chats that take part in push: channels, the unblocked contacts with which this member has a key, and the devices' channel.
//!
//! An archived channel keeps its records, for the texts that are still queued and because a return does not read them again.

use rusqlite::{Params, ToSql};
use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroize;

use crate::push::record::Record;
use crate::store::ChannelId;
use crate::{Invite, Result, Store};

pub(super) struct PushChat {
    pub id: ChannelId,
    /// See [`Channel::invite`](crate::store::Channel::invite).
    pub invite: Invite,
    pub first_epoch: Epoch,
    pub kind: ChatKind,
    pub is_muted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ChatKind {
    Group,
    Contact,
    Devices,
}

impl PushChat {
    /// Whether it has only one member to wake.
    pub fn is_direct(&self) -> bool {
        self.kind != ChatKind::Group
    }
}

/// What an identity code carries of one chat.
#[derive(prost::Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(crate) struct ExportedPushChat {
    #[prost(bytes, tag = "1")]
    secret: Vec<u8>,
    #[prost(bool, tag = "2")]
    is_muted: bool,
    #[prost(bytes, tag = "3")]
    records: Vec<u8>,
    /// The epoch since which the chat has carried all of `records`, or 0 from a release that does not state it.
    #[prost(uint64, tag = "4")]
    seen_epoch: u64,
    /// The first epoch of the latest rotation that the exporter has, or 0.
    #[prost(uint64, tag = "5")]
    rotation_epoch: u64,
}

impl Store {
    /// It omits archived channels, and the devices' channel while no other device is known.
    pub(super) fn list_push_chats(&self) -> Result<Vec<PushChat>> {
        self.query_push_chats("+kind != 'archived' AND (+kind != 'devices' OR ?)", [self.has_other_devices()?])
    }

    /// Returns the chat whose row of `channels` has `value` in `column`.
    pub(super) fn find_push_chat(&self, column: &str, value: impl ToSql) -> Result<Option<PushChat>> {
        Ok(self.query_push_chats(&format!("channels.{column} = ?"), [value])?.pop())
    }

    fn query_push_chats(&self, condition: &str, parameters: impl Params) -> Result<Vec<PushChat>> {
        let sql = format!(
            "SELECT channels.id, secret, first_epoch, kind, is_muted
             FROM channels LEFT JOIN contacts ON channel_id = channels.id
             WHERE {condition} AND (+kind IN ('channel', 'archived', 'devices') OR hint_key IS NOT NULL AND known_location IS NOT NULL)"
        );
        self.query_rows(&sql, parameters, |row| {
            Ok(PushChat {
                id: ChannelId(row.get(0)?),
                invite: Invite::from_bytes(row.get(1)?),
                first_epoch: Epoch(row.get(2)?),
                kind: match row.get_ref(3)?.as_str()? {
                    "channel" | "archived" => ChatKind::Group,
                    "devices" => ChatKind::Devices,
                    _ => ChatKind::Contact,
                },
                is_muted: row.get(4)?,
            })
        })
    }

    pub(crate) fn set_muted(&self, name: &str, is_muted: bool) -> Result<()> {
        self.execute(
            "UPDATE channels SET is_muted = ?, mute_count = mute_count + 1 WHERE id = ?",
            (is_muted, self.find_channel(name)?.id.0),
        )
        .map(drop)
    }

    pub(crate) fn list_muted_chats(&self) -> Result<Vec<String>> {
        self.query_rows("SELECT name FROM channels WHERE is_muted ORDER BY id", [], |row| row.get(0))
    }

    /// Call it once the devices' channel exists, at the network time `time`.
    pub(crate) fn export_push_chats(&self, time: Timestamp) -> Result<Vec<ExportedPushChat>> {
        // The importing device must be able to wake this one, which can be suspended before it has sent its record.
        if let Some(chat) = self.find_push_chat("kind", "devices")? {
            self.enqueue_record_updates(Some(&chat.invite), time)?;
        }
        let mut exported = Vec::new();
        for chat in self.query_push_chats("TRUE", [])? {
            exported
                .extend(Some(self.export_push_chat(&chat)?).filter(|chat| chat.is_muted || !chat.records.is_empty()));
        }
        Ok(exported)
    }

    /// Returns the records of the contact's chat with `secret` for another device, which keeps its own mute.
    pub(in crate::store) fn export_contact_records(&self, secret: &[u8]) -> Result<Option<ExportedPushChat>> {
        let exported = self.find_push_chat("secret", secret)?.map(|chat| self.export_push_chat(&chat)).transpose()?;
        Ok(exported.filter(|chat| !chat.records.is_empty()).map(|chat| ExportedPushChat { is_muted: false, ..chat }))
    }

    fn export_push_chat(&self, chat: &PushChat) -> Result<ExportedPushChat> {
        let sql = "SELECT ifnull(min(seen_epoch), 0) FROM push_records WHERE channel_id = ? AND record IS NOT NULL";
        Ok(ExportedPushChat {
            secret: chat.invite.expose_secret().into(),
            is_muted: chat.is_muted,
            records: self.export_records(chat.id)?,
            seen_epoch: self.query_value(sql, [chat.id.0])?,
            rotation_epoch: self.find_rotation_epoch(chat)?,
        })
    }

    fn find_rotation_epoch(&self, chat: &PushChat) -> Result<u64> {
        Ok(self.find_latest_invite(&chat.invite)?.first_epoch().unwrap_or_default().0)
    }

    /// Takes a `record` that a replaced database has seen in `epoch`, in its chat with `secret` and the encoded `rotations`.
    pub(in crate::store) fn restore_push_record(
        &self,
        secret: &[u8],
        rotations: &[u8],
        epoch: Epoch,
        record: &[u8],
    ) -> Result<()> {
        // A database that lacks a rotation has the records of removed members.
        let chat = self.query_push_chats("channels.secret = ? AND rotations = ?", [secret, rotations])?.pop();
        let times = Timestamp(0)..Epoch(u32::MAX.into()).start_time();
        chat.map_or(Ok(()), |chat| self.merge_records(&chat, epoch, times, record).map(drop))
    }

    /// Call it once the chats are imported. The exporter has checked the records' times, and a new home has no confirmed clock.
    pub(crate) fn import_push_chats(&self, exported: &[ExportedPushChat]) -> Result<()> {
        let times = Timestamp(0)..Epoch(u32::MAX.into()).start_time();
        for ExportedPushChat { secret, is_muted, records, seen_epoch, rotation_epoch } in exported {
            let Some(chat) = self.find_push_chat("secret", secret)? else { continue };
            self.execute("UPDATE channels SET is_muted = TRUE WHERE id = ? AND ?", (chat.id.0, is_muted))?;
            // An exporter that lacks the latest rotation has the records of removed members.
            if *rotation_epoch >= self.find_rotation_epoch(&chat)? {
                let signing_epochs =
                    records.as_chunks().0.iter().map(|&bytes| Record(bytes).read_statement().time.epoch());
                let epoch = if *seen_epoch > 0 { Epoch(*seen_epoch) } else { signing_epochs.min().unwrap_or_default() };
                self.merge_records(&chat, epoch.min(times.end.epoch()), times.clone(), records)?;
            }
        }
        Ok(())
    }
}
