//! The homes of all devices, of which one runs at a time. Each has its own clock, and each member its own quota.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use selkie_client::{Client, Environment, Identity, Invite, MessageUid};
use selkie_protocol::{EPOCH_DURATION, Envelope, Timestamp, wire};
use selkie_rln::Nullifier;
use tempfile::TempDir;

use super::steps::MEMBER_COUNT;
use crate::channels::FixedClock;
use crate::world::{BACKUP_FILE, CHANNEL, World};

/// Longer than any history without a long absence.
pub const RETENTION: Duration = Duration::from_secs(4 * 3600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// The leaves before it change with every checkpoint.
const FIRST_LEAF_INDEX: u32 = 200;

struct Home {
    /// While the device runs, the world has its directory, and this is that of no device.
    directory: TempDir,
    clock_skew_ms: i64,
}

pub struct Devices {
    pub world: World,
    homes: Vec<Home>,
    running_index: Option<usize>,
    /// What the test itself has published.
    injected_messages: Vec<wire::CertifiedEnvelope>,
}

impl Devices {
    /// Creates the first device of each member, which has joined the group.
    pub fn new(seed: u64) -> Self {
        let mut world = World::with_edit(9, seed, 0, |file| file.parameters.retention_s = RETENTION.as_secs() as u32);
        world.use_coarse_timers();
        world.core.suspend(world.time);
        let identities = Vec::from_iter((0..MEMBER_COUNT).map(|_| Identity::generate(&mut world.rng)));
        for (leaf_index, identity) in (FIRST_LEAF_INDEX..).zip(&identities) {
            world.relays.chain.add_member(leaf_index, identity.secret.compute_commitment().into());
        }
        world.invite = world.invite.clone().with_start_time(world.time);
        let mut devices = Self { world, homes: Vec::new(), running_index: None, injected_messages: Vec::new() };
        for (leaf_index, identity) in (FIRST_LEAF_INDEX..).zip(identities) {
            let index = devices.add_home(tempfile::tempdir().unwrap());
            let world = devices.start_device(index);
            world.core.adopt_identity(world.time, identity, leaf_index).unwrap();
            world.core.join_channel(world.time, CHANNEL, &world.invite.clone()).unwrap();
            assert!(devices.catch_up());
        }
        devices
    }

    pub fn add_home(&mut self, directory: TempDir) -> usize {
        self.homes.push(Home { directory, clock_skew_ms: 0 });
        self.homes.len() - 1
    }

    pub fn step_clock(&mut self, index: usize, step_s: i64) {
        self.stop_device();
        self.homes[index].clock_skew_ms += step_s * 1000;
    }

    pub fn start_device(&mut self, index: usize) -> &mut World {
        self.stop_device();
        (self.running_index, self.world.clock_skew_ms) = (Some(index), self.homes[index].clock_skew_ms);
        self.world.swap_home(&mut self.homes[index].directory);
        &mut self.world
    }

    /// Kills the running device.
    pub fn stop_device(&mut self) {
        if let Some(index) = self.running_index.take() {
            self.world.clock_skew_ms = 0;
            self.world.swap_home(&mut self.homes[index].directory);
            self.world.core.suspend(self.world.time);
        }
    }

    /// Replaces the running device's database, and starts it again.
    pub fn restore_backup(&mut self, backup: &TempDir) {
        let index = self.running_index.unwrap();
        self.stop_device();
        std::fs::copy(backup.path().join(BACKUP_FILE), self.homes[index].directory.path().join(BACKUP_FILE)).unwrap();
        self.start_device(index);
    }

    /// Runs `call` as a second process of the running device, which uses no network.
    pub fn call_client<T>(&mut self, call: impl FnOnce(&Client) -> T) -> T {
        let (world, runtime) = (&mut self.world, tokio::runtime::Builder::new_current_thread().build().unwrap());
        let (_guard, clock) = (runtime.enter(), Arc::new(FixedClock(world.get_phone_time())));
        let environment = Environment { clock, ..world.environment.clone() };
        let result = call(&Client::open_with(Some(world.home.path()), environment).unwrap());
        world.core.reload(world.get_phone_time());
        result
    }

    /// Returns whether `condition` holds by `deadline`.
    pub fn wait_until(&mut self, deadline: Timestamp, condition: impl Fn(&World) -> bool) -> bool {
        while !condition(&self.world) && self.world.time < deadline {
            self.world.run_for(POLL_INTERVAL);
        }
        condition(&self.world)
    }

    pub fn catch_up(&mut self) -> bool {
        self.world.core.request_connection(self.world.get_phone_time());
        self.world.core.request_catch_up(self.world.get_phone_time());
        self.wait_until(self.world.time + CATCH_UP_TIMEOUT, |world| world.core.get_catch_up_result().is_some())
    }

    /// Lets `duration` pass without a running device.
    pub fn skip_time(&mut self, duration: Duration) {
        self.stop_device();
        // Relays that start again hold only the frozen epochs.
        if duration <= 2 * EPOCH_DURATION {
            return self.world.run_for(duration);
        }
        let relays = &self.world.relays;
        let mut envelopes = Vec::from_iter(relays.publishes.iter().map(|seen| &seen.content.0));
        envelopes.sort_by_key(|envelope| envelope.id());
        envelopes.dedup();
        let published = envelopes.into_iter().map(|envelope| relays.test.certify(envelope.clone()).to_wire());
        let messages = Vec::from_iter(published.chain(self.injected_messages.clone()));
        // At other times they would have missed the start of an epoch that is not frozen.
        let end_time = (self.world.time + duration).epoch().end_time();
        self.world.skip_offline_time(end_time.duration_since(self.world.time), &messages);
    }

    /// Publishes `text` under `uid`, as a member without a device can.
    pub fn inject_text(&mut self, invite: &Invite, uid: MessageUid, text: &str) {
        let (epoch, world) = (self.world.time.epoch(), &mut self.world);
        let payload = invite.encrypt(epoch, uid, text.as_bytes()).unwrap();
        let nullifier = Nullifier::from_bytes(&[&world.rng.random::<[u8; 31]>()[..], &[1]].concat()).unwrap();
        let envelope = Envelope::new(epoch, invite.derive_tag(epoch), payload, nullifier).unwrap();
        let message = world.relays.test.certify(envelope).to_wire();
        world.relays.store_message(message.clone(), true);
        self.injected_messages.push(message);
    }
}

/// Whether the running device has yet to tell the others of a block, a removal, a rotation or an archiving.
pub fn has_urgent_update(world: &World) -> bool {
    let database = rusqlite::Connection::open(selkie_client::find_database(world.home.path()).unwrap().unwrap());
    let sql = "SELECT EXISTS (SELECT 1 FROM outbox_items WHERE kind = 20 AND accepted_epoch IS NULL)";
    database.unwrap().query_row(sql, [], |row| row.get(0)).unwrap()
}
