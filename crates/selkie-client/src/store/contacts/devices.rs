//! Keeps the contacts of a member's devices equal.
//!
//! The devices share a hidden channel. Every home reads it and writes its changes to it, because nothing tells a home that it was
//! copied. Unlike an inbox it never changes, so a device that was absent for any time finds the others there, and no contact can
//! flood it or see when it is used. Only the copies of sent texts wait until another device is known.

use std::collections::BTreeMap;

use prost::Message;
use rangemap::RangeSet;
use selkie_protocol::{ADMISSION_LIMIT, Epoch, Network, Timestamp};
use zeroize::Zeroize;

use super::copies::COPY_KIND;
use super::read_record;
use crate::contact::code::ContactCode;
use crate::contact::record::{ContactRecord, InboxRecord, Standing};
use crate::invite::InviteDate;
use crate::store::channel_changes::ChannelRecord;
use crate::store::channels::{ChannelKind, check_chat_name};
use crate::store::push::ExportedPushChat;
use crate::store::{Channel, ChannelId, DeviceNumber, ExportedChannel, ReceivedItem, Store};
use crate::{CodeError, ItemKind, MAX_CHANNEL_NAME_BYTES, MAX_ITEM_BYTES, MessageUid, Result, StopReason};

/// A [`DeviceUpdate`].
pub const UPDATE_KIND: ItemKind = ItemKind(18);
/// A [`DeviceUpdate`] that wakes the other devices, because it changes what their pushes may show.
pub const URGENT_UPDATE_KIND: ItemKind = ItemKind(20);
/// How many of the latest removals accompany a contact's record.
const MAX_SHARED_REMOVALS: usize = 8;

#[derive(Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(super) struct DeviceUpdate {
    #[prost(message, repeated, tag = "1")]
    pub contacts: Vec<ContactRecord>,
    #[prost(message, repeated, tag = "2")]
    pub inboxes: Vec<InboxRecord>,
    /// The sender has missed updates, and asks for all records.
    #[prost(bool, tag = "3")]
    pub requests_all: bool,
    #[prost(message, repeated, tag = "4")]
    pub channels: Vec<ChannelRecord>,
    /// How to wake `contacts`, for a device that has missed their own records.
    #[prost(message, repeated, tag = "5")]
    pub push_chats: Vec<ExportedPushChat>,
    /// See [`super::device_keys`].
    #[prost(bytes, repeated, tag = "6")]
    pub device_keys: Vec<Vec<u8>>,
    /// The messages that the sender has stopped after it had written them to a backup.
    #[prost(bytes, repeated, tag = "7")]
    pub stopped_uids: Vec<Vec<u8>>,
}

/// The part of an identity code that concerns contacts.
#[derive(Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(crate) struct ExportedContacts {
    #[prost(message, required, tag = "1")]
    records: DeviceUpdate,
    #[prost(message, required, tag = "2")]
    device_channel: ExportedChannel,
    /// The read positions of the inboxes, and the read marks of the contacts.
    #[prost(message, repeated, tag = "3")]
    positions: Vec<ExportedChannel>,
    #[prost(message, repeated, tag = "4")]
    inbox_ends: Vec<InboxEnd>,
    /// That of the exporting device. See [`DeviceNumber::AdmissionSlot`].
    #[prost(uint32, optional, tag = "8")]
    admission_slot: Option<u32>,
    /// For the importing device. See [`super::device_keys`].
    #[prost(bytes, tag = "9")]
    device_secret: Vec<u8>,
}

/// An inbox that no contact writes to from `end_epoch` on. Another device's contact can reopen it, so it is no part of the record.
#[derive(Message, Clone, Zeroize)]
#[prost(skip_debug)]
struct InboxEnd {
    #[prost(bytes, tag = "1")]
    location: Vec<u8>,
    #[prost(uint32, tag = "2")]
    end_epoch: u32,
}

impl Store {
    pub(in crate::store) fn find_device_channel(&self) -> Result<Option<Channel>> {
        Ok(self.query_channels("kind = 'devices'", [])?.pop())
    }

    pub(crate) fn has_other_devices(&self) -> Result<bool> {
        self.query_value("SELECT has_other_devices FROM device", [])
    }

    /// Returns the devices' channel if another device, or the original of this home, may have written to it.
    pub(crate) fn find_shared_device_channel(&self) -> Result<Option<ChannelId>> {
        let sql =
            "SELECT id FROM channels, device WHERE kind = 'devices' AND (has_other_devices OR needs_linking OR ?)";
        self.query_optional(sql, [self.has_restored_messages()?], |row| row.get(0).map(ChannelId))
    }

    /// Makes this device exchange copies too with the member's others, from `start_time` on.
    pub(crate) fn link_devices(&self, start_time: Timestamp) -> Result<()> {
        self.add_device_channel(InviteDate::new(Some(start_time), start_time))?;
        self.record_other_devices().map(drop)
    }

    /// Returns whether this home knew of none before.
    fn record_other_devices(&self) -> Result<bool> {
        Ok(self.execute("UPDATE device SET has_other_devices = TRUE WHERE NOT has_other_devices", [])? > 0)
    }

    /// Adds the devices' channel to a member's database that may have a copy. It is read from the first use of the network on.
    pub(crate) fn follow_devices(&self, now: Timestamp) -> Result<()> {
        if !self.may_have_copy()
            || (self.find_device_channel()?.is_some() && self.find_inherited_secret()?.is_some())
            || self.load_registered_member().is_err()
        {
            return Ok(());
        }
        let first_time: Option<u64> = self.query_value("SELECT first_verified_time_ms FROM device", [])?;
        let date = InviteDate::new(first_time.map(Timestamp), self.estimate_network_time(now)?);
        self.run_transaction(|| {
            self.find_device_channel()?.is_none().then(|| self.add_device_channel(date)).transpose()?;
            // Every backup has it, also one from before the first export.
            self.load_inherited_key().map(drop)
        })
    }

    /// The secret is derived, so that every copy of a home finds the others.
    pub(super) fn add_device_channel(&self, date: InviteDate) -> Result<ChannelId> {
        let derived = self.load_registered_member()?.identity.derive_device_channel();
        let invite = self.find_device_channel()?.map_or(derived, |channel| channel.invite);
        self.merge_hidden_channel(&invite, &ChannelKind::Devices, date)
    }

    /// Merges a change that this device has made or found, and tells the others. Returns whether it was new.
    pub(super) fn merge_and_share(&self, record: &ContactRecord) -> Result<bool> {
        let Some(merged) = self.merge_contact(record)? else { return Ok(false) };
        self.share_record(merged).map(|()| true)
    }

    pub(super) fn share_record(&self, record: ContactRecord) -> Result<()> {
        let key = record.id.to_le_bytes();
        self.share_update(&self.build_contact_update(record)?, Some(&key))
    }

    /// Returns an update with `record`. It starts with the latest removals, because it can overtake the one that has freed its name.
    pub(super) fn build_contact_update(&self, record: ContactRecord) -> Result<DeviceUpdate> {
        let sql = "SELECT record FROM contacts WHERE removal_number IS NOT NULL AND id != ? ORDER BY removal_number DESC LIMIT ?";
        let limit = if record.has_chat() { MAX_SHARED_REMOVALS } else { 0 };
        let removals = self.query_rows(sql, (record.id, limit), read_record)?;
        Ok(DeviceUpdate { contacts: removals.into_iter().rev().chain([record]).collect(), ..Default::default() })
    }

    pub(super) fn share_update(&self, update: &DeviceUpdate, replacement_key: Option<&[u8]>) -> Result<()> {
        let Some(channel) = self.find_device_channel()? else { return Ok(()) };
        self.enqueue_contact_item(&channel.invite, UPDATE_KIND, &update.encode_to_vec(), replacement_key).map(drop)
    }

    pub(super) fn share_urgent_update(&self, update: &DeviceUpdate) -> Result<Option<MessageUid>> {
        let Some(channel) = self.find_device_channel()? else { return Ok(None) };
        self.enqueue_contact_item(&channel.invite, URGENT_UPDATE_KIND, &update.encode_to_vec(), None).map(Some)
    }

    /// Tells a restored backup not to send `uid`.
    pub(in crate::store) fn share_stop(&self, uid: MessageUid) -> Result<()> {
        self.share_update(&DeviceUpdate { stopped_uids: vec![uid.0.into()], ..Default::default() }, None)
    }

    /// Tells the other devices of a rotation or an archiving of `channel`.
    pub(in crate::store) fn share_channel(&self, channel: &Channel) -> Result<()> {
        self.share_urgent_update(&DeviceUpdate { channels: vec![channel.to_record()], ..Default::default() }).map(drop)
    }

    fn load_all_records(&self) -> Result<DeviceUpdate> {
        let sql =
            "SELECT record, name FROM contacts LEFT JOIN channels ON channels.id = channel_id ORDER BY channel_id";
        let contacts = self.query_rows(sql, [], |row| {
            let record: ContactRecord = read_record(row)?;
            // A device that lacks the chat takes this one's name for it. The others keep theirs.
            let name = row.get::<_, Option<String>>(1)?.unwrap_or(record.name);
            Ok(ContactRecord { name, code: ContactCode::remove_oversized_field(record.code), ..record })
        })?;
        Ok(DeviceUpdate { contacts, inboxes: self.load_inbox_records("TRUE")?, ..Default::default() })
    }

    fn share_all_records(&self) -> Result<()> {
        let DeviceUpdate { contacts, inboxes, .. } = self.load_all_records()?;
        let inbox_updates =
            inboxes.into_iter().map(|inbox| DeviceUpdate { inboxes: vec![inbox], ..Default::default() });
        let add_push_chat = |record: ContactRecord| Ok((self.export_contact_records(&record.secret)?, record));
        let contact_updates = pack_contacts(contacts.into_iter().map(add_push_chat).collect::<Result<_>>()?);
        let channel_updates = (self.list_channel_records()?.into_iter())
            .map(|record| DeviceUpdate { channels: vec![record], ..Default::default() });
        let mut updates = (0u32..).zip(inbox_updates.chain(contact_updates).chain(channel_updates));
        updates.try_for_each(|(index, update)| self.share_update(&update, Some(&index.to_le_bytes())))?;
        self.repeat_device_key()
    }

    /// Whether a part of the devices' channel has expired unread since the last exchange of all records.
    pub(super) fn has_expired_updates(&self, network: &Network) -> Result<bool> {
        let Some(channel) = self.find_device_channel()? else { return Ok(false) };
        let start_epoch = channel.dismissed_end_epoch.max(Epoch(network.file.first_epoch));
        Ok(!channel.list_unread_gaps(start_epoch..self.get_expiry_end(network)?).is_empty())
    }

    /// Exchanges all records if a part of the devices' channel has expired unread, or this home has found that
    /// it is one of several. Returns whether it did.
    pub(super) fn resynchronize_devices(&self, network: &Network, now: Timestamp) -> Result<bool> {
        let Some(channel) = self.find_device_channel()? else { return Ok(false) };
        let end_epoch = self.get_expiry_end(network)?;
        let is_new_device = self.execute("UPDATE device SET needs_linking = FALSE WHERE needs_linking", [])? > 0;
        let has_expired_gap = self.has_expired_updates(network)?;
        if !has_expired_gap && channel.uncertain_epochs.is_empty() && !is_new_device {
            return Ok(false);
        }
        if is_new_device && self.record_other_devices()? {
            self.copy_recent_texts(end_epoch)?;
        }
        if has_expired_gap {
            self.schedule_inbox_change(is_new_device, network, now)?;
        }
        let sql = "UPDATE channels SET dismissed_end_epoch = ?, uncertain_epochs = x'' WHERE id = ?";
        self.execute(sql, (end_epoch.0, channel.id.0))?;
        self.share_update(&DeviceUpdate { requests_all: true, ..Default::default() }, Some(b""))?;
        self.share_all_records().map(|()| true)
    }

    /// Takes an update or a copy, if it is from the devices' channel.
    pub(in crate::store) fn apply_device_item(&self, received: &ReceivedItem, now: Timestamp) -> Result<bool> {
        let ReceivedItem { channel_id, item, .. } = received;
        if self.find_device_channel()?.is_none_or(|channel| channel.id != *channel_id) {
            return Ok(false);
        }
        let is_foreign =
            self.query_value("SELECT NOT EXISTS (SELECT 1 FROM outbox_items WHERE uid = ?)", [item.uid.0])?;
        let sql = "UPDATE device SET needs_linking = TRUE WHERE NOT has_other_devices";
        let has_found_device = is_foreign && self.execute(sql, [])? > 0;
        if item.kind == COPY_KIND {
            return self.receive_copy(&item.content).map(|()| has_found_device);
        }
        if item.kind == URGENT_UPDATE_KIND {
            self.record_urgent_update(item.uid)?;
        }
        let Some(update) = DeviceUpdate::decode(&item.content[..]).ok().filter(DeviceUpdate::is_valid) else {
            return Ok(false);
        };
        let is_asked = update.requests_all && is_foreign;
        let has_changed = self.merge_update(&update, now)?;
        if !update.inboxes.is_empty() {
            self.republish_addresses(received.epoch)?;
        }
        if is_foreign && update.inboxes.iter().any(|inbox| !inbox.is_published) {
            self.cancel_inbox_change()?;
        }
        // These texts are from after the block, and have overtaken it.
        for record in update.contacts.iter().filter(|record| record.standing() == Standing::Blocked) {
            if let Some(chat_id) = self.load_contact(record.id)?.and_then(|stored| stored.channel_id) {
                self.discard_unread_texts(chat_id, &(received.epoch.next().0..i64::MAX.cast_unsigned()))?;
            }
        }
        if is_asked {
            self.share_all_records()?;
        }
        Ok(has_changed || is_asked || has_found_device)
    }

    /// Returns whether `update` may have had anything new.
    fn merge_update(&self, update: &DeviceUpdate, now: Timestamp) -> Result<bool> {
        let (previous_location, time) = (self.find_current_location()?, self.estimate_network_time(now)?);
        update.inboxes.iter().try_for_each(|inbox| self.merge_inbox(inbox).map(drop))?;
        update.device_keys.iter().try_for_each(|public_key| self.insert_device_key(public_key, true))?;
        let mut has_new_contact = false;
        for record in &update.contacts {
            if let Some(merged) = self.merge_contact(record)? {
                // The device that has made the change tells the contact.
                self.postpone_announcement(&merged, now)?;
                has_new_contact = true;
            }
        }
        if self.find_current_location()? != previous_location {
            // A home that was read-only at its export has not recorded that, and learns of this device from any update.
            if previous_location.is_none() {
                self.share_update(&DeviceUpdate::default(), None)?;
            }
            self.execute("UPDATE contacts SET announcement_time_ms = ? WHERE has_acknowledged", [time.0])?;
        }
        self.enforce_exclusions()?;
        self.import_push_chats(&update.push_chats)?;
        if has_new_contact {
            self.retry_held_messages(now)?;
        }
        let mut has_changed = has_new_contact || !update.inboxes.is_empty();
        for record in &update.channels {
            has_changed |= self.merge_device_record(record)?;
        }
        for uid in update.stopped_uids.iter().filter_map(|uid| uid[..].try_into().ok()) {
            has_changed |= self.repeat_stop(MessageUid(uid), StopReason::ExpiredInFlight, true)?;
        }
        Ok(has_changed)
    }

    /// Merges the contacts and inboxes of the `home` whose database this backup replaces.
    pub(in crate::store) fn merge_contacts_of(&self, home: &Store) -> Result<()> {
        self.merge_update(&home.load_all_records()?, Timestamp(0)).map(drop)
    }

    /// Returns the contacts for an identity code, and links this device to those that import it.
    pub(crate) fn export_contacts(&self, network: &Network, now: Timestamp) -> Result<ExportedContacts> {
        let device_channel = self.load_channel(self.add_device_channel(self.get_current_date(now)?)?)?;
        let (device_keys, device_secret) = self.export_device_keys()?;
        self.record_other_devices()?;
        // The importing home reads each epoch again in which something is unread or held.
        let sql = "SELECT epoch FROM received WHERE NOT is_read AND channel_id IN (SELECT channel_id FROM contacts)
                   UNION SELECT epoch FROM received_items WHERE payload IS NOT NULL AND channel_id IN (SELECT channel_id FROM contacts)
                   UNION SELECT epoch FROM held_messages";
        let unread_epochs: Vec<u64> = self.query_rows(sql, [], |row| row.get(0))?;
        // A request's text keeps its epoch at the published address. After a withdrawal, only its later repeat is readable.
        let sql = "SELECT min(epoch) FROM received JOIN channels ON channels.id = channel_id
                   WHERE NOT is_read AND kind = 'contact' AND epoch <= first_epoch AND EXISTS (SELECT 1 FROM inboxes WHERE is_published)";
        let request_epochs = self.query_value::<Option<u64>>(sql, [])?.map(|epoch| epoch..u64::MAX);
        let mut positions = Vec::new();
        for inbox in self.query_channels("id IN (SELECT channel_id FROM inboxes)", [])? {
            let mut read_epochs = self.collect_read_epochs(&inbox)?;
            let unread_ranges = unread_epochs.iter().map(|&epoch| epoch..epoch + 1).chain(request_epochs.clone());
            unread_ranges.chain(self.list_skipped_epochs(inbox.id)?).for_each(|epochs| read_epochs.remove(epochs));
            positions.push(self.export_channel(&inbox, &read_epochs)?);
        }
        // A copy can arrive long after its text's epoch, so the device channel starts again at the oldest unread text.
        let sql = "SELECT min(epoch) FROM (SELECT epoch FROM received WHERE is_own AND NOT is_read
                   AND channel_id IN (SELECT channel_id FROM contacts) UNION ALL SELECT epoch FROM copy_parts)";
        let mut copied_epochs = device_channel.collect_finished_epochs();
        if let Some(epoch) = self.query_value::<Option<u64>>(sql, [])? {
            copied_epochs.remove(epoch.saturating_sub(1)..u64::MAX);
        }
        // A text can arrive again through another inbox or as a copy, so all retained ones keep their marks.
        let expired_epochs = RangeSet::from_iter(Some(0..self.get_expiry_end(network)?.0.max(1)));
        for contact in self.query_channels("kind = 'contact'", [])? {
            positions
                .extend(Some(self.export_channel(&contact, &expired_epochs)?).filter(ExportedChannel::has_read_marks));
        }
        let device_channel = self.export_channel(&device_channel, &copied_epochs)?;
        let sql = "SELECT location, end_epoch FROM inboxes WHERE end_epoch IS NOT NULL";
        let inbox_ends =
            self.query_rows(sql, [], |row| Ok(InboxEnd { location: row.get(0)?, end_epoch: row.get(1)? }))?;
        let admission_slot = self.load_number::<Option<u32>>(DeviceNumber::AdmissionSlot)?.or(Some(0));
        self.save_number(DeviceNumber::AdmissionSlot, admission_slot)?;
        Ok(ExportedContacts {
            records: DeviceUpdate { device_keys, ..self.load_all_records()? },
            device_secret,
            device_channel,
            positions,
            inbox_ends,
            admission_slot,
        })
    }

    /// Merges the contacts of an identity code. A home that has contacts reads all inboxes itself, also new ones, because those
    /// carry the texts of its contacts too.
    pub(crate) fn import_contacts(&self, exported: &ExportedContacts, now: Timestamp) -> Result<()> {
        if !exported.records.is_valid() {
            return Err(CodeError::Malformed.into());
        }
        let last_id: i64 = self.query_value("SELECT ifnull(max(id), 0) FROM channels", [])?;
        let has_contacts = self.find_current_location()?.is_some();
        let device_channel = &exported.device_channel;
        self.merge_hidden_channel(&device_channel.get_invite()?, &ChannelKind::Devices, device_channel.get_date(now))?;
        self.record_other_devices()?;
        // A home that has used a slot keeps it, because the code can be its own, or from a device that has imported its code.
        if self.load_number::<Option<u32>>(DeviceNumber::AdmissionSlot)?.is_none() {
            let next_slot = exported.admission_slot.map(|slot| slot.wrapping_add(1) % u32::from(ADMISSION_LIMIT));
            self.save_number(DeviceNumber::AdmissionSlot, next_slot)?;
        }
        if let Ok(secret) = exported.device_secret[..].try_into() {
            self.adopt_inherited_secret(secret)?;
        }
        self.merge_update(&exported.resolve_names(), now)?;
        for InboxEnd { location, end_epoch } in &exported.inbox_ends {
            let sql = "UPDATE inboxes SET end_epoch = ? WHERE location = ? AND channel_id > ? AND NOT is_published";
            self.execute(sql, (end_epoch, location, last_id))?;
        }
        for position in exported.positions.iter().chain([device_channel]) {
            let condition = "secret = ? AND id > ? AND NOT (? AND id IN (SELECT channel_id FROM inboxes))";
            if let Some(channel) = self.query_channels(condition, (&position.secret, last_id, has_contacts))?.pop() {
                self.import_position(channel, position)?;
            }
        }
        // A restored backup can have contacts that the other devices lack.
        if has_contacts { self.share_all_records() } else { Ok(()) }
    }
}

/// Returns updates with all `records`, each of which fits one item.
fn pack_contacts(records: Vec<(Option<ExportedPushChat>, ContactRecord)>) -> Vec<DeviceUpdate> {
    let (mut updates, mut free_bytes) = (Vec::<DeviceUpdate>::new(), 0);
    for (push_chat, record) in records {
        let record_bytes = prost::encoding::message::encoded_len(1, &record)
            + prost::encoding::message::encoded_len_repeated(5, push_chat.as_slice());
        if record_bytes > free_bytes {
            updates.push(DeviceUpdate::default());
            free_bytes = MAX_ITEM_BYTES;
        }
        free_bytes = free_bytes.saturating_sub(record_bytes);
        let update = updates.last_mut().expect("the first record adds an update");
        update.contacts.push(record);
        update.push_chats.extend(push_chat);
    }
    updates
}

impl ExportedContacts {
    /// Returns the records with the exporting device's names. A code of release 0.4.0 has those only for chats with read marks.
    /// A name that two of its records claim goes to neither, and nor does a suffix that the exporting device can have used.
    fn resolve_names(&self) -> DeviceUpdate {
        let names = BTreeMap::from_iter(self.positions.iter().map(|position| (&position.secret, &position.name)));
        let (mut update, mut claims) = (self.records.clone(), BTreeMap::<_, Vec<_>>::new());
        for record in
            update.contacts.iter_mut().filter(|record| matches!(record.standing(), Standing::Open | Standing::Blocked))
        {
            let name = names.get(&record.secret).filter(|name| check_chat_name(name).is_ok());
            record.name = name.map_or(&record.name, |name| name).clone();
            claims.entry(record.name.clone()).or_default().push(record);
        }
        for (name, records) in claims.into_iter().filter(|(_, records)| records.len() > 1) {
            let name = &name[..name.floor_char_boundary(MAX_CHANNEL_NAME_BYTES - "-8192".len())];
            (records.len() + 1..).zip(records).for_each(|(number, record)| record.name = format!("{name}-{number}"));
        }
        update
    }
}

impl DeviceUpdate {
    fn is_valid(&self) -> bool {
        let has_valid_name = |record: &ContactRecord| !record.has_chat() || check_chat_name(&record.name).is_ok();
        self.contacts.iter().all(|record| record.is_valid() && has_valid_name(record))
            && self.inboxes.iter().all(|record| {
                record.secret.len() == 32 && record.push_seed.len() == if record.is_published { 32 } else { 0 }
            })
    }
}
