//! A phone's saved bucket across two restores of the registry onto the same replicas.

use std::time::Duration;

use selkie_protocol::EPOCH_DURATION;

use crate::world::World;

/// Returns a phone that has saved a bucket of the first restore, and has then followed the second without a tree request.
fn follow_two_restores() -> World {
    let mut world = World::connect(9, 1);
    world.relays.chain.restore_registry(&world.relays.test, world.time);
    world.relays.chain.add_other_member();
    world.run_for(EPOCH_DURATION);
    expect_acceptance(&mut world);
    world.core.suspend(world.time);
    world.run_for(3 * EPOCH_DURATION);
    world.execute_sql("CREATE TABLE first_tree AS SELECT * FROM cache WHERE name = 'tree'");
    world.relays.chain.restore_registry(&world.relays.test, world.time);
    world.restart_phone();
    world.relays.tree_requests.clear();
    world.run_for(Duration::from_secs(2));
    assert!(world.relays.tree_requests.is_empty());
    world
}

fn expect_acceptance(world: &mut World) {
    let id = world.send("hello");
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn restarted_phone_builds_on_no_bucket_of_a_replaced_restore() {
    let mut world = follow_two_restores();
    world.restart_phone();
    expect_acceptance(&mut world);
    assert_eq!(world.relays.tree_requests[0].content.known_height, 0);
}

#[test]
fn phone_replaces_a_saved_bucket_to_which_no_changes_apply() {
    let mut world = follow_two_restores();
    world.execute_sql("REPLACE INTO cache SELECT * FROM first_tree");
    world.restart_phone();
    expect_acceptance(&mut world);
    assert_ne!(world.relays.tree_requests[0].content.known_height, 0);
}

#[test]
fn phone_that_was_offline_follows_a_rotation_and_then_refuses_the_former_root_keys_restore() {
    let mut world = World::connect(9, 1);
    world.core.suspend(world.time);
    let keys = Some(world.relays.test.rotate_root().to_wire());
    let rotated = std::sync::Arc::new(world.relays.test.edit_directory(|directory| directory.keys = keys));
    world.relays.chain.restored_directory = Some(rotated);
    world.run_for(3 * EPOCH_DURATION);
    world.restart_phone();
    expect_acceptance(&mut world);

    world.relays.chain.restore_registry(&world.relays.test, world.time);
    world.restart_phone();
    let id = world.send("hello");
    world.run_for(Duration::from_secs(30));
    assert!(world.list_accepted(&[id]).is_empty());
}

#[test]
fn network_file_wins_back_a_phone_that_has_followed_a_thiefs_own_rotations() {
    let mut world = World::connect(9, 1);
    let test = &world.relays.test;
    let [first, second, third] = [7, 8, 9].map(|index| test.derive_root_keys(index));
    let stolen = test.network.keys.commit_successor(&test.operator_keys, first.public_key()).unwrap();
    let stolen = stolen.rotate_root(&first, second.public_key(), None).unwrap();
    let stolen = stolen.rotate_root(&second, third.public_key(), None).unwrap();
    let [stolen, valid] = [stolen, test.commit_successor()];
    let network = std::sync::Arc::new(test.network.replace_keys(Some(&valid)).unwrap());
    for (keys, network) in [(stolen, test.network.clone()), (valid, network)] {
        world.core.suspend(world.time);
        let directory = world.relays.test.edit_directory(|directory| directory.keys = Some(keys.to_wire()));
        (world.relays.chain.restored_directory, world.environment.network) = (Some(directory.into()), network);
        world.run_for(3 * EPOCH_DURATION);
        world.restart_phone();
        expect_acceptance(&mut world);
    }
    let call_id = world.core.start_refresh(world.time);
    world.run_for(Duration::from_secs(10));
    assert!(matches!(world.core.take_call_result(call_id), Some(Ok(selkie_client::Membership::Active))));
}
