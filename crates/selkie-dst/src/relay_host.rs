//! The machine that a relay runs on: its disk, its worker threads and its ends of the connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::{chain_message, peer_frame::Body};
use selkie_protocol::{RelayId, RelayKeys, Timestamp, wire};
use selkie_relay::{
    Action, ClientAction, ClientEvent, ConnectionId, Event, Lane, Now, Relay, RelaySetup, Services, TICK_INTERVAL, Task,
};
use selkie_sim::relay::{Liar, TamperSettings};
use selkie_storage::{DiskFault, MemoryDisk, Storage};

use crate::network::{ConnectionNumber, Node, Packet};
use crate::proofs::HashVerifier;
use crate::scenario::{Crash, REPLICA_COUNT};
use crate::world::{Wakeup, World};

/// Something for a relay's process to do.
#[allow(clippy::large_enum_variant)]
pub enum Work {
    Event(Event),
    Task(Task),
}

struct Process {
    relay: Relay,
    services: Services,
    verifier: HashVerifier,
    liar: Option<Liar>,
    links: BTreeMap<usize, ConnectionNumber>,
    /// When each lane finishes its last task.
    lane_end_times: BTreeMap<Lane, Duration>,
    /// What has come up during a pause.
    backlog: Vec<Work>,
}

impl Process {
    fn falsify_action(&mut self, action: Action) -> Option<Action> {
        match &mut self.liar {
            Some(liar) => liar.falsify_action(action),
            None => Some(action),
        }
    }
}

pub struct RelayHost {
    pub keys: Arc<RelayKeys>,
    pub disk: Arc<MemoryDisk>,
    pub backup: MemoryDisk,
    pub has_left: bool,
    /// The size of the liar's frames whose content the relay may keep.
    pub retained_frame_bytes: u64,
    /// Tells this process's work from that of earlier ones.
    start_count: u64,
    process: Option<Process>,
}

impl RelayHost {
    pub fn new(keys: RelayKeys) -> Self {
        Self {
            keys: Arc::new(keys),
            disk: Arc::default(),
            backup: MemoryDisk::new(),
            has_left: false,
            retained_frame_bytes: 0,
            start_count: 0,
            process: None,
        }
    }

    /// The chain height, if the relay is running.
    pub fn get_height(&self) -> Option<u64> {
        self.process.as_ref().map(|process| process.relay.get_heartbeat().chain_height)
    }
}

impl World<'_> {
    pub fn find_relay(&self, relay_id: RelayId) -> Option<usize> {
        self.relays.iter().position(|host| host.keys.relay_id() == relay_id)
    }

    pub fn is_running(&self, relay: usize) -> bool {
        self.relays[relay].process.is_some() && !self.conditions.is_paused(self.scenario, relay)
    }

    fn can_reach(&self, first: usize, second: usize) -> bool {
        self.is_running(first)
            && self.is_running(second)
            && self.conditions.is_connected(self.scenario, Node::Relay(first), Node::Relay(second))
    }

    /// Each relay accepts a link only from one that its directory lists.
    pub fn can_link(&self, first: usize, second: usize) -> bool {
        let knows = |relay: usize, other: usize| {
            let process = self.relays[relay].process.as_ref();
            process.is_some_and(|process| {
                process.relay.get_directory().get_relay(self.relays[other].keys.relay_id()).is_some()
            })
        };
        self.can_reach(first, second) && knows(first, second) && knows(second, first)
    }

    pub fn has_majority(&self, replica: usize) -> bool {
        replica < REPLICA_COUNT
            && (0..REPLICA_COUNT).filter(|&other| self.can_reach(replica, other)).count() > REPLICA_COUNT / 2
    }

    fn read_clocks(&self, relay: usize) -> Now {
        let skew_ms = self.conditions.get_skew_ms(self.scenario, relay);
        Now { uptime: self.scheduler.now(), wall_time: Timestamp(self.get_time().0.saturating_add_signed(skew_ms)) }
    }

    /// Starts or resumes `relay` if no fault prevents it.
    pub fn apply_relay_conditions(&mut self, relay: usize) {
        self.relays[relay].disk.set_fault(self.conditions.get_disk_fault(self.scenario, relay));
        let (is_running, host) = (self.is_running(relay), &mut self.relays[relay]);
        match &mut host.process {
            None if !host.has_left && !self.conditions.is_crashed(self.scenario, relay) => self.start_relay(relay),
            Some(process) if is_running => {
                let start_count = host.start_count;
                for work in std::mem::take(&mut process.backlog) {
                    self.run_work(relay, start_count, work);
                }
            }
            _ => {}
        }
    }

    fn start_relay(&mut self, index: usize) {
        let (now, host) = (self.read_clocks(index), &mut self.relays[index]);
        let network = self.test.network.clone();
        let setup = RelaySetup {
            network: network.clone(),
            keys: host.keys.clone(),
            random_seed: self.rng.random(),
            verifier_threads: 2,
            max_member_connections: 64,
        };
        let started =
            Storage::new(host.disk.clone()).and_then(|storage| Ok((Relay::new(setup, &storage, now)?, storage)));
        let (relay, storage) = match started {
            Ok(started) => started,
            // A relay exits if it cannot sync what it finds on its disk. It is started again when the fault ends.
            Err(_) if self.conditions.get_disk_fault(self.scenario, index) == Some(DiskFault::SyncFails) => return,
            Err(error) => return self.oracle.report(format!("relay {index} does not start: {error}")),
        };
        let verifier = HashVerifier::default();
        let tampering = TamperSettings { seed: self.scenario.seed, excluded_codes: &[] };
        host.start_count += 1;
        host.process = Some(Process {
            relay,
            services: Services { storage, verifier: Box::new(verifier.clone()) },
            verifier,
            liar: (self.scenario.liar == Some(index)).then(|| Liar::new(network, host.keys.clone(), tampering)),
            links: BTreeMap::new(),
            lane_end_times: BTreeMap::new(),
            backlog: Vec::new(),
        });
        self.scheduler.schedule_after(
            Duration::ZERO,
            Wakeup::Relay { relay: index, start_count: host.start_count, work: Work::Event(Event::Tick) },
        );
    }

    /// Ends the process of `relay`. The memory that this frees is what its state machine held.
    pub fn stop_process(&mut self, relay: usize) {
        let Some(process) = self.relays[relay].process.take() else { return };
        match process.liar {
            Some(liar) => liar.get_lie_counts().iter().for_each(|(name, count)| self.oracle.totals.add(name, *count)),
            None => {
                let allocations = allocation_counter::measure(|| drop(process.relay));
                self.check_relay_size(relay, allocations.bytes_current.unsigned_abs());
            }
        }
    }

    pub fn crash_relay(&mut self, relay: usize, crash: Crash) {
        self.close_connections(Node::Relay(relay));
        self.stop_process(relay);
        let host = &mut self.relays[relay];
        match crash {
            Crash::Kill => {}
            Crash::PowerLoss => host.disk.lose_power(self.rng.random_range(0..200)),
            Crash::Wipe => host.disk = Arc::default(),
            Crash::Rollback => host.disk = Arc::new(host.backup.clone()),
        }
        self.oracle.record_crash(relay, crash, self.scheduler.now());
    }

    pub fn deliver_to_relay(&mut self, relay: usize, number: ConnectionNumber, sender: Node, packet: Packet) {
        let sender_id = match sender {
            Node::Relay(peer) => self.relays[peer].keys.relay_id(),
            Node::Phone(_) => RelayId(0),
        };
        let Some(process) = &mut self.relays[relay].process else { return };
        let event = match (sender, packet) {
            (Node::Relay(peer), Packet::Open) => {
                process.links.insert(peer, number);
                Event::LinkUp(sender_id)
            }
            (Node::Relay(peer), Packet::Peer(wire::PeerFrame { body: Some(Body::Registry(message)) })) => {
                return self.call_replica(relay, peer, message);
            }
            (Node::Relay(_), Packet::Peer(frame)) => Event::Frame(sender_id, frame),
            (Node::Relay(peer), _) if process.links.remove(&peer).is_some() => Event::LinkDown(sender_id),
            (Node::Relay(_), _) => return,
            (Node::Phone(_), Packet::Open) => Event::Client(ClientEvent::Connected(ConnectionId(number))),
            (Node::Phone(_), Packet::Client(frame)) => Event::Client(ClientEvent::Frame(ConnectionId(number), frame)),
            (Node::Phone(_), _) => Event::Client(ClientEvent::Disconnected(ConnectionId(number))),
        };
        self.run_work(relay, self.relays[relay].start_count, Work::Event(event));
    }

    fn call_replica(&mut self, replica: usize, caller: usize, message: wire::RegistryMessage) {
        let has_majority = self.has_majority(replica);
        for body in self.registry.handle_message(message, has_majority) {
            self.send_chain_message(replica, caller, body);
        }
    }

    pub fn send_chain_message(&mut self, replica: usize, receiver: usize, body: chain_message::Body) {
        let frame = wire::PeerFrame { body: Some(Body::Chain(wire::ChainMessage { body: Some(body) })) };
        let action = Action::Send(self.relays[receiver].keys.relay_id(), frame);
        if let Some(action) = self.relays[replica].process.as_mut().and_then(|process| process.falsify_action(action)) {
            self.perform_action(replica, action);
        }
    }

    /// Sends a frame in the name of `sender`, if it has a link to `receiver` or is `receiver`.
    pub fn send_frame(&mut self, sender: usize, receiver: usize, body: Body) {
        let host = &self.relays[sender];
        let Some(process) = &host.process else { return };
        match body {
            Body::Registry(message) if sender == receiver => self.call_replica(sender, sender, message),
            body if sender == receiver => {
                let work = Work::Event(Event::Frame(host.keys.relay_id(), wire::PeerFrame { body: Some(body) }));
                self.scheduler.schedule_after(
                    Duration::ZERO,
                    Wakeup::Relay { relay: sender, start_count: host.start_count, work },
                );
            }
            body => {
                if let Some(&number) = process.links.get(&receiver) {
                    self.observe_frame(sender, receiver, &body);
                    self.check_frame_size(sender, receiver, &body);
                    self.send_packet(number, Node::Relay(sender), Packet::Peer(wire::PeerFrame { body: Some(body) }));
                }
            }
        }
    }

    pub fn run_work(&mut self, relay: usize, start_count: u64, work: Work) {
        let (now, is_running) = (self.read_clocks(relay), self.is_running(relay));
        let host = &mut self.relays[relay];
        let Some(process) = host.process.as_mut().filter(|_| host.start_count == start_count) else { return };
        let event = match work {
            work if !is_running => return process.backlog.push(work),
            Work::Event(event) => event,
            Work::Task(task) => Event::Completed(task(&process.services)),
        };
        if matches!(event, Event::Tick) {
            self.scheduler
                .schedule_after(TICK_INTERVAL, Wakeup::Relay { relay, start_count, work: Work::Event(Event::Tick) });
        }
        let is_reliable = process.liar.is_none() && self.conditions.get_disk_fault(self.scenario, relay).is_none();
        for inputs in process.verifier.take_verified().into_iter().filter(|_| is_reliable) {
            self.oracle.record_verified_share(relay, &inputs, now.uptime);
        }
        let mut actions = Vec::new();
        let event = match &mut process.liar {
            Some(liar) => liar.intercept_event(event, self.scenario.lie_mode, &mut actions),
            None => Some(event),
        };
        if let Some(event) = event {
            process.relay.handle_event(now, event);
        }
        process.relay.flush(now);
        while let Some(action) = process.relay.poll_action() {
            actions.extend(process.falsify_action(action));
        }
        for action in actions {
            self.perform_action(relay, action);
        }
    }

    fn perform_action(&mut self, relay: usize, action: Action) {
        match action {
            Action::Send(relay_id, frame) => {
                if let (Some(receiver), Some(body)) = (self.find_relay(relay_id), frame.body) {
                    self.send_frame(relay, receiver, body);
                }
            }
            Action::Client(ClientAction::Send(id, frame)) => {
                self.check_proxy_frame(relay, &frame);
                self.send_packet(id.0, Node::Relay(relay), Packet::Proxy(frame))
            }
            Action::Client(ClientAction::Close(id)) => self.send_packet(id.0, Node::Relay(relay), Packet::Close),
            Action::Spawn(lane, task) => {
                let host = &mut self.relays[relay];
                let Some(process) = &mut host.process else { return };
                let max_duration_us = if self.rng.random_bool(0.01) { 300_000 } else { 5000 };
                let end_time = process.lane_end_times.entry(lane).or_default();
                *end_time = self.scheduler.now().max(*end_time)
                    + Duration::from_micros(self.rng.random_range(100..max_duration_us));
                self.scheduler.schedule_at(
                    *end_time,
                    Wakeup::Relay { relay, start_count: host.start_count, work: Work::Task(task) },
                );
            }
        }
    }
}
