//! How much of its share of one epoch's registrations a fanout uses at each store.
//!
//! A store drops registrations beyond the share, so the fanout never sends any: it refuses a subscription instead.

use std::collections::HashMap;

use selkie_protocol::{RelayId, Roster, TagPrefix};

use crate::roles::shared::stores::{MIN_REGISTRATION_SHARE, get_registration_share};

/// How many of one subscription's prefixes each store has, sorted by store.
pub(super) struct Demand(Box<[(RelayId, u16)]>);

impl Demand {
    pub fn compute(roster: &Roster, prefixes: impl Iterator<Item = TagPrefix>) -> Self {
        let mut stores = Vec::from_iter(prefixes.flat_map(|prefix| roster.get_stores(prefix).ids()));
        stores.sort_unstable();
        Self(stores.chunk_by(RelayId::eq).map(|run| (run[0], run.len() as u16)).collect())
    }

    pub fn get_count(&self, store: RelayId) -> u16 {
        self.0.binary_search_by_key(&store, |&(store, _)| store).map_or(0, |index| self.0[index].1)
    }
}

/// The store has at most `demand + unused_prefixes.len()` registrations of this fanout.
#[derive(Default)]
struct Usage {
    demand: usize,
    /// Those that have lost their last subscriber since they were registered. Some may have a new one.
    unused_prefixes: Vec<TagPrefix>,
}

#[derive(Default)]
pub(super) struct Shares(HashMap<RelayId, Usage>);

impl Shares {
    /// A store whose share has no room for `demand`.
    pub fn find_full_store(&self, roster: &Roster, demand: &Demand) -> Option<RelayId> {
        let is_full = |&&(store, count): &&(RelayId, u16)| {
            let total = self.0.get(&store).map_or(0, |usage| usage.demand) + usize::from(count);
            total > MIN_REGISTRATION_SHARE && total > get_registration_share(roster, store)
        };
        demand.0.iter().find(is_full).map(|&(store, _)| store)
    }

    pub fn add_demand(&mut self, demand: &Demand) {
        for &(store, count) in &demand.0 {
            self.0.entry(store).or_default().demand += usize::from(count);
        }
    }

    pub fn remove_demand(&mut self, demand: &Demand) {
        for &(store, count) in &demand.0 {
            self.0.entry(store).or_default().demand -= usize::from(count);
        }
    }

    /// Notes that `prefix` has lost its last subscriber.
    pub fn add_unused(&mut self, roster: &Roster, prefix: TagPrefix) {
        for store in roster.get_stores(prefix).ids() {
            self.0.entry(store).or_default().unused_prefixes.push(prefix);
        }
    }

    /// Takes the unused prefixes of `store`, but only if their room is needed: releasing a subscription when it ends
    /// would cost a frame to each store, and show which prefixes belong to the phone that has just disconnected.
    pub fn take_surplus(&mut self, roster: &Roster, store: RelayId) -> Vec<TagPrefix> {
        let share = get_registration_share(roster, store);
        let usage = self.0.get_mut(&store).filter(|usage| usage.demand + usage.unused_prefixes.len() > share);
        usage.map(|usage| std::mem::take(&mut usage.unused_prefixes)).unwrap_or_default()
    }
}
