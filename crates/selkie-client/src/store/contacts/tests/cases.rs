//! Schedules that the model does not draw: long absences, floods, forgeries and damaged homes.

use std::time::Instant;

use selkie_protocol::InboxKey;

use super::*;
use crate::contact::cipher::Target;
use crate::{Content, MAX_CONTACT_REQUESTS, MAX_REQUEST_BYTES, SendState};

const NO_LINES: [&str; 0] = [];

/// Returns Alice and her contacts Bob and Carol.
pub(super) fn create_triangle() -> (Phones, [Device; 3]) {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    phones.connect((alice, "alice"), (bob, "bob"));
    phones.connect((alice, "alice"), (carol, "carol"));
    (phones, [alice, bob, carol])
}

/// Runs `devices` for half of the retention period, twice, and a little more.
pub(super) fn outlast_retention(phones: &mut Phones, devices: &[Device]) {
    for _ in 0..3 {
        phones.skip_time(NETWORK.parameters().retention() * 2 / 5);
        phones.run(devices);
    }
}

#[test]
fn member_without_a_second_device_spends_one_id_per_text() {
    let (mut phones, [alice, ..]) = create_triangle();
    let message_count = phones.messages.len();
    phones.send(alice, "bob", "text");
    outlast_retention(&mut phones, &[0, 1, 2]);
    let is_direct = |message: &&StoredMessage| {
        message.tag
            != phones.stores[message.sender].find_device_channel().unwrap().unwrap().invite.derive_tag(message.epoch)
    };
    assert_eq!((phones.messages.iter().filter(is_direct).count(), phones.messages.len()), (5, message_count + 1));
    assert!(phones.stores.iter().all(|store| !store.has_other_devices().unwrap()));
}

#[test]
fn contact_can_neither_write_as_another_nor_reflect_a_text() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    let uid = phones.send(alice, "bob", "own");
    phones.run(&[alice, bob]);
    let (epoch, to_alice) = (phones.time.epoch(), phones.find_destination(bob, "alice"));
    let address = phones.stores[alice].find_current_location().unwrap().unwrap().get_address().unwrap();
    // Bob knows the keys of both directions.
    let alice_key = phones.stores[bob].find_contact("alice").unwrap().derive_receiving_key().unwrap();
    let forgeries = [
        phones.messages.last().unwrap().ciphertext.clone(),
        alice_key.encrypt(Target(epoch, address), &Content::from_text(MessageUid([1; 16]), b"forged")).unwrap(),
        to_alice.encrypt_content(epoch, &Content::from_text(uid, b"own")).unwrap(),
    ];
    let tag = to_alice.derive_tag(epoch);
    phones.messages.extend(forgeries.map(|ciphertext| StoredMessage { sender: bob, epoch, tag, ciphertext }));
    phones.send(carol, "alice", "bob: hello");
    phones.run(&[carol, alice]);
    assert_eq!(phones.take_lines(alice), ["carol: bob: hello"]);
}

#[test]
fn old_inbox_is_read_until_its_last_contact_leaves_and_a_blocked_one_never_learns_the_new_one() {
    for is_concurrent in [false, true] {
        let (mut phones, [alice, bob, carol]) = create_triangle();
        let laptop = phones.add_device(alice);
        phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
        phones.change_inbox(alice).unwrap();
        if is_concurrent {
            // The laptop does not know of the block, so it gives Bob the address of the later inbox.
            phones.skip_time(EPOCH_DURATION);
            phones.change_inbox(laptop).unwrap();
            phones.run(&[laptop, bob]);
        }
        outlast_retention(&mut phones, &[alice, laptop, bob, alice]);
        assert!(phones.stores[alice].list_contacts().unwrap()[1].uses_old_inbox);
        phones.send(carol, "alice", "to the old inbox");
        phones.run(&[carol, alice, laptop, carol, alice, laptop, bob, carol, alice, laptop]);
        for device in [alice, laptop] {
            assert_eq!(phones.take_lines(device), ["carol: to the old inbox"]);
            let [bob_tag, carol_tag] =
                [bob, carol].map(|contact| phones.find_destination(contact, "alice").derive_tag(phones.time.epoch()));
            assert!(phones.list_inbox_tags(device) == [carol_tag] && bob_tag != carol_tag, "{is_concurrent}");
        }
    }
}

#[test]
fn device_that_was_absent_beyond_the_retention_resynchronizes_and_repeats_its_misdirected_text() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    let (laptop, dave) = (phones.add_device(alice), phones.add_member());
    // The import's update would take one of the laptop's two messages in the epoch of its return.
    phones.flush(laptop);
    phones.connect((alice, "alice"), (dave, "dave"));
    phones.stores[alice].end_contact("carol", Standing::Removed).unwrap();
    [alice, bob].into_iter().for_each(|device| phones.change_inbox(device).unwrap());
    outlast_retention(&mut phones, &[alice, bob, carol, dave, alice, bob]);
    outlast_retention(&mut phones, &[alice, bob, dave]);
    assert_eq!(phones.list_inbox_tags(bob).len(), 1);

    phones.send(laptop, "bob", "to a closed inbox");
    phones.send(dave, "alice", "to an unknown inbox");
    phones.run(&[dave, laptop, alice, laptop, bob]);
    assert_eq!(phones.stores[laptop].list_contacts().unwrap(), phones.stores[alice].list_contacts().unwrap());
    assert_eq!(phones.take_lines(laptop), ["dave: to an unknown inbox"]);
    assert_eq!(phones.take_lines(bob), ["alice: to a closed inbox"]);
}

#[test]
fn text_between_two_changes_of_an_inbox_is_repeated_whichever_announcement_is_read_first() {
    for seed in 0..8 {
        let (mut phones, [alice, bob, carol]) = create_triangle();
        let laptop = phones.add_device(bob);
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob, carol, alice, alice, alice, alice, alice]);
        phones.send(laptop, "alice", "to a closed inbox");
        phones.flush(laptop);
        phones.change_inbox(alice).unwrap();
        phones.rng = StdRng::seed_from_u64(seed);
        phones.run(&[alice, laptop, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: to a closed inbox"], "seed {seed}");
    }
}

#[test]
fn items_to_a_closed_inbox_are_repeated_and_then_erased() {
    let (mut phones, [alice, bob, carol]) = create_triangle();
    let laptop = phones.add_device(bob);
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob, carol, alice, alice, alice, alice, alice]);
    let chat = phones.stores[laptop].find_writable_chat("alice").unwrap();
    let send_item = |phones: &Phones, content: &[u8]| {
        phones.stores[laptop]
            .enqueue_application_item(&chat, content, Default::default(), phones.time, [0; 16])
            .unwrap()
    };
    let flush_items = |phones: &mut Phones| {
        phones.stores[laptop].pack_items(&chat, phones.time).unwrap();
        phones.flush(laptop);
    };
    let first_id = send_item(&phones, b"with a text");
    phones.send(laptop, "alice", "text");
    let ids = [first_id, send_item(&phones, b"alone")];
    flush_items(&mut phones);
    phones.run(&[alice]);
    assert_eq!(phones.stores[alice].list_unread_items(None, 9).unwrap(), []);

    phones.run(&[laptop]);
    flush_items(&mut phones);
    phones.run(&[alice]);
    assert!(phones.stores[alice].list_unread_items(None, 9).unwrap().iter().map(|item| item.id).eq(ids));
    outlast_retention(&mut phones, &[laptop]);
    let store = &phones.stores[laptop];
    assert!(ids.iter().all(|&id| matches!(store.get_send_state(id), Ok(SendState::Accepted { .. }))));
    assert_eq!(
        store.query_value::<u64>("SELECT sum(length(content)) FROM outbox_items WHERE kind = 3", []).unwrap(),
        0
    );
}

#[test]
fn block_leaves_a_waiting_item_unconfirmed() {
    let (phones, [alice, ..]) = create_triangle();
    let (store, chat) = (&phones.stores[alice], phones.stores[alice].find_writable_chat("bob").unwrap());
    let id = store.enqueue_application_item(&chat, b"receipt", Default::default(), phones.time, [0; 16]).unwrap();
    store.end_contact("bob", Standing::Blocked).unwrap();
    assert_eq!(store.get_send_state(id).unwrap(), SendState::Unconfirmed);
}

#[test]
fn home_without_history_keeps_a_text_until_it_knows_that_the_inbox_was_open() {
    for is_announcement_expired in [false, true] {
        let (mut phones, [alice, bob, carol]) = create_triangle();
        phones.keeps_history = false;
        let laptop = phones.add_device(bob);
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob, carol, alice, alice, alice, alice, alice]);
        if is_announcement_expired {
            outlast_retention(&mut phones, &[alice, bob]);
        }
        phones.send(laptop, "alice", "to a closed inbox");
        phones.run(&[laptop, laptop, bob, laptop, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: to a closed inbox"], "{is_announcement_expired}");

        match is_announcement_expired {
            true => outlast_retention(&mut phones, &[laptop]),
            false => phones.run(&[laptop]),
        }
        assert_eq!(phones.stores[laptop].list_history("alice", None, 9).unwrap()[0].payload, b"");
    }
}

#[test]
fn acceptance_that_has_expired_is_repeated() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    let code = phones.invite(alice, "bob");
    phones.send(alice, "bob", "early");
    phones.accept(bob, "alice", &code).unwrap();
    phones.run(&[bob]);
    outlast_retention(&mut phones, &[bob]);
    phones.run(&[alice, bob]);
    assert_eq!(phones.take_lines(bob), ["alice: early"]);
}

#[test]
fn flood_is_bounded_and_displaces_no_text_that_precedes_its_key() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let (laptop, dave) = (phones.add_device(alice), phones.add_member());
    let (epoch, destination) = (phones.time.epoch(), phones.find_destination(bob, "alice"));
    for _ in 0..600 {
        let ciphertext = Bytes::from_iter((0..320).map(|_| phones.rng.random::<u8>()));
        phones.messages.push(StoredMessage { sender: bob, epoch, tag: destination.derive_tag(epoch), ciphertext });
    }
    phones.run(&[laptop]);
    let code = phones.invite(alice, "dave");
    phones.accept(dave, "alice", &code).unwrap();
    phones.send(dave, "alice", "hello");
    phones.run(&[dave, laptop, laptop]);
    assert_eq!(phones.stores[laptop].query_value::<usize>("SELECT count(*) FROM held_messages", []).unwrap(), 512);
    // This sends the invite, and reads nothing.
    phones.flush(alice);
    phones.run(&[laptop]);
    assert_eq!(phones.take_lines(laptop), ["dave: hello"]);
}

#[test]
fn requests_are_bounded_and_a_dropped_one_returns_once_there_is_room() {
    let mut phones = Phones::new(1);
    let [alice, stranger, bob] = [(); 3].map(|()| phones.add_member());
    let address = phones.publish(alice);
    for index in 0..MAX_CONTACT_REQUESTS {
        // The library itself refuses such a text.
        phones.request(stranger, "alice", &address, &"x".repeat(MAX_REQUEST_BYTES + index * 100));
        phones.flush(stranger);
        phones.stores[stranger].end_contact("alice", Standing::Removed).unwrap();
    }
    phones.run(&[alice, alice]);
    phones.request(bob, "alice", &address, "hello");
    phones.run(&[bob, alice, alice]);
    let store = &phones.stores[alice];
    let requests = store.list_contact_requests().unwrap();
    assert_eq!(requests.len(), MAX_CONTACT_REQUESTS);
    assert_eq!(requests.iter().map(|request| request.text.len()).sum::<usize>(), MAX_REQUEST_BYTES);
    assert_eq!(store.query_value::<usize>("SELECT max(length(ciphertext)) FROM held_messages", []).unwrap(), 4160);

    requests.iter().for_each(|request| store.ignore_contact_request(&request.id).unwrap());
    outlast_retention(&mut phones, &[bob, alice]);
    let [request] = &phones.stores[alice].list_contact_requests().unwrap()[..] else {
        panic!("expected Bob's request")
    };
    phones.stores[alice].accept_contact_request(&request.id, "bob", phones.time).unwrap();
    phones.run(&[alice, bob, alice]);
    assert_eq!(phones.take_lines(alice), ["bob: hello"]);
}

#[test]
fn block_ends_waiting_texts_and_cancels_an_invite() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    let code = phones.invite(alice, "bob");
    assert_eq!(phones.invite(alice, "bob"), code);
    let uid = phones.send(alice, "bob", "early");
    phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
    assert_eq!(phones.stores[alice].get_send_state(uid).unwrap(), SendState::Unconfirmed);
    (0..2).for_each(|_| phones.accept(bob, "alice", &code).unwrap());
    assert!(matches!(phones.accept(bob, "other", &code), Err(Error::ContactCodeUsed(name)) if name == "alice"));
    phones.send(bob, "alice", "hello");
    phones.run(&[bob, alice, bob]);
    assert_eq!([phones.take_lines(alice), phones.take_lines(bob)], [NO_LINES; 2]);
    assert_eq!(phones.stores[alice].list_contact_requests().unwrap(), []);
}

#[test]
fn name_that_two_devices_give_to_different_chats_keeps_its_meaning_on_each() {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    let laptop = phones.add_device(alice);
    for (device, contact) in [(alice, bob), (laptop, carol)] {
        let code = phones.invite(device, "sam");
        phones.accept(contact, "alice", &code).unwrap();
        phones.send(contact, "alice", &contact.to_string());
    }
    phones.run(&[bob, carol, alice, laptop, alice]);
    assert_eq!(phones.take_lines(alice), ["sam-2: 2", "sam: 1"]);
    assert_eq!(phones.take_lines(laptop), ["sam-2: 1", "sam: 2"]);
    assert!(matches!(
        phones.stores[alice].add_channel("sam", &Invite::from_bytes([1; 32]), TIME),
        Err(Error::ContactExists(_))
    ));
}

#[test]
fn rebuild_from_the_key_file_keeps_the_contacts_and_shares_them() {
    let (mut phones, home) = (Phones::new(1), tempfile::tempdir().unwrap());
    let identity = Identity::generate(&mut phones.rng);
    let alice = phones.add_store(Store::open(home.path(), &NETWORK.id).unwrap(), identity);
    let (bob, laptop) = (phones.add_member(), phones.add_device(alice));
    let code = phones.invite(bob, "alice");
    phones.accept(alice, "bob", &code).unwrap();
    phones.change_inbox(alice).unwrap();

    // The acceptance and the updates for the laptop are lost with the outbox.
    std::fs::remove_file(crate::find_database(home.path()).unwrap().unwrap()).unwrap();
    phones.stores[alice] = Store::open(home.path(), &NETWORK.id).unwrap();
    phones.send(bob, "alice", "hello");
    phones.run(&[alice, bob, alice, laptop]);
    assert_eq!([phones.take_lines(alice), phones.take_lines(laptop)], [["bob: hello"]; 2]);
}

#[test]
fn backup_from_before_a_change_of_the_inbox_regains_its_contacts_with_another_change() {
    for seed in 0..4 {
        let ((mut phones, [alice, bob, _]), home) = (create_triangle(), tempfile::tempdir().unwrap());
        phones.stores[alice].write_backup(&home.path().join("client.sqlite")).unwrap();
        phones.rng = StdRng::seed_from_u64(seed + 100);
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob]);
        phones.stores[alice] = Store::open(home.path(), &NETWORK.id).unwrap();
        phones.change_inbox(alice).unwrap();
        phones.send(bob, "alice", "hello");
        phones.run(&[alice, bob, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: hello"], "seed {seed}");
    }
}

#[test]
fn restored_backup_gets_the_texts_of_an_inbox_that_it_lacks() {
    for is_update_expired in [false, true] {
        let ((mut phones, [alice, bob, _]), home) = (create_triangle(), tempfile::tempdir().unwrap());
        phones.stores[alice].write_backup(&home.path().join("client.sqlite")).unwrap();
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob]);
        if is_update_expired {
            outlast_retention(&mut phones, &[alice, bob]);
        }
        phones.send(bob, "alice", "before");
        phones.run(&[bob, bob]);
        phones.stores[alice] = Store::open(home.path(), &NETWORK.id).unwrap();
        phones.skip_time(EPOCH_DURATION);
        phones.change_inbox(alice).unwrap();
        phones.run(&[alice, bob, alice]);
        assert_eq!(phones.take_lines(alice), ["bob: before"], "{is_update_expired}");
    }
}

#[test]
fn contact_learns_no_inbox_that_only_a_lost_device_knows() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let laptop = phones.add_device(alice);
    phones.run(&[laptop, alice, laptop]);
    phones.change_inbox(alice).unwrap();
    // The network accepts all of the phone's messages but those for the devices' channel.
    let device_channel = phones.stores[alice].find_device_channel().unwrap().unwrap().invite;
    let sql = "UPDATE outbox_items SET due_time_ms = 1 << 62 WHERE channel_secret = ?";
    phones.stores[alice].execute(sql, [device_channel.expose_secret()]).unwrap();
    phones.run(&[alice, bob]);
    assert!(phones.stores[alice].has_unsent_changes().unwrap());
    phones.send(bob, "alice", "hello");
    phones.run(&[bob, laptop]);
    assert_eq!(phones.take_lines(laptop), ["bob: hello"]);
}

#[test]
fn block_does_not_wait_for_the_next_epoch_of_the_devices_channel() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    let laptop = phones.add_device(alice);
    for _ in 0..2 {
        phones.send(alice, "carol", "copied");
        phones.flush(alice);
    }
    phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
    phones.flush(alice);
    assert!(!phones.stores[alice].has_unsent_changes().unwrap());
    phones.run(&[laptop]);
    phones.send(bob, "alice", "unwanted");
    phones.run(&[bob, laptop]);
    assert_eq!(phones.take_lines(laptop), ["carol> copied"; 2]);
}

#[test]
fn block_overtakes_the_copies_that_wait_and_releases_none() {
    let (mut phones, [alice, ..]) = create_triangle();
    phones.add_device(alice);
    for _ in 0..6 {
        phones.send(alice, "carol", &"x".repeat(MAX_PAYLOAD_BYTES - 64));
    }
    phones.flush(alice);
    let message_count = phones.messages.len();
    phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
    phones.flush(alice);
    assert_eq!((phones.messages.len() - message_count, phones.stores[alice].has_unsent_changes().unwrap()), (1, false));
}

#[test]
fn block_that_a_withdrawal_has_stopped_reaches_the_other_device_after_the_refund() {
    let (mut phones, [alice, ..]) = create_triangle();
    let laptop = phones.add_device(alice);
    phones.run(&[laptop, alice, laptop]);
    let store = &phones.stores[alice];
    store.end_contact("bob", Standing::Blocked).unwrap();
    store.enqueue_silent_message(phones.time).unwrap();
    store.abandon_pending(&selkie_protocol::Rejection::malformed("removed"), false).unwrap();
    let successor = store.load_registered_member().unwrap().identity.derive_successor();
    for device in [alice, laptop] {
        phones.stores[device].save_member(&Member::new(successor.clone(), DeviceState::Active, 0)).unwrap();
    }
    phones.run(&[alice, laptop]);
    assert_eq!(phones.stores[laptop].find_contact("bob").unwrap().get_state(), ContactState::Blocked);
}

#[test]
fn contact_that_keeps_claiming_a_lost_inbox_gets_each_text_repeated_once() {
    let ((mut phones, [alice, bob, _]), home) = (create_triangle(), tempfile::tempdir().unwrap());
    phones.stores[alice].write_backup(&home.path().join("backup.sqlite")).unwrap();
    let mut uid = None;
    let epochs = [(); 3].map(|()| {
        let copy_home = tempfile::tempdir().unwrap();
        std::fs::copy(home.path().join("backup.sqlite"), copy_home.path().join("client.sqlite")).unwrap();
        phones.stores[alice] = Store::open(copy_home.path(), &NETWORK.id).unwrap();
        phones.skip_time(EPOCH_DURATION);
        phones.change_inbox(alice).unwrap();
        phones.flush(alice);
        phones.run(&[bob]);
        let uid = *uid.get_or_insert_with(|| phones.send(bob, "alice", "text"));
        phones.run(&[bob]);
        phones.stores[bob].get_send_state(uid).unwrap()
    });
    assert!(epochs[0] != epochs[1] && epochs[1] == epochs[2], "{epochs:?}");
}

#[test]
fn rebuild_reads_a_closed_inbox_again_while_its_texts_are_retained() {
    let (mut phones, home) = (Phones::new(1), tempfile::tempdir().unwrap());
    let identity = Identity::generate(&mut phones.rng);
    let alice = phones.add_store(Store::open(home.path(), &NETWORK.id).unwrap(), identity);
    let bob = phones.add_member();
    let rebuild_home = |phones: &mut Phones| {
        std::fs::remove_file(crate::find_database(home.path()).unwrap().unwrap()).unwrap();
        phones.stores[alice] = Store::open(home.path(), &NETWORK.id).unwrap();
    };
    phones.connect((alice, "alice"), (bob, "bob"));
    phones.send(bob, "alice", "unread");
    phones.run(&[bob, bob]);
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice, bob, alice, alice, alice, alice, alice]);
    assert_eq!(phones.list_inbox_tags(alice).len(), 1);
    rebuild_home(&mut phones);
    phones.run(&[alice]);
    assert_eq!((phones.take_lines(alice), phones.list_inbox_tags(alice).len()), (vec!["bob: unread".into()], 1));

    outlast_retention(&mut phones, &[alice]);
    rebuild_home(&mut phones);
    phones.stores[alice].maintain_contacts(&NETWORK, phones.time).unwrap();
    assert_eq!(phones.list_inbox_tags(alice).len(), 1);
}

#[test]
#[ignore = "a measurement for journal/contacts.md"]
fn measure_contact_counts() {
    for (contact_count, is_on_disk) in
        [1, 85, 1000, MAX_CONTACTS].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let (mut phones, home) = (Phones::new(1), tempfile::tempdir().unwrap());
        let store = if is_on_disk { Store::open(home.path(), &NETWORK.id) } else { Store::open_in_memory(&NETWORK.id) };
        let identity = Identity::generate(&mut phones.rng);
        let alice = phones.add_store(store.unwrap(), identity);
        let (store, key) = (&phones.stores[alice], InboxKey::from_bytes([1; 32]));
        let build_contact = |index: usize| EstablishedContact {
            name: index.to_string(),
            pair_secret: hash_parts("test", &[&index.to_le_bytes()]),
            is_inviter: true,
            address: key.address(),
        };
        let measure = |name: &str, run_count: usize, run: &dyn Fn(usize) -> Result<()>| {
            let start_time = Instant::now();
            (0..run_count).for_each(|index| store.run_transaction(|| run(index)).unwrap());
            print!("{name} {:.0?}, ", start_time.elapsed() / run_count as u32);
        };
        print!("{contact_count} contacts, is_on_disk = {is_on_disk}: ");
        store.adopt_inbox(&key, TIME).unwrap();
        measure("adopt", 1, &|_| store.adopt_contacts((0..contact_count - 1).map(build_contact), TIME));
        measure("invite", 1, &|_| store.invite_contact("new", &[1; 32], TIME).map(drop));
        store.end_contact("new", Standing::Removed).unwrap();
        store.adopt_contacts([build_contact(contact_count - 1)].into_iter(), TIME).unwrap();
        let inbox = store.load_channels().unwrap().remove(0);
        measure("receive", 500, &|index| {
            let writer =
                crate::contact::cipher::DirectionKey::new(&build_contact(index % contact_count).pair_secret, true);
            let content = Content::from_text(MessageUid([0; 16]), &index.to_le_bytes());
            let ciphertext = writer.encrypt(Target(TIME.epoch(), key.address()), &content)?;
            let message =
                InboxMessage { inbox_id: inbox.id, kind: inbox.kind.clone(), epoch: TIME.epoch(), ciphertext };
            store.receive_inbox_message(&message, TIME).map(drop)
        });
        assert_eq!(store.count_unread().unwrap(), 500);
        measure("maintain", 100, &|_| store.maintain_contacts(&NETWORK, TIME).map(drop));
        measure("list", 10, &|_| store.list_contacts().map(drop));
        measure("change inbox", 1, &|_| store.change_inbox(&[2; 32], TIME));
        println!("export {} bytes", store.export_contacts(&NETWORK, TIME).unwrap().encoded_len());
    }
}

#[test]
fn deleted_direct_text_and_its_queued_copy_leave_the_database() {
    let mut phones = Phones::new(1);
    let (alice, bob) = (phones.add_member(), phones.add_member());
    phones.connect((alice, "alice"), (bob, "bob"));
    phones.add_device(alice);
    let uid = phones.send(alice, "bob", "private text");
    let store = &phones.stores[alice];
    store.accept_message(uid, phones.time.epoch(), true).unwrap();
    let sql = "SELECT count(*) FROM (SELECT payload FROM outbox UNION ALL SELECT content FROM outbox_items)
               WHERE instr(payload, CAST('private text' AS BLOB))";
    assert_eq!(store.query_value::<u64>(sql, []).unwrap(), 2);
    assert!(store.delete_message("bob", uid).unwrap());
    assert_eq!(store.query_value::<u64>(sql, []).unwrap(), 0);
}

#[test]
fn removal_of_a_contact_deletes_the_queued_copies_of_its_texts_only() {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    phones.connect((alice, "alice"), (bob, "bob"));
    phones.connect((alice, "alice"), (carol, "carol"));
    phones.add_device(alice);
    let uids = ["bob", "carol"].map(|name| phones.send(alice, name, &format!("text for {name}")));
    let store = &phones.stores[alice];
    uids.into_iter().for_each(|uid| store.accept_message(uid, phones.time.epoch(), true).unwrap());
    store.end_contact("bob", Standing::Removed).unwrap();
    let sql = "SELECT count(*) FROM outbox_items WHERE instr(content, CAST(? AS BLOB))";
    let counts = ["text for bob", "text for carol"].map(|text| store.query_value::<u64>(sql, [text]).unwrap());
    assert_eq!(counts, [0, 1]);
}
