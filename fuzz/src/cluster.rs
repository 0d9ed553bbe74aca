//! Five relays on the harness without delays, with a model of the registry.

use std::sync::Arc;
use std::time::Duration;

use selkie_harness::{FirstByteVerifier, Harness, Model, PhoneEvent, Registry, create_setup};
use selkie_protocol::wire::chain_message;
use selkie_protocol::{RelayId, Timestamp};
use selkie_relay::{RelaySetup, Services};
use selkie_storage::{MemoryDisk, Storage};

use crate::fixture::{FIRST_EPOCH, MEMBERS, TEST};

/// Long, so that a script reaches the freeze of an epoch with little work.
pub const TICK_INTERVAL: Duration = Duration::from_millis(700);
/// A network without delay that is still busy after this many events is in a loop.
const MAX_EVENTS_PER_STEP: usize = 100_000;

pub struct Cluster {
    pub harness: Harness<PhoneEvent>,
    pub disks: Vec<Arc<MemoryDisk>>,
    pub registry: Registry,
}

pub fn get_relay_id(index: usize) -> RelayId {
    TEST.relay_keys[index].relay_id()
}

/// Runs `model` for `duration`, and panics if its machines are in a loop.
pub fn run_bounded(model: &mut impl Model, duration: Duration) {
    let end_time = model.get_harness().now() + duration;
    let has_ended = (0..MAX_EVENTS_PER_STEP).any(|_| !model.run_step(end_time));
    assert!(has_ended, "the network is still busy after {MAX_EVENTS_PER_STEP} events");
}

impl Cluster {
    pub fn start() -> Self {
        let mut harness = Harness::new(TEST.list_relay_ids(), FIRST_EPOCH.start_time() + Duration::from_secs(40));
        harness.paces_reads = false;
        harness.set_timer_resolution(TICK_INTERVAL);
        let disks = TEST.relay_keys.iter().map(|_| Arc::default()).collect();
        let mut cluster = Self { harness, disks, registry: Registry::new(&TEST, &*MEMBERS) };
        (0..cluster.disks.len()).for_each(|index| cluster.restart_relay(index));
        cluster
    }

    pub fn get_time(&self) -> Timestamp {
        self.harness.get_time()
    }

    /// Returns the numbers that mean something now.
    pub fn list_numbers(&self) -> Vec<u64> {
        let (now, relay_ids) = (self.get_time(), TEST.list_relay_ids().map(|relay_id| relay_id.0.into()));
        relay_ids.chain([now.0, now.hour(), now.epoch().0, FIRST_EPOCH.0]).collect()
    }

    /// Starts a relay, unless it refuses its disk, and links it to the running ones.
    pub fn restart_relay(&mut self, index: usize) {
        let setup = create_setup(&TEST, index, self.get_time().0);
        let storage = Storage::new(self.disks[index].clone()).unwrap();
        let services = Services { storage, verifier: Box::new(FirstByteVerifier(0)) };
        self.harness.stop_relay(index);
        if self.harness.start_relay(RelaySetup { max_member_connections: 4, ..setup }, services).is_ok() {
            let peers = (0..self.disks.len()).filter(|&peer| peer != index && self.harness.is_running(peer));
            Vec::from_iter(peers).into_iter().for_each(|peer| self.harness.link_relays(index, peer));
        }
    }

    /// Gives every relay a new checkpoint, if one is due.
    pub fn publish_checkpoint(&mut self) {
        let Some(update) = self.registry.make_checkpoint(&TEST, self.get_time()) else { return };
        for index in 0..self.disks.len() {
            self.harness.send_frame(index, index, Registry::wrap_message(chain_message::Body::Update(update.clone())));
        }
    }
}
