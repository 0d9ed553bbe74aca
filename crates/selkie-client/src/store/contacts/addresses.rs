//! How two contacts tell each other their inboxes.
//!
//! A phone announces its current inbox until the contact acknowledges it, twice in each retention period.

use rusqlite::Params;
use selkie_protocol::{Epoch, Network, Timestamp};

use super::devices::UPDATE_KIND;
use super::{Store, get_chat, read_record};
use crate::contact::code::Location;
use crate::contact::record::{Announcement, ContactRecord, Role, Standing};
use crate::store::{ReceivedItem, get_oldest_retained_epoch};
use crate::{Invite, ItemKind, MessageUid, Priority, Result};

/// The sender's current [`Location`], and then the last one that it knows the receiver to have acknowledged, if any. With two
/// equal ones it is a *reminder*, which needs no acknowledgement.
pub const ADDRESS_KIND: ItemKind = ItemKind(16);
/// The receiver's [`Location`] that the sender writes to.
pub const ACKNOWLEDGEMENT_KIND: ItemKind = ItemKind(17);
/// More would let one contact take the ids that files and silent items need.
const MAX_ACKNOWLEDGEMENTS_PER_EPOCH: u32 = 2;

impl Store {
    /// Queues the current inbox's address for the contact.
    pub(super) fn announce_address(&self, record: &ContactRecord, now: Timestamp) -> Result<()> {
        let Some(location) = self.find_offered_location(record)? else { return Ok(()) };
        let known_location = match record.role() {
            _ if record.has_acknowledged() || record.first_own_location[..] >= location.0[..] => {
                &record.acknowledged_location[..]
            }
            // The inbox to which an approved acceptor has written can have been closed for longer than the retention.
            Role::Addressee => &[0; Location::BYTES],
            _ => &record.first_own_location,
        };
        let content = [&location.0[..], known_location].concat();
        self.enqueue_contact_item(&get_chat(record), ADDRESS_KIND, &content, Some(b""))?;
        self.postpone_announcement(record, now)
    }

    /// Announces the address to an open contact that was last told before `epoch`, and returns whether it did.
    pub(super) fn repeat_announcement(&self, record: &ContactRecord, epoch: Epoch, now: Timestamp) -> Result<bool> {
        let sql = "SELECT known_location IS NOT NULL AND announcement_time_ms < ? FROM contacts WHERE id = ?";
        let is_due = self.query_value(sql, (epoch.start_time().0, record.id))?;
        if is_due { self.announce_address(record, now).map(|()| true) } else { Ok(false) }
    }

    /// Records that the contact is being told the current address.
    pub(super) fn postpone_announcement(&self, record: &ContactRecord, now: Timestamp) -> Result<()> {
        let sql = "UPDATE contacts SET announcement_time_ms = ? WHERE id = ?";
        self.execute(sql, (self.estimate_network_time(now)?.0, record.id)).map(drop)
    }

    /// Updates the pairs after the acceptance of the message `uid` in `epoch`.
    pub(in crate::store) fn follow_acceptance(&self, uid: MessageUid, epoch: Epoch) -> Result<()> {
        let sql = "SELECT channel_secret FROM outbox WHERE uid = ? AND location IS NOT NULL";
        let chat = self.query_optional(sql, [uid.0], |row| row.get(0).map(Invite::from_bytes))?;
        if let Some(record) = chat.map(|chat| self.find_chat_contact(&chat)).transpose()?.flatten() {
            self.record_sent_text(&record, epoch)?;
        }
        self.enqueue_acknowledgements(epoch).map(drop)
    }

    /// Tells the contacts of a new inbox if the message `uid`, which was accepted in `epoch`, has told the other devices.
    pub(in crate::store) fn announce_shared_inbox(&self, uid: MessageUid, epoch: Epoch) -> Result<()> {
        let sql = "SELECT EXISTS (SELECT 1 FROM inboxes CROSS JOIN outbox_items ON outbox_items.uid = update_uid
                                  WHERE message_sequence = (SELECT sequence FROM outbox WHERE uid = ?))";
        if !self.query_value::<bool>(sql, [uid.0])? {
            return Ok(());
        }
        let now = self.load_clock_offset()?.to_local_time(epoch.start_time());
        self.announce_to_outdated(Timestamp(i64::MAX.cast_unsigned()), Timestamp(0), now).map(drop)
    }

    /// Announces the address to each contact that lacks it and was not told lately. Returns whether there was one.
    pub(super) fn repeat_announcements(&self, network: &Network, now: Timestamp) -> Result<bool> {
        let time = self.estimate_network_time(now)?;
        // A time in the future comes from a clock that was wrong.
        self.announce_to_outdated(time - network.parameters().retention() / 2, time, now)
    }

    /// Announces the address to each contact that lacks it, unless it was told after `start_time` and up to `end_time`.
    fn announce_to_outdated(&self, start_time: Timestamp, end_time: Timestamp, now: Timestamp) -> Result<bool> {
        let Some(current) = self.find_shared_location()? else { return Ok(false) };
        let sql = "SELECT record FROM contacts WHERE id IN (
                       SELECT id FROM contacts WHERE known_location < ?
                       UNION ALL SELECT id FROM contacts WHERE NOT has_acknowledged AND known_location IS NOT NULL
                   ) AND hint_key IS NOT NULL AND NOT (announcement_time_ms > ? AND announcement_time_ms <= ? + 60000)";
        let records: Vec<ContactRecord> = self.query_rows(sql, (current.0, start_time.0, end_time.0), read_record)?;
        records.iter().try_for_each(|record| self.announce_address(record, now))?;
        Ok(!records.is_empty())
    }

    /// Takes an address or an acknowledgement from a contact.
    pub(in crate::store) fn apply_address_item(&self, received: &ReceivedItem) -> Result<bool> {
        let ReceivedItem { channel_id, epoch, item, .. } = received;
        let sql = "SELECT record FROM contacts WHERE channel_id = ?";
        let record = self.query_optional(sql, [channel_id.0], read_record::<ContactRecord>)?;
        let record = record.filter(|record| record.standing() == Standing::Open);
        let (location, known_location) = item.content.split_at_checked(Location::BYTES).unwrap_or_default();
        let Some((mut record, location)) = record.zip(Location::decode(location)) else { return Ok(false) };
        if item.kind == ADDRESS_KIND {
            let is_new = record.get_location() < Some(location);
            record.add_location(&location.0, epoch.0);
            // An outdated sender writes to an old inbox, which this member's other devices may have closed.
            let has_changed = self.merge_and_share(&record)?;
            if known_location == location.0 {
                // The announcement that this one repeats can be in any epoch that this device has not read.
                if let Some(channel) = self.find_device_channel()?.filter(|_| is_new) {
                    let first_epoch = channel.list_unread_gaps(Epoch(0)..Epoch(u64::MAX)).first().map(|gap| gap.start);
                    let condition = "location < ?2 AND epoch >= ?3 AND NOT was_resupplied";
                    self.repeat_texts(condition, true, (&record.secret, location.0, first_epoch))?;
                }
                return Ok(has_changed);
            }
            if known_location.len() == Location::BYTES {
                // The contact can have restored a backup that lacks the inboxes in between. It gets each text only once more,
                // so that it cannot use up this member's quota.
                let condition = "location < ?2 AND location > ?3 AND NOT was_resupplied";
                self.repeat_texts(condition, true, (&record.secret, location.0, known_location))?;
            }
            self.execute("UPDATE contacts SET is_acknowledgement_due = TRUE WHERE id = ?", [record.id])?;
            return self.enqueue_acknowledgements(*epoch).map(|_| true);
        }
        // The inbox can be one that another device has made, and of which this one has yet to learn.
        record.acknowledged_location = location.0.into();
        let sql = "DELETE FROM outbox_items
                   WHERE channel_secret = ? AND message_sequence IS NULL AND kind = ? AND substr(content, 1, ?) <= ?";
        self.execute(sql, (&record.secret, ADDRESS_KIND.0, Location::BYTES, location.0))?;
        Ok(self.merge_contact(&record)?.is_some())
    }

    /// Queues the due acknowledgements that may leave in `epoch`, and returns whether there was one.
    ///
    /// A contact closes its old inbox after the first one. So the member's other devices have to be told of the new inbox first.
    pub(super) fn enqueue_acknowledgements(&self, epoch: Epoch) -> Result<bool> {
        let sql = "SELECT record FROM contacts WHERE is_acknowledgement_due AND +known_location IS NOT NULL";
        let mut has_queued = false;
        for record in self.query_rows(sql, [], read_record::<ContactRecord>)? {
            let items =
                "outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence WHERE outbox_items.channel_secret";
            let sql = format!(
                "SELECT (SELECT count(*) FROM {items} = ?1 AND kind = ?2 AND (is_pending OR accepted_epoch >= ?3)) < ?4
                 AND NOT (?5 AND has_other_devices AND EXISTS (
                     SELECT 1 FROM {items} = (SELECT secret FROM channels WHERE kind = 'devices') AND kind = ?6
                     AND outbox_items.replacement_key = ?7 AND ifnull(is_pending OR is_held, TRUE))) FROM device"
            );
            let has_moved = record.announcements.len() > 1;
            let parameters = (
                &record.secret,
                ACKNOWLEDGEMENT_KIND.0,
                epoch.0,
                MAX_ACKNOWLEDGEMENTS_PER_EPOCH,
                has_moved,
                UPDATE_KIND.0,
                record.id.to_le_bytes(),
            );
            if self.query_value(&sql, parameters)? {
                self.execute("UPDATE contacts SET is_acknowledgement_due = FALSE WHERE id = ?", [record.id])?;
                self.acknowledge_address(&record)?;
                has_queued = true;
            }
        }
        Ok(has_queued)
    }

    pub(super) fn acknowledge_address(&self, record: &ContactRecord) -> Result<()> {
        let Some(location) = record.get_location() else { return Ok(()) };
        self.enqueue_contact_item(&get_chat(record), ACKNOWLEDGEMENT_KIND, &location.0, Some(b"")).map(drop)
    }

    /// Notes which inbox the accepted message `uid` has gone to, if it is a text to a contact.
    pub(in crate::store) fn record_location(&self, uid: MessageUid) -> Result<()> {
        let Some(location) = self.find_inbox_location(uid)? else { return Ok(()) };
        let sql = "UPDATE outbox SET location = ? WHERE uid = ? AND silent_length IS NULL";
        self.execute(sql, (location, uid.0)).map(drop)
    }

    /// Returns the inbox that the message `uid` goes to, which is empty for a request, or `None` unless its chat is a contact.
    pub(in crate::store) fn find_inbox_location(&self, uid: MessageUid) -> Result<Option<Vec<u8>>> {
        let sql = "SELECT channel_secret FROM outbox WHERE uid = ?";
        let chat = self.query_optional(sql, [uid.0], |row| row.get(0).map(Invite::from_bytes))?;
        let record = chat.map(|chat| self.find_chat_contact(&chat)).transpose()?.flatten();
        Ok(record.map(|record| record.get_location().map_or(Vec::new(), |location| location.0.into())))
    }

    /// Erases the accepted items, and the texts of a home without history, that [`Self::redirect_messages`] will not have to repeat.
    ///
    /// An inbox stays open for more than an epoch after its successor's announcement. So a text has reached an open one if the
    /// phone has read all up to two epochs before it.
    pub(crate) fn erase_direct_texts(&self, network: &Network, now: Timestamp) -> Result<()> {
        let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE awaits_erasure)
                   OR EXISTS (SELECT 1 FROM outbox_items WHERE inbox_location IS NOT NULL)";
        if !self.query_value::<bool>(sql, [])? {
            return Ok(());
        }
        let mut time = self.estimate_network_time(now)?;
        // Another device can still supply an announcement that has expired unread.
        if self.has_other_devices()? {
            time = time - network.parameters().retention();
        }
        let epochs = get_oldest_retained_epoch(network, time)..Epoch(i64::MAX.cast_unsigned());
        let sources = self.query_channels("kind IN ('inbox', 'devices')", [])?;
        let gap_starts = sources.iter().flat_map(|source| source.list_unread_gaps(epochs.clone())).map(|gap| gap.start);
        let sql = "UPDATE outbox SET payload = x'', location = NULL, awaits_erasure = FALSE
                   WHERE awaits_erasure AND epoch <= ? + 1 AND location > x''";
        let gap_start = gap_starts.min();
        self.execute(sql, [gap_start])?;
        self.erase_items("inbox_location IS NOT NULL AND accepted_epoch <= ? + 1 AND inbox_location > x''", [gap_start])
    }

    /// Releases the messages that have waited for the contact's address, and repeats those that it may not have read:
    /// a request, and each text that went to an inbox two epochs or more after a newer one was announced. Another device may have
    /// acknowledged that. A phone that is online has read the announcement by then, so no contact can make it repeat a text.
    pub(super) fn redirect_messages(&self, record: &ContactRecord) -> Result<()> {
        for Announcement { location, epoch } in &record.announcements {
            let condition = "location < ?2 AND (epoch >= ?3 + 2 OR location = x'')";
            self.repeat_texts(condition, false, (&record.secret, location, epoch))?;
        }
        let sql = "UPDATE outbox SET is_waiting = FALSE WHERE channel_secret = ? AND is_waiting AND ?";
        self.execute(sql, (&record.secret, record.get_location().is_some())).map(drop)
    }

    /// Makes the application's accepted items of the chat `?1` that meet `condition` wait for another message.
    pub(in crate::store) fn repeat_items(&self, condition: &str, parameters: impl Params) -> Result<()> {
        let sql = format!(
            "UPDATE outbox_items SET message_sequence = NULL, accepted_epoch = NULL, inbox_location = NULL, has_left = TRUE
             WHERE sequence IN (SELECT sequence FROM (
                 SELECT sequence, inbox_location AS location, accepted_epoch AS epoch, has_left AS was_resupplied
                 FROM outbox_items WHERE channel_secret = ?1) WHERE {condition})"
        );
        self.execute(&sql, parameters).map(drop)
    }

    /// Makes the accepted texts and items of the chat `?1` that meet `condition` pending again, each by itself. A resupply can
    /// cover the whole history, so it leaves ids to the other chats.
    fn repeat_texts(&self, condition: &str, is_resupply: bool, parameters: impl Params + Copy) -> Result<()> {
        let sequences = format!("SELECT sequence FROM outbox WHERE channel_secret = ?1 AND {condition}");
        self.repeat_items(condition, parameters)?;
        self.abandon_items(&format!("message_sequence IN ({sequences})"), parameters)?;
        self.execute(&format!("DELETE FROM outbox_items WHERE message_sequence IN ({sequences})"), parameters)?;
        let sql = format!(
            "UPDATE outbox SET is_pending = TRUE, has_receipt = FALSE, is_deferred = FALSE, epoch = 0, location = NULL,
             was_resupplied = was_resupplied OR {is_resupply}, priority = iif({is_resupply}, {}, priority)
             WHERE sequence IN ({sequences})",
            Priority::Low as i8
        );
        self.execute(&sql, parameters).map(drop)
    }
}
