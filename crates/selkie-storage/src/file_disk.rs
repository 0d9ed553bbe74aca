//! The disk of a production relay.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{Disk, StorageError};

/// Files that stay open for writing. Other files are opened for each read.
const MAX_OPEN_FILES: usize = 32;

/// A directory of the local file system, locked against other processes until this value is dropped.
pub struct FileDisk {
    path: PathBuf,
    directory: File,
    open_files: Mutex<HashMap<String, Arc<OpenFile>>>,
}

struct OpenFile {
    file: File,
    is_directory_synced: AtomicBool,
}

impl FileDisk {
    /// Creates `directory` (owner-only) if it is missing, and locks it.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        let wrap_error = |source| StorageError::Open { directory: directory.to_owned(), source };
        DirBuilder::new().recursive(true).mode(0o700).create(directory).map_err(wrap_error)?;
        let handle = File::open(directory).map_err(wrap_error)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked { directory: directory.to_owned() },
            TryLockError::Error(source) => wrap_error(source),
        })?;
        // A new directory's own entry must be durable before any file in it can be.
        File::open(directory.join("..")).and_then(|parent| parent.sync_all()).map_err(wrap_error)?;
        Ok(Self { path: directory.to_owned(), directory: handle, open_files: Mutex::default() })
    }

    fn open_for_writing(&self, name: &str) -> io::Result<Arc<OpenFile>> {
        if let Some(open_file) = self.open_files.lock().get(name) {
            return Ok(open_file.clone());
        }
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).mode(0o600).open(self.path.join(name))?;
        let open_file = Arc::new(OpenFile { file, is_directory_synced: false.into() });
        let mut open_files = self.open_files.lock();
        if open_files.len() >= MAX_OPEN_FILES {
            open_files.clear();
        }
        open_files.insert(name.to_owned(), open_file.clone());
        Ok(open_file)
    }
}

impl Disk for FileDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match (entry.file_name().into_string(), entry.metadata()) {
                (Ok(name), Ok(metadata)) if metadata.is_file() => files.push((name, metadata.len())),
                (_, Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(files)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let open_file = self.open_files.lock().get(name).cloned();
        match open_file {
            Some(open_file) => read_up_to(&open_file.file, offset, length),
            None => read_up_to(&File::open(self.path.join(name))?, offset, length),
        }
    }

    fn close_file(&self, name: &str) {
        self.open_files.lock().remove(name);
    }

    fn write_at(&self, name: &str, offset: u64, data: &[u8]) -> io::Result<()> {
        self.open_for_writing(name)?.file.write_all_at(data, offset)
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        self.open_for_writing(name)?.file.set_len(length)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let open_file = self.open_for_writing(name)?;
        open_file.file.sync_data()?;
        if !open_file.is_directory_synced.load(Relaxed) {
            self.directory.sync_all()?;
            open_file.is_directory_synced.store(true, Relaxed);
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.open_files.lock().retain(|name, _| name != from && name != to);
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.directory.sync_all()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.close_file(name);
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.directory.sync_all()),
        }
    }
}

fn read_up_to(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut data = vec![0; length];
    let mut filled_bytes = 0;
    while filled_bytes < length {
        match file.read_at(&mut data[filled_bytes..], offset + filled_bytes as u64) {
            Ok(0) => break,
            Ok(read_bytes) => filled_bytes += read_bytes,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    data.truncate(filled_bytes);
    Ok(data)
}
