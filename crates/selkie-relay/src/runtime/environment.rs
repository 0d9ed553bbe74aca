//! What a relay takes from the machine around it.

use std::sync::Arc;
use std::time::SystemTime;

use selkie_protocol::{Rate, RelayId, Timestamp};
use selkie_storage::Disk;
use selkie_transport::BoxedStream;

#[cfg(feature = "testing")]
use crate::{Action, Event};

/// A relay's state at one instant. It holds nothing about a single member, phone or channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayStatus {
    /// The relay has a checkpoint, votes and stores.
    pub is_ready: bool,
    /// The height of its newest checkpoint.
    pub chain_height: u64,
    /// Relays to which it has a link.
    pub linked_peer_count: usize,
    /// Bytes of frames to relays and phones since the start.
    pub sent_bytes: u64,
    /// The same for all that it has written to sockets, with the packets' headers.
    pub link_bytes: u64,
    /// Message and admission proofs verified since the start.
    pub verified_proofs: u64,
    /// The relay is the registry's leader.
    pub is_registry_leader: bool,
}

/// The points at which a program that embeds a relay can observe it or inject faults. The defaults change nothing.
pub trait Environment: Send + Sync + 'static {
    /// Reads the wall clock.
    fn get_wall_time(&self) -> Timestamp {
        SystemTime::now().into()
    }

    /// Wraps the data directory.
    fn wrap_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        disk
    }

    /// Holds the relay's sockets to a rate in bytes that it does not know, as a slower link than its budget would.
    fn get_link_rate(&self) -> Option<Rate> {
        None
    }

    /// Wraps this relay's end of a link, above TLS.
    fn wrap_link(&self, _remote: RelayId, plaintext: BoxedStream) -> BoxedStream {
        plaintext
    }

    /// Wraps this relay's end of its link to a push gateway, above TLS.
    fn wrap_gateway_link(&self, plaintext: BoxedStream) -> BoxedStream {
        plaintext
    }

    /// Sees each event before the relay. It may replace or drop it, and may add actions of its own.
    #[cfg(feature = "testing")]
    fn intercept_event(&self, event: Event, _extra_actions: &mut Vec<Action>) -> Option<Event> {
        Some(event)
    }

    /// Sees each of the relay's actions before it is carried out. It may replace or drop it.
    #[cfg(feature = "testing")]
    fn intercept_action(&self, action: Action) -> Option<Action> {
        Some(action)
    }

    /// Is called ten times a second.
    fn observe_status(&self, _status: &RelayStatus) {}
}

/// The environment of a production relay.
pub struct SystemEnvironment;

impl Environment for SystemEnvironment {}
