//! The home directory, and how the processes that open it share one set of connections.
//!
//! A relay admits two connections per member, and a second sender would only compete for the same ids. So the process
//! that holds the lock file, the *owner*, does all network work. The others write to the database, wake the owner
//! through a FIFO, and poll for the results and for the lock.

use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use selkie_protocol::Network;
use tokio::net::unix::pipe;

use crate::proof::read_proving_key;
use crate::store::OWNER_ONLY;
use crate::{Connectivity, Error, Result};

pub const DATABASE_FILE: &str = "client.sqlite";
pub const NETWORK_FILE: &str = "network.toml";
const PROVING_KEY_FILE: &str = "proving.key";
const LOCK_FILE: &str = "owner.lock";
const FIFO_FILE: &str = "owner.fifo";

/// What another process asks of the owner. Each is one byte in the FIFO.
#[derive(Clone, Copy)]
pub enum Request {
    Reload,
    Connect,
    Prepare,
}

impl Request {
    pub fn from_byte(byte: u8) -> Self {
        [Self::Connect, Self::Prepare].into_iter().find(|&request| request as u8 == byte).unwrap_or(Self::Reload)
    }
}

pub fn create_directory(home: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(home).map_err(|error| Error::from_io(home, error))
}

/// Copies a network file and its proving key into `home`, unless it belongs to another network.
pub fn install_network(home: &Path, network_file: &Path) -> Result<()> {
    let mut network = Network::load(network_file)?;
    let installed_file = home.join(NETWORK_FILE);
    if installed_file.exists() && Network::load(&installed_file)?.id != network.id {
        return Err(Error::WrongNetwork);
    }
    let key_file = network_file.with_file_name("").join(&network.file.proof.proving_key_file);
    let proving_key = read_proving_key(&key_file, &network.proving_key_hash)?;
    network.file.proof.proving_key_file = PROVING_KEY_FILE.into();
    create_directory(home)?;
    replace_file(&home.join(PROVING_KEY_FILE), &proving_key)?;
    replace_file(&installed_file, network.to_toml().as_bytes())
}

/// Writes `path` atomically, with owner-only permissions.
fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path).map_err(io::Error::from)
    };
    write().map(drop).map_err(|error| Error::from_io(path, error))
}

/// This process's handles on the lock file and the FIFO.
pub struct Ownership {
    lock_path: PathBuf,
    /// Its content is the owner's connectivity.
    lock: File,
    /// Open for reading and writing, so that neither end ever blocks or sees the other close.
    fifo: File,
}

impl Ownership {
    pub fn open(home: &Path) -> Result<Self> {
        let (lock_path, fifo_path) = (home.join(LOCK_FILE), home.join(FIFO_FILE));
        let mut options = OpenOptions::new();
        options.read(true).write(true).mode(OWNER_ONLY).custom_flags(nix::libc::O_NONBLOCK);
        let lock = options.clone().create(true).open(&lock_path).map_err(|error| Error::from_io(&lock_path, error))?;
        let open_fifo =
            || match nix::unistd::mkfifo(&fifo_path, nix::sys::stat::Mode::S_IRUSR | nix::sys::stat::Mode::S_IWUSR) {
                Ok(()) | Err(nix::Error::EEXIST) => options.open(&fifo_path),
                Err(error) => Err(error.into()),
            };
        Ok(Self { lock_path, lock, fifo: open_fifo().map_err(|error| Error::from_io(&fifo_path, error))? })
    }

    /// Takes the lock if it is free, and returns the FIFO's reading end.
    pub fn try_acquire(&self) -> Result<Option<pipe::Receiver>> {
        let result = match self.lock.try_lock() {
            Ok(()) => {
                self.publish_connectivity(Connectivity::default());
                self.fifo.try_clone().and_then(pipe::Receiver::from_file).map(Some)
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        };
        result.map_err(|error| Error::from_io(&self.lock_path, error))
    }

    pub fn release(&self) {
        self.publish_connectivity(Connectivity::default());
        self.lock.unlock().unwrap_or_else(|error| tracing::warn!(%error, "cannot release the lock file"));
    }

    pub fn send_request(&self, request: Request) {
        // A full FIFO will wake the owner anyway, and the owner reloads on every wake-up.
        let _ = (&self.fifo).write(&[request as u8]);
    }

    pub fn publish_connectivity(&self, connectivity: Connectivity) {
        let Connectivity { is_connected, is_subscribed, is_caught_up } = connectivity;
        let level = u8::from(is_connected) + u8::from(is_subscribed) + u8::from(is_caught_up);
        self.lock
            .write_all_at(&[level], 0)
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot write the lock file"));
    }

    pub fn read_connectivity(&self) -> Connectivity {
        let mut content = [0];
        let level = self.lock.read_exact_at(&mut content, 0).map_or(0, |()| content[0]);
        Connectivity { is_connected: level > 0, is_subscribed: level > 1, is_caught_up: level > 2 }
    }
}
