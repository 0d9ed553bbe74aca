//! The gateway follows the directory, which mock relays serve here.

use std::sync::Arc;

use parking_lot::Mutex;
use selkie_protocol::wire::{self, client_frame, proxy_frame};
use selkie_protocol::{Directory, Epoch, Timestamp};
use selkie_transport::{Connection, Endpoint, FrameLimits};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::fixture::*;

/// Answer each `GetView` with `view` until they are dropped.
struct MockRelays {
    view: Arc<Mutex<wire::View>>,
    answers: mpsc::UnboundedReceiver<()>,
    tasks: JoinSet<()>,
}

fn build_view(fixture: &Fixture, directory: &Directory, time_ms: u64) -> wire::View {
    let checkpoint = wire::Checkpoint {
        time_ms,
        directory_hash: directory.hash().to_vec().into(),
        replica_set_version: directory.replicas().version(),
        ..build_checkpoint(&[0; 32], Timestamp(0))
    };
    let checkpoint = Some(fixture.network.sign_checkpoint(&checkpoint));
    wire::View { checkpoint, directory: directory.encoded().clone(), ..Default::default() }
}

impl MockRelays {
    async fn start(fixture: &Fixture, directory: &Directory, time_ms: u64) -> Self {
        let view = Arc::new(Mutex::new(build_view(fixture, directory, time_ms)));
        let (mut tasks, (sender, answers)) = (JoinSet::new(), mpsc::unbounded_channel());
        for keys in &fixture.network.relay_keys {
            let relay = fixture.network.network.genesis.find_relay(&keys.public_key()).unwrap();
            let listener = TcpListener::bind(relay.address.to_string()).await.unwrap();
            let (endpoint, view, sender) = (Endpoint::new(keys.expose_seed()), view.clone(), sender.clone());
            tasks.spawn(async move {
                loop {
                    let Ok((stream, _)) = endpoint.accept(listener.accept().await.unwrap().0).await else { continue };
                    let mut connection = Connection::new(stream, FrameLimits::PEER);
                    while let Ok(Some(wire::ClientFrame { request_id, body })) = connection.receive_frame().await {
                        if let Some(client_frame::Body::GetView(_)) = body {
                            let body = Some(proxy_frame::Body::View(view.lock().clone()));
                            _ = connection.sender().send_frame(&wire::ProxyFrame { request_id, body });
                        }
                    }
                    _ = sender.send(());
                }
            });
        }
        Self { view, answers, tasks }
    }

    /// Waits until the gateway has closed a connection, and so has its answer.
    async fn wait_for_fetch(&mut self) {
        apply_timeout(self.answers.recv()).await;
    }
}

async fn wait_for_link(fixture: &Fixture, keys: &selkie_protocol::RelayKeys) {
    let connect = async {
        while !exchange_batch(&mut fixture.connect_relay(keys).await, Vec::new()).await {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    apply_timeout(connect).await;
}

#[tokio::test]
async fn link_of_a_replaced_key_is_closed() {
    let fixture = Fixture::start().await;
    let mut replaced_link = fixture.connect_relay(&fixture.network.relay_keys[0]).await;
    let mut other_link = fixture.connect_relay(&fixture.network.relay_keys[1]).await;
    fixture.wait_for_metric("linked_relays 2").await;
    let _relays = MockRelays::start(&fixture, &fixture.network.rotate_relay_key(0, Epoch(1)).1, 1).await;
    fixture.wait_for_metric("linked_relays 1").await;
    assert!(!exchange_batch(&mut replaced_link, Vec::new()).await && exchange_batch(&mut other_link, Vec::new()).await);
}

#[tokio::test]
async fn restarted_gateway_keeps_its_directory_without_relays_and_against_an_older_one() {
    let mut fixture = Fixture::start().await;
    let (new_keys, directory) = fixture.network.rotate_relay_key(0, Epoch(1));
    let mut relays = MockRelays::start(&fixture, &directory, 2).await;
    wait_for_link(&fixture, &new_keys).await;
    relays.tasks.shutdown().await;
    fixture.restart_gateway().await;
    assert!(exchange_batch(&mut fixture.connect_relay(&new_keys).await, Vec::new()).await);

    let mut relays = MockRelays::start(&fixture, &fixture.network.network.genesis, 1).await;
    assert!(!exchange_batch(&mut fixture.connect_relay(&fixture.network.relay_keys[0]).await, Vec::new()).await);
    relays.wait_for_fetch().await;
    relays.wait_for_fetch().await;
    assert!(exchange_batch(&mut fixture.connect_relay(&new_keys).await, Vec::new()).await);
}

#[tokio::test]
async fn registration_under_a_new_replica_set_has_the_directory_fetched() {
    let (mut fixture, service, secret) = (Fixture::create(), MockService::start().await, create_secret(1));
    let mut relays = MockRelays::start(&fixture, &fixture.network.network.genesis, 1).await;
    let request = fixture.prove_membership(&secret);
    fixture.restart_gateway().await;
    relays.wait_for_fetch().await;
    let directory = fixture.network.make_restored_directory(Timestamp(2));
    *relays.view.lock() = build_view(&fixture, &directory, 2);
    let checkpoint = wire::Checkpoint {
        replica_set_version: directory.replicas().version(),
        ..build_checkpoint(&request.proof.as_ref().unwrap().root, std::time::SystemTime::now().into())
    };
    let request = wire::TestEndpoint { checkpoint: Some(fixture.network.sign_checkpoint(&checkpoint)), ..request };
    fixture.request_test(&secret, &secret.build_web_push_endpoint(service.url.clone()), request).await.unwrap();
}
