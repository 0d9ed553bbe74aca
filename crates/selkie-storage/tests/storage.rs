use std::sync::Arc;

use selkie_storage::{Disk, DiskFault, Location, MemoryDisk, SegmentId, Storage, StorageError};

const SEGMENT: SegmentId = SegmentId { kind: "test-log", number: 7 };
const FILE_NAME: &str = "test-log-7.seg";

fn open_storage(disk: &Arc<MemoryDisk>) -> Storage {
    Storage::new(disk.clone()).unwrap()
}

fn create_storage(records: &[&str]) -> (Arc<MemoryDisk>, Storage) {
    let disk = Arc::new(MemoryDisk::new());
    let storage = open_storage(&disk);
    storage.append(SEGMENT, records).unwrap();
    (disk, storage)
}

fn scan_text(storage: &Storage) -> Vec<String> {
    storage.scan(SEGMENT).unwrap().into_iter().map(|(_, record)| String::from_utf8(record.into()).unwrap()).collect()
}

fn read_file(disk: &MemoryDisk) -> Vec<u8> {
    disk.read_at(FILE_NAME, 0, usize::MAX).unwrap()
}

#[test]
fn files_survive_reopening_and_the_directory_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open(directory.path()).unwrap();
    let large_record = "x".repeat(600_000);
    let locations = storage.append(SEGMENT, ["a", "", &large_record]).unwrap();
    for number in [100, 20] {
        storage.replace(SegmentId { number, ..SEGMENT }, ["b"]).unwrap();
    }
    storage.remove(SegmentId { number: 20, ..SEGMENT }).unwrap();
    assert!(matches!(Storage::open(directory.path()), Err(StorageError::Locked { .. })));
    let used_bytes = storage.get_used_bytes();
    drop(storage);

    let storage = Storage::open(directory.path()).unwrap();
    assert_eq!(storage.get_used_bytes(), used_bytes);
    assert_eq!(storage.list(SEGMENT.kind).unwrap(), [7, 100]);
    assert_eq!(storage.read(SEGMENT, locations[2]).unwrap(), large_record);
    storage.append(SEGMENT, ["c"]).unwrap();
    assert_eq!(scan_text(&storage), ["a", "", &large_record, "c"]);
    assert!(storage.scan(SegmentId { number: 20, ..SEGMENT }).unwrap().is_empty());
}

#[test]
fn write_torn_at_any_byte_keeps_a_prefix_and_takes_new_records() {
    let records = ["first", "second", "third"];
    let file = read_file(&create_storage(&records).0);
    for (length, zero_fill_bytes) in (0..=file.len()).flat_map(|length| [(length, 0), (length, 64)]) {
        let disk = Arc::new(MemoryDisk::new());
        disk.write_at(FILE_NAME, 0, &[&file[..length], &vec![0; zero_fill_bytes]].concat()).unwrap();
        open_storage(&disk).append(SEGMENT, ["new"]).unwrap();
        disk.lose_power(0);

        let intact_count = [21, 35, 48].iter().filter(|end| **end <= length).count();
        assert_eq!(scan_text(&open_storage(&disk)), [&records[..intact_count], &["new"]].concat(), "length {length}");
    }
}

#[test]
fn failed_append_loses_nothing_and_the_segment_recovers() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let (disk, storage) = create_storage(&["before"]);
        disk.set_fault(Some(fault));
        assert!(matches!(storage.append(SEGMENT, ["failed"; 9]), Err(StorageError::Io { .. })));
        assert_eq!(scan_text(&storage), ["before"]);

        disk.set_fault(None);
        storage.append(SEGMENT, ["after!"]).unwrap();
        disk.lose_power(usize::MAX);
        assert_eq!(scan_text(&open_storage(&disk)), ["before", "after!"], "{fault:?}");
    }
}

#[test]
fn scan_makes_records_of_a_killed_process_durable() {
    let disk = Arc::new(MemoryDisk::new());
    disk.write_at(FILE_NAME, 0, &read_file(&create_storage(&["unsynced"]).0)).unwrap();
    assert_eq!(scan_text(&open_storage(&disk)), ["unsynced"]);
    disk.lose_power(0);
    assert_eq!(scan_text(&open_storage(&disk)), ["unsynced"]);
}

#[test]
fn records_behind_a_failed_fsync_are_durable_once_a_later_process_has_read_them() {
    let disk = Arc::new(MemoryDisk::new());
    disk.write_at(FILE_NAME, 0, &read_file(&create_storage(&["unsynced"]).0)).unwrap();
    disk.set_fault(Some(DiskFault::SyncFails));
    assert!(open_storage(&disk).scan(SEGMENT).is_err());
    disk.set_fault(None);
    open_storage(&disk).append(SEGMENT, ["later"]).unwrap();
    disk.lose_power(0);
    assert_eq!(scan_text(&open_storage(&disk)), ["unsynced", "later"]);
}

#[test]
fn a_full_disk_stays_readable_after_a_restart() {
    let (disk, _) = create_storage(&["before"]);
    disk.set_fault(Some(DiskFault::Full));
    assert_eq!(scan_text(&open_storage(&disk)), ["before"]);
}

#[test]
fn replace_is_atomic() {
    let (disk, storage) = create_storage(&["old", "older"]);
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        disk.set_fault(Some(fault));
        assert!(storage.replace(SEGMENT, ["new"]).is_err());
        assert_eq!(scan_text(&storage), ["old", "older"]);
        assert_eq!(disk.list_files().unwrap().len(), 1);
    }
    disk.set_fault(None);
    storage.replace(SEGMENT, ["new"]).unwrap();
    disk.lose_power(0);
    assert_eq!(scan_text(&open_storage(&disk)), ["new"]);
}

#[test]
fn budget_refuses_growth_until_a_segment_is_removed() {
    let storage = create_storage(&["0123456789"]).1.with_budget(40);
    let other_segment = SegmentId { number: 8, ..SEGMENT };
    let error = storage.append(other_segment, ["0123456789"]).unwrap_err();
    assert_eq!(error.to_string(), "writing 26 bytes would exceed the disk budget of 40 bytes");
    storage.replace(SEGMENT, ["9876543210"]).unwrap();
    storage.remove(SEGMENT).unwrap();
    storage.append(other_segment, ["0123456789"]).unwrap();
    assert_eq!(storage.get_used_bytes(), 26);
}

#[test]
fn damaged_record_is_an_error_and_never_data() {
    let (disk, storage) = create_storage(&["intact"]);
    assert!(matches!(storage.read(SEGMENT, Location(9)), Err(StorageError::Corrupt { offset: 9, .. })));
    assert!(matches!(storage.read(SEGMENT, Location(u64::MAX)), Err(StorageError::Corrupt { .. })));
    disk.write_at(FILE_NAME, 17, b"X").unwrap();
    assert!(matches!(storage.read(SEGMENT, Location::FIRST), Err(StorageError::Corrupt { offset: 8, .. })));
    assert!(matches!(storage.scan(SEGMENT), Err(StorageError::Corrupt { offset: 8, .. })));
    storage.append(SEGMENT, ["new"]).unwrap();
    assert_eq!(scan_text(&storage), ["new"]);
}

#[test]
fn newer_format_version_is_refused_and_left_intact() {
    let disk = create_storage(&["record"]).0;
    disk.write_at(FILE_NAME, 6, &[2, 0]).unwrap();
    let file = read_file(&disk);
    let result = open_storage(&disk).append(SEGMENT, ["more"]);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })));
    assert_eq!(read_file(&disk), file);
}

#[test]
fn version_1_layout_is_stable() {
    assert_eq!(read_file(&create_storage(&["abc"]).0), b"selkie\x01\x00\x03\x00\x00\x00\x2d\x4d\xd7\xe3abc");
}

#[test]
fn concurrent_appends_keep_their_locations() {
    let storage = create_storage(&[]).1;
    std::thread::scope(|scope| {
        for thread_index in 0..4 {
            let storage = &storage;
            scope.spawn(move || {
                for record in (0..100).map(|index| format!("{thread_index}/{index}")) {
                    let location = storage.append(SEGMENT, [&record]).unwrap()[0];
                    assert_eq!(storage.read(SEGMENT, location).unwrap(), record);
                }
            });
        }
    });
    assert_eq!(scan_text(&storage).len(), 400);
}
