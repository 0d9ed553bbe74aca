//! What a device shows, and where it sends, while the changes of the member's other devices are still unread.

use std::time::Duration;

use selkie_client::{Invite, SendState};
use selkie_protocol::{EPOCH_DURATION, Epoch};

use super::Phones;
use crate::rotation::call_client;
use crate::world::{CHANNEL, PROVING_TIME, RESERVATION_TIME, World};

const SECOND: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Runs the phone for five seconds, and takes each text as soon as it is available.
fn listen_to_texts(world: &mut World) -> Vec<String> {
    let (end_time, mut texts) = (world.time + 5 * SECOND, Vec::new());
    while world.time < end_time {
        world.run_for(POLL_INTERVAL);
        texts.extend(world.take_texts());
    }
    texts
}

/// Returns Alice with a laptop that is offline, and her contact Bob, at the start of an epoch.
fn create_linked_contacts() -> Phones {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    phones.add_device("alice", "laptop");
    phones.run(&["laptop", "alice"]);
    phones.world.run_until(phones.world.time.epoch().end_time() + SECOND);
    phones
}

#[test]
fn text_under_a_secret_that_another_process_has_just_replaced_is_dropped() {
    let mut world = World::connect(9, 1);
    let rotation = Invite::from_bytes([7; 32]).with_first_epoch(world.time.epoch());
    call_client(&world, |client| client.apply_rotation(CHANNEL, &rotation)).unwrap();
    world.publish_text("from the removed member");
    assert_eq!(listen_to_texts(&mut world), [""; 0]);
}

#[test]
fn device_that_reads_a_rotation_in_a_catch_up_shows_no_text_of_the_removed_member() {
    let mut world = World::connect(9, 1);
    let (former_invite, mut laptop_home) = (world.invite.clone(), world.import_into_new_home());
    world.invite = world.core.rotate_channel(world.time, CHANNEL).unwrap();
    world.run_for(EPOCH_DURATION);
    world.publish_text("from a member");
    let message = world.certify_text(&former_invite, world.time.epoch(), "from the removed member");
    world.relays.store_message(message, true);
    world.run_for(2 * EPOCH_DURATION);
    let message = world.certify_text(&former_invite, world.time.epoch(), "from the removed member, in an open epoch");
    world.relays.store_message(message, true);
    world.swap_home(&mut laptop_home);
    world.relays.unanswered_read = world.invite.first_epoch().map(Epoch::previous);
    assert_eq!(listen_to_texts(&mut world), ["from a member"]);
}

#[test]
fn device_shows_the_texts_before_a_block_and_none_after_it_in_any_order_of_reads() {
    for is_block_read_late in [false, true] {
        let mut phones = create_linked_contacts();
        phones.send("bob", "alice", "before");
        phones.run(&["bob"]);
        let text_epoch = phones.world.time.epoch();
        phones.open("alice").run_for(2 * EPOCH_DURATION);
        assert_eq!(phones.receive("alice"), ["bob: before"]);
        let block_epoch = phones.world.time.epoch();
        phones.world.core.block_contact(phones.world.time, "bob").unwrap();
        phones.world.run_for(EPOCH_DURATION);
        phones.send("bob", "alice", "after");
        phones.world.run_for(2 * EPOCH_DURATION);
        let world = phones.open("laptop");
        world.relays.unanswered_read = Some(if is_block_read_late { block_epoch } else { text_epoch });
        assert_eq!(listen_to_texts(world), ["before"], "is_block_read_late = {is_block_read_late}");
    }
}

#[test]
fn returning_device_sends_nothing_to_a_removed_contact_while_a_store_is_silent() {
    let mut phones = create_linked_contacts();
    let removal_epoch = phones.world.time.epoch();
    phones.world.core.remove_contact(phones.world.time, "bob").unwrap();
    phones.world.run_for(2 * EPOCH_DURATION);
    phones.send("laptop", "bob", "secret");
    phones.world.relays.unanswered_read = Some(removal_epoch);
    phones.run(&["laptop"]);
    assert_eq!(phones.receive("bob"), [""; 0]);
}

#[test]
fn returning_device_follows_a_rotation_of_the_open_epoch_while_any_relay_is_silent() {
    for relay_index in 0..9 {
        let mut world = World::connect(9, 1);
        let mut laptop_home = world.import_into_new_home();
        let new_invite = world.core.rotate_channel(world.time, CHANNEL).unwrap();
        world.run_for(2 * SECOND);
        world.swap_home(&mut laptop_home);
        world.proving_time = Duration::ZERO;
        world.relays.paused.extend(world.relays.test.list_relay_ids().nth(relay_index));
        world.send("confidential");
        world.run_for(2 * EPOCH_DURATION);
        let counts =
            [&world.invite, &new_invite].map(|invite| crate::rotation::list_readable(&world, invite).len().min(1));
        assert_eq!(counts, [0, 1], "relay_index = {relay_index}");
    }
}

#[test]
fn accepted_text_of_a_returning_device_is_in_an_open_inbox() {
    let mut phones = create_linked_contacts();
    // Alice moves first, so that the laptop reads Bob's announcement only after the devices' channel.
    let mut change_epoch = Epoch(0);
    for (name, contact) in [("alice", "bob"), ("bob", "alice")] {
        let world = phones.open(name);
        world.run_until(world.time.epoch().end_time() + SECOND);
        change_epoch = world.time.epoch();
        world.core.change_inbox(world.time).unwrap();
        phones.run(&[name, contact, name]);
    }
    phones.world.run_for(6 * EPOCH_DURATION);
    let uid = phones.send("laptop", "bob", "text");
    phones.world.relays.unanswered_read = Some(change_epoch);
    let deadline = phones.world.time + 5 * SECOND;
    while phones.world.core.get_send_state(uid).unwrap() == SendState::Pending {
        assert!(phones.world.time < deadline, "the text is still pending");
        phones.world.run_for(POLL_INTERVAL);
    }
    assert_eq!(phones.receive("bob"), ["alice: text"]);
}

#[test]
fn online_device_delays_no_text_for_the_devices_channel() {
    let mut world = World::connect(9, 1);
    world.import_into_new_home();
    world.run_for(SECOND);
    for index in 0..24 {
        world.run_for(7 * SECOND);
        let (publish_count, text) = (world.relays.publishes.len(), index.to_string());
        world.publish_text(&text);
        world.run_for(SECOND / 5);
        assert!(world.take_texts().contains(&text), "index = {index}");
        world.send("own");
        world.run_for(PROVING_TIME + 4 * RESERVATION_TIME);
        assert!(world.relays.publishes.len() > publish_count, "index = {index}");
    }
}

#[test]
fn old_backup_moves_to_a_new_inbox_before_it_has_read_a_week_of_the_old_one() {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    let world = phones.open("alice");
    let mut backup_home = world.copy_home();
    world.skip_offline_time(8 * 1440 * EPOCH_DURATION, &[]);
    world.swap_home(&mut backup_home);
    let deadline = world.time + 5 * SECOND;
    while !world.core.list_contacts().unwrap()[0].uses_old_inbox {
        assert!(world.time < deadline, "the inbox has not changed");
        world.run_for(10 * POLL_INTERVAL);
    }
    assert!(world.relays.reads.len() < 10_000, "the backup moves only after its catch-up");
}

#[test]
fn invite_is_bound_only_once_the_epochs_before_its_acceptance_are_read() {
    let mut phones = Phones::new();
    let code = phones.invite("alice", "bob");
    for name in ["bob", "carol"] {
        phones.world.run_for(3 * EPOCH_DURATION);
        phones.accept(name, "alice", &code);
        phones.send(name, "alice", name);
        phones.run(&[name]);
        if name == "bob" {
            let mut messages = phones.world.relays.publishes.iter().map(|seen| &seen.content.0);
            let envelope = messages.rfind(|envelope| envelope.tag().prefix().is_inbox()).unwrap();
            phones.world.relays.other_side_envelope = Some(envelope.to_wire());
        }
    }
    phones.world.relays.is_completion_blocked = true;
    phones.open("alice").run_for(EPOCH_DURATION);
    assert_eq!(phones.receive("alice"), [""; 0]);
    (phones.world.relays.other_side_envelope, phones.world.relays.is_completion_blocked) = (None, false);
    phones.world.run_for(Duration::from_secs(12));
    assert_eq!(phones.receive("alice"), ["bob: bob"]);
}

#[test]
fn text_in_flight_follows_an_announcement_that_another_process_applies() {
    let mut phones = Phones::new();
    phones.connect("alice", "bob");
    let world = phones.open("alice");
    let former_record = read_contact_record(world);
    let world = phones.open("bob");
    world.core.change_inbox(world.time).unwrap();
    phones.run(&["bob", "alice", "bob"]);
    phones.world.run_for(5 * EPOCH_DURATION);
    phones.run(&["alice"]);
    // The sender has the former inbox, which is closed by now.
    let record = read_contact_record(&phones.world);
    phones.world.execute_sql(&format!("UPDATE contacts SET record = x'{former_record}'"));
    let id = phones.send("alice", "bob", "text");
    let publish_count = phones.world.relays.publishes.len();
    while phones.world.relays.publishes.len() == publish_count {
        phones.world.run_for(Duration::from_millis(1));
    }
    assert!(phones.world.list_accepted(&[id]).is_empty());
    phones.world.execute_sql(&format!("UPDATE contacts SET record = x'{record}'"));
    phones.run(&["alice"]);
    assert_eq!(phones.receive("bob"), ["alice: text"]);
}

/// Returns the record of the only contact in hexadecimal.
fn read_contact_record(world: &World) -> String {
    let connection = rusqlite::Connection::open(selkie_client::find_database(world.home.path()).unwrap().unwrap());
    connection.unwrap().query_row("SELECT hex(record) FROM contacts", [], |row| row.get(0)).unwrap()
}

#[test]
fn invite_is_bound_while_the_previous_epoch_is_frozen_and_not_yet_complete() {
    let mut phones = Phones::new();
    phones.open("bob");
    let code = phones.invite("alice", "bob");
    phones.world.run_until(phones.world.time.epoch().end_time() + EPOCH_DURATION + Duration::from_secs(24));
    phones.world.relays.is_completion_blocked = true;
    phones.accept("bob", "alice", &code);
    phones.send("bob", "alice", "first");
    phones.run(&["bob"]);
    assert_eq!(phones.receive("alice"), ["bob: first"]);
}
