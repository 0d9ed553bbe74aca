//! The task that connects the core to sockets, threads and timers.

use std::collections::HashMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Pass, RelayInfo, Timestamp, wire};
use selkie_transport::{FrameSender, wait_for_lookup};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, timeout};

use super::sleep::{ClockReading, ClockStep};
use super::{Role, Shared, State};
use crate::home::ownership::{REQUEST_INTERVAL, Request, RequestReceiver};
use crate::proof::prepare_proof;
use crate::redial::{RedialBudget, RedialPolicy};
use crate::{Action, ConnectionId, Connectivity, Environment, Error, Event, Invite, Result};

/// How often a process that is not the owner looks at the database and the lock.
const FOLLOWER_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOOKUP_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// An abandoned dial that has lasted this long has timed out, and was not just overtaken.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The new quota is announced this long after the epoch's estimated start, which a later view can correct.
const QUOTA_RESET_MARGIN: Duration = Duration::from_millis(100);
/// A connection stops reading while this many events wait.
const MAX_QUEUED_EVENTS: usize = 256;
/// It also stops while this many bytes of its frames wait. That many large messages would take 16 MiB, and as much again
/// until their commit.
const MAX_QUEUED_FRAME_BYTES: usize = 1 << 20;

#[allow(clippy::large_enum_variant)]
enum Input {
    Connected(ConnectionId, FrameSender, crate::TlsExporter),
    DialFailed(ConnectionId, Error),
    Event(Event),
    Frame(ConnectionId, wire::ProxyFrame, OwnedSemaphorePermit),
}

pub(super) struct Driver {
    shared: Arc<Shared>,
    input_sender: mpsc::Sender<Input>,
    connections: HashMap<ConnectionId, (AbortHandle, Option<FrameSender>)>,
    /// When each unfinished dial started.
    dial_times: HashMap<ConnectionId, Instant>,
    /// How long a dial may wait for a slow [`Dialer`](crate::Dialer) before its timeout starts. It grows only with timeouts, so
    /// that a silent relay behind a fast proxy is replaced as soon as without one.
    dial_allowance: Duration,
    /// When waiters are next told of a new quota.
    quota_reset_time: Instant,
    /// Dropping it ends every connection.
    tasks: JoinSet<()>,
    /// Set while this process owns a home directory.
    requests: Option<RequestReceiver>,
    /// Until then, a lock that was released after a failure is left to the other processes.
    next_acquire_time: Instant,
    last_wake: ClockReading,
    redial_budget: RedialBudget,
    /// The store's data version at the last [`Request::Ping`].
    ping_data_version: Option<i64>,
    /// The store's data version, the core's revision and the connectivity that waiters were last told of.
    announced: (i64, u64, Connectivity),
}

impl Drop for Driver {
    /// After a panic, another process takes the home over, and waiting calls fail.
    fn drop(&mut self) {
        let state = &mut *self.shared.lock_state();
        state.is_driver_stopped = true;
        self.shared.suspend(state);
        self.shared.changes.send_replace(());
    }
}

impl Driver {
    pub async fn run(shared: Arc<Shared>) {
        let (input_sender, mut input_receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let last_wake = ClockReading::new(shared.get_time());
        let (connections, tasks, announced) = Default::default();
        let mut driver = Self {
            shared,
            input_sender,
            connections,
            dial_times: HashMap::new(),
            dial_allowance: Duration::ZERO,
            quota_reset_time: Instant::now(),
            tasks,
            requests: None,
            next_acquire_time: Instant::now(),
            last_wake,
            redial_budget: RedialBudget::default(),
            ping_data_version: None,
            announced,
        };
        let (mut inputs, mut request) = (Vec::new(), None);
        loop {
            let Ok(deadline) = driver.run_step(std::mem::take(&mut inputs), request.take()) else { return };
            let receive_request = async {
                match &mut driver.requests {
                    Some(requests) => requests.receive_request().await,
                    None => pending().await,
                }
            };
            tokio::select! {
                _ = input_receiver.recv_many(&mut inputs, MAX_QUEUED_EVENTS) => {}
                () = driver.shared.wake.notified() => {}
                result = receive_request => match result {
                    Ok(received) => request = Some(received),
                    Err(error) => driver.replace_socket(&error),
                },
                () = driver.last_wake.wait_until(&*driver.shared.environment.clock, deadline) => {}
                () = propagate_panics(&mut driver.tasks) => {}
            }
        }
    }

    /// Feeds the core, carries out its actions, and returns the time of the next step. Fails if the home was
    /// replaced, because the other processes would take this one's answers for those of their own database.
    fn run_step(&mut self, inputs: Vec<Input>, request: Option<Request>) -> Result<Option<Timestamp>> {
        let shared = self.shared.clone();
        let state = &mut *shared.lock_state();
        let now = shared.get_time();
        state.core.store().check_path().inspect_err(|_| shared.suspend(state))?;
        self.handle_clock_step(state, now);
        if let (Some(Request::Ping), Some(ownership)) = (request, &shared.ownership)
            && state.core.has_failed()
        {
            // The process that has pinged may not share the fault. If it does, it learns the cause.
            ownership.release();
            self.next_acquire_time = Instant::now() + REQUEST_INTERVAL;
        }
        self.update_role(state, now);
        if request.is_some() && state.role == Role::Owner {
            _ = state.reload_proxy(now);
        }
        if let (Some(Request::Ping), Some(ownership), Role::Owner) = (request, &shared.ownership, state.role) {
            ownership.answer_ping();
            // A request can be lost, and a displaced owner sends none for its last step.
            let data_version = state.core.store().get_data_version().ok();
            if std::mem::replace(&mut self.ping_data_version, data_version) != data_version {
                state.core.reload(now);
            }
        } else if let Some(Request::Notify) = request {
            shared.changes.send_replace(());
        } else if let Some(request) = request {
            state.core.reload(now);
            match request {
                Request::Reload | Request::Ping | Request::Notify => {}
                Request::Connect => state.core.request_connection(now),
                Request::NetworkChange => state.core.handle_network_change(now),
                Request::Prepare => state.core.prepare(now),
                // A failing store stops the core, which reports it.
                Request::PrepareChat(secret) => _ = state.core.prepare_chat(now, &Invite::from_bytes(secret)),
                Request::PrepareAdmissions => state.core.prepare_admissions(now),
                Request::CatchUp => state.core.request_catch_up(now),
            }
        }
        state.core.handle_event(now, Event::Timeout);
        for input in inputs {
            let event = self.convert_input(state, input);
            state.core.handle_event(now, event);
        }
        while let Some(action) = state.core.poll_action() {
            self.run_action(state, now, action);
        }
        self.announce_changes(state);
        if let Some((requests, result)) = self.requests.as_mut().zip(state.core.get_catch_up_result()) {
            requests.answer_waiters(result);
        }
        Ok(match state.role {
            Role::Follower => Some(shared.get_time() + FOLLOWER_POLL_INTERVAL),
            _ => state.core.get_deadline(),
        })
    }

    fn handle_clock_step(&mut self, state: &mut State, now: Timestamp) {
        match std::mem::replace(&mut self.last_wake, ClockReading::new(now)).detect_step(now) {
            Some(ClockStep::Forward) => state.core.handle_event(now, Event::Woken),
            // Every deadline of the core would be late by the step.
            Some(ClockStep::Backward) => {
                state.core.suspend(now);
                state.role = state.role.min(Role::Follower);
            }
            None => {}
        }
    }

    /// Makes the next step bind another socket.
    fn replace_socket(&mut self, error: &std::io::Error) {
        tracing::warn!(%error, "the owner's socket has failed");
        let state = &mut *self.shared.lock_state();
        state.core.suspend(self.shared.get_time());
        (self.requests, state.role, self.announced.2) = (None, state.role.min(Role::Follower), Connectivity::default());
    }

    fn update_role(&mut self, state: &mut State, now: Timestamp) {
        if let Some(ownership) = &self.shared.ownership {
            if self.requests.take_if(|_| !ownership.is_held()).is_some() {
                state.core.suspend(now);
                state.role = state.role.min(Role::Follower);
            }
            if state.role == Role::Follower && self.requests.is_none() && Instant::now() >= self.next_acquire_time {
                match ownership.try_acquire() {
                    Ok(None) => {
                        state.lock_error = None;
                        ownership.check_owner();
                    }
                    Ok(requests) => {
                        (self.requests, state.lock_error) = (requests, None);
                        // The lock file now says that there is no connection.
                        self.announced.2 = Connectivity::default();
                    }
                    Err(error) => state.lock_error = Some(error),
                }
            }
        }
        if state.role == Role::Follower && (self.requests.is_some() || self.shared.ownership.is_none()) {
            (state.role, self.ping_data_version) = (Role::Owner, None);
            state.core.resume(now);
        }
    }

    fn announce_changes(&mut self, state: &mut State) {
        let data_version = match (state.role, &self.shared.ownership) {
            (Role::Follower, Some(ownership)) => {
                state.connectivity = ownership.read_connectivity();
                state.core.store().get_data_version().unwrap_or_default()
            }
            (role, ownership) => {
                state.connectivity = state.core.get_connectivity();
                if let Some(ownership) =
                    ownership.as_ref().filter(|_| role == Role::Owner && state.connectivity != self.announced.2)
                {
                    ownership.publish_connectivity(state.connectivity);
                }
                0
            }
        };
        state.core.is_home_connected = state.connectivity.is_connected;
        let current = (data_version, state.core.get_revision(), state.connectivity);
        if std::mem::replace(&mut self.announced, current) != current || state.lock_error.is_some() {
            self.shared.changes.send_replace(());
            self.schedule_quota_reset(state);
        }
    }

    /// Tells waiters when a used quota is new, which only the clock causes.
    fn schedule_quota_reset(&mut self, state: &State) {
        if state.role == Role::Suspended || Instant::now() < self.quota_reset_time {
            return;
        }
        if let Some(quota) =
            state.core.get_quota(self.shared.get_time()).ok().filter(|quota| quota.remaining < quota.limit)
        {
            self.quota_reset_time = Instant::now() + quota.resets_in;
            let (time, changes) = (self.quota_reset_time + QUOTA_RESET_MARGIN, self.shared.changes.clone());
            self.tasks.spawn(async move {
                tokio::time::sleep_until(time).await;
                changes.send_replace(());
            });
        }
    }

    fn convert_input(&mut self, state: &mut State, input: Input) -> Event {
        match input {
            Input::Connected(connection_id, sender, exporter) => {
                self.connections.entry(connection_id).and_modify(|connection| connection.1 = Some(sender));
                if let Some(time) = self.dial_times.remove(&connection_id) {
                    self.dial_allowance = self.dial_allowance.min(2 * time.elapsed());
                }
                self.set_dial_error(state, None);
                _ = self.redial_budget.refill(state.core.store());
                Event::Connected(connection_id, exporter)
            }
            Input::DialFailed(connection_id, error) => {
                self.dial_times.remove(&connection_id);
                self.set_dial_error(state, Some(error));
                Event::Disconnected(connection_id)
            }
            Input::Event(event) => event,
            Input::Frame(connection_id, frame, _permit) => Event::Frame(connection_id, frame),
        }
    }

    fn set_dial_error(&self, state: &mut State, error: Option<Error>) {
        if state.dial_error.as_ref().map(Error::to_string) != error.as_ref().map(Error::to_string) {
            state.dial_error = error;
            self.shared.changes.send_replace(());
        }
    }

    fn run_action(&mut self, state: &mut State, now: Timestamp, action: Action) {
        let (environment, inputs) = (&self.shared.environment, &self.input_sender);
        match action {
            Action::Connect(connection_id, relay) => {
                let (environment, redial_policy) = (state.reload_environment(now), state.core.get_redial_policy());
                // A failing store stops the core, which reports it.
                _ = self.redial_budget.synchronize(state.core.store());
                let budget = self.redial_budget.clone();
                let pass = state.core.find_pass(relay.id);
                let allowance = self.dial_allowance.min(environment.dialer.get_max_delay());
                self.dial_times.insert(connection_id, Instant::now());
                let task = run_connection(
                    environment,
                    connection_id,
                    (relay, pass, allowance),
                    redial_policy,
                    budget,
                    inputs.clone(),
                );
                self.connections.insert(connection_id, (self.tasks.spawn(task), None));
            }
            Action::Send(connection_id, frame) => {
                if let Some((_, Some(sender))) = self.connections.get(&connection_id) {
                    // A failure ends the connection, which its task reports.
                    _ = sender.send_frame(&frame);
                }
            }
            Action::Close(connection_id) => {
                let duration = self.dial_times.remove(&connection_id).map(|time| time.elapsed());
                if let Some(duration) = duration.filter(|&duration| duration >= MIN_DIAL_TIMEOUT) {
                    self.dial_allowance = self.dial_allowance.max(2 * duration);
                }
                if let Some((task, _)) = self.connections.remove(&connection_id) {
                    task.abort();
                }
            }
            Action::PrepareProof(proof_id, witness) => {
                let (source, inputs) = (environment.proofs.clone(), inputs.clone());
                self.tasks.spawn(async move {
                    let event = Event::ProofPrepared(proof_id, prepare_proof(source, witness).await);
                    let _ = inputs.send(Input::Event(event)).await;
                });
            }
        }
    }
}

/// Removes the finished tasks and never returns. The core would wait for ever for the event of one that has panicked.
async fn propagate_panics(tasks: &mut JoinSet<()>) {
    while let Some(result) = tasks.join_next().await {
        if let Err(Ok(payload)) = result.map_err(JoinError::try_into_panic) {
            std::panic::resume_unwind(payload);
        }
    }
    pending().await
}

async fn run_connection(
    environment: Environment,
    connection_id: ConnectionId,
    (relay, pass, allowance): (Arc<RelayInfo>, Option<Pass>, Duration),
    redial_policy: RedialPolicy,
    redial_budget: RedialBudget,
    inputs: mpsc::Sender<Input>,
) {
    // The driver outlives its tasks, so a send cannot fail.
    let report_lookup = async {
        // A proxy looks the name up itself.
        for _ in 0..allowance.as_millis() / LOOKUP_REPORT_INTERVAL.as_millis() {
            tokio::time::sleep(LOOKUP_REPORT_INTERVAL).await;
            let _ = inputs.send(Input::Event(Event::Resolving(connection_id))).await;
        }
        while timeout(LOOKUP_REPORT_INTERVAL, wait_for_lookup(&relay.address)).await.is_err() {
            let _ = inputs.send(Input::Event(Event::Resolving(connection_id))).await;
        }
        pending().await
    };
    let result = tokio::select! {
        biased;
        result = Box::pin(environment.connect(&relay, pass, redial_policy, &redial_budget)) => result,
        never = report_lookup => never,
    };
    let mut connection = match result {
        Ok(connection) => connection,
        Err(error) => {
            let _ = inputs.send(Input::DialFailed(connection_id, error.into())).await;
            return;
        }
    };
    let _ = inputs.send(Input::Connected(connection_id, connection.frames.sender().clone(), connection.exporter)).await;
    let report_progress = || _ = inputs.try_send(Input::Event(Event::Progress(connection_id)));
    let queue_capacity = Arc::new(Semaphore::new(MAX_QUEUED_FRAME_BYTES));
    while let Some(frame) = connection.receive_frame(report_progress).await {
        let byte_count = prost::Message::encoded_len(&frame).min(MAX_QUEUED_FRAME_BYTES) as u32;
        let permit =
            queue_capacity.clone().acquire_many_owned(byte_count).await.expect("the semaphore is never closed");
        let _ = inputs.send(Input::Frame(connection_id, frame, permit)).await;
    }
    let _ = inputs.send(Input::Event(Event::Disconnected(connection_id))).await;
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Epoch;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Client;

    /// An owner without a connection drops the calls that are over 5 s old.
    struct FixedClock;

    impl crate::Clock for FixedClock {
        fn get_time(&self) -> Timestamp {
            Epoch(1).start_time()
        }
    }

    async fn wait_until(condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() {
            assert!(Instant::now() < deadline, "the condition has not held within 60 s");
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn owner_prepares_for_the_chat_that_a_follower_has_named() {
        let home = tempfile::tempdir().unwrap();
        let environment = Environment { clock: Arc::new(FixedClock), ..Environment::new(TestNetwork::new(5).network) };
        let owner = Client::open_with(Some(home.path()), environment.clone()).unwrap();
        wait_until(|| owner.shared.lock_state().role == Role::Owner).await;
        let follower = Client::open_with(Some(home.path()), environment).unwrap();
        let (joined, other) = (follower.create_channel("friends").unwrap(), Invite::from_bytes([1; 32]));
        follower.prepare_for("friends").unwrap();
        follower.prepare_to(&other);
        follower.prepare();
        let list_tags = || owner.shared.lock_state().core.list_announced_tags(Epoch(1));
        wait_until(|| list_tags().len() == 3).await;
        assert!(list_tags() == [Some(joined.derive_tag(Epoch(1))), Some(other.derive_tag(Epoch(1))), None]);
    }
}
