//! What it costs to join many channels while online.

use std::time::Duration;

use selkie_client::Invite;
use selkie_protocol::Tag;

use crate::world::World;

const CHANNEL_COUNT: usize = 1000;

fn join_channels(world: &mut World, indices: std::ops::Range<usize>, interval: Duration) -> Vec<Invite> {
    let join_channel = |index: usize| {
        let invite = Invite::generate(&mut world.rng);
        world.core.join_channel(world.time, &index.to_string(), &invite.clone().with_start_time(world.time)).unwrap();
        world.run_for(interval);
        invite
    };
    indices.map(join_channel).collect()
}

#[test]
fn joining_a_thousand_channels_costs_under_a_kilobyte_each() {
    let mut world = World::connect(30, 1);
    let invites = join_channels(&mut world, 0..CHANNEL_COUNT, Duration::from_millis(10));
    while !world.core.get_connectivity().is_caught_up {
        world.run_for(Duration::from_millis(10));
    }
    println!("{} subscriptions, {:?}", world.relays.subscribes.len(), world.costs);
    // A proxy allows a burst of 128 subscriptions.
    assert!(world.costs.frame_bytes < 1000 * CHANNEL_COUNT && world.relays.subscribes.len() < 64);

    for invite in invites.iter().rev().step_by(10) {
        let message = world.certify_text(invite, world.time.epoch(), "hello");
        world.relays.store_message(message, true);
    }
    world.run_for(Duration::from_millis(25));
    assert_eq!(world.take_texts().len(), CHANNEL_COUNT / 10);
}

#[test]
fn one_more_channel_does_not_send_the_other_tags_again() {
    let mut world = World::connect(30, 2);
    join_channels(&mut world, 0..100, Duration::ZERO);
    world.run_for(Duration::from_secs(120));
    world.relays.subscribes.clear();
    join_channels(&mut world, 100..101, Duration::from_secs(1));
    assert!(world.core.get_connectivity().is_caught_up);
    let tag_counts = world.relays.subscribes.iter().map(|seen| seen.content.tags.len() / Tag::BYTES);
    assert_eq!(tag_counts.max(), Some(4));
}
