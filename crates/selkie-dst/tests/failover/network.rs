//! Real relays and phones under the world's latencies, with steady traffic and by default no CPU time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{
    Attachment, ClientCore, DownloadId, Environment, Identity, Invite, MessageUid, SharedCache, Store,
};
use selkie_dst::RandomStreams;
use selkie_harness::{
    Harness, HashProver, HashVerifier, Model, Node, Packet, Phone, PhoneEvent, Registry, Route, Work, create_setup,
};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{chain_message, client_frame, peer_frame::Body};
use selkie_protocol::{CapacitySection, Epoch, RequestKind, wire};
use selkie_registry::LoadReports;
use selkie_relay::{Action, Event, Lane, Services};
use selkie_rln::IdentitySecret;
use selkie_sim::relay::{Liar, LieMode};
use selkie_sim::world::{RegionIndex, apportion_regions, get_regions, plan_cells};
use selkie_storage::{MemoryDisk, Storage};
use tempfile::TempDir;

use crate::bottlenecks::Bottlenecks;
use crate::trace::Trace;
use crate::work_meter::WorkMeter;

pub const SECOND: Duration = Duration::from_secs(1);
const FIRST_EPOCH: Epoch = Epoch(30_000_000);
/// How long before a send the app calls `prepare`.
const PREPARE_LEAD: Duration = SECOND;
/// Each channel has this many subscribers.
pub const CHANNEL_SIZE: usize = 4;

#[allow(clippy::large_enum_variant)]
pub enum Timer {
    Phone(PhoneEvent),
    Checkpoint,
    /// A phone and a channel.
    Prepare(usize, usize),
    Send(usize, usize),
    /// Stalls the machine of `relay` for `duration`, once in each `period`.
    Stall {
        relay: usize,
        duration: Duration,
        period: Duration,
    },
}

impl From<PhoneEvent> for Timer {
    fn from(event: PhoneEvent) -> Self {
        Self::Phone(event)
    }
}

/// What the app calls before each send.
#[derive(Clone, Copy)]
pub enum Preparation {
    Nothing,
    ForAnyChannel,
    ForOwnChannel,
}

/// How one relay deviates from the protocol.
#[allow(clippy::large_enum_variant)]
pub enum Misbehavior {
    Lie(Liar),
    /// It sends no frame for which the function holds.
    Withhold(fn(&Body) -> bool),
}

pub struct Network {
    pub harness: Harness<Timer>,
    pub test: TestNetwork,
    pub streams: RandomStreams,
    /// Of the relay, and of the phone, with that index.
    pub regions: Vec<RegionIndex>,
    /// These relays reach only phones.
    pub isolated_relays: BTreeSet<usize>,
    /// These relays reach only each other and phones.
    pub minority_relays: BTreeSet<usize>,
    /// These reach only each other.
    pub cut_off_nodes: BTreeSet<Node>,
    pub misbehaviors: BTreeMap<usize, Misbehavior>,
    pub is_registry_down: bool,
    pub preparation: Preparation,
    /// Phones' connections that a relay has accepted.
    pub connection_count: usize,
    /// Frames that [`Misbehavior::Withhold`] has dropped.
    pub withheld_count: usize,
    /// How often each relay has answered as an entry store.
    pub write_result_counts: Vec<usize>,
    pub hedge_count: usize,
    /// A relay sends one packet in this time, which stands for its CPU and its link.
    pub packet_duration: Duration,
    /// The time that each relay has spent on sending.
    pub busy_durations: Vec<Duration>,
    /// When each relay will have sent its queued packets.
    idle_times: Vec<Duration>,
    pub subscription_count: usize,
    pub bottlenecks: Bottlenecks,
    /// Messages take these lengths in turn.
    pub payload_lengths: Vec<usize>,
    pub registry: Registry,
    /// What any replica has received.
    pub load_reports: LoadReports,
    disks: Vec<Arc<MemoryDisk>>,
    pub work_meter: Option<WorkMeter>,
    /// Of the phones that have not started.
    secrets: Vec<IdentitySecret>,
    phones: Vec<Phone>,
    phone_cache: Arc<SharedCache>,
    /// Holds the phones' databases, unless they are in memory.
    home_directory: Option<TempDir>,
    pub invites: Vec<Invite>,
    /// Each phone fetches every file that it receives into this.
    pub download_directory: PathBuf,
    /// Each with its phone and its caption.
    pub downloads: Vec<(usize, DownloadId, String)>,
    messages: BTreeMap<MessageUid, SentMessage>,
    trace: Option<Trace>,
}

pub struct SentMessage {
    pub sender: usize,
    pub send_time: Duration,
    /// The phone and the latency of each delivery so far.
    pub deliveries: Vec<(usize, Duration)>,
}

fn build_chain_frame(body: chain_message::Body) -> wire::PeerFrame {
    wire::PeerFrame { body: Some(Body::Chain(wire::ChainMessage { body: Some(body) })) }
}

impl Model for Network {
    type Timer = Timer;

    fn get_harness(&mut self) -> &mut Harness<Timer> {
        &mut self.harness
    }

    fn handle_timer(&mut self, timer: Timer) {
        match timer {
            Timer::Phone(PhoneEvent { phone, event }) => self.phones[phone].handle_event(&mut self.harness, event),
            Timer::Checkpoint => self.publish_checkpoint(),
            Timer::Stall { relay, duration, period } => {
                self.harness.stall_relay(relay, duration);
                self.harness.schedule_after(period, Timer::Stall { relay, duration, period });
            }
            Timer::Prepare(phone, channel) => {
                let (preparation, invite) = (self.preparation, self.invites[channel].clone());
                self.update_phone(phone, |core, now| match preparation {
                    Preparation::Nothing => {}
                    Preparation::ForAnyChannel => core.prepare(now),
                    Preparation::ForOwnChannel => core.prepare_to(now, &invite),
                });
            }
            Timer::Send(phone, channel) => {
                let invite = self.invites[channel].clone();
                let payload = vec![0; self.payload_lengths[self.messages.len() % self.payload_lengths.len()]];
                let uid = self.update_phone(phone, |core, now| core.send_to(now, &invite, &payload).unwrap());
                self.messages
                    .insert(uid, SentMessage { sender: phone, send_time: self.harness.now(), deliveries: Vec::new() });
            }
        }
    }

    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        if let Some(trace) = &mut self.trace {
            trace.record_packet(&self.harness, route, packet);
        }
        let [first, second] =
            [route.sender, route.receiver].map(|(Node::Relay(index) | Node::Phone(index))| self.regions[index]);
        let mut delay = get_regions()[first].round_trips[second] / 2;
        if let Node::Relay(relay) = route.sender {
            self.busy_durations[relay] += self.packet_duration;
            self.idle_times[relay] = self.idle_times[relay].max(self.harness.now()) + self.packet_duration;
            delay += self.idle_times[relay] - self.harness.now();
        }
        if let Packet::Client(wire::ClientFrame { body: Some(client_frame::Body::Forward(forward)), .. }) = packet {
            self.hedge_count += usize::from(forward.is_low_priority && !forward.is_retry);
            self.subscription_count += usize::from(forward.kind() == RequestKind::Subscribe);
        }
        delay += self.bottlenecks.queue_packet(self.harness.now(), route, packet);
        let (Node::Relay(relay), Node::Phone(_), Packet::Open) = (route.sender, route.receiver, &packet) else {
            return Some(delay);
        };
        if self.harness.get_relay(relay).is_none() {
            *packet = Packet::Close;
            return Some(2 * delay);
        }
        self.connection_count += 1;
        // TCP and TLS take a round trip each, and a paused relay answers only the first.
        self.harness.is_running(relay).then_some(4 * delay)
    }

    fn is_stalled(&self, route: Route) -> bool {
        if self.cut_off_nodes.contains(&route.sender) != self.cut_off_nodes.contains(&route.receiver) {
            return true;
        }
        let (Node::Relay(sender), Node::Relay(receiver)) = (route.sender, route.receiver) else { return false };
        self.isolated_relays.contains(&sender)
            || self.isolated_relays.contains(&receiver)
            || self.minority_relays.contains(&sender) != self.minority_relays.contains(&receiver)
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        let Node::Phone(phone) = route.receiver else { return };
        self.phones[phone].receive_packet(&mut self.harness, route.number, packet);
        for message in Vec::from_iter(self.phones[phone].take_messages()) {
            if let Some(attachment) = Attachment::from_payload(&message.payload) {
                let directory = self.download_directory.join(format!("phone-{phone}"));
                let id =
                    self.update_phone(phone, |core, now| core.start_download(now, &attachment, &directory).unwrap());
                self.downloads.push((phone, id, attachment.caption));
                continue;
            }
            let sent = self.messages.get_mut(&message.id).unwrap();
            assert!(sent.deliveries.iter().all(|&(other, _)| other != phone), "phone {phone} gets a message twice");
            sent.deliveries.push((phone, self.harness.now() - sent.send_time));
        }
    }

    fn intercept_event(&mut self, relay: usize, event: Event) -> Option<Event> {
        if let Event::Frame(caller, wire::PeerFrame { body: Some(Body::Registry(message)) }) = event {
            if let Some(wire::registry_message::Body::LoadReport(report)) = &message.body {
                self.load_reports.record_report(self.harness.now(), self.test.roster(), caller, report.clone());
            }
            for body in self.registry.handle_message(message, true) {
                self.perform_action(relay, Action::Send(caller, build_chain_frame(body)));
            }
            return None;
        }
        let Some(Misbehavior::Lie(liar)) = self.misbehaviors.get_mut(&relay) else { return Some(event) };
        let mut lies = Vec::new();
        let event = liar.intercept_event(self.harness.now(), event, LieMode::Scripted, &mut lies);
        lies.into_iter().for_each(|action| self.perform_action(relay, action));
        event
    }

    fn intercept_action(&mut self, relay: usize, action: Action) -> Option<Action> {
        if let Action::Send(_, wire::PeerFrame { body: Some(Body::WriteResult(_)) }) = action {
            self.write_result_counts[relay] += 1;
        }
        match (self.misbehaviors.get_mut(&relay), &action) {
            (Some(Misbehavior::Lie(liar)), _) => liar.falsify_action(action),
            (Some(Misbehavior::Withhold(is_withheld)), Action::Send(_, frame)) if is_withheld(frame.body.as_ref()?) => {
                self.withheld_count += 1;
                None
            }
            _ => Some(action),
        }
    }

    fn start_work(&mut self, work: Work) {
        self.work_meter.iter_mut().for_each(|meter| meter.start_work(&work));
    }

    fn finish_work(&mut self, relay: usize) -> Duration {
        let Some((meter, state)) = self.work_meter.as_mut().zip(self.harness.get_relay(relay)) else {
            return Duration::ZERO;
        };
        meter.finish_work(relay, state.get_counters())
    }

    fn get_task_duration(&mut self, lane: Lane) -> Duration {
        Duration::from_micros(self.streams.get_rng("task duration", lane as usize).random_range(500..5000))
    }
}

impl Network {
    /// Returns the network once its phones are connected.
    pub fn start(relay_count: usize, phone_count: usize, seed: u64) -> Self {
        Self::start_with_homes(relay_count, phone_count, seed, None)
    }

    /// The same, with the phones' databases in `home_directory`.
    pub fn start_with_homes(
        relay_count: usize,
        phone_count: usize,
        seed: u64,
        home_directory: Option<TempDir>,
    ) -> Self {
        Self::start_with_capacities(&vec![None; relay_count], &[], phone_count, seed, home_directory)
    }

    /// The same, with one relay for each of the declared `capacities`. The first relays and phones are in `first_regions`.
    pub fn start_with_capacities(
        capacities: &[Option<CapacitySection>],
        first_regions: &[RegionIndex],
        phone_count: usize,
        seed: u64,
        home_directory: Option<TempDir>,
    ) -> Self {
        let mut network = Self::start_relays(capacities, first_regions, phone_count, seed, home_directory);
        network.start_phones();
        network
    }

    /// The same, before [`Self::start_phones`].
    pub fn start_relays(
        capacities: &[Option<CapacitySection>],
        first_regions: &[RegionIndex],
        phone_count: usize,
        seed: u64,
        home_directory: Option<TempDir>,
    ) -> Self {
        let relay_count = capacities.len();
        let (mut streams, mut regions) = (RandomStreams::new(seed), apportion_regions(relay_count.max(phone_count)));
        regions[..first_regions.len()].copy_from_slice(first_regions);
        let test = TestNetwork::with_edit(relay_count, |file| {
            for ((relay, &region), &capacity) in file.relays.iter_mut().zip(&regions).zip(capacities) {
                (relay.region, relay.capacity) = (get_regions()[region].name.into(), capacity);
            }
            (file.first_epoch, file.cells) = (FIRST_EPOCH.0, Some(plan_cells(&regions[..relay_count])));
        });
        let secrets: Vec<_> =
            (0..phone_count).map(|phone| IdentitySecret::generate(streams.get_rng("secret", phone))).collect();
        let mut network = Self {
            harness: Harness::new(test.list_relay_ids(), FIRST_EPOCH.start_time()),
            registry: Registry::new(&test, &secrets),
            load_reports: LoadReports::default(),
            invites: (0..phone_count / CHANNEL_SIZE)
                .map(|channel| Invite::generate(streams.get_rng("invite", channel)))
                .collect(),
            disks: (0..relay_count).map(|_| Arc::default()).collect(),
            test,
            streams,
            regions,
            isolated_relays: BTreeSet::new(),
            minority_relays: BTreeSet::new(),
            cut_off_nodes: BTreeSet::new(),
            misbehaviors: BTreeMap::new(),
            is_registry_down: false,
            preparation: Preparation::ForAnyChannel,
            connection_count: 0,
            withheld_count: 0,
            write_result_counts: vec![0; relay_count],
            hedge_count: 0,
            subscription_count: 0,
            bottlenecks: Bottlenecks::default(),
            payload_lengths: vec![5],
            packet_duration: Duration::ZERO,
            busy_durations: vec![Duration::ZERO; relay_count],
            idle_times: vec![Duration::ZERO; relay_count],
            secrets,
            work_meter: None,
            phones: Vec::new(),
            phone_cache: Arc::default(),
            trace: Trace::from_environment(),
            home_directory,
            download_directory: PathBuf::new(),
            downloads: Vec::new(),
            messages: BTreeMap::new(),
        };
        (0..relay_count).for_each(|relay| network.start_relay(relay));
        network.advance_time(SECOND);
        network.publish_checkpoint();
        network.advance_time(3 * SECOND);
        network
    }

    pub fn start_phones(&mut self) {
        std::mem::take(&mut self.secrets).into_iter().for_each(|secret| self.start_phone(secret));
        self.advance_time(4 * SECOND);
    }

    /// Starts `relay` on its disk, and has it dial the others.
    pub fn start_relay(&mut self, relay: usize) {
        let (storage, verifier) = (Storage::new(self.disks[relay].clone()).unwrap(), Box::<HashVerifier>::default());
        let disk_mb = self.test.network.file.relays[relay].capacity.map(|capacity| u64::from(capacity.disk_mb.get()));
        let storage = disk_mb.into_iter().fold(storage, |storage, disk_mb| storage.with_budget(disk_mb * 1_000_000));
        let peers = Vec::from_iter((0..self.disks.len()).filter(|&peer| self.harness.is_running(peer)));
        let setup = create_setup(&self.test, relay, self.streams.get_rng("relay", relay).random());
        self.harness.start_relay(setup, Services { storage, verifier }).unwrap();
        for peer in peers {
            self.harness.open_connection([Node::Relay(relay), Node::Relay(peer)]);
        }
    }

    fn start_phone(&mut self, secret: IdentitySecret) {
        let (index, now) = (self.phones.len(), self.harness.get_time());
        let region = Some(get_regions()[self.regions[index]].name.into());
        let environment = Environment {
            proofs: Arc::new(HashProver),
            region,
            cache: self.phone_cache.clone(),
            ..Environment::new(self.test.network.clone())
        };
        let store = match &self.home_directory {
            Some(directory) => Store::open(&directory.path().join(index.to_string()), &self.test.network.id).unwrap(),
            None => Store::open_in_memory(&self.test.network.id).unwrap(),
        };
        let rng = self.streams.get_rng("phone", index);
        let mut core = ClientCore::new(store, environment, rng.random(), now).unwrap();
        core.adopt_identity(now, Identity { secret, ..Identity::generate(rng) }, index as u32).unwrap();
        core.join_channel(now, "channel", &self.invites[index / CHANNEL_SIZE].clone().with_start_time(now)).unwrap();
        self.phones.push_mut(Phone::new(index, core, 0, rng.random())).perform_actions(&mut self.harness);
    }

    pub fn update_phone<T>(
        &mut self,
        phone: usize,
        update: impl FnOnce(&mut ClientCore, selkie_protocol::Timestamp) -> T,
    ) -> T {
        let result = update(&mut self.phones[phone].core, self.harness.get_time());
        self.phones[phone].perform_actions(&mut self.harness);
        result
    }

    /// Every relay gets each checkpoint as if from its own replica.
    fn publish_checkpoint(&mut self) {
        self.harness.schedule_after(SECOND, Timer::Checkpoint);
        if self.is_registry_down {
            return;
        }
        let marked_ids = self.load_reports.update_marks(self.harness.now(), self.test.roster());
        self.registry.marked_relay_ids = marked_ids.iter().map(|relay_id| relay_id.0).collect();
        let Some(update) = self.registry.make_checkpoint(&self.test, self.harness.get_time()) else { return };
        for relay in 0..self.disks.len() {
            self.harness.send_frame(relay, relay, build_chain_frame(chain_message::Body::Update(update.clone())));
        }
    }

    /// Has `senders` take turns at sending `rate` messages a second for `duration_s`, and runs until the first leaves.
    pub fn start_traffic(&mut self, senders: Range<usize>, rate: u32, duration_s: u32) {
        for (index, phone) in (0..rate * duration_s).zip(senders.cycle()) {
            let channel = self.streams.get_rng("channel", 0).random_range(0..self.invites.len());
            self.harness.schedule_after(SECOND * index / rate, Timer::Prepare(phone, channel));
            self.harness.schedule_after(SECOND * index / rate + PREPARE_LEAD, Timer::Send(phone, channel));
        }
        self.advance_time(PREPARE_LEAD);
    }

    /// Counts the messages below the largest size on the disk of `relay`.
    pub fn count_stored_texts(&self, relay: usize) -> usize {
        let (storage, mut count) = (Storage::new(Arc::new(MemoryDisk::clone(&self.disks[relay]))).unwrap(), 0);
        selkie_relay::scan_stored_messages(&storage, |envelope| {
            count += usize::from(envelope.payload().len() < selkie_protocol::MAX_PAYLOAD_BYTES)
        })
        .unwrap();
        count
    }

    pub fn count_deliveries(&self) -> usize {
        self.messages.values().map(|message| message.deliveries.len()).sum()
    }

    /// Returns the latencies in milliseconds, by the second of sending. Every message must have reached all subscribers.
    pub fn take_latencies(&mut self) -> Vec<Vec<u128>> {
        let mut seconds = BTreeMap::<u64, Vec<u128>>::new();
        self.trace.iter().for_each(|trace| trace.print_slowest(self.messages.values(), &self.regions));
        for SentMessage { sender, send_time, deliveries } in std::mem::take(&mut self.messages).into_values() {
            assert_eq!(deliveries.len(), CHANNEL_SIZE, "phone {sender}'s message of {send_time:?} has {deliveries:?}");
            let latencies = deliveries.iter().map(|(_, latency)| latency.as_millis());
            seconds.entry(send_time.as_secs()).or_default().extend(latencies);
        }
        seconds.into_values().collect()
    }
}
