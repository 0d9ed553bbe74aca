//! Connections that behave like TCP: they keep the order of packets, and a partition stalls them without loss.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selkie_protocol::wire;

use super::{ConnectionNumber, Harness, Item, Model, Node, Packet, Route, hosts};
use crate::{ClientEvent, ConnectionId, Event};

struct End {
    node: Node,
    /// False once `node` has sent [`Packet::Close`].
    is_open: bool,
    last_arrival_time: Duration,
}

#[derive(Default)]
pub(super) struct Connections {
    /// By number.
    ends: Vec<Option<[End; 2]>>,
    /// Packets that the model has not routed yet.
    outbox: VecDeque<(Route, Packet)>,
    /// The packets that wait on each stalled route, and the time at which the first arrived.
    stalled: BTreeMap<Route, (Duration, Vec<Packet>)>,
}

impl Connections {
    fn insert(&mut self, nodes: [Node; 2]) -> ConnectionNumber {
        self.ends.push(Some(nodes.map(|node| End { node, is_open: true, last_arrival_time: Duration::ZERO })));
        self.ends.len() as u64 - 1
    }

    /// The end of `node`, and the other one.
    fn get_ends(&mut self, number: ConnectionNumber, node: Node) -> Option<[&mut End; 2]> {
        let [first, second] = self.ends.get_mut(number as usize)?.as_mut()?;
        if first.node == node { Some([first, second]) } else { (second.node == node).then_some([second, first]) }
    }
}

impl<T> Harness<T> {
    /// Starts a handshake, of whose end both `nodes` hear through [`Packet::Open`].
    pub fn open_connection(&mut self, nodes: [Node; 2]) -> ConnectionNumber {
        let number = self.connections.insert(nodes);
        nodes.into_iter().for_each(|node| self.send_packet(number, node, Packet::Open));
        number
    }

    /// Links two hosts at once, in place of any link that they have.
    pub fn link_relays(&mut self, first: usize, second: usize) {
        self.unlink_relays(first, second);
        let number = self.connections.insert([first, second].map(Node::Relay));
        for (relay, peer) in [(first, second), (second, first)] {
            self.pass_to_relay(relay, number, Node::Relay(peer), Packet::Open);
        }
    }

    /// Ends the link of two hosts at once, with the frames in transit.
    pub fn unlink_relays(&mut self, first: usize, second: usize) {
        for (relay, peer) in [(first, second), (second, first)] {
            if let Some(&number) = self.hosts[relay].links.get(&peer) {
                self.connections.ends[number as usize] = None;
                self.pass_to_relay(relay, number, Node::Relay(peer), Packet::Close);
            }
        }
    }

    /// The connections of which an end has yet to hear that they are closed, with their nodes in the order of opening.
    pub fn list_connections(&self) -> impl Iterator<Item = (ConnectionNumber, [Node; 2])> {
        let get_nodes = |ends: &Option<[End; 2]>| Some(ends.as_ref()?.each_ref().map(|end| end.node));
        (0..).zip(&self.connections.ends).filter_map(move |(number, ends)| Some((number, get_nodes(ends)?)))
    }

    /// Closes all of `node`'s connections, behind what it has sent on them.
    pub fn close_connections(&mut self, node: Node) {
        for number in 0..self.connections.ends.len() as u64 {
            self.send_packet(number, node, Packet::Close);
        }
    }

    /// Sends `packet`, unless `sender` has closed the connection.
    pub fn send_packet(&mut self, number: ConnectionNumber, sender: Node, packet: Packet) {
        if let Some([near_end, far_end]) = self.connections.get_ends(number, sender).filter(|[end, _]| end.is_open) {
            near_end.is_open = !matches!(packet, Packet::Close);
            let route = Route { number, sender, receiver: far_end.node };
            self.connections.outbox.push_back((route, packet));
        }
    }

    /// Sends `frame` in the name of `sender`, if it has a link to `receiver` or is `receiver`.
    pub fn send_frame(&mut self, sender: usize, receiver: usize, frame: wire::PeerFrame) {
        if sender == receiver {
            self.push_event(receiver, Event::Frame(self.get_relay_id(sender), frame));
        } else if let Some(&number) = self.hosts[sender].links.get(&receiver) {
            self.send_packet(number, Node::Relay(sender), Packet::Peer(frame));
        }
    }

    fn pass_to_relay(&mut self, relay: usize, number: ConnectionNumber, sender: Node, packet: Packet) {
        let (links, id) = (&mut self.hosts[relay].links, ConnectionId(number));
        let event = match (sender, packet) {
            (Node::Relay(peer), Packet::Open) => {
                links.insert(peer, number);
                Event::LinkUp(self.get_relay_id(peer))
            }
            (Node::Relay(peer), Packet::Peer(frame)) => Event::Frame(self.get_relay_id(peer), frame),
            (Node::Relay(peer), _) if links.remove(&peer).is_some() => Event::LinkDown(self.get_relay_id(peer)),
            (Node::Relay(_), _) => return,
            (Node::Phone(_), Packet::Open) => Event::Client(ClientEvent::Connected(id)),
            (Node::Phone(_), Packet::Client(frame)) => Event::Client(ClientEvent::Frame(id, frame)),
            (Node::Phone(_), _) => Event::Client(ClientEvent::Disconnected(id)),
        };
        self.push_event(relay, event);
    }
}

/// Puts the sent packets on their way. A relay's packets leave once its CPU has done the work that made them.
pub(super) fn route_packets(model: &mut impl Model) {
    while let Some((route, mut packet)) = model.get_harness().connections.outbox.pop_front() {
        let Some(delay) = model.route_packet(route, &mut packet) else { continue };
        let harness = model.get_harness();
        let departure_time = match route.sender {
            Node::Relay(relay) => harness.get_cpu_idle_time(relay),
            Node::Phone(_) => harness.now(),
        };
        if let Some([end, _]) = harness.connections.get_ends(route.number, route.receiver) {
            end.last_arrival_time = end.last_arrival_time.max(departure_time + delay);
            harness.scheduler.schedule_at(end.last_arrival_time, Item::Arrival(route, packet));
        }
    }
}

pub(super) fn handle_arrival(model: &mut impl Model, route: Route, packet: Packet) {
    if model.is_stalled(route) {
        let (now, stalled) = (model.get_harness().now(), &mut model.get_harness().connections.stalled);
        return stalled.entry(route).or_insert((now, Vec::new())).1.push(packet);
    }
    resume_route(model, route);
    deliver_packet(model, route, packet);
}

pub(super) fn resume_connections(model: &mut impl Model) {
    for route in Vec::from_iter(model.get_harness().connections.stalled.keys().copied()) {
        if !model.is_stalled(route) {
            resume_route(model, route);
        }
    }
}

fn resume_route(model: &mut impl Model, route: Route) {
    let (_, packets) = model.get_harness().connections.stalled.remove(&route).unwrap_or_default();
    packets.into_iter().for_each(|packet| deliver_packet(model, route, packet));
}

pub(super) fn reset_stalled_connections(model: &mut impl Model, timeout: Duration) {
    let (now, stalled) = (model.get_harness().now(), &mut model.get_harness().connections.stalled);
    for (route, _) in Vec::from_iter(stalled.extract_if(.., |_, (stall_time, _)| now >= *stall_time + timeout)) {
        reset_connection(model, route.number);
    }
}

fn reset_connection(model: &mut impl Model, number: ConnectionNumber) {
    let Some([first, second]) = model.get_harness().connections.ends[number as usize].take() else { return };
    for (sender, receiver) in [(&first, &second), (&second, &first)].into_iter().filter(|(_, end)| end.is_open) {
        pass_to_node(model, Route { number, sender: sender.node, receiver: receiver.node }, Packet::Close);
    }
}

fn deliver_packet(model: &mut impl Model, route: Route, packet: Packet) {
    let connections = &mut model.get_harness().connections;
    let is_open = connections.get_ends(route.number, route.receiver).is_some_and(|[end, _]| end.is_open);
    if matches!(packet, Packet::Close) {
        connections.ends[route.number as usize] = None;
    }
    if is_open {
        pass_to_node(model, route, packet);
    }
}

fn pass_to_node(model: &mut impl Model, route: Route, packet: Packet) {
    let harness = model.get_harness();
    match route.receiver {
        Node::Relay(relay) if harness.get_relay(relay).is_some() => {
            harness.pass_to_relay(relay, route.number, route.sender, packet);
            if !harness.paces_reads {
                hosts::wake_relay(model, relay);
            }
        }
        _ => model.receive_packet(route, packet),
    }
}
