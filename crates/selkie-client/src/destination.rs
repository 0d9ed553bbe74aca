//! Where a message is written, and how it is encrypted.

use std::cell::Cell;

use bytes::Bytes;
use selkie_protocol::{Epoch, InboxAddress, Tag};

use crate::contact::cipher::{DirectionKey, Introduction, Target};
use crate::{Content, Invite, Result};

/// Two destinations are equal if they have the same tags.
#[derive(Clone)]
pub(crate) enum Destination {
    Channel(Invite),
    Inbox(Box<InboxDestination>),
}

/// A contact's inbox.
#[derive(Clone)]
pub(crate) struct InboxDestination {
    address: InboxAddress,
    key: DirectionKey,
    introduction: Option<Introduction>,
    /// A tag takes a scalar multiplication, and the sender asks for it in every pass.
    last_tag: Cell<Option<(Epoch, Tag)>>,
}

impl Destination {
    pub fn from_inbox(address: InboxAddress, key: DirectionKey, introduction: Option<Introduction>) -> Self {
        Self::Inbox(Box::new(InboxDestination { address, key, introduction, last_tag: Cell::new(None) }))
    }

    /// Returns the epoch before which nobody reads this destination.
    pub fn get_first_epoch(&self) -> Epoch {
        if let Self::Channel(invite) = self { invite.first_epoch().unwrap_or_default() } else { Epoch(0) }
    }

    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        match self {
            Self::Channel(invite) => invite.derive_tag(epoch),
            Self::Inbox(inbox) => {
                let cached = inbox.last_tag.get().filter(|&(cached_epoch, _)| cached_epoch == epoch);
                let (_, tag) = cached.unwrap_or_else(|| (epoch, inbox.address.derive_tag(epoch)));
                inbox.last_tag.set(Some((epoch, tag)));
                tag
            }
        }
    }

    /// A text that leaves no room for an introduction goes without. Its receiver keeps it until another message brings the key.
    pub fn encrypt_content(&self, epoch: Epoch, content: &Content) -> Result<Bytes> {
        match self {
            Self::Channel(invite) => invite.encrypt_content(epoch, content),
            Self::Inbox(inbox) => match inbox.introduction.as_ref().filter(|_| Introduction::has_room(content)) {
                Some(introduction) => introduction.encrypt(Target(epoch, inbox.address), content),
                None => inbox.key.encrypt(Target(epoch, inbox.address), content),
            },
        }
    }
}

impl PartialEq for Destination {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Channel(invite), Self::Channel(other)) => invite == other,
            (Self::Inbox(inbox), Self::Inbox(other)) => inbox.address == other.address,
            _ => false,
        }
    }
}
