//! Repairs a pair after one side has lost what it had acknowledged, as a restored backup or a long absent device has.
//!
//! | That side lacks | Remedy |
//! |---|---|
//! | The contact's current inbox | The contact *reminds* it, with a text if there is one |
//! | The key of an accepted invite | An invitee whose texts get no answer introduces itself again |
//! | Its own current inbox | It moves to a new one, and the contacts resupply their texts |
//! | Both current inboxes | A contact whose texts get no answer sends a reminder to each of its earlier inboxes |
//!
//! The messages after a missing answer are *probes*. Probe 0 is the introduction, and probe `i` goes to `announcements[i]`.

use std::time::Duration;

use selkie_protocol::{Epoch, Network, Timestamp, hash_parts, take_prefix};

use super::addresses::ADDRESS_KIND;
use super::{get_chat, read_record};
use crate::contact::code::Location;
use crate::contact::record::{ContactRecord, MAX_ANNOUNCEMENTS, Role, Standing};
use crate::destination::Destination;
use crate::store::{NewItem, Store};
use crate::{Error, Invite, Result};

/// A reminder that no text has carried for this many retention periods takes an id. The contact then still has its texts.
const REMINDER_DELAY_FACTOR: u32 = 3;

/// Returns the key of the outbox's rows for the probe `index` of `chat`, or the reverse. They carry nothing else, because their
/// inbox is usually closed.
fn toggle_probe_chat(chat: &Invite, index: usize) -> Invite {
    Invite::from_bytes(chat.expose_secret().map(|byte| byte ^ !(index as u8)))
}

/// Returns the indexes of the probes that can reach an outdated copy of the contact's home.
fn list_probes(record: &ContactRecord) -> Vec<usize> {
    let is_invitee = record.role() == Role::Invitee && record.has_acknowledged() && !record.code.is_empty();
    let has_moved = record.first_own_location < record.acknowledged_location;
    // The introduction reaches the code's inbox, whose announcement has the epoch 0.
    let is_needed = |index: usize| has_moved && !(is_invitee && record.announcements[index].epoch == 0);
    is_invitee
        .then_some(0)
        .into_iter()
        .chain((1..record.announcements.len()).filter(|&index| is_needed(index)))
        .collect()
}

impl Store {
    /// Applies the remedies that are due. Returns whether the channels or the outbox may have changed.
    pub(super) fn repair_pairs(&self, network: &Network, now: Timestamp) -> Result<bool> {
        let (time, retention) = (self.estimate_network_time(now)?, network.parameters().retention());
        let has_moved = self.replace_outdated_inbox(time, now)?;
        let has_reminded = self.enqueue_reminders(time, retention)?;
        Ok(self.enqueue_probes((time - retention / 2).epoch())? || has_moved || has_reminded)
    }

    /// Moves a restored backup that is older than the retention to a new inbox, and returns whether it was one. Call it once the
    /// retained part of the devices' channel is read.
    pub(crate) fn repair_old_backup(&self, network: &Network, now: Timestamp) -> Result<bool> {
        if !self.query_value::<bool>("SELECT needs_linking FROM device", [])? || !self.has_expired_updates(network)? {
            return Ok(false);
        }
        self.run_transaction(|| {
            self.resynchronize_devices(network, now)?;
            self.replace_outdated_inbox(self.estimate_network_time(now)?, now).map(|_| true)
        })
    }

    /// Queues the current inbox twice in each `retention` for the contacts that have acknowledged it, and had an older one.
    fn enqueue_reminders(&self, time: Timestamp, retention: Duration) -> Result<bool> {
        let has_moved: bool = self.query_value("SELECT count(*) > 1 FROM inboxes WHERE NOT is_published", [])?;
        let Some(current) = self.find_shared_location()?.filter(|_| has_moved) else { return Ok(false) };
        let sql = "UPDATE contacts SET announcement_time_ms = ? WHERE known_location = ? AND has_acknowledged
                   AND +hint_key IS NOT NULL AND announcement_time_ms <= ? RETURNING record";
        let mut records: Vec<ContactRecord> =
            self.query_rows(sql, (time.0, current.0, (time - retention / 2).0), read_record)?;
        records.retain(|record| record.first_own_location[..] < current.0[..]);
        let (content, due_time) = (&[current.0; 2].concat(), time + retention * REMINDER_DELAY_FACTOR);
        for record in &records {
            let nonce = take_prefix(&hash_parts("selkie reminder nonce v1", &[&record.secret, &time.0.to_le_bytes()]));
            let item = NewItem { kind: ADDRESS_KIND, content, due_time, replacement_key: Some(b"") };
            self.enqueue_item(&get_chat(record), item, nonce)?;
        }
        Ok(!records.is_empty())
    }

    /// Notes that the network has accepted a text to the contact of `record` in `epoch`.
    pub(super) fn record_sent_text(&self, record: &ContactRecord, epoch: Epoch) -> Result<()> {
        if list_probes(record).is_empty() {
            return Ok(());
        }
        let sql = "UPDATE contacts SET last_sent_epoch = ?1, unanswered_epoch = ifnull(unanswered_epoch, ?1)
                   WHERE id = ?2 AND (last_sent_epoch != ?1 OR unanswered_epoch IS NULL)";
        self.execute(sql, (epoch.0, record.id)).map(drop)
    }

    /// Notes that the contact of `record` had the pair's key in `epoch`.
    pub(super) fn record_answer(&self, record: &ContactRecord, epoch: Epoch) -> Result<()> {
        let sql = "UPDATE contacts SET unanswered_epoch = NULL WHERE id = ? AND unanswered_epoch IS NOT NULL AND last_sent_epoch <= ?";
        self.execute(sql, (record.id, epoch.0)).map(drop)
    }

    /// Queues the probes for each contact that has answered no text since `last_epoch`.
    fn enqueue_probes(&self, last_epoch: Epoch) -> Result<bool> {
        let sql = "UPDATE contacts SET unanswered_epoch = NULL WHERE unanswered_epoch <= ? RETURNING record";
        let mut records: Vec<ContactRecord> = self.query_rows(sql, [last_epoch.0], read_record)?;
        records.retain(|record| record.standing() == Standing::Open);
        for record in &records {
            let Some(location) = self.find_offered_location(record)? else { continue };
            for index in list_probes(record) {
                // As a reminder, it needs no answer from a contact that is up to date.
                let chat = toggle_probe_chat(&get_chat(record), index);
                self.enqueue_contact_item(&chat, ADDRESS_KIND, &[location.0; 2].concat(), Some(b""))?;
            }
        }
        Ok(!records.is_empty())
    }

    /// Returns the destination of `chat` if that is the key of a probe.
    pub(super) fn find_probe_destination(&self, chat: &Invite) -> Result<Option<Destination>> {
        if self.query_value("SELECT EXISTS (SELECT 1 FROM channels WHERE secret = ?)", [chat.expose_secret()])? {
            return Ok(None);
        }
        for index in 0..MAX_ANNOUNCEMENTS {
            let Some(record) = self.find_chat_contact(&toggle_probe_chat(chat, index))? else { continue };
            let own_location = self.find_offered_location(&record)?.filter(|_| index == 0);
            let (introduction, code_location) =
                own_location.and_then(|location| record.build_introduction(location)).unzip();
            let location = code_location.or_else(|| Location::decode(&record.announcements.get(index)?.location));
            let address = location.and_then(|location| location.get_address());
            return Ok(address
                .zip(record.derive_sending_key())
                .map(|(address, key)| Destination::from_inbox(address, key, introduction)));
        }
        Ok(None)
    }

    /// Deletes the probes of a blocked or removed `chat`.
    pub(super) fn delete_probes(&self, chat: &Invite) -> Result<()> {
        for chat in (0..MAX_ANNOUNCEMENTS).map(|index| toggle_probe_chat(chat, index)) {
            for table in ["outbox_items", "outbox"] {
                self.execute(&format!("DELETE FROM {table} WHERE channel_secret = ?"), [chat.expose_secret()])?;
            }
        }
        Ok(())
    }

    /// Call it when a part of the devices' channel has expired unread, and so maybe a change of the inbox. A restored
    /// backup, which `is_copy`, usually has no other device to ask. A rebuilt home has lost only its cursors.
    pub(super) fn schedule_inbox_change(&self, is_copy: bool, network: &Network, now: Timestamp) -> Result<()> {
        let time = self.estimate_network_time(now)?;
        let change_time = if is_copy { time } else { time + network.parameters().retention() / 2 };
        let sql = "UPDATE device SET inbox_change_time_ms = min(ifnull(inbox_change_time_ms, ?1), ?1)
                   WHERE has_other_devices AND NOT (?2 AND rebuild_time_ms IS NOT NULL)
                   AND EXISTS (SELECT 1 FROM contacts WHERE known_location IS NOT NULL)";
        self.execute(sql, (change_time.0, is_copy)).map(drop)
    }

    pub(super) fn cancel_inbox_change(&self) -> Result<()> {
        let sql = "UPDATE device SET inbox_change_time_ms = NULL WHERE inbox_change_time_ms IS NOT NULL";
        self.execute(sql, []).map(drop)
    }

    fn replace_outdated_inbox(&self, time: Timestamp, now: Timestamp) -> Result<bool> {
        if !self.query_value::<bool>("SELECT (inbox_change_time_ms <= ?) IS TRUE FROM device", [time.0])? {
            return Ok(false);
        }
        let Some(current) = self.load_inbox_records("NOT is_published")?.pop() else { return Ok(false) };
        let secret = hash_parts("selkie replacement inbox v1", &[&current.secret, &time.0.to_le_bytes()]);
        match self.change_inbox(&secret, now) {
            // It is tried again in each epoch.
            Err(Error::TooManyOldInboxes { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }
}
