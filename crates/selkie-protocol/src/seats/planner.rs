//! Gives out the seats. Every replica runs it on its log, so it uses only integers, and a change of its result needs a
//! new protocol version.
//!
//! A vacant seat goes to the relay with the least [`Rank`]. A holder keeps its seat unless another relay breaks fewer
//! rules there, or is much less loaded. So one arrival or departure changes few seats.

mod matching;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::{MAX_STORE_GROUP_COUNT, ROW_STRIDE, SeatTable, Seats};
use crate::cells::{COORDINATOR_LOAD, FULL_LOAD};
use crate::domains::{Domains, Excess};
use crate::{
    COORDINATOR_SEATS, Epoch, NetworkId, RelayId, RelayInfo, Role, STORE_GROUP_SIZE, VALIDATOR_GROUP_SIZE, VERSION_5,
    WRITE_QUORUM, WeightScale, hash_parts, wire,
};

/// The load of one seat on a relay of the mean weight.
const LOAD_UNIT: u64 = 1024;
/// A relay takes up to this multiple of its proportional share for the sake of a region, zone or continent.
const MAX_LOAD_FACTOR: u64 = 3;
/// Only a difference above this factor moves a seat to a less loaded relay, or the write quorums to a larger continent.
const REBALANCE_THRESHOLD_PERCENT: u64 = 125;
/// Bounds the time of one revision. The next one continues where this one has stopped.
const MAX_PASS_COUNT: usize = 8;

/// Plans the seats of `relays`, which are in ring order, from `first_epoch` on. Returns `None` if `previous` is as good.
pub(crate) fn plan_revision(
    network_id: &NetworkId,
    first_epoch: Epoch,
    version: u32,
    relays: &[Arc<RelayInfo>],
    layout: &wire::CellLayout,
    previous: &SeatTable,
) -> Option<wire::SeatRevision> {
    let input = Input { first_epoch, version, relays, domains: Domains::number_domains(relays, first_epoch), layout };
    let mut cells = Planner::new(&input, Role::Validator, layout.count_cells(relays.len()), &previous.cells);
    cells.prefer_zones(network_id);
    let group_count = relays.len().min(MAX_STORE_GROUP_COUNT as usize);
    let mut stores = Planner::new(&input, Role::Store, group_count, &previous.stores);
    stores.prefer_continents();
    let table = SeatTable { cells: cells.plan_seats(), stores: stores.plan_seats() };
    Some(table.make_revision(previous, first_epoch))
        .filter(|revision| revision.cells.is_some() || revision.stores.is_some())
}

struct Input<'a> {
    first_epoch: Epoch,
    version: u32,
    relays: &'a [Arc<RelayInfo>],
    domains: Vec<Domains>,
    layout: &'a wire::CellLayout,
}

/// A relay while the seats are given out.
#[derive(Default)]
struct Candidate {
    weight: u64,
    /// What one ordinary seat adds to `load`.
    seat_load: u64,
    load: u64,
    coordinator_seat_count: u64,
    declines_coordination: bool,
    /// An index into the layout's continents.
    continent: Option<usize>,
    /// Decides between otherwise equal candidates for a cell.
    order: usize,
}

/// The rules that a relay would break in a seat. The fields are in order of importance, and less is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Penalty {
    declines_coordination: bool,
    domains: Excess,
    /// Takes the place of `declines_coordination` once the planner keeps the domains.
    declines_within_domains: bool,
    is_overloaded: bool,
    region_excess: u32,
    /// Cells leave their zone before a relay of the mean weight coordinates twice, or gets more than [`FULL_LOAD`].
    excess_load: u64,
    /// The region's rank in a cell's zone, or 1 if the continent has its seats in a group of stores.
    location_rank: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    penalty: Penalty,
    /// With the seat.
    load: u64,
    order: usize,
    candidate_index: usize,
}

/// A vacant seat, and the members that constrain it.
struct Vacancy {
    number: usize,
    is_coordinator: bool,
    /// The relay that has this seat if each group of stores is a run of the ring.
    ring_index: usize,
    member_indices: Vec<usize>,
    member_domains: Vec<Domains>,
    /// By continent: whether the row has fewer seats there than it should.
    needs_continent: Vec<bool>,
    /// The excess of a seat's holder. A validator that swaps seats with a coordinator leaves the cell's excess as it is.
    holder_excess: Option<Excess>,
}

/// Plans the rows of one role.
struct Planner<'a> {
    input: &'a Input<'a>,
    role: Role,
    row_size: usize,
    candidates: Vec<Candidate>,
    /// Indices of candidates, by seat number.
    holders: Vec<Option<usize>>,
    /// Above this, a relay counts as overloaded.
    max_load: u64,
    /// By cell, then by candidate: the rank of its region in the cell's zone.
    zone_ranks: Vec<Vec<u8>>,
    /// By continent: the seats that it should have in each group of stores.
    continent_seat_counts: Vec<usize>,
    /// Set once the rows are matched. No choice of a coordinator then adds to a cell's excess.
    keeps_domains: bool,
}

impl<'a> Planner<'a> {
    /// Starts from those of the `previous` holders that are still in the roster.
    fn new(input: &'a Input, role: Role, row_count: usize, previous: &Seats) -> Self {
        let relay_count = input.relays.len() as u64;
        let scale = WeightScale::new(input.relays.iter().map(Arc::as_ref), role);
        let total_weight: u64 = input.relays.iter().map(|relay| scale.get_weight(relay)).sum();
        let create_candidate = |relay: &Arc<RelayInfo>| Candidate {
            weight: scale.get_weight(relay),
            seat_load: (LOAD_UNIT * total_weight / (scale.get_weight(relay) * relay_count)).max(1),
            declines_coordination: relay.declines_coordination(input.first_epoch),
            continent: input.layout.continents.iter().position(|continent| continent.regions.contains(&relay.region)),
            ..Candidate::default()
        };
        let mut planner = Self {
            input,
            role,
            row_size: input.relays.len().min(if role == Role::Store { STORE_GROUP_SIZE } else { VALIDATOR_GROUP_SIZE }),
            candidates: input.relays.iter().map(create_candidate).collect(),
            holders: vec![None; row_count * ROW_STRIDE],
            max_load: 0,
            zone_ranks: Vec::new(),
            continent_seat_counts: Vec::new(),
            keeps_domains: false,
        };
        let total_cost: u64 = planner.list_seat_numbers().map(|number| planner.get_cost(number)).sum();
        planner.max_load =
            MAX_LOAD_FACTOR * (LOAD_UNIT * total_cost / relay_count).max(LOAD_UNIT * planner.get_cost(0));
        let indices: BTreeMap<RelayId, usize> = input.relays.iter().map(|relay| relay.id).zip(0..).collect();
        for number in planner.list_seat_numbers() {
            let holder = previous.0.get(number).copied().flatten().and_then(|id| indices.get(&id).copied());
            // A row that grows again can still name a former holder, which has another seat in it by now.
            if !planner.get_row(number).contains(&holder) {
                planner.set_holder(number, holder);
            }
        }
        planner
    }

    /// Returns the layout without the zones that lack a vote quorum of relays with half of the median weight, if another zone
    /// can fill a cell. Their cells would be far from their own voters, and would not survive a cut either.
    fn remove_thin_zones(&self) -> wire::CellLayout {
        let scale = WeightScale::new(self.input.relays.iter().map(Arc::as_ref), Role::Validator);
        let count_relays = |zone: &wire::Zone| {
            let relays = self.input.relays.iter().filter(|relay| zone.regions.contains(&relay.region));
            relays.filter(|relay| 2 * scale.get_weight(relay) >= scale.median()).count()
        };
        let mut layout = self.input.layout.clone();
        if layout.zones.iter().any(|zone| count_relays(zone) >= VALIDATOR_GROUP_SIZE) {
            layout.zones.retain(|zone| count_relays(zone) > VALIDATOR_GROUP_SIZE / 2);
        }
        layout
    }

    fn prefer_zones(&mut self, network_id: &NetworkId) {
        let (relays, layout) = (self.input.relays, self.remove_thin_zones());
        let list_ranks = |zone: &[String]| {
            let get_rank = |region| zone.iter().position(|name| name == region).unwrap_or(zone.len()) as u8;
            relays.iter().map(|relay| get_rank(&relay.region)).collect()
        };
        self.zone_ranks = layout.list_zone_regions().take(self.count_rows()).map(list_ranks).collect();
        let mut indices = Vec::from_iter(0..relays.len());
        indices.sort_by_cached_key(|&index| {
            hash_parts("selkie seat order v1", &[&network_id.0, relays[index].get_first_key().as_bytes()])
        });
        (0..).zip(indices).for_each(|(order, index)| self.candidates[index].order = order);
    }

    /// The continent with the most weight gets a write quorum in each group, and every other one seat.
    fn prefer_continents(&mut self) {
        let mut totals = vec![(0, 0); self.input.layout.continents.len()];
        for candidate in &self.candidates {
            if let Some((weight, seat_count)) = candidate.continent.map(|continent| &mut totals[continent]) {
                *weight += candidate.weight;
                *seat_count += candidate.load / candidate.seat_load;
            }
        }
        // Two continents of nearly equal weight must not swap their seats with each arrival.
        let has_write_quorums = |seat_count| 2 * seat_count > (self.count_rows() * self.row_size) as u64;
        let main_continent = (0..totals.len()).min_by_key(|&continent| {
            let (weight, seat_count) = totals[continent];
            Reverse(weight * if has_write_quorums(seat_count) { REBALANCE_THRESHOLD_PERCENT } else { 100 })
        });
        let count_seats = |continent| if Some(continent) == main_continent { WRITE_QUORUM } else { 1 };
        self.continent_seat_counts = (0..totals.len()).map(count_seats).collect();
    }

    fn plan_seats(mut self) -> Seats {
        self.fill_vacancies();
        self.improve_seats();
        if self.input.version >= VERSION_5 && self.match_rows() {
            self.improve_seats();
        }
        Seats(self.holders.iter().map(|holder| holder.map(|index| self.input.relays[index].id)).collect())
    }

    fn improve_seats(&mut self) {
        for _ in 0..MAX_PASS_COUNT {
            let mut numbers = Vec::from_iter(self.list_seat_numbers());
            numbers.sort_by_key(|&number| Reverse(self.holders[number].map(|index| self.candidates[index].load)));
            if numbers.into_iter().filter(|&number| self.improve_seat(number)).count() == 0 {
                break;
            }
        }
    }

    fn fill_vacancies(&mut self) {
        for number in self.list_seat_numbers() {
            if self.holders[number].is_none() {
                let best = self.find_best(&self.describe_vacancy(number), None);
                self.give_seat(number, best.expect("a row has no more seats than there are relays").candidate_index);
            }
        }
    }

    /// Gives the seat to a better relay than its holder. Returns whether there is one.
    fn improve_seat(&mut self, number: usize) -> bool {
        let holder_index = self.holders[number].expect("every seat is filled");
        self.set_holder(number, None);
        let mut vacancy = self.describe_vacancy(number);
        let holder = self.add_excess(&vacancy, self.rank_candidate(&vacancy, holder_index));
        vacancy.holder_excess = Some(holder.penalty.domains);
        let load = (holder.load * 100).div_ceil(REBALANCE_THRESHOLD_PERCENT);
        let better =
            self.find_best(&vacancy, Some(Rank { penalty: holder.penalty, load, order: 0, candidate_index: 0 }));
        if self.give_seat(number, better.map_or(holder_index, |best| best.candidate_index)) {
            self.fill_vacancies();
        }
        better.is_some()
    }

    /// Returns the best candidate that ranks below `limit`.
    fn find_best(&self, vacancy: &Vacancy, limit: Option<Rank>) -> Option<Rank> {
        // Only a lower load beats a holder that breaks no rule, which spares most candidates the ranking.
        let load_limit = limit.filter(|limit| limit.penalty == Penalty::default()).map_or(u64::MAX, |limit| limit.load);
        let cost = self.get_cost(vacancy.number);
        let mut best = None;
        for (index, candidate) in self.candidates.iter().enumerate() {
            if candidate.load + cost * candidate.seat_load >= load_limit {
                continue;
            }
            let is_better = |rank: &Rank| best.or(limit).is_none_or(|bound| *rank < bound);
            // The excess only raises a rank, and takes the most time.
            let rank = self.rank_candidate(vacancy, index);
            if is_better(&rank) && !vacancy.member_indices.contains(&index) {
                best = Some(self.add_excess(vacancy, rank)).filter(is_better).or(best);
            }
        }
        best
    }

    /// Adds the excess over the limits on domains to the result of [`Self::rank_candidate`].
    fn add_excess(&self, vacancy: &Vacancy, rank: Rank) -> Rank {
        let (mut domains, region_excess) =
            self.input.domains[rank.candidate_index].compute_excess(&vacancy.member_domains);
        if self.role == Role::Validator {
            if self.keeps_domains && vacancy.is_coordinator {
                let others =
                    self.get_row(vacancy.number).iter().flatten().filter(|&&index| index != rank.candidate_index);
                let members = Vec::from_iter(others.map(|&index| self.input.domains[index]));
                domains = self.input.domains[rank.candidate_index].compute_excess(&members).0;
            }
            let is_swap = self.get_row(vacancy.number).contains(&Some(rank.candidate_index));
            domains = vacancy.holder_excess.filter(|_| is_swap).unwrap_or(Excess { write_quorum: 0, ..domains });
        }
        Rank { penalty: Penalty { domains, region_excess, ..rank.penalty }, ..rank }
    }

    /// A coordinator's seat ignores the cell's other validators, which adapt to it. Otherwise they could keep it out of
    /// its region, and in a cell of all relays it could never change hands.
    fn describe_vacancy(&self, number: usize) -> Vacancy {
        let (row, is_coordinator) = (self.get_row(number), self.is_coordinator(number));
        let members = row[..if is_coordinator { COORDINATOR_SEATS } else { ROW_STRIDE }].iter().flatten().copied();
        let needs_continent = self.continent_seat_counts.iter().enumerate().map(|(continent, &seat_count)| {
            members.clone().filter(|&index| self.candidates[index].continent == Some(continent)).count() < seat_count
        });
        let relay_count = self.candidates.len();
        Vacancy {
            number,
            ring_index: (number / ROW_STRIDE * relay_count / self.count_rows() + number % ROW_STRIDE) % relay_count,
            is_coordinator,
            holder_excess: None,
            needs_continent: needs_continent.collect(),
            member_domains: members.clone().map(|index| self.input.domains[index]).collect(),
            member_indices: members.collect(),
        }
    }

    /// Ranks a candidate as if it shared no domain with the members.
    fn rank_candidate(&self, vacancy: &Vacancy, candidate_index: usize) -> Rank {
        let (candidate, row) = (&self.candidates[candidate_index], vacancy.number / ROW_STRIDE);
        let load = candidate.load + self.get_cost(vacancy.number) * candidate.seat_load;
        let mut penalty = Penalty { is_overloaded: load > self.max_load, ..Penalty::default() };
        let order = match self.role {
            Role::Validator => {
                let declines = vacancy.is_coordinator && candidate.declines_coordination;
                penalty.declines_coordination = declines && !self.keeps_domains;
                penalty.declines_within_domains = declines && self.keeps_domains;
                penalty.excess_load = match vacancy.is_coordinator {
                    true => (2 * candidate.coordinator_seat_count + 1) * candidate.seat_load / (2 * LOAD_UNIT),
                    false => candidate.load / (FULL_LOAD as u64 * LOAD_UNIT),
                };
                penalty.location_rank = self.zone_ranks[row][candidate_index].into();
                candidate.order
            }
            Role::Store | Role::Forwarder => {
                let is_needed = candidate.continent.is_some_and(|continent| vacancy.needs_continent[continent]);
                penalty.location_rank = usize::from(!is_needed && vacancy.needs_continent.contains(&true));
                // Runs of the ring mix the regions evenly, and give a store few neighbors, so that its batches fill.
                let wrapped_count = if candidate_index < vacancy.ring_index { self.candidates.len() } else { 0 };
                candidate_index + wrapped_count - vacancy.ring_index
            }
        };
        Rank { penalty, load, order, candidate_index }
    }

    /// Returns whether the candidate has left another seat of the row for this one.
    fn give_seat(&mut self, number: usize, candidate_index: usize) -> bool {
        let former_index = self.get_row(number).iter().position(|&holder| holder == Some(candidate_index));
        if let Some(index) = former_index {
            self.set_holder(number - number % ROW_STRIDE + index, None);
        }
        self.set_holder(number, Some(candidate_index));
        former_index.is_some()
    }

    fn set_holder(&mut self, number: usize, holder: Option<usize>) {
        let (cost, coordinator_count) = (self.get_cost(number), u64::from(self.is_coordinator(number)));
        if let Some(former) = std::mem::replace(&mut self.holders[number], holder) {
            let candidate = &mut self.candidates[former];
            candidate.load -= cost * candidate.seat_load;
            candidate.coordinator_seat_count -= coordinator_count;
        }
        if let Some(candidate) = holder.map(|index| &mut self.candidates[index]) {
            candidate.load += cost * candidate.seat_load;
            candidate.coordinator_seat_count += coordinator_count;
        }
    }

    /// Lists the first seat of every row, then the second, and so on.
    fn list_seat_numbers(&self) -> impl Iterator<Item = usize> + use<> {
        let row_count = self.count_rows();
        (0..self.row_size).flat_map(move |index| (0..row_count).map(move |row| row * ROW_STRIDE + index))
    }

    fn count_rows(&self) -> usize {
        self.holders.len() / ROW_STRIDE
    }

    fn get_row(&self, number: usize) -> &[Option<usize>] {
        &self.holders[number - number % ROW_STRIDE..][..ROW_STRIDE]
    }

    fn is_coordinator(&self, number: usize) -> bool {
        self.role == Role::Validator && number % ROW_STRIDE < COORDINATOR_SEATS
    }

    fn get_cost(&self, number: usize) -> u64 {
        if self.is_coordinator(number) { COORDINATOR_LOAD as u64 } else { 1 }
    }
}
