//! Detects a database that is older than its last binding.
//!
//! Each binding touches an empty file beside the database and commits that file's inode and times. Restoring the
//! database alone leaves it with an old record. Restoring the stamp file too changes its inode or its change time,
//! which no program can set.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rustix::fs::{FlockOperation, flock};
use rustix::time::{ClockId, clock_gettime};

use super::OWNER_ONLY;
use super::counter::CounterFile;
use crate::tracked_path::TrackedPath;
use crate::{Error, Result};

pub struct StampFile {
    database_path: TrackedPath,
    /// Returns at most the time since the machine has started.
    pub get_uptime: fn() -> Duration,
}

impl StampFile {
    /// Opens or creates the stamp file of the database at `database_path`.
    pub fn open(database_path: impl Into<TrackedPath>) -> Result<Self> {
        let get_uptime = || clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        let stamp = Self { database_path: database_path.into(), get_uptime };
        stamp.read_stamp().map(|_| stamp)
    }

    /// Returns the machine's uptime, unless the stamp was written since the machine started.
    pub fn find_uptime(&self) -> Option<Duration> {
        let uptime = (self.get_uptime)();
        let modification_time = self.resolve_path().metadata().and_then(|metadata| metadata.modified());
        let is_recent = modification_time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age < uptime));
        (!is_recent).then_some(uptime)
    }

    /// Returns a name for the file that is the same in every snapshot of its file system.
    pub fn read_stable_name(&self) -> Result<String> {
        let metadata = self.resolve_path().metadata().map_err(|error| Error::from_io(&self.resolve_path(), error))?;
        Ok(format!("{}:{}", metadata.ino(), self.read_birth_time()?.as_nanos()))
    }

    /// Returns the Unix time of the file's creation, or 0 if its file system does not record it.
    pub fn read_birth_time(&self) -> Result<Duration> {
        let metadata = self.resolve_path().metadata().map_err(|error| Error::from_io(&self.resolve_path(), error))?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(birth_time.unwrap_or_default())
    }

    pub fn read_stamp(&self) -> Result<String> {
        self.access_file(|_| Ok(()))
    }

    /// Changes the stamp and returns it. A crash before it is committed looks like a restore, which is safe.
    pub fn renew_stamp(&self, committed_stamp: &str) -> Result<String> {
        let (marker_path, _) = self.locate_marker(committed_stamp, &self.read_stamp()?);
        let stamp = self.access_file(|file| file.set_modified(SystemTime::now()))?;
        // It exists only after a failed binding.
        _ = std::fs::remove_file(marker_path);
        Ok(stamp)
    }

    /// Whether no share has left the home since `committed_stamp` was committed.
    pub fn is_current(&self, committed_stamp: &str) -> Result<bool> {
        let stamp = self.read_stamp()?;
        let (path, counter) = self.locate_marker(committed_stamp, &stamp);
        Ok(stamp == committed_stamp || path.exists() || counter.read_count() > 0)
    }

    /// Records that only failed bindings have changed the stamp since `committed_stamp`. The marker is an empty file, which
    /// needs no block. If the file system refuses even that, it is a counter file.
    pub fn create_marker(&self, committed_stamp: &str, renewed_stamp: &str) {
        let (path, counter) = self.locate_marker(committed_stamp, renewed_stamp);
        if OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path).is_err() {
            counter.write_count(1);
        }
    }

    /// Records that a backup has the messages up to `sequence`. It is the length of a sparse file, which needs no block.
    pub fn raise_backup_sequence(&self, sequence: i64) -> Result<()> {
        let path = self.locate_backup_marker();
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&path);
        let result = file.and_then(|file| {
            flock(&file, FlockOperation::LockExclusive)?;
            file.set_len(file.metadata()?.len().max(sequence.cast_unsigned()))?;
            file.sync_all()
        });
        result.map_err(|error| Error::from_io(&path, error))
    }

    /// Returns the highest argument of [`Self::raise_backup_sequence`], or 0.
    pub fn read_backup_sequence(&self) -> Result<i64> {
        let path = self.locate_backup_marker();
        match path.metadata() {
            Ok(metadata) => Ok(metadata.len().cast_signed()),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
            Err(error) => Err(Error::from_io(&path, error)),
        }
    }

    fn locate_backup_marker(&self) -> PathBuf {
        self.resolve_path().with_added_extension("sequence-v1")
    }

    /// A marker names both stamps, so it is void once either has changed.
    fn locate_marker(&self, committed_stamp: &str, stamp: &str) -> (PathBuf, CounterFile) {
        let hash = blake3::hash(format!("{committed_stamp} {stamp}").as_bytes()).to_hex();
        (self.resolve_path().with_added_extension(&hash[..32]), CounterFile::new(&hash))
    }

    fn resolve_path(&self) -> PathBuf {
        self.database_path.resolve_path().with_added_extension("stamp")
    }

    /// Opens the path anew, because a restore can replace the file while the client is suspended.
    fn access_file(&self, change: impl FnOnce(&File) -> std::io::Result<()>) -> Result<String> {
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(self.resolve_path());
        let metadata = file.and_then(|file| change(&file).and_then(|()| file.metadata()));
        let metadata = metadata.map_err(|error| Error::from_io(&self.resolve_path(), error))?;
        let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
        Ok(format!("{}:{times:?}", metadata.ino()))
    }
}
