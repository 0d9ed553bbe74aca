//! Tests of I/O errors, and of the resources that a large home needs.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs;

use rusqlite::{Connection, ffi};
use tempfile::{TempDir, tempdir};

use super::*;

thread_local! {
    /// How many of this thread's reads succeed, and how many then fail.
    static READ_FAULT: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
    /// Whether this thread's next truncation fails, and if so, whether it takes effect.
    static TRUNCATION_FAULT: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Makes `failure_count` of SQLite's reads in this thread fail with `EIO`, after `success_count` others.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for xSetSystemCall")]
fn inject_read_errors(success_count: u32, failure_count: u32) {
    unsafe extern "C" fn read_at(descriptor: c_int, buffer: *mut c_void, size: usize, offset: i64) -> isize {
        match READ_FAULT.get() {
            (_, 0) => {}
            (0, failure_count) => {
                READ_FAULT.set((0, failure_count - 1));
                // SAFETY: The pointer is to this thread's `errno`.
                unsafe { *libc::__errno_location() = libc::EIO };
                return -1;
            }
            (success_count, failure_count) => READ_FAULT.set((success_count - 1, failure_count)),
        }
        // SAFETY: SQLite passes valid arguments for `pread`.
        unsafe { libc::pread(descriptor, buffer, size, offset) }
    }
    READ_FAULT.set((success_count, failure_count));
    // SAFETY: The default VFS is static, and SQLite casts the pointer back to the type of `pread`.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(std::ptr::null());
        let function = std::mem::transmute::<*const (), unsafe extern "C" fn()>(read_at as *const ());
        for name in [c"pread", c"pread64"] {
            (*vfs).xSetSystemCall.unwrap()(vfs, name.as_ptr(), Some(function));
        }
    }
}

/// Makes the next truncation of a journal in this thread report `EIO`. With `takes_effect` it is like a failure of the
/// `fsync` after it, which SQLite calls directly.
#[expect(unsafe_code, reason = "rusqlite has no wrapper for xSetSystemCall")]
fn inject_truncation_error(takes_effect: bool) {
    unsafe extern "C" fn truncate_file(descriptor: c_int, length: libc::off_t) -> c_int {
        let fault = if length == 0 { TRUNCATION_FAULT.take() } else { None };
        // SAFETY: SQLite passes valid arguments for `ftruncate`, and the pointer is to this thread's `errno`.
        unsafe {
            let result = if fault == Some(false) { -1 } else { libc::ftruncate(descriptor, length) };
            if fault.is_none() {
                return result;
            }
            *libc::__errno_location() = libc::EIO;
        }
        -1
    }
    TRUNCATION_FAULT.set(Some(takes_effect));
    // SAFETY: The default VFS is static, and SQLite casts the pointer back to the type of `ftruncate`.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(std::ptr::null());
        let function = std::mem::transmute::<*const (), unsafe extern "C" fn()>(truncate_file as *const ());
        (*vfs).xSetSystemCall.unwrap()(vfs, c"ftruncate".as_ptr(), Some(function));
    }
}

fn open_store(home: &TempDir) -> Result<Store> {
    Store::open(home.path(), &NETWORK_ID)
}

/// Returns a home whose channel `room` has `message_count` read messages of 900 bytes.
fn create_home(message_count: u32) -> (TempDir, Store) {
    let home = tempdir().unwrap();
    let fixture = include_str!("../../../tests/fixtures/store-v2.sql");
    Connection::open(home.path().join("client.sqlite")).unwrap().execute_batch(fixture).unwrap();
    let store = open_store(&home).unwrap();
    store.execute("UPDATE channels SET name = 'room' WHERE name = 'friends'", []).unwrap();
    let sql = "WITH RECURSIVE numbers(n) AS (SELECT ? UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
               INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, is_read, payload)
               SELECT id, CAST(n AS BLOB), x'', 0, 0, 0, 1, zeroblob(900) FROM numbers, channels WHERE name = 'room'";
    for first in (1..=message_count).step_by(2000) {
        store.execute(sql, [first, message_count.min(first + 1999)]).unwrap();
    }
    (home, store)
}

#[test]
fn read_errors_discard_no_database() {
    let ((home, mut store), mut error_count) = (create_home(1), 0);
    for (success_count, failure_count) in (0..60).flat_map(|count| [(count, 1), (count, 2), (count, 4)]) {
        store.close();
        store.home().unwrap().request_verification();
        inject_read_errors(success_count, failure_count);
        error_count += u32::from(open_store(&home).is_err());
        inject_read_errors(0, 0);
        assert_eq!(store.load_rebuild_report().unwrap(), None, "{failure_count} errors after {success_count} reads");
    }
    assert!(error_count > 0);
}

#[test]
fn commit_fails_only_if_it_has_not_taken_effect() {
    for takes_effect in [false, true] {
        let (_home, store) = create_home(1);
        let (channel, message) = (store.find_channel("room").unwrap(), store.peek_unread(None).unwrap().unwrap());
        let uid = MessageUid([99; 16]);
        inject_truncation_error(takes_effect);
        let is_queued = store.enqueue_message(uid, &channel.invite, b"text", TIME).is_ok();
        assert_eq!([is_queued, store.get_send_state(uid).is_ok()], [takes_effect; 2]);
        inject_truncation_error(takes_effect);
        let is_read = store.mark_read(&message, true).is_ok();
        assert_eq!([is_read, !store.is_unread(&message).unwrap()], [takes_effect; 2]);
    }
}

#[test]
fn transaction_without_a_change_writes_nothing() {
    let (_home, store) = create_home(1);
    // The first update writes the columns that a migration has added.
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        store.execute("UPDATE device SET clock_offset_ms = clock_offset_ms", []).unwrap();
        store.execute("UPDATE member SET leaf_index = leaf_index", []).unwrap();
        read_statistic("/proc/thread-self/io", "wchar:")
    });
    assert_eq!(first_bytes, second_bytes);
}

#[test]
fn leaving_reads_and_writes_as_much_beside_a_long_history_as_beside_a_short_one() {
    let count_bytes =
        || ["rchar:", "wchar:"].map(|key| read_statistic("/proc/thread-self/io", key)).iter().sum::<u64>();
    let [short_bytes, long_bytes] = [1, 10_000].map(|message_count| {
        let (_home, store) = create_home(message_count);
        store.add_channel("empty", &crate::Invite::from_bytes([3; 32]), Timestamp(0)).unwrap();
        let start_bytes = count_bytes();
        store.remove_channel("empty").unwrap();
        count_bytes() - start_bytes
    });
    assert!(long_bytes < 2 * short_bytes, "leaving took {short_bytes} and {long_bytes} bytes");
}

#[test]
fn deletions_read_and_write_less_than_a_page_per_row() {
    const ROW_COUNT: u64 = 100_000;
    let (_home, store) = create_home(1);
    let sql = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
               INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, is_read, payload)
               SELECT id, CAST(printf('%016x', n * 2654435761 % 4294967296) AS BLOB), zeroblob(16), n, n, 0, 1, zeroblob(100)
               FROM numbers, channels WHERE name = 'room'";
    store.execute(sql, [ROW_COUNT]).unwrap();
    let count_row_bytes = |delete: &dyn Fn() -> Result<()>| {
        let count_bytes =
            || ["rchar:", "wchar:"].map(|key| read_statistic("/proc/thread-self/io", key)).iter().sum::<u64>();
        let start_bytes = count_bytes();
        delete().unwrap();
        (count_bytes() - start_bytes) / ROW_COUNT
    };
    let single_bytes = count_row_bytes(&|| store.delete_message("room", crate::MessageUid([1; 16])).map(drop));
    let channel_bytes = count_row_bytes(&|| store.remove_channel("room"));
    assert!(single_bytes < 200 && channel_bytes < 4096, "per row: {single_bytes} and {channel_bytes} bytes");
}

fn read_statistic(path: &str, key: &str) -> u64 {
    fs::read_to_string(path)
        .unwrap()
        .split_whitespace()
        .skip_while(|&word| word != key)
        .nth(1)
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
#[ignore = "a measurement for journal/plain-sqlite-home.md"]
fn measure_journal_modes() {
    use std::time::Instant;
    let modes = [("TRUNCATE", ""), ("WAL", ""), ("WAL", "PRAGMA wal_checkpoint(TRUNCATE)")];
    for (mode, erase_sql) in modes.into_iter().cycle().take(9) {
        let (_home, store) = create_home(10_000);
        let (connection, channel) = (store.database.connect().unwrap(), store.find_channel("room").unwrap());
        connection.pragma_update(None, "journal_mode", mode).unwrap();
        let mut durations = [(); 3].map(|()| Vec::new());
        for index in 0..200_u16 {
            let (uid, text) = (MessageUid(rand::random()), format!("{index:200}"));
            let start_time = Instant::now();
            store.enqueue_message(uid, &channel.invite, text.as_bytes(), TIME).unwrap();
            store.bind_message_id(EPOCH.next(), index, derive_signal(&text), uid).unwrap();
            durations[0].push(start_time.elapsed());
            store.accept_message(uid, EPOCH, true).unwrap();
            let start_time = Instant::now();
            store.insert_delivery(&create_delivery(&channel, EPOCH, &text), TIME).unwrap();
            durations[1].push(start_time.elapsed());
            store.mark_read(&store.peek_unread(None).unwrap().unwrap(), false).unwrap();
            connection.execute_batch(erase_sql).unwrap();
            durations[2].push(start_time.elapsed());
        }
        durations.iter_mut().for_each(|durations| durations.sort());
        let [send, store, read] = durations.map(|durations| (durations[100], durations[197]));
        println!("{mode} {erase_sql}: p50 and p99 to send {send:.1?}, store {store:.1?}, store and read {read:.1?}");
    }
}

#[test]
fn closed_store_verifies_a_restored_backup_once() {
    let count_read_bytes = || read_statistic("/proc/thread-self/io", "rchar:");
    let ((_original, backup), (home, mut store)) = (create_home(4000), create_home(1));
    store.close();
    let scratch = tempdir().unwrap();
    backup.write_backup(&scratch.path().join("backup")).unwrap();
    fs::copy(scratch.path().join("backup"), home.path().join("client.sqlite")).unwrap();
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        let start_bytes = count_read_bytes();
        store.count_pending().unwrap();
        store.close();
        count_read_bytes() - start_bytes
    });
    assert!(second_bytes < first_bytes / 10, "the calls read {first_bytes} and {second_bytes} bytes");
}

#[test]
fn deletion_of_a_long_history_needs_bounded_memory() {
    const CHILD_VARIABLE: &str = "SELKIE_TEST_MEASURE_MEMORY";
    // The peak is that of a whole process.
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1");
        let stdout = String::from_utf8(command.output().unwrap().stdout).unwrap();
        return assert!(stdout.contains(" 1 passed"), "{stdout}");
    }
    let [(_left_home, left), (_pruned_home, pruned)] = [30_000; 2].map(create_home);
    let start_kb = read_statistic("/proc/self/status", "VmHWM:");
    left.remove_channel("room").unwrap();
    pruned.prune(Timestamp(1 << 41), std::time::Duration::ZERO).unwrap();
    let growth_kb = read_statistic("/proc/self/status", "VmHWM:").saturating_sub(start_kb);
    assert!(growth_kb < 8_000, "the peak has grown by {growth_kb} kB");
    for store in [left, pruned] {
        assert_eq!(store.query_value::<u64>("SELECT count(*) FROM received WHERE time_ms = 0", []).unwrap(), 0);
    }
}
