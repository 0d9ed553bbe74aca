//! Notices that a backup has replaced `devices.sqlite`, and deletes the files that belong to the replaced database.
//!
//! SQLite would apply the write-ahead log of a crash to the backup, and the journal names devices by indices that the backup
//! gives out again. So each checkpoint puts a higher *generation* into the database's header, and then into a file of its own.
//! A database with a lower one than that file is a backup.

use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use anyhow::{Context, Result};

const GENERATION_FILE: &str = "devices.generation";
const HEADER_BYTES: usize = 100;
/// The header's byte at this offset is 2 in WAL mode. `VACUUM INTO` writes a copy that is not in that mode.
const WRITE_VERSION_OFFSET: usize = 18;
/// The header's `application_id`.
const GENERATION_OFFSET: usize = 68;

/// Returns the first `max_bytes` of the file at `path`, or none if it does not exist.
fn read_prefix(path: &Path, max_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    ignore_absence(fs_err::File::open(path).and_then(|file| file.take(max_bytes as u64).read_to_end(&mut bytes)))?;
    Ok(bytes)
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<()> {
    result.map(drop).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn parse_generation(bytes: &[u8]) -> u32 {
    bytes.first_chunk().copied().map_or(0, u32::from_be_bytes)
}

/// The caller has made `generation` durable in the database's main file.
pub(crate) fn save_generation(directory: &Path, generation: u32) -> Result<()> {
    let mut file = fs_err::OpenOptions::new().write(true).create(true).open(directory.join(GENERATION_FILE))?;
    file.write_all(&generation.to_be_bytes())?;
    Ok(file.sync_data()?)
}

/// Returns whether a backup has replaced the database. No connection to it may be open, because closing a file ends the
/// process's locks on it.
pub(crate) fn complete_restore(directory: &Path) -> Result<bool> {
    let header = read_prefix(&directory.join("devices.sqlite"), HEADER_BYTES)?;
    let saved_generation = parse_generation(&read_prefix(&directory.join(GENERATION_FILE), size_of::<u32>())?);
    let generation = parse_generation(header.get(GENERATION_OFFSET..).unwrap_or_default());
    let is_compacted_copy = header.starts_with(b"SQLite format 3") && header.get(WRITE_VERSION_OFFSET) == Some(&1);
    if generation >= saved_generation && !is_compacted_copy {
        return Ok(false);
    }
    tracing::warn!("devices.sqlite was replaced; deleting the former one's write-ahead log and wake-ups");
    let delete_files = |names: &[&str]| {
        names.iter().try_for_each(|name| ignore_absence(fs_err::remove_file(directory.join(name))))?;
        fs_err::File::open(directory)?.sync_all()
    };
    delete_files(&["devices.sqlite-wal", "devices.sqlite-shm", "wakes.sqlite-wal", "wakes.sqlite-shm", "wakes.sqlite"])
        .and_then(|()| delete_files(&[GENERATION_FILE]))
        .context("cannot complete the restore of devices.sqlite")?;
    Ok(true)
}
