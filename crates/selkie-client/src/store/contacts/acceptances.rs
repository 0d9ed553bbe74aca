//! Binds each invite to one acceptor. A chat that has a pair keeps it, whatever the member's other devices have bound.

use selkie_protocol::{Epoch, Network, Timestamp};

use super::devices::DeviceUpdate;
use super::requests::{MAX_REQUESTS_PER_INVITE, read_request};
use super::{StoredContact, get_chat, read_record};
use crate::Result;
use crate::contact::cipher::CodeKey;
use crate::contact::record::{ContactRecord, Role, Standing};
use crate::store::{Channel, ChannelId, Store, get_oldest_retained_epoch};

/// A sender chooses among the open epochs, so two messages whose epochs differ by at most this have no known order.
const MAX_UNORDERED_EPOCH_DIFFERENCE: u64 = 1;

impl Store {
    /// Gives each open invite to the acceptance that is clearly the earliest, or else marks it as contested. Returns whether
    /// it did either. A catch-up reads the newest epoch first and can leave gaps, so an invite waits for those before its acceptance.
    pub(super) fn bind_acceptances(&self, network: &Network, now: Timestamp) -> Result<bool> {
        let mut has_changed = false;
        for invite in self.list_accepted_invites()? {
            let sql = "SELECT secret, pair_secret, location, epoch FROM requests WHERE invite_id = ? ORDER BY epoch";
            let mut acceptors = self.query_rows(sql, [invite.id], read_request)?;
            let last_epoch = Epoch(acceptors[0].first_epoch + MAX_UNORDERED_EPOCH_DIFFERENCE);
            if self.has_open_inbox_gap(&invite, last_epoch, network, now)? {
                continue;
            }
            // A full list can lack the earliest.
            let is_list_full = acceptors.len() >= MAX_REQUESTS_PER_INVITE;
            acceptors.retain(|acceptor| is_list_full || acceptor.first_epoch <= last_epoch.0);
            match <[_; 1]>::try_from(acceptors) {
                Ok([acceptor]) => self.bind_invite(invite, acceptor).map(drop)?,
                Err(_) => self.merge_and_share(&ContactRecord { is_contested: true, ..invite }).map(drop)?,
            }
            has_changed = true;
        }
        if has_changed {
            self.retry_held_messages(now)?;
        }
        Ok(has_changed)
    }

    /// Returns the invites that have an acceptance, and wait for [`Self::bind_acceptances`].
    pub(crate) fn list_accepted_invites(&self) -> Result<Vec<ContactRecord>> {
        let sql = "SELECT record FROM contacts WHERE id IN (SELECT invite_id FROM requests) AND +hint_key IS NULL";
        let invites: Vec<ContactRecord> = self.query_rows(sql, [], read_record)?;
        Ok(invites.into_iter().filter(ContactRecord::binds_itself).collect())
    }

    /// Whether an acceptance of `invite` up to `last_epoch` can still be read.
    fn has_open_inbox_gap(
        &self,
        invite: &ContactRecord,
        last_epoch: Epoch,
        network: &Network,
        now: Timestamp,
    ) -> Result<bool> {
        let condition = "kind = 'inbox' AND id IN (SELECT channel_id FROM inboxes WHERE location >= ?)";
        for mut inbox in self.query_channels(condition, [&invite.first_own_location])? {
            inbox.first_epoch = inbox.first_epoch.max(Epoch(invite.first_epoch));
            if self.find_open_gap(&inbox, network, now)?.is_some_and(|epoch| epoch <= last_epoch) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the first epoch of `channel` before the previous one that is unread, and neither lost nor expired. The stores
    /// complete the previous one only some seconds after it freezes, and a subscription delivers it until then.
    pub(super) fn find_open_gap(&self, channel: &Channel, network: &Network, now: Timestamp) -> Result<Option<Epoch>> {
        let time = self.estimate_network_time(now)?;
        let gaps = channel.list_unread_gaps(get_oldest_retained_epoch(network, time)..time.epoch().previous());
        Ok(gaps.iter().find_map(|gap| channel.lost_epochs.gaps(gap).next()).map(|gap| Epoch(gap.start)))
    }

    /// Gives `invite` the pair of `acceptor`, and returns the result.
    pub(super) fn bind_invite(&self, invite: ContactRecord, acceptor: ContactRecord) -> Result<ContactRecord> {
        let record =
            ContactRecord { pair_secret: acceptor.pair_secret, announcements: acceptor.announcements, ..invite };
        self.merge_and_share(&record)?;
        self.acknowledge_address(&record)?;
        self.enforce_exclusions().map(|()| record)
    }

    /// Merges `record` if it would give an invite a second pair, or a pair a second chat, and then returns the result. That
    /// splits the invite: each acceptor gets the record that it would have as a requester, which is the same on all devices.
    pub(super) fn separate_acceptors(&self, record: &ContactRecord) -> Result<Option<ContactRecord>> {
        if let Some(acceptor_id) = record.removed_acceptor_id {
            self.merge_record(&ContactRecord::from_standing(acceptor_id, Standing::Removed), None)?;
        }
        let stored = self.load_contact(record.id)?.map(|stored| stored.record);
        let merged = stored.as_ref().unwrap_or(record).merge(record);
        let acceptor = record.extract_acceptor();
        let invite = match merged.standing() {
            Standing::Split => Some(merged),
            // The device that has removed it did not know of the approval.
            Standing::AcceptorRemoved
                if stored.as_ref().map_or(Ok(false), |invite| self.has_other_acceptor(invite, false))? =>
            {
                stored.map(|invite| ContactRecord { is_closed: true, ..invite })
            }
            Standing::AcceptorRemoved => stored.into_iter().chain([record.clone()]).find(|invite| {
                invite.extract_acceptor().is_some_and(|acceptor| Some(acceptor.id) != merged.removed_acceptor_id)
            }),
            Standing::Open | Standing::Blocked if self.has_own_record(acceptor.as_ref())? => Some(merged),
            _ => None,
        };
        let Some(invite) = invite else {
            let hint_key = record.derive_receiving_key().map(|key| key.derive_hint_key().0);
            let sql = "SELECT record FROM contacts WHERE hint_key = ? AND id != ?";
            let twin: Option<ContactRecord> = self.query_optional(sql, (hint_key, record.id), read_record)?;
            let invite = twin.filter(|twin| twin.role() == Role::Inviter);
            return invite.map_or(Ok(()), |invite| self.split_invite(&invite)).map(|()| None);
        };
        self.split_invite(&invite)?;
        acceptor.map(|acceptor| self.merge_and_share(&acceptor)).transpose()?;
        Ok(Some(invite.to_split()))
    }

    /// Whether `invite` has an approved acceptor besides its own pair or, with `counts_requests`, a listed one.
    pub(super) fn has_other_acceptor(&self, invite: &ContactRecord, counts_requests: bool) -> Result<bool> {
        if !invite.has_chat() || invite.role() != Role::Inviter {
            return Ok(false);
        }
        let sql = "SELECT EXISTS (SELECT 1 FROM requests WHERE invite_id = ?)";
        if counts_requests && !invite.pair_secret.is_empty() && self.query_value(sql, [invite.id])? {
            return Ok(true);
        }
        let sql = "SELECT record FROM contacts WHERE known_location IS NOT NULL AND code_hint_key IS NULL";
        let code_key = CodeKey::derive(&invite.secret);
        Ok(self.query_rows(sql, [], read_record::<ContactRecord>)?.iter().any(|record| {
            let pair_secret = record.pair_secret.as_slice().try_into();
            pair_secret.is_ok_and(|pair_secret| code_key.derive_request_secret(pair_secret)[..] == record.secret)
        }))
    }

    /// Removes the pair and the chat of `invite`, and keeps its key, under which its other acceptors write until they are confirmed.
    pub(super) fn close_invite(&self, invite: &ContactRecord) -> Result<()> {
        let removed = invite.extract_acceptor().map(|acceptor| acceptor.to_removed());
        let contacts =
            Vec::from_iter(removed.into_iter().chain([ContactRecord { is_closed: true, ..invite.to_split() }]));
        contacts.iter().try_for_each(|record| self.merge_contact(record).map(drop))?;
        if let Some(chat_id) = self.load_contact(invite.id)?.and_then(|stored| stored.channel_id) {
            self.delete_unbound_chat(chat_id, invite)?;
        }
        self.share_urgent_update(&DeviceUpdate { contacts, ..Default::default() }).map(drop)
    }

    /// Whether the user has accepted `acceptor` as a requester, and maybe blocked or removed it since.
    fn has_own_record(&self, acceptor: Option<&ContactRecord>) -> Result<bool> {
        let stored = acceptor.map(|acceptor| self.load_contact(acceptor.id)).transpose()?.flatten();
        Ok(stored.is_some_and(|stored| stored.record.standing() != Standing::Ignored))
    }

    /// Moves this device's chat of `invite`, with its name and messages, to the record of the acceptor that it has bound.
    fn split_invite(&self, invite: &ContactRecord) -> Result<()> {
        if let Some(StoredContact { record, channel_id: Some(chat_id) }) = self.load_contact(invite.id)? {
            let sql = "SELECT EXISTS (SELECT 1 FROM outbox WHERE channel_secret = ?1)
                       OR EXISTS (SELECT 1 FROM uploads WHERE channel_secret = ?1)";
            match record.extract_acceptor() {
                Some(acceptor) => self.move_chat(chat_id, &record, &acceptor)?,
                // The chat stays, as a blocked one, to show the texts that have no recipient.
                None if self.query_value(sql, [&record.secret])? => {}
                None => self.delete_unbound_chat(chat_id, &record)?,
            }
        }
        self.merge_record(&invite.to_split(), None)?.map_or(Ok(()), |merged| self.share_record(merged))
    }

    fn move_chat(&self, chat_id: ChannelId, invite: &ContactRecord, acceptor: &ContactRecord) -> Result<()> {
        self.execute("UPDATE contacts SET channel_id = NULL, hint_key = NULL WHERE id = ?", [invite.id])?;
        for (table, column) in [
            ("channels", "secret"),
            ("outbox", "channel_secret"),
            ("outbox_items", "channel_secret"),
            ("uploads", "channel_secret"),
        ] {
            let sql = format!("UPDATE {table} SET {column} = ? WHERE {column} = ?");
            self.execute(&sql, [&acceptor.secret, &invite.secret])?;
        }
        // Another device can have removed the acceptor's own record already.
        match self.merge_record(acceptor, Some(chat_id))? {
            Some(merged) => self.share_record(merged),
            None => self.delete_chat(chat_id, &get_chat(acceptor)),
        }
    }

    /// Deletes this device's chat of a split `invite`. The record stays, because the acceptors' introductions need its key.
    pub(super) fn delete_unbound_chat(&self, chat_id: ChannelId, invite: &ContactRecord) -> Result<()> {
        self.execute("UPDATE contacts SET channel_id = NULL WHERE id = ?", [invite.id])?;
        self.delete_chat(chat_id, &get_chat(invite))
    }
}
