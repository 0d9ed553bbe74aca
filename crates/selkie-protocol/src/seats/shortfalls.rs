//! The rules that a roster does not meet, and the promises that this weakens.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use crate::domains::list_domain_names;
use crate::{Directory, DomainKind, Epoch, Group, RelayId, Roster, WRITE_QUORUM};

/// A kind of failure domain of which one has more seats in a cell or a group of stores than [`DomainKind::max_seats`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// What the relays have in common.
    pub kind: DomainKind,
    /// The domain with the most seats in one group of stores, or in one cell if no group has too many.
    pub name: String,
    /// The roster's domains of this kind.
    pub domain_count: usize,
    /// The fewest domains with which the rule can hold.
    pub required_count: usize,
    /// The most seats of one domain in a group of stores.
    pub store_seat_count: usize,
    /// The most seats of one domain in a cell.
    pub cell_seat_count: usize,
    /// The promises that are weaker than `docs/guarantees.md` states, such as `P4`.
    pub weakened_promises: Vec<&'static str>,
    /// Whether some messages cannot be accepted while that domain is down.
    pub stops_messages: bool,
}

/// A host, owner or provider that has a write quorum in past epochs, and fewer seats now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredQuorum {
    /// What the relays have in common.
    pub kind: DomainKind,
    /// The domain with the most seats in one group of stores.
    pub name: String,
    /// Its seats in that group.
    pub seat_count: usize,
    /// The epoch after the last one in which a domain of this kind has such a quorum.
    pub end_epoch: Epoch,
}

impl Directory {
    /// Finds the largest write quorum in `epochs` that exceeds the seats of `epochs.end`, whose domains it applies.
    ///
    /// A declaration and the start of the seat table move no stored message. Departed stores do not count.
    pub fn find_stored_quorum(&self, epochs: Range<Epoch>) -> Option<StoredQuorum> {
        let current = self.get_roster(epochs.end)?;
        let changes = self.list_roster_changes().filter(|&epoch| epochs.start < epoch && epoch < epochs.end);
        let bounds = Vec::from_iter([epochs.start].into_iter().chain(changes).chain([epochs.end]));
        let find_quorum = |kind: DomainKind| {
            let find_largest = |roster: &Roster| current.find_largest_domain(kind, roster.list_store_groups());
            let min_count = WRITE_QUORUM.max(find_largest(current)?.0 + 1);
            let periods = bounds.windows(2).filter_map(|it| Some((find_largest(self.get_roster(it[0])?)?, it[1])));
            let quorums = Vec::from_iter(periods.filter(|&((seat_count, _), _)| seat_count >= min_count));
            let (&((seat_count, domain), _), &(_, end_epoch)) = (quorums.iter().max()?, quorums.last()?);
            let name = list_domain_names(current.relays(), current.epoch())[domain as usize][kind as usize].clone();
            Some(StoredQuorum { kind, name, seat_count, end_epoch })
        };
        let quorums = [DomainKind::Host, DomainKind::Owner, DomainKind::Provider].into_iter().filter_map(find_quorum);
        quorums.min_by_key(|quorum| Reverse(quorum.seat_count))
    }
}

impl Roster {
    /// Lists the rules for hosts, owners, providers and regions that the seats do not meet.
    pub fn list_shortfalls(&self) -> Vec<Shortfall> {
        let mut shortfalls = Vec::from_iter(DomainKind::ALL.into_iter().filter_map(|kind| self.find_shortfall(kind)));
        // An undeclared owner is its host.
        shortfalls.dedup_by(|owner, host| {
            owner.kind == DomainKind::Owner && *host == Shortfall { kind: DomainKind::Host, ..owner.clone() }
        });
        shortfalls
    }

    /// Returns the most of `relay_ids` that are members of one domain of `kind`, if that domain exceeds its limit of seats nowhere.
    pub fn count_largest_limited_domain(&self, kind: DomainKind, relay_ids: &[RelayId]) -> Option<usize> {
        let mut domains = BTreeMap::<u32, BTreeSet<RelayId>>::new();
        for (relay_id, member) in relay_ids.iter().filter_map(|&id| Some((id, self.get_domains(id)?))) {
            domains.entry(member.get_domain(kind)).or_default().insert(relay_id);
        }
        let (domain, largest) = domains.into_iter().max_by_key(|(_, members)| members.len())?;
        let is_member = |&id: &RelayId| self.get_domains(id).is_some_and(|member| member.get_domain(kind) == domain);
        let is_within_limit = |group: Group| group.ids().filter(is_member).count() <= kind.max_seats();
        self.list_store_groups().chain(self.list_cells()).all(is_within_limit).then_some(largest.len())
    }

    /// Returns the most seats that one of this roster's domains has in one of `groups`, and that domain.
    fn find_largest_domain<'a>(
        &self,
        kind: DomainKind,
        groups: impl Iterator<Item = Group<'a>>,
    ) -> Option<(usize, u32)> {
        let count_seats = |group: Group| {
            let mut counts = BTreeMap::<u32, usize>::new();
            for domains in group.ids().filter_map(|relay_id| self.get_domains(relay_id)) {
                *counts.entry(domains.get_domain(kind)).or_default() += 1;
            }
            counts.into_iter().map(|(domain, count)| (count, domain)).max()
        };
        groups.filter_map(count_seats).max()
    }

    fn find_shortfall(&self, kind: DomainKind) -> Option<Shortfall> {
        let (store_seat_count, store_domain) = self.find_largest_domain(kind, self.list_store_groups())?;
        let (cell_seat_count, cell_domain) = self.find_largest_domain(kind, self.list_cells())?;
        if store_seat_count.max(cell_seat_count) <= kind.max_seats() {
            return None;
        }
        let (cell, stores) = (self.list_cells().next()?, self.list_store_groups().next()?);
        let domain = if store_seat_count > kind.max_seats() { store_domain } else { cell_domain };
        let names = list_domain_names(self.relays(), self.epoch());
        let promises = [("P2", cell_seat_count), ("P4", store_seat_count)].into_iter();
        Some(Shortfall {
            kind,
            name: names[domain as usize][kind as usize].clone(),
            domain_count: BTreeSet::from_iter(names.iter().map(|names| &names[kind as usize])).len(),
            required_count: cell.size().div_ceil(kind.max_seats()),
            store_seat_count,
            cell_seat_count,
            weakened_promises: promises.filter(|&(_, count)| count > kind.max_seats()).map(|(name, _)| name).collect(),
            stops_messages: cell_seat_count > cell.size() - cell.vote_quorum()
                || store_seat_count > stores.size() - WRITE_QUORUM,
        })
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, domain_count, required_count, store_seat_count, cell_seat_count, .. } = self;
        let (kind, max_seats) = (self.kind.name(), self.kind.max_seats());
        if domain_count < required_count {
            write!(formatter, "{domain_count} of {required_count} required {kind}s: ")?;
        } else {
            write!(formatter, "{domain_count} {kind}s, but ")?;
        }
        write!(
            formatter,
            "{name} has up to {store_seat_count} seats in a group of stores and {cell_seat_count} in a cell, "
        )?;
        write!(formatter, "above the limit of {max_seats}.")?;
        if self.weakened_promises.contains(&"P4") {
            let cause = if *store_seat_count >= WRITE_QUORUM { "Losing its disks" } else { "With further faults, it" };
            write!(formatter, " {cause} can lose accepted messages (P4).")?;
        }
        if self.weakened_promises.contains(&"P2") {
            let cause = if self.kind < DomainKind::Provider { "Its lies" } else { "Losing its disks" };
            write!(formatter, " {cause} can let a member exceed the rate limit (P2).")?;
        }
        if self.stops_messages {
            write!(formatter, " Its outage stops messages.")?;
        }
        Ok(())
    }
}
