//! Connections that behave like TCP: in order, stalled by a partition, and reset after a long stall.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire;
use selkie_sim::world::get_regions;

use crate::world::{Wakeup, World};

/// As in the relay's runtime.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Relay(usize),
    Phone(usize),
}

#[allow(clippy::large_enum_variant)]
pub enum Packet {
    Open,
    Peer(wire::PeerFrame),
    Client(wire::ClientFrame),
    Proxy(wire::ProxyFrame),
    Close,
}

/// Never reused.
pub type ConnectionNumber = u64;

/// One end of a connection, and what is on its way to it.
struct End {
    node: Node,
    is_open: bool,
    last_arrival_time: Duration,
    /// Packets that have crossed the network, with the time at which they did.
    arrived: VecDeque<(Duration, Packet)>,
}

#[derive(Default)]
pub struct Connections {
    ends: BTreeMap<ConnectionNumber, [End; 2]>,
    count: u64,
}

impl World<'_> {
    /// Opens a connection. Each end hears of it through [`Packet::Open`].
    pub fn open_connection(&mut self, nodes: [Node; 2]) -> ConnectionNumber {
        self.connections.count += 1;
        let number = self.connections.count;
        let make_end = |node| End { node, is_open: true, last_arrival_time: Duration::ZERO, arrived: VecDeque::new() };
        self.connections.ends.insert(number, nodes.map(make_end));
        for node in nodes {
            self.send_packet(number, node, Packet::Open);
        }
        number
    }

    pub fn send_packet(&mut self, number: ConnectionNumber, sender: Node, packet: Packet) {
        let Some(ends) = self.connections.ends.get_mut(&number) else { return };
        let side = usize::from(ends[0].node == sender);
        if !ends[1 - side].is_open {
            return;
        }
        ends[1 - side].is_open = !matches!(packet, Packet::Close);
        let [first, second] = [sender, ends[side].node].map(|node| match node {
            Node::Relay(relay) => self.scenario.relay_regions[relay],
            Node::Phone(phone) => self.scenario.phone_regions[phone],
        });
        let retransmission_ms = if self.rng.random_bool(0.002) { self.rng.random_range(200..600) } else { 0 };
        let jitter = Duration::from_micros(self.rng.random_range(0..2000) + retransmission_ms * 1000);
        let arrival_time = self.scheduler.now() + get_regions()[first].round_trips[second] / 2 + jitter;
        ends[side].last_arrival_time = ends[side].last_arrival_time.max(arrival_time);
        self.scheduler.schedule_at(ends[side].last_arrival_time, Wakeup::Arrival { number, side, packet });
    }

    /// Closes all of `node`'s connections, behind what it has sent on them.
    pub fn close_connections(&mut self, node: Node) {
        let numbers = self.connections.ends.iter().filter(|(_, ends)| ends.iter().any(|end| end.node == node));
        let numbers: Vec<_> = numbers.map(|(&number, _)| number).collect();
        for number in numbers {
            self.send_packet(number, node, Packet::Close);
        }
    }

    pub fn handle_arrival(&mut self, number: ConnectionNumber, side: usize, packet: Packet) {
        if let Some(ends) = self.connections.ends.get_mut(&number) {
            ends[side].arrived.push_back((self.scheduler.now(), packet));
            self.deliver_arrived(number, side);
        }
    }

    fn deliver_arrived(&mut self, number: ConnectionNumber, side: usize) {
        while let Some(ends) = self.connections.ends.get_mut(&number) {
            let (sender, receiver) = (ends[1 - side].node, ends[side].node);
            let is_stalled = self.conditions.is_blocked(self.scenario, sender, receiver);
            let Some((_, packet)) = ends[side].arrived.pop_front_if(|_| !is_stalled) else { return };
            let is_open = ends[side].is_open;
            if matches!(packet, Packet::Close) {
                self.connections.ends.remove(&number);
            }
            if is_open {
                self.deliver_packet(number, sender, receiver, packet);
            }
        }
    }

    fn deliver_packet(&mut self, number: ConnectionNumber, sender: Node, receiver: Node, packet: Packet) {
        match receiver {
            Node::Relay(relay) => self.deliver_to_relay(relay, number, sender, packet),
            Node::Phone(phone) => self.deliver_to_phone(phone, number, packet),
        }
    }

    /// Delivers what a partition has held up, resets what it has held up for too long, and links the relays that lack a
    /// link.
    pub fn maintain_connections(&mut self) {
        let now = self.scheduler.now();
        let get_stall_time = |ends: &[End; 2]| ends.iter().filter_map(|end| Some(end.arrived.front()?.0)).min();
        let stalled: Vec<_> =
            self.connections.ends.iter().filter_map(|(&number, ends)| Some((number, get_stall_time(ends)?))).collect();
        for (number, stall_time) in stalled {
            if now < stall_time + STALL_TIMEOUT {
                for side in 0..2 {
                    self.deliver_arrived(number, side);
                }
            } else if let Some([first, second]) = self.connections.ends.remove(&number) {
                for (sender, receiver) in
                    [(&first, &second), (&second, &first)].into_iter().filter(|(_, end)| end.is_open)
                {
                    self.deliver_packet(number, sender.node, receiver.node, Packet::Close);
                }
            }
        }
        let linked: Vec<[Node; 2]> = self.connections.ends.values().map(|ends| [ends[0].node, ends[1].node]).collect();
        for second in 0..self.relays.len() {
            for first in 0..second {
                let nodes = [Node::Relay(first), Node::Relay(second)];
                if !linked.contains(&nodes) && self.can_link(first, second) {
                    self.open_connection(nodes);
                }
            }
        }
    }
}
