//! Relays that run only the chain role, joined by links with a fixed delay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{chain_message, registry_message, registry_request, reply, stream_reply};
use selkie_protocol::{Epoch, Rejection, RelayId, ReplyOpener, RequestKind, Timestamp, seal_request, wire};
use selkie_rln::{Proof, PublicInputs};
use selkie_storage::{MemoryDisk, Storage};

use super::registry::TestRegistry;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::stream::{SealedRequest, StreamKey};
use crate::{Action, Now, ProofVerifier, Services};

/// The step of the simulated time.
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);

pub const START_EPOCH: Epoch = Epoch(30_000_000);
pub const SECOND: Duration = Duration::from_secs(1);
pub const REPLICA_COUNT: usize = 5;
const LINK_DELAY: Duration = Duration::from_millis(100);

struct NoVerifier;

impl ProofVerifier for NoVerifier {
    fn verify_proofs(&self, _: &[(PublicInputs, Proof)]) -> Vec<bool> {
        unreachable!("the chain role verifies no proof")
    }
}

pub struct Node {
    pub context: Context,
    pub chain: Chain,
    services: Services,
}

/// May change or drop a frame, given the indices of its sender and receiver.
type Filter = Box<dyn FnMut(usize, usize, Body) -> Option<Body>>;

pub struct Cluster {
    pub network: Arc<TestNetwork>,
    pub registry: TestRegistry,
    pub nodes: Vec<Node>,
    pub disks: Vec<Arc<MemoryDisk>>,
    pub filter: Filter,
    /// The replica and the request of every call that the registry has answered.
    pub calls: Vec<(usize, registry_request::Body)>,
    /// The last height that each relay has confirmed to replica 0.
    pub confirmed_heights: BTreeMap<usize, u64>,
    /// The conflict that each relay has reported to its own replica.
    pub conflict_heights: BTreeMap<usize, u64>,
    indices: BTreeMap<RelayId, usize>,
    uptime: Duration,
    /// Added to `uptime` to get the network time.
    start_time: Timestamp,
    in_flight: VecDeque<(Duration, usize, usize, Body)>,
    replies: BTreeMap<u64, stream_reply::Body>,
    openers: Vec<ReplyOpener>,
}

impl Cluster {
    /// Starts relays that all hold a first checkpoint with member 0.
    pub fn start(relay_count: usize) -> Self {
        Self::start_network(TestNetwork::new(relay_count))
    }

    pub fn start_network(network: TestNetwork) -> Self {
        let network = Arc::new(network);
        let mut cluster = Self {
            registry: TestRegistry::new(network.clone()),
            nodes: Vec::new(),
            disks: network.relay_keys.iter().map(|_| Arc::new(MemoryDisk::new())).collect(),
            filter: Box::new(|_, _, body| Some(body)),
            calls: Vec::new(),
            confirmed_heights: BTreeMap::new(),
            conflict_heights: BTreeMap::new(),
            indices: network.relay_keys.iter().enumerate().map(|(index, keys)| (keys.relay_id(), index)).collect(),
            network,
            uptime: Duration::ZERO,
            start_time: START_EPOCH.start_time(),
            in_flight: VecDeque::new(),
            replies: BTreeMap::new(),
            openers: Vec::new(),
        };
        cluster.nodes = (0..cluster.disks.len()).map(|index| cluster.load_node(index)).collect();
        cluster.run_for(SECOND / 4);
        cluster.add_member(0);
        cluster.run_for(SECOND);
        cluster
    }

    fn load_node(&self, index: usize) -> Node {
        let keys = Arc::new(self.network.relay_keys[index].clone());
        let random_seed = selkie_protocol::hash_parts("seed", &[keys.expose_seed(), &self.get_time().0.to_le_bytes()]);
        let now = Now { uptime: self.uptime, wall_time: self.get_time() };
        let mut context = Context::new(self.network.network.clone(), keys, random_seed, now);
        context.is_clock_checked = true;
        let storage = Storage::new(self.disks[index].clone()).unwrap();
        let chain = Chain::load(&mut context, &storage).unwrap();
        for &peer in self.indices.keys().filter(|&&peer| peer != context.id) {
            context.peers.get_writable().handle_link_up(peer, self.uptime);
        }
        Node { context, chain, services: Services { storage, verifier: Box::new(NoVerifier) } }
    }

    /// Restarts a relay after a power cut.
    pub fn restart_node(&mut self, index: usize) {
        self.disks[index].lose_power(0);
        self.nodes[index] = self.load_node(index);
        self.reconnect_node(index);
    }

    /// Replaces every link of a relay, as the runtime does after a long silence.
    fn reconnect_node(&mut self, index: usize) {
        let (id, uptime) = (self.nodes[index].context.id, self.uptime);
        for node in self.nodes.iter_mut().filter(|node| node.context.id != id) {
            node.chain.handle_link_down(id);
            node.context.peers.get_writable().handle_link_up(id, uptime);
        }
    }

    /// Drops every frame between the relays for which `is_cut_off` holds and the others.
    pub fn partition(&mut self, is_cut_off: impl Fn(usize) -> bool + 'static) {
        self.filter = Box::new(move |from, to, body| (is_cut_off(from) == is_cut_off(to)).then_some(body));
    }

    pub fn heal(&mut self) {
        self.filter = Box::new(|_, _, body| Some(body));
        (0..self.nodes.len()).for_each(|index| self.reconnect_node(index));
    }

    pub fn get_time(&self) -> Timestamp {
        self.start_time + self.uptime
    }

    /// Moves the network time forward without running the relays.
    pub fn skip_to(&mut self, time: Timestamp) {
        self.start_time = time - self.uptime;
        self.run_for(TICK_INTERVAL);
    }

    /// Signs a checkpoint with a new member, and returns its height.
    pub fn add_member(&mut self, number: u32) -> u64 {
        self.registry.add_member(number);
        self.publish_checkpoint(false)
    }

    /// Signs a checkpoint, hands it to each replica's relay, and returns its height.
    pub fn publish_checkpoint(&mut self, leaves_omitted: bool) -> u64 {
        let update = self.registry.make_update(self.get_time(), leaves_omitted);
        for replica in 0..REPLICA_COUNT {
            self.deliver_chain_message(replica, replica, chain_message::Body::Update(update.clone()));
        }
        self.registry.updates.len() as u64
    }

    pub fn deliver_chain_message(&mut self, from: usize, to: usize, body: chain_message::Body) {
        self.deliver_frame(from, to, Body::Chain(wire::ChainMessage { body: Some(body) }));
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK_INTERVAL.as_millis() {
            self.uptime += TICK_INTERVAL;
            let (uptime, now) = (self.uptime, self.get_time());
            self.nodes.iter_mut().for_each(|node| (node.context.uptime, node.context.now) = (uptime, now));
            while let Some((_, from, to, body)) = self.in_flight.pop_front_if(|(time, ..)| *time <= uptime) {
                self.deliver_frame(from, to, body);
            }
            (0..self.nodes.len()).for_each(|index| self.tick_node(index));
        }
    }

    /// Runs until `is_done` holds for every relay, and fails if that takes longer than `timeout`.
    #[track_caller]
    pub fn run_until_all(&mut self, timeout: Duration, is_done: impl Fn(usize, &Chain) -> bool) {
        let deadline = self.uptime + timeout;
        while let Some(index) = (0..self.nodes.len()).find(|&index| !is_done(index, &self.nodes[index].chain)) {
            assert!(self.uptime < deadline, "relay {index} is not done after {timeout:?}");
            self.run_for(TICK_INTERVAL);
        }
    }

    fn tick_node(&mut self, index: usize) {
        // The 14 relays with the next ids stand for the ring neighbors.
        let own_id = self.nodes[index].context.id;
        let next_ids = self.indices.range(own_id..).skip(1).chain(self.indices.range(..own_id));
        let mut neighbors: Vec<_> = next_ids.take(14).map(|(&relay_id, _)| relay_id).collect();
        neighbors.sort();
        let Node { context, chain, .. } = &mut self.nodes[index];
        context.peers.get_writable().own_heartbeat = make_heartbeat(context, chain, 0);
        context.peers.get_writable().handle_timeout(self.uptime, &neighbors, |_| false);
        chain.handle_timeout(context);
        chain.flush(context);
        for (peer, sequence) in context.peers.get_writable().take_due_pings() {
            context.send(peer, Body::Ping(make_heartbeat(context, chain, sequence)));
        }
        for (peer, report) in context.peers.get_writable().take_due_reports() {
            context.send(peer, report);
        }
        self.run_actions(index);
    }

    fn run_actions(&mut self, index: usize) {
        while let Some(action) = self.nodes[index].context.actions.pop_front() {
            let Node { context, chain, services } = &mut self.nodes[index];
            match action {
                Action::Send(peer, frame) => self.send_frame(index, self.indices[&peer], frame.body.unwrap()),
                Action::Spawn(_, task) => {
                    let completion = *task(services).0.downcast().unwrap();
                    chain.handle_completion(context, completion);
                    chain.flush(context);
                }
                Action::Client(_) => unreachable!("the chain role has no phone connections"),
            }
        }
    }

    fn send_frame(&mut self, from: usize, to: usize, body: Body) {
        if let Some(body) = (self.filter)(from, to, body) {
            self.in_flight.push_back((self.uptime + LINK_DELAY, from, to, body));
        }
    }

    fn deliver_frame(&mut self, from: usize, to: usize, body: Body) {
        let peer = self.nodes[from].context.id;
        let Node { context, chain, .. } = &mut self.nodes[to];
        context.peers.get_writable().record_frame(peer, self.uptime);
        match body {
            Body::Ping(heartbeat) => {
                context.peers.get_writable().handle_ping(peer, heartbeat.clone());
                context.send(peer, Body::Pong(make_heartbeat(context, chain, heartbeat.sequence)));
            }
            Body::FailureReport(report) => context.peers.get_writable().handle_report(peer, &report, self.uptime),
            Body::Pong(heartbeat) => context.peers.get_writable().handle_pong(peer, heartbeat, self.uptime),
            Body::Chain(message) => chain.handle_message(context, peer, message),
            Body::StreamReply(reply) => _ = self.replies.insert(reply.stream_id, reply.body.unwrap()),
            Body::Registry(message) => self.handle_registry_message(from, to, message.body.unwrap()),
            _ => unreachable!("the chain role sends no other frame"),
        }
        self.run_actions(to);
    }

    fn handle_registry_message(&mut self, from: usize, replica: usize, body: registry_message::Body) {
        match body {
            registry_message::Body::ConfirmedHeight(height) if replica == 0 => {
                _ = self.confirmed_heights.insert(from, height)
            }
            registry_message::Body::ConflictHeight(height) => _ = self.conflict_heights.insert(replica, height),
            registry_message::Body::Call(wire::RegistryCall { call_id, request }) => {
                let request = request.unwrap().body.unwrap();
                let response = Some(wire::RegistryResponse { body: Some(self.registry.answer_request(&request)) });
                let body = Some(chain_message::Body::Reply(wire::RegistryReply { call_id, response }));
                self.calls.push((replica, request));
                self.send_frame(replica, from, Body::Chain(wire::ChainMessage { body }));
            }
            _ => {}
        }
    }

    /// Hands a relay a sealed request from `proxy`, and returns the stream id.
    pub fn start_request(
        &mut self,
        proxy: usize,
        target: usize,
        kind: RequestKind,
        request: &impl prost::Message,
        is_from_member: bool,
    ) -> u64 {
        let key = StreamKey { proxy: self.nodes[proxy].context.id, stream_id: self.openers.len() as u64 };
        let Node { context, chain, .. } = &mut self.nodes[target];
        let (sealed, opener) = seal_request(&context.keys.sealing_key(), kind, request, &mut context.rng).unwrap();
        self.openers.push(opener);
        chain.handle_request(
            context,
            SealedRequest { key, kind, arrival_time: self.uptime, sealed, is_low_priority: false, is_from_member },
        );
        key.stream_id
    }

    pub fn wait_for_reply(&mut self, stream_id: u64) -> Result<reply::Body, Rejection> {
        let deadline = self.uptime + 15 * SECOND;
        while !self.replies.contains_key(&stream_id) {
            assert!(self.uptime < deadline, "stream {stream_id} has no reply");
            self.run_for(TICK_INTERVAL);
        }
        match self.replies.remove(&stream_id).unwrap() {
            stream_reply::Body::Reply(reply) => match self.openers[stream_id as usize].open_reply(&reply.ciphertext)? {
                reply::Body::Refusal(refusal) => Err(refusal.into()),
                body => Ok(body),
            },
            stream_reply::Body::Refusal(refusal) => Err(refusal.into()),
        }
    }

    /// Sends a member's request through the relay after `target`, and returns the reply.
    pub fn call_relay(
        &mut self,
        target: usize,
        kind: RequestKind,
        request: &impl prost::Message,
    ) -> Result<reply::Body, Rejection> {
        let stream_id = self.start_request((target + 1) % self.nodes.len(), target, kind, request, true);
        self.wait_for_reply(stream_id)
    }
}

fn make_heartbeat(context: &Context, chain: &Chain, sequence: u64) -> wire::Heartbeat {
    wire::Heartbeat {
        sequence,
        time_ms: context.now.0,
        is_clock_checked: true,
        chain_height: chain.get_height(),
        ..wire::Heartbeat::default()
    }
}
