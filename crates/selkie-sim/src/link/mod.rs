//! The network between simulated machines: latency, loss and partitions, applied to byte streams in user space.

mod delay;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use delay::delay_reads;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::history::RelayIndex;
use crate::workload::{Latency, NetworkSpec};
use crate::world::{self, RegionIndex};

const SEGMENT_BYTES: usize = 1_448;
/// Linux's minimum retransmission timeout, which it adds to the round-trip time.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_COUNT: u32 = 6;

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

    /// Draws the one-way delay of `byte_count` bytes. Each loss costs a retransmission timeout, which then doubles.
    pub fn draw_delay(&self, byte_count: usize, rng: &mut impl Rng) -> Duration {
        let mut delay = self.round_trip / 2;
        let mut probability = 1.0 - (1.0 - self.loss_probability).powi(byte_count.div_ceil(SEGMENT_BYTES) as i32);
        for retransmission in 0..MAX_RETRANSMISSION_COUNT {
            if probability == 0.0 || !rng.random_bool(probability) {
                break;
            }
            delay += (self.round_trip + MIN_RETRANSMISSION_TIMEOUT) * (1 << retransmission);
            probability = self.loss_probability;
        }
        delay
    }
}

/// The active partitions, by the index of their fault.
pub type Partitions = BTreeMap<u32, Partition>;

/// Some relays and phones that are cut off from the rest.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Partition {
    /// Whether the isolated side still receives.
    pub is_one_way: bool,
    pub relays: BTreeSet<RelayIndex>,
    /// This machine's phones on the isolated side. Relay processes do not need them.
    #[serde(skip)]
    pub phones: BTreeSet<u32>,
}

impl Partition {
    /// Returns whether bytes between nodes on the given sides are lost.
    pub fn is_cut(&self, is_sender_isolated: bool, is_receiver_isolated: bool) -> bool {
        is_sender_isolated != is_receiver_isolated && (is_sender_isolated || !self.is_one_way)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::derive_rng;

    #[test]
    fn loss_stalls_a_share_of_the_segments() {
        let path = Path { round_trip: Duration::from_millis(100), loss_probability: 0.02 };
        let rng = &mut derive_rng(1, "test", 0);
        let delays: Vec<_> = (0..10_000).map(|_| path.draw_delay(100, rng).as_millis()).collect();
        assert!(delays.iter().all(|delay| [50, 350, 950, 2_150].contains(delay)));
        assert!((150..250).contains(&delays.iter().filter(|delay| **delay > 50).count()));
    }

    #[test]
    fn one_way_partition_cuts_only_what_the_isolated_side_sends() {
        let list_cuts = |is_one_way| {
            let partition = Partition { is_one_way, ..Partition::default() };
            [(true, false), (false, true), (true, true), (false, false)].map(|(from, to)| partition.is_cut(from, to))
        };
        assert_eq!(list_cuts(false), [true, true, false, false]);
        assert_eq!(list_cuts(true), [true, false, false, false]);
    }
}
