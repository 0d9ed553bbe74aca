//! Finds further proxies with which almost every message has one outside both of its groups, and that span two regions.
//!
//! This is a hitting set problem, and small enough to search. Adding the best relay one at a time leaves about 1% of
//! the messages among 20 relays without a proxy, where a planned set of the same size leaves none.

use std::time::Duration;

use fixedbitset::FixedBitSet;
use selkie_protocol::{Group, RelayId, Roster};

/// The share of messages that may have to wait for a new proxy. It is well below what the 99th percentile shows.
const MAX_BLOCKED_SHARE: f64 = 0.002;
/// The search takes time in a power of the candidates' count, so it tries this many from the oldest proxy's region, and
/// as many from the other regions.
const SHORTLIST_LENGTH: usize = 24;

/// A relay that can become a proxy.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub id: RelayId,
    /// Whether the phone has no admission proof for it yet.
    pub needs_proof: bool,
    pub distance: Duration,
    /// Such a relay has few seats, so it would complete the proxies of every phone.
    pub is_light: bool,
    /// Whether it is outside the region of the oldest proxy.
    pub is_in_other_region: bool,
}

impl Candidate {
    /// Less is cheaper.
    fn get_rank(&self) -> impl Ord + use<> {
        (self.is_light, self.needs_proof, self.distance)
    }
}

/// A message's validators and stores.
#[derive(Clone, Copy)]
struct GroupPair<'a>([Group<'a>; 2]);

impl GroupPair<'_> {
    fn excludes_proxy(&self, relay_id: RelayId) -> bool {
        self.0.iter().any(|group| group.excludes_proxy(relay_id))
    }
}

/// Orders sets of further proxies. The fields are in order of importance, and less is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// The blocked pairs beyond those that [`MAX_BLOCKED_SHARE`] allows, and one more for a missing second region.
    excess_count: usize,
    light_count: usize,
    proxy_count: usize,
    proof_count: usize,
    total_distance: Duration,
}

impl Cost {
    fn new(excess_count: usize, chosen: &[Candidate]) -> Self {
        Self {
            excess_count,
            light_count: chosen.iter().filter(|candidate| candidate.is_light).count(),
            proxy_count: chosen.len(),
            proof_count: chosen.iter().filter(|candidate| candidate.needs_proof).count(),
            total_distance: chosen.iter().map(|candidate| candidate.distance).sum(),
        }
    }
}

/// The group pairs that exclude every proxy that a phone holds.
pub struct BlockedPairs<'a> {
    pairs: Vec<GroupPair<'a>>,
    /// How many pairs [`MAX_BLOCKED_SHARE`] allows.
    allowed_count: usize,
    /// Whether one of the further proxies must be in another region.
    pub needs_other_region: bool,
}

impl<'a> BlockedPairs<'a> {
    /// `proxy_ids` must not be empty. A proxy outside `roster` is in no group, so it leaves no pair blocked.
    pub fn new(roster: &'a Roster, proxy_ids: impl Iterator<Item = RelayId> + Clone) -> Self {
        let (pair_count, mut pairs) = (roster.list_cells().len() * roster.list_store_groups().len(), Vec::new());
        for cell in roster.list_cells() {
            // The stores exclude each proxy that the cell allows, which keeps this linear in the roster's size.
            let stores: Vec<_> = match proxy_ids.clone().find(|&proxy_id| !cell.excludes_proxy(proxy_id)) {
                Some(proxy_id) => roster.list_stores_excluding(proxy_id),
                None => roster.list_store_groups().collect(),
            };
            let candidates = stores.into_iter().map(|stores| GroupPair([cell, stores]));
            pairs.extend(candidates.filter(|pair| proxy_ids.clone().all(|proxy_id| pair.excludes_proxy(proxy_id))));
        }
        Self { pairs, needs_other_region: false, allowed_count: (MAX_BLOCKED_SHARE * pair_count as f64) as usize }
    }

    /// Whether the held proxies are enough.
    pub fn is_acceptable(&self) -> bool {
        self.count_excess() == 0
    }

    /// Returns at most `max_count` of `candidates`: the cheapest set that the search finds. Earlier ones win ties.
    pub fn find_cover(&self, candidates: &[Candidate], max_count: usize) -> Vec<Candidate> {
        let choices = self.list_choices(&select_shortlist(candidates));
        let node = Node { blocked: (0..self.pairs.len()).collect(), needs_other_region: self.needs_other_region };
        let mut search = Search {
            allowed_count: self.allowed_count,
            choices: Vec::new(),
            unblockable: FixedBitSet::new(),
            chosen: Vec::new(),
            best: (Cost::new(self.count_excess(), &[]), Vec::new()),
        };
        // A larger set without a light relay or a new proof is better than a smaller one with it.
        let filters: [fn(&Candidate) -> bool; 3] =
            [|next| !next.is_light && !next.needs_proof, |next| !next.is_light, |_| true];
        for filter in filters {
            let choices = Vec::from_iter(choices.iter().filter(|choice| filter(&choice.candidate)));
            if choices.len() == search.choices.len() {
                continue;
            }
            let is_unblockable = |&index: &usize| choices.iter().any(|choice| !choice.excluding.contains(index));
            search.unblockable = (0..self.pairs.len()).filter(is_unblockable).collect();
            search.choices = choices;
            for depth in 1..=max_count {
                if search.best.0.excess_count > 0 {
                    search.extend_set(&node, depth);
                }
            }
        }
        search.best.1
    }

    /// Keeps only the cheapest of the candidates that have the same effect, as the relays of one owner do.
    fn list_choices(&self, candidates: &[Candidate]) -> Vec<Choice> {
        let create_choice = |&candidate: &Candidate| {
            let indices = (0..self.pairs.len()).filter(|&index| self.pairs[index].excludes_proxy(candidate.id));
            Choice { candidate, excluding: indices.collect() }
        };
        let mut choices = Vec::<Choice>::new();
        for choice in candidates.iter().map(create_choice) {
            let has_same_effect = |other: &Choice| {
                other.excluding == choice.excluding
                    && other.candidate.is_in_other_region == choice.candidate.is_in_other_region
            };
            match choices.iter().position(has_same_effect) {
                Some(index) if choices[index].candidate.get_rank() <= choice.candidate.get_rank() => continue,
                Some(index) => _ = choices.remove(index),
                None => {}
            }
            choices.push(choice);
        }
        choices
    }

    fn count_excess(&self) -> usize {
        self.pairs.len().saturating_sub(self.allowed_count) + usize::from(self.needs_other_region)
    }
}

/// A candidate, and the indices of the blocked pairs that exclude it too.
struct Choice {
    candidate: Candidate,
    excluding: FixedBitSet,
}

/// What the chosen candidates leave undone.
struct Node {
    blocked: FixedBitSet,
    needs_other_region: bool,
}

/// A depth-first search. It visits up to 100,000 sets among 20 owners, so each costs only an intersection of bit sets.
struct Search<'a> {
    allowed_count: usize,
    choices: Vec<&'a Choice>,
    /// The pairs that allow one of `choices`.
    unblockable: FixedBitSet,
    chosen: Vec<Candidate>,
    best: (Cost, Vec<Candidate>),
}

impl Search<'_> {
    /// Adds up to `depth` candidates to `chosen`, in each way that unblocks the first pair that can be unblocked.
    fn extend_set(&mut self, node: &Node, depth: usize) {
        let pair_index = node.blocked.intersection(&self.unblockable).next();
        for choice_index in 0..self.choices.len() {
            let Choice { candidate, excluding } = self.choices[choice_index];
            let is_useful = match pair_index {
                Some(index) => !excluding.contains(index),
                None => node.needs_other_region && candidate.is_in_other_region,
            };
            self.chosen.push(*candidate);
            // Further proxies lower only the excess.
            let least_cost = Cost::new(0, &self.chosen);
            if is_useful && least_cost < self.best.0 {
                let needs_other_region = node.needs_other_region && !candidate.is_in_other_region;
                let excess_count = node.blocked.intersection_count(excluding).saturating_sub(self.allowed_count);
                let cost = Cost { excess_count: excess_count + usize::from(needs_other_region), ..least_cost };
                if cost < self.best.0 {
                    self.best = (cost, self.chosen.clone());
                }
                if depth > 1 {
                    self.extend_set(&Node { blocked: &node.blocked & excluding, needs_other_region }, depth - 1);
                }
            }
            self.chosen.pop();
        }
    }
}

/// Returns the cheapest candidates inside and outside the oldest proxy's region, in their given order.
fn select_shortlist(candidates: &[Candidate]) -> Vec<Candidate> {
    let mut ranking = Vec::from_iter(candidates.iter().enumerate());
    ranking.sort_by_key(|(_, candidate)| candidate.get_rank());
    let (mut inside, mut outside): (Vec<_>, Vec<_>) =
        ranking.into_iter().partition(|(_, next)| !next.is_in_other_region);
    inside.truncate(SHORTLIST_LENGTH);
    outside.truncate(SHORTLIST_LENGTH);
    inside.append(&mut outside);
    inside.sort_by_key(|(index, _)| *index);
    inside.into_iter().map(|(_, candidate)| *candidate).collect()
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    /// Ring groups make the counts easy to derive.
    fn create_ring(relay_count: usize) -> TestNetwork {
        TestNetwork::with_edit(relay_count, |file| file.cells = None).without_seat_table()
    }

    fn find_blocked_pairs<'a>(roster: &'a Roster, positions: &[usize]) -> BlockedPairs<'a> {
        BlockedPairs::new(roster, positions.iter().map(|&position| roster.relays()[position].id))
    }

    /// Every relay needs a proof, and its distance is its position in milliseconds.
    fn list_candidates(roster: &Roster) -> Vec<Candidate> {
        let create_candidate = |position: usize| {
            let (id, distance) = (roster.relays()[position].id, Duration::from_millis(position as u64));
            Candidate { id, needs_proof: true, distance, is_light: false, is_in_other_region: position >= 50 }
        };
        (0..roster.relays().len()).map(create_candidate).collect()
    }

    fn plan_positions(roster: &Roster, held: &[usize], candidates: &[Candidate]) -> Vec<usize> {
        let cover = find_blocked_pairs(roster, held).find_cover(candidates, 4);
        let find_position = |id| roster.relays().iter().position(|relay| relay.id == id).unwrap();
        held.iter().copied().chain(cover.iter().map(|candidate| find_position(candidate.id))).collect()
    }

    #[test]
    fn blocked_pairs_are_those_that_contain_every_proxy() {
        let test = create_ring(24);
        let count_pairs = |positions: &[usize]| find_blocked_pairs(test.roster(), positions).pairs.len();
        assert_eq!(count_pairs(&[3]), 576 - 16 * 17);
        assert_eq!(count_pairs(&[3, 15]), 2 * 8 * 7);
        assert_eq!(count_pairs(&[3, 11, 19]), 0);
    }

    #[test]
    fn any_two_proxies_are_completed_to_a_sufficient_set() {
        for (relay_count, max_proxy_count) in [(20, 6), (22, 5), (30, 4), (60, 4), (400, 3)] {
            let test = create_ring(relay_count);
            let (roster, candidates) = (test.roster(), list_candidates(test.roster()));
            for second in 1..=10 {
                let positions = plan_positions(roster, &[0, second], &candidates);
                assert!(positions.len() <= max_proxy_count, "{positions:?} among {relay_count} relays");
                assert!(find_blocked_pairs(roster, &positions).is_acceptable(), "{positions:?} of {relay_count}");
            }
        }
    }

    #[test]
    fn stored_proof_is_preferred_to_a_short_distance() {
        let test = create_ring(60);
        let mut candidates = list_candidates(test.roster());
        assert_eq!(plan_positions(test.roster(), &[0, 30], &candidates), [0, 30, 8]);
        candidates[45].needs_proof = false;
        assert_eq!(plan_positions(test.roster(), &[0, 30], &candidates), [0, 30, 45]);
    }

    #[test]
    fn one_further_proxy_serves_both_the_messages_and_the_second_region() {
        let test = create_ring(60);
        let mut blocked_pairs = find_blocked_pairs(test.roster(), &[0, 30]);
        blocked_pairs.needs_other_region = true;
        let cover = blocked_pairs.find_cover(&list_candidates(test.roster()), 4);
        assert_eq!(Vec::from_iter(cover.iter().map(|candidate| candidate.distance.as_millis())), [50]);
    }

    #[test]
    fn shortlist_of_a_large_roster_has_the_nearest_relays_of_both_kinds_and_those_with_a_proof() {
        let mut candidates = list_candidates(create_ring(400).roster());
        candidates[399].needs_proof = false;
        let positions = select_shortlist(&candidates).into_iter().map(|candidate| candidate.distance.as_millis());
        assert_eq!(Vec::from_iter(positions), Vec::from_iter((0..24).chain(50..73).chain([399])));
    }

    #[test]
    fn only_the_cheapest_of_the_candidates_with_one_effect_is_searched() {
        let test = create_ring(20);
        let [first, second] = [10, 11].map(|position| list_candidates(test.roster())[position]);
        let (near, far) = (Duration::from_millis(1), Duration::from_millis(99));
        let candidates = [first, second, Candidate { distance: near, ..first }, Candidate { distance: far, ..second }];
        let choices = find_blocked_pairs(test.roster(), &[0, 1]).list_choices(&candidates);
        assert_eq!(Vec::from_iter(choices.iter().map(|choice| choice.candidate.distance.as_millis())), [11, 1]);
    }

    #[test]
    fn too_few_candidates_still_lower_the_blocked_share() {
        let test = create_ring(20);
        assert_eq!(plan_positions(test.roster(), &[0, 1], &list_candidates(test.roster())[10..11]), [0, 1, 10]);
    }
}
