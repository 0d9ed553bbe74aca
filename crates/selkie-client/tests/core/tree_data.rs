//! How much of the membership tree a phone asks for.

use std::time::Duration;

use selkie_protocol::EPOCH_DURATION;

use crate::world::World;

#[test]
fn phone_that_arrives_for_every_message_makes_five_requests_in_an_epoch() {
    for is_restarting in [false, true] {
        let mut world = World::connect(9, 1);
        let epoch = world.time.epoch().next();
        world.run_until(epoch.start_time());
        let mut ids = Vec::new();
        for _ in 0..20 {
            if is_restarting {
                world.restart_phone();
            } else {
                world.core.suspend(world.time);
                world.core.resume(world.time);
            }
            ids.push(world.send("hello"));
            world.run_for(EPOCH_DURATION / 20);
        }
        assert_eq!(world.list_accepted(&ids), [epoch; 20]);
        let requests: Vec<_> = world.relays.tree_requests.iter().filter(|seen| seen.time.epoch() == epoch).collect();
        assert_eq!(requests.iter().filter(|seen| seen.content.epoch.is_none()).count(), 5);
        assert!(requests.len() <= 6, "the next epoch's root is the only other request");
        assert!(requests.iter().all(|seen| !seen.content.sibling_prefixes.is_empty()));
        assert!(requests.iter().all(|seen| seen.content.leaf_prefixes.is_empty()));
    }
}

#[test]
fn phone_with_an_old_bucket_sends_leaf_prefixes_and_recovers_from_a_collision() {
    for (has_prefix_collision, expected_lengths) in [(false, &[2048][..]), (true, &[2048, 0])] {
        let mut world = World::connect(9, 2);
        world.core.suspend(world.time);
        for _ in 0..20 {
            world.run_for(EPOCH_DURATION);
            world.relays.chain.advance(&world.relays.test, world.time);
        }
        world.relays.chain.has_prefix_collision = has_prefix_collision;
        world.relays.tree_requests.clear();
        let previous_bytes = world.core.count_tree_bytes();
        world.core.resume(world.time);
        let id = world.send("hello");
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        let lengths: Vec<_> = world.relays.tree_requests.iter().map(|seen| seen.content.leaf_prefixes.len()).collect();
        assert_eq!(lengths, expected_lengths);
        assert!(world.core.count_tree_bytes() > previous_bytes + 63 * 32, "all other leaves have changed");
    }
}

#[test]
fn running_phone_fetches_its_whole_bucket_after_a_restore() {
    let mut world = World::connect(9, 3);
    world.relays.chain.restore_registry(&world.relays.test, world.time);
    world.run_for(EPOCH_DURATION);
    let id = world.send("hello");
    world.run_for(Duration::from_secs(10));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn running_phone_finds_its_former_leaf_in_a_shorter_chain() {
    let mut world = World::connect(9, 4);
    let (leaf_index, _) = world.relays.chain.relocate_member();
    world.run_for(Duration::from_secs(10));
    world.execute_sql(&format!("UPDATE member SET leaf_index = {leaf_index}, included_height = 1000"));
    world.restart_phone();
    world.relays.chain.restore_registry(&world.relays.test, world.time);
    let id = world.send("hello");
    world.run_for(EPOCH_DURATION);
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

/// Sends two messages in an epoch whose root was prefetched from lagging relays. Returns whether each used the epoch's root.
fn send_after_relay_lag() -> [bool; 2] {
    let mut world = World::connect(9, 5);
    let epoch = world.time.epoch().next();
    world.send("makes the phone prefetch the next root");
    world.relays.chain.cut_time = Some(epoch.start_time() - Duration::from_secs(15));
    world.run_until(epoch.start_time());
    world.relays.chain.cut_time = None;
    for _ in 0..2 {
        world.send("hello");
        world.run_for(Duration::from_secs(1));
    }
    assert_eq!(world.relays.publishes.len(), 3);
    [1, 2].map(|index| world.relays.publishes[index].content.1 == world.relays.chain.get_epoch_root(epoch))
}

#[test]
fn epoch_root_from_lagging_relays_is_replaced_once_they_have_caught_up() {
    assert!(send_after_relay_lag()[1]);
}

#[test]
fn first_proof_of_an_epoch_does_not_use_the_root_of_lagging_relays() {
    assert!(send_after_relay_lag()[0]);
}

#[test]
fn arriving_phone_uses_different_roots_on_both_sides_of_an_epoch_start() {
    let mut world = World::new(9, 7, 0);
    world.core.suspend(world.time);
    world.run_for(EPOCH_DURATION - Duration::from_secs(2));
    // The next checkpoint, which is due at the epoch's start, is a second late.
    world.relays.chain.cut_time = Some(world.time);
    world.core.resume(world.time);
    for duration_s in [2, 1] {
        world.send("hello");
        world.run_for(Duration::from_secs(duration_s));
    }
    let [first, second] = &world.relays.publishes[..] else { panic!("expected two requests") };
    assert_eq!(first.content.0.epoch().next(), second.content.0.epoch());
    assert_ne!(first.content.1, second.content.1);
    assert_eq!(second.content.1, world.relays.chain.get_epoch_root(second.content.0.epoch()));
}

/// Returns a suspended phone whose member has just got a new leaf, 5 s before an epoch's end.
fn relocate_before_epoch_end() -> World {
    let mut world = World::new(9, 7, 0);
    world.core.suspend(world.time);
    world.run_for(EPOCH_DURATION - Duration::from_secs(5));
    world.relays.chain.advance(&world.relays.test, world.time);
    let (leaf_index, height) = world.relays.chain.relocate_member();
    world.execute_sql(&format!("UPDATE member SET leaf_index = {leaf_index}, included_height = {height}"));
    world.relays.chain.cut_time = Some(world.time + Duration::from_secs(3));
    world
}

#[test]
fn member_that_the_epoch_root_lacks_sends_although_the_next_checkpoint_is_late() {
    let mut world = relocate_before_epoch_end();
    world.run_for(Duration::from_secs(5));
    world.restart_phone();
    let id = world.send("hello");
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.list_accepted(&[id]).len(), 1);
    assert_eq!(world.relays.tree_requests.iter().filter(|seen| seen.content.epoch.is_some()).count(), 1);
}

#[test]
fn member_that_the_epoch_root_lacks_takes_no_root_into_the_next_epoch() {
    // The registry returns within the next epoch, or never.
    for (is_restarting, is_healed) in [(false, true), (true, true), (false, false)] {
        let mut world = relocate_before_epoch_end();
        world.run_for(Duration::from_secs(3));
        for index in 0..2 {
            if index == 0 || is_restarting {
                world.restart_phone();
            }
            world.send("hello");
            world.run_for(Duration::from_millis(2_500));
        }
        world.relays.chain.cut_time.take_if(|_| is_healed);
        world.relays.tree_requests.clear();
        world.run_for(if is_healed { Duration::from_secs(2) } else { EPOCH_DURATION + Duration::from_secs(2) });
        let max_request_count = if is_healed { 2 } else { 6 };
        assert!(
            world.relays.tree_requests.len() <= max_request_count,
            "the wait exceeds the usual requests of an epoch"
        );
        let [first, second] = &world.relays.publishes[..] else { panic!("expected two requests") };
        let (epoch, root) = (second.content.0.epoch(), second.content.1);
        if is_healed {
            assert_eq!(first.content.0.epoch().next(), epoch);
            assert_ne!(first.content.1, root);
        } else {
            // Every phone without a later checkpoint uses that root then.
            assert_eq!(first.content.0.epoch().next().next(), epoch);
        }
    }
}

#[test]
fn second_device_takes_no_root_into_the_next_epoch() {
    let mut world = relocate_before_epoch_end();
    world.run_for(Duration::from_secs(3));
    world.restart_phone();
    let mut other_home = world.import_into_new_home();
    for _ in 0..2 {
        world.send("hello");
        world.run_for(Duration::from_millis(2_500));
        world.swap_home(&mut other_home);
    }
    assert_eq!(world.relays.publishes.len(), 1);
    world.swap_home(&mut other_home);
    world.relays.chain.cut_time = None;
    world.run_for(Duration::from_secs(3));
    let [first, second, ..] = &world.relays.publishes[..] else { panic!("expected two requests") };
    assert_ne!(first.content.1, second.content.1);
}

/// Its only root is the one that it has used in the previous epoch.
#[test]
#[should_panic(expected = "known issue: a new member")]
fn known_issue_new_member_waits_an_epoch_while_the_registry_is_down() {
    let mut world = relocate_before_epoch_end();
    world.run_for(Duration::from_secs(3));
    world.restart_phone();
    let first_id = world.send("first");
    world.run_for(Duration::from_millis(2_500));
    assert_eq!(world.list_accepted(&[first_id]).len(), 1);
    let second_id = world.send("second");
    world.run_for(Duration::from_secs(10));
    let early_count = world.list_accepted(&[second_id]).len();
    world.run_for(EPOCH_DURATION);
    assert_eq!(world.list_accepted(&[second_id]).len(), 1);
    assert_eq!(early_count, 1, "known issue: a new member sends nothing for an epoch");
}
