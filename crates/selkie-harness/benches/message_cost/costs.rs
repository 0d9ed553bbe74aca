//! Unit costs, and totals by kind of work. `journal/harness.md` has the source of each unit cost.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_harness::{Packet, Work};
use selkie_protocol::RequestKind;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message, store_message, validation_message};
use selkie_relay::{Event, Lane};

/// At each end of a packet that is a relay: the system call, TCP and the TLS record.
const PACKET_US: f64 = 13.5;
/// At each end too: Protocol Buffers, encryption and copies.
const BYTE_US: f64 = 0.003;
/// Of the event loop or of a worker.
const WAKE_UP_US: f64 = 40.0;
const FSYNC_US: f64 = 270.0;
/// With AVX-512 IFMA.
const PROOF_BATCH_US: f64 = 330.0;
pub const PROOF_US: f64 = 90.0;

#[derive(Clone, Copy, Default)]
pub struct Row {
    /// Frames, wake-ups or tasks.
    pub count: f64,
    pub packets: f64,
    pub bytes: f64,
    pub measured_us: f64,
    pub priced_us: f64,
}

impl Row {
    /// A frame of `byte_count` at one end of its connection. The frames of one burst share a packet.
    pub fn price_frame(byte_count: usize, starts_packet: bool) -> Self {
        let (packets, bytes) = (f64::from(starts_packet), byte_count as f64);
        Self { count: 1.0, packets, bytes, measured_us: 0.0, priced_us: packets * PACKET_US + bytes * BYTE_US }
    }

    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_secs_f64((self.measured_us + self.priced_us) / 1e6)
    }

    fn add_weighted(&mut self, other: &Self, weight: f64) {
        self.count += weight * other.count;
        self.packets += weight * other.packets;
        self.bytes += weight * other.bytes;
        self.measured_us += weight * other.measured_us;
        self.priced_us += weight * other.priced_us;
    }
}

fn name_frame(frame: &wire::PeerFrame) -> &'static str {
    match &frame.body {
        Some(Body::Ping(_) | Body::Pong(_) | Body::FailureReport(_)) => "ping or pong",
        Some(Body::StreamOpen(open)) if open.kind() == RequestKind::Publish => "sealed publish",
        Some(Body::StreamOpen(_) | Body::StreamCancel(_)) => "other sealed request",
        Some(Body::StreamReply(_)) => "sealed reply",
        Some(Body::Validation(message)) => match message.body {
            Some(validation_message::Body::VoteRequest(_)) => "vote request",
            Some(validation_message::Body::Vote(_)) => "vote",
            Some(validation_message::Body::Attestation(_)) => "proof attestation",
            Some(validation_message::Body::ReservationRequest(_)) => "reservations",
            Some(validation_message::Body::ReservationAnswer(_)) => "grants",
            _ => "other validation",
        },
        Some(Body::Fragment(_) | Body::Acknowledgement(_) | Body::DelayNotice(_)) => "flow control",
        Some(Body::Write(_)) => "write",
        Some(Body::WriteResult(_)) => "receipts",
        Some(Body::Store(message)) => match message.body {
            Some(store_message::Body::Register(_)) => "registration",
            Some(store_message::Body::Attestation(_)) => "store attestation",
            Some(store_message::Body::Receipts(_)) => "receipts",
            Some(store_message::Body::FanoutRequest(_)) => "fanout's listing",
            _ => "store's listing",
        },
        Some(Body::Fanout(message)) => match message.body {
            Some(fanout_message::Body::Push(_)) => "push",
            Some(fanout_message::Body::Announce(_)) => "announcement",
            _ => "fanout's listing",
        },
        _ => "chain",
    }
}

pub fn name_packet(packet: &Packet) -> &'static str {
    match packet {
        Packet::Peer(frame) => name_frame(frame),
        Packet::Proxy(_) => "frame to a phone",
        _ => "frame from a phone",
    }
}

/// The row of `work`, and its price apart from the proofs in a batch. A frame is counted where it is sent.
pub fn price_work(work: &Work) -> (&'static str, Row) {
    let (name, count, priced_us) = match work {
        Work::Event(Event::Frame(_, frame)) => (name_frame(frame), 0.0, 0.0),
        Work::Event(Event::Client(_)) => ("frame from a phone", 1.0, 0.0),
        Work::Event(Event::Completed(_)) => ("result of a task", 1.0, 0.0),
        Work::Event(_) => ("link event", 1.0, 0.0),
        Work::Flush => ("wake-up and flush", 1.0, WAKE_UP_US),
        Work::Task(Lane::MessageProofs | Lane::AdmissionProofs) => {
            ("batch of proofs", 1.0, WAKE_UP_US + PROOF_BATCH_US)
        }
        Work::Task(Lane::Records) => ("commit of shares", 1.0, WAKE_UP_US + FSYNC_US),
        Work::Task(Lane::Messages) => ("commit of messages", 1.0, WAKE_UP_US + FSYNC_US),
        Work::Task(_) => ("other task", 1.0, WAKE_UP_US),
    };
    (name, Row { count, priced_us, ..Row::default() })
}

#[derive(Default)]
pub struct Costs {
    rows: BTreeMap<&'static str, Row>,
    /// By index.
    relays: BTreeMap<usize, Row>,
    pub proof_count: f64,
}

impl Costs {
    pub fn record_row(&mut self, relay: usize, name: &'static str, row: &Row) {
        self.rows.entry(name).or_default().add_weighted(row, 1.0);
        self.relays.entry(relay).or_default().add_weighted(row, 1.0);
    }

    pub fn add_weighted(&mut self, other: &Self, weight: f64) {
        other.rows.iter().for_each(|(name, row)| self.rows.entry(name).or_default().add_weighted(row, weight));
        other.relays.iter().for_each(|(&relay, row)| self.relays.entry(relay).or_default().add_weighted(row, weight));
        self.proof_count += weight * other.proof_count;
    }

    /// Prints the costs of one second, divided by `rate` messages.
    pub fn print_table(&self, title: &str, rate: f64) {
        let mut total = Row::default();
        self.rows.values().for_each(|row| total.add_weighted(row, 1.0));
        println!("\n{title:<22}   count packets   bytes  measured µs  priced µs");
        for (name, row) in self.rows.iter().chain([(&"total", &total)]) {
            let [count, packets, bytes, measured_us, priced_us] =
                [row.count, row.packets, row.bytes, row.measured_us, row.priced_us].map(|sum| sum / rate);
            println!("{name:<22}{count:>8.2}{packets:>8.2}{bytes:>8.0}{measured_us:>13.0}{priced_us:>11.0}");
        }
        let cpu_time_ms = (total.measured_us + total.priced_us) / rate / 1000.0;
        println!("per message: {cpu_time_ms:.2} ms of CPU time, {:.2} proofs", self.proof_count / rate);
        self.print_relays("% of a core", |row| (row.measured_us + row.priced_us) / 1e4);
        self.print_relays("Mbit/s", |row| row.bytes * 8e-6);
    }

    fn print_relays(&self, unit: &str, get_value: impl Fn(&Row) -> f64) {
        let mut values = Vec::from_iter(self.relays.values().map(get_value));
        values.sort_by(f64::total_cmp);
        println!(
            "median and busiest relay: {:.1} and {:.1} {unit}",
            values[values.len() / 2],
            values[values.len() - 1]
        );
    }
}
