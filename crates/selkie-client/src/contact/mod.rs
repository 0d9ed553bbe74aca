//! Direct chats: their codes, their encryption, and the state that a member's devices merge.
//!
//! A pair begins with a *code*, which holds an inbox's address and a public key. Its holder sends an *introduction* to that
//! address, with a secret for the pair and its own address. `journal/contacts.md` has the reasons.

pub(crate) mod cipher;
pub(crate) mod code;
pub(crate) mod device_cipher;
pub(crate) mod record;

use std::fmt;

use selkie_protocol::{Epoch, InboxAddress};

use self::cipher::{DirectionKey, Target};
use crate::Content;

/// The most contacts of one member, including open invites and blocked contacts.
pub const MAX_CONTACTS: usize = 4096;
/// The most requests to a published address that a phone keeps. A further one is listed once there is room.
pub const MAX_CONTACT_REQUESTS: usize = 256;
/// The longest text of a request.
pub const MAX_REQUEST_BYTES: usize = 1024;

/// A direct chat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// This device's name for the chat. No channel has the same one.
    pub name: String,
    /// Whether messages can pass.
    pub state: ContactState,
    /// Whether the phone still reads an old inbox because this contact has not acknowledged the current one.
    pub uses_old_inbox: bool,
}

/// How far a direct chat has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContactState {
    /// No acceptance of this member's invite has arrived. Texts wait in the outbox.
    Invited,
    /// This member has accepted the contact's invite, and has no confirmation yet. Texts leave.
    Accepted,
    /// The contact has not accepted this member's request. Further texts wait in the outbox.
    Requested,
    /// Each side has the other's key and address.
    Active,
    /// The contact's messages are dropped, and none are sent to it.
    Blocked,
}

impl fmt::Display for ContactState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Invited => "invited",
            Self::Accepted => "accepted",
            Self::Requested => "requested",
            Self::Active => "active",
            Self::Blocked => "blocked",
        })
    }
}

/// A stranger who wants to become a contact. Nothing shows who it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContactRequest {
    /// 16 hexadecimal digits, which are the same on all devices of the member.
    pub id: String,
    /// The epoch of its earliest message.
    pub epoch: Epoch,
    /// At most [`MAX_REQUEST_BYTES`] of untrusted content.
    pub text: Vec<u8>,
    /// The chat whose invite code the stranger has used, as has somebody else. `None` for a request to a published address.
    pub reused_invite: Option<String>,
}

/// One side of a pair that has exchanged its keys in another way, for [`ClientCore::adopt_contacts`](crate::ClientCore::adopt_contacts).
pub struct EstablishedContact {
    /// This member's name for the chat.
    pub name: String,
    /// Random, and the same on both sides.
    pub pair_secret: [u8; 32],
    /// True on exactly one side.
    pub is_inviter: bool,
    /// The address of the inbox that the other side adopts.
    pub address: InboxAddress,
}

impl EstablishedContact {
    /// Decrypts a message that this side has sent to the other in `epoch`, so that an audit can identify a stored one.
    pub fn decrypt_sent(&self, epoch: Epoch, ciphertext: &[u8]) -> Option<Content> {
        DirectionKey::new(&self.pair_secret, !self.is_inviter).decrypt(Target(epoch, self.address), ciphertext)
    }
}
