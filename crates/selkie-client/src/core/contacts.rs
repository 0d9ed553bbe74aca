//! What the application asks of the core about contacts. [`Client`](crate::Client) documents each operation.

use rand::RngExt;
use selkie_protocol::{InboxKey, Timestamp};
use zeroize::Zeroizing;

use super::ClientCore;
use crate::contact::code::{ADDRESS_LABEL, ContactCode, INVITE_LABEL};
use crate::contact::record::{Role, Standing};
use crate::{Contact, ContactRequest, Error, EstablishedContact, MAX_REQUEST_BYTES, MessageUid, Result};

impl ClientCore {
    /// Creates the contact `name`, and returns the code that it has to accept.
    pub fn invite_contact(&mut self, now: Timestamp, name: &str) -> Result<String> {
        let secret = self.draw_secret();
        self.update_store(now, |store| store.invite_contact(name, &secret, now))
    }

    /// Makes the maker of the invite `code` the contact `name`, and queues the acceptance.
    pub fn accept_contact(&mut self, now: Timestamp, name: &str, code: &str) -> Result<()> {
        let code = ContactCode::from_text(INVITE_LABEL, code)?;
        self.update_store(now, |store| store.use_contact_code(name, &code, Role::Invitee, now)).map(drop)
    }

    /// Queues a request with `text` to a published `address`, whose owner becomes the contact `name`.
    pub fn request_contact(&mut self, now: Timestamp, name: &str, address: &str, text: &[u8]) -> Result<MessageUid> {
        let code = ContactCode::from_text(ADDRESS_LABEL, address)?;
        if text.len() > MAX_REQUEST_BYTES {
            return Err(Error::RequestTooLong { length: text.len() });
        }
        self.reload(now);
        let add_contact = |store: &crate::Store| {
            store
                .use_contact_code(name, &code, Role::Requester, now)?
                .ok_or_else(|| Error::ContactCodeUsed(name.into()))
        };
        self.enqueue_message(now, add_contact, text, &Default::default(), false)
    }

    /// Returns the contacts, including open invites and blocked ones.
    pub fn list_contacts(&self) -> Result<Vec<Contact>> {
        self.store().list_contacts()
    }

    /// Drops the contact's further messages, and sends it none.
    pub fn block_contact(&mut self, now: Timestamp, name: &str) -> Result<()> {
        self.update_store(now, |store| store.end_contact(name, Standing::Blocked))
    }

    /// Blocks the contact, erases its keys and messages, and frees its name.
    pub fn remove_contact(&mut self, now: Timestamp, name: &str) -> Result<()> {
        self.update_store(now, |store| store.end_contact(name, Standing::Removed))
    }

    /// Moves to a new inbox, whose address no blocked contact gets.
    pub fn change_inbox(&mut self, now: Timestamp) -> Result<()> {
        let secret = self.draw_secret();
        self.update_store(now, |store| store.change_inbox(&secret, now))
    }

    /// Returns the address at which strangers make requests, and creates one if there is none.
    pub fn publish_address(&mut self, now: Timestamp) -> Result<String> {
        let secret = self.draw_secret();
        let address = self.update_store(now, |store| store.publish_address(&secret, now))?;
        Ok(ContactCode::add_gateway_name(&address, self.directory())?)
    }

    /// Returns the result of [`Self::publish_address`], unless there is none or it is withdrawn.
    pub(crate) fn find_published_address(&self) -> Result<Option<String>> {
        let address = self.store().find_published_address()?;
        Ok(address.map(|address| ContactCode::add_gateway_name(&address, self.directory())).transpose()?)
    }

    /// Stops reading the published address.
    pub fn withdraw_address(&mut self, now: Timestamp) -> Result<()> {
        self.update_store(now, |store| store.withdraw_address())
    }

    /// Returns the requests, oldest first.
    pub fn list_contact_requests(&self) -> Result<Vec<ContactRequest>> {
        self.store().list_contact_requests()
    }

    /// Makes the sender of the request `id` the contact `name`.
    pub fn accept_contact_request(&mut self, now: Timestamp, id: &str, name: &str) -> Result<()> {
        self.update_store(now, |store| store.accept_contact_request(id, name, now))
    }

    /// Deletes the request `id`.
    pub fn ignore_contact_request(&mut self, now: Timestamp, id: &str) -> Result<()> {
        self.update_store(now, |store| store.ignore_contact_request(id))
    }

    /// Makes `key` the member's first inbox, which has no message from before the network time `start_time`. Another
    /// call can move that time back. Call it before any other use of contacts.
    pub fn adopt_inbox(&mut self, now: Timestamp, key: &InboxKey, start_time: Timestamp) -> Result<()> {
        self.update_store(now, |store| store.adopt_inbox(key, start_time))
    }

    /// Adds contacts whose keys were exchanged in another way, in one transaction. It sends nothing, not even to the
    /// member's other devices, and the other side may adopt its part at any later time.
    pub fn adopt_contacts(
        &mut self,
        now: Timestamp,
        contacts: impl IntoIterator<Item = EstablishedContact>,
    ) -> Result<()> {
        self.update_store(now, |store| store.adopt_contacts(contacts.into_iter(), now))
    }

    /// Exchanges sent texts too with the member's other devices from the network time `start_time` on, as after
    /// an export or import. They use the channel of [`Identity::derive_device_channel`](crate::Identity::derive_device_channel).
    pub fn link_devices(&mut self, now: Timestamp, start_time: Timestamp) -> Result<()> {
        self.update_store(now, |store| store.link_devices(start_time))
    }

    /// Returns whether a silent message can leave in this epoch, at least with a flush.
    pub fn has_due_updates(&self, now: Timestamp) -> Result<bool> {
        Ok(self.has_due_messages(now)? || self.has_batched_copies(now)?)
    }

    /// Whether a silent message leaves in this epoch by itself.
    pub(crate) fn has_due_messages(&self, now: Timestamp) -> Result<bool> {
        let (store, time) = (self.store(), self.store().estimate_network_time(now)?);
        // In this order, an item that another process packs meanwhile is seen.
        let is_due = store.plan_library_message(time)?.is_some_and(|plan| plan.send_time <= time)
            || store.plan_application_message(time)?.is_some_and(|(_, send_time)| send_time < time.epoch().end_time())
            || store.has_sendable_silent_message(time)?;
        Ok(is_due && store.load_registered_member()?.get_membership().can_send())
    }

    /// Whether copies wait for the next epoch's batch, although this epoch has ids to spare.
    pub(crate) fn has_batched_copies(&self, now: Timestamp) -> Result<bool> {
        let store = self.store();
        Ok(store.has_batched_copies(store.estimate_network_time(now)?)?
            && store.load_registered_member()?.get_membership().can_send())
    }

    fn draw_secret(&mut self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.context.rng.random())
    }
}
