//! Detects a database that is older than its last binding.
//!
//! Each binding touches an empty file beside the database and commits that file's inode and times. Restoring the
//! database alone leaves it with an old record. Restoring the stamp file too changes its inode or its change time,
//! which no program can set.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{FlockOperation, flock, fsync};

use super::OWNER_ONLY;
use super::counter::CounterFile;
use crate::tracked_path::TrackedPath;
use crate::{Error, Result};

/// The length of the hash in a marker's name.
const MARKER_HEX_DIGITS: usize = 32;
/// If the stamp's change time is further from its modification time, a restore has set the latter.
const MAX_RENEWAL_DURATION: Duration = Duration::from_secs(1);

pub struct StampFile {
    database_path: TrackedPath,
    /// Makes the metadata of a file or directory durable, at the latest with the database's next commit.
    pub sync_file: fn(&File) -> std::io::Result<()>,
}

impl StampFile {
    /// Opens or creates the stamp file of the database at `database_path`.
    pub fn open(database_path: impl Into<TrackedPath>) -> Result<Self> {
        let stamp = Self { database_path: database_path.into(), sync_file: |file| Ok(fsync(file)?) };
        stamp.read_stamp().map(|_| stamp)
    }

    /// Returns a name for the file that is the same in every snapshot of its file system.
    pub fn read_stable_name(&self) -> Result<String> {
        let metadata = self.read_metadata()?;
        Ok(format!("{}:{}", metadata.ino(), self.read_birth_time()?.as_nanos()))
    }

    /// Returns the Unix time of the file's creation, or 0 if its file system does not record it.
    pub fn read_birth_time(&self) -> Result<Duration> {
        let metadata = self.read_metadata()?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(birth_time.unwrap_or_default())
    }

    pub fn read_stamp(&self) -> Result<String> {
        self.access_file(|_| Ok(()))
    }

    /// Changes the stamp and returns it. A current `committed_stamp` stays current until [`Self::remove_marker`], so that a
    /// kill before the commit does not look like a restore. Call it under the database's write lock.
    pub fn renew_stamp(&self, committed_stamp: &str) -> Result<String> {
        let (is_current, time) = (self.is_current(committed_stamp)?, SystemTime::now());
        let renewal_path = self.locate_renewal_marker(committed_stamp, &self.read_metadata()?, time);
        // Without a marker, a kill looks like a restore, which is safe.
        let has_marker = is_current && create_empty_file(&renewal_path).is_ok();
        let stamp = self.access_file(|file| file.set_modified(time))?;
        let (marker_path, _) = self.locate_marker(committed_stamp, &stamp);
        if has_marker && fs::rename(&renewal_path, &marker_path).is_err() {
            fs::remove_file(&renewal_path).map_err(|error| Error::from_io(&renewal_path, error))?;
        }
        self.remove_void_markers(&marker_path);
        self.sync_renewal();
        Ok(stamp)
    }

    /// Syncs the marker and then the stamp, so that a power cut does not look like a restore either. A failure is safe.
    fn sync_renewal(&self) {
        let stamp_path = self.resolve_path();
        for path in [stamp_path.with_file_name("."), stamp_path] {
            File::open(&path)
                .and_then(|file| (self.sync_file)(&file))
                .unwrap_or_else(|error| tracing::debug!(%error, ?path, "cannot sync the renewal of the stamp"));
        }
    }

    /// Ends a renewal that was committed. No share may leave before it has succeeded.
    pub fn remove_marker(&self, committed_stamp: &str, renewed_stamp: &str) -> Result<()> {
        let (path, _) = self.locate_marker(committed_stamp, renewed_stamp);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::from_io(&path, error)),
            _ => Ok(()),
        }
    }

    /// Removes the markers of earlier bindings, which have failed or were killed.
    fn remove_void_markers(&self, marker_path: &Path) {
        let is_void = |path: &PathBuf| {
            path != marker_path
                && path.file_stem() == marker_path.file_stem()
                && path.extension().is_some_and(|hash| hash.len() == MARKER_HEX_DIGITS)
        };
        let entries = fs::read_dir(marker_path.with_file_name(".")).into_iter().flatten().flatten();
        let paths = entries.map(|entry| marker_path.with_file_name(entry.file_name()));
        paths.filter(is_void).for_each(|path| _ = fs::remove_file(path));
    }

    /// Whether no share has left the home since `committed_stamp` was committed.
    pub fn is_current(&self, committed_stamp: &str) -> Result<bool> {
        let stamp = self.read_stamp()?;
        let (path, counter) = self.locate_marker(committed_stamp, &stamp);
        Ok(stamp == committed_stamp
            || path.exists()
            || counter.read_count() > 0
            || self.is_renewal_interrupted(committed_stamp)?)
    }

    /// Whether [`Self::renew_stamp`] has changed the stamp, and was killed before it could name the result.
    fn is_renewal_interrupted(&self, committed_stamp: &str) -> Result<bool> {
        let metadata = self.read_metadata()?;
        let Ok(time) = metadata.modified() else { return Ok(false) };
        Ok(metadata.ctime().abs_diff(metadata.mtime()) <= MAX_RENEWAL_DURATION.as_secs()
            && self.locate_renewal_marker(committed_stamp, &metadata, time).exists())
    }

    /// Records that only failed bindings have changed the stamp since `committed_stamp`. The marker is an empty file, which
    /// needs no block. If the file system refuses even that, it is a counter file.
    pub fn create_marker(&self, committed_stamp: &str, renewed_stamp: &str) {
        let (path, counter) = self.locate_marker(committed_stamp, renewed_stamp);
        if create_empty_file(&path).is_err() {
            counter.write_count(1);
        }
    }

    /// Creates the file of [`Self::raise_backup_sequence`] if possible, because a full XFS refuses even an empty file.
    pub fn create_backup_marker(&self) {
        _ = create_empty_file(&self.locate_backup_marker());
    }

    /// Records that a backup has the messages up to `sequence`. It is the length of a sparse file, which needs no block.
    pub fn raise_backup_sequence(&self, sequence: i64) -> Result<()> {
        let path = self.locate_backup_marker();
        let result = create_empty_file(&path).and_then(|file| {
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
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
            Err(error) => Err(Error::from_io(&path, error)),
        }
    }

    fn locate_backup_marker(&self) -> PathBuf {
        self.resolve_path().with_added_extension("sequence-v1")
    }

    /// A marker names both stamps, so it is void once either has changed.
    fn locate_marker(&self, committed_stamp: &str, stamp: &str) -> (PathBuf, CounterFile) {
        let hash = blake3::hash(format!("{committed_stamp} {stamp}").as_bytes()).to_hex();
        (self.resolve_path().with_added_extension(&hash[..MARKER_HEX_DIGITS]), CounterFile::new(&hash))
    }

    /// Returns the marker that precedes a renewal, and so names only the inode and the modification `time` of its result.
    fn locate_renewal_marker(&self, committed_stamp: &str, metadata: &Metadata, time: SystemTime) -> PathBuf {
        let time_ns = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        self.locate_marker(committed_stamp, &format!("{}:{time_ns}", metadata.ino())).0
    }

    fn read_metadata(&self) -> Result<Metadata> {
        self.resolve_path().metadata().map_err(|error| Error::from_io(&self.resolve_path(), error))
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

fn create_empty_file(path: &Path) -> std::io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_that_precedes_a_renewal_counts_only_until_the_stamp_is_restored_or_renewed() {
        let directory = tempfile::tempdir().unwrap();
        let stamp = StampFile::open(&directory.path().join("db")).unwrap();
        let committed_stamp = stamp.read_stamp().unwrap();
        // A restore sets the modification time of an earlier renewal.
        for (age_s, expected) in [(60, false), (0, true)] {
            let time = SystemTime::now() - Duration::from_secs(age_s);
            stamp.access_file(|file| file.set_modified(time)).unwrap();
            assert!(!stamp.is_current(&committed_stamp).unwrap());
            let path = stamp.locate_renewal_marker(&committed_stamp, &stamp.read_metadata().unwrap(), time);
            create_empty_file(&path).unwrap();
            assert_eq!(stamp.is_current(&committed_stamp).unwrap(), expected, "age_s = {age_s}");
        }
        let renewed_stamp = stamp.renew_stamp(&committed_stamp).unwrap();
        assert!(stamp.is_current(&committed_stamp).unwrap());
        stamp.remove_marker(&committed_stamp, &renewed_stamp).unwrap();
        assert!(!stamp.is_current(&committed_stamp).unwrap());
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}
