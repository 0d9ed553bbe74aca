//! When each frame of a message leaves, from which `scripts/message_hops.py` derives the delay of each leg.

use std::collections::HashMap;
use std::fmt::Write;
use std::time::Duration;

use selkie_harness::{Node, Packet, Route};
use selkie_protocol::wire::{self, client_frame, proxy_frame};
use selkie_protocol::{Epoch, RelayId, RequestKind, open_request};
use selkie_sim::payload::decode_payload;
use selkie_sim::plan::derive_rng;
use selkie_sim::relay::{get_trace_key, visit_hops};
use selkie_sim::world::get_regions;

use crate::Setup;
use crate::phones::derive_invite;

/// Lines of a kind, a key, the time in µs, the indices of sender and receiver, the sender's region, and further numbers.
pub struct Trace<'a> {
    setup: &'a Setup,
    pub lines: String,
    /// The channels that each phone has sent to.
    channels: HashMap<usize, Vec<u32>>,
    /// The key of the last reply that a phone has received.
    reply_key: u64,
}

impl<'a> Trace<'a> {
    pub fn new(setup: &'a Setup) -> Self {
        Self { setup, lines: String::new(), channels: HashMap::new(), reply_key: 0 }
    }

    fn record_line(&mut self, kind: &str, key: u64, time: Duration, ends: [Node; 2], numbers: &[u64]) {
        _ = write!(self.lines, "{kind} {key} {}", time.as_micros());
        for node @ (Node::Relay(index) | Node::Phone(index)) in ends {
            _ = write!(self.lines, " {index} {}", get_regions()[self.setup.find_region(node)].name);
        }
        numbers.iter().for_each(|number| _ = write!(self.lines, " {number}"));
        self.lines.push('\n');
    }

    pub fn record_send(&mut self, time: Duration, phone: usize, message_index: usize) {
        let message = &self.setup.schedule[message_index];
        self.channels.entry(phone).or_default().push(message.channel);
        self.record_line("send", message_index as u64, time, [Node::Phone(phone); 2], &[message.size.into()]);
    }

    pub fn record_arrival(&mut self, packet: &Packet) {
        if let Packet::Proxy(wire::ProxyFrame { body: Some(proxy_frame::Body::Reply(reply)), .. }) = packet {
            self.reply_key = get_trace_key(&reply.ciphertext);
        }
    }

    pub fn record_delivery(&mut self, time: Duration, phone: usize, message_index: usize, resume_time: Duration) {
        let numbers = [self.reply_key, resume_time.as_micros() as u64];
        self.record_line("delivery", message_index as u64, time, [Node::Phone(phone); 2], &numbers);
    }

    fn find_message_index(&self, phone: usize, envelope: &wire::Envelope) -> Option<u64> {
        let mut invites = self.channels.get(&phone)?.iter().rev().map(|&channel| derive_invite(channel));
        let (_, payload) = invites.find_map(|invite| invite.decrypt(Epoch(envelope.epoch), &envelope.payload))?;
        Some(decode_payload(&payload).0)
    }

    pub fn record_departure(&mut self, time: Duration, route: Route, packet: &Packet) {
        let ends = [route.sender, route.receiver];
        match (route.sender, packet) {
            (Node::Phone(_), Packet::Open) => self.record_line("dial", 0, time, ends, &[]),
            (Node::Phone(phone), Packet::Client(frame)) => match &frame.body {
                Some(client_frame::Body::Forward(forward)) if forward.kind() == RequestKind::Publish => {
                    let (keys, mut rng) = (self.setup.test.get_keys(RelayId(forward.relay_id)), derive_rng(0, "", 0));
                    let (publish, _): (wire::Publish, _) =
                        open_request(keys, forward.kind(), &forward.sealed, &mut rng).expect("the keys match");
                    let Some(envelope) = publish.envelope else {
                        return self.record_line("reservation", 0, time, ends, &[]);
                    };
                    // Only the messages of channels are traced.
                    let Some(index) = self.find_message_index(phone, &envelope) else { return };
                    let numbers = [get_trace_key(&forward.sealed), get_trace_key(&envelope.nullifier)];
                    self.record_line("publish", index, time, ends, &numbers);
                }
                Some(client_frame::Body::Forward(forward)) if forward.kind() == RequestKind::Tree => {
                    self.record_line("tree", 0, time, ends, &[])
                }
                Some(client_frame::Body::Ticket(_)) => self.record_line("ticket", 0, time, ends, &[]),
                _ => {}
            },
            (_, Packet::Peer(wire::PeerFrame { body: Some(body) })) => {
                visit_hops(body, |kind, key| self.record_line(kind, key, time, ends, &[]))
            }
            _ => {}
        }
    }
}
