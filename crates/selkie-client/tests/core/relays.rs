//! A filter around the relays, which records what the phone sends and tells the scripted lies.
//!
//! It has every relay's keys, so it opens each sealed request, and seals it again for its target. It also stands in for
//! the chain: it answers tree requests, and puts the relays' only root into each proof.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_client::ConnectionId;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, client_frame, proxy_frame, reply, stream_reply};
use selkie_protocol::{
    Envelope, Epoch, Rejection, RejectionCode, RelayId, ReplyOpener, ReplySealer, RequestKind, Tag, TagPrefix,
    Timestamp, WRITE_QUORUM, compute_epoch_digest, hash_message_ids, open_request, seal_request,
};
use selkie_rln::{MerkleRoot, Signal, UpperTree};

use crate::chain::Chain;
use crate::cluster::LazyCluster;
use crate::frames::{Input, Output, StreamFrame};

/// How a coordinator treats a valid message.
#[derive(Clone, Copy)]
pub enum Verdict {
    Accept,
    Refuse(RejectionCode),
    /// Accepts the smallest size class, and has no room for the others.
    AcceptTexts,
    /// Has no room under this tag, and accepts all others.
    LackRoom(Tag),
    /// Refuses the messages under these tags, and accepts all others.
    RefuseTags([Tag; 2], RejectionCode),
    StoreWithoutAnswer,
    /// Does not answer, and has the earlier requests without an answer refused as overload.
    RefuseEarlier,
    /// Claims acceptance with three receipts, and stores nothing.
    ForgeAcceptance,
    /// Returns the receipt of one store, and stores nothing.
    SignAlone,
}

/// A request, with the relays that saw parts of it.
pub struct Seen<T> {
    pub time: Timestamp,
    /// The relay to which the phone gave it.
    pub proxy: RelayId,
    /// The relay from which the target got the request.
    pub sender: RelayId,
    pub target: RelayId,
    pub content: T,
}

impl Seen<wire::Read> {
    pub fn list_queries(&self) -> Vec<(Epoch, TagPrefix)> {
        self.content.decode_queries(self.target).unwrap()
    }

    /// Returns the distinct epochs, in the order of the request.
    pub fn list_epochs(&self) -> Vec<Epoch> {
        self.list_queries().chunk_by(|left, right| left.0 == right.0).map(|queries| queries[0].0).collect()
    }
}

struct Stream {
    sender: RelayId,
    target: RelayId,
    /// Toward the phone.
    sealer: ReplySealer,
    /// Toward the target, if it has got the request.
    opener: Option<ReplyOpener>,
    /// Whether the target's replies are dropped.
    is_muted: bool,
    is_fanout: bool,
    witness_prefix_count: usize,
    unpushed_envelopes: Vec<Option<wire::Envelope>>,
}

pub struct Relays {
    pub test: Arc<TestNetwork>,
    pub chain: Chain,
    /// Down, and known to be.
    pub dead: BTreeSet<RelayId>,
    /// Silent, and not detected.
    pub paused: BTreeSet<RelayId>,
    /// Relays that claim, as stores, fanouts and witnesses, that every epoch is complete and empty.
    pub hiding: BTreeSet<RelayId>,
    /// These refuse every admission as overload.
    pub full: BTreeSet<RelayId>,
    /// Pauses the proxy that gets the next publish, before it forwards that.
    pub pauses_next_carrier: bool,
    /// What each of these proxies reports as rolled back.
    pub rollback_ranges: BTreeMap<RelayId, wire::RollbackRange>,
    /// Replaces the views of one proxy.
    pub false_view: Option<(RelayId, wire::View)>,
    /// A proxy that forwards every request, and replaces each sealed reply with a refusal or, for `None`, drops it.
    pub withholding_proxy: Option<(RelayId, Option<RejectionCode>)>,
    /// A second hop that replaces each reply with a refusal or, for `None`, drops it.
    pub withholding_hop: Option<(RelayId, Option<RejectionCode>)>,
    /// While set, no store or fanout is complete for any epoch.
    pub is_completion_blocked: bool,
    /// These stores report every complete prefix as unrecoverable instead.
    pub unrecoverable: BTreeSet<RelayId>,
    /// While completion is blocked, every store reports the epochs before this one as lost with its disk.
    pub lost_end_epoch: Epoch,
    /// The next read of this epoch gets no answer.
    pub unanswered_read: Option<Epoch>,
    /// While set, new requests to fanouts get no reply.
    pub mutes_fanouts: bool,
    /// No relay delivers this message: it is on the other side of a partition.
    pub other_side_envelope: Option<wire::Envelope>,
    /// The verdicts of the next publishes, last first. Then comes `default_verdict`.
    pub verdicts: Vec<Verdict>,
    pub default_verdict: Verdict,
    /// Replaces the answer to every reservation.
    pub reservation_answer: Option<reply::Body>,
    /// Changes the real answer to a reservation, given its coordinator.
    pub tamper_reservation: Box<dyn Fn(RelayId, wire::Reserved) -> reply::Body>,
    /// Every proxy accepts a ticket however often it comes.
    pub ignores_tickets: bool,
    pub drops_echoes: bool,
    /// The proxies that have got a ticket without its message.
    pub lone_ticket_proxies: Vec<RelayId>,
    pub stale_root: Option<MerkleRoot>,
    pub publishes: Vec<Seen<(Envelope, MerkleRoot)>>,
    pub part_requests: Vec<Seen<wire::PartRequest>>,
    pub shard_writes: Vec<Seen<wire::ShardWrite>>,
    pub shard_reads: Vec<Seen<wire::ShardRead>>,
    /// These refuse every shard for lack of room.
    pub full_shard_stores: BTreeSet<RelayId>,
    /// These take no shard after its epoch's freeze, like release 0.4.0.
    pub legacy_shard_stores: BTreeSet<RelayId>,
    /// All stores refuse a longer shard write, as under pressure.
    pub max_shard_write_bytes: usize,
    /// These change a byte of each shard that they serve.
    pub corrupting_stores: BTreeSet<RelayId>,
    pub reservations: Vec<Seen<wire::Reservation>>,
    pub subscribes: Vec<Seen<wire::Subscribe>>,
    pub witness_requests: Vec<Seen<wire::Subscribe>>,
    pub reads: Vec<Seen<wire::Read>>,
    pub admits: Vec<(RelayId, wire::Admit)>,
    pub tree_requests: Vec<Seen<wire::GetTree>>,
    pub pass_requests: Vec<Seen<wire::PassRequest>>,
    pub low_priority_count: usize,
    /// Those of low priority that are no hedges.
    pub retry_count: usize,
    pub proxies: BTreeMap<ConnectionId, RelayId>,
    /// Frames for the phone. `None` ends the connection.
    pub output: Vec<(ConnectionId, Option<wire::ProxyFrame>)>,
    pub cluster: LazyCluster,
    /// The value of `dead` that the cluster knows.
    killed: BTreeSet<RelayId>,
    /// The signal of the first share under each nullifier, be it a message's or a part's.
    signals: BTreeMap<[u8; 32], Signal>,
    streams: BTreeMap<u64, Stream>,
    /// Of the streams from a proxy to a second hop, which pass unopened.
    hop_stream_ids: BTreeSet<u64>,
    /// The proxies of those streams, by sealed request.
    hop_proxies: BTreeMap<Vec<u8>, RelayId>,
    rng: StdRng,
}

fn replace_root(proof: &mut Option<wire::MembershipProof>) -> MerkleRoot {
    let empty_root = UpperTree::new().get_root().as_bytes().to_vec().into();
    MerkleRoot::from_bytes(&std::mem::replace(&mut proof.as_mut().unwrap().root, empty_root)).unwrap()
}

impl Relays {
    pub fn new(test: Arc<TestNetwork>, chain: Chain, cluster: LazyCluster) -> Self {
        let (dead, paused, hiding, verdicts, publishes, subscribes, reads) = Default::default();
        let (proxies, output, killed, streams) = Default::default();
        Self {
            test,
            chain,
            dead,
            paused,
            hiding,
            full: BTreeSet::new(),
            pauses_next_carrier: false,
            rollback_ranges: BTreeMap::new(),
            false_view: None,
            withholding_proxy: None,
            withholding_hop: None,
            is_completion_blocked: false,
            unrecoverable: BTreeSet::new(),
            lost_end_epoch: Epoch(0),
            unanswered_read: None,
            mutes_fanouts: false,
            other_side_envelope: None,
            verdicts,
            default_verdict: Verdict::Accept,
            reservation_answer: None,
            tamper_reservation: Box::new(|_, reserved| reply::Body::Reserved(reserved)),
            ignores_tickets: false,
            drops_echoes: false,
            lone_ticket_proxies: Vec::new(),
            stale_root: None,
            publishes,
            part_requests: Vec::new(),
            shard_writes: Vec::new(),
            shard_reads: Vec::new(),
            full_shard_stores: BTreeSet::new(),
            legacy_shard_stores: BTreeSet::new(),
            max_shard_write_bytes: usize::MAX,
            corrupting_stores: BTreeSet::new(),
            reservations: Vec::new(),
            subscribes,
            witness_requests: Vec::new(),
            reads,
            admits: Vec::new(),
            tree_requests: Vec::new(),
            pass_requests: Vec::new(),
            low_priority_count: 0,
            retry_count: 0,
            proxies,
            output,
            cluster,
            killed,
            signals: BTreeMap::new(),
            streams,
            hop_stream_ids: BTreeSet::new(),
            hop_proxies: BTreeMap::new(),
            rng: StdRng::seed_from_u64(0),
        }
    }

    pub fn open_connection(&mut self, connection_id: ConnectionId, proxy: RelayId) {
        self.proxies.insert(connection_id, proxy);
        self.send_input(Input::Connect(connection_id, proxy));
    }

    pub fn close_connection(&mut self, connection_id: ConnectionId) {
        if self.proxies.remove(&connection_id).is_some() {
            self.send_input(Input::Close(connection_id));
        }
    }

    pub fn handle_frame(&mut self, now: Timestamp, connection_id: ConnectionId, mut frame: wire::ClientFrame) {
        if matches!(&frame.body, Some(client_frame::Body::Forward(forward)) if forward.kind() == RequestKind::Publish)
            && std::mem::take(&mut self.pauses_next_carrier)
        {
            self.paused.insert(self.proxies[&connection_id]);
        }
        if self.proxies.get(&connection_id).is_none_or(|proxy| self.paused.contains(proxy)) {
            return;
        }
        self.chain.advance(&self.test, now);
        if let Some(client_frame::Body::Admit(admit)) = &mut frame.body {
            replace_root(&mut admit.proof);
            self.admits.push((self.proxies[&connection_id], admit.clone()));
        }
        if let Some(
            client_frame::Body::Ticket(ticket)
            | client_frame::Body::Forward(wire::Forward { ticket: Some(ticket), .. }),
        ) = &mut frame.body
            && self.ignores_tickets
        {
            ticket.placeholder_hash = ticket.signal_hash.clone();
        }
        if matches!(frame.body, Some(client_frame::Body::Ticket(_))) {
            self.lone_ticket_proxies.push(self.proxies[&connection_id]);
        }
        self.send_input(Input::Frame(connection_id, frame));
    }

    pub fn send_input(&mut self, input: Input) {
        self.apply_deaths();
        self.cluster.handle_input(input);
    }

    /// Stores `message`. Unless `is_pushed`, no open subscription delivers it.
    pub fn store_message(&mut self, message: wire::CertifiedEnvelope, is_pushed: bool) {
        for stream in self.streams.values_mut().filter(|stream| stream.is_fanout && !is_pushed) {
            stream.unpushed_envelopes.push(message.envelope.clone());
        }
        self.send_input(Input::Store(message));
    }

    /// Sends `message` on every subscription, and stores nothing.
    pub fn push_everywhere(&mut self, message: &wire::CertifiedEnvelope) {
        for id in Vec::from_iter(self.streams.iter().filter(|(_, stream)| stream.is_fanout).map(|(&id, _)| id)) {
            self.send_reply(id, reply::Body::Delivery(message.clone()));
        }
    }

    /// Runs until there is `output`, or at most until `end_time`, and returns the time.
    pub fn run_until(&mut self, mut end_time: Timestamp) -> Timestamp {
        self.apply_deaths();
        while let (now, outputs) = self.cluster.poll_outputs(end_time)
            && !outputs.is_empty()
        {
            for output in outputs {
                match output {
                    Output::Phone(connection_id, frame) => self.filter_proxy_frame(now, connection_id, frame),
                    Output::Stream(frame) => self.filter_stream_frame(now, frame),
                }
            }
            end_time = if self.output.is_empty() { end_time } else { now };
        }
        end_time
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
            rollback_ranges: self.rollback_ranges.get(&proxy).into_iter().cloned().collect(),
            directory: self
                .chain
                .restored_directory
                .as_ref()
                .map(|directory| directory.encoded().clone())
                .unwrap_or_default(),
            ..Default::default()
        }
    }

    fn apply_deaths(&mut self) {
        self.dead.difference(&self.killed).for_each(|&relay_id| self.cluster.handle_input(Input::Kill(relay_id)));
        self.killed.difference(&self.dead).for_each(|&relay_id| self.cluster.handle_input(Input::Restart(relay_id)));
        self.killed.clone_from(&self.dead);
    }

    fn filter_proxy_frame(&mut self, now: Timestamp, connection_id: ConnectionId, mut frame: Option<wire::ProxyFrame>) {
        let Some(&proxy) = self.proxies.get(&connection_id).filter(|proxy| !self.paused.contains(proxy)) else {
            return;
        };
        match (frame.as_mut().and_then(|frame| frame.body.as_mut()), self.withholding_proxy) {
            (Some(proxy_frame::Body::Echo(_)), _) if self.drops_echoes => return,
            (Some(proxy_frame::Body::View(view)), _) => {
                let real = std::mem::replace(view, self.build_view(now, proxy));
                if view.directory.is_empty() && view.directory_delta.is_none() {
                    (view.directory, view.compressed_directory) = (real.directory, real.compressed_directory);
                    view.directory_delta = real.directory_delta;
                }
            }
            (Some(body @ proxy_frame::Body::Admitted(_)), _) if self.full.contains(&proxy) => {
                *body = proxy_frame::Body::Refusal(Rejection::new(RejectionCode::Overloaded, "scripted").into());
            }
            (Some(body @ proxy_frame::Body::Reply(_)), Some((liar, code))) if liar == proxy => {
                let Some(code) = code else { return };
                *body = proxy_frame::Body::Refusal(Rejection::new(code, "scripted").into());
            }
            _ => {}
        }
        self.output.push((connection_id, frame));
    }

    fn filter_stream_frame(&mut self, now: Timestamp, mut frame: StreamFrame) {
        let is_passed = match &mut frame.body {
            Body::StreamOpen(_) if self.paused.contains(&frame.sender) || self.paused.contains(&frame.receiver) => {
                false
            }
            Body::StreamOpen(open) if open.next_relay_id.is_some() => {
                self.hop_proxies.insert(open.sealed.to_vec(), frame.sender);
                self.hop_stream_ids.insert(open.stream_id)
            }
            Body::StreamReply(reply)
                if self.hop_stream_ids.contains(&reply.stream_id)
                    && self.withholding_hop.is_some_and(|(liar, _)| liar == frame.sender) =>
            {
                let code = self.withholding_hop.and_then(|(_, code)| code);
                reply.body = code.map(|code| stream_reply::Body::Refusal(Rejection::new(code, "scripted").into()));
                code.is_some()
            }
            Body::StreamReply(wire::StreamReply { stream_id, .. })
            | Body::StreamCancel(wire::StreamCancel { stream_id })
                if self.hop_stream_ids.contains(stream_id) =>
            {
                true
            }
            Body::StreamOpen(open) => {
                let proxy = self.hop_proxies.remove(&open.sealed[..]).unwrap_or(frame.sender);
                self.filter_request(
                    &Seen { time: now, proxy, sender: frame.sender, target: frame.receiver, content: () },
                    open,
                );
                self.streams.get(&open.stream_id).is_some_and(|stream| stream.opener.is_some())
            }
            Body::StreamReply(reply) => self.filter_reply(reply).is_some(),
            Body::StreamCancel(cancel) => self.streams.remove(&cancel.stream_id).is_some(),
            _ => unreachable!("the frame belongs to a stream"),
        };
        if is_passed {
            self.send_input(Input::Stream(frame));
        }
    }

    /// Records the request, and either answers it or seals it for its target.
    fn filter_request(&mut self, route: &Seen<()>, open: &mut wire::StreamOpen) {
        match open.kind() {
            RequestKind::Publish => self.filter_publish(route, open),
            RequestKind::Subscribe => {
                let seen: Seen<wire::Subscribe> = self.open_stream(route, open);
                let is_muted = self.mutes_fanouts && seen.content.witness_prefixes.is_empty();
                let stream = self.reseal_request(open, &seen.content);
                stream.is_muted = is_muted;
                stream.witness_prefix_count = seen.content.witness_prefixes.len() / TagPrefix::BYTES;
                stream.is_fanout = stream.witness_prefix_count == 0;
                stream.witness_prefix_count += usize::from(!seen.content.inbox_signature.is_empty());
                if stream.is_fanout { self.subscribes.push(seen) } else { self.witness_requests.push(seen) }
            }
            RequestKind::Read => {
                let seen: Seen<wire::Read> = self.open_stream(route, open);
                for (_, prefix) in seen.list_queries() {
                    assert!(
                        self.test.roster().get_stores(prefix).contains(seen.target),
                        "the prefix is another store's"
                    );
                }
                let is_read = |epoch: &mut Epoch| seen.list_epochs().contains(epoch);
                self.reseal_request(open, &seen.content).is_muted = self.unanswered_read.take_if(is_read).is_some();
                self.reads.push(seen);
            }
            RequestKind::Pass => {
                let seen = self.open_stream(route, open);
                self.reseal_request(open, &seen.content);
                self.pass_requests.push(seen);
            }
            RequestKind::ShardWrite => {
                let seen: Seen<wire::ShardWrite> = self.open_stream(route, open);
                if self.full_shard_stores.contains(&seen.target)
                    || prost::Message::encoded_len(&seen.content) > self.max_shard_write_bytes
                {
                    let refusal = Rejection::new(RejectionCode::StorageFull, "scripted");
                    self.send_reply(open.stream_id, reply::Body::Refusal(refusal.into()));
                } else if self.legacy_shard_stores.contains(&seen.target)
                    && seen.time >= Epoch(seen.content.part.as_ref().unwrap().epoch).freeze_time()
                {
                    let refusal = Rejection::new(RejectionCode::BadEpoch, "scripted");
                    self.send_reply(open.stream_id, reply::Body::Refusal(refusal.into()));
                } else {
                    self.reseal_request(open, &seen.content);
                }
                self.shard_writes.push(seen);
            }
            RequestKind::ShardRead => {
                let seen = self.open_stream(route, open);
                self.reseal_request(open, &seen.content);
                self.shard_reads.push(seen);
            }
            RequestKind::Registry => {
                let request = self.open_stream(route, open).content;
                self.send_reply(open.stream_id, self.chain.locate_member(&self.test, request));
            }
            _ => {
                let seen: Seen<wire::GetTree> = self.open_stream(route, open);
                let head = self.chain.cut_time.map(|_| self.chain.sign_head(&self.test).checkpoint);
                let head = head.map(|encoded| <wire::Checkpoint as prost::Message>::decode(encoded).unwrap());
                let body = match head.is_some_and(|head| seen.content.known_height > head.height) {
                    true => reply::Body::Refusal(Rejection::new(RejectionCode::NotReady, "scripted").into()),
                    false => reply::Body::Tree(self.chain.answer_request(&self.test, &seen.content)),
                };
                self.send_reply(open.stream_id, body);
                self.tree_requests.push(seen);
            }
        }
    }

    fn filter_publish(&mut self, route: &Seen<()>, open: &mut wire::StreamOpen) {
        let Seen { time, proxy, sender, target, content: mut publish } = self.open_stream::<wire::Publish>(route, open);
        if let Some(content) = publish.reservation.clone() {
            self.reservations.push(Seen { time, proxy, sender, target, content });
            return match self.reservation_answer.clone() {
                Some(answer) => self.send_reply(open.stream_id, answer),
                None => _ = self.reseal_request(open, &publish),
            };
        }
        let ballot = match &publish.part {
            Some(part) => part.decode_ballot().unwrap(),
            None => *Envelope::from_wire(publish.envelope.clone()).unwrap().ballot(),
        };
        let first_signal = *self.signals.entry(*ballot.nullifier.as_bytes()).or_insert(ballot.x);
        assert!(first_signal == ballot.x, "the phone has revealed its secret");
        if let Some(content) = publish.part.clone() {
            replace_root(&mut publish.proof);
            self.part_requests.push(Seen { time, proxy, sender, target, content });
            self.reseal_request(open, &publish);
            return;
        }
        let (envelope, root) =
            (Envelope::from_wire(publish.envelope.clone()).unwrap(), replace_root(&mut publish.proof));
        let is_second_share = |seen: &Seen<(Envelope, _)>| {
            seen.content.0.ballot().nullifier == envelope.ballot().nullifier && seen.content.0 != envelope
        };
        assert!(!self.publishes.iter().any(is_second_share), "the phone has revealed its secret");
        self.publishes.push(Seen { time, proxy, sender, target, content: (envelope.clone(), root) });
        self.low_priority_count += usize::from(open.is_low_priority);
        self.retry_count += usize::from(open.is_retry);

        let is_open = time.open_epochs().contains(&envelope.epoch());
        let verdict = if is_open { self.verdicts.pop().unwrap_or(self.default_verdict) } else { Verdict::Accept };
        let make_refusal = |code| reply::Body::Refusal(Rejection::new(code, "scripted").into());
        let answer = match verdict {
            _ if self.stale_root == Some(root) => make_refusal(RejectionCode::StaleRoot),
            Verdict::Refuse(code) => make_refusal(code),
            Verdict::AcceptTexts if envelope.payload().len() > 1024 => make_refusal(RejectionCode::StorageFull),
            Verdict::LackRoom(tag) if envelope.tag() == tag => make_refusal(RejectionCode::StorageFull),
            Verdict::RefuseTags(tags, code) if tags.contains(&envelope.tag()) => make_refusal(code),
            Verdict::ForgeAcceptance => reply::Body::Accepted(self.test.sign_receipts(&envelope, WRITE_QUORUM - 1)),
            Verdict::SignAlone => reply::Body::PartlyStored(wire::PartlyStored {
                receipts: self.test.sign_receipts(&envelope, 1).receipts,
            }),
            Verdict::RefuseEarlier => {
                let muted = self.streams.iter().filter(|(_, stream)| stream.is_muted);
                for stream_id in Vec::from_iter(muted.map(|(&stream_id, _)| stream_id)) {
                    self.send_reply(stream_id, make_refusal(RejectionCode::Overloaded));
                }
                self.reseal_request(open, &publish).is_muted = true;
                return;
            }
            Verdict::Accept
            | Verdict::AcceptTexts
            | Verdict::LackRoom(_)
            | Verdict::RefuseTags(..)
            | Verdict::StoreWithoutAnswer => {
                self.reseal_request(open, &publish).is_muted = matches!(verdict, Verdict::StoreWithoutAnswer);
                return;
            }
        };
        self.send_reply(open.stream_id, answer);
    }

    fn open_stream<T: prost::Message + Default>(&mut self, route: &Seen<()>, open: &wire::StreamOpen) -> Seen<T> {
        let &Seen { time, proxy, sender, target, .. } = route;
        let (content, sealer) =
            open_request(self.test.get_keys(target), open.kind(), &open.sealed, &mut self.rng).unwrap();
        let (opener, is_muted, is_fanout, witness_prefix_count, unpushed_envelopes) = Default::default();
        let stream =
            Stream { sender, target, sealer, opener, is_muted, is_fanout, witness_prefix_count, unpushed_envelopes };
        self.streams.insert(open.stream_id, stream);
        Seen { time, proxy, sender, target, content }
    }

    fn reseal_request(&mut self, open: &mut wire::StreamOpen, content: &impl prost::Message) -> &mut Stream {
        let stream = self.streams.get_mut(&open.stream_id).unwrap();
        let key = self.test.get_keys(stream.target).sealing_key();
        let (sealed, opener) = seal_request(&key, open.kind(), content, &mut self.rng).unwrap();
        (open.sealed, stream.opener) = (sealed, Some(opener));
        stream
    }

    /// Applies the lies to a target's reply and seals it for the phone, or returns `None` to drop it.
    fn filter_reply(&mut self, reply: &mut wire::StreamReply) -> Option<()> {
        let stream = self.streams.get_mut(&reply.stream_id).filter(|stream| !stream.is_muted)?;
        let Some(stream_reply::Body::Reply(sealed)) = &mut reply.body else {
            return self.streams.remove(&reply.stream_id).map(drop);
        };
        let mut body = stream.opener.as_mut()?.open_reply(&sealed.ciphertext).unwrap();
        let is_hiding = self.hiding.contains(&stream.target);
        match &mut body {
            reply::Body::Delivery(message) if is_hiding || stream.unpushed_envelopes.contains(&message.envelope) => {
                return None;
            }
            reply::Body::Delivery(message) if message.envelope == self.other_side_envelope => {
                return None;
            }
            reply::Body::Shard(shard) if self.corrupting_stores.contains(&stream.target) => {
                shard.data = [&[!shard.data[0]], &shard.data[1..]].concat().into();
            }
            reply::Body::Reserved(reserved) => body = (self.tamper_reservation)(stream.target, reserved.clone()),
            reply::Body::EpochComplete(_) if self.is_completion_blocked => return None,
            reply::Body::EpochComplete(complete) if is_hiding && !stream.is_fanout => {
                complete.digest =
                    compute_epoch_digest(vec![hash_message_ids(BTreeSet::new()); stream.witness_prefix_count]);
            }
            reply::Body::Listing(listing) if self.unrecoverable.contains(&stream.target) => {
                let incomplete = vec![0; listing.complete.len()].into();
                listing.unrecoverable = std::mem::replace(&mut listing.complete, incomplete);
            }
            reply::Body::Listing(listing) if self.is_completion_blocked => {
                listing.lost_end_epoch = self.lost_end_epoch.0;
                listing.complete = vec![0; listing.complete.len()].into()
            }
            reply::Body::Listing(listing) if is_hiding => (listing.ids, listing.prefix_indices) = Default::default(),
            _ => {}
        }
        sealed.ciphertext = stream.sealer.seal_reply(body);
        if sealed.is_last {
            self.streams.remove(&reply.stream_id);
        }
        Some(())
    }

    /// Has every fanout end its subscriptions.
    pub fn refuse_subscriptions(&mut self) {
        self.send_fanout_replies(reply::Body::Refusal(Rejection::new(RejectionCode::NotReady, "scripted").into()));
    }

    pub fn send_fanout_replies(&mut self, body: reply::Body) {
        let fanouts = self.streams.iter().filter(|(_, stream)| stream.is_fanout);
        for stream_id in Vec::from_iter(fanouts.map(|(&stream_id, _)| stream_id)) {
            self.send_reply(stream_id, body.clone());
        }
    }

    /// Answers in the name of the target.
    fn send_reply(&mut self, stream_id: u64, body: reply::Body) {
        let is_last = !matches!(body, reply::Body::Delivery(_) | reply::Body::Subscribed(_));
        let stream = self.streams.get_mut(&stream_id).unwrap();
        let frame = StreamFrame::seal_reply([stream.target, stream.sender], stream_id, &mut stream.sealer, body);
        self.send_input(Input::Stream(frame));
        if is_last {
            self.streams.remove(&stream_id);
        }
    }
}
