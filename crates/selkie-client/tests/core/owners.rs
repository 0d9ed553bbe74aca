//! A phone keeps its proxy's owner out of the other roles, and reports the placement rules that a network lacks.

use std::time::Duration;

use selkie_protocol::{DomainKind, EPOCH_DURATION, RelayId};

use crate::world::World;

/// Starts `relay_count` relays, of which each three consecutive ones have one owner. They are in three regions.
fn connect_among_owners(relay_count: usize, seed: u64) -> World {
    let mut world = World::with_edit(relay_count, seed, 0, |file| {
        file.relays.iter_mut().enumerate().for_each(|(index, relay)| relay.owner = (index / 3).to_string());
    });
    world.run_for(Duration::from_secs(10));
    world
}

fn get_owner(world: &World, relay_id: RelayId) -> &str {
    &world.relays.test.directory.get_relay(relay_id).unwrap().owner
}

#[test]
fn owner_of_a_proxy_has_no_seat_in_the_groups_of_its_message_among_twenty_owners() {
    let mut world = connect_among_owners(72, 1);
    let ids = world.send_many(60);
    world.run_for(2 * EPOCH_DURATION + Duration::from_secs(10));
    assert_eq!(world.list_accepted(&ids).len(), 60);
    let roster = world.relays.test.roster();
    for seen in &world.relays.publishes {
        let envelope = &seen.content.0;
        let groups = [roster.get_validators(&envelope.ballot().nullifier), roster.get_stores(envelope.tag().prefix())];
        let owners = Vec::from_iter(groups.iter().flat_map(|group| group.members()).map(|relay| relay.owner.as_str()));
        assert!(!owners.contains(&get_owner(&world, seen.proxy)));
        assert!(!owners.contains(&get_owner(&world, seen.sender)), "the second hop's owner has a seat");
    }
}

#[test]
fn owner_of_a_proxy_is_no_fanout_witness_or_tree_server() {
    let mut world = connect_among_owners(12, 2);
    for _ in 0..12 {
        world.restart_phone();
        world.send("hello");
        world.run_for(EPOCH_DURATION);
    }
    let relays = &world.relays;
    let subscriptions = relays.subscribes.iter().chain(&relays.witness_requests).map(|seen| (seen.proxy, seen.target));
    let routes = Vec::from_iter(subscriptions.chain(relays.tree_requests.iter().map(|seen| (seen.proxy, seen.target))));
    assert!(routes.len() > 30, "{} requests", routes.len());
    assert!(routes.iter().all(|&(proxy, target)| get_owner(&world, proxy) != get_owner(&world, target)));
}

#[test]
fn phone_reports_the_rules_that_its_network_lacks() {
    assert_eq!(World::connect(9, 1).core.list_shortfalls().unwrap(), []);
    let shortfalls = connect_among_owners(12, 1).core.list_shortfalls().unwrap();
    let summaries = shortfalls.iter().map(|it| (it.kind, it.domain_count, it.weakened_promises.concat()));
    assert_eq!(Vec::from_iter(summaries), [(DomainKind::Owner, 4, "P2P4".into())]);
}
