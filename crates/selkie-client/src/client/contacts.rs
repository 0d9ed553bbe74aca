//! Contacts, the inbox and the published address. Each change also reaches the member's other devices.

use selkie_protocol::{InboxKey, Timestamp};

use super::Client;
use crate::home::ownership::Request;
use crate::store::ChannelKind;
use crate::{Contact, ContactRequest, EstablishedContact, MessageUid, Result, Store};

impl Client {
    /// Creates the contact `name`, and returns a secret code for one person to [accept](Self::accept_contact). Until
    /// then, another call returns the code again, and texts to `name` stay pending.
    ///
    /// The earliest acceptance becomes the contact. Any other user of the code appears as a [request](Self::list_contact_requests).
    pub fn invite_contact(&self, name: &str) -> Result<String> {
        self.update_core(Request::Reload, |core, now| core.invite_contact(now, name))
    }

    /// Makes the maker of the invite `code` the contact `name`, and queues the acceptance. Texts can be sent at once.
    /// Repeating the call is harmless. Spaces, punctuation and letter case in `code` are ignored.
    pub fn accept_contact(&self, name: &str, code: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.accept_contact(now, name, code))
    }

    /// Asks the owner of a published `address` to become the contact `name`. `text`, of at most
    /// [`MAX_REQUEST_BYTES`](crate::MAX_REQUEST_BYTES), is the chat's first message. Further ones stay pending until the
    /// request is accepted.
    pub fn request_contact(&self, name: &str, address: &str, text: &[u8]) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.request_contact(now, name, address, text))
    }

    /// Returns the contacts in the order of their creation, including open invites and blocked ones.
    pub fn list_contacts(&self) -> Result<Vec<Contact>> {
        self.read_store(Store::list_contacts)
    }

    /// Drops the contact's further messages, for good. It is not told. Other users of its invite stay requests. Pending texts to it become unconfirmed, and an open
    /// invite is cancelled. The phone still downloads what the contact writes, until [`Self::change_inbox`].
    pub fn block_contact(&self, name: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.block_contact(now, name))
    }

    /// Like [`Self::block_contact`], and erases the chat's keys and messages. Its name is then free.
    pub fn remove_contact(&self, name: &str) -> Result<()> {
        self.run_deletion(
            |store, row_count| match store.find_channel(name) {
                Ok(chat) if matches!(chat.kind, ChannelKind::Contact) => store.erase_chat_batch(&chat, row_count),
                _ => Ok(false),
            },
            || self.update_core(Request::Reload, |core, now| core.remove_contact(now, name)),
        )
    }

    /// Moves to a new inbox, and tells its address to each contact that is not blocked, which takes one spare id each.
    /// The phone also reads the old inbox while any contact [uses](Contact::uses_old_inbox) it.
    pub fn change_inbox(&self) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.change_inbox(now))
    }

    /// Returns an address at which anybody can [make a request](Self::request_contact), and creates it if there is none.
    /// The call overrules an earlier withdrawal on another device that this one has not read yet.
    pub fn publish_address(&self) -> Result<String> {
        self.update_core(Request::Reload, |core, now| core.publish_address(now))
    }

    /// Returns the result of [`Self::publish_address`], unless there is none or it is withdrawn.
    pub fn get_published_address(&self) -> Result<Option<String>> {
        self.shared.lock_state().core.find_published_address()
    }

    /// Stops reading the published address. The contacts and the requests that have arrived stay.
    pub fn withdraw_address(&self) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.withdraw_address(now))
    }

    /// Returns the requests that have arrived, oldest first.
    pub fn list_contact_requests(&self) -> Result<Vec<ContactRequest>> {
        self.read_store(Store::list_contact_requests)
    }

    /// Makes the sender of the request `id` the contact `name`, and tells it the inbox's address.
    pub fn accept_contact_request(&self, id: &str, name: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.accept_contact_request(now, id, name))
    }

    /// Deletes the request `id`, and drops its repetitions. Its sender is not told.
    pub fn ignore_contact_request(&self, id: &str) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.ignore_contact_request(now, id))
    }

    /// Returns whether this home knows of another device of the member, and so sends it copies of its direct texts.
    pub fn has_other_devices(&self) -> Result<bool> {
        self.read_store(Store::has_other_devices)
    }

    /// Returns whether silent messages can leave in this epoch, such as an acceptance or the copies for other devices.
    pub fn has_due_updates(&self) -> Result<bool> {
        self.shared.lock_state().core.has_due_updates(self.shared.get_time())
    }

    /// Returns whether a change of the contacts or inboxes has yet to leave this home, also if it has to wait for a later epoch.
    pub fn has_unsent_changes(&self) -> Result<bool> {
        self.read_store(Store::has_unsent_changes)
    }

    /// Returns whether a sent direct text has yet to be copied to the member's other devices.
    pub fn has_unsent_copies(&self) -> Result<bool> {
        self.read_store(Store::has_unsent_copies)
    }

    /// See [`ClientCore::adopt_inbox`](crate::ClientCore::adopt_inbox).
    pub fn adopt_inbox(&self, key: &InboxKey, start_time: Timestamp) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.adopt_inbox(now, key, start_time))?;
        // Otherwise `get_status` could report a subscription before the driver has seen the inbox.
        self.update_state(|state, _| state.connectivity.is_subscribed = false);
        Ok(())
    }

    /// See [`ClientCore::adopt_contacts`](crate::ClientCore::adopt_contacts).
    pub fn adopt_contacts(&self, contacts: impl IntoIterator<Item = EstablishedContact>) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.adopt_contacts(now, contacts))
    }

    /// See [`ClientCore::link_devices`](crate::ClientCore::link_devices).
    pub fn link_devices(&self, start_time: Timestamp) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.link_devices(now, start_time))
    }
}
