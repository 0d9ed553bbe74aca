//! What a home must assume about the time before its database had version 5.

use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rusqlite::Connection;
use selkie_rln::Signal;

use super::stamp::StampFile;
use super::tests::{EPOCH, NETWORK_ID, TIME};
use super::{MIGRATIONS, Member, Store, Transition};
use crate::{Error, Identity, Membership, MessageUid, RegistryAnswer};

fn create_version_4_database(path: &Path, state: &str) {
    let database = Connection::open(path).unwrap();
    database.execute_batch(include_str!("schema.sql")).unwrap();
    let stamp = StampFile::open(path).unwrap().read_stamp().unwrap();
    database.execute("INSERT INTO device (network_id, file_id) VALUES (?, ?)", (NETWORK_ID.0, stamp)).unwrap();
    let sql = "INSERT INTO member (secret, owner_seed, state, leaf_index) VALUES (?, ?, ?, 0)";
    database.execute(sql, ([4_u8; 32], [5_u8; 32], state)).unwrap();
    database.execute_batch(&MIGRATIONS[..3].concat()).unwrap();
    database.pragma_update(None, "user_version", 4).unwrap();
}

#[test]
fn rollback_to_a_snapshot_from_before_the_upgrade_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let [path, snapshot] = ["client.sqlite", "snapshot"].map(|name| directory.path().join(name));
    let can_bind = |text: &[u8]| {
        let store = Store::open(&path, &NETWORK_ID).unwrap();
        store.bind_message_id(EPOCH, 7, Signal::derive("test", &[text]), MessageUid([1; 16])).unwrap()
    };
    create_version_4_database(&path, "active");
    fs::copy(&path, &snapshot).unwrap();
    assert!(can_bind(b"a"));

    fs::rename(&snapshot, &path).unwrap();
    let stamp = StampFile::open(&path).unwrap().read_stamp().unwrap();
    Connection::open(&path).unwrap().execute("UPDATE device SET file_id = ?", [stamp]).unwrap();
    assert!(!can_bind(b"b"));
}

#[test]
fn refused_credential_does_not_release_keys_that_an_earlier_one_may_have_paid_for() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.sqlite");
    create_version_4_database(&path, "unregistered");
    let store = Store::open(&path, &NETWORK_ID).unwrap();
    store.reserve_credential(&store.load_member().unwrap().unwrap().identity, Some("mistyped")).unwrap();
    store.release_credential("mistyped").unwrap();
    let imported = Member::new(Identity::generate(&mut rand::rng()), Membership::Active, 0);
    assert!(matches!(store.save_member(&imported), Err(Error::RegistrationUnfinished)));
}

#[test]
fn first_explicit_takeover_after_the_upgrade_relocates_the_member() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.sqlite");
    create_version_4_database(&path, "active");
    let store = Store::open(&path, &NETWORK_ID).unwrap();
    assert!(!store.needs_takeover().unwrap());
    let start_takeover = || {
        assert!(store.apply_transition(&store.load_registered_member().unwrap(), Transition::Takeover).unwrap());
        store.needs_takeover().unwrap()
    };
    assert!(start_takeover());
    let answer = RegistryAnswer::Relocated { leaf_index: 1, height: 2, time: TIME, lease_end_epoch: EPOCH };
    store.record_registry_answer(answer).unwrap();
    assert!(!start_takeover());
}

/// Upgrades two homes on one leaf, of which the first has exported and the second has run `sql`. Returns which can send.
fn upgrade_homes_on_one_leaf(sql: &str) -> [bool; 2] {
    let directory = tempfile::tempdir().unwrap();
    let first_sql = "UPDATE device SET first_exclusive_epoch = 0;
        INSERT INTO channels (name, secret, joined_local_ms, first_epoch) VALUES ('a', zeroblob(32), 1 << 42, 0)";
    [("first", first_sql), ("second", sql)].map(|(name, sql)| {
        let path = directory.path().join(name);
        create_version_4_database(&path, "active");
        Connection::open(&path).unwrap().execute_batch(sql).unwrap();
        let signal = Signal::derive("test", &[name.as_bytes()]);
        Store::open(&path, &NETWORK_ID).unwrap().bind_message_id(EPOCH, 7, signal, MessageUid([1; 16])).unwrap()
    })
}

#[test]
fn home_that_was_imported_or_copied_before_the_upgrade_takes_over_before_it_sends() {
    assert_eq!(upgrade_homes_on_one_leaf("UPDATE device SET first_exclusive_epoch = 1"), [true, false]);
    let sql = "INSERT INTO channels (name, secret, joined_local_ms, first_epoch) VALUES ('a', zeroblob(32), 1, 0)";
    let has_birth_times =
        tempfile::tempfile().unwrap().metadata().unwrap().created().is_ok_and(|time| time > UNIX_EPOCH);
    assert_eq!(upgrade_homes_on_one_leaf(sql), [true, !has_birth_times]);
}

#[test]
fn imported_home_notices_its_displacement_after_the_upgrade_unless_it_had_yet_to_take_over() {
    for (first_usable_epoch, expected) in [(Some(1), Membership::Moved), (None, Membership::Active)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.sqlite");
        create_version_4_database(&path, "active");
        let sql = "UPDATE device SET first_exclusive_epoch = 1, first_usable_epoch = ?";
        Connection::open(&path).unwrap().execute(sql, [first_usable_epoch]).unwrap();
        let store = Store::open(&path, &NETWORK_ID).unwrap();
        assert!(store.request_takeover().unwrap());
        store.record_registry_answer(RegistryAnswer::Located { leaf_index: 1, height: 2 }).unwrap();
        assert_eq!(store.load_registered_member().unwrap().membership, expected);
    }
}

#[test]
#[should_panic(expected = "known issue: two homes have one leaf")]
fn known_issue_copy_without_an_older_channel_shares_its_leaf_after_the_upgrade() {
    assert_ne!(upgrade_homes_on_one_leaf(""), [true, true], "known issue: two homes have one leaf");
}
