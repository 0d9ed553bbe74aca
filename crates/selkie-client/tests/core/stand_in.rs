//! A stand-in for honest relays, whose idle time costs nothing and whose answers have no jitter. It serves the tests that
//! would take real relays minutes or hours, and those that assert the exact time of an acceptance or a completion.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_client::ConnectionId;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply, stream_reply};
use selkie_protocol::{
    Envelope, Epoch, Group, MessageId, Rejection, RejectionCode, RelayId, ReplySealer, RequestKind, Tag, TagPrefix,
    Timestamp, WRITE_QUORUM, compute_epoch_digest, hash_message_ids, open_request,
};

use crate::backend::{Backend, Input, Output, StreamFrame};

/// After an epoch's freeze, stores and fanouts take this long to be complete.
const COMPLETION_DELAY: Duration = Duration::from_secs(5);
/// Messages in one reply to a Read.
const PAGE_MESSAGES: usize = 40;
/// Ids in one reply to a Read.
const PAGE_IDS: usize = 8192;

/// A request, with its state at the proxy and at the target.
struct Stream {
    connection_id: ConnectionId,
    request_id: u64,
    target: RelayId,
    is_held: bool,
    sealer: Option<ReplySealer>,
    subscription: Option<wire::Subscribe>,
}

pub struct StandIn {
    test: Arc<TestNetwork>,
    time: Timestamp,
    proxies: BTreeMap<ConnectionId, RelayId>,
    dead: BTreeSet<RelayId>,
    stored: BTreeMap<(Epoch, TagPrefix), Vec<(MessageId, wire::CertifiedEnvelope)>>,
    streams: BTreeMap<u64, Stream>,
    stream_count: u64,
    /// The requests that have not left their proxy, by stream id.
    held: BTreeMap<u64, wire::Forward>,
    deferred: Vec<(ConnectionId, wire::ProxyFrame)>,
    outputs: Vec<Output>,
}

impl Backend for StandIn {
    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Connect(connection_id, proxy) => _ = self.proxies.insert(connection_id, proxy),
            Input::Frame(connection_id, frame) => self.handle_frame(connection_id, frame),
            Input::Close(connection_id) => {
                self.streams.retain(|_, stream| stream.connection_id != connection_id);
                self.deferred.retain(|(id, _)| *id != connection_id);
            }
            Input::Expire(connection_id) => {
                self.send_deferred(connection_id);
                self.outputs.push(Output::Phone(connection_id, None));
            }
            Input::Stream(frame) => match frame.body {
                Body::StreamOpen(open) if self.streams.contains_key(&open.stream_id) => self.handle_request(&open),
                Body::StreamReply(reply) => self.pass_reply(reply),
                _ => {}
            },
            Input::Store(message) => self.store_message(message),
            Input::Kill(relay_id) => {
                self.dead.insert(relay_id);
                self.end_dead_streams();
            }
            Input::Restart(relay_id) => _ = self.dead.remove(&relay_id),
        }
    }

    /// Releases held requests and completes epochs, at the first call in each second.
    fn poll_outputs(&mut self, end_time: Timestamp) -> (Timestamp, Vec<Output>) {
        if self.outputs.is_empty() && std::mem::replace(&mut self.time, end_time).0 / 1000 < end_time.0 / 1000 {
            self.release_requests();
            for (id, subscribe) in self.select_subscriptions(|subscribe| self.is_complete(Epoch(subscribe.epoch))) {
                self.send_reply(
                    id,
                    reply::Body::EpochComplete(wire::EpochComplete { digest: self.compute_digest(&subscribe) }),
                );
            }
        }
        (self.time, std::mem::take(&mut self.outputs))
    }
}

impl StandIn {
    pub fn new(test: Arc<TestNetwork>, time: Timestamp) -> Self {
        let (proxies, dead, stored, streams, held, deferred, outputs) = Default::default();
        Self { test, time, proxies, dead, stored, streams, stream_count: 0, held, deferred, outputs }
    }

    fn handle_frame(&mut self, connection_id: ConnectionId, wire::ClientFrame { request_id, body }: wire::ClientFrame) {
        let body = match body.unwrap() {
            client_frame::Body::GetView(_) => {
                proxy_frame::Body::View(wire::View { time_ms: self.time.0, ..Default::default() })
            }
            client_frame::Body::Admit(_) => proxy_frame::Body::Admitted(wire::Admitted {}),
            client_frame::Body::Keepalive(keepalive) => proxy_frame::Body::Keepalive(keepalive),
            client_frame::Body::Cancel(_) => {
                return self
                    .streams
                    .retain(|_, stream| (stream.connection_id, stream.request_id) != (connection_id, request_id));
            }
            client_frame::Body::Forward(forward) => {
                let (target, is_held) = (RelayId(forward.relay_id), forward.release_time_ms > 0);
                let stream = Stream { connection_id, request_id, target, is_held, sealer: None, subscription: None };
                self.stream_count += 1;
                self.streams.insert(self.stream_count, stream);
                self.held.insert(self.stream_count, forward);
                return self.release_requests();
            }
            _ => return,
        };
        self.deferred.push((connection_id, wire::ProxyFrame { request_id, body: Some(body) }));
        self.send_deferred(connection_id);
    }

    fn release_requests(&mut self) {
        let released = Vec::from_iter(self.held.extract_if(.., |_, forward| forward.release_time_ms <= self.time.0));
        self.end_dead_streams();
        for (stream_id, forward) in released {
            let Some(stream) = self.streams.get(&stream_id) else { continue };
            let open = wire::StreamOpen { stream_id, kind: forward.kind, sealed: forward.sealed, ..Default::default() };
            let (sender, receiver) = (self.proxies[&stream.connection_id], stream.target);
            self.outputs.push(Output::Stream(StreamFrame { sender, receiver, body: Body::StreamOpen(open) }));
        }
    }

    fn end_dead_streams(&mut self) {
        let is_dead = |id: &u64, stream: &mut Stream| self.dead.contains(&stream.target) && !self.held.contains_key(id);
        for (_, Stream { connection_id, request_id, .. }) in Vec::from_iter(self.streams.extract_if(.., is_dead)) {
            let refusal =
                proxy_frame::Body::Refusal(Rejection::new(RejectionCode::Unreachable, "the target is dead").into());
            self.deferred.push((connection_id, wire::ProxyFrame { request_id, body: Some(refusal) }));
            self.send_deferred(connection_id);
        }
    }

    fn pass_reply(&mut self, wire::StreamReply { stream_id, body, .. }: wire::StreamReply) {
        let (Some(stream), Some(stream_reply::Body::Reply(reply))) = (self.streams.get(&stream_id), body) else {
            return;
        };
        let (&Stream { connection_id, request_id, .. }, is_deferred) = (stream, stream.is_held && reply.is_deferrable);
        if reply.is_last {
            self.streams.remove(&stream_id);
        }
        self.deferred
            .push((connection_id, wire::ProxyFrame { request_id, body: Some(proxy_frame::Body::Reply(reply)) }));
        if !is_deferred {
            self.send_deferred(connection_id);
        }
    }

    fn send_deferred(&mut self, connection_id: ConnectionId) {
        let frames = self.deferred.extract_if(.., |(id, _)| *id == connection_id);
        self.outputs.extend(frames.map(|(id, frame)| Output::Phone(id, Some(frame))));
    }

    fn handle_request(&mut self, open: &wire::StreamOpen) {
        match open.kind() {
            RequestKind::Publish => {
                let envelope = Envelope::from_wire(self.open_stream::<wire::Publish>(open).envelope).unwrap();
                self.handle_publish(open.stream_id, envelope);
            }
            RequestKind::Subscribe => {
                let subscribe = self.open_stream(open);
                self.handle_subscribe(open.stream_id, subscribe);
            }
            _ => {
                let read = self.open_stream(open);
                self.handle_read(open.stream_id, read);
            }
        }
    }

    fn open_stream<T: prost::Message + Default>(&mut self, open: &wire::StreamOpen) -> T {
        let (stream, rng) =
            (self.streams.get_mut(&open.stream_id).unwrap(), &mut StdRng::seed_from_u64(open.stream_id));
        let (content, sealer) =
            open_request(self.test.get_keys(stream.target), open.kind(), &open.sealed, rng).unwrap();
        stream.sealer = Some(sealer);
        content
    }

    fn handle_publish(&mut self, id: u64, envelope: Envelope) {
        let count_live = |group: Group| group.ids().filter(|id| !self.dead.contains(id)).count();
        let validators = self.test.roster().get_validators(&envelope.ballot().nullifier);
        let store_count = count_live(self.test.roster().get_stores(envelope.tag().prefix())).min(WRITE_QUORUM);
        if count_live(validators) < validators.vote_quorum() || store_count == 0 {
            return self.send_reply(
                id,
                reply::Body::Refusal(Rejection::new(RejectionCode::NoQuorum, "too many relays are dead").into()),
            );
        }
        let accepted = self.test.sign_receipts(&envelope, store_count);
        self.store_message(self.test.certify(envelope).to_wire());
        match store_count {
            WRITE_QUORUM => self.send_reply(id, reply::Body::Accepted(accepted)),
            _ => self.send_reply(id, reply::Body::PartlyStored(wire::PartlyStored { receipts: accepted.receipts })),
        }
    }

    fn handle_subscribe(&mut self, id: u64, subscribe: wire::Subscribe) {
        let (epoch, known_ids) = (Epoch(subscribe.epoch), MessageId::decode_list(&subscribe.known_ids).unwrap());
        assert!(epoch <= self.time.epoch().next(), "the subscription is early");
        if subscribe.witness_prefixes.is_empty() {
            self.send_reply(id, reply::Body::Subscribed(wire::Subscribed {}));
        }
        for tag in Tag::decode_list(&subscribe.tags).unwrap() {
            let unknown = self.list_stored((epoch, tag.prefix())).into_iter().filter(|(id, _)| !known_ids.contains(id));
            unknown.for_each(|(_, message)| self.send_reply(id, reply::Body::Delivery(message)));
        }
        self.streams.get_mut(&id).unwrap().subscription = Some(subscribe);
    }

    fn handle_read(&mut self, id: u64, read: wire::Read) {
        let known_ids = BTreeSet::from_iter(MessageId::decode_list(&read.known_ids).unwrap());
        let list_keys = |query: &wire::EpochQuery| {
            let epoch = Epoch(query.epoch);
            TagPrefix::decode_list(&query.prefixes).unwrap().into_iter().map(move |prefix| (epoch, prefix))
        };
        let keys: Vec<_> = read.queries.iter().flat_map(list_keys).collect();
        let (mut listing, mut complete) = (wire::Listing::default(), vec![0; keys.len().div_ceil(8)]);
        let (mut ids, mut message_count) = (Vec::new(), 0);
        let mut first_position = read.cursor.first_chunk().map_or(0, |bytes| usize::from_le_bytes(*bytes));
        'prefixes: for (index, &(epoch, prefix)) in keys.iter().enumerate() {
            let messages = self.list_stored((epoch, prefix)).into_iter().enumerate();
            for (position, (message_id, message)) in messages.skip(std::mem::take(&mut first_position)) {
                if message_count == PAGE_MESSAGES || ids.len() == PAGE_IDS {
                    (listing.truncated, listing.next_prefix_index) = (true, index as u32);
                    listing.cursor = position.to_le_bytes().to_vec().into();
                    break 'prefixes;
                }
                ids.push(message_id);
                listing.prefix_indices.push(index as u32);
                if !read.ids_only && !known_ids.contains(&message_id) {
                    self.send_reply(id, reply::Body::Delivery(message));
                    message_count += 1;
                }
            }
            complete[index / 8] |= u8::from(self.is_complete(epoch)) << (index % 8);
        }
        let ids = MessageId::encode_list(ids);
        self.send_reply(id, reply::Body::Listing(wire::Listing { complete: complete.into(), ids, ..listing }));
    }

    fn store_message(&mut self, message: wire::CertifiedEnvelope) {
        let envelope = Envelope::from_wire(message.envelope.clone()).unwrap();
        let is_subscriber = |subscribe: &wire::Subscribe| {
            subscribe.epoch == envelope.epoch().0
                && Tag::decode_list(&subscribe.tags).unwrap().contains(&envelope.tag())
        };
        for (id, _) in self.select_subscriptions(is_subscriber) {
            self.send_reply(id, reply::Body::Delivery(message.clone()));
        }
        self.stored.entry((envelope.epoch(), envelope.tag().prefix())).or_default().push((envelope.id(), message));
    }

    fn list_stored(&self, key: (Epoch, TagPrefix)) -> Vec<(MessageId, wire::CertifiedEnvelope)> {
        self.stored.get(&key).cloned().unwrap_or_default()
    }

    fn select_subscriptions(&self, is_selected: impl Fn(&wire::Subscribe) -> bool) -> Vec<(u64, wire::Subscribe)> {
        let subscriptions = self.streams.iter().filter_map(|(&id, stream)| Some((id, stream.subscription.clone()?)));
        subscriptions.filter(|(_, subscribe)| is_selected(subscribe)).collect()
    }

    fn is_complete(&self, epoch: Epoch) -> bool {
        self.time >= epoch.freeze_time() + COMPLETION_DELAY
    }

    fn compute_digest(&self, subscribe: &wire::Subscribe) -> bytes::Bytes {
        let prefixes = TagPrefix::decode_list(&subscribe.witness_prefixes).unwrap();
        let hash_prefix = |&prefix| {
            let messages = self.list_stored((Epoch(subscribe.epoch), prefix));
            hash_message_ids(BTreeSet::from_iter(messages.into_iter().map(|(message_id, _)| message_id)))
        };
        if prefixes.is_empty() { Default::default() } else { compute_epoch_digest(prefixes.iter().map(hash_prefix)) }
    }

    fn send_reply(&mut self, stream_id: u64, body: reply::Body) {
        let stream = self.streams.get_mut(&stream_id).unwrap();
        let relay_ids = [stream.target, self.proxies[&stream.connection_id]];
        self.outputs.push(Output::Stream(StreamFrame::seal_reply(
            relay_ids,
            stream_id,
            stream.sealer.as_mut().unwrap(),
            body,
        )));
    }
}
