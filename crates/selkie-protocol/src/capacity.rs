//! What a relay can carry, and the weights that follow from it. Replicas compute them on their logs, so all are integers.
//!
//! A role's weight is the rate of messages, in thousandths per second, whose cost in that role exhausts the relay's scarcest
//! resource. Only ratios between relays matter. `journal/weights.md` has the costs' sources.

use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Rejection, RelayInfo, Roster, wire};

/// The period of a traffic limit. It covers every calendar month.
pub const TRAFFIC_PERIOD_S: u64 = 31 * 86_400;
/// A day's peak has this multiple of its mean rate.
const PEAK_FACTOR: u64 = 2;
const MAX_CORE_COUNT: f64 = 1024.0;
/// With so many cores, a relay is limited by the one thread of its state machine.
const MAX_USABLE_MILLICORES: u32 = 4000;
/// No relay has over one part in this many of a role's weight, unless half of the relays do. It is then in at most about half
/// of the groups of stores, and so remains a possible proxy.
const MIN_SHARE_DIVISOR: u64 = 14;
/// A relay takes up to this multiple of its share for the sake of a shorter path.
const MAX_LOAD_FACTOR: f64 = 2.0;
/// How often a relay repeats a `LoadReport`.
pub const LOAD_REPORT_INTERVAL: Duration = Duration::from_secs(5);
const MARKABLE_DIVISOR: usize = 5;
/// Every checkpoint and view carries the marks.
const MAX_MARKED_COUNT: usize = 100;

/// A kind of work that is divided among the relays by weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A seat in a cell.
    Validator,
    /// A seat in a group of stores.
    Store,
    /// What phones draw: proxies, second hops, fanouts and witnesses.
    Forwarder,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 3] = [Self::Validator, Self::Store, Self::Forwarder];

    /// What one message costs all relays in this role together: microseconds of CPU time, and kilobits sent.
    const fn get_message_costs(self) -> (u64, u64) {
        match self {
            Self::Validator => (2150, 90),
            Self::Store => (1075, 144),
            Self::Forwarder => (1075, 126),
        }
    }
}

/// The disk space, in MB, that a week's retention takes for each message per second at the peak.
const STORE_DISK_COST_MB: u64 = 4550;

impl wire::Capacity {
    /// That of a relay which has declared none.
    pub const DEFAULT: Self =
        Self { millicores: 1000, bandwidth_kbit_s: 100_000, disk_mb: 160_000, monthly_traffic_gb: 0 };

    /// Refuses a capacity without cores, bandwidth or disk.
    pub fn check_values(&self) -> Result<(), Rejection> {
        match self.list_resources().contains(&0) {
            true => Err(Rejection::malformed("a relay's cores, bandwidth and disk must be positive")),
            false => Ok(()),
        }
    }

    /// Replaces each field that is not zero in `changes`. A `monthly_traffic_gb` of `u32::MAX` lifts that limit.
    pub fn apply_changes(self, changes: Self) -> Self {
        let select = |old, new| if new == 0 { old } else { new };
        Self {
            millicores: select(self.millicores, changes.millicores),
            bandwidth_kbit_s: select(self.bandwidth_kbit_s, changes.bandwidth_kbit_s),
            disk_mb: select(self.disk_mb, changes.disk_mb),
            monthly_traffic_gb: match changes.monthly_traffic_gb {
                u32::MAX => 0,
                traffic_gb => select(self.monthly_traffic_gb, traffic_gb),
            },
        }
    }

    /// Replaces the traffic limit by the peak bandwidth that it sustains.
    pub fn fold_traffic_limit(self) -> Self {
        let sustained_kbit_s = u64::from(self.monthly_traffic_gb) * 8_000_000 * PEAK_FACTOR / TRAFFIC_PERIOD_S;
        let limit = u32::try_from(sustained_kbit_s).ok().filter(|&limit| limit > 0).unwrap_or(u32::MAX);
        Self { bandwidth_kbit_s: self.bandwidth_kbit_s.min(limit), monthly_traffic_gb: 0, ..self }
    }

    /// The bandwidth in bytes per second, after the traffic limit.
    pub fn compute_byte_rate(self) -> f64 {
        f64::from(self.fold_traffic_limit().bandwidth_kbit_s.max(1)) * 125.0
    }

    /// The cores, bandwidth and disk, in the units of their fields.
    pub fn list_resources(&self) -> [u32; 3] {
        [self.millicores, self.bandwidth_kbit_s, self.disk_mb]
    }

    /// The inverse of [`Self::list_resources`], without a traffic limit. Each resource is at least 1.
    pub fn from_resources(resources: [u32; 3]) -> Self {
        let [millicores, bandwidth_kbit_s, disk_mb] = resources.map(|amount| amount.max(1));
        Self { millicores, bandwidth_kbit_s, disk_mb, monthly_traffic_gb: 0 }
    }

    /// Applies `combine` to each resource of the two capacities, after their traffic limits.
    pub fn combine_resources(self, other: Self, combine: impl Fn(u32, u32) -> u32) -> Self {
        let [left, right] = [self, other].map(|capacity| capacity.fold_traffic_limit().list_resources());
        Self::from_resources(std::array::from_fn(|index| combine(left[index], right[index])))
    }

    /// The load that the cores carry, in thousandths of one core's. Each core after the first adds two thirds.
    pub fn count_usable_millicores(self) -> u32 {
        let further_millicores = self.millicores.min(MAX_USABLE_MILLICORES).saturating_sub(1000);
        self.millicores.min(1000) + further_millicores * 2 / 3
    }

    /// The weight for `role`, before [`WeightScale`] limits it. It is positive.
    pub fn compute_weight(self, role: Role) -> u64 {
        let [_, bandwidth_kbit_s, disk_mb] = self.fold_traffic_limit().list_resources().map(u64::from);
        let millicores = u64::from(self.count_usable_millicores());
        let (cpu_cost_us, sent_kbit) = role.get_message_costs();
        let disk_weight = if role == Role::Store { disk_mb * 1000 / STORE_DISK_COST_MB } else { u64::MAX };
        (millicores * 1_000_000 / cpu_cost_us).min(bandwidth_kbit_s * 1000 / sent_kbit).min(disk_weight).max(1)
    }
}

impl fmt::Display for wire::Capacity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [cores, bandwidth_mbit_s, disk_gb] = self.list_resources().map(|amount| f64::from(amount) / 1000.0);
        write!(formatter, "{cores} core(s), {bandwidth_mbit_s} Mbit/s, {disk_gb} GB")?;
        match self.monthly_traffic_gb {
            0 => Ok(()),
            traffic_gb => write!(formatter, ", {traffic_gb} GB a month"),
        }
    }
}

impl RelayInfo {
    /// The capacity that the operator has signed.
    pub fn get_declared_capacity(&self) -> wire::Capacity {
        self.capacity.unwrap_or(wire::Capacity::DEFAULT)
    }

    /// The part of that which the registry trusts the relay with.
    pub fn get_earned_capacity(&self) -> wire::Capacity {
        let earned = self.credit.and_then(|credit| credit.earned);
        earned.unwrap_or_else(|| self.get_declared_capacity().fold_traffic_limit())
    }

    /// The part that the relay's own configuration allows, as far as the registry knows.
    pub fn get_own_limit(&self) -> wire::Capacity {
        let own_limit = self.credit.and_then(|credit| credit.own_limit);
        own_limit.unwrap_or_else(|| self.get_declared_capacity().fold_traffic_limit())
    }

    /// Returns the own limit of this relay if its configuration has `capacity`.
    pub fn clamp_own_limit(&self, capacity: wire::Capacity) -> wire::Capacity {
        self.get_declared_capacity().combine_resources(capacity, u32::min)
    }

    /// The capacity from which the relay's weights follow.
    pub fn get_credited_capacity(&self) -> wire::Capacity {
        match self.credit {
            Some(_) => self.get_earned_capacity().combine_resources(self.get_own_limit(), u32::min),
            None => self.get_declared_capacity().fold_traffic_limit(),
        }
    }
}

/// Returns how many relays a checkpoint marks at most. If more are slow, the whole network is overloaded.
pub fn count_markable_relays(roster: &Roster) -> usize {
    (roster.relays().len() / MARKABLE_DIVISOR).min(MAX_MARKED_COUNT)
}

/// How one role's weights are distributed over a roster.
#[derive(Clone, Copy, Debug)]
pub struct WeightScale {
    role: Role,
    median: u64,
    limit: u64,
}

impl WeightScale {
    /// `relays` must not be empty.
    pub(crate) fn new<'a>(relays: impl Iterator<Item = &'a RelayInfo>, role: Role) -> Self {
        let mut weights = Vec::from_iter(relays.map(|relay| relay.get_credited_capacity().compute_weight(role)));
        weights.sort_unstable();
        let median = weights[weights.len() / 2];
        // The heaviest relays get the limit, one after another, until the next one is within it.
        let (mut other_total, mut limited_count, mut limit) = (weights.iter().sum::<u64>(), 0, 0);
        for &weight in weights.iter().rev().take(MIN_SHARE_DIVISOR as usize) {
            limit = other_total / (MIN_SHARE_DIVISOR - limited_count);
            if weight <= limit {
                break;
            }
            (other_total, limited_count) = (other_total - weight, limited_count + 1);
        }
        Self { role, median, limit: limit.max(median) }
    }

    /// The weight of `relay`, which need not be in the roster.
    pub fn get_weight(&self, relay: &RelayInfo) -> u64 {
        relay.get_credited_capacity().compute_weight(self.role).min(self.limit)
    }

    /// The weight of the roster's median relay.
    pub fn median(&self) -> u64 {
        self.median
    }

    /// The share of the draws in which `relay` may win for being near. It is 1 from half of the median weight on.
    pub fn get_candidate_share(&self, relay: &RelayInfo) -> f64 {
        (MAX_LOAD_FACTOR * self.get_weight(relay) as f64 / self.median as f64).min(1.0)
    }
}

/// The `capacity` table of a relay's entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CapacitySection {
    /// The cores that the relay may use. A shared core counts as a fraction.
    pub cores: f64,
    /// The rate at which it may send.
    pub bandwidth_mbit_s: NonZeroU32,
    /// The largest size of its data directory.
    pub disk_mb: NonZeroU32,
    /// The most that it may send in any 31 days.
    pub monthly_traffic_gb: Option<NonZeroU32>,
}

impl CapacitySection {
    /// Fails if `cores` is out of range.
    pub fn to_wire(&self) -> Result<wire::Capacity, Rejection> {
        if !(0.001..=MAX_CORE_COUNT).contains(&self.cores) {
            return Err(Rejection::malformed(format!("cores is {}, expected 0.001 to {MAX_CORE_COUNT}", self.cores)));
        }
        Ok(wire::Capacity {
            millicores: (self.cores * 1000.0).round() as u32,
            bandwidth_kbit_s: self.bandwidth_mbit_s.get().saturating_mul(1000),
            disk_mb: self.disk_mb.get(),
            monthly_traffic_gb: self.monthly_traffic_gb.map_or(0, NonZeroU32::get),
        })
    }

    /// Rounds the bandwidth up.
    pub fn from_wire(capacity: wire::Capacity) -> Self {
        let to_positive = |amount| NonZeroU32::new(amount).unwrap_or(NonZeroU32::MIN);
        Self {
            cores: f64::from(capacity.millicores) / 1000.0,
            bandwidth_mbit_s: to_positive(capacity.bandwidth_kbit_s.div_ceil(1000)),
            disk_mb: to_positive(capacity.disk_mb),
            monthly_traffic_gb: NonZeroU32::new(capacity.monthly_traffic_gb),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;

    fn create_capacity(millicores: u32, bandwidth_mbit_s: u32, disk_gb: u32) -> wire::Capacity {
        wire::Capacity::from_resources([millicores, bandwidth_mbit_s * 1000, disk_gb * 1000])
    }

    /// Returns the forwarders' weights of relays with these bandwidths, as bandwidths again. The unit is 10 kbit/s.
    fn limit_bandwidths(bandwidths: &[u32]) -> Vec<u64> {
        let template = TestNetwork::new(5).roster().relays()[0].clone();
        let relays = Vec::from_iter(bandwidths.iter().map(|&bandwidth| RelayInfo {
            capacity: Some(wire::Capacity::from_resources([u32::MAX, 10 * bandwidth, 1])),
            ..RelayInfo::clone(&template)
        }));
        let scale = WeightScale::new(relays.iter(), Role::Forwarder);
        relays.iter().map(|relay| (scale.get_weight(relay) * 126 + 5000) / 10_000).collect()
    }

    #[test]
    fn weight_follows_the_scarcest_resource_of_the_role() {
        let list_weights = |capacity: wire::Capacity| Role::ALL.map(|role| capacity.compute_weight(role) / 1000);
        assert_eq!(list_weights(create_capacity(1000, 85, 300)), [465, 65, 674]);
        assert_eq!(list_weights(create_capacity(1000, 9, 30_000)), [100, 62, 71]);
        assert_eq!(list_weights(create_capacity(100, 1000, 30_000)), [46, 93, 93]);
        let weigh_cores = |millicores| list_weights(create_capacity(millicores, 1000, 30_000))[0];
        assert_eq!([1000, 2000, 4000, 64_000].map(weigh_cores), [465, 774, 1395, 1395]);
        assert_eq!(Role::ALL.map(|role| wire::Capacity::from_resources([0; 3]).compute_weight(role).min(1)), [1; 3]);
    }

    #[test]
    fn traffic_limit_lowers_the_bandwidth_to_twice_its_mean_rate() {
        let fold =
            |monthly_traffic_gb| wire::Capacity { monthly_traffic_gb, ..wire::Capacity::DEFAULT }.fold_traffic_limit();
        assert_eq!([0, 1, 1000, u32::MAX].map(|limit| fold(limit).bandwidth_kbit_s), [100_000, 5, 5973, 100_000]);
    }

    #[test]
    fn no_relay_gets_over_a_fourteenth_unless_the_median_does() {
        assert_eq!(limit_bandwidths(&[5, 100, 100, 100, 9000]), [5, 100, 100, 100, 100]);
        assert_eq!(limit_bandwidths(&[&[100; 24][..], &[9000, 500]].concat())[23..], [100, 200, 200]);
        assert_eq!(limit_bandwidths(&[&[100; 125][..], &[9000, 500]].concat())[124..], [100, 1000, 500]);
    }

    #[test]
    fn section_with_invalid_cores_names_the_key() {
        for cores in [0.0, -1.0, f64::NAN, 2000.0] {
            let section = CapacitySection { cores, ..CapacitySection::from_wire(wire::Capacity::DEFAULT) };
            assert!(section.to_wire().unwrap_err().detail.starts_with("cores is"));
        }
    }
}
