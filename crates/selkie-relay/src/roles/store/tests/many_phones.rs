//! What the fanout, witness and store of one relay among 1,000 cost with 1.1 million phones, without sockets and proxy.
//! The test plays the other relays. The figures are in `journal/inboxes.md`:
//! `cargo test --release -p selkie-relay --lib many_phones -- --ignored --nocapture`

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use prost::Message;
use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, store_message, store_request, store_response};
use selkie_protocol::{
    Envelope, Epoch, InboxKey, InboxSignature, RelayId, RequestKind, Tag, TagPrefix, Timestamp, get_size_class,
    seal_request,
};
use selkie_rln::Nullifier;
use selkie_storage::Storage;

use crate::harness::{FirstByteVerifier, create_setup};
use crate::roles::shared::stores::wrap_store_message;
use crate::roles::store::write::notifier::wrap_fanout_message;
use crate::test_cluster::EPOCH;
use crate::{Action, Event, Now, Relay, Services};

const RELAY_COUNT: usize = 1000;
const UNREACHABLE_COUNT: usize = 10;
const PHONE_COUNT: usize = 1100;
const GROUP_COUNT: usize = 16;
/// Only relays of the hubs are fanouts, and each in every second epoch. The measured relay is one of them.
const FANOUT_COUNT: usize = 220;
const FANOUT_PHONE_COUNT: usize = PHONE_COUNT * RELAY_COUNT / FANOUT_COUNT;
const STORED_MESSAGES_PER_S: usize = 30 * 7;
/// Three returns per second and relay, with the absences of `evening.toml`.
const INBOX_READS_PER_S: usize = 125;
const CHANNEL_READS_PER_S: usize = 450;
const ROUND: Duration = Duration::from_millis(10);
const ROUND_TRIP: Duration = Duration::from_millis(100);
const WARM_UP_EPOCHS: u64 = 2;
const MEASURED_EPOCHS: u64 = 4;

struct Bench {
    network: TestNetwork,
    relay: Relay,
    services: Services,
    rng: ChaCha12Rng,
    now: Now,
    peers: Vec<RelayId>,
    /// The relay's groups of stores, and the number of all.
    group_ids: (Vec<u64>, u64),
    inboxes: Vec<InboxKey>,
    answers: VecDeque<(Duration, &'static str, Event)>,
    durations: BTreeMap<&'static str, Duration>,
    sent_bytes: usize,
}

fn wrap_frame(peer: RelayId, body: Body) -> Event {
    Event::Frame(peer, wire::PeerFrame { body: Some(body) })
}

fn read_resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() / 1000
}

impl Bench {
    /// Returns how many of `count` events, which are spread over the `seconds` after the start of `epoch`, are due now.
    fn draw_count(&mut self, count: usize, epoch: Epoch, seconds: std::ops::Range<i64>) -> usize {
        let offset_ms = self.now.wall_time.0 as i64 - epoch.start_time().0 as i64;
        let mean = count as f64 * ROUND.as_secs_f64() / (seconds.end - seconds.start) as f64;
        if seconds.contains(&offset_ms.div_euclid(1000)) { (mean + self.rng.random::<f64>()) as usize } else { 0 }
    }

    fn draw_peer(&mut self) -> RelayId {
        *self.peers.choose(&mut self.rng).unwrap()
    }

    /// Each epoch has 40,000 of them.
    fn draw_stored_prefix(&mut self, epoch: Epoch) -> TagPrefix {
        let (group_ids, group_count) = &self.group_ids;
        let row = (self.rng.random_range(..40_000 / group_ids.len() as u64) + (epoch.0 << 20))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((row >> 12) * group_count + group_ids.choose(&mut self.rng).unwrap()).to_le_bytes().into()
    }

    fn draw_stored_prefixes(&mut self, epoch: Epoch, count: usize) -> bytes::Bytes {
        TagPrefix::encode_list((0..count).map(|_| self.draw_stored_prefix(epoch)))
    }

    fn sign_inboxes(&mut self, epoch: Epoch, relay_id: RelayId, count: usize) -> bytes::Bytes {
        let sign = |_| self.inboxes.choose(&mut self.rng).unwrap().sign_request(epoch, relay_id);
        InboxSignature::encode_list(&Vec::from_iter((0..count).map(sign)))
    }

    fn seal(&mut self, kind: RequestKind, request: &impl Message) -> Event {
        let (sealed, _) =
            seal_request(&self.network.relay_keys[0].sealing_key(), kind, request, &mut self.rng).unwrap();
        let open = wire::StreamOpen { stream_id: self.rng.random(), kind: kind.into(), sealed, ..Default::default() };
        wrap_frame(self.draw_peer(), Body::StreamOpen(open))
    }

    fn draw_events(&mut self, epoch: Epoch, events: &mut Vec<(&'static str, Event)>) {
        let own_id = self.network.relay_keys[0].relay_id();
        let fanout_count = self.draw_count(FANOUT_PHONE_COUNT * (epoch.0 % 2) as usize, epoch, -30..-8);
        for index in 0..fanout_count + self.draw_count(PHONE_COUNT, epoch, 20..80) {
            let tags = Vec::from_iter((0..GROUP_COUNT).map(|_| Tag::from(self.rng.random::<[u8; Tag::BYTES]>())));
            let mut request = wire::Subscribe {
                epoch: epoch.0,
                inbox_signature: self.sign_inboxes(epoch, own_id, 1),
                ..Default::default()
            };
            match index < fanout_count {
                true => request.tags = Tag::encode_list(tags),
                false => request.witness_prefixes = TagPrefix::encode_list(tags.iter().map(Tag::prefix)),
            }
            events.push(("other", self.seal(RequestKind::Subscribe, &request)));
        }
        // Each fanout sends three batches.
        for _ in 0..self.draw_count(3 * FANOUT_COUNT, epoch, -30..-8) {
            let (fanout, inbox_count) = (self.draw_peer(), 7 * FANOUT_PHONE_COUNT / RELAY_COUNT / 3);
            let (prefixes, inbox_signatures) = (
                self.draw_stored_prefixes(epoch, GROUP_COUNT * inbox_count),
                self.sign_inboxes(epoch, fanout, inbox_count),
            );
            let request = wire::RegisterPrefixes { epoch: epoch.0, prefixes, inbox_signatures, ..Default::default() };
            events.push((
                "registrations",
                wrap_frame(fanout, wrap_store_message(store_message::Body::Register(request))),
            ));
        }
        // Two fanouts or witnesses list each tag at two stores.
        for _ in 0..self.draw_count(PHONE_COUNT, epoch, 95..98) {
            let (fanout, list) = (self.draw_peer(), self.draw_stored_prefixes(epoch, 4 * GROUP_COUNT));
            let body =
                Some(store_request::Body::ListPrefixes(wire::ListPrefixes { prefixes: list, ..Default::default() }));
            let request = wire::StoreRequest {
                epoch: epoch.0,
                body,
                inbox_signatures: self.sign_inboxes(epoch, fanout, 4),
                ..Default::default()
            };
            events.push(("other", wrap_frame(fanout, wrap_store_message(store_message::Body::FanoutRequest(request)))));
        }
        for _ in 0..self.draw_count(60 * INBOX_READS_PER_S, epoch, 100..160) {
            let signature = self.inboxes.choose(&mut self.rng).unwrap().sign_request(epoch, own_id);
            events.push(("other", self.seal(RequestKind::Read, &wire::Read::for_inbox(epoch, &signature))));
        }
        for _ in 0..self.draw_count(60 * CHANNEL_READS_PER_S, epoch, 100..160) {
            let read = wire::Read::for_channels([(); 4].map(|()| (epoch, self.draw_stored_prefix(epoch))));
            events.push(("other", self.seal(RequestKind::Read, &read)));
        }
        for _ in 0..self.draw_count(60 * STORED_MESSAGES_PER_S, epoch, 0..60) {
            let tag = Tag::from_bytes(&[*self.draw_stored_prefix(epoch).as_bytes(), [0; 8]].concat()).unwrap();
            let nullifier = Nullifier::from_bytes(&[&self.rng.random::<[u8; 31]>()[..], &[1]].concat()).unwrap();
            let envelope = Envelope::new(epoch, tag, vec![0; get_size_class(1).unwrap()].into(), nullifier).unwrap();
            let entry_store = self.network.roster().get_stores(tag.prefix()).ids().find(|&id| id != own_id).unwrap();
            let write = wire::Write {
                message: Some(self.network.certify(envelope).to_wire()),
                entry_store: entry_store.0,
                attester: None,
            };
            events.push(("writes", wrap_frame(entry_store, Body::Write(write))));
        }
    }

    fn answer_frame(&mut self, peer: RelayId, body: Body) -> Option<(&'static str, Event)> {
        match body {
            Body::Ping(ping) => {
                let pong =
                    wire::Heartbeat { time_ms: self.now.wall_time.0, is_clock_checked: true, is_storing: true, ..ping };
                Some(("other", wrap_frame(peer, Body::Pong(pong))))
            }
            Body::Store(wire::StoreMessage { body: Some(store_message::Body::FanoutRequest(request)) }) => {
                let page = wire::PrefixPage { complete: vec![u8::MAX; 1024].into(), ..Default::default() };
                let response = wire::StoreResponse {
                    request_id: request.request_id,
                    body: Some(store_response::Body::PrefixPage(page)),
                };
                Some(("pages", wrap_frame(peer, wrap_fanout_message(fanout_message::Body::Response(response)))))
            }
            _ => None,
        }
    }

    fn measure<T>(&mut self, label: &'static str, work: impl FnOnce(&mut Self) -> T) -> T {
        let start_time = Instant::now();
        let result = work(self);
        *self.durations.entry(label).or_default() += start_time.elapsed();
        result
    }

    /// Returns the longest time for which the event loop was busy. As in the runtime, each task's end starts a flush.
    fn run_round(&mut self, mut events: Vec<(&'static str, Event)>) -> Duration {
        while let Some((_, label, event)) = self.answers.pop_front_if(|answer| answer.0 <= self.now.uptime) {
            events.push((label, event));
        }
        let mut max_duration = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            for (label, event) in events.drain(..) {
                self.measure(label, |bench| bench.relay.handle_event(bench.now, event));
            }
            self.measure("flushes", |bench| bench.relay.flush(bench.now));
            max_duration = max_duration.max(start_time.elapsed());
            while let Some(action) = self.relay.poll_action() {
                match action {
                    Action::Spawn(_, task) => events
                        .push(("completions", Event::Completed(self.measure("tasks", |bench| task(&bench.services))))),
                    Action::Send(peer, wire::PeerFrame { body: Some(body) }) => {
                        self.sent_bytes += body.encoded_len();
                        let answer = self.answer_frame(peer, body);
                        self.answers.extend(answer.map(|(label, event)| (self.now.uptime + ROUND_TRIP, label, event)));
                    }
                    _ => {}
                }
            }
            if events.is_empty() && self.relay.poll_timeout() > self.now.uptime {
                return max_duration;
            }
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_fanout_witness_and_store_among_1000_relays() {
    let network = TestNetwork::with_edit(RELAY_COUNT, |file| file.first_epoch = EPOCH.0 - 1);
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha12Rng::seed_from_u64(1));
    let storage = Storage::open(directory.path()).unwrap();
    let now = Now { uptime: Duration::ZERO, wall_time: Timestamp(EPOCH.start_time().0 - 40_000) };
    let (own_id, roster) = (network.relay_keys[0].relay_id(), network.roster().clone());
    let mut bench = Bench {
        relay: Relay::new(create_setup(&network, 0, 1), &storage, now).unwrap(),
        services: Services { storage, verifier: Box::new(FirstByteVerifier(1)) },
        peers: network.list_relay_ids().skip(1 + UNREACHABLE_COUNT).collect(),
        group_ids: (
            roster.list_store_groups_of(own_id).map(|group| group.id().into()).collect(),
            roster.list_store_groups().len() as u64,
        ),
        inboxes: (0..100_000).map(|_| InboxKey::generate(&mut rng)).collect(),
        answers: VecDeque::new(),
        durations: BTreeMap::new(),
        sent_bytes: 0,
        network,
        rng,
        now,
    };
    let snapshot = Event::Frame(own_id, bench.network.make_snapshot(&bench.network.directory));
    let links = bench.peers.iter().map(|&peer| Event::LinkUp(peer));
    bench.run_round([snapshot].into_iter().chain(links).map(|event| ("other", event)).collect());

    let [start_time, end_time] =
        [WARM_UP_EPOCHS, WARM_UP_EPOCHS + MEASURED_EPOCHS].map(|count| Epoch(EPOCH.0 + count).start_time());
    let (initial_mb, mut peak_mb, mut rounds) = (read_resident_mb(), 0, Vec::new());
    while bench.now.wall_time < end_time {
        bench.now = Now { uptime: bench.now.uptime + ROUND, wall_time: bench.now.wall_time + ROUND };
        let mut events = Vec::new();
        EPOCH.through(bench.now.wall_time.epoch().next()).for_each(|epoch| bench.draw_events(epoch, &mut events));
        rounds.push((bench.run_round(events), bench.now.wall_time.0 % 60_000));
        if bench.now.wall_time == start_time {
            (bench.durations, bench.sent_bytes, rounds) = Default::default();
        } else if bench.now.wall_time.0.is_multiple_of(1000) {
            peak_mb = peak_mb.max(read_resident_mb());
        }
    }
    let seconds = end_time.duration_since(start_time).as_secs_f64();
    let cores =
        BTreeMap::from_iter(bench.durations.iter().map(|(label, duration)| (label, duration.as_secs_f64() / seconds)));
    println!("{:.3} cores: {cores:.4?}", cores.values().sum::<f64>());
    println!(
        "{} MB more than at the start, {:.2} Mbit/s of frames",
        peak_mb - initial_mb,
        bench.sent_bytes as f64 * 8e-6 / seconds
    );
    rounds.sort_unstable_by(|left, right| right.cmp(left));
    println!("the longest rounds, with their millisecond of the epoch: {:.1?}", &rounds[..12]);
    let link_duration = bench.run_round(vec![("other", Event::LinkUp(bench.network.relay_keys[1].relay_id()))]);
    println!("a new link: {link_duration:.1?}");
    let counters = bench.relay.get_counters();
    assert!(
        counters.stored_messages > 0 && counters.rejections.iter().all(|(_, &count)| count == 0),
        "{:?}",
        counters.rejections
    );
}
