//! Contacts. Each has a row in `channels` for its name and history, and its messages arrive through an inbox.

mod acceptances;
mod addresses;
mod copies;
mod device_keys;
mod devices;
mod inboxes;
mod incoming;
mod push;
mod recovery;
mod requests;
#[cfg(test)]
mod tests;

use prost::Message;
use rusqlite::Row;
use rusqlite::types::FromSqlError;
use selkie_protocol::{Epoch, Timestamp, hash_parts};

pub(super) use self::addresses::{ACKNOWLEDGEMENT_KIND, ADDRESS_KIND};
pub(super) use self::copies::COPY_KIND;
pub(crate) use self::devices::ExportedContacts;
pub(super) use self::devices::{UPDATE_KIND, URGENT_UPDATE_KIND};
pub(crate) use self::incoming::InboxMessage;
use super::channels::{ChannelKind, check_chat_name};
use super::{Channel, ChannelId, Store};
use crate::contact::cipher::{CodeKey, HintKey};
use crate::contact::code::{ContactCode, INVITE_LABEL, Location};
use crate::contact::record::{ContactRecord, Role, Standing, derive_contact_id};
use crate::destination::Destination;
use crate::invite::InviteDate;
use crate::{Contact, ContactState, Error, EstablishedContact, Invite, MAX_CONTACTS, Result};

const SELECT_CONTACTS: &str = "SELECT record, channel_id FROM contacts";

/// A contact's record, and its chat unless it is ignored, split or removed.
pub(super) struct StoredContact {
    record: ContactRecord,
    channel_id: Option<ChannelId>,
}

/// Returns the key of the contact's rows in the outbox.
fn get_chat(record: &ContactRecord) -> Invite {
    Invite::from_bytes(record.secret.as_slice().try_into().unwrap_or_default())
}

impl Store {
    /// Returns the code of a new invite whose chat has `secret`, or that of `name` if nobody has accepted it yet.
    pub(crate) fn invite_contact(&self, name: &str, secret: &[u8; 32], now: Timestamp) -> Result<String> {
        let location = self.require_inbox(now)?;
        let record = match self.find_contact(name) {
            Ok(record) if record.get_state() == ContactState::Invited => record,
            _ => {
                let first_epoch = self.get_current_date(now)?.first_epoch;
                let record = ContactRecord::new(Role::Inviter, secret, name, first_epoch, location);
                self.add_contact(&record).map(|()| record)?
            }
        };
        let public_key = CodeKey::derive(&record.secret).compute_public_key();
        let (push_address, record_key_prefix) = self.find_invite_address(&get_chat(&record))?;
        self.record_code_address(record.id, push_address)?;
        Ok(ContactCode { location, public_key, push_address, record_key_prefix, gateway_name_hash: None }
            .to_text(INVITE_LABEL))
    }

    /// Starts a pair with the maker of `code`, as its invitee or requester. Returns `None` if `name` is that pair already.
    pub(crate) fn use_contact_code(
        &self,
        name: &str,
        code: &ContactCode,
        role: Role,
        now: Timestamp,
    ) -> Result<Option<Invite>> {
        let location = self.require_inbox(now)?;
        let sql = "SELECT EXISTS (SELECT 1 FROM contacts WHERE code_hint_key = ?)";
        if self.is_own_location(code.location)? || self.query_value(sql, [HintKey::from_code(&code.public_key).0])? {
            return Err(Error::OwnContactCode);
        }
        // Two devices that use one code make the same contact. After its removal, they make the same next one.
        let owner_key = self.load_registered_member()?.identity.owner_key;
        let mut secret = hash_parts("selkie contact chat v1", &[owner_key.expose_seed(), &code.public_key]);
        // Anybody can make a code with the key of a published address, and a location of its own.
        let has_other_location = |record: &ContactRecord| {
            ContactCode::decode(&record.code)
                .is_some_and(|other| other.location != code.location || record.role() != role)
        };
        while let Some(stored) = self.load_contact(derive_contact_id(&secret))? {
            if role == Role::Requester && has_other_location(&stored.record) {
                secret =
                    hash_parts("selkie located contact chat v1", &[owner_key.expose_seed(), &secret, &code.location.0]);
                continue;
            }
            if let Some(channel_id) = stored.channel_id {
                let existing_name: String =
                    self.query_value("SELECT name FROM channels WHERE id = ?", [channel_id.0])?;
                return match stored.record.get_state() {
                    ContactState::Blocked => Err(Error::ContactBlocked(existing_name)),
                    _ if existing_name == name => Ok(None),
                    _ => Err(Error::ContactCodeUsed(existing_name)),
                };
            }
            secret = hash_parts("selkie next contact chat v1", &[owner_key.expose_seed(), &secret]);
        }
        let first_epoch = self.get_current_date(now)?.first_epoch;
        let record = ContactRecord::new(role, &secret, name, first_epoch, location).with_code(code);
        self.add_contact(&record)?;
        if role == Role::Invitee {
            self.announce_address(&record, now)?;
        } else {
            self.postpone_announcement(&record, now)?;
        }
        Ok(Some(get_chat(&record)))
    }

    /// Adds pairs that need no introduction. One that exists stays as it is.
    pub(crate) fn adopt_contacts(
        &self,
        contacts: impl Iterator<Item = EstablishedContact>,
        now: Timestamp,
    ) -> Result<()> {
        let (own_location, owner_key) = (self.require_inbox(now)?, self.load_registered_member()?.identity.owner_key);
        for EstablishedContact { name, pair_secret, is_inviter, address } in contacts {
            let role = if is_inviter { Role::Addressee } else { Role::Invitee };
            let secret = hash_parts("selkie adopted chat v1", &[owner_key.expose_seed(), &pair_secret]);
            let record = ContactRecord {
                pair_secret: pair_secret.into(),
                acknowledged_location: own_location.0.into(),
                ..ContactRecord::new(role, &secret, &name, Epoch(0), own_location)
            };
            if self.load_contact(record.id)?.is_none() {
                self.check_unused_name(&name)?;
                self.merge_contact(&record.with_location(&Location::new(0, address).0, 0))?;
            }
        }
        Ok(())
    }

    /// Blocks or removes the contact `name`, on all devices.
    pub(crate) fn end_contact(&self, name: &str, standing: Standing) -> Result<()> {
        let record = self.find_contact(name)?;
        match (record.standing(), standing) {
            (Standing::Split, Standing::Removed) => self.delete_unbound_chat(self.find_channel(name)?.id, &record),
            (_, Standing::Removed) if self.has_other_acceptor(&record, true)? => self.close_invite(&record),
            (_, Standing::Removed) => self.merge_and_share_urgently(&record.to_removed()),
            _ => {
                let block_epoch = self.find_unread_inbox_epoch()?.0.try_into().unwrap_or_default();
                self.merge_and_share_urgently(&ContactRecord { standing: standing.into(), block_epoch, ..record })
            }
        }
    }

    /// Returns the contacts in the order of their creation on this device.
    pub(crate) fn list_contacts(&self) -> Result<Vec<Contact>> {
        let current = self.find_current_location()?.map(|location| location.0);
        let sql =
            "SELECT record, name, known_location < ? IS TRUE FROM contacts JOIN channels ON channels.id = channel_id
                   ORDER BY channel_id";
        self.query_rows(sql, [current], |row| {
            Ok(Contact {
                name: row.get(1)?,
                state: read_record::<ContactRecord>(row)?.get_state(),
                uses_old_inbox: row.get(2)?,
            })
        })
    }

    /// Returns the chat `name`, unless it is a blocked contact.
    pub(crate) fn find_writable_chat(&self, name: &str) -> Result<Invite> {
        let Channel { invite, kind, .. } = self.find_channel(name)?;
        match kind {
            ChannelKind::Contact if self.find_contact(name)?.standing() != Standing::Open => {
                Err(Error::ContactBlocked(name.into()))
            }
            ChannelKind::Archived => Err(Error::ChannelArchived(name.into())),
            _ => Ok(invite),
        }
    }

    /// Returns where the messages of `chat` go. A blocked contact has no destination, nor has an invite before its acceptance.
    pub(crate) fn find_destination(&self, chat: &Invite) -> Result<Option<Destination>> {
        let Some(record) = self.find_chat_contact(chat)? else {
            let destination = self.find_probe_destination(chat)?;
            return destination.map_or_else(|| self.find_latest_invite(chat).map(Destination::Channel), Ok).map(Some);
        };
        let Some(key) = record.derive_sending_key().filter(|_| record.standing() == Standing::Open) else {
            return Ok(None);
        };
        let introduced = match record.get_state() {
            ContactState::Active => None,
            _ => self.find_offered_location(&record)?.and_then(|location| record.build_introduction(location)),
        };
        let (introduction, code_location) = introduced.unzip();
        let location = record.get_location().or(code_location);
        let address = location.and_then(|location| location.get_address());
        Ok(address.map(|address| Destination::from_inbox(address, key, introduction)))
    }

    /// Whether a new message of `chat` has to wait for the contact's address. A published one takes only the request.
    pub(super) fn lacks_address(&self, chat: &Invite, is_silent: bool) -> Result<bool> {
        let Some(record) = self.find_chat_contact(chat)? else { return Ok(false) };
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE channel_secret = ? AND silent_length IS NULL)";
        Ok(match record.get_state() {
            ContactState::Invited | ContactState::Blocked => true,
            ContactState::Requested => !is_silent && self.query_value(sql, [chat.expose_secret()])?,
            ContactState::Accepted | ContactState::Active => false,
        })
    }

    fn find_contact(&self, name: &str) -> Result<ContactRecord> {
        let sql = format!("{SELECT_CONTACTS} WHERE channel_id = (SELECT id FROM channels WHERE name = ?)");
        self.query_optional(&sql, [name], read_record)?.ok_or_else(|| Error::UnknownContact(name.into()))
    }

    fn find_chat_contact(&self, chat: &Invite) -> Result<Option<ContactRecord>> {
        Ok(self.load_contact(derive_contact_id(chat.expose_secret()))?.map(|stored| stored.record))
    }

    fn load_contact(&self, id: i64) -> Result<Option<StoredContact>> {
        self.query_optional(&format!("{SELECT_CONTACTS} WHERE id = ?"), [id], read_contact)
    }

    fn check_unused_name(&self, name: &str) -> Result<()> {
        check_chat_name(name)?;
        match self.find_channel(name) {
            Ok(channel) => Err(channel.kind.reject_used_name(name)),
            Err(Error::UnknownChannel(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Adds a contact that the user has named on this device.
    fn add_contact(&self, record: &ContactRecord) -> Result<()> {
        self.check_unused_name(&record.name)?;
        if self.query_value::<usize>("SELECT count(channel_id) FROM contacts", [])? >= MAX_CONTACTS {
            return Err(Error::LimitReached { name: "MAX_CONTACTS", limit: MAX_CONTACTS });
        }
        self.merge_and_share_urgently(record)?;
        self.execute("UPDATE contacts SET needs_push_records = TRUE WHERE id = ?", [record.id]).map(drop)
    }

    /// Like [`Self::merge_and_share`], for a change of who may wake the other devices.
    fn merge_and_share_urgently(&self, record: &ContactRecord) -> Result<()> {
        let Some(merged) = self.merge_contact(record)? else { return Ok(()) };
        self.share_urgent_update(&self.build_contact_update(merged)?).map(drop)
    }

    /// Merges `record` into the stored one, and brings the chat and the outbox in line. Returns the result if that is new.
    fn merge_contact(&self, record: &ContactRecord) -> Result<Option<ContactRecord>> {
        self.separate_acceptors(record)?.map_or_else(|| self.merge_record(record, None), |merged| Ok(Some(merged)))
    }

    /// Like [`Self::merge_contact`], for a record that changes no chat's pair. One that has no chat yet takes `free_chat_id`.
    fn merge_record(&self, record: &ContactRecord, free_chat_id: Option<ChannelId>) -> Result<Option<ContactRecord>> {
        let stored = self.load_contact(record.id)?;
        let (previous, channel_id) = stored.map_or((None, None), |stored| (Some(stored.record), stored.channel_id));
        let mut channel_id = channel_id.or(free_chat_id);
        let merged = previous.as_ref().unwrap_or(record).merge(record);
        if previous.as_ref() == Some(&merged) {
            return Ok(None);
        }
        if merged.has_chat() && merged.standing() != Standing::Split && channel_id.is_none() {
            let date = InviteDate { first_epoch: Epoch(merged.first_epoch), invite_epoch: Epoch(0) };
            let name = self.allocate_chat_name(&merged.name)?;
            channel_id = Some(self.insert_channel_row(&name, &get_chat(&merged), &ChannelKind::Contact, date)?);
        }
        let is_open = merged.standing() == Standing::Open;
        self.execute(
            "INSERT INTO contacts (id, record, channel_id, hint_key, code_hint_key, known_location, has_acknowledged)
             VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT (id) DO UPDATE
             SET record = ?2, channel_id = ?3, hint_key = ?4, code_hint_key = ?5, known_location = ?6, has_acknowledged = ?7",
            (
                merged.id,
                merged.encode_to_vec(),
                channel_id.filter(|_| merged.has_chat()).map(|id| id.0),
                merged.derive_receiving_key().map(|key| key.derive_hint_key().0),
                merged.derive_code_hint_key().map(|key| key.0),
                is_open.then_some(merged.get_known_location()),
                merged.has_acknowledged(),
            ),
        )?;
        if let Some(previous) = previous.as_ref().filter(|previous| !is_open && previous.standing() == Standing::Open) {
            self.replace_push_handle()?;
            self.delete_probes(&get_chat(previous))?;
        }
        if merged.is_closed || (!merged.has_chat() && merged.standing() != Standing::Ignored) {
            let sql = "UPDATE contacts SET removal_number = (SELECT ifnull(max(removal_number), 0) + 1 FROM contacts
                       WHERE removal_number IS NOT NULL) WHERE id = ?";
            self.execute(sql, [merged.id])?;
        }
        // Another device's contact can have written to an inbox after this device had closed it, and have left it since.
        if is_open && previous.as_ref().is_none_or(|previous| previous.first_own_location != merged.first_own_location)
        {
            self.reopen_inboxes(&merged.first_own_location)?;
        }
        match (previous.filter(ContactRecord::has_chat), channel_id) {
            (Some(previous), Some(id)) if !merged.has_chat() => self.delete_chat(id, &get_chat(&previous))?,
            (Some(_), _) if !is_open => self.abandon_chat_messages(&get_chat(&merged))?,
            (Some(_), _) => self.redirect_messages(&merged)?,
            (None, _) => {}
        }
        self.settle_request(&merged)?;
        Ok(Some(merged))
    }

    /// Ends the pending messages of a blocked contact as unconfirmed.
    fn abandon_chat_messages(&self, chat: &Invite) -> Result<()> {
        self.stop_uploads(
            "channel_secret = ?",
            [chat.expose_secret()],
            crate::StopReason::UploadFailed,
            "the contact was blocked",
        )?;
        let sql = "UPDATE outbox SET is_pending = FALSE, is_held = FALSE, is_waiting = FALSE, epoch = NULL
                   WHERE channel_secret = ? AND (is_pending OR is_held)";
        self.execute(sql, [chat.expose_secret()])?;
        let sql = "UPDATE outbox SET payload = x'', location = NULL, awaits_erasure = FALSE
                   WHERE awaits_erasure AND channel_secret = ?";
        self.execute(sql, [chat.expose_secret()])?;
        self.erase_items("channel_secret = ? AND inbox_location IS NOT NULL", [chat.expose_secret()])?;
        let is_waiting = "channel_secret = ? AND message_sequence IS NULL";
        self.abandon_items(is_waiting, [chat.expose_secret()])?;
        self.execute(&format!("DELETE FROM outbox_items WHERE {is_waiting}"), [chat.expose_secret()]).map(drop)
    }

    /// Does what is due for the contacts, once the phone has read all that it can. Returns whether the channels or the
    /// outbox may have changed.
    pub(crate) fn maintain_contacts(&self, network: &selkie_protocol::Network, now: Timestamp) -> Result<bool> {
        self.run_transaction(|| {
            let has_bound = self.bind_acceptances(network, now)?;
            let has_asked = self.resynchronize_devices(network, now)? | self.announce_device_key()?;
            self.erase_direct_texts(network, now)?;
            let has_announced = self.repeat_announcements(network, now)?;
            let has_acknowledged = self.enqueue_acknowledgements(self.estimate_network_time(now)?.epoch())?;
            let has_repaired = self.repair_pairs(network, now)?;
            if self
                .find_device_channel()?
                .map_or(Ok(None), |channel| self.find_open_gap(&channel, network, now))?
                .is_none()
            {
                self.confirm_publications()?;
            }
            let has_queued = has_bound || has_asked || has_announced || has_acknowledged || has_repaired;
            Ok(self.update_open_inboxes(network, now)? || has_queued)
        })
    }
}

/// Reads a row that starts with the column `record`.
fn read_record<T: Message + Default>(row: &Row) -> rusqlite::Result<T> {
    Ok(T::decode(row.get_ref(0)?.as_blob()?).map_err(FromSqlError::other)?)
}

fn read_contact(row: &Row) -> rusqlite::Result<StoredContact> {
    Ok(StoredContact { record: read_record(row)?, channel_id: row.get::<_, Option<i64>>(1)?.map(ChannelId) })
}
