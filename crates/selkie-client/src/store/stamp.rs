//! Detects a database that is older than its last binding.
//!
//! Each binding touches an empty file beside the database and commits that file's inode and times. Restoring the
//! database alone leaves it with an old record. Restoring the stamp file too changes its inode or its change time,
//! which no program can set.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::OWNER_ONLY;
use crate::{Error, Result};

pub struct StampFile {
    path: PathBuf,
    file: File,
}

impl StampFile {
    /// Opens or creates the stamp file of the database at `database_path`.
    pub fn open(database_path: &Path) -> Result<Self> {
        let path = database_path.with_added_extension("stamp");
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&path);
        Ok(Self { file: file.map_err(|error| Error::from_io(&path, error))?, path })
    }

    pub fn read_stamp(&self) -> Result<String> {
        let metadata = self.file.metadata().map_err(|error| Error::from_io(&self.path, error))?;
        let times = [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
        Ok(format!("{}:{times:?}", metadata.ino()))
    }

    /// Changes the stamp and returns it. A crash before it is committed looks like a restore, which is safe.
    pub fn renew_stamp(&self) -> Result<String> {
        self.file.set_modified(SystemTime::now()).map_err(|error| Error::from_io(&self.path, error))?;
        self.read_stamp()
    }
}
