//! Everything behind the phone's connections, as one scripted state machine that records what it is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_client::ConnectionId;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply};
use selkie_protocol::{
    Envelope, Epoch, Group, MessageId, Rejection, RejectionCode, RelayId, ReplySealer, RequestKind, Tag, TagPrefix,
    Timestamp, WRITE_QUORUM, compute_epoch_digest, hash_message_ids, open_request,
};
use selkie_rln::MerkleRoot;

use crate::chain::Chain;

/// After an epoch's seal, stores and fanouts take this long to be complete.
const COMPLETION_DELAY: Duration = Duration::from_secs(5);
/// Messages in one reply to a Read.
const PAGE_MESSAGES: usize = 40;
/// Ids in one reply to a Read.
const PAGE_IDS: usize = 8192;

pub type StreamId = (ConnectionId, u64);

/// How a coordinator treats a valid message.
#[derive(Clone, Copy)]
pub enum Verdict {
    Accept,
    Refuse(RejectionCode),
    /// Accepts the smallest size class, and has no room for the others.
    AcceptTexts,
    StoreWithoutAnswer,
    /// Claims acceptance with three receipts, and stores nothing.
    ForgeAcceptance,
    /// Returns the receipt of one store, and stores nothing.
    SignAlone,
}

/// A request, with the two relays that saw parts of it.
pub struct Seen<T> {
    pub time: Timestamp,
    pub proxy: RelayId,
    pub target: RelayId,
    pub content: T,
}

struct Stream {
    target: RelayId,
    sealer: ReplySealer,
    is_held: bool,
    /// A witness has no tags.
    subscription: Option<(Epoch, Vec<Tag>)>,
    witness_prefixes: Vec<TagPrefix>,
}

pub struct Relays {
    pub test: TestNetwork,
    pub chain: Chain,
    /// Down, and known to be.
    pub dead: BTreeSet<RelayId>,
    /// Silent, and not detected.
    pub paused: BTreeSet<RelayId>,
    /// Relays that claim, as stores, fanouts and witnesses, that every epoch is complete and empty.
    pub hiding: BTreeSet<RelayId>,
    /// Replaces the views of one proxy.
    pub false_view: Option<(RelayId, wire::View)>,
    /// A proxy that forwards every request, and replaces each sealed reply with a refusal or, for `None`, drops it.
    pub withholding_proxy: Option<(RelayId, Option<RejectionCode>)>,
    /// While set, no store or fanout is complete for any epoch.
    pub is_completion_blocked: bool,
    /// The verdicts of the next publishes, last first. Then comes `default_verdict`.
    pub verdicts: Vec<Verdict>,
    pub default_verdict: Verdict,
    pub stale_root: Option<MerkleRoot>,
    pub publishes: Vec<Seen<(Envelope, MerkleRoot)>>,
    pub subscribes: Vec<Seen<wire::Subscribe>>,
    pub witness_requests: Vec<Seen<wire::Subscribe>>,
    pub reads: Vec<Seen<wire::Read>>,
    pub tree_requests: Vec<Seen<wire::GetTree>>,
    pub low_priority_count: usize,
    /// Those of low priority that are no hedges.
    pub retry_count: usize,
    pub proxies: BTreeMap<ConnectionId, RelayId>,
    pub output: Vec<(ConnectionId, wire::ProxyFrame)>,
    stored: BTreeMap<(Epoch, TagPrefix), Vec<(MessageId, wire::CertifiedEnvelope)>>,
    streams: BTreeMap<StreamId, Stream>,
    held: BTreeMap<StreamId, wire::Forward>,
    deferred: Vec<(ConnectionId, wire::ProxyFrame)>,
    rng: StdRng,
}

impl Relays {
    pub fn new(test: TestNetwork, chain: Chain) -> Self {
        let (dead, paused, hiding, verdicts, publishes, subscribes, reads) = Default::default();
        let (proxies, output, stored, streams, held, deferred) = Default::default();
        Self {
            test,
            chain,
            dead,
            paused,
            hiding,
            false_view: None,
            withholding_proxy: None,
            is_completion_blocked: false,
            verdicts,
            default_verdict: Verdict::Accept,
            stale_root: None,
            publishes,
            subscribes,
            witness_requests: Vec::new(),
            reads,
            tree_requests: Vec::new(),
            low_priority_count: 0,
            retry_count: 0,
            proxies,
            output,
            stored,
            streams,
            held,
            deferred,
            rng: StdRng::seed_from_u64(0),
        }
    }

    pub fn handle_frame(&mut self, now: Timestamp, connection_id: ConnectionId, frame: wire::ClientFrame) {
        if self.proxies.get(&connection_id).is_none_or(|proxy| self.paused.contains(proxy)) {
            return;
        }
        self.chain.advance(&self.test, now);
        let id = (connection_id, frame.request_id);
        match frame.body.unwrap() {
            client_frame::Body::GetView(_) => {
                self.send_body(id, proxy_frame::Body::View(self.build_view(now, self.proxies[&connection_id])))
            }
            client_frame::Body::Admit(_) => self.send_body(id, proxy_frame::Body::Admitted(wire::Admitted {})),
            client_frame::Body::Keepalive(keepalive) => self.send_body(id, proxy_frame::Body::Keepalive(keepalive)),
            client_frame::Body::Watch(_) => {}
            client_frame::Body::Cancel(_) => drop((self.held.remove(&id), self.streams.remove(&id))),
            client_frame::Body::Forward(forward) if forward.release_time_ms > now.0 => {
                drop(self.held.insert(id, forward))
            }
            client_frame::Body::Forward(forward) => self.forward_request(now, id, &forward),
            _ => panic!("a phone sends no operator's request"),
        }
    }

    /// Releases held requests and completes epochs.
    pub fn handle_tick(&mut self, now: Timestamp) {
        for (id, forward) in self.held.extract_if(.., |_, forward| forward.release_time_ms <= now.0).collect::<Vec<_>>()
        {
            self.forward_request(now, id, &forward);
        }
        for id in self.select_streams(|stream| {
            stream.subscription.as_ref().is_some_and(|&(epoch, _)| self.is_complete(now, epoch))
        }) {
            self.send_reply(id, reply::Body::EpochComplete(wire::EpochComplete { digest: self.compute_digest(id) }));
        }
    }

    fn compute_digest(&self, id: StreamId) -> bytes::Bytes {
        let Stream { target, subscription, witness_prefixes, .. } = &self.streams[&id];
        let hash_prefix = |&prefix| {
            let messages = self.list_visible(*target, (subscription.as_ref().unwrap().0, prefix));
            hash_message_ids(BTreeSet::from_iter(messages.into_iter().map(|(message_id, _)| message_id)))
        };
        if witness_prefixes.is_empty() {
            Default::default()
        } else {
            compute_epoch_digest(witness_prefixes.iter().map(hash_prefix))
        }
    }

    /// Returns the stored messages of `key`, unless `relay_id` hides them.
    fn list_visible(&self, relay_id: RelayId, key: (Epoch, TagPrefix)) -> Vec<(MessageId, wire::CertifiedEnvelope)> {
        self.stored.get(&key).filter(|_| !self.hiding.contains(&relay_id)).cloned().unwrap_or_default()
    }

    pub fn close_connection(&mut self, connection_id: ConnectionId) {
        self.proxies.remove(&connection_id);
        self.held.retain(|id, _| id.0 != connection_id);
        self.streams.retain(|id, _| id.0 != connection_id);
    }

    /// Marks `relay_id` as dead, and ends the streams to it.
    pub fn kill_relay(&mut self, relay_id: RelayId) {
        self.dead.insert(relay_id);
        for id in self.select_streams(|stream| stream.target == relay_id) {
            self.refuse_request(id, RejectionCode::Unreachable);
        }
    }

    /// Stores `message`, and pushes it to its subscribers unless `is_pushed` is false.
    pub fn store_message(&mut self, message: wire::CertifiedEnvelope, is_pushed: bool) {
        let envelope = Envelope::from_wire(message.envelope.clone()).unwrap();
        let is_subscriber =
            |(epoch, tags): &(Epoch, Vec<Tag>)| *epoch == envelope.epoch() && tags.contains(&envelope.tag());
        let is_pushed = |stream: &Stream| is_pushed && !self.hiding.contains(&stream.target);
        for id in
            self.select_streams(|stream| is_pushed(stream) && stream.subscription.as_ref().is_some_and(is_subscriber))
        {
            self.send_reply(id, reply::Body::Delivery(message.clone()));
        }
        self.stored.entry((envelope.epoch(), envelope.tag().prefix())).or_default().push((envelope.id(), message));
    }

    /// Sends `message` on every subscription, and stores nothing.
    pub fn push_everywhere(&mut self, message: &wire::CertifiedEnvelope) {
        for id in self.select_streams(|stream| stream.subscription.is_some() && stream.witness_prefixes.is_empty()) {
            self.send_reply(id, reply::Body::Delivery(message.clone()));
        }
    }

    fn select_streams(&self, is_selected: impl Fn(&Stream) -> bool) -> Vec<StreamId> {
        self.streams.iter().filter(|(_, stream)| is_selected(stream)).map(|(&id, _)| id).collect()
    }

    fn is_complete(&self, now: Timestamp, epoch: Epoch) -> bool {
        !self.is_completion_blocked && now >= epoch.seal_time() + COMPLETION_DELAY
    }

    pub fn build_view(&self, now: Timestamp, proxy: RelayId) -> wire::View {
        if let Some((_, view)) = self.false_view.as_ref().filter(|(liar, _)| *liar == proxy) {
            return view.clone();
        }
        let measure = |index| wire::RegionRoundTrip { region: format!("region-{index}"), round_trip_ms: 100 };
        wire::View {
            time_ms: now.0,
            checkpoint: Some(self.chain.sign_head(&self.test)),
            unreachable_relays: self.dead.iter().map(|relay_id| relay_id.0).collect(),
            round_trips: (0..3).map(measure).collect(),
            ..Default::default()
        }
    }

    fn forward_request(&mut self, now: Timestamp, id: StreamId, forward: &wire::Forward) {
        let target = RelayId(forward.relay_id);
        if self.dead.contains(&target) {
            return self.refuse_request(id, RejectionCode::Unreachable);
        }
        if self.paused.contains(&target) || self.paused.contains(&self.proxies[&id.0]) {
            return;
        }
        match forward.kind() {
            RequestKind::Publish => {
                self.low_priority_count += usize::from(forward.is_low_priority);
                self.retry_count += usize::from(forward.is_retry);
                let seen = self.open_stream(now, id, forward);
                self.handle_publish(id, seen);
            }
            RequestKind::Subscribe => {
                let seen = self.open_stream(now, id, forward);
                self.handle_subscribe(id, seen);
            }
            RequestKind::Read => {
                let seen = self.open_stream(now, id, forward);
                self.handle_read(id, seen);
            }
            _ => {
                let seen = self.open_stream(now, id, forward);
                self.send_reply(id, reply::Body::Tree(self.chain.answer_request(&self.test, &seen.content)));
                self.tree_requests.push(seen);
            }
        }
    }

    fn open_stream<T: prost::Message + Default>(
        &mut self,
        time: Timestamp,
        id: StreamId,
        forward: &wire::Forward,
    ) -> Seen<T> {
        let target = RelayId(forward.relay_id);
        let (content, sealer) =
            open_request(self.test.get_keys(target), forward.kind(), &forward.sealed, &mut self.rng).unwrap();
        self.streams.insert(
            id,
            Stream {
                target,
                sealer,
                is_held: forward.release_time_ms > 0,
                subscription: None,
                witness_prefixes: Vec::new(),
            },
        );
        Seen { time, proxy: self.proxies[&id.0], target, content }
    }

    fn handle_publish(&mut self, id: StreamId, Seen { time, proxy, target, content }: Seen<wire::Publish>) {
        let envelope = Envelope::from_wire(content.envelope).unwrap();
        let root = MerkleRoot::from_bytes(&content.proof.unwrap().root).unwrap();
        let is_second_share = |seen: &Seen<(Envelope, _)>| {
            seen.content.0.ballot().nullifier == envelope.ballot().nullifier && seen.content.0 != envelope
        };
        assert!(!self.publishes.iter().any(is_second_share), "the phone has revealed its secret");
        self.publishes.push(Seen { time, proxy, target, content: (envelope.clone(), root) });

        if let Err(rejection) = envelope.epoch().check_within(&time.open_epochs()) {
            return self.send_reply(id, reply::Body::Refusal(rejection.into()));
        }
        let roster = self.test.roster().clone();
        let (validators, stores) =
            (roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix()));
        let count_live = |group: Group| group.ids().filter(|id| !self.dead.contains(id)).count();
        let store_count = count_live(stores).min(WRITE_QUORUM);
        let has_quorums = count_live(validators) >= validators.vote_quorum() && store_count > 0;
        let verdict = if has_quorums {
            self.verdicts.pop().unwrap_or(self.default_verdict)
        } else {
            Verdict::Refuse(RejectionCode::NoQuorum)
        };
        let verdict = match verdict {
            _ if self.stale_root == Some(root) => Verdict::Refuse(RejectionCode::StaleRoot),
            Verdict::AcceptTexts if envelope.payload().len() > 1024 => Verdict::Refuse(RejectionCode::StorageFull),
            verdict => verdict,
        };
        if matches!(verdict, Verdict::Accept | Verdict::AcceptTexts | Verdict::StoreWithoutAnswer) {
            self.store_message(self.test.certify(envelope.clone()).to_wire(), true);
        }
        let receipt_count = match verdict {
            Verdict::Refuse(code) => {
                return self.send_reply(id, reply::Body::Refusal(Rejection::new(code, "scripted").into()));
            }
            Verdict::StoreWithoutAnswer => return,
            Verdict::Accept | Verdict::AcceptTexts => store_count,
            Verdict::SignAlone => 1,
            Verdict::ForgeAcceptance => WRITE_QUORUM - 1,
        };
        let accepted = self.test.sign_receipts(&envelope, receipt_count);
        if receipt_count == WRITE_QUORUM || matches!(verdict, Verdict::ForgeAcceptance) {
            self.send_reply(id, reply::Body::Accepted(accepted));
        } else {
            self.send_reply(id, reply::Body::PartlyStored(wire::PartlyStored { receipts: accepted.receipts }));
        }
    }

    fn handle_subscribe(&mut self, id: StreamId, seen: Seen<wire::Subscribe>) {
        let (epoch, tags) = (Epoch(seen.content.epoch), Tag::decode_list(&seen.content.tags).unwrap());
        if let Err(rejection) = epoch.check_within(&(Epoch(0)..=seen.time.epoch().next())) {
            return self.send_reply(id, reply::Body::Refusal(rejection.into()));
        }
        if !seen.content.witness_prefixes.is_empty() {
            let stream = self.streams.get_mut(&id).unwrap();
            stream.witness_prefixes = TagPrefix::decode_list(&seen.content.witness_prefixes).unwrap();
            stream.subscription = Some((epoch, tags));
            return self.witness_requests.push(seen);
        }
        self.send_reply(id, reply::Body::Subscribed(wire::Subscribed {}));
        let known_ids = MessageId::decode_list(&seen.content.known_ids).unwrap();
        tags.iter().for_each(|tag| self.deliver_stored(id, (epoch, tag.prefix()), &known_ids));
        self.streams.get_mut(&id).unwrap().subscription = Some((epoch, tags));
        self.subscribes.push(seen);
    }

    fn handle_read(&mut self, id: StreamId, seen: Seen<wire::Read>) {
        let known_ids = BTreeSet::from_iter(MessageId::decode_list(&seen.content.known_ids).unwrap());
        let list_keys = |query: &wire::EpochQuery| {
            let epoch = Epoch(query.epoch);
            TagPrefix::decode_list(&query.prefixes).unwrap().into_iter().map(move |prefix| (epoch, prefix))
        };
        let keys: Vec<_> = seen.content.queries.iter().flat_map(list_keys).collect();
        let (mut listing, mut complete) = (wire::Listing::default(), vec![0; keys.len().div_ceil(8)]);
        let (mut ids, mut message_count) = (Vec::new(), 0);
        let mut first_position = seen.content.cursor.first_chunk().map_or(0, |bytes| usize::from_le_bytes(*bytes));
        'prefixes: for (index, &(epoch, prefix)) in keys.iter().enumerate() {
            assert!(self.test.roster().get_stores(prefix).contains(seen.target), "the prefix is another store's");
            let messages = self.list_visible(seen.target, (epoch, prefix)).into_iter().enumerate();
            for (position, (message_id, message)) in messages.skip(std::mem::take(&mut first_position)) {
                if message_count == PAGE_MESSAGES || ids.len() == PAGE_IDS {
                    (listing.truncated, listing.next_prefix_index) = (true, index as u32);
                    listing.cursor = position.to_le_bytes().to_vec().into();
                    break 'prefixes;
                }
                ids.push(message_id);
                listing.prefix_indices.push(index as u32);
                if !seen.content.ids_only && !known_ids.contains(&message_id) {
                    self.send_reply(id, reply::Body::Delivery(message));
                    message_count += 1;
                }
            }
            complete[index / 8] |= u8::from(self.is_complete(seen.time, epoch)) << (index % 8);
        }
        let ids = MessageId::encode_list(ids);
        self.send_reply(id, reply::Body::Listing(wire::Listing { complete: complete.into(), ids, ..listing }));
        self.reads.push(seen);
    }

    fn deliver_stored(&mut self, id: StreamId, key: (Epoch, TagPrefix), known_ids: &[MessageId]) {
        let messages = self.list_visible(self.streams[&id].target, key);
        let unknown = messages.into_iter().filter(|(message_id, _)| !known_ids.contains(message_id));
        unknown.for_each(|(_, message)| self.send_reply(id, reply::Body::Delivery(message)));
    }

    fn refuse_request(&mut self, id: StreamId, code: RejectionCode) {
        self.streams.remove(&id);
        self.send_body(id, proxy_frame::Body::Refusal(Rejection::new(code, "scripted").into()));
    }

    fn send_reply(&mut self, id: StreamId, body: reply::Body) {
        let stream = self.streams.get_mut(&id).unwrap();
        let is_last = !matches!(body, reply::Body::Subscribed(_) | reply::Body::Delivery(_));
        let is_deferrable =
            stream.is_held && matches!(body, reply::Body::Subscribed(_) | reply::Body::EpochComplete(_));
        let body = proxy_frame::Body::Reply(wire::SealedReply {
            ciphertext: stream.sealer.seal_reply(body),
            is_last,
            is_deferrable,
        });
        if is_last {
            self.streams.remove(&id);
        }
        if let Some((_, code)) = self.withholding_proxy.filter(|(liar, _)| *liar == self.proxies[&id.0]) {
            let refusal = code.map(|code| proxy_frame::Body::Refusal(Rejection::new(code, "scripted").into()));
            return refusal.into_iter().for_each(|refusal| self.send_body(id, refusal));
        }
        match is_deferrable {
            true => self.deferred.push((id.0, wire::ProxyFrame { request_id: id.1, body: Some(body) })),
            false => self.send_body(id, body),
        }
    }

    pub fn send_deferred(&mut self, connection_id: ConnectionId) {
        self.output.extend(self.deferred.extract_if(.., |(id, _)| *id == connection_id));
    }

    fn send_body(&mut self, (connection_id, request_id): StreamId, body: proxy_frame::Body) {
        if !self.paused.contains(&self.proxies[&connection_id]) {
            self.send_deferred(connection_id);
            self.output.push((connection_id, wire::ProxyFrame { request_id, body: Some(body) }));
        }
    }
}
