//! Tests of plain copies of the database that overlap a write.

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

#[test]
#[should_panic(expected = "known issue: a copy with half of a transaction opens")]
fn known_issue_torn_copy_with_an_intact_structure_is_refused() {
    let is_torn_copy_accepted = |page_count| {
        let copy = copy_during_write(page_count, |store, byte| {
            let sql = format!(
                "BEGIN; UPDATE device SET binding_count = {byte}; INSERT INTO bindings VALUES (1, {byte}, x''); COMMIT"
            );
            store.connection.connect().unwrap().execute_batch(&sql).unwrap();
        });
        let sql = "SELECT binding_count != (SELECT count(*) FROM bindings) FROM device";
        let connection = rusqlite::Connection::open(copy.path().join("client.sqlite")).unwrap();
        connection.query_row(sql, [], |row| row.get(0)).unwrap() && open_store(&copy).is_ok()
    };
    assert!(!is_torn_copy_accepted(0));
    assert!(!(1..40).any(is_torn_copy_accepted), "known issue: a copy with half of a transaction opens");
}
