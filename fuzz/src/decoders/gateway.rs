//! A phone's requests, sent to a gateway that this process runs on loopback.
//!
//! The gateway pushes nothing, because no input has a valid membership proof or a token.

use std::sync::LazyLock;
use std::time::Duration;

use prost::Message;
use selkie_devnet::PortReservations;
use selkie_gateway::Config;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, gateway_request::Body, gateway_response};
use selkie_protocol::{MIN_RELAY_COUNT, RelayKeys};
use selkie_transport::{ClientStream, Connection, FrameLimits, connect_as_phone};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::Mutex;

use super::push::SECRET;

const MAX_CONNECTION_ATTEMPTS: usize = 600;

struct Server {
    runtime: Runtime,
    config: Config,
    keys: RelayKeys,
    connection: Mutex<Option<Connection<ClientStream<TcpStream>>>>,
    _resources: (PortReservations, tempfile::TempDir),
}

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let (mut ports, directory) = (PortReservations::default(), tempfile::tempdir().unwrap());
    let [listen_address, metrics_address, relay_address] = [(); 3].map(|()| ports.reserve_any().unwrap());
    let test = TestNetwork::with_edit(MIN_RELAY_COUNT, |file| {
        file.relays.iter_mut().for_each(|relay| relay.address = relay_address.to_string());
    });
    let config = Config {
        network_file: directory.path().join("network.toml"),
        data_directory: directory.path().join("data"),
        threads: 1.try_into().ok(),
        ..Config::for_loopback(listen_address, metrics_address)
    };
    std::fs::write(&config.network_file, test.network.to_toml()).unwrap();
    let (keys, endpoint) =
        (RelayKeys::from_seed(&[2; 32]), SECRET.build_web_push_endpoint(format!("http://{relay_address}")));
    selkie_gateway::import_devices(&config.data_directory, &keys, [(SECRET.clone(), endpoint)]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let gateway = selkie_gateway::run(config.clone(), keys.clone(), std::future::pending());
    runtime.spawn(async { gateway.await.unwrap() });
    Server { runtime, config, keys, connection: Mutex::default(), _resources: (ports, directory) }
});

impl Server {
    /// Connects again after the gateway has closed the connection, as it does after a minute or an oversized frame.
    async fn send_request(&self, request: &wire::GatewayRequest) -> wire::GatewayResponse {
        let mut slot = self.connection.lock().await;
        for _ in 0..MAX_CONNECTION_ATTEMPTS {
            if let Some(connection) = &mut *slot
                && connection.sender().send_frame(request).is_ok()
                && let Ok(Some(response)) = connection.receive_frame().await
            {
                return response;
            }
            match TcpStream::connect(self.config.listen_address).await {
                Ok(socket) => {
                    socket.set_nodelay(true).unwrap();
                    let stream = connect_as_phone(socket, self.keys.public_key().as_bytes()).await.unwrap();
                    *slot = Some(Connection::new(stream, FrameLimits::PHONE));
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
        panic!("the gateway has not answered in {MAX_CONNECTION_ATTEMPTS} attempts");
    }
}

/// Returns whether the gateway has carried out the request. The registered device stays, so that later inputs find it.
pub fn send_request(input: &[u8]) -> bool {
    let Ok(request) = wire::GatewayRequest::decode(input) else { return false };
    if matches!(request.body, Some(Body::Unregister(_))) && request.device_secret == SECRET.expose_bytes()[..] {
        return true;
    }
    let response = SERVER.runtime.block_on(SERVER.send_request(&request));
    !matches!(response.body.unwrap(), gateway_response::Body::Refusal(_))
}

/// Like [`send_request`], for a seed that the gateway refuses because of its proof or code.
pub fn send_unauthorized(input: &[u8]) -> bool {
    !send_request(input)
}

pub fn build_handles() -> Vec<u8> {
    let shared = wire::HandleSetting { slot: 1, generation: 1, min_interval_s: 60, shared_seed: vec![1; 32].into() };
    SECRET
        .build_request(Body::SetHandles(wire::SetHandles { settings: vec![Default::default(), shared] }))
        .encode_to_vec()
}

pub fn build_test() -> Vec<u8> {
    let proof = wire::MembershipProof {
        proof: vec![0; selkie_rln::PROOF_BYTES].into(),
        root: vec![1; 32].into(),
        y: vec![1; 32].into(),
    };
    let request = wire::TestEndpoint {
        endpoint: Some(SECRET.build_web_push_endpoint("https://push.example.org/device".into())),
        nullifier: vec![1; 32].into(),
        proof: Some(proof),
        checkpoint: Some(wire::SignedCheckpoint { checkpoint: super::build_checkpoint(), ..Default::default() }),
        ..Default::default()
    };
    SECRET.build_request(Body::TestEndpoint(request)).encode_to_vec()
}
