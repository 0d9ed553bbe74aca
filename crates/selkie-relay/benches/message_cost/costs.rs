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
    byte_count: usize,
}

#[derive(Default)]
pub struct Costs {
    rows: BTreeMap<&'static str, Row>,
    sent_bytes: BTreeMap<RelayId, usize>,
    pub proof_count: u64,
}

/// The row of a frame between relays.
pub fn name_frame(frame: &wire::PeerFrame) -> &'static str {
    match &frame.body {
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
        row.byte_count += byte_count;
        *self.sent_bytes.entry(relay_id).or_default() += byte_count;
    }

    pub fn print_table(&self, message_count: usize, duration_s: u64) {
        let (mut total, message_count) = (Row::default(), message_count as f64);
        let print_row = |name: &str, row: &Row| {
            let values = [row.duration.as_secs_f64() * 1e6, row.count as f64, row.byte_count as f64];
            let [duration_us, count, byte_count] = values.map(|value| value / message_count);
            println!("{name:<20}{duration_us:>8.1}{count:>8.2}{byte_count:>8.0}");
        };
        println!("{:<20}{:>8}{:>8}{:>8}", "per message", "µs", "count", "bytes");
        for (name, row) in &self.rows {
            print_row(name, row);
            total.duration += row.duration;
            total.count += row.count;
            total.byte_count += row.byte_count;
        }
        print_row("total", &total);
        let mut rates: Vec<_> =
            self.sent_bytes.values().map(|&bytes| bytes as f64 * 8e-6 / duration_s as f64).collect();
        rates.sort_by(f64::total_cmp);
        println!("{:.2} proofs verified per message", self.proof_count as f64 / message_count);
        println!("Mbit/s: median relay {:.1}, busiest {:.1}", rates[rates.len() / 2], rates[rates.len() - 1]);
    }
}
