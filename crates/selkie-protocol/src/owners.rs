//! The owners that a phone keeps apart: one that sees its address should see none of its messages or tags.

use std::collections::BTreeMap;

use crate::DomainKind;
use crate::domains::Domains;

/// With this many relays, a roster has some outside both groups of every message. The same holds for owners.
pub const MIN_SEPARATING_ROSTER: usize = 20;

/// The avoidable owner of each relay of a roster.
///
/// Each relay of an owner with over half of the roster counts as an owner of its own. Avoiding that owner would put most
/// phones' requests on the few other relays.
#[derive(Debug)]
pub(crate) struct Owners {
    /// In the roster's order: the index of the first relay with the same owner.
    pub numbers: Vec<u32>,
    /// Whether there are at least [`MIN_SEPARATING_ROSTER`] owners, and one has several relays.
    pub are_separated: bool,
}

impl Owners {
    pub fn new(domains: &[Domains]) -> Self {
        let owners = domains.iter().map(|domains| domains.get_domain(DomainKind::Owner));
        let mut relay_counts = BTreeMap::<u32, usize>::new();
        owners.clone().for_each(|owner| *relay_counts.entry(owner).or_default() += 1);
        let get_number = |(index, owner)| if 2 * relay_counts[&owner] > domains.len() { index } else { owner };
        let numbers = Vec::from_iter((0..).zip(owners).map(get_number));
        let owner_count = (0..).zip(&numbers).filter(|&(index, &number)| index == number).count();
        Self { are_separated: (MIN_SEPARATING_ROSTER..numbers.len()).contains(&owner_count), numbers }
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::TestNetwork;

    #[test]
    fn owner_is_avoided_up_to_half_of_the_roster_and_strictly_among_twenty_owners() {
        for (relay_count, owned_count, expected) in [(30, 11, [true; 2]), (30, 12, [true, false]), (30, 16, [false; 2])]
        {
            let test = TestNetwork::with_edit(relay_count, |file| {
                file.relays[..owned_count].iter_mut().for_each(|relay| relay.owner = "alice".into());
            });
            let (roster, ids) = (test.roster(), Vec::from_iter(test.list_relay_ids()));
            let group = roster.list_store_groups_of(ids[0]).next().unwrap();
            assert_eq!([group.has_owner_of(ids[1]), group.excludes_proxy(ids[1])], expected, "{owned_count} relays");
            assert_eq!(roster.shares_owner(ids[0], ids[1]), expected[0]);
            assert!(group.excludes_proxy(ids[0]) && !roster.shares_owner(ids[0], ids[29]));
        }
    }
}
