//! The inputs and outputs of [`crate::Relay`].

use std::time::Duration;

use selkie_protocol::{RelayId, Timestamp, wire};

use crate::{ClientAction, ClientEvent, Completion, Lane, Task};

/// A reading of the machine's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic time since any fixed instant.
    pub uptime: Duration,
    /// The wall clock, which may be wrong and may jump.
    pub wall_time: Timestamp,
}

/// Something that happened to the relay.
#[allow(clippy::large_enum_variant)]
pub enum Event {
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
    /// Sends a frame on a link. Only frames for the registry replica are addressed to the relay's own id.
    Send(RelayId, wire::PeerFrame),
    /// Acts on a phone's connection.
    Client(ClientAction),
    /// Runs a task away from the state machine, and returns its result as [`Event::Completed`].
    Spawn(Lane, Task),
}
