//! How fast a coordinator may send reservations to a cell. They need no proof, so only this rate bounds their number.
//!
//! At ten times the peak, each of 50 cells gets 4,000 messages a second. Two of its coordinator seats carry that, and so
//! do the five other validators, with a quarter to spare.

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
}

impl ReservationRate {
    pub fn new(roster: &Roster, cell: Group<'_>, coordinator: RelayId) -> Self {
        let has_seat = !roster.has_cells() || cell.ids().take(COORDINATOR_SEATS).any(|id| id == coordinator);
        let per_second = if has_seat { SEAT_PER_SECOND } else { SEATLESS_PER_SECOND };
        Self { cell_id: roster.has_cells().then(|| cell.id()), per_second }
    }

    /// What the coordinator sends.
    pub fn for_coordinator(self) -> Rate {
        Rate { per_second: self.per_second, burst: COORDINATOR_BURST }
    }

    /// What a validator accepts from it.
    pub fn for_validator(self) -> Rate {
        Rate { per_second: self.per_second, burst: VALIDATOR_BURST }
    }
}
