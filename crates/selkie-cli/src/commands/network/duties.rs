//! Who holds what: the sets of relays on which messages depend. Every verdict of `selkie network status` counts in these.

use std::collections::BTreeSet;

use selkie_protocol::{Directory, Epoch, Group, RelayId, Roster, WRITE_QUORUM};

/// The most relays of one duty that planned work may take down, with those that are missing already.
pub(super) const MAX_MISSING_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DutyKind {
    /// A cell of the roster from this epoch on.
    Cell(Epoch),
    /// A group of stores of the roster from this epoch on.
    Stores(Epoch),
    /// The custodians of a group's retained messages, among which can be suspended relays.
    Custody,
}

/// Relays that stand in for each other.
pub(super) struct Duty {
    pub kind: DutyKind,
    pub member_ids: Vec<RelayId>,
    /// The members that a new message needs.
    pub quorum: usize,
}

impl Duty {
    fn from_group(kind: DutyKind, group: Group, quorum: usize) -> Self {
        Self { kind, member_ids: group.ids().collect(), quorum }
    }

    /// How many members may be missing during planned work.
    pub fn get_max_missing_count(&self) -> usize {
        MAX_MISSING_COUNT.min(self.member_ids.len().saturating_sub(self.quorum))
    }
}

/// Lists the roster of `epoch` and each later one that is published, with its first epoch.
pub(super) fn list_rosters(directory: &Directory, epoch: Epoch) -> impl Iterator<Item = (Epoch, &Roster)> {
    let epochs = BTreeSet::from_iter(directory.list_roster_changes().filter(|&it| it > epoch).chain([epoch]));
    epochs.into_iter().filter_map(|epoch| Some((epoch, &**directory.get_roster(epoch)?)))
}

/// Lists the cells and groups of stores from `epoch` on, and then the custodians of the messages up to it.
pub(super) fn list_duties(directory: &Directory, first_retained_epoch: Epoch, epoch: Epoch) -> Vec<Duty> {
    let mut duties = Vec::new();
    for (epoch, roster) in list_rosters(directory, epoch) {
        duties.extend(roster.list_cells().map(|it| Duty::from_group(DutyKind::Cell(epoch), it, it.vote_quorum())));
        duties.extend(roster.list_store_groups().map(|it| Duty::from_group(DutyKind::Stores(epoch), it, WRITE_QUORUM)));
    }
    let custodian_sets = directory.list_custodian_sets(first_retained_epoch, epoch).into_iter();
    duties.extend(custodian_sets.map(|member_ids| Duty { kind: DutyKind::Custody, member_ids, quorum: 0 }));
    duties
}

/// Returns the members of `duties`.
pub(super) fn collect_member_ids<'a>(duties: impl IntoIterator<Item = &'a Duty>) -> BTreeSet<RelayId> {
    duties.into_iter().flat_map(|duty| &duty.member_ids).copied().collect()
}
