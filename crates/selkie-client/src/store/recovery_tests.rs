//! Tests of the first opening after a kill or a restore, and of the resources that a large home needs.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs;

use rusqlite::ffi;
use tempfile::{TempDir, tempdir};

use super::tests::NETWORK_ID;
use super::*;

thread_local! {
    /// How many of this thread's reads succeed, and how many then fail.
    static READ_FAULT: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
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

fn open_store(home: &TempDir) -> Result<Store> {
    Store::open(&home.path().join("db"), &NETWORK_ID)
}

fn copy_file(source: &TempDir, destination: &TempDir, name: &str) {
    fs::copy(source.path().join(name), destination.path().join(name)).unwrap();
}

/// Returns a home whose channel `room` has `message_count` read messages of 900 bytes.
fn create_home(message_count: u32) -> (TempDir, Store) {
    let home = tempdir().unwrap();
    let fixture = include_str!("../../tests/fixtures/store-v2.sql");
    Connection::open(home.path().join("db")).unwrap().execute_batch(fixture).unwrap();
    let store = open_store(&home).unwrap();
    store.execute("UPDATE channels SET name = 'room' WHERE name = 'friends'", []).unwrap();
    let sql = "WITH RECURSIVE numbers(n) AS (SELECT ? UNION ALL SELECT n + 1 FROM numbers WHERE n < ?)
               INSERT INTO inbox (channel_id, digest, uid, epoch, time_ms, is_own, is_read, payload)
               SELECT id, CAST(n AS BLOB), x'', 0, 0, 0, 1, zeroblob(900) FROM numbers, channels WHERE name = 'room'";
    for first in (1..=message_count).step_by(2000) {
        store.execute(sql, [first, message_count.min(first + 1999)]).unwrap();
    }
    (home, store)
}

fn block_checkpoints(home: &TempDir) -> Connection {
    let reader = Connection::open(home.path().join("db")).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    reader.query_row("SELECT 1 FROM device", [], |_| Ok(())).unwrap();
    reader
}

#[test]
fn read_errors_neither_discard_a_log_nor_report_a_torn_copy() {
    let ((home, store), old_home) = (create_home(1), tempdir().unwrap());
    copy_file(&home, &old_home, "db");
    let _reader = block_checkpoints(&home);
    store.execute("UPDATE channels SET name = 'renamed' WHERE name = 'room'", []).unwrap();
    let mut errors = Vec::new();
    for (success_count, failure_count) in (0..60).flat_map(|count| [(count, 1), (count, 2), (count, 4)]) {
        let killed_home = tempdir().unwrap();
        copy_file(&old_home, &killed_home, "db");
        copy_file(&home, &killed_home, "db-wal");
        inject_read_errors(success_count, failure_count);
        errors.extend(recovery::recover_database(&killed_home.path().join("db")).err());
        inject_read_errors(0, 0);
        let snapshot = Store::load_snapshot(&killed_home.path().join("db"), &NETWORK_ID).unwrap();
        assert!(snapshot.find_channel("renamed").is_ok(), "{failure_count} errors after {success_count} reads");
    }
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|error| !error.to_string().contains("restore another backup")), "{errors:?}");
}

#[test]
fn snapshot_includes_a_log_whose_index_file_is_unusable() {
    let ((home, store), killed_home) = (create_home(1), tempdir().unwrap());
    copy_file(&home, &killed_home, "db");
    let _reader = block_checkpoints(&home);
    store.execute("UPDATE channels SET name = 'renamed' WHERE name = 'room'", []).unwrap();
    copy_file(&home, &killed_home, "db-wal");
    // SQLite fails on this index as it does on one that a full disk cannot extend.
    rustix::fs::mkfifoat(rustix::fs::CWD, killed_home.path().join("db-shm"), OWNER_ONLY.into()).unwrap();
    Store::load_snapshot(&killed_home.path().join("db"), &NETWORK_ID).unwrap().find_channel("renamed").unwrap();
}

#[test]
fn log_of_a_killed_leave_changes_no_backup() {
    let ((home, store), backup) = (create_home(1), tempdir().unwrap());
    copy_file(&home, &backup, "db");
    // `restart_log` then fails, so the log keeps the frames of the last commit, as after a kill.
    let sql = "CREATE TEMP TRIGGER keep_log BEFORE DELETE ON checksum BEGIN SELECT raise(ABORT, 'killed'); END";
    store.connection.execute_batch(sql).unwrap();
    let (other_home, _) = create_home(2);
    let check_restores = || {
        for backup in [&backup, &other_home] {
            let restored = tempdir().unwrap();
            copy_file(&home, &restored, "db-wal");
            copy_file(backup, &restored, "db");
            Store::load_snapshot(&restored.path().join("db"), &NETWORK_ID).unwrap().find_channel("room").unwrap();
            open_store(&restored).unwrap().find_channel("room").unwrap();
        }
    };
    store.prepare_removal("room").unwrap();
    store.remove_channel("room").unwrap();
    check_restores();
    store.connection.run_vacuum().unwrap();
    check_restores();
}

#[test]
#[should_panic(expected = "known issue: the backup gets the log's commits")]
fn known_issue_backup_that_equals_the_replaced_file_gets_its_log() {
    let ((home, store), restored) = (create_home(1), tempdir().unwrap());
    copy_file(&home, &restored, "db");
    let _reader = block_checkpoints(&home);
    store.prepare_removal("room").unwrap();
    store.remove_channel("room").unwrap();
    copy_file(&home, &restored, "db-wal");
    let result = open_store(&restored).unwrap().find_channel("room");
    assert!(result.is_ok(), "known issue: the backup gets the log's commits");
}

/// A truncation stands in for a full copy-on-write disk, which also cannot back a page of the mapped `-shm` file.
#[test]
#[should_panic(expected = "known issue: a fault in the mapped index ends the process")]
fn known_issue_index_page_without_a_block_results_in_an_error() {
    use std::os::unix::process::ExitStatusExt;
    const PATH_VARIABLE: &str = "SELKIE_TEST_DATABASE";
    if let Some(path) = std::env::var_os(PATH_VARIABLE) {
        let store = Store::open(Path::new(&path), &NETWORK_ID).unwrap();
        fs::write(database::append_suffix(Path::new(&path), "-shm"), []).unwrap();
        _ = store.load_clock_offset();
        std::process::exit(0);
    }
    let (home, mut child) = (tempdir().unwrap(), std::process::Command::new("sh"));
    child.args(["-c", r#"ulimit -c 0; exec "$0" "$1""#]).env(PATH_VARIABLE, home.path().join("db"));
    child.arg(std::env::current_exe().unwrap()).arg("known_issue_index_page_without_a_block").current_dir(&home);
    let signal = child.output().unwrap().status.signal();
    assert_ne!(signal, Some(libc::SIGBUS), "known issue: a fault in the mapped index ends the process");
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
fn closed_store_verifies_a_restored_backup_once() {
    let count_read_bytes = || read_statistic("/proc/thread-self/io", "rchar:");
    let ((backup, _), (home, mut store)) = (create_home(4000), create_home(1));
    store.close();
    copy_file(&backup, &home, "db");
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
    left.connection.run_vacuum().unwrap();
    left.remove_channel("room").unwrap();
    left.erase_deleted().unwrap();
    pruned.prune(Timestamp(1 << 41), std::time::Duration::ZERO).unwrap();
    let growth_kb = read_statistic("/proc/self/status", "VmHWM:").saturating_sub(start_kb);
    assert!(growth_kb < 8_000, "the peak has grown by {growth_kb} kB");
    for store in [left, pruned] {
        assert_eq!(store.query_value::<u64>("SELECT count(*) FROM inbox WHERE time_ms = 0", []).unwrap(), 0);
    }
}
