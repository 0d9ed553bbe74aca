//! The chats that take part in push: channels, the unblocked contacts with which this member has a key, and the devices' channel.

use rusqlite::{Params, ToSql};
use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroize;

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
    /// None of a group, whose records are repeated in the group.
    #[prost(bytes, tag = "3")]
    records: Vec<u8>,
}

impl Store {
    /// It omits the devices' channel while no other device is known.
    pub(super) fn list_push_chats(&self) -> Result<Vec<PushChat>> {
        self.query_push_chats("(+kind != 'devices' OR ?)", [self.has_other_devices()?])
    }

    /// Returns the chat whose row of `channels` has `value` in `column`.
    pub(super) fn find_push_chat(&self, column: &str, value: impl ToSql) -> Result<Option<PushChat>> {
        Ok(self.query_push_chats(&format!("channels.{column} = ?"), [value])?.pop())
    }

    fn query_push_chats(&self, condition: &str, parameters: impl Params) -> Result<Vec<PushChat>> {
        let sql = format!(
            "SELECT channels.id, secret, first_epoch, kind, is_muted
             FROM channels LEFT JOIN contacts ON channel_id = channels.id
             WHERE {condition} AND (+kind IN ('channel', 'devices') OR hint_key IS NOT NULL AND known_location IS NOT NULL)"
        );
        self.query_rows(&sql, parameters, |row| {
            Ok(PushChat {
                id: ChannelId(row.get(0)?),
                invite: Invite::from_bytes(row.get(1)?),
                first_epoch: Epoch(row.get(2)?),
                kind: match row.get_ref(3)?.as_str()? {
                    "channel" => ChatKind::Group,
                    "devices" => ChatKind::Devices,
                    _ => ChatKind::Contact,
                },
                is_muted: row.get(4)?,
            })
        })
    }

    pub(crate) fn set_muted(&self, name: &str, is_muted: bool) -> Result<()> {
        self.execute("UPDATE channels SET is_muted = ? WHERE id = ?", (is_muted, self.find_channel(name)?.id.0))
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
        for PushChat { id, invite, kind, is_muted, .. } in self.list_push_chats()? {
            let records = if kind == ChatKind::Group { Vec::new() } else { self.export_records(id)? };
            if is_muted || !records.is_empty() {
                exported.push(ExportedPushChat { secret: invite.expose_secret().into(), is_muted, records });
            }
        }
        Ok(exported)
    }

    /// Call it once the chats are imported, in `epoch`.
    pub(crate) fn import_push_chats(&self, exported: &[ExportedPushChat], epoch: Epoch) -> Result<()> {
        for ExportedPushChat { secret, is_muted, records } in exported {
            if let Some(chat) = self.find_push_chat("secret", secret)? {
                self.execute("UPDATE channels SET is_muted = is_muted OR ? WHERE id = ?", (is_muted, chat.id.0))?;
                self.apply_records(chat.id, epoch, records)?;
            }
        }
        Ok(())
    }
}
