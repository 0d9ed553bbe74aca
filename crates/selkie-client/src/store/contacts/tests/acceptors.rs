//! Two people use one invite code.

use super::*;

/// Returns Alice's phone and laptop, Bob and Carol, who have both accepted the invite "bob" and queued a text.
fn create_reused_invite(seed: u64) -> (Phones, [Device; 4]) {
    let mut phones = Phones::new(seed);
    let [phone, bob, carol] = [(); 3].map(|()| phones.add_member());
    let code = phones.invite(phone, "bob");
    let laptop = phones.add_device(phone);
    for (device, text) in [(bob, "from bob"), (carol, "from carol")] {
        phones.accept(device, "alice", &code).unwrap();
        phones.send(device, "alice", text);
    }
    (phones, [phone, laptop, bob, carol])
}

/// Each device gets one acceptance first: the phone Bob's, and the laptop Carol's.
fn bind_different_acceptors(phones: &mut Phones, [phone, laptop, bob, carol]: [Device; 4]) {
    phones.flush(bob);
    while phones.read(phone, 1.0) {}
    let earlier_messages = std::mem::take(&mut phones.messages);
    phones.flush(carol);
    while phones.read(laptop, 1.0) {}
    phones.messages.extend(earlier_messages);
    assert_eq!([phones.take_lines(phone), phones.take_lines(laptop)], [["bob: from bob"], ["bob: from carol"]]);
}

fn list_names(phones: &Phones, device: Device) -> Vec<String> {
    let mut names = Vec::from_iter(phones.stores[device].list_contacts().unwrap().into_iter().map(|entry| entry.name));
    names.sort();
    names
}

#[test]
fn later_acceptor_of_the_same_epoch_gets_no_reply_from_any_device() {
    for seed in 0..8 {
        let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(seed);
        phones.flush(bob);
        while phones.read(phone, 1.0) {}
        assert_eq!(phones.take_lines(phone), ["bob: from bob"]);
        phones.flush(carol);
        phones.send(laptop, "bob", "early");
        phones.run(&[laptop, phone, laptop]);
        phones.send(phone, "bob", "reply");
        phones.run(&[phone, laptop, bob, carol]);
        assert_eq!(phones.take_lines(bob), ["alice: early", "alice: reply"], "seed {seed}");
        assert_eq!(phones.take_lines(carol), [""; 0], "seed {seed}");
        assert_eq!(phones.take_lines(laptop), ["bob: from bob", "bob> reply"]);
        for device in [phone, laptop] {
            assert_eq!(list_names(&phones, device), ["bob"]);
            assert_eq!(phones.stores[device].list_contact_requests().unwrap()[0].text, b"from carol");
        }
    }
}

#[test]
fn user_chooses_between_acceptors_of_adjacent_epochs() {
    let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(1);
    phones.send(phone, "bob", "early");
    phones.run(&[carol, bob, phone]);
    let requests = phones.stores[phone].list_contact_requests().unwrap();
    assert!(requests.iter().map(|request| &request.text[..]).eq([&b"from carol"[..], b"from bob"]));
    // The remaining request does not become the contact by itself.
    phones.stores[phone].accept_contact_request(&requests[0].id, "carol", phones.time).unwrap();
    phones.run(&[phone, laptop, bob, carol]);
    assert_eq!([phones.take_lines(bob), phones.take_lines(carol)], [[""; 0]; 2]);

    phones.stores[phone].accept_contact_request(&requests[1].id, "bob", phones.time).unwrap();
    phones.run(&[phone, phone, laptop, bob, carol]);
    assert_eq!(phones.take_lines(bob), ["alice: early"]);
    assert_eq!(phones.take_lines(laptop), ["bob: from bob", "bob> early", "carol: from carol"]);
}

#[test]
fn devices_that_have_bound_different_acceptors_keep_their_chats_and_gain_the_other() {
    for seed in 0..24 {
        let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(seed);
        let tablet = phones.add_device(phone);
        bind_different_acceptors(&mut phones, [phone, laptop, bob, carol]);
        // The phone's user can also have accepted Carol's request.
        let carol_name = if seed % 2 == 0 { "bob-2" } else { "carol" };
        if carol_name == "carol" {
            while phones.read(phone, 1.0) {}
            let store = &phones.stores[phone];
            store.accept_contact_request(&store.list_contact_requests().unwrap()[0].id, "carol", phones.time).unwrap();
        }
        for (device, text) in [(phone, "1 for bob"), (laptop, "1 for carol")] {
            phones.send(device, "bob", text);
            phones.flush(device);
        }
        phones.run(&[tablet, phone, laptop, tablet, phone, laptop]);
        phones.send(phone, "bob", "2 for bob");
        phones.send(laptop, "bob", "2 for carol");
        phones.run(&[phone, laptop, phone, bob, carol, tablet]);

        assert_eq!(phones.take_lines(bob), ["alice: 1 for bob", "alice: 2 for bob"], "seed {seed}");
        assert_eq!(phones.take_lines(carol), ["alice: 1 for carol", "alice: 2 for carol"], "seed {seed}");
        for (device, name, person) in [(phone, carol_name, "carol"), (laptop, "bob-2", "bob")] {
            let lines = [": from", "> 1 for", "> 2 for"].map(|infix| format!("{name}{infix} {person}"));
            assert_eq!(phones.take_lines(device), lines, "seed {seed}");
            assert_eq!(list_names(&phones, device), ["bob", name]);
            assert_eq!(phones.stores[device].list_history("bob", None, 9).unwrap().len(), 3);
        }
        let lines = phones.take_lines(tablet);
        let pairs = lines.iter().map(|line| (line.split([':', '>']).next(), line.rsplit(' ').next()));
        assert_eq!((lines.len(), std::collections::BTreeSet::from_iter(pairs).len()), (6, 2), "seed {seed}: {lines:?}");
    }
}

#[test]
fn removal_of_one_acceptor_holds_on_all_devices_and_spares_the_other() {
    for seed in 0..24 {
        let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(seed);
        let tablet = phones.add_device(phone);
        bind_different_acceptors(&mut phones, [phone, laptop, bob, carol]);
        if seed % 2 == 0 {
            phones.flush(laptop);
        }
        // The laptop lists Bob's acceptance as a request.
        if seed % 3 == 0 {
            while phones.read(laptop, 1.0) {}
        }
        phones.stores[laptop].end_contact("bob", Standing::Removed).unwrap();
        phones.send(phone, "bob", "for bob");
        // Both still carry their introductions.
        for device in [bob, carol] {
            phones.send(device, "alice", "again");
            phones.flush(device);
        }
        let mut devices = [phone, laptop, tablet];
        for _ in 0..3 {
            devices.shuffle(&mut phones.rng);
            phones.run(&devices);
        }
        phones.run(&[bob, carol]);
        assert_eq!(phones.take_lines(phone), ["bob: again"], "seed {seed}");
        assert_eq!(phones.stores[phone].list_history("bob", None, 9).unwrap().len(), 3, "seed {seed}");
        for device in [laptop, tablet] {
            let [name] = &list_names(&phones, device)[..] else { panic!("seed {seed}: expected one contact") };
            let lines = [": again", ": from bob", "> for bob"].map(|suffix| format!("{name}{suffix}"));
            assert_eq!(phones.take_lines(device), lines, "seed {seed}");
        }
        assert_eq!(list_names(&phones, phone), ["bob"], "seed {seed}");
        assert!(devices.iter().all(|&device| phones.stores[device].list_contact_requests().unwrap().is_empty()));
        assert_eq!([phones.take_lines(bob), phones.take_lines(carol)], [vec!["alice: for bob"], vec![]]);
    }
}

#[test]
fn removal_of_the_only_acceptor_erases_the_invite_on_all_devices() {
    for seed in 0..8 {
        let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(seed);
        phones.run(&[bob, phone]);
        phones.stores[phone].end_contact("bob", Standing::Removed).unwrap();
        phones.run(&[phone, carol, laptop, phone]);
        for store in [&phones.stores[phone], &phones.stores[laptop]] {
            let records: Vec<ContactRecord> = store.query_rows(SELECT_CONTACTS, [], read_record).unwrap();
            assert!(records.iter().all(|record| record.secret.is_empty()), "seed {seed}");
            assert!(store.list_contact_requests().unwrap().is_empty());
        }
    }
}

#[test]
fn requester_that_was_removed_does_not_return_as_the_acceptor_of_another_device() {
    let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(1);
    phones.flush(carol);
    while phones.read(laptop, 1.0) {}
    phones.run(&[bob]);
    while phones.read(phone, 1.0) {}
    let (store, time) = (&phones.stores[phone], phones.time);
    store.accept_contact_request(&store.list_contact_requests().unwrap()[0].id, "carol", time).unwrap();
    store.end_contact("carol", Standing::Removed).unwrap();
    phones.run(&[laptop, phone, laptop]);
    for device in [phone, laptop] {
        let contacts = phones.stores[device].list_contacts().unwrap();
        assert!(contacts.iter().all(|contact| contact.state != ContactState::Active));
        assert_eq!(phones.stores[device].list_contact_requests().unwrap()[0].text, b"from bob");
    }
}

#[test]
fn inbox_that_excludes_one_acceptor_does_not_block_the_other() {
    for seed in 0..8 {
        let (mut phones, [phone, laptop, bob, carol]) = create_reused_invite(seed);
        bind_different_acceptors(&mut phones, [phone, laptop, bob, carol]);
        phones.stores[laptop].end_contact("bob", Standing::Blocked).unwrap();
        phones.change_inbox(laptop).unwrap();
        phones.run(&[laptop, phone, laptop, phone]);
        let contacts = phones.stores[phone].list_contacts().unwrap();
        let states = Vec::from_iter(contacts.iter().map(|contact| (&contact.name[..], contact.state)));
        assert_eq!(states, [("bob", ContactState::Active), ("bob-2", ContactState::Blocked)], "seed {seed}");
    }
}

#[test]
fn earliest_of_more_acceptors_than_are_listed_loses_the_invite_to_no_other() {
    let mut phones = Phones::new(1);
    let alice = phones.add_member();
    let code = phones.invite(alice, "bob");
    for index in 0..9 {
        let acceptor = phones.add_member();
        phones.accept(acceptor, "alice", &code).unwrap();
        phones.send(acceptor, "alice", &index.to_string());
        phones.flush(acceptor);
        phones.skip_time(2 * EPOCH_DURATION);
    }
    // A catch-up reads the newest epoch first.
    let first_epoch = phones.messages[0].epoch;
    let first_messages = Vec::from_iter(phones.messages.extract_if(.., |message| message.epoch == first_epoch));
    phones.read(alice, 0.999_999);
    phones.messages.splice(..0, first_messages);
    phones.run(&[alice]);
    assert_eq!(phones.take_lines(alice), [""; 0]);
    assert_eq!(phones.stores[alice].list_contact_requests().unwrap().len(), 8);
}
