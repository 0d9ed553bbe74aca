//! Lets the member's other devices recognize a message whose uid was derived from a former secret of its channel.
//!
//! A device that has joined after a rotation lacks that secret. So such a message has a *mark*: its nonce is keyed with the
//! member's uid key too. The mark takes no room, and means nothing to other subscribers or to earlier releases.

use bytes::Bytes;
use selkie_protocol::{Epoch, Hash};
use zeroize::Zeroizing;

use super::{DIGEST_BYTES, compute_digest};
use crate::content::APPLICATION_KIND;
use crate::destination::Destination;
use crate::identity::{derive_uid, derive_uid_key};
use crate::store::{ChannelId, Store};
use crate::{Content, Invite, MessageUid, Result};

/// Returns the parts of `content` that the application gets with `is_own`.
fn list_authored_parts(content: &Content) -> impl Iterator<Item = (&MessageUid, &[u8])> {
    let items = content.items.iter().filter(|item| item.kind == APPLICATION_KIND);
    let text = content.text.iter().map(|(uid, payload)| (uid, &payload[..]));
    text.chain(items.map(|item| (&item.uid, &item.content[..])))
}

impl Store {
    /// Returns the member's uid key, and then those from before its refunds.
    fn load_author_keys(&self) -> Result<Zeroizing<Vec<u8>>> {
        let keys = self.query_optional("SELECT owner_seed, former_uid_keys FROM member", [], |row| {
            let own_key = derive_uid_key(&Zeroizing::new(row.get(0)?));
            Ok(Zeroizing::new([&own_key[..], row.get_ref(1)?.as_blob()?].concat()))
        })?;
        Ok(keys.unwrap_or_default())
    }

    /// Like [`Destination::encrypt_content`], with a mark if `content` needs one.
    pub(crate) fn encrypt_outgoing(&self, destination: &Destination, epoch: Epoch, content: &Content) -> Result<Bytes> {
        if let Destination::Channel(invite) = destination
            && invite.first_epoch().is_some()
            && let Some(key) = self.load_author_keys()?.first_chunk()
            && list_authored_parts(content).any(|(uid, payload)| derive_uid(key, uid.0, invite, payload) != *uid)
        {
            return invite.encrypt_with_mark(epoch, content, Some(key));
        }
        destination.encrypt_content(epoch, content)
    }

    /// Returns the digests of the text and the items of `content` if its `ciphertext` has this member's mark.
    pub(crate) fn list_marked_digests(
        &self,
        invite: &Invite,
        epoch: Epoch,
        content: &Content,
        ciphertext: &[u8],
    ) -> Result<Vec<Hash>> {
        let is_marked = invite.first_epoch().is_some()
            && invite.has_mark(epoch, content, ciphertext, self.load_author_keys()?.as_chunks().0);
        let parts = list_authored_parts(content).filter(|_| is_marked);
        Ok(parts.map(|(uid, payload)| compute_digest(uid, payload)).collect())
    }

    /// Sets `is_own` for the stored texts and items with `digests`. Another writer's replay can have inserted them.
    pub(crate) fn claim_authorship(&self, channel_id: ChannelId, digests: &[Hash]) -> Result<()> {
        for digest in digests {
            for table in ["received", "received_items"] {
                let sql =
                    format!("UPDATE {table} SET is_own = TRUE WHERE channel_id = ? AND digest = ? AND NOT is_own");
                self.execute(&sql, (channel_id.0, &digest[..DIGEST_BYTES]))?;
            }
        }
        Ok(())
    }
}
