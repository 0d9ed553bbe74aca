//! The member's inboxes: the current one, those that a contact may still write to, and published ones.

use std::collections::BTreeSet;

use prost::Message;
use selkie_protocol::{Epoch, InboxKey, Network, Timestamp, hash_parts};

use super::devices::DeviceUpdate;
use super::{Store, read_record};
use crate::contact::cipher::CodeKey;
use crate::contact::code::{ADDRESS_LABEL, ContactCode, Location};
use crate::contact::record::{ContactRecord, InboxRecord, Standing};
use crate::invite::InviteDate;
use crate::store::channels::ChannelKind;
use crate::store::{ChannelId, get_oldest_retained_epoch};
use crate::{Error, Invite, MAX_CONTACTS, Result};

/// Each old inbox takes a subscription of its own.
const MAX_OLD_INBOXES: usize = 3;
/// An old inbox is read for this many epochs after the one in which the last contact has left it.
const CLOSING_EPOCH_COUNT: u64 = 2;

fn derive_key(record: &InboxRecord) -> InboxKey {
    InboxKey::from_bytes(record.secret.as_slice().try_into().unwrap_or_default())
}

fn get_kind(record: &InboxRecord) -> ChannelKind {
    match record {
        InboxRecord { is_withdrawn: true, .. } => ChannelKind::ClosedInbox,
        InboxRecord { is_published: true, .. } => ChannelKind::PublishedInbox(derive_key(record)),
        _ => ChannelKind::Inbox(derive_key(record)),
    }
}

impl Store {
    /// Returns the current inbox's location, and creates the first inbox, which is the same on all devices.
    pub(super) fn require_inbox(&self, now: Timestamp) -> Result<Location> {
        let owner_key = self.load_registered_member()?.identity.owner_key;
        if let Some(location) = self.find_current_location()? {
            return Ok(location);
        }
        let secret = hash_parts("selkie first inbox v1", &[owner_key.expose_seed()]);
        let date = self.get_current_date(now)?;
        self.add_device_channel(date)?;
        // A copy of this home can have had contacts for a long time.
        self.share_update(&DeviceUpdate { requests_all: true, ..Default::default() }, Some(b""))?;
        self.add_inbox(&InboxRecord::new(&secret, 0, date))
    }

    /// Makes `key` the member's first inbox, or moves its start back to `start_time`.
    pub(crate) fn adopt_inbox(&self, key: &InboxKey, start_time: Timestamp) -> Result<()> {
        let date = InviteDate::new(Some(start_time), start_time);
        self.add_device_channel(date)?;
        self.merge_inbox(&InboxRecord::new(key.expose_secret(), 0, date)).map(drop)
    }

    /// Replaces the current inbox with that of `secret`, which [`Self::announce_shared_inbox`] later tells the contacts.
    pub(crate) fn change_inbox(&self, secret: &[u8; 32], now: Timestamp) -> Result<()> {
        self.require_inbox(now)?;
        let sql = "SELECT count(*) FROM inboxes
                   WHERE NOT is_published AND location >= (SELECT min(known_location) FROM contacts)";
        if self.query_value::<usize>(sql, [])? > MAX_OLD_INBOXES {
            return Err(Error::TooManyOldInboxes { limit: MAX_OLD_INBOXES });
        }
        let records: Vec<ContactRecord> =
            self.query_rows("SELECT record FROM contacts WHERE known_location IS NULL", [], read_record)?;
        let has_ended = |record: &&ContactRecord| matches!(record.standing(), Standing::Blocked | Standing::Removed);
        let ended_ids = records.iter().filter(has_ended).map(ContactRecord::derive_pair_record_id);
        self.cancel_inbox_change()?;
        self.add_successor(secret, ended_ids.collect(), self.get_current_date(now)?)
    }

    /// Blocks the contacts that some inbox excludes. If the current one was made without knowing of all those, it may have
    /// been announced to one, so this replaces it. All devices derive the same successor.
    pub(super) fn enforce_exclusions(&self) -> Result<()> {
        let records = self.load_inbox_records("NOT is_published")?;
        let Some(current) = records.last() else { return Ok(()) };
        let excluded_ids = collect_excluded_ids(&records, BTreeSet::new());
        if !excluded_ids.is_empty() {
            let sql = "SELECT record FROM contacts WHERE known_location IS NOT NULL";
            for record in self.query_rows(sql, [], read_record::<ContactRecord>)? {
                if [record.id, record.derive_pair_record_id()].iter().any(|id| excluded_ids.binary_search(id).is_ok()) {
                    self.merge_contact(&ContactRecord { standing: Standing::Blocked.into(), ..record })?;
                }
            }
        }
        if excluded_ids == current.excluded_ids {
            return Ok(());
        }
        let encoded_ids = Vec::from_iter(excluded_ids.iter().flat_map(|id| id.to_le_bytes()));
        let secret = hash_parts("selkie successor inbox v1", &[&current.secret, &encoded_ids]);
        self.add_successor(&secret, BTreeSet::new(), current.get_date())
    }

    fn add_successor(&self, secret: &[u8; 32], ended_ids: BTreeSet<i64>, date: InviteDate) -> Result<()> {
        let records = self.load_inbox_records("NOT is_published")?;
        let next_generation = records.last().map_or(0, |current| current.generation.saturating_add(1));
        // With the epoch, it also exceeds that of an inbox which a restored backup lacks.
        let generation = next_generation.max(u32::try_from(date.invite_epoch.0).unwrap_or_default());
        let excluded_ids = collect_excluded_ids(&records, ended_ids);
        self.add_inbox(&InboxRecord { excluded_ids, ..InboxRecord::new(secret, generation, date) }).map(drop)
    }

    /// Returns the published address, and creates one from `secret` if there is none.
    pub(crate) fn publish_address(&self, secret: &[u8; 32], now: Timestamp) -> Result<String> {
        self.require_inbox(now)?;
        if let Some(record) = self.load_published_records()?.into_iter().rfind(|record| !record.is_withdrawn) {
            let sql = "UPDATE inboxes SET publication_epoch = ? WHERE location = ?";
            let location = Location::new(record.generation, derive_key(&record).address());
            self.execute(sql, (self.estimate_network_time(now)?.epoch().0, location.0))?;
            return self.format_address(&record);
        }
        let push_seed = self.find_spare_seed()?.unwrap_or(hash_parts("selkie published handle v1", &[secret]).into());
        let record =
            InboxRecord { is_published: true, push_seed, ..InboxRecord::new(secret, 0, self.get_current_date(now)?) };
        self.add_inbox(&record)?;
        self.format_address(&record)
    }

    /// Undoes another device's withdrawal of `epoch` if this one has returned the address later, without knowing of that.
    pub(super) fn republish_addresses(&self, epoch: Epoch) -> Result<()> {
        let sql = "SELECT record FROM inboxes WHERE publication_epoch > ?";
        for record in self.query_rows(sql, [epoch.0], read_record::<InboxRecord>)? {
            if record.is_withdrawn {
                let republication_count = record.republication_count.saturating_add(1);
                self.share_inbox(InboxRecord { is_withdrawn: false, republication_count, ..record })?;
            }
        }
        let sql = "UPDATE inboxes SET publication_epoch = NULL
                   WHERE publication_epoch IS NOT NULL AND (SELECT kind FROM channels WHERE id = channel_id) = 'closed_inbox'";
        self.execute(sql, []).map(drop)
    }

    /// Call it when no earlier withdrawal can be unread.
    pub(super) fn confirm_publications(&self) -> Result<()> {
        self.execute("UPDATE inboxes SET publication_epoch = NULL WHERE publication_epoch IS NOT NULL", []).map(drop)
    }

    pub(crate) fn find_published_address(&self) -> Result<Option<String>> {
        let record = self.load_published_records()?.into_iter().rfind(|record| !record.is_withdrawn);
        record.map(|record| self.format_address(&record)).transpose()
    }

    pub(in crate::store) fn load_published_records(&self) -> Result<Vec<InboxRecord>> {
        self.load_inbox_records("is_published")
    }

    fn format_address(&self, record: &InboxRecord) -> Result<String> {
        let location = Location::new(record.generation, derive_key(record).address());
        let public_key = CodeKey::derive(&record.secret).compute_public_key();
        let push_address = self.find_published_push_address(&record.push_seed)?;
        Ok(ContactCode { location, public_key, push_address, record_key_prefix: Vec::new(), gateway_name_hash: None }
            .to_text(ADDRESS_LABEL))
    }

    /// Stops reading the published addresses. Two devices can each have made one.
    pub(crate) fn withdraw_address(&self) -> Result<()> {
        let mut records = self.load_published_records()?.into_iter().filter(|record| !record.is_withdrawn);
        self.confirm_publications()?;
        records.try_for_each(|record| self.share_inbox(InboxRecord { is_withdrawn: true, ..record }))
    }

    fn share_inbox(&self, record: InboxRecord) -> Result<()> {
        self.merge_inbox(&record)?;
        self.share_urgent_update(&DeviceUpdate { inboxes: vec![record], ..Default::default() }).map(drop)
    }

    pub(super) fn find_current_location(&self) -> Result<Option<Location>> {
        Ok(self.query_value::<Option<_>>("SELECT max(location) FROM inboxes WHERE NOT is_published", [])?.map(Location))
    }

    /// Returns the newest inbox that contacts may be told. One whose record has yet to reach the devices' channel would take
    /// their texts with it if this device were lost.
    pub(super) fn find_shared_location(&self) -> Result<Option<Location>> {
        let sql = "SELECT max(location) FROM inboxes WHERE NOT is_published AND NOT EXISTS (
                       SELECT 1 FROM outbox_items LEFT JOIN outbox ON outbox.sequence = message_sequence
                       WHERE outbox_items.uid = update_uid AND ifnull(is_pending OR is_held, TRUE))";
        Ok(self.query_value::<Option<_>>(sql, [])?.map(Location))
    }

    /// Returns the inbox to tell the contact of `record`, which is never one from before its creation.
    pub(super) fn find_offered_location(&self, record: &ContactRecord) -> Result<Option<Location>> {
        Ok(self.find_shared_location()?.max(record.first_own_location.as_slice().try_into().ok().map(Location)))
    }

    pub(super) fn is_own_location(&self, location: Location) -> Result<bool> {
        self.query_value("SELECT EXISTS (SELECT 1 FROM inboxes WHERE location = ?)", [location.0])
    }

    /// Returns the inboxes that meet `condition`, oldest first.
    pub(super) fn load_inbox_records(&self, condition: &str) -> Result<Vec<InboxRecord>> {
        self.query_rows(&format!("SELECT record FROM inboxes WHERE {condition} ORDER BY location"), [], read_record)
    }

    fn add_inbox(&self, record: &InboxRecord) -> Result<Location> {
        let location = self.merge_inbox(record)?;
        let uid = self.share_urgent_update(&DeviceUpdate { inboxes: vec![record.clone()], ..Default::default() })?;
        // Every device derives the first inbox.
        let sql = "UPDATE inboxes SET update_uid = ? WHERE location = ? AND ? > 0";
        self.execute(sql, (uid.map(|uid| uid.0), location.0, record.generation))?;
        Ok(location)
    }

    pub(super) fn merge_inbox(&self, record: &InboxRecord) -> Result<Location> {
        let key = derive_key(record);
        let location = Location::new(record.generation, key.address());
        let sql = "SELECT record FROM inboxes WHERE location = ?";
        let stored = self.query_optional(sql, [location.0], read_record::<InboxRecord>)?;
        let mut merged = stored.clone().unwrap_or_else(|| record.clone());
        merged.first_epoch = merged.first_epoch.min(record.first_epoch);
        merged.invite_epoch = merged.invite_epoch.min(record.invite_epoch);
        (merged.republication_count, merged.is_withdrawn) =
            (merged.republication_count, merged.is_withdrawn).max((record.republication_count, record.is_withdrawn));
        if stored.as_ref() != Some(&merged) {
            let id = self.merge_hidden_channel(
                &Invite::from_bytes(*key.expose_secret()),
                &get_kind(&merged),
                merged.get_date(),
            )?;
            let sql = "INSERT INTO inboxes (channel_id, record, location, is_published) VALUES (?1, ?2, ?3, ?4)
                       ON CONFLICT (channel_id) DO UPDATE SET record = ?2";
            self.execute(sql, (id.0, merged.encode_to_vec(), location.0, merged.is_published))?;
            if merged.is_published {
                self.update_published_handles(self.load_verified_time()?.unwrap_or_default())?;
            }
        }
        Ok(location)
    }

    /// Returns the first epoch in which an open inbox can have a text that this device has yet to read.
    pub(super) fn find_unread_inbox_epoch(&self) -> Result<Epoch> {
        let inboxes = self.query_channels("kind = 'inbox'", [])?;
        let gaps = inboxes.iter().flat_map(|inbox| inbox.list_unread_gaps(inbox.dismissed_end_epoch..Epoch(u64::MAX)));
        Ok(Epoch(gaps.map(|gap| gap.start).min().unwrap_or_default()))
    }

    /// Reads the inboxes from `first_location` on up to the present, and returns how many were closed.
    pub(super) fn reopen_inboxes(&self, first_location: &[u8]) -> Result<usize> {
        let inboxes = "inboxes WHERE location >= ? AND end_epoch IS NOT NULL";
        let sql = format!(
            "UPDATE channels SET kind = 'inbox' WHERE id IN (SELECT channel_id FROM {inboxes}) AND +kind != 'inbox'"
        );
        let reopened_count = self.execute(&sql, [first_location])?;
        let sql = format!("UPDATE inboxes SET end_epoch = NULL WHERE channel_id IN (SELECT channel_id FROM {inboxes})");
        self.execute(&sql, [first_location]).map(|_| reopened_count)
    }

    /// Stops reading each old inbox that no contact writes to any more, once it is read completely. Another device's contact
    /// can make it necessary again, and so can a rebuild, which loses its cursor. Returns whether an inbox has closed or opened.
    pub(super) fn update_open_inboxes(&self, network: &Network, now: Timestamp) -> Result<bool> {
        let Some(current) = self.find_current_location()? else { return Ok(false) };
        let oldest: Option<[u8; Location::BYTES]> = self.query_value("SELECT min(known_location) FROM contacts", [])?;
        let oldest = oldest.map_or(current, Location).min(current);
        let time = self.estimate_network_time(now)?;
        let mut changed_count = self.reopen_inboxes(&oldest.0)?;
        let sql = "UPDATE inboxes SET end_epoch = ? WHERE NOT is_published AND location < ? AND end_epoch IS NULL";
        self.execute(sql, (time.epoch().0 + CLOSING_EPOCH_COUNT + 1, oldest.0))?;
        let first_epoch = get_oldest_retained_epoch(network, time);
        let sql = "SELECT id, end_epoch FROM inboxes JOIN channels ON id = channel_id
                   WHERE end_epoch IS NOT NULL AND (kind = 'inbox' OR end_epoch > ?)";
        let inboxes = self.query_rows(sql, [first_epoch.0], |row| Ok((ChannelId(row.get(0)?), Epoch(row.get(1)?))))?;
        for (id, end_epoch) in inboxes {
            let is_read = self.load_channel(id)?.list_gaps(first_epoch..end_epoch).is_empty();
            let sql = "UPDATE channels SET kind = ?1 WHERE id = ?2 AND +kind != ?1";
            changed_count += self.execute(sql, (if is_read { "closed_inbox" } else { "inbox" }, id.0))?;
        }
        Ok(changed_count > 0)
    }
}

/// Returns `ids` and those that `records` exclude. The limit keeps a record within one item.
fn collect_excluded_ids(records: &[InboxRecord], mut ids: BTreeSet<i64>) -> Vec<i64> {
    ids.extend(records.iter().flat_map(|record| &record.excluded_ids));
    ids.into_iter().take(MAX_CONTACTS).collect()
}
