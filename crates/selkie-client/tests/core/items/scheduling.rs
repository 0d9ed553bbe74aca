//! Which message takes the next id: changes for the member's other devices, copies, and the texts of competing chats.

use std::time::Duration;

use selkie_client::{ActivityMode, Client, ContactState, Invite, MAX_PENDING_MESSAGES, Priority, SendOptions};
use selkie_protocol::push::{DeviceSecret, GatewaySection, Handle, PushAddress};
use selkie_protocol::{EPOCH_DURATION, Epoch, RejectionCode, RelayKeys};

use crate::contacts::Phones;
use crate::relays::Verdict;
use crate::rotation::call_client;
use crate::world::{CHANNEL, World};

const SECOND: Duration = Duration::from_secs(1);

/// Returns alice, who runs one second into an epoch with all of its ids, her idle device `laptop`, and her contact bob.
fn create_devices() -> Phones {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    let world = phones.open("alice");
    world.core.join_channel(world.time, CHANNEL, &world.invite.clone().with_start_time(world.time)).unwrap();
    phones.add_device("alice", "laptop");
    phones.run(&["laptop", "alice"]);
    start_epoch(&mut phones.world);
    start_epoch(&mut phones.world);
    assert_eq!(phones.world.get_remaining_quota(), 20);
    phones
}

fn start_epoch(world: &mut World) {
    world.run_until(world.time.epoch().end_time() + SECOND);
}

fn is_blocked_on_laptop(phones: &mut Phones) -> bool {
    phones.run(&["laptop"]);
    phones.world.core.list_contacts().unwrap()[0].state == ContactState::Blocked
}

fn count_texts_on_laptop(phones: &mut Phones) -> usize {
    phones.run(&["laptop"]);
    phones.world.core.list_history("bob", 99).unwrap().len()
}

/// Sends `count` texts of `length` bytes to bob, each after the acceptance of the one before.
fn send_direct_texts(world: &mut World, count: u8, length: usize) -> Vec<selkie_client::MessageUid> {
    let send_text = |index| {
        let id = world.core.send(world.time, "bob", &vec![b'a' + index; length]).unwrap();
        world.run_for(2 * SECOND);
        assert_eq!(world.list_accepted(&[id]).len(), 1);
        id
    };
    (0..count).map(send_text).collect()
}

fn join_channel(world: &mut World, name: &str) -> Invite {
    let invite = Invite::generate(&mut world.rng).with_start_time(world.time);
    world.core.join_channel(world.time, name, &invite).unwrap();
    invite
}

fn create_later_rotation(world: &mut World) -> Invite {
    Invite::generate(&mut world.rng).with_first_epoch(Epoch(world.time.epoch().0 + 30))
}

#[test]
fn block_takes_the_last_free_id() {
    let mut phones = create_devices();
    let world = &mut phones.world;
    world.send_many(19);
    world.run_for(10 * SECOND);
    world.core.block_contact(world.time, "bob").unwrap();
    assert!(world.core.has_due_updates(world.time).unwrap());
    world.run_for(2 * SECOND);
    assert!(is_blocked_on_laptop(&mut phones));
}

#[test]
fn block_and_rotation_share_the_first_id_of_the_next_epoch_behind_a_backlog() {
    let mut phones = create_devices();
    let world = &mut phones.world;
    join_channel(world, "busy");
    let ids = Vec::from_iter((0..70).map(|_| world.core.send(world.time, "busy", b"text").unwrap()));
    world.run_for(10 * SECOND);
    world.core.block_contact(world.time, "bob").unwrap();
    world.run_for(SECOND);
    let rotation = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    start_epoch(world);
    world.run_for(10 * SECOND);
    // The notice of the rotation takes one more.
    assert_eq!(world.list_accepted(&ids).len(), 38);
    assert!(is_blocked_on_laptop(&mut phones));
    assert!(call_client(&phones.world, |client| client.get_invite(CHANNEL)).unwrap() == rotation);
}

#[test]
fn hundreds_of_new_contacts_leave_half_of_the_ids_to_texts() {
    let mut world = World::connect(9, 1);
    (0..500).for_each(|index| _ = world.core.invite_contact(world.time, &index.to_string()).unwrap());
    world.run_for(30 * SECOND);
    assert_eq!(world.get_remaining_quota(), 10);
}

#[test]
fn copies_arrive_within_a_minute_however_large_they_are() {
    let mut phones = create_devices();
    send_direct_texts(&mut phones.world, 8, 35_000);
    assert_eq!(phones.world.get_remaining_quota(), 10);
    start_epoch(&mut phones.world);
    phones.world.run_for(10 * SECOND);
    assert_eq!(count_texts_on_laptop(&mut phones), 8);
}

#[test]
fn copies_take_one_id_of_the_next_epoch_behind_a_backlog() {
    let mut phones = create_devices();
    let world = &mut phones.world;
    let ids = Vec::from_iter((0..70).map(|index| world.core.send(world.time, "bob", &[index]).unwrap()));
    start_epoch(world);
    world.run_for(20 * SECOND);
    assert_eq!(world.list_accepted(&ids).len(), 39);
    assert_eq!(count_texts_on_laptop(&mut phones), 20);
}

#[test]
fn flush_sends_the_copies_that_wait_for_the_next_epoch() {
    let mut phones = create_devices();
    let world = &mut phones.world;
    send_direct_texts(world, 5, 9);
    assert_eq!(world.get_remaining_quota(), 13);
    let is_flushed = |client: &Client| futures_util::FutureExt::now_or_never(client.wait_until_flushed(None)).is_some();
    assert!(!call_client(world, is_flushed));
    world.core.reload(world.time);
    world.run_for(2 * SECOND);
    assert!(call_client(world, is_flushed));
    assert_eq!(world.get_remaining_quota(), 12);
    assert_eq!(count_texts_on_laptop(&mut phones), 5);
}

#[test]
fn push_mode_connects_for_a_block() {
    let mut phones = create_devices();
    let world = &mut phones.world;
    world.core.set_activity_mode(world.time, ActivityMode::Push);
    world.run_for(10 * SECOND);
    assert!(world.relays.proxies.is_empty());
    world.core.block_contact(world.time, "bob").unwrap();
    world.run_for(15 * SECOND);
    assert!(world.relays.proxies.is_empty());
    assert!(is_blocked_on_laptop(&mut phones));
}

#[test]
fn push_mode_connects_for_a_mute() {
    let keys = RelayKeys::from_seed(&[9; 32]);
    let gateway = GatewaySection::new(&keys, "test", "gateway.test:1");
    let mut world = World::with_edit(9, 1, 0, |file| file.gateways.push(gateway));
    let address = PushAddress { gateway_id: keys.public_key().into(), handle: Handle([1; 16]) };
    world.core.adopt_push_registration(world.time, &DeviceSecret::generate(&mut world.rng), address).unwrap();
    world.core.set_activity_mode(world.time, ActivityMode::Push);
    world.run_for(EPOCH_DURATION);
    assert!(world.relays.proxies.is_empty());
    world.core.set_muted(world.time, CHANNEL, true).unwrap();
    world.run_for(15 * SECOND);
    assert!(world.relays.proxies.is_empty());
    assert_eq!(call_client(&world, Client::get_push_status).unwrap().unshared_count, 0);
}

#[test]
fn push_mode_sleeps_until_waiting_items_can_take_an_id() {
    let mut world = World::connect(9, 1);
    world.core.set_activity_mode(world.time, ActivityMode::Push);
    let ids = Vec::from_iter((0..25).map(|_| super::send_item(&mut world, 40_000)));
    for expected_count in [10, 20] {
        let end_time = world.time.epoch().end_time();
        world.run_until(end_time - SECOND);
        assert_eq!((world.list_accepted(&ids).len(), world.relays.proxies.len()), (expected_count, 0));
        let deadline = world.core.get_sleep_deadline().unwrap().unwrap();
        assert!((end_time..end_time + 10 * SECOND).contains(&deadline));
        world.run_until(deadline);
    }
    world.run_for(30 * SECOND);
    assert_eq!((world.list_accepted(&ids).len(), world.relays.proxies.len()), (25, 0));
    assert!(world.core.get_sleep_deadline().unwrap().unwrap() > world.time + 40 * EPOCH_DURATION);
}

#[test]
fn background_phone_sets_its_alarm_for_waiting_items() {
    let mut world = World::connect(9, 1);
    world.core.set_activity_mode(world.time, ActivityMode::Background);
    world.run_for(6 * EPOCH_DURATION);
    (0..11).for_each(|_| _ = super::send_item(&mut world, 40_000));
    world.run_for(30 * SECOND);
    assert_eq!(world.core.get_sleep_deadline().unwrap(), Some(world.time.epoch().end_time()));
}

#[test]
fn deadline_is_the_present_until_the_driver_has_acted_on_a_call() {
    let world = World::connect(9, 1);
    // The driver of this client never runs, as in the moment after a `resume`.
    let deadlines = call_client(&world, |client| {
        [Client::suspend, Client::resume].map(|change_role| {
            change_role(client);
            client.get_next_deadline().unwrap()
        })
    });
    assert_eq!(deadlines, [None, Some(world.time)]);
}

#[test]
fn texts_that_wait_for_a_later_epoch_take_neither_quota_nor_the_turn_of_other_chats() {
    for is_joined in [true, false] {
        let mut world = World::connect(9, 1);
        let rotation = create_later_rotation(&mut world);
        if is_joined {
            join_channel(&mut world, "rotated");
            world.core.apply_rotation(world.time, "rotated", &rotation).unwrap();
        }
        start_epoch(&mut world);
        (0..130).for_each(|_| _ = world.core.send_to(world.time, &rotation, b"waits").unwrap());
        let options = SendOptions { priority: Priority::Low, ..Default::default() };
        let text_id = world.core.send_with(world.time, CHANNEL, b"low", &options).unwrap();
        let ids = [text_id, super::send_item(&mut world, 9)];
        world.run_for(3 * SECOND);
        assert_eq!((world.list_accepted(&ids).len(), world.get_remaining_quota()), (2, 18), "is_joined: {is_joined}");
    }
}

#[test]
fn refused_chat_with_a_long_queue_stops_no_other_chat() {
    let mut world = World::connect(9, 1);
    let (epoch, invite) = (world.time.epoch(), join_channel(&mut world, "refused"));
    let tags = [epoch, epoch.next()].map(|epoch| invite.derive_tag(epoch));
    world.relays.default_verdict = Verdict::RefuseTags(tags, RejectionCode::Malformed);
    let options = SendOptions { priority: Priority::High, ..Default::default() };
    (0..130).for_each(|_| _ = world.core.send_with(world.time, "refused", b"text", &options).unwrap());
    world.run_for(30 * SECOND);
    let id = world.send("hello");
    start_epoch(&mut world);
    world.run_for(10 * SECOND);
    assert_eq!(world.list_accepted(&[id]).len(), 1);
}

#[test]
fn chats_take_turns_across_epochs_and_restarts() {
    for restarts in [false, true] {
        let mut world = World::connect(9, 1);
        for index in 0..20 {
            join_channel(&mut world, &index.to_string());
            (0..4).for_each(|_| _ = world.core.send(world.time, &index.to_string(), b"forwarded").unwrap());
        }
        world.run_for(30 * SECOND);
        let (id, epoch) = (world.send("hello"), world.time.epoch());
        if restarts {
            world.restart_phone();
        }
        world.run_for(EPOCH_DURATION);
        assert_eq!(world.list_accepted(&[id]), [epoch.next()], "restarts: {restarts}");
    }
}

#[test]
fn library_items_leave_the_limit_of_silent_items_to_the_application() {
    let mut world = World::new(9, 1, 0);
    world.execute_sql(&format!(
        "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers LIMIT {MAX_PENDING_MESSAGES})
         INSERT INTO outbox_items (uid, channel_secret, kind, content, due_time_ms)
         SELECT randomblob(16), zeroblob(32), 200, x'', 0 FROM numbers"
    ));
    world.core.send_silent(world.time, CHANNEL, b"receipt", &SendOptions::default()).unwrap();
}

#[test]
fn quota_counts_the_texts_of_another_device_once() {
    let mut phones = create_devices();
    phones.world.send_many(12);
    phones.run(&["alice", "laptop"]);
    assert_eq!(phones.world.get_remaining_quota(), 8);
    // Some of these first ask for an id of the other device.
    let ids = phones.world.send_many(5);
    phones.run(&["laptop"]);
    assert_eq!((phones.world.list_accepted(&ids).len(), phones.world.get_remaining_quota()), (5, 3));
}

#[test]
fn device_that_was_absent_for_a_retention_gets_the_first_contact() {
    let mut phones = Phones::in_world(World::with_edit(9, 1, 0, |file| file.parameters.retention_s = 600));
    phones.add_device("alice", "laptop");
    phones.invite("alice", "bob");
    phones.run(&["alice"]);
    phones.world.run_for(14 * EPOCH_DURATION);
    phones.run(&["laptop", "alice", "laptop"]);
    assert_eq!(phones.world.core.list_contacts().unwrap().len(), 1);
}

#[test]
fn source_of_a_read_only_export_learns_of_its_other_device() {
    let mut phones = Phones::new();
    phones.add_device("alice", "laptop");
    // A read-only home cannot record its export.
    phones.world.execute_sql("UPDATE device SET has_other_devices = FALSE");
    phones.connect("alice", "bob");
    phones.send("alice", "bob", "hello");
    phones.run(&["alice", "laptop", "alice"]);
    phones.world.run_for(EPOCH_DURATION);
    assert_eq!(count_texts_on_laptop(&mut phones), 1);
}
