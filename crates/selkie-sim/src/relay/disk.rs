//! The `disk_full` fault, and the size of a class's disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use selkie_storage::Disk;

use super::SharedConditions;
use super::trace::SharedTrace;

/// A disk whose writes fail while it is full. Reading, truncating and removing still work.
pub(super) struct FillableDisk {
    pub disk: Arc<dyn Disk>,
    pub size_bytes: u64,
    /// Whether the files had that size at the last measurement, which the relay makes at least every 10 s.
    pub is_exhausted: AtomicBool,
    pub conditions: SharedConditions,
    pub trace: SharedTrace,
}

impl Disk for FillableDisk {
    fn write_at(&self, name: &str, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.is_exhausted.load(Ordering::Relaxed) || self.conditions.read(|conditions| conditions.is_disk_full) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.write_at(name, offset, data)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        // A store asks for each batch, and listing the files would count toward its CPU time.
        if self.size_bytes == u64::MAX {
            return Ok(u64::MAX);
        }
        let free_bytes = self.size_bytes.saturating_sub(self.list_files()?.iter().map(|(_, length)| length).sum());
        self.is_exhausted.store(free_bytes == 0, Ordering::Relaxed);
        Ok(free_bytes)
    }

    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list_files()
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read_at(name, offset, length)
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        self.disk.truncate(name, length)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let start_time = Instant::now();
        self.disk.sync(name)?;
        self.trace.update(|trace| trace.record_sync(start_time.elapsed()));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }
}
