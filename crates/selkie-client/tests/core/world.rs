//! One phone, its relays, and the event loop between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selkie_client::{
    Action, Client, ClientCore, ConnectionId, Environment, Event, Identity, Invite, MessageUid, PreparedProof,
    ProofSource, Result, SendState, Store, TlsExporter,
};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{
    Envelope, Epoch, NetworkFile, RelayId, TagPrefix, Timestamp, UPLOAD_REPORT_BYTES, hash_parts, wire,
};
use selkie_rln::{IdentitySecret, Nullifier, PROOF_BYTES, Proof, PublicInputs, Witness};
use tempfile::TempDir;

use crate::chain::Chain;
use crate::channels::FixedClock;
use crate::cluster::Cluster;
use crate::relays::{Relays, Seen};
use crate::slow_link::{Link, PACKET_BYTES};

pub const CHANNEL: &str = "friends";
/// Between the phone and any proxy, in each direction.
pub const ONE_WAY_DELAY: Duration = Duration::from_millis(25);
pub const PROVING_TIME: Duration = Duration::from_millis(200);
pub const BACKUP_FILE: &str = "client.sqlite";
/// What its reservation adds to a message that was not prepared: one round trip to the proxy.
pub const RESERVATION_TIME: Duration = ONE_WAY_DELAY.saturating_mul(2);
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const COARSE_TIMER_RESOLUTION: Duration = Duration::from_secs(4);
pub const START_TIME: Timestamp = Timestamp(30_000_000 * 60_000);
/// Frames and timers that are closer together share one wake-up of the radio.
const WAKE_UP_LENGTH: Duration = Duration::from_secs(1);

/// Makes the proofs that the relays accept.
pub struct BlankProver;

impl ProofSource for BlankProver {
    fn prepare(&self, _: &Witness) -> Result<Box<dyn PreparedProof>> {
        Ok(Box::new(Self))
    }
}

impl PreparedProof for BlankProver {
    fn finish(self: Box<Self>, _: &PublicInputs) -> Proof {
        Proof::from_bytes(&[0; PROOF_BYTES]).unwrap()
    }
}

#[allow(clippy::large_enum_variant)]
enum Task {
    Phone(Event),
    Relay(ConnectionId, wire::ClientFrame),
    /// A relay's runtime sends these, so the cluster does not.
    UploadReport(ConnectionId),
    Tick,
}

/// What the phone has cost since the counters were reset.
#[derive(Debug, Default)]
pub struct Costs {
    pub frame_bytes: usize,
    pub wake_up_count: usize,
    pub proof_count: usize,
}

pub struct World {
    /// The network's time.
    pub time: Timestamp,
    pub core: ClientCore,
    pub relays: Relays,
    pub invite: Invite,
    pub secret: IdentitySecret,
    pub rng: StdRng,
    pub costs: Costs,
    /// Added to each frame that the phone receives.
    pub queue_delay: Duration,
    pub link: Link,
    pub proving_time: Duration,
    /// While set, the proxies report nothing, as if they were waiting for a lost packet.
    pub drops_upload_reports: bool,
    /// The `request_id` of the phone's latest message.
    pub last_publish_id: u64,
    pub clock_skew_ms: i64,
    /// How long each dial waits for a name server.
    pub lookup_duration_s: u64,
    pub environment: Environment,
    /// If set, the device sleeps from this long after each event. No timer of the phone expires then.
    pub wake_lock_duration: Option<Duration>,
    pub home: TempDir,
    tasks: BTreeMap<(Timestamp, u64), Task>,
    task_count: u64,
    last_wake_time: Timestamp,
    /// Of the last event that was no timeout.
    last_input_time: Timestamp,
}

impl World {
    /// A member of one channel, not yet connected, at the start of an epoch.
    pub fn new(relay_count: usize, seed: u64, clock_skew_ms: i64) -> Self {
        Self::with_edit(relay_count, seed, clock_skew_ms, |_| ())
    }

    /// The same, with the network file that `edit` leaves.
    pub fn with_edit(relay_count: usize, seed: u64, clock_skew_ms: i64, edit: impl FnOnce(&mut NetworkFile)) -> Self {
        Self::create(relay_count, seed, clock_skew_ms, edit, open_store)
    }

    fn create(
        relay_count: usize,
        seed: u64,
        clock_skew_ms: i64,
        edit: impl FnOnce(&mut NetworkFile),
        open_store: fn(&TempDir, &Environment) -> Store,
    ) -> Self {
        let test = Arc::new(TestNetwork::with_edit(relay_count, |file| {
            file.first_epoch = START_TIME.epoch().0 - 1;
            edit(file);
        }));
        let cluster = Cluster::start(test.clone(), START_TIME, &[]);
        let mut rng = StdRng::seed_from_u64(seed);
        let (identity, invite) = (Identity::generate(&mut rng), Invite::generate(&mut rng));
        let environment = Environment {
            proofs: Arc::new(BlankProver),
            region: Some("region-0".into()),
            ..Environment::new(test.network.clone())
        };
        let (home, now) = (tempfile::tempdir().unwrap(), Timestamp(START_TIME.0.strict_add_signed(clock_skew_ms)));
        let mut core =
            ClientCore::new(open_store(&home, &environment), environment.clone(), rng.random(), now).unwrap();
        let chain = Chain::new(identity.secret.compute_commitment().into(), START_TIME - Duration::from_secs(120));
        let secret = identity.secret.clone();
        core.adopt_identity(now, identity, 0).unwrap();
        core.join_channel(now, CHANNEL, &invite.clone().with_start_time(now)).unwrap();
        let (relays, tasks, costs) =
            (Relays::new(test, chain, cluster), BTreeMap::from([((START_TIME, 0), Task::Tick)]), Costs::default());
        Self {
            time: START_TIME,
            core,
            relays,
            invite,
            secret,
            rng,
            costs,
            queue_delay: Duration::ZERO,
            link: Link::default(),
            proving_time: PROVING_TIME,
            drops_upload_reports: false,
            last_publish_id: 0,
            clock_skew_ms,
            lookup_duration_s: 0,
            wake_lock_duration: None,
            last_input_time: START_TIME,
            environment,
            home,
            tasks,
            task_count: 0,
            last_wake_time: START_TIME,
        }
    }

    /// Like [`Self::new`], ten seconds later, with a proxy and a standby.
    pub fn connect(relay_count: usize, seed: u64) -> Self {
        Self::new(relay_count, seed, 0).run_until_caught_up()
    }

    /// Like [`Self::connect`], with a database that can have no copy.
    pub fn connect_in_memory(relay_count: usize, seed: u64) -> Self {
        let open_store =
            |_: &TempDir, environment: &Environment| Store::open_in_memory(&environment.network.id).unwrap();
        Self::create(relay_count, seed, 0, |_| (), open_store).run_until_caught_up()
    }

    fn run_until_caught_up(mut self) -> Self {
        self.run_for(Duration::from_secs(10));
        assert!(self.core.get_connectivity().is_caught_up);
        self
    }

    /// Suspends the phone, and skips `duration`. The relays then hold `messages`, as if they had run meanwhile.
    pub fn skip_offline_time(&mut self, duration: Duration, messages: &[wire::CertifiedEnvelope]) {
        self.core.suspend(self.get_phone_time());
        self.flush();
        self.time = self.time + duration;
        self.tasks = BTreeMap::from([((self.time, 0), Task::Tick)]);
        self.relays.cluster = Cluster::start(self.relays.test.clone(), self.time, messages);
    }

    /// Lets the relays' timers expire late while no message is published, which makes long tests several times as fast.
    pub fn use_coarse_timers(&mut self) {
        self.relays.cluster.idle_timer_resolution = COARSE_TIMER_RESOLUTION;
    }

    pub fn get_phone_time(&self) -> Timestamp {
        Timestamp(self.time.0.strict_add_signed(self.clock_skew_ms))
    }

    pub fn send(&mut self, text: &str) -> MessageUid {
        self.core.send(self.get_phone_time(), CHANNEL, text.as_bytes()).unwrap()
    }

    pub fn send_many(&mut self, message_count: usize) -> Vec<MessageUid> {
        (0..message_count).map(|index| self.send(&index.to_string())).collect()
    }

    /// Returns the epoch of each accepted message among `ids`.
    pub fn list_accepted(&self, ids: &[MessageUid]) -> Vec<Epoch> {
        let get_epoch = |&id| match self.core.get_send_state(id).unwrap() {
            SendState::Accepted { epoch } => Some(epoch),
            _ => None,
        };
        ids.iter().filter_map(get_epoch).collect()
    }

    pub fn get_remaining_quota(&self) -> u16 {
        self.core.get_quota(self.get_phone_time()).unwrap().remaining
    }

    /// Returns the reads that name the channel, without those that name only the devices' channel.
    pub fn list_channel_reads(&self) -> impl Iterator<Item = &Seen<wire::Read>> {
        let is_channel = |&(epoch, prefix): &(Epoch, TagPrefix)| prefix == self.invite.derive_tag(epoch).prefix();
        self.relays.reads.iter().filter(move |seen| seen.list_queries().iter().any(is_channel))
    }

    /// Returns the unread texts, sorted.
    pub fn take_texts(&mut self) -> Vec<String> {
        let messages = std::iter::from_fn(|| self.core.take_message(None).unwrap());
        let mut texts: Vec<_> = messages.map(|message| String::from_utf8(message.payload).unwrap()).collect();
        texts.sort();
        texts
    }

    /// Returns a certified message of another member.
    pub fn certify_text(&mut self, invite: &Invite, epoch: Epoch, text: &str) -> wire::CertifiedEnvelope {
        let payload = invite.encrypt(epoch, MessageUid(self.rng.random()), text.as_bytes()).unwrap();
        let nullifier = Nullifier::from_bytes(&[&self.rng.random::<[u8; 31]>()[..], &[1]].concat()).unwrap();
        self.relays.test.certify(Envelope::new(epoch, invite.derive_tag(epoch), payload, nullifier).unwrap()).to_wire()
    }

    /// Another member sends `text` to the channel now.
    pub fn publish_text(&mut self, text: &str) {
        let message = self.certify_text(&self.invite.clone(), self.time.epoch(), text);
        self.relays.store_message(message, true);
    }

    /// Another member sends `text` now, which no relay delivers until `other_side_envelope` is cleared.
    pub fn publish_on_other_side(&mut self, text: &str) {
        let message = self.certify_text(&self.invite.clone(), self.time.epoch(), text);
        self.relays.other_side_envelope.clone_from(&message.envelope);
        self.relays.store_message(message, false);
    }

    /// The phone's first choice: the proxy of the current epoch's subscription, or else the oldest.
    /// Whether any file of the home contains `text`.
    pub fn has_stored_text(&self, text: &str) -> bool {
        let mut contents =
            std::fs::read_dir(self.home.path()).unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
        contents.any(|content| content.windows(text.len()).any(|window| window == text.as_bytes()))
    }

    pub fn get_first_proxy(&self) -> RelayId {
        let subscribe = self.relays.subscribes.iter().rfind(|seen| seen.content.epoch == self.time.epoch().0);
        *self.relays.proxies.values().min_by_key(|&&proxy| subscribe.is_none_or(|seen| seen.proxy != proxy)).unwrap()
    }

    pub fn kill_relay(&mut self, relay_id: RelayId) {
        self.relays.dead.insert(relay_id);
        for (connection_id, _) in self.relays.proxies.clone().into_iter().filter(|&(_, proxy)| proxy == relay_id) {
            self.end_connection(connection_id);
        }
    }

    fn end_connection(&mut self, connection_id: ConnectionId) {
        if self.relays.proxies.contains_key(&connection_id) {
            self.relays.close_connection(connection_id);
            self.schedule(ONE_WAY_DELAY, Task::Phone(Event::Disconnected(connection_id)));
        }
    }

    /// Runs `sql` on the phone's database, behind its back.
    pub fn execute_sql(&self, sql: &str) {
        rusqlite::Connection::open(selkie_client::find_database(self.home.path()).unwrap().unwrap())
            .unwrap()
            .execute_batch(&format!("{sql}; UPDATE device SET key_digest = NULL"))
            .unwrap();
    }

    pub fn copy_home(&self) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        self.execute_sql(&format!("VACUUM INTO '{}'", copy.path().join(BACKUP_FILE).display()));
        copy
    }

    /// Exports the identity, and returns a new home that has imported it.
    pub fn import_into_new_home(&mut self) -> TempDir {
        // The runtime is never polled, so the clients use no network.
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (_guard, new_home) = (runtime.enter(), tempfile::tempdir().unwrap());
        let environment = Environment { clock: Arc::new(FixedClock(self.time)), ..self.environment.clone() };
        let [old, new] = [&self.home, &new_home].map(|home| Client::open_with(Some(home.path()), environment.clone()));
        new.unwrap().import_identity(&old.unwrap().export_identity().unwrap()).unwrap();
        self.core.reload(self.get_phone_time());
        new_home
    }

    /// Stops the phone and starts the one in `home`, which then holds the stopped one.
    pub fn swap_home(&mut self, home: &mut TempDir) {
        std::mem::swap(&mut self.home, home);
        self.restart_phone();
    }

    /// Kills the phone's process and starts another on its database. What it has sent still arrives.
    pub fn restart_phone(&mut self) {
        for (_, task) in self.tasks.extract_if(.., |_, task| !matches!(task, Task::Tick)) {
            if let Task::Relay(connection_id, frame) = task {
                self.relays.handle_frame(self.time, connection_id, frame);
            }
        }
        self.relays.proxies.clone().into_keys().for_each(|connection_id| self.relays.close_connection(connection_id));
        self.relays.output.clear();
        let now = self.get_phone_time();
        self.core = ClientCore::new(
            open_store(&self.home, &self.environment),
            self.environment.clone(),
            self.rng.random(),
            now,
        )
        .unwrap();
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(self.time + duration);
    }

    pub fn run_until(&mut self, end_time: Timestamp) {
        loop {
            self.flush();
            let deadline =
                self.core.get_deadline().map(|deadline| self.time + deadline.duration_since(self.get_phone_time()));
            let deadline = deadline.filter(|&deadline| !self.is_asleep(deadline));
            let task_time = self.tasks.first_key_value().unwrap().0.0;
            self.time = self.relays.run_until(deadline.unwrap_or(task_time).min(task_time).min(end_time));
            let task = match deadline {
                _ if !self.relays.output.is_empty() => continue,
                _ if self.time == task_time => self.tasks.pop_first().unwrap().1,
                Some(deadline) if self.time == deadline => Task::Phone(Event::Timeout),
                _ => return,
            };
            self.run_task(task);
        }
    }

    fn is_asleep(&self, time: Timestamp) -> bool {
        self.wake_lock_duration.is_some_and(|duration| time > self.last_input_time + duration)
    }

    /// Keeps the device awake for its `wake_lock_duration`, as a packet or an alarm does.
    pub fn wake_device(&mut self) {
        if self.is_asleep(self.time) {
            self.core.handle_event(self.get_phone_time(), Event::Woken);
        }
        self.last_input_time = self.time;
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::Phone(event) => {
                if !matches!(event, Event::Timeout) {
                    self.wake_device();
                }
                self.costs.wake_up_count += usize::from(self.time > self.last_wake_time + WAKE_UP_LENGTH);
                self.last_wake_time = self.time;
                self.core.handle_event(self.get_phone_time(), event);
            }
            Task::Relay(connection_id, frame) => self.relays.handle_frame(self.time, connection_id, frame),
            Task::UploadReport(_) if self.drops_upload_reports => {}
            Task::UploadReport(id) => {
                if self.relays.proxies.get(&id).is_some_and(|proxy| !self.relays.paused.contains(proxy)) {
                    let body = Some(wire::proxy_frame::Body::Keepalive(wire::Keepalive {}));
                    self.relays.output.push((id, Some(wire::ProxyFrame { request_id: 0, body })));
                }
            }
            Task::Tick => self.schedule(TICK_INTERVAL, Task::Tick),
        }
    }

    fn flush(&mut self) {
        while let Some(action) = self.core.poll_action() {
            self.run_action(action);
        }
        for (connection_id, frame) in std::mem::take(&mut self.relays.output) {
            let Some(frame) = frame else {
                self.end_connection(connection_id);
                continue;
            };
            self.costs.frame_bytes += frame.encoded_len();
            let delays = self.link.queue_frame(self.time, false, connection_id, frame.encoded_len());
            for delay in self.link.list_part_delays(delays.clone(), PACKET_BYTES) {
                self.schedule(delay, Task::Phone(Event::Progress(connection_id)));
            }
            self.schedule(delays.end + self.queue_delay, Task::Phone(Event::Frame(connection_id, frame)));
        }
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::Connect(id, relay) if self.relays.dead.contains(&relay.id) => {
                self.schedule(2 * ONE_WAY_DELAY, Task::Phone(Event::Disconnected(id)));
            }
            Action::Connect(_, relay) if self.relays.paused.contains(&relay.id) => {}
            Action::Connect(id, relay) => {
                self.relays.open_connection(id, relay.id);
                let exporter = TlsExporter(hash_parts("simulated exporter", &[&self.task_count.to_le_bytes()]));
                for delay_s in 1..=self.lookup_duration_s {
                    self.schedule(Duration::from_secs(delay_s), Task::Phone(Event::Resolving(id)));
                }
                self.schedule(
                    Duration::from_secs(self.lookup_duration_s) + 4 * self.link.one_way_delay,
                    Task::Phone(Event::Connected(id, exporter)),
                );
            }
            Action::Send(id, frame) => {
                if let Some(wire::client_frame::Body::Forward(forward)) = &frame.body
                    && forward.kind() == selkie_protocol::RequestKind::Publish
                {
                    self.last_publish_id = frame.request_id;
                }
                self.costs.frame_bytes += frame.encoded_len();
                let delays = self.link.queue_frame(self.time, true, id, frame.encoded_len());
                for delay in self.link.list_part_delays(delays.clone(), UPLOAD_REPORT_BYTES) {
                    self.schedule(delay, Task::UploadReport(id));
                }
                self.schedule(delays.end, Task::Relay(id, frame));
            }
            Action::Close(id) => self.relays.close_connection(id),
            Action::PrepareProof(id, witness) => {
                self.costs.proof_count += 1;
                self.schedule(self.proving_time, Task::Phone(Event::ProofPrepared(id, BlankProver.prepare(&witness))));
            }
        }
    }

    fn schedule(&mut self, delay: Duration, task: Task) {
        self.task_count += 1;
        self.tasks.insert((self.time + delay, self.task_count), task);
    }
}

fn open_store(home: &TempDir, environment: &Environment) -> Store {
    Store::open(home.path(), &environment.network.id).unwrap()
}
