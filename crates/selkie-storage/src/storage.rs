//! Appending to, replacing, scanning and removing segments.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::format::{SegmentReader, encode_records, parse_file_name};
use crate::{Disk, FileDisk, Location, SegmentId, StorageError};

const SCAN_READ_AHEAD_BYTES: usize = 256 * 1024;
/// Covers most records and their header in one read.
const RECORD_READ_AHEAD_BYTES: usize = 4096;
/// Exceeds the largest append, which is all that an earlier process can have left unsynced.
const REWRITTEN_TAIL_BYTES: u64 = 32 << 20;
const TEMPORARY_SUFFIX: &str = ".tmp";

/// The segments of one data directory. Clones share their state, and any thread may call any method.
///
/// Writes and scans of one segment run one at a time. Reads never wait for an append or a scan.
#[derive(Clone)]
pub struct Storage {
    shared: Arc<Shared>,
    budget_bytes: u64,
}

struct Shared {
    disk: Arc<dyn Disk>,
    segments: Mutex<BTreeMap<String, Arc<Segment>>>,
    used_bytes: AtomicU64,
}

#[derive(Default)]
struct Segment {
    /// The file's length until the first scan, then the length of its intact records.
    length: AtomicU64,
    state: Mutex<SegmentState>,
    /// Shared by readers, and held exclusively while the file is renamed over or removed.
    file_lock: RwLock<()>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum SegmentState {
    /// Left by an earlier process: it may end in a torn record, or in records that were never synced.
    Unscanned,
    /// The file is missing, or has bytes past `length` that the next append must truncate.
    #[default]
    DirtyTail,
    Clean,
}

impl Storage {
    /// Opens the segments on `disk`, without a disk budget.
    pub fn new(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let mut segments = BTreeMap::new();
        let mut used_bytes = 0;
        for (name, length) in disk.list_files().map_err(StorageError::List)? {
            if parse_file_name(&name).is_some() {
                used_bytes += length;
                let segment =
                    Segment { length: length.into(), state: SegmentState::Unscanned.into(), ..Segment::default() };
                segments.insert(name, Arc::new(segment));
            } else if name.strip_suffix(TEMPORARY_SUFFIX).and_then(parse_file_name).is_some() {
                remove_temporary_file(&*disk, &name);
            }
        }
        let shared = Shared { disk, segments: segments.into(), used_bytes: used_bytes.into() };
        Ok(Self { shared: Arc::new(shared), budget_bytes: u64::MAX })
    }

    /// Creates `directory` if it is missing, locks it and opens its segments.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::new(Arc::new(FileDisk::open(directory)?))
    }

    /// Refuses writes that would grow the segments past `budget_bytes` in total.
    #[must_use]
    pub fn with_budget(self, budget_bytes: u64) -> Self {
        Self { budget_bytes, ..self }
    }

    /// Returns the disk budget, or `u64::MAX` if there is none.
    pub fn get_budget_bytes(&self) -> u64 {
        self.budget_bytes
    }

    /// Returns the total length of all segments.
    pub fn get_used_bytes(&self) -> u64 {
        self.shared.used_bytes.load(Relaxed)
    }

    /// Appends `records` with one write and one fsync, and returns their locations. Creates a missing segment.
    ///
    /// After an error the segment keeps every earlier record and takes new ones. A prefix of the failed records may
    /// reappear after a restart, as it may after a crash during this call.
    pub fn append(
        &self,
        segment: SegmentId,
        records: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Result<Vec<Location>, StorageError> {
        let name = segment.to_string();
        let entry = self.get_or_insert_segment(&name);
        let mut state = entry.state.lock();
        if *state == SegmentState::Unscanned {
            self.scan_locked(segment, &entry, &mut state, |_, _| {})?;
        }
        let length = entry.length.load(Relaxed);
        let (data, locations) = encode_records(length, records)?;
        self.check_budget(data.len() as u64)?;

        // A failed fsync may leave pages that read back but never reach the disk, so they are truncated, not retried.
        let disk = &*self.shared.disk;
        if std::mem::replace(&mut *state, SegmentState::DirtyTail) == SegmentState::DirtyTail {
            disk.truncate(&name, length).map_err(segment.wrap_error())?;
        }
        if let Err(error) = disk.write_at(&name, length, &data).and_then(|()| disk.sync(&name)) {
            // If this fails too, the next append or the next process's first scan deals with the tail.
            _ = disk.truncate(&name, length);
            return Err(segment.wrap_error()(error));
        }
        *state = SegmentState::Clean;
        self.set_length(&entry, length + data.len() as u64);
        Ok(locations)
    }

    /// Atomically replaces the segment's content with `records`, and returns their locations.
    pub fn replace(
        &self,
        segment: SegmentId,
        records: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Result<Vec<Location>, StorageError> {
        let name = segment.to_string();
        let entry = self.get_or_insert_segment(&name);
        let mut state = entry.state.lock();
        let (data, locations) = encode_records(0, records)?;
        self.check_budget((data.len() as u64).saturating_sub(entry.length.load(Relaxed)))?;

        let disk = &*self.shared.disk;
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let written = disk
            .truncate(&temporary_name, 0)
            .and_then(|()| disk.write_at(&temporary_name, 0, &data))
            .and_then(|()| disk.sync(&temporary_name));
        if let Err(error) = written {
            remove_temporary_file(disk, &temporary_name);
            return Err(segment.wrap_error()(error));
        }
        let _file_lock = entry.file_lock.write();
        if let Err(error) = disk.rename(&temporary_name, &name) {
            // Either file may now have the name. The next scan finds the true length.
            if entry.length.load(Relaxed) > 0 {
                *state = SegmentState::Unscanned;
                self.set_length(&entry, entry.length.load(Relaxed).max(data.len() as u64));
            }
            return Err(segment.wrap_error()(error));
        }
        *state = SegmentState::Clean;
        self.set_length(&entry, data.len() as u64);
        Ok(locations)
    }

    /// Returns every record in order. A missing segment is empty. See [`Storage::scan_with`].
    pub fn scan(&self, segment: SegmentId) -> Result<Vec<(Location, Bytes)>, StorageError> {
        let mut records = Vec::new();
        self.scan_with(segment, |location, record| records.push((location, record)))?;
        Ok(records)
    }

    /// Calls `visit` with each record in order. If the scan succeeds, all of them are durable.
    ///
    /// The segment ends at its first damaged record. Damage to records that this process has seen intact is reported
    /// once, as [`StorageError::Corrupt`].
    ///
    /// Records share 256 KiB read buffers, so copy any that you keep for long.
    /// `visit` must not write to or scan the same segment.
    pub fn scan_with(&self, segment: SegmentId, visit: impl FnMut(Location, Bytes)) -> Result<(), StorageError> {
        match self.get_segment(segment) {
            Some(entry) => self.scan_locked(segment, &entry, &mut entry.state.lock(), visit),
            None => Ok(()),
        }
    }

    /// Returns the record at `location`.
    pub fn read(&self, segment: SegmentId, location: Location) -> Result<Bytes, StorageError> {
        self.read_with(segment, |reader| reader.read(location))
    }

    /// Calls `read` with a reader that sees one version of the segment, even if another thread replaces it.
    ///
    /// `read` must not replace, remove or open a second reader on the same segment.
    pub fn read_with<T>(&self, segment: SegmentId, read: impl FnOnce(&mut SegmentReader) -> T) -> T {
        let entry = self.get_segment(segment).unwrap_or_default();
        let _file_lock = entry.file_lock.read();
        read(&mut SegmentReader::new(&*self.shared.disk, segment, entry.length.load(Relaxed), RECORD_READ_AHEAD_BYTES))
    }

    /// Returns the segment's length in bytes, or 0 if it is missing. It does not touch the disk.
    pub fn get_length(&self, segment: SegmentId) -> u64 {
        self.get_segment(segment).map_or(0, |entry| entry.length.load(Relaxed))
    }

    /// Returns the numbers of the segments of `kind`, in ascending order.
    pub fn list(&self, kind: &str) -> Result<Vec<u64>, StorageError> {
        let files = self.shared.disk.list_files().map_err(StorageError::List)?;
        let names = files.iter().filter_map(|(name, _)| parse_file_name(name));
        let mut numbers: Vec<u64> = names.filter(|name| name.0 == kind).map(|name| name.1).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Removes the segment, if it exists.
    pub fn remove(&self, segment: SegmentId) -> Result<(), StorageError> {
        let Some(entry) = self.get_segment(segment) else { return Ok(()) };
        let name = segment.to_string();
        let mut state = entry.state.lock();
        let _file_lock = entry.file_lock.write();
        *state = SegmentState::DirtyTail;
        self.set_length(&entry, 0);
        self.shared.disk.remove(&name).map_err(segment.wrap_error())?;
        let mut segments = self.shared.segments.lock();
        // A third reference belongs to a writer that waits for the lock and will create the file again.
        if Arc::strong_count(&entry) == 2 {
            segments.remove(&name);
        }
        Ok(())
    }

    fn scan_locked(
        &self,
        segment: SegmentId,
        entry: &Segment,
        state: &mut SegmentState,
        mut visit: impl FnMut(Location, Bytes),
    ) -> Result<(), StorageError> {
        let disk = &*self.shared.disk;
        let length = entry.length.load(Relaxed);
        let mut reader = SegmentReader::new(disk, segment, length, SCAN_READ_AHEAD_BYTES);
        let mut end = Location(0);
        if reader.check_header()? {
            end = Location::FIRST;
            while let Some(record) = reader.read_record(end)? {
                let location = end;
                end = location.skip_record(record.len());
                visit(location, record);
            }
        }
        if *state != SegmentState::Unscanned {
            if end.0 == length {
                return Ok(());
            }
            // These bytes were intact once, so this is damage and not a torn write.
            *state = SegmentState::Unscanned;
            return Err(StorageError::Corrupt { segment, offset: end.0 });
        }
        if end.0 < length {
            tracing::warn!(%segment, intact_bytes = end.0, file_bytes = length, "segment ends in a torn record");
        }
        sync_inherited_file(disk, &segment.to_string(), end.0).map_err(segment.wrap_error())?;
        *state = SegmentState::DirtyTail;
        self.set_length(entry, end.0);
        Ok(())
    }

    fn check_budget(&self, length: u64) -> Result<(), StorageError> {
        if length > self.budget_bytes.saturating_sub(self.get_used_bytes()) {
            return Err(StorageError::BudgetExceeded { length, budget_bytes: self.budget_bytes });
        }
        Ok(())
    }

    fn set_length(&self, entry: &Segment, length: u64) {
        let previous_length = entry.length.swap(length, Relaxed);
        self.shared.used_bytes.fetch_add(length.wrapping_sub(previous_length), Relaxed);
    }

    fn get_segment(&self, segment: SegmentId) -> Option<Arc<Segment>> {
        self.shared.segments.lock().get(&segment.to_string()).cloned()
    }

    fn get_or_insert_segment(&self, name: &str) -> Arc<Segment> {
        self.shared.segments.lock().entry(name.to_owned()).or_default().clone()
    }
}

/// A leftover temporary file only wastes space, so failing to remove it is not an error.
fn remove_temporary_file(disk: &dyn Disk, name: &str) {
    if let Err(error) = disk.remove(name) {
        tracing::warn!(name, %error, "cannot remove temporary file");
    }
}

/// Makes the first `length` bytes of an earlier process's file durable. An fsync alone is not enough: after a failed
/// one, Linux keeps the pages readable but marks them clean. A full disk refuses the rewrite and must stay readable.
fn sync_inherited_file(disk: &dyn Disk, name: &str, length: u64) -> io::Result<()> {
    let mut offsets = (length.saturating_sub(REWRITTEN_TAIL_BYTES)..length).step_by(SCAN_READ_AHEAD_BYTES);
    let rewritten =
        offsets.try_for_each(|offset| disk.write_at(name, offset, &disk.read_at(name, offset, SCAN_READ_AHEAD_BYTES)?));
    match rewritten {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
        _ => disk.sync(name),
    }
}
