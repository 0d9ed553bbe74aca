//! Relays on loopback sockets, each on a thread of this process.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use selkie_protocol::Timestamp;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{ClientFrame, GetView, ProxyFrame, client_frame, proxy_frame};
use selkie_relay::{Config, Environment, RelayStatus, RunError, create_first_start_file, run, write_key_file};
use selkie_transport::{ClientStream, Connection, FrameLimits, TransportError, connect_as_phone};
use selkie_voucher::IssuerSecretKey;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::ports::PortReservations;

pub const RELAY_COUNT: usize = 5;
/// Ends a test that hangs. No assertion depends on its value.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

static ISSUER_PUBLIC_KEY: LazyLock<String> =
    LazyLock::new(|| IssuerSecretKey::generate(&mut rand::rng()).get_public_key().to_string());

pub type Phone = Connection<ClientStream<TcpStream>>;

struct TestEnvironment {
    observer: watch::Sender<RelayStatus>,
    clock_skew: Duration,
}

impl Environment for TestEnvironment {
    fn get_wall_time(&self) -> Timestamp {
        selkie_relay::SystemEnvironment.get_wall_time() + self.clock_skew
    }

    fn observe_status(&self, status: &RelayStatus) {
        self.observer.send_replace(*status);
    }
}

pub struct RunningRelay {
    status: watch::Receiver<RelayStatus>,
    shutdown: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), RunError>>,
}

impl RunningRelay {
    pub fn start(config: &Config) -> Self {
        Self::start_with_skew(config, Duration::ZERO)
    }

    /// Starts a relay whose wall clock is `clock_skew` ahead.
    pub fn start_with_skew(config: &Config, clock_skew: Duration) -> Self {
        selkie_registry::exit_on_task_panic();
        let (config, (observer, status)) = (config.clone(), watch::channel(RelayStatus::default()));
        let (shutdown, shutdown_signal) = oneshot::channel();
        let thread = thread::spawn(move || {
            let runtime = selkie_relay::build_runtime().unwrap();
            let outcome = runtime.block_on(run(config, Arc::new(TestEnvironment { observer, clock_skew }), async {
                _ = shutdown_signal.await
            }));
            outcome.inspect_err(|error| eprintln!("the relay has failed: {error}"))
        });
        Self { status, shutdown, thread }
    }

    pub async fn wait_until(&mut self, condition: impl FnMut(&RelayStatus) -> bool) {
        finish_in_time(self.status.wait_for(condition)).await.expect("the relay is running");
    }

    pub async fn wait_until_listening(&mut self) {
        finish_in_time(self.status.changed()).await.expect("the relay is running");
    }

    pub fn stop(self) -> Result<(), RunError> {
        drop(self.shutdown);
        self.thread.join().unwrap()
    }
}

pub struct Cluster {
    pub network: TestNetwork,
    pub configs: Vec<Config>,
    pub directory: TempDir,
    ports: PortReservations,
}

impl Cluster {
    /// Writes the files of a network whose relays listen on `host`.
    pub fn create(host: Ipv4Addr) -> Self {
        let mut ports = PortReservations::default();
        let port_numbers: Vec<_> = (0..2 * RELAY_COUNT).map(|_| ports.reserve_any().unwrap().port()).collect();
        let get_address = |index: usize| SocketAddr::from((host, port_numbers[index]));
        let network = TestNetwork::with_edit(RELAY_COUNT, |file| {
            file.issuer.public_key = ISSUER_PUBLIC_KEY.clone();
            file.first_epoch = selkie_relay::SystemEnvironment.get_wall_time().epoch().0 - 1;
            (0..RELAY_COUNT).for_each(|index| file.relays[index].address = get_address(index).to_string());
        });
        let directory = tempfile::tempdir().unwrap();
        let network_file = directory.path().join("network.toml");
        std::fs::write(&network_file, network.network.to_toml()).unwrap();
        let create_config = |index| {
            let [key_file, data_directory] =
                ["key", "data"].map(|name| directory.path().join(format!("{name}-{index}")));
            write_key_file(&key_file, &network.relay_keys[index]).unwrap();
            create_first_start_file(&key_file).unwrap();
            let defaults = Config::new(&network_file, key_file, data_directory, get_address(index));
            let socket_threads = Some([2, 0][index % 2]);
            Config {
                allow_test_key: true,
                metrics_address: get_address(RELAY_COUNT + index),
                socket_threads,
                ..defaults
            }
        };
        Self { configs: (0..RELAY_COUNT).map(create_config).collect(), network, directory, ports }
    }

    /// Returns a port that no other test or outgoing connection takes while this cluster exists.
    pub fn reserve_port(&mut self) -> u16 {
        self.ports.reserve_any().unwrap().port()
    }

    pub async fn start_relays(&self) -> Vec<RunningRelay> {
        let mut relays: Vec<_> = self.configs.iter().map(RunningRelay::start).collect();
        // Otherwise the first relay would wait until the timeout for one that has failed to start.
        for relay in &mut relays {
            relay.wait_until_listening().await;
        }
        for relay in &mut relays {
            relay.wait_until(|status| status.is_ready && status.linked_peer_count == RELAY_COUNT - 1).await;
        }
        relays
    }

    /// Opens a TCP connection from `source` to the first relay.
    pub async fn connect_socket(&self, source: Ipv4Addr) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source, 0).into()).unwrap();
        socket.connect(self.configs[0].listen_address).await.unwrap()
    }

    pub async fn connect_phone(&self, source: Ipv4Addr) -> Result<Phone, TransportError> {
        let public_key = self.network.relay_keys[0].public_key();
        let stream = connect_as_phone(self.connect_socket(source).await, public_key.as_bytes()).await?;
        Ok(Connection::new(stream, FrameLimits::PHONE))
    }
}

pub async fn finish_in_time<T>(future: impl Future<Output = T>) -> T {
    timeout(TEST_TIMEOUT, future).await.expect("the test hangs")
}

pub async fn request_view(phone: &mut Phone) -> Option<proxy_frame::Body> {
    let body = Some(client_frame::Body::GetView(GetView::default()));
    phone.sender().send_frame(&ClientFrame { request_id: 1, body }).ok()?;
    finish_in_time(phone.receive_frame::<ProxyFrame>()).await.ok()??.body
}

/// Returns the whole HTTP response.
pub async fn fetch_path(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    response
}
