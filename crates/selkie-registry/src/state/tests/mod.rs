mod checkpoints;
mod credit;
mod delegates;
mod gateways;
mod keys;
mod members;
mod relocation;
mod restore;
mod roster;
mod seats;
mod suspensions;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{Network, RejectionCode, Timestamp, wire};

use super::checkpoints::CHECKPOINT_VERSION;
use super::{CommittedCheckpoint, Outcome, Registry};
use crate::testing::{START_EPOCH, make_network};
use crate::{RequestKeys, verify_request};

/// A registry with its first checkpoint, and a clock.
struct Fixture {
    keys: TestNetwork,
    network: Arc<Network>,
    registry: Registry,
    now: Timestamp,
    /// The height that the relays are taken to have confirmed.
    confirmed_height: u64,
}

impl Fixture {
    fn new(relay_count: usize) -> Self {
        let keys = make_network(relay_count);
        let (network, now) = (keys.network.clone(), START_EPOCH.start_time());
        let mut fixture =
            Self { registry: Registry::new(network.clone()), keys, network, now, confirmed_height: u64::MAX };
        fixture.registry.activate_seat_table();
        fixture.create_checkpoint_after(Duration::ZERO);
        fixture
    }

    fn apply_request(&mut self, request: &wire::RegistryRequest) -> Result<Outcome, RejectionCode> {
        let keys = RequestKeys::new(&self.network, self.registry.get_directory().keys());
        let request = verify_request(&self.network, &keys, request);
        request.and_then(|request| self.registry.apply_request(&request)).map_err(|rejection| rejection.code)
    }

    #[track_caller]
    fn expect_outcome(&mut self, request: &wire::RegistryRequest, expected: Outcome) {
        assert_eq!(self.apply_request(request).map(|outcome| outcome == expected), Ok(true));
    }

    #[track_caller]
    fn expect_refusal(&mut self, request: &wire::RegistryRequest, code: RejectionCode) {
        assert_eq!(self.apply_request(request).err(), Some(code));
    }

    fn create_checkpoint_after(&mut self, duration: Duration) -> Arc<CommittedCheckpoint> {
        self.now = self.now + duration;
        let order = self.registry.make_checkpoint_order(self.now, self.confirmed_height, self.registry.get_height());
        self.registry.create_checkpoint(&order, CHECKPOINT_VERSION).unwrap();
        self.registry.get_checkpoints().back().unwrap().clone()
    }

    /// Replaces the registry with a copy that has passed through a snapshot.
    fn reload_snapshot(&mut self) {
        let snapshot = encode_snapshot(&self.registry);
        self.registry = Registry::read_snapshot(self.network.clone(), &mut &snapshot[..]).unwrap();
        assert!(encode_snapshot(&self.registry) == snapshot);
    }
}

fn encode_snapshot(registry: &Registry) -> Vec<u8> {
    let mut snapshot = Vec::new();
    registry.write_snapshot(&mut snapshot).unwrap();
    snapshot
}
