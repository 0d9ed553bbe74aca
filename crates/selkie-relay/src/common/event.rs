//! The inputs and outputs of [`crate::Relay`].

use selkie_protocol::{RelayId, wire};

use super::task::{Completion, Lane, Task};

/// Something that happened to the relay.
#[allow(clippy::large_enum_variant)]
pub enum Event {
    /// The process is about to exit.
    Stopping,
    /// A link to the relay is up. Frames arrive on it without loss until [`Event::LinkDown`], and in order, except
    /// that those of failure detection, flow control, the chain and the registry overtake the others.
    LinkUp(RelayId),
    /// The link is gone, with any frames in transit.
    LinkDown(RelayId),
    /// A frame from a linked relay, or from this relay's own registry replica.
    Frame(RelayId, wire::PeerFrame),
    /// Something happened on a phone's connection.
    Client(ClientEvent),
    /// A task has run.
    Completed(Completion),
}

/// Something that the driver must do.
#[allow(clippy::large_enum_variant)]
pub enum Action {
    /// Sends a frame on a link. Only frames for the registry replica and the forwarder are addressed to the relay's own id.
    Send(RelayId, wire::PeerFrame),
    /// Acts on a phone's connection.
    Client(ClientAction),
    /// Runs a task away from the state machine, and returns its result as [`Event::Completed`].
    Spawn(Lane, Task),
}

/// Names a phone's connection. The driver never reuses one. It links a phone's requests, so it cannot be printed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Something that happened on a phone's connection.
#[allow(clippy::large_enum_variant)]
pub enum ClientEvent {
    /// The handshake has finished.
    Connected(ConnectionId),
    /// A frame has arrived. Frames of a closed connection are ignored.
    Frame(ConnectionId, wire::ClientFrame),
    /// The connection is gone. It need not be reported after [`ClientAction::Close`].
    Disconnected(ConnectionId),
}

/// Something that the driver must do on a phone's connection.
#[allow(clippy::large_enum_variant)]
pub enum ClientAction {
    /// Sends the frame, or closes the connection if it cannot.
    Send(ConnectionId, wire::ProxyFrame),
    /// Closes the connection after the frames that were sent before.
    Close(ConnectionId),
}
