//! Draws the stores of a part. All phones have the same weights, so a draw's result says nothing about its phone.

use rand::{Rng, RngExt};

use crate::{RelayId, RelayInfo, Roster, count_shards};

/// The share of its disk that the seats of the median relay are taken to fill.
const MEDIAN_SEAT_SHARE: f64 = 0.5;
const MIN_SPARE_SHARE: f64 = 0.05;
/// The shards, in MB, whose reads take 40% of 1 kbit/s at a day's peak.
const DISK_MB_PER_KBIT_S: f64 = 4.8;

impl Roster {
    /// For each relay in ring order, the disk space in MB that its store seats leave, as far as its bandwidth can serve it.
    fn list_shard_weights(&self) -> Vec<f64> {
        let capacities = Vec::from_iter(self.relays().iter().map(|relay| relay.get_credited_capacity()));
        let mut seat_densities = vec![0.0; capacities.len()];
        for &index in self.list_store_seats() {
            seat_densities[index as usize] += 1.0 / f64::from(capacities[index as usize].disk_mb);
        }
        let mut sorted = Vec::from_iter(seat_densities.iter().copied().filter(|&density| density > 0.0));
        sorted.sort_by(f64::total_cmp);
        let median = sorted[sorted.len() / 2];
        let weights = capacities.iter().zip(seat_densities).map(|(capacity, density)| {
            let spare_share = (1.0 - MEDIAN_SEAT_SHARE * density / median).max(MIN_SPARE_SHARE);
            (f64::from(capacity.disk_mb) * spare_share).min(f64::from(capacity.bandwidth_kbit_s) * DISK_MB_PER_KBIT_S)
        });
        weights.collect()
    }

    /// Draws [`count_shards`] different members by their spare disk.
    ///
    /// The lowest `rank` goes first, which lets a phone avoid unreachable or full relays. Then come the rules of one shard
    /// for a host or an owner and two for a provider, and then the relays that have not announced their departure.
    pub fn draw_shard_stores<K: Ord>(&self, rng: &mut impl Rng, mut rank: impl FnMut(&RelayInfo) -> K) -> Vec<RelayId> {
        let members = self.relays().iter().zip(self.list_domains()).zip(self.list_shard_weights());
        let mut candidates = Vec::from_iter(members.map(|((relay, &domains), weight)| {
            // An exponentially distributed key. The bits of positive floats have their order.
            let key = (-(-rng.random::<f64>()).ln_1p() / weight).abs().to_bits();
            (relay.id, domains, rank(relay), (!relay.is_staying(), key))
        }));
        let (mut store_ids, mut store_domains) = (Vec::new(), Vec::new());
        while store_ids.len() < count_shards(self) {
            let best = (candidates.iter().enumerate())
                .min_by_key(|(_, (_, domains, rank, order))| (rank, domains.compute_excess(&store_domains).0, order));
            let (id, domains, ..) = candidates.swap_remove(best.expect("a roster has count_shards members").0);
            store_ids.push(id);
            store_domains.push(domains);
        }
        store_ids
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use crate::testing::TestNetwork;
    use crate::{CapacitySection, DomainKind, wire};

    /// Two relays have each owner, and ten each provider. The first relay has 2 Mbit/s.
    fn create_network() -> TestNetwork {
        TestNetwork::with_edit(60, |file| {
            for (index, relay) in file.relays.iter_mut().enumerate() {
                relay.address = format!("10.{index}.0.1:7400");
                (relay.owner, relay.provider) = (format!("owner-{}", index / 2), format!("provider-{}", index / 10));
            }
            let capacity = wire::Capacity { bandwidth_kbit_s: 2000, ..wire::Capacity::DEFAULT };
            file.relays[0].capacity = Some(CapacitySection::from_wire(capacity));
        })
    }

    #[test]
    fn stores_keep_the_domain_rules_and_follow_the_weights_and_the_rank() {
        let (test, rng) = (create_network(), &mut StdRng::seed_from_u64(1));
        let (roster, ids) = (test.roster(), Vec::from_iter(test.list_relay_ids()));
        let draws = Vec::from_iter((0..500).map(|_| roster.draw_shard_stores(rng, |relay| relay.id == ids[59])));
        for (stores, kind) in
            draws.iter().flat_map(|stores| [(stores, DomainKind::Owner), (stores, DomainKind::Provider)])
        {
            let count_sharing = |&id: &_| stores.iter().filter(|&&other| roster.shares_domain(kind, id, other)).count();
            assert_eq!((stores.len(), stores.iter().map(count_sharing).max()), (10, Some(kind.max_seats())));
        }
        let [slow, usual, avoided] =
            [0, 30, 59].map(|index| draws.iter().filter(|it| it.contains(&ids[index])).count());
        assert!((1..25).contains(&slow) && (50..130).contains(&usual) && avoided == 0, "{slow}, {usual}, {avoided}");
    }

    #[test]
    fn every_relay_of_a_small_roster_is_a_store_whatever_its_rank() {
        let test = TestNetwork::new(7);
        let stores = test.roster().draw_shard_stores(&mut StdRng::seed_from_u64(1), |relay| relay.id.0 % 2);
        assert_eq!(BTreeSet::from_iter(stores), test.list_relay_ids().collect());
    }
}
