//! A real phone against a model of 1,000 honest relays, which only open each request and answer it after the path's
//! round trip. Real relays with a week of history would take hours to start.
//!
//! Bytes are those of the frames, with their length prefixes, one TLS record for those that leave together, and a
//! handshake for each connection. The phone computes in no time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_client::{Action, ClientCore, ConnectionId, Environment, Event, Identity, ProofSource, Store, TlsExporter};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply};
use selkie_protocol::{
    CertifiedMessage, Epoch, InboxSignature, MessageId, RelayId, RelayKeys, ReplySealer, RequestKind, Tag, TagPrefix,
    Timestamp, compute_epoch_digest, hash_message_ids, mark_prefix_complete, open_request,
};
use tempfile::TempDir;

use crate::chain::Chain;
use crate::world::{BlankProver, PROVING_TIME, START_TIME};

const RELAY_COUNT: usize = 1000;
const LENGTH_PREFIX_BYTES: usize = 4;
const RECORD_OVERHEAD_BYTES: usize = 22;
const MAX_RECORD_BYTES: usize = 16_384;
const HANDSHAKE_BYTES: usize = 1000;
/// Between the phone and any relay of its region, in each direction.
const ACCESS_DELAY: Duration = Duration::from_millis(25);
/// 20 Mbit/s in each direction.
const ACCESS_BYTES_PER_MS: usize = 2500;
/// How long after the freeze a fanout or witness completes an epoch.
const COMPLETION_DELAY: Duration = Duration::from_secs(7);

struct Region {
    name: &'static str,
    share: f64,
    round_trips_ms: Vec<u32>,
}

static REGIONS: LazyLock<Vec<Region>> = LazyLock::new(|| {
    let parse_row = |row: &'static str| {
        let cells = Vec::from_iter(row.split(','));
        let round_trips_ms = cells[2..].iter().map(|cell| cell.parse().unwrap()).collect();
        Region { name: cells[0], share: cells[1].parse().unwrap(), round_trips_ms }
    };
    include_str!("../../../../selkie-sim/src/world-rtt.csv").lines().skip(1).map(parse_row).collect()
});

static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with_edit(RELAY_COUNT, |file| {
        file.first_epoch = START_TIME.epoch().0 - 1;
        for (index, relay) in file.relays.iter_mut().enumerate() {
            relay.region = select_region((index as f64 + 0.5) / RELAY_COUNT as f64).into();
        }
    })
});

static RELAY_KEYS: LazyLock<HashMap<RelayId, &RelayKeys>> =
    LazyLock::new(|| NETWORK.relay_keys.iter().map(|keys| (keys.relay_id(), keys)).collect());

/// Maps a uniform `fraction` to a region, in proportion to the shares.
fn select_region(mut fraction: f64) -> &'static str {
    let region = REGIONS.iter().find(|region| {
        fraction -= region.share;
        fraction < 0.0
    });
    region.unwrap_or(&REGIONS[0]).name
}

fn get_region(relay_id: RelayId) -> &'static str {
    &NETWORK.directory.get_relay(relay_id).unwrap().region
}

fn get_round_trip_ms(from: &str, to: &str) -> u32 {
    let [from, to] = [from, to].map(|name| REGIONS.iter().position(|region| region.name == name).unwrap());
    REGIONS[from].round_trips_ms[to]
}

#[allow(clippy::large_enum_variant)]
enum Task {
    Phone(Event),
    /// A frame reaches the proxy.
    Request(ConnectionId, wire::ClientFrame),
    /// A frame leaves the proxy.
    Reply(ConnectionId, wire::ProxyFrame),
    Alarm(ConnectionId, Timestamp),
}

struct Connection {
    proxy_id: RelayId,
    /// Between the phone and the proxy.
    delay: Duration,
    deferred_frames: Vec<wire::ProxyFrame>,
    alarm_time: Timestamp,
    cancelled_ids: BTreeSet<u64>,
    /// When the current record of each direction left, and its size.
    records: [(Timestamp, usize); 2],
}

/// What the phone has cost since the counters were reset.
#[derive(Clone, Debug, Default)]
pub struct Costs {
    /// By the kind of the frames, in both directions.
    pub bytes: BTreeMap<&'static str, usize>,
    pub read_count: usize,
    /// Real time.
    pub core_time: Duration,
}

impl Costs {
    pub fn sum_bytes(&self) -> usize {
        self.bytes.values().sum()
    }
}

pub struct Model {
    pub time: Timestamp,
    pub core: ClientCore,
    pub rng: StdRng,
    pub costs: Costs,
    region: &'static str,
    chain: Chain,
    messages: BTreeMap<(Epoch, TagPrefix), Vec<CertifiedMessage>>,
    connections: BTreeMap<ConnectionId, Connection>,
    request_labels: HashMap<u64, &'static str>,
    /// Until when each direction of the phone's link is busy, in bytes since 1970.
    link_positions: [usize; 2],
    tasks: BTreeMap<(Timestamp, u64), Task>,
    task_count: u64,
    _home: TempDir,
}

impl Model {
    /// A member without a channel, in a region that `seed` draws.
    pub fn new(seed: u64) -> Self {
        let (mut rng, home) = (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (identity, region) = (Identity::generate(&mut rng), select_region(rng.random()));
        let network = NETWORK.network.clone();
        let store = Store::open(home.path(), &network.id).unwrap();
        let environment =
            Environment { proofs: Arc::new(BlankProver), region: Some(region.into()), ..Environment::new(network) };
        let mut core = ClientCore::new(store, environment, rng.random(), START_TIME).unwrap();
        let chain = Chain::new(identity.secret.compute_commitment().into(), START_TIME - Duration::from_secs(120));
        core.adopt_identity(START_TIME, identity, 0).unwrap();
        let (costs, messages, connections, request_labels, link_positions, tasks, task_count) = Default::default();
        Self {
            time: START_TIME,
            core,
            rng,
            costs,
            region,
            chain,
            messages,
            connections,
            request_labels,
            link_positions,
            tasks,
            task_count,
            _home: home,
        }
    }

    /// The stores have `envelope` from now on. No open subscription delivers it.
    pub fn store_message(&mut self, envelope: selkie_protocol::Envelope) {
        self.messages.entry((envelope.epoch(), envelope.tag().prefix())).or_default().push(NETWORK.certify(envelope));
    }

    /// Runs until `end_time`, or until `is_done` holds.
    pub fn run_until(&mut self, end_time: Timestamp, mut is_done: impl FnMut(&mut ClientCore) -> bool) {
        loop {
            let start_time = Instant::now();
            let actions = Vec::from_iter(std::iter::from_fn(|| self.core.poll_action()));
            self.costs.core_time += start_time.elapsed();
            actions.into_iter().for_each(|action| self.run_action(action));
            if is_done(&mut self.core) {
                return;
            }
            let (deadline, task_time) = (self.core.get_deadline(), self.tasks.keys().next().map(|&(time, _)| time));
            match deadline.into_iter().chain(task_time).min().filter(|&time| time <= end_time) {
                Some(time) => self.time = time.max(self.time),
                None => return self.time = end_time,
            }
            if deadline.is_some_and(|deadline| deadline <= self.time) {
                self.core.handle_event(self.time, Event::Timeout);
            }
            while let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= self.time) {
                let task = entry.remove();
                self.run_task(task);
            }
        }
    }

    fn schedule(&mut self, time: Timestamp, task: Task) {
        self.task_count += 1;
        self.tasks.insert((time, self.task_count), task);
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::Connect(id, relay) => {
                let detour_ms =
                    get_round_trip_ms(self.region, &relay.region) - get_round_trip_ms(self.region, self.region);
                let delay = ACCESS_DELAY + Duration::from_millis(detour_ms.into()) / 2;
                let (deferred_frames, alarm_time, cancelled_ids, records) = Default::default();
                let connection =
                    Connection { proxy_id: relay.id, delay, deferred_frames, alarm_time, cancelled_ids, records };
                self.connections.insert(id, connection);
                *self.costs.bytes.entry("TLS").or_default() += HANDSHAKE_BYTES;
                let exporter = TlsExporter(self.rng.random());
                self.schedule(self.time + 4 * delay, Task::Phone(Event::Connected(id, exporter)));
            }
            Action::Send(id, frame) => {
                let label = match &frame.body {
                    Some(client_frame::Body::Forward(forward)) => match forward.kind() {
                        RequestKind::Subscribe => "subscriptions",
                        RequestKind::Read if forward.second_hop_id.is_some() => "reads with a second hop",
                        RequestKind::Read => "other reads",
                        _ => "tree",
                    },
                    Some(client_frame::Body::GetView(_)) => "views",
                    Some(client_frame::Body::Admit(_)) => "admissions",
                    _ => "other",
                };
                self.request_labels.insert(frame.request_id, label);
                let time = self.transmit(id, 0, label, frame.encoded_len());
                self.schedule(time, Task::Request(id, frame));
            }
            Action::Close(id) => _ = self.connections.remove(&id),
            Action::PrepareProof(id, witness) => {
                self.schedule(
                    self.time + PROVING_TIME,
                    Task::Phone(Event::ProofPrepared(id, BlankProver.prepare(&witness))),
                );
            }
        }
    }

    /// Counts a frame, and returns when it arrives.
    fn transmit(&mut self, id: ConnectionId, direction: usize, label: &'static str, frame_bytes: usize) -> Timestamp {
        let (connection, byte_count) = (self.connections.get_mut(&id).unwrap(), LENGTH_PREFIX_BYTES + frame_bytes);
        let (record_time, record_bytes) = &mut connection.records[direction];
        let previous_bytes = if std::mem::replace(record_time, self.time) == self.time { *record_bytes } else { 0 };
        *record_bytes = previous_bytes + byte_count;
        let record_count = record_bytes.div_ceil(MAX_RECORD_BYTES) - previous_bytes.div_ceil(MAX_RECORD_BYTES);
        *self.costs.bytes.entry(label).or_default() += byte_count;
        *self.costs.bytes.entry("TLS").or_default() += record_count * RECORD_OVERHEAD_BYTES;
        let position = &mut self.link_positions[direction];
        *position = (*position).max(self.time.0 as usize * ACCESS_BYTES_PER_MS) + byte_count;
        Timestamp((*position / ACCESS_BYTES_PER_MS) as u64) + connection.delay
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::Phone(event) => {
                let start_time = Instant::now();
                self.core.handle_event(self.time, event);
                self.costs.core_time += start_time.elapsed();
            }
            Task::Request(id, frame) => _ = self.handle_request(id, frame),
            Task::Reply(id, frame) => _ = self.send_frame(id, frame),
            Task::Alarm(id, time) => {
                if self.connections.get(&id).is_some_and(|connection| connection.alarm_time == time) {
                    self.send_frame(
                        id,
                        wire::ProxyFrame {
                            request_id: 0,
                            body: Some(proxy_frame::Body::Alert(wire::Alert::default())),
                        },
                    );
                }
            }
        }
    }

    fn send_frame(&mut self, id: ConnectionId, frame: wire::ProxyFrame) -> Option<()> {
        let connection =
            self.connections.get_mut(&id).filter(|other| !other.cancelled_ids.contains(&frame.request_id))?;
        let is_deferred = matches!(&frame.body, Some(proxy_frame::Body::Reply(reply)) if reply.is_deferrable);
        connection.deferred_frames.push(frame);
        for frame in if is_deferred { Vec::new() } else { std::mem::take(&mut connection.deferred_frames) } {
            let label = self.request_labels.get(&frame.request_id).copied().unwrap_or("other");
            let time = self.transmit(id, 1, label, frame.encoded_len());
            self.schedule(time, Task::Phone(Event::Frame(id, frame)));
        }
        Some(())
    }

    fn handle_request(&mut self, id: ConnectionId, frame: wire::ClientFrame) -> Option<()> {
        let (connection, request_id) = (self.connections.get_mut(&id)?, frame.request_id);
        let proxy_id = connection.proxy_id;
        let body = match frame.body? {
            client_frame::Body::GetView(request) => proxy_frame::Body::View(self.build_view(proxy_id, &request)),
            client_frame::Body::Admit(_) => proxy_frame::Body::Admitted(Default::default()),
            client_frame::Body::Keepalive(keepalive) => proxy_frame::Body::Keepalive(keepalive),
            client_frame::Body::Cancel(_) => return connection.cancelled_ids.insert(request_id).then_some(()),
            client_frame::Body::Alarm(alarm) => {
                connection.alarm_time = Timestamp(alarm.time_ms);
                return (alarm.time_ms > 0)
                    .then(|| self.schedule(Timestamp(alarm.time_ms), Task::Alarm(id, Timestamp(alarm.time_ms))));
            }
            client_frame::Body::Forward(forward) => {
                self.handle_forward(id, proxy_id, request_id, &forward);
                return None;
            }
            _ => return None,
        };
        self.send_frame(id, wire::ProxyFrame { request_id, body: Some(body) })
    }

    fn build_view(&mut self, proxy_id: RelayId, request: &wire::GetView) -> wire::View {
        self.chain.advance(&NETWORK, self.time);
        let measure = |region: &Region| wire::RegionRoundTrip {
            region: region.name.into(),
            round_trip_ms: get_round_trip_ms(get_region(proxy_id), region.name),
        };
        let is_known = request.directory_hash == NETWORK.directory.hash()[..];
        wire::View {
            time_ms: self.time.0,
            checkpoint: Some(self.chain.sign_head(&NETWORK)),
            directory: if is_known { Default::default() } else { NETWORK.directory.encoded().clone() },
            round_trips: REGIONS.iter().map(measure).collect(),
            ..Default::default()
        }
    }

    fn handle_forward(&mut self, id: ConnectionId, proxy_id: RelayId, request_id: u64, forward: &wire::Forward) {
        let target = RelayId(forward.relay_id);
        let path =
            Vec::from_iter([Some(proxy_id), forward.second_hop_id.map(RelayId), Some(target)].into_iter().flatten());
        let round_trip_ms = path.windows(2).map(|pair| get_round_trip_ms(get_region(pair[0]), get_region(pair[1])));
        let time = self.time.max(Timestamp(forward.release_time_ms))
            + Duration::from_millis(round_trip_ms.sum::<u32>().into());
        let (mut sealer, replies) = match forward.kind() {
            RequestKind::Read => {
                let (read, sealer) = self.open_forward(forward);
                (sealer, Vec::from_iter(self.answer_read(target, &read).into_iter().map(|body| (time, body))))
            }
            RequestKind::Subscribe => {
                let (request, sealer) = self.open_forward(forward);
                (sealer, self.answer_subscribe(target, time, &request))
            }
            RequestKind::Tree => {
                let (request, sealer) = self.open_forward(forward);
                self.chain.advance(&NETWORK, self.time);
                (sealer, vec![(time, reply::Body::Tree(self.chain.answer_request(&NETWORK, &request)))])
            }
            _ => return,
        };
        for (time, body) in replies {
            let is_last = !matches!(body, reply::Body::Delivery(_) | reply::Body::Subscribed(_));
            let is_deferrable = forward.release_time_ms != 0 && !matches!(body, reply::Body::Delivery(_));
            let reply = wire::SealedReply { ciphertext: sealer.seal_reply(body), is_last, is_deferrable };
            self.schedule(
                time,
                Task::Reply(id, wire::ProxyFrame { request_id, body: Some(proxy_frame::Body::Reply(reply)) }),
            );
        }
    }

    fn open_forward<T: Message + Default>(&mut self, forward: &wire::Forward) -> (T, ReplySealer) {
        open_request(RELAY_KEYS[&RelayId(forward.relay_id)], forward.kind(), &forward.sealed, &mut self.rng).unwrap()
    }

    fn list_messages(&self, key: (Epoch, TagPrefix)) -> &[CertifiedMessage] {
        self.messages.get(&key).map_or(&[], Vec::as_slice)
    }

    fn list_deliveries(&self, keys: &[(Epoch, TagPrefix)], known_ids: &[u8]) -> Vec<reply::Body> {
        let known_ids = MessageId::decode_list(known_ids).unwrap();
        let messages = keys.iter().flat_map(|&key| self.list_messages(key));
        let unknown = messages.filter(|message| !known_ids.contains(&message.envelope().id()));
        unknown.map(|message| reply::Body::Delivery(message.to_wire())).collect()
    }

    fn answer_read(&mut self, store_id: RelayId, read: &wire::Read) -> Vec<reply::Body> {
        self.costs.read_count += 1;
        let queries = read.decode_queries(store_id).unwrap();
        let (mut complete, mut prefix_indices, mut ids) = (vec![0; queries.len().div_ceil(8)], Vec::new(), Vec::new());
        for (index, &query) in queries.iter().enumerate() {
            if query.0 < self.time.first_unfrozen_epoch() {
                mark_prefix_complete(&mut complete, index);
            }
            ids.extend(self.list_messages(query).iter().map(|message| message.envelope().id()));
            prefix_indices.resize(ids.len(), index as u32);
        }
        let listing = wire::Listing {
            complete: complete.into(),
            prefix_indices,
            ids: MessageId::encode_list(ids),
            ..Default::default()
        };
        let mut replies = if read.ids_only { Vec::new() } else { self.list_deliveries(&queries, &read.known_ids) };
        replies.push(reply::Body::Listing(listing));
        replies
    }

    fn answer_subscribe(
        &self,
        target: RelayId,
        time: Timestamp,
        request: &wire::Subscribe,
    ) -> Vec<(Timestamp, reply::Body)> {
        let epoch = Epoch(request.epoch);
        let signature = InboxSignature::decode_optional(&request.inbox_signature).unwrap();
        let tags = Tag::decode_list(&request.tags).unwrap().into_iter();
        let tags = tags.chain(signature.map(|signature| signature.verify(epoch, target).unwrap()));
        let prefixes =
            TagPrefix::decode_list(&request.witness_prefixes).unwrap().into_iter().chain(tags.map(|tag| tag.prefix()));
        let keys = Vec::from_iter(prefixes.map(|prefix| (epoch, prefix)));
        let (mut replies, mut completion) = (Vec::new(), wire::EpochComplete::default());
        if request.witness_prefixes.is_empty() {
            replies.push((time, reply::Body::Subscribed(Default::default())));
            replies.extend(self.list_deliveries(&keys, &request.known_ids).into_iter().map(|body| (time, body)));
        } else {
            let list_ids =
                |&key| BTreeSet::from_iter(self.list_messages(key).iter().map(|message| message.envelope().id()));
            completion.digest = compute_epoch_digest(keys.iter().map(list_ids).map(hash_message_ids));
        }
        replies.push((time.max(epoch.freeze_time() + COMPLETION_DELAY), reply::Body::EpochComplete(completion)));
        replies
    }
}
