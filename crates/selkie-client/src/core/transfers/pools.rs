//! Which relays store a part.
//!
//! A reader asks for all parts of a file together, so a store with parts of two epochs could link those epochs' nullifiers.
//! Each epoch of a file therefore has its own *pool* of relays, which is small enough to leave pools for the later ones.

use std::collections::BTreeSet;

use rand::Rng;
use selkie_protocol::{DomainKind, Epoch, MIN_SEPARATING_ROSTER, RelayId, RelayInfo, Roster, count_shards};

use crate::attachment::descriptor::PartLocation;
use crate::draw::draw_bandwidth_key;

/// The parts that a file is expected to send in an epoch beside texts.
const PARTS_PER_EPOCH: usize = 12;
/// The share of the roster's bandwidth that a part's stores leave to its readers' proxies, which are none of them.
const MIN_PROXY_BANDWIDTH_SHARE: f64 = 0.4;

/// Draws the stores of a part of `epoch`, after which the file has `later_count` more. `others` are its other parts.
///
/// Relays of the lowest `rank` go first. The rules for owners and providers come next, because they keep the part from
/// being lost, and then the pools. Within those rules, the draw avoids `marked_ids` and leaves bandwidth for proxies.
pub fn draw_stores<'a, K: Ord>(
    roster: &Roster,
    (epoch, later_count): (Epoch, usize),
    others: impl Iterator<Item = &'a PartLocation>,
    marked_ids: &[RelayId],
    rng: &mut impl Rng,
    rank: impl Fn(RelayId) -> K,
) -> Vec<RelayId> {
    let (same, foreign): (Vec<_>, Vec<_>) = others.partition(|location| location.get_epoch() == epoch);
    let [pool, used] =
        [same, foreign].map(|parts| BTreeSet::from_iter(parts.into_iter().flat_map(PartLocation::list_stores)));
    let pool_size = roster.relays().len().saturating_sub(used.len()) / (1 + later_count.div_ceil(PARTS_PER_EPOCH));
    let is_pool_full = pool.len() + count_shards(roster) > pool_size;
    let mut draws = Vec::new();
    for (avoids_used, stays_in_pool) in [(true, is_pool_full), (true, false), (false, false)] {
        let draw = |rng: &mut _, marked_ids: &[RelayId], reserved_ids: &[RelayId]| {
            roster.draw_shard_stores(rng, |&RelayInfo { id, .. }| {
                let pool_rank = (avoids_used && used.contains(&id), stays_in_pool && !pool.contains(&id));
                (rank(id), pool_rank, marked_ids.contains(&id), reserved_ids.contains(&id))
            })
        };
        let store_ids = draw(&mut *rng, marked_ids, &[]);
        if roster.relays().len() >= MIN_SEPARATING_ROSTER
            && compute_bandwidth_share(roster, &store_ids) > 1.0 - MIN_PROXY_BANDWIDTH_SHARE
        {
            let reserved_ids = draw_reserved_relays(roster, marked_ids, rng);
            draws.push(draw(&mut *rng, marked_ids, &reserved_ids));
        }
        draws.push(store_ids);
        draws.extend((!marked_ids.is_empty()).then(|| draw(&mut *rng, &[], &[])));
    }
    draws.into_iter().min_by_key(|store_ids| count_excess(roster, store_ids)).expect("there are at least three draws")
}

/// Returns the share of the roster's bandwidth that `relay_ids` have.
fn compute_bandwidth_share(roster: &Roster, relay_ids: &[RelayId]) -> f64 {
    let get_bandwidth = |relay: &RelayInfo| relay.get_credited_capacity().compute_byte_rate();
    let members = roster.relays().iter().filter(|relay| relay_ids.contains(&relay.id));
    members.map(|relay| get_bandwidth(relay)).sum::<f64>()
        / roster.relays().iter().map(|relay| get_bandwidth(relay)).sum::<f64>()
}

/// Draws unmarked relays by bandwidth, until they have [`MIN_PROXY_BANDWIDTH_SHARE`].
fn draw_reserved_relays(roster: &Roster, marked_ids: &[RelayId], rng: &mut impl Rng) -> Vec<RelayId> {
    let mut relays = Vec::from_iter(roster.relays().iter().filter(|relay| !marked_ids.contains(&relay.id)));
    relays.sort_by_cached_key(|relay| draw_bandwidth_key(relay, rng));
    let mut relay_ids = Vec::from_iter(relays.iter().map(|relay| relay.id));
    let is_enough = |&count: &usize| compute_bandwidth_share(roster, &relay_ids[..count]) >= MIN_PROXY_BANDWIDTH_SHARE;
    relay_ids.truncate((0..relay_ids.len()).find(is_enough).unwrap_or_default());
    relay_ids
}

/// Counts the stores beyond the limits for one host, owner and provider.
fn count_excess(roster: &Roster, store_ids: &[RelayId]) -> [usize; 3] {
    [DomainKind::Host, DomainKind::Owner, DomainKind::Provider].map(|kind| {
        let is_excess = |index: &usize| {
            let sharing =
                store_ids[..*index].iter().filter(|&&other| roster.shares_domain(kind, store_ids[*index], other));
            sharing.count() >= kind.max_seats()
        };
        (0..store_ids.len()).filter(is_excess).count()
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{PART_UNIT_BYTES, Part, PartLayout, PartName};

    use super::*;

    /// Draws the stores of a file that sends 16 parts in each of `epoch_count` epochs.
    fn draw_file(relay_count: usize, provider_count: usize, epoch_count: usize, seed: u64) -> (bool, [usize; 3]) {
        let test = TestNetwork::with_edit(relay_count, |file| {
            for (index, relay) in file.relays.iter_mut().enumerate() {
                relay.address = format!("10.{index}.0.1:7400");
                (relay.owner, relay.provider) =
                    (format!("owner-{index}"), format!("provider-{}", index % provider_count));
            }
        });
        let (rng, mut locations, mut max_excess) = (&mut StdRng::seed_from_u64(seed), Vec::new(), [0; 3]);
        for index in 0..16 * epoch_count {
            let (epoch, later_count) = (Epoch(index as u64 / 16), 16 * epoch_count - index - 1);
            let store_ids = draw_stores(test.roster(), (epoch, later_count), locations.iter(), &[], rng, |_| ());
            max_excess = max_excess.max(count_excess(test.roster(), &store_ids));
            let part = Part { epoch, layout: PartLayout::new(10, PART_UNIT_BYTES).unwrap(), name: PartName([0; 32]) };
            locations.push(PartLocation::new(&part, &store_ids));
        }
        (PartLocation::has_shared_store(locations.iter()), max_excess)
    }

    #[test]
    fn ten_relays_for_each_epoch_keep_the_epochs_apart() {
        for (relay_count, epoch_count) in [(10, 1), (30, 3), (130, 13), (200, 2)] {
            assert_eq!(draw_file(relay_count, relay_count, epoch_count, 1), (false, [0; 3]), "{relay_count} relays");
        }
        assert_eq!(draw_file(29, 29, 3, 1), (true, [0; 3]));
    }

    #[test]
    fn pools_yield_to_the_rule_for_providers() {
        let results = Vec::from_iter((0..10).map(|seed| draw_file(30, 6, 3, seed)));
        assert!(results.iter().all(|&(_, excess)| excess == [0; 3]), "{results:?}");
        assert!(results.iter().any(|&(has_shared_store, _)| has_shared_store));
    }
}
