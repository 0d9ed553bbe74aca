//! No chat's input stops another chat.

use selkie_protocol::InboxKey;

use super::cases::create_triangle;
use super::*;
use crate::{MAX_CHANNEL_NAME_BYTES, MAX_ITEM_BYTES, Priority};

/// Has `mallory` announce a new inbox of `generation` to Alice, followed by `known_location`.
fn announce_inbox(phones: &mut Phones, mallory: Device, generation: u8, known_location: &[u8]) {
    let location = Location::new(generation.into(), InboxKey::from_bytes([generation; 32]).address());
    let (store, content) = (&phones.stores[mallory], [&location.0, known_location].concat());
    store.enqueue_contact_item(&store.find_writable_chat("alice").unwrap(), ADDRESS_KIND, &content, None).unwrap();
    phones.flush(mallory);
}

#[test]
fn code_with_an_oversized_field_is_malformed() {
    let mut phones = Phones::new(1);
    let bob = phones.add_member();
    let code = ContactCode::from_text(ADDRESS_LABEL, &phones.publish(bob)).unwrap();
    for label in [ADDRESS_LABEL, INVITE_LABEL] {
        let text = ContactCode { record_key_prefix: vec![0; 65_000], ..code.clone() }.to_text(label);
        assert!(matches!(ContactCode::from_text(label, &text), Err(crate::CodeError::Malformed)));
    }
}

#[test]
fn contact_whose_oversized_code_an_earlier_release_has_stored_becomes_active() {
    let mut phones = Phones::new(1);
    let [alice, bob] = [(); 2].map(|()| phones.add_member());
    let address = phones.publish(bob);
    phones.request(alice, "bob", &address, "hello");
    let (store, mut record) = (&phones.stores[alice], phones.stores[alice].find_contact("bob").unwrap());
    let record_key_prefix = vec![0; MAX_ITEM_BYTES - record.encoded_len() - 20];
    record.code = ContactCode { record_key_prefix, ..ContactCode::decode(&record.code).unwrap() }.encode();
    store.execute("UPDATE contacts SET record = ?", [record.encode_to_vec()]).unwrap();
    phones.run(&[alice, bob]);
    let request_id = phones.stores[bob].list_contact_requests().unwrap().remove(0).id;
    phones.stores[bob].accept_contact_request(&request_id, "alice", phones.time).unwrap();
    phones.run(&[bob, alice]);
    assert_eq!(phones.stores[alice].list_contacts().unwrap()[0].state, ContactState::Active);
}

#[test]
fn records_with_the_longest_names_reach_another_device() {
    let mut phones = Phones::new(1);
    let alice = phones.add_member();
    let laptop = phones.add_device(alice);
    let (store, mut location) = (&phones.stores[alice], phones.stores[alice].require_inbox(TIME).unwrap());
    for index in 0..120 {
        let (name, secret) = (format!("{index:0MAX_CHANNEL_NAME_BYTES$}"), [index; 32]);
        let code = ContactCode {
            location,
            public_key: secret,
            push_address: None,
            record_key_prefix: vec![0; 4],
            gateway_name_hash: None,
        };
        let mut record = ContactRecord::new(Role::Invitee, &secret, &name, TIME.epoch(), location).with_code(&code);
        record.acknowledged_location = store.find_current_location().unwrap().unwrap().0.into();
        for generation in 1..5 {
            location = Location::new(generation, location.get_address().unwrap());
            record.add_location(&location.0, TIME.epoch().0);
        }
        store.merge_contact(&record).unwrap();
    }
    store.execute("UPDATE device SET needs_linking = TRUE", []).unwrap();
    phones.run(&[alice, alice, laptop]);
    assert_eq!(phones.stores[laptop].list_contacts().unwrap().len(), 120);
}

#[test]
fn contact_that_keeps_announcing_inboxes_gets_no_repeats_and_two_acknowledgements_per_epoch() {
    let (mut phones, [alice, mallory, _]) = create_triangle();
    phones.skip_time(EPOCH_DURATION);
    (0..20).for_each(|index| _ = phones.send(alice, "bob", &index.to_string()));
    phones.flush(alice);
    for epoch_index in 0..3 {
        let message_count = phones.messages.len();
        for index in 1..=8 {
            announce_inbox(&mut phones, mallory, epoch_index * 8 + index, &[]);
            while phones.read(alice, 1.0) {}
            phones.flush(alice);
        }
        // Two of them are for the devices' channel.
        let id_count = phones.messages[message_count..].iter().filter(|message| message.sender == alice).count();
        assert!(id_count <= 4, "Alice has spent {id_count} ids");
        phones.skip_time(EPOCH_DURATION);
    }
}

#[test]
fn history_that_a_contact_asks_for_yields_to_other_messages() {
    let (mut phones, [alice, mallory, _]) = create_triangle();
    (0..20).for_each(|index| _ = phones.send(alice, "bob", &index.to_string()));
    phones.run(&[alice, alice]);
    announce_inbox(&mut phones, mallory, 1, &[0; Location::BYTES]);
    while phones.read(alice, 1.0) {}
    let priorities = Vec::from_iter(phones.stores[alice].list_pending().unwrap().iter().map(|entry| entry.priority));
    assert_eq!(priorities, [Priority::Low; 20]);
}

#[test]
fn item_that_fails_because_of_its_content_is_undone_and_the_transaction_goes_on() {
    let (phones, [alice, ..]) = create_triangle();
    let store = &phones.stores[alice];
    let block_and_fail =
        |error: Error| store.skip_invalid_input(|| store.end_contact("bob", Standing::Blocked).and(Err(error)));
    assert!(matches!(block_and_fail(Error::HomeReplaced), Err(Error::HomeReplaced)));
    let apply_both = || {
        assert!(!block_and_fail(Error::TooLong { name: "payload", limit: 0 })?);
        store.end_contact("carol", Standing::Blocked)
    };
    store.run_transaction(apply_both).unwrap();
    let states = Vec::from_iter(store.list_contacts().unwrap().iter().map(|contact| contact.state));
    assert_eq!(states, [ContactState::Active, ContactState::Blocked]);
}

#[test]
fn acknowledgement_of_an_unknown_inbox_reopens_none_from_before_the_contact() {
    let mut phones = Phones::new(1);
    let [alice, mallory] = [(); 2].map(|()| phones.add_member());
    phones.change_inbox(alice).unwrap();
    phones.run(&[alice; 6]);
    let code = phones.invite(mallory, "alice");
    phones.accept(alice, "mallory", &code).unwrap();
    phones.run(&[alice]);
    while phones.read(mallory, 1.0) {}
    let addresses = (0..=u8::MAX).map(|seed| InboxKey::from_bytes([seed; 32]).address());
    let (store, location) =
        (&phones.stores[mallory], Location::new(0, addresses.min_by_key(|address| *address.as_bytes()).unwrap()));
    store.execute("DELETE FROM outbox_items", []).unwrap();
    let chat = store.find_writable_chat("alice").unwrap();
    store.enqueue_contact_item(&chat, ACKNOWLEDGEMENT_KIND, &location.0, None).unwrap();
    assert_eq!(phones.list_inbox_tags(alice).len(), 1);
    phones.flush(mallory);
    phones.run(&[alice]);
    assert_eq!(phones.list_inbox_tags(alice).len(), 1);
}

#[test]
fn code_with_the_key_of_a_published_address_prevents_no_request_to_it() {
    for role in [Role::Invitee, Role::Requester] {
        let mut phones = Phones::new(1);
        let [alice, carol, mallory] = [(); 3].map(|()| phones.add_member());
        let (address, other_address) = (phones.publish(carol), phones.publish(mallory));
        let [code, other_code] =
            [&address, &other_address].map(|text| ContactCode::from_text(ADDRESS_LABEL, text).unwrap());
        let forged_code = ContactCode { public_key: code.public_key, ..other_code };
        phones.stores[alice].use_contact_code("mallory", &forged_code, role, phones.time).unwrap();
        phones.stores[alice].end_contact("mallory", Standing::Blocked).unwrap();
        phones.request(alice, "carol", &address, "hello");
        let result = phones.stores[alice].use_contact_code("other", &code, Role::Requester, phones.time);
        assert!(matches!(result, Err(Error::ContactCodeUsed(name)) if name == "carol"));
        phones.run(&[alice, carol]);
        assert_eq!(phones.stores[carol].list_contact_requests().unwrap()[0].text, b"hello");
    }
}
