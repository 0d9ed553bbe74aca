//! What a path's latency and loss do to a TCP connection. `journal/transport.md` compares the model with Linux.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::workload::{Latency, NetworkSpec};
use crate::world::{self, RegionIndex};

const SEGMENT_BYTES: usize = 1_448;
/// What the retransmission timeout adds to the round trip: the minimum of Selkie's sockets, and the kernel's timer slack.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(60);
const MAX_RETRANSMISSION_COUNT: usize = 6;
/// How often the kernel repeats its first SYNs.
pub const SYN_INTERVAL: Duration = Duration::from_secs(1);

/// The one-way delay of one write.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    /// If no write follows.
    pub duration: Duration,
    /// The path's round trip, if the write's last segment is lost.
    tail_loss_round_trip: Option<Duration>,
}

impl Delay {
    /// Returns the delay if the next write follows after `gap`. The sender then waits for its acknowledgement, not the timeout.
    pub fn apply_next_write(self, gap: Duration) -> Duration {
        match self.tail_loss_round_trip.filter(|&round_trip| gap < round_trip + TIMEOUT_MARGIN) {
            // The sender allows a quarter of the round trip for reordering.
            Some(round_trip) => self.duration - TIMEOUT_MARGIN + gap.max(round_trip / 4),
            None => self.duration,
        }
    }
}

/// The path between two regions.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    pub round_trip: Duration,
    /// The probability that a segment is lost.
    pub loss_probability: f64,
}

impl Path {
    /// Returns the path between `regions` in `network`.
    pub fn new(network: &NetworkSpec, regions: (RegionIndex, RegionIndex)) -> Self {
        let round_trip = match network.latency {
            Latency::None => Duration::ZERO,
            Latency::World => world::get_regions()[regions.0].round_trips[regions.1],
        };
        Self { round_trip, loss_probability: network.loss_percent / 100.0 }
    }

    /// Draws the duration of a TCP handshake.
    pub fn draw_handshake_delay(&self, rng: &mut impl Rng) -> Duration {
        self.round_trip + SYN_INTERVAL * self.draw_loss_count(2, rng)
    }

    /// Draws the delay of `byte_count` bytes. A loss costs a round trip if a later segment reveals it, and otherwise a
    /// timeout, which doubles with each further loss.
    pub(super) fn draw_delay(&self, byte_count: usize, rng: &mut impl Rng) -> Delay {
        let is_tail_lost = self.draw_loss(byte_count.min(1), rng);
        let mut delay = self.round_trip / 2;
        if is_tail_lost || self.draw_loss(byte_count.saturating_sub(1) / SEGMENT_BYTES, rng) {
            delay += self.round_trip + (self.round_trip + TIMEOUT_MARGIN) * ((1 << self.draw_loss_count(1, rng)) - 1);
        }
        let margin = if is_tail_lost { TIMEOUT_MARGIN } else { Duration::ZERO };
        Delay { duration: delay + margin, tail_loss_round_trip: is_tail_lost.then_some(self.round_trip) }
    }

    /// Draws whether any of `segment_count` segments is lost.
    fn draw_loss(&self, segment_count: usize, rng: &mut impl Rng) -> bool {
        self.loss_probability > 0.0 && !rng.random_bool((1.0 - self.loss_probability).powi(segment_count as i32))
    }

    /// Draws how many transmissions of `segment_count` segments fail in a row.
    fn draw_loss_count(&self, segment_count: usize, rng: &mut impl Rng) -> u32 {
        (0..MAX_RETRANSMISSION_COUNT).take_while(|_| self.draw_loss(segment_count, rng)).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::derive_rng;

    const FRAME_COUNT: u32 = 100_000;

    /// Returns the mean delay beyond propagation of frames that leave at random times and arrive in order.
    fn compute_mean_excess(path: Path, frames_per_s: f64) -> Duration {
        let rng = &mut derive_rng(1, "test", 0);
        let [mut send_time, mut arrival_time, mut total_delay] = [Duration::ZERO; 3];
        for _ in 0..FRAME_COUNT {
            let byte_count = if rng.random_bool(0.01) { 17_000 } else { 850 };
            let gap = Duration::from_secs_f64((1.0 - rng.random::<f64>()).ln().abs() / frames_per_s);
            arrival_time = arrival_time.max(send_time + path.draw_delay(byte_count, rng).apply_next_write(gap));
            total_delay += arrival_time - send_time;
            send_time += gap;
        }
        total_delay / FRAME_COUNT - path.round_trip / 2
    }

    #[test]
    fn mean_cost_of_loss_is_within_40_percent_of_that_measured_on_linux() {
        for (round_trip_ms, loss_probability, measured_ms) in
            [(30, 0.01, [0.8, 1.5, 1.6]), (150, 0.01, [2.5, 6.7, 16.5]), (80, 0.03, [5.9, 11.3, 17.2])]
        {
            let path = Path { round_trip: Duration::from_millis(round_trip_ms), loss_probability };
            for (frames_per_s, expected_ms) in [1.0, 10.0, 80.0].into_iter().zip(measured_ms) {
                let mean_ms = compute_mean_excess(path, frames_per_s).as_secs_f64() * 1e3;
                assert!((0.6..1.4).contains(&(mean_ms / expected_ms)), "{path:?}, {frames_per_s}/s: {mean_ms} ms");
            }
        }
    }

    #[test]
    fn lost_syn_or_its_answer_costs_a_second() {
        let path = Path { round_trip: Duration::from_millis(100), loss_probability: 0.01 };
        let rng = &mut derive_rng(1, "test", 0);
        let delays: Vec<_> = (0..10_000).map(|_| path.draw_handshake_delay(rng).as_millis()).collect();
        assert!(delays.iter().all(|delay| delay % 1000 == 100));
        assert!((150..250).contains(&delays.iter().filter(|delay| **delay > 100).count()));
    }
}
