//! The async client on a real home directory, without a network.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use selkie_client::{Client, DialFuture, Dialer, Environment, Identity, Membership};
use selkie_protocol::RelayId;
use selkie_protocol::testing::TestNetwork;
use tempfile::{TempDir, tempdir};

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
        fs::copy(home.path().join("client.sqlite"), copy.path().join("client.sqlite")).unwrap();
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
    let (_home, client) = create_member();
    assert!(tokio::time::timeout(Duration::from_secs(1), client.withdraw()).await.is_err());
    assert!(client.withdraw().await.unwrap_err().is_retryable());
    assert_eq!(client.get_status().unwrap().membership, Membership::Active);
}
