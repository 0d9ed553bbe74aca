//! Rollbacks of a whole file system, which restore the stamp together with the database.

use std::cell::RefCell;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use selkie_protocol::{Rejection, RejectionCode};
use selkie_rln::Signal;

use super::Store;
use super::tests::{EPOCH, NETWORK_ID, TIME};
use crate::{Invite, MessageUid, SendState};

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

fn try_bind(store: &Store) -> crate::Result<bool> {
    store.bind_message_id(EPOCH, 7, Signal::derive("test", &[b"a"]), MessageUid([1; 16]))
}

/// Has three bindings fail after they have renewed the stamp.
fn fail_bindings(store: Store) {
    let trigger = "CREATE TEMP TRIGGER fail_write BEFORE UPDATE ON device BEGIN SELECT RAISE(ABORT, 'full'); END";
    store.execute(trigger, []).unwrap();
    for _ in 0..3 {
        try_bind(&store).unwrap_err();
    }
}

#[test]
fn failed_binding_does_not_look_like_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    for _ in 0..2 {
        fail_bindings(open_store());
        assert!(!open_store().needs_takeover().unwrap());
    }
    assert!(try_bind(&open_store()).unwrap());
    assert!(!open_store().needs_takeover().unwrap());
    assert_eq!(directory.path().read_dir().unwrap().count(), 4, "the database, its log, its index and its stamp");
}

#[test]
fn kill_during_a_binding_does_not_look_like_a_copy() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    let store = open_store();
    assert!(try_bind(&store).unwrap());
    // Only this step of a binding outlasts a kill before its commit.
    store.stamp.as_ref().unwrap().renew_stamp(&store.load_stamp().unwrap()).unwrap();
    drop(store);
    assert!(!open_store().needs_takeover().unwrap(), "the home takes itself for a copy");
}

/// Models a file system that keeps only what was synced, as Btrfs and F2FS do for up to a minute.
#[test]
fn power_cut_during_a_binding_keeps_its_marker_and_then_its_stamp() {
    thread_local! {
        static SYNCED_FILES: RefCell<Vec<(u64, SystemTime)>> = const { RefCell::new(Vec::new()) };
    }
    fn get_version(metadata: Metadata) -> (u64, SystemTime) {
        (metadata.ino(), metadata.modified().unwrap())
    }
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID).unwrap();
    let stamp = store.stamp.as_mut().unwrap();
    stamp.sync_file =
        |file| file.metadata().map(|file| SYNCED_FILES.with_borrow_mut(|files| files.push(get_version(file))));
    stamp.renew_stamp(&stamp.read_stamp().unwrap()).unwrap();
    let expected =
        [".", "client.sqlite.stamp"].map(|name| get_version(directory.path().join(name).metadata().unwrap()));
    assert_eq!(SYNCED_FILES.take(), expected);
}

/// Returns a home with a pending message, whose disk refuses both its update and its marker file, as a full XFS does.
fn create_unmarkable_home() -> (tempfile::TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(&directory.path().join("client.sqlite"), &NETWORK_ID);
    std::os::unix::fs::symlink("missing/file", directory.path().join("client.sqlite.stamp.sequence-v1")).unwrap();
    let store = open_store().unwrap();
    store.enqueue_message(MessageUid([1; 16]), &Invite::from_bytes([2; 32]), b"text", TIME).unwrap();
    store
        .execute("CREATE TRIGGER fail_write BEFORE UPDATE ON outbox BEGIN SELECT RAISE(ABORT, 'full'); END", [])
        .unwrap();
    drop(store);
    let store = open_store().unwrap();
    (directory, store)
}

#[test]
fn home_whose_pending_message_cannot_be_marked_opens_and_never_rejects_it() {
    let ((_directory, store), uid) = (create_unmarkable_home(), MessageUid([1; 16]));
    store.connection.execute_batch("DROP TRIGGER fail_write").unwrap();
    let rejection = Rejection::new(RejectionCode::default(), "test");
    assert!(!store.reject_unless_in_backup(uid, 1, &rejection).unwrap());
    store.abandon_pending(&rejection, false).unwrap();
    assert_eq!(store.get_send_state(uid).unwrap(), SendState::Unconfirmed);
}

#[test]
#[should_panic(expected = "known issue: the backup cannot be recorded")]
fn known_issue_home_whose_pending_message_cannot_be_marked_writes_a_backup() {
    create_unmarkable_home().1.record_backup().expect("known issue: the backup cannot be recorded");
}

#[test]
fn failed_binding_hides_no_restore() {
    for is_restored_first in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let [path, backup] = ["client.sqlite", "backup"].map(|name| directory.path().join(name));
        let open_store = || Store::open(&path, &NETWORK_ID).unwrap();
        fail_bindings(open_store());
        std::fs::copy(&path, &backup).unwrap();
        let mut store = open_store();
        assert!(try_bind(&store).unwrap());
        // Only the stamp is left to show the restore.
        store.load_counter().unwrap().0.write_count(0);
        store.close();
        if is_restored_first {
            std::fs::copy(&backup, &path).unwrap();
        }
        fail_bindings(store);
        std::fs::copy(&backup, &path).unwrap();
        assert!(open_store().needs_takeover().unwrap(), "is_restored_first = {is_restored_first}");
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
fn renamed_home_binds_ids_and_opens_again_until_another_has_its_path() {
    let (home, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let open_store = |home: &std::path::Path| Store::open(&home.join("client.sqlite"), &NETWORK_ID).unwrap();
    let (mut store, renamed_home) = (open_store(home.path()), scratch.path().join("home"));
    std::fs::rename(&home, &renamed_home).unwrap();
    for _ in 0..2 {
        assert!(try_bind(&store).unwrap());
        store.close();
    }
    assert!(!open_store(&renamed_home).needs_takeover().unwrap());
    std::fs::create_dir(&home).unwrap();
    open_store(home.path());
    assert_eq!(store.load_bindings(EPOCH).unwrap(), []);
}
