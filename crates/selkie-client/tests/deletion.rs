//! Deletions in a long history, and on a full disk.
#![cfg(target_os = "linux")]

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, ffi};
use selkie_client::{Client, Environment, Identity, MessageUid, find_database};
use selkie_protocol::testing::TestNetwork;
use tempfile::{TempDir, tempdir};

const ROW_COUNT: u64 = 9000;

thread_local! {
    /// A directory, and the most bytes to which SQLite's writes in this thread can grow its files.
    static DISK: RefCell<Option<(PathBuf, u64)>> = const { RefCell::new(None) };
}

fn count_bytes(directory: &Path) -> u64 {
    directory.read_dir().unwrap().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

/// Makes SQLite's writes in this thread fail with `ENOSPC` if `directory` would be larger than now.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for xSetSystemCall")]
fn fill_disk(directory: &Path) {
    unsafe extern "C" fn write_at(descriptor: c_int, buffer: *const c_void, size: usize, offset: i64) -> isize {
        let length = std::fs::metadata(format!("/proc/self/fd/{descriptor}")).map_or(0, |metadata| metadata.len());
        let growth = (offset as u64 + size as u64).saturating_sub(length);
        let exceeds =
            |(directory, capacity): &(PathBuf, u64)| growth > 0 && count_bytes(directory) + growth > *capacity;
        if DISK.with_borrow(|disk| disk.as_ref().is_some_and(exceeds)) {
            // SAFETY: The pointer is to this thread's `errno`.
            unsafe { *libc::__errno_location() = libc::ENOSPC };
            return -1;
        }
        // SAFETY: SQLite passes valid arguments for `pwrite`.
        unsafe { libc::pwrite(descriptor, buffer, size, offset) }
    }
    DISK.set(Some((directory.into(), count_bytes(directory))));
    // SAFETY: The default VFS is static, and SQLite casts the pointer back to the type of `pwrite`.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(std::ptr::null());
        let function = std::mem::transmute::<*const (), unsafe extern "C" fn()>(write_at as *const ());
        for name in [c"pwrite", c"pwrite64"] {
            (*vfs).xSetSystemCall.unwrap()(vfs, name.as_ptr(), Some(function));
        }
    }
}

/// Returns a home whose `chat` has `row_count` old texts that were read. It is a contact if it is named `contact`.
fn create_home(chat: &str, row_count: u64) -> (TempDir, Client) {
    let (home, environment) = (tempdir().unwrap(), Environment::new(TestNetwork::new(5).network));
    let client = Client::open_suspended_with(Some(home.path()), environment).unwrap();
    client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    if chat == "contact" { client.invite_contact(chat).map(drop) } else { client.create_channel(chat).map(drop) }
        .unwrap();
    let sql = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
               INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, is_read, payload)
               SELECT id, CAST(printf('%016x', n * 2654435761 % 4294967296) AS BLOB), CAST(printf('%016d', n) AS BLOB),
               n, n, 0, 1, zeroblob(900) FROM numbers, channels WHERE name = ?";
    let database = open_database(&home);
    database.execute(sql, (row_count, chat)).unwrap();
    database.execute("UPDATE device SET verified_time_ms = 1 << 40", []).unwrap();
    (home, client)
}

fn open_database(home: &TempDir) -> Connection {
    Connection::open(find_database(home.path()).unwrap().unwrap()).unwrap()
}

fn count_texts(home: &TempDir) -> u64 {
    open_database(home).query_row("SELECT count(*) FROM received", [], |row| row.get(0)).unwrap()
}

/// Returns the file change counter of the database.
fn count_commits(home: &TempDir) -> u32 {
    let content = std::fs::read(find_database(home.path()).unwrap().unwrap()).unwrap();
    u32::from_be_bytes(content[24..28].try_into().unwrap())
}

fn delete_history(client: &Client, chat: &str) -> selkie_client::Result<()> {
    match chat {
        "contact" => client.remove_contact(chat),
        "channel" => client.leave_channel(chat),
        _ => client.set_history_retention(Some(Duration::from_secs(60))),
    }
}

#[tokio::test]
async fn long_history_is_deleted_in_several_transactions() {
    for chat in ["contact", "channel", "expiring"] {
        let (home, client) = create_home(chat, ROW_COUNT);
        let start_count = count_commits(&home);
        delete_history(&client, chat).unwrap();
        let commit_count = count_commits(&home) - start_count;
        assert!(count_texts(&home) == 0 && commit_count >= 5, "{chat}: {commit_count} commits");
    }
}

#[tokio::test]
async fn call_for_the_other_kind_of_chat_deletes_nothing() {
    let (home, client) = create_home("contact", ROW_COUNT);
    assert!(client.leave_channel("contact").is_err() && count_texts(&home) == ROW_COUNT);
    let (home, client) = create_home("channel", ROW_COUNT);
    assert!(client.remove_contact("channel").is_err() && count_texts(&home) == ROW_COUNT);
}

#[tokio::test]
async fn deletions_work_on_a_full_disk() {
    for chat in ["contact", "channel", "expiring"] {
        let (home, client) = create_home(chat, 3000);
        fill_disk(home.path());
        let error = client.create_channel("other").unwrap_err();
        assert!(error.to_string().contains("full"), "{error}");
        assert!(client.delete_message(chat, MessageUid(*b"0000000000000001")).unwrap());
        fill_disk(home.path());
        delete_history(&client, chat).unwrap();
        assert_eq!(count_texts(&home), 0);
        client.create_channel("other").unwrap();
        DISK.set(None);
    }
}

#[tokio::test]
#[ignore = "a measurement for journal/bugs/slow-deletions.md"]
async fn measure_waits_during_a_deletion() {
    for chat in ["channel", "expiring"] {
        let ((_home, client), start_time) = (create_home(chat, 150_000), std::time::Instant::now());
        let mut longest_wait = Duration::ZERO;
        std::thread::scope(|scope| {
            let deletion = scope.spawn(|| delete_history(&client, chat).unwrap());
            while !deletion.is_finished() {
                let call_time = std::time::Instant::now();
                client.list_channels().unwrap();
                longest_wait = longest_wait.max(call_time.elapsed());
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        println!("{chat}: the deletion took {:?}, and another call at most {longest_wait:?}", start_time.elapsed());
    }
}
