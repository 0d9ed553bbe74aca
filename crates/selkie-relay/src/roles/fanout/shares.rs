//! How much of its share of one epoch's registrations a fanout uses at each store.
//!
//! A store drops registrations beyond the share, so the fanout never sends any: it refuses a subscription instead.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::{RelayId, Roster, TagPrefix};

use crate::roles::shared::stores::get_registration_share;

/// How many of one subscription's prefixes each store has.
pub(super) type Demand = BTreeMap<RelayId, u16>;

pub(super) fn compute_demand(roster: &Roster, prefixes: impl Iterator<Item = TagPrefix>) -> Demand {
    let mut demand = Demand::new();
    for store in prefixes.flat_map(|prefix| roster.get_stores(prefix).ids()) {
        *demand.entry(store).or_default() += 1;
    }
    demand
}

/// The store has at most `demand + unused_prefixes.len()` registrations of this fanout.
#[derive(Default)]
struct Usage {
    demand: usize,
    /// Registered, but without a subscriber.
    unused_prefixes: BTreeSet<TagPrefix>,
}

#[derive(Default)]
pub(super) struct Shares(BTreeMap<RelayId, Usage>);

impl Shares {
    /// A store whose share has no room for `demand`.
    pub fn find_full_store(&self, roster: &Roster, demand: &Demand) -> Option<RelayId> {
        let share = get_registration_share(roster.relays().len());
        let get_total = |store| self.0.get(store).map_or(0, |usage| usage.demand) + usize::from(demand[store]);
        demand.keys().find(|&store| get_total(store) > share).copied()
    }

    pub fn add_demand(&mut self, demand: &Demand) {
        for (&store, &count) in demand {
            self.0.entry(store).or_default().demand += usize::from(count);
        }
    }

    pub fn remove_demand(&mut self, demand: &Demand) {
        for (&store, &count) in demand {
            self.0.entry(store).or_default().demand -= usize::from(count);
        }
    }

    /// Notes that `prefix` has got its first subscriber, or lost its last.
    pub fn set_used(&mut self, roster: &Roster, prefix: TagPrefix, is_used: bool) {
        for store in roster.get_stores(prefix).ids() {
            let unused_prefixes = &mut self.0.entry(store).or_default().unused_prefixes;
            _ = if is_used { unused_prefixes.remove(&prefix) } else { unused_prefixes.insert(prefix) };
        }
    }

    /// Takes the unused prefixes of `store`, but only if their room is needed: releasing a subscription when it ends
    /// would cost a frame to each store, and show which prefixes belong to the phone that has just disconnected.
    pub fn take_surplus(&mut self, roster: &Roster, store: RelayId) -> BTreeSet<TagPrefix> {
        let share = get_registration_share(roster.relays().len());
        let usage = self.0.get_mut(&store).filter(|usage| usage.demand + usage.unused_prefixes.len() > share);
        usage.map(|usage| std::mem::take(&mut usage.unused_prefixes)).unwrap_or_default()
    }
}
