//! Tests of copies of the database that overlap a write, or that replace a home's file.

use std::fs::{self, File};
use std::io::Read;

use tempfile::TempDir;

use super::tests::{NETWORK_ID, TIME};
use super::*;
use crate::{Invite, MessageUid};

const PAGE_BYTES: usize = 4096;

fn open_store(home: &TempDir) -> Result<Store> {
    Store::open(&home.path().join("client.sqlite"), &NETWORK_ID)
}

/// Copies a closed database, which queues its second message once `page_count` pages are copied.
fn copy_during_send(page_count: usize) -> TempDir {
    copy_during_write(page_count, |store, byte| {
        store.enqueue_message(MessageUid([byte; 16]), &Invite::from_bytes([2; 32]), b"text", TIME).unwrap();
    })
}

/// Calls `write` with 1 before the copy, and with 2 once `page_count` pages are copied.
fn copy_during_write(page_count: usize, write: fn(&Store, u8)) -> TempDir {
    let [home, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut store = open_store(&home).unwrap();
    let mut run_write = |byte| {
        write(&store, byte);
        store.close();
    };
    run_write(1);
    let (source, mut content) = (File::open(home.path().join("client.sqlite")).unwrap(), Vec::new());
    (&source).take((page_count * PAGE_BYTES) as u64).read_to_end(&mut content).unwrap();
    run_write(2);
    (&source).read_to_end(&mut content).unwrap();
    fs::write(copy.path().join("client.sqlite"), content).unwrap();
    copy
}

#[test]
fn copy_that_overlaps_a_write_is_consistent_or_refused() {
    let mut refusal_count = 0;
    for page_count in (0..40).step_by(3) {
        let copy = copy_during_send(page_count);
        match open_store(&copy) {
            Ok(store) => {
                let row_count: u64 = store.query_value("SELECT count(*) FROM outbox NOT INDEXED", []).unwrap();
                assert_eq!(store.count_pending().unwrap(), row_count, "page_count = {page_count}");
            }
            Err(error) => {
                assert!(error.to_string().contains("copied during a write"), "page_count = {page_count}: {error}");
                assert!(open_store(&copy).is_err());
                assert!(Store::load_snapshot(&copy.path().join("client.sqlite"), &NETWORK_ID).is_ok());
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count > 0);
}

#[test]
fn corrupt_copy_that_replaces_a_closed_database_is_neither_read_nor_written() {
    let copy = (0..40).map(copy_during_send).find(|copy| open_store(copy).is_err()).unwrap();
    let home = tempfile::tempdir().unwrap();
    let (mut store, path) = (open_store(&home).unwrap(), home.path().join("client.sqlite"));
    store.close();
    let intact_content = fs::read(&path).unwrap();
    fs::copy(copy.path().join("client.sqlite"), &path).unwrap();
    let send_message =
        |store: &Store| store.enqueue_message(MessageUid([3; 16]), &Invite::from_bytes([2; 32]), b"text", TIME);
    for error in [send_message(&store).unwrap_err(), store.count_pending().unwrap_err()] {
        assert!(error.to_string().contains("copied during a write"), "{error}");
    }
    store.close();
    fs::write(&path, intact_content).unwrap();
    send_message(&store).unwrap();
}

#[test]
#[should_panic(expected = "known issue: the copy is corrupt")]
fn known_issue_copy_that_overlaps_a_write_is_usable() {
    assert!(
        (0..40).all(|page_count| open_store(&copy_during_send(page_count)).is_ok()),
        "known issue: the copy is corrupt"
    );
}

/// Returns a copy that has half of a transaction, and passes SQLite's integrity check.
fn create_torn_copy() -> TempDir {
    let create_copy = |page_count| {
        copy_during_write(page_count, |store, byte| {
            let write = || {
                store.execute("UPDATE device SET binding_count = ?", [byte])?;
                store.execute("INSERT INTO bindings VALUES (1, ?, x'')", [byte])
            };
            store.run_transaction(write).unwrap();
        })
    };
    let is_torn = |copy: &TempDir| {
        let sql = "SELECT binding_count != (SELECT count(*) FROM bindings) AND integrity_check = 'ok'
                   FROM device, pragma_integrity_check";
        let connection = Connection::open(copy.path().join("client.sqlite")).unwrap();
        connection.query_row(sql, [], |row| row.get(0)).unwrap()
    };
    (0..40).map(create_copy).find(is_torn).unwrap()
}

#[track_caller]
fn assert_refused(home: &TempDir) {
    for _ in 0..2 {
        let error = open_store(home).err().expect("a copy with half of a transaction opens");
        assert!(error.to_string().contains("copied during a write"), "{error}");
    }
}

#[test]
fn torn_copy_with_an_intact_structure_is_refused() {
    assert_refused(&create_torn_copy());
}

#[test]
fn torn_copy_is_refused_in_its_own_home() {
    let home = tempfile::tempdir().unwrap();
    let path = home.path().join("client.sqlite");
    let [old, new] = [1, 2].map(|byte| {
        queue_message(&open_store(&home).unwrap(), byte);
        fs::read(&path).unwrap()
    });
    let last_page = old.chunks(PAGE_BYTES).zip(new.chunks(PAGE_BYTES)).rposition(|(old, new)| old != new).unwrap();
    // File times advance once per tick of the kernel, at least every 10 ms.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::write(&path, [&old[..last_page * PAGE_BYTES], &new[last_page * PAGE_BYTES..]].concat()).unwrap();
    assert_refused(&home);
    fs::remove_file(home.path().join("client.sqlite-wal")).unwrap();
    assert_refused(&home);
}

fn queue_message(store: &Store, byte: u8) {
    store.enqueue_message(MessageUid([byte; 16]), &Invite::from_bytes([2; 32]), b"text", TIME).unwrap();
}

/// Returns a home whose process has queued two messages, and was killed between a commit and its checkpoint. That commit
/// has set `binding_count` to 7. `write_backup` gets the store and its file after the first message.
fn kill_before_checkpoint(write_backup: impl FnOnce(&Store, &Path)) -> TempDir {
    let [home, killed_home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (store, path) = (open_store(&home).unwrap(), home.path().join("client.sqlite"));
    queue_message(&store, 1);
    write_backup(&store, &path);
    queue_message(&store, 2);
    let reader = Connection::open(&path).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    reader.query_row("SELECT 1 FROM device", [], |_| Ok(())).unwrap();
    store.execute("UPDATE device SET binding_count = 7", []).unwrap();
    for name in ["client.sqlite", "client.sqlite-wal", "client.sqlite-shm"] {
        fs::copy(home.path().join(name), killed_home.path().join(name)).unwrap();
    }
    killed_home
}

/// Returns the number of pending messages and `binding_count`, on which a snapshot and the opened home must agree.
fn read_counts(home: &TempDir) -> (u64, u64) {
    let read_counts = |store: Store| {
        (store.count_pending().unwrap(), store.query_value("SELECT binding_count FROM device", []).unwrap())
    };
    let counts = read_counts(Store::load_snapshot(&home.path().join("client.sqlite"), &NETWORK_ID).unwrap());
    assert_eq!(read_counts(open_store(home).unwrap()), counts);
    counts
}

#[test]
fn log_of_a_process_killed_before_its_checkpoint_completes_its_own_file() {
    assert_eq!(read_counts(&kill_before_checkpoint(|_, _| ())), (2, 7));
}

fn write_version_2_backup(path: &Path) {
    Connection::open(path).unwrap().execute_batch(include_str!("../../tests/fixtures/store-v2.sql")).unwrap();
}

#[test]
fn log_of_a_process_killed_before_its_checkpoint_changes_no_backup() {
    let backup_writers: [fn(&Store, &Path, &Path); 3] = [
        |_, path, backup| _ = fs::copy(path, backup).unwrap(),
        |store, _, backup| store.copy_database(backup).unwrap(),
        |_, _, backup| write_version_2_backup(backup),
    ];
    for (index, write_backup) in backup_writers.into_iter().enumerate() {
        let backup = tempfile::NamedTempFile::new().unwrap();
        let home = kill_before_checkpoint(|store, path| write_backup(store, path, backup.path()));
        fs::copy(&backup, home.path().join("client.sqlite")).unwrap();
        assert_eq!(read_counts(&home), (1, 0), "index = {index}");
    }
}

#[test]
fn copy_opens_after_a_write_by_another_program() {
    for is_reopened in [false, true] {
        let [home, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = home.path().join("client.sqlite");
        queue_message(&open_store(&home).unwrap(), 1);
        Connection::open(&path).unwrap().execute("UPDATE device SET binding_count = 7", []).unwrap();
        if is_reopened {
            open_store(&home).unwrap();
        }
        fs::copy(path, copy.path().join("client.sqlite")).unwrap();
        assert_eq!(read_counts(&copy), (1, 7));
    }
}

#[test]
fn snapshot_is_consistent_while_a_suspended_client_writes() {
    let home = tempfile::tempdir().unwrap();
    let mut store = open_store(&home).unwrap();
    // The two rows are 4 MB apart, so that a commit fits between their reads.
    store.execute("INSERT INTO cache VALUES ('padding', zeroblob(4000000))", []).unwrap();
    store.execute("CREATE TABLE mirror AS SELECT 0 AS mirrored_count", []).unwrap();
    let writer = std::thread::spawn(move || {
        for count in 0..100 {
            let write = || {
                store.execute("UPDATE device SET binding_count = ?", [count])?;
                store.execute("UPDATE mirror SET mirrored_count = ?", [count])
            };
            store.run_transaction(write).unwrap();
            store.close();
        }
    });
    while !writer.is_finished() {
        let snapshot = Store::load_snapshot(&home.path().join("client.sqlite"), &NETWORK_ID).unwrap();
        let sql = "SELECT binding_count - mirrored_count FROM device, mirror";
        assert_eq!(snapshot.query_value::<i64>(sql, []).unwrap(), 0);
    }
    writer.join().unwrap();
}

#[test]
fn older_backup_that_replaces_a_closed_database_is_migrated() {
    let (home, backup) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut store = open_store(&home).unwrap();
    store.close();
    write_version_2_backup(backup.path());
    fs::copy(&backup, home.path().join("client.sqlite")).unwrap();
    assert_eq!(store.find_channel("friends").unwrap().name, "friends");
    assert_eq!(store.query_value::<String>("PRAGMA journal_mode", []).unwrap(), "wal");
}

#[test]
fn history_can_be_the_first_use_of_a_backup_that_has_replaced_a_closed_database() {
    let (home, backup) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut store = open_store(&home).unwrap();
    store.close();
    write_version_2_backup(backup.path());
    fs::copy(&backup, home.path().join("client.sqlite")).unwrap();
    store.list_history("friends", None, 1).unwrap();
    assert_eq!(store.query_value::<u32>("PRAGMA user_version", []).unwrap(), SCHEMA_VERSION);
}

#[test]
fn backup_of_another_network_that_replaces_a_closed_database_is_refused() {
    let [home, other_home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut store = open_store(&home).unwrap();
    store.close();
    Store::open(&other_home.path().join("client.sqlite"), &NetworkId([8; 32])).unwrap();
    fs::copy(other_home.path().join("client.sqlite"), home.path().join("client.sqlite")).unwrap();
    assert!(matches!(store.count_pending(), Err(Error::WrongNetwork)));
}

/// A child process's file size limit fails the overwrite of later pages, as a copy-on-write disk that has just filled does.
#[test]
#[should_panic(expected = "known issue: the database file has half of a commit")]
fn known_issue_disk_that_fills_during_a_checkpoint_leaves_the_file_incomplete() {
    const PATH_VARIABLE: &str = "SELKIE_TEST_DATABASE";
    if let Some(path) = std::env::var_os(PATH_VARIABLE) {
        let store = Store::open(Path::new(&path), &NETWORK_ID).unwrap();
        store.execute("UPDATE mirror SET mirrored_count = 7", []).unwrap();
        std::process::exit(0);
    }
    let [home, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (store, path) = (open_store(&home).unwrap(), home.path().join("client.sqlite"));
    store.execute("INSERT INTO cache VALUES ('padding', zeroblob(2000000))", []).unwrap();
    store.execute("CREATE TABLE mirror (mirrored_count)", []).unwrap();
    drop(store);
    open_store(&home).unwrap().execute("INSERT INTO mirror VALUES (0)", []).unwrap();
    let read_count = |home| open_store(home)?.query_value::<u64>("SELECT mirrored_count FROM mirror", []);
    let read_copy = || fs::copy(&path, copy.path().join("client.sqlite")).map(|_| read_count(&copy)).unwrap();
    assert_eq!(read_copy().unwrap(), 0);
    let mut child = std::process::Command::new("sh");
    child.args(["-c", r#"trap '' XFSZ; ulimit -f 1000; exec "$0" "$1""#]).env(PATH_VARIABLE, &path);
    child.arg(std::env::current_exe().unwrap()).arg("known_issue_disk_that_fills_during_a_checkpoint");
    assert!(child.output().unwrap().status.success());
    let copied_count = read_copy();
    assert_eq!(read_count(&home).unwrap(), 7);
    assert_eq!(copied_count.expect("known issue: the database file has half of a commit"), 7);
}
