//! The secrets from which the hints of direct texts and of requests are made, and which contacts may lack a new push address.
//!
//! A contact is assumed to have that address once it has written in the *period* in which the network has retained the record.

use std::time::Duration;

use selkie_protocol::push::PushAddress;
use selkie_protocol::{EPOCH_DURATION, Epoch, Timestamp};

use super::Store;
use crate::contact::cipher::{CodeKey, HintKey};
use crate::contact::code::ContactCode;
use crate::contact::record::Role;
use crate::store::ChannelId;
use crate::{ContactState, Invite, Result};

impl Store {
    /// Returns the secret of the hints that this member sends in `chat`, and the code that has started it if its push address
    /// applies. The receiver finds that secret in the columns `hint_key` or `code_hint_key`.
    pub(in crate::store) fn find_hint_secret(&self, chat: &Invite) -> Result<([u8; 32], Option<ContactCode>)> {
        let Some(record) = self.find_chat_contact(chat)? else {
            return Ok((*self.find_latest_invite(chat)?.expose_secret(), None));
        };
        let is_introducing = matches!(record.get_state(), ContactState::Accepted | ContactState::Requested);
        let code = ContactCode::decode(&record.code);
        let hint_key = match code.as_ref().filter(|_| is_introducing) {
            Some(code) => Some(HintKey::from_code(&code.public_key)),
            None => record.derive_sending_key().map(|key| key.derive_hint_key()),
        };
        // A published address's handle serves only the request.
        let code = code.filter(|_| is_introducing || record.role() == Role::Invitee);
        Ok((hint_key.map_or(*chat.expose_secret(), |key| key.0), code))
    }

    /// Starts a period at `time` unless the contact `chat_id` was last sent `address`, which is `None` for a mute. Call it before the record is saved.
    pub(in crate::store) fn start_address_period(
        &self,
        chat_id: ChannelId,
        address: Option<PushAddress>,
        time: Timestamp,
    ) -> Result<()> {
        let sql = "UPDATE contacts SET push_address_start_epoch = ?1, push_address_end_epoch = NULL WHERE channel_id = ?2
                   AND NOT EXISTS (SELECT 1 FROM push_records WHERE channel_id = ?2 AND origin = 'device' AND address IS ?3)";
        self.execute(sql, (time.epoch().next().0, chat_id.0, address.map(|address| address.to_bytes()))).map(drop)
    }

    /// Gives the new periods their ends.
    pub(in crate::store) fn limit_address_periods(&self, retention: Duration) -> Result<()> {
        let sql = "UPDATE contacts SET push_address_end_epoch = push_address_start_epoch + ? - 1
                   WHERE push_address_start_epoch IS NOT NULL AND push_address_end_epoch IS NULL";
        self.execute(sql, [retention.as_secs() / EPOCH_DURATION.as_secs()]).map(drop)
    }

    /// Starts the period of a repeat at `time`, and returns whether the contact `chat_id` needs one.
    pub(in crate::store) fn renew_address_period(
        &self,
        chat_id: ChannelId,
        time: Timestamp,
        retention: Duration,
    ) -> Result<bool> {
        let sql = "UPDATE contacts SET push_address_start_epoch = iif(push_address_end_epoch > ?1, push_address_start_epoch, ?1),
                   push_address_end_epoch = ?2 WHERE channel_id = ?3 AND push_address_start_epoch IS NOT NULL";
        Ok(self.execute(sql, (time.epoch().next().0, (time + retention).epoch().0, chat_id.0))? > 0)
    }

    /// Ends the period of the contact `contact_id` if that contains `epoch`, in which it has written.
    pub(super) fn end_address_period(&self, contact_id: i64, epoch: Epoch) -> Result<()> {
        let sql = "UPDATE contacts SET push_address_start_epoch = NULL, push_address_end_epoch = NULL
                   WHERE id = ?1 AND push_address_start_epoch <= ?2 AND push_address_end_epoch > ?2";
        self.execute(sql, (contact_id, epoch.0)).map(drop)
    }

    /// Notes that a code of the invite `contact_id` names `address`, unless this device has shown one before.
    pub(super) fn record_code_address(&self, contact_id: i64, address: Option<PushAddress>) -> Result<()> {
        let sql = "UPDATE contacts SET code_push_address = ? WHERE id = ? AND code_push_address IS NULL";
        self.execute(sql, (address.map_or(Vec::new(), |address| address.to_bytes().into()), contact_id)).map(drop)
    }

    /// Returns the unmuted chats whose invitee can have only a code's push address at `time`, and that is not among `addresses`.
    pub(in crate::store) fn list_unwoken_invites(
        &self,
        addresses: &[PushAddress],
        time: Timestamp,
    ) -> Result<Vec<ChannelId>> {
        let sql = "SELECT channel_id, code_push_address FROM contacts INDEXED BY shown_codes JOIN channels ON channels.id = channel_id
                   WHERE code_push_address IS NOT NULL AND known_location IS NOT NULL AND NOT is_muted AND (hint_key IS NULL OR NOT ?)";
        let invites =
            self.query_rows(sql, [self.has_replaced_code_address(time)?], |row| <(i64, Vec<u8>)>::try_from(row))?;
        let is_unknown = |bytes: &[u8]| addresses.iter().all(|address| address.to_bytes() != bytes);
        Ok(invites.into_iter().filter(|(_, bytes)| is_unknown(bytes)).map(|(id, _)| ChannelId(id)).collect())
    }

    /// Whether a bound invite has a code's address stored, although all chats have this device's record at `time`.
    fn has_replaced_code_address(&self, time: Timestamp) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM contacts INDEXED BY shown_codes WHERE code_push_address IS NOT NULL AND hint_key IS NOT NULL)";
        Ok(self.query_value(sql, [])? && self.count_unshared_chats(time)? == 0)
    }

    pub(in crate::store) fn delete_replaced_code_addresses(&self, time: Timestamp) -> Result<()> {
        let sql = "UPDATE contacts INDEXED BY shown_codes SET code_push_address = NULL
                   WHERE code_push_address IS NOT NULL AND hint_key IS NOT NULL";
        if self.has_replaced_code_address(time)? { self.execute(sql, []).map(drop) } else { Ok(()) }
    }

    /// Whether this member has accepted the invite of `chat`, and the inviter has not answered yet.
    pub(in crate::store) fn is_accepting_invite(&self, chat: &Invite) -> Result<bool> {
        Ok(self.find_chat_contact(chat)?.is_some_and(|record| record.get_state() == ContactState::Accepted))
    }

    /// Returns each published inbox with the secret of its requests' hints.
    pub(in crate::store) fn list_published_hint_secrets(&self) -> Result<Vec<(ChannelId, [u8; 32])>> {
        self.query_rows("SELECT id, secret FROM channels WHERE kind = 'published_inbox'", [], |row| {
            let public_key = CodeKey::derive(row.get_ref(1)?.as_blob()?).compute_public_key();
            Ok((ChannelId(row.get(0)?), HintKey::from_code(&public_key).0))
        })
    }
}
