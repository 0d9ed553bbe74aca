//! The proxy, driven through a whole relay. Its peers answer pings and nothing else.

mod admission;
mod forwarding;
mod second_hop;
mod transfers;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{chain_message, client_frame, peer_frame, proxy_frame, stream_reply};
use selkie_protocol::{Rejection, RejectionCode, RelayId, RequestKind, Timestamp, wire};
use selkie_rln::{IdentitySecret, PROOF_BYTES, UpperTree};
use selkie_storage::{MemoryDisk, Storage};

use super::{ClientAction, ClientEvent, ConnectionId};
use crate::harness::{self, FirstByteVerifier, Model, Node, Packet, Route, create_setup};
use crate::{Action, Event, Relay, RelaySetup, Services, TIMER_RESOLUTION};

const PROXY: usize = 0;
const HOUR: u64 = 500_000;
const MAX_MEMBER_CONNECTIONS: usize = 3;
const VALID_PROOF: [u8; PROOF_BYTES] = [1; PROOF_BYTES];

/// What a phone observes.
#[derive(Debug, PartialEq, Eq)]
enum Output {
    View { has_directory: bool, unreachable_relays: Vec<u32> },
    Admitted,
    Reply(u64),
    Refusal(RejectionCode),
    Keepalive,
    Alert,
    Delayed,
    Closed,
}

struct Harness {
    network: TestNetwork,
    inner: harness::Harness<()>,
    head_hash: selkie_protocol::Hash,
    next_id: u64,
    /// Selects the relay to which requests are forwarded.
    target_index: usize,
    silent_peers: BTreeSet<RelayId>,
    outputs: BTreeMap<ConnectionId, Vec<Output>>,
    opened_streams: Vec<wire::StreamOpen>,
    cancelled_streams: Vec<u64>,
}

impl Model for Harness {
    type Timer = ();

    fn get_harness(&mut self) -> &mut harness::Harness<()> {
        &mut self.inner
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        let (Node::Relay(peer), Packet::Peer(frame)) = (route.receiver, packet) else { return };
        match frame.body.unwrap() {
            peer_frame::Body::Ping(ping) if !self.silent_peers.contains(&self.get_relay_id(peer)) => {
                self.inner.send_frame(peer, PROXY, wire::PeerFrame { body: Some(peer_frame::Body::Pong(ping)) });
            }
            peer_frame::Body::StreamOpen(open) => self.opened_streams.push(open),
            peer_frame::Body::StreamCancel(cancel) => self.cancelled_streams.push(cancel.stream_id),
            _ => {}
        }
    }

    /// Also records what the proxy does on a connection that is closed.
    fn intercept_action(&mut self, _: usize, action: Action) -> Option<Action> {
        let (id, output) = match action {
            Action::Client(ClientAction::Close(id)) => (id, Output::Closed),
            Action::Client(ClientAction::Send(
                _,
                wire::ProxyFrame { body: Some(proxy_frame::Body::UploadRate(_)), .. },
            )) => return None,
            Action::Client(ClientAction::Send(id, frame)) => (id, describe_frame(frame)),
            action => return Some(action),
        };
        self.outputs.entry(id).or_default().push(output);
        None
    }
}

impl Harness {
    fn new() -> Self {
        Self::with_relay_count(5)
    }

    fn with_relay_count(relay_count: usize) -> Self {
        let (network, start_time) =
            (TestNetwork::new(relay_count), Timestamp::from_hour(HOUR) + Duration::from_secs(600));
        let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
        let setup = RelaySetup { max_member_connections: MAX_MEMBER_CONNECTIONS, ..create_setup(&network, PROXY, 0) };
        let mut inner = harness::Harness::new(network.list_relay_ids(), start_time);
        inner.paces_reads = false;
        inner.start_relay(setup, Services { storage, verifier: Box::new(FirstByteVerifier(VALID_PROOF[0])) }).unwrap();
        (1..relay_count).for_each(|peer| inner.link_relays(PROXY, peer));
        let mut harness = Self {
            inner,
            network,
            head_hash: [0; 32],
            next_id: 0,
            target_index: 1,
            silent_peers: BTreeSet::new(),
            outputs: BTreeMap::new(),
            opened_streams: Vec::new(),
            cancelled_streams: Vec::new(),
        };
        harness.install_checkpoint(1, &[]);
        harness.run_for(Duration::from_secs(1));
        harness
    }

    fn get_relay_id(&self, index: usize) -> RelayId {
        self.inner.get_relay_id(index)
    }

    fn get_relay(&self) -> &Relay {
        self.inner.get_relay(PROXY).unwrap()
    }

    fn get_target(&self) -> RelayId {
        self.get_relay_id(self.target_index)
    }

    fn install_checkpoint(&mut self, height: u64, slashed_secrets: &[IdentitySecret]) {
        let (directory, now) = (&self.network.directory, self.inner.get_time());
        let checkpoint = wire::Checkpoint {
            height,
            time_ms: now.0,
            previous_hash: self.head_hash.to_vec().into(),
            root: get_root(),
            directory_hash: directory.hash().to_vec().into(),
            lease_end_epoch: now.epoch().0 + 600,
            delta_hash: vec![0; 32].into(),
            slashed_secrets: slashed_secrets.iter().map(|secret| secret.expose_bytes().to_vec().into()).collect(),
            ..wire::Checkpoint::default()
        };
        let signed = self.network.sign_checkpoint(&checkpoint);
        self.head_hash = selkie_protocol::hash_bytes(&signed.checkpoint);
        let snapshot = wire::ChainSnapshot {
            checkpoint: Some(signed),
            directory: directory.encoded().clone(),
            ..wire::ChainSnapshot::default()
        };
        let message = wire::ChainMessage { body: Some(chain_message::Body::Snapshot(snapshot)) };
        self.receive_peer_frame(self.get_relay_id(0), peer_frame::Body::Chain(message));
    }

    fn handle_event(&mut self, event: Event) {
        self.handle_burst(vec![event]);
    }

    /// Handles `events` before any task runs, and then everything that follows from them.
    fn handle_burst(&mut self, events: Vec<Event>) {
        events.into_iter().for_each(|event| self.inner.push_event(PROXY, event));
        self.advance_time(Duration::ZERO);
    }

    /// Advances time, and runs each timer at most 200 times.
    fn run_for(&mut self, duration: Duration) {
        self.inner.set_timer_resolution(TIMER_RESOLUTION.max(duration / 200));
        self.advance_time(duration);
    }

    fn receive_peer_frame(&mut self, peer: RelayId, body: peer_frame::Body) {
        self.handle_event(Event::Frame(peer, wire::PeerFrame { body: Some(body) }));
    }

    fn connect_phone(&mut self) -> ConnectionId {
        self.next_id += 1;
        let id = ConnectionId(self.next_id);
        self.handle_event(Event::Client(ClientEvent::Connected(id)));
        id
    }

    fn disconnect_phone(&mut self, id: ConnectionId) {
        self.handle_event(Event::Client(ClientEvent::Disconnected(id)));
    }

    fn connect_member(&mut self, member_index: u8) -> ConnectionId {
        let id = self.connect_phone();
        assert_eq!(self.send_request(id, make_admit(member_index, |_| {})), [Output::Admitted]);
        id
    }

    /// Sends a frame under a new request id, which is then `next_id`, and returns what the phone observes.
    fn send_request(&mut self, id: ConnectionId, body: client_frame::Body) -> Vec<Output> {
        self.next_id += 1;
        self.handle_event(make_frame_event(id, self.next_id, body));
        self.take_outputs(id)
    }

    fn make_forward(&self, kind: RequestKind, release_time_ms: u64) -> client_frame::Body {
        let (relay_id, sealed) = (self.get_target().0, Bytes::from_static(b"sealed"));
        client_frame::Body::Forward(wire::Forward {
            relay_id,
            kind: kind.into(),
            sealed,
            release_time_ms,
            ..Default::default()
        })
    }

    fn forward_request(&mut self, id: ConnectionId, kind: RequestKind) -> Vec<Output> {
        self.send_request(id, self.make_forward(kind, 0))
    }

    /// Answers the stream that was opened last.
    fn answer_stream(&mut self, peer: RelayId, body: stream_reply::Body) {
        let stream_id = self.opened_streams.last().unwrap().stream_id;
        let reply = wire::StreamReply { stream_id, body: Some(body), is_from_registry: false };
        self.receive_peer_frame(peer, peer_frame::Body::StreamReply(reply));
    }

    fn reply_to_stream(&mut self, is_last: bool, is_deferrable: bool) {
        let reply = wire::SealedReply { ciphertext: Bytes::new(), is_last, is_deferrable };
        self.answer_stream(self.get_target(), stream_reply::Body::Reply(reply));
    }

    fn refuse_stream(&mut self, peer: RelayId, code: RejectionCode) {
        self.answer_stream(peer, stream_reply::Body::Refusal(Rejection::new(code, "").into()));
    }

    fn take_outputs(&mut self, id: ConnectionId) -> Vec<Output> {
        self.outputs.remove(&id).unwrap_or_default()
    }
}

fn get_root() -> Bytes {
    UpperTree::new().get_root().as_bytes().to_vec().into()
}

fn make_frame_event(id: ConnectionId, request_id: u64, body: client_frame::Body) -> Event {
    Event::Client(ClientEvent::Frame(id, wire::ClientFrame { request_id, body: Some(body) }))
}

/// A valid Admit, until `edit` changes it.
fn make_admit(member_index: u8, edit: impl FnOnce(&mut wire::Admit)) -> client_frame::Body {
    let proof = wire::MembershipProof { proof: VALID_PROOF.to_vec().into(), root: get_root(), y: vec![1; 32].into() };
    let mut admit =
        wire::Admit { hour: HOUR, nullifier: vec![member_index; 32].into(), proof: Some(proof), ..Default::default() };
    edit(&mut admit);
    client_frame::Body::Admit(admit)
}

fn describe_frame(frame: wire::ProxyFrame) -> Output {
    match frame.body.unwrap() {
        proxy_frame::Body::View(view) => {
            Output::View { has_directory: !view.directory.is_empty(), unreachable_relays: view.unreachable_relays }
        }
        proxy_frame::Body::Admitted(_) => Output::Admitted,
        proxy_frame::Body::Reply(_) => Output::Reply(frame.request_id),
        proxy_frame::Body::Refusal(refusal) => Output::Refusal(refusal.code()),
        proxy_frame::Body::Keepalive(_) => Output::Keepalive,
        proxy_frame::Body::Alert(_) => Output::Alert,
        proxy_frame::Body::Delayed(_) => Output::Delayed,
        proxy_frame::Body::UploadRate(_)
        | proxy_frame::Body::Statistics(_)
        | proxy_frame::Body::Echo(_)
        | proxy_frame::Body::Stopping(_) => {
            unreachable!("no test causes this frame")
        }
    }
}
