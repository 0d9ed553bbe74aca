//! The hubs: the regions with the most coordinators.
//!
//! Almost every message passes a hub, so a second hop or a fanout there adds the shortest detour that is possible without
//! regard to the phone's region. All phones have the same hubs. `journal/detours.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::Roster;

/// Returns the regions that have at least half as many coordinators as the one with the most.
pub fn list_hubs(roster: &Roster) -> BTreeSet<&str> {
    let mut coordinator_counts = BTreeMap::<&str, usize>::new();
    for relay in roster.relays().iter().filter(|relay| roster.is_coordinator(relay.id)) {
        *coordinator_counts.entry(&relay.region).or_default() += 1;
    }
    let max_count = coordinator_counts.values().copied().max().unwrap_or_default();
    coordinator_counts.into_iter().filter(|&(_, count)| 2 * count >= max_count).map(|(region, _)| region).collect()
}
