//! How the processes that open one home share one set of connections.
//!
//! A relay admits two connections per member, and a second sender would only compete for the same ids. So the process
//! that holds the lock file, the *owner*, does all network work. The others write to the database, wake the owner with
//! a datagram, and poll for the results and for the lock. The socket is on the loopback interface, because a FIFO or a
//! Unix socket in the home would make copying it fail.
//!
//! A stopped process keeps its lock, and so does the forked child of a killed one. So the others ping the owner, and delete the lock file of one that does not answer.
//! They then compete for a new file. The former owner sees the deletion at its next step, and becomes a follower. Only the
//! database guards the `message_id`s, so a step of it that overlaps the new owner's cannot reuse one.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rand::RngExt;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use selkie_protocol::hash_parts;
use tokio::time::Instant;

use super::Home;
use super::lock::{is_lock_file_replaced, open_lock_file};
use crate::{CatchUpResult, Connectivity, Error, Result};

const LOCK_FILE: &str = "owner.lock";
/// In the lock file, the [`Address`] follows one byte of connectivity.
const ADDRESS_OFFSET: u64 = 1;
/// Then come eight random bytes, which the owner changes after each [`Request::Ping`].
const PING_ANSWER_OFFSET: u64 = ADDRESS_OFFSET + size_of::<Address>() as u64;
/// The last 32 bytes are a key that no datagram has. It hides a chat's secret from whoever has the port after an owner has ended.
const KEY_OFFSET: u64 = PING_ANSWER_OFFSET + 8;
/// The pings are [`REQUEST_INTERVAL`] apart.
const MAX_UNANSWERED_PINGS: u32 = 4;
/// Beyond this, the oldest waiter is forgotten, and counts as new when it repeats its request.
const MAX_CATCH_UP_WAITERS: usize = 256;
/// Replaces the request in the answer to a [`Request::CatchUp`] whose result is [`CatchUpResult::Confirmed`].
const CONFIRMED_ANSWER: u8 = u8::MAX;
/// A process that waits for the owner repeats its request, because the owner can change.
pub const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// The owner's port in two little-endian bytes, and a random token that other users of the machine cannot read.
type Address = [u8; 18];

/// The [`Address`], a [`Request`], the encrypted secret of a [`Request::PrepareChat`], and a random id.
type Datagram = [u8; size_of::<Address>() + 1 + 32 + 8];

/// What another process asks of the owner.
#[derive(Clone, Copy, PartialEq)]
pub enum Request {
    Reload,
    Connect,
    Prepare,
    /// The owner sends the datagram back once it has caught up.
    CatchUp,
    Ping,
    NetworkChange,
    PrepareAdmissions,
    /// The owner notifies its watchers of a change that its core need not load.
    Notify,
    /// Like [`Self::Prepare`], for the chat with this secret.
    PrepareChat([u8; 32]),
}

impl Request {
    /// Returns all variants, each at the index that stands for it in a datagram.
    fn list_variants(secret: [u8; 32]) -> [Self; 9] {
        use Request::*;
        [Reload, Connect, Prepare, CatchUp, Ping, NetworkChange, PrepareAdmissions, Notify, PrepareChat(secret)]
    }
}

/// Encrypts or decrypts the `secret` of the datagram with `id`.
fn mask_secret(key: &[u8; 32], id: &[u8], secret: &[u8]) -> [u8; 32] {
    let mask = hash_parts("selkie request mask v1", &[key, id]);
    std::array::from_fn(|index| secret[index] ^ mask[index])
}

/// The owner's socket.
pub struct RequestReceiver {
    socket: tokio::net::UdpSocket,
    address: Address,
    key: [u8; 32],
    catch_up_waiters: VecDeque<(SocketAddr, Datagram)>,
}

impl RequestReceiver {
    fn bind_socket() -> io::Result<Self> {
        let (socket, mut address): (_, Address) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, rand::rng().random());
        address[..2].copy_from_slice(&socket.local_addr()?.port().to_le_bytes());
        socket.set_nonblocking(true)?;
        Ok(Self { socket: socket.try_into()?, address, key: rand::rng().random(), catch_up_waiters: VecDeque::new() })
    }

    pub async fn receive_request(&mut self) -> io::Result<Request> {
        loop {
            let mut datagram = [0; size_of::<Datagram>()];
            let (length, source) = self.socket.recv_from(&mut datagram).await?;
            if length != datagram.len()
                || !datagram.starts_with(&self.address)
                || self.catch_up_waiters.contains(&(source, datagram))
            {
                continue;
            }
            let (masked_secret, id) = datagram[self.address.len() + 1..].split_at(32);
            let requests = Request::list_variants(mask_secret(&self.key, id, masked_secret));
            let request = requests.get(usize::from(datagram[self.address.len()])).copied();
            if let Some(Request::CatchUp) = request {
                self.catch_up_waiters.push_front((source, datagram));
                self.catch_up_waiters.truncate(MAX_CATCH_UP_WAITERS);
            }
            return Ok(request.unwrap_or(Request::Reload));
        }
    }

    /// Answers every [`Request::CatchUp`] received so far.
    pub fn answer_waiters(&mut self, result: CatchUpResult) {
        for (source, mut datagram) in self.catch_up_waiters.drain(..) {
            if result == CatchUpResult::Confirmed {
                datagram[size_of::<Address>()] = CONFIRMED_ANSWER;
            }
            // A waiter that gets no answer asks again.
            _ = self.socket.try_send_to(&datagram, source);
        }
    }
}

struct LockFile {
    file: File,
    is_held: bool,
    ping_time: Instant,
    /// The owner's address and last answer.
    last_answer: [u8; size_of::<Address>() + 8],
    unanswered_count: u32,
}

impl LockFile {
    fn open(path: &Path) -> io::Result<Self> {
        let file = open_lock_file(path)?;
        Ok(Self { file, is_held: false, ping_time: Instant::now(), last_answer: [0; _], unanswered_count: 0 })
    }

    fn write_bytes(&self, bytes: &[u8], offset: u64) {
        (self.file.write_all_at(bytes, offset))
            .unwrap_or_else(|error| tracing::warn!(%error, "cannot write the lock file"));
    }

    fn release(&mut self) {
        if std::mem::take(&mut self.is_held) {
            self.write_bytes(&[0], 0);
            flock(&self.file, FlockOperation::Unlock)
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot release the lock file"));
        }
    }
}

/// This process's handle on the lock file.
pub struct Ownership {
    lock_path: PathBuf,
    lock: Mutex<LockFile>,
}

impl Ownership {
    pub fn open(home: &Home) -> Result<Self> {
        let lock_path = home.join(LOCK_FILE);
        let lock = LockFile::open(&lock_path).map_err(|error| Error::from_io(&lock_path, error))?;
        Ok(Self { lock: Mutex::new(lock), lock_path })
    }

    /// Takes the lock unless another process has it. After an error this process does not hold it.
    pub fn try_acquire(&self) -> Result<Option<RequestReceiver>> {
        self.try_acquire_with(RequestReceiver::bind_socket).map_err(|error| Error::from_io(&self.lock_path, error))
    }

    fn try_acquire_with(
        &self,
        bind_socket: fn() -> io::Result<RequestReceiver>,
    ) -> io::Result<Option<RequestReceiver>> {
        let mut lock = self.lock_handle();
        if is_lock_file_replaced(&lock.file, &self.lock_path) {
            *lock = LockFile::open(&self.lock_path)?;
        }
        match flock(&lock.file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => return Ok(None),
            result => result?,
        }
        (lock.is_held, lock.unanswered_count) = (true, 0);
        let result = bind_socket().and_then(|receiver| {
            let content = [&[0], &receiver.address[..], &[0; 8], &receiver.key].concat();
            lock.file.write_all_at(&content, 0).map(|()| receiver)
        });
        result.map(Some).inspect_err(|_| lock.release())
    }

    /// Whether this process has taken the lock, and has neither released it nor been displaced.
    pub fn is_held(&self) -> bool {
        let lock = self.lock_handle();
        lock.is_held && !is_lock_file_replaced(&lock.file, &self.lock_path)
    }

    /// Releases the lock if this process has taken it.
    pub fn release(&self) {
        self.lock_handle().release();
    }

    /// Pings the owner if that is due, and displaces one that does not answer. It counts pings instead of time, because
    /// this process may have been stopped too.
    pub fn check_owner(&self) {
        let mut lock = self.lock_handle();
        if lock.ping_time.elapsed() < REQUEST_INTERVAL {
            return;
        }
        let mut answer = lock.last_answer;
        _ = lock.file.read_at(&mut answer, ADDRESS_OFFSET);
        if std::mem::replace(&mut lock.last_answer, answer) != answer {
            lock.unanswered_count = 0;
        }
        if lock.unanswered_count >= MAX_UNANSWERED_PINGS && !is_lock_file_replaced(&lock.file, &self.lock_path) {
            tracing::info!("the process that holds the lock file does not answer");
            std::fs::remove_file(&self.lock_path)
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot delete the lock file"));
        }
        (lock.ping_time, lock.unanswered_count) = (Instant::now(), lock.unanswered_count + 1);
        drop(lock);
        self.send_request(Request::Ping);
    }

    pub fn answer_ping(&self) {
        self.lock_handle().write_bytes(&rand::rng().random::<[u8; 8]>(), PING_ANSWER_OFFSET);
    }

    fn lock_handle(&self) -> MutexGuard<'_, LockFile> {
        self.lock.lock().expect("no panic occurs while the handle is locked")
    }

    /// Returns whether it has sent `request`. Without an owner it does nothing: the next one starts by reading the database.
    pub fn send_request(&self, request: Request) -> bool {
        let send = || match self.build_datagram(request, rand::rng().random())? {
            Some((target, datagram)) => {
                UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.send_to(&datagram, target).map(|_| true)
            }
            None => Ok(false),
        };
        send().inspect_err(|error| tracing::warn!(%error, "cannot wake the home's owner")).unwrap_or(false)
    }

    /// Waits until an owner has caught up after this call. It asks only while `is_follower` holds.
    pub async fn wait_for_catch_up(&self, is_follower: impl Fn() -> bool) -> Result<CatchUpResult> {
        let id: [u8; 8] = rand::rng().random();
        let exchange = async {
            let (socket, mut answer) =
                (tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?, [0; size_of::<Datagram>()]);
            while !answer.ends_with(&id) {
                if let Some((target, datagram)) = self.build_datagram(Request::CatchUp, id)?.filter(|_| is_follower()) {
                    socket.send_to(&datagram, target).await?;
                }
                tokio::time::timeout(REQUEST_INTERVAL, socket.recv(&mut answer)).await.ok().transpose()?;
            }
            let is_confirmed = answer[size_of::<Address>()] == CONFIRMED_ANSWER;
            io::Result::Ok(if is_confirmed { CatchUpResult::Confirmed } else { CatchUpResult::Unconfirmed })
        };
        exchange.await.map_err(|error| Error::from_io(&self.lock_path, error))
    }

    /// Returns the owner's socket address and the datagram for it, or `None` without an owner.
    fn build_datagram(&self, request: Request, id: [u8; 8]) -> io::Result<Option<(SocketAddr, Vec<u8>)>> {
        let (mut address, mut key) = (Address::default(), [0; 32]);
        let mut read_address = |file: &File| {
            let length = file.read_at(&mut address, ADDRESS_OFFSET)?;
            file.read_at(&mut key, KEY_OFFSET).map(|_| length == address.len())
        };
        let has_owner = match File::open(&self.lock_path) {
            Ok(file) => {
                flock(&file, FlockOperation::NonBlockingLockShared) == Err(Errno::WOULDBLOCK) && read_address(&file)?
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            Err(error) => return Err(error),
        };
        let target = (Ipv4Addr::LOCALHOST, u16::from_le_bytes([address[0], address[1]])).into();
        let secret = if let Request::PrepareChat(secret) = request { secret } else { [0; 32] };
        let index = Request::list_variants(secret).iter().position(|&other| other == request).unwrap_or_default();
        Ok(has_owner.then(|| (target, [&address[..], &[index as u8], &mask_secret(&key, &id, &secret), &id].concat())))
    }

    pub fn publish_connectivity(&self, connectivity: Connectivity) {
        let level = u8::from(connectivity.is_connected)
            + u8::from(connectivity.is_subscribed)
            + u8::from(connectivity.is_caught_up);
        self.lock_handle().write_bytes(&[level], 0);
    }

    /// Only [`Self::wait_for_catch_up`] can tell since when `is_caught_up` has held.
    pub fn read_connectivity(&self) -> Connectivity {
        let mut content = [0];
        let level = self.lock_handle().file.read_exact_at(&mut content, 0).map_or(0, |()| content[0]);
        Connectivity { is_connected: level > 0, is_subscribed: level > 1, is_caught_up: level > 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn follower_gets_the_catch_up_result_of_the_owner() {
        let home = tempfile::tempdir().unwrap();
        let [owner, follower] = [(); 2].map(|()| Ownership::open(&Home::open(home.path()).unwrap()).unwrap());
        let mut receiver = owner.try_acquire().unwrap().unwrap();
        for expected in [CatchUpResult::Confirmed, CatchUpResult::Unconfirmed] {
            let answer_requests = async {
                while receiver.receive_request().await.is_ok() {
                    receiver.answer_waiters(expected);
                }
            };
            tokio::select! {
                result = follower.wait_for_catch_up(|| true) => assert_eq!(result.unwrap(), expected),
                () = answer_requests => panic!("the owner's socket has failed"),
            }
        }
    }

    #[tokio::test]
    async fn datagram_does_not_show_the_secret_of_a_chat() {
        let home = tempfile::tempdir().unwrap();
        let [owner, follower] = [(); 2].map(|()| Ownership::open(&Home::open(home.path()).unwrap()).unwrap());
        let _receiver = owner.try_acquire().unwrap().unwrap();
        let (_, datagram) = follower.build_datagram(Request::PrepareChat([7; 32]), [0; 8]).unwrap().unwrap();
        assert!(datagram.windows(8).all(|bytes| bytes != [7; 8]));
    }

    #[tokio::test]
    async fn failed_bind_releases_the_lock() {
        let home = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| Ownership::open(&Home::open(home.path()).unwrap()).unwrap());
        assert!(first.try_acquire_with(|| Err(Errno::MFILE.into())).is_err());
        assert!(second.try_acquire().unwrap().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_owner_that_does_not_answer_is_displaced() {
        let home = tempfile::tempdir().unwrap();
        let [owner, follower] = [(); 2].map(|()| Ownership::open(&Home::open(home.path()).unwrap()).unwrap());
        let _receiver = owner.try_acquire().unwrap().unwrap();
        for is_answering in [true, false] {
            for _ in 0..2 * MAX_UNANSWERED_PINGS {
                tokio::time::advance(REQUEST_INTERVAL).await;
                follower.check_owner();
                if is_answering {
                    owner.answer_ping();
                }
            }
            assert_eq!((owner.is_held(), follower.try_acquire().unwrap().is_none()), (is_answering, is_answering));
        }
        assert!(owner.try_acquire().unwrap().is_none());
    }

    #[tokio::test]
    async fn owner_is_displaced_although_its_lock_file_has_a_hard_link() {
        let home = tempfile::tempdir().unwrap();
        let [owner, follower] = [(); 2].map(|()| Ownership::open(&Home::open(home.path()).unwrap()).unwrap());
        owner.try_acquire().unwrap().unwrap();
        std::fs::hard_link(&owner.lock_path, home.path().join("link")).unwrap();
        std::fs::remove_file(&owner.lock_path).unwrap();
        assert!(follower.try_acquire().unwrap().is_some() && !owner.is_held());
    }
}
