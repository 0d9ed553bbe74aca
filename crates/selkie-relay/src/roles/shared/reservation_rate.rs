//! How fast a coordinator may send reservations to a cell. They need no proof, so only this rate bounds their number.
//!
//! At ten times the peak, each of 50 cells gets 4,000 messages a second. Two of its coordinator seats carry that, and so
//! do the five other validators, with a quarter to spare. A cell with more cores has a higher rate.

use selkie_protocol::{COORDINATOR_SEATS, Group, GroupId, Rate, RelayId, Roster};

const SEAT_PER_SECOND: f64 = 2500.0;
const SEATLESS_PER_SECOND: f64 = 1000.0;
const COORDINATOR_BURST: f64 = 2500.0;
/// A link that stalls for 3 s then delivers a coordinator's requests of that time at once.
const VALIDATOR_BURST: f64 = COORDINATOR_BURST + 3.0 * SEAT_PER_SECOND;

/// One coordinator's rate for the reservations of one epoch and cell.
#[derive(Clone, Copy)]
pub(crate) struct ReservationRate {
    /// `None` in a roster without fixed cells, whose groups share one rate.
    pub cell_id: Option<GroupId>,
    per_second: f64,
    /// What the cell's smallest relay carries, in cores. It is at least 1, and multiplies rates and bursts.
    core_count: f64,
}

impl ReservationRate {
    pub fn new(roster: &Roster, cell: Group<'_>, coordinator: RelayId) -> Self {
        let has_seat = !roster.has_cells() || cell.ids().take(COORDINATOR_SEATS).any(|id| id == coordinator);
        let per_second = if has_seat { SEAT_PER_SECOND } else { SEATLESS_PER_SECOND };
        let millicores = cell.members().map(|relay| relay.get_credited_capacity().count_usable_millicores()).min();
        let core_count = (f64::from(millicores.unwrap_or(0)) / 1000.0).max(1.0);
        Self { cell_id: roster.has_cells().then(|| cell.id()), per_second, core_count }
    }

    /// What the coordinator sends.
    pub fn for_coordinator(self) -> Rate {
        Rate { per_second: self.core_count * self.per_second, burst: self.core_count * COORDINATOR_BURST }
    }

    /// What a validator accepts from it.
    pub fn for_validator(self) -> Rate {
        Rate { per_second: self.core_count * self.per_second, burst: self.core_count * VALIDATOR_BURST }
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{CapacitySection, wire};

    use super::*;

    #[test]
    fn rate_follows_the_smallest_relay_of_the_cell() {
        for (first_cores, other_cores, expected) in [(0.5, 0.5, 2500.0), (1.0, 4.0, 2500.0), (32.0, 4.0, 7500.0)] {
            let network = TestNetwork::with_edit(8, |file| {
                for (index, relay) in file.relays.iter_mut().enumerate() {
                    let cores = if index == 0 { first_cores } else { other_cores };
                    relay.capacity =
                        Some(CapacitySection { cores, ..CapacitySection::from_wire(wire::Capacity::DEFAULT) });
                }
            });
            let (roster, cell) = (network.roster(), network.roster().list_cells().next().unwrap());
            let rate = ReservationRate::new(roster, cell, cell.ids().next().unwrap());
            assert_eq!([rate.for_coordinator().per_second, rate.for_validator().per_second], [expected; 2]);
        }
    }
}
