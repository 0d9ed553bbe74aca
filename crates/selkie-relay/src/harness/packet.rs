//! What the harness's connections carry, and between whom.

use selkie_protocol::wire;

/// A machine, by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// A host of the harness.
    Relay(usize),
    /// A phone, which the model plays.
    Phone(usize),
}

/// What a connection carries.
#[allow(clippy::large_enum_variant)]
pub enum Packet {
    /// The end of the handshake.
    Open,
    /// A frame between relays.
    Peer(wire::PeerFrame),
    /// A frame from a phone.
    Client(wire::ClientFrame),
    /// A frame to a phone.
    Proxy(wire::ProxyFrame),
    /// The end of the connection.
    Close,
}

/// Names a connection, and is never reused. A proxy knows a phone's connection by the same number.
pub type ConnectionNumber = u64;

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Route {
    /// The connection.
    pub number: ConnectionNumber,
    /// The end at which packets leave.
    pub sender: Node,
    /// The end at which they arrive.
    pub receiver: Node,
}
