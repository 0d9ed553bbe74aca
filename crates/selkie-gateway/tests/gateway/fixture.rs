use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use axum::body::Bytes;
use axum::http::request::Parts;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use data_encoding::BASE64URL_NOPAD;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_gateway::Config;
use selkie_protocol::push::{DeviceSecret, Handle, Hint, Push, Token, TokenContent, WakeList};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, gateway_request, gateway_response};
use selkie_protocol::{Epoch, MembershipProof, ProofSection, REGISTRATION_LIMIT, Rejection, RelayKeys, Timestamp};
use selkie_rln::{IdentitySecret, MerkleTree, Prover, VerifyingKey, Witness};
use selkie_transport::{ClientStream, Connection, Endpoint, FrameLimits, connect_as_phone, create_socket};
use serde_json::Value;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

pub type Link = Connection<ClientStream<TcpStream>>;

static PROOF_KEYS: LazyLock<(Prover, VerifyingKey)> = LazyLock::new(|| {
    let (proving_key, verifying_key) = selkie_rln::generate_keys(&mut StdRng::seed_from_u64(1));
    (Prover::new(proving_key), verifying_key)
});

pub async fn apply_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("the step has timed out")
}

/// Returns a socket that refuses connections and keeps its port from other tests. A listener can still bind it.
pub fn reserve_port() -> (TcpSocket, SocketAddr) {
    let any_address = "127.0.0.1:0".parse().unwrap();
    let socket = create_socket(any_address).unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(any_address).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

pub fn get_epoch() -> Epoch {
    Timestamp::from(SystemTime::now()).epoch()
}

/// Returns the header and claims of an ES256 token that `public_key` has signed.
pub fn verify_jwt(token: &str, public_key: &[u8]) -> [Value; 2] {
    let decode = |part: &str| BASE64URL_NOPAD.decode(part.as_bytes()).unwrap();
    let (input, signature) = token.rsplit_once('.').unwrap();
    UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, public_key).verify(input.as_bytes(), &decode(signature)).unwrap();
    <[&str; 2]>::from(input.split_once('.').unwrap()).map(|part| serde_json::from_slice(&decode(part)).unwrap())
}

/// An HTTP server that records each request, and answers with the next of `responses` or else 201.
pub struct MockService {
    pub url: String,
    responses: Arc<Mutex<VecDeque<Response>>>,
    pub requests: mpsc::UnboundedReceiver<(Parts, Bytes)>,
}

impl MockService {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, (sender, requests)) =
            (format!("http://{}", listener.local_addr().unwrap()), mpsc::unbounded_channel());
        let responses = Arc::new(Mutex::new(VecDeque::new()));
        let queued = responses.clone();
        let answer = async move |request: Request<axum::body::Body>| {
            let (parts, body) = request.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            let response = queued.lock().pop_front().unwrap_or_else(|| StatusCode::CREATED.into_response());
            _ = sender.send((parts, body));
            response
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        Self { url, responses, requests }
    }

    pub fn queue_response(&self, response: impl IntoResponse) {
        self.responses.lock().push_back(response.into_response());
    }

    pub async fn receive_request(&mut self) -> (Parts, Bytes) {
        apply_timeout(self.requests.recv()).await.unwrap()
    }

    /// Returns the wake-ups of the next Web Push request.
    pub async fn receive_wakes(&mut self, secret: &DeviceSecret) -> WakeList {
        open_wakes(secret, &self.receive_request().await.1)
    }
}

pub fn open_wakes(secret: &DeviceSecret, bytes: &[u8]) -> WakeList {
    match secret.open_push(bytes).unwrap() {
        Push::Wakes(list) => list,
        Push::Test { .. } => panic!("expected wake-ups, got a test push"),
    }
}

/// Returns the last number of `list`, and the first byte of each hint.
pub fn summarize_wakes(list: &WakeList) -> (u32, Vec<u8>) {
    (list.last_number, list.wakes.iter().map(|wake| wake.hint.0[0]).collect())
}

pub struct Fixture {
    pub config: Config,
    pub keys: RelayKeys,
    pub network: TestNetwork,
    /// The requests of [`Self::prove_membership`], by their slots.
    proofs: Mutex<BTreeMap<u16, wire::TestEndpoint>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
    _ports: [TcpSocket; 7],
    pub directory: tempfile::TempDir,
}

impl Fixture {
    /// The network's relays do not run.
    pub fn create() -> Self {
        let ports = [(); 7].map(|()| reserve_port());
        let [listen_address, metrics_address, relay_addresses @ ..] = ports.each_ref().map(|port| port.1);
        let network = TestNetwork::with_edit(5, |file| {
            file.proof = ProofSection::new(&PROOF_KEYS.1, &[], Path::new("proving.key"), true);
            file.relays
                .iter_mut()
                .zip(relay_addresses)
                .for_each(|(relay, address)| relay.address = address.to_string());
        });
        let directory = tempfile::tempdir().unwrap();
        let config = Config {
            network_file: directory.path().join("network.toml"),
            data_directory: directory.path().join("data"),
            contact: Some("mailto:push@example.org".into()),
            threads: NonZeroUsize::new(2),
            // No relay keeps a link, so each pause of a test would be an outage.
            min_outage_duration: Duration::MAX,
            ..Config::for_loopback(listen_address, metrics_address)
        };
        std::fs::write(&config.network_file, network.network.to_toml()).unwrap();
        let keys = RelayKeys::from_seed(&[77; 32]);
        Self {
            config,
            keys,
            network,
            proofs: Mutex::default(),
            running: None,
            _ports: ports.map(|port| port.0),
            directory,
        }
    }

    pub async fn start() -> Self {
        let mut fixture = Self::create();
        fixture.restart_gateway().await;
        fixture
    }

    pub async fn stop_gateway(&mut self) {
        if let Some((stop_sender, task)) = self.running.take() {
            drop(stop_sender);
            apply_timeout(task).await.unwrap().unwrap();
        }
    }

    pub async fn restart_gateway(&mut self) {
        self.stop_gateway().await;
        let (stop_sender, stop_signal) = oneshot::channel();
        let mut task =
            tokio::spawn(selkie_gateway::run(self.config.clone(), self.keys.clone(), async { _ = stop_signal.await }));
        tokio::select! {
            result = &mut task => panic!("the gateway has ended: {result:?}"),
            () = self.wait_for_metric("listed 0") => self.running = Some((stop_sender, task)),
        }
    }

    /// Waits until the metrics have `line`, after their prefix.
    pub async fn wait_for_metric(&self, line: &str) {
        let client = selkie_voucher::configure_http_client().no_proxy().build().unwrap();
        let fetch_text =
            async || client.get(format!("http://{}/metrics", self.config.metrics_address)).send().await?.text().await;
        let wait = async {
            while !fetch_text().await.is_ok_and(|text| text.contains(&format!("\nselkie_gateway_{line}\n"))) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        apply_timeout(wait).await;
    }

    pub async fn connect_phone(&self) -> Link {
        let socket = TcpStream::connect(self.config.listen_address).await.unwrap();
        Connection::new(connect_as_phone(socket, self.keys.public_key().as_bytes()).await.unwrap(), FrameLimits::PHONE)
    }

    pub async fn connect_relay(&self, keys: &RelayKeys) -> Link {
        let socket = TcpStream::connect(self.config.listen_address).await.unwrap();
        let stream =
            Endpoint::new(keys.expose_seed()).connect(socket, self.keys.public_key().as_bytes()).await.unwrap();
        Connection::new(stream, FrameLimits::PEER)
    }

    pub async fn call(
        &self,
        secret: &DeviceSecret,
        body: gateway_request::Body,
    ) -> Result<wire::DeviceStatus, Rejection> {
        let mut link = self.connect_phone().await;
        link.sender().send_frame(&secret.build_request(body)).unwrap();
        read_response(&mut link).await
    }

    pub async fn test_endpoint(&self, secret: &DeviceSecret, endpoint: &wire::PushEndpoint) -> Result<(), Rejection> {
        self.request_test(secret, endpoint, self.prove_membership(secret)).await
    }

    pub async fn request_test(
        &self,
        secret: &DeviceSecret,
        endpoint: &wire::PushEndpoint,
        request: wire::TestEndpoint,
    ) -> Result<(), Rejection> {
        let request = wire::TestEndpoint { endpoint: Some(endpoint.clone()), ..request };
        self.call(secret, gateway_request::Body::TestEndpoint(request)).await.map(drop)
    }

    /// Returns a request without an endpoint by the network's only member. The first byte of `secret` selects its nullifier.
    pub fn prove_membership(&self, secret: &DeviceSecret) -> wire::TestEndpoint {
        let message_id = u16::from(secret.expose_bytes()[0]) % REGISTRATION_LIMIT;
        let prove = || {
            let secret = IdentitySecret::generate(&mut StdRng::seed_from_u64(2));
            let path = MerkleTree::from_leaves(&[secret.compute_commitment().into()]).unwrap().get_path(0).unwrap();
            let scope = self.network.network.id.derive_registration_scope(self.keys.public_key().into());
            let witness = Witness {
                secret,
                path,
                external_nullifier: scope.external_nullifier,
                message_id,
                limit: REGISTRATION_LIMIT,
            };
            let (inputs, proof) = PROOF_KEYS.0.prepare(&witness, &mut rand::rng()).unwrap().finish(scope.x);
            wire::TestEndpoint {
                nullifier: inputs.nullifier.as_bytes().to_vec().into(),
                proof: Some(MembershipProof::new(&inputs, proof).to_wire()),
                checkpoint: Some(self.sign_root(inputs.root.as_bytes(), SystemTime::now().into())),
                ..Default::default()
            }
        };
        self.proofs.lock().entry(message_id).or_insert_with(prove).clone()
    }

    pub fn sign_root(&self, root: &[u8], time: Timestamp) -> wire::SignedCheckpoint {
        self.network.sign_checkpoint(&build_checkpoint(root, time))
    }

    pub async fn set_endpoint(
        &self,
        secret: &DeviceSecret,
        endpoint: &wire::PushEndpoint,
        code: [u8; 16],
    ) -> Result<wire::DeviceStatus, Rejection> {
        let request = wire::SetEndpoint {
            endpoint: Some(endpoint.clone()),
            code: code.to_vec().into(),
            nullifier: self.prove_membership(secret).nullifier,
        };
        self.call(secret, gateway_request::Body::SetEndpoint(request)).await
    }

    /// Each setting is a slot, a generation and a `min_interval_s`.
    pub async fn set_handles(
        &self,
        secret: &DeviceSecret,
        settings: &[[u32; 3]],
    ) -> Result<(Vec<Handle>, wire::DeviceStatus), Rejection> {
        let build_setting = |&[slot, generation, min_interval_s]: &[u32; 3]| wire::HandleSetting {
            slot,
            generation,
            min_interval_s,
            ..Default::default()
        };
        let request = wire::SetHandles { settings: settings.iter().map(build_setting).collect() };
        let status = self.call(secret, gateway_request::Body::SetHandles(request)).await?;
        Ok((status.handles.as_chunks().0.iter().copied().map(Handle).collect(), status))
    }

    /// Registers `secret` at `service`, and returns its first handle.
    pub async fn register_device(&self, secret: &DeviceSecret, service: &mut MockService) -> Handle {
        let endpoint = secret.build_web_push_endpoint(format!("{}/device", service.url));
        self.test_endpoint(secret, &endpoint).await.unwrap();
        self.finish_registration(secret, &endpoint, &service.receive_request().await.1).await
    }

    pub async fn finish_registration(
        &self,
        secret: &DeviceSecret,
        endpoint: &wire::PushEndpoint,
        test_push: &[u8],
    ) -> Handle {
        self.set_endpoint(secret, endpoint, open_code(secret, test_push)).await.unwrap();
        self.set_handles(secret, &[[0; 3]]).await.unwrap().0[0]
    }

    /// The token's hint repeats `id`.
    pub fn seal_token(&self, handle: Handle, epoch: Epoch, id: u8) -> Token {
        TokenContent { handle, epoch, hint: Hint([id; 12]) }.seal(&self.keys.sealing_key(), &mut rand::rng()).unwrap()
    }

    /// Sends `tokens` as a forwarder, and waits for the acknowledgement.
    pub async fn forward_tokens(&self, tokens: &[Token]) {
        let mut link = self.connect_relay(&self.network.relay_keys[0]).await;
        assert!(exchange_batch(&mut link, tokens.concat()).await);
    }

    pub async fn wake_handle(&self, handle: Handle, id: u8) {
        self.forward_tokens(&[self.seal_token(handle, get_epoch(), id)]).await;
    }
}

pub fn build_checkpoint(root: &[u8], time: Timestamp) -> wire::Checkpoint {
    let hash = Bytes::from_static(&[0; 32]);
    wire::Checkpoint {
        time_ms: time.0,
        root: root.to_vec().into(),
        previous_hash: hash.clone(),
        directory_hash: hash.clone(),
        delta_hash: hash,
        ..Default::default()
    }
}

pub fn open_code(secret: &DeviceSecret, bytes: &[u8]) -> [u8; 16] {
    match secret.open_push(bytes).unwrap() {
        Push::Test { code } => code,
        Push::Wakes(_) => panic!("expected a test push, got wake-ups"),
    }
}

/// Returns whether the gateway has acknowledged the batch, rather than closed the link.
pub async fn exchange_batch(link: &mut Link, tokens: Vec<u8>) -> bool {
    link.sender().send_frame(&wire::TokenBatch { tokens: tokens.into(), has_lost_tokens: false }).unwrap();
    matches!(apply_timeout(link.receive_frame::<wire::TokenAcknowledgement>()).await, Ok(Some(_)))
}

pub async fn read_response(link: &mut Link) -> Result<wire::DeviceStatus, Rejection> {
    match apply_timeout(link.receive_frame::<wire::GatewayResponse>()).await.unwrap().unwrap().body.unwrap() {
        gateway_response::Body::Refusal(refusal) => Err(refusal.into()),
        gateway_response::Body::Done(_) => Ok(wire::DeviceStatus::default()),
        gateway_response::Body::Status(status) => Ok(status),
    }
}

pub fn create_secret(id: u8) -> DeviceSecret {
    DeviceSecret::from_bytes(&[id; 32]).unwrap()
}

pub fn expect_refusal<T>(result: Result<T, Rejection>, code: wire::RejectionCode, expected_text: &str) {
    let rejection = result.err().expect("the request is refused");
    assert!(rejection.code == code && rejection.detail.contains(expected_text), "{rejection}");
}
