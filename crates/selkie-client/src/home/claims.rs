//! Reserves an unread message for one reader among all processes on a home.
//!
//! A claim is a POSIX lock on a file of its own. The kernel releases that lock when its process ends, and no forked child
//! inherits it. No reader waits for it: a stopped process holds back only the messages that it has claimed.
//!
//! A suspended client may hold no lock, so its claims become *leases*: the file then names the process.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Pid, getpid, test_kill_process};
use selkie_protocol::{hash_parts, take_prefix};

use super::Home;
use super::lock::{is_lock_file_replaced, open_lock_file};
use crate::{Error, Message, Result};

/// The kernel does not announce a released lock.
pub const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A lease ends with its process, or after this time, because another process can get the same id.
const LEASE_DURATION: Duration = Duration::from_secs(600);
const FILE_PREFIX: &str = "claim-";
const FILE_SUFFIX: &str = ".lock";

/// The claims of all clients in this process. Its POSIX locks do not exclude each other, and closing any descriptor of a
/// file releases them, so only the client that has added a path here opens that file.
static CLAIMED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ClaimKey(u64);

impl ClaimKey {
    /// Held by the one call that may send a credential to the issuer.
    pub const VOUCHER_REQUEST: Self = Self(0);

    fn get_path(self, home: &Home) -> PathBuf {
        home.join(format!("{FILE_PREFIX}{:016x}{FILE_SUFFIX}", self.0))
    }
}

impl From<&Message> for ClaimKey {
    /// The `sequence` is used again after a channel was left, and changes if a text is repeated after a rotation.
    fn from(message: &Message) -> Self {
        let hash = hash_parts("selkie claim key v1", &[&message.sort_key.tiebreak.to_le_bytes(), &message.id.0]);
        Self(u64::from_le_bytes(take_prefix(&hash)))
    }
}

/// The file of a claim.
struct ClaimFile {
    path: PathBuf,
    state: ClaimState,
}

enum ClaimState {
    /// Only the entry in [`CLAIMED_PATHS`] exists.
    Unlocked,
    Locked(File),
    Leased,
}

impl ClaimFile {
    /// Returns `None` if a reader in any process has the claim.
    fn try_lock(path: &Path) -> io::Result<Option<Self>> {
        if !lock_mutex(&CLAIMED_PATHS).insert(path.into()) {
            return Ok(None);
        }
        let mut claim = Self { path: path.into(), state: ClaimState::Unlocked };
        loop {
            let (mut file, mut content) = (open_lock_file(path)?, Vec::new());
            match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
                Err(Errno::AGAIN | Errno::ACCESS) => return Ok(None),
                result => result?,
            }
            // The previous holder deletes the file before it releases the lock.
            if is_lock_file_replaced(&file, path) {
                continue;
            }
            if file.read_to_end(&mut content)? > 0 {
                let is_running = |pid| pid != getpid() && test_kill_process(pid) != Err(Errno::SRCH);
                if parse_pid(&content).is_some_and(is_running) && !is_expired(path) {
                    return Ok(None);
                }
                file.set_len(0)?;
            }
            claim.state = ClaimState::Locked(file);
            return Ok(Some(claim));
        }
    }

    fn convert_to_lease(&mut self) {
        if let ClaimState::Locked(file) = std::mem::replace(&mut self.state, ClaimState::Leased) {
            (file.write_all_at(std::process::id().to_string().as_bytes(), 0))
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot keep the claim of a message while suspended"));
        }
    }
}

impl Drop for ClaimFile {
    fn drop(&mut self) {
        let state = std::mem::replace(&mut self.state, ClaimState::Unlocked);
        let is_own_file = match &state {
            ClaimState::Unlocked => false,
            ClaimState::Locked(file) => !is_lock_file_replaced(file, &self.path),
            ClaimState::Leased => fs::read(&self.path).is_ok_and(|content| parse_pid(&content) == Some(getpid())),
        };
        if is_own_file && let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!(%error, "cannot delete the file of a claim");
        }
        // The descriptor must be closed before another client of this process can lock the file.
        drop(state);
        lock_mutex(&CLAIMED_PATHS).remove(&self.path);
    }
}

fn parse_pid(content: &[u8]) -> Option<Pid> {
    Pid::from_raw(str::from_utf8(content).ok()?.parse::<u32>().ok()?.try_into().ok()?)
}

fn is_expired(path: &Path) -> bool {
    let modification_time = path.metadata().and_then(|metadata| metadata.modified());
    // The clock can have been set back.
    modification_time.is_ok_and(|time| time.elapsed().unwrap_or_else(|error| error.duration()) > LEASE_DURATION)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// One client's claims.
#[derive(Clone)]
pub struct Claims {
    /// `None` for a client in memory, whose claims have no files.
    home: Option<Home>,
    files: Arc<Mutex<HashMap<ClaimKey, Option<ClaimFile>>>>,
}

/// Holds a message until it is dropped.
pub struct Claim {
    claims: Claims,
    key: ClaimKey,
}

impl Claims {
    /// Deletes the files that killed readers have left in `home`.
    pub fn open(home: Option<Home>) -> Result<Self> {
        let paths = home.as_ref().map(|home| home.list_files(FILE_PREFIX, FILE_SUFFIX)).transpose()?;
        paths.iter().flatten().filter(|path| is_expired(path)).for_each(|path| _ = ClaimFile::try_lock(path));
        Ok(Self { home, files: Arc::default() })
    }

    /// Returns `None` if a reader in any process has claimed `key`.
    pub fn try_claim(&self, key: ClaimKey) -> Result<Option<Claim>> {
        let mut files = lock_mutex(&self.files);
        if files.contains_key(&key) {
            return Ok(None);
        }
        let path = self.home.as_ref().map(|home| key.get_path(home));
        let lock_file = |path: PathBuf| ClaimFile::try_lock(&path).map_err(|error| Error::from_io(&path, error));
        match path.map(lock_file).transpose()? {
            Some(None) => return Ok(None),
            file => files.insert(key, file.flatten()),
        };
        Ok(Some(Claim { claims: self.clone(), key }))
    }

    /// Claims `key` once it is free.
    pub async fn wait_for_claim(&self, key: ClaimKey) -> Result<Claim> {
        loop {
            if let Some(claim) = self.try_claim(key)? {
                return Ok(claim);
            }
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Releases every lock, and keeps the claims as leases.
    pub fn release_locks(&self) {
        lock_mutex(&self.files).values_mut().flatten().for_each(ClaimFile::convert_to_lease);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        lock_mutex(&self.claims.files).remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};
    use std::time::SystemTime;

    use super::*;

    const KEY: ClaimKey = ClaimKey(1);

    fn open_claims(directory: &Path) -> (Claims, PathBuf) {
        let home = Home::create(directory).unwrap();
        (Claims::open(Some(home.clone())).unwrap(), KEY.get_path(&home))
    }

    #[test]
    fn claim_excludes_the_readers_of_a_home_that_has_replaced_a_renamed_one() {
        let directory = tempfile::tempdir().unwrap();
        let home = directory.path().join("home");
        let (claims, _) = open_claims(&home);
        fs::rename(&home, home.with_extension("old")).unwrap();
        let (other_claims, _) = open_claims(&home);
        let _claim = claims.try_claim(KEY).unwrap().unwrap();
        assert!(other_claims.try_claim(KEY).unwrap().is_none());
    }

    #[test]
    fn lease_of_another_process_ends_with_that_process_or_its_duration() {
        let directory = tempfile::tempdir().unwrap();
        let (claims, path) = open_claims(directory.path());
        let mut holder = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let is_free = |pid: u32, age: Duration| {
            fs::write(&path, pid.to_string()).unwrap();
            File::open(&path).unwrap().set_modified(SystemTime::now() - age).unwrap();
            claims.try_claim(KEY).unwrap().is_some()
        };
        assert_eq!([Duration::ZERO, 2 * LEASE_DURATION].map(|age| is_free(holder.id(), age)), [false, true]);
        holder.wait().unwrap();
        assert!(is_free(holder.id(), Duration::ZERO));
    }

    #[test]
    fn claim_without_a_lock_names_its_process_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let (claims, path) = open_claims(directory.path());
        let claim = claims.try_claim(KEY).unwrap().unwrap();
        claims.release_locks();
        assert_eq!(parse_pid(&fs::read(&path).unwrap()), Some(getpid()));
        assert!(open_claims(directory.path()).0.try_claim(KEY).unwrap().is_none());
        drop(claim);
        assert!(!path.exists());
    }
}
