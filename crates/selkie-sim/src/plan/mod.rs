//! Everything that a run does, as a pure function of the workload. Each machine of a split run derives the same plan.

mod channels;
mod classes;
mod domains;
mod members;
mod random;
mod schedule;
mod targets;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use channels::ChannelSampler;
pub use classes::{RelaySize, draw_sizes};
use domains::draw_domains;
pub use domains::format_domain;
pub use members::{Absence, Members};
pub use random::{derive_rng, draw_arrivals};
pub use schedule::PlannedMessage;

use crate::history::{MemberIndex, RelayIndex, TimeMs, Topology, convert_seconds};
use crate::workload::{ChannelKind, NetworkSpec, Workload};
use crate::world::{self, RegionIndex};

/// A phone that is offline when the measured time ends returns within this time.
const MAX_LATE_RETURN_MS: TimeMs = 30_000;

/// A workload with every random choice made.
#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub topology: Topology,
    /// The region of each relay, those that join later included.
    pub relay_regions: Vec<RegionIndex>,
    /// The size of each, or none without `network.relay_classes`.
    pub relay_sizes: Vec<RelaySize>,
    pub members: Members,
    /// The channels in which any member can send.
    pub channels: ChannelSampler,
    /// Those and the contact chats.
    chats: ChannelSampler,
}

/// Returns the region of each of `relay_count` relays.
pub fn list_relay_regions(network: &NetworkSpec, relay_count: usize) -> Vec<RegionIndex> {
    let get_share = |region: &world::Region| match network.relay_region_shares.is_empty() {
        true => region.share,
        false => network.relay_region_shares.get(region.name).copied().unwrap_or(0.0),
    };
    let regions = world::apportion_shares(&Vec::from_iter(world::get_regions().iter().map(get_share)), relay_count);
    let select_region = |(index, region)| world::find_listed_region(&network.relay_regions, index).unwrap_or(region);
    regions.into_iter().enumerate().map(select_region).collect()
}

impl Plan {
    /// Expands `workload`.
    pub fn new(workload: Workload) -> Self {
        let network = &workload.network;
        let joining_count: u32 = workload.faults.iter().filter_map(|fault| fault.count).sum();
        let members = Members::new(&workload);
        let total_count = (network.relays + joining_count) as usize;
        let relay_sizes = draw_sizes(workload.seed, network, total_count);
        let get_capacity = |relay| relay_sizes.get(relay).map_or(1.0, |size: &RelaySize| size.class.mbit_s.into());
        let capacities = Vec::from_iter((0..network.relays as usize).map(get_capacity));
        let topology = Topology {
            relay_count: network.relays,
            replica_count: network.registry_replicas,
            subscribers: channels::draw_subscribers(&workload, &members),
            contact_chats: channels::list_contact_chats(&workload),
            suspended_phones: members.suspended.clone(),
            device_pairs: members.device_pairs.clone(),
            providers: draw_domains(workload.seed, "providers", &network.provider_shares, &capacities),
            owners: draw_domains(workload.seed, "owners", &network.owner_shares, &capacities),
        };
        Self {
            relay_regions: list_relay_regions(network, total_count),
            relay_sizes,
            members,
            channels: ChannelSampler::new(&workload, &topology, &[ChannelKind::Channel]),
            chats: ChannelSampler::new(&workload, &topology, &[ChannelKind::Channel, ChannelKind::Contact]),
            topology,
            workload,
        }
    }

    /// Returns the length of the measured time.
    pub fn get_duration_ms(&self) -> TimeMs {
        convert_seconds(self.workload.duration_s)
    }

    /// Returns when the phone of `absence` comes back.
    pub fn get_return_ms(&self, absence: &Absence) -> TimeMs {
        absence.end_ms.min(self.get_duration_ms() + MAX_LATE_RETURN_MS)
    }

    /// Returns one of the first relays nearest to a member's phone, always the same.
    pub fn find_home_relay(&self, member: MemberIndex) -> RelayIndex {
        let round_trips = &world::get_regions()[self.members.get_region(member)].round_trips;
        let regions = &self.relay_regions[..self.topology.relay_count as usize];
        let nearest = regions.iter().min_by_key(|region| round_trips[**region]);
        let relays: Vec<_> = (0..).zip(regions).filter(|(_, region)| Some(*region) == nearest).collect();
        relays[member as usize % relays.len()].0
    }

    /// Returns the first relays, and those that join before `time_s`.
    pub fn list_relays_at(&self, time_s: f64) -> Vec<RelayIndex> {
        let earlier_faults = self.workload.faults.iter().enumerate().filter(|(_, fault)| fault.at_s < time_s);
        let joined = earlier_faults.flat_map(|(index, _)| self.get_joining_relays(index));
        (0..self.topology.relay_count).chain(joined).collect()
    }

    /// Returns the relays that the fault at `fault_index` adds; none unless it is a `join`.
    pub fn get_joining_relays(&self, fault_index: usize) -> Range<RelayIndex> {
        let faults = &self.workload.faults;
        let start =
            self.topology.relay_count + faults[..fault_index].iter().filter_map(|fault| fault.count).sum::<u32>();
        start..start + faults[fault_index].count.unwrap_or(0)
    }
}
