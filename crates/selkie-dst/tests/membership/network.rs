//! Real relays and phones around the [`Registrar`], with seeded delays.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::RngExt;
use selkie_client::{CallId, ClientCore, Environment, Identity, Invite, Membership, Result, Store};
use selkie_dst::{RandomStreams, describe_packet};
use selkie_harness::{
    Harness, HashProver, HashVerifier, Model, Node, Packet, Phone, PhoneEvent, Registry, Route, create_setup,
};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{chain_message, peer_frame::Body, registry_message, registry_request, registry_response};
use selkie_protocol::{Epoch, Rejection, RejectionCode, RelayId, Timestamp, wire};
use selkie_relay::{Action, Event, Services};
use selkie_storage::{MemoryDisk, Storage};
use selkie_voucher::IssuerSecretKey;

use crate::registrar::Registrar;

pub const SECOND: Duration = Duration::from_secs(1);
pub const RELAY_COUNT: usize = 12;
/// The first relays are the replicas.
pub const REPLICA_COUNT: usize = 5;
pub const CHANNEL: &str = "friends";
const FIRST_EPOCH: Epoch = Epoch(30_000_000);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

static ISSUER_KEY: LazyLock<IssuerSecretKey> = LazyLock::new(|| {
    IssuerSecretKey::from_pem(include_str!("../../../selkie-registry/fixtures/test-issuer.pem")).unwrap()
});

#[allow(clippy::large_enum_variant)]
pub enum Timer {
    Phone(PhoneEvent),
    Tick,
}

impl From<PhoneEvent> for Timer {
    fn from(event: PhoneEvent) -> Self {
        Self::Phone(event)
    }
}

/// A member's request that waits at a replica.
struct PendingCall {
    replica: usize,
    caller: RelayId,
    call_id: u64,
    request: registry_request::Body,
}

pub struct Network {
    pub harness: Harness<Timer>,
    pub registrar: Registrar,
    pub streams: RandomStreams,
    pub phones: Vec<Phone>,
    /// These relays reach only each other and phones.
    pub separated_relays: BTreeSet<usize>,
    /// These relays turn each answer of the registry into a final refusal.
    pub lying_gateways: BTreeSet<usize>,
    /// These relays pass no sealed reply on to a phone.
    pub withholding_proxies: BTreeSet<usize>,
    /// Of every packet so far, with its time and route.
    pub digest: blake3::Hasher,
    test: TestNetwork,
    pending_calls: Vec<PendingCall>,
}

impl Model for Network {
    type Timer = Timer;

    fn get_harness(&mut self) -> &mut Harness<Timer> {
        &mut self.harness
    }

    fn handle_timer(&mut self, timer: Timer) {
        match timer {
            Timer::Phone(PhoneEvent { phone, event }) => self.phones[phone].handle_event(&mut self.harness, event),
            Timer::Tick => self.run_registry(),
        }
    }

    fn route_packet(&mut self, route: Route, packet: &mut Packet) -> Option<Duration> {
        let line = (self.harness.now(), route.sender, route.receiver, describe_packet(&self.harness, packet));
        self.digest.update(format!("{line:?}").as_bytes());
        match (route.sender, route.receiver, &*packet) {
            (Node::Relay(relay), Node::Phone(_), Packet::Open) if !self.harness.is_running(relay) => return None,
            (Node::Relay(relay), _, Packet::Proxy(frame))
                if self.withholding_proxies.contains(&relay)
                    && matches!(frame.body, Some(wire::proxy_frame::Body::Reply(_))) =>
            {
                return None;
            }
            _ => {}
        }
        Some(Duration::from_millis(self.streams.get_rng("delay", 0).random_range(5..60)))
    }

    fn is_stalled(&self, route: Route) -> bool {
        matches!((route.sender, route.receiver), (Node::Relay(first), Node::Relay(second)) if !self.can_reach(first, second))
    }

    fn receive_packet(&mut self, route: Route, packet: Packet) {
        if let Node::Phone(phone) = route.receiver {
            self.phones[phone].receive_packet(&mut self.harness, route.number, packet);
        }
    }

    fn intercept_event(&mut self, replica: usize, event: Event) -> Option<Event> {
        let Event::Frame(caller, wire::PeerFrame { body: Some(Body::Registry(message)) }) = event else {
            return Some(event);
        };
        match message.body.clone() {
            Some(registry_message::Body::Call(wire::RegistryCall {
                call_id,
                request: Some(wire::RegistryRequest { body: Some(request) }),
            })) if !matches!(request, registry_request::Body::GetBucket(_) | registry_request::Body::Slash(_)) => {
                self.pending_calls.push(PendingCall { replica, caller, call_id, request });
            }
            _ => {
                for body in self.registrar.chain.handle_message(message, self.has_majority(replica)) {
                    self.perform_action(replica, Action::Send(caller, Registry::wrap_message(body)));
                }
            }
        }
        None
    }
}

impl Network {
    pub fn start(seed: u64) -> Self {
        let test = TestNetwork::with_edit(RELAY_COUNT, |file| {
            (file.first_epoch, file.issuer.public_key) = (FIRST_EPOCH.0, ISSUER_KEY.get_public_key().to_string());
        });
        let mut network = Self {
            harness: Harness::new(test.list_relay_ids(), FIRST_EPOCH.start_time()),
            registrar: Registrar::new(&test),
            streams: RandomStreams::new(seed),
            phones: Vec::new(),
            separated_relays: BTreeSet::new(),
            lying_gateways: BTreeSet::new(),
            withholding_proxies: BTreeSet::new(),
            digest: blake3::Hasher::new(),
            test,
            pending_calls: Vec::new(),
        };
        for relay in 0..RELAY_COUNT {
            let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
            let setup = create_setup(&network.test, relay, network.streams.get_rng("relay", relay).random());
            network.harness.start_relay(setup, Services { storage, verifier: Box::<HashVerifier>::default() }).unwrap();
            (0..relay).for_each(|peer| _ = network.harness.open_connection([Node::Relay(relay), Node::Relay(peer)]));
        }
        network.harness.schedule_after(SECOND, Timer::Tick);
        network.advance_time(5 * SECOND);
        network
    }

    /// Starts a phone without an identity in the region of `relay`, whose clock is up to five minutes off.
    pub fn start_phone(&mut self, relay: usize) -> usize {
        let (index, region) = (self.phones.len(), Some(self.test.network.file.relays[relay].region.clone()));
        let environment =
            Environment { proofs: Arc::new(HashProver), region, ..Environment::new(self.test.network.clone()) };
        let rng = self.streams.get_rng("phone", index);
        let skew_ms = rng.random_range(-300_000..300_000);
        let now = Timestamp(self.harness.get_time().0.saturating_add_signed(skew_ms));
        let core =
            ClientCore::new(Store::open_in_memory(&self.test.network.id).unwrap(), environment, rng.random(), now);
        self.phones.push(Phone::new(index, core.unwrap(), skew_ms, rng.random()));
        index
    }

    pub fn update_phone<T>(&mut self, phone: usize, update: impl FnOnce(&mut ClientCore, Timestamp) -> T) -> T {
        let now = self.phones[phone].read_clock(&self.harness);
        let result = update(&mut self.phones[phone].core, now);
        self.phones[phone].perform_actions(&mut self.harness);
        result
    }

    /// Runs the call that `start_call` starts, and fails the test if it takes longer than `timeout`.
    pub fn run_call(
        &mut self,
        phone: usize,
        timeout: Duration,
        start_call: impl FnOnce(&mut ClientCore, Timestamp) -> Result<CallId>,
    ) -> Result<Membership> {
        let (call_id, end_time) = (self.update_phone(phone, start_call)?, self.harness.now() + timeout);
        loop {
            if let Some(result) = self.phones[phone].core.take_call_result(call_id) {
                return result;
            }
            assert!(self.run_step(end_time), "the call of phone {phone} has no result after {timeout:?}");
        }
    }

    /// Registers `identity` on `phone`, which then joins [`CHANNEL`].
    pub fn register_member(&mut self, phone: usize, identity: &Identity, timeout: Duration) -> Result<Membership> {
        let voucher = ISSUER_KEY.issue_voucher(&self.test.network.id.0, &identity.owner_key).unwrap();
        let result = self.run_call(phone, timeout, |core, now| core.start_registration(now, identity.clone(), voucher));
        self.update_phone(phone, |core, now| {
            core.join_channel(now, CHANNEL, &Invite::from_bytes([1; 32]).with_start_time(now))
        })?;
        result
    }

    pub fn get_membership(&mut self, phone: usize) -> Membership {
        self.update_phone(phone, |core, now| core.get_status(now)).unwrap().membership
    }

    fn can_reach(&self, first: usize, second: usize) -> bool {
        self.separated_relays.contains(&first) == self.separated_relays.contains(&second)
    }

    fn has_majority(&self, replica: usize) -> bool {
        let is_connected = |other: &usize| self.harness.is_running(*other) && self.can_reach(replica, *other);
        self.harness.is_running(replica) && (0..REPLICA_COUNT).filter(is_connected).count() > REPLICA_COUNT / 2
    }

    fn run_registry(&mut self) {
        self.harness.schedule_after(TICK_INTERVAL, Timer::Tick);
        let (now, replicas) =
            (self.harness.get_time(), Vec::from_iter((0..REPLICA_COUNT).filter(|&r| self.has_majority(r))));
        if let Some(update) = replicas.first().and_then(|_| self.registrar.make_checkpoint(&self.test, now)) {
            for &replica in &replicas {
                self.harness.send_frame(
                    replica,
                    replica,
                    Registry::wrap_message(chain_message::Body::Update(update.clone())),
                );
            }
        }
        for call in std::mem::take(&mut self.pending_calls) {
            let result = match self.harness.find_relay(call.caller) {
                Some(gateway) if self.lying_gateways.contains(&gateway) => {
                    Some(Err(Rejection::new(RejectionCode::Conflict, "a lie")))
                }
                _ if replicas.contains(&call.replica) => self.registrar.answer_request(&self.test, now, &call.request),
                _ => Some(Err(Rejection::new(RejectionCode::NoQuorum, "the replica has no majority"))),
            };
            let Some(result) = result else {
                self.pending_calls.push(call);
                continue;
            };
            let body = Some(result.unwrap_or_else(|rejection| registry_response::Body::Refusal(rejection.into())));
            let reply = wire::RegistryReply { call_id: call.call_id, response: Some(wire::RegistryResponse { body }) };
            if self.harness.is_running(call.replica) {
                let frame = Registry::wrap_message(chain_message::Body::Reply(reply));
                self.perform_action(call.replica, Action::Send(call.caller, frame));
            }
        }
    }
}
