//! Reserves an unread message for one reader among all processes on a home.
//!
//! A claim is an open file description lock on one byte of an empty file, so the kernel releases it when its process ends.
//! No reader waits for that lock: a stopped process holds back only the messages that it has claimed.

use std::collections::HashSet;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use selkie_protocol::{hash_parts, take_prefix};

use super::fork_safe_file::ForkSafeFile;
use super::home::{is_lock_file_replaced, open_lock_file};
use crate::tracked_path::{TrackedDirectory, TrackedPath};
use crate::{Error, Message, Result};

const LOCK_FILE: &str = "inbox.lock";
/// The kernel does not announce a released lock.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The offset of a message's byte in the lock file.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ClaimKey(libc::off_t);

impl ClaimKey {
    /// Held by the one call that may send a credential to the issuer. It is beyond every message's key.
    pub const VOUCHER_REQUEST: Self = Self((libc::off_t::MAX >> 1) + 1);
}

impl From<&Message> for ClaimKey {
    /// The `sequence` alone is used again after a channel was left.
    fn from(message: &Message) -> Self {
        let hash = hash_parts("selkie claim key v1", &[&message.sequence.to_le_bytes(), &message.id.0]);
        Self(libc::off_t::from_le_bytes(take_prefix(&hash)) & (libc::off_t::MAX >> 1))
    }
}

/// One client's claims.
#[derive(Clone)]
pub struct Claims(Arc<Mutex<ClaimTable>>);

struct ClaimTable {
    /// The locks of one file description do not exclude each other.
    keys: HashSet<ClaimKey>,
    /// `None` for a client in memory.
    lock_file: Option<(TrackedPath, ForkSafeFile)>,
}

/// Holds a message until it is dropped.
pub struct Claim {
    claims: Claims,
    key: ClaimKey,
}

impl Claims {
    pub fn open(home: Option<TrackedDirectory>) -> Result<Self> {
        let open_file = |tracked_path: TrackedPath| {
            let path = tracked_path.resolve_path();
            open_lock_file(&path).map(|file| (tracked_path, file)).map_err(|error| Error::from_io(&path, error))
        };
        let lock_file = home.map(|home| open_file(home.join(LOCK_FILE))).transpose()?;
        Ok(Self(Arc::new(Mutex::new(ClaimTable { keys: HashSet::new(), lock_file }))))
    }

    /// Returns `None` if a reader in any process has claimed `key`.
    pub fn try_claim(&self, key: ClaimKey) -> Result<Option<Claim>> {
        let table = &mut *self.lock_table();
        if table.keys.contains(&key) {
            return Ok(None);
        }
        if let Some((path, file)) = &mut table.lock_file {
            let path = &path.resolve_path();
            let mut try_lock = || {
                // A restore can replace the home's files while the client is suspended.
                if is_lock_file_replaced(file, path)? {
                    *file = open_lock_file(path)?;
                }
                set_lock(file, key, libc::F_WRLCK as _)
            };
            match try_lock() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                result => result.map_err(|error| Error::from_io(path, error))?,
            }
        }
        table.keys.insert(key);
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

    /// Waits until one of `keys` is not claimed, or for ever if there are none.
    pub async fn wait_for_release(&self, keys: &[ClaimKey]) {
        if keys.is_empty() {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            // The caller's next claim reports an error.
            if keys.iter().any(|&key| !matches!(self.try_claim(key), Ok(None))) {
                return;
            }
        }
    }

    fn lock_table(&self) -> MutexGuard<'_, ClaimTable> {
        self.0.lock().expect("no panic occurs while the table is locked")
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let table = &mut *self.claims.lock_table();
        table.keys.remove(&self.key);
        if let Some((_, file)) = &table.lock_file {
            set_lock(file, self.key, libc::F_UNLCK as _)
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot release the claim of a message"));
        }
    }
}

#[expect(unsafe_code, reason = "rustix has no wrapper for F_OFD_SETLK")]
fn set_lock(file: &ForkSafeFile, key: ClaimKey, lock_type: libc::c_short) -> io::Result<()> {
    // SAFETY: `flock` has only integer fields, the descriptor is open, and the command reads one `flock`.
    let code = unsafe {
        let mut lock: libc::flock = std::mem::zeroed();
        (lock.l_type, lock.l_whence, lock.l_start, lock.l_len) = (lock_type, libc::SEEK_SET as _, key.0, 1);
        libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock)
    };
    if code == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_excludes_the_readers_of_a_home_that_has_replaced_a_renamed_one() {
        let directory = tempfile::tempdir().unwrap();
        let home = directory.path().join("home");
        std::fs::create_dir(&home).unwrap();
        let claims = Claims::open(Some((&home).into())).unwrap();
        std::fs::rename(&home, home.with_extension("old")).unwrap();
        std::fs::create_dir(&home).unwrap();
        let _claim = claims.try_claim(ClaimKey(1)).unwrap().unwrap();
        assert!(Claims::open(Some((&home).into())).unwrap().try_claim(ClaimKey(1)).unwrap().is_none());
    }
}
