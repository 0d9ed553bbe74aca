//! Silent items share the ids with texts, and never show as messages.

mod scheduling;

use std::time::Duration;

use selkie_client::{Content, ItemKind, MessageUid};

use crate::world::{CHANNEL, World};

const UNKNOWN_KIND: ItemKind = ItemKind(200);

fn send_item(world: &mut World, length: usize) -> MessageUid {
    world.core.send_item(world.time, CHANNEL, UNKNOWN_KIND, &vec![7; length]).unwrap()
}

fn list_published_contents(world: &World) -> Vec<Content> {
    let envelopes = world.relays.publishes.iter().map(|seen| &seen.content.0);
    envelopes.map(|envelope| world.invite.decrypt_content(envelope.epoch(), envelope.payload()).unwrap()).collect()
}

#[test]
fn item_leaves_with_a_text_that_has_room_and_is_never_shown() {
    let mut world = World::connect(9, 1);
    let ids = [send_item(&mut world, 40), send_item(&mut world, 2000), world.send("hello")];
    world.run_for(Duration::from_secs(5));
    assert_eq!((world.list_accepted(&ids).len(), world.get_remaining_quota()), (3, 18));
    let mut contents = list_published_contents(&world);
    contents.sort_by_key(|content| content.text.is_none());
    let summaries = contents.iter().map(|content| (content.text.is_some(), content.items[0].uid));
    assert_eq!(Vec::from_iter(summaries), [(true, ids[0]), (false, ids[1])]);

    assert_eq!(world.core.get_status(world.time).unwrap().unread_count, 1);
    assert_eq!(world.take_texts(), ["hello"]);
}

#[test]
fn silent_messages_yield_to_waiting_texts_and_leave_half_of_the_ids() {
    let mut world = World::connect(9, 2);
    let epoch = world.time.epoch();
    let item_ids = Vec::from_iter((0..12).map(|_| send_item(&mut world, 40_000)));
    let text_ids = world.send_many(20);
    world.run_until(epoch.end_time() - Duration::from_secs(1));
    assert_eq!((world.list_accepted(&text_ids), world.list_accepted(&item_ids)), (vec![epoch; 20], vec![]));

    world.run_until(epoch.next().end_time() - Duration::from_secs(1));
    assert_eq!((world.list_accepted(&item_ids).len(), world.get_remaining_quota()), (10, 10));
    world.restart_phone();
    world.run_for(Duration::from_secs(30));
    assert_eq!((world.list_accepted(&item_ids).len(), world.take_texts().len()), (12, 20));
}
