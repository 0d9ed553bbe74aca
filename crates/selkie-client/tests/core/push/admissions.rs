//! The prepared admissions keep working for a phone that may not prove.

use super::*;

#[test]
fn phone_whose_clock_was_set_back_during_its_sleep_uses_the_admission_of_the_push() {
    let mut world = create_sleeper(9, 18);
    world.clock_skew_ms = -2 * HOUR.as_millis() as i64;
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
