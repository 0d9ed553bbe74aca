//! How the processes that open one home share one set of connections.
//!
//! A relay admits two connections per member, and a second sender would only compete for the same ids. So the process
//! that holds the lock file, the *owner*, does all network work. The others write to the database, wake the owner with
//! a datagram, and poll for the results and for the lock. The socket is on the loopback interface, because a FIFO or a
//! Unix socket in the home would make copying it fail.

use std::collections::VecDeque;
use std::fs::{File, OpenOptions};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::RngExt;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::store::OWNER_ONLY;
use crate::{Connectivity, Error, Result};

const LOCK_FILE: &str = "owner.lock";
/// Homes with a database of version 2 or lower have it.
const OBSOLETE_FIFO_FILE: &str = "owner.fifo";
/// In the lock file, the [`Address`] follows one byte of connectivity.
const ADDRESS_OFFSET: u64 = 1;
/// Beyond this, the oldest waiter is forgotten, and counts as new when it repeats its request.
const MAX_CATCH_UP_WAITERS: usize = 256;
/// A process that waits for the owner repeats its request, because the owner can change.
pub const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// The owner's port in two little-endian bytes, and a random token that other users of the machine cannot read.
type Address = [u8; 18];

/// The [`Address`], a [`Request`] and a random id.
type Datagram = [u8; size_of::<Address>() + 1 + 8];

/// What another process asks of the owner.
#[derive(Clone, Copy)]
pub enum Request {
    Reload,
    Connect,
    Prepare,
    /// The owner sends the datagram back once it has caught up.
    CatchUp,
}

/// The owner's socket.
pub struct RequestReceiver {
    socket: tokio::net::UdpSocket,
    address: Address,
    catch_up_waiters: VecDeque<(SocketAddr, Datagram)>,
}

impl RequestReceiver {
    fn bind_socket() -> io::Result<Self> {
        let (socket, mut address): (_, Address) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, rand::rng().random());
        address[..2].copy_from_slice(&socket.local_addr()?.port().to_le_bytes());
        socket.set_nonblocking(true)?;
        Ok(Self { socket: socket.try_into()?, address, catch_up_waiters: VecDeque::new() })
    }

    pub async fn receive_request(&mut self) -> io::Result<Request> {
        loop {
            let mut datagram = Datagram::default();
            let (length, source) = self.socket.recv_from(&mut datagram).await?;
            if length != datagram.len()
                || !datagram.starts_with(&self.address)
                || self.catch_up_waiters.contains(&(source, datagram))
            {
                continue;
            }
            let mut requests = [Request::Connect, Request::Prepare, Request::CatchUp].into_iter();
            let request = requests.find(|&request| request as u8 == datagram[self.address.len()]);
            if let Some(Request::CatchUp) = request {
                self.catch_up_waiters.push_front((source, datagram));
                self.catch_up_waiters.truncate(MAX_CATCH_UP_WAITERS);
            }
            return Ok(request.unwrap_or(Request::Reload));
        }
    }

    /// Answers every [`Request::CatchUp`] received so far.
    pub fn answer_waiters(&mut self) {
        for (source, datagram) in self.catch_up_waiters.drain(..) {
            // A waiter that gets no answer asks again.
            _ = self.socket.try_send_to(&datagram, source);
        }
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
        let result = match flock(&self.lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => RequestReceiver::bind_socket().and_then(|receiver| {
                self.publish_connectivity(Connectivity::default());
                self.lock.write_all_at(&receiver.address, ADDRESS_OFFSET).map(|()| Some(receiver))
            }),
            Err(Errno::WOULDBLOCK) => Ok(None),
            Err(error) => Err(error.into()),
        };
        result.map_err(|error| Error::from_io(&self.lock_path, error))
    }

    pub fn release(&self) {
        self.publish_connectivity(Connectivity::default());
        flock(&self.lock, FlockOperation::Unlock)
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot release the lock file"));
    }

    /// Without an owner it does nothing: the next one starts by reading the database.
    pub fn send_request(&self, request: Request) {
        let send = || match self.build_datagram(request, [0; 8])? {
            Some((target, datagram)) => UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.send_to(&datagram, target).map(drop),
            None => Ok(()),
        };
        send().unwrap_or_else(|error| tracing::warn!(%error, "cannot wake the home's owner"));
    }

    /// Waits until an owner has caught up after this call. It asks only while `is_follower` holds.
    pub async fn wait_for_catch_up(&self, is_follower: impl Fn() -> bool) -> Result<()> {
        let id: [u8; 8] = rand::rng().random();
        let exchange = async {
            let (socket, mut answer) =
                (tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?, Datagram::default());
            while !answer.ends_with(&id) {
                if let Some((target, datagram)) = self.build_datagram(Request::CatchUp, id)?.filter(|_| is_follower()) {
                    socket.send_to(&datagram, target).await?;
                }
                tokio::time::timeout(REQUEST_INTERVAL, socket.recv(&mut answer)).await.ok().transpose()?;
            }
            io::Result::Ok(())
        };
        exchange.await.map_err(|error| Error::from_io(&self.lock_path, error))
    }

    /// Returns the owner's socket address and the datagram for it, or `None` without an owner.
    fn build_datagram(&self, request: Request, id: [u8; 8]) -> io::Result<Option<(SocketAddr, Vec<u8>)>> {
        let mut address = Address::default();
        let has_owner = flock(File::open(&self.lock_path)?, FlockOperation::NonBlockingLockShared)
            == Err(Errno::WOULDBLOCK)
            && self.lock.read_at(&mut address, ADDRESS_OFFSET)? == address.len();
        let target = (Ipv4Addr::LOCALHOST, u16::from_le_bytes([address[0], address[1]])).into();
        Ok(has_owner.then(|| (target, [&address[..], &[request as u8], &id].concat())))
    }

    pub fn publish_connectivity(&self, connectivity: Connectivity) {
        let level = u8::from(connectivity.is_connected) + u8::from(connectivity.is_subscribed);
        self.lock
            .write_all_at(&[level], 0)
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot write the lock file"));
    }

    /// The result is never `is_caught_up`: only [`Self::wait_for_catch_up`] can tell since when that holds.
    pub fn read_connectivity(&self) -> Connectivity {
        let mut content = [0];
        let level = self.lock.read_exact_at(&mut content, 0).map_or(0, |()| content[0]);
        Connectivity { is_connected: level > 0, is_subscribed: level > 1, is_caught_up: false }
    }
}
