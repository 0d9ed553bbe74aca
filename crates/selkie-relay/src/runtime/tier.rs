//! The resources that a connection shares with others until it is authenticated.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use selkie_protocol::Rate;
use tokio::{sync::oneshot, time::sleep};

use super::{gate::Gate, score_queue::ScoreQueue, usage::Source};

/// CPU seconds that one tier's connections may use before they are authenticated.
const CPU_BUDGET: Rate = Rate { per_second: 0.2, burst: 0.03 };
/// CPU seconds that a saturated relay takes from the budget at each turn, and returns at the admission. Bots then get
/// as little as a sixth of their turns.
const MAX_DEPOSIT: f64 = 0.005;
/// The relay's loads across which the deposit rises from 0.
const DEPOSIT_LOAD_PERCENTS: Range<f64> = 70.0..100.0;
/// A deposit never leaves fewer turns than one for this many sockets. Half of the turns are drawn at random, so one dial in
/// ten still wins, on which a phone's redials rely.
const MAX_SOCKETS_PER_TURN: u32 = 5;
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
    /// The relay's load, if the tier takes deposits.
    load_percent: AtomicU32,
    /// The recent sockets beyond [`MAX_SOCKETS_PER_TURN`] for each turn.
    unserved_count: Mutex<u32>,
}

/// Counts a connection as waiting for the core until it is dropped.
pub(super) type BacklogEntry = Arc<()>;

impl Tier {
    /// `slot_count` is at most [`MAX_UNAUTHENTICATED_CONNECTIONS`].
    pub(super) fn new(slot_count: usize) -> Arc<Self> {
        let slots = Mutex::new(ScoreQueue::new(slot_count));
        let (core_backlog, load_percent, unserved_count) = Default::default();
        Arc::new(Self {
            cpu_gate: Gate::new(CPU_BUDGET, MAX_WAITING_SOCKETS),
            slots,
            core_backlog,
            load_percent,
            unserved_count,
        })
    }

    pub(super) fn record_socket(&self) {
        let mut unserved_count = self.unserved_count.lock();
        *unserved_count = (*unserved_count + 1).min(MAX_WAITING_SOCKETS as u32);
    }

    pub(super) fn set_load_percent(&self, load_percent: u32) {
        self.load_percent.store(load_percent, Ordering::Relaxed);
    }

    /// Charges and returns the deposit of a connection that has just had its turn.
    pub(super) fn take_deposit(&self) -> f64 {
        let mut unserved_count = self.unserved_count.lock();
        *unserved_count = unserved_count.saturating_sub(MAX_SOCKETS_PER_TURN);
        if *unserved_count > 0 {
            return 0.0;
        }
        let (Range { start, end }, load_percent) = (DEPOSIT_LOAD_PERCENTS, self.load_percent.load(Ordering::Relaxed));
        let deposit = MAX_DEPOSIT * ((f64::from(load_percent) - start) / (end - start)).clamp(0.0, 1.0);
        self.cpu_gate.charge(deposit);
        deposit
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
    /// The result of [`Tier::take_deposit`].
    pub(super) deposit: f64,
}

impl Slot {
    pub(super) fn refund_deposit(&self) {
        self.tier.cpu_gate.charge(-self.deposit);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.tier.slots.lock().remove(|(id, _)| *id == self.id);
    }
}

/// Resolves when a newer connection takes the slot.
pub(super) type Eviction = oneshot::Receiver<()>;

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::runtime::usage::UsageTable;

    /// Returns the turns in the tenth second of connections that cost 1 ms each, and end after 500 ms.
    async fn count_turns(load_percent: u32, socket_interval_ms: u128, are_admitted: bool) -> u32 {
        let (tier, start_time, mut turn_count) = (Tier::new(MAX_UNAUTHENTICATED_CONNECTIONS), Instant::now(), 0);
        let source = UsageTable::new().derive_source([192, 0, 2, 1].into());
        tier.set_load_percent(load_percent);
        while start_time.elapsed() < Duration::from_secs(10) {
            if tier.cpu_gate.get_refill_delay().is_some() {
                sleep(Duration::from_millis(1)).await;
                if start_time.elapsed().as_millis().is_multiple_of(socket_interval_ms) {
                    tier.record_socket();
                }
                continue;
            }
            tier.cpu_gate.charge(0.001);
            let slot = Slot { id: 0, tier: tier.clone(), source, deposit: tier.take_deposit() };
            tokio::spawn(async move {
                sleep(Duration::from_millis(500)).await;
                are_admitted.then(|| slot.refund_deposit())
            });
            turn_count += u32::from(start_time.elapsed() >= Duration::from_secs(9));
        }
        turn_count
    }

    #[tokio::test(start_paused = true)]
    async fn saturated_relay_takes_turns_from_bots_but_leaves_one_for_five_sockets() {
        for (load_percent, socket_interval_ms, are_admitted, expected_count) in [
            (60, 10, false, 200),
            (100, 10, false, 33),
            (100, 10, true, 200),
            (100, 2, false, 100),
            (100, 1, false, 200),
        ] {
            let count = count_turns(load_percent, socket_interval_ms, are_admitted).await;
            assert!(count.abs_diff(expected_count) <= expected_count / 10, "{count} turns, expected {expected_count}");
        }
    }
}
