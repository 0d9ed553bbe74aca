//! An accepted direct text arrives, or its loss is reported: with reused invites, changes of the inbox, imports and old backups.

use selkie_protocol::push::{DeviceSecret, GatewayId};
use tempfile::TempDir;

use super::cases::{create_triangle, outlast_retention};
use super::*;
use crate::store::Expiry;
use crate::{MAX_CONTACT_REQUESTS, PushState};

/// Returns Alice's phone and laptop, the stranger that her invite `bob` is bound to, and Bob, whom the phone lists as a request.
fn create_second_acceptor(seed: u64) -> (Phones, [Device; 4], String) {
    let mut phones = Phones::new(seed);
    let [phone, stranger, bob] = [(); 3].map(|()| phones.add_member());
    let (laptop, code) = (phones.add_device(phone), phones.invite(phone, "bob"));
    phones.accept(stranger, "alice", &code).unwrap();
    phones.run(&[stranger, phone, stranger]);
    phones.accept(bob, "alice", &code).unwrap();
    phones.send(bob, "alice", "1");
    phones.run(&[bob, phone]);
    (phones, [phone, laptop, stranger, bob], code)
}

fn approve_request(phones: &Phones, device: Device, name: &str) {
    let store = &phones.stores[device];
    let [request] = &store.list_contact_requests().unwrap()[..] else { panic!("expected one request") };
    store.accept_contact_request(&request.id, name, phones.time).unwrap();
}

fn write_backup(phones: &Phones, device: Device) -> TempDir {
    let home = tempfile::tempdir().unwrap();
    phones.stores[device].write_backup(&home.path().join("client.sqlite")).unwrap();
    home
}

fn restore_backup(phones: &mut Phones, device: Device, home: &TempDir) {
    phones.stores[device] = Store::open(home.path(), &NETWORK.id).unwrap();
}

fn count_expired_periods(phones: &Phones, device: Device) -> usize {
    phones.stores[device].list_expired(&NETWORK, None, Expiry::Expired).unwrap().len()
}

#[test]
fn end_of_the_first_acceptor_keeps_all_texts_of_the_second_on_all_devices() {
    for seed in 0..16 {
        let (mut phones, [phone, laptop, stranger, bob], code) = create_second_acceptor(seed);
        let (standing, is_approved_first) = ([Standing::Blocked, Standing::Removed][seed as usize % 2], seed % 4 < 2);
        phones.send(bob, "alice", "2");
        phones.run(&[bob]);
        if is_approved_first {
            approve_request(&phones, phone, "real");
        }
        phones.stores[phone].end_contact("bob", standing).unwrap();
        phones.flush(phone);
        // The stranger writes in its chat, and then uses the code again.
        for _ in 0..2 {
            phones.send(stranger, "alice", "unwanted");
            phones.run(&[stranger, stranger]);
            phones.stores[stranger].end_contact("alice", Standing::Removed).unwrap();
            phones.accept(stranger, "alice", &code).unwrap();
        }
        phones.send(bob, "alice", "3");
        phones.run(&[bob, laptop, phone]);
        if !is_approved_first {
            approve_request(&phones, phone, "real");
        }
        phones.run(&[phone, laptop, bob, phone, laptop]);
        for device in [phone, laptop] {
            assert_eq!(phones.take_lines(device), ["real: 1", "real: 2", "real: 3"], "seed {seed}");
            let store = &phones.stores[device];
            assert_eq!(store.list_contacts().unwrap().len(), 1 + usize::from(standing == Standing::Blocked));
            assert!(device == laptop || store.list_contact_requests().unwrap().is_empty(), "seed {seed}");
        }
    }
}

#[test]
fn removal_of_a_contested_invite_keeps_the_texts_of_its_approved_acceptor() {
    for seed in 0..4 {
        let mut phones = Phones::new(seed);
        let [phone, stranger, bob] = [(); 3].map(|()| phones.add_member());
        let (laptop, code) = (phones.add_device(phone), phones.invite(phone, "bob"));
        [stranger, bob].into_iter().for_each(|device| phones.accept(device, "alice", &code).unwrap());
        phones.send(bob, "alice", "1");
        phones.run(&[stranger, bob, phone]);
        let store = &phones.stores[phone];
        store.ignore_contact_request(&store.list_contact_requests().unwrap()[0].id).unwrap();
        approve_request(&phones, phone, "real");
        store.end_contact("bob", Standing::Removed).unwrap();
        phones.send(bob, "alice", "2");
        phones.run(&[bob, phone, laptop]);
        for device in [phone, laptop] {
            assert_eq!(phones.take_lines(device), ["real: 1", "real: 2"], "seed {seed}");
            assert_eq!(phones.stores[device].list_contacts().unwrap().len(), 1, "seed {seed}");
        }
    }
}

#[test]
fn second_acceptor_loses_no_text_to_a_change_of_the_inbox_before_its_approval() {
    for is_text_expired in [false, true] {
        let (mut phones, [phone, _, stranger, bob], _) = create_second_acceptor(1);
        phones.change_inbox(phone).unwrap();
        phones.run(&[phone, stranger, phone, phone, phone, phone, phone]);
        phones.send(bob, "alice", "2");
        phones.run(&[bob, phone, phone, phone]);
        if is_text_expired {
            outlast_retention(&mut phones, &[phone, bob]);
        }
        approve_request(&phones, phone, "real");
        phones.run(&[phone, bob, phone]);
        assert_eq!(phones.take_lines(phone), ["real: 1", "real: 2"], "is_text_expired = {is_text_expired}");
    }
}

#[test]
fn backup_from_before_an_acceptance_regains_the_chat() {
    for has_changed_inbox in [false, true] {
        let mut phones = Phones::new(1);
        let [alice, bob] = [(); 2].map(|()| phones.add_member());
        let (code, backup) = (phones.invite(alice, "bob"), write_backup(&phones, alice));
        phones.accept(bob, "alice", &code).unwrap();
        phones.run(&[bob, alice, bob]);
        if has_changed_inbox {
            phones.change_inbox(alice).unwrap();
            phones.run(&[alice, bob, alice]);
        }
        outlast_retention(&mut phones, &[alice, bob]);
        restore_backup(&mut phones, alice, &backup);
        phones.send(alice, "bob", "question");
        phones.send(bob, "alice", "hello");
        outlast_retention(&mut phones, &[bob, alice, bob, alice]);
        let lines = [phones.take_lines(alice), phones.take_lines(bob)];
        assert_eq!(lines, [["bob: hello"], ["alice: question"]], "has_changed_inbox = {has_changed_inbox}");
    }
}

#[test]
fn unanswered_invitee_introduces_itself_once_and_an_answered_one_never() {
    for (is_answered, expected) in [(false, 1), (true, 0)] {
        let (mut phones, [alice, bob, _]) = create_triangle();
        phones.send(bob, "alice", "hello");
        phones.run(&[bob]);
        let message_count = phones.messages.len();
        if is_answered {
            phones.send(alice, "bob", "answer");
            phones.run(&[alice]);
        }
        (0..2).for_each(|_| outlast_retention(&mut phones, &[bob, alice]));
        let count = phones.messages[message_count..].iter().filter(|message| message.sender == bob).count();
        assert_eq!(count, expected);
        assert_eq!(phones.messages.len() - message_count, 1, "Alice spends no id on the introduction");
    }
}

#[test]
fn backup_from_before_the_approval_of_its_request_regains_the_chat() {
    let mut phones = Phones::new(1);
    let [alice, carol] = [(); 2].map(|()| phones.add_member());
    let address = phones.publish(alice);
    phones.request(carol, "alice", &address, "1");
    phones.run(&[carol, alice]);
    let backup = write_backup(&phones, carol);
    approve_request(&phones, alice, "carol");
    phones.run(&[alice, carol, alice]);
    outlast_retention(&mut phones, &[alice, carol]);
    restore_backup(&mut phones, carol, &backup);
    phones.send(carol, "alice", "2");
    phones.run(&[carol, alice, carol, alice]);
    assert_eq!(phones.take_lines(alice), ["carol: 1", "carol: 2"]);
}

#[test]
fn restored_backup_learns_the_current_inbox_of_its_contact_and_repeats_its_texts() {
    for is_contact_quiet in [false, true] {
        let (mut phones, [alice, bob, carol]) = create_triangle();
        let backup = write_backup(&phones, bob);
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob, carol, alice, alice, alice, alice, alice]);
        outlast_retention(&mut phones, &[alice, bob]);
        restore_backup(&mut phones, bob, &backup);
        phones.send(bob, "alice", "hello");
        phones.run(&[bob, bob, bob]);
        if is_contact_quiet {
            (0..3).for_each(|_| outlast_retention(&mut phones, &[alice, bob]));
        } else {
            phones.send(alice, "bob", "news");
        }
        phones.run(&[alice, bob, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: hello"], "is_contact_quiet = {is_contact_quiet}");
    }
}

#[test]
fn reminder_of_an_inbox_takes_no_id_on_either_side() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob, carol, alice]);
    let message_count = phones.messages.len();
    for _ in 0..4 {
        outlast_retention(&mut phones, &[alice, bob, carol]);
        assert!(!phones.stores[alice].has_unsent_changes().unwrap());
        ["bob", "carol"].into_iter().for_each(|name| _ = phones.send(alice, name, "text"));
    }
    phones.run(&[alice, bob, carol]);
    assert_eq!(phones.messages.len() - message_count, 8);
}

#[test]
fn home_that_lacks_an_expired_change_of_its_inbox_gets_the_texts_of_its_contacts() {
    for source in ["backup", "identity code", "spare device"] {
        let (mut phones, [alice, bob, _]) = create_triangle();
        let (backup, spare) = (write_backup(&phones, alice), phones.add_device(alice));
        let code = phones.stores[alice].export_contacts(&NETWORK, phones.time).unwrap();
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob, alice]);
        outlast_retention(&mut phones, &[alice, bob]);
        if source == "backup" {
            restore_backup(&mut phones, spare, &backup);
        } else if source == "identity code" {
            let identity = phones.stores[alice].load_registered_member().unwrap().identity;
            phones.add_store(Store::open_in_memory(&NETWORK.id).unwrap(), identity);
            phones.stores.swap_remove(spare);
            phones.stores[spare].import_contacts(&code, phones.time).unwrap();
        }
        phones.send(bob, "alice", "hello");
        phones.run(&[bob, spare, spare, bob, spare]);
        if source != "backup" {
            outlast_retention(&mut phones, &[spare, spare, bob, spare]);
        }
        assert_eq!(phones.take_lines(spare), ["bob: hello"], "{source}");
    }
}

#[test]
fn absent_device_keeps_the_inbox_if_another_device_answers() {
    let (mut phones, [alice, ..]) = create_triangle();
    let (laptop, location) = (phones.add_device(alice), phones.stores[alice].find_current_location().unwrap());
    outlast_retention(&mut phones, &[alice]);
    (0..2).for_each(|_| outlast_retention(&mut phones, &[laptop, alice, alice, laptop]));
    assert!(phones.stores[laptop].find_current_location().unwrap() == location);
}

#[test]
fn second_import_skips_no_text_of_a_new_inbox() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let laptop = phones.add_device(alice);
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob]);
    phones.send(bob, "alice", "hello");
    phones.run(&[bob, alice]);
    assert_eq!(phones.take_lines(alice), ["bob: hello"]);
    let code = phones.stores[alice].export_contacts(&NETWORK, phones.time).unwrap();
    phones.stores[laptop].import_contacts(&code, phones.time).unwrap();
    phones.run(&[laptop]);
    assert_eq!(phones.take_lines(laptop), ["bob: hello"]);
}

#[test]
fn request_beyond_the_limit_is_listed_as_soon_as_there_is_room() {
    let mut phones = Phones::new(1);
    let [alice, stranger, bob] = [(); 3].map(|()| phones.add_member());
    let address = phones.publish(alice);
    for _ in 0..MAX_CONTACT_REQUESTS {
        phones.request(stranger, "alice", &address, "spam");
        phones.flush(stranger);
        phones.stores[stranger].end_contact("alice", Standing::Removed).unwrap();
    }
    phones.run(&[alice]);
    phones.request(bob, "alice", &address, "hello");
    phones.run(&[bob, alice]);
    let store = &phones.stores[alice];
    store.ignore_contact_request(&store.list_contact_requests().unwrap()[0].id).unwrap();
    phones.run(&[alice]);
    assert_eq!(phones.stores[alice].list_contact_requests().unwrap().pop().unwrap().text, b"hello");
    assert_eq!(phones.stores[alice].list_published_hint_secrets().unwrap().len(), 1);
}

#[test]
fn imported_device_reports_no_expiry_for_the_time_after_an_inbox_was_closed() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob, carol, alice, alice, alice, alice, alice]);
    outlast_retention(&mut phones, &[alice]);
    let laptop = phones.add_device(alice);
    phones.run(&[laptop]);
    assert_eq!([alice, laptop].map(|device| count_expired_periods(&phones, device)), [0; 2]);
    assert_eq!(phones.list_inbox_tags(laptop).len(), 1);
}

#[test]
fn expired_period_of_a_closed_inbox_is_reported_until_its_dismissal() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    let laptop = phones.add_device(alice);
    phones.send(bob, "alice", "expires");
    outlast_retention(&mut phones, &[bob, alice]);
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob, carol, alice, laptop, alice, bob, carol, laptop, laptop, laptop, laptop, laptop]);
    assert_eq!((phones.list_inbox_tags(laptop).len(), count_expired_periods(&phones, laptop)), (1, 1));
    let store = &phones.stores[laptop];
    store.dismiss_expired(&NETWORK, &store.list_expired(&NETWORK, None, Expiry::Expired).unwrap()[0]).unwrap();
    outlast_retention(&mut phones, &[laptop]);
    assert_eq!(count_expired_periods(&phones, laptop), 0);
}

#[test]
fn imported_device_gets_exactly_the_unread_items() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let chat = phones.stores[bob].find_writable_chat("alice").unwrap();
    for content in [&b"read"[..], b"unread"] {
        phones.stores[bob].enqueue_application_item(&chat, content, Default::default(), phones.time, [0; 16]).unwrap();
    }
    phones.stores[bob].pack_items(&chat, phones.time).unwrap();
    phones.run(&[bob, alice]);
    let store = &phones.stores[alice];
    store.mark_items_read(&store.list_unread_items(None, 1).unwrap()).unwrap();
    let laptop = phones.add_device(alice);
    phones.run(&[laptop]);
    let items = phones.stores[laptop].list_unread_items(None, 9).unwrap();
    assert_eq!(Vec::from_iter(items.iter().map(|item| &item.payload[..])), [b"unread"]);
}

#[test]
fn imported_device_reads_the_epoch_of_a_channels_unread_item_again() {
    let (store, mut channel) = crate::store::tests::create_store_with_channel();
    let epoch = channel.first_epoch;
    channel.complete_epochs.insert(epoch.0..epoch.0 + 2);
    let item =
        crate::Item { kind: crate::content::APPLICATION_KIND, uid: MessageUid([1; 16]), content: b"item".into() };
    store.apply_item(&ReceivedItem { channel_id: channel.id, epoch, time: TIME, item }, TIME).unwrap();
    assert!(store.collect_read_epochs(&channel).unwrap().into_iter().flatten().eq([epoch.0 + 1]));
}

#[test]
fn contact_that_has_missed_a_new_push_handle_gets_it_until_it_writes() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let (store, secret) = (&phones.stores[alice], DeviceSecret::generate(&mut phones.rng));
    store.reset_push_device(GatewayId(7), &secret, &[1; 32]).unwrap();
    store.save_push_state(PushState::Enabled, &Default::default()).unwrap();
    store.add_push_handles(phones.time).unwrap();
    let retention = NETWORK.parameters().retention();
    let share_handle = |phones: &mut Phones| {
        let (store, message_count) = (&phones.stores[alice], phones.messages.len());
        let settings = store.list_handle_settings().unwrap();
        let handles = Vec::from_iter(settings.iter().map(|setting| [setting.slot as u8; 16]));
        store.save_handles(&settings, &handles).unwrap();
        store.share_push_address(phones.time, retention).unwrap();
        phones.run(&[alice]);
        phones.messages.len() - message_count
    };
    share_handle(&mut phones);
    phones.run(&[bob]);
    phones.skip_time(retention / 3);
    phones.run(&[alice]);
    phones.stores[alice].end_contact("carol", Standing::Blocked).unwrap();
    for _ in 0..4 {
        share_handle(&mut phones);
        phones.skip_time(retention * 3 / 5);
    }
    phones.run(&[bob]);
    let address: Vec<u8> = phones.stores[bob].query_value("SELECT address FROM push_records", []).unwrap();
    assert!(address == phones.stores[alice].load_push_address().unwrap().unwrap().to_bytes());

    phones.send(bob, "alice", "hello");
    phones.run(&[bob, alice]);
    assert_eq!(share_handle(&mut phones), 0);
}

#[test]
fn backup_from_before_both_sides_have_changed_their_inboxes_regains_the_chat() {
    for (is_inviter_restored, change_count) in [(false, 1), (true, 1), (false, 3), (true, 3)] {
        let (mut phones, [alice, bob, carol]) = create_triangle();
        let change_inboxes = |phones: &mut Phones| {
            [alice, bob].into_iter().for_each(|device| phones.change_inbox(device).unwrap());
            phones.run(&[alice, bob, carol, alice, bob, alice, bob, alice, bob, alice, bob]);
        };
        change_inboxes(&mut phones);
        let (restored, names) = if is_inviter_restored { (alice, ["bob", "alice"]) } else { (bob, ["alice", "bob"]) };
        let (backup, other) = (write_backup(&phones, restored), alice + bob - restored);
        (0..change_count).for_each(|_| change_inboxes(&mut phones));
        outlast_retention(&mut phones, &[alice, bob]);
        restore_backup(&mut phones, restored, &backup);
        phones.send(restored, names[0], "question");
        phones.send(other, names[1], "news");
        (0..2).for_each(|_| outlast_retention(&mut phones, &[alice, bob, alice, bob]));
        let expected = [[format!("{}: news", names[0])], [format!("{}: question", names[1])]];
        assert_eq!([phones.take_lines(restored), phones.take_lines(other)], expected, "change_count = {change_count}");
    }
}

#[test]
fn backup_from_before_its_confirmation_and_a_change_of_the_inbox_gets_the_texts_to_that() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    let code = phones.invite(alice, "bob");
    phones.accept(bob, "alice", &code).unwrap();
    phones.run(&[bob]);
    let backup = write_backup(&phones, bob);
    phones.change_inbox(bob).unwrap();
    phones.run(&[alice, bob, alice, bob]);
    outlast_retention(&mut phones, &[alice, bob]);
    phones.send(alice, "bob", "hello");
    phones.run(&[alice]);
    restore_backup(&mut phones, bob, &backup);
    phones.run(&[bob, bob, alice, bob]);
    assert_eq!(phones.take_lines(bob), ["alice: hello"]);
}

#[test]
fn absent_contact_gets_the_first_push_address_a_mute_and_an_unmute() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let (store, secret) = (&phones.stores[alice], DeviceSecret::generate(&mut phones.rng));
    store.reset_push_device(GatewayId(7), &secret, &[1; 32]).unwrap();
    store.save_push_state(PushState::Enabled, &Default::default()).unwrap();
    store.add_push_handles(phones.time).unwrap();
    store.save_handles(&store.list_handle_settings().unwrap(), &[[1; 16], [2; 16]]).unwrap();
    let retention = NETWORK.parameters().retention();
    for (index, is_muted) in [false, true, false].into_iter().enumerate() {
        phones.stores[alice].set_muted("bob", is_muted).unwrap();
        for _ in 0..4 {
            phones.stores[alice].share_push_address(phones.time, retention).unwrap();
            phones.run(&[alice]);
            phones.skip_time(retention * 3 / 5);
        }
        phones.run(&[bob]);
        let address_count: usize =
            phones.stores[bob].query_value("SELECT count(address) FROM push_records", []).unwrap();
        assert_eq!(address_count, usize::from(!is_muted), "change {index}");
        phones.stores[alice].share_push_address(phones.time, retention).unwrap();
        phones.run(&[alice]);
        phones.send(bob, "alice", "hello");
        phones.run(&[bob, alice]);
    }
}

#[test]
fn two_homes_that_send_one_text_with_different_times_keep_the_contacts_sort_key() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let laptop = phones.add_device(alice);
    let uid = phones.send(alice, "bob", "text");
    phones.flush(alice);
    phones.skip_time(EPOCH_DURATION);
    let store = &phones.stores[laptop];
    store.enqueue_message(uid, &store.find_writable_chat("bob").unwrap(), b"text", phones.time).unwrap();
    phones.run(&[laptop, alice, laptop, bob]);
    let keys = [(alice, "bob"), (laptop, "bob"), (bob, "alice")].map(|(device, name)| {
        Vec::from_iter(phones.stores[device].list_history(name, None, 9).unwrap().iter().map(|entry| entry.sort_key))
    });
    assert!(keys.iter().all(|other| other.len() == 1 && *other == keys[2]), "{keys:?}");
}

#[test]
fn import_after_a_withdrawal_gets_the_unread_text_of_an_approved_request() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    let address = phones.publish(alice);
    phones.request(bob, "alice", &address, "hello");
    phones.run(&[bob, alice]);
    let request_id = phones.stores[alice].list_contact_requests().unwrap().remove(0).id;
    phones.stores[alice].accept_contact_request(&request_id, "bob", phones.time).unwrap();
    phones.stores[alice].withdraw_address().unwrap();
    phones.run(&[alice, alice, bob, alice, alice, alice]);
    let laptop = phones.add_device(alice);
    phones.run(&[laptop]);
    assert_eq!([phones.take_lines(alice), phones.take_lines(laptop)], [["bob: hello"]; 2]);
}
