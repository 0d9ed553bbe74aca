//! Relays on the harness, with exact delays. The test itself plays a proxy, and a coordinator that writes to stores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, store_message, write_result};
use selkie_protocol::{
    CertifiedMessage, Directory, Envelope, Epoch, Hash, MessageId, RejectionCode, RelayId, Tag, Timestamp,
    get_size_class, hash_bytes, hash_receipt,
};
use selkie_rln::Nullifier;
use selkie_storage::{MemoryDisk, Storage};

use crate::common::pacer::WRITE_SLOT;
use crate::harness::{FirstByteVerifier, Harness, Model, Node, Packet, Route, Work, create_setup};
use crate::{
    Action, ClientAction, ClientEvent, ConnectionId, Event, Lane, Relay, Services, TIMER_RESOLUTION,
    scan_stored_messages,
};

/// The relays start 20 s before this epoch, so they are intact for it.
pub const EPOCH: Epoch = Epoch(1000);
/// The test's own id on the links.
pub const TESTER: RelayId = RelayId(0);
pub const TAG: [u8; 16] = [7; 16];
/// How long a task takes, its fsync included.
pub const TASK_TIME: Duration = Duration::from_millis(4);

/// A store has answered a write after this long.
pub const COMMIT_TIME: Duration = WRITE_SLOT.saturating_add(Duration::from_millis(25));

/// Edits or drops (by returning false) a frame from the first relay to the second.
type FrameFilter = Box<dyn FnMut(RelayId, RelayId, &mut Body) -> bool>;

/// The bottleneck at which all frames to one relay queue.
#[derive(Default)]
pub struct Downlink {
    bits_per_second: u64,
    /// When the queue will be empty, in microseconds of the simulated clock.
    idle_time_us: u64,
    pub received_bytes: u64,
    pub max_delay: Duration,
}

impl Downlink {
    pub fn new(bits_per_second: u64) -> Self {
        Self { bits_per_second, ..Self::default() }
    }

    /// Returns the delay of a frame of `frame_bytes` that is sent at `now`.
    fn queue_frame(&mut self, now: Timestamp, frame_bytes: u64) -> Duration {
        self.idle_time_us = self.idle_time_us.max(now.0 * 1000) + frame_bytes * 8_000_000 / self.bits_per_second;
        let delay = Duration::from_millis(self.idle_time_us.div_ceil(1000) - now.0);
        self.received_bytes += frame_bytes;
        self.max_delay = self.max_delay.max(delay);
        delay
    }
}

pub struct Cluster {
    pub network: TestNetwork,
    pub directory: Directory,
    /// The height of the checkpoint that publishes `directory`. These checkpoints are not linked, so consecutive heights conflict.
    pub chain_height: u64,
    lease_end_epoch: Epoch,
    pub disks: BTreeMap<RelayId, Arc<MemoryDisk>>,
    pub disk_budget_bytes: u64,
    /// The tasks of these lanes take the given time.
    pub task_durations: BTreeMap<Lane, Duration>,
    /// The CPU time of each flush. Frequent flushes then make a relay busy.
    pub flush_duration: Duration,
    /// How far relays' wall clocks are ahead.
    pub clock_skews: BTreeMap<RelayId, Duration>,
    pub filter: FrameFilter,
    /// What each frame between relays takes beyond [`Self::get_latency`].
    pub extra_latency: Duration,
    /// Relays that are missing here receive at any rate.
    pub downlinks: BTreeMap<RelayId, Downlink>,
    /// What the relays have sent to the tester, with the sender and the time.
    pub received: Vec<(RelayId, Timestamp, Body)>,
    /// The answer that [`Self::fetch_statistics`] waits for.
    statistics: Option<wire::Statistics>,
    harness: Harness<()>,
    /// Relays that keep their links but exchange no frames with the others until the partition heals.
    partitioned: BTreeSet<RelayId>,
    sequence: u64,
    is_flushing: bool,
}

impl Model for Cluster {
    type Timer = ();

    fn get_harness(&mut self) -> &mut Harness<()> {
        &mut self.harness
    }

    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        let Packet::Peer(frame) = packet else { return None };
        let ([from, to], now) = (self.get_relay_ids(route), self.get_time());
        let queue_delay = self.downlinks.get_mut(&to).map(|link| link.queue_frame(now, frame.encoded_len() as u64));
        Some(self.get_latency(from, to) + self.extra_latency + queue_delay.unwrap_or_default())
    }

    fn is_stalled(&self, route: Route) -> bool {
        let [from, to] = self.get_relay_ids(route);
        from != TESTER && to != TESTER && self.partitioned.contains(&from) != self.partitioned.contains(&to)
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        if let Packet::Peer(wire::PeerFrame { body: Some(body) }) = packet {
            self.received.push((self.get_relay_ids(route)[0], self.get_time(), body));
        }
    }

    fn intercept_action(&mut self, relay: usize, mut action: Action) -> Option<Action> {
        let from = self.harness.get_relay_id(relay);
        if let Action::Client(ClientAction::Send(_, frame)) = action {
            if let Some(wire::proxy_frame::Body::Statistics(statistics)) = frame.body {
                self.statistics = Some(statistics);
            }
            return None;
        }
        let Action::Send(to, wire::PeerFrame { body: Some(body) }) = &mut action else { return Some(action) };
        assert!(body.encoded_len() <= 1 << 20, "a frame exceeds the link's limit");
        (*to != from && (self.filter)(from, *to, body)).then_some(action)
    }

    fn start_work(&mut self, work: Work<'_>) {
        self.is_flushing = matches!(work, Work::Flush);
    }

    fn finish_work(&mut self, _relay: usize) -> Duration {
        self.flush_duration * u32::from(self.is_flushing)
    }

    fn get_task_duration(&mut self, lane: Lane) -> Duration {
        self.task_durations.get(&lane).copied().unwrap_or(TASK_TIME)
    }
}

/// The default scenario has nine relays.
pub struct ClusterPlan {
    pub relay_count: usize,
    pub retention_s: u32,
    /// Otherwise validators and stores form groups on the ring, as in the epochs of version 0.1.
    pub has_cells: bool,
    /// Indices in the group of [`TAG`], each with the epoch at which that relay leaves.
    pub departures: Vec<(usize, Epoch)>,
    /// The same, each with a suspension.
    pub suspensions: Vec<(usize, wire::Suspension)>,
    pub lease_end_epoch: Epoch,
    pub edit_file: fn(&mut selkie_protocol::NetworkFile),
}

impl Default for ClusterPlan {
    fn default() -> Self {
        Self {
            relay_count: 9,
            retention_s: 86_400,
            has_cells: true,
            departures: Vec::new(),
            suspensions: Vec::new(),
            lease_end_epoch: Epoch(u32::MAX.into()),
            edit_file: |_| {},
        }
    }
}

impl Cluster {
    /// Starts the default scenario and runs it until [`EPOCH`] begins.
    pub fn start() -> Self {
        Self::start_with(ClusterPlan::default())
    }

    pub fn start_with(plan: ClusterPlan) -> Self {
        let network = TestNetwork::with_edit(plan.relay_count, |file| {
            (file.first_epoch, file.parameters.retention_s) = (EPOCH.0 - 1, plan.retention_s);
            file.cells.take_if(|_| !plan.has_cells);
            (plan.edit_file)(file);
        });
        let network = if plan.has_cells { network } else { network.without_seat_table() };
        let stores = network.roster().get_stores(Tag::from(TAG).prefix());
        let directory = network.edit_directory(|directory| {
            for entry in &mut directory.relays {
                let index = stores.members().position(|store| entry.public_key == store.public_key.as_bytes()[..]);
                entry.end_epoch = plan.departures.iter().find(|it| Some(it.0) == index).map(|it| it.1.0);
                entry.suspensions = plan.suspensions.iter().filter(|it| Some(it.0) == index).map(|it| it.1).collect();
            }
        });
        let start_time = EPOCH.start_time() - Duration::from_secs(20);
        let mut harness = Harness::new(network.list_relay_ids().chain([TESTER]), start_time);
        harness.paces_reads = false;
        let mut cluster = Self {
            directory,
            chain_height: 1,
            disks: network.relay_keys.iter().map(|keys| (keys.relay_id(), Arc::default())).collect(),
            network,
            lease_end_epoch: plan.lease_end_epoch,
            disk_budget_bytes: u64::MAX,
            task_durations: BTreeMap::new(),
            flush_duration: Duration::ZERO,
            clock_skews: BTreeMap::new(),
            filter: Box::new(|_, _, _| true),
            extra_latency: Duration::ZERO,
            downlinks: BTreeMap::new(),
            received: Vec::new(),
            statistics: None,
            harness,
            partitioned: BTreeSet::new(),
            sequence: 0,
            is_flushing: false,
        };
        for relay_id in cluster.list_relays() {
            cluster.start_relay(relay_id);
        }
        cluster.run_until(EPOCH.start_time());
        cluster
    }

    pub fn get_time(&self) -> Timestamp {
        self.harness.get_time()
    }

    /// A number that no earlier call has returned.
    pub fn allocate_number(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    pub fn list_relays(&self) -> Vec<RelayId> {
        self.disks.keys().copied().collect()
    }

    /// The stores of [`TAG`] in group order.
    pub fn list_stores(&self) -> Vec<RelayId> {
        self.network.roster().get_stores(Tag::from(TAG).prefix()).ids().collect()
    }

    /// A relay that is no store of [`TAG`], and the stores by their distance from it.
    pub fn select_fanout(&self) -> (RelayId, Vec<RelayId>) {
        let mut stores = self.list_stores();
        let fanout = self.list_relays().into_iter().find(|relay_id| !stores.contains(relay_id)).unwrap();
        stores.sort_by_key(|&store| self.get_latency(fanout, store));
        (fanout, stores)
    }

    /// Latencies are between 5 and 50 ms. Those from one relay to the others all differ.
    pub fn get_latency(&self, from: RelayId, to: RelayId) -> Duration {
        let get_index = |relay_id| self.disks.keys().position(|&other| other == relay_id);
        let index_sum = get_index(from).zip(get_index(to)).map(|(from, to)| 1 + (from + to) % self.disks.len());
        Duration::from_millis(index_sum.map_or(0, |sum| 45 * sum / self.disks.len()) as u64)
    }

    pub fn start_relay(&mut self, relay_id: RelayId) {
        let (index, seed) = (self.get_index(relay_id), self.allocate_number());
        let peers: Vec<_> = self.list_running().map(|(peer, _)| peer).collect();
        let storage = self.open_storage(relay_id).with_budget(self.disk_budget_bytes);
        let services = Services { storage, verifier: Box::new(FirstByteVerifier(1)) };
        self.apply_skews();
        self.harness.start_relay(create_setup(&self.network, index, seed), services).unwrap();
        self.publish_directory(relay_id);
        for peer in [TESTER].into_iter().chain(peers) {
            self.connect_link(relay_id, peer);
        }
    }

    pub fn publish_directory(&mut self, relay_id: RelayId) {
        let snapshot = self.network.make_leased_snapshot(&self.directory, self.chain_height, self.lease_end_epoch);
        self.harness.push_event(self.get_index(relay_id), Event::Frame(relay_id, snapshot));
    }

    /// Cuts the relay's power: it loses its memory, its links and whatever it has not synced.
    pub fn kill_relay(&mut self, relay_id: RelayId) {
        self.harness.stop_relay(self.get_index(relay_id));
        self.disks[&relay_id].lose_power(0);
        for peer in self.list_relays() {
            self.disconnect_link(relay_id, peer);
        }
    }

    /// Ends the relay as SIGTERM does.
    pub fn stop_relay(&mut self, relay_id: RelayId) {
        let services = Services { storage: self.open_storage(relay_id), verifier: Box::new(FirstByteVerifier(1)) };
        for (_, task) in self.harness.stop_relay(self.get_index(relay_id)).unwrap().stop() {
            task(&services);
        }
        self.kill_relay(relay_id);
    }

    /// Restarts the relay on `disk`.
    pub fn replace_disk(&mut self, relay_id: RelayId, disk: MemoryDisk) {
        self.kill_relay(relay_id);
        self.disks.insert(relay_id, Arc::new(disk));
        self.start_relay(relay_id);
    }

    pub fn connect_link(&mut self, first: RelayId, second: RelayId) {
        self.harness.link_relays(self.get_index(first), self.get_index(second));
        self.run_for(Duration::ZERO);
    }

    pub fn disconnect_link(&mut self, first: RelayId, second: RelayId) {
        self.harness.unlink_relays(self.get_index(first), self.get_index(second));
        self.run_for(Duration::ZERO);
    }

    /// Stalls the links between `side` and the other relays. An empty `side` heals the partition.
    pub fn set_partition(&mut self, side: &[RelayId]) {
        self.partitioned = side.iter().copied().collect();
        self.resume_connections();
    }

    /// Runs for `duration`, in which `relay_ids` handle no event.
    pub fn pause_relays(&mut self, relay_ids: &[RelayId], duration: Duration) {
        relay_ids.iter().for_each(|&relay_id| self.harness.set_paused(self.get_index(relay_id), true));
        self.run_for(duration);
        relay_ids.iter().for_each(|&relay_id| self.harness.set_paused(self.get_index(relay_id), false));
    }

    /// Sends `body` on the link from `from` to `to`, without showing it to the filter.
    pub fn send_frame(&mut self, from: RelayId, to: RelayId, body: Body) {
        self.harness.send_frame(self.get_index(from), self.get_index(to), wire::PeerFrame { body: Some(body) });
    }

    /// Runs timers as a runtime does for the last 10 s, and every 250 ms before that, to save time.
    pub fn run_for(&mut self, duration: Duration) {
        let skipped = duration.saturating_sub(Duration::from_secs(10));
        self.apply_skews();
        for (resolution, duration) in [(25 * TIMER_RESOLUTION, skipped), (TIMER_RESOLUTION, duration - skipped)] {
            self.harness.set_timer_resolution(resolution);
            self.advance_time(duration);
        }
    }

    pub fn run_until(&mut self, end_time: Timestamp) {
        self.run_for(end_time.duration_since(self.get_time()));
    }

    /// Runs until the stores have had 10 s to reconcile `epoch`.
    pub fn run_past_freeze(&mut self, epoch: Epoch) {
        self.run_until(epoch.freeze_time() + Duration::from_secs(10));
    }

    /// A certified message for [`TAG`] in the current epoch.
    pub fn make_message(&mut self) -> CertifiedMessage {
        self.make_message_with(self.get_time().epoch(), TAG.into(), 1)
    }

    pub fn make_message_with(&mut self, epoch: Epoch, tag: Tag, plaintext_bytes: usize) -> CertifiedMessage {
        let mut nullifier = [0; 32];
        nullifier[1..31].copy_from_slice(&hash_bytes(&self.allocate_number().to_le_bytes())[..30]);
        let payload = vec![0; get_size_class(plaintext_bytes).unwrap()];
        self.network
            .certify(Envelope::new(epoch, tag, payload.into(), Nullifier::from_bytes(&nullifier).unwrap()).unwrap())
    }

    /// Sends `message` to `stores` alone, as an entry store does that pushes nothing and then fails.
    pub fn send_write(&mut self, message: wire::CertifiedEnvelope, stores: &[RelayId]) {
        let write = wire::Write { message: Some(message), entry_store: TESTER.0, attester: None };
        stores.iter().for_each(|&store| self.send_frame(TESTER, store, Body::Write(write.clone())));
    }

    /// Sends `message` to its entry store and its attester, as a coordinator does.
    pub fn enter_message(&mut self, message: wire::CertifiedEnvelope, entry_store: RelayId, attester: RelayId) {
        let write = wire::Write { message: Some(message), entry_store: entry_store.0, attester: Some(attester.0) };
        [entry_store, attester]
            .into_iter()
            .for_each(|store| self.send_frame(TESTER, store, Body::Write(write.clone())));
    }

    /// The stores' answers from `first_index` of the received frames on: a signed statement, or a refusal.
    pub fn list_write_results(&self, first_index: usize) -> Vec<Result<Hash, RejectionCode>> {
        let list_results = |(store, _, body): &(RelayId, Timestamp, Body)| match body {
            Body::Store(wire::StoreMessage { body: Some(store_message::Body::Receipts(batch)) }) => {
                let signed = batch.list_signed_statements(&self.network.get_keys(*store).public_key());
                signed.into_iter().map(|(statement, _)| Ok(statement)).collect()
            }
            Body::Store(wire::StoreMessage { body: Some(store_message::Body::ReceiptRefusal(answer)) }) => {
                vec![Err(answer.refusal.as_ref().unwrap().code())]
            }
            Body::WriteResult(wire::WriteResult { body: Some(write_result::Body::Refusal(refusal)), .. }) => {
                vec![Err(refusal.code())]
            }
            _ => Vec::new(),
        };
        self.received[first_index..].iter().flat_map(list_results).collect()
    }

    /// Writes `message` to `stores`, and returns the result of each that answers: a valid receipt, or a refusal.
    pub fn write_message(&mut self, message: &CertifiedMessage, stores: &[RelayId]) -> Vec<Result<(), RejectionCode>> {
        let (first_index, expected) = (self.received.len(), hash_receipt(self.network.roster(), message.envelope()));
        self.send_write(message.to_wire(), stores);
        self.run_for(COMMIT_TIME);
        let results = self.list_write_results(first_index).into_iter();
        results.map(|result| result.map(|statement| assert_eq!(statement, expected))).collect()
    }

    /// Writes a new message for [`TAG`] to `stores`, all of which must sign for it.
    pub fn store_message(&mut self, stores: &[RelayId]) -> MessageId {
        let message = self.make_message();
        assert_eq!(self.write_message(&message, stores), vec![Ok(()); stores.len()]);
        message.envelope().id()
    }

    /// Stores a message of [`EPOCH`] so close to the freeze that only reconciliation can copy it to the other stores.
    pub fn store_message_at_freeze(&mut self, stores: &[RelayId]) -> MessageId {
        self.run_until(EPOCH.freeze_time() - Duration::from_secs(1));
        let message = self.make_message_with(EPOCH, TAG.into(), 1);
        assert_eq!(self.write_message(&message, stores), vec![Ok(()); stores.len()]);
        message.envelope().id()
    }

    /// Writes `count` new messages for [`TAG`] to `stores` at once.
    pub fn store_messages(&mut self, count: usize, stores: &[RelayId]) -> Vec<MessageId> {
        let messages: Vec<_> = (0..count).map(|_| self.make_message()).collect();
        for message in &messages {
            self.send_write(message.to_wire(), stores);
        }
        self.run_for(COMMIT_TIME);
        messages.iter().map(|message| message.envelope().id()).collect()
    }

    /// The ids that would survive a power loss of the relay, in the order of its logs.
    pub fn list_durable_ids(&self, relay_id: RelayId) -> Vec<MessageId> {
        let disk = MemoryDisk::clone(&self.disks[&relay_id]);
        disk.set_fault(None);
        disk.lose_power(0);
        let mut ids = Vec::new();
        scan_stored_messages(&Storage::new(Arc::new(disk)).unwrap(), |envelope| ids.push(envelope.id())).unwrap();
        ids
    }

    /// The running relays whose disk has the message.
    pub fn count_copies(&self, id: MessageId) -> usize {
        self.list_running().filter(|&(relay_id, _)| self.list_durable_ids(relay_id).contains(&id)).count()
    }

    /// The total over the running relays.
    pub fn count_verified_proofs(&self) -> u64 {
        self.list_running().map(|(_, relay)| relay.get_counters().verified_proofs).sum()
    }

    pub fn get_repair_backlog(&self, relay_id: RelayId) -> u64 {
        self.get_relay(relay_id).get_repair_backlog()
    }

    pub fn is_storing(&self, relay_id: RelayId) -> bool {
        self.get_relay(relay_id).get_heartbeat().is_storing
    }

    /// Asks as an operator's program does.
    pub fn fetch_statistics(&mut self, relay_id: RelayId, verifies_shards: bool) -> wire::Statistics {
        let (index, id) = (self.get_index(relay_id), ConnectionId(self.allocate_number()));
        let body = Some(wire::client_frame::Body::GetStatistics(wire::GetStatistics { verifies_shards }));
        self.harness.push_event(index, Event::Client(ClientEvent::Connected(id)));
        self.harness
            .push_event(index, Event::Client(ClientEvent::Frame(id, wire::ClientFrame { request_id: 1, body })));
        for _ in 0..30 {
            self.run_for(Duration::from_millis(100));
            if let Some(statistics) = self.statistics.take() {
                self.harness.push_event(index, Event::Client(ClientEvent::Disconnected(id)));
                return statistics;
            }
        }
        panic!("relay {relay_id} has sent no statistics after 3 s");
    }

    pub fn get_relay(&self, relay_id: RelayId) -> &Relay {
        self.harness.get_relay(self.get_index(relay_id)).unwrap()
    }

    pub fn open_storage(&self, relay_id: RelayId) -> Storage {
        Storage::new(self.disks[&relay_id].clone()).unwrap()
    }

    fn get_index(&self, relay_id: RelayId) -> usize {
        self.harness.find_relay(relay_id).unwrap()
    }

    fn get_relay_ids(&self, route: Route) -> [RelayId; 2] {
        [route.sender, route.receiver].map(|node| match node {
            Node::Relay(index) => self.harness.get_relay_id(index),
            Node::Phone(_) => unreachable!("the cluster has no phones"),
        })
    }

    fn list_running(&self) -> impl Iterator<Item = (RelayId, &Relay)> {
        self.disks.keys().filter_map(|&relay_id| Some((relay_id, self.harness.get_relay(self.get_index(relay_id))?)))
    }

    fn apply_skews(&mut self) {
        for (index, relay_id) in self.network.list_relay_ids().enumerate() {
            self.harness.set_skew(index, self.clock_skews.get(&relay_id).map_or(0, |skew| skew.as_millis() as i64));
        }
    }
}
