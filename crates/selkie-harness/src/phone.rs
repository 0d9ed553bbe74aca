//! A phone on the harness: the client's state machine, its connections and its timer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use selkie_client::{Action, ClientCore, ConnectionId, Event, Message, MessageUid, ProofSource, SendState};
use selkie_protocol::Timestamp;
use selkie_relay::harness::{ConnectionNumber, Harness, Node, Packet};

use crate::proofs::HashProver;

/// How long a proof takes.
const PROVING_TIMES_MS: Range<u64> = 10..200;

/// A timer of the harness, which the model passes to [`Phone::handle_event`].
pub struct PhoneEvent {
    /// The phone's index.
    pub phone: usize,
    pub event: Event,
}

/// Drives a [`ClientCore`]. Unless its prover is instant, its proofs are hashes of their public inputs.
pub struct Phone {
    /// A call that changes it must be followed by [`Self::perform_actions`].
    pub core: ClientCore,
    index: usize,
    skew_ms: i64,
    rng: ChaCha8Rng,
    connections: BTreeMap<ConnectionNumber, ConnectionId>,
    /// The simulated time of the earliest pending timeout.
    timeout_time: Option<Duration>,
    revision: u64,
}

impl Phone {
    /// Creates `Node::Phone(index)`, whose clock is `skew_ms` ahead. `seed` decides its delays.
    pub fn new(index: usize, core: ClientCore, skew_ms: i64, seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { core, index, skew_ms, rng, connections: BTreeMap::new(), timeout_time: None, revision: 0 }
    }

    pub fn read_clock<T>(&self, harness: &Harness<T>) -> Timestamp {
        Timestamp(harness.get_time().0.saturating_add_signed(self.skew_ms))
    }

    /// The state of a message, unless it is accepted.
    pub fn describe_unaccepted(&self, uid: MessageUid) -> Option<String> {
        match self.core.get_send_state(uid) {
            Ok(SendState::Accepted { .. }) => None,
            state => Some(format!("{state:?}")),
        }
    }

    /// Takes the unread messages.
    pub fn take_messages(&mut self) -> impl Iterator<Item = Message> {
        let has_changed = std::mem::replace(&mut self.revision, self.core.get_revision()) != self.revision;
        std::iter::from_fn(move || has_changed.then(|| self.core.take_message(None).expect("the store is readable"))?)
    }

    pub fn receive_packet(
        &mut self,
        harness: &mut Harness<impl From<PhoneEvent>>,
        number: ConnectionNumber,
        packet: Packet,
    ) {
        let Some(&connection_id) = self.connections.get(&number) else { return };
        let event = match packet {
            Packet::Open => {
                let exporter = selkie_protocol::hash_parts("simulated exporter", &[&number.to_le_bytes()]);
                Event::Connected(connection_id, selkie_client::TlsExporter(exporter))
            }
            Packet::Proxy(frame) => Event::Frame(connection_id, frame),
            _ => {
                self.connections.remove(&number);
                Event::Disconnected(connection_id)
            }
        };
        self.handle_event(harness, event);
    }

    pub fn handle_event(&mut self, harness: &mut Harness<impl From<PhoneEvent>>, event: Event) {
        if !matches!(event, Event::Timeout) || self.timeout_time.take_if(|time| *time <= harness.now()).is_some() {
            self.core.handle_event(self.read_clock(harness), event);
            self.perform_actions(harness);
        }
    }

    /// Carries out the core's actions, and schedules its timeout.
    pub fn perform_actions(&mut self, harness: &mut Harness<impl From<PhoneEvent>>) {
        while let Some(action) = self.core.poll_action() {
            if let Some(event) = self.perform_action(harness, action) {
                let delay = Duration::from_millis(self.rng.random_range(PROVING_TIMES_MS));
                harness.schedule_after(delay, PhoneEvent { phone: self.index, event }.into());
            }
        }
        let Some(deadline) = self.core.get_deadline() else { return };
        let time = harness.now() + deadline.duration_since(self.read_clock(harness)).max(Duration::from_millis(1));
        if self.timeout_time.is_none_or(|pending| time < pending) {
            self.timeout_time = Some(time);
            harness.schedule_at(time, PhoneEvent { phone: self.index, event: Event::Timeout }.into());
        }
    }

    /// Returns the result of `action`, unless that comes through a connection.
    fn perform_action<T>(&mut self, harness: &mut Harness<T>, action: Action) -> Option<Event> {
        let node = Node::Phone(self.index);
        let (connection_id, packet) = match action {
            Action::Send(connection_id, frame) => (connection_id, Packet::Client(frame)),
            Action::Close(connection_id) => (connection_id, Packet::Close),
            Action::Connect(connection_id, relay) => {
                let relay = harness.find_relay(relay.id).expect("a phone dials only relays of a signed directory");
                self.connections.insert(harness.open_connection([node, Node::Relay(relay)]), connection_id);
                return None;
            }
            Action::PrepareProof(id, witness) => return Some(Event::ProofPrepared(id, HashProver.prepare(&witness))),
        };
        let (&number, _) = self.connections.iter().find(|(_, id)| **id == connection_id)?;
        harness.send_packet(number, node, packet);
        None
    }
}
