//! A member's devices agree on names, blocks and the published address, in whichever order they learn of them.

use super::cases::create_triangle;
use super::*;

/// Returns Alice, who calls Bob `sam-2` and Carol `sam`. Both records have the name `sam`.
fn create_equal_names() -> (Phones, [Device; 3]) {
    let mut phones = Phones::new(1);
    let [alice, bob, carol] = [(); 3].map(|()| phones.add_member());
    let laptop = phones.add_device(alice);
    phones.stores[alice].add_channel("sam", &Invite::from_bytes([1; 32]), TIME).unwrap();
    phones.connect((laptop, "alice"), (bob, "sam"));
    phones.run(&[alice]);
    phones.stores[alice].remove_channel("sam").unwrap();
    phones.connect((alice, "alice"), (carol, "sam"));
    (phones, [alice, bob, carol])
}

#[test]
fn imported_device_has_the_names_of_the_exporting_one() {
    let (mut phones, [alice, bob, carol]) = create_equal_names();
    let tablet = phones.add_device(alice);
    phones.send(tablet, "sam", "for carol");
    phones.send(tablet, "sam-2", "for bob");
    phones.run(&[tablet, bob, carol]);
    assert_eq!([phones.take_lines(bob), phones.take_lines(carol)], [["alice: for bob"], ["alice: for carol"]]);
}

#[test]
fn name_of_a_removed_contact_goes_to_its_successor_in_any_order_of_reads() {
    for seed in 0..8 {
        let (mut phones, [alice, ..]) = create_triangle();
        let laptop = phones.add_device(alice);
        phones.stores[alice].end_contact("bob", Standing::Removed).unwrap();
        phones.run(&[alice]);
        phones.invite(alice, "bob");
        phones.rng = StdRng::seed_from_u64(seed);
        phones.run(&[alice, laptop]);
        let [expected, actual] = [alice, laptop].map(|device| phones.stores[device].list_contacts().unwrap());
        assert_eq!(actual, expected, "seed {seed}");
    }
}

#[test]
fn unread_texts_follow_a_block_in_any_order_of_reads() {
    for seed in 0..8 {
        let (mut phones, [alice, bob, _]) = create_triangle();
        let laptop = phones.add_device(alice);
        phones.send(bob, "alice", "before");
        phones.run(&[bob, alice]);
        phones.stores[alice].end_contact("bob", Standing::Blocked).unwrap();
        phones.send(bob, "alice", "after");
        phones.rng = StdRng::seed_from_u64(seed);
        phones.run(&[alice, bob, alice, laptop]);
        assert_eq!([phones.take_lines(alice), phones.take_lines(laptop)], [["bob: before"]; 2], "seed {seed}");
    }
}

#[test]
fn later_one_of_a_publication_and_a_withdrawal_holds_on_all_devices() {
    for is_publication_later in [false, true] {
        let mut phones = Phones::new(1);
        let [alice, carol] = [(); 2].map(|()| phones.add_member());
        let address = phones.publish(alice);
        let laptop = phones.add_device(alice);
        for is_publication in [!is_publication_later, is_publication_later] {
            if is_publication {
                assert_eq!(phones.publish(laptop), address);
            } else {
                phones.stores[alice].withdraw_address().unwrap();
                phones.flush(alice);
            }
            phones.skip_time(3 * EPOCH_DURATION);
        }
        phones.request(carol, "alice", &address, "hello");
        phones.run(&[carol, laptop, alice]);
        let counts = [alice, laptop].map(|device| phones.stores[device].list_contact_requests().unwrap().len());
        let addresses = [alice, laptop].map(|device| phones.stores[device].find_published_address().unwrap());
        assert_eq!(addresses.map(|address| address.is_some()), [is_publication_later; 2]);
        assert!(!is_publication_later || counts == [1; 2], "{counts:?}");
    }
}

#[test]
fn acknowledgement_of_a_new_inbox_waits_until_the_other_devices_can_know_that() {
    let (mut phones, [alice, bob, _]) = create_triangle();
    phones.add_device(bob);
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice]);
    while phones.read(bob, 1.0) {}
    // At first nothing leaves for the devices' channel.
    let device_channel = phones.stores[bob].find_device_channel().unwrap().unwrap().invite;
    let set_due_time = |phones: &Phones, due_time_ms: i64| {
        let sql = "UPDATE outbox_items SET due_time_ms = ? WHERE channel_secret = ?";
        phones.stores[bob].execute(sql, (due_time_ms, device_channel.expose_secret())).unwrap();
    };
    for (due_time_ms, expected) in [(1 << 62, true), (0, false)] {
        set_due_time(&phones, due_time_ms);
        phones.flush(bob);
        phones.run(&[alice]);
        assert_eq!(phones.stores[alice].list_contacts().unwrap()[0].uses_old_inbox, expected);
    }
}

#[test]
fn name_that_two_records_of_an_earlier_release_claim_goes_to_neither() {
    #[derive(Message)]
    #[prost(skip_debug)]
    struct EarlierCode {
        #[prost(message, required, tag = "1")]
        records: super::super::devices::DeviceUpdate,
        #[prost(bytes, tag = "2")]
        device_channel: Vec<u8>,
    }
    let (mut phones, [alice, ..]) = create_equal_names();
    let exported = phones.stores[alice].export_contacts(&NETWORK, phones.time).unwrap();
    let mut code = EarlierCode::decode(&exported.encode_to_vec()[..]).unwrap();
    code.records.contacts.iter_mut().for_each(|record| record.name = "sam".into());
    let identity = phones.stores[alice].load_registered_member().unwrap().identity;
    let tablet = phones.add_store(Store::open_in_memory(&NETWORK.id).unwrap(), identity);
    let store = &phones.stores[tablet];
    store.import_contacts(&ExportedContacts::decode(&code.encode_to_vec()[..]).unwrap(), phones.time).unwrap();
    assert!(store.list_contacts().unwrap().iter().map(|contact| &contact.name).eq(["sam-3", "sam-4"]));
}
