//! How the processes that open one home share one set of connections.
//!
//! A relay admits two connections per member, and a second sender would only compete for the same ids. So the process
//! that holds the lock file, the *owner*, does all network work. The others write to the database, wake the owner with
//! a datagram, and poll for the results and for the lock. The socket is on the loopback interface, because a FIFO or a
//! Unix socket in the home would make copying it fail.

use std::fs::{File, OpenOptions, TryLockError};
use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rand::RngExt;

use crate::store::OWNER_ONLY;
use crate::{Connectivity, Error, Result};

const LOCK_FILE: &str = "owner.lock";
/// Homes with a database of version 2 or lower have it.
const OBSOLETE_FIFO_FILE: &str = "owner.fifo";
/// In the lock file, the [`Address`] follows one byte of connectivity.
const ADDRESS_OFFSET: u64 = 1;

/// The owner's port in two little-endian bytes, and a random token that other users of the machine cannot read.
type Address = [u8; 18];

/// What another process asks of the owner. A datagram is the [`Address`] and this byte.
#[derive(Clone, Copy)]
pub enum Request {
    Reload,
    Connect,
    Prepare,
    CatchUp,
}

/// The owner's socket.
pub struct RequestReceiver {
    socket: tokio::net::UdpSocket,
    address: Address,
}

impl RequestReceiver {
    fn bind_socket() -> io::Result<Self> {
        let (socket, mut address): (_, Address) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, rand::rng().random());
        address[..2].copy_from_slice(&socket.local_addr()?.port().to_le_bytes());
        socket.set_nonblocking(true)?;
        Ok(Self { socket: socket.try_into()?, address })
    }

    pub async fn receive_request(&self) -> io::Result<Request> {
        let mut datagram = [0; size_of::<Address>() + 1];
        while self.socket.recv(&mut datagram).await? != datagram.len() || !datagram.starts_with(&self.address) {}
        let [.., byte] = datagram;
        Ok([Request::Connect, Request::Prepare, Request::CatchUp]
            .into_iter()
            .find(|&request| request as u8 == byte)
            .unwrap_or(Request::Reload))
    }
}

/// This process's handle on the lock file.
pub struct Ownership {
    lock_path: PathBuf,
    lock: File,
}

impl Ownership {
    pub fn open(home: &Path) -> Result<Self> {
        _ = std::fs::remove_file(home.join(OBSOLETE_FIFO_FILE));
        let lock_path = home.join(LOCK_FILE);
        let lock =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&lock_path);
        Ok(Self { lock: lock.map_err(|error| Error::from_io(&lock_path, error))?, lock_path })
    }

    /// Takes the lock unless another process has it.
    pub fn try_acquire(&self) -> Result<Option<RequestReceiver>> {
        let result = match self.lock.try_lock() {
            Ok(()) => RequestReceiver::bind_socket().and_then(|receiver| {
                self.publish_connectivity(Connectivity::default());
                self.lock.write_all_at(&receiver.address, ADDRESS_OFFSET).map(|()| Some(receiver))
            }),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        };
        result.map_err(|error| Error::from_io(&self.lock_path, error))
    }

    pub fn release(&self) {
        self.publish_connectivity(Connectivity::default());
        self.lock.unlock().unwrap_or_else(|error| tracing::warn!(%error, "cannot release the lock file"));
    }

    /// Without an owner it does nothing: the next one starts by reading the database.
    pub fn send_request(&self, request: Request) {
        let send = || {
            let mut address = Address::default();
            let has_owner = matches!(File::open(&self.lock_path)?.try_lock_shared(), Err(TryLockError::WouldBlock));
            if has_owner && self.lock.read_at(&mut address, ADDRESS_OFFSET)? == address.len() {
                let target = (Ipv4Addr::LOCALHOST, u16::from_le_bytes([address[0], address[1]]));
                UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?
                    .send_to(&[&address[..], &[request as u8]].concat(), target)?;
            }
            Ok(())
        };
        send().unwrap_or_else(|error: io::Error| tracing::warn!(%error, "cannot wake the home's owner"));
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
