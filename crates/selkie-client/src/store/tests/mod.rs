mod clock_steps;
mod deletion;
mod derived_rows;
mod encryption;
mod erasure;
mod message_ids;
mod received;
#[cfg(target_os = "linux")]
mod resources;
mod restore;
mod upgrade;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use rusqlite::Connection;
use selkie_protocol::{Epoch, RejectionCode, Timestamp};
use selkie_rln::{IdentitySecret, Signal};
use selkie_voucher::OwnerKey;

use super::*;
use crate::view::ClockOffset;
use crate::{Invite, Membership, MessageUid, SendState};

const NETWORK_ID: NetworkId = NetworkId([9; 32]);
const EPOCH: Epoch = Epoch(30_000_000);
pub(super) const TIME: Timestamp = Timestamp(EPOCH.0 * 60_000 + 30_000);
const UID: MessageUid = MessageUid([1; 16]);

fn derive_signal(text: &str) -> Signal {
    Signal::derive("test", &[text.as_bytes()])
}

pub(super) fn create_store_with_channel() -> (Store, Channel) {
    let store = Store::open_in_memory(&NETWORK_ID).unwrap();
    store.add_channel("friends", &Invite::from_bytes([2; 32]).with_start_time(TIME), TIME).unwrap();
    let channel = store.find_channel("friends").unwrap();
    (store, channel)
}

pub(super) fn create_delivery(channel: &Channel, epoch: Epoch, text: &str) -> Delivery {
    Delivery { channel_id: channel.id, uid: UID, epoch, payload: text.into() }
}

/// Returns the content of all files in `directory`.
fn read_files(directory: &Path) -> Vec<u8> {
    let contents = directory.read_dir().unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap());
    contents.collect::<Vec<_>>().concat()
}

#[test]
fn message_id_binds_to_one_signal_across_connections_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(directory.path(), &NETWORK_ID).unwrap();
    let (first, second) = (open_store(), open_store());
    assert!(first.bind_message_id(EPOCH, 7, derive_signal("a"), UID).unwrap());
    assert!(!second.bind_message_id(EPOCH, 7, derive_signal("b"), UID).unwrap());
    drop((first, second));

    let restarted = open_store();
    assert!(!restarted.bind_message_id(EPOCH, 7, derive_signal("b"), UID).unwrap());
    assert!(restarted.bind_message_id(EPOCH, 7, derive_signal("a"), UID).unwrap());
    assert!(restarted.bind_message_id(EPOCH.next(), 7, derive_signal("b"), UID).unwrap());
    assert_eq!(restarted.get_quota(TIME).unwrap().remaining, 19);
}

#[test]
fn bindings_are_pruned_only_once_their_epoch_is_closed() {
    let store = Store::open_in_memory(&NETWORK_ID).unwrap();
    assert!(store.bind_message_id(EPOCH, 0, derive_signal("a"), UID).unwrap());
    store.prune(EPOCH.freeze_time(), Duration::from_secs(120)).unwrap();
    assert!(!store.bind_message_id(EPOCH, 0, derive_signal("b"), UID).unwrap());
    store.prune(TIME + Duration::from_secs(600), Duration::from_secs(120)).unwrap();
    assert!(store.load_bindings(EPOCH).unwrap().is_empty());
}

#[test]
fn pruning_keeps_unread_and_pending_messages() {
    let (store, channel) = create_store_with_channel();
    for (text, time) in [("read", EPOCH.start_time()), ("unread", TIME)] {
        store.insert_delivery(&create_delivery(&channel, EPOCH, text), time).unwrap();
    }
    store.mark_read(&store.peek_unread(None).unwrap().unwrap(), true).unwrap();
    store.enqueue_message(MessageUid([5; 16]), &channel.invite, b"pending", TIME + Duration::from_secs(1)).unwrap();
    store.prune(TIME + 2 * HISTORY_RETENTION, Duration::from_secs(120)).unwrap();
    let payloads: Vec<_> =
        store.list_history("friends", None, 10).unwrap().into_iter().map(|entry| entry.payload).collect();
    assert_eq!(payloads, [&b"unread"[..], b"pending"]);
}

#[test]
fn retry_in_another_epoch_is_delivered_once_but_a_reused_uid_hides_nothing() {
    let (store, channel) = create_store_with_channel();
    for (epoch, text) in [(EPOCH, "forged"), (EPOCH, "hello"), (EPOCH.next(), "hello")] {
        store.insert_delivery(&create_delivery(&channel, epoch, text), TIME).unwrap();
    }
    for expected in ["forged", "hello"] {
        let message = store.peek_unread(Some("friends")).unwrap().unwrap();
        assert_eq!(message.payload, expected.as_bytes());
        assert_eq!([(); 2].map(|()| store.mark_read(&message, false).unwrap()), [true, false]);
    }
    store.insert_delivery(&create_delivery(&channel, EPOCH, "hello"), TIME).unwrap();
    assert_eq!(store.peek_unread(None).unwrap(), None);
}

#[test]
fn channel_conflicts_and_bad_names_are_refused() {
    let (store, channel) = create_store_with_channel();
    let other = Invite::from_bytes([3; 32]);
    store.add_channel("friends", &channel.invite, TIME).unwrap();
    assert!(matches!(store.add_channel("friends", &other, TIME), Err(Error::ChannelExists(name)) if name == "friends"));
    let result = store.add_channel("again", &channel.invite, TIME);
    assert!(matches!(result, Err(Error::ChannelJoined(name)) if name == "friends"));
    for name in ["", "escape\u{1b}[2J", &"n".repeat(MAX_CHANNEL_NAME_BYTES + 1)] {
        assert!(matches!(store.add_channel(name, &other, TIME), Err(Error::InvalidChannelName)));
    }
    assert!(matches!(store.peek_unread(Some("nobody")), Err(Error::UnknownChannel(_))));
}

#[test]
fn corrected_clock_moves_the_join_back() {
    let (store, channel) = create_store_with_channel();
    assert_eq!(channel.first_epoch, EPOCH);
    store.save_clock_offset(ClockOffset(-300_000), TIME).unwrap();
    assert_eq!(store.find_channel("friends").unwrap().first_epoch, Epoch(EPOCH.0 - 5));
}

#[test]
fn acceptance_in_a_later_epoch_keeps_the_history_order_and_its_cursors() {
    let (store, channel) = create_store_with_channel();
    let uids = [1, 2].map(|byte| MessageUid([byte; 16]));
    uids.iter().for_each(|&uid| store.enqueue_message(uid, &channel.invite, b"text", TIME).unwrap());
    let cursor = store.list_history("friends", None, 1).unwrap()[0].cursor;
    store.accept_message(uids[0], EPOCH.next(), true).unwrap();
    let list_ids =
        |cursor| Vec::from_iter(store.list_history("friends", cursor, 9).unwrap().iter().map(|entry| entry.id));
    assert_eq!(list_ids(Some(cursor)), uids[..1]);
    assert_eq!(list_ids(None), uids);
}

#[test]
fn message_queued_after_the_clock_was_set_back_is_dated_in_its_epoch() {
    let (store, channel) = create_store_with_channel();
    let (uid, network_time) = (MessageUid([2; 16]), TIME + Duration::from_secs(120));
    store.record_verified_time(TIME).unwrap();
    let queue_time = store.estimate_network_time(network_time - Duration::from_secs(3600)).unwrap();
    store.enqueue_message(uid, &channel.invite, b"own", queue_time).unwrap();
    store.save_clock_offset(ClockOffset(3_600_000), network_time - Duration::from_secs(3600)).unwrap();
    store.accept_message(uid, network_time.epoch(), true).unwrap();
    let time = store.list_history("friends", None, 1).unwrap()[0].time;
    assert_eq!(time.epoch(), network_time.epoch());
}

#[test]
fn full_outbox_refuses_by_name() {
    let (store, channel) = create_store_with_channel();
    let enqueue =
        |index: usize| store.enqueue_message(MessageUid((index as u128).to_le_bytes()), &channel.invite, b"", TIME);
    (0..MAX_PENDING_MESSAGES).for_each(|index| enqueue(index).unwrap());
    assert!(matches!(enqueue(MAX_PENDING_MESSAGES), Err(Error::LimitReached { name: "MAX_PENDING_MESSAGES", .. })));
}

/// Pitfall test (phones): Only the owner can read keys.
#[test]
fn files_are_owner_only() {
    let directory = tempfile::tempdir().unwrap();
    let _store = Store::open(directory.path(), &NETWORK_ID).unwrap();
    let entries = fs::read_dir(directory.path()).unwrap();
    let modes: Vec<_> = entries.map(|entry| entry.unwrap().metadata().unwrap().permissions().mode() & 0o777).collect();
    assert_eq!(modes, [0o600; 4], "the database, its journal, the key file and the marker");
}

#[test]
fn another_network_or_a_newer_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), &NETWORK_ID).unwrap();
    assert!(matches!(Store::open(directory.path(), &NetworkId([8; 32])), Err(Error::WrongNetwork)));
    store.execute_batch("PRAGMA user_version = 99").unwrap();
    assert!(matches!(
        Store::open(directory.path(), &NETWORK_ID),
        Err(Error::UnsupportedStoreVersion { version: 99, .. })
    ));
}

#[test]
fn version_1_fixture_is_readable() {
    check_fixture(include_str!("../../../tests/fixtures/store-v1.sql"), false);
}

#[test]
fn version_2_fixture_is_readable() {
    check_fixture(include_str!("../../../tests/fixtures/store-v2.sql"), true);
}

#[test]
fn databases_of_versions_3_to_6_are_readable() {
    for version in 3..=6 {
        let (dump, migrations) =
            (include_str!("../../../tests/fixtures/store-v2.sql"), &schema::MIGRATIONS[1..version - 1]);
        check_fixture(&format!("{dump}; {} PRAGMA user_version = {version}", migrations.concat()), true);
    }
}

#[test]
fn pending_message_of_a_copied_home_keeps_its_time_in_the_migration() {
    let dump = include_str!("../../../tests/fixtures/store-v2.sql");
    // Earlier releases mark a copy's pending messages in this way.
    check_fixture(&format!("{dump}; UPDATE outbox SET epoch = 0 WHERE is_pending"), true);
}

fn check_fixture(dump: &str, has_deferred_message: bool) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.sqlite");
    Connection::open(&path).unwrap().execute_batch(dump).unwrap();
    let store = Store::open(directory.path(), &NETWORK_ID).unwrap();

    let member = store.load_registered_member().unwrap();
    assert_eq!(member.identity.secret, IdentitySecret::from_bytes(&[4; 32]).unwrap());
    assert_eq!(member.identity.owner_key.get_public_key(), OwnerKey::from_seed(&[5; 32]).get_public_key());
    assert_eq!(
        (member.get_membership(), member.leaf_index, member.included_height),
        (Membership::Active, 1234, Some(56))
    );
    assert_eq!(store.load_clock_offset().unwrap(), ClockOffset(-1500));
    assert_eq!(store.load_bindings(EPOCH).unwrap(), [(7, *derive_signal("a").as_bytes())]);
    let gaps = store.find_channel("friends").unwrap().list_gaps(Epoch(0)..Epoch(EPOCH.0 + 10));
    assert_eq!(gaps, [EPOCH.0 + 2..EPOCH.0 + 3, EPOCH.0 + 4..EPOCH.0 + 10]);

    let history = store.list_history("friends", None, 10).unwrap();
    let entries: Vec<_> = history.iter().map(|entry| (&entry.payload[..], entry.send_state.clone())).collect();
    let rejected = SendState::Rejected { code: RejectionCode::Slashed, detail: "removed".into() };
    let expected = [
        (&b"accepted"[..], Some(SendState::Accepted { epoch: EPOCH })),
        (b"rejected", Some(rejected)),
        (b"pending", Some(SendState::Pending)),
        (b"received", None),
    ];
    assert_eq!(entries, expected);
    assert!(history.iter().map(|entry| entry.is_deferred).eq([false, false, has_deferred_message, false]));
    store.defer_message(history[2].id).unwrap();
    assert!(Store::open(directory.path(), &NETWORK_ID).unwrap().is_deferred(history[2].id).unwrap());

    let redelivery = create_delivery(&store.find_channel("friends").unwrap(), EPOCH, "received");
    store.insert_delivery(&redelivery, TIME).unwrap();
    assert_eq!(store.count_unread().unwrap(), 1);
}
