//! Introductions from members that are no contacts yet.
//!
//! One that is clearly the first to an invite is its *acceptance*. Every other is a *request*, on which the user decides.

use selkie_protocol::{Epoch, Timestamp};

use super::{ADDRESS_KIND, InboxMessage, StoredContact, read_record};
use crate::contact::cipher::{CodeKey, Target, derive_pair_secret};
use crate::contact::code::Location;
use crate::contact::record::{ContactRecord, Role, Standing, derive_contact_id};
use crate::store::Store;
use crate::store::push::Arrival;
use crate::{ContactRequest, Error, MAX_CONTACT_REQUESTS, MAX_REQUEST_BYTES, Result};

pub(super) const MAX_REQUESTS_PER_INVITE: usize = 8;
/// The messages that are kept of one request to a published address, and their size.
const MAX_REQUEST_MESSAGES: usize = 4;
const MAX_REQUEST_CIPHERTEXT_BYTES: usize = 4096 + selkie_protocol::PAYLOAD_OVERHEAD_BYTES;
/// Each request with its invite, if it has one. [`is_listed`] needs the column `record` to be the first.
const REQUESTS: &str = "requests LEFT JOIN contacts ON contacts.id = invite_id";

/// Whether the user decides on the request in `row`, which is no acceptance that the phone binds by itself.
fn is_listed(row: &rusqlite::Row) -> rusqlite::Result<bool> {
    Ok(row.get_ref(0)?.as_blob_or_null()?.is_none() || !read_record::<ContactRecord>(row)?.binds_itself())
}

impl Store {
    /// Takes an introduction to `invite`, or to a published address.
    pub(super) fn receive_introduction(
        &self,
        message: &InboxMessage,
        target: Target,
        invite: Option<StoredContact>,
        code_key: &CodeKey,
        now: Timestamp,
    ) -> Result<bool> {
        let Some((introduction, content)) = code_key.decrypt(target, &message.ciphertext) else { return Ok(false) };
        let (epoch, location) = (message.epoch, introduction.location);
        let pair_secret = derive_pair_secret(&introduction.public_key, &introduction.pair_seed);
        let secret = code_key.derive_request_secret(&pair_secret);
        let request_id = derive_contact_id(&secret);
        let invite_state = invite.as_ref().map(|StoredContact { record, .. }| {
            (record.id, record.is_closed || record.standing() == Standing::Blocked)
        });
        // A wake-up names a request by its text, and an acceptance without a text by its address.
        let address_item = content.items.iter().rfind(|item| item.kind == ADDRESS_KIND && content.text.is_none());
        let wake_key = match &invite {
            Some(invite) => invite.channel_id.zip(address_item.map(|item| item.uid)),
            None => content.text.as_ref().map(|(uid, _)| (message.inbox_id, *uid)),
        };
        let record_arrival = |is_expected, request_id| {
            wake_key.map_or(Ok(()), |(channel_id, uid)| {
                self.record_arrival(Arrival { channel_id, uid, is_expected, request_id })
            })
        };
        let acceptor = invite.filter(|invite| invite.record.pair_secret == pair_secret);
        if let Some(mut writer) = acceptor.map_or_else(|| self.load_contact(request_id), |writer| Ok(Some(writer)))? {
            record_arrival(writer.record.standing() == Standing::Open, None)?;
            writer.record.add_location(&location.0, epoch.0);
            let has_moved = writer.record.standing() == Standing::Open && self.merge_and_share(&writer.record)?;
            // A requester that still writes to the published address lacks the approval.
            let has_announced = invite_state.is_none() && self.repeat_announcement(&writer.record, epoch, now)?;
            return Ok(self.deliver_content(&writer, epoch, content, now)? || has_moved || has_announced);
        }
        let (invite_id, is_closed) = invite_state.unzip();
        let sql = "SELECT NOT EXISTS (SELECT 1 FROM requests WHERE id = ?)";
        let is_new = self.query_value(sql, [request_id])?;
        if is_closed == Some(true) && is_new {
            // Another device can have listed it before the invite ended, and the user can approve it there.
            return self.hold_message(message, None).map(|()| false);
        }
        let text =
            content.text.map(|(_, text)| text).filter(|text| text.len() <= MAX_REQUEST_BYTES).unwrap_or_default();
        let limit = if invite_id.is_some() { MAX_REQUESTS_PER_INVITE } else { MAX_CONTACT_REQUESTS };
        let sql = "SELECT count(*) < ? FROM requests WHERE invite_id IS ? AND id != ?";
        if !self.query_value::<bool>(sql, (limit, invite_id, request_id))? {
            return self.skip_epoch(message.inbox_id, epoch).map(|()| false);
        }
        record_arrival(is_new, (is_new && !text.is_empty()).then_some(request_id))?;
        self.execute(
            "INSERT INTO requests (id, invite_id, pair_secret, location, epoch, text, secret) VALUES (?, ?, ?, ?4, ?5, ?6, ?7)
             ON CONFLICT DO UPDATE SET location = max(location, ?4), epoch = min(epoch, ?5), text = iif(text = x'', ?6, text)",
            (request_id, invite_id, pair_secret, location.0, epoch.0, text, secret),
        )?;
        let held_count: usize =
            self.query_value("SELECT count(*) FROM held_messages WHERE request_id = ?", [request_id])?;
        if invite_id.is_some()
            || (held_count < MAX_REQUEST_MESSAGES && message.ciphertext.len() <= MAX_REQUEST_CIPHERTEXT_BYTES)
        {
            self.hold_message(message, Some(request_id))?;
        }
        Ok(invite_id.is_some())
    }

    /// Deletes the request that has become `record`, and all requests of an invite that is cancelled or has lost its key.
    pub(super) fn settle_request(&self, record: &ContactRecord) -> Result<()> {
        let keeps_requests = match record.standing() {
            Standing::Blocked => !record.pair_secret.is_empty(),
            standing => matches!(standing, Standing::Open | Standing::Split),
        };
        let condition = "pair_secret = ?1 OR NOT ?2 AND ?3 IN (id, invite_id)";
        let parameters = (&record.pair_secret, keeps_requests, record.id);
        // Another device can have bound or approved one of the requesters, and will then supply its key.
        if record.has_chat() || record.standing() == Standing::AcceptorRemoved {
            let sql = format!(
                "UPDATE held_messages SET request_id = NULL WHERE request_id IN (SELECT id FROM requests WHERE {condition})"
            );
            self.execute(&sql, parameters)?;
        }
        match self.execute(&format!("DELETE FROM requests WHERE {condition}"), parameters)? {
            0 => Ok(()),
            _ => self.request_rereading(),
        }
    }

    /// Returns the requests, oldest first.
    pub(crate) fn list_contact_requests(&self) -> Result<Vec<ContactRequest>> {
        let sql = format!(
            "SELECT record, requests.id, epoch, text, (SELECT name FROM channels WHERE id = channel_id) FROM {REQUESTS}
             ORDER BY epoch, requests.id"
        );
        let requests = self.query_rows(&sql, [], |row| {
            let id = format!("{:016x}", row.get::<_, i64>(1)?);
            let request =
                ContactRequest { id, epoch: Epoch(row.get(2)?), text: row.get(3)?, reused_invite: row.get(4)? };
            Ok(is_listed(row)?.then_some(request))
        })?;
        Ok(requests.into_iter().flatten().collect())
    }

    /// Makes the sender of a request the contact `name`. The request's text becomes the chat's first message. `name`
    /// can be that of the contested invite which the sender has used.
    pub(crate) fn accept_contact_request(&self, id: &str, name: &str, now: Timestamp) -> Result<()> {
        let own_location = self.require_inbox(now)?;
        let request = self.find_request(id)?;
        // The acceptor of an invite writes to the inbox of its code, which can be closed by now.
        let sql = format!("SELECT record FROM {REQUESTS} WHERE requests.id = ? AND invite_id IS NOT NULL");
        let invite = self.query_optional(&sql, [request.id], read_record::<ContactRecord>)?;
        let first_own_location = invite.map_or(own_location.0.into(), |invite| invite.first_own_location);
        let record = ContactRecord { name: name.into(), first_own_location, ..request };
        let sql = "SELECT record FROM requests JOIN contacts ON contacts.id = invite_id JOIN channels ON channels.id = channel_id
                   WHERE requests.id = ? AND name = ? AND hint_key IS NULL AND known_location IS NOT NULL";
        let record = match self.query_optional(sql, (record.id, name), read_record)? {
            Some(invite) => self.bind_invite(invite, record)?,
            None => {
                self.add_contact(&record)?;
                self.announce_address(&record, now)?;
                self.acknowledge_address(&record).map(|()| record)?
            }
        };
        self.retry_held_messages(now)?;
        // The requester repeats its text, which a push would then show a second time.
        let sql =
            "UPDATE received SET is_notified = TRUE WHERE channel_id = (SELECT channel_id FROM contacts WHERE id = ?)";
        self.execute(sql, [record.id]).map(drop)
    }

    /// Deletes a request, and drops its repetitions. Its sender is not told.
    pub(crate) fn ignore_contact_request(&self, id: &str) -> Result<()> {
        self.merge_and_share(&ContactRecord::from_standing(self.find_request(id)?.id, Standing::Ignored)).map(drop)
    }

    /// Returns what [`read_request`] does for a listed request.
    fn find_request(&self, id: &str) -> Result<ContactRecord> {
        let number = u64::from_str_radix(id.trim(), 16).ok().map(u64::cast_signed);
        let sql = format!("SELECT record, secret, pair_secret, location, epoch FROM {REQUESTS} WHERE requests.id = ?");
        let record = self.query_optional(&sql, [number], |row| Ok(is_listed(row)?.then_some(read_request(row)?)))?;
        record.flatten().ok_or_else(|| Error::UnknownContactRequest(id.into()))
    }
}

/// Returns the contact that a request would become, without a name and without this member's location.
pub(super) fn read_request(row: &rusqlite::Row) -> rusqlite::Result<ContactRecord> {
    let (secret, location, epoch) = (row.get("secret")?, row.get::<_, Vec<u8>>("location")?, row.get("epoch")?);
    let record = ContactRecord::new(Role::Addressee, &secret, "", Epoch(epoch), Location([0; Location::BYTES]));
    Ok(ContactRecord { pair_secret: row.get("pair_secret")?, ..record }.with_location(&location, epoch))
}
