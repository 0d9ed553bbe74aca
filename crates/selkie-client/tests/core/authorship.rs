//! Which messages a member's other devices recognize as its own.

use std::time::Duration;

use selkie_client::{Invite, SendOptions};
use selkie_protocol::{EPOCH_DURATION, MAX_PAYLOAD_BYTES};

use crate::order::publish_content;
use crate::world::{CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn device_with_only_the_new_secret_recognizes_what_was_queued_before_the_rotation() {
    let mut world = World::connect(9, 1);
    let mut laptop = world.import_into_new_home();
    world.core.join_channel(world.time, "room", &Invite::from_bytes([2; 32]).with_start_time(world.time)).unwrap();
    for payload in [&b"text"[..], &[7; MAX_PAYLOAD_BYTES]] {
        world.core.send(world.time, "room", payload).unwrap();
    }
    world.core.send_silent(world.time, "room", b"item", &SendOptions::default()).unwrap();
    world.invite = Invite::from_bytes([3; 32]).with_first_epoch(world.time.epoch().next());
    world.core.apply_rotation(world.time, "room", &world.invite).unwrap();
    world.run_for(EPOCH_DURATION + 10 * SECOND);

    // Another member replays a text before the laptop has its original, and forges one under its id.
    let mut envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    let replay = envelopes.find_map(|envelope| {
        world.invite.decrypt_content(envelope.epoch(), envelope.payload()).filter(|content| content.text.is_some())
    });
    let (epoch, mut content) = (world.time.epoch(), replay.unwrap());
    publish_content(&mut world, epoch, &content);
    content.text.as_mut().unwrap().1 = b"forged".into();
    publish_content(&mut world, epoch, &content);

    world.swap_home(&mut laptop);
    world.core.leave_channel(world.time, CHANNEL).unwrap();
    world.core.join_channel(world.time, "room", &world.invite).unwrap();
    world.run_for(EPOCH_DURATION);
    let messages = std::iter::from_fn(|| world.core.take_message(Some("room")).unwrap());
    let mut texts = Vec::from_iter(messages.map(|message| (message.payload.len(), message.is_own)));
    texts.sort();
    assert_eq!(texts, [(4, true), (6, false), (MAX_PAYLOAD_BYTES, true)]);
    assert!(world.core.list_silent_items(None, 9).unwrap().iter().map(|item| item.is_own).eq([true]));
}
