//! What happens to a relay: its starts and crashes, its lies, and the calls to its registry replica.

use std::sync::Arc;

use rand::RngExt;
use selkie_harness::{HashVerifier, Model, Node, Registry, create_setup};
use selkie_protocol::wire::{chain_message, peer_frame::Body};
use selkie_protocol::{RelayKeys, wire};
use selkie_relay::{Action, Event, RelaySetup, Services};
use selkie_sim::relay::{Liar, TamperSettings};
use selkie_storage::{DiskFault, MemoryDisk, Storage};

use crate::scenario::{Crash, REPLICA_COUNT};
use crate::world::World;

pub struct RelayHost {
    pub keys: Arc<RelayKeys>,
    pub disk: Arc<MemoryDisk>,
    pub backup: MemoryDisk,
    pub has_left: bool,
    /// The size of the liar's frames whose content the relay may keep.
    pub retained_frame_bytes: u64,
    verifier: HashVerifier,
    liar: Option<Liar>,
}

impl RelayHost {
    pub fn new(keys: RelayKeys) -> Self {
        Self {
            keys: Arc::new(keys),
            disk: Arc::default(),
            backup: MemoryDisk::new(),
            has_left: false,
            retained_frame_bytes: 0,
            verifier: HashVerifier::default(),
            liar: None,
        }
    }

    pub fn falsify_action(&mut self, action: Action) -> Option<Action> {
        match &mut self.liar {
            Some(liar) => liar.falsify_action(action),
            None => Some(action),
        }
    }
}

impl World<'_> {
    /// The chain height, if `relay` is started.
    pub fn get_height(&self, relay: usize) -> Option<u64> {
        self.harness.get_relay(relay).map(|relay| relay.get_heartbeat().chain_height)
    }

    fn can_reach(&self, first: usize, second: usize) -> bool {
        self.harness.is_running(first)
            && self.harness.is_running(second)
            && self.conditions.is_connected(self.scenario, Node::Relay(first), Node::Relay(second))
    }

    /// Each relay accepts a link only from one that its directory lists.
    pub fn can_link(&self, first: usize, second: usize) -> bool {
        let knows = |relay: usize, other: usize| {
            let directory = self.harness.get_relay(relay).map(|relay| relay.get_directory());
            directory.is_some_and(|directory| directory.get_relay(self.harness.get_relay_id(other)).is_some())
        };
        self.can_reach(first, second) && knows(first, second) && knows(second, first)
    }

    pub fn has_majority(&self, replica: usize) -> bool {
        replica < REPLICA_COUNT
            && (0..REPLICA_COUNT).filter(|&other| self.can_reach(replica, other)).count() > REPLICA_COUNT / 2
    }

    /// Starts or resumes `relay` if no fault prevents it.
    pub fn apply_relay_conditions(&mut self, relay: usize) {
        self.relays[relay].disk.set_fault(self.conditions.get_disk_fault(self.scenario, relay));
        self.harness.set_paused(relay, self.conditions.is_paused(self.scenario, relay));
        self.harness.set_skew(relay, self.conditions.get_skew_ms(self.scenario, relay));
        let is_down = self.relays[relay].has_left || self.conditions.is_crashed(self.scenario, relay);
        if !is_down && self.harness.get_relay(relay).is_none() {
            self.start_relay(relay);
        }
    }

    fn start_relay(&mut self, index: usize) {
        let seed = self.streams.get_rng("relay", index).random();
        let (setup, host) = (create_setup(&self.test, index, seed), &mut self.relays[index]);
        let setup = RelaySetup { verifier_threads: 2, max_member_connections: 64, ..setup };
        let verifier = Box::new(host.verifier.clone());
        let start = |storage| self.harness.start_relay(setup, Services { storage, verifier });
        match Storage::new(host.disk.clone()).and_then(start) {
            Ok(()) => {}
            // A relay exits if it cannot sync what it finds on its disk. It is started again when the fault ends.
            Err(_) if self.conditions.get_disk_fault(self.scenario, index) == Some(DiskFault::SyncFails) => return,
            Err(error) => return self.oracle.report(format!("relay {index} does not start: {error}")),
        }
        if self.scenario.liar == Some(index) {
            let tampering = TamperSettings { seed: self.scenario.seed, excluded_codes: &[] };
            host.liar = Some(Liar::new(self.test.network.clone(), host.keys.clone(), tampering));
        }
    }

    /// Ends the process of `relay`. The memory that this frees is what its state machine held.
    pub fn stop_process(&mut self, relay: usize) {
        let Some(state_machine) = self.harness.stop_relay(relay) else { return };
        match self.relays[relay].liar.take() {
            Some(liar) => liar.get_lie_counts().iter().for_each(|(name, count)| self.oracle.totals.add(name, *count)),
            None => {
                let allocations = allocation_counter::measure(|| drop(state_machine));
                self.check_relay_size(relay, allocations.bytes_current.unsigned_abs());
            }
        }
    }

    pub fn crash_relay(&mut self, relay: usize, crash: Crash) {
        self.stop_process(relay);
        let host = &mut self.relays[relay];
        match crash {
            Crash::Kill => {}
            Crash::PowerLoss => host.disk.lose_power(self.streams.get_rng("power loss", relay).random_range(0..200)),
            Crash::Wipe => host.disk = Arc::default(),
            Crash::Rollback => host.disk = Arc::new(host.backup.clone()),
        }
        self.oracle.record_crash(relay, crash, self.harness.now());
    }

    pub fn call_replica(&mut self, replica: usize, caller: usize, message: wire::RegistryMessage) {
        let has_majority = self.has_majority(replica);
        for body in self.registry.handle_message(message, has_majority) {
            self.send_chain_message(replica, caller, body);
        }
    }

    pub fn send_chain_message(&mut self, replica: usize, receiver: usize, body: chain_message::Body) {
        let action = Action::Send(self.relays[receiver].keys.relay_id(), Registry::wrap_message(body));
        if let Some(action) = self.relays[replica].falsify_action(action) {
            self.perform_action(replica, action);
        }
    }

    /// Sends a frame in the name of `sender`, if it has a link to `receiver` or is `receiver`.
    pub fn send_frame(&mut self, sender: usize, receiver: usize, body: Body) {
        self.harness.send_frame(sender, receiver, wire::PeerFrame { body: Some(body) });
    }

    pub fn record_verified_shares(&mut self, relay: usize) {
        let host = &self.relays[relay];
        let is_reliable = host.liar.is_none() && self.conditions.get_disk_fault(self.scenario, relay).is_none();
        for inputs in host.verifier.take_verified().into_iter().filter(|_| is_reliable) {
            self.oracle.record_verified_share(relay, &inputs, self.harness.now());
        }
    }

    pub fn falsify_event(&mut self, relay: usize, event: Event) -> Option<Event> {
        let Some(liar) = &mut self.relays[relay].liar else { return Some(event) };
        let mut lies = Vec::new();
        let event = liar.intercept_event(self.harness.now(), event, self.scenario.lie_mode, &mut lies);
        lies.into_iter().for_each(|action| self.perform_action(relay, action));
        event
    }
}
