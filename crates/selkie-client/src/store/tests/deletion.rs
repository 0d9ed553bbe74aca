//! Tests of what a deletion does to the delivery and the sending of a message.

use super::*;
use crate::SendState;

#[test]
fn deleted_message_is_not_delivered_again() {
    let (store, channel) = create_store_with_channel();
    let delivery = create_delivery(&channel, EPOCH, "text");
    store.insert_delivery(&delivery, TIME).unwrap();
    store.add_channel("other", &Invite::from_bytes([3; 32]), TIME).unwrap();
    assert!(!store.delete_message("other", UID).unwrap());
    assert!(store.delete_message("friends", UID).unwrap());
    store.insert_delivery(&delivery, TIME).unwrap();
    assert_eq!((store.count_unread().unwrap(), store.list_history("friends", None, 9).unwrap().len()), (0, 0));
}

#[test]
fn deleting_a_pending_message_stops_it_and_drops_a_late_echo() {
    for has_left in [false, true] {
        let (store, channel) = create_store_with_channel();
        store.enqueue_message(UID, &channel.invite, b"text", TIME).unwrap();
        if has_left {
            assert!(store.record_share(&store.load_pending()[0], TIME.epoch()).unwrap());
        }
        assert!(store.delete_message("friends", UID).unwrap());
        store.insert_delivery(&create_delivery(&channel, EPOCH, "text"), TIME).unwrap();
        assert_eq!((store.count_pending().unwrap(), store.list_history("friends", None, 9).unwrap().len()), (0, 0));
        assert_eq!(store.get_send_state(UID).unwrap() == SendState::Unconfirmed, has_left);
    }
}

#[test]
fn longer_retention_outlasts_the_default() {
    for (retention, expected_count) in [(3 * HISTORY_RETENTION, 0), (UNLIMITED_RETENTION, 2)] {
        let (store, channel) = create_store_with_channel();
        store.save_history_retention(retention).unwrap();
        store.enqueue_message(MessageUid([9; 16]), &channel.invite, b"sent", TIME).unwrap();
        store.accept_message(MessageUid([9; 16]), EPOCH, true).unwrap();
        store.insert_delivery(&create_delivery(&channel, EPOCH, "received"), TIME).unwrap();
        store.mark_read(&store.peek_unread(None).unwrap().unwrap(), true).unwrap();
        let counts = [2, 4].map(|factor| {
            store.prune(TIME + factor * HISTORY_RETENTION, Duration::ZERO).unwrap();
            store.list_history("friends", None, 9).unwrap().len()
        });
        assert_eq!(counts, [2, expected_count]);
    }
}
