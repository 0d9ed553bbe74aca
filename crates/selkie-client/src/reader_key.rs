//! The secret with which a phone subscribes to and reads one stream of tags.

use selkie_protocol::{Epoch, InboxKey, RelayId, Tag, wire};

use crate::Invite;

/// The subscriber and catch-up treat all variants as channels. They differ in which requests may name them together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReaderKey {
    /// A channel, which all its writers can read.
    Channel(Invite),
    /// An inbox whose address only contacts have.
    Inbox(InboxKey),
    /// An inbox whose tags any relay can compute, so that no request may name it beside another tag.
    PublishedInbox(InboxKey),
}

impl ReaderKey {
    /// Returns the tag of `epoch`. For an inbox, that takes a scalar multiplication.
    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        match self {
            Self::Channel(invite) => invite.derive_tag(epoch),
            Self::Inbox(key) | Self::PublishedInbox(key) => key.derive_tag(epoch),
        }
    }

    /// Creates a read of only the tag of `epoch`, for the store `store_id`.
    pub fn create_read(&self, epoch: Epoch, store_id: RelayId) -> wire::Read {
        match self {
            Self::Channel(invite) => wire::Read::for_channels([(epoch, invite.derive_tag(epoch).prefix())]),
            Self::Inbox(key) | Self::PublishedInbox(key) => {
                wire::Read::for_inbox(epoch, &key.sign_request(epoch, store_id))
            }
        }
    }
}
