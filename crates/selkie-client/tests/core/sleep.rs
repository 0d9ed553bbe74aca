//! A device that keeps its connections while it sleeps, and whose timers stop meanwhile.

use std::time::Duration;

use selkie_protocol::EPOCH_DURATION;

use crate::world::World;

fn create_sleeping_world() -> World {
    let mut world = World::connect(9, 1);
    world.use_coarse_timers();
    world.wake_lock_duration = Some(Duration::from_secs(3));
    world
}

#[test]
fn sleeping_phone_without_an_alarm_gets_each_message_at_once() {
    let mut world = create_sleeping_world();
    // The phone is active before the first message, and idle before the second.
    for epoch_count in [3, 17] {
        world.run_for(epoch_count * EPOCH_DURATION);
        world.publish_text("hello");
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.take_texts(), ["hello"], "after {epoch_count} epochs");
    }
}

#[test]
fn alarms_are_rare_and_replace_proxies_that_have_fallen_silent() {
    let mut world = create_sleeping_world();
    let run_alarms = |world: &mut World, epoch_count: u32| {
        let (end_time, mut alarm_count) = (world.time + epoch_count * EPOCH_DURATION, 0);
        while world.time < end_time {
            let deadline = world.core.get_sleep_deadline().unwrap().unwrap();
            alarm_count += usize::from(deadline > world.time + Duration::from_secs(10));
            world.run_until(deadline);
            world.wake_device();
            world.run_for(Duration::from_millis(100));
        }
        alarm_count
    };
    // One for each epoch that an active phone plans, and one for every five of an idle phone.
    assert!((5..=7).contains(&run_alarms(&mut world, 5)));
    assert!((3..=5).contains(&run_alarms(&mut world, 15)));
    world.relays.paused.extend(world.relays.proxies.values());
    run_alarms(&mut world, 6);
    world.publish_text("hello");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.take_texts(), ["hello"]);
}
