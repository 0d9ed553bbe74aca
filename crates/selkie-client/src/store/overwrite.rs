//! Detects that another program has overwritten an open database in place, as `cp` does.
//!
//! SQLite would mix the new file with its cached pages and its log. So all connections share the last [`lineage`] id that has
//! reached the file, and compare it with the file. They keep it in bytes of the `-shm` file that SQLite never uses, and which
//! it clears when the first process opens the database. See <https://www.sqlite.org/walformat.html> for the offsets.

use std::cell::Cell;
use std::ffi::c_int;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32};

use rusqlite::{Connection, MAIN_DB, Result, ffi};

use super::{checksum, lineage, recovery};

/// The size in which SQLite maps the `-shm` file.
const REGION_BYTES: c_int = 32 << 10;
/// A larger step of `IndexHeader::id_count` between two checks shows that the `-shm` file was overwritten too.
const MAX_ID_COUNT_STEP: u32 = 1 << 24;

/// The start of the `-shm` file.
#[repr(C)]
struct IndexHeader {
    _version: [AtomicU32; 2],
    commit_count: AtomicU32,
    _flags: AtomicU32,
    frame_count: AtomicU32,
    _rest_of_both_headers: [AtomicU32; 19],
    copied_frame_count: AtomicU32,
    _read_marks: [AtomicU32; 5],
    /// The file's `id` or `parent_id`, or 0 if unknown. SQLite only takes advisory locks on these bytes.
    flushed_id: AtomicI64,
    _attempted_frame_count: AtomicU32,
    /// Counts the changes of `flushed_id` from a random start. SQLite leaves these bytes as padding.
    id_count: AtomicU32,
}

const _: () = assert!(size_of::<IndexHeader>() == 136);

impl IndexHeader {
    fn read_state(&self) -> (i64, [u32; 3]) {
        let counts = [&self.commit_count, &self.frame_count, &self.copied_frame_count].map(|count| count.load(SeqCst));
        (self.flushed_id.load(SeqCst), counts)
    }
}

/// The state of the checks of one connection.
#[derive(Default)]
pub struct OverwriteDetector {
    has_index: Cell<bool>,
    /// The file's size and times at the last check that had a result.
    verified_version: Cell<Option<(u64, [i64; 4])>>,
    id_count: Cell<Option<u32>>,
}

impl OverwriteDetector {
    /// Records that the commit with the [`lineage::query_ids`] `id` and `parent_id` has reached the file. Call it before
    /// [`lineage::renew_id`].
    pub fn publish_flushed_id(&self, connection: &Connection, (id, parent_id): (i64, i64)) -> Result<()> {
        let Some(header) = self.map_header(connection)? else { return Ok(()) };
        let advance_id = |shared_id| (shared_id != id && [0, parent_id].contains(&shared_id)).then_some(id);
        if header.flushed_id.fetch_update(SeqCst, SeqCst, advance_id).is_ok() {
            self.id_count.set(Some(header.id_count.fetch_add(1, SeqCst).wrapping_add(1)));
        }
        Ok(())
    }

    /// Makes the next check read the file. A write in the same clock tick as the previous one leaves its times unchanged.
    pub fn invalidate_version(&self) {
        self.verified_version.take();
    }

    /// Whether the file of `connection`, which has `path` and `metadata`, was overwritten. The connection must not be in
    /// exclusive mode, nor have uncommitted changes. A read error never results in `true`.
    pub fn is_overwritten(&self, connection: &Connection, path: &Path, metadata: &Metadata) -> Result<bool> {
        let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
        let version = Some((metadata.len(), times));
        if version == self.verified_version.get() {
            return Ok(false);
        }
        let Some(header) = self.map_header(connection)? else { return Ok(false) };
        let id_count = header.id_count.load(SeqCst);
        if self.id_count.replace(Some(id_count)).is_some_and(|last| id_count.wrapping_sub(last) > MAX_ID_COUNT_STEP) {
            return Ok(true);
        }
        let state @ (flushed_id, [_, frame_count, copied_frame_count]) = header.read_state();
        let is_foreign =
            flushed_id != 0 && is_file_foreign(connection, path, flushed_id, copied_frame_count >= frame_count)?;
        // Otherwise another process's commit or checkpoint has overlapped the reads, and the next call repeats them.
        let is_decided = header.read_state() == state;
        self.verified_version.set(version.filter(|_| is_decided));
        Ok(is_decided && is_foreign)
    }

    /// Returns `None` until the connection uses a log, and if its index is read-only.
    #[expect(unsafe_code, reason = "rusqlite has no wrapper for xShmMap")]
    fn map_header<'a>(&self, connection: &'a Connection) -> Result<Option<&'a IndexHeader>> {
        if !self.has_index.get() {
            // The first read opens the log.
            query_schema_version(connection)?;
            if connection.query_row("PRAGMA main.journal_mode", [], |row| row.get::<_, String>(0))? != "wal" {
                return Ok(None);
            }
            self.has_index.set(true);
        }
        let (mut file, mut region) = (std::ptr::null_mut::<ffi::sqlite3_file>(), std::ptr::null_mut());
        // SAFETY: The file and its mapping live while `connection` is borrowed, because it never leaves WAL mode. The region
        // is aligned to a page and longer than the header, whose fields are all atomic.
        let header = unsafe {
            let opcode = ffi::SQLITE_FCNTL_FILE_POINTER;
            ffi::sqlite3_file_control(connection.handle(), MAIN_DB.as_ptr(), opcode, (&raw mut file).cast());
            let map_region = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xShmMap);
            let code = map_region.map(|map_region| map_region(file, 0, REGION_BYTES, 0, &raw mut region));
            region.cast::<IndexHeader>().as_ref().filter(|_| code == Some(ffi::SQLITE_OK))
        };
        let draw_start = |id_count| (id_count == 0).then(|| rand::random_range(1..1 << 31));
        Ok(header.inspect(|header| _ = header.id_count.fetch_update(SeqCst, SeqCst, draw_start)))
    }
}

/// Whether the file at `path` is not the one that has received the commit `flushed_id`. `is_flushed` says that it has also
/// received the whole log.
fn is_file_foreign(connection: &Connection, path: &Path, flushed_id: i64, is_flushed: bool) -> Result<bool> {
    let file = recovery::open_without_log(path)?;
    let has_id = || lineage::query_ids(&file).map(|(id, parent_id)| [id, parent_id].contains(&flushed_id));
    if has_id().unwrap_or(false) {
        // A backup of the last commit has the same rows on other pages, and `VACUUM INTO` gives it another schema version.
        return Ok(is_flushed && query_schema_version(&file)? != query_schema_version(connection)?);
    }
    // An unfinished checkpoint can leave the file's id unreadable. `find_defect` tells that from a read error.
    Ok(if checksum::find_defect(&file)?.is_some() { is_flushed } else { !has_id()? })
}

fn query_schema_version(connection: &Connection) -> Result<i64> {
    connection.prepare_cached("PRAGMA main.schema_version")?.query_row([], |row| row.get(0))
}
