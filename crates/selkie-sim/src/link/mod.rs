//! The network between simulated machines: latency, loss and partitions, applied to byte streams in user space.

mod delay;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use delay::delay_reads;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::history::{MemberIndex, RelayIndex};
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

/// Which links of its relays and phones a [`Partition`] cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum PartitionKind {
    /// Those to the rest, in both directions.
    TwoWay,
    /// Those to the rest, in the outbound direction.
    OneWay,
    /// Those to all other relays, its own included, and none to a phone.
    RelayLinks,
}

/// Some relays and phones that are cut off.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Partition {
    pub kind: PartitionKind,
    pub relays: BTreeSet<RelayIndex>,
    /// This machine's phones on the isolated side. Relay processes do not need them.
    #[serde(skip)]
    pub phones: BTreeSet<MemberIndex>,
}

/// A relay or a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Relay(RelayIndex),
    Phone(MemberIndex),
}

impl Partition {
    /// Returns whether bytes from `sender` to `receiver` are lost.
    pub fn is_cut(&self, sender: Node, receiver: Node) -> bool {
        let [is_sender_isolated, is_receiver_isolated] = [sender, receiver].map(|node| match node {
            Node::Relay(relay) => self.relays.contains(&relay),
            Node::Phone(member) => self.phones.contains(&member),
        });
        match self.kind {
            PartitionKind::TwoWay => is_sender_isolated != is_receiver_isolated,
            PartitionKind::OneWay => is_sender_isolated && !is_receiver_isolated,
            PartitionKind::RelayLinks => {
                matches!((sender, receiver), (Node::Relay(_), Node::Relay(_)))
                    && (is_sender_isolated || is_receiver_isolated)
            }
        }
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
    fn each_kind_of_partition_cuts_its_own_links() {
        use Node::{Phone, Relay};
        // A link, and whether a two-way partition, a one-way partition and an isolation cut it.
        for (sender, receiver, expected) in [
            (Relay(0), Relay(2), [true, true, true]),
            (Relay(2), Relay(0), [true, false, true]),
            (Relay(0), Relay(1), [false, false, true]),
            (Relay(2), Relay(3), [false, false, false]),
            (Phone(0), Relay(0), [false, false, false]),
            (Phone(0), Relay(2), [true, true, false]),
            (Phone(1), Relay(0), [true, false, false]),
            (Relay(0), Phone(1), [true, true, false]),
        ] {
            let cuts = [PartitionKind::TwoWay, PartitionKind::OneWay, PartitionKind::RelayLinks]
                .map(|kind| Partition { kind, relays: [0, 1].into(), phones: [0].into() }.is_cut(sender, receiver));
            assert_eq!(cuts, expected, "{sender:?} to {receiver:?}");
        }
    }
}
