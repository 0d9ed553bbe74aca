//! The runtime on real sockets. The tests use many loopback addresses, which only Linux configures by default.
#![cfg(target_os = "linux")]

mod addresses;
mod clocks;
mod cluster;
// selkie-devnet depends on this crate.
#[path = "../../../selkie-devnet/src/ports.rs"]
#[expect(dead_code, reason = "these tests reserve no range")]
mod ports;

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use selkie_protocol::wire::{
    ChainMessage, ClientFrame, Forward, Heartbeat, PeerFrame, ProxyFrame, RequestKind, chain_message, client_frame,
    peer_frame, proxy_frame,
};
use selkie_relay::Config;
use selkie_transport::{Connection, Endpoint, FrameLimits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use self::cluster::{Cluster, RELAY_COUNT, RunningRelay, fetch_path, finish_in_time, request_view};

const PHONE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 93, 184, 216);

fn stop_relays(relays: Vec<RunningRelay>) {
    relays.into_iter().for_each(|relay| relay.stop().unwrap());
}

#[tokio::test]
async fn relays_link_become_ready_and_link_again_after_a_restart() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 0, 1));
    let mut relays = cluster.start_relays().await;
    assert!(fetch_path(cluster.configs[0].metrics_address, "/ready").await.contains("200 OK"));

    relays.pop().unwrap().stop().unwrap();
    relays[0].wait_until(|status| status.linked_peer_count == RELAY_COUNT - 2).await;
    relays.push(RunningRelay::start(&cluster.configs[RELAY_COUNT - 1]));
    for relay in &mut relays {
        relay.wait_until(|status| status.is_ready && status.linked_peer_count == RELAY_COUNT - 1).await;
    }
    stop_relays(relays);
}

#[tokio::test]
async fn start_errors_name_the_configuration_key() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 0, 2));
    let mut running = RunningRelay::start(&cluster.configs[0]);
    running.wait_until_listening().await;
    let (taken, valid) = (&cluster.configs[0], || cluster.configs[1].clone());
    let cases = [
        ("allow_test_key", Config { allow_test_key: false, ..valid() }),
        ("network_file", Config { network_file: taken.key_file.with_extension("missing"), ..valid() }),
        ("key_file", Config { key_file: taken.network_file.clone(), ..valid() }),
        ("data_directory", Config { data_directory: taken.data_directory.clone(), ..valid() }),
        ("listen_address", Config { listen_address: taken.listen_address, ..valid() }),
        ("metrics_address", Config { metrics_address: taken.metrics_address, ..valid() }),
    ];
    for (key, config) in cases {
        let message = RunningRelay::start(&config).stop().unwrap_err().to_string();
        assert!(message.contains(key), "{message}");
    }
    assert!(fetch_path(taken.metrics_address, "/health").await.contains("200 OK"));
    assert!(fetch_path(taken.metrics_address, "/ready").await.contains("503"));
    running.stop().unwrap();
}

/// Pitfall test (phones): Trace logs hold no private value.
#[tokio::test]
async fn bad_input_closes_its_connection_and_no_phone_address_is_recorded() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 0, 3));
    let log_file = cluster.directory.path().join("log");
    tracing_subscriber::fmt()
        .with_max_level(tracing::Level::TRACE)
        .with_writer(File::create(&log_file).unwrap())
        .init();
    let relays = cluster.start_relays().await;

    let mut plaintext = cluster.connect_socket(PHONE_ADDRESS).await;
    plaintext.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
    _ = finish_in_time(plaintext.read_to_end(&mut Vec::new())).await;

    let (outsider, relay_key) = (Endpoint::new(&[9; 32]), cluster.network.relay_keys[0].public_key());
    let stream = outsider.connect(cluster.connect_socket(PHONE_ADDRESS).await, relay_key.as_bytes()).await.unwrap();
    let mut link = Connection::new(stream, FrameLimits::PEER);
    link.sender().send_frame(&PeerFrame::default()).unwrap();
    // In place of the hello it gets the relay's head, which any phone can fetch too.
    let probe = finish_in_time(link.receive_frame::<PeerFrame>()).await.unwrap().unwrap().body;
    assert!(matches!(probe, Some(peer_frame::Body::Chain(ChainMessage { body: Some(chain_message::Body::Head(_)) }))));
    link.sender().send_frame(&PeerFrame::default()).unwrap();
    assert!(!matches!(finish_in_time(link.receive_frame::<PeerFrame>()).await, Ok(Some(_))));

    let mut phone = cluster.connect_phone(PHONE_ADDRESS).await.unwrap();
    assert!(matches!(request_view(&mut phone).await, Some(proxy_frame::Body::View(_))));
    let sealed = vec![0; FrameLimits::UNAUTHENTICATED.max_inbound_frame_bytes].into();
    let body = Some(client_frame::Body::Forward(Forward { sealed, ..Forward::default() }));
    phone.sender().send_frame(&ClientFrame { request_id: 2, body }).unwrap();
    assert!(request_view(&mut phone).await.is_none());

    let metrics = fetch_path(cluster.configs[0].metrics_address, "/metrics").await;
    assert!(metrics.contains("selkie_failed_handshakes_total"), "{metrics}");
    assert!(metrics.contains("\nselkie_repair_backlog_epochs "), "{metrics}");
    stop_relays(relays);
    let log = fs::read_to_string(log_file).unwrap();
    assert!(log.contains("the link is up"));
    assert!(![log, metrics].iter().any(|text| text.contains(&PHONE_ADDRESS.to_string())));
}

#[tokio::test]
async fn newcomer_behind_a_bots_address_and_relays_get_in_while_every_slot_is_taken() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 0, 4));
    let mut first_relay = RunningRelay::start(&cluster.configs[0]);
    first_relay.wait_until_listening().await;
    let mut held_sockets = Vec::new();
    for _ in 0..1100 {
        held_sockets.push(cluster.connect_socket(PHONE_ADDRESS).await);
    }
    finish_in_time(async {
        while fetch_path(cluster.configs[0].metrics_address, "/metrics").await.contains("shed_connections_total 0") {
            // On a busy machine, the first sockets arrive too slowly to fill the queue.
            for _ in 0..100 {
                held_sockets.push(cluster.connect_socket(PHONE_ADDRESS).await);
            }
        }
    })
    .await;

    let mut newcomer = finish_in_time(cluster.connect_phone(PHONE_ADDRESS)).await.unwrap();
    assert!(request_view(&mut newcomer).await.is_some());
    let mut relays: Vec<_> = cluster.configs[1..].iter().map(RunningRelay::start).collect();
    first_relay.wait_until(|status| status.linked_peer_count == RELAY_COUNT - 1).await;
    relays.push(first_relay);
    stop_relays(relays);
}

#[tokio::test]
async fn unauthenticated_downloads_stay_within_their_share_of_the_bandwidth_budget() {
    const SHARE_BYTES_PER_SECOND: f64 = 0.25 * 1e6 / 8.0;
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 0, 5));
    cluster.configs[0].bandwidth_budget_mbit_s = NonZeroU32::MIN;
    let relays = cluster.start_relays().await;

    let (start_time, mut received_bytes) = (Instant::now(), 0);
    for _ in 0..4 {
        let mut phone = cluster.connect_phone(PHONE_ADDRESS).await.unwrap();
        for _ in 0..40 {
            assert!(request_view(&mut phone).await.is_some());
        }
        received_bytes += phone.received_bytes();
    }
    // The burst is two seconds' worth, and the last view may exceed it.
    let allowed_bytes = SHARE_BYTES_PER_SECOND * (start_time.elapsed().as_secs_f64() + 2.1);
    assert!((100_000.0..allowed_bytes).contains(&(received_bytes as f64)), "{received_bytes} of {allowed_bytes}");
    stop_relays(relays);
}

#[tokio::test]
async fn relay_refuses_the_data_directory_of_another_relay() {
    let cluster = Cluster::create(Ipv4Addr::new(127, 77, 7, 1));
    let mut owner = RunningRelay::start(&cluster.configs[0]);
    owner.wait_until_listening().await;
    owner.stop().unwrap();
    let data_directory = cluster.configs[0].data_directory.clone();
    let config = selkie_relay::Config { data_directory, ..cluster.configs[1].clone() };
    let error = RunningRelay::start(&config).stop().unwrap_err();
    assert!(error.to_string().contains("another network_file or key_file"), "{error}");
}

#[tokio::test]
async fn bandwidth_budget_holds_and_a_read_over_it_counts_as_a_rejection() {
    const BATCH_PING_COUNT: usize = 500;
    const BUDGET_BYTES_PER_SECOND: u64 = 125_000;
    let mut cluster = Cluster::create(Ipv4Addr::new(127, 77, 7, 2));
    cluster.configs[0].bandwidth_budget_mbit_s = NonZeroU32::MIN;
    let mut relay = RunningRelay::start(&cluster.configs[0]);
    relay.wait_until_listening().await;
    let (keys, socket) = (&cluster.network.relay_keys, cluster.connect_socket(Ipv4Addr::LOCALHOST).await);
    let stream = Endpoint::new(keys[1].expose_seed()).connect(socket, keys[0].public_key().as_bytes()).await.unwrap();
    let mut link = Connection::new(stream, FrameLimits::PEER);
    link.sender().send_frame(&PeerFrame::default()).unwrap();
    let ping = PeerFrame { body: Some(peer_frame::Body::Ping(Heartbeat { sequence: u64::MAX, ..Default::default() })) };
    let requests =
        [(1, RequestKind::Read), (2, RequestKind::Tree), (3, RequestKind::Read)].map(|(request_id, kind)| {
            let forward = Forward { kind: kind.into(), ..Forward::default() };
            ClientFrame { request_id, body: Some(client_frame::Body::Forward(forward)) }
        });
    // Pongs use up the budget. A request that reaches the core is refused for lack of an admission.
    let (mut refusal_count, start_time) = (0, Instant::now());
    finish_in_time(async {
        loop {
            let end_bytes = link.received_bytes() + 2 * BUDGET_BYTES_PER_SECOND;
            while link.received_bytes() < end_bytes {
                (0..BATCH_PING_COUNT).for_each(|_| _ = link.sender().send_frame(&ping).unwrap());
                for _ in 0..BATCH_PING_COUNT {
                    let frame = link.receive_frame::<PeerFrame>().await.unwrap().unwrap();
                    if let Some(peer_frame::Body::Ping(heartbeat)) = frame.body {
                        link.sender().send_frame(&PeerFrame { body: Some(peer_frame::Body::Pong(heartbeat)) }).unwrap();
                    }
                }
            }
            let mut phone = cluster.connect_phone(PHONE_ADDRESS).await.unwrap();
            requests.iter().for_each(|request| _ = phone.sender().send_frame(request).unwrap());
            let mut over_budget_ids = Vec::new();
            for _ in &requests {
                let answer = phone.receive_frame::<ProxyFrame>().await.unwrap().unwrap();
                let Some(proxy_frame::Body::Refusal(refusal)) = answer.body else { panic!("expected a refusal") };
                refusal_count += 1;
                over_budget_ids.extend(refusal.detail.contains("bandwidth budget").then_some(answer.request_id));
            }
            assert!(!over_budget_ids.contains(&2), "the bandwidth budget has refused a tree request");
            if over_budget_ids == [1, 3] {
                break;
            }
        }
    })
    .await;
    let allowed_bytes = BUDGET_BYTES_PER_SECOND as f64 * (start_time.elapsed().as_secs_f64() + 0.6);
    assert!((link.received_bytes() as f64) < allowed_bytes, "{} of {allowed_bytes}", link.received_bytes());
    let count_rejections = async || {
        let metrics = fetch_path(cluster.configs[0].metrics_address, "/metrics").await;
        let lines = metrics.lines().filter(|line| line.starts_with("selkie_rejections_total"));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    finish_in_time(async {
        while count_rejections().await != refusal_count {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    relay.stop().unwrap();
}
