//! Paths that stay valid after their directory is renamed.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// The directory at a path, or the last one that was there while that path is missing. Clones share that choice.
#[derive(Clone)]
pub struct TrackedDirectory {
    /// Absolute, because the working directory can change.
    original_path: PathBuf,
    handle: Arc<Mutex<Option<File>>>,
}

impl<P: AsRef<Path> + ?Sized> From<&P> for TrackedDirectory {
    fn from(path: &P) -> Self {
        let path = Path::new(".").join(path);
        let handle = Arc::new(Mutex::new(File::open(&path).ok()));
        Self { original_path: std::path::absolute(&path).unwrap_or(path), handle }
    }
}

impl TrackedDirectory {
    pub fn join(&self, file_name: impl Into<OsString>) -> TrackedPath {
        TrackedPath { directory: self.clone(), file_name: file_name.into() }
    }

    fn resolve_path(&self) -> PathBuf {
        let mut handle = self.handle.lock().expect("no panic occurs while the handle is locked");
        let Ok(metadata) = self.original_path.metadata() else {
            return handle.as_ref().and_then(find_current_path).unwrap_or_else(|| self.original_path.clone());
        };
        if !handle.as_ref().is_some_and(|handle| is_same_file(handle, &metadata)) {
            *handle = File::open(&self.original_path).ok();
        }
        self.original_path.clone()
    }
}

/// A file name in a [`TrackedDirectory`].
#[derive(Clone)]
pub struct TrackedPath {
    pub directory: TrackedDirectory,
    file_name: OsString,
}

impl<P: AsRef<Path> + ?Sized> From<&P> for TrackedPath {
    fn from(path: &P) -> Self {
        let path = path.as_ref();
        TrackedDirectory::from(path.parent().unwrap_or(path)).join(path.file_name().unwrap_or_default())
    }
}

impl TrackedPath {
    /// Returns the file's current path, or the original one if its directory was deleted.
    pub fn resolve_path(&self) -> PathBuf {
        self.directory.resolve_path().join(&self.file_name)
    }
}

fn is_same_file(file: &File, other: &Metadata) -> bool {
    file.metadata().is_ok_and(|metadata| (metadata.dev(), metadata.ino()) == (other.dev(), other.ino()))
}

/// Asks the kernel for the path of `directory`. SQLite cannot open a file relative to a descriptor.
fn find_current_path(directory: &File) -> Option<PathBuf> {
    #[cfg(target_vendor = "apple")]
    let path = PathBuf::from(rustix::fs::getpath(directory).ok()?.into_string().ok()?);
    #[cfg(not(target_vendor = "apple"))]
    let path = std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(directory))).ok()?;
    is_same_file(directory, &path.metadata().ok()?).then_some(path)
}
