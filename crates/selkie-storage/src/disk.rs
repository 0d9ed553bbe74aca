//! The interface between segments and a file system.

use std::io::{self, ErrorKind};

use rustix::io::Errno;

/// The unit in which a medium or a checksumming file system loses data.
const BLOCK_BYTES: u64 = 4096;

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

    /// Drops any open handle of the file, so that the next read sees what the directory holds.
    fn close_file(&self, _name: &str) {}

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

/// Reads a range that the file is known to have had. Returns what is left of it, and whether it has an unreadable
/// block, which becomes zeroes. A missing or truncated file gives fewer bytes.
pub(crate) fn read_surviving(disk: &dyn Disk, name: &str, offset: u64, length: usize) -> io::Result<(Vec<u8>, bool)> {
    let is_media_error = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
    let (mut data, mut has_bad_block) = (Vec::new(), false);
    match disk.read_at(name, offset, length) {
        Ok(bytes) => data = bytes,
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) if is_media_error(&error) => {
            for block_offset in (offset - offset % BLOCK_BYTES..offset + length as u64).step_by(BLOCK_BYTES as usize) {
                let start = block_offset.max(offset);
                let block_bytes = ((block_offset + BLOCK_BYTES).min(offset + length as u64) - start) as usize;
                match disk.read_at(name, start, block_bytes) {
                    Err(error) if is_media_error(&error) => {
                        has_bad_block = true;
                        data.resize(data.len() + block_bytes, 0);
                    }
                    result => data.extend(result?),
                }
            }
        }
        Err(error) => return Err(error),
    }
    Ok((data, has_bad_block))
}
