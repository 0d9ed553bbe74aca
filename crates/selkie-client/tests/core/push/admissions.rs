//! The prepared admissions keep working for a phone that may not prove.

use std::sync::Arc;

use super::*;

#[test]
fn phone_whose_clock_was_set_back_during_its_sleep_uses_the_admission_of_the_push() {
    check_push_after_clock_step(-2);
}

#[test]
fn phone_whose_clock_was_set_ahead_during_its_sleep_uses_the_admission_of_the_push() {
    check_push_after_clock_step(48);
}

fn check_push_after_clock_step(step_hours: i64) {
    let mut world = create_sleeper(9, 18);
    world.clock_skew_ms = step_hours * HOUR.as_millis() as i64;
    world.environment.may_prove = false;
    world.restart_phone();
    world.core.suspend(world.get_phone_time());
    let wake = publish_text(&mut world, "text");
    let list = WakeList { time: world.time, ..create_list(&[wake]) };
    let result = handle_list(&mut world, list);
    assert_eq!((result.messages.len(), result.is_complete), (1, true));
}

#[test]
fn root_rotation_keeps_each_admission_until_it_is_replaced() {
    let mut world = create_sleeper(9, 19);
    let keys = Some(world.relays.test.rotate_root().to_wire());
    let directory = world.relays.test.edit_directory(|directory| directory.keys = keys);
    world.relays.chain.restored_directory = Some(directory.into());
    world.run_for(3 * EPOCH_DURATION);
    world.proving_time = Duration::from_secs(1);
    world.restart_phone();
    world.run_for(Duration::from_secs(5));
    world.core.suspend(world.time);
    let wakes = [sleep_until_text(&mut world, 12 * HOUR, false)];
    assert_eq!(receive_push(&mut world, &wakes).len(), 1);
}

#[test]
fn admissions_are_proved_again_after_a_restore_that_a_wakeup_has_found() {
    let mut world = create_sleeper(9, 20);
    world.relays.chain.restore_registry(&world.relays.test, world.time);
    world.run_for(EPOCH_DURATION);
    let wakes = [publish_text(&mut world, "text")];
    handle_push(&mut world, &wakes);
    world.restart_phone();
    world.costs = Costs::default();
    world.core.prepare_admissions(world.time);
    world.run_for(Duration::from_secs(30));
    assert!(world.costs.proof_count >= 46, "{:?}", world.costs);
}

/// Stops the relay that has admitted each of `count` wake-ups, and returns the result of the next.
fn wake_after_relay_failures(count: usize) -> PushResult {
    let mut world = create_sleeper(30, 6);
    let mut wakes = vec![sleep_until_text(&mut world, 3 * HOUR, false)];
    for _ in 0..count {
        assert_eq!(receive_push(&mut world, &wakes).len(), 1);
        let relay_id = world.relays.admits.last().unwrap().0;
        world.relays.dead.insert(relay_id);
        wakes.push(sleep_until_text(&mut world, 4 * EPOCH_DURATION, false));
    }
    handle_push(&mut world, &wakes)
}

#[test]
fn wakeup_without_a_proof_works_while_one_relay_of_the_hour_is_down() {
    assert_eq!(wake_after_relay_failures(1).messages.len(), 1);
}

#[test]
#[should_panic(expected = "known issue: both relays")]
fn known_issue_wakeup_without_a_proof_shows_nothing_while_both_relays_of_the_hour_are_down() {
    let result = wake_after_relay_failures(2);
    assert!(!result.messages.is_empty() || !result.is_complete, "a result without the text is complete");
    assert_eq!(result.messages.len(), 1, "known issue: both relays of the hour are down");
}

/// `enable_push` looks for its gateway in that directory.
#[test]
fn directory_of_a_refresh_outlasts_connections_without_a_view() {
    let mut world = World::new(9, 21, 0);
    let keys = Some(world.relays.test.rotate_root().to_wire());
    let directory = Arc::new(world.relays.test.edit_directory(|directory| directory.keys = keys));
    world.relays.chain.restored_directory = Some(directory.clone());
    world.relays.dead = world.relays.test.list_relay_ids().collect();
    world.run_for(2 * EPOCH_DURATION);
    world.relays.dead.clear();
    let call_id = world.core.start_refresh(world.time);
    while world.core.take_call_result(call_id).transpose().unwrap().is_none() {
        world.run_for(Duration::from_millis(10));
    }
    assert!(!world.core.get_connectivity().is_connected);
    assert_eq!(world.core.directory().hash(), directory.hash());
}
