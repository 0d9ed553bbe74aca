//! The interface between segments and a file system.

use std::io;

/// The file operations that [`Storage`](crate::Storage) needs, in one flat directory.
pub trait Disk: Send + Sync {
    /// Returns the name and length of every file.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;

    /// Returns by how many bytes the files can still grow.
    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// Reads `length` bytes at `offset`, or fewer if the file ends first.
    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Writes `data` at `offset`, and creates the file if it is missing. A failed write may have written a prefix.
    fn write_at(&self, name: &str, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Sets the file's length, and creates the file if it is missing.
    fn truncate(&self, name: &str, length: u64) -> io::Result<()>;

    /// Makes the file's content and directory entry durable.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// Atomically and durably replaces the file `to` with the file `from`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Durably removes the file, if it exists.
    fn remove(&self, name: &str) -> io::Result<()>;
}
