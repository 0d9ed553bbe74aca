//! Real relays on the harness. Their chain has one checkpoint, whose tree is empty.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::ConnectionId;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{
    CertifiedMessage, Envelope, Epoch, Reassembler, RelayId, RequestKind, SignatureChecker, Timestamp,
};
use selkie_relay::harness::{ConnectionNumber, FirstByteVerifier, Harness, Model, Node, Packet, Route, create_setup};
use selkie_relay::{Action, Event, Services, TIMER_RESOLUTION, import_complete_epoch};
use selkie_storage::{MemoryDisk, Storage};

use crate::frames::{Input, Output, StreamFrame};

const PHONE: Node = Node::Phone(0);
/// Coordinates the other members' messages.
const COORDINATOR: RelayId = RelayId(0);
/// The relays start before the phone's first epoch opens, so they are intact for it.
const STARTUP_TIME: Duration = Duration::from_secs(20);
/// Timers and the pings that they cause are most of a test's time.
const IDLE_TIMER_RESOLUTION: Duration = Duration::from_secs(1);
/// After each publish and restart, the relays' timers run as in the runtime for this long.
const BUSY_TIME: Duration = Duration::from_secs(2);

/// Relays that start at their first use, which takes seconds for a large roster.
pub type LazyCluster = LazyCell<Cluster, Box<dyn FnOnce() -> Cluster>>;

pub struct Cluster {
    pub idle_timer_resolution: Duration,
    test: Arc<TestNetwork>,
    harness: Harness<()>,
    disks: Vec<Arc<MemoryDisk>>,
    connections: BTreeMap<ConnectionId, ConnectionNumber>,
    /// By sender, receiver and whether the frame has a shard.
    reassembler: Reassembler<(usize, RelayId, bool)>,
    outputs: Vec<Output>,
    busy_start_time: Timestamp,
}

impl Cluster {
    /// Starts relays that hold `messages` and are complete for every frozen epoch, and runs them until `time`.
    pub fn start(test: Arc<TestNetwork>, time: Timestamp, messages: &[wire::CertifiedEnvelope]) -> LazyCluster {
        let messages = messages.to_vec();
        LazyCell::new(Box::new(move || Self::start_now(test, time, &messages)))
    }

    fn start_now(test: Arc<TestNetwork>, time: Timestamp, messages: &[wire::CertifiedEnvelope]) -> Self {
        let mut harness = Harness::new(test.list_relay_ids().chain([COORDINATOR]), time - STARTUP_TIME);
        harness.set_timer_resolution(IDLE_TIMER_RESOLUTION);
        let disks = test.relay_keys.iter().map(|_| Arc::default()).collect();
        let mut cluster = Self {
            idle_timer_resolution: IDLE_TIMER_RESOLUTION,
            test,
            harness,
            disks,
            connections: BTreeMap::new(),
            reassembler: Reassembler::new(usize::MAX),
            outputs: Vec::new(),
            busy_start_time: Timestamp(0),
        };
        cluster.import_history(messages);
        (0..cluster.disks.len()).for_each(|index| cluster.start_relay(index));
        cluster.advance_time(STARTUP_TIME);
        cluster.harness.paces_reads = false;
        cluster
    }

    fn import_history(&self, messages: &[wire::CertifiedEnvelope]) {
        let (network, roster, now) = (&self.test.network, self.test.roster(), self.harness.get_time() + STARTUP_TIME);
        let first_epoch =
            Epoch(network.file.first_epoch).max((now - network.parameters().retention()).epoch().previous());
        let storages = Vec::from_iter(self.disks.iter().map(|disk| Storage::new(disk.clone()).unwrap()));
        let checker = SignatureChecker::default();
        for epoch in first_epoch.through(now.first_unfrozen_epoch().previous()) {
            let decode = |message: &wire::CertifiedEnvelope| {
                CertifiedMessage::from_wire(message.clone(), roster, &checker).unwrap()
            };
            let messages = Vec::from_iter(messages.iter().filter(|message| message.epoch() == epoch).map(decode));
            for (storage, relay_id) in storages.iter().zip(self.test.list_relay_ids()) {
                import_complete_epoch(storage, relay_id, roster, epoch, &messages).unwrap();
            }
        }
    }

    fn get_index(&self, relay_id: RelayId) -> usize {
        self.harness.find_relay(relay_id).unwrap()
    }

    fn start_relay(&mut self, index: usize) {
        let peers = Vec::from_iter((0..self.disks.len()).filter(|&peer| self.harness.is_running(peer)));
        let storage = Storage::new(self.disks[index].clone()).unwrap();
        let services = Services { storage, verifier: Box::new(FirstByteVerifier(0)) };
        self.harness.start_relay(create_setup(&self.test, index, self.harness.get_time().0), services).unwrap();
        self.harness.send_frame(index, index, self.test.make_snapshot(&self.test.directory));
        for peer in peers.into_iter().chain([self.get_index(COORDINATOR)]) {
            self.harness.link_relays(index, peer);
        }
    }

    fn store_message(&mut self, message: wire::CertifiedEnvelope) {
        let stores =
            self.test.roster().get_stores(Envelope::from_wire(message.envelope.clone()).unwrap().tag().prefix());
        let stores = Vec::from_iter(stores.ids().filter(|&store| self.harness.is_running(self.get_index(store))));
        let write = wire::Write {
            message: Some(message),
            entry_store: stores[0].0,
            attester: stores.get(1).map(|store| store.0),
        };
        for &store in stores.iter().take(2) {
            let frame = wire::PeerFrame { body: Some(Body::Write(write.clone())) };
            self.harness.send_frame(self.get_index(COORDINATOR), self.get_index(store), frame);
        }
    }

    pub fn handle_input(&mut self, input: Input) {
        let is_publish = |body: &Body| matches!(body, Body::StreamOpen(open) if open.kind() == RequestKind::Publish);
        if matches!(&input, Input::Stream(frame) if is_publish(&frame.body)) || matches!(input, Input::Restart(_)) {
            self.busy_start_time = self.harness.get_time();
        }
        match input {
            Input::Connect(id, proxy) => {
                self.connections.insert(id, self.harness.open_connection([PHONE, Node::Relay(self.get_index(proxy))]));
            }
            Input::Frame(id, frame) => self.harness.send_packet(self.connections[&id], PHONE, Packet::Client(frame)),
            Input::Close(id) => self.harness.send_packet(self.connections.remove(&id).unwrap(), PHONE, Packet::Close),
            Input::Stream(StreamFrame { sender, receiver, body }) => {
                self.harness
                    .push_event(self.get_index(receiver), Event::Frame(sender, wire::PeerFrame { body: Some(body) }));
            }
            Input::Store(message) => self.store_message(message),
            Input::AnnounceStop(relay_id) => self.harness.push_event(self.get_index(relay_id), Event::Stopping),
            Input::Kill(relay_id) => _ = self.harness.stop_relay(self.get_index(relay_id)),
            Input::Wipe(relay_id) => {
                let index = self.get_index(relay_id);
                self.harness.stop_relay(index);
                self.disks[index] = Arc::default();
                self.start_relay(index);
            }
            Input::Restart(relay_id) => self.start_relay(self.get_index(relay_id)),
        }
    }

    /// Advances to the next outputs, or to `end_time` if there are none. Returns the time and the outputs.
    pub fn poll_outputs(&mut self, end_time: Timestamp) -> (Timestamp, Vec<Output>) {
        let now = self.harness.get_time();
        let is_busy = now < self.busy_start_time + BUSY_TIME;
        self.harness.set_timer_resolution(if is_busy { TIMER_RESOLUTION } else { self.idle_timer_resolution });
        let end_time = self.harness.now() + end_time.duration_since(now);
        while self.outputs.is_empty() && self.run_step(end_time) {}
        (self.harness.get_time(), std::mem::take(&mut self.outputs))
    }
}

impl Model for Cluster {
    type Timer = ();

    fn get_harness(&mut self) -> &mut Harness<()> {
        &mut self.harness
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        let Some((&id, _)) = self.connections.iter().find(|(_, number)| **number == route.number) else { return };
        match packet {
            Packet::Proxy(frame) => self.outputs.push(Output::Phone(id, Some(frame))),
            Packet::Close => self.outputs.push(Output::Phone(id, None)),
            _ => {}
        }
    }

    fn intercept_action(&mut self, relay: usize, action: Action) -> Option<Action> {
        let Action::Send(receiver, mut frame) = action else { return Some(action) };
        // The test edits whole stream frames, so the receiver gets each fragment without its data, and then the frame.
        let is_bulk = matches!(frame.body, Some(Body::BulkFragment(_)));
        if let Some(Body::Fragment(fragment) | Body::BulkFragment(fragment)) = &mut frame.body {
            let empty_fragment = wire::Fragment { sequence: fragment.sequence, ..Default::default() };
            let fragment = std::mem::replace(fragment, empty_fragment);
            self.perform_action(relay, Action::Send(receiver, frame));
            frame = self.reassembler.add_fragment((relay, receiver, is_bulk), &fragment).unwrap()?;
        }
        let is_stream =
            |body: &mut _| matches!(body, Body::StreamOpen(_) | Body::StreamReply(_) | Body::StreamCancel(_));
        let Some(body) = frame.body.take_if(is_stream) else { return Some(Action::Send(receiver, frame)) };
        self.outputs.push(Output::Stream(StreamFrame { sender: self.harness.get_relay_id(relay), receiver, body }));
        None
    }
}
