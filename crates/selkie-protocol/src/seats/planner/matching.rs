//! Chooses a row's members together, where no change of one seat lowers its excess.
//!
//! The relays are the edges of a bipartite graph of owners and providers. A row within the limits is a matching in which an
//! owner has one edge and a provider two, so augmenting paths find one if the roster has any.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{Planner, ROW_STRIDE};
use crate::domains::{Domains, Excess};
use crate::{DomainKind, Role};

/// A candidate's owner and provider.
#[derive(Clone, Copy)]
struct Edge {
    owner: u32,
    provider: u32,
}

/// Returns the edge of each candidate. Owners that share a host count as one.
fn list_edges(domains: &[Domains]) -> Vec<Edge> {
    let mut owners = Vec::from_iter(domains.iter().map(|relay| relay.get_domain(DomainKind::Owner)));
    for (index, relay) in domains.iter().enumerate() {
        let (owner, host_owner) = (owners[index], owners[relay.get_domain(DomainKind::Host) as usize]);
        if owner != host_owner {
            owners.iter_mut().filter(|other| **other == owner).for_each(|other| *other = host_owner);
        }
    }
    let create_edge =
        |(owner, relay): (u32, &Domains)| Edge { owner, provider: relay.get_domain(DomainKind::Provider) };
    owners.into_iter().zip(domains).map(create_edge).collect()
}

fn has_free_seat(edges: &[Edge], members: &[usize], provider: u32) -> bool {
    members.iter().filter(|&&member| edges[member].provider == provider).count() < DomainKind::Provider.max_seats()
}

/// Adds one owner to `members`, along the path that replaces the fewest. Among those it prefers the first `candidates`.
/// Returns whether there is a path.
fn augment_matching(edges: &[Edge], candidates: &[usize], members: &mut Vec<usize>) -> bool {
    let is_unseated = |&index: &usize| members.iter().all(|&member| edges[member].owner != edges[index].owner);
    let mut queue = VecDeque::from_iter(candidates.iter().copied().filter(is_unseated));
    // For a relay of a seated owner: that owner's member, and the candidate that takes the member's seat at its provider.
    let (mut predecessors, mut full_providers) = (BTreeMap::new(), BTreeSet::new());
    while let Some(mut index) = queue.pop_front() {
        let provider = edges[index].provider;
        if has_free_seat(edges, members, provider) {
            members.push(index);
            while let Some(&(replaced, predecessor)) = predecessors.get(&index) {
                members.retain(|&member| member != replaced);
                members.push(predecessor);
                index = predecessor;
            }
            return true;
        }
        if full_providers.insert(provider) {
            // The last members hold the seats that are cheapest to change.
            for &member in members.iter().rev().filter(|&&member| edges[member].provider == provider) {
                for &other in
                    candidates.iter().filter(|&&other| other != member && edges[other].owner == edges[member].owner)
                {
                    predecessors.insert(other, (member, index));
                    queue.push_back(other);
                }
            }
        }
    }
    false
}

impl Planner<'_> {
    /// Gives each row with an excess the members of a maximum matching, if that lowers it. Returns whether any row has changed.
    pub(super) fn match_rows(&mut self) -> bool {
        self.keeps_domains = true;
        let edges = list_edges(&self.input.domains);
        (0..self.count_rows()).filter(|row| self.match_row(&edges, row * ROW_STRIDE)).count() > 0
    }

    fn match_row(&mut self, edges: &[Edge], first_number: usize) -> bool {
        let excess = self.compute_row_excess(first_number);
        if excess == Excess::default() {
            return false;
        }
        let (numbers, holders) = (first_number..first_number + self.row_size, self.get_row(first_number).to_vec());
        let mut members = Vec::<usize>::new();
        for &holder in holders.iter().flatten() {
            let Edge { owner, provider } = edges[holder];
            if members.iter().all(|&member| edges[member].owner != owner) && has_free_seat(edges, &members, provider) {
                members.push(holder);
            }
        }
        let mut candidates = Vec::from_iter(0..edges.len());
        candidates.sort_by_cached_key(|&index| {
            (!holders.contains(&Some(index)), self.candidates[index].load + self.candidates[index].seat_load)
        });
        while members.len() < self.row_size && augment_matching(edges, &candidates, &mut members) {}

        let mut arrivals = members.iter().copied().filter(|&member| !holders.contains(&Some(member)));
        for (number, holder) in numbers.clone().zip(&holders) {
            self.set_holder(number, holder.filter(|holder| members.contains(holder)).or_else(|| arrivals.next()));
        }
        self.fill_vacancies();
        let is_better = self.compute_row_excess(first_number) < excess;
        if !is_better {
            numbers.zip(holders).for_each(|(number, holder)| self.set_holder(number, holder));
        }
        is_better
    }

    fn compute_row_excess(&self, first_number: usize) -> Excess {
        let members =
            Vec::from_iter(self.get_row(first_number).iter().flatten().map(|&index| self.input.domains[index]));
        (0..members.len()).fold(Excess::default(), |total, index| {
            let Excess { write_quorum, owner, provider } = members[index].compute_excess(&members[..index]).0;
            Excess {
                write_quorum: total.write_quorum + if self.role == Role::Store { write_quorum } else { 0 },
                owner: total.owner + owner,
                provider: total.provider + provider,
            }
        })
    }
}
