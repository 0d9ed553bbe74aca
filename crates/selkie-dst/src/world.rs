//! One run: the machines, their model for the harness and the steps of the scenario.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{Invite, SharedCache};
use selkie_harness::{Harness, Model, Node, Packet, Phone, PhoneEvent, Registry, Route};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{chain_message, peer_frame::Body};
use selkie_protocol::{Epoch, Timestamp, wire};
use selkie_relay::{Action, Event, Lane};
use selkie_rln::IdentitySecret;
use selkie_sim::relay::LieMode;
use selkie_sim::world::{get_regions, plan_cells};

use crate::faults::Conditions;
use crate::oracle::Oracle;
use crate::progress::{PROGRESS_TIMEOUT, Probe};
use crate::relay_host::RelayHost;
use crate::scenario::{CHANNEL_COUNT, Crash, PHONE_COUNT, REPLICA_COUNT, Step};
use crate::{Outcome, RandomStreams, Scenario, describe_packet};

pub const FIRST_EPOCH: Epoch = Epoch(30_000_000);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// P3's deadline, from the last step.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Everything else must hold this long after the last step. A send may need two more epochs, and a freeze after them.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(240);
/// A relay that has left the roster stops once its last epoch is reconciled.
const DEPARTURE_DELAY: Duration = Duration::from_secs(45);

#[allow(clippy::large_enum_variant)]
pub enum Wakeup {
    Step(usize),
    Phone(PhoneEvent),
    Frame { sender: usize, receiver: usize, body: Body },
    Backup,
    Depart { relay: usize },
    Maintain,
    CheckObligations,
    Probe(Probe),
}

impl From<PhoneEvent> for Wakeup {
    fn from(event: PhoneEvent) -> Self {
        Self::Phone(event)
    }
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub streams: RandomStreams,
    pub harness: Harness<Wakeup>,
    pub test: TestNetwork,
    pub registry: Registry,
    pub relays: Vec<RelayHost>,
    pub phones: Vec<Phone>,
    pub phone_cache: Arc<SharedCache>,
    /// The phones' secrets, then the offenders'.
    pub members: Vec<IdentitySecret>,
    pub invites: Vec<Invite>,
    pub conditions: Conditions,
    pub oracle: Oracle,
    /// For each phone, its messages that need an id of the current epoch. Only a zone's cut counts them.
    pub needed_id_counts: [usize; PHONE_COUNT],
    new_relay: Option<wire::RelayEntry>,
    /// When the last probe of progress is sent, once they have started.
    last_probe_time: Option<Duration>,
    /// Is set when the run is over.
    unmet_obligations: Option<Vec<String>>,
    is_traced: bool,
}

impl Model for World<'_> {
    type Timer = Wakeup;

    fn get_harness(&mut self) -> &mut Harness<Wakeup> {
        &mut self.harness
    }

    fn handle_timer(&mut self, wakeup: Wakeup) {
        match wakeup {
            Wakeup::Step(index) => self.take_step(&self.scenario.steps[index].1),
            Wakeup::Phone(PhoneEvent { phone, event }) => {
                self.phones[phone].handle_event(&mut self.harness, event);
                self.record_deliveries(phone);
            }
            Wakeup::Frame { sender, receiver, body } => self.send_frame(sender, receiver, body),
            Wakeup::Backup => {
                for host in &mut self.relays {
                    host.backup = (*host.disk).clone();
                }
            }
            Wakeup::Depart { relay } => {
                self.relays[relay].has_left = true;
                self.crash_relay(relay, Crash::Wipe);
            }
            Wakeup::Maintain => self.run_maintenance(),
            Wakeup::Probe(probe) => self.run_probe(probe),
            Wakeup::CheckObligations => self.unmet_obligations = self.check_obligations(),
        }
    }

    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        self.trace_packet(route, packet);
        match (route.sender, route.receiver, packet) {
            (Node::Relay(sender), Node::Relay(receiver), Packet::Peer(frame)) => {
                self.observe_frame(sender, frame.body.as_ref()?);
                self.check_frame_size(sender, receiver, frame.body.as_ref()?);
            }
            (Node::Relay(relay), _, packet @ Packet::Open) if self.get_height(relay).is_none() => {
                *packet = Packet::Close
            }
            (Node::Relay(proxy), _, Packet::Proxy(frame)) => self.check_proxy_frame(proxy, frame),
            _ => {}
        }
        Some(self.draw_delay(route))
    }

    fn is_stalled(&self, route: Route) -> bool {
        self.conditions.is_blocked(self.scenario, route.sender, route.receiver)
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        if let Node::Phone(phone) = route.receiver {
            self.phones[phone].receive_packet(&mut self.harness, route.number, packet);
            self.record_deliveries(phone);
        }
    }

    fn intercept_event(&mut self, relay: usize, event: Event) -> Option<Event> {
        self.record_verified_shares(relay);
        match event {
            Event::Frame(caller, wire::PeerFrame { body: Some(Body::Registry(message)) }) => {
                self.call_replica(relay, self.harness.find_relay(caller)?, message);
                None
            }
            event => self.falsify_event(relay, event),
        }
    }

    fn intercept_action(&mut self, relay: usize, action: Action) -> Option<Action> {
        self.relays[relay].falsify_action(action)
    }

    fn get_task_duration(&mut self, lane: Lane) -> Duration {
        let rng = self.streams.get_rng("task duration", lane as usize);
        let max_duration_us = if rng.random_bool(0.01) { 300_000 } else { 5000 };
        Duration::from_micros(rng.random_range(100..max_duration_us))
    }
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, is_traced: bool) -> Self {
        let (mut streams, mut new_relay) = (RandomStreams::new(scenario.seed), None);
        let mut test = TestNetwork::with_edit(scenario.relay_regions.len(), |file| {
            file.first_epoch = FIRST_EPOCH.0;
            for (relay, &region) in file.relays.iter_mut().zip(&scenario.relay_regions) {
                relay.region = get_regions()[region].name.into();
            }
            if scenario.has_zones {
                file.cells = Some(plan_cells(&scenario.relay_regions));
            }
            file.cells.take_if(|_| scenario.starts_on_ring && scenario.seed % 2 == 1);
            new_relay = file.relays.drain(scenario.initial_relay_count..).find_map(|relay| relay.to_wire().ok());
        });
        if scenario.starts_on_ring {
            test.directory = test.network.genesis.plan_seats(FIRST_EPOCH.next()).into();
        }
        let members: Vec<_> = (0..PHONE_COUNT + scenario.offender_count)
            .map(|member| IdentitySecret::generate(streams.get_rng("secret", member)))
            .collect();
        let mut registry = Registry::new(&test, &members);
        registry.lease_epochs = scenario.lease_epochs;
        Self {
            scenario,
            harness: Harness::new(test.list_relay_ids(), FIRST_EPOCH.start_time() + scenario.start_offset),
            registry,
            relays: test.relay_keys.iter().cloned().map(RelayHost::new).collect(),
            phones: Vec::new(),
            phone_cache: Arc::default(),
            invites: (0..CHANNEL_COUNT).map(|channel| Invite::generate(streams.get_rng("invite", channel))).collect(),
            conditions: Conditions::default(),
            oracle: Oracle::default(),
            needed_id_counts: [0; PHONE_COUNT],
            streams,
            test,
            members,
            new_relay,
            last_probe_time: None,
            unmet_obligations: None,
            is_traced,
        }
    }

    /// The true time.
    pub fn get_time(&self) -> Timestamp {
        self.harness.get_time()
    }

    pub fn run(mut self) -> Outcome {
        self.trace(format_args!("{:?}", self.scenario));
        for relay in 0..self.relays.len() {
            self.apply_relay_conditions(relay);
        }
        for phone in 0..PHONE_COUNT {
            self.start_phone(phone);
        }
        self.harness.schedule_at(Duration::ZERO, Wakeup::Maintain);
        self.harness.schedule_at(Scenario::get_backup_time(), Wakeup::Backup);
        for (index, (time, _)) in self.scenario.steps.iter().enumerate() {
            self.harness.schedule_at(*time, Wakeup::Step(index));
        }
        self.harness.schedule_at(self.scenario.get_last_step_time() + REMOVAL_TIMEOUT, Wakeup::CheckObligations);
        loop {
            assert!(self.run_step(Duration::MAX), "maintenance never ends");
            if let Some(unmet_obligations) = self.unmet_obligations.take() {
                (0..self.relays.len()).for_each(|relay| self.stop_process(relay));
                return self.oracle.finish(unmet_obligations);
            }
        }
    }

    fn take_step(&mut self, step: &Step) {
        self.trace(format_args!("{step:?}"));
        match *step {
            Step::Send { phone, channel } => _ = self.send_message(phone, channel),
            Step::Prepare { phone } => self.prepare_message(phone),
            Step::Wake { phone } => self.phones[phone].handle_event(&mut self.harness, selkie_client::Event::Woken),
            Step::Interrupt { phone } => self.interrupt_phone(phone),
            Step::Attack(ref attack) => self.run_attack(attack),
            Step::Zone(step) => self.take_zone_step(step),
            Step::StartFault(index) => self.start_fault(index),
            Step::EndFault(index) => self.end_fault(index),
            Step::Join => {
                if let Some(entry) = self.new_relay.take() {
                    self.registry.admit_relay(entry);
                }
            }
            Step::Leave { relay } => {
                self.registry.remove_relay(self.relays[relay].keys.public_key().as_bytes());
                let remaining = self.registry.get_lease_end().start_time().duration_since(self.get_time());
                self.harness.schedule_after(remaining + DEPARTURE_DELAY, Wakeup::Depart { relay });
            }
        }
    }

    pub fn send_frame_later(&mut self, sender: usize, receiver: usize, body: Body) {
        self.harness.schedule_after(Duration::from_millis(300), Wakeup::Frame { sender, receiver, body });
    }

    fn run_maintenance(&mut self) {
        self.harness.schedule_after(MAINTENANCE_INTERVAL, Wakeup::Maintain);
        self.maintain_connections();
        let height = Some(self.registry.updates.len() as u64);
        // A liar that drops its own requests for checkpoints stays behind.
        let tamperer = self.scenario.liar.filter(|_| self.scenario.lie_mode == LieMode::General);
        let initial_relays = (0..self.scenario.initial_relay_count).filter(|relay| Some(*relay) != tamperer);
        let mut initial_relays = initial_relays.filter(|&relay| !self.relays[relay].has_left);
        if self.registry.is_published() && initial_relays.all(|relay| self.get_height(relay) == height) {
            self.oracle.removed_everywhere.clone_from(&self.registry.slashed);
        }
        let replicas: Vec<_> = (0..REPLICA_COUNT).filter(|&replica| self.has_majority(replica)).collect();
        let now = self.get_time();
        if let Some(update) = replicas.first().and_then(|_| self.registry.make_checkpoint(&self.test, now)) {
            for replica in replicas {
                self.send_chain_message(replica, replica, chain_message::Body::Update(update.clone()));
            }
        }
    }

    /// Returns what is unmet once the run is over.
    fn check_obligations(&mut self) -> Option<Vec<String>> {
        let settling_time = self.harness.now() - self.scenario.get_last_step_time();
        if settling_time == REMOVAL_TIMEOUT {
            self.oracle.totals.add("offenders", self.oracle.list_offenders().len() as u64);
            for violation in self.list_unslashed_offenders() {
                self.oracle.report(violation);
            }
        }
        let unmet_obligations = self.list_unmet_obligations();
        if unmet_obligations.is_empty() && self.scenario.lie_mode == LieMode::General && self.last_probe_time.is_none()
        {
            let last_probe_time = self.schedule_probes();
            self.last_probe_time = Some(last_probe_time);
            self.harness.schedule_at(last_probe_time + PROGRESS_TIMEOUT + CHECK_INTERVAL, Wakeup::CheckObligations);
            return None;
        }
        let settling_time = self.last_probe_time.map_or(settling_time, |time| self.harness.now() - time);
        self.harness.schedule_after(CHECK_INTERVAL, Wakeup::CheckObligations);
        (unmet_obligations.is_empty() || settling_time >= SETTLING_TIMEOUT).then_some(unmet_obligations)
    }

    /// Reports `violation` with the current time, by which it can be found in a trace.
    pub fn report_now(&mut self, violation: String) {
        self.oracle.report(format!("{violation} at {:.3} s", self.harness.now().as_secs_f64()));
    }

    pub fn trace(&self, line: std::fmt::Arguments<'_>) {
        if self.is_traced {
            eprintln!("{:9.3} s, epoch {}: {line}", self.harness.now().as_secs_f64(), self.get_time().epoch());
        }
    }

    fn trace_packet(&self, route: Route, packet: &Packet) {
        if let Some(description) = self.is_traced.then(|| describe_packet(&self.harness, packet)).flatten() {
            self.trace(format_args!("{:?} to {:?}: {description}", route.sender, route.receiver));
        }
    }
}
