//! The phone as a state machine without sockets, threads or clocks.
//!
//! # Failover
//!
//! - If a coordinator is unreachable, or 325 ms (4.5 s for 64 KiB) later than the path's round trips, the phone sends
//!   the same bytes to the next one, through another proxy.
//! - It avoids a silent or isolated proxy within about a second, because the other proxies alert it.
//! - If a proxy withholds replies, it prefers the others for 60 s, and replaces that proxy after 32 in a row.
//! - After `OVERLOADED`, four failed requests or 3 s in the outbox, a message joins the backlog. That sends one request
//!   every 0.4 to 5 s, and eight more after an acceptance, or two under overload.
//! - It replaces a failed fanout at once, and further ones within 0.1 to 4 s. It leaves slow fanouts and proxies in three
//!   bursts, and then in one every 10 s.
//! - Repeats of partly stored messages leave eight ids to new messages until the epoch's last seconds.

mod activity;
mod attachments;
mod catch_up;
mod channel_wait;
mod connections;
mod contacts;
mod context;
mod failover;
mod holds;
mod hubs;
mod membership;
mod online;
mod operations;
mod outbox;
mod preparation;
mod push;
mod push_sharing;
mod read_routes;
mod receive_state;
mod requests;
mod roots;
mod second_hops;
mod sender;
mod subscriber;
mod tag_read;
mod transfers;
mod upload_backoff;
mod view;
mod wakeup;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use selkie_protocol::{ADMISSION_LIMIT, Directory, Epoch, Network, Rejection, RelayInfo, Timestamp, hash_parts, wire};
use selkie_rln::Witness;

pub use self::activity::ActivityMode;
use self::activity::PollState;
use self::catch_up::RequestProgress;
use self::context::Context;
pub use self::membership::CallId;
use self::membership::RegistryCalls;
pub(crate) use self::membership::{Goal, Outcome};
use self::online::Online;
use self::receive_state::ReceiveState;
use self::roots::Roots;
use self::sender::{Announcements, reject_removed_member};
use self::wakeup::Wakeup;
pub use self::wakeup::WakeupState;
use crate::device_state::DeviceState;
use crate::redial::RedialPolicy;
use crate::store::{CacheKey, DeviceNumber, Member};
use crate::{Environment, Error, Membership, NetworkView, PreparedProof, Result, Store};

/// How long the core stays offline after its store or prover has failed.
const FAILURE_PAUSE: Duration = Duration::from_secs(2);
/// Subscriptions are released early enough to absorb a smaller correction of the clock.
const MAX_UNNOTICED_CORRECTION: Duration = Duration::from_secs(3);
/// The first pruning waits unless a message is due, so that it rarely delays a short-lived process.
const FIRST_PRUNE_DELAY: Duration = Duration::from_secs(30);
const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);
/// From the start of one batch of a deletion to the next. It exceeds the duration of a batch, so that calls get the lock.
const BATCH_INTERVAL: Duration = Duration::from_millis(250);

/// Names a connection in events and actions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A secret of one connection, from `selkie_transport::derive_exporter`. No other connection of the member may have the
/// same, in any copy of the process.
#[derive(Clone, Copy)]
pub struct TlsExporter(pub [u8; 32]);

/// Pairs an [`Action::PrepareProof`] with its [`Event::ProofPrepared`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProofId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestId(u64);

/// An input of [`ClientCore`].
#[allow(clippy::large_enum_variant)]
pub enum Event {
    /// The dial still waits for a name server. Report this every second.
    Resolving(ConnectionId),
    /// The handshake has succeeded.
    Connected(ConnectionId, TlsExporter),
    /// A frame has arrived.
    Frame(ConnectionId, wire::ProxyFrame),
    /// A part of a frame has arrived.
    Progress(ConnectionId),
    /// The connection has failed or ended.
    Disconnected(ConnectionId),
    /// The proof source has returned.
    ProofPrepared(ProofId, Result<Box<dyn PreparedProof>>),
    /// [`ClientCore::get_deadline`] has passed.
    Timeout,
    /// The phone's clock has jumped ahead, because the device slept or the clock was set. Report it before the others.
    Woken,
}

/// An output of [`ClientCore`].
#[allow(clippy::large_enum_variant)]
pub enum Action {
    /// Dial and authenticate the relay, then report [`Event::Connected`] or [`Event::Disconnected`].
    Connect(ConnectionId, Arc<RelayInfo>),
    /// Send the frame.
    Send(ConnectionId, wire::ClientFrame),
    /// End the connection or the attempt to open it. Later events about it are ignored.
    Close(ConnectionId),
    /// Call the environment's proof source, then report [`Event::ProofPrepared`]. An instant source needs no action.
    PrepareProof(ProofId, Witness),
}

/// How far the phone has come since it went online.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Connectivity {
    /// A proxy has admitted the phone.
    pub is_connected: bool,
    /// Fanouts serve every channel, too.
    pub is_subscribed: bool,
    /// And the stores were asked for every past epoch that is missing, and no [`ClientCore::request_catch_up`] is pending.
    pub is_caught_up: bool,
}

/// All logic of a phone. [`Client`](crate::Client) drives it on tokio; a simulator can drive it with virtual time.
///
/// After each call that takes `now`, the phone's own time, call [`Self::poll_action`] until it returns `None`, and then
/// arm a timer for [`Self::get_deadline`]. Equal inputs and seeds give equal outputs.
pub struct ClientCore {
    context: Context,
    /// The registered member and its part of the tree.
    member: Option<(Member, Roots)>,
    registry_calls: RegistryCalls,
    wakeup: Option<Wakeup>,
    /// Whether any process has a member connection for this home, and so keeps its network time.
    pub(crate) is_home_connected: bool,
    receive_state: ReceiveState,
    /// The newest one seen, for dialing.
    directory: Arc<Directory>,
    online: Option<Online>,
    connectivity: Connectivity,
    is_suspended: bool,
    poll_state: PollState,
    /// Whether the application has asked for a connection, although it may have no channel and no message.
    is_connection_requested: bool,
    /// The calls to `prepare` that the sender has not taken yet.
    announcements: Announcements,
    needs_reload: bool,
    needs_pass: bool,
    /// The last failure of the store or the prover, and when to try again.
    failure: Option<(Error, Timestamp)>,
    prune_time: Timestamp,
    has_checked_retention: bool,
    /// The verified epoch in which the home's own history retention was last applied.
    history_epoch: Option<Epoch>,
    /// Set while a long history is being deleted: when its next batch is due.
    batch_time: Option<Timestamp>,
}

/// Removes what the home has stored of the chain with `directory`, which the file of `network` overrides.
fn forget_chain(store: &Store, network: &Network, directory: &Directory) -> Result<()> {
    if directory.keys().roots().conflicts_with(network.keys.roots()) {
        store.forget_restore_times()?;
    }
    store.remove_cached(CacheKey::View)
}

impl ClientCore {
    /// Creates a phone that goes online as soon as it has an identity and something to do.
    pub fn new(store: Store, environment: Environment, seed: [u8; 32], now: Timestamp) -> Result<Self> {
        store.set_item_salt(hash_parts("selkie item salt v1", &[&seed]));
        // A full disk must not keep the home from opening. `load_state` tries again before anything is sent.
        _ = store.follow_copies(now);
        let genesis = &environment.network.genesis;
        let cached_view = store.load_cached::<wire::View>(CacheKey::View)?;
        let verified_view = cached_view.as_ref().and_then(|view| NetworkView::verify(&environment, view, genesis).ok());
        if let Some(view) = cached_view.filter(|_| verified_view.is_none())
            && let Ok(directory) = Directory::decode(&environment.network, view.directory)
        {
            forget_chain(&store, &environment.network, &directory)?;
        }
        let directory = verified_view.map_or_else(|| genesis.clone(), |view| view.directory);
        let context = Context {
            clock_offset: store.load_clock_offset()?,
            environment,
            store,
            rng: StdRng::from_seed(seed),
            now,
            actions: VecDeque::new(),
            deadline: None,
            mode: ActivityMode::default(),
            last_activity_time: now,
            last_send_time: Timestamp(0),
            overload_time: Timestamp(0),
            failover_budget: Default::default(),
            busy_period: Default::default(),
            transfer_busy_period: Default::default(),
            revision: 0,
            is_catch_up_requested: false,
            first_admission_slot: u16::from(seed[0]) % ADMISSION_LIMIT,
            preparation_goal: Default::default(),
            running_proof_count: 0,
            kept_placeholders: Vec::new(),
            last_id: 0,
        };
        Ok(Self {
            context,
            member: None,
            registry_calls: RegistryCalls::default(),
            wakeup: None,
            is_home_connected: false,
            receive_state: ReceiveState::default(),
            directory,
            online: None,
            connectivity: Connectivity::default(),
            is_suspended: false,
            poll_state: PollState::default(),
            is_connection_requested: false,
            announcements: Announcements::default(),
            needs_reload: true,
            needs_pass: true,
            failure: None,
            prune_time: now + FIRST_PRUNE_DELAY,
            has_checked_retention: false,
            history_epoch: None,
            batch_time: None,
        })
    }

    /// Takes one event. Several events before the next [`Self::poll_action`] share one commit.
    pub fn handle_event(&mut self, now: Timestamp, event: Event) {
        self.set_time(now);
        if matches!(event, Event::ProofPrepared(..)) {
            self.context.running_proof_count -= 1;
        }
        let Some(event) = self.registry_calls.handle_event(&mut self.context, event) else { return };
        let Some(event) = self.offer_to_wakeup(event) else { return };
        let Some((online, (_, roots))) = self.online.as_mut().zip(self.member.as_mut()) else { return };
        let clock_offset = self.context.clock_offset;
        let result = online.handle_event(&mut self.context, roots, event);
        // A corrected clock moves the epochs to subscribe to, and can move the channels' first epochs.
        if self.context.clock_offset.get_distance(clock_offset) > MAX_UNNOTICED_CORRECTION {
            online.subscriber.reset(&mut self.context, &mut online.requests, &mut self.receive_state);
            roots.handle_clock_correction(self.context.get_network_time());
        }
        self.needs_reload |= self.context.clock_offset != clock_offset;
        if let Err(error) = result {
            self.handle_failure(error);
        }
    }

    /// Returns the next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        while std::mem::take(&mut self.needs_pass) {
            self.context.deadline = None;
            self.run_registry_calls();
            if let Err(error) = self.run_pass() {
                self.handle_failure(error);
            }
            if let Some(wakeup) = &mut self.wakeup {
                wakeup.advance(&mut self.context, &mut self.directory);
            }
            let state = self.member.as_ref().filter(|_| !self.is_suspended).map(|(member, _)| member.state);
            if self.registry_calls.advance_poll(&mut self.context, state) {
                self.run_registry_calls();
            }
            if let Some((_, retry_time)) = self.failure {
                self.context.wake_at(retry_time);
            }
            let connectivity = self
                .online
                .as_ref()
                .map(|online| online.get_connectivity(&self.context, &self.receive_state))
                .unwrap_or_default();
            let has_changed = std::mem::replace(&mut self.connectivity, connectivity) != connectivity;
            self.context.revision += u64::from(has_changed);
            self.needs_pass |= self.context.mode == ActivityMode::Push && self.is_poll_finished();
        }
        self.context.actions.pop_front()
    }

    /// Returns when to report [`Event::Timeout`].
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.context.deadline
    }

    /// Returns until when the device may sleep. Unlike [`Self::get_deadline`], this leaves out the routine probes of a phone
    /// that has nothing to send or to catch up on.
    pub fn get_sleep_deadline(&self) -> Result<Option<Timestamp>> {
        let is_quiet = self.context.mode != ActivityMode::Push
            && self.connectivity.is_caught_up
            && self.context.store.count_sendable()? == 0
            && !self.context.store.has_transfer()?;
        let online = self.online.as_ref().filter(|online| is_quiet && online.requests.connections.is_settled());
        let plan_time = online.and_then(|online| online.subscriber.get_plan_time());
        let Some(plan_time) = plan_time.map(|time| self.context.clock_offset.to_local_time(time)) else {
            return Ok(self.context.deadline);
        };
        let item_send_time = self.find_item_send_time(Duration::ZERO)?.filter(|&time| time > self.context.now);
        Ok(Some(item_send_time.map_or(plan_time, |time| time.min(plan_time))))
    }

    /// Whether a call has changed the core since the last [`Self::poll_action`].
    pub(crate) fn needs_pass(&self) -> bool {
        self.needs_pass
    }

    /// Returns a number that grows whenever a message, a send state or the connectivity may have changed.
    pub fn get_revision(&self) -> u64 {
        self.context.revision
    }

    /// Returns the state of the connections as of the last [`Self::poll_action`].
    pub fn get_connectivity(&self) -> Connectivity {
        self.connectivity
    }

    /// Whether the core pauses after a failure of its store or prover.
    pub(crate) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Returns why the last relay has refused the phone, while none admits it.
    pub fn get_admission_refusal(&self) -> Option<&Rejection> {
        self.online.as_ref()?.requests.connections.get_admission_refusal()
    }

    /// Returns how the driver carries out an [`Action::Connect`] at a flooded relay.
    pub(crate) fn get_redial_policy(&self) -> RedialPolicy {
        let requests = self.online.as_ref().map(|online| &online.requests).or(self.registry_calls.requests.as_ref());
        requests.map_or(RedialPolicy::NONE, |requests| requests.connections.get_redial_policy(self.context.now))
    }

    /// Closes all connections until [`Self::resume`]. Messages can still be queued and read, and a call to the
    /// registry that the application has started connects again.
    pub fn suspend(&mut self, now: Timestamp) {
        self.set_time(now);
        self.is_suspended = true;
        self.registry_calls.restart(&mut self.context);
        self.go_offline();
    }

    /// Reconnects and catches up after [`Self::suspend`].
    pub fn resume(&mut self, now: Timestamp) {
        (self.is_suspended, self.poll_state) = (false, PollState::Working);
        self.reload(now);
    }

    /// Clears [`Connectivity::is_caught_up`] until the phone has every message accepted before `now`.
    ///
    /// A fanout's replay has no end marker, so this also reads the epochs that subscriptions serve.
    pub fn request_catch_up(&mut self, now: Timestamp) {
        self.set_time(now);
        (self.context.is_catch_up_requested, self.connectivity.is_caught_up) = (true, false);
        if let Some(online) = &mut self.online {
            online.catch_up.request_progress = RequestProgress::NotStarted;
        }
    }

    /// Replaces all connections, because the phone has another address now.
    pub fn handle_network_change(&mut self, now: Timestamp) {
        self.set_time(now);
        if let Some(online) = &mut self.online {
            online.close_connections(&mut self.context);
        }
        self.registry_calls.restart(&mut self.context);
        self.connectivity = Connectivity::default();
    }

    /// Takes `network` in place of `previous`, another file of the same network. If it has a later restore, or adds a
    /// relay that the phone's directory lacks, it is newer than that directory, whose relays may all have left.
    pub(crate) fn replace_network_file(&mut self, now: Timestamp, previous: &Network, network: Arc<Network>) {
        self.set_time(now);
        let is_known = |relay_id| previous.genesis.get_relay(relay_id).or(self.directory.get_relay(relay_id)).is_some();
        let has_new_relay = !network.genesis.relays().all(|relay| is_known(relay.id));
        let replicas = self.directory.replicas();
        if (network.get_revocation_time(&network.genesis), has_new_relay) > (replicas.revocation_time(), false)
            || replicas.roots().conflicts_with(network.keys.roots())
        {
            self.go_offline();
            self.registry_calls.restart(&mut self.context);
            let directory = std::mem::replace(&mut self.directory, network.genesis.clone());
            if let Err(error) = forget_chain(&self.context.store, &network, &directory) {
                self.handle_failure(error);
            }
        }
        self.context.environment.network = network;
    }

    /// Forgets what the core has read from the home, because the application was free to copy or restore its files.
    pub(crate) fn handle_closed_home(&mut self) {
        self.needs_reload = true;
        // A restored database can lack messages that the receive state counts as received.
        self.receive_state = ReceiveState::default();
    }

    /// Reads the store again, after another process has changed it.
    pub fn reload(&mut self, now: Timestamp) {
        self.set_time(now);
        self.needs_reload = true;
        self.context.revision += 1;
    }

    fn set_time(&mut self, now: Timestamp) {
        self.context.now = now;
        self.needs_pass = true;
        // The clock may have been set back.
        if let Some((_, retry_time)) = &mut self.failure {
            *retry_time = (now + FAILURE_PAUSE).min(*retry_time);
        }
    }

    /// They continue while the core is suspended or pauses after a failure.
    fn run_registry_calls(&mut self) {
        let is_sole_time_source = self.online.is_none() && !self.is_home_connected;
        if self.registry_calls.advance(&mut self.context, &mut self.directory, is_sole_time_source) {
            self.reload(self.context.now);
        }
    }

    fn run_pass(&mut self) -> Result<()> {
        if self.failure.as_ref().is_some_and(|&(_, retry_time)| self.context.now < retry_time) {
            return Ok(());
        }
        self.failure = None;
        if self.is_suspended {
            return Ok(());
        }
        if std::mem::take(&mut self.needs_reload) {
            self.load_state()?;
            self.check_push_records()?;
        }
        if self.advance_poll() {
            return Ok(());
        }
        let Some((member, roots)) = &mut self.member else { return Ok(()) };
        // Before their first view, the connections can have an older directory than a registry call has found.
        if let Some(view) = self.online.as_ref().and_then(|online| online.requests.view().merged()) {
            self.directory = view.directory.clone();
        }
        self.context.check_version(&self.directory)?;
        if self.online.is_none()
            && member.get_membership().can_send()
            && !roots.is_removed
            && (self.is_connection_requested
                || self.context.store.has_readable_channel()?
                || self.context.store.plan_library_message(self.context.get_network_time())?.is_some()
                || self.context.store.plan_application_message(self.context.get_network_time())?.is_some()
                || self.context.store.count_pending()? > 0
                || self.context.store.has_transfer()?)
        {
            self.online = Some(Online::new(&self.context, &member.identity.secret, self.directory.clone())?);
            self.context.last_activity_time = self.context.now;
        }
        if let Some(online) = &mut self.online {
            for destination in self.announcements.take_all() {
                online.sender.handle_prepare(self.context.now, destination);
            }
            online.advance(&mut self.context, roots, &mut self.receive_state)?;
        }
        if roots.is_removed && member.state == DeviceState::Active {
            // The stored state has changed, and the poll of the registry follows that.
            (self.needs_reload, self.needs_pass) = (true, true);
        }
        // Without an admission, which a slashed member loses at once, an attempt can get no answer.
        let has_attempt = self
            .online
            .as_ref()
            .is_some_and(|online| online.sender.has_attempt() && online.requests.connections.is_admitted());
        if (roots.is_removed || !member.get_membership().can_send()) && !has_attempt {
            self.stop_removed_member()?;
        }
        self.prune_store()
    }

    fn load_state(&mut self) -> Result<()> {
        self.store().follow_copies(self.context.now)?;
        self.context.clock_offset = self.context.store.load_clock_offset()?;
        self.context.preparation_goal.is_continuous =
            self.context.store.load_number(DeviceNumber::PreparesAdmissions)?;
        let stored = self.context.store.load_member()?.filter(|member| member.state != DeviceState::Unregistered);
        match (&mut self.member, stored) {
            (Some((member, roots)), Some(stored))
                if (&member.identity.secret, member.leaf_index) == (&stored.identity.secret, stored.leaf_index)
                    && !(roots.is_removed && stored.state == DeviceState::Active) =>
            {
                *member = stored
            }
            (_, stored) => {
                self.go_offline();
                let roots =
                    stored.as_ref().map(|member| Roots::new(&self.context, member, &self.directory)).transpose()?;
                self.member = stored.zip(roots);
            }
        }
        self.receive_state.is_stale = true;
        if let Some(online) = &mut self.online {
            online.push_sharing.handle_store_change();
            online.transfers.is_stale = true;
            online.sender.reload_messages(&mut self.context, &mut online.requests)?;
        }
        Ok(())
    }

    /// Goes offline, and settles the pending messages once the registry has said why they cannot be sent.
    fn stop_removed_member(&mut self) -> Result<()> {
        let was_online = self.online.is_some();
        self.go_offline();
        let settled_count = match self.context.store.load_registered_member()?.get_membership() {
            Membership::Active => 0,
            membership => {
                let can_return = membership == Membership::Unlisted;
                self.context.store.abandon_pending(&reject_removed_member(membership), can_return)?
            }
        };
        self.context.revision += u64::from(was_online || settled_count > 0);
        Ok(())
    }

    /// It needs a checkpoint's time, and sets a timer only between the batches of a long history.
    fn prune_store(&mut self) -> Result<()> {
        let Some(view) = self.online.as_ref().and_then(|online| online.requests.connections.get_view()) else {
            return Ok(());
        };
        if self.batch_time.is_some_and(|time| !self.context.is_due(time)) {
            return Ok(());
        }
        self.batch_time = None;
        let (store, retention) = (&self.context.store, self.context.environment.network.parameters().retention());
        let is_first_call = !std::mem::replace(&mut self.has_checked_retention, true);
        if self.context.now >= self.prune_time
            || is_first_call && store.has_prunable_message(view.checkpoint.time, retention)?
        {
            self.prune_time = self.context.now + PRUNE_INTERVAL;
            if store.prune_batch(view.checkpoint.time, retention, Store::MAX_BATCH_ROWS)? {
                self.prune_time = self.context.now;
                self.schedule_batch();
                return Ok(());
            }
            store.prune(view.checkpoint.time, retention)?;
        }
        // An idle phone fetches no checkpoint, but its subscriptions complete epochs.
        let verified_time = self.receive_state.verified_time();
        if self.history_epoch.replace(verified_time.epoch()) != Some(verified_time.epoch()) {
            let (network, now) = (&self.context.environment.network, self.context.now);
            if store.expire_batch(network, verified_time, now, Store::MAX_BATCH_ROWS)? {
                self.history_epoch = None;
                self.schedule_batch();
                return Ok(());
            }
            self.context.revision += u64::from(store.expire_history(network, verified_time, now)?);
        }
        Ok(())
    }

    fn schedule_batch(&mut self) {
        let time = *self.batch_time.insert(self.context.now + BATCH_INTERVAL);
        self.context.wake_at(time);
        self.context.revision += 1;
    }

    fn go_offline(&mut self) {
        if let Some(mut online) = self.online.take() {
            online.close_connections(&mut self.context);
            online.sender.keep_placeholders(&mut self.context);
        }
        if let Err(error) = self.receive_state.release_holds(&mut self.context) {
            tracing::warn!(%error, "held texts stay hidden until the next connection");
        }
        if let Some((_, roots)) = &mut self.member {
            roots.handle_offline();
        }
        self.connectivity = Connectivity::default();
    }

    /// Forgets everything that is not in the store, so that nothing unsaved counts as received.
    fn handle_failure(&mut self, error: Error) {
        tracing::warn!(%error, "the client pauses");
        self.go_offline();
        self.receive_state = ReceiveState::default();
        self.needs_reload = true;
        self.failure = Some((error, self.context.now + FAILURE_PAUSE));
        self.context.revision += 1;
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn clock_that_is_set_back_does_not_prolong_the_pause_after_a_failure() {
        let network = TestNetwork::new(5).network;
        let store = Store::open_in_memory(&network.id).unwrap();
        let mut core = ClientCore::new(store, Environment::new(network), [0; 32], Timestamp(3_600_000)).unwrap();
        core.handle_failure(Error::UnknownMessage);
        core.suspend(Timestamp(0));
        core.resume(Timestamp(0));
        while core.poll_action().is_some() {}
        assert_eq!(core.get_deadline(), Some(Timestamp(0) + FAILURE_PAUSE));
    }

    #[test]
    fn core_keeps_no_received_id_while_its_database_can_be_restored() {
        let test = TestNetwork::new(5);
        let store = Store::open_in_memory(&test.network.id).unwrap();
        let mut core = ClientCore::new(store, Environment::new(test.network), [0; 32], Timestamp(0)).unwrap();
        core.join_channel(Timestamp(0), "friends", &crate::Invite::from_bytes([1; 32])).unwrap();
        let channel = core.store().find_channel("friends").unwrap();
        let (epoch, id) = (channel.first_epoch, [2; selkie_protocol::MessageId::BYTES].into());
        core.store().insert_known_ids(&[(epoch, channel.id, id)], 1).unwrap();
        let has_message = |core: &mut ClientCore| {
            core.receive_state.reload(&core.context).unwrap();
            core.receive_state.has_message(epoch, channel.id, id)
        };
        assert!(has_message(&mut core));
        core.handle_closed_home();
        core.store().delete_known_ids(epoch, channel.id).unwrap();
        assert!(!has_message(&mut core));
    }

    #[test]
    fn network_file_replaces_the_directory_only_if_it_adds_an_unknown_relay() {
        let [small, medium, large] = [5, 6, 7].map(|relay_count| TestNetwork::new(relay_count).network);
        for (previous, installed, expected) in
            [(&medium, &small, &medium), (&large, &large, &medium), (&small, &large, &large)]
        {
            let store = Store::open_in_memory(&medium.id).unwrap();
            let mut core = ClientCore::new(store, Environment::new(medium.clone()), [0; 32], Timestamp(0)).unwrap();
            core.replace_network_file(Timestamp(0), previous, installed.clone());
            assert_eq!(core.directory.hash(), expected.genesis.hash());
        }
    }
}
