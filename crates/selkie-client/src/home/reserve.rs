//! Disk space that a home keeps for deletions, whose journal needs room before any is freed.

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::{Home, create_file};

const RESERVE_FILE: &str = "reserve";
/// Enough for the journal of the longest text, and for the next key file.
const RESERVE_BYTES: u64 = 1 << 20;

impl Home {
    /// Creates a missing reserve, unless that would take much of the disk's free space.
    pub fn prepare_reserve(&self) {
        let has_room = || {
            statvfs(&self.directory).is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) > 8 * RESERVE_BYTES)
        };
        if !self.join(RESERVE_FILE).metadata().is_ok_and(|metadata| metadata.len() == RESERVE_BYTES) && has_room() {
            self.release_reserve();
            self.create_reserve();
        }
    }

    /// Creates the reserve unless it exists or the disk has no room for it.
    pub fn create_reserve(&self) {
        let path = self.join(RESERVE_FILE);
        if let Ok(file) = create_file(&path)
            && let Err(error) = fallocate(&file, FallocateFlags::empty(), 0, RESERVE_BYTES)
        {
            tracing::debug!(%error, "cannot reserve space for deletions");
            self.release_reserve();
        }
    }

    /// Frees the reserve's space, and returns whether there was one.
    pub fn release_reserve(&self) -> bool {
        std::fs::remove_file(self.join(RESERVE_FILE)).is_ok()
    }
}
