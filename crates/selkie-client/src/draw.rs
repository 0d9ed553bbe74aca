//! Draws relays by weight. All phones have the same weights, so a draw's result says nothing about its phone.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, Role, WeightScale};

fn get_scale(directory: &Directory, epoch: Epoch) -> Option<&WeightScale> {
    directory.get_roster(epoch).map(|roster| roster.get_weight_scale(Role::Forwarder))
}

/// Draws one of the relays with the lowest `rank`, among those that have not left the roster by `epoch`. Their
/// probabilities are proportional to their weights.
pub(crate) fn draw_relay<K: Ord>(
    directory: &Directory,
    epoch: Epoch,
    rng: &mut impl Rng,
    mut rank: impl FnMut(&RelayInfo) -> Option<K>,
) -> Option<Arc<RelayInfo>> {
    let keys = DrawKeys::new(directory, epoch);
    (directory.relays().filter(|relay| !relay.has_departed(epoch)))
        .filter_map(|relay| Some(((relay.first_epoch > epoch, rank(relay)?, keys.draw_key(relay, rng)), relay)))
        .min_by(|left, right| left.0.cmp(&right.0))
        .map(|(_, relay)| relay.clone())
}

/// Returns the share of the roster's weight that the relays outside `excluded_ids` have.
pub(crate) fn compute_remaining_share(directory: &Directory, epoch: Epoch, excluded_ids: &BTreeSet<RelayId>) -> f64 {
    let (keys, mut remaining_weight, mut total_weight) = (DrawKeys::new(directory, epoch), 0, 0);
    for relay in directory.relays().filter(|relay| relay.is_active(epoch)) {
        let weight = keys.get_weight(relay);
        total_weight += weight;
        remaining_weight += if excluded_ids.contains(&relay.id) { 0 } else { weight };
    }
    remaining_weight as f64 / total_weight.max(1) as f64
}

/// Orders `relays` as successive draws would.
pub(crate) fn shuffle_relays(directory: &Directory, epoch: Epoch, rng: &mut impl Rng, relays: &mut [&Arc<RelayInfo>]) {
    let keys = DrawKeys::new(directory, epoch);
    match relays.windows(2).all(|pair| keys.get_weight(pair[0]) == keys.get_weight(pair[1])) {
        true => relays.shuffle(rng),
        false => relays.sort_by_cached_key(|relay| keys.draw_key(relay, rng)),
    }
}

/// Returns a key that orders relays at random, so that each comes first in proportion to its bandwidth.
pub(crate) fn draw_bandwidth_key(relay: &RelayInfo, rng: &mut impl Rng) -> u64 {
    draw_weighted_key(relay.get_credited_capacity().compute_byte_rate(), rng)
}

/// Returns an exponentially distributed key, whose rate is `weight`.
fn draw_weighted_key(weight: f64, rng: &mut impl Rng) -> u64 {
    let uniform = (f64::from(rng.random::<u32>()) + 0.5) / 2f64.powi(32);
    // The bits of positive floats have their order.
    (-(-uniform).ln_1p() / weight).to_bits()
}

/// Orders relays at random, so that each comes first in proportion to its weight.
pub(crate) struct DrawKeys<'a>(Option<&'a WeightScale>);

impl<'a> DrawKeys<'a> {
    pub fn new(directory: &'a Directory, epoch: Epoch) -> Self {
        Self(get_scale(directory, epoch))
    }

    pub fn draw_key(&self, relay: &RelayInfo, rng: &mut impl Rng) -> u64 {
        draw_weighted_key(self.get_weight(relay) as f64, rng)
    }

    fn get_weight(&self, relay: &RelayInfo) -> u64 {
        self.0.map_or(1, |scale| scale.get_weight(relay))
    }
}

/// See [`WeightScale::get_candidate_share`].
pub(crate) fn get_candidate_share(directory: &Directory, epoch: Epoch, relay: &RelayInfo) -> f64 {
    get_scale(directory, epoch).map_or(1.0, |scale| scale.get_candidate_share(relay))
}

/// Draws the light relays that one call of [`draw_relay`] ranks behind more distant ones. A rank by distance would
/// otherwise give a region's only relay all of its requests, whatever its weight.
pub(crate) fn draw_skipped_relays(directory: &Directory, epoch: Epoch, rng: &mut impl Rng) -> BTreeSet<RelayId> {
    let skipped = directory.relays().filter(|relay| {
        let share = get_candidate_share(directory, epoch, relay);
        share < 1.0 && !rng.random_bool(share)
    });
    skipped.map(|relay| relay.id).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{CapacitySection, wire};

    use super::*;

    /// The first relays of 40 have `bandwidths_mbit_s`, and the others 100 Mbit/s.
    fn create_network(bandwidths_mbit_s: &[u32]) -> TestNetwork {
        TestNetwork::with_edit(40, |file| {
            for (relay, bandwidth_mbit_s) in file.relays.iter_mut().zip(bandwidths_mbit_s) {
                let capacity = wire::Capacity::from_resources([8000, bandwidth_mbit_s * 1000, 1]);
                relay.capacity = Some(CapacitySection::from_wire(capacity));
            }
        })
    }

    /// Returns how often each of the first `N` relays wins 4,000 draws, rounded to percent.
    fn measure_percents<const N: usize>(test: &TestNetwork, mut draw: impl FnMut() -> RelayId) -> [usize; N] {
        let (ids, winners) = (Vec::from_iter(test.list_relay_ids()), Vec::from_iter((0..4000).map(|_| draw())));
        std::array::from_fn(|index| (winners.iter().filter(|&&id| id == ids[index]).count() + 20) / 40)
    }

    #[test]
    fn relays_of_the_lowest_rank_win_in_proportion_to_their_weights() {
        let (test, rng) = (create_network(&[10, 40, 150]), &mut StdRng::seed_from_u64(1));
        let near_ids = Vec::from_iter(test.list_relay_ids().take(3));
        let percents: [_; 3] = measure_percents(&test, || {
            draw_relay(&test.directory, Epoch(0), rng, |relay| Some(!near_ids.contains(&relay.id))).unwrap().id
        });
        assert!(
            percents.iter().zip([5, 20, 75]).all(|(actual, expected)| actual.abs_diff(expected) <= 2),
            "{percents:?}"
        );
    }

    #[test]
    fn only_near_relay_wins_twice_its_share_of_the_median_weight() {
        let (test, rng) = (create_network(&[10]), &mut StdRng::seed_from_u64(1));
        let near_id = test.list_relay_ids().next().unwrap();
        let [percent] = measure_percents(&test, || {
            let skipped_ids = draw_skipped_relays(&test.directory, Epoch(0), rng);
            let rank = |relay: &RelayInfo| Some((skipped_ids.contains(&relay.id), relay.id != near_id));
            draw_relay(&test.directory, Epoch(0), rng, rank).unwrap().id
        });
        assert!(percent.abs_diff(20) <= 2, "{percent}");
    }

    #[test]
    fn equal_weights_give_the_relay_with_the_least_random_number() {
        let test = create_network(&[]);
        for seed in 0..100 {
            let [mut rng, mut reference_rng] = [seed; 2].map(StdRng::seed_from_u64);
            assert!(draw_skipped_relays(&test.directory, Epoch(0), &mut rng).is_empty());
            let expected = test.directory.relays().min_by_key(|_| reference_rng.random::<u32>());
            assert_eq!(draw_relay(&test.directory, Epoch(0), &mut rng, |_| Some(())).as_ref(), expected);
        }
    }
}
