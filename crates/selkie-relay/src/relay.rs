//! Routes events to the roles.

mod bulk_frames;
mod completions;
mod flush_scope;
mod large_frames;

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Directory, Epoch, Network, Rejection, RelayId, RelayKeys, RequestKind, Timestamp, require_field, wire,
};
use selkie_storage::{Storage, StorageError};

use self::flush_scope::FlushScope;
use crate::chain::{Chain, Probe};
use crate::common::clock_records::ClockRecords;
use crate::common::context::Context;
use crate::common::precomputer::Precomputer;
use crate::common::read_pacer::ReadPacer;
use crate::common::stall_meter::StallMeter;
use crate::common::stream::{SealedRequest, StreamKey};
use crate::common::timers::{Timer, find_slot};
use crate::network::bulk::Destination;
use crate::network::clock::{ChainHead, ClockSample, EpochFloor, MAX_DISAGREEMENT_MS, NetworkClock};
use crate::network::load_reporter::{LoadReporter, OwnLimits};
use crate::roles::Role;
use crate::roles::coordinator::Coordinator;
use crate::roles::fanout::Fanout;
use crate::roles::proxy::{Proxy, carry_pass_request};
use crate::roles::second_hop::SecondHop;
use crate::roles::shard_store::ShardStore;
use crate::roles::shared::forwarding::Priority;
use crate::roles::shared::status::{ShardStatus, Status};
use crate::roles::store::Store;
use crate::roles::validator::{Validator, ValidatorEvent};
use crate::{Action, ClientAction, Counters, Event, Lane, Now, Task};

/// What a relay is made from.
pub struct RelaySetup {
    /// The network that it serves.
    pub network: Arc<Network>,
    /// Its identity.
    pub keys: Arc<RelayKeys>,
    /// Seeds all its randomness. Secret, and different at every start.
    pub random_seed: [u8; 32],
    /// How many tasks of [`crate::Lane::MessageProofs`] run at once.
    pub verifier_threads: usize,
    /// How many admitted phones the proxy serves at once.
    pub max_member_connections: usize,
}

/// The protocol logic of a relay. Its driver passes in events, calls [`Relay::flush`] when none is waiting or
/// [`Relay::poll_timeout`] has passed, and carries out the actions.
pub struct Relay {
    context: Context,
    clock: NetworkClock,
    clock_records: ClockRecords,
    local_time: Now,
    read_pacer: ReadPacer,
    stall_meter: StallMeter,
    flush_scope: FlushScope,
    load_reporter: LoadReporter,
    /// As of the last flush.
    conditions: Conditions,
    status: Status,
    chain: Chain,
    proxy: Proxy,
    coordinator: Coordinator,
    validator: Validator,
    store: Store,
    fanout: Fanout,
    second_hop: SecondHop,
    shard_store: ShardStore,
}

/// What the roles' timeouts depend on, besides their own state.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Conditions {
    network_second: u64,
    is_clock_checked: bool,
    chain_height: u64,
    reachability_version: u64,
}

fn log_refused_frame(result: Result<(), Rejection>) {
    if let Err(rejection) = result {
        tracing::debug!(%rejection, "dropped a peer's frame");
    }
}

impl Relay {
    /// Loads the relay's state from `storage`.
    pub fn new(setup: RelaySetup, storage: &Storage, now: Now) -> Result<Self, StorageError> {
        let mut context = Context::new(setup.network.clone(), setup.keys.clone(), setup.random_seed, now);
        let chain = Chain::load(&mut context, storage)?;
        let validator = Validator::load(&mut context, storage, setup.verifier_threads)?;
        let store = Store::load(&mut context, storage)?;
        let (clock_records, lease) = (ClockRecords::load(context.id, storage), setup.network.parameters().lease());
        let shard_store = ShardStore::load(storage)?;
        let status =
            Status { store: store.get_status().clone(), shards: shard_store.get_status(), ..Status::default() };
        Ok(Self {
            clock: NetworkClock::new(
                context.id,
                now,
                store.get_epoch_floor(),
                clock_records.get_recorded_time(),
                lease,
            ),
            clock_records,
            local_time: now,
            read_pacer: ReadPacer::default(),
            stall_meter: StallMeter::default(),
            flush_scope: FlushScope::default(),
            load_reporter: LoadReporter::default(),
            conditions: Conditions::default(),
            proxy: Proxy::new(setup.max_member_connections, status.clone()),
            status,
            coordinator: Coordinator::new(),
            validator,
            store,
            fanout: Fanout::new(),
            second_hop: SecondHop::new(setup.max_member_connections),
            shard_store,
            chain,
            context,
        })
    }

    /// The network that the relay serves.
    pub fn get_network(&self) -> &Network {
        &self.context.network
    }

    /// The network time at the last event.
    pub fn get_time(&self) -> Timestamp {
        self.context.now
    }

    /// Whether [`Relay::get_time`] rests on a majority of the roster's clocks. Until then it is the wall clock.
    pub fn is_clock_checked(&self) -> bool {
        self.context.is_clock_checked
    }

    /// Takes the wall clock for the network time, in a network that has lost half of its roster for good.
    pub fn trust_wall_clock(&mut self) {
        self.clock.trust_wall_clock(self.local_time);
    }

    /// Says that this relay has never held a checkpoint, so that a recovering registry does not take it for a wiped one.
    pub fn mark_first_start(&mut self) {
        self.chain.mark_first_start();
    }

    /// The newest directory. The driver keeps a link to each of its relays.
    pub fn get_directory(&self) -> &Arc<Directory> {
        self.chain.get_directory()
    }

    /// The height of the newest checkpoint, or 0.
    pub fn get_chain_height(&self) -> u64 {
        self.chain.get_height()
    }

    /// What the relay tells its peers about itself.
    pub fn get_heartbeat(&self) -> &wire::Heartbeat {
        &self.context.peers.own_heartbeat
    }

    /// Whether the relay has a checkpoint, votes, stores and reaches another relay, and its replica has not failed.
    pub fn is_ready(&self) -> bool {
        self.context.peers.is_ready() && !self.status.has_replica_failed
    }

    /// Records whether an error or a conflict has stopped the relay's registry replica.
    pub fn set_replica_failure(&mut self, has_failed: bool) {
        if std::mem::replace(&mut self.status.has_replica_failed, has_failed) != has_failed {
            self.proxy.set_status(self.status.clone());
        }
    }

    /// Records whether other relays fail to dial this one. Its heartbeats tell them, and they tell the operator.
    pub fn set_undialable(&mut self, is_undialable: bool) {
        self.status.is_undialable = is_undialable;
    }

    /// Whether the newest checkpoint marks this relay as slow.
    pub fn is_marked(&self) -> bool {
        self.context.marked_ids.contains(&self.context.id)
    }

    /// Sets what the relay tells the registry about its limits.
    pub fn set_own_limits(&mut self, limits: OwnLimits) {
        self.load_reporter.own_limits = limits;
    }

    /// The number of epochs, frozen or open, for which the store lacks messages or cannot tell yet. It is zero only if
    /// the relay counts as a full copy, so that another one can be taken down. For a relay that has handed its
    /// messages over, it is one while its shares are needed, and otherwise zero.
    pub fn get_repair_backlog(&self) -> u64 {
        self.status.store.repair_backlog_epochs
    }

    #[cfg(test)]
    pub(crate) fn get_blocked_epochs(&self) -> u64 {
        self.status.store.blocked_epochs
    }

    #[cfg(test)]
    pub(crate) fn get_rollback_ranges(&self) -> &[wire::RollbackRange] {
        &self.status.store.rollback_ranges
    }

    /// Which epochs the store has completed for its present and future groups, and how many it cannot complete.
    pub fn get_custody(&self) -> &wire::CustodyReport {
        &self.status.store.custody
    }

    /// The shards of attachments that the relay holds.
    pub fn get_shard_status(&self) -> ShardStatus {
        self.shard_store.get_status()
    }

    /// Totals since the start.
    pub fn get_counters(&self) -> &Counters {
        &self.context.counters
    }

    /// Counts a phone's request that the driver has refused with `code`.
    pub(crate) fn count_rejection(&mut self, code: wire::RejectionCode) {
        self.context.counters.count_rejection(code);
    }

    /// The uptime at which [`Relay::flush`] has work to do, even if no event comes before.
    pub fn poll_timeout(&self) -> Duration {
        self.context.timers.find_next_expiry(self.context.uptime, self.context.now)
    }

    /// Takes the `duration` of the driver's work since it last woke, and returns the uptime until which it lets frames
    /// accumulate, so that they share a wake-up, and their answers a packet. That is never after [`Relay::poll_timeout`].
    pub fn finish_round(&mut self, duration: Duration) -> Duration {
        // The round goes on after its last flush, to write to the sockets, but for no longer than `duration`.
        let round_end_time = self.context.uptime + duration;
        self.stall_meter.record_sleep(self.poll_timeout().max(round_end_time));
        let slot = self.read_pacer.record_round(self.context.uptime, duration);
        self.context.is_busy = self.read_pacer.is_busy();
        let Context { id, uptime, cpu_loads, .. } = &mut self.context;
        cpu_loads.get_writable().record_load(*uptime, *id, self.read_pacer.get_load_percent());
        find_slot(self.context.uptime, self.context.now, slot).1
    }

    /// Whether a phone is connected. After [`Event::Stopping`], the driver waits briefly for the last to leave.
    pub fn has_phones(&self) -> bool {
        self.proxy.has_phones()
    }

    /// Ends the relay, and returns its remaining tasks with their lanes. The next start votes sooner if they have run.
    pub fn stop(mut self) -> Vec<(Lane, Task)> {
        self.validator.stop(&mut self.context, &self.chain);
        let select_task = |action| match action {
            Action::Spawn(lane, task) => Some((lane, task)),
            _ => None,
        };
        self.context.actions.into_iter().filter_map(select_task).collect()
    }

    #[cfg(any(test, feature = "testing"))]
    pub(crate) fn set_timer_resolution(&mut self, resolution: Duration) {
        self.context.timers.resolution = resolution;
    }

    pub(crate) fn create_precomputer(&self) -> Precomputer {
        Precomputer::new(&self.context)
    }

    /// Returns what to send to a relay outside the directory that has dialed this one.
    pub(crate) fn make_probe(&self) -> Probe {
        self.chain.make_probe(&self.context)
    }

    /// Answers the probe of `peer`, whose directory lacks this relay.
    pub(crate) fn answer_probe(&mut self, peer: RelayId, probe: wire::ChainMessage) -> Option<wire::ChainMessage> {
        self.chain.answer_probe(&mut self.context, peer, probe)
    }

    /// Takes the answer to [`Relay::make_probe`].
    pub(crate) fn handle_probe_answer(&mut self, answer: wire::ChainMessage) {
        self.chain.handle_probe_answer(&mut self.context, answer);
    }

    /// Takes the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.context.actions.pop_front();
        match &action {
            Some(Action::Send(_, frame)) => self.context.bulk.record_frame(self.context.uptime, frame),
            Some(Action::Client(ClientAction::Send(_, frame))) => {
                self.context.bulk.record_frame(self.context.uptime, frame)
            }
            Some(_) => {}
            // Rewinds the ring, which would otherwise cycle through all the memory of its longest burst.
            None => self.context.actions.clear(),
        }
        action
    }

    /// Handles one event.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        self.set_time(now);
        self.flush_scope.add_event(&event);
        match event {
            Event::LinkUp(peer) => {
                self.context.peers.get_writable().handle_link_up(peer, now.uptime);
                self.chain.handle_link_up(&mut self.context, peer);
                self.for_each_role(|role, context, chain| role.handle_link_up(context, chain, peer));
            }
            Event::LinkDown(peer) => {
                self.context.peers.get_writable().handle_link_down(peer);
                self.context.flow.handle_link_down(peer);
                self.context.bulk.remove_destination(Destination::Peer(peer));
                self.chain.handle_link_down(peer);
                self.for_each_role(|role, context, chain| role.handle_link_down(context, chain, peer));
                self.for_each_role(|role, context, chain| role.handle_unreachable(context, chain, peer));
            }
            Event::Frame(peer, frame) => {
                self.context.peers.get_writable().record_frame(peer, now.uptime);
                if let Some(body) = frame.body {
                    self.handle_frame(peer, body);
                }
            }
            Event::Stopping => self.proxy.announce_stop(&mut self.context),
            Event::Client(event) => self.proxy.handle_client_event(&mut self.context, &self.chain, event),
            Event::Completed(completion) => self.handle_completion(completion),
        }
        self.route_role_events();
    }

    /// Starts the work that the events since the last call have queued. Batches grow because events accumulate while
    /// the relay is busy. Only under load do they wait for a later call.
    pub fn flush(&mut self, now: Now) {
        self.set_time(now);
        self.run_expired_timers();
        let mut is_full = false;
        loop {
            self.context.timers.active = Timer::Flush;
            while let Some(body) = self.context.loopback.pop_front() {
                self.handle_frame(self.context.id, body);
            }
            self.route_role_events();
            let scope = self.flush_scope.take_scope(&mut self.context);
            is_full |= scope.is_full;
            self.flush_roles(&scope);
            self.route_role_events();
            self.flush_large_frames();
            if self.context.loopback.is_empty() {
                break;
            }
        }
        if is_full {
            self.update_heartbeat();
        }
        for (peer, sequence) in self.context.peers.get_writable().take_due_pings() {
            self.context.send(peer, Body::Ping(self.make_heartbeat(sequence)));
        }
        for (peer, report) in self.context.peers.get_writable().take_due_reports() {
            self.context.send(peer, report);
        }
        self.context.set_timer(Timer::Peers, self.context.peers.poll_timeout());
        self.flush_bulk_frames();
    }

    fn flush_roles(&mut self, scope: &FlushScope) {
        let (context, chain) = (&mut self.context, &mut self.chain);
        if scope.is_full {
            chain.flush(context);
        }
        if scope.has_cell {
            let spare_capacity = self.validator.get_spare_capacity();
            let is_new_share = |ballot: &_| self.validator.count_shares(ballot) == 0;
            for request in self.coordinator.start_attempts(context, chain, spare_capacity, is_new_share) {
                self.validator.submit(context, chain, request);
            }
        }
        let roles: [(bool, &mut dyn Role); 7] = [
            (scope.has_proxy, &mut self.proxy),
            (scope.has_cell, &mut self.coordinator),
            (scope.has_cell, &mut self.validator),
            (scope.has_store, &mut self.store),
            (scope.has_fanout, &mut self.fanout),
            (scope.is_full, &mut self.second_hop),
            (scope.is_full, &mut self.shard_store),
        ];
        roles.into_iter().filter(|(is_in_scope, _)| *is_in_scope).for_each(|(_, role)| role.flush(context, chain));
    }

    fn set_time(&mut self, now: Now) {
        self.local_time = now;
        if let Some(mean_wait) = self.stall_meter.record_wake_up(now.uptime) {
            self.context.peers.get_writable().own_heartbeat.mean_wait_ms = mean_wait.as_millis() as u32;
        }
        self.context.pauses.record_interval(self.context.uptime, now.uptime, self.context.timers.resolution);
        self.context.uptime = now.uptime;
        self.context.now = self.clock.read_time(now);
        self.context.is_clock_checked = self.clock.is_checked();
    }

    fn for_each_role(&mut self, mut visit: impl FnMut(&mut dyn Role, &mut Context, &Chain)) {
        let roles: [&mut dyn Role; 7] = [
            &mut self.proxy,
            &mut self.coordinator,
            &mut self.validator,
            &mut self.store,
            &mut self.fanout,
            &mut self.second_hop,
            &mut self.shard_store,
        ];
        for role in roles {
            visit(role, &mut self.context, &self.chain);
        }
    }

    fn make_heartbeat(&self, sequence: u64) -> wire::Heartbeat {
        let (
            EpochFloor { frozen_epoch: Epoch(frozen_epoch), opened_epoch: Epoch(opened_epoch) },
            Timestamp(recorded_time_ms),
        ) = self.clock.get_reported_floor();
        let time_ms = self.clock.get_reported_time(self.local_time).0;
        let opening = self.clock_records.get_reported_opening(self.context.uptime, opened_epoch > 0);
        wire::Heartbeat {
            sequence,
            time_ms,
            frozen_epoch,
            opened_epoch,
            recorded_time_ms,
            opening,
            ..self.get_heartbeat().clone()
        }
    }

    fn update_clock(&mut self) {
        let (height, time, directory) =
            (self.chain.get_height(), self.chain.get_head_time(), self.chain.get_directory());
        let roster_epoch = time.epoch().max(Epoch(self.context.network.file.first_epoch));
        // The head is verified, and a majority of restored replicas has three signatures.
        let is_signed_by_operator = self.chain.get_signed_head().is_some_and(|head| head.signatures.len() == 1);
        let head = ChainHead { height, time, is_signed_by_operator, directory, roster_epoch };
        self.clock.opened_epoch = self.store.get_epoch_floor().opened_epoch;
        self.clock.cosigned_epoch = self.clock_records.get_cosigned_epoch(self.context.id);
        let add_cosigned_epoch = |sample: ClockSample| ClockSample {
            cosigned_epoch: self.clock_records.get_cosigned_epoch(sample.relay_id),
            ..sample
        };
        self.clock.handle_timeout(
            self.local_time,
            &head,
            self.context.peers.list_clock_samples().map(add_cosigned_epoch),
        );
        let (previous_time, wall_time) = (self.context.now, self.local_time.wall_time);
        self.set_time(self.local_time);
        if [previous_time, wall_time].iter().all(|time| time.0.abs_diff(self.context.now.0) > MAX_DISAGREEMENT_MS) {
            self.store.handle_clock_jump(self.context.now);
        }
        self.clock_records.handle_timeout(&mut self.context, self.clock.opened_epoch, wall_time);
        let (_, next_second) = find_slot(self.context.uptime, self.context.now, Duration::from_secs(1));
        self.context.set_timer(Timer::Clock, self.clock.poll_timeout().min(next_second));
    }

    fn run_expired_timers(&mut self) {
        if self.context.take_timer(Timer::Clock) {
            self.update_clock();
            self.report_load();
        }
        if self.context.take_timer(Timer::Peers) {
            self.detect_failures();
        }
        let conditions = Conditions {
            network_second: self.context.now.0 / 1000,
            is_clock_checked: self.context.is_clock_checked,
            chain_height: self.chain.get_height(),
            reachability_version: self.context.peers.get_reachability_version(),
        };
        let (context, chain) = (&mut self.context, &mut self.chain);
        if std::mem::replace(&mut self.conditions, conditions) != conditions {
            context.timers.expire_all();
            context.bulk.handle_timeout(context.uptime, chain.get_directory(), self.load_reporter.own_limits);
            chain.list_marked_relays().clone_into(&mut context.marked_ids);
        }
        if context.take_timer(Timer::DeferredFrames) {
            context.send_overdue_frames();
        }
        if context.take_timer(Timer::Chain) {
            chain.handle_timeout(context);
        }
        let roles: [(Timer, &mut dyn Role); 6] = [
            (Timer::Proxy, &mut self.proxy),
            (Timer::Coordinator, &mut self.coordinator),
            (Timer::Validator, &mut self.validator),
            (Timer::Store, &mut self.store),
            (Timer::Fanout, &mut self.fanout),
            (Timer::SecondHop, &mut self.second_hop),
        ];
        let mut has_store_status = false;
        for (timer, role) in roles {
            if context.take_timer(timer) {
                role.handle_timeout(context, chain);
                has_store_status |= matches!(timer, Timer::Store);
            }
        }
        if has_store_status {
            self.update_status();
        }
    }

    fn report_load(&mut self) {
        let (context, directory) = (&mut self.context, self.chain.get_directory());
        let Some((own_entry, roster)) = directory.get_relay(context.id).zip(directory.get_roster(context.now.epoch()))
        else {
            return;
        };
        let has_backlog = self.validator.get_spare_capacity() == 0;
        if let Some(report) =
            self.load_reporter.poll_report(context.uptime, (own_entry, roster), &context.peers, has_backlog)
        {
            let message = wire::RegistryMessage { body: Some(wire::registry_message::Body::LoadReport(report)) };
            directory.replicas().ids().for_each(|replica| context.send(replica, Body::Registry(message.clone())));
        }
    }

    fn update_status(&mut self) {
        (self.status.store, self.status.shards) = (self.store.get_status().clone(), self.shard_store.get_status());
        self.shard_store.has_message_backlog =
            self.status.store.repair_backlog_epochs > self.status.store.blocked_epochs;
        self.status.store.repair_backlog_epochs += self.status.shards.repair_backlog_epochs;
        self.status.store.lost_end_epoch = self.status.store.lost_end_epoch.max(self.status.shards.lost_end_epoch);
        // The relays that stay report whether they need a departed relay's messages.
        let own_entry = self.chain.get_directory().get_relay(self.context.id);
        let epoch = self.context.now.epoch();
        if let Some(relay) = own_entry.filter(|relay| relay.has_departed(epoch)) {
            let backlog = &mut self.status.store.repair_backlog_epochs;
            // A suspended relay is a custodian until its handover.
            let is_custodian = relay.end_epoch.is_none()
                && relay.suspensions.last().is_some_and(|it| it.handover_epoch.is_none_or(|end| epoch.0 < end));
            *backlog = if is_custodian { *backlog } else { 0 }.max(self.validator.has_unforwarded_shares().into());
        }
        self.proxy.set_status(self.status.clone());
        self.shard_store.lost_end_epoch = self.status.store.lost_end_epoch;
        self.shard_store.needs_verification = self.proxy.answer_verification_requests(&mut self.context, &self.chain);
    }

    fn detect_failures(&mut self) {
        let get_region = |relay_id| self.chain.get_directory().get_relay(relay_id).map(|relay| &relay.region);
        let own_region = get_region(self.context.id);
        let is_near = |relay_id| get_region(relay_id) == own_region;
        for peer in self.context.peers.get_writable().handle_timeout(
            self.context.uptime,
            self.validator.get_neighbors(),
            is_near,
        ) {
            self.for_each_role(|role, context, chain| role.handle_unreachable(context, chain, peer));
        }
    }

    fn update_heartbeat(&mut self) {
        self.context.peers.get_writable().own_heartbeat = wire::Heartbeat {
            is_clock_checked: self.clock.is_checked(),
            chain_height: self.chain.get_height(),
            is_voting: self.validator.is_voting(&self.context, &self.chain),
            is_storing: self.store.is_storing(&self.context) && !self.chain.is_disk_failing(),
            disk_pressure: self.store.capacity.get_pressure(),
            seat_pressures: self.store.capacity.list_seat_pressures(),
            disk_shortfall_mb: self.store.capacity.get_shortfall_mb(),
            has_unloaded_shares: self.validator.has_unloaded_shares(),
            repairs_shards: true,
            is_undialable: self.status.is_undialable,
            mean_wait_ms: self.get_heartbeat().mean_wait_ms,
            load_percent: self.read_pacer.get_load_percent(),
            ..wire::Heartbeat::default()
        };
    }

    fn handle_frame(&mut self, peer: RelayId, mut body: Body) {
        self.flush_scope.add_frame(&body);
        let (context, chain) = (&mut self.context, &mut self.chain);
        if let Body::Ping(heartbeat) | Body::Pong(heartbeat) = &mut body
            && let Some(opening) = heartbeat.opening.take()
        {
            self.clock_records.handle_opening(context, chain.get_directory(), peer, opening);
        }
        match body {
            Body::Ping(heartbeat) => {
                let sequence = heartbeat.sequence;
                context.peers.get_writable().handle_ping(peer, heartbeat);
                self.context.send(peer, Body::Pong(self.make_heartbeat(sequence)));
            }
            Body::FailureReport(report) => {
                context.peers.get_writable().handle_report(peer, &report, context.uptime);
                if let Some((liar_id, roster)) = report.liar_id.zip(chain.get_roster(context.now.epoch()).ok()) {
                    context.liars.get_writable().handle_report(context.uptime, roster, peer, RelayId(liar_id));
                }
            }
            Body::Pong(heartbeat) => {
                self.detect_stall(peer);
                let context = &mut self.context;
                context.peers.get_writable().handle_pong(peer, heartbeat, context.uptime);
                if !context.is_clock_checked {
                    context.trigger_timer(Timer::Clock);
                }
                self.detect_route_change(peer);
            }
            Body::Fragment(fragment) => log_refused_frame(self.handle_fragment(peer, &fragment)),
            Body::Acknowledgement(acknowledgement) => self.handle_acknowledgement(peer, acknowledgement),
            Body::BulkFragment(fragment) => log_refused_frame(self.handle_bulk_fragment(peer, &fragment)),
            Body::BulkAcknowledgement(sequence) => self.handle_bulk_acknowledgement(peer, sequence),
            Body::DelayNotice(notice) => self.handle_delay_notice(peer, notice),
            Body::StreamOpen(open) => self.handle_request(peer, open),
            Body::StreamCancel(wire::StreamCancel { stream_id }) => {
                context.cancel_frames(peer, stream_id);
                self.for_each_role(|role, context, _| {
                    role.handle_cancel(context, StreamKey { proxy: peer, stream_id })
                });
            }
            Body::StreamReply(reply) => {
                if let Some(reply) = self.second_hop.handle_reply(context, peer, reply) {
                    self.proxy.handle_stream_reply(context, peer, reply);
                }
            }
            Body::SealedAdmit(sealed) => log_refused_frame(self.proxy.passes.handle_admit(context, chain, &sealed)),
            Body::Validation(message) => log_refused_frame(self.handle_validation(peer, message)),
            Body::Write(write) => log_refused_frame(self.store.handle_write(context, chain, peer, write)),
            Body::WriteResult(result) => {
                context.cpu_loads.get_writable().record_load(context.uptime, peer, result.load_percent);
                log_refused_frame(self.coordinator.handle_write_result(context, peer, result))
            }
            Body::Store(wire::StoreMessage { body: Some(wire::store_message::Body::BusyTags(notice)) }) => {
                self.coordinator.busy_tags.handle_notice(context.uptime, peer, &notice)
            }
            Body::Store(message) => self.store.handle_message(context, chain, peer, message),
            Body::TokenRequest(request) => self.store.handle_token_request(context, chain, peer, &request),
            Body::Fanout(message) => self.fanout.handle_message(context, chain, peer, message),
            Body::Chain(message) => chain.handle_message(context, peer, message),
            Body::ShardRepair(message) => self.shard_store.handle_repair_message(peer, message),
            // The runtime passes these to the registry replica, or handles them.
            Body::Registry(_) | Body::Tokens(_) | Body::DialBack(_) | Body::DialBackResult(_) => {}
        }
    }

    /// Takes the passes that have been verified since the last call, each with its hour.
    pub fn take_passes(&mut self) -> Vec<(u64, selkie_protocol::Pass)> {
        self.proxy.passes.take_verified()
    }

    fn handle_validation(&mut self, peer: RelayId, message: wire::ValidationMessage) -> Result<(), Rejection> {
        match require_field("body", message.body)? {
            Validation::Vote(wire::CastVote { ballot, vote }) => {
                self.coordinator.handle_answer(&mut self.context, peer, ballot, require_field("vote", vote))
            }
            Validation::VoteRefusal(wire::VoteRefusal { ballot, refusal }) => {
                self.coordinator.handle_answer(&mut self.context, peer, ballot, Err(refusal.unwrap_or_default().into()))
            }
            Validation::ReservationAnswer(answer) => {
                self.coordinator.handle_reservation_answer(&mut self.context, peer, answer);
                Ok(())
            }
            body => self.validator.handle_message(&mut self.context, &self.chain, peer, body),
        }
    }

    fn route_role_events(&mut self) {
        for event in self.validator.take_events() {
            match event {
                ValidatorEvent::ProofQueued(queued) => self.coordinator.handle_queued_proof(&mut self.context, queued),
                ValidatorEvent::ProofVerified(valid) => self.coordinator.handle_valid_proof(&mut self.context, valid),
                ValidatorEvent::Offense(evidence) => self.chain.report_evidence(&mut self.context, evidence),
            }
        }
        // Either role can be the first that peers show the loss to.
        if self.validator.has_lost_disk() != self.store.has_lost_disk() {
            self.validator.handle_disk_loss();
            self.store.handle_disk_loss();
        }
    }

    fn handle_request(&mut self, proxy: RelayId, open: wire::StreamOpen) {
        let (context, chain) = (&mut self.context, &mut self.chain);
        let Some(request) = SealedRequest::from_wire(context, proxy, &open) else { return };
        let priority = Priority::from(&open);
        if let Some(target) = open.next_relay_id {
            return self.second_hop.handle_request(context, request, RelayId(target), priority);
        }
        match request.kind {
            RequestKind::Publish => self.coordinator.handle_request(context, request, priority),
            RequestKind::Subscribe => self.fanout.handle_request(context, request),
            RequestKind::Read => self.store.handle_request(context, request),
            RequestKind::Tree | RequestKind::Registry => chain.handle_request(context, request),
            RequestKind::Pass => carry_pass_request(context, request),
            RequestKind::ShardWrite | RequestKind::ShardRead => self.shard_store.handle_request(context, request),
            RequestKind::Unspecified => request.refuse(context, Rejection::malformed("request kind is unknown")),
        }
    }
}
