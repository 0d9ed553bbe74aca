//! Tests of the send times and the lifetimes of messages while the phone's clock is wrong.

use super::*;
use crate::{SendOptions, StopReason};

const SECOND: Duration = Duration::from_secs(1);

fn enqueue_with_lifetime(store: &Store, channel: &Channel, lifetime_s: u32, now: Timestamp) {
    let options = SendOptions { lifetime: Some(lifetime_s * SECOND), ..Default::default() };
    let time = store.estimate_network_time(now).unwrap();
    store.insert_outgoing(UID, &channel.invite, Some(b"text"), options.to_terms(now).unwrap(), time).unwrap();
}

#[test]
fn message_that_was_stopped_under_a_fast_clock_dates_no_later_one() {
    for (is_expired, has_left) in [(false, false), (true, false), (true, true)] {
        let ((store, channel), fast_time) = (create_store_with_channel(), TIME + 86_400 * SECOND);
        enqueue_with_lifetime(&store, &channel, 1, fast_time);
        // A restored backup has this mark on each pending message.
        store.execute("UPDATE outbox SET has_left = ?", [has_left]).unwrap();
        if is_expired {
            store.expire_messages(fast_time + SECOND).unwrap();
        } else {
            store.cancel_message(UID).unwrap();
        }
        store.correct_send_times(TIME).unwrap();
        store.enqueue_message(MessageUid([2; 16]), &channel.invite, b"next", TIME + SECOND).unwrap();
        let last = store.list_history("friends", None, 9).unwrap().pop().unwrap();
        assert_eq!((&last.payload[..], last.time), (&b"next"[..], TIME + SECOND));
    }
}

#[test]
fn lifetime_is_the_same_whether_the_clock_steps_before_or_after_the_call() {
    for (skew_ms, is_step_first) in [(600_000, false), (-600_000, false), (600_000, true), (-600_000, true)] {
        for (lifetime_s, expected) in [(5, Some(StopReason::Expired)), (300, None)] {
            let ((store, channel), now) = (create_store_with_channel(), TIME + 20 * SECOND);
            let skewed_time = Timestamp(TIME.0.strict_add_signed(skew_ms));
            store.save_clock_offset(ClockOffset(-skew_ms), skewed_time).unwrap();
            enqueue_with_lifetime(&store, &channel, lifetime_s, if is_step_first { TIME } else { skewed_time });
            store.save_clock_offset(ClockOffset(0), now).unwrap();
            store.expire_messages(now).unwrap();
            assert_eq!(store.get_stop_reason(UID).unwrap(), expected, "{skew_ms}, {is_step_first}, {lifetime_s}");
        }
    }
}

#[test]
fn accepted_text_is_repeated_after_its_lifetime() {
    let ((store, mut channel), now) = (create_store_with_channel(), TIME + 20 * SECOND);
    enqueue_with_lifetime(&store, &channel, 5, TIME);
    store.accept_message(UID, EPOCH, true).unwrap();
    store.insert_rotation(&mut channel, EPOCH, &Invite::from_bytes([3; 32]).with_first_epoch(EPOCH)).unwrap();
    store.expire_messages(now).unwrap();
    assert_eq!(store.get_send_state(UID).unwrap(), SendState::Pending);
}

/// Saves `text`, which its sender has dated `send_time`, at the network time `receipt_time`.
fn receive_text(store: &Store, channel: &Channel, text: &str, send_time: Timestamp, receipt_time: Timestamp) {
    store.record_receipt_time(receipt_time).unwrap();
    store.insert_delivery(&create_delivery(channel, send_time.epoch(), text), send_time).unwrap();
}

/// Queues a text at the network time `time`, connects, and returns the text's time.
fn send_reply(store: &Store, channel: &Channel, time: Timestamp) -> Timestamp {
    store.enqueue_message(MessageUid([2; 16]), &channel.invite, b"reply", time).unwrap();
    store.correct_send_times(time).unwrap();
    store.load_pending()[0].content.stamp.unwrap().time
}

#[test]
fn reply_follows_a_text_that_was_received_before_the_network_time_stepped_back() {
    let ((store, channel), slow_time) = (create_store_with_channel(), TIME - 30 * SECOND);
    receive_text(&store, &channel, "question", TIME, TIME);
    receive_text(&store, &channel, "other", slow_time, slow_time);
    assert_eq!(send_reply(&store, &channel, slow_time + SECOND), TIME + SECOND / 1000);
}

#[test]
fn false_network_time_lets_no_text_move_a_reply_an_epoch_after_the_next_receipt() {
    let ((store, channel), time) = (create_store_with_channel(), TIME + 60 * SECOND);
    store.record_receipt_time(TIME + 86_400 * SECOND).unwrap();
    store.record_receipt_time(TIME).unwrap();
    receive_text(&store, &channel, "pinned", time + 6 * SECOND, time);
    assert_eq!(send_reply(&store, &channel, time), time);
}

#[test]
#[should_panic(expected = "known issue: the reply sorts before its question")]
fn known_issue_reply_precedes_a_text_that_arrives_after_the_network_time_stepped_back() {
    let ((store, channel), slow_time) = (create_store_with_channel(), TIME - 30 * SECOND);
    receive_text(&store, &channel, "question", TIME, slow_time);
    assert!(
        send_reply(&store, &channel, slow_time + SECOND) > TIME,
        "known issue: the reply sorts before its question"
    );
}
