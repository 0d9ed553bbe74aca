//! Tests that a uid, which any writer can reuse, does not make two messages the same.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn list_texts(store: &Store, name: &str) -> Vec<(String, bool, Timestamp)> {
    let entries = store.list_history(name, None, 9).unwrap().into_iter();
    entries.map(|entry| (String::from_utf8(entry.payload).unwrap(), entry.send_state.is_some(), entry.time)).collect()
}

/// Returns a home whose text [`UID`] in `friends` is accepted, and has no echo yet.
fn create_author(keeps_history: bool) -> (Store, Channel) {
    let (store, channel) = create_store_with_channel();
    store.enqueue_message(UID, &channel.invite, b"text", TIME).unwrap();
    store.accept_message(UID, EPOCH, keeps_history).unwrap();
    (store, channel)
}

fn get_next_send_time(store: &Store, channel: &Channel, time: Timestamp) -> Timestamp {
    store.enqueue_message(MessageUid([2; 16]), &channel.invite, b"next", time).unwrap();
    store.load_pending()[0].content.stamp.unwrap().time
}

#[test]
fn replay_in_another_chat_is_foreign_and_changes_no_time() {
    for replay_time in [EPOCH.close_time(), TIME - HISTORY_RETENTION] {
        let (store, channel) = create_author(true);
        store.add_channel("other", &Invite::from_bytes([3; 32]), TIME).unwrap();
        let replay = create_delivery(&store.find_channel("other").unwrap(), EPOCH, "text");
        store.insert_delivery(&replay, replay_time).unwrap();
        assert_eq!(list_texts(&store, "friends"), [("text".into(), true, TIME)]);
        assert_eq!(list_texts(&store, "other"), [("text".into(), false, replay_time)]);
        assert_eq!(get_next_send_time(&store, &channel, TIME + SECOND), TIME + SECOND);
    }
}

#[test]
fn replay_that_precedes_the_echo_does_not_date_the_next_text_of_the_author() {
    let (store, channel) = create_author(true);
    store.insert_delivery(&create_delivery(&channel, EPOCH.next(), "text"), EPOCH.next().close_time()).unwrap();
    let time = EPOCH.next().start_time();
    assert_eq!(get_next_send_time(&store, &channel, time), time);
}

#[test]
fn other_text_with_the_uid_of_an_erased_one_is_foreign() {
    let (store, channel) = create_author(false);
    for (text, is_own) in [("forged", false), ("", false), ("text", true)] {
        store.insert_delivery(&create_delivery(&channel, EPOCH, text), TIME).unwrap();
        let message = store.peek_unread(None).unwrap().unwrap();
        assert_eq!((&message.payload[..], message.is_own), (text.as_bytes(), is_own));
        store.mark_read(&message, false).unwrap();
    }
}

#[test]
fn deletion_by_a_reused_uid_needs_a_sort_key() {
    for (is_own, index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (store, channel) = if is_own { create_author(true) } else { create_store_with_channel() };
        store.insert_delivery(&create_delivery(&channel, EPOCH, "text"), TIME).unwrap();
        store.insert_delivery(&create_delivery(&channel, EPOCH, "spam"), TIME - SECOND).unwrap();
        let error = store.delete_message("friends", UID).unwrap_err();
        assert!(error.to_string().contains("2 messages"), "{error}");
        let mut entries = store.list_history("friends", None, 9).unwrap();
        let sort_key = entries.remove(index).sort_key.to_string().parse().ok();
        assert_eq!([(); 2].map(|()| store.delete_matching_message("friends", UID, sort_key).unwrap()), [true, false]);
        assert_eq!((store.list_history("friends", None, 9).unwrap(), store.count_unread().unwrap()), (entries, 1));
    }
}
