//! Detects that the home's file system was rolled back while the machine kept running.
//!
//! A snapshot restores the stamp too, so the number of bindings is mirrored outside the home, as the length of a sparse
//! file in shared memory or the temporary directory. A file that is missing or out of reach proves nothing, and blocks
//! nothing.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::geteuid;

use super::OWNER_ONLY;

/// Far longer than an epoch stays open.
const FILE_LIFETIME: Duration = Duration::from_secs(3600);

pub struct CounterFile {
    directory: PathBuf,
    path: PathBuf,
}

impl CounterFile {
    pub fn new(name: &str) -> Self {
        // No snapshot of a file system includes Linux's shared memory.
        let parent = if cfg!(target_os = "linux") { PathBuf::from("/dev/shm") } else { std::env::temp_dir() };
        let directory = parent.join(format!("selkie-counters-{}", geteuid().as_raw()));
        // A database from elsewhere must not choose the path.
        Self { path: directory.join(&blake3::hash(name.as_bytes()).to_hex()[..32]), directory }
    }

    pub fn read_count(&self) -> u64 {
        self.check_directory().and_then(|()| self.path.metadata()).map_or(0, |metadata| metadata.len())
    }

    pub fn write_count(&self, binding_count: u64) {
        let write = || {
            if !self.path.exists() {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
                self.check_directory()?;
                remove_expired_files(&self.directory)?;
            }
            self.check_directory()?;
            let file = OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&self.path)?;
            file.set_len(binding_count)
        };
        write().unwrap_or_else(|error| tracing::debug!(%error, "cannot write the home's counter file"));
    }

    /// Another user could have created the directory, or a link in its place.
    fn check_directory(&self) -> io::Result<()> {
        let metadata = self.directory.symlink_metadata()?;
        let is_private = metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o077 == 0;
        if is_private { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
    }
}

fn remove_expired_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)?.flatten() {
        let modification_time = entry.metadata().and_then(|metadata| metadata.modified());
        if modification_time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > FILE_LIFETIME)) {
            // Another process may have removed it.
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
