//! Scripted relays in front of the model registry, the real issuer, and homes that use them in virtual time.

use std::ops::Deref;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_client::{
    BoxedStream, Client, Clock, DialFuture, Dialer, Environment, Membership, PreparedProof, ProofSource,
};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, client_frame, proxy_frame, registry_request, registry_response, reply};
use selkie_protocol::{Rejection, RejectionCode, RelayId, RequestKind, Timestamp, open_request};
use selkie_registry::issuer::{InvitationKey, Issuer, IssuerOptions, LedgerStorage, Policy};
use selkie_rln::Witness;
use selkie_storage::{MemoryDisk, Storage};
use selkie_transport::{Connection, Endpoint, FrameLimits, FrameSender, TransportError};
use selkie_voucher::{IssuerPublicKey, IssuerSecretKey, OwnerPublicKey, Voucher};
use tempfile::TempDir;
use tokio::io::DuplexStream;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::registry::Registry;

const START_TIME: Timestamp = Timestamp(30_000_000 * 60_000);
const BACKUP_FILE: &str = "client.sqlite";
/// The paused clock jumps to the next timer while the issuer's socket is ready, so a timer must always be near.
const TICK_INTERVAL: Duration = Duration::from_millis(20);

pub static ISSUER_KEY: LazyLock<IssuerSecretKey> = LazyLock::new(|| {
    IssuerSecretKey::from_pem(include_str!("../../../selkie-registry/fixtures/test-issuer.pem")).unwrap()
});

pub struct State {
    pub registry: Registry,
    /// While set, the relays serve this tree, and reach no majority of the replicas.
    pub cut_off_head: Option<wire::Tree>,
    /// The requests that arrived during the cut.
    pub uncommitted: Vec<registry_request::Body>,
    /// Added to each answer of the registry to a withdrawal.
    pub withdrawal_delay: Duration,
    /// The longest random delay of any answer.
    pub max_delay: Duration,
    /// The commitments that any home has asked to withdraw.
    pub withdrawn: Vec<Bytes>,
    /// Those under which the relays accept a voucher.
    issuer_keys: Vec<IssuerPublicKey>,
    pub rng: StdRng,
}

impl State {
    fn has_void_voucher(&self, test: &TestNetwork, request: &registry_request::Body) -> bool {
        let registry_request::Body::Register(wire::Register { voucher: Some(voucher), .. }) = request else {
            return false;
        };
        let owner_key = OwnerPublicKey::from_bytes(&voucher.owner_key).unwrap();
        let voucher = Voucher { owner_key, signature: voucher.signature.to_vec() };
        self.issuer_keys.iter().all(|key| voucher.verify(key, &test.network.id.0).is_err())
    }
}

#[derive(Clone)]
pub struct Network {
    test: Arc<TestNetwork>,
    start_instant: Instant,
    state: Arc<Mutex<State>>,
    issuer_host: Arc<IssuerHost>,
}

/// Runs a prover on the runtime's thread. The paused clock would advance by minutes while another thread waits for a core.
struct InlineProver(Arc<dyn ProofSource>);

impl ProofSource for InlineProver {
    fn prepare(&self, witness: &Witness) -> selkie_client::Result<Box<dyn PreparedProof>> {
        self.0.prepare(witness)
    }

    fn is_instant(&self) -> bool {
        true
    }
}

/// What outlasts a restart of the issuer.
struct IssuerHost {
    listener: std::net::TcpListener,
    disks: [Arc<MemoryDisk>; 2],
    task: Mutex<Option<JoinHandle<std::io::Result<()>>>>,
}

impl IssuerHost {
    fn restart(
        &self,
        network: Arc<selkie_protocol::Network>,
        key: &IssuerSecretKey,
        policy: Policy,
        options: IssuerOptions,
    ) {
        let [data, mirror] = self.disks.clone().map(|disk| Storage::new(disk).unwrap());
        let issuer = Issuer::open_with(network, key.clone(), LedgerStorage { data, mirror }, policy, options).unwrap();
        let listener = TcpListener::from_std(self.listener.try_clone().unwrap()).unwrap();
        let previous = self.task.lock().unwrap().replace(tokio::spawn(issuer.serve(listener, std::future::pending())));
        previous.inspect(JoinHandle::abort);
    }
}

impl Network {
    pub async fn start(seed: u64) -> Self {
        Self::start_with_policy(seed, Policy::Invitations).await
    }

    pub async fn start_with_policy(seed: u64, policy: Policy) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap().into_std().unwrap();
        let test = Arc::new(TestNetwork::with_edit(5, |file| {
            file.issuer.public_key = ISSUER_KEY.get_public_key().to_string();
            file.issuer.url = format!("http://{}", listener.local_addr().unwrap());
        }));
        let issuer_host = Arc::new(IssuerHost { listener, disks: Default::default(), task: Mutex::default() });
        issuer_host.restart(test.network.clone(), &ISSUER_KEY, policy, IssuerOptions::default());
        tokio::spawn(async {
            loop {
                sleep(TICK_INTERVAL).await;
            }
        });
        let state = State {
            registry: Registry::new(test.clone(), START_TIME),
            cut_off_head: None,
            uncommitted: Vec::new(),
            withdrawal_delay: Duration::ZERO,
            max_delay: Duration::ZERO,
            withdrawn: Vec::new(),
            issuer_keys: vec![ISSUER_KEY.get_public_key()],
            rng: StdRng::seed_from_u64(seed),
        };
        Self { test, start_instant: Instant::now(), state: Arc::new(Mutex::new(state)), issuer_host }
    }

    /// Restarts the issuer with a new key, of which no home knows. Returns an invitation code of that key.
    pub fn rotate_issuer_key(&self, revokes: bool) -> String {
        static NEXT_KEY: LazyLock<IssuerSecretKey> =
            LazyLock::new(|| IssuerSecretKey::generate(&mut StdRng::seed_from_u64(1)));
        let former_keys = Vec::from_iter((!revokes).then(|| ISSUER_KEY.clone()));
        let issuer_keys =
            Vec::from_iter([&*NEXT_KEY].into_iter().chain(&former_keys).map(IssuerSecretKey::get_public_key));
        let set_keys = |grants: &mut wire::Grants| {
            grants.issuer_keys = issuer_keys.iter().map(|key| key.to_der().into()).collect()
        };
        let keys = self.test.network.keys.edit_grants(&self.test.operator_keys, set_keys).unwrap();
        let network = Arc::new(self.test.network.replace_keys(Some(&keys)).unwrap());
        self.issuer_host.restart(
            network,
            &NEXT_KEY,
            Policy::Invitations,
            IssuerOptions { former_keys, ..Default::default() },
        );
        self.lock_state().issuer_keys = issuer_keys;
        InvitationKey::new(&NEXT_KEY).generate_code(&mut self.lock_state().rng)
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn create_code(&self) -> String {
        InvitationKey::new(&ISSUER_KEY).generate_code(&mut self.lock_state().rng)
    }

    pub fn create_home(&self) -> Home {
        self.open_home(tempfile::tempdir().unwrap())
    }

    pub async fn register_home(&self) -> Home {
        let home = self.create_home();
        home.register(Some(&self.create_code())).await.unwrap();
        home
    }

    /// Returns a new home that has imported `code`.
    pub fn import_home(&self, code: &str) -> Home {
        let home = self.create_home();
        home.import_identity(code).unwrap();
        home
    }

    pub fn copy_home(&self, home: &Home) -> Home {
        let copy = tempfile::tempdir().unwrap();
        let database =
            rusqlite::Connection::open(selkie_client::find_database(home.directory.path()).unwrap().unwrap()).unwrap();
        database.execute("VACUUM INTO ?", [copy.path().join(BACKUP_FILE).to_str()]).unwrap();
        self.open_home(copy)
    }

    /// Ends the home's client, and starts another.
    pub fn restart_home(&self, Home { client, directory }: Home) -> Home {
        drop(client);
        self.open_home(directory)
    }

    fn open_home(&self, directory: TempDir) -> Home {
        let (dialer, clock) = (Arc::new(self.clone()), Arc::new(self.clone()));
        let environment = Environment::new(self.test.network.clone());
        let environment =
            Environment { dialer, clock, proofs: Arc::new(InlineProver(environment.proofs)), ..environment };
        Home { client: Client::open_with(Some(directory.path()), environment).unwrap(), directory }
    }

    pub fn cut_off_registry(&self) {
        let mut state = self.lock_state();
        state.cut_off_head = Some(state.registry.get_head(self.get_time()));
    }

    /// Ends the cut. If `commits_requests`, the requests in the leader's log take effect.
    pub fn heal_cut(&self, commits_requests: bool) {
        let state = &mut *self.lock_state();
        state.cut_off_head = None;
        for request in state.uncommitted.drain(..).filter(|_| commits_requests) {
            _ = state.registry.apply_request(self.get_time(), &request);
        }
    }

    /// Returns the registry's state of the identity in `home`.
    pub fn get_membership(&self, home: &Home) -> Membership {
        self.lock_state().registry.get_membership(&home.get_commitment().unwrap(), self.get_time())
    }

    async fn serve_connection(self, relay_id: RelayId, pipe: DuplexStream) -> Result<(), TransportError> {
        let (stream, _) = Endpoint::new(self.test.get_keys(relay_id).expose_seed()).accept(pipe).await?;
        let mut connection = Connection::new(stream, FrameLimits::PHONE);
        while let Some(wire::ClientFrame { request_id, body }) = connection.receive_frame().await? {
            match body.unwrap() {
                client_frame::Body::GetView(_) => {
                    let (time_ms, checkpoint) = (self.get_time().0, self.get_head().checkpoint);
                    let directory = self.lock_state().registry.directory.encoded().clone();
                    let view = wire::View { time_ms, checkpoint, directory, ..Default::default() };
                    let body = Some(proxy_frame::Body::View(view));
                    connection.sender().send_frame(&wire::ProxyFrame { request_id, body })?;
                }
                client_frame::Body::Keepalive(keepalive) => {
                    let body = Some(proxy_frame::Body::Keepalive(keepalive));
                    connection.sender().send_frame(&wire::ProxyFrame { request_id, body })?;
                }
                client_frame::Body::Forward(forward) => self.answer_forward(connection.sender(), request_id, &forward),
                _ => {}
            }
        }
        Ok(())
    }

    fn get_head(&self) -> wire::Tree {
        let mut state = self.lock_state();
        state.cut_off_head.clone().unwrap_or_else(|| state.registry.get_head(self.get_time()))
    }

    /// Computes the answer at once, and delivers it late.
    fn answer_forward(&self, sender: &FrameSender, request_id: u64, forward: &wire::Forward) {
        let (keys, kind, rng) = (self.test.get_keys(RelayId(forward.relay_id)), forward.kind(), &mut rand::rng());
        let mut delay = {
            let state = &mut *self.lock_state();
            TICK_INTERVAL + state.max_delay.mul_f64(state.rng.random::<f64>().powi(3))
        };
        let (body, mut sealer) = match kind {
            RequestKind::Tree => {
                let (_, sealer) = open_request::<wire::GetTree>(keys, kind, &forward.sealed, rng).unwrap();
                (reply::Body::Tree(self.get_head()), sealer)
            }
            RequestKind::Registry => {
                let (request, sealer) =
                    open_request::<wire::RegistryRequest>(keys, kind, &forward.sealed, rng).unwrap();
                let (request, state) = (request.body.unwrap(), &mut *self.lock_state());
                if let registry_request::Body::Withdraw(withdrawal) = &request {
                    state.withdrawn.push(withdrawal.commitment.clone());
                    delay += state.withdrawal_delay;
                }
                let result = if state.has_void_voucher(&self.test, &request) {
                    Err(Rejection::new(RejectionCode::BadVoucher, "the voucher's key is not listed"))
                } else if state.cut_off_head.is_some() {
                    state.uncommitted.push(request);
                    Err(Rejection::new(RejectionCode::NoQuorum, "the registry is cut off"))
                } else {
                    state.registry.apply_request(self.get_time(), &request)
                };
                let body = Some(result.unwrap_or_else(|rejection| registry_response::Body::Refusal(rejection.into())));
                (reply::Body::Registry(wire::RegistryResponse { body }), sealer)
            }
            _ => return,
        };
        let reply = wire::SealedReply { ciphertext: sealer.seal_reply(body), is_last: true, ..Default::default() };
        let (sender, body) = (sender.clone(), Some(proxy_frame::Body::Reply(reply)));
        tokio::spawn(async move {
            sleep(delay).await;
            _ = sender.send_frame(&wire::ProxyFrame { request_id, body });
        });
    }
}

impl Clock for Network {
    fn get_time(&self) -> Timestamp {
        START_TIME + self.start_instant.elapsed()
    }
}

impl Dialer for Network {
    fn dial(&self, relay_id: RelayId, _: &str) -> DialFuture {
        let (client_end, relay_end) = tokio::io::duplex(1 << 16);
        tokio::spawn(self.clone().serve_connection(relay_id, relay_end));
        Box::pin(async { Ok(Box::new(client_end) as BoxedStream) })
    }

    /// Connects without yielding, because the paused clock would run ahead of a real handshake.
    fn dial_issuer(&self, address: &str) -> DialFuture {
        let stream = std::net::TcpStream::connect(address).and_then(|stream| {
            stream.set_nonblocking(true)?;
            Ok(Box::new(tokio::net::TcpStream::from_std(stream)?) as BoxedStream)
        });
        Box::pin(std::future::ready(stream))
    }
}

pub struct Home {
    pub client: Client,
    pub directory: TempDir,
}

impl Home {
    pub fn execute_sql(&self, sql: &str) {
        rusqlite::Connection::open(selkie_client::find_database(self.directory.path()).unwrap().unwrap())
            .unwrap()
            .execute_batch(&format!("BEGIN IMMEDIATE; {sql}; UPDATE device SET key_digest = NULL; COMMIT"))
            .unwrap();
    }

    pub fn get_membership(&self) -> Membership {
        self.get_status().unwrap().membership
    }

    pub fn get_commitment(&self) -> Option<Bytes> {
        let (identity, _) = self.get_identity().ok()?;
        Some(Bytes::copy_from_slice(identity.secret.compute_commitment().as_bytes()))
    }

    /// Returns the commitment and leaf with which this home would send, once the tree confirms them.
    pub fn get_sending_leaf(&self) -> Option<(Bytes, u32)> {
        let can_send = self.get_membership() == Membership::Active;
        can_send.then(|| (self.get_commitment().unwrap(), self.get_identity().unwrap().1))
    }
}

impl Deref for Home {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}
