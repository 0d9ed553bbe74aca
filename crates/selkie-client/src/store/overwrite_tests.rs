//! Tests of a `cp` over a database that is open.

use std::fs;
use std::path::PathBuf;

use tempfile::{TempDir, tempdir};

use super::tests::NETWORK_ID;
use super::*;

struct Home {
    directory: TempDir,
}

impl Home {
    fn create() -> (Self, Store) {
        let home = Self { directory: tempdir().unwrap() };
        let store = home.open_store().unwrap();
        write_offset(&store, 1).unwrap();
        (home, store)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn open_store(&self) -> Result<Store> {
        Store::open(&self.get_path("db"), &NETWORK_ID)
    }

    /// Uses another process, because closing the files would release this one's locks.
    fn copy_file(&self, source: &str, destination: &str) {
        let paths = [source, destination].map(|name| self.get_path(name));
        assert!(std::process::Command::new("cp").args(paths).status().unwrap().success());
    }

    fn block_checkpoints(&self) -> Connection {
        let reader = Connection::open(self.get_path("db")).unwrap();
        reader.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
        reader.execute_batch("BEGIN").unwrap();
        reader.query_row("SELECT 1 FROM device", [], |_| Ok(())).unwrap();
        reader
    }

    /// Asserts that the file equals `backup`, and opens with the offset of [`Self::create`].
    fn assert_restored(&self) {
        assert!(fs::read(self.get_path("db")).unwrap() == fs::read(self.get_path("backup")).unwrap());
        assert_eq!(self.open_store().unwrap().load_clock_offset().unwrap().0, 1);
    }
}

fn write_offset(store: &Store, offset_ms: i64) -> Result<usize> {
    store.execute("UPDATE device SET clock_offset_ms = ?", [offset_ms])
}

#[track_caller]
fn assert_replaced<T>(result: Result<T>) {
    assert!(matches!(result, Err(Error::HomeReplaced)), "error = {:?}", result.err());
}

#[test]
fn every_connection_detects_an_overwrite_and_leaves_the_backup_unchanged() {
    for (is_plain_copy, commit_count) in [(true, 1), (true, 3), (false, 0), (false, 1)] {
        let (home, writer) = Home::create();
        if is_plain_copy {
            home.copy_file("db", "backup");
        } else {
            writer.copy_database(&home.get_path("backup")).unwrap();
        }
        let idle = home.open_store().unwrap();
        (0..commit_count).for_each(|index| _ = write_offset(&writer, 2 + index).unwrap());
        home.copy_file("backup", "db");
        if commit_count > 0 {
            assert_replaced(home.open_store());
        }
        assert_replaced(write_offset(&idle, 9));
        assert_replaced(write_offset(&writer, 9));
        assert_replaced(writer.load_clock_offset());
        drop((idle, writer));
        home.assert_restored();
    }
}

#[test]
fn log_is_not_copied_into_a_backup_that_overwrites_the_file_before_the_checkpoint() {
    for is_in_transaction in [false, true] {
        let (home, mut store) = Home::create();
        home.copy_file("db", "backup");
        write_offset(&store, 2).unwrap();
        if is_in_transaction {
            assert_replaced(store.run_transaction(|| write_offset(&store, 3).map(|_| home.copy_file("backup", "db"))));
        } else {
            let _reader = home.block_checkpoints();
            write_offset(&store, 3).unwrap();
            home.copy_file("backup", "db");
        }
        store.close();
        home.assert_restored();
    }
}

#[test]
fn overwrite_of_the_index_hides_none_of_the_database() {
    let (home, store) = Home::create();
    let suffixes = ["", "-wal", "-shm"];
    suffixes.iter().for_each(|suffix| home.copy_file(&format!("db{suffix}"), &format!("backup{suffix}")));
    write_offset(&store, 2).unwrap();
    store.load_clock_offset().unwrap();
    suffixes.iter().for_each(|suffix| home.copy_file(&format!("backup{suffix}"), &format!("db{suffix}")));
    assert_replaced(write_offset(&store, 3));
}

/// `cp` takes no lock, so no check can exclude it from the checkpoint that follows.
#[test]
#[should_panic(expected = "known issue: the checkpoint has written into the backup")]
fn known_issue_overwrite_that_overlaps_a_checkpoint_is_usable() {
    let (home, mut store) = Home::create();
    home.copy_file("db", "backup");
    store.execute("INSERT INTO cache VALUES ('later', x'')", []).unwrap();
    let reader = home.block_checkpoints();
    write_offset(&store, 2).unwrap();
    drop(reader);
    let checked_connection = store.connection.connect().unwrap();
    home.copy_file("backup", "db");
    checked_connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |_| Ok(())).unwrap();
    store.close();
    let file = recovery::open_without_log(&home.get_path("db")).unwrap();
    assert!(checksum::find_defect(&file).unwrap().is_none(), "known issue: the checkpoint has written into the backup");
}

#[test]
#[should_panic(expected = "known issue: the overwrite passes as another process's commit")]
fn known_issue_overwrite_by_a_copy_with_one_more_commit_is_detected() {
    let (home, store) = Home::create();
    home.copy_file("db", "backup");
    // The opening of a copy is one commit.
    drop(Store::open(&home.get_path("backup"), &NETWORK_ID).unwrap());
    home.copy_file("backup", "db");
    let is_detected = matches!(store.check_path(), Err(Error::HomeReplaced));
    assert!(is_detected, "known issue: the overwrite passes as another process's commit");
}

#[test]
#[should_panic(expected = "known issue: the overwritten index matches the overwritten database")]
fn known_issue_overwrite_of_the_whole_home_is_detected_by_a_connection_that_was_idle_since_the_copy() {
    let (home, writer) = Home::create();
    let (idle, suffixes) = (home.open_store().unwrap(), ["", "-wal", "-shm"]);
    suffixes.iter().for_each(|suffix| home.copy_file(&format!("db{suffix}"), &format!("backup{suffix}")));
    write_offset(&writer, 2).unwrap();
    suffixes.iter().for_each(|suffix| home.copy_file(&format!("backup{suffix}"), &format!("db{suffix}")));
    let is_detected = matches!(write_offset(&idle, 3), Err(Error::HomeReplaced));
    assert!(is_detected, "known issue: the overwritten index matches the overwritten database");
}

#[test]
#[should_panic(expected = "known issue: the closed store keeps failing")]
fn known_issue_overwrite_under_another_connection_leaves_a_closed_store_usable() {
    let (home, mut closed) = Home::create();
    home.copy_file("db", "backup");
    closed.close();
    let other = home.open_store().unwrap();
    write_offset(&other, 2).unwrap();
    home.copy_file("backup", "db");
    _ = closed.load_clock_offset();
    closed.close();
    assert_replaced(other.load_clock_offset());
    drop(other);
    closed.load_clock_offset().expect("known issue: the closed store keeps failing");
}

#[test]
fn unfinished_copy_is_an_overwrite() {
    for size_bytes in [0, 5000] {
        let (home, store) = Home::create();
        fs::File::options().write(true).open(home.get_path("db")).unwrap().set_len(size_bytes).unwrap();
        assert_replaced(write_offset(&store, 2));
    }
}

#[test]
fn concurrent_commits_vacuums_and_delayed_checkpoints_are_no_overwrite() {
    let (home, store) = Home::create();
    let reader = home.block_checkpoints();
    (2..4).for_each(|offset_ms| _ = write_offset(&store, offset_ms).unwrap());
    drop(reader);
    std::thread::scope(|scope| {
        let writers = [false, false, true].map(|runs_vacuum| {
            let mut store = home.open_store().unwrap();
            scope.spawn(move || {
                for offset_ms in 0..30 {
                    write_offset(&store, offset_ms).unwrap();
                    if runs_vacuum {
                        store.connection.run_vacuum().unwrap();
                        store.close();
                    }
                }
            })
        });
        while writers.iter().any(|writer| !writer.is_finished()) {
            store.load_clock_offset().unwrap();
        }
    });
    write_offset(&store, 1).unwrap();
}
