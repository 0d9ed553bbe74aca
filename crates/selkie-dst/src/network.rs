//! The delays of packets, and the runtime's upkeep of links.

use std::time::Duration;

use rand::RngExt;
use selkie_harness::{Model, Node, Route};
use selkie_sim::world::get_regions;

use crate::world::World;

/// As in the relay's runtime.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

impl World<'_> {
    /// The latency between the regions, with jitter and an occasional retransmission.
    pub fn draw_delay(&mut self, route: Route) -> Duration {
        let [first, second] = [route.sender, route.receiver].map(|node| match node {
            Node::Relay(relay) => self.scenario.relay_regions[relay],
            Node::Phone(phone) => self.scenario.phone_regions[phone],
        });
        let rng = match route.sender {
            Node::Relay(relay) => self.streams.get_rng("relay's packet delay", relay),
            Node::Phone(phone) => self.streams.get_rng("phone's packet delay", phone),
        };
        let retransmission_ms = if rng.random_bool(0.002) { rng.random_range(200..600) } else { 0 };
        let jitter = Duration::from_micros(rng.random_range(0..2000) + retransmission_ms * 1000);
        get_regions()[first].round_trips[second] / 2 + jitter
    }

    /// Resets what a partition has held up for too long, delivers what it no longer holds up, and links the relays that
    /// lack a link.
    pub fn maintain_connections(&mut self) {
        self.reset_stalled_connections(STALL_TIMEOUT);
        self.resume_connections();
        let linked: Vec<_> = self.harness.list_connections().map(|(_, nodes)| nodes).collect();
        for second in 0..self.relays.len() {
            for first in 0..second {
                let nodes = [Node::Relay(first), Node::Relay(second)];
                if !linked.contains(&nodes) && self.can_link(first, second) {
                    self.harness.open_connection(nodes);
                }
            }
        }
    }
}
