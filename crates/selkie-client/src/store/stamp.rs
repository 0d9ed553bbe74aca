//! Detects a database that is older than its last binding.
//!
//! Each binding touches an empty file beside the database and commits that file's inode and times. Restoring the
//! database alone leaves it with an old record. Restoring the stamp file too changes its inode or its change time,
//! which no program can set.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

use super::OWNER_ONLY;
use crate::{Error, Result};

pub struct StampFile {
    path: PathBuf,
    /// Returns at most the time since the machine has started.
    pub get_uptime: fn() -> Duration,
}

impl StampFile {
    /// Opens or creates the stamp file of the database at `database_path`.
    pub fn open(database_path: &Path) -> Result<Self> {
        let get_uptime = || clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        let path = std::path::absolute(database_path).map_err(|error| Error::from_io(database_path, error))?;
        let stamp = Self { path: path.with_added_extension("stamp"), get_uptime };
        stamp.read_stamp().map(|_| stamp)
    }

    /// Returns the machine's uptime, unless the stamp was written since the machine started.
    pub fn find_uptime(&self) -> Option<Duration> {
        let uptime = (self.get_uptime)();
        let modification_time = self.path.metadata().and_then(|metadata| metadata.modified());
        let is_recent = modification_time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age < uptime));
        (!is_recent).then_some(uptime)
    }

    /// Returns a name for the file that is the same in every snapshot of its file system.
    pub fn read_stable_name(&self) -> Result<String> {
        let metadata = self.path.metadata().map_err(|error| Error::from_io(&self.path, error))?;
        Ok(format!("{}:{}", metadata.ino(), self.read_birth_time()?.as_nanos()))
    }

    /// Returns the Unix time of the file's creation, or 0 if its file system does not record it.
    pub fn read_birth_time(&self) -> Result<Duration> {
        let metadata = self.path.metadata().map_err(|error| Error::from_io(&self.path, error))?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(birth_time.unwrap_or_default())
    }

    pub fn read_stamp(&self) -> Result<String> {
        self.access_file(|_| Ok(()))
    }

    /// Changes the stamp and returns it. A crash before it is committed looks like a restore, which is safe.
    pub fn renew_stamp(&self) -> Result<String> {
        self.access_file(|file| file.set_modified(SystemTime::now()))
    }

    /// Opens the path anew, because a restore can replace the file while the client is suspended.
    fn access_file(&self, change: impl FnOnce(&File) -> std::io::Result<()>) -> Result<String> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&self.path);
        let metadata = file.and_then(|file| change(&file).and_then(|()| file.metadata()));
        let metadata = metadata.map_err(|error| Error::from_io(&self.path, error))?;
        let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
        Ok(format!("{}:{times:?}", metadata.ino()))
    }
}
