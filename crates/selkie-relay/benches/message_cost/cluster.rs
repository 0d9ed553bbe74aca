//! Relays that advance in steps of a millisecond.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{Epoch, RelayId, Timestamp, hash_bytes, wire};
use selkie_relay::{
    Action, ClientAction, ClientEvent, ConnectionId, Event, Lane, Now, ProofVerifier, Relay, RelaySetup, Services,
    TICK_INTERVAL, Task,
};
use selkie_rln::{Proof, PublicInputs};
use selkie_storage::{MemoryDisk, Storage};

use crate::costs::{Costs, name_frame};

pub const EPOCH: Epoch = Epoch(30_000_000);
/// How long a batch of proofs or an fsync takes on the simulated clock.
const TASK_DURATION_MS: u64 = 2;
const FRAME_HEADER_BYTES: usize = 4;

struct AcceptingVerifier;

impl ProofVerifier for AcceptingVerifier {
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        vec![true; batch.len()]
    }
}

enum Input {
    PeerFrame(RelayId, Bytes),
    ClientFrame(ConnectionId, Bytes),
    Task(Task),
    Tick,
}

struct Host {
    relay: Relay,
    services: Services,
    /// By due time, each with the name of its row.
    inputs: BTreeMap<Timestamp, Vec<(&'static str, Input)>>,
}

pub struct Cluster {
    pub network: TestNetwork,
    hosts: BTreeMap<RelayId, Host>,
    max_latency_ms: u64,
    time: Timestamp,
    costs: Costs,
    counted_proofs: u64,
}

fn read_clocks(time: Timestamp) -> Now {
    Now { uptime: Duration::from_millis(time.0), wall_time: time }
}

fn name_task(lane: Lane) -> &'static str {
    match lane {
        Lane::MessageProofs => "batch of proofs",
        Lane::Records => "batch of shares",
        Lane::Messages => "batch of writes",
        _ => "other task",
    }
}

impl Host {
    fn handle_input(&mut self, now: Now, input: Input) {
        let event = match input {
            Input::PeerFrame(peer, bytes) => Event::Frame(peer, Message::decode(bytes).unwrap()),
            Input::ClientFrame(id, bytes) => Event::Client(ClientEvent::Frame(id, Message::decode(bytes).unwrap())),
            Input::Task(task) => Event::Completed(task(&self.services)),
            Input::Tick => Event::Tick,
        };
        self.relay.handle_event(now, event);
    }
}

impl Cluster {
    /// Starts and links the relays, and runs them until they vote and store.
    pub fn start(relay_count: usize, max_latency_ms: u64) -> Self {
        let network = TestNetwork::with_edit(relay_count, |file| file.first_epoch = EPOCH.0 - 1);
        let time = EPOCH.start_time() + Duration::from_secs(20);
        let (snapshot, now) = (network.make_snapshot(&network.network.genesis), read_clocks(time));
        let mut hosts = BTreeMap::new();
        for keys in &network.relay_keys {
            let setup = RelaySetup {
                network: network.network.clone(),
                keys: Arc::new(keys.clone()),
                random_seed: hash_bytes(keys.expose_seed()),
                verifier_threads: 1,
                max_member_connections: usize::MAX,
            };
            let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
            let mut relay = Relay::new(setup, &storage, now).unwrap();
            relay.handle_event(now, Event::Frame(keys.relay_id(), snapshot.clone()));
            for peer in network.relay_keys.iter().filter(|peer| peer.relay_id() != keys.relay_id()) {
                relay.handle_event(now, Event::LinkUp(peer.relay_id()));
            }
            let services = Services { storage, verifier: Box::new(AcceptingVerifier) };
            hosts.insert(keys.relay_id(), Host { relay, services, inputs: BTreeMap::new() });
        }
        let mut cluster = Self { network, hosts, max_latency_ms, time, costs: Costs::default(), counted_proofs: 0 };
        for _ in 0..4000 {
            cluster.run_millisecond();
        }
        cluster
    }

    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Returns the costs since the last call.
    pub fn take_costs(&mut self) -> Costs {
        let proof_count = self.hosts.values().map(|host| host.relay.get_counters().verified_proofs).sum();
        self.costs.proof_count = proof_count - std::mem::replace(&mut self.counted_proofs, proof_count);
        std::mem::take(&mut self.costs)
    }

    pub fn connect_phone(&mut self, proxy: RelayId, id: ConnectionId) {
        let relay = &mut self.hosts.get_mut(&proxy).unwrap().relay;
        relay.handle_event(read_clocks(self.time), Event::Client(ClientEvent::Connected(id)));
    }

    pub fn send_client_frame(&mut self, proxy: RelayId, id: ConnectionId, frame: &wire::ClientFrame) {
        self.queue_input(proxy, 1, "frame from a phone", Input::ClientFrame(id, frame.encode_to_vec().into()));
    }

    /// Gives each relay its due inputs as one burst, and returns the frames for phones.
    pub fn run_millisecond(&mut self) -> Vec<(ConnectionId, wire::ProxyFrame)> {
        self.time.0 += 1;
        let (now, mut phone_frames) = (read_clocks(self.time), Vec::new());
        for relay_id in Vec::from_iter(self.hosts.keys().copied()) {
            let host = self.hosts.get_mut(&relay_id).unwrap();
            let mut inputs = host.inputs.remove(&self.time).unwrap_or_default();
            if (self.time.0 + u64::from(relay_id.0)).is_multiple_of(TICK_INTERVAL.as_millis() as u64) {
                inputs.push(("tick", Input::Tick));
            }
            if inputs.is_empty() {
                continue;
            }
            for (name, input) in inputs {
                self.costs.time_work(name, || host.handle_input(now, input));
            }
            self.costs.time_work("flush", || host.relay.flush(now));
            while let Some(action) = self.hosts.get_mut(&relay_id).unwrap().relay.poll_action() {
                phone_frames.extend(self.perform_action(relay_id, action));
            }
        }
        phone_frames
    }

    fn perform_action(&mut self, relay_id: RelayId, action: Action) -> Option<(ConnectionId, wire::ProxyFrame)> {
        match action {
            Action::Send(peer, frame) if peer != relay_id => {
                let name = name_frame(&frame);
                let bytes = self.costs.time_work(name, move || frame.encode_to_vec());
                self.costs.count_item(name, relay_id, FRAME_HEADER_BYTES + bytes.len());
                let latency_ms = 1 + u64::from(relay_id.0 ^ peer.0) % self.max_latency_ms;
                self.queue_input(peer, latency_ms, name, Input::PeerFrame(relay_id, bytes.into()));
            }
            Action::Client(ClientAction::Send(id, frame)) => {
                let bytes = self.costs.time_work("frame to a phone", || frame.encode_to_vec());
                self.costs.count_item("frame to a phone", relay_id, FRAME_HEADER_BYTES + bytes.len());
                return Some((id, frame));
            }
            Action::Spawn(lane, task) => {
                self.costs.count_item(name_task(lane), relay_id, 0);
                self.queue_input(relay_id, TASK_DURATION_MS, name_task(lane), Input::Task(task));
            }
            Action::Send(..) | Action::Client(ClientAction::Close(_)) => {}
        }
        None
    }

    fn queue_input(&mut self, relay_id: RelayId, delay_ms: u64, name: &'static str, input: Input) {
        let inputs = &mut self.hosts.get_mut(&relay_id).unwrap().inputs;
        inputs.entry(Timestamp(self.time.0 + delay_ms)).or_default().push((name, input));
    }
}
