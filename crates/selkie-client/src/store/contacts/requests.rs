//! Introductions from members that are no contacts yet.
//!
//! The earliest one to an invite is its *acceptance*. Every other is a *request*, on which the user decides.

use selkie_protocol::{Epoch, Timestamp};

use super::{InboxMessage, StoredContact, read_contact};
use crate::contact::cipher::{CodeKey, Target, derive_pair_secret};
use crate::contact::code::Location;
use crate::contact::record::{ContactRecord, Role, Standing, derive_contact_id};
use crate::store::Store;
use crate::{ContactRequest, Error, MAX_CONTACT_REQUESTS, MAX_REQUEST_BYTES, Result};

const MAX_REQUESTS_PER_INVITE: usize = 8;
/// The messages that are kept of one request to a published address, and their size.
const MAX_REQUEST_MESSAGES: usize = 4;
const MAX_REQUEST_CIPHERTEXT_BYTES: usize = 4096 + selkie_protocol::PAYLOAD_OVERHEAD_BYTES;
/// The requests that are no acceptance of an open invite.
const LISTED_REQUESTS: &str = "requests LEFT JOIN contacts ON contacts.id = invite_id
                               WHERE (invite_id IS NULL OR hint_key IS NOT NULL)";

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
        let invite_state = invite.as_ref().map(|invite| (invite.record.id, invite.record.standing()));
        let acceptor = invite.filter(|invite| invite.record.pair_secret == pair_secret);
        if let Some(mut writer) = acceptor.map_or_else(|| self.load_contact(request_id), |writer| Ok(Some(writer)))? {
            writer.record.add_location(&location.0, epoch.0);
            let has_moved = writer.record.standing() == Standing::Open && self.merge_and_share(&writer.record)?;
            return Ok(self.deliver_content(&writer, epoch, content, now)? || has_moved);
        }
        let (invite_id, standing) = invite_state.unzip();
        if standing.is_some_and(|standing| standing != Standing::Open) {
            return Ok(false);
        }
        let text =
            content.text.map(|(_, text)| text).filter(|text| text.len() <= MAX_REQUEST_BYTES).unwrap_or_default();
        let limit = if invite_id.is_some() { MAX_REQUESTS_PER_INVITE } else { MAX_CONTACT_REQUESTS };
        let sql = "SELECT count(*) < ? FROM requests WHERE invite_id IS ? AND id != ?";
        if !self.query_value::<bool>(sql, (limit, invite_id, request_id))? {
            return invite_id.map_or(Ok(()), |_| self.skip_epoch(message.inbox_id, epoch)).map(|()| false);
        }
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

    /// Gives each open invite to its earliest acceptance, and returns whether there was one. A catch-up reads the newest
    /// epoch first, so this has to wait for its end.
    pub(super) fn bind_acceptances(&self, now: Timestamp) -> Result<bool> {
        let sql = "SELECT record, channel_id, pair_secret, location, epoch FROM requests
                   CROSS JOIN contacts ON contacts.id = invite_id WHERE hint_key IS NULL ORDER BY epoch, pair_secret LIMIT 1";
        let read_acceptance = |row: &rusqlite::Row| {
            let (pair_secret, location, epoch) = (row.get(2)?, row.get_ref(3)?.as_blob()?, row.get(4)?);
            let record = read_contact(row)?.record;
            Ok(ContactRecord { pair_secret, acceptance_epoch: epoch, ..record }.with_location(location, epoch))
        };
        let mut has_bound = false;
        while let Some(record) = self.query_optional(sql, [], read_acceptance)? {
            self.merge_and_share(&record)?;
            self.acknowledge_address(&record)?;
            has_bound = true;
        }
        if has_bound {
            self.retry_held_messages(now)?;
        }
        Ok(has_bound)
    }

    /// Deletes the request that has become `record`, and for a blocked or removed invite all of its requests.
    pub(super) fn settle_request(&self, record: &ContactRecord) -> Result<()> {
        if record.standing() != Standing::Open {
            return self.execute("DELETE FROM requests WHERE ? IN (id, invite_id)", [record.id]).map(drop);
        }
        let sql = "UPDATE held_messages SET request_id = NULL WHERE request_id IN (SELECT id FROM requests WHERE pair_secret = ?)";
        self.execute(sql, [&record.pair_secret])?;
        self.execute("DELETE FROM requests WHERE pair_secret = ?", [&record.pair_secret]).map(drop)
    }

    /// Returns the requests, oldest first.
    pub(crate) fn list_contact_requests(&self) -> Result<Vec<ContactRequest>> {
        let sql = format!(
            "SELECT requests.id, epoch, text, (SELECT name FROM channels WHERE id = channel_id) FROM {LISTED_REQUESTS}
             ORDER BY epoch, requests.id"
        );
        self.query_rows(&sql, [], |row| {
            let id = format!("{:016x}", row.get::<_, i64>(0)?);
            Ok(ContactRequest { id, epoch: Epoch(row.get(1)?), text: row.get(2)?, reused_invite: row.get(3)? })
        })
    }

    /// Makes the sender of a request the contact `name`. The request's text becomes the chat's first message.
    pub(crate) fn accept_contact_request(&self, id: &str, name: &str, now: Timestamp) -> Result<()> {
        let own_location = self.require_inbox(now)?;
        let record =
            ContactRecord { name: name.into(), first_own_location: own_location.0.into(), ..self.find_request(id)? };
        self.add_contact(&record)?;
        self.announce_address(&record, now)?;
        self.acknowledge_address(&record)?;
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

    /// Returns the contact that a listed request would become, without a name and without this member's location.
    fn find_request(&self, id: &str) -> Result<ContactRecord> {
        let number = u64::from_str_radix(id.trim(), 16).ok().map(u64::cast_signed);
        let sql = format!("SELECT secret, pair_secret, location, epoch FROM {LISTED_REQUESTS} AND requests.id = ?");
        let record = self.query_optional(&sql, [number], |row| {
            let (secret, pair_secret, location, epoch): (_, _, Vec<u8>, _) = row.try_into()?;
            let record = ContactRecord::new(Role::Addressee, &secret, "", Epoch(epoch), Location([0; Location::BYTES]));
            Ok(ContactRecord { pair_secret, ..record }.with_location(&location, epoch))
        })?;
        record.ok_or_else(|| Error::UnknownContactRequest(id.into()))
    }
}
