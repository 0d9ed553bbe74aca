//! Slow links: each relay's packets pass queues that have a fixed rate, no priorities and no size limit.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use selkie_harness::{Node, Packet, Route};

use crate::reservations::ReservationMeter;

/// TCP keeps the rest of a phone's backlog in its socket, where it delays no other connection.
const MAX_PHONE_QUEUE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Direction {
    Up,
    Down,
}

#[derive(Default)]
struct Queue {
    idle_time: Duration,
    /// When the queue would be empty if it had only frames between relays.
    peer_idle_time: Duration,
}

impl Queue {
    /// Returns the delay of a packet that occupies the link for `duration`.
    fn push_packet(&mut self, now: Duration, duration: Duration, is_between_relays: bool) -> Duration {
        self.idle_time = self.idle_time.max(now) + duration;
        if !is_between_relays {
            return self.idle_time - now;
        }
        self.peer_idle_time = self.peer_idle_time.max(now) + duration;
        self.idle_time.min(self.peer_idle_time + MAX_PHONE_QUEUE) - now
    }
}

#[derive(Default)]
pub struct Bottlenecks {
    /// `None` for links without a limit.
    bytes_per_ms: Option<u32>,
    /// The links of single relays, in place of `bytes_per_ms`.
    relay_bytes_per_ms: BTreeMap<Node, f64>,
    /// Otherwise only a relay's frames to other relays are limited.
    limits_all_packets: bool,
    queues: BTreeMap<(Node, Direction), Queue>,
    /// Added to each frame between relays, on links without a limit.
    pub route_delay: Duration,
    /// Up to this much is added to `route_delay`. The amount changes every 100 ms.
    pub route_jitter: Duration,
    /// Links between two of these have no `route_delay`.
    pub undelayed_relays: Vec<Node>,
    /// Of the limited packets.
    pub sent_bytes: usize,
    /// The same by sender.
    pub sender_bytes: BTreeMap<Node, usize>,
    pub reservation_meter: ReservationMeter,
    /// Of a frame between relays.
    pub max_delay: Duration,
}

impl Bottlenecks {
    /// Limits what each relay sends to other relays.
    pub fn limit_uplinks(bytes_per_ms: u32) -> Self {
        Self { bytes_per_ms: Some(bytes_per_ms), ..Self::default() }
    }

    /// Limits all that each relay sends, and all that it receives.
    pub fn limit_links(mbit_per_s: u32) -> Self {
        Self { limits_all_packets: true, ..Self::limit_uplinks(125 * mbit_per_s) }
    }

    /// Like [`Self::limit_links`], with each relay's own rate.
    pub fn limit_each_link(mbit_per_s: impl IntoIterator<Item = f64>) -> Self {
        let rates =
            mbit_per_s.into_iter().enumerate().map(|(relay, mbit_per_s)| (Node::Relay(relay), 125.0 * mbit_per_s));
        Self { relay_bytes_per_ms: rates.collect(), ..Self::limit_links(1) }
    }

    /// Returns the delay that the queues add to `packet`, which is sent at `now`.
    pub fn queue_packet(&mut self, now: Duration, route: Route, packet: &Packet) -> Duration {
        let Some(bytes_per_ms) = self.bytes_per_ms else {
            let is_delayed = [route.sender, route.receiver].iter().any(|node| !self.undelayed_relays.contains(node));
            if !is_delayed || !matches!(packet, Packet::Peer(_)) {
                return Duration::ZERO;
            } else if self.route_jitter.is_zero() {
                return self.route_delay;
            }
            let fraction = ChaCha12Rng::seed_from_u64(now.as_millis() as u64 / 100).random();
            return self.route_delay + self.route_jitter.mul_f64(fraction);
        };
        let byte_count = match packet {
            Packet::Peer(frame) => frame.encoded_len(),
            Packet::Client(frame) if self.limits_all_packets => frame.encoded_len(),
            Packet::Proxy(frame) if self.limits_all_packets => frame.encoded_len(),
            _ => return Duration::ZERO,
        };
        let (duration, mut delay) = (Duration::from_millis(byte_count as u64) / bytes_per_ms, Duration::ZERO);
        let is_between_relays = matches!(packet, Packet::Peer(_));
        let downlink = self.limits_all_packets.then_some((route.receiver, Direction::Down));
        for key in downlink.into_iter().chain([(route.sender, Direction::Up)]) {
            if let (Node::Relay(_), _) = key {
                let own_rate = self.relay_bytes_per_ms.get(&key.0);
                let duration =
                    own_rate.map_or(duration, |&rate| Duration::from_millis(byte_count as u64).div_f64(rate));
                delay = delay.max(self.queues.entry(key).or_default().push_packet(now, duration, is_between_relays));
            }
        }
        self.sent_bytes += byte_count;
        *self.sender_bytes.entry(route.sender).or_default() += byte_count;
        self.reservation_meter.record_packet(route, packet, byte_count);
        if is_between_relays {
            self.max_delay = self.max_delay.max(delay);
        }
        delay
    }
}
