//! With `FAILOVER_TRACE=N`, a run prints the packets of the sender and the receiver of its N slowest messages.
//! `FAILOVER_TRACE_START=S` leaves out the messages of the first S seconds of virtual time.

use std::cmp::Reverse;
use std::time::Duration;

use selkie_dst::describe_packet;
use selkie_harness::{Harness, Node, Packet, Route};
use selkie_sim::world::{RegionIndex, get_regions};

use crate::network::{SECOND, SentMessage};

/// A trace starts this long before its message, to include the `prepare` call.
const TRACE_LEAD: Duration = SECOND;
/// Stands for the latency of a message that no phone has received.
const UNDELIVERED_LATENCY: Duration = Duration::from_secs(3600);

pub struct Trace {
    message_count: usize,
    start_time: Duration,
    /// Each phone's packets, with their times of departure.
    packets: Vec<(Duration, Route, String)>,
}

impl Trace {
    pub fn from_environment() -> Option<Self> {
        let message_count = std::env::var("FAILOVER_TRACE").ok()?.parse().expect("FAILOVER_TRACE is a number");
        let start_s = std::env::var("FAILOVER_TRACE_START").map_or(Ok(0), |text| text.parse());
        let start_time = Duration::from_secs(start_s.expect("FAILOVER_TRACE_START is a number"));
        Some(Self { message_count, start_time, packets: Vec::new() })
    }

    pub fn record_packet<T>(&mut self, harness: &Harness<T>, route: Route, packet: &Packet) {
        if [route.sender, route.receiver].iter().any(|node| matches!(node, Node::Phone(_))) {
            self.packets.extend(describe_packet(harness, packet).map(|text| (harness.now(), route, text)));
        }
    }

    pub fn print_slowest<'a>(&self, messages: impl Iterator<Item = &'a SentMessage>, regions: &[RegionIndex]) {
        let describe_node = |node| {
            let (Node::Relay(index) | Node::Phone(index)) = node;
            format!("{node:?} in {}", get_regions()[regions[index]].name)
        };
        let find_slowest = |message: &SentMessage| {
            let slowest = message.deliveries.iter().copied().max_by_key(|&(_, time)| time);
            slowest.unwrap_or((message.sender, UNDELIVERED_LATENCY))
        };
        let messages = messages.filter(|message| message.send_time >= self.start_time);
        let mut slowest = Vec::from_iter(messages.map(|message| (find_slowest(message), message)));
        slowest.sort_by_key(|&((_, latency), _)| Reverse(latency));
        for &((receiver, latency), &SentMessage { sender, send_time, .. }) in slowest.iter().take(self.message_count) {
            println!("== phone {sender} sends at {send_time:?}, and phone {receiver} receives {latency:?} later");
            for (time, route, text) in &self.packets {
                let has_phone = |phone| [route.sender, route.receiver].contains(&Node::Phone(phone));
                if (send_time - TRACE_LEAD..send_time + latency).contains(time)
                    && (has_phone(sender) || has_phone(receiver))
                {
                    let offset_ms = time.as_millis() as i64 - send_time.as_millis() as i64;
                    println!(
                        "{offset_ms:6} {} to {}: {text}",
                        describe_node(route.sender),
                        describe_node(route.receiver)
                    );
                }
            }
        }
    }
}
