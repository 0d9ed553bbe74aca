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
