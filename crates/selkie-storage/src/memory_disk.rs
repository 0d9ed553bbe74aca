//! The disk of tests and simulations.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::Disk;

/// A failure that a [`MemoryDisk`] has until it is cleared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Each write stores the first half of its data and fails.
    Full,
    /// The same, with the error of an exhausted quota.
    QuotaExceeded,
    /// Each sync fails. As on Linux, the data stays readable, but no later sync makes it durable.
    SyncFails,
    /// Each read fails.
    ReadFails,
}

/// A disk in memory with crash semantics, for tests and simulation. A clone is an independent copy.
#[derive(Default)]
pub struct MemoryDisk {
    state: Mutex<DiskState>,
}

#[derive(Clone, Default)]
struct DiskState {
    files: BTreeMap<String, MemoryFile>,
    fault: Option<DiskFault>,
    capacity_bytes: Option<u64>,
}

#[derive(Clone, Default)]
struct MemoryFile {
    data: Vec<u8>,
    /// The length of the prefix of `data` that survives a power loss.
    durable_bytes: usize,
    /// A failed sync dropped the bytes after `durable_bytes`; only rewriting them can make them durable.
    has_dropped_bytes: bool,
    /// Reads and writes that include this offset fail, until the file is replaced.
    bad_offset: Option<usize>,
}

impl MemoryFile {
    fn check_medium(&self, offset: usize, length: usize) -> io::Result<()> {
        let is_bad = self.bad_offset.is_some_and(|bad| (offset..offset.saturating_add(length)).contains(&bad));
        if is_bad { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn mark_dirty(&mut self, offset: usize) {
        if offset <= self.durable_bytes {
            (self.durable_bytes, self.has_dropped_bytes) = (offset, false);
        }
    }
}

impl MemoryDisk {
    /// Creates an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts or clears a failure.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.state.lock().fault = fault;
    }

    /// Sets the size from which the free space is computed. Only a [`DiskFault`] makes writes fail.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Inverts one bit of the file `name`, as a failing medium would. Panics if the file has no such bit.
    pub fn flip_bit(&self, name: &str, bit_index: usize) {
        self.state.lock().files.get_mut(name).expect("the file exists").data[bit_index / 8] ^= 1 << (bit_index % 8);
    }

    /// Gives the file `name` a bad sector at `offset`, which fails with `EIO`. Panics if the file is missing.
    pub fn mark_bad_sector(&self, name: &str, offset: usize) {
        self.state.lock().files.get_mut(name).expect("the file exists").bad_offset = Some(offset);
    }

    /// Makes every bad sector readable again, with its old content.
    pub fn clear_bad_sectors(&self) {
        self.state.lock().files.values_mut().for_each(|file| file.bad_offset = None);
    }

    /// Drops everything that was not synced, except for the first `torn_bytes` unsynced bytes of each file.
    ///
    /// Open a new [`Storage`](crate::Storage) afterwards, as a restarted process would.
    pub fn lose_power(&self, torn_bytes: usize) {
        self.state.lock().files.retain(|_, file| {
            file.data.truncate(file.durable_bytes.saturating_add(torn_bytes));
            (file.durable_bytes, file.has_dropped_bytes) = (file.data.len(), false);
            !file.data.is_empty()
        });
    }
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self { state: Mutex::new(self.state.lock().clone()) }
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.state.lock().files.iter().map(|(name, file)| (name.clone(), file.data.len() as u64)).collect())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let state = self.state.lock();
        let Some(capacity_bytes) = state.capacity_bytes else { return Ok(u64::MAX) };
        Ok(capacity_bytes.saturating_sub(state.files.values().map(|file| file.data.len() as u64).sum()))
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let state = self.state.lock();
        if state.fault == Some(DiskFault::ReadFails) {
            return Err(io::Error::other("injected read failure"));
        }
        let file = state.files.get(name).ok_or(ErrorKind::NotFound)?;
        file.check_medium(offset as usize, length)?;
        let tail = file.data.get(offset as usize..).unwrap_or_default();
        Ok(tail[..length.min(tail.len())].to_vec())
    }

    fn write_at(&self, name: &str, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        let error_kind = match state.fault {
            Some(DiskFault::Full) => Some(ErrorKind::StorageFull),
            Some(DiskFault::QuotaExceeded) => Some(ErrorKind::QuotaExceeded),
            _ => None,
        };
        let is_full = error_kind.is_some();
        let data = if is_full { &data[..data.len() / 2] } else { data };
        let file = state.files.entry(name.to_owned()).or_default();
        file.check_medium(offset as usize, data.len())?;
        let range = offset as usize..offset as usize + data.len();
        // Bytes that are written over themselves stay as durable as they were.
        let old_data = file.data.get(range.start..).unwrap_or_default();
        let changed_offset = range.start + old_data.iter().zip(data).take_while(|(old, new)| old == new).count();
        if changed_offset < range.end {
            file.mark_dirty(changed_offset);
        }
        file.has_dropped_bytes &= is_full || !range.contains(&file.durable_bytes);
        file.data.resize(file.data.len().max(range.end), 0);
        file.data[range].copy_from_slice(data);
        error_kind.map_or(Ok(()), |kind| Err(kind.into()))
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        let file = state.files.entry(name.to_owned()).or_default();
        file.mark_dirty(length as usize);
        file.data.resize(length as usize, 0);
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        fail::fail_point!("fsync", |_| Ok(()));
        let mut state = self.state.lock();
        let is_failing = state.fault == Some(DiskFault::SyncFails);
        let file = state.files.get_mut(name).ok_or(ErrorKind::NotFound)?;
        if is_failing {
            file.has_dropped_bytes |= file.data.len() > file.durable_bytes;
            return Err(io::Error::other("injected fsync failure"));
        }
        if !file.has_dropped_bytes {
            file.durable_bytes = file.data.len();
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let files = &mut self.state.lock().files;
        let file = files.remove(from).ok_or(ErrorKind::NotFound)?;
        files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.state.lock().files.remove(name);
        Ok(())
    }
}
