//! Rosters in which owners run relays at several providers.

use std::collections::BTreeSet;

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::testing::TestNetwork;
use crate::{Directory, DomainKind, Epoch, Network, Roster, VERSION_5, wire};

/// Draws the owners and providers of 200 rosters. Each has a valid cell: eight owners, two at each of four providers.
fn draw_rosters() -> Vec<Vec<(usize, usize)>> {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let draw_roster = |index: usize| {
        let mut domains = Vec::from_iter((0..8).map(|owner| (owner, owner / 2)));
        domains.extend((0..2 + index % 15).map(|_| (rng.random_range(0..8 + index % 3), rng.random_range(0..4))));
        domains.shuffle(rng);
        domains
    };
    (0..200).map(draw_roster).collect()
}

/// Creates a relay for each owner and provider in `domains`.
fn create_network(domains: &[(usize, usize)], declines_coordination: impl Fn(usize) -> bool) -> TestNetwork {
    TestNetwork::with_edit(domains.len(), |file| {
        for (relay, &(owner, provider)) in file.relays.iter_mut().zip(domains) {
            (relay.owner, relay.provider) = (owner.to_string(), provider.to_string());
            relay.declines_coordination = declines_coordination(owner);
        }
    })
}

fn activate_version_5(test: &TestNetwork) -> Directory {
    let mut directory = wire::Directory::decode(test.network.genesis.plan_seats(Epoch(0)).encoded().clone()).unwrap();
    directory.version_activations.push(wire::VersionActivation { first_epoch: 1, version: VERSION_5 });
    Directory::decode(&test.network, directory.encode_to_vec().into()).unwrap().plan_seats(Epoch(1))
}

fn has_excess(roster: &Roster) -> bool {
    roster.list_shortfalls().iter().any(|shortfall| shortfall.kind != DomainKind::Region)
}

#[test]
fn version_5_keeps_the_limits_on_owners_and_providers_wherever_a_valid_cell_exists() {
    let mut former_excess_count = 0;
    for domains in draw_rosters() {
        let test = create_network(&domains, |_| false);
        let mut directory = activate_version_5(&test);
        former_excess_count += usize::from(has_excess(directory.get_roster(Epoch(0)).unwrap()));
        for epoch in [1, 2, 3].map(Epoch) {
            directory = directory.plan_seats(epoch);
            assert!(!has_excess(directory.get_roster(epoch).unwrap()), "domains = {domains:?}");
        }
    }
    assert_eq!(former_excess_count, 181, "the stored logs of version 4 would give other seats");
}

#[test]
fn owners_that_decline_coordination_give_no_other_owner_a_second_seat() {
    let domains = Vec::from_iter((0..10).map(|index| (index.min(7), index)));
    let directory = activate_version_5(&create_network(&domains, |owner| owner < 7));
    for cell in directory.get_roster(Epoch(1)).unwrap().list_cells() {
        assert_eq!(BTreeSet::from_iter(cell.members().map(|relay| &relay.owner)).len(), 8);
        assert!(cell.members().take(3).any(|relay| relay.owner == "7"));
    }
}

#[test]
fn new_network_starts_within_the_limits() {
    for domains in draw_rosters() {
        let test = create_network(&domains, |_| false);
        let network = Network::new(test.network.file.clone()).unwrap().sign_first_directory(&test.operator_keys);
        let first = network.verify_first_directory().unwrap().unwrap();
        let first = if first.has_seat_table() { first } else { first.plan_seats(Epoch(0)) };
        assert!(!has_excess(first.get_roster(Epoch(0)).unwrap()), "domains = {domains:?}");
        assert_eq!(first.hash(), network.plan_first_directory().hash());
    }
}
