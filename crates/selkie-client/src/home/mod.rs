//! The files of a home directory, and the locks by which processes share it.
//!
//! | File | Content |
//! |---|---|
//! | `home-RANDOM.sqlite` and its `-journal` | The working database. No other database ever has its name. |
//! | `keys.sqlite` | The keys and channels again. Only a rename replaces it, so every copy of the home has it whole. |
//! | `client.sqlite` | A backup, or the database of a release before 0.4.0. The next opening imports and deletes it. |
//! | `database.complete` | The successor of the working database, while that is being deleted. |
//! | `verified-v1` | Names the working database once that has passed the integrity check. Its modification time is that of the check. |
//! | `reserve` | Zeros, whose space a deletion takes on a full disk. |
//! | `owner.lock`, `claim-KEY.lock` | See [`ownership`] and [`claims`]. |

pub(crate) mod claims;
mod key;
mod lock;
pub(crate) mod ownership;
mod reserve;

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

pub use self::key::HomeKey;
pub(crate) use self::key::is_sealed;
pub use self::lock::set_lock_wait_hook;
pub(crate) use self::lock::{defer_lock_wait_hook, wait_for_lock};
use crate::{Error, Result};

pub(crate) const BACKUP_FILE: &str = "client.sqlite";
pub(crate) const KEY_FILE: &str = "keys.sqlite";
/// The permissions of every file that the library creates.
pub(crate) const OWNER_ONLY: u32 = 0o600;
const DATABASE_PREFIX: &str = "home-";
const DATABASE_SUFFIX: &str = ".sqlite";
const JOURNAL_SUFFIX: &str = "-journal";
const SUCCESSOR_FILE: &str = "database.complete";
const VERIFIED_FILE: &str = "verified-v1";
/// Damage to an index can give wrong results without any error.
const VERIFICATION_INTERVAL: Duration = Duration::from_hours(7 * 24);

/// Returns the path of the working database in `home`, for tools that inspect it with SQLite, or `None` if it has none.
pub fn find_database(home: &Path) -> Result<Option<PathBuf>> {
    Home::open(home)?.find_database()
}

/// An existing home directory.
#[derive(Clone)]
pub(crate) struct Home {
    /// Canonical, so that it depends neither on the working directory nor on the caller's spelling.
    directory: PathBuf,
    key: Option<HomeKey>,
}

impl Home {
    /// Opens `directory`, and first creates it if it is missing.
    pub fn create(directory: &Path) -> Result<Self> {
        let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
        result.map_err(|error| Error::from_io(directory, error))?;
        Self::open(directory)
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let canonical = Path::new(".").join(directory).canonicalize();
        Ok(Self { directory: canonical.map_err(|error| Error::from_io(directory, error))?, key: None })
    }

    pub fn with_key(self, key: Option<&HomeKey>) -> Self {
        Self { key: key.cloned(), ..self }
    }

    pub fn key(&self) -> Option<&HomeKey> {
        self.key.as_ref()
    }

    /// Whether `path` leads to this directory, also through a link or another mount.
    pub fn is_at(&self, path: &Path) -> bool {
        let identify = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
        identify(path).is_some_and(|id| Some(id) == identify(&self.directory))
    }

    /// Returns the directory's inode number, which a copy does not have. A device number can change at each boot.
    pub fn find_inode(&self) -> Option<u64> {
        self.directory.metadata().ok().map(|metadata| metadata.ino())
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.join(name)
    }

    /// Returns the files whose names have 16 or more hexadecimal digits between `prefix` and `suffix`. The user can have added others.
    pub fn list_files(&self, prefix: &str, suffix: &str) -> Result<Vec<PathBuf>> {
        let names = self.directory.read_dir().and_then(|entries| {
            entries.map(|entry| entry.map(|entry| entry.file_name())).collect::<io::Result<Vec<_>>>()
        });
        let names = names.map_err(|error| Error::from_io(&self.directory, error))?;
        let is_match = |name: &&str| {
            let digits = name.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(suffix));
            digits.is_some_and(|digits| digits.len() >= 16 && digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
        };
        Ok(names.iter().filter_map(|name| name.to_str()).filter(is_match).map(|name| self.join(name)).collect())
    }

    pub fn list_databases(&self) -> Result<Vec<PathBuf>> {
        self.list_files(DATABASE_PREFIX, DATABASE_SUFFIX)
    }

    pub fn find_database(&self) -> Result<Option<PathBuf>> {
        let mut paths = self.list_databases()?;
        if paths.len() > 1 {
            let detail = "it holds the files of two homes; restore a copy of a home into an empty directory";
            return Err(Error::from_io(&self.directory, io::Error::other(detail)));
        }
        Ok(paths.pop())
    }

    /// Returns the backup that awaits its import. An empty file is none.
    pub fn find_backup(&self) -> Option<PathBuf> {
        Some(self.join(BACKUP_FILE)).filter(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0))
    }

    /// Returns the file that has the home's current content, if any.
    pub fn find_content(&self) -> Result<Option<PathBuf>> {
        let database = self.find_backup().map_or_else(|| self.find_database(), |backup| Ok(Some(backup)))?;
        Ok(database
            .or_else(|| self.find_successor())
            .or_else(|| Some(self.join(KEY_FILE)).filter(|path| path.exists())))
    }

    /// Makes the complete database at `staging_path` the working one under a new name, and deletes the former one.
    pub fn install_database(&self, staging_path: &Path) -> Result<PathBuf> {
        File::open(staging_path)
            .and_then(|file| file.sync_all())
            .and_then(|()| fs::rename(staging_path, self.join(SUCCESSOR_FILE)))
            .map_err(|error| Error::from_io(staging_path, error))?;
        self.sync_directory()?;
        self.remove_files(&self.list_databases()?)?;
        self.install_successor()
    }

    /// Returns the database that an interrupted [`Self::install_database`] has left.
    pub fn find_successor(&self) -> Option<PathBuf> {
        Some(self.join(SUCCESSOR_FILE)).filter(|path| path.exists())
    }

    /// Completes an interrupted [`Self::install_database`] if that has deleted the former database. Otherwise it deletes the
    /// successor, which lacks what other processes have written since.
    pub fn recover_installation(&self) -> Result<()> {
        match self.find_successor() {
            Some(_) if self.list_databases()?.is_empty() => self.install_successor().map(drop),
            successor => self.remove_files(successor.as_slice()),
        }
    }

    fn install_successor(&self) -> Result<PathBuf> {
        self.rename_database(&self.join(SUCCESSOR_FILE))
    }

    /// Makes the file at `former_path` the working database under a new name, which stops the processes that have it open.
    /// No journal may be hot.
    pub fn rename_database(&self, former_path: &Path) -> Result<PathBuf> {
        let path = self.join(format!("{DATABASE_PREFIX}{:016x}{DATABASE_SUFFIX}", rand::random::<u64>()));
        self.remove_files(&self.list_files(DATABASE_PREFIX, &format!("{DATABASE_SUFFIX}{JOURNAL_SUFFIX}"))?)?;
        self.remove_files(&[self.join(VERIFIED_FILE)])?;
        fs::rename(former_path, &path).map_err(|error| Error::from_io(&path, error))?;
        self.sync_directory().map(|()| path)
    }

    /// Deletes the imported backup, and the files that earlier releases kept beside it.
    pub fn remove_backup(&self) -> Result<()> {
        let mut paths = self.list_files("client.sqlite.stamp.", "")?;
        let suffixes = ["-wal", "-shm", JOURNAL_SUFFIX, ".stamp", ".stamp.sequence-v1"];
        paths.extend(suffixes.map(|suffix| self.join(format!("{BACKUP_FILE}{suffix}"))));
        paths.extend(["inbox.lock", "owner.fifo", BACKUP_FILE].map(|name| self.join(name)));
        self.remove_files(&paths)?;
        self.sync_directory()
    }

    /// Creates the journal of the working database at `path`, and makes the files with secrets owner-only, as far as possible.
    ///
    /// Every copy of the home then has a journal, which overwrites that of a killed process in a restore.
    pub fn prepare_files(&self, path: &Path) {
        let journal_path = get_journal_path(path);
        _ = create_file(&journal_path);
        [&journal_path, path, &self.join(KEY_FILE)].into_iter().for_each(restrict_permissions);
    }

    /// Whether the file at `path` has recently passed the integrity check, and is no copy of one that has.
    pub fn is_verified(&self, path: &Path) -> bool {
        let check_time = self.join(VERIFIED_FILE).metadata().and_then(|metadata| metadata.modified());
        let is_recent =
            |time: SystemTime| time.elapsed().unwrap_or_else(|error| error.duration()) < VERIFICATION_INTERVAL;
        check_time.is_ok_and(is_recent) && !self.is_copied(path)
    }

    /// Whether another file than that at `path` has passed the integrity check, as after a copy of the directory.
    pub fn is_copied(&self, path: &Path) -> bool {
        let marker_path = self.join(VERIFIED_FILE);
        marker_path.exists() && fs::read_to_string(marker_path).ok() != describe_file(path)
    }

    /// Records the result of [`Self::is_verified`]. After a failure the next opening repeats the check.
    pub fn mark_verified(&self, path: &Path) {
        (self.replace_file(VERIFIED_FILE, describe_file(path).unwrap_or_default().as_bytes()))
            .and_then(|()| self.set_verification_time(SystemTime::now()))
            .unwrap_or_else(|error| tracing::debug!(%error, "cannot mark the database as verified"));
    }

    /// Makes the next opening check the working database. The marker stays if it can, for [`Self::is_copied`].
    pub fn request_verification(&self) {
        (self.set_verification_time(SystemTime::UNIX_EPOCH))
            .or_else(|_| self.remove_files(&[self.join(VERIFIED_FILE)]))
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot request a check of the database"));
    }

    fn set_verification_time(&self, time: SystemTime) -> Result<()> {
        let path = self.join(VERIFIED_FILE);
        File::open(&path).and_then(|file| file.set_modified(time)).map_err(|error| Error::from_io(&path, error))
    }

    pub fn get_staging_path(&self, name: &str) -> PathBuf {
        self.join(format!("{name}.new"))
    }

    /// Returns the path of an empty file in which the next content of `name` can be built. It replaces what a killed
    /// process has left there, so the caller must hold a lock that excludes the other writers of `name`.
    pub fn create_staging_file(&self, name: &str) -> Result<tempfile::NamedTempFile> {
        let path = self.get_staging_path(name);
        self.remove_files(std::slice::from_ref(&path))?;
        let result = create_file(&path)
            .and_then(|file| Ok(tempfile::NamedTempFile::from_parts(file, tempfile::TempPath::try_from_path(&path)?)));
        result.map_err(|error| Error::from_io(&path, error))
    }

    /// Replaces the file `name` atomically and durably, under the lock that [`Self::create_staging_file`] needs. An equal
    /// file stays, so that a home opens on a full disk.
    pub fn replace_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let path = self.join(name);
        if fs::read(&path).is_ok_and(|existing| *zeroize::Zeroizing::new(existing) == content) {
            return self.remove_files(&[self.get_staging_path(name)]);
        }
        let mut file = self.create_staging_file(name)?;
        let result = file.write_all(content).and_then(|()| file.as_file().sync_all());
        result.and_then(|()| Ok(file.persist(&path)?)).map_err(|error| Error::from_io(&path, error))?;
        self.sync_directory()
    }

    pub fn sync_directory(&self) -> Result<()> {
        let result = File::open(&self.directory).and_then(|directory| directory.sync_all());
        result.map_err(|error| Error::from_io(&self.directory, error))
    }

    pub fn remove_files(&self, paths: &[PathBuf]) -> Result<()> {
        // A read-only file system refuses even the deletion of a missing file.
        let mut existing_paths = paths.iter().filter(|path| path.symlink_metadata().is_ok());
        existing_paths.try_for_each(|path| match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::from_io(path, error)),
            _ => Ok(()),
        })
    }
}

pub(crate) fn get_journal_path(database_path: &Path) -> PathBuf {
    let mut path = database_path.as_os_str().to_owned();
    path.push(JOURNAL_SUFFIX);
    path.into()
}

/// Creates an owner-only file. One that root creates goes to the owner of its directory, who could not open it otherwise.
fn create_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().read(true).write(true).create_new(true).mode(OWNER_ONLY).open(path)?;
    let directory = path.with_file_name(".").metadata()?;
    if file.metadata()?.uid() == 0 && directory.uid() != 0 {
        std::os::unix::fs::fchown(&file, Some(directory.uid()), Some(directory.gid()))
            .unwrap_or_else(|error| tracing::warn!(%error, ?path, "cannot give the file to the directory's owner"));
    }
    Ok(file)
}

/// A restored file can have any mode. This does not open it, because closing it would release SQLite's locks.
pub(crate) fn restrict_permissions(path: &Path) {
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o777 != OWNER_ONLY)
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY))
    {
        tracing::warn!(%error, ?path, "cannot make the file owner-only");
    }
}

/// Returns what stays the same while a file is written, moved or given other attributes, but differs in a copy.
fn describe_file(path: &Path) -> Option<String> {
    let metadata = path.metadata().ok()?;
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Some(format!("{} {} {}\n", path.file_name()?.display(), metadata.ino(), birth_time.unwrap_or_default().as_nanos()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_file_belongs_to_the_owner_of_the_home() {
        let home = tempfile::tempdir().unwrap();
        // Only root can give the home away, and only root can create a file in another user's home.
        _ = std::os::unix::fs::chown(home.path(), Some(1234), Some(1234));
        let file = create_file(&home.path().join(KEY_FILE)).unwrap();
        assert_eq!(file.metadata().unwrap().uid(), home.path().metadata().unwrap().uid());
    }
}
