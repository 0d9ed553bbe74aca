//! The rule by which a store becomes complete for one group of a frozen epoch.
//!
//! An accepted message has four receipts, so at least three honest stores wrote it before they frozen the epoch.

use selkie_protocol::wire::Coverage;
use selkie_protocol::{COMPLETE_STORE_QUORUM, WRITE_QUORUM};

/// Honest stores that hold an accepted message: four receipts, of which one may be a lie.
const MIN_HONEST_COPIES: usize = WRITE_QUORUM - 1;

/// Counts the frozen stores whose messages a store has merged in one attempt, itself included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Tally {
    /// Members of the epoch's group that were intact or complete.
    pub intact_count: usize,
    pub complete_count: usize,
    /// Current custodians, with any coverage.
    pub custodian_count: usize,
    /// Members that are not known to have lost their disk.
    pub surviving_count: usize,
    /// Whether [`Self::intersects_write_quorums`] held in an earlier attempt, whose messages the store still has.
    pub was_merged: bool,
}

impl Tally {
    /// Counts a merged store. A member was in the group during the epoch; a custodian is responsible for it now.
    pub fn add_store(&mut self, coverage: Coverage, is_member: bool, is_custodian: bool) {
        self.intact_count += usize::from(is_member && coverage >= Coverage::Intact);
        self.complete_count += usize::from(coverage == Coverage::Complete);
        self.custodian_count += usize::from(is_custodian);
        self.surviving_count += usize::from(is_member && coverage != Coverage::Lost);
    }

    /// Returns whether the merged stores include a copy of every accepted message, however many disks were lost.
    pub fn has_quorum(&self, member_count: usize) -> bool {
        self.intact_count + MIN_HONEST_COPIES > member_count || self.complete_count >= COMPLETE_STORE_QUORUM
    }

    /// Returns whether every write quorum has a merged member that is not known to have lost its disk.
    pub fn intersects_write_quorums(&self, member_count: usize) -> bool {
        self.was_merged || self.surviving_count + WRITE_QUORUM > member_count
    }

    /// Returns whether a store that has lost its log has got back all that it has signed for, even if one member lies.
    pub fn replaces_lost_log(&self, member_count: usize) -> bool {
        self.surviving_count + MIN_HONEST_COPIES > member_count
    }

    /// Without a quorum, all custodians together have every copy that has survived. That proves nothing if all four
    /// stores that signed for a message may have lost their disks before any store was complete.
    pub fn is_complete(&self, member_count: usize, custodian_count: usize) -> bool {
        let has_surviving_copy = self.intersects_write_quorums(member_count) || self.complete_count > 0;
        self.has_quorum(member_count) || (self.custodian_count >= custodian_count && has_surviving_copy)
    }
}
