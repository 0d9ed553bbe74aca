//! The radio's wake-ups outside the foreground, and what the silence costs in time.

use std::time::Duration;

use selkie_client::{ActivityMode, Invite};
use selkie_protocol::EPOCH_DURATION;

use crate::world::{Costs, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a phone with 16 channels, two minutes after it has left the foreground, with its costs reset.
fn create_world(relay_count: usize, mode: ActivityMode) -> World {
    let mut world = World::connect(relay_count, 3);
    world.use_coarse_timers();
    for index in 1..16 {
        let invite = Invite::generate(&mut world.rng).with_start_time(world.time);
        world.core.join_channel(world.time, &index.to_string(), &invite).unwrap();
    }
    world.run_for(10 * SECOND);
    world.core.set_activity_mode(world.time, mode);
    world.run_for(2 * EPOCH_DURATION);
    world.costs = Costs::default();
    world
}

fn count_wake_ups_of_an_hour_with_two_texts(mode: ActivityMode) -> usize {
    let mut world = create_world(9, mode);
    for _ in 0..2 {
        world.run_for(13 * EPOCH_DURATION);
        world.publish_text("hello");
        world.run_for(SECOND);
        assert_eq!(world.take_texts(), ["hello"]);
        world.run_for(17 * EPOCH_DURATION);
    }
    println!("{mode:?}: {:?}", world.costs);
    world.costs.wake_up_count
}

#[test]
fn background_phone_gets_texts_at_once_and_wakes_at_most_20_times_an_hour() {
    assert!(count_wake_ups_of_an_hour_with_two_texts(ActivityMode::Background) <= 20);
    assert!(count_wake_ups_of_an_hour_with_two_texts(ActivityMode::Foreground) > 100);
}

#[test]
fn background_phone_replaces_silent_proxies_within_six_minutes() {
    let mut world = create_world(9, ActivityMode::Background);
    world.relays.paused.extend(world.relays.proxies.values());
    world.publish_text("hello");
    world.run_for(6 * EPOCH_DURATION);
    assert_eq!(world.take_texts(), ["hello"]);
}

#[test]
fn phone_with_push_disconnects_and_still_reads_a_text_whose_push_was_lost() {
    let mut world = create_world(9, ActivityMode::Push);
    world.core.set_admission_preparation(world.time, true).unwrap();
    for _ in 0..2 {
        assert!(world.relays.proxies.is_empty());
        world.publish_text("hello");
        world.run_until(world.core.get_sleep_deadline().unwrap().unwrap());
        assert!(world.take_texts().is_empty());
        world.run_for(EPOCH_DURATION);
        assert_eq!(world.take_texts(), ["hello"]);
    }
    println!("{:?}", world.costs);
    assert!(world.costs.wake_up_count <= 2 * 3);
    assert!(world.core.has_prepared_admissions(world.time - 60 * EPOCH_DURATION).unwrap());
}

#[test]
fn phone_sends_more_than_its_quota_outside_the_foreground_and_becomes_quiet_again() {
    for mode in [ActivityMode::Background, ActivityMode::Push] {
        let mut world = create_world(20, mode);
        let ids = world.send_many(25);
        world.run_for(2 * EPOCH_DURATION);
        assert_eq!(world.list_accepted(&ids).len(), 25, "{mode:?}");
        assert_eq!(world.relays.proxies.is_empty(), mode == ActivityMode::Push);
        world.costs = Costs::default();
        world.run_for(4 * EPOCH_DURATION);
        assert!(world.costs.wake_up_count <= 2, "{mode:?}: {:?}", world.costs);
    }
}

#[test]
fn phone_with_push_connects_when_it_returns_to_the_foreground() {
    let mut world = create_world(9, ActivityMode::Push);
    world.publish_text("hello");
    world.core.set_activity_mode(world.time, ActivityMode::Foreground);
    world.run_for(2 * SECOND);
    assert_eq!(world.take_texts(), ["hello"]);
}
