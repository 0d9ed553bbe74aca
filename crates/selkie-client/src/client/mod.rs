//! The async API.

mod attachments;
mod channel_changes;
mod contacts;
mod deletion;
mod devices;
mod dialer;
mod driver;
mod gateway;
mod membership;
mod network_file;
mod opening;
mod outbox;
mod push;
mod received;
mod retry;
mod settings;
mod sleep;

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::RngExt;
use selkie_protocol::{Epoch, Timestamp};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use self::dialer::HomeDialer;
use self::network_file::NetworkFileWatcher;
pub use self::opening::HomeOptions;
pub use self::received::ClaimedMessage;
use crate::home::claims::Claims;
use crate::home::ownership::{Ownership, REQUEST_INTERVAL, Request};
use crate::send_options::TEXT_ID_COUNT;
use crate::{
    CatchUpResult, ClientCore, Connectivity, Environment, Error, Invite, MessageUid, Quota, RebuildReport, Result,
    SendState, Status, Store,
};

/// A phone: one identity, its channels, and a background task that sends and receives for them.
///
/// Clones share the task, which ends with the last of them. Any number of processes may open one home directory; one
/// of them holds the connections and works for all. The synchronous methods touch only the local database.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    /// `None` for a read-only copy of a home.
    _driver: Option<Arc<DriverGuard>>,
}

/// Ends the driver with the last client.
struct DriverGuard {
    shared: Arc<Shared>,
    _task: JoinSet<()>,
}

impl Drop for DriverGuard {
    fn drop(&mut self) {
        // The process may exit before the aborted task has closed the database.
        self.shared.suspend(&mut self.shared.lock_state());
    }
}

struct Shared {
    environment: Environment,
    /// `None` for a client in memory.
    ownership: Option<Ownership>,
    claims: Claims,
    state: Mutex<State>,
    /// Held during a wake-up, of which a core runs one at a time.
    push_turn: tokio::sync::Mutex<()>,
    wake: Notify,
    changes: watch::Sender<()>,
}

struct State {
    core: ClientCore,
    role: Role,
    /// Whether only a push's catch-up keeps the client from being suspended.
    is_resumed_for_push: bool,
    /// This core's, or for a follower the owner's.
    connectivity: Connectivity,
    lock_error: Option<Error>,
    dial_error: Option<Error>,
    is_driver_stopped: bool,
    /// `None` if the application has supplied the environment.
    network_file: Option<NetworkFileWatcher>,
    dialer: HomeDialer,
}

impl State {
    /// Returns why the driver has stopped.
    fn get_stop_error(&self) -> Error {
        self.core.store().check_path().err().unwrap_or(Error::DriverStopped)
    }

    fn resume(&mut self, now: Timestamp) {
        (self.role, self.is_resumed_for_push) = (self.role.max(Role::Follower), false);
        self.core.reload(now);
    }

    /// Returns the environment with the home's current network file and proxy. Call it before each dial.
    fn reload_environment(&mut self, now: Timestamp) -> Environment {
        let previous = self.core.environment().network.clone();
        let changed = self.network_file.as_mut().and_then(NetworkFileWatcher::poll_change);
        if let Some(network) = changed.filter(|network| network.id == previous.id) {
            self.core.replace_network_file(now, &previous, Arc::new(network));
        }
        // A failing store stops the core, which reports it.
        _ = self.reload_proxy(now);
        Environment { dialer: self.dialer.select_dialer(), ..self.core.environment().clone() }
    }

    /// Closes the connections if any process has changed the home's proxy.
    fn reload_proxy(&mut self, now: Timestamp) -> Result<()> {
        if self.dialer.replace_proxy(self.core.store().load_proxy()?) {
            self.core.handle_network_change(now);
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Suspended,
    /// Waits for the home directory's lock, while its owner does the work.
    Follower,
    Owner,
}

/// The locked [`State`]. A suspended client's database is open only as long as this, or as a push is being handled.
struct StateGuard<'a>(MutexGuard<'a, State>);

impl Deref for StateGuard<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        if self.role == Role::Suspended && !self.core.has_wakeup() {
            self.core.store_mut().close();
        }
    }
}

impl Shared {
    fn new(environment: Environment, store: Store, ownership: Option<Ownership>, claims: Claims) -> Result<Arc<Self>> {
        let (now, dialer) = (environment.clock.get_time(), HomeDialer::new(environment.dialer, store.load_proxy()?));
        let environment = Environment { dialer: Arc::new(dialer.clone()), ..environment };
        let mut core = ClientCore::new(store, environment.clone(), rand::rng().random(), now)?;
        core.suspend(now);
        let state = Mutex::new(State {
            core,
            role: Role::Follower,
            is_resumed_for_push: false,
            connectivity: Connectivity::default(),
            lock_error: None,
            dial_error: None,
            is_driver_stopped: false,
            network_file: None,
            dialer: dialer.clone(),
        });
        let shared = Arc::new(Self {
            environment,
            ownership,
            claims,
            state,
            push_turn: Default::default(),
            wake: Notify::new(),
            changes: watch::Sender::new(()),
        });
        dialer.set_client(&shared);
        Ok(shared)
    }

    fn lock_state(&self) -> StateGuard<'_> {
        // A panic rolls its transaction back, so the database stays usable.
        StateGuard(self.state.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Leaves the process without any lock on the home. The driver closes the sockets at its next step.
    fn suspend(&self, state: &mut State) {
        (state.role, state.connectivity, state.lock_error) = (Role::Suspended, Connectivity::default(), None);
        if !state.is_driver_stopped {
            state.core.suspend(self.get_time());
        }
        state.core.handle_closed_home();
        state.core.store_mut().close();
        self.claims.release_locks();
        if let Some(ownership) = &self.ownership {
            ownership.release();
        }
    }

    fn get_time(&self) -> Timestamp {
        self.environment.clock.get_time()
    }
}

impl Client {
    /// The network file as of the opening and the injected parts, for example to open a [`Session`](crate::Session). Its
    /// dialer follows [`Self::set_proxy`].
    pub fn environment(&self) -> &Environment {
        &self.shared.environment
    }

    /// Creates and joins a channel, and returns the invite for its other subscribers.
    pub fn create_channel(&self, name: &str) -> Result<Invite> {
        let date = self.read_store(|store| store.get_current_date(self.shared.get_time()))?;
        self.join_channel(name, &Invite::generate(&mut rand::rng()).with_date(date))?;
        self.get_invite(name)
    }

    /// Subscribes to a channel under a local `name`. It delivers every retained message since `invite` was made, or all
    /// of them if it has no date.
    pub fn join_channel(&self, name: &str, invite: &Invite) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.join_channel(now, name, invite))?;
        // Otherwise `get_status` could report a subscription before the driver has seen the channel.
        self.update_state(|state, _| state.connectivity.is_subscribed = false);
        Ok(())
    }

    /// Unsubscribes from a channel, and erases its secret and its messages from the home's files. Queued ones are not
    /// sent. A long history goes first, in several transactions, so an interrupted call can leave the channel with a part of it.
    pub fn leave_channel(&self, name: &str) -> Result<()> {
        self.run_deletion(
            |store, row_count| store.erase_chat_batch(&store.find_own_channel(name)?, row_count),
            || self.update_core(Request::Reload, |core, now| core.leave_channel(now, name)),
        )
    }

    /// Returns the names of the joined channels, in the order of joining.
    pub fn list_channels(&self) -> Result<Vec<String>> {
        Ok(self.read_store(Store::load_joined_channels)?.into_iter().map(|channel| channel.name).collect())
    }

    /// Fails with [`Error::UnknownChannel`] unless a channel or contact has this `name`. Every method that takes a
    /// `channel` accepts either.
    pub fn check_chat(&self, name: &str) -> Result<()> {
        self.read_store(|store| store.find_channel(name)).map(drop)
    }

    /// Returns the invite of a joined channel again, with its original time, or that of its latest rotation.
    pub fn get_invite(&self, name: &str) -> Result<Invite> {
        Ok(self.read_store(|store| store.find_own_channel(name))?.get_latest_invite().clone())
    }

    /// Prepares the proof and reserves the id of one message, so that it leaves at its `send`. Call it when the user starts
    /// to type. It lasts for two minutes, and only in this process. A message of 4 KiB or more still waits for a round trip to a proxy.
    pub fn prepare(&self) {
        self.update_core(Request::Prepare, ClientCore::prepare);
    }

    /// Like [`Self::prepare`], for a message to a channel or contact. The id is then reserved through a proxy that may carry
    /// that message, which saves some sends a round trip to the proxy.
    pub fn prepare_for(&self, channel: &str) -> Result<()> {
        let chat = self.read_store(|store| store.find_writable_chat(channel))?;
        self.update_core(Request::PrepareChat(*chat.expose_secret()), |core, now| core.prepare_chat(now, &chat))
    }

    /// Like [`Self::prepare_for`], for a channel that this phone need not have joined.
    pub fn prepare_to(&self, invite: &Invite) {
        self.update_core(Request::PrepareChat(*invite.expose_secret()), |core, now| core.prepare_to(now, invite));
    }

    /// Makes later calls to [`Self::prepare`] reserve no id. See [`Environment::uses_placeholders`].
    pub fn disable_placeholders(&self) {
        self.shared.lock_state().core.disable_placeholders();
    }

    /// Puts a message of up to 64 KiB into the durable outbox. Without quota it waits there for the next epoch.
    pub fn send(&self, channel: &str, payload: &[u8]) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.send(now, channel, payload))
    }

    /// Like [`Self::send`], but without quota it fails with [`Error::QuotaExhausted`] and queues nothing.
    pub fn try_send(&self, channel: &str, payload: &[u8]) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.try_send(now, channel, payload))
    }

    /// Like [`Self::send`], for a channel that this phone need not have joined. Any secret of a joined one stands for its latest.
    pub fn send_to(&self, invite: &Invite, payload: &[u8]) -> Result<MessageUid> {
        self.update_core(Request::Reload, |core, now| core.send_to(now, invite, payload))
    }

    /// Returns the state of a sent message.
    pub fn get_send_state(&self, id: MessageUid) -> Result<SendState> {
        self.read_store(|store| store.get_send_state(id))
    }

    /// Returns whether a message is pending because the network is overloaded: a relay has refused it, or it waits
    /// behind a refused one. The library keeps offering it, and it stays deferred until it is settled.
    pub fn is_deferred(&self, id: MessageUid) -> Result<bool> {
        self.read_store(|store| store.is_deferred(id))
    }

    /// Waits until a message is settled or [deferred](Self::is_deferred), in which case it is [`SendState::Pending`].
    pub async fn wait_until_answered(&self, id: MessageUid) -> Result<SendState> {
        self.wait_for(|state| {
            let (is_deferred, send_state) = (state.core.is_deferred(id)?, state.core.get_send_state(id)?);
            Ok((is_deferred || send_state != SendState::Pending).then_some(send_state))
        })
        .await
    }

    /// Waits until a message is no longer pending.
    pub async fn wait_until_settled(&self, id: MessageUid) -> Result<SendState> {
        self.wait_for(|state| Ok(Some(state.core.get_send_state(id)?).filter(|state| *state != SendState::Pending)))
            .await
    }

    /// Waits until no message that was queued before `id` is pending.
    pub async fn wait_for_earlier_messages(&self, id: MessageUid) -> Result<()> {
        self.wait_for(|state| Ok((state.core.store().count_earlier_pending(Some(id), Epoch(0))?.0 == 0).then_some(())))
            .await
    }

    /// Counts the pending messages that were queued before `end_id`, or all of them.
    pub fn count_pending(&self, end_id: Option<MessageUid>) -> Result<u64> {
        Ok(self.read_store(|store| store.count_earlier_pending(end_id, Epoch(0)))?.0)
    }

    /// Waits until each message that [`Self::count_pending`] counts is settled or needs the quota of a later epoch. The quota
    /// counts as used up only while the phone is connected, and so knows the network time. It also waits for the
    /// [due updates](Self::has_due_updates), and sends the copies for the member's other devices without waiting for a batch,
    /// and the tokens that the latest texts had no room for.
    pub async fn wait_until_flushed(&self, end_id: Option<MessageUid>) -> Result<()> {
        loop {
            self.wait_until_sent(end_id).await?;
            if self.read_store(|store| {
                store.has_due_follow_up(store.estimate_network_time(self.shared.get_time())?, false)
            })? {
                self.update_core(Request::Reload, ClientCore::flush_follow_ups)?;
                continue;
            }
            if !self.shared.lock_state().core.has_batched_copies(self.shared.get_time())? {
                // A new epoch can have released them since the wait has ended.
                return self.wait_until_sent(end_id).await;
            }
            self.update_store(Store::release_copies)?;
        }
    }

    /// Like [`Self::wait_until_flushed`], for what leaves in this epoch by itself.
    async fn wait_until_sent(&self, end_id: Option<MessageUid>) -> Result<()> {
        self.wait_for(|state| {
            let (store, quota) = (state.core.store(), state.core.get_quota(self.shared.get_time())?);
            // The ids are read first, so that a binding by another process between the two reads is seen as pending.
            let used_count = store.load_bindings(quota.epoch)?.len();
            let kept_count =
                if store.has_earlier_urgent(end_id)? || store.count_earlier_pending(end_id, quota.epoch)?.0 == 0 {
                    0
                } else {
                    TEXT_ID_COUNT
                };
            let has_free_id = used_count + kept_count < quota.limit.into();
            let (pending_count, bound_count) = store.count_earlier_pending(end_id, quota.epoch)?;
            // Without a connection, `quota` rests on a stored clock offset and registry state, which may be stale.
            let may_send_more = has_free_id || !state.connectivity.is_connected;
            let has_updates = state.core.has_due_messages(self.shared.get_time())?;
            Ok((if may_send_more { pending_count } else { bound_count } == 0 && !has_updates).then_some(()))
        })
        .await
    }

    /// Returns the number of [`SendState::Unconfirmed`] messages that are sent once this home is active again.
    pub fn count_held_messages(&self) -> Result<u64> {
        self.read_store(Store::count_held_messages)
    }

    /// Returns what is left of the current epoch's quota.
    pub fn get_quota(&self) -> Result<Quota> {
        self.shared.lock_state().core.get_quota(self.shared.get_time())
    }

    /// Returns a summary of the phone's state, without using the network.
    pub fn get_status(&self) -> Result<Status> {
        let state = self.shared.lock_state();
        if state.is_driver_stopped {
            return Err(state.get_stop_error());
        }
        let Connectivity { is_connected, is_subscribed, .. } = state.connectivity;
        Ok(Status { is_connected, is_subscribed, ..state.core.get_status(self.shared.get_time())? })
    }

    /// Returns why this process's latest dial has failed, for example for a lack of file descriptors or of a route. If it
    /// has succeeded but no relay admits the phone, returns the last refusal. The library keeps dialing.
    pub fn get_dial_error(&self) -> Option<Error> {
        let state = self.shared.lock_state();
        state.dial_error.clone().or_else(|| state.core.get_admission_refusal().cloned().map(Error::Refused))
    }

    /// Returns the limits on hosts, owners, providers and regions that the network cannot meet in this epoch, each with the
    /// promises that this weakens. Returns `None` until the phone has seen a checkpoint.
    pub fn list_shortfalls(&self) -> Option<Vec<selkie_protocol::Shortfall>> {
        self.shared.lock_state().core.list_shortfalls()
    }

    /// Returns the bytes of membership tree data that this process has received for its proofs.
    pub fn count_tree_bytes(&self) -> u64 {
        self.shared.lock_state().core.count_tree_bytes()
    }

    /// Returns a receiver that is notified whenever a message, a send state or the status may have changed.
    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.shared.changes.subscribe()
    }

    /// Waits until a proxy has admitted the phone.
    pub async fn wait_until_connected(&self) -> Result<()> {
        self.wait_for_connectivity(|state| state.connectivity.is_connected.then_some(())).await
    }

    /// Waits until every channel is subscribed and the stores were asked for the time offline. The messages of the last
    /// 90 s can follow a moment later. It sends no request of its own, so use it after an ordinary [`Self::resume`].
    pub async fn wait_until_resumed(&self) -> Result<()> {
        self.wait_for_connectivity(|state| state.connectivity.is_caught_up.then_some(())).await
    }

    /// Waits until every channel is subscribed, and the phone has every message that was accepted before the call. It keeps
    /// waiting while too few stores answer to tell. The result says whether enough have answered to rule out a
    /// lie, or that a period is lost, has expired or is unknown. Each call reads the open epochs from the stores, so do not poll with it.
    pub async fn wait_until_caught_up(&self) -> Result<CatchUpResult> {
        let result = self.wait_for_store_answers().await?;
        let core = &self.shared.lock_state().core;
        let (network, now) = (&core.environment().network, self.shared.get_time());
        Ok(core.store().record_unreadable_epochs(network, now)?.unwrap_or(result))
    }

    /// Has the home's owner catch up. The result never says that a period is unreadable, which only the database shows.
    async fn wait_for_store_answers(&self) -> Result<CatchUpResult> {
        self.update_state(|state, now| state.core.request_catch_up(now));
        let own_catch_up = self.wait_for_connectivity(|state| state.core.get_catch_up_result());
        let Some(ownership) = &self.shared.ownership else { return own_catch_up.await };
        tokio::select! {
            result = own_catch_up => result,
            result = ownership.wait_for_catch_up(|| self.shared.lock_state().role != Role::Owner) => result,
        }
    }

    /// Writes the keys, channels and messages to the file `path`, which must be outside any home. All processes may have
    /// the home open, and their writes wait. It replaces an existing file only once the copy is complete. The file has the
    /// home's [key](HomeOptions::key), if any.
    ///
    /// To restore the backup, copy it into a home as `client.sqlite`. The next opening imports and deletes that file.
    pub fn write_backup(&self, path: &Path) -> Result<()> {
        self.update_core(Request::Reload, |core, now| {
            // A client in memory can have a copy from now on.
            core.reload(now);
            core.store().write_backup(path)
        })
    }

    /// Returns the report of the last rebuild of a damaged database, until [`Self::dismiss_rebuild_report`].
    pub fn get_rebuild_report(&self) -> Result<Option<RebuildReport>> {
        self.read_store(Store::load_rebuild_report)
    }

    /// Deletes the result of [`Self::get_rebuild_report`]. Call it once the user was told.
    pub fn dismiss_rebuild_report(&self) -> Result<()> {
        self.read_store(Store::dismiss_rebuild_report)
    }

    /// Closes all connections and lets another process take over, until [`Self::resume`]. Sends still queue, and
    /// [`Self::receive`] and [`Self::claim_message`] wait.
    ///
    /// Meanwhile the client holds no lock between calls, and the application may copy or replace the home. At other times
    /// the process must not open the home's files, because closing one releases its locks.
    pub fn suspend(&self) {
        self.update_state(|state, _| self.shared.suspend(state));
    }

    /// Reconnects, sends what is queued and catches up.
    pub fn resume(&self) {
        self.update_state(State::resume);
        self.shared.changes.send_replace(());
    }

    /// Suspends the client for the duration of `body`, and blocks all other calls meanwhile, so that no transaction is
    /// open if `body` stops or ends the process. `body` must not use the client.
    pub fn run_suspended<T>(&self, body: impl FnOnce() -> T) -> T {
        self.update_state(|state, _| {
            let was_suspended = state.role == Role::Suspended;
            self.shared.suspend(state);
            let result = body();
            if !was_suspended {
                state.resume(self.shared.get_time());
            }
            result
        })
    }

    /// Reconnects at once. Call it when the device changes its network, instead of waiting for a timeout.
    pub fn handle_network_change(&self) {
        self.update_core(Request::NetworkChange, ClientCore::handle_network_change);
        self.update_state(|state, _| state.connectivity = state.core.get_connectivity());
    }

    fn reload_environment(&self) -> Environment {
        self.update_state(State::reload_environment)
    }

    fn read_store<T>(&self, read: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        read(self.shared.lock_state().core.store())
    }

    fn update_store<T>(&self, change: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        self.update_core(Request::Reload, |core, now| core.update_store(now, change))
    }

    /// Changes the core, and passes `request` to the owner if that is another process.
    fn update_core<T>(&self, request: Request, change: impl FnOnce(&mut ClientCore, Timestamp) -> T) -> T {
        self.update_state(|state, now| {
            let result = change(&mut state.core, now);
            // A displaced process has the role until its next step. An owner that starts after this check reads the change.
            if let Some(ownership) = &self.shared.ownership
                && !(state.role == Role::Owner && ownership.is_held())
            {
                ownership.send_request(request);
            }
            result
        })
    }

    fn update_state<T>(&self, change: impl FnOnce(&mut State, Timestamp) -> T) -> T {
        let result = change(&mut self.shared.lock_state(), self.shared.get_time());
        self.shared.wake.notify_one();
        result
    }

    async fn wait_for_connectivity<T>(&self, check: impl Fn(&State) -> Option<T>) -> Result<T> {
        self.update_core(Request::Connect, ClientCore::request_connection);
        loop {
            let wait = self.wait_for(|state| Ok(check(state)));
            match tokio::time::timeout(REQUEST_INTERVAL, wait).await {
                Ok(result) => return result,
                Err(_) if self.shared.lock_state().role == Role::Follower => {
                    self.update_core(Request::Connect, |_, _| ())
                }
                Err(_) => {}
            }
        }
    }

    /// Calls `check` after each change, until it has a result or none can come.
    async fn wait_for<T>(&self, check: impl Fn(&mut State) -> Result<Option<T>>) -> Result<T> {
        let (mut changes, mut checked_revision) = (self.watch_changes(), None);
        loop {
            {
                let mut state = self.shared.lock_state();
                if state.is_driver_stopped {
                    return check(&mut state)?.ok_or_else(|| state.get_stop_error());
                }
                let revision = Some(state.core.get_revision());
                // The suspension itself must not open the database again: the process may be frozen next.
                if std::mem::replace(&mut checked_revision, revision) != revision || state.role != Role::Suspended {
                    // This comes first, because another process may store the result between the two reads.
                    let progress = state.lock_error.clone().map_or_else(|| state.core.check_progress(), Err);
                    if let Some(value) = check(&mut state)? {
                        return Ok(value);
                    }
                    progress?;
                }
            }
            changes.changed().await.expect("the client holds the sender");
        }
    }
}
