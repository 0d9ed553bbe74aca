//! Tests of the channels, the received messages and the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{EPOCH_DURATION, Epoch, Timestamp};

use super::*;
use crate::{CatchUpResult, ExpiredPeriod, Invite, MessageUid};

const EXPIRIES: [Expiry; 2] = [Expiry::Unknown, Expiry::Expired];
const ALL_EPOCHS: std::ops::Range<Epoch> = Epoch(0)..Epoch(u64::MAX);

fn add_channel(store: &Store, name: &str, secret: [u8; 32]) -> Channel {
    store
        .add_channel(name, &Invite::from_bytes(secret).with_date(store.get_current_date(TIME).unwrap()), TIME)
        .unwrap();
    store.find_channel(name).unwrap()
}

/// Adds a received message, and if `is_own` the sent one that it echoes.
fn add_message(store: &Store, channel: &Channel, text: &str, time: Timestamp, is_own: bool) {
    let uid = MessageUid(selkie_protocol::take_prefix(&selkie_protocol::hash_bytes(text.as_bytes())));
    if is_own {
        store.enqueue_message(uid, &channel.invite, text.as_bytes(), time).unwrap();
        store.accept_message(uid, EPOCH, true).unwrap();
    }
    store.insert_delivery(&Delivery { uid, ..create_delivery(channel, EPOCH, text) }, time).unwrap();
}

/// Counts the instructions of SQLite's virtual machine, which unlike time do not depend on the machine.
fn count_instructions<T>(store: &mut Store, run_query: impl FnOnce(&Store) -> Result<T>) -> u64 {
    let counter = Arc::new(AtomicU64::new(0));
    let handler_counter = counter.clone();
    store
        .database
        .connect_mut()
        .progress_handler(1, Some(move || handler_counter.fetch_add(1, Ordering::Relaxed) == u64::MAX))
        .unwrap();
    run_query(store).unwrap();
    counter.load(Ordering::Relaxed)
}

#[test]
fn import_reads_every_epoch_that_the_exporting_app_has_not_read() {
    let (store, mut channel) = create_store_with_channel();
    channel.complete_epochs.insert(EPOCH.0..EPOCH.0 + 5);
    store.save_cursor(&channel).unwrap();
    for (epoch, text) in [(EPOCH, "read"), (EPOCH.next(), "unread")] {
        store.insert_delivery(&create_delivery(&channel, epoch, text), epoch.start_time()).unwrap();
    }
    store.mark_read(&store.peek_unread(None).unwrap().unwrap(), true).unwrap();
    let list_imported_gaps = |exported: &ExportedChannel| {
        let importer = Store::open_in_memory(&NETWORK_ID).unwrap();
        importer.import_channels(std::slice::from_ref(exported), TIME + 100 * EPOCH_DURATION).unwrap();
        importer.find_channel("friends").unwrap().list_gaps(ALL_EPOCHS)
    };
    let exported = store.export_channels().unwrap();
    assert_eq!(list_imported_gaps(&exported[0]), [EPOCH.0 + 1..EPOCH.0 + 2, EPOCH.0 + 5..u64::MAX]);

    let released = crate::identity::Backup::from_code(include_str!("../../../tests/fixtures/identity-v1.txt")).unwrap();
    assert_eq!(list_imported_gaps(&released.channels[0]).first(), Some(&(0..u64::MAX)));
}

#[test]
fn second_import_skips_no_message_that_only_the_exporting_device_has_read() {
    let (phone, mut channel) = create_store_with_channel();
    let laptop = Store::open_in_memory(&NETWORK_ID).unwrap();
    laptop.import_channels(&phone.export_channels().unwrap(), TIME).unwrap();
    // The code then has a read epoch for the first message, and a read mark for the second.
    channel.complete_epochs.insert(EPOCH.0..EPOCH.0 + 1);
    phone.save_cursor(&channel).unwrap();
    let messages = [(EPOCH, "first"), (EPOCH.next(), "second")];
    for (epoch, text) in messages {
        phone.insert_delivery(&create_delivery(&channel, epoch, text), TIME).unwrap();
        phone.mark_read(&phone.peek_unread(None).unwrap().unwrap(), true).unwrap();
    }
    laptop.import_channels(&phone.export_channels().unwrap(), TIME).unwrap();

    let channel = laptop.find_channel("friends").unwrap();
    for (epoch, text) in messages {
        laptop.insert_delivery(&create_delivery(&channel, epoch, text), TIME).unwrap();
    }
    assert_eq!((channel.complete_epochs.len(), laptop.count_unread().unwrap()), (0, 2));
}

#[test]
fn expired_gaps_are_listed_until_dismissed_and_hold_no_cursor_back() {
    let (store, network) = (Store::open_in_memory(&NETWORK_ID).unwrap(), TestNetwork::new(5).network);
    // The channel reads from this time on, and a fast clock could have dated its creation.
    store.record_verified_time(TIME - 50 * EPOCH_DURATION).unwrap();
    let mut channel = add_channel(&store, "friends", [2; 32]);
    channel.complete_epochs.insert(EPOCH.0 + 2..EPOCH.0 + 5);
    store.save_cursor(&channel).unwrap();
    store.record_verified_time(TIME + network.parameters().retention() + 9 * EPOCH_DURATION).unwrap();

    let periods = [EPOCH.0 - 50..EPOCH.0, EPOCH.0..EPOCH.0 + 2, EPOCH.0 + 5..EPOCH.0 + 9]
        .map(|epochs| ExpiredPeriod { channel: "friends".into(), epochs: Epoch(epochs.start)..Epoch(epochs.end) });
    let list_periods = || EXPIRIES.map(|expiry| store.list_expired(&network, Some("friends"), expiry).unwrap());
    assert_eq!(list_periods(), [&periods[..1], &periods[1..]]);
    assert_eq!(store.find_first_incomplete_epoch(&network).unwrap(), Some(Epoch(EPOCH.0 + 9)));
    store.dismiss_expired(&network, &periods[1]).unwrap();
    assert_eq!(list_periods(), [&[], &periods[2..]]);
    let channels = store.load_channels().unwrap();
    assert_eq!(EXPIRIES.map(|expiry| store.count_expired(&network, &channels, expiry).unwrap()), [50, 6]);
}

#[test]
fn dismissal_of_an_uncertain_period_hides_no_earlier_epoch_that_expires_later() {
    let ((store, mut channel), network) = (create_store_with_channel(), TestNetwork::new(5).network);
    let epochs = EPOCH.0 + 2..EPOCH.0 + 5;
    channel.complete_epochs.insert(epochs.clone());
    store.save_cursor(&channel).unwrap();
    store.update_uncertain_epochs(channel.id, |uncertain_epochs| uncertain_epochs.insert(epochs)).unwrap();
    assert_eq!(store.record_unreadable_epochs(&network, TIME).unwrap(), Some(CatchUpResult::Unknown));
    let period = store.list_expired(&network, None, Expiry::Unknown).unwrap().remove(0);
    (0..2).for_each(|_| store.dismiss_expired(&network, &period).unwrap());
    assert_eq!(store.record_unreadable_epochs(&network, TIME).unwrap(), None);
    store.record_verified_time(TIME + network.parameters().retention() + EPOCH_DURATION).unwrap();
    assert_eq!(store.list_expired(&network, None, Expiry::Expired).unwrap()[0].epochs, EPOCH..EPOCH.next());
}

#[test]
fn pages_of_any_size_make_up_the_history() {
    let (store, channel) = create_store_with_channel();
    for index in 0..40 {
        add_message(&store, &channel, &index.to_string(), Timestamp(TIME.0 + index / 7), index % 3 == 0);
    }
    let history = store.list_history("friends", None, usize::MAX).unwrap();
    assert!(history.len() == 40 && history.is_sorted_by_key(|entry| entry.time));
    assert_eq!(store.list_history("friends", None, 0).unwrap(), []);
    for limit in 1..10 {
        let mut cursor = None;
        for expected in history.rchunks(limit).chain([&[][..]]) {
            assert_eq!(store.list_history("friends", cursor, limit).unwrap(), expected, "limit = {limit}");
            cursor = expected.first().map(|entry| entry.cursor);
        }
    }
}

/// Returns a store in which the channel `theirs` and the channel `ours` have `message_count` messages each.
fn fill_store(store: Store, message_count: u64) -> Store {
    let [theirs, ours, _] =
        [("theirs", 2), ("ours", 3), ("quiet", 4)].map(|(name, key)| add_channel(&store, name, [key; 32]));
    let add_messages = |index| {
        add_message(&store, &theirs, &format!("theirs {index:100}"), TIME, false);
        add_message(&store, &ours, &format!("ours {index:100}"), Timestamp(TIME.0 + index), true);
        Ok(())
    };
    store.run_transaction(|| (0..message_count).try_for_each(add_messages)).unwrap();
    store
}

#[test]
fn history_and_delivery_cost_the_same_among_any_number_of_messages() {
    let [small, large] = [300, 3000].map(|message_count| {
        let mut store = fill_store(Store::open_in_memory(&NETWORK_ID).unwrap(), message_count);
        ["theirs", "ours", "quiet"].map(|name| {
            let cursor = store.list_history(name, None, usize::MAX).unwrap().get(100).map(|entry| entry.cursor);
            [
                count_instructions(&mut store, |store| store.list_history(name, None, 50)),
                count_instructions(&mut store, |store| store.list_history(name, cursor, 50)),
                count_instructions(&mut store, |store| store.peek_unread(Some(name))),
            ]
        })
    });
    assert!(small[0][0] > 50);
    assert_eq!(small, large);
}

#[test]
#[ignore = "a measurement for docs/client.md"]
fn measure_a_million_messages() {
    let directory = tempfile::tempdir().unwrap();
    let store = fill_store(Store::open(directory.path(), &NETWORK_ID).unwrap(), 500_000);
    let print_duration = |name: &str, run_query: &dyn Fn() -> Result<()>| {
        let start_time = std::time::Instant::now();
        run_query().unwrap();
        println!("{name}: {:?}", start_time.elapsed());
    };
    print_duration("history of received messages", &|| store.list_history("theirs", None, 50).map(drop));
    print_duration("history of sent messages", &|| store.list_history("ours", None, 50).map(drop));
    print_duration("peek in another channel", &|| store.peek_unread(Some("quiet")).map(drop));
    print_duration("unread count", &|| store.count_unread().map(drop));
    print_duration("pruning", &|| store.prune(TIME, EPOCH_DURATION));
    print_duration("leaving", &|| store.remove_channel("quiet"));
}

#[test]
fn history_is_in_epoch_order_after_a_catch_up_of_the_newest_epoch_first() {
    let (store, channel) = create_store_with_channel();
    for offset in (0..4).rev() {
        let delivery = create_delivery(&channel, Epoch(EPOCH.0 + offset), &offset.to_string());
        store.insert_delivery(&delivery, delivery.epoch.start_time()).unwrap();
    }
    let history = store.list_history("friends", None, 3).unwrap();
    assert!(history.iter().map(|entry| &entry.payload).eq([b"1", b"2", b"3"]));
    assert!(history.iter().map(|entry| entry.time.epoch().0 - EPOCH.0).eq(1..4));
}

#[test]
fn repeat_of_a_pruned_message_is_not_delivered_again() {
    let (store, channel) = create_store_with_channel();
    store.insert_delivery(&create_delivery(&channel, EPOCH, "hello"), TIME).unwrap();
    store.mark_read(&store.peek_unread(None).unwrap().unwrap(), true).unwrap();
    let repeat_time = TIME + 2 * HISTORY_RETENTION;
    store.prune(repeat_time, EPOCH_DURATION).unwrap();
    assert_eq!(store.list_history("friends", None, 10).unwrap(), []);
    for text in ["hello", "new"] {
        store.insert_delivery(&create_delivery(&channel, repeat_time.epoch(), text), repeat_time).unwrap();
    }
    assert_eq!(store.count_unread().unwrap(), 1);
}

#[test]
fn sent_message_is_retained_from_its_acceptance_on() {
    let (store, channel) = create_store_with_channel();
    let (uid, acceptance_time) = (MessageUid([7; 16]), TIME + 2 * HISTORY_RETENTION);
    store.enqueue_message(uid, &channel.invite, b"text", TIME).unwrap();
    store.accept_message(uid, acceptance_time.epoch(), true).unwrap();
    store.prune(acceptance_time, EPOCH_DURATION).unwrap();
    assert!(store.get_send_state(uid).is_ok());
    store.prune(acceptance_time + 2 * HISTORY_RETENTION, EPOCH_DURATION).unwrap();
    assert!(matches!(store.get_send_state(uid), Err(Error::UnknownMessage)));
}

#[test]
fn sent_messages_stay_in_order_when_the_clock_jumps() {
    let (store, channel) = create_store_with_channel();
    let times = [TIME, TIME - HISTORY_RETENTION, TIME + HISTORY_RETENTION, TIME, TIME + HISTORY_RETENTION];
    for (index, time) in (0..).zip(times) {
        store.enqueue_message(MessageUid([index; 16]), &channel.invite, &[index], time).unwrap();
        if index == 2 {
            store.correct_send_times(TIME).unwrap();
        }
    }
    store.correct_send_times(TIME).unwrap();
    let history = store.list_history("friends", None, 10).unwrap();
    assert!(history.iter().map(|entry| entry.payload[0]).eq(0..5));
    assert!(history.iter().all(|entry| entry.time.epoch() == TIME.epoch()));
}

/// Whatever the inviter's clock says, every epoch since the channel's true start is reported once it has expired unread.
#[test]
fn invite_from_a_fast_clock_hides_no_expired_or_lost_epoch() {
    let (network, hour) = (TestNetwork::new(5).network, 60 * EPOCH_DURATION);
    let (zero, retention) = (std::time::Duration::ZERO, network.parameters().retention());
    let delays = [zero, hour, 2 * hour, retention, 2 * retention, 52 * retention];
    for (clock_error, join_delay) in delays.into_iter().flat_map(|error| delays.map(|delay| (error, delay))) {
        for is_verified in [false, true] {
            let [inviter, joiner] = [(); 2].map(|()| Store::open_in_memory(&NETWORK_ID).unwrap());
            is_verified.then(|| inviter.record_verified_time(TIME).unwrap());
            let invite = Invite::from_bytes([2; 32]).with_date(inviter.get_current_date(TIME + clock_error).unwrap());
            inviter.add_channel("friends", &invite, TIME + clock_error).unwrap();
            joiner.add_channel("friends", &invite, TIME + join_delay).unwrap();
            for store in [inviter, joiner] {
                let context = format!("clock_error = {clock_error:?}, join_delay = {join_delay:?}, {is_verified}");
                store.correct_future_dates((TIME + join_delay).epoch()).unwrap();
                let mut channel = store.find_channel("friends").unwrap();
                channel.lost_epochs.insert(EPOCH.0..EPOCH.0 + 1);
                store.save_cursor(&channel).unwrap();
                assert_eq!(store.count_lost(&network).unwrap(), 1, "{context}");
                store.record_verified_time(TIME + retention + EPOCH_DURATION).unwrap();
                let lists = EXPIRIES.map(|expiry| store.list_expired(&network, None, expiry).unwrap());
                let is_listed = lists.map(|periods| periods.iter().any(|period| period.epochs.contains(&EPOCH)));
                let is_unknown = clock_error > zero && join_delay > zero;
                assert_eq!(is_listed, [is_unknown, !is_unknown], "{context}");
            }
        }
    }
}

#[test]
fn new_channel_of_a_home_that_was_long_offline_has_an_unknown_period_and_no_expired_one() {
    let (store, network) = (Store::open_in_memory(&NETWORK_ID).unwrap(), TestNetwork::new(5).network);
    let now = TIME + 3 * network.parameters().retention();
    store.record_verified_time(TIME).unwrap();
    let invite = Invite::from_bytes([2; 32]).with_date(store.get_current_date(now).unwrap());
    store.add_channel("friends", &invite, now).unwrap();
    store.record_verified_time(now).unwrap();
    let [unknown, expired] = EXPIRIES.map(|expiry| store.list_expired(&network, None, expiry).unwrap());
    assert_eq!((unknown.len(), expired), (1, Vec::new()));
    assert_eq!(store.record_unreadable_epochs(&network, now).unwrap(), Some(CatchUpResult::Unknown));
    store.dismiss_expired(&network, &unknown[0]).unwrap();
    assert_eq!(store.record_unreadable_epochs(&network, now).unwrap(), None);
}

#[test]
fn epochs_that_an_earlier_release_has_completed_count_as_imported() {
    let (store, mut channel) = create_store_with_channel();
    channel.complete_epochs.insert(EPOCH.0..EPOCH.0 + 5);
    store.save_cursor(&channel).unwrap();
    store.raise_rollback_counts(std::iter::empty()).unwrap();
    channel.complete_epochs.insert(EPOCH.0 + 5..EPOCH.0 + 7);
    store.save_cursor(&channel).unwrap();
    // The home has the messages of its own code.
    store.import_channels(&store.export_channels().unwrap(), TIME).unwrap();
    let counts = store.load_rollback_counts().unwrap();
    assert!((EPOCH.0..EPOCH.0 + 7).filter(|&epoch| counts.is_imported(epoch)).eq(EPOCH.0..EPOCH.0 + 5));
}
