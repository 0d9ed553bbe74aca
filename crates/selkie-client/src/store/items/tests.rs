use std::time::Duration;

use selkie_protocol::push::{DeviceSecret, GatewayId, Handle};
use selkie_protocol::{InboxKey, Rejection, wire};

use super::*;
use crate::device_state::DeviceState;
use crate::store::Member;
use crate::store::tests::{TIME, create_store_with_channel};
use crate::{EstablishedContact, Identity, MAX_PENDING_MESSAGES, PushState, SendState};

#[test]
fn replaced_item_is_not_sent_and_silent_message_is_not_in_the_history() {
    let (store, channel) = create_store_with_channel();
    store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0)).unwrap();
    let [_, uid] = [b"old", b"new"].map(|content| {
        let item = NewItem { kind: ItemKind(200), content, due_time: TIME, replacement_key: Some(b"key") };
        store.enqueue_item(&channel.invite, item, [0; 16]).unwrap()
    });
    store.enqueue_silent_message(TIME).unwrap();
    let pending = store.load_pending();
    assert_eq!(pending[0].content.items, [Item { kind: ItemKind(200), uid, content: b"new".into() }]);
    assert_eq!(store.get_send_state(uid).unwrap(), SendState::Pending);
    assert_eq!(store.list_history("friends", None, 9).unwrap(), []);
}

#[test]
fn full_outbox_still_takes_a_silent_message() {
    let (store, channel) = create_store_with_channel();
    store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0)).unwrap();
    for index in 0..MAX_PENDING_MESSAGES as u128 {
        store.enqueue_message(MessageUid(index.to_le_bytes()), &channel.invite, b"", TIME).unwrap();
    }
    let item = NewItem { kind: ItemKind(200), content: b"", due_time: TIME, replacement_key: None };
    store.enqueue_item(&channel.invite, item, [1; 16]).unwrap();
    store.enqueue_silent_message(TIME).unwrap();
    assert_eq!(store.find_item_due_time().unwrap(), None);
}

const TEXT: &[u8] = b"private text";
const UID: MessageUid = MessageUid([7; 16]);

/// Returns a member with the contact bob and another device.
fn create_linked_store() -> Store {
    let (store, _) = create_store_with_channel();
    store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 0)).unwrap();
    store.link_devices(TIME).unwrap();
    store.adopt_inbox(&InboxKey::from_bytes([1; 32]), TIME).unwrap();
    let address = InboxKey::from_bytes([2; 32]).address();
    let contact = EstablishedContact { name: "bob".into(), pair_secret: [3; 32], is_inviter: true, address };
    store.adopt_contacts([contact].into_iter(), TIME).unwrap();
    store
}

/// Like [`create_linked_store`], with an accepted text to bob whose copy waits, or `is_packed` into a message.
fn create_store_with_copy(is_packed: bool) -> Store {
    let store = create_linked_store();
    store.enqueue_message(UID, &store.find_writable_chat("bob").unwrap(), TEXT, TIME).unwrap();
    store.accept_message(UID, TIME.epoch(), true).unwrap();
    if is_packed {
        store.enqueue_library_message(TIME).unwrap();
    }
    store
}

/// Has the network accept what the library sends at `time`, and returns those items.
fn send_library_items(store: &Store, time: Timestamp) -> Vec<Item> {
    let mut items = Vec::new();
    loop {
        store.enqueue_library_message(time).unwrap();
        let Some(message) = store.load_pending().pop() else { return items };
        store.accept_message(message.uid, time.epoch(), true).unwrap();
        items.extend(message.content.items);
    }
}

fn count_sent_copies(store: &Store) -> usize {
    send_library_items(store, TIME)
        .iter()
        .filter(|item| item.kind == COPY_KIND && item.content.windows(TEXT.len()).any(|part| part == TEXT))
        .count()
}

#[test]
fn copy_of_a_deleted_text_leaves_the_database_and_is_still_sent() {
    for is_packed in [false, true] {
        let store = create_store_with_copy(is_packed);
        assert!(store.delete_message("bob", UID).unwrap());
        let sql = "SELECT count(*) FROM outbox_items WHERE instr(content, ?)";
        assert_eq!(store.query_value::<u64>(sql, [TEXT]).unwrap(), 0);
        assert_eq!(count_sent_copies(&store), 1, "is_packed: {is_packed}");
    }
}

#[test]
fn copy_of_a_deleted_text_survives_a_restart_in_a_form_that_only_the_other_device_reads() {
    let network = selkie_protocol::testing::TestNetwork::new(5).network;
    for (is_packed, text) in
        [(false, TEXT.to_vec()), (true, TEXT.to_vec()), (true, vec![7; selkie_protocol::MAX_PAYLOAD_BYTES])]
    {
        let (mut store, (laptop, _)) = (create_linked_store(), create_store_with_channel());
        laptop.save_member(&store.load_registered_member().unwrap()).unwrap();
        laptop.import_contacts(&store.export_contacts(&network, TIME).unwrap(), TIME).unwrap();
        send_library_items(&store, TIME);
        store.enqueue_message(UID, &store.find_writable_chat("bob").unwrap(), &text, TIME).unwrap();
        store.accept_message(UID, TIME.epoch(), true).unwrap();
        if is_packed {
            store.enqueue_silent_message(TIME).unwrap();
        }
        assert!(store.delete_message("bob", UID).unwrap());
        store.item_state = Default::default();
        for item in send_library_items(&store, TIME).into_iter().filter(|item| item.kind == COPY_KIND) {
            assert!(!item.content.windows(TEXT.len()).any(|part| part == &text[..TEXT.len()]));
            for device in [&store, &laptop] {
                let channel_id = device.find_device_channel().unwrap().unwrap().id;
                let received = ReceivedItem { channel_id, epoch: TIME.epoch(), time: TIME, item: item.clone() };
                device.apply_item(&received, TIME).unwrap();
            }
            let is_readable = |device: &Store| device.decrypt_sealed_copy(&item.content).unwrap().is_some();
            assert_eq!([&store, &laptop].map(is_readable), [false, true]);
        }
        let list_texts =
            |device: &Store| device.query_rows("SELECT payload FROM received", [], |row| row.get::<_, Vec<u8>>(0));
        assert!([&store, &laptop].map(|device| list_texts(device).unwrap()) == [vec![], vec![text]]);
    }
}

#[test]
#[should_panic(expected = "known issue: the copy ends with the process")]
fn known_issue_copy_of_a_deleted_text_for_a_device_without_a_key_survives_a_restart() {
    let mut store = create_store_with_copy(false);
    assert!(store.delete_message("bob", UID).unwrap());
    store.item_state = Default::default();
    assert_eq!(count_sent_copies(&store), 1, "known issue: the copy ends with the process");
}

/// Texts overtake the pending update, which has no deadline.
#[test]
fn overdue_copy_does_not_wait_for_a_pending_update() {
    let store = create_linked_store();
    send_library_items(&store, TIME);
    let time = TIME.epoch().end_time();
    store.share_stop(MessageUid([9; 16])).unwrap();
    store.enqueue_library_message(time).unwrap();
    assert_eq!(store.load_pending().len(), 1);
    store.enqueue_message(UID, &store.find_writable_chat("bob").unwrap(), TEXT, time).unwrap();
    store.accept_message(UID, time.epoch(), true).unwrap();
    let next_time = time.epoch().end_time();
    let plan = store.plan_library_message(next_time).unwrap();
    assert!(plan.is_some_and(|plan| plan.is_urgent() && plan.send_time <= next_time));
    for _ in 0..2 {
        store.enqueue_library_message(next_time).unwrap();
        let pending = store.load_pending();
        let has_copy = pending.iter().flat_map(|message| &message.content.items).any(|item| item.kind == COPY_KIND);
        assert_eq!((pending.len(), has_copy), (2, true));
    }
}

#[test]
fn copy_that_a_withdrawal_has_stopped_leaves_after_the_refund() {
    let store = create_store_with_copy(true);
    store.abandon_pending(&Rejection::malformed("removed"), false).unwrap();
    let successor = store.load_registered_member().unwrap().identity.derive_successor();
    store.save_member(&Member::new(successor, DeviceState::Active, 0)).unwrap();
    assert_eq!(count_sent_copies(&store), 1);
}

#[test]
fn quiet_chats_get_a_new_push_record_before_the_last_one_expires() {
    let (store, day) = (create_linked_store(), Duration::from_hours(24));
    store.reset_push_device(GatewayId(7), &DeviceSecret::generate(&mut rand::rng()), &[4; 32]).unwrap();
    store.save_push_state(PushState::Enabled, &wire::PushEndpoint::default()).unwrap();
    store.adopt_push_handle(Handle([5; 16]), TIME).unwrap();
    let sql = "SELECT count(*) FROM outbox_items JOIN channels ON secret = channel_secret
               WHERE name = 'bob' AND outbox_items.kind = ? AND accepted_epoch IS NOT NULL";
    let record_counts = Vec::from_iter((0..=180).map(|day_count| {
        store.share_push_address(TIME + day_count * day, 7 * day).unwrap();
        send_library_items(&store, TIME + day_count * day);
        store.query_value::<u64>(sql, [RECORD_KIND.0]).unwrap()
    }));
    assert!(record_counts.windows(90).all(|counts| counts[0] < counts[89]), "{record_counts:?}");
}
