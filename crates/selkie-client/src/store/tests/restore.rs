//! Tests of copies, restores, damaged databases, and the homes of earlier releases.

mod backup_paths;
mod damage;
mod merge;
mod uploads;

use std::fs;
use std::path::PathBuf;

use rusqlite::Connection;
use selkie_protocol::{Rejection, RejectionCode};
use tempfile::{TempDir, tempdir};

use super::*;
use crate::device_state::DeviceState;
use crate::home::{BACKUP_FILE, KEY_FILE};
use crate::{Identity, Invite, MessageUid, SendState, find_database};

const PAGE_BYTES: usize = 4096;

fn open_store(home: &TempDir) -> Result<Store> {
    Store::open(home.path(), &NETWORK_ID)
}

fn get_database_path(home: &TempDir) -> PathBuf {
    find_database(home.path()).unwrap().unwrap()
}

fn queue_message(store: &Store, byte: u8) -> Result<()> {
    store.enqueue_message(MessageUid([byte; 16]), &Invite::from_bytes([2; 32]), &[byte; 3000], TIME)
}

/// Returns the home of an active member with the channel `friends` and one queued message.
fn create_home() -> (TempDir, Store) {
    let home = tempdir().unwrap();
    let store = open_store(&home).unwrap();
    store.save_member(&Member::new(Identity::generate(&mut rand::rng()), DeviceState::Active, 7)).unwrap();
    store.add_channel("friends", &Invite::from_bytes([2; 32]), TIME).unwrap();
    queue_message(&store, 1).unwrap();
    (home, store)
}

fn write_backup(store: &Store) -> Vec<u8> {
    let directory = tempdir().unwrap();
    store.write_backup(&directory.path().join("backup")).unwrap();
    fs::read(directory.path().join("backup")).unwrap()
}

/// Overwrites the files of `target` in place, as `cp` does.
fn copy_files(source: &Path, target: &Path) {
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

fn copy_home(home: &TempDir) -> TempDir {
    let copy = tempdir().unwrap();
    copy_files(home.path(), copy.path());
    copy
}

/// Returns the files that a kill leaves while a commit of 200 more messages writes the database.
fn kill_during_commit(home: &TempDir, store: &Store) -> TempDir {
    store.execute_batch("PRAGMA cache_size = 10").unwrap();
    let write_and_copy = || (50..250).try_for_each(|byte| queue_message(store, byte)).map(|()| copy_home(home));
    let killed_home = store.run_transaction(write_and_copy).unwrap();
    let journal_path = format!("{}-journal", get_database_path(&killed_home).display());
    assert_ne!(fs::read(journal_path).unwrap()[0], 0, "the journal is not hot");
    killed_home
}

#[track_caller]
fn check_keys(store: &Store, original: &Store) {
    let [member, expected] = [store, original].map(|store| store.load_registered_member().unwrap());
    assert!(member.identity.secret == expected.identity.secret && member.leaf_index == 7);
    assert_eq!(store.find_channel("friends").unwrap().invite, Invite::from_bytes([2; 32]));
}

#[test]
fn copy_that_overlaps_a_write_holds_the_stake_and_reports_a_rebuild() {
    let (home, store) = create_home();
    let old_content = fs::read(get_database_path(&home)).unwrap();
    queue_message(&store, 2).unwrap();
    let (new_content, mut rebuild_count) = (fs::read(get_database_path(&home)).unwrap(), 0);
    for split_bytes in (0..=old_content.len()).step_by(PAGE_BYTES) {
        let copy = copy_home(&home);
        fs::write(get_database_path(&copy), [&old_content[..split_bytes], &new_content[split_bytes..]].concat())
            .unwrap();
        let restored = open_store(&copy).unwrap();
        check_keys(&restored, &store);
        let row_count: u64 = restored.query_value("SELECT count(*) FROM outbox NOT INDEXED", []).unwrap();
        let is_rebuilt = restored.load_rebuild_report().unwrap().is_some();
        assert_eq!(restored.count_pending().unwrap(), row_count, "{split_bytes}");
        assert!(row_count > 0 || is_rebuilt, "{split_bytes}");
        let texts =
            restored.list_history("friends", None, 9).unwrap().into_iter().map(|entry| (entry.id, entry.payload));
        assert!(texts.into_iter().all(|(id, payload)| payload == [id.0[0]; 3000]), "{split_bytes}");
        rebuild_count += u32::from(is_rebuilt);
    }
    assert!(rebuild_count > 0);
}

#[test]
fn missing_empty_or_overwritten_database_is_rebuilt_and_reported_until_dismissed() {
    let lower_version = |path| {
        rusqlite::Connection::open(path).unwrap().pragma_update(None, "user_version", 3).map_err(std::io::Error::other)
    };
    let damage_functions: [fn(PathBuf) -> std::io::Result<()>; 4] =
        [fs::remove_file, |path| fs::write(path, ""), |path| fs::write(path, [7; 3 * PAGE_BYTES]), lower_version];
    for damage_file in damage_functions {
        let (home, store) = create_home();
        let original = Store::load_snapshot(home.path(), &NETWORK_ID, None).unwrap();
        drop(store);
        damage_file(get_database_path(&home)).unwrap();
        drop(open_store(&home).unwrap());
        let rebuilt = open_store(&home).unwrap();
        check_keys(&rebuilt, &original);
        assert!(rebuilt.load_rebuild_report().unwrap().is_some() && rebuilt.count_pending().unwrap() == 0);
        rebuilt.dismiss_rebuild_report().unwrap();
        assert_eq!(open_store(&home).unwrap().load_rebuild_report().unwrap(), None);
    }
}

#[test]
fn damage_that_a_query_finds_is_reported_and_then_rebuilt() {
    let (home, mut store) = create_home();
    let sql = "SELECT rootpage - 1 FROM sqlite_schema WHERE name = 'pending_outbox'";
    let (offset, path) = (PAGE_BYTES * store.query_value::<usize>(sql, []).unwrap(), get_database_path(&home));
    store.close();
    let mut content = fs::read(&path).unwrap();
    content[offset..offset + PAGE_BYTES].fill(0xff);
    fs::write(&path, content).unwrap();
    assert!(matches!(store.count_pending(), Err(Error::HomeDamaged(_))));
    assert!(open_store(&home).unwrap().load_rebuild_report().unwrap().is_some());
    assert!(matches!(store.count_pending(), Err(Error::HomeReplaced)));
}

#[test]
fn damaged_database_stays_if_the_key_file_is_damaged_too() {
    let (home, _) = create_home();
    [get_database_path(&home), home.path().join(KEY_FILE)].iter().for_each(|path| fs::write(path, "damaged").unwrap());
    let message = open_store(&home).err().unwrap().to_string();
    assert!(message.contains("restore a backup"), "{message}");
    assert_eq!(fs::read(get_database_path(&home)).unwrap(), b"damaged");
}

#[test]
fn journal_of_a_killed_process_repairs_its_own_database() {
    let (home, store) = create_home();
    let killed_home = kill_during_commit(&home, &store);
    let reopened = open_store(&killed_home).unwrap();
    assert_eq!((reopened.count_pending().unwrap(), reopened.load_rebuild_report().unwrap()), (1, None));
}

#[test]
fn journal_of_a_killed_process_changes_no_backup_and_no_copy_of_the_home() {
    for is_whole_home in [false, true] {
        let (home, store) = create_home();
        let (backup, copy) = (write_backup(&store), copy_home(&home));
        queue_message(&store, 2).unwrap();
        let killed_home = kill_during_commit(&home, &store);
        if is_whole_home {
            copy_files(copy.path(), killed_home.path());
        } else {
            fs::write(killed_home.path().join(BACKUP_FILE), backup).unwrap();
        }
        let restored = open_store(&killed_home).unwrap();
        assert_eq!((restored.count_pending().unwrap(), restored.load_rebuild_report().unwrap()), (1, None));
    }
}

#[test]
fn restore_stops_the_open_stores_and_a_closed_one_continues_on_the_backup() {
    let (home, running) = create_home();
    let (backup, mut closed) = (write_backup(&running), open_store(&home).unwrap());
    queue_message(&running, 2).unwrap();
    closed.close();
    let idle = open_store(&home).unwrap();
    fs::write(home.path().join(BACKUP_FILE), backup).unwrap();
    assert!(matches!(queue_message(&running, 3), Err(Error::HomeReplaced)));
    assert_eq!(closed.count_pending().unwrap(), 1);
    assert!(matches!(idle.count_pending(), Err(Error::HomeReplaced)));
    assert!(!read_files(home.path()).windows(100).any(|window| window == [2; 100]), "the former database is left");
}

#[test]
fn backup_that_is_incomplete_or_lacks_the_identity_replaces_nothing() {
    let ((home, store), empty_home) = (create_home(), tempdir().unwrap());
    let backup = write_backup(&store);
    let cases = [
        (backup[..backup.len() - PAGE_BYTES].to_vec(), "damaged or incomplete"),
        (b"not a database".to_vec(), "damaged or incomplete"),
        (write_backup(&create_home().1), "lacks the identity"),
        (write_backup(&open_store(&empty_home).unwrap()), "lacks the identity"),
    ];
    for (content, expected) in cases {
        fs::write(home.path().join(BACKUP_FILE), content).unwrap();
        let result = open_store(&home).map(drop);
        assert!(matches!(&result, Err(Error::BackupRefused { detail, .. }) if detail.contains(expected)), "{result:?}");
        fs::remove_file(home.path().join(BACKUP_FILE)).unwrap();
        assert_eq!(open_store(&home).unwrap().count_pending().unwrap(), 1);
    }
}

#[test]
fn closed_store_refuses_a_backup_of_another_network_and_a_deleted_home() {
    let [home, other_home] = [(); 2].map(|()| tempdir().unwrap());
    let mut store = open_store(&home).unwrap();
    store.close();
    let backup = write_backup(&Store::open(other_home.path(), &NetworkId([8; 32])).unwrap());
    fs::write(home.path().join(BACKUP_FILE), backup).unwrap();
    assert!(matches!(store.count_pending(), Err(Error::WrongNetwork)));
    drop(home);
    assert!(matches!(store.count_pending(), Err(Error::HomeReplaced)));
}

#[test]
fn files_of_two_homes_in_one_directory_are_refused_and_stay() {
    let [(home, _), (other_home, _)] = [(); 2].map(|()| create_home());
    copy_files(other_home.path(), home.path());
    let message = open_store(&home).err().unwrap().to_string();
    assert!(message.contains("two homes"), "{message}");
}

#[test]
fn restore_keeps_the_files_that_the_user_has_put_into_the_home() {
    let (home, store) = create_home();
    let (backup, names) = (write_backup(&store), ["client.sqlite-old", "home-2026.sqlite"]);
    names.iter().chain([&BACKUP_FILE]).for_each(|name| fs::write(home.path().join(name), &backup).unwrap());
    (0..2).for_each(|_| drop(open_store(&home).unwrap()));
    assert!(names.iter().all(|name| home.path().join(name).exists()));
}

#[test]
fn opening_deletes_the_staging_file_of_a_killed_import_whose_backup_was_removed() {
    let (home, store) = create_home();
    let path = home.path().join("database.new");
    fs::write(&path, write_backup(&store)).unwrap();
    assert_eq!(open_store(&home).unwrap().count_pending().unwrap(), 1);
    assert!(!path.exists());
}

#[test]
fn processes_that_open_a_restored_home_at_once_import_it_once() {
    let (backup, home) = (write_backup(&create_home().1), tempdir().unwrap());
    fs::write(home.path().join(BACKUP_FILE), backup).unwrap();
    std::thread::scope(|scope| {
        for byte in 2..10 {
            let home = &home;
            scope.spawn(move || queue_message(&open_store(home).unwrap(), byte).unwrap());
        }
    });
    assert_eq!(open_store(&home).unwrap().count_pending().unwrap(), 9);
}

#[test]
fn extended_attribute_changes_nothing() {
    let (home, _) = create_home();
    drop(open_store(&home).unwrap());
    let content = read_files(home.path());
    for entry in home.path().read_dir().unwrap() {
        let result =
            rustix::fs::setxattr(entry.unwrap().path(), "user.excluded", b"1", rustix::fs::XattrFlags::empty());
        assert!(matches!(result, Ok(()) | Err(rustix::io::Errno::NOTSUP)), "{result:?}");
    }
    let store = open_store(&home).unwrap();
    assert!(store.home().unwrap().is_verified(&get_database_path(&home)));
    assert!(read_files(home.path()) == content);
}

#[test]
fn snapshot_is_consistent_while_a_suspended_client_writes() {
    let (home, mut store) = create_home();
    // The two rows are 4 MB apart, so that a commit fits between their reads.
    store.execute("INSERT INTO cache VALUES ('padding', zeroblob(4000000))", []).unwrap();
    store.execute_batch("CREATE TABLE mirror AS SELECT 0 AS mirrored_ms; UPDATE device SET key_digest = NULL").unwrap();
    let writer = std::thread::spawn(move || {
        for count in 0..100 {
            let sql = format!("UPDATE device SET clock_offset_ms = {count}; UPDATE mirror SET mirrored_ms = {count}");
            store.execute_batch(&sql).unwrap();
            store.close();
        }
    });
    while !writer.is_finished() {
        let snapshot = Store::load_snapshot(home.path(), &NETWORK_ID, None).unwrap();
        let sql = "SELECT clock_offset_ms - mirrored_ms FROM device, mirror";
        assert_eq!(snapshot.query_value::<i64>(sql, []).unwrap(), 0);
    }
    writer.join().unwrap();
}

#[test]
fn running_home_does_not_reject_a_message_that_its_plain_copy_has_delivered() {
    let ((home, store), uid) = (create_home(), MessageUid([1; 16]));
    let copy = copy_home(&home);
    open_store(&copy).unwrap().accept_message(uid, TIME.epoch(), true).unwrap();
    let rejection = Rejection::new(RejectionCode::Unauthorized, "withdrawn");
    assert!(!store.try_reject_message(uid, &rejection).unwrap());
    store.abandon_pending(&rejection, false).unwrap();
    assert_eq!(store.get_send_state(uid).unwrap(), SendState::Unconfirmed);
}

#[test]
fn backup_deletes_the_partial_copy_of_a_killed_one() {
    let ((_home, store), directory) = (create_home(), tempdir().unwrap());
    fs::write(directory.path().join(".backup.0123456789abcdef.new"), "partial").unwrap();
    store.write_backup(&directory.path().join("backup")).unwrap();
    assert!(directory.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name()).eq(["backup"]));
}

#[test]
fn store_in_memory_rejects_a_message_unless_a_backup_has_it() {
    for has_backup in [false, true] {
        let (store, directory) = (Store::open_in_memory(&NETWORK_ID).unwrap(), tempdir().unwrap());
        queue_message(&store, 1).unwrap();
        if has_backup {
            store.write_backup(&directory.path().join("backup")).unwrap();
        }
        store.abandon_pending(&Rejection::new(RejectionCode::Unauthorized, "withdrawn"), false).unwrap();
        let state = store.get_send_state(MessageUid([1; 16])).unwrap();
        assert_eq!(matches!(state, SendState::Rejected { .. }), !has_backup, "{state:?}");
    }
}

/// Returns a copy of a home that release 0.3.0 wrote on a devnet. A reader delayed its checkpoints, and it was then
/// killed, so only its log has the channel `logged` and the queued message. Its free space has a deleted text.
fn copy_released_home() -> (TempDir, NetworkId) {
    let home = tempdir().unwrap();
    copy_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/home-0.3.0"), home.path());
    let id = data_encoding::HEXUPPER.decode(b"94ADEDE36AA8A8159497D5D1F68C99A470CCC3FE4F9EBA1F7514BE4C449FFCB4");
    (home, NetworkId(id.unwrap().try_into().unwrap()))
}

#[test]
fn killed_home_of_release_0_3_0_opens_whole_and_without_its_deleted_text() {
    let (home, network_id) = copy_released_home();
    let has_deleted_text = || String::from_utf8_lossy(&read_files(home.path())).contains("pruned text");
    let snapshot = Store::load_snapshot(home.path(), &network_id, None).unwrap();
    assert!(has_deleted_text() && home.path().read_dir().unwrap().count() == 2);
    for store in [snapshot, Store::open(home.path(), &network_id).unwrap()] {
        store.load_registered_member().unwrap();
        assert!(store.load_channels().unwrap().iter().map(|channel| &channel.name).eq(["friends", "left", "logged"]));
        let texts = store.list_history("friends", None, 9).unwrap().into_iter().map(|entry| entry.payload);
        assert!(texts.eq(["read text", "sent text", "unread text", "queued text"].map(Vec::from)));
        assert_eq!(store.peek_unread(None).unwrap().unwrap().payload, b"unread text");
        assert_eq!((store.count_unread().unwrap(), store.count_pending().unwrap()), (1, 1));
        queue_message(&store, 1).unwrap();
    }
    assert!(!has_deleted_text());
    assert!([BACKUP_FILE, "client.sqlite-wal"].iter().all(|name| !home.path().join(name).exists()));
}

#[test]
fn refusal_advises_a_removal_only_if_the_home_has_another_copy_of_the_keys() {
    let advises_removal = |home: &TempDir, network_id| {
        let error = Store::open(home.path(), network_id).err().unwrap();
        assert!(matches!(error, Error::BackupRefused { .. }), "{error}");
        error.to_string().contains("move the file")
    };
    let (released_home, network_id) = copy_released_home();
    let other_process = Connection::open(released_home.path().join(BACKUP_FILE)).unwrap();
    other_process.query_row("SELECT 1 FROM device", [], |_| Ok(())).unwrap();
    assert!(!advises_removal(&released_home, &network_id));
    drop(other_process);
    for (home, expected) in [(released_home, false), (create_home().0, true)] {
        fs::write(home.path().join(BACKUP_FILE), "damaged").unwrap();
        assert_eq!(advises_removal(&home, &network_id), expected);
    }
}

#[test]
fn home_that_an_earlier_release_still_has_open_is_not_imported() {
    let (home, network_id) = copy_released_home();
    let other_process = Connection::open(home.path().join(BACKUP_FILE)).unwrap();
    other_process.query_row("SELECT 1 FROM device", [], |_| Ok(())).unwrap();
    let message = Store::open(home.path(), &network_id).err().unwrap().to_string();
    assert!(message.contains("has it open"), "{message}");
    drop(other_process);
    assert_eq!(Store::open(home.path(), &network_id).unwrap().count_pending().unwrap(), 1);
}

#[test]
fn restored_home_does_not_cancel_a_failed_upload_that_its_original_can_have_sent() {
    let ((_home, store), restored_home) = (create_home(), tempdir().unwrap());
    let sql = "INSERT INTO uploads (uid, channel_secret, time_ms, byte_count) VALUES (?, ?, 0, 1)";
    store.execute(sql, ([7; 16], [2; 32])).unwrap();
    fs::write(restored_home.path().join(BACKUP_FILE), write_backup(&store)).unwrap();
    for (store, expected) in [(store, true), (open_store(&restored_home).unwrap(), false)] {
        store.fail_upload(MessageUid([7; 16]), "its file is missing").unwrap();
        assert_eq!(store.cancel_message(MessageUid([7; 16])).unwrap(), expected);
    }
}
