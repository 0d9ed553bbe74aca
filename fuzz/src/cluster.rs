//! Five relay state machines on a network without delay, with a model of the registry.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selkie_dst::Registry;
use selkie_protocol::wire::{self, chain_message, peer_frame::Body};
use selkie_protocol::{RelayId, Timestamp};
use selkie_relay::{Action, ClientAction, Event, Now, ProofVerifier, Relay, RelaySetup, Services};
use selkie_rln::{Proof, PublicInputs};
use selkie_storage::{MemoryDisk, Storage};

use crate::fixture::{FIRST_EPOCH, MEMBERS, TEST};

/// A network without delay that is still busy after this many events is in a loop.
const MAX_EVENTS_PER_STEP: usize = 100_000;

/// Accepts a proof if its first byte is zero.
struct FirstByteVerifier;

impl ProofVerifier for FirstByteVerifier {
    fn verify_proofs(&self, batch: &[(PublicInputs, Proof)]) -> Vec<bool> {
        batch.iter().map(|(_, proof)| proof.as_bytes()[0] == 0).collect()
    }
}

pub struct Host {
    pub disk: Arc<MemoryDisk>,
    /// `None` if the relay refused its disk.
    pub process: Option<(Relay, Services)>,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub registry: Registry,
    /// What the relays have done on phones' connections.
    pub client_actions: Vec<ClientAction>,
    uptime: Duration,
    events: VecDeque<(usize, Event)>,
}

pub fn get_relay_id(index: usize) -> RelayId {
    TEST.relay_keys[index].relay_id()
}

pub fn find_relay(relay_id: RelayId) -> Option<usize> {
    TEST.relay_keys.iter().position(|keys| keys.relay_id() == relay_id)
}

impl Cluster {
    pub fn start() -> Self {
        let hosts = TEST.relay_keys.iter().map(|_| Host { disk: Arc::default(), process: None }).collect();
        let mut cluster = Self {
            hosts,
            registry: Registry::new(&TEST, &*MEMBERS),
            client_actions: Vec::new(),
            uptime: Duration::ZERO,
            events: VecDeque::new(),
        };
        (0..cluster.hosts.len()).for_each(|index| cluster.restart_relay(index));
        cluster
    }

    pub fn get_time(&self) -> Timestamp {
        FIRST_EPOCH.start_time() + Duration::from_secs(40) + self.uptime
    }

    /// Returns the numbers that mean something now.
    pub fn list_numbers(&self) -> Vec<u64> {
        let (now, relay_ids) = (self.get_time(), (0..self.hosts.len()).map(|index| get_relay_id(index).0.into()));
        relay_ids.chain([now.0, now.hour(), now.epoch().0, FIRST_EPOCH.0]).collect()
    }

    fn read_clocks(&self) -> Now {
        Now { uptime: self.uptime, wall_time: self.get_time() }
    }

    /// Starts a relay on its disk, and links it to the running ones.
    pub fn restart_relay(&mut self, index: usize) {
        let setup = RelaySetup {
            network: TEST.network.clone(),
            keys: Arc::new(TEST.relay_keys[index].clone()),
            random_seed: blake3::hash(format!("{index} {:?}", self.uptime).as_bytes()).into(),
            verifier_threads: 1,
            max_member_connections: 4,
        };
        let storage = Storage::new(self.hosts[index].disk.clone()).unwrap();
        let relay = Relay::new(setup, &storage, self.read_clocks()).ok();
        let was_running = self.hosts[index].process.is_some();
        self.hosts[index].process =
            relay.map(|relay| (relay, Services { storage, verifier: Box::new(FirstByteVerifier) }));
        for peer in (0..self.hosts.len()).filter(|peer| *peer != index && self.hosts[*peer].process.is_some()) {
            self.events.extend(was_running.then(|| (peer, Event::LinkDown(get_relay_id(index)))));
            self.events
                .extend([(index, Event::LinkUp(get_relay_id(peer))), (peer, Event::LinkUp(get_relay_id(index)))]);
        }
    }

    pub fn push_event(&mut self, index: usize, event: Event) {
        self.events.push_back((index, event));
    }

    /// Advances the clocks, and queues a tick and any new checkpoint.
    pub fn advance_time(&mut self, duration: Duration) {
        self.uptime += duration;
        let update = self.registry.make_checkpoint(&TEST, self.get_time());
        for index in 0..self.hosts.len() {
            self.push_event(index, Event::Tick);
            update
                .iter()
                .for_each(|update| self.push_chain_message(index, index, chain_message::Body::Update(update.clone())));
        }
    }

    fn push_chain_message(&mut self, sender: usize, receiver: usize, body: chain_message::Body) {
        let frame = wire::PeerFrame { body: Some(Body::Chain(wire::ChainMessage { body: Some(body) })) };
        self.push_event(receiver, Event::Frame(get_relay_id(sender), frame));
    }

    /// Runs until no event is left. `tamper` can change each frame in transit, given its receiver.
    pub fn run_until_idle(&mut self, mut tamper: impl FnMut(usize, RelayId, &mut wire::PeerFrame)) {
        for _ in 0..MAX_EVENTS_PER_STEP {
            let Some((index, mut event)) = self.events.pop_front() else { return };
            if let Event::Frame(sender, frame) = &mut event {
                tamper(index, *sender, frame);
            }
            let now = self.read_clocks();
            let Some((relay, _)) = &mut self.hosts[index].process else { continue };
            relay.handle_event(now, event);
            relay.flush(now);
            let actions: Vec<_> = std::iter::from_fn(|| relay.poll_action()).collect();
            actions.into_iter().for_each(|action| self.perform_action(index, action));
        }
        panic!("the relays are still busy after {MAX_EVENTS_PER_STEP} events");
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Send(relay_id, frame) => {
                let Some(receiver) = find_relay(relay_id) else {
                    return;
                };
                match frame.body {
                    Some(Body::Registry(message)) => {
                        let answers = self.registry.handle_message(message, true);
                        answers.into_iter().for_each(|body| self.push_chain_message(receiver, index, body));
                    }
                    _ => self.push_event(receiver, Event::Frame(get_relay_id(index), frame)),
                }
            }
            Action::Spawn(_, task) => {
                let (_, services) = self.hosts[index].process.as_ref().unwrap();
                self.push_event(index, Event::Completed(task(services)));
            }
            Action::Client(action) => self.client_actions.push(action),
        }
    }
}
