//! How a proxy lets only one of two runs of a memory snapshot spend a placeholder.

use bytes::Bytes;

use crate::{Epoch, Rejection, to_array, wire};

/// The length of a ticket's hashes.
pub const TICKET_HASH_BYTES: usize = 16;

/// Spends a placeholder on the connection that it was derived from. The proxy learns nothing else from it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    /// That of the placeholder.
    pub epoch: Epoch,
    /// The same for every signal. The proxy accepts each once.
    pub placeholder_hash: [u8; TICKET_HASH_BYTES],
    /// A keyed hash of the message's signal, which the proxy echoes.
    pub signal_hash: [u8; TICKET_HASH_BYTES],
}

impl Ticket {
    /// Validates a wire message.
    pub fn from_wire(ticket: &wire::Ticket) -> Result<Self, Rejection> {
        Ok(Self {
            epoch: Epoch(ticket.epoch),
            placeholder_hash: to_array("placeholder_hash", &ticket.placeholder_hash)?,
            signal_hash: to_array("signal_hash", &ticket.signal_hash)?,
        })
    }

    /// Encodes the ticket.
    pub fn to_wire(self) -> wire::Ticket {
        let [placeholder_hash, signal_hash] =
            [self.placeholder_hash, self.signal_hash].map(|hash| Bytes::copy_from_slice(&hash));
        wire::Ticket { epoch: self.epoch.0, placeholder_hash, signal_hash }
    }
}
