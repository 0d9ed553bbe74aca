//! The honest members: their phones' starts, sends and deliveries.

use std::sync::Arc;

use rand::RngExt;
use selkie_client::{ClientCore, Environment, Identity, MessageUid, Store};
use selkie_harness::{HashProver, Phone};
use selkie_protocol::Timestamp;
use selkie_sim::world::get_regions;

use crate::world::World;

/// The first phone's clock is right. The others' are off by up to this.
const MAX_SKEW_MS: i64 = 300_000;

impl World<'_> {
    pub fn start_phone(&mut self, index: usize) {
        let environment = Environment {
            proofs: Arc::new(HashProver),
            region: Some(get_regions()[self.scenario.phone_regions[index]].name.into()),
            cache: self.phone_cache.clone(),
            ..Environment::new(self.test.network.clone())
        };
        let rng = self.streams.get_rng("phone", index);
        let skew_ms = if index == 0 { 0 } else { rng.random_range(-MAX_SKEW_MS..MAX_SKEW_MS) };
        let now = Timestamp(self.harness.get_time().0.saturating_add_signed(skew_ms));
        let member = index - index % self.scenario.device_count;
        let identity = Identity { secret: self.members[member].clone(), ..Identity::generate(rng) };
        let mut create_core = || {
            let mut core =
                ClientCore::new(Store::open_in_memory(&self.test.network.id)?, environment.clone(), rng.random(), now)?;
            core.adopt_identity(now, identity.clone(), member as u32)?;
            self.invites.iter().enumerate().try_for_each(|(channel, invite)| {
                core.join_channel(now, &channel.to_string(), &invite.clone().with_start_time(now))
            })?;
            Ok::<_, selkie_client::Error>(core)
        };
        let core = create_core().expect("a phone starts on an empty store");
        self.phones.push(Phone::new(index, core, skew_ms, rng.random()));
        self.phones[index].perform_actions(&mut self.harness);
    }

    pub fn prepare_message(&mut self, phone: usize) {
        let now = self.phones[phone].read_clock(&self.harness);
        self.phones[phone].core.prepare(now);
        self.phones[phone].perform_actions(&mut self.harness);
    }

    pub fn interrupt_phone(&mut self, phone: usize) {
        let now = self.phones[phone].read_clock(&self.harness);
        self.phones[phone].core.suspend(now);
        self.phones[phone].core.resume(now);
        self.phones[phone].perform_actions(&mut self.harness);
    }

    pub fn send_message(&mut self, phone: usize, channel: usize) -> Option<MessageUid> {
        let is_long = self.streams.get_rng("payload length", phone).random_bool(0.05);
        let (now, payload) = (self.phones[phone].read_clock(&self.harness), vec![0; if is_long { 5000 } else { 50 }]);
        let result = self.phones[phone].core.send(now, &channel.to_string(), &payload);
        match &result {
            Ok(uid) => _ = self.oracle.sent.insert(*uid, phone),
            Err(error) => self.oracle.report(format!("phone {phone} cannot queue a message: {error}")),
        }
        self.phones[phone].perform_actions(&mut self.harness);
        result.ok()
    }

    pub fn record_deliveries(&mut self, phone: usize) {
        self.phones[phone].take_messages().for_each(|message| self.oracle.record_delivery(phone, message.id));
    }
}
