//! Encodes the core's frames into the send queues of one thread's connections.

use std::collections::HashMap;

use selkie_protocol::RelayId;
use selkie_protocol::wire::PeerFrame;
use selkie_transport::{FrameSender, TransportError};
use tracing::warn;

use super::frame_class::classify_frame;
use super::phone_table::PhoneTable;
use crate::ClientAction;

/// Something to do on a connection. It is dropped if that has ended.
#[allow(clippy::large_enum_variant)]
pub(super) enum Output {
    /// Sends the frame on the link with that id.
    Link(u64, PeerFrame),
    Phone(ClientAction),
}

impl Output {
    pub fn get_connection_id(&self) -> u64 {
        match self {
            Self::Link(link_id, _) => *link_id,
            Self::Phone(ClientAction::Send(id, _) | ClientAction::Close(id)) => id.0,
        }
    }
}

/// Each connection's task adds and removes its own entry.
pub(super) struct SenderTable {
    pub links: HashMap<u64, (RelayId, FrameSender)>,
    pub phones: PhoneTable,
    /// Bytes of all frames so far.
    pub sent_bytes: u64,
}

impl SenderTable {
    /// Creates one of `table_count` tables, which share the limit on the phones' buffers.
    pub fn new(table_count: usize) -> Self {
        Self { links: HashMap::new(), phones: PhoneTable::new(table_count), sent_bytes: 0 }
    }

    pub fn perform_output(&mut self, output: &Output) {
        self.sent_bytes += match output {
            Output::Link(link_id, frame) => self.send_to_link(*link_id, frame),
            Output::Phone(ClientAction::Send(id, frame)) => self.phones.send_frame(*id, frame),
            Output::Phone(ClientAction::Close(id)) => return self.phones.close_phone(*id),
        } as u64;
    }

    /// Returns the frame's size, or 0 if it was dropped. A full send queue closes the link.
    fn send_to_link(&self, link_id: u64, frame: &PeerFrame) -> usize {
        let Some((relay_id, sender)) = self.links.get(&link_id) else { return 0 };
        sender.send_frame_as(classify_frame(frame), frame).unwrap_or_else(|error| {
            if !matches!(error, TransportError::Closed) {
                warn!(relay = %relay_id, %error, "closing the link, because a frame cannot be queued");
            }
            sender.abort();
            0
        })
    }
}
