//! The resources that a connection shares with others until it is authenticated.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use selkie_protocol::Rate;
use tokio::{sync::oneshot, time::sleep};

use super::{gate::Gate, score_queue::ScoreQueue, usage::Source};

/// CPU seconds that one tier's connections may use before they are authenticated.
const CPU_BUDGET: Rate = Rate { per_second: 0.2, burst: 0.03 };
/// Accepted sockets of one tier that wait for their handshake. A phone redials only once it has left this queue.
pub(super) const MAX_WAITING_SOCKETS: usize = 128;
/// Connections of one tier that have had their turn and are not authenticated yet.
pub(super) const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 2048;
/// Connections of one tier that wait for the core, to be opened or for the verdict on their admission. Beyond it no
/// handshake starts, so that the excess waits at the gate, by score, even if the relay has less CPU time than its budget.
pub(super) const MAX_CORE_BACKLOG: usize = 64;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// File descriptors that the three tiers can hold together.
pub(super) const MAX_UNAUTHENTICATED_SOCKETS: usize = 3 * (MAX_WAITING_SOCKETS + MAX_UNAUTHENTICATED_CONNECTIONS);

/// The resources for one class of source addresses. Relays and recently admitted members have a tier each, so that a
/// flood from elsewhere does not keep them from connecting.
pub(super) struct Tier {
    pub(super) cpu_gate: Gate<Arrival>,
    /// Dropping an entry's sender closes its connection.
    pub(super) slots: Mutex<ScoreQueue<(u64, oneshot::Sender<()>)>>,
    /// Each [`BacklogEntry`] holds a reference.
    core_backlog: Arc<()>,
}

/// Counts a connection as waiting for the core until it is dropped.
pub(super) type BacklogEntry = Arc<()>;

impl Tier {
    pub(super) fn new() -> Arc<Self> {
        let slots = Mutex::new(ScoreQueue::new(MAX_UNAUTHENTICATED_CONNECTIONS));
        Arc::new(Self { cpu_gate: Gate::new(CPU_BUDGET, MAX_WAITING_SOCKETS), slots, core_backlog: Arc::default() })
    }

    pub(super) fn enter_backlog(&self) -> BacklogEntry {
        self.core_backlog.clone()
    }

    pub(super) async fn wait_for_core(&self) {
        while Arc::strong_count(&self.core_backlog) > MAX_CORE_BACKLOG {
            sleep(BACKLOG_POLL_INTERVAL).await;
        }
    }
}

/// An accepted socket, from which nothing has been read. It is not registered with the runtime yet.
pub(super) struct Arrival {
    pub(super) stream: std::net::TcpStream,
    pub(super) source: Source,
    pub(super) score: u32,
}

/// A connection's claim on its tier until it is authenticated.
pub(super) struct Slot {
    pub(super) id: u64,
    pub(super) tier: Arc<Tier>,
    pub(super) source: Source,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.tier.slots.lock().remove(|(id, _)| *id == self.id);
    }
}

/// Resolves when a newer connection takes the slot.
pub(super) type Eviction = oneshot::Receiver<()>;
