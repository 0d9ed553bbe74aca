//! Appending to, replacing, scanning and removing segments.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::disk::read_surviving;
use crate::format::{FileHeader, MAX_RECORD_BYTES, PADDING_FLAG, RECORD_HEADER_BYTES, parse_file_name};
use crate::reader::Layout;
use crate::{Disk, FileDisk, Integrity, Location, SegmentId, SegmentReader, StorageError};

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
    has_strict_reads: bool,
}

struct Shared {
    disk: Arc<dyn Disk>,
    segments: Mutex<BTreeMap<String, Arc<Segment>>>,
    used_bytes: AtomicU64,
}

#[derive(Default)]
struct Segment {
    /// The file's length until the first scan, then the offset of the next append.
    length: AtomicU64,
    /// What the file adds to [`Shared::used_bytes`].
    used_bytes: AtomicU64,
    /// Known from the first read or write on.
    header: Mutex<Option<FileHeader>>,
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
                let state = SegmentState::Unscanned.into();
                let segment = Segment { length: length.into(), used_bytes: length.into(), state, ..Segment::default() };
                segments.insert(name, Arc::new(segment));
            } else if name.strip_suffix(TEMPORARY_SUFFIX).and_then(parse_file_name).is_some() {
                remove_temporary_file(&*disk, &name);
            }
        }
        let shared = Shared { disk, segments: segments.into(), used_bytes: used_bytes.into() };
        Ok(Self { shared: Arc::new(shared), budget_bytes: u64::MAX, has_strict_reads: false })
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

    /// With `has_strict_reads`, unreadable bytes are [`StorageError::Io`] instead of damage, so no call discards them.
    #[must_use]
    pub fn with_strict_reads(self, has_strict_reads: bool) -> Self {
        Self { has_strict_reads, ..self }
    }

    /// Returns the disk budget, or `u64::MAX` if there is none.
    pub fn get_budget_bytes(&self) -> u64 {
        self.budget_bytes
    }

    /// Returns the total length of all segments.
    pub fn get_used_bytes(&self) -> u64 {
        self.shared.used_bytes.load(Relaxed)
    }

    /// Returns whether the directory has fewer bytes than this process has written and found there.
    pub fn has_lost_files(&self) -> bool {
        let count_bytes = |files: Vec<(String, u64)>| files.iter().map(|(_, length)| length).sum();
        self.shared.disk.list_files().map_or(0, count_bytes) < self.get_used_bytes()
    }

    /// Returns the total length that the segments can reach: the budget, or less if the file system lacks the space.
    pub fn measure_capacity(&self) -> Result<u64, StorageError> {
        let free_bytes = self.shared.disk.get_free_bytes().map_err(StorageError::FreeSpace)?;
        Ok(self.budget_bytes.min(self.get_used_bytes().saturating_add(free_bytes)))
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
        let header = entry.header.lock().filter(|_| length > 0).unwrap_or_else(FileHeader::generate);
        let (data, locations) = header.encode_records(length, records)?;
        let end = length + data.len() as u64;
        self.check_budget(&entry, end)?;

        // A failed fsync may leave pages that read back but never reach the disk, so they are truncated, not retried.
        let disk = &*self.shared.disk;
        if std::mem::replace(&mut *state, SegmentState::DirtyTail) == SegmentState::DirtyTail {
            disk.truncate(&name, length).map_err(segment.wrap_error())?;
        }
        if let Err(error) = disk.write_at(&name, length, &data).and_then(|()| disk.sync(&name)) {
            // If this fails too, the next append or the next process's first scan deals with the tail.
            _ = disk.truncate(&name, length);
            self.write_end_marker(&name, &entry);
            return Err(segment.wrap_error()(error));
        }
        *state = SegmentState::Clean;
        *entry.header.lock() = Some(header);
        self.set_length(&entry, end);
        self.write_end_marker(&name, &entry);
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
        let header = FileHeader::generate();
        let (mut data, locations) = header.encode_records(0, records)?;
        let end = data.len() as u64;
        self.check_budget(&entry, end)?;
        data.extend(header.encode_end_marker(end));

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
            // Either file may now have the name. The next scan finds the end of its records.
            if entry.length.load(Relaxed) > 0 {
                let file = disk.list_files().ok().and_then(|files| files.into_iter().find(|file| file.0 == name));
                *state = SegmentState::Unscanned;
                *entry.header.lock() = None;
                self.set_length(&entry, file.map_or(entry.length.load(Relaxed).max(data.len() as u64), |file| file.1));
            }
            return Err(segment.wrap_error()(error));
        }
        *state = SegmentState::Clean;
        *entry.header.lock() = Some(header);
        self.set_length(&entry, end);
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
    /// A torn write at the end is dropped. Damage to synced bytes, a bad sector, and a file that was deleted or
    /// truncated since this process first saw it are [`StorageError::Corrupt`], after `visit` has seen every intact
    /// record. The file stays as it is until [`Storage::discard_damage`].
    ///
    /// Records share 256 KiB read buffers, so copy any that you keep for long.
    /// `visit` must not write to or scan the same segment.
    pub fn scan_with(&self, segment: SegmentId, visit: impl FnMut(Location, Bytes)) -> Result<(), StorageError> {
        match self.get_segment(segment) {
            Some(entry) => self.scan_locked(segment, &entry, &mut entry.state.lock(), visit),
            None => Ok(()),
        }
    }

    /// Like [`Storage::scan`], but discards damage. It suits independent records whose loss other relays make good.
    pub fn scan_intact(&self, segment: SegmentId) -> Result<Vec<(Location, Bytes)>, StorageError> {
        match self.scan(segment) {
            Err(StorageError::Corrupt { .. }) => self.discard_damage(segment).and_then(|()| self.scan(segment)),
            result => result,
        }
    }

    /// Like [`Storage::scan`], but cuts the segment at its first damage. It suits a log in which each record builds on
    /// the previous one, and whose end other relays can supply.
    pub fn scan_prefix(&self, segment: SegmentId) -> Result<Vec<(Location, Bytes)>, StorageError> {
        match self.scan(segment) {
            Err(StorageError::Corrupt { .. }) => self.repair_file(segment, true, None).and_then(|_| self.scan(segment)),
            result => result,
        }
    }

    /// Verifies every checksum and writes nothing. Returns the length of the torn write that a scan would drop, or
    /// [`StorageError::Corrupt`] for the first damage.
    pub fn check_segment(&self, segment: SegmentId) -> Result<u64, StorageError> {
        let entry = self.get_segment(segment).unwrap_or_default();
        let state = entry.state.lock();
        let layout = self.read_layout(segment, &entry, *state, |_, _| {})?;
        check_layout(segment, &layout).map(|()| layout.torn_bytes)
    }

    /// Calls `visit` with each intact record, and writes nothing. An earlier process's records may not be durable.
    pub fn inspect_segment(
        &self,
        segment: SegmentId,
        visit: impl FnMut(Location, Bytes),
    ) -> Result<Integrity, StorageError> {
        let entry = self.get_segment(segment).unwrap_or_default();
        let state = entry.state.lock();
        Ok(self.read_layout(segment, &entry, *state, visit)?.get_integrity())
    }

    /// Returns whether the segment exists without damage, and this process or an end marker confirms its length.
    pub fn is_intact(&self, segment: SegmentId) -> bool {
        let entry = self.get_segment(segment).unwrap_or_default();
        let state = entry.state.lock();
        self.shared.disk.close_file(&segment.to_string());
        self.read_layout(segment, &entry, *state, |_, _| {}).is_ok_and(|layout| {
            let is_length_confirmed = layout.has_end_marker || *state != SegmentState::Unscanned;
            layout.end > 0 && is_length_confirmed && check_layout(segment, &layout).is_ok()
        })
    }

    /// Durably drops the damaged records, so that scans succeed again. Intact records keep their locations.
    ///
    /// Nothing shows the loss afterwards, so first withdraw whatever says that the segment is complete.
    pub fn discard_damage(&self, segment: SegmentId) -> Result<(), StorageError> {
        self.repair_file(segment, false, None).map(drop)
    }

    /// Like [`Storage::discard_damage`], but a file with unreadable bytes becomes the segment `backup`, unless that
    /// exists. A read error can be transient, and a later scan of `backup` then has the discarded records.
    ///
    /// Returns what it has found. A crash during the call can leave all records in `backup` alone.
    pub fn discard_damage_with_backup(&self, segment: SegmentId, backup: SegmentId) -> Result<Integrity, StorageError> {
        self.repair_file(segment, false, Some(backup))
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
        read(&mut self.open_reader(segment, &entry, RECORD_READ_AHEAD_BYTES))
    }

    /// Returns the segment's length in bytes, or 0 if it is missing. It does not touch the disk.
    ///
    /// Until the first scan of an earlier process's file, this includes the bytes after the last record.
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

    /// Returns the segments of `kind` whose files are missing or shorter than this process has known them.
    ///
    /// A segment that another thread replaces or removes during the call may be among them.
    pub fn list_truncated(&self, kind: &'static str) -> Result<Vec<SegmentId>, StorageError> {
        let get_length = |(name, entry): (&String, &Arc<Segment>)| {
            let (_, number) = parse_file_name(name).filter(|name| name.0 == kind)?;
            Some((SegmentId { kind, number }, entry.length.load(Relaxed)))
        };
        let mut lengths: Vec<_> = self.shared.segments.lock().iter().filter_map(get_length).collect();
        let files = BTreeMap::from_iter(self.shared.disk.list_files().map_err(StorageError::List)?);
        lengths.retain(|(segment, length)| files.get(&segment.to_string()).unwrap_or(&0) < length);
        Ok(lengths.into_iter().map(|(segment, _)| segment).collect())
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
        visit: impl FnMut(Location, Bytes),
    ) -> Result<(), StorageError> {
        let layout = self.read_layout(segment, entry, *state, visit)?;
        check_layout(segment, &layout)?;
        if *state != SegmentState::Unscanned {
            return Ok(());
        }
        if layout.torn_bytes > 0 {
            tracing::warn!(%segment, intact_bytes = layout.end, layout.torn_bytes, "segment ends in a torn record");
        }
        self.adopt_file(segment, entry, state, layout.end)
    }

    /// Makes the file's first `end` bytes durable, and continues the segment after them.
    fn adopt_file(
        &self,
        segment: SegmentId,
        entry: &Segment,
        state: &mut SegmentState,
        end: u64,
    ) -> Result<(), StorageError> {
        let name = segment.to_string();
        sync_inherited_file(&*self.shared.disk, &name, end).map_err(segment.wrap_error())?;
        *state = SegmentState::DirtyTail;
        self.set_length(entry, end);
        self.write_end_marker(&name, entry);
        Ok(())
    }

    /// Restores a damaged header, and overwrites damaged records with padding, or cuts the file at the first of them.
    /// A file with unreadable bytes is repaired in a copy, which then replaces it.
    fn repair_file(
        &self,
        segment: SegmentId,
        keeps_prefix_only: bool,
        backup: Option<SegmentId>,
    ) -> Result<Integrity, StorageError> {
        let entry = self.get_segment(segment).unwrap_or_default();
        let mut state = entry.state.lock();
        let (disk, name) = (&*self.shared.disk, segment.to_string());
        disk.close_file(&name);
        let layout = self.read_layout(segment, &entry, *state, |_, _| {})?;
        let integrity = layout.get_integrity();
        let Layout { mut end, damaged_ranges, unreadable_offset, .. } = layout;
        if damaged_ranges.is_empty() && unreadable_offset.is_none() {
            return Ok(integrity);
        }
        let (header, mut patches) = (*entry.header.lock(), Vec::new());
        for range in damaged_ranges {
            let (offset, length) = (range.start, (range.end - range.start) as usize);
            tracing::warn!(%segment, offset, length, "discarding damaged bytes");
            let patch = match header.filter(|_| offset < end) {
                Some(header) if offset == 0 => header.encode(),
                Some(header) if !keeps_prefix_only && length <= MAX_RECORD_BYTES => {
                    let length_field = PADDING_FLAG + (length - RECORD_HEADER_BYTES) as u32;
                    header.encode_record_header(offset, length_field, &[]).to_vec()
                }
                _ => {
                    end = offset;
                    break;
                }
            };
            patches.push((offset, patch));
        }
        if unreadable_offset.is_some() {
            tracing::warn!(%segment, intact_bytes = end, "replacing a file that is missing, truncated or unreadable");
            let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
            (copy_patched(disk, &name, &temporary_name, end, &patches))
                .inspect_err(|_| remove_temporary_file(disk, &temporary_name))
                .map_err(segment.wrap_error())?;
            let _file_lock = entry.file_lock.write();
            backup.map_or(Ok(()), |backup| self.move_to_backup(&name, backup))?;
            disk.rename(&temporary_name, &name).map_err(segment.wrap_error())?;
            *state = SegmentState::DirtyTail;
            self.set_length(&entry, end);
            self.write_end_marker(&name, &entry);
            return Ok(integrity);
        }
        for (offset, patch) in patches {
            disk.write_at(&name, offset, &patch).map_err(segment.wrap_error())?;
        }
        disk.truncate(&name, end).map_err(segment.wrap_error())?;
        self.adopt_file(segment, &entry, &mut state, end).map(|()| integrity)
    }

    /// Makes the file `name` the segment `backup`, unless the file is missing or `backup` exists.
    fn move_to_backup(&self, name: &str, backup: SegmentId) -> Result<(), StorageError> {
        let files = BTreeMap::from_iter(self.shared.disk.list_files().map_err(StorageError::List)?);
        let backup_name = backup.to_string();
        let Some(&length) = files.get(name).filter(|_| !files.contains_key(&backup_name)) else { return Ok(()) };
        let entry = self.get_or_insert_segment(&backup_name);
        let mut state = entry.state.lock();
        // A rename that reports an error may have taken effect.
        (*state, *entry.header.lock()) = (SegmentState::Unscanned, None);
        self.set_length(&entry, length);
        self.shared.disk.rename(name, &backup_name).map_err(backup.wrap_error())
    }

    /// The records are durable without the marker, so failing to write it is not an error.
    fn write_end_marker(&self, name: &str, entry: &Segment) {
        let (end, header) = (entry.length.load(Relaxed), *entry.header.lock());
        if let Some(header) = header.filter(|_| end > 0) {
            _ = self.shared.disk.write_at(name, end, &header.encode_end_marker(end));
        }
    }

    fn read_layout(
        &self,
        segment: SegmentId,
        entry: &Segment,
        state: SegmentState,
        visit: impl FnMut(Location, Bytes),
    ) -> Result<Layout, StorageError> {
        self.open_reader(segment, entry, SCAN_READ_AHEAD_BYTES).visit_records(state != SegmentState::Unscanned, visit)
    }

    fn open_reader<'a>(&'a self, segment: SegmentId, entry: &'a Segment, read_ahead_bytes: usize) -> SegmentReader<'a> {
        SegmentReader::new(
            &*self.shared.disk,
            segment,
            &entry.header,
            entry.length.load(Relaxed),
            read_ahead_bytes,
            self.has_strict_reads,
        )
    }

    /// Checks that the budget allows the records of `entry` to end at `end`.
    fn check_budget(&self, entry: &Segment, end: u64) -> Result<(), StorageError> {
        let length = get_file_bytes(end).saturating_sub(entry.used_bytes.load(Relaxed));
        if length > self.budget_bytes.saturating_sub(self.get_used_bytes()) {
            return Err(StorageError::BudgetExceeded { length, budget_bytes: self.budget_bytes });
        }
        Ok(())
    }

    fn set_length(&self, entry: &Segment, length: u64) {
        entry.length.store(length, Relaxed);
        let file_bytes = get_file_bytes(length);
        let previous_bytes = entry.used_bytes.swap(file_bytes, Relaxed);
        self.shared.used_bytes.fetch_add(file_bytes.wrapping_sub(previous_bytes), Relaxed);
    }

    fn get_segment(&self, segment: SegmentId) -> Option<Arc<Segment>> {
        self.shared.segments.lock().get(&segment.to_string()).cloned()
    }

    fn get_or_insert_segment(&self, name: &str) -> Arc<Segment> {
        self.shared.segments.lock().entry(name.to_owned()).or_default().clone()
    }
}

/// Returns the length of a file whose records end at `end`, with its end marker.
fn get_file_bytes(end: u64) -> u64 {
    if end == 0 { 0 } else { end + RECORD_HEADER_BYTES as u64 }
}

fn check_layout(segment: SegmentId, layout: &Layout) -> Result<(), StorageError> {
    let offset = layout.damaged_ranges.first().map(|range| range.start).or(layout.unreadable_offset);
    offset.map_or(Ok(()), |offset| Err(StorageError::Corrupt { segment, offset }))
}

/// Durably writes the file `to` with what is left of the first `length` bytes of `from`, and `patches` at their offsets.
fn copy_patched(disk: &dyn Disk, from: &str, to: &str, length: u64, patches: &[(u64, Vec<u8>)]) -> io::Result<()> {
    disk.truncate(to, 0)?;
    for offset in (0..length).step_by(SCAN_READ_AHEAD_BYTES) {
        let (data, _) = read_surviving(disk, from, offset, SCAN_READ_AHEAD_BYTES.min((length - offset) as usize))?;
        disk.write_at(to, offset, &data)?;
    }
    patches.iter().try_for_each(|(offset, patch)| disk.write_at(to, *offset, patch))?;
    disk.truncate(to, length).and_then(|()| disk.sync(to))
}

/// A leftover temporary file only wastes space, so failing to remove it is not an error.
fn remove_temporary_file(disk: &dyn Disk, name: &str) {
    if let Err(error) = disk.remove(name) {
        tracing::warn!(name, %error, "cannot remove temporary file");
    }
}

/// Makes the first `length` bytes of an earlier process's file durable. An fsync alone is not enough: after a failed
/// one, Linux keeps the pages readable but marks them clean. A full disk or quota refuses the rewrite, and must stay readable.
fn sync_inherited_file(disk: &dyn Disk, name: &str, length: u64) -> io::Result<()> {
    let mut offsets = (length.saturating_sub(REWRITTEN_TAIL_BYTES)..length).step_by(SCAN_READ_AHEAD_BYTES);
    let rewritten =
        offsets.try_for_each(|offset| disk.write_at(name, offset, &disk.read_at(name, offset, SCAN_READ_AHEAD_BYTES)?));
    match rewritten {
        Err(error) if !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Err(error),
        _ => disk.sync(name),
    }
}
