//! Rollbacks of a whole file system, which restore the stamp together with the database.

use std::time::{Duration, SystemTime};

use selkie_protocol::MESSAGE_LIMIT;
use selkie_rln::Signal;

use super::Store;
use super::tests::{EPOCH, NETWORK_ID, TIME};
use crate::MessageUid;

/// Binds an id, rolls the database and its stamp back, and returns whether the id can be bound to another signal.
fn can_bind_after_rollback() -> bool {
    let directory = tempfile::tempdir().unwrap();
    let [path, snapshot] = ["client.sqlite", "snapshot"].map(|name| directory.path().join(name));
    let open_store = || Store::open(&path, &NETWORK_ID).unwrap();
    let can_bind = |store: &Store, text: &[u8]| {
        store.bind_message_id(EPOCH, 7, Signal::derive("test", &[text]), MessageUid([1; 16])).unwrap()
    };
    drop(open_store());
    std::fs::copy(&path, &snapshot).unwrap();
    let store = open_store();
    assert!(can_bind(&store, b"a"));
    let stamp = store.stamp.as_ref().unwrap().read_stamp().unwrap();
    drop(store);
    assert!(!open_store().needs_takeover().unwrap());

    std::fs::rename(&snapshot, &path).unwrap();
    rusqlite::Connection::open(&path).unwrap().execute("UPDATE device SET file_id = ?", [stamp]).unwrap();
    can_bind(&open_store(), b"b")
}

#[test]
fn rollback_that_keeps_the_stamp_valid_is_detected() {
    assert!(!can_bind_after_rollback());
}

#[test]
#[should_panic(expected = "known issue: the home takes itself for a copy")]
fn known_issue_failed_binding_looks_like_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    let store = open_store();
    let trigger = "CREATE TEMP TRIGGER fail_write BEFORE UPDATE ON device BEGIN SELECT RAISE(ABORT, 'full'); END";
    store.execute(trigger, []).unwrap();
    store.bind_message_id(EPOCH, 7, Signal::derive("test", &[b"a"]), MessageUid([1; 16])).unwrap_err();
    drop(store);
    assert!(!open_store().needs_takeover().unwrap(), "known issue: the home takes itself for a copy");
}

#[test]
fn epoch_that_was_open_before_the_machine_started_has_no_quota() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    store.stamp.as_mut().unwrap().get_uptime = || Duration::from_secs(20);
    assert_eq!(store.get_quota(TIME).unwrap().remaining, MESSAGE_LIMIT, "the home is newer than the start");
    let stamp_file = std::fs::File::open(directory.path().join("client.sqlite.stamp")).unwrap();
    stamp_file.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    let cases: [(fn() -> Duration, _); 2] =
        [(|| Duration::from_secs(20), 0), (|| Duration::from_secs(50), MESSAGE_LIMIT)];
    for (get_uptime, expected_count) in cases {
        store.stamp.as_mut().unwrap().get_uptime = get_uptime;
        assert_eq!(store.get_quota(TIME).unwrap().remaining, expected_count);
        assert!(store.get_first_usable_epoch(TIME).unwrap() <= Some(EPOCH.next()));
    }
}

#[test]
fn open_clone_of_a_snapshot_binds_nothing_after_another_clone_has() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["first", "second"].map(|name| directory.path().join(name));
    let stores = paths.map(|path| Store::open(&path, &NETWORK_ID).unwrap());
    let counter_name: String = stores[0].query_value("SELECT counter_name FROM device", []).unwrap();
    stores[1].execute("UPDATE device SET counter_name = ?", [counter_name]).unwrap();
    let can_bind = |store: &Store, text: &[u8]| {
        store.bind_message_id(EPOCH, 7, Signal::derive("test", &[text]), MessageUid([1; 16])).unwrap()
    };
    assert!(can_bind(&stores[0], b"a"));
    assert!(!can_bind(&stores[1], b"b"));
    assert_eq!(stores.map(|store| store.needs_takeover().unwrap()), [false, true]);
}

#[test]
#[should_panic(expected = "known issue: the stamp file is opened by its former path")]
fn known_issue_binding_fails_after_the_open_home_is_renamed() {
    let (home, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = Store::open(&home.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    std::fs::rename(&home, scratch.path().join("home")).unwrap();
    let result = store.bind_message_id(EPOCH, 7, Signal::derive("test", &[b"a"]), MessageUid([1; 16]));
    result.expect("known issue: the stamp file is opened by its former path");
}
