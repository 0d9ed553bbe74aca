//! When records are sent.
//!
//! A device sends its record when its address in a chat changes, and signs it again every 30 days. In a group, whichever
//! member is online repeats all records before the network deletes them, and after a device has joined that cannot have read
//! them. A contact's texts repeat the device's record instead, which takes no id. Only a changed address takes one, until the
//! contact has written. A group's texts carry no record.
//!
//! A new contact also gets records of the member's other devices, which can be suspended. Their own records replace those. So does
//! a group after a rotation.
//!
//! A restored or rebuilt home lacks its own records. A missing one therefore never means that the chat has no address.

use std::time::Duration;

use selkie_protocol::push::PushAddress;
use selkie_protocol::{EPOCH_DURATION, Epoch, Timestamp, hash_parts, take_prefix};
use zeroize::Zeroizing;

use super::chats::{ChatKind, PushChat};
use super::records::{MAX_TIME_LEAD, Origin, RECORD_LIFETIME};
use crate::identity::derive_uid_key;
use crate::push::record::{RECORD_BYTES, RECORD_KIND, Record, Statement, derive_key};
use crate::store::{ChannelId, NewItem};
use crate::{Invite, MAX_ITEM_BYTES, MessageUid, Result, Store};

/// A record of this age is signed again. The new one waits as long again for a direct text or a repeat to carry it.
const REFRESH_AGE: Duration = Duration::from_secs(RECORD_LIFETIME.as_secs() / 3);
/// The least time between two repeats that joining devices can cause.
const MIN_REPEAT_EPOCHS: u64 = 2;
const DAY_MS: u64 = 86_400_000;
/// Replaces the chat's secret for the key of a device's records in the devices' channel.
const DEVICE_SCOPE: [u8; 32] = [0; 32];
/// How much of a record's key an invite code has. It only tells a member's devices apart.
const KEY_PREFIX_BYTES: usize = 4;
const OWN_KEY: &[u8] = b"own";
/// The due time of an item that leaves only with a text.
const NEVER: Timestamp = Timestamp(i64::MAX as u64);

/// A chat whose record of this device is outdated.
struct Update {
    chat: PushChat,
    statement: Statement,
    due_time: Timestamp,
}

impl Store {
    /// Queues this device's records that are due at the network time `time`, and deletes what has expired.
    pub(crate) fn share_push_address(&self, time: Timestamp, retention: Duration) -> Result<()> {
        if !self.query_value("SELECT EXISTS (SELECT 1 FROM push_device UNION ALL SELECT 1 FROM push_records)", [])? {
            return Ok(());
        }
        self.run_transaction(|| {
            self.execute("DELETE FROM push_records WHERE time_ms < ?", [(time - RECORD_LIFETIME).0])?;
            self.expire_handles(time)?;
            self.enqueue_record_updates(None, time)?;
            self.introduce_other_devices(time)?;
            self.limit_address_periods(retention)?;
            self.delete_replaced_code_addresses(time)?;
            let sql = "SELECT channel_id, record FROM push_records WHERE origin = 'device' AND seen_epoch < ?";
            let old_epoch = (time - retention / 2).epoch();
            for (id, record) in self.query_rows(sql, [old_epoch.0], |row| <(i64, Vec<u8>)>::try_from(row))? {
                if let Some(chat) = self.find_push_chat("id", id)?.filter(|chat| chat.is_direct()) {
                    let due_time = if self.renew_address_period(chat.id, time, retention)? { time } else { NEVER };
                    self.enqueue_records(&chat, &record, &[0], due_time, time)?;
                    let sql = "UPDATE push_records SET seen_epoch = ? WHERE channel_id = ? AND origin = 'device'";
                    self.execute(sql, (time.epoch().0, id))?;
                }
            }
            Ok(())
        })
    }

    /// Queues this device's changed record for the direct chat of `invite`, or for every chat.
    pub(crate) fn enqueue_record_updates(&self, invite: Option<&Invite>, time: Timestamp) -> Result<()> {
        self.list_updates(invite, time)?.iter().try_for_each(|update| {
            self.start_address_period(update.chat.id, update.statement.address, time)?;
            self.enqueue_records(&update.chat, &self.sign_record(update, time)?.0, OWN_KEY, update.due_time, time)
        })
    }

    /// Runs `delete`, which erases or archives the group of `invite`, and then queues the withdrawal of this device's record there, if the
    /// group can have one. The outbox keeps the group's secret until that is accepted.
    pub(in crate::store) fn leave_push_chat(&self, invite: &Invite, delete: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(chat) = self.find_push_chat("secret", invite.expose_secret())? else { return delete() };
        let sql = "SELECT content FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                   WHERE outbox_items.channel_secret = ? AND kind = ? AND outbox_items.replacement_key = ? AND ifnull(is_pending, TRUE)
                   ORDER BY outbox_items.sequence DESC";
        let parameters = (invite.expose_secret(), RECORD_KIND.0, OWN_KEY);
        let unsent = self.query_optional(sql, parameters, |row| Ok(Record(row.get(0)?).read_statement()))?;
        let shared = self.load_own_statement(&chat)?.filter(|shared| shared.address.is_some());
        let Some(time) = shared.iter().chain(&unsent).map(|statement| statement.time).max() else { return delete() };
        // A record that a later join signs has a later time.
        let statement = Statement { time: time + Duration::from_millis(1), first_epoch: Epoch(0), address: None };
        let update = Update { chat, statement, due_time: Timestamp(0) };
        let record = self.sign_record(&update, time)?;
        let chat = PushChat { invite: self.find_latest_invite(invite)?, ..update.chat };
        delete()?;
        let due_time = chat.invite.first_epoch().unwrap_or_default().start_time();
        self.enqueue_records(&chat, &record.0, OWN_KEY, due_time, time)
    }

    /// Makes [`Self::leave_push_chat`] withdraw what this device can have sent to the joined group `name` before `now`, if the home
    /// has no record of that.
    pub(crate) fn assume_shared_record(&self, name: &str, now: Timestamp) -> Result<()> {
        let (Some(address), Ok(channel)) = (self.load_push_address()?, self.find_joined_channel(name)) else {
            return Ok(());
        };
        let Some(chat) = self.find_push_chat("id", channel.id.0)? else { return Ok(()) };
        if self.load_own_statement(&chat)?.is_none() {
            let time = self.estimate_network_time(now)?;
            let statement = Statement { time, first_epoch: Epoch(0), address: Some(address) };
            self.sign_record(&Update { chat, statement, due_time: Timestamp(0) }, time)?;
        }
        Ok(())
    }

    fn load_own_statement(&self, chat: &PushChat) -> Result<Option<Statement>> {
        let sql = "SELECT record FROM push_records WHERE channel_id = ? AND origin = 'device'";
        self.query_optional(sql, [chat.id.0], |row| Ok(Record(row.get(0)?).read_statement()))
    }

    /// Queues the records of the member's other devices for the group `channel_id`, which has dropped them with a rotation. Each
    /// takes a message, because a common one would show that the devices have one owner.
    pub(in crate::store) fn announce_other_devices(&self, channel_id: ChannelId, now: Timestamp) -> Result<()> {
        let Some(chat) = self.list_push_chats()?.into_iter().find(|chat| chat.id == channel_id) else { return Ok(()) };
        let sql = "SELECT record FROM push_records WHERE channel_id = ? AND origin = 'member' AND address IS NOT NULL";
        let time = self.estimate_network_time(now)?;
        for record in self.query_rows(sql, [channel_id.0], |row| row.get(0).map(Record))? {
            self.enqueue_records(&chat, &record.0, &record.key(), Timestamp(0), time)?;
            self.pack_items(&chat.invite, time)?;
        }
        Ok(())
    }

    /// Deletes the accepted message `uid`, and with it the group's secret, if it is the withdrawal from a group that was left.
    pub(in crate::store) fn delete_withdrawal(&self, uid: MessageUid) -> Result<()> {
        let sql = "DELETE FROM outbox WHERE uid = ? AND channel_secret NOT IN (SELECT secret FROM channels)
                   AND EXISTS (SELECT 1 FROM outbox_items WHERE message_sequence = outbox.sequence AND kind = ?)";
        self.execute(sql, (uid.0, RECORD_KIND.0)).map(drop)
    }

    /// Records that every chat has this device's current address, without sending it.
    pub(crate) fn mark_push_address_shared(&self, time: Timestamp) -> Result<()> {
        self.list_updates(None, time)?.iter().try_for_each(|update| self.sign_record(update, time).map(drop))
    }

    /// Counts the chats for which a changed record is not queued or not accepted yet.
    pub(crate) fn count_unshared_chats(&self, time: Timestamp) -> Result<u64> {
        let sql = "SELECT DISTINCT outbox_items.channel_secret FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                   WHERE kind = ? AND outbox_items.replacement_key = ? AND due_time_ms = 0 AND ifnull(is_pending, TRUE)";
        let mut secrets: Vec<[u8; 32]> = self.query_rows(sql, (RECORD_KIND.0, OWN_KEY), |row| row.get(0))?;
        let changed = self.list_updates(None, time)?.into_iter().filter(|update| update.due_time == Timestamp(0));
        secrets.extend(changed.map(|update| *update.chat.invite.expose_secret()));
        secrets.sort_unstable();
        secrets.dedup();
        // The record of a held channel can wait for good.
        let held_secrets: Vec<[u8; 32]> =
            self.query_rows("SELECT secret FROM channels WHERE has_hold", [], |row| row.get(0))?;
        Ok(secrets.iter().filter(|secret| !held_secrets.contains(secret)).count() as u64)
    }

    fn list_updates(&self, invite: Option<&Invite>, time: Timestamp) -> Result<Vec<Update>> {
        if !self.query_value("SELECT EXISTS (SELECT 1 FROM push_device)", [])? {
            return Ok(Vec::new());
        }
        let (own_address, mut updates) = (self.load_push_address()?, Vec::new());
        let chats = match invite {
            Some(invite) => {
                Vec::from_iter(self.find_push_chat("secret", invite.expose_secret())?.filter(PushChat::is_direct))
            }
            None => self.list_push_chats()?,
        };
        for chat in chats {
            let shared = self.load_own_statement(&chat)?;
            let address: Option<PushAddress> = own_address.filter(|_| !chat.is_muted);
            let due_time = match shared {
                _ if address != shared.and_then(|shared| shared.address) => Timestamp(0),
                // The contact can have this device's address from the invite code or from another device.
                None if chat.is_muted && chat.kind == ChatKind::Contact => Timestamp(0),
                None if chat.is_muted && own_address.is_some() => Timestamp(0),
                // The clock was wrong, and the chat has refused the record.
                Some(shared) if shared.time > time + MAX_TIME_LEAD => Timestamp(0),
                Some(shared) if address.is_some() && time >= shared.time + REFRESH_AGE => shared.time + 2 * REFRESH_AGE,
                _ => continue,
            };
            let previous_time = shared.map(|shared| shared.time).filter(|&previous| previous <= time + MAX_TIME_LEAD);
            // The exact time of a refresh could be that of one of the device's texts.
            let time = if due_time > Timestamp(0) { Timestamp(time.0 - time.0 % DAY_MS) } else { time };
            let time = previous_time.map_or(time, |previous| time.max(previous + Duration::from_millis(1)));
            // Only a device's first record in a group asks for the others'.
            let first_epoch = if chat.is_direct() || shared.is_some() { Epoch(0) } else { chat.first_epoch };
            updates.push(Update { chat, statement: Statement { time, first_epoch, address }, due_time });
        }
        Ok(updates)
    }

    /// Returns the address for the invite code of `chat`, and the prefix of the key whose record replaces it. A device
    /// without push names another of the member's.
    pub(in crate::store) fn find_invite_address(&self, chat: &Invite) -> Result<(Option<PushAddress>, Vec<u8>)> {
        let device = match self.load_push_address()? {
            Some(address) => Some((derive_key(&*self.load_record_seed()?, &DEVICE_SCOPE), address)),
            None => self.list_other_devices()?.pop(),
        };
        let Some((device_key, address)) = device else { return Ok(Default::default()) };
        Ok((Some(address), derive_key(&device_key, chat.expose_secret())[..KEY_PREFIX_BYTES].into()))
    }

    /// Returns the key and address of each of the member's other devices that has push, the most recently signed last.
    pub(super) fn list_other_devices(&self) -> Result<Vec<([u8; 32], PushAddress)>> {
        let sql = "SELECT record FROM push_records WHERE channel_id = (SELECT id FROM channels WHERE kind = 'devices')
                   AND origin = 'member' ORDER BY time_ms";
        let records = self.query_rows(sql, [], |row| row.get(0).map(Record))?;
        Ok(records.iter().filter_map(|record| Some((record.key(), record.read_statement().address?))).collect())
    }

    /// Queues a record of each other device, once, for the contacts that were added on this one.
    fn introduce_other_devices(&self, time: Timestamp) -> Result<()> {
        let devices = self.list_other_devices()?;
        if devices.is_empty() {
            return Ok(());
        }
        let uid_key = derive_uid_key(self.load_registered_member()?.identity.owner_key.expose_seed());
        let sql = "UPDATE contacts SET needs_push_records = FALSE WHERE needs_push_records AND hint_key IS NOT NULL RETURNING channel_id";
        for channel_id in self.query_rows(sql, [], |row| row.get::<_, Option<i64>>(0))? {
            let Some(chat) = self.find_push_chat("id", channel_id)? else { continue };
            // It must be older than any that the device has signed itself, which can have muted the chat.
            let record_time = chat.first_epoch.start_time().max(time - 2 * REFRESH_AGE);
            for &(device_key, address) in &devices {
                let statement = Statement { time: record_time, first_epoch: Epoch(0), address: Some(address) };
                let record = Record::sign(&device_key, chat.invite.expose_secret(), &uid_key, statement);
                self.enqueue_records(&chat, &record.0, &record.key(), Timestamp(0), time)?;
            }
        }
        Ok(())
    }

    pub(super) fn load_record_seed(&self) -> Result<Zeroizing<[u8; 32]>> {
        self.query_value("SELECT record_seed FROM push_device", []).map(Zeroizing::new)
    }

    fn sign_record(&self, Update { chat, statement, .. }: &Update, time: Timestamp) -> Result<Record> {
        let seed = self.load_record_seed()?;
        let uid_key = derive_uid_key(self.load_registered_member()?.identity.owner_key.expose_seed());
        let (seed, scope) = match chat.kind {
            ChatKind::Group => (seed, chat.invite.expose_secret()),
            ChatKind::Devices => (seed, &DEVICE_SCOPE),
            // Only this member knows both, and so all of its devices can sign for this one.
            ChatKind::Contact => (Zeroizing::new(derive_key(&seed, &DEVICE_SCOPE)), chat.invite.expose_secret()),
        };
        let record = Record::sign(&seed, scope, &uid_key, *statement);
        self.save_record(chat, time.epoch(), &record, Origin::Device).map(|()| record)
    }

    fn enqueue_records(
        &self,
        chat: &PushChat,
        content: &[u8],
        key: &[u8],
        due_time: Timestamp,
        time: Timestamp,
    ) -> Result<()> {
        let nonce = take_prefix(&hash_parts(
            "selkie push item nonce v1",
            &[chat.invite.expose_secret(), content, &time.0.to_le_bytes()],
        ));
        let item = NewItem { kind: RECORD_KIND, content, due_time, replacement_key: Some(key) };
        self.enqueue_item(&chat.invite, item, nonce).map(drop)
    }

    /// Returns each group with records, and the epoch from which they need a repeat. An absent member needs the withdrawals too.
    pub(crate) fn list_repeat_epochs(&self, retention: Duration) -> Result<Vec<(ChannelId, Epoch)>> {
        let sql = "SELECT channel_id, min(seen_epoch) + iif(min(seen_epoch) < max(first_epoch) AND count(address) > 0, ?1, max(?1, ?2))
                   FROM push_records WHERE record IS NOT NULL GROUP BY channel_id";
        let parameters = (MIN_REPEAT_EPOCHS, retention.as_secs() / EPOCH_DURATION.as_secs() / 2);
        let mut epochs = self.query_rows(sql, parameters, |row| Ok((ChannelId(row.get(0)?), Epoch(row.get(1)?))))?;
        if !epochs.is_empty() {
            let groups = Vec::from_iter(
                self.list_push_chats()?.into_iter().filter(|chat| !chat.is_direct()).map(|chat| chat.id),
            );
            epochs.retain(|(id, _)| groups.contains(id));
        }
        Ok(epochs)
    }

    /// Queues all records of a group at the network time `time`.
    pub(crate) fn repeat_records(&self, channel_id: ChannelId, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let Some(chat) = self.find_push_chat("id", channel_id.0)? else { return Ok(()) };
            let records = self.export_records(channel_id)?;
            for (index, content) in (0..).zip(records.chunks(MAX_ITEM_BYTES / RECORD_BYTES * RECORD_BYTES)) {
                self.enqueue_records(&chat, content, &[index], time, time)?;
            }
            let sql = "UPDATE push_records SET seen_epoch = max(seen_epoch, ?), first_epoch = 0 WHERE channel_id = ?";
            self.execute(sql, (time.epoch().0, channel_id.0)).map(drop)
        })
    }
}
