//! The secrets from which the hints of direct texts and of requests are made.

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

    /// Returns each published inbox with the secret of its requests' hints.
    pub(in crate::store) fn list_published_hint_secrets(&self) -> Result<Vec<(ChannelId, [u8; 32])>> {
        self.query_rows("SELECT id, secret FROM channels WHERE kind = 'published_inbox'", [], |row| {
            let public_key = CodeKey::derive(row.get_ref(1)?.as_blob()?).compute_public_key();
            Ok((ChannelId(row.get(0)?), HintKey::from_code(&public_key).0))
        })
    }
}
