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

fn create_disk(file: &[u8]) -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new();
    disk.write_at(FILE_NAME, 0, file).and_then(|()| disk.sync(FILE_NAME)).unwrap();
    Arc::new(disk)
}

fn flip_bit(file: &[u8], bit_index: usize) -> Vec<u8> {
    let disk = create_disk(file);
    disk.flip_bit(FILE_NAME, bit_index);
    read_file(&disk)
}

fn encode_unsalted_record(offset: usize, data: &[u8]) -> Vec<u8> {
    let length = (data.len() as u32).to_le_bytes();
    let checksum = crc32fast::hash(&[&(offset as u64).to_le_bytes()[..], &length, data].concat());
    [&length, &checksum.to_le_bytes(), data].concat()
}

fn encode_version_1_file(records: &[&str]) -> Vec<u8> {
    let mut file = b"selkie\x01\x00".to_vec();
    for record in records {
        file.extend(encode_unsalted_record(file.len(), record.as_bytes()));
    }
    file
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

        let intact_count = [49, 63, 76].iter().filter(|end| **end <= length).count();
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
    for fault in [DiskFault::Full, DiskFault::QuotaExceeded] {
        let (disk, _) = create_storage(&["before"]);
        disk.set_fault(Some(fault));
        assert_eq!(scan_text(&open_storage(&disk)), ["before"]);
    }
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
    let storage = create_storage(&["0123456789"]).1.with_budget(76);
    let other_segment = SegmentId { number: 8, ..SEGMENT };
    let error = storage.append(other_segment, ["0123456789"]).unwrap_err();
    assert_eq!(error.to_string(), "writing 62 bytes would exceed the disk budget of 76 bytes");
    storage.replace(SEGMENT, ["9876543210"]).unwrap();
    storage.remove(SEGMENT).unwrap();
    storage.append(other_segment, ["0123456789"]).unwrap();
    assert_eq!(storage.get_used_bytes(), 62);
}

#[test]
fn damaged_record_is_an_error_and_never_data() {
    let (disk, storage) = create_storage(&["intact"]);
    assert!(matches!(storage.read(SEGMENT, Location(9)), Err(StorageError::Corrupt { offset: 37, .. })));
    assert!(matches!(storage.read(SEGMENT, Location(u64::MAX)), Err(StorageError::Corrupt { .. })));
    disk.write_at(FILE_NAME, 45, b"X").unwrap();
    assert!(matches!(storage.read(SEGMENT, Location::FIRST), Err(StorageError::Corrupt { offset: 36, .. })));
    assert!(matches!(storage.scan(SEGMENT), Err(StorageError::Corrupt { offset: 36, .. })));
    storage.append(SEGMENT, ["new"]).unwrap();
    assert!(matches!(storage.scan(SEGMENT), Err(StorageError::Corrupt { offset: 36, .. })));
    storage.discard_damage(SEGMENT).unwrap();
    assert_eq!(scan_text(&storage), ["new"]);
}

#[test]
fn any_flipped_bit_is_reported_and_costs_only_its_record() {
    let records = ["first", "", "third\0\0"];
    let (disk, storage) = create_storage(&records);
    let (file, scanned) = (read_file(&disk), storage.scan(SEGMENT).unwrap());
    let ranges = [36..49, 49..57, 57..72];
    for bit_index in 0..72 * 8 {
        let damaged_file = flip_bit(&file, bit_index);
        let disk = create_disk(&damaged_file);
        let storage = open_storage(&disk);
        let errors =
            [storage.check_segment(SEGMENT).err(), storage.scan(SEGMENT).err(), storage.append(SEGMENT, ["new"]).err()];
        assert!(errors.iter().all(|error| matches!(error, Some(StorageError::Corrupt { .. }))), "bit {bit_index}");
        assert_eq!(read_file(&disk), damaged_file);

        let intact = scanned.iter().zip(&ranges).filter(|(_, range)| !range.contains(&(bit_index / 8)));
        let mut expected: Vec<_> = intact.map(|(record, _)| record.clone()).collect();
        assert_eq!(storage.scan_intact(SEGMENT).unwrap(), expected, "bit {bit_index}");
        expected.push((storage.append(SEGMENT, ["new"]).unwrap()[0], "new".into()));
        disk.lose_power(0);
        assert_eq!(open_storage(&disk).scan(SEGMENT).unwrap(), expected, "bit {bit_index}");
    }
    for bit_index in 72 * 8..file.len() * 8 {
        assert_eq!(scan_text(&open_storage(&create_disk(&flip_bit(&file, bit_index)))), records);
    }
}

#[test]
fn records_between_zeroed_ranges_are_kept() {
    let record = "x".repeat(992);
    let disk = create_storage(&[record.as_str(); 1000]).0;
    disk.write_at(FILE_NAME, 4096, &[0; 4096]).unwrap();
    disk.write_at(FILE_NAME, 100_036, &vec![0; 600_000]).unwrap();
    let records = open_storage(&disk).scan_intact(SEGMENT).unwrap();
    assert!(records.iter().map(|(location, _)| location.0 / 1000).eq((0..4).chain(9..100).chain(700..1000)));
}

#[test]
fn long_records_after_a_damaged_length_are_kept() {
    let long_record = "x".repeat(300_000);
    let disk = create_storage(&["first", &long_record, &long_record, "last"]).0;
    disk.write_at(FILE_NAME, 36, &[0; 8]).unwrap();
    let storage = open_storage(&disk);
    storage.discard_damage(SEGMENT).unwrap();
    assert_eq!(scan_text(&storage).iter().map(String::len).collect::<Vec<_>>(), [300_000, 300_000, 4]);
}

#[test]
fn bad_sector_costs_only_its_records() {
    let record = "x".repeat(992);
    for (offset, expected_indexes) in [(0, [0..0, 5..20]), (5000, [0..4, 9..20]), (20_035, [0..16, 0..0])] {
        for is_restarted in [false, true] {
            let (disk, storage) = create_storage(&[record.as_str(); 20]);
            disk.mark_bad_sector(FILE_NAME, offset);
            let storage = if is_restarted { open_storage(&disk) } else { storage };
            assert!(matches!(storage.check_segment(SEGMENT), Err(StorageError::Corrupt { .. })));
            let mut records = storage.scan_intact(SEGMENT).unwrap();
            let indexes: Vec<_> = records.iter().map(|(location, _)| location.0 / 1000).collect();
            assert_eq!(indexes, Vec::from_iter(expected_indexes.clone().into_iter().flatten()));
            records.push((storage.append(SEGMENT, ["new"]).unwrap()[0], "new".into()));
            disk.lose_power(0);
            assert_eq!(open_storage(&disk).scan(SEGMENT).unwrap(), records);
        }
    }
}

#[test]
fn other_read_errors_discard_nothing() {
    let (disk, storage) = create_storage(&["first"]);
    disk.set_fault(Some(DiskFault::ReadFails));
    assert!(matches!(storage.scan_intact(SEGMENT), Err(StorageError::Io { .. })));
    disk.set_fault(None);
    assert_eq!(scan_text(&storage), ["first"]);
}

#[test]
fn file_that_is_deleted_while_it_is_open_is_damage() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open(directory.path()).unwrap();
    storage.append(SEGMENT, ["first"]).unwrap();
    assert_eq!(storage.list_truncated(SEGMENT.kind).unwrap(), []);
    std::fs::remove_file(directory.path().join(FILE_NAME)).unwrap();
    assert_eq!(storage.list_truncated(SEGMENT.kind).unwrap(), [SEGMENT]);
    storage.discard_damage(SEGMENT).unwrap();
    storage.append(SEGMENT, ["new"]).unwrap();
    drop(storage);
    assert_eq!(scan_text(&Storage::open(directory.path()).unwrap()), ["new"]);
}

#[test]
fn lost_header_costs_only_the_records_beside_it() {
    let disk = create_storage(&["first", "second"]).0;
    disk.write_at(FILE_NAME, 0, &[0; 40]).unwrap();
    let storage = open_storage(&disk);
    assert!(matches!(storage.scan(SEGMENT), Err(StorageError::Corrupt { offset: 0, .. })));
    storage.discard_damage(SEGMENT).unwrap();
    assert_eq!(scan_text(&open_storage(&disk)), ["second"]);
}

#[test]
fn lost_header_without_an_end_marker_is_damage_and_the_segment_starts_again() {
    let disk = create_storage(&["first", "second"]).0;
    disk.truncate(FILE_NAME, 63).unwrap();
    disk.write_at(FILE_NAME, 0, &[0; 40]).unwrap();
    let storage = open_storage(&disk);
    assert!(matches!(storage.scan(SEGMENT), Err(StorageError::Corrupt { offset: 0, .. })));
    storage.discard_damage(SEGMENT).unwrap();
    storage.append(SEGMENT, ["new"]).unwrap();
    assert_eq!(scan_text(&open_storage(&disk)), ["new"]);
}

#[test]
fn scan_prefix_cuts_the_segment_at_the_damage() {
    let disk = create_disk(&flip_bit(&read_file(&create_storage(&["first", "second", "third"]).0), 60 * 8));
    let storage = open_storage(&disk);
    assert_eq!(storage.scan_prefix(SEGMENT).unwrap(), [(Location::FIRST, "first".into())]);
    storage.append(SEGMENT, ["SECOND"]).unwrap();
    assert_eq!(scan_text(&open_storage(&disk)), ["first", "SECOND"]);
}

#[test]
fn payload_that_imitates_a_record_is_never_returned() {
    for (disk, offset) in [(create_storage(&[]).0, 36), (create_disk(&encode_version_1_file(&[])), 8)] {
        let payload = [b"text", &encode_unsalted_record(offset + 12, b"forged")[..], b"text"].concat();
        open_storage(&disk).append(SEGMENT, [payload]).unwrap();
        let file = read_file(&disk);
        for damaged_file in [flip_bit(&file, offset * 8 + 20), file[..file.len() - 10].to_vec()] {
            assert_eq!(open_storage(&create_disk(&damaged_file)).scan_intact(SEGMENT).unwrap(), []);
        }
    }
}

#[test]
fn newer_format_version_is_refused_and_left_intact() {
    let file = b"selkie\x03\x00salt".repeat(4);
    let disk = create_disk(&file);
    let result = open_storage(&disk).append(SEGMENT, ["more"]);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 3, .. })));
    assert_eq!(read_file(&disk), file);
}

#[test]
fn layouts_of_all_versions_are_read_and_extended() {
    let version_1_file = b"selkie\x01\x00\x03\x00\x00\x00\x2d\x4d\xd7\xe3abc".to_vec();
    let version_2_file =
        [&b"selkie\x02\x00salt".repeat(3)[..], b"\x03\x00\x00\x00\xf3\xdd\x11\x9babc\xff\xff\xff\xff\xde\xce\xd1\x6b"]
            .concat();
    for disk in [version_1_file, version_2_file].map(|file| create_disk(&file)) {
        assert_eq!(open_storage(&disk).check_segment(SEGMENT).unwrap(), 0);
        assert_eq!(open_storage(&disk).read(SEGMENT, Location::FIRST).unwrap(), "abc");
        assert_eq!(open_storage(&disk).append(SEGMENT, ["new"]).unwrap(), [Location::FIRST.skip_record(3)]);
        assert_eq!(scan_text(&open_storage(&disk)), ["abc", "new"]);
    }
}

#[test]
fn version_1_file_tells_a_flipped_bit_from_a_torn_write() {
    let records = ["first", "second", "third"];
    let file = encode_version_1_file(&records);
    for bit_index in 0..file.len() * 8 {
        assert!(open_storage(&create_disk(&flip_bit(&file, bit_index))).scan(SEGMENT).is_err(), "bit {bit_index}");
    }
    for (length, zero_fill_bytes) in (0..=file.len()).flat_map(|length| [(length, 0), (length, file.len() - length)]) {
        let disk = create_disk(&[&file[..length], &vec![0; zero_fill_bytes]].concat());
        let intact_count = [21, 35, 48].iter().filter(|end| **end <= length).count();
        assert_eq!(scan_text(&open_storage(&disk)), records[..intact_count], "length {length}");
    }
    let storage = open_storage(&create_disk(&flip_bit(&file, 30 * 8)));
    storage.discard_damage(SEGMENT).unwrap();
    assert_eq!(scan_text(&storage), ["first", "third"]);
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
