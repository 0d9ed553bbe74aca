//! Contacts, the inbox and the published address.

pub use selkie_client::{Contact, ContactState};

use crate::{Client, Result};

/// A direct chat. Its `name` works in place of a channel's, except to get an invite, rotate, archive or leave.
#[uniffi::remote(Record)]
pub struct Contact {
    pub name: String,
    pub state: ContactState,
    pub uses_old_inbox: bool,
}

/// How far a direct chat has come. Texts wait while it is `Invited` or `Requested`.
#[uniffi::remote(Enum)]
pub enum ContactState {
    Invited,
    Accepted,
    Requested,
    Active,
    Blocked,
}

/// A stranger who wants to become a contact.
#[derive(uniffi::Record)]
pub struct ContactRequest {
    /// The same on all devices of the member.
    pub id: String,
    /// The minute, since 1970, of its earliest message.
    pub epoch: u64,
    /// At most 1,024 bytes of untrusted content.
    pub text: Vec<u8>,
    /// The contact whose invite code the stranger has used after somebody else, if it has.
    pub reused_invite: Option<String>,
}

impl From<selkie_client::ContactRequest> for ContactRequest {
    fn from(selkie_client::ContactRequest { id, epoch, text, reused_invite }: selkie_client::ContactRequest) -> Self {
        Self { id, epoch: epoch.0, text, reused_invite }
    }
}

#[uniffi::export]
impl Client {
    /// Creates the contact `name`, and returns a secret code for one person to accept. Texts to it wait until then.
    pub fn invite_contact(&self, name: String) -> Result<String> {
        Ok(self.0.invite_contact(&name)?)
    }

    /// Makes the maker of the invite `code` the contact `name`. Texts can be sent at once.
    pub fn accept_contact(&self, name: String, code: String) -> Result<()> {
        Ok(self.0.accept_contact(&name, &code)?)
    }

    /// Returns the contacts, including open invites and blocked ones.
    pub fn list_contacts(&self) -> Result<Vec<Contact>> {
        Ok(self.0.list_contacts()?)
    }

    /// Drops the contact's further messages for good, or cancels its invite.
    pub fn block_contact(&self, name: String) -> Result<()> {
        Ok(self.0.block_contact(&name)?)
    }

    /// Like `block_contact`, and erases the chat's keys and messages. Its name is then free.
    pub fn remove_contact(&self, name: String) -> Result<()> {
        Ok(self.0.remove_contact(&name)?)
    }

    /// Moves to a new inbox, to which no blocked contact can write. The other contacts are told.
    pub fn change_inbox(&self) -> Result<()> {
        Ok(self.0.change_inbox()?)
    }

    /// Returns an address at which anybody can make a request, and creates it if there is none.
    pub fn publish_address(&self) -> Result<String> {
        Ok(self.0.publish_address()?)
    }

    /// Returns the result of `publish_address`, unless there is none or it is withdrawn.
    pub fn get_published_address(&self) -> Result<Option<String>> {
        Ok(self.0.get_published_address()?)
    }

    /// Stops reading the published address.
    pub fn withdraw_address(&self) -> Result<()> {
        Ok(self.0.withdraw_address()?)
    }

    /// Asks the owner of a published `address` to become the contact `name`, and returns the id of `text`, which is the
    /// chat's first message and has at most 1,024 bytes.
    pub fn request_contact(&self, name: String, address: String, text: Vec<u8>) -> Result<Vec<u8>> {
        Ok(self.0.request_contact(&name, &address, &text)?.0.into())
    }

    /// Returns the requests that have arrived, oldest first.
    pub fn list_contact_requests(&self) -> Result<Vec<ContactRequest>> {
        Ok(self.0.list_contact_requests()?.into_iter().map(Into::into).collect())
    }

    /// Makes the sender of the request `id` the contact `name`.
    pub fn accept_contact_request(&self, id: String, name: String) -> Result<()> {
        Ok(self.0.accept_contact_request(&id, &name)?)
    }

    /// Deletes the request `id`, without telling its sender.
    pub fn ignore_contact_request(&self, id: String) -> Result<()> {
        Ok(self.0.ignore_contact_request(&id)?)
    }

    /// Returns whether this home knows of another device of the member, and so sends it copies of its direct texts.
    pub fn has_other_devices(&self) -> Result<bool> {
        Ok(self.0.has_other_devices()?)
    }

    /// Returns whether a change of the contacts or inboxes has yet to leave this home, also if it has to wait for a later epoch.
    pub fn has_unsent_changes(&self) -> Result<bool> {
        Ok(self.0.has_unsent_changes()?)
    }

    /// Returns whether silent messages can leave in this epoch, such as an acceptance or the copies for other devices.
    pub fn has_due_updates(&self) -> Result<bool> {
        Ok(self.0.has_due_updates()?)
    }
}
