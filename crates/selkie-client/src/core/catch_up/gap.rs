//! One channel's epoch that a round reads, and which answers suffice for it.

use selkie_protocol::{COMPLETE_STORE_QUORUM, Epoch, RelayId, TagPrefix, WRITE_QUORUM, is_prefix_complete, wire};

use crate::store::ChannelId;

/// Which answers close a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quorum {
    /// Two complete stores. No other quorum moves the cursor.
    Complete,
    /// Any two stores, because a subscription still serves the epoch.
    AnyTwo,
    /// So many intact stores that every write quorum includes two of them, of which one may lie.
    Intersecting,
}

pub struct Gap {
    pub channel_id: ChannelId,
    pub epoch: Epoch,
    pub prefix: TagPrefix,
    /// Bit i is set once custodian i was asked.
    pub asked_mask: u8,
    /// The first store that reported the gap complete.
    first_complete_store: Option<RelayId>,
    pub is_closed: bool,
    /// The stores that have listed the gap.
    answer_count: u8,
    /// Those of them that stand for a member of the epoch's group with all that it signed for.
    intact_count: u8,
    /// Those of them that cannot recover the epoch from any reachable store.
    unrecoverable_count: u8,
    /// Whether an earlier round has found the epoch lost. Stores that have restarted since may no longer say so.
    pub was_lost: bool,
    /// Set if too few custodians are reachable for any to become complete: the answers after which it is blocked.
    pub max_answer_count: Option<u8>,
    /// The size of the epoch's group. Set by the first wave.
    pub member_count: u8,
    pub quorum: Quorum,
}

impl Gap {
    pub fn new(channel_id: ChannelId, epoch: Epoch, prefix: TagPrefix, quorum: Quorum) -> Self {
        Self {
            channel_id,
            epoch,
            prefix,
            asked_mask: 0,
            first_complete_store: None,
            is_closed: false,
            answer_count: 0,
            intact_count: 0,
            unrecoverable_count: 0,
            was_lost: false,
            max_answer_count: None,
            member_count: 0,
            quorum,
        }
    }

    /// Returns how many members include one of every write quorum. A request settles for these if no more answer.
    pub fn get_intersecting_count(&self) -> usize {
        usize::from(self.member_count).saturating_sub(WRITE_QUORUM) + 1
    }

    /// Counts the answers that [`Quorum::Intersecting`] still needs.
    pub fn count_missing_answers(&self) -> usize {
        (self.get_intersecting_count() + 1).saturating_sub(self.intact_count.into())
    }

    /// Whether the phone has all that survives of the epoch, and accepted messages may be missing. One store may lie.
    pub fn is_lost(&self) -> bool {
        usize::from(self.unrecoverable_count) >= COMPLETE_STORE_QUORUM
    }

    /// Whether one liar and the stores that have not answered can be the only ones with an accepted message.
    pub fn lacks_confirmation(&self) -> bool {
        !self.is_closed && !self.was_lost && !self.is_lost() && self.count_missing_answers() > 0
    }

    /// Whether the stores that have not answered can be the only ones with an accepted message.
    pub fn lacks_answers(&self) -> bool {
        self.lacks_confirmation() && usize::from(self.intact_count) < self.get_intersecting_count()
    }

    /// Whether the phone has every accepted message unless a store has lied, or all that it can get.
    pub fn has_answer(&self) -> bool {
        self.first_complete_store.is_some() || !self.lacks_answers() || self.is_blocked()
    }

    /// Whether the phone has all that its side of a partition can supply.
    pub fn is_blocked(&self) -> bool {
        self.max_answer_count.is_some_and(|count| {
            // If one store was complete before the partition, a third can still close the gap.
            self.answer_count >= count
                && (self.first_complete_store.is_none() || usize::from(count) < COMPLETE_STORE_QUORUM)
        })
    }

    /// Counts the answer of `store_id` for prefix `index` of `listing`. Returns whether that completes the epoch.
    ///
    /// A successor was in no write quorum, and a wiped member has forgotten its part in one. Either counts only once
    /// it is complete.
    pub fn add_answer(&mut self, store_id: RelayId, is_member: bool, listing: &wire::Listing, index: usize) -> bool {
        let is_complete = is_prefix_complete(&listing.complete, index);
        self.unrecoverable_count += u8::from(is_prefix_complete(&listing.unrecoverable, index));
        self.answer_count += 1;
        self.intact_count += u8::from(is_complete || (is_member && self.epoch.0 >= listing.lost_end_epoch));
        if self.quorum == Quorum::Intersecting {
            self.is_closed = self.count_missing_answers() == 0;
            return false;
        }
        if self.quorum == Quorum::Complete && !is_complete {
            return false;
        }
        let is_second_store = *self.first_complete_store.get_or_insert(store_id) != store_id;
        is_second_store && !std::mem::replace(&mut self.is_closed, true) && self.quorum == Quorum::Complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successors_serve_no_request_until_they_are_complete() {
        for quorum in [Quorum::Complete, Quorum::Intersecting] {
            let create_gap = || Gap { member_count: 5, ..Gap::new(ChannelId(0), Epoch(9), [0; 8].into(), quorum) };
            for (is_member, complete, expected) in [(false, 0, true), (false, 1, false), (true, 0, false)] {
                let mut gap = create_gap();
                let listing = wire::Listing { complete: vec![complete].into(), ..Default::default() };
                (0..2).for_each(|id| _ = gap.add_answer(RelayId(id), is_member, &listing, 0));
                assert_eq!(gap.lacks_answers(), expected, "is_member = {is_member}, complete = {complete}");
            }
        }
    }
}
