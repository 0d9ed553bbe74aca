//! The task that owns the core: it feeds it bursts of events and carries out its actions.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{ClientFrame, DialBack, PeerFrame, client_frame, peer_frame, registry_message};
use selkie_protocol::{RejectionCode, RelayId, RequestKind};
use selkie_storage::Storage;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::dial_back::{DialBackCheck, Dialability};
use super::event_loop::run_ready_tasks;
use super::forwarder::Forwarder;
use super::input_queue::{Input, Receivers};
use super::lanes::Lanes;
use super::member_credits::CREDIT_PERIOD;
use super::mesh::{MAINTENANCE_INTERVAL, Mesh};
use super::phone::create_overload_refusal;
use super::registry::RegistryHandle;
use super::sender_table::Output;
use super::socket_groups::OutputBatches;
use super::usage::USAGE_HALF_LIFE;
use super::{RelayStatus, RunError, Shared};
use crate::common::read_pacer::SATURATED_WORK_SHARE;
use crate::{Action, ClientAction, ClientEvent, ConnectionId, Event, OwnLimits, Relay};

/// How often the metrics are refreshed and closed connections are swept.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// How long a stopping relay waits for its phones to move their placeholders, which can take a dial and a proof.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Driver {
    shared: Arc<Shared>,
    relay: Relay,
    storage: Storage,
    lanes: Lanes,
    registry: RegistryHandle,
    mesh: Mesh,
    forwarder: Forwarder,
    dial_back: DialBackCheck,
    outputs: OutputBatches,
    /// Bytes of the tokens for the gateways.
    token_bytes: u64,
    status: RelayStatus,
    maintenance_count: u128,
}

impl Driver {
    pub(super) fn new(
        shared: Arc<Shared>,
        relay: Relay,
        storage: Storage,
        lanes: Lanes,
        registry: RegistryHandle,
    ) -> Self {
        Self {
            mesh: Mesh::new(shared.clone(), relay.get_network().genesis.clone()),
            forwarder: Forwarder::new(shared.clone()),
            dial_back: DialBackCheck::default(),
            outputs: OutputBatches::new(&shared.socket_groups),
            token_bytes: 0,
            status: RelayStatus::default(),
            maintenance_count: 0,
            shared,
            relay,
            storage,
            lanes,
            registry,
        }
    }

    /// Runs until the phones have left after `stop_signal`, a worker fails, or an epoch starts whose protocol version this
    /// program lacks.
    pub(super) async fn drive_relay(
        mut self,
        mut receivers: Receivers,
        mut stop_signal: oneshot::Receiver<()>,
    ) -> Result<(), RunError> {
        let mut stop_time = None;
        let mut maintenance_time = Duration::ZERO;
        loop {
            let delay = self.relay.poll_timeout().min(maintenance_time).saturating_sub(self.shared.get_uptime());
            tokio::select! {
                biased;
                _ = &mut stop_signal, if stop_time.is_none() => {
                    stop_time = Some(self.shared.get_uptime() + STOP_TIMEOUT);
                    self.handle_event(Event::Stopping);
                }
                () = receivers.wait_for_input() => {}
                () = async { if !delay.is_zero() { sleep(delay).await } } => {}
            }
            let start_time = self.shared.get_uptime();
            receivers.take_burst().try_for_each(|input| self.handle_input(input))?;
            if self.shared.get_uptime() >= maintenance_time {
                maintenance_time = self.shared.get_uptime() + MAINTENANCE_INTERVAL;
                self.run_maintenance();
            }
            if self.relay.is_clock_checked() {
                let (versions, time) = (self.relay.get_directory().versions(), self.relay.get_time());
                versions.check_supported(time.epoch())?;
                if versions.check_supported((time + STOP_TIMEOUT).epoch()).is_err() {
                    self.handle_event(Event::Stopping);
                }
            }
            let now = self.shared.read_clocks();
            self.relay.flush(now);
            self.registry.set_network_time(self.relay.get_time(), now.uptime);
            self.perform_queued_actions();
            self.outputs.hand_over(&self.shared.socket_groups);
            run_ready_tasks().await;
            if stop_time.is_some_and(|time| now.uptime >= time || !self.relay.has_phones()) {
                self.relay.stop().into_iter().for_each(|(lane, task)| self.lanes.submit_task(lane, task));
                return Ok(());
            }
            // Beside socket threads, this one saturates only when it works all the time.
            let weight = if self.shared.socket_groups.has_threads() { SATURATED_WORK_SHARE } else { 1.0 };
            let read_time = self.relay.finish_round((self.shared.get_uptime() - start_time).mul_f64(weight));
            let has_backlog = self.shared.input_queues.driver.take_unread_frames() || receivers.has_backlog();
            // Socket threads pace the inputs themselves.
            if !has_backlog && !self.shared.socket_groups.has_threads() {
                // The sockets are not watched meanwhile. A worker's result unparks the thread.
                std::thread::park_timeout(read_time.saturating_sub(self.shared.get_uptime()));
            }
            tokio::task::yield_now().await;
        }
    }

    fn handle_input(&mut self, input: Input) -> Result<(), RunError> {
        match input {
            Input::PeerFrame { relay_id, link_id, frame } => {
                if self.mesh.record_frame(relay_id, link_id, &frame) {
                    self.route_inbound_frame(relay_id, frame);
                }
            }
            Input::LinkOpened { relay_id, public_key, link_id, sender } => {
                let events = self.mesh.handle_link_opened(relay_id, &public_key, link_id, sender);
                self.handle_events(events);
            }
            Input::LinkClosed { relay_id, link_id } => {
                let event = self.mesh.handle_link_closed(relay_id, link_id);
                self.handle_events(event);
            }
            Input::DialEnded(relay_id) => {
                self.mesh.handle_dial_ended(relay_id, self.shared.get_uptime(), self.relay.get_time().epoch());
            }
            Input::UnknownRelayConnected(probe) => _ = probe.send(self.relay.make_probe()),
            Input::ChainProbe { relay_id, probe, answer } => _ = answer.send(self.relay.answer_probe(relay_id, probe)),
            Input::ChainProbeAnswer(answer) => self.relay.handle_probe_answer(answer),
            Input::PhoneOpened(id) => self.handle_event(Event::Client(ClientEvent::Connected(id))),
            Input::PhoneFrame(id, frame) => self.handle_phone_frame(id, frame),
            Input::PhoneClosed(id) => self.handle_event(Event::Client(ClientEvent::Disconnected(id))),
            Input::ReplicaFrame(relay_id, _) if !self.may_replica_reach(relay_id) => {}
            Input::ReplicaFrame(relay_id, frame) => self.perform_intercepted_action(Action::Send(relay_id, frame)),
            Input::Completed(completion) => self.handle_event(Event::Completed(completion)),
            Input::TaskPanicked(lane) => return Err(RunError::TaskPanicked(lane)),
        }
        self.perform_queued_actions();
        Ok(())
    }

    /// The replica dates and signs checkpoints by this relay's clock, so it is isolated until that is checked.
    fn may_replica_reach(&self, relay_id: RelayId) -> bool {
        relay_id == self.shared.relay_id || self.relay.is_clock_checked()
    }

    fn route_inbound_frame(&mut self, from: RelayId, frame: PeerFrame) {
        match frame.body {
            Some(peer_frame::Body::Registry(message)) => {
                // The replica's start waits for the heights that relays confirm as they link, which need no clock.
                if self.may_replica_reach(from)
                    || matches!(
                        message.body,
                        Some(registry_message::Body::ConfirmedHeight(_) | registry_message::Body::FirstStart(_))
                    )
                {
                    self.registry.handle_message(from, message);
                }
            }
            Some(peer_frame::Body::Tokens(batch)) => {
                self.token_bytes += self.forwarder.handle_batch(from, &batch) as u64
            }
            Some(peer_frame::Body::DialBack(_)) => self.mesh.handle_dial_back(from, self.shared.get_uptime()),
            Some(peer_frame::Body::DialBackResult(result)) => {
                self.dial_back.handle_result(self.shared.get_uptime(), from, result);
                self.shared.dialability.lock().clone_from(self.dial_back.dialability());
            }
            _ => self.handle_event(Event::Frame(from, frame)),
        }
    }

    /// While writes wait for the relay's limits, reads are refused, because phones can take them to another proxy.
    fn handle_phone_frame(&mut self, id: ConnectionId, frame: ClientFrame) {
        if let Some(client_frame::Body::Forward(forward)) = &frame.body
            && forward.kind() == RequestKind::Read
            && self.shared.send_limiter.get_saturation_duration().is_some()
        {
            self.shared.metrics.shed_requests.inc();
            self.relay.count_rejection(RejectionCode::Overloaded);
            let refusal = create_overload_refusal(frame.request_id, "the relay is over its bandwidth budget");
            return self.perform_action(Action::Client(ClientAction::Send(id, refusal)));
        }
        self.handle_event(Event::Client(ClientEvent::Frame(id, frame)));
    }

    fn handle_events(&mut self, events: impl IntoIterator<Item = Event>) {
        for event in events {
            self.handle_event(event);
        }
    }

    #[cfg(not(feature = "testing"))]
    fn handle_event(&mut self, event: Event) {
        self.relay.handle_event(self.shared.read_clocks(), event);
    }

    #[cfg(feature = "testing")]
    fn handle_event(&mut self, event: Event) {
        let mut extra_actions = Vec::new();
        if let Some(event) = self.shared.environment.intercept_event(event, &mut extra_actions) {
            self.relay.handle_event(self.shared.read_clocks(), event);
        }
        for action in extra_actions {
            self.perform_action(action);
        }
    }

    fn perform_queued_actions(&mut self) {
        while let Some(action) = self.relay.poll_action() {
            self.perform_intercepted_action(action);
        }
    }

    fn perform_intercepted_action(&mut self, action: Action) {
        #[cfg(feature = "testing")]
        let Some(action) = self.shared.environment.intercept_action(action) else { return };
        self.perform_action(action);
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send(relay_id, frame) if relay_id == self.shared.relay_id => {
                self.route_inbound_frame(relay_id, frame)
            }
            Action::Send(relay_id, frame) => {
                if let Some(link_id) = self.mesh.record_send(relay_id, &frame) {
                    self.outputs.add_output(&self.shared.socket_groups, Output::Link(link_id, frame));
                }
            }
            Action::Client(action) => self.outputs.add_output(&self.shared.socket_groups, Output::Phone(action)),
            Action::Spawn(lane, task) => self.lanes.submit_task(lane, task),
        }
    }

    fn run_maintenance(&mut self) {
        if !self.relay.is_clock_checked() && self.registry.is_clock_confirmed() {
            self.relay.trust_wall_clock();
        }
        if self.relay.is_clock_checked() {
            self.shared.send_limiter.confirm_time(self.relay.get_time());
        }
        let uptime = self.shared.get_uptime();
        self.registry.set_network_time(self.relay.get_time(), uptime);
        self.forwarder.follow_directory(self.relay.get_directory());
        self.shared.precomputer.get().inspect(|precomputer| precomputer.set_directory(self.relay.get_directory()));
        let events = self.mesh.maintain_links(self.relay.get_directory(), uptime);
        self.handle_events(events);
        if let Some(relay_id) = self.dial_back.poll_request(uptime, self.mesh.list_linked_relays()) {
            self.perform_action(Action::Send(
                relay_id,
                PeerFrame { body: Some(peer_frame::Body::DialBack(DialBack {})) },
            ));
        }
        self.shared.passes.lock().update(self.relay.get_time().hour(), self.relay.take_passes());
        self.status.linked_peer_count = self.mesh.count_links();
        self.update_status();
        if self.is_due(SWEEP_INTERVAL) {
            self.shared.socket_groups.list_groups().for_each(|group| group.senders.lock().phones.sweep_phones());
            self.update_metrics();
        }
        if self.is_due(WARNING_INTERVAL) && self.maintenance_count > 0 && !self.relay.is_clock_checked() {
            tracing::warn!(
                linked_peer_count = self.status.linked_peer_count,
                "no network time yet: it takes two peers that have it, or a majority of the roster whose clocks agree"
            );
        }
        if let Some(error) = self.relay.get_directory().versions().find_unsupported()
            && self.is_due(WARNING_INTERVAL)
        {
            tracing::warn!(%error, "the relay will stop in that epoch");
        }
        if self.is_due(USAGE_HALF_LIFE) {
            self.shared.usage.lock().halve_counters();
        }
        if self.is_due(CREDIT_PERIOD) {
            self.shared.member_credits.lock().start_generation();
        }
        self.maintenance_count += 1;
    }

    fn is_due(&self, period: Duration) -> bool {
        self.maintenance_count.is_multiple_of(period.as_millis() / MAINTENANCE_INTERVAL.as_millis())
    }

    fn update_status(&mut self) {
        let (capacity, is_exceeded) = (Some(self.shared.capacity), self.shared.send_limiter.is_overloaded());
        self.relay.set_own_limits(OwnLimits {
            capacity,
            is_exceeded,
            lacks_spare_bytes: !self.shared.send_limiter.has_spare_bytes(),
        });
        self.relay.set_replica_failure(self.registry.has_failed());
        let is_undialable = matches!(self.dial_back.dialability(), Dialability::Undialable(_));
        self.relay.set_undialable(is_undialable);
        self.shared.metrics.undialable.set(is_undialable.into());
        self.shared.public_tier.set_load_percent(self.relay.get_heartbeat().load_percent);
        let is_dialable = *self.dial_back.dialability() == Dialability::Dialable;
        let (heartbeat, is_ready) = (self.relay.get_heartbeat(), self.relay.is_ready() && is_dialable);
        if is_ready != self.status.is_ready {
            tracing::info!(
                is_ready,
                is_dialable,
                heartbeat.is_voting,
                heartbeat.is_storing,
                heartbeat.chain_height,
                "readiness changed"
            );
        }
        if self.status.chain_height == 0 && heartbeat.chain_height > 0 {
            self.shared.first_checkpoint.notify_one();
        }
        self.status.is_ready = is_ready;
        let frame_bytes = self.shared.socket_groups.list_groups().map(|group| group.senders.lock().sent_bytes);
        self.status.sent_bytes = frame_bytes.sum::<u64>() + self.token_bytes;
        self.status.link_bytes = self.shared.send_limiter.get_sent_bytes();
        self.status.chain_height = heartbeat.chain_height;
        self.status.verified_proofs = self.relay.get_counters().verified_proofs;
        self.status.is_registry_leader = self.registry.is_leader();
        self.shared.metrics.record_status(&self.status);
        self.shared.environment.observe_status(&self.status);
    }

    fn update_metrics(&self) {
        let (metrics, now) = (&self.shared.metrics, self.relay.get_time());
        let counts = self.shared.socket_groups.list_groups().map(|group| group.senders.lock().phones.count_phones());
        let (member_count, unauthenticated_count) =
            counts.fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1));
        let clock_offset_ms = self.shared.environment.get_wall_time().0 as f64 - now.0 as f64;
        metrics.over_budget.set(self.shared.send_limiter.is_overloaded().into());
        metrics.backup_age_seconds.set(self.registry.get_backup_age().unwrap_or_default().as_secs());
        metrics.marked.set(self.relay.is_marked().into());
        metrics.stall_wait_seconds.set(f64::from(self.relay.get_heartbeat().mean_wait_ms) / 1000.0);
        metrics.record_counters(self.relay.get_counters());
        metrics.member_connections.set(member_count as u64);
        metrics.unauthenticated_connections.set(unauthenticated_count as u64);
        metrics.record_roster(
            self.relay.get_directory(),
            now.epoch(),
            self.shared.relay_id,
            self.mesh.list_linked_relays(),
        );
        metrics.repair_backlog_epochs.set(self.relay.get_repair_backlog());
        metrics.lost_epochs.set(self.relay.get_custody().unrecoverable_epochs);
        let shards = self.relay.get_shard_status();
        metrics.shard_bytes.set(shards.stored_bytes);
        metrics.shard_pressure_ratio.set(shards.pressure);
        metrics.disk_used_bytes.set(self.storage.get_used_bytes());
        metrics.disk_budget_bytes.set(self.storage.get_budget_bytes());
        let heartbeat = self.relay.get_heartbeat();
        metrics
            .disk_pressure_ratio
            .set(f64::from(heartbeat.disk_pressure) / f64::from(crate::network::disk_pressure::MAX_PRESSURE));
        metrics.disk_shortfall_bytes.set(heartbeat.disk_shortfall_mb * 1_000_000);
        metrics.clock_offset_seconds.set(clock_offset_ms / 1000.0);
    }
}
