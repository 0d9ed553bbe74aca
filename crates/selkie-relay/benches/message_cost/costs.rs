//! Totals by kind of work.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use selkie_protocol::RelayId;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::wire::{self, fanout_message};

#[derive(Default)]
struct Row {
    duration: Duration,
    count: usize,
    sent_bytes: BTreeMap<RelayId, usize>,
}

#[derive(Default)]
pub struct Costs {
    rows: BTreeMap<&'static str, Row>,
    pub proof_count: u64,
}

/// The row of a frame between relays.
pub fn name_frame(frame: &wire::PeerFrame) -> &'static str {
    match &frame.body {
        Some(Body::Ping(_) | Body::Pong(_)) => "ping or pong",
        Some(Body::StreamOpen(_)) => "sealed request",
        Some(Body::StreamReply(_)) => "sealed reply",
        Some(Body::Validation(message)) => match message.body {
            Some(Validation::VoteRequest(_)) => "vote request",
            Some(Validation::Vote(_)) => "vote",
            Some(Validation::Attestation(_)) => "attestation",
            _ => "other validation",
        },
        Some(Body::Write(_)) => "write",
        Some(Body::WriteResult(_)) => "receipt",
        Some(Body::Fanout(wire::FanoutMessage { body: Some(fanout_message::Body::Push(_)) })) => "push",
        Some(Body::Fanout(_)) => "announcement",
        _ => "other frame",
    }
}

impl Costs {
    /// Runs `work`, and adds its time to the row `name`.
    pub fn time_work<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = work();
        self.rows.entry(name).or_default().duration += start_time.elapsed();
        result
    }

    /// Counts a frame or task of `relay_id`.
    pub fn count_item(&mut self, name: &'static str, relay_id: RelayId, byte_count: usize) {
        let row = self.rows.entry(name).or_default();
        row.count += 1;
        *row.sent_bytes.entry(relay_id).or_default() += byte_count;
    }

    fn sum_rows(&self) -> Row {
        let mut total = Row::default();
        for row in self.rows.values() {
            total.duration += row.duration;
            total.count += row.count;
            for (&relay_id, byte_count) in &row.sent_bytes {
                *total.sent_bytes.entry(relay_id).or_default() += byte_count;
            }
        }
        total
    }

    /// Prints each row's costs per message, and what the median and the busiest relay sent.
    pub fn print_table(&self, message_count: usize, duration_s: u64) {
        let (total, message_count) = (self.sum_rows(), message_count as f64);
        let mut relay_ids = Vec::from_iter(total.sent_bytes.keys());
        relay_ids.sort_by_key(|relay_id| total.sent_bytes[relay_id]);
        println!("per message               µs   count   bytes   median, busiest Mbit/s");
        for (name, row) in self.rows.iter().chain([(&"total", &total)]) {
            let byte_count: usize = row.sent_bytes.values().sum();
            let sums = [row.duration.as_secs_f64() * 1e6, row.count as f64, byte_count as f64];
            let [duration_us, count, byte_count] = sums.map(|sum| sum / message_count);
            let [median, busiest] = [relay_ids.len() / 2, relay_ids.len() - 1]
                .map(|index| *row.sent_bytes.get(relay_ids[index]).unwrap_or(&0) as f64 * 8e-6 / duration_s as f64);
            println!("{name:<20}{duration_us:>8.1}{count:>8.2}{byte_count:>8.0}{median:>9.1}{busiest:>9.1}");
        }
        println!("{:.2} proofs verified per message", self.proof_count as f64 / message_count);
    }
}
