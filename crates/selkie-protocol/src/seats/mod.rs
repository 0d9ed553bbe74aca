//! The seat table: who sits in each cell and each group of stores. The registry plans it, and everyone else reads it.
//!
//! The directory holds it as revisions, each of which lists the seats that change from its `first_epoch` on. So a change
//! leaves earlier epochs as they are. `journal/seat-table.md` has the alternatives.

#[cfg(test)]
mod matching_tests;
mod planner;
mod shortfalls;
#[cfg(test)]
mod tests;

pub(crate) use planner::plan_revision;
pub use shortfalls::{Shortfall, StoredQuorum};

use crate::cells::MAX_CELL_COUNT;
use crate::{Epoch, Rejection, RelayId, VALIDATOR_GROUP_SIZE, wire};

/// A roster has one group of stores for each relay, up to this number.
const MAX_STORE_GROUP_COUNT: u32 = 512;
/// A seat's number is its row times this, plus its index in the row.
pub(crate) const ROW_STRIDE: usize = VALIDATOR_GROUP_SIZE;

/// The holders of the cells or of the groups of stores, by seat number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seats(pub Vec<Option<RelayId>>);

impl Seats {
    fn apply_edits(&mut self, edits: Option<&wire::SeatEdits>) {
        let Some(edits) = edits else { return };
        self.0.resize(edits.row_count as usize * ROW_STRIDE, None);
        for (&number, &relay_id) in edits.seat_numbers.iter().zip(&edits.relay_ids) {
            self.0[number as usize] = Some(RelayId(relay_id));
        }
    }

    /// Returns what turns `previous` into these seats, or `None` if nothing changes.
    fn list_edits(&self, previous: &Self) -> Option<wire::SeatEdits> {
        let holders = self.0.iter().enumerate().filter(|&(number, holder)| previous.0.get(number) != Some(holder));
        let (seat_numbers, relay_ids) = holders.filter_map(|(number, &id)| Some((number as u32, id?.0))).unzip();
        let edits = wire::SeatEdits { row_count: (self.0.len() / ROW_STRIDE) as u32, seat_numbers, relay_ids };
        (!edits.relay_ids.is_empty() || self.0.len() != previous.0.len()).then_some(edits)
    }
}

/// The seats of one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SeatTable {
    pub cells: Seats,
    pub stores: Seats,
}

impl SeatTable {
    /// Returns the table of `epoch`, or `None` before the first of `revisions`.
    pub fn replay_revisions(revisions: &[wire::SeatRevision], epoch: Epoch) -> Option<Self> {
        let mut table = None;
        for revision in revisions.iter().take_while(|revision| revision.first_epoch <= epoch.0) {
            let Self { cells, stores } = table.get_or_insert_default();
            cells.apply_edits(revision.cells.as_ref());
            stores.apply_edits(revision.stores.as_ref());
        }
        table
    }

    fn make_revision(&self, previous: &Self, first_epoch: Epoch) -> wire::SeatRevision {
        let (cells, stores) = (self.cells.list_edits(&previous.cells), self.stores.list_edits(&previous.stores));
        wire::SeatRevision { first_epoch: first_epoch.0, cells, stores }
    }
}

impl wire::Directory {
    /// Merges the revisions of the seat table that start by `first_retained_epoch` into one.
    pub fn merge_seat_revisions(&mut self, first_retained_epoch: Epoch) {
        let revisions = &mut self.seat_revisions;
        let count = revisions.partition_point(|revision| revision.first_epoch <= first_retained_epoch.0);
        if let Some(table) = SeatTable::replay_revisions(revisions, first_retained_epoch).filter(|_| count > 1) {
            let merged = table.make_revision(&SeatTable::default(), Epoch(revisions[count - 1].first_epoch));
            revisions.splice(..count, [merged]);
        }
    }
}

/// Refuses revisions that [`SeatTable::replay_revisions`] cannot apply.
pub(crate) fn check_revisions(revisions: &[wire::SeatRevision]) -> Result<(), Rejection> {
    if !revisions.is_sorted_by_key(|revision| revision.first_epoch) {
        return Err(Rejection::malformed("seat_revisions are not in order of first_epoch"));
    }
    for wire::SeatRevision { first_epoch, cells, stores } in revisions {
        for (edits, max_count) in [(cells, MAX_CELL_COUNT), (stores, MAX_STORE_GROUP_COUNT)] {
            let Some(wire::SeatEdits { row_count, seat_numbers, relay_ids }) = edits else { continue };
            if !(1..=max_count).contains(row_count)
                || seat_numbers.len() != relay_ids.len()
                || seat_numbers.iter().any(|&number| number / ROW_STRIDE as u32 >= *row_count)
            {
                let expected = format!("1 to {max_count} rows, and one relay id for each seat number within them");
                return Err(Rejection::malformed(format!("the seat revision of epoch {first_epoch} needs {expected}")));
            }
        }
    }
    Ok(())
}
