//! The targets that do not depend on the state of the running network.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Plan;
use crate::history::RelayIndex;
use crate::workload::Target;

impl Plan {
    /// Selects among `relays`. Returns `None` for `registry_leader` and `busiest:N`, which must be observed.
    pub fn select_targets(
        &self,
        target: &Target,
        relays: &[RelayIndex],
        rng: &mut impl Rng,
    ) -> Option<Vec<RelayIndex>> {
        let keep_relays =
            |keep: &dyn Fn(RelayIndex) -> bool| Vec::from_iter(relays.iter().copied().filter(|relay| keep(*relay)));
        let keep_domain = |domains: &[Option<u32>], number: u32| {
            keep_relays(&|relay| domains.get(relay as usize) == Some(&Some(number - 1)))
        };
        let (candidates, count) = match target {
            Target::All => (relays.to_vec(), relays.len()),
            Target::Random(count) => (relays.to_vec(), *count as usize),
            Target::RandomPercent(percent) => {
                (relays.to_vec(), ((relays.len() as f64 * percent / 100.0).round() as usize).max(1))
            }
            Target::Regions(regions) => {
                (keep_relays(&|relay| regions.contains(&self.relay_regions[relay as usize])), relays.len())
            }
            Target::Registry(count) => (keep_relays(&|relay| relay < self.topology.replica_count), *count as usize),
            Target::Provider(number) => (keep_domain(&self.topology.providers, *number), relays.len()),
            Target::Owner(number) => (keep_domain(&self.topology.owners, *number), relays.len()),
            Target::RegistryLeader | Target::Busiest(_) => return None,
        };
        let mut selected: Vec<_> = candidates.sample(rng, count).copied().collect();
        selected.sort_unstable();
        Some(selected)
    }
}
