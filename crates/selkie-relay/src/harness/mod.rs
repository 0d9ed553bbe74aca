//! Runs [`Relay`](crate::Relay)s in memory under a simulated clock, and schedules them as the runtime does.
//!
//! A [`Harness`] has the mechanisms: hosts with an event loop, lanes and a CPU clock, and connections that behave like
//! TCP. The test that owns it implements [`Model`], which decides delays, faults and lies, and plays the phones.
//!
//! It has the runtime's bursts, timeouts and paced reads, but lacks the input queue's priorities and limits.

mod connections;
mod hosts;
mod packet;
mod scheduler;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{RelayId, Timestamp, hash_bytes};
use selkie_rln::{Proof, PublicInputs};

use self::connections::Connections;
use self::hosts::Host;
pub use self::packet::{ConnectionNumber, Node, Packet, Route};
use self::scheduler::Scheduler;
use crate::{Action, Event, Lane, ProofVerifier, RelaySetup, TIMER_RESOLUTION};

#[allow(clippy::large_enum_variant)]
enum Item<T> {
    Arrival(Route, Packet),
    WakeUp(usize),
    Timer(T),
}

/// Something on which a relay spends CPU time.
pub enum Work<'a> {
    /// Handling an event.
    Event(&'a Event),
    /// The flush that ends a burst of events.
    Flush,
    /// Running a task.
    Task(Lane),
}

/// Simulated hosts, connections and time. A relay is named by its index, and `T` is the type of the model's timers.
pub struct Harness<T> {
    /// Whether frames wait for [`crate::Relay::finish_round`], as in the runtime. If not, each is a burst of its own.
    pub paces_reads: bool,
    timer_resolution: Duration,
    start_time: Timestamp,
    scheduler: Scheduler<Item<T>>,
    hosts: Vec<Host>,
    indices: HashMap<RelayId, usize>,
    connections: Connections,
}

impl<T> Harness<T> {
    /// Creates a host for each of `relay_ids`. The model plays those on which it starts no relay.
    pub fn new(relay_ids: impl IntoIterator<Item = RelayId>, start_time: Timestamp) -> Self {
        let hosts: Vec<_> = relay_ids.into_iter().map(Host::new).collect();
        Self {
            paces_reads: true,
            timer_resolution: TIMER_RESOLUTION,
            start_time,
            scheduler: Scheduler::new(),
            indices: hosts.iter().map(|host| host.relay_id).zip(0..).collect(),
            hosts,
            connections: Connections::default(),
        }
    }

    /// The simulated time since the start.
    pub fn now(&self) -> Duration {
        self.scheduler.now()
    }

    /// The true wall time.
    pub fn get_time(&self) -> Timestamp {
        self.start_time + self.now()
    }

    /// The index of `relay_id`.
    pub fn find_relay(&self, relay_id: RelayId) -> Option<usize> {
        self.indices.get(&relay_id).copied()
    }

    /// The id of the relay with the index `relay`.
    pub fn get_relay_id(&self, relay: usize) -> RelayId {
        self.hosts[relay].relay_id
    }

    /// Has `timer` passed to [`Model::handle_timer`] at `time`.
    pub fn schedule_at(&mut self, time: Duration, timer: T) {
        self.scheduler.schedule_at(time, Item::Timer(timer));
    }

    /// The same, `delay` from now.
    pub fn schedule_after(&mut self, delay: Duration, timer: T) {
        self.schedule_at(self.now() + delay, timer);
    }
}

/// Everything around the relays. By default nothing takes time, and nothing is lost or changed.
pub trait Model: Sized {
    /// What [`Harness::schedule_at`] takes.
    type Timer;

    /// The harness that the model owns.
    fn get_harness(&mut self) -> &mut Harness<Self::Timer>;

    /// Is called when `timer` is due.
    fn handle_timer(&mut self, _timer: Self::Timer) {}

    /// Sees each packet as it leaves, and may edit it. Returns its delay, or `None` to drop it.
    fn route_packet(&mut self, _route: Route, _packet: &mut Packet) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Whether packets on `route` are held back. [`Self::resume_connections`] delivers them later.
    fn is_stalled(&self, _route: Route) -> bool {
        false
    }

    /// Takes a packet for a phone, or for a host without a relay.
    fn receive_packet(&mut self, _route: Route, _packet: Packet) {}

    /// Sees each event before `relay` does, and may replace or drop it.
    fn intercept_event(&mut self, _relay: usize, event: Event) -> Option<Event> {
        Some(event)
    }

    /// Sees each action of `relay` before it is carried out, and may replace or drop it.
    fn intercept_action(&mut self, _relay: usize, action: Action) -> Option<Action> {
        Some(action)
    }

    /// How long a task occupies its worker without using the CPU. It takes effect at the end of that time.
    fn get_task_duration(&mut self, _lane: Lane) -> Duration {
        Duration::ZERO
    }

    /// Is called before a relay does `work`.
    fn start_work(&mut self, _work: Work<'_>) {}

    /// Is called after it, and returns its CPU time, which delays the packets, tasks and next burst of `relay`.
    fn finish_work(&mut self, _relay: usize) -> Duration {
        Duration::ZERO
    }

    /// Carries out `action` in the name of `relay`.
    fn perform_action(&mut self, relay: usize, action: Action) {
        hosts::perform_action(self, relay, action);
    }

    /// Delivers the held packets of the routes that are no longer stalled.
    fn resume_connections(&mut self) {
        connections::resume_connections(self);
    }

    /// Ends the connections that have been stalled for `timeout`, and tells both ends at once.
    fn reset_stalled_connections(&mut self, timeout: Duration) {
        connections::reset_stalled_connections(self, timeout);
    }

    /// Handles the next arrival, wake-up or timer. Returns false, at `end_time`, if none is due by then.
    fn run_step(&mut self, end_time: Duration) -> bool {
        connections::route_packets(self);
        match self.get_harness().scheduler.pop_item(end_time) {
            Some(Item::Arrival(route, packet)) => connections::handle_arrival(self, route, packet),
            Some(Item::WakeUp(relay)) => hosts::wake_relay(self, relay),
            Some(Item::Timer(timer)) => self.handle_timer(timer),
            None => return false,
        }
        true
    }

    /// Handles everything that is due within `duration`, its end included.
    fn advance_time(&mut self, duration: Duration) {
        let end_time = self.get_harness().now() + duration;
        while self.run_step(end_time) {}
    }
}

/// The setup of the relay at `index` of `test`, with one verifier thread and no limit on members.
pub fn create_setup(test: &TestNetwork, index: usize, seed: u64) -> RelaySetup {
    RelaySetup {
        network: test.network.clone(),
        keys: Arc::new(test.relay_keys[index].clone()),
        random_seed: hash_bytes([seed, index as u64].map(u64::to_le_bytes).as_flattened()),
        verifier_threads: 1,
        max_member_connections: 4096,
    }
}

/// Accepts the proofs that start with its byte.
pub struct FirstByteVerifier(pub u8);

impl ProofVerifier for FirstByteVerifier {
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        batch.iter().map(|(_, proof)| proof.as_bytes()[0] == self.0).collect()
    }
}
