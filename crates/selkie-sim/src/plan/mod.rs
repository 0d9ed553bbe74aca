//! Everything that a run does, as a pure function of the workload. Each machine of a split run derives the same plan.

mod channels;
mod members;
mod random;
mod schedule;
mod targets;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use channels::ChannelSampler;
pub use members::{Absence, Members};
pub use random::{derive_rng, draw_arrivals};
pub use schedule::PlannedMessage;

use crate::history::{RelayIndex, TimeMs, Topology, convert_seconds};
use crate::workload::Workload;
use crate::world::{self, RegionIndex};

/// A workload with every random choice made.
#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub topology: Topology,
    /// The region of each relay, those that join later included.
    pub relay_regions: Vec<RegionIndex>,
    pub members: Members,
    pub channels: ChannelSampler,
}

impl Plan {
    /// Expands `workload`.
    pub fn new(workload: Workload) -> Self {
        let network = &workload.network;
        let joining_count: u32 = workload.faults.iter().filter_map(|fault| fault.count).sum();
        Self {
            topology: Topology {
                relay_count: network.relays,
                replica_count: network.registry_replicas,
                subscribers: channels::draw_subscribers(&workload),
            },
            relay_regions: world::apportion_regions((network.relays + joining_count) as usize),
            members: Members::new(&workload),
            channels: ChannelSampler::new(&workload),
            workload,
        }
    }

    /// Returns the length of the measured time.
    pub fn get_duration_ms(&self) -> TimeMs {
        convert_seconds(self.workload.duration_s)
    }

    /// Returns the relays that the fault at `fault_index` adds; none unless it is a `join`.
    pub fn get_joining_relays(&self, fault_index: usize) -> Range<RelayIndex> {
        let faults = &self.workload.faults;
        let start =
            self.topology.relay_count + faults[..fault_index].iter().filter_map(|fault| fault.count).sum::<u32>();
        start..start + faults[fault_index].count.unwrap_or(0)
    }
}
