//! One thread's part of the relays and phones. Its harness has every host, and passes packets for the others' machines on.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use selkie_harness::{
    ConnectionNumber, Harness, HashVerifier, Model, Node, Packet, PhoneEvent, Registry, Route, Work, create_setup,
};
use selkie_protocol::MIN_REPLICA_COUNT;
use selkie_protocol::wire::chain_message;
use selkie_relay::{Event, Lane, Services};
use selkie_rln::IdentitySecret;
use selkie_sim::plan::derive_rng;
use selkie_sim::world::get_regions;
use selkie_storage::{MemoryDisk, Storage};

use crate::costs::{Costs, PROOF_US, Row, name_packet, price_work};
use crate::noise::{Stalls, draw_fsync_duration, draw_stolen_shares};
use crate::phones::{Phones, Step};
use crate::timeline::{LOSS_S, WORKLOAD_START_S, get_wall_time};
use crate::{Options, Setup};

/// The relays start within this time, so their pings are out of phase.
const START_PERIOD: Duration = Duration::from_millis(25);
const FRAME_HEADER_BYTES: usize = 4;
const FSYNC_WAIT: Duration = Duration::from_millis(1);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

/// Its arrival time, route and content. A phone's connection has the number that it has in the phone's shard.
pub type RemotePacket = (Duration, Route, Packet);

#[allow(clippy::large_enum_variant)]
pub enum Timer {
    StartRelay(usize),
    LinkRelays,
    LoseRelays,
    Checkpoint,
    Stall(usize, Stalls, StdRng),
    Arrival(Route, Packet),
    Phone(PhoneEvent),
    Step(usize, Step),
}

impl From<PhoneEvent> for Timer {
    fn from(event: PhoneEvent) -> Self {
        Self::Phone(event)
    }
}

impl Setup {
    /// The replicas share the first shard, which has the registry.
    pub fn find_shard(&self, node: Node) -> usize {
        match node {
            Node::Relay(index) if index < MIN_REPLICA_COUNT => 0,
            Node::Relay(index) | Node::Phone(index) => index % self.mailboxes.len(),
        }
    }

    pub fn find_region(&self, node: Node) -> usize {
        match node {
            Node::Relay(relay) => self.plan.relay_regions[relay],
            Node::Phone(phone) => self.phone_regions[phone],
        }
    }

    fn get_latency(&self, route: Route) -> Duration {
        get_regions()[self.find_region(route.sender)].round_trips[self.find_region(route.receiver)] / 2
    }
}

pub struct Shard<'a> {
    pub costs: Costs,
    pub phones: Phones<'a>,
    setup: &'a Setup,
    index: usize,
    harness: Harness<Timer>,
    registry: Option<Registry>,
    verifier: HashVerifier,
    /// Draws the durations of fsyncs on noisy machines.
    fsync_rng: Option<StdRng>,
    /// For each route between a local relay and a remote phone, its number in the receiver's shard.
    route_numbers: HashMap<Route, ConnectionNumber>,
    /// The row of the running work, its price, and the thread's CPU time at its start.
    work: (&'static str, Row, Duration),
    /// By relay. It is charged with the relay's next work, so that the frames of a burst leave and arrive together.
    packet_cpu_times: Vec<Duration>,
    /// A time, and the ends of routes at which a packet has been charged then.
    charged_ends: (Duration, HashSet<(Route, usize)>),
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the CPU time is positive")
}

impl<'a> Shard<'a> {
    pub fn new(setup: &'a Setup, index: usize, options: &Options) -> Self {
        let (mut harness, relay_count) =
            (Harness::new(setup.test.list_relay_ids(), get_wall_time(0)), setup.test.relay_keys.len());
        let (stolen_shares, is_noisy) = (draw_stolen_shares(relay_count, options), options.stolen_share > 0.0);
        let create_rng = |label, index| StdRng::from_rng(&mut derive_rng(options.noise_seed, label, index as u64));
        for relay in (0..relay_count).filter(|&relay| setup.find_shard(Node::Relay(relay)) == index) {
            if is_noisy {
                let timer = Timer::Stall(relay, Stalls::new(stolen_shares[relay]), create_rng("stalls", relay));
                harness.schedule_at(Duration::from_secs(WORKLOAD_START_S.into()) / 2, timer);
            }
            harness.schedule_at(START_PERIOD * relay as u32 / relay_count as u32, Timer::StartRelay(relay));
        }
        harness.schedule_at(START_PERIOD, Timer::LinkRelays);
        harness.schedule_at(START_PERIOD, Timer::Checkpoint);
        harness.schedule_at(Duration::from_secs(LOSS_S.into()), Timer::LoseRelays);
        // A second device uses its member's leaf, and leaves its own to an idle member.
        let derive_secret = |phone: u32| match setup.plan.members.device_pairs.get_member(phone) == phone {
            true => setup.keys.derive_secret(phone),
            false => IdentitySecret::generate(&mut derive_rng(0, "idle member", phone.into())),
        };
        let create_registry =
            || Registry::new(&setup.test, &Vec::from_iter(setup.plan.members.online.clone().map(derive_secret)));
        Self {
            costs: Costs::default(),
            phones: Phones::new(setup, index, &mut harness, options.trace_file.is_some()),
            registry: (index == 0).then(create_registry),
            verifier: HashVerifier::default(),
            fsync_rng: is_noisy.then(|| create_rng("fsyncs", index)),
            route_numbers: HashMap::new(),
            work: Default::default(),
            packet_cpu_times: vec![Duration::ZERO; relay_count],
            charged_ends: Default::default(),
            setup,
            index,
            harness,
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        for (time, route, packet) in std::mem::take(&mut *self.setup.mailboxes[self.index].lock()) {
            self.harness.schedule_at(time, Timer::Arrival(route, packet));
        }
        self.advance_time(duration);
    }

    fn is_local(&self, node: Node) -> bool {
        self.setup.find_shard(node) == self.index
    }

    /// All shards link the same pairs in the same order, so a link has the same number in each.
    fn link_relays(&mut self) {
        for second in 0..self.setup.test.relay_keys.len() {
            (0..second).for_each(|first| self.harness.link_relays(first, second));
        }
    }

    /// The joins and withdrawals change leaves of offline members.
    fn publish_checkpoint(&mut self) {
        let (Some(registry), members) = (&mut self.registry, &self.setup.plan.workload.members) else { return };
        let mut rng = derive_rng(0, "leaves", self.harness.now().as_secs());
        for _ in 0..((members.joins_per_s + members.withdrawals_per_s) * CHECKPOINT_INTERVAL.as_secs_f64()) as u32 {
            let leaf = IdentitySecret::generate(&mut rng).compute_commitment().into();
            registry.leaf_changes.insert(rng.random_range(members.online..=members.registered), leaf);
        }
        if let Some(update) = registry.make_checkpoint(&self.setup.test, self.harness.get_time()) {
            for replica in 0..MIN_REPLICA_COUNT {
                self.harness.send_frame(
                    replica,
                    replica,
                    Registry::wrap_message(chain_message::Body::Update(update.clone())),
                );
            }
        }
        self.harness.schedule_after(CHECKPOINT_INTERVAL, Timer::Checkpoint);
    }

    fn import_packet(&mut self, route: Route, packet: Packet) {
        if let Packet::Open = packet {
            let number = self.harness.open_connection([route.sender, route.receiver]);
            let return_route = Route { number, sender: route.receiver, receiver: route.sender };
            return self.route_numbers.extend([(route, number), (return_route, route.number)]);
        }
        self.harness.send_packet(self.translate_route(route).number, route.sender, packet);
    }

    fn translate_route(&self, route: Route) -> Route {
        Route { number: *self.route_numbers.get(&route).unwrap_or(&route.number), ..route }
    }

    /// Charges `packet` to the end of `route` that is `node`, and counts it if that is the sender.
    fn charge_packet(&mut self, node: Node, route: Route, packet: &Packet) {
        let (relay, frame_bytes) = match (node, packet) {
            (Node::Relay(relay), Packet::Peer(frame)) => (relay, frame.encoded_len()),
            (Node::Relay(relay), Packet::Client(frame)) => (relay, frame.encoded_len()),
            (Node::Relay(relay), Packet::Proxy(frame)) => (relay, frame.encoded_len()),
            _ => return,
        };
        let (time, ends) = &mut self.charged_ends;
        if std::mem::replace(time, self.harness.now()) != *time {
            ends.clear();
            ends.shrink_to(64);
        }
        let starts_packet = ends.insert((route, relay));
        let row = Row::price_frame(FRAME_HEADER_BYTES + frame_bytes, starts_packet);
        let row = if node == route.sender { row } else { Row { priced_us: row.priced_us, ..Row::default() } };
        self.costs.record_row(relay, name_packet(packet), &row);
        self.packet_cpu_times[relay] += row.get_cpu_time();
    }
}

impl Model for Shard<'_> {
    type Timer = Timer;

    fn get_harness(&mut self) -> &mut Harness<Timer> {
        &mut self.harness
    }

    fn handle_timer(&mut self, timer: Timer) {
        match timer {
            Timer::StartRelay(relay) => {
                let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
                let services = Services { storage, verifier: Box::new(self.verifier.clone()) };
                self.harness.start_relay(create_setup(&self.setup.test, relay, 0), services).unwrap();
            }
            Timer::LinkRelays => self.link_relays(),
            Timer::LoseRelays => self.setup.lost_relays.iter().for_each(|&relay| self.harness.set_paused(relay, true)),
            Timer::Checkpoint => self.publish_checkpoint(),
            Timer::Stall(relay, mut stalls, mut rng) => {
                let (duration, interval) = stalls.draw_stall(&mut rng);
                self.harness.stall_relay(relay, duration);
                self.harness.schedule_after(interval, Timer::Stall(relay, stalls, rng));
            }
            Timer::Arrival(route, packet) => self.import_packet(route, packet),
            Timer::Phone(PhoneEvent { phone, event }) => {
                self.phones.update_phone(&mut self.harness, phone, |phone, harness| phone.handle_event(harness, event));
            }
            Timer::Step(phone, step) => self.phones.take_step(&mut self.harness, phone, step).unwrap(),
        }
    }

    /// A packet from another shard passes here twice: when it leaves there, and when it has arrived.
    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        for node in [route.sender, route.receiver] {
            if self.is_local(node) {
                self.charge_packet(node, route, packet);
            }
        }
        if !self.is_local(route.sender) {
            return Some(Duration::ZERO);
        }
        let departure_time = match route.sender {
            Node::Relay(relay) => self.harness.get_cpu_idle_time(relay),
            Node::Phone(_) => self.harness.now(),
        };
        self.phones.trace.iter_mut().for_each(|trace| trace.record_departure(departure_time, route, packet));
        let latency = self.setup.get_latency(route);
        match route.sender {
            _ if self.is_local(route.receiver) => return Some(latency),
            // The phone's shard has told it already.
            Node::Relay(_) if matches!(packet, Packet::Open) => return None,
            _ => {}
        }
        let remote = (departure_time + latency, self.translate_route(route), std::mem::replace(packet, Packet::Close));
        self.setup.mailboxes[self.setup.find_shard(route.receiver)].lock().push(remote);
        None
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        let Node::Phone(index) = route.receiver else { return };
        self.phones.trace.iter_mut().for_each(|trace| trace.record_arrival(&packet));
        self.phones.update_phone(&mut self.harness, index, |phone, harness| {
            phone.receive_packet(harness, route.number, packet)
        });
    }

    fn intercept_event(&mut self, relay: usize, event: Event) -> Option<Event> {
        match &mut self.registry {
            Some(registry) => registry.serve_event(&mut self.harness, relay, event),
            None => Some(event),
        }
    }

    fn get_task_duration(&mut self, lane: Lane) -> Duration {
        match lane {
            Lane::Records | Lane::Messages => self.fsync_rng.as_mut().map_or(FSYNC_WAIT, draw_fsync_duration),
            _ => Duration::ZERO,
        }
    }

    fn start_work(&mut self, work: Work<'_>) {
        let (name, row) = price_work(&work);
        self.work = (name, row, get_thread_cpu_time());
    }

    fn finish_work(&mut self, relay: usize) -> Duration {
        let (name, mut row, start_time) = self.work;
        row.measured_us = (get_thread_cpu_time() - start_time).as_secs_f64() * 1e6;
        let proof_count = self.verifier.take_verified().len() as f64;
        row.priced_us += proof_count * PROOF_US;
        self.costs.proof_count += proof_count;
        self.costs.record_row(relay, name, &row);
        row.get_cpu_time() + std::mem::take(&mut self.packet_cpu_times[relay])
    }
}
