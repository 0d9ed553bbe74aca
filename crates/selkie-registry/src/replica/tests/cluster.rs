//! Replicas in one process, on tokio's paused clock, with links that delay and lose frames and disks that fail.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::registry_message::Body::{BulkReplication, Replication};
use selkie_protocol::wire::{self, chain_message, peer_frame, registry_message, registry_request, registry_response};
use selkie_protocol::{
    Checkpoint, Directory, Network, Rejection, RejectionCode, RelayId, RelayKeys, RetryClass, Timestamp, hash_bytes,
};
use selkie_rln::{BUCKET_LEAF_COUNT, Bucket, TreeNode, UpperPath};
use selkie_storage::{MemoryDisk, Storage};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::replica::encoding::{decode_message, encode_message};
use crate::replica::messages;
use crate::replica::node::Node;
use crate::testing::{START_EPOCH, TestMember, make_network_with_replicas, make_request};
use crate::{Replica, ReplicaConfig, sign_command};

/// Half of the longest round trip between two regions.
pub const LINK_DELAY: Duration = Duration::from_millis(155);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// As in the relay, which then tries another replica.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);

type Response = Result<registry_response::Body, Rejection>;
type MessageEditor = Arc<dyn Fn(&Bytes) -> Bytes + Send + Sync>;

struct Relay {
    keys: RelayKeys,
    disk: Arc<MemoryDisk>,
    backup_disk: Arc<MemoryDisk>,
    replica: Option<Arc<Replica>>,
    clock_skew: Duration,
    /// Until the relay has held a checkpoint.
    is_first_start: bool,
}

struct State {
    relays: Vec<Relay>,
    /// These relays reach each other and none of the rest.
    isolated: BTreeSet<usize>,
    /// The sender and the receiver of each direction that drops its frames.
    cut_links: BTreeSet<(usize, usize)>,
    /// The same for confirmations.
    muted_links: BTreeSet<(usize, usize)>,
    link_delay: Duration,
    link_bytes_per_second: Option<u32>,
    /// When each link, from one relay to another, has sent its last frame.
    link_idle_times: HashMap<(RelayId, RelayId), Instant>,
    disk_budget_bytes: u64,
    /// By sender.
    editors: HashMap<RelayId, MessageEditor>,
    clock_offset: Duration,
    bulk_load_file: Option<PathBuf>,
    /// The one chain that all replicas have published.
    chain: BTreeMap<u64, Checkpoint>,
    directory: Arc<Directory>,
    calls: HashMap<u64, oneshot::Sender<Response>>,
}

/// Relays are named by index. The first ones are the replicas of the network file.
#[derive(Clone)]
pub struct Cluster {
    pub network: Arc<Network>,
    pub operator_keys: RelayKeys,
    start_time: Instant,
    state: Arc<Mutex<State>>,
    frames: mpsc::UnboundedSender<(Instant, RelayId, RelayId, wire::PeerFrame)>,
}

impl Cluster {
    /// Starts nine relays, and waits until all replicas run.
    pub async fn start() -> Self {
        Self::start_with_replicas(5).await
    }

    /// Like [`Self::start`], with `replica_count` replicas instead of five.
    pub async fn start_with_replicas(replica_count: usize) -> Self {
        let cluster = Self::with_replicas(replica_count, None);
        (0..9).for_each(|index| cluster.start_relay(index));
        cluster.wait_until_running(0..replica_count).await;
        cluster
    }

    /// Creates nine stopped relays.
    pub fn new(bulk_load_file: Option<PathBuf>) -> Self {
        Self::with_replicas(5, bulk_load_file)
    }

    fn with_replicas(replica_count: usize, bulk_load_file: Option<PathBuf>) -> Self {
        crate::exit_on_task_panic();
        let TestNetwork { network, relay_keys, operator_keys, .. } = make_network_with_replicas(9, replica_count);
        let make_relay = |keys| Relay {
            keys,
            disk: Arc::default(),
            backup_disk: Arc::default(),
            replica: None,
            clock_skew: Duration::ZERO,
            is_first_start: true,
        };
        let state = State {
            relays: relay_keys.into_iter().map(make_relay).collect(),
            isolated: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            muted_links: BTreeSet::new(),
            link_delay: LINK_DELAY,
            link_bytes_per_second: None,
            link_idle_times: HashMap::new(),
            disk_budget_bytes: u64::MAX,
            editors: HashMap::new(),
            clock_offset: Duration::ZERO,
            bulk_load_file,
            chain: BTreeMap::new(),
            directory: network.genesis.clone(),
            calls: HashMap::new(),
        };
        let (frames, mut receiver) = mpsc::unbounded_channel();
        let cluster =
            Self { network, operator_keys, start_time: Instant::now(), state: Arc::new(Mutex::new(state)), frames };
        let (courier, confirmer) = (cluster.clone(), cluster.clone());
        tokio::spawn(async move {
            while let Some((arrival_time, from, to, frame)) = receiver.recv().await {
                sleep_until(arrival_time).await;
                courier.deliver_frame(from, to, frame);
            }
        });
        tokio::spawn(async move {
            loop {
                confirmer.send_confirmations();
                sleep(CONFIRMATION_INTERVAL).await;
            }
        });
        cluster
    }

    pub fn start_relay(&self, index: usize) {
        let (keys, disk) = self.with_relay(index, |relay| (Arc::new(relay.keys.clone()), relay.disk.clone()));
        let (own_id, cluster) = (keys.relay_id(), self.clone());
        let storage = Storage::new(disk.clone()).unwrap().with_budget(self.state.lock().disk_budget_bytes);
        let backup_disk = self.get_backup_disk(index);
        let config = ReplicaConfig {
            open_backup: Some(Arc::new(move || Storage::new(backup_disk.clone()).map_err(std::io::Error::other))),
            is_first_start: self.with_relay(index, |relay| relay.is_first_start),
            network: self.network.clone(),
            keys,
            storage,
            clock: Arc::new(move || cluster.get_time() + cluster.with_relay(index, |relay| relay.clock_skew)),
            bulk_load_file: self.state.lock().bulk_load_file.clone(),
        };
        let cluster = self.clone();
        let send_frame = move |to, frame| {
            // Killing a relay replaces its disk, and from then on the old process must not be heard.
            if cluster.with_relay(index, |relay| Arc::ptr_eq(&relay.disk, &disk)) {
                cluster.send_frame(own_id, to, frame);
            }
        };
        let replica = Arc::new(Replica::start(config, Arc::new(send_frame)));
        self.with_relay(index, |relay| relay.replica = Some(replica));
        self.send_confirmations();
    }

    /// Sets the file of the relays that start from now on.
    pub fn set_bulk_load_file(&self, path: Option<PathBuf>) {
        self.state.lock().bulk_load_file = path;
    }

    /// Cuts the relay's power.
    pub fn kill_relay(&self, index: usize) {
        self.replace_disk(index, self.copy_disk(index));
    }

    /// Stops the relay, and gives it another disk.
    pub fn replace_disk(&self, index: usize, disk: MemoryDisk) {
        drop(self.with_relay(index, |relay| {
            relay.disk = Arc::new(disk);
            relay.replica.take()
        }));
    }

    /// Returns what a power cut would leave of the relay's disk.
    pub fn copy_disk(&self, index: usize) -> MemoryDisk {
        let disk = MemoryDisk::clone(&self.get_disk(index));
        disk.lose_power(7);
        disk
    }

    pub fn get_disk(&self, index: usize) -> Arc<MemoryDisk> {
        self.with_relay(index, |relay| relay.disk.clone())
    }

    pub fn get_backup_disk(&self, index: usize) -> Arc<MemoryDisk> {
        self.with_relay(index, |relay| relay.backup_disk.clone())
    }

    pub fn get_keys(&self, index: usize) -> RelayKeys {
        self.with_relay(index, |relay| relay.keys.clone())
    }

    /// Sets the keys with which the relay starts next.
    pub fn set_keys(&self, index: usize, keys: RelayKeys) {
        self.with_relay(index, |relay| relay.keys = keys);
    }

    pub fn get_replica(&self, index: usize) -> Option<Arc<Replica>> {
        self.with_relay(index, |relay| relay.replica.clone())
    }

    pub fn get_node(&self, index: usize) -> Arc<Node> {
        self.get_replica(index).unwrap().node.get().unwrap().clone()
    }

    /// Applies `edit` to each replication message of the relay as it arrives.
    pub fn edit_messages(&self, index: usize, edit: impl Fn(&mut messages::Message) + Send + Sync + 'static) {
        self.edit_encoded_messages(index, move |encoded| {
            let mut message = decode_message(encoded).unwrap().unwrap();
            edit(&mut message);
            encode_message(&message)
        });
    }

    /// Like [`Self::edit_messages`], on their wire form.
    pub fn edit_encoded_messages(&self, index: usize, edit: impl Fn(&Bytes) -> Bytes + Send + Sync + 'static) {
        let relay_id = self.get_keys(index).relay_id();
        self.state.lock().editors.insert(relay_id, Arc::new(edit));
    }

    /// Replaces the partition. An empty `indices` heals it.
    pub fn isolate_relays(&self, indices: impl IntoIterator<Item = usize>) {
        self.state.lock().isolated = indices.into_iter().collect();
    }

    /// Cuts the links between the two groups, and leaves all others.
    pub fn cut_links(&self, first_indices: &[usize], second_indices: &[usize]) {
        let links = first_indices.iter().flat_map(|&first| second_indices.iter().map(move |&second| (first, second)));
        self.state.lock().cut_links.extend(links.flat_map(|(first, second)| [(first, second), (second, first)]));
    }

    /// Drops the frames from the relay `from` to the relay `to`.
    pub fn cut_direction(&self, from: usize, to: usize) {
        self.state.lock().cut_links.insert((from, to));
    }

    /// Drops the confirmations of the relay `from` to the replica `to`.
    pub fn mute_confirmations(&self, from: usize, to: usize) {
        self.state.lock().muted_links.insert((from, to));
    }

    /// Sets the one-way delay of the frames that are sent from now on.
    pub fn set_link_delay(&self, delay: Duration) {
        self.state.lock().link_delay = delay;
    }

    /// Limits each direction of each link from now on.
    pub fn set_link_rate(&self, bytes_per_second: u32) {
        self.state.lock().link_bytes_per_second = Some(bytes_per_second);
    }

    /// Sets the budget of the relays that start from now on.
    pub fn set_disk_budget(&self, budget_bytes: u64) {
        self.state.lock().disk_budget_bytes = budget_bytes;
    }

    pub fn skew_clock(&self, index: usize, skew: Duration) {
        self.with_relay(index, |relay| relay.clock_skew = skew);
    }

    /// Moves the network time forward, without running any timer.
    pub fn advance_clock(&self, duration: Duration) {
        self.state.lock().clock_offset += duration;
    }

    pub fn get_time(&self) -> Timestamp {
        START_EPOCH.start_time() + self.start_time.elapsed() + self.state.lock().clock_offset
    }

    /// Returns every published checkpoint, and checks that none is missing.
    pub fn get_chain(&self) -> Vec<Checkpoint> {
        let chain: Vec<_> = self.state.lock().chain.values().cloned().collect();
        let mut previous_hash = self.network.id.0;
        for checkpoint in &chain {
            assert_eq!(checkpoint.previous_hash, previous_hash, "the chain breaks at height {}", checkpoint.height);
            previous_hash = checkpoint.hash;
        }
        chain
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.state.lock().directory.clone()
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.get_replica(index).is_some_and(|replica| replica.node.get().is_some_and(|node| node.get_raft().is_some()))
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition() {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the replicas run and hold a signed checkpoint.
    pub async fn wait_until_running(&self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            let has_head = || self.get_replica(index).unwrap().node.get().unwrap().get_signed_height() > 0;
            self.wait_until(&format!("replica {index} runs"), || self.is_running(index) && has_head()).await;
        }
    }

    /// Returns the leader, and then the other replicas of the network file.
    pub async fn find_leader(&self) -> (usize, Vec<usize>) {
        let list_leaders = || {
            Vec::from_iter((0..9).filter(|&index| self.get_replica(index).is_some_and(|replica| replica.is_leader())))
        };
        self.wait_until("there is one leader", || list_leaders().len() == 1).await;
        let leader = list_leaders()[0];
        (leader, (0..self.network.genesis.replicas().keys().len()).filter(|&index| index != leader).collect())
    }

    /// Makes one call, from the replica's own relay.
    pub async fn call_replica(&self, index: usize, request: &wire::RegistryRequest) -> Response {
        let (call_id, (sender, receiver)) = (rand::random(), oneshot::channel());
        self.state.lock().calls.insert(call_id, sender);
        let body = Some(registry_message::Body::Call(wire::RegistryCall { call_id, request: Some(request.clone()) }));
        let replica = self.get_replica(index).ok_or(Rejection::new(RejectionCode::Unreachable, "the relay is down"))?;
        replica.handle_message(replica.host.id, wire::RegistryMessage { body });
        drop(replica);
        let response = timeout(FAILOVER_TIMEOUT, receiver).await;
        response.map_or(Err(Rejection::new(RejectionCode::Timeout, "no answer")), Result::unwrap)
    }

    /// Calls the relays in turn until one gives a final answer.
    pub async fn call_registry(&self, request: &wire::RegistryRequest) -> Response {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        for index in (0..9).cycle() {
            match self.call_replica(index, request).await {
                Err(rejection) if rejection.code.retry_class() == RetryClass::Same => {
                    assert!(Instant::now() < deadline, "the registry gave no final answer: {rejection}");
                }
                response => return response,
            }
            sleep(POLL_INTERVAL).await;
        }
        unreachable!("the cycle is endless")
    }

    /// Registers the member, and checks its path against the signed root as a phone would.
    pub async fn register_member(&self, member: &TestMember) {
        let Ok(registry_response::Body::Registered(registered)) =
            self.call_registry(&member.make_registration(&self.network)).await
        else {
            panic!("the registration was refused");
        };
        let checkpoint = self.get_directory().verify_checkpoint(&registered.checkpoint.unwrap()).unwrap();
        let leaves: Vec<_> = registered.leaves.chunks(32).map(|leaf| TreeNode::from_bytes(leaf).unwrap()).collect();
        let upper_path = UpperPath::from_bytes(&registered.upper_path).unwrap();
        let bucket = Bucket::from_leaves(&leaves).unwrap();
        let path = bucket.join_path(registered.leaf_index % BUCKET_LEAF_COUNT, &upper_path, checkpoint.root).unwrap();
        assert_eq!(path.compute_root(member.get_commitment()), checkpoint.root);
    }

    /// Sends a withdrawal or a slashing.
    pub async fn get_member_status(&self, request: &wire::RegistryRequest) -> wire::MemberStatus {
        match self.call_registry(request).await.unwrap() {
            registry_response::Body::MemberStatus(status) => status,
            _ => panic!("expected a member status"),
        }
    }

    pub async fn get_status(&self, index: usize) -> wire::RegistryStatus {
        match self
            .call_replica(index, &make_request(registry_request::Body::GetStatus(wire::GetStatus {})))
            .await
            .unwrap()
        {
            registry_response::Body::Status(status) => status,
            _ => panic!("expected the registry's status"),
        }
    }

    pub async fn run_command(&self, sequence: u64, action: Action) -> Result<(), Rejection> {
        self.call_registry(&sign_command(&self.network, &self.operator_keys, sequence, action)).await.map(drop)
    }

    /// Waits until each of the replicas has exactly `member_count` members.
    pub async fn expect_member_count(&self, indices: impl IntoIterator<Item = usize>, member_count: u64) {
        for index in indices {
            let has_count = || self.get_replica(index).unwrap().get_member_count() == Some(member_count);
            self.wait_until(&format!("replica {index} has {member_count} members"), has_count).await;
        }
    }

    fn with_relay<T>(&self, index: usize, access: impl FnOnce(&mut Relay) -> T) -> T {
        access(&mut self.state.lock().relays[index])
    }

    fn send_frame(&self, from: RelayId, to: RelayId, frame: wire::PeerFrame) {
        if let Some(peer_frame::Body::Chain(message)) = frame.body {
            return self.handle_chain_message(message.body.unwrap());
        }
        let mut state = self.state.lock();
        let delay = state.link_delay;
        let Some(rate) = state.link_bytes_per_second else {
            return drop(self.frames.send((Instant::now() + delay, from, to, frame)));
        };
        let idle_time = state.link_idle_times.entry((from, to)).or_insert_with(Instant::now);
        // Timers have a resolution of 1 ms, which must keep the frames in order.
        let transmission_ms = (frame.encoded_len() as u64 * 1000).div_ceil(rate.into());
        *idle_time = Instant::now().max(*idle_time) + Duration::from_millis(transmission_ms);
        let (cluster, arrival_time) = (self.clone(), *idle_time + delay);
        tokio::spawn(async move {
            sleep_until(arrival_time).await;
            cluster.deliver_frame(from, to, frame);
        });
    }

    fn deliver_frame(&self, from: RelayId, to: RelayId, frame: wire::PeerFrame) {
        let state = self.state.lock();
        let [from_index, to_index] =
            [from, to].map(|id| state.relays.iter().position(|relay| relay.keys.relay_id() == id).unwrap());
        let is_connected = state.isolated.contains(&from_index) == state.isolated.contains(&to_index)
            && !state.cut_links.contains(&(from_index, to_index));
        let replica = state.relays[to_index].replica.clone().filter(|_| is_connected);
        let editor = state.editors.get(&from).cloned();
        drop(state);
        if let (Some(replica), Some(peer_frame::Body::Registry(mut message))) = (replica, frame.body) {
            if let (Some(edit), Some(Replication(encoded) | BulkReplication(encoded))) = (editor, &mut message.body) {
                *encoded = edit(encoded);
            }
            replica.handle_message(from, message);
        }
    }

    fn handle_chain_message(&self, message: chain_message::Body) {
        let mut state = self.state.lock();
        match message {
            chain_message::Body::Update(update) => {
                let signed = update.checkpoint.unwrap();
                let height = wire::Checkpoint::decode(signed.checkpoint.clone()).unwrap().height;
                if !update.directory.is_empty() && !state.chain.contains_key(&height) {
                    state.directory = Arc::new(Directory::decode(&self.network, update.directory).unwrap());
                }
                let checkpoint = state.directory.verify_checkpoint(&signed).unwrap();
                assert_eq!(checkpoint.delta_hash, hash_bytes(&update.delta));
                // A second checkpoint at one height is kept under another key, where `get_chain` finds it.
                let is_fork = state.chain.get(&height).is_some_and(|known| known.hash != checkpoint.hash);
                state.chain.insert(if is_fork { u64::MAX } else { height }, checkpoint);
            }
            chain_message::Body::Reply(wire::RegistryReply { call_id, response }) => {
                let response = match response.unwrap().body.unwrap() {
                    registry_response::Body::Refusal(refusal) => Err(refusal.into()),
                    body => Ok(body),
                };
                state.calls.remove(&call_id).unwrap().send(response).ok();
            }
            _ => {}
        }
    }

    /// Each running relay on the main side has the whole chain, as if its peers had passed it on at once.
    fn send_confirmations(&self) {
        let mut state = self.state.lock();
        let (height, directory) = (state.chain.len() as u64, state.directory.clone());
        state.relays.iter_mut().for_each(|relay| relay.is_first_start &= height == 0);
        let relays = state.relays.iter().enumerate().filter(|(index, _)| !state.isolated.contains(index));
        let replicas: Vec<_> = relays.filter_map(|(index, relay)| Some((index, relay.replica.clone()?))).collect();
        let muted_links = state.muted_links.clone();
        drop(state);
        for (index, replica) in &replicas {
            let send_body = |from, body| replica.handle_message(from, wire::RegistryMessage { body: Some(body) });
            if replica.host.directory.borrow().hash() != directory.hash() {
                send_body(replica.host.id, registry_message::Body::Directory(directory.encoded().clone()));
            }
            for (_, other) in replicas.iter().filter(|(other_index, _)| !muted_links.contains(&(*other_index, *index)))
            {
                send_body(other.host.id, registry_message::Body::ConfirmedHeight(height));
            }
        }
    }
}
