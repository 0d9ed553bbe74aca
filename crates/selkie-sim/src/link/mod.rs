//! The network between simulated machines: latency, loss and partitions, applied to byte streams in user space.

mod delay;
mod path;
mod pipe;
mod stamp;

use std::collections::{BTreeMap, BTreeSet};

pub use delay::{delay_link, delay_reads};
pub use path::{Path, SYN_INTERVAL};
pub use pipe::delay_both_ways;
use serde::{Deserialize, Serialize};

use crate::history::{MemberIndex, RelayIndex};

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
