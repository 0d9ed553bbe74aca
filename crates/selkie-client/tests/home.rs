//! The async client on a real home directory, without a network.

use std::net::UdpSocket;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{FlockOperation, flock};
use selkie_client::{
    BoxedStream, CatchUpResult, Client, Clock, DialFuture, Dialer, Environment, Error, Identity, Membership,
    SystemClock,
};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{RelayId, Timestamp};
use tempfile::{TempDir, tempdir};
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::sync::{mpsc, watch};

struct OfflineDialer;

impl Dialer for OfflineDialer {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        Box::pin(async { Err(io::ErrorKind::NetworkUnreachable.into()) })
    }
}

fn open_client(home: &Path) -> Client {
    let environment = Environment { dialer: Arc::new(OfflineDialer), ..Environment::new(TestNetwork::new(5).network) };
    Client::open_with(Some(home), environment).unwrap()
}

fn get_database_path(home: &Path) -> std::path::PathBuf {
    selkie_client::find_database(home).unwrap().unwrap()
}

fn create_member() -> (TempDir, Client) {
    let home = tempdir().unwrap();
    let client = open_client(home.path());
    client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    (home, client)
}

#[tokio::test]
async fn copy_of_a_suspended_clients_database_file_is_complete() {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    client.suspend();
    for pending_count in 0..2 {
        let copy = tempdir().unwrap();
        fs::copy(get_database_path(home.path()), copy.path().join("client.sqlite")).unwrap();
        let status = open_client(copy.path()).get_status().unwrap();
        assert_eq!(
            (status.membership, status.channel_count, status.pending_count),
            (Membership::Active, 1, pending_count)
        );
        client.send("friends", b"queued while suspended").unwrap();
    }
}

#[tokio::test]
async fn home_has_only_regular_files() {
    let (home, _client) = create_member();
    tokio::task::yield_now().await;
    assert!(fs::read_dir(home.path()).unwrap().all(|entry| entry.unwrap().file_type().unwrap().is_file()));
}

#[tokio::test(start_paused = true)]
async fn withdrawal_that_is_cancelled_or_fails_offline_changes_nothing() {
    struct PausedClock(tokio::time::Instant);
    impl Clock for PausedClock {
        fn get_time(&self) -> Timestamp {
            Timestamp(0) + self.0.elapsed()
        }
    }
    let (dialer, clock) = (Arc::new(OfflineDialer), Arc::new(PausedClock(tokio::time::Instant::now())));
    let client =
        Client::open_with(None, Environment { dialer, clock, ..Environment::new(TestNetwork::new(5).network) });
    let client = client.unwrap();
    client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(1), client.withdraw()).await.is_err());
    assert!(client.withdraw().await.unwrap_err().is_retryable());
    assert_eq!(client.get_status().unwrap().membership, Membership::Active);
}

#[tokio::test(start_paused = true)]
async fn app_is_told_the_cause_of_a_local_socket_error() {
    let (_home, client) = create_member();
    let mut changes = client.watch_changes();
    client.prepare();
    let notification = changes.wait_for(|()| client.get_dial_error().is_some());
    tokio::time::timeout(Duration::from_secs(1), notification).await.unwrap().unwrap();
    assert_eq!(client.get_dial_error().unwrap().to_string(), "relay connection: network unreachable");
}

/// Hands the remote end of each connection to the test.
struct PipeDialer(mpsc::UnboundedSender<DuplexStream>);

impl Dialer for PipeDialer {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        let (local_end, remote_end) = tokio::io::duplex(4096);
        _ = self.0.send(remote_end);
        Box::pin(async { Ok(Box::new(local_end) as BoxedStream) })
    }
}

/// The system clock, plus the time that the device has slept.
struct SleepingClock(watch::Receiver<Duration>);

impl Clock for SleepingClock {
    fn get_time(&self) -> Timestamp {
        SystemClock.get_time() + *self.0.borrow()
    }
}

#[tokio::test(start_paused = true)]
async fn device_sleep_closes_no_connection() {
    let ((pipe_sender, mut pipes), (sleep_time, clock)) = (mpsc::unbounded_channel(), watch::channel(Duration::ZERO));
    let (dialer, clock) = (Arc::new(PipeDialer(pipe_sender)), Arc::new(SleepingClock(clock)));
    let client =
        Client::open_with(None, Environment { dialer, clock, ..Environment::new(TestNetwork::new(5).network) })
            .unwrap();
    client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    client.prepare();
    let mut pipe = pipes.recv().await.unwrap();
    sleep_time.send_replace(Duration::from_secs(300));
    client.prepare();
    let end = tokio::time::timeout(Duration::from_secs(1), pipe.read_to_end(&mut Vec::new())).await;
    assert!(end.is_err(), "the client has closed the connection");
}

#[tokio::test]
async fn network_change_in_another_process_closes_the_connections_of_the_owner() {
    let ((pipe_sender, mut pipes), home) = (mpsc::unbounded_channel(), tempdir().unwrap());
    let dialer = Arc::new(PipeDialer(pipe_sender));
    let environment = Environment { dialer, ..Environment::new(TestNetwork::new(5).network) };
    let owner = Client::open_with(Some(home.path()), environment).unwrap();
    owner.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    owner.prepare();
    let mut pipe = pipes.recv().await.unwrap();
    open_client(home.path()).handle_network_change();
    // A handshake without an answer would last longer.
    let end = tokio::time::timeout(Duration::from_secs(2), pipe.read_to_end(&mut Vec::new())).await;
    assert!(end.is_ok(), "the owner has kept its connection");
}

#[tokio::test]
async fn owner_that_caught_up_before_the_call_does_not_end_the_wait_of_another_process() {
    let (home, client) = create_member();
    assert_eq!(catch_up_through_mock_owner(&home, &client).await, CatchUpResult::Unconfirmed);
}

#[tokio::test]
async fn catch_up_is_incomplete_with_a_lost_period_or_an_undismissed_expired_one() {
    for (is_lost, is_dismissed) in [(true, false), (false, false), (false, true)] {
        let (home, client) = create_member();
        client.create_channel("friends").unwrap();
        client.suspend();
        let database = rusqlite::Connection::open(get_database_path(home.path())).unwrap();
        let epoch: i64 = database.query_row("SELECT invite_epoch FROM channels", [], |row| row.get(0)).unwrap();
        if is_lost {
            let lost_epochs = [epoch, epoch + 1].map(i64::to_le_bytes).concat();
            database.execute("UPDATE channels SET lost_epochs = ?", [lost_epochs]).unwrap();
        } else {
            database.execute("UPDATE device SET verified_time_ms = (? + 8 * 1440) * 60000", [epoch]).unwrap();
        }
        drop(database);
        if is_dismissed {
            client.dismiss_expired(&client.list_expired(None).unwrap()[0]).unwrap();
        }
        client.resume();
        let expected = if is_dismissed { CatchUpResult::Unconfirmed } else { CatchUpResult::Incomplete };
        assert_eq!(catch_up_through_mock_owner(&home, &client).await, expected, "is_lost = {is_lost}");
    }
}

#[tokio::test]
async fn catch_up_lists_the_expired_epoch_that_it_has_skipped_ahead_of_the_verified_time() {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    client.suspend();
    // The channel's first epoch has expired by the clock, but not by the time of the last checkpoint.
    let verified_time = SystemClock.get_time().epoch().start_time() - Duration::from_secs(1);
    let epoch = (verified_time - client.environment().network.parameters().retention()).epoch();
    let sql = format!(
        "UPDATE channels SET first_epoch = {epoch}, invite_epoch = {epoch}; UPDATE device SET key_digest = NULL, verified_time_ms = {}",
        verified_time.0
    );
    rusqlite::Connection::open(get_database_path(home.path())).unwrap().execute_batch(&sql).unwrap();
    client.resume();
    assert_eq!(client.list_expired(None).unwrap(), []);
    assert_eq!(catch_up_through_mock_owner(&home, &client).await, CatchUpResult::Incomplete);
    assert_eq!(client.list_expired(None).unwrap().pop().map(|period| period.epochs), Some(epoch..epoch.next()));
}

/// Takes the lock file of `home`, checks that `client` waits for an answer, and then answers with `Unconfirmed`.
async fn catch_up_through_mock_owner(home: &TempDir, client: &Client) -> CatchUpResult {
    let owner_lock = fs::OpenOptions::new().write(true).open(home.path().join("owner.lock")).unwrap();
    let owner_socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let [port_low, port_high] = owner_socket.local_addr().unwrap().port().to_le_bytes();
    let content = [&[u8::MAX, port_low, port_high][..], &[7; 16]].concat();
    flock(&owner_lock, FlockOperation::LockExclusive).unwrap();
    let mut wait = std::pin::pin!(client.wait_until_caught_up());
    for _ in 0..3 {
        owner_lock.write_all_at(&content, 0).unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(60), &mut wait).await.is_err());
    }
    let answer_requests = async {
        let mut datagram = [0; 64];
        loop {
            let (length, source) = owner_socket.recv_from(&mut datagram).await.unwrap();
            owner_socket.send_to(&datagram[..length], source).await.unwrap();
        }
    };
    tokio::select! {
        result = wait => result.unwrap(),
        _ = tokio::time::timeout(Duration::from_secs(60), answer_requests) => panic!("the answer was ignored"),
    }
}

#[tokio::test]
async fn database_file_alone_has_every_commit_of_a_killed_client() {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    client.send("friends", b"queued").unwrap();
    // The files are as a kill would leave them.
    std::mem::forget(client);
    let copy = tempdir().unwrap();
    fs::copy(get_database_path(home.path()), copy.path().join("client.sqlite")).unwrap();
    let status = open_client(copy.path()).get_status().unwrap();
    assert_eq!((status.membership, status.channel_count, status.pending_count), (Membership::Active, 1, 1));
}

fn is_locked(home: &Path) -> bool {
    flock(fs::File::open(home.join("owner.lock")).unwrap(), FlockOperation::NonBlockingLockShared).is_err()
}

#[tokio::test]
async fn suspend_releases_the_lock_before_it_returns() {
    let (home, client) = create_member();
    for _ in 0..2 {
        tokio::task::yield_now().await;
        assert!(is_locked(home.path()));
        client.suspend();
        assert!(!is_locked(home.path()));
        client.resume();
    }
}

#[tokio::test]
async fn send_that_waits_for_the_deletion_of_its_channel_queues_nothing() {
    for enqueue in [Client::send, Client::try_send] {
        let (home, client) = create_member();
        client.create_channel("friends").unwrap();
        let other_process = rusqlite::Connection::open(get_database_path(home.path())).unwrap();
        other_process.execute_batch("BEGIN IMMEDIATE; DELETE FROM channels").unwrap();
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| enqueue(&client, "friends", b"text"));
            std::thread::sleep(Duration::from_millis(200));
            other_process.execute_batch("COMMIT").unwrap();
            assert!(matches!(sender.join().unwrap(), Err(Error::UnknownChannel(_))));
        });
        assert_eq!(client.get_status().unwrap().pending_count, 0);
    }
}

#[tokio::test]
async fn stale_clock_offset_does_not_put_the_quota_or_the_outbox_before_the_verified_time() {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    let time = SystemClock.get_time();
    let sql = "UPDATE device SET clock_offset_ms = -40 * 86400000, verified_time_ms = ?";
    let database = rusqlite::Connection::open(get_database_path(home.path())).unwrap();
    database.execute(sql, [time.0]).unwrap();
    let quota = client.get_quota().unwrap();
    assert_eq!(quota.epoch, time.epoch());
    client.try_send("friends", b"text").unwrap();
    assert_eq!(client.list_history("friends", 1).unwrap()[0].time, time);
}

#[tokio::test]
async fn invite_of_a_home_without_a_verified_time_does_not_depend_on_its_clock() {
    struct FastClock;
    impl Clock for FastClock {
        fn get_time(&self) -> Timestamp {
            SystemClock.get_time() + Duration::from_secs(600)
        }
    }
    let environment = Environment { clock: Arc::new(FastClock), ..Environment::new(TestNetwork::new(5).network) };
    let code = Client::open_with(None, environment.clone()).unwrap().create_channel("friends").unwrap().to_code();
    // The joiner comes ten minutes later, when the inviter's time is no longer in the future.
    let joiner = Client::open_with(None, environment).unwrap();
    joiner.join_channel("friends", &code.parse().unwrap()).unwrap();
    assert!(joiner.find_first_incomplete_epoch().unwrap().unwrap() <= SystemClock.get_time().epoch());
}

/// Panics in the driver's step, or else in one of its tasks.
struct PanickingParts {
    is_clock_failing: bool,
}

impl Dialer for PanickingParts {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        Box::pin(async { panic!("injected panic in a connection") })
    }
}

impl Clock for PanickingParts {
    fn get_time(&self) -> Timestamp {
        static TASK_CALL_COUNT: AtomicU32 = AtomicU32::new(0);
        let is_driver = self.is_clock_failing && tokio::task::try_id().is_some();
        assert!(!is_driver || TASK_CALL_COUNT.fetch_add(1, Ordering::Relaxed) != 2, "injected panic in a step");
        SystemClock.get_time()
    }
}

#[tokio::test(start_paused = true)]
async fn panic_in_the_background_fails_the_waiting_calls_and_releases_the_home() {
    for is_clock_failing in [false, true] {
        let (home, parts) = (tempdir().unwrap(), Arc::new(PanickingParts { is_clock_failing }));
        let dialer: Arc<dyn Dialer> = if is_clock_failing { Arc::new(OfflineDialer) } else { parts.clone() };
        let environment = Environment { dialer, clock: parts, ..Environment::new(TestNetwork::new(5).network) };
        let client = Client::open_with(Some(home.path()), environment).unwrap();
        client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
        client.create_channel("friends").unwrap();
        let id = client.send("friends", b"text").unwrap();
        let result = tokio::time::timeout(Duration::from_secs(60), client.wait_until_settled(id)).await;
        assert!(matches!(result, Ok(Err(Error::DriverStopped))), "{result:?}");
        assert!(!is_locked(home.path()));
        assert_eq!(open_client(home.path()).get_status().unwrap().pending_count, 1);
    }
}

/// SIGSTOP cannot be deferred, and only the end of a process releases its lock on the database.
#[tokio::test]
#[should_panic(expected = "known issue: a frozen process blocks the others")]
async fn known_issue_process_that_is_frozen_in_a_commit_blocks_writes() {
    check_write_beside_frozen_process("BEGIN IMMEDIATE");
}

#[tokio::test]
#[should_panic(expected = "known issue: a frozen process blocks the others")]
async fn known_issue_process_that_is_frozen_in_a_read_blocks_writes() {
    check_write_beside_frozen_process("BEGIN; CREATE TEMP TABLE result AS SELECT * FROM device");
}

fn check_write_beside_frozen_process(sql: &str) {
    let (home, client) = create_member();
    let frozen_process = rusqlite::Connection::open(get_database_path(home.path())).unwrap();
    frozen_process.execute_batch(sql).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let writer = std::thread::spawn(move || sender.send(client.create_channel("friends").is_ok()));
    let is_written = receiver.recv_timeout(Duration::from_secs(6)) == Ok(true);
    drop(frozen_process);
    writer.join().unwrap().unwrap();
    assert!(is_written, "known issue: a frozen process blocks the others");
}

/// Returns two clients on one home, whose channel `friends` has the unread messages `[0]` to `[message_count - 1]`.
fn create_readers(message_count: u8) -> (TempDir, [Client; 2]) {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    insert_messages(home.path(), message_count);
    let clients = [client, open_client(home.path())];
    (home, clients)
}

fn insert_messages(home: &Path, message_count: u8) {
    let database = rusqlite::Connection::open(get_database_path(home)).unwrap();
    for index in 0..message_count {
        let sql = "INSERT INTO received (channel_id, digest, uid, epoch, time_ms, is_own, payload)
                   SELECT id, ?1, ?1, 1, 60000, FALSE, ?2 FROM channels";
        database.execute(sql, ([index; 16], [index])).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn claimed_message_goes_to_no_other_reader_until_it_is_released_unread() {
    for reader_index in 0..2 {
        let (_home, clients) = create_readers(4);
        let (holder, reader) = (&clients[0], &clients[reader_index]);
        let claims = [holder.claim_message(None).await.unwrap(), holder.claim_message(None).await.unwrap()];
        let reader_claim = reader.claim_message(Some("friends")).await.unwrap();
        assert_eq!(reader_claim.message().payload, [2]);
        assert_eq!(reader.receive(None).await.unwrap().payload, [3]);

        let mut receive = std::pin::pin!(reader.receive(None));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut receive).await.is_err());
        holder.mark_read(claims[0].message()).unwrap();
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut receive).await.is_err());
        drop(claims);
        assert_eq!(tokio::time::timeout(Duration::from_secs(1), receive).await.unwrap().unwrap().payload, [1]);
    }
}

/// Returns the locks that this process has on `home` and its files.
#[cfg(target_os = "linux")]
fn list_locked_files(home: &Path) -> Vec<std::path::PathBuf> {
    let names = fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
    let locked = names.filter(|entry| fs::read_to_string(entry.path()).is_ok_and(|info| info.contains("lock:")));
    let paths = locked.filter_map(|entry| Path::new("/proc/self/fd").join(entry.file_name()).read_link().ok());
    paths.filter(|path| path.starts_with(home)).collect()
}

#[tokio::test(start_paused = true)]
#[cfg(target_os = "linux")]
async fn suspended_client_holds_no_lock_keeps_its_claim_and_takes_no_other() {
    let (home, [client, other]) = create_readers(3);
    other.suspend();
    let claim = client.claim_message(None).await.unwrap();
    tokio::task::yield_now().await;
    assert_eq!(list_locked_files(home.path()).len(), 2);
    client.suspend();
    let mut next_claim = std::pin::pin!(client.claim_message(None));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut next_claim).await.is_err());
    assert!(list_locked_files(home.path()).is_empty());

    other.resume();
    assert_eq!(other.receive(None).await.unwrap().payload, [1]);
    client.resume();
    assert_eq!(tokio::time::timeout(Duration::from_secs(1), next_claim).await.unwrap().unwrap().message().payload, [2]);
    drop(claim);
    assert_eq!(other.receive(None).await.unwrap().payload, [0]);
}

#[tokio::test]
async fn displaced_owner_wakes_its_successor_before_its_own_next_step() {
    let (home, client) = create_member();
    client.create_channel("friends").unwrap();
    tokio::task::yield_now().await;
    assert!(is_locked(home.path()));
    let (lock_path, successor_socket) = (home.path().join("owner.lock"), UdpSocket::bind("127.0.0.1:0").unwrap());
    fs::remove_file(&lock_path).unwrap();
    let port = successor_socket.local_addr().unwrap().port().to_le_bytes();
    fs::write(&lock_path, [&[0][..], &port, &[7; 16]].concat()).unwrap();
    let successor_lock = fs::File::open(&lock_path).unwrap();
    flock(&successor_lock, FlockOperation::LockExclusive).unwrap();

    client.send("friends", b"text").unwrap();
    successor_socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    assert!(successor_socket.recv(&mut [0; 64]).is_ok(), "the successor got no request");
}

#[tokio::test]
async fn owner_finds_a_change_whose_request_was_lost() {
    let (home, [owner, _follower]) = create_readers(0);
    let mut peek = std::pin::pin!(owner.peek(None));
    assert!(tokio::time::timeout(Duration::from_millis(1500), &mut peek).await.is_err());
    insert_messages(home.path(), 1);
    assert!(tokio::time::timeout(Duration::from_secs(10), peek).await.is_ok(), "the owner has not seen the message");
}

#[tokio::test]
async fn backup_is_complete_while_another_client_writes() {
    let (home, [client, writer]) = create_readers(0);
    assert!(client.write_backup(&home.path().join("client.sqlite")).is_err());
    let writer = std::thread::spawn(move || (0..20).try_for_each(|_| writer.send("friends", &[1; 60_000]).map(drop)));
    let mut pending_count = 0;
    while pending_count < 20 {
        let (copy, is_finished) = (tempdir().unwrap(), writer.is_finished());
        let path = copy.path().join("client.sqlite");
        client.write_backup(&path).unwrap();
        let database = rusqlite::Connection::open(&path).unwrap();
        assert_eq!(database.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0)).unwrap(), "ok");
        let restored = open_client(copy.path());
        pending_count = restored.count_pending(None).unwrap();
        assert!(!is_finished || pending_count == 20);
    }
    writer.join().unwrap().unwrap();
}

#[tokio::test]
async fn backup_succeeds_while_writes_to_the_home_fail() {
    let (home, [client, _]) = create_readers(0);
    client.suspend();
    client.send("friends", b"queued").unwrap();
    let sql = "CREATE TRIGGER fail_write BEFORE UPDATE ON outbox BEGIN SELECT RAISE(ABORT, 'disk is full'); END";
    rusqlite::Connection::open(get_database_path(home.path())).unwrap().execute_batch(sql).unwrap();
    let copy = tempdir().unwrap();
    let path = copy.path().join("client.sqlite");
    client.write_backup(&path).unwrap();
    rusqlite::Connection::open(path).unwrap().execute_batch("DROP TRIGGER fail_write").unwrap();
    assert_eq!(open_client(copy.path()).count_pending(None).unwrap(), 1);
}

#[tokio::test]
async fn home_with_a_pending_message_opens_while_writes_fail() {
    let (home, [client, other]) = create_readers(0);
    drop(other);
    client.suspend();
    client.send("friends", b"queued").unwrap();
    let sql = "CREATE TRIGGER fail_write BEFORE UPDATE ON outbox BEGIN SELECT RAISE(ABORT, 'disk is full'); END";
    rusqlite::Connection::open(get_database_path(home.path())).unwrap().execute_batch(sql).unwrap();
    drop(client);
    assert_eq!(open_client(home.path()).count_pending(None).unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn running_client_fails_and_leaves_the_lock_to_a_home_that_has_replaced_its_own() {
    for is_renamed in [false, true] {
        let ((home, clients), scratch) = (create_readers(0), tempdir().unwrap());
        let backup_path = scratch.path().join("backup.sqlite");
        clients[0].write_backup(&backup_path).unwrap();
        tokio::task::yield_now().await;
        if is_renamed { fs::rename(&home, scratch.path().join("old")) } else { fs::remove_dir_all(&home) }.unwrap();
        fs::create_dir(&home).unwrap();
        fs::copy(backup_path, home.path().join("client.sqlite")).unwrap();
        for client in &clients {
            let result = tokio::time::timeout(Duration::from_secs(2), client.wait_until_caught_up()).await;
            for error in [result.unwrap().unwrap_err(), client.send("friends", b"text").unwrap_err()] {
                assert!(error.to_string().contains("replaced"), "{error}");
            }
        }
        let restored = open_client(home.path());
        assert!(!is_locked(home.path()));
        assert_eq!(restored.count_pending(None).unwrap(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn failing_owner_leaves_the_home_to_another_process() {
    let ((home, member), linked_home) = (create_member(), tempdir().unwrap());
    drop(member);
    for path in [get_database_path(home.path()), home.path().join("owner.lock")] {
        std::os::unix::fs::symlink(&path, linked_home.path().join(path.file_name().unwrap())).unwrap();
    }
    let owner = open_client(linked_home.path());
    owner.create_channel("friends").unwrap();
    let (pipe_sender, mut pipes) = mpsc::unbounded_channel();
    let dialer = Arc::new(PipeDialer(pipe_sender));
    let environment = Environment { dialer, ..Environment::new(TestNetwork::new(5).network) };
    // The owner's next step opens the database again, which fails only in its own directory.
    owner.suspend();
    fs::write(linked_home.path().join("home-0123456789abcdef.sqlite"), "").unwrap();
    owner.resume();
    tokio::task::yield_now().await;
    assert!(matches!(owner.wait_until_connected().await, Err(Error::File { .. })));
    assert!(is_locked(home.path()));
    let _follower = Client::open_with(Some(home.path()), environment).unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(20), pipes.recv()).await.is_ok(), "the follower never dials");
}

#[tokio::test]
async fn backup_creates_its_directory() {
    let ((_home, client), scratch) = (create_member(), tempdir().unwrap());
    client.write_backup(&scratch.path().join("backup/client.sqlite")).unwrap();
    assert_eq!(open_client(&scratch.path().join("backup")).get_status().unwrap().membership, Membership::Active);
}

#[tokio::test]
async fn restored_read_only_backup_becomes_writable() {
    let ((_home, client), scratch) = (create_member(), tempdir().unwrap());
    let path = scratch.path().join("client.sqlite");
    client.write_backup(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o400)).unwrap();
    open_client(scratch.path()).create_channel("friends").unwrap();
    assert_eq!(get_database_path(scratch.path()).metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn first_open_waits_for_another_process_that_creates_the_database() {
    let home = tempdir().unwrap();
    let other_process = fs::File::open(home.path()).unwrap();
    flock(&other_process, FlockOperation::LockExclusive).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(500));
        drop(other_process);
    });
    open_client(home.path()).create_channel("friends").unwrap();
}

#[tokio::test]
async fn running_client_reports_a_backup_that_is_restored_into_its_home() {
    let ((home, client), scratch) = (create_member(), tempdir().unwrap());
    let backup_path = scratch.path().join("backup.sqlite");
    client.write_backup(&backup_path).unwrap();
    client.create_channel("friends").unwrap();
    fs::copy(backup_path, home.path().join("client.sqlite")).unwrap();
    let error = client.create_channel("family").err();
    let is_reported = matches!(error, Some(Error::HomeReplaced));
    assert!(is_reported, "the client does not report the replacement, but {error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_client_opens_a_backup_beside_an_idle_owner() {
    let ((home, owner), scratch) = (create_member(), tempdir().unwrap());
    let backup_path = scratch.path().join("backup.sqlite");
    owner.write_backup(&backup_path).unwrap();
    owner.create_channel("friends").unwrap();
    owner.leave_channel("friends").unwrap();
    while !is_locked(home.path()) {
        tokio::task::yield_now().await;
    }
    // This waits for the end of the step that has taken the lock.
    owner.list_channels().unwrap();
    fs::copy(backup_path, home.path().join("client.sqlite")).unwrap();
    open_client(home.path()).create_channel("family").unwrap();
    assert!(matches!(owner.list_channels(), Err(Error::HomeReplaced)));
}
